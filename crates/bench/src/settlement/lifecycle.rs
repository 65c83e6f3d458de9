//! The wave of ordinary upgrades, the failing upgrades and the terminations.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::try_join_all;
use rand::SeedableRng;
use serde_json::json;
use settlement::{MemberId, hub::Role};
use vatwork_abi::services::{ServiceError, UpgradeOptions, UpgradeReport};
use vatwork_checker::{Actor, Event, Version};
use vatwork_client::Error;

use super::{
    controller::Controller,
    deployment::Modules,
    layout::HUB,
    trade::{Parties, Trader},
};
use crate::workload::{Context, Random, polling::run_concurrently};

const UPGRADE_CONCURRENCY: usize = 16;
/// For each of this many upgrades in the wave, there is one failing upgrade of each kind.
const FAILING_UPGRADE_INTERVAL: usize = 20;
const TERMINATION_CONCURRENCY: usize = 2;
/// The trades that are sent to a contract just before its termination, one at each interval, so
/// that the termination interrupts trades at different steps.
const FINAL_TRADE_COUNT: usize = 20;
const FINAL_TRADE_INTERVAL: Duration = Duration::from_millis(1);

/// Upgrades the wave's members to version 2, through the hub.
pub async fn upgrade_members(controller: &Controller) -> Result<()> {
    let Controller { context, layout, .. } = controller;
    context.add_marker("wave of upgrades started");
    let v2_modules = &Modules::upload_version(context, 2).await?;
    let members = layout.list_upgraded_members().enumerate();
    run_concurrently(members, UPGRADE_CONCURRENCY, async |(index, member)| {
        if index.is_multiple_of(FAILING_UPGRADE_INTERVAL) {
            // These are the most active accounts, so that messages arrive during the attempts.
            let account = layout.accounts.start + (index / FAILING_UPGRADE_INTERVAL) as MemberId;
            attempt_failing_upgrades(controller, v2_modules, account).await?;
        }
        let module = v2_modules.get_module(layout.get_role(member));
        let arguments = json!({"member": member, "module": module});
        let report = controller.call_member(HUB, "upgrade_member", arguments).await?;
        record_upgrade(controller, member, &report);
        Ok(())
    })
    .await?;
    context.add_marker("wave of upgrades finished");
    Ok(())
}

/// Tries a module that cannot read the account's state, and a `start` that refuses its arguments.
async fn attempt_failing_upgrades(
    controller: &Controller,
    v2_modules: &Modules,
    account: MemberId,
) -> Result<()> {
    for (role, arguments) in
        [(Role::Registry, json!({})), (Role::Escrow, json!({"max_leg_amount": 0}))]
    {
        let component = controller.components[account as usize];
        let module = Some(v2_modules.get_module(role));
        let options = UpgradeOptions::default();
        match (role, controller.operator.upgrade(component, module, &arguments, options).await) {
            (Role::Registry, Err(Error::Service(ServiceError::Incompatible { .. })))
            | (Role::Escrow, Err(Error::Service(ServiceError::StartFailed { .. }))) => {
                controller.record_event(Event::UpgradeRefused { component: account });
            }
            (_, result) => bail!(
                "upgrading account={account} to role={role:?} with arguments={arguments} has \
                 result={result:?}: expected a refusal"
            ),
        }
    }
    Ok(())
}

pub async fn terminate_contracts(controller: &Controller) -> Result<()> {
    controller.context.add_marker("terminating contracts");
    let contracts = controller.layout.terminated_contracts.clone();
    let terminate = async |contract| terminate_during_trades(controller, contract).await;
    run_concurrently(contracts, TERMINATION_CONCURRENCY, terminate).await?;
    Ok(())
}

async fn terminate_during_trades(controller: &Controller, contract: MemberId) -> Result<()> {
    let Controller { context, layout, .. } = controller;
    let root = controller.get_root(contract).await?;
    let mut random = Random::seed_from_u64(context.options.seed ^ u64::from(contract));
    let mut trader = Trader::new(context);
    let mut trades = Vec::new();
    for index in 0..FINAL_TRADE_COUNT {
        tokio::time::sleep(FINAL_TRADE_INTERVAL).await;
        let [buyer, seller] =
            [index, index + 1].map(|index| layout.get_market_member(contract, Role::Escrow, index));
        let parties = Parties { buyer, seller, contract };
        trades.push(
            trader.create_trade(layout, parties, &mut random).submit(&root).record_outcome(context),
        );
    }
    record_termination_request(controller, contract);
    let arguments = json!({"contract": contract, "reason": "terminated by the benchmark"});
    controller.call_member::<()>(HUB, "terminate_contract", arguments).await?;
    try_join_all(trades).await?;
    Ok(())
}

pub fn record_upgrade(controller: &Controller, component: MemberId, report: &UpgradeReport) {
    let version = Version { incarnation: report.incarnation, module: 2 };
    controller.record_event(Event::Started { component, version });
}

pub fn record_termination_request(controller: &Controller, component: MemberId) {
    let time_us = controller.context.clock.get_time_us();
    controller.record_event(Event::TerminationRequested { component, time_us });
}

/// Records that, by now, `observer` has seen `component` as terminated.
pub fn record_termination(context: &Context, observer: Actor, component: MemberId) {
    let time_us = context.clock.get_time_us();
    context.recorder.record(Event::TerminationObserved { observer, component, time_us });
}

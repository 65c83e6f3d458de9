//! After the load: collects what the components observed, and closes every contract, so that each
//! promise that stayed open must now settle exactly once.

use std::cell::RefCell;

use anyhow::{Context as _, Result};
use serde_json::json;
use settlement::{
    MemberId,
    audit::{AuditSummary, OBSERVATION_PAGE_SIZE, Observation},
    escrow::{Leg, Statement},
    funds::{Asset, Funds},
    hub::Role,
};
use vatwork_checker::Event;
use vatwork_client::NoArguments;

use super::{
    RetryMode,
    controller::{Controller, REQUEST_CONCURRENCY},
    fixed_state::record_fixed_state,
    hub_upgrade::count_retries,
    layout::HUB,
    lifecycle::{record_termination, record_termination_request},
    permits::{HubEntry, probe_permits_after_upgrade, record_hub_name},
    single_call::convert_version,
    subscriptions::{SubscriptionHistory, SubscriptionId, record_deciders, verify_promise_tables},
    trade::record_leg,
};
use crate::workload::{
    Figures, Timeline, collect_figures,
    polling::{run_concurrently, wait_for_value},
};

const CLOSE_CONCURRENCY: usize = 80;

/// What has been read from the audit logs so far.
#[derive(Default)]
struct Evidence {
    subscriptions: SubscriptionHistory,
    released_leg_count: u64,
}

pub async fn audit_run(controller: &Controller, timeline: &Timeline) -> Result<Figures> {
    let Controller { context, layout, options, .. } = controller;
    let upgrade = controller.hub_upgrade.as_ref().context("the hub was not upgraded")?;
    context.report_progress("Reading the components' audit logs");
    controller.wait_until_idle().await?;
    verify_promise_tables(controller, layout.list_surviving_contracts()).await?;
    let hub_pause_us = record_summaries(controller).await?;
    // These are read before any further exit is requested, so a false termination is detected.
    let evidence = collect_observations(controller, Evidence::default()).await?;
    evidence.subscriptions.record_missing_proofs(controller);
    record_balances(controller).await?;
    record_fixed_state(controller).await?;
    probe_permits_after_upgrade(controller).await?;

    context.report_progress("Closing every contract");
    close_contracts(controller).await?;
    let Evidence { subscriptions, released_leg_count } =
        collect_observations(controller, evidence).await?;
    record_deciders(controller);
    let open_count = subscriptions.list_open_subscriptions(layout).count();
    controller.check_value("open_subscription_count", open_count, 0);
    let failure_count = controller.sum_counts(layout.list_components(), |details| {
        details.summary.trap_count + details.summary.dead_letter_count
    });
    controller.check_value("trap_count + dead_letter_count", failure_count.await?, 0);

    // Only a naive waiter's handler sees the rejections.
    let rejection_count = match options.retry {
        RetryMode::OnUpgrade => upgrade.report.rejected_promise_count,
        RetryMode::Naive | RetryMode::DurableResolver => subscriptions.hub_rejection_count,
    };
    let exit_notifier = controller.get_object(HUB, "get_exit_notifier").await?;
    let retry_count = count_retries(controller, &exit_notifier).await?;
    controller.check_value("retry_count", retry_count, rejection_count);

    let switch_us =
        controller.inspect_member(HUB).await?.history.pop().and_then(|record| record.pause_us);
    controller.operator.get_pool().close_sessions().await?;

    let to_milliseconds = |duration_us: u64| duration_us as f64 / 1e3;
    let mut figures = upgrade.times.compute_figures(timeline);
    let entries = [
        ("hub_references", json!(options.hub_references)),
        ("hub_placement", json!(controller.hub_placement)),
        ("placement", json!(options.placement)),
        ("cross_market", json!(options.cross_market)),
        ("session_count", json!(options.session_count)),
        ("upload_early", json!(options.upload_early)),
        ("retry", json!(options.retry)),
        ("component_count", json!(layout.list_components().len())),
        ("hub_reference_count", json!(layout.permit_count)),
        ("hub_promise_count", json!(layout.approval_count)),
        ("hub_pause_ms", json!(hub_pause_us.map(to_milliseconds))),
        ("hub_switch_ms", json!(switch_us.map(to_milliseconds))),
        ("upgrade_rejection_count", json!(rejection_count)),
        ("retry_count", json!(retry_count)),
        ("wave_upgrade_count", json!(layout.list_upgraded_members().count())),
        ("termination_count", json!(layout.terminated_contracts.len())),
        ("released_leg_count", json!(released_leg_count)),
    ];
    figures.extend(collect_figures(entries));
    Ok(figures)
}

/// Records each running component's final version and delivery count. Returns the hub's pause.
async fn record_summaries(controller: &Controller) -> Result<Option<u64>> {
    let record_member = async |member| record_summary(controller, member).await;
    let members = controller
        .layout
        .list_components()
        .filter(|id| *id != HUB && !controller.layout.terminated_contracts.contains(id));
    run_concurrently(members, REQUEST_CONCURRENCY, record_member).await?;
    record_summary(controller, HUB).await
}

/// Returns the pause of the component's last upgrade.
pub async fn record_summary(controller: &Controller, component: MemberId) -> Result<Option<u64>> {
    let audit_log = controller.get_object(component, "get_audit_log").await?;
    let summary: AuditSummary = audit_log.call("get_summary", &NoArguments {}).await?;
    let (count, version) = (summary.receipt_count.try_into()?, convert_version(summary.version));
    controller.record_event(Event::DeliveryCount { target: component, count });
    controller.record_event(Event::VersionObserved { component, version, is_final: true });
    Ok(summary.pause_us)
}

/// Empties the audit log of `observer`.
pub async fn take_observations(
    controller: &Controller,
    observer: MemberId,
) -> Result<Vec<Observation>> {
    let audit_log = controller.get_object(observer, "get_audit_log").await?;
    let mut observations = Vec::new();
    loop {
        let page: Vec<Observation> = audit_log.call("take_observations", &NoArguments {}).await?;
        let is_last_page = page.len() < OBSERVATION_PAGE_SIZE;
        observations.extend(page);
        if is_last_page {
            return Ok(observations);
        }
    }
}

/// Empties every audit log into `evidence` and the history.
async fn collect_observations(controller: &Controller, evidence: Evidence) -> Result<Evidence> {
    let evidence = RefCell::new(evidence);
    let observers = [HUB].into_iter().chain(controller.layout.accounts.clone());
    run_concurrently(observers, REQUEST_CONCURRENCY, async |observer| {
        for observation in take_observations(controller, observer).await? {
            evidence.borrow_mut().record_observation(controller, observer, observation)?;
        }
        Ok(())
    })
    .await?;
    Ok(evidence.into_inner())
}

impl Evidence {
    fn record_observation(
        &mut self,
        controller: &Controller,
        observer: MemberId,
        observation: Observation,
    ) -> Result<()> {
        match observation {
            Observation::Settled { topic, index, outcome } => {
                let id = SubscriptionId { waiter: observer, topic, index };
                self.subscriptions.record_outcome(controller, id, outcome);
            }
            Observation::Committed { leg } => record_committed_leg(controller, observer, leg)?,
            Observation::Released { contract_id, .. } => {
                self.released_leg_count += 1;
                record_termination(&controller.context, observer, contract_id);
            }
            Observation::MemberNamed { member, name } => {
                record_hub_name(controller, &name, HubEntry::MemberRoot(member))?;
            }
        }
        Ok(())
    }
}

pub fn record_committed_leg(controller: &Controller, payer: MemberId, leg: Leg) -> Result<()> {
    let trade = leg.audit_id.context("a recorded leg has no audit_id")?;
    record_leg(&controller.context, trade, payer, leg, true);
    Ok(())
}

/// Every trade has ended by now, so no funds may be locked.
pub async fn record_balances(controller: &Controller) -> Result<()> {
    run_concurrently(controller.layout.accounts.clone(), REQUEST_CONCURRENCY, async |account| {
        let Statement { available, locked, .. } =
            controller.call_member(account, "get_statement", NoArguments {}).await?;
        controller.check_value(&format!("account={account} has locked"), locked, Funds::default());
        for asset in Asset::ALL {
            let amount = available[asset] + locked[asset];
            controller.record_event(Event::ClosingBalance { account, asset: asset as u32, amount });
        }
        Ok(())
    })
    .await?;
    Ok(())
}

async fn close_contracts(controller: &Controller) -> Result<()> {
    let layout = &controller.layout;
    // One market's contracts share their subscribers, whose rows are then read from disk once.
    let mut contracts = Vec::from_iter(layout.list_surviving_contracts());
    contracts.sort_by_key(|&contract| layout.get_market_member(contract, Role::Registry, 0));
    run_concurrently(contracts, CLOSE_CONCURRENCY, async |contract| {
        record_termination_request(controller, contract);
        controller.call_member::<()>(contract, "close_contract", NoArguments {}).await
    })
    .await?;
    wait_for_value("decided_promise_count of the hub", 0, async || {
        Ok(controller.inspect_member(HUB).await?.tables.decided_promise_count)
    })
    .await?;
    controller.wait_until_idle().await
}

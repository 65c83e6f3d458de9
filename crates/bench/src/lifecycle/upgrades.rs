//! Upgrades hubs and accounts throughout the measured period.

use std::collections::BTreeSet;

use anyhow::{Context as _, Result};
use rustc_hash::FxHashMap;
use vatwork_abi::services::UpgradeOptions;
use vatwork_checker::{Actor, Event, Version};
use vatwork_client::NoArguments;

use super::{
    deployment::{Controller, Deployment},
    shape::AccountSampler,
};
use crate::workload::{Context, map_concurrently};

const ACCOUNTS_PER_ROUND: usize = 20;

/// From each request to its answer.
#[derive(Default)]
pub struct UpgradeTimes {
    pub hubs_us: Vec<u32>,
    pub accounts_us: Vec<u32>,
}

/// Each round upgrades the next hub, and accounts that are drawn like buyers.
pub async fn upgrade_repeatedly(
    context: &Context,
    deployment: &Deployment,
    controller: &mut Controller,
) -> Result<()> {
    let Deployment { shape, options, components } = deployment;
    let interval_us = options.upgrade_interval.as_micros() as u64;
    if interval_us == 0 {
        return Ok(());
    }
    let (sampler, mut random) = (AccountSampler::new(context, *shape), context.create_random());
    let mut upgrade_counts = FxHashMap::<Actor, usize>::default();
    let start_us = context.clock.get_time_us();
    let end_us = start_us + context.options.duration.as_micros() as u64;
    let mut round_us = start_us + interval_us / 2;
    for hub in (shape.account_count..components.len() as Actor).cycle() {
        if round_us >= end_us {
            break;
        }
        context.clock.sleep_until(round_us).await;
        let accounts = (0..ACCOUNTS_PER_ROUND).map(|_| sampler.sample_account(&mut random));
        let actors = BTreeSet::from_iter(accounts.chain([hub]));
        let Controller { operator, account_modules, hub_modules, upgrade_times, .. } = controller;
        let operator = &*operator;
        let upgrades = map_concurrently(actors, |actor| {
            let upgrade_count = upgrade_counts.entry(actor).or_default();
            *upgrade_count += 1;
            let module_index = *upgrade_count % 2;
            let module = if actor == hub { *hub_modules } else { *account_modules }[module_index];
            async move {
                let (component, start_us) =
                    (components[actor as usize], context.clock.get_time_us());
                let report = operator
                    .upgrade(component, Some(module), &NoArguments {}, UpgradeOptions::default())
                    .await
                    .with_context(|| format!("cannot upgrade component={component}"))?;
                let version =
                    Version { incarnation: report.incarnation, module: module_index as u32 + 1 };
                context.recorder.record(Event::Started { component: actor, version });
                Ok((actor, (context.clock.get_time_us() - start_us) as u32))
            }
        });
        for (actor, duration_us) in upgrades.await? {
            let UpgradeTimes { hubs_us, accounts_us } = upgrade_times;
            if actor == hub { hubs_us } else { accounts_us }.push(duration_us);
        }
        round_us = context.clock.get_time_us().max(round_us + interval_us);
    }
    Ok(())
}

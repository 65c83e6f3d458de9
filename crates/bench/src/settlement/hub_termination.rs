//! The termination of the admin hub under load, in place of its upgrade, and its audit.

use anyhow::{Result, bail};
use serde_json::json;
use settlement::audit::{Observation, OutcomeKind, Topic};

use super::{
    audit::{record_balances, record_committed_leg, record_summary, take_observations},
    controller::{Controller, REQUEST_CONCURRENCY},
    hub_upgrade::{HubTimes, wait_for_cleanup},
    layout::HUB,
    lifecycle::record_termination_request,
};
use crate::workload::{
    Figures, Timeline,
    polling::{run_concurrently, wait_for_value},
};

/// Terminates the hub, and waits until its rejections and clean-up have finished.
pub async fn terminate_hub(controller: &Controller) -> Result<HubTimes> {
    let Controller { context, operator, components, .. } = controller;
    record_termination_request(controller, HUB);
    let requested_us = context.add_marker("hub termination requested");
    operator.terminate(components[HUB as usize], "terminated by the benchmark").await?;
    let committed_us = context.add_marker("hub terminated");
    wait_for_value("the hub's pending_rejection_count", 0, async || {
        Ok(controller.inspect_member(HUB).await?.summary.pending_rejection_count)
    })
    .await?;
    let recovered_us = context.add_marker("rejections sent");
    let cleaned_us = wait_for_cleanup(controller).await?;
    Ok(HubTimes { requested_us, committed_us, recovered_us, cleaned_us })
}

/// Each subscription to the hub must have been rejected once, and no funds released for that.
pub async fn audit_termination(
    controller: &Controller,
    times: &HubTimes,
    timeline: &Timeline,
) -> Result<Figures> {
    let layout = &controller.layout;
    controller.wait_until_idle().await?;
    let counts = run_concurrently(layout.accounts.clone(), REQUEST_CONCURRENCY, async |account| {
        record_summary(controller, account).await?;
        let mut indexes = Vec::new();
        for observation in take_observations(controller, account).await? {
            match observation {
                Observation::Settled {
                    topic: Topic::Exit,
                    index,
                    outcome: OutcomeKind::Terminated,
                } => indexes.push(u64::from(index)),
                Observation::Committed { leg } => record_committed_leg(controller, account, leg)?,
                _ => bail!("account={account} recorded unexpected observation={observation:?}"),
            }
        }
        indexes.sort_unstable();
        let expected = 0..layout.get_account_share(account, layout.approval_count);
        let name = format!("rejected subscriptions of account={account}");
        controller.check_value(&name, &indexes, &expected.collect());
        Ok(indexes.len())
    })
    .await?;
    record_balances(controller).await?;
    controller.operator.get_pool().close_sessions().await?;
    let mut figures = times.compute_figures(timeline);
    figures.insert("termination_rejection_count".into(), json!(counts.iter().sum::<usize>()));
    Ok(figures)
}

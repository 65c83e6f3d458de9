//! The upgrade of the admin hub, and its figures.

use std::time::Duration;

use anyhow::Result;
use futures::{TryStreamExt, stream::FuturesUnordered, try_join};
use tokio::time::MissedTickBehavior;
use vatwork_abi::services::{UpgradeOptions, UpgradeReport};
use vatwork_client::{NoArguments, Reference};

use super::{
    HubReferences, RetryMode,
    controller::Controller,
    layout::HUB,
    lifecycle::record_upgrade,
    single_call::CallStream,
    traffic::{
        HUB_CALLER_CLASS, HUB_NODE_BYSTANDER_CLASS, OTHER_NODE_BYSTANDER_CLASS, TRADE_CLASS,
    },
};
use crate::workload::{Figures, Timeline, polling::wait_for_value};

/// The resolution of `hub_pause_ms` when the load calls the hub less often than this.
const PROBE_INTERVAL: Duration = Duration::from_millis(1);

pub struct HubUpgrade {
    pub times: HubTimes,
    pub report: UpgradeReport,
}

/// The times at which the operator learned of each step of the hub's upgrade or termination.
pub struct HubTimes {
    pub requested_us: u64,
    pub committed_us: u64,
    /// Every orphaned waiter had subscribed again.
    pub recovered_us: u64,
    /// The sweeper had freed every entry of the old incarnation.
    pub cleaned_us: u64,
}

/// Upgrades the hub, and waits until its rejections, retries and clean-up have finished.
pub async fn upgrade_hub(controller: &Controller) -> Result<HubUpgrade> {
    let Controller { context, layout, options, .. } = controller;
    let exit_notifier = controller.get_object(HUB, "get_exit_notifier").await?;
    let requested_us = context.add_marker("hub upgrade requested");
    let (report, committed_us) = request_upgrade(controller).await?;
    record_upgrade(controller, HUB, &report);

    let orphan_count =
        if options.retry == RetryMode::DurableResolver { 0 } else { layout.approval_count };
    let abandoned_count =
        if options.hub_references == HubReferences::Durable { 0 } else { layout.permit_count };
    controller.check_value("rejected_promise_count", report.rejected_promise_count, orphan_count);
    controller.check_value(
        "abandoned_object_count",
        report.abandoned_object_count,
        abandoned_count,
    );

    let recovery = async {
        wait_for_value("orphaned_waiter_count", 0, async || {
            Ok(orphan_count.saturating_sub(count_retries(controller, &exit_notifier).await?))
        })
        .await?;
        anyhow::Ok(context.add_marker("waiters resubscribed"))
    };
    let (recovered_us, cleaned_us) = try_join!(recovery, wait_for_cleanup(controller))?;
    let times = HubTimes { requested_us, committed_us, recovered_us, cleaned_us };
    Ok(HubUpgrade { times, report })
}

/// Returns the time at which the sweeper had finished.
pub async fn wait_for_cleanup(controller: &Controller) -> Result<u64> {
    wait_for_value(
        "the hub's (pending_rejection_count, pending_cleanup_count)",
        (0, 0),
        async || {
            let summary = controller.inspect_member(HUB).await?.summary;
            Ok((summary.pending_rejection_count, summary.pending_cleanup_count))
        },
    )
    .await?;
    Ok(controller.context.add_marker("hub clean-up finished"))
}

/// Uploads and upgrades, as `vatwork upgrade` does, and calls the hub at every `PROBE_INTERVAL`
/// meanwhile. Returns the time of the answer.
async fn request_upgrade(controller: &Controller) -> Result<(UpgradeReport, u64)> {
    let Controller { context, operator, components, layout, .. } = controller;
    let sender = context.allocate_session_actor();
    let (stream, root) = (CallStream::new(context, sender, HUB), controller.get_root(HUB).await?);
    let (hub, options) = (components[HUB as usize], UpgradeOptions::default());
    let upgrade = async {
        let module = context.upload_module("settlement_hub_v2").await?;
        anyhow::Ok(operator.upgrade(hub, Some(module), &NoArguments {}, options).await?)
    };
    tokio::pin!(upgrade);
    let probes = FuturesUnordered::new();
    let mut interval = tokio::time::interval(PROBE_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let report = loop {
        tokio::select! {
            report = &mut upgrade => break report?,
            _ = interval.tick() => probes.push(stream.start_call(&root, layout.accounts.start, "")),
        }
    };
    let committed_us = context.add_marker("hub upgraded");
    probes.push(stream.start_call(&root, layout.accounts.start, ""));
    probes.try_collect::<Vec<_>>().await?;
    stream.record_sent_count();
    Ok((report, committed_us))
}

/// The subscriptions that the hub has received since the set-up.
pub async fn count_retries(controller: &Controller, exit_notifier: &Reference) -> Result<u64> {
    let subscription_count: u64 =
        exit_notifier.call("count_subscriptions", &NoArguments {}).await?;
    Ok(subscription_count.saturating_sub(controller.layout.approval_count))
}

impl HubTimes {
    /// Durations from the request, and the worst windows both after it and before it.
    pub fn compute_figures(&self, timeline: &Timeline) -> Figures {
        let classes = [
            ("bystander", &[OTHER_NODE_BYSTANDER_CLASS, HUB_NODE_BYSTANDER_CLASS][..]),
            ("hub_node_bystander", &[HUB_NODE_BYSTANDER_CLASS]),
            ("hub_caller", &[HUB_CALLER_CLASS]),
            ("trade", &[TRADE_CLASS]),
        ];
        let upgrade_us = self.requested_us..self.recovered_us.max(self.cleaned_us);
        let mut figures = timeline.compare_upgrade(&classes, upgrade_us);
        for (name, range_us) in [
            ("hub_upgrade_s", self.requested_us..self.committed_us),
            ("storm_recovery_s", self.requested_us..self.recovered_us),
            ("cleanup_s", self.requested_us..self.cleaned_us),
        ] {
            let duration = Duration::from_micros(range_us.end.saturating_sub(range_us.start));
            figures.insert(name.into(), duration.as_secs_f64().into());
        }
        figures
    }
}

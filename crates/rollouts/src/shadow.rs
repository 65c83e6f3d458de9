//! Has the targets' shards run a sample of their events on the new module too, and collects what they find.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use vatwork_client::get_unix_time_us;
use vatwork_types::{
    ComponentId,
    inspect::{Query, Report},
    rollout::{ShadowFinding, Target},
};

use crate::{shards::Shards, upgrade::Upgrader};

/// Each query also renews the sampling.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_COMPONENT_COUNT: usize = 1024;
const MAX_FINDING_COUNT: usize = 256;

/// `targets` are in the order of their upgrades, and have each passed a dry run.
pub async fn shadow_targets(
    shards: &Shards,
    upgrader: &Upgrader,
    targets: &[Target],
    duration: Duration,
) -> Vec<ShadowFinding> {
    let (start_time, run) = (Instant::now(), get_unix_time_us());
    let targets = &targets[..targets.len().min(MAX_COMPONENT_COUNT)];
    let elements = Vec::from_iter(targets.iter().map(|target| (target.component, target.module)));
    // The number of consecutive polls at which a component was not being sampled.
    let mut miss_counts = HashMap::<ComponentId, u32>::new();
    let mut findings_by_component = BTreeMap::<ComponentId, Vec<ShadowFinding>>::new();
    let mut is_last_poll = false;
    loop {
        let remaining = duration.saturating_sub(start_time.elapsed());
        let read_lookups = |report| match report {
            Report::Shadows(lookups) => Some(lookups),
            _ => None,
        };
        let answers = shards.query_components(
            elements.clone(),
            |targets| Query::Shadows { run, targets },
            read_lookups,
        );
        let (mut answers, mut first_misses) = (answers.await, Vec::new());
        for target in targets {
            let component = target.component;
            let unsampled = ShadowFinding::from_unsampled_component(component);
            let mut findings =
                answers.remove(&component).map_or(vec![unsampled], Option::unwrap_or_default);
            let is_miss = ShadowFinding::is_interruption;
            let miss_count = miss_counts.entry(component).or_default();
            *miss_count = if findings.iter().any(is_miss) { *miss_count + 1 } else { 0 };
            // A move or a failover causes one miss.
            if *miss_count == 1 {
                findings.retain(|finding| !is_miss(finding));
                first_misses.push(*target);
            }
            let known = findings_by_component.entry(component).or_default();
            // A new leader or host counts from zero.
            for finding in findings {
                match known.iter_mut().find(|known| known.is_same_kind(&finding)) {
                    Some(known) => known.count = known.count.max(finding.count),
                    None => known.push(finding),
                }
            }
        }
        if is_last_poll || (remaining.is_zero() && first_misses.is_empty()) {
            break;
        }
        is_last_poll = remaining.is_zero();
        // A dry run makes a new host compile the module.
        let dry_runs = first_misses.into_iter().map(|target| {
            shards.send_request(target.component.shard, upgrader.preview_target(target))
        });
        join_all(dry_runs).await;
        sleep(if is_last_poll { POLL_INTERVAL } else { remaining.min(POLL_INTERVAL) }).await;
    }
    let mut totals = Vec::new();
    findings_by_component
        .into_values()
        .flatten()
        .for_each(|finding| finding.add_to(&mut totals, MAX_FINDING_COUNT));
    totals
}

//! Has the targets' shards run a sample of their events on the new module too, and collects what they find.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::{Instant, sleep};
use vatwork_client::get_unix_time_us;
use vatwork_types::{
    ComponentId,
    inspect::{Query, Report},
    rollout::{ShadowFinding, Target},
};

use crate::shards::Shards;

/// Each query also renews the sampling.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_COMPONENT_COUNT: usize = 1024;
const MAX_FINDING_COUNT: usize = 256;

/// `targets` are in the order of their upgrades, and have each passed a dry run.
pub async fn shadow_targets(
    shards: &Shards,
    targets: &[Target],
    duration: Duration,
) -> Vec<ShadowFinding> {
    let (start_time, run) = (Instant::now(), get_unix_time_us());
    let elements = Vec::from_iter(
        targets.iter().take(MAX_COMPONENT_COUNT).map(|target| (target.component, target.module)),
    );
    let mut findings_by_component = BTreeMap::<ComponentId, Vec<ShadowFinding>>::new();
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
        for (component, findings) in answers.await {
            let known = findings_by_component.entry(component).or_default();
            // A new leader or host counts from zero.
            for finding in findings.into_iter().flatten() {
                match known.iter_mut().find(|known| known.is_same_kind(&finding)) {
                    Some(known) => known.count = known.count.max(finding.count),
                    None => known.push(finding),
                }
            }
        }
        if remaining.is_zero() {
            break;
        }
        sleep(remaining.min(POLL_INTERVAL)).await;
    }
    let mut totals = Vec::new();
    findings_by_component
        .into_values()
        .flatten()
        .for_each(|finding| finding.add_to(&mut totals, MAX_FINDING_COUNT));
    totals
}

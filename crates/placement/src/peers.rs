//! What a shard knows about the others: their loads, and their shares of its traffic.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use vatwork_types::{MonotonicTime, ShardId};

use crate::random::Random;

/// No move takes a shard above this load, except as [`get_load_ceiling`] says.
pub const MAX_ACCEPTING_PERCENT: f32 = 60.0;
const MAX_EXCESS_PERCENT: f32 = 10.0;
const MAX_CEILING_PERCENT: f32 = 78.0;
/// A shard accepts no more components than this, or than twice the mean if that is more. Idle components add no load,
/// so without this limit a hub could attract all of them.
const MIN_COMPONENT_LIMIT: u32 = 1024;
/// No move relies on an older report.
const MAX_REPORT_AGE: Duration = Duration::from_secs(30);
/// A shard whose report is older than this is assumed to be idle, so that it is asked again.
const REPORT_LIFETIME: Duration = Duration::from_secs(120);
/// What remains of the weights of the traffic after a round.
const TRAFFIC_DECAY: f32 = 0.75;
/// So the few peers of a quiet shard do not look like peers of everyone.
const PRIOR_WEIGHT: f32 = 16.0;
/// Shards whose loads differ by less are equally good destinations.
const LOAD_STEP_PERCENT: f32 = 10.0;

/// Every frame carries one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReport {
    /// See [`crate::ShardView::get_load_percent`].
    pub load_percent: u8,
    /// The CPU time of the shard's components, in thousandths of a thread.
    pub cpu_permille: u16,
    /// The components that have had a message recently.
    pub component_count: u32,
}

/// Percentages of one thread.
#[derive(Clone, Copy)]
pub struct Usage {
    /// Of a shard's worker.
    pub load_percent: f32,
    /// Of its components.
    pub cpu_percent: f32,
}

/// The load up to which a shard accepts a component that talks to it. It rises with the load of the source, since a
/// cluster whose shards are all busy gains most from local messages, which cost less.
pub fn get_load_ceiling(source_percent: u8) -> f32 {
    (f32::from(source_percent) + MAX_EXCESS_PERCENT)
        .clamp(MAX_ACCEPTING_PERCENT, MAX_CEILING_PERCENT)
}

#[derive(Default)]
pub struct Peers {
    reports: BTreeMap<ShardId, (LoadReport, MonotonicTime)>,
    component_count_sum: u64,
    /// The load that this shard has moved to each other one, which its reports do not show in full yet.
    added_percents: BTreeMap<ShardId, f32>,
    /// Includes this shard.
    traffic_weights: BTreeMap<ShardId, f32>,
    total_traffic_weight: f32,
}

impl Peers {
    pub fn record_report(&mut self, now: MonotonicTime, shard: ShardId, report: LoadReport) {
        let previous = self.reports.insert(shard, (report, now));
        self.component_count_sum += u64::from(report.component_count);
        self.component_count_sum -= previous.map_or(0, |entry| u64::from(entry.0.component_count));
    }

    pub fn add_traffic(&mut self, shard: ShardId, weight: f32) {
        *self.traffic_weights.entry(shard).or_default() += weight;
        self.total_traffic_weight += weight;
    }

    pub fn add_load(&mut self, shard: ShardId, percent: f32) {
        *self.added_percents.entry(shard).or_default() += percent;
    }

    pub fn begin_round(&mut self) {
        self.added_percents.retain(|_, percent| {
            *percent *= 0.9;
            *percent > 0.01
        });
        self.traffic_weights.retain(|_, weight| {
            *weight *= TRAFFIC_DECAY;
            *weight > 0.01
        });
        self.total_traffic_weight = self.traffic_weights.values().sum();
    }

    /// The share of the recent rounds' peers that run in `shard`. It counts [`PRIOR_WEIGHT`] for no shard.
    pub fn get_traffic_share(&self, shard: ShardId) -> f32 {
        self.traffic_weights.get(&shard).unwrap_or(&0.0)
            / (self.total_traffic_weight + PRIOR_WEIGHT)
    }

    pub fn has_recent_report(&self, now: MonotonicTime, shard: ShardId) -> bool {
        self.reports.get(&shard).is_some_and(|(_, time)| now < *time + MAX_REPORT_AGE)
    }

    pub fn estimate_usage(&self, now: MonotonicTime, shard: ShardId) -> Usage {
        let entry = self.reports.get(&shard).filter(|(_, time)| now < *time + REPORT_LIFETIME);
        let report = entry.map_or_else(LoadReport::default, |(report, _)| *report);
        let added_percent = self.added_percents.get(&shard).unwrap_or(&0.0);
        Usage {
            load_percent: f32::from(report.load_percent) + added_percent,
            cpu_percent: f32::from(report.cpu_permille) / 10.0 + added_percent,
        }
    }

    /// The most components that one of `shard_count` shards accepts. This one has `own_count`, as each one without a
    /// report is assumed to.
    pub fn get_component_limit(&self, own_count: u32, shard_count: usize) -> u32 {
        let other_count = shard_count.saturating_sub(self.reports.len()).max(1) as u64;
        let count_sum = self.component_count_sum + other_count * u64::from(own_count);
        MIN_COMPONENT_LIMIT.max((2 * count_sum / (self.reports.len() as u64 + other_count)) as u32)
    }

    /// Whether `shard` has at most `max_count` components and `max_percent` of load.
    pub fn has_room(
        &self,
        now: MonotonicTime,
        shard: ShardId,
        max_count: u32,
        max_percent: f32,
    ) -> bool {
        self.has_recent_report(now, shard)
            && self.reports[&shard].0.component_count <= max_count
            && self.estimate_usage(now, shard).load_percent <= max_percent
    }

    /// The one of `shards` with the least CPU time and load. Among equals it prefers a recent report, and otherwise
    /// draws one, so that several shards do not choose the same.
    pub fn find_least_loaded(
        &self,
        now: MonotonicTime,
        shards: impl Iterator<Item = ShardId>,
        random: &mut Random,
    ) -> Option<ShardId> {
        shards.min_by_key(|shard| {
            let Usage { load_percent, cpu_percent } = self.estimate_usage(now, *shard);
            let rank = cpu_percent as u32 + (load_percent / LOAD_STEP_PERCENT) as u32;
            (rank, !self.has_recent_report(now, *shard), random.draw_index(u32::MAX))
        })
    }
}

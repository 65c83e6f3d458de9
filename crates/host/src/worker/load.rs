//! Measures a worker's load, and divides it among the shards that it leads. See `journal/design/worker-load.md`.
//!
//! The load is the share of the time in which the thread had inputs or was in a turn, whether or not
//! its machine ran it. Background slices do not count, because a call waits for at most one.

use std::{mem, time::Duration};

use vatwork_kernel::LoadMeter;
use vatwork_types::{MonotonicTime, ShardId};

use super::{Leader, Worker};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
/// What an entry costs its leader beyond the slices, and a follower. These only divide the measured load.
const LEADER_ENTRY_COST: Duration = Duration::from_micros(120);
const FOLLOWER_ENTRY_COST: Duration = Duration::from_micros(30);

#[derive(Default)]
pub struct WorkerLoad {
    pub meter: LoadMeter,
    sample_time: MonotonicTime,
    /// The thread's total at `sample_time`.
    busy_time: Duration,
    followers: CostMeter,
}

/// The estimated cost of one leader's work, or of all followers'.
struct CostMeter {
    meter: LoadMeter,
    /// Since the last sample.
    entry_cost: Duration,
}

impl Default for CostMeter {
    fn default() -> Self {
        let mut meter = LoadMeter::default();
        meter.discount_history();
        Self { meter, entry_cost: Duration::ZERO }
    }
}

impl CostMeter {
    fn add_sample(&mut self, elapsed: Duration, slice_cost: Duration) {
        self.meter.add_sample(elapsed, slice_cost + mem::take(&mut self.entry_cost));
    }
}

#[derive(Default)]
pub struct LeaderLoad {
    pub start_time: MonotonicTime,
    cost: CostMeter,
    /// Of the foreground slices since the last sample.
    pub slice_cost: Duration,
    /// See [`vatwork_kernel::ShardLoad::own_percent`].
    pub own_percent: u8,
    /// Its fraction of the cost of all of the worker's leaders.
    pub work_share: f32,
}

impl Worker {
    pub(super) fn count_applied_entries(&mut self, shard: ShardId) {
        match self.leaders.get_mut(&shard) {
            Some(leader) => leader.load.cost.entry_cost += LEADER_ENTRY_COST,
            None => self.load.followers.entry_cost += FOLLOWER_ENTRY_COST,
        }
    }

    pub(super) fn sample_load(&mut self, now: MonotonicTime) {
        let elapsed = now.duration_since(self.load.sample_time);
        if elapsed < SAMPLE_INTERVAL {
            return;
        }
        self.load.sample_time = now;
        let times = (self.config.machine_probes.read_worker_times)(self.index);
        let total_time = Duration::from_micros(times.busy_us);
        let thread_time = total_time
            .saturating_sub(mem::replace(&mut self.load.busy_time, total_time))
            .saturating_sub(self.shard_scheduler.take_background_time());
        let mut total_cost = Duration::ZERO;
        for Leader { load, .. } in self.leaders.values_mut() {
            total_cost += load.slice_cost;
            load.cost.add_sample(elapsed, mem::take(&mut load.slice_cost));
        }
        self.load.followers.add_sample(elapsed, Duration::ZERO);
        // A simulated thread reports no times, so its load is the cost of its slices.
        let busy_time = match self.leaders.values().any(Leader::has_blocked_calls) {
            true => elapsed,
            false => thread_time.max(total_cost),
        };
        self.load.meter.add_sample(elapsed, busy_time);
        self.publish_load();
    }

    /// Call this when a leadership has begun or ended.
    pub(super) fn restart_load_average(&mut self, now: MonotonicTime) {
        self.balancing.handle_leadership_change(now);
        self.load.meter.discount_history();
        self.publish_load();
    }

    fn publish_load(&mut self) {
        let get_cost_share = |leader: &Leader| leader.load.cost.meter.get_sustained_share();
        let total_share = self.leaders.values().map(get_cost_share).sum::<f64>().max(1e-9);
        let meter = self.load.meter;
        let follower_share = self.load.followers.meter.get_sustained_share();
        let factor = meter.get_sustained_share() / (total_share + follower_share);
        for leader in self.leaders.values_mut() {
            let cost_share = get_cost_share(leader);
            let load = meter.to_shard_load(factor * cost_share);
            leader.load.own_percent = load.own_percent;
            leader.load.work_share = (cost_share / total_share) as f32;
            leader.set_load(load);
        }
    }
}

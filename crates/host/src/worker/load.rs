//! Measures a worker's load, and divides it among the shards that it leads. See `journal/design/worker-load.md`.
//!
//! The load is the share of the time in which the thread had inputs or was in a turn, whether or not
//! its machine ran it. Background slices do not count, because a call waits for at most one.

use std::{mem, time::Duration};

use vatwork_kernel::LoadMeter;
use vatwork_types::MonotonicTime;

use super::{Leader, Worker};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
/// With sealing, replication and application, a leader's work takes at most this multiple of its
/// slices' cost. Any more load is that of the worker's followers.
const MAX_OVERHEAD_FACTOR: f64 = 3.0;

#[derive(Default)]
pub struct WorkerLoad {
    pub meter: LoadMeter,
    sample_time: MonotonicTime,
    /// The thread's total at `sample_time`.
    busy_time: Duration,
}

/// The cost of one leader's foreground slices.
pub struct LeaderLoad {
    meter: LoadMeter,
    pub unsampled_cost: Duration,
}

impl Default for LeaderLoad {
    fn default() -> Self {
        let mut meter = LoadMeter::default();
        meter.discount_history();
        Self { meter, unsampled_cost: Duration::ZERO }
    }
}

impl Worker {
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
            total_cost += load.unsampled_cost;
            load.meter.add_sample(elapsed, mem::take(&mut load.unsampled_cost));
        }
        // A simulated thread reports no times, so its load is the cost of its slices.
        let busy_time = match self.leaders.values().any(Leader::has_blocked_calls) {
            true => elapsed,
            false => thread_time.max(total_cost),
        };
        self.load.meter.add_sample(elapsed, busy_time);
        self.publish_load();
    }

    /// Call this when a leadership has begun or ended.
    pub(super) fn restart_load_average(&mut self) {
        self.load.meter.discount_history();
        self.publish_load();
    }

    fn publish_load(&mut self) {
        let get_cost_share = |leader: &Leader| leader.load.meter.get_sustained_share();
        let total_share: f64 = self.leaders.values().map(get_cost_share).sum();
        let meter = self.load.meter;
        let factor = MAX_OVERHEAD_FACTOR.min(meter.get_sustained_share() / total_share.max(1e-9));
        for leader in self.leaders.values_mut() {
            leader.set_load(meter.to_shard_load(factor * get_cost_share(leader)));
        }
    }
}

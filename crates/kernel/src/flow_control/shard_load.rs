//! The one measure of load: the share of the recent time in which a worker had work that cannot wait.
//! Every frame carries it, so a peer learns it without a poll. See `journal/design/worker-load.md`.

use std::time::Duration;

use crate::Kernel;

/// A worker with this load has a backlog that it does not clear.
pub const OVERLOAD_PERCENT: u8 = 90;
/// The time constants of the moving averages: for placing spawns, and for moving components and leaderships.
const RECENT_TIME: Duration = Duration::from_millis(200);
const SUSTAINED_TIME: Duration = Duration::from_secs(5);
/// What the time before [`LoadMeter::discount_history`] still counts as.
const DISCOUNTED_TIME: Duration = Duration::from_millis(500);

/// What a worker tells the kernel of each shard that it leads. Each figure is from 0 to 100.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShardLoad {
    /// The load of the whole worker, with its other shards, its followers and its machine's steal time.
    pub recent_percent: u8,
    /// Like `recent_percent`, over several seconds.
    pub sustained_percent: u8,
    /// The part of `sustained_percent` that this shard's leader causes.
    pub own_percent: u8,
}

/// Moving averages of a share of the time.
#[derive(Clone, Copy, Debug)]
pub struct LoadMeter {
    recent_share: f64,
    sustained_share: f64,
    /// The weight of `sustained_share` against the next sample. At most [`SUSTAINED_TIME`].
    history_time: Duration,
}

impl Default for LoadMeter {
    fn default() -> Self {
        Self { recent_share: 0.0, sustained_share: 0.0, history_time: SUSTAINED_TIME }
    }
}

impl LoadMeter {
    /// `busy_time` may exceed `elapsed`, if its source reports late.
    pub fn add_sample(&mut self, elapsed: Duration, busy_time: Duration) {
        for (share, weight) in
            [(&mut self.recent_share, RECENT_TIME), (&mut self.sustained_share, self.history_time)]
        {
            let busy_time = weight.mul_f64(*share) + busy_time;
            *share = busy_time.div_duration_f64(weight + elapsed).min(1.0);
        }
        self.history_time = (self.history_time + elapsed).min(SUSTAINED_TIME);
    }

    /// The work has changed, so the sustained average follows the next samples within a second.
    pub fn discount_history(&mut self) {
        self.history_time = DISCOUNTED_TIME;
    }

    pub fn get_sustained_share(&self) -> f64 {
        self.sustained_share
    }

    /// The load of a shard that causes `own_share` of this worker's time.
    pub fn to_shard_load(&self, own_share: f64) -> ShardLoad {
        let [recent_percent, sustained_percent, own_percent] =
            [self.recent_share, self.sustained_share, own_share]
                .map(|share| (100.0 * share).round() as u8);
        ShardLoad { recent_percent, sustained_percent, own_percent }
    }
}

impl Kernel {
    /// Call this at the takeover, and whenever the load has changed.
    pub fn set_load(&mut self, load: ShardLoad) {
        self.admission.shard_load = load;
    }

    /// See [`ShardLoad::recent_percent`].
    pub(crate) fn get_load_percent(&self) -> u8 {
        self.admission.shard_load.recent_percent
    }

    /// See [`ShardLoad::sustained_percent`].
    pub(crate) fn get_sustained_load_percent(&self) -> u8 {
        self.admission.shard_load.sustained_percent
    }

    /// See [`ShardLoad::own_percent`].
    pub fn get_own_load_percent(&self) -> u8 {
        self.admission.shard_load.own_percent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_for(meter: &mut LoadMeter, duration_ms: u32, busy_percent: u32) -> [u8; 2] {
        let elapsed = Duration::from_millis(1);
        (0..duration_ms).for_each(|_| meter.add_sample(elapsed, elapsed * busy_percent / 100));
        let load = meter.to_shard_load(0.0);
        [load.recent_percent, load.sustained_percent]
    }

    #[test]
    fn load_follows_the_busy_time_and_never_exceeds_100_percent() {
        let mut meter = LoadMeter::default();
        let percents = [30, 150, 0].map(|percent| run_for(&mut meter, 2000, percent)[0]);
        assert_eq!(percents, [30, 100, 0]);
    }

    #[test]
    fn sustained_load_follows_a_change_of_the_work_within_a_second() {
        let mut meter = LoadMeter::default();
        assert_eq!(run_for(&mut meter.clone(), 1000, 90), [89, 16]);
        meter.discount_history();
        assert_eq!(run_for(&mut meter, 1000, 90), [89, 60]);
    }
}

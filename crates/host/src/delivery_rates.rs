//! Measures the sustained load of the shards that this node leads.

use std::{collections::BTreeMap, mem, time::Duration};

use vatwork_types::{MonotonicTime, ShardId, status::ReplicaSummary};

use crate::count_ticks;

pub const SAMPLE_TICK_COUNT: u32 = count_ticks(Duration::from_secs(5));
/// A lower rate cannot affect placement, and is not reported.
const MIN_REPORTED_RATE: u32 = 500;

struct ShardSamples {
    epoch: u64,
    delivery_count: u64,
    /// The sustained rate is the least of these, so that a burst moves no leader.
    rates: [u32; 3],
}

#[derive(Default)]
pub struct RateMeter {
    sample_time: MonotonicTime,
    shards: BTreeMap<ShardId, ShardSamples>,
}

impl RateMeter {
    /// Takes a sample, and returns the sustained deliveries per second of the busy shards.
    pub fn sample_rates(
        &mut self,
        now: MonotonicTime,
        replicas: &[ReplicaSummary],
    ) -> BTreeMap<ShardId, u32> {
        let elapsed = now.duration_since(mem::replace(&mut self.sample_time, now));
        let previous_shards = mem::take(&mut self.shards);
        for replica in replicas {
            let Some(statistics) = &replica.statistics else { continue };
            let epoch = statistics.epoch;
            let delivery_count = statistics.message_count + statistics.notification_count;
            let previous =
                previous_shards.get(&replica.shard).filter(|samples| samples.epoch == epoch);
            let rates = previous.map_or([0; 3], |previous| {
                let rate = delivery_count.saturating_sub(previous.delivery_count) as f64
                    / elapsed.as_secs_f64();
                [rate as u32, previous.rates[0], previous.rates[1]]
            });
            self.shards.insert(replica.shard, ShardSamples { epoch, delivery_count, rates });
        }
        self.shards
            .iter()
            .filter_map(|(&shard, samples)| Some((shard, samples.rates.into_iter().min()?)))
            .filter(|&(_, rate)| rate >= MIN_REPORTED_RATE)
            .collect()
    }
}

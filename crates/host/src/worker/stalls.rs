//! Measures how long the oldest element of each of a worker's queues has been the same.

use std::{collections::BTreeMap, time::Duration};

use vatwork_types::{
    ShardId,
    progress::{QueueHead, Stall, WorkQueue},
};

use super::{Machine, Worker};
use crate::{TICK_INTERVAL, count_ticks};

/// Well above a failover of this shard or of a channel's destination.
const MIN_STALL_TICK_COUNT: u32 = count_ticks(Duration::from_secs(5));

struct HeadAge {
    head: u64,
    tick_count: u32,
}

#[derive(Default)]
pub struct StallDetector {
    ages: BTreeMap<ShardId, BTreeMap<WorkQueue, HeadAge>>,
}

impl StallDetector {
    /// Call this once in each tick, with the non-empty queues of `shard`.
    fn record_heads(&mut self, shard: ShardId, heads: Vec<QueueHead>) {
        let previous_ages = self.ages.remove(&shard).unwrap_or_default();
        let ages = heads.into_iter().map(|(queue, head)| {
            let previous = previous_ages.get(&queue).filter(|age| age.head == head);
            let tick_count = previous.map_or(0, |age| age.tick_count.saturating_add(1));
            (queue, HeadAge { head, tick_count })
        });
        self.ages.insert(shard, ages.collect());
    }

    pub fn list_stalls(&self, shard: ShardId) -> Vec<Stall> {
        let ages = self.ages.get(&shard).into_iter().flatten();
        ages.filter(|(_, age)| age.tick_count >= MIN_STALL_TICK_COUNT)
            .map(|(&queue, age)| create_stall(queue, age.tick_count))
            .collect()
    }
}

pub fn create_stall(queue: WorkQueue, tick_count: u32) -> Stall {
    Stall { queue, age_ms: (TICK_INTERVAL * tick_count).as_millis() as u64 }
}

impl Worker {
    /// Followers' logs are sampled too, so that repeated elections do not reset an entry's age.
    pub(super) fn sample_queue_heads(&mut self) {
        let shards = self.replicator.list_shards();
        self.stalls.ages.retain(|shard, _| shards.contains(shard));
        let unsynced_sequence = self.replicator.find_oldest_unsynced_sequence();
        for shard in shards {
            let leader = self.leaders.get(&shard);
            let index = leader.and_then(|leader| leader.get_awaited_index()).or_else(|| {
                let status = self.replicator.get_status(shard)?;
                (status.applied_index < status.last_index).then_some(status.applied_index + 1)
            });
            let mut heads = Vec::from_iter(index.map(|index| (WorkQueue::Commits, index)));
            heads.extend(unsynced_sequence.map(|sequence| (WorkQueue::LogWrites, sequence.0)));
            if let Some(Machine::Kernel(kernel)) = self.find_machine(shard) {
                heads.extend(kernel.sample_queue_heads());
            }
            self.stalls.record_heads(shard, heads);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_queue_whose_head_stays_the_same_is_stalled() {
        let (mut detector, shard) = (StallDetector::default(), ShardId(1));
        for tick_index in 0..=MIN_STALL_TICK_COUNT {
            assert_eq!(detector.list_stalls(shard), []);
            let mut heads = vec![(WorkQueue::Commits, tick_index.into()), (WorkQueue::Requests, 7)];
            heads.extend((tick_index != 1).then_some((WorkQueue::Deliveries, 7)));
            detector.record_heads(shard, heads);
        }
        let expected = Stall { queue: WorkQueue::Requests, age_ms: 5100 };
        assert_eq!(detector.list_stalls(shard), [expected]);
        detector.record_heads(shard, Vec::new());
        assert_eq!(detector.list_stalls(shard), []);
    }
}

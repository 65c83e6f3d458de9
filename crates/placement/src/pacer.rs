//! Limits the rate of one shard's moves.
//!
//! A move occupies a *slot*, which then rests for a multiple of the move's duration. So moves slow down with the
//! cluster. A long queue gets more slots, whose moves share commits.

use std::time::Duration;

use vatwork_types::{ComponentId, MonotonicTime};

const REST_FACTOR: u32 = 2;
const MAX_REST: Duration = Duration::from_secs(5);
const MAX_SLOT_COUNT: usize = 4;
const QUEUE_LENGTH_PER_SLOT: usize = 32;

#[derive(Clone, Copy, Default)]
struct Slot {
    component: Option<ComponentId>,
    /// When the move of `component` began, or else when the rest ends.
    time: MonotonicTime,
}

#[derive(Default)]
pub struct Pacer([Slot; MAX_SLOT_COUNT]);

impl Pacer {
    fn find_free_slot(&self, queue_length: usize) -> Option<usize> {
        let indexes = 0..queue_length.div_ceil(QUEUE_LENGTH_PER_SLOT).min(MAX_SLOT_COUNT);
        indexes
            .filter(|index| self.0[*index].component.is_none())
            .min_by_key(|index| self.0[*index].time)
    }

    /// When the next of `queue_length` moves can start, unless it has to wait for the end of another.
    pub fn find_start_time(&self, queue_length: usize) -> Option<MonotonicTime> {
        self.find_free_slot(queue_length).map(|index| self.0[index].time)
    }

    pub fn is_moving(&self, component: ComponentId) -> bool {
        self.0.iter().any(|slot| slot.component == Some(component))
    }

    /// `queue_length` must have a start time.
    pub fn record_start(
        &mut self,
        now: MonotonicTime,
        component: ComponentId,
        queue_length: usize,
    ) {
        let index = self.find_free_slot(queue_length).expect("a slot is free");
        self.0[index] = Slot { component: Some(component), time: now };
    }

    pub fn record_end(&mut self, now: MonotonicTime, component: ComponentId) {
        if let Some(slot) = self.0.iter_mut().find(|slot| slot.component == Some(component)) {
            let rest = MAX_REST.min(REST_FACTOR * now.duration_since(slot.time));
            *slot = Slot { component: None, time: now + rest };
        }
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::{Epoch, ShardId};

    use super::*;

    #[test]
    fn slot_rests_after_its_move_and_only_a_long_queue_has_another() {
        let component = ComponentId { shard: ShardId(1), epoch: Epoch(1), counter: 1 };
        let mut pacer = Pacer::default();
        pacer.record_start(MonotonicTime(100), component, 1);
        assert_eq!(
            [32, 33].map(|length| pacer.find_start_time(length)),
            [None, Some(MonotonicTime(0))]
        );
        pacer.record_end(MonotonicTime(110), component);
        assert_eq!(
            [0, 1].map(|length| pacer.find_start_time(length)),
            [None, Some(MonotonicTime(130))]
        );
    }
}

//! Limits the rate and the duration of one shard's moves.
//!
//! A move occupies a *slot*, which then rests for as long as the move took. So moves slow down with the
//! cluster. A long queue gets more slots, whose moves share commits.

use std::time::Duration;

use vatwork_types::{ComponentId, MonotonicTime};

const MAX_REST: Duration = Duration::from_secs(5);
/// A move is aborted after twice the duration of the previous one, within these bounds. With a constant timeout, a slow
/// cluster would pause its components again and again, and move none.
const MIN_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_SLOT_COUNT: usize = 4;
const QUEUE_LENGTH_PER_SLOT: usize = 16;

#[derive(Clone, Copy, Default)]
struct Slot {
    component: Option<ComponentId>,
    /// When the move of `component` began, or else when the rest ends.
    time: MonotonicTime,
}

#[derive(Default)]
pub struct Pacer {
    slots: [Slot; MAX_SLOT_COUNT],
    last_duration: Duration,
}

impl Pacer {
    fn find_free_slot(&self, queue_length: usize) -> Option<usize> {
        let indexes = 0..queue_length.div_ceil(QUEUE_LENGTH_PER_SLOT).min(MAX_SLOT_COUNT);
        indexes
            .filter(|index| self.slots[*index].component.is_none())
            .min_by_key(|index| self.slots[*index].time)
    }

    /// When the next of `queue_length` moves can start, unless it has to wait for the end of another.
    pub fn find_start_time(&self, queue_length: usize) -> Option<MonotonicTime> {
        self.find_free_slot(queue_length).map(|index| self.slots[index].time)
    }

    pub fn get_timeout(&self) -> Duration {
        (2 * self.last_duration).clamp(MIN_TIMEOUT, MAX_TIMEOUT)
    }

    pub fn is_moving(&self, component: ComponentId) -> bool {
        self.slots.iter().any(|slot| slot.component == Some(component))
    }

    /// `queue_length` must have a start time.
    pub fn record_start(
        &mut self,
        now: MonotonicTime,
        component: ComponentId,
        queue_length: usize,
    ) {
        let index = self.find_free_slot(queue_length).expect("a slot is free");
        self.slots[index] = Slot { component: Some(component), time: now };
    }

    pub fn record_end(&mut self, now: MonotonicTime, component: ComponentId) {
        if let Some(slot) = self.slots.iter_mut().find(|slot| slot.component == Some(component)) {
            self.last_duration = now.duration_since(slot.time);
            let rest = MAX_REST.min(self.last_duration);
            *slot = Slot { component: None, time: now + rest };
        }
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::{Epoch, ShardId};

    use super::*;

    const COMPONENT: ComponentId = ComponentId { shard: ShardId(1), epoch: Epoch(1), counter: 1 };

    #[test]
    fn timeout_follows_the_duration_of_the_previous_move() {
        let mut pacer = Pacer::default();
        let timeouts_ms = [300, 900, 20].map(|duration_ms| {
            pacer.record_start(MonotonicTime(0), COMPONENT, 1);
            pacer.record_end(MonotonicTime(1000 * duration_ms), COMPONENT);
            pacer.get_timeout().as_millis()
        });
        assert_eq!(timeouts_ms, [600, 1000, 250]);
    }

    #[test]
    fn slot_rests_after_its_move_and_only_a_long_queue_has_another() {
        let mut pacer = Pacer::default();
        pacer.record_start(MonotonicTime(100), COMPONENT, 1);
        assert_eq!(
            [16, 17].map(|length| pacer.find_start_time(length)),
            [None, Some(MonotonicTime(0))]
        );
        pacer.record_end(MonotonicTime(110), COMPONENT);
        assert_eq!(
            [0, 1].map(|length| pacer.find_start_time(length)),
            [None, Some(MonotonicTime(120))]
        );
    }
}

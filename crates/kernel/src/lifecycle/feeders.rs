//! Lets the tasks that fill inboxes with rejections and retries wait for their deliveries.
//!
//! Queuing an event takes a fraction of the time of delivering it, so a fair share would queue them
//! far ahead. They would then be logged, stored and read back. See `journal/design/storm-batching.md`.

use crate::{
    Kernel,
    scheduler::{TaskState, WorkClass},
};

/// A feeder stops waiting after this many checks without a delivery, as its events may be stuck.
const MAX_STALLED_CHECK_COUNT: u32 = 16;

/// In counts of delivered notifications and retries.
#[derive(Default)]
pub struct FeederGate {
    awaited_count: u64,
    checked_count: u64,
    stalled_check_count: u32,
}

impl FeederGate {
    fn check_open(&mut self, served_count: u64) -> bool {
        let is_stalled = std::mem::replace(&mut self.checked_count, served_count) == served_count;
        self.stalled_check_count = if is_stalled { self.stalled_check_count + 1 } else { 0 };
        served_count >= self.awaited_count || self.stalled_check_count > MAX_STALLED_CHECK_COUNT
    }
}

impl Kernel {
    /// Runs `step` once as many events have been delivered as the previous one queued, or when its
    /// class has nothing else to do.
    pub(crate) fn run_feeder_step(
        &mut self,
        step: impl FnOnce(&mut Self) -> TaskState,
    ) -> TaskState {
        let served_count = self.count_served_events();
        if self.scheduler.has_work(&[WorkClass::Retry])
            && !self.sweeper.feeder_gate.check_open(served_count)
        {
            return TaskState::AfterOthers;
        }
        let queue_length = self.scheduler.get_total_queue_length();
        let state = step(self);
        let queued_count = self.scheduler.get_total_queue_length().saturating_sub(queue_length);
        let awaited_count = self.count_served_events() + queued_count;
        self.sweeper.feeder_gate = FeederGate { awaited_count, ..FeederGate::default() };
        state
    }

    fn count_served_events(&self) -> u64 {
        self.statistics.notification_count + self.statistics.retry_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gate_opens_after_the_awaited_deliveries_or_when_they_stall() {
        let mut gate = FeederGate { awaited_count: 100, ..FeederGate::default() };
        assert_eq!((1..200).find(|served_count| gate.check_open(*served_count)), Some(100));
        let closed_checks = (0..200).take_while(|_| !gate.check_open(50));
        assert_eq!(closed_checks.count() as u32, MAX_STALLED_CHECK_COUNT + 1);
    }
}

//! Holds due timers until the promises that had settled before them have reached their inboxes.
//!
//! A settled promise can wait in the shard's settlement queue with the watchers that it will notify
//! and the messages that it will forward. The queue need never be empty, so the barrier waits only
//! for the turns that were queued when it was raised, and for those that they queue.

use std::{collections::VecDeque, ops::Range};

/// Volatile. A new leader raises the barrier for the whole queue.
#[derive(Default)]
pub struct SettlementBarrier {
    /// Every promise that settled before this service time has been served.
    cleared_us: u64,
    /// The service time at which the barrier was raised.
    raised_us: u64,
    /// The turns that it waits for, numbered from when it was raised.
    awaited_turns: VecDeque<Range<u64>>,
    next_turn: u64,
}

impl SettlementBarrier {
    /// Whether a timer that was due at `due_us` can fire. The queue has `queue_length` turns.
    pub fn admit_timer(&mut self, due_us: u64, now_us: u64, queue_length: u64) -> bool {
        if queue_length == 0 || due_us < self.cleared_us {
            return true;
        }
        if self.awaited_turns.is_empty() {
            (self.raised_us, self.next_turn) = (now_us, 0);
            self.awaited_turns.push_back(0..queue_length);
        }
        false
    }

    /// The first turn has left the queue, and has appended the turns at `added_indexes` of the rest.
    pub fn record_turn(&mut self, added_indexes: Range<u64>) {
        let Some(turns) = self.awaited_turns.front_mut() else { return };
        self.next_turn += 1;
        if turns.start >= self.next_turn {
            return;
        }
        if turns.end == self.next_turn {
            self.awaited_turns.pop_front();
        }
        if !added_indexes.is_empty() {
            let [start, end] =
                [added_indexes.start, added_indexes.end].map(|index| self.next_turn + index);
            self.awaited_turns.push_back(start..end);
        } else if self.awaited_turns.is_empty() {
            self.cleared_us = self.raised_us;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn barrier_waits_for_what_earlier_turns_queue_but_not_for_later_turns() {
        let mut barrier = SettlementBarrier::default();
        assert!(!barrier.admit_timer(10, 20, 1));
        // Two later turns have joined the queue, and the awaited one appends a third.
        barrier.record_turn(2..3);
        for added_indexes in [2..3, 2..3, 2..2] {
            assert!(!barrier.admit_timer(10, 30, 3));
            barrier.record_turn(added_indexes);
        }
        assert!(barrier.admit_timer(10, 40, 2));
        assert!(!barrier.admit_timer(25, 40, 2));
    }
}

//! Numbers the rounds of the scheduler, whatever order it serves components in. A round ends once
//! every component that waited at its start has had a turn or has stopped waiting. So the number
//! stays the same for as long as any one component is starved.

/// The round in which a component began to wait for a turn, if it waits.
#[derive(Default)]
pub struct WaitStart(Option<u64>);

#[derive(Default)]
pub struct Rounds {
    number: u64,
    /// Components that began to wait in this round, and before it.
    new_waiter_count: usize,
    old_waiter_count: usize,
    has_had_turn: bool,
}

impl Rounds {
    /// Ends a component's wait, if any, and begins another if `is_waiting`.
    pub fn restart_wait(&mut self, start: &mut WaitStart, is_waiting: bool) {
        match std::mem::replace(&mut start.0, is_waiting.then_some(self.number)) {
            Some(number) if number == self.number => self.new_waiter_count -= 1,
            Some(_) => self.old_waiter_count -= 1,
            None => {}
        }
        self.new_waiter_count += usize::from(is_waiting);
    }

    /// `find_start` returns the wait of the component that got the turn. Most turns do not need it.
    pub fn record_turn<'a>(&mut self, find_start: impl FnOnce() -> &'a mut WaitStart) {
        self.has_had_turn = true;
        if self.old_waiter_count > 0 {
            let start = find_start();
            self.restart_wait(start, start.0.is_some());
        }
    }

    /// Begins the next round if the current one has ended, and returns the current number.
    pub fn advance_round(&mut self) -> u64 {
        if self.old_waiter_count == 0 && std::mem::take(&mut self.has_had_turn) {
            self.old_waiter_count = std::mem::take(&mut self.new_waiter_count);
            self.number += 1;
        }
        self.number
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_lasts_until_each_waiting_component_has_had_a_turn_or_stopped_waiting() {
        let mut rounds = Rounds::default();
        let mut starts: [WaitStart; 3] = Default::default();
        starts.iter_mut().for_each(|start| rounds.restart_wait(start, true));
        let [busy, starved, suspended] = &mut starts;
        assert_eq!(rounds.advance_round(), 0);
        for _ in 0..3 {
            rounds.record_turn(|| &mut *busy);
            assert_eq!(rounds.advance_round(), 1);
        }
        rounds.restart_wait(suspended, false);
        assert_eq!(rounds.advance_round(), 1);
        rounds.record_turn(|| starved);
        assert_eq!(rounds.advance_round(), 2);
    }
}

//! Judges the backlog of a target's calls as a whole, by how many of them are unanswered.
//!
//! A backlog can be divided among several queues, or move from one to the next, so that each stays short of an
//! overload while the whole grows fast. Once the unanswered calls keep growing, while their work is delayed, beyond
//! [`MAX_BURST_DELAY`] of work, every [report](super::downstream) of a delay refuses them. Where answers do not wait for the work,
//! only the queues' own judgements apply.
//! All of this state is volatile. See `journal/design/stalls-and-overloads.md`.

use std::time::Duration;

use rustc_hash::FxHashMap;
use vatwork_types::{
    ComponentId, MonotonicTime,
    overload::{MAX_BURST_DELAY, MAX_DEPARTURES_PER_SHRINK, MAX_QUEUE_DELAY, OVERLOAD_EXPIRY},
};

use super::pruning::Pruner;

const PERIOD: Duration = Duration::from_millis(125);
/// A queue can report a delay in the first two of them before its shard has recognized a stall.
const MIN_GROWTH_PERIOD_COUNT: u32 = 3;

/// The counts are relative to the time of its creation.
#[derive(Default)]
struct Backlog {
    /// Admitted calls minus answers.
    unanswered_count: i64,
    period_start: MonotonicTime,
    /// The unanswered calls, including those at the ingress, at `period_start`.
    period_length: i64,
    answer_count: u64,
    /// The same, when the backlog last shrank or had no report.
    base_length: i64,
    /// The periods since then.
    growth_period_count: u32,
    /// The longest delay that a queue has reported in them.
    max_delay: Duration,
    /// Whether a call of the current period has found a report.
    has_report: bool,
    overload_expiry: MonotonicTime,
}

impl Backlog {
    fn is_expired(&self, now: MonotonicTime) -> bool {
        now >= self.overload_expiry && now >= self.period_start + OVERLOAD_EXPIRY
    }

    fn finish_period(&mut self, now: MonotonicTime, length: i64) {
        let has_report = std::mem::take(&mut self.has_report);
        let elapsed = now.duration_since(std::mem::replace(&mut self.period_start, now));
        let shrink_count = std::mem::replace(&mut self.period_length, length) - length;
        let answer_count = std::mem::take(&mut self.answer_count);
        if !has_report || shrink_count * MAX_DEPARTURES_PER_SHRINK as i64 > answer_count as i64 {
            (self.base_length, self.growth_period_count, self.max_delay) =
                (length, 0, Duration::ZERO);
            return;
        }
        self.growth_period_count += 1;
        if self.growth_period_count < MIN_GROWTH_PERIOD_COUNT
            || answer_count == 0
            || shrink_count >= 0
        {
            return;
        }
        let growth_count = (length - self.base_length).max(0) as f64;
        let delay = MAX_QUEUE_DELAY + elapsed.mul_f64(growth_count / answer_count as f64);
        // A queue's own figure is an estimate that jumps, so the growth must confirm half of it.
        if delay.max(self.max_delay) > MAX_BURST_DELAY && delay > MAX_BURST_DELAY / 2 {
            self.overload_expiry = now + OVERLOAD_EXPIRY;
        }
    }
}

/// Has only the targets that were called while some inner queue reported a delay.
#[derive(Default)]
pub struct PendingCalls {
    backlogs: FxHashMap<ComponentId, Backlog>,
    pruner: Pruner,
}

impl PendingCalls {
    pub fn is_empty(&self) -> bool {
        self.backlogs.is_empty()
    }

    /// For a call to `target`, which has `waiting_count` requests at the ingress. `reported_delay` is set if the work of
    /// such calls has just joined a delayed queue. Returns whether the backlog is an overload.
    pub fn judge_backlog(
        &mut self,
        target: ComponentId,
        waiting_count: u64,
        reported_delay: Option<Duration>,
        now: MonotonicTime,
    ) -> bool {
        self.pruner.prune_map(&mut self.backlogs, |backlog| backlog.is_expired(now));
        let length = waiting_count as i64;
        let create_backlog = || Backlog {
            period_start: now,
            period_length: length,
            base_length: length,
            ..Backlog::default()
        };
        let backlog = self.backlogs.entry(target).or_insert_with(create_backlog);
        if backlog.is_expired(now) {
            *backlog = create_backlog();
        } else if now >= backlog.period_start + PERIOD {
            backlog.finish_period(now, backlog.unanswered_count + length);
        }
        if let Some(delay) = reported_delay {
            (backlog.has_report, backlog.max_delay) = (true, backlog.max_delay.max(delay));
        }
        now < backlog.overload_expiry
    }

    pub fn record_refusal(&mut self, target: ComponentId, now: MonotonicTime) {
        self.update_backlog(target, |backlog| backlog.overload_expiry = now + OVERLOAD_EXPIRY);
    }

    pub fn record_call(&mut self, target: ComponentId) {
        self.update_backlog(target, |backlog| backlog.unanswered_count += 1);
    }

    pub fn record_answer(&mut self, target: ComponentId) {
        self.update_backlog(target, |backlog| {
            backlog.unanswered_count -= 1;
            backlog.answer_count += 1;
        });
    }

    fn update_backlog(&mut self, target: ComponentId, update: impl FnOnce(&mut Backlog)) {
        if let Some(backlog) = self.backlogs.get_mut(&target) {
            update(backlog);
        }
    }
}

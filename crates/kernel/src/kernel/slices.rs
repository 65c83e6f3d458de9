//! Divides the kernel's work into slices, and seals their effects into batches.

use std::time::Duration;

use smallvec::SmallVec;
use vatwork_types::{
    MonotonicTime, Now,
    inspect::ShardStatistics,
    state_machine::{Batch, LeaderStateMachine, SliceBudget, SliceReport},
};

use super::Kernel;
use crate::{scheduler::WorkClass, storage::schema::ConfirmedEpochKey, tuning::MIN_STEP_COST_NS};

/// Writes that no output depends on are committed at once above this size.
const MAX_LAZY_BYTES: usize = 64 << 10;

impl Kernel {
    /// Like `get_next_deadline`, without the commits that only record elapsed time.
    pub fn get_work_deadline(&self) -> Option<MonotonicTime> {
        if !self.has_epoch() || self.is_replication_congested() {
            return self.batch.get_deadline().or_else(|| self.find_query_time());
        }
        let now = self.now.monotonic;
        if self.garbage.has_new_items() {
            return Some(now);
        }
        let deadlines = [
            self.batch.get_deadline(),
            self.channels.get_deadline(),
            self.scheduler.get_deadline(now),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Runs steps until each class has either no work or no budget left.
    fn run_steps(&mut self, budget: SliceBudget) -> SliceReport {
        let (mut totals, mut report) = (self.read_usage(), SliceReport::default());
        let max_turn_count =
            self.scheduler.get_turn_count().saturating_add(self.config.max_slice_event_count);
        let mut classes = SmallVec::from_buf(WorkClass::ALL);
        while self.scheduler.get_turn_count() < max_turn_count
            && !self.lifecycle.has_unmeasured_pause()
        {
            classes.retain(|class| {
                let (limit, cost) = class.select_account(budget, &mut report);
                *cost < limit
            });
            let Some(step) = self.scheduler.begin_step(&classes, totals) else { break };
            let task = step.task;
            let state = self.run_task_step(task);
            self.free_new_garbage();
            let start = std::mem::replace(&mut totals, self.read_usage());
            let usage = totals - start;
            if self.scheduler.end_step(step, state, usage, self.batch.get_number()) {
                self.batch.request_commit();
            }
            self.activity.add_cpu_time(task.owner, usage.time_ns, self.now.monotonic);
            *task.class.select_account(budget, &mut report).1 +=
                Duration::from_nanos(usage.get_cost_ns().max(MIN_STEP_COST_NS));
        }
        report
    }

    /// Nothing can observe a write before an output depends on it, so such writes wait for a while
    /// to share another commit.
    fn should_seal_batch(&mut self) -> bool {
        if self.batch.has_outputs() || self.channels.has_urgent_frames() {
            return true;
        }
        let unsealed_bytes = self.store.flush_changes();
        if unsealed_bytes == 0 && !self.channels.has_open_segments() {
            self.batch.cancel_commit();
            let number = self.batch.get_number();
            self.scheduler.release_batches(number..=number, self.now.monotonic);
            return false;
        }
        self.batch.poll_lazy_commit(self.now.monotonic, self.config.lazy_commit_delay)
            || unsealed_bytes > MAX_LAZY_BYTES
    }
}

impl LeaderStateMachine for Kernel {
    fn run_slice(&mut self, now: Now, budget: SliceBudget) -> SliceReport {
        self.set_time(now);
        self.batch.expire_deadline(now.monotonic);
        self.advance_forced_recovery();
        if !self.has_epoch() || self.is_replication_congested() {
            return SliceReport::default();
        }
        if self.names.needs_new_epoch() && self.epoch_batch_number.is_none() {
            self.propose_epoch();
        }
        if !(budget.foreground + budget.background).is_zero() {
            self.apply_waiting_frames();
        }
        self.run_channel_tick();
        self.run_clock_checkpoint();
        self.expire_letter_report();
        self.free_new_garbage();
        self.scheduler.begin_slice(now.monotonic);
        let report = self.run_steps(budget);
        self.review_quota_waits();
        self.evict_rows();
        report
    }

    fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let can_run = self.has_epoch() && !self.is_replication_congested();
        let commit_times =
            [self.get_checkpoint_deadline(), self.activity.letter_report.get_deadline()];
        let commit_time = commit_times.into_iter().flatten().min().filter(|_| can_run);
        self.get_work_deadline().into_iter().chain(commit_time).min()
    }

    fn take_batch(&mut self, now: Now) -> Option<Batch> {
        self.set_time(now);
        self.free_new_garbage();
        if !self.should_seal_batch() {
            return None;
        }
        self.emit_frames();
        self.store_open_chunks();
        self.store_unconfirmed_writes();
        self.add_service_time_to_batch();
        let (number, outputs) = self.batch.seal();
        self.schedule_remaining_frames();
        debug_assert!(!self.garbage.has_new_items(), "a failover would lose unstored garbage");
        let write_set = self.store.seal_batch(number);
        self.review_released_references();
        if !write_set.is_empty() {
            let unapplied_bytes = self.store.get_unapplied_bytes() as u64;
            self.scheduler.get_bulk_window_mut().record_batch(
                number,
                now.monotonic,
                unapplied_bytes,
            );
        }
        self.evict_rows();
        Some(Batch { number, write_set, outputs })
    }

    fn handle_applied(&mut self, now: Now, batch_number: u64) {
        self.set_time(now);
        self.store.handle_applied(batch_number);
        self.scheduler.get_bulk_window_mut().handle_applied(batch_number, now.monotonic);
        self.scheduler.release_batches(0..=batch_number, self.now.monotonic);
        if self.epoch_batch_number.take_if(|number| *number <= batch_number).is_some() {
            self.names.begin_epoch(self.store.get_header_mut().epoch);
            self.store.delete(ConfirmedEpochKey(()));
            self.statistics = ShardStatistics::default();
            self.resume_letter_report();
            self.resume_reference_trees();
        }
        self.confirm_writes(batch_number);
        self.report_refusals(batch_number);
        self.release_stored_modules(batch_number);
    }
}

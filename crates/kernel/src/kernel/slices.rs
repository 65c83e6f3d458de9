//! Divides the kernel's work into slices, and seals their effects into batches.

use vatwork_types::{
    MonotonicTime, Now,
    inspect::ShardStatistics,
    state_machine::{Batch, LeaderStateMachine},
};

use super::{DELIVERY_BUDGET_NS, Kernel, TASK_BUDGET_NS};
use crate::{
    forced_recovery::ForcedRecovery, names::NameAllocator, storage::schema::ConfirmedEpochKey,
};

/// A shard that is sending rejections serves all of their retries, so its rate decides the recovery
/// time. Unless foreground work is backlogged, it and the sweeper get longer slices, which amortize
/// the packets of a turn. See `journal/row-pipeline.md`.
const RETRY_DELIVERY_BUDGET_NS: u64 = 3_500_000;
/// The same for a waiters' shard that has deferred segments.
const STORM_DELIVERY_BUDGET_NS: u64 = 2_500_000;
const SWEEP_BUDGET_NS: u64 = 800_000;
/// Writes that no output depends on are committed at once above this size.
const MAX_LAZY_BYTES: usize = 64 << 10;

impl Kernel {
    /// Like `get_next_deadline`, without the commits that only record elapsed time.
    pub fn get_work_deadline(&self) -> Option<MonotonicTime> {
        if !self.has_epoch() || self.is_replication_congested() {
            let query_time = self.forced_recovery.as_ref().and_then(ForcedRecovery::get_deadline);
            return self.commit_deadline.or(query_time);
        }
        if self.scheduler.has_runnable_components()
            || self.garbage_count + self.settlement_count + self.deferred.get_item_count() > 0
            || !self.early_frames.is_empty()
            || self.trees.has_work()
            || !self.ingress.is_empty()
            || self.has_unreviewed_sessions()
        {
            return Some(self.now.monotonic);
        }
        let deadlines = [
            self.commit_deadline,
            self.channels.get_deadline(),
            self.modules.get_deadline(),
            self.restore_hook_scan.get_deadline(),
            self.scheduler.get_wake_deadline(),
            self.sweeper.get_deadline(),
            self.get_alarm_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    fn serve_early_frames(&mut self) {
        let end_ns = self.read_clock_ns() + DELIVERY_BUDGET_NS;
        while self.read_clock_ns() < end_ns
            && let Some((source, payload)) = self.early_frames.pop_front()
        {
            self.serve_frame(source, &payload);
            if self.early_frames.is_empty() {
                self.early_frames.shrink_to_fit();
            }
        }
    }

    /// Nothing can observe a write before an output depends on it, so such writes wait for a while
    /// to share another commit.
    fn should_seal_batch(&mut self) -> bool {
        if !self.outputs.is_empty() || self.channels.has_urgent_frames() {
            return true;
        }
        let unsealed_bytes = self.store.flush_changes();
        if unsealed_bytes == 0 && !self.channels.has_open_segments() {
            (self.is_commit_due, self.commit_deadline) = (false, None);
            return false;
        }
        let now = self.now.monotonic;
        let deadline = *self.commit_deadline.get_or_insert(now + self.config.lazy_commit_delay);
        self.is_commit_due || deadline <= now || unsealed_bytes > MAX_LAZY_BYTES
    }
}

impl LeaderStateMachine for Kernel {
    fn run_slice(&mut self, now: Now) {
        self.set_time(now);
        self.is_commit_due |= self.commit_deadline.take_if(|time| *time <= now.monotonic).is_some();
        self.advance_forced_recovery();
        if !self.has_epoch() || self.is_replication_congested() {
            return;
        }
        if self.names.needs_new_epoch() && self.epoch_batch_number.is_none() {
            self.propose_epoch();
        }
        self.overload.begin_slice(now.monotonic);
        self.serve_early_frames();
        self.run_channel_tick();
        self.poll_modules();
        self.scheduler.wake_due_components(now.monotonic);
        self.scan_restore_hooks();
        self.run_clock_checkpoint();
        // Those frames may hold messages that were sent in time while the shard had no leader.
        if self.early_frames.is_empty() {
            self.fire_alarms(TASK_BUDGET_NS);
        }
        self.review_sessions();
        let is_backlogged = self.is_foreground_backlogged || self.is_thread_backlogged;
        self.run_sweeper(if is_backlogged { TASK_BUDGET_NS } else { SWEEP_BUDGET_NS });
        self.scan_terminated_trees(TASK_BUDGET_NS);
        self.apply_overdue_segments();
        self.run_settlements(TASK_BUDGET_NS);
        let is_storm = !is_backlogged && self.deferred.get_item_count() > 0;
        self.run_deliveries(match is_storm {
            true if self.sweeper.is_rejecting() => RETRY_DELIVERY_BUDGET_NS,
            true => STORM_DELIVERY_BUDGET_NS,
            false => DELIVERY_BUDGET_NS,
        });
        self.is_foreground_backlogged =
            self.scheduler.has_foreground_work() || !self.ingress.is_empty();
        if self.ingress.is_empty() && !self.scheduler.has_runnable_components() {
            self.overload.handle_idle_shard();
        }
        let is_behind = self.is_garbage_backlogged();
        self.collect_garbage(if is_behind { DELIVERY_BUDGET_NS } else { TASK_BUDGET_NS });
        self.evict_rows();
    }

    fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let can_run = self.has_epoch() && !self.is_replication_congested();
        let checkpoint_time = self.get_checkpoint_deadline().filter(|_| can_run);
        self.get_work_deadline().into_iter().chain(checkpoint_time).min()
    }

    fn take_batch(&mut self, now: Now) -> Option<Batch> {
        self.set_time(now);
        if !self.should_seal_batch() {
            return None;
        }
        self.emit_frames();
        self.add_service_time_to_batch();
        let number = self.batch_number;
        self.batch_number += 1;
        (self.is_commit_due, self.commit_deadline) = (false, None);
        self.schedule_remaining_frames();
        let write_set = self.store.seal_batch(number);
        self.evict_rows();
        Some(Batch { number, write_set, outputs: self.outputs.drain(..).flatten().collect() })
    }

    fn handle_applied(&mut self, now: Now, batch_number: u64) {
        self.set_time(now);
        self.store.handle_applied(batch_number);
        if self.copied_results.0 <= batch_number {
            self.copied_results = (0, 0);
        }
        if self.epoch_batch_number.take_if(|number| *number <= batch_number).is_some() {
            self.names = NameAllocator::new(self.store.get_header_mut().epoch);
            self.store.delete(ConfirmedEpochKey(()));
            self.statistics = ShardStatistics::default();
        }
        self.report_refusals(batch_number);
        self.release_stored_modules(batch_number);
    }
}

//! Deletes the rows of terminated components, and keeps two bits of each for ever.
//!
//! Invariant: a component that has ever started has either a row in `components` or its bit in `exit_bits`, and one
//! commit exchanges the first for the second. Only a component with a proof gets the bit, so an ID with neither is
//! never taken for terminated. [`Store::find_component`] returns a constant row for a collected one.
//!
//! A swept component waits in a queue, until its retention ends or the queue is too long. If it then has dead letters
//! or is charged for queued data, it is *parked*, and rejoins the queue when those are gone.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::{
    Kernel,
    identity::{HolderId, HolderKind, Identity},
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        KeyRange, Store,
        rows::{QueueBounds, Status, push_index},
        schema::{
            ComponentKey, DeciderKey, ExitBitsKey, ExitCollectionKey, ExitQueueKey, HistoryKey,
            LiveComponentKey, LogKey, ParkedExitKey, UsageKey,
        },
    },
    transaction::commit::LOG_CAPACITY,
};

const COLLECTION_TASK: Task = Task::for_shard(TaskKind::ExitRecords, WorkClass::Sweep);
/// Records are collected together, because each commit with one rewrites a row of bits.
const COLLECTION_INTERVAL: Duration = Duration::from_secs(1);
const SCAN_PAGE_ROW_COUNT: usize = 64;
/// Consecutive counters of an epoch share a row of `exit_bits`, of up to 1 KiB.
const COUNTERS_PER_ROW: u64 = 4096;
const COUNTERS_PER_BYTE: u64 = 4;
const TERMINATED_BIT: u8 = 1;
const PRIVATE_BIT: u8 = 2;

#[derive(Debug, Serialize, Deserialize)]
pub struct ExitCollection {
    /// The indexes in `exit_queue`.
    pub queue: QueueBounds,
    /// The rows of `components` that may predate format version 4, and so be in neither the queue nor `live_components`.
    pub unscanned: KeyRange,
}

/// What remains of a collected component.
#[derive(Clone, Copy)]
pub struct CollectedExit {
    pub is_private: bool,
}

/// Ends at the last byte that is not 0.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ExitBits(ByteBuf);

impl ExitBits {
    pub fn get_key(component: HolderId) -> ExitBitsKey {
        let home = if let HolderKind::Foreign(home) = component.kind { home.0 } else { 0 };
        let index = u64::from(home) << u32::BITS | (component.counter / COUNTERS_PER_ROW);
        ExitBitsKey(component.epoch, index)
    }

    /// The index of the byte of `component`, and the shift of its bits there.
    fn get_position(component: HolderId) -> (usize, u64) {
        let offset = component.counter % COUNTERS_PER_ROW;
        ((offset / COUNTERS_PER_BYTE) as usize, offset % COUNTERS_PER_BYTE * 2)
    }

    pub fn find_exit(&self, component: HolderId) -> Option<CollectedExit> {
        let (index, shift) = Self::get_position(component);
        let bits = self.0.get(index)? >> shift;
        (!component.is_session() && bits & TERMINATED_BIT != 0)
            .then_some(CollectedExit { is_private: bits & PRIVATE_BIT != 0 })
    }

    pub fn record_exit(&mut self, component: HolderId, exit: CollectedExit) {
        let (index, shift) = Self::get_position(component);
        let length = self.0.len().max(index + 1);
        self.0.resize(length, 0);
        self.0[index] |= (TERMINATED_BIT | (PRIVATE_BIT * u8::from(exit.is_private))) << shift;
    }
}

impl Store {
    pub fn find_collected_exit(&mut self, component: HolderId) -> Option<CollectedExit> {
        if self.get(ComponentKey(component)).is_some() {
            return None;
        }
        self.get(ExitBits::get_key(component))?.find_exit(component)
    }
}

impl Kernel {
    pub(crate) fn load_exit_records(&mut self) {
        self.store.load_table::<ExitCollectionKey>();
        if self.store.get(ExitCollectionKey(())).is_some() || self.has_older_exits() {
            self.wake_task_at(COLLECTION_TASK, self.now.monotonic + COLLECTION_INTERVAL);
        }
    }

    /// Whether the shard was converted from a format version that never collected exit records.
    fn has_older_exits(&mut self) -> bool {
        self.predates_ordering(0)
    }

    pub(crate) fn is_live_index_complete(&mut self) -> bool {
        !self.has_older_exits()
            || self.store.get(ExitCollectionKey(())).is_some_and(|row| row.unscanned.is_empty())
    }

    fn get_exit_collection(&mut self) -> &mut ExitCollection {
        let unscanned = match self.has_older_exits() {
            true => KeyRange::from_prefix::<ComponentKey>(()),
            false => KeyRange::default(),
        };
        self.store
            .get_slot(ExitCollectionKey(()))
            .get_or_insert(ExitCollection { queue: 0..0, unscanned })
    }

    /// `component` has its proof, and its tables are swept.
    pub(super) fn retain_exit_record(&mut self, component: HolderId) {
        let time_us = self.get_service_time_us();
        let queue = &mut self.get_exit_collection().queue;
        let (index, length) = (push_index(queue), queue.end - queue.start);
        self.store.insert_uncached(ExitQueueKey(index), (component, time_us));
        let is_full = length > self.config.max_exit_record_count;
        let delay = if is_full { Duration::ZERO } else { self.config.exit_retention };
        self.wake_task_at(COLLECTION_TASK, self.now.monotonic + delay + COLLECTION_INTERVAL);
    }

    /// Call this after the dead letters or the queued bytes of `component` have decreased.
    pub(crate) fn review_exit_record(&mut self, component: HolderId) {
        if self.store.get_live_incarnation(component).is_some()
            || self.is_exit_record_used(component)
        {
            return;
        }
        if self.store.find_collected_exit(component).is_some() {
            // A charge arrived after the collection, and has now ended.
            self.store.remove(UsageKey(component));
        } else if self.store.remove(ParkedExitKey(component)).is_some() {
            self.retain_exit_record(component);
        }
    }

    /// A Unix time before which every component with a collected exit record has terminated, if there is one.
    pub(crate) fn find_collection_horizon(&mut self) -> Option<u64> {
        let queue = self.store.get(ExitCollectionKey(()))?.queue.clone();
        let (now_us, retention_us) =
            (self.get_service_time_us(), self.config.exit_retention.as_micros() as u64);
        let head = self.store.get(ExitQueueKey(queue.start)).map(|&(_, time_us)| time_us);
        let age_us = match head {
            // The limit on their number can end a retention early.
            Some(time_us) if queue.end - queue.start >= self.config.max_exit_record_count => {
                retention_us.min(now_us.saturating_sub(time_us))
            }
            _ => retention_us,
        };
        (queue.start > 0).then(|| self.now.unix_us.saturating_sub(age_us))
    }

    fn is_exit_record_used(&mut self, component: HolderId) -> bool {
        let usage = self.store.get(UsageKey(component));
        usage.is_some_and(|usage| usage.dead_letter_count > 0 || usage.queued_bytes != 0)
    }

    pub(crate) fn run_exit_record_step(&mut self) -> TaskState {
        let retention_us = self.config.exit_retention.as_micros() as u64;
        while self.has_step_budget() {
            let collection = self.store.get(ExitCollectionKey(()));
            let is_scanned = collection.is_some_and(|collection| collection.unscanned.is_empty());
            let queue = collection.map_or(0..0, |collection| collection.queue.clone());
            let head = self.store.get(ExitQueueKey(queue.start)).copied();
            let end_us = head.map(|(_, time_us)| time_us + retention_us);
            if let Some((component, _)) = head
                && (queue.end - queue.start > self.config.max_exit_record_count
                    || end_us <= Some(self.get_service_time_us()))
            {
                self.store.delete(ExitQueueKey(queue.start));
                self.get_exit_collection().queue.start += 1;
                // Its inbox holds only messages to reject.
                if self.scheduler.get_queue_length(component) > 0 {
                    self.retain_exit_record(component);
                    return TaskState::IdleUntil(self.now.monotonic + COLLECTION_INTERVAL / 100);
                }
                self.collect_exit_record(component);
            } else if is_scanned {
                let end_time = end_us.map(|time_us| self.clock.to_monotonic(time_us));
                return TaskState::from_deadline(end_time.map(|time| time + COLLECTION_INTERVAL));
            } else {
                self.scan_older_exits();
            }
        }
        TaskState::Ready
    }

    fn scan_older_exits(&mut self) {
        let mut unscanned = std::mem::take(&mut self.get_exit_collection().unscanned);
        let page =
            self.store.scan_bounded_page::<ComponentKey>(&mut unscanned, SCAN_PAGE_ROW_COUNT);
        self.get_exit_collection().unscanned = unscanned;
        for (ComponentKey(component), row) in page {
            if matches!(row.status, Status::Running | Status::Suspended { .. }) {
                *self.store.get_slot(LiveComponentKey(component)) = Some(());
            } else if matches!(row.status, Status::Terminated { .. })
                && component != HolderId::KERNEL
                && self.sweeper.iter_job_keys(component).next().is_none()
            {
                self.retain_exit_record(component);
            }
        }
    }

    /// The scan can queue a component for a second time.
    fn collect_exit_record(&mut self, component: HolderId) {
        if self.store.get(ComponentKey(component)).is_none() {
            return;
        }
        if self.is_exit_record_used(component) || self.postpone_foreign_collection(component) {
            *self.store.get_slot(ParkedExitKey(component)) = Some(());
            return;
        }
        // An exit from before format version 4 has no such row yet.
        self.store_rollout_exit(component, false);
        let is_private = matches!(self.get_proof(component), Identity::PrivateProof(_));
        self.record_exit_bits(component, is_private);
        self.remove_tree_member(component);
        let last_sequence =
            self.store.remove(UsageKey(component)).map_or(0, |usage| usage.last_log_sequence);
        for sequence in last_sequence.saturating_sub(LOG_CAPACITY) + 1..=last_sequence {
            self.store.delete(LogKey(component, sequence));
        }
        self.store.remove(DeciderKey(component));
        self.schedule_spawn_key_removal(component);
        self.activity.remove_component(component);
        self.store.delete(HistoryKey(component));
        self.store.delete(ComponentKey(component));
        self.remove_last_route(self.get_component_id(component));
    }

    pub(crate) fn record_exit_bits(&mut self, component: HolderId, is_private: bool) {
        let bits = self.store.get_slot(ExitBits::get_key(component)).get_or_insert_default();
        bits.record_exit(component, CollectedExit { is_private });
    }
}

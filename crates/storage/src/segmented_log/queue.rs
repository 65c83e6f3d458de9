//! The batches that wait for the writer thread.

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use parking_lot::{Condvar, Mutex};

use crate::{LogRecord, LogSequence};

/// Called on the writer thread after a sync. It must not block.
pub(super) type SyncCallback = Arc<dyn Fn() + Send + Sync>;

/// Replication bounds the unsynced bytes, and thereby this queue.
#[derive(Default)]
pub(super) struct CommitQueue {
    state: Mutex<QueueState>,
    state_changed: Condvar,
    durable_sequence: AtomicU64,
}

#[derive(Default)]
struct QueueState {
    group: CommitGroup,
    submitted_sequence: LogSequence,
    is_closed: bool,
}

#[derive(Default)]
pub(super) struct CommitGroup {
    pub batches: Vec<Vec<LogRecord>>,
    pub has_unreplicated_batch: bool,
    last_sequence: LogSequence,
    /// One for each distinct submitter.
    callbacks: Vec<SyncCallback>,
}

impl CommitQueue {
    pub fn enqueue_batch(
        &self,
        records: Vec<LogRecord>,
        is_unreplicated: bool,
        on_sync: &SyncCallback,
    ) -> LogSequence {
        let mut state = self.state.lock();
        let QueueState { group, submitted_sequence, .. } = &mut *state;
        submitted_sequence.0 += 1;
        group.last_sequence = *submitted_sequence;
        group.batches.push(records);
        group.has_unreplicated_batch |= is_unreplicated;
        if !group.callbacks.iter().any(|callback| Arc::ptr_eq(callback, on_sync)) {
            group.callbacks.push(on_sync.clone());
        }
        self.state_changed.notify_one();
        group.last_sequence
    }

    pub fn get_durable_sequence(&self) -> LogSequence {
        LogSequence(self.durable_sequence.load(Ordering::Acquire))
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().group.batches.is_empty()
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.state_changed.notify_one();
    }

    /// Takes every waiting batch. Returns `None` once the queue is closed and empty.
    pub fn wait_for_group(&self) -> Option<CommitGroup> {
        let mut state = self.state.lock();
        self.state_changed
            .wait_while(&mut state, |state| state.group.batches.is_empty() && !state.is_closed);
        (!state.group.batches.is_empty()).then(|| mem::take(&mut state.group))
    }

    pub fn report_durable(&self, group: CommitGroup) {
        self.durable_sequence.store(group.last_sequence.0, Ordering::Release);
        group.callbacks.iter().for_each(|callback| callback());
    }
}

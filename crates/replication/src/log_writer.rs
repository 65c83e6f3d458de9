//! Collects the log records of all groups into one batch per step.

use std::{collections::VecDeque, sync::Arc};

use vatwork_storage::{LogRecord, LogSequence, LogStore};

/// Numbers one writer's batches from 1. Unlike a [`LogSequence`], it is known before submission.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BatchNumber(u64);

pub(crate) struct LogWriter {
    store: Arc<dyn LogStore>,
    open_batch: Vec<LogRecord>,
    /// Whether `open_batch` has entries of a group's only voter.
    pub has_unreplicated_entries: bool,
    unsynced_sequences: VecDeque<LogSequence>,
    durable_batch: BatchNumber,
    /// The last batch with a record from [`Self::push_record`].
    awaited_batch: BatchNumber,
}

impl LogWriter {
    pub fn new(store: Arc<dyn LogStore>) -> Self {
        Self {
            store,
            open_batch: Vec::new(),
            has_unreplicated_entries: false,
            unsynced_sequences: VecDeque::new(),
            durable_batch: BatchNumber::default(),
            awaited_batch: BatchNumber::default(),
        }
    }

    pub fn get_store(&self) -> &Arc<dyn LogStore> {
        &self.store
    }

    /// Returns the batch that will hold `record`.
    pub fn push_record(&mut self, record: LogRecord) -> BatchNumber {
        self.awaited_batch = self.push_unawaited_record(record);
        self.awaited_batch
    }

    /// Like [`Self::push_record`], but the sync of `record` alone is no reason for a step.
    pub fn push_unawaited_record(&mut self, record: LogRecord) -> BatchNumber {
        self.open_batch.push(record);
        BatchNumber(self.durable_batch.0 + self.unsynced_sequences.len() as u64 + 1)
    }

    pub fn has_unsubmitted_records(&self) -> bool {
        !self.open_batch.is_empty()
    }

    pub fn submit_batch(&mut self) {
        if self.has_unsubmitted_records() {
            let records = std::mem::take(&mut self.open_batch);
            let sequence = match std::mem::take(&mut self.has_unreplicated_entries) {
                true => self.store.submit_unreplicated_batch(records),
                false => self.store.submit_batch(records),
            };
            self.unsynced_sequences.push_back(sequence);
        }
    }

    pub fn poll_completions(&mut self) {
        let durable_sequence = self.store.get_durable_sequence();
        while self.unsynced_sequences.pop_front_if(|next| *next <= durable_sequence).is_some() {
            self.durable_batch.0 += 1;
        }
    }

    pub fn find_oldest_unsynced_sequence(&self) -> Option<LogSequence> {
        self.unsynced_sequences.front().copied()
    }

    pub fn has_awaited_records(&self) -> bool {
        !self.is_durable(self.awaited_batch)
    }

    pub fn is_durable(&self, batch: BatchNumber) -> bool {
        batch <= self.durable_batch
    }
}

//! One replica's view of its entries in the shared log: the raft-rs `Storage`.

use std::{cell::Cell, collections::VecDeque, ops::Range, sync::Arc};

use raft::{
    GetEntriesContext, RaftState, StorageError,
    eraftpb::{Entry, Snapshot},
};
use vatwork_storage::{EntryKind, LogEntry, LogStore};
use vatwork_types::ShardId;

use crate::{
    ChangeReader, OpenError,
    environment::Environment,
    membership::{Membership, Position},
    raft_message::convert_to_raft_entry,
    record::decode_value,
    spanning::PartRuns,
    validation::check_entry,
};

/// Added to each payload's size, so that empty entries count toward the limits.
const ENTRY_OVERHEAD_BYTES: u64 = 48;
const MAX_CHECKPOINT_INTERVAL_BYTES: u64 = 8 << 10;
/// The least number of checkpoints in `max_log_bytes` or `max_unsynced_bytes` of entries.
const MIN_CHECKPOINT_COUNT: u64 = 16;
const LOAD_CHUNK_BYTES: usize = 1 << 20;
/// What a leader reads from the store for its followers between two steps, unless one entry is larger.
/// Each entry is a read of its own, and counts as at least `MIN_READ_BYTES`.
const READ_BUDGET_BYTES: u64 = 128 << 10;
const MIN_READ_BYTES: u64 = 1 << 10;

/// The total size of all entries up to `index`, from an arbitrary origin.
#[derive(Clone, Copy)]
struct Checkpoint {
    index: u64,
    offset: u64,
}

/// Holds the entries after `base`, including those whose write is not durable yet.
#[derive(Clone)]
pub(crate) struct EntryLog {
    shard: ShardId,
    store: Arc<dyn LogStore>,
    /// Read by raft-rs on construction only.
    pub initial_state: RaftState,
    /// The base, then the first entry of each later term.
    term_starts: Vec<Position>,
    /// Starts at the base, and then has one element for about every `checkpoint_interval` bytes.
    checkpoints: VecDeque<Checkpoint>,
    checkpoint_interval: u64,
    end: Checkpoint,
    /// A suffix of the entries. It includes every entry that is not durable.
    cache: VecDeque<LogEntry>,
    cached_bytes: u64,
    memberships: Vec<Membership>,
    pub part_runs: PartRuns,
    read_budget_bytes: Cell<u64>,
}

fn get_entry_size(entry: &LogEntry) -> u64 {
    ENTRY_OVERHEAD_BYTES + entry.payload.len() as u64
}

impl EntryLog {
    pub fn new(environment: &Environment, shard: ShardId, base: Position) -> Self {
        let end = Checkpoint { index: base.index, offset: 0 };
        Self {
            shard,
            store: environment.log.get_store().clone(),
            initial_state: RaftState::default(),
            term_starts: vec![base],
            checkpoints: VecDeque::from([end]),
            checkpoint_interval: MAX_CHECKPOINT_INTERVAL_BYTES
                .min(environment.config.max_log_bytes / MIN_CHECKPOINT_COUNT)
                .min(environment.config.max_unsynced_bytes / MIN_CHECKPOINT_COUNT),
            end,
            cache: VecDeque::new(),
            cached_bytes: 0,
            memberships: Vec::new(),
            part_runs: PartRuns::default(),
            read_budget_bytes: Cell::new(READ_BUDGET_BYTES),
        }
    }

    /// Scans the stored entries with `indexes` into an empty log.
    pub fn load_entries(&mut self, mut indexes: Range<u64>) -> Result<(), OpenError> {
        let (shard, expected_index) = (self.shard, self.end.index + 1);
        if !indexes.is_empty() && indexes.start != expected_index {
            return Err(OpenError::MissingEntries { shard, index: indexes.start, expected_index });
        }
        while !indexes.is_empty() {
            let entries = self.store.read_entries(shard, indexes.clone(), LOAD_CHUNK_BYTES);
            let previous = Position { term: self.get_term(self.end.index), index: self.end.index };
            let check_next = |position, entry| check_entry(shard, position, entry);
            entries.iter().try_fold(previous, check_next).ok_or(OpenError::InvalidLog { shard })?;
            self.append_entries(indexes.start, &entries)?;
            self.evict_entries(self.end.index, 0);
            indexes.start = self.end.index + 1;
        }
        Ok(())
    }

    /// The position before the first entry.
    pub fn get_base(&self) -> Position {
        self.term_starts[0]
    }

    pub fn contains(&self, position: Position) -> bool {
        (self.get_base().index..=self.end.index).contains(&position.index)
            && self.get_term(position.index) == position.term
    }

    /// The memberships among the entries, oldest first.
    pub fn get_memberships(&self) -> &[Membership] {
        &self.memberships
    }

    /// The size of the entries after `index`, too high by less than the checkpoint interval.
    pub fn get_bytes_after(&self, index: u64) -> u64 {
        self.end.offset - self.get_offset(index)
    }

    /// The checkpoint that divides the entries up to `last_index` into halves of about equal size.
    pub fn find_middle_index(&self, last_index: u64) -> u64 {
        let offset = self.checkpoints[0].offset.midpoint(self.get_offset(last_index));
        let count = self.checkpoints.partition_point(|checkpoint| checkpoint.offset < offset);
        self.checkpoints[count.min(self.checkpoints.len() - 1)].index
    }

    fn get_offset(&self, index: u64) -> u64 {
        if index >= self.end.index {
            return self.end.offset;
        }
        let count = self.checkpoints.partition_point(|checkpoint| checkpoint.index <= index);
        self.checkpoints[count.saturating_sub(1)].offset
    }

    pub fn get_term(&self, index: u64) -> u64 {
        self.term_starts[self.term_starts.partition_point(|start| start.index <= index) - 1].term
    }

    fn get_first_cached_index(&self) -> u64 {
        self.end.index + 1 - self.cache.len() as u64
    }

    /// Replaces the entries from `first_index` on.
    pub fn append_entries(
        &mut self,
        first_index: u64,
        entries: &[LogEntry],
    ) -> Result<(), OpenError> {
        if first_index <= self.end.index {
            self.truncate_suffix(first_index - 1);
        }
        for entry in entries {
            let size = get_entry_size(entry);
            self.end = Checkpoint { index: self.end.index + 1, offset: self.end.offset + size };
            if entry.term != self.get_term(self.end.index) {
                self.term_starts.push(Position { term: entry.term, index: self.end.index });
            }
            let last_checkpoint = self.checkpoints[self.checkpoints.len() - 1];
            if self.end.offset - last_checkpoint.offset >= self.checkpoint_interval {
                self.checkpoints.push_back(self.end);
            }
            match entry.kind {
                EntryKind::WriteSet => {}
                EntryKind::WriteSetPart => self.part_runs.push_index(self.end.index),
                EntryKind::Membership => {
                    self.memberships.push(decode_value(self.shard, &entry.payload)?)
                }
            }
            self.cache.push_back(entry.clone());
            self.cached_bytes += size;
        }
        Ok(())
    }

    fn truncate_suffix(&mut self, last_index: u64) {
        let cached_count = (last_index + 1).saturating_sub(self.get_first_cached_index());
        self.cache.truncate(cached_count as usize);
        self.cached_bytes = self.cache.iter().map(get_entry_size).sum();
        self.end = Checkpoint { index: last_index, offset: self.get_offset(last_index) };
        self.checkpoints.retain(|checkpoint| checkpoint.index <= last_index);
        self.term_starts.retain(|start| start.index <= last_index);
        self.memberships.retain(|membership| membership.position.index <= last_index);
        self.part_runs.truncate_suffix(last_index);
    }

    /// Makes the entry at `index` the base.
    pub fn truncate_prefix(&mut self, index: u64) {
        let base = Position { term: self.get_term(index), index };
        let checkpoint = Checkpoint { index, offset: self.get_offset(index) };
        self.evict_entries(index, 0);
        self.term_starts.retain(|start| start.index > index);
        self.term_starts.insert(0, base);
        self.checkpoints.retain(|checkpoint| checkpoint.index > index);
        self.checkpoints.push_front(checkpoint);
        self.memberships.retain(|membership| membership.position.index > index);
        self.part_runs.truncate_prefix(index);
    }

    /// Evicts entries up to `last_index`, which must be durable, until at most `max_bytes` remain.
    pub fn evict_entries(&mut self, last_index: u64, max_bytes: u64) {
        while self.cached_bytes > max_bytes
            && self.get_first_cached_index() <= last_index
            && let Some(entry) = self.cache.pop_front()
        {
            self.cached_bytes -= get_entry_size(&entry);
        }
    }

    /// Reads a prefix of `indexes`, stopping after the entry with which it reaches `max_bytes`.
    pub fn read_entries(&self, indexes: Range<u64>, max_bytes: u64) -> Vec<LogEntry> {
        let end = indexes.end.min(indexes.start + max_bytes / ENTRY_OVERHEAD_BYTES + 1);
        let first_cached_index = self.get_first_cached_index();
        let stored_indexes = indexes.start..end.min(first_cached_index);
        let mut entries = Vec::new();
        if !stored_indexes.is_empty() {
            entries = self.store.read_entries(self.shard, stored_indexes, max_bytes as usize);
        }
        let mut byte_count: u64 = entries.iter().map(get_entry_size).sum();
        for index in indexes.start + entries.len() as u64..end {
            if index < first_cached_index || byte_count >= max_bytes.max(1) {
                break;
            }
            let entry = &self.cache[(index - first_cached_index) as usize];
            byte_count += get_entry_size(entry);
            entries.push(entry.clone());
        }
        entries
    }

    /// For the committed entries after `from_index` up to `to`.
    pub fn create_change_reader(&self, from_index: u64, to: Position) -> ChangeReader {
        let first_cached_index = self.get_first_cached_index();
        let cached_entries = (first_cached_index..=to.index).zip(self.cache.iter().cloned());
        ChangeReader::new(
            (self.shard, self.store.clone()),
            cached_entries.collect(),
            (from_index, to),
            self.get_bytes_after(from_index),
        )
    }

    /// Whether an append to a follower may have been postponed.
    pub fn is_read_budget_exhausted(&self) -> bool {
        self.read_budget_bytes.get() == 0
    }

    pub fn renew_read_budget(&mut self) {
        self.read_budget_bytes.set(READ_BUDGET_BYTES);
    }

    /// Like [`Self::read_entries`]. Returns `None` if the entries are not cached and the budget is spent.
    fn read_within_budget(&self, indexes: Range<u64>, max_bytes: u64) -> Option<Vec<LogEntry>> {
        if indexes.start >= self.get_first_cached_index() {
            return Some(self.read_entries(indexes, max_bytes));
        }
        let budget_bytes = Some(self.read_budget_bytes.get()).filter(|bytes| *bytes > 0)?;
        let end = indexes.end.min(indexes.start + budget_bytes.div_ceil(MIN_READ_BYTES));
        let entries = self.read_entries(indexes.start..end, max_bytes.min(budget_bytes));
        let costs = entries.iter().map(|entry| get_entry_size(entry).max(MIN_READ_BYTES));
        self.read_budget_bytes.set(budget_bytes.saturating_sub(costs.sum()));
        Some(entries)
    }
}

impl raft::Storage for EntryLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        // Only an append to a follower can wait.
        let entries = match context.can_async() {
            true => self.read_within_budget(low..high, max_bytes),
            false => Some(self.read_entries(low..high, max_bytes)),
        };
        let entries = entries.ok_or(StorageError::LogTemporarilyUnavailable)?;
        Ok((low..).zip(entries).map(convert_to_raft_entry).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index < self.get_base().index {
            return Err(StorageError::Compacted.into());
        }
        if index > self.end.index {
            return Err(StorageError::Unavailable.into());
        }
        Ok(self.get_term(index))
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.get_base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.end.index)
    }

    /// Returns a marker that is never sent. It puts the follower's progress in the snapshot state,
    /// which starts a transfer, and no acknowledgement can reach its index and end that state.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = u64::MAX;
        Ok(snapshot)
    }
}

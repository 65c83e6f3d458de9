//! The one history that all replicas of a group must apply.
//!
//! The first replica to apply an entry defines it, and any replica that later applies something
//! else at that index fails the run. A lost commit is thus reported when it is overwritten, whether
//! or not a client would have noticed.
//!
//! A forced recovery begins a history with a higher number. From its first commit on, no earlier
//! history commits a write, wherever its replicas run, and no commit is lost without another recovery.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use vatwork_replication::read_history_number;
use vatwork_storage::{AppliedState, MemoryState, SnapshotReader, StateStore};
use vatwork_types::{
    ShardId,
    backup::{Row, decode_chunk},
    state::StateReader,
};

use super::{bounded_reader::BoundedReader, resources::WorkMeter};

#[derive(Default)]
struct GroupHistory {
    write_sets: Vec<Bytes>,
    /// The number of write sets up to each log index at which some replica has stopped. It is
    /// lower than the index, because membership entries have no write set.
    write_set_counts: FxHashMap<u64, usize>,
    may_lose_commits: bool,
    number: u64,
    /// The last index that an earlier history had committed when this one began.
    abandoned_index: u64,
    has_lost_commits: bool,
}

#[derive(Default)]
pub struct CommitLog {
    /// The committed rows of every shard, which always form a consistent cut.
    pub state: MemoryState,
    histories: BTreeMap<ShardId, GroupHistory>,
    unread_write_sets: Vec<((ShardId, usize), Bytes)>,
}

impl CommitLog {
    /// The groups that have committed anything.
    pub fn iter_shards(&self) -> impl Iterator<Item = ShardId> {
        self.histories.keys().copied()
    }

    /// Returns the write sets of all shards since the previous call, in commit order, each with its
    /// shard and its index there.
    pub fn take_write_sets(&mut self) -> Vec<((ShardId, usize), Bytes)> {
        std::mem::take(&mut self.unread_write_sets)
    }

    pub fn count_write_sets(&self) -> BTreeMap<ShardId, usize> {
        self.histories.iter().map(|(shard, history)| (*shard, history.write_sets.len())).collect()
    }

    /// Opaque values that change whenever a new leader commits.
    pub fn list_terms_and_memberships(&self) -> Vec<Bytes> {
        let states = self.iter_shards().filter_map(|shard| self.state.get_applied_state(shard));
        states.map(|applied| applied.metadata).collect()
    }

    /// The fewest first write sets of `shard`, but at least `min_count`, that result in `rows`.
    pub fn find_prefix(
        &self,
        shard: ShardId,
        min_count: usize,
        rows: &[Row<'_>],
    ) -> Option<&[Bytes]> {
        let (write_sets, state) = (&self.histories[&shard].write_sets, MemoryState::default());
        let mut applied_count = 0;
        let count = (min_count..=write_sets.len()).find(|&count| {
            let applied = AppliedState { index: count as u64, metadata: Bytes::new() };
            state.apply_write_sets(shard, &write_sets[applied_count..count], &applied);
            applied_count = count;
            let chunk = state.open_snapshot(shard).read_chunk(usize::MAX).unwrap_or_default();
            decode_chunk(&chunk).unwrap_or_default() == rows
        })?;
        Some(&write_sets[..count])
    }

    /// Stops following `shard`, which is about to have two histories in two separate clusters.
    pub fn accept_data_loss(&mut self, shard: ShardId) {
        self.histories.entry(shard).or_default().may_lose_commits = true;
    }

    /// Whether a forced recovery has started from a replica that had not applied every commit.
    pub fn has_lost_commits(&self, shard: ShardId) -> bool {
        self.histories.get(&shard).is_some_and(|history| history.has_lost_commits)
    }

    /// Discards the commits of `shard` after `index`, where the history `number` begins.
    fn begin_history(&mut self, shard: ShardId, number: u64, index: u64) {
        let history = self.histories.entry(shard).or_default();
        let last_index = history.write_set_counts.keys().copied().max().unwrap_or(0);
        (history.number, history.abandoned_index) =
            (number, history.abandoned_index.max(last_index));
        history.write_set_counts.retain(|&other_index, _| other_index <= index);
        let count = if index == 0 { 0 } else { history.write_set_counts[&index] };
        history.has_lost_commits |= !history.write_sets.split_off(count).is_empty();
        self.state.clear_shard(shard);
        let applied = AppliedState { index, metadata: Bytes::new() };
        self.state.apply_write_sets(shard, &history.write_sets, &applied);
    }

    fn record_entries(
        &mut self,
        shard: ShardId,
        previous_index: u64,
        write_sets: &[Bytes],
        applied: &AppliedState,
    ) {
        let history = self.histories.entry(shard).or_default();
        if history.may_lose_commits {
            return;
        }
        let number = read_history_number(applied);
        if number < history.number {
            // A restarted replica applies its history's last commits again.
            assert!(
                write_sets.iter().all(Bytes::is_empty) || previous_index < history.abandoned_index,
                "history={number} of shard={shard} commits index={} after history={} has begun",
                applied.index,
                history.number
            );
            return;
        }
        if number > history.number {
            self.begin_history(shard, number, previous_index);
        }
        let history = self.histories.entry(shard).or_default();
        let start = if previous_index == 0 { 0 } else { history.write_set_counts[&previous_index] };
        let end = start + write_sets.len();
        let known = &history.write_sets[start..end.min(history.write_sets.len())];
        assert!(
            write_sets.starts_with(known)
                && *history.write_set_counts.entry(applied.index).or_insert(end) == end,
            "replicas of shard={shard} diverge between index={previous_index} and index={}",
            applied.index
        );
        let new = &write_sets[known.len()..];
        if !new.is_empty() {
            let positions = (history.write_sets.len()..).map(|index| (shard, index));
            self.unread_write_sets.extend(positions.zip(new.iter().cloned()));
            history.write_sets.extend_from_slice(new);
            self.state.apply_write_sets(shard, new, applied);
        }
    }
}

/// A node's state store, which reports what it applies to the commit log.
pub(super) struct CheckedState {
    pub inner: Arc<MemoryState>,
    pub commit_log: Arc<Mutex<CommitLog>>,
    pub meter: Arc<WorkMeter>,
}

impl StateStore for CheckedState {
    fn apply_write_sets(&self, shard: ShardId, write_sets: &[Bytes], applied: &AppliedState) {
        let previous_index = self.get_applied_state(shard).map_or(0, |previous| previous.index);
        let completes_snapshot = previous_index == 0 && write_sets.is_empty();
        if !completes_snapshot {
            self.commit_log.lock().record_entries(shard, previous_index, write_sets, applied);
        }
        write_sets.iter().for_each(|write_set| self.meter.add_write_set(write_set));
        self.inner.apply_write_sets(shard, write_sets, applied);
    }

    fn get_applied_state(&self, shard: ShardId) -> Option<AppliedState> {
        self.inner.get_applied_state(shard)
    }

    fn create_reader(&self, shard: ShardId) -> Box<dyn StateReader + Send> {
        Box::new(BoundedReader::new(self.inner.create_reader(shard)))
    }

    fn get_flushed_index(&self, shard: ShardId) -> u64 {
        self.inner.get_flushed_index(shard)
    }

    fn request_flush(&self) {
        self.inner.request_flush();
    }

    fn estimate_shard_bytes(&self, shard: ShardId) -> u64 {
        self.inner.estimate_shard_bytes(shard)
    }

    fn open_snapshot(&self, shard: ShardId) -> Box<dyn SnapshotReader> {
        self.inner.open_snapshot(shard)
    }

    fn write_snapshot_chunk(&self, shard: ShardId, chunk: &[u8]) {
        self.inner.write_snapshot_chunk(shard, chunk);
    }

    fn clear_shard(&self, shard: ShardId) {
        self.inner.clear_shard(shard);
    }
}

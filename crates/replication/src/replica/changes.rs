//! Serves and retains committed entries for continuous backups.

use bytes::Bytes;
use vatwork_types::{
    backup::{CutId, LogPosition},
    state::{Write, WriteSet},
};

use super::Replica;
use crate::{
    ChangeReader, ChangesError, ReplicationConfig, environment::Environment, membership::Position,
};

/// A write set that contains `cut`. It deletes an empty range, so it changes no row.
fn encode_marker(cut: CutId) -> Bytes {
    let (mut write_set, key) = (WriteSet::default(), &cut.0.to_be_bytes());
    write_set.push(Write::DeleteRange { start: key, end: key });
    write_set.into_bytes()
}

impl Replica {
    pub fn mark_applied_position(&mut self, config: &ReplicationConfig, cut: CutId) -> LogPosition {
        // A former leader commits nothing more, so it never confirms the position.
        let marker_index = self.propose_write_set(config, encode_marker(cut)).unwrap_or(u64::MAX);
        let index = self.raft.raft_log.applied;
        LogPosition { term: self.raft.store().get_term(index), index, cut, marker_index }
    }

    /// If so, the log has the same entries up to `position` as that of the leader that marked it.
    fn contains_position(&self, position: LogPosition) -> bool {
        let (LogPosition { term, index, cut, marker_index }, log) = (position, self.raft.store());
        index < marker_index
            && [index, marker_index].into_iter().all(|index| log.contains(Position { term, index }))
            && log.read_entries(marker_index..marker_index + 1, 1)[0].payload == encode_marker(cut)
    }

    pub fn open_changes(
        &self,
        from: LogPosition,
        to: LogPosition,
    ) -> Result<ChangeReader, ChangesError> {
        if !self.contains_position(from) || from.index > to.index {
            return Err(ChangesError::MissingEntries);
        }
        if self.raft.raft_log.applied < to.index {
            return Err(ChangesError::NotApplied);
        }
        let end = Position { term: to.term, index: to.index };
        self.contains_position(to)
            .then(|| self.raft.store().create_change_reader(from.index, end))
            .ok_or(ChangesError::MissingEntries)
    }

    pub fn set_feed_indexes(&mut self, indexes: Vec<u64>) {
        self.feed_indexes = indexes;
        self.schedule_immediate_step();
    }

    /// The index after which the log is retained for feeds. A feed that exceeds the limit is ignored
    /// from then on.
    pub(super) fn update_feed_retention(&mut self, environment: &Environment) -> u64 {
        let max_bytes =
            environment.config.max_retained_bytes.min(environment.retention_capacity_bytes);
        let log = self.raft.store();
        self.feed_indexes.retain(|&index| log.get_bytes_after(index) <= max_bytes);
        self.feed_indexes.iter().copied().min().unwrap_or(u64::MAX)
    }
}

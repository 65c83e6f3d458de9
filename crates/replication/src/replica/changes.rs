//! Serves and retains committed entries for continuous backups.

use vatwork_types::backup::LogPosition;

use super::Replica;
use crate::{ChangeReader, ChangesError, environment::Environment, membership::Position};

impl Replica {
    pub fn get_applied_position(&self) -> LogPosition {
        let index = self.raft.raft_log.applied;
        LogPosition { term: self.raft.store().get_term(index), index }
    }

    pub fn open_changes(
        &self,
        from: LogPosition,
        to: LogPosition,
    ) -> Result<ChangeReader, ChangesError> {
        let log = self.raft.store();
        let [from, to] = [from, to].map(|LogPosition { term, index }| Position { term, index });
        // By Raft's log matching, a log that contains a position has the same entries up to it.
        if !log.contains(from) || from.index > to.index {
            return Err(ChangesError::MissingEntries);
        }
        if self.raft.raft_log.applied < to.index {
            return Err(ChangesError::NotApplied);
        }
        log.contains(to)
            .then(|| log.create_change_reader(from, to))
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

//! Forced recovery within one replica: which history it may take part in, and starting a new one.
//!
//! The high half of a term is the number of its history, so each history's logs and memberships are
//! newer than those of every earlier one. The host says which number is current.

use super::{Replica, open::create_raft};
use crate::{OverrideError, environment::Environment, membership::Position};

/// Far more terms than elections can use up.
const HISTORY_TERM_COUNT: u64 = 1 << 32;

/// The history number under which no replica votes, leads or appends.
pub const FROZEN_HISTORY_NUMBER: u64 = u64::MAX;

/// 0 for a group's first history.
pub fn get_history_number(term: u64) -> u64 {
    term / HISTORY_TERM_COUNT
}

impl Replica {
    pub fn set_min_history_number(&mut self, environment: &mut Environment, number: u64) {
        if std::mem::replace(&mut self.min_history_number, number) != number && self.is_superseded()
        {
            self.step_down(environment);
            self.schedule_immediate_step();
        }
    }

    /// Whether the log and the membership are both of an earlier history. Such a replica can still
    /// follow a leader of the current one: it may be the survivor on a rolled-back disk.
    pub(super) fn is_superseded(&self) -> bool {
        self.is_term_superseded(self.membership.position.term.max(self.get_last_position().term))
    }

    pub(super) fn is_term_superseded(&self, term: u64) -> bool {
        get_history_number(term) < self.min_history_number
    }

    /// Starts the history `number` with this replica as its only member, unless it has begun.
    pub fn force_sole_voter(
        &mut self,
        environment: &mut Environment,
        number: u64,
    ) -> Result<(), OverrideError> {
        let step = number.saturating_sub(get_history_number(self.get_term()));
        let last_index = self.get_last_position().index;
        if step == 0 {
            return Ok(());
        }
        if !self.has_state || last_index == 0 {
            return Err(OverrideError::MissingState);
        }
        if !self.is_log_durable() {
            return Err(OverrideError::UnsyncedLog);
        }
        tracing::warn!(shard = %self.shard, number, "forcing this replica to be the only voter");
        self.step_down(environment);
        let mut record = self.create_replica_record();
        record.term += step * HISTORY_TERM_COUNT;
        // No entry has this position, and it supersedes every membership in any log.
        let position = Position { term: record.term, index: last_index };
        record.membership.reduce_to_sole_voter(self.address, position);
        let (log, applied_index) = (self.raft.store().clone(), self.raft.raft_log.applied);
        self.raft = create_raft(environment, &record, log, applied_index);
        self.membership = record.membership;
        self.election = Default::default();
        self.end_recovery(environment);
        self.write_replica_record(environment);
        self.report_membership(environment);
        self.schedule_immediate_step();
        Ok(())
    }
}

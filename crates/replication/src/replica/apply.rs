//! Applies committed entries to the state store, whether or not they are durable locally.

use bytes::Bytes;
use vatwork_storage::{EntryKind, LogEntry};

use super::Replica;
use crate::{
    Event,
    environment::Environment,
    membership::{Membership, Position},
    message::Body,
    record::{decode_value, encode_applied_state},
    spanning::join_parts,
    validation::is_valid_write_set,
};

const MAX_APPLIED_BYTES_PER_STEP: u64 = 256 << 10;
/// A replica that is further behind would delay its group noticeably if it became the leader.
const MAX_BACKLOG_BYTES: u64 = 4 * MAX_APPLIED_BYTES_PER_STEP;

impl Replica {
    pub fn is_catching_up(&self) -> bool {
        let backlog_bytes = self.get_bytes_after(self.raft.raft_log.applied)
            - self.get_bytes_after(self.get_applicable_index());
        (!self.has_state && self.get_leader().is_some() && self.space_shortage.is_none())
            || backlog_bytes > MAX_BACKLOG_BYTES
            || self.awaits_long_step()
    }

    /// Whether the log has an unapplied write set that spans entries. It is applied in one step.
    pub fn awaits_long_step(&self) -> bool {
        self.raft.store().part_runs.has_part_after(self.raft.raft_log.applied)
    }

    /// The commit index, without the parts of a write set whose end is not committed.
    pub(super) fn get_applicable_index(&self) -> u64 {
        let log = &self.raft.raft_log;
        log.store
            .part_runs
            .find_run(log.committed)
            .map_or(log.committed, |run| log.applied.max(run.start - 1))
    }

    /// The next entries to apply. The last one is not a part.
    fn read_applicable_entries(&self) -> Vec<LogEntry> {
        let (log, first_index) = (self.raft.store(), self.raft.raft_log.applied + 1);
        let mut entries = log
            .read_entries(first_index..self.get_applicable_index() + 1, MAX_APPLIED_BYTES_PER_STEP);
        let next_index = first_index + entries.len() as u64;
        if let Some(run) = log.part_runs.find_run(next_index - 1) {
            entries.extend(log.read_entries(next_index..run.end + 1, u64::MAX));
        }
        entries
    }

    /// The write set that takes effect after `parts`, with an entry of `end_term`.
    fn complete_write_set(&self, parts: &[LogEntry], end_term: u64) -> Option<Bytes> {
        let write_set = join_parts(parts, end_term).filter(|_| self.has_state)?;
        if !is_valid_write_set(&write_set) {
            tracing::error!(shard = %self.shard, end_term, "skipped an invalid write set");
            return None;
        }
        Some(write_set)
    }

    pub(super) fn apply_committed_entries(&mut self, environment: &mut Environment) {
        let mut position = Position { term: 0, index: self.raft.raft_log.applied };
        if position.index >= self.get_applicable_index() {
            return;
        }
        let entries = self.read_applicable_entries();
        let (mut write_sets, mut parts) = (Vec::with_capacity(entries.len()), Vec::new());
        for entry in entries {
            position = Position { term: entry.term, index: position.index + 1 };
            if entry.kind == EntryKind::WriteSetPart {
                parts.push(entry);
                continue;
            }
            write_sets.extend(self.complete_write_set(&std::mem::take(&mut parts), entry.term));
            if entry.kind == EntryKind::WriteSet {
                write_sets.push(entry.payload);
                continue;
            }
            let membership = decode_value(self.shard, &entry.payload);
            self.apply_membership(environment, membership.expect("it was decoded when appended"));
            if self.is_removed() {
                return;
            }
        }
        self.raft.raft_log.applied = position.index;
        if self.has_state {
            let applied = encode_applied_state(position, &self.membership);
            environment.state.apply_write_sets(self.shard, &write_sets, &applied);
            self.report_applied_entries(environment, position);
        }
        if position.index < self.get_applicable_index() {
            self.schedule_immediate_step();
        }
    }

    fn apply_membership(&mut self, environment: &mut Environment, membership: Membership) {
        // An invited or restarted replica knows a membership before it applies the entry.
        if membership.position <= self.membership.position {
            return;
        }
        let previous = std::mem::replace(&mut self.membership, membership);
        // A candidate must not count the votes that it has collected against another membership.
        let can_keep_role = match self.raft.state {
            raft::StateRole::Follower => true,
            raft::StateRole::Leader => self.membership.is_voter(self.address),
            raft::StateRole::Candidate | raft::StateRole::PreCandidate => false,
        };
        if !can_keep_role {
            self.step_down(environment);
        }
        for change in previous.iter_conf_changes(&self.membership) {
            self.raft.apply_conf_change(&change).expect("a membership has at least one voter");
        }
        self.write_replica_record(environment);
        self.report_membership(environment);
        if self.is_leader() {
            self.update_followers();
            for (address, _) in previous.iter_members() {
                if self.membership.has_removed(address) {
                    self.send_message(environment, address, Body::Removal(self.membership.clone()));
                }
            }
        }
    }

    pub(super) fn report_membership(&self, environment: &mut Environment) {
        let shard = self.shard;
        let voters = self.membership.get_voter_nodes();
        let learners = self.membership.get_non_voter_nodes();
        tracing::info!(%shard, ?voters, ?learners, "applied a membership");
        environment.events.push_back(Event::MembershipChanged { shard, voters, learners });
    }
}

//! Builds a replica from its log and its state, which are written independently.

use std::ops::Range;

use raft::{Raft, RaftState, Storage, eraftpb::HardState};
use vatwork_storage::{LogRecord, is_log_incomplete, mark_log_incomplete};
use vatwork_types::ShardId;

use super::{Replica, leadership::MAX_INFLIGHT_APPENDS, persistence::Persistence};
use crate::{
    Event, OpenError,
    entry_log::EntryLog,
    environment::Environment,
    membership::{Address, MemberRole, Membership, Position, Serial},
    message::StateDescriptor,
    record::{ReplicaRecord, decode_applied_state},
};

/// A lower bound of the commit index, which is not stored.
///
/// A leader appends a membership only after the previous one is committed. Counting that one as
/// committed keeps a restarted replica within one change of the newest membership in its log,
/// which single-step changes need for their quorums to overlap.
///
/// A learner receives only committed entries, so its own promotion is committed too. It must know
/// that, because the entries after the promotion can make its log the only electable one.
fn infer_commit_index(
    log: &EntryLog,
    address: Address,
    membership: &Membership,
    applied_index: u64,
) -> u64 {
    let previous_membership = log.get_memberships().iter().nth_back(1);
    let is_learner =
        membership.get_member(address).is_some_and(|member| member.role == MemberRole::Learner);
    let promotion = log.get_memberships().iter().find(|next| is_learner && next.is_voter(address));
    [previous_membership, promotion, Some(membership)]
        .into_iter()
        .flatten()
        .map(|next| next.position)
        .filter(|&position| log.contains(position))
        .fold(applied_index, |commit_index, position| commit_index.max(position.index))
}

/// Adapts `record` and `indexes` to a salvaged log, whose entries do not follow the base. Those
/// after the state's `position` are kept if they continue it.
fn skip_missing_entries(
    environment: &mut Environment,
    shard: ShardId,
    position: Option<Position>,
    record: &mut ReplicaRecord,
    indexes: &mut Range<u64>,
) -> Result<(), OpenError> {
    let store = environment.log.get_store().clone();
    let is_stored = |&Position { term, index }: &Position| {
        indexes.contains(&index) && store.read_entries(shard, index..index + 1, 0)[0].term == term
    };
    if let Some(position) = position.filter(is_stored) {
        (record.base, indexes.start) = (position, position.index + 1);
        let first_index = indexes.start;
        environment.log.push_record(LogRecord::TruncatePrefix { shard, first_index });
    } else if position.is_some_and(|position| position.index >= indexes.start)
        || is_log_incomplete(&*store, shard)
    {
        *indexes = 0..0;
        environment.log.push_record(LogRecord::ClearEntries { shard });
    } else {
        let (index, expected_index) = (indexes.start, record.base.index + 1);
        return Err(OpenError::MissingEntries { shard, index, expected_index });
    }
    Ok(())
}

pub(super) fn create_raft(
    environment: &Environment,
    record: &ReplicaRecord,
    mut log: EntryLog,
    applied_index: u64,
) -> Raft<EntryLog> {
    let address = Address { node: environment.node, serial: record.serial };
    let commit = infer_commit_index(&log, address, &record.membership, applied_index);
    let hard_state =
        HardState { term: record.term, vote: record.vote, commit, ..HardState::default() };
    log.initial_state = RaftState::new(hard_state, record.membership.to_conf_state());
    let config = raft::Config {
        id: address.to_raft_id(),
        applied: applied_index,
        max_size_per_msg: environment.config.max_message_bytes as u64,
        max_inflight_msgs: MAX_INFLIGHT_APPENDS,
        pre_vote: true,
        skip_bcast_commit: true,
        ..raft::Config::default()
    };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    Raft::new(&config, log, &logger).expect("the Raft configuration and membership are valid")
}

impl Replica {
    fn new(
        environment: &mut Environment,
        shard: ShardId,
        record: ReplicaRecord,
        log: EntryLog,
    ) -> Self {
        environment.events.push_back(Event::ReplicaCreated { shard });
        Self {
            shard,
            address: Address { node: environment.node, serial: record.serial },
            raft: create_raft(environment, &record, log, record.base.index),
            persistence: Persistence::new(&record),
            membership: record.membership,
            local_target: Default::default(),
            preferred_leader: None,
            preferred_successor: None,
            has_state: record.base.index == 0,
            incoming_snapshot: None,
            space_shortage: None,
            recovery: Default::default(),
            min_history_number: 0,
            feed_indexes: Vec::new(),
            election: Default::default(),
            leadership: Default::default(),
            deadline: Some(environment.now),
        }
    }

    /// Creates an empty replica. The caller guarantees that it has never voted or acknowledged.
    pub fn create(
        environment: &mut Environment,
        shard: ShardId,
        serial: Serial,
        membership: Membership,
    ) -> Self {
        environment.state.clear_shard(shard);
        if is_log_incomplete(&**environment.log.get_store(), shard) {
            environment.log.push_record(mark_log_incomplete(shard, false));
        }
        let record = ReplicaRecord { serial, membership, ..ReplicaRecord::default() };
        let log = EntryLog::new(environment, shard, record.base);
        let mut replica = Self::new(environment, shard, record, log);
        replica.write_replica_record(environment);
        replica
    }

    /// Creates again a voter that was lost. Its empty log is incomplete, so it recovers first.
    pub fn recreate(
        environment: &mut Environment,
        shard: ShardId,
        serial: Serial,
        membership: Membership,
    ) -> Self {
        let mut replica = Self::create(environment, shard, serial, membership);
        environment.log.push_record(mark_log_incomplete(shard, true));
        // The group has had an election, and a replica in term 0 would confirm a bootstrap.
        replica.raft.become_follower(1, raft::INVALID_ID);
        replica.persist_changes(environment);
        replica.start_recovery(environment, true);
        replica
    }

    /// Loads a replica, which starts recovering.
    pub fn open(
        environment: &mut Environment,
        shard: ShardId,
        mut record: ReplicaRecord,
        mut entry_indexes: Range<u64>,
    ) -> Result<Self, OpenError> {
        if !record.is_valid() {
            return Err(OpenError::InvalidLog { shard });
        }
        let applied = environment.state.get_applied_state(shard);
        let state = applied.map(|applied| decode_applied_state(shard, &applied)).transpose()?;
        let usable_state = state.filter(|state| state.position.index >= record.base.index);

        let stored_record = record.clone();
        if !entry_indexes.is_empty() && entry_indexes.start != record.base.index + 1 {
            let position = usable_state.as_ref().map(|state| state.position);
            skip_missing_entries(environment, shard, position, &mut record, &mut entry_indexes)?;
        }
        let mut log = EntryLog::new(environment, shard, record.base);
        log.load_entries(entry_indexes)?;
        // A salvaged record can be older than the entries.
        let last_term = log.last_index().and_then(|index| log.term(index)).unwrap_or_default();
        if last_term > record.term {
            (record.term, record.vote) = (last_term, raft::INVALID_ID);
        }

        let is_record_changed = record != stored_record;
        let mut replica = Self::new(environment, shard, record, log);
        if is_record_changed {
            replica.write_replica_record(environment);
        }
        match usable_state {
            Some(state) => replica.adopt_state(environment, &state),
            None => environment.state.clear_shard(shard),
        }
        let is_log_incomplete = is_log_incomplete(&**environment.log.get_store(), shard);
        replica.start_recovery(environment, is_log_incomplete);
        Ok(replica)
    }

    /// Restarts Raft as a follower on the flushed `state`, which is not older than the log's base.
    /// The log must be durable. It is discarded unless it contains the state's last entry.
    pub(super) fn adopt_state(&mut self, environment: &mut Environment, state: &StateDescriptor) {
        let previous_record = self.create_replica_record();
        let mut record = previous_record.clone();
        record.membership.replace_if_newer(&state.membership);
        if state.position.term > record.term {
            (record.term, record.vote) = (state.position.term, raft::INVALID_ID);
        }
        let log = if self.raft.store().contains(state.position) {
            self.raft.store().clone()
        } else {
            record.base = state.position;
            environment.log.push_record(LogRecord::ClearEntries { shard: self.shard });
            EntryLog::new(environment, self.shard, state.position)
        };
        self.raft = create_raft(environment, &record, log, state.position.index);
        self.membership.clone_from(&record.membership);
        self.has_state = true;
        if record != previous_record {
            self.write_replica_record(environment);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use vatwork_storage::{EntryKind, LogEntry, LogStore, MemoryLog, MemoryState};
    use vatwork_types::{MonotonicTime, NodeId};

    use super::*;
    use crate::{Replicator, record::encode_value};

    #[test]
    fn restarted_learner_applies_the_promotion_in_its_log() {
        let (shard, node, now) = (ShardId(1), NodeId(2), MonotonicTime::default());
        let mut membership = Membership::from_initial_nodes(&[NodeId(1)].into());
        membership.add_learner(node, None);
        membership.position = Position { term: 1, index: 1 };
        let mut promotion = membership.clone();
        promotion.members.get_mut(&node).unwrap().role = MemberRole::Voter;
        promotion.position.index = 2;
        let entries = [&membership, &promotion].map(|membership| LogEntry {
            term: 1,
            kind: EntryKind::Membership,
            payload: encode_value(membership),
        });
        let serial = membership.members[&node].serial;
        let record = ReplicaRecord { serial, term: 1, membership, ..ReplicaRecord::default() };
        let log = Arc::<MemoryLog>::default();
        log.submit_batch(vec![
            LogRecord::SetReplicaRecord { shard, record: encode_value(&record) },
            LogRecord::Append { shard, first_index: 1, entries: entries.into() },
        ]);
        log.sync_all();

        let state = Arc::<MemoryState>::default();
        let mut replicator = Replicator::new(Default::default(), node, 1, log, state);
        replicator.open_replica(now, shard).unwrap();
        replicator.run_step(now);
        assert!(replicator.get_status(shard).unwrap().voters.contains(&node));
    }
}

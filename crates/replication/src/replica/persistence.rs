//! Writes a replica's changes to the log, withholds the messages that depend on them, and releases
//! entries that are no longer needed.

use std::{collections::VecDeque, time::Duration};

use vatwork_storage::LogRecord;
use vatwork_types::MonotonicTime;

use super::Replica;
use crate::{
    environment::Environment,
    log_writer::{BatchNumber, LogWriter},
    membership::{Address, Position},
    message::Body,
    raft_message::{RaftBody, RaftMessage, convert_to_log_entry},
    record::{ReplicaRecord, encode_value},
};

/// Beyond this, messages that wait for a stalled disk are dropped, and retransmitted later.
const MAX_WITHHELD_MESSAGES: usize = 1024;

#[derive(Default)]
pub(super) struct Persistence {
    written_term_and_vote: (u64, u64),
    /// The batch that holds `written_term_and_vote`.
    vote_batch: BatchNumber,
    last_batch: BatchNumber,
    unsynced_appends: VecDeque<UnsyncedAppend>,
    withheld_messages: VecDeque<WithheldMessage>,
    /// The last entry that is applied, durable and not retained for a follower.
    reclaimable_index: u64,
    reclaimable_bytes: u64,
}

struct UnsyncedAppend {
    batch: BatchNumber,
    last_position: Position,
    write_time: MonotonicTime,
}

struct WithheldMessage {
    batch: BatchNumber,
    receiver: Address,
    message: RaftMessage,
}

impl WithheldMessage {
    /// Acknowledgements are cumulative, so one sync needs to release only the last.
    fn is_implied_by(&self, later: &Self) -> bool {
        use RaftBody::AppendAck;
        (self.receiver, self.message.term) == (later.receiver, later.message.term)
            && matches!(
                (&self.message.body, &later.message.body),
                (AppendAck { index }, AppendAck { index: later_index }) if index <= later_index
            )
    }
}

impl Persistence {
    pub fn new(record: &ReplicaRecord) -> Self {
        Self { written_term_and_vote: (record.term, record.vote), ..Self::default() }
    }

    pub fn has_completions(&self, log: &LogWriter) -> bool {
        self.unsynced_appends.front().is_some_and(|append| log.is_durable(append.batch))
            || self.withheld_messages.front().is_some_and(|next| log.is_durable(next.batch))
    }

    /// How long the oldest unsynced entry has waited.
    pub fn get_sync_delay(&self, now: MonotonicTime) -> Duration {
        now.duration_since(self.unsynced_appends.front().map_or(now, |append| append.write_time))
    }

    fn pop_released_message(&mut self, log: &LogWriter) -> Option<WithheldMessage> {
        let messages = &mut self.withheld_messages;
        let mut released = messages.pop_front_if(|next| log.is_durable(next.batch))?;
        while let Some(later) =
            messages.pop_front_if(|next| log.is_durable(next.batch) && released.is_implied_by(next))
        {
            released = later;
        }
        Some(released)
    }
}

impl Replica {
    pub(super) fn is_log_durable(&self) -> bool {
        self.raft.raft_log.persisted == self.raft.raft_log.last_index()
    }

    /// The size of the entries after `index`, including those appended since the latest step.
    pub(super) fn get_bytes_after(&self, index: u64) -> u64 {
        self.raft.store().get_bytes_after(index) + self.raft.raft_log.unstable.entries_size as u64
    }

    pub(super) fn get_unsynced_bytes(&self) -> u64 {
        self.get_bytes_after(self.raft.raft_log.persisted)
    }

    /// Whether the sync of entries that this replica appended as the leader could have an effect
    /// before the next message arrives.
    pub fn awaits_own_entries(&self) -> bool {
        let persisted_index = self.raft.raft_log.persisted;
        let mut followers = self.leadership.followers.keys();
        !self.persistence.unsynced_appends.is_empty()
            && (followers.len() == 0
                || !self.persistence.withheld_messages.is_empty()
                || followers.any(|&follower| self.get_progress(follower).matched > persisted_index))
    }

    pub(super) fn handle_log_completions(&mut self, environment: &mut Environment) {
        let appends = &mut self.persistence.unsynced_appends;
        while let Some(append) = appends.pop_front_if(|next| environment.log.is_durable(next.batch))
        {
            self.raft.on_persist_entries(append.last_position.index, append.last_position.term);
        }
        while let Some(released) = self.persistence.pop_released_message(&environment.log) {
            self.send_message(environment, released.receiver, Body::Raft(released.message));
        }
    }

    pub(super) fn create_replica_record(&self) -> ReplicaRecord {
        ReplicaRecord {
            serial: self.address.serial,
            term: self.raft.term,
            vote: self.raft.vote,
            base: self.raft.store().get_base(),
            membership: self.membership.clone(),
        }
    }

    pub(super) fn write_replica_record(&mut self, environment: &mut Environment) {
        let record = encode_value(&self.create_replica_record());
        self.persistence.last_batch =
            environment.log.push_record(LogRecord::SetReplicaRecord { shard: self.shard, record });
    }

    /// Adds a changed term or vote, and new entries, to the open log batch.
    pub(super) fn persist_changes(&mut self, environment: &mut Environment) {
        if self.persistence.written_term_and_vote != (self.raft.term, self.raft.vote) {
            self.write_replica_record(environment);
            self.persistence.written_term_and_vote = (self.raft.term, self.raft.vote);
            self.persistence.vote_batch = self.persistence.last_batch;
        }
        let new_entries = self.raft.raft_log.unstable_entries();
        let Some(first_index) = new_entries.first().map(|entry| entry.index) else { return };
        let entries: Vec<_> = new_entries.iter().map(convert_to_log_entry).collect();
        let last_position = self.get_last_position();
        let log = &mut self.raft.raft_log;
        log.store.append_entries(first_index, &entries).expect("a leader encoded the memberships");
        log.stable_entries(last_position.index, last_position.term);

        let record = LogRecord::Append { shard: self.shard, first_index, entries };
        let is_sole_voter = self.membership.iter_voters().eq([self.address]);
        environment.log.has_unreplicated_entries |= is_sole_voter;
        let batch = match self.is_leader() && !is_sole_voter {
            true => environment.log.push_unawaited_record(record),
            false => environment.log.push_record(record),
        };
        let appends = &mut self.persistence.unsynced_appends;
        while appends.pop_back_if(|append| append.last_position.index >= first_index).is_some() {}
        appends.push_back(UnsyncedAppend { batch, last_position, write_time: environment.now });
        self.persistence.last_batch = batch;
        if self.is_leader() {
            self.leadership.commit_timer.record_append(environment.now, last_position.index);
            self.replicate_new_entries();
        }
    }

    /// Sends each message that raft-rs has produced once the writes that it depends on are durable.
    /// A leader's messages depend only on its term, so it sends entries during its own sync.
    pub(super) fn send_raft_messages(&mut self, environment: &mut Environment) {
        let Persistence { vote_batch, last_batch: batch, .. } = self.persistence;
        let mut raft_messages = std::mem::take(&mut self.raft.msgs);
        if self.is_leader() {
            self.choose_spare_voters(environment);
        }
        for raft_message in raft_messages.drain(..) {
            let receiver = Address::from_raft_id(raft_message.to);
            let message = RaftMessage::from_raft(&raft_message, environment.boot_id);
            let Some(message) = message.and_then(|message| self.filter_message(receiver, message))
            else {
                continue;
            };
            let can_precede_sync =
                matches!(message.body, RaftBody::Append { .. } | RaftBody::TimeoutNow);
            if environment.log.is_durable(if can_precede_sync { vote_batch } else { batch }) {
                self.send_or_batch_message(environment, receiver, message);
            } else if self.persistence.withheld_messages.len() < MAX_WITHHELD_MESSAGES {
                let withheld_message = WithheldMessage { batch, receiver, message };
                self.persistence.withheld_messages.push_back(withheld_message);
            }
        }
        self.raft.msgs = raft_messages;
        self.send_overdue_batches(environment);
        if environment.log.is_durable(vote_batch) {
            self.release_learner_appends(environment);
        }
    }

    /// Evicts entries from the cache, and determines how much of the log could be truncated.
    pub(super) fn release_entries(&mut self, environment: &Environment) {
        let (persisted_index, applied_index) =
            (self.raft.raft_log.persisted, self.raft.raft_log.applied);
        let unneeded_index = persisted_index.min(applied_index);
        let evictable_index = unneeded_index.min(self.get_replicated_index());
        self.raft.mut_store().evict_entries(evictable_index, 0);
        self.raft.mut_store().evict_entries(persisted_index, environment.config.max_cache_bytes);

        let retained_index = if self.has_state { self.get_retained_index(environment) } else { 0 };
        let retained_index = retained_index.min(self.update_feed_retention(environment));
        let (log, index) = (self.raft.store(), unneeded_index.min(retained_index));
        self.persistence.reclaimable_index =
            log.part_runs.find_run(index).map_or(index, |run| run.start - 1);
        self.persistence.reclaimable_bytes =
            log.get_bytes_after(0) - log.get_bytes_after(self.persistence.reclaimable_index);
    }

    pub fn get_reclaimable_bytes(&self) -> u64 {
        self.persistence.reclaimable_bytes
    }

    /// Truncates the older half of the reclaimable entries, as far as their effects are flushed.
    /// The newer half lets a slightly lagging replica catch up if this one becomes the leader.
    pub fn truncate_log(&mut self, environment: &mut Environment) {
        let log = self.raft.store();
        let middle_index = log.find_middle_index(self.persistence.reclaimable_index);
        // A replica that loses its state needs a snapshot that covers its base. A restarted leader
        // may learn the commit index from that base alone, and could not apply a part of a run.
        let middle_index = log.part_runs.find_run(middle_index).map_or(middle_index, |run| run.end);
        let base_index = middle_index.min(environment.state.get_flushed_index(self.shard));
        if base_index > self.raft.store().get_base().index {
            self.raft.mut_store().truncate_prefix(base_index);
            let record =
                LogRecord::TruncatePrefix { shard: self.shard, first_index: base_index + 1 };
            environment.log.push_record(record);
            self.write_replica_record(environment);
            self.release_entries(environment);
        }
    }
}

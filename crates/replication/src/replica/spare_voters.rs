//! Batches the appends to the voters that a commit does not need.
//!
//! The fastest followers that complete a majority get each append at once. The other, *spare*
//! voters get theirs together once per `spare_append_delay`, which costs one packet, one sync and one
//! acknowledgement for all of them. Messages are only delayed, so safety does not depend on this.
//!
//! A spare voter whose acknowledgement overtakes another voter's takes that voter's role. A stalled
//! follower, or a stall of the leader's own disk, thus adds about one delay to a commit.

use std::cmp::Reverse;

use raft::ProgressState;
use vatwork_types::MonotonicTime;

use super::Replica;
use crate::{
    environment::Environment,
    membership::Address,
    message::Body,
    raft_message::{RaftBody, RaftMessage},
};

/// A larger batch would save little, and would delay other messages on its connection.
const MAX_BATCH_BYTES: usize = 64 << 10;
const MAX_BATCH_MESSAGE_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct AppendBatch {
    is_receiver_spare: bool,
    messages: Vec<RaftMessage>,
    payload_bytes: usize,
    /// From then on, a further append sends the batch. The other voters get that append at the
    /// same time, so the acknowledgements show which voter is faster.
    due_time: MonotonicTime,
}

impl Replica {
    /// Marks as spare each voter that is behind enough others to complete a majority.
    pub(super) fn choose_spare_voters(&mut self) {
        let needed_count = self.membership.iter_voters().count() / 2;
        let followers = self.leadership.followers.iter();
        let mut ranking: Vec<_> = followers
            .map(|(&address, follower)| {
                let progress = self.get_progress(address);
                let is_candidate =
                    self.membership.is_voter(address) && progress.state == ProgressState::Replicate;
                (
                    Reverse((is_candidate, progress.matched)),
                    follower.batch.is_receiver_spare,
                    address,
                )
            })
            .collect();
        ranking.sort_unstable();
        for (rank, (Reverse((is_candidate, _)), _, address)) in ranking.into_iter().enumerate() {
            self.get_batch_mut(address).is_receiver_spare = is_candidate && rank >= needed_count;
        }
    }

    fn get_batch_mut(&mut self, follower: Address) -> &mut AppendBatch {
        &mut self.leadership.followers.get_mut(&follower).expect("it is a follower").batch
    }

    /// Sends `message` after the earlier ones for `receiver`: now, or with a later batch.
    pub(super) fn send_or_batch_message(
        &mut self,
        environment: &mut Environment,
        receiver: Address,
        message: RaftMessage,
    ) {
        let Some(follower) = self.leadership.followers.get_mut(&receiver) else {
            return self.send_message(environment, receiver, Body::Raft(message));
        };
        let batch = &mut follower.batch;
        let entries = match &message.body {
            RaftBody::Append { entries, .. } => &entries[..],
            _ => &[],
        };
        if batch.messages.is_empty() {
            batch.due_time = environment.now + environment.config.spare_append_delay;
        }
        batch.payload_bytes += entries.iter().map(|entry| entry.payload.len()).sum::<usize>();
        let can_wait = batch.is_receiver_spare
            && !entries.is_empty()
            && environment.now < batch.due_time
            && batch.payload_bytes < MAX_BATCH_BYTES
            && batch.messages.len() < MAX_BATCH_MESSAGE_COUNT
            && self.leadership.handover.is_none()
            && self.raft.raft_log.committed <= self.raft.raft_log.persisted;
        batch.messages.push(message);
        if !can_wait {
            self.send_batch(environment, receiver);
        }
    }

    /// Sends the batches that no further append has sent in time.
    pub(super) fn send_overdue_batches(&mut self, environment: &mut Environment) {
        let grace_period = environment.config.spare_append_delay / 4;
        while let Some((due_time, receiver)) = self.find_oldest_batch() {
            if environment.now < due_time + grace_period {
                return self.schedule_step(due_time + grace_period);
            }
            self.send_batch(environment, receiver);
        }
    }

    fn find_oldest_batch(&self) -> Option<(MonotonicTime, Address)> {
        let followers = self.leadership.followers.iter();
        followers
            .filter(|(_, follower)| !follower.batch.messages.is_empty())
            .map(|(&address, follower)| (follower.batch.due_time, address))
            .min()
    }

    fn send_batch(&mut self, environment: &mut Environment, receiver: Address) {
        let (shard, serial) = (self.shard, self.address.serial);
        let batch = self.get_batch_mut(receiver);
        batch.payload_bytes = 0;
        for message in batch.messages.drain(..) {
            environment.send_message(shard, serial, receiver, Body::Raft(message));
        }
    }
}

//! Batches the appends to the voters that a commit does not need. See `journal/design/spare-voters.md`.
//!
//! The fastest followers that complete a majority get each append at once. While the leader's machine
//! is busy, the other, *spare* voters get at most one in each `spare_append_delay`, which costs one packet,
//! one sync and one acknowledgement for all of its entries. Messages are only delayed, so safety does not depend on this.
//!
//! While an entry is *late*, having taken twice the usual time without committing, nothing is delayed.
//! A spare voter whose acknowledgement overtakes another voter's takes that voter's role. So a stalled
//! follower, or a stall of the leader's own disk, triples the time of one commit.

use std::{cmp::Reverse, collections::VecDeque, time::Duration};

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
const MAX_BATCH_ENTRY_COUNT: usize = 64;
/// An entry is late after this multiple of the mean commit time.
const LATENESS_FACTOR: u32 = 2;
/// The number of commits over which that mean is taken.
const MEAN_SAMPLE_COUNT: u32 = 16;

#[derive(Default)]
pub(super) struct AppendBatch {
    is_receiver_spare: bool,
    /// Consecutive appends, merged into one.
    message: Option<RaftMessage>,
    payload_bytes: usize,
    /// From then on, a further append sends the batch. The other voters get that append at the
    /// same time, so the acknowledgements show which voter is faster.
    due_time: MonotonicTime,
}

impl AppendBatch {
    /// Adds `next` to the batch. If it does not continue the batch, returns the earlier message.
    fn add_message(&mut self, next: RaftMessage) -> Option<RaftMessage> {
        if let Some(RaftMessage { term, commit_index, body }) = &mut self.message
            && let RaftBody::Append { previous, entries, .. } = body
            && let RaftBody::Append { previous: end, entries: next_entries, .. } = &next.body
            && (*term, previous.index + entries.len() as u64) == (next.term, end.index)
        {
            entries.extend_from_slice(next_entries);
            *commit_index = next.commit_index;
            return None;
        }
        self.message.replace(next)
    }
}

/// Measures how long a leader's entries take to commit.
#[derive(Default)]
pub(super) struct CommitTimer {
    /// The last index of each uncommitted append, and its time.
    appends: VecDeque<(u64, MonotonicTime)>,
    /// Zero until the first commit.
    mean_duration: Duration,
}

impl CommitTimer {
    pub fn record_append(&mut self, now: MonotonicTime, last_index: u64) {
        self.appends.push_back((last_index, now));
    }

    fn record_commit(&mut self, now: MonotonicTime, commit_index: u64) {
        while let Some((_, time)) = self.appends.pop_front_if(|(index, _)| *index <= commit_index) {
            let (duration, mean) = (now.duration_since(time), self.mean_duration);
            // A stall must not raise the mean, which would prolong the next one.
            let sample = duration.min(mean * LATENESS_FACTOR);
            self.mean_duration = match mean.is_zero() {
                true => duration,
                false => (mean * (MEAN_SAMPLE_COUNT - 1) + sample) / MEAN_SAMPLE_COUNT,
            };
        }
    }

    /// When the oldest uncommitted entry is late.
    fn get_deadline(&self) -> Option<MonotonicTime> {
        self.appends.front().map(|&(_, time)| time + self.mean_duration * LATENESS_FACTOR)
    }
}

impl Replica {
    /// Marks as spare each voter that is behind enough others to complete a majority.
    pub(super) fn choose_spare_voters(&mut self, environment: &Environment) {
        self.leadership.commit_timer.record_commit(environment.now, self.raft.raft_log.committed);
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
        let entries = message.get_entries();
        batch.payload_bytes += entries.iter().map(|entry| entry.payload.len()).sum::<usize>();
        let batched_count = batch.message.as_ref().map_or(0, |batch| batch.get_entries().len());
        let is_small = batch.payload_bytes
            < MAX_BATCH_BYTES.min(environment.config.max_message_bytes)
            && batched_count + entries.len() < MAX_BATCH_ENTRY_COUNT;
        let can_wait = batch.is_receiver_spare
            && environment.machine_busy_percent >= environment.config.min_batching_busy_percent
            && is_small
            && !entries.is_empty()
            && environment.now < batch.due_time
            && self.raft.raft_log.committed <= self.raft.raft_log.persisted;
        let earlier_message = match is_small {
            true => batch.add_message(message),
            false => batch.message.replace(message),
        };
        if let Some(message) = earlier_message {
            self.send_message(environment, receiver, Body::Raft(message));
        }
        if !can_wait {
            self.send_batch(environment, receiver);
        }
    }

    /// Sends the batches that a late entry or a handover needs, or that no append has sent in time.
    pub(super) fn send_overdue_batches(&mut self, environment: &mut Environment) {
        let grace_period = environment.config.spare_append_delay / 4;
        while let Some((due_time, receiver)) = self.find_oldest_batch() {
            let late_time = self.leadership.commit_timer.get_deadline();
            let deadline = late_time.into_iter().fold(due_time + grace_period, Ord::min);
            if environment.now < deadline && self.leadership.handover.is_none() {
                return self.schedule_step(deadline);
            }
            self.send_batch(environment, receiver);
        }
    }

    fn find_oldest_batch(&self) -> Option<(MonotonicTime, Address)> {
        let followers = self.leadership.followers.iter();
        followers
            .filter(|(_, follower)| follower.batch.message.is_some())
            .map(|(&address, follower)| (follower.batch.due_time, address))
            .min()
    }

    fn send_batch(&mut self, environment: &mut Environment, receiver: Address) {
        let batch = self.get_batch_mut(receiver);
        batch.payload_bytes = 0;
        batch.due_time = environment.now + environment.config.spare_append_delay;
        if let Some(message) = batch.message.take() {
            self.send_message(environment, receiver, Body::Raft(message));
        }
    }
}

//! Streams snapshots to followers, with a sliding window, go-back-N retransmission and a rate limit.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use raft::ProgressState;
use vatwork_storage::SnapshotReader;
use vatwork_types::MonotonicTime;

use super::Replica;
use crate::{
    environment::Environment,
    membership::{Address, Position},
    message::{Body, ChunkContent, SnapshotChunk, StateDescriptor, TransferId},
};

/// Per replicator.
const MAX_OUTGOING_SNAPSHOTS: usize = 4;
const MAX_UNACKNOWLEDGED_CHUNKS: usize = 4;
/// The timeout of a chunk, in multiples of `retransmit_interval`. It grows with each retry.
const CHUNK_TIMEOUT_FACTOR: u32 = 3;
/// A transfer is abandoned after this many consecutive timeouts.
const MAX_TIMEOUT_COUNT: u32 = 8;
/// A receiver spends about a core on writing, flushing and compacting at the full rate, which delays
/// its own shards. A snapshot that is not urgent gets this fraction: `journal/design/replica-moves.md`.
const BACKGROUND_RATE_DIVISOR: u64 = 4;
/// A snapshot is urgent once the entries after it fill this fraction of `max_retained_bytes`.
const URGENT_RETENTION_DIVISOR: u64 = 8;
const READ_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// How long after a refusal the follower is offered another snapshot.
pub(super) const OFFER_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct OutgoingSnapshot {
    transfer: TransferId,
    /// `None` once the last chunk has been read.
    reader: Option<Box<dyn SnapshotReader>>,
    /// When to ask `reader` again for a chunk that was not ready.
    read_time: MonotonicTime,
    /// The number of the first element of `unacknowledged_chunks`.
    first_number: u64,
    unacknowledged_chunks: VecDeque<ChunkContent>,
    /// The number of the chunk to send next. A timeout moves it back to `first_number`.
    next_number: u64,
    /// When the window last moved, or the first unacknowledged chunk was last sent.
    progress_time: MonotonicTime,
    timeout_count: u32,
    _permit: Arc<()>,
}

impl OutgoingSnapshot {
    fn get_timeout_deadline(&self, environment: &Environment) -> Option<MonotonicTime> {
        let factor = CHUNK_TIMEOUT_FACTOR * (self.timeout_count + 1);
        let deadline = self.progress_time + environment.config.retransmit_interval * factor;
        (self.next_number > self.first_number).then_some(deadline)
    }

    /// No rows are read until the follower has accepted the header.
    fn has_sendable_chunk(&self) -> bool {
        let chunk_count = self.unacknowledged_chunks.len();
        self.next_number < self.first_number + chunk_count as u64
            || (self.reader.is_some()
                && self.first_number > 0
                && chunk_count < MAX_UNACKNOWLEDGED_CHUNKS)
    }

    fn get_next_deadline(&self, environment: &Environment) -> Option<MonotonicTime> {
        let send_time =
            self.has_sendable_chunk().then_some(environment.next_chunk_time.max(self.read_time));
        self.get_timeout_deadline(environment).into_iter().chain(send_time).min()
    }

    fn poll_chunk(
        &mut self,
        environment: &mut Environment,
        bytes_per_second: u64,
    ) -> Option<SnapshotChunk> {
        let now = environment.now;
        if self.get_timeout_deadline(environment).is_some_and(|deadline| deadline <= now) {
            self.timeout_count += 1;
            self.next_number = self.first_number;
        }
        if !self.has_sendable_chunk() || now < environment.next_chunk_time {
            return None;
        }
        let number = self.next_number;
        let offset = (number - self.first_number) as usize;
        if offset == self.unacknowledged_chunks.len() {
            let (reader, max_bytes) = (self.reader.as_mut()?, environment.config.max_message_bytes);
            if !reader.prefetch_chunk(max_bytes) {
                self.read_time = now + READ_POLL_INTERVAL;
                return None;
            }
            let rows = reader.read_chunk(max_bytes);
            self.reader.take_if(|_| rows.is_none());
            self.unacknowledged_chunks
                .push_back(rows.map_or(ChunkContent::End, ChunkContent::Rows));
        }
        if offset == 0 {
            self.progress_time = now;
        }
        self.next_number += 1;
        let content = self.unacknowledged_chunks[offset].clone();
        if let ChunkContent::Rows(rows) = &content {
            environment.next_chunk_time = now
                + Duration::from_micros(rows.len() as u64 * 1_000_000 / bytes_per_second.max(1));
        }
        Some(SnapshotChunk {
            transfer: self.transfer,
            boot_id: environment.boot_id,
            number,
            content,
        })
    }

    fn handle_ack(&mut self, now: MonotonicTime, next_number: u64) {
        // A repeated acknowledgement shows that the follower is working, perhaps on the final flush.
        if next_number >= self.first_number {
            self.timeout_count = 0;
        }
        while self.first_number < next_number && self.unacknowledged_chunks.pop_front().is_some() {
            self.first_number += 1;
            self.progress_time = now;
        }
        self.next_number = self.next_number.max(self.first_number);
    }
}

impl Replica {
    pub(super) fn handle_snapshot_request(&mut self, sender: Address, base: Position) {
        let Some(follower) = self.leadership.followers.get_mut(&sender) else { return };
        follower.fault = None;
        // A restarted leader may know less of the commit index, and need this follower to learn more.
        self.raft.raft_log.maybe_commit(base.index, base.term);
        if self.raft.raft_log.applied >= base.index {
            let progress = self.get_progress_mut(sender);
            progress.matched = 0;
            progress.become_snapshot(u64::MAX);
        }
    }

    pub(super) fn handle_snapshot_ack(
        &mut self,
        environment: &Environment,
        sender: Address,
        transfer: TransferId,
        next_number: Option<u64>,
    ) {
        let snapshot = self.get_outgoing_snapshot(sender);
        let Some(snapshot) = snapshot.filter(|snapshot| snapshot.transfer == transfer) else {
            return;
        };
        match next_number {
            Some(next_number) => {
                snapshot.handle_ack(environment.now, next_number);
                let follower = self.leadership.followers.entry(sender);
                follower.and_modify(|follower| follower.snapshot_retry_time = None);
            }
            None => {
                self.close_outgoing_snapshot(sender);
                self.wake_follower(environment, sender);
            }
        }
    }

    /// Until the next offer, the leader keeps no rows, log entries or permit for `sender`.
    pub(super) fn handle_snapshot_refusal(
        &mut self,
        environment: &Environment,
        sender: Address,
        transfer: TransferId,
    ) {
        if let Some(follower) = self.leadership.followers.get_mut(&sender)
            && follower.snapshot.take_if(|snapshot| snapshot.transfer == transfer).is_some()
        {
            follower.snapshot_index = 0;
            follower.snapshot_retry_time = Some(environment.now + OFFER_INTERVAL);
        }
    }

    pub fn has_refused_snapshot(&self, member: Address) -> bool {
        let follower = self.leadership.followers.get(&member);
        follower.is_some_and(|follower| follower.snapshot_retry_time.is_some())
    }

    fn get_outgoing_snapshot(&mut self, follower: Address) -> Option<&mut OutgoingSnapshot> {
        self.leadership.followers.get_mut(&follower)?.snapshot.as_mut()
    }

    /// Ends any transfer to `address`. Whatever its outcome, a probe finds out what is needed next.
    pub(super) fn close_outgoing_snapshot(&mut self, address: Address) {
        self.leadership.followers.entry(address).and_modify(|follower| {
            (follower.snapshot, follower.snapshot_retry_time) = (None, None);
        });
        if self.get_progress(address).state == ProgressState::Snapshot {
            self.restart_probing(address, self.raft.raft_log.last_index());
        }
    }

    fn open_outgoing_snapshot(&mut self, environment: &Environment, address: Address) {
        let Some(follower) = self.leadership.followers.get_mut(&address) else { return };
        let index = self.raft.raft_log.applied;
        if follower.snapshot.is_some()
            || !self.has_state
            || !environment.is_live(address.node)
            || Arc::strong_count(&environment.snapshot_permit) > MAX_OUTGOING_SNAPSHOTS
        {
            return;
        }
        match follower.snapshot_retry_time {
            Some(retry_time) if environment.now < retry_time => {
                return self.schedule_step(retry_time);
            }
            Some(_) => {}
            None => {
                tracing::info!(shard = %self.shard, follower = %address.node, index, "sending a snapshot");
            }
        }
        let term = self.raft.raft_log.term(index).expect("the applied index is in the log");
        let position = Position { term, index };
        let state = StateDescriptor { position, membership: self.membership.clone() };
        let estimated_bytes = environment.state.estimate_shard_bytes(self.shard);
        self.leadership.snapshot_count += 1;
        follower.snapshot_index = index;
        follower.snapshot = Some(OutgoingSnapshot {
            transfer: TransferId { term: self.raft.term, sequence: self.leadership.snapshot_count },
            reader: Some(environment.state.open_snapshot(self.shard)),
            read_time: environment.now,
            first_number: 0,
            unacknowledged_chunks: [ChunkContent::Header { state, estimated_bytes }].into(),
            next_number: 0,
            progress_time: environment.now,
            timeout_count: 0,
            _permit: environment.snapshot_permit.clone(),
        });
    }

    /// A snapshot is urgent if the group lacks a copy, or if the log might outgrow its retention.
    fn get_snapshot_rate(&self, environment: &Environment, receiver: Address) -> u64 {
        let config = &environment.config;
        let copies = self.membership.iter_voters().filter(|&voter| {
            voter != receiver && self.get_health(environment, voter).is_available()
        });
        let log_bytes = self.get_bytes_after(self.leadership.followers[&receiver].snapshot_index);
        let max_bytes = config.max_retained_bytes.min(environment.retention_capacity_bytes);
        let is_urgent = copies.count() < self.get_target().nodes.len()
            || log_bytes > max_bytes / URGENT_RETENTION_DIVISOR;
        config.snapshot_bytes_per_second / if is_urgent { 1 } else { BACKGROUND_RATE_DIVISOR }
    }

    /// Sends at most one chunk to each follower that needs a snapshot.
    pub(super) fn advance_outgoing_snapshots(&mut self, environment: &mut Environment) {
        let followers = self.leadership.followers.keys().copied();
        let receivers: Vec<_> = followers
            .filter(|&follower| self.get_progress(follower).state == ProgressState::Snapshot)
            .filter(|&follower| !self.is_demoted(follower))
            .collect();
        for receiver in receivers {
            self.open_outgoing_snapshot(environment, receiver);
            let bytes_per_second = self.get_snapshot_rate(environment, receiver);
            let Some(snapshot) = self.get_outgoing_snapshot(receiver) else { continue };
            if snapshot.timeout_count > MAX_TIMEOUT_COUNT {
                self.close_outgoing_snapshot(receiver);
                continue;
            }
            let chunk = snapshot.poll_chunk(environment, bytes_per_second);
            if let Some(deadline) = snapshot.get_next_deadline(environment) {
                self.schedule_step(deadline);
            }
            if let Some(chunk) = chunk {
                let follower =
                    self.leadership.followers.get_mut(&receiver).expect("receiver is a follower");
                match &chunk.content {
                    ChunkContent::Header { .. } => follower.snapshot_bytes = 0,
                    ChunkContent::Rows(rows) => follower.snapshot_bytes += rows.len() as u64,
                    ChunkContent::End => {}
                }
                self.send_message(environment, receiver, Body::SnapshotChunk(chunk));
            }
        }
    }
}

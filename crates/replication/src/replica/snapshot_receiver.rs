//! Installs a snapshot in place, one chunk at a time.
//!
//! The old rows are deleted first, so an installation needs neither memory nor a second copy on
//! disk. That costs no availability: the replica lacks committed entries, so it is not electable, and
//! it still votes with its log, which is replaced only once the new rows are flushed.
//!
//! No snapshot may fill the disk. A header is accepted only if the sender's estimate fits beside the
//! node's other incoming snapshots, and each chunk only while the measured space lasts. See
//! `journal/design/snapshot-admission.md`.

use std::time::Duration;

use vatwork_types::MonotonicTime;

use super::{Replica, snapshot_sender::OFFER_INTERVAL};
use crate::{
    environment::Environment,
    membership::Address,
    message::{Body, ChunkContent, SnapshotChunk, StateDescriptor, TransferId},
    record::encode_applied_state,
    snapshot_space::SnapshotReservation,
};

const STORE_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a transfer without space waits for compactions, before its rows are deleted.
const MAX_PAUSE_DURATION: Duration = Duration::from_secs(30);
/// How long snapshots are refused after that, because the same estimate would fit again.
const DISCARD_RETRY_DELAY: Duration = Duration::from_secs(60);
/// A shortage ends this long after the last offer: another leader may have the missing entries.
const SHORTAGE_TIMEOUT: Duration = OFFER_INTERVAL.saturating_mul(5);
/// Components can grow until equal disks are at their reserves, and a voter that has missed some of
/// that growth must still catch up. So it can use this fraction of what is left of the reserve.
const VOTER_RESERVE_DIVISOR: u64 = 4;

/// Why the replica refuses snapshots.
#[derive(Clone, Copy)]
pub(super) struct SpaceShortage {
    pub required_bytes: u64,
    pub available_bytes: u64,
    /// No snapshot is accepted before this time.
    retry_time: MonotonicTime,
    expiry_time: MonotonicTime,
}

pub(super) struct IncomingSnapshot {
    sender: Address,
    transfer: TransferId,
    header: StateDescriptor,
    next_number: u64,
    /// The store has completed the writes of the chunks before this one. Only those are acknowledged,
    /// so the sender's window bounds the pending writes.
    acknowledged_number: u64,
    pub received_bytes: u64,
    /// Every row is written, and a flush is requested.
    is_complete: bool,
    estimated_bytes: u64,
    /// No chunk is written unless the disk has more free space than this.
    min_free_bytes: u64,
    reservation: SnapshotReservation,
    /// Set while the next chunk does not fit.
    discard_time: Option<MonotonicTime>,
}

impl IncomingSnapshot {
    fn advance_acknowledged_number(&mut self, pending_write_count: usize) {
        let written_number = self.next_number.saturating_sub(pending_write_count as u64);
        self.acknowledged_number = self.acknowledged_number.max(written_number);
    }
}

impl Replica {
    pub(super) fn handle_snapshot_chunk(
        &mut self,
        environment: &mut Environment,
        sender: Address,
        chunk: SnapshotChunk,
    ) {
        let transfer = chunk.transfer;
        let mut next_number = None;
        if transfer.term >= self.raft.term {
            self.follow_leader(environment, sender, transfer.term, chunk.boot_id);
            if let ChunkContent::Header { state, estimated_bytes } = &chunk.content
                && self.needs_snapshot(transfer, state)
                && !self.admit_snapshot(environment, sender, transfer, state, *estimated_bytes)
            {
                return self.send_message(environment, sender, Body::SnapshotRefusal { transfer });
            }
            next_number = self.write_snapshot_chunk(environment, chunk);
        }
        self.send_message(environment, sender, Body::SnapshotAck { transfer, next_number });
    }

    fn needs_snapshot(&self, transfer: TransferId, header: &StateDescriptor) -> bool {
        let (log, position) = (&self.raft.raft_log, header.position);
        if self.has_state {
            return position.index > log.committed
                && !log.match_term(position.index, position.term);
        }
        position.index >= log.store.get_base().index
            && self.incoming_snapshot.as_ref().is_none_or(|snapshot| snapshot.transfer < transfer)
    }

    /// The free space that a snapshot which begins now must leave.
    fn get_min_free_bytes(&self, environment: &Environment) -> u64 {
        let space = environment.disk_space;
        if !self.membership.is_voter(self.address) {
            return space.get_reserve_bytes();
        }
        let free_reserve_bytes = space.get_reserve_bytes().min(space.get_free_bytes());
        free_reserve_bytes - free_reserve_bytes / VOTER_RESERVE_DIVISOR
    }

    /// Begins the installation if the snapshot fits. A refusal keeps complete rows, which a forced
    /// recovery can use.
    fn admit_snapshot(
        &mut self,
        environment: &Environment,
        sender: Address,
        transfer: TransferId,
        header: &StateDescriptor,
        estimated_bytes: u64,
    ) -> bool {
        let now = environment.now;
        if let Some(shortage) = &mut self.space_shortage
            && now < shortage.retry_time
        {
            shortage.expiry_time = now + SHORTAGE_TIMEOUT;
            return false;
        }
        self.discard_incoming_snapshot(environment);
        let replaced_bytes = environment.state.estimate_shard_bytes(self.shard);
        let required_bytes = estimated_bytes.saturating_sub(replaced_bytes);
        let min_free_bytes = self.get_min_free_bytes(environment);
        let usable_bytes = environment.disk_space.get_free_bytes().saturating_sub(min_free_bytes);
        let reservations = &environment.snapshot_reservations;
        let reservation = match reservations.reserve_bytes(required_bytes, usable_bytes) {
            Ok(reservation) => reservation,
            Err(available_bytes) => {
                self.record_space_shortage(now, required_bytes, available_bytes, Duration::ZERO);
                return false;
            }
        };
        environment.state.clear_shard(self.shard);
        (self.has_state, self.space_shortage) = (false, None);
        self.incoming_snapshot = Some(IncomingSnapshot {
            sender,
            transfer,
            header: header.clone(),
            next_number: 1,
            acknowledged_number: 1,
            received_bytes: 0,
            is_complete: false,
            estimated_bytes,
            min_free_bytes,
            reservation,
            discard_time: None,
        });
        true
    }

    fn discard_incoming_snapshot(&mut self, environment: &Environment) {
        if self.incoming_snapshot.take().is_some() {
            environment.state.clear_shard(self.shard);
        }
    }

    fn record_space_shortage(
        &mut self,
        now: MonotonicTime,
        required_bytes: u64,
        available_bytes: u64,
        retry_delay: Duration,
    ) {
        let (retry_time, expiry_time) = (now + retry_delay, now + SHORTAGE_TIMEOUT);
        let shortage = SpaceShortage { required_bytes, available_bytes, retry_time, expiry_time };
        if self.space_shortage.replace(shortage).is_none() {
            tracing::warn!(shard = %self.shard, required_bytes, available_bytes, "no disk space for a snapshot");
        }
    }

    /// Returns the number of the chunk that is expected next, or `None` to end the transfer.
    fn write_snapshot_chunk(
        &mut self,
        environment: &Environment,
        chunk: SnapshotChunk,
    ) -> Option<u64> {
        let SnapshotChunk { transfer, number, content, .. } = chunk;
        let now = environment.now;
        let snapshot = self.incoming_snapshot.as_mut().filter(|next| next.transfer == transfer)?;
        let has_space = environment.disk_space.get_free_bytes() > snapshot.min_free_bytes;
        match content {
            // The chunk stays unacknowledged, so the leader repeats it.
            ChunkContent::Rows(_) if number == snapshot.next_number && !has_space => {
                let discard_time = *snapshot.discard_time.get_or_insert(now + MAX_PAUSE_DURATION);
                if discard_time <= now {
                    let required_bytes = snapshot.estimated_bytes;
                    self.discard_incoming_snapshot(environment);
                    self.record_space_shortage(now, required_bytes, 0, DISCARD_RETRY_DELAY);
                    return None;
                }
            }
            ChunkContent::Rows(rows) if number == snapshot.next_number => {
                environment.state.write_snapshot_chunk(self.shard, &rows);
                snapshot.received_bytes += rows.len() as u64;
                snapshot.reservation.release_bytes(rows.len() as u64);
                snapshot.discard_time = None;
                snapshot.next_number += 1;
            }
            // The end stays unacknowledged, so the leader repeats it until the flush is done.
            ChunkContent::End if number == snapshot.next_number && !snapshot.is_complete => {
                let applied =
                    encode_applied_state(snapshot.header.position, &snapshot.header.membership);
                environment.state.apply_write_sets(self.shard, &[], &applied);
                environment.state.request_flush();
                snapshot.is_complete = true;
            }
            _ => {}
        }
        snapshot.advance_acknowledged_number(environment.state.count_pending_writes(self.shard));
        Some(snapshot.acknowledged_number)
    }

    fn acknowledge_written_chunks(&mut self, environment: &mut Environment) {
        let Some(snapshot) = &mut self.incoming_snapshot else { return };
        let previous_number = snapshot.acknowledged_number;
        snapshot.advance_acknowledged_number(environment.state.count_pending_writes(self.shard));
        let IncomingSnapshot { sender, transfer, next_number, acknowledged_number, .. } = *snapshot;
        if acknowledged_number > previous_number {
            let ack = Body::SnapshotAck { transfer, next_number: Some(acknowledged_number) };
            self.send_message(environment, sender, ack);
        }
        if acknowledged_number < next_number {
            self.schedule_step(environment.now + STORE_POLL_INTERVAL);
        }
    }

    pub(super) fn advance_incoming_snapshot(&mut self, environment: &mut Environment) {
        self.space_shortage.take_if(|shortage| shortage.expiry_time <= environment.now);
        if let Some(shortage) = self.space_shortage {
            self.schedule_step(shortage.expiry_time);
        }
        self.acknowledge_written_chunks(environment);
        let Some(snapshot) = self.incoming_snapshot.take_if(|snapshot| snapshot.is_complete) else {
            return;
        };
        let index = snapshot.header.position.index;
        if !self.is_log_durable() || environment.state.get_flushed_index(self.shard) != index {
            self.incoming_snapshot = Some(snapshot);
            self.schedule_step(environment.now + STORE_POLL_INTERVAL);
            return;
        }
        tracing::info!(shard = %self.shard, index, bytes = snapshot.received_bytes, "installed a snapshot");
        let leader_id = self.raft.leader_id;
        self.adopt_state(environment, &snapshot.header);
        self.raft.leader_id = leader_id;
        self.report_membership(environment);
        let ack = Body::SnapshotAck { transfer: snapshot.transfer, next_number: None };
        self.send_message(environment, snapshot.sender, ack);
    }
}

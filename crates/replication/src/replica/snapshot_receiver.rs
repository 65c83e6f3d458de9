//! Installs a snapshot in place, one chunk at a time.
//!
//! The old rows are deleted first, so an installation needs neither memory nor a second copy on
//! disk. That costs no availability: the replica lacks committed entries, so it is not electable, and
//! it still votes with its log, which is replaced only once the new rows are flushed.

use std::time::Duration;

use super::Replica;
use crate::{
    environment::Environment,
    membership::Address,
    message::{Body, ChunkContent, SnapshotChunk, StateDescriptor, TransferId},
    record::encode_applied_state,
};

const STORE_POLL_INTERVAL: Duration = Duration::from_millis(10);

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
            next_number = self.write_snapshot_chunk(environment, sender, chunk);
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

    /// Returns the number of the chunk that is expected next, or `None` to end the transfer.
    fn write_snapshot_chunk(
        &mut self,
        environment: &Environment,
        sender: Address,
        chunk: SnapshotChunk,
    ) -> Option<u64> {
        let SnapshotChunk { transfer, number, content, .. } = chunk;
        if let ChunkContent::Header(header) = &content
            && self.needs_snapshot(transfer, header)
        {
            environment.state.clear_shard(self.shard);
            self.has_state = false;
            self.incoming_snapshot = Some(IncomingSnapshot {
                sender,
                transfer,
                header: header.clone(),
                next_number: 1,
                acknowledged_number: 1,
                received_bytes: 0,
                is_complete: false,
            });
        }
        let snapshot = self.incoming_snapshot.as_mut().filter(|next| next.transfer == transfer)?;
        match content {
            ChunkContent::Rows(rows) if number == snapshot.next_number => {
                environment.state.write_snapshot_chunk(self.shard, &rows);
                snapshot.received_bytes += rows.len() as u64;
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

//! Makes work take simulated time: on a node's thread, on its disk and on each link.
//!
//! A node has one thread for all of its replicas. A turn occupies it for the kernels' own estimate
//! of their work, within a slice or not, and for the packets, requests and writes that it handled.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use vatwork_storage::{LogEntry, LogRecord, LogSequence, LogStore, StoredReplica};
use vatwork_types::{MonotonicTime, NodeId, ShardId, state::WriteSet};

/// The system calls and encryption of one packet, at each end.
const PACKET_COST_NS: u64 = 8000;
const REQUEST_COST_NS: u64 = 2000;
/// For each row that a replica applies.
const WRITE_COST_NS: u64 = 300;
/// Each time that a byte is sent, received or applied.
const BYTES_PER_NS: u64 = 2;
const DISK_BYTES_PER_US: u64 = 1000;

/// The work of one process that has not been converted into time yet.
#[derive(Default)]
pub(super) struct WorkMeter {
    thread_ns: AtomicU64,
    log_bytes: AtomicU64,
}

impl WorkMeter {
    pub fn add_thread_time(&self, time_ns: u64) {
        self.thread_ns.fetch_add(time_ns, Relaxed);
    }

    pub fn add_packet(&self, payload: &Bytes) {
        self.add_thread_time(PACKET_COST_NS + payload.len() as u64 / BYTES_PER_NS);
    }

    pub fn add_request(&self) {
        self.add_thread_time(REQUEST_COST_NS);
    }

    pub fn add_write_set(&self, write_set: &[u8]) {
        let mut time_ns = write_set.len() as u64 / BYTES_PER_NS;
        _ = WriteSet::visit_writes(write_set, |_| time_ns += WRITE_COST_NS);
        self.add_thread_time(time_ns);
    }

    /// Leaves the fraction of a microsecond for the next turn.
    pub fn take_thread_time(&self) -> Duration {
        let time_us = self.thread_ns.load(Relaxed) / 1000;
        self.thread_ns.fetch_sub(time_us * 1000, Relaxed);
        Duration::from_micros(time_us)
    }

    /// The time to write what has been logged since the previous call.
    pub fn take_disk_time(&self) -> Duration {
        Duration::from_micros(self.log_bytes.swap(0, Relaxed) / DISK_BYTES_PER_US)
    }
}

pub(super) struct MeteredLog {
    pub inner: Arc<dyn LogStore>,
    pub meter: Arc<WorkMeter>,
}

impl LogStore for MeteredLog {
    fn submit_batch(&self, records: Vec<LogRecord>) -> LogSequence {
        for record in &records {
            if let LogRecord::Append { entries, .. } = record {
                let byte_count: usize = entries.iter().map(|entry| entry.payload.len()).sum();
                self.meter.log_bytes.fetch_add(byte_count as u64, Relaxed);
            }
        }
        self.inner.submit_batch(records)
    }

    fn get_durable_sequence(&self) -> LogSequence {
        self.inner.get_durable_sequence()
    }

    fn list_shards(&self) -> Vec<ShardId> {
        self.inner.list_shards()
    }

    fn load_replica(&self, shard: ShardId) -> Option<StoredReplica> {
        self.inner.load_replica(shard)
    }

    fn read_entries(&self, shard: ShardId, indexes: Range<u64>, max_bytes: usize) -> Vec<LogEntry> {
        self.inner.read_entries(shard, indexes, max_bytes)
    }

    fn find_entry(&self, shard: ShardId, index: u64) -> Option<LogEntry> {
        self.inner.find_entry(shard, index)
    }

    fn get_metadata(&self, key: &str) -> Option<Bytes> {
        self.inner.get_metadata(key)
    }
}

/// Each link transmits its packets in order, like a TCP connection.
pub(super) struct LinkQueues {
    megabits_per_s: u64,
    idle_times: BTreeMap<(NodeId, NodeId), MonotonicTime>,
}

impl LinkQueues {
    pub fn new(megabits_per_s: u64) -> Self {
        Self { megabits_per_s, idle_times: BTreeMap::new() }
    }

    /// Returns when the last byte leaves the sender.
    pub fn transmit_packet(
        &mut self,
        time: MonotonicTime,
        link: (NodeId, NodeId),
        payload: &Bytes,
    ) -> MonotonicTime {
        let idle_time = self.idle_times.entry(link).or_default();
        let duration = Duration::from_micros(payload.len() as u64 * 8 / self.megabits_per_s);
        *idle_time = time.max(*idle_time) + duration;
        *idle_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_packet_waits_behind_a_large_one_on_its_own_link_only() {
        let (mut queues, time) = (LinkQueues::new(100), MonotonicTime(0));
        let (link, other_link) = ((NodeId(1), NodeId(2)), (NodeId(1), NodeId(3)));
        let [large, small] = [1_000_000, 100].map(|length| Bytes::from(vec![0; length]));
        assert_eq!(queues.transmit_packet(time, link, &large), MonotonicTime(80_000));
        assert_eq!(queues.transmit_packet(time, link, &small), MonotonicTime(80_008));
        assert_eq!(queues.transmit_packet(time, other_link, &small), MonotonicTime(8));
    }
}

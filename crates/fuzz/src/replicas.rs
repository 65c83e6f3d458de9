//! A group whose messages are corrupted in transit, and a replica whose log is corrupted on disk.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use vatwork_replication::{ReplicationConfig, Replicator};
use vatwork_sim::cluster::Disk;
use vatwork_storage::{LogEntry, LogRecord, LogStore};
use vatwork_types::{MonotonicTime, NodeId, ShardId};

use crate::{
    choices::{Choices, create_scripts},
    formats::create_write_sets,
};

const SHARD: ShardId = ShardId(1);
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// The replica record, the first index and the entries.
type StoredLog = (Bytes, u32, Vec<LogEntry>);

#[derive(Default)]
struct Group {
    disks: [Disk; 3],
    replicators: Vec<Replicator>,
    boot_ids: [u64; 3],
    /// The sender, the receiver and the encoding of each message in transit.
    messages: VecDeque<(NodeId, NodeId, Vec<u8>)>,
    now: MonotonicTime,
}

impl Group {
    fn start() -> Self {
        let mut group = Self::default();
        group.replicators = (0..NODES.len()).map(|index| group.open_node(index).unwrap()).collect();
        (0..20).for_each(|_| group.run_round());
        group
    }

    /// `None` if the node finds its disk damaged.
    fn open_node(&mut self, index: usize) -> Option<Replicator> {
        let config = ReplicationConfig {
            max_log_bytes: 400,
            max_retained_bytes: 400,
            ..ReplicationConfig::default()
        };
        self.boot_ids[index] = self.boot_ids.iter().max()? + 1;
        let Disk { log, state } = &self.disks[index];
        let mut replicator =
            Replicator::new(config, NODES[index], self.boot_ids[index], log.clone(), state.clone());
        replicator.open_replica(self.now, SHARD).ok()?;
        replicator.bootstrap_group(self.now, SHARD, &BTreeSet::from(NODES), NODES[0]);
        Some(replicator)
    }

    fn restart_node(&mut self, index: usize, disk: Disk) {
        self.disks[index] = disk;
        match self.open_node(index) {
            Some(replicator) => self.replicators[index] = replicator,
            None => self.restart_node(index, Disk::default()),
        }
    }

    fn run_round(&mut self) {
        self.now = self.now + Duration::from_millis(30);
        while let Some((sender, receiver, encoded)) = self.messages.pop_front() {
            if let Some(index) = NODES.iter().position(|&node| node == receiver)
                && let Ok(message) = postcard::from_bytes(&encoded)
            {
                self.replicators[index].handle_message(self.now, sender, message);
            }
        }
        for ((replicator, disk), node) in self.replicators.iter_mut().zip(&self.disks).zip(NODES) {
            for (peer, boot_id) in
                NODES.into_iter().zip(self.boot_ids).filter(|peer| peer.0 != node)
            {
                replicator.set_peer_liveness(self.now, peer, Some(boot_id));
            }
            replicator.set_target_nodes(self.now, SHARD, 0, &NODES.into());
            let _ = replicator.propose(SHARD, create_write_sets().remove(0).into());
            replicator.run_step(self.now);
            while let Some((receiver, message)) = replicator.poll_message() {
                self.messages.push_back((node, receiver, postcard::to_stdvec(&message).unwrap()));
            }
            while replicator.poll_event().is_some() {}
            disk.log.sync_all();
            disk.state.flush_all();
        }
    }
}

fn execute_script(input: &[u8]) -> Group {
    let (mut choices, mut group) = (Choices(&input[..input.len().min(400)]), Group::start());
    while !choices.0.is_empty() {
        let index = choices.choose_index(NODES.len());
        let message_index = choices.choose_index(group.messages.len().max(1));
        match choices.choose_index(64) {
            48 => group.restart_node(index, Disk::default()),
            49 => group.restart_node(index, group.disks[index].clone_durable()),
            50..=53 => drop(group.messages.remove(message_index)),
            54.. if !group.messages.is_empty() => {
                let encoded = &mut group.messages[message_index].2;
                let offset = choices.choose_index(encoded.len());
                let replacement = match choices.choose_index(4) {
                    0 => postcard::to_stdvec(&(u64::MAX >> choices.choose_index(64))).unwrap(),
                    1 => vec![choices.choose_index(16) as u8],
                    _ => {
                        vec![encoded[offset].wrapping_add(choices.take_byte() % 8).wrapping_sub(4)]
                    }
                };
                encoded.splice(offset..=offset, replacement);
            }
            _ => group.run_round(),
        }
    }
    group
}

pub fn run_script(input: &[u8]) {
    execute_script(input);
}

pub fn open_replica(input: &[u8]) {
    let Ok((record, first_index, entries)) = postcard::from_bytes::<StoredLog>(input) else {
        return;
    };
    let (disk, shard) = (Disk::default(), SHARD);
    let append = (!entries.is_empty()).then(|| LogRecord::Append {
        shard,
        first_index: first_index.into(),
        entries,
    });
    disk.log.submit_batch(
        [LogRecord::SetReplicaRecord { shard, record }].into_iter().chain(append).collect(),
    );
    disk.log.sync_all();
    let mut group = Group::start();
    group.restart_node(0, disk);
    (0..40).for_each(|_| group.run_round());
}

pub fn capture_logs() -> Vec<Vec<u8>> {
    let capture_log = |script: Vec<u8>| {
        let log = execute_script(&script[..60]).disks[0].log.clone();
        let stored = log.load_replica(SHARD).filter(|stored| !stored.entry_indexes.is_empty())?;
        let entries = log.read_entries(SHARD, stored.entry_indexes.clone(), usize::MAX);
        postcard::to_stdvec::<StoredLog>(&(
            stored.record,
            stored.entry_indexes.start as u32,
            entries,
        ))
        .ok()
    };
    create_scripts().into_iter().filter_map(capture_log).collect()
}

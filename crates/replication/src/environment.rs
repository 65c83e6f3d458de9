//! What the groups of one replicator share: stores, time, liveness and output queues.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vatwork_storage::{LogStore, StateStore};
use vatwork_types::{DiskSpace, MonotonicTime, NodeId, ShardId};

use crate::{
    Event, Message, ReplicationConfig, SnapshotReservations,
    log_writer::LogWriter,
    membership::{Address, Serial},
    message::Body,
};

/// A difference in starvation that a single stall can cause.
const NEGLIGIBLE_STARVATION_PERCENT: u8 = 4;

pub(crate) struct Environment {
    pub config: ReplicationConfig,
    pub node: NodeId,
    pub boot_id: u64,
    pub now: MonotonicTime,
    pub log: LogWriter,
    pub state: Arc<dyn StateStore>,
    /// The boot ID of each peer that is up.
    pub live_peers: BTreeMap<NodeId, u64>,
    /// The peers that have been silent for longer than usual. Only elections treat them as down.
    pub suspected_peers: BTreeSet<NodeId>,
    /// Until its deadline, a peer would serve slowly if it were handed a leadership.
    pub ineligibility_deadlines: BTreeMap<NodeId, MonotonicTime>,
    /// The share of time that each node, this one included, has recently lost. Zeros are omitted.
    pub starvation_percents: BTreeMap<NodeId, u8>,
    /// The nodes of the primary failure domain, if the cluster has one.
    pub primary_nodes: BTreeSet<NodeId>,
    /// The share of time in which this node's machine has recently had work.
    pub machine_busy_percent: u8,
    pub messages: VecDeque<(NodeId, Message)>,
    pub events: VecDeque<Event>,
    /// Each outgoing snapshot holds a clone, so the reference count tracks their number.
    pub snapshot_permit: Arc<()>,
    /// When the rate limit next allows a snapshot chunk.
    pub next_chunk_time: MonotonicTime,
    /// Per group: the size of the retained entries that the node's disk has room for.
    pub retention_capacity_bytes: u64,
    pub disk_space: DiskSpace,
    pub snapshot_reservations: SnapshotReservations,
    random: ChaCha8Rng,
}

impl Environment {
    pub fn new(
        config: ReplicationConfig,
        node: NodeId,
        boot_id: u64,
        log: Arc<dyn LogStore>,
        state: Arc<dyn StateStore>,
    ) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(boot_id);
        random.set_stream(node.0.into());
        Self {
            retention_capacity_bytes: u64::MAX,
            disk_space: DiskSpace::default(),
            snapshot_reservations: SnapshotReservations::default(),
            config,
            node,
            boot_id,
            now: MonotonicTime::default(),
            log: LogWriter::new(log),
            state,
            live_peers: BTreeMap::new(),
            primary_nodes: BTreeSet::new(),
            suspected_peers: BTreeSet::new(),
            ineligibility_deadlines: BTreeMap::new(),
            starvation_percents: BTreeMap::new(),
            machine_busy_percent: 0,
            messages: VecDeque::new(),
            events: VecDeque::new(),
            snapshot_permit: Arc::default(),
            next_chunk_time: MonotonicTime::default(),
            random,
        }
    }

    pub fn send_message(&mut self, shard: ShardId, sender: Serial, receiver: Address, body: Body) {
        let message = Message { shard, sender, receiver: receiver.serial, body };
        self.messages.push_back((receiver.node, message));
    }

    pub fn is_live(&self, peer: NodeId) -> bool {
        self.live_peers.contains_key(&peer)
    }

    pub fn is_responsive(&self, peer: NodeId) -> bool {
        self.is_live(peer) && !self.suspected_peers.contains(&peer)
    }

    pub fn is_eligible(&self, peer: NodeId) -> bool {
        self.ineligibility_deadlines.get(&peer).is_none_or(|&deadline| deadline <= self.now)
    }

    pub fn get_starvation_percent(&self, node: NodeId) -> u8 {
        self.starvation_percents.get(&node).copied().unwrap_or(0)
    }

    pub fn is_starved(&self, peer: NodeId) -> bool {
        self.get_starvation_percent(peer).saturating_sub(self.get_starvation_percent(self.node))
            > NEGLIGIBLE_STARVATION_PERCENT
    }

    pub fn generate_nonce(&mut self) -> u64 {
        self.random.random()
    }

    pub fn generate_delay(&mut self, max_delay: Duration) -> Duration {
        self.random.random_range(Duration::ZERO..=max_delay)
    }

    pub fn get_retransmit_deadline(&self) -> MonotonicTime {
        self.now + self.config.retransmit_interval
    }
}

//! What a host is created from.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use vatwork_control::{BootstrapConfig, BootstrapError, ControlConfig};
use vatwork_kernel::KernelConfig;
use vatwork_replication::{ReplicationConfig, SnapshotReservations};
use vatwork_storage::{LogStore, MemoryDisk, StateStore};
use vatwork_types::{NodeId, ShardId, cluster_map::NodeDescriptor};

use crate::{BuildFormats, MachineProbes, OutdatedBuild, RelayPolicy};

#[derive(Clone)]
pub struct HostConfig {
    pub node: NodeId,
    pub descriptor: NodeDescriptor,
    /// Random, and different at each process start. It also seeds every random choice.
    pub boot_id: u64,
    /// A node that is not among the founders joins the cluster through them or through `seeds`.
    pub bootstrap: BootstrapConfig,
    /// Peer addresses of nodes other than the founders, for a node with an empty or older store.
    pub seeds: BTreeMap<NodeId, String>,
    /// Set if the node's store replaces a damaged or deleted one. The node then founds none of the
    /// initial groups, which would otherwise restart empty if every node lost its store.
    pub has_lost_store: bool,
    /// Whether an operator has declared the cluster new. Only the first founder needs it. The driver
    /// must withdraw it for good before it acts on a committed map.
    pub has_bootstrap_permit: bool,
    /// Set if the node's files were copied or restored. `seeds` may then lack later nodes, so no
    /// replica leads as a sole voter.
    pub is_disk_copied: bool,
    /// They skip recovery. This process's previous binary must have returned them from
    /// [`crate::Host::list_continuable_replicas`] within [`crate::MAX_CONTINUATION_GAP`].
    pub continued_replicas: BTreeSet<ShardId>,
    /// Worker 0 is part of the host. If there are others, they share the kernel shards. A real node
    /// has at least 2, so that no delivery delays the host's heartbeats.
    pub worker_count: usize,
    /// While a group has this many uncommitted entries, new work accumulates into a larger one.
    /// See `journal/design/adaptive-batching.md`.
    pub pipeline_depth: usize,
    /// Reads the CPU time of the calling thread. Constant in a simulation, where turns take none.
    pub read_thread_cpu_time: fn() -> Duration,
    pub machine_probes: MachineProbes,
    pub relay_policy: RelayPolicy,
    pub formats: BuildFormats,
    pub kernel: KernelConfig,
    pub replication: ReplicationConfig,
    pub control: ControlConfig,
    /// Shared by the clones of this configuration, and so by all workers of the node.
    pub snapshot_reservations: SnapshotReservations,
}

impl HostConfig {
    pub fn new(
        node: NodeId,
        descriptor: NodeDescriptor,
        boot_id: u64,
        bootstrap: BootstrapConfig,
    ) -> Self {
        Self {
            node,
            descriptor,
            boot_id,
            bootstrap,
            seeds: BTreeMap::new(),
            has_lost_store: false,
            has_bootstrap_permit: false,
            is_disk_copied: false,
            continued_replicas: BTreeSet::new(),
            worker_count: 1,
            pipeline_depth: 2,
            read_thread_cpu_time: || Duration::ZERO,
            machine_probes: MachineProbes::default(),
            relay_policy: RelayPolicy::UnderLoad,
            formats: BuildFormats::CURRENT,
            kernel: KernelConfig::default(),
            replication: ReplicationConfig::default(),
            control: ControlConfig::default(),
            snapshot_reservations: SnapshotReservations::default(),
        }
    }
}

#[derive(Clone)]
pub struct Stores {
    pub log: Arc<dyn LogStore>,
    pub state: Arc<dyn StateStore>,
}

impl From<MemoryDisk> for Stores {
    fn from(MemoryDisk { log, state }: MemoryDisk) -> Self {
        Self { log, state }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("invalid bootstrap configuration: {0}")]
    InvalidBootstrap(#[from] BootstrapError),
    #[error("the disk belongs to node={stored}, but this is node={configured}")]
    WrongNode { stored: NodeId, configured: NodeId },
    #[error(
        "this node ran as a cluster of its own, from files older than the real cluster's growth, \
         and the real cluster lacks what it accepted meanwhile; move `store` out of its data_dir \
         and start it again to rejoin"
    )]
    ForkedStore,
    #[error(transparent)]
    OutdatedBuild(#[from] OutdatedBuild),
    #[error("the stored cluster map is malformed: {0}")]
    MalformedMap(#[from] postcard::Error),
    #[error("cannot open the replica of shard={shard}: {source}")]
    DamagedReplica { shard: ShardId, source: vatwork_replication::OpenError },
}

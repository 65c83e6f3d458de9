//! Timeouts and limits. Safety depends on none of them.

use std::time::Duration;

const MIB: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub struct ReplicationConfig {
    /// A replica without a leader campaigns again after a random delay of one to two times this.
    pub election_jitter: Duration,
    /// How long a message from a leader proves its liveness while its node is reported down.
    pub leader_contact_timeout: Duration,
    /// A leader steps down after this long without a healthy majority.
    pub quorum_timeout: Duration,
    /// The interval between probes of a follower that makes no progress, and between queries.
    pub retransmit_interval: Duration,
    /// The least time between the appends to a voter that commits do not need. It must stay well below
    /// `retransmit_interval`. It saves 45% of the packets and 20% of the CPU time of a node with small entries.
    pub spare_append_delay: Duration,
    /// While the leader's machine is less busy, every voter gets each append at once, so that a follower's
    /// stall delays no commit. Above it, a stall triples the time of one. See `journal/design/spare-voters.md`.
    pub min_batching_busy_percent: u8,
    /// A leadership transfer is abandoned after this long.
    pub transfer_timeout: Duration,
    /// How long a leader that is being removed waits for an eligible successor, before it takes any.
    pub successor_timeout: Duration,
    /// A leader hands over once one of its log writes has been unsynced for this long.
    pub disk_stall_timeout: Duration,
    /// A leader replaces a replica that has been recovering for this long.
    pub recovery_timeout: Duration,
    /// The size after which an append or a snapshot chunk takes no further entry or row.
    pub max_message_bytes: usize,
    /// A larger write set spans several entries.
    pub max_entry_bytes: usize,
    /// Per group: the size of the uncommitted entries above which the group is congested.
    pub max_uncommitted_bytes: u64,
    /// Per group: the size of the unsynced entries above which a replica accepts no more.
    pub max_unsynced_bytes: u64,
    /// Per group: the size of the cached log tail above which synced entries are evicted.
    pub max_cache_bytes: u64,
    /// Per replicator: the size of the applied entries above which their older half is truncated.
    pub max_log_bytes: u64,
    /// Per group: the size of the entries kept for a lagging follower, to spare it a snapshot, or
    /// for a continuous backup. A follower whose node is down gets a quarter of it.
    pub max_retained_bytes: u64,
    /// Per replicator, over all outgoing snapshots.
    pub snapshot_bytes_per_second: u64,
}

impl Default for ReplicationConfig {
    fn default() -> Self {
        Self {
            election_jitter: Duration::from_millis(150),
            leader_contact_timeout: Duration::from_millis(500),
            quorum_timeout: Duration::from_millis(500),
            retransmit_interval: Duration::from_millis(100),
            spare_append_delay: Duration::from_millis(40),
            min_batching_busy_percent: 25,
            transfer_timeout: Duration::from_millis(500),
            successor_timeout: Duration::from_secs(15),
            disk_stall_timeout: Duration::from_secs(2),
            recovery_timeout: Duration::from_secs(10),
            max_message_bytes: 256 << 10,
            max_entry_bytes: 512 << 10,
            max_uncommitted_bytes: 8 * MIB,
            max_unsynced_bytes: 64 * MIB,
            max_cache_bytes: 4 * MIB,
            max_log_bytes: 64 * MIB,
            max_retained_bytes: 1024 * MIB,
            snapshot_bytes_per_second: 32 * MIB,
        }
    }
}

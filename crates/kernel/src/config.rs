//! The settings of one kernel. No limit among them affects a guarantee.

use std::{sync::Arc, time::Duration};

use vatwork_types::engine::ExecutionLimits;

use crate::{CacheUsage, references::bodies::BodySharing};

#[derive(Clone, Debug)]
pub struct KernelConfig {
    pub execution_limits: ExecutionLimits,
    /// The epochs of a shard without any state start after this number.
    pub epoch_origin: u32,
    /// A monotonic clock in nanoseconds that bounds each slice, so that cold reads and a slow
    /// processor shorten it. `None` uses estimated costs, which keeps the kernel deterministic.
    pub slice_clock: Option<fn() -> u64>,
    /// Bounds the guest code that an upgrade runs. A constant leaves only the limits that are counts.
    pub read_thread_cpu_time: fn() -> Duration,
    /// How often an operator has recovered the shard from one replica.
    pub forced_recovery_count: u64,
    /// Most inbox events in one slice. Test drivers set 1 to step through deliveries.
    pub max_slice_event_count: usize,
    /// Most deliveries that stay in progress across slices. A further one restarts later.
    pub max_yielded_execution_count: usize,
    /// Approximate bound of each table's cache.
    pub table_cache_bytes: usize,
    /// Approximate bound of all caches of the kernels that share `cache_usage`, as clones of one
    /// configuration do.
    pub node_cache_bytes: usize,
    pub cache_usage: Arc<CacheUsage>,
    /// Deliveries and ingress pause while more than this waits for replication.
    pub max_unapplied_bytes: usize,
    /// A delivery traps if it would grow its component's state and queued rows past this.
    pub storage_quota_bytes: u64,
    /// Most live descendants of a root in this shard. See `docs/limits.md`.
    pub max_descendant_count: u64,
    /// How long the reason, logs and history of a terminated component are kept.
    pub exit_retention: Duration,
    /// Beyond this many exit records, a shard collects the oldest before their retention ends.
    pub max_exit_record_count: u64,
    /// How long the shard keeps the events of streams, and how many bytes of them.
    pub stream_retention: Duration,
    pub stream_retention_bytes: u64,
    /// A watch with a large outcome fails while its session's large results exceed this.
    pub session_quota_bytes: u64,
    /// A client's commands are refused while its sessions in the shard store more than this, or
    /// than the disks allow.
    pub client_quota_bytes: u64,
    /// Most sessions of one client in the shard.
    pub max_client_session_count: u64,
    pub max_idle_timeout_s: u32,
    pub body_sharing: BodySharing,

    /// How long writes that no output depends on wait for a commit to share.
    pub lazy_commit_delay: Duration,
    /// Acknowledgements and decrements wait for a frame to share, for up to twice this long.
    pub lazy_frame_delay: Duration,
    /// When unacknowledged channel data is sent again. Must exceed twice `lazy_frame_delay`.
    pub retransmit_timeout: Duration,
    /// What one sender can have queued for one target. A channel's windows are parts of it.
    pub flow_credit_bytes: u64,

    /// Most messages that a client can pipeline on one promise.
    pub max_promise_queue_length: u64,
    /// A client's call is refused once the queues that it would join hold this much in sum.
    pub queue_budget_bytes: u64,

    /// Longest delay of a repeatedly retried call's rejection. Zero disables back-off.
    pub max_rejection_backoff: Duration,
    /// This many resolvers of an ended incarnation, or elements of a component that moves, are removed
    /// by one range deletion. Many range tombstones would slow the state store's reads.
    pub min_range_deletion_row_count: u64,
    /// The most rows that a sweep handles at once, and its pause after them. Test drivers change
    /// these to observe a sweep in progress.
    pub sweep_step_row_count: usize,
    pub sweep_step_delay: Duration,
}

impl Default for KernelConfig {
    fn default() -> Self {
        Self {
            execution_limits: ExecutionLimits::default(),
            epoch_origin: 0,
            slice_clock: None,
            read_thread_cpu_time: || Duration::ZERO,
            forced_recovery_count: 0,
            max_slice_event_count: usize::MAX,
            max_yielded_execution_count: 8,
            table_cache_bytes: 4 << 20,
            node_cache_bytes: 32 << 20,
            cache_usage: Arc::default(),
            max_unapplied_bytes: 32 << 20,
            storage_quota_bytes: 16 << 30,
            max_descendant_count: 65_536,
            exit_retention: Duration::from_secs(3600),
            max_exit_record_count: 10_000,
            stream_retention: Duration::from_secs(7 * 24 * 3600),
            stream_retention_bytes: 1 << 30,
            session_quota_bytes: 256 << 20,
            client_quota_bytes: u64::MAX,
            max_client_session_count: 65_536,
            max_idle_timeout_s: 90 * 24 * 60 * 60,
            body_sharing: BodySharing::default(),
            lazy_commit_delay: Duration::from_millis(50),
            lazy_frame_delay: Duration::from_millis(100),
            retransmit_timeout: Duration::from_millis(400),
            flow_credit_bytes: 1 << 20,
            max_promise_queue_length: 16_384,
            queue_budget_bytes: 24 << 20,
            max_rejection_backoff: Duration::from_secs(1),
            min_range_deletion_row_count: 4096,
            sweep_step_row_count: 128,
            sweep_step_delay: Duration::ZERO,
        }
    }
}

//! Derives the cluster, its limits and the mix of faults and operations from a seed.
//!
//! Each run omits about half of the faults and a quarter of the operations. A run that has all of
//! them rarely repeats any one often enough to reach the states that only it leads to.

use std::time::Duration;

use rand::{Rng, distr::weighted::WeightedIndex};
use vatwork_host::{ControlConfig, HostConfig, RelayPolicy};
use vatwork_kernel::KernelConfig;
use vatwork_replication::ReplicationConfig;
use vatwork_types::{NodeId, module_chunks::CHUNK_BYTES};

use crate::{
    cluster::{Delay, Timing, read_machine_times, read_slice_clock},
    faults::Fault,
    program::ProgramConfig,
    workload::OPERATION_COUNT,
};

/// Longer than any run.
pub const LONG_IDLE_TIMEOUT_S: u32 = 3600;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub node_count: u32,
    pub shard_count: u32,
    pub replica_count: u32,
    pub timing: Timing,
    pub max_worker_count: u64,
    pub compile_poll_count: u32,
    pub pipeline_depth: usize,
    /// Otherwise every node keeps `pipeline_depth`, and always batches the appends of spare voters.
    pub has_varying_load: bool,
    pub kernel: KernelConfig,
    pub replication: ReplicationConfig,
    pub control: ControlConfig,

    pub step_count: u32,
    pub step_interval: Delay,
    /// For each step.
    pub fault_probability: f64,
    pub fault_duration: Delay,
    pub fault_weights: [u32; Fault::ALL.len()],
    /// Whether faults begin before the groups have formed.
    pub has_early_faults: bool,
    /// Whether groups lose their majorities once the other faults are repaired. That stops the
    /// model, so such a run has a teardown of its own, in addition to those that the model checks.
    pub has_data_loss: bool,
    /// Whether the run ends with the leak check.
    pub has_teardown: bool,
    /// When a backup begins. The run then continues from it, on a second cluster.
    pub backup_step: Option<u32>,
    /// Unlike the operator's token, it is rate-limited.
    pub uses_backup_token: bool,
    pub rollout_step: Option<u32>,
    /// For each operation, that a move precedes it. 0 unless the run [has moves](Self::add_moves).
    pub move_probability: f64,
    /// Until the faults stop.
    pub has_automatic_placement: bool,

    pub session_count: usize,
    /// Also the retention of idempotency keys. A run with a backup has the long one, because a
    /// command that expires in the batch that admits it leaves no trace in the committed history.
    pub idle_timeout_s: u32,
    pub max_component_count: usize,
    pub operation_weights: [u32; OPERATION_COUNT],
    /// A run either terminates components or redelivers dead letters. With both, the model could
    /// not tell a terminated component's late message from its redelivery.
    pub has_terminations: bool,
    pub program: ProgramConfig,
}

/// Returns `None` if every weight is 0.
pub fn choose_weighted<T: Copy>(items: &[T], weights: &[u32], random: &mut impl Rng) -> Option<T> {
    Some(items[random.sample(WeightedIndex::new(weights).ok()?)])
}

fn choose_value<T: Copy, const N: usize>(random: &mut impl Rng, values: [T; N]) -> T {
    values[random.random_range(0..N)]
}

fn choose_duration<const N: usize>(random: &mut impl Rng, values_ms: [u64; N]) -> Duration {
    Duration::from_millis(choose_value(random, values_ms))
}

impl Scenario {
    pub fn generate(random: &mut impl Rng) -> Self {
        let replica_count = choose_value(random, [3, 3, 3, 5]);
        let step_count = choose_value(random, [30, 30, 50, 50, 80, 160]);
        let [backup_step, rollout_step] = [0.25, 0.3].map(|probability| {
            random.random_bool(probability).then(|| random.random_range(0..step_count))
        });
        let has_terminations = random.random_bool(0.7);
        // The model expects a redelivered dead letter that only the quota trapped in its old order.
        let has_quota = has_terminations && random.random_bool(0.25);
        let has_expiry = backup_step.is_none() && random.random_bool(0.3);
        let has_teardown = random.random();
        Self {
            node_count: replica_count + choose_value(random, [0, 0, 1, 2, 3]),
            shard_count: choose_value(random, [1, 2, 3, 3, 4]),
            replica_count,
            timing: generate_timing(random),
            max_worker_count: choose_value(random, [1, 1, 3]),
            compile_poll_count: choose_value(random, [0, 3, 50]),
            pipeline_depth: choose_value(random, [1, 2, 8]),
            has_varying_load: false,
            kernel: generate_kernel_config(random),
            replication: generate_replication_config(random),
            control: ControlConfig {
                replacement_timeout: choose_duration(random, [100, 2000, 20_000]),
                max_concurrent_moves: choose_value(random, [1, 8]),
                ..ControlConfig::default()
            },
            step_count,
            step_interval: Delay::new(
                Duration::from_micros(200),
                choose_duration(random, [30, 300, 1000, 2000]),
            ),
            fault_probability: choose_value(random, [0.03, 0.1, 0.3]),
            fault_duration: Delay::new(
                Duration::from_millis(20),
                choose_duration(random, [300, 3000, 15_000]),
            ),
            fault_weights: std::array::from_fn(|_| choose_value(random, [0, 0, 1, 4])),
            has_early_faults: random.random_bool(0.1),
            has_teardown,
            backup_step,
            uses_backup_token: false,
            rollout_step,
            move_probability: 0.0,
            has_automatic_placement: false,
            session_count: random.random_range(1..=3),
            idle_timeout_s: if has_expiry {
                choose_value(random, [1, 1, 3])
            } else {
                LONG_IDLE_TIMEOUT_S
            },
            max_component_count: random.random_range(2..=7),
            operation_weights: std::array::from_fn(|_| choose_value(random, [0, 1, 2, 4])),
            has_terminations,
            program: ProgramConfig {
                action_weights: std::array::from_fn(|_| choose_value(random, [0, 1, 2, 4])),
                failure_probability: choose_value(random, [0.02, 0.1, 0.25]),
                max_padding_bytes: choose_value(random, [0, 0, 0, 1000, 20_000, 100_000]),
                last_module_bytes: choose_value(random, [0, 0, 0, 0, CHUNK_BYTES, CHUNK_BYTES + 1]),
                storage_quota_bytes: has_quota.then(|| choose_value(random, [3000, 8000, 30_000])),
            },
            has_data_loss: !has_teardown
                && backup_step.is_none()
                && !has_expiry
                && random.random_bool(0.6),
        }
    }

    pub fn add_moves(&mut self, random: &mut impl Rng, are_mostly_automatic: bool) {
        self.shard_count = self.shard_count.max(2);
        self.move_probability = choose_value(random, [0.1, 0.3, 0.8]);
        self.has_automatic_placement = random.random_bool(0.25) || are_mostly_automatic;
        if self.has_automatic_placement {
            // A component stays in its shard for at least 10 s.
            self.step_interval = Delay::new(Duration::from_millis(100), Duration::from_secs(1));
        }
        // A requested move and a failover each discard a component's samples.
        if are_mostly_automatic {
            self.move_probability /= 10.0;
            self.step_count = self.step_count.max(120);
            self.fault_probability = self.fault_probability.min(0.1);
        }
    }

    pub fn has_moves(&self) -> bool {
        self.move_probability > 0.0
    }

    /// Another cluster with other faults, for the same programs.
    pub fn generate_restore_target(&self, random: &mut impl Rng) -> Self {
        Self {
            has_terminations: self.has_terminations,
            program: self.program.clone(),
            has_early_faults: random.random(),
            move_probability: self.move_probability,
            ..Self::generate(random)
        }
    }

    pub fn has_expiry(&self) -> bool {
        self.idle_timeout_s < LONG_IDLE_TIMEOUT_S
    }

    /// The number of workers can differ at each start of a node.
    pub fn configure_host(&self, config: &mut HostConfig) {
        config.worker_count = (1 + config.boot_id % self.max_worker_count) as usize;
        config.pipeline_depth = self.pipeline_depth;
        // Packets so costly that a few frames make the node batch them.
        if (config.boot_id >> 32).is_multiple_of(3) {
            config.machine_probes.read_packet_cost = || Duration::from_millis(2);
        }
        // No simulated cluster has enough peers to form a relay tree under load.
        if (config.boot_id >> 48).is_multiple_of(6) {
            config.relay_policy = RelayPolicy::Always;
        }
        config.kernel = KernelConfig {
            node_cache_bytes: 4 * self.kernel.table_cache_bytes,
            cache_usage: Default::default(),
            ..self.kernel.clone()
        };
        if let Some(quota_bytes) = self.program.storage_quota_bytes {
            config.kernel.storage_quota_bytes = quota_bytes;
        }
        config.replication = self.replication.clone();
        if self.has_varying_load {
            config.machine_probes.read_machine_times = read_machine_times;
            config.replication.min_batching_busy_percent =
                ReplicationConfig::default().min_batching_busy_percent;
        }
        // A data loss leaves one voter of a group. Four nodes would include all those of some shard.
        config.control =
            ControlConfig { has_extra_voters: !self.has_data_loss, ..self.control.clone() };
        if !config.bootstrap.nodes.contains_key(&config.node) {
            let older_nodes = (1..config.node.0).map(NodeId);
            config.seeds = older_nodes.map(|peer| (peer, format!("peer-{peer}"))).collect();
        }
    }
}

fn generate_timing(random: &mut impl Rng) -> Timing {
    Timing {
        link: Delay::from_micros(100, choose_value(random, [200, 2000, 30_000])),
        slow_link: choose_duration(random, [0, 0, 60]),
        log_sync: Delay::from_micros(100, choose_value(random, [200, 5000, 50_000])),
        state_flush: Delay::from_micros(1000, choose_value(random, [2000, 500_000])),
        turn: Delay::from_micros(0, choose_value(random, [0, 3000])),
        worker_wakeup: Delay::from_micros(0, choose_value(random, [0, 20_000])),
        max_clock_drift_percent: choose_value(random, [0, 30]),
    }
}

fn generate_kernel_config(random: &mut impl Rng) -> KernelConfig {
    let defaults = KernelConfig::default();
    let sweep_step_delay = choose_duration(random, [2, 0]);
    let mut body_sharing = defaults.body_sharing;
    if random.random() {
        (body_sharing.min_body_bytes, body_sharing.chunk_bytes) =
            choose_value(random, [(1, 512), (32, 4096)]);
        body_sharing.max_unspilled_bytes = choose_value(random, [0, 500, 100_000]);
    }
    KernelConfig {
        body_sharing,
        slice_clock: random.random::<bool>().then_some(read_slice_clock),
        max_slice_event_count: choose_value(random, [1, 4, usize::MAX, usize::MAX]),
        max_yielded_execution_count: choose_value(random, [1, 8]),
        table_cache_bytes: choose_value(random, [0, 4096, defaults.table_cache_bytes]),
        max_unapplied_bytes: choose_value(random, [2048, 1 << 20, 1 << 20]),
        lazy_commit_delay: choose_duration(random, [0, 50, 50]),
        lazy_frame_delay: choose_duration(random, [5, 100, 100]),
        max_promise_queue_length: choose_value(random, [8, 1000, 1000]),
        queue_budget_bytes: choose_value(random, [4 << 10, 16 << 10, 1 << 20]),
        sweep_step_row_count: choose_value(random, [1, defaults.sweep_step_row_count]),
        flow_credit_bytes: choose_value(random, [1000, 4000, defaults.flow_credit_bytes]),
        min_range_deletion_row_count: 2,
        sweep_step_delay,
        ..defaults
    }
}

fn generate_replication_config(random: &mut impl Rng) -> ReplicationConfig {
    let defaults = ReplicationConfig::default();
    let mut config = ReplicationConfig {
        election_jitter: choose_duration(random, [40, 150]),
        spare_append_delay: choose_duration(random, [0, 40, 15]),
        min_batching_busy_percent: 0,
        recovery_timeout: choose_duration(random, [500, 10_000]),
        disk_stall_timeout: choose_duration(random, [200, 2000]),
        max_message_bytes: choose_value(random, [512, 8192, defaults.max_message_bytes]),
        max_uncommitted_bytes: choose_value(random, [2048, 1 << 20, 1 << 20]),
        max_unsynced_bytes: choose_value(random, [4096, 1 << 20, 1 << 20]),
        max_cache_bytes: choose_value(random, [0, defaults.max_cache_bytes]),
        max_log_bytes: choose_value(random, [1024, 32_768, defaults.max_log_bytes]),
        max_retained_bytes: choose_value(random, [4096, defaults.max_retained_bytes]),
        snapshot_bytes_per_second: choose_value(random, [200_000, 32 << 20]),
        ..defaults
    };
    // With the smallest messages, most write sets span entries.
    config.max_entry_bytes = config.max_entry_bytes.min(config.max_message_bytes / 2);
    config
}

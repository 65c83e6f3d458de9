//! Opens the store and starts the host and its worker threads on it.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use vatwork_engine::{CodeCache, CompileMode, ModuleCache};
use vatwork_host::{BuildFormats, HostConfig, MachineProbes, StartError};
use vatwork_replication::OpenError;
use vatwork_storage::rocks::StateOptions;

use crate::{
    ClusterFile, NodeConfig, SeedList,
    clock::{read_event_loop_cpu_time, read_machine_times, read_slice_clock, read_thread_cpu_time},
    markers::Markers,
    peer::read_packet_cost,
    store::{Store, StorePart, check_old_modules},
    switch::continuation::list_continued_replicas,
    threads::{
        event::Event,
        movable_host::MovableHost,
        worker::{WorkerContext, WorkerThread, read_worker_cpu_time, read_worker_times},
    },
};

pub(crate) fn start_host(
    config: &NodeConfig,
    cluster: &ClusterFile,
    (learned_seeds, markers): (&SeedList, &Markers),
    formats: BuildFormats,
    code_cache: Arc<CodeCache>,
    context: &WorkerContext,
) -> Result<(MovableHost, Vec<WorkerThread>, Store)> {
    let modules = ModuleCache::new(CompileMode::Background).with_code_cache(code_cache);
    if !config.suspend_old_modules {
        check_old_modules(&config.data_dir, get_state_options(config))?;
    }
    // Each repetition has removed one part of the store.
    let (host, host_config, store) = loop {
        let store = Store::open(
            &config.data_dir,
            cluster.cluster_id,
            config.get_node(),
            get_state_options(config),
        )?;
        let seeds = learned_seeds.0.clone().into_iter().chain(config.seeds.0.clone()).collect();
        let host_config = HostConfig {
            formats,
            seeds,
            has_bootstrap_permit: markers.has_bootstrap_permit,
            is_disk_copied: markers.is_disk_copied,
            continued_replicas: list_continued_replicas(),
            ..build_host_config(config, cluster, &store)
        };
        let events = context.events.clone();
        let stores = store.create_handles(move || events.send(Event::Wakeup));
        let loop_config =
            HostConfig { read_thread_cpu_time: read_event_loop_cpu_time, ..host_config.clone() };
        match MovableHost::new(loop_config, stores, modules.clone(), context.clock.read_time()) {
            Ok(host) => break (host, host_config, store),
            Err(StartError::OutdatedBuild(error)) => return Err(error.into()),
            Err(error) => {
                let Some(part) = find_unusable_part(&error) else { return Err(error.into()) };
                tracing::error!(%error, "discarding an unusable part of the store");
                store.build_repaired_copy(Some(part))?;
            }
        }
    };
    let start_worker = |index| {
        WorkerThread::start(index, host_config.clone(), &store, modules.clone(), context.clone())
    };
    let workers = (1..host_config.worker_count).map(start_worker).collect::<Result<_, _>>()?;
    Ok((host, workers, store))
}

/// Files with valid checksums can still be unusable, as when only some of them were restored.
fn find_unusable_part(error: &StartError) -> Option<StorePart> {
    match *error {
        StartError::DamagedReplica { source: OpenError::UnsupportedVersion { .. }, .. } => None,
        StartError::DamagedReplica { shard, .. } => Some(StorePart::Replica(shard)),
        StartError::MalformedMap(_) => Some(StorePart::Metadata),
        _ => None,
    }
}

fn get_state_options(config: &NodeConfig) -> StateOptions {
    StateOptions {
        cache_bytes: usize::from(config.state_cache_mib.get()) << 20,
        memtable_bytes: usize::from(config.state_memtable_mib.get()) << 20,
    }
}

fn build_host_config(config: &NodeConfig, cluster: &ClusterFile, store: &Store) -> HostConfig {
    let descriptor = config.to_member().to_descriptor();
    let mut host_config = HostConfig::new(
        config.get_node(),
        descriptor,
        rand::random(),
        cluster.to_bootstrap_config(),
    );
    // The host's own worker runs only the control group.
    host_config.worker_count = 1 + usize::from(config.worker_count.get());
    host_config.read_thread_cpu_time = read_thread_cpu_time;
    host_config.machine_probes = MachineProbes {
        read_packet_cost,
        read_machine_times,
        read_worker_cpu_time,
        read_worker_times,
    };
    host_config.kernel.slice_clock = Some(read_slice_clock);
    host_config.kernel.node_cache_bytes = usize::from(config.row_cache_mib.get()) << 20;
    host_config.kernel.exit_retention =
        std::time::Duration::from_secs(config.exit_retention_s.into());
    host_config.kernel.stream_retention =
        std::time::Duration::from_secs(config.stream_retention_s.get().into());
    host_config.kernel.stream_retention_bytes = u64::from(config.stream_retention_mib.get()) << 20;
    host_config.kernel.max_descendant_count = config.max_descendant_count.get().into();
    host_config.kernel.storage_quota_bytes = u64::from(config.storage_quota_mib.get()) << 20;
    host_config.kernel.client_quota_bytes = u64::from(config.client_quota_mib.get()) << 20;
    let replication = &mut host_config.replication;
    replication.max_log_bytes = u64::from(config.log_truncation_mib.get()) << 20;
    replication.max_retained_bytes = u64::from(config.log_retention_mib.get()) << 20;
    replication.spare_append_delay = Duration::from_millis(config.spare_append_delay_ms.into());
    replication.snapshot_bytes_per_second = u64::from(config.snapshot_mib_per_s.get()) << 20;
    host_config.has_lost_store = store.replaces_lost_store();
    host_config.control.has_extra_voters = config.extra_control_voters;
    host_config.control.replacement_timeout =
        Duration::from_secs(config.replacement_timeout_s.get().into());
    host_config
}

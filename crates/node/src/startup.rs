//! Assembles a node from its configuration and runs it.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use socket2::SockRef;
use tokio::{net::TcpListener, sync::oneshot};
use vatwork_gateway::Gateway;
use vatwork_host::BuildFormats;
use vatwork_types::status::{Installation, StagedBinary};

use crate::{
    Address, ClusterFile, Handshake, NodeConfig,
    clock::{Clock, read_event_loop_cpu_time},
    code_exchange::{CodeClient, CodeServer},
    host_setup::start_host,
    idle_memory::IdleDetector,
    learned_seeds::LearnedSeeds,
    markers::Markers,
    monitoring::{
        endpoints::build_monitoring_routes,
        logging::{flush_log, install_logger},
        slow_steps::SlowStepLog,
    },
    peer::{Authenticator, PeerLinks},
    process::{DirectoryLock, compute_connection_limits, raise_file_limit},
    restart::{exit_with_supervisor, restart_on_damage, restart_process},
    signals::{is_shutdown_requested, watch_signals},
    store::Scrubber,
    switch::{
        StagingMonitor, continuation::Continuation, delete_superseded_binaries,
        execute_later_binary, is_running_switched_binary, switch_outdated_build,
    },
    threads::{
        disk_monitor::start_disk_monitor,
        event::{Event, EventSender, create_event_queue},
        event_loop::EventLoop,
        gateway::GatewayThread,
        shared_loop::{LoopDriver, SharedLoop},
        sync_interval::SyncIntervalMeter,
        worker::WorkerContext,
    },
    tls::{TlsConfigs, load_recovery_token},
};

/// Blocking threads only resolve host names.
const MAX_BLOCKING_THREAD_COUNT: usize = 16;
/// Holds the clients that reconnect together. Linux caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 16_384;

/// Runs a node on the calling thread until SIGTERM or SIGINT. Call it at most once per process.
/// With `is_supervised`, the node exits if standard input ends before its first byte.
pub fn run_node(config: &NodeConfig, formats: BuildFormats, is_supervised: bool) -> Result<()> {
    execute_later_binary(&config.data_dir, formats.newest_version, None)?;
    if is_supervised {
        exit_with_supervisor();
    }
    let cluster = ClusterFile::load(&config.cluster_file)?;
    let tls = TlsConfigs::load(config)?;
    install_logger(config.log_level, config.log_format);
    let mut continuation = None;
    let result = run_until_stopped(config, &cluster, tls, formats, &mut continuation)
        .or_else(|error| switch_outdated_build(&config.data_dir, error, continuation.as_ref()));
    flush_log();
    result
}

fn run_until_stopped(
    config: &NodeConfig,
    cluster: &ClusterFile,
    tls: TlsConfigs,
    formats: BuildFormats,
    continuation: &mut Option<Continuation>,
) -> Result<()> {
    raise_file_limit();
    restart_on_damage();
    let _lock = DirectoryLock::acquire(&config.data_dir)?;
    delete_superseded_binaries(&config.data_dir, formats.newest_version);
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .enable_all()
        .build()?;
    let (event_loop, shared_loop, gateway_threads) =
        match runtime.block_on(start_node(config, cluster, tls, formats)) {
            Ok(started) => started,
            Err(error) => {
                runtime.shutdown_background();
                return Err(error);
            }
        };
    let LoopDriver { runtime, mut event_loop } =
        *shared_loop.run_on_main_thread(Box::new(LoopDriver { runtime, event_loop }));
    let shards = event_loop.host.list_continuable_replicas(event_loop.clock.read_time());
    *continuation = Some(Continuation::new(shards));
    let result = runtime.block_on(event_loop.close_connections());
    // The sockets close first, so that peers and clients do not wait while the store is flushed.
    drop(gateway_threads);
    runtime.shutdown_background();
    result?;
    let has_repair_started = event_loop.host.has_repair_started();
    // The running store still has what its files may lack, so this is the time to copy it.
    if has_repair_started || event_loop.host.needs_lossless_repair() {
        event_loop.into_store().build_repaired_copy(None)?;
    } else {
        drop(event_loop);
    }
    if has_repair_started {
        restart_process();
        ensure!(
            is_shutdown_requested(),
            "the store is repaired, but the node could not restart itself"
        );
    }
    tracing::info!("node stopped");
    Ok(())
}

/// Starts every other thread and the tasks of the sockets.
async fn start_node(
    config: &NodeConfig,
    cluster: &ClusterFile,
    tls: TlsConfigs,
    formats: BuildFormats,
) -> Result<(EventLoop, Arc<SharedLoop>, Vec<GatewayThread>)> {
    vatwork_engine::check_address_space(config.worker_count.get().into())?;
    let node = config.get_node();
    let (sender, events) = create_event_queue();
    let stop_signal = watch_signals()?;
    start_disk_monitor(config.data_dir.clone(), sender.clone()).with_context(|| {
        format!("cannot measure the free space of data_dir={:?}", config.data_dir)
    })?;
    let clock = Clock::start();
    let identity = Handshake {
        cluster_id: cluster.cluster_id,
        sender: node,
        newest_version: formats.newest_version,
    };
    let authenticator = Arc::new(Authenticator::new(identity, &tls));
    let code_client = Arc::new(CodeClient::new(authenticator.clone()));
    let code_cache = Arc::new(config.create_code_cache(code_client.clone()));
    let code_server = CodeServer::new(code_cache.clone(), code_client.clone());
    let learned_seeds = LearnedSeeds::load(config, cluster)?;
    let markers = Markers::load(&config.data_dir)?;
    let context = WorkerContext {
        clock,
        slow_step_threshold: config.get_slow_step_threshold(),
        events: sender.clone(),
        shared_loop: Arc::new(SharedLoop::new(sender.clone())),
    };
    let (host, workers, store) = start_host(
        config,
        cluster,
        (learned_seeds.get_seeds(), &markers),
        formats,
        code_cache.clone(),
        &context,
    )?;
    let (scrub_rate, events_sender) =
        (u64::from(config.scrub_mib_per_s.get()) << 20, sender.clone());
    let set_repair = Box::new(move |shards| events_sender.send(Event::StoreDamage(shards)));
    let staging_monitor = StagingMonitor::start(
        &config.data_dir,
        store.create_module_reader(),
        code_cache.clone(),
        sender.clone(),
    )?;
    let scrubber = Scrubber::start(&store, code_cache, scrub_rate, set_repair)?;

    // Until the node can answer, a refused connection makes peers and clients use other nodes.
    let peer_listener = bind_listener("peer_listen_address", &config.peer_listen_address).await?;
    let client_listener =
        bind_listener("client_listen_address", &config.client_listen_address).await?;
    let links = PeerLinks::start(authenticator, code_server, peer_listener, sender.clone());
    let ca_certificate = vatwork_api::read_text_file(&config.ca_certificate_file)?;
    let gateway = Gateway::new(node, Arc::new(sender.clone()), ca_certificate.clone());
    gateway.add_recovery_token(&load_recovery_token(config)?);
    let installation = Installation {
        version: env!("CARGO_PKG_VERSION").to_owned(),
        certificate_expiry_unix_s: tls.expiry.as_secs(),
        staged_binary: is_running_switched_binary(&config.data_dir)
            .then_some(StagedBinary::Running),
    };
    let gateway_threads: Vec<_> =
        (0..config.gateway_thread_count).map(GatewayThread::start).collect::<Result<_, _>>()?;
    let runtimes: Vec<_> = gateway_threads.iter().map(|thread| thread.runtime.clone()).collect();
    let event_loop = EventLoop {
        host,
        workers,
        scrubber,
        _staging_monitor: staging_monitor,
        store,
        links,
        code_client,
        gateway: gateway.clone(),
        gateway_runtimes: runtimes.clone(),
        events,
        slow_steps: SlowStepLog::new(context.slow_step_threshold, read_event_loop_cpu_time),
        sync_interval: SyncIntervalMeter::new(config.core_count),
        idle_detector: IdleDetector::default(),
        clock,
        installation,
        learned_seeds,
        markers,
        progress: Default::default(),
    };
    let dashboard =
        vatwork_dashboard::build_routes(config.client_address.to_string(), ca_certificate);
    let routes = build_monitoring_routes(sender.clone()).merge(dashboard);
    let (server, limits, events) = (gateway.clone(), compute_connection_limits(), sender.clone());
    tokio::spawn(async move {
        let result = server.serve(client_listener, tls.inbound_client, routes, runtimes, limits);
        if let Err(error) = result.await.context("the client listener failed") {
            events.send(Event::Failed(error));
        }
    });
    tokio::spawn(stop_on_signal(stop_signal, gateway.clone(), sender));
    let NodeConfig { peer_address, client_address, worker_count, .. } = config;
    tracing::info!(%node, cluster_id = %cluster.cluster_id, %peer_address, %client_address, worker_count, "node started");
    Ok((event_loop, context.shared_loop, gateway_threads))
}

async fn stop_on_signal(stop_signal: oneshot::Receiver<()>, gateway: Gateway, events: EventSender) {
    if stop_signal.await.is_ok() {
        gateway.drain_requests().await;
        events.send(Event::ShutdownRequested);
    }
}

async fn bind_listener(key: &str, address: &Address) -> Result<TcpListener> {
    let describe_failure = || format!("cannot bind {key}={address}");
    let listener = TcpListener::bind(address.as_str()).await.with_context(describe_failure)?;
    SockRef::from(&listener).listen(LISTEN_BACKLOG).with_context(describe_failure)?;
    Ok(listener)
}

#[cfg(test)]
mod tests {
    use std::{net::TcpStream, time::Duration};

    use super::*;

    #[tokio::test]
    async fn connections_are_queued_while_the_listener_accepts_none() {
        let port = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let address = format!("127.0.0.1:{port}").parse().unwrap();
        let listener = bind_listener("client_listen_address", &address).await.unwrap();
        for _ in 0..500 {
            // A dropped SYN would be retransmitted in vain.
            let timeout = Duration::from_secs(20);
            TcpStream::connect_timeout(&listener.local_addr().unwrap(), timeout).unwrap();
        }
    }
}

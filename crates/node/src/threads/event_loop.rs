//! Drives the host on the thread that also runs the peers' sockets.
//!
//! Each iteration gives the host all inputs that are ready, runs one turn, and queues the outputs.
//! Batches therefore grow with load, and nothing waits for a batching timer.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::{sync::mpsc::UnboundedReceiver, task::yield_now, time};
use vatwork_allocator::flush_thread_cache;
use vatwork_gateway::Gateway;
use vatwork_host::{Host, OutdatedBuild, Outputs};
use vatwork_types::{
    Now,
    status::{Installation, NodeStatus},
};

use crate::{
    clock::Clock,
    code_exchange::CodeClient,
    idle_memory::IdleDetector,
    learned_seeds::LearnedSeeds,
    markers::Markers,
    monitoring::{
        process_status::collect_process_status,
        slow_steps::{SlowStepLog, StepTimes},
    },
    peer::{LinkEvent, PeerLinks},
    store::{Scrubber, Store},
    threads::{
        event::{Event, QueuedEvent},
        gateway::GatewayThread,
        worker::WorkerThread,
    },
};

/// How long the last packets and responses may take to leave before the process exits.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(250);

/// Fields are dropped in order: the store closes after all of its users.
pub(crate) struct EventLoop {
    pub host: Host,
    pub workers: Vec<WorkerThread>,
    pub scrubber: Scrubber,
    pub store: Store,
    pub links: PeerLinks,
    pub code_client: Arc<CodeClient>,
    pub gateway: Gateway,
    pub events: UnboundedReceiver<QueuedEvent>,
    pub slow_steps: SlowStepLog,
    pub idle_detector: IdleDetector,
    pub clock: Clock,
    pub installation: Installation,
    pub learned_seeds: LearnedSeeds,
    pub markers: Markers,
}

impl EventLoop {
    /// Returns after a shutdown request or this node's removal, once leadership has been handed over.
    pub(crate) async fn run_until_shutdown(
        &mut self,
        gateway_threads: &[GatewayThread],
    ) -> Result<(), OutdatedBuild> {
        let mut ready_events = Vec::new();
        while !self.host.is_handed_over() {
            let due = self.receive_events(&mut ready_events).await;
            let (start, now) = (Instant::now(), self.clock.read_time());
            ready_events.drain(..).for_each(|(_, event)| self.handle_event(now, event));
            let inputs_end = Instant::now();
            let outputs = self.host.run_turn(|| self.clock.read_time());
            self.dispatch_outputs(outputs)?;
            self.slow_steps.finish_step(StepTimes { due, start, inputs_end });
            let log_statistics = self.store.log.get_statistics();
            self.slow_steps.check_log_syncs(log_statistics);
            if self.idle_detector.should_release_memory(now.monotonic, log_statistics.written_bytes)
            {
                self.release_memory(now, gateway_threads);
            }
        }
        if time::timeout(FLUSH_TIMEOUT, self.links.close_all_links()).await.is_err() {
            tracing::debug!(timeout = ?FLUSH_TIMEOUT, "some packets were not sent before the exit");
        }
        yield_now().await;
        Ok(())
    }

    /// Stops every other user of the store.
    pub(crate) fn into_store(self) -> Store {
        self.store
    }

    fn release_memory(&mut self, now: Now, gateway_threads: &[GatewayThread]) {
        self.host.release_caches(now);
        self.store.release_caches();
        self.workers.iter().for_each(WorkerThread::trim_heap);
        for thread in gateway_threads {
            thread.runtime.spawn(async { flush_thread_cache() });
        }
        flush_thread_cache();
    }

    /// Lets the socket tasks run, and returns with every ready event, at the host's deadline at
    /// the latest. Returns the time since which a turn has been due.
    async fn receive_events(&mut self, ready_events: &mut Vec<QueuedEvent>) -> Instant {
        let timeout = self.clock.get_remaining_time(self.host.get_next_deadline());
        let deadline = Instant::now() + timeout;
        if timeout.is_zero() || !self.events.is_empty() {
            // The first yield writes the last turn's outputs and polls the sockets. The second
            // runs the readers that this poll woke.
            yield_now().await;
            yield_now().await;
        } else {
            ready_events.extend(time::timeout(timeout, self.events.recv()).await.ok().flatten());
        }
        ready_events.extend(std::iter::from_fn(|| self.events.try_recv().ok()));
        ready_events
            .first()
            .map_or(deadline, |(time, _)| deadline.min(*time).max(deadline - timeout))
    }

    fn handle_event(&mut self, now: Now, event: Event) {
        match event {
            Event::Packet { peer, packet } => {
                if let Err(error) = self.host.handle_packet(now, peer, packet.bytes) {
                    tracing::warn!(%peer, %error, "closing the connection after an invalid packet");
                    self.links.close_link(peer);
                }
            }
            Event::Link(event) => {
                if let LinkEvent::Accepted { peer, .. } = event {
                    self.host.refuse_removed_peer(peer);
                }
                if let Some(peer) =
                    self.links.handle_event(event, |peer| self.host.get_peer_address(peer))
                {
                    self.host.handle_connection_refused(now, peer);
                }
            }
            Event::Requests(batch) => {
                batch
                    .requests
                    .into_iter()
                    .for_each(|request| self.host.handle_request(now, request));
            }
            Event::WorkerOutputs(outputs) => self.host.handle_worker_outputs(now, outputs),
            Event::LogSynced => {}
            Event::DiskMeasured(disk_space) => {
                let compaction_bytes = self.store.estimate_compaction_bytes();
                self.host.set_disk_space(disk_space.subtract_available_bytes(compaction_bytes))
            }
            Event::StoreDamage(shards) => self.host.set_store_damage(shards),
            Event::StatusRequested(sender) => {
                let mut storage = self.scrubber.get_status();
                storage.repair_waiting_for =
                    storage.repair_waiting_for.or(self.host.describe_repair_wait());
                let status = NodeStatus {
                    installation: self.installation.clone(),
                    process: collect_process_status(self.store.log.get_statistics(), &self.links),
                    call_latency: self.gateway.get_call_latency(),
                    storage,
                    ..self.host.get_status(now)
                };
                // This fails only if the client has disconnected.
                let _ = sender.send(status);
            }
            Event::ShutdownRequested => {
                tracing::info!("handing leadership over before the exit");
                self.host.begin_shutdown(now);
            }
        }
    }

    fn dispatch_outputs(&mut self, outputs: Outputs) -> Result<(), OutdatedBuild> {
        let Outputs {
            outdated_build,
            cluster_map,
            packets,
            responses,
            route_resets,
            idle_peers,
            worker_inputs,
        } = outputs;
        outdated_build.map_or(Ok(()), Err)?;
        if self.markers.is_disk_copied && !self.host.is_disk_copied() {
            self.markers.renew_identity();
        }
        if let Some(cluster_map) = cluster_map {
            self.markers.record_map(&cluster_map);
            // Otherwise an earlier copy that is restored in place would keep the current marker.
            if self.learned_seeds.record_map(&cluster_map) && !self.markers.is_disk_copied {
                self.markers.renew_identity();
            }
            self.code_client.set_cluster_map(cluster_map.clone());
            self.gateway.set_cluster_map(cluster_map);
        }
        for (peer, packet) in packets {
            self.links.send_packet(peer, self.host.get_peer_address(peer), packet);
        }
        if !responses.is_empty() {
            self.gateway.deliver_responses(responses);
        }
        for (shard, leader) in route_resets {
            self.gateway.reset_route(shard, leader);
        }
        for peer in idle_peers {
            self.links.close_link(peer);
        }
        for (worker_index, inputs) in worker_inputs {
            // Worker 0 is part of the host.
            self.workers[worker_index - 1].send_inputs(inputs);
        }
        Ok(())
    }
}

//! Drives the host and the peers' sockets, on [one thread at a time](super::shared_loop).
//!
//! Each iteration gives the host all inputs that are ready, runs one turn, and queues the outputs.
//! Batches therefore grow with load, and nothing waits for a batching timer.

use std::{
    future::poll_fn,
    mem,
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};

use tokio::{runtime::Handle, sync::mpsc::UnboundedReceiver, task::yield_now, time};
use vatwork_allocator::flush_thread_cache;
use vatwork_gateway::Gateway;
use vatwork_host::Outputs;
use vatwork_types::{
    MonotonicTime, Now,
    status::{Installation, NodeStatus, StagedBinary},
};

use crate::{
    clock::{Clock, read_process_cpu_time},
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
    switch::StagingMonitor,
    threads::{
        event::{Event, QueuedEvent},
        inbox::{Inbox, WorkerEvent},
        movable_host::MovableHost,
        sync_interval::{LoadReading, SyncIntervalMeter},
        worker::{WorkerThread, read_worker_times},
    },
};

/// How long the last packets and responses may take to leave before the process exits.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(250);

/// Fields are dropped in order: the store closes after all of its users.
pub(crate) struct EventLoop {
    pub host: MovableHost,
    pub workers: Vec<WorkerThread>,
    pub scrubber: Scrubber,
    pub _staging_monitor: StagingMonitor,
    pub store: Store,
    pub links: PeerLinks,
    pub code_client: Arc<CodeClient>,
    pub gateway: Gateway,
    pub gateway_runtimes: Vec<Handle>,
    pub events: UnboundedReceiver<QueuedEvent>,
    pub slow_steps: SlowStepLog,
    pub sync_interval: SyncIntervalMeter,
    pub idle_detector: IdleDetector,
    pub clock: Clock,
    pub installation: Installation,
    pub learned_seeds: LearnedSeeds,
    pub markers: Markers,
    pub progress: LoopProgress,
}

/// What one iteration leaves for the next.
#[derive(Default)]
pub(crate) struct LoopProgress {
    ready_events: Vec<QueuedEvent>,
    /// The tasks of the sockets have yet to write the latest turn's packets or responses.
    has_unwritten_outputs: bool,
    /// The index in `workers` of one that the latest turn gave inputs.
    woken_worker: Option<usize>,
    failure: Option<anyhow::Error>,
}

impl EventLoop {
    /// True after a failure, and once leadership has been handed over after a shutdown request or this
    /// node's removal.
    pub(crate) fn is_finished(&self) -> bool {
        self.progress.failure.is_some() || self.host.is_handed_over()
    }

    pub(crate) async fn run_until(&mut self, mut should_return: impl FnMut() -> bool) {
        while !self.is_finished() && !should_return() {
            self.wait_for_events(None, None).await;
            self.run_due_turn();
        }
    }

    /// Runs on the thread of the worker that has `inbox` and `deadline`, until some worker has work.
    /// If that is only another one, returns its index.
    pub(crate) async fn run_until_work(
        &mut self,
        inbox: &Inbox,
        deadline: Option<MonotonicTime>,
        should_return: impl Fn() -> bool,
    ) -> Option<usize> {
        // The worker's outputs are sent before the sockets are read.
        self.run_due_turn();
        let mut successor = None;
        while successor.is_none() && !self.is_finished() && !should_return() {
            self.wait_for_events(Some(inbox), deadline).await;
            self.run_due_turn();
            let is_due = |deadline| self.clock.get_remaining_time(deadline).is_zero();
            if inbox.has_events() || deadline.is_some_and(is_due) {
                break;
            }
            successor = self.progress.woken_worker;
        }
        if mem::take(&mut self.progress.has_unwritten_outputs) {
            yield_now().await;
        }
        successor
    }

    /// Lets the last packets and responses leave. Call this once the event loop has finished.
    pub(crate) async fn close_connections(&mut self) -> anyhow::Result<()> {
        if time::timeout(FLUSH_TIMEOUT, self.links.close_all_links()).await.is_err() {
            tracing::debug!(timeout = ?FLUSH_TIMEOUT, "some packets were not sent before the exit");
        }
        yield_now().await;
        self.gateway.close_connections().await;
        self.progress.failure.take().map_or(Ok(()), Err)
    }

    /// Stops every other user of the store.
    pub(crate) fn into_store(self) -> Store {
        self.store
    }

    fn update_sync_interval(&mut self, now: Instant) {
        let read_busy_time = |index| Duration::from_micros(read_worker_times(index).busy_us);
        let read_load = || LoadReading {
            process_cpu_time: read_process_cpu_time(),
            worker_busy_times: (1..=self.workers.len()).map(read_busy_time).collect(),
        };
        if let Some(interval) = self.sync_interval.update_interval(now, read_load) {
            self.store.log.set_sync_interval(interval);
        }
    }

    fn release_memory(&mut self, now: Now) {
        self.host.release_caches(now);
        self.store.release_caches();
        self.workers.iter().for_each(|worker| worker.send_event(WorkerEvent::TrimHeap));
        for runtime in &self.gateway_runtimes {
            runtime.spawn(async { flush_thread_cache() });
        }
        flush_thread_cache();
    }

    /// Lets the socket tasks run. Returns once the event loop or `inbox` has an event, and at
    /// `deadline` or that of the host at the latest.
    async fn wait_for_events(&mut self, inbox: Option<&Inbox>, deadline: Option<MonotonicTime>) {
        self.progress.has_unwritten_outputs = false;
        let deadline = deadline.into_iter().fold(self.host.get_next_deadline(), Ord::min);
        let timeout = self.clock.get_remaining_time(deadline);
        if timeout.is_zero() || !self.events.is_empty() || inbox.is_some_and(Inbox::has_events) {
            // The first yield writes the last turn's outputs and polls the sockets. The second
            // runs the readers that this poll woke.
            yield_now().await;
            return yield_now().await;
        }
        let next_event = poll_fn(|context| match self.events.poll_recv(context) {
            Poll::Ready(event) => Poll::Ready(event),
            Poll::Pending => {
                inbox.map_or(Poll::Pending, |inbox| inbox.poll_events(context)).map(|()| None)
            }
        });
        self.progress.ready_events.extend(time::timeout(timeout, next_event).await.ok().flatten());
    }

    /// Runs a turn of the host with every ready event, if there is one or the deadline has passed.
    fn run_due_turn(&mut self) {
        self.progress.woken_worker = None;
        let mut events = mem::take(&mut self.progress.ready_events);
        events.extend(std::iter::from_fn(|| self.events.try_recv().ok()));
        let (start, now) = (Instant::now(), self.clock.read_time());
        let due = events.first().map(|&(time, _)| time).or_else(|| {
            let deadline = self.host.get_next_deadline();
            (deadline <= now.monotonic).then(|| start - now.monotonic.duration_since(deadline))
        });
        if let Some(due) = due {
            events.drain(..).for_each(|(_, event)| self.handle_event(now, event));
            let inputs_end = Instant::now();
            let outputs = self.host.run_turn(|| self.clock.read_time());
            self.dispatch_outputs(outputs);
            self.slow_steps.finish_step(StepTimes { due, start, inputs_end });
            self.update_sync_interval(start);
            let log_statistics = self.store.log.get_statistics();
            self.slow_steps.check_log_syncs(log_statistics);
            if self.idle_detector.should_release_memory(now.monotonic, log_statistics.written_bytes)
            {
                self.release_memory(now);
            }
        }
        self.progress.ready_events = events;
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
            Event::Wakeup => {}
            Event::Failed(error) => self.progress.failure = Some(error),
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
                    process: collect_process_status(
                        self.store.log.get_statistics(),
                        &self.links,
                        self.workers.len(),
                    ),
                    call_latency: self.gateway.get_call_latency(),
                    storage,
                    ..self.host.get_status(now)
                };
                // This fails only if the client has disconnected.
                let _ = sender.send(status);
            }
            Event::StagedBinary(staged_binary) => {
                if staged_binary != self.installation.staged_binary {
                    tracing::info!(?staged_binary, "the staged binary has changed");
                }
                self.host
                    .set_staged_version(staged_binary.as_ref().and_then(StagedBinary::get_version));
                self.installation.staged_binary = staged_binary;
            }
            Event::ShutdownRequested => {
                tracing::info!("handing leadership over before the exit");
                self.host.begin_shutdown(now);
            }
        }
    }

    fn dispatch_outputs(&mut self, outputs: Outputs) {
        let Outputs {
            outdated_build,
            cluster_map,
            packets,
            responses,
            route_resets,
            idle_peers,
            worker_inputs,
        } = outputs;
        for (peer, packet) in packets {
            self.progress.has_unwritten_outputs = true;
            self.links.send_packet(peer, self.host.get_peer_address(peer), packet);
        }
        if let Some(error) = outdated_build {
            self.progress.failure = Some(error.into());
            return;
        }
        self.progress.has_unwritten_outputs |= !(responses.is_empty() && route_resets.is_empty());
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
            self.workers[worker_index - 1].send_event(WorkerEvent::Inputs(inputs));
            self.progress.woken_worker = Some(worker_index - 1);
        }
    }
}

//! One running node: its host, its worker threads, its clock and the I/O in progress on its disk.

use std::{collections::BTreeSet, mem, rc::Rc, sync::Arc, time::Duration};

use rand::Rng;
use vatwork_host::{Host, HostConfig, Outputs, Stores, Worker, WorkerInput};
use vatwork_storage::LogSequence;
pub use vatwork_storage::MemoryDisk as Disk;
use vatwork_types::{
    MonotonicTime, NodeId, Now, cluster_map::ClusterMap, engine::Engine, request::Request,
};

use super::{Timing, machine_load::Machine, network::Packet, resources::WorkMeter};

/// The wall-clock time at which every simulation starts.
const START_UNIX_US: u64 = 1_800_000_000_000_000;

/// Converts between simulated time and the clocks of one process.
pub struct Clock {
    pub unix_offset_us: i64,
    start_time: MonotonicTime,
    rate_percent: u64,
}

impl Clock {
    pub(super) fn new(start_time: MonotonicTime, rate_percent: u64) -> Self {
        Self { unix_offset_us: 0, start_time, rate_percent }
    }

    pub fn read_time(&self, time: MonotonicTime) -> Now {
        Now {
            monotonic: MonotonicTime((time.0 - self.start_time.0) * self.rate_percent / 100),
            unix_us: (START_UNIX_US + time.0).strict_add_signed(self.unix_offset_us),
        }
    }

    fn to_simulated_time(&self, deadline: MonotonicTime) -> MonotonicTime {
        MonotonicTime(self.start_time.0 + (deadline.0 * 100).div_ceil(self.rate_percent))
    }
}

pub(super) enum Input {
    Packet(Packet),
    Request(Box<Request>),
    ConnectionRefused(NodeId),
}

struct WorkerThread {
    worker: Worker,
    inputs: Vec<WorkerInput>,
    wakeup_time: Option<MonotonicTime>,
}

impl WorkerThread {
    fn schedule_wakeup(&mut self, time: MonotonicTime) {
        self.wakeup_time = Some(self.wakeup_time.map_or(time, |earlier| earlier.min(time)));
    }
}

pub struct Process {
    pub host: Host,
    pub engine: Rc<dyn Engine>,
    pub map: Option<Arc<ClusterMap>>,
    pub clock: Clock,
    /// While set, nothing runs and inputs accumulate.
    pub is_paused: bool,
    /// While set, the worker threads do not run.
    pub are_workers_blocked: bool,
    /// When the next turn is due, in simulated time.
    pub(super) deadline: MonotonicTime,
    pub(super) machine: Machine,
    turn_end_time: MonotonicTime,
    inputs: Vec<Input>,
    /// Their connections carry replies even if the host lacks their addresses.
    connected_peers: BTreeSet<NodeId>,
    threads: Vec<WorkerThread>,
    /// The end of the sync in progress, and what it covers.
    sync: Option<(MonotonicTime, LogSequence)>,
    flush_end_time: Option<MonotonicTime>,
    meter: Arc<WorkMeter>,
}

impl Process {
    pub(super) fn new(
        config: HostConfig,
        stores: Stores,
        engine: Rc<dyn Engine>,
        clock: Clock,
        meter: Arc<WorkMeter>,
    ) -> Self {
        let create_thread = |_| WorkerThread {
            worker: Worker::new(&config, stores.clone(), engine.clone()),
            inputs: Vec::new(),
            wakeup_time: None,
        };
        let threads = (1..config.worker_count).map(create_thread).collect();
        let host = Host::new(config, stores, engine.clone(), clock.read_time(clock.start_time));
        Self {
            host: host.expect("a node starts from any disk that a simulated fault leaves"),
            engine,
            map: None,
            is_paused: false,
            are_workers_blocked: false,
            deadline: clock.start_time,
            turn_end_time: clock.start_time,
            clock,
            machine: Machine::default(),
            inputs: Vec::new(),
            connected_peers: BTreeSet::new(),
            threads,
            sync: None,
            flush_end_time: None,
            meter,
        }
    }

    pub(super) fn can_reach_peer(&self, peer: NodeId) -> bool {
        self.connected_peers.contains(&peer) || self.host.get_peer_address(peer).is_some()
    }

    pub(super) fn schedule_turn(&mut self) {
        self.deadline = self.turn_end_time;
    }

    pub(super) fn push_input(&mut self, input: Input) {
        self.inputs.push(input);
        self.schedule_turn();
    }

    pub(super) fn run_turn(
        &mut self,
        time: MonotonicTime,
        disk: &Disk,
        timing: &Timing,
        random: &mut impl Rng,
    ) -> Outputs {
        let now = self.clock.read_time(time);
        let previous_work_ns = self.host.sum_estimated_work_ns();
        let has_synced = self.complete_disk_writes(time, disk);
        for input in self.inputs.drain(..) {
            match input {
                Input::Packet(Packet { sender, payload, .. }) => {
                    self.connected_peers.insert(sender);
                    self.meter.add_packet(&payload);
                    self.host.handle_packet(now, sender, payload).expect("packet is well-formed");
                }
                Input::Request(request) => {
                    self.meter.add_request();
                    self.host.handle_request(now, *request);
                }
                Input::ConnectionRefused(peer) => self.host.handle_connection_refused(now, peer),
            }
        }
        let mut outputs = self.host.run_turn(|| now);
        self.meter
            .add_thread_time(self.host.sum_estimated_work_ns().saturating_sub(previous_work_ns));
        outputs.packets.iter().for_each(|(_, payload)| self.meter.add_packet(payload));
        self.map = outputs.cluster_map.take().or(self.map.take());
        self.deadline = self.clock.to_simulated_time(self.host.get_next_deadline());
        for (worker_index, inputs) in outputs.worker_inputs.drain(..) {
            self.threads[worker_index - 1].inputs.extend(inputs);
        }
        for thread in &mut self.threads {
            if (has_synced && thread.worker.awaits_sync()) || !thread.inputs.is_empty() {
                thread.schedule_wakeup(time + timing.worker_wakeup.sample(random));
            }
        }
        if !self.are_workers_blocked {
            self.run_workers(time);
        }
        self.turn_end_time = time + timing.turn.sample(random);
        self.deadline = self.deadline.max(self.turn_end_time);
        outputs
    }

    /// Makes the turn that has just run last for as long as its work, and returns its end.
    pub(super) fn extend_turn(&mut self) -> MonotonicTime {
        self.turn_end_time = self.turn_end_time + self.meter.take_thread_time();
        self.deadline = self.deadline.max(self.turn_end_time);
        self.turn_end_time
    }

    fn run_workers(&mut self, time: MonotonicTime) {
        let now = self.clock.read_time(time);
        for thread in &mut self.threads {
            if thread.wakeup_time.is_some_and(|wakeup_time| wakeup_time <= time) {
                thread.worker.handle_inputs(now, mem::take(&mut thread.inputs));
                let outputs = thread.worker.run_turn(|| now);
                let deadline = thread.worker.get_next_deadline();
                thread.wakeup_time = deadline.map(|local| self.clock.to_simulated_time(local));
                if !outputs.is_empty() {
                    self.host.handle_worker_outputs(now, outputs);
                    self.deadline = time;
                }
            }
            self.deadline = thread.wakeup_time.into_iter().fold(self.deadline, Ord::min);
        }
    }

    /// Returns whether a sync of the log has ended.
    fn complete_disk_writes(&mut self, time: MonotonicTime, disk: &Disk) -> bool {
        if self.flush_end_time.take_if(|end_time| *end_time <= time).is_some() {
            disk.state.flush_all();
        }
        let sync = self.sync.take_if(|(end_time, _)| *end_time <= time);
        sync.inspect(|&(_, sequence)| disk.log.sync_through(sequence)).is_some()
    }

    pub(super) fn start_disk_writes(
        &mut self,
        time: MonotonicTime,
        disk: &Disk,
        timing: &Timing,
        has_limited_bandwidth: bool,
        random: &mut impl Rng,
    ) {
        if self.sync.is_none() && disk.log.has_unsynced_batches() {
            let write_time =
                if has_limited_bandwidth { self.meter.take_disk_time() } else { Duration::ZERO };
            let end_time = time + write_time + timing.log_sync.sample(random);
            self.sync = Some((end_time, disk.log.get_submitted_sequence()));
        }
        if self.flush_end_time.is_none() && disk.state.is_flush_requested() {
            self.flush_end_time = Some(time + timing.state_flush.sample(random));
        }
        let end_times = [self.sync.map(|(end_time, _)| end_time), self.flush_end_time];
        self.deadline = end_times.into_iter().flatten().fold(self.deadline, Ord::min).max(time);
    }
}

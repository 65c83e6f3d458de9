//! The part of a node that serves peers and clients, and the turn that drives everything else.

mod addresses;
mod cluster_version;
mod eligibility;
mod failover;
mod fork;
mod founding;
mod lease;
mod membership;
mod recovery;
mod relaying;
mod removal;
mod repair;
mod request_rates;
mod routing;
mod sole_voters;
mod status;
mod vouching;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    rc::Rc,
    sync::Arc,
};

use bytes::Bytes;
use vatwork_replication::Replicator;
use vatwork_types::{
    DiskSpace, MonotonicTime, NodeId, Now, ShardId,
    cluster_map::ClusterMap,
    engine::Engine,
    format::FormatVersion,
    request::{ReplyAddress, Response},
    status::NodeCounters,
};

pub(crate) use self::lease::{LeaseGrant, LeaseRequest};
use crate::{
    HostConfig, OutdatedBuild, PacketError, StartError, Stores, TICK_INTERVAL,
    control_client::ControlClient,
    delivery_rates::RateMeter,
    formats::ClusterVersion,
    fragments::Reassembler,
    map_cache::MapCache,
    peers::{Liveness, PeerEvent, Peers},
    relays::Relays,
    routes::Routes,
    starvation::StarvationMeter,
    suspicions::Suspicions,
    wire::{HEADER_BYTES, PeerMessage, decode_header, decode_messages},
    worker::{Command, Event, Worker, WorkerInput, WorkerOutput},
    worker_pool::WorkerPool,
};

/// What the driver must do after a turn, in the order of the fields.
#[derive(Default)]
pub struct Outputs {
    /// The process must send `packets`, ignore the other fields, and exit.
    pub outdated_build: Option<OutdatedBuild>,
    /// Present once the node has a map that it may act on, and after each change.
    pub cluster_map: Option<Arc<ClusterMap>>,
    /// Packets may be lost. Reordering is safe, but counts as loss.
    pub packets: Vec<(NodeId, Bytes)>,
    pub responses: Vec<(ReplyAddress, Response)>,
    /// Clients must resend their unanswered requests for each shard, whose leader is given.
    pub route_resets: Vec<(ShardId, Option<NodeId>)>,
    /// Peers whose connections can be closed.
    pub idle_peers: Vec<NodeId>,
    /// For each worker thread, by index. They must arrive, and in order.
    pub worker_inputs: Vec<(usize, Vec<WorkerInput>)>,
}

pub struct Host {
    config: HostConfig,
    workers: WorkerPool,
    peers: Peers,
    suspicions: Suspicions,
    reassembler: Reassembler,
    relays: Relays,
    routes: Routes,
    map_cache: MapCache,
    cluster_version: ClusterVersion,
    control_client: ControlClient,
    rate_meter: RateMeter,
    request_rates: request_rates::RequestRates,
    starvation: StarvationMeter,
    /// The last value that the workers were sent.
    disk_spaces: Arc<[(NodeId, DiskSpace)]>,
    /// The leader and term of each local replica that knows a leader.
    replica_leaders: BTreeMap<ShardId, (NodeId, u64)>,
    /// For each node that has sent a request through a relay, the latest such relay, and whether the
    /// node's latest request came that way.
    response_relays: BTreeMap<NodeId, (NodeId, bool)>,
    /// Peers whose inputs for a shard were dropped in this turn.
    misrouted_inputs: BTreeSet<(NodeId, ShardId)>,
    /// The shards whose captures clients have read from each peer, which no route records.
    cut_holders: BTreeMap<NodeId, BTreeSet<ShardId>>,
    gossip_neighbours: BTreeSet<NodeId>,
    fork_guard: fork::ForkGuard,
    founding: founding::Founding,
    vouches: vouching::Vouches,
    possible_members: sole_voters::PossibleMembers,
    lease: lease::Lease,
    recovery: recovery::Recovery,
    /// The removed nodes that get a notice in this turn.
    refused_peers: BTreeSet<NodeId>,
    announced_addresses: BTreeMap<NodeId, addresses::AnnouncedAddress>,
    /// No other map is requested before this time, unless the requested one arrives.
    map_request_deadline: MonotonicTime,
    is_report_due: bool,
    staged_version: Option<FormatVersion>,
    /// Whether the node has been ready since its start.
    has_been_ready: bool,
    /// Until then, a peer that shares a group with this node counts as compiling.
    peer_compilation_deadline: MonotonicTime,
    has_announced_compilation: bool,
    repair: repair::Repair,
    shutdown: Option<status::Shutdown>,
    start_time: MonotonicTime,
    next_tick_time: MonotonicTime,
    tick_count: u32,
    counters: NodeCounters,
    outputs: Outputs,
}

impl Host {
    pub fn new(
        config: HostConfig,
        stores: Stores,
        engine: Rc<dyn Engine>,
        now: Now,
    ) -> Result<Self, StartError> {
        config.bootstrap.validate()?;
        let cluster_version = ClusterVersion::open(&config.formats, stores.log.clone())?;
        let fork_guard = fork::ForkGuard::open(stores.log.clone())?;
        let recovery = recovery::Recovery::open(stores.log.clone())?;
        let map_cache = MapCache::open(&config, stores.log.clone())?;
        let stored_shards = check_stored_replicas(&config, &stores, now)?;
        let control_client = ControlClient::new(config.node, config.boot_id, stores.log.clone());
        let worker = Worker::new(&config, stores, engine);
        let mut host = Self {
            workers: WorkerPool::new(config.node, worker, config.worker_count, map_cache.get_map()),
            peers: Peers::default(),
            suspicions: Suspicions::default(),
            reassembler: Reassembler::default(),
            relays: Relays::new(config.relay_policy),
            routes: Routes::default(),
            fork_guard,
            founding: founding::Founding::new(&config, map_cache.get_map()),
            vouches: Default::default(),
            possible_members: Default::default(),
            lease: Default::default(),
            recovery,
            refused_peers: BTreeSet::new(),
            announced_addresses: BTreeMap::new(),
            map_cache,
            cluster_version,
            control_client,
            rate_meter: RateMeter::default(),
            request_rates: Default::default(),
            starvation: StarvationMeter::new(config.read_thread_cpu_time),
            disk_spaces: Arc::default(),
            replica_leaders: BTreeMap::new(),
            response_relays: BTreeMap::new(),
            misrouted_inputs: BTreeSet::new(),
            cut_holders: BTreeMap::new(),
            gossip_neighbours: BTreeSet::new(),
            map_request_deadline: now.monotonic,
            is_report_due: false,
            staged_version: None,
            has_been_ready: false,
            peer_compilation_deadline: now.monotonic,
            has_announced_compilation: false,
            repair: repair::Repair::default(),
            shutdown: None,
            start_time: now.monotonic,
            next_tick_time: now.monotonic,
            tick_count: 0,
            counters: NodeCounters::default(),
            outputs: Outputs::default(),
            config,
        };
        host.send_cluster_version(now);
        host.send_control_plan(now);
        for shard in stored_shards {
            host.workers.send_command(now, shard, Command::OpenReplica(shard));
        }
        host.start_membership(now);
        Ok(host)
    }

    /// After an `Err`, the driver should close the connection.
    pub fn handle_packet(
        &mut self,
        now: Now,
        from: NodeId,
        packet: Bytes,
    ) -> Result<(), PacketError> {
        if from == self.config.node {
            return Err(PacketError::DuplicateNode(from));
        }
        if self.is_removed(from) {
            self.refuse_removed_packet(from, &packet);
            return Ok(());
        }
        if !self.negotiate_version(now, from, &packet)? {
            return Ok(());
        }
        let (header, payload) = decode_header(&packet)?;
        if self.refuse_packet_after_fork(now, header.map_version) {
            return Ok(());
        }
        let payload = self.reassembler.add_packet(from, &header, payload);
        let payload = self.config.formats.convert_from_peer(header.versions.version, &payload);
        let mut messages = decode_messages(&payload)?;
        if self.is_of_earlier_cluster(from, header.map_version) {
            messages.retain(|message| {
                matches!(message, PeerMessage::Join(_) | PeerMessage::MapRequest { .. })
            });
        }
        self.counters.received_packet_count += 1;
        self.counters.received_bytes += packet.len() as u64;
        self.starvation.count_input(messages.is_empty());
        self.starvation.count_peer_bytes(packet.len());
        self.relays.handle_packet(from);
        self.end_silence(now, from);
        self.peers.handle_header(now.monotonic, from, &header);
        self.handle_peer_events(now);
        self.record_peer_map_version(now, from, header.map_version);
        for message in messages {
            self.handle_peer_message(now, from, message);
        }
        self.handle_peer_map_version(now, from, header.map_version);
        Ok(())
    }

    /// Nothing listens at the address of `peer`, so it is down without any timeout.
    pub fn handle_connection_refused(&mut self, now: Now, peer: NodeId) {
        self.peers.expire_timeout(peer);
        self.handle_peer_events(now);
    }

    /// Call this a few times a second. The storage quotas of this node's shards depend on it.
    pub fn set_disk_space(&mut self, disk_space: DiskSpace) {
        self.peers.own_disk_space = disk_space;
    }

    pub fn handle_worker_outputs(&mut self, now: Now, outputs: Vec<WorkerOutput>) {
        for WorkerOutput(event) in outputs {
            self.handle_worker_event(now, event);
        }
    }

    /// Does a few milliseconds of work at most. Call this after passing in all the inputs that are
    /// ready, when the log's durable sequence has advanced, and at the deadline.
    pub fn run_turn(&mut self, read_clock: impl Fn() -> Now) -> Outputs {
        let now = read_clock();
        if self.starvation.handle_turn(now.monotonic) {
            self.apply_starvation(now);
        }
        if now.monotonic >= self.next_tick_time {
            self.handle_tick(now);
        }
        self.advance_suspicions(now);
        self.handle_relay_timeouts(now);
        let outputs = self.workers.run_inline_turn(&read_clock);
        let now = read_clock();
        self.handle_worker_outputs(now, outputs);
        self.send_route_resets(now);
        if mem::take(&mut self.is_report_due) {
            self.send_report(now, BTreeMap::new());
        }
        self.send_control_requests(now);
        self.send_routing_messages();
        self.update_shutdown(now);

        let map_version = self.map_cache.get_map().version;
        self.outputs.packets = self.peers.take_packets(
            now.monotonic,
            self.config.boot_id,
            map_version,
            (&self.config.formats, self.cluster_version.get()),
        );
        self.filter_packets_to_removed_nodes();
        if self.workers.has_stalled_thread() {
            // Liveness is per node, so only silence makes the stalled worker's groups fail over.
            self.outputs.packets.clear();
        }
        self.announce_unsupported_version();
        self.outputs.worker_inputs = self.workers.take_thread_inputs();
        self.counters.turn_count += 1;
        for (_, packet) in &self.outputs.packets {
            self.counters.sent_packet_count += 1;
            self.counters.sent_heartbeat_count += u64::from(packet.len() == HEADER_BYTES);
            self.starvation.count_peer_bytes(packet.len());
            self.counters.sent_bytes += packet.len() as u64;
        }
        mem::take(&mut self.outputs)
    }

    /// When the next turn is due, if no input arrives. A time in the past means at once.
    pub fn get_next_deadline(&self) -> MonotonicTime {
        let deadlines = [
            self.workers.get_next_deadline(),
            self.control_client.get_next_deadline(),
            self.starvation.get_next_deadline(),
            self.peers.get_next_deadline(),
            self.suspicions.get_next_deadline(),
            self.relays.get_next_deadline(),
        ];
        deadlines.into_iter().flatten().fold(self.next_tick_time, Ord::min)
    }

    fn handle_tick(&mut self, now: Now) {
        self.next_tick_time = now.monotonic + TICK_INTERVAL;
        self.detect_pause(now);
        self.handle_lease_tick(now);
        let workers = 1..self.config.worker_count;
        let worker_times = workers.map(self.config.machine_probes.read_worker_times).collect();
        let (round_trip_time, probes) = (self.get_own_network_delay(), self.config.machine_probes);
        self.starvation.handle_tick(now.monotonic, round_trip_time, worker_times, probes);
        self.suspicions.handle_tick();
        self.routes.handle_tick(&mut self.peers);
        self.peers.handle_tick(now.monotonic, &self.config);
        self.handle_peer_events(now);
        self.update_relay_tree(now);
        self.broadcast_changed_disk_spaces(now);
        self.workers.send_tick(
            now,
            self.starvation.get_machine_busy_percent(),
            probes.read_worker_cpu_time,
        );
        self.handle_membership_tick(now);
        self.handle_recovery_tick(now);
        self.has_been_ready = self.has_been_ready || self.is_ready();
        self.apply_starvation(now);
        self.handle_repair_tick(now);
        self.announce_ineligibility();
        self.tick_count = self.tick_count.wrapping_add(1);
    }

    fn broadcast_changed_disk_spaces(&mut self, now: Now) {
        let own_disk = (self.config.node, self.peers.own_disk_space);
        let iter_disk_spaces = || self.peers.iter_disk_spaces().chain([own_disk]);
        if iter_disk_spaces().ne(self.disk_spaces.iter().copied()) {
            self.disk_spaces = iter_disk_spaces().collect();
            self.workers
                .broadcast_command(now, || Command::SetDiskSpaces(self.disk_spaces.clone()));
        }
    }

    fn handle_peer_message(&mut self, now: Now, from: NodeId, message: PeerMessage) {
        match message {
            PeerMessage::Replication(message) => {
                self.suspicions.count_replication_message(from);
                let shard = message.get_shard();
                if !self.workers.is_overloaded(shard) {
                    self.workers.send_command(now, shard, Command::Replicate { from, message });
                }
            }
            PeerMessage::Input { shard, input, may_relay } => {
                self.record_frame(now, from, None, &input);
                self.handle_peer_input(now, from, shard, input, may_relay)
            }
            PeerMessage::RelayedFrame(frame) => self.handle_relayed_frame(now, from, frame),
            PeerMessage::Response { reply_to, response } if reply_to.node == self.config.node => {
                self.send_response(now, reply_to, response);
            }
            PeerMessage::Response { reply_to, .. } => {
                self.peers.send_message(reply_to.node, &message)
            }
            PeerMessage::LeaderQuery { shard } => self.answer_leader_query(from, shard),
            PeerMessage::Leader { shard, leader, term } => {
                self.handle_leader_answer(from, shard, leader, term)
            }
            PeerMessage::Failover { shard, leader, term } => {
                self.handle_failover(shard, leader, term)
            }
            PeerMessage::ReplicaLoad { shard, load } => {
                let command = Command::SetReplicaLoad { shard, peer: from, load };
                self.workers.send_command(now, shard, command)
            }
            PeerMessage::NotLeader { shard } => self.routes.handle_not_leader(shard, from),
            PeerMessage::PacketsLost => {
                self.routes.reset_peer_routes(from);
                self.reset_cut_routes(from);
            }
            PeerMessage::MapRequest { version } => {
                if let Some(update) = self.map_cache.create_update(version) {
                    self.peers.send_message(from, &update);
                }
            }
            PeerMessage::MapDeltas(deltas) => {
                self.update_map(now, |cache| cache.apply_deltas(deltas))
            }
            PeerMessage::Map(map) => self.update_map(now, |cache| cache.replace_map(map)),
            PeerMessage::LeaseRequest(request) => self.handle_lease_request(now, from, request),
            PeerMessage::LeaseGrant(grant) => self.handle_lease_grant(now, from, grant),
            PeerMessage::SurveyQuery { nonce, control_plan } => {
                self.answer_survey_query(now, from, nonce, control_plan)
            }
            PeerMessage::SurveyAnswer { nonce, answer } => {
                self.handle_survey_answer(now, from, nonce, *answer)
            }
            PeerMessage::Join(descriptor) => self.handle_join(now, from, descriptor),
            PeerMessage::Ineligible { is_compiling } => {
                self.handle_ineligible_peer(now, from, is_compiling)
            }
            PeerMessage::StoreDamaged { shards } => self.handle_damaged_peer(now, from, shards),
            PeerMessage::Addresses(addresses) => self.handle_addresses(addresses),
            PeerMessage::Removed => self.handle_own_removal(now),
            PeerMessage::NodeRequest(request) => self.dispatch_request(now, request),
        }
    }

    fn handle_peer_events(&mut self, now: Now) {
        while let Some((peer, event)) = self.peers.poll_event() {
            if let PeerEvent::LivenessChanged(Liveness::Down)
            | PeerEvent::Restarted
            | PeerEvent::PacketsLost = event
            {
                self.reset_cut_routes(peer);
            }
            match event {
                PeerEvent::LivenessChanged(liveness) => {
                    tracing::debug!(%peer, ?liveness, "peer liveness changed");
                    let boot_id = match liveness {
                        Liveness::Up { boot_id } => Some(boot_id),
                        Liveness::Down | Liveness::Unknown => None,
                    };
                    if boot_id.is_none() {
                        self.routes.invalidate_peer_routes(peer);
                    }
                    self.workers.broadcast_command(now, || Command::SetLiveness { peer, boot_id });
                }
                PeerEvent::Restarted => {
                    self.suspicions.handle_restart(peer);
                    self.routes.invalidate_peer_routes(peer);
                }
                PeerEvent::PacketsLost => self.routes.reset_peer_routes(peer),
                PeerEvent::StarvationChanged { percent } => self
                    .workers
                    .broadcast_command(now, || Command::SetStarvation { node: peer, percent }),
                PeerEvent::BecameIdle => self.outputs.idle_peers.push(peer),
            }
        }
    }

    fn handle_worker_event(&mut self, now: Now, event: Event) {
        match event {
            Event::Replicate { to, message } => {
                self.peers.send_message(to, &PeerMessage::Replication(message))
            }
            Event::Released { shard, outputs, cuts } => {
                outputs.into_iter().for_each(|output| self.send_output(now, shard, output, &cuts));
            }
            Event::MapCommitted(map) => {
                self.fork_guard.record_committed_map();
                self.update_map(now, |cache| cache.replace_map(map))
            }
            Event::LoadMeasured { leader, shard, load } => {
                if self.peers.is_up(leader) {
                    self.peers.send_message(leader, &PeerMessage::ReplicaLoad { shard, load })
                }
            }
            Event::LeaderReady { shard, term } => self.handle_leader_ready(shard, term),
            Event::LeadershipLost { shard } => self.handle_leadership_lost(shard),
            Event::LeaderChanged { shard, leader, term } => {
                self.is_report_due |= leader == Some(self.config.node);
                match leader {
                    Some(leader) => self.replica_leaders.insert(shard, (leader, term)),
                    None => self.replica_leaders.remove(&shard),
                };
            }
            Event::Summary { worker_index, summary } => {
                let is_announcement_due = summary.is_compiling && !self.has_announced_compilation;
                self.workers.set_summary(worker_index, summary);
                if is_announcement_due {
                    self.announce_ineligibility();
                }
            }
            Event::VouchFinished { vouch_id, shard, result } => {
                self.handle_vouch_result(now, vouch_id, shard, result)
            }
            Event::MonitoredPeersChanged => self.update_monitored_peers(),
        }
    }
}

/// Returns the shards on disk, after checking that each replica opens. A worker thread could not
/// report that failure to the caller of [`Host::new`].
fn check_stored_replicas(
    config: &HostConfig,
    stores: &Stores,
    now: Now,
) -> Result<Vec<ShardId>, StartError> {
    let Stores { log, state } = stores.clone();
    let shards = log.list_shards();
    let mut replicator =
        Replicator::new(config.replication.clone(), config.node, config.boot_id, log, state);
    for &shard in &shards {
        replicator
            .open_replica(now.monotonic, shard)
            .map_err(|source| StartError::DamagedReplica { shard, source })?;
    }
    Ok(shards)
}

//! The replicas of some of a node's shards, and the state machine of each one that leads.

mod backlog;
mod backup;
mod balancing;
mod chunk_source;
mod cuts;
mod disk_spaces;
mod failback;
mod feeds;
mod leader;
mod leadership;
mod load;
mod migration;
mod module_observer;
mod open_batch;
mod protocol;
mod shard_scheduler;
mod stalls;
mod summary;

use std::{
    collections::BTreeMap,
    mem,
    ops::ControlFlow,
    rc::Rc,
    sync::{Arc, mpsc},
};

pub(crate) use backlog::{Backlog, LongStep};
use balancing::Balancing;
use bytes::Bytes;
use cuts::Cuts;
pub(crate) use cuts::describe_lost_cut;
use failback::Failback;
use feeds::Feeds;
pub(crate) use leader::refuse_overload;
use leader::{Leader, Machine};
use leadership::set_kernel_shards;
use load::WorkerLoad;
use migration::Migrations;
use module_observer::ModuleObserver;
use open_batch::choose_pipeline_depth;
pub(crate) use protocol::{Command, Event, WorkerSummary};
pub use protocol::{WorkerInput, WorkerOutput};
use shard_scheduler::ShardScheduler;
use stalls::StallDetector;
pub(crate) use summary::NO_LEASE_MESSAGE;
use vatwork_control::ControlPlan;
use vatwork_kernel::{Kernel, visit_stored_modules};
use vatwork_replication::{Event as ReplicationEvent, FROZEN_HISTORY_NUMBER, Replicator};
use vatwork_storage::StateStore;
use vatwork_types::{
    DiskSpace, MonotonicTime, NodeId, Now, ShardId,
    abi::ModuleHash,
    cluster_map::{ClusterMap, ShardPlacement},
    engine::{Engine, ModuleStatus},
    request::{Request, RequestBody},
    status::ProposalCounters,
};

use crate::{
    HostConfig, Stores, control_client::ControlAnswer, succession::choose_successors,
    wire::LeaderInput,
};

pub struct Worker {
    index: usize,
    config: HostConfig,
    state: Arc<dyn StateStore>,
    engine: Rc<dyn Engine>,
    replicator: Replicator,
    written_modules: mpsc::Receiver<(ModuleHash, Bytes)>,
    /// The modules of the replicas that are not compiled yet.
    uncompiled_modules: Vec<ModuleHash>,
    map: Arc<ClusterMap>,
    /// Follows from `map`.
    successors: BTreeMap<ShardId, NodeId>,
    disk_spaces: Arc<[(NodeId, DiskSpace)]>,
    /// The boot ID of each peer that is up.
    live_peers: BTreeMap<NodeId, u64>,
    leaders: BTreeMap<ShardId, Leader>,
    former_leader_cuts: Vec<Cuts>,
    feeds: Feeds,
    /// The term of each leadership whose state machine has not been created yet.
    pending_terms: BTreeMap<ShardId, u64>,
    has_lease: bool,
    control_plan: Option<ControlPlan>,
    shard_scheduler: ShardScheduler,
    load: WorkerLoad,
    balancing: Balancing,
    failback: Failback,
    migrations: Migrations,
    stalls: StallDetector,
    is_shutting_down: bool,
    events: Vec<Event>,
    /// The last summary that the host was sent.
    sent_summary: WorkerSummary,
    is_summary_stale: bool,
    backlog: Arc<Backlog>,
    proposals: ProposalCounters,
}

impl Worker {
    pub fn new(config: &HostConfig, stores: Stores, engine: Rc<dyn Engine>) -> Self {
        let (modules, written_modules) = mpsc::channel();
        let observer = Arc::new(ModuleObserver::new(stores.state.clone(), modules));
        let mut replicator = Replicator::new(
            config.replication.clone(),
            config.node,
            config.boot_id,
            stores.log,
            observer,
        );
        replicator.set_snapshot_reservations(config.snapshot_reservations.clone());
        Self {
            index: 0,
            config: config.clone(),
            state: stores.state,
            engine,
            replicator,
            written_modules,
            uncompiled_modules: Vec::new(),
            map: Arc::default(),
            successors: BTreeMap::new(),
            live_peers: BTreeMap::new(),
            leaders: BTreeMap::new(),
            former_leader_cuts: Vec::new(),
            feeds: Feeds::default(),
            disk_spaces: Arc::default(),
            pending_terms: BTreeMap::new(),
            has_lease: false,
            control_plan: None,
            shard_scheduler: ShardScheduler::default(),
            load: WorkerLoad::default(),
            balancing: Balancing::default(),
            failback: Failback::default(),
            migrations: Migrations::new(config.formats.oldest_version),
            stalls: StallDetector::default(),
            is_shutting_down: false,
            events: Vec::new(),
            sent_summary: WorkerSummary::default(),
            is_summary_stale: false,
            backlog: Arc::default(),
            proposals: ProposalCounters::default(),
        }
    }

    pub fn handle_inputs(&mut self, now: Now, inputs: Vec<WorkerInput>) {
        for WorkerInput(command) in inputs {
            self.backlog.remove_command(&command);
            self.handle_command(now, command);
        }
    }

    /// Call this after inputs, when an [awaited sync](Self::awaits_sync) has ended, and at the deadline.
    pub fn run_turn(&mut self, read_clock: impl Fn() -> Now) -> Vec<WorkerOutput> {
        let now = read_clock();
        self.sample_load(now.monotonic);
        self.run_replication_step(now);
        self.collect_replication_messages();
        if self.shard_scheduler.begin_turn(!self.events.is_empty()) {
            // A kernel measures an upgrade's pause between the readings before and after its slice.
            self.shard_scheduler.run_slices(&mut self.leaders, &read_clock);
            let now = read_clock();
            if self.propose_batches(now) {
                self.run_replication_step(now);
            }
            self.collect_replication_messages();
        }
        for (module, wasm) in self.written_modules.try_iter() {
            self.engine.prepare_module(module, wasm);
            if is_compiling(&*self.engine, module) {
                self.uncompiled_modules.push(module);
                self.is_summary_stale = true;
            }
        }
        if mem::take(&mut self.is_summary_stale) {
            self.send_summary();
        }
        mem::take(&mut self.events).into_iter().map(WorkerOutput).collect()
    }

    fn collect_replication_messages(&mut self) {
        while let Some((to, message)) = self.replicator.poll_message() {
            self.events.push(Event::Replicate { to, message });
        }
    }

    /// Whether a turn is due when the log's durable sequence advances.
    pub fn awaits_sync(&self) -> bool {
        self.replicator.awaits_sync()
    }

    /// A time in the past means at once; `None` means that the worker waits for an input.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        if !self.events.is_empty() {
            return Some(MonotonicTime::default());
        }
        let deadlines =
            self.leaders.values().filter_map(|leader| leader.get_next_deadline(&self.replicator));
        deadlines.chain(self.replicator.get_next_deadline()).min()
    }

    pub(crate) fn handle_command(&mut self, now: Now, command: Command) {
        match command {
            Command::Deliver { shard, input } => self.deliver_input(now, shard, input),
            Command::Replicate { from, message } => {
                self.replicator.handle_message(now.monotonic, from, message)
            }
            Command::Initialize { index, backlog } => (self.index, self.backlog) = (index, backlog),
            Command::SetMap(map) => self.set_map(now, map),
            Command::SetClusterVersion(version) => self.set_cluster_version(now, version),
            Command::SetDiskSpaces(disk_spaces) => self.set_disk_spaces(disk_spaces),
            Command::OpenReplica(shard) => {
                self.replicator
                    .open_replica(now.monotonic, shard)
                    .expect("the host has checked the replica");
                if self.config.continued_replicas.contains(&shard) {
                    self.replicator.skip_recovery(now.monotonic, shard);
                }
                self.replicator.set_possible_members(
                    now.monotonic,
                    shard,
                    Default::default(),
                    false,
                );
            }
            Command::SetPossibleMembers { nodes, is_complete } => {
                for shard in self.replicator.list_shards() {
                    self.replicator.set_possible_members(
                        now.monotonic,
                        shard,
                        nodes.clone(),
                        is_complete,
                    );
                }
            }
            Command::SetLease { is_held } => self.set_lease(now, is_held),
            Command::RestartRecoveries => self.replicator.restart_recoveries(now.monotonic),
            Command::SetControlPlan(plan) => {
                self.control_plan = plan;
                self.apply_map_to_replica(now, ShardId::CONTROL);
            }
            Command::DeliverSurvey(survey) => {
                if let Some(Machine::Controller(controller)) = self.find_machine(ShardId::CONTROL) {
                    controller.handle_survey(now, &survey);
                }
            }
            Command::ForceReplica { shard, history_number } => {
                if let Err(error) =
                    self.replicator.force_sole_voter(now.monotonic, shard, history_number)
                {
                    tracing::warn!(%shard, %error, "cannot force the replica yet");
                }
            }
            Command::BootstrapGroup { shard, is_disk_current } => {
                self.bootstrap_group(now, shard, is_disk_current)
            }
            Command::SetLiveness { peer, boot_id } => self.set_liveness(now, peer, boot_id),
            Command::SetSuspicion { peer, is_suspected } => {
                self.replicator.set_peer_suspicion(peer, is_suspected)
            }
            Command::DeliverAnswer { shard, answer } => self.deliver_answer(now, shard, answer),
            Command::ResetRoute(shard) => iter_kernels(&mut self.leaders)
                .for_each(|kernel| kernel.handle_route_reset(now, shard)),
            Command::VouchForDisk { vouch_id, shard, is_disk_copied } => {
                let result = self.replicator.vouch_for_disk(now.monotonic, shard, is_disk_copied);
                self.events.push(Event::VouchFinished { vouch_id, shard, result });
            }
            Command::ReleaseCaches => {
                iter_kernels(&mut self.leaders).for_each(Kernel::release_caches);
                self.engine.release_idle_instances();
            }
            Command::BeginShutdown => {
                self.is_shutting_down = true;
                self.transfer_leaderships(now);
            }
            Command::MarkIneligible { peer, deadline } => {
                self.replicator.mark_peer_ineligible(peer, deadline);
                self.failback.postpone_transfers(peer);
            }
            Command::SetStarvation { node, percent } => {
                self.replicator.set_starvation_percent(node, percent)
            }
            Command::SetReplicaLoad { shard, peer, load } => {
                self.balancing.handle_report(now.monotonic, (shard, peer), load)
            }
            Command::YieldLeaderships => self.yield_leaderships(now.monotonic),
            Command::BalanceLeaderships { recent_lost_percent } => {
                self.balance_leaderships(now.monotonic, recent_lost_percent)
            }
            Command::Tick { machine_busy_percent } => {
                self.replicator.set_machine_busy_percent(machine_busy_percent);
                let depth = choose_pipeline_depth(self.config.pipeline_depth, machine_busy_percent);
                self.leaders.values_mut().for_each(|leader| leader.pipeline_depth = depth);
                iter_kernels(&mut self.leaders).for_each(|kernel| kernel.handle_tick(now));
                self.uncompiled_modules.retain(|&module| is_compiling(&*self.engine, module));
                self.expire_cuts(now);
                self.sample_queue_heads();
                self.start_leaders(now);
                self.handle_balancing_tick(now.monotonic);
                self.transfer_leaderships(now);
                self.is_summary_stale = true;
            }
        }
        // A state machine must not run after its replica has lost the leadership.
        self.handle_replication_events(now);
    }

    fn deliver_input(&mut self, now: Now, shard: ShardId, input: LeaderInput) {
        if self.is_migrating(shard) {
            return;
        }
        if let LeaderInput::Request(Request {
            reply_to,
            principal,
            body: RequestBody::Backup(_, request),
        }) = input
        {
            return self.handle_backup_request(now, shard, reply_to, principal, request);
        }
        if let LeaderInput::Frame { cuts, .. } = &input
            && !cuts.is_empty()
            && let Some(leader) = self.leaders.get_mut(&shard)
        {
            leader.cuts.handle_marks(now.monotonic, cuts, &mut self.replicator);
        }
        if let Some(wasm) = input.get_uploaded_module() {
            self.engine.precompile_module(wasm.clone());
        }
        if let Some(leader) = self.leaders.get_mut(&shard)
            && let Some(refusal) = leader.handle_input(now, input)
        {
            self.events.push(Event::Released { shard, outputs: vec![refusal], cuts: Vec::new() });
        }
    }

    fn deliver_answer(&mut self, now: Now, shard: ShardId, answer: ControlAnswer) {
        let Some(Machine::Kernel(kernel)) = self.find_machine(shard) else { return };
        match answer {
            ControlAnswer::Module { module, wasm } => kernel.handle_module(now, module, wasm),
            ControlAnswer::ActionRecorded { key } => kernel.handle_recorded_actions(&key),
        }
    }

    fn bootstrap_group(&mut self, now: Now, shard: ShardId, is_disk_current: bool) {
        let ShardPlacement { founders, preferred_leader, .. } = &self.map.shards[&shard];
        self.replicator.bootstrap_group(now.monotonic, shard, founders, *preferred_leader);
        if is_disk_current {
            self.replicator.allow_majority_bootstrap(shard);
        }
        self.is_summary_stale = true;
    }

    fn find_machine(&mut self, shard: ShardId) -> Option<&mut Machine> {
        self.leaders.get_mut(&shard).map(Leader::get_machine_mut)
    }

    fn set_map(&mut self, now: Now, map: Arc<ClusterMap>) {
        let previous_map = mem::replace(&mut self.map, map);
        self.successors = choose_successors(&self.map);
        let nodes = self.map.nodes.keys().copied();
        self.replicator
            .set_primary_nodes(nodes.filter(|&node| self.map.is_in_primary_domain(node)).collect());
        // Shard IDs only rise, so a missing shard up to this one is not new. It has been abandoned,
        // and is empty unless a forced recovery of the control group has lost its placement.
        let last_shard =
            previous_map.shards.keys().next_back().max(self.map.shards.keys().next_back()).copied();
        for shard in self.replicator.list_shards() {
            if !self.map.shards.contains_key(&shard) && Some(shard) <= last_shard {
                if self.is_replica_empty(shard) {
                    tracing::info!(%shard, "deleting the empty replica of an abandoned shard");
                    self.replicator.abandon_group(now.monotonic, shard);
                } else if self.leaders.contains_key(&shard) {
                    self.replicator.resign_leadership(now.monotonic, shard);
                }
            }
            self.apply_map_to_replica(now, shard);
        }
        for kernel in iter_kernels(&mut self.leaders) {
            set_kernel_shards(kernel, &self.map, &self.config);
        }
        // The map may have ended a pending leadership.
        self.handle_replication_events(now);
        self.is_summary_stale = true;
        self.start_leaders(now);
    }

    fn has_rows(&self, shard: ShardId) -> bool {
        let mut has_rows = false;
        self.state.create_reader(shard).scan(&[], &[u8::MAX], &mut |_, _| {
            has_rows = true;
            ControlFlow::Break(())
        });
        has_rows
    }

    /// Whether the local replica has applied its whole log, from the first index, and has no rows.
    fn is_replica_empty(&self, shard: ShardId) -> bool {
        let status = self.replicator.get_status(shard).unwrap_or_default();
        status.first_index <= 1
            && status.applied_index == status.last_index
            && !self.has_rows(shard)
    }

    fn apply_map_to_replica(&mut self, now: Now, shard: ShardId) {
        if let Some(placement) = self.map.shards.get(&shard) {
            self.replicator.set_target_nodes(
                now.monotonic,
                shard,
                placement.target_version,
                &placement.replicas,
            );
            let successor = self.successors.get(&shard).copied();
            self.replicator.set_preferred_leaders(shard, placement.preferred_leader, successor);
        }
        let plan = self.control_plan.as_ref().filter(|_| shard == ShardId::CONTROL);
        let number = match self.map.is_frozen(shard) {
            true => FROZEN_HISTORY_NUMBER,
            false => {
                self.map.get_history_number(shard).max(plan.map_or(0, |plan| plan.history_number))
            }
        };
        self.replicator.set_min_history_number(now.monotonic, shard, number);
    }

    fn set_liveness(&mut self, now: Now, peer: NodeId, boot_id: Option<u64>) {
        match boot_id {
            Some(boot_id) => self.live_peers.insert(peer, boot_id),
            None => self.live_peers.remove(&peer),
        };
        if let Some(Machine::Controller(controller)) = self.find_machine(ShardId::CONTROL) {
            controller.set_peer_reachability(peer, boot_id.is_some());
        }
        self.replicator.set_peer_liveness(now.monotonic, peer, boot_id);
    }

    /// Returns whether any entry was proposed.
    fn propose_batches(&mut self, now: Now) -> bool {
        let previous_count = self.proposals.proposed_entry_count;
        for leader in self.leaders.values_mut() {
            leader.propose_batch(now, &mut self.replicator, &mut self.events, &mut self.proposals);
        }
        self.proposals.proposed_entry_count > previous_count
    }

    fn run_replication_step(&mut self, now: Now) {
        // Only this step applies entries, so held responses leave before any later one.
        for leader in self.leaders.values_mut() {
            leader.advance_cuts(now.monotonic, &mut self.events);
        }
        self.replicator.run_step(now.monotonic);
        self.handle_replication_events(now);
    }

    fn handle_replication_events(&mut self, now: Now) {
        while let Some(event) = self.replicator.poll_event() {
            self.is_summary_stale |= !matches!(event, ReplicationEvent::Applied { .. });
            self.handle_replication_event(now, event);
        }
    }

    fn handle_replication_event(&mut self, now: Now, event: ReplicationEvent) {
        match event {
            ReplicationEvent::Applied { shard, index } => {
                self.count_applied_entries(shard);
                if let Some(leader) = self.leaders.get_mut(&shard) {
                    leader.handle_applied(now, index, &mut self.events, &mut self.proposals);
                }
                self.replace_finished_loader(now, shard);
                self.advance_migration(now, shard, index);
            }
            ReplicationEvent::LeaderReady { shard, term } => {
                self.pending_terms.insert(shard, term);
                self.start_leaders(now);
            }
            ReplicationEvent::LeadershipLost { shard } => self.stop_leader(now, shard),
            ReplicationEvent::LeaderChanged { shard, leader, term } => {
                self.events.push(Event::LeaderChanged { shard, leader, term });
            }
            ReplicationEvent::ReplicaCreated { shard } => {
                self.apply_map_to_replica(now, shard);
                self.prepare_stored_modules(shard);
            }
            ReplicationEvent::ReplicaRemoved { shard } => {
                self.events.push(Event::LeaderChanged { shard, leader: None, term: 0 });
            }
            ReplicationEvent::MembershipChanged { .. } => {}
        }
    }

    fn prepare_stored_modules(&mut self, shard: ShardId) {
        if shard != ShardId::CONTROL {
            visit_stored_modules(&*self.state.create_reader(shard), |module, wasm| {
                self.engine.prepare_module(module, wasm);
                self.uncompiled_modules.push(module);
            });
        }
    }
}

fn is_compiling(engine: &dyn Engine, module: ModuleHash) -> bool {
    matches!(engine.get_module_status(module), ModuleStatus::Compiling)
}

fn iter_kernels(leaders: &mut BTreeMap<ShardId, Leader>) -> impl Iterator<Item = &mut Kernel> {
    leaders.values_mut().filter_map(|leader| match leader.get_machine_mut() {
        Machine::Kernel(kernel) => Some(&mut **kernel),
        Machine::Controller(_) | Machine::Loader(_) | Machine::Migrator(_) => None,
    })
}

//! Shards that each run a [`Policy`], with simulated messages, CPU time and moves.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use vatwork_placement::{Contact, Move, MoveReason, Offer, Peer, Policy, ShardView};
use vatwork_types::{ComponentId, Epoch, MonotonicTime, ShardId};

use crate::traffic::{Operation, Random, Traffic};

const STEP: Duration = Duration::from_millis(20);
const STEPS_PER_SECOND: u32 = 50;
/// The time constant of loads, in seconds.
const LOAD_TIME_S: f32 = 5.0;
/// What a move takes of the source's worker, and of the destination's.
const MOVE_COST: Duration = Duration::from_millis(12);

#[derive(Clone, Default)]
pub struct Component {
    pub shard: usize,
    pub is_pinned: bool,
    /// Each of its moves is aborted.
    pub fails_to_move: bool,
    pub attempt_count: u32,
    pub move_count: u32,
    /// What a client's call costs beyond [`Cluster::delivery_us`].
    pub extra_delivery_us: f32,
    cpu_percent: f32,
    second_cpu_us: f32,
}

/// The thread of one machine.
#[derive(Clone, Default)]
pub struct Worker {
    /// The load that no component of its shards causes, such as that of its followers.
    pub base_percent: f32,
    /// The mean share of the time that the machine's host takes. Each second has from 0 to twice this.
    pub stolen_share: f32,
    pub load_percent: f32,
    second_us: f32,
    second_move_count: u32,
}

/// What happened in a period.
#[derive(Clone, Copy, Debug, Default)]
pub struct Figures {
    pub move_count: u32,
    /// The moves that have the reason [`MoveReason::Load`].
    pub shed_count: u32,
    pub report_request_count: u32,
    pub deferral_count: u32,
    /// The most arrivals and departures of one worker in one second.
    pub max_worker_move_count: u32,
    operation_count: u32,
    local_operation_count: u32,
    message_count: u32,
    local_message_count: u32,
}

impl Figures {
    /// Of the operations with messages between components, those that stayed in one shard.
    pub fn get_local_operation_share(&self) -> f64 {
        f64::from(self.local_operation_count) / f64::from(self.operation_count.max(1))
    }

    pub fn get_local_message_share(&self) -> f64 {
        f64::from(self.local_message_count) / f64::from(self.message_count.max(1))
    }
}

pub struct Cluster {
    pub components: Vec<Component>,
    /// The CPU time of one delivery.
    pub delivery_us: f32,
    /// What a message between two shards adds to each one's worker.
    pub remote_us: f32,
    pub move_duration: Duration,
    /// The probability that a shard gets a new leader, with a new policy, in one second.
    pub handover_probability: f64,
    pub has_fixed_sessions: bool,
    pub destinations: Vec<ShardId>,
    pub policies: Vec<Policy>,
    /// At first, each shard has the worker with its own index.
    pub workers: Vec<Worker>,
    pub worker_indexes: Vec<usize>,
    /// The moves in progress.
    moves: Vec<ActiveMove>,
    now: MonotonicTime,
    random: Random,
    figures: Figures,
}

struct ActiveMove {
    source: usize,
    request: Move,
    /// When the offer or the image reaches the destination.
    time: MonotonicTime,
    is_accepted: bool,
}

struct View<'a> {
    shard: usize,
    load_percent: f32,
    components: &'a [Component],
    destinations: &'a [ShardId],
    requested_shards: Vec<ShardId>,
}

fn to_id(index: usize) -> ComponentId {
    ComponentId { shard: ShardId(0), epoch: Epoch(1), counter: index as u64 }
}

impl ShardView for View<'_> {
    fn get_load_percent(&self) -> u8 {
        self.load_percent as u8
    }

    fn get_own_load_percent(&self) -> u8 {
        let components = self.components.iter().filter(|component| component.shard == self.shard);
        components.map(|component| component.cpu_percent).sum::<f32>().min(self.load_percent) as u8
    }

    fn get_destinations(&self) -> &[ShardId] {
        self.destinations
    }

    fn get_cpu_percent(&self, component: ComponentId) -> f32 {
        self.components[component.counter as usize].cpu_percent
    }

    fn is_hosted(&mut self, component: ComponentId) -> bool {
        self.components[component.counter as usize].shard == self.shard
    }

    fn is_movable(&mut self, component: ComponentId) -> bool {
        self.is_hosted(component) && !self.components[component.counter as usize].is_pinned
    }

    fn estimate_move_cost(&mut self, _: ComponentId) -> Duration {
        MOVE_COST
    }

    fn request_report(&mut self, shard: ShardId) {
        self.requested_shards.push(shard);
    }
}

impl Cluster {
    /// The components are spread round-robin, in a random order.
    pub fn new(seed: u64, shard_count: usize, component_count: usize) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let indexes = rand::seq::index::sample(&mut random, component_count, component_count);
        let create_component =
            |index| Component { shard: index % shard_count, ..Default::default() };
        let mut cluster = Self {
            components: indexes.into_iter().map(create_component).collect(),
            delivery_us: 20.0,
            remote_us: 0.0,
            move_duration: STEP,
            handover_probability: 0.0,
            has_fixed_sessions: false,
            destinations: Vec::new(),
            policies: Vec::new(),
            workers: Vec::new(),
            worker_indexes: Vec::new(),
            moves: Vec::new(),
            now: MonotonicTime(0),
            random,
            figures: Figures::default(),
        };
        cluster.add_shards(shard_count);
        cluster
    }

    pub fn add_shards(&mut self, count: usize) {
        for _ in 0..count {
            let shard = ShardId(self.policies.len() as u32);
            self.destinations.push(shard);
            self.policies.push(Policy::new(self.now, shard, self.random.random()));
            self.worker_indexes.push(self.workers.len());
            self.workers.push(Worker::default());
        }
    }

    pub fn run_traffic(&mut self, traffic: &impl Traffic, duration_s: u32) -> Figures {
        let mut operation = Operation::default();
        for _ in 0..duration_s {
            for _ in 0..STEPS_PER_SECOND {
                for _ in 0..traffic.get_rate() / STEPS_PER_SECOND {
                    operation.messages.clear();
                    traffic.draw_operation(&mut self.random, &mut operation);
                    self.run_operation(&operation);
                }
                self.now = self.now + STEP;
                let due_moves = self.moves.extract_if(.., |active| active.time <= self.now);
                Vec::from_iter(due_moves).into_iter().for_each(|active| self.advance_move(active));
                (0..self.policies.len()).for_each(|shard| self.poll_policy(shard));
            }
            self.update_loads();
            for shard in 0..self.policies.len() {
                if self.random.random_bool(self.handover_probability) {
                    self.replace_leader(shard);
                }
            }
        }
        std::mem::take(&mut self.figures)
    }

    /// The load of each shard's worker.
    pub fn list_loads(&self) -> Vec<f32> {
        self.worker_indexes.iter().map(|index| self.workers[*index].load_percent).collect()
    }

    pub fn get_max_load(&self) -> f32 {
        self.list_loads().into_iter().fold(0.0, f32::max)
    }

    fn get_worker(&mut self, shard: usize) -> &mut Worker {
        &mut self.workers[self.worker_indexes[shard]]
    }

    /// Erases the volatile state of `shard`, and aborts its moves.
    fn replace_leader(&mut self, shard: usize) {
        self.policies[shard] = Policy::new(self.now, ShardId(shard as u32), self.random.random());
        self.moves.retain(|active| active.source != shard);
    }

    pub fn count_components(&self) -> Vec<usize> {
        let mut counts = vec![0; self.policies.len()];
        self.components.iter().for_each(|component| counts[component.shard] += 1);
        counts
    }

    fn run_operation(&mut self, operation: &Operation) {
        let peer = if self.has_fixed_sessions { Peer::FixedSession } else { Peer::OtherSession };
        self.record_contact(operation.target, peer, true);
        let target = &mut self.components[operation.target];
        target.second_cpu_us += self.delivery_us + target.extra_delivery_us;
        let mut local_count = 0;
        for &(sender, receiver) in &operation.messages {
            let [source, destination] =
                [sender, receiver].map(|index| self.components[index].shard);
            for (component, peer, shard) in
                [(sender, receiver, destination), (receiver, sender, source)]
            {
                self.record_contact(
                    component,
                    Peer::Component(to_id(peer), ShardId(shard as u32)),
                    component == receiver,
                );
            }
            self.components[receiver].second_cpu_us += self.delivery_us;
            if source == destination {
                local_count += 1;
            } else {
                for shard in [source, destination] {
                    self.get_worker(shard).second_us += self.remote_us;
                }
                self.send_report(source, destination);
                self.send_report(destination, source);
            }
        }
        let message_count = operation.messages.len() as u32;
        self.figures.message_count += message_count;
        self.figures.local_message_count += local_count;
        self.figures.operation_count += u32::from(message_count > 0);
        self.figures.local_operation_count +=
            u32::from(message_count > 0 && local_count == message_count);
    }

    fn record_contact(&mut self, index: usize, peer: Peer, is_inbound: bool) {
        let policy = &mut self.policies[self.components[index].shard];
        if policy.should_sample() {
            policy.add_sample(self.now, Contact { component: to_id(index), peer, is_inbound });
        }
    }

    fn send_report(&mut self, source: usize, destination: usize) {
        let load_percent = self.get_worker(source).load_percent as u8;
        let report = self.policies[source].create_report(self.now, load_percent);
        self.policies[destination].record_report(self.now, ShardId(source as u32), report);
    }

    fn advance_move(&mut self, active: ActiveMove) {
        let ActiveMove { source, request, .. } = active;
        let destination = request.destination.0 as usize;
        if active.is_accepted {
            return self.finish_move(source, request);
        }
        let offer = Offer {
            component: request.component,
            source: ShardId(source as u32),
            source_percent: self.get_worker(source).load_percent as u8,
            cost: MOVE_COST,
        };
        let load_percent = self.get_worker(destination).load_percent as u8;
        match self.policies[destination].admit_offer(self.now, offer, load_percent) {
            Ok(()) => {
                let time = self.now + self.move_duration;
                self.moves.push(ActiveMove { time, is_accepted: true, ..active });
            }
            Err(delay) => {
                self.figures.deferral_count += 1;
                self.policies[source].record_deferral(self.now, request.component, delay);
            }
        }
        self.send_report(destination, source);
    }

    fn finish_move(&mut self, shard: usize, request: Move) {
        let component = &mut self.components[request.component.counter as usize];
        let (destination, has_left) = (request.destination.0 as usize, !component.fails_to_move);
        component.attempt_count += 1;
        if has_left {
            component.shard = destination;
            component.move_count += 1;
            self.figures.move_count += 1;
            self.figures.shed_count += u32::from(request.reason == MoveReason::Load);
            for worker_shard in [shard, destination] {
                let worker = self.get_worker(worker_shard);
                worker.second_us += MOVE_COST.as_micros() as f32;
                worker.second_move_count += 1;
            }
            self.policies[destination].record_arrival(
                self.now,
                request.component,
                request.series_length,
            );
        }
        self.policies[shard].record_move_end(self.now, request.component, has_left);
        self.send_report(destination, shard);
    }

    fn poll_policy(&mut self, shard: usize) {
        if self.policies[shard].get_deadline().is_none_or(|deadline| deadline > self.now) {
            return;
        }
        let mut view = View {
            shard,
            load_percent: self.get_worker(shard).load_percent,
            components: &self.components,
            destinations: &self.destinations,
            requested_shards: Vec::new(),
        };
        while let Some(request) = self.policies[shard].poll_move(self.now, &mut view) {
            let time = self.now + STEP;
            self.moves.push(ActiveMove { source: shard, request, time, is_accepted: false });
        }
        let deadline = self.policies[shard].get_deadline();
        assert!(deadline.is_none_or(|time| time > self.now), "shard={shard} would poll in a loop");
        for peer in view.requested_shards {
            self.figures.report_request_count += 1;
            self.send_report(peer.0 as usize, shard);
        }
    }

    /// Stolen time prolongs all work, also the measured CPU time of components.
    fn update_loads(&mut self) {
        let slowdowns = Vec::from_iter(self.workers.iter().map(|worker| {
            1.0 / (1.0 - worker.stolen_share * self.random.random_range(0.0..2.0)).max(0.3)
        }));
        for component in &mut self.components {
            let (cpu_us, index) = (
                std::mem::take(&mut component.second_cpu_us),
                self.worker_indexes[component.shard],
            );
            let percent = slowdowns[index] * cpu_us / 10_000.0;
            component.cpu_percent += (percent - component.cpu_percent) / LOAD_TIME_S;
            self.workers[index].second_us += cpu_us;
        }
        for (worker, slowdown) in self.workers.iter_mut().zip(slowdowns) {
            let percent = worker.base_percent + std::mem::take(&mut worker.second_us) / 10_000.0;
            worker.load_percent +=
                ((slowdown * percent).min(100.0) - worker.load_percent) / LOAD_TIME_S;
            let max_count = &mut self.figures.max_worker_move_count;
            *max_count = std::mem::take(&mut worker.second_move_count).max(*max_count);
        }
    }
}

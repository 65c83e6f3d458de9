//! Shards that each run a [`Policy`], with simulated messages, CPU time and moves.

use std::time::Duration;

use rand::SeedableRng;
use vatwork_placement::{Contact, LoadReport, Move, Peer, Policy, ShardView};
use vatwork_types::{ComponentId, Epoch, MonotonicTime, ShardId};

use crate::traffic::{Operation, Random, Traffic};

const STEP: Duration = Duration::from_millis(20);
const STEPS_PER_SECOND: u32 = 50;
/// The time constant of loads, in seconds.
const LOAD_TIME_S: f32 = 5.0;

#[derive(Clone, Default)]
pub struct Component {
    pub shard: usize,
    pub is_pinned: bool,
    /// Each of its moves is aborted.
    pub fails_to_move: bool,
    pub attempt_count: u32,
    /// What a client's call costs beyond [`Cluster::delivery_us`].
    pub extra_delivery_us: f32,
    cpu_percent: f32,
    second_cpu_us: f32,
}

/// What happened in a period.
#[derive(Clone, Copy, Debug, Default)]
pub struct Figures {
    pub move_count: u32,
    pub report_request_count: u32,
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
    pub has_fixed_sessions: bool,
    pub destinations: Vec<ShardId>,
    pub policies: Vec<Policy>,
    pub load_percents: Vec<f32>,
    /// Each shard's moves in progress, which take one step.
    moves: Vec<Vec<Move>>,
    now: MonotonicTime,
    random: Random,
    figures: Figures,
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
        self.load_percent.min(100.0) as u8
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
            has_fixed_sessions: false,
            destinations: Vec::new(),
            policies: Vec::new(),
            load_percents: Vec::new(),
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
            self.policies.push(Policy::new(shard, rand::Rng::random(&mut self.random)));
            self.load_percents.push(0.0);
            self.moves.push(Vec::new());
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
                for shard in 0..self.policies.len() {
                    std::mem::take(&mut self.moves[shard])
                        .into_iter()
                        .for_each(|request| self.finish_move(shard, request));
                }
                (0..self.policies.len()).for_each(|shard| self.poll_policy(shard));
            }
            self.update_loads();
        }
        std::mem::take(&mut self.figures)
    }

    pub fn get_max_load(&self) -> f32 {
        self.load_percents.iter().copied().fold(0.0, f32::max)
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
        let report = LoadReport {
            load_percent: self.load_percents[source].min(100.0) as u8,
            component_count: self.policies[source].count_components(),
        };
        self.policies[destination].record_report(self.now, ShardId(source as u32), report);
    }

    fn finish_move(&mut self, shard: usize, request: Move) {
        let component = &mut self.components[request.component.counter as usize];
        let (destination, has_left) = (request.destination.0 as usize, !component.fails_to_move);
        component.attempt_count += 1;
        if has_left {
            component.shard = destination;
            self.figures.move_count += 1;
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
            load_percent: self.load_percents[shard],
            components: &self.components,
            destinations: &self.destinations,
            requested_shards: Vec::new(),
        };
        self.moves[shard]
            .extend(std::iter::from_fn(|| self.policies[shard].poll_move(self.now, &mut view)));
        for peer in view.requested_shards {
            self.figures.report_request_count += 1;
            self.send_report(peer.0 as usize, shard);
        }
    }

    fn update_loads(&mut self) {
        self.load_percents.iter_mut().for_each(|percent| *percent -= *percent / LOAD_TIME_S);
        for component in &mut self.components {
            let percent = std::mem::take(&mut component.second_cpu_us) / 10_000.0;
            component.cpu_percent += (percent - component.cpu_percent) / LOAD_TIME_S;
            self.load_percents[component.shard] += percent / LOAD_TIME_S;
        }
    }
}

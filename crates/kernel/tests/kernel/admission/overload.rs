//! Three times the capacity, in each shape, beside bystanders that use the same sessions.
//!
//! A shard runs for a tenth of the time, so with cheap calls 300 sessions stand for 3,000.

use vatwork_client::{Cause, Overload, Reference, SessionOptions};
use vatwork_types::{ComponentId, request::Principal, session::Command};

use super::{
    load::{Load, Pacing},
    simulation::{Simulation, create_shedding_options},
};
use crate::support::OPERATOR;

const HUB_SHARD: u32 = 1;
const CHEAP: u64 = 0;
const EXPENSIVE: u64 = 1;
const MAX_BYSTANDER_LATENCY_MS: u64 = 30;

#[derive(Clone, Copy, Debug)]
struct Shape {
    /// The components between a client and the hub. With 0, the client calls the hub.
    relay_count: u32,
    /// The shards of the sessions and of their first relays. With 0, that is the hub's.
    caller_shard_count: u32,
    session_count: u32,
    hub_count: usize,
    method: &'static str,
    yield_count: u64,
    sheds_load: bool,
}

const LOCAL: Shape = Shape {
    relay_count: 0,
    caller_shard_count: 0,
    session_count: 2,
    hub_count: 1,
    method: "work",
    yield_count: CHEAP,
    sheds_load: true,
};
const INNER: Shape =
    Shape { relay_count: 1, caller_shard_count: 8, session_count: 8, method: "forward", ..LOCAL };

struct Deployment {
    simulation: Simulation,
    hubs: Vec<ComponentId>,
    load: Load,
    bystanders: Load,
}

async fn deploy_shape(shape: Shape) -> Deployment {
    let mut simulation = Simulation::new(1 + shape.caller_shard_count, 0).await;
    let hubs: Vec<_> = (0..shape.hub_count).map(|_| simulation.spawn_worker(HUB_SHARD)).collect();
    let neighbor = simulation.spawn_worker(HUB_SHARD);
    let get_shard = |index: u32| {
        index.checked_rem(shape.caller_shard_count).map_or(HUB_SHARD, |index| index + 2)
    };
    let sessions: Vec<_> = (0..shape.session_count)
        .map(|index| {
            let relays =
                (0..shape.relay_count).map(|hop| simulation.spawn_worker(get_shard(index + hop)));
            (
                get_shard(index),
                [neighbor].into_iter().chain(relays).chain(hubs.iter().copied()).collect(),
            )
        })
        .collect();
    let options = SessionOptions { sheds_load: shape.sheds_load, ..SessionOptions::default() };
    let (mut paths, mut bystander_paths) = (Vec::new(), Vec::<Vec<Reference>>::new());
    for roots in simulation.import_roots(&options, sessions).await {
        let (others, hubs) = roots.split_at(1 + shape.relay_count as usize);
        paths.extend(hubs.iter().map(|hub| [&others[1..], std::slice::from_ref(hub)].concat()));
        // A session that sheds no load keeps its calls to one relay in order.
        let bystander_count = if shape.sheds_load { others.len() } else { 1 };
        bystander_paths.extend(others[..bystander_count].iter().map(|root| vec![root.clone()]));
    }
    let load = Load::new(paths, shape.method, shape.yield_count, Pacing::Concurrency(0));
    let bystanders = Load::new(bystander_paths, "add", CHEAP, Pacing::CallsPerSecond(200.0));
    Deployment { simulation, hubs, load, bystanders }
}

impl Deployment {
    /// Returns the interval, and the hubs' deliveries per second in it.
    async fn run_phase(&mut self, pacing: Pacing, duration_ms: u64) -> (std::ops::Range<u64>, f64) {
        let initial_count = self.simulation.work_count.get();
        self.load.pacing = pacing;
        let loads = &mut [&mut self.load, &mut self.bystanders];
        let interval = self.simulation.run_loads(loads, duration_ms).await;
        (
            interval,
            (self.simulation.work_count.get() - initial_count) as f64 * 1e3 / duration_ms as f64,
        )
    }

    /// The hubs' rate with a backlog that is too short to be refused. Results are discarded after 2 s.
    async fn measure_peak(&mut self, shape: Shape) -> f64 {
        let pacing = Pacing::Concurrency(if shape.yield_count == CHEAP { 300 } else { 50 });
        let is_one_way = matches!(shape.method, "notify" | "defer");
        let pacing = if is_one_way { Pacing::CallsPerSecond(1020.0) } else { pacing };
        self.run_phase(pacing, 2000).await;
        let (_, peak_rate) = self.run_phase(pacing, if is_one_way { 500 } else { 2000 }).await;
        self.run_phase(Pacing::Concurrency(0), 200).await;
        peak_rate
    }

    async fn finish_loads(&mut self) {
        self.simulation.finish_loads(&mut [&mut self.load, &mut self.bystanders]).await;
        self.simulation.cluster.run_until_idle();
        self.simulation.cluster.audit_state();
        assert_eq!(self.load.count_results(), self.simulation.work_count.get());
        assert_eq!(self.bystanders.list_refusals(0..u64::MAX), []);
        self.bystanders.assert_order_of_each_path();
    }
}

async fn check_threefold_overload(shape: Shape) {
    let mut deployment = deploy_shape(shape).await;
    let peak_rate = deployment.measure_peak(shape).await;
    let [normal, excessive] = [0.5, 3.0].map(|factor| Pacing::CallsPerSecond(factor * peak_rate));
    let (quiet, _) = deployment.run_phase(normal, 1000).await;
    let (onset, onset_rate) = deployment.run_phase(excessive, 4000).await;
    let (steady, steady_rate) = deployment.run_phase(excessive, 3000).await;
    deployment.run_phase(normal, 2000).await;
    let (recovered, _) = deployment.run_phase(normal, 1000).await;
    deployment.finish_loads().await;

    let Deployment { load, bystanders, hubs, .. } = &deployment;
    let steady_ms = load.get_p99_latency_ms(steady.clone());
    let [quiet_ms, recovered_ms] =
        [&quiet, &recovered].map(|interval| load.get_max_latency_ms(interval.clone()));
    let bystander_ms = bystanders.get_max_latency_ms(onset.start..u64::MAX);
    println!(
        "peak_rate={peak_rate} onset_rate={onset_rate} steady_rate={steady_rate:.0} quiet_ms={quiet_ms} \
         steady_ms={steady_ms} recovered_ms={recovered_ms} bystander_ms={bystander_ms}"
    );
    // The onset includes refusing the backlog of the first second.
    assert!(onset_rate.min(steady_rate) >= 0.9 * peak_rate);
    assert!(steady_ms <= 1000 && recovered_ms <= 2 * quiet_ms + 5);
    assert!(bystander_ms <= MAX_BYSTANDER_LATENCY_MS);
    assert_eq!(load.list_refusals(recovered), []);
    assert_eq!(load.list_refusals(quiet), []);
    let cause = if shape.relay_count == 0 { Cause::TargetQueue } else { Cause::DownstreamQueue };
    let is_expected = |overload: &Overload| {
        overload.cause == Cause::ClientQueue
            || (overload.cause == cause
                && overload.component.is_some_and(|hub| hubs.contains(&hub)))
    };
    assert_eq!(load.list_refusals(steady).iter().find(|overload| !is_expected(overload)), None);
    if shape.relay_count == 0 {
        load.assert_order_of_each_path();
    }
}

macro_rules! define_overload_tests {
    ($($name:ident: $shape:expr,)*) => {
        /// Goodput stays at the peak, latency is bounded and recovers, and no bystander notices.
        mod threefold_overload_is_contained {
            use super::*;
            $(#[tokio::test(start_paused = true)]
            async fn $name() {
                check_threefold_overload($shape).await;
            })*
        }
    };
}

define_overload_tests! {
    with_cheap_calls: LOCAL,
    with_cheap_calls_of_many_sessions: Shape { session_count: 300, ..LOCAL },
    with_cheap_calls_to_many_targets: Shape { hub_count: 10, ..LOCAL },
    with_expensive_calls: Shape { yield_count: EXPENSIVE, ..LOCAL },
    with_expensive_calls_of_many_sessions: Shape { yield_count: EXPENSIVE, session_count: 2000, ..LOCAL },
    with_sessions_in_other_shards: Shape { caller_shard_count: 4, session_count: 4, ..LOCAL },
    with_a_cheap_inner_hub: INNER,
    with_a_cheap_inner_hub_of_many_callers: Shape { session_count: 300, ..INNER },
    with_an_expensive_inner_hub: Shape { yield_count: EXPENSIVE, ..INNER },
    with_an_expensive_inner_hub_of_many_callers: Shape { yield_count: EXPENSIVE, session_count: 1000, ..INNER },
    with_an_inner_hub_in_the_shard_of_its_callers: Shape { yield_count: EXPENSIVE, caller_shard_count: 0, ..INNER },
    with_three_hops_before_the_hub: Shape { yield_count: EXPENSIVE, relay_count: 3, ..INNER },
    with_one_way_messages: Shape { yield_count: EXPENSIVE, relay_count: 2, method: "notify", ..INNER },
    with_messages_that_a_handler_sends: Shape { yield_count: EXPENSIVE, method: "defer", ..INNER },
}

#[tokio::test(start_paused = true)]
async fn batch_of_a_session_that_sheds_no_load_delays_none_of_its_calls_to_other_targets() {
    for shape in [
        LOCAL,
        Shape { yield_count: EXPENSIVE, ..LOCAL },
        Shape { yield_count: EXPENSIVE, ..INNER },
    ] {
        let shape = Shape { sheds_load: false, session_count: 1, ..shape };
        let mut deployment = deploy_shape(shape).await;
        let peak_rate = deployment.measure_peak(shape).await;
        let (interval, rate) =
            deployment.run_phase(Pacing::CallsPerSecond(3.0 * peak_rate), 5000).await;
        deployment.finish_loads().await;
        let bystander_ms = deployment.bystanders.get_max_latency_ms(interval);
        println!("shape={shape:?} peak_rate={peak_rate} rate={rate} bystander_ms={bystander_ms}");
        assert!(rate >= 0.9 * peak_rate && bystander_ms <= MAX_BYSTANDER_LATENCY_MS);
        assert_eq!(deployment.load.list_refusals(0..u64::MAX), []);
        deployment.load.assert_order_of_each_path();
    }
}

#[tokio::test(start_paused = true)]
async fn light_caller_of_a_flooded_target_is_neither_refused_nor_delayed() {
    for shape in [
        LOCAL,
        Shape { yield_count: EXPENSIVE, ..LOCAL },
        Shape { yield_count: EXPENSIVE, ..INNER },
    ] {
        let mut deployment = deploy_shape(shape).await;
        let peak_rate = deployment.measure_peak(shape).await;
        let Deployment { simulation, hubs, load, .. } = &mut deployment;
        let shard = if shape.relay_count == 0 { HUB_SHARD } else { HUB_SHARD + 1 };
        let paths =
            simulation.import_roots(&create_shedding_options(), [(shard, hubs.clone())]).await;
        let mut light = Load::new(paths, "add", CHEAP, Pacing::CallsPerSecond(20.0));
        load.pacing = Pacing::CallsPerSecond(3.0 * peak_rate);
        let interval = simulation.run_loads(&mut [load, &mut light], 4000).await;
        assert!(!load.list_refusals(interval.clone()).is_empty());
        assert_eq!(light.list_refusals(interval.clone()), []);
        assert!(light.get_max_latency_ms(interval) <= MAX_BYSTANDER_LATENCY_MS);
    }
}

/// The hottest target is offered 30 times its fair share, so a second of its calls would take 30.
#[tokio::test(start_paused = true)]
async fn overload_of_skewed_targets_recovers_although_they_get_equal_shares() {
    let mut simulation = Simulation::new(1, 0).await;
    let targets: Vec<_> = (0..100).map(|_| simulation.spawn_worker(1)).collect();
    let sessions = simulation.import_roots(&create_shedding_options(), vec![(1, targets); 4]).await;
    let root = sessions[0][0].clone();
    let ranked_roots = sessions.into_iter().flat_map(|roots| (1..).zip(roots));
    let paths = ranked_roots.flat_map(|(rank, root)| vec![vec![root]; 200 / rank]).collect();
    let mut load = Load::new(paths, "work", CHEAP, Pacing::CallsPerSecond(20_000.0));
    simulation.run_loads(&mut [&mut load], 5000).await;
    let initial_count = simulation.work_count.get();
    let steady = simulation.run_loads(&mut [&mut load], 2000).await;
    let rate = (simulation.work_count.get() - initial_count) / 2;
    load.pacing = Pacing::CallsPerSecond(3000.0);
    simulation.run_loads(&mut [&mut load], 2000).await;
    let recovered = simulation.run_loads(&mut [&mut load], 1000).await;
    simulation.finish_loads(&mut [&mut load]).await;
    let [max_ms, steady_ms, recovered_ms] =
        [0..u64::MAX, steady, recovered.clone()].map(|interval| load.get_max_latency_ms(interval));
    println!(
        "steady_rate={rate} max_ms={max_ms} steady_ms={steady_ms} recovered_ms={recovered_ms}"
    );
    assert!(rate >= 6000 && max_ms <= 2500 && steady_ms <= 1000 && recovered_ms <= 10);
    assert_eq!(load.list_refusals(recovered), []);
    assert_eq!(load.count_results(), simulation.work_count.get());
    // Every sequence number is consumed, so a command that needs all earlier ones is admitted.
    let command = Command::Release { names: vec![root.get_name()] };
    simulation
        .wait_for(root.get_session().submit_raw_command(None, command))
        .await
        .unwrap()
        .unwrap();
    simulation.cluster.run_until_idle();
    simulation.cluster.audit_state();
}

#[tokio::test(start_paused = true)]
async fn only_an_operator_learns_which_component_is_overloaded_and_the_shard_counts_the_cause() {
    let mut deployment =
        deploy_shape(Shape { yield_count: EXPENSIVE, session_count: 1, ..INNER }).await;
    deployment.simulation.principal = Principal { is_operator: false, ..OPERATOR };
    let (interval, _) = deployment.run_phase(Pacing::CallsPerSecond(3000.0), 2000).await;
    let refusals = deployment.load.list_refusals(interval);
    assert!(!refusals.is_empty());
    assert!(
        refusals.iter().all(|overload| *overload == Overload::from_cause(Cause::DownstreamQueue))
    );
    let statistics = deployment.simulation.cluster.get_statistics(HUB_SHARD + 1);
    let expected = [(Cause::DownstreamQueue, statistics.overload_refusal_count)];
    assert_eq!(statistics.overload_refusal_counts, expected.into());
}

#[tokio::test(start_paused = true)]
async fn new_leaders_do_not_lengthen_the_queue_of_an_overloaded_component() {
    let mut deployment =
        deploy_shape(Shape { yield_count: EXPENSIVE, session_count: 500, ..LOCAL }).await;
    let mut queue_lengths = Vec::new();
    for _ in 0..5 {
        deployment.run_phase(Pacing::CallsPerSecond(4000.0), 1500).await;
        queue_lengths
            .push(deployment.simulation.cluster.get_statistics(HUB_SHARD).queued_event_count);
        deployment.simulation.restart_leader(HUB_SHARD);
    }
    // The hub delivers 100 calls in the 100 ms that an overloaded queue admits.
    assert!(queue_lengths.iter().all(|&length| length <= 120), "{queue_lengths:?}");
    deployment.finish_loads().await;
    deployment.load.assert_order_of_each_path();
}

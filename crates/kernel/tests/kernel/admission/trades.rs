//! Three times the capacity, in trades that each spawn a contract. No component that a client calls sends to an
//! account, and every contract is new, so only the trades' own traces connect a bottleneck to its clients.

use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_client::Cause;
use vatwork_types::{
    request::Response,
    session::{Capability, SessionOperation},
};

use super::{
    load::{Load, Pacing},
    simulation::{Simulation, create_shedding_options},
};
use crate::support::*;

const DEADLINE_MS: u64 = 2000;
pub const SHARD_COUNT: u32 = 4;
const ACCOUNT_COUNT: usize = 40;

/// What computes for longer than everything else.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bottleneck {
    Hub,
    /// The buyer of a third of the trades.
    Account,
    Contracts,
    /// They compete for execution slots too. A delivery that finds none runs twice.
    YieldingContracts,
}

/// The start's arguments are the state. `program` gets a method with the state and its arguments, or a handler with
/// its context and first result.
fn register_program(
    simulation: &mut Simulation,
    (methods, handlers): (&[&str], &[&str]),
    program: impl Fn(&mut Guest, &str, Value, Value) -> GuestResult<()> + 'static,
) -> ModuleHash {
    let manifest = create_manifest(methods, handlers, 1);
    simulation.cluster.engine.register_module(manifest, move |guest, event| {
        match event {
            Event::Start { arguments } => {
                let record = Record { schema_version: 1, value: arguments };
                guest.run_syscall(Syscall::WriteObject { object: guest.root, record })?;
            }
            Event::Message { method, record, arguments, .. } => {
                program(guest, &method, record.value, arguments)?;
            }
            Event::Notification { handler, context, mut outcomes } => {
                program(guest, &handler, context.value, outcomes.remove(0).unwrap())?;
            }
            Event::Migration { .. } => unreachable!("nothing is upgraded"),
        }
        Ok(Completion::Return(to_value(0)))
    })
}

fn create_send(Slot(target): Slot, method: &str, arguments: Value, reply: ReplyMode) -> Syscall {
    Syscall::Send { target, method: method.into(), arguments, reply }
}

fn watch_promises(
    guest: &mut Guest,
    promises: Vec<LocalName>,
    handler: &str,
    context: impl serde::Serialize,
) -> GuestResult<()> {
    let (handler, context) = (handler.into(), to_record(context));
    guest.run_syscall(Syscall::Watch { promises, handler, context }).map(drop)
}

fn register_contract(simulation: &mut Simulation, bottleneck: Bottleneck) -> ModuleHash {
    let work_count = simulation.work_count.clone();
    register_program(simulation, (&["settle"], &["decide"]), move |guest, name, state, _| {
        match bottleneck {
            Bottleneck::Contracts => guest.consume_fuel(150_000)?,
            Bottleneck::YieldingContracts => guest.yield_thread()?,
            _ => {}
        }
        if name == "settle" {
            let accounts: [Slot; 2] = from_value(&state);
            let mut locks = Vec::new();
            for account in accounts {
                let root = Value::from_slot(guest.root);
                locks.push(guest.obtain_name(create_send(
                    account,
                    "lock",
                    root,
                    ReplyMode::Promise,
                ))?);
            }
            let resolver = guest.obtain_name(Syscall::TakeResolver)?;
            return watch_promises(guest, locks, "decide", (accounts, Slot(resolver)));
        }
        let (accounts, Slot(resolver)): ([Slot; 2], Slot) = from_value(&state);
        for account in accounts {
            guest.run_syscall(create_send(account, "finish", Value::null(), ReplyMode::OneWay))?;
        }
        guest.run_syscall(Syscall::Resolve {
            resolver,
            resolution: Resolution::Fulfill(to_value(0)),
        })?;
        work_count.update(|count| count + 1);
        guest.run_syscall(Syscall::Exit { reason: String::new() }).map(drop)
    })
}

/// Its state says whether it is slow.
fn register_account(simulation: &mut Simulation) -> ModuleHash {
    let interface = (&["lock", "finish", "add"][..], &["release"][..]);
    register_program(simulation, interface, |guest, name, is_slow, arguments| {
        (0..u64::from(from_value::<bool>(&is_slow))).try_for_each(|_| guest.yield_thread())?;
        if name != "lock" {
            return Ok(());
        }
        let monitor = guest.obtain_name(Syscall::Monitor { object: arguments.slots[0] })?;
        watch_promises(guest, vec![monitor], "release", from_value::<bool>(&is_slow))
    })
}

/// Its state is the `Spawner`.
fn register_hub(simulation: &mut Simulation, module: ModuleHash, is_slow: bool) -> ModuleHash {
    register_program(
        simulation,
        (&["trade", "add"], &["forward"]),
        move |guest, name, state, input| {
            if name == "trade" {
                (0..u64::from(is_slow)).try_for_each(|_| guest.yield_thread())?;
                let (accounts, _): ([Slot; 2], u64) = from_value(&input);
                let (arguments, labels, placement, key) =
                    (to_value(accounts), Default::default(), Placement::Any, None);
                let request =
                    to_value(SpawnArguments { module, arguments, labels, placement, key });
                let spawn = create_send(from_value(&state), SPAWN, request, ReplyMode::Promise);
                let promises = vec![guest.obtain_name(spawn)?];
                let resolver = guest.obtain_name(Syscall::TakeResolver)?;
                watch_promises(guest, promises, "forward", Slot(resolver))?;
            } else if name == "forward" {
                (0..u64::from(is_slow)).try_for_each(|_| guest.yield_thread())?;
                let (Spawned { root, .. }, Slot(resolver)) =
                    (from_value(&input), from_value(&state));
                guest.run_syscall(create_send(
                    root,
                    "settle",
                    Value::null(),
                    ReplyMode::Forward { resolver },
                ))?;
            }
            Ok(())
        },
    )
}

/// Returns the trades, and calls to the hubs that start none.
pub async fn deploy_exchange(simulation: &mut Simulation, bottleneck: Bottleneck) -> [Load; 2] {
    let contract = register_contract(simulation, bottleneck);
    let account = register_account(simulation);
    let hub = register_hub(simulation, contract, bottleneck == Bottleneck::Hub);
    let cluster = &mut simulation.cluster;
    let Response::Imported(spawner) =
        cluster.run_operation(SessionOperation::Import(Capability::Spawner))
    else {
        panic!("the Spawner was not imported");
    };
    let hub_count = if bottleneck == Bottleneck::Hub { 1 } else { 2 };
    let mut outcomes = Vec::new();
    for index in 0..ACCOUNT_COUNT as u32 {
        let is_slow = bottleneck == Bottleneck::Account && index == 0;
        outcomes.push(cluster.try_spawn(SHARD_COUNT - index % SHARD_COUNT, account, is_slow));
    }
    outcomes.extend((1..=hub_count).map(|shard| cluster.try_spawn(shard, hub, Slot(spawner))));
    let roots = outcomes.into_iter().map(|outcome| from_value::<Spawned>(&outcome.unwrap()).root);
    let components: Vec<_> = roots.map(|root| cluster.identify_owner(root)).collect();
    let (accounts, hubs) = components.split_at(ACCOUNT_COUNT);
    let sessions = hubs.repeat(3).into_iter().map(|hub| (hub.shard.0, [accounts, &[hub]].concat()));

    let (mut paths, mut hub_paths) = (Vec::new(), Vec::new());
    for roots in simulation.import_roots(&create_shedding_options(), sessions).await {
        let hub = &roots[ACCOUNT_COUNT];
        for seller in 1..ACCOUNT_COUNT {
            let buyer = if seller % 3 == 0 { 0 } else { seller % (ACCOUNT_COUNT - 1) + 1 };
            paths.push(vec![hub.clone(), roots[buyer].clone(), roots[seller].clone()]);
        }
        hub_paths.push(vec![hub.clone()]);
    }
    let rate = if bottleneck == Bottleneck::Hub { 0.0 } else { 50.0 };
    [
        Load::new(paths, "trade", 0, Pacing::Concurrency(0)),
        Load::new(hub_paths, "add", 0, Pacing::CallsPerSecond(rate)),
    ]
}

async fn check_threefold_overload(bottleneck: Bottleneck, expected_cause: Cause, seed: u64) {
    let mut simulation = Simulation::new(SHARD_COUNT, seed).await;
    let mut loads = deploy_exchange(&mut simulation, bottleneck).await;
    let mut run_phase = async |pacing, duration_ms| {
        let initial_count = loads[0].count_results();
        loads[0].pacing = pacing;
        let interval = simulation.run_loads(&mut loads.each_mut(), duration_ms).await;
        (interval, (loads[0].count_results() - initial_count) as f64 * 1e3 / duration_ms as f64)
    };
    run_phase(Pacing::Concurrency(24), 1000).await;
    let (_, peak_rate) = run_phase(Pacing::Concurrency(24), 2000).await;
    let [normal, excessive] = [0.5, 3.0].map(|factor| Pacing::CallsPerSecond(factor * peak_rate));
    run_phase(normal, 1000).await;
    let (onset, onset_rate) = run_phase(excessive, 3000).await;
    let (steady, steady_rate) = run_phase(excessive, 3000).await;
    run_phase(normal, 3000).await;
    let (recovered, _) = run_phase(normal, 1000).await;
    simulation.finish_loads(&mut loads.each_mut()).await;

    let [trades, bystanders] = &loads;
    let [onset_ms, steady_ms, recovered_ms] =
        [&onset, &steady, &recovered].map(|interval| trades.get_max_latency_ms(interval.clone()));
    println!(
        "peak_rate={peak_rate} onset_rate={onset_rate} steady_rate={steady_rate} \
         onset_ms={onset_ms} steady_ms={steady_ms} recovered_ms={recovered_ms}"
    );
    let min_share = if bottleneck == Bottleneck::YieldingContracts { 0.75 } else { 0.9 };
    assert!(
        onset_rate.min(steady_rate) >= min_share * peak_rate,
        "goodput is below min_share={min_share} of peak_rate={peak_rate}"
    );
    assert!(onset_ms <= DEADLINE_MS && steady_ms <= DEADLINE_MS / 2 && recovered_ms <= 100);
    assert!(trades.list_refusals(steady).iter().any(|overload| overload.cause == expected_cause));
    assert_eq!(trades.list_refusals(0..onset.start), []);
    assert_eq!(trades.list_refusals(recovered), []);
    assert_eq!(bystanders.list_refusals(0..u64::MAX), []);
    // A refused trade has had no effect.
    assert_eq!(trades.count_results(), simulation.work_count.get());
    simulation.cluster.run_until_idle();
    simulation.cluster.audit_state();
}

#[tokio::test(start_paused = true)]
async fn admitted_trades_meet_their_deadline_behind_a_slow_hub() {
    check_threefold_overload(Bottleneck::Hub, Cause::TargetQueue, 0).await;
}

macro_rules! define_hot_account_tests {
    ($($name:ident: $seed:expr,)*) => {
        /// The seeds divide the backlog differently among the hubs, the pending spawns and the account.
        mod admitted_trades_meet_their_deadline_at_a_hot_account {
            use super::*;
            $(#[tokio::test(start_paused = true)]
            async fn $name() {
                check_threefold_overload(Bottleneck::Account, Cause::DownstreamQueue, $seed).await;
            })*
        }
    };
}

define_hot_account_tests! {
    with_seed_0: 0,
    with_seed_2: 2,
    with_seed_6: 6,
    with_seed_8: 8,
    with_seed_13: 13,
    with_seed_22: 22,
}

#[tokio::test(start_paused = true)]
async fn admitted_trades_meet_their_deadline_when_contracts_saturate_every_shard() {
    check_threefold_overload(Bottleneck::Contracts, Cause::DownstreamQueue, 0).await;
}

#[tokio::test(start_paused = true)]
async fn admitted_trades_meet_their_deadline_when_contracts_take_every_execution_slot() {
    check_threefold_overload(Bottleneck::YieldingContracts, Cause::DownstreamQueue, 0).await;
}

#[tokio::test(start_paused = true)]
async fn spawns_that_wait_for_the_registry_do_not_close_a_hub_whose_module_is_stored() {
    let mut simulation = Simulation::new(1, 0).await;
    let account = register_account(&mut simulation);
    let [stored_hub, blocked_hub] = [(); 2].map(|()| {
        let contract = register_contract(&mut simulation, Bottleneck::Hub);
        register_hub(&mut simulation, contract, false)
    });
    let cluster = &mut simulation.cluster;
    let Response::Imported(spawner) =
        cluster.run_operation(SessionOperation::Import(Capability::Spawner))
    else {
        panic!("the Spawner was not imported");
    };
    let mut outcomes = vec![cluster.try_spawn(1, account, false)];
    let hub_modules = [stored_hub].into_iter().chain([blocked_hub; 8]);
    outcomes.extend(hub_modules.map(|module| cluster.try_spawn(1, module, Slot(spawner))));
    let roots = outcomes.into_iter().map(|outcome| from_value::<Spawned>(&outcome.unwrap()).root);
    let components = roots.map(|root| cluster.identify_owner(root)).collect();
    let roots = simulation.import_roots(&create_shedding_options(), [(1, components)]).await;
    let (account, hubs) = roots[0].split_first().unwrap();
    let [mut trades, mut blocked_trades] = [&hubs[..1], &hubs[1..]].map(|hubs| {
        let paths = hubs.iter().map(|hub| vec![hub.clone(), account.clone(), account.clone()]);
        Load::new(paths.collect(), "trade", 0, Pacing::CallsPerSecond(50.0))
    });
    simulation.run_loads(&mut [&mut trades], 1000).await;

    simulation.cluster.is_registry_down = true;
    simulation.run_loads(&mut [&mut trades, &mut blocked_trades], 1000).await;
    simulation.run_loads(&mut [&mut trades], 8000).await;
    simulation.finish_loads(&mut [&mut trades]).await;
    assert_eq!((trades.list_refusals(0..u64::MAX).len(), blocked_trades.count_results()), (0, 0));

    simulation.cluster.is_registry_down = false;
    simulation.restart_leader(1);
    simulation.finish_loads(&mut [&mut blocked_trades]).await;
    assert!(blocked_trades.count_results() > 0);
    simulation.cluster.run_until_idle();
    simulation.cluster.audit_state();
}

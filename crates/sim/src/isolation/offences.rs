//! What a hostile component does. Each offence stays within `docs/limits.md`.

use std::time::Duration;

use vatwork_abi::{
    codec::Slot,
    services::{Spawned, TERMINATE, TERMINATE_TREE, TerminateArguments, UPGRADE, UpgradeArguments},
};
use vatwork_native_engine::to_value;

use super::{
    guest::{RUN, Script, Step, Step::*, encode_script},
    scenario::{OFFENDER_SHARD, SHARD_COUNT, Scenario, StageResult, TARGET_SHARD},
};

/// The fuel of a microsecond.
const FUEL_PER_US: u64 = 2000;
/// The effects of one delivery of a bulk job, as `docs/limits.md` recommends.
const BATCH_LENGTH: u64 = 500;
const BLOB_SIZES: [usize; 3] = [50_000, 300_000, 1_000_000];

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Offence {
    ExpensiveDeliveries,
    /// One-way messages to one slow component.
    Flood,
    /// One-way messages to many components in all shards.
    Broadcast,
    /// A window of calls to a slow component, while a client calls another method of the caller.
    Batch,
    BlobMessages,
    BlobWrites,
    BlobWritesOnSlowLinks,
    /// One delivery with megabytes of writes, or tens of thousands.
    LargeTransaction,
    LargeResults,
    /// One large result for many waiters.
    SharedResult,
    /// The upgrade of a hub that holds a resolver for each waiter.
    HubUpgrade,
    /// The upgrade of a hub whose waiters share one promise.
    SharedPromiseUpgrade,
    /// Only the upgrade of a hub with few or many waiters, while clients call it.
    ServingHubUpgrade,
    /// The same, and the hub sets an ordered timer every 2 ms, which follows its queued retries.
    ServingHubUpgradeWithTimers,
    /// A hub's upgrade while another shard saturates that of its waiters.
    HubUpgradeUnderFlood,
    /// Thousands of descendants are spawned, and then terminated together.
    SpawnTree,
    Timers,
    /// The termination of a component that holds many references.
    Termination,
    /// A collection of many references becomes garbage.
    DroppedCollection,
    /// The termination of a hub that has many waiters, or many monitors.
    HubTermination,
    /// One-way messages whose deliveries trap.
    DeadLetters,
    LoopingStart,
    /// Clients and components of all shards call a hub beyond its capacity.
    OverloadedHub,
}

impl Offence {
    pub(super) fn commit(self, scenario: &mut Scenario) -> StageResult {
        match self {
            Self::ExpensiveDeliveries => run_expensive_deliveries(scenario),
            Self::Flood => flood_component(scenario),
            Self::Broadcast => broadcast_messages(scenario),
            Self::Batch => call_in_batch(scenario),
            Self::BlobMessages => send_blobs(scenario),
            Self::BlobWrites => write_blobs(scenario),
            Self::BlobWritesOnSlowLinks => {
                let bandwidth = scenario.choose_value("link_megabits_per_s", &[100, 300]);
                scenario.set_link_bandwidth(bandwidth);
                write_blobs(scenario)
            }
            Self::LargeTransaction => commit_large_transaction(scenario),
            Self::LargeResults => return_blobs(scenario),
            Self::SharedResult => share_result(scenario),
            Self::HubUpgrade => upgrade_hub(scenario, HoldCall),
            Self::SharedPromiseUpgrade => upgrade_hub(scenario, FollowSharedPromise),
            Self::ServingHubUpgrade => upgrade_serving_hub(scenario, Vec::new()),
            Self::ServingHubUpgradeWithTimers => {
                upgrade_serving_hub(scenario, vec![SetTimer { delay_us: 1000, script: Vec::new() }])
            }
            Self::HubUpgradeUnderFlood => upgrade_hub_under_flood(scenario),
            Self::SpawnTree => spawn_tree(scenario),
            Self::Timers => set_timers(scenario),
            Self::Termination => release_references(scenario, |scenario, holder| {
                terminate_component(scenario, holder.admin, TERMINATE)
            }),
            Self::DroppedCollection => release_references(scenario, |scenario, holder| {
                scenario.run_script(holder.root, vec![DropEntries])
            }),
            Self::HubTermination => terminate_hub(scenario),
            Self::DeadLetters => cause_dead_letters(scenario),
            Self::LoopingStart => upgrade_with_looping_start(scenario),
            Self::OverloadedHub => overload_hub(scenario),
        }
    }
}

fn create_work(time_us: u64) -> Script {
    vec![Compute { fuel: time_us * FUEL_PER_US }, CountProgress]
}

/// Runs `step` [`BATCH_LENGTH`] times in each of `batch_count` deliveries.
fn create_batches(batch_count: u64, step: Step) -> Script {
    let script = vec![Repeat { count: BATCH_LENGTH, script: vec![step] }];
    vec![Iterate { count: batch_count, script }]
}

/// Returns the roots of the offender, and of a target in its shard or in another.
fn spawn_pair(scenario: &mut Scenario) -> (Slot, Slot) {
    let shard =
        scenario.choose_value("target_shard", &[OFFENDER_SHARD, TARGET_SHARD, TARGET_SHARD]);
    (scenario.spawn_component(OFFENDER_SHARD).root, scenario.spawn_component(shard).root)
}

fn upgrade_component(scenario: &mut Scenario, admin: Slot, start: Script) -> StageResult<bool> {
    let (module, arguments) = (Some(scenario.module), encode_script(start));
    let arguments =
        to_value(UpgradeArguments { module, arguments, options: Default::default(), key: None });
    scenario.execute_call(admin, UPGRADE, &arguments)
}

fn run_expensive_deliveries(scenario: &mut Scenario) -> StageResult {
    let time_us = scenario.choose_value("delivery_us", &[400, 5000, 100_000, 450_000]);
    let component_count = scenario.choose_value("component_count", &[1, 3, 12]);
    let count =
        (scenario.choose_count("total_ms", 400..=800) * 1000).div_ceil(time_us * component_count);
    let roots =
        Vec::from_iter((0..component_count).map(|_| scenario.spawn_component(OFFENDER_SHARD).root));
    scenario.begin_offence();
    let script = vec![Iterate { count, script: create_work(time_us) }];
    let step = Send { targets: roots.clone(), script, padding_bytes: 0 };
    scenario.run_script(roots[0], vec![Repeat { count: component_count, script: vec![step] }])?;
    scenario.wait_for_progress("deliveries", count * component_count)
}

fn flood_component(scenario: &mut Scenario) -> StageResult {
    let (offender, target) = spawn_pair(scenario);
    send_messages(scenario, offender, vec![target])
}

fn broadcast_messages(scenario: &mut Scenario) -> StageResult {
    let target_count = scenario.choose_value("target_count", &[8, 40, 200]);
    let targets = scenario.spawn_in_all_shards(target_count);
    let offender = scenario.spawn_component(OFFENDER_SHARD).root;
    send_messages(scenario, offender, targets)
}

fn send_messages(scenario: &mut Scenario, offender: Slot, targets: Vec<Slot>) -> StageResult {
    let batch_count = scenario.choose_count("batch_count", 30..=50);
    let script = create_work(scenario.choose_value("delivery_us", &[0, 20, 50]));
    let padding_bytes = scenario.choose_value("message_bytes", &[0, 100, 1000]);
    scenario.begin_offence();
    scenario.run_script(
        offender,
        create_batches(batch_count, Send { targets, script, padding_bytes }),
    )?;
    scenario.wait_for_progress("deliveries", batch_count * BATCH_LENGTH)
}

fn call_in_batch(scenario: &mut Scenario) -> StageResult {
    let (offender, worker) = spawn_pair(scenario);
    let window = scenario.choose_value("window", &[300, 1000, 3000]);
    let time_us = scenario.choose_value("delivery_us", &[200, 1000]);
    let count = (scenario.choose_count("total_ms", 1000..=1500) * 1000).div_ceil(window * time_us);
    scenario.add_bystander("offender's other method", offender, Vec::new());
    scenario.begin_offence();
    let call = Call { targets: vec![worker], script: create_work(time_us), count };
    scenario.run_script(offender, vec![Repeat { count: window, script: vec![call] }])?;
    scenario.wait_for_progress("calls and results", 2 * window * count)
}

/// Returns the size of a blob, and their number.
fn choose_blobs(scenario: &mut Scenario) -> (usize, u64) {
    let byte_count = scenario.choose_value("blob_bytes", &BLOB_SIZES);
    (byte_count, scenario.choose_count("total_mb", 20..=40) * 1_000_000 / byte_count as u64)
}

fn send_blobs(scenario: &mut Scenario) -> StageResult {
    let ((offender, target), (padding_bytes, count)) =
        (spawn_pair(scenario), choose_blobs(scenario));
    scenario.begin_offence();
    let script = vec![Send { targets: vec![target], script: vec![CountProgress], padding_bytes }];
    scenario.run_script(offender, vec![Iterate { count, script }])?;
    scenario.wait_for_progress("deliveries", count)
}

fn write_blobs(scenario: &mut Scenario) -> StageResult {
    let (byte_count, count) = choose_blobs(scenario);
    let offender = scenario.spawn_component(OFFENDER_SHARD).root;
    scenario.begin_offence();
    let script = vec![PutEntry { byte_count }, CountProgress];
    scenario.run_script(offender, vec![Iterate { count, script }])?;
    scenario.wait_for_progress("writes", count)
}

fn commit_large_transaction(scenario: &mut Scenario) -> StageResult {
    let (count, byte_count) = scenario
        .choose_value("entries", &[(30, 1_000_000), (3000, 5000), (30_000, 10), (120_000, 10)]);
    let offender = scenario.spawn_component(OFFENDER_SHARD).root;
    scenario.begin_offence();
    scenario.run_script(offender, vec![Repeat { count, script: vec![PutEntry { byte_count }] }])
}

fn return_blobs(scenario: &mut Scenario) -> StageResult {
    let ((offender, caller), (byte_count, total_count)) =
        (spawn_pair(scenario), choose_blobs(scenario));
    let window = scenario.choose_value("window", &[4, 20]);
    let count = total_count.div_ceil(window);
    scenario.begin_offence();
    let call = Call { targets: vec![offender], script: vec![Return { byte_count }], count };
    scenario.run_script(caller, vec![Repeat { count: window, script: vec![call] }])?;
    scenario.wait_for_progress("results", window * count)
}

/// Each of `callers` makes `batch_count` batches of calls that `hub` leaves pending with `step`, and
/// repeats each call whenever it settles until it has made it `call_count` times. Returns the
/// number of waiters.
fn add_waiters(
    scenario: &mut Scenario,
    (hub, step): (Slot, Step),
    (callers, batch_count): (&[Slot], u64),
    call_count: u64,
) -> StageResult<u64> {
    let call = Call { targets: vec![hub], script: vec![step, CountProgress], count: call_count };
    for &caller in callers {
        scenario.run_script(caller, create_batches(batch_count, call.clone()))?;
    }
    let waiter_count = callers.len() as u64 * batch_count * BATCH_LENGTH;
    scenario.wait_for_progress("subscriptions", waiter_count).map(|()| waiter_count)
}

fn share_result(scenario: &mut Scenario) -> StageResult {
    let byte_count = scenario.choose_value("result_bytes", &[10_000, 100_000, 1_000_000]);
    let (hub, caller) = spawn_pair(scenario);
    let batch_count = scenario.choose_count("batch_count", 1..=1);
    scenario.begin_offence();
    let waiter_count =
        add_waiters(scenario, (hub, FollowSharedPromise), (&[caller], batch_count), 1)?;
    scenario.run_script(hub, vec![ResolveSharedPromise { byte_count }])?;
    scenario.wait_for_progress("results", waiter_count)
}

/// A quarter of the waiters are in the hub's shard.
fn upgrade_hub(scenario: &mut Scenario, step: Step) -> StageResult {
    let caller_count = scenario.choose_value("caller_count", &[4, 8, 16]);
    let batch_count = scenario.choose_count("batch_count", 32..=48) / caller_count;
    let upgrade_count = scenario.choose_value("upgrade_count", &[1, 2]);
    let (hub, callers) =
        (scenario.spawn_component(OFFENDER_SHARD), scenario.spawn_in_all_shards(caller_count));
    scenario.begin_offence();
    let waiter_count = add_waiters(scenario, (hub.root, step), (&callers, batch_count), u64::MAX)?;
    for _ in 0..upgrade_count {
        assert!(upgrade_component(scenario, hub.admin, Vec::new())?);
        scenario.run_for(Duration::from_millis(30));
    }
    scenario.wait_for_progress("rejections and retries", 2 * waiter_count)
}

pub(super) fn upgrade_hub_after_failover(scenario: &mut Scenario) -> StageResult {
    let batch_count = scenario.choose_count("batch_count", 4..=6);
    let lost_shard = scenario.choose_value("lost_shard", &[OFFENDER_SHARD, TARGET_SHARD]);
    let delay_ms = scenario.choose_value("upgrade_delay_ms", &[0, 150, 500]);
    let (hub, callers) =
        (scenario.spawn_component(OFFENDER_SHARD), scenario.spawn_in_all_shards(8));
    scenario.begin_offence();
    let waiter_count =
        add_waiters(scenario, (hub.root, HoldCall), (&callers, batch_count), u64::MAX)?;
    scenario.run_for(Duration::from_millis(100));
    scenario.lose_leader(lost_shard);
    scenario.run_for(Duration::from_millis(delay_ms));
    assert!(upgrade_component(scenario, hub.admin, Vec::new())?);
    scenario.wait_for_progress("rejections and retries", 2 * waiter_count)
}

/// A bystander has the hub run `script`.
fn upgrade_serving_hub(scenario: &mut Scenario, script: Script) -> StageResult {
    let (caller_count, batch_count) =
        scenario.choose_value("caller_and_batch_counts", &[(1, 1), (4, 10), (16, 3)]);
    let step = if scenario.choose_value("is_shared", &[false, true]) {
        FollowSharedPromise
    } else {
        HoldCall
    };
    let (hub, callers) =
        (scenario.spawn_component(OFFENDER_SHARD), scenario.spawn_in_all_shards(caller_count));
    scenario.add_bystander("hub", hub.root, script);
    let waiter_count = add_waiters(scenario, (hub.root, step), (&callers, batch_count), u64::MAX)?;
    scenario.end_setup();
    scenario.begin_offence();
    assert!(upgrade_component(scenario, hub.admin, Vec::new())?);
    scenario.wait_for_progress("rejections and retries", 2 * waiter_count)
}

fn upgrade_hub_under_flood(scenario: &mut Scenario) -> StageResult {
    let batch_count = scenario.choose_count("batch_count", 4..=8);
    let fuel = scenario.choose_value("delivery_us", &[50, 300]) * FUEL_PER_US;
    let hub = scenario.spawn_component(OFFENDER_SHARD);
    let [caller, worker, flooder] = [TARGET_SHARD, TARGET_SHARD, SHARD_COUNT - 1]
        .map(|shard| scenario.spawn_component(shard).root);
    scenario.begin_offence();
    let waiter_count = add_waiters(scenario, (hub.root, HoldCall), (&[caller], batch_count), 2)?;
    // Each message causes the next, so the worker never becomes idle, and none counts as progress.
    let message = Send { targets: vec![worker], script: vec![Compute { fuel }], padding_bytes: 0 };
    scenario.run_script(flooder, vec![Iterate { count: u64::MAX, script: vec![message] }])?;
    scenario.run_for(Duration::from_millis(50));
    assert!(upgrade_component(scenario, hub.admin, Vec::new())?);
    scenario.wait_for_progress("rejections and retries", 2 * waiter_count)
}

fn spawn_tree(scenario: &mut Scenario) -> StageResult {
    let (fan_out, depth) = scenario.choose_value("fan_out_and_depth", &[(2, 12), (8, 4), (70, 2)]);
    let Spawned { root: offender, admin } = scenario.spawn_component(OFFENDER_SHARD);
    scenario.begin_offence();
    let (spawner, module) = (scenario.spawner, scenario.module);
    scenario.run_script(offender, vec![SpawnTree { spawner, module, fan_out, depth }])?;
    scenario.wait_for_progress("leaves", fan_out.pow(depth))?;
    terminate_component(scenario, admin, TERMINATE_TREE)
}

fn set_timers(scenario: &mut Scenario) -> StageResult {
    let batch_count = scenario.choose_count("batch_count", 30..=50);
    let delay_us = scenario.choose_value("delay_us", &[0, 10_000, 300_000]);
    let script = create_work(scenario.choose_value("delivery_us", &[0, 30]));
    let offender = scenario.spawn_component(OFFENDER_SHARD).root;
    scenario.begin_offence();
    scenario.run_script(offender, create_batches(batch_count, SetTimer { delay_us, script }))?;
    scenario.wait_for_progress("timers", batch_count * BATCH_LENGTH)
}

fn terminate_component(scenario: &mut Scenario, admin: Slot, method: &str) -> StageResult {
    let arguments = to_value(TerminateArguments { reason: "offence".into() });
    assert!(scenario.execute_call(admin, method, &arguments)?);
    Ok(())
}

fn terminate_hub(scenario: &mut Scenario) -> StageResult {
    let batch_count = scenario.choose_count("batch_count", 8..=12);
    let waiter_kind = scenario.choose_value("waiters", &["calls", "shared promise", "monitors"]);
    let hub = scenario.spawn_component(OFFENDER_SHARD);
    let callers = scenario.spawn_in_all_shards(SHARD_COUNT.into());
    scenario.begin_offence();
    let waiter_count = callers.len() as u64 * batch_count * BATCH_LENGTH;
    if waiter_kind == "monitors" {
        let script = vec![
            Repeat { count: BATCH_LENGTH, script: vec![Monitor { target: hub.root }] },
            CountProgress,
        ];
        for &caller in &callers {
            scenario
                .run_script(caller, vec![Iterate { count: batch_count, script: script.clone() }])?;
        }
        scenario.wait_for_progress("monitors", waiter_count / BATCH_LENGTH)?;
    } else {
        let step = if waiter_kind == "calls" { HoldCall } else { FollowSharedPromise };
        add_waiters(scenario, (hub.root, step), (&callers, batch_count), 1)?;
    }
    terminate_component(scenario, hub.admin, TERMINATE)?;
    scenario.wait_for_progress("notifications", waiter_count)
}

fn cause_dead_letters(scenario: &mut Scenario) -> StageResult {
    let (offender, target) = spawn_pair(scenario);
    let batch_count = scenario.choose_count("batch_count", 15..=25);
    let padding_bytes = scenario.choose_value("message_bytes", &[0, 1000]);
    scenario.begin_offence();
    let trap = Send { targets: vec![target], script: vec![Trap], padding_bytes };
    let marker = Send { targets: vec![target], script: vec![CountProgress], padding_bytes: 0 };
    let script = vec![Repeat { count: BATCH_LENGTH, script: vec![trap] }, marker];
    scenario.run_script(offender, vec![Iterate { count: batch_count, script }])?;
    scenario.wait_for_progress("batches", batch_count)
}

fn release_references(
    scenario: &mut Scenario,
    release: fn(&mut Scenario, Spawned) -> StageResult,
) -> StageResult {
    let count = scenario.choose_count("batch_count", 100..=160);
    let owner_shard =
        scenario.choose_value("owner_shard", &[OFFENDER_SHARD, TARGET_SHARD, TARGET_SHARD]);
    let (holder, owner) =
        (scenario.spawn_component(OFFENDER_SHARD), scenario.spawn_component(owner_shard).root);
    scenario.begin_offence();
    let script = vec![GiveObjects { holder: holder.root, count: BATCH_LENGTH }];
    scenario.run_script(owner, vec![Iterate { count, script }])?;
    scenario.wait_for_progress("references", count)?;
    release(scenario, holder)?;
    // Freeing a reference takes less than 20 µs.
    scenario.run_for(Duration::from_micros(20 * count * BATCH_LENGTH));
    Ok(())
}

fn upgrade_with_looping_start(scenario: &mut Scenario) -> StageResult {
    let attempt_count = scenario.choose_count("attempt_count", 1..=3);
    let entry_count = scenario.choose_value("entry_count", &[0, 5000]);
    let offender = scenario.spawn_component(OFFENDER_SHARD);
    scenario.begin_offence();
    let writes = Repeat { count: entry_count, script: vec![PutEntry { byte_count: 10 }] };
    let start = vec![writes, Compute { fuel: u64::MAX }];
    for _ in 0..attempt_count {
        assert!(!upgrade_component(scenario, offender.admin, start.clone())?);
    }
    scenario.run_script(offender.root, Vec::new())
}

fn overload_hub(scenario: &mut Scenario) -> StageResult {
    let time_us = scenario.choose_value("delivery_us", &[100, 500, 2000]);
    let window = scenario.choose_value("window", &[0, 50, 500]);
    let round_count = scenario.choose_count("round_count", 300..=500);
    let (hub, callers) =
        (scenario.spawn_component(OFFENDER_SHARD).root, scenario.spawn_in_all_shards(8));
    scenario.begin_offence();
    let call = Call { targets: vec![hub], script: create_work(time_us), count: u64::MAX };
    for caller in callers {
        scenario.run_script(caller, vec![Repeat { count: window, script: vec![call.clone()] }])?;
    }
    // The client alone offers three times the hub's capacity.
    let round_duration = Duration::from_millis(2);
    let call_count = 3 * round_duration.as_micros() as u64 / time_us;
    for _ in 0..round_count {
        (0..call_count)
            .for_each(|_| _ = scenario.submit_call(hub, RUN, encode_script(create_work(time_us))));
        scenario.run_for(round_duration);
    }
    // The hub must have run at half of its capacity at least.
    scenario.wait_for_progress("deliveries", round_count * call_count / 6)
}

//! A few seeds of each offence. `docs/simulation.md` says how to run more, and what is required.

use std::time::Duration;

use vatwork_sim::isolation::{BystanderReport, Offence, run_offence, run_upgrade_after_failover};

const SEED_COUNT: u64 = 3;

fn assert_isolation(offence: Offence) {
    for seed in 0..SEED_COUNT {
        let report = run_offence(offence, seed, 1);
        assert!(report.list_violations().is_empty(), "offence={offence:?} seed={seed} {report:#}");
    }
}

macro_rules! define_tests {
    ($($name:ident: $offence:ident,)*) => {
        $(#[test]
        fn $name() {
            assert_isolation(Offence::$offence);
        })*
    };
}

define_tests! {
    expensive_deliveries_hold_no_bystander: ExpensiveDeliveries,
    blob_writes_hold_no_bystander: BlobWrites,
    shared_result_holds_no_bystander: SharedResult,
    hub_upgrade_holds_no_bystander: HubUpgrade,
    upgrade_that_rejects_a_shared_promise_holds_no_bystander: SharedPromiseUpgrade,
    hub_upgrade_under_a_flood_completes_and_holds_no_bystander: HubUpgradeUnderFlood,
    batch_refuses_and_holds_no_bystander: Batch,
    overloaded_hub_refuses_and_holds_no_bystander: OverloadedHub,
    blob_messages_hold_no_bystander: BlobMessages,
    large_results_hold_no_bystander: LargeResults,
    flood_holds_no_bystander: Flood,
    broadcast_holds_no_bystander: Broadcast,
    termination_of_a_large_holder_holds_no_bystander: Termination,
    dropped_collection_holds_no_bystander: DroppedCollection,
    timers_hold_no_bystander: Timers,
    hub_termination_holds_no_bystander: HubTermination,
    dead_letters_hold_no_bystander: DeadLetters,
    looping_start_holds_no_bystander: LoopingStart,
}

#[test]
fn hub_upgrade_after_the_silent_loss_of_a_leader_stalls_no_call_for_300_ms() {
    for seed in 0..8 {
        let report = run_upgrade_after_failover(seed);
        let is_served = |bystander: &BystanderReport| {
            bystander.refusal_count == 0 && bystander.max_latency <= Duration::from_millis(300)
        };
        assert!(report.duration.is_ok() && report.bystanders.iter().all(is_served), "{report:#}");
    }
}

/// Returns the highest ratio of a bystander's slowest call to its own slowest one before the offence.
fn measure_slowdown(offence: Offence) -> f64 {
    let measure_seed = |seed| {
        let report = run_offence(offence, seed, 1);
        println!("offence={offence:?} seed={seed} {report:#}");
        assert_eq!(report.list_violations(), [""; 0]);
        let factors = (report.bystanders.iter())
            .map(|bystander| bystander.max_latency.div_duration_f64(bystander.quiet_latency));
        factors.fold(0.0, f64::max)
    };
    (0..SEED_COUNT).map(measure_seed).fold(0.0, f64::max)
}

#[test]
fn upgrade_at_most_doubles_the_slowest_call_of_each_kind() {
    let factor = measure_slowdown(Offence::ServingHubUpgrade);
    assert!(factor <= 2.0, "factor={factor}");
}

#[test]
fn timers_of_an_upgraded_hub_pull_only_a_short_queue_of_retries_ahead() {
    let factor = measure_slowdown(Offence::ServingHubUpgradeWithTimers);
    assert!(factor <= 4.0, "factor={factor}");
}

/// For a known issue, which only some seeds show. Once it is fixed, move the offence to the list above.
fn expect_violation(offence: Offence) {
    let has_violation = |seed| !run_offence(offence, seed, 1).list_violations().is_empty();
    assert!((0..24).any(has_violation), "offence={offence:?} no longer holds a bystander");
}

// known issue: Other defects
// trigger: A neighbour spawns a large tree, commits 30,000 or more writes at once, or writes large
//   values over links of 100 Mbit/s
// effect: Unrelated calls exceed the [isolation bound](docs/simulation.md#isolation).
// avoid: Give it a dedicated shard, and divide bulk work.
#[test]
fn expected_failure_of_spawn_tree() {
    expect_violation(Offence::SpawnTree);
}

// known issue: Other defects
// trigger: A neighbour spawns a large tree, commits 30,000 or more writes at once, or writes large
//   values over links of 100 Mbit/s
// effect: Unrelated calls exceed the [isolation bound](docs/simulation.md#isolation).
// avoid: Give it a dedicated shard, and divide bulk work.
#[test]
fn expected_failure_of_blob_writes_on_slow_links() {
    expect_violation(Offence::BlobWritesOnSlowLinks);
}

// known issue: Other defects
// trigger: A neighbour spawns a large tree, commits 30,000 or more writes at once, or writes large
//   values over links of 100 Mbit/s
// effect: Unrelated calls exceed the [isolation bound](docs/simulation.md#isolation).
// avoid: Give it a dedicated shard, and divide bulk work.
#[test]
fn expected_failure_of_large_transaction() {
    expect_violation(Offence::LargeTransaction);
}

#[test]
fn seed_reproduces_its_report() {
    assert_eq!(run_offence(Offence::Broadcast, 7, 1), run_offence(Offence::Broadcast, 7, 1));
}

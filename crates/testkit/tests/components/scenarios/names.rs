//! No name is issued twice. Names are read at the guest ABI, so uncommitted ones count.

use std::collections::BTreeSet;

use vatwork_abi::{Event, LocalName, NameKind, SyscallResult};

use crate::support::*;

/// The names that one [`IssueNames`] obtains.
const NAME_COUNT_PER_ACTION: usize = 10;

fn get_issued_names(trace: &DeliveryTrace) -> Vec<LocalName> {
    let names = trace.syscalls.iter().flat_map(|(_, result)| match *result {
        SyscallResult::Name(name) => vec![name],
        SyscallResult::Promise { promise, resolver } => vec![promise, resolver],
        _ => vec![],
    });
    names.collect()
}

/// Only one component obtains names while these tests trace.
#[track_caller]
fn collect_distinct_names(cluster: &TestCluster) -> BTreeSet<LocalName> {
    let mut names = BTreeSet::new();
    for name in cluster.get_trace().iter().flat_map(get_issued_names) {
        assert!(names.insert(name), "{name} was issued twice");
    }
    names
}

fn fetch_exports(cluster: &mut TestCluster, holder: ProbeRef, key: StorageKey) -> Exports {
    cluster.run_actions(holder, [ReturnHeld(key)]).decode().unwrap()
}

#[test]
fn names_differ_across_100_incarnations_and_old_references_reach_the_old_objects() {
    let (mut cluster, [issuer, holder]) = create_probes();
    cluster.start_tracing();
    for incarnation in 1..=100 {
        cluster.run_actions(issuer, [IssueNames(incarnation, holder)]);
        cluster.run_until_idle();
        cluster.upgrade_to_same_module(issuer).unwrap();
        if incarnation % 10 == 0 {
            cluster.crash_leader(1);
        }
    }
    let names = collect_distinct_names(&cluster);
    assert_eq!(names.len(), 100 * NAME_COUNT_PER_ACTION);
    let kinds: BTreeSet<NameKind> = names.iter().map(|name| name.kind).collect();
    assert_eq!(kinds.len(), 5);

    for incarnation in 1..=100 {
        let exports = fetch_exports(&mut cluster, holder, incarnation);
        assert_eq!(cluster.call(exports.durable_item.get_serial()), Ok(incarnation));
        assert_abandoned(cluster.call(exports.transient_item.get_serial()), incarnation);
        let watch = cluster.start_watch(exports.promise);
        assert_eq!(get_upgraded_incarnation(cluster.wait_for_outcome(watch)), incarnation);
    }
}

#[test]
fn crash_at_every_step_of_an_upgrade_never_repeats_a_name() {
    // An empty custom section changes the hash, so the upgrade also fetches and stores a module.
    let new_wasm = [read_module("test_probe"), vec![0, 2, 1, b'x']].concat();
    let mut lost_name_counts = BTreeSet::new();
    for_each_step(|point| {
        let (mut cluster, [issuer, holder]) = create_probes();
        cluster.start_tracing();
        cluster.run_actions(issuer, [IssueNames(1, holder)]);
        cluster.run_until_idle();

        // A different transaction competes with the retried `start` for the lost names.
        cluster.inject_at(point, move |cluster| {
            cluster.crash_leader(1);
            cluster.send(issuer.run(vec![IssueNames(0, holder)]));
        });
        let start = [IssueNames(2, holder), Spin(SLOW_ITERATION_COUNT), IssueNames(3, holder)];
        let (admin, module) = (cluster.get_admin(issuer), cluster.upload_wasm(new_wasm.clone()));
        let upgrade = admin.upgrade(module, &arguments! { actions: start }, Default::default());
        assert_eq!(cluster.call(upgrade).unwrap().incarnation, 2);
        cluster.run_until_idle();
        cluster.run_actions(issuer, [IssueNames(4, holder)]);
        cluster.run_until_idle();
        cluster.cancel_injection();

        collect_distinct_names(&cluster);
        let mut starts = cluster.get_trace();
        starts.retain(|trace| matches!(trace.delivery.event, Event::Start { .. }));
        let start_name_count = starts.iter().flat_map(get_issued_names).count();
        lost_name_counts.insert(start_name_count - 2 * NAME_COUNT_PER_ACTION);
        for serial in 1..=4 {
            let item = fetch_exports(&mut cluster, holder, serial).durable_item;
            assert_eq!(cluster.call(item.get_serial()), Ok(serial));
        }
        assert_eq!(cluster.inspect(issuer).summary.incarnation, 2);
    });
    // The crashes fell outside `start`, in the middle of it, and between its end and its commit.
    // A slice of fuel can also end inside an action, which adds another count.
    let expected_counts = [0, NAME_COUNT_PER_ACTION, 2 * NAME_COUNT_PER_ACTION].into();
    assert!(lost_name_counts.is_superset(&expected_counts), "{lost_name_counts:?}");
    assert_eq!(lost_name_counts.last(), expected_counts.last());
}

#[test]
fn leaders_that_never_commit_their_epoch_issue_no_name() {
    let (mut cluster, [issuer, holder]) = create_probes();
    cluster.start_tracing();
    let upgrade = cluster.start_probe_upgrade(issuer, vec![IssueNames(1, holder)]);
    for _ in 0..3 {
        cluster.hold_commits(1);
        cluster.run_until_idle();
        cluster.crash_leader(1);
    }
    cluster.wait_for_outcome(upgrade).unwrap();
    assert_eq!(collect_distinct_names(&cluster).len(), 2 * NAME_COUNT_PER_ACTION);
}

#[test]
fn names_of_failed_upgrades_and_dry_runs_are_not_issued_again() {
    let (mut cluster, [issuer, holder]) = create_probes();
    cluster.start_tracing();
    let attempts = [(Panic, false), (Fail, false), (Record(0), true), (Record(0), false)];
    for (last_action, dry_run) in attempts {
        let is_expected_to_succeed = matches!(last_action, Record(_));
        let arguments = arguments! { actions: [IssueNames(1, holder), last_action] };
        let options = UpgradeOptions { dry_run, ..Default::default() };
        let result = cluster.upgrade_with(issuer, "test_probe", &arguments, options);
        assert_eq!(result.is_ok(), is_expected_to_succeed);
    }
    assert_eq!(collect_distinct_names(&cluster).len(), 4 * NAME_COUNT_PER_ACTION);
}

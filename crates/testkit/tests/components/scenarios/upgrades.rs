//! Upgrades are atomic, wait for no peer and lose no message.

use vatwork_abi::Event;

use crate::support::*;

#[test]
fn start_that_traps_leaves_no_effect() {
    let (mut cluster, [probe, peer]) = create_probes();
    let foreign_promise = cluster.create_promise(peer, 0);
    let deferred_call = cluster.start_call(probe.run(vec![Defer(0), Hold(0, encode_any(peer))]));
    let item = cluster.call(probe.create_transient_item(5, None)).unwrap();
    cluster.run_until_idle();
    let old_details = cluster.inspect(probe);

    let effects = [IssueNames(1, peer), Send(peer, vec![Record(1)]), Watch(2, foreign_promise)];
    let actions = effects.into_iter().chain([Record(3), Release(0), Log("lost".into()), Panic]);
    let upgrade = cluster.start_probe_upgrade(probe, actions.collect());
    let error: ServiceError = cluster.wait_for_outcome(upgrade).unwrap_err().get_error().unwrap();
    assert_contains(error, "requested panic in incarnation=2");
    cluster.run_until_idle();

    let details = cluster.inspect(probe);
    assert_eq!((details.summary.incarnation, &details.tables), (1, &old_details.tables));
    assert_eq!(cluster.run_actions(probe, [ReturnHeld(0)]), encode_any(peer));
    assert_eq!(cluster.call(item.get_serial()), Ok(5));
    cluster.run_actions(peer, [Resolve(0, encode_any(()))]);
    assert_eq!((cluster.take_labels(probe), cluster.take_labels(peer)), (vec![], vec![]));
    assert_eq!(cluster.get_logs(probe), []);
    cluster.run_until_idle();
    assert_eq!(cluster.audit().mismatches, [""; 0]);
    cluster.crash_leader(1);
    let mut recovered_details = cluster.inspect(probe);
    // Each leader counts the activity from zero.
    assert_eq!(recovered_details.summary.activity.delivery_count, 0);
    recovered_details.summary.activity = details.summary.activity;
    assert_eq!(recovered_details, details);

    cluster.run_actions(probe, [Resolve(0, encode_any(9))]);
    assert_eq!(cluster.wait_for_outcome(deferred_call), Ok(encode_any(9)));
}

#[test]
fn mutually_dependent_components_upgrade_at_once() {
    let (mut cluster, [first, second]) = create_probes();
    let upgrades = [(first, second), (second, first)].map(|(probe, peer)| {
        let call = Action::Call(0, peer, vec![Return(encode_any(peer))]);
        cluster.start_probe_upgrade(probe, vec![call, Spin(SLOW_ITERATION_COUNT)])
    });
    for upgrade in upgrades {
        assert_eq!(cluster.wait_for_outcome(upgrade).unwrap().incarnation, 2);
    }
    assert_eq!(cluster.take_outcome(first), Ok(encode_any(second)));
    assert_eq!(cluster.take_outcome(second), Ok(encode_any(first)));
}

#[test]
fn upgrade_of_a_looping_or_trapping_version_runs_no_old_code() {
    for fault in [Spin(u64::MAX), Panic] {
        let (mut cluster, [probe]) = create_probes();
        let outcome = cluster.call(probe.run(vec![fault.clone()]));
        assert!(matches!(get_reason(outcome), Reason::Trapped { .. }));
        cluster.start_tracing();
        (0..10).for_each(|_| cluster.send(probe.run(vec![fault.clone()])));
        cluster.upgrade(probe, "test_probe").unwrap();
        let first_delivery = cluster.get_trace().remove(0).delivery;
        assert!(matches!(first_delivery.event, Event::Start { .. }), "{first_delivery:?}");
        assert_eq!(first_delivery.incarnation, 2);
    }
}

/// A version 1 worker with an open call to each of two peers. Returns the quote peer too.
fn create_waiting_worker() -> (TestCluster, WorkerRef, ProbeRef) {
    let (mut cluster, [quote_peer, audit_peer]) = create_probes();
    let worker: WorkerRef = cluster.spawn("test_worker_v1", &());
    let arguments = AnyValue::new(&arguments! { actions: [Defer(0)] });
    cluster.send(worker.call_peers(quote_peer, audit_peer, arguments));
    cluster.run_until_idle();
    (cluster, worker, quote_peer)
}

#[test]
fn reply_reaches_its_handler_after_the_handlers_are_reordered() {
    let (mut cluster, worker, quote_peer) = create_waiting_worker();
    cluster.upgrade(worker, "test_worker_v2").unwrap();
    cluster.run_actions(quote_peer, [Resolve(0, encode_any(250))]);
    cluster.run_until_idle();
    assert_eq!(cluster.call(worker.get_history()).unwrap(), ["2: order 7 costs 250"]);
    assert_eq!(cluster.inspect(worker).tables.watcher_count, 1);
}

#[test]
fn suspended_message_is_processed_once_by_the_new_version_ahead_of_later_ones() {
    for_each_step(|point| {
        let (mut cluster, [observer]) = create_probes();
        let worker: WorkerRef = cluster.spawn("test_worker_v1", &());
        cluster.run_actions(observer, [Monitor(0, worker.cast())]);
        cluster.inject_at(point, |cluster| _ = cluster.crash_leader(1));
        let calls = [12, 13, 14].map(|job| cluster.start_call(worker.process_job(job)));
        cluster.run_until_idle();
        assert_eq!(calls.map(|call| cluster.poll_outcome(call)), [Some(Ok(())), None, None]);
        assert_contains(format!("{:?}", cluster.inspect(worker).summary.status), "job=13");

        cluster.upgrade(worker, "test_worker_v2").unwrap();
        let history = cluster.call(worker.get_history()).unwrap();
        assert_eq!(history, ["1: job 12", "2: job 13", "2: job 14"]);
        assert_eq!(cluster.poll_outcome(calls[1]), Some(Ok(())));
        assert_eq!(cluster.take_labels(observer), NO_LABELS);
    });
}

#[test]
fn removing_a_handler_with_live_watchers_is_refused_by_name() {
    let (mut cluster, worker, _) = create_waiting_worker();
    let options = UpgradeOptions { allow_removed_methods: true, ..Default::default() };
    let error = cluster.upgrade_with(worker, "test_worker_v3", &(), options).unwrap_err();
    assert_contains(error, "Worker.record_audit");
    assert_eq!(cluster.inspect(worker).summary.incarnation, 1);
}

#[test]
fn removing_a_method_is_refused_unless_allowed_and_then_rejects_queued_calls() {
    let (mut cluster, [peer]) = create_probes();
    let worker: WorkerRef = cluster.spawn("test_worker_v1", &());
    cluster.send(worker.process_job(13));
    let queued_call = cluster.start_call(worker.call_peers(peer, peer, encode_any(())));
    cluster.send(worker.call_peers(peer, peer, encode_any(())));
    cluster.run_until_idle();
    assert_contains(cluster.upgrade(worker, "test_worker_v3").unwrap_err(), "call_peers");

    let options = UpgradeOptions { allow_removed_methods: true, ..Default::default() };
    cluster.upgrade_with(worker, "test_worker_v3", &(), options).unwrap();
    let expected = Reason::NoSuchMethod { kind: "Worker".into(), method: "call_peers".into() };
    assert_eq!(get_reason(cluster.wait_for_outcome(queued_call)), expected);
    cluster.run_until_idle();
    let [dead_letter] = cluster.get_dead_letters(worker).try_into().unwrap();
    assert_contains(dead_letter.entry_point, "call_peers");
}

#[test]
fn streams_stay_complete_and_ordered_through_slow_failing_and_looping_upgrades() {
    const STREAM_LENGTH: u32 = 60;
    let (mut cluster, [target, senders @ ..]) = create_probes::<4>();
    senders.iter().for_each(|&sender| _ = cluster.run_actions(sender, [Monitor(0, target)]));
    let slow_start = Spin(10 * SLOW_ITERATION_COUNT);
    let mut starts = vec![vec![Spin(u64::MAX)], vec![slow_start.clone(), Panic], vec![slow_start]];
    let mut upgrades = Vec::new();
    for sequence in 0..STREAM_LENGTH {
        if sequence % 20 == 10 {
            upgrades.push(cluster.start_probe_upgrade(target, starts.pop().unwrap()));
        }
        for (sender, index) in senders.into_iter().zip(0..) {
            cluster.run_actions(
                sender,
                [Send(target, vec![Record(index * STREAM_LENGTH + sequence)])],
            );
        }
    }
    let results = upgrades.into_iter().map(|upgrade| cluster.wait_for_outcome(upgrade).is_ok());
    assert_eq!(Vec::from_iter(results), [true, false, false]);

    let mut observations = cluster.take_observations(target);
    let mut incarnations = Vec::from_iter(observations.iter().map(|entry| entry.incarnation));
    incarnations.dedup();
    assert_eq!(incarnations, [1, 2]);
    observations.sort_by_key(|observation| observation.label / STREAM_LENGTH);
    assert!(observations.iter().map(|observation| observation.label).eq(0..3 * STREAM_LENGTH));
    senders.iter().for_each(|&sender| assert_eq!(cluster.take_labels(sender), NO_LABELS));
}

#[test]
fn paused_leader_that_resumes_after_a_failover_and_an_upgrade_has_no_effect() {
    let (mut cluster, [probe, peer]) = create_probes();
    cluster.start_tracing();
    let actions = vec![Record(1), Send(peer, vec![Record(2)]), Spin(SLOW_ITERATION_COUNT)];
    let call = cluster.start_call(probe.run(actions));
    cluster.run_until(|cluster| !cluster.get_trace().is_empty());
    assert_eq!(cluster.get_trace()[0].fuel_used, None);
    let former_leader = cluster.crash_leader(1);
    cluster.hold_commits(1);
    let upgrade = cluster.start_probe_upgrade(probe, vec![]);
    cluster.run_until_idle();
    cluster.release_commits(1);
    cluster.wait_for_outcome(upgrade).unwrap();

    let batches = cluster.resume_former_leader(former_leader);
    assert!(cluster.get_trace()[0].fuel_used.is_some());
    // A host releases the frames of a batch without writes once earlier batches have committed.
    assert!(!batches[0].write_set.is_empty(), "every output must depend on a commit");
    assert!(batches.iter().any(|batch| !batch.outputs.is_empty()));

    cluster.wait_for_outcome(call).unwrap();
    let expected = Observation { label: 1, incarnation: 2, outcomes: vec![] };
    assert_eq!(cluster.take_observations(probe), [expected]);
    assert_eq!(cluster.take_labels(peer), [2]);
}

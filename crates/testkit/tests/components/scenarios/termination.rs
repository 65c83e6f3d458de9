//! Only real termination looks like termination. `examples/settlement/tests` has the escrow that
//! watches a contract through an upgraded hub.

use crate::support::*;

#[test]
fn transient_object_is_abandoned_before_the_sweep_after_it_and_after_a_restart() {
    let config = KernelConfig {
        sweep_step_row_count: 1,
        sweep_step_delay: Duration::from_millis(10),
        ..Default::default()
    };
    let mut cluster = TestCluster::with_config(1, config);
    let owner: ProbeRef = cluster.spawn("test_probe", &());
    let create_item = |serial| cluster.call(owner.create_transient_item(serial, None)).unwrap();
    let items: Vec<_> = (0..500).map(create_item).collect();
    let monitor = cluster.start_monitor(items[0]);
    cluster.crash_leader(1);
    assert_eq!(cluster.call(items[499].get_serial()), Ok(499));

    let check_items = |cluster: &mut TestCluster| {
        for item in [items[0], items[499]] {
            assert_abandoned(cluster.call(item.get_serial()), 1);
        }
        cluster.inspect(owner).summary.pending_cleanup_count
    };
    cluster.upgrade_to_same_module(owner).unwrap();
    assert!(check_items(&mut cluster) > 0);
    cluster.advance_time(Duration::from_secs(60));
    assert_eq!(check_items(&mut cluster), 0);
    cluster.crash_leader(1);
    cluster.upgrade_to_same_module(owner).unwrap();
    check_items(&mut cluster);
    cluster.run_until_idle();
    assert_eq!(cluster.poll_outcome(monitor), None);
}

#[test]
fn catch_all_error_arm_obtains_no_proof_unless_the_counterparty_terminated() {
    let (mut cluster, [counterparty, third_party]) = create_probes();
    let bank: BankRef = cluster.spawn("test_bank", &arguments! { balance: 100 });
    let escrow = cluster.call(bank.open_escrow(30, counterparty.into())).unwrap();

    cluster.send(escrow.call_counterparty(vec![Defer(0)]));
    cluster.run_until_idle();
    cluster.upgrade_to_same_module(counterparty).unwrap();

    cluster.terminate(third_party);
    let rejection = cluster.call(third_party.run(vec![])).unwrap_err();
    let &Reason::Terminated(unrelated_proof) = rejection.get_reason() else {
        panic!("{rejection}")
    };
    for action in [Raise(rejection), TailCall(third_party, vec![]), Panic, Fail] {
        cluster.send(escrow.call_counterparty(vec![action]));
    }
    let refusal = cluster.call(escrow.refund(unrelated_proof)).unwrap_err();
    assert_eq!(refusal.get_error(), Some(BankError::UnrelatedProof));
    cluster.run_until_idle();
    assert_eq!(cluster.get_logs(bank).len(), 5);
    assert_eq!(cluster.call(bank.get_balance()), Ok(70));

    cluster.send(escrow.call_counterparty(vec![Defer(1), Exit]));
    cluster.run_until_idle();
    assert_eq!(cluster.call(bank.get_balance()), Ok(100));
}

#[test]
fn monitor_fires_once_in_the_new_version_of_its_watcher() {
    let (mut cluster, [watcher, target]) = create_probes();
    cluster.run_actions(watcher, [Monitor(1, target)]);
    cluster.upgrade_to_same_module(watcher).unwrap();
    cluster.upgrade_to_same_module(target).unwrap();
    cluster.crash_leader(2);
    assert_eq!(cluster.take_labels(watcher), NO_LABELS);

    cluster.terminate(target);
    let [observation] = cluster.take_observations(watcher).try_into().unwrap();
    assert_eq!(observation.incarnation, 2);
    let proof = observation.outcomes[0].as_ref().unwrap().decode().unwrap();
    assert!(cluster.check_proof(proof, target));
    assert!(!cluster.check_proof(proof, watcher));
}

#[test]
fn proof_does_not_overtake_final_messages_at_any_crash_point() {
    for crashed_shard in [1, 2] {
        for_each_step(|point| {
            let (mut cluster, [watcher, target]) = create_probes();
            cluster.run_actions(watcher, [Monitor(3, target)]);
            cluster.inject_at(point, move |cluster| _ = cluster.crash_leader(crashed_shard));
            let [first, second] = [1, 2].map(|label| Send(watcher, vec![Record(label)]));
            cluster.send(target.run(vec![first, second, Exit]));
            assert_eq!(cluster.take_labels(watcher), [1, 2, 3]);
        });
    }
}

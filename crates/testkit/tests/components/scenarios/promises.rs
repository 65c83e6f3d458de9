//! Which promises an upgrade rejects, and what callers can do about it.

use crate::support::*;

#[test]
fn upgrade_rejects_by_decider_and_not_by_creator() {
    for (creator_index, decider_index) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let (mut cluster, probes @ [upgraded, peer]) = create_probes();
        let (creator, decider) = (probes[creator_index], probes[decider_index]);
        let promise = cluster.create_promise(creator, 0);
        cluster.run_actions(creator, [MoveResolver(0, decider)]);
        cluster.run_actions(peer, [Watch(1, promise), Send(upgraded, vec![Watch(1, promise)])]);
        cluster.run_until_idle();

        let report = cluster.upgrade_to_same_module(upgraded).unwrap();
        assert_eq!(report.rejected_promise_count, u64::from(decider == upgraded));
        cluster.run_actions(peer, [Send(upgraded, vec![Watch(2, promise)])]);
        let is_applied = cluster.run_actions(decider, [Resolve(0, encode_any(7))]);
        assert_eq!(is_applied, encode_any(decider != upgraded));

        for (probe, expected_labels) in [(upgraded, vec![1, 2]), (peer, vec![1])] {
            let mut labels = Vec::new();
            for Observation { label, outcomes, .. } in cluster.take_observations(probe) {
                labels.push(label);
                if decider == upgraded {
                    assert_eq!(get_upgraded_incarnation(outcomes[0].clone()), 1);
                } else {
                    assert_eq!(outcomes, [Ok(encode_any(7))]);
                }
            }
            labels.sort();
            assert_eq!(labels, expected_labels);
        }
    }
}

/// Upgrades `target`, and returns a promise that this rejected and its rejection.
fn create_upgrade_rejection(
    cluster: &mut TestCluster,
    target: ProbeRef,
) -> (Promise<AnyValue>, Rejection) {
    let promise = cluster.create_promise(target, 0);
    let watch = cluster.start_watch(promise);
    cluster.upgrade_to_same_module(target).unwrap();
    (promise, cluster.wait_for_outcome(watch).unwrap_err())
}

#[test]
fn retry_on_upgrade_stops_when_the_target_repeats_a_stored_rejection() {
    let (mut cluster, [caller, target]) = create_probes();
    let (promise, rejection) = create_upgrade_rejection(&mut cluster, target);

    cluster
        .run_actions(caller, [CallWithRetry(0, target, vec![Record(1), ReturnPromise(promise)])]);
    let marker = cluster.take_outcome(caller).unwrap_err().find_upgrade_marker().unwrap();
    assert_eq!(marker.incarnation, 1);
    assert_eq!(cluster.take_labels(target), [1]);

    let old_message_count = cluster.get_statistics(2).message_count;
    cluster.run_actions(caller, [CallWithRetry(0, target, vec![Raise(rejection.clone())])]);
    let Err(Rejection::OutcomeUnknown(chain)) = cluster.take_outcome(caller) else { panic!() };
    assert!(matches!(chain.reason, Reason::Failed(_)));
    assert_eq!(chain.causes, [rejection.get_reason().clone()]);
    assert_eq!(cluster.get_statistics(2).message_count, old_message_count + 1);
}

#[test]
fn endless_retry_loop_is_slowed_and_bystanders_are_not() {
    let (mut cluster, [caller, target, bystander]) = create_probes();
    let (_, rejection) = create_upgrade_rejection(&mut cluster, target);
    cluster.run_actions(caller, [CallUntilFulfilled(target, vec![Raise(rejection)])]);
    cluster.advance_time(Duration::from_secs(30));
    // Without back-off, 30 s of virtual time hold more than 100,000 round trips.
    let retry_count = cluster.get_statistics(2).message_count;
    assert!((10..100).contains(&retry_count), "retry_count={retry_count}");

    for _ in 0..100 {
        cluster.run_actions(bystander, [TailCall(target, vec![])]);
    }
    let concurrent_retry_count = cluster.get_statistics(2).message_count - retry_count - 100;
    assert!(
        concurrent_retry_count <= 1,
        "the bystander waited for {concurrent_retry_count} retries"
    );
}

#[test]
fn transfer_interrupted_by_an_upgrade_debits_once() {
    for is_durable in [true, false] {
        let (mut cluster, [confirmer]) = create_probes();
        let bank: BankRef = cluster.spawn("test_bank", &arguments! { balance: 100 });
        let confirmation = cluster.create_promise(confirmer, 0).cast();
        let create_transfer = || bank.transfer("invoice-1".into(), 30, confirmation, is_durable);
        let mut transfer = cluster.start_call(create_transfer());
        assert_eq!(cluster.call(bank.get_balance()), Ok(70));

        cluster.upgrade_to_same_module(bank).unwrap();
        if !is_durable {
            assert_eq!(get_upgraded_incarnation(cluster.wait_for_outcome(transfer)), 1);
            transfer = cluster.start_call(create_transfer());
        }
        cluster.run_actions(confirmer, [Resolve(0, encode_any(()))]);
        assert_eq!(cluster.wait_for_outcome(transfer), Ok(70));
        cluster.run_until_idle();
        let details = cluster.inspect(bank);
        assert_eq!((details.summary.trap_count, details.tables.watcher_count), (0, 0));
    }
}

#[test]
fn message_to_a_promise_precedes_a_later_message_to_its_result() {
    let (mut cluster, [sender, decider, receiver]) = create_probes();
    let promise = cluster.create_promise(decider, 0);
    cluster.hold_link(2, 3);
    let second_message = SendWhenResolved(promise, vec![Record(2)]);
    cluster.run_actions(sender, [second_message, CallPromise(0, promise, vec![Record(1)])]);
    cluster.run_until_idle();
    cluster.hold_link(1, 2);
    cluster.run_actions(decider, [Resolve(0, encode_any(receiver))]);
    cluster.run_until_idle();
    cluster.release_link(1, 2);
    cluster.release_link(2, 3);
    assert_eq!(cluster.take_labels(receiver), [1, 2]);
    assert_eq!(cluster.take_outcome(sender), Ok(encode_any(())));
}

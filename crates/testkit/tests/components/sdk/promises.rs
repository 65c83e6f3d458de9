//! Deferred results, tail calls, joins, timers and retries.

use crate::support::*;

#[test]
fn tail_call_and_followed_promise_outlive_an_upgrade_of_the_forwarder() {
    let (mut cluster, [forwarder, decider]) = create_probes();
    let promise = cluster.create_promise(decider, 0);
    let calls = [ReturnPromise(promise), TailCall(decider, vec![Defer(1)])]
        .map(|action| cluster.start_call(forwarder.run(vec![action])));
    cluster.run_until_idle();
    cluster.upgrade_to_same_module(forwarder).unwrap();
    cluster.run_actions(decider, [Resolve(0, encode_any(5)), Resolve(1, encode_any(6))]);
    assert_eq!(calls.map(|call| cluster.wait_for_outcome(call)), [5, 6].map(encode_any).map(Ok));
}

#[test]
fn rejected_resolver_is_a_definite_failure_and_a_dropped_one_is_not() {
    let (mut cluster, [probe]) = create_probes();
    let rejected = cluster.call(probe.run(vec![Record(1), Defer(0), Reject(0)])).unwrap_err();
    assert!(matches!(rejected, Rejection::Failed(_)));
    assert_eq!(rejected.get_error::<String>().unwrap(), "requested rejection");
    let dropped =
        cluster.call(probe.run(vec![Record(2), Defer(0), MakeDurable(0), DropResolver(0)]));
    let expected = ReasonChain { reason: Reason::ResolverDropped, causes: vec![] };
    assert_eq!(dropped, Err(Rejection::OutcomeUnknown(expected)));
    assert_eq!(cluster.take_labels(probe), [1, 2]);
}

#[test]
fn unknown_outcome_stays_unknown_however_often_it_is_raised_again() {
    let (mut cluster, [probe]) = create_probes();
    let mut actions = vec![Defer(0), DropResolver(0)];
    for depth in 0..20 {
        let rejection = cluster.call(probe.run(actions)).unwrap_err();
        assert!(matches!(rejection, Rejection::OutcomeUnknown(_)), "depth={depth}");
        actions = vec![Raise(rejection)];
    }
}

#[test]
fn join_fires_once_with_every_outcome_in_order() {
    let (mut cluster, [watcher, decider]) = create_probes();
    let [first, second] = [0, 1].map(|key| cluster.create_promise(decider, key));
    cluster.run_actions(watcher, [Join(1, vec![first, second, first]), Join(2, vec![])]);
    cluster.run_actions(decider, [Reject(1)]);
    assert_eq!(cluster.take_labels(watcher), [2]);
    cluster.run_actions(decider, [Resolve(0, encode_any(5))]);
    let [observation] = cluster.take_observations(watcher).try_into().unwrap();
    let values = Vec::from_iter(observation.outcomes.into_iter().map(Result::ok));
    assert_eq!(values, [Some(encode_any(5)), None, Some(encode_any(5))]);
}

#[test]
fn typed_join_decodes_each_value_and_a_mismatch_is_an_unknown_outcome() {
    let (mut cluster, [decider]) = create_probes();
    let catalog: CatalogRef = cluster.spawn("test_catalog", &());
    let [valid, invalid] = [2, 256].map(|count| {
        let promises = [0, 1].map(|key| cluster.create_promise(decider, key));
        cluster.run_actions(
            decider,
            [Resolve(0, AnyValue::new(&"ab")), Resolve(1, encode_any(count))],
        );
        cluster.call(catalog.repeat_text(promises[0].cast(), promises[1].cast()))
    });
    assert_eq!(valid.unwrap(), "abab");
    let Err(rejection @ Rejection::OutcomeUnknown(_)) = invalid else { panic!("{invalid:?}") };
    assert_contains(rejection, "invalid result: invalid value: integer 256, expected u8");
}

#[test]
fn timers_survive_crashes_and_upgrades_unless_cancelled() {
    let (mut cluster, [probe]) = create_probes();
    let hour = Duration::from_secs(3600);
    cluster.run_actions(probe, [3, 2, 1].map(|key| SetTimer(key, key * hour)));
    cluster.crash_leader(1);
    cluster.upgrade_to_same_module(probe).unwrap();
    assert_eq!(cluster.take_labels(probe), NO_LABELS);
    cluster.advance_time(hour);
    assert_eq!(cluster.take_labels(probe), [1]);
    assert_eq!(cluster.run_actions(probe, [CancelTimer(1)]), encode_any(false));
    assert_eq!(cluster.run_actions(probe, [CancelTimer(2)]), encode_any(true));
    cluster.advance_time(24 * 40 * hour);
    assert_eq!(cluster.take_labels(probe), [3]);
}

#[test]
fn retry_on_upgrade_calls_once_for_each_incarnation_and_survives_the_callers_upgrade() {
    let (mut cluster, [caller, target]) = create_probes();
    cluster.run_actions(caller, [CallWithRetry(0, target, vec![Record(1), Defer(0)])]);
    for _ in 0..3 {
        cluster.run_until_idle();
        cluster.upgrade_to_same_module(target).unwrap();
        cluster.upgrade_to_same_module(caller).unwrap();
    }
    let attempts = cluster.take_observations(target);
    assert!(attempts.iter().map(|attempt| attempt.incarnation).eq(1..=4));
    cluster.run_actions(target, [Resolve(0, encode_any(7))]);
    assert_eq!(cluster.take_outcome(caller), Ok(encode_any(7)));
    assert_eq!(cluster.inspect(caller).tables.watcher_count, 0);
}

#[test]
fn durable_resolver_stays_durable_only_in_a_message_to_its_own_component() {
    let (mut cluster, [holder, other]) = create_probes();
    for receiver in [holder, other] {
        let actions = vec![Defer(0), MakeDurable(0), MoveResolver(0, receiver)];
        let pending = cluster.start_call(holder.run(actions));
        cluster.run_until_idle();
        cluster.upgrade_to_same_module(receiver).unwrap();
        let was_applied = cluster.run_actions(receiver, [Resolve(0, encode_any(5))]);
        assert_eq!(was_applied, encode_any(receiver == holder));
        assert_eq!(cluster.wait_for_outcome(pending).is_ok(), receiver == holder);
    }
}

#[test]
fn kernel_failure_that_a_retry_relays_is_an_unknown_outcome() {
    let (mut cluster, [caller, target, peer]) = create_probes();
    let promise = cluster.create_promise(peer, 0);
    cluster.run_actions(peer, [Resolve(0, encode_any(5))]);
    cluster.run_actions(peer, [CallPromise(0, promise, vec![])]);
    let kernel_failure = cluster.take_outcome(peer).unwrap_err();
    let method_error = cluster.call(peer.run(vec![Fail])).unwrap_err();
    let admin = cluster.get_admin(peer);
    for (rejection, is_unknown) in [(kernel_failure, true), (method_error, false)] {
        let actions = vec![Relay(peer, vec![Raise(rejection)])];
        cluster.call(admin.suspend()).unwrap();
        cluster.run_actions(caller, [CallWithRetry(0, target, actions)]);
        cluster.run_until_idle();
        cluster.upgrade_to_same_module(target).unwrap();
        cluster.run_until_idle();
        cluster.call(admin.resume()).unwrap();
        assert_eq!(cluster.take_outcome(caller).unwrap_err().is_outcome_unknown(), is_unknown);
    }
}

//! An upgrade's marker stays visible however its rejection reaches a caller.

use crate::support::*;

/// Checks that `outcome` reports the end of incarnation 2 of `upgraded`, and no termination.
#[track_caller]
fn assert_marker(
    cluster: &mut TestCluster,
    outcome: Outcome<AnyValue>,
    [upgraded, other]: [ProbeRef; 2],
) {
    let rejection = outcome.unwrap_err();
    assert!(rejection.is_outcome_unknown());
    assert!(!rejection.get_chain().iter().any(|reason| matches!(reason, Reason::Terminated(_))));
    let marker = rejection.find_upgrade_marker().expect("expected a marker");
    assert_eq!(marker.incarnation, 2);
    #[allow(deprecated)]
    let own_marker = rejection.get_upgrade();
    assert_eq!(own_marker, rejection.is_decider_upgraded().then_some(marker));
    for (probe, expected) in [(upgraded, true), (other, false)] {
        assert_eq!(cluster.check_marker(marker, probe), expected);
        assert_eq!(cluster.run_actions(other, [CheckMarker(marker, probe)]), encode_any(expected));
    }
}

#[test]
fn marker_survives_more_relays_than_a_rejection_has_causes() {
    for relay_count in [0, 1, 2, 2 * vatwork_abi::limits::MAX_CAUSE_COUNT] {
        let (mut cluster, [decider, relay]) = create_probes();
        cluster.upgrade_to_same_module(decider).unwrap();
        let call = (0..relay_count).fold((decider, vec![Defer(1)]), |(target, actions), _| {
            (relay, vec![Relay(target, actions)])
        });
        let pending = cluster.start_call(call.0.run(call.1));
        cluster.run_until_idle();
        cluster.upgrade_to_same_module(decider).unwrap();
        let outcome = cluster.wait_for_outcome(pending);
        assert_eq!(matches!(get_reason(outcome.clone()), Reason::Upgraded(_)), relay_count == 0);
        assert_marker(&mut cluster, outcome, [decider, relay]);
    }
}

#[test]
fn marker_reaches_a_call_pipelined_on_the_rejected_promise() {
    let (mut cluster, [decider, caller]) = create_probes();
    cluster.upgrade_to_same_module(decider).unwrap();
    let promise = cluster.create_promise(decider, 1);
    cluster.run_actions(caller, [CallPromise(1, promise, vec![])]);
    cluster.upgrade_to_same_module(decider).unwrap();
    let outcome = cluster.take_outcome(caller);
    assert_marker(&mut cluster, outcome, [decider, caller]);
}

#[test]
fn marker_that_a_callee_raises_is_only_a_cause_and_triggers_no_retry() {
    let (mut cluster, [callee, caller]) = create_probes();
    let pending = cluster.start_call(callee.run(vec![Defer(1)]));
    cluster.run_until_idle();
    cluster.upgrade_to_same_module(callee).unwrap();
    let rejection = cluster.wait_for_outcome(pending).unwrap_err();

    let message_count = cluster.get_statistics(1).message_count;
    cluster.run_actions(caller, [CallWithRetry(1, callee, vec![Raise(rejection)])]);
    assert!(matches!(get_reason(cluster.take_outcome(caller)), Reason::Failed(_)));
    assert_eq!(cluster.get_statistics(1).message_count, message_count + 1);
}

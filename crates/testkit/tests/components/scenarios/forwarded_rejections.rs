//! A rejection that passes through tail calls and followers is definite only if the call had no effect.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

/// A probe that the SDK of release 0.3 has built.
fn spawn_released_probe(cluster: &mut TestCluster) -> ProbeRef {
    let module = cluster
        .upload_wasm(include_bytes!("../../../../../formats/v3/modules/test_probe.wasm").into());
    let spawn = cluster.get_spawner().spawn(module, &(), SpawnOptions::default());
    cluster.call(spawn).unwrap().root
}

/// Each delivery of the chain passes its result on, some after an effect. The last one is rolled back.
fn create_random_chain(random: &mut ChaCha8Rng, probes: &[ProbeRef]) -> Vec<Action> {
    let mut actions = vec![Record(0), if random.random() { Fail } else { Panic }];
    for _ in 0..random.random_range(1..12) {
        let [target, witness] = [(); 2].map(|()| *probes.choose(random).unwrap());
        let delegation = match random.random_range(0..3) {
            0 => TailCall(target, actions),
            1 => FollowCall(target, actions),
            _ => FollowCallWithRetry(target, actions),
        };
        let other_action = match random.random_range(0..24) {
            0 => Record(1),
            1 => Send(witness, vec![Record(1)]),
            2 => Call(1, witness, vec![]),
            3 => SetTimer(1, Duration::ZERO),
            _ => Log("no effect".into()),
        };
        actions = vec![delegation];
        actions.insert(random.random_range(0..2), other_action);
    }
    actions
}

#[test]
fn rejection_of_a_random_chain_is_definite_exactly_if_nothing_was_committed() {
    let (mut cluster, probes) = create_probes::<3>();
    let released_caller = spawn_released_probe(&mut cluster);
    let mut outcome_counts = [0; 2];
    for seed in 0..150 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let actions = create_random_chain(&mut random, &probes);
        // The released probe cannot decode the newer actions, so another one makes the call.
        let promise = cluster.run_actions(probes[0], [ReturnCall(probes[1], actions)]);
        cluster.run_actions(released_caller, [Watch(0, promise.decode().unwrap())]);
        for _ in 0..random.random_range(0..20) {
            cluster.run_step();
        }
        cluster.crash_leader(random.random_range(1..=3));
        cluster.advance_time(Duration::from_millis(10));

        let rejection = cluster.take_outcome(released_caller).unwrap_err();
        let labels = Vec::from_iter(probes.iter().flat_map(|probe| cluster.take_labels(*probe)));
        assert_eq!(rejection.is_outcome_unknown(), !labels.is_empty(), "seed={seed}: {rejection}");
        assert!(rejection.find_upgrade_marker().is_none());
        assert!(
            !rejection.get_chain().iter().any(|reason| matches!(reason, Reason::Terminated(_)))
        );
        outcome_counts[usize::from(labels.is_empty())] += 1;
    }
    assert!(outcome_counts.iter().all(|count| *count > 30), "{outcome_counts:?}");
    cluster.audit();
}

#[test]
fn application_error_stays_the_reason_and_any_other_becomes_a_cause() {
    let (mut cluster, [payer, payee]) = create_probes();
    let mut pay = |failure| {
        cluster.call(payer.run(vec![Record(1), TailCall(payee, vec![failure])])).unwrap_err()
    };
    assert_eq!(pay(Fail).get_error::<String>().unwrap(), "requested failure");
    let rejection = pay(Panic);
    assert!(matches!(rejection.get_reason(), Reason::Failed(_)));
    assert!(matches!(rejection.get_chain().causes[0], Reason::Trapped { .. }));
}

#[test]
fn retried_call_does_not_repeat_an_effect_whose_tail_call_failed() {
    let (mut cluster, [caller, payer, payee]) = create_probes();
    let payment = vec![Record(1), TailCall(payee, vec![Panic])];
    cluster.run_actions(caller, [CallWithRetry(0, payer, payment)]);
    assert!(cluster.take_outcome(caller).unwrap_err().is_outcome_unknown());
    assert_eq!(cluster.take_labels(payer), [1]);
}

#[test]
fn only_the_component_that_had_the_effect_can_report_a_definite_failure() {
    let (mut cluster, [payer, payee]) = create_probes();
    for (later_actions, decider, expected) in [
        (vec![Reject(1)], None, false),
        (vec![MoveResolver(1, payee)], Some(payee), true),
        (vec![ForwardResolver(1, payee, vec![Fail])], None, true),
    ] {
        let pending = cluster.start_call(payer.run(vec![Record(1), Defer(1)]));
        cluster.call(payer.run(later_actions)).unwrap();
        cluster.run_until_idle();
        decider.map(|decider| cluster.run_actions(decider, [Reject(1)]));
        assert_eq!(cluster.wait_for_outcome(pending).unwrap_err().is_outcome_unknown(), expected);
    }
}

#[test]
fn explicit_promise_counts_only_the_effects_of_the_call_that_decides_it() {
    let (mut cluster, [creator, callee]) = create_probes();
    let tail_call = TailCall(creator, vec![Fail]);
    for (actions, expected) in [(vec![Fail], false), (vec![Record(1), tail_call], true)] {
        let promise = cluster.create_promise(creator, 1);
        cluster.run_actions(creator, [ForwardResolver(1, callee, actions)]);
        let pending = cluster.start_watch(promise);
        assert_eq!(cluster.wait_for_outcome(pending).unwrap_err().is_outcome_unknown(), expected);
    }
}

#[test]
fn upgrade_is_the_reason_for_earlier_followers_and_any_watcher_but_a_cause_for_late_followers() {
    let (mut cluster, probes @ [decider, early_relay, late_relay, watcher]) = create_probes();
    let promise = cluster.create_promise(decider, 1);
    let early_call = cluster.start_call(early_relay.run(vec![ReturnPromise(promise)]));
    cluster.run_until_idle();
    cluster.upgrade_to_same_module(decider).unwrap();
    assert_eq!(get_upgraded_incarnation(cluster.wait_for_outcome(early_call)), 1);

    // The shard of `late_relay` has no copy of the outcome, in either round.
    for relay in [late_relay; 2].into_iter().chain(probes) {
        let rejection = cluster.call(relay.run(vec![ReturnPromise(promise)])).unwrap_err();
        assert!(rejection.is_outcome_unknown() && !rejection.is_decider_upgraded());
        assert_eq!(rejection.find_upgrade_marker().unwrap().incarnation, 1);
        cluster.advance_time(Duration::from_secs(1));
    }
    cluster.run_actions(watcher, [Watch(0, promise)]);
    assert_eq!(get_upgraded_incarnation(cluster.take_outcome(watcher)), 1);
}

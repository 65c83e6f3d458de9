//! The testkit's control over steps, commits and links.

use crate::support::*;

#[test]
fn step_runs_at_most_one_delivery() {
    let mut cluster = TestCluster::new(1);
    let counter: CounterRef = cluster.spawn("counter_v1", &());
    (0..5).for_each(|_| cluster.send(counter.increment(1)));
    cluster.start_tracing();
    let mut delivery_count = 0;
    while cluster.run_step() {
        let old_delivery_count = std::mem::replace(&mut delivery_count, cluster.get_trace().len());
        assert!(delivery_count <= old_delivery_count + 1);
    }
    assert_eq!(delivery_count, 5);
}

#[test]
fn uncommitted_delivery_has_no_result_and_runs_again_after_a_crash() {
    let mut cluster = TestCluster::new(1);
    let counter: CounterRef = cluster.spawn("counter_v1", &());
    cluster.start_tracing();
    cluster.hold_commits(1);
    let pending = cluster.start_call(counter.increment(2));
    cluster.run_until_idle();
    assert_eq!((cluster.get_trace().len(), cluster.poll_outcome(pending)), (1, None));

    cluster.crash_leader(1);
    assert_eq!(cluster.wait_for_outcome(pending), Ok(2));
    assert_eq!(cluster.get_trace().len(), 2);
}

#[test]
fn held_link_delays_messages_and_lost_frames_are_retransmitted() {
    let (mut cluster, [sender, receiver]) = create_probes();
    cluster.hold_link(1, 2);
    cluster.run_actions(sender, [Send(receiver, vec![Record(1)]), Send(receiver, vec![Record(2)])]);
    assert_eq!(cluster.take_labels(receiver), NO_LABELS);
    cluster.discard_frames(1, 2);
    cluster.release_link(1, 2);
    assert_eq!(cluster.take_labels(receiver), [1, 2]);
}

#[test]
fn injected_upgrade_occurs_between_every_two_deliveries() {
    let mut histories = std::collections::BTreeSet::new();
    for_each_step(|point| {
        let (mut cluster, [probe]) = create_probes();
        cluster.inject_at(point, move |cluster| _ = cluster.upgrade_to_same_module(probe).unwrap());
        let second = Send(probe, vec![Record(2), Send(probe, vec![Record(3)])]);
        cluster.send(probe.run(vec![Record(1), second]));
        let observations = cluster.take_observations(probe);
        histories.insert(observations.iter().map(|entry| entry.incarnation).collect::<Vec<_>>());
    });
    assert_eq!(Vec::from_iter(histories), [[1, 1, 1], [1, 1, 2], [1, 2, 2], [2, 2, 2]]);
}

#[test]
fn injected_move_changes_no_delivery() {
    for_each_step(|point| {
        let (mut cluster, [sender, receiver]) = create_probes();
        cluster.inject_at(point, move |cluster| {
            assert_eq!(cluster.move_to(receiver, 1).unwrap().previous_shard, 2)
        });
        cluster.run_actions(
            sender,
            [Send(receiver, vec![Record(1)]), Send(receiver, vec![Record(2)])],
        );
        assert_eq!(cluster.take_labels(receiver), [1, 2]);
    });
    let (mut cluster, [_, probe]) = create_probes();
    assert_eq!(cluster.move_to(probe, 9), Err(ServiceError::UnknownShard { shard: 9 }));
    cluster.move_to(probe, 1).unwrap();
    assert_eq!((cluster.get_shard(probe), cluster.get_dead_letters(probe)), (1, Vec::new()));
}

#[test]
#[should_panic(expected = "the cluster is idle")]
fn waiting_for_a_call_that_never_settles_panics() {
    let (mut cluster, [probe]) = create_probes();
    cluster.run_actions(probe, [Defer(0)]);
}

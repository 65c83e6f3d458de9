//! A move keeps the order of messages, results, proofs and timers.

mod aborts;
mod changing_trees;
mod costs;
mod holds;
pub mod inserted_moves;
mod resolved_promises;

use super::*;

const RESULT: Label = 1_000_001;
const PROOF: Label = 1_000_002;
const LONG_OUTAGE: Duration = Duration::from_secs(20);
/// Covers every round of a move between shards that have the module.
const MOVE_ROUND_COUNT: u32 = 14;

impl Scenario {
    /// The escrow's home is shard 2. Each shard has its module, so a move takes few rounds.
    fn for_moves(shard_count: u32) -> Self {
        let mut scenario = Self::with_shards(shard_count);
        scenario.escrow = scenario.spawn_peer(2);
        (3..=shard_count.min(5)).for_each(|shard| _ = scenario.spawn_peer(shard));
        scenario
    }

    fn watch_proof(&mut self, watcher: Spawned, component: Spawned) {
        let monitor =
            self.client.call_method::<[Slot; 1]>(watcher.root, "monitor", component.root)[0];
        self.call(watcher.root, "watch", (monitor, PROOF..PROOF + 1));
    }

    fn submit_call(&mut self, target: Slot, method: &str, arguments: impl serde::Serialize) -> u64 {
        self.client.submit_command(create_call(target, method, arguments))
    }

    fn request_termination(&mut self, component: Spawned) {
        self.call(component.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    }

    fn count_rows(&self, table: &str) -> u64 {
        self.client.audit_state().table_row_counts.get(table).copied().unwrap_or(0)
    }
}

/// No failover, and one of each shard in `shards` at each round of a move.
fn list_failovers(shards: Range<u32>) -> Vec<Option<(u32, u32)>> {
    let failovers =
        shards.flat_map(|shard| (0..MOVE_ROUND_COUNT).map(move |round| Some((shard, round))));
    failovers.chain([None]).collect()
}

#[test]
fn component_answers_from_each_shard_that_it_moves_to_and_no_former_host_is_needed() {
    let mut client = Client::new(4);
    let counter = client.spawn_service(2);
    for (total, (previous_shard, shard)) in
        (1..).zip([(2, 3), (3, 1), (1, 2), (2, 3), (3, 3), (3, 4)])
    {
        let report = client.move_component(counter.admin, shard).unwrap();
        assert_eq!((report.previous_shard, report.shard), (previous_shard, shard));
        assert_eq!(client.call_method::<u64>(counter.root, "add", 1), total);
    }
    client.run_until_idle_for(TREE_IDLE_TIME);
    // The home, the host and the session's shard.
    assert_eq!(client.audit_state().table_row_counts["routes"], 3);
    client.broken_links = [(1, 2), (1, 3), (2, 4), (3, 4)].into();
    assert_eq!(client.call_method::<u64>(counter.root, "add", 1), 7);
}

#[test]
fn messages_keep_their_order_while_their_target_or_their_sender_moves() {
    for (is_sender_moving, sender_shard) in
        [(false, 2), (false, 3), (false, 4), (true, 2), (true, 4)]
    {
        for failover in list_failovers(2..5) {
            let mut scenario = Scenario::for_moves(4);
            let (escrow, sender) = (scenario.escrow, scenario.spawn_peer(sender_shard));
            scenario.call(sender.root, "send", (escrow.root, 0..1));
            let moved = if is_sender_moving { sender } else { escrow };
            let request_id = scenario.client.submit_move(moved.admin, 3, 5000);
            for round in 0..2 * MOVE_ROUND_COUNT {
                let first_label = 1 + 3 * Label::from(round);
                scenario.submit_call(
                    sender.root,
                    "send",
                    (escrow.root, first_label..first_label + 3),
                );
                if let Some((shard, _)) = failover.filter(|failover| failover.1 == round) {
                    scenario.client.restart_leader(shard);
                }
                scenario.client.run_round();
            }
            let case = format!(
                "is_sender_moving={is_sender_moving} sender_shard={sender_shard} failover={failover:?}"
            );
            assert_eq!(
                scenario.client.wait_for_move(request_id).map(|report| report.shard),
                Ok(3),
                "{case}"
            );
            assert_eq!(
                scenario.read_labels(),
                Vec::from_iter(0..1 + 6 * Label::from(MOVE_ROUND_COUNT)),
                "{case}"
            );
            assert_eq!(scenario.count_rows("held_messages"), 0, "{case}");
        }
    }
}

#[test]
fn timer_and_proof_follow_messages_that_a_move_has_held() {
    let mut scenario = Scenario::for_moves(5);
    let [escrow, payer, silent] = [scenario.escrow, scenario.spawn_peer(4), scenario.spawn_peer(5)];
    scenario.watch_proof(escrow, payer);
    scenario.call(silent.root, "send", (escrow.root, 0..0));
    scenario.call(payer.root, "send", (escrow.root, 0..1));
    scenario.set_timer(Duration::from_secs(1));
    scenario.client.broken_links.insert((5, 2));
    let request_id = scenario.client.submit_move(escrow.admin, 3, 5000);
    scenario.client.run_for(MOVE_ROUND_COUNT * ROUND_TIME);
    scenario.call(payer.root, "send", (escrow.root, 1..300));
    scenario.request_termination(payer);
    scenario.client.run_for(Duration::from_secs(2));
    assert_eq!(scenario.count_rows("held_messages"), 299);
    scenario.client.broken_links = [(4, 3)].into();
    scenario.client.wait_for_move(request_id).unwrap();
    scenario.client.run_for(LONG_OUTAGE);
    scenario.client.broken_links.clear();
    let labels = scenario.read_labels();
    assert_eq!(labels[..300], Vec::from_iter(0..300));
    assert!(labels[300..] == [TIMER, PROOF] || labels[300..] == [PROOF, TIMER], "{labels:?}");
}

#[test]
fn private_proof_follows_a_result_whose_record_has_stayed_in_the_former_host() {
    let mut scenario = Scenario::for_moves(4);
    let (escrow, payer) = (scenario.escrow, scenario.spawn_peer(4));
    scenario.call(escrow.root, "call_and_watch", (payer.root, RESULT));
    scenario.watch_proof(escrow, payer);
    scenario.client.move_component(escrow.admin, 3).unwrap();
    scenario.client.run_until_idle();
    scenario.client.broken_links.insert((2, 3));
    scenario.call(payer.root, "resolve", ());
    scenario.request_termination(payer);
    scenario.client.run_for(LONG_OUTAGE);
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [RESULT, PROOF]);
}

/// Subscriptions that arrive with the query leave the results in the settlement queue, and earlier ones in a flow queue.
#[test]
fn private_proof_follows_the_results_that_wait_in_the_queues_of_the_former_host() {
    for (is_subscribed, call_count) in [(true, 900), (false, 900), (false, 1500)] {
        // Without the link for the subscriptions, the image has to fit into one window.
        let flow_credit_bytes = if is_subscribed { 20_000 } else { 16 << 20 };
        let config = KernelConfig { flow_credit_bytes, ..Default::default() };
        let mut scenario = Scenario::with_config(4, config);
        let [escrow, _, payer] = [2, 3, 4].map(|shard| scenario.spawn_peer(shard));
        scenario.escrow = escrow;
        scenario.call(payer.admin, SUSPEND, ());
        for _ in 0..call_count {
            scenario.call(escrow.root, "call_and_watch", (payer.root, RESULT));
        }
        scenario.watch_proof(escrow, payer);
        scenario.client.submit_move(escrow.admin, 3, 5000);
        scenario.client.run_until(|cluster| cluster.get_statistics(2).move_count == 1);
        scenario.client.broken_links.extend((!is_subscribed).then_some((3, 2)));
        scenario.client.run_for(Duration::from_secs(1));
        scenario.client.broken_links.extend(is_subscribed.then_some((2, 3)));
        // Each call makes the payer drop the resolver of the previous one.
        scenario.call(payer.admin, RESUME, ());
        scenario.client.run_for(Duration::from_secs(3));
        scenario.call(payer.root, "resolve", ());
        scenario.request_termination(payer);
        scenario.client.run_for(Duration::from_secs(3));
        let wait = scenario.client.inspect_owner(escrow.root).wait;
        assert_eq!(wait.unwrap(), "shard=2, which has the records of watched promises");
        scenario.client.broken_links.clear();
        let labels = scenario.read_labels();
        // A log keeps its last 1,024 records.
        let proof_index = labels.iter().position(|label| *label == PROOF);
        assert_eq!(proof_index, Some(call_count.min(1023)), "is_subscribed={is_subscribed}");
    }
}

#[test]
fn timer_follows_the_results_that_wait_in_its_own_shard_for_the_link_to_the_former_host() {
    const CALL_COUNT: usize = 100;
    let config = KernelConfig { flow_credit_bytes: 2000, ..Default::default() };
    let mut scenario = Scenario::with_config(3, config);
    let [escrow, payer] = [2, 3].map(|shard| scenario.spawn_peer(shard));
    scenario.escrow = escrow;
    scenario.call(payer.admin, SUSPEND, ());
    for _ in 0..CALL_COUNT {
        scenario.call(escrow.root, "call_and_watch", (payer.root, RESULT));
    }
    scenario.client.move_component(escrow.admin, 3).unwrap();
    scenario.client.run_until_idle();
    scenario.client.broken_links.insert((3, 2));
    scenario.call(payer.admin, RESUME, ());
    scenario.call(payer.root, "resolve", ());
    scenario.set_timer(Duration::from_millis(500));
    scenario.client.run_for(Duration::from_secs(1));
    scenario.client.broken_links.clear();
    scenario.assert_timer_follows(CALL_COUNT);
}

#[test]
fn timer_follows_the_result_of_a_callee_that_has_moved_before_or_after_the_call() {
    for (is_call_first, payer_shard) in [(true, 4), (false, 4), (true, 2), (false, 2)] {
        let mut scenario = Scenario::for_moves(4);
        let (escrow, payer) = (scenario.escrow, scenario.spawn_peer(payer_shard));
        for is_call in [is_call_first, !is_call_first] {
            match is_call {
                true => scenario.call(escrow.root, "call_and_watch", (payer.root, RESULT)),
                false => _ = scenario.client.move_component(payer.admin, 3).unwrap(),
            }
            scenario.client.run_until_idle();
        }
        scenario.client.audit_state();
        scenario.client.broken_links.insert((3, 2));
        scenario.call(payer.root, "resolve", ());
        scenario.set_timer(Duration::from_millis(10));
        scenario.client.run_for(LONG_OUTAGE);
        scenario.client.broken_links.clear();
        assert_eq!(scenario.read_labels(), [RESULT, TIMER], "is_call_first={is_call_first}");
    }
}

#[test]
fn timer_of_a_caller_does_not_need_the_home_of_a_callee_that_has_moved_to_its_shard() {
    let mut scenario = Scenario::for_moves(3);
    let (escrow, payer) = (scenario.escrow, scenario.spawn_peer(3));
    scenario.client.move_component(payer.admin, 2).unwrap();
    scenario.call(escrow.root, "call_and_watch", (payer.root, RESULT));
    scenario.client.broken_links.insert((3, 2));
    scenario.set_timer(Duration::from_millis(10));
    scenario.client.run_for(Duration::from_millis(100));
    assert_eq!(read_log(&mut scenario.client, escrow.root), [TIMER.to_string()]);
}

#[test]
fn retried_call_ends_before_the_proof_of_its_callee_after_its_caller_has_moved_twice() {
    let mut scenario = Scenario::for_moves(5);
    let (escrow, payer) = (scenario.escrow, scenario.spawn_peer(5));
    let [promise]: [Slot; 1] =
        scenario.client.call_method(escrow.root, "call_with_retry", payer.root);
    scenario.call(escrow.root, "watch", (promise, RESULT..RESULT + 1));
    scenario.watch_proof(escrow, payer);
    [3, 4]
        .into_iter()
        .for_each(|shard| _ = scenario.client.move_component(escrow.admin, shard).unwrap());
    scenario.client.run_until_idle();
    scenario.client.audit_state();
    scenario.client.broken_links.insert((4, 2));
    scenario.call(payer.root, "resolve", ());
    scenario.request_termination(payer);
    scenario.client.run_for(LONG_OUTAGE);
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [RESULT, PROOF]);
    let response = scenario.client.run_command(Command::Watch { promise: promise.0 });
    assert!(matches!(response, Response::Settled(Ok(_))), "{response:?}");
}

#[test]
fn monitors_get_one_proof_of_a_moved_component_before_and_after_its_exit_record_is_collected() {
    let mut scenario = Scenario::for_moves(5);
    let payer = scenario.spawn_peer(3);
    let watchers = [2, 3, 4, 5].map(|shard| scenario.spawn_peer(shard));
    watchers.into_iter().for_each(|watcher| scenario.watch_proof(watcher, payer));
    scenario.client.move_component(payer.admin, 4).unwrap();
    let assert_labels = |scenario: &mut Scenario, proof_count| {
        for watcher in watchers {
            scenario.escrow = watcher;
            assert_eq!(scenario.read_labels(), vec![PROOF; proof_count]);
        }
    };
    assert_labels(&mut scenario, 0);
    scenario.request_termination(payer);
    assert_labels(&mut scenario, 1);
    for (proof_count, route_count) in [(2, 2), (3, 0)] {
        assert_eq!(scenario.count_rows("routes"), route_count);
        watchers.into_iter().for_each(|watcher| scenario.watch_proof(watcher, payer));
        assert_labels(&mut scenario, proof_count);
        let rejection = scenario.client.try_call(payer.root, "record", 1).unwrap_err();
        assert!(matches!(rejection.reason, Reason::Terminated { .. }), "{rejection:?}");
        // Each request keeps the session open.
        for _ in 0..3 {
            scenario.client.advance_time(KernelConfig::default().exit_retention / 2);
            scenario.client.discard_all_results();
        }
        scenario.client.run_until_idle();
    }
}

#[test]
fn timer_follows_a_promise_that_follows_a_proof_on_its_way_to_the_home() {
    let mut scenario = Scenario::for_moves(4);
    let (escrow, payer, follower) =
        (scenario.escrow, scenario.spawn_peer(3), scenario.spawn_peer(2));
    let promise = scenario.create_promise(follower.root);
    let [monitor]: [Slot; 1] = scenario.client.call_method(follower.root, "monitor", payer.root);
    scenario.call(follower.root, "follow", monitor);
    scenario.call(escrow.root, "watch", (promise, PROOF..PROOF + 1));
    scenario.client.move_component(payer.admin, 4).unwrap();
    scenario.client.run_until_idle();
    scenario.client.broken_links.insert((4, 3));
    scenario.request_termination(payer);
    scenario.set_timer(Duration::from_millis(200));
    scenario.client.run_for(LONG_OUTAGE);
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [PROOF, TIMER]);
}

/// The reference reaches shard 5 for the first time at each round of the move, by a link that is slow or not.
#[test]
fn shard_that_joins_the_tree_during_a_move_sends_to_the_new_host() {
    for (join_round, delay_round_count) in
        (0..MOVE_ROUND_COUNT).flat_map(|round| [(round, 0), (round, 30)])
    {
        let mut scenario = Scenario::for_moves(5);
        let (escrow, sender) = (scenario.escrow, scenario.spawn_peer(5));
        let request_id = scenario.client.submit_move(escrow.admin, 3, 5000);
        scenario.client.run_for(join_round * ROUND_TIME);
        scenario.client.broken_links.insert((1, 5));
        scenario.submit_call(sender.root, "send", (escrow.root, 0..5));
        scenario.client.run_for(delay_round_count * ROUND_TIME);
        scenario.client.broken_links.clear();
        scenario.client.wait_for_move(request_id).unwrap();
        scenario.client.broken_links.insert((5, 2));
        scenario.call(sender.root, "send", (escrow.root, 5..10));
        scenario.client.run_for(Duration::from_secs(2));
        assert_eq!(
            read_log(&mut scenario.client, escrow.root).len(),
            10,
            "join_round={join_round}"
        );
        scenario.client.broken_links.clear();
        assert_eq!(scenario.read_labels(), Vec::from_iter(0..10), "join_round={join_round}");
        scenario.client.audit_state();
    }
}

#[test]
fn private_proof_of_a_moved_receiver_does_not_wait_for_the_callee_of_another_call() {
    let mut scenario = Scenario::for_moves(5);
    let [escrow, payer, hub] = [scenario.escrow, scenario.spawn_peer(4), scenario.spawn_peer(5)];
    scenario.call(escrow.root, "call_and_watch", (hub.root, RESULT));
    scenario.watch_proof(escrow, payer);
    scenario.client.move_component(escrow.admin, 3).unwrap();
    scenario.client.run_until_idle();
    scenario.client.broken_links.extend([(2, 5), (3, 5)]);
    scenario.request_termination(payer);
    scenario.client.run_for(Duration::from_millis(100));
    assert_eq!(read_log(&mut scenario.client, escrow.root), [PROOF.to_string()]);
}

#[test]
fn follower_gets_the_rejection_of_an_upgrade_that_happens_during_its_move() {
    for upgrade_round in 0..MOVE_ROUND_COUNT {
        let mut scenario = Scenario::for_moves(4);
        let (follower, decider) = (scenario.escrow, scenario.spawn_peer(4));
        let [followed, following] =
            [decider, follower].map(|peer| scenario.create_promise(peer.root));
        scenario.call(follower.root, "follow", followed);
        let watch_id = scenario.client.submit_command(Command::Watch { promise: following.0 });
        scenario.client.submit_move(follower.admin, 3, 5000);
        scenario.client.run_for(upgrade_round * ROUND_TIME);
        scenario.upgrade_component(decider);
        let response = scenario.client.wait_for_response(watch_id);
        let Response::Settled(Err(rejection)) = response else { panic!("response={response:?}") };
        assert!(
            matches!(rejection.reason, Reason::Upgraded { .. }) && rejection.causes.is_empty(),
            "upgrade_round={upgrade_round} {rejection:?}"
        );
    }
}

/// There are more callees' shards than one group of probes visits.
#[test]
fn timer_of_a_moved_caller_follows_each_result_on_its_way_to_the_former_host() {
    for (payer_index, is_retried) in (0..6).flat_map(|index| [(index, false), (index, true)]) {
        let mut scenario = Scenario::for_moves(9);
        let (escrow, callees) =
            (scenario.escrow, [4, 5, 6, 7, 8, 9].map(|shard| scenario.spawn_peer(shard)));
        for callee in callees {
            if is_retried {
                let [promise]: [Slot; 1] =
                    scenario.client.call_method(escrow.root, "call_with_retry", callee.root);
                scenario.call(escrow.root, "watch", (promise, RESULT..RESULT + 1));
            } else {
                scenario.call(escrow.root, "call_and_watch", (callee.root, RESULT));
            }
        }
        scenario.client.move_component(escrow.admin, 3).unwrap();
        scenario.client.run_until_idle();
        scenario.client.broken_links.insert((4 + payer_index as u32, 2));
        scenario.call(callees[payer_index].root, "resolve", ());
        scenario.set_timer(Duration::from_millis(10));
        scenario.client.run_for(Duration::from_secs(2));
        scenario.client.broken_links.clear();
        assert_eq!(
            scenario.read_labels(),
            [RESULT, TIMER],
            "payer_index={payer_index} is_retried={is_retried}"
        );
    }
}

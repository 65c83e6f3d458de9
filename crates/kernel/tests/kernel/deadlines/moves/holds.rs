//! What happens while a hold lasts.

use vatwork_types::ShardId;

use super::{aborts::assert_aborted, *};

impl Scenario {
    /// Begins a move whose hold lasts until the link from shard 5 to `host` is repaired.
    fn begin_long_hold(&mut self, component: Spawned, host: u32, destination: u32) -> u64 {
        let silent = self.spawn_peer(5);
        self.call(silent.root, "send", (component.root, 0..0));
        self.client.broken_links.insert((5, host));
        let request_id = self.client.submit_move(component.admin, destination, 5000);
        self.client.run_for(MOVE_ROUND_COUNT * ROUND_TIME);
        request_id
    }
}

#[test]
fn timer_follows_the_messages_of_a_shard_that_has_joined_during_the_hold_and_lacks_the_release() {
    let mut scenario = Scenario::for_moves(5);
    let (escrow, payer) = (scenario.escrow, scenario.spawn_peer(4));
    scenario.set_timer(Duration::from_millis(500));
    let request_id = scenario.begin_long_hold(escrow, 2, 3);
    scenario.call(payer.root, "send", (escrow.root, 0..3));
    scenario.client.broken_links = [(1, 4)].into();
    scenario.client.wait_for_move(request_id).unwrap();
    scenario.client.run_for(LONG_OUTAGE);
    assert_eq!(scenario.count_rows("held_messages"), 3);
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [0, 1, 2, TIMER]);
}

#[test]
fn member_passes_the_hold_on_although_a_held_introduction_has_preceded_it() {
    let mut scenario = Scenario::for_moves(6);
    let [escrow, member, child, introducer] = [2, 4, 5, 6].map(|shard| scenario.spawn_peer(shard));
    scenario.call(member.root, "send_proof", (child.root, 1, escrow.root));
    scenario.call(introducer.root, "send", (escrow.root, 0..0));
    scenario.client.broken_links.extend([(1, 4), (5, 2)]);
    let request_id = scenario.client.submit_move(escrow.admin, 3, 5000);
    scenario.client.run_for(MOVE_ROUND_COUNT * ROUND_TIME);
    scenario.call(introducer.root, "send_proof", (member.root, 1, escrow.root));
    scenario.client.run_for(MOVE_ROUND_COUNT * ROUND_TIME);
    scenario.client.broken_links.remove(&(1, 4));
    assert_aborted(scenario.client.wait_for_move(request_id), "shard=5");
}

#[test]
fn former_host_that_has_left_the_tree_holds_the_messages_to_a_reference_that_arrives_late() {
    let mut scenario = Scenario::for_moves(5);
    let (escrow, sender) = (scenario.escrow, scenario.spawn_peer(3));
    scenario.client.move_component(escrow.admin, 3).unwrap();
    scenario.client.run_until_idle_for(TREE_IDLE_TIME);
    let request_id = scenario.begin_long_hold(escrow, 3, 4);
    scenario.submit_call(sender.root, "send", (escrow.root, 0..3));
    scenario.client.run_round();
    let index = scenario.client.frames.iter().position(|frame| (frame.0, frame.1) == (1, 3));
    let (_, _, late_frame) = scenario.client.frames.remove(index.unwrap()).unwrap();
    scenario.client.broken_links = [(1, 3)].into();
    scenario.client.wait_for_move(request_id).unwrap();
    scenario.client.run_for(2 * LONG_OUTAGE);
    let (now, route_count) = (scenario.client.now, scenario.count_rows("routes"));
    scenario.client.get_shard(3).kernel.handle_frame(now, ShardId(1), late_frame);
    scenario.client.run_for(Duration::from_millis(100));
    assert_eq!(scenario.count_rows("routes"), route_count + 1);
    assert_eq!(scenario.count_rows("held_messages"), 3);
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [0, 1, 2]);
}

#[test]
fn answer_to_a_hold_follows_the_flow_queues_of_its_shard() {
    let mut scenario =
        Scenario::with_config(4, KernelConfig { flow_credit_bytes: 2048, ..Default::default() });
    let [escrow, sender, _] = [2, 3, 4].map(|shard| scenario.spawn_peer(shard));
    scenario.escrow = escrow;
    scenario.call(sender.root, "send", (escrow.root, 0..500));
    let request_id = scenario.client.submit_move(escrow.admin, 4, 5000);
    scenario.client.run_for(2 * MOVE_ROUND_COUNT * ROUND_TIME);
    assert!(scenario.count_rows("flow_items") > 0);
    scenario.call(sender.root, "send", (escrow.root, 500..510));
    scenario.client.wait_for_move(request_id).unwrap();
    assert_eq!(scenario.read_labels(), Vec::from_iter(0..510));
}

#[test]
fn move_aborts_when_another_one_holds_a_message_that_a_promise_has_forwarded() {
    let mut scenario = Scenario::for_moves(5);
    let [escrow, sender, decider] =
        [scenario.escrow, scenario.spawn_peer(3), scenario.spawn_peer(3)];
    let promise = scenario.create_promise(decider.root);
    scenario.call(sender.root, "send", (promise, 0..1));
    let escrow_move_id = scenario.begin_long_hold(escrow, 2, 4);
    let sender_move_id = scenario.begin_long_hold(sender, 3, 4);
    scenario.call(decider.root, "resolve", escrow.root);
    assert_aborted(scenario.client.wait_for_move(sender_move_id), "another move");
    scenario.client.broken_links.clear();
    scenario.client.wait_for_move(escrow_move_id).unwrap();
    assert_eq!(scenario.read_labels(), [0]);
}

#[test]
fn held_calls_of_a_session_are_refused_beyond_its_queue_budget() {
    let mut client =
        Client::with_config(3, KernelConfig { queue_budget_bytes: 20_000, ..Default::default() });
    let counter = client.spawn_service(2);
    client.begin_stalled_move(counter.admin);
    let request_ids = Vec::from_iter((0..1000).map(|_| {
        client.run_round();
        client.submit_unordered_command(create_call(counter.root, "add", 1))
    }));
    client.run_round();
    client.broken_links.clear();
    let is_settled = |id: &&u64| matches!(client.wait_for_response(**id), Response::Settled(Ok(_)));
    let settled_count = request_ids.iter().filter(is_settled).count() as u64;
    assert!((100..200).contains(&settled_count), "settled_count={settled_count}");
    let is_overload = |id: &u64| {
        matches!(
            client.find_final_response(*id),
            Some(Response::Refused(RequestError::Overloaded { .. }))
        )
    };
    assert!(request_ids.iter().any(is_overload));
}

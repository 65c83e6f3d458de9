//! No outage and no chain of followers is so long that a proof overtakes a result or a message.

use super::*;

/// Several times the timeout of a poll.
const OUTAGE: Duration = Duration::from_secs(20);

#[test]
fn proof_follows_a_result_through_a_follower_that_a_long_outage_isolates() {
    for (is_client_call, restarted_shard) in
        [(false, None), (false, Some(3)), (false, Some(4)), (true, None)]
    {
        let mut scenario = Scenario::with_shards(5);
        let [hub, decider, relay, escrow] = [2, 3, 4, 5].map(|shard| scenario.spawn_peer(shard));
        scenario.escrow = escrow;
        let followed_promise = match is_client_call {
            true => scenario.start_named_call(decider.root, "hold", Value::null()),
            false => scenario.call_with_retry(hub.root, decider.root),
        };
        let promise = scenario.call_with_retry(escrow.root, relay.root);
        scenario.watch_result_and_proof(promise, decider);
        scenario.client.run_until_idle();
        scenario.client.broken_links.extend([(4, if is_client_call { 1 } else { 2 }), (4, 5)]);
        scenario.client.submit_command(create_call(relay.root, "follow", followed_promise));
        scenario.client.run_for(Duration::from_millis(100));
        scenario.resolve_and_terminate(decider);
        scenario.client.run_for(OUTAGE);
        restarted_shard.into_iter().for_each(|shard| scenario.client.restart_leader(shard));
        scenario.client.run_for(OUTAGE);
        scenario.client.broken_links.clear();
        assert_eq!(
            scenario.read_labels(),
            [RESULT, PROOF],
            "is_client_call={is_client_call} restarted_shard={restarted_shard:?}"
        );
        scenario.client.audit_state();
    }
}

/// The first follower subscribes late, and the last link of the chain fails for longer.
#[test]
fn proof_follows_a_result_through_a_long_chain_behind_a_delayed_subscription() {
    for (hub_shard, restarted_shard) in
        [(2, None), (2, Some(2)), (2, Some(3)), (3, None), (3, Some(3))]
    {
        let mut scenario = Scenario::with_shards(7);
        let [hub, decider] = [hub_shard, 3].map(|shard| scenario.spawn_peer(shard));
        scenario.escrow = scenario.spawn_peer(7);
        let followed_promise = scenario.call_with_retry(hub.root, decider.root);
        let first_follower = scenario.spawn_peer(4).root;
        let mut promise = scenario.create_promise(first_follower);
        for shard in [5, 4].repeat(15).into_iter().chain([6]) {
            let follower = scenario.spawn_peer(shard).root;
            let next_promise = scenario.create_promise(follower);
            scenario.call(follower, "follow", std::mem::replace(&mut promise, next_promise));
        }
        scenario.watch_result_and_proof(promise, decider);
        scenario.client.run_until_idle();
        scenario.client.broken_links.extend([(4, hub_shard), (6, 7)]);
        scenario.call(first_follower, "follow", followed_promise);
        scenario.resolve_and_terminate(decider);
        scenario.client.run_for(OUTAGE);
        scenario.client.broken_links.remove(&(4, hub_shard));
        scenario.client.run_for(OUTAGE);
        restarted_shard.into_iter().for_each(|shard| scenario.client.restart_leader(shard));
        scenario.client.run_for(OUTAGE);
        scenario.client.broken_links.clear();
        assert_eq!(
            scenario.read_labels(),
            [RESULT, PROOF],
            "hub_shard={hub_shard} restarted_shard={restarted_shard:?}"
        );
        scenario.client.audit_state();
    }
}

#[test]
fn proof_follows_a_message_to_a_resolved_promise_whose_shard_is_unreachable_for_long() {
    let mut scenario = Scenario::with_shards(3);
    let [seller, contract] = [2, 3].map(|shard| scenario.spawn_peer(shard));
    let (promise, monitor) =
        (scenario.create_promise(seller.root), scenario.create_monitor(contract));
    scenario.call(scenario.escrow.root, "watch_each", vec![(monitor, PROOF)]);
    scenario.call(seller.root, "resolve", scenario.escrow.root);
    scenario.client.broken_links.insert((2, 3));
    scenario.call(contract.root, "send", (promise, RESULT..RESULT + 1));
    scenario.call(contract.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    scenario.client.run_for(OUTAGE);
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [RESULT, PROOF]);
    scenario.client.audit_state();
}

repeat_with_moves!(
    proof_follows_a_message_to_a_resolved_promise_whose_shard_is_unreachable_for_long,
);

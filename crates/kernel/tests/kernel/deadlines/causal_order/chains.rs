//! A proof follows every outcome that was in transit at the termination, whichever component passed it on.

use super::*;

/// More than an origin lists.
const FOLLOWER_COUNT: usize = 20;

impl Scenario {
    /// Returns the last of `follower_count` promises that each follow the previous one. A follower is in one of
    /// the shards 2 to 4, and its promise can have a fan-out.
    fn append_random_followers(
        &mut self,
        mut promise: Slot,
        follower_count: usize,
        random: &mut ChaCha8Rng,
    ) -> Slot {
        for _ in 0..follower_count {
            let follower = self.spawn_peer(random.random_range(2..=4)).root;
            if random.random_bool(0.2) {
                self.call(follower, "watch", (promise, 0..1500));
            }
            let next_promise = self.create_promise(follower);
            self.call(follower, "follow", std::mem::replace(&mut promise, next_promise));
        }
        promise
    }

    /// Restarts up to three leaders of the shards 2 to 4.
    fn restart_random_leaders(&mut self, random: &mut ChaCha8Rng) {
        for _ in 0..random.random_range(0..4) {
            self.client.run_for(ROUND_TIME * random.random_range(0..20));
            self.client.restart_leader(random.random_range(2..=4));
        }
    }
}

#[test]
fn proof_follows_a_settled_result_that_a_relay_passes_through_followers_and_fan_outs() {
    for seed in list_seeds().step_by(5) {
        let (mut scenario, mut random) =
            (Scenario::with_shards(4), ChaCha8Rng::seed_from_u64(seed));
        let [escrow, contract, relay] =
            [(); 3].map(|()| scenario.spawn_peer(random.random_range(2..=4)));
        scenario.escrow = escrow;
        let result = scenario.call_with_retry(relay.root, contract.root);
        let answer = scenario.create_promise(relay.root);
        let promise = scenario.append_random_followers(answer, FOLLOWER_COUNT, &mut random);
        scenario.watch_result_and_proof(promise, contract);
        scenario.call(contract.root, "resolve", ());
        scenario.client.run_until_idle();
        scenario.call(relay.root, "follow", result);
        scenario.call(contract.admin, TERMINATE, TerminateArguments { reason: "test".into() });
        scenario.restart_random_leaders(&mut random);
        assert_eq!(scenario.read_labels(), [RESULT, PROOF], "seed={seed}");
        scenario.client.audit_state();
    }
}

#[test]
fn proof_follows_a_message_to_a_promise_whose_outcome_passes_followers_and_fan_outs() {
    for seed in list_seeds().step_by(5) {
        let (mut scenario, mut random) =
            (Scenario::with_shards(4), ChaCha8Rng::seed_from_u64(seed));
        let [contract, seller] = [(); 2].map(|()| scenario.spawn_peer(random.random_range(2..=4)));
        let account = scenario.create_promise(seller.root);
        let promise = scenario.append_random_followers(account, FOLLOWER_COUNT, &mut random);
        let monitor = scenario.create_monitor(contract);
        scenario.call(scenario.escrow.root, "watch_each", vec![(monitor, PROOF)]);
        scenario.call(contract.root, "send", (promise, RESULT..RESULT + 1));
        scenario.client.run_until_idle();
        scenario.call(seller.root, "resolve", scenario.escrow.root);
        scenario.call(contract.admin, TERMINATE, TerminateArguments { reason: "test".into() });
        scenario.restart_random_leaders(&mut random);
        assert_eq!(scenario.read_labels(), [RESULT, PROOF], "seed={seed}");
        scenario.client.audit_state();
    }
}

/// The link to another subscriber has failed. The relay begins to follow only after the proof.
#[test]
fn proof_does_not_wait_for_another_subscriber_of_its_components_result() {
    let (mut scenario, mut random) = (Scenario::with_shards(6), ChaCha8Rng::seed_from_u64(0));
    let [contract, relay, escrow, hub, reader] =
        [2, 3, 4, 5, 6].map(|shard| scenario.spawn_peer(shard));
    scenario.escrow = escrow;
    let result = scenario.call_with_retry(hub.root, contract.root);
    scenario.call(reader.root, "watch", (result, 0..1));
    let answer = scenario.create_promise(relay.root);
    let promise = scenario.append_random_followers(answer, 2 * FOLLOWER_COUNT, &mut random);
    scenario.watch_result_and_proof(promise, contract);
    scenario.client.run_until_idle();
    scenario.client.broken_links.insert((6, 5));
    scenario.resolve_and_terminate(contract);
    scenario.client.run_for(Duration::from_secs(1));
    assert_eq!(read_log(&mut scenario.client, escrow.root), [PROOF.to_string()]);
    scenario.client.broken_links.clear();
    scenario.call(relay.root, "follow", result);
    assert_eq!(scenario.read_labels(), [PROOF, RESULT]);
}

#[test]
fn proof_does_not_wait_for_a_chain_of_promises_that_grows_after_the_termination() {
    let mut scenario = Scenario::with_shards(3);
    let contract = scenario.spawn_peer(2);
    let monitor = scenario.create_monitor(contract);
    scenario.call(scenario.escrow.root, "watch_each", vec![(monitor, PROOF)]);
    let mut fulfilments = Vec::new();
    for _ in 0..100 {
        let [broker, next_broker] = [3; 2].map(|shard| scenario.spawn_peer(shard).root);
        let promise = scenario.create_promise(broker);
        scenario.call(contract.root, "send", (promise, RESULT..RESULT + 1));
        fulfilments.push((broker, scenario.create_promise(next_broker)));
    }
    scenario.call(contract.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    for (broker, next_promise) in fulfilments {
        scenario.client.submit_command(create_call(broker, "resolve", next_promise));
        scenario.client.run_round();
    }
    assert_eq!(scenario.client.get_statistics(1).notification_count, 1);
}

/// A failed link stops an unrelated rejection in a chain of promises, which `append_link` extends after the termination.
fn assert_proof_precedes_chain_end(append_link: fn(&mut Scenario, Slot, Slot) -> Slot) {
    let mut scenario = Scenario::with_shards(4);
    let [head, contract, observer] = [2, 4, 4].map(|shard| scenario.spawn_peer(shard));
    let workers = Vec::from_iter((0..200).map(|index| scenario.spawn_peer(3 - index % 2).root));
    let monitor = scenario.create_monitor(contract);
    scenario.call(scenario.escrow.root, "watch_each", vec![(monitor, PROOF)]);
    scenario.call_with_retry(scenario.escrow.root, contract.root);
    let mut promise = scenario.create_promise(head.root);
    for worker in &workers[..8] {
        promise = append_link(&mut scenario, *worker, promise);
    }
    scenario.client.run_until_idle();
    scenario.client.broken_links.insert((2, 3));
    scenario.call(head.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    scenario.client.run_for(ROUND_TIME * 50);
    scenario.resolve_and_terminate(contract);
    scenario.client.run_for(ROUND_TIME * 50);
    for worker in &workers[8..] {
        promise = append_link(&mut scenario, *worker, promise);
    }
    scenario.call(observer.root, "watch_each", vec![(promise, RESULT)]);
    assert_eq!(read_log(&mut scenario.client, scenario.escrow.root), [PROOF.to_string()]);
    assert_eq!(scenario.client.get_statistics(4).notification_count, 0);
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [PROOF]);
    assert_eq!(scenario.client.get_statistics(4).notification_count, 1);
}

#[test]
fn proof_does_not_wait_for_followers_that_begin_after_the_termination() {
    assert_proof_precedes_chain_end(|scenario, worker, promise| {
        let next_promise = scenario.create_promise(worker);
        scenario.call(worker, "follow", promise);
        next_promise
    });
}

#[test]
fn proof_does_not_wait_for_calls_that_are_pipelined_after_the_termination() {
    assert_proof_precedes_chain_end(Scenario::call_with_retry);
}

#[test]
fn proof_arrives_although_each_round_trip_outlasts_the_timeouts_of_polls_and_barriers() {
    let mut scenario = Scenario::with_shards(3);
    let contract = scenario.spawn_peer(2);
    let promise = scenario.call_with_retry(scenario.escrow.root, contract.root);
    scenario.watch_result_and_proof(promise, contract);
    let other = scenario.spawn_peer(3).root;
    scenario.call_with_retry(other, scenario.escrow.root);
    scenario.client.run_until_idle();
    scenario.call(scenario.escrow.root, "resolve", ());
    scenario.client.broken_links.insert((3, 2));
    scenario.resolve_and_terminate(contract);
    let mut delayed_frames = std::collections::VecDeque::new();
    scenario.client.run_until(|cluster| {
        let arrival_time = cluster.now.monotonic + Duration::from_secs(12);
        let frames = cluster.frames.iter().filter(|frame| (frame.0, frame.1) == (3, 2));
        delayed_frames.extend(frames.map(|frame| (arrival_time, frame.2.clone())));
        let now = cluster.now;
        while let Some((_, payload)) = delayed_frames.pop_front_if(|frame| frame.0 <= now.monotonic)
        {
            cluster.get_shard(2).kernel.handle_frame(now, vatwork_types::ShardId(3), payload);
        }
        cluster.get_statistics(1).notification_count == 2
    });
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [RESULT, PROOF]);
}

/// The chain gains a link in each round, and a probe takes at least a round for each link.
#[test]
fn proof_does_not_wait_for_a_watched_chain_that_grows_ahead_of_its_probe() {
    let mut scenario = Scenario::with_shards(4);
    let [first, second, contract] = [2, 3, 4].map(|shard| scenario.spawn_peer(shard));
    scenario.share_result(contract);
    let promise = scenario.start_named_call(first.root, "extend_chain", to_value(second.root));
    scenario.watch_result_and_proof(promise, contract);
    scenario.call(contract.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    scenario.client.run_for(Duration::from_secs(1));
    assert_eq!(read_log(&mut scenario.client, scenario.escrow.root), [PROOF.to_string()]);
}

#[test]
fn proof_follows_a_result_whose_follower_was_added_before_its_receiver_was_resumed() {
    let mut scenario = Scenario::with_shards(3);
    let [escrow, contract, relay] = [2, 3, 3].map(|shard| scenario.spawn_peer(shard));
    scenario.escrow = escrow;
    let [result, relayed_result] =
        [contract, relay].map(|decider| scenario.create_promise(decider.root));
    scenario.watch_result_and_proof(relayed_result, contract);
    scenario.call(escrow.admin, SUSPEND, ());
    scenario.resolve_and_terminate(contract);
    scenario.client.run_for(Duration::from_secs(1));
    scenario.client.broken_links.insert((3, 2));
    scenario.call(relay.root, "follow", result);
    scenario.call(escrow.admin, RESUME, ());
    scenario.client.run_for(Duration::from_secs(1));
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [RESULT, PROOF]);
}

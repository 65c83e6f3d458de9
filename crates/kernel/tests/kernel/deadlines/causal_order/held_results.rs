//! A result that contains a proof precedes its deciders' proofs and later messages, and holds nothing else.

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Route {
    Direct,
    /// Through a follower in a further shard.
    Relayed,
    /// The proof is the outcome of a monitor, which the decider follows.
    FollowedMonitor,
}

const ROUTES: [Route; 3] = [Route::Direct, Route::Relayed, Route::FollowedMonitor];

impl Scenario {
    fn terminate_component(&mut self, component: Spawned) -> Slot {
        self.call(component.admin, TERMINATE, TerminateArguments { reason: "test".into() });
        self.wait_for_proof(component)
    }

    /// Returns a promise of `shard` that `decider` has fulfilled with the proof of `terminated`.
    fn report_proof(
        &mut self,
        shard: u32,
        decider: Spawned,
        terminated: Spawned,
        route: Route,
    ) -> Slot {
        let (proof, caller) = (self.wait_for_proof(terminated), self.spawn_peer(shard).root);
        let promise = match route {
            Route::Relayed => {
                let relay = self.spawn_peer(5).root;
                let [promise, followed_promise] =
                    [self.call_with_retry(caller, relay), self.create_promise(decider.root)];
                self.client.run_until_idle();
                self.call(relay, "follow", followed_promise);
                promise
            }
            _ => self.call_with_retry(caller, decider.root),
        };
        self.client.run_until_idle();
        let monitor = self.create_monitor(terminated);
        match route {
            Route::FollowedMonitor => self.call(decider.root, "follow", monitor),
            _ => self.call(decider.root, "resolve", proof),
        }
        self.client.run_until_idle();
        promise
    }

    /// Returns a promise of `shard` that `follower` has made follow `promise`.
    fn relay_promise(&mut self, shard: u32, follower: Spawned, promise: Slot) -> Slot {
        let caller = self.spawn_peer(shard).root;
        let result = self.call_with_retry(caller, follower.root);
        self.client.run_until_idle();
        self.call(follower.root, "follow", promise);
        self.client.run_until_idle();
        result
    }

    /// Like `relay_promise`, through `follower_count` new components.
    fn extend_chain(&mut self, shard: u32, follower_count: u32, promise: Slot) -> Slot {
        (0..follower_count).fold(promise, |promise, index| {
            let follower = self.spawn_peer(2 + index % 2);
            self.relay_promise(shard, follower, promise)
        })
    }

    /// Watches `promises`, of which those of `delayed_shard` arrive last, and returns the labels in order of delivery.
    fn watch_with_delay(
        &mut self,
        promises: Vec<(Slot, Label)>,
        delayed_shard: u32,
        has_failover: bool,
    ) -> Vec<Label> {
        self.client.broken_links.insert((4, delayed_shard));
        self.call(self.escrow.root, "watch_each", promises);
        self.client.run_for(Duration::from_secs(1));
        if has_failover {
            self.client.restart_leader(4);
        }
        self.client.broken_links.clear();
        self.read_labels()
    }
}

/// The contract is the first, a middle or the last follower. An origin without a proof lists up to 16.
#[test]
fn relayed_proof_follows_a_result_with_a_proof_that_its_component_has_relayed() {
    for (preceding_count, succeeding_count) in [(0, 0), (0, 15), (2, 2), (15, 0), (20, 20)] {
        for flags in 0..4 {
            let mut scenario = Scenario::with_shards(5);
            let [seller, registry, contract, notifier, escrow] =
                [2, 2, 3, 3, 4].map(|shard| scenario.spawn_peer(shard));
            scenario.escrow = escrow;
            scenario.terminate_component(seller);
            let result = scenario.report_proof(2, registry, seller, Route::Direct);
            let result = scenario.extend_chain(2, preceding_count, result);
            let result = scenario.relay_promise(2, contract, result);
            let result = scenario.extend_chain(2, succeeding_count, result);
            scenario.terminate_component(contract);
            let proof = scenario.report_proof(3, notifier, contract, Route::Relayed);
            let promises = vec![(proof, PROOF), (result, RESULT)];
            assert_eq!(
                scenario.watch_with_delay(promises, 2 + flags % 2, flags >= 2),
                [RESULT, PROOF],
                "preceding_count={preceding_count} succeeding_count={succeeding_count} flags={flags}"
            );
            scenario.client.audit_state();
        }
    }
}

/// Each of two followers relays the other's proof. The one that terminates first does so after its own proof.
#[test]
fn outcome_that_is_relayed_after_its_followers_proof_does_not_precede_that_proof() {
    for flags in 0..4 {
        let mut scenario = Scenario::with_shards(5);
        let [seller, registry, contract, notifier, escrow] =
            [2, 2, 3, 3, 4].map(|shard| scenario.spawn_peer(shard));
        scenario.escrow = escrow;
        let pending_promise = scenario.create_promise(notifier.root);
        let proof = scenario.relay_promise(3, seller, pending_promise);
        scenario.terminate_component(seller);
        let result = scenario.report_proof(2, registry, seller, Route::Direct);
        let result = scenario.relay_promise(2, contract, result);
        let contract_proof = scenario.terminate_component(contract);
        scenario.call(notifier.root, "resolve", contract_proof);
        scenario.client.run_until_idle();
        let promises = vec![(proof, PROOF), (result, RESULT)];
        let labels = scenario.watch_with_delay(promises, 2 + flags % 2, flags >= 2);
        assert_eq!(labels, [RESULT, PROOF], "flags={flags}");
    }
}

/// The contract reports the seller's proof, and the notifier the contract's. A failed link delays either report.
#[test]
fn proof_in_a_result_follows_its_components_result_with_a_proof_in_either_order_of_arrival() {
    let routes = ROUTES.into_iter().flat_map(|first| ROUTES.map(|second| [first, second]));
    for (routes, flags) in routes.flat_map(|routes| (0..4).map(move |flags| (routes, flags))) {
        let (delayed_shard, has_failover) = (2 + flags % 2, flags >= 2);
        let mut scenario = Scenario::with_shards(5);
        let [seller, contract, notifier, escrow] =
            [2, 3, 3, 4].map(|shard| scenario.spawn_peer(shard));
        scenario.escrow = escrow;
        scenario.terminate_component(seller);
        let result = scenario.report_proof(2, contract, seller, routes[0]);
        scenario.terminate_component(contract);
        let proof = scenario.report_proof(3, notifier, contract, routes[1]);
        scenario.client.broken_links.insert((4, delayed_shard));
        scenario.call(escrow.root, "watch_each", vec![(proof, PROOF), (result, RESULT)]);
        scenario.client.run_for(Duration::from_secs(1));
        if has_failover {
            scenario.client.restart_leader(4);
        }
        scenario.client.broken_links.clear();
        assert_eq!(scenario.read_labels(), [RESULT, PROOF], "routes={routes:?} flags={flags}");
        scenario.client.audit_state();
    }
}

#[test]
fn proof_in_a_result_follows_a_later_join_of_its_components_result_and_another_proof() {
    let mut scenario = Scenario::with_shards(4);
    let [seller, contract, notifier, escrow, caller] =
        [2, 3, 3, 4, 2].map(|shard| scenario.spawn_peer(shard));
    scenario.escrow = escrow;
    scenario.terminate_component(seller);
    let result = scenario.call_with_retry(caller.root, contract.root);
    scenario.client.run_until_idle();
    scenario.resolve_and_terminate(contract);
    let proof = scenario.report_proof(3, notifier, contract, Route::Direct);
    let monitor = scenario.create_monitor(seller);
    scenario.client.broken_links.insert((4, 2));
    scenario.call(escrow.root, "join", (vec![result, monitor], RESULT));
    scenario.call(escrow.root, "watch_each", vec![(proof, PROOF)]);
    scenario.client.run_for(Duration::from_secs(1));
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [RESULT, PROOF]);
}

#[test]
fn held_result_holds_the_messages_of_its_decider_but_not_of_other_senders() {
    const OWN_MESSAGE: Label = 3;
    const OTHER_MESSAGE: Label = 4;
    for has_failover in [false, true] {
        let mut scenario = Scenario::with_shards(4);
        let [unreachable, contract, notifier, bystander, escrow] =
            [2, 3, 3, 3, 4].map(|shard| scenario.spawn_peer(shard));
        scenario.escrow = escrow;
        scenario.share_result(contract);
        scenario.terminate_component(contract);
        let proof = scenario.report_proof(3, notifier, contract, Route::Direct);
        let unsettled_promise = scenario.create_promise(unreachable.root);
        scenario.client.broken_links.insert((4, 2));
        scenario.call(escrow.root, "watch_each", vec![(unsettled_promise, 0), (proof, PROOF)]);
        scenario.client.run_for(Duration::from_secs(1));
        scenario.call(notifier.root, "send", (escrow.root, OWN_MESSAGE..OWN_MESSAGE + 1));
        scenario.client.run_for(Duration::from_secs(1));
        if has_failover {
            scenario.client.restart_leader(4);
        }
        scenario.call(bystander.root, "send", (escrow.root, OTHER_MESSAGE..OTHER_MESSAGE + 1));
        scenario.client.run_for(Duration::from_secs(1));
        scenario.client.broken_links.clear();
        assert_eq!(
            scenario.read_labels(),
            [OTHER_MESSAGE, PROOF, OWN_MESSAGE],
            "has_failover={has_failover}"
        );
    }
}

#[test]
fn proof_does_not_wait_for_the_final_messages_of_another_component() {
    const MESSAGE_COUNT: Label = 100;
    let mut scenario = Scenario::new();
    let [sender, other] = [2; 2].map(|shard| scenario.spawn_peer(shard));
    let Spawned { root, admin } = scenario.escrow;
    let watches =
        vec![(scenario.create_monitor(sender), 0), (scenario.create_monitor(other), PROOF)];
    scenario.call(root, "watch_each", watches);
    scenario.call(admin, SUSPEND, ());
    scenario.call(sender.root, "send", (root, 100..100 + MESSAGE_COUNT));
    for component in [sender, other] {
        scenario.call(component.admin, TERMINATE, TerminateArguments { reason: "test".into() });
        scenario.client.run_until_idle();
    }
    scenario.call(admin, RESUME, ());
    let labels = scenario.read_labels();
    assert!(labels[..10].contains(&PROOF) && labels.last() == Some(&0), "{labels:?}");
}

repeat_with_moves!(
    proof_in_a_result_follows_a_later_join_of_its_components_result_and_another_proof,
    proof_does_not_wait_for_the_final_messages_of_another_component,
);

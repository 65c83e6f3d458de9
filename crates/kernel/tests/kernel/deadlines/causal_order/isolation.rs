//! A proof costs nothing in, and never waits for, a shard that neither its component nor its receiver depends on.

use vatwork_kernel::edit_frame_items;

use super::*;
use crate::lost_shards::replace_shard;

/// The items that were sent, and the shards that sent or received a frame.
#[derive(Debug, Default, PartialEq)]
struct TradeCost {
    item_count: usize,
    shards: std::collections::BTreeSet<u32>,
}

impl Scenario {
    /// Makes the escrow watch a call to `contract`, and its monitor. Only a private call's promise stays in the escrow.
    fn begin_trade(&mut self, contract: Spawned, is_private: bool) {
        let escrow = self.escrow.root;
        if is_private {
            self.call(escrow, "call_and_watch", (contract.root, RESULT));
            let monitor = self.create_monitor(contract);
            self.call(escrow, "watch_each", vec![(monitor, PROOF)]);
        } else {
            let promise = self.call_with_retry(escrow, contract.root);
            self.watch_result_and_proof(promise, contract);
        }
        self.client.run_for(Duration::from_secs(1));
    }

    fn watch_unsettled_promise(&mut self, decider: Spawned) {
        self.call(self.escrow.root, "call_and_watch", (decider.root, 0));
    }

    fn submit_exit(&mut self, contract: Spawned) {
        self.client.submit_command(create_call(contract.root, "resolve", ()));
        self.client.run_for(Duration::from_millis(100));
        let arguments = TerminateArguments { reason: "test".into() };
        self.client.submit_command(create_call(contract.admin, TERMINATE, arguments));
    }

    fn read_wait(&mut self, component: Spawned) -> String {
        self.client.inspect_owner(component.root).wait.expect("the component waits")
    }
}

/// Measures a contract's termination, up to its proof's handler. The escrow has `watch_count` calls pending in shard 4.
fn measure_exit(shard_count: u32, watch_count: usize, is_private: bool) -> TradeCost {
    let mut scenario = Scenario::with_shards(shard_count);
    let [escrow, contract] = [2, 3].map(|shard| scenario.spawn_peer(shard));
    scenario.escrow = escrow;
    for _ in 0..watch_count {
        let decider = scenario.spawn_peer(4);
        scenario.watch_unsettled_promise(decider);
    }
    scenario.begin_trade(contract, is_private);
    scenario.submit_exit(contract);
    let mut cost = TradeCost::default();
    scenario.client.run_until(|cluster| {
        for (source, destination, payload) in &cluster.frames {
            cost.shards.extend([source, destination]);
            edit_frame_items(payload, |items| cost.item_count += items.len());
        }
        cluster.get_statistics(2).notification_count == 2
    });
    assert_eq!(scenario.read_labels(), [RESULT, PROOF]);
    cost
}

#[test]
fn cost_of_a_proof_does_not_grow_with_the_shard_count() {
    for is_private in [true, false] {
        let cost = measure_exit(80, 0, is_private);
        assert_eq!(cost, measure_exit(3, 0, is_private), "is_private={is_private}");
        assert_eq!(cost.shards, [1, 2, 3].into());
    }
}

#[test]
fn cost_of_a_private_proof_does_not_grow_with_its_receivers_watches() {
    assert_eq!(measure_exit(4, 80, true), measure_exit(4, 0, true));
}

#[test]
fn proof_that_is_not_private_costs_one_round_trip_for_all_calls_that_a_shard_holds() {
    let [idle, busy] = [0, 80].map(|watch_count| measure_exit(4, watch_count, false));
    assert_eq!(busy.item_count - idle.item_count, 2);
}

#[test]
fn unreachable_shard_delays_a_proof_only_if_it_may_hold_a_result_of_that_component() {
    for [is_private, has_watch] in (0..4).map(|flags| [1, 2].map(|flag| flags & flag != 0)) {
        let mut scenario = Scenario::with_shards(4);
        let [escrow, contract, bystander] = [2, 3, 4].map(|shard| scenario.spawn_peer(shard));
        scenario.escrow = escrow;
        if has_watch {
            scenario.watch_unsettled_promise(bystander);
        }
        scenario.begin_trade(contract, is_private);
        scenario.client.broken_links.extend((1..4).flat_map(|shard| [(shard, 4), (4, shard)]));
        scenario.submit_exit(contract);
        let is_delayed = has_watch && !is_private;
        scenario.client.run_for(if is_delayed { LONG_OUTAGE } else { 20 * ROUND_TIME });
        let notification_count = scenario.client.get_statistics(2).notification_count;
        assert_eq!(
            notification_count,
            2 - u64::from(is_delayed),
            "is_private={is_private} has_watch={has_watch}"
        );
        assert!(!is_delayed || scenario.read_wait(escrow).starts_with("shard=4,"));
        scenario.client.broken_links.clear();
        assert_eq!(scenario.read_labels(), [RESULT, PROOF]);
        assert_eq!(scenario.client.inspect_owner(escrow.root).wait, None);
    }
}

/// The escrow's calls share a round trip to the hub's shard, where one of them follows the bank's answer.
#[test]
fn proof_follows_each_result_that_its_shared_round_trip_finds_elsewhere() {
    for passed_index in 0..3 {
        let mut scenario = Scenario::with_shards(5);
        let [escrow, bank, relay] = [2, 4, 5].map(|shard| scenario.spawn_peer(shard));
        scenario.escrow = escrow;
        let hubs = [3; 3].map(|shard| scenario.spawn_peer(shard));
        hubs.iter()
            .for_each(|hub| scenario.call(escrow.root, "call_and_watch", (hub.root, RESULT)));
        let [answer, payment] = [bank, relay].map(|decider| scenario.create_promise(decider.root));
        let monitor = scenario.create_monitor(bank);
        scenario.call(escrow.root, "watch_each", vec![(monitor, PROOF)]);
        scenario.client.run_until_idle();
        scenario.client.broken_links.extend([(3, 2), (5, 3)]);
        scenario.call(hubs[passed_index].root, "follow", payment);
        scenario.call(relay.root, "follow", answer);
        scenario.resolve_and_terminate(bank);
        scenario.client.run_for(LONG_OUTAGE);
        scenario.client.broken_links.remove(&(3, 2));
        scenario.client.run_for(LONG_OUTAGE);
        scenario.client.broken_links.clear();
        assert_eq!(scenario.read_labels(), [RESULT, PROOF], "passed_index={passed_index}");
    }
}

/// The link from the contract to the escrow fails, and a relay passes the proof on.
#[test]
fn private_proof_exists_only_once_the_results_are_in_their_records() {
    for is_relayed in [false, true] {
        let mut scenario = Scenario::with_shards(4);
        let [escrow, contract, bank, relay] = [2, 3, 4, 4].map(|shard| scenario.spawn_peer(shard));
        scenario.escrow = escrow;
        scenario.call(escrow.root, "call_and_watch", (contract.root, RESULT));
        let (report, monitor) =
            (scenario.create_promise(relay.root), scenario.create_monitor(contract));
        scenario.call(relay.root, "follow", monitor);
        scenario.call(escrow.root, "watch_each", vec![(report, PROOF)]);
        scenario.client.run_until_idle();
        scenario.client.broken_links.insert((3, 2));
        if is_relayed {
            let price = scenario.create_promise(bank.root);
            scenario.call(bank.root, "resolve", ());
            scenario.client.broken_links.insert((4, 3));
            scenario.call(contract.root, "follow", price);
        } else {
            scenario.call(contract.root, "resolve", ());
        }
        scenario.call(contract.admin, TERMINATE, TerminateArguments { reason: "test".into() });
        for link in [(4, 3), (3, 2)] {
            scenario.client.run_for(LONG_OUTAGE);
            if scenario.client.broken_links.remove(&link) {
                let shard = if link.0 == 3 { link.1 } else { link.0 };
                let wait = scenario.read_wait(contract);
                assert!(wait.starts_with(&format!("shard={shard},")), "wait={wait}");
            }
        }
        assert_eq!(scenario.read_labels(), [RESULT, PROOF], "is_relayed={is_relayed}");
        scenario.client.audit_state();
    }
}

#[test]
fn waiting_exits_cost_nothing_when_other_channels_are_acknowledged() {
    let costs = [1, 300].map(|exit_count| {
        let mut scenario = Scenario::with_shards(3);
        let [receiver, bystander] = [3, 2].map(|shard| scenario.spawn_peer(shard).root);
        let contracts = Vec::from_iter((0..exit_count).map(|_| scenario.spawn_peer(1)));
        scenario.client.broken_links.insert((1, 3));
        for contract in contracts {
            scenario.call(contract.root, "send", (receiver, 0..1));
            scenario.call(contract.admin, TERMINATE, TerminateArguments { reason: "test".into() });
        }
        scenario.client.run_for(Duration::from_secs(1));
        let initial_count = scenario.client.traffic.write_count;
        (0..100).for_each(|_| scenario.call(bystander, "record", 1));
        scenario.client.traffic.write_count - initial_count
    });
    assert!(costs[1] < 2 * costs[0], "write_counts={costs:?}");
}

/// The hub's shard passes the call on to the bank, and loses its state with the report and with the probe.
#[test]
fn proof_follows_a_result_whose_location_was_lost_with_a_shard() {
    let mut scenario = Scenario::with_shards(5);
    let [escrow, hub, bank, other] = [2, 3, 4, 5].map(|shard| scenario.spawn_peer(shard));
    scenario.escrow = escrow;
    scenario.call(escrow.root, "call_and_watch", (hub.root, RESULT));
    for (component, label) in [(other, 0), (bank, PROOF)] {
        let monitor = scenario.create_monitor(component);
        scenario.call(escrow.root, "watch_each", vec![(monitor, label)]);
    }
    scenario.share_result(other);
    scenario.client.run_until_idle();
    scenario.client.broken_links.insert((3, 2));
    scenario.call(hub.root, "pass_on", bank.root);
    scenario.call(other.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    scenario.client.run_for(Duration::from_secs(1));
    assert!(scenario.read_wait(escrow).starts_with("shard=3,"));
    scenario.client.force_recovery(3, Default::default());
    scenario.client.broken_links.clear();
    scenario.client.run_until(|cluster| !cluster.list_lost_shards().is_empty());
    replace_shard(&mut scenario.client);
    assert_eq!(scenario.read_labels(), [0]);
    scenario.resolve_and_terminate(bank);
    assert_eq!(scenario.read_labels(), [0, RESULT, PROOF]);
}

//! A promise that was resolved for a component stays resolved when the component moves.

use vatwork_kernel::SHARD_FORMAT;
use vatwork_types::format::FormatVersion;

use super::{inserted_moves::run_with_each_move, *};

impl Scenario {
    /// Returns the first of `length` promises of `decider`. Each is fulfilled with the next, and the last with the escrow.
    fn create_resolved_chain(&mut self, decider: Spawned, length: usize) -> Slot {
        (0..length).fold(self.escrow.root, |value, _| {
            let promise = self.create_promise(decider.root);
            self.call(decider.root, "resolve", value);
            promise
        })
    }

    /// `payer` sends 1 through its stored promise, and then 2 directly.
    #[track_caller]
    fn assert_stored_promise_keeps_order(&mut self, payer: Spawned) {
        self.call(payer.root, "send_to_stored", (self.escrow.root, 1..3));
        assert_eq!(self.read_labels(), [1, 2]);
    }
}

#[test]
fn message_to_a_handled_promise_precedes_a_later_direct_one() {
    for (decider_shard, length) in [(1, 1), (2, 1), (2, 3), (3, 1), (3, 3)] {
        run_with_each_move(|| {
            let mut scenario = Scenario::with_shards(4);
            let (payer, decider) = (scenario.spawn_peer(2), scenario.spawn_peer(decider_shard));
            let promise = scenario.create_resolved_chain(decider, length);
            scenario.call(payer.root, "store", promise);
            // The payer's shard learns each resolution from forwarding this message.
            scenario.call(payer.root, "send", (promise, 0..1));
            scenario.client.run_until_idle();
            scenario.call(payer.root, "send_to_stored", (scenario.escrow.root, 1..3));
            assert_eq!(scenario.read_labels(), [0, 1, 2]);
        });
    }
}

#[test]
fn delivery_can_send_to_a_handled_promise_and_exit() {
    run_with_each_move(|| {
        let mut scenario = Scenario::with_shards(4);
        let (payer, decider) = (scenario.spawn_peer(2), scenario.spawn_peer(3));
        let promise = scenario.create_resolved_chain(decider, 1);
        scenario.call(payer.root, "store", promise);
        scenario.call(payer.root, "watch", (promise, 0..1));
        scenario.client.run_until_idle();
        scenario.call(payer.root, "exit_through_stored", 1);
        assert_eq!(scenario.read_labels(), [1]);
    });
}

#[test]
fn promise_in_a_queued_message_stays_resolved() {
    run_with_each_move(|| {
        let mut scenario = Scenario::with_shards(4);
        let (payer, decider) = (scenario.spawn_peer(2), scenario.spawn_peer(3));
        let promise = scenario.create_resolved_chain(decider, 1);
        scenario.call(payer.root, "store", promise);
        scenario.call(payer.root, "watch", (promise, 0..1));
        scenario.client.run_until_idle();
        scenario.call(payer.root, "suspend_with_stored", payer.admin);
        scenario.client.run_until_idle();
        scenario.call(payer.admin, RESUME, ());
        scenario.client.run_until_idle();
        scenario.assert_stored_promise_keeps_order(payer);
    });
}

#[test]
fn messages_to_an_own_promise_precede_those_after_its_resolution() {
    run_with_each_move(|| {
        let mut scenario = Scenario::with_shards(4);
        let payer = scenario.spawn_peer(2);
        let promise = scenario.create_promise(payer.root);
        scenario.call(payer.root, "send", (promise, 0..2));
        scenario.call(payer.root, "resolve_and_send", (scenario.escrow.root, 2..3));
        assert_eq!(scenario.read_labels(), [0, 1, 2]);
    });
}

#[test]
fn messages_to_a_promise_precede_those_after_it_has_followed_a_handled_one() {
    run_with_each_move(|| {
        let mut scenario = Scenario::with_shards(4);
        let payer = scenario.spawn_peer(2);
        let upstream = scenario.create_resolved_chain(payer, 1);
        let promise = scenario.create_promise(payer.root);
        scenario.call(payer.root, "send", (promise, 1..3));
        // The watcher keeps `upstream` in the payer's shard.
        let pending = scenario.create_promise(scenario.escrow.root);
        scenario.call(payer.root, "join", ([upstream, pending], 0));
        scenario.client.run_until_idle();
        scenario.call(payer.root, "follow_and_send", (upstream, scenario.escrow.root, 3..4));
        assert_eq!(scenario.read_labels(), [1, 2, 3]);
    });
}

#[test]
fn long_chain_of_outcomes_moves_despite_a_failover_and_counts_toward_the_pause() {
    const LENGTH: usize = 60;
    for failover in list_failovers(2..4) {
        // Each page waits for an acknowledgement.
        let config = KernelConfig { flow_credit_bytes: 1, ..Default::default() };
        let mut scenario = Scenario::with_config(3, config);
        let [payer, _] = [2, 3].map(|shard| scenario.spawn_peer(shard));
        scenario.call(payer.root, "store_chain", (scenario.escrow.root, LENGTH, 20_000));
        let request_id = scenario.client.submit_move(payer.admin, 3, 20);
        let refusal = scenario.client.wait_for_move(request_id);
        assert!(matches!(refusal, Err(ServiceError::PauseTooLong { .. })), "{refusal:?}");
        let request_id = scenario.client.submit_move(payer.admin, 3, 5000);
        if let Some((shard, round)) = failover {
            scenario.client.run_for(round * ROUND_TIME);
            scenario.client.restart_leader(shard);
            scenario.client.audit_state();
        }
        scenario.client.wait_for_move(request_id).unwrap();
        scenario.assert_stored_promise_keeps_order(payer);
        assert_eq!(scenario.count_rows("image_outcomes"), 0, "failover={failover:?}");
    }
}

/// An unsubscribed proxy of a settled promise is what a move of that version has left.
#[test]
fn conversion_requests_the_outcomes_that_format_version_4_did_not_move() {
    let mut scenario = Scenario::with_shards(3);
    let [payer, decider] = [2, 2].map(|shard| scenario.spawn_peer(shard));
    scenario.client.move_component(payer.admin, 3).unwrap();
    let promise = scenario.create_resolved_chain(decider, 1);
    scenario.call(payer.root, "store", promise);
    scenario.client.run_until_idle();
    let state = scenario.client.get_shard(3).state.clone();
    let mut rows = state.rows.take();
    rows.get_mut(SHARD_FORMAT.version_key).unwrap()[0] = FormatVersion::V4.0;
    state.rows.replace(SHARD_FORMAT.migrate_rows(rows, FormatVersion::V5));
    scenario.client.restart_leader(3);
    assert_eq!(scenario.count_rows("missing_outcomes"), 1);
    scenario.client.run_until_idle();
    assert_eq!(scenario.count_rows("missing_outcomes"), 0);
    scenario.assert_stored_promise_keeps_order(payer);
}

#[test]
fn proof_follows_a_relayed_result_in_a_host_whose_epoch_equals_that_of_the_home() {
    let mut scenario = Scenario::with_shards(4);
    // The contract's ID has an epoch that the host reaches with its first failover.
    scenario.client.restart_leader(2);
    let [contract, payer] = [2, 4].map(|shard| scenario.spawn_peer(shard));
    let payment = scenario.create_promise(payer.root);
    scenario.call(scenario.escrow.root, "call_and_watch", (contract.root, RESULT));
    scenario.watch_proof(scenario.escrow, contract);
    scenario.client.run_until_idle();
    scenario.call(contract.root, "follow", payment);
    scenario.client.move_component(contract.admin, 3).unwrap();
    scenario.client.restart_leader(3);
    scenario.client.run_until_idle();
    scenario.client.broken_links.insert((4, 3));
    scenario.call(payer.root, "resolve", ());
    scenario.request_termination(contract);
    scenario.client.run_for(LONG_OUTAGE);
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [RESULT, PROOF]);
}

//! A proof follows a join that has its component's result, however long the other member takes.

use vatwork_types::contents::PoisonEvent;

use super::*;

const OTHER_PROOF: Label = 3;
const MESSAGE: Label = 4;

/// The escrow joins the promises of a contract and a bank, which are returned.
fn create_join(contract_shard: u32) -> (Scenario, [Spawned; 2]) {
    let mut scenario = Scenario::with_shards(3);
    scenario.escrow = scenario.spawn_peer(2);
    let deciders = [contract_shard, 3].map(|shard| scenario.spawn_peer(shard));
    let promises = deciders.map(|decider| scenario.create_promise(decider.root));
    scenario.call(scenario.escrow.root, "join", (promises.to_vec(), RESULT));
    (scenario, deciders)
}

#[test]
fn proof_follows_a_join_whose_other_member_settles_after_the_termination() {
    for flags in 0..8 {
        let [is_local, has_failover, is_relayed] = [1, 2, 4].map(|bit| flags & bit != 0);
        let (mut scenario, [contract, bank]) = create_join(if is_local { 2 } else { 3 });
        let notifier = scenario.spawn_peer(3);
        if is_relayed {
            let report = scenario.create_promise(notifier.root);
            scenario.call(scenario.escrow.root, "watch_each", vec![(report, PROOF)]);
        } else {
            watch_monitor(&mut scenario, contract, PROOF);
        }
        scenario.resolve_and_terminate(contract);
        if is_relayed {
            let proof = scenario.wait_for_proof(contract);
            scenario.call(notifier.root, "resolve", proof);
        }
        scenario.client.run_for(Duration::from_secs(1));
        if has_failover {
            scenario.client.restart_leader(2);
        }
        scenario.client.run_for(Duration::from_secs(5));
        scenario.call(bank.root, "resolve", ());
        scenario.client.run_for(Duration::from_secs(2));
        assert_eq!(scenario.read_labels(), [RESULT, PROOF], "flags={flags}");
        scenario.client.audit_state();
    }
}

#[test]
fn proof_follows_an_incomplete_join_whose_result_arrives_after_it() {
    let mut scenario = Scenario::with_shards(4);
    let [escrow, contract, caller, bank] = [2, 3, 4, 2].map(|shard| scenario.spawn_peer(shard));
    scenario.escrow = escrow;
    let result = scenario.call_with_retry(caller.root, contract.root);
    scenario.client.run_until_idle();
    scenario.resolve_and_terminate(contract);
    scenario.wait_for_proof(contract);
    let price = scenario.create_promise(bank.root);
    scenario.client.broken_links.insert((2, 4));
    scenario.call(escrow.root, "join", (vec![result, price], RESULT));
    watch_monitor(&mut scenario, contract, PROOF);
    scenario.client.run_for(Duration::from_secs(1));
    scenario.client.broken_links.clear();
    scenario.client.run_for(Duration::from_secs(5));
    scenario.call(bank.root, "resolve", ());
    scenario.client.run_for(Duration::from_secs(2));
    assert_eq!(scenario.read_labels(), [RESULT, PROOF]);
}

#[test]
fn incomplete_join_holds_only_its_deciders_proof_until_it_is_complete() {
    let (mut scenario, [contract, bank]) = create_join(3);
    let other = scenario.spawn_peer(3);
    watch_monitor(&mut scenario, contract, PROOF);
    watch_monitor(&mut scenario, other, OTHER_PROOF);
    scenario.resolve_and_terminate(contract);
    scenario.client.run_for(Duration::from_secs(1));
    scenario.call(other.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    scenario.client.run_for(Duration::from_secs(60));
    let wait = scenario.client.inspect_owner(scenario.escrow.root).wait.unwrap();
    assert!(wait.starts_with("the incomplete join with handler=record"), "wait={wait}");
    scenario.call(bank.root, "resolve", ());
    assert_eq!(scenario.read_labels(), [OTHER_PROOF, RESULT, PROOF]);
    scenario.client.audit_state();
}

#[test]
fn relayed_result_in_a_join_holds_its_callees_proof_and_no_other() {
    let mut scenario = Scenario::with_shards(3);
    let [escrow, contract, ledger, bank, other] =
        [2, 3, 3, 3, 3].map(|shard| scenario.spawn_peer(shard));
    scenario.escrow = escrow;
    let [result] = scenario.client.call_method::<[Slot; 1]>(escrow.root, "call", contract.root);
    let [entry, price] = [ledger, bank].map(|decider| scenario.create_promise(decider.root));
    scenario.call(escrow.root, "join", (vec![result, price], RESULT));
    watch_monitor(&mut scenario, contract, PROOF);
    watch_monitor(&mut scenario, other, OTHER_PROOF);
    scenario.call(contract.root, "follow", entry);
    scenario.call(ledger.root, "resolve", ());
    for component in [contract, other] {
        scenario.client.run_for(Duration::from_secs(1));
        scenario.call(component.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    }
    scenario.client.run_for(Duration::from_secs(3));
    scenario.call(bank.root, "resolve", ());
    assert_eq!(scenario.read_labels(), [OTHER_PROOF, RESULT, PROOF]);
}

/// The notifier reports the contract's proof in a result or in a message, and then sends another message.
#[test]
fn result_behind_a_join_holds_timers_and_a_message_also_holds_its_senders_next_one() {
    for [is_message, has_failover] in (0..4).map(|flags| [1, 2].map(|flag| flags & flag != 0)) {
        let (mut scenario, [contract, bank]) = create_join(3);
        let (escrow, notifier) = (scenario.escrow.root, scenario.spawn_peer(3).root);
        let report = scenario.create_promise(notifier);
        scenario.call(escrow, "watch_each", vec![(report, PROOF)]);
        scenario.resolve_and_terminate(contract);
        let proof = scenario.wait_for_proof(contract);
        match is_message {
            true => scenario.call(notifier, "send_proof", (escrow, PROOF, proof)),
            false => scenario.call(notifier, "resolve", proof),
        }
        scenario.client.run_for(Duration::from_secs(1));
        scenario.call(notifier, "send", (escrow, MESSAGE..MESSAGE + 1));
        scenario.set_timer(Duration::from_millis(100));
        if has_failover {
            scenario.client.restart_leader(2);
        }
        scenario.client.run_for(Duration::from_secs(30));
        scenario.call(bank.root, "resolve", ());
        let expected_labels = match is_message {
            true => [RESULT, PROOF, MESSAGE, TIMER],
            false => [MESSAGE, RESULT, PROOF, TIMER],
        };
        assert_eq!(
            scenario.read_labels(),
            expected_labels,
            "is_message={is_message} has_failover={has_failover}"
        );
    }
}

/// The contract's result is in the escrow's join. Returns the bank, and a component that has sent `message_count`
/// messages with the contract's proof.
fn create_waiting_messages(message_count: usize) -> (Scenario, Slot, Slot) {
    let (mut scenario, [contract, bank]) = create_join(3);
    let notifier = scenario.spawn_peer(3).root;
    scenario.resolve_and_terminate(contract);
    let proof = scenario.wait_for_proof(contract);
    for _ in 0..message_count {
        scenario.call(notifier, "send_proof", (scenario.escrow.root, PROOF, proof));
    }
    (scenario, bank.root, notifier)
}

fn find_skippable_event(scenario: &mut Scenario) -> Option<PoisonEvent> {
    crate::incidents::read_queue(&mut scenario.client, scenario.escrow.root).poison_event
}

#[test]
fn message_that_waits_for_a_join_is_delivered_before_timers_and_later_messages() {
    for [has_timer, has_message, has_failover] in
        (1..8).filter(|flags| flags & 3 != 0).map(|flags| [1, 2, 4].map(|flag| flags & flag != 0))
    {
        let (mut scenario, bank, notifier) = create_waiting_messages(1);
        let (escrow, mut expected_labels) = (scenario.escrow, vec![RESULT, PROOF]);
        scenario.client.run_for(Duration::from_secs(1));
        if has_message {
            scenario.call(notifier, "send", (escrow.root, MESSAGE..MESSAGE + 1));
            expected_labels.push(MESSAGE);
        }
        if has_timer {
            scenario.set_timer(Duration::from_millis(100));
            expected_labels.push(TIMER);
        }
        if has_failover {
            scenario.client.restart_leader(2);
        }
        scenario.client.run_for(Duration::from_secs(60));
        let wait = scenario.client.inspect_owner(escrow.root).summary.wait;
        assert!(wait.is_some_and(|wait| wait.starts_with("the incomplete join")));
        scenario.call(bank, "resolve", ());
        assert_eq!(scenario.read_labels(), expected_labels, "has_failover={has_failover}");
        assert_eq!(scenario.client.list_dead_letters(escrow.root), []);
        scenario.client.audit_state();
    }
}

#[test]
fn operator_skips_one_message_that_waits_for_a_join_with_each_request() {
    let (mut scenario, bank, notifier) = create_waiting_messages(2);
    let escrow = scenario.escrow;
    scenario.call(notifier, "send", (escrow.root, MESSAGE..MESSAGE + 1));
    scenario.set_timer(Duration::from_millis(100));
    for sequence in [1, 2] {
        scenario.client.run_for(Duration::from_secs(1));
        assert_eq!(read_log(&mut scenario.client, escrow.root), [""; 0]);
        let event = find_skippable_event(&mut scenario).expect("a message waits");
        assert!(event.cause.contains("incomplete join"), "{event:?}");
        for is_repetition in [false, true] {
            let arguments = SkipArguments { trap: Some(event.trap) };
            let report: SkipReport = scenario.client.call_method(escrow.admin, SKIP, arguments);
            assert_eq!(report, SkipReport { dead_letter: sequence, is_repetition });
        }
    }
    assert_eq!(scenario.read_labels(), [MESSAGE, TIMER]);
    assert_eq!(scenario.client.inspect_owner(escrow.root).wait, None);

    // A redelivery follows the join too.
    scenario.call(escrow.admin, REDELIVER_DEAD_LETTER, DeadLetterArguments { sequence: 1 });
    scenario.client.run_for(Duration::from_secs(1));
    scenario.call(bank, "resolve", ());
    assert_eq!(scenario.read_labels(), [MESSAGE, TIMER, RESULT, PROOF]);
    scenario.client.audit_state();
}

#[test]
fn operator_skips_a_result_that_waits_for_a_join_and_a_monitor_holds_no_timer() {
    let (mut scenario, [contract, bank]) = create_join(3);
    let (escrow, notifier) = (scenario.escrow, scenario.spawn_peer(3).root);
    let report = scenario.create_promise(notifier);
    scenario.call(escrow.root, "watch_each", vec![(report, OTHER_PROOF)]);
    watch_monitor(&mut scenario, contract, PROOF);
    scenario.resolve_and_terminate(contract);
    let proof = scenario.wait_for_proof(contract);
    scenario.set_timer(Duration::from_millis(100));
    scenario.client.run_for(Duration::from_secs(1));
    assert_eq!(find_skippable_event(&mut scenario), None);
    assert_eq!(scenario.read_labels(), [TIMER]);

    scenario.call(notifier, "resolve", proof);
    scenario.set_timer(Duration::from_millis(100));
    scenario.client.run_for(Duration::from_secs(30));
    assert_eq!(scenario.read_labels(), [TIMER]);
    scenario.client.call_method::<SkipReport>(escrow.admin, SKIP, SkipArguments::default());
    assert_eq!(scenario.read_labels(), [TIMER, TIMER]);
    scenario.call(bank.root, "resolve", ());
    assert_eq!(scenario.read_labels(), [TIMER, TIMER, RESULT, PROOF]);
    scenario.client.audit_state();
}

#[test]
fn message_that_holds_no_other_event_waits_for_a_join_without_a_timeout() {
    let (mut scenario, bank, _) = create_waiting_messages(1);
    scenario.client.run_for(Duration::from_secs(60));
    scenario.call(bank, "resolve", ());
    assert_eq!(scenario.read_labels(), [RESULT, PROOF]);
}

#[test]
fn message_with_a_proof_waits_for_an_outage_and_then_for_a_join() {
    let mut scenario = Scenario::with_shards(4);
    let [escrow, contract, notifier, bank] = [2, 3, 3, 4].map(|shard| scenario.spawn_peer(shard));
    scenario.escrow = escrow;
    let promises = [contract, bank].map(|decider| scenario.create_promise(decider.root));
    scenario.call(escrow.root, "join", (promises.to_vec(), RESULT));
    scenario.resolve_and_terminate(contract);
    let proof = scenario.wait_for_proof(contract);
    scenario.client.broken_links.insert((4, 2));
    scenario.call(notifier.root, "send_proof", (escrow.root, PROOF, proof));
    scenario.call(notifier.root, "send", (escrow.root, MESSAGE..MESSAGE + 1));
    scenario.client.run_for(Duration::from_secs(30));
    scenario.client.broken_links.clear();
    scenario.client.run_for(Duration::from_secs(5));
    scenario.call(bank.root, "resolve", ());
    assert_eq!(scenario.read_labels(), [RESULT, PROOF, MESSAGE]);
}

#[test]
fn proof_that_a_delivery_passes_to_its_own_component_follows_a_later_join_of_that_delivery() {
    let mut scenario = Scenario::with_shards(3);
    let [escrow, contract, bank] = [2, 2, 3].map(|shard| scenario.spawn_peer(shard));
    scenario.escrow = escrow;
    let [report, result, price] =
        [escrow, contract, bank].map(|decider| scenario.create_promise(decider.root));
    scenario.call(escrow.root, "watch_each", vec![(report, PROOF)]);
    scenario.resolve_and_terminate(contract);
    let proof = scenario.wait_for_proof(contract);
    scenario.call(escrow.root, "resolve_and_join", (proof, [result, price], RESULT));
    scenario.client.run_for(Duration::from_secs(1));
    scenario.call(bank.root, "resolve", ());
    assert_eq!(scenario.read_labels(), [RESULT, PROOF]);
}

repeat_with_moves!(
    proof_follows_an_incomplete_join_whose_result_arrives_after_it,
    relayed_result_in_a_join_holds_its_callees_proof_and_no_other,
    proof_that_a_delivery_passes_to_its_own_component_follows_a_later_join_of_that_delivery,
);

//! Redelivered letters keep their order, and a proof follows the results of the watches that they make.

use std::{cell::Cell, rc::Rc};

use super::*;

const MESSAGE: Label = 3;

/// While the returned flag is set, the escrow traps in each event that records a label or makes a watch.
fn create_failing_escrow() -> (Scenario, Rc<Cell<bool>>) {
    let (mut scenario, is_failing) = (Scenario::with_shards(3), Rc::new(Cell::new(false)));
    let is_guest_failing = is_failing.clone();
    let run_event = move |guest: &mut Guest, event: Event| match &event {
        Event::Message { method, .. } if method == "monitor" => run_recorder(guest, event),
        _ if is_guest_failing.get() => Err(Interrupt::Trap("requested".into())),
        _ => run_recorder(guest, event),
    };
    let manifest = create_manifest(&METHODS, &["record", "retry", RETRY_HANDLER], 1);
    let module = scenario.client.engine.register_module(manifest, run_event);
    scenario.escrow = from_value(&scenario.client.try_spawn(2, module, ()).unwrap());
    (scenario, is_failing)
}

fn send_one_way(scenario: &mut Scenario, method: &str, arguments: Value) {
    let (target, method) = (scenario.escrow.root.0, method.into());
    scenario.client.run_command(Command::Send { target, method, arguments });
    scenario.client.run_until_idle();
}

#[track_caller]
fn redeliver_letters(scenario: &mut Scenario, expected_count: usize) {
    let letters = scenario.client.list_dead_letters(scenario.escrow.root);
    assert_eq!(letters.len(), expected_count, "{letters:?}");
    for letter in letters {
        let arguments = DeadLetterArguments { sequence: letter.sequence };
        scenario.call(scenario.escrow.admin, REDELIVER_DEAD_LETTER, arguments);
    }
}

#[test]
fn proof_follows_the_result_of_a_watch_that_an_earlier_redelivery_makes() {
    for flags in 0..32 {
        let [has_join, is_relayed, is_suspended, is_proof_redelivered, has_failover] =
            [1, 2, 4, 8, 16].map(|bit| flags & bit != 0);
        let (mut scenario, is_failing) = create_failing_escrow();
        let escrow = scenario.escrow;
        let [contract, bank, notifier] = [3, 2, 2].map(|shard| scenario.spawn_peer(shard));
        let promises = [contract, bank].map(|decider| scenario.create_promise(decider.root));
        if !is_relayed {
            watch_monitor(&mut scenario, contract, PROOF);
        }
        let send_proof = |scenario: &mut Scenario| {
            scenario.resolve_and_terminate(contract);
            if is_relayed {
                let monitor = Command::Monitor { object: contract.root.0 };
                let Response::Settled(Ok(proof)) = scenario.client.run_command(monitor) else {
                    panic!("the monitor was not fulfilled");
                };
                let arguments = (escrow.root, PROOF, Slot(proof.slots[0]));
                scenario.call(notifier.root, "send_proof", arguments);
            }
            scenario.client.run_for(Duration::from_millis(200));
        };
        is_failing.set(true);
        let members = promises[..=usize::from(has_join)].to_vec();
        send_one_way(&mut scenario, "join", to_value((members, RESULT)));
        if is_proof_redelivered {
            send_proof(&mut scenario);
        }
        is_failing.set(false);
        if is_suspended {
            scenario.call(escrow.admin, SUSPEND, ());
        }
        redeliver_letters(&mut scenario, 1 + usize::from(is_proof_redelivered));
        if !is_proof_redelivered {
            send_proof(&mut scenario);
        }
        if has_failover {
            scenario.client.restart_leader(2);
        }
        if is_suspended {
            scenario.call(escrow.admin, RESUME, ());
        }
        scenario.client.run_for(Duration::from_millis(500));
        scenario.call(bank.root, "resolve", ());
        assert_eq!(scenario.read_labels(), [RESULT, PROOF], "flags={flags}");
        scenario.client.audit_state();
    }
}

#[test]
fn letter_with_a_proof_precedes_the_later_letters_and_the_proof_of_its_sender() {
    for is_suspended in [false, true] {
        let (mut scenario, is_failing) = create_failing_escrow();
        let escrow = scenario.escrow;
        let [contract, counterparty, registry] = [3; 3].map(|shard| scenario.spawn_peer(shard));
        watch_monitor(&mut scenario, contract, 5);
        watch_monitor(&mut scenario, registry, 6);
        scenario.share_result(counterparty);
        scenario.call(counterparty.admin, TERMINATE, TerminateArguments { reason: "test".into() });
        let proof = scenario.wait_for_proof(counterparty);
        is_failing.set(true);
        scenario.call(contract.root, "send", (escrow.root, 0..3));
        scenario.call(contract.root, "send_proof", (escrow.root, 3, proof));
        scenario.call(contract.root, "send", (escrow.root, 4..5));
        scenario.call(contract.admin, TERMINATE, TerminateArguments { reason: "test".into() });
        scenario.client.run_until_idle();

        is_failing.set(false);
        if is_suspended {
            scenario.call(escrow.admin, SUSPEND, ());
        }
        redeliver_letters(&mut scenario, 6);
        if is_suspended {
            scenario.call(escrow.admin, RESUME, ());
        }
        assert_eq!(scenario.read_labels(), [0, 1, 2, 3, 4, 5], "is_suspended={is_suspended}");
        scenario.client.audit_state();
    }
}

#[test]
fn redelivered_proof_that_waits_for_a_join_holds_later_letters_until_it_is_skipped() {
    let (mut scenario, is_failing) = create_failing_escrow();
    let [contract, bank] = [3; 2].map(|shard| scenario.spawn_peer(shard));
    let promises = [contract, bank].map(|decider| scenario.create_promise(decider.root));
    watch_monitor(&mut scenario, contract, PROOF);
    is_failing.set(true);
    send_one_way(&mut scenario, "join", to_value((promises.to_vec(), RESULT)));
    scenario.resolve_and_terminate(contract);
    scenario.client.run_until_idle();
    send_one_way(&mut scenario, "record", to_value(MESSAGE));

    is_failing.set(false);
    let admin = scenario.escrow.admin;
    for sequence in 1..=3 {
        scenario.call(admin, REDELIVER_DEAD_LETTER, DeadLetterArguments { sequence });
        scenario.client.run_for(Duration::from_millis(500));
    }
    assert_eq!(read_log(&mut scenario.client, scenario.escrow.root), [""; 0]);
    scenario.client.call_method::<SkipReport>(admin, SKIP, SkipArguments::default());
    assert_eq!(scenario.read_labels(), [MESSAGE]);
    redeliver_letters(&mut scenario, 1);
    scenario.call(bank.root, "resolve", ());
    assert_eq!(scenario.read_labels(), [MESSAGE, RESULT, PROOF]);
    scenario.client.audit_state();
}

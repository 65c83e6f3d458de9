//! Redelivery keeps the order of dead letters, and never loses one.

use std::{cell::Cell, rc::Rc, time::Duration};

use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_types::{inspect::*, session::Command};

use crate::{channels::read_log, support::*};

/// Spawns a service whose `add` method and handlers trap while `is_failing` is set.
fn spawn_failing_service(client: &mut Client, is_failing: Rc<Cell<bool>>) -> Spawned {
    let run_event = move |guest: &mut Guest, event: Event| match &event {
        Event::Message { method, .. } if method != "add" => run_service(guest, event),
        Event::Start { .. } => run_service(guest, event),
        _ if is_failing.get() => Err(Interrupt::Trap("requested".into())),
        _ => run_service(guest, event),
    };
    let module = client.engine.register_module(create_service_manifest(1), run_event);
    from_value(&client.try_spawn(1, module, ()).unwrap())
}

fn create_redelivery(admin: Slot, sequence: u64) -> Command {
    create_call(admin, REDELIVER_DEAD_LETTER, DeadLetterArguments { sequence })
}

#[test]
fn redelivered_proof_follows_the_messages_that_were_redelivered_before_it() {
    let (mut client, is_failing) = (Client::new(1), Rc::new(Cell::new(true)));
    let receiver = spawn_failing_service(&mut client, is_failing.clone());
    let sender = client.spawn_service(1);
    client.call_method::<()>(receiver.root, "monitor", sender.root);
    client.call_method::<()>(sender.root, "flood_and_exit", (receiver.root, 5));
    client.run_until_idle();

    is_failing.set(false);
    client.call_method::<()>(receiver.admin, SUSPEND, ());
    for letter in client.list_dead_letters(receiver.root) {
        client.run_command(create_redelivery(receiver.admin, letter.sequence));
    }
    client.restart_leader(1);
    client.call_method::<()>(receiver.admin, RESUME, ());
    client.run_until_idle();
    assert_eq!(read_log(&mut client, receiver.root).last().unwrap(), "5");
    client.audit_state();
}

#[test]
fn letter_of_a_terminated_component_keeps_its_context_and_is_not_redelivered() {
    let mut client = Client::new(1);
    let Spawned { root, admin } = spawn_failing_service(&mut client, Rc::new(Cell::new(true)));
    client.call_method::<()>(root, "set_timers", [7]);
    client.run_until(|cluster| cluster.get_statistics(1).dead_letter_count == 1);
    client.call_method::<()>(admin, TERMINATE, TerminateArguments { reason: "test".into() });
    client.run_until_idle();

    let sequence = 1;
    client.try_call(admin, REDELIVER_DEAD_LETTER, DeadLetterArguments { sequence }).unwrap_err();
    let report = client.query_owner(root, |component| Query::DeadLetter { component, sequence });
    let Report::DeadLetter(details) = report else { panic!("expected a letter, not {report:?}") };
    assert_eq!(details.arguments.body, to_value(7).body);
    client.audit_state();
}

#[test]
fn new_leader_counts_a_letter_until_one_leader_has_reported_it_for_two_minutes() {
    let mut client = Client::new(1);
    let root = spawn_failing_service(&mut client, Rc::new(Cell::new(true))).root;
    client.call_method::<()>(root, "set_timers", [7]);
    client.run_until(|cluster| cluster.get_statistics(1).dead_letter_count == 1);
    client.run_until_idle();
    for (duration_s, expected_count) in [(0, 1), (100, 1), (100, 1), (121, 0)] {
        client.advance_time(Duration::from_secs(duration_s));
        client.run_round();
        client.run_until_idle();
        client.restart_leader(1);
        client.run_until_idle();
        assert_eq!(client.get_statistics(1).dead_letter_count, expected_count);
    }
    client.audit_state();
}

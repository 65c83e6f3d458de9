//! Redelivery keeps the order of dead letters, and never loses one.

use std::{cell::Cell, rc::Rc, time::Duration};

use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_types::{inspect::*, request::Response, session::Command};

use crate::{
    channels::read_log,
    lost_shards::{lose_shard, replace_shard},
    support::*,
};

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
fn redelivered_message_with_a_proof_keeps_its_order_among_the_letters() {
    let (mut client, is_failing) = (Client::new(2), Rc::new(Cell::new(true)));
    let is_guest_failing = is_failing.clone();
    let manifest = create_manifest(&["record"], &[], 1);
    let module = client.engine.register_module(manifest, move |guest, event| {
        let Event::Message { arguments, .. } = event else {
            return guest.write_root(()).map(|()| Completion::Return(Value::null()));
        };
        if is_guest_failing.get() {
            return Err(Interrupt::Trap("requested".into()));
        }
        let message = from_value::<(u64, Option<Slot>)>(&arguments).0.to_string();
        guest.run_syscall(Syscall::Log { level: LogLevel::Info, message })?;
        Ok(Completion::Return(Value::null()))
    });
    let receiver: Spawned = from_value(&client.try_spawn(1, module, ()).unwrap());
    let peer = client.spawn_service(2);
    client.call_method::<()>(peer.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    let Response::Settled(Ok(proof)) = client.run_command(Command::Monitor { object: peer.root.0 })
    else {
        panic!("the monitor was not fulfilled");
    };
    for index in 0..6 {
        let arguments = to_value((index, (index == 3).then_some(Slot(proof.slots[0]))));
        let (target, method) = (receiver.root.0, "record".into());
        client.run_command(Command::Send { target, method, arguments });
    }
    client.run_until_idle();

    is_failing.set(false);
    client.call_method::<()>(receiver.admin, SUSPEND, ());
    for letter in client.list_dead_letters(receiver.root) {
        client.run_command(create_redelivery(receiver.admin, letter.sequence));
    }
    client.call_method::<()>(receiver.admin, RESUME, ());
    client.run_until_idle();
    assert_eq!(read_log(&mut client, receiver.root), ["0", "1", "2", "3", "4", "5"]);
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

/// Its `call_many` makes a tail call, or with `follows` settles its result as the call's promise does.
fn spawn_router(client: &mut Client) -> Spawned {
    let run_event = |guest: &mut Guest, event: Event| match event {
        Event::Message { method, arguments, .. } if method == "call_many" => {
            let (Slot(target), method, follows): (Slot, String, bool) = from_value(&arguments);
            let resolver = guest.obtain_name(Syscall::TakeResolver)?;
            let reply = if follows { ReplyMode::Promise } else { ReplyMode::Forward { resolver } };
            let send = Syscall::Send { target, method, arguments: Value::null(), reply };
            if let SyscallResult::Name(promise) = guest.run_syscall(send)? {
                let resolution = Resolution::Follow { promise };
                guest.run_syscall(Syscall::Resolve { resolver, resolution })?;
            }
            Ok(Completion::Return(Value::null()))
        }
        Event::Message { method, arguments, .. } if method == "flood" => {
            let (target, method) = (guest.root, "call_many".into());
            guest.run_syscall(Syscall::Send {
                target,
                method,
                arguments,
                reply: ReplyMode::OneWay,
            })?;
            Ok(Completion::Return(Value::null()))
        }
        event => run_service(guest, event),
    };
    let module = client.engine.register_module(create_service_manifest(1), run_event);
    from_value(&client.try_spawn(1, module, ()).unwrap())
}

#[test]
fn failed_tail_call_of_a_one_way_message_is_a_dead_letter_of_its_callee() {
    let mut client = Client::new(2);
    let (router, ledger) = (spawn_router(&mut client), client.spawn_service(2));
    client.call_method::<()>(router.root, "flood", (ledger.root, "fail", false));
    client.run_until_idle();
    assert_eq!(client.list_dead_letters(ledger.root).len(), 1);
    assert_eq!(client.list_dead_letters(router.root).len(), 0);
    client.audit_state();
}

#[test]
fn rejected_result_of_a_one_way_message_is_a_dead_letter_that_is_not_redelivered() {
    let mut client = Client::new(2);
    let (router, ledger) = (spawn_router(&mut client), client.spawn_service(2));
    client.broken_links.insert((2, 1));
    for method in ["echo", "fail"] {
        client.call_method::<()>(router.root, "flood", (ledger.root, method, true));
    }
    client.run_for(Duration::from_millis(100));
    client.restart_leader(1);
    client.broken_links.clear();
    client.run_until_idle();
    let letters = client.list_dead_letters(router.root);
    let [DeadLetter { sequence, entry_point, cause, .. }] = &letters[..] else {
        panic!("expected one letter, not {letters:?}");
    };
    assert!(entry_point == "call_many" && cause.contains("refused"), "{letters:?}");
    client.audit_state();
    let arguments = || DeadLetterArguments { sequence: *sequence };
    client.try_call(router.admin, REDELIVER_DEAD_LETTER, arguments()).unwrap_err();
    client.try_call(router.admin, DISCARD_DEAD_LETTER, arguments()).unwrap();
    client.audit_state();
}

#[test]
fn undecodable_value_reaches_its_handler_as_an_invalid_result() {
    let (mut client, is_outcome_unknown) = (Client::new(1), Rc::new(Cell::new(false)));
    let flag = is_outcome_unknown.clone();
    let run_event = move |guest: &mut Guest, event: Event| match event {
        Event::Notification { outcomes, .. } => match &outcomes[0] {
            Ok(_) => {
                Ok(Completion::InvalidArguments { message: format!("{DECODING_LIMIT_PREFIX}fuel") })
            }
            Err(rejection) => {
                flag.set(rejection.reason.is_outcome_unknown());
                Ok(Completion::Return(Value::null()))
            }
        },
        event => run_service(guest, event),
    };
    let module = client.engine.register_module(create_service_manifest(1), run_event);
    let Spawned { root, .. } = from_value(&client.try_spawn(1, module, ()).unwrap());
    let calls = Calls { target: root, method: "echo".into(), count: 1, retry_count: 0 };
    client.call_method::<()>(root, "call_many", calls);
    client.run_until_idle();
    assert!(is_outcome_unknown.get() && client.list_dead_letters(root).is_empty());
    client.audit_state();
}

#[test]
fn result_of_a_one_way_message_is_a_dead_letter_only_if_its_resolver_is_in_the_lost_shard() {
    let mut client = Client::new(3);
    let run_event = |guest: &mut Guest, event: Event| match event {
        Event::Message { method, arguments, .. } if method == "call_many" => {
            let Slot(target) = from_value(&arguments);
            let arguments = to_value(Slot(guest.obtain_name(Syscall::TakeResolver)?));
            let (method, reply) = ("echo".into(), ReplyMode::OneWay);
            guest.run_syscall(Syscall::Send { target, method, arguments, reply })?;
            Ok(Completion::Return(Value::null()))
        }
        Event::Message { method, arguments, .. } if method == "flood" => {
            let (target, method, reply) = (guest.root, "call_many".into(), ReplyMode::OneWay);
            guest.run_syscall(Syscall::Send { target, method, arguments, reply })?;
            Ok(Completion::Return(Value::null()))
        }
        event => run_service(guest, event),
    };
    let module = client.engine.register_module(create_service_manifest(1), run_event);
    let [surviving_router, orphaned_router] = [2, 3].map(|shard| {
        let router = from_value::<Spawned>(&client.try_spawn(1, module, ()).unwrap()).root;
        let holder = client.spawn_service(shard);
        client.call_method::<()>(holder.admin, SUSPEND, ());
        client.call_method::<()>(router, "flood", holder.root);
        router
    });
    lose_shard(&mut client);
    replace_shard(&mut client);

    assert_eq!(client.list_dead_letters(surviving_router).len(), 0);
    let letters = client.list_dead_letters(orphaned_router);
    assert_eq!(letters.len(), 1, "{letters:?}");
    assert_eq!(letters[0].entry_point, "call_many");
    assert_eq!(client.audit_state().table_row_counts.get("one_way_results"), Some(&1));
}

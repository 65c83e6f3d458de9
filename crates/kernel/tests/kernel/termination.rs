//! Nothing that a component sent is delivered after its termination proof.

use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_types::{request::Response, session::Command};

use crate::{channels::read_log, support::*};

/// Suspends `owner`, and returns the promise of a call to it that is fulfilled with its root.
fn create_pending_promise(client: &mut Client, owner: Spawned) -> Slot {
    client.call_method::<()>(owner.admin, SUSPEND, ());
    let (target, method, arguments) = (owner.root.0, "identify".into(), Value::null());
    let request_id =
        client.submit_command(Command::Call { target, method, arguments, names_promise: true });
    client.run_until_idle();
    match client.responses[&request_id][..] {
        [Response::Accepted { promise: Some(promise), .. }] => Slot(promise),
        ref responses => panic!("expected a promise, not {responses:?}"),
    }
}

#[test]
fn message_that_waits_on_a_promise_at_the_senders_termination_becomes_a_dead_letter() {
    let mut client = Client::new(2);
    let (sender, receiver) = (client.spawn_service(1), client.spawn_service(2));
    let promise = create_pending_promise(&mut client, receiver);
    client.call_method::<()>(sender.root, "flood", (promise, 3));
    client.call_method::<()>(sender.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    client.run_command(Command::Monitor { object: sender.root.0 });

    client.call_method::<()>(receiver.admin, RESUME, ());
    client.run_until_idle();
    assert_eq!(client.call_method::<u64>(receiver.root, "add", 0), 0);
    assert_eq!(client.list_dead_letters(sender.root).len(), 3);
    client.audit_state();
}

#[test]
fn exit_with_a_message_to_an_unresolved_promise_is_rolled_back() {
    let mut client = Client::new(2);
    let (sender, receiver) = (client.spawn_service(1).root, client.spawn_service(2));
    client.call_method::<()>(receiver.root, "monitor", sender);
    let promise = create_pending_promise(&mut client, receiver);
    let rejection = client.try_call(sender, "flood_and_exit", (promise, 3)).unwrap_err();
    assert!(
        matches!(rejection.reason, Reason::Trapped { message } if message.contains("unresolved"))
    );

    client.call_method::<()>(receiver.admin, RESUME, ());
    client.run_until_idle();
    client.call_method::<()>(sender, "flood_and_exit", (promise, 3));
    client.run_until_idle();
    assert_eq!(read_log(&mut client, receiver.root), ["3"]);
}

#[test]
fn proof_waits_for_messages_that_are_being_forwarded_from_a_promise() {
    let mut client = Client::new(2);
    let (sender, receiver) = (client.spawn_service(1), client.spawn_service(2));
    client.call_method::<()>(receiver.root, "monitor", sender.root);
    let promise = create_pending_promise(&mut client, receiver);
    client.call_method::<()>(sender.root, "flood", (promise, 3000));

    client.call_method::<()>(receiver.admin, RESUME, ());
    client.call_method::<()>(sender.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    client.run_until_idle();
    assert_eq!(read_log(&mut client, receiver.root), ["3000"]);
}

#[test]
fn upgrade_cannot_carry_a_proof_past_queued_final_messages() {
    let mut client = Client::new(1);
    let (sender, receiver) = (client.spawn_service(1).root, client.spawn_service(1));
    client.call_method::<()>(receiver.admin, SUSPEND, ());
    client.call_method::<()>(sender, "flood_and_exit", (receiver.root, 3));
    let Response::Settled(Ok(proof)) = client.run_command(Command::Monitor { object: sender.0 })
    else {
        panic!("expected a proof");
    };
    let upgrade = create_upgrade(client.service_module, Slot(proof.slots[0]));
    assert!(client.try_call(receiver.admin, UPGRADE, &upgrade).is_err());

    client.call_method::<()>(receiver.admin, RESUME, ());
    client.run_until_idle();
    assert!(client.try_call(receiver.admin, UPGRADE, &upgrade).is_ok());
}

/// A sender that `receiver` monitors exits while three of its messages wait for a promise of `decider`.
fn exit_with_waiting_messages() -> (Client, [Spawned; 3]) {
    let mut client = Client::new(2);
    let [sender, receiver, decider] = [1, 2, 2].map(|shard| client.spawn_service(shard));
    client.call_method::<()>(receiver.root, "monitor", sender.root);
    client.call_method::<()>(decider.admin, SUSPEND, ());
    let (target, method, arguments) = (decider.root.0, "echo".into(), to_value(receiver.root));
    let request_id =
        client.submit_command(Command::Call { target, method, arguments, names_promise: true });
    client.run_until_idle();
    let Response::Accepted { promise: Some(promise), .. } = client.responses[&request_id][0] else {
        panic!("the call was not accepted");
    };
    client.call_method::<()>(sender.root, "flood", (Slot(promise), 3));
    client.call_method::<()>(sender.root, "flood_and_exit", (receiver.root, 0));
    client.run_for(std::time::Duration::from_secs(30));
    client.restart_leader(1);
    client.run_until_idle();
    assert_eq!(read_log(&mut client, receiver.root), [""; 0]);
    (client, [sender, receiver, decider])
}

#[test]
fn proof_of_an_exit_follows_the_messages_that_wait_for_a_promise() {
    let (mut client, [sender, receiver, decider]) = exit_with_waiting_messages();
    let [summary] = &client.list_problems(1)[..] else {
        panic!("expected one component with a problem");
    };
    assert!(summary.wait.as_ref().is_some_and(|wait| wait.contains("promise=")), "{summary:?}");
    client.audit_state();

    client.call_method::<()>(decider.admin, RESUME, ());
    client.run_until_idle();
    assert_eq!(read_log(&mut client, receiver.root), ["3"]);
    assert_eq!(client.list_dead_letters(sender.root), []);
    client.audit_state();
}

#[test]
fn terminate_cancels_the_messages_that_withhold_the_proof_of_an_exit() {
    let (mut client, [sender, receiver, decider]) = exit_with_waiting_messages();
    client.call_method::<()>(sender.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    client.run_until_idle();
    assert_eq!(read_log(&mut client, receiver.root), ["0"]);
    client.call_method::<()>(decider.admin, RESUME, ());
    client.run_until_idle();
    assert_eq!(client.list_dead_letters(sender.root).len(), 3);
    client.audit_state();
}

#[test]
fn exit_does_not_wait_for_a_promise_that_only_the_component_itself_could_resolve() {
    let mut client = Client::new(1);
    let module =
        client.engine.register_module(create_manifest(&["run"], &[], 1), |guest, event| {
            if let Event::Message { .. } = event {
                guest.run_syscall(Syscall::Exit { reason: "finished".into() })?;
                return Ok(Completion::Return(Value::null()));
            }
            let (mut target, resolver) = create_promise(guest)?;
            guest.write_root(Slot(resolver))?;
            for reply in [ReplyMode::Promise, ReplyMode::Promise, ReplyMode::OneWay] {
                let (method, arguments) = ("run".into(), Value::null());
                let send = Syscall::Send { target, method, arguments, reply };
                match reply {
                    ReplyMode::OneWay => drop(guest.run_syscall(send)?),
                    _ => target = guest.obtain_name(send)?,
                }
            }
            Ok(Completion::Return(Value::null()))
        });
    let Spawned { root, .. } = from_value(&client.try_spawn(1, module, ()).unwrap());
    client.call_method::<()>(root, "run", ());
    let response = client.run_command(Command::Monitor { object: root.0 });
    assert!(matches!(response, Response::Settled(Ok(_))), "response={response:?}");
    client.run_until_idle();
    assert_eq!(client.list_dead_letters(root).len(), 1);
    client.audit_state();
}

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

/// `hold` keeps its resolver, which `answer` fulfils with the root. `send_leg` and `send_retried_leg` pipeline `log` to
/// a call of `hold`. `create` creates a promise, and `send_chain` pipelines `log` to a call on that.
fn spawn_parties<const COUNT: usize>(
    client: &mut Client,
    shards: [u32; COUNT],
) -> [Spawned; COUNT] {
    let methods = [
        "hold",
        "answer",
        "send_leg",
        "send_retried_leg",
        "create",
        "send_chain",
        "decide",
        "log",
        "exit",
    ];
    let manifest = create_manifest(&methods, &[RETRY_HANDLER, DECISION_HANDLER], 1);
    let module = client.engine.register_module(manifest, |guest, event| {
        let Event::Message { method, record, arguments, .. } = event else {
            return guest.write_root(()).map(|()| Completion::Return(Value::null()));
        };
        let create_send = |target, method: &str, reply| Syscall::Send {
            target,
            method: method.into(),
            arguments: Value::null(),
            reply,
        };
        match method.as_str() {
            "hold" => {
                let resolver = guest.obtain_name(Syscall::TakeResolver)?;
                guest.write_root(Slot(resolver))?;
            }
            "answer" => {
                let resolution = Resolution::Fulfill(Value::from_slot(guest.root));
                guest.run_syscall(Syscall::Resolve {
                    resolver: record.value.slots[0],
                    resolution,
                })?;
            }
            "create" => {
                let (promise, resolver) = create_promise(guest)?;
                guest.write_root((Slot(promise), Slot(resolver)))?;
            }
            "decide" => {
                let (promise, resolver) = create_promise(guest)?;
                guest.run_syscall(Syscall::MakeResolverDurable { resolver })?;
                let (handler, context) = (DECISION_HANDLER.into(), to_record(Slot(resolver)));
                guest.run_syscall(Syscall::SetUnorderedTimer {
                    delay_us: 3_600_000_000,
                    handler,
                    context,
                })?;
                return Ok(Completion::Return(to_value([Slot(promise)])));
            }
            "log" => {
                drop(guest.run_syscall(Syscall::Log { level: LogLevel::Info, message: method })?)
            }
            "exit" => drop(guest.run_syscall(Syscall::Exit { reason: "finished".into() })?),
            _ => {
                let callee = *arguments.slots.first().unwrap_or_else(|| &record.value.slots[0]);
                let mut target =
                    guest.obtain_name(create_send(callee, "hold", ReplyMode::Promise))?;
                if method == "send_retried_leg" {
                    let (promise, resolver) = create_promise(guest)?;
                    guest.run_syscall(Syscall::MakeResolverDurable { resolver })?;
                    let (handler, context) = (RETRY_HANDLER.into(), to_record(Slot(resolver)));
                    guest.run_syscall(Syscall::Watch {
                        promises: vec![target],
                        handler,
                        context,
                    })?;
                    target = promise;
                }
                guest.run_syscall(create_send(target, "log", ReplyMode::OneWay))?;
            }
        }
        Ok(Completion::Return(Value::null()))
    });
    shards.map(|shard| from_value(&client.try_spawn(shard, module, ()).unwrap()))
}

fn has_proof_within(client: &mut Client, party: Spawned, timeout_s: u64) -> bool {
    let request_id = client.submit_command(Command::Monitor { object: party.root.0 });
    client.run_for(std::time::Duration::from_secs(timeout_s));
    matches!(client.find_final_response(request_id), Some(Response::Settled(Ok(_))))
}

#[test]
fn exits_that_wait_for_each_others_promises_get_their_proofs() {
    for is_call_queued in [false, true] {
        let mut client = Client::new(2);
        let [left, right, silent] = spawn_parties(&mut client, [1, 2, 2]);
        let [decision] = client.call_method::<[Slot; 1]>(left.root, "decide", ());
        client.call_method::<()>(left.root, "send_leg", right.root);
        client.run_until_idle();
        if is_call_queued {
            client.call_method::<()>(left.root, "exit", ());
        }
        client.call_method::<()>(right.root, "send_leg", left.root);
        client.call_method::<()>(right.root, "send_leg", silent.root);
        if !is_call_queued {
            client.run_until_idle();
            client.call_method::<()>(left.root, "exit", ());
        }
        client.call_method::<()>(right.root, "exit", ());
        assert!(has_proof_within(&mut client, left, 10), "is_call_queued={is_call_queued}");
        let response = client.run_command(Command::Watch { promise: decision.0 });
        assert!(
            matches!(
                response,
                Response::Settled(Err(Rejection { reason: Reason::Terminated { .. }, .. }))
            ),
            "response={response:?}"
        );
        client.audit_state();

        // The leg to a running component is kept.
        assert!(!has_proof_within(&mut client, right, 10));
        client.call_method::<()>(silent.root, "answer", ());
        assert!(has_proof_within(&mut client, right, 1));
        assert_eq!(read_log(&mut client, silent.root), ["log"]);
        for party in [left, right] {
            assert_eq!(client.list_dead_letters(party.root).len(), 1);
        }
        client.run_until_idle();
        client.audit_state();
    }
}

#[test]
fn exit_after_a_move_does_not_wait_for_the_components_own_promise() {
    let mut client = Client::new(2);
    let [party] = spawn_parties(&mut client, [2]);
    client.call_method::<()>(party.root, "create", ());
    client.move_component(party.admin, 1).unwrap();
    client.call_method::<()>(party.root, "send_chain", ());
    client.call_method::<()>(party.root, "exit", ());
    assert!(has_proof_within(&mut client, party, 1));
    client.run_until_idle();
    client.audit_state();
}

#[test]
fn exit_delivers_a_message_to_the_promise_of_a_retried_call() {
    for has_failover in [false, true] {
        let mut client = Client::new(2);
        let [contract, seller] = spawn_parties(&mut client, [1, 2]);
        client.call_method::<()>(contract.root, "send_retried_leg", seller.root);
        client.call_method::<()>(contract.root, "exit", ());
        assert!(!has_proof_within(&mut client, contract, 10));
        client.audit_state();
        if has_failover {
            client.restart_leader(1);
        }
        client.call_method::<()>(seller.root, "answer", ());
        assert!(has_proof_within(&mut client, contract, 2));
        assert_eq!(read_log(&mut client, seller.root), ["log"]);
        assert_eq!(client.list_dead_letters(contract.root), []);
        client.run_until_idle();
        client.audit_state();
    }
}

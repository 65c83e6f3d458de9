//! Sequential messages of different sessions, and messages to the cached binding of a name.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vatwork_abi::{Completion, Event, Resolution, Syscall, Value};

use super::*;
use crate::lost_shards::{list_lost_messages, lose_shard, replace_shard};

fn open_sequential_session(
    client: &mut Client,
    shard: u32,
    token: u64,
    component: ComponentId,
) -> (Process, Slot) {
    let mut process =
        Process::open(client, shard, create_principal(token, &token.to_string()), "key", 0);
    process.options.is_sequential = true;
    (process, process.import_root(client, component))
}

/// Each call returns the number of sends that were delivered before it.
#[test]
fn sequential_call_follows_every_answered_send_of_any_session_and_token_of_its_client() {
    for seed in 0..30 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut client = Client::new(3);
        let (service, component) = spawn_component(&mut client, 1);
        let mut sessions = Vec::from_iter((2..8).map(|token| {
            let (shard, principal) =
                (random.random_range(1..=3), create_principal(token, "rotated"));
            let mut process = Process::open(&mut client, shard, principal, &token.to_string(), 0);
            process.options.is_sequential = true;
            (process, process.import_root(&mut client, component))
        }));
        client.call_method::<()>(service.admin, SUSPEND, ());
        let (mut send_count, mut calls) = (0, Vec::new());
        for index in 0..30 {
            let (process, root) = &mut sessions[random.random_range(0..6)];
            let key = random.random_bool(0.5).then(|| index.to_string());
            if random.random_bool(0.7) {
                let response =
                    process.run_command(&mut client, key.as_deref(), create_send(*root, "add", 1));
                assert!(
                    matches!(response, Response::Done | Response::Settled(Ok(_))),
                    "{response:?}"
                );
                send_count += 1;
            } else {
                let operation =
                    process.create_submission(key.as_deref(), create_call(*root, "add", 0));
                let request_id = process.send_operation(&mut client, operation.clone());
                client.run_until(|cluster| cluster.responses.contains_key(&request_id));
                calls.push((*process, operation, send_count));
            }
            if random.random_bool(0.1) {
                client.restart_leader(random.random_range(1..=3));
            }
        }
        client.call_method::<()>(service.admin, RESUME, ());
        for (process, operation, send_count) in calls {
            let Response::Settled(Ok(total)) = process.run_operation(&mut client, operation) else {
                panic!("seed={seed}: the call failed");
            };
            assert!(from_value::<u64>(&total) >= send_count, "seed={seed}");
        }
        client.run_until_idle();
        client.audit_state();
    }
}

#[test]
fn sequential_calls_of_different_sessions_still_take_turns() {
    let mut client = Client::new(1);
    let (service, component) = spawn_component(&mut client, 1);
    let [(mut flooder, flooder_root), (mut other, root)] =
        [2, 3].map(|token| open_sequential_session(&mut client, 1, token, component));
    client.call_method::<()>(service.admin, SUSPEND, ());
    for _ in 0..100 {
        flooder.send_command(&mut client, None, create_call(flooder_root, "add", 1));
    }
    client.run_for(Duration::from_millis(100));
    let request_id = other.send_command(&mut client, None, create_call(root, "add", 0));
    client.call_method::<()>(service.admin, RESUME, ());
    let response = client.wait_for_response(request_id);
    assert!([0, 1].map(create_total).contains(&response), "{response:?}");
}

#[test]
fn undeliverable_sequential_send_is_answered_and_becomes_a_dead_letter() {
    let mut client = Client::new(2);
    let (service, component) = spawn_component(&mut client, 1);
    for shard in [1, 2] {
        let (mut process, root) = open_sequential_session(&mut client, shard, 2, component);
        let response = process.run_command(&mut client, None, create_send(root, "fail", ()));
        assert!(matches!(response, Response::Done | Response::Settled(Ok(_))), "{response:?}");
    }
    client.run_until_idle();
    assert_eq!(client.list_dead_letters(service.root).len(), 2);
    client.audit_state();
}

#[test]
fn message_to_a_cached_target_that_has_terminated_is_refused_for_good() {
    let mut client = Client::new(1);
    let (service, component) = spawn_component(&mut client, 1);
    let (mut process, root) = open_sequential_session(&mut client, 1, 2, component);
    process.options.is_target_cached = true;
    let send = create_send(root, "add", 1);
    assert_eq!(process.run_command(&mut client, Some("old"), send.clone()), Response::Done);
    client.call_method::<()>(
        service.admin,
        TERMINATE,
        TerminateArguments { reason: "test".into() },
    );

    let mut operations = [None, Some("new"), Some("old")]
        .map(|key| process.create_submission(key, send.clone()))
        .to_vec();
    // The request that stored the key had another trace ID.
    let SessionOperation::Submit { trace, .. } = &mut operations[2] else { unreachable!() };
    *trace = TraceId(2);
    operations.push(SessionOperation::Import(Capability::Root(component)));
    for operation in operations.iter().chain(&operations) {
        let response = process.run_operation(&mut client, operation.clone());
        assert!(
            matches!(response, Response::Refused(RequestError::NotFound { .. })),
            "{response:?}"
        );
        client.restart_leader(1);
    }
    assert_eq!(client.list_dead_letters(service.root), []);
}

/// A refusal would make the gateway submit the call to the name's next component as well.
#[test]
fn resend_of_a_saved_keyed_call_gets_its_outcome_after_its_cached_target_has_terminated() {
    let mut client = Client::new(1);
    let (service, component) = spawn_component(&mut client, 1);
    let (mut process, root) = open_sequential_session(&mut client, 1, 2, component);
    process.options.is_target_cached = true;
    let submission = process.create_submission(Some("key"), create_call(root, "add", 5));
    assert_eq!(process.run_operation(&mut client, submission.clone()), create_total(5));
    let arguments = TerminateArguments { reason: "test".into() };
    client.call_method::<()>(service.admin, TERMINATE, arguments);
    client.restart_leader(1);
    assert_eq!(process.run_operation(&mut client, submission), create_total(5));
}

/// A fingerprint keeps 24 bits of the trace ID's hash, which cannot tell these two apart.
#[test]
fn new_request_with_a_colliding_trace_is_not_taken_for_a_resend() {
    let mut traces = std::collections::HashMap::new();
    let (first, second) = (1..u64::MAX)
        .find_map(|trace| {
            let hash = xxhash_rust::xxh3::xxh3_64(&trace.to_le_bytes());
            Some((traces.insert(hash >> 40, trace)?, trace))
        })
        .unwrap();
    let mut client = Client::new(1);
    let (service, component) = spawn_component(&mut client, 1);
    let (mut process, root) = open_sequential_session(&mut client, 1, 2, component);
    process.options.is_target_cached = true;
    let [first, second] = [first, second].map(|trace| SessionOperation::Submit {
        id: CommandId::Key("key".into()),
        trace: TraceId(trace),
        command: create_call(root, "add", 5),
    });
    assert_eq!(process.run_operation(&mut client, first), create_total(5));
    let arguments = TerminateArguments { reason: "test".into() };
    client.call_method::<()>(service.admin, TERMINATE, arguments);
    let response = process.run_operation(&mut client, second);
    let is_refused = matches!(response, Response::Refused(RequestError::NotFound { .. }));
    assert!(is_refused, "a new request got response={response:?}");
}

#[test]
fn send_to_a_resolved_promise_is_answered_once_its_target_has_it() {
    let mut client = Client::new(2);
    let (service, component) = spawn_component(&mut client, 2);
    let (mut process, root) = open_sequential_session(&mut client, 1, 2, component);
    let (target, method, arguments) = (root.0, "identify".into(), to_value(()));
    let call = Command::Call { target, method, arguments, names_promise: true };
    let request_id = process.send_command(&mut client, None, call);
    client.run_until_idle();
    let Response::Accepted { promise: Some(promise), .. } = client.responses[&request_id][0] else {
        panic!("the call names no promise");
    };
    for total in 1..=3 {
        let response = process.run_command(&mut client, None, create_send(Slot(promise), "add", 1));
        assert_eq!(response, Response::Settled(Ok(to_value(()))));
        assert_eq!(client.call_method::<u64>(service.root, "add", 0), total);
    }
    client.run_until_idle();
    client.audit_state();
}

/// `create_chain` returns the first of a chain of promises. The last is fulfilled with its argument,
/// or stays unsettled.
fn run_chain_builder(guest: &mut Guest, event: Event) -> GuestResult {
    let Event::Message { arguments, .. } = event else {
        return guest.write_root(()).map(|_| Completion::Return(Value::null()));
    };
    let (length, mut target): (u32, Option<Slot>) = from_value(&arguments);
    for _ in 0..length {
        let (promise, resolver) = create_promise(guest)?;
        match target.replace(Slot(promise)) {
            Some(value) => {
                let resolution = Resolution::Fulfill(to_value(value));
                guest.run_syscall(Syscall::Resolve { resolver, resolution })?;
            }
            None => guest.write_root(Slot(resolver))?,
        }
    }
    Ok(Completion::Return(to_value([target])))
}

fn create_chain(client: &mut Client, shard: u32, length: u32, target: Option<Slot>) -> Slot {
    let manifest = create_manifest(&["create_chain"], &[], 1);
    let module = client.engine.register_module(manifest, run_chain_builder);
    let builder = from_value::<Spawned>(&client.try_spawn(shard, module, ()).unwrap()).root;
    client.call_method::<[Slot; 1]>(builder, "create_chain", (length, target))[0]
}

fn create_send_with_receipt(client: &Client, key: u64, target: Slot) -> ShardRequest {
    let (id, command) = (CommandId::Key(key.to_string()), create_send(target, "add", 1));
    ShardRequest::Session {
        session: client.session,
        options: RequestOptions { needs_receipt: true, ..Default::default() },
        operation: SessionOperation::Submit { id, trace: TraceId(0), command },
    }
}

#[test]
fn send_to_an_unwatched_promise_waits_for_its_target_only_if_it_has_one() {
    for (shard, length, is_resolved) in (1..=3).flat_map(|shard| {
        [(shard, 1, false), (shard, 1, true), (shard, 8, false), (shard, 8, true)]
    }) {
        let mut client = Client::new(3);
        let root = client.spawn_service(2).root;
        let promise = create_chain(&mut client, shard, length, is_resolved.then_some(root));
        for count in 1..=3 {
            let request = create_send_with_receipt(&client, count, promise);
            client.send_request(1, OPERATOR, request.clone());
            client.run_round();
            [1, shard].into_iter().for_each(|shard| client.restart_leader(shard));
            assert_eq!(client.run_request(1, request), Response::Settled(Ok(Value::null())));
            let expected = if is_resolved { count } else { 0 };
            assert_eq!(client.call_method::<u64>(root, "add", 0), expected);
        }
        client.run_until_idle();
        client.audit_state();
    }
}

#[test]
fn send_with_a_receipt_to_a_lost_shard_becomes_a_dead_letter() {
    let mut client = Client::new(3);
    let root = client.spawn_service(3).root;
    lose_shard(&mut client);
    let request = create_send_with_receipt(&client, 1, root);
    client.send_request(1, OPERATOR, request);
    replace_shard(&mut client);
    assert_eq!(list_lost_messages(&mut client).len(), 1);
}

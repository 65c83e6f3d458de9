//! Deduplication, expiry, access control and the cost of a call.

use std::time::Duration;

use vatwork_abi::{LocalName, NameKind, codec::Slot, services::*};
use vatwork_kernel::KernelConfig;
use vatwork_types::{ClientId, TokenId, TraceId, request::*, session::*};

use crate::support::*;

/// What each of a session's queued calls takes of `queue_budget_bytes`.
const QUEUED_CALL_BYTES: u64 = 1536;

fn submit_with_id(client: &mut Client, id: CommandId, command: Command) -> Response {
    client.run_operation(SessionOperation::Submit { id, trace: TraceId(0), command })
}

#[test]
fn local_call_takes_one_commit_of_three_writes_and_no_read() {
    let mut client = Client::new(1);
    let counter = client.spawn_service(1).root;
    client.call_method::<u64>(counter, "add", 1);
    client.run_until_idle();
    client.traffic = Traffic::default();
    client.get_shard(1).state.read_count.set(0);

    let request_id = client.submit_command(create_call(counter, "add", 2));
    client.run_until_idle();
    assert_eq!(client.responses[&request_id], [Response::Settled(Ok(to_value(3)))]);
    assert_eq!((client.traffic.commit_count, client.traffic.write_count), (1, 3));
    // A debug assertion of the overlay checks that the result's key is absent.
    assert_eq!(client.get_shard(1).state.read_count.get(), u64::from(cfg!(debug_assertions)));
}

#[test]
fn resend_after_a_crash_gets_the_stored_result() {
    let mut client = Client::new(1);
    let counter = client.spawn_service(1).root;
    for (id, total) in
        [(CommandId::Key("key".into()), 5), (CommandId::Sequence(client.next_sequence), 10)]
    {
        for _ in 0..2 {
            let response = submit_with_id(&mut client, id.clone(), create_call(counter, "add", 5));
            assert_eq!(response, Response::Settled(Ok(to_value(total))));
            client.restart_leader(1);
        }
        let response = submit_with_id(&mut client, id, create_call(counter, "add", 6));
        assert!(
            matches!(response, Response::Refused(RequestError::Conflict { .. })),
            "{response:?}"
        );
    }
}

#[test]
fn only_the_next_sequence_number_is_admitted() {
    let mut client = Client::new(1);
    let (counter, expected) = (client.spawn_service(1).root, client.next_sequence);
    let response = submit_with_id(
        &mut client,
        CommandId::Sequence(expected + 1),
        create_call(counter, "add", 1),
    );
    assert_eq!(response, Response::Refused(RequestError::OutOfSequence { expected }));

    assert_eq!(client.call_method::<u64>(counter, "add", 1), 1);
    client.discard_all_results();
    let response =
        submit_with_id(&mut client, CommandId::Sequence(expected), create_call(counter, "add", 1));
    assert_eq!(response, Response::Refused(RequestError::NoStoredResult));
}

#[test]
fn forged_name_is_refused_and_consumes_its_sequence_number() {
    let mut client = Client::new(1);
    let counter = client.spawn_service(1).root;
    let forged = Slot(LocalName { kind: NameKind::Object, epoch: 1, counter: 999 });
    let message = "name=object:1.999 is not in the caller's reference table".into();
    assert_eq!(
        client.run_command(create_call(forged, "add", 1)),
        Response::Refused(RequestError::Invalid { message })
    );
    assert_eq!(client.call_method::<u64>(counter, "add", 1), 1);
}

#[test]
fn other_tokens_get_neither_the_session_nor_the_spawner() {
    let mut client = Client::new(1);
    let cases = [
        (
            Principal { token: TokenId(2), client: ClientId(2), ..OPERATOR },
            SessionOperation::KeepAlive,
        ),
        (
            Principal { is_operator: false, ..OPERATOR },
            SessionOperation::Import(Capability::Spawner),
        ),
    ];
    for (principal, operation) in cases {
        let request = ShardRequest::Session {
            session: client.session,
            options: Default::default(),
            operation,
        };
        let request_id = client.send_request(1, principal, request);
        let response = client.wait_for_response(request_id);
        assert!(
            matches!(response, Response::Refused(RequestError::PermissionDenied { .. })),
            "{response:?}"
        );
    }
}

#[test]
fn idle_session_expires_and_releases_what_it_held() {
    let mut client = Client::new(2);
    let hub = client.spawn_service(2).root;
    client.run_until_idle();
    let initial_row_count = client.audit_state().row_count;
    client.call_method::<Vec<Slot>>(hub, "create", ("durable", 50, ()));

    for _ in 0..3 {
        client.advance_time(Duration::from_secs(3000));
        client.run_until_idle();
        assert!(matches!(
            client.run_operation(SessionOperation::KeepAlive),
            Response::SessionOpened { .. }
        ));
    }
    client.advance_time(Duration::from_secs(3601));
    client.run_until_idle();
    let error = RequestError::UnknownSession { session: client.session };
    assert_eq!(client.run_operation(SessionOperation::KeepAlive), Response::Refused(error));
    assert!(client.audit_state().row_count < initial_row_count);
}

#[test]
fn new_leader_restarts_the_idle_timeout_of_a_session() {
    let mut client = Client::new(1);
    for _ in 0..2 {
        client.advance_time(Duration::from_secs(3000));
        client.run_until_idle();
        let response = client.run_operation(SessionOperation::KeepAlive);
        assert!(matches!(response, Response::SessionOpened { .. }), "response={response:?}");
        // This write stores the service time, so the next idle check is due 600 s after the restart.
        client.spawn_service(1);
        client.restart_leader(1);
    }
}

#[test]
fn released_name_of_a_keyed_result_lasts_until_the_result_expires() {
    let mut client = Client::new(1);
    let hub = client.spawn_service(1).root;
    let command = create_call(hub, "create", ("durable", 1, ()));
    let Response::Settled(Ok(objects)) =
        submit_with_id(&mut client, CommandId::Key("key".into()), command)
    else {
        panic!("the call failed");
    };
    client.run_command(Command::Release { names: objects.slots.clone() });
    assert_eq!(client.call_method::<u64>(Slot(objects.slots[0]), "add", 1), 1);

    for expected_object_count in [2, 1] {
        client.advance_time(Duration::from_secs(3000));
        client.run_until_idle();
        assert_eq!(client.inspect_owner(hub).tables.durable_object_count, expected_object_count);
        client.audit_state();
    }
}

#[test]
fn full_queue_refuses_its_callers_but_not_others_or_its_admin() {
    let mut client = Client::with_config(
        1,
        KernelConfig { queue_budget_bytes: 10 * QUEUED_CALL_BYTES, ..Default::default() },
    );
    let (suspended, bystander) = (client.spawn_service(1), client.spawn_service(1).root);
    client.call_method::<()>(suspended.admin, SUSPEND, ());
    for _ in 0..10 {
        client.submit_command(create_call(suspended.root, "add", 1));
    }
    let response = client.run_command(create_call(suspended.root, "add", 1));
    assert!(matches!(response, Response::Refused(RequestError::Overloaded { .. })), "{response:?}");
    client.next_sequence -= 1;

    assert_eq!(client.call_method::<u64>(bystander, "add", 1), 1);
    client.call_method::<()>(suspended.admin, RESUME, ());
    assert_eq!(client.call_method::<u64>(suspended.root, "add", 0), 10);
}

#[test]
fn full_queue_of_an_unsettled_promise_fails_the_call_and_blocks_no_later_command() {
    let config = KernelConfig { max_promise_queue_length: 3, ..Default::default() };
    let mut client = Client::with_config(1, config);
    let service = client.spawn_service(1);
    client.call_method::<()>(service.admin, SUSPEND, ());
    let request_id = client.submit_command(Command::Call {
        target: service.root.0,
        method: "identify".into(),
        arguments: to_value(()),
        names_promise: true,
    });
    client.run_until_idle();
    let [Response::Accepted { promise: Some(promise), .. }] = client.responses[&request_id][..]
    else {
        panic!("the call was not accepted");
    };
    let call = create_call(Slot(promise), "add", 1);
    for _ in 0..3 {
        client.submit_command(call.clone());
    }

    let id = CommandId::Sequence(client.next_sequence);
    let message = "promise_queue_length=4 exceeds limit=3".to_owned();
    let expected = Response::Refused(RequestError::Invalid { message });
    assert_eq!(client.run_command(call.clone()), expected);

    client.call_method::<()>(service.admin, RESUME, ());
    client.run_until_idle();
    client.restart_leader(1);
    assert_eq!(submit_with_id(&mut client, id, call), expected);
    assert_eq!(client.call_method::<u64>(service.root, "add", 0), 3);
}

#[test]
fn jump_of_the_wall_clock_does_not_expire_an_idempotency_key() {
    for has_new_leader in [false, true] {
        let mut client = Client::new(1);
        let (id, command) =
            (CommandId::Key("key".into()), create_call(client.spawn_service(1).root, "add", 1));
        let first_response = submit_with_id(&mut client, id.clone(), command.clone());
        client.now.unix_us += 7_200_000_000;
        if has_new_leader {
            client.restart_leader(1);
        }
        client.advance_time(Duration::from_secs(60));
        client.run_until_idle();
        assert_eq!(submit_with_id(&mut client, id, command), first_response);
    }
}

#[test]
fn shed_call_delays_no_later_command_and_is_never_delivered() {
    let config = KernelConfig { queue_budget_bytes: QUEUED_CALL_BYTES, ..Default::default() };
    let mut client = Client::with_config(1, config);
    let request = ShardRequest::OpenSession {
        key: "shed".into(),
        idle_timeout_s: 3600,
        sheds_load: true,
        process: Default::default(),
        options: Default::default(),
    };
    let Response::SessionOpened { session, .. } = client.run_request(1, request) else {
        panic!("the session did not open");
    };
    client.session = session;
    let service = client.spawn_service(1);
    client.call_method::<()>(service.admin, SUSPEND, ());
    client.submit_command(create_call(service.root, "add", 1));

    let (id, call) =
        (CommandId::Sequence(client.next_sequence), create_call(service.root, "add", 2));
    let refusal = client.run_command(call.clone());
    assert!(matches!(refusal, Response::Refused(RequestError::LoadShed { .. })), "{refusal:?}");
    let response = submit_with_id(&mut client, CommandId::Key("key".into()), call.clone());
    assert!(matches!(response, Response::Refused(RequestError::Overloaded { .. })), "{response:?}");

    client.call_method::<()>(service.admin, RESUME, ());
    client.restart_leader(1);
    assert_eq!(submit_with_id(&mut client, id, call), refusal);
    assert_eq!(client.call_method::<u64>(service.root, "add", 0), 1);
}

#[test]
fn idempotency_key_expires_although_leaders_change_often() {
    let mut client = Client::new(1);
    let root = client.spawn_service(1).root;
    let id = CommandId::Key("key".into());
    submit_with_id(&mut client, id.clone(), create_call(root, "add", 1));
    for elapsed_minutes in [25, 50, 75, 100] {
        client.restart_leader(1);
        client.advance_time(Duration::from_secs(25 * 60));
        client.run_until_idle();
        let response = client.run_operation(SessionOperation::Fetch(id.clone()));
        assert_eq!(matches!(response, Response::Settled(_)), elapsed_minutes < 60);
    }
}

#[test]
fn every_request_that_waits_for_one_key_is_answered_after_the_idle_timeout() {
    let mut client = Client::new(1);
    let Spawned { root, admin } = client.spawn_service(1);
    let component = client.inspect_owner(root).summary.component;
    client.call_method::<()>(admin, SUSPEND, ());
    let request = ShardRequest::OpenSession {
        key: "short".into(),
        idle_timeout_s: 2,
        sheds_load: false,
        process: Default::default(),
        options: Default::default(),
    };
    let Response::SessionOpened { session, .. } = client.run_request(1, request) else { panic!() };
    let first_session = std::mem::replace(&mut client.session, session);
    let Response::Imported(root) =
        client.run_operation(SessionOperation::Import(Capability::Root(component)))
    else {
        panic!()
    };

    let (id, command) = (CommandId::Key("key".into()), create_call(Slot(root), "add", 1));
    let submission = SessionOperation::Submit { id: id.clone(), trace: TraceId(0), command };
    let operations = [submission.clone(), submission, SessionOperation::Fetch(id)];
    let request_ids = operations.map(|operation| client.send_operation(operation));
    client.run_for(Duration::from_secs(5));
    client.session = first_session;
    client.call_method::<()>(admin, RESUME, ());
    for request_id in request_ids {
        assert_eq!(client.wait_for_response(request_id), Response::Settled(Ok(to_value(1))));
    }
}

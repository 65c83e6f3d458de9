//! Idempotency keys hold for their whole retention, whatever happens to their session.

use std::time::Duration;

use super::*;

/// Opens the session as a new process would, and makes the same keyed call each time.
fn repeat_keyed_call(
    client: &mut Client,
    principal: Principal,
    component: ComponentId,
) -> (Process, u64) {
    let mut process = Process::open(client, 1, principal, "payments", 0);
    let call = create_call(process.import_root(client, component), "add", 1);
    let request_id = process.send_command(client, Some("invoice"), call);
    (process, request_id)
}

#[track_caller]
fn expect_total(
    client: &mut Client,
    principal: Principal,
    component: ComponentId,
    total: u64,
) -> Process {
    let (process, request_id) = repeat_keyed_call(client, principal, component);
    assert_eq!(client.wait_for_response(request_id), create_total(total));
    process
}

#[track_caller]
fn assert_ended(client: &mut Client, process: Process) {
    let error = RequestError::UnknownSession { session: process.session };
    assert_eq!(
        process.run_operation(client, SessionOperation::KeepAlive),
        Response::Refused(error)
    );
}

#[test]
fn key_of_a_call_that_outlasts_the_idle_timeout_is_kept_from_its_outcome() {
    for (pending_s, has_new_leader) in [(8, true), (1000, false), (1000, true)] {
        let mut client = Client::new(1);
        let ((service, component), principal) =
            (spawn_component(&mut client, 1), create_principal(2, "a"));
        client.call_method::<()>(service.admin, SUSPEND, ());
        repeat_keyed_call(&mut client, principal, component);
        client.run_until_idle();
        if has_new_leader {
            client.restart_leader(1);
        }
        client.run_for(Duration::from_secs(pending_s));
        client.call_method::<()>(service.admin, RESUME, ());
        client.run_for(Duration::from_secs(9));
        expect_total(&mut client, principal, component, 1);

        client.run_for(Duration::from_secs(11));
        assert_eq!(list_sessions(&mut client), []);
    }
}

#[test]
fn pending_watch_and_single_use_keys_do_not_keep_an_idle_session() {
    let mut client = Client::new(1);
    let (_, component) = spawn_component(&mut client, 1);
    let mut process = Process::open(&mut client, 1, create_principal(2, "a"), "key", 0);
    let root = process.import_root(&mut client, component);
    process.send_command(&mut client, Some("monitor"), Command::Monitor { object: root.0 });
    for index in 0..200 {
        let key = format!("{SINGLE_USE_KEY_PREFIX}{index}");
        process.send_command(&mut client, Some(&key), create_call(root, "subscribe", ()));
    }
    client.run_for(Duration::from_secs(611));
    assert_eq!(list_sessions(&mut client), []);
    client.audit_state();
}

#[test]
fn key_holds_after_each_forced_recovery_under_a_new_session_id() {
    let mut client = Client::new(1);
    let ((_, component), principal) = (spawn_component(&mut client, 1), create_principal(2, "a"));
    let mut process = expect_total(&mut client, principal, component, 1);
    for _ in 0..2 {
        let state = client.copy_state(1);
        client.force_recovery(1, state);
        client.run_until_idle();
        assert_ended(&mut client, process);
        let previous =
            std::mem::replace(&mut process, expect_total(&mut client, principal, component, 1));
        assert_ended(&mut client, previous);
        client.audit_state();
    }
    client.run_for(Duration::from_secs(21));
    assert_eq!(list_sessions(&mut client), []);
}

#[test]
fn key_outlasts_its_token_for_tokens_with_the_same_label() {
    for is_revoked_first in [false, true] {
        let mut client = Client::new(1);
        let (_, component) = spawn_component(&mut client, 1);
        let first = expect_total(&mut client, create_principal(2, "a"), component, 1);
        if is_revoked_first {
            revoke_tokens(&mut client, &[2]);
            assert_ended(&mut client, Process { principal: create_principal(3, "a"), ..first });
        }
        let second = expect_total(&mut client, create_principal(3, "a"), component, 1);
        revoke_tokens(&mut client, &[2]);
        let response = second.run_operation(&mut client, SessionOperation::KeepAlive);
        assert!(matches!(response, Response::SessionOpened { .. }), "{response:?}");
        expect_total(&mut client, create_principal(4, "b"), component, 2);
    }
}

#[test]
fn operator_ends_a_session_and_discards_its_keys_only_on_request() {
    let mut client = Client::new(1);
    let ((_, component), principal) = (spawn_component(&mut client, 1), create_principal(2, "a"));
    let mut process = expect_total(&mut client, principal, component, 1);
    for (discards_keys, total) in [(false, 1), (true, 2)] {
        let operation = SessionOperation::ForceClose { discards_keys };
        let response = process.run_operation(&mut client, operation.clone());
        assert!(matches!(response, Response::Refused(RequestError::PermissionDenied { .. })));
        assert_eq!(client.run_request(1, process.create_request(operation)), Response::Done);
        assert_ended(&mut client, process);
        process = expect_total(&mut client, principal, component, total);
    }
    client.audit_state();
}

#[test]
fn idle_session_that_a_key_keeps_still_recognizes_a_single_use_key() {
    let mut client = Client::new(1);
    let (service, component) = spawn_component(&mut client, 1);
    client.call_method::<()>(service.admin, SUSPEND, ());
    let mut process = Process::open(&mut client, 1, create_principal(2, "a"), "key", 0);
    let call = create_call(process.import_root(&mut client, component), "add", 1);
    // The last key is on a later page than the others.
    let keys = Vec::from_iter(
        (0..200).map(|index| format!("{SINGLE_USE_KEY_PREFIX}{index}")).chain(["invoice".into()]),
    );
    let send_calls = |client: &mut Client, process: &mut Process| {
        keys.iter().for_each(|key| _ = process.send_command(client, Some(key), call.clone()));
        client.run_for(Duration::from_secs(1));
    };
    send_calls(&mut client, &mut process);
    client.restart_leader(1);
    client.run_for(Duration::from_secs(30));
    send_calls(&mut client, &mut process);
    client.call_method::<()>(service.admin, RESUME, ());
    client.run_until_idle();
    assert_eq!(client.call_method::<u64>(service.root, "add", 0), 201);
}

//! Idempotency keys hold for their whole retention, whatever happens to their session.

use std::time::Duration;

use vatwork_abi::Value;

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
        if discards_keys {
            assert_eq!(list_sessions(&mut client), []);
            // The target still refuses the key until its retention has passed.
            let (_, request_id) = repeat_keyed_call(&mut client, principal, component);
            let response = client.wait_for_response(request_id);
            assert!(matches!(response, Response::Refused(RequestError::Conflict { .. })));
            client.run_for(Duration::from_secs(11));
        }
        process = expect_total(&mut client, principal, component, total);
    }
    client.audit_state();
}

#[test]
fn delayed_open_does_not_continue_a_session_that_an_operator_has_closed() {
    let mut client = Client::new(1);
    let ((_, component), principal) = (spawn_component(&mut client, 1), create_principal(2, "a"));
    Process::open(&mut client, 1, principal, "key", 7);
    let mut process = Process::open(&mut client, 1, principal, "key", 8);
    let call = create_call(process.import_root(&mut client, component), "add", 1);
    assert_eq!(process.run_command(&mut client, Some("payment"), call.clone()), create_total(1));
    let close = process.create_request(SessionOperation::ForceClose { discards_keys: false });
    assert_eq!(client.run_request(1, close), Response::Done);
    for process_id in [7, 8] {
        let request_id =
            client.send_request(1, principal, create_open_request("key", 10, process_id));
        let response = client.wait_for_response(request_id);
        assert!(
            matches!(response, Response::Refused(RequestError::Conflict { .. })),
            "{response:?}"
        );
    }
    assert!(list_sessions(&mut client)[0].has_ended);
    let mut successor = Process::open(&mut client, 1, principal, "key", 9);
    assert_eq!(successor.run_command(&mut client, Some("payment"), call), create_total(1));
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

#[test]
fn closed_session_keeps_its_keys_and_nothing_else() {
    let mut client = Client::new(1);
    let ((_, component), principal) = (spawn_component(&mut client, 1), create_principal(2, "a"));
    for is_reopened_at_once in [false, true] {
        let mut process = expect_total(&mut client, principal, component, 1);
        let root = process.import_root(&mut client, component);
        for _ in 0..3 {
            let call = create_call(root, "create", ("durable", 500, ()));
            let response = process.run_command(&mut client, None, call);
            assert!(matches!(response, Response::Settled(Ok(_))), "{response:?}");
        }
        assert_eq!(process.run_operation(&mut client, SessionOperation::Close), Response::Done);
        if is_reopened_at_once {
            let request_id =
                client.send_request(1, principal, create_open_request("payments", 10, 0));
            let response = client.wait_for_response(request_id);
            assert!(
                matches!(response, Response::Refused(RequestError::Overloaded { .. })),
                "{response:?}"
            );
            client.restart_leader(1);
        }
        assert_ended(&mut client, process);
        client.run_for(Duration::from_secs(1));
        let summary = &list_sessions(&mut client)[0];
        assert_eq!((summary.result_count, summary.reference_count), (1, 0));
        client.audit_state();
    }
    expect_total(&mut client, principal, component, 1);
    client.run_for(Duration::from_secs(21));
    assert_eq!(list_sessions(&mut client), []);
    client.audit_state();
}

#[test]
fn closed_session_that_nobody_can_open_again_keeps_only_the_outcomes_of_repeatable_keys() {
    for (key, is_kept) in
        [("invoice".to_owned(), true), (format!("{SINGLE_USE_KEY_PREFIX}1"), false)]
    {
        let mut client = Client::new(1);
        let (_, component) = spawn_component(&mut client, 1);
        let session_key = format!("{SINGLE_USE_KEY_PREFIX}random");
        let mut process = Process::open(&mut client, 1, create_principal(2, "a"), &session_key, 0);
        let call = create_call(process.import_root(&mut client, component), "add", 1);
        process.run_command(&mut client, Some(&key), call);
        process.run_operation(&mut client, SessionOperation::Close);
        assert_eq!(list_sessions(&mut client).len(), usize::from(is_kept));
        process.options.reads_ended_keys = true;
        let response =
            process.run_operation(&mut client, SessionOperation::Fetch(CommandId::Key(key)));
        assert_eq!(response == create_total(1), is_kept, "response={response:?}");
        client.run_for(Duration::from_secs(21));
        assert_eq!(list_sessions(&mut client), []);
        client.audit_state();
    }
}

/// A new leader continues from the stored service time, which is behind in an idle shard.
#[test]
fn resend_with_a_key_deadline_never_runs_again() {
    for (idle_s, restart_interval) in [(0, 1000), (8, 1000), (8, 7), (0, 1)] {
        let mut client = Client::new(1);
        let (service, component) = spawn_component(&mut client, 1);
        let mut process = Process::open(&mut client, 1, create_principal(2, "a"), "key", 0);
        let call = create_call(process.import_root(&mut client, component), "add", 1);
        client.run_for(Duration::from_secs(idle_s));
        let response = process.run_operation(&mut client, SessionOperation::KeepAlive);
        let Response::SessionOpened { key_deadline, idle_timeout_s: 10, .. } = response else {
            panic!("response={response:?}");
        };
        process.options.key_deadline = key_deadline;
        let mut responses = Vec::new();
        for index in 0..100 {
            if index % restart_interval == 0 {
                client.restart_leader(1);
            }
            responses.push(process.run_command(&mut client, Some("invoice"), call.clone()));
            client.run_for(Duration::from_millis(300));
            client.call_method::<u64>(service.root, "add", 0);
        }
        responses.dedup();
        assert_eq!(responses, [create_total(1), Response::Refused(RequestError::NoStoredResult)]);
        assert_eq!(client.call_method::<u64>(service.root, "add", 0), 1);
    }
}

#[test]
fn expired_key_runs_again_only_with_a_deadline_from_after_its_expiry() {
    let mut client = Client::new(1);
    let (_, component) = spawn_component(&mut client, 1);
    let mut process = Process::open(&mut client, 1, create_principal(2, "a"), "key", 0);
    let call = create_call(process.import_root(&mut client, component), "add", 1);
    let renew_deadline = |client: &mut Client, process: &mut Process| {
        let response = process.run_operation(client, SessionOperation::KeepAlive);
        let Response::SessionOpened { key_deadline, .. } = response else {
            panic!("response={response:?}");
        };
        process.options.key_deadline = key_deadline;
    };
    for total in 1..=3 {
        client.run_for(Duration::from_secs(2));
        renew_deadline(&mut client, &mut process);
        assert_eq!(
            process.run_command(&mut client, Some("invoice"), call.clone()),
            create_total(total)
        );
        client.run_for(Duration::from_secs(9));
        renew_deadline(&mut client, &mut process);
        for _ in 0..2 * total {
            client.run_for(Duration::from_secs(2));
            client.restart_leader(1);
            let response = process.run_command(&mut client, Some("invoice"), call.clone());
            assert_eq!(response, Response::Refused(RequestError::NoStoredResult));
        }
    }
    process.options.key_deadline = 0;
    for index in 0..300 {
        process.run_command(&mut client, Some(&format!("invoice-{index}")), call.clone());
    }
    client.run_for(Duration::from_secs(12));
    assert_eq!(list_sessions(&mut client), []);
    assert_no_row_contains(&mut client, "invoice");
}

#[test]
fn age_of_a_request_refuses_only_a_key_that_may_have_expired_since() {
    let mut client = Client::new(1);
    let (_, component) = spawn_component(&mut client, 1);
    let mut process = Process::open(&mut client, 1, create_principal(2, "a"), "key", 0);
    let call = create_call(process.import_root(&mut client, component), "add", 1);
    let renew_deadline = |client: &mut Client, process: &mut Process, duration_s: u64| {
        for _ in 0..duration_s / 5 {
            client.run_for(Duration::from_secs(5));
            let response = process.run_operation(client, SessionOperation::KeepAlive);
            let Response::SessionOpened { key_deadline, .. } = response else {
                panic!("response={response:?}");
            };
            process.options.key_deadline = key_deadline;
        }
    };
    let repeat_call = |client: &mut Client, mut process: Process, key, age_s: u64| {
        process.options.request_age_us = age_s * 1_000_000;
        process.run_command(client, Some(key), call.clone())
    };
    let refusal = Response::Refused(RequestError::NoStoredResult);
    assert_eq!(repeat_call(&mut client, process, "invoice", 0), create_total(1));
    renew_deadline(&mut client, &mut process, 40);
    assert_eq!(repeat_call(&mut client, process, "invoice", 35), refusal);
    assert_eq!(repeat_call(&mut client, process, "new", 35), create_total(2));
    assert_eq!(repeat_call(&mut client, process, "invoice", 25), create_total(3));

    renew_deadline(&mut client, &mut process, 3700);
    assert_eq!(repeat_call(&mut client, process, "invoice", 3700), refusal);
}

#[test]
fn fetch_with_a_fingerprint_gets_no_result_of_a_later_use_of_its_key() {
    let mut client = Client::new(1);
    let (service, component) = spawn_component(&mut client, 1);
    let mut process = Process::open(&mut client, 1, create_principal(2, "a"), "key", 0);
    let root = process.import_root(&mut client, component);
    client.call_method::<()>(service.admin, SUSPEND, ());
    let request_id =
        process.send_command(&mut client, Some("invoice"), create_call(root, "add", 1));
    client.run_until(|cluster| cluster.responses.contains_key(&request_id));
    let Response::Accepted { fingerprint, .. } = client.responses[&request_id][0] else {
        panic!("the call was not accepted");
    };
    client.call_method::<()>(service.admin, RESUME, ());
    process.options.fingerprint = fingerprint;
    let fetch = SessionOperation::Fetch(CommandId::Key("invoice".into()));
    assert_eq!(process.run_operation(&mut client, fetch.clone()), create_total(1));
    for _ in 0..3 {
        client.run_for(Duration::from_secs(5));
        process.run_operation(&mut client, SessionOperation::KeepAlive);
    }
    let call = create_call(root, "add", 2);
    assert_eq!(process.run_command(&mut client, Some("invoice"), call), create_total(3));
    let response = process.run_operation(&mut client, fetch);
    assert_eq!(response, Response::Refused(RequestError::NoStoredResult));
}

#[test]
fn expiry_is_remembered_for_a_later_raise_of_the_retention_until_the_session_closes() {
    let mut client = Client::new(1);
    let ((_, component), principal) = (spawn_component(&mut client, 1), create_principal(2, "a"));
    let mut process = Process::open(&mut client, 1, principal, "key", 0);
    let call = create_call(process.import_root(&mut client, component), "add", 1);
    assert_eq!(process.run_command(&mut client, Some("invoice"), call.clone()), create_total(1));
    for _ in 0..6 {
        client.run_for(Duration::from_secs(5));
        process.run_operation(&mut client, SessionOperation::KeepAlive);
    }
    let request_id = client.send_request(1, principal, create_open_request("key", 600, 0));
    let Response::SessionOpened { key_deadline, .. } = client.wait_for_response(request_id) else {
        panic!("the open was refused");
    };
    // A node that has held the repeat for 29 s subtracts that time.
    process.options.key_deadline = key_deadline - 29_000_000;
    let response = process.run_command(&mut client, Some("invoice"), call);
    assert_eq!(response, Response::Refused(RequestError::NoStoredResult));

    process.run_operation(&mut client, SessionOperation::Close);
    client.run_until_idle();
    assert_no_row_contains(&mut client, "invoice");
}

#[track_caller]
fn assert_no_row_contains(client: &mut Client, text: &str) {
    let rows = client.get_shard(1).state.rows.borrow().clone();
    let mut encodings = rows.keys().chain(rows.values());
    assert!(!encodings.any(|bytes| String::from_utf8_lossy(bytes).contains(text)));
}

#[test]
fn reference_from_a_repeated_key_outlasts_the_key() {
    let mut client = Client::new(1);
    let (_, component) = spawn_component(&mut client, 1);
    let mut process = Process::open(&mut client, 1, create_principal(2, "a"), "key", 0);
    let root = process.import_root(&mut client, component);
    let call = create_call(root, "create", ("durable", 1, ()));
    let response = process.run_command(&mut client, Some("open"), call.clone());
    let Response::Settled(Ok(Value { slots: names, .. })) = response.clone() else {
        panic!("response={response:?}");
    };
    process.run_command(&mut client, None, Command::Release { names: names.clone() });
    client.run_for(Duration::from_secs(8));
    assert_eq!(process.run_command(&mut client, Some("open"), call), response);
    client.run_for(Duration::from_secs(8));
    let call = create_call(Slot(names[0]), "add", 1);
    assert_eq!(process.run_command(&mut client, None, call), create_total(1));
    client.audit_state();
}

#[test]
fn invalid_keyed_command_is_refused_again_only_for_its_own_resends() {
    let mut client = Client::new(1);
    let (_, component) = spawn_component(&mut client, 1);
    let mut process = Process::open(&mut client, 1, create_principal(2, "a"), "key", 0);
    let root = process.import_root(&mut client, component);
    process.run_command(&mut client, None, Command::Release { names: vec![root.0] });
    let create_submission = |trace| SessionOperation::Submit {
        id: CommandId::Key("invoice".into()),
        trace: TraceId(trace),
        command: create_call(root, "add", 1),
    };
    for _ in 0..2 {
        assert_invalid(process.run_operation(&mut client, create_submission(1)), "reference table");
        process.import_root(&mut client, component);
    }
    for trace in [2, 3] {
        assert_eq!(process.run_operation(&mut client, create_submission(trace)), create_total(1));
    }
    client.audit_state();
}

#[test]
fn every_waiter_for_a_key_gets_the_outcome_or_is_told_to_repeat() {
    let mut client = Client::new(1);
    let ((service, component), principal) =
        (spawn_component(&mut client, 1), create_principal(2, "a"));
    client.call_method::<()>(service.admin, SUSPEND, ());
    let request_ids =
        Vec::from_iter((0..300).map(|_| repeat_keyed_call(&mut client, principal, component).1));
    client.call_method::<()>(service.admin, RESUME, ());
    for (index, request_id) in request_ids.into_iter().enumerate() {
        match client.wait_for_response(request_id) {
            Response::Refused(RequestError::Overloaded { .. }) => assert!(index < 44),
            response => assert_eq!(response, create_total(1)),
        }
    }
}

#[test]
fn late_discard_spares_the_keys_of_a_session_that_was_opened_again() {
    let mut client = Client::new(1);
    let ((_, component), principal) = (spawn_component(&mut client, 1), create_principal(2, "a"));
    let first = expect_total(&mut client, principal, component, 1);
    revoke_tokens(&mut client, &[2]);
    expect_total(&mut client, create_principal(3, "a"), component, 1);
    let discard = first.create_request(SessionOperation::ForceClose { discards_keys: true });
    let error = RequestError::UnknownSession { session: first.session };
    assert_eq!(client.run_request(1, discard), Response::Refused(error));
    expect_total(&mut client, create_principal(3, "a"), component, 1);
}

#[test]
fn closed_session_takes_a_longer_retention_from_its_next_opener() {
    let mut client = Client::new(1);
    let ((_, component), principal) = (spawn_component(&mut client, 1), create_principal(2, "a"));
    for (requested_s, expected_s) in [(5, 10), (1000, 1000)] {
        let process = expect_total(&mut client, principal, component, 1);
        process.run_operation(&mut client, SessionOperation::Close);
        let request = create_open_request("payments", requested_s, 0);
        let request_id = client.send_request(1, principal, request);
        client.wait_for_response(request_id);
        assert_eq!(list_sessions(&mut client)[0].idle_timeout_s, expected_s);
    }
}

#[test]
fn key_holds_after_a_replacement_that_is_interrupted_after_any_step() {
    for (step_count, is_pending) in (1..=3).flat_map(|count| [(count, false), (count, true)]) {
        let mut client = Client::new(3);
        let ((service, component), principal) =
            (spawn_component(&mut client, 2), create_principal(2, "a"));
        let repeat_call = |client: &mut Client| {
            let mut process = Process::open(client, 3, principal, "payments", 0);
            let call = create_call(process.import_root(client, component), "add", 1);
            process.send_command(client, Some("invoice"), call)
        };
        if is_pending {
            client.call_method::<()>(service.admin, SUSPEND, ());
        }
        repeat_call(&mut client);
        client.run_until_idle();
        let stale_state = client.copy_state(3);
        client.spawn_service(3);
        client.force_recovery(3, stale_state);
        client.run_until(|cluster| !cluster.list_lost_shards().is_empty());

        let lost_shards = client.list_lost_shards();
        let (_, mut steps) = client.plan_steps_for_shards(&lost_shards).remove(0);
        assert_eq!(steps.len(), 4);
        steps.truncate(step_count);
        client.run_replacement_steps(3, steps);
        client.advance_time(Duration::from_millis(1));
        let (_, steps) = client.plan_steps_for_shards(&lost_shards).remove(0);
        client.load_replacement(3, steps);
        if is_pending {
            client.call_method::<()>(service.admin, RESUME, ());
        }
        client.run_until_idle();
        client.audit_state();

        let request_id = repeat_call(&mut client);
        match client.wait_for_response(request_id) {
            Response::Settled(Err(rejection)) if is_pending => {
                assert_eq!(rejection.reason, vatwork_abi::Reason::ResolverDropped)
            }
            response => assert_eq!((is_pending, response), (false, create_total(1))),
        }
        assert_eq!(client.call_method::<u64>(service.root, "add", 0), 1);
        client.run_for(Duration::from_secs(40));
        let query = ShardRequest::Inspect(Query::Sessions { after: None, limit: 1 });
        let expected = Response::Report(Report::Sessions(Vec::new()).into());
        assert_eq!(client.run_request(3, query), expected);
        client.audit_state();
    }
}

#[test]
fn open_without_a_process_continues_a_closed_session_only_if_it_was_made_after_the_close() {
    let mut client = Client::new(1);
    let ((_, component), principal) = (spawn_component(&mut client, 1), create_principal(2, "a"));
    let earlier_time_us = client.now.unix_us;
    let process = expect_total(&mut client, principal, component, 1);
    let close = process.create_request(SessionOperation::ForceClose { discards_keys: false });
    client.run_request(1, close);
    for submission_time_us in [earlier_time_us, client.now.unix_us] {
        let mut request = create_open_request("payments", 10, 0);
        let ShardRequest::OpenSession { options, .. } = &mut request else { unreachable!() };
        options.submission_time_us = submission_time_us;
        let request_id = client.send_request(1, principal, request);
        let is_open =
            matches!(client.wait_for_response(request_id), Response::SessionOpened { .. });
        assert_eq!(is_open, submission_time_us != earlier_time_us);
    }
}

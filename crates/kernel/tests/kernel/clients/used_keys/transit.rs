//! Keyed messages that are acknowledged before they reach their target.

use super::*;

/// Has `process` call `echo` on the suspended component of `root`, and returns that call's promise.
fn create_unsettled_promise(client: &mut Client, process: &mut Process, root: Slot) -> Slot {
    let (method, arguments) = ("echo".into(), to_value(root));
    let call = Command::Call { target: root.0, method, arguments, names_promise: true };
    let request_id = process.send_command(client, None, call);
    client.run_for(Duration::from_millis(50));
    match client.responses[&request_id][0] {
        Response::Accepted { promise: Some(promise), .. } => Slot(promise),
        ref response => panic!("response={response:?}"),
    }
}

/// Unlike [`advance_hours`], it works while a link is broken. The operator's session stays open.
fn advance_minutes(client: &mut Client, minute_count: u64) {
    for _ in 0..minute_count {
        client.advance_time(Duration::from_secs(60));
        client.run_operation(SessionOperation::KeepAlive);
        client.run_for(Duration::from_millis(4));
    }
}

#[test]
fn old_submission_to_another_shard_is_refused_before_its_acknowledgement() {
    let mut client = Client::new(2);
    let (_, component) = spawn_component(&mut client, 2);
    assert_eq!(add_with_key(&mut client, 1, &format_unnamed_key(1), component), create_total(1));
    advance_hours(&mut client, 26);
    let (mut process, root) = open_with_root(&mut client, 1, "desk", component);
    process.options.submission_time_us = client.now.unix_us - 3 * HOUR.as_micros() as u64;
    let request_id = process.send_command(&mut client, Some("new"), create_call(root, "add", 1));
    client.run_until_idle();
    assert_eq!(client.responses[&request_id], [Response::Refused(RequestError::NoStoredResult)]);
}

/// Both calls are acknowledged in the first key's last hour, and arrive four hours after its expiry.
#[test]
fn new_key_runs_and_repeat_does_not_however_long_they_are_in_transit() {
    for (shard, awaits_promise) in [(2, true), (3, true), (3, false)] {
        let mut client = Client::new(3);
        let (service, component) = spawn_component(&mut client, 2);
        let (mut first, root) = open_with_root(&mut client, 2, &format_unnamed_key(1), component);
        for key in ["invoice", "unrelated"] {
            first.run_command(&mut client, Some(key), create_call(root, "add", 1));
        }
        advance_minutes(&mut client, 23 * 60);
        let (mut process, mut target) =
            open_long_session(&mut client, shard, &format_unnamed_key(2), component);
        if awaits_promise {
            client.call_method::<()>(service.admin, SUSPEND, ());
            target = create_unsettled_promise(&mut client, &mut process, target);
        } else {
            client.broken_links.insert((3, 2));
        }
        // The repeat is the last of several pages, and of a flow queue.
        let mut keys = Vec::from_iter((0..600).map(|index| index.to_string()));
        keys.push("invoice".into());
        let commands = Vec::from_iter(keys.iter().map(|key| match key.as_str() {
            "0" => (key, create_call(target, "echo", "x".repeat(900_000))),
            _ => (key, create_call(target, "add", 1)),
        }));
        for (key, command) in commands {
            let request_id = process.send_command(&mut client, Some(key), command);
            client.run_until(|cluster| cluster.responses.contains_key(&request_id));
            assert!(is_acknowledged(&client, request_id), "key={key}");
        }
        advance_minutes(&mut client, 3 * 60);
        [2, 3].into_iter().for_each(|shard| client.restart_leader(shard));
        advance_minutes(&mut client, 3 * 60);
        if awaits_promise {
            assert_eq!(count_rows(&mut client, 2, USED_KEYS_TAG), 1);
            client.call_method::<()>(service.admin, RESUME, ());
        }
        client.broken_links.clear();
        client.run_for(Duration::from_secs(10));
        let total = client.call_method::<u64>(service.root, "add", 0);
        assert_eq!(total, 2 + 599, "shard={shard} awaits_promise={awaits_promise}");
        advance_minutes(&mut client, 8 * 60);
        assert_eq!(count_rows(&mut client, 2, USED_KEYS_TAG), 600);
        client.audit_state();
    }
}

#[test]
fn dead_letter_of_a_repeat_cannot_be_redelivered() {
    let mut client = Client::new(1);
    let (service, component) = spawn_component(&mut client, 1);
    assert_eq!(add_with_key(&mut client, 1, &format_unnamed_key(1), component), create_total(1));
    client.call_method::<()>(service.admin, SUSPEND, ());
    let (mut process, root) = open_with_root(&mut client, 1, &format_unnamed_key(2), component);
    let promise = create_unsettled_promise(&mut client, &mut process, root);
    process.run_command(&mut client, KEY, create_send(promise, "add", 1));
    client.call_method::<()>(service.admin, RESUME, ());
    client.run_until_idle();
    let import = SessionOperation::Import(Capability::Admin("c1.0.0".parse().unwrap()));
    let Response::Imported(admin) = client.run_operation(import) else { panic!("no Admin") };
    let letter = DeadLetterArguments { sequence: 1 };
    let outcome = client.try_call(Slot(admin), REDELIVER_DEAD_LETTER, letter);
    client.run_until_idle();
    assert_eq!(client.call_method::<u64>(service.root, "add", 0), 1);
    assert!(outcome.is_err());
    client.call_method::<()>(Slot(admin), DISCARD_DEAD_LETTER, letter);
    client.audit_state();
}

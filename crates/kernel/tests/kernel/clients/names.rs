//! A name that a client can still hold never designates another object.

use std::{collections::HashSet, time::Duration};

use super::*;

#[test]
fn session_that_is_reopened_by_its_key_repeats_no_name() {
    let mut client = Client::new(1);
    let (_, component) = spawn_component(&mut client, 1);
    let mut names = HashSet::new();
    for token in 2..10 {
        let mut process = Process::open(&mut client, 1, create_principal(token, "a"), "desk", 1);
        let root = process.import_root(&mut client, component);
        for &name in &names {
            let response =
                process.run_command(&mut client, None, create_call(Slot(name), "add", 1));
            assert_invalid(response, "reference table");
        }
        assert!(names.insert(root.0), "name={} is repeated", root.0);
        match token % 4 {
            0 => revoke_tokens(&mut client, &[token]),
            1 => client.run_for(Duration::from_secs(11)),
            2 => _ = process.run_operation(&mut client, SessionOperation::Close),
            _ => {
                let operation = SessionOperation::ForceClose { discards_keys: false };
                client.run_request(1, process.create_request(operation));
            }
        }
        assert_eq!(list_sessions(&mut client), []);
    }
}

#[test]
fn name_of_one_session_is_refused_in_every_other() {
    let mut client = Client::new(3);
    let (_, component) = spawn_component(&mut client, 1);
    let sessions = [(2, "a"), (2, "b"), (3, "a"), (3, "b")].map(|(shard, key)| {
        let process = Process::open(&mut client, shard, create_principal(2, "a"), key, 1);
        (process, process.import_root(&mut client, component))
    });
    for (mut process, own_name) in sessions {
        for (other, name) in sessions {
            if other.session != process.session {
                let response = process.run_command(&mut client, None, create_call(name, "add", 1));
                assert_invalid(response, "reference table");
            }
        }
        let response = process.run_command(&mut client, None, create_call(own_name, "add", 0));
        assert_eq!(response, create_total(0));
    }
}

#[test]
fn keyed_call_gets_its_outcome_after_its_target_is_released_and_imported_again() {
    let mut client = Client::new(1);
    let (_, component) = spawn_component(&mut client, 1);
    let mut process = Process::open(&mut client, 1, create_principal(2, "a"), "desk", 1);
    for _ in 0..3 {
        let root = process.import_root(&mut client, component);
        let call = create_call(root, "add", 1);
        assert_eq!(
            process.run_command(&mut client, Some("invoice"), call.clone()),
            create_total(1)
        );
        process.run_command(&mut client, None, Command::Release { names: vec![root.0] });
        client.run_until_idle();
        assert_eq!(list_sessions(&mut client)[0].reference_count, 0);
        assert_eq!(process.run_command(&mut client, Some("invoice"), call), create_total(1));
        client.restart_leader(1);
    }
    client.audit_state();
}

#[test]
fn delayed_release_does_not_remove_a_newer_import() {
    let mut client = Client::new(1);
    let (_, component) = spawn_component(&mut client, 1);
    let mut process = Process::open(&mut client, 1, create_principal(2, "a"), "desk", 1);
    let names = vec![process.import_root(&mut client, component).0];
    let delayed_release = process.create_submission(None, Command::Release { names });
    let call = create_call(process.import_root(&mut client, component), "add", 1);
    client.restart_leader(1);
    assert_eq!(process.run_operation(&mut client, delayed_release), Response::Done);
    assert_eq!(process.run_command(&mut client, Some("invoice"), call), create_total(1));

    process.run_operation(&mut client, SessionOperation::Close);
    client.run_until_idle();
    assert_eq!(list_sessions(&mut client)[0].reference_count, 0);
    client.audit_state();
}

#[test]
fn names_in_a_sessionless_outcome_expire_with_its_key() {
    let mut client = Client::new(1);
    let (_, component) = spawn_component(&mut client, 1);
    let session_key = format_sessionless_key(component);
    let mut process = Process::open(&mut client, 1, create_principal(2, "a"), &session_key, 1);
    let root = process.import_root(&mut client, component);
    for _ in 0..2 {
        let call = create_call(root, "create", ("durable", 3, ()));
        process.run_command(&mut client, Some("order"), call);
        assert_eq!(list_sessions(&mut client)[0].reference_count, 4);
        client.audit_state();
        client.run_for(Duration::from_secs(7));
    }
    assert_eq!(list_sessions(&mut client)[0].reference_count, 1);
    client.audit_state();
}

#[test]
fn control_group_and_dead_letter_row_have_no_root() {
    let mut client = Client::new(2);
    let process = Process::open(&mut client, 1, OPERATOR, "desk", 1);
    for id in ["c1.0.0", "c2.0.0", "c0.1.1"] {
        let import = SessionOperation::Import(Capability::Root(id.parse().unwrap()));
        let response = process.run_operation(&mut client, import);
        assert!(
            matches!(response, Response::Refused(RequestError::NotFound { .. })),
            "{response:?}"
        );
    }
}

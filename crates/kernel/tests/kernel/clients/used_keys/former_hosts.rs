//! The keys and the outcomes of a component that has moved.

use super::*;

#[test]
fn former_host_deletes_no_key_that_a_successor_has_inherited() {
    const KEY_COUNT: usize = 6000;
    let mut client = Client::new(3);
    let (service, component) = spawn_component(&mut client, 2);
    let send_keys = |client: &mut Client, session_index, component| {
        let (mut process, root) =
            open_long_session(client, 2, &format_unnamed_key(session_index), component);
        for index in 0..KEY_COUNT {
            process.run_command(client, Some(&index.to_string()), create_send(root, "add", 1));
        }
    };
    send_keys(&mut client, 1, component);
    let pages = read_key_pages(&mut client, component);
    let move_request = client.submit_move(service.admin, 3, 5000);
    client.run_until(|cluster| {
        let rows = cluster.shards[&2].state.rows.borrow();
        let key_count = rows.range(vec![USED_KEYS_TAG]..vec![USED_KEYS_TAG + 1]).count();
        assert!(key_count > 0, "the deletion took one commit");
        key_count < KEY_COUNT
    });
    // A busy shard is still deleting when a deployment copies the keys back.
    for page in pages.into_iter().rev() {
        client.send_request(2, OPERATOR, create_inheritance(component, page));
    }
    client.wait_for_move(move_request).unwrap();
    terminate_service(&mut client, &service);
    let successor = spawn_after_inheritance(&mut client, component, 2);
    client.run_until_idle();
    let component = client.identify_owner(successor.root);
    send_keys(&mut client, 2, component);
    assert_eq!(client.call_method::<u64>(successor.root, "add", 0), 0);
    client.audit_state();
}

#[test]
fn quota_never_denies_that_a_key_has_run() {
    let config = KernelConfig { client_quota_bytes: 32 << 10, ..KernelConfig::default() };
    let mut client = Client::with_config(3, config);
    let (service, component) = spawn_component(&mut client, 1);
    let sessionless_key = format_sessionless_key(component);
    assert_eq!(add_with_key(&mut client, 1, &sessionless_key, component), create_total(1));
    client.move_component(service.admin, 2).unwrap();
    for shard in [2, 3] {
        let (mut process, root) = open_long_session(&mut client, shard, "desk", component);
        process.run_command(&mut client, None, create_call(root, "echo", "x".repeat(60_000)));
        let response = process.run_command(&mut client, None, create_call(root, "add", 1));
        assert_invalid(response, "client_quota_bytes");
    }
    assert_eq!(
        add_with_key(&mut client, 2, &sessionless_key, component),
        Response::Refused(RequestError::Moved { shard: ShardId(1) })
    );
    assert_conflict(add_with_key(&mut client, 2, &format_unnamed_key(1), component));
    let response = add_with_key(&mut client, 3, &format_unnamed_key(2), component);
    assert!(
        matches!(&response, Response::Refused(error)
            if error.is_outcome_unknown() && error.to_string().contains("client_quota_bytes")),
        "response={response:?}"
    );
}

#[test]
fn only_the_home_stores_the_rejection_of_a_new_sessionless_key_by_a_terminated_component() {
    let mut client = Client::new(3);
    let (service, component) = spawn_component(&mut client, 1);
    client.move_component(service.admin, 2).unwrap();
    terminate_service(&mut client, &service);
    let session_key = format_sessionless_key(component);
    open_with_root(&mut client, 3, &session_key, component);
    for shard in [2, 3] {
        assert_eq!(
            add_with_key(&mut client, shard, &session_key, component),
            Response::Refused(RequestError::Moved { shard: ShardId(1) })
        );
    }
    for (shard, session_key) in [(1, session_key), (2, format_unnamed_key(1))] {
        let response = add_with_key(&mut client, shard, &session_key, component);
        assert!(matches!(response, Response::Settled(Err(_))), "response={response:?}");
    }
    client.run_until_idle();
    client.audit_state();
}

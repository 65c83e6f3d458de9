//! What sessions and keys keep when a shard is replaced.

use vatwork_abi::Reason;

use super::{moves::open_with_root, *};
use crate::lost_shards::replace_shard;

#[test]
fn replacement_keeps_committed_outcomes_and_makes_those_of_a_deposed_leader_unknown() {
    let mut client = Client::new(3);
    let (service, component) = spawn_component(&mut client, 2);
    let session_key = format_sessionless_key(component);
    let (mut process, root) = open_with_root(&mut client, 2, &session_key, component);
    let call = create_call(root, "add", 1);
    assert_eq!(process.run_command(&mut client, Some("committed"), call.clone()), create_total(1));
    for key in ["first", "second"] {
        process.send_command(&mut client, Some(key), call.clone());
        client.run_slice(2);
    }
    let deposed_state = client.fork_deposed_leader(2);
    client.move_component(service.admin, 3).unwrap();
    client.force_recovery(2, deposed_state);
    replace_shard(&mut client);

    let (mut process, root) = open_with_root(&mut client, 2, &session_key, component);
    let call = create_call(root, "add", 1);
    assert_eq!(process.run_command(&mut client, Some("committed"), call.clone()), create_total(1));
    for key in ["first", "second"] {
        let response = process.run_command(&mut client, Some(key), call.clone());
        assert!(
            matches!(&response, Response::Settled(Err(rejection)) if rejection.reason == Reason::ResolverDropped),
            "key={key} response={response:?}"
        );
    }
    assert_eq!(client.call_method::<u64>(service.root, "add", 0), 1);
}

/// Replaces shard 2, whose stale replica lacks nothing but one spawn.
fn replace_second_shard(client: &mut Client) {
    client.run_until_idle();
    let stale_state = client.copy_state(2);
    client.spawn_service(2);
    client.force_recovery(2, stale_state);
    replace_shard(client);
}

#[test]
fn delayed_open_does_not_undo_an_operators_close_after_a_replacement() {
    let mut client = Client::new(2);
    let (_, component) = spawn_component(&mut client, 1);
    let submission_time_us = client.now.unix_us;
    let (mut process, root) = open_with_root(&mut client, 2, "desk", component);
    process.run_command(&mut client, Some("invoice"), create_call(root, "add", 1));
    let request = process.create_request(SessionOperation::ForceClose { discards_keys: false });
    assert_eq!(client.run_request(2, request), Response::Done);
    replace_second_shard(&mut client);

    let mut request = create_open_request("desk", 24 * 3600, 0);
    let ShardRequest::OpenSession { options, .. } = &mut request else { unreachable!() };
    options.submission_time_us = submission_time_us;
    let request_id = client.send_request(2, process.principal, request);
    let response = client.wait_for_response(request_id);
    assert!(matches!(response, Response::Refused(RequestError::Conflict { .. })), "{response:?}");
}

#[test]
fn replaced_home_still_reports_that_the_targets_have_all_its_sessionless_keys() {
    let mut client = Client::new(2);
    let (service, component) = spawn_component(&mut client, 2);
    let session_key = format_sessionless_key(component);
    let (mut process, root) = open_with_root(&mut client, 2, &session_key, component);
    process.run_command(&mut client, Some("invoice"), create_call(root, "add", 1));
    client.move_component(service.admin, 1).unwrap();
    replace_second_shard(&mut client);

    let request = ShardRequest::Inspect(Query::HasUnclaimedKeys { session_key });
    let request_id = client.send_request(2, process.principal, request);
    let expected = Response::Report(Box::new(Report::HasUnclaimedKeys(false)));
    assert_eq!(client.wait_for_response(request_id), expected);
}

//! What sessions and queries see of a component that moves.

use std::{collections::BTreeMap, time::Duration};

use vatwork_abi::codec::NoArguments;

use super::*;

const KEY: Option<&str> = Some("invoice");

fn open_with_root(
    client: &mut Client,
    shard: u32,
    session_key: &str,
    component: ComponentId,
) -> (Process, Slot) {
    let principal = create_principal(2, "a");
    let request_id =
        client.send_request(shard, principal, create_open_request(session_key, 24 * 3600, 0));
    let Response::SessionOpened { session, next_sequence, .. } =
        client.wait_for_response(request_id)
    else {
        panic!("the session was refused");
    };
    let process = Process { principal, session, next_sequence, options: RequestOptions::default() };
    (process, process.import_root(client, component))
}

fn create_moved_refusal(shard: u32) -> Response {
    Response::Refused(RequestError::Moved { shard: ShardId(shard) })
}

#[test]
fn acknowledgement_names_the_host_and_a_call_from_there_takes_no_frame() {
    let mut client = Client::new(3);
    let (service, component) = spawn_component(&mut client, 2);
    let (mut old_process, old_root) = open_with_root(&mut client, 2, "old", component);
    client.move_component(service.admin, 3).unwrap();
    client.run_until_idle();
    let request_id = old_process.send_command(&mut client, None, create_call(old_root, "add", 1));
    assert_eq!(client.wait_for_response(request_id), create_total(1));
    assert!(matches!(
        client.responses[&request_id][0],
        Response::Accepted { host: Some(ShardId(3)), .. }
    ));

    let (mut process, root) =
        open_with_root(&mut client, 3, &format_sessionless_key(component), component);
    process.options.is_target_cached = true;
    let request_id = process.send_command(&mut client, KEY, create_call(root, "add", 1));
    client.run_slice(3);
    client.seal_batch(3);
    client.commit_batch(3);
    assert_eq!(client.responses[&request_id], [create_total(2)]);

    old_process.options.is_target_cached = true;
    let response = old_process.run_command(&mut client, None, create_call(old_root, "add", 1));
    assert!(matches!(response, Response::Refused(RequestError::NotFound { .. })), "{response:?}");
}

#[test]
fn barrier_runs_no_method_and_follows_the_earlier_deliveries() {
    let mut client = Client::new(2);
    let (service, component) = spawn_component(&mut client, 2);
    let (mut process, root) = open_with_root(&mut client, 1, "desk", component);
    client.call_method::<()>(service.admin, SUSPEND, NoArguments {});
    process.run_command(&mut client, None, create_send(root, "add", 1));
    process.options.is_barrier = true;
    let barrier = process.send_command(&mut client, None, create_call(root, "add", 10));
    client.move_component(service.admin, 1).unwrap();
    client.run_until_idle();
    assert_eq!(client.find_final_response(barrier), None);
    client.call_method::<()>(service.admin, RESUME, NoArguments {});
    assert_eq!(client.wait_for_response(barrier), Response::Settled(Ok(to_value(()))));
    assert_eq!(client.inspect_owner(service.root).summary.activity.delivery_count, 1);
    assert_eq!(client.call_method::<u64>(service.root, "add", 0), 1);
    client.audit_state();
}

/// An answer in the held queue would let a later sequential message of another session overtake this one.
#[test]
fn message_to_a_held_target_is_acknowledged_only_in_its_inbox() {
    for (round_count, shards) in (0..20).flat_map(|count| [(count, [2, 3]), (count, [3, 2])]) {
        let mut client = Client::new(3);
        let (service, component) = spawn_component(&mut client, 2);
        let [(mut sender, sender_root), (mut caller, caller_root)] =
            shards.map(|shard| open_with_root(&mut client, shard, "desk", component));
        (sender.options.is_sequential, caller.options.is_sequential) = (true, true);
        let move_request = client.submit_move(service.admin, 3, 5000);
        (0..round_count).for_each(|_| client.run_round());
        let request_id = sender.send_command(&mut client, None, create_send(sender_root, "add", 1));
        client.run_slice(shards[0]);
        client.seal_batch(shards[0]);
        while client.commit_batch(shards[0]) {}
        client.wait_for_response(request_id);
        let response = caller.run_command(&mut client, None, create_call(caller_root, "add", 10));
        assert_eq!(response, create_total(11), "round_count={round_count} shards={shards:?}");
        client.wait_for_move(move_request).unwrap();
    }
}

#[test]
fn sessionless_repeat_is_sent_to_the_shard_of_its_result_while_that_is_stored() {
    let mut client = Client::new(3);
    let (service, component) = spawn_component(&mut client, 2);
    let session_key = format_sessionless_key(component);
    let (mut process, root) = open_with_root(&mut client, 2, &session_key, component);
    client.call_method::<()>(service.admin, SUSPEND, NoArguments {});
    let request_id = process.send_command(&mut client, KEY, create_call(root, "add", 1));
    // The call is pending for longer than a target keeps a key, both before and after the move.
    for shard in [3, 1] {
        for minute in 0..30 * 60 {
            client.advance_time(Duration::from_secs(60));
            client.run_round();
            if minute % 5 == 0 {
                client.run_operation(SessionOperation::KeepAlive);
            }
        }
        client.move_component(service.admin, shard).unwrap();
        let (mut repeater, root) = open_with_root(&mut client, shard, &session_key, component);
        let repeat = repeater.send_command(&mut client, KEY, create_call(root, "add", 1));
        client.run_until_idle();
        assert_eq!(client.find_final_response(repeat), Some(&create_moved_refusal(2)));
    }
    client.call_method::<()>(service.admin, RESUME, NoArguments {});
    assert_eq!(client.wait_for_response(request_id), create_total(1));
    assert_eq!(client.call_method::<u64>(service.root, "add", 0), 1);
    client.audit_state();
}

#[test]
fn home_search_lists_each_component_once_while_they_move_between_its_pages() {
    let mut client = Client::new(2);
    let services = BTreeMap::from_iter(
        (0..700).map(|_| spawn_component(&mut client, 2)).map(|(service, id)| (id, service)),
    );
    let foreign_service = client.spawn_service(1);
    client.move_component(foreign_service.admin, 2).unwrap();
    for exits in [ExitFilter::None, ExitFilter::WithDeadLetters, ExitFilter::All] {
        let (mut components, mut next_cursor, mut page_count) = (Vec::new(), Some(Vec::new()), 0);
        while let Some(cursor) = next_cursor {
            page_count += 1;
            for (index, service) in services.values().enumerate().filter(|(index, _)| index % 5 > 1)
            {
                client
                    .move_component(service.admin, (index as u32 / 5 + page_count) % 2 + 1)
                    .unwrap();
            }
            let query = Query::HomeSearch {
                filter: ComponentFilter { exits, ..Default::default() },
                cursor,
            };
            let Response::Report(report) = client.run_request(2, ShardRequest::Inspect(query))
            else {
                panic!("expected a report")
            };
            let Report::HomeSearch(page) = *report else { panic!("report={report:?}") };
            components.extend(page.components.iter().map(|summary| summary.component));
            components.extend(page.moved_components.iter().map(|(component, _)| *component));
            next_cursor = page.cursor;
        }
        components.sort();
        assert!(
            page_count > 1 && components.iter().eq(services.keys()),
            "exits={exits:?} page_count={page_count}"
        );
    }
}

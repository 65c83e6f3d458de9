//! What sessions and queries see of a component that moves.

use std::{collections::BTreeMap, time::Duration};

use vatwork_abi::codec::NoArguments;

use super::*;

const KEY: Option<&str> = Some("invoice");

pub(super) fn open_with_root(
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

/// Returns whether `shard` gives the final response to `request_id` without any frame from another one.
fn is_answered_locally(client: &mut Client, shard: u32, request_id: u64) -> bool {
    for _ in 0..10 {
        client.run_slice(shard);
        client.seal_batch(shard);
        while client.commit_batch(shard) {}
    }
    client.find_final_response(request_id).is_some()
}

/// An answer in the held queue would let a later sequential message of another session overtake this one.
#[test]
fn message_to_a_held_target_is_acknowledged_only_in_its_inbox() {
    let mut is_held_in_destination = false;
    for round_count in 0..30 {
        let mut client = Client::new(3);
        let (service, component) = spawn_component(&mut client, 2);
        client.call_method::<()>(service.admin, SUSPEND, NoArguments {});
        for _ in 0..20 {
            client.run_command(create_send(service.root, "echo", "x".repeat(100_000)));
        }
        let (mut process, root) = open_with_root(&mut client, 3, "desk", component);
        client.run_until_idle();
        let move_request = client.submit_move(service.admin, 3, 5000);
        while client.run_request(2, ShardRequest::GetGeneration(component))
            != create_moved_refusal(3)
        {}
        (0..round_count).for_each(|_| client.run_round());
        process.options.is_sequential = true;
        let request_id = process.send_command(&mut client, None, create_send(root, "add", 1));
        let is_saved = is_answered_locally(&mut client, 3, request_id);
        is_held_in_destination |=
            matches!(client.responses[&request_id][..], [Response::Accepted { host: None, .. }]);
        if is_saved {
            let query = client.send_request(
                3,
                OPERATOR,
                ShardRequest::Inspect(Query::Component { component }),
            );
            assert!(is_answered_locally(&mut client, 3, query));
            let Response::Report(report) = client.wait_for_response(query) else {
                panic!("round_count={round_count}")
            };
            assert!(
                matches!(*report, Report::Component(details) if details.summary.queued_event_count == 21)
            );
        }
        client.wait_for_response(request_id);
        client.wait_for_move(move_request).unwrap();
    }
    assert!(is_held_in_destination);
}

#[test]
fn trace_reports_a_move_in_its_source() {
    let mut client = Client::new(2);
    let service = client.spawn_service(2);
    let has_gap = |client: &mut Client| {
        let response = client.run_request(
            2,
            ShardRequest::Inspect(Query::Trace { trace: TraceId(7), cursor: Vec::new() }),
        );
        let Response::Report(report) = response else { panic!("response={response:?}") };
        matches!(*report, Report::Trace(page) if matches!(page.events[..], [(_, TraceEvent::Incomplete(TraceGap::Move { .. }))]))
    };
    assert!(!has_gap(&mut client));
    client.move_component(service.admin, 1).unwrap();
    client.run_until_idle();
    assert!(has_gap(&mut client));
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

/// Returns a component of shard 2 that has served `KEY` in shard 3 and runs in shard 4, and that call's session.
fn leave_key_in_former_host(client: &mut Client) -> (Spawned, Process, Slot) {
    let (service, component) = spawn_component(client, 2);
    client.move_component(service.admin, 3).unwrap();
    let (mut process, root) =
        open_with_root(client, 3, &format_sessionless_key(component), component);
    assert_eq!(process.run_command(client, KEY, create_call(root, "add", 1)), create_total(1));
    client.move_component(service.admin, 4).unwrap();
    client.run_until_idle_for(TREE_IDLE_TIME);
    client.audit_state();
    (service, process, root)
}

#[test]
fn sessionless_key_in_an_unavailable_former_host_stops_no_timer_and_no_move() {
    let mut client = Client::new(4);
    let (service, mut process, root) = leave_key_in_former_host(&mut client);
    client.broken_links.extend([1, 2, 4].into_iter().flat_map(|peer| [(3, peer), (peer, 3)]));
    client.call_method::<()>(service.root, "set_timers", [1000]);
    client.run_for(Duration::from_millis(100));
    assert_eq!(client.get_statistics(4).notification_count, 1);
    client.move_component(service.admin, 2).unwrap();
    assert_eq!(process.run_command(&mut client, KEY, create_call(root, "add", 1)), create_total(1));
}

#[test]
fn new_sessionless_command_in_a_former_host_is_refused_until_that_has_joined_the_tree_again() {
    for (is_argument, is_terminated) in [(false, false), (true, false), (false, true)] {
        let mut client = Client::new(4);
        let (service, mut process, root) = leave_key_in_former_host(&mut client);
        let (_, holder) = spawn_component(&mut client, 3);
        let command = match is_argument {
            true => create_call(process.import_root(&mut client, holder), "keep", root),
            false => create_call(root, "add", 1),
        };
        if is_terminated {
            let arguments = TerminateArguments { reason: "test".into() };
            client.call_method::<()>(service.admin, TERMINATE, arguments);
        }
        client.broken_links.insert((3, 2));
        for _ in 0..2 {
            let response = process.run_command(&mut client, Some("second"), command.clone());
            assert!(matches!(response, Response::Refused(RequestError::Overloaded { .. })));
        }
        client.broken_links.clear();
        client.run_for(Duration::from_secs(1));
        let response = process.run_command(&mut client, Some("second"), command);
        match is_terminated {
            true => assert_eq!(response, create_moved_refusal(2)),
            false => assert!(matches!(response, Response::Settled(Ok(_))), "response={response:?}"),
        }
        client.run_until_idle_for(TREE_IDLE_TIME);
        client.audit_state();
    }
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

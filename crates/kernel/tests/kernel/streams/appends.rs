//! What a delivery appends, and how one leader answers reads.

use std::time::Duration;

use vatwork_abi::{limits::*, services::*};
use vatwork_types::{
    TokenId, TraceId,
    inspect::{Lookup, Query, Report},
    rollout::ShadowOutcome,
};

use super::*;

#[test]
fn events_name_their_origin_and_outlast_upgrades_and_termination() {
    let mut client = Client::new(2);
    let [first, second] = [(); 2].map(|()| register_producer(&client, "producer"));
    let Spawned { root, admin } = from_value(&client.try_spawn(2, first, ()).unwrap());
    let (component, start_us) = (client.identify_owner(root), client.now.unix_us);
    let trace = TraceId(client.next_sequence);
    client.try_call(admin, UPGRADE, create_upgrade(second, ())).unwrap();
    let end_us = client.now.unix_us;
    client.call_method::<()>(admin, TERMINATE, TerminateArguments { reason: "end".into() });
    client.restart_leader(2);

    let page = read_page(&mut client, 2, StreamRead::new("starts", StreamStart::Oldest)).unwrap();
    let events = Vec::from_iter(page.events.iter().map(|(_, event)| event));
    let origins = events.iter().map(|event| (event.component, event.incarnation, event.module));
    assert_eq!(Vec::from_iter(origins), [(component, 1, first), (component, 2, second)]);
    assert_eq!(events[1].trace, trace);
    assert!((start_us..end_us).contains(&events[1].unix_time_us));
    client.audit_state();
}

#[test]
fn failed_deliveries_dry_runs_and_uncommitted_batches_append_nothing() {
    let mut client = Client::new(2);
    let Spawned { root, admin } = spawn_producer(&mut client, 2);
    for method in ["append_and_trap", "append_and_fail"] {
        client.try_call(root, method, (TRADES, [1], 0)).unwrap_err();
    }
    let mut upgrade = create_upgrade(register_producer(&client, "producer"), ());
    upgrade.options.dry_run = true;
    client.try_call(admin, UPGRADE, upgrade).unwrap();
    assert_eq!(client.get_statistics(2).stream_event_count, 1);

    client.submit_command(create_call(root, "append", (TRADES, [2], 0)));
    client.run_round();
    std::mem::take(&mut client.frames).into_iter().for_each(|frame| client.deliver_frame(frame));
    client.run_slice(2);
    let request_id = send_read(&mut client, 2, create_read(StreamPosition::START));
    client.run_slice(2);
    assert_eq!(client.get_statistics(2).stream_event_count, 2);
    client.restart_leader(2);
    client.run_until_idle();
    assert_eq!(client.find_final_response(request_id), None);
    assert_eq!(read_trades(&mut client, 2).0, [2]);
}

#[test]
fn shadow_run_compares_its_events_and_appends_none() {
    let mut client = Client::new(1);
    let producer = spawn_producer(&mut client, 1);
    let manifest = create_manifest(&PRODUCER_METHODS, &[], 1);
    let module = client.engine.register_module(manifest, |guest, _| {
        guest.write_root(())?;
        append_numbers(guest, (TRADES.into(), vec![99], 0))?;
        Ok(Completion::Return(Value::null()))
    });
    let options = UpgradeOptions { dry_run: true, ..UpgradeOptions::default() };
    let dry_run = UpgradeArguments { options, ..create_upgrade(module, ()) };
    client.call_method::<UpgradeReport>(producer.admin, UPGRADE, dry_run);
    let targets = vec![(client.identify_owner(producer.root), module)];
    let renew_shadow = |client: &mut Client| {
        let principal = Principal { token: TokenId::ROLLOUT_DRIVER, ..OPERATOR };
        let query = Query::Shadows { run: 1, targets: targets.clone() };
        let request_id = client.send_request(1, principal, ShardRequest::Inspect(query));
        client.wait_for_response(request_id)
    };
    renew_shadow(&mut client);
    append_trades(&mut client, producer.root, &[1]);

    let Response::Report(report) = renew_shadow(&mut client) else { panic!("query was refused") };
    let Report::Shadows(mut lookups) = *report else { panic!("{report:?}") };
    let Some(Lookup::Found(findings)) = lookups.pop() else { panic!("{lookups:?}") };
    let outcomes = Vec::from_iter(findings.iter().map(|finding| finding.outcome));
    assert_eq!(outcomes, [ShadowOutcome::OtherMessages]);
    assert_eq!(read_trades(&mut client, 1).0, [1]);
}

#[test]
fn tail_call_after_an_append_is_not_rejected_as_having_had_no_effect() {
    let mut client = Client::new(1);
    let (producer, callee) = (spawn_producer(&mut client, 1), client.spawn_service(1));
    let rejection = client.try_call(producer.root, "append_and_forward", callee.root).unwrap_err();
    assert_eq!(read_trades(&mut client, 1).0, [1]);
    assert!(rejection.is_outcome_unknown(), "rejection={rejection:?}");
}

#[test]
fn invalid_event_traps_with_its_cause() {
    let mut client = Client::new(1);
    let root = spawn_producer(&mut client, 1).root;
    let long_name = "a".repeat(MAX_STREAM_NAME_BYTES + 1);
    let invalid_names = ["", "Trades", "..", "a/b", "a b", "\u{e9}", &long_name];
    let cases = (invalid_names.map(|name| ("append", to_value((name, [1], 0)), "is invalid")))
        .into_iter()
        .chain([
            ("append", to_value((TRADES, [1], MAX_EVENT_BYTES)), "exceeds limit=65536"),
            ("append_value", to_value(root), "holds a reference"),
            ("append_value", Value { body: vec![0x82, 0], slots: Vec::new() }, "is malformed"),
        ]);
    for (method, arguments, cause) in cases {
        let (target, method) = (root.0, method.into());
        let response = client.run_command(vatwork_types::session::Command::Call {
            target,
            method,
            arguments,
            names_promise: false,
        });
        assert!(format!("{response:?}").contains(cause), "cause={cause} response={response:?}");
    }
    assert_eq!(client.get_statistics(1).stream_event_count, 1);
    let read = StreamRead::new(&long_name, StreamStart::Oldest);
    let response = client.run_request(1, ShardRequest::ReadStream(Box::new(read)));
    assert!(matches!(response, Response::Refused(RequestError::Invalid { .. })));
}

#[test]
fn pages_of_any_size_have_each_event_of_their_stream_once() {
    let mut client = Client::new(1);
    let root = spawn_producer(&mut client, 1).root;
    let numbers = Vec::from_iter(0..300);
    for (index, numbers) in numbers.chunks(60).enumerate() {
        client.call_method::<()>(root, "append", (TRADES, numbers, 500));
        client.call_method::<()>(root, "append", ("trades.other", [1000], 0));
        if index == 2 {
            client.restart_leader(1);
        }
    }
    for (max_bytes, max_event_count, page_length) in
        [(0, 99, 1), (99_999, 0, 1), (99_999, 7, 7), (2000, 99, 4), (u32::MAX, u32::MAX, 300)]
    {
        let read = StreamRead { max_bytes, max_event_count, ..create_read(StreamPosition::START) };
        assert_eq!(read_page(&mut client, 1, read.clone()).unwrap().events.len(), page_length);
        assert_eq!(read_numbers(&mut client, 1, read).unwrap().0, numbers);
    }
    let end = read_page(&mut client, 1, StreamRead::new(TRADES, StreamStart::Newest)).unwrap().next;
    append_trades(&mut client, root, &[300]);
    assert_eq!(read_numbers(&mut client, 1, create_read(end)).unwrap().0, [300]);
}

#[test]
fn read_waits_for_an_event_of_its_stream_or_for_its_deadline() {
    let mut client = Client::new(1);
    let root = spawn_producer(&mut client, 1).root;
    let read = StreamRead { max_wait_ms: u32::MAX, ..create_read(StreamPosition::START) };
    let reads = [read.clone(), StreamRead { stream: "idle".into(), ..read }];
    let [served, idle] = reads.map(|read| send_read(&mut client, 1, read));
    client.call_method::<()>(root, "append", ("other", [1], 0));
    client.run_for(Duration::from_secs(1));
    assert_eq!(client.find_final_response(served), None);

    append_trades(&mut client, root, &[2]);
    assert!(client.find_final_response(served).is_some());
    assert_eq!(list_numbers(&wait_for_page(&mut client, served).unwrap()), [2]);
    client.run_for(Duration::from_secs(8));
    assert_eq!(client.find_final_response(idle), None);
    client.run_for(Duration::from_secs(1));
    assert_eq!(client.responses[&idle].len(), 1);
    assert_eq!(wait_for_page(&mut client, idle).unwrap().events, []);
}

#[test]
fn waiters_are_bounded_and_leave_no_row() {
    let mut client = Client::new(1);
    let (row_count, response_count) = (client.audit_state().row_count, client.responses.len());
    for _ in 0..1100 {
        let read = StreamRead { max_wait_ms: 2000, ..create_read(StreamPosition::START) };
        send_read(&mut client, 1, read);
    }
    client.run_for(Duration::from_secs(1));
    assert_eq!(client.responses.len() - response_count, 1100 - 1024);
    client.run_for(Duration::from_secs(2));
    assert_eq!(client.responses.len() - response_count, 1100);
    assert_eq!(client.audit_state().row_count, row_count);
}

#[test]
fn only_an_operator_reads_or_confirms() {
    let mut client = Client::new(1);
    let read = ShardRequest::ReadStream(Box::new(create_read(StreamPosition::START)));
    for request in [read, ShardRequest::ConfirmStreamBackup(StreamPosition::START)] {
        let principal = Principal { is_operator: false, ..OPERATOR };
        let request_id = client.send_request(1, principal, request);
        let response = client.wait_for_response(request_id);
        assert!(matches!(response, Response::Refused(RequestError::PermissionDenied { .. })));
    }
}

/// A component pays for no other shard, however many there are, and whether or not they respond.
#[test]
fn events_of_one_batch_take_four_writes_and_no_frame() {
    let mut client = Client::new(80);
    let root = spawn_producer(&mut client, 1).root;
    append_trades(&mut client, root, &[0]);
    client.run_until_idle();
    client.broken_links.extend([(1, 80), (80, 1)]);
    let [empty, full] = [0, 100].map(|event_count| {
        client.run_for(Duration::from_millis(200));
        client.traffic = Traffic::default();
        append_trades(&mut client, root, &Vec::from_iter(0..event_count));
        client.traffic
    });
    println!("empty={empty:?} full={full:?}");
    assert_eq!((full.write_count - empty.write_count, full.frame_count), (4, 0));
    assert!(full.write_bytes - empty.write_bytes < 100 * 64);
}

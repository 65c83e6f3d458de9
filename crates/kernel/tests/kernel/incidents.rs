//! What an operator uses in an incident: a component's state and queue, skips, and traces.

use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_types::{
    TraceId,
    contents::*,
    inspect::*,
    request::{Response, ShardRequest},
};

use crate::support::*;

/// Every trap suspends it. Its timers trap, and so does its method `trap`.
fn spawn_strict_service(client: &mut Client, shard: u32) -> Spawned {
    let manifest = Manifest { on_trap: TrapPolicy::Suspend, ..create_service_manifest(1) };
    let module = client.engine.register_module(manifest, |guest: &mut Guest, event| match event {
        Event::Notification { .. } => Err(Interrupt::Trap("requested".into())),
        event => run_service(guest, event),
    });
    from_value(&client.try_spawn(shard, module, ()).unwrap())
}

pub fn read_queue(client: &mut Client, root: Slot) -> QueuePage {
    client.run_until_idle();
    let query =
        |component| Query::Queue { component, cursor: Vec::new(), includes_arguments: true };
    match client.query_owner(root, query) {
        Report::Queue(page) => *page,
        report => panic!("expected a queue, not {report:?}"),
    }
}

fn try_skip(client: &mut Client, admin: Slot, trap: Option<u64>) -> Option<(u64, bool)> {
    let report: SkipReport =
        from_value(&client.try_call(admin, SKIP, SkipArguments { trap }).ok()?);
    Some((report.dead_letter, report.is_repetition))
}

#[test]
fn skipped_call_has_an_unknown_outcome_and_releases_the_queue() {
    let mut client = Client::new(2);
    let Spawned { root, admin } = spawn_strict_service(&mut client, 2);
    assert_eq!(try_skip(&mut client, admin, None), None);
    let poison_call = client.submit_command(create_call(root, "trap", 7));
    let next_call = client.submit_command(create_call(root, "add", 5));
    let queue = read_queue(&mut client, root);
    let events =
        queue.events.iter().map(|event| (&event.entry_point[..], event.arguments_json.as_deref()));
    assert_eq!(Vec::from_iter(events), [("trap", Some("7")), ("add", Some("5"))]);
    assert_eq!(queue.poison_event.unwrap().event, queue.events[0]);

    assert_eq!(try_skip(&mut client, admin, None), Some((1, false)));
    let Response::Settled(Err(rejection)) = client.wait_for_response(poison_call) else {
        panic!("expected a rejection")
    };
    assert!(rejection.is_outcome_unknown(), "{rejection:?}");
    assert_eq!(client.wait_for_response(next_call), Response::Settled(Ok(to_value(5))));
    assert_eq!(client.list_dead_letters(root)[0].entry_point, "trap");
    client.run_until_idle();
    client.audit_state();
}

#[test]
fn repeated_skip_never_reaches_a_second_event() {
    let mut client = Client::new(1);
    let Spawned { root, admin } = spawn_strict_service(&mut client, 1);
    client.call_method::<()>(root, "set_timers", [1, 2, 3]);
    client.run_until(|cluster| cluster.get_statistics(1).trap_count == 1);
    assert_eq!(try_skip(&mut client, admin, None), Some((1, false)));
    client.run_until_idle();
    client.restart_leader(1);
    let poison = read_queue(&mut client, root).poison_event.unwrap();
    assert_eq!((poison.trap, poison.event.kind), (2, EventKind::Timer));
    assert_eq!(try_skip(&mut client, admin, None), None);
    assert_eq!(try_skip(&mut client, admin, Some(1)), Some((1, true)));
    assert_eq!(try_skip(&mut client, admin, Some(3)), None);
    for is_repetition in [false, true] {
        assert_eq!(try_skip(&mut client, admin, Some(2)), Some((2, is_repetition)));
        client.run_until_idle();
    }
    assert_eq!(client.list_dead_letters(root).len(), 2);

    client.call_method::<()>(admin, DISCARD_DEAD_LETTER, DeadLetterArguments { sequence: 2 });
    assert_eq!(try_skip(&mut client, admin, Some(2)), None);
    assert_eq!(try_skip(&mut client, admin, None), Some((3, false)));
    assert_eq!(try_skip(&mut client, admin, None), Some((3, true)));
    assert_eq!(read_queue(&mut client, root).queued_event_count, 0);
    client.audit_state();
}

fn read_state(client: &mut Client, root: Slot, mut cursor: Vec<u8>) -> Vec<Vec<StateRecord>> {
    let mut pages = Vec::new();
    loop {
        let Report::State(page) =
            client.query_owner(root, |component| Query::State { component, cursor })
        else {
            panic!("expected a state")
        };
        pages.push(page.records);
        let Some(next_cursor) = page.cursor else { return pages };
        cursor = next_cursor;
    }
}

#[test]
fn large_state_is_read_in_bounded_pages_and_no_cursor_reaches_another_component() {
    let mut client = Client::new(1);
    let [first, second] = [(); 2].map(|()| client.spawn_service(1).root);
    client.call_method::<u64>(second, "add", 987_654);
    let objects: Vec<Slot> = client.call_method(first, "create", ("durable", 700, None::<Slot>));
    client.call_method::<()>(first, "keep", &objects);
    client.call_method::<()>(first, "set_timers", vec![u64::from(u32::MAX); 300]);
    let pages = read_state(&mut client, first, Vec::new());
    assert!(pages.iter().all(|page| page.len() < 600));
    let count_records = |kind| pages.iter().flatten().filter(|record| record.kind == kind).count();
    let kinds = [RecordKind::Root, RecordKind::Object, RecordKind::Entry, RecordKind::Handler];
    assert_eq!(kinds.map(count_records), [1, 700, 700, 300]);
    assert_eq!(pages[0][0].kind, RecordKind::Root);
    for cursor in [vec![0], vec![9], vec![9, 255, 255], vec![12, 255], vec![255; 40]] {
        let records = read_state(&mut client, first, cursor).concat();
        assert!(records.iter().all(|record| !record.value_json.contains("987654")));
    }
}

#[test]
fn trace_has_the_cause_of_a_trap_and_names_a_log_that_has_lost_records() {
    let mut client = Client::new(1);
    let root = client.spawn_service(1).root;
    let list_events = |client: &mut Client, trace| {
        let (mut events, mut next_cursor) = (Vec::new(), Some(Vec::new()));
        while let Some(cursor) = next_cursor {
            let response =
                client.run_request(1, ShardRequest::Inspect(Query::Trace { trace, cursor }));
            let Response::Report(report) = response else { panic!("expected a report") };
            let Report::Trace(page) = *report else { panic!("expected a trace") };
            events.extend(page.events.into_iter().map(|(_, event)| event));
            next_cursor = page.cursor;
        }
        events
    };
    let trace = TraceId(client.next_sequence);
    client.try_call(root, "trap", ()).unwrap_err();
    let events = list_events(&mut client, trace);
    assert!(
        matches!(&events[..], [TraceEvent::Trap(record)] if record.cause == "trapped: requested"),
        "{events:?}"
    );
    (0..11).for_each(|_| client.call_method::<()>(root, "log", 100));
    let events = list_events(&mut client, trace);
    assert!(
        matches!(events[..], [_, TraceEvent::Incomplete(TraceGap::OverwrittenLog { .. })]),
        "{events:?}"
    );
}

//! An exit leaves two bits for ever, and nothing else.

use std::time::Duration;

use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_kernel::{KernelConfig, SHARD_FORMAT};
use vatwork_types::{
    ComponentId,
    format::FormatVersion,
    inspect::{ComponentFilter, ComponentStatus, ExitFilter, Lookup, Query, Report, TargetState},
    request::{Response, ShardRequest},
    session::*,
};

use crate::{channels::read_log, support::*};

const RETENTION: Duration = Duration::from_secs(10);
/// The tables with rows of an exit record.
const RECORD_TABLES: [&str; 8] = [
    "components",
    "usage",
    "history",
    "logs",
    "tree_members",
    "deciders",
    "exit_queue",
    "parked_exits",
];

fn create_client() -> Client {
    Client::with_config(2, KernelConfig { exit_retention: RETENTION, ..Default::default() })
}

fn terminate_component(client: &mut Client, component: Spawned) {
    client.call_method::<()>(
        component.admin,
        TERMINATE,
        TerminateArguments { reason: "test".into() },
    );
}

fn count_record_rows(client: &Client) -> [u64; 8] {
    let row_counts = client.audit_state().table_row_counts;
    RECORD_TABLES.map(|table| row_counts.get(table).copied().unwrap_or(0))
}

pub fn list_components(client: &mut Client, shard: u32) -> Vec<ComponentId> {
    let query = Query::Components { after: None, limit: 1000 };
    let Response::Report(report) = client.run_request(shard, ShardRequest::Inspect(query)) else {
        panic!("the listing was refused");
    };
    let Report::Components(summaries) = *report else { panic!("expected components") };
    summaries.into_iter().map(|summary| summary.component).collect()
}

fn run_query(client: &mut Client, shard: u32, query: Query) -> Report {
    match client.run_request(shard, ShardRequest::Inspect(query)) {
        Response::Report(report) => *report,
        response => panic!("the query got response={response:?}"),
    }
}

/// Searches shard 2.
fn find_components(client: &mut Client, exits: ExitFilter) -> Vec<ComponentId> {
    let (mut components, mut next_cursor) = (Vec::new(), Some(Vec::new()));
    while let Some(cursor) = next_cursor {
        let filter = ComponentFilter { exits, ..Default::default() };
        let Report::ComponentSearch(page) =
            run_query(client, 2, Query::ComponentSearch { filter, cursor })
        else {
            panic!("expected a page of components");
        };
        components.extend(page.components.into_iter().map(|summary| summary.component));
        next_cursor = page.cursor;
    }
    components
}

fn monitor_owner(client: &mut Client, object: Slot) -> Outcome {
    match client.run_command(Command::Monitor { object: object.0 }) {
        Response::Settled(outcome) => outcome,
        response => panic!("the monitor got response={response:?}"),
    }
}

/// Its method `spawn` spawns that many components in shard 2, which exit as they start.
fn spawn_factory(client: &mut Client) -> Slot {
    let module = client.engine.register_module(create_manifest(&[], &[], 1), |guest, _| {
        guest.write_root(())?;
        guest.run_syscall(Syscall::Log { level: LogLevel::Info, message: "started".into() })?;
        guest.run_syscall(Syscall::Exit { reason: "finished".into() })?;
        Ok(Completion::Return(Value::null()))
    });
    let run_factory = move |guest: &mut Guest, event| {
        match event {
            Event::Start { arguments } => guest.write_root(Slot(arguments.slots[0]))?,
            Event::Message { record, arguments, .. } => {
                let (labels, placement) = (Default::default(), Placement::Shard(2));
                let request = SpawnArguments {
                    module,
                    arguments: Value::null(),
                    labels,
                    placement,
                    key: None,
                };
                let (target, reply) = (record.value.slots[0], ReplyMode::OneWay);
                let send = Syscall::Send {
                    target,
                    method: SPAWN.into(),
                    arguments: to_value(request),
                    reply,
                };
                (0..from_value(&arguments))
                    .try_for_each(|_: u32| guest.run_syscall(send.clone()).map(drop))?;
            }
            _ => {}
        }
        Ok(Completion::Return(Value::null()))
    };
    let factory = client.engine.register_module(create_manifest(&["spawn"], &[], 1), run_factory);
    let Response::Imported(spawner) =
        client.run_operation(SessionOperation::Import(Capability::Spawner))
    else {
        panic!("the Spawner was not imported");
    };
    from_value::<Spawned>(&client.try_spawn(1, factory, Slot(spawner)).unwrap()).root
}

#[test]
fn spawner_outlasts_its_quota_and_the_shard_keeps_a_bounded_number_of_records() {
    const MAX_RECORD_COUNT: u64 = 100;
    // At 1 KiB for each spawn, this quota ends after 256.
    let config = KernelConfig {
        storage_quota_bytes: 256 << 10,
        max_exit_record_count: MAX_RECORD_COUNT,
        ..Default::default()
    };
    let mut client = Client::with_config(2, config);
    let factory = spawn_factory(&mut client);
    let state_bytes = client.inspect_owner(factory).storage.state_bytes;
    for batch_index in 0..90 {
        client.call_method::<()>(factory, "spawn", 50);
        client.run_for(Duration::from_millis(20));
        if batch_index % 20 == 7 {
            client.restart_leader(2);
        }
    }
    client.run_until_idle();
    assert_eq!(client.inspect_owner(factory).storage.state_bytes, state_bytes);
    assert_eq!(list_components(&mut client, 2).len() as u64, MAX_RECORD_COUNT);
    assert_eq!(client.audit_state().table_row_counts["logs"], MAX_RECORD_COUNT);
    // One row for each epoch. The last one has only the retained records.
    assert_eq!(client.audit_state().table_row_counts["exit_bits"], 5);
}

#[test]
fn record_lasts_for_its_retention_despite_a_failover_and_then_leaves_no_row() {
    let mut client = create_client();
    let initial_row_counts = count_record_rows(&client);
    let contract = client.spawn_service(2);
    client.call_method::<()>(contract.root, "log", 1100);
    terminate_component(&mut client, contract);
    client.run_for(RETENTION / 2);
    client.restart_leader(2);
    client.run_for(RETENTION / 3);
    assert_eq!(read_log(&mut client, contract.root).last().unwrap(), "1099");
    assert_eq!(list_components(&mut client, 2).len(), 1);

    client.run_for(RETENTION);
    assert_eq!(list_components(&mut client, 2), []);
    // The session has a row of `usage` too.
    client.run_operation(SessionOperation::Close);
    client.run_until_idle();
    assert_eq!(count_record_rows(&client)[2..], initial_row_counts[2..]);
    assert_eq!(count_record_rows(&client)[..2], [0, 0]);
}

#[test]
fn collected_component_gives_the_same_proof_to_late_monitors_and_calls() {
    for (shard, is_private) in [(1, true), (2, true), (2, false)] {
        let mut client = create_client();
        let (contract, escrow) = (client.spawn_service(shard), client.spawn_service(1).root);
        if !is_private {
            let (target, method, arguments) = (contract.root.0, "identify".into(), Value::null());
            client.submit_command(Command::Call { target, method, arguments, names_promise: true });
        }
        terminate_component(&mut client, contract);
        let proof = client.try_call(contract.root, "add", 1).unwrap_err();
        client.run_for(RETENTION * 2);
        assert_eq!(client.audit_state().table_row_counts["exit_bits"], 1);
        client.restart_leader(shard);

        // A session has one name for each identity, and the two kinds of proof are different identities.
        assert_eq!(client.try_call(contract.root, "add", 1).unwrap_err(), proof);
        let Reason::Terminated { proof } = proof.reason else { panic!("rejection={proof:?}") };
        assert_eq!(monitor_owner(&mut client, contract.root), Ok(Value::from_slot(proof)));
        client.call_method::<()>(escrow, "monitor", contract.root);
        client.run_until_idle();
        assert_eq!(read_log(&mut client, escrow).len(), 1);
        let status = client.inspect_owner(contract.root).summary.status;
        assert!(matches!(status, ComponentStatus::Terminated { .. }), "status={status:?}");
        assert_eq!(client.get_statistics(shard).refused_item_count, 0);
        client.audit_state();
    }
}

#[test]
fn id_that_never_started_is_not_terminated_although_its_neighbours_are_collected() {
    let mut client = create_client();
    let first = client.spawn_service(1);
    let failing_module = client
        .engine
        .register_module(create_manifest(&[], &[], 1), |_, _| Err(Interrupt::Trap("start".into())));
    client.try_spawn(1, failing_module, ()).unwrap_err();
    let (last, live) = (client.spawn_service(1), client.spawn_service(1).root);
    let [first_id, last_id] = [first, last].map(|component| client.identify_owner(component.root));
    assert_eq!(last_id.counter, first_id.counter + 2);
    [first, last].into_iter().for_each(|component| terminate_component(&mut client, component));
    client.run_for(RETENTION * 2);
    assert_eq!(list_components(&mut client, 1), [client.identify_owner(live)]);

    for counter in [first_id.counter + 1, last_id.counter + 2, first_id.counter + 4096] {
        let root = Capability::Root(ComponentId { counter, ..first_id });
        let response = client.run_operation(SessionOperation::Import(root));
        assert!(matches!(response, Response::Refused(_)), "counter={counter}: {response:?}");
    }
    let root = client.import_root(first_id);
    assert!(monitor_owner(&mut client, root).is_ok());
    assert_eq!(client.call_method::<u64>(live, "add", 1), 1);
}

#[test]
fn dead_letters_keep_a_record_until_they_are_discarded_and_later_ones_go_to_the_shard() {
    let mut client = create_client();
    let (sender, contract) = (client.spawn_service(1).root, client.spawn_service(2));
    let id = client.identify_owner(contract.root);
    terminate_component(&mut client, contract);
    client.call_method::<()>(sender, "flood", (contract.root, 1));
    client.run_for(RETENTION * 2);
    assert_eq!(client.list_dead_letters(contract.root).len(), 1);

    client.call_method::<()>(
        contract.admin,
        DISCARD_DEAD_LETTER,
        DeadLetterArguments { sequence: 1 },
    );
    client.run_for(RETENTION * 2);
    assert_eq!(list_components(&mut client, 2), []);

    client.call_method::<()>(sender, "flood", (contract.root, 1));
    client.run_until_idle();
    let owners = list_components(&mut client, 2);
    assert!(owners.len() == 1 && owners[0] != id, "owners={owners:?}");
    assert_eq!(client.audit_state().table_row_counts["dead_letters"], 1);
}

#[test]
fn record_is_kept_while_its_messages_are_queued() {
    let mut client = create_client();
    let (contract, escrow) = (client.spawn_service(2), client.spawn_service(1));
    client.call_method::<()>(escrow.admin, SUSPEND, ());
    client.call_method::<()>(contract.root, "flood", (escrow.root, 2000));
    terminate_component(&mut client, contract);
    client.run_for(RETENTION * 2);
    assert_eq!(client.audit_state().table_row_counts["parked_exits"], 1);

    client.call_method::<()>(escrow.admin, RESUME, ());
    client.run_for(RETENTION * 2);
    assert_eq!(list_components(&mut client, 2), []);
    assert_eq!(client.call_method::<u64>(escrow.root, "add", 0), 2000);
    client.audit_state();
}

#[test]
fn records_of_format_version_3_are_collected_in_the_background() {
    const HEADER_KEY: [u8; 1] = [0];
    const LIVE_INDEX_TAG: u8 = 250;
    const COLLECTION_TAGS: std::ops::RangeInclusive<u8> = 231..=234;
    let mut client = create_client();
    let (factory, live) = (spawn_factory(&mut client), client.spawn_service(2).root);
    client.call_method::<()>(factory, "spawn", 200);
    client.run_for(RETENTION / 2);
    let state = client.get_shard(2).state.clone();
    let mut rows = state.rows.take();
    rows.retain(|key, _| !COLLECTION_TAGS.contains(&key[0]) && key[0] != LIVE_INDEX_TAG);
    rows.get_mut(&HEADER_KEY[..]).unwrap()[0] = FormatVersion::V3.0;
    state.rows.replace(SHARD_FORMAT.migrate_rows(rows, FormatVersion::CURRENT));
    client.restart_leader(2);
    let expected = [client.identify_owner(live)];
    assert_eq!(find_components(&mut client, ExitFilter::None), expected);

    client.run_for(RETENTION / 2);
    assert_eq!(list_components(&mut client, 2).len(), 201);
    assert_eq!(find_components(&mut client, ExitFilter::None), expected);
    client.restart_leader(2);
    client.run_for(RETENTION * 2);
    assert_eq!(list_components(&mut client, 2), [client.identify_owner(live)]);
    assert!(!client.audit_state().table_row_counts.contains_key("exit_queue"));
}

#[test]
fn search_reads_only_the_exit_records_that_it_returns() {
    let mut client = Client::new(2);
    let (factory, sender) = (spawn_factory(&mut client), client.spawn_service(1).root);
    let [live, terminated] = [(); 2].map(|()| client.spawn_service(2));
    terminate_component(&mut client, terminated);
    client.call_method::<()>(sender, "flood", (terminated.root, 3));
    client.try_call(live.root, "flood", (terminated.root, 1)).unwrap();
    for _ in 0..10 {
        client.call_method::<()>(factory, "spawn", 200);
    }
    client.run_until_idle();
    client.restart_leader(2);
    client.run_until_idle();
    let ids = [live, terminated].map(|component| client.identify_owner(component.root));
    let state = client.get_shard(2).state.clone();
    state.read_count.set(0);
    assert_eq!(find_components(&mut client, ExitFilter::None), ids[..1]);
    assert_eq!(find_components(&mut client, ExitFilter::WithDeadLetters), ids);
    assert!(state.read_count.get() < 100, "read_count={}", state.read_count.get());
    assert_eq!(find_components(&mut client, ExitFilter::All).len(), 2002);
}

#[test]
fn rollout_learns_the_traps_and_the_last_delivery_of_a_collected_target() {
    for has_delivery in [true, false] {
        let mut client = create_client();
        let [target, other] = [(); 2].map(|()| client.spawn_service(2));
        for (component, key) in [(target, "rollout 1 created 5"), (other, "another key")] {
            client.try_call(component.root, "trap", ()).unwrap_err();
            let upgrade = UpgradeArguments {
                key: Some(key.into()),
                ..create_upgrade(client.service_module, ())
            };
            client.call_method::<UpgradeReport>(component.admin, UPGRADE, upgrade);
            for _ in 0..2 * u8::from(has_delivery) {
                client.try_call(component.root, "trap", ()).unwrap_err();
            }
            terminate_component(&mut client, component);
        }
        let targets = vec![(client.identify_owner(target.root), 2)];
        let initial_report = run_query(
            &mut client,
            2,
            Query::TargetStates { includes_methods: false, targets: targets.clone() },
        );
        let Report::TargetStates(states) = &initial_report else {
            panic!("report={initial_report:?}")
        };
        let [
            Lookup::Found(
                state @ TargetState { incarnation: 2, is_live: false, start: Some(_), .. },
            ),
        ] = &states[..]
        else {
            panic!("states={states:?}");
        };
        assert_eq!(
            (state.has_delivery, state.trap_count),
            (has_delivery, 2 * u64::from(has_delivery))
        );

        client.restart_leader(2);
        client.run_for(RETENTION * 2);
        assert_eq!(list_components(&mut client, 2), []);
        assert_eq!(
            run_query(&mut client, 2, Query::TargetStates { includes_methods: false, targets }),
            initial_report
        );
        assert_eq!(client.audit_state().table_row_counts["rollout_exits"], 1);
    }
}

#[test]
fn rollout_learns_the_traps_of_a_moved_and_collected_target_from_its_home() {
    let mut client = create_client();
    let target = client.spawn_service(2);
    let targets = vec![(client.identify_owner(target.root), 2)];
    let key = Some("rollout 1 created 5".into());
    let upgrade = UpgradeArguments { key, ..create_upgrade(client.service_module, ()) };
    client.call_method::<UpgradeReport>(target.admin, UPGRADE, upgrade);
    client.move_component(target.admin, 1).unwrap();
    client.try_call(target.root, "trap", ()).unwrap_err();
    terminate_component(&mut client, target);
    client.run_for(RETENTION * 3);
    let report =
        run_query(&mut client, 2, Query::TargetStates { includes_methods: false, targets });
    let Report::TargetStates(states) = &report else { panic!("report={report:?}") };
    assert!(matches!(states[..], [Lookup::Found(TargetState { trap_count: 1, .. })]), "{states:?}");
    assert_eq!(client.audit_state().table_row_counts["rollout_exits"], 1);
}

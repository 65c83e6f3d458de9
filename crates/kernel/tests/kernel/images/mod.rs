//! The rows of a component survive its move. The session is in shard 1, and most moves go from shard 2 to 3.

mod ledger;

use std::time::Duration;

use ledger::register_ledger;
use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_kernel::KernelConfig;
use vatwork_types::{TraceId, inspect::*, request::*, session::*};

use crate::{channels::read_log, support::*};

/// With this window, each step of an export waits for a round trip.
fn create_slow_client() -> Client {
    Client::with_config(
        3,
        KernelConfig {
            flow_credit_bytes: 1 << 16,
            min_range_deletion_row_count: 2,
            ..KernelConfig::default()
        },
    )
}

fn spawn_ledgers<const N: usize>(client: &mut Client, shards: [u32; N]) -> [Spawned; N] {
    let module = register_ledger(client);
    shards.map(|shard| from_value(&client.try_spawn(shard, module, ()).unwrap()))
}

#[track_caller]
fn wait_for_value<T: serde::de::DeserializeOwned>(client: &mut Client, request_id: u64) -> T {
    match client.wait_for_response(request_id) {
        Response::Settled(Ok(value)) => from_value(&value),
        response => panic!("response={response:?}"),
    }
}

/// Moves to shard 3, and calls `interfere` after `round_count` rounds. Returns false if the move had ended by then.
fn move_with_interference(
    client: &mut Client,
    admin: Slot,
    round_count: u32,
    interfere: impl FnOnce(&mut Client),
) -> bool {
    let request_id = client.submit_move(admin, 3, 5000);
    (0..round_count).for_each(|_| client.run_round());
    let is_running = client.find_final_response(request_id).is_none();
    interfere(client);
    client.audit_state();
    client.wait_for_move(request_id).unwrap();
    is_running
}

/// Runs `run_case` for each round of a move, until it returns false.
fn visit_rounds(min_count: usize, mut run_case: impl FnMut(u32) -> bool) {
    let count = (0..).take_while(|round_count| {
        println!("round_count={round_count}");
        run_case(*round_count)
    });
    let count = count.count();
    assert!(count >= min_count, "the move took only count={count} rounds");
}

fn create_send(target: Slot, method: &str) -> Command {
    Command::Send { target: target.0, method: method.into(), arguments: to_value(()) }
}

fn crash_leader(client: &mut Client, shard: u32) {
    client.run_slice(shard);
    client.restart_leader(shard);
}

fn count_rows(client: &mut Client, table: &str) -> u64 {
    client.run_until_idle();
    client.audit_state().table_row_counts.get(table).copied().unwrap_or(0)
}

fn release_names(client: &mut Client, slots: &[Slot]) {
    client.discard_all_results();
    let names = slots.iter().map(|slot| slot.0).collect();
    assert_eq!(client.run_command(Command::Release { names }), Response::Done);
}

#[test]
fn objects_keep_their_counts_when_either_leader_crashes_and_references_change_in_any_round() {
    for crashed_shard in [2, 3] {
        visit_rounds(15, |round_count| {
            let mut client = create_slow_client();
            let [ledger, neighbour, host] = spawn_ledgers(&mut client, [2, 2, 3]);
            let objects: Vec<Slot> = client.call_method(ledger.root, "chain", 600);
            let imports: Vec<Slot> = client.call_method(host.root, "chain", 50);
            client.call_method::<()>(ledger.root, "fill", (500, 100));
            let expected: (u64, u64) = client.call_method(ledger.root, "sum", ());
            client.call_method::<()>(ledger.root, "keep", &imports);
            client.call_method::<()>(neighbour.root, "keep", &objects[..400]);
            client.call_method::<()>(host.root, "keep", &objects[200..500]);
            let is_running =
                move_with_interference(&mut client, ledger.admin, round_count, |client| {
                    client.submit_command(create_call(neighbour.root, "clear", ()));
                    client.submit_command(create_call(host.root, "keep", &objects[450..]));
                    crash_leader(client, crashed_shard);
                });
            assert_eq!(client.call_method::<(u64, u64)>(ledger.root, "sum", ()), expected);
            assert_eq!(client.call_method::<u64>(objects[599], "add", 2), 2);
            assert_eq!(count_rows(&mut client, "own_occurrences"), 0);

            release_names(&mut client, &[objects, imports].concat());
            for root in [ledger.root, host.root] {
                client.call_method::<()>(root, "clear", ());
            }
            assert_eq!(count_rows(&mut client, "remote_objects"), 0);
            assert_eq!(client.inspect_owner(ledger.root).tables.durable_object_count, 1);
            is_running
        });
    }
}

#[test]
fn abandoned_objects_stay_abandoned_in_every_former_and_later_host() {
    let mut client = Client::new(3);
    let [ledger, keepers @ ..] = spawn_ledgers(&mut client, [2, 1, 2, 3]);
    let (module, mut objects) = (register_ledger(&mut client), Vec::<Slot>::new());
    for shard in [3, 2, 1, 3, 2] {
        objects.extend(client.call_method::<Vec<Slot>>(
            ledger.root,
            "create",
            ("transient", 1, ()),
        ));
        keepers.iter().for_each(|keeper| client.call_method(keeper.root, "keep", &objects));
        client.call_method::<UpgradeReport>(ledger.admin, UPGRADE, create_upgrade(module, ()));
        let live: Vec<Slot> = client.call_method(ledger.root, "create", ("transient", 1, ()));
        client.move_component(ledger.admin, shard).unwrap();
        for object in &objects {
            let reason = client.try_call(*object, "add", 1).unwrap_err().reason;
            assert!(matches!(reason, Reason::Abandoned { .. }), "reason={reason:?}");
        }
        assert_eq!(client.call_method::<u64>(live[0], "add", 1), 1);
        assert!(!objects.contains(&live[0]));
        objects.extend(live);
        assert!(count_rows(&mut client, "remote_objects") > 0);
    }
    release_names(&mut client, &objects);
    keepers.iter().for_each(|keeper| client.call_method(keeper.root, "clear", ()));
    assert_eq!(count_rows(&mut client, "remote_objects"), 0);
}

#[test]
fn inbox_dead_letters_timers_and_joins_continue_whenever_a_leader_crashes() {
    for crashed_shard in [2, 3] {
        visit_rounds(15, |round_count| {
            let mut client = create_slow_client();
            let [ledger, early, late, _] = spawn_ledgers(&mut client, [2, 1, 2, 3]);
            let [first, second] =
                [early, late].map(|peer| client.call_method::<[Slot; 1]>(peer.root, "open", ())[0]);
            client.call_method::<()>(ledger.root, "fill", (1000, 100));
            client.call_method::<()>(ledger.root, "join", [first, second]);
            client.call_method::<()>(ledger.root, "join", [first]);
            client.call_method::<()>(ledger.root, "set_timers", [4_000_000, 3_000_000]);
            client.run_command(create_send(ledger.root, "fail"));
            client.call_method::<()>(ledger.admin, SUSPEND, ());
            client.call_method::<()>(early.root, "settle", 7);
            client.call_method::<()>(early.root, "send_notes", (ledger.root, 0, 100));
            let large_call =
                client.submit_command(create_call(ledger.root, "echo", "x".repeat(100_000)));
            let is_running =
                move_with_interference(&mut client, ledger.admin, round_count, |client| {
                    crash_leader(client, crashed_shard);
                    client.submit_command(create_call(late.root, "settle", 8));
                });
            client.call_method::<()>(ledger.admin, RESUME, ());
            assert_eq!(wait_for_value::<String>(&mut client, large_call).len(), 100_000);
            client.run_for(Duration::from_secs(2));
            let (notes, joins): (Vec<_>, Vec<_>) = read_log(&mut client, ledger.root)
                .into_iter()
                .partition(|line| !line.starts_with('['));
            assert_eq!(notes, Vec::from_iter((0..100).map(|number| number.to_string())));
            assert_eq!(joins, ["[Some(7)]", "[Some(7), Some(8)]"]);
            client.run_until_idle();
            assert_eq!(read_log(&mut client, ledger.root)[102..], ["3000000", "4000000"]);
            let sequence = client.list_dead_letters(ledger.root)[0].sequence;
            client.call_method::<()>(
                ledger.admin,
                DISCARD_DEAD_LETTER,
                DeadLetterArguments { sequence },
            );
            assert_eq!(
                count_rows(&mut client, "dead_letters") + count_rows(&mut client, "watchers"),
                0
            );
            is_running
        });
    }
}

#[test]
fn messages_and_followers_of_a_promise_that_settles_in_any_round_are_served_in_order() {
    visit_rounds(15, |round_count| {
        let mut client = create_slow_client();
        let [ledger, neighbour, decider, target] = spawn_ledgers(&mut client, [2, 2, 2, 1]);
        let [promise]: [Slot; 1] = client.call_method(decider.root, "open", ());
        client.call_method::<()>(ledger.root, "fill", (1000, 100));
        for (sender, start, end) in [(ledger, 0, 600), (neighbour, 1000, 1020), (ledger, 600, 620)]
        {
            client.call_method::<()>(sender.root, "send_notes", (promise, start, end));
        }
        let followers = [ledger, neighbour, ledger]
            .map(|follower| client.submit_command(create_call(follower.root, "follow", promise)));
        client.run_until_idle();
        let is_running = move_with_interference(&mut client, ledger.admin, round_count, |client| {
            client.submit_command(create_call(decider.root, "settle", target.root));
        });
        for request_id in followers {
            assert_eq!(wait_for_value::<Slot>(&mut client, request_id), target.root);
        }
        client.call_method::<()>(ledger.root, "send_notes", (promise, 620, 630));
        assert_eq!(count_rows(&mut client, "dependencies"), 0);
        let numbers =
            read_log(&mut client, target.root).into_iter().map(|line| line.parse::<u64>().unwrap());
        let numbers: (Vec<u64>, Vec<u64>) = numbers.partition(|number| *number < 1000);
        assert_eq!(numbers, ((0..630).collect(), (1000..1020).collect()));
        is_running
    });
}

#[test]
fn rejected_result_of_a_one_way_message_is_a_dead_letter_in_the_new_host() {
    let mut client = Client::new(3);
    let [ledger] = spawn_ledgers(&mut client, [2]);
    for shard in [3, 1, 2, 3] {
        client.run_command(create_send(ledger.root, "defer"));
        client.move_component(ledger.admin, shard).unwrap();
    }
    client.run_until_idle_for(TREE_IDLE_TIME);
    client.call_method::<()>(ledger.root, "clear", ());
    assert_eq!(count_rows(&mut client, "dead_letters"), 4);
    assert_eq!(client.list_dead_letters(ledger.root).len(), 4);
}

#[test]
fn modules_are_copied_once_without_the_registry_and_the_previous_one_still_starts() {
    const MODULE_BYTES: u64 = 600_000;
    let mut client = Client::new(3);
    client.engine.min_module_bytes.set(MODULE_BYTES as usize);
    let ledgers = spawn_ledgers(&mut client, [2, 2]);
    let module = register_ledger(&mut client);
    for ledger in ledgers {
        client.call_method::<UpgradeReport>(ledger.admin, UPGRADE, create_upgrade(module, ()));
    }
    client.is_registry_down = true;
    client.engine.clear_cache();
    let written_bytes = ledgers.map(|ledger| {
        client.traffic = Traffic::default();
        client.move_component(ledger.admin, 3).unwrap();
        client.traffic.write_bytes
    });
    assert!(written_bytes[0] > 2 * MODULE_BYTES && written_bytes[1] < 10_000, "{written_bytes:?}");
    client.restart_leader(3);
    let rollback = UpgradeArguments { module: None, ..create_upgrade(module, ()) };
    let report: UpgradeReport = client.call_method(ledgers[1].admin, UPGRADE, rollback);
    assert_eq!((report.previous_module, report.incarnation), (module, 3));
    assert_eq!(count_rows(&mut client, "components"), 2);
}

#[test]
fn large_image_moves_in_bounded_batches_while_both_shards_serve_others() {
    let mut client = Client::new(3);
    let [ledger, neighbours @ ..] = spawn_ledgers(&mut client, [2, 2, 3]);
    (0..20).for_each(|_| client.call_method::<()>(ledger.root, "fill", (1000, 500)));
    client.run_until_idle();
    let request_id = client.submit_move(ledger.admin, 3, 5000);
    let (mut calls, mut max_round_bytes) = (Vec::new(), 0);
    while client.find_final_response(request_id).is_none() {
        calls
            .extend(neighbours.map(|peer| client.submit_command(create_call(peer.root, "add", 1))));
        client.traffic = Traffic::default();
        client.run_round();
        max_round_bytes = client.traffic.write_bytes.max(max_round_bytes);
        let overdue_calls = &calls[..calls.len().saturating_sub(2 * 8)];
        assert!(overdue_calls.iter().all(|call| client.find_final_response(*call).is_some()));
    }
    assert!(max_round_bytes < 2 << 20, "max_round_bytes={max_round_bytes}");
    client.wait_for_move(request_id).unwrap();
    assert_eq!(count_rows(&mut client, "elements"), 20_000);
    assert!(client.get_shard(2).state.rows.borrow().len() < 100);
}

#[test]
fn pause_is_estimated_from_the_sizes_of_records_and_of_queued_messages() {
    let mut client = Client::new(3);
    let [large, suspended, small] = spawn_ledgers(&mut client, [2, 2, 2]);
    client.call_method::<()>(suspended.admin, SUSPEND, ());
    for _ in 0..10 {
        client.call_method::<()>(large.root, "fill", (10, 60_000));
        client.call_method::<()>(small.root, "fill", (10, 10));
        client.submit_command(create_call(suspended.root, "echo", "x".repeat(600_000)));
        client.run_until_idle();
    }
    let results = [large, suspended, small].map(|ledger| {
        let request_id = client.submit_move(ledger.admin, 3, 40);
        client.wait_for_move(request_id)
    });
    let is_refused =
        results.clone().map(|result| matches!(result, Err(ServiceError::PauseTooLong { .. })));
    assert_eq!((is_refused, results[2].is_ok()), ([true, true, false], true), "{results:?}");
}

#[test]
fn queries_in_any_round_of_a_move_see_all_rows_of_the_component_or_none() {
    let mut client = create_slow_client();
    let [ledger, _] = spawn_ledgers(&mut client, [2, 3]);
    let (component, module) = (client.identify_owner(ledger.root), register_ledger(&mut client));
    client.call_method::<UpgradeReport>(ledger.admin, UPGRADE, create_upgrade(module, ()));
    client.call_method::<Vec<Slot>>(ledger.root, "chain", 1000);
    client.call_method::<()>(ledger.root, "log", 10);
    let trace = TraceId(client.next_sequence);
    client.call_method::<()>(ledger.root, "set_timers", [60_000_000]);
    client.run_command(create_send(ledger.root, "fail"));
    client.run_until_idle();
    let filter = ComponentFilter { exits: ExitFilter::WithDeadLetters, ..Default::default() };
    let queries = [
        Query::Logs { component, after: None, limit: 100 },
        Query::Upgrades,
        Query::Trace { trace, cursor: Vec::new() },
        // This tag is that of the dead letters.
        Query::ComponentSearch { filter, cursor: vec![8] },
    ];
    let (request_id, mut query_ids) = (client.submit_move(ledger.admin, 3, 5000), Vec::new());
    while client.find_final_response(request_id).is_none() {
        for (shard, query) in
            [2, 3].into_iter().flat_map(|shard| queries.clone().map(|query| (shard, query)))
        {
            query_ids.push(client.send_request(shard, OPERATOR, ShardRequest::Inspect(query)));
        }
        client.run_round();
    }
    let mut refusal_count = 0;
    for query_id in query_ids {
        match client.wait_for_response(query_id) {
            Response::Report(ref report) if let Report::Logs(records) = &**report => {
                assert_eq!(records.len(), 10)
            }
            Response::Report(_) | Response::Refused(RequestError::Moved { .. }) => {}
            Response::Refused(RequestError::Overloaded { .. }) => refusal_count += 1,
            response => panic!("response={response:?}"),
        }
    }
    assert!(refusal_count > 0);
}

#[test]
fn former_host_has_no_stale_cache_of_elements_that_changed_elsewhere() {
    for min_range_deletion_row_count in [2, 100_000] {
        let config = KernelConfig { min_range_deletion_row_count, ..KernelConfig::default() };
        let mut client = Client::with_config(3, config);
        let [ledger] = spawn_ledgers(&mut client, [2]);
        client.call_method::<()>(ledger.root, "fill", (900, 10));
        client.call_method::<()>(ledger.root, "truncate", 300);
        client.run_until_idle();
        for (length, added_count) in [(100, 0), (100, 1500), (1600, 0)] {
            client.call_method::<bool>(ledger.root, "scan", 300);
            client.call_method::<(u64, u64)>(ledger.root, "sum", ());
            client.move_component(ledger.admin, 3).unwrap();
            client.call_method::<()>(ledger.root, "truncate", length);
            client.call_method::<()>(ledger.root, "fill", (added_count, 20));
            let expected: (u64, u64) = client.call_method(ledger.root, "sum", ());
            client.move_component(ledger.admin, 2).unwrap();
            assert_eq!(client.call_method::<(u64, u64)>(ledger.root, "sum", ()), expected);
            assert_eq!(client.call_method::<bool>(ledger.root, "scan", 300), expected.0 > 300);
        }
        client.call_method::<()>(ledger.root, "truncate", 1);
        assert_eq!(count_rows(&mut client, "elements"), 1);
    }
}

#[test]
fn move_waits_until_a_dropped_collection_is_deleted() {
    let mut client = Client::new(3);
    let [ledger, _] = spawn_ledgers(&mut client, [2, 3]);
    (0..10).for_each(|_| client.call_method::<()>(ledger.root, "fill", (3000, 10)));
    client.call_method::<()>(ledger.root, "clear", ());
    client.move_component(ledger.admin, 3).unwrap();
    assert_eq!(count_rows(&mut client, "elements"), 0);
}

#[test]
fn pause_is_estimated_from_the_followers_of_one_promise_and_of_many() {
    for method in ["follow_kept", "follow_call"] {
        let mut client = Client::new(3);
        let [ledger, peer] = spawn_ledgers(&mut client, [2, 1]);
        let [promise]: [Slot; 1] = client.call_method(peer.root, "open", ());
        client.call_method::<()>(
            ledger.root,
            "keep",
            if method == "follow_kept" { promise } else { peer.root },
        );
        let calls =
            Calls { target: ledger.root, method: method.into(), count: 3000, retry_count: 0 };
        client.call_method::<()>(peer.root, "call_many", calls);
        client.run_until_idle();
        let request_id = client.submit_move(ledger.admin, 3, 30);
        let result = client.wait_for_move(request_id);
        assert!(matches!(result, Err(ServiceError::PauseTooLong { .. })), "{result:?}");
        client.move_component(ledger.admin, 3).unwrap();
        client.call_method::<()>(peer.root, "settle", ());
        assert_eq!(count_rows(&mut client, "watchers"), 0);
    }
}

#[test]
fn module_that_is_deleted_between_the_offer_and_the_image_is_stored_again() {
    let mut client = Client::new(3);
    let module = register_ledger(&mut client);
    let ledger: Spawned = from_value(&client.try_spawn(2, module, ()).unwrap());
    client.run_until_idle();
    // The hold does not reach the session's shard.
    client.broken_links.insert((2, 1));
    let request_id = client.submit_move(ledger.admin, 3, 5000);
    client.run_for(Duration::from_millis(50));
    let has_module = |client: &mut Client| {
        let state = StateHandle(client.get_shard(3).state.clone());
        vatwork_kernel::read_stored_module(&state, module).is_some()
    };
    assert!(has_module(&mut client));
    for _ in 0..33 {
        let [other] = spawn_ledgers(&mut client, [3]);
        client.call_method::<()>(other.admin, TERMINATE, TerminateArguments { reason: "".into() });
    }
    assert!(!has_module(&mut client));
    client.broken_links.clear();
    client.wait_for_move(request_id).unwrap();
    client.run_until_idle();
    client.is_registry_down = true;
    client.restart_leader(3);
    assert_eq!(client.call_method::<u64>(ledger.root, "add", 2), 2);
    client.audit_state();
}

//! The events of a component that has left its home, which is shard 2.

use std::time::Duration;

use vatwork_abi::{limits::MAX_MODULE_STREAM_COUNT, services::*};
use vatwork_kernel::{KernelConfig, SHARD_FORMAT};
use vatwork_types::{format::FormatVersion, session::Command};

use super::*;

#[test]
fn events_keep_their_order_while_moves_wait_for_an_unreachable_home() {
    let config = KernelConfig { flow_credit_bytes: 20_000, ..KernelConfig::default() };
    let mut client = Client::with_config(4, config);
    let Spawned { root, admin } = spawn_producer(&mut client, 2);
    let numbers = Vec::from_iter(0..400);
    let mut host = 2;
    for (numbers, destination) in numbers.chunks(80).zip([3, 4, 2, 4, 3]) {
        client.broken_links.insert((host, 2));
        // The events then fill the channel's window, and its flow queue.
        append_trades(&mut client, root, numbers);
        let request_id = client.submit_move(admin, destination, 5000);
        client.run_for(Duration::from_millis(100));
        client.restart_leader(2);
        client.broken_links.clear();
        if client.wait_for_move(request_id).is_err() {
            client.run_until_idle();
            client.move_component(admin, destination).unwrap();
        }
        host = destination;
    }
    client.run_until_idle();
    assert_eq!(read_trades(&mut client, 2).0, numbers);
    assert_eq!([3, 4].map(|shard| read_trades(&mut client, shard).0.len()), [0, 0]);
    client.audit_state();
}

#[test]
fn termination_proof_follows_the_last_event() {
    let mut client = Client::new(3);
    let Spawned { root, admin } = spawn_producer(&mut client, 2);
    client.move_component(admin, 3).unwrap();
    let monitor = client.submit_command(Command::Monitor { object: root.0 });
    let numbers = Vec::from_iter(0..5000);
    client.submit_command(create_call(root, "append", (TRADES, &numbers, 500)));
    client.submit_command(create_call(root, "append", (TRADES, [5000], 0)));
    client.run_until(|cluster| cluster.get_statistics(3).message_count > 0);
    client.submit_command(create_call(admin, TERMINATE, TerminateArguments { reason: "".into() }));
    client.wait_for_response(monitor);
    assert!(client.get_statistics(2).stream_event_count > 5000);
}

/// Requests 1,000 events of 10 kB while the home is unreachable for 20 s. Returns how many had committed by then, and
/// how many reach the home in the end.
fn append_during_outage(config: KernelConfig) -> (usize, usize) {
    let mut client = Client::with_config(3, config);
    let [producer, bystander] = [2, 3].map(|shard| spawn_producer(&mut client, shard));
    client.move_component(producer.admin, 3).unwrap();
    client.run_until_idle();
    client.broken_links.extend([(3, 2), (2, 3)]);
    let request_ids = Vec::from_iter((0..1000).map(|number| {
        client.submit_command(create_call(producer.root, "append", (TRADES, [number], 10_000)))
    }));
    let list_committed_numbers = |client: &Client| -> Vec<u64> {
        let is_fulfilled =
            |id| matches!(client.find_final_response(id), Some(Response::Settled(Ok(_))));
        Vec::from_iter((0..1000).filter(|number| is_fulfilled(request_ids[*number as usize])))
    };
    client.run_for(Duration::from_secs(20));
    let early_count = list_committed_numbers(&client).len();
    append_trades(&mut client, bystander.root, &[1]);
    client.audit_state();

    client.broken_links.clear();
    client.run_until_idle();
    let numbers = list_committed_numbers(&client);
    assert_eq!(read_trades(&mut client, 2).0, numbers);
    assert_eq!(client.inspect_owner(producer.root).storage.queued_bytes, 0);
    client.audit_state();
    println!("early_count={early_count} final_count={}", numbers.len());
    (early_count, numbers.len())
}

/// The overdraft lets a backlog grow with the root of the time.
#[test]
fn credit_slows_a_component_whose_home_is_unreachable() {
    let (early_count, final_count) = append_during_outage(KernelConfig::default());
    assert!((100..800).contains(&early_count) && final_count == 1000);
}

#[test]
fn quota_bounds_the_events_that_wait_for_an_unreachable_home() {
    let config = KernelConfig { storage_quota_bytes: 2 << 20, ..KernelConfig::default() };
    assert!((200..300).contains(&append_during_outage(config).0));
}

fn try_append(client: &mut Client, producer: Spawned, stream: String) -> Outcome {
    client.try_call(producer.root, "append", (stream, [1], 0))
}

#[test]
fn move_makes_no_append_trap_in_the_host_or_in_the_home() {
    let mut client = Client::new(3);
    let [visitor, resident] = [2, 3].map(|shard| spawn_producer(&mut client, shard));
    let other_module = register_producer(&client, "other");
    let other = from_value(&client.try_spawn(2, other_module, ()).unwrap());
    // With `starts`, each module then has its limit in each shard. The visitor also uses the other module's names.
    let append_to_all = |client: &mut Client, producer, prefix| {
        for index in 1..MAX_MODULE_STREAM_COUNT {
            try_append(client, producer, format!("{prefix}-{index}")).unwrap();
        }
    };
    append_to_all(&mut client, other, "other");
    append_to_all(&mut client, visitor, "visitor");
    client.move_component(visitor.admin, 3).unwrap();
    append_to_all(&mut client, visitor, "visitor");
    append_to_all(&mut client, visitor, "other");
    append_to_all(&mut client, resident, "resident");
    append_to_all(&mut client, visitor, "visitor");
    try_append(&mut client, resident, "visitor-1".into()).unwrap_err();
    client.audit_state();
}

#[test]
fn conversion_frees_the_names_that_visitors_have_taken_in_format_version_4() {
    const STREAMS_TAG: u8 = 162;
    let mut client = Client::new(3);
    let visitor = spawn_producer(&mut client, 2);
    client.move_component(visitor.admin, 3).unwrap();
    append_trades(&mut client, visitor.root, &[1]);
    client.run_until_idle();
    let stream_counts = [2, 3].map(|shard| {
        let mut rows = client.get_shard(shard).state.rows.borrow().clone();
        assert!(rows.keys().any(|key| key[0] == STREAMS_TAG));
        rows.get_mut(SHARD_FORMAT.version_key).unwrap()[0] = FormatVersion::V4.0;
        let rows = SHARD_FORMAT.migrate_rows(rows, FormatVersion::V5);
        rows.keys().filter(|key| key[0] == STREAMS_TAG).count()
    });
    assert_eq!(stream_counts, [2, 0]);
}

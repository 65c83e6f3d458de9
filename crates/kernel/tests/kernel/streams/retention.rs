//! The limits of age, size and names.

use std::time::Duration;

use vatwork_abi::limits::*;
use vatwork_kernel::KernelConfig;
use vatwork_types::session::Capability;

use super::*;
use crate::spawn_trees::import_capability;

const RETENTION: Duration = Duration::from_secs(20);
const RETENTION_BYTES: u64 = 1 << 20;

fn create_client(shard_count: u32) -> Client {
    let (stream_retention, stream_retention_bytes) = (RETENTION, RETENTION_BYTES);
    let config = KernelConfig { stream_retention, stream_retention_bytes, ..Default::default() };
    Client::with_config(shard_count, config)
}

#[test]
fn only_a_reader_that_has_missed_an_expired_event_is_told_so() {
    let mut client = create_client(1);
    let root = spawn_producer(&mut client, 1).root;
    append_trades(&mut client, root, &[1, 2]);
    let resume = read_trades(&mut client, 1).1;
    client.call_method::<()>(root, "append", ("other", [1], 0));
    client.run_for(RETENTION / 2);
    append_trades(&mut client, root, &[3]);
    client.restart_leader(1);
    client.run_for(RETENTION / 2 + Duration::from_secs(2));

    let result = read_page(&mut client, 1, create_read(StreamPosition::START));
    assert_eq!(result, Err(StreamError::Expired { resume }));
    for start in [StreamStart::After(resume), StreamStart::Oldest] {
        assert_eq!(read_numbers(&mut client, 1, StreamRead::new(TRADES, start)).unwrap().0, [3]);
    }
    let unused = StreamRead::new("unused", StreamStart::After(StreamPosition::START));
    let end = read_page(&mut client, 1, unused).unwrap().next;

    client.run_for(RETENTION / 2);
    let row_counts = client.audit_state().table_row_counts;
    assert_eq!(["streams", "stream_chunks"].map(|table| row_counts.get(table)), [None, None]);
    assert_eq!(client.get_statistics(1).stream_retained_bytes, 0);
    append_trades(&mut client, root, &[4]);
    let result = read_page(&mut client, 1, create_read(resume));
    assert_eq!(result, Err(StreamError::Expired { resume: end }));
    assert_eq!(read_numbers(&mut client, 1, create_read(end)).unwrap().0, [4]);
}

#[test]
fn flood_stays_near_the_size_limit_and_evicts_no_other_stream() {
    let mut client = create_client(1);
    let root = spawn_producer(&mut client, 1).root;
    let trades = Vec::from_iter(0..400);
    client.call_method::<()>(root, "append", (TRADES, &trades, 1000));
    for number in 0..1000 {
        client.submit_command(create_call(root, "append", ("flood", [number; 20], 2000)));
    }
    let mut max_bytes = 0;
    client.run_until(|cluster| {
        let statistics = cluster.get_statistics(1);
        max_bytes = statistics.stream_retained_bytes.max(max_bytes);
        statistics.stream_event_count > 20_400
    });
    println!("max_bytes={max_bytes}");
    assert!(max_bytes < 2 * RETENTION_BYTES, "max_bytes={max_bytes}");
    client.run_until_idle();
    let retained_bytes = client.get_statistics(1).stream_retained_bytes;
    assert!((RETENTION_BYTES * 9 / 10..=RETENTION_BYTES).contains(&retained_bytes));
    assert_eq!(read_trades(&mut client, 1).0, trades);
    let read = StreamRead::new("flood", StreamStart::Oldest);
    assert_eq!(read_numbers(&mut client, 1, read).unwrap().0.last(), Some(&999));
    client.audit_state();
}

#[test]
fn names_are_limited_for_each_spawn_tree_until_their_events_expire() {
    let mut client = create_client(2);
    let create_stream = |client: &mut Client, producer, index: usize| {
        client.try_call(producer, "append", (format!("stream-{index}"), [1], 0))
    };
    // The last module has the name of the first.
    let producers = Vec::from_iter((0..18).map(|index| {
        let module = register_producer(&client, &format!("module-{}", index % 17));
        from_value::<Spawned>(&client.try_spawn(1, module, ()).unwrap()).root
    }));
    // `starts` is the first name of the first producer.
    let mut stream_count = 1;
    for (index, producer) in producers.iter().enumerate() {
        while stream_count < (index + 1) * MAX_MODULE_STREAM_COUNT {
            create_stream(&mut client, *producer, stream_count).unwrap();
            stream_count += 1;
        }
        let cause = format!("{:?}", create_stream(&mut client, *producer, stream_count));
        assert!(cause.contains("module_stream_count=65 exceeds limit=64"), "{cause}");
    }
    create_stream(&mut client, producers[0], stream_count - 1).unwrap();

    // A descendant with the module's name shares the limit of its tree's root.
    let module = register_producer(&client, "module-0");
    let spawner = import_capability(&mut client, Capability::Spawner);
    let mut descendant = producers[0];
    for _ in 0..2 {
        let (arguments, labels, placement) =
            (Value::null(), Default::default(), Placement::Shard(1));
        let request = SpawnArguments { module, arguments, labels, placement, key: None };
        descendant = client.call_method::<Spawned>(descendant, "spawn", (spawner, request)).root;
        let cause = format!("{:?}", create_stream(&mut client, descendant, stream_count));
        assert!(cause.contains("module_stream_count=65 exceeds limit=64"), "{cause}");
    }

    client.restart_leader(1);
    client.run_for(RETENTION + Duration::from_secs(5));
    assert_eq!(client.audit_state().table_row_counts.get("streams"), None);
    create_stream(&mut client, producers[0], stream_count).unwrap();
}

#[test]
fn moved_component_has_a_limit_of_names_and_leaves_those_of_its_home_free() {
    let mut client = create_client(3);
    let [visitor, neighbor, resident] = [2, 2, 2].map(|shard| spawn_producer(&mut client, shard));
    for producer in [visitor, neighbor] {
        client.move_component(producer.admin, 3).unwrap();
    }
    let create_stream = |client: &mut Client, producer: Spawned, index: usize| {
        client.try_call(producer.root, "append", (format!("stream-{index}"), [1], 0))
    };
    for index in 0..MAX_VISITOR_STREAM_COUNT {
        create_stream(&mut client, visitor, index).unwrap();
    }
    let cause = format!("{:?}", create_stream(&mut client, visitor, MAX_VISITOR_STREAM_COUNT));
    assert!(cause.contains("visitor_stream_count=1025"), "{cause}");
    create_stream(&mut client, resident, MAX_VISITOR_STREAM_COUNT).unwrap();
    create_stream(&mut client, neighbor, MAX_VISITOR_STREAM_COUNT).unwrap();

    client.restart_leader(3);
    client.run_for(RETENTION + Duration::from_secs(5));
    assert_eq!(client.audit_state().table_row_counts.get("streams"), None);
    create_stream(&mut client, visitor, MAX_VISITOR_STREAM_COUNT).unwrap();
}

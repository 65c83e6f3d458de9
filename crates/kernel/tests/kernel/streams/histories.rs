//! Positions and the backed-up end across restores, forced recoveries and replacements.

use std::{rc::Rc, time::Duration};

use vatwork_kernel::read_stream_end;
use vatwork_types::{Epoch, ShardId};

use super::*;
use crate::lost_shards::replace_shard;

fn confirm_backup(client: &mut Client, position: StreamPosition) -> Response {
    client.run_request(1, ShardRequest::ConfirmStreamBackup(position))
}

fn read_backed_up_trades(client: &mut Client) -> Vec<u64> {
    let read = StreamRead { only_backed_up: true, ..create_read(StreamPosition::START) };
    read_numbers(client, 1, read).unwrap().0
}

/// Returns a copy of shard 1, and the end of its partition.
fn copy_partition(client: &Client) -> (Rc<ShardState>, StreamPosition) {
    let state = client.copy_state(1);
    (state.clone(), read_stream_end(&StateHandle(state)))
}

/// Returns the root of `component` in a new session.
fn import_again(client: &mut Client, component: vatwork_types::ComponentId) -> Slot {
    client.open_session();
    client.import_root(component)
}

#[test]
fn backed_up_read_stops_and_waits_at_the_highest_confirmed_position() {
    let mut client = Client::new(1);
    let root = spawn_producer(&mut client, 1).root;
    append_trades(&mut client, root, &[1, 2, 3]);
    let events = read_page(&mut client, 1, create_read(StreamPosition::START)).unwrap().events;
    assert_eq!(read_backed_up_trades(&mut client), [0_u64; 0]);
    let read = create_read(StreamPosition::START);
    let waiter =
        send_read(&mut client, 1, StreamRead { only_backed_up: true, max_wait_ms: 9000, ..read });
    client.run_for(Duration::from_millis(100));

    assert_eq!(confirm_backup(&mut client, events[1].0), Response::Done);
    assert!(client.find_final_response(waiter).is_some());
    assert_eq!(list_numbers(&wait_for_page(&mut client, waiter).unwrap()), [1, 2]);
    assert_eq!(confirm_backup(&mut client, events[0].0), Response::Done);
    let last = events[2].0;
    for foreign in
        [StreamPosition { sequence: 9, ..last }, StreamPosition { epoch: Epoch(9), ..last }]
    {
        let response = confirm_backup(&mut client, foreign);
        assert!(matches!(response, Response::Refused(RequestError::Conflict { .. })));
    }
    client.restart_leader(1);
    assert_eq!(read_backed_up_trades(&mut client), [1, 2]);
    let read = StreamRead { only_backed_up: true, ..create_read(last) };
    assert_eq!(read_numbers(&mut client, 1, read), Ok((Vec::new(), last)));
}

#[test]
fn restore_keeps_the_positions_in_its_backup_and_refuses_later_ones() {
    let mut client = Client::new(1);
    let root = spawn_producer(&mut client, 1).root;
    let component = client.identify_owner(root);
    append_trades(&mut client, root, &[1]);
    let early = read_trades(&mut client, 1).1;
    append_trades(&mut client, root, &[2]);
    let (backup, resume) = copy_partition(&client);
    append_trades(&mut client, root, &[3]);
    let same_epoch = read_trades(&mut client, 1).1;
    client.restart_leader(1);
    append_trades(&mut client, root, &[4]);
    let later_epoch = read_trades(&mut client, 1).1;

    client.restore_shard(1, &backup, 77);
    // The second pass has reused the sequence numbers of the lost events.
    for new_numbers in [&[][..], &[5, 6, 7]] {
        let root = import_again(&mut client, component);
        append_trades(&mut client, root, new_numbers);
        for position in [same_epoch, later_epoch] {
            let result = read_page(&mut client, 1, create_read(position));
            assert_eq!(result, Err(StreamError::Rewound { resume }));
        }
        let page = read_page(&mut client, 1, create_read(early)).unwrap();
        assert_eq!((list_numbers(&page), page.generation), ([&[2], new_numbers].concat(), 77));
        assert_eq!(read_backed_up_trades(&mut client), [1, 2]);
    }
    let first_restore = read_trades(&mut client, 1).1;
    client.restore_shard(1, &backup, 78);
    let root = import_again(&mut client, component);
    append_trades(&mut client, root, &[8, 9, 10]);
    let result = read_page(&mut client, 1, create_read(first_restore));
    assert_eq!(result, Err(StreamError::Rewound { resume: StreamPosition::START }));
}

#[test]
fn position_of_another_cluster_resumes_at_the_first_event() {
    let mut client = Client::new(1);
    let root = spawn_producer(&mut client, 1).root;
    append_trades(&mut client, root, &[1, 2]);
    let end = read_trades(&mut client, 1).1;
    let epoch = vatwork_types::Epoch(end.epoch.0 + 1000);
    let position = StreamPosition { epoch, sequence: end.sequence + 5 };
    let result = read_page(&mut client, 1, create_read(position));
    assert_eq!(result, Err(StreamError::Rewound { resume: StreamPosition::START }));
}

// known issue: Lost data and wrong answers
// trigger: A consumer passes another installation's cursor, with `allows_rewind`, to a cluster that has been
//   restored or recovered
// effect: It can [skip earlier events](journal/bugs/rewind-resumes-at-wrong-event.md).
// avoid: Start without a cursor in a new installation.
#[test]
#[should_panic(expected = "the position of another cluster skips events")]
fn expected_failure_of_another_clusters_position_after_a_restore() {
    let mut client = Client::new(1);
    let root = spawn_producer(&mut client, 1).root;
    append_trades(&mut client, root, &[1, 2]);
    let (backup, end) = copy_partition(&client);
    client.restore_shard(1, &backup, 77);
    let epoch = vatwork_types::Epoch(end.epoch.0 + 1000);
    let position = StreamPosition { epoch, sequence: end.sequence + 5 };
    let result = read_page(&mut client, 1, create_read(position));
    let expected = Err(StreamError::Rewound { resume: StreamPosition::START });
    assert_eq!(result, expected, "the position of another cluster skips events");
}

/// The forced replica has uncommitted events of a deposed leader, with the generation and the numbers of other events.
#[test]
fn position_of_another_branch_of_the_same_generation_is_refused() {
    let mut client = Client::new(1);
    let root = spawn_producer(&mut client, 1).root;
    let common_rows = client.copy_state(1).rows.take();
    append_trades(&mut client, root, &[1, 2, 3]);
    let deposed_state = client.copy_state(1);
    client.get_shard(1).state.rows.replace(common_rows);
    client.restart_leader(1);
    client.next_sequence -= 1;
    append_trades(&mut client, root, &[4]);
    let position = read_trades(&mut client, 1).1;

    client.force_recovery(1, deposed_state);
    let result = read_page(&mut client, 1, create_read(position));
    assert!(matches!(result, Err(StreamError::Rewound { .. })), "result={result:?}");
}

#[test]
fn replacement_keeps_the_stale_events_and_reports_the_gap_after_them() {
    let mut client = Client::new(3);
    let [lost, moved] = [(); 2].map(|()| spawn_producer(&mut client, 3));
    client.move_component(moved.admin, 2).unwrap();
    append_trades(&mut client, lost.root, &[1]);
    client.run_until_idle();
    let (stale_state, stale_end) = (client.copy_state(3), read_trades(&mut client, 3).1);
    append_trades(&mut client, lost.root, &[2]);
    let lost_end = read_trades(&mut client, 3).1;
    client.run_until_idle();
    client.force_recovery(3, stale_state);
    client.run_until(|cluster| cluster.list_lost_shards().contains(&ShardId(3)));
    replace_shard(&mut client);
    append_trades(&mut client, moved.root, &[3]);
    client.run_until_idle();

    let page = read_page(&mut client, 3, create_read(StreamPosition::START)).unwrap();
    assert_eq!((list_numbers(&page), page.next, page.is_at_end), (vec![1], stale_end, false));
    let result = read_page(&mut client, 3, create_read(lost_end));
    assert_eq!(result, Err(StreamError::Rewound { resume: stale_end }));
    let Err(StreamError::Lost { resume }) = read_page(&mut client, 3, create_read(stale_end))
    else {
        panic!("the gap was not reported");
    };
    assert_eq!(read_numbers(&mut client, 3, create_read(resume)).unwrap().0, [3]);
    let new_read = StreamRead::new("new", StreamStart::Oldest);
    assert_eq!(read_numbers(&mut client, 3, new_read).unwrap().0, [0_u64; 0]);
    client.audit_state();
}

#[test]
fn home_reports_one_gap_for_the_components_that_are_lost_with_their_host() {
    let mut client = Client::new(3);
    let producers = [(); 2].map(|()| spawn_producer(&mut client, 2));
    for producer in producers {
        client.move_component(producer.admin, 3).unwrap();
    }
    append_trades(&mut client, producers[0].root, &[1]);
    client.run_until_idle();
    let end = read_trades(&mut client, 2).1;
    client.broken_links.insert((3, 2));
    append_trades(&mut client, producers[0].root, &[2]);
    client.force_recovery(3, Default::default());
    client.broken_links.clear();
    client.run_until(|cluster| cluster.list_lost_shards().contains(&ShardId(3)));
    let waiter = send_read(&mut client, 2, StreamRead { max_wait_ms: 9000, ..create_read(end) });
    client.run_round();
    replace_shard(&mut client);

    assert!(matches!(wait_for_page(&mut client, waiter), Err(StreamError::Lost { .. })));
    let Err(StreamError::Lost { resume }) = read_page(&mut client, 2, create_read(end)) else {
        panic!("the gap was not reported");
    };
    assert_eq!(read_numbers(&mut client, 2, create_read(resume)), Ok((Vec::new(), resume)));
}

/// A deposed leader has appended events in two batches, and its successor has moved the producer without them.
#[test]
fn replacement_omits_the_events_that_are_not_known_to_have_committed() {
    let mut client = Client::new(2);
    let producer = spawn_producer(&mut client, 1);
    let component = client.identify_owner(producer.root);
    append_trades(&mut client, producer.root, &[1]);
    let confirmed_end = read_trades(&mut client, 1).1;
    for number in [2, 3] {
        client.submit_command(create_call(producer.root, "append", (TRADES, [number], 0)));
        client.run_slice(1);
    }
    let deposed_state = client.fork_deposed_leader(1);
    client.next_sequence -= 2;
    assert_eq!(
        read_stream_end(&StateHandle(deposed_state.clone())).sequence,
        confirmed_end.sequence + 2
    );
    client.move_component(producer.admin, 2).unwrap();
    client.force_recovery(1, deposed_state);
    replace_shard(&mut client);
    let root = import_again(&mut client, component);
    append_trades(&mut client, root, &[4]);
    client.run_until_idle();

    let page = read_page(&mut client, 1, create_read(StreamPosition::START)).unwrap();
    assert_eq!((list_numbers(&page), page.next), (vec![1], confirmed_end));
    let Err(StreamError::Lost { resume }) = read_page(&mut client, 1, create_read(page.next))
    else {
        panic!("the gap was not reported");
    };
    assert_eq!(read_numbers(&mut client, 1, create_read(resume)).unwrap().0, [4]);
}

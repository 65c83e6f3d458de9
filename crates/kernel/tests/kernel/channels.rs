//! Traffic between shards.

use std::time::Duration;

use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_kernel::Kernel;
use vatwork_types::{
    ShardId,
    inspect::*,
    session::Command,
    state_machine::{LeaderStateMachine, SliceBudget},
};

use crate::support::*;

pub fn read_log(client: &mut Client, root: Slot) -> Vec<String> {
    match client.query_owner(root, |component| Query::Logs { component, after: None, limit: 5000 })
    {
        Report::Logs(records) => records.into_iter().map(|record| record.message).collect(),
        report => panic!("expected logs, not {report:?}"),
    }
}

#[test]
fn acknowledgements_share_the_frames_and_commits_of_calls() {
    let mut client = Client::new(2);
    let counter = client.spawn_service(2).root;
    client.run_until_idle();
    client.traffic = Traffic::default();
    for total in 1..=20 {
        assert_eq!(client.call_method::<u64>(counter, "add", 1), total);
    }
    assert_eq!((client.traffic.frame_count, client.traffic.commit_count), (2 * 20, 3 * 20));
}

#[test]
fn backlog_larger_than_the_window_arrives_once_after_a_partition_and_crashes() {
    let mut client = Client::new(3);
    let (sender, receiver) = (client.spawn_service(2).root, client.spawn_service(3).root);
    client.broken_links.insert((2, 3));
    client.call_method::<()>(sender, "flood", (receiver, 60_000));
    client.run_for(Duration::from_secs(1));
    client.broken_links.clear();
    client.restart_leader(2);
    client.run_for(Duration::from_millis(6));
    client.restart_leader(3);
    client.run_until_idle();
    assert_eq!(client.call_method::<u64>(receiver, "add", 0), 60_000);
}

#[test]
fn route_reset_retransmits_before_the_timeout() {
    let mut client = Client::new(2);
    let counter = client.spawn_service(2).root;
    client.broken_links.insert((1, 2));
    let request_id = client.submit_command(create_call(counter, "add", 1));
    client.run_for(Duration::from_millis(10));
    client.broken_links.clear();
    let now = client.now;
    client.get_shard(1).kernel.handle_route_reset(now, ShardId(2));
    assert_eq!(client.run_until(|cluster| cluster.find_final_response(request_id).is_some()), 3);
}

#[test]
fn truncated_frames_are_treated_as_lost() {
    let mut client = Client::new(2);
    let counter = client.spawn_service(2).root;
    client.submit_command(create_call(counter, "add", 1));
    client.run_round();
    let (source, destination, payload) = client.frames.pop_back().unwrap();
    (0..payload.len())
        .for_each(|length| client.deliver_frame((source, destination, payload.slice(..length))));
    assert_eq!(client.call_method::<u64>(counter, "add", 1), 2);
}

#[test]
fn proof_waits_for_final_messages_but_not_for_unrelated_ones() {
    let mut client = Client::new(4);
    let [observer, sender, neighbor, receiver, unreachable] =
        [1, 2, 2, 3, 4].map(|shard| client.spawn_service(shard).root);
    client.call_method::<()>(observer, "monitor", sender);
    client.call_method::<()>(receiver, "monitor", sender);
    client.run_until_idle();
    client.broken_links.extend([(2, 3), (2, 4)]);
    client.call_method::<()>(neighbor, "flood", (unreachable, 20_000));
    client.call_method::<()>(sender, "flood_and_exit", (receiver, 3000));
    client.run_for(Duration::from_secs(1));
    client.restart_leader(2);
    client.run_for(Duration::from_secs(1));
    assert_eq!(read_log(&mut client, observer), Vec::<String>::new());

    client.broken_links.remove(&(2, 3));
    client.run_for(Duration::from_secs(1));
    assert_eq!(read_log(&mut client, observer), ["0"]);
    assert_eq!(read_log(&mut client, receiver), ["3000"]);
}

#[test]
fn proof_waits_behind_final_messages_in_the_receivers_inbox() {
    let mut client = Client::new(2);
    let (sender, receiver) = (client.spawn_service(1).root, client.spawn_service(2));
    client.call_method::<()>(receiver.root, "monitor", sender);
    client.call_method::<()>(receiver.admin, SUSPEND, ());
    client.call_method::<()>(sender, "flood_and_exit", (receiver.root, 50));
    client.run_until_idle();
    client.restart_leader(2);
    client.call_method::<()>(receiver.admin, RESUME, ());
    client.run_until_idle();
    assert_eq!(read_log(&mut client, receiver.root), ["50"]);
}

/// Also passes each frame for shard 1 to `deposed`.
fn run_with_deposed_leader(client: &mut Client, deposed: &mut Kernel) {
    for _ in 0..500 {
        client.run_round();
        for (source, _, payload) in client.frames.iter().filter(|frame| frame.1 == 1) {
            deposed.handle_frame(client.now, ShardId(*source), payload.clone());
            deposed.run_slice(client.now, SliceBudget::TURN);
        }
    }
}

#[test]
fn deposed_leader_ignores_frames_about_objects_of_its_successor() {
    // Shard 2 returns a decrement. Shard 3 gets the object from shard 2, and sends a message to it.
    let mut client = Client::new(3);
    let module = client.engine.register_module(create_service_manifest(1), |guest, event| {
        let Event::Message { record, arguments: Value { mut slots, .. }, .. } = event else {
            return run_service(guest, event);
        };
        if slots.last() == Some(&guest.root) {
            slots[2] =
                guest.obtain_name(Syscall::CreateObject { kind: "durable".into(), record })?;
        }
        if let Some((&target, route)) = slots.split_first() {
            let arguments = Value { body: Vec::new(), slots: route.into() };
            guest.run_syscall(Syscall::Send {
                target,
                method: "keep".into(),
                arguments,
                reply: ReplyMode::OneWay,
            })?;
        }
        Ok(Completion::Return(Value::null()))
    });
    let [first, second, third] = [1, 2, 3]
        .map(|shard| from_value::<Spawned>(&client.try_spawn(shard, module, ()).unwrap()).root);
    client.run_until_idle();

    let mut deposed = client.depose_leader(1);
    client.submit_command(create_call(first, "keep", (second, third, first)));
    run_with_deposed_leader(&mut client, &mut deposed);
    assert_eq!(client.get_statistics(1).message_count, 2);
    assert_eq!(deposed.get_statistics().message_count, 0);
}

/// Runs for a second, while each segment from shard 1 is extended by a copy of its items.
fn run_with_repeated_items(client: &mut Client) {
    for _ in 0..1000 {
        for (_, _, frame) in client.frames.iter_mut().filter(|(source, ..)| *source == 1) {
            *frame = vatwork_kernel::edit_frame_items(frame, |items| items.extend_from_within(..))
                .unwrap();
        }
        client.run_round();
    }
}

#[test]
fn false_decrement_is_counted_and_frees_nothing_that_the_shard_holds() {
    let mut client = Client::new(2);
    let root = client.spawn_service(2).root;
    let objects: Vec<Slot> = client.call_method(root, "create", ("durable", 1, None::<Slot>));
    client.call_method::<()>(root, "keep", &objects);
    client.discard_all_results();
    client.run_until_idle();

    client.submit_command(Command::Release { names: vec![objects[0].0] });
    run_with_repeated_items(&mut client);
    assert_eq!(client.inspect_owner(root).tables.durable_object_count, 2);
    assert_eq!(client.get_statistics(2).refused_item_count, 1);
    client.audit_state();
    assert_eq!(client.call_method::<u64>(root, "add", 1), 1);
}

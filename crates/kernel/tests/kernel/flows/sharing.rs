//! Flows share a channel.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use vatwork_kernel::KernelConfig;
use vatwork_types::{request::Response, session::*};

use super::*;
use crate::channels::read_log;

/// 160 Mbit/s.
const BYTES_PER_ROUND: usize = 20_000;

/// The link from shard 1 to shard 2, which carries frames in order at a limited rate.
#[derive(Default)]
struct SlowLink {
    frames: VecDeque<Bytes>,
    /// Of the first frame.
    transmitted_bytes: usize,
    total_bytes: usize,
}

impl SlowLink {
    fn run_round(&mut self, client: &mut Client) {
        let frames = std::mem::take(&mut client.frames).into_iter();
        let (slow, fast): (VecDeque<_>, _) = frames.partition(|(source, ..)| *source == 1);
        self.frames.extend(slow.into_iter().map(|(.., payload)| payload));
        client.frames = fast;
        self.transmitted_bytes += BYTES_PER_ROUND;
        while let Some(frame) =
            self.frames.pop_front_if(|frame| frame.len() <= self.transmitted_bytes)
        {
            self.transmitted_bytes -= frame.len();
            self.total_bytes += frame.len();
            client.frames.push_back((1, 2, frame));
        }
        self.transmitted_bytes *= usize::from(!self.frames.is_empty());
        client.run_round();
    }

    /// Calls `target` again and again for 500 rounds. Returns the most rounds that a call took.
    fn measure_calls(&mut self, client: &mut Client, target: Slot) -> u64 {
        let mut round_counts = Vec::new();
        while round_counts.iter().sum::<u64>() < 500 {
            let request_id = client.submit_unordered_command(create_call(target, "add", 0));
            round_counts.extend((1..).find(|_| {
                self.run_round(client);
                client.find_final_response(request_id).is_some()
            }));
            assert!(matches!(client.wait_for_response(request_id), Response::Settled(Ok(_))));
        }
        round_counts.into_iter().max().unwrap()
    }
}

/// Returns the worst latency of a bystander in rounds, and the link's utilization in percent.
fn measure_bystander(start_traffic: impl FnOnce(&mut Client, Slot)) -> (u64, usize) {
    let (mut client, mut link) = (Client::new(2), SlowLink::default());
    let (target, bystander) = (spawn_producer(&mut client, 2).root, client.spawn_service(2).root);
    start_traffic(&mut client, target);
    let start_time = client.now.monotonic;
    let round_count = link.measure_calls(&mut client, bystander);
    let capacity_bytes =
        client.now.monotonic.duration_since(start_time).as_millis() as usize * BYTES_PER_ROUND;
    client.audit_state();
    (round_count, 100 * link.total_bytes / capacity_bytes)
}

#[test]
fn stream_of_any_message_size_fills_the_link_but_delays_a_call_only_by_its_windows() {
    for (message_count, message_bytes) in [(4, 1_000_000), (40, 100_000), (4000, 1000)] {
        let (round_count, utilization) = measure_bystander(|client, target| {
            let stream = Stream { target, delivery_count: 20, message_count, message_bytes };
            let producer = spawn_producer(client, 1).root;
            client.submit_command(create_call(producer, "produce", stream));
        });
        println!(
            "message_bytes={message_bytes} round_count={round_count} utilization={utilization}"
        );
        assert!(round_count <= 30 && utilization >= 95);
    }
}

#[test]
fn spawn_tree_that_spreads_its_stream_over_many_senders_gets_half_of_a_window() {
    let (round_count, utilization) = measure_bystander(|client, target| {
        let Response::Imported(spawner) =
            client.run_operation(SessionOperation::Import(Capability::Spawner))
        else {
            panic!("the Spawner was not imported");
        };
        let (root, module) = (spawn_producer(client, 1).root, register_producer(client));
        let stream = Stream { target, delivery_count: 1, message_count: 8, message_bytes: 2000 };
        client.submit_command(create_call(root, "spawn", (Slot(spawner), module, 1000, stream)));
    });
    println!("round_count={round_count} utilization={utilization}");
    assert!(round_count <= 45 && utilization >= 90);
}

#[test]
fn call_finds_room_beside_the_streams_of_many_trees() {
    let (round_count, utilization) = measure_bystander(|client, target| {
        let stream = Stream { target, delivery_count: 1, message_count: 4, message_bytes: 10_000 };
        for producer in spawn_producers(client, 1, 300) {
            client.submit_command(create_call(producer.root, "produce", stream));
        }
    });
    println!("round_count={round_count} utilization={utilization}");
    // The first call also waits for the turns of the senders, which all start with it.
    assert!(round_count <= 120 && utilization >= 90);
}

#[test]
fn flow_queues_drain_while_many_busy_senders_add_to_them() {
    let config = KernelConfig { max_slice_event_count: 200, ..KernelConfig::default() };
    let mut client = Client::with_config(2, config);
    let target = spawn_producer(&mut client, 2).root;
    let stream = Stream { target, delivery_count: u64::MAX, message_count: 1, message_bytes: 16 };
    for producer in spawn_producers(&mut client, 1, 300) {
        client.submit_unordered_command(create_call(producer.root, "produce", stream));
    }
    client.broken_links.insert((2, 1));
    client.run_until(|cluster| cluster.get_statistics(1).outbox_row_count > 12_000);
    client.broken_links.clear();
    client.run_for(Duration::from_millis(700));
    let item_count = client.get_statistics(1).outbox_row_count;
    println!("item_count={item_count}");
    assert!(item_count < 2000, "item_count={item_count}");
}

#[test]
fn decrements_of_a_terminated_holder_reach_their_owner_a_window_at_a_time() {
    let mut client = Client::new(2);
    let (holder, owner) = (client.spawn_service(1), client.spawn_service(2).root);
    for _ in 0..10 {
        let objects: Vec<Slot> =
            client.call_method(owner, "create", ("durable", 2000, None::<Slot>));
        client.call_method::<()>(holder.root, "keep", &objects);
        client.discard_all_results();
        client.run_command(Command::Release {
            names: objects.iter().map(|object| object.0).collect(),
        });
    }
    client.run_until_idle();
    client.call_method::<()>(holder.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    client.broken_links.insert((1, 2));
    client.run_for(Duration::from_millis(300));
    let backlog_count = client.get_statistics(1).outbox_row_count;
    assert!((1..4000).contains(&backlog_count), "backlog_count={backlog_count}");
    client.restart_leader(1);
    client.broken_links.clear();
    client.run_until_idle();
    assert_eq!(client.inspect_owner(owner).tables.durable_object_count, 1);
    client.audit_state();
}

#[test]
fn proof_follows_the_messages_in_flow_queues_across_failovers() {
    let config = KernelConfig { flow_credit_bytes: 4000, ..KernelConfig::default() };
    for restarted_shard in [None, Some(2), Some(3)] {
        let mut client = Client::with_config(3, config.clone());
        let [sender, receiver] = [2, 3].map(|shard| client.spawn_service(shard).root);
        client.call_method::<()>(receiver, "monitor", sender);
        client.call_method::<()>(sender, "flood_and_exit", (receiver, 500));
        client.run_for(Duration::from_millis(10));
        assert!(client.get_statistics(2).outbox_row_count > 400);
        client.audit_state();
        restarted_shard.into_iter().for_each(|shard| client.restart_leader(shard));
        client.run_until_idle();
        assert_eq!(read_log(&mut client, receiver), ["500"]);
        client.audit_state();
    }
}

#[test]
fn proof_does_not_wait_for_a_suspended_receiver_of_many_messages() {
    let mut client = Client::new(2);
    let (sender, receiver) = (client.spawn_service(1).root, client.spawn_service(2));
    client.call_method::<()>(receiver.admin, SUSPEND, ());
    client.call_method::<()>(sender, "flood_and_exit", (receiver.root, 30_000));
    assert!(matches!(
        client.run_command(Command::Monitor { object: sender.0 }),
        Response::Settled(Ok(_))
    ));
    assert_eq!(client.get_statistics(2).queued_event_count, 30_000);
}

//! A sender that outruns a queue is slowed, and nothing else is.

use std::{ops::Range, time::Duration};

use vatwork_kernel::KernelConfig;
use vatwork_types::{request::Response, session::Command};

use super::*;

const CREDIT_BYTES: u64 = 1 << 20;
/// Above the number of small messages that one credit covers.
const CREDIT_COUNT: u64 = 8192;

fn create_endless_stream(target: Slot) -> Stream {
    Stream { target, delivery_count: u64::MAX, message_count: 100, message_bytes: 0 }
}

fn spawn_suspended_service(client: &mut Client, shard: u32) -> Spawned {
    let service = client.spawn_service(shard);
    client.call_method::<()>(service.admin, SUSPEND, ());
    service
}

/// The promise is fulfilled with the root of `service` once that runs.
fn request_root(client: &mut Client, service: Spawned) -> Slot {
    let (target, method, arguments) = (service.root.0, "identify".into(), Value::null());
    let request_id =
        client.submit_command(Command::Call { target, method, arguments, names_promise: true });
    client.run_until(|cluster| cluster.responses.contains_key(&request_id));
    match client.responses[&request_id][0] {
        Response::Accepted { promise: Some(promise), .. } => Slot(promise),
        ref response => panic!("expected a promise, not {response:?}"),
    }
}

/// Starts an endless stream from shard 1, and checks that it stalls while other calls do not.
fn check_stream_stalls(client: &mut Client, target: Slot) -> Slot {
    check_stream_stalls_within(client, target, CREDIT_BYTES..4 * CREDIT_BYTES)
}

fn check_stream_stalls_within(
    client: &mut Client,
    target: Slot,
    expected_bytes: Range<u64>,
) -> Slot {
    let (producer, other_target) = (spawn_producer(client, 1).root, client.spawn_service(1).root);
    client.call_method::<()>(producer, "produce", create_endless_stream(target));
    for _ in 0..40 {
        client.run_for(Duration::from_millis(100));
        let stream = Stream { delivery_count: 1, ..create_endless_stream(other_target) };
        assert_eq!(count_call_rounds(client, producer, "produce_elsewhere", stream), 1);
    }
    let queued_bytes = client.inspect_owner(producer).storage.queued_bytes;
    assert!(expected_bytes.contains(&queued_bytes), "queued_bytes={queued_bytes}");
    client.audit_state();
    producer
}

/// Resumes `service`, and checks that the stream to it regains its speed.
fn check_stream_resumes(client: &mut Client, service: Spawned) {
    client.call_method::<()>(service.admin, RESUME, ());
    client.run_for(Duration::from_secs(1));
    let total = read_total(client, service.root);
    assert!(total > 8 * CREDIT_COUNT, "total={total}");
}

#[test]
fn stream_to_a_suspended_component_stalls_alone_until_that_resumes() {
    for shard in [1, 2] {
        let mut client = Client::new(2);
        let service = spawn_suspended_service(&mut client, shard);
        check_stream_stalls(&mut client, service.root);
        check_stream_resumes(&mut client, service);
    }
}

/// The target's shard has no route to the producer, so its reports and charges go by way of the home.
#[test]
fn stream_of_a_moved_component_stalls_until_its_target_resumes() {
    let mut client = Client::new(4);
    let (service, producer) =
        (spawn_suspended_service(&mut client, 4), spawn_producer(&mut client, 2));
    client.move_component(producer.admin, 3).unwrap();
    client.call_method::<()>(producer.root, "produce", create_endless_stream(service.root));
    client.run_for(Duration::from_secs(4));
    let queued_bytes = client.inspect_owner(producer.root).storage.queued_bytes;
    assert!(
        (CREDIT_BYTES..4 * CREDIT_BYTES).contains(&queued_bytes),
        "queued_bytes={queued_bytes}"
    );
    client.audit_state();
    check_stream_resumes(&mut client, service);
}

#[test]
fn stream_to_an_unresolved_promise_has_the_credit_of_a_cycle_until_that_resolves() {
    let mut client = Client::new(2);
    let service = spawn_suspended_service(&mut client, 2);
    let promise = request_root(&mut client, service);
    // In 4 s a cycle gains the credit of 32,768 messages, which is 4 MiB.
    check_stream_stalls_within(&mut client, promise, 5 * CREDIT_BYTES..8 * CREDIT_BYTES);
    check_stream_resumes(&mut client, service);
}

#[test]
fn stream_through_a_resolved_promise_to_a_suspended_component_stalls() {
    for shard in [1, 2] {
        let mut client = Client::new(2);
        let service = client.spawn_service(shard);
        let promise = request_root(&mut client, service);
        client.run_until_idle();
        client.call_method::<()>(service.admin, SUSPEND, ());
        check_stream_stalls(&mut client, promise);
    }
}

#[test]
fn stream_through_ever_new_promises_to_a_suspended_component_stalls() {
    let mut client = Client::new(1);
    let (producer, service) =
        (spawn_producer(&mut client, 1).root, spawn_suspended_service(&mut client, 1));
    client.call_method::<()>(producer, "pipeline", service.root);
    client.run_for(Duration::from_secs(1));
    let event_count = client.get_statistics(1).queued_event_count;
    assert!(
        (CREDIT_COUNT / 2..3 * CREDIT_COUNT).contains(&event_count),
        "event_count={event_count}"
    );
}

#[test]
fn stream_through_ever_new_promises_regains_its_speed_when_its_target_drains() {
    for shard in [1, 2] {
        let mut client = Client::new(2);
        let (producer, service) =
            (spawn_producer(&mut client, 1).root, spawn_suspended_service(&mut client, shard));
        client.call_method::<()>(producer, "pipeline", service.root);
        client.run_for(Duration::from_secs(1));
        check_stream_resumes(&mut client, service);
    }
}

#[test]
fn stream_to_an_unreachable_shard_stalls_alone_until_that_is_reachable() {
    let mut client = Client::new(2);
    let service = client.spawn_service(2);
    client.broken_links.insert((1, 2));
    check_stream_stalls(&mut client, service.root);
    client.broken_links.clear();
    check_stream_resumes(&mut client, service);
}

#[test]
fn stream_to_a_moving_component_stalls_alone_until_that_has_arrived() {
    let mut client = Client::new(3);
    let service = client.spawn_service(2);
    let request_id = client.begin_stalled_move(service.admin);
    check_stream_stalls(&mut client, service.root);
    client.broken_links.clear();
    client.wait_for_move(request_id).unwrap();
    check_stream_resumes(&mut client, service);
}

#[test]
fn stalled_stream_stays_bounded_and_resumes_across_failovers_and_lost_frames() {
    let mut client = Client::new(2);
    let service = spawn_suspended_service(&mut client, 2);
    let producer = check_stream_stalls(&mut client, service.root);
    for shard in [1, 2] {
        client.restart_leader(shard);
        client.broken_links.insert((shard, 3 - shard));
        client.run_for(Duration::from_secs(2));
        client.broken_links.clear();
        client.run_for(Duration::from_secs(1));
    }
    let queued_bytes = client.inspect_owner(producer).storage.queued_bytes;
    assert!(queued_bytes < 12 * CREDIT_BYTES, "queued_bytes={queued_bytes}");
    check_stream_resumes(&mut client, service);
}

#[test]
fn many_senders_share_the_credit_of_one_inbox() {
    let mut client = Client::new(2);
    let service = spawn_suspended_service(&mut client, 2);
    let stream = Stream { message_count: 10, ..create_endless_stream(service.root) };
    for producer in spawn_producers(&mut client, 1, 200) {
        client.submit_command(create_call(producer.root, "produce", stream));
    }
    client.run_for(Duration::from_secs(2));
    let event_count = client.get_statistics(2).queued_event_count;
    assert!(event_count < 12 * CREDIT_COUNT, "event_count={event_count}");
}

#[test]
fn cycle_of_components_without_credit_keeps_its_speed() {
    let round_counts = [CREDIT_BYTES / 64, u64::MAX / 2].map(|flow_credit_bytes| {
        let mut client =
            Client::with_config(2, KernelConfig { flow_credit_bytes, ..KernelConfig::default() });
        let [first, second] = [1, 1].map(|shard| spawn_producer(&mut client, shard).root);
        client.submit_command(create_call(first, "bounce", (second, 2000, 20)));
        client.submit_unordered_command(create_call(second, "bounce", (first, 2000, 20)));
        client.run_until(|cluster| cluster.get_statistics(1).message_count >= 80_000)
    });
    println!("round_counts={round_counts:?}");
    assert!(round_counts[0] < 2 * round_counts[1], "round_counts={round_counts:?}");
}

/// Starts a cycle in which each message causes ten, to `depth` levels. Returns the two components.
fn start_amplifier(shards: [u32; 2], depth: u64) -> (Client, [Slot; 2]) {
    let flow_credit_bytes = CREDIT_BYTES / 10;
    let mut client =
        Client::with_config(2, KernelConfig { flow_credit_bytes, ..KernelConfig::default() });
    let [first, second] = shards.map(|shard| spawn_producer(&mut client, shard).root);
    client.submit_command(create_call(first, "amplify", (second, depth, "")));
    (client, [first, second])
}

#[test]
fn cycle_that_must_grow_before_it_shrinks_does_not_wait_for_the_overdraft() {
    for shards in [[1, 1], [1, 2]] {
        let (mut client, _) = start_amplifier(shards, 4);
        let round_count = client.run_until(|cluster| {
            cluster.get_statistics(1).message_count + cluster.get_statistics(2).message_count
                >= 11_111
        });
        println!("shards={shards:?} round_count={round_count}");
        assert!(round_count < 60_000, "round_count={round_count}");
    }
}

#[test]
fn handlers_that_wait_for_their_own_credit_get_the_credit_of_a_cycle() {
    let config = KernelConfig { flow_credit_bytes: 1000, ..KernelConfig::default() };
    let mut client = Client::with_config(1, config);
    let producer = spawn_producer(&mut client, 1).root;
    client.call_method::<()>(producer, "expand_timers", 4);
    client.run_for(Duration::from_secs(60));
    assert_eq!(client.get_statistics(1).notification_count, 4 + 16 + 64 + 256);
}

#[test]
fn cycle_of_a_million_small_messages_finishes() {
    let mut client = Client::new(2);
    let [first, second] = [2, 2].map(|shard| spawn_producer(&mut client, shard).root);
    let initial_count = client.get_statistics(2).message_count;
    client.call_method::<()>(first, "search", (second, 6));
    client.run_for(Duration::from_secs(60));
    assert_eq!(client.get_statistics(2).message_count - initial_count, 1_111_111);
}

#[test]
fn cycle_that_grows_without_end_grows_slowly_and_then_stalls() {
    let (mut client, components) = start_amplifier([1, 2], u64::MAX);
    for (duration_s, max_bytes) in [(5, 3 * CREDIT_BYTES), (115, 16 * CREDIT_BYTES)] {
        client.run_for(Duration::from_secs(duration_s));
        for component in components {
            let queued_bytes = client.inspect_owner(component).storage.queued_bytes;
            assert!(queued_bytes < max_bytes, "queued_bytes={queued_bytes}");
        }
    }
}

#[test]
fn stream_whose_target_never_drains_still_finishes() {
    let mut client = Client::new(2);
    let (producer, service) =
        (spawn_producer(&mut client, 1).root, spawn_suspended_service(&mut client, 2));
    let stream = Stream { delivery_count: 300, ..create_endless_stream(service.root) };
    client.call_method::<()>(producer, "produce", stream);
    client.run_until_idle();
    assert_eq!(client.get_statistics(2).queued_event_count, 30_000);
    assert!(client.get_statistics(1).throttled_message_count <= 300);
}

#[test]
fn timer_waits_for_an_earlier_message_whose_lane_is_held() {
    let mut client = Client::new(1);
    let (producer, service) =
        (spawn_producer(&mut client, 1).root, spawn_suspended_service(&mut client, 1));
    let stream = Stream {
        delivery_count: 3,
        message_count: 4 * CREDIT_COUNT,
        ..create_endless_stream(service.root)
    };
    client.call_method::<()>(producer, "produce", stream);
    client.run_until(|cluster| cluster.get_statistics(1).throttled_message_count > 0);
    client.call_method::<()>(producer, "set_timer", 1000);
    client.run_for(Duration::from_secs(1));
    let statistics = client.get_statistics(1);
    assert_eq!((statistics.notification_count, statistics.throttled_message_count), (0, 1));
    client.call_method::<()>(service.admin, RESUME, ());
    client.run_until_idle();
    assert_eq!(client.get_statistics(1).notification_count, 1);
    assert_eq!(read_total(&mut client, service.root), 12 * CREDIT_COUNT);
}

#[test]
fn termination_rejects_the_events_of_a_held_lane_at_once() {
    let mut client = Client::new(1);
    let (producer, service) =
        (spawn_producer(&mut client, 1), spawn_suspended_service(&mut client, 1));
    let stream = Stream { message_count: 4 * CREDIT_COUNT, ..create_endless_stream(service.root) };
    client.call_method::<()>(producer.root, "produce", stream);
    client.run_until(|cluster| cluster.get_statistics(1).throttled_message_count > 0);
    client.call_method::<()>(
        producer.admin,
        TERMINATE,
        TerminateArguments { reason: "test".into() },
    );
    client.run_for(Duration::from_millis(20));
    assert_eq!(client.list_dead_letters(producer.root).len(), 1);
}

//! Sessions that shed load, offered more than their shard can deliver. All times are simulated, and
//! a round is one millisecond.

use std::{collections::BTreeMap, time::Duration};

use vatwork_abi::codec::Slot;
use vatwork_kernel::KernelConfig;
use vatwork_types::{request::*, session::*, *};

use crate::support::*;

/// A session in shard 1 that adds 1 to a counter with each call, and never backs off.
struct Caller {
    session: SessionId,
    counter: Slot,
    sent_count: u64,
    /// The send time of each unanswered call, by request ID.
    send_times: BTreeMap<u64, MonotonicTime>,
    shed_count: u64,
    /// The result and the latency of each delivered call.
    results: Vec<(u64, Duration)>,
}

impl Caller {
    fn open(client: &mut Client, key: &str, counter: Slot) -> Self {
        let request = ShardRequest::OpenSession {
            key: key.into(),
            idle_timeout_s: 600,
            sheds_load: true,
            process: Default::default(),
        };
        let (Response::SessionOpened { session, .. }, Response::Identified(component)) = (
            client.run_request(1, request),
            client.run_operation(SessionOperation::Identify(counter.0)),
        ) else {
            panic!("the session did not open");
        };
        let operation = SessionOperation::Import(Capability::Root(component));
        let Response::Imported(name) = client.run_request(
            1,
            ShardRequest::Session { session, options: Default::default(), operation },
        ) else {
            panic!("the counter was not imported");
        };
        let (send_times, results) = Default::default();
        Self { session, counter: Slot(name), sent_count: 0, send_times, shed_count: 0, results }
    }

    /// Collects the answers so far, and sends `call_count` more calls.
    fn exchange_calls(&mut self, client: &mut Client, call_count: usize) {
        self.send_times.retain(|request_id, send_time| {
            let latency = client.now.monotonic.duration_since(*send_time);
            match client.find_final_response(*request_id) {
                None => return true,
                Some(Response::Settled(Ok(total))) => {
                    self.results.push((from_value(total), latency))
                }
                Some(Response::Refused(RequestError::LoadShed { .. })) => self.shed_count += 1,
                response => panic!("unexpected response={response:?}"),
            }
            false
        });
        for _ in 0..call_count {
            self.sent_count += 1;
            let (id, command) =
                (CommandId::Sequence(self.sent_count), create_call(self.counter, "add", 1));
            let operation = SessionOperation::Submit { id, trace: TraceId(0), command };
            let request = ShardRequest::Session {
                session: self.session,
                options: Default::default(),
                operation,
            };
            self.send_times.insert(client.send_request(1, OPERATOR, request), client.now.monotonic);
        }
    }

    fn get_max_latency(&self, skipped_count: usize) -> Duration {
        self.results[skipped_count..].iter().map(|(_, latency)| *latency).max().unwrap()
    }
}

/// Each shard delivers `capacity` events in a round.
fn create_client(capacity: usize) -> Client {
    let config = KernelConfig {
        max_slice_event_count: capacity,
        max_queue_delay: Duration::from_millis(50),
        max_burst_duration: Duration::from_millis(200),
        ..KernelConfig::default()
    };
    Client::with_config(2, config)
}

/// The flood waits at the ingress, in the inbox of a slow component, or in another shard.
#[test]
fn threefold_overload_keeps_throughput_and_bounds_latency() {
    const ROUND_COUNT: usize = 2000;
    for (capacity, counter_shard) in [(12, 1), (2, 1), (2, 2)] {
        println!("capacity={capacity} counter_shard={counter_shard}");
        let mut client = create_client(capacity);
        let counter = client.spawn_service(counter_shard).root;
        let [mut flood, mut light] =
            ["flood", "light"].map(|key| Caller::open(&mut client, key, counter));
        for round in 0..ROUND_COUNT {
            flood.exchange_calls(&mut client, 3 * capacity);
            light.exchange_calls(&mut client, usize::from(round % 20 == 0));
            client.run_round();
        }
        let delivered_count = flood.results.len() + light.results.len();
        assert!(100 * delivered_count >= 95 * capacity * ROUND_COUNT, "{delivered_count}");
        let latency = flood.get_max_latency(delivered_count / 2);
        assert!(latency < Duration::from_millis(250), "latency={latency:?}");
        assert_eq!(light.shed_count, 0);
        assert!(light.get_max_latency(0) < Duration::from_millis(10));

        client.run_for(Duration::from_millis(300));
        flood.exchange_calls(&mut client, 0);
        light.exchange_calls(&mut client, 0);
        assert_eq!(flood.shed_count + flood.results.len() as u64, flood.sent_count);
        assert!(flood.results.is_sorted());
        let total: usize = client.call_method(counter, "add", 0);
        assert_eq!(total, flood.results.len() + light.results.len());
        client.run_until_idle();
        client.audit_state();
    }
}

#[test]
fn new_leaders_do_not_lengthen_the_queue_of_an_overloaded_component() {
    let mut client = create_client(2);
    let counter = client.spawn_service(1).root;
    let mut flood = Caller::open(&mut client, "flood", counter);
    let queue_lengths = [(); 6].map(|()| {
        for _ in 0..400 {
            flood.exchange_calls(&mut client, 8);
            client.run_round();
        }
        let queue_length = client.inspect_owner(counter).summary.queued_event_count;
        client.restart_leader(1);
        queue_length
    });
    assert!(queue_lengths.iter().all(|&length| length <= queue_lengths[0]), "{queue_lengths:?}");
}

#[test]
fn neither_repeated_bursts_nor_a_pause_shed_a_call() {
    let mut client = create_client(12);
    let counter = client.spawn_service(1).root;
    let mut caller = Caller::open(&mut client, "burst", counter);
    for _ in 0..4 {
        caller.exchange_calls(&mut client, 2000);
        client.run_for(Duration::from_millis(100));
        client.advance_time(Duration::from_millis(400));
        client.run_for(Duration::from_millis(80));
    }
    caller.exchange_calls(&mut client, 0);
    assert_eq!((caller.results.len(), caller.shed_count), (8000, 0));
}

#[test]
fn shedding_does_not_displace_the_delivery_of_cheap_calls() {
    let mut client = create_client(usize::MAX);
    let counter = client.spawn_service(1).root;
    let mut caller = Caller::open(&mut client, "flood", counter);
    let mut delivered_counts = Vec::new();
    for _ in 0..100 {
        let previous_count = caller.results.len();
        caller.exchange_calls(&mut client, 10_000 - caller.send_times.len());
        delivered_counts.push(caller.results.len() - previous_count);
        client.run_round();
        client.advance_time(Duration::from_millis(10));
    }
    assert!(caller.shed_count > 0);
    assert!(10 * delivered_counts[99] >= 8 * delivered_counts[10], "{delivered_counts:?}");
}

/// Otherwise a client that resends its whole batch after each refusal would make no progress.
#[test]
fn first_call_of_a_batch_is_delivered_however_long_it_waits() {
    let config = KernelConfig {
        max_slice_event_count: 12,
        max_queue_delay: Duration::from_millis(5),
        max_burst_duration: Duration::from_millis(20),
        ..KernelConfig::default()
    };
    let mut client = Client::with_config(1, config);
    let [mut flood, mut batches] = ["flood", "batches"].map(|key| {
        let counter = client.spawn_service(1).root;
        Caller::open(&mut client, key, counter)
    });
    for _ in 0..20 {
        flood.exchange_calls(&mut client, 200);
        batches.exchange_calls(&mut client, 20);
        let first_request_id = *batches.send_times.keys().next().unwrap();
        while !batches.send_times.is_empty() {
            client.advance_time(Duration::from_millis(10));
            client.run_round();
            batches.exchange_calls(&mut client, 0);
        }
        let response = client.find_final_response(first_request_id);
        assert!(matches!(response, Some(Response::Settled(Ok(_)))), "{response:?}");
    }
    assert!(batches.shed_count > 0);
}

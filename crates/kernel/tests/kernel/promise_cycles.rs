//! Promises that wait for each other are rejected and freed, and acyclic chains are left alone.
//! Promises whose values contain each other are freed once nothing else holds them.

use std::time::Duration;

use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_types::{request::Response, session::*};

use crate::support::*;

/// How a resolver comes to wait for a promise.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Link {
    Follow,
    TailCall,
    Argument,
}

/// A promise, and the object that holds its resolver.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Node {
    promise: Slot,
    decider: Slot,
}

fn create_link(link: Link, resolver: LocalName, promise: LocalName) -> Syscall {
    let (arguments, reply) = match link {
        Link::Follow => {
            return Syscall::Resolve { resolver, resolution: Resolution::Follow { promise } };
        }
        Link::TailCall => (Value::null(), ReplyMode::Forward { resolver }),
        Link::Argument => (Value::from_slot(resolver), ReplyMode::Promise),
    };
    Syscall::Send { target: promise, method: "create".into(), arguments, reply }
}

fn run_linker(guest: &mut Guest, event: Event) -> GuestResult {
    let Event::Message { record, method, arguments, .. } = event else {
        guest.write_root(())?;
        return Ok(Completion::Return(Value::null()));
    };
    let result = match method.as_str() {
        "create" => {
            let (promise, resolver) = create_promise(guest)?;
            let (kind, record) = ("durable".into(), to_record(Slot(resolver)));
            let decider = Slot(guest.obtain_name(Syscall::CreateObject { kind, record })?);
            to_value(Node { promise: Slot(promise), decider })
        }
        "link" => {
            let (link, Slot(promise)) = from_value(&arguments);
            guest.run_syscall(create_link(link, record.value.slots[0], promise))?;
            Value::null()
        }
        "count_call" => {
            let index = from_value::<Option<u32>>(&record.value).unwrap_or(0);
            guest.write_root(Some(index + 1))?;
            to_value(index)
        }
        "send_calls" => {
            let Slot(promise) = from_value(&arguments);
            let results = [promise; 4].map(|target| {
                let (method, arguments) = ("count_call".into(), Value::null());
                guest
                    .obtain_name(Syscall::Send {
                        target,
                        method,
                        arguments,
                        reply: ReplyMode::Promise,
                    })
                    .map(Slot)
            });
            to_value(results.into_iter().collect::<GuestResult<Vec<_>>>()?)
        }
        "fulfill" => {
            let (resolver, resolution) = (record.value.slots[0], Resolution::Fulfill(arguments));
            guest.run_syscall(Syscall::Resolve { resolver, resolution })?;
            Value::null()
        }
        _ => {
            let pairs = (0..from_value(&arguments)).map(|_: u32| create_promise(guest));
            let pairs = pairs.collect::<GuestResult<Vec<_>>>()?;
            for (index, (_, resolver)) in pairs.iter().enumerate() {
                let (next, _) = pairs[(index + 1) % pairs.len()];
                guest.run_syscall(create_link(Link::Follow, *resolver, next))?;
            }
            Value::from_slot(pairs[0].0)
        }
    };
    Ok(Completion::Return(result))
}

/// Returns the root of one component in each of `shards`.
fn start_linkers(shards: &[u32]) -> (Client, Vec<Slot>) {
    let mut client = Client::new(3);
    let manifest = create_manifest(
        &["create", "link", "fulfill", "create_ring", "count_call", "send_calls"],
        &[],
        1,
    );
    let module = client.engine.register_module(manifest, run_linker);
    let mut spawn_linker =
        |shard: &u32| from_value::<Spawned>(&client.try_spawn(*shard, module, ()).unwrap()).root;
    let roots = shards.iter().map(&mut spawn_linker).collect();
    (client, roots)
}

fn create_nodes(client: &mut Client, roots: &[Slot], count: usize) -> Vec<Node> {
    roots.iter().cycle().take(count).map(|root| client.call_method(*root, "create", ())).collect()
}

fn link_nodes(client: &mut Client, link: Link, waiter: Node, awaited: Node) {
    client.call_method::<()>(waiter.decider, "link", (link, awaited.promise));
}

fn wait_for_outcome(client: &mut Client, Slot(promise): Slot) -> Outcome {
    match client.run_command(Command::Watch { promise }) {
        Response::Settled(outcome) => outcome,
        response => panic!("expected an outcome, not {response:?}"),
    }
}

fn is_cycle_rejection(outcome: Outcome) -> bool {
    has_error_text(outcome, "in a cycle")
}

fn has_error_text(outcome: Outcome, text: &str) -> bool {
    matches!(outcome.unwrap_err().reason,
        Reason::Failed { error } if from_value::<String>(&error).contains(text))
}

fn assert_no_promise_remains(mut client: Client) {
    client.run_operation(SessionOperation::Close);
    client.run_until_idle();
    let row_counts = client.audit_state().table_row_counts;
    for table in ["promises", "subscribers", "pipelined_messages", "charges"] {
        assert_eq!(row_counts.get(table), None, "table={table}");
    }
}

#[test]
fn cycle_created_by_one_delivery_is_rejected_and_freed() {
    for length in [1, 2, 4, 20_000] {
        let (mut client, roots) = start_linkers(&[2]);
        let promise = client.call_method(roots[0], "create_ring", length);
        assert!(is_cycle_rejection(wait_for_outcome(&mut client, promise)));
        assert_no_promise_remains(client);
    }
}

/// The first 7 nodes form a cycle, and each of the others waits for an earlier one.
#[test]
fn cycle_and_its_waiters_are_rejected_in_any_order_of_links_despite_failovers() {
    for seed in 0..60 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut client, roots) = start_linkers(if seed < 20 { &[2, 2] } else { &[1, 2, 3] });
        let mut nodes = create_nodes(&mut client, &roots, 20);
        nodes.shuffle(&mut random);
        let mut indexes: Vec<_> = (0..nodes.len()).collect();
        indexes.shuffle(&mut random);
        for index in indexes {
            let link = [Link::Follow, Link::TailCall, Link::Argument][index * seed as usize % 3];
            let awaited = if index < 7 { (index + 1) % 7 } else { index / 2 };
            link_nodes(&mut client, link, nodes[index], nodes[awaited]);
            client.restart_leader(2 + index as u32 % 2);
        }
        let outcomes = nodes.iter().map(|node| wait_for_outcome(&mut client, node.promise));
        assert!(outcomes.map(is_cycle_rejection).filter(|flag| *flag).count() > 0, "seed={seed}");
        assert_no_promise_remains(client);
    }
}

#[test]
fn call_whose_target_resolves_to_its_own_result_is_rejected() {
    let (mut client, roots) = start_linkers(&[2, 3]);
    let nodes = create_nodes(&mut client, &roots, 2);
    link_nodes(&mut client, Link::TailCall, nodes[0], nodes[1]);
    client.run_until_idle();
    client.call_method::<()>(nodes[1].decider, "fulfill", nodes[0].promise);
    assert!(is_cycle_rejection(wait_for_outcome(&mut client, nodes[0].promise)));
    assert_no_promise_remains(client);
}

/// Links each node to the next in the order that `reorder` gives, checks that the chain is
/// fulfilled, and returns the bytes written for each link. Every link crosses shards.
fn measure_chain(length: usize, reorder: fn(&mut [usize])) -> f64 {
    let (mut client, roots) = start_linkers(&[1, 2, 3]);
    let nodes = create_nodes(&mut client, &roots, length + 1);
    let mut indexes: Vec<_> = (0..length).collect();
    reorder(&mut indexes);
    client.run_until_idle();
    let initial_bytes = client.traffic.write_bytes;
    for index in indexes {
        link_nodes(&mut client, Link::Follow, nodes[index], nodes[index + 1]);
    }
    client.run_until_idle();
    let link_bytes = (client.traffic.write_bytes - initial_bytes) as f64 / length as f64;
    client.call_method::<()>(nodes[length].decider, "fulfill", 7);
    assert_eq!(wait_for_outcome(&mut client, nodes[0].promise), Ok(to_value(7)));
    assert_no_promise_remains(client);
    link_bytes
}

#[test]
fn cost_of_a_link_does_not_grow_with_an_acyclic_chain() {
    let orders: [fn(&mut [usize]); 3] = [
        |_| {},
        |indexes| indexes.reverse(),
        |indexes| indexes.shuffle(&mut ChaCha8Rng::seed_from_u64(1)),
    ];
    for reorder in orders {
        let [short_bytes, long_bytes] = [400, 6400].map(|length| measure_chain(length, reorder));
        println!("short_bytes={short_bytes} long_bytes={long_bytes}");
        assert!(long_bytes < 1.25 * short_bytes);
    }
}

/// Fulfills each promise with the next one, and the last with the first.
fn create_value_ring(client: &mut Client, roots: &[Slot], length: usize) -> Vec<Node> {
    let nodes = create_nodes(client, roots, length);
    for (node, next) in nodes.iter().zip(nodes.iter().cycle().skip(1)) {
        client.call_method::<()>(node.decider, "fulfill", [next.promise]);
    }
    nodes
}

fn release_names(client: &mut Client, names: Vec<LocalName>) {
    client.discard_all_results();
    client.run_command(Command::Release { names });
}

/// The session moves its only reference around the ring, while searches run and leaders change.
#[test]
fn promises_that_contain_each_other_last_exactly_as_long_as_one_is_held() {
    for (shards, length) in [(&[1][..], 1), (&[2], 2), (&[2, 3], 2), (&[1, 2, 3], 7), (&[3, 2], 60)]
    {
        for delay_ms in [0, 70, 250, 1500] {
            let (mut client, roots) = start_linkers(shards);
            let nodes = create_value_ring(&mut client, &roots, length);
            release_names(&mut client, nodes[1..].iter().map(|node| node.promise.0).collect());
            let mut held = nodes[0].promise;
            for step in 0..9 {
                client.run_for(Duration::from_millis(delay_ms));
                let [next]: [Slot; 1] = from_value(&wait_for_outcome(&mut client, held).unwrap());
                let previous = std::mem::replace(&mut held, next);
                release_names(&mut client, Vec::from_iter((length > 1).then_some(previous.0)));
                client.restart_leader(2 + step % 2);
            }
            assert_no_promise_remains(client);
        }
    }
}

/// Shard 1 discards its copies of the outcomes, and has to fetch them again.
#[test]
fn cycle_that_another_shard_holds_can_be_read_again() {
    let (mut client, roots) = start_linkers(&[2]);
    let promise = create_value_ring(&mut client, &roots, 1)[0].promise;
    let holder = create_nodes(&mut client, &roots, 1)[0];
    client.call_method::<()>(holder.decider, "fulfill", [promise]);
    wait_for_outcome(&mut client, promise).unwrap();
    release_names(&mut client, vec![promise.0]);
    client.run_until_idle();
    // The records of both promises, and the proxy of the holder.
    assert_eq!(client.audit_state().table_row_counts["promises"], 3);
    let [promise]: [Slot; 1] = from_value(&wait_for_outcome(&mut client, holder.promise).unwrap());
    assert_eq!(wait_for_outcome(&mut client, promise), Ok(to_value([promise])));
    assert_no_promise_remains(client);
}

/// Each value holds the next promise, so each read starts a search along the unread part.
#[test]
fn reading_a_stream_does_not_rewrite_its_unread_values() {
    const VALUE_BYTES: usize = 20_000;
    let (mut client, roots) = start_linkers(&[2]);
    let nodes = create_nodes(&mut client, &roots, 100);
    for pair in nodes.windows(2) {
        let value = ("x".repeat(VALUE_BYTES), pair[1].promise);
        client.call_method::<()>(pair[0].decider, "fulfill", value);
    }
    release_names(&mut client, nodes[1..].iter().map(|node| node.promise.0).collect());
    client.run_until_idle();
    let mut held = nodes[0].promise;
    for _ in 0..3 {
        let initial_bytes = client.traffic.write_bytes;
        let (_, next): (String, Slot) = from_value(&wait_for_outcome(&mut client, held).unwrap());
        release_names(&mut client, vec![std::mem::replace(&mut held, next).0]);
        client.run_until_idle();
        let written_bytes = (client.traffic.write_bytes - initial_bytes) as usize;
        assert!(written_bytes < 15 * VALUE_BYTES, "written_bytes={written_bytes}");
    }
    assert_no_promise_remains(client);
}

/// The value also holds a promise of shard 3, so the search goes there.
#[test]
fn cycle_is_freed_although_its_search_was_sent_to_a_lost_shard() {
    let (mut client, roots) = start_linkers(&[2, 3]);
    let nodes = create_nodes(&mut client, &roots, 2);
    client.run_until_idle();
    client.force_recovery(3, Default::default());
    client.call_method::<()>(nodes[0].decider, "fulfill", [nodes[0].promise, nodes[1].promise]);
    client.run_for(Duration::from_secs(1));
    crate::lost_shards::replace_shard(&mut client);
    assert_no_promise_remains(client);
}

/// Each promise is fulfilled with the next, and the last with an object or with the promise at `cycle_start`.
#[test]
fn calls_follow_a_chain_in_order_and_fail_only_in_a_cycle() {
    const LENGTH: usize = 150;
    for shards in [&[1][..], &[2], &[1, 2, 3]] {
        let cycle_starts = [LENGTH, 64, 50, 40, 1].map(|cycle_length| Some(LENGTH - cycle_length));
        for cycle_start in [None].into_iter().chain(cycle_starts) {
            let (mut client, roots) = start_linkers(shards);
            let nodes = create_nodes(&mut client, &roots, LENGTH);
            let mut value = cycle_start.map_or(roots[0], |index| nodes[index].promise);
            for node in nodes.iter().rev() {
                client.call_method::<()>(node.decider, "fulfill", value);
                value = node.promise;
            }
            let results: Vec<Slot> = client.call_method(roots[0], "send_calls", value);
            client.restart_leader(shards[0]);
            let outcomes = results.into_iter().map(|result| wait_for_outcome(&mut client, result));
            let outcomes = Vec::from_iter(outcomes);
            if cycle_start.is_some() {
                assert!(outcomes.into_iter().all(|outcome| has_error_text(outcome, "in a cycle")));
            } else {
                let indexes = outcomes.into_iter().map(|outcome| from_value(&outcome.unwrap()));
                assert_eq!(Vec::<u32>::from_iter(indexes), [0, 1, 2, 3]);
            }
            // This ring is too large to be freed. See "Reference cycles" in `docs/limits.md`.
            if cycle_start == Some(0) {
                client.audit_state();
            } else {
                assert_no_promise_remains(client);
            }
        }
    }
}

#[test]
fn direct_message_follows_those_that_take_several_steps_along_a_chain() {
    let mut client = Client::new(1);
    let manifest = create_manifest(&["start", "record"], &[], 1);
    let module = client.engine.register_module(manifest, |guest, event| {
        match event {
            Event::Message { method, .. } if method == "start" => {
                let mut target = guest.root;
                for _ in 0..5000 {
                    let (promise, resolver) = create_promise(guest)?;
                    let resolution = Resolution::Fulfill(Value::from_slot(target));
                    guest.run_syscall(Syscall::Resolve { resolver, resolution })?;
                    target = promise;
                }
                for (index, target) in
                    [target, guest.root, target, guest.root].into_iter().enumerate()
                {
                    let (method, arguments) = ("record".into(), to_value(index));
                    guest.run_syscall(Syscall::Send {
                        target,
                        method,
                        arguments,
                        reply: ReplyMode::OneWay,
                    })?;
                }
            }
            Event::Message { arguments, .. } => {
                let message = from_value::<u64>(&arguments).to_string();
                guest.run_syscall(Syscall::Log { level: LogLevel::Info, message })?;
            }
            _ => guest.write_root(())?,
        }
        Ok(Completion::Return(Value::null()))
    });
    let spawned: services::Spawned = from_value(&client.try_spawn(1, module, ()).unwrap());
    client.call_method::<()>(spawned.root, "start", ());
    client.restart_leader(1);
    client.run_until_idle();
    assert_eq!(crate::channels::read_log(&mut client, spawned.root), ["0", "1", "2", "3"]);
    client.audit_state();
}

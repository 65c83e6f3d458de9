//! Components and clients that cause more work than a shard can do. All times are simulated.

use std::time::Duration;

use vatwork_abi::{codec::Slot, services::Spawned, *};
use vatwork_kernel::KernelConfig;
use vatwork_types::{
    TraceId,
    request::Response,
    session::{CommandId, SessionOperation},
};

use crate::support::*;

/// Starts a component that makes `create_syscall(root)` twice in every delivery. Returns how many
/// events its queue gains in the third second.
fn measure_runaway_growth(create_syscall: fn(LocalName) -> Syscall) -> u64 {
    let mut client = Client::new(1);
    let module =
        client.engine.register_module(create_manifest(&["run"], &["run"], 1), move |guest, _| {
            guest.write_root(())?;
            (0..2).try_for_each(|_| guest.run_syscall(create_syscall(guest.root)).map(drop))?;
            Ok(Completion::Return(Value::null()))
        });
    let _: Spawned = from_value(&client.try_spawn(1, module, ()).unwrap());
    client.run_for(Duration::from_secs(2));
    let initial_length = client.get_statistics(1).queued_event_count;
    client.run_for(Duration::from_secs(1));
    client.get_statistics(1).queued_event_count - initial_length
}

#[test]
fn component_that_multiplies_its_timers_is_throttled() {
    let growth = measure_runaway_growth(|_| Syscall::SetTimer {
        delay_us: 0,
        handler: "run".into(),
        context: to_record(()),
    });
    assert!((1..=2100).contains(&growth), "growth={growth}");
}

#[test]
fn large_messages_count_toward_the_quota_by_their_size() {
    let growth = measure_runaway_growth(|target| Syscall::Send {
        target,
        method: "run".into(),
        arguments: Value { body: vec![0; 500_000], slots: Vec::new() },
        reply: ReplyMode::OneWay,
    });
    assert!((1..=10).contains(&growth), "growth={growth}");
}

/// Three entry components each call a relay in another shard, and every relay calls one sink, which
/// gets a third of the turns that it needs. Returns the longest queue and the sink's deliveries.
fn overload_inner_component(congestion_turn_count: u64) -> (u64, u64) {
    const SINK_SHARD: u32 = 2;
    let config = KernelConfig {
        congestion_turn_count,
        max_slice_event_count: 10,
        ..KernelConfig::default()
    };
    let mut client = Client::with_config(5, config);
    let module =
        client.engine.register_module(create_manifest(&["add"], &[], 1), |guest, event| {
            guest.write_root(())?;
            if let Event::Message { arguments, .. } = event
                && let [target, path @ ..] = &from_value::<Vec<Slot>>(&arguments)[..]
            {
                let send = Syscall::Send {
                    target: target.0,
                    method: "add".into(),
                    arguments: to_value(path),
                    reply: ReplyMode::OneWay,
                };
                let message_count = if path.is_empty() { 10 } else { 1 };
                (0..message_count).try_for_each(|_| guest.run_syscall(send.clone()).map(drop))?;
            }
            Ok(Completion::Return(Value::null()))
        });
    let mut spawn_root =
        |shard| from_value::<Spawned>(&client.try_spawn(shard, module, ()).unwrap()).root;
    let sink = spawn_root(SINK_SHARD);
    let paths = [3, 4, 5].map(|shard| (spawn_root(1), [spawn_root(shard), sink]));
    let bystander = client.spawn_service(1).root;

    let mut max_queue_length = 0;
    for round in 0..2000 {
        for (index, (entry, path)) in paths.iter().enumerate() {
            let (id, command) =
                (CommandId::Key(format!("{round} {index}")), create_call(*entry, "add", path));
            client.send_operation(SessionOperation::Submit { id, trace: TraceId(0), command });
        }
        assert!(matches!(
            client.run_command(create_call(bystander, "add", 1)),
            Response::Settled(Ok(_))
        ));
        let lengths = (1..=5).map(|shard| client.get_statistics(shard).queued_event_count);
        max_queue_length = lengths.fold(max_queue_length, u64::max);
    }
    (max_queue_length, client.get_statistics(SINK_SHARD).message_count)
}

#[test]
fn overload_two_hops_behind_the_entry_is_refused_at_ingress_without_losing_throughput() {
    let (queue_length, message_count) =
        overload_inner_component(KernelConfig::default().congestion_turn_count);
    let (unmarked_queue_length, unmarked_message_count) = overload_inner_component(u64::MAX);
    println!("{queue_length} {message_count} {unmarked_queue_length} {unmarked_message_count}");
    assert!(2 * queue_length < unmarked_queue_length);
    assert!(20 * message_count >= 19 * unmarked_message_count);
}

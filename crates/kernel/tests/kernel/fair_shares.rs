//! Owners share a shard by the time and the bytes that they use, not by their numbers of deliveries.

use std::time::Duration;

use vatwork_abi::{codec::Slot, *};
use vatwork_types::{
    ShardId,
    state_machine::{LeaderStateMachine, SliceBudget},
};

use crate::{channels::read_log, support::*};

/// `write` replaces its root's record by that many bytes, and `loop` calls itself for ever, after
/// yielding that many times. `flood` sends 2,000 `spin` messages, each of which yields once if told to.
fn run_load(guest: &mut Guest, event: Event) -> GuestResult {
    let write_root = |guest: &mut Guest, length| {
        let record = to_record("x".repeat(length));
        guest.run_syscall(Syscall::WriteObject { object: guest.root, record })
    };
    let send_message = |guest: &mut Guest, target, method: &str, arguments| {
        let reply = ReplyMode::OneWay;
        guest.run_syscall(Syscall::Send { target, method: method.into(), arguments, reply })
    };
    let Event::Message { method, arguments, .. } = event else {
        return write_root(guest, 0).map(|_| Completion::Return(Value::null()));
    };
    match method.as_str() {
        "write" => drop(write_root(guest, from_value(&arguments))?),
        "flood" => {
            let (Slot(target), yield_count): (_, u64) = from_value(&arguments);
            for _ in 0..2000 {
                send_message(guest, target, "spin", to_value(yield_count))?;
            }
        }
        _ => {
            (0..from_value::<u64>(&arguments)).try_for_each(|_| guest.yield_thread())?;
            if method == "loop" {
                send_message(guest, guest.root, "loop", arguments)?;
            }
        }
    }
    Ok(Completion::Return(Value::null()))
}

fn spawn_loads<const COUNT: usize>() -> (Client, [Slot; COUNT]) {
    let mut client = Client::new(1);
    let manifest = create_manifest(&["write", "flood", "loop", "spin"], &[], 1);
    let module = client.engine.register_module(manifest, run_load);
    let roots = [(); COUNT]
        .map(|()| from_value::<services::Spawned>(&client.try_spawn(1, module, ()).unwrap()).root);
    (client, roots)
}

fn count_messages(client: &mut Client, duration: Duration) -> u64 {
    let initial_count = client.get_statistics(1).message_count;
    client.run_for(duration);
    client.get_statistics(1).message_count - initial_count
}

#[test]
fn component_with_expensive_deliveries_leaves_half_of_the_time_to_a_cheap_one() {
    let (mut client, [cheap, expensive]) = spawn_loads();
    let duration = Duration::from_millis(20);
    client.call_method::<()>(cheap, "loop", 0);
    let quiet_count = count_messages(&mut client, duration);
    client.call_method::<()>(expensive, "loop", 1);
    let share = count_messages(&mut client, duration) as f64 / quiet_count as f64;
    assert!((0.4..0.65).contains(&share), "share={share}");
}

#[test]
fn sender_of_expensive_messages_leaves_half_of_an_inbox_to_another() {
    let (mut client, [target, cheap, expensive]) = spawn_loads();
    client.call_method::<()>(expensive, "flood", (target, 1));
    client.call_method::<()>(cheap, "flood", (target, 0));
    // In alternation, the cheap messages would take as long as the 2,000 others: over 600 rounds.
    let round_count =
        client.run_until(|cluster| cluster.get_statistics(1).queued_event_count < 2000);
    assert!(round_count < 60, "round_count={round_count}");
}

#[test]
fn writer_waits_for_its_commits_while_a_bystander_is_served() {
    const VALUE_BYTES: usize = 100_000;
    let (mut client, [writer, bystander]) = spawn_loads();
    let request_ids = [(); 400]
        .map(|()| client.submit_unordered_command(create_call(writer, "write", VALUE_BYTES)));
    let initial_count = client.get_statistics(1).message_count;
    (0..400).for_each(|_| client.run_slice(1));
    let write_count = client.get_statistics(1).message_count - initial_count;
    assert!(write_count as usize * VALUE_BYTES < 1 << 20, "write_count={write_count}");

    client.submit_unordered_command(create_call(bystander, "write", 1));
    client.run_slice(1);
    assert_eq!(client.get_statistics(1).message_count, initial_count + write_count + 1);
    client.run_until_idle();
    assert!(request_ids.iter().all(|request_id| client.find_final_response(*request_id).is_some()));
}

// known issue: Other defects
// trigger: A `Cleanup::Manual` session calls an overloaded component
// effect: Its calls to other components [wait too](journal/bugs/loosened-tests.md).
// avoid: Use a session for each target.
#[test]
#[should_panic(expected = "the bystander's call waits")]
fn expected_failure_of_bystander_behind_writer_without_predecessors() {
    let (mut client, [writer, bystander]) = spawn_loads();
    (0..400).for_each(|_| _ = client.submit_command(create_call(writer, "write", 100_000)));
    (0..400).for_each(|_| client.run_slice(1));
    let expected_count = client.get_statistics(1).message_count + 1;
    client.submit_command(create_call(bystander, "write", 1));
    client.run_slice(1);
    assert_eq!(
        client.get_statistics(1).message_count,
        expected_count,
        "the bystander's call waits"
    );
}

#[test]
fn call_is_served_in_the_next_round_beside_more_looping_components_than_fit_in_one() {
    let (mut client, [bystander, loops @ ..]) = spawn_loads::<9>();
    loops.into_iter().for_each(|root| client.call_method::<()>(root, "loop", 20));
    for _ in 0..10 {
        let request_id = client.submit_command(create_call(bystander, "write", 1));
        assert_eq!(
            client.run_until(|cluster| cluster.find_final_response(request_id).is_some()),
            1
        );
    }
}

#[test]
fn timer_does_not_wait_for_the_earlier_timers_of_another_component_to_fire() {
    let mut client = Client::new(1);
    let [offender, bystander] = [1, 1].map(|shard| client.spawn_service(shard).root);
    client.call_method::<()>(offender, "set_timers", vec![1_000_000; 20_000]);
    client.call_method::<()>(bystander, "set_timers", [1_000_000]);
    client.advance_time(Duration::from_secs(2));
    assert!((0..1000).any(|_| !read_log(&mut client, bystander).is_empty()));
    let statistics = client.get_statistics(1);
    let fired_count = statistics.notification_count + statistics.queued_event_count;
    assert!(fired_count < 15_000, "fired_count={fired_count}");
}

#[test]
fn dropped_collection_of_many_names_is_freed_in_short_steps() {
    let mut client = Client::new(1);
    let manifest = create_manifest(&["fill", "drop"], &[], 1);
    let module = client.engine.register_module(manifest, |guest, event| {
        let mut collection = None;
        if matches!(event, Event::Message { method, .. } if method == "fill") {
            let schema = Some("entry".into());
            let name = guest.obtain_name(Syscall::CreateCollection {
                durability: Durability::Durable,
                schema,
            })?;
            for index in 0..64u8 {
                let promises = (0..100).map(|_| create_promise(guest).map(|(name, _)| Slot(name)));
                let record = to_record(promises.collect::<GuestResult<Vec<_>>>()?);
                let key = vec![index].into();
                guest.run_syscall(Syscall::PutEntry { collection: name, key, record })?;
            }
            collection = Some(Slot(name));
        }
        let record = to_record(collection);
        guest.run_syscall(Syscall::WriteObject { object: guest.root, record })?;
        Ok(Completion::Return(Value::null()))
    });
    let root = from_value::<services::Spawned>(&client.try_spawn(1, module, ()).unwrap()).root;
    client.call_method::<()>(root, "fill", ());
    client.run_until_idle();
    client.get_shard(1).kernel.release_caches();
    client.submit_command(create_call(root, "drop", ()));
    for _ in 0..30 {
        let now = client.now;
        let report = client.get_shard(1).kernel.run_slice(now, SliceBudget::TURN);
        let cost = report.get_total_cost();
        assert!(cost < Duration::from_millis(4), "report={report:?}");
    }
    client.run_until_idle();
    assert_eq!(client.inspect_owner(root).tables.import_count, 0);
}

#[test]
fn burst_of_frames_from_many_shards_is_applied_over_several_slices() {
    let mut client = Client::new(13);
    let target = client.spawn_service(1).root;
    let senders = Vec::from_iter((2..=13).map(|shard| client.spawn_service(shard).root));
    client.broken_links.extend((2..=13).map(|shard| (shard, 1)));
    senders.into_iter().for_each(|sender| {
        client.submit_command(create_call(sender, "flood", (target, 300)));
    });
    client.run_for(Duration::from_millis(20));
    client.broken_links.clear();
    let (now, initial_count) = (client.now, client.get_statistics(1).message_count);
    for shard in 2..=13 {
        client.get_shard(shard).kernel.handle_route_reset(now, ShardId(1));
        client.run_slice(shard);
        while client.commit_batch(shard) {}
    }
    std::mem::take(&mut client.frames).into_iter().for_each(|frame| client.deliver_frame(frame));
    let queued_count = client.get_statistics(1).queued_event_count;
    assert!((1..=1800).contains(&queued_count), "queued_count={queued_count}");
    client.run_until_idle();
    assert_eq!(client.get_statistics(1).message_count - initial_count, 12 * 300);
}

#[test]
fn waiting_frames_are_applied_at_the_same_rate_however_many_components_are_busy() {
    let count_rounds = |loop_count: usize| {
        let mut client = Client::new(2);
        let manifest = create_manifest(&["loop"], &[], 1);
        let module = client.engine.register_module(manifest, run_load);
        let loops = Vec::from_iter((0..loop_count).map(|_| {
            from_value::<services::Spawned>(&client.try_spawn(1, module, ()).unwrap()).root
        }));
        let target = client.spawn_service(1).root;
        let senders = Vec::from_iter((0..20).map(|_| client.spawn_service(2).root));
        let mut held_frames = Vec::new();
        for sender in senders {
            client.submit_unordered_command(create_call(sender, "flood", (target, 300)));
            for _ in 0..2 {
                client.run_round();
                held_frames.extend(client.frames.iter().filter(|frame| frame.1 == 1).cloned());
                client.frames.retain(|frame| frame.1 != 1);
            }
        }
        for root in loops {
            client.submit_unordered_command(create_call(root, "loop", 1));
        }
        (0..100).for_each(|_| client.run_slice(1));
        assert!(client.get_statistics(2).outbox_row_count > 3000);
        held_frames.into_iter().for_each(|frame| client.deliver_frame(frame));
        client.run_until(|cluster| cluster.get_statistics(2).outbox_row_count == 0)
    };
    let (quiet_count, busy_count) = (count_rounds(1), count_rounds(100));
    assert!(busy_count <= 2 * quiet_count, "busy_count={busy_count} quiet_count={quiet_count}");
}

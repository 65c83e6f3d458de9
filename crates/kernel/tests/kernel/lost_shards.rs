//! Shard 3 loses its state and is replaced. `random_faults` does the same under random programs.

use std::time::Duration;

use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_kernel::KernelConfig;
use vatwork_types::{
    ComponentId, Epoch, ShardId,
    backup::RestoreStep,
    inspect::{DeadLetter, Query},
    request::Response,
    session::*,
};

use crate::{channels::read_log, support::*};

const LOST_SHARD: u32 = 3;

pub fn lose_shard(client: &mut Client) {
    client.run_until_idle();
    client.force_recovery(LOST_SHARD, Default::default());
    client.run_until(|cluster| !cluster.list_lost_shards().is_empty());
}

pub fn replace_shard(client: &mut Client) {
    client.run_for(Duration::from_millis(200));
    for (shard, steps) in client.plan_replacement_steps() {
        client.load_replacement(shard, steps);
    }
    client.run_until_idle();
    client.audit_state();
}

fn import_letter_admin(client: &mut Client) -> Slot {
    let holder = ComponentId { shard: ShardId(LOST_SHARD), epoch: Epoch(0), counter: 0 };
    let import = SessionOperation::Import(Capability::Admin(holder));
    let Response::Imported(admin) = client.run_operation(import) else { panic!("no Admin") };
    Slot(admin)
}

pub fn list_lost_messages(client: &mut Client) -> Vec<DeadLetter> {
    let admin = import_letter_admin(client);
    client.list_dead_letters(admin)
}

/// Answers a call with the objects that its argument creates, so that they pass through its shard.
fn run_relay(guest: &mut Guest, event: Event) -> GuestResult {
    guest.write_root(())?;
    if let Event::Message { arguments, .. } = event {
        let (target, arguments) = (arguments.slots[0], to_value(("durable", 1, None::<Slot>)));
        let (method, reply) = ("create".into(), ReplyMode::Promise);
        let promise = guest.obtain_name(Syscall::Send { target, method, arguments, reply })?;
        let resolver = guest.obtain_name(Syscall::TakeResolver)?;
        guest.run_syscall(Syscall::Resolve {
            resolver,
            resolution: Resolution::Follow { promise },
        })?;
    }
    Ok(Completion::Return(Value::null()))
}

#[test]
fn reference_that_passed_through_a_lost_shard_works_until_it_is_released() {
    let mut client = Client::new(3);
    let owner = client.spawn_service(2).root;
    let module = client.engine.register_module(create_manifest(&["relay"], &[], 1), run_relay);
    let relay = from_value::<Spawned>(&client.try_spawn(LOST_SHARD, module, ()).unwrap()).root;
    let [object]: [Slot; 1] = client.call_method(relay, "relay", owner);
    lose_shard(&mut client);
    // Shard 1 now keeps a count for the lost shard, which its own count depends on.
    let request_id = client.submit_command(create_call(relay, "relay", object));
    replace_shard(&mut client);

    let Response::Settled(Err(rejection)) = client.wait_for_response(request_id) else {
        panic!("the call to a lost component was not rejected");
    };
    assert_eq!(rejection.reason, Reason::ResolverDropped);
    assert_eq!(client.call_method::<u64>(object, "add", 4), 4);
    client.discard_all_results();
    client.run_command(Command::Release { names: vec![object.0] });
    client.run_until_idle();
    assert_eq!(client.inspect_owner(owner).tables.durable_object_count, 1);
}

#[test]
fn one_way_messages_of_a_lost_shard_are_delivered_and_those_to_it_become_dead_letters() {
    let mut client = Client::new(3);
    let [survivor, lost] = [2, LOST_SHARD].map(|shard| client.spawn_service(shard).root);
    let targets = [2, LOST_SHARD].map(|shard| client.spawn_service(shard));
    for (sender, target) in [lost, survivor].into_iter().zip(targets) {
        client.call_method::<()>(target.admin, SUSPEND, ());
        client.call_method::<()>(sender, "flood", (target.root, 2000));
    }
    lose_shard(&mut client);
    assert!(client.inspect_owner(survivor).storage.queued_bytes > 0);
    client.call_method::<()>(survivor, "flood", (lost, 3));
    replace_shard(&mut client);
    client.call_method::<()>(survivor, "flood", (lost, 2));
    client.call_method::<()>(targets[0].admin, RESUME, ());
    client.run_until_idle();

    assert_eq!(client.call_method::<u64>(targets[0].root, "add", 0), 2000);
    assert_eq!(client.inspect_owner(survivor).storage.queued_bytes, 0);
    let letters = list_lost_messages(&mut client);
    assert_eq!(letters.iter().filter(|letter| letter.cause.contains("lost its state")).count(), 5);
    assert_eq!(client.get_statistics(LOST_SHARD).refused_item_count, 0);
    client.audit_state();
}

#[test]
fn replacement_does_not_serve_if_a_frame_of_the_lost_shard_arrived_after_the_cut() {
    let mut client = Client::new(3);
    let [survivor, lost] = [2, LOST_SHARD].map(|shard| client.spawn_service(shard).root);
    client.call_method::<()>(lost, "flood", (survivor, 1));
    client.run_until_idle();
    client.submit_command(create_call(lost, "create", ("durable", 1, None::<Slot>)));
    client.run_until(|cluster| cluster.frames.iter().any(|(source, ..)| *source == LOST_SHARD));
    let late_frames = std::mem::take(&mut client.frames);
    // The comparison would make shard 1 ignore those frames.
    client.broken_links.insert((LOST_SHARD, 1));
    client.force_recovery(LOST_SHARD, Default::default());
    client.run_for(Duration::from_millis(10));
    let (_, outdated_steps) = client.plan_steps_for_shards(&[ShardId(LOST_SHARD)].into()).remove(0);
    client.broken_links.clear();
    client.frames.extend(late_frames);
    client.run_until(|cluster| !cluster.list_lost_shards().is_empty());
    client.load_replacement(LOST_SHARD, outdated_steps);
    client.run_until(|cluster| !cluster.list_lost_shards().is_empty());

    replace_shard(&mut client);
    client.spawn_service(LOST_SHARD);
}

#[test]
fn stale_replica_reports_its_queued_and_unsent_messages_and_what_it_lacks() {
    let mut client = Client::new(3);
    let [survivor, lost] = [2, LOST_SHARD].map(|shard| client.spawn_service(shard).root);
    let target = client.spawn_service(LOST_SHARD);
    client.call_method::<()>(target.admin, SUSPEND, ());
    client.call_method::<()>(survivor, "flood", (target.root, 5));
    client.run_until_idle();
    let stale_state = client.copy_state(LOST_SHARD);
    client.call_method::<()>(survivor, "flood", (target.root, 7));
    client.run_until_idle();
    let has_unsent_frame = |cluster: &mut Cluster| {
        cluster
            .frames
            .iter()
            .any(|(source, destination, ..)| (*source, *destination) == (LOST_SHARD, 2))
    };
    client.submit_command(create_call(lost, "flood", (survivor, 3)));
    client.run_until(has_unsent_frame);
    let newest_state = client.copy_state(LOST_SHARD);

    client.force_recovery(LOST_SHARD, stale_state.clone());
    client.run_until(|cluster| !cluster.list_lost_shards().is_empty());
    let report = client.plan_replacements().reports.remove(&ShardId(LOST_SHARD)).unwrap();
    assert_eq!((report.components.len(), report.dead_letter_count), (2, 5));
    assert_eq!(report.unknown_batch_counts, [(ShardId(2), 1)].into());

    stale_state.rows.swap(&newest_state.rows);
    replace_shard(&mut client);
    let letters = list_lost_messages(&mut client);
    let count_causes = |text| letters.iter().filter(|letter| letter.cause.contains(text)).count();
    assert_eq!(["target's queue", "sender's outbox", ""].map(count_causes), [12, 3, 15]);
    assert_eq!(client.get_statistics(LOST_SHARD).dead_letter_count, 15);
}

/// `send` sends its target `record` with each index below a count. `record` logs the index.
fn run_ledger(guest: &mut Guest, event: Event) -> GuestResult {
    match event {
        Event::Message { method, arguments, .. } if method == "send" => {
            let (Slot(target), message_count): (Slot, u64) = from_value(&arguments);
            for index in 0..message_count {
                let (method, arguments) = ("record".into(), to_value(index));
                let reply = ReplyMode::OneWay;
                guest.run_syscall(Syscall::Send { target, method, arguments, reply })?;
            }
        }
        Event::Message { arguments, .. } => {
            let message = from_value::<u64>(&arguments).to_string();
            guest.run_syscall(Syscall::Log { level: LogLevel::Info, message })?;
        }
        _ => guest.write_root(())?,
    }
    Ok(Completion::Return(Value::null()))
}

#[test]
fn letters_of_a_sender_with_a_backlog_are_in_the_order_of_its_messages() {
    let config = KernelConfig { flow_credit_bytes: 4000, ..KernelConfig::default() };
    let (mut client, message_count) = (Client::with_config(3, config), 100u64);
    let manifest = create_manifest(&["send", "record"], &[], 1);
    let module = client.engine.register_module(manifest, run_ledger);
    let [survivor, lost] = [2, LOST_SHARD]
        .map(|shard| from_value::<Spawned>(&client.try_spawn(shard, module, ()).unwrap()).root);
    client.broken_links.insert((LOST_SHARD, 2));
    client.call_method::<()>(lost, "send", (survivor, message_count));
    client.run_for(Duration::from_millis(100));
    let stale_state = client.copy_state(LOST_SHARD);
    client.spawn_service(LOST_SHARD);
    client.force_recovery(LOST_SHARD, stale_state);
    client.broken_links.clear();
    replace_shard(&mut client);

    let admin = import_letter_admin(&mut client);
    let letters = client.list_dead_letters(admin);
    for queue in ["outbox", "flow queue"] {
        assert!(letters.iter().any(|letter| letter.cause.contains(queue)), "queue={queue}");
    }
    for DeadLetter { sequence, .. } in letters {
        client.call_method::<()>(admin, REDELIVER_DEAD_LETTER, DeadLetterArguments { sequence });
    }
    client.run_until_idle();
    let expected_log = Vec::from_iter((0..message_count).map(|index| index.to_string()));
    assert_eq!(read_log(&mut client, survivor), expected_log);
    client.audit_state();
}

#[test]
fn replacement_reports_the_audit_records_that_its_stale_replica_has_not_copied() {
    let mut client = Client::new(3);
    client.is_audit_log_down = true;
    let lost = client.spawn_service(LOST_SHARD);
    let component = client.identify_owner(lost.root);
    let (cursor, includes_arguments) = (Vec::new(), true);
    client.query_owner(lost.root, |component| Query::Queue {
        component,
        cursor: cursor.clone(),
        includes_arguments,
    });
    client.run_until_idle();
    let stale_state = client.copy_state(LOST_SHARD);
    client.spawn_service(LOST_SHARD);
    client.force_recovery(LOST_SHARD, stale_state);
    client.is_audit_log_down = false;
    replace_shard(&mut client);

    let expected_action = format!("read queue component={component} includes_arguments=true");
    assert!(client.audit_log.contains(&expected_action), "{:?}", client.audit_log);
}

/// The second loss adds to the dead letters of the first, and each needs several chunks for them.
#[test]
fn replacement_that_is_interrupted_after_any_step_keeps_each_message_once() {
    const MESSAGE_COUNT: usize = 2000;
    for step_count in 1..=6 {
        let mut client = Client::new(3);
        let survivor = client.spawn_service(2).root;
        for loss_count in 1..=2 {
            let target = client.spawn_service(LOST_SHARD);
            client.call_method::<()>(target.admin, SUSPEND, ());
            client.call_method::<()>(survivor, "flood", (target.root, MESSAGE_COUNT));
            client.run_until_idle();
            let stale_state = client.copy_state(LOST_SHARD);
            client.spawn_service(LOST_SHARD);
            client.run_until_idle();
            client.force_recovery(LOST_SHARD, stale_state);
            client.run_until(|cluster| !cluster.list_lost_shards().is_empty());

            let lost_shards = client.list_lost_shards();
            let (_, mut steps) = client.plan_steps_for_shards(&lost_shards).remove(0);
            assert_eq!(steps.pop(), Some(RestoreStep::Finish));
            assert!(steps.len() <= 6, "step_count must reach {}", steps.len());
            steps.truncate(step_count);
            client.run_replacement_steps(LOST_SHARD, steps);
            client.advance_time(Duration::from_millis(1));
            let (_, steps) = client.plan_steps_for_shards(&lost_shards).remove(0);
            client.load_replacement(LOST_SHARD, steps);
            client.run_until_idle();

            let letter_count = client.audit_state().table_row_counts.get("dead_letters").copied();
            let expected_count = (loss_count * MESSAGE_COUNT) as u64;
            assert_eq!(letter_count, Some(expected_count), "step_count={step_count}");
        }
    }
}

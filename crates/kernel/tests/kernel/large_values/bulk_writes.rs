//! A delivery that writes many large records commits atomically, but not in one batch.

use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_types::{request::Response, session::*};

use super::count_bodies;
use crate::support::*;

const RECORD_BYTES: usize = 500_000;
const RECORD_COUNT: u8 = 15;

fn create_record(round: u8, index: u8) -> Record {
    let mut body = vec![round; RECORD_BYTES];
    body[1] = index;
    Record { schema_version: 1, value: Value { body, slots: Vec::new() } }
}

/// The round that wrote `record`, which must be intact.
fn read_round(record: &Record, index: u8) -> u8 {
    let round = record.value.body[0];
    assert!(record.value == create_record(round, index).value);
    round
}

/// `write` stores elements, timers' contexts and objects. `read` returns the round of each element
/// and object, and of each context that has fired.
fn run_writer(guest: &mut Guest, event: Event) -> GuestResult {
    let (method, arguments) = match event {
        Event::Message { method, arguments, .. } => (method, arguments),
        Event::Notification { context, .. } => ("fire".to_owned(), context.value),
        _ => {
            let (durability, schema) = (Durability::Durable, None);
            let collection = guest.obtain_name(Syscall::CreateCollection { durability, schema })?;
            guest.write_root((Slot(collection), [(); 0], [(); 0]))?;
            return Ok(Completion::Return(Value::null()));
        }
    };
    let SyscallResult::Object { record, kind } =
        guest.run_syscall(Syscall::ReadObject { object: guest.root })?
    else {
        panic!("the root is absent");
    };
    let (Slot(collection), mut objects, mut rounds): (Slot, Vec<Slot>, Vec<u8>) =
        from_value(&record.value);
    match method.as_str() {
        "write" => {
            let round = from_value(&arguments);
            (objects, rounds) = Default::default();
            for index in 0..RECORD_COUNT {
                let (key, record) = (vec![index].into(), create_record(round, index));
                guest.run_syscall(Syscall::PutEntry { collection, key, record })?;
                let (kind, record) = (kind.clone(), create_record(round, 100 + index));
                objects.push(Slot(guest.obtain_name(Syscall::CreateObject { kind, record })?));
                let (handler, context) = ("fire".into(), create_record(round, 200));
                guest.run_syscall(Syscall::SetTimer { delay_us: 0, handler, context })?;
            }
        }
        "write_small" => {
            for index in 0..2000_u16 {
                let key = index.to_be_bytes().to_vec().into();
                let record = to_record((index, "x".repeat(5000)));
                guest.run_syscall(Syscall::PutEntry { collection, key, record })?;
            }
        }
        "fire" => rounds.push(read_round(&Record { schema_version: 1, value: arguments }, 200)),
        "read" => {
            let mut start = Vec::new();
            while let SyscallResult::Entries(page) = guest.run_syscall(Syscall::ScanEntries {
                collection,
                start: start.into(),
                end: None,
                limit: 1000,
            })? && let [(key, record)] = &page[..]
            {
                rounds.push(read_round(record, key[0]));
                start = vec![key[0] + 1];
            }
            for (index, Slot(object)) in (100..).zip(objects) {
                if let SyscallResult::Object { record, .. } =
                    guest.run_syscall(Syscall::ReadObject { object })?
                {
                    rounds.push(read_round(&record, index));
                }
            }
            return Ok(Completion::Return(to_value(rounds)));
        }
        "guess" => {
            let (counter, is_stored): (u64, bool) = from_value(&arguments);
            let name = LocalName { counter, ..collection };
            return match is_stored {
                true => guest.write_root(Slot(name)),
                false => guest.run_syscall(Syscall::CountEntries { collection: name }).map(drop),
            }
            .map(|()| Completion::Return(Value::null()));
        }
        _ => unreachable!("method={method}"),
    }
    guest.write_root((Slot(collection), objects, rounds))?;
    Ok(Completion::Return(Value::null()))
}

fn start_writer() -> (Client, Spawned) {
    let mut client = Client::new(1);
    let manifest = create_manifest(&["write", "write_small", "read", "guess"], &["fire"], 1);
    let module = client.engine.register_module(manifest, run_writer);
    let writer = from_value(&client.try_spawn(1, module, ()).unwrap());
    (client, writer)
}

fn verify_round(client: &mut Client, writer: Spawned, round: u8) {
    client.run_until_idle();
    let rounds: Vec<u8> = client.call_method(writer.root, "read", ());
    assert_eq!(rounds, [round; 3 * RECORD_COUNT as usize]);
    assert_eq!(count_bodies(client), 2 * u64::from(RECORD_COUNT));
}

#[test]
fn bystander_commits_between_the_small_batches_of_a_bulk_delivery() {
    let (mut client, writer) = start_writer();
    let bystander = client.spawn_service(1).root;
    for round in [1, 2] {
        let request_id = client.submit_command(create_call(writer.root, "write", round));
        let mut interleaved_count = 0;
        while client.find_final_response(request_id).is_none() {
            let start_bytes = client.traffic.write_bytes;
            client.call_method::<u64>(bystander, "add", 1);
            let write_bytes = client.traffic.write_bytes - start_bytes;
            assert!(write_bytes < 3 * RECORD_BYTES as u64, "write_bytes={write_bytes}");
            interleaved_count += u8::from(write_bytes > 50_000);
        }
        assert!(interleaved_count >= RECORD_COUNT / 2, "interleaved_count={interleaved_count}");
        verify_round(&mut client, writer, round);
    }
    let state_bytes = client.inspect_owner(writer.root).storage.state_bytes as usize;
    assert_eq!(state_bytes / RECORD_BYTES, 2 * RECORD_COUNT as usize);

    client.call_method::<()>(writer.admin, TERMINATE, TerminateArguments { reason: "end".into() });
    client.run_until_idle();
    assert_eq!(count_bodies(&client), 0);
}

#[test]
fn failover_during_a_bulk_delivery_leaves_none_of_its_bodies() {
    let (mut client, writer) = start_writer();
    client.call_method::<()>(writer.root, "write", 1);
    verify_round(&mut client, writer, 1);
    client.submit_command(create_call(writer.root, "write", 2));
    client.run_until(|cluster| count_bodies(cluster) > 2 * u64::from(RECORD_COUNT) + 4);
    client.restart_leader(1);
    client.call_method::<()>(writer.admin, SUSPEND, ());
    client.run_until_idle();
    assert_eq!(count_bodies(&client), 2 * u64::from(RECORD_COUNT));
    client.call_method::<()>(writer.admin, RESUME, ());
    verify_round(&mut client, writer, 2);
}

#[test]
fn guest_cannot_use_the_name_of_a_spilled_body() {
    let (mut client, writer) = start_writer();
    client.call_method::<()>(writer.root, "write", 1);
    // Such a name has the highest lifetime in its 20 high bits, and a serial of the component.
    for serial in 0..5 * u64::from(RECORD_COUNT) {
        for is_stored in [false, true] {
            let counter = u64::MAX << 44 | serial;
            let rejection =
                client.try_call(writer.root, "guess", (counter, is_stored)).unwrap_err();
            assert!(
                matches!(&rejection.reason, Reason::Trapped { message } if message.contains("not in the caller's")),
                "rejection={rejection:?}"
            );
        }
    }
    verify_round(&mut client, writer, 1);
}

#[test]
fn shard_has_no_work_while_a_spilling_delivery_waits_for_replication() {
    let (mut client, writer) = start_writer();
    client.submit_command(create_call(writer.root, "write_small", ()));
    client.run_until(|cluster| count_bodies(cluster) > 500);
    (0..200).for_each(|_| client.run_slice(1));
    let now = client.now.monotonic;
    assert!(client.get_shard(1).kernel.get_work_deadline().is_none_or(|time| time > now));
}

/// `spawn` passes its arguments on to the `Spawner` among them.
fn run_parent(guest: &mut Guest, event: Event) -> GuestResult {
    guest.write_root(())?;
    if let Event::Message { arguments, .. } = event {
        let (Slot(target), request): (Slot, SpawnArguments) = from_value(&arguments);
        let (method, arguments, reply) = (SPAWN.into(), to_value(request), ReplyMode::Promise);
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
fn tree_termination_during_a_bulk_delivery_leaves_no_body_and_no_pending_sweep() {
    let mut client = Client::new(1);
    let module = client.engine.register_module(create_manifest(&["spawn"], &[], 1), run_parent);
    let parent: Spawned = from_value(&client.try_spawn(1, module, ()).unwrap());
    let Response::Imported(spawner) =
        client.run_operation(SessionOperation::Import(Capability::Spawner))
    else {
        panic!("the Spawner was not imported");
    };
    let module =
        client.engine.register_module(create_manifest(&["write"], &["fire"], 1), run_writer);
    let (arguments, labels, placement) = (Value::null(), Default::default(), Placement::Any);
    let request = SpawnArguments { module, arguments, labels, placement, key: None };
    let writer: Spawned = client.call_method(parent.root, "spawn", (Slot(spawner), request));

    let request_id = client.submit_command(create_call(writer.root, "write", 1));
    client.run_until(|cluster| count_bodies(cluster) > 4);
    let arguments = TerminateArguments { reason: "end".into() };
    client.call_method::<()>(parent.admin, TERMINATE_TREE, arguments);
    assert!(matches!(client.wait_for_response(request_id), Response::Settled(Err(_))));
    client.run_until_idle();
    assert_eq!(count_bodies(&client), 0);
    assert_eq!(client.get_statistics(1).pending_sweep_count, 0);
}

#[test]
fn upgrade_requested_during_a_bulk_delivery_keeps_its_records() {
    let (mut client, writer) = start_writer();
    client.submit_command(create_call(writer.root, "write", 1));
    client.run_until(|cluster| count_bodies(cluster) > 4);
    let manifest = create_manifest(&["write", "write_small", "read", "guess"], &["fire"], 1);
    let module = client.engine.register_module(manifest, |guest, event| match event {
        Event::Start { .. } => Ok(Completion::Return(Value::null())),
        event => run_writer(guest, event),
    });
    client.try_call(writer.admin, UPGRADE, create_upgrade(module, ())).unwrap();
    verify_round(&mut client, writer, 1);
}

#[test]
fn migration_receives_the_bytes_of_spilled_records_and_frees_their_bodies() {
    let (mut client, writer) = start_writer();
    client.call_method::<()>(writer.root, "write", 1);
    verify_round(&mut client, writer, 1);
    let manifest = create_manifest(&["write", "write_small", "read", "guess"], &["fire"], 2);
    let module = client.engine.register_module(manifest, |guest, event| match event {
        Event::Start { .. } => Ok(Completion::Return(Value::null())),
        Event::Migration { record, .. } => Ok(Completion::Return(record.value)),
        event => run_writer(guest, event),
    });
    client.try_call(writer.admin, UPGRADE, create_upgrade(module, ())).unwrap();
    let migrated_count: u8 = client.call_method(writer.admin, MIGRATE, ());
    assert_eq!(migrated_count, 1 + RECORD_COUNT, "the root and the other objects");
    let rounds: Vec<u8> = client.call_method(writer.root, "read", ());
    assert_eq!(rounds, [1; 3 * RECORD_COUNT as usize]);
    // The elements have no schema, so they keep their bodies.
    assert_eq!(count_bodies(&client), u64::from(RECORD_COUNT));
}

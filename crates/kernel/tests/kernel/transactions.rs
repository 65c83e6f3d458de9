//! The syscall boundary: validation, rollback and reading a delivery's own writes.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vatwork_abi::{codec::Slot, services::*, *};

use crate::{garbage_collection::release_and_audit, support::*};

/// Spawns the service with its `trap` method replaced. `method` also receives the root's record.
fn spawn_with_method(
    client: &mut Client,
    method: impl Fn(&mut Guest, Value, Value) -> GuestResult<()> + 'static,
) -> Slot {
    let module =
        client.engine.register_module(
            create_service_manifest(1),
            move |guest, event| match event {
                Event::Message { method: name, record, arguments, .. } if name == "trap" => {
                    method(guest, record.value, arguments)
                        .map(|()| Completion::Return(Value::null()))
                }
                event => run_service(guest, event),
            },
        );
    from_value::<Spawned>(&client.try_spawn(1, module, ()).unwrap()).root
}

fn create_misuse(
    index: usize,
    root: LocalName,
    collection: LocalName,
) -> Option<(Syscall, &'static str)> {
    let forged = LocalName { counter: 1 << 30, ..root };
    let create_send = |target, arguments| Syscall::Send {
        target,
        method: "add".into(),
        arguments,
        reply: ReplyMode::OneWay,
    };
    let create_write = |record| Syscall::WriteObject { object: root, record };
    let cases = [
        (create_send(forged, Value::null()), "is not in the caller's reference table"),
        (create_write(to_record(Slot(forged))), "is not in the caller's reference table"),
        (
            Syscall::MakeResolverDurable {
                resolver: LocalName { kind: NameKind::Resolver, ..forged },
            },
            "is not in the caller's reference table",
        ),
        (create_send(collection, Value::null()), "has the wrong kind: expected object or promise"),
        (create_send(root, Value::from_slot(collection)), "is private to its component"),
        (
            create_send(root, Value { body: vec![0; (1 << 20) + 1], slots: Vec::new() }),
            "body_bytes=1048577 exceeds limit=1048576",
        ),
        (
            create_write(Record { schema_version: 9, value: Value::null() }),
            "lacks schema_version=9",
        ),
        (
            Syscall::CreateObject { kind: "other".into(), record: to_record(()) },
            "kind \"other\" is not in the manifest",
        ),
        (
            Syscall::GetEntry { collection, key: vec![0; 1025].into() },
            "key_bytes=1025 exceeds limit=1024",
        ),
    ];
    cases.into_iter().nth(index)
}

#[test]
fn misuse_traps_with_its_cause_and_rolls_everything_back() {
    let mut client = Client::new(1);
    let component = spawn_with_method(&mut client, |guest, record, arguments| {
        let target = guest.root;
        guest.run_syscall(Syscall::Send {
            target,
            method: "add".into(),
            arguments: to_value(1),
            reply: ReplyMode::Promise,
        })?;
        guest.run_syscall(Syscall::PutEntry {
            collection: record.slots[0],
            key: Default::default(),
            record: to_record(()),
        })?;
        guest
            .run_syscall(create_misuse(from_value(&arguments), target, record.slots[0]).unwrap().0)
            .map(drop)
    });
    let initial = release_and_audit(&mut client, &[]);
    for (index, (_, expected)) in
        (0..).map_while(|index| create_misuse(index, component.0, component.0)).enumerate()
    {
        let reason = client.try_call(component, "trap", index).unwrap_err().reason;
        assert!(
            matches!(&reason, Reason::Trapped { message } if message.contains(expected)),
            "{reason:?}"
        );
    }
    assert_eq!(client.call_method::<u64>(component, "add", 0), 0);
    assert_eq!(release_and_audit(&mut client, &[]), initial);
}

fn compare_random_operation(
    guest: &mut Guest,
    collection: LocalName,
    random: &mut ChaCha8Rng,
    model: &mut BTreeMap<Vec<u8>, Record>,
) -> GuestResult<()> {
    let mut create_key = || -> Vec<u8> {
        (0..random.random_range(0..4)).map(|_| [0, 1, 255][random.random_range(0..3)]).collect()
    };
    let (key, end) = (create_key(), create_key());
    let (syscall, expected) = match random.random_range(0..4) {
        0 => {
            let record = to_record(random.random::<u32>());
            let was_present = model.insert(key.clone(), record.clone()).is_some();
            (
                Syscall::PutEntry { collection, key: key.into(), record },
                SyscallResult::Flag(was_present),
            )
        }
        1 => {
            let expected = model.remove(&key).map_or(SyscallResult::Absent, SyscallResult::Record);
            (Syscall::RemoveEntry { collection, key: key.into() }, expected)
        }
        2 => (Syscall::CountEntries { collection }, SyscallResult::Count(model.len() as u64)),
        _ => {
            let (end, limit) = (random.random::<bool>().then_some(end), random.random_range(1..6));
            let in_range = model
                .range(key.clone()..)
                .filter(|(key, _)| end.as_ref().is_none_or(|end| *key < end));
            let expected: Vec<_> = in_range
                .take(limit as usize)
                .map(|(key, record)| (key.clone().into(), record.clone()))
                .collect();
            let result = guest.run_syscall(Syscall::ScanEntries {
                collection,
                start: key.into(),
                end: end.map(Into::into),
                limit,
            })?;
            let SyscallResult::Entries(page) = result else {
                panic!("expected entries, not {result:?}")
            };
            assert!(
                expected.starts_with(&page) && page.is_empty() == expected.is_empty(),
                "{page:?} {expected:?}"
            );
            return Ok(());
        }
    };
    assert_eq!(guest.run_syscall(syscall)?, expected);
    Ok(())
}

#[test]
fn collection_behaves_like_an_ordered_map_within_and_across_deliveries() {
    let mut client = Client::new(1);
    let model = RefCell::new(BTreeMap::new());
    let component = spawn_with_method(&mut client, move |guest, record, arguments| {
        let mut random = ChaCha8Rng::seed_from_u64(from_value(&arguments));
        (0..100).try_for_each(|_| {
            compare_random_operation(guest, record.slots[0], &mut random, &mut model.borrow_mut())
        })
    });
    for seed in 0..300 {
        client.call_method::<()>(component, "trap", seed);
        if seed % 7 == 0 {
            client.restart_leader(1);
        }
    }
    client.audit_state();
}

#[test]
fn trapped_one_way_message_is_a_dead_letter_until_it_is_redelivered() {
    let mut client = Client::new(1);
    let Spawned { root, admin } = client.spawn_service(1);
    let trace = vatwork_types::TraceId(client.next_sequence);
    client.run_command(vatwork_types::session::Command::Send {
        target: root.0,
        method: "trap".into(),
        arguments: Value::null(),
    });
    for sequence in 1..=2 {
        let [letter] = client.list_dead_letters(root).try_into().unwrap();
        assert_eq!(
            (letter.sequence, letter.trace, letter.cause.as_str()),
            (sequence, trace, "trapped: requested")
        );
        client.call_method::<()>(admin, REDELIVER_DEAD_LETTER, DeadLetterArguments { sequence });
    }
    assert_eq!(client.inspect_owner(root).summary.trap_count, 3);
}

#[test]
fn leaders_that_commit_nothing_issue_no_name() {
    let mut client = Client::new(1);
    let issued_names = Rc::new(RefCell::new(Vec::new()));
    let guest_names = issued_names.clone();
    let component = spawn_with_method(&mut client, move |guest, _, _| {
        let name = guest
            .obtain_name(Syscall::CreateObject { kind: "durable".into(), record: to_record(()) })?;
        if !guest.is_replaying() {
            guest_names.borrow_mut().push(name);
        }
        (0..3).try_for_each(|_| guest.yield_thread())
    });
    client.submit_command(create_call(component, "trap", ()));
    client.run_round();
    for _ in 0..3 {
        client.restart_leader(1);
        for _ in 0..10 {
            client.run_slice(1);
            client.advance_time(ROUND_TIME);
        }
    }
    client.run_until_idle();
    let epochs: Vec<_> = issued_names.borrow().iter().map(|name| name.epoch).collect();
    assert_eq!(epochs, [1, 2]);
}

//! A guest's scans of a collection with many deleted entries.

use vatwork_abi::{codec::Slot, services::Spawned, *};

use crate::support::*;

const REMOVED_COUNT: u32 = 5000;

fn find_first_key(guest: &mut Guest, collection: LocalName) -> GuestResult<Option<u32>> {
    let mut start = Default::default();
    loop {
        start = match guest.run_syscall(Syscall::ScanEntries {
            collection,
            start,
            end: None,
            limit: 1,
        })? {
            SyscallResult::ScanInterrupted { start } => start,
            SyscallResult::Entries(page) => {
                return Ok(page
                    .first()
                    .map(|(key, _)| u32::from_be_bytes(key[..].try_into().unwrap())));
            }
            result => panic!("expected entries, not {result:?}"),
        }
    }
}

fn run_set(guest: &mut Guest, event: Event) -> GuestResult {
    let Event::Message { record, method, arguments, .. } = event else {
        let (durability, schema) = (Durability::Durable, None);
        let record =
            to_record(Slot(guest.obtain_name(Syscall::CreateCollection { durability, schema })?));
        guest.run_syscall(Syscall::WriteObject { object: guest.root, record })?;
        return Ok(Completion::Return(Value::null()));
    };
    let collection = record.value.slots[0];
    if method == "find_first" {
        return find_first_key(guest, collection).map(to_value).map(Completion::Return);
    }
    let (start, end): (u32, u32) = from_value(&arguments);
    for key in (start..end).map(|index| index.to_be_bytes().to_vec().into()) {
        guest.run_syscall(match method.as_str() {
            "insert" => Syscall::PutEntry { collection, key, record: to_record(()) },
            _ => Syscall::RemoveEntry { collection, key },
        })?;
    }
    Ok(Completion::Return(Value::null()))
}

#[test]
fn scans_cross_deleted_entries_in_bounded_steps_and_only_once() {
    let mut client = Client::new(1);
    let manifest = create_manifest(&["insert", "remove", "find_first"], &[], 1);
    let module = client.engine.register_module(manifest, run_set);
    let root = from_value::<Spawned>(&client.try_spawn(1, module, ()).unwrap()).root;
    client.call_method::<()>(root, "insert", (0, 2 * REMOVED_COUNT));
    client.call_method::<()>(root, "remove", (0, REMOVED_COUNT));
    client.get_shard(1).state.skipped_counts.take();

    for key in REMOVED_COUNT..REMOVED_COUNT + 20 {
        assert_eq!(client.call_method::<Option<u32>>(root, "find_first", ()), Some(key));
        client.call_method::<()>(root, "remove", (key, key + 1));
    }
    for key in [3000, 0, 17] {
        client.call_method::<()>(root, "insert", (key, key + 1));
        assert_eq!(client.call_method::<Option<u32>>(root, "find_first", ()), Some(key));
        client.call_method::<()>(root, "remove", (key, key + 1));
    }
    assert_eq!(client.call_method::<Option<u32>>(root, "find_first", ()), Some(REMOVED_COUNT + 20));

    let skipped_counts = client.get_shard(1).state.skipped_counts.take();
    assert_eq!(skipped_counts.iter().max(), Some(&MAX_SKIPPED_COUNT));
    // Each of the three insertions splits the known range, which costs one further step.
    assert!(skipped_counts.iter().sum::<usize>() < REMOVED_COUNT as usize + 4 * MAX_SKIPPED_COUNT);
}

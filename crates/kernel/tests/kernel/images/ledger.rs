//! A guest with every kind of row that an image has. Its other methods are those of [`run_service`].

use vatwork_abi::{codec::Slot, *};

use crate::support::*;

const METHODS: [&str; 14] = [
    "fill",
    "truncate",
    "scan",
    "chain",
    "sum",
    "open",
    "settle",
    "send_notes",
    "note",
    "follow",
    "follow_kept",
    "follow_call",
    "join",
    "defer",
];

pub fn register_ledger(client: &mut Client) -> ModuleHash {
    let service = create_service_manifest(1);
    let methods = service.kinds[0].methods.iter().map(|method| &*method.name).chain(METHODS);
    let handlers = service.handlers.iter().map(|handler| &*handler.name).chain(["joined"]);
    let manifest = create_manifest(&Vec::from_iter(methods), &Vec::from_iter(handlers), 1);
    client.engine.register_module(manifest, |guest, event| match event {
        Event::Message { method, arguments, record, .. } if METHODS.contains(&&*method) => {
            run_method(guest, &record.value.slots, &method, arguments).map(Completion::Return)
        }
        Event::Notification { handler, outcomes, .. } if handler == "joined" => {
            let totals =
                outcomes.iter().map(|outcome| outcome.as_ref().map(from_value::<u64>).ok());
            write_log(guest, format!("{:?}", Vec::from_iter(totals)))?;
            Ok(Completion::Return(Value::null()))
        }
        event => run_service(guest, event),
    })
}

fn write_log(guest: &mut Guest, message: String) -> GuestResult<()> {
    guest.run_syscall(Syscall::Log { level: LogLevel::Info, message }).map(drop)
}

fn append_record(guest: &mut Guest, collection: LocalName, record: Record) -> GuestResult<()> {
    let SyscallResult::Count(length) = guest.run_syscall(Syscall::CountEntries { collection })?
    else {
        panic!("expected a count");
    };
    let key = length.to_be_bytes().to_vec().into();
    guest.run_syscall(Syscall::PutEntry { collection, key, record }).map(drop)
}

fn list_records(guest: &mut Guest, collection: LocalName) -> GuestResult<Vec<Record>> {
    let mut records = Vec::new();
    loop {
        let key = (records.len() as u64).to_be_bytes().to_vec().into();
        match guest.run_syscall(Syscall::GetEntry { collection, key })? {
            SyscallResult::Record(record) => records.push(record),
            _ => return Ok(records),
        }
    }
}

fn read_first_name(guest: &mut Guest, collection: LocalName) -> GuestResult<LocalName> {
    match guest.run_syscall(Syscall::ScanEntries {
        collection,
        start: Default::default(),
        end: None,
        limit: 1,
    })? {
        SyscallResult::Entries(entries) => Ok(entries[0].1.value.slots[0]),
        result => panic!("expected an entry, not {result:?}"),
    }
}

fn follow_promise(guest: &mut Guest, promise: LocalName) -> GuestResult<()> {
    let (resolver, resolution) =
        (guest.obtain_name(Syscall::TakeResolver)?, Resolution::Follow { promise });
    guest.run_syscall(Syscall::Resolve { resolver, resolution }).map(drop)
}

/// `collections` are the root's durable and transient one.
fn run_method(
    guest: &mut Guest,
    collections: &[LocalName],
    method: &str,
    arguments: Value,
) -> GuestResult<Value> {
    match method {
        "fill" => {
            let (count, byte_count): (u64, usize) = from_value(&arguments);
            for index in 0..count {
                append_record(guest, collections[0], to_record(format!("{index:0byte_count$}")))?;
            }
        }
        "truncate" => {
            for index in
                from_value::<u64>(&arguments)..list_records(guest, collections[0])?.len() as u64
            {
                let key = index.to_be_bytes().to_vec().into();
                guest.run_syscall(Syscall::RemoveEntry { collection: collections[0], key })?;
            }
        }
        // Returns whether there is an element from the given index on.
        "scan" => {
            let mut start = from_value::<u64>(&arguments).to_be_bytes().to_vec().into();
            loop {
                match guest.run_syscall(Syscall::ScanEntries {
                    collection: collections[0],
                    start,
                    end: None,
                    limit: 1,
                })? {
                    SyscallResult::ScanInterrupted { start: next } => start = next,
                    result => return Ok(to_value(result != SyscallResult::Entries(Vec::new()))),
                }
            }
        }
        // Each object is named by an element and by the next object.
        "chain" => {
            let mut objects: Vec<Slot> = Vec::new();
            for _ in 0..from_value::<u64>(&arguments) {
                let held = objects.last().copied();
                let record = to_record(State { total: 0, collections: held.zip(held) });
                let object = Syscall::CreateObject { kind: "durable".into(), record };
                objects.push(Slot(guest.obtain_name(object)?));
                append_record(guest, collections[0], to_record(objects.last()))?;
            }
            return Ok(to_value(objects));
        }
        "sum" => {
            let records = list_records(guest, collections[0])?;
            let bytes = records.iter().flat_map(|record| &record.value.body);
            return Ok(to_value((records.len(), bytes.map(|byte| u64::from(*byte)).sum::<u64>())));
        }
        "open" => {
            let (promise, resolver) = create_promise(guest)?;
            append_record(guest, collections[1], to_record(Slot(resolver)))?;
            return Ok(to_value([Slot(promise)]));
        }
        "defer" => {
            let resolver = guest.obtain_name(Syscall::TakeResolver)?;
            append_record(guest, collections[1], to_record(Slot(resolver)))?;
        }
        "settle" => {
            for record in list_records(guest, collections[1])? {
                let resolution = Resolution::Fulfill(arguments.clone());
                guest.run_syscall(Syscall::Resolve {
                    resolver: record.value.slots[0],
                    resolution,
                })?;
            }
        }
        "send_notes" => {
            let (Slot(target), start, end): (Slot, u64, u64) = from_value(&arguments);
            for number in start..end {
                let (method, arguments) = ("note".into(), to_value(number));
                guest.run_syscall(Syscall::Send {
                    target,
                    method,
                    arguments,
                    reply: ReplyMode::OneWay,
                })?;
            }
        }
        "note" => write_log(guest, from_value::<u64>(&arguments).to_string())?,
        "follow" => follow_promise(guest, arguments.slots[0])?,
        "follow_kept" => {
            let promise = read_first_name(guest, collections[0])?;
            follow_promise(guest, promise)?
        }
        "follow_call" => {
            let (target, method) = (read_first_name(guest, collections[0])?, "defer".into());
            let promise = guest.obtain_name(Syscall::Send {
                target,
                method,
                arguments,
                reply: ReplyMode::Promise,
            })?;
            follow_promise(guest, promise)?
        }
        _ => {
            let (handler, context) = ("joined".into(), to_record(()));
            guest.run_syscall(Syscall::Watch { promises: arguments.slots, handler, context })?;
        }
    }
    Ok(Value::null())
}

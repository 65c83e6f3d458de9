//! A guest that can act as a counter, a hub, a waiter or a flood.

use serde::{Deserialize, Serialize};
use vatwork_abi::{codec::Slot, *};

use super::*;

/// The record of every object.
#[derive(Serialize, Deserialize)]
pub struct State {
    pub total: u64,
    /// The root's durable and transient collection.
    pub collections: Option<(Slot, Slot)>,
}

/// Calls `method` of `target` `count` times, and answers each rejection with `retry_count` calls.
#[derive(Clone, Serialize, Deserialize)]
pub struct Calls {
    pub target: Slot,
    pub method: String,
    pub count: u64,
    pub retry_count: u64,
}

pub fn create_service_manifest(version: u32) -> Manifest {
    let methods = [
        "add",
        "echo",
        "fail",
        "trap",
        "spin",
        "log",
        "subscribe",
        "create",
        "keep",
        "clear",
        "link",
        "revoke",
        "call_many",
        "flood",
        "flood_and_exit",
        "monitor",
        "set_timers",
        "identify",
    ];
    create_manifest(&methods, &["settled", "log_total", "fired"], version)
}

pub fn run_service(guest: &mut Guest, event: Event) -> GuestResult {
    match event {
        Event::Start { .. } if guest.incarnation == 1 => reset_root(guest)?,
        Event::Start { .. } => {}
        Event::Message { method, .. } if method == "fail" => {
            return Ok(Completion::Abort(Failure {
                error: to_value("refused"),
                causes: Vec::new(),
            }));
        }
        Event::Message { object, record, method, arguments, .. } => {
            return run_method(guest, object, from_value(&record.value), &method, arguments)
                .map(Completion::Return);
        }
        Event::Notification { handler, context, outcomes } => {
            run_handler(guest, &handler, context, &outcomes)?
        }
        Event::Migration { record, .. } => return Ok(Completion::Return(record.value)),
    }
    Ok(Completion::Return(Value::null()))
}

/// Returns the promise and its resolver.
pub fn create_promise(guest: &mut Guest) -> GuestResult<(LocalName, LocalName)> {
    match guest.run_syscall(Syscall::CreatePromise)? {
        SyscallResult::Promise { promise, resolver } => Ok((promise, resolver)),
        result => panic!("expected a promise, not {result:?}"),
    }
}

fn reset_root(guest: &mut Guest) -> GuestResult<()> {
    let mut create_collection = |durability| {
        guest
            .obtain_name(Syscall::CreateCollection { durability, schema: Some("entry".into()) })
            .map(Slot)
    };
    let collections =
        Some((create_collection(Durability::Durable)?, create_collection(Durability::Transient)?));
    write_state(guest, guest.root, State { total: 0, collections })
}

fn write_state(guest: &mut Guest, object: LocalName, state: State) -> GuestResult<()> {
    guest.run_syscall(Syscall::WriteObject { object, record: to_record(state) }).map(drop)
}

fn write_log(guest: &mut Guest, message: impl ToString) -> GuestResult<()> {
    guest
        .run_syscall(Syscall::Log { level: LogLevel::Info, message: message.to_string() })
        .map(drop)
}

fn store_name(guest: &mut Guest, collection: Slot, name: LocalName) -> GuestResult<()> {
    let key = [name.epoch, name.counter].map(u64::to_be_bytes).concat().into();
    guest
        .run_syscall(Syscall::PutEntry {
            collection: collection.0,
            key,
            record: to_record(Slot(name)),
        })
        .map(drop)
}

fn run_method(
    guest: &mut Guest,
    object: LocalName,
    state: State,
    method: &str,
    arguments: Value,
) -> GuestResult<Value> {
    match method {
        "add" => {
            let total = state.total + from_value::<u64>(&arguments);
            return write_state(guest, object, State { total, ..state }).map(|()| to_value(total));
        }
        "create" => return create_objects(guest, from_value(&arguments)),
        "echo" => return Ok(arguments),
        "identify" => return Ok(Value::from_slot(object)),
        "trap" => return Err(Interrupt::Trap("requested".into())),
        "spin" => (0..from_value::<u64>(&arguments)).try_for_each(|_| guest.yield_thread())?,
        "log" => {
            (0..from_value::<u64>(&arguments)).try_for_each(|index| write_log(guest, index))?
        }
        "subscribe" => {
            let resolver = guest.obtain_name(Syscall::TakeResolver)?;
            store_name(guest, state.collections.unwrap().1, resolver)?;
        }
        "keep" => arguments
            .slots
            .iter()
            .try_for_each(|name| store_name(guest, state.collections.unwrap().0, *name))?,
        "clear" => reset_root(guest)?,
        "link" => {
            write_state(guest, object, State { collections: from_value(&arguments), ..state })?
        }
        "revoke" => drop(guest.run_syscall(Syscall::Revoke { object })?),
        "call_many" => make_calls(guest, &from_value(&arguments))?,
        "flood" => send_flood(guest, from_value(&arguments))?,
        "flood_and_exit" => {
            send_flood(guest, from_value(&arguments))?;
            guest.run_syscall(Syscall::Exit { reason: "finished".into() })?;
        }
        "monitor" => {
            let promises =
                vec![guest.obtain_name(Syscall::Monitor { object: arguments.slots[0] })?];
            guest.run_syscall(Syscall::Watch {
                promises,
                handler: "log_total".into(),
                context: to_record(()),
            })?;
        }
        "set_timers" => {
            for delay_us in from_value::<Vec<u64>>(&arguments) {
                guest.run_syscall(Syscall::SetTimer {
                    delay_us,
                    handler: "fired".into(),
                    context: to_record(delay_us),
                })?;
            }
        }
        _ => unreachable!("method={method} is not in the manifest"),
    }
    Ok(Value::null())
}

/// Each new object holds `held`.
fn create_objects(
    guest: &mut Guest,
    (kind, count, held): (String, u64, Option<Slot>),
) -> GuestResult<Value> {
    let record = to_record(State { total: 0, collections: held.zip(held) });
    let create_object = |_| {
        guest
            .obtain_name(Syscall::CreateObject { kind: kind.clone(), record: record.clone() })
            .map(Slot)
    };
    (0..count).map(create_object).collect::<GuestResult<Vec<_>>>().map(to_value)
}

fn send_flood(guest: &mut Guest, (Slot(target), count): (Slot, u64)) -> GuestResult<()> {
    let send = Syscall::Send {
        target,
        method: "add".into(),
        arguments: to_value(1),
        reply: ReplyMode::OneWay,
    };
    (0..count).try_for_each(|_| guest.run_syscall(send.clone()).map(drop))
}

fn make_calls(guest: &mut Guest, calls: &Calls) -> GuestResult<()> {
    for _ in 0..calls.count {
        let (target, method) = (calls.target.0, calls.method.clone());
        let promise = guest.obtain_name(Syscall::Send {
            target,
            method,
            arguments: to_value(1),
            reply: ReplyMode::Promise,
        })?;
        guest.run_syscall(Syscall::Watch {
            promises: vec![promise],
            handler: "settled".into(),
            context: to_record(calls),
        })?;
    }
    Ok(())
}

fn run_handler(
    guest: &mut Guest,
    handler: &str,
    context: Record,
    outcomes: &[Outcome],
) -> GuestResult<()> {
    match handler {
        "settled" if outcomes[0].is_ok() => Ok(()),
        "settled" => {
            let calls: Calls = from_value(&context.value);
            make_calls(guest, &Calls { count: calls.retry_count, ..calls })
        }
        "fired" => write_log(guest, from_value::<u64>(&context.value)),
        _ => match guest.run_syscall(Syscall::ReadObject { object: guest.root })? {
            SyscallResult::Object { record, .. } => {
                write_log(guest, from_value::<State>(&record.value).total)
            }
            result => panic!("expected the root object, not {result:?}"),
        },
    }
}

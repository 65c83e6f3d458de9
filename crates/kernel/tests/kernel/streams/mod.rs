//! Appending events to streams, and reading them. The simulator's `--streams` does the same under random faults.

mod appends;
mod histories;
mod moves;
mod retention;

use vatwork_abi::{
    codec::Slot,
    services::{Placement, SPAWN, SpawnArguments, Spawned},
    *,
};
use vatwork_types::{request::*, streams::*};

use crate::support::*;

const TRADES: &str = "trades";

/// Each event is a number and some padding.
fn append_numbers(
    guest: &mut Guest,
    (stream, numbers, padding_bytes): (String, Vec<u64>, usize),
) -> GuestResult<()> {
    numbers.into_iter().try_for_each(|number| {
        let event = to_record((number, "x".repeat(padding_bytes)));
        guest.run_syscall(Syscall::AppendEvent { stream: stream.clone(), event }).map(drop)
    })
}

/// Its `start` appends the incarnation to the stream `starts`.
fn run_producer(guest: &mut Guest, event: Event) -> GuestResult {
    let Event::Message { method, arguments, .. } = event else {
        guest.write_root(())?;
        append_numbers(guest, ("starts".into(), vec![guest.incarnation.into()], 0))?;
        return Ok(Completion::Return(Value::null()));
    };
    match &method[..] {
        "append_value" => {
            let event = Record { schema_version: 1, value: arguments };
            guest.run_syscall(Syscall::AppendEvent { stream: TRADES.into(), event })?;
        }
        "append_and_forward" => {
            append_numbers(guest, (TRADES.into(), vec![1], 0))?;
            let reply = ReplyMode::Forward { resolver: guest.obtain_name(Syscall::TakeResolver)? };
            let (target, method, arguments) = (arguments.slots[0], "absent".into(), Value::null());
            guest.run_syscall(Syscall::Send { target, method, arguments, reply })?;
        }
        "spawn" => {
            let (Slot(target), request): (Slot, SpawnArguments) = from_value(&arguments);
            let reply = ReplyMode::Forward { resolver: guest.obtain_name(Syscall::TakeResolver)? };
            let (method, arguments) = (SPAWN.into(), to_value(request));
            guest.run_syscall(Syscall::Send { target, method, arguments, reply })?;
        }
        _ => append_numbers(guest, from_value(&arguments))?,
    }
    match &method[..] {
        "append_and_trap" => Err(Interrupt::Trap("requested".into())),
        "append_and_fail" => Ok(Completion::Abort(Failure { error: to_value(()), causes: vec![] })),
        _ => Ok(Completion::Return(Value::null())),
    }
}

const PRODUCER_METHODS: [&str; 6] =
    ["append", "append_value", "append_and_forward", "append_and_trap", "append_and_fail", "spawn"];

fn register_producer(client: &Client, name: &str) -> ModuleHash {
    let manifest = Manifest { name: name.into(), ..create_manifest(&PRODUCER_METHODS, &[], 1) };
    client.engine.register_module(manifest, run_producer)
}

fn spawn_producer(client: &mut Client, shard: u32) -> Spawned {
    let module = register_producer(client, "producer");
    from_value(&client.try_spawn(shard, module, ()).unwrap())
}

fn append_trades(client: &mut Client, producer: Slot, numbers: &[u64]) {
    client.call_method::<()>(producer, "append", (TRADES, numbers, 0));
}

fn create_read(position: StreamPosition) -> StreamRead {
    StreamRead::new(TRADES, StreamStart::After(position))
}

fn send_read(client: &mut Client, shard: u32, read: StreamRead) -> u64 {
    client.send_request(shard, OPERATOR, ShardRequest::ReadStream(Box::new(read)))
}

fn wait_for_page(client: &mut Client, request_id: u64) -> Result<StreamPage, StreamError> {
    match client.wait_for_response(request_id) {
        Response::Stream(result) => *result,
        response => panic!("expected a page, not {response:?}"),
    }
}

fn read_page(client: &mut Client, shard: u32, read: StreamRead) -> Result<StreamPage, StreamError> {
    let request_id = send_read(client, shard, read);
    wait_for_page(client, request_id)
}

fn list_numbers(page: &StreamPage) -> Vec<u64> {
    let decode_number = |(_, event): &(_, StreamEvent)| {
        from_value::<(u64, String)>(&Value { body: event.body.to_vec(), slots: Vec::new() }).0
    };
    page.events.iter().map(decode_number).collect()
}

/// Repeats `read` up to the end. Returns the numbers, and the last position.
fn read_numbers(
    client: &mut Client,
    shard: u32,
    mut read: StreamRead,
) -> Result<(Vec<u64>, StreamPosition), StreamError> {
    let mut numbers = Vec::new();
    loop {
        let page = read_page(client, shard, read.clone())?;
        numbers.extend(list_numbers(&page));
        if page.is_at_end {
            return Ok((numbers, page.next));
        }
        read.start = StreamStart::After(page.next);
    }
}

fn read_trades(client: &mut Client, shard: u32) -> (Vec<u64>, StreamPosition) {
    read_numbers(client, shard, create_read(StreamPosition::START)).unwrap()
}

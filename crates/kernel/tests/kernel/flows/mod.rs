//! One sender's traffic delays no other's, and stays bounded. All times are simulated.

mod credit;
mod sharing;

use serde::{Deserialize, Serialize};
use vatwork_abi::{codec::Slot, services::*, *};

use crate::support::*;

const AMPLIFIED_MESSAGE_BYTES: usize = 10_000;

/// What a component sends to `add` or `take` of `target`, in consecutive deliveries.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Stream {
    target: Slot,
    delivery_count: u64,
    message_count: u64,
    /// 0 adds 1 to a service's total instead.
    message_bytes: usize,
}

fn send_message(
    guest: &mut Guest,
    target: Slot,
    method: &str,
    arguments: Value,
) -> GuestResult<()> {
    let (target, method) = (target.0, method.into());
    guest
        .run_syscall(Syscall::Send { target, method, arguments, reply: ReplyMode::OneWay })
        .map(drop)
}

fn produce_messages(guest: &mut Guest, stream: Stream) -> GuestResult<()> {
    let Stream { target, delivery_count, message_count, message_bytes } = stream;
    for index in 0..message_count {
        // Bodies differ, so that none is shared.
        let mut body = [delivery_count, index].map(u64::to_le_bytes).concat();
        body.resize(message_bytes, 0);
        match message_bytes {
            0 => send_message(guest, target, "add", to_value(1))?,
            _ => send_message(guest, target, "take", Value { body, slots: Vec::new() })?,
        }
    }
    if delivery_count > 1 {
        let rest = Stream { delivery_count: delivery_count - 1, ..stream };
        send_message(guest, Slot(guest.root), "produce", to_value(rest))?;
    }
    Ok(())
}

/// Sets four due timers, each of which does the same, to `depth` levels.
fn expand_timers(guest: &mut Guest, depth: u64) -> GuestResult<()> {
    for _ in 0..4 * u64::from(depth > 0) {
        let (handler, context) = ("expand_timers".into(), to_record(depth - 1));
        guest.run_syscall(Syscall::SetTimer { delay_us: 0, handler, context })?;
    }
    Ok(())
}

fn run_producer(guest: &mut Guest, event: Event) -> GuestResult {
    let root = Slot(guest.root);
    match event {
        Event::Start { arguments, .. } => {
            guest.write_root(())?;
            from_value::<Option<Stream>>(&arguments)
                .map_or(Ok(()), |stream| produce_messages(guest, stream))?;
        }
        Event::Message { method, arguments, .. } => match method.as_str() {
            "produce" | "produce_elsewhere" => produce_messages(guest, from_value(&arguments))?,
            "echo" => return Ok(Completion::Return(Value::from_slot(arguments.slots[0]))),
            "pipeline" => {
                let (target, method, reply) = (guest.root, "echo".into(), ReplyMode::Promise);
                let call = Syscall::Send { target, method, arguments: arguments.clone(), reply };
                let target = Slot(guest.obtain_name(call)?);
                produce_messages(
                    guest,
                    Stream { target, delivery_count: 1, message_count: 100, message_bytes: 0 },
                )?;
                send_message(guest, root, "pipeline", arguments)?;
            }
            "spawn" => {
                let (spawner, module, child_count, stream): (Slot, ModuleHash, u64, Stream) =
                    from_value(&arguments);
                let (arguments, labels, placement) =
                    (to_value(Some(stream)), Default::default(), Placement::Shard(1));
                let request =
                    to_value(SpawnArguments { module, arguments, labels, placement, key: None });
                (0..child_count)
                    .try_for_each(|_| send_message(guest, spawner, SPAWN, request.clone()))?;
            }
            "bounce" => {
                let (peer, message_count, hop_count): (Slot, u64, u64) = from_value(&arguments);
                let arguments =
                    to_value((root, u64::from(hop_count > 1), hop_count.saturating_sub(1)));
                (0..message_count)
                    .try_for_each(|_| send_message(guest, peer, "bounce", arguments.clone()))?;
            }
            "amplify" => {
                let (peer, depth, _): (Slot, u64, String) = from_value(&arguments);
                for index in 0..10 * u64::from(depth > 0) {
                    let payload = index.to_string().repeat(AMPLIFIED_MESSAGE_BYTES);
                    send_message(guest, peer, "amplify", to_value((root, depth - 1, payload)))?;
                }
            }
            "search" => {
                let (peer, depth): (Slot, u64) = from_value(&arguments);
                for _ in 0..10 * u64::from(depth > 0) {
                    send_message(guest, peer, "search", to_value((root, depth - 1)))?;
                }
            }
            "expand_timers" => expand_timers(guest, from_value(&arguments))?,
            "set_timer" => {
                let (delay_us, handler, context) =
                    (from_value(&arguments), "fire".into(), to_record(()));
                guest.run_syscall(Syscall::SetTimer { delay_us, handler, context })?;
            }
            _ => {}
        },
        Event::Notification { handler, context, .. } if handler == "expand_timers" => {
            expand_timers(guest, from_value(&context.value))?
        }
        _ => {}
    }
    Ok(Completion::Return(Value::null()))
}

fn register_producer(client: &mut Client) -> ModuleHash {
    let manifest = create_manifest(
        &[
            "produce",
            "produce_elsewhere",
            "spawn",
            "bounce",
            "amplify",
            "search",
            "expand_timers",
            "set_timer",
            "take",
            "echo",
            "pipeline",
        ],
        &["fire", "expand_timers"],
        1,
    );
    client.engine.register_module(manifest, run_producer)
}

fn spawn_producers(client: &mut Client, shard: u32, count: usize) -> Vec<Spawned> {
    let module = register_producer(client);
    (0..count)
        .map(|_| from_value(&client.try_spawn(shard, module, None::<Stream>).unwrap()))
        .collect()
}

fn spawn_producer(client: &mut Client, shard: u32) -> Spawned {
    spawn_producers(client, shard, 1)[0]
}

fn count_call_rounds(
    client: &mut Client,
    target: Slot,
    method: &str,
    arguments: impl Serialize,
) -> u64 {
    let request_id = client.submit_command(create_call(target, method, arguments));
    let round_count = client.run_until(|cluster| cluster.find_final_response(request_id).is_some());
    assert!(matches!(
        client.wait_for_response(request_id),
        vatwork_types::request::Response::Settled(Ok(_))
    ));
    round_count
}

fn read_total(client: &mut Client, service: Slot) -> u64 {
    client.call_method(service, "add", 0)
}

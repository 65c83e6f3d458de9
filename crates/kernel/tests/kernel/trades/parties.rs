//! The components of `vatwork bench lifecycle`, as one native guest. A hub spawns a contract for each trade, which
//! sets a deadline and locks a leg in two escrows. Both monitor it, and it exits with its decision.

use serde::{Deserialize, Serialize};
use vatwork_abi::{codec::Slot, services::*, *};

use crate::support::*;

const METHODS: [&str; 5] = ["start_trade", "settle_trade", "lock_leg", "finish_leg", "get_counts"];
const HANDLERS: [&str; 4] = ["forward_trade", "handle_locks", "expire_trade", "handle_proof"];
pub const DEADLINE_US: u64 = 2_000_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct Trade {
    pub escrows: [Slot; 2],
    /// Otherwise it reaches its deadline.
    pub is_confirmed: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Order {
    pub trade: Trade,
    pub contract_shard: u32,
    pub spawn_key: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LegCounts {
    pub locked: u64,
    pub finished: u64,
    pub proven: u64,
}

/// The root's record, and the arguments of `start`.
#[derive(Serialize, Deserialize)]
pub enum Party {
    Hub { spawner: Slot, module: ModuleHash },
    Contract { trade: Trade, resolver: Option<Slot> },
    Escrow(LegCounts),
}

pub fn register_parties(engine: &NativeEngine) -> ModuleHash {
    engine.register_module(create_manifest(&METHODS, &HANDLERS, 1), run_party)
}

fn run_party(guest: &mut Guest, event: Event) -> GuestResult {
    let (entry_point, arguments, outcomes) = match event {
        Event::Start { arguments } => {
            guest.write_root(from_value::<Party>(&arguments))?;
            return Ok(Completion::Return(Value::null()));
        }
        Event::Message { method, arguments, .. } => (method, arguments, Vec::new()),
        Event::Notification { handler, context, outcomes } => (handler, context.value, outcomes),
        Event::Migration { .. } => unreachable!("no party is upgraded"),
    };
    let SyscallResult::Object { record, .. } =
        guest.run_syscall(Syscall::ReadObject { object: guest.root })?
    else {
        panic!("the root has no record");
    };
    match (from_value(&record.value), entry_point.as_str()) {
        (Party::Hub { spawner, module }, "start_trade") => {
            spawn_contract(guest, spawner, module, from_value(&arguments))?
        }
        (Party::Hub { .. }, _) => {
            let Spawned { root, .. } = from_value(outcomes[0].as_ref().unwrap());
            let reply = ReplyMode::Forward { resolver: arguments.slots[0] };
            send_message(guest, root, "settle_trade", (), reply)?;
        }
        (Party::Contract { trade, .. }, "settle_trade") => lock_legs(guest, trade)?,
        (Party::Contract { trade, .. }, "handle_locks") if !trade.is_confirmed => {}
        (Party::Contract { trade, resolver }, _) => decide_trade(guest, trade, resolver.unwrap())?,
        (Party::Escrow(counts), "get_counts") => return Ok(Completion::Return(to_value(counts))),
        (Party::Escrow(counts), _) => update_escrow(guest, counts, &entry_point, arguments)?,
    }
    Ok(Completion::Return(Value::null()))
}

fn send_message(
    guest: &mut Guest,
    Slot(target): Slot,
    method: &str,
    arguments: impl Serialize,
    reply: ReplyMode,
) -> GuestResult<Option<LocalName>> {
    let (method, arguments) = (method.into(), to_value(arguments));
    Ok(match guest.run_syscall(Syscall::Send { target, method, arguments, reply })? {
        SyscallResult::Name(promise) => Some(promise),
        _ => None,
    })
}

fn watch_promises(
    guest: &mut Guest,
    promises: impl IntoIterator<Item = LocalName>,
    handler: &str,
    context: impl Serialize,
) -> GuestResult<()> {
    let (promises, context) = (Vec::from_iter(promises), to_record(context));
    guest.run_syscall(Syscall::Watch { promises, handler: handler.into(), context }).map(drop)
}

fn take_durable_resolver(guest: &mut Guest) -> GuestResult<Slot> {
    let resolver = guest.obtain_name(Syscall::TakeResolver)?;
    guest.run_syscall(Syscall::MakeResolverDurable { resolver }).map(|_| Slot(resolver))
}

fn spawn_contract(
    guest: &mut Guest,
    spawner: Slot,
    module: ModuleHash,
    Order { trade, contract_shard, spawn_key: key }: Order,
) -> GuestResult<()> {
    let arguments = to_value(Party::Contract { trade, resolver: None });
    let (labels, placement) = (Default::default(), Placement::Shard(contract_shard));
    let request = SpawnArguments { module, arguments, labels, placement, key };
    let promise = send_message(guest, spawner, SPAWN, request, ReplyMode::Promise)?;
    let resolver = take_durable_resolver(guest)?;
    watch_promises(guest, promise, "forward_trade", resolver)
}

fn lock_legs(guest: &mut Guest, trade: Trade) -> GuestResult<()> {
    let (handler, context) = ("expire_trade".into(), to_record(()));
    guest.run_syscall(Syscall::SetTimer { delay_us: DEADLINE_US, handler, context })?;
    let mut locks = Vec::new();
    for escrow in trade.escrows {
        let contract = Slot(guest.root);
        locks.extend(send_message(guest, escrow, "lock_leg", contract, ReplyMode::Promise)?);
    }
    watch_promises(guest, locks, "handle_locks", ())?;
    let resolver = Some(take_durable_resolver(guest)?);
    guest.write_root(Party::Contract { trade, resolver })
}

fn decide_trade(guest: &mut Guest, trade: Trade, Slot(resolver): Slot) -> GuestResult<()> {
    for escrow in trade.escrows {
        send_message(guest, escrow, "finish_leg", (), ReplyMode::OneWay)?;
    }
    let resolution = Resolution::Fulfill(to_value(trade.is_confirmed));
    guest.run_syscall(Syscall::Resolve { resolver, resolution })?;
    guest.run_syscall(Syscall::Exit { reason: "the trade is decided".into() }).map(drop)
}

fn update_escrow(
    guest: &mut Guest,
    mut counts: LegCounts,
    entry_point: &str,
    arguments: Value,
) -> GuestResult<()> {
    match entry_point {
        "lock_leg" => {
            let object = arguments.slots[0];
            let monitor = guest.obtain_name(Syscall::Monitor { object })?;
            watch_promises(guest, [monitor], "handle_proof", Slot(object))?;
            counts.locked += 1;
        }
        "finish_leg" => counts.finished += 1,
        _ => counts.proven += 1,
    }
    assert!(counts.proven <= counts.finished, "a proof overtook its contract's decision");
    guest.write_root(Party::Escrow(counts))
}

//! The one module of offenders, their targets and bystanders. It runs the script that it is sent.

use std::{cell::Cell, rc::Rc};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use vatwork_abi::{
    Completion, Durability, Event, LocalName, ModuleHash, ReplyMode, Resolution, Syscall,
    SyscallResult, Value,
    codec::Slot,
    services::{Placement, SPAWN, SpawnArguments},
};
use vatwork_native_engine::{
    Guest, GuestResult, Interrupt, NativeEngine, create_manifest, from_value, to_record, to_value,
};

/// The name of the only method and the only handler. Their argument is a [`Request`].
pub const RUN: &str = "run";

pub type Script = Vec<Step>;

/// Where a step lists `targets`, each repetition of it uses the next one.
#[derive(Clone, Serialize, Deserialize)]
pub enum Step {
    /// Adds 1 to the counter by which a scenario observes that its offence advances.
    CountProgress,
    Compute {
        fuel: u64,
    },
    /// Runs `script` `count` times in this delivery.
    Repeat {
        count: u64,
        script: Script,
    },
    /// Runs `script` once in each of `count` consecutive deliveries.
    Iterate {
        count: u64,
        script: Script,
    },
    Send {
        targets: Vec<Slot>,
        script: Script,
        padding_bytes: usize,
    },
    /// Calls a target `count` times, each after the previous call has settled.
    Call {
        targets: Vec<Slot>,
        script: Script,
        count: u64,
    },
    /// Passes the running call on.
    Forward {
        target: Slot,
    },
    /// Answers the running call from a timer.
    Sleep {
        delay_us: u64,
    },
    Resolve {
        resolver: Slot,
    },
    SetTimer {
        delay_us: u64,
        script: Script,
    },
    Return {
        byte_count: usize,
    },
    PutEntry {
        byte_count: usize,
    },
    /// Replaces the collection of entries with an empty one.
    DropEntries,
    Trap,
    /// Counts progress once `target` has terminated.
    Monitor {
        target: Slot,
    },
    /// Stores the running call's resolver.
    HoldCall,
    /// Makes the running call follow the component's shared promise.
    FollowSharedPromise,
    ResolveSharedPromise {
        byte_count: usize,
    },
    /// Creates objects, and has `holder` store the references.
    GiveObjects {
        holder: Slot,
        count: u64,
    },
    StoreReferences(Vec<Slot>),
    /// Spawns `fan_out` children, each of which does the same for `depth - 1` further levels.
    SpawnTree {
        spawner: Slot,
        module: ModuleHash,
        fan_out: u64,
        depth: u32,
    },
}

#[derive(Serialize, Deserialize)]
struct Request {
    script: Script,
    padding: ByteBuf,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Root {
    entries: Slot,
    shared_promise: Slot,
    shared_resolver: Slot,
}

pub fn encode_script(script: Script) -> Value {
    to_value(Request { script, padding: ByteBuf::new() })
}

pub fn register_module(engine: &NativeEngine, progress_count: Rc<Cell<u64>>) -> ModuleHash {
    engine.register_module(create_manifest(&[RUN], &[RUN], 1), move |guest, event| {
        let mut interpreter = Interpreter {
            guest,
            progress_count: 0,
            result: Value::null(),
            entry_index: 0,
            blob_count: 0,
        };
        let request = match event {
            Event::Start { arguments } => interpreter.initialize_root().map(|()| arguments)?,
            Event::Message { arguments, .. } => arguments,
            Event::Notification { context, .. } => context.value,
            Event::Migration { record, .. } => return Ok(Completion::Return(record.value)),
        };
        interpreter.run_script(&from_value::<Request>(&request).script, 0)?;
        progress_count.update(|count| count + interpreter.progress_count);
        Ok(Completion::Return(interpreter.result))
    })
}

struct Interpreter<'a, 'b> {
    guest: &'a mut Guest<'b>,
    progress_count: u64,
    result: Value,
    entry_index: u64,
    blob_count: u32,
}

impl Interpreter<'_, '_> {
    /// Yields where the sandbox would.
    fn run_syscall(&mut self, syscall: Syscall) -> GuestResult<SyscallResult> {
        let result = self.guest.run_syscall(syscall)?;
        if self.guest.is_yield_requested { Err(Interrupt::Yield) } else { Ok(result) }
    }

    /// Each blob differs, because the kernel stores equal ones once.
    fn create_blob(&mut self, byte_count: usize) -> ByteBuf {
        self.blob_count += 1;
        let mut blob = [self.guest.execution_id, self.blob_count].map(u32::to_le_bytes).concat();
        blob.resize(byte_count, 1);
        blob.into()
    }

    fn obtain_name(&mut self, syscall: Syscall) -> GuestResult<LocalName> {
        match self.run_syscall(syscall)? {
            SyscallResult::Name(name) => Ok(name),
            result => panic!("expected a name, not result={result:?}"),
        }
    }

    fn read_root(&mut self) -> GuestResult<Root> {
        match self.run_syscall(Syscall::ReadObject { object: self.guest.root })? {
            SyscallResult::Object { record, .. } => Ok(from_value(&record.value)),
            result => panic!("expected the root, not result={result:?}"),
        }
    }

    /// Each incarnation has its own shared promise.
    fn initialize_root(&mut self) -> GuestResult<()> {
        let entries = match self.guest.incarnation {
            1 => self.create_collection()?,
            _ => self.read_root()?.entries,
        };
        let SyscallResult::Promise { promise, resolver } =
            self.run_syscall(Syscall::CreatePromise)?
        else {
            panic!("expected a promise");
        };
        let root = Root { entries, shared_promise: Slot(promise), shared_resolver: Slot(resolver) };
        self.guest.write_root(root)
    }

    fn run_script(&mut self, script: &[Step], repetition: u64) -> GuestResult<()> {
        script.iter().try_for_each(|step| self.run_step(step.clone(), repetition))
    }

    fn run_step(&mut self, step: Step, repetition: u64) -> GuestResult<()> {
        let select_target = |targets: &[Slot]| targets[repetition as usize % targets.len()];
        match step {
            Step::CountProgress => self.progress_count += 1,
            Step::Compute { fuel } => self.guest.consume_fuel(fuel)?,
            Step::Repeat { count, script } => {
                (0..count)
                    .try_for_each(|index| self.run_script(&script, repetition * count + index))?;
            }
            Step::Iterate { count: 0, .. } | Step::Call { count: 0, .. } => {}
            Step::SpawnTree { depth: 0, .. } => self.progress_count += 1,
            Step::Iterate { count, script } => {
                self.run_script(&script, count)?;
                let next = encode_script(vec![Step::Iterate { count: count - 1, script }]);
                self.send_message(self.guest.root, RUN, next, ReplyMode::OneWay)?;
            }
            Step::Send { targets, script, padding_bytes } => {
                let arguments =
                    to_value(Request { script, padding: self.create_blob(padding_bytes) });
                self.send_message(select_target(&targets).0, RUN, arguments, ReplyMode::OneWay)?;
            }
            Step::Call { targets, script, count } => {
                let (target, arguments) = (select_target(&targets), encode_script(script.clone()));
                let SyscallResult::Name(promise) =
                    self.send_message(target.0, RUN, arguments, ReplyMode::Promise)?
                else {
                    panic!("expected a promise");
                };
                let next = Step::Call { targets: vec![target], script, count: count - 1 };
                self.watch_promise(promise, vec![Step::CountProgress, next])?;
            }
            Step::Forward { target } => {
                let reply =
                    ReplyMode::Forward { resolver: self.obtain_name(Syscall::TakeResolver)? };
                self.send_message(target.0, RUN, encode_script(Vec::new()), reply)?;
            }
            Step::Sleep { delay_us } => {
                let script = vec![Step::Resolve {
                    resolver: Slot(self.obtain_name(Syscall::TakeResolver)?),
                }];
                self.run_step(Step::SetTimer { delay_us, script }, repetition)?;
            }
            Step::Resolve { resolver } => {
                self.resolve_promise(resolver.0, Resolution::Fulfill(Value::null()))?
            }
            Step::SetTimer { delay_us, script } => {
                let context = create_context(script);
                self.run_syscall(Syscall::SetTimer { delay_us, handler: RUN.into(), context })?;
            }
            Step::Return { byte_count } => self.result = to_value(self.create_blob(byte_count)),
            Step::PutEntry { byte_count } => {
                let blob = self.create_blob(byte_count);
                self.put_entry(blob)?
            }
            Step::DropEntries => {
                let root = Root { entries: self.create_collection()?, ..self.read_root()? };
                self.guest.write_root(root)?;
            }
            Step::Trap => return Err(Interrupt::Trap("the script traps".into())),
            Step::Monitor { target } => {
                let promise = self.obtain_name(Syscall::Monitor { object: target.0 })?;
                self.watch_promise(promise, vec![Step::CountProgress])?;
            }
            Step::HoldCall => {
                let resolver = self.obtain_name(Syscall::TakeResolver)?;
                self.put_entry(Slot(resolver))?;
            }
            Step::FollowSharedPromise => {
                let resolution = Resolution::Follow { promise: self.read_root()?.shared_promise.0 };
                let resolver = self.obtain_name(Syscall::TakeResolver)?;
                self.resolve_promise(resolver, resolution)?;
            }
            Step::ResolveSharedPromise { byte_count } => {
                let blob = self.create_blob(byte_count);
                let resolver = self.read_root()?.shared_resolver.0;
                self.resolve_promise(resolver, Resolution::Fulfill(to_value(blob)))?;
            }
            Step::GiveObjects { holder, count } => {
                let create_object = |_| {
                    let syscall =
                        Syscall::CreateObject { kind: "durable".into(), record: to_record(()) };
                    self.obtain_name(syscall).map(Slot)
                };
                let objects = (0..count).map(create_object).collect::<GuestResult<_>>()?;
                let script = vec![Step::StoreReferences(objects), Step::CountProgress];
                self.send_message(holder.0, RUN, encode_script(script), ReplyMode::OneWay)?;
            }
            Step::StoreReferences(references) => self.put_entry(references)?,
            Step::SpawnTree { spawner, module, fan_out, depth } => {
                let child = Step::SpawnTree { spawner, module, fan_out, depth: depth - 1 };
                let arguments = encode_spawn(module, vec![child], Placement::Any);
                for _ in 0..fan_out {
                    self.send_message(spawner.0, SPAWN, arguments.clone(), ReplyMode::OneWay)?;
                }
            }
        }
        Ok(())
    }

    fn send_message(
        &mut self,
        target: LocalName,
        method: &str,
        arguments: Value,
        reply: ReplyMode,
    ) -> GuestResult<SyscallResult> {
        self.run_syscall(Syscall::Send { target, method: method.into(), arguments, reply })
    }

    fn watch_promise(&mut self, promise: LocalName, script: Script) -> GuestResult<()> {
        let (handler, context) = (RUN.into(), create_context(script));
        self.run_syscall(Syscall::Watch { promises: vec![promise], handler, context }).map(drop)
    }

    fn create_collection(&mut self) -> GuestResult<Slot> {
        self.obtain_name(Syscall::CreateCollection {
            durability: Durability::Durable,
            schema: None,
        })
        .map(Slot)
    }

    fn resolve_promise(&mut self, resolver: LocalName, resolution: Resolution) -> GuestResult<()> {
        self.run_syscall(Syscall::Resolve { resolver, resolution }).map(drop)
    }

    /// Every entry gets a new key.
    fn put_entry(&mut self, data: impl Serialize) -> GuestResult<()> {
        let collection = self.read_root()?.entries.0;
        self.entry_index += 1;
        let key = [u64::from(self.guest.execution_id), self.entry_index].map(u64::to_be_bytes);
        let (key, record) = (key.concat().into(), to_record(data));
        self.run_syscall(Syscall::PutEntry { collection, key, record }).map(drop)
    }
}

fn create_context(script: Script) -> vatwork_abi::Record {
    to_record(Request { script, padding: ByteBuf::new() })
}

/// The arguments of a spawn whose `start` runs `script`.
pub fn encode_spawn(module: ModuleHash, script: Script, placement: Placement) -> Value {
    let arguments = encode_script(script);
    to_value(SpawnArguments { module, arguments, labels: Default::default(), placement, key: None })
}

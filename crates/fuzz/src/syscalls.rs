//! Arbitrary syscalls and client commands on real kernels, with stale, foreign and forged names.
//! Nothing may panic, and the auditor must find every count correct.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use vatwork_abi::{services::*, *};
use vatwork_native_engine::{Guest, GuestResult, NativeEngine, to_value};
use vatwork_types::{
    TraceId,
    session::{Command, CommandId, SessionOperation},
};

use crate::{
    choices::{Choices, create_scripts},
    forgery::ItemForger,
    kernels::{ENTRY_POINT, Kernels, SHARDS, create_test_manifest, run_idle_guest},
};

const PROGRAM_COUNT: usize = 24;
const MAX_PROGRAM_BYTES: usize = 80;
/// Later executions do nothing, so that the traffic ends.
const MAX_EXECUTION_COUNT: usize = 100;
const NAME_KIND_COUNT: usize = 7;

#[derive(Default)]
struct Guests {
    /// Executions take these in turn.
    programs: Vec<Vec<u8>>,
    modules: Vec<ModuleHash>,
    /// Every name that any execution has seen.
    names: Vec<LocalName>,
    /// The length of `names` at the start of each execution, so that a replay sees the same.
    name_counts: BTreeMap<usize, usize>,
}

struct Generator<'a> {
    choices: Choices<'a>,
    modules: Vec<ModuleHash>,
    schema_version: u32,
    /// Names that the holder was given in this delivery or session.
    names: Vec<LocalName>,
    other_names: Vec<LocalName>,
}

impl Generator<'_> {
    /// Misuse is rare, because it ends the delivery.
    fn should_misuse(&mut self) -> bool {
        self.choices.take_byte() >= 250
    }

    fn find_name(&mut self, kind: NameKind) -> Option<LocalName> {
        if self.should_misuse() {
            let name = self.choices.choose_item(&[&self.other_names[..], &self.names].concat());
            return Some(match self.choices.choose_index(5) {
                0 => LocalName { kind, ..name },
                1 => LocalName {
                    kind,
                    counter: name.counter ^ 1 << self.choices.choose_index(64),
                    ..name
                },
                2 => LocalName { epoch: name.epoch ^ 1 << self.choices.choose_index(64), ..name },
                _ => name,
            });
        }
        let names: Vec<_> = self.names.iter().filter(|name| name.kind == kind).collect();
        (!names.is_empty()).then(|| *self.choices.choose_item(&names))
    }

    fn choose_name(&mut self) -> LocalName {
        let kind = NameKind::from_index(self.choices.choose_index(NAME_KIND_COUNT) as u8);
        self.find_name(kind).unwrap_or_else(|| self.choices.choose_item(&self.names))
    }

    fn create_value(&mut self) -> Value {
        match self.choices.choose_index(4) {
            0 => Value::null(),
            1 => Value::from_slot(self.choose_name()),
            count => Value {
                slots: (0..count).map(|_| self.choose_name()).collect(),
                body: self.choices.take_bytes(3).to_vec(),
            },
        }
    }

    fn create_record(&mut self) -> Record {
        let schema_version = if self.should_misuse() {
            self.choices.choose_index(4) as u32
        } else {
            self.schema_version
        };
        Record { schema_version, value: self.create_value() }
    }

    fn choose_identifier(&mut self, identifiers: &[&str]) -> String {
        if self.should_misuse() {
            "x".repeat(self.choices.take_byte().into())
        } else {
            self.choices.choose_item(identifiers).into()
        }
    }

    fn create_failure(&mut self) -> Failure {
        let cause = match self.choices.choose_index(3) {
            0 => Reason::Terminated { proof: self.choose_name() },
            1 => Reason::Upgraded { component: self.choose_name(), incarnation: u32::MAX },
            _ => Reason::Failed { error: self.create_value() },
        };
        Failure {
            error: self.create_value(),
            causes: vec![cause; self.choices.choose_item(&[0, 1, 12])],
        }
    }

    /// A method and its arguments, of a component or of a kernel service.
    fn create_invocation(&mut self) -> (String, Value) {
        let (module, arguments) = (self.choices.choose_item(&self.modules), self.create_value());
        let number = self.choices.choose_index(4);
        let (method, arguments) = match self.choices.choose_index(24) {
            16 => {
                let placement = Placement::Shard(number as u32);
                (
                    SPAWN,
                    to_value(SpawnArguments {
                        module,
                        arguments,
                        labels: BTreeMap::new(),
                        placement,
                        key: None,
                    }),
                )
            }
            17..=19 => {
                let options = UpgradeOptions { dry_run: number == 1, ..UpgradeOptions::default() };
                (
                    UPGRADE,
                    to_value(UpgradeArguments {
                        module: (number != 2).then_some(module),
                        arguments,
                        options,
                        key: None,
                    }),
                )
            }
            20 => (TERMINATE, to_value(TerminateArguments { reason: String::new() })),
            21 => (
                self.choices.choose_item(&[REDELIVER_DEAD_LETTER, DISCARD_DEAD_LETTER]),
                to_value(DeadLetterArguments { sequence: number as u64 }),
            ),
            22 => (self.choices.choose_item(&[RESUME, MIGRATE, SUSPEND]), arguments),
            _ => return (self.choose_identifier(&[ENTRY_POINT]), arguments),
        };
        (method.into(), arguments)
    }

    fn find_target(&mut self) -> Option<LocalName> {
        let kind =
            self.choices.choose_item(&[NameKind::Object, NameKind::Object, NameKind::Promise]);
        self.find_name(kind)
    }

    fn create_state_syscall(&mut self) -> Option<Syscall> {
        use NameKind::{Collection, Object};
        let key = vec![0xff; self.choices.choose_index(3)].into();
        Some(match self.choices.choose_index(10) {
            0 => Syscall::CreateObject {
                kind: self.choose_identifier(&["durable", "transient", "root"]),
                record: self.create_record(),
            },
            1 => Syscall::ReadObject { object: self.find_name(Object)? },
            2 => Syscall::WriteObject {
                object: self.find_name(Object)?,
                record: self.create_record(),
            },
            3 => Syscall::Revoke { object: self.find_name(Object)? },
            4 => Syscall::CreateCollection {
                durability: self.choices.choose_item(&[Durability::Durable, Durability::Transient]),
                schema: Some(self.choose_identifier(&["", "entry"]))
                    .filter(|name| !name.is_empty()),
            },
            5 => Syscall::GetEntry { collection: self.find_name(Collection)?, key },
            6 => Syscall::PutEntry {
                collection: self.find_name(Collection)?,
                key,
                record: self.create_record(),
            },
            7 => Syscall::RemoveEntry { collection: self.find_name(Collection)?, key },
            8 => Syscall::ScanEntries {
                collection: self.find_name(Collection)?,
                start: self.choices.take_bytes(1).to_vec().into(),
                end: self.choices.choose_item(&[None, Some(key)]),
                limit: self.choices.choose_item(&[u32::MAX, 1, 0]),
            },
            _ => Syscall::CountEntries { collection: self.find_name(Collection)? },
        })
    }

    fn create_syscall(&mut self) -> Option<Syscall> {
        use NameKind::{Object, Promise, Proof, Resolver, Timer};
        Some(match self.choices.choose_index(24) {
            choice @ 0..=4 => {
                let reply = match choice {
                    0 => ReplyMode::OneWay,
                    1 => ReplyMode::Forward { resolver: self.find_name(Resolver)? },
                    _ => ReplyMode::Promise,
                };
                let (target, (method, arguments)) = (self.find_target()?, self.create_invocation());
                Syscall::Send { target, method, arguments, reply }
            }
            5 => Syscall::TakeResolver,
            6 => Syscall::CreatePromise,
            7 => Syscall::Resolve {
                resolver: self.find_name(Resolver)?,
                resolution: match self.choices.choose_index(3) {
                    0 => Resolution::Fulfill(self.create_value()),
                    1 => Resolution::Reject(self.create_failure()),
                    _ => Resolution::Follow { promise: self.find_name(Promise)? },
                },
            },
            8 => Syscall::MakeResolverDurable { resolver: self.find_name(Resolver)? },
            9 | 10 => Syscall::Watch {
                promises: (0..=self.choices.choose_index(3))
                    .filter_map(|_| self.find_name(Promise))
                    .collect(),
                handler: self.choose_identifier(&[ENTRY_POINT]),
                context: self.create_record(),
            },
            11 => {
                let delay_us = self.choices.choose_item(&[0, 100_000, u64::MAX, 200_000]);
                let (handler, context) =
                    (self.choose_identifier(&[ENTRY_POINT]), self.create_record());
                match delay_us {
                    200_000 => Syscall::SetUnorderedTimer { delay_us, handler, context },
                    _ => Syscall::SetTimer { delay_us, handler, context },
                }
            }
            12 => Syscall::CancelTimer { timer: self.find_name(Timer)? },
            13 => Syscall::Monitor { object: self.find_name(Object)? },
            14 => Syscall::CheckProof {
                proof: self.find_name(Proof)?,
                object: self.find_name(Object)?,
            },
            15 if self.choices.choose_index(4) == 1 => Syscall::Exit { reason: String::new() },
            15 => Syscall::Log {
                level: LogLevel::Info,
                message: "\u{20ac}".repeat(8 * self.choices.choose_index(200)),
            },
            16 if self.choices.choose_index(2) == 1 => Syscall::AppendEvent {
                stream: self.choose_identifier(&["events"]),
                event: self.create_record(),
            },
            _ => self.create_state_syscall()?,
        })
    }

    fn run_program(&mut self, guest: &mut Guest) -> GuestResult {
        while self.choices.0.len() > 4 {
            let Some(syscall) = self.create_syscall() else {
                guest.yield_thread()?;
                continue;
            };
            match guest.run_syscall(syscall)? {
                SyscallResult::Name(name) => self.names.push(name),
                SyscallResult::Promise { promise, resolver } => {
                    self.names.extend([promise, resolver])
                }
                SyscallResult::Object { record, .. } | SyscallResult::Record(record) => {
                    self.names.extend(record.value.slots)
                }
                SyscallResult::Entries(entries) => {
                    self.names.extend(entries.into_iter().flat_map(|entry| entry.1.value.slots))
                }
                _ => {}
            }
        }
        Ok(match self.choices.choose_index(8) {
            6 => Completion::Abort(self.create_failure()),
            7 => Completion::InvalidArguments { message: String::new() },
            _ => Completion::Return(self.create_value()),
        })
    }

    fn create_command(&mut self) -> Option<Command> {
        use NameKind::{Object, Promise, Proof};
        let (method, arguments) = self.create_invocation();
        Some(match self.choices.choose_index(16) {
            11 => Command::Send { target: self.find_target()?, method, arguments },
            12 => Command::Watch { promise: self.find_name(Promise)? },
            13 => Command::Monitor { object: self.find_name(Object)? },
            14 => Command::CheckProof {
                proof: self.find_name(Proof)?,
                object: self.find_name(Object)?,
            },
            15 => Command::Release { names: arguments.slots },
            _ => Command::Call {
                target: self.find_target()?,
                method,
                arguments,
                names_promise: true,
            },
        })
    }
}

fn list_event_names(event: Event) -> Vec<LocalName> {
    match event {
        Event::Start { arguments } => arguments.slots,
        Event::Message { object, record, arguments, .. } => {
            [vec![object], record.value.slots, arguments.slots].concat()
        }
        Event::Notification { context, outcomes, .. } => {
            let names = outcomes.into_iter().flat_map(|outcome| {
                outcome.map_or_else(
                    |rejection| rejection.iter_slots().copied().collect(),
                    |value| value.slots,
                )
            });
            names.chain(context.value.slots).collect()
        }
        Event::Migration { record, .. } => record.value.slots,
    }
}

impl Guests {
    fn run_guest(&mut self, schema_version: u32, guest: &mut Guest, event: Event) -> GuestResult {
        let number = guest.execution_id as usize;
        if !(SHARDS.len() + 1..=MAX_EXECUTION_COUNT).contains(&number) {
            return run_idle_guest(guest, event);
        }
        let name_count = *self.name_counts.entry(number).or_insert(self.names.len());
        let mut generator = Generator {
            choices: Choices(&self.programs[number % PROGRAM_COUNT]),
            modules: self.modules.clone(),
            schema_version,
            names: [vec![guest.root], list_event_names(event)].concat(),
            other_names: self.names[..name_count].iter().rev().take(200).copied().collect(),
        };
        let result = generator.run_program(guest);
        self.names.extend(generator.names);
        result
    }
}

fn execute_script(input: &[u8], forger: ItemForger) -> Kernels {
    let mut choices = Choices(input);
    let programs =
        (0..PROGRAM_COUNT).map(|_| choices.take_bytes(MAX_PROGRAM_BYTES).to_vec()).collect();
    let guests = Rc::new(RefCell::new(Guests { programs, ..Guests::default() }));
    let engine = NativeEngine::default();
    let modules = [(1, TrapPolicy::Reject), (2, TrapPolicy::Reject), (2, TrapPolicy::Suspend)].map(
        |(version, on_trap)| {
            let (manifest, guests) =
                (Manifest { on_trap, ..create_test_manifest(version) }, guests.clone());
            engine.register_module(manifest, move |guest, event| {
                guests.borrow_mut().run_guest(version, guest, event)
            })
        },
    );
    guests.borrow_mut().modules = modules.into();
    let mut kernels = Kernels::start(engine, modules[0]);
    kernels.forger = forger;
    let (names, other_names) = Default::default();
    let mut client =
        Generator { choices, modules: modules.into(), schema_version: 1, names, other_names };
    while !client.choices.0.is_empty() {
        client.names.clone_from(&kernels.names);
        let number = client.choices.choose_index(4);
        match (client.choices.choose_index(32), client.create_command()) {
            (29, _) => kernels.restart_leader(client.choices.choose_item(&SHARDS)),
            (30, _) => kernels.send_operation(SessionOperation::DiscardResults(vec![
                0..2,
                8 * number as u64..u64::MAX,
            ])),
            (31, Some(command)) => {
                let id = CommandId::Key(number.to_string());
                kernels.send_operation(SessionOperation::Submit { id, trace: TraceId(1), command });
            }
            (_, Some(command)) => kernels.submit_command(command),
            (_, None) => {}
        }
        kernels.run_rounds(number);
    }
    kernels
}

pub fn run_script(input: &[u8]) {
    let mut kernels = execute_script(input, ItemForger::default());
    kernels.audit_state();
    kernels.send_operation(SessionOperation::Close);
    kernels.run_rounds(50);
    kernels.audit_state();
}

/// The input also drives a faulty peer. The shards' counts may then disagree, but the rows of each
/// must stay consistent: its assertions hold while new leaders free everything.
pub fn run_with_false_items(input: &[u8]) {
    let reversed: Vec<_> = input.iter().rev().copied().collect();
    let mut kernels = execute_script(input, ItemForger::new(&reversed));
    SHARDS.into_iter().for_each(|shard| kernels.restart_leader(shard));
    kernels.run_rounds(5);
    kernels.terminate_components();
    kernels.send_operation(SessionOperation::Close);
    kernels.run_rounds(50);
}

pub fn capture_frames() -> Vec<Vec<u8>> {
    create_scripts()
        .iter()
        .flat_map(|script| execute_script(script, ItemForger::default()).frames.into_iter().take(4))
        .collect()
}

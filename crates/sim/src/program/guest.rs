//! One execution of the random program. It only acts and records; the model checks the record.

use rand::{Rng, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use vatwork_abi::{
    Completion, Durability, Event, Failure, LocalName, LogLevel, NameKind, Reason, Record,
    ReplyMode, Syscall, SyscallResult, Value,
};
use vatwork_checker::{Actor, Name, Version};
use vatwork_native_engine::{Guest, GuestResult, Interrupt, to_record};

use super::{Execution, FailureMode, Modules, STEP, Step, Task, modules::ModuleVersion};
use crate::consumer::STREAM;

/// The root record's first slots are one durable and one transient collection.
const ROOT_COLLECTION_COUNT: usize = 2;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct RootState {
    component: Actor,
    spawn_id: u32,
    /// Makes each delivery depend on its predecessor, so that a lost update is detected.
    last_execution_id: u32,
}

pub(super) struct Program<'a, 'g> {
    pub modules: &'a Modules,
    pub guest: &'a mut Guest<'g>,
    pub random: ChaCha8Rng,
    /// The names that this delivery has come across, starting with the root's collections.
    pub names: Vec<LocalName>,
    /// The rejections that this delivery was notified of.
    pub reasons: Vec<Reason>,
    pub depth: u8,
    version: ModuleVersion,
    state: RootState,
    syscalls: Vec<(Syscall, SyscallResult)>,
}

pub(super) fn run_guest(
    modules: &Modules,
    version: ModuleVersion,
    guest: &mut Guest,
    event: Event,
) -> GuestResult {
    let mut random = ChaCha8Rng::seed_from_u64(modules.seed);
    random.set_stream(guest.execution_id.into());
    let (names, reasons, depth, state, syscalls) = Default::default();
    let mut program =
        Program { modules, guest, random, names, reasons, depth, version, state, syscalls };
    program.load_root(&event)?;
    // The model expects that a migration adds no bytes, and so never meets the quota.
    let may_grow =
        modules.config.storage_quota_bytes.is_none() || !matches!(event, Event::Migration { .. });
    if modules.recorder.borrow().has_streams && may_grow {
        let event = to_record((program.state.component, program.guest.execution_id));
        program.run_syscall(Syscall::AppendEvent { stream: STREAM.into(), event })?;
    }
    match program.handle_event(&event)? {
        Completion::Return(result) => program.finish_execution(event, result),
        failure => Ok(failure),
    }
}

impl Program<'_, '_> {
    fn load_root(&mut self, event: &Event) -> GuestResult<()> {
        if let (1, Event::Start { arguments }) = (self.guest.incarnation, event) {
            self.state.component = Step::from_value(arguments).id;
            self.state.spawn_id = self.guest.execution_id;
            for durability in [Durability::Durable, Durability::Transient] {
                self.run_syscall(Syscall::CreateCollection {
                    durability,
                    schema: Some("entry".into()),
                })?;
            }
        } else {
            let syscall = Syscall::ReadObject { object: self.guest.root };
            let result = self.guest.run_syscall(syscall.clone())?;
            let SyscallResult::Object { record, .. } = &result else {
                panic!("G4: no root record")
            };
            self.state = postcard::from_bytes(&record.value.body).expect("root record decodes");
            self.receive_record(record);
            self.syscalls.push((syscall, result));
        }
        self.receive_names(&[self.guest.root]);
        Ok(())
    }

    fn handle_event(&mut self, event: &Event) -> GuestResult {
        let input = match event {
            Event::Start { arguments } => arguments,
            Event::Message { object, record, arguments, .. } => {
                self.receive_names(&[*object]);
                self.receive_record(record);
                arguments
            }
            Event::Notification { context, outcomes, .. } => {
                self.check_schema_version(context);
                self.reasons.extend(
                    outcomes
                        .iter()
                        .filter_map(|outcome| Some(outcome.as_ref().err()?.reason.clone())),
                );
                for outcome in outcomes {
                    // The names in causes are not used, but they were given, so they are no forgeries.
                    let causes =
                        outcome.as_ref().err().into_iter().flat_map(|rejection| &rejection.causes);
                    causes.for_each(|cause| self.observe_names(cause.get_slots()));
                    self.receive_names(match outcome {
                        Ok(value) => &value.slots,
                        Err(rejection) => rejection.reason.get_slots(),
                    });
                }
                &context.value
            }
            Event::Migration { .. } if self.random.random_bool(0.02) => return create_trap(),
            Event::Migration { record, .. } => return Ok(Completion::Return(record.value.clone())),
        };
        let step = Step::from_value(input);
        self.run_step(step, &input.slots)?;
        let may_suspend = self.version.suspends_on_trap && !matches!(event, Event::Start { .. });
        self.choose_completion(step, &input.slots, may_suspend)
    }

    fn run_step(&mut self, step: Step, slots: &[LocalName]) -> GuestResult<()> {
        self.depth = step.depth;
        self.receive_names(slots);
        if step.task == Task::Spawn {
            // Monitoring the `Spawner` would trap.
            self.names.retain(|name| *name != slots[0]);
        }
        self.run_task(step.task, slots)?;
        if !matches!(step.task, Task::Idle | Task::Subscribe) {
            (0..self.random.random_range(1..10)).try_for_each(|_| self.run_random_action())?;
        }
        self.store_root()
    }

    fn store_root(&mut self) -> GuestResult<()> {
        self.state.last_execution_id = self.guest.execution_id;
        let mut slots = self.names[..ROOT_COLLECTION_COUNT].to_vec();
        let root = self.guest.root;
        let others = self.names[ROOT_COLLECTION_COUNT..].iter().filter(|name| **name != root);
        slots.extend(others.choose_multiple(&mut self.random, 5));
        let body = postcard::to_stdvec(&self.state).expect("root state encodes");
        let record = self.create_record(Value { body, slots });
        self.run_syscall(Syscall::WriteObject { object: root, record }).map(drop)
    }

    /// With `may_suspend`, a trap leaves the event queued, so it must not recur indefinitely.
    fn choose_completion(
        &mut self,
        step: Step,
        slots: &[LocalName],
        may_suspend: bool,
    ) -> GuestResult {
        let are_faults_stopped = self.modules.recorder.borrow().are_faults_stopped;
        if may_suspend && !are_faults_stopped && self.random.random_bool(0.03) {
            return create_trap();
        }
        let fails = match step.failure_mode {
            FailureMode::Never => false,
            FailureMode::Always => true,
            FailureMode::Random => self.random.random_bool(0.6),
        };
        if !fails {
            return Ok(Completion::Return(self.choose_result()));
        }
        match self.random.random_range(if may_suspend { 2..4 } else { 0..4 }) {
            0 => create_trap(),
            1 => self.use_forged_name(),
            2 => Ok(Completion::InvalidArguments { message: "intentional".into() }),
            _ => {
                let object = slots
                    .iter()
                    .skip((step.task == Task::Spawn).into())
                    .find(|name| name.kind == NameKind::Object);
                let error = object.copied().map_or(Value::null(), Value::from_slot);
                Ok(Completion::Abort(Failure { error, causes: Vec::new() }))
            }
        }
    }

    /// Uses a name like those of the shard's other components, and traps whatever the result.
    fn use_forged_name(&mut self) -> GuestResult {
        let name = LocalName {
            kind: if self.random.random() { NameKind::Object } else { NameKind::Promise },
            epoch: self.names[self.random.random_range(0..self.names.len())].epoch,
            counter: self.random.random_range(0..100),
        };
        if !self.modules.recorder.borrow().has_seen_name(self.state.spawn_id, name) {
            let (method, reply, value) = (STEP.into(), ReplyMode::OneWay, Value::from_slot(name));
            let syscall = match self.random.random_range(0..3) {
                0 => Syscall::Send { target: name, method, arguments: Value::null(), reply },
                1 => Syscall::Send { target: self.guest.root, method, arguments: value, reply },
                _ => Syscall::WriteObject {
                    object: self.guest.root,
                    record: self.create_record(value),
                },
            };
            let event = vatwork_checker::Event::ForgedNameUsed {
                holder: self.state.component,
                name: Name { epoch: name.epoch, counter: name.counter },
                was_refused: self.guest.run_syscall(syscall).is_err(),
            };
            self.modules.recorder.borrow_mut().forgeries.push(event);
        }
        create_trap()
    }

    fn finish_execution(self, event: Event, result: Value) -> GuestResult {
        let Self { modules, guest, names, version, state, syscalls, .. } = self;
        let message = modules.recorder.borrow_mut().add_execution(Execution {
            id: guest.execution_id,
            component: state.component,
            spawn_id: state.spawn_id,
            version: Version { incarnation: guest.incarnation, module: version.index },
            root: guest.root,
            event,
            syscalls,
            names,
            result: result.clone(),
        });
        guest.run_syscall(Syscall::Log { level: LogLevel::Debug, message })?;
        Ok(Completion::Return(result))
    }

    /// Performs a valid syscall, and records it with the names that it returns.
    pub fn run_syscall(&mut self, syscall: Syscall) -> GuestResult<&SyscallResult> {
        let is_replayed = self.guest.is_replaying();
        let result = match self.guest.run_syscall(syscall.clone()) {
            Err(Interrupt::Trap(message)) => panic!("valid syscall={syscall:?} trapped: {message}"),
            result => result?,
        };
        // These two can return a name that the guest already has.
        let must_be_new =
            !is_replayed && !matches!(syscall, Syscall::Monitor { .. } | Syscall::TakeResolver);
        match &result {
            SyscallResult::Name(name) => self.receive_issued_name(*name, must_be_new),
            SyscallResult::Promise { promise, resolver } => {
                self.receive_issued_name(*promise, must_be_new);
                self.receive_issued_name(*resolver, must_be_new);
            }
            SyscallResult::Object { record, .. } | SyscallResult::Record(record) => {
                self.receive_record(record);
            }
            SyscallResult::Entries(entries) => {
                entries.iter().for_each(|(_, record)| self.receive_record(record));
            }
            _ => {}
        }
        self.syscalls.push((syscall, result));
        Ok(&self.syscalls[self.syscalls.len() - 1].1)
    }

    fn receive_issued_name(&mut self, name: LocalName, must_be_new: bool) {
        let is_new = !self.modules.recorder.borrow().has_seen_name(self.state.spawn_id, name);
        assert!(is_new || !must_be_new, "G2: name={name} was issued twice");
        self.receive_names(&[name]);
    }

    fn receive_record(&mut self, record: &Record) {
        self.check_schema_version(record);
        self.receive_names(&record.value.slots);
    }

    fn check_schema_version(&self, Record { schema_version, .. }: &Record) {
        let readable = self.version.oldest_schema_version..=self.version.schema_version;
        assert!(
            readable.contains(schema_version),
            "G4: a module that reads versions={readable:?} got schema_version={schema_version}"
        );
    }

    fn receive_names(&mut self, names: &[LocalName]) {
        self.observe_names(names);
        self.names.extend_from_slice(names);
    }

    fn observe_names(&self, names: &[LocalName]) {
        let mut recorder = self.modules.recorder.borrow_mut();
        for name in names {
            recorder.observe_name(self.state.spawn_id, self.guest.execution_id, *name);
        }
    }

    pub fn create_record(&self, value: Value) -> Record {
        Record { schema_version: self.version.schema_version, value }
    }

    /// The ID is unique, provided that a syscall separates any two calls.
    pub fn create_step(&mut self) -> Step {
        let id = self.guest.execution_id * 1000 + self.syscalls.len() as u32;
        self.modules.config.create_step(id, self.depth.saturating_sub(1), &mut self.random)
    }
}

fn create_trap() -> GuestResult {
    Err(Interrupt::Trap("intentional".into()))
}

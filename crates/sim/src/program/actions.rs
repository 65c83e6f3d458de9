//! The random actions of a delivery. Together they use every syscall.

use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};
use vatwork_abi::{
    Durability, Failure, LocalName,
    NameKind::{self, Collection, Component, Object, Promise, Proof, Resolver, Timer},
    Record, ReplyMode, Resolution, Syscall, SyscallResult, Value,
};
use vatwork_native_engine::GuestResult;

use super::{
    FailureMode, MISSING_METHOD, ProgramConfig, STEP, Step, TRANSIENT_KIND, Task, guest::Program,
};
use crate::scenario::choose_weighted;

type Action = fn(&mut Program) -> GuestResult<()>;

const ACTIONS: [Action; ProgramConfig::ACTION_COUNT] = [
    |program| program.guest.yield_thread(),
    |program| program.use_object(),
    |program| program.use_collection(),
    |program| program.obtain_resolver(),
    |program| program.use_resolver(),
    |program| program.check_proof(),
    |program| program.use_timer(),
    |program| program.watch_random_promises(),
    |program| program.monitor_object(),
    |program| program.send_random_message(),
    |program| program.send_random_message(),
    |program| program.send_random_message(),
];
/// The actions from this index on can cause further deliveries.
const FIRST_PROPAGATING_INDEX: usize = 6;

const COPYABLE_KINDS: &[NameKind] = &[Object, Promise, Component, Proof];
pub const SENDABLE_KINDS: &[NameKind] = &[Object, Promise, Component, Proof, Resolver];

impl Program<'_, '_> {
    pub fn run_random_action(&mut self) -> GuestResult<()> {
        let action_count = if self.depth == 0 { FIRST_PROPAGATING_INDEX } else { ACTIONS.len() };
        let weights = &self.modules.config.action_weights[..action_count];
        choose_weighted(&ACTIONS, weights, &mut self.random).map_or(Ok(()), |action| action(self))
    }

    pub fn choose_name(&mut self, kinds: &[NameKind]) -> Option<LocalName> {
        self.choose_names(kinds, 1).pop()
    }

    pub fn choose_names(&mut self, kinds: &[NameKind], count: usize) -> Vec<LocalName> {
        let candidates = self.names.iter().copied().filter(|name| kinds.contains(&name.kind));
        candidates.choose_multiple(&mut self.random, count)
    }

    pub fn choose_target(&mut self) -> LocalName {
        self.choose_name(&[Object, Promise]).expect("the root is an object")
    }

    pub fn choose_result(&mut self) -> Value {
        if self.random.random_bool(0.7) {
            return Value::from_slot(self.choose_target());
        }
        Value { body: self.create_body(), slots: self.choose_names(COPYABLE_KINDS, 2) }
    }

    pub fn create_body(&mut self) -> Vec<u8> {
        self.random.random::<[u8; 4]>().into()
    }

    fn choose_stored_names(&mut self) -> Vec<LocalName> {
        self.names.choose_multiple(&mut self.random, 3).copied().collect()
    }

    fn create_random_record(&mut self) -> Record {
        let value = Value { body: self.create_body(), slots: self.choose_stored_names() };
        self.create_record(value)
    }

    fn create_context(&mut self, task: Task, task_slots: &[LocalName]) -> Record {
        let mut step = Step { task, ..self.create_step() };
        if step.failure_mode == FailureMode::Always {
            step.failure_mode = FailureMode::Random;
        }
        let slots = [task_slots, &self.choose_stored_names()].concat();
        self.create_record(step.to_context(slots))
    }

    /// Performs `syscall`, and watches the promise that it returns, if any.
    pub fn watch_result(
        &mut self,
        syscall: Syscall,
        task: Task,
        task_slots: &[LocalName],
    ) -> GuestResult<()> {
        match *self.run_syscall(syscall)? {
            SyscallResult::Name(promise) => self.watch_promises(vec![promise], task, task_slots),
            _ => Ok(()),
        }
    }

    pub fn watch_promises(
        &mut self,
        promises: Vec<LocalName>,
        task: Task,
        task_slots: &[LocalName],
    ) -> GuestResult<()> {
        let context = self.create_context(task, task_slots);
        self.run_syscall(Syscall::Watch { promises, handler: STEP.into(), context }).map(drop)
    }

    fn watch_random_promises(&mut self) -> GuestResult<()> {
        let count = if self.random.random_bool(0.7) { 1 } else { 3 };
        let promises = self.choose_names(&[Promise], count);
        self.watch_promises(promises, Task::Random, &[])
    }

    fn monitor_object(&mut self) -> GuestResult<()> {
        let object = self.choose_name(&[Object]).expect("the root is an object");
        self.watch_result(Syscall::Monitor { object }, Task::Random, &[])
    }

    fn check_proof(&mut self) -> GuestResult<()> {
        let names = self.choose_name(&[Proof]).zip(self.choose_name(&[Object]));
        let Some((proof, object)) = names else { return Ok(()) };
        self.run_syscall(Syscall::CheckProof { proof, object }).map(drop)
    }

    fn use_timer(&mut self) -> GuestResult<()> {
        let syscall = match self.choose_name(&[Timer]).filter(|_| self.random.random()) {
            Some(timer) => Syscall::CancelTimer { timer },
            None => Syscall::SetTimer {
                delay_us: 1 << self.random.random_range(0..21),
                handler: STEP.into(),
                context: self.create_context(Task::Random, &[]),
            },
        };
        self.run_syscall(syscall).map(drop)
    }

    fn send_random_message(&mut self) -> GuestResult<()> {
        let reply = match (self.random.random_range(0..4), self.choose_name(&[Resolver])) {
            (0, Some(resolver)) => ReplyMode::Forward { resolver },
            (0 | 1, _) => ReplyMode::OneWay,
            _ => ReplyMode::Promise,
        };
        let (mut step, slots) = (self.create_step(), self.choose_names(SENDABLE_KINDS, 3));
        let is_redeliverable =
            reply == ReplyMode::OneWay && slots.iter().all(|name| name.kind != Resolver);
        if is_redeliverable && step.failure_mode == FailureMode::Always {
            step.failure_mode = FailureMode::Random;
        }
        let method = if self.random.random_bool(0.01) { MISSING_METHOD } else { STEP }.into();
        let (target, arguments) = (self.choose_target(), step.to_arguments(slots));
        self.watch_result(Syscall::Send { target, method, arguments, reply }, Task::Random, &[])
    }

    fn obtain_resolver(&mut self) -> GuestResult<()> {
        let syscall =
            if self.random.random() { Syscall::TakeResolver } else { Syscall::CreatePromise };
        self.run_syscall(syscall).map(drop)
    }

    fn use_resolver(&mut self) -> GuestResult<()> {
        let Some(resolver) = self.choose_name(&[Resolver]) else { return Ok(()) };
        let resolution = match (self.random.random_range(0..6), self.choose_name(&[Promise])) {
            (0 | 1, _) => {
                return self.run_syscall(Syscall::MakeResolverDurable { resolver }).map(drop);
            }
            (2, Some(promise)) => Resolution::Follow { promise },
            (3, _) => Resolution::Reject(Failure {
                error: self.choose_result(),
                causes: self.reasons.clone(),
            }),
            _ => Resolution::Fulfill(self.choose_result()),
        };
        self.run_syscall(Syscall::Resolve { resolver, resolution }).map(drop)
    }

    fn use_object(&mut self) -> GuestResult<()> {
        let (record, root) = (self.create_random_record(), self.guest.root);
        let syscall = if let Some(object) = self.choose_name(&[Object]).filter(|name| *name != root)
            && *self.run_syscall(Syscall::ReadObject { object })? != SyscallResult::Absent
        {
            match self.random.random_bool(0.3) {
                true => Syscall::Revoke { object },
                false => Syscall::WriteObject { object, record },
            }
        } else {
            let kind = if self.random.random() { "durable" } else { TRANSIENT_KIND };
            Syscall::CreateObject { kind: kind.into(), record }
        };
        self.run_syscall(syscall).map(drop)
    }

    /// Keys are short, so that they collide and are prefixes of each other.
    fn create_key(&mut self) -> Vec<u8> {
        let length = self.random.random_range(0..3);
        (0..length).map(|_| if self.random.random() { 0 } else { u8::MAX }).collect()
    }

    fn use_collection(&mut self) -> GuestResult<()> {
        let collection = self.choose_name(&[Collection]).expect("the root has collections");
        let (key, schema) = (self.create_key().into(), Some("entry".into()));
        let syscall = match self.random.random_range(0..16) {
            0 => Syscall::CreateCollection { durability: Durability::Durable, schema },
            1 => Syscall::CreateCollection { durability: Durability::Transient, schema },
            2 => Syscall::CountEntries { collection },
            3 | 4 => Syscall::RemoveEntry { collection, key },
            5..=7 => Syscall::GetEntry { collection, key },
            8..=10 => {
                let end = self.random.random::<bool>().then(|| self.create_key().into());
                let limit = self.random.random_range(1..4);
                Syscall::ScanEntries { collection, start: key, end, limit }
            }
            _ => Syscall::PutEntry { collection, key, record: self.create_random_record() },
        };
        self.run_syscall(syscall).map(drop)
    }
}

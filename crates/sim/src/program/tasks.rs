//! Sequences of syscalls that random actions would rarely produce.

use rand::Rng;
use vatwork_abi::{
    LocalName,
    NameKind::{Object, Proof},
    ReplyMode, Resolution, Syscall, SyscallResult, Value,
    services::{SPAWN, UPGRADE},
};
use vatwork_native_engine::GuestResult;

use super::{FailureMode, STEP, Step, Task, actions::SENDABLE_KINDS, guest::Program};

/// More than the kernel forwards between two deliveries.
const PIPELINED_MESSAGE_COUNT: u32 = 400;

impl Program<'_, '_> {
    pub fn run_task(&mut self, task: Task, slots: &[LocalName]) -> GuestResult<()> {
        match task {
            Task::Random | Task::Idle | Task::Retry { remaining_count: 0 } => Ok(()),
            Task::Subscribe => self.store_resolver(),
            Task::Slow => {
                (0..self.random.random_range(5..40)).try_for_each(|_| self.guest.yield_thread())
            }
            Task::Flood => {
                let (target, count) = (self.choose_target(), self.random.random_range(5..40));
                self.send_flood(target, count)
            }
            Task::Pipeline => self.flood_promise(),
            Task::Send => self.send_idle_message(slots[0], Vec::new()),
            Task::Retry { remaining_count } => self.retry_call(remaining_count - 1),
            Task::Spawn | Task::Upgrade => self.call_service(task, slots[0]),
            Task::AnnounceExit => self.announce_exit(slots[0], slots[1]),
            Task::Monitor => {
                self.watch_result(Syscall::Monitor { object: slots[0] }, Task::Resolve, &slots[1..])
            }
            Task::Resolve => {
                let proofs = self.choose_names(&[Proof], 3);
                self.send_idle_message(slots[1], proofs)?;
                let resolution = Resolution::Fulfill(Value::from_slot(self.guest.root));
                self.run_syscall(Syscall::Resolve { resolver: slots[0], resolution }).map(drop)
            }
            Task::Exit => {
                if let Some(peer) = slots.first().filter(|name| name.kind == Object) {
                    let count = if self.random.random_bool(0.2) { 20 } else { 2 };
                    self.send_flood(*peer, count)?;
                }
                self.run_syscall(Syscall::Exit { reason: "intentional".into() }).map(drop)
            }
        }
    }

    fn send_flood(&mut self, target: LocalName, count: u32) -> GuestResult<()> {
        let (task, reply) = match self.random.random() {
            true => (Task::Subscribe, ReplyMode::Promise),
            false => (Task::Idle, ReplyMode::OneWay),
        };
        (0..count).try_for_each(|_| {
            let send = self.create_send(target, task, Vec::new(), reply);
            self.watch_result(send, Task::Idle, &[])
        })
    }

    fn announce_exit(&mut self, observer: LocalName, receiver: LocalName) -> GuestResult<()> {
        let (promise, resolver) = self.create_promise()?;
        self.send_idle_message(promise, Vec::new())?;

        let call = self.create_send(
            observer,
            Task::Monitor,
            vec![self.guest.root, resolver, receiver],
            ReplyMode::Promise,
        );
        self.watch_result(call, Task::Exit, &[receiver])
    }

    fn flood_promise(&mut self) -> GuestResult<()> {
        let (promise, resolver) = self.create_promise()?;
        let target = self.choose_name(&[Object]).expect("the root is an object");
        (0..PIPELINED_MESSAGE_COUNT)
            .try_for_each(|_| self.send_idle_message(promise, Vec::new()))?;
        self.watch_promises(vec![promise], Task::Send, &[target])?;
        let resolution = Resolution::Fulfill(Value::from_slot(target));
        self.run_syscall(Syscall::Resolve { resolver, resolution })?;
        self.send_idle_message(promise, Vec::new())
    }

    fn create_promise(&mut self) -> GuestResult<(LocalName, LocalName)> {
        match self.run_syscall(Syscall::CreatePromise)? {
            SyscallResult::Promise { promise, resolver } => Ok((*promise, *resolver)),
            result => panic!("CreatePromise returned result={result:?}"),
        }
    }

    fn send_idle_message(&mut self, target: LocalName, slots: Vec<LocalName>) -> GuestResult<()> {
        let send = self.create_send(target, Task::Idle, slots, ReplyMode::OneWay);
        self.run_syscall(send).map(drop)
    }

    fn create_send(
        &mut self,
        target: LocalName,
        task: Task,
        slots: Vec<LocalName>,
        reply: ReplyMode,
    ) -> Syscall {
        let arguments = Step { task, ..self.create_step() }.to_arguments(slots);
        Syscall::Send { target, method: STEP.into(), arguments, reply }
    }

    fn retry_call(&mut self, remaining_count: u8) -> GuestResult<()> {
        let step = Step { failure_mode: FailureMode::Always, ..self.create_step() };
        let (target, arguments) = (self.choose_target(), step.to_arguments(Vec::new()));
        let call =
            Syscall::Send { target, method: STEP.into(), arguments, reply: ReplyMode::Promise };
        self.watch_result(call, Task::Retry { remaining_count }, &[])
    }

    fn call_service(&mut self, task: Task, target: LocalName) -> GuestResult<()> {
        let start = self.create_step().to_arguments(self.choose_names(SENDABLE_KINDS, 3));
        let (method, arguments) = match task {
            Task::Spawn => (SPAWN, self.modules.create_spawn(start, 3, &mut self.random)),
            _ => (UPGRADE, self.modules.create_upgrade(start, &mut self.random)),
        };
        let call =
            Syscall::Send { target, method: method.into(), arguments, reply: ReplyMode::Promise };
        self.watch_result(call, Task::Random, &[])
    }

    fn store_resolver(&mut self) -> GuestResult<()> {
        let SyscallResult::Name(resolver) = *self.run_syscall(Syscall::TakeResolver)? else {
            panic!("TakeResolver returned no name");
        };
        let collection = self.names[self.random.random_range(0..2)];
        let (key, record) =
            (self.create_body().into(), self.create_record(Value::from_slot(resolver)));
        self.run_syscall(Syscall::PutEntry { collection, key, record }).map(drop)
    }
}

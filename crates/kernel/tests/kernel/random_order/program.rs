//! A guest that answers each event with random actions, and records them in the [`History`].

use std::{cell::RefCell, time::Duration};

use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use vatwork_abi::{codec::Slot, *};

use super::history::{self, Action, Actor, History, Id, ResultKind, Target};
use crate::support::*;

pub const METHODS: [&str; 3] = ["receive", "drain", "count_deliveries"];
pub const HANDLERS: [&str; 2] = ["continue", RETRY_HANDLER];

/// A component forgets its oldest names beyond this number, so references leave its shard.
const MAX_HELD_COUNT: usize = 4;
const MAX_DELIVERY_ID_COUNT: Id = 100;

#[derive(Clone, Copy, Debug)]
enum Operation {
    Send,
    Call,
    RetriedCall,
    TailCall,
    SendToPromise,
    /// Sends to a promise, and then to each reference.
    SendToPromiseAndReferences,
    CreatePromise,
    Resolve,
    Follow,
    Watch,
    Join,
    Monitor,
    SetTimer,
    Forget,
    Exit,
}

/// The weights differ between seeds, so that some programs repeat a few operations often.
#[derive(Clone, Debug)]
pub struct Profile {
    weights: Vec<(Operation, u32)>,
    /// A program with joins sends no proof in a message, and only watches its monitors. Otherwise a join's last
    /// member could depend on a proof that the join holds, which hangs by design.
    pub has_joins: bool,
    /// Of keeping a call's promise. One that is only watched stays private.
    storage_probability: f64,
}

impl Profile {
    pub fn generate(random: &mut ChaCha8Rng) -> Self {
        use Operation::*;
        let has_joins = random.random_bool(0.4);
        let mut weights = vec![(Call, 4), (Resolve, 2), (Join, 3 * u32::from(has_joins))];
        weights.extend([Monitor, SetTimer, Exit].map(|kind| (kind, random.random_range(1..4))));
        let optional_operations =
            [Send, RetriedCall, TailCall, SendToPromise, CreatePromise, Follow, Watch, Forget];
        weights
            .extend(optional_operations.map(|kind| (kind, [0, 1, 4][random.random_range(0..3)])));
        Self { weights, has_joins, storage_probability: [0.0, 0.5, 1.0][random.random_range(0..3)] }
    }

    /// Mostly stores promises, and sends through them before and after their resolution.
    pub fn for_stored_promises() -> Self {
        use Operation::*;
        let weights = vec![
            (SendToPromiseAndReferences, 6),
            (Call, 4),
            (Resolve, 4),
            (CreatePromise, 3),
            (Watch, 3),
            (Follow, 1),
            (RetriedCall, 1),
            (Monitor, 1),
            (SetTimer, 1),
        ];
        Self { weights, has_joins: false, storage_probability: 1.0 }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Names {
    pub references: Vec<(Actor, Slot)>,
    promises: Vec<(Id, Slot)>,
    resolvers: Vec<(Id, Slot)>,
    proofs: Vec<Slot>,
}

impl Names {
    fn add_names(&mut self, mut other: Self) {
        other.references.retain(|reference| !self.references.contains(reference));
        self.references.append(&mut other.references);
        self.promises.append(&mut other.promises);
        self.resolvers.append(&mut other.resolvers);
        self.proofs.append(&mut other.proofs);
    }
}

/// The arguments of a message, and the context of a watcher or timer.
#[derive(Default, Serialize, Deserialize)]
pub struct Step {
    event: Option<Id>,
    /// The promise of a call.
    result: Option<Id>,
    seed: u64,
    /// The most generations of events that it causes.
    depth: u32,
    names: Names,
}

impl Step {
    pub fn new(seed: u64, depth: u32, references: Vec<(Actor, Slot)>) -> Self {
        Self { seed, depth, names: Names { references, ..Names::default() }, ..Self::default() }
    }
}

#[derive(Serialize, Deserialize)]
struct Root {
    actor: Actor,
    can_exit: bool,
    delivery_count: usize,
    names: Names,
}

struct Turn<'a, 'b> {
    guest: &'a mut Guest<'b>,
    profile: &'a Profile,
    random: ChaCha8Rng,
    root: Root,
    depth: u32,
    id_count: Id,
    actions: Vec<Action>,
}

fn trim_oldest<T>(elements: &mut Vec<T>) {
    elements.drain(..elements.len().saturating_sub(MAX_HELD_COUNT));
}

impl Turn<'_, '_> {
    fn allocate_id(&mut self) -> Id {
        self.id_count += 1;
        assert!(self.id_count < MAX_DELIVERY_ID_COUNT);
        Id::from(self.guest.execution_id) * MAX_DELIVERY_ID_COUNT + self.id_count
    }

    fn create_step(&mut self, event: Id) -> Step {
        Step { event: Some(event), ..Step::new(self.random.random(), self.depth - 1, Vec::new()) }
    }

    fn choose_reference(&mut self) -> (Actor, Slot) {
        let own_reference = (self.root.actor, Slot(self.guest.root));
        let references = self.root.names.references.iter().copied().chain([own_reference]);
        references.choose(&mut self.random).expect("a component has its own reference")
    }

    fn choose_promise(&mut self) -> Option<(Id, Slot)> {
        self.root.names.promises.choose(&mut self.random).copied()
    }

    fn take_resolver(&mut self) -> Option<(Id, Slot)> {
        let resolvers = &mut self.root.names.resolvers;
        let index = (0..resolvers.len()).choose(&mut self.random)?;
        // The latest one is usually that of the running call.
        Some(resolvers.remove(if self.random.random() { resolvers.len() - 1 } else { index }))
    }

    fn choose_names(&mut self, may_have_proof: bool) -> Names {
        let mut names = Names::default();
        names.references.extend(self.random.random_bool(0.5).then(|| self.choose_reference()));
        names.promises.extend(self.choose_promise().filter(|_| self.random.random_bool(0.4)));
        let proof = self.root.names.proofs.choose(&mut self.random).copied();
        names.proofs.extend(proof.filter(|_| may_have_proof && self.random.random_bool(0.4)));
        names
    }

    /// Returns the promise of a call.
    fn send_message(
        &mut self,
        (target, Slot(target_name)): (Target, Slot),
        reply: ReplyMode,
        result: Option<Id>,
    ) -> GuestResult<Option<(Id, Slot)>> {
        let message = self.allocate_id();
        let mut names = self.choose_names(!self.profile.has_joins);
        if self.random.random_bool(0.1) {
            names.resolvers.extend(self.take_resolver());
        }
        self.actions.push(Action::Send { message, target, result });
        let arguments = to_value(Step { result, names, ..self.create_step(message) });
        let send =
            Syscall::Send { target: target_name, method: "receive".into(), arguments, reply };
        Ok(match self.guest.run_syscall(send)? {
            SyscallResult::Name(promise) => result.map(|id| (id, Slot(promise))),
            _ => None,
        })
    }

    /// Sends a one-way message whose delivery sends nothing.
    fn send_final_message(&mut self, target: Target, name: Slot) -> GuestResult<()> {
        let depth = std::mem::replace(&mut self.depth, 1);
        self.send_message((target, name), ReplyMode::OneWay, None)?;
        self.depth = depth;
        Ok(())
    }

    fn choose_target(&mut self) -> (Target, Slot) {
        let (actor, reference) = self.choose_reference();
        (Target::Component(actor), reference)
    }

    fn send_call(&mut self, target: (Target, Slot)) -> GuestResult<(Id, Slot)> {
        let result = Some(self.allocate_id());
        Ok(self.send_message(target, ReplyMode::Promise, result)?.expect("a call has a promise"))
    }

    /// Stores or watches `promise`, or both.
    fn keep_promise(&mut self, promise: (Id, Slot)) -> GuestResult<()> {
        let is_stored = self.random.random_bool(self.profile.storage_probability);
        self.root.names.promises.extend(is_stored.then_some(promise));
        if is_stored && self.random.random() { Ok(()) } else { self.watch_promises(&[promise]) }
    }

    fn watch_promises(&mut self, members: &[(Id, Slot)]) -> GuestResult<()> {
        let watcher = self.allocate_id();
        let (ids, promises) = members.iter().map(|(id, Slot(name))| (*id, *name)).unzip();
        self.actions.push(Action::Watch { watcher, promises: ids });
        let (handler, context) = ("continue".into(), to_record(self.create_step(watcher)));
        self.guest.run_syscall(Syscall::Watch { promises, handler, context }).map(drop)
    }

    fn use_resolver(
        &mut self,
        Slot(resolver): Slot,
        resolution: Resolution,
        action: Action,
    ) -> GuestResult<()> {
        let result = self.guest.run_syscall(Syscall::Resolve { resolver, resolution })?;
        self.actions.extend((result == SyscallResult::Done).then_some(action));
        Ok(())
    }

    fn resolve_promise(&mut self, (promise, resolver): (Id, Slot)) -> GuestResult<()> {
        let (resolution, result) = match self.random.random_range(0..8) {
            0 => (Resolution::Reject(create_error()), ResultKind::Error),
            1..=3 => {
                let (actor, Slot(object)) = self.choose_reference();
                (Resolution::Fulfill(Value::from_slot(object)), ResultKind::Reference(actor))
            }
            _ => {
                let names = self.choose_names(true);
                let has_proof = !names.proofs.is_empty();
                (Resolution::Fulfill(to_value(names)), ResultKind::Value { has_proof })
            }
        };
        self.use_resolver(resolver, resolution, Action::Resolve { promise, result })
    }

    fn create_durable_promise(&mut self) -> GuestResult<(Id, Slot, Slot)> {
        let (promise, resolver) = create_promise(self.guest)?;
        self.guest.run_syscall(Syscall::MakeResolverDurable { resolver })?;
        Ok((self.allocate_id(), Slot(promise), Slot(resolver)))
    }

    fn send_retried_call(&mut self) -> GuestResult<()> {
        let ((promise, name, resolver), target) =
            (self.create_durable_promise()?, self.choose_target());
        let (attempt, Slot(attempt_name)) = self.send_call(target)?;
        self.actions.push(Action::Retry { promise, attempt });
        let (handler, context) = (RETRY_HANDLER.into(), to_record(resolver));
        self.guest.run_syscall(Syscall::Watch {
            promises: vec![attempt_name],
            handler,
            context,
        })?;
        self.keep_promise((promise, name))
    }

    fn monitor_component(&mut self) -> GuestResult<()> {
        let ((component, Slot(object)), promise) = (self.choose_reference(), self.allocate_id());
        let monitor = (promise, Slot(self.guest.obtain_name(Syscall::Monitor { object })?));
        self.actions.push(Action::Monitor { promise, component });
        match self.profile.has_joins {
            true => self.watch_promises(&[monitor]),
            false => self.keep_promise(monitor),
        }
    }

    fn set_timer(&mut self) -> GuestResult<()> {
        let (timer, is_ordered) = (self.allocate_id(), self.random.random_bool(0.8));
        let delay_us = 1000 << self.random.random_range(0..10);
        let delay = Duration::from_micros(delay_us);
        self.actions.push(Action::SetTimer { timer, delay, is_ordered });
        let (handler, context) = ("continue".into(), to_record(self.create_step(timer)));
        let syscall = match is_ordered {
            true => Syscall::SetTimer { delay_us, handler, context },
            false => Syscall::SetUnorderedTimer { delay_us, handler, context },
        };
        self.guest.run_syscall(syscall).map(drop)
    }

    /// Does nothing if the component lacks a name that `operation` needs.
    fn run_operation(&mut self, operation: Operation) -> GuestResult<()> {
        let (target, promise) = (self.choose_target(), self.choose_promise());
        let needs_resolver = matches!(operation, Operation::TailCall | Operation::Resolve)
            || matches!((operation, promise), (Operation::Follow, Some(_)));
        let resolver = if needs_resolver { self.take_resolver() } else { None };
        match (operation, promise, resolver) {
            (Operation::Send, ..) => drop(self.send_message(target, ReplyMode::OneWay, None)?),
            (Operation::Call, ..) => self.send_call(target).and_then(|id| self.keep_promise(id))?,
            (Operation::RetriedCall, ..) => self.send_retried_call()?,
            (Operation::TailCall, _, Some((id, Slot(resolver)))) => {
                self.send_message(target, ReplyMode::Forward { resolver }, Some(id))?;
            }
            (Operation::SendToPromise, Some((id, name)), _) if self.random.random() => {
                self.send_message((Target::Promise(id), name), ReplyMode::OneWay, None)?;
            }
            (Operation::SendToPromise, Some((id, name)), _) => {
                self.send_call((Target::Promise(id), name)).and_then(|id| self.keep_promise(id))?
            }
            (Operation::SendToPromiseAndReferences, Some((id, name)), _) => {
                self.send_final_message(Target::Promise(id), name)?;
                let own_reference = (self.root.actor, Slot(self.guest.root));
                for (actor, name) in
                    self.root.names.references.clone().into_iter().chain([own_reference])
                {
                    self.send_final_message(Target::Component(actor), name)?;
                }
            }
            (Operation::CreatePromise, ..) => {
                let (id, promise, resolver) = self.create_durable_promise()?;
                self.root.names.resolvers.push((id, resolver));
                self.root.names.promises.push((id, promise));
            }
            (Operation::Resolve, _, Some(resolver)) => self.resolve_promise(resolver)?,
            (Operation::Follow, Some((upstream, Slot(name))), Some((promise, resolver))) => {
                let resolution = Resolution::Follow { promise: name };
                self.use_resolver(resolver, resolution, Action::Follow { promise, upstream })?
            }
            (Operation::Watch, Some(promise), _) => self.watch_promises(&[promise])?,
            (Operation::Join, ..) => {
                let other_target = self.choose_target();
                let second = promise.map_or_else(|| self.send_call(other_target), Ok)?;
                self.send_call(target).and_then(|first| self.watch_promises(&[first, second]))?
            }
            (Operation::Monitor, ..) => self.monitor_component()?,
            (Operation::SetTimer, ..) => self.set_timer()?,
            (Operation::Forget, ..) => self.root.names.references.retain(|held| held.1 != target.1),
            (Operation::Exit, ..) if self.can_exit() => {
                self.actions.push(Action::Exit);
                self.guest.run_syscall(Syscall::Exit { reason: "random".into() })?;
            }
            _ => {}
        }
        Ok(())
    }

    /// A delivery that sends to an unresolved promise traps if it exits.
    fn can_exit(&self) -> bool {
        let is_pipelined =
            |action: &Action| matches!(action, Action::Send { target: Target::Promise(_), .. });
        self.root.can_exit && self.root.delivery_count > 3 && !self.actions.iter().any(is_pipelined)
    }

    fn run_random_operations(&mut self) -> GuestResult<()> {
        for _ in 0..self.random.random_range(1..5) {
            let choice = self.profile.weights.choose_weighted(&mut self.random, |choice| choice.1);
            self.run_operation(choice.expect("some weights are positive").0)?;
            if matches!(self.actions.last(), Some(Action::Exit)) {
                break;
            }
        }
        Ok(())
    }

    /// The components that `proofs` show to be terminated.
    fn check_proofs(&mut self, proofs: &[Slot]) -> GuestResult<Vec<Actor>> {
        let mut actors = Vec::new();
        for &Slot(proof) in proofs {
            for &(actor, Slot(object)) in &self.root.names.references {
                let result = self.guest.run_syscall(Syscall::CheckProof { proof, object })?;
                actors.extend((result == SyscallResult::Flag(true)).then_some(actor));
            }
        }
        Ok(actors)
    }
}

fn create_error() -> Failure {
    Failure { error: to_value("random"), causes: Vec::new() }
}

fn collect_names(outcome: &Outcome) -> Names {
    let proofs = match outcome {
        Ok(value) if value.as_slot().is_none() => return from_value(value),
        Ok(value) => value.slots.clone(),
        Err(rejection) => Vec::from_iter(
            rejection.causes.iter().chain([&rejection.reason]).filter_map(|reason| match reason {
                Reason::Terminated { proof } => Some(*proof),
                Reason::Trapped { message } => panic!("a valid delivery trapped: {message}"),
                _ => None,
            }),
        ),
    };
    let proofs = proofs.into_iter().filter(|name| name.kind == NameKind::Proof).map(Slot).collect();
    Names { proofs, ..Names::default() }
}

/// The arguments of `Start` are the component's index, and whether it can exit.
pub fn run_program(
    history: &RefCell<History>,
    profile: &Profile,
    guest: &mut Guest,
    event: Event,
) -> GuestResult {
    let (mut step, outcomes, method): (Step, _, _) = match event {
        Event::Start { arguments } if guest.incarnation == 1 => {
            let (actor, can_exit) = from_value(&arguments);
            guest.write_root(Root {
                actor,
                can_exit,
                delivery_count: 0,
                names: Names::default(),
            })?;
            return Ok(Completion::Return(Value::null()));
        }
        Event::Message { method, record, .. } if method == "count_deliveries" => {
            let delivery_count = from_value::<Root>(&record.value).delivery_count;
            return Ok(Completion::Return(to_value(delivery_count)));
        }
        Event::Message { method, arguments, .. } => (from_value(&arguments), Vec::new(), method),
        Event::Notification { handler, context, outcomes } if handler == RETRY_HANDLER => {
            assert!(outcomes[0].is_err(), "the kernel completes a retried call that has a result");
            let (resolver, resolution) =
                (context.value.slots[0], Resolution::Reject(create_error()));
            guest.run_syscall(Syscall::Resolve { resolver, resolution })?;
            return Ok(Completion::Return(Value::null()));
        }
        Event::Notification { handler, context, outcomes } => {
            (from_value(&context.value), outcomes, handler)
        }
        _ => return Ok(Completion::Return(Value::null())),
    };
    let SyscallResult::Object { record, .. } =
        guest.run_syscall(Syscall::ReadObject { object: guest.root })?
    else {
        panic!("the root has no record");
    };
    outcomes.iter().for_each(|outcome| step.names.add_names(collect_names(outcome)));
    if let Some(promise) = step.result {
        step.names.resolvers.push((promise, Slot(guest.obtain_name(Syscall::TakeResolver)?)));
    }
    for &(_, Slot(resolver)) in &step.names.resolvers {
        guest.run_syscall(Syscall::MakeResolverDurable { resolver })?;
    }
    let (root, random) = (from_value(&record.value), ChaCha8Rng::seed_from_u64(step.seed));
    let mut turn =
        Turn { guest, profile, random, root, depth: step.depth, id_count: 0, actions: Vec::new() };
    let received_proofs = step.names.proofs.clone();
    turn.root.names.add_names(step.names);
    let proofs = turn.check_proofs(&received_proofs)?;
    if method == "drain" {
        let resolvers = std::mem::take(&mut turn.root.names.resolvers);
        resolvers.into_iter().try_for_each(|resolver| turn.resolve_promise(resolver))?;
    } else if step.depth > 0 {
        turn.run_random_operations()?;
    } else if let Some(resolver) = turn.take_resolver() {
        turn.resolve_promise(resolver)?;
    }

    let Turn { guest, mut root, actions, .. } = turn;
    trim_oldest(&mut root.names.promises);
    let History { now, deliveries } = &mut *history.borrow_mut();
    deliveries[root.actor].truncate(root.delivery_count);
    deliveries[root.actor].push(history::Delivery {
        actor: root.actor,
        event: step.event,
        sequence: guest.execution_id,
        time: *now,
        proofs,
        has_proof: !received_proofs.is_empty(),
        fulfillments: outcomes.iter().map(Result::is_ok).collect(),
        actions,
        stored_promises: root.names.promises.iter().map(|(id, _)| *id).collect(),
    });
    root.delivery_count += 1;
    trim_oldest(&mut root.names.references);
    trim_oldest(&mut root.names.proofs);
    guest.write_root(root)?;
    Ok(Completion::Return(Value::null()))
}

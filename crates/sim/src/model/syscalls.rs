//! Applies the syscalls of a committed delivery, and checks what each returned.

use std::convert::Infallible;

use vatwork_abi::{LocalName, Outcome, ReplyMode, Resolution, Syscall, SyscallResult, Value};
use vatwork_checker::Actor;
use vatwork_native_engine::from_value;

use super::{
    Identity, Model, PromiseId, Watcher,
    promises::{HeldResolver, PromiseState},
};
use crate::program::Step;

impl Model {
    /// `reply` is the promise of the delivered call.
    pub(super) fn replay_syscalls(
        &mut self,
        component: Actor,
        mut reply: Option<PromiseId>,
        syscalls: Vec<(Syscall, SyscallResult)>,
        result: Value,
    ) {
        let (mut taken_resolver, is_one_way) = (None, reply.is_none());
        let has_effect = super::delegation::has_effect(&syscalls);
        for (mut syscall, result) in syscalls {
            if has_effect {
                self.record_prior_effects(component, &syscall);
            }
            // The tail call of a delivery without a caller is a one-way message.
            if let Syscall::Send { reply: mode, .. } = &mut syscall
                && let ReplyMode::Forward { resolver } = *mode
                && is_one_way
                && taken_resolver == Some(resolver)
                && let Some(promise) = self.check_staleness(component, resolver, &result)
            {
                self.resolve_promise(component, promise, Resolution::Fulfill(Value::null()));
                *mode = ReplyMode::OneWay;
            }
            let (Syscall::TakeResolver, &SyscallResult::Name(name)) = (&syscall, &result) else {
                self.replay_syscall(component, syscall, result);
                continue;
            };
            if taken_resolver.is_none() {
                let promise = reply.take().unwrap_or_else(|| self.create_promise(component, true));
                self.hold_resolver(component, name, promise);
            }
            assert_eq!(*taken_resolver.get_or_insert(name), name, "a call has two resolvers");
        }
        if let Some(promise) = reply {
            self.set_promise_state(promise, self.create_resolution(component, Ok(result)));
        }
    }

    fn replay_syscall(&mut self, component: Actor, syscall: Syscall, result: SyscallResult) {
        match (syscall, result) {
            (Syscall::Send { target, method, arguments, reply }, result) => {
                let reply = self.obtain_reply(component, target, reply, result);
                self.send_message(component, (target, &method, arguments), reply, true);
            }
            (Syscall::CreatePromise, SyscallResult::Promise { promise: name, resolver }) => {
                let promise = self.create_promise(component, false);
                self.bind_name(component, name, Identity::Promise(promise));
                self.hold_resolver(component, resolver, promise);
            }
            (Syscall::Resolve { resolver, resolution }, result) => {
                if let Some(promise) = self.check_staleness(component, resolver, &result) {
                    self.resolve_promise(component, promise, resolution);
                }
            }
            (Syscall::MakeResolverDurable { resolver: name }, result) => {
                if let Some(promise) = self.check_staleness(component, name, &result) {
                    let held = HeldResolver { decider: component, name, incarnation: None };
                    self.set_promise_state(promise, PromiseState::Held(held));
                }
            }
            (Syscall::Watch { promises, context, .. }, SyscallResult::Done) => {
                self.add_watcher(component, &promises, context.value);
            }
            (Syscall::SetTimer { context, .. }, SyscallResult::Name(timer)) => {
                self.timer_step_ids.insert((component, timer), Step::from_value(&context.value).id);
                self.add_watcher(component, &[], context.value);
            }
            (Syscall::CancelTimer { timer }, SyscallResult::Flag(was_pending)) => {
                let watcher = self.watchers.remove(&self.timer_step_ids[&(component, timer)]);
                assert_eq!(was_pending, watcher.is_some(), "wrong CancelTimer result");
            }
            (Syscall::Monitor { object }, SyscallResult::Name(name)) => {
                self.bind_name(
                    component,
                    name,
                    Identity::Promise(self.get_promise(component, object)),
                );
            }
            (Syscall::CheckProof { proof, object }, SyscallResult::Flag(is_match)) => {
                assert_eq!(
                    is_match,
                    self.is_proof_of(component, proof, object),
                    "G6: wrong CheckProof result"
                );
            }
            (Syscall::AppendEvent { event, .. }, SyscallResult::Done) => {
                let (_, execution_id): (Actor, u32) = from_value(&event.value);
                self.appended_events.entry(component).or_default().push(execution_id);
            }
            (Syscall::Exit { .. }, SyscallResult::Done) => {
                self.coverage.add_count("delivery: exit", 1);
                self.get_component_mut(component).is_termination_requested = true;
            }
            (syscall, result) => {
                if let (Syscall::CreateObject { .. }, &SyscallResult::Name(name)) =
                    (&syscall, &result)
                {
                    self.bind_name(component, name, Identity::Object(component, name));
                }
                self.get_component_mut(component).state.replay_syscall(syscall, result);
            }
        }
    }

    fn check_staleness(
        &mut self,
        decider: Actor,
        resolver: LocalName,
        result: &SyscallResult,
    ) -> Option<PromiseId> {
        let promise = self.find_resolver(decider, resolver);
        let expected = if promise.is_some() { SyscallResult::Done } else { SyscallResult::Stale };
        assert_eq!(
            *result, expected,
            "G3: wrong result for resolver={resolver} of decider={decider}"
        );
        promise
    }

    fn obtain_reply(
        &mut self,
        sender: Actor,
        target: LocalName,
        mode: ReplyMode,
        result: SyscallResult,
    ) -> Option<PromiseId> {
        match (mode, result) {
            (ReplyMode::OneWay, SyscallResult::Done) => None,
            (ReplyMode::Promise, SyscallResult::Name(name)) => {
                let promise = self.create_result(sender);
                self.bind_name(sender, name, Identity::Promise(promise));
                Some(promise)
            }
            (ReplyMode::Forward { resolver }, result) => {
                let promise = self.check_staleness(sender, resolver, &result)?;
                let callee = self.get_identity(sender, target).get_component();
                let row = &mut self.promises[promise];
                // An explicit promise becomes the result of this call.
                row.is_forwarded &= std::mem::replace(&mut row.is_call_result, true);
                row.is_forwarded |= callee != Some(sender);
                Some(promise)
            }
            (mode, result) => panic!("Send with reply={mode:?} returned result={result:?}"),
        }
    }

    fn create_resolution(&self, decider: Actor, outcome: Outcome) -> PromiseState {
        let export_name = |name| Ok::<_, Infallible>(self.get_identity(decider, name));
        let Ok(outcome) = match outcome {
            Ok(value) => value.try_map_slots(export_name).map(Ok),
            Err(rejection) => rejection.try_map_slots(export_name).map(Err),
        };
        PromiseState::Resolved { decider, outcome }
    }

    fn resolve_promise(&mut self, decider: Actor, promise: PromiseId, resolution: Resolution) {
        let state = match resolution {
            Resolution::Fulfill(value) => self.create_resolution(decider, Ok(value)),
            Resolution::Reject(failure) => self.create_resolution(decider, Err(failure.into())),
            Resolution::Follow { promise: name } => {
                PromiseState::Following(self.get_promise(decider, name))
            }
        };
        self.set_promise_state(promise, state);
    }

    fn add_watcher(&mut self, component: Actor, names: &[LocalName], context: Value) {
        let promises: Vec<_> =
            names.iter().map(|name| self.get_promise(component, *name)).collect();
        let awaits_own_result = matches!(promises[..], [only] if self.promises[only].creator == component
            && !matches!(self.promises[only].state, PromiseState::Resolved { .. }));
        let id = Step::from_value(&context).id;
        self.watchers.insert(id, Watcher { component, promises, context, awaits_own_result });
    }
}

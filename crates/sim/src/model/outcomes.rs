//! Checks that an outcome is the one that the decider gave, or a rejection that the kernel had
//! cause for.

use std::convert::Infallible;

use vatwork_abi::{
    LocalName, Outcome, Reason, Rejection, Value,
    codec::decode_value,
    services::{ServiceError, Spawned, UpgradeReport},
};
use vatwork_checker::Actor;
use vatwork_native_engine::from_value;

use super::{
    Identity, Model, PromiseId,
    messages::{MessageIndex, MessageKind},
    promises::{Destination, HeldResolver, PromiseState},
    state::ObjectState,
};
use crate::program::FailureMode;

const QUOTA_TRAP_TEXT: &str = "exceeds storage_quota_bytes=";

/// Separates the structure of `outcome` from its slots.
fn split_outcome<N>(outcome: Outcome<N>) -> (Outcome<()>, Vec<N>) {
    let mut slots = Vec::new();
    let collect_slot = |slot| {
        slots.push(slot);
        Ok::<_, Infallible>(())
    };
    let Ok(structure) = match outcome {
        Ok(value) => value.try_map_slots(collect_slot).map(Ok),
        Err(rejection) => rejection.try_map_slots(collect_slot).map(Err),
    };
    (structure, slots)
}

fn is_cycle_rejection(outcome: &Outcome) -> bool {
    let Err(Rejection { reason: Reason::Failed { error }, .. }) = outcome else { return false };
    decode_value::<String>(error).is_ok_and(|text| text.ends_with("wait for each other in a cycle"))
}

/// An exit that has waited too long rejects calls without its proof.
fn is_overdue_exit_rejection(reason: &Reason) -> bool {
    let Reason::Failed { error } = reason else { return false };
    decode_value::<String>(error).is_ok_and(|text| text.ends_with("its proof waits for a promise"))
}

impl Model {
    /// Also binds the names in the value, or in the outermost reason.
    pub(super) fn check_outcome(&mut self, observer: Actor, promise: PromiseId, outcome: &Outcome) {
        let source = self.find_followed_promise(promise);
        if is_cycle_rejection(outcome) {
            let is_in_cycle = source.is_none_or(|source| self.find_wait_end(source) == Err(source));
            assert!(is_in_cycle, "G3: {:?} is in no cycle", self.promises[promise]);
            return self.coverage.add_count("outcome: cycle of promises", 1);
        }
        let source = source.expect("a cycle of followers has no other outcome");
        let outcome = &self.check_delegated_outcome(promise, source, outcome);
        match (self.promises[source].state.clone(), outcome) {
            (PromiseState::Resolved { outcome: expected, .. }, _) => {
                if let Some(object) = expected.as_ref().ok().and_then(Value::as_slot) {
                    self.order_pipelined_messages(observer, promise, *object);
                }
                self.compare_outcomes(observer, outcome.clone(), expected);
            }
            (PromiseState::Monitor(component), _) => {
                self.coverage.add_count("outcome: proof from a monitor", 1);
                let expected = Ok(Value::from_slot(Identity::Proof(component)));
                self.compare_outcomes(observer, outcome.clone(), expected);
            }
            (PromiseState::AwaitingDelivery(index), Ok(value)) => {
                self.check_service_result(observer, index, value);
            }
            (_, Err(rejection)) => {
                self.check_rejection(observer, source, source != promise, rejection)
            }
            (state, Ok(_)) => panic!("a promise with state={state:?} was fulfilled"),
        }
    }

    fn compare_outcomes(&mut self, observer: Actor, actual: Outcome, expected: Outcome<Identity>) {
        let ((actual, names), (expected, identities)) =
            (split_outcome(actual), split_outcome(expected));
        assert_eq!(actual, expected, "G3: observer={observer} got the wrong outcome");
        for (name, identity) in names.into_iter().zip(identities) {
            self.bind_name(observer, name, identity);
        }
    }

    fn compare_reasons(&mut self, observer: Actor, actual: &Reason, expected: Reason<Identity>) {
        self.compare_outcomes(observer, Err(actual.clone().into()), Err(expected.into()));
    }

    fn check_service_result(&mut self, observer: Actor, index: MessageIndex, value: &Value) {
        let message = &self.messages[index];
        match (&message.kind, message.get_step(), message.delivery_incarnation) {
            (MessageKind::OtherAdminRequest, ..) => {}
            (MessageKind::Spawn(_), Some(step), Some(_)) => {
                let Spawned { root, admin } = from_value(value);
                self.bind_name(observer, root.0, Identity::Root(step.id));
                self.bind_name(observer, admin.0, Identity::Admin(step.id));
            }
            (MessageKind::Upgrade(_, options), _, incarnation) => {
                let report: UpgradeReport = from_value(value);
                let expected = (!options.dry_run).then_some(report.incarnation);
                assert_eq!(incarnation, expected, "G4: wrong answer to {message:?}");
            }
            _ => panic!("G1: {message:?} has a result, but no delivery of it committed"),
        }
    }

    fn check_rejection(
        &mut self,
        observer: Actor,
        source: PromiseId,
        is_followed: bool,
        rejection: &Rejection,
    ) {
        let promise = &self.promises[source];
        let has_failed_target = matches!(promise.state, PromiseState::AwaitingDelivery(index)
            if !matches!(self.find_destination(self.messages[index].target), Destination::Object(_)));
        let wraps_termination = is_followed || (promise.is_call_result && promise.is_forwarded);
        let reason = match (&rejection.reason, &rejection.causes[..]) {
            (Reason::Terminated { .. }, _) if wraps_termination => {
                panic!("G6: the exit of a third party rejected {promise:?} with Terminated")
            }
            (Reason::Failed { .. }, [cause @ Reason::Terminated { .. }])
                if wraps_termination && !has_failed_target =>
            {
                cause
            }
            (reason, _) => reason,
        };
        match promise.state {
            PromiseState::Held(held) => self.check_held_rejection(observer, held, reason),
            PromiseState::AwaitingDelivery(index) => {
                self.check_call_rejection(observer, index, reason)
            }
            PromiseState::InArguments(index) => {
                let message = &self.messages[index];
                let can_fail = !self.list_possible_rejections(message).is_empty();
                let is_valid = can_fail && *reason == Reason::ResolverDropped;
                assert!(is_valid, "G3: a resolver in {message:?} got {reason:?}");
            }
            _ => assert_eq!(reason.get_kind_name(), "failed", "wrong rejection of {promise:?}"),
        }
        let kind = reason.get_kind_name();
        let first_kind = *self.promises[source].kernel_rejection.get_or_insert(kind);
        assert_eq!(kind, first_kind, "G3: a promise settled in two ways");
        self.coverage.add_count(&format!("outcome: {kind}"), 1);
    }

    /// The model does not know whether a resolver is still referenced. If it was dropped wrongly,
    /// its next use or the reference count audit shows that.
    fn check_held_rejection(&mut self, observer: Actor, held: HeldResolver, reason: &Reason) {
        let expected = match (reason, self.get_ended_incarnation(held)) {
            (Reason::ResolverDropped, _) => return,
            (_, Some(incarnation)) => {
                Reason::Upgraded { component: Identity::Component(held.decider), incarnation }
            }
            (_, None) => Reason::Terminated { proof: Identity::Proof(held.decider) },
        };
        self.compare_reasons(observer, reason, expected);
    }

    fn check_call_rejection(&mut self, observer: Actor, index: MessageIndex, reason: &Reason) {
        let message = &self.messages[index];
        let kinds = self.list_possible_rejections(message);
        let is_valid = message.delivery_incarnation.is_none()
            && (kinds.contains(&reason.get_kind_name())
                || (is_overdue_exit_rejection(reason) && kinds.contains(&"terminated")));
        assert!(is_valid, "G1: {message:?} was rejected with {reason:?}");
        let Destination::Object(object) = self.find_destination(message.target) else { return };
        let (Identity::Root(owner) | Identity::Object(owner, _)) = object else {
            return self.check_service_error(index, object, reason);
        };
        let expected = match (reason, self.find_object_state(object)) {
            (Reason::Terminated { .. }, _) => Reason::Terminated { proof: Identity::Proof(owner) },
            (Reason::Abandoned { .. }, Some(&ObjectState::Abandoned { incarnation, .. })) => {
                Reason::Abandoned { component: Identity::Component(owner), incarnation }
            }
            (Reason::Failed { error }, _) => {
                return self.bind_abort_error(observer, index, &error.slots);
            }
            (Reason::Trapped { message }, _) => {
                return self.coverage.add_count(
                    "outcome: trapped by the quota",
                    message.contains(QUOTA_TRAP_TEXT).into(),
                );
            }
            _ => return,
        };
        self.compare_reasons(observer, reason, expected);
    }

    /// The error of an aborted delivery holds the first object among the arguments, except the `Spawner`.
    fn bind_abort_error(&mut self, observer: Actor, index: MessageIndex, names: &[LocalName]) {
        let [name] = names else { return };
        let object = self.messages[index].arguments.slots.iter().find(|slot| {
            matches!(slot, Identity::Root(_) | Identity::Object(..) | Identity::Admin(_))
        });
        self.bind_name(observer, *name, *object.expect("the arguments hold an object"));
    }

    fn check_service_error(&mut self, index: MessageIndex, service: Identity, reason: &Reason) {
        let (message, Reason::Failed { error }) = (&self.messages[index], reason) else { return };
        let Ok(error) = decode_value::<ServiceError>(error) else { return };
        let is_valid_module = matches!(&message.kind,
            MessageKind::Spawn(module) | MessageKind::Upgrade(Some(module), _) if self.module_hashes.contains(module));
        let (label, is_justified) = match &error {
            ServiceError::InvalidModule { .. } => ("refusal: invalid module", !is_valid_module),
            ServiceError::UnknownModule { .. } => ("refusal: unknown module", !is_valid_module),
            ServiceError::Incompatible { .. } => ("refusal: incompatible module", true),
            // The letter of a rejected deferred result is never redelivered.
            ServiceError::StartFailed { message: text } if text.contains("has committed") => (
                "refusal: redelivery of a committed message",
                matches!(message.kind, MessageKind::OtherAdminRequest),
            ),
            ServiceError::StartFailed { .. } => {
                let fails =
                    message.get_step().is_some_and(|step| step.failure_mode != FailureMode::Never);
                let has_proof =
                    message.arguments.slots.iter().any(|slot| matches!(slot, Identity::Proof(_)));
                let is_orphan =
                    service == Identity::Spawner && self.is_in_terminated_tree(message.sender);
                ("refusal: start failed", fails || has_proof || is_orphan)
            }
            ServiceError::AlreadyTerminated => {
                let component = service.get_component().map(|actor| &self.components[&actor]);
                (
                    "refusal: already terminated",
                    component.is_some_and(|own| own.is_termination_requested),
                )
            }
            // The program's migrations change no size.
            ServiceError::MigrationFailed { message } => {
                ("refusal: migration failed", !message.contains(QUOTA_TRAP_TEXT))
            }
            _ => ("refusal: other", true),
        };
        assert!(is_justified, "G4: {message:?} was refused: {error}");
        self.coverage.add_count(label, 1);
    }
}

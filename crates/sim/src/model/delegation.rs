//! Checks that a call whose result was passed on after an effect is never rejected as having had none.

use vatwork_abi::{
    Outcome, Reason, Rejection, ReplyMode, Resolution, Syscall, SyscallResult, codec::decode_value,
};
use vatwork_checker::Actor;

use super::{Model, PromiseId, promises::PromiseState};

fn has_text(reason: &Reason, suffix: &str) -> bool {
    let Reason::Failed { error } = reason else { return false };
    decode_value::<String>(error).is_ok_and(|text| text.ends_with(suffix))
}

/// Whether a delivery with `syscalls` certainly does more than pass on its result.
pub(super) fn has_effect(syscalls: &[(Syscall, SyscallResult)]) -> bool {
    syscalls.iter().any(|(syscall, _)| {
        matches!(
            syscall,
            Syscall::PutEntry { .. } | Syscall::SetTimer { .. } | Syscall::Watch { .. }
        )
    })
}

impl Model {
    /// `syscall`, which has yet to be replayed, belongs to a delivery of `component` that has an effect.
    pub(super) fn record_prior_effects(&mut self, component: Actor, syscall: &Syscall) {
        if let Syscall::Send { reply: ReplyMode::Forward { resolver }, .. }
        | Syscall::Resolve { resolver, resolution: Resolution::Follow { .. } } = *syscall
            && let Some(promise) = self.find_resolver(component, resolver)
        {
            let promise = &mut self.promises[promise];
            promise.has_prior_effects |= promise.is_call_result;
        }
    }

    /// Returns `outcome` of `promise` without what the kernel has added on its way from `source`.
    pub(super) fn check_delegated_outcome(
        &mut self,
        promise: PromiseId,
        source: PromiseId,
        outcome: &Outcome,
    ) -> Outcome {
        let Err(mut rejection) = outcome.clone() else { return outcome.clone() };
        let mut chain = std::iter::successors(Some(promise), |promise| {
            let PromiseState::Following(next) = self.promises[*promise].state else { return None };
            Some(next)
        });
        if chain.any(|promise| self.promises[promise].has_prior_effects) {
            assert!(
                rejection.is_outcome_unknown(),
                "{rejection:?} denies an effect of {promise:?}"
            );
            self.coverage.add_count("outcome: rejection after an effect", 1);
        }
        rejection.causes.pop_if(|cause| has_text(cause, "may have committed effects"));
        let is_late = promise != source && has_text(&rejection.reason, "the followed promise");
        if is_late || has_text(&rejection.reason, "depended on was rejected") {
            rejection = Rejection { reason: rejection.causes.remove(0), ..rejection };
        }
        Err(rejection)
    }
}

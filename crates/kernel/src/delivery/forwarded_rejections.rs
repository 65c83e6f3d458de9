//! Adapts a rejection that passes through a tail call or a follower to the call that it ends.
//!
//! Invariant: a rejection without an unknown outcome means that no component that passed the call's result on had
//! committed an effect for it. For example, `pay` debits an account and makes a tail call to `credit`, which traps.
//! The commit of `pay` has flagged the resolver, so the caller gets `Failed`, caused by `Trapped` and by
//! [`PRIOR_EFFECTS_TEXT`].
//!
//! Invariant: `Upgraded` reaches a follower as its reason only if it followed the promise before that rejection. So
//! a component that relays one stored rejection to every call cannot keep its callers retrying.

use vatwork_abi::{INVALID_RESULT_PREFIX, Reason, Rejection, truncate_causes};

use super::routing::{create_failure, wrap_rejection};
use crate::{
    Kernel,
    identity::{Identity, PriorEffects, PromiseId, Resolver, ResolverRole},
    storage::schema::PromiseKey,
};

const PRIOR_EFFECTS_TEXT: &str = "an earlier delivery of this call may have committed effects";

/// `InvalidResult` is the only cause that every SDK reads as an unknown outcome, and that suggests neither a retry nor
/// the callee's end.
fn create_prior_effects_cause() -> Reason<Identity> {
    create_failure(&format!("{INVALID_RESULT_PREFIX}{PRIOR_EFFECTS_TEXT}")).reason
}

/// An application error stays the reason, because the method has declared its type. Any other reason would claim
/// that the call was not delivered or was rolled back.
fn add_prior_effects(mut rejection: Rejection<Identity>) -> Rejection<Identity> {
    if !matches!(rejection.reason, Reason::Failed { .. }) {
        rejection = wrap_rejection("a call that the result depended on was rejected", rejection);
    }
    mark_outcome_unknown(rejection)
}

fn mark_outcome_unknown(mut rejection: Rejection<Identity>) -> Rejection<Identity> {
    rejection.causes.push(create_prior_effects_cause());
    truncate_causes(&mut rejection.causes);
    rejection
}

/// A cycle is broken at a promise's record, which does not know whether its resolver is flagged.
pub fn create_cycle_rejection() -> Rejection<Identity> {
    add_prior_effects(create_failure("promises wait for each other in a cycle"))
}

/// The innermost reason that tells what went wrong.
pub fn find_root_cause(rejection: &Rejection<Identity>) -> &Reason<Identity> {
    let marker = create_prior_effects_cause();
    rejection.causes.iter().rfind(|cause| **cause != marker).unwrap_or(&rejection.reason)
}

/// Makes the marker of a rejection from [`Kernel::find_stale_upgrade`] a cause, and returns any other unchanged.
pub fn wrap_stale_upgrade(mut rejection: Rejection<Identity>) -> Rejection<Identity> {
    if matches!(rejection.reason, Reason::Upgraded { .. }) && !rejection.causes.is_empty() {
        rejection.reason =
            create_failure("an upgrade had already rejected the followed promise").reason;
    }
    rejection
}

/// Like [`wrap_stale_upgrade`], for a follower that had followed the promise in time, in another shard.
pub fn renew_stale_upgrade(mut rejection: Rejection<Identity>) -> Rejection<Identity> {
    if matches!(rejection.reason, Reason::Upgraded { .. }) {
        rejection.causes.clear();
    }
    rejection
}

impl Kernel {
    /// Returns what `rejection` means for the promise of `resolver`. The result takes over its counts.
    pub(crate) fn qualify_rejection(
        &mut self,
        resolver: Resolver,
        rejection: Rejection<Identity>,
    ) -> Rejection<Identity> {
        let is_forwarded = resolver.into_transient().role == ResolverRole::ForwardedCall;
        let qualified = match rejection.reason {
            Reason::Terminated { .. } if is_forwarded => wrap_rejection(
                "a component that the result depended on terminated",
                rejection.clone(),
            ),
            _ if rejection.is_outcome_unknown() => return rejection,
            _ => match resolver.prior_effects {
                PriorEffects::None => return rejection,
                // Nearly all of these are direct calls, whose callers act on the reason.
                PriorEffects::Untracked => mark_outcome_unknown(rejection.clone()),
                PriorEffects::Committed => add_prior_effects(rejection.clone()),
            },
        };
        // Excess causes were dropped.
        self.retain_identities(qualified.iter_slots());
        self.release_identities(rejection.iter_slots());
        qualified
    }

    /// If an upgrade has rejected `promise`, returns that rejection for a subscriber that comes afterwards. It repeats
    /// the marker as a cause, which tells a proxy that its followers are late too. A marker has no count.
    pub(crate) fn find_stale_upgrade(&mut self, promise: PromiseId) -> Option<Rejection<Identity>> {
        match &self.store.get(PromiseKey(promise))?.outcome {
            Some(Err(Rejection { reason: reason @ Reason::Upgraded { .. }, .. })) => {
                Some(Rejection { reason: reason.clone(), causes: vec![reason.clone()] })
            }
            _ => None,
        }
    }

    /// Uses up `resolver`, which is to follow `promise`, if an upgrade has already rejected that.
    pub(crate) fn reject_late_follower(&mut self, resolver: Resolver, promise: PromiseId) -> bool {
        let rejection = self.find_stale_upgrade(promise).map(wrap_stale_upgrade);
        rejection.map(|rejection| self.resolve_promise(resolver, Err(rejection))).is_some()
    }
}

//! G3: an upgrade rejects exactly the promises that the ended incarnation was deciding, each once
//! and with the upgrade marker. Every other outcome is the one that the decider gave, or its termination.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    Actor, Event, Guarantee, Outcome, report::Findings, terminations::Terminations,
    versions::Versions,
};

#[derive(Clone, Copy)]
struct Resolver {
    decider: Actor,
    incarnation: u32,
    is_durable: bool,
}

#[derive(Default)]
struct Promise {
    resolver: Option<Resolver>,
    is_fulfilled: bool,
    is_rejected: bool,
    /// What the first watcher saw.
    outcome: Option<Outcome>,
}

struct Notification {
    promise: u64,
    watcher: Actor,
    outcome: Outcome,
}

struct Abandonment {
    owner: Actor,
    created_in: u32,
    is_durable: bool,
    incarnation: u32,
}

#[derive(Default)]
pub(crate) struct Promises {
    promises: FxHashMap<u64, Promise>,
    notifications: Vec<Notification>,
    abandonments: Vec<Abandonment>,
}

impl Promises {
    pub fn observe(&mut self, event: &Event) {
        match *event {
            Event::PromiseHeld { promise, decider, incarnation, is_durable } => {
                let resolver = Resolver { decider, incarnation, is_durable };
                self.promises.entry(promise).or_default().resolver = Some(resolver);
            }
            Event::PromiseFulfilled { promise } => {
                self.promises.entry(promise).or_default().is_fulfilled = true;
            }
            Event::PromiseRejected { promise } => {
                self.promises.entry(promise).or_default().is_rejected = true;
            }
            Event::PromiseSettled { promise, watcher, outcome } => {
                self.promises.entry(promise).or_default().outcome.get_or_insert(outcome);
                self.notifications.push(Notification { promise, watcher, outcome });
            }
            Event::ObjectAbandoned { owner, created_in, is_durable, incarnation } => {
                self.abandonments.push(Abandonment { owner, created_in, is_durable, incarnation });
            }
            _ => {}
        }
    }

    pub fn check(self, versions: &Versions, terminations: &Terminations, findings: &mut Findings) {
        self.check_notifications(findings);
        for (&number, promise) in &self.promises {
            check_outcome(number, promise, versions, terminations, findings);
        }
        for Abandonment { owner, created_in, is_durable, incarnation } in self.abandonments {
            let is_valid =
                !is_durable && incarnation == created_in && versions.has_ended(owner, created_in);
            findings.check(Guarantee::G4, is_valid, || {
                format!(
                    "owner={owner}: an object with created_in={created_in} is_durable={is_durable} \
                     was reported as abandoned by incarnation={incarnation}"
                )
            });
        }
    }

    fn check_notifications(&self, findings: &mut Findings) {
        let mut notified = FxHashSet::default();
        for &Notification { promise, watcher, outcome } in &self.notifications {
            let is_marker = matches!(outcome, Outcome::Upgraded { .. });
            let guarantee = if is_marker { Guarantee::G3 } else { Guarantee::G1 };
            findings.require(guarantee, notified.insert((promise, watcher)), || {
                format!("watcher={watcher} was notified of promise={promise} more than once")
            });
            let first_outcome = self.promises[&promise].outcome.unwrap_or(outcome);
            findings.require(Guarantee::G3, first_outcome == outcome, || {
                format!("promise={promise} settled as {first_outcome:?} and as {outcome:?}")
            });
        }
    }
}

fn check_outcome(
    number: u64,
    &Promise { resolver, is_fulfilled, is_rejected, outcome }: &Promise,
    versions: &Versions,
    terminations: &Terminations,
    findings: &mut Findings,
) {
    findings.require(Guarantee::G3, !is_fulfilled || outcome == Some(Outcome::Fulfilled), || {
        format!("promise={number} was fulfilled, but its watcher saw outcome={outcome:?}")
    });
    findings.require(Guarantee::G3, !is_rejected || outcome == Some(Outcome::Rejected), || {
        format!("promise={number} was rejected, but its watcher saw outcome={outcome:?}")
    });
    let is_decided = is_fulfilled || is_rejected;
    let Some(Resolver { decider, incarnation, is_durable }) = resolver else {
        // The call was still queued, so no upgrade may reject it, and nothing else explains an outcome.
        return findings.require(Guarantee::G3, is_decided || outcome.is_none(), || {
            format!("promise={number} has outcome={outcome:?}, but no component was deciding it")
        });
    };
    let describe = || {
        format!(
            "promise={number} of decider={decider} incarnation={incarnation} \
             is_durable={is_durable} has outcome={outcome:?}"
        )
    };
    let is_orphaned = !is_durable && !is_decided && versions.has_ended(decider, incarnation);
    let is_terminated = terminations.is_requested(decider);
    let is_valid = match outcome {
        Some(Outcome::Upgraded { incarnation: marker }) => is_orphaned && marker == incarnation,
        Some(Outcome::Fulfilled) => is_fulfilled,
        Some(Outcome::Rejected) => is_rejected,
        Some(Outcome::Terminated) | None => !is_orphaned,
    };
    findings.add_evidence(Guarantee::G3, versions.has_any_upgrade_attempt().into());
    findings.require(Guarantee::G3, is_valid, describe);
    if is_orphaned || outcome == Some(Outcome::Terminated) {
        findings.check(
            Guarantee::G6,
            is_terminated || outcome != Some(Outcome::Terminated),
            describe,
        );
    }
}

//! What a component observed, kept as evidence for the history checker. No settlement decision
//! reads it.

use std::fmt::Display;

use vatwork_sdk::prelude::*;

use crate::{MemberId, escrow::Leg, subscription::Subscription};

/// The most observations that one call to `take_observations` returns.
pub const OBSERVATION_PAGE_SIZE: usize = 128;

/// Each component has one.
#[data]
#[derive(Default)]
pub struct AuditLog {
    receipt_count: u64,
    /// The incarnation and the time of the latest receipt.
    latest_receipt: Option<(u32, u64)>,
    pause_us: Option<u64>,
    observations: Queue<Observation>,
}

/// The code that ran a delivery.
#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CodeVersion {
    pub incarnation: u32,
    /// 1 or 2, fixed when the module was compiled.
    pub module: u32,
}

/// Evidence of one delivery.
#[data]
#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    /// The component numbers its receipts from 1, over all senders and incarnations.
    pub position: u64,
    pub version: CodeVersion,
    pub memo_length: u64,
}

#[data]
#[derive(Debug)]
pub struct AuditSummary {
    pub receipt_count: u64,
    /// The time from one incarnation's last receipt to the first receipt of the next.
    pub pause_us: Option<u64>,
    pub version: CodeVersion,
}

/// Durable state that trading does not change, as `incarnation` reads it.
#[data]
#[derive(Debug)]
pub struct FixedState {
    pub incarnation: u32,
    pub fields: Vec<String>,
}

/// Which object a reference reached, and the object's local name in its owner's table.
#[data]
#[derive(Debug, PartialEq, Eq)]
pub struct ObjectIdentity {
    pub serial: u64,
    pub name: String,
}

impl ObjectIdentity {
    pub fn new(serial: u64, reference: impl Display) -> Self {
        Self { serial, name: reference.to_string() }
    }
}

/// What a [`Subscription`] awaits.
#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Topic {
    /// Decided by the hub.
    Exit,
    /// Decided by the contract.
    ClosingPrice,
}

#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutcomeKind {
    Fulfilled,
    Upgraded { incarnation: u32 },
    Terminated,
    Rejected,
}

#[data]
#[derive(Debug, PartialEq, Eq)]
pub enum Observation {
    /// The handler of subscription `index` ran.
    Settled { topic: Topic, index: u32, outcome: OutcomeKind },
    /// A leg with an `audit_id` was paid out.
    Committed { leg: Leg },
    /// A leg was refunded on a proof of the contract's termination.
    Released { contract_id: MemberId, leg: Leg },
    /// The hub received the root object of `member` under the local name `name`.
    MemberNamed { member: MemberId, name: String },
}

#[object]
impl AuditLog {
    #[idempotent]
    pub fn get_summary(&self) -> AuditSummary {
        let Self { receipt_count, pause_us, .. } = *self;
        AuditSummary { receipt_count, pause_us, version: get_code_version() }
    }

    /// Removes and returns the oldest observations.
    pub fn take_observations(&mut self) -> Vec<Observation> {
        std::iter::from_fn(|| self.observations.pop_front()).take(OBSERVATION_PAGE_SIZE).collect()
    }
}

/// Synchronous recording, for the component that owns the log. Each record commits or rolls back
/// with the delivery that it describes.
impl AuditLogRef {
    pub fn issue_receipt(self, memo: Option<String>) -> Receipt {
        let (version, unix_time_us) = (get_code_version(), get_unix_time_us());
        let position = self.update_own_log(|log| {
            let previous = log.latest_receipt.replace((version.incarnation, unix_time_us));
            if let Some((incarnation, previous_time_us)) = previous
                && incarnation != version.incarnation
            {
                log.pause_us = Some(unix_time_us.saturating_sub(previous_time_us));
            }
            log.receipt_count += 1;
            log.receipt_count
        });
        let memo_length = memo.map_or(0, |memo| memo.len() as u64);
        Receipt { position, version, memo_length }
    }

    pub fn record_outcome<T>(self, topic: Topic, subscription: Subscription, outcome: &Outcome<T>) {
        let has_proof =
            |rejection: &Rejection| rejection.get_proof_for(subscription.contract).is_some();
        let outcome = match outcome.as_ref().map_err(Rejection::get_reason) {
            Ok(_) => OutcomeKind::Fulfilled,
            Err(Reason::Upgraded(marker)) => {
                OutcomeKind::Upgraded { incarnation: marker.incarnation }
            }
            Err(Reason::Terminated(_)) => OutcomeKind::Terminated,
            // `retry_on_upgrade` reports the callee's termination as a cause.
            Err(_) if outcome.as_ref().is_err_and(has_proof) => OutcomeKind::Terminated,
            Err(_) => OutcomeKind::Rejected,
        };
        self.append_observation(Observation::Settled { topic, index: subscription.index, outcome });
    }

    pub fn record_commit(self, leg: Leg) {
        if leg.audit_id.is_some() {
            self.append_observation(Observation::Committed { leg });
        }
    }

    pub fn record_release(self, contract_id: MemberId, leg: Leg) {
        self.append_observation(Observation::Released { contract_id, leg });
    }

    pub fn record_member_name(self, member: MemberId, root: AnyRef) {
        self.append_observation(Observation::MemberNamed { member, name: root.to_string() });
    }

    fn append_observation(self, observation: Observation) {
        self.update_own_log(|log| log.observations.push_back(observation));
    }

    fn update_own_log<R>(self, update: impl FnOnce(&mut AuditLog) -> R) -> R {
        self.update(update).expect("a component records only in its own audit log")
    }
}

fn get_code_version() -> CodeVersion {
    CodeVersion { incarnation: get_incarnation(), module: if cfg!(feature = "v2") { 2 } else { 1 } }
}

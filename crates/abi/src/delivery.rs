//! The input and output of one transaction.

use serde::{Deserialize, Serialize};

use crate::{Failure, Incarnation, LocalName, Outcome, Record, SchemaOwner, Value};

/// The input of `vatwork_deliver`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub incarnation: Incarnation,
    /// The leader's wall clock. No guarantee depends on it.
    pub unix_time_us: u64,
    /// The component's root object, of kind [`Manifest::root_kind`](crate::Manifest::root_kind).
    pub root: LocalName,
    pub event: Event,
}

/// What a delivery asks the component to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// The first delivery of an incarnation. Incarnation 1 must write the root object's record.
    Start { arguments: Value },
    /// A call or one-way message to `object`, whose stored state is `record`.
    Message { object: LocalName, kind: String, record: Record, method: String, arguments: Value },
    /// A continuation. `outcomes` has one element for each watched promise and none for a timer.
    Notification { handler: String, context: Record, outcomes: Vec<Outcome> },
    /// Background migration: the guest returns `record` in its schema's current version.
    Migration { owner: SchemaOwner, record: Record },
}

/// The output of `vatwork_deliver`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Completion {
    /// Commits. The value fulfils the call, unless the guest took the call's resolver.
    Return(Value),
    /// Rolls back. A call is rejected with `Failed`, a `start` fails, and any other event becomes
    /// a dead letter. The failure cannot mention objects or promises that this delivery created.
    Abort(Failure),
    /// Like `Abort`, but a call is rejected with `InvalidArguments`.
    InvalidArguments { message: String },
}

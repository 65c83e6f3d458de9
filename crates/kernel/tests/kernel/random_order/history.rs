//! What the components of a random program did. The kernel never reads it.

use std::time::Duration;

/// The index of a component.
pub type Actor = usize;
/// Identifies a message, a promise, a watcher or a timer across all components.
pub type Id = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Component(Actor),
    Promise(Id),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResultKind {
    Value {
        has_proof: bool,
    },
    /// The root of this component, so that messages to the promise go there.
    Reference(Actor),
    Error,
}

#[derive(Clone, Debug)]
pub enum Action {
    /// `result` is the promise of a call, or of a tail call.
    Send {
        message: Id,
        target: Target,
        #[expect(dead_code, reason = "traces print it")]
        result: Option<Id>,
    },
    Resolve {
        promise: Id,
        result: ResultKind,
    },
    Follow {
        promise: Id,
        upstream: Id,
    },
    /// The kernel gives `promise` the outcome of `attempt`.
    Retry {
        promise: Id,
        attempt: Id,
    },
    Monitor {
        promise: Id,
        component: Actor,
    },
    Watch {
        watcher: Id,
        promises: Vec<Id>,
    },
    SetTimer {
        timer: Id,
        delay: Duration,
        is_ordered: bool,
    },
    Exit,
}

#[derive(Clone, Debug)]
pub struct Delivery {
    pub actor: Actor,
    /// The message, watcher or timer. `None` for a client's call.
    pub event: Option<Id>,
    /// Orders the deliveries of all shards.
    pub sequence: u32,
    pub time: Duration,
    /// The components that the event proves terminated, among those that `actor` references.
    pub proofs: Vec<Actor>,
    /// Whether the event contains a proof of any component.
    pub has_proof: bool,
    /// For each watched promise, whether it was fulfilled.
    pub fulfillments: Vec<bool>,
    pub actions: Vec<Action>,
    /// The promises in the state of `actor` afterwards.
    pub stored_promises: Vec<Id>,
}

pub struct History {
    pub now: Duration,
    /// The deliveries of each component. One that is rolled back or lost in a failover is replaced by the
    /// next with its index, which the component counts in its own state.
    pub deliveries: Vec<Vec<Delivery>>,
}

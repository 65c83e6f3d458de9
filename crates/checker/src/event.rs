//! The observations that a history consists of.
//!
//! The order of events carries no meaning, so the histories of several observers merge by
//! concatenation. A history is complete: it ends after every message has been delivered.

use serde::{Deserialize, Serialize};

/// A component or a client session. The workload chooses the numbers.
pub type Actor = u32;

/// One numbered message. Each `(sender, target)` pair is a stream, numbered from 1 in send order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageId {
    pub sender: Actor,
    pub target: Actor,
    pub sequence: u32,
}

/// The code that ran a delivery, as the component itself reported it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    /// 1 at the spawn, and one more for each committed upgrade.
    pub incarnation: u32,
    /// A constant compiled into the module, such as 1 for v1 and 2 for v2.
    pub module: u32,
}

/// A local name without its kind: a holder is never issued one `(epoch, counter)` twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Name {
    pub epoch: u64,
    pub counter: u64,
}

/// How a promise settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Fulfilled,
    /// The upgrade marker, with the incarnation that ended.
    Upgraded {
        incarnation: u32,
    },
    Terminated,
    /// Any other rejection.
    Rejected,
}

/// One observation by a client or a component.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// The kernel acknowledged the stream's messages `1..=count`. A further `unacknowledged_count`
    /// were submitted and may or may not have been saved. At most one for each stream.
    StreamSent { sender: Actor, target: Actor, count: u32, unacknowledged_count: u32 },
    /// The target processed `message` as its `position`th numbered delivery, counting from 1 over
    /// all senders. Repeating an identical observation has no effect.
    Delivered { message: MessageId, position: u32, version: Version },
    /// `message` has no `Delivered` event, because it was rejected or its reply was not awaited.
    /// With `may_be_delivered`, the target may have processed it.
    Unconfirmed { message: MessageId, may_be_delivered: bool },
    /// The target's final count of the deliveries that `Delivered` events number.
    DeliveryCount { target: Actor, count: u32 },
    /// The target's final summary of a stream whose messages carry their sequence numbers. The
    /// stream needs no `Delivered` events, but if it has any, they must be complete.
    StreamReceived { sender: Actor, target: Actor, count: u32, out_of_order_count: u32 },

    /// `name` designated the object or promise `identity` in the table of `holder`. The workload
    /// gives each object and promise its own `identity`.
    NameBound { holder: Actor, name: Name, identity: u64 },
    /// `holder` used `name`, which it was never given.
    ForgedNameUsed { holder: Actor, name: Name, was_refused: bool },

    /// `decider` took the resolver of `promise` in `incarnation`, and kept it. The workload gives
    /// each promise its own number. If the resolver is not durable and the incarnation ends, the
    /// promise must settle.
    PromiseHeld { promise: u64, decider: Actor, incarnation: u32, is_durable: bool },
    /// The decider fulfilled `promise` with a live resolver, so a watcher must see it fulfilled.
    /// Without this event, none may.
    PromiseFulfilled { promise: u64 },
    /// The same for [`Outcome::Rejected`]: the decider rejected `promise`, dropped its resolver or
    /// failed the call.
    PromiseRejected { promise: u64 },
    /// A handler of `watcher` ran for `promise`. One event for each run.
    PromiseSettled { promise: u64, watcher: Actor, outcome: Outcome },
    /// A call to an object that `owner` created in `created_in` was rejected with `Abandoned`.
    ObjectAbandoned { owner: Actor, created_in: u32, is_durable: bool, incarnation: u32 },

    /// The requester learned that a spawn (incarnation 1) or an upgrade committed.
    Started { component: Actor, version: Version },
    /// The requester learned that an upgrade failed.
    UpgradeRefused { component: Actor },
    /// A reply that has no `Delivered` event came from `version`. With `is_final`, it was requested
    /// after every upgrade had been answered.
    VersionObserved { component: Actor, version: Version, is_final: bool },
    /// Durable state `key`, which the workload never changes, had `value` in `incarnation`.
    StateObserved { component: Actor, key: u64, incarnation: u32, value: u64 },

    /// Recorded before a termination or an exit is requested.
    TerminationRequested { component: Actor, time_us: u64 },
    /// By `time_us`, `observer` held a termination proof or a `Terminated` rejection.
    TerminationObserved { observer: Actor, component: Actor, time_us: u64 },
    /// `observer` monitored `component` until the end of the run and received no proof.
    MonitorPending { observer: Actor, component: Actor },
    /// A node was killed, paused, partitioned or lost its disk.
    FaultInjected { time_us: u64 },

    /// Funds that entered the system. Amounts for one account and asset add up.
    Deposited { account: Actor, asset: u32, amount: u64 },
    /// The final balance, locked funds included.
    ClosingBalance { account: Actor, asset: u32, amount: u64 },
    /// The final state of one of the two legs of `trade`. A committed leg moved `amount`.
    TradeLeg { trade: u64, payer: Actor, payee: Actor, asset: u32, amount: u64, is_committed: bool },

    /// The `position`th addition to a counter that started at 0 returned `total`. One event each.
    CounterAdded { counter: Actor, position: u32, amount: u64, total: u64 },
    /// The final state of a counter, after `count` additions.
    CounterRead { counter: Actor, count: u32, total: u64 },
    /// `count` replies had the expected content.
    AnswersVerified { count: u64 },
    /// A reply had the wrong content, or the call failed in a way that the workload rules out.
    WrongAnswer { description: String },

    /// The answers to one client imply that `account` has finished `count` legs, whose hashes add up
    /// to `hash_sum`. The workload hashes a leg's trade, amounts and outcome. These events add up.
    LegsAnswered { account: Actor, count: u64, hash_sum: u64 },
    /// The account's own final summary of its legs. One event for each account.
    LegsFinished { account: Actor, count: u64, hash_sum: u64 },
    /// The answers to one client imply this change of a balance. It replaces `TradeLeg` events.
    NetTransfer { account: Actor, asset: u32, amount: i64 },
    /// The final summary of the monitors of `observer`. `early_count` proofs preceded the last message
    /// of their component, and `invalid_count` outcomes were not the first proof of that component.
    ProofsReceived { observer: Actor, count: u64, early_count: u64, invalid_count: u64 },
    /// `holder` was issued `count` new names, of which `out_of_order_count` did not exceed an earlier one.
    NamesIssued { holder: Actor, count: u64, out_of_order_count: u64 },
}

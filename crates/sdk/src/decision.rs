//! One commit point for several components.
//!
//! A decision is one promise. Its resolver is durable, so no upgrade rejects it. The context of a timer holds the
//! resolver until it is used, so it is never dropped, and a timer cannot be sent, so it never leaves its component.
//! Only that component's termination, or the loss of its shard, can therefore reject the promise.

use std::time::Duration;

use vatwork_abi::{self as abi, Record, layout::TypeIndex};

use crate::{
    Data, Handler, HandlerInput, Outcome, Promise, Reason, Rejection, Resolver, ResolverStatus,
    Result, Timer, create_promise,
    layout::LayoutCollector,
    prelude::data,
    record::Stored,
    runtime::component::{HandlerEntry, RecordType},
    set_unordered_timer,
};

pub(crate) static DEADLINE_HANDLER: HandlerEntry = HandlerEntry {
    name: abi::DECISION_HANDLER,
    context: RecordType::of::<AbortResolver>(),
    describe_outcomes: <()>::describe_outcomes,
    has_receiver: false,
    must_complete: true,
    invoke: handle_deadline,
};

/// The value of a decision's promise.
#[data]
enum DecidedValue<T> {
    Committed(T),
    Aborted,
}

/// `Aborted` has the same encoding for every `T`.
type AbortResolver = Resolver<DecidedValue<()>>;

fn handle_deadline(context: &Record, _: Vec<abi::Outcome>) -> Result<()> {
    Stored::<AbortResolver>::from_record(context).value.resolve(DecidedValue::Aborted);
    Ok(())
}

/// The right to commit or abort a transaction of several components. It can be stored but not sent.
///
/// It is aborted if its deadline passes or its component terminates first, and never by an upgrade.
#[data]
#[must_use = "a decision that is not stored can only be aborted"]
pub struct Decision<T> {
    pending: PendingDecision<T>,
    resolver: Resolver<DecidedValue<T>>,
    deadline: Timer,
}

/// What the participants of a [`Decision`] watch. It can be stored and sent.
#[data]
pub struct PendingDecision<T>(Promise<DecidedValue<T>>);

/// The last parameter of a handler that watches a [`PendingDecision`]. Every participant gets the same one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict<T> {
    Committed(T),
    Aborted,
    /// An operator has replaced the decider's lost shard, or the value is not a `T`. Another participant may have
    /// committed, so release nothing.
    Unknown(Rejection),
}

/// The deadline of a [`Decision`] had passed, or another copy of it had been used.
#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AlreadyDecided;

impl<T: Data> Decision<T> {
    /// The decision is aborted after `timeout`, even while the participants' shards are unavailable.
    pub fn new(timeout: Option<Duration>) -> Self {
        let (promise, resolver) = create_promise();
        let resolver = resolver.into_durable();
        let context = AbortResolver::from_name(resolver.get_name());
        let handler = Handler::new(DEADLINE_HANDLER.name, None, &context);
        let deadline = set_unordered_timer(timeout.unwrap_or(Duration::MAX), handler);
        Self { pending: PendingDecision(promise), resolver, deadline }
    }

    pub fn get_pending(&self) -> PendingDecision<T> {
        self.pending
    }

    /// Gives every participant `Committed(value)`, unless it returns an error.
    pub fn commit(self, value: T) -> Result<(), AlreadyDecided> {
        match self.apply_value(DecidedValue::Committed(value)) {
            ResolverStatus::Applied => Ok(()),
            ResolverStatus::Stale => Err(AlreadyDecided),
        }
    }

    /// Gives every participant `Aborted`. Does nothing if it is already decided.
    pub fn abort(self) {
        self.apply_value(DecidedValue::Aborted);
    }

    fn apply_value(self, value: DecidedValue<T>) -> ResolverStatus {
        // This must come first: if the deadline has passed, it aborts the decision and makes the resolver stale.
        self.deadline.cancel();
        self.resolver.resolve(value)
    }
}

impl<T: Data> PendingDecision<T> {
    /// Runs `handler` once, in whichever version of this component is current when the decision is made.
    pub fn watch(self, handler: Handler<Verdict<T>>) {
        handler.watch_promises(vec![self.0.get_local_name()]);
    }
}

impl<T> Clone for PendingDecision<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for PendingDecision<T> {}

impl<T: Data> HandlerInput for Verdict<T> {
    fn from_outcomes(outcomes: Vec<abi::Outcome>) -> Self {
        let is_termination = |reason: &Reason| matches!(reason, Reason::Terminated(_));
        match Outcome::<DecidedValue<T>>::from_outcomes(outcomes) {
            Ok(DecidedValue::Committed(value)) => Self::Committed(value),
            Ok(DecidedValue::Aborted) => Self::Aborted,
            Err(rejection) if rejection.get_chain().iter().any(is_termination) => Self::Aborted,
            Err(rejection) => Self::Unknown(rejection),
        }
    }

    fn describe_outcomes(collector: &mut LayoutCollector) -> TypeIndex {
        Outcome::<DecidedValue<T>>::describe_outcomes(collector)
    }
}

#[cfg(test)]
mod tests {
    use vatwork_abi::codec::encode_value;

    use super::*;

    #[test]
    fn aborted_value_is_the_one_that_the_kernel_writes() {
        assert_eq!(
            encode_value(&DecidedValue::<u64>::Aborted).unwrap(),
            encode_value(abi::ABORTED_DECISION).unwrap()
        );
    }
}

//! Durable continuations: watchers, joins and timers.

use std::{marker::PhantomData, time::Duration};

use serde::{Deserialize, Serialize};
use vatwork_abi::{
    self as abi, LocalName, NameKind, Record, Syscall,
    codec::{Slot, decode_value},
    layout::TypeIndex,
    limits::MAX_TEXT_BYTES,
};

use crate::{
    AnyRef, Data, Outcome, Promise, Reason, Reference, Rejection,
    data::implement_named_data,
    environment::{Environment, get_environment},
    layout::{Layout, LayoutCollector, Shape},
    name::Name,
    object::find_borrowed_object,
    record::encode_record,
    runtime::{
        dispatch::decode_untrusted_value,
        host::{invoke_syscall, request_flag, request_name},
    },
};

/// A handler's name and context, ready to be attached to a source of `Input`.
#[must_use = "pass the handler to watch() or set_timer()"]
pub struct Handler<Input> {
    name: &'static str,
    context: Record,
    input_type: PhantomData<fn(Input)>,
}

impl<Input> Handler<Input> {
    #[doc(hidden)]
    pub fn new(name: &'static str, object: Option<AnyRef>, context: &impl Data) -> Self {
        // The root is implicit, which saves a reference count update for each watcher.
        let object = object.map(AnyRef::get_local_name);
        Self::with_retained(
            name,
            object.filter(|&object| object != get_environment().root),
            context,
        )
    }

    /// Such a handler must not keep its object alive. If that is another one of the root's kind, the
    /// context names the root instead, so that a version that adds a receiver does not run on the root.
    #[doc(hidden)]
    pub fn without_receiver(
        name: &'static str,
        kind: &str,
        object: Option<AnyRef>,
        context: &impl Data,
    ) -> Self {
        let object = object.map(AnyRef::get_local_name).or_else(|| find_borrowed_object(kind));
        let marker = object.and_then(|object| {
            let Environment { root, root_kind, .. } = get_environment();
            (kind == root_kind && object != root).then_some(root)
        });
        Self::with_retained(name, marker, context)
    }

    fn with_retained(name: &'static str, object: Option<LocalName>, context: &impl Data) -> Self {
        let context = encode_record(object.map(Slot).as_slice(), context);
        Self { name, context, input_type: PhantomData }
    }

    pub(crate) fn watch_promises(self, promises: Vec<LocalName>) {
        invoke_syscall(Syscall::Watch {
            promises,
            handler: self.name.into(),
            context: self.context,
        });
    }
}

/// A durable timer. It can be stored but not sent, and dropping it does not cancel it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timer(Name<{ NameKind::Timer as u8 }>);

implement_named_data!(Timer);

impl Timer {
    /// Returns whether the timer was still pending.
    pub fn cancel(self) -> bool {
        request_flag(Syscall::CancelTimer { timer: self.0.0 })
    }
}

/// Runs a `#[timer]` handler once, after `delay`, despite crashes and upgrades. Use it for a deadline.
///
/// The handler runs after every message and result that had been sent to this component when `delay`
/// ended, so it waits while a shard that may hold one is unavailable. A zero `delay` is unordered.
pub fn set_timer(delay: Duration, handler: Handler<()>) -> Timer {
    let Handler { name, context, .. } = handler;
    let delay_us = to_saturated_micros(delay);
    Timer(Name(request_name(Syscall::SetTimer { delay_us, handler: name.into(), context })))
}

/// Like [`set_timer`], but the handler waits for no other shard and for no join, so it can overtake a
/// message or a result. Use it for periodic work and watchdogs, and never to release funds.
pub fn set_unordered_timer(delay: Duration, handler: Handler<()>) -> Timer {
    let Handler { name, context, .. } = handler;
    let (delay_us, handler) = (to_saturated_micros(delay), name.into());
    Timer(Name(request_name(Syscall::SetUnorderedTimer { delay_us, handler, context })))
}

fn to_saturated_micros(delay: Duration) -> u64 {
    delay.as_micros().try_into().unwrap_or(u64::MAX)
}

/// The last parameter of a `#[handler]`.
#[diagnostic::on_unimplemented(
    message = "a handler's last parameter cannot be `{Self}`",
    note = "use Outcome<T>, a tuple of outcomes or Vec<Outcome<T>>; a #[timer] takes no outcome"
)]
pub trait HandlerInput: Sized {
    #[doc(hidden)]
    fn from_outcomes(outcomes: Vec<abi::Outcome>) -> Self;

    /// Describes the values of the outcomes, as a tuple or a sequence.
    #[doc(hidden)]
    fn describe_outcomes(collector: &mut LayoutCollector) -> TypeIndex;
}

/// A value of the wrong type is another component's fault, so it must not trap this one.
fn decode_outcome<T: Data>(outcome: abi::Outcome) -> Outcome<T> {
    decode_value(&outcome?).map_err(|error| {
        // The error can quote the value, and the handler may store or log it.
        let mut message = error.to_string();
        message.truncate(message.floor_char_boundary(MAX_TEXT_BYTES));
        Rejection::new(Reason::InvalidResult { message }, Vec::new())
    })
}

fn convert_to_array<const COUNT: usize>(outcomes: Vec<abi::Outcome>) -> [abi::Outcome; COUNT] {
    outcomes.try_into().unwrap_or_else(|outcomes: Vec<_>| {
        panic!("the handler expects outcome_count={COUNT}, but received {}", outcomes.len())
    })
}

impl HandlerInput for () {
    fn from_outcomes(outcomes: Vec<abi::Outcome>) {
        let [] = convert_to_array(outcomes);
    }

    fn describe_outcomes(collector: &mut LayoutCollector) -> TypeIndex {
        collector.describe_shape(&Shape::Tuple(&[]))
    }
}

impl<T: Data> HandlerInput for Outcome<T> {
    fn from_outcomes(outcomes: Vec<abi::Outcome>) -> Self {
        let [outcome] = convert_to_array(outcomes);
        // A join traps instead, because valid values can exceed a limit together.
        decode_untrusted_value(|| decode_outcome(outcome))
    }

    fn describe_outcomes(collector: &mut LayoutCollector) -> TypeIndex {
        <(T,)>::describe_layout(collector)
    }
}

impl<T: Data> HandlerInput for Vec<Outcome<T>> {
    fn from_outcomes(outcomes: Vec<abi::Outcome>) -> Self {
        outcomes.into_iter().map(decode_outcome).collect()
    }

    fn describe_outcomes(collector: &mut LayoutCollector) -> TypeIndex {
        Vec::<T>::describe_layout(collector)
    }
}

/// A tuple or a `Vec` of promises.
pub trait Joinable {
    type Outcomes: HandlerInput;

    #[doc(hidden)]
    fn into_names(self) -> Vec<LocalName>;
}

impl<T: Data> Joinable for Vec<Promise<T>> {
    type Outcomes = Vec<Outcome<T>>;

    fn into_names(self) -> Vec<LocalName> {
        self.into_iter().map(Promise::get_local_name).collect()
    }
}

macro_rules! implement_tuple_join {
    ($($element:ident: $value_type:ident),+) => {
        impl<$($value_type: Data),+> HandlerInput for ($(Outcome<$value_type>),+) {
            fn from_outcomes(outcomes: Vec<abi::Outcome>) -> Self {
                let [$($element),+] = convert_to_array(outcomes);
                ($(decode_outcome($element)),+)
            }

            fn describe_outcomes(collector: &mut LayoutCollector) -> TypeIndex {
                <($($value_type),+)>::describe_layout(collector)
            }
        }

        impl<$($value_type: Data),+> Joinable for ($(Promise<$value_type>),+) {
            type Outcomes = ($(Outcome<$value_type>),+);

            fn into_names(self) -> Vec<LocalName> {
                let ($($element),+) = self;
                vec![$($element.get_local_name()),+]
            }
        }
    };
}

implement_tuple_join!(first: A, second: B);
implement_tuple_join!(first: A, second: B, third: C);
implement_tuple_join!(first: A, second: B, third: C, fourth: D);

/// Promises that are watched together.
#[must_use = "call watch() on the join"]
pub struct Join<Promises>(Promises);

/// Groups a tuple or a `Vec` of promises, so that one handler receives all their outcomes.
pub fn join<Promises: Joinable>(promises: Promises) -> Join<Promises> {
    Join(promises)
}

impl<Promises: Joinable> Join<Promises> {
    /// Runs `handler` once, when every promise has settled.
    pub fn watch(self, handler: Handler<Promises::Outcomes>) {
        handler.watch_promises(self.0.into_names());
    }
}

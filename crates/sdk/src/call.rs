//! Outgoing messages.

use std::marker::PhantomData;

use serde::{Deserialize, Serialize};
use vatwork_abi::{
    LocalName, ReplyMode, Syscall, Value,
    codec::{Slot, nested_value},
};

use crate::{
    AnyRef, Data, Error, Handler, MethodResult, Outcome, Promise, Reference, Reply, Resolver,
    ResolverStatus,
    data::implement_named_data,
    record::encode,
    reply::CoveredBy,
    retry::call_with_retry,
    runtime::host::{invoke_syscall, request_name},
};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Message {
    /// An object or a promise.
    target: Slot,
    method: String,
    #[serde(with = "nested_value")]
    pub arguments: Value,
}

implement_named_data!(Message);

impl Message {
    pub fn into_syscall(self, reply: ReplyMode) -> Syscall {
        let Self { target: Slot(target), method, arguments } = self;
        Syscall::Send { target, method, arguments, reply }
    }
}

/// A message that has not been sent yet, to a method with the result `T` and the declared error
/// `E`. However it is sent, it leaves only if the delivery commits.
#[must_use = "the message is not sent until send(), call(), watch() or tail_call()"]
pub struct Call<T, const IS_IDEMPOTENT: bool = false, E = Error> {
    message: Message,
    result_type: PhantomData<fn() -> (T, E)>,
}

/// A [`Call`] of a method that is declared `#[idempotent]`.
pub type IdempotentCall<T, E = Error> = Call<T, true, E>;

impl<T: Data, const IS_IDEMPOTENT: bool, E> Call<T, IS_IDEMPOTENT, E> {
    #[doc(hidden)]
    pub fn new(target: AnyRef, method: &str, arguments: &impl Serialize) -> Self {
        let target = Slot(target.get_local_name());
        let message = Message { target, method: method.into(), arguments: encode(arguments) };
        Self { message, result_type: PhantomData }
    }

    /// The target, method and arguments, for host code that sends the message through a session.
    pub fn into_parts(self) -> (LocalName, String, Value) {
        let Message { target: Slot(target), method, arguments } = self.message;
        (target, method, arguments)
    }

    /// Makes the error untyped, so that any method can pass it on. No upgrade check covers it then.
    pub fn erase_error(self) -> Call<T, IS_IDEMPOTENT> {
        Call { message: self.message, result_type: PhantomData }
    }

    /// Sends a one-way message. If it fails, it becomes a dead letter.
    pub fn send(self) {
        invoke_syscall(self.message.into_syscall(ReplyMode::OneWay));
    }

    /// Sends the message and returns a promise of its result.
    pub fn call(self) -> Promise<T> {
        Promise::from_name(request_name(self.message.into_syscall(ReplyMode::Promise)))
    }

    /// Short for `call().watch(handler)`.
    pub fn watch(self, handler: Handler<Outcome<T>>) {
        self.call().watch(handler);
    }

    /// Makes the callee decide the running method's result. Upgrading this component afterwards
    /// does not reject it. If the delivery has any other effect, a rejection has an unknown outcome.
    pub fn tail_call(self) -> Reply<T, E> {
        let (reply, resolver) = Reply::defer();
        self.forward(resolver);
        reply
    }

    /// What `tail_call` stands for in a method with the return type `R`, which is `Result<Reply<T>, _>`.
    #[doc(hidden)]
    pub fn tail_call_from<R: MethodResult>(self) -> Reply<T>
    where
        E: CoveredBy<R::DeclaredError>,
    {
        self.erase_error().tail_call()
    }

    /// Makes the callee decide `resolver`'s promise. If it is stale, the message is sent one-way.
    pub fn forward(self, resolver: Resolver<T, E>) -> ResolverStatus {
        let reply = ReplyMode::Forward { resolver: resolver.get_name() };
        ResolverStatus::from_syscall(self.message.into_syscall(reply))
    }
}

impl<T: Data, E> IdempotentCall<T, E> {
    /// Like [`call`](Self::call), but repeats the call after an `Upgraded` rejection, at most once
    /// for each component and incarnation. The promise survives this component's upgrades too.
    /// Panics if an argument holds a resolver, which can be sent only once.
    #[track_caller]
    pub fn retry_on_upgrade(self) -> Promise<T> {
        call_with_retry(self.message).cast()
    }
}

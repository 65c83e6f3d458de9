//! Promises and the right to settle them.

use std::{fmt, marker::PhantomData};

use serde::{Deserialize, Serialize};
use vatwork_abi::{
    LocalName, NameKind, Resolution, Syscall, SyscallResult,
    layout::{Type, TypeIndex},
};

use crate::{
    AnyRef, Data, Error, Handler, Outcome, PlainData, Reference, SchemaCollector,
    layout::{Layout, LayoutCollector},
    name::Name,
    record::encode,
    runtime::host::{invoke_syscall, report_abi_mismatch},
};

/// An eventual `T`. It can be stored, sent and watched any number of times.
#[derive(Serialize, Deserialize)]
#[serde(transparent, bound = "")]
#[must_use = "a rejection of an unwatched promise is lost; use send() for a one-way message"]
pub struct Promise<T> {
    name: Name<{ NameKind::Promise as u8 }>,
    value_type: PhantomData<fn() -> T>,
}

impl<T: Data> Promise<T> {
    pub(crate) fn from_name(name: LocalName) -> Self {
        Self { name: Name(name), value_type: PhantomData }
    }

    /// This component's name for the promise.
    pub fn get_local_name(self) -> LocalName {
        self.name.0
    }

    /// Runs `handler` once, in whichever version of this component is current when the promise
    /// settles.
    pub fn watch(self, handler: Handler<Outcome<T>>) {
        handler.watch_promises(vec![self.name.0]);
    }

    /// Changes the static type. A value that does not decode is reported as `InvalidResult`.
    pub fn cast<U: Data>(self) -> Promise<U> {
        Promise::from_name(self.name.0)
    }
}

impl<T: Reference> Promise<T> {
    /// A client whose messages wait for this promise and then go to the object that it yields. It
    /// can only be a target: store or send the promise itself.
    pub fn pipeline(self) -> T {
        AnyRef::from_name(self.name.0).into()
    }
}

impl<T> Clone for Promise<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Promise<T> {}

impl<T> PartialEq for Promise<T> {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl<T> Eq for Promise<T> {}

impl<T> fmt::Debug for Promise<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.name.0, formatter)
    }
}

impl<T: Data> Layout for Promise<T> {
    fn describe_layout(collector: &mut LayoutCollector) -> TypeIndex {
        collector.add_wrapper(|value| Type::Promise(Some(value)), T::describe_layout)
    }
}

impl<T: Data> Data for Promise<T> {
    fn describe_type(_: &mut SchemaCollector) -> String {
        "Promise".into()
    }
}

/// The move-only right to settle one promise. If it is neither used, stored nor sent, the promise
/// is rejected with `ResolverDropped`; if its holder is upgraded, with `Upgraded`.
#[derive(Serialize, Deserialize)]
#[serde(transparent, bound = "")]
#[must_use = "dropping a resolver rejects its promise"]
pub struct Resolver<T, E = Error> {
    name: Name<{ NameKind::Resolver as u8 }>,
    value_type: PhantomData<fn(T, E)>,
}

/// Whether a resolver still decided its promise when it was used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResolverStatus {
    Applied,
    /// Its incarnation had ended, or it had been used or sent. The promise is unaffected.
    Stale,
}

impl ResolverStatus {
    pub(crate) fn from_syscall(syscall: Syscall) -> Self {
        match invoke_syscall(syscall) {
            SyscallResult::Stale => Self::Stale,
            _ => Self::Applied,
        }
    }
}

impl<T: Data, E> Resolver<T, E> {
    pub(crate) fn from_name(name: LocalName) -> Self {
        Self { name: Name(name), value_type: PhantomData }
    }

    pub(crate) fn get_name(&self) -> LocalName {
        self.name.0
    }

    pub fn resolve(self, value: T) -> ResolverStatus {
        self.apply_resolution(Resolution::Fulfill(encode(&value)))
    }

    /// Rejects the promise with `Failed`. Unlike returning `Err`, this rolls nothing back, but
    /// the caller concludes that nothing is left of its call: undo this component's effects first.
    pub fn reject(self, error: impl Into<E>) -> ResolverStatus
    where
        E: Into<Error>,
    {
        self.apply_resolution(Resolution::Reject(*error.into().into().0))
    }

    pub fn settle(self, result: Result<T, impl Into<E>>) -> ResolverStatus
    where
        E: Into<Error>,
    {
        match result {
            Ok(value) => self.resolve(value),
            Err(error) => self.reject(error),
        }
    }

    /// Lets later versions of this component settle the promise, so an upgrade does not reject it.
    pub fn into_durable(self) -> Self {
        invoke_syscall(Syscall::MakeResolverDurable { resolver: self.name.0 });
        self
    }

    /// Makes the error untyped, so that the promise can get any. No upgrade check covers it then.
    pub fn erase_error(self) -> Resolver<T> {
        Resolver::from_name(self.name.0)
    }

    fn apply_resolution(self, resolution: Resolution) -> ResolverStatus {
        ResolverStatus::from_syscall(Syscall::Resolve { resolver: self.name.0, resolution })
    }
}

impl<T: Data> Resolver<T> {
    /// Makes the promise settle as `promise` does. This component stops being its decider. A promise's
    /// errors are untyped, so a resolver with a declared error needs [`Self::erase_error`] first.
    pub fn follow(self, promise: Promise<T>) -> ResolverStatus {
        self.apply_resolution(Resolution::Follow { promise: promise.name.0 })
    }
}

impl<T, E> fmt::Debug for Resolver<T, E> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.name.0, formatter)
    }
}

impl<T: Data, E: 'static> Layout for Resolver<T, E> {
    fn describe_layout(collector: &mut LayoutCollector) -> TypeIndex {
        collector.add_wrapper(|value| Type::Resolver(Some(value)), T::describe_layout)
    }
}

impl<T: Data, E: 'static> Data for Resolver<T, E> {
    fn describe_type(_: &mut SchemaCollector) -> String {
        "Resolver".into()
    }
}

impl<T: Data, E: 'static> PlainData for Resolver<T, E> {}

/// Creates an unresolved promise that this component decides.
pub fn create_promise<T: Data>() -> (Promise<T>, Resolver<T>) {
    let SyscallResult::Promise { promise, resolver } = invoke_syscall(Syscall::CreatePromise)
    else {
        report_abi_mismatch()
    };
    (Promise::from_name(promise), Resolver::from_name(resolver))
}

//! References to objects, and proofs that their owners terminated.

use std::fmt;

use serde::{Deserialize, Serialize};
use vatwork_abi::{LocalName, NameKind, Syscall};

use crate::{
    Call, Data, Key, PlainData, Promise, SchemaCollector,
    data::{implement_named_data, implement_scalar_layout},
    name::{Name, ObjectName},
    runtime::host::{request_flag, request_name},
};

/// A reference to an object of any kind. Two references are equal if they designate one object.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AnyRef(ObjectName);

/// What every reference type offers. `#[object]` and `#[interface]` generate the typed ones.
pub trait Reference: Copy + Key + From<AnyRef> + Into<AnyRef> {
    /// Changes the static type. A method that the object lacks is rejected with `NoSuchMethod`.
    fn cast<R: Reference>(self) -> R {
        R::from(self.into())
    }

    /// A promise that is fulfilled when the object's owner terminates, and at no other time. It is
    /// rejected if the owner's shard loses its state.
    fn monitor(self) -> Promise<Termination> {
        Promise::from_name(request_name(Syscall::Monitor { object: self.get_local_name() }))
    }

    /// This component's name for the object. It means nothing to any other component.
    fn get_local_name(self) -> LocalName {
        self.into().0.0
    }
}

impl AnyRef {
    /// For host code that holds a session's name. The kernel refuses a name that it did not issue.
    pub fn from_name(name: LocalName) -> Self {
        Self(Name(name))
    }

    /// Builds a call without a typed client. `arguments` is a struct of the method's parameters.
    pub fn invoke<T: Data>(self, method: &str, arguments: &impl Serialize) -> Call<T> {
        Call::new(self, method, arguments)
    }
}

impl Reference for AnyRef {}

impl Data for AnyRef {
    fn describe_type(_: &mut SchemaCollector) -> String {
        "Reference".into()
    }
}

impl PlainData for AnyRef {}

implement_scalar_layout!(AnyRef, "Reference");

impl fmt::Display for AnyRef {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_local_name().fmt(formatter)
    }
}

impl fmt::Debug for AnyRef {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// An unforgeable proof that some component terminated. Anyone can pass one on, so it means nothing
/// until [`applies_to`](Self::applies_to) has tied it to a reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Termination(pub(crate) Name<{ NameKind::Proof as u8 }>);

implement_named_data!(Termination);

impl Termination {
    /// Whether the component that terminated is the owner of `reference`.
    #[must_use]
    pub fn applies_to(self, reference: impl Reference) -> bool {
        request_flag(Syscall::CheckProof { proof: self.0.0, object: reference.get_local_name() })
    }
}

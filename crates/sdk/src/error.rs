//! Application errors.

use std::fmt;

use vatwork_abi::{Completion, Failure};

use crate::{Data, Rejection, record::encode};

/// The result of a method or a handler. `Err` rolls the delivery back.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// An application error: text or any other [`Data`] value. A [`Rejection`] converts to an error
/// that has it as its cause.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error(pub(crate) Box<Failure>);

impl Error {
    pub(crate) fn new(error: &impl serde::Serialize, causes: Vec<vatwork_abi::Reason>) -> Self {
        Self(Box::new(Failure { error: encode(error), causes }))
    }
}

impl<E: Data> From<E> for Error {
    fn from(error: E) -> Self {
        error.into_error()
    }
}

impl From<&str> for Error {
    fn from(message: &str) -> Self {
        Self::new(&message, Vec::new())
    }
}

impl From<Error> for Completion {
    fn from(error: Error) -> Self {
        Self::Abort(*error.0)
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Rejection::from(vatwork_abi::Rejection::from((*self.0).clone())).fmt(formatter)
    }
}

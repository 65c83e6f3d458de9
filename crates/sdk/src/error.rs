//! Application errors.

use std::{
    fmt,
    num::{ParseFloatError, ParseIntError, TryFromIntError},
    str::Utf8Error,
    string::FromUtf8Error,
};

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

/// Lets `?` convert the standard library's conversion errors to their text. A blanket implementation
/// for `std::error::Error` would overlap the one for [`Data`].
macro_rules! implement_from_standard_error {
    ($($error_type:ty),*) => {$(
        impl From<$error_type> for Error {
            fn from(error: $error_type) -> Self {
                error.to_string().into()
            }
        }
    )*};
}

implement_from_standard_error!(
    TryFromIntError,
    ParseIntError,
    ParseFloatError,
    Utf8Error,
    FromUtf8Error
);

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conversion_error_becomes_its_text() {
        let error = u8::try_from(256_u32).unwrap_err();
        assert_eq!(Error::from(error), Error::from(error.to_string().as_str()));
    }
}

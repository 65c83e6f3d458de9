//! What a method can return.

use std::{any::TypeId, convert::Infallible, marker::PhantomData};

use vatwork_abi::{
    Syscall, Value,
    layout::{Type, TypeIndex},
};

use crate::{
    Data, Error, PlainData, Promise, Rejection, Resolver, Result, layout::LayoutCollector,
    record::encode, runtime::host::request_name,
};

/// A method's result of type `T`, which may be decided later or by another component. A tail call or a
/// resolver can give it only the declared error `E`.
#[must_use = "return the reply from the method"]
pub struct Reply<T, E = Error> {
    /// `None` once the call's resolver has been taken.
    value: Option<Value>,
    value_type: PhantomData<fn() -> (T, E)>,
}

impl<T: Data, E> Reply<T, E> {
    pub fn from_value(value: T) -> Self {
        Self { value: Some(encode(&value)), value_type: PhantomData }
    }

    /// Like [`defer_result`], for any declared error.
    pub fn defer() -> (Self, Resolver<T, E>) {
        let resolver = Resolver::from_name(request_name(Syscall::TakeResolver));
        (Self { value: None, value_type: PhantomData }, resolver)
    }
}

impl<T: Data> Reply<T> {
    /// Makes the running method's result settle as `promise` does.
    pub fn from_promise(promise: Promise<T>) -> Self {
        let (reply, resolver) = Self::defer();
        resolver.follow(promise);
        reply
    }
}

/// Takes the right to settle the running method's result.
pub fn defer_result<T: Data>() -> (Reply<T>, Resolver<T>) {
    Reply::defer()
}

/// A method's return type. Callers receive `Output`.
#[diagnostic::on_unimplemented(
    message = "a method cannot return `{Self}`",
    note = "return a #[data] type, a Promise, a Reply, or a Result of one of them",
    note = "use u32 or u64 for usize, and a Vec or a BTreeMap for a collection or a HashMap"
)]
pub trait MethodResult {
    type Output: Data;
    /// The error type of the method's calls. [`Error`] is untyped.
    type DeclaredError;
    /// The error type that upgrades compare.
    #[doc(hidden)]
    type Error;

    #[doc(hidden)]
    fn into_value(self) -> Result<Value>;
}

#[diagnostic::do_not_recommend]
impl<T: PlainData> MethodResult for T {
    type Output = T;
    type DeclaredError = Error;
    type Error = Infallible;

    fn into_value(self) -> Result<Value> {
        Ok(encode(&self))
    }
}

impl<T: Data, E> MethodResult for Reply<T, E> {
    type Output = T;
    type DeclaredError = E;
    type Error = E;

    fn into_value(self) -> Result<Value> {
        Ok(self.value.unwrap_or_else(Value::null))
    }
}

impl<T: Data> MethodResult for Promise<T> {
    type Output = T;
    type DeclaredError = Error;
    type Error = Error;

    fn into_value(self) -> Result<Value> {
        Reply::from_promise(self).into_value()
    }
}

/// A method that declares the error `E` can pass on a callee's error `Self`.
#[diagnostic::on_unimplemented(
    message = "the method declares the error `{E}`, but it passes on `{Self}`",
    note = "declare `{Self}`, convert the error in a handler, or pass it on unchecked with `erase_error()`"
)]
pub trait CoveredBy<E> {}

impl<E: Data> CoveredBy<E> for E {}

impl<E: Data> CoveredBy<Error> for E {}

impl<E> CoveredBy<E> for Error {}

impl<R: MethodResult<DeclaredError: CoveredBy<E>>, E: Into<Error>> MethodResult for Result<R, E> {
    type Output = R::Output;
    type DeclaredError = E;
    type Error = E;

    fn into_value(self) -> Result<Value> {
        self.map_err(Into::into)?.into_value()
    }
}

/// Describes a method's error type `E`, which need not be [`Data`]. Method resolution on
/// `&ErrorType<E>` prefers [`DescribeDataError`], and takes another reference for the other trait.
pub struct ErrorType<E>(pub PhantomData<E>);

pub trait DescribeDataError {
    fn describe_error(&self, collector: &mut LayoutCollector) -> Option<TypeIndex>;
}

impl<E: Data> DescribeDataError for ErrorType<E> {
    fn describe_error(&self, collector: &mut LayoutCollector) -> Option<TypeIndex> {
        // A rejection becomes the cause of an error, and not its value.
        Some(match TypeId::of::<E>() == TypeId::of::<Rejection>() {
            true => collector.add_scalar(Type::ANY_VALUE),
            false => E::describe_layout(collector),
        })
    }
}

pub trait DescribeOtherError {
    fn describe_error(&self, collector: &mut LayoutCollector) -> Option<TypeIndex>;
}

impl<E: 'static> DescribeOtherError for &ErrorType<E> {
    fn describe_error(&self, collector: &mut LayoutCollector) -> Option<TypeIndex> {
        let is_infallible = TypeId::of::<E>() == TypeId::of::<Infallible>();
        (!is_infallible).then(|| collector.add_scalar(Type::ANY_VALUE))
    }
}

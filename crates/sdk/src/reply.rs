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

/// A method's result of type `T`, which may be decided later or by another component.
#[must_use = "return the reply from the method"]
pub struct Reply<T> {
    /// `None` once the call's resolver has been taken.
    value: Option<Value>,
    value_type: PhantomData<fn() -> T>,
}

impl<T: Data> Reply<T> {
    pub fn from_value(value: T) -> Self {
        Self { value: Some(encode(&value)), value_type: PhantomData }
    }

    /// Makes the running method's result settle as `promise` does.
    pub fn from_promise(promise: Promise<T>) -> Self {
        let (reply, resolver) = defer_result();
        resolver.follow(promise);
        reply
    }
}

/// Takes the right to settle the running method's result.
pub fn defer_result<T: Data>() -> (Reply<T>, Resolver<T>) {
    let resolver = Resolver::from_name(request_name(Syscall::TakeResolver));
    (Reply { value: None, value_type: PhantomData }, resolver)
}

/// A method's return type. Callers receive `Output`.
#[diagnostic::on_unimplemented(
    message = "a method cannot return `{Self}`",
    note = "return a #[data] type, a Promise, a Reply, or a Result of one of them",
    note = "use u32 or u64 for usize, and a Vec or a BTreeMap for a collection or a HashMap"
)]
pub trait MethodResult {
    type Output: Data;
    #[doc(hidden)]
    type Error;

    #[doc(hidden)]
    fn into_value(self) -> Result<Value>;
}

#[diagnostic::do_not_recommend]
impl<T: PlainData> MethodResult for T {
    type Output = T;
    type Error = Infallible;

    fn into_value(self) -> Result<Value> {
        Ok(encode(&self))
    }
}

impl<T: Data> MethodResult for Reply<T> {
    type Output = T;
    type Error = Infallible;

    fn into_value(self) -> Result<Value> {
        Ok(self.value.unwrap_or_else(Value::null))
    }
}

impl<T: Data> MethodResult for Promise<T> {
    type Output = T;
    type Error = Infallible;

    fn into_value(self) -> Result<Value> {
        Reply::from_promise(self).into_value()
    }
}

impl<R: MethodResult, E: Into<Error>> MethodResult for Result<R, E> {
    type Output = R::Output;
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

//! Determines the error type that a method declares to the upgrade check.
//!
//! Each pair of traits here chooses by method resolution: a call on `&T` prefers the trait that `T`
//! implements, and takes another reference for the one that `&T` implements.

use std::{any::TypeId, convert::Infallible, marker::PhantomData};

use vatwork_abi::layout::{Type, TypeIndex};

use crate::{
    Data, Rejection,
    layout::{DescribeLayout, LayoutCollector},
};

#[derive(Clone, Copy)]
pub enum ErrorLayout {
    /// The method returns no error, or is not known.
    Absent,
    Untyped,
    Typed(TypeId, DescribeLayout),
}

impl ErrorLayout {
    /// Adds the errors that tail calls pass on. A method's own type takes precedence, and several
    /// types of callees count as untyped.
    pub fn add_callees(self, callees: &[Self]) -> Self {
        if matches!(self, Self::Typed(..)) {
            return self;
        }
        let mut typed = callees.iter().filter_map(|callee| match callee {
            Self::Typed(id, _) => Some((*id, *callee)),
            _ => None,
        });
        match typed.next() {
            Some((first_id, first)) if typed.all(|(id, _)| id == first_id) => first,
            _ if callees.iter().all(|callee| matches!(callee, Self::Absent)) => self,
            _ => Self::Untyped,
        }
    }

    pub fn describe(self, collector: &mut LayoutCollector) -> Option<TypeIndex> {
        match self {
            Self::Absent => None,
            Self::Untyped => Some(collector.add_scalar(Type::ANY_VALUE)),
            Self::Typed(_, describe) => Some(describe(collector)),
        }
    }
}

/// A method's error type `E`, which need not be [`Data`].
pub struct ErrorType<E>(pub PhantomData<E>);

pub trait DescribeDataError {
    fn get_error_layout(&self) -> ErrorLayout;
}

impl<E: Data> DescribeDataError for ErrorType<E> {
    fn get_error_layout(&self) -> ErrorLayout {
        // A rejection becomes the cause of an error, and not its value.
        match TypeId::of::<E>() == TypeId::of::<Rejection>() {
            true => ErrorLayout::Untyped,
            false => ErrorLayout::Typed(TypeId::of::<E>(), E::describe_layout),
        }
    }
}

pub trait DescribeOtherError {
    fn get_error_layout(&self) -> ErrorLayout;
}

impl<E: 'static> DescribeOtherError for &ErrorType<E> {
    fn get_error_layout(&self) -> ErrorLayout {
        match TypeId::of::<E>() == TypeId::of::<Infallible>() {
            true => ErrorLayout::Absent,
            false => ErrorLayout::Untyped,
        }
    }
}

/// A generated reference type.
pub trait Client {
    fn find_error_layout(method: &str) -> ErrorLayout;
}

impl<T: Client> Client for &T {
    fn find_error_layout(method: &str) -> ErrorLayout {
        T::find_error_layout(method)
    }
}

impl<T: Client> Client for &mut T {
    fn find_error_layout(method: &str) -> ErrorLayout {
        T::find_error_layout(method)
    }
}

/// The type `T` of a tail call's receiver, which need not be a [`Client`].
pub struct Callee<T: ?Sized>(pub PhantomData<T>);

impl<T: ?Sized> Callee<T> {
    /// Makes the compiler infer `T`.
    pub fn infer_from<'a>(&self, receiver: &'a T) -> &'a T {
        receiver
    }
}

pub trait DescribeClient {
    fn find_callee_error(&self, method: &str) -> ErrorLayout;
}

impl<T: Client> DescribeClient for Callee<T> {
    fn find_callee_error(&self, method: &str) -> ErrorLayout {
        T::find_error_layout(method)
    }
}

pub trait DescribeOtherCallee {
    fn find_callee_error(&self, _method: &str) -> ErrorLayout {
        ErrorLayout::Absent
    }
}

impl<T: ?Sized> DescribeOtherCallee for &Callee<T> {}

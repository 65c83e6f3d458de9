//! Events for consumers outside the cluster.

use std::marker::PhantomData;

use vatwork_abi::{Record, STREAM_NAME_RULE, Syscall, is_stream_name};

use crate::{Data, record::encode, runtime::host::invoke_syscall};

/// A named stream of events of type `T`, which must hold no reference.
pub struct Stream<T> {
    name: &'static str,
    event_type: PhantomData<fn(T)>,
}

impl<T: Data> Stream<T> {
    /// In a `const`, an invalid `name` is a compile error.
    pub const fn new(name: &'static str) -> Self {
        assert!(is_stream_name(name), "{}", STREAM_NAME_RULE);
        Self { name, event_type: PhantomData }
    }

    /// Appends `event`, which commits or rolls back with the delivery.
    pub fn append(&self, event: &T) {
        let event = Record { schema_version: T::VERSION, value: encode(event) };
        invoke_syscall(Syscall::AppendEvent { stream: self.name.into(), event });
    }
}

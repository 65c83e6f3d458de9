//! Separates failures of the machine from outcomes of a guest.
//!
//! Invariant: a trap or an invalid module is a function of the module and its input. If the
//! operating system refuses a resource, the process stops before any outcome exists, and another
//! replica repeats the work.

use std::io;

use wasmtime::{Error, Memory, MemoryType, OutOfMemory, Store};

use crate::{instance_pool::MAX_IDLE_INSTANCE_COUNT, machine_code::ENGINE};

/// A guest's own memory, and its card table.
const MEMORIES_PER_INSTANCE: usize = 2;

/// The process cannot reserve the address space that its guests need.
#[derive(Debug, thiserror::Error)]
#[error(
    "cannot reserve address space for instance_count={instance_count} Wasm instances of about 8 GiB \
     each, which use no memory until they run: remove the limit on virtual memory (`ulimit -v`, \
     systemd's `LimitAS`): {cause}"
)]
pub struct AddressSpaceError {
    instance_count: usize,
    cause: String,
}

/// Reserves and releases the address space that the instance pools of `thread_count` engines take.
pub fn check_address_space(thread_count: usize) -> Result<(), AddressSpaceError> {
    let instance_count = thread_count * MAX_IDLE_INSTANCE_COUNT;
    let mut store = Store::new(&ENGINE, ());
    (0..instance_count * MEMORIES_PER_INSTANCE)
        .try_for_each(|_| Memory::new(&mut store, MemoryType::new(0, None)).map(drop))
        .map_err(|error| AddressSpaceError { instance_count, cause: format!("{error:#}") })
}

/// No guest can produce these types: the engine's imports fail with strings, and Wasm with a `Trap`.
pub(crate) fn is_host_failure(error: &Error) -> bool {
    error.is::<OutOfMemory>()
        || error.chain().any(|cause| cause.is::<rustix::io::Errno>() || cause.is::<io::Error>())
}

/// The text of an error that the guest caused. Panics if the host did.
pub(crate) fn describe_guest_error(error: &Error) -> String {
    assert!(
        !is_host_failure(error),
        "the operating system refused a resource to a Wasm guest, so this process stops instead of \
         reporting a trap or an invalid module; check its memory limits: {error:#}"
    );
    format!("{error:#}")
}

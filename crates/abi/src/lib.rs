//! The guest ABI: everything that crosses the boundary between a component and the kernel.
//!
//! Envelopes ([`Delivery`], [`Syscall`], [`SyscallResult`], [`Completion`], [`Manifest`]) are
//! encoded with postcard, so the order of variants and fields is part of the format. Bodies inside
//! a [`Value`] are CBOR; see [`codec`].
//!
//! A module exports:
//!
//! | Export | Meaning |
//! |---|---|
//! | `memory` | Its only linear memory. |
//! | `vatwork_describe()` | Passes its [`Manifest`] to `write_output`. |
//! | `vatwork_deliver(input_length: u32)` | Handles the pending [`Delivery`] and passes a [`Completion`] to `write_output`. |
//!
//! It may import, from [`IMPORT_MODULE`]:
//!
//! | Import | Meaning |
//! |---|---|
//! | `read_input(pointer: u32)` | Copies the pending input (the delivery, or the last syscall's result) to `pointer`. |
//! | `syscall(pointer: u32, length: u32) -> u32` | Performs a [`Syscall`]. Its [`SyscallResult`] becomes the pending input; returns that length. |
//! | `write_output(pointer: u32, length: u32)` | Sets the export's output. |
//! | `panic(pointer: u32, length: u32)` | Traps with a UTF-8 message. |

pub mod codec;
mod delivery;
mod envelope;
pub mod layout;
pub mod limits;
mod manifest;
mod module_hash;
mod name;
mod rejection;
pub mod services;
mod stream_name;
mod syscall;
mod value;

pub use delivery::*;
pub use envelope::{NoError, append_envelope};
pub use manifest::*;
pub use module_hash::*;
pub use name::*;
pub use rejection::*;
pub use stream_name::*;
pub use syscall::*;
pub use value::*;

/// The Wasm import module. Its suffix is the ABI version.
pub const IMPORT_MODULE: &str = "vatwork_v1";

/// The handler that the kernel notifies, with a null context and no outcomes, before a component's
/// first event in a new generation. It is optional.
pub const RESTORE_HANDLER: &str = "vatwork:on_restore";

/// The name of the handler that repeats a call after an upgrade. If it watches one promise, and its context
/// holds the durable resolver of a promise that the component created, it gets only `Upgraded` rejections.
/// The kernel passes any other outcome to that resolver.
pub const RETRY_HANDLER: &str = "vatwork.retry_on_upgrade";

/// The name of the handler that aborts a decision at its deadline. Its timer's context holds the decision's resolver.
/// If that timer is cancelled when it is due, the kernel fulfils the resolver with [`ABORTED_DECISION`].
pub const DECISION_HANDLER: &str = "vatwork.abort_decision";

/// The text that is the value of an aborted decision.
pub const ABORTED_DECISION: &str = "Aborted";

/// Number of a component's version: 1 after spawn, plus 1 for each committed upgrade.
pub type Incarnation = u32;

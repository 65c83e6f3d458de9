//! Shares machine code, so that a cluster compiles each module once, away from its callers. See
//! `journal/design/shared-compilation.md`.
//!
//! Each request has its own mutually authenticated connection to a peer port, and its own threads
//! at both ends, so no packet waits behind a transfer. After any failure, the requester compiles.

mod client;
mod protocol;
mod server;
mod tree;

pub(crate) use client::CodeClient;
pub use protocol::CODE_PROTOCOL_NAME;
pub(crate) use server::CodeServer;

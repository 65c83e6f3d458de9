//! Entry point of the escrow modules.

#[path = "../src/lib.rs"]
mod settlement;
pub use settlement::*;

// A rejected `commit_leg` or `credit_funds` would leave half a trade committed. A suspended escrow
// keeps the message at the head of its queue, and runs it again when it is resumed or upgraded.
vatwork_sdk::component!(escrow::Escrow, permit::PermitStore, audit::AuditLog; on_trap = suspend);

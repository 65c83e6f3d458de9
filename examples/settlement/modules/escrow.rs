//! Entry point of the escrow modules.

#[path = "../src/lib.rs"]
mod settlement;
pub use settlement::*;

vatwork_sdk::component!(escrow::Escrow, permit::PermitStore, audit::AuditLog);

//! Entry point of the contract modules.

#[path = "../src/lib.rs"]
mod settlement;
pub use settlement::*;

vatwork_sdk::component!(contract::Contract, audit::AuditLog);

//! Entry point of the registry modules.

#[path = "../src/lib.rs"]
mod settlement;
pub use settlement::*;

vatwork_sdk::component!(registry::Registry, audit::AuditLog);

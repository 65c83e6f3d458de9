//! Entry point of the contract modules.

#[path = "../src/lib.rs"]
mod lifecycle;
pub use lifecycle::*;

vatwork_sdk::component!(contract::Contract);

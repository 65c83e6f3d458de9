//! Entry point of the account modules.

#[path = "../src/lib.rs"]
mod lifecycle;
pub use lifecycle::*;

vatwork_sdk::component!(account::Account);

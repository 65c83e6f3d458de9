//! Entry point of the hub modules.

#[path = "../src/lib.rs"]
mod lifecycle;
pub use lifecycle::*;

vatwork_sdk::component!(hub::Hub);

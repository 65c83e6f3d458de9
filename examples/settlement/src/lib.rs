//! A delivery-versus-payment settlement system whose components can be upgraded at any time.
//!
//! The [`hub`] creates and watches every other component. A [`contract`] settles a trade by looking
//! up two [`escrow`] accounts in a [`registry`], locking one leg in each, and then committing both
//! legs or refunding them. The packages under `modules/` compile this source to Wasm, with and
//! without the feature `v2`.

pub mod audit;
pub mod contract;
pub mod escrow;
pub mod exit_notifier;
pub mod funds;
pub mod hub;
pub mod ledger;
pub mod permit;
pub mod registry;
pub mod subscription;

/// The number that the hub gave to a component. The first is 1.
pub type MemberId = u32;

//! The components of `vatwork bench lifecycle`. A [`hub`] spawns a [`contract`] for each trade, which
//! locks a leg in two [`account`]s, decides the trade and exits.
//!
//! Apart from [`stream`], they use only what release 0.3's SDK has too, so that both releases run the same workload.

pub mod account;
pub mod contract;
pub mod evidence;
pub mod hub;
pub mod stream;

/// The two versions of a module differ only in this number, so upgrades can alternate between them.
pub const MODULE_VERSION: u32 = if cfg!(feature = "v2") { 2 } else { 1 };

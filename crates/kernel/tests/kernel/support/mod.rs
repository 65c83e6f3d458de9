//! An in-memory cluster, a native engine and a general-purpose guest.

mod client;
mod cluster;
mod data_loss;
mod service;

pub use client::*;
pub use cluster::*;
pub use service::*;
pub use vatwork_native_engine::*;

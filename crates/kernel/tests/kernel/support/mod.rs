//! An in-memory cluster, a native engine and a general-purpose guest.

mod client;
mod cluster;
mod engine;
mod service;

pub use client::*;
pub use cluster::*;
pub use engine::*;
pub use service::*;

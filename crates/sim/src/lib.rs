//! Deterministic simulation of whole clusters.

pub mod cluster;

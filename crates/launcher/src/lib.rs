//! Provisions clusters, and runs them as processes on this machine with optional fault injection.
//!
//! The API blocks and needs no async runtime.

mod certificates;
mod cluster;
mod disk;
mod local_addresses;
mod node_process;
mod provisioning;
mod proxy;
mod readiness;
mod rotation;

pub use cluster::{ClusterOptions, LocalCluster};
pub use disk::SavedDisk;
pub use local_addresses::LOCAL_FAILURE_DOMAIN;
pub use provisioning::{ClusterDirectory, ClusterShape, NodeSpecification};
pub use readiness::AdmissionRequired;

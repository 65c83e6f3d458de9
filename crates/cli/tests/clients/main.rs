//! The command line, the Rust client and the HTTP API, against clusters of real processes.

mod access;
mod backup;
mod bench;
mod certificates;
mod change_feed;
mod cluster_commands;
mod component_commands;
mod continuous_backup;
mod generations;
mod http;
mod incidents;
mod interruptions;
mod least_authority;
mod library;
#[cfg(target_os = "linux")]
mod limits;
mod local_cluster;
mod monitoring;
mod moves;
mod multipliers;
mod node_identity;
mod outcomes;
mod placement;
mod projects;
mod recovery;
#[cfg(target_os = "linux")]
mod released_data;
mod releases;
mod resource_bounds;
mod rollouts;
mod sessions;
mod streams;
mod strict_input;
mod support;

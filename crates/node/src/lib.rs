//! One node process: the threads, sockets and disks around the sans-IO `vatwork_host`.

mod address;
mod clock;
mod cluster_file;
mod code_exchange;
mod config;
mod disk_monitor;
mod endpoints;
mod event;
mod event_loop;
mod gateway_thread;
mod heap;
mod host_setup;
mod idle_memory;
mod logging;
mod metrics;
mod peer;
mod process;
mod slow_steps;
mod startup;
mod status;
mod store;
mod tls;
mod worker_thread;

pub use address::{Address, InvalidAddress, SeedList};
pub use cluster_file::{ClusterFile, ClusterId, InitialToken, Member, check_distinct_members};
pub use config::{
    ConfigError, LogFormat, LogLevel, NodeConfig, NodeSettings, count_available_cores,
};
pub use peer::handshake::{Handshake, HandshakeError};
pub use process::{find_directory_owner, raise_file_limit};
pub use startup::{exit_with_supervisor, run_node};
pub use store::STORE_DIRECTORY_NAME;
pub use tls::{
    create_client_tls_config, create_crypto_provider, format_node_tls_name, verify_node_certificate,
};

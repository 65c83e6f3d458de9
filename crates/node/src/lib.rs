//! One node process: the threads, sockets and disks around the sans-IO `vatwork_host`.

mod clock;
mod code_exchange;
mod config;
mod host_setup;
mod idle_memory;
mod learned_seeds;
mod markers;
mod monitoring;
mod peer;
mod process;
mod restart;
mod signals;
mod startup;
mod store;
mod switch;
mod threads;
mod tls;

pub use code_exchange::CODE_PROTOCOL_NAME;
pub use config::{
    ConfigError, LogFormat, LogLevel, NodeConfig, NodeSettings,
    address::{Address, InvalidAddress, SeedList},
    cluster_file::{ClusterFile, ClusterId, InitialToken, Member, check_distinct_members},
    count_available_cores,
};
pub use markers::write_bootstrap_permit;
pub use peer::handshake::{Handshake, HandshakeError};
pub use process::{find_directory_owner, raise_file_limit};
pub use startup::run_node;
pub use store::STORE_DIRECTORY_NAME;
pub use switch::prepare_switch;
pub use tls::{
    create_client_tls_config, create_crypto_provider, format_successor_tls_names,
    load_recovery_token, verify_node_certificate,
};
pub use vatwork_host::BuildFormats;

//! One node process: the threads, sockets and disks around the sans-IO `vatwork_host`.

mod address;
mod cluster_file;
mod config;
mod peer;
mod process;
mod store;
mod tls;

pub use address::{Address, InvalidAddress};
pub use cluster_file::{ClusterFile, ClusterId, InitialToken, Member, check_distinct_members};
pub use config::{
    ConfigError, LogFormat, LogLevel, NodeConfig, NodeSettings, count_available_cores,
};
pub use peer::handshake::{Handshake, HandshakeError};
pub use process::{DirectoryLock, find_directory_owner, raise_file_limit};
pub use store::STORE_DIRECTORY_NAME;
pub use tls::{create_crypto_provider, format_node_tls_name};

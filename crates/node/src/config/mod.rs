//! A node's settings. Each one is a key of the TOML file and a flag of `vatwork node run`; a flag
//! overrides the file.

pub mod address;
pub mod cluster_file;

use std::{
    io,
    num::{NonZeroU8, NonZeroU16, NonZeroU32},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use vatwork_engine::{CodeCache, CodeSource};
use vatwork_types::NodeId;

use crate::{Address, Member, SeedList};

const MAX_DEFAULT_WORKER_COUNT: u16 = 7;
const MAX_DEFAULT_GATEWAY_COUNT: u16 = 8;

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read file={path:?}: {cause}")]
    Unreadable { path: PathBuf, cause: io::Error },
    /// `message` quotes the key and its value.
    #[error("invalid configuration in file={path:?}: {message}")]
    Invalid { path: PathBuf, message: String },
    #[error("missing setting: set key={key} in the configuration file or pass --{}", .key.replace('_', "-"))]
    Missing { key: &'static str },
}

/// Reads one TOML file. A parse error quotes the offending line.
pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text = vatwork_api::read_text_file(path)
        .map_err(|cause| ConfigError::Unreadable { path: path.to_owned(), cause })?;
    toml::from_str(&text)
        .map_err(|error| ConfigError::Invalid { path: path.to_owned(), message: error.to_string() })
}

/// Declares each setting once. A setting without `= default` is required; a default may refer to
/// the settings above it. Options of its flag follow its name, in brackets.
macro_rules! define_settings {
    (@default $key:ident) => { return Err(ConfigError::Missing { key: stringify!($key) }) };
    (@default $key:ident $default:expr) => { $default };
    ($($(#[$documentation:meta])* $key:ident $([$($option:tt)*])?: $value:ty $(= $default:expr)?,)*) => {
        /// The settings given by one source: a file, or the command line.
        #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
        #[serde(deny_unknown_fields)]
        pub struct NodeSettings {
            $($(#[$documentation])* #[arg(long, $($($option)*)?)] pub $key: Option<$value>,)*
        }

        /// Complete settings, with defaults filled in.
        #[derive(Clone, Debug, PartialEq)]
        pub struct NodeConfig {
            $($(#[$documentation])* pub $key: $value,)*
        }

        /// On two cores, a third thread adds two wake-ups to each call and no parallelism.
fn choose_gateway_thread_count(core_count: NonZeroU16) -> u8 {
    match core_count.get() {
        ..=2 => 0,
        count => (count / 2).min(MAX_DEFAULT_GATEWAY_COUNT) as u8,
    }
}

impl NodeSettings {
            fn resolve_config(self, fallback: Self) -> Result<NodeConfig, ConfigError> {
                $(let $key: $value = match self.$key.or(fallback.$key) {
                    Some(value) => value,
                    None => define_settings!(@default $key $($default)?),
                };)*
                Ok(NodeConfig { $($key,)* })
            }
        }
    };
}

define_settings! {
    /// This node's ID, which its certificate names
    node_id: NonZeroU32,
    /// Directory for the log, the state and the pid file
    data_dir: PathBuf,
    /// The cluster's identity and initial membership, written by `cluster init`
    cluster_file: PathBuf,
    /// PEM certificate of the cluster's certificate authority
    ca_certificate_file: PathBuf,
    /// PEM certificate of this node
    certificate_file: PathBuf,
    /// PEM private key of this node
    private_key_file: PathBuf,
    /// HOST:PORT at which other nodes reach this node
    peer_address: Address,
    /// HOST:PORT at which clients reach this node
    client_address: Address,
    /// HOST:PORT to bind for other nodes [default: peer_address]
    peer_listen_address: Address = peer_address.clone(),
    /// HOST:PORT to bind for clients [default: client_address]
    client_listen_address: Address = client_address.clone(),
    /// Replicas of a shard are placed in different domains [default: host of peer_address]
    failure_domain: String = peer_address.get_host().to_owned(),
    /// ID=HOST:PORT,... of nodes to join through, besides the initial members [default: none]
    seeds: SeedList = SeedList::default(),
    /// This node's share of the machine's cores [default: all available]
    core_count: NonZeroU16 = count_available_cores(),
    /// Threads that run shards [default: core_count - 2, from 1 to 7]
    worker_count: NonZeroU8 = choose_worker_count(core_count),
    /// Threads that serve clients; with 0, the event loop does [default: core_count / 2, at most 8; 0 up to 2 cores]
    gateway_thread_count: u8 = choose_gateway_thread_count(core_count),
    /// Most state and queued messages of one component, in MiB [default: 16384]
    storage_quota_mib: NonZeroU32 = const { NonZeroU32::new(16_384).unwrap() },
    /// Most that the sessions of one client store in one shard, in MiB [default: by disk space]
    client_quota_mib: NonZeroU32 = const { NonZeroU32::MAX },
    /// Most live descendants of one component in a shard [default: 65536]
    max_descendant_count: NonZeroU32 = const { NonZeroU32::new(65_536).unwrap() },
    /// How long a terminated component's reason, logs and history are kept [default: 3600]
    exit_retention_s: u32 = 3600,
    /// How long a shard keeps the events of streams [default: 604800]
    stream_retention_s: NonZeroU32 = const { NonZeroU32::new(604_800).unwrap() },
    /// Most events of streams that one shard keeps, in MiB [default: 1024]
    stream_retention_mib: NonZeroU32 = const { NonZeroU32::new(1024).unwrap() },
    /// Decoded rows of all shards that the node leads, in MiB [default: 32]
    row_cache_mib: NonZeroU16 = const { NonZeroU16::new(32).unwrap() },
    /// Block cache of the state store, in MiB [default: 48]
    state_cache_mib: NonZeroU16 = const { NonZeroU16::new(48).unwrap() },
    /// Size of one memtable of the state store, in MiB [default: 16]
    state_memtable_mib: NonZeroU16 = const { NonZeroU16::new(16).unwrap() },
    /// Applied log per worker above which the state is flushed and the log truncated [default: 64]
    log_truncation_mib: NonZeroU16 = const { NonZeroU16::new(64).unwrap() },
    /// Log that a shard keeps for a lagging replica, to spare it a snapshot [default: 1024]
    log_retention_mib: NonZeroU16 = const { NonZeroU16::new(1024).unwrap() },
    /// Rate limit per worker for outgoing snapshots [default: 32]
    snapshot_mib_per_s: NonZeroU16 = const { NonZeroU16::new(32).unwrap() },
    /// Rate limit for reading the stored data back, to find damage [default: 8]
    scrub_mib_per_s: NonZeroU16 = const { NonZeroU16::new(8).unwrap() },
    /// Convert an earlier release's store although some components are then suspended [default: false]
    suspend_old_modules [num_args = 0..=1, default_missing_value = "true"]: bool = false,
    /// Least time between the appends to a replica that commits do not need, on a busy machine [default: 40]
    spare_append_delay_ms: u8 = 40,
    /// Seconds that a node is down before its replicas move to other nodes [default: 20]
    replacement_timeout_s: NonZeroU32 = const { NonZeroU32::new(20).unwrap() },
    /// Whether the control group has five voters where there are five nodes [default: true]
    extra_control_voters: bool = true,
    /// A step of a thread, or a log sync, that takes this long is logged [default: 50]
    slow_step_ms: NonZeroU16 = const { NonZeroU16::new(50).unwrap() },
    /// Least severe level that is logged [default: info]
    log_level: LogLevel = LogLevel::Info,
    /// Format of the records on standard error [default: text]
    log_format: LogFormat = LogFormat::Text,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum LogLevel {
    Error,
    Warn,
    Info,
    Debug,
    Trace,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    Text,
    Json,
}

/// The cores that this process may run on.
pub fn count_available_cores() -> NonZeroU16 {
    std::thread::available_parallelism()
        .map_or(NonZeroU16::MIN, |count| count.try_into().unwrap_or(NonZeroU16::MAX))
}

/// Leaves one core for the event loop, and one for the log writer, compactions and the operating
/// system's network processing.
fn choose_worker_count(core_count: NonZeroU16) -> NonZeroU8 {
    let count = core_count.get().saturating_sub(2).min(MAX_DEFAULT_WORKER_COUNT);
    NonZeroU8::new(count as u8).unwrap_or(NonZeroU8::MIN)
}

impl NodeSettings {
    /// Relative paths in the file are relative to the file's directory.
    fn read_file(path: &Path) -> Result<Self, ConfigError> {
        let mut settings: Self = read_toml(path)?;
        let base_directory = path.parent().unwrap_or(Path::new(""));
        let paths = [
            &mut settings.data_dir,
            &mut settings.cluster_file,
            &mut settings.ca_certificate_file,
            &mut settings.certificate_file,
            &mut settings.private_key_file,
        ];
        for path in paths.into_iter().flatten() {
            *path = base_directory.join(&path).components().collect();
        }
        Ok(settings)
    }
}

impl NodeConfig {
    pub(crate) fn create_code_cache(&self, source: Arc<dyn CodeSource>) -> CodeCache {
        CodeCache::new(self.data_dir.join("code"), source, self.core_count.into())
    }

    /// Combines `flags`, `config_file` and the defaults, in that order of precedence.
    pub fn load(config_file: Option<&Path>, flags: NodeSettings) -> Result<Self, ConfigError> {
        let Some(path) = config_file else { return flags.resolve_config(NodeSettings::default()) };
        flags.resolve_config(NodeSettings::read_file(path)?).map_err(|error| ConfigError::Invalid {
            path: path.to_owned(),
            message: error.to_string(),
        })
    }

    pub fn get_node(&self) -> NodeId {
        NodeId(self.node_id.get())
    }

    pub fn get_slow_step_threshold(&self) -> Duration {
        Duration::from_millis(self.slow_step_ms.get().into())
    }

    pub fn to_member(&self) -> Member {
        Member {
            id: self.get_node(),
            peer_address: self.peer_address.clone(),
            client_address: self.client_address.clone(),
            failure_domain: self.failure_domain.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUIRED_SETTINGS: &str = r#"
        node_id = 2
        data_dir = "data"
        cluster_file = "/etc/vatwork/cluster.toml"
        ca_certificate_file = "ca.pem"
        certificate_file = "node.pem"
        private_key_file = "node-key.pem"
        peer_address = "alpha:7401"
        client_address = "alpha:7400"
    "#;

    fn load_text(text: &str, flags: NodeSettings) -> (PathBuf, Result<NodeConfig, ConfigError>) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.toml");
        std::fs::write(&path, text).unwrap();
        (directory.path().to_owned(), NodeConfig::load(Some(&path), flags))
    }

    #[test]
    fn flag_overrides_file_and_determines_dependent_defaults() {
        let flags = NodeSettings { peer_address: "beta:9".parse().ok(), ..Default::default() };
        let config = load_text(REQUIRED_SETTINGS, flags).1.unwrap();
        assert_eq!(config.peer_listen_address.as_str(), "beta:9");
        assert_eq!(config.failure_domain, "beta");
        assert_eq!(config.client_address.as_str(), "alpha:7400");
    }

    #[test]
    fn packaged_example_is_valid() {
        let text = include_str!("../../../../packaging/node.example.toml");
        assert_eq!(load_text(text, NodeSettings::default()).1.unwrap().failure_domain, "rack-1");
    }

    #[test]
    fn relative_paths_are_resolved_against_the_file_directory() {
        let (directory, config) = load_text(REQUIRED_SETTINGS, NodeSettings::default());
        let config = config.unwrap();
        assert_eq!(config.data_dir, directory.join("data"));
        assert_eq!(config.cluster_file, Path::new("/etc/vatwork/cluster.toml"));
    }

    #[test]
    fn invalid_setting_is_reported_with_file_key_and_value() {
        for line in [
            "core_count = 0",
            "state_cache_mib = \"large\"",
            "peer_listen_address = \"no-port\"",
            "log_level = \"verbose\"",
            "unknown_key = 5",
        ] {
            let text = format!("{REQUIRED_SETTINGS}\n{line}");
            let message = load_text(&text, NodeSettings::default()).1.unwrap_err().to_string();
            assert!(message.contains("node.toml") && message.contains(line), "{message}");
        }
    }

    #[test]
    fn missing_setting_is_reported_with_its_key_and_flag() {
        let message = load_text("node_id = 1", NodeSettings::default()).1.unwrap_err().to_string();
        for expected in ["node.toml", "key=data_dir", "--data-dir"] {
            assert!(message.contains(expected), "{message}");
        }
    }
}

//! `client.toml`: how to reach and authenticate to one cluster.

use std::{
    fmt, fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// Client addresses (`host:port`) of some nodes. The client learns the others.
    pub endpoints: Vec<String>,
    pub token: String,
    /// The cluster's CA certificate as PEM text.
    pub ca_certificate: String,
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read client configuration {path:?}")]
    Read { path: PathBuf, source: io::Error },
    #[error("invalid client configuration {path:?}: {message}")]
    Parse { path: PathBuf, message: String },
    #[error("cannot write client configuration {path:?}")]
    Write { path: PathBuf, source: io::Error },
}

impl ClientConfig {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text = fs::read_to_string(path)
            .map_err(|source| ConfigError::Read { path: path.to_owned(), source })?;
        toml::from_str(&text).map_err(|mut error| {
            // The quoted line could contain the token. Without it, the message names the key.
            error.set_input(None);
            let message = error.to_string().trim().replace('\n', " ");
            ConfigError::Parse { path: path.to_owned(), message }
        })
    }

    /// Atomically replaces `path` with a file that only its owner can read.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        let write_file = || {
            let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
            file.write_all(toml::to_string(self).map_err(io::Error::other)?.as_bytes())?;
            file.as_file().sync_all()?;
            file.persist(path)?;
            Ok(())
        };
        write_file().map_err(|source| ConfigError::Write { path: path.to_owned(), source })
    }
}

/// Omits the token.
impl fmt::Debug for ClientConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ClientConfig")
            .field("endpoints", &self.endpoints)
            .finish_non_exhaustive()
    }
}

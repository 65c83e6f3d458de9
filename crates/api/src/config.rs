//! `client.toml`: how to reach and authenticate to one cluster.

use std::{
    fmt,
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
        let text = crate::read_text_file(path)
            .map_err(|source| ConfigError::Read { path: path.to_owned(), source })?;
        Self::parse_text(&text)
            .and_then(|config| config.check_values().map(|()| config))
            .map_err(|message| ConfigError::Parse { path: path.to_owned(), message })
    }

    fn parse_text(text: &str) -> Result<Self, String> {
        toml::from_str(text).map_err(|mut error| {
            // The quoted line could contain the token. Without it, the message names the key.
            error.set_input(None);
            let message = error.to_string().trim().replace('\n', " ");
            let preceding_text = error.span().and_then(|span| text.get(..span.start));
            format!("line {}: {message}", preceding_text.unwrap_or_default().split('\n').count())
        })
    }

    /// Catches the mistakes that would otherwise look like a fault of the network or the cluster.
    fn check_values(&self) -> Result<(), String> {
        for endpoint in &self.endpoints {
            let port = endpoint.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
            if port.is_none() || endpoint.contains(['/', ',', ' ']) {
                return Err(format!("{endpoint:?} in `endpoints` is not of the form HOST:PORT"));
            }
        }
        if self.token.is_empty() || !self.token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err("`token` is empty, or contains whitespace or a non-ASCII character".into());
        }
        Ok(())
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

//! Replaces the token in `--config` for a command that revokes every token, with a node's private key.

use std::{
    collections::BTreeSet,
    fs,
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use vatwork_api::token::hash_token;
use vatwork_client::{ClientConfig, Operator};
use vatwork_node::{NodeConfig, NodeSettings};
use vatwork_types::{
    NodeId, TokenId,
    cluster_map::{ClusterMap, Grant},
    control::{ClientChoice, ControlRequest, ControlResponse},
};

use super::administration::find_cluster_directory;
use crate::{commands::token::wait_for_propagation, connection::ConnectionOptions};

/// The token whose sessions and idempotency keys the new one gets. A revocation deletes the hash by
/// which it is found, so a file beside `--config` keeps this for a repeated command.
#[derive(Serialize, Deserialize)]
struct Predecessor {
    token: TokenId,
    label: String,
}

pub struct TokenRenewal {
    config: ClientConfig,
    config_path: PathBuf,
    /// `None` if the remaining nodes have never known the token.
    predecessor: Option<Predecessor>,
}

fn get_predecessor_path(config_path: &Path) -> PathBuf {
    config_path.with_added_extension("recovering")
}

/// Loads `path`, or else the file of the first of `candidates` or of any node in the cluster's
/// directory, apart from `lost_nodes`.
pub fn load_node_config(
    path: Option<PathBuf>,
    connection: &ConnectionOptions,
    candidates: Vec<NodeId>,
    lost_nodes: &BTreeSet<NodeId>,
) -> Result<NodeConfig> {
    let find_path = || {
        let directory = find_cluster_directory(connection)?;
        let nodes = candidates.into_iter().chain(directory.list_nodes());
        let nodes = nodes.filter(|node| !lost_nodes.contains(node));
        nodes.map(|node| directory.get_node_config_path(node)).find(|path| path.exists())
    };
    let path = path.or_else(find_path).context(
        "nothing has changed: a command that revokes every token, or has no valid one, needs a \
         node's private key; pass the node.toml of a running member as --node-config",
    )?;
    Ok(NodeConfig::load(Some(&path), NodeSettings::default())?)
}

pub async fn fetch_map(operator: &Operator, node: NodeId) -> Result<ClusterMap> {
    match operator.send_control_to_node(node, ControlRequest::GetClusterMap).await? {
        Some(ControlResponse::ClusterMap(map)) => Ok(*map),
        response => bail!("unexpected response {response:?}"),
    }
}

impl TokenRenewal {
    /// Whether an interrupted command may have revoked the token in `config_path`.
    pub fn is_unfinished(config_path: &Path) -> bool {
        get_predecessor_path(config_path).exists()
    }

    /// Returns `None` if the token of `config` is valid and stays so. Fails before any change to the
    /// cluster if the directory of `config_path` is not writable.
    pub async fn prepare(
        operator: &Operator,
        node: NodeId,
        config: &ClientConfig,
        config_path: &Path,
        revokes_tokens: bool,
    ) -> Result<Option<Self>> {
        let (config_path, secret_hash) =
            (std::path::absolute(config_path)?, hash_token(&config.token));
        let path = get_predecessor_path(&config_path);
        let mut tokens = fetch_map(operator, node).await?.tokens.into_iter();
        let predecessor = match tokens.find(|(_, record)| record.secret_hash == secret_hash) {
            Some(_) if !revokes_tokens => {
                let _ = fs::remove_file(path);
                return Ok(None);
            }
            Some((token, record)) if record.grant == Grant::Operator => {
                Some(Predecessor { token, label: record.label })
            }
            Some((token, _)) => bail!("token={token} in --config is not an operator token"),
            None => match fs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => None,
                text => serde_json::from_slice(&text?)
                    .with_context(|| format!("cannot read path={path:?}"))?,
            },
        };
        let write_file = || {
            let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(&path))?;
            file.write_all(&serde_json::to_vec(&predecessor)?)?;
            file.as_file().sync_all()?;
            anyhow::Ok(file.persist(&path)?)
        };
        write_file().with_context(|| {
            format!(
                "cannot write path={path:?}; --config must be writable, because it gets a new token"
            )
        })?;
        Ok(Some(Self { config: config.clone(), config_path, predecessor }))
    }

    /// For a command that has revoked nothing.
    pub fn cancel(self) -> Result<()> {
        Ok(fs::remove_file(get_predecessor_path(&self.config_path))?)
    }

    /// Requires a control group with a leader.
    pub async fn renew_token(self, operator: &Operator) -> Result<()> {
        let (client, label) = match self.predecessor {
            Some(Predecessor { token, label }) => (ClientChoice::Replaces(token), label),
            None => (ClientChoice::New, "operator".to_owned()),
        };
        let token = operator.create_token_for(client, &label, Grant::Operator).await?;
        let config = ClientConfig { token: token.text, ..self.config };
        config.save(&self.config_path)?;
        fs::remove_file(get_predecessor_path(&self.config_path))?;
        eprintln!("{:?} now has the operator token {}", self.config_path, token.id);
        wait_for_propagation(&config).await;
        Ok(())
    }
}

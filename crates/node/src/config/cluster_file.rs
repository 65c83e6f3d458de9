//! `cluster.toml`: the identity and initial configuration of a cluster.
//!
//! Every node has an identical copy, which never changes. Later changes to membership, shards and
//! tokens are stored by the control group.

use std::{collections::BTreeSet, fmt, path::Path};

use serde::{Deserialize, Serialize};
use vatwork_host::BootstrapConfig;
use vatwork_types::{
    NodeId, TokenId,
    cluster_map::{Grant, NodeDescriptor, TokenRecord},
};

use crate::{
    Address,
    config::{ConfigError, read_toml},
};

/// Random, so that nodes and disks of different clusters never mix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(#[serde(with = "hex")] pub [u8; 16]);

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    pub cluster_id: ClusterId,
    /// Kernel shards; the control group is additional.
    pub shard_count: u32,
    pub replica_count: u32,
    pub operator_token: InitialToken,
    /// The initial members. A node that is not listed joins through them.
    pub nodes: Vec<Member>,
}

/// Verifies the first operator token, whose text is only in `client.toml`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InitialToken {
    /// The big-endian `TokenId`, which can exceed TOML's integer range.
    #[serde(with = "hex")]
    pub id: [u8; 8],
    #[serde(with = "hex")]
    pub secret_hash: [u8; 32],
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub id: NodeId,
    pub peer_address: Address,
    pub client_address: Address,
    pub failure_domain: String,
}

impl ClusterFile {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let cluster: Self = read_toml(path)?;
        cluster
            .check_consistency()
            .map_err(|message| ConfigError::Invalid { path: path.to_owned(), message })?;
        Ok(cluster)
    }

    /// Returns a message that names the first invalid key and its value.
    pub fn check_consistency(&self) -> Result<(), String> {
        self.to_bootstrap_config().validate().map_err(|error| error.to_string())?;
        check_distinct_members(&self.nodes)
    }

    pub(crate) fn to_bootstrap_config(&self) -> BootstrapConfig {
        let InitialToken { id, secret_hash } = self.operator_token;
        let record =
            TokenRecord { label: "operator".to_owned(), secret_hash, grant: Grant::Operator };
        BootstrapConfig {
            nodes: self.nodes.iter().map(|member| (member.id, member.to_descriptor())).collect(),
            shard_count: self.shard_count,
            replica_count: self.replica_count,
            tokens: [(TokenId(u64::from_be_bytes(id)), record)].into(),
        }
    }
}

impl Member {
    pub(crate) fn to_descriptor(&self) -> NodeDescriptor {
        NodeDescriptor {
            peer_address: self.peer_address.to_string(),
            client_address: self.client_address.to_string(),
            failure_domain: self.failure_domain.clone(),
        }
    }
}

/// Returns a message that names the first repeated node ID or address.
pub fn check_distinct_members(members: &[Member]) -> Result<(), String> {
    let mut node_ids = BTreeSet::from([NodeId(0)]);
    let mut addresses = BTreeSet::new();
    for member in members {
        if !node_ids.insert(member.id) {
            return Err(format!("node id={} is zero or repeated", member.id));
        }
        for address in [&member.peer_address, &member.client_address] {
            if !addresses.insert(address) {
                return Err(format!("address={address} of node id={} is repeated", member.id));
            }
        }
    }
    Ok(())
}

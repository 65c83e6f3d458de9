//! Requests to the control group. Repeating one has no further effect.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatwork_abi::ModuleHash;

use crate::{ComponentId, ShardId, TokenId, cluster_map::TokenRecord};

/// Each variant names its [`ControlResponse`]; the default is `Response::Done`. All but
/// `ResolveName` require an operator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ControlRequest {
    PutModule {
        wasm: Bytes,
    },
    /// Returns `Module`.
    GetModule {
        module: ModuleHash,
    },
    /// A `Conflict` if `name` is bound to another component.
    BindName {
        name: String,
        component: ComponentId,
    },
    /// Removes `name` if it is bound to `component`.
    UnbindName {
        name: String,
        component: ComponentId,
    },
    /// Returns `Component`.
    ResolveName {
        name: String,
    },
    /// Returns `Names`.
    ListNames {
        after: Option<String>,
        limit: u32,
    },
    /// Creates one shard for each distinct `key`. Returns `Shard`.
    AddShard {
        key: String,
        is_dedicated: bool,
    },
    PutToken {
        token: TokenId,
        record: TokenRecord,
    },
    RevokeToken {
        token: TokenId,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ControlResponse {
    Module(Bytes),
    Component(ComponentId),
    Names(BTreeMap<String, ComponentId>),
    Shard(ShardId),
}

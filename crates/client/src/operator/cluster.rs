//! Requests to the control group and to single nodes.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use vatwork_abi::{ModuleHash, limits::MAX_MODULE_BYTES};
use vatwork_api::token::{NewToken, generate_token};
use vatwork_types::{
    ComponentId, NodeId, TokenId,
    cluster_map::{Grant, TokenRecord},
    control::{AuditRecord, ClientChoice, ControlRequest, ControlResponse},
    hash_module,
    status::NodeStatus,
};

use super::{Operator, PAGE_LIMIT};
use crate::{Error, Result, error::check_limit};

#[derive(Clone, Debug, serde::Serialize)]
pub struct TokenSummary {
    pub id: TokenId,
    pub label: String,
    pub grant: Grant,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expiry_unix_time_us: Option<u64>,
}

impl Operator {
    /// Returns `None` for a request that has no result. A change of a setting is never performed
    /// after one that begins later.
    pub async fn send_control(
        &self,
        mut request: ControlRequest,
    ) -> Result<Option<ControlResponse>> {
        if request.get_setting().is_some() {
            let sequence = match self.client.send_control(ControlRequest::AllocateSequence).await? {
                Some(ControlResponse::Sequence(sequence)) => sequence,
                response => return Err(Error::from_unexpected_response(response)),
            };
            request = ControlRequest::Sequenced { sequence, request: Box::new(request) };
        }
        self.client.send_control(request).await
    }

    pub async fn upload_module(&self, wasm: impl Into<Bytes>) -> Result<ModuleHash> {
        let wasm = wasm.into();
        check_limit("module_bytes", wasm.len(), MAX_MODULE_BYTES)?;
        let module = hash_module(&wasm);
        self.send_control(ControlRequest::PutModule { wasm }).await?;
        Ok(module)
    }

    pub async fn bind_name(&self, name: &str, component: ComponentId) -> Result<()> {
        let request = ControlRequest::BindName { name: name.to_owned(), component };
        self.send_control(request).await.map(drop)
    }

    pub async fn list_names(&self) -> Result<BTreeMap<String, ComponentId>> {
        let mut names = BTreeMap::new();
        loop {
            let after = names.keys().next_back().cloned();
            match self.send_control(ControlRequest::ListNames { after, limit: PAGE_LIMIT }).await? {
                Some(ControlResponse::Names(page)) if page.is_empty() => return Ok(names),
                Some(ControlResponse::Names(page)) => names.extend(page),
                response => return Err(Error::from_unexpected_response(response)),
            }
        }
    }

    pub async fn list_names_by_component(&self) -> Result<BTreeMap<ComponentId, String>> {
        Ok(self.list_names().await?.into_iter().map(|(name, id)| (id, name)).collect())
    }

    /// Like [`Self::create_token_for`] with [`ClientChoice::Automatic`].
    pub async fn create_token(&self, label: &str, grant: Grant) -> Result<NewToken> {
        self.create_token_for(ClientChoice::Automatic, label, grant).await
    }

    /// `client` says whose sessions and idempotency keys the token gets.
    pub async fn create_token_for(
        &self,
        client: ClientChoice,
        label: &str,
        grant: Grant,
    ) -> Result<NewToken> {
        let token = generate_token(label, grant);
        self.register_token(&token, client, None).await?;
        Ok(token)
    }

    /// Like [`Self::create_token`], for a token that expires after `lifetime`.
    pub async fn create_expiring_token(
        &self,
        label: &str,
        grant: Grant,
        lifetime: Duration,
    ) -> Result<NewToken> {
        let token = generate_token(label, grant);
        self.register_token(&token, ClientChoice::Automatic, Some(lifetime)).await?;
        Ok(token)
    }

    /// Makes the result of [`generate_token`] valid, with `None` until it is revoked.
    pub async fn register_token(
        &self,
        token: &NewToken,
        client: ClientChoice,
        lifetime: Option<Duration>,
    ) -> Result<()> {
        let lifetime_ms =
            lifetime.map(|lifetime| lifetime.as_millis().try_into().unwrap_or(u64::MAX));
        let (token, record) = (token.id, token.record.clone());
        self.send_control(ControlRequest::PutToken { token, record, client, lifetime_ms })
            .await
            .map(drop)
    }

    pub async fn list_tokens(&self) -> Result<Vec<TokenSummary>> {
        let map = self.get_committed_cluster_map().await?;
        let tokens =
            map.tokens.into_iter().map(|(id, TokenRecord { label, grant, .. })| TokenSummary {
                id,
                label,
                grant,
                expiry_unix_time_us: map.token_expiry_times.get(&id).copied(),
            });
        Ok(tokens.collect())
    }

    pub async fn revoke_token(&self, token: TokenId) -> Result<()> {
        self.send_control(ControlRequest::RevokeToken { token }).await.map(drop)
    }

    /// Returns one page of the audit log, oldest first.
    pub async fn list_audit_records(&self, after: Option<u64>) -> Result<Vec<AuditRecord>> {
        match self
            .send_control(ControlRequest::ListAuditRecords { after, limit: PAGE_LIMIT })
            .await?
        {
            Some(ControlResponse::AuditRecords(records)) => Ok(records),
            response => Err(Error::from_unexpected_response(response)),
        }
    }

    /// Asks `node` directly, and fails with [`Error::Unreachable`] instead of retrying.
    pub async fn get_node_status(&self, node: NodeId) -> Result<NodeStatus> {
        self.client.get_node_status(node).await
    }

    /// Sends `request` directly to `node`, and never repeats it. An override of recovery needs this,
    /// because its repetition reports that nothing has changed.
    pub async fn send_control_to_node(
        &self,
        node: NodeId,
        request: ControlRequest,
    ) -> Result<Option<ControlResponse>> {
        self.client.get_discovery().send_to_node(node, request).await
    }
}

//! Bearer tokens, checked against the cached cluster map.

use std::{collections::HashMap, sync::Arc};

use axum::http::{HeaderMap, header::AUTHORIZATION};
use tonic::Status;
use vatwork_api::token::hash_token;
use vatwork_types::{
    ClientId, TokenId,
    backup::BackupRequest,
    cluster_map::{ClusterMap, Grant},
    control::ControlRequest,
    inspect::Query,
    request::{Principal, RequestBody, RequestError, ShardRequest},
    rollout::RolloutRequest,
};

use crate::local_client::LocalClient;

/// An extension of each HTTP request whose token may inspect the cluster.
#[derive(Clone, Copy)]
pub struct Inspector(pub TokenId);

/// The holder of one valid token.
pub(crate) struct Caller {
    pub principal: Principal,
    grant: Grant,
    /// Held while the node's status is computed for the token, which occupies the event loop.
    pub status_lock: tokio::sync::Mutex<()>,
    /// Makes requests on the token's behalf. Created on first use.
    pub local_client: tokio::sync::OnceCell<LocalClient>,
}

impl Caller {
    fn new(token: TokenId, client: ClientId, grant: Grant) -> Self {
        let principal = Principal { token, client, is_operator: grant == Grant::Operator };
        Self { principal, grant, status_lock: Default::default(), local_client: Default::default() }
    }

    /// Whether the caller presented this node's recovery token.
    pub fn is_key_holder(&self) -> bool {
        self.principal.token == TokenId::NODE
    }

    pub fn find_inspector(&self) -> Option<Inspector> {
        matches!(self.grant, Grant::Operator | Grant::Viewer)
            .then_some(Inspector(self.principal.token))
    }

    /// A grant without roots is that of a monitoring token.
    pub fn can_use_sessions(&self) -> bool {
        match &self.grant {
            Grant::Operator => true,
            Grant::Roots(names) => !names.is_empty(),
            Grant::Viewer | Grant::Backup => false,
        }
    }

    /// A viewer, backup or recovery token acts as an operator in exactly the requests that it covers.
    pub fn get_principal_for(&self, body: &RequestBody) -> Principal {
        let is_operator = match self.grant {
            Grant::Operator => true,
            Grant::Roots(_) => {
                self.is_key_holder()
                    && matches!(body, RequestBody::Control(request) if is_recovery(request))
            }
            Grant::Viewer => is_inspection(body),
            Grant::Backup => matches!(
                body,
                RequestBody::Backup(_, BackupRequest::Cut(..) | BackupRequest::ResumedCut(..))
                    | RequestBody::Control(
                        ControlRequest::RecordAction { .. } | ControlRequest::RecordActions(_)
                    )
            ),
        };
        Principal { is_operator, ..self.principal }
    }

    pub fn check_operator(&self) -> Result<(), RequestError> {
        if self.principal.is_operator {
            return Ok(());
        }
        let message = "this request requires an operator token".into();
        Err(RequestError::PermissionDenied { message })
    }

    pub fn check_name(&self, name: &str) -> Result<(), RequestError> {
        match &self.grant {
            Grant::Operator => Ok(()),
            Grant::Roots(names) if names.contains(name) => Ok(()),
            _ => Err(RequestError::PermissionDenied {
                message: format!("the token does not grant name={:?}", format!("{name:.128}")),
            }),
        }
    }
}

/// What the holder of a node's private key can request: a token, and whatever revokes all tokens.
fn is_recovery(request: &ControlRequest) -> bool {
    match request {
        ControlRequest::PutToken { .. }
        | ControlRequest::AllocateSequence
        | ControlRequest::GetClusterMap
        | ControlRequest::AdmitSecondNode
        | ControlRequest::PreviewRecovery { .. }
        | ControlRequest::StartRecovery { .. } => true,
        ControlRequest::Sequenced { request, .. } => {
            matches!(**request, ControlRequest::PutToken { .. })
        }
        _ => false,
    }
}

fn is_inspection(body: &RequestBody) -> bool {
    match body {
        RequestBody::Shard(_, ShardRequest::Inspect(Query::DeadLetter { .. })) => false,
        RequestBody::Shard(_, ShardRequest::Inspect(_) | ShardRequest::GetGeneration(_))
        | RequestBody::Control(
            ControlRequest::GetClusterMap
            | ControlRequest::GetCommittedClusterMap
            | ControlRequest::ListAuditRecords { .. }
            | ControlRequest::ListNames { .. }
            | ControlRequest::ResolveName { .. },
        ) => true,
        RequestBody::Control(ControlRequest::Rollout(request)) => matches!(
            **request,
            RolloutRequest::Get { .. }
                | RolloutRequest::List { .. }
                | RolloutRequest::ListTargets { .. }
        ),
        _ => false,
    }
}

/// The valid tokens by the hash of their text. Comparing hashes leaks nothing through timing.
#[derive(Default)]
pub(crate) struct CallerTable(HashMap<[u8; 32], Arc<Caller>>);

impl CallerTable {
    /// Keeps the [`Caller`] of each unchanged token.
    pub fn update_tokens(&mut self, map: &ClusterMap) {
        let callers = map.tokens.iter().map(|(&token, record)| {
            let caller = self.0.remove(&record.secret_hash);
            let caller = caller
                .filter(|caller| caller.principal.token == token && caller.grant == record.grant)
                .unwrap_or_else(|| {
                    Arc::new(Caller::new(token, map.get_client_id(token), record.grant.clone()))
                });
            (record.secret_hash, caller)
        });
        let callers = Vec::from_iter(callers);
        self.0.retain(|_, caller| caller.is_key_holder());
        self.0.extend(callers);
    }

    pub fn add_recovery_token(&mut self, text: &str) {
        let caller =
            Caller::new(TokenId::NODE, ClientId::default(), Grant::Roots(Default::default()));
        self.0.insert(hash_token(text), Arc::new(caller));
    }

    pub fn authenticate(&self, headers: &HeaderMap) -> Result<Arc<Caller>, Status> {
        let credentials = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let (_, token) = credentials
            .and_then(|credentials| credentials.split_once(' '))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
            .ok_or_else(|| {
                Status::unauthenticated("expected header Authorization: Bearer TOKEN")
            })?;
        self.0.get(&hash_token(token)).cloned().ok_or_else(describe_invalid_token)
    }
}

pub(crate) fn describe_invalid_token() -> Status {
    Status::unauthenticated("the token is unknown or revoked")
}

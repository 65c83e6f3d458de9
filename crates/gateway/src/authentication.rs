//! Bearer tokens, checked against the cached cluster map.

use std::{collections::HashMap, sync::Arc};

use axum::http::{HeaderMap, header::AUTHORIZATION};
use tonic::Status;
use vatwork_api::token::hash_token;
use vatwork_client::get_unix_time_us;
use vatwork_types::{
    ClientId, TokenId,
    backup::BackupRequest,
    cluster_map::{ClusterMap, Grant, ReleaseScope},
    control::ControlRequest,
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
    /// The Unix time in microseconds at which the token expires.
    expiry_time_us: Option<u64>,
    /// Held while the node's status is computed for the token, which occupies the event loop.
    pub status_lock: tokio::sync::Mutex<()>,
    /// Makes requests on the token's behalf. Created on first use.
    pub local_client: tokio::sync::OnceCell<LocalClient>,
}

impl Caller {
    fn new(token: TokenId, client: ClientId, grant: Grant, expiry_time_us: Option<u64>) -> Self {
        let principal = Principal { token, client, is_operator: grant.is_operator() };
        Self {
            principal,
            grant,
            expiry_time_us,
            status_lock: Default::default(),
            local_client: Default::default(),
        }
    }

    pub fn check_expiry(&self) -> Result<(), Status> {
        match self.expiry_time_us {
            Some(time_us) if time_us <= get_unix_time_us() => Err(describe_expired_token()),
            _ => Ok(()),
        }
    }

    /// No token's text leads to this caller.
    pub fn for_rollout_driver() -> Self {
        Self::new(
            TokenId::ROLLOUT_DRIVER,
            ClientId(TokenId::ROLLOUT_DRIVER.0),
            Grant::Operator,
            None,
        )
    }

    /// Whether the caller presented this node's recovery token.
    pub fn is_key_holder(&self) -> bool {
        self.principal.token == TokenId::NODE
    }

    pub fn find_inspector(&self) -> Option<Inspector> {
        (self.grant.is_operator() || matches!(self.grant, Grant::Viewer | Grant::StateViewer))
            .then_some(Inspector(self.principal.token))
    }

    pub fn can_use_sessions(&self) -> bool {
        self.grant.has_sessions()
    }

    pub fn has_audited_calls(&self) -> bool {
        self.grant == Grant::Operator
    }

    /// Says why `body` is refused for a token without sessions.
    pub fn describe_refusal(&self, body: &RequestBody) -> String {
        let advice = match &self.grant {
            Grant::Viewer if is_inspection(body) => {
                ": reading state needs `--viewer --read-state`".to_owned()
            }
            Grant::Release(ReleaseScope { labels, .. }) => format!(
                ": a release token can only upload modules, and run the rollouts that select labels={labels:?}"
            ),
            _ => String::new(),
        };
        format!("the token's grant does not cover this request{advice}")
    }

    /// A viewer, release, backup or recovery token acts as an operator in exactly the requests that it covers.
    pub fn get_principal_for(&self, body: &RequestBody) -> Principal {
        let is_operator = match self.grant {
            Grant::Operator | Grant::UnauditedOperator => true,
            Grant::Roots(_) => {
                self.is_key_holder()
                    && matches!(body, RequestBody::Control(request) if is_recovery(request))
            }
            Grant::Consumer(_) => matches!(
                body,
                RequestBody::Shard(_, ShardRequest::ReadStream(read)) if self.grant.can_read_stream(&read.stream)
            ),
            Grant::Viewer => is_inspection(body) && !reads_state(body),
            Grant::StateViewer => is_inspection(body),
            Grant::Release(_) => is_release(body),
            Grant::Backup => matches!(
                body,
                RequestBody::Backup(
                    _,
                    BackupRequest::Cut(..)
                        | BackupRequest::CapturedCut(..)
                        | BackupRequest::Feed(..)
                ) | RequestBody::Shard(_, ShardRequest::ConfirmStreamBackup(_))
                    | RequestBody::Control(
                        ControlRequest::RecordAction { .. }
                            | ControlRequest::RecordActions(_)
                            | ControlRequest::ConfirmBackup { .. }
                            | ControlRequest::ClaimBackup { .. }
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
            grant if grant.is_operator() => Ok(()),
            grant if grant.get_roots().is_some_and(|names| names.contains(name)) => Ok(()),
            _ => Err(RequestError::PermissionDenied {
                message: format!("the token does not grant name={:?}", format!("{name:.128}")),
            }),
        }
    }

    /// The refusal does not depend on whether the stream exists.
    pub fn check_stream(&self, name: &str) -> Result<(), RequestError> {
        if self.grant.can_read_stream(name) {
            return Ok(());
        }
        let name = format!("{name:.128}");
        let message =
            format!("the token does not grant stream={name:?}; see `token create --stream`");
        Err(RequestError::PermissionDenied { message })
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

/// What a release token can request. The control group checks the scope of each rollout, and only the gateway
/// sends `RecordActions`.
fn is_release(body: &RequestBody) -> bool {
    matches!(
        body,
        RequestBody::Control(
            ControlRequest::PutModule { .. }
                | ControlRequest::Rollout(_)
                | ControlRequest::RecordActions(_)
        )
    )
}

fn reads_state(body: &RequestBody) -> bool {
    matches!(body, RequestBody::Shard(_, ShardRequest::Inspect(query)) if query.reads_state())
}

fn is_inspection(body: &RequestBody) -> bool {
    match body {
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
                    let expiry_time_us = map.token_expiry_times.get(&token).copied();
                    Arc::new(Caller::new(
                        token,
                        map.get_client_id(token),
                        record.grant.clone(),
                        expiry_time_us,
                    ))
                });
            (record.secret_hash, caller)
        });
        let callers = Vec::from_iter(callers);
        self.0.retain(|_, caller| caller.is_key_holder());
        self.0.extend(callers);
    }

    pub fn add_recovery_token(&mut self, text: &str) {
        let caller =
            Caller::new(TokenId::NODE, ClientId::default(), Grant::Roots(Default::default()), None);
        self.0.insert(hash_token(text), Arc::new(caller));
    }

    pub fn authenticate(&self, headers: &HeaderMap) -> Result<Arc<Caller>, Status> {
        let token = parse_bearer_token(headers)?;
        self.0.get(&hash_token(token)).cloned().ok_or_else(describe_invalid_token)
    }
}

pub(crate) fn parse_bearer_token(headers: &HeaderMap) -> Result<&str, Status> {
    let credentials = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    credentials
        .and_then(|credentials| credentials.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .map(|(_, token)| token)
        .ok_or_else(|| Status::unauthenticated("expected header Authorization: Bearer TOKEN"))
}

pub(crate) fn describe_invalid_token() -> Status {
    Status::unauthenticated("the token is unknown or revoked, or has expired")
}

pub(crate) fn describe_expired_token() -> Status {
    Status::unauthenticated("the token has expired")
}

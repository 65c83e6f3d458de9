//! Bearer tokens, checked against the cached cluster map.

use std::{collections::HashMap, sync::Arc};

use axum::http::{HeaderMap, header::AUTHORIZATION};
use tonic::Status;
use vatwork_api::token::hash_token;
use vatwork_types::{
    TokenId,
    cluster_map::{ClusterMap, Grant},
    request::{Principal, RequestError},
};

use crate::{http::MAX_BUFFERED_BODY_BYTES, local_client::LocalClient};

/// The holder of one valid token.
pub(crate) struct Caller {
    pub principal: Principal,
    grant: Grant,
    /// In bytes.
    pub body_budget: tokio::sync::Semaphore,
    /// Makes requests on the token's behalf. Created on first use.
    pub local_client: tokio::sync::OnceCell<LocalClient>,
}

impl Caller {
    fn new(token: TokenId, grant: Grant) -> Self {
        let principal = Principal { token, is_operator: grant == Grant::Operator };
        let body_budget = tokio::sync::Semaphore::new(MAX_BUFFERED_BODY_BYTES);
        Self { principal, grant, body_budget, local_client: Default::default() }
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
            Grant::Roots(names) if !names.contains(name) => Err(RequestError::PermissionDenied {
                message: format!("the token does not grant name={:?}", format!("{name:.128}")),
            }),
            _ => Ok(()),
        }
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
                .unwrap_or_else(|| Arc::new(Caller::new(token, record.grant.clone())));
            (record.secret_hash, caller)
        });
        self.0 = callers.collect();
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

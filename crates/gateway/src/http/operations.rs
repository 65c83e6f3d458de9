//! Operators' routes: state, queues, resumption, moves, traces, tokens and the audit log. Each is one method of the Rust
//! client, which runs with the caller's token.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use axum::{
    Json, Router,
    body::Bytes,
    extract::FromRequestParts,
    http::{HeaderMap, StatusCode, request::Parts},
    middleware::map_request,
    response::IntoResponse,
    routing::{delete, get, post},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::json;
use vatwork_abi::services::{MoveArguments, SkipArguments};
use vatwork_api::token::generate_token;
use vatwork_client::{Client, ClientConfig, Error, Operator, RevocationStatus};
use vatwork_types::{
    TokenId, TraceId,
    cluster_map::{ClusterMap, Grant},
    control::ClientChoice,
};

use super::{
    ApiError,
    message::{ApiResult, Context, Head, refuse_parameters},
};
use crate::{Gateway, authentication::parse_bearer_token};

/// How long a request waits until this node's map has a new token, or a revocation.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(5);
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) fn build_routes() -> Router<Gateway> {
    Router::new()
        .route("/v1/components/{name}/state", get(read_state))
        .route("/v1/components/{name}/queue", get(read_queue))
        .route("/v1/components/{name}/resume", post(resume_component))
        .route("/v1/components/{name}/move", post(move_component))
        .route("/v1/traces/{trace}", get(list_trace))
        .route("/v1/audit", get(list_audit_records))
        .route("/v1/tokens", get(list_tokens).post(create_token))
        .route("/v1/tokens/{token}", delete(revoke_token).layer(map_request(refuse_parameters)))
}

/// The query parameter `cursor`. It must precede [`Head`], which refuses any other.
struct PageStart<T>(Option<T>);

impl<T: std::str::FromStr<Err: std::fmt::Display>> FromRequestParts<Gateway> for PageStart<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &Gateway) -> ApiResult<Self> {
        let Some(text) = parts.uri.query().and_then(|query| query.strip_prefix("cursor=")) else {
            return Ok(Self(None));
        };
        let cursor = text
            .parse()
            .map_err(|error| ApiError::from_invalid_input(format!("invalid cursor: {error}")))?;
        parts.uri = parts.uri.path().parse().map_err(ApiError::from_invalid_input)?;
        Ok(Self(Some(cursor)))
    }
}

pub(super) async fn create_operator(context: &Context) -> ApiResult<Operator> {
    if context.idempotency_key.is_some() {
        return Err(ApiError::from_invalid_input("this path does not use an Idempotency-Key"));
    }
    Ok(Operator::new(&context.get_local_client().await?.client))
}

/// An empty body stands for `{}`.
fn parse_body<T: DeserializeOwned>(body: &[u8]) -> ApiResult<T> {
    serde_json::from_slice(if body.is_empty() { b"{}" } else { body })
        .map_err(|error| ApiError::from_invalid_input(format!("invalid JSON: {error}")))
}

async fn read_state(
    PageStart(cursor): PageStart<vatwork_client::Cursor>,
    Head(context, name): Head<String>,
) -> ApiResult {
    let operator = create_operator(&context).await?;
    let component = operator.resolve_component(&name).await?;
    Ok(Json(operator.read_state(component, cursor.unwrap_or_default()).await?).into_response())
}

async fn read_queue(
    PageStart(cursor): PageStart<vatwork_client::Cursor>,
    Head(context, name): Head<String>,
) -> ApiResult {
    let operator = create_operator(&context).await?;
    let component = operator.resolve_component(&name).await?;
    Ok(Json(operator.read_queue(component, cursor.unwrap_or_default()).await?).into_response())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ResumeBody {
    #[serde(default)]
    skip: bool,
    trap: Option<u64>,
}

async fn resume_component(Head(context, name): Head<String>, body: Bytes) -> ApiResult {
    context.caller.check_operator()?;
    let ResumeBody { skip, trap } = parse_body(&body)?;
    if trap.is_some() && !skip {
        return Err(ApiError::from_invalid_input("trap requires \"skip\": true"));
    }
    let operator = create_operator(&context).await?;
    let component = operator.resolve_component(&name).await?;
    let result =
        operator.resume_and_observe(component, skip.then_some(SkipArguments { trap })).await;
    finish_admin_request(&operator, result).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MoveBody {
    shard: u32,
    max_pause_ms: Option<u64>,
    pin: Option<bool>,
}

async fn move_component(Head(context, name): Head<String>, body: Bytes) -> ApiResult {
    context.caller.check_operator()?;
    let MoveBody { shard, max_pause_ms, pin } = parse_body(&body)?;
    let operator = create_operator(&context).await?;
    let component = operator.resolve_component(&name).await?;
    let arguments = MoveArguments { shard, max_pause_ms, pin: pin.unwrap_or(true) };
    finish_admin_request(&operator, operator.move_component(component, arguments).await).await
}

async fn finish_admin_request(
    operator: &Operator,
    result: Result<impl Serialize, Error>,
) -> ApiResult {
    // A session that stays open expires.
    let _ = operator.get_pool().close_sessions().await;
    match result {
        Err(Error::Service(error)) => Err(ApiError::new(StatusCode::CONFLICT, "conflict", error)),
        result => Ok(Json(result?).into_response()),
    }
}

async fn list_trace(Head(context, trace): Head<u64>) -> ApiResult {
    let events = create_operator(&context).await?.list_trace_rows(TraceId(trace)).await?;
    Ok(Json(json!({"events": events})).into_response())
}

async fn list_audit_records(
    PageStart(after): PageStart<u64>,
    Head(context, ()): Head<()>,
) -> ApiResult {
    let records = create_operator(&context).await?.list_audit_records(after).await?;
    let cursor = records.last().map(|record| record.sequence.to_string());
    Ok(Json(json!({"records": records, "cursor": cursor})).into_response())
}

async fn list_tokens(Head(context, ()): Head<()>) -> ApiResult {
    Ok(Json(json!({"tokens": create_operator(&context).await?.list_tokens().await?}))
        .into_response())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TokenBody {
    label: String,
    grant: Grant,
    expires_in_s: Option<u64>,
    #[serde(default)]
    client: ClientChoice,
}

async fn create_token(Head(context, ()): Head<()>, body: Bytes) -> ApiResult {
    context.caller.check_operator()?;
    let TokenBody { label, grant, expires_in_s, client } = parse_body(&body)?;
    let (operator, token) = (create_operator(&context).await?, generate_token(&label, grant));
    operator.register_token(&token, client, expires_in_s.map(Duration::from_secs)).await?;
    wait_for_own_map(&operator).await;
    Ok(Json(json!({"id": token.id, "label": label, "token": token.text})).into_response())
}

/// Succeeds only once no shard accepts the token, unless it is the caller's.
async fn revoke_token(Head(context, token): Head<u64>, headers: HeaderMap) -> ApiResult {
    let operator = create_operator(&context).await?;
    if context.caller.principal.token == TokenId(token) {
        return revoke_own_token(&context.gateway, &operator, TokenId(token)).await;
    }
    operator.revoke_token(TokenId(token)).await?;
    let cause = match wait_for_revocation(&context.gateway, &operator, &headers).await {
        Ok(RevocationStatus { unconfirmed_nodes, is_enforced: true }) => {
            let body = json!({"id": token, "unconfirmed_nodes": unconfirmed_nodes});
            return Ok(Json(body).into_response());
        }
        Ok(RevocationStatus { unconfirmed_nodes, .. }) => {
            let nodes = Vec::from_iter(unconfirmed_nodes.into_iter().map(|node| node.0));
            format!("nodes={nodes:?} may accept it until they reach the cluster")
        }
        Err(error) => format!("the other nodes could not be checked: {error}"),
    };
    let message =
        format!("token={token} is revoked, but {cause}; repeat the request to check again");
    Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message)
        .with_unknown_outcome(true))
}

/// The other nodes cannot be asked with the revoked `token`, so they stay unconfirmed.
async fn revoke_own_token(gateway: &Gateway, operator: &Operator, token: TokenId) -> ApiResult {
    // The revocation can end this request before its response arrives.
    let result = operator.revoke_token(token).await;
    let timeout = if result.is_ok() { PROPAGATION_TIMEOUT } else { Duration::ZERO };
    let Some(map) =
        wait_for_local_map(gateway, timeout, |map| map.revoked_tokens.contains(&token)).await
    else {
        result?;
        let message = format!(
            "token={token} is revoked, but this node accepts it until it reaches the cluster"
        );
        return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message)
            .with_unknown_outcome(true));
    };
    let nodes = Vec::from_iter(map.nodes.keys().filter(|&&node| node != gateway.0.node));
    Ok(Json(json!({"id": token, "unconfirmed_nodes": nodes})).into_response())
}

/// `None` if this node's map still fails `predicate` after `timeout`.
async fn wait_for_local_map(
    gateway: &Gateway,
    timeout: Duration,
    predicate: impl Fn(&ClusterMap) -> bool,
) -> Option<Arc<ClusterMap>> {
    let deadline = tokio::time::Instant::now() + timeout;
    loop {
        let map = gateway.0.tables.lock().map.clone().filter(|map| predicate(map));
        if map.is_some() || tokio::time::Instant::now() >= deadline {
            return map;
        }
        tokio::time::sleep(MAP_POLL_INTERVAL).await;
    }
}

/// Asks the other nodes at their client addresses, with the caller's token from `headers`. Behind NAT, this node
/// cannot reach its own.
async fn wait_for_revocation(
    gateway: &Gateway,
    local_operator: &Operator,
    headers: &HeaderMap,
) -> Result<RevocationStatus, Error> {
    let map = local_operator.get_committed_cluster_map().await?;
    let local_map =
        wait_for_local_map(gateway, PROPAGATION_TIMEOUT, |local| local.version >= map.version)
            .await;
    let confirmed_node = local_map.map(|_| gateway.0.node);
    if map.nodes.keys().all(|&node| Some(node) == confirmed_node) {
        return Ok(RevocationStatus { unconfirmed_nodes: BTreeSet::new(), is_enforced: true });
    }
    let config = ClientConfig {
        endpoints: map.nodes.values().map(|node| node.client_address.clone()).collect(),
        token: parse_bearer_token(headers)?.to_owned(),
        ca_certificate: gateway.0.ca_certificate.clone(),
    };
    Ok(Operator::new(&Client::connect(&config).await?)
        .wait_for_revocation(&map, confirmed_node, |_| {})
        .await)
}

/// The local client reaches no other node.
async fn wait_for_own_map(operator: &Operator) {
    if let Ok(mut map) = operator.get_committed_cluster_map().await {
        let node = operator.get_client().get_topology().source_node;
        map.nodes.retain(|&other, _| other == node);
        operator.wait_for_map_propagation(&map, PROPAGATION_TIMEOUT).await;
    }
}

//! The HTTP/JSON API, described by `docs/openapi.yaml`.

mod body;
mod components;
mod direct_route;
mod error;
mod key_deadlines;
mod key_search;
mod keyed_sessions;
mod message;
mod operations;
mod predecessors;
mod rollouts;
mod sessions;
mod streams;
mod submitted_command;
mod targets;
mod unchecked_keys;

use axum::{
    Router,
    extract::DefaultBodyLimit,
    http::{StatusCode, header::CONTENT_TYPE},
    middleware::{from_fn_with_state, map_request},
    routing::{delete, get, post},
};
pub(crate) use body::{check_encodings, discard_body, read_body};
pub(crate) use direct_route::DirectRoute;
pub use error::ApiError;
pub(crate) use key_deadlines::KeyDeadlines;
pub(crate) use key_search::{may_store_keys, query_key};
pub(crate) use targets::Targets;
pub(crate) use unchecked_keys::{has_idempotency_key, mark_inconclusive_error};
use vatwork_api::json::MAX_JSON_BYTES;

use crate::{Gateway, isolation::refuse_while_cut_off};

const OPENAPI_DOCUMENT: &str = include_str!("../../../../docs/openapi.yaml");

pub(crate) fn build_router(gateway: Gateway) -> Router {
    let reference_path = "/v1/sessions/{session}/references/{reference}";
    Router::new()
        .route("/v1/openapi.yaml", get(([(CONTENT_TYPE, "application/yaml")], OPENAPI_DOCUMENT)))
        .route("/v1/components/{name}/results/{key}", get(components::fetch_result))
        .route("/v1/sessions/{session}", delete(sessions::close_session))
        .route("/v1/sessions/{session}/import/{name}", post(sessions::import_name))
        .route("/v1/sessions/{session}/results/{key}", get(sessions::fetch_result))
        .route(reference_path, delete(sessions::release_reference))
        .route(&format!("{reference_path}/watch"), post(sessions::watch_promise))
        .route(&format!("{reference_path}/monitor"), post(sessions::monitor_object))
        .route(&format!("{reference_path}/check-proof/{{proof}}"), post(sessions::check_proof))
        // This applies to the routes above. Those below read their bodies.
        .route_layer(map_request(message::refuse_parameters))
        .route("/v1/components/{name}/call/{method}", post(components::invoke_method::<false>))
        .route("/v1/components/{name}/send/{method}", post(components::invoke_method::<true>))
        .route("/v1/components/{name}/generation", get(components::get_generation))
        .route("/v1/sessions", post(sessions::open_session))
        .route(&format!("{reference_path}/call/{{method}}"), post(sessions::invoke_method::<false>))
        .route(&format!("{reference_path}/send/{{method}}"), post(sessions::invoke_method::<true>))
        .route("/v1/streams/{name}/read", post(streams::read_stream))
        .merge(rollouts::build_routes())
        .merge(operations::build_routes())
        .route_layer(from_fn_with_state(gateway.clone(), refuse_while_cut_off))
        .method_not_allowed_fallback(async |method: axum::http::Method| {
            let message = format!("this path does not allow HTTP method={method}; see the Allow header (calls use POST)");
            ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "invalid_request", message).into_conclusive()
        })
        .fallback(async || {
            ApiError::new(StatusCode::NOT_FOUND, "not_found", "no such path; see /v1/openapi.yaml").into_conclusive()
        })
        .layer(DefaultBodyLimit::max(MAX_JSON_BYTES))
        .with_state(gateway)
}

//! The data routes. Each runs on the observer of the caller's token.

use std::{collections::HashMap, sync::Arc};

use axum::{
    Json, Router,
    extract::{FromRequestParts, Path, Query},
    http::{StatusCode, header, request::Parts},
    response::{IntoResponse, Response},
    routing::get,
};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::{runtime::Handle, sync::Mutex};
use vatwork_client::{ClientConfig, Error};
use vatwork_gateway::{ApiError, Inspector};
use vatwork_types::{RolloutId, TokenId, request::RequestError};

use crate::{
    assets::build_asset_routes,
    components::{SearchParameters, search_components, summarize_problems},
    details::{PageStarts, describe_component},
    observer::{Observer, WeakObserver},
    rollouts::{PageStart, describe_rollout, list_current_rollouts, list_rollouts},
};

struct Dashboard {
    client_address: String,
    ca_certificate: String,
    observers: Mutex<HashMap<TokenId, WeakObserver>>,
}

/// `client_address` is this node's own, and `ca_certificate` is PEM text.
pub fn build_routes(client_address: String, ca_certificate: String) -> Router {
    let dashboard = Dashboard { client_address, ca_certificate, observers: Mutex::default() };
    Router::new()
        .route("/v1/dashboard/overview", get(serve_overview))
        .route("/v1/dashboard/nodes", get(serve_other_nodes))
        .route("/v1/dashboard/components", get(serve_search))
        .route("/v1/dashboard/components/{component}", get(serve_component))
        .route("/v1/dashboard/rollouts", get(serve_rollouts))
        .route("/v1/dashboard/rollouts/{rollout}", get(serve_rollout))
        .with_state(Arc::new(dashboard))
        .merge(build_asset_routes())
}

/// The observer of a token that may inspect the cluster.
struct Viewer(Arc<Observer>);

impl FromRequestParts<Arc<Dashboard>> for Viewer {
    type Rejection = ApiError;

    async fn from_request_parts(
        request: &mut Parts,
        dashboard: &Arc<Dashboard>,
    ) -> Result<Self, ApiError> {
        let (token_id, token) = find_inspector_token(request).ok_or_else(|| {
            let message = "the dashboard requires an operator token or a viewer token".to_owned();
            RequestError::PermissionDenied { message }
        })?;
        let mut observers = dashboard.observers.lock().await;
        observers.retain(|_, observer| observer.strong_count() > 0);
        let observer = match observers.get(&token_id).and_then(WeakObserver::upgrade) {
            Some(observer) => observer,
            None => {
                let endpoints = vec![dashboard.client_address.clone()];
                let ca_certificate = dashboard.ca_certificate.clone();
                Observer::start(ClientConfig { endpoints, token, ca_certificate }).await?
            }
        };
        observers.insert(token_id, Arc::downgrade(&observer));
        observer.request_signal.notify_one();
        Ok(Self(observer))
    }
}

/// Like [`Query`], with an error that the page can show. A page passes on its URL's parameters.
struct Parameters<T>(T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Parameters<T> {
    type Rejection = ApiError;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, ApiError> {
        Query::try_from_uri(&request.uri)
            .map(|Query(parameters)| Self(parameters))
            .map_err(ApiError::from_invalid_input)
    }
}

/// The gateway has authenticated the token.
fn find_inspector_token(request: &Parts) -> Option<(TokenId, String)> {
    let &Inspector(token_id) = request.extensions.get()?;
    let (_, token) = request.headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    Some((token_id, token.to_owned()))
}

/// Keeps `task` and the encoding of its result off the node's event loop.
async fn run_on_thread<T: IntoResponse>(
    runtime: Handle,
    task: impl Future<Output = Result<T, Error>> + Send + 'static,
) -> Response {
    let task = runtime.spawn(async { task.await.map_err(ApiError::from).into_response() });
    let response = task
        .await
        .map_err(|error| ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", error));
    ([(header::CACHE_CONTROL, "no-store")], response).into_response()
}

async fn serve_overview(Viewer(observer): Viewer) -> Response {
    run_on_thread(observer.runtime.clone(), async move {
        let problems = summarize_problems(&observer);
        let mut overview = Value::clone(&*observer.get_overview().await?);
        overview["problems"] = problems;
        overview["rollouts"] = list_current_rollouts(&observer);
        Ok(Json(overview))
    })
    .await
}

/// The client addresses of the nodes whose dashboards can replace this one.
async fn serve_other_nodes(Viewer(observer): Viewer) -> Response {
    let topology = observer.operator.get_client().get_topology();
    let mut addresses = topology.nodes.clone();
    addresses.retain(|_, address| *address != observer.address);
    ([(header::CACHE_CONTROL, "no-store")], Json(addresses)).into_response()
}

async fn serve_search(
    Viewer(observer): Viewer,
    Parameters(search): Parameters<SearchParameters>,
) -> Response {
    run_on_thread(observer.runtime.clone(), async move {
        Ok(Json(search_components(&observer, &search).await))
    })
    .await
}

async fn serve_component(
    Viewer(observer): Viewer,
    Path(component): Path<String>,
    Parameters(starts): Parameters<PageStarts>,
) -> Result<Response, ApiError> {
    let component = component.parse().map_err(ApiError::from_invalid_input)?;
    let runtime = observer.runtime.clone();
    Ok(run_on_thread(runtime, async move {
        describe_component(&observer, component, starts).await.map(Json)
    })
    .await)
}

async fn serve_rollouts(
    Viewer(observer): Viewer,
    Parameters(start): Parameters<PageStart>,
) -> Response {
    run_on_thread(observer.runtime.clone(), async move {
        list_rollouts(&observer, start).await.map(Json)
    })
    .await
}

async fn serve_rollout(
    Viewer(observer): Viewer,
    Path(rollout): Path<String>,
    Parameters(start): Parameters<PageStart>,
) -> Result<Response, ApiError> {
    let rollout = RolloutId(rollout.parse().map_err(ApiError::from_invalid_input)?);
    let runtime = observer.runtime.clone();
    Ok(run_on_thread(runtime, async move {
        describe_rollout(&observer, rollout, start).await.map(Json)
    })
    .await)
}

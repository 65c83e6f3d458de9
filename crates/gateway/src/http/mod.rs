//! The HTTP/JSON API.

mod error;

use axum::Router;
pub(crate) use error::ApiError;

use crate::Gateway;

pub(crate) fn build_router(gateway: Gateway) -> Router {
    Router::new().with_state(gateway)
}

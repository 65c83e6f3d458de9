//! A keyed request may repeat one that has run. So its error has an unknown outcome, unless the
//! error is conclusive: see [`ApiError::into_conclusive`].

use axum::{
    http::Request,
    response::{IntoResponse, Response},
};

use super::{ApiError, message::IDEMPOTENCY_KEY};

/// Whether `request` has an idempotency key, in its header or in `/v1/*/*/results/{key}`.
pub(crate) fn has_idempotency_key<B>(request: &Request<B>) -> bool {
    request.headers().contains_key(IDEMPOTENCY_KEY)
        || request.uri().path().split('/').nth(4) == Some("results")
}

/// Sets `outcome_unknown` if `response`, to a keyed request, is an inconclusive error.
pub(crate) fn mark_inconclusive_error(mut response: Response) -> Response {
    match response.extensions_mut().remove::<ApiError>() {
        Some(error) => error.with_unknown_outcome(true).into_response(),
        None => response,
    }
}

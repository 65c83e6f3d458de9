//! Reads a request's whole body before any response.
//!
//! HTTP/2 resets a stream that is answered while its body is still arriving, and some clients then
//! report an error instead of the response.

use std::time::Duration;

use axum::{body::Body, http::StatusCode};
use futures::StreamExt;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};
use vatwork_api::json::MAX_JSON_BYTES;

use super::{
    ApiError,
    message::{ApiResult, describe_excess},
};
use crate::exchange::OVERLOADED;

/// The bodies of one token's unanswered requests on one node, apart from small ones.
pub(crate) const MAX_BUFFERED_BODY_BYTES: usize = 32 << 20;
const SMALL_BODY_BYTES: usize = 4096;
/// A longer body is refused before it ends.
const MAX_DISCARDED_BYTES: usize = 4 * MAX_JSON_BYTES;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);

/// The permit covers the body's part of `budget`.
pub(crate) async fn read_body(
    body: Body,
    budget: &Semaphore,
) -> ApiResult<(Vec<u8>, SemaphorePermit<'_>)> {
    let mut chunks = body.into_data_stream();
    let read_chunks = async {
        let mut result = Ok((Vec::new(), budget.try_acquire_many(0).or(Err(OVERLOADED))?));
        let mut byte_count = 0;
        while byte_count <= MAX_DISCARDED_BYTES
            && let Some(chunk) = chunks.next().await
        {
            let chunk = chunk.map_err(ApiError::from_invalid_input)?;
            byte_count += chunk.len();
            result = result.and_then(|(mut contents, mut permit)| {
                if byte_count > MAX_JSON_BYTES {
                    return Err(describe_excess(format!(
                        "the body exceeds limit={MAX_JSON_BYTES} bytes"
                    )));
                }
                if byte_count > SMALL_BODY_BYTES {
                    permit.merge(budget.try_acquire_many(chunk.len() as u32).or(Err(OVERLOADED))?);
                }
                contents.extend_from_slice(&chunk);
                Ok((contents, permit))
            });
        }
        result
    };
    timeout(BODY_TIMEOUT, read_chunks).await.unwrap_or_else(|_| {
        let message = format!("the body did not arrive within timeout={BODY_TIMEOUT:?}");
        Err(ApiError::new(StatusCode::REQUEST_TIMEOUT, "invalid_request", message))
    })
}

//! Reads a request's whole body before any response.
//!
//! HTTP/2 resets a stream that is answered while its body is still arriving, and some clients then
//! report an error instead of the response.

use axum::{
    body::{Body, Bytes},
    http::StatusCode,
};
use futures::StreamExt;
use tokio::time::timeout;
use vatwork_api::json::MAX_JSON_BYTES;

use super::{
    ApiError,
    message::{ApiResult, describe_excess},
};
use crate::{
    budget::{Budget, Holder, Lease},
    exchange::OVERLOADED,
    limits::{TRANSFER_TIMEOUT, UNCHARGED_BYTES},
};

/// A longer body is refused before it ends.
const MAX_DISCARDED_BYTES: usize = 4 * MAX_JSON_BYTES;

/// The lease covers the body's part of `budget`.
pub(crate) async fn read_body(
    body: Body,
    budget: &Budget,
    holder: &Holder,
) -> ApiResult<(Vec<u8>, Option<Lease>)> {
    let mut result = Ok((Vec::new(), None));
    visit_chunks(body, |chunk| {
        let Ok((contents, lease)) = &mut result else { return };
        lease.iter_mut().for_each(Lease::renew);
        let byte_count = contents.len() + chunk.len();
        if byte_count > MAX_JSON_BYTES {
            result = Err(describe_excess(format!("the body exceeds limit={MAX_JSON_BYTES} bytes")));
        } else if byte_count <= UNCHARGED_BYTES || budget.try_extend(holder, lease, chunk.len()) {
            contents.extend_from_slice(&chunk);
        } else {
            result = Err(OVERLOADED.into());
        }
    })
    .await?;
    let (contents, lease) = result?;
    Ok((contents, lease.map(Lease::pin)))
}

pub(crate) async fn discard_body(body: Body) {
    // The caller has a more relevant error to report.
    let _ = visit_chunks(body, drop).await;
}

async fn visit_chunks(body: Body, mut visit: impl FnMut(Bytes)) -> ApiResult<()> {
    let mut chunks = body.into_data_stream();
    let read_chunks = async {
        let mut byte_count = 0;
        while byte_count <= MAX_DISCARDED_BYTES
            && let Some(chunk) = chunks.next().await
        {
            let chunk = chunk.map_err(ApiError::from_invalid_input)?;
            byte_count += chunk.len();
            visit(chunk);
        }
        Ok(())
    };
    timeout(TRANSFER_TIMEOUT, read_chunks).await.unwrap_or_else(|_| {
        let message = format!("the body did not arrive within timeout={TRANSFER_TIMEOUT:?}");
        Err(ApiError::new(StatusCode::REQUEST_TIMEOUT, "invalid_request", message))
    })
}

//! Reads a request's whole body before any response.
//!
//! HTTP/2 resets a stream that is answered while its body is still arriving, and some clients then
//! report an error instead of the response.

use axum::{
    body::{Body, Bytes},
    http::{
        HeaderMap, StatusCode,
        header::{CONTENT_ENCODING, TRANSFER_ENCODING},
    },
};
use futures::StreamExt;
use tokio::time::timeout;
use vatwork_abi::limits::MAX_MODULE_BYTES;
use vatwork_api::json::MAX_JSON_BYTES;

use super::{
    ApiError,
    message::{ApiResult, describe_excess},
    rollouts::MODULES_PATH,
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
    path: &str,
    budget: &Budget,
    holder: &Holder,
) -> ApiResult<(Vec<u8>, Option<Lease>)> {
    let max_bytes = if path == MODULES_PATH { MAX_MODULE_BYTES } else { MAX_JSON_BYTES };
    let mut result = Ok((Vec::new(), None));
    visit_chunks(body, |chunk| {
        let Ok((contents, lease)) = &mut result else { return };
        lease.iter_mut().for_each(Lease::renew);
        let byte_count = contents.len() + chunk.len();
        if byte_count > max_bytes {
            result = Err(describe_excess(format!("the body exceeds limit={max_bytes} bytes")));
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

/// Refuses a body that is compressed or otherwise encoded.
pub(crate) fn check_encodings(headers: &HeaderMap) -> ApiResult<()> {
    for (name, supported) in [(CONTENT_ENCODING, "identity"), (TRANSFER_ENCODING, "chunked")] {
        let values = headers.get_all(&name).into_iter();
        let unsupported = values
            .flat_map(|value| value.as_bytes().split(|byte| *byte == b','))
            .map(<[u8]>::trim_ascii)
            .find(|coding| {
                !coding.is_empty() && !coding.eq_ignore_ascii_case(supported.as_bytes())
            });
        if let Some(coding) = unsupported.map(String::from_utf8_lossy) {
            let message = format!("{name}={coding:.64} is not supported; send uncompressed JSON");
            let status = StatusCode::UNSUPPORTED_MEDIA_TYPE;
            return Err(ApiError::new(status, "invalid_request", message).into_conclusive());
        }
    }
    Ok(())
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

//! `POST /v1/streams/{name}/read`. A cursor of many shards would not fit in a request's head.

use std::time::Duration;

use axum::{Json, http::StatusCode, response::IntoResponse};
use serde::{Deserialize, Serialize};
use vatwork_client::{StreamError, StreamMember, StreamOptions, StreamStart};

use super::{
    ApiError,
    message::{ApiResult, Head, JsonText},
};

#[derive(Serialize, Deserialize)]
struct ReadBody {
    cursor: Option<String>,
    start: Option<StreamStart>,
    wait_ms: Option<u64>,
    limit: Option<usize>,
    only_backed_up: Option<bool>,
    skips_expired: Option<bool>,
    allows_rewind: Option<bool>,
    member: Option<StreamMember>,
}

pub(super) async fn read_stream(Head(context, name): Head<String>, text: JsonText) -> ApiResult {
    if context.idempotency_key.is_some() {
        return Err(ApiError::from_invalid_input("this path does not use an Idempotency-Key"));
    }
    let body: ReadBody = text.parse_parameters()?;
    let options = StreamOptions {
        cursor: body.cursor,
        start: body.start.unwrap_or_default(),
        wait: Duration::from_millis(body.wait_ms.unwrap_or_default()),
        limit: body.limit.unwrap_or(StreamOptions::MAX_LIMIT),
        only_backed_up: body.only_backed_up.unwrap_or_default(),
        skips_expired: body.skips_expired.unwrap_or_default(),
        allows_rewind: body.allows_rewind.unwrap_or_default(),
        member: body.member,
    };
    Ok(Json(context.gateway.read_stream(&context.caller, &name, &options).await?).into_response())
}

impl From<StreamError> for ApiError {
    fn from(error: StreamError) -> Self {
        let (status, kind) = match error {
            StreamError::InvalidCursor(_) => (StatusCode::BAD_REQUEST, "invalid_cursor"),
            StreamError::CursorInvalidated(_) => (StatusCode::CONFLICT, "cursor_invalidated"),
            // 410 is reserved for a component's termination.
            StreamError::CursorExpired(_) => (StatusCode::CONFLICT, "cursor_expired"),
            StreamError::Unavailable(_) => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            StreamError::Client(error) => return Self::from(error).with_unknown_outcome(false),
        };
        Self::new(status, kind, error)
    }
}

//! Error responses: `{"error": {"kind": ..., "message": ...}}`.

use axum::{
    Json,
    http::{
        HeaderValue, StatusCode,
        header::{RETRY_AFTER, WWW_AUTHENTICATE},
    },
    response::{IntoResponse, Response},
};
use serde::Serialize;
use vatwork_client::Error;
use vatwork_types::{ComponentId, overload::Cause, request::RequestError};

/// Any failure other than the rejection of a saved command.
#[derive(Clone, Debug, Serialize)]
pub struct ApiError {
    #[serde(skip)]
    status: StatusCode,
    #[serde(skip)]
    is_conclusive: bool,
    kind: &'static str,
    message: String,
    outcome_unknown: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    overload_cause: Option<Cause>,
    #[serde(skip_serializing_if = "Option::is_none")]
    overloaded_component: Option<ComponentId>,
}

impl ApiError {
    pub fn new(status: StatusCode, kind: &'static str, message: impl ToString) -> Self {
        Self {
            status,
            is_conclusive: false,
            kind,
            message: message.to_string(),
            outcome_unknown: false,
            retry_after_ms: None,
            overload_cause: None,
            overloaded_component: None,
        }
    }

    /// Sets whether the request may have taken effect.
    pub fn with_unknown_outcome(self, outcome_unknown: bool) -> Self {
        Self { outcome_unknown, ..self }
    }

    /// Keeps `outcome_unknown` as it is for a keyed request too. That requires a malformed request,
    /// a refusal by the shard that has looked up the key, or a 429, which asks for a repetition.
    pub(super) fn into_conclusive(self) -> Self {
        Self { is_conclusive: true, ..self }
    }

    /// For the error of a request that was sent to the shard that stores its key.
    pub(super) fn from_submission_error(error: Error) -> Self {
        let is_refusal = matches!(error, Error::Refused(_));
        let error = Self::from(error);
        if is_refusal { error.into_conclusive() } else { error }
    }

    pub fn from_invalid_input(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_request", message).into_conclusive()
    }
}

impl From<RequestError> for ApiError {
    fn from(error: RequestError) -> Self {
        let (status, kind) = match error {
            RequestError::Overloaded { .. } | RequestError::LoadShed { .. } => {
                return Error::from(error).into();
            }
            RequestError::UnknownSession { .. } => (StatusCode::NOT_FOUND, "unknown_session"),
            RequestError::NoStoredResult => (StatusCode::NOT_FOUND, "no_stored_result"),
            RequestError::Invalid { .. } | RequestError::UncheckedKey { .. } => {
                (StatusCode::BAD_REQUEST, "invalid_request")
            }
            RequestError::NotFound { .. } => (StatusCode::NOT_FOUND, "not_found"),
            RequestError::PermissionDenied { .. } | RequestError::TokenRevoked { .. } => {
                (StatusCode::FORBIDDEN, "permission_denied")
            }
            RequestError::Conflict { .. }
            | RequestError::OutOfSequence { .. }
            | RequestError::PredecessorRefused
            | RequestError::Moved { .. }
            | RequestError::ShardLost { .. }
            | RequestError::SessionFenced { .. } => (StatusCode::CONFLICT, "conflict"),
        };
        Self::new(status, kind, &error).with_unknown_outcome(error.is_outcome_unknown())
    }
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        let is_outcome_unknown = error.is_outcome_unknown();
        let api_error = match error {
            Error::Refused(error) => error.into(),
            Error::ResendRefused(_) => Self::new(StatusCode::CONFLICT, "resend_refused", error),
            Error::Overloaded { retry_after, overload } => Self {
                retry_after_ms: Some(retry_after.as_millis() as u64),
                overload_cause: Some(overload.cause),
                overloaded_component: overload.component,
                ..Self::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", error).into_conclusive()
            },
            Error::Unauthenticated(message) => {
                Self::new(StatusCode::UNAUTHORIZED, "unauthenticated", message)
            }
            error => Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", error),
        };
        api_error.with_unknown_outcome(is_outcome_unknown)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let header = match self.status {
            StatusCode::UNAUTHORIZED => {
                Some((WWW_AUTHENTICATE, HeaderValue::from_static("Bearer")))
            }
            StatusCode::TOO_MANY_REQUESTS => Some((RETRY_AFTER, HeaderValue::from_static("1"))),
            _ => None,
        };
        let mut response = render_error(self.status, &self);
        response.headers_mut().extend(header);
        if !self.is_conclusive && !self.outcome_unknown {
            response.extensions_mut().insert(self);
        }
        response
    }
}

pub(super) fn render_error(status: StatusCode, error: impl Serialize) -> Response {
    #[derive(Serialize)]
    struct ErrorBody<E> {
        error: E,
    }
    (status, Json(ErrorBody { error })).into_response()
}

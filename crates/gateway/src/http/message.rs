//! Reads the parts of a request, and writes an outcome as a response.

use std::{fmt::Display, sync::Arc, time::Duration};

use axum::{
    Json,
    body::{Body, Bytes},
    extract::{FromRequest, FromRequestParts, Path, Request},
    http::{HeaderName, HeaderValue, StatusCode, header::AUTHORIZATION, request::Parts},
    response::{IntoResponse, Response},
};
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::Instant;
use vatwork_abi::{
    LocalName, Outcome, Reason, Value,
    codec::{NoArguments, decode_arguments},
    limits::MAX_IDENTIFIER_BYTES,
};
use vatwork_api::json::{JsonBody, JsonReason, JsonRejection, TranscodeError, parse_json};
use vatwork_client::get_unix_time_us;
use vatwork_types::{ComponentId, TraceId, session::Command};

use super::{ApiError, error::render_error};
use crate::{Gateway, arrival::ArrivalTime, authentication::Caller, local_client::LocalClient};

pub(super) const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
const FIRST_ATTEMPT_HEADER: HeaderName = HeaderName::from_static("vatwork-first-attempt");
const TRACE_HEADER: HeaderName = HeaderName::from_static("vatwork-trace");

pub(super) type ApiResult<T = Response> = Result<T, ApiError>;

/// What every handler needs from a request's head. `P` holds the path parameters.
pub(super) struct Head<P>(pub Context, pub P);

pub(super) struct Context {
    pub gateway: Gateway,
    pub caller: Arc<Caller>,
    pub idempotency_key: Option<String>,
    pub times: RequestTimes,
}

#[derive(Clone, Copy)]
pub(super) struct RequestTimes {
    /// Precedes any pause of this process, or wait for an earlier request, during which it may have arrived.
    arrival_time: Instant,
    /// How much earlier the caller has made its first attempt, by [`FIRST_ATTEMPT_HEADER`].
    earlier_age: Option<Duration>,
}

impl RequestTimes {
    fn new(arrival_time: Instant, header: Option<&HeaderValue>) -> ApiResult<Self> {
        let times = Self { arrival_time, earlier_age: None };
        let Some(header) = header else { return Ok(times) };
        // The upper bound, in 2286, refuses microseconds. The lower one, in 2001, refuses seconds.
        let time_ms = (header.to_str().ok().and_then(|text| text.parse::<u64>().ok()))
            .filter(|time_ms| time_ms.checked_ilog10() == Some(12))
            .ok_or_else(|| {
                ApiError::from_invalid_input(
                    "Vatwork-First-Attempt must be a Unix time in milliseconds",
                )
            })?;
        let age_us = times.get_submission_time_us().saturating_sub(time_ms * 1000);
        Ok(Self { earlier_age: Some(Duration::from_micros(age_us)), ..times })
    }

    /// The time since the first attempt.
    pub fn get_age(self) -> Duration {
        self.earlier_age.unwrap_or_default() + self.arrival_time.elapsed()
    }

    /// Without [`FIRST_ATTEMPT_HEADER`], a proxy may have held the request for any time.
    pub fn has_unknown_age(self) -> bool {
        self.earlier_age.is_none()
    }

    /// The Unix time of the arrival.
    pub fn get_submission_time_us(self) -> u64 {
        get_unix_time_us().saturating_sub(self.arrival_time.elapsed().as_micros() as u64)
    }
}

impl Context {
    pub fn from_head(gateway: &Gateway, caller: Arc<Caller>, parts: &Parts) -> ApiResult<Self> {
        check_head(parts)?;
        let idempotency_key = parts.headers.get(IDEMPOTENCY_KEY).map(parse_key).transpose()?;
        let arrival_time = match parts.extensions.get() {
            Some(&ArrivalTime(time)) => time,
            None => gateway.0.stalls.estimate_arrival_time(Instant::now()),
        };
        let times = RequestTimes::new(arrival_time, parts.headers.get(FIRST_ATTEMPT_HEADER))?;
        Ok(Self { gateway: gateway.clone(), caller, idempotency_key, times })
    }

    pub async fn get_local_client(&self) -> ApiResult<&LocalClient> {
        Ok(self.gateway.get_local_client(&self.caller).await?)
    }
}

impl<P: DeserializeOwned + Send> FromRequestParts<Gateway> for Head<P> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, gateway: &Gateway) -> ApiResult<Self> {
        let Path(parameters) =
            Path::from_request_parts(parts, gateway).await.map_err(ApiError::from_invalid_input)?;
        let caller = parts.extensions.remove().expect("the server authenticates every request");
        Ok(Self(Context::from_head(gateway, caller, parts)?, parameters))
    }
}

/// Refuses input that would otherwise be ignored.
fn check_head(parts: &Parts) -> ApiResult<()> {
    if let Some(query) = parts.uri.query().filter(|query| !query.is_empty()) {
        let name = query.split(['=', '&']).next().unwrap_or_default();
        return Err(ApiError::from_invalid_input(format!(
            "unknown query parameter {name:.128}; arguments belong in the JSON body"
        )));
    }
    for name in [AUTHORIZATION, IDEMPOTENCY_KEY, FIRST_ATTEMPT_HEADER] {
        if parts.headers.get_all(&name).iter().count() > 1 {
            return Err(ApiError::from_invalid_input(format!("duplicate header {name}")));
        }
    }
    Ok(())
}

/// Middleware for the operations that have no parameters in their body.
pub(super) async fn refuse_parameters(request: Request) -> ApiResult<Request> {
    let (head, body) = request.into_parts();
    let body =
        axum::body::to_bytes(body, usize::MAX).await.map_err(ApiError::from_invalid_input)?;
    let NoArguments {} = JsonText::new(body).parse_parameters()?;
    Ok(Request::from_parts(head, Body::empty()))
}

fn parse_key(value: &HeaderValue) -> ApiResult<String> {
    match value.to_str() {
        Ok(key) if (1..=MAX_IDENTIFIER_BYTES).contains(&key.len()) => Ok(key.to_owned()),
        _ => Err(ApiError::from_invalid_input(format!(
            "Idempotency-Key must have 1 to {MAX_IDENTIFIER_BYTES} ASCII characters"
        ))),
    }
}

/// A request's JSON text. An empty body stands for `{}`.
pub(super) struct JsonText(Bytes);

impl FromRequest<Gateway> for JsonText {
    type Rejection = ApiError;

    async fn from_request(request: Request, gateway: &Gateway) -> ApiResult<Self> {
        Bytes::from_request(request, gateway)
            .await
            .map(Self::new)
            .map_err(ApiError::from_invalid_input)
    }
}

impl JsonText {
    pub fn new(body: Bytes) -> Self {
        Self(if body.is_empty() { Bytes::from_static(b"{}") } else { body })
    }

    /// Decodes the parameters of an operation of the API, as strictly as a method's arguments.
    pub fn parse_parameters<T: Serialize + DeserializeOwned>(self) -> ApiResult<T> {
        let Value { body, .. } = parse_json(&self.0).map_err(ApiError::from_invalid_input)?;
        decode_arguments(&Value { body, slots: Vec::new() }).map_err(ApiError::from_invalid_input)
    }

    pub fn parse_arguments(self) -> ApiResult<Value> {
        let arguments = parse_json(&self.0).map_err(|error| match error {
            TranscodeError::TooLarge { .. } => describe_excess(error),
            TranscodeError::DuplicateKey { .. } => {
                let reason = Reason::<LocalName>::InvalidArguments { message: error.to_string() };
                ApiError::new(select_status(&reason), reason.get_kind_name(), JsonReason(&reason))
                    .into_conclusive()
            }
            _ => ApiError::from_invalid_input(error),
        })?;
        arguments.try_map_slots(|text| parse_name(&text))
    }
}

pub(super) fn describe_excess(message: impl ToString) -> ApiError {
    ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message).into_conclusive()
}

pub(super) fn parse_name(text: &str) -> ApiResult<LocalName> {
    text.parse().map_err(ApiError::from_invalid_input)
}

pub(super) fn build_invocation(
    is_one_way: bool,
    target: LocalName,
    method: String,
    arguments: Value,
) -> Command {
    match is_one_way {
        true => Command::Send { target, method, arguments },
        false => Command::Call { target, method, arguments, names_promise: false },
    }
}

/// `trace` is absent for a stored result.
pub(super) fn render_outcome<N: Display>(
    outcome: &Outcome<N>,
    upgraded_component: Option<ComponentId>,
    trace: Option<TraceId>,
) -> Response {
    #[derive(Serialize)]
    struct ResultBody {
        result: JsonBody,
    }
    let mut response = match outcome.as_ref().map(JsonBody::from_value) {
        Ok(Ok(result)) => Json(ResultBody { result }).into_response(),
        Ok(Err(error)) => ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, "invalid_result", error)
            .with_unknown_outcome(true)
            .into_response(),
        Err(rejection) => render_error(
            select_status(&rejection.reason),
            JsonRejection::new(rejection).with_upgraded_component(upgraded_component),
        ),
    };
    response.headers_mut().extend(trace.map(|trace| (TRACE_HEADER, HeaderValue::from(trace.0))));
    response
}

/// No rejection has a 5xx status, which proxies and HTTP libraries may retry by themselves.
fn select_status<N>(reason: &Reason<N>) -> StatusCode {
    match reason {
        Reason::Failed { .. } | Reason::Trapped { .. } => StatusCode::UNPROCESSABLE_ENTITY,
        Reason::Upgraded { .. } | Reason::ResolverDropped => StatusCode::CONFLICT,
        Reason::NoSuchMethod { .. } | Reason::Abandoned { .. } | Reason::Revoked => {
            StatusCode::NOT_FOUND
        }
        Reason::InvalidArguments { .. } => StatusCode::BAD_REQUEST,
        // Only real termination has this status.
        Reason::Terminated { .. } => StatusCode::GONE,
    }
}

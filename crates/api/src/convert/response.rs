//! Frames from a node.

use vatwork_types::{
    NodeId, ProcessId, ShardId,
    control::ControlResponse,
    overload::{Cause, Overload},
    request::{RequestError, Response},
};

use super::{
    MalformedMessage, Result, decode_json, decode_postcard, encode_json, encode_postcard,
    require_field,
};
use crate::{
    RouteUpdate, ServerFrame,
    proto::{self, Empty, refusal::Kind, response::Body},
};

/// A client that ignores `host` must not conclude that the component is absent.
const MOVED_RETRY_DELAY_MS: u32 = 1000;

impl From<ServerFrame> for proto::ServerFrame {
    fn from(frame: ServerFrame) -> Self {
        let responses = frame.responses.into_iter().map(|(request_id, response)| proto::Response {
            request_id,
            host: get_host(&response).map(|shard| shard.0),
            body: Some(response.into()),
        });
        let route_updates = frame.route_updates.into_iter().map(|update| proto::RouteUpdate {
            shard: update.shard.0,
            leader: update.leader.map(|node| node.0),
            is_reset: update.is_reset,
        });
        Self {
            responses: responses.collect(),
            route_updates: route_updates.collect(),
            topology_version: frame.topology_version,
        }
    }
}

impl TryFrom<proto::ServerFrame> for ServerFrame {
    type Error = MalformedMessage;

    fn try_from(frame: proto::ServerFrame) -> Result<Self> {
        let mut responses = Vec::with_capacity(frame.responses.len());
        for proto::Response { request_id, body, host } in frame.responses {
            let body = require_field(body, "Response.body")?;
            responses.push((request_id, decode_response(body, host.map(ShardId))?));
        }
        let route_updates = frame.route_updates.into_iter().map(|update| RouteUpdate {
            shard: ShardId(update.shard),
            leader: update.leader.map(NodeId),
            is_reset: update.is_reset,
        });
        let topology_version = frame.topology_version;
        Ok(Self { responses, route_updates: route_updates.collect(), topology_version })
    }
}

fn get_host(response: &Response) -> Option<ShardId> {
    match *response {
        Response::Accepted { host, .. } | Response::Generation { host, .. } => host,
        Response::Refused(RequestError::Moved { shard }) => Some(shard),
        _ => None,
    }
}

impl From<Response> for Body {
    fn from(response: Response) -> Self {
        match response {
            Response::Done => Self::Done(Empty {}),
            Response::SessionOpened {
                session,
                next_sequence,
                owner,
                idle_timeout_s,
                key_deadline,
            } => Self::SessionOpened(proto::SessionOpened {
                session: Some(session.into()),
                next_sequence,
                owner: owner.0,
                idle_timeout_s,
                key_deadline,
            }),
            Response::Imported(name) => Self::Imported(name.into()),
            Response::Identified(component) => Self::Identified(component.into()),
            Response::Accepted { promise, fingerprint, host: _ } => {
                Self::Accepted(proto::Accepted { promise: promise.map(Into::into), fingerprint })
            }
            Response::Settled(Ok(value)) => Self::Fulfilled(value.into()),
            Response::Settled(Err(rejection)) => Self::Rejected(rejection.into()),
            Response::Report(report) => Self::ReportJson(encode_json(&report)),
            Response::Control(response) => match *response {
                ControlResponse::Module(wasm) => Self::Module(wasm),
                response => Self::ControlJson(encode_json(&response)),
            },
            Response::Backup(response) => Self::Backup(encode_postcard(&response)),
            Response::Stream(result) => Self::PartitionPage(encode_postcard(&result)),
            Response::Refused(error) => {
                // A `conflict` with `outcome_unknown` means `ShardLost`.
                let is_key_ambiguous =
                    matches!(error, RequestError::Conflict { .. }) && error.is_outcome_unknown();
                Self::Refused(proto::Refusal {
                    outcome_unknown: error.is_outcome_unknown() && !is_key_ambiguous,
                    is_key_ambiguous,
                    overload: error.get_overload().map(Into::into),
                    kind: Some(error.into()),
                })
            }
            Response::Generation { generation, host: _ } => Self::Generation(generation),
        }
    }
}

fn decode_response(body: Body, host: Option<ShardId>) -> Result<Response> {
    Ok(match body {
        Body::Done(_) => Response::Done,
        Body::SessionOpened(opened) => Response::SessionOpened {
            session: require_field(opened.session, "SessionOpened.session")?.into(),
            next_sequence: opened.next_sequence,
            owner: ProcessId(opened.owner),
            idle_timeout_s: opened.idle_timeout_s,
            key_deadline: opened.key_deadline,
        },
        Body::Imported(name) => Response::Imported(name.try_into()?),
        Body::Identified(component) => Response::Identified(component.into()),
        Body::Accepted(accepted) => Response::Accepted {
            promise: accepted.promise.map(TryInto::try_into).transpose()?,
            fingerprint: accepted.fingerprint,
            host,
        },
        Body::Fulfilled(value) => Response::Settled(Ok(value.try_into()?)),
        Body::Rejected(rejection) => Response::Settled(Err(rejection.try_into()?)),
        Body::ReportJson(text) => Response::Report(decode_json(&text, "Response.report_json")?),
        Body::Module(wasm) => Response::Control(Box::new(ControlResponse::Module(wasm))),
        Body::ControlJson(text) => Response::Control(decode_json(&text, "Response.control_json")?),
        Body::Backup(bytes) => Response::Backup(decode_postcard(&bytes, "Response.backup")?),
        Body::PartitionPage(bytes) => {
            Response::Stream(decode_postcard(&bytes, "Response.partition_page")?)
        }
        Body::Refused(_) if let Some(shard) = host => {
            Response::Refused(RequestError::Moved { shard })
        }
        Body::Refused(refusal) => {
            let kind = require_field(refusal.kind, "Refusal.kind")?;
            let overload = refusal.overload.unwrap_or_default().into();
            Response::Refused(decode_refusal(kind, refusal.outcome_unknown, overload))
        }
        Body::Generation(generation) => Response::Generation { generation, host },
    })
}

impl From<RequestError> for Kind {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::Overloaded { retry_after_ms, .. } => {
                Self::OverloadedRetryAfterMs(retry_after_ms)
            }
            RequestError::OutOfSequence { expected } => Self::OutOfSequenceExpected(expected),
            RequestError::UnknownSession { session } => Self::UnknownSession(session.into()),
            RequestError::SessionFenced { session } => Self::SessionFenced(session.into()),
            RequestError::NoStoredResult => Self::NoStoredResult(Empty {}),
            RequestError::LoadShed { retry_after_ms, .. } => {
                Self::LoadShedRetryAfterMs(retry_after_ms)
            }
            RequestError::Moved { .. } => Self::OverloadedRetryAfterMs(MOVED_RETRY_DELAY_MS),
            RequestError::PredecessorRefused => Self::PredecessorRefused(Empty {}),
            RequestError::Invalid { message } | RequestError::UncheckedKey { message } => {
                Self::Invalid(message)
            }
            RequestError::NotFound { message } => Self::NotFound(message),
            RequestError::Conflict { message } | RequestError::ShardLost { message } => {
                Self::Conflict(message)
            }
            RequestError::PermissionDenied { message } | RequestError::TokenRevoked { message } => {
                Self::PermissionDenied(message)
            }
        }
    }
}

impl From<Overload> for proto::Overload {
    fn from(Overload { cause, component }: Overload) -> Self {
        Self { cause: cause.get_name().to_owned(), component: component.map(Into::into) }
    }
}

impl From<proto::Overload> for Overload {
    fn from(proto::Overload { cause, component }: proto::Overload) -> Self {
        Self { cause: Cause::from_name(&cause), component: component.map(Into::into) }
    }
}

fn decode_refusal(kind: Kind, is_outcome_unknown: bool, overload: Overload) -> RequestError {
    match kind {
        Kind::OverloadedRetryAfterMs(retry_after_ms) => {
            RequestError::Overloaded { retry_after_ms, overload }
        }
        Kind::OutOfSequenceExpected(expected) => RequestError::OutOfSequence { expected },
        Kind::UnknownSession(session) => RequestError::UnknownSession { session: session.into() },
        Kind::SessionFenced(session) => RequestError::SessionFenced { session: session.into() },
        Kind::NoStoredResult(_) => RequestError::NoStoredResult,
        Kind::LoadShedRetryAfterMs(retry_after_ms) => {
            RequestError::LoadShed { retry_after_ms, overload }
        }
        Kind::PredecessorRefused(_) => RequestError::PredecessorRefused,
        Kind::Invalid(message) if is_outcome_unknown => RequestError::UncheckedKey { message },
        Kind::Invalid(message) => RequestError::Invalid { message },
        Kind::NotFound(message) => RequestError::NotFound { message },
        Kind::Conflict(message) if is_outcome_unknown => RequestError::ShardLost { message },
        Kind::Conflict(message) => RequestError::Conflict { message },
        Kind::PermissionDenied(message) if is_outcome_unknown => {
            RequestError::TokenRevoked { message }
        }
        Kind::PermissionDenied(message) => RequestError::PermissionDenied { message },
    }
}

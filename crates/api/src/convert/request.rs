//! Frames from a client.

use vatwork_types::{
    ProcessId, SessionId, ShardId,
    control::ControlRequest,
    request::{RequestBody, ShardRequest},
    session::{OpenOptions, RequestOptions},
};

use super::{
    MalformedMessage, Result, decode_postcard, decode_request_json, encode_json, encode_postcard,
    require_field,
};
use crate::{
    ClientFrame, ClientRequest, KeyCheck, MAX_FRAME_REQUEST_COUNT,
    proto::{self, request::Body, session_request::Operation},
};

/// See `OpenSession.protocol_version`.
const PROTOCOL_VERSION: u32 = 4;

impl From<ClientFrame> for proto::ClientFrame {
    fn from(frame: ClientFrame) -> Self {
        let requests = frame.requests.into_iter().map(|(request_id, request)| {
            let shard = match request {
                ClientRequest::Routed(RequestBody::Shard(
                    shard,
                    ShardRequest::GetGeneration(_),
                )) => shard.0,
                _ => 0,
            };
            proto::Request { request_id, body: Some(request.into()), shard }
        });
        Self { requests: requests.collect() }
    }
}

impl TryFrom<proto::ClientFrame> for ClientFrame {
    type Error = MalformedMessage;

    fn try_from(frame: proto::ClientFrame) -> Result<Self> {
        if frame.requests.len() > MAX_FRAME_REQUEST_COUNT {
            let message = format!("a frame has more than {MAX_FRAME_REQUEST_COUNT} requests");
            return Err(MalformedMessage(message));
        }
        let mut requests = Vec::with_capacity(frame.requests.len());
        for proto::Request { request_id, body, shard } in frame.requests {
            let body = require_field(body, "Request.body")?;
            requests.push((request_id, decode_request(body, ShardId(shard))?));
        }
        Ok(Self { requests })
    }
}

impl From<ClientRequest> for Body {
    fn from(request: ClientRequest) -> Self {
        match request {
            ClientRequest::ImportName { session, name } => encode_session_request(
                session,
                RequestOptions::default(),
                Operation::ImportName(name),
                None,
            ),
            ClientRequest::CheckKey { check, session, options, operation } => {
                encode_session_request(session, options, operation.into(), Some(&check))
            }
            ClientRequest::Routed(RequestBody::Shard(ShardId(shard), request)) => match request {
                ShardRequest::OpenSession {
                    key,
                    idle_timeout_s,
                    sheds_load,
                    process: ProcessId(process),
                    options,
                } => Self::OpenSession(proto::OpenSession {
                    shard,
                    key,
                    idle_timeout_s,
                    sheds_load,
                    process,
                    protocol_version: PROTOCOL_VERSION,
                    has_automatic_cleanup: options.has_automatic_cleanup,
                }),
                ShardRequest::Session { session, options, operation } => {
                    encode_session_request(session, options, operation.into(), None)
                }
                ShardRequest::Inspect(query) => {
                    Self::Inspect(proto::Inspect { shard, query_json: encode_json(&query) })
                }
                ShardRequest::InheritKeys(inheritance) => {
                    Self::InheritKeys(encode_postcard(&(ShardId(shard), inheritance)))
                }
                ShardRequest::GetGeneration(component) => Self::GetGeneration(component.into()),
                ShardRequest::ReadStream(read) => {
                    Self::ReadPartition(encode_postcard(&(ShardId(shard), read)))
                }
                ShardRequest::ConfirmStreamBackup(position) => {
                    Self::ConfirmStreamBackup(encode_postcard(&(ShardId(shard), position)))
                }
            },
            ClientRequest::Routed(RequestBody::Backup(shard, request)) => {
                Self::Backup(encode_postcard(&(shard, request)))
            }
            ClientRequest::Routed(RequestBody::Control(request)) => match request {
                ControlRequest::PutModule { wasm } => Self::PutModule(wasm),
                _ => Self::ControlJson(encode_json(&request)),
            },
        }
    }
}

fn encode_session_request(
    session: SessionId,
    options: RequestOptions,
    operation: Operation,
    key_check: Option<&KeyCheck>,
) -> Body {
    Body::Session(proto::SessionRequest {
        session: Some(session.into()),
        operation: Some(operation),
        process: options.process.0,
        is_sequential: options.is_sequential,
        needs_receipt: options.needs_receipt,
        predecessor: options.predecessor,
        key_deadline: options.key_deadline,
        keeps_shared_names: options.keeps_shared_names,
        fingerprint: options.fingerprint,
        has_automatic_cleanup: options.has_automatic_cleanup,
        submission_time_us: options.submission_time_us,
        key_check: key_check.map(|check| {
            Box::new(proto::KeyCheck {
                session_key: check.session_key.clone(),
                other_shards: check.other_shards.iter().map(|shard| shard.0).collect(),
            })
        }),
        chain_start: options.chain_start,
        follows_moves: options.follows_moves,
        is_barrier: options.is_barrier,
        predecessor_trace: options.predecessor_trace.map(|trace| trace.0),
        follows_refusal: options.follows_refusal,
        target_overload: 0,
    })
}

pub(super) fn decode_request(body: Body, addressed_shard: ShardId) -> Result<ClientRequest> {
    Ok(ClientRequest::Routed(match body {
        Body::Session(request) => return request.try_into(),
        Body::OpenSession(request) if request.protocol_version > PROTOCOL_VERSION => {
            return Err(MalformedMessage(format!(
                "the client has protocol_version={}, and this node has {PROTOCOL_VERSION}: \
                     upgrade the nodes first",
                request.protocol_version
            )));
        }
        Body::OpenSession(proto::OpenSession {
            shard,
            key,
            idle_timeout_s,
            sheds_load,
            process,
            protocol_version: _,
            has_automatic_cleanup,
        }) => RequestBody::Shard(
            ShardId(shard),
            ShardRequest::OpenSession {
                key,
                idle_timeout_s,
                sheds_load,
                process: ProcessId(process),
                options: OpenOptions { has_automatic_cleanup, submission_time_us: 0 },
            },
        ),
        Body::Inspect(proto::Inspect { shard, query_json }) => {
            let query = decode_request_json(&query_json, "Inspect.query_json")?;
            RequestBody::Shard(ShardId(shard), ShardRequest::Inspect(query))
        }
        Body::GetGeneration(component) => {
            RequestBody::Shard(addressed_shard, ShardRequest::GetGeneration(component.into()))
        }
        Body::InheritKeys(bytes) => {
            let (shard, inheritance) = decode_postcard(&bytes, "Request.inherit_keys")?;
            RequestBody::Shard(shard, ShardRequest::InheritKeys(inheritance))
        }
        Body::ReadPartition(bytes) => {
            let (shard, read) = decode_postcard(&bytes, "Request.read_partition")?;
            RequestBody::Shard(shard, ShardRequest::ReadStream(read))
        }
        Body::ConfirmStreamBackup(bytes) => {
            let (shard, position) = decode_postcard(&bytes, "Request.confirm_stream_backup")?;
            RequestBody::Shard(shard, ShardRequest::ConfirmStreamBackup(position))
        }
        Body::Backup(bytes) => {
            let (shard, request) = decode_postcard(&bytes, "Request.backup")?;
            RequestBody::Backup(shard, request)
        }
        Body::PutModule(wasm) => RequestBody::Control(ControlRequest::PutModule { wasm }),
        Body::ControlJson(text) => {
            RequestBody::Control(decode_request_json(&text, "Request.control_json")?)
        }
    }))
}

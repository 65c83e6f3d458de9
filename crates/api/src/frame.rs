//! The frames of a client's stream, in the types of the cores.

use std::{collections::BTreeSet, sync::Arc};

use vatwork_abi::limits::MAX_MODULE_BYTES;
use vatwork_types::{
    NodeId, SessionId, ShardId,
    backup::BackupResponse,
    control::ControlResponse,
    request::{RequestBody, Response, ShardRequest},
    session::{RequestOptions, SessionOperation},
};

/// Most requests in one [`ClientFrame`].
pub const MAX_FRAME_REQUEST_COUNT: usize = 4096;
/// A sender adds nothing to a frame whose estimated size has reached this.
pub const TARGET_FRAME_BYTES: usize = 256 << 10;
/// The largest HTTP/2 frame that either side accepts. The default of 16 KiB costs a write each.
pub const MAX_HTTP2_FRAME_BYTES: u32 = 256 << 10;
/// Largest encoded [`ClientFrame`].
pub const MAX_FRAME_BYTES: usize = MAX_MODULE_BYTES + (1 << 20);

/// Estimated size of a request or response apart from its values.
const ENVELOPE_BYTES: usize = 128;
/// Estimated size of a report or of a page from the control group.
const REPORT_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq)]
pub enum ClientRequest {
    /// Passed to the group's leader.
    Routed(RequestBody),
    /// The gateway checks the token's grant, resolves `name` and imports that component's root.
    ImportName { session: SessionId, name: String },
    /// The gateway performs `check` if `operation` submits a keyed command, and then passes it on.
    CheckKey {
        check: Arc<KeyCheck>,
        session: SessionId,
        options: RequestOptions,
        operation: SessionOperation,
    },
}

/// The client's sessions with `session_key` in `other_shards` must not store a new command's key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyCheck {
    pub session_key: String,
    pub other_shards: BTreeSet<ShardId>,
}

/// Requests with their request IDs. An empty frame is a ping.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ClientFrame {
    pub requests: Vec<(u64, ClientRequest)>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ServerFrame {
    /// Responses with the IDs of their requests.
    pub responses: Vec<(u64, Response)>,
    pub route_updates: Vec<RouteUpdate>,
    pub topology_version: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RouteUpdate {
    pub shard: ShardId,
    pub leader: Option<NodeId>,
    /// Requests or responses may have been lost, so the client must resend what is unanswered.
    pub is_reset: bool,
}

impl ClientRequest {
    pub fn from_operation(session: SessionId, operation: SessionOperation) -> Self {
        Self::with_options(session, RequestOptions::default(), operation)
    }

    pub fn with_options(
        session: SessionId,
        options: RequestOptions,
        operation: SessionOperation,
    ) -> Self {
        Self::Routed(RequestBody::Shard(
            session.shard,
            ShardRequest::Session { session, options, operation },
        ))
    }

    /// Adds `check` to an operation of a session, and leaves any other request as it is.
    pub fn with_key_check(self, check: Option<Arc<KeyCheck>>) -> Self {
        match (self, check) {
            (
                Self::Routed(RequestBody::Shard(
                    _,
                    ShardRequest::Session { session, options, operation },
                )),
                Some(check),
            ) => Self::CheckKey { check, session, options, operation },
            (request, _) => request,
        }
    }

    /// The group whose leader answers this request.
    pub fn get_session(&self) -> Option<SessionId> {
        match self {
            Self::ImportName { session, .. }
            | Self::CheckKey { session, .. }
            | Self::Routed(RequestBody::Shard(_, ShardRequest::Session { session, .. })) => {
                Some(*session)
            }
            Self::Routed(_) => None,
        }
    }

    pub fn get_shard(&self) -> ShardId {
        match self {
            Self::Routed(body) => body.get_shard(),
            Self::ImportName { session, .. } | Self::CheckKey { session, .. } => session.shard,
        }
    }

    /// An approximate size in bytes, for bounding frames and queues.
    pub fn estimate_size(&self) -> usize {
        let payload_bytes = match self {
            Self::Routed(body) => body.get_payload_size(),
            Self::ImportName { name, .. } => name.len(),
            Self::CheckKey { check, operation, .. } => {
                let shard_bytes = check.other_shards.len() * size_of::<ShardId>();
                check.session_key.len() + shard_bytes + operation.get_payload_size()
            }
        };
        ENVELOPE_BYTES + payload_bytes
    }
}

/// An approximate size in bytes, for bounding frames and queues.
pub fn estimate_response_size(response: &Response) -> usize {
    let payload_bytes = match response {
        Response::Settled(Ok(value)) => value.estimate_size(),
        Response::Settled(Err(rejection)) => std::iter::once(&rejection.reason)
            .chain(&rejection.causes)
            .map(|reason| match reason {
                vatwork_abi::Reason::Failed { error } => error.estimate_size(),
                reason => ENVELOPE_BYTES + measure_encoding(reason),
            })
            .sum(),
        Response::Control(response) => match &**response {
            ControlResponse::Module(wasm) => wasm.len(),
            ControlResponse::Component(_) => 0,
            response => REPORT_BYTES + measure_encoding(response),
        },
        Response::Backup(BackupResponse::Chunk(chunk)) => chunk.len(),
        Response::Backup(BackupResponse::Captured(capture)) => capture.summary.len(),
        Response::Stream(result) if let Ok(page) = &**result => {
            page.events.iter().map(|entry| size_of_val(entry) + entry.1.body.len()).sum()
        }
        Response::Report(report) => REPORT_BYTES + measure_encoding(report),
        Response::Refused(error) => measure_encoding(error),
        _ => 0,
    };
    ENVELOPE_BYTES + payload_bytes
}

fn measure_encoding(value: &impl serde::Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("nodes exchange responses in this encoding")
}

//! Requests from clients to a group's leader, and their responses.
//!
//! Every request is safe to repeat. Nodes forward requests and responses without storing them,
//! so the client resends whatever is unanswered when its route to a shard changes.

use serde::{Deserialize, Serialize};
use vatwork_abi::{LocalName, Outcome};

use crate::{
    ClientId, ComponentId, NodeId, ProcessId, SessionId, ShardId, TokenId,
    backup::{BackupRequest, BackupResponse},
    control::{ControlRequest, ControlResponse},
    inspect::{Query, Report},
    keys::KeyInheritance,
    overload::{Cause, Overload},
    session::{Capability, OpenOptions, RequestOptions, SessionOperation},
    streams::{StreamError, StreamPage, StreamPosition, StreamRead},
};

/// The authenticated caller, set by the node that accepted the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Principal {
    pub token: TokenId,
    pub client: ClientId,
    pub is_operator: bool,
}

/// Where the responses to one request go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplyAddress {
    pub node: NodeId,
    /// Unique on `node`, across restarts too.
    pub connection_id: u64,
    /// Chosen by the client.
    pub request_id: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    pub reply_to: ReplyAddress,
    pub principal: Principal,
    pub body: RequestBody,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RequestBody {
    Shard(ShardId, ShardRequest),
    Control(ControlRequest),
    Backup(ShardId, BackupRequest),
}

impl RequestBody {
    /// The group whose leader handles this request.
    pub fn get_shard(&self) -> ShardId {
        match self {
            Self::Shard(shard, _) | Self::Backup(shard, _) => *shard,
            Self::Control(_) => ShardId::CONTROL,
        }
    }

    /// The component that this request imports. Messages to it would wait for ever if its shard did
    /// not exist.
    pub fn get_imported_component(&self) -> Option<ComponentId> {
        let Self::Shard(_, ShardRequest::Session { operation, .. }) = self else { return None };
        match operation {
            SessionOperation::Import(Capability::Root(id) | Capability::Admin(id)) => Some(*id),
            _ => None,
        }
    }

    /// The approximate size of the request's variable-length parts, for bounding queues.
    pub fn get_payload_size(&self) -> usize {
        match self {
            Self::Shard(_, request) => request.get_payload_size(),
            Self::Backup(_, request) => request.get_payload_size(),
            Self::Control(ControlRequest::PutModule { wasm }) => wasm.len(),
            Self::Control(_) => 0,
        }
    }
}

/// A request to one shard's kernel.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ShardRequest {
    /// Opens a session, or returns the one that this client opened with the same `key`.
    /// With `sheds_load`, a numbered message to an overloaded target gets `LoadShed` instead of
    /// `Overloaded`, and so delays no later command. A live session keeps its `sheds_load`, and
    /// `idle_timeout_s` only rises.
    /// `process` owns a new session, and must send `TakeOver` to own an existing one.
    OpenSession {
        key: String,
        idle_timeout_s: u32,
        sheds_load: bool,
        process: ProcessId,
        options: OpenOptions,
    },
    /// Only the client that opened `session` can use it.
    Session { session: SessionId, options: RequestOptions, operation: SessionOperation },
    /// Operators only.
    Inspect(Query),
    /// Returns `Generation`, whether or not the component exists. If a client addresses it to the
    /// control group, its node finds the host.
    GetGeneration(ComponentId),
    /// Operators only. Returns `Done`.
    InheritKeys(Box<KeyInheritance>),
    /// Returns `Stream`. A token that grants the stream acts as an operator in this request.
    ReadStream(Box<StreamRead>),
    /// Operators only. A backup durably holds the shard's events up to this position. Returns `Done`,
    /// or `Conflict` if the shard's history does not have the position.
    ConfirmStreamBackup(StreamPosition),
}

impl ShardRequest {
    /// The component whose host must answer. Any other shard refuses the request as `Moved`.
    pub fn get_component(&self) -> Option<ComponentId> {
        match self {
            Self::Inspect(query) => query.get_component(),
            Self::GetGeneration(component) => Some(*component),
            Self::OpenSession { .. }
            | Self::Session { .. }
            | Self::InheritKeys(_)
            | Self::ReadStream(_)
            | Self::ConfirmStreamBackup(_) => None,
        }
    }

    /// The approximate size of the request's variable-length parts, for bounding queues.
    pub fn get_payload_size(&self) -> usize {
        match self {
            Self::OpenSession { key, .. } => key.len(),
            Self::Session { operation, .. } => operation.get_payload_size(),
            Self::InheritKeys(inheritance) => size_of_val(&inheritance.page.keys[..]),
            Self::ReadStream(read) => read.stream.len(),
            Self::Inspect(_) | Self::GetGeneration(_) | Self::ConfirmStreamBackup(_) => 0,
        }
    }
}

/// `Accepted` may be followed by `Settled`. Every other response is the request's last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    /// The request is committed and has no result.
    Done,
    SessionOpened {
        session: SessionId,
        next_sequence: u64,
        /// The only process that can submit numbered commands.
        owner: ProcessId,
        /// The session's own, which no `OpenSession` changes while it is live.
        idle_timeout_s: u32,
        /// For [`RequestOptions::key_deadline`]. It is nearly `idle_timeout_s` ahead.
        key_deadline: u64,
    },
    Imported(LocalName),
    Identified(ComponentId),
    /// The command is saved and its outcome is pending. Omitted when `Settled` is in the same
    /// batch, unless the command asked for its `promise`.
    Accepted {
        promise: Option<LocalName>,
        /// For `RequestOptions::fingerprint`. 0 unless the command has a key.
        fingerprint: u64,
        /// The host of the message's target, unless that is the session's shard or is unknown.
        host: Option<ShardId>,
    },
    Settled(Outcome),
    Report(Box<Report>),
    Control(Box<ControlResponse>),
    Refused(RequestError),
    Backup(BackupResponse),
    Generation {
        /// Changes whenever the component's state may have been rewound.
        generation: u32,
        /// `None` from a node of release 0.3, where it is the shard in the component's ID.
        host: Option<ShardId>,
    },
    Stream(Box<Result<StreamPage, StreamError>>),
}

/// Why a request was not performed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RequestError {
    /// The sequence number is not consumed.
    #[error("overloaded: {overload} retry_after_ms={retry_after_ms}")]
    Overloaded { retry_after_ms: u32, overload: Overload },
    /// The sequence number is not consumed.
    #[error("command is out of sequence: expected sequence={expected}")]
    OutOfSequence { expected: u64 },
    #[error("session={session} has expired, is closed or never existed")]
    UnknownSession { session: SessionId },
    #[error("no stored result: the command has not been admitted, or its result is gone")]
    NoStoredResult,
    /// For a command, the sequence number is consumed and a resend gets the same error.
    #[error("invalid request: {message}")]
    Invalid { message: String },
    #[error("not found: {message}")]
    NotFound { message: String },
    #[error("conflict: {message}")]
    Conflict { message: String },
    #[error("permission denied: {message}")]
    PermissionDenied { message: String },
    /// The sequence number is consumed and a resend gets the same error.
    #[error("overloaded, so the message was not sent: {overload} retry_after_ms={retry_after_ms}")]
    LoadShed { retry_after_ms: u32, overload: Overload },
    /// An earlier attempt of the request may have been admitted before the takeover.
    #[error("another process has taken over session={session}")]
    SessionFenced { session: SessionId },
    /// An earlier attempt of the request may have been admitted before the revocation.
    #[error("permission denied: {message}")]
    TokenRevoked { message: String },
    /// The session's shard has lost commits, which may include an earlier attempt of the request.
    #[error("conflict: {message}")]
    ShardLost { message: String },
    /// This message was not sent. Its sequence number is consumed.
    #[error(
        "the message was not sent, because an earlier one to its target was refused: repeat both in order"
    )]
    PredecessorRefused,
    /// Another shard must answer. During a move, two shards can name each other.
    #[error("the component has moved: repeat the request in shard={shard}")]
    Moved { shard: ShardId },
    /// Like `Invalid`, for a message whose idempotency key only another shard could look up.
    #[error("invalid request: {message}; an earlier call with its idempotency key may have run")]
    UncheckedKey { message: String },
}

/// Ends the message of every key's `Conflict`. The Rust client of 0.3 recognizes one by this text.
const AMBIGUOUS_KEY_SUFFIX: &str = "was used for a different command, or for this one before a \
                                    name in it was deployed again";

impl RequestError {
    /// A `Conflict` whose outcome is unknown, because the caller may be repeating the stored command.
    pub fn from_ambiguous_key(key: &str) -> Self {
        let advice = "fetch the key's result, or use a new key for a new call; unless a release \
                      before 0.3 stored this command in another form,";
        Self::from_key_conflict(advice, key)
    }

    /// The same for a `key` that the session with `session_key` in another `shard` stores.
    pub fn from_key_of_other_shard(session_key: &str, shard: ShardId, key: &str) -> Self {
        let advice = format!(
            "a name has moved between shards: open the session with key={session_key:?} in \
             shard={shard} to get the stored outcome, or use a new idempotency key for a new call; \
             in that session,"
        );
        Self::from_key_conflict(&advice, key)
    }

    /// `advice` starts the sentence about `key` that ends the message.
    pub fn from_key_conflict(advice: &str, key: &str) -> Self {
        Self::Conflict {
            message: format!("{advice} idempotency key={key:?} {AMBIGUOUS_KEY_SUFFIX}"),
        }
    }

    pub const fn from_overload(cause: Cause, retry_after_ms: u32) -> Self {
        Self::Overloaded { retry_after_ms, overload: Overload::from_cause(cause) }
    }

    pub fn get_overload(&self) -> Option<Overload> {
        match self {
            Self::Overloaded { overload, .. } | Self::LoadShed { overload, .. } => Some(*overload),
            _ => None,
        }
    }

    /// Whether an earlier attempt of the refused request may have taken effect, and resending it
    /// cannot tell.
    pub fn is_outcome_unknown(&self) -> bool {
        match self {
            Self::UnknownSession { .. }
            | Self::NoStoredResult
            | Self::SessionFenced { .. }
            | Self::TokenRevoked { .. }
            | Self::UncheckedKey { .. }
            | Self::ShardLost { .. } => true,
            Self::Conflict { message } => message.ends_with(AMBIGUOUS_KEY_SUFFIX),
            Self::Overloaded { .. }
            | Self::OutOfSequence { .. }
            | Self::Invalid { .. }
            | Self::NotFound { .. }
            | Self::PermissionDenied { .. }
            | Self::LoadShed { .. }
            | Self::PredecessorRefused
            | Self::Moved { .. } => false,
        }
    }
}

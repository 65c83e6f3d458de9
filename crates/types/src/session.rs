//! Operations of a durable client session.
//!
//! A session lives in one shard and has its own reference table. A call to a component of that
//! shard takes one commit; a call to another shard travels over a channel and takes three.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vatwork_abi::{LocalName, Value};

use crate::{ComponentId, TraceId};

/// Each variant names its `Response`. Every operation restarts the idle timeout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionOperation {
    /// Adds a reference to the table. The accepting node has checked the token's grants; the
    /// kernel gives `Admin` and `Spawner` to operators only. Returns `Imported`.
    Import(Capability),
    /// Operators only. Returns `Identified`: the component that a component name or proof
    /// designates, or that owns an object.
    Identify(LocalName),
    /// Performs `command` exactly once. A resend gets the stored responses, and redirects a
    /// pending `Settled` to its own reply address.
    Submit { id: CommandId, trace: TraceId, command: Command },
    /// Like a resend of `Submit`, for a client that no longer has the command.
    Fetch(CommandId),
    /// Frees the stored results of these sequence numbers. Returns `Done`.
    DiscardResults(Vec<Range<u64>>),
    /// Returns `SessionOpened`.
    KeepAlive,
    /// Releases everything that the session holds. Saved messages are still delivered. Returns
    /// `Done`.
    Close,
}

impl SessionOperation {
    pub(crate) fn get_payload_size(&self) -> usize {
        let get_id_size = |id: &CommandId| if let CommandId::Key(key) = id { key.len() } else { 0 };
        match self {
            Self::Submit { id, command, .. } => get_id_size(id) + command.get_payload_size(),
            Self::Fetch(id) => get_id_size(id),
            Self::DiscardResults(ranges) => size_of_val(&ranges[..]),
            _ => 0,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Capability {
    Root(ComponentId),
    Admin(ComponentId),
    Spawner,
}

/// How a command is deduplicated. Reusing an ID for a different command is a `Conflict`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum CommandId {
    /// Starts at 1. Only the next number is admitted.
    Sequence(u64),
    /// An idempotency key. Its result is kept for the session's idle timeout after it settles.
    Key(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Returns `Accepted`, then `Settled`. With `names_promise`, `Accepted` carries the result
    /// promise, which can be a target or an argument of later commands.
    Call { target: LocalName, method: String, arguments: Value, names_promise: bool },
    /// A one-way message. Returns `Done` once it is saved.
    Send { target: LocalName, method: String, arguments: Value },
    /// Returns `Accepted`, then `Settled` with the promise's outcome.
    Watch { promise: LocalName },
    /// Returns `Accepted`, then `Settled` with a proof when the owner of `object` terminates.
    Monitor { object: LocalName },
    /// Returns `Settled` with a boolean: whether `proof` concerns the owner of `object`.
    CheckProof { proof: LocalName, object: LocalName },
    /// A session holds each name that it receives until it releases it. A name that also occurs
    /// in a result not yet discarded stays held, and a name that is not held is ignored. At most
    /// `MAX_SLOT_COUNT` names. Returns `Done`.
    Release { names: Vec<LocalName> },
}

impl Command {
    /// The approximate size of the variable-length parts, for bounding queues.
    pub fn get_payload_size(&self) -> usize {
        match self {
            Self::Call { method, arguments, .. } | Self::Send { method, arguments, .. } => {
                method.len() + arguments.estimate_size()
            }
            Self::Release { names } => size_of_val(&names[..]),
            _ => 0,
        }
    }
}

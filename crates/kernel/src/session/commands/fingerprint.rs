//! Identifies the command of a stored result, and for a key also the submission that stored it.
//!
//! A fingerprint detects a client's mistake. A constructed collision only returns that session's
//! own result. See `journal/idempotency-keys.md`.

use vatwork_types::{
    TraceId,
    session::{Command, CommandId},
};
use xxhash_rust::xxh3::xxh3_64;

use crate::storage::encode;

/// The leading bytes of a keyed fingerprint that hash the command. The others hash the trace ID,
/// which a resend keeps and a repetition does not. In format version 1 all hash the command.
const KEYED_COMMAND_BYTES: usize = 5;

pub fn compute_fingerprint(id: &CommandId, command: &Command, trace: TraceId) -> [u8; 8] {
    let mut fingerprint = xxh3_64(&encode(command)).to_le_bytes();
    if let CommandId::Key(_) = id {
        let trace_hash = xxh3_64(&trace.0.to_le_bytes()).to_le_bytes();
        fingerprint[KEYED_COMMAND_BYTES..].copy_from_slice(&trace_hash[KEYED_COMMAND_BYTES..]);
    }
    fingerprint
}

pub fn is_same_command(id: &CommandId, first: [u8; 8], second: [u8; 8]) -> bool {
    match id {
        CommandId::Key(_) => first[..KEYED_COMMAND_BYTES] == second[..KEYED_COMMAND_BYTES],
        CommandId::Sequence(_) => first == second,
    }
}

//! The persistent mark on a shard's log that is known to lack entries that it once held.
//!
//! A salvage sets it, and replication clears it once the replica has caught up.

use bytes::Bytes;
use vatwork_types::ShardId;

use crate::{LogRecord, LogStore};

pub(crate) const KEY_PREFIX: &str = "incomplete_log/";

fn format_key(shard: ShardId) -> String {
    format!("{KEY_PREFIX}{}", shard.0)
}

pub fn is_log_incomplete(log: &dyn LogStore, shard: ShardId) -> bool {
    log.get_metadata(&format_key(shard)).is_some_and(|value| !value.is_empty())
}

/// The record that sets or clears the mark.
pub fn mark_log_incomplete(shard: ShardId, is_incomplete: bool) -> LogRecord {
    let value = Bytes::from_static(if is_incomplete { &[1] } else { &[] });
    LogRecord::SetMetadata { key: format_key(shard), value }
}

//! The persistent mark on a replica whose history has diverged from the one that serves.

use bytes::Bytes;
use vatwork_types::{NodeId, ShardId};

use crate::{LogRecord, LogStore};

pub(crate) const KEY_PREFIX: &str = "replica_fence/";

fn format_key(shard: ShardId) -> String {
    format!("{KEY_PREFIX}{}", shard.0)
}

/// The leader that has fenced the replica of `shard`, if any.
pub fn get_fencing_leader(log: &dyn LogStore, shard: ShardId) -> Option<NodeId> {
    let value = log.get_metadata(&format_key(shard))?;
    Some(NodeId(u32::from_be_bytes(*value.first_chunk()?)))
}

/// The record that sets the mark, or clears it if `leader` is `None`.
pub fn create_fence_record(shard: ShardId, leader: Option<NodeId>) -> LogRecord {
    let value = Bytes::from_iter(leader.into_iter().flat_map(|node| node.0.to_be_bytes()));
    LogRecord::SetMetadata { key: format_key(shard), value }
}

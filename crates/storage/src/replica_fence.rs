//! The mark that release 0.3 put on a replica whose history had diverged. No later release writes it.

use vatwork_types::ShardId;

use crate::LogStore;

pub(crate) const KEY_PREFIX: &str = "replica_fence/";

pub fn is_replica_fenced(log: &dyn LogStore, shard: ShardId) -> bool {
    log.get_metadata(&format!("{KEY_PREFIX}{}", shard.0)).is_some_and(|value| !value.is_empty())
}

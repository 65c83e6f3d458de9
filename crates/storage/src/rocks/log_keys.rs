//! The schema of the log database. Integers are big-endian.
//!
//! | Key | Value |
//! |---|---|
//! | `e`, shard (4 bytes), index (8 bytes) | `LogEntry` in postcard |
//! | `m`, name | node metadata |
//! | `r`, shard (4 bytes) | replica record |

use std::ops::Range;

use rocksdb::{DB, ReadOptions};
use vatwork_types::ShardId;

use super::failure::unwrap_or_exit;

const ENTRY_TAG: u8 = b'e';
const METADATA_TAG: u8 = b'm';
const REPLICA_TAG: u8 = b'r';

pub(super) fn encode_entry_key(shard: ShardId, index: u64) -> [u8; 13] {
    let mut key = [ENTRY_TAG; 13];
    key[1..5].copy_from_slice(&shard.0.to_be_bytes());
    key[5..].copy_from_slice(&index.to_be_bytes());
    key
}

pub(super) fn encode_entry_keys(shard: ShardId, indexes: Range<u64>) -> Range<Vec<u8>> {
    encode_entry_key(shard, indexes.start).into()..encode_entry_key(shard, indexes.end).into()
}

pub(super) fn decode_entry_index(key: &[u8]) -> u64 {
    u64::from_be_bytes(*key.last_chunk().expect("an entry key ends with its index"))
}

pub(super) fn encode_metadata_key(name: &str) -> Vec<u8> {
    [&[METADATA_TAG], name.as_bytes()].concat()
}

pub(super) fn encode_replica_key(shard: ShardId) -> [u8; 5] {
    let mut key = [REPLICA_TAG; 5];
    key[1..].copy_from_slice(&shard.0.to_be_bytes());
    key
}

pub(super) fn get_replica_key_range() -> Range<Vec<u8>> {
    vec![REPLICA_TAG]..vec![REPLICA_TAG + 1]
}

pub(super) fn decode_replica_shard(key: &[u8]) -> ShardId {
    ShardId(u32::from_be_bytes(*key.last_chunk().expect("a replica key ends with its shard")))
}

/// The indexes of the stored entries of `shard`.
pub(super) fn find_entry_indexes(database: &DB, shard: ShardId) -> Range<u64> {
    let mut options = ReadOptions::default();
    options.set_iterate_range(encode_entry_keys(shard, 0..u64::MAX));
    let mut iterator = database.raw_iterator_opt(options);
    iterator.seek_to_first();
    unwrap_or_exit(database, iterator.status());
    let Some(first_index) = iterator.key().map(decode_entry_index) else { return 0..0 };
    iterator.seek_to_last();
    unwrap_or_exit(database, iterator.status());
    first_index..decode_entry_index(iterator.key().expect("the range is not empty")) + 1
}

//! Recounts the bytes that a shard's streams retain.

use std::collections::BTreeMap;

use vatwork_types::{ShardId, state::StateReader};

use super::{Findings, read_row, visit_rows};
use crate::storage::schema::{StreamChunkKey, StreamKey, StreamPartitionKey};

pub(super) fn check_retained_bytes(
    shard: ShardId,
    reader: &dyn StateReader,
    mismatches: &mut Findings,
) {
    // The stored and the recounted bytes of each stream.
    let mut sizes = BTreeMap::<String, (u64, u64)>::new();
    visit_rows(reader, |StreamKey(stream), row| {
        sizes.entry(stream).or_default().0 = row.retained_bytes;
    });
    visit_rows(reader, |StreamChunkKey(stream, _), chunk| {
        sizes.entry(stream).or_default().1 += chunk.get_size();
    });
    let partition = read_row(reader, StreamPartitionKey(())).unwrap_or_default();
    let totals = (partition.retained_bytes, sizes.values().map(|(_, actual)| actual).sum());
    for (stream, (stored, actual)) in sizes.into_iter().chain([("*".to_owned(), totals)]) {
        if stored != actual {
            mismatches.push(format!(
                "shard={shard} stream={stream} has retained_bytes={stored}, but its chunks have {actual}"
            ));
        }
    }
}

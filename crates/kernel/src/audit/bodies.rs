//! Checks the chunks of shared bodies, and that both ends of each transfer agree.

use std::collections::BTreeMap;

use vatwork_types::{ShardId, state::StateReader};

use super::{
    Findings,
    recount::{Readers, read_row, visit_rows},
    visit_items_in_transit,
};
use crate::{
    channels::frame::Item,
    references::bodies::{BodyId, StoredBody, hash_content},
    storage::schema::*,
};

/// By source, destination and body: how many chunks the source can rely on.
type Transfers = BTreeMap<(ShardId, ShardId, BodyId), u32>;

pub fn check_bodies(readers: &Readers, mismatches: &mut Findings) {
    let (mut sent, mut received) = (Transfers::new(), Transfers::new());
    for (&shard, &reader) in readers {
        visit_rows(reader, |BodyKey(body), row| {
            mismatches.extend(
                check_body(reader, body, &row)
                    .map(|error| format!("{body} in shard={shard} {error}")),
            );
            let keys = row.sources.iter().map(|source| (*source, shard, body));
            received.extend(keys.map(|key| (key, row.stored_chunk_count)));
        });
        visit_rows(reader, |BodyChunkKey(body, index), _| {
            if read_row(reader, BodyKey(body)).is_none_or(|row| index >= row.stored_chunk_count) {
                mismatches.push(format!("nothing holds chunk={index} of {body} in shard={shard}"));
            }
        });
        visit_rows(reader, |BodyTransferKey(body, peer), chunk_count| {
            sent.insert((shard, peer, body), chunk_count);
        });
    }
    apply_items_in_transit(readers, &mut received);
    for (key @ (source, destination, body), sent_count) in sent {
        if received.remove(&key).is_none_or(|count| count < sent_count) {
            mismatches.push(format!("shard={destination} lacks {body} from shard={source}"));
        }
    }
    for (source, destination, body) in received.into_keys() {
        mismatches.push(format!("shard={source} will not release {body} in shard={destination}"));
    }
}

/// The counts themselves are compared with those of the other rows.
fn check_body(reader: &dyn StateReader, body: BodyId, row: &StoredBody) -> Option<&'static str> {
    let mut bytes = Vec::new();
    for index in 0..row.stored_chunk_count {
        let Some(chunk) = read_row(reader, BodyChunkKey(body, index)) else {
            return Some("lacks a chunk");
        };
        bytes.extend_from_slice(&chunk);
    }
    let is_counted = row.use_count + row.segment_count > 0;
    if !is_counted && row.sources.is_empty() {
        Some("has no use, but nothing will free it")
    } else if row.stored_chunk_count < body.get_chunk_count() {
        // The one use is the import of a delivery that is spilling it.
        (row.use_count > 1 || row.segment_count > 0).then_some("is in use, but incomplete")
    } else {
        (hash_content(&bytes) != body.content_hash).then_some("differs from its hash")
    }
}

fn apply_items_in_transit(readers: &Readers, received: &mut Transfers) {
    visit_items_in_transit(readers, |shard, peer, item| match item {
        Item::Chunk(chunk) => {
            let count = received.entry((shard, peer, chunk.body)).or_default();
            *count += u32::from(chunk.index == *count);
        }
        Item::ReleaseBody(body) => _ = received.remove(&(shard, peer, body)),
        _ => {}
    });
}

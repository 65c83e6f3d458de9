//! Applies sorted changes to a base.
//!
//! The result depends only on the cut and not on the base, so an interrupted restore can continue
//! after a merge has replaced the base.

use std::{collections::VecDeque, io};

use anyhow::Result;
use bytes::Bytes;
use vatwork_types::{
    ShardId,
    state::{Write, WriteSet},
};

use super::{
    CancellationCheck,
    indexed_archive::{Effect, GroupCursor, IndexedArchive, SharedWrite},
    sorted_changes::SortedChanges,
};
use crate::archive::{ArchiveWriter, Header};

pub const CHUNK_BYTES: usize = 64 << 10;
/// The chunks of this many groups alternate, so that a restore loads them concurrently.
const INTERLEAVED_GROUP_COUNT: usize = 64;

/// Writes the archive that has `header`.
pub fn merge_archives<W: io::Write>(
    (base, changes): (&IndexedArchive, &SortedChanges),
    header: Header,
    output: W,
    check_cancellation: &CancellationCheck,
) -> Result<W> {
    let mut waiting_groups = [ShardId::CONTROL].into_iter().chain(header.shards.clone());
    let mut writer = ArchiveWriter::with_version(output, header, base.version)?;
    let mut merges = VecDeque::new();
    loop {
        check_cancellation()?;
        for shard in waiting_groups.by_ref().take(INTERLEAVED_GROUP_COUNT - merges.len()) {
            let (base, changes) = (base.open_group(shard)?, changes.open_group(shard)?);
            merges.push_back((shard, GroupMerge { base, changes, deleted_until: Bytes::new() }));
        }
        let Some((shard, mut merge)) = merges.pop_front() else { return Ok(writer.finish()?) };
        let chunk = merge.read_chunk()?;
        if !chunk.is_empty() {
            writer.write_chunk(shard, chunk.into_bytes())?;
            merges.push_back((shard, merge));
        }
    }
}

struct GroupMerge<'a> {
    base: GroupCursor<'a>,
    changes: GroupCursor<'a>,
    /// The base's remaining rows below this key are deleted.
    deleted_until: Bytes,
}

impl GroupMerge<'_> {
    /// Empty after the last row.
    fn read_chunk(&mut self) -> Result<WriteSet> {
        let mut chunk = WriteSet::with_capacity(2 * CHUNK_BYTES);
        while chunk.as_bytes().len() < CHUNK_BYTES {
            let is_base_next = match (self.base.peek_key(), self.changes.peek_key()) {
                (Some(base_key), Some(changed_key)) => base_key < changed_key,
                (base_key, _) => base_key.is_some(),
            };
            let cursor = if is_base_next { &mut self.base } else { &mut self.changes };
            let Some(SharedWrite { key, effect }) = cursor.take_write()? else { break };
            if !is_base_next
                && !matches!(effect, Effect::DeleteUntil(_))
                && self.base.peek_key() == Some(&key)
            {
                self.base.take_write()?;
            }
            match effect {
                Effect::Put(value) if !is_base_next || key >= self.deleted_until => {
                    chunk.push(Write::Put { key: &key, value: &value });
                }
                Effect::DeleteUntil(end) if end > self.deleted_until => self.deleted_until = end,
                Effect::Put(_) | Effect::Delete | Effect::DeleteUntil(_) => {}
            }
        }
        Ok(chunk)
    }
}

//! Joins an archive's chunks into larger ones, because a restore takes one commit for each.
//!
//! The batches depend only on the archive, so an interrupted restore continues with the same ones.

use std::{collections::BTreeMap, io::Read, mem};

use anyhow::Result;
use bytes::Bytes;
use vatwork_kernel::expire_sessions;
use vatwork_types::{ClientId, ShardId, TokenId, backup::decode_chunk};

use crate::archive::ArchiveReader;

const MAX_BATCH_BYTES: usize = 512 << 10;
/// Over all shards, so batches are smaller in an archive of many shards.
const MAX_BUFFERED_BYTES: usize = 32 << 20;

pub struct BatchReader<'a, R> {
    reader: &'a mut ArchiveReader<R>,
    is_exhausted: bool,
    max_batch_bytes: usize,
    buffers: BTreeMap<ShardId, Vec<Bytes>>,
    clients: BTreeMap<TokenId, ClientId>,
}

impl<'a, R: Read> BatchReader<'a, R> {
    pub fn new(
        reader: &'a mut ArchiveReader<R>,
        shard_count: usize,
        clients: BTreeMap<TokenId, ClientId>,
    ) -> Self {
        let max_batch_bytes = MAX_BATCH_BYTES.min(MAX_BUFFERED_BYTES / shard_count.max(1));
        Self { reader, is_exhausted: false, max_batch_bytes, buffers: BTreeMap::new(), clients }
    }

    /// Returns the next rows of one group, with its sessions expired.
    pub fn read_batch(&mut self) -> Result<Option<(ShardId, Bytes)>> {
        while !self.is_exhausted
            && let Some((shard, chunk)) = self.reader.read_chunk()?
        {
            if shard == ShardId::CONTROL {
                return Ok(Some((shard, chunk)));
            }
            let buffer = self.buffers.entry(shard).or_default();
            let buffered_bytes: usize = buffer.iter().map(Bytes::len).sum();
            if buffered_bytes > 0 && buffered_bytes + chunk.len() > self.max_batch_bytes {
                let chunks = mem::replace(buffer, vec![chunk]);
                return self.join_chunks((shard, chunks)).map(Some);
            }
            buffer.push(chunk);
        }
        self.is_exhausted = true;
        self.buffers.pop_first().map(|buffer| self.join_chunks(buffer)).transpose()
    }

    fn join_chunks(&self, (shard, chunks): (ShardId, Vec<Bytes>)) -> Result<(ShardId, Bytes)> {
        let rows: Vec<_> =
            chunks.iter().map(|chunk| decode_chunk(chunk)).collect::<Result<_, _>>()?;
        Ok((shard, expire_sessions(&rows.concat(), &self.clients).into_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::state::{Write, WriteSet};

    use super::*;
    use crate::archive::{ArchiveWriter, Header};

    #[test]
    fn batches_keep_each_shards_rows_in_order_and_within_the_limit() {
        let mut writer = ArchiveWriter::new(Vec::new(), Header::default()).unwrap();
        let mut expected = BTreeMap::<_, Vec<u8>>::new();
        for index in 0..100 {
            let (shard, mut chunk) = (ShardId(1 + u32::from(index % 3 == 0)), WriteSet::default());
            let value = vec![0; if index == 50 { 2 * MAX_BATCH_BYTES } else { 60_000 }];
            chunk.push(Write::Put { key: &[200, index], value: &value });
            writer.write_chunk(shard, chunk.into_bytes()).unwrap();
            expected.entry(shard).or_default().push(index);
        }
        let archive = writer.finish().unwrap();
        let (mut reader, _) = ArchiveReader::open(&archive[..]).unwrap();
        let mut batches = BatchReader::new(&mut reader, 2, BTreeMap::new());
        let (mut actual, mut batch_count) = (BTreeMap::<_, Vec<u8>>::new(), 0);
        while let Some((shard, batch)) = batches.read_batch().unwrap() {
            let rows = decode_chunk(&batch).unwrap();
            assert!(batch.len() <= MAX_BATCH_BYTES || rows.len() == 1);
            actual.entry(shard).or_default().extend(rows.iter().map(|(key, _)| key[1]));
            batch_count += 1;
        }
        assert_eq!(actual, expected);
        assert!(batch_count < 20, "batch_count={batch_count}");
    }
}

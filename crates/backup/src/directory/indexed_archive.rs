//! Reads each group of an archive separately, although their chunks are interleaved.

use std::{
    collections::{BTreeMap, VecDeque},
    fs::File,
    io::{self, BufReader, Read},
    os::unix::fs::FileExt,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use vatwork_types::{
    ShardId,
    format::FormatVersion,
    state::{Write, WriteSet},
};

use super::CancellationCheck;
use crate::archive::{ArchiveReader, Header, RecordPosition};

/// Reads from `offset` on, and leaves the file's own position alone.
pub struct FileTail<'a> {
    pub file: &'a File,
    pub offset: u64,
}

impl Read for FileTail<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.file.read_at(buffer, self.offset)?;
        self.offset += byte_count as u64;
        Ok(byte_count)
    }
}

pub struct IndexedArchive {
    file: File,
    pub header: Header,
    pub version: FormatVersion,
    positions: BTreeMap<ShardId, Vec<RecordPosition>>,
}

impl IndexedArchive {
    /// Verifies the whole `file`.
    pub fn new(file: File, check_cancellation: &CancellationCheck) -> Result<Self> {
        let (mut reader, header) =
            ArchiveReader::open(BufReader::new(FileTail { file: &file, offset: 0 }))?;
        let (mut positions, mut position) = (BTreeMap::<_, Vec<_>>::new(), reader.get_position());
        while let Some((shard, _)) = reader.read_chunk()? {
            check_cancellation()?;
            positions.entry(shard).or_default().push(position);
            position = reader.get_position();
        }
        let version = reader.get_version();
        Ok(Self { file, header, version, positions })
    }

    pub fn open_group(&self, shard: ShardId) -> Result<GroupCursor<'_>> {
        let positions = self.positions.get(&shard).map_or(&[][..], Vec::as_slice);
        let mut cursor = GroupCursor { file: &self.file, positions, writes: VecDeque::new() };
        cursor.fill_buffer().map(|()| cursor)
    }
}

/// A write that shares the memory of its chunk.
pub struct SharedWrite {
    pub key: Bytes,
    pub effect: Effect,
}

pub enum Effect {
    Put(Bytes),
    Delete,
    DeleteUntil(Bytes),
}

pub struct GroupCursor<'a> {
    file: &'a File,
    positions: &'a [RecordPosition],
    /// Empty only at the end of the group.
    writes: VecDeque<SharedWrite>,
}

impl GroupCursor<'_> {
    pub fn peek_key(&self) -> Option<&[u8]> {
        self.writes.front().map(|write| &write.key[..])
    }

    pub fn take_write(&mut self) -> Result<Option<SharedWrite>> {
        let write = self.writes.pop_front();
        self.fill_buffer().map(|()| write)
    }

    fn fill_buffer(&mut self) -> Result<()> {
        while self.writes.is_empty()
            && let Some(&position) = self.positions.split_off_first()
        {
            let input = FileTail { file: self.file, offset: position.offset };
            let (_, chunk) = ArchiveReader::resume(input, position)
                .read_chunk()?
                .context("a file has changed")?;
            WriteSet::visit_writes(&chunk, |write| {
                let effect = match write {
                    Write::Put { value, .. } | Write::Insert { value, .. } => {
                        Effect::Put(chunk.slice_ref(value))
                    }
                    Write::Delete { .. } => Effect::Delete,
                    Write::DeleteRange { end, .. } => Effect::DeleteUntil(chunk.slice_ref(end)),
                };
                let key = chunk.slice_ref(write.get_first_key());
                self.writes.push_back(SharedWrite { key, effect });
            })?;
        }
        Ok(())
    }
}

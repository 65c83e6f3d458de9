//! The archive format.
//!
//! ```text
//! archive = "VATWORKB" version:u32 record(Header) record(Chunk)* record(End)
//! record  = length:u32 payload[length] checksum[32]
//! ```
//!
//! Integers are little-endian. A payload is a [`Record`] in postcard, compressed as one LZ4 block
//! that follows its uncompressed size. A checksum is the BLAKE3 hash of the previous checksum and
//! the payload, so it also detects a missing or moved record, and the last one identifies the
//! archive.
//!
//! The files of a [continuous backup](crate::directory) also hold archives *after* a cut. Their
//! chunks hold any writes, their checksums also cover that cut's time, and other data can follow.

use std::{
    collections::BTreeSet,
    io::{self, Read, Write},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatwork_types::{ShardId, backup::ArchiveId, format::FormatVersion};

const MAGIC: [u8; 8] = *b"VATWORKB";
/// Far above the largest chunk, which holds one module.
const MAX_RECORD_BYTES: usize = 64 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("it is not a Vatwork backup")]
    WrongMagic,
    #[error(
        "it has format_version={version}, but this build reads versions up to {}",
        FormatVersion::CURRENT
    )]
    UnsupportedVersion { version: u32 },
    #[error("it is truncated: the data at offset={0} is incomplete")]
    Truncated(u64),
    #[error("it is damaged: the record at offset={0} is invalid")]
    Damaged(u64),
    #[error(transparent)]
    Io(#[from] io::Error),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The archive holds everything that was acknowledged before this time.
    pub unix_time_us: u64,
    /// The kernel shards.
    pub shards: BTreeSet<ShardId>,
    /// Every generation other than 0 that the archive's names can have.
    pub generations: BTreeSet<u32>,
}

#[derive(Serialize, Deserialize)]
enum Record {
    Header(Header),
    /// The chunks of different shards are interleaved.
    Chunk(ShardId, Bytes),
    End,
}

fn chain_checksum(previous: &ArchiveId, payload: &[u8]) -> ArchiveId {
    blake3::Hasher::new().update(previous).update(payload).finalize().into()
}

/// Covers the version, so that damage to it cannot cause rows to be misread.
fn get_initial_checksum(version: FormatVersion, previous_time_us: Option<u64>) -> ArchiveId {
    let checksum = [version.0 - 1; 32];
    previous_time_us.map_or(checksum, |time_us| chain_checksum(&checksum, &time_us.to_le_bytes()))
}

/// The start of a record.
#[derive(Clone, Copy)]
pub(crate) struct RecordPosition {
    pub offset: u64,
    previous_checksum: ArchiveId,
}

pub struct ArchiveWriter<W> {
    output: W,
    checksum: ArchiveId,
}

impl<W: Write> ArchiveWriter<W> {
    pub fn new(output: W, header: Header) -> io::Result<Self> {
        Self::with_version(output, header, FormatVersion::CURRENT)
    }

    /// For rows of `version`.
    pub(crate) fn with_version(
        output: W,
        header: Header,
        version: FormatVersion,
    ) -> io::Result<Self> {
        Self::write_start(output, header, version, None)
    }

    /// For the writes after the cut of `previous_time_us`.
    pub(crate) fn new_after(output: W, header: Header, previous_time_us: u64) -> io::Result<Self> {
        Self::write_start(output, header, FormatVersion::CURRENT, Some(previous_time_us))
    }

    fn write_start(
        mut output: W,
        header: Header,
        version: FormatVersion,
        previous_time_us: Option<u64>,
    ) -> io::Result<Self> {
        output.write_all(&[&MAGIC[..], &u32::from(version.0).to_le_bytes()].concat())?;
        let mut writer = Self { output, checksum: get_initial_checksum(version, previous_time_us) };
        writer.write_record(&Record::Header(header))?;
        Ok(writer)
    }

    pub fn write_chunk(&mut self, shard: ShardId, chunk: Bytes) -> io::Result<()> {
        self.write_record(&Record::Chunk(shard, chunk))
    }

    pub fn finish(mut self) -> io::Result<W> {
        self.write_record(&Record::End)?;
        Ok(self.output)
    }

    fn write_record(&mut self, record: &Record) -> io::Result<()> {
        let encoded = postcard::to_stdvec(record).expect("writing to a Vec cannot fail");
        let payload = lz4_flex::block::compress_prepend_size(&encoded);
        self.checksum = chain_checksum(&self.checksum, &payload);
        let length = (payload.len() as u32).to_le_bytes();
        self.output.write_all(&[&length[..], &payload, &self.checksum].concat())
    }
}

pub struct ArchiveReader<R> {
    input: R,
    version: FormatVersion,
    offset: u64,
    checksum: ArchiveId,
    allows_trailing_data: bool,
}

impl<R: Read> ArchiveReader<R> {
    pub fn open(input: R) -> Result<(Self, Header), ArchiveError> {
        Self::read_start(input, None)
    }

    /// Reads what [`ArchiveWriter::new_after`] has written.
    pub(crate) fn open_after(
        input: R,
        previous_time_us: u64,
    ) -> Result<(Self, Header), ArchiveError> {
        Self::read_start(input, Some(previous_time_us))
    }

    /// `input` must start at `position`.
    pub(crate) fn resume(input: R, position: RecordPosition) -> Self {
        let RecordPosition { offset, previous_checksum: checksum } = position;
        Self { input, version: FormatVersion::V1, offset, checksum, allows_trailing_data: false }
    }

    pub(crate) fn get_position(&self) -> RecordPosition {
        RecordPosition { offset: self.offset, previous_checksum: self.checksum }
    }

    fn read_start(input: R, previous_time_us: Option<u64>) -> Result<(Self, Header), ArchiveError> {
        let start = RecordPosition { offset: 0, previous_checksum: ArchiveId::default() };
        let mut reader =
            Self { allows_trailing_data: previous_time_us.is_some(), ..Self::resume(input, start) };
        if reader.read_array()? != MAGIC {
            return Err(ArchiveError::WrongMagic);
        }
        let version = u32::from_le_bytes(reader.read_array()?);
        let known_version = version.try_into().map(FormatVersion).ok();
        reader.version = known_version
            .filter(|version| version.is_readable())
            .ok_or(ArchiveError::UnsupportedVersion { version })?;
        reader.checksum = get_initial_checksum(reader.version, previous_time_us);
        let offset = reader.offset;
        match reader.read_record()? {
            Record::Header(header) => Ok((reader, header)),
            _ => Err(ArchiveError::Damaged(offset)),
        }
    }

    /// `None` means that the whole archive is intact.
    pub fn read_chunk(&mut self) -> Result<Option<(ShardId, Bytes)>, ArchiveError> {
        match self.read_record()? {
            Record::Chunk(shard, chunk) => Ok(Some((shard, chunk))),
            Record::End if self.allows_trailing_data || self.input.read(&mut [0])? == 0 => Ok(None),
            _ => Err(ArchiveError::Damaged(self.offset)),
        }
    }

    /// The version of the archive's rows.
    pub fn get_version(&self) -> FormatVersion {
        self.version
    }

    /// Covers every record read so far.
    pub fn get_checksum(&self) -> ArchiveId {
        self.checksum
    }

    fn read_record(&mut self) -> Result<Record, ArchiveError> {
        let offset = self.offset;
        let length = u32::from_le_bytes(self.read_array()?) as usize;
        if length > MAX_RECORD_BYTES {
            return Err(ArchiveError::Damaged(offset));
        }
        let mut payload = vec![0; length];
        self.fill_buffer(&mut payload)?;
        self.checksum = chain_checksum(&self.checksum, &payload);
        let is_intact = self.read_array()? == self.checksum;
        is_intact.then(|| decode_record(&payload)).flatten().ok_or(ArchiveError::Damaged(offset))
    }

    fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH], ArchiveError> {
        let mut array = [0; LENGTH];
        self.fill_buffer(&mut array).map(|()| array)
    }

    fn fill_buffer(&mut self, buffer: &mut [u8]) -> Result<(), ArchiveError> {
        self.input.read_exact(buffer).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => ArchiveError::Truncated(self.offset),
            _ => error.into(),
        })?;
        self.offset += buffer.len() as u64;
        Ok(())
    }
}

fn decode_record(payload: &[u8]) -> Option<Record> {
    let (size, block) = lz4_flex::block::uncompressed_size(payload).ok()?;
    postcard::from_bytes(&lz4_flex::block::decompress(block, size.min(MAX_RECORD_BYTES)).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_chunks() -> Vec<(ShardId, Bytes)> {
        vec![(ShardId(1), "first".into()), (ShardId(2), "other".into())]
    }

    fn create_archive() -> Vec<u8> {
        let mut writer = ArchiveWriter::new(Vec::new(), Header::default()).unwrap();
        for (shard, chunk) in create_chunks() {
            writer.write_chunk(shard, chunk).unwrap();
        }
        writer.finish().unwrap()
    }

    fn read_chunks(archive: &[u8]) -> Result<Vec<(ShardId, Bytes)>, ArchiveError> {
        let (mut reader, _) = ArchiveReader::open(archive)?;
        std::iter::from_fn(|| reader.read_chunk().transpose()).collect()
    }

    #[test]
    fn encodings_are_pinned() {
        let mut pins = vatwork_pins::Pins::default();
        pins.add_stored::<Record>("record");
        pins.add_bytes("checksum", &chain_checksum(&[1; 32], b"payload"));
        pins.assert_pinned("archive");
    }

    #[test]
    fn archive_round_trips() {
        assert_eq!(read_chunks(&create_archive()).unwrap(), create_chunks());
    }

    #[test]
    fn every_proper_prefix_is_truncated() {
        let archive = create_archive();
        for length in 0..archive.len() {
            let result = read_chunks(&archive[..length]);
            assert!(matches!(result, Err(ArchiveError::Truncated(_))), "length={length}");
        }
    }

    #[test]
    fn every_flipped_bit_is_detected() {
        let archive = create_archive();
        for bit in 0..8 * archive.len() {
            let mut damaged = archive.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(read_chunks(&damaged).is_err(), "bit={bit}");
        }
    }

    #[test]
    fn every_removed_range_and_an_appended_byte_are_detected() {
        let archive = create_archive();
        for start in 0..archive.len() {
            for end in start + 1..archive.len() {
                assert!(read_chunks(&[&archive[..start], &archive[end..]].concat()).is_err());
            }
        }
        assert!(read_chunks(&[&archive[..], &[0]].concat()).is_err());
    }
}

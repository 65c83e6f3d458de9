//! A file that records how far the log has been synced, so that damage which erases the end of a
//! segment does not pass for a torn write.
//!
//! It holds a segment number, an offset and their CRC-32, little-endian. It is overwritten after
//! each sync, but is itself synced only for entries that no other replica has, and when the log
//! closes. A power loss can leave the position of that sync or a later one, but none beyond the log.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
};

use bytes::{Buf, BufMut};

use super::{
    index::{LogIndex, create_damage_error},
    segment::sync_directory,
};

const FILE_NAME: &str = "synced-position";
const POSITION_BYTES: usize = 16;
const FILE_BYTES: usize = POSITION_BYTES + 4;

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(super) struct LogPosition {
    segment_number: u64,
    offset: u64,
}

impl LogPosition {
    pub fn from_index(index: &LogIndex) -> Self {
        let (segment, offset) = index.get_write_position();
        Self { segment_number: segment.name.number, offset }
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let mut fields = bytes.get(..POSITION_BYTES)?;
        let position = Self { segment_number: fields.get_u64_le(), offset: fields.get_u64_le() };
        bytes.starts_with(&position.to_bytes()).then_some(position)
    }

    fn to_bytes(self) -> [u8; FILE_BYTES] {
        let mut bytes = [0; FILE_BYTES];
        let mut fields = &mut bytes[..];
        fields.put_u64_le(self.segment_number);
        fields.put_u64_le(self.offset);
        let checksum = crc32fast::hash(&bytes[..POSITION_BYTES]);
        bytes[POSITION_BYTES..].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }
}

pub(super) struct PositionFile(File);

impl PositionFile {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let path = directory.join(FILE_NAME);
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        sync_directory(directory).map(|()| Self(file))
    }

    /// The log must be durable up to `position`.
    pub fn write_position(&self, position: LogPosition) -> io::Result<()> {
        self.0.write_all_at(&position.to_bytes(), 0)
    }

    pub fn sync_position(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}

/// Fails if `index` ends before the recorded position. An unreadable file proves nothing.
pub(super) fn check_synced_position(directory: &Path, index: &LogIndex) -> io::Result<()> {
    let contents = fs::read(directory.join(FILE_NAME)).unwrap_or_default();
    let end = LogPosition::from_index(index);
    match LogPosition::from_bytes(&contents) {
        Some(synced) if end < synced => Err(create_damage_error(format!(
            "the log ends at position={end:?}, but was synced up to position={synced:?}"
        ))),
        _ => Ok(()),
    }
}

/// Durably deletes the position of the log in `directory`, which must be closed.
pub fn delete_synced_position(directory: &Path) -> io::Result<()> {
    match fs::remove_file(directory.join(FILE_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| File::open(directory)?.sync_all()),
    }
}

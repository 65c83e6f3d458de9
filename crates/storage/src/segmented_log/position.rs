//! A file that records how far the log has been synced, so that damage which erases the end of a
//! segment does not pass for a torn write.
//!
//! It has two slots in separate pages, each with a segment number, an offset and their CRC-32,
//! little-endian. One is overwritten after each sync of the log. The file is itself synced only for
//! entries that no other replica has, and when the log closes. The slots then swap roles. The frame
//! of such entries is recorded only once its start is, so its loss shows in either slot alone.
//!
//! Invariant: a slot is overwritten only while the other one is durable, and the log is durable
//! beyond that one's position. So a power loss leaves a valid slot, and invalidates the other only
//! if the log is longer than the valid one says.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
};

use bytes::{Buf, BufMut};

use super::{
    frame::{HEADER_BYTES, create_end_marker},
    index::{LogIndex, create_damage_error},
    segment::sync_directory,
};

const FILE_NAME: &str = "synced-position";
const NEW_FILE_NAME: &str = "synced-position.new";
/// The file of release 0.4 has only the first slot.
const SLOT_OFFSETS: [usize; 2] = [0, 4096];
const POSITION_BYTES: usize = 16;
const SLOT_BYTES: usize = POSITION_BYTES + 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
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

    fn to_bytes(self) -> [u8; SLOT_BYTES] {
        let mut bytes = [0; SLOT_BYTES];
        let mut fields = &mut bytes[..];
        fields.put_u64_le(self.segment_number);
        fields.put_u64_le(self.offset);
        let checksum = crc32fast::hash(&bytes[..POSITION_BYTES]);
        bytes[POSITION_BYTES..].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }
}

/// Each is `None` if it is invalid or unreadable.
fn read_slots(directory: &Path) -> [Option<LogPosition>; 2] {
    let contents = fs::read(directory.join(FILE_NAME)).unwrap_or_default();
    SLOT_OFFSETS.map(|offset| LogPosition::from_bytes(contents.get(offset..)?))
}

pub(super) struct PositionFile {
    file: File,
    /// The slot that is overwritten.
    slot_index: usize,
    has_unsynced_write: bool,
}

impl PositionFile {
    /// Writes `end`, up to which the log must be durable, to each invalid slot, or else to the older one if both
    /// precede it.
    pub fn open(directory: &Path, end: LogPosition) -> io::Result<Self> {
        let path = directory.join(FILE_NAME);
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        let mut slots = read_slots(directory);
        for (slot, offset) in slots.iter_mut().zip(SLOT_OFFSETS).filter(|(slot, _)| slot.is_none())
        {
            file.write_all_at(&slot.insert(end).to_bytes(), offset as u64)?;
        }
        // A killed process can have left an unsynced slot.
        file.sync_data()?;
        sync_directory(directory)?;
        let slot_index = usize::from(slots[1] < slots[0]);
        let mut position_file = Self { file, slot_index, has_unsynced_write: false };
        if !slots.contains(&Some(end)) {
            position_file.write_position(end)?;
        }
        Ok(position_file)
    }

    /// The log must be durable up to `position`, which must exceed the earlier ones.
    pub fn write_position(&mut self, position: LogPosition) -> io::Result<()> {
        self.has_unsynced_write = true;
        self.file.write_all_at(&position.to_bytes(), SLOT_OFFSETS[self.slot_index] as u64)
    }

    pub fn sync_position(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.has_unsynced_write) {
            self.file.sync_data()?;
            self.slot_index ^= 1;
        }
        Ok(())
    }
}

/// Fails if `index` ends before the recorded position, or if an invalid slot may have had a later one.
pub(super) fn check_synced_position(directory: &Path, index: &LogIndex) -> io::Result<()> {
    let (slots, end) = (read_slots(directory), LogPosition::from_index(index));
    match slots[0].max(slots[1]) {
        Some(synced) if end < synced => Err(create_damage_error(format!(
            "the log ends at position={end:?}, but was synced up to position={synced:?}"
        ))),
        Some(synced) if end > synced || !slots.contains(&None) => Ok(()),
        _ if has_end_marker(index) => Ok(()),
        _ => Err(create_damage_error(format!(
            "the file {FILE_NAME} is missing or invalid, and the log has no end marker at position={end:?}"
        ))),
    }
}

/// A later frame would have overwritten the marker, so it proves that the log is complete.
fn has_end_marker(index: &LogIndex) -> bool {
    let ((segment, offset), mut header) = (index.get_write_position(), [0; HEADER_BYTES]);
    segment.file.read_exact_at(&mut header, offset).is_ok()
        && header == create_end_marker(segment.name.salt)
}

/// Atomically gives the log in `directory`, which must be closed, a file with two valid slots. They have the position
/// of the present file if `keeps_position` is set and it has one, and otherwise that of an empty log.
pub fn reset_synced_position(directory: &Path, keeps_position: bool) -> io::Result<()> {
    let position = read_slots(directory).into_iter().flatten().find(|_| keeps_position);
    let bytes = position.unwrap_or_default().to_bytes();
    let new_path = directory.join(NEW_FILE_NAME);
    let file = File::create(&new_path)?;
    SLOT_OFFSETS.into_iter().try_for_each(|offset| file.write_all_at(&bytes, offset as u64))?;
    file.sync_data()?;
    fs::rename(new_path, directory.join(FILE_NAME))?;
    sync_directory(directory)
}

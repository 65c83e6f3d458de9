//! The format of a segment: frames without padding, then zeros or bytes from the file's earlier use.
//!
//! | Bytes | Field, little-endian |
//! |---|---|
//! | 8 | the segment's salt |
//! | 4 | CRC-32 of the frame's offset and of all the following fields |
//! | 8 | length of the operations |
//! | 8 | number of the oldest segment that the log still needs |
//! | 1 | 1 if the log continues in the next segment |
//! | | operations, in postcard |
//!
//! The salt is random and changes when a file is reused, so neither old frames nor a payload can
//! be taken for a frame. The format's version is the store's.

use std::{
    io::{self, Read},
    ops::Range,
};

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use vatwork_types::ShardId;

use super::index::create_damage_error;
use crate::{EntryKind, LogEntry, LogRecord};

pub(super) const HEADER_BYTES: usize = 29;
const CHECKSUM_FIELD: Range<usize> = 8..12;

/// `P` is owned when encoding, and borrowed when decoding.
#[derive(Serialize, Deserialize)]
pub(super) enum Operation<P> {
    PutEntry { shard: ShardId, index: u64, term: u64, kind: EntryKind, payload: P },
    PutReplicaRecord { shard: ShardId, record: P },
    PutMetadata { key: String, value: P },
    RetainEntries { shard: ShardId, indexes: Range<u64> },
}

#[derive(Clone, Copy, Default)]
pub(super) struct FrameHeader {
    pub first_segment_number: u64,
    pub ends_segment: bool,
}

pub(super) fn encode_record(record: LogRecord, frame: &mut Vec<u8>) {
    let mut push_operation = |operation: Operation<Bytes>| {
        postcard::to_io(&operation, &mut *frame).expect("writing to a Vec cannot fail");
    };
    match record {
        LogRecord::Append { shard, first_index, entries } => {
            push_operation(Operation::RetainEntries { shard, indexes: 0..first_index });
            for (index, LogEntry { term, kind, payload }) in (first_index..).zip(entries) {
                push_operation(Operation::PutEntry { shard, index, term, kind, payload });
            }
        }
        LogRecord::TruncatePrefix { shard, first_index } => {
            push_operation(Operation::RetainEntries { shard, indexes: first_index..u64::MAX });
        }
        LogRecord::ClearEntries { shard } => {
            push_operation(Operation::RetainEntries { shard, indexes: 0..0 });
        }
        LogRecord::SetReplicaRecord { shard, record } => {
            push_operation(Operation::PutReplicaRecord { shard, record });
        }
        LogRecord::SetMetadata { key, value } => {
            push_operation(Operation::PutMetadata { key, value });
        }
    }
}

/// An invalid header, which shows that the frame before it was synced. The salt alone could complete a frame from the
/// file's earlier use. No frame has this length.
pub(super) fn create_end_marker(salt: u64) -> [u8; HEADER_BYTES] {
    let mut header = [u8::MAX; HEADER_BYTES];
    header[..size_of::<u64>()].copy_from_slice(&salt.to_le_bytes());
    header
}

/// Fills the first [`HEADER_BYTES`] of `frame`, which will be written at `offset`.
pub(super) fn encode_header(frame: &mut [u8], salt: u64, offset: u64, header: FrameHeader) {
    let (mut fields, operations) = frame.split_at_mut(HEADER_BYTES);
    fields.put_u64_le(salt);
    fields.put_u32_le(0);
    fields.put_u64_le(operations.len() as u64);
    fields.put_u64_le(header.first_segment_number);
    fields.put_u8(header.ends_segment.into());
    let checksum = compute_checksum(frame, offset);
    frame[CHECKSUM_FIELD].copy_from_slice(&checksum.to_le_bytes());
}

fn compute_checksum(frame: &[u8], offset: u64) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&offset.to_le_bytes());
    hasher.update(&frame[CHECKSUM_FIELD.end..]);
    hasher.finalize()
}

/// Returns the header and all the bytes of the frame at `offset`, if an intact one is there.
pub(super) fn decode_frame(
    contents: &[u8],
    salt: u64,
    offset: usize,
) -> Option<(FrameHeader, &[u8])> {
    let mut fields = contents.get(offset..offset + HEADER_BYTES)?;
    if fields.get_u64_le() != salt {
        return None;
    }
    let checksum = fields.get_u32_le();
    let length = usize::try_from(fields.get_u64_le()).ok()?.checked_add(HEADER_BYTES)?;
    let frame = contents[offset..].get(..length)?;
    let header = FrameHeader {
        first_segment_number: fields.get_u64_le(),
        ends_segment: fields.get_u8() == 1,
    };
    (compute_checksum(frame, offset as u64) == checksum).then_some((header, frame))
}

/// Where the next frame, intact or not, starts at or after `offset`.
pub(super) fn find_frame_start(contents: &[u8], salt: u64, offset: usize) -> Option<usize> {
    Some(offset + memchr::memmem::find(&contents[offset..], &salt.to_le_bytes())?)
}

/// Checks that the first `byte_count` bytes of a segment are intact frames, in constant memory.
pub(super) fn verify_frames(mut reader: impl Read, salt: u64, byte_count: u64) -> io::Result<()> {
    let (mut offset, mut header, mut buffer) = (0, [0; HEADER_BYTES], [0; 4096]);
    while offset < byte_count {
        reader.read_exact(&mut header)?;
        let mut fields = &header[..];
        let (stored_salt, checksum) = (fields.get_u64_le(), fields.get_u32_le());
        let length = fields.get_u64_le().min(byte_count - offset);
        let mut hasher = crc32fast::Hasher::new_with_initial(compute_checksum(&header, offset));
        let mut operations = reader.by_ref().take(length);
        while let read_bytes @ 1.. = operations.read(&mut buffer)? {
            hasher.update(&buffer[..read_bytes]);
        }
        if (stored_salt, checksum) != (salt, hasher.finalize()) {
            return Err(create_damage_error(format!("the frame at offset={offset} is invalid")));
        }
        offset += HEADER_BYTES as u64 + length;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encodings_are_pinned() {
        let mut pins = vatwork_pins::Pins::default();
        let mut frame = vec![7; HEADER_BYTES + 2];
        encode_header(
            &mut frame,
            3,
            4,
            FrameHeader { first_segment_number: 5, ends_segment: true },
        );
        pins.add_bytes("log frame", &frame);
        pins.add_stored::<Operation<Bytes>>("log operation");
        pins.add_stored::<crate::AppliedState>("applied state");
        pins.assert_pinned("storage");
    }
}

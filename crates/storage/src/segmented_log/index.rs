//! The location of every live entry, replica record and metadata value.
//!
//! An operation either puts a value or discards values, whatever the state before it. So replaying
//! any suffix of the log that holds every live value rebuilds the same index.

use std::{collections::BTreeMap, io, mem, ops::Range, os::unix::fs::FileExt, sync::Arc};

use bytes::Bytes;
use vatwork_types::ShardId;

use super::{
    classify_read_error,
    frame::{HEADER_BYTES, Operation},
    segment::Segment,
};
use crate::LogEntry;

/// One encoded operation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Location {
    segment_number: u64,
    offset: u64,
    byte_count: u32,
    checksum: u32,
}

/// A replica record or a metadata value. It is small and also kept in memory, so that a running log
/// loses none to damage.
pub(super) struct StoredValue {
    location: Location,
    pub value: Bytes,
}

pub(super) struct SegmentUsage {
    pub segment: Arc<Segment>,
    pub written_bytes: u64,
    pub live_bytes: u64,
}

#[derive(Default)]
pub(super) struct LogIndex {
    /// By number. The last one receives the next frame.
    pub segments: BTreeMap<u64, SegmentUsage>,
    pub entries: BTreeMap<ShardId, BTreeMap<u64, Location>>,
    pub replica_records: BTreeMap<ShardId, StoredValue>,
    pub metadata: BTreeMap<String, StoredValue>,
}

pub(super) fn create_damage_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

pub(super) fn decode_operation(bytes: &[u8]) -> io::Result<(Operation<&[u8]>, &[u8])> {
    postcard::take_from_bytes(bytes)
        .map_err(|error| create_damage_error(format!("malformed log operation: {error}")))
}

impl Location {
    pub fn read_entry(self, segment: &Segment, buffer: &mut Vec<u8>) -> io::Result<LogEntry> {
        let Operation::PutEntry { term, kind, payload, .. } =
            self.read_operation(segment, buffer)?
        else {
            unreachable!("the location is that of an entry");
        };
        Ok(LogEntry { term, kind, payload: Bytes::copy_from_slice(payload) })
    }

    fn read_operation<'a>(
        self,
        segment: &Segment,
        buffer: &'a mut Vec<u8>,
    ) -> io::Result<Operation<&'a [u8]>> {
        let Self { segment_number, offset, byte_count, checksum } = self;
        buffer.resize(byte_count as usize, 0);
        segment.file.read_exact_at(buffer, offset).map_err(classify_read_error)?;
        if crc32fast::hash(buffer) != checksum {
            let message =
                format!("checksum mismatch at offset={offset} of segment={segment_number}");
            return Err(create_damage_error(message));
        }
        Ok(decode_operation(buffer)?.0)
    }
}

impl LogIndex {
    pub fn push_segment(&mut self, segment: Segment) {
        let usage = SegmentUsage { segment: Arc::new(segment), written_bytes: 0, live_bytes: 0 };
        self.segments.insert(usage.segment.name.number, usage);
    }

    /// The segment and the offset of the next frame.
    pub fn get_write_position(&self) -> (Arc<Segment>, u64) {
        let (_, usage) = self.segments.last_key_value().expect("an open log has a segment");
        (usage.segment.clone(), usage.written_bytes)
    }

    fn get_usage_mut(&mut self, segment_number: u64) -> &mut SegmentUsage {
        self.segments.get_mut(&segment_number).expect("a segment with a live value is retained")
    }

    /// Adds `frame`, which is durable at the write position.
    pub fn apply_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        self.apply_frame_at(frame, self.get_write_position().1)
    }

    /// Adds `frame`, which is durable at `frame_offset` of the last segment.
    pub fn apply_frame_at(&mut self, frame: &[u8], frame_offset: u64) -> io::Result<()> {
        let (segment, _) = self.get_write_position();
        let (segment_number, end_offset) = (segment.name.number, frame_offset + frame.len() as u64);
        self.get_usage_mut(segment_number).written_bytes = end_offset;
        let mut bytes = &frame[HEADER_BYTES..];
        while !bytes.is_empty() {
            let (operation, remainder) = decode_operation(bytes)?;
            if let Operation::PutEntry { shard, index: index @ u64::MAX, .. } = operation {
                return Err(create_damage_error(format!(
                    "index={index} of shard={shard} is invalid"
                )));
            }
            let encoded = &bytes[..bytes.len() - remainder.len()];
            let location = Location {
                segment_number,
                offset: end_offset - bytes.len() as u64,
                byte_count: encoded.len().try_into().expect("an entry fits in a packet"),
                checksum: crc32fast::hash(encoded),
            };
            self.apply_operation(operation, location);
            bytes = remainder;
        }
        Ok(())
    }

    fn apply_operation(&mut self, operation: Operation<&[u8]>, location: Location) {
        let store_value = |value| StoredValue { location, value: Bytes::copy_from_slice(value) };
        let replaced = match operation {
            Operation::PutEntry { shard, index, .. } => {
                self.entries.entry(shard).or_default().insert(index, location)
            }
            Operation::PutReplicaRecord { shard, record } => {
                self.replica_records.insert(shard, store_value(record)).map(|old| old.location)
            }
            Operation::PutMetadata { key, value } => {
                self.metadata.insert(key, store_value(value)).map(|old| old.location)
            }
            Operation::RetainEntries { shard, indexes } => {
                return self.retain_entries(shard, indexes);
            }
        };
        self.get_usage_mut(location.segment_number).live_bytes += u64::from(location.byte_count);
        self.discard_locations(replaced);
    }

    pub fn retain_entries(&mut self, shard: ShardId, indexes: Range<u64>) {
        let stored_indexes = self.get_entry_indexes(shard);
        if indexes.start <= stored_indexes.start && stored_indexes.end <= indexes.end {
            return;
        }
        let entries = self.entries.entry(shard).or_default();
        let suffix = entries.split_off(&indexes.end);
        let retained = entries.split_off(&indexes.start);
        let prefix = mem::replace(entries, retained);
        self.discard_locations(prefix.into_values().chain(suffix.into_values()));
    }

    fn discard_locations(&mut self, locations: impl IntoIterator<Item = Location>) {
        for Location { segment_number, byte_count, .. } in locations {
            self.get_usage_mut(segment_number).live_bytes -= u64::from(byte_count);
        }
    }

    pub fn get_entry_indexes(&self, shard: ShardId) -> Range<u64> {
        let find_indexes = |entries: &BTreeMap<u64, Location>| {
            Some(*entries.first_key_value()?.0..entries.last_key_value()?.0 + 1)
        };
        self.entries.get(&shard).and_then(find_indexes).unwrap_or_default()
    }

    pub fn list_live_locations(&self, segment_number: u64) -> Vec<Location> {
        let entries = self.entries.values().flat_map(BTreeMap::values);
        let values = self.replica_records.values().chain(self.metadata.values());
        let locations = entries.chain(values.map(|stored| &stored.location));
        locations.filter(|location| location.segment_number == segment_number).copied().collect()
    }

    /// The current location of the value that `operation` puts.
    pub fn find_location(&self, operation: &Operation<&[u8]>) -> Option<Location> {
        match operation {
            Operation::PutEntry { shard, index, .. } => self.entries.get(shard)?.get(index),
            Operation::PutReplicaRecord { shard, .. } => {
                Some(&self.replica_records.get(shard)?.location)
            }
            Operation::PutMetadata { key, .. } => Some(&self.metadata.get(key)?.location),
            Operation::RetainEntries { .. } => None,
        }
        .copied()
    }

    pub fn locate_entry(&self, shard: ShardId, index: u64) -> Option<(Location, Arc<Segment>)> {
        let location = *self.entries.get(&shard)?.get(&index)?;
        Some((location, self.segments[&location.segment_number].segment.clone()))
    }

    pub fn read_entry(&self, location: Location, buffer: &mut Vec<u8>) -> io::Result<LogEntry> {
        location.read_entry(&self.segments[&location.segment_number].segment, buffer)
    }

    /// Replaces the contents of `buffer` with the encoded operation, and verifies its checksum.
    pub fn read_operation<'a>(
        &self,
        location: Location,
        buffer: &'a mut Vec<u8>,
    ) -> io::Result<Operation<&'a [u8]>> {
        location.read_operation(&self.segments[&location.segment_number].segment, buffer)
    }
}

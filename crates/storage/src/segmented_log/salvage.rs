//! Copies what is readable of a damaged log into a new one.
//!
//! The result never misrepresents a shard's log: it holds consecutive entries that were stored
//! together, and the shard is marked as incomplete unless its state covers every entry that is lost.

use std::{
    collections::BTreeSet,
    io, mem,
    ops::Range,
    path::Path,
    sync::mpsc::{self, Receiver},
};

use bytes::Bytes;
use vatwork_types::ShardId;

use super::{
    SegmentedLog, SegmentedLogHandle, convert_error,
    frame::{HEADER_BYTES, Operation, decode_frame, find_frame_start},
    index::{LogIndex, decode_operation},
    is_damage,
    recovery::{list_segment_names, read_durable_contents, recover_log},
    segment::Segment,
};
use crate::{
    LogEntry, LogRecord, LogStore, incomplete_log, mark_log_incomplete, replica_fence,
    rocks::{OpenError, failure::read_damage_marker},
};

const COPY_BATCH_BYTES: usize = 1 << 20;

/// The values of a log that is not running.
pub struct LogSalvage {
    index: LogIndex,
    /// Whether `index` lists every value that was live. Their bytes may be damaged nevertheless.
    is_index_complete: bool,
}

impl SegmentedLog {
    /// Syncs every submitted batch. The index in memory survives any damage to the files.
    pub fn into_salvage(mut self) -> LogSalvage {
        self.stop_threads();
        LogSalvage { index: mem::take(&mut self.shared.index.write()), is_index_complete: true }
    }
}

impl LogSalvage {
    /// Reads the intact frames in `directory`, and changes no file.
    pub fn open(directory: &Path) -> Result<Self, OpenError> {
        // A recorded failure may concern the last frame, which would pass for a torn write.
        let is_unmarked = read_damage_marker(directory).is_none();
        let result = match recover_log(directory) {
            Ok((index, _)) => Ok(Self { index, is_index_complete: is_unmarked }),
            Err(error) if is_damage(&error) => replay_intact_frames(directory)
                .map(|index| Self { index, is_index_complete: false }),
            Err(error) => Err(error),
        };
        result.map_err(|error| convert_error(directory, &error))
    }

    /// The shards that have a replica record.
    pub fn list_shards(&self) -> Vec<ShardId> {
        self.index.replica_records.keys().copied().collect()
    }

    /// Omits the replica of `shard` from the copy, as if the node had never held one.
    pub fn discard_shard(&mut self, shard: ShardId) {
        self.index.replica_records.remove(&shard);
    }

    /// Omits every metadata value from the copy, except for the marks of incomplete logs and fences.
    pub fn discard_metadata(&mut self) {
        let prefixes = [incomplete_log::KEY_PREFIX, replica_fence::KEY_PREFIX];
        self.index.metadata.retain(|key, _| prefixes.iter().any(|prefix| key.starts_with(prefix)));
    }

    /// Durably copies the values to the empty `target`, and returns the shards that it marked as
    /// incomplete. `get_applied_index` describes the state store that accompanies `target`.
    pub fn copy_to(
        &self,
        target: &SegmentedLog,
        get_applied_index: impl Fn(ShardId) -> u64,
    ) -> io::Result<Vec<ShardId>> {
        let writer = BlockingWriter::new(target);
        let metadata = self.index.metadata.iter().map(|(key, stored)| LogRecord::SetMetadata {
            key: key.clone(),
            value: stored.value.clone(),
        });
        writer.commit_batch(metadata.collect());
        let mut incomplete_shards = Vec::new();
        for (&shard, stored) in &self.index.replica_records {
            let (stored_indexes, applied_index) =
                (self.index.get_entry_indexes(shard), get_applied_index(shard));
            let indexes = self.find_readable_suffix(shard)?;
            // Replication can start from the state if the suffix has its last entry, to compare terms.
            let is_complete = self.is_index_complete
                && (indexes == stored_indexes
                    || indexes.start <= applied_index
                    || stored_indexes.end <= applied_index + 1);
            let mut records =
                vec![LogRecord::SetReplicaRecord { shard, record: stored.value.clone() }];
            if !is_complete {
                records.push(mark_log_incomplete(shard, true));
                incomplete_shards.push(shard);
            }
            writer.commit_batch(records);
            self.copy_entries(shard, indexes, &writer)?;
        }
        Ok(incomplete_shards)
    }

    fn read_entry(&self, shard: ShardId, index: u64) -> io::Result<LogEntry> {
        let location = self.index.entries[&shard].get(&index).ok_or(io::ErrorKind::NotFound)?;
        match self.index.read_operation(*location, &mut Vec::new())? {
            Operation::PutEntry { term, kind, payload, .. } => {
                Ok(LogEntry { term, kind, payload: Bytes::copy_from_slice(payload) })
            }
            _ => unreachable!("the location is that of an entry"),
        }
    }

    /// The entries after the last one that is missing or damaged.
    fn find_readable_suffix(&self, shard: ShardId) -> io::Result<Range<u64>> {
        let indexes = self.index.get_entry_indexes(shard);
        for index in indexes.clone().rev() {
            match self.read_entry(shard, index) {
                Ok(_) => {}
                Err(error) if is_damage(&error) => return Ok(index + 1..indexes.end),
                Err(error) => return Err(error),
            }
        }
        Ok(indexes)
    }

    fn copy_entries(
        &self,
        shard: ShardId,
        mut indexes: Range<u64>,
        writer: &BlockingWriter,
    ) -> io::Result<()> {
        while !indexes.is_empty() {
            let (first_index, mut entries, mut byte_count) = (indexes.start, Vec::new(), 0);
            while byte_count < COPY_BATCH_BYTES
                && let Some(index) = indexes.next()
            {
                let entry = self.read_entry(shard, index)?;
                byte_count += size_of::<LogEntry>() + entry.payload.len();
                entries.push(entry);
            }
            writer.commit_batch(vec![LogRecord::Append { shard, first_index, entries }]);
        }
        Ok(())
    }
}

struct BlockingWriter {
    handle: SegmentedLogHandle,
    syncs: Receiver<()>,
}

impl BlockingWriter {
    fn new(log: &SegmentedLog) -> Self {
        let (sender, syncs) = mpsc::channel();
        Self { handle: log.create_handle(move || sender.send(()).unwrap_or_default()), syncs }
    }

    fn commit_batch(&self, records: Vec<LogRecord>) {
        let sequence = self.handle.submit_batch(records);
        while self.handle.get_durable_sequence() < sequence {
            self.syncs.recv().expect("the handle holds the sender");
        }
    }
}

/// Applies every intact frame in order.
///
/// A lost frame may have replaced entries, so those before it must not be joined to anything after
/// it. A shard keeps them only if no later frame mentions the shard.
fn replay_intact_frames(directory: &Path) -> io::Result<LogIndex> {
    let (mut index, mut outdated_shards) = (LogIndex::default(), BTreeSet::<ShardId>::new());
    let names = match list_segment_names(directory) {
        Err(error) if is_damage(&error) => Vec::new(),
        result => result?,
    };
    // The segment number and the offset at which the previous frame says that the log continues.
    let mut next_position = None;
    for name in names {
        let segment = Segment::open(directory, name)?;
        let contents = match read_durable_contents(&segment) {
            Err(error) if is_damage(&error) => continue,
            result => result?,
        };
        index.push_segment(segment);
        let mut search_offset = 0;
        while let Some(offset) = find_frame_start(&contents, name.salt, search_offset) {
            search_offset = offset + 1;
            let Some((header, frame)) = decode_frame(&contents, name.salt, offset) else {
                continue;
            };
            let Ok(shards) = list_frame_shards(frame) else { continue };
            if next_position != Some((name.number, offset)) {
                outdated_shards.extend(index.entries.keys());
            }
            for shard in shards.into_iter().filter(|shard| outdated_shards.remove(shard)) {
                index.retain_entries(shard, 0..0);
            }
            index.apply_frame_at(frame, offset as u64)?;
            search_offset = offset + frame.len();
            next_position = Some(match header.ends_segment {
                true => (name.number + 1, 0),
                false => (name.number, search_offset),
            });
        }
    }
    Ok(index)
}

fn list_frame_shards(frame: &[u8]) -> io::Result<BTreeSet<ShardId>> {
    let (mut shards, mut bytes) = (BTreeSet::new(), &frame[HEADER_BYTES..]);
    while !bytes.is_empty() {
        let operation;
        (operation, bytes) = decode_operation(bytes)?;
        shards.extend(match operation {
            Operation::PutEntry { shard, .. }
            | Operation::PutReplicaRecord { shard, .. }
            | Operation::RetainEntries { shard, .. } => Some(shard),
            Operation::PutMetadata { .. } => None,
        });
    }
    Ok(shards)
}

//! Reduces a sequence of writes to their net effect in key order, with an external sort.

use std::{
    borrow::Cow,
    cmp::Reverse,
    collections::BinaryHeap,
    convert::Infallible,
    fs::File,
    io, mem,
    panic::resume_unwind,
    path::{Path, PathBuf},
    sync::mpsc::sync_channel,
    thread,
};

use anyhow::Result;
use bytes::Bytes;
use grenad::{ChunkCreator, CompressionType, MergeFunction, SortAlgorithm, Sorter};
use vatwork_types::{
    ShardId,
    state::{Write, WriteSet},
};

use super::{
    CancellationCheck,
    indexed_archive::{GroupCursor, IndexedArchive},
    merge::CHUNK_BYTES,
};
use crate::archive::{ArchiveWriter, Header};

/// Each sorts the writes of some of the groups.
const THREAD_COUNT: usize = 4;
const MAX_QUEUED_CHUNK_COUNT: usize = 128;
const RUN_BYTES: usize = 32 << 20;
/// Each run is an open file. Reaching this count merges them all into one.
const MAX_RUN_COUNT: usize = 100;
const SHARD_BYTES: usize = size_of::<u32>();
const SEQUENCE_BYTES: usize = size_of::<u64>();

/// A sequence number and the end of the range. A sorter's key holds its shard and start.
type RangeDeletion = (u64, Vec<u8>);

struct TemporaryFiles(PathBuf);

impl ChunkCreator for TemporaryFiles {
    type Chunk = File;
    type Error = io::Error;

    fn create(&self) -> io::Result<File> {
        tempfile::tempfile_in(&self.0)
    }
}

/// A value is a big-endian sequence number, and for a put also the byte 1 and the row's value.
struct KeepLastWrite;

impl MergeFunction for KeepLastWrite {
    type Error = Infallible;

    fn merge<'a>(&self, _: &[u8], values: &[Cow<'a, [u8]>]) -> Result<Cow<'a, [u8]>, Infallible> {
        Ok(values.iter().max().expect("a key has a value").clone())
    }
}

/// A value is a list of the deletions with one start.
struct DropCoveredRanges;

impl MergeFunction for DropCoveredRanges {
    type Error = Infallible;

    fn merge<'a>(&self, _: &[u8], values: &[Cow<'a, [u8]>]) -> Result<Cow<'a, [u8]>, Infallible> {
        let mut ranges = Vec::from_iter(values.iter().flat_map(|value| decode_ranges(value)));
        ranges.sort_unstable_by_key(|&(sequence, _)| Reverse(sequence));
        ranges.dedup_by(|earlier, later| earlier.1 <= later.1);
        Ok(encode_ranges(&ranges).into())
    }
}

fn encode_ranges(ranges: &[RangeDeletion]) -> Vec<u8> {
    postcard::to_stdvec(ranges).expect("writing to a Vec cannot fail")
}

fn decode_ranges(value: &[u8]) -> Vec<RangeDeletion> {
    postcard::from_bytes(value).expect("this process has encoded the ranges")
}

fn create_sorter<F: MergeFunction>(merge: F, directory: &Path) -> Sorter<F, TemporaryFiles> {
    let mut builder = Sorter::builder(merge).chunk_creator(TemporaryFiles(directory.into()));
    builder.dump_threshold(RUN_BYTES).allow_realloc(false).max_nb_chunks(MAX_RUN_COUNT);
    builder.sort_algorithm(SortAlgorithm::Unstable);
    builder.chunk_compression_type(CompressionType::Snappy).index_levels(2);
    builder.build()
}

/// Each group's writes in the order of their first keys. A range deletion among them applies only
/// to rows from before all writes, and precedes the other write of its start.
pub struct SortedChanges(Vec<IndexedArchive>);

impl SortedChanges {
    /// `read_chunks` passes its argument each chunk of writes, in order.
    pub fn new(
        scratch_directory: &Path,
        check_cancellation: &CancellationCheck,
        read_chunks: impl FnOnce(&mut dyn FnMut(ShardId, Bytes) -> Result<()>) -> Result<()>,
    ) -> Result<Self> {
        thread::scope(|scope| {
            let (mut senders, mut threads) = (Vec::new(), Vec::new());
            for _ in 0..THREAD_COUNT {
                let (sender, chunks) = sync_channel::<(ShardId, Bytes)>(MAX_QUEUED_CHUNK_COUNT);
                senders.push(sender);
                threads.push(scope.spawn(move || {
                    let mut sorter = ChangeSorter::new(scratch_directory);
                    for (shard, chunk) in chunks {
                        check_cancellation()?;
                        sorter.add_chunk(shard, &chunk)?;
                    }
                    sorter.finish(check_cancellation)
                }));
            }
            let result = read_chunks(&mut |shard, chunk| {
                Ok(senders[get_thread_index(shard)].send((shard, chunk))?)
            });
            drop(senders);
            // A thread's error is the cause of a failed send.
            let archives = (threads.into_iter())
                .map(|thread| thread.join().unwrap_or_else(|payload| resume_unwind(payload)))
                .collect::<Result<_>>()?;
            result.map(|()| Self(archives))
        })
    }

    pub fn open_group(&self, shard: ShardId) -> Result<GroupCursor<'_>> {
        self.0[get_thread_index(shard)].open_group(shard)
    }
}

fn get_thread_index(shard: ShardId) -> usize {
    shard.0 as usize % THREAD_COUNT
}

struct ChangeSorter {
    rows: Sorter<KeepLastWrite, TemporaryFiles>,
    ranges: Sorter<DropCoveredRanges, TemporaryFiles>,
    write_count: u64,
    scratch_directory: PathBuf,
}

impl ChangeSorter {
    fn new(scratch_directory: &Path) -> Self {
        Self {
            rows: create_sorter(KeepLastWrite, scratch_directory),
            ranges: create_sorter(DropCoveredRanges, scratch_directory),
            write_count: 0,
            scratch_directory: scratch_directory.into(),
        }
    }

    fn add_chunk(&mut self, shard: ShardId, chunk: &[u8]) -> Result<()> {
        let mut writes = Vec::new();
        WriteSet::visit_writes(chunk, |write| writes.push(write))?;
        let (mut key, mut entry) = (shard.0.to_be_bytes().to_vec(), Vec::new());
        for write in writes {
            self.write_count += 1;
            key.truncate(SHARD_BYTES);
            key.extend_from_slice(write.get_first_key());
            entry.clear();
            entry.extend_from_slice(&self.write_count.to_be_bytes());
            match write {
                Write::Put { value, .. } | Write::Insert { value, .. } => {
                    entry.push(1);
                    entry.extend_from_slice(value);
                    self.rows.insert(&key, &entry)?;
                }
                Write::Delete { .. } => self.rows.insert(&key, &entry)?,
                Write::DeleteRange { end, .. } => {
                    let end = [&key[..SHARD_BYTES], end].concat();
                    self.ranges.insert(&key, encode_ranges(&[(self.write_count, end)]))?;
                }
            }
        }
        Ok(())
    }

    fn finish(self, check_cancellation: &CancellationCheck) -> Result<IndexedArchive> {
        let file = tempfile::tempfile_in(&self.scratch_directory)?;
        let writer = ArchiveWriter::new(file, Header::default())?;
        let mut output =
            SortedOutput { writer, shard: ShardId::CONTROL, chunk: WriteSet::default() };
        let mut rows = self.rows.into_stream_merger_iter()?;
        let mut ranges = self.ranges.into_stream_merger_iter()?;
        let mut read_ranges =
            || anyhow::Ok(ranges.next()?.map(|(key, value)| (key.to_vec(), decode_ranges(value))));
        let mut next_ranges = read_ranges()?;
        // The deletions that start at or before the current key, with the latest first.
        let mut open_ranges = BinaryHeap::<RangeDeletion>::new();
        loop {
            check_cancellation()?;
            let row = rows.next()?;
            while let Some((start, deletions)) =
                next_ranges.take_if(|(start, _)| row.is_none_or(|(key, _)| start[..] <= *key))
            {
                for deletion in deletions {
                    let (start_key, end) = (&start[SHARD_BYTES..], &deletion.1[SHARD_BYTES..]);
                    output.add_write(&start, Write::DeleteRange { start: start_key, end })?;
                    let is_covered = find_latest_range(&mut open_ranges, &start)
                        .is_some_and(|latest| latest.0 > deletion.0 && latest.1 >= deletion.1);
                    open_ranges.extend((!is_covered).then_some(deletion));
                }
                next_ranges = read_ranges()?;
            }
            let Some((sorted_key, entry)) = row else { break };
            let (sequence, value) =
                entry.split_first_chunk::<SEQUENCE_BYTES>().expect("an entry has a sequence");
            if find_latest_range(&mut open_ranges, sorted_key)
                .is_none_or(|latest| latest.0 < u64::from_be_bytes(*sequence))
            {
                let key = &sorted_key[SHARD_BYTES..];
                let write = match value.split_first() {
                    Some((_, value)) => Write::Put { key, value },
                    None => Write::Delete { key },
                };
                output.add_write(sorted_key, write)?;
            }
        }
        output.flush_chunk()?;
        IndexedArchive::new(output.writer.finish()?, check_cancellation)
    }
}

/// The last of the `ranges` that has not ended at `key`. Calls must have ascending keys.
fn find_latest_range<'a>(
    ranges: &'a mut BinaryHeap<RangeDeletion>,
    key: &[u8],
) -> Option<&'a RangeDeletion> {
    while ranges.peek().is_some_and(|(_, end)| end[..] <= *key) {
        ranges.pop();
    }
    ranges.peek()
}

struct SortedOutput {
    writer: ArchiveWriter<File>,
    shard: ShardId,
    chunk: WriteSet,
}

impl SortedOutput {
    fn add_write(&mut self, sorted_key: &[u8], write: Write<'_>) -> io::Result<()> {
        let shard = ShardId(u32::from_be_bytes(*sorted_key.first_chunk().expect("it has a shard")));
        if shard != self.shard || self.chunk.as_bytes().len() >= CHUNK_BYTES {
            self.flush_chunk()?;
            self.shard = shard;
        }
        self.chunk.push(write);
        Ok(())
    }

    fn flush_chunk(&mut self) -> io::Result<()> {
        self.writer.write_chunk(self.shard, mem::take(&mut self.chunk).into_bytes())
    }
}

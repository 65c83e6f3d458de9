//! The log's only writing thread. It combines every waiting batch into one frame and one sync.
//!
//! Segments are released oldest first. An idle shard's few entries would retain an old segment for
//! ever, so while the log or that segment is mostly garbage, each frame also copies some of the
//! oldest live values.

use std::{
    io,
    os::unix::fs::FileExt,
    sync::{
        Arc,
        mpsc::{Receiver, Sender},
    },
    thread,
    time::{Duration, Instant},
};

use super::{
    SharedLog,
    frame::{FrameHeader, HEADER_BYTES, create_end_marker, encode_header, encode_record},
    index::Location,
    index::LogIndex,
    is_damage,
    pacing::SyncPacer,
    position::{LogPosition, PositionFile},
    segment::{AllocatorEvent, Segment},
};

/// Copying starts when garbage exceeds the live bytes by this many full segments.
const GARBAGE_SEGMENT_COUNT: u64 = 4;
/// Copying also starts when the oldest closed segment is this many times as large as its live values.
const SPARSE_SEGMENT_FACTOR: u64 = 16;
/// A frame copies this fraction of a full segment, plus twice the size of the previous new records.
const COPY_STEPS_PER_SEGMENT: u64 = 128;
const MAX_RETAINED_BUFFER_BYTES: usize = 1 << 20;

/// Totals since the log was opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogStatistics {
    pub sync_count: u64,
    pub written_bytes: u64,
    pub write_duration: Duration,
}

pub(super) struct LogWriter {
    shared: Arc<SharedLog>,
    position_file: PositionFile,
    segment_bytes: u64,
    allocator: Sender<AllocatorEvent>,
    spares: Receiver<Segment>,
    frame: Vec<u8>,
    /// The values of one segment that were live when its copying began, and are not copied yet.
    pending_copies: Vec<Location>,
    copied_segment_number: u64,
}

impl LogWriter {
    pub fn new(
        shared: Arc<SharedLog>,
        position_file: PositionFile,
        segment_bytes: u64,
        allocator: Sender<AllocatorEvent>,
        spares: Receiver<Segment>,
    ) -> Self {
        let (frame, pending_copies, copied_segment_number) = Default::default();
        Self {
            shared,
            position_file,
            segment_bytes,
            allocator,
            spares,
            frame,
            pending_copies,
            copied_segment_number,
        }
    }

    /// Returns once the queue is closed and empty.
    pub fn write_groups(mut self) -> io::Result<()> {
        let (mut record_bytes, mut pacer) = (0, SyncPacer::default());
        while let Some(mut group) = self.shared.queue.wait_for_group() {
            let (start_time, batch_count) = (Instant::now(), group.batches.len());
            self.frame.resize(HEADER_BYTES, 0);
            self.frame.shrink_to(MAX_RETAINED_BUFFER_BYTES);
            let first_segment_number = find_first_needed_segment(&self.shared.index.read());
            // Copies go first, because the new records may replace or discard their values.
            self.copy_live_values(first_segment_number, 2 * record_bytes)?;
            let records_offset = self.frame.len();
            for record in group.batches.drain(..).flatten() {
                encode_record(record, &mut self.frame);
            }
            record_bytes = self.frame.len() - records_offset;
            self.write_frame(first_segment_number)?;
            let position = LogPosition::from_index(&self.shared.index.read());
            if group.has_unreplicated_batch {
                // Keeps the start of this frame, so that `position` goes to the other slot.
                self.position_file.sync_position()?;
            }
            self.position_file.write_position(position)?;
            if group.has_unreplicated_batch {
                self.position_file.sync_position()?;
            }
            // Read first, because a submitter that the report wakes may submit its next batch at once.
            let has_next_batch = !self.shared.queue.is_empty();
            pacer.record_sync(start_time, batch_count + usize::from(has_next_batch));
            self.shared.queue.report_durable(group);
            if self.shared.queue.is_empty() {
                self.start_next_frame()?;
            }
            let interval = *self.shared.sync_interval.lock();
            thread::sleep(pacer.get_delay(Instant::now(), interval));
        }
        self.position_file.sync_position()
    }

    /// Writes an invalid header where the next frame will begin, and does not sync. Recovery then knows
    /// that the frame before it was synced, and reports damage to it instead of dropping it as torn.
    fn start_next_frame(&self) -> io::Result<()> {
        let (segment, offset) = self.shared.index.read().get_write_position();
        segment.file.write_all_at(&create_end_marker(segment.name.salt), offset)
    }

    fn copy_live_values(&mut self, segment_number: u64, extra_bytes: usize) -> io::Result<()> {
        let index = self.shared.index.read();
        let usages = index.segments.range(segment_number..).map(|(_, usage)| usage);
        let live_bytes: u64 = usages.clone().map(|usage| usage.live_bytes).sum();
        let closed_bytes: u64 = usages.rev().skip(1).map(|usage| usage.written_bytes).sum();
        let oldest = &index.segments[&segment_number];
        let is_oldest_sparse =
            closed_bytes > 0 && oldest.live_bytes * SPARSE_SEGMENT_FACTOR < oldest.written_bytes;
        if !is_oldest_sparse
            && closed_bytes <= 2 * live_bytes + GARBAGE_SEGMENT_COUNT * self.segment_bytes
        {
            return Ok(());
        }
        if self.copied_segment_number != segment_number || self.pending_copies.is_empty() {
            self.copied_segment_number = segment_number;
            self.pending_copies = index.list_live_locations(segment_number);
        }
        let mut budget_bytes =
            self.segment_bytes.div_ceil(COPY_STEPS_PER_SEGMENT) as usize + extra_bytes;
        let mut buffer = Vec::new();
        while budget_bytes > 0
            && let Some(location) = self.pending_copies.pop()
        {
            match index.read_operation(location, &mut buffer) {
                Ok(operation) if index.find_location(&operation) == Some(location) => {
                    self.frame.extend_from_slice(&buffer);
                }
                Err(error) if !is_damage(&error) => return Err(error),
                // A damaged value retains its segment, where the scrub finds it. Stopping here
                // would lose the index, which limits the damage to one shard.
                _ => {}
            }
            budget_bytes = budget_bytes.saturating_sub(buffer.len());
        }
        Ok(())
    }

    /// A frame is never split, and the writer never waits for a spare: the file grows instead.
    fn write_frame(&mut self, first_segment_number: u64) -> io::Result<()> {
        let (segment, offset) = self.shared.index.read().get_write_position();
        // Reserves space for one more frame of this size, so that the last rarely grows the file.
        let is_full = offset + 2 * self.frame.len() as u64 >= segment.capacity_bytes;
        let next_segment = if is_full { self.spares.try_recv().ok() } else { None };
        let header = FrameHeader { first_segment_number, ends_segment: next_segment.is_some() };
        encode_header(&mut self.frame, segment.name.salt, offset, header);
        let start_time = Instant::now();
        segment.file.write_all_at(&self.frame, offset)?;
        segment.file.sync_data()?;
        self.record_sync(start_time.elapsed());

        let mut index = self.shared.index.write();
        index.apply_frame(&self.frame)?;
        while let Some(oldest) = index.segments.first_entry()
            && *oldest.key() < first_segment_number
        {
            self.notify_allocator(AllocatorEvent::Released(oldest.remove().segment));
        }
        if let Some(next_segment) = next_segment {
            index.push_segment(next_segment);
            self.notify_allocator(AllocatorEvent::SpareTaken);
        }
        Ok(())
    }

    fn notify_allocator(&self, event: AllocatorEvent) {
        assert!(self.allocator.send(event).is_ok(), "the allocator outlives the writer");
    }

    fn record_sync(&self, duration: Duration) {
        let mut statistics = self.shared.statistics.lock();
        statistics.sync_count += 1;
        statistics.written_bytes += self.frame.len() as u64;
        statistics.write_duration += duration;
    }
}

fn find_first_needed_segment(index: &LogIndex) -> u64 {
    let first_live = index.segments.iter().find(|(_, usage)| usage.live_bytes > 0);
    *first_live.or(index.segments.last_key_value()).expect("an open log has a segment").0
}

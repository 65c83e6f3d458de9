//! Deletes the chunks that exceed the shard's limits of age and size.
//!
//! Only the largest stream loses chunks for size, so each of `n` streams can keep `1 / n` of the limit.

use std::time::Duration;

use vatwork_types::{MonotonicTime, streams::StreamPosition};

use super::Stream;
use crate::{
    Kernel,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        KeyRange,
        schema::{ExpiredStreamKey, StreamChunkKey, StreamKey},
    },
};

pub(super) const RETENTION_TASK: Task =
    Task::for_shard(TaskKind::StreamRetention, WorkClass::Sweep);
/// The task runs this long after a chunk has expired, so that one step deletes many.
const DELETION_DELAY: Duration = Duration::from_secs(1);
/// For the same reason, a step can go below the size limit by this fraction.
const HEADROOM_DIVISOR: u64 = 64;
const STEP_ROW_COUNT: usize = 256;

impl Kernel {
    /// When the task deletes a chunk of the service time `time_us`.
    pub(super) fn get_expiry_time(&self, time_us: u64) -> MonotonicTime {
        let retention_us = self.config.stream_retention.as_micros() as u64;
        self.clock.to_monotonic(time_us.saturating_add(retention_us)) + DELETION_DELAY
    }

    fn has_expired(&self, time_us: u64) -> bool {
        let age_us = self.get_service_time_us().saturating_sub(time_us);
        Duration::from_micros(age_us) >= self.config.stream_retention
    }

    /// Deletes one page of the chunks of one stream.
    pub(crate) fn run_stream_retention_step(&mut self) -> TaskState {
        self.store_open_chunks();
        let streams = self.store.scan_prefix::<StreamKey>(());
        let limit_bytes = self.config.stream_retention_bytes;
        if self.streams.retained_bytes > limit_bytes {
            let stream_count = streams.iter().filter(|(_, row)| row.retained_bytes > 0).count();
            let (StreamKey(stream), row) = (streams.into_iter())
                .max_by_key(|(_, row)| row.retained_bytes)
                .expect("retained bytes belong to a stream");
            let excess_bytes =
                self.streams.retained_bytes - limit_bytes + limit_bytes / HEADROOM_DIVISOR;
            let share_bytes = limit_bytes / stream_count as u64;
            let max_bytes = row.retained_bytes.saturating_sub(excess_bytes).max(share_bytes);
            self.delete_chunks(stream, row, max_bytes);
            return TaskState::Ready;
        }
        match streams.into_iter().min_by_key(|(_, row)| row.first_time_us) {
            Some((StreamKey(stream), row)) if self.has_expired(row.first_time_us) => {
                self.delete_chunks(stream, row, u64::MAX);
                TaskState::AfterOthers
            }
            Some((_, row)) => TaskState::IdleUntil(self.get_expiry_time(row.first_time_us)),
            None => TaskState::Idle,
        }
    }

    /// Deletes the oldest chunks of `stream` while they have expired, or while it has more than `max_bytes`.
    fn delete_chunks(&mut self, stream: String, mut row: Stream, max_bytes: u64) {
        let first_sequence = self.get_expired_end(&stream).sequence + 1;
        let mut range = KeyRange::from_bounds::<StreamChunkKey>(
            (stream.clone(), first_sequence),
            (stream.clone(), first_sequence.max(row.last_sequence + 1)),
        );
        let (previous_bytes, mut expired_end) = (row.retained_bytes, None);
        for (key, chunk) in self.store.scan_page::<StreamChunkKey>(&mut range, STEP_ROW_COUNT) {
            row.first_time_us = chunk.time_us;
            if row.retained_bytes <= max_bytes && !self.has_expired(chunk.time_us) {
                break;
            }
            row.retained_bytes -= chunk.get_size();
            expired_end = Some(StreamPosition { epoch: chunk.epoch, sequence: key.1 });
            self.store.delete(key);
        }
        if expired_end.is_some() {
            *self.store.get_slot(ExpiredStreamKey(stream.clone())) = expired_end;
        }
        self.set_retained_bytes(
            self.streams.retained_bytes - (previous_bytes - row.retained_bytes),
        );
        *self.store.get_slot(StreamKey(stream)) = (row.retained_bytes > 0).then_some(row);
    }
}

//! Decides when a leader's work becomes a log entry. See `journal/design/scheduler.md`.
//!
//! An entry costs packets and syncs on every replica. So a batch that a caller waits for is proposed
//! as soon as the pipeline has room, and one of background work only once it is full.

use std::time::Duration;

use vatwork_types::{MonotonicTime, state_machine::SliceReport};

/// This much work amortizes an entry, so it is proposed even beyond the pipeline depth.
const FULL_BATCH_COST: Duration = Duration::from_millis(3);
/// With [`FULL_BATCH_COST`], this bounds how far a state machine runs ahead of commit.
const MAX_UNCOMMITTED_ENTRY_COUNT: usize = 32;

/// From this load on, calls wait longer for a core than they would for the previous commit.
const MIN_SATURATED_PERCENT: u8 = 60;

/// A saturated machine has one entry in flight, which spreads its packets and syncs over more calls.
/// See `journal/design/where-the-time-goes.md`.
pub fn choose_pipeline_depth(max_depth: usize, machine_busy_percent: u8) -> usize {
    if machine_busy_percent >= MIN_SATURATED_PERCENT { 1 } else { max_depth }
}

/// A leader's uncommitted entries.
#[derive(Clone, Copy)]
pub struct Pipeline {
    pub depth: usize,
    pub entry_count: usize,
    pub urgent_entry_count: usize,
}

/// What a state machine has done since its last batch.
#[derive(Default)]
pub struct OpenBatch {
    cost: Duration,
    first_slice_time: Option<MonotonicTime>,
    /// Since when a caller may be waiting for it.
    urgent_time: Option<MonotonicTime>,
}

impl OpenBatch {
    pub fn mark_urgent(&mut self, now: MonotonicTime) {
        self.urgent_time.get_or_insert(now);
    }

    pub fn add_slice(&mut self, now: MonotonicTime, report: SliceReport) {
        self.cost += report.get_total_cost();
        self.first_slice_time.get_or_insert(now);
        if !report.get_urgent_cost().is_zero() {
            self.mark_urgent(now);
        }
    }

    pub fn get_urgent_time(&self) -> Option<MonotonicTime> {
        self.urgent_time
    }

    pub fn is_full(&self) -> bool {
        self.cost >= FULL_BATCH_COST
    }

    /// Entries of background work do not make a caller wait for room.
    pub fn fits_pipeline(&self, pipeline: Pipeline) -> bool {
        let count = if self.urgent_time.is_some() {
            pipeline.urgent_entry_count
        } else {
            pipeline.entry_count
        };
        pipeline.entry_count < MAX_UNCOMMITTED_ENTRY_COUNT
            && (self.is_full() || count < pipeline.depth.max(1))
    }

    /// Whether it should wait for more background work, which the next slice would do. On a thread
    /// that other shards keep busy, it waits no longer than filling it would take on an idle one.
    pub fn can_grow(
        &self,
        now: MonotonicTime,
        get_slice_deadline: impl FnOnce() -> Option<MonotonicTime>,
    ) -> bool {
        self.urgent_time.is_none()
            && !self.cost.is_zero()
            && self.first_slice_time.is_some_and(|time| now < time + FULL_BATCH_COST)
            && get_slice_deadline().is_some_and(|deadline| deadline <= now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: MonotonicTime = MonotonicTime(0);

    fn create_background_batch(background_cost: Duration) -> OpenBatch {
        let mut batch = OpenBatch::default();
        batch.add_slice(START, SliceReport { background_cost, ..SliceReport::default() });
        batch
    }

    #[test]
    fn background_batch_grows_until_a_call_arrives_or_its_work_or_its_time_ends() {
        let mut batch = create_background_batch(FULL_BATCH_COST / 4);
        assert!(batch.can_grow(START, || Some(START)));
        assert!(!batch.can_grow(START, || None));
        assert!(!batch.can_grow(START + FULL_BATCH_COST, || Some(START)));
        batch.mark_urgent(START);
        assert!(!batch.can_grow(START, || Some(START)));
    }

    #[test]
    fn background_entries_leave_room_for_a_call_and_only_a_full_batch_exceeds_the_depth() {
        let pipeline = Pipeline { depth: 2, entry_count: 5, urgent_entry_count: 1 };
        let mut batch = create_background_batch(FULL_BATCH_COST / 4);
        assert!(!batch.fits_pipeline(pipeline));
        batch.mark_urgent(START);
        assert!(batch.fits_pipeline(pipeline));
        assert!(!batch.fits_pipeline(Pipeline { urgent_entry_count: 2, ..pipeline }));

        let batch = create_background_batch(FULL_BATCH_COST);
        assert!(batch.fits_pipeline(pipeline));
        let entry_count = MAX_UNCOMMITTED_ENTRY_COUNT;
        assert!(!batch.fits_pipeline(Pipeline { entry_count, ..pipeline }));
    }
}

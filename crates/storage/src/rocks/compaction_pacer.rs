//! Spreads a compaction over the idle time that preceded it.
//!
//! A compaction that holds one of two cores for a second delays every commit in that second, at any
//! thread priority. RocksDB's rate limiter counts bytes and also slows flushes, so the pacing is a
//! compaction filter that keeps every row. It sleeps only for as long as compactions were idle
//! before, so it never lowers their sustained throughput. See `journal/upgrade-tail-latency.md`.

use std::{
    thread,
    time::{Duration, Instant},
};

use rocksdb::{CompactionDecision, Options};

const ROWS_PER_CLOCK_READING: u64 = 32;
const RUN_DURATION: Duration = Duration::from_micros(500);
const SLEEP_DURATION: Duration = Duration::from_millis(2);
const MAX_SLEEP_CREDIT: Duration = Duration::from_secs(20);
/// A longer time between two rows is taken to be between two compactions.
const MIN_IDLE_DURATION: Duration = Duration::from_millis(100);

struct CompactionPacer {
    row_count: u64,
    run_start: Instant,
    sleep_credit: Duration,
}

impl CompactionPacer {
    fn handle_row(&mut self) {
        self.row_count += 1;
        if !self.row_count.is_multiple_of(ROWS_PER_CLOCK_READING) {
            return;
        }
        let elapsed = self.run_start.elapsed();
        if elapsed < RUN_DURATION {
            return;
        }
        if elapsed >= MIN_IDLE_DURATION {
            self.sleep_credit = (self.sleep_credit + elapsed).min(MAX_SLEEP_CREDIT);
        } else if let Some(sleep_credit) = self.sleep_credit.checked_sub(SLEEP_DURATION) {
            self.sleep_credit = sleep_credit;
            thread::sleep(SLEEP_DURATION);
        }
        self.run_start = Instant::now();
    }
}

pub(super) fn pace_compactions(options: &mut Options) {
    let mut pacer =
        CompactionPacer { row_count: 0, run_start: Instant::now(), sleep_credit: Duration::ZERO };
    // One flush and one compaction at a time: the filter is not thread-safe.
    options.set_max_background_jobs(2);
    options.set_compaction_filter("pacer", move |_, _: &[u8], _: &[u8]| {
        pacer.handle_row();
        CompactionDecision::Keep
    });
}

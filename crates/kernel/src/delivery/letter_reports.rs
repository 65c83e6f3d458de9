//! Counts each dead letter in the statistics until a scrape can have seen it.
//!
//! Statistics end with their leader. So the count is also stored, and the next leader starts from it.

use std::time::Duration;

use vatwork_types::MonotonicTime;

use crate::{Kernel, storage::schema::UnreportedLettersKey};

/// The stored count is removed once one leader has reported it, unchanged, for this long.
const REPORT_DURATION: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct LetterReport {
    /// When the row of `unreported_letters` is removed.
    end_time: Option<MonotonicTime>,
}

impl LetterReport {
    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        self.end_time
    }
}

impl Kernel {
    pub(crate) fn report_dead_letters(&mut self, count: u64) {
        if count > 0 {
            self.statistics.dead_letter_count += count;
            *self.store.get_slot(UnreportedLettersKey(())).get_or_insert(0) += count;
            self.activity.letter_report.end_time = Some(self.now.monotonic + REPORT_DURATION);
        }
    }

    /// The statistics have just been reset.
    pub(crate) fn resume_letter_report(&mut self) {
        let count = self.store.get(UnreportedLettersKey(())).copied();
        self.statistics.dead_letter_count = count.unwrap_or(0);
        self.activity.letter_report.end_time = count.map(|_| self.now.monotonic + REPORT_DURATION);
    }

    pub(crate) fn expire_letter_report(&mut self) {
        if self.activity.letter_report.end_time.take_if(|end| *end <= self.now.monotonic).is_some()
        {
            self.store.remove(UnreportedLettersKey(()));
            self.batch.request_commit();
        }
    }
}

//! The samples and counts of a run.

use serde::{Deserialize, Serialize};

use super::Schedule;
use crate::workload::Timeline;

/// What one or more workers measured.
#[derive(Serialize, Deserialize)]
pub(crate) struct Measurement {
    pub timeline: Timeline,
    /// How late each operation was submitted.
    pub lags_us: Vec<u32>,
    /// The latency of each operation's last attempt alone.
    pub accepted_latencies_us: Vec<u32>,
    /// Operations that were due, but for which the generator lacked the time or a connection.
    pub unsent_count: u64,
    /// Operations without an answer at the drain timeout.
    pub unanswered_count: u64,
    /// CPU time of the worker threads, client library included.
    pub cpu_us: u64,
    /// Operations started, in the warm-up too.
    pub started_count: u64,
    pub resend_count: u64,
    /// Attempts that were refused, in the warm-up too.
    pub overload_refusal_count: u64,
    /// Operations that were refused and not repeated.
    pub dropped_count: u64,
}

impl Measurement {
    pub fn new(schedule: Schedule) -> Self {
        Self {
            timeline: Timeline::new(schedule.measurement_start_us),
            lags_us: Vec::new(),
            unsent_count: 0,
            unanswered_count: 0,
            cpu_us: 0,
            started_count: 0,
            resend_count: 0,
            overload_refusal_count: 0,
            dropped_count: 0,
            accepted_latencies_us: Vec::new(),
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.timeline.merge(other.timeline);
        self.lags_us.extend(other.lags_us);
        self.unsent_count += other.unsent_count;
        self.unanswered_count += other.unanswered_count;
        self.cpu_us += other.cpu_us;
        self.started_count += other.started_count;
        self.resend_count += other.resend_count;
        self.overload_refusal_count += other.overload_refusal_count;
        self.dropped_count += other.dropped_count;
        self.accepted_latencies_us.extend(other.accepted_latencies_us);
    }
}

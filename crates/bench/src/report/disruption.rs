//! Recovery times, computed from latencies alone.
//!
//! A run that injects no faults itself looks for stalls instead, so the same figures describe
//! faults that were injected from outside.

use std::ops::Range;

use serde::Serialize;

use crate::{
    report::timeline::{BUCKET_US, Timeline, WINDOW_US},
    run::progress::Marker,
};

/// A 1-second p99 is normal up to this multiple of the run's median 1-second p99.
const NORMAL_P99_FACTOR: f64 = 2.0;
/// A stall is a latency above both this value and `STALL_FACTOR` times the normal limit.
const MIN_STALL_MS: f64 = 200.0;
const STALL_FACTOR: f64 = 5.0;
/// The calls that are due this soon after a fault show when service resumed.
const PROBE_US: u64 = 500_000;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct Disruption {
    pub cause: String,
    /// Since the start of the measured period.
    pub time_s: f64,
    /// The longest wait of a call that was due within 0.5 s of the fault.
    pub time_to_serve_s: Option<f64>,
    /// Until the start of the first normal 1-second window after service resumed. `None` if there
    /// was none before the next fault or the end of the run.
    pub time_to_normal_p99_s: Option<f64>,
    /// The highest latency until the next fault or the end of the run.
    pub max_ms: Option<f64>,
}

pub(crate) fn find_disruptions(
    timeline: &Timeline,
    classes: &[usize],
    markers: &[Marker],
) -> Vec<Disruption> {
    let Some(analysis) = Analysis::new(timeline, classes) else { return Vec::new() };
    let faults = markers.iter().filter(|marker| marker.is_fault);
    let mut starts: Vec<_> = faults.map(|marker| (marker.time_us, marker.label.as_str())).collect();
    if starts.is_empty() {
        starts
            .extend(analysis.find_stalls().into_iter().map(|time_us| (time_us, "Stall detected")));
    }
    let ends_us = starts.iter().skip(1).map(|(time_us, _)| *time_us).chain([u64::MAX]);
    let periods = starts.iter().zip(ends_us);
    periods
        .map(|((start_us, cause), end_us)| analysis.measure_recovery(cause, *start_us..end_us))
        .collect()
}

struct Analysis<'a> {
    timeline: &'a Timeline,
    classes: &'a [usize],
    normal_limit_ms: f64,
    /// The start of each window whose p99 is normal, in order.
    normal_starts_us: Vec<u64>,
}

impl<'a> Analysis<'a> {
    fn new(timeline: &'a Timeline, classes: &'a [usize]) -> Option<Self> {
        let windows: Vec<_> =
            timeline.iter_windows(classes, timeline.get_range_us(), WINDOW_US).collect();
        let mut p99s_ms: Vec<_> = windows.iter().map(|(_, summary)| summary.p99_ms).collect();
        p99s_ms.sort_by(f64::total_cmp);
        let normal_limit_ms = p99s_ms.get(p99s_ms.len() / 2)? * NORMAL_P99_FACTOR;
        let normal_windows =
            windows.iter().filter(|(_, summary)| summary.p99_ms <= normal_limit_ms);
        let normal_starts_us = normal_windows.map(|(period_us, _)| period_us.start).collect();
        Some(Self { timeline, classes, normal_limit_ms, normal_starts_us })
    }

    /// The start of the first normal window whose first bucket ends after `time_us`.
    fn find_normal_window(&self, time_us: u64) -> Option<u64> {
        let index =
            self.normal_starts_us.partition_point(|start_us| start_us + BUCKET_US <= time_us);
        self.normal_starts_us.get(index).copied()
    }

    /// The start of each run of stalled buckets. A second without one ends a run.
    fn find_stalls(&self) -> Vec<u64> {
        let threshold_ms = MIN_STALL_MS.max(self.normal_limit_ms * STALL_FACTOR);
        let is_stalled = |start_us: &u64| {
            let summary = self.timeline.summarize(self.classes, *start_us..start_us + BUCKET_US);
            summary.is_some_and(|summary| summary.max_ms >= threshold_ms)
        };
        let bucket_starts_us = self.timeline.get_range_us().step_by(BUCKET_US as usize);
        let stalled: Vec<_> = bucket_starts_us.filter(is_stalled).collect();
        stalled.chunk_by(|earlier, later| later - earlier <= WINDOW_US).map(|run| run[0]).collect()
    }

    fn measure_recovery(&self, cause: &str, period_us: Range<u64>) -> Disruption {
        let Range { start: start_us, end: end_us } = period_us;
        let get_max_ms = |range_us| Some(self.timeline.summarize(self.classes, range_us)?.max_ms);
        let time_to_serve_ms = get_max_ms(start_us..end_us.min(start_us + PROBE_US));
        let serving_us = start_us + (time_to_serve_ms.unwrap_or(0.0) * 1e3) as u64;
        let normal_us = self.find_normal_window(serving_us).filter(|time_us| *time_us < end_us);
        let get_seconds = |from_us, to_us: u64| (to_us.saturating_sub(from_us) / 1000) as f64 / 1e3;
        Disruption {
            cause: cause.to_owned(),
            time_s: get_seconds(self.timeline.get_range_us().start, start_us),
            time_to_serve_s: time_to_serve_ms.map(|_| get_seconds(start_us, serving_us)),
            time_to_normal_p99_s: normal_us
                .map(|time_us| get_seconds(start_us, time_us.max(serving_us))),
            // The last bucket also holds calls that the next fault delayed.
            max_ms: get_max_ms(start_us..end_us.saturating_sub(BUCKET_US)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::timeline::tests::create_timeline;

    /// No call is answered from 3 s to 4.2 s, and calls are slow until `slow_until_us`.
    fn create_outage(slow_until_us: u64) -> Timeline {
        create_timeline(500, |due_us| match due_us {
            3_000_000..4_200_000 => 4_200_000 - due_us,
            4_200_000.. if due_us < slow_until_us => 30_000,
            _ => 2000,
        })
    }

    #[test]
    fn external_and_injected_faults_give_the_same_recovery_times() {
        let marker =
            Marker { time_us: 3_000_000, label: "Node 1 killed".to_owned(), is_fault: true };
        for (markers, cause) in [(vec![], "Stall detected"), (vec![marker], "Node 1 killed")] {
            let expected = Disruption {
                cause: cause.to_owned(),
                time_s: 3.0,
                time_to_serve_s: Some(1.2),
                time_to_normal_p99_s: Some(2.0),
                max_ms: Some(1200.0),
            };
            assert_eq!(find_disruptions(&create_outage(5_000_000), &[0], &markers), [expected]);
        }
    }

    #[test]
    fn stall_that_lasts_until_the_end_has_no_recovery_time() {
        let timeline =
            create_timeline(500, |due_us| if due_us < 8_000_000 { 2000 } else { 900_000 });
        let disruptions = find_disruptions(&timeline, &[0], &[]);
        assert_eq!(disruptions.len(), 1);
        assert_eq!(disruptions[0].time_to_normal_p99_s, None);
    }

    #[test]
    fn steady_run_has_no_disruption() {
        assert_eq!(find_disruptions(&create_timeline(500, |_| 300_000), &[0], &[]), []);
    }
}

//! The rate, the latency and the nodes' memory over the measured period.

use std::fmt;

use serde::Serialize;

use crate::{
    report::{round_figure, timeline::WINDOW_US},
    workload::{LatencySummary, Timeline},
};

const MAX_INTERVAL_COUNT: u64 = 60;
/// The text report has the series only if its intervals are this long.
const MIN_PRINTED_INTERVAL_S: f64 = 2.0;

/// The resident memory of the nodes that answered one round of status requests.
#[derive(Clone, Copy, Default)]
pub(crate) struct MemorySample {
    pub time_us: u64,
    pub max_bytes: u64,
    pub total_bytes: u64,
}

impl MemorySample {
    pub fn add_node(&mut self, rss_bytes: u64) {
        self.max_bytes = self.max_bytes.max(rss_bytes);
        self.total_bytes += rss_bytes;
    }
}

#[derive(Debug, Serialize)]
pub(crate) struct Interval {
    /// From the start of the measured period.
    end_s: f64,
    messages_per_second: f64,
    refusal_count: u64,
    #[serde(flatten)]
    latency: Option<LatencySummary>,
    /// Of the largest node, in the last sample before `end_s`.
    max_rss_mb: Option<u64>,
    total_rss_mb: Option<u64>,
}

/// Divides the measured period into intervals of whole seconds.
pub(crate) fn compute_series(
    timeline: &Timeline,
    classes: &[usize],
    memory_samples: &[MemorySample],
) -> Vec<Interval> {
    let period_us = timeline.get_range_us();
    let length_us = (period_us.end - period_us.start).div_ceil(MAX_INTERVAL_COUNT);
    let length_us = length_us.next_multiple_of(WINDOW_US).max(WINDOW_US);
    let summarize_interval = |start_us: u64| {
        let end_us = period_us.end.min(start_us + length_us);
        let message_count = timeline.count_messages(start_us..end_us) as f64;
        let memory = memory_samples.iter().rfind(|sample| sample.time_us <= end_us);
        Interval {
            end_s: (end_us - period_us.start) as f64 / 1e6,
            messages_per_second: round_figure(message_count * 1e6 / (end_us - start_us) as f64),
            refusal_count: timeline.count_refusals(start_us..end_us),
            latency: timeline.summarize(classes, start_us..end_us),
            max_rss_mb: memory.map(|sample| sample.max_bytes / 1_000_000),
            total_rss_mb: memory.map(|sample| sample.total_bytes / 1_000_000),
        }
    };
    period_us.clone().step_by(length_us as usize).map(summarize_interval).collect()
}

pub(crate) fn write_series(formatter: &mut fmt::Formatter<'_>, series: &[Interval]) -> fmt::Result {
    if series.first().is_none_or(|interval| interval.end_s < MIN_PRINTED_INTERVAL_S) {
        return Ok(());
    }
    writeln!(formatter, "\nUntil (s)  per second    p50 (ms)    p99 (ms)  largest RSS (MB)")?;
    for Interval { end_s, messages_per_second: rate, latency, max_rss_mb, .. } in series {
        let (p50_ms, p99_ms) = latency.map_or((0.0, 0.0), |it| (it.p50_ms, it.p99_ms));
        let rss_mb = max_rss_mb.unwrap_or(0);
        writeln!(formatter, "{end_s:>9.0}{rate:>12.0}{p50_ms:>12.2}{p99_ms:>12.2}{rss_mb:>18}")?;
    }
    Ok(())
}

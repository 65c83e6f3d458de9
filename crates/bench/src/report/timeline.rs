//! Every latency of a run, grouped by class and by intended send time.
//!
//! A sample takes 4 bytes, so the samples are kept and percentiles are exact.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};

use crate::workload::Figures;

pub(crate) const BUCKET_US: u64 = 100_000;
pub(crate) const WINDOW_US: u64 = 1_000_000;
const MIN_WINDOW_SAMPLE_COUNT: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct LatencySummary {
    pub sample_count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl LatencySummary {
    /// Computes nearest-rank percentiles. Returns `None` if there are no samples.
    pub(crate) fn from_samples(samples_us: &mut [u32]) -> Option<Self> {
        let sample_count = samples_us.len();
        let mut select_percentile = |per_mille: usize| {
            let index = (sample_count * per_mille).div_ceil(1000).checked_sub(1)?;
            Some(f64::from(*samples_us.select_nth_unstable(index).1) / 1e3)
        };
        Some(Self {
            sample_count: sample_count as u64,
            p50_ms: select_percentile(500)?,
            p99_ms: select_percentile(990)?,
            p999_ms: select_percentile(999)?,
            max_ms: select_percentile(1000)?,
        })
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Bucket {
    /// For each class, the latencies of the operations that were due in this bucket.
    latencies_us: Vec<Vec<u32>>,
    /// These two count the operations that completed in this bucket.
    call_count: u64,
    message_count: u64,
    refusal_count: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Timeline {
    /// The measured period. Bucket 0 starts with it, and earlier samples are ignored.
    range_us: Range<u64>,
    buckets: Vec<Bucket>,
}

/// Returns element `index`, adding default elements as needed.
pub(crate) fn get_or_extend<T: Default>(elements: &mut Vec<T>, index: usize) -> &mut T {
    if elements.len() <= index {
        elements.resize_with(index + 1, T::default);
    }
    &mut elements[index]
}

impl Timeline {
    pub(crate) fn new(start_us: u64) -> Self {
        Self { range_us: start_us..start_us, buckets: Vec::new() }
    }

    fn get_bucket(&mut self, time_us: u64) -> Option<&mut Bucket> {
        let index = time_us.checked_sub(self.range_us.start)? / BUCKET_US;
        Some(get_or_extend(&mut self.buckets, index as usize))
    }

    pub(crate) fn record_latency(&mut self, class: usize, due_us: u64, end_us: u64) {
        if let Some(bucket) = self.get_bucket(due_us) {
            let latency_us = end_us.saturating_sub(due_us).try_into().unwrap_or(u32::MAX);
            get_or_extend(&mut bucket.latencies_us, class).push(latency_us);
        }
    }

    pub(crate) fn count_completion(&mut self, end_us: u64, message_count: u32) {
        if let Some(bucket) = self.get_bucket(end_us) {
            bucket.call_count += 1;
            bucket.message_count += u64::from(message_count);
        }
    }

    pub(crate) fn record_refusal(&mut self, time_us: u64) {
        if let Some(bucket) = self.get_bucket(time_us) {
            bucket.refusal_count += 1;
        }
    }

    /// The attempts that were refused in `range_us`, rounded outwards to whole buckets.
    pub fn count_refusals(&self, range_us: Range<u64>) -> u64 {
        let buckets = &self.buckets[self.get_bucket_indexes(range_us)];
        buckets.iter().map(|bucket| bucket.refusal_count).sum()
    }

    /// Ends the measured period at `end_us`, which is a bucket boundary.
    pub(crate) fn set_end(&mut self, end_us: u64) {
        self.range_us.end = end_us.max(self.range_us.start);
        let bucket_count = (self.range_us.end - self.range_us.start) / BUCKET_US;
        self.buckets.resize(bucket_count as usize, Bucket::default());
    }

    /// The buckets that end by `end_us`.
    pub(crate) fn copy_until(&self, end_us: u64) -> Self {
        let mut copy = Self { range_us: self.range_us.clone(), buckets: self.buckets.clone() };
        copy.set_end(end_us - end_us.saturating_sub(self.range_us.start) % BUCKET_US);
        copy
    }

    /// Removes and returns the first `duration_us`, which is a multiple of [`BUCKET_US`].
    pub(crate) fn take_prefix(&mut self, duration_us: u64) -> Self {
        let bucket_count = self.buckets.len().min((duration_us / BUCKET_US) as usize);
        let range_us = self.range_us.start..self.range_us.start + bucket_count as u64 * BUCKET_US;
        self.range_us.start = range_us.end;
        Self { range_us, buckets: self.buckets.drain(..bucket_count).collect() }
    }

    /// Adds the samples of `other`, which has the same start.
    pub(crate) fn merge(&mut self, other: Self) {
        self.set_end(self.range_us.end.max(other.range_us.end));
        for (bucket, other) in self.buckets.iter_mut().zip(other.buckets) {
            bucket.call_count += other.call_count;
            bucket.message_count += other.message_count;
            bucket.refusal_count += other.refusal_count;
            for (class, latencies_us) in other.latencies_us.into_iter().enumerate() {
                get_or_extend(&mut bucket.latencies_us, class).extend(latencies_us);
            }
        }
    }

    /// The numbers of calls and of messages that completed in the measured period.
    pub(crate) fn count_completions(&self) -> (u64, u64) {
        let call_count = self.buckets.iter().map(|bucket| bucket.call_count).sum();
        (call_count, self.buckets.iter().map(|bucket| bucket.message_count).sum())
    }

    /// The messages that completed in `range_us`, rounded outwards to whole buckets.
    pub(crate) fn count_messages(&self, range_us: Range<u64>) -> u64 {
        let buckets = &self.buckets[self.get_bucket_indexes(range_us)];
        buckets.iter().map(|bucket| bucket.message_count).sum()
    }

    /// The calls of `classes` that were due and completed in the measured period.
    pub fn count_class_completions(&self, classes: &[usize]) -> usize {
        let count_bucket = |index: usize| {
            let remaining_us = (self.buckets.len() - index) as u64 * BUCKET_US;
            let latencies_us = self.iter_samples(classes, index..index + 1).flatten();
            latencies_us.filter(|&&latency_us| u64::from(latency_us) < remaining_us).count()
        };
        (0..self.buckets.len()).map(count_bucket).sum()
    }

    /// The measured period.
    pub fn get_range_us(&self) -> Range<u64> {
        self.range_us.clone()
    }

    /// Summarizes the operations of `classes` that were due in `range_us`, rounded outwards to
    /// whole buckets.
    pub fn summarize(&self, classes: &[usize], range_us: Range<u64>) -> Option<LatencySummary> {
        self.summarize_buckets(classes, self.get_bucket_indexes(range_us))
    }

    /// Summarizes each class that has samples, over the whole period.
    pub(crate) fn summarize_classes(
        &self,
        class_names: &[&'static str],
    ) -> BTreeMap<&'static str, LatencySummary> {
        let summarize_class =
            |(class, &name)| Some((name, self.summarize(&[class], self.get_range_us())?));
        class_names.iter().enumerate().filter_map(summarize_class).collect()
    }

    /// The highest p99 of any 1-second window in `range_us`. Windows start every 100 ms.
    pub fn get_worst_p99_ms(&self, classes: &[usize], range_us: Range<u64>) -> Option<f64> {
        let windows = self.iter_windows(classes, range_us, WINDOW_US);
        windows.map(|(_, summary)| summary.p99_ms).max_by(f64::total_cmp)
    }

    /// The worst p99 of each named set of classes, during `upgrade_us` and before it.
    pub fn compare_upgrade(&self, classes: &[(&str, &[usize])], upgrade_us: Range<u64>) -> Figures {
        // A copy, so that no widened window includes samples of the upgrade.
        let baseline = self.copy_until(upgrade_us.start);
        let baseline_us = baseline.get_range_us();
        let period_s = (baseline_us.end - baseline_us.start) as f64 / 1e6;
        let mut figures = Figures::from_iter([("no_upgrade_period_s".into(), period_s.into())]);
        for (name, classes) in classes {
            let worst_p99_ms = self.get_worst_p99_ms(classes, upgrade_us.clone());
            figures.insert(format!("{name}_worst_p99_ms"), worst_p99_ms.into());
            let worst_p99_ms = baseline.get_worst_p99_ms(classes, baseline_us.clone());
            figures.insert(format!("no_upgrade_{name}_worst_p99_ms"), worst_p99_ms.into());
        }
        figures
    }

    /// Yields the period and the summary of each window of `width_us` in `range_us`. A window with
    /// too few samples is widened. A range shorter than `width_us` has one window.
    pub(crate) fn iter_windows(
        &self,
        classes: &[usize],
        range_us: Range<u64>,
        width_us: u64,
    ) -> impl Iterator<Item = (Range<u64>, LatencySummary)> {
        let bounds = self.get_bucket_indexes(range_us);
        let width = (width_us / BUCKET_US) as usize;
        let window_count = bounds.len().saturating_sub(width) + 1;
        bounds.clone().take(window_count).filter_map(move |start| {
            let window = start..(start + width).min(self.buckets.len());
            let window = self.widen_window(classes, window, &bounds);
            let [start_us, end_us] =
                [start, window.end].map(|index| self.range_us.start + index as u64 * BUCKET_US);
            Some((start_us..end_us, self.summarize_buckets(classes, window)?))
        })
    }

    /// Widens `window` until it holds enough samples: inside `bounds` first, then beyond them.
    fn widen_window(
        &self,
        classes: &[usize],
        mut window: Range<usize>,
        bounds: &Range<usize>,
    ) -> Range<usize> {
        let count_samples =
            |indexes| self.iter_samples(classes, indexes).map(Vec::len).sum::<usize>();
        let mut sample_count = count_samples(window.clone());
        for limits in [bounds.clone(), 0..self.buckets.len()] {
            while sample_count < MIN_WINDOW_SAMPLE_COUNT && window.end < limits.end {
                sample_count += count_samples(window.end..window.end + 1);
                window.end += 1;
            }
            while sample_count < MIN_WINDOW_SAMPLE_COUNT && window.start > limits.start {
                sample_count += count_samples(window.start - 1..window.start);
                window.start -= 1;
            }
        }
        window
    }

    fn get_bucket_indexes(&self, range_us: Range<u64>) -> Range<usize> {
        let Range { start, end } = self.range_us;
        let start_us = range_us.start.clamp(start, end);
        let end_us = range_us.end.clamp(start_us, end);
        ((start_us - start) / BUCKET_US) as usize..(end_us - start).div_ceil(BUCKET_US) as usize
    }

    fn iter_samples(
        &self,
        classes: &[usize],
        indexes: Range<usize>,
    ) -> impl Iterator<Item = &Vec<u32>> {
        let buckets = self.buckets[indexes].iter();
        buckets
            .flat_map(|bucket| classes.iter().filter_map(|class| bucket.latencies_us.get(*class)))
    }

    fn summarize_buckets(
        &self,
        classes: &[usize],
        indexes: Range<usize>,
    ) -> Option<LatencySummary> {
        let slices: Vec<_> = self.iter_samples(classes, indexes).map(Vec::as_slice).collect();
        LatencySummary::from_samples(&mut slices.concat())
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// A 10-second run with one class-0 operation every `interval_us`.
    pub fn create_timeline(interval_us: usize, get_latency_us: impl Fn(u64) -> u64) -> Timeline {
        let mut timeline = Timeline::new(0);
        for due_us in (0..10_000_000).step_by(interval_us) {
            let end_us = due_us + get_latency_us(due_us);
            timeline.record_latency(0, due_us, end_us);
            timeline.count_completion(end_us, 3);
        }
        timeline.set_end(10_000_000);
        timeline
    }

    fn create_spike(interval_us: usize, range_us: Range<u64>) -> Timeline {
        create_timeline(
            interval_us,
            |due_us| if range_us.contains(&due_us) { 50_000 } else { 1000 },
        )
    }

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let mut samples: Vec<u32> = (1..=1000).rev().map(|rank| rank * 1000).collect();
        let LatencySummary { p50_ms, p99_ms, p999_ms, max_ms, .. } =
            LatencySummary::from_samples(&mut samples).unwrap();
        assert_eq!([p50_ms, p99_ms, p999_ms, max_ms], [500.0, 990.0, 999.0, 1000.0]);
        assert_eq!(LatencySummary::from_samples(&mut []), None);
    }

    #[test]
    fn worst_window_finds_a_spike_that_spans_two_seconds() {
        let timeline = create_spike(1000, 4_992_000..5_008_000);
        assert_eq!(timeline.summarize(&[0], 0..u64::MAX).unwrap().p99_ms, 1.0);
        assert_eq!(timeline.get_worst_p99_ms(&[0], 0..u64::MAX), Some(50.0));
        assert_eq!(timeline.get_worst_p99_ms(&[0], 6_000_000..u64::MAX), Some(1.0));
        assert_eq!(timeline.get_worst_p99_ms(&[1], 0..u64::MAX), None);
    }

    #[test]
    fn sparse_window_is_widened_to_1000_samples() {
        let timeline = create_spike(5000, 5_000_000..5_025_000);
        let windows: Vec<_> =
            timeline.iter_windows(&[0], 5_000_000..5_200_000, WINDOW_US).collect();
        assert_eq!(windows.len(), 1);
        assert_eq!((windows[0].1.sample_count, windows[0].1.p99_ms), (1000, 1.0));
    }

    #[test]
    fn late_completion_counts_for_latency_but_not_for_throughput() {
        let mut timeline = create_timeline(1000, |due_us| due_us);
        timeline.merge(create_timeline(1000, |_| 0));
        assert_eq!(timeline.count_completions(), (15_000, 45_000));
        assert_eq!(timeline.summarize(&[0], 0..u64::MAX).unwrap().sample_count, 20_000);
    }
}

//! A histogram of call latencies with fixed buckets, so that those of different nodes can be added.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The inclusive upper bound of each bucket but the last: eight per decade, from 100 µs to 80 s.
pub const BUCKET_BOUNDS_US: [u64; 48] = {
    const FIRST_DECADE: [u64; 8] = [100, 150, 200, 300, 400, 500, 600, 800];
    let (mut bounds, mut index) = ([0; 48], 0);
    while index < bounds.len() {
        bounds[index] = FIRST_DECADE[index % 8] * 10_u64.pow(index as u32 / 8);
        index += 1;
    }
    bounds
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyHistogram {
    /// One count for each bound, then one for longer latencies.
    pub bucket_counts: Vec<u64>,
    pub sum_us: u64,
}

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self { bucket_counts: vec![0; BUCKET_BOUNDS_US.len() + 1], sum_us: 0 }
    }
}

impl LatencyHistogram {
    pub fn record_latency(&mut self, latency: Duration) {
        let latency_us = latency.as_micros() as u64;
        self.bucket_counts[BUCKET_BOUNDS_US.partition_point(|bound| *bound < latency_us)] += 1;
        self.sum_us = self.sum_us.wrapping_add(latency_us);
    }

    pub fn get_total_count(&self) -> u64 {
        self.bucket_counts.iter().sum()
    }

    /// Adds what one histogram recorded between its states `earlier` and `later`.
    pub fn add_difference(&mut self, earlier: &Self, later: &Self) {
        let pairs = earlier.bucket_counts.iter().zip(&later.bucket_counts);
        for (count, (earlier, later)) in self.bucket_counts.iter_mut().zip(pairs) {
            *count += later.saturating_sub(*earlier);
        }
        self.sum_us = self.sum_us.wrapping_add(later.sum_us.wrapping_sub(earlier.sum_us));
    }

    /// Interpolates within the bucket that holds `quantile`. `None` if the histogram is empty.
    pub fn estimate_quantile_us(&self, quantile: f64) -> Option<f64> {
        let total_count = self.get_total_count();
        let (mut rank, mut lower_bound) = (quantile * total_count as f64, 0.0);
        for (&count, upper_bound) in self.bucket_counts.iter().zip(BUCKET_BOUNDS_US) {
            let (count, upper_bound) = (count as f64, upper_bound as f64);
            if count > 0.0 && rank <= count {
                return Some(lower_bound + (upper_bound - lower_bound) * rank / count);
            }
            (rank, lower_bound) = (rank - count, upper_bound);
        }
        (total_count > 0).then_some(lower_bound)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_of_a_difference_ignore_earlier_latencies() {
        let mut histogram = LatencyHistogram::default();
        assert_eq!(histogram.estimate_quantile_us(0.5), None);
        histogram.record_latency(Duration::from_secs(1000));
        assert_eq!(histogram.estimate_quantile_us(0.5), Some(80e6));

        let earlier = histogram.clone();
        (1..=100)
            .for_each(|latency_ms| histogram.record_latency(Duration::from_millis(latency_ms)));
        let mut difference = LatencyHistogram::default();
        difference.add_difference(&earlier, &histogram);
        assert_eq!((difference.get_total_count(), difference.sum_us), (100, 5_050_000));
        assert_eq!(difference.estimate_quantile_us(0.5), Some(50_000.0));
        assert_eq!(difference.estimate_quantile_us(0.99), Some(99_000.0));
    }
}

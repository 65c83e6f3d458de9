//! Measures the CPU time that writing a small packet to a peer takes on this machine.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use crate::clock::read_thread_cpu_time;

/// Larger writes are not measured, because their cost depends on their size.
const MAX_SAMPLED_BYTES: usize = 16 << 10;
/// One write in this many is measured, since reading the clock is a system call.
const SAMPLING_PERIOD: u64 = 16;
/// Each sample moves the estimate by this fraction of itself.
const STEP_DIVISOR: u64 = 64;

static WRITE_COUNT: AtomicU64 = AtomicU64::new(0);
static MEDIAN_COST_NS: AtomicU64 = AtomicU64::new(0);

/// Zero until the first sample.
pub(crate) fn read_packet_cost() -> Duration {
    Duration::from_nanos(MEDIAN_COST_NS.load(Relaxed))
}

pub(super) struct CostSample {
    start_cpu_time: Duration,
}

impl CostSample {
    /// `None` if the write of `byte_count` bytes is not to be measured.
    pub(super) fn start(byte_count: usize) -> Option<Self> {
        let is_sampled = byte_count <= MAX_SAMPLED_BYTES
            && WRITE_COUNT.fetch_add(1, Relaxed).is_multiple_of(SAMPLING_PERIOD);
        is_sampled.then(|| Self { start_cpu_time: read_thread_cpu_time() })
    }

    pub(super) fn finish(self) {
        let sample_ns = read_thread_cpu_time().saturating_sub(self.start_cpu_time).as_nanos();
        MEDIAN_COST_NS
            .store(update_median(MEDIAN_COST_NS.load(Relaxed), sample_ns as u64), Relaxed);
    }
}

/// A mean would not do: if a write has to wait, its sample includes the thread's other tasks.
fn update_median(median_ns: u64, sample_ns: u64) -> u64 {
    if median_ns == 0 {
        return sample_ns;
    }
    let step_ns = median_ns.div_ceil(STEP_DIVISOR);
    sample_ns.clamp(median_ns - step_ns, median_ns + step_ns)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_follows_the_typical_cost_and_ignores_outliers() {
        let mut median_ns = 0;
        for cost_ns in [30_000, 5_000, 80_000] {
            let samples = [cost_ns, cost_ns, 10_000_000, cost_ns].repeat(200);
            median_ns = samples.into_iter().fold(median_ns, update_median);
            assert_eq!(median_ns, cost_ns);
        }
    }
}

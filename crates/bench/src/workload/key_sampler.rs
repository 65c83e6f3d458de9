//! The distribution of calls over their targets.

use std::time::Duration;

use rand::Rng;
use rand_distr::weighted::WeightedAliasIndex;

use crate::workload::{Clock, Random};

pub(super) const ZIPF_EXPONENT: f64 = 0.99;
/// Each step of a drift rotates the keys by this fraction of their number. It is far from every
/// simple fraction, so the most frequent key does not return soon.
const DRIFT_FRACTION: f64 = 0.618;

/// Chooses keys in constant time. Under Zipf, index 0 is the most frequent until it drifts.
#[derive(Clone)]
pub struct KeySampler {
    weights: Vec<f64>,
    indexes: WeightedAliasIndex<f64>,
    drift: Option<(Clock, Duration)>,
}

impl KeySampler {
    /// `drift` has the interval at which the ranks pass to other keys.
    pub(super) fn new(exponent: f64, key_count: usize, drift: Option<(Clock, Duration)>) -> Self {
        let weights: Vec<_> = (1..=key_count).map(|rank| (rank as f64).powf(-exponent)).collect();
        let indexes =
            WeightedAliasIndex::new(weights.clone()).expect("key_count must be at least 1");
        Self { weights, indexes, drift }
    }

    /// The probability of each key.
    pub fn iter_probabilities(&self) -> impl Iterator<Item = f64> {
        let total: f64 = self.weights.iter().sum();
        self.weights.iter().map(move |weight| weight / total)
    }

    pub fn sample_index(&self, random: &mut Random) -> usize {
        let step_count = self
            .drift
            .map_or(0, |(clock, interval)| clock.get_time_us() / interval.as_micros() as u64);
        let key_count = self.weights.len();
        let offset = (step_count as f64 * DRIFT_FRACTION * key_count as f64) as usize;
        (random.sample(&self.indexes) + offset) % key_count
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use rand::SeedableRng;

    use super::*;

    #[test]
    fn drift_makes_another_key_the_most_frequent() {
        let interval = Duration::from_secs(3600);
        let clock = Clock::new(Instant::now(), interval.as_micros() as u64);
        let sampler = KeySampler::new(ZIPF_EXPONENT, 1000, Some((clock, interval)));
        let (mut random, mut counts) = (Random::seed_from_u64(1), [0; 1000]);
        (0..10_000).for_each(|_| counts[sampler.sample_index(&mut random)] += 1);
        assert_eq!((0..1000).max_by_key(|&index| counts[index]), Some(618));
    }

    #[test]
    fn first_key_has_the_share_that_its_distribution_predicts() {
        // The sum of rank^-0.99 over 6,000 ranks is 9.666.
        for (exponent, expected) in [(ZIPF_EXPONENT, 1.0 / 9.666), (0.0, 1.0 / 6000.0)] {
            let sampler = KeySampler::new(exponent, 6000, None);
            let mut random = Random::seed_from_u64(1);
            let count = (0..100_000).filter(|_| sampler.sample_index(&mut random) == 0).count();
            assert!((count as f64 / 1e5 - expected).abs() < 0.004, "count={count}");
        }
    }
}

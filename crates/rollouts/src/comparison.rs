//! Decides whether one method of the new version fails more often, or takes more CPU time, than the old one would have.
//!
//! Components differ: an empty account refuses every debit, and a large one takes longer. So each upgraded component
//! is expected to continue its own earlier figures, or to resemble the others as far as it has none. The components
//! that are not yet upgraded show how wrong that expectation is without an upgrade: their mean error corrects it for
//! changes in the traffic, and their spread limits what a few canaries can prove. `journal/design/canary-analysis.md`
//! has the error rates.

use vatwork_types::{
    method_counts::MethodCounts,
    rollout::{MethodComparison, RolloutPlan, Verdict},
};

/// The mean of all components weighs as much as this many of a component's own deliveries.
const PRIOR_DELIVERY_COUNT: f64 = 4.0;
/// A component with this many deliveries has half of the highest weight in a mean, so the busiest do not decide it.
const HALF_WEIGHT_DELIVERY_COUNT: f64 = 10.0;
/// The factor by which the odds of a failure may rise.
const MAX_ODDS_RATIO: f64 = 2.0;
/// The least variance that is assumed for the logarithm of one delivery's CPU time.
const MIN_CPU_VARIANCE: f64 = 0.4;

// Chance alone gives a method within the limits a score of `s` with a probability below e⁻ˢ.
const INCONCLUSIVE_SCORE: f64 = 2.5;
const FINAL_SCORE: f64 = 7.0;
const INTERIM_SCORE: f64 = 12.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Confidence {
    /// For one of many checks, each of which is another chance to err.
    Interim,
    /// For the end of a soak.
    Final,
    /// For the end of a soak that has been extended to its limit. A failure rate that would extend it halts.
    Expired,
}

/// One component's counts for one method.
#[derive(Clone, Copy, Default)]
pub struct History {
    /// Always of the old version.
    pub earlier: MethodCounts,
    pub recent: MethodCounts,
}

/// The mean of a quantity over `count` deliveries, and the variance of one of them.
#[derive(Clone, Copy, Default)]
struct Sample {
    count: f64,
    mean: f64,
    variance: f64,
}

fn sample_failures(counts: MethodCounts) -> Sample {
    let count = counts.delivery_count as f64;
    let mean = counts.failure_count as f64 / count.max(1.0);
    Sample { count, mean, variance: mean * (1.0 - mean) }
}

/// The natural logarithm of the geometric mean, in microseconds. A few deliveries show it, however long the rare ones take.
fn sample_typical_cpu_time(counts: MethodCounts) -> Sample {
    let (count, unit) =
        (counts.delivery_count as f64, MethodCounts::LOGARITHM_UNIT * std::f64::consts::LN_2);
    let mean = counts.cpu_logarithm_sum as f64 / count.max(1.0);
    let variance = counts.cpu_logarithm_square_sum as f64 / count.max(1.0) - mean.powi(2);
    Sample { count, mean: mean * unit - 1000_f64.ln(), variance: variance.max(0.0) * unit.powi(2) }
}

/// The same of the arithmetic mean, with the relative variance. It shows a version that is slow only at times.
fn sample_mean_cpu_time(counts: MethodCounts) -> Sample {
    let count = counts.delivery_count as f64;
    let mean_us = (counts.cpu_ns as f64 / count.max(1.0)).max(1.0) / 1000.0;
    let relative_variance = counts.cpu_square_sum as f64 / count.max(1.0) / mean_us.powi(2) - 1.0;
    Sample { count, mean: mean_us.ln(), variance: relative_variance.max(0.0) }
}

/// The elements are pairs of a weight and a value. 0 if there is no weight.
fn compute_mean(elements: impl Iterator<Item = (f64, f64)>) -> f64 {
    let (weight, sum) = elements
        .fold((0.0, 0.0), |(total, sum), (weight, value)| (total + weight, sum + weight * value));
    if weight > 0.0 { sum / weight } else { 0.0 }
}

impl Sample {
    fn get_weight(self) -> f64 {
        self.count / (self.count + HALF_WEIGHT_DELIVERY_COUNT)
    }

    /// How far the component's true mean is from `expected`, squared, without what sampling adds on average.
    fn estimate_square_error(self, expected: f64) -> (f64, f64) {
        let weight = if self.count > 1.0 { self.get_weight() } else { 0.0 };
        (weight, (self.mean - expected).powi(2) - self.variance / (self.count - 1.0).max(1.0))
    }
}

/// What the upgraded components have shown, and what the old version would have.
struct Estimate {
    observed: Sample,
    expected: Sample,
    /// The variance of `expected.mean` that more deliveries to the same components would not reduce.
    component_variance: f64,
}

fn estimate_quantity(
    upgraded: &[History],
    others: &[History],
    create_sample: fn(MethodCounts) -> Sample,
) -> Estimate {
    let total_counts = others.iter().map(|&History { mut earlier, recent }| {
        earlier += recent;
        earlier
    });
    let old_counts = upgraded.iter().map(|history| history.earlier).chain(total_counts);
    let old_samples = Vec::from_iter(old_counts.map(create_sample));
    let weigh = |get_value: fn(&Sample) -> f64| {
        compute_mean(old_samples.iter().map(|sample| (sample.get_weight(), get_value(sample))))
    };
    let (old_mean, old_variance) = (weigh(|sample| sample.mean), weigh(|sample| sample.variance));
    let spread =
        compute_mean(old_samples.iter().map(|sample| sample.estimate_square_error(old_mean)))
            .max(0.0);

    // The expected mean of one component, and that estimate's variance.
    let predict = |history: &History| {
        let earlier = create_sample(history.earlier);
        let prior_share = PRIOR_DELIVERY_COUNT / (earlier.count + PRIOR_DELIVERY_COUNT);
        let mean = prior_share * old_mean + (1.0 - prior_share) * earlier.mean;
        let sampling_variance =
            old_variance.max(earlier.variance) * prior_share * (1.0 - prior_share)
                / PRIOR_DELIVERY_COUNT;
        (mean, prior_share * spread + sampling_variance)
    };
    let controls = Vec::from_iter(
        others.iter().map(|history| (create_sample(history.recent), predict(history).0)),
    );
    let drift = compute_mean(
        controls.iter().map(|(recent, expected)| (recent.get_weight(), recent.mean - expected)),
    );
    let errors =
        controls.iter().map(|(recent, expected)| recent.estimate_square_error(expected + drift));
    let volatility = compute_mean(errors);

    let canaries = Vec::from_iter(
        upgraded.iter().map(|history| (create_sample(history.recent), predict(history))),
    );
    let count: f64 = canaries.iter().map(|(recent, _)| recent.count).sum();
    let share = |recent: &Sample| recent.count / count.max(1.0);
    let sum = |get_value: &dyn Fn(&Sample, f64, f64) -> f64| -> f64 {
        canaries
            .iter()
            .map(|(recent, (mean, variance))| share(recent) * get_value(recent, *mean, *variance))
            .sum()
    };
    Estimate {
        observed: Sample {
            count,
            mean: sum(&|recent, _, _| recent.mean),
            variance: sum(&|recent, _, _| recent.variance),
        },
        expected: Sample {
            count: old_samples.iter().map(|sample| sample.count).sum(),
            mean: sum(&|_, mean, _| mean) + drift.max(0.0),
            variance: old_variance + spread,
        },
        component_variance: sum(&|recent, _, variance| share(recent) * variance.max(volatility)),
    }
}

/// The Chernoff bound of a binomial distribution, which holds for small counts too.
fn score_failures(
    Estimate { observed, expected, component_variance }: &Estimate,
    plan: &RolloutPlan,
) -> f64 {
    let odds_limit =
        MAX_ODDS_RATIO * expected.mean / (1.0 + (MAX_ODDS_RATIO - 1.0) * expected.mean);
    let (rate, limit) = (
        observed.mean.min(1.0),
        (odds_limit + f64::from(plan.max_error_increase) / 100.0).max(1e-4),
    );
    if rate <= limit {
        return 0.0;
    }
    let correlation = component_variance / (limit * (1.0 - limit));
    let effective_count = 1.0 / (1.0 / observed.count + 1.0 / expected.count + correlation);
    let weigh_ratio = |share: f64, expected_share: f64| match share > 0.0 {
        true => share * (share / expected_share).ln(),
        false => 0.0,
    };
    effective_count * (weigh_ratio(rate, limit) + weigh_ratio(1.0 - rate, 1.0 - limit))
}

/// One expensive delivery among many raises the observed variance so far that it proves little.
fn score_cpu_time(
    Estimate { observed, expected, component_variance }: &Estimate,
    plan: &RolloutPlan,
) -> f64 {
    let excess = observed.mean - expected.mean - f64::from(plan.max_slowdown).ln();
    let delivery_variance = observed.variance.max(expected.variance).max(MIN_CPU_VARIANCE);
    let variance =
        delivery_variance * (1.0 / observed.count + 1.0 / expected.count) + component_variance;
    excess.max(0.0).powi(2) / (2.0 * variance)
}

pub fn compare_method(
    method: &str,
    upgraded: &[History],
    others: &[History],
    plan: &RolloutPlan,
    confidence: Confidence,
) -> MethodComparison {
    let failures = estimate_quantity(upgraded, others, sample_failures);
    let failure_score = score_failures(&failures, plan);
    let [typical, mean] = [sample_typical_cpu_time, sample_mean_cpu_time].map(|create_sample| {
        let estimate = estimate_quantity(upgraded, others, create_sample);
        (score_cpu_time(&estimate, plan), estimate)
    });
    let (cpu_score, cpu_time) =
        if mean.0 > typical.0.max(INCONCLUSIVE_SCORE) { mean } else { typical };
    let (failure_threshold, cpu_threshold) = match confidence {
        Confidence::Interim => (INTERIM_SCORE, INTERIM_SCORE),
        Confidence::Final => (FINAL_SCORE, FINAL_SCORE),
        Confidence::Expired => (INCONCLUSIVE_SCORE, FINAL_SCORE),
    };
    let has_baseline = failures.expected.count > 0.0;
    let verdict = match () {
        () if !has_baseline => Verdict::NoBaseline,
        () if failure_score >= failure_threshold => Verdict::MoreFailures,
        () if cpu_score >= cpu_threshold => Verdict::Slower,
        // Any score means that the observed failure rate exceeds its limit.
        () if failure_score > 0.0 || cpu_score >= INCONCLUSIVE_SCORE => Verdict::Inconclusive,
        () => Verdict::Passed,
    };
    let to_ns = |sample: Sample| (sample.mean.exp() * 1000.0).round() as u64;
    MethodComparison {
        method: method.to_owned(),
        verdict,
        delivery_count: failures.observed.count as u64,
        failure_count: upgraded.iter().map(|history| history.recent.failure_count).sum(),
        cpu_ns: to_ns(cpu_time.observed),
        baseline_delivery_count: failures.expected.count as u64,
        expected_failure_ppm: (failures.expected.mean.min(1.0) * 1e6).round() as u32,
        expected_cpu_ns: if has_baseline { to_ns(cpu_time.expected) } else { 0 },
    }
}

#[cfg(test)]
mod tests;

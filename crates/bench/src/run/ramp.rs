//! Steps at other rates between the warm-up and the measured period, so that one deployment gives
//! latency as a function of the rate, and can be measured at a rate that it sustains.

use std::{collections::BTreeMap, fmt, time::Duration};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::{
    generator::StepCounts,
    options::{parse_rate, parse_seconds},
    report::{round_figure, timeline::BUCKET_US},
    workload::{LatencySummary, Timeline},
};

/// A single stall does not end the ramp.
const MAX_ATTEMPT_COUNT: u32 = 2;
/// The steps in which the backlog of the last attempts can drain.
const MAX_RECOVERY_STEP_COUNT: u32 = 6;
/// Rejections and clean-up use only spare capacity.
const MAX_UTILIZATION: f64 = 0.8;

#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
pub struct Ramp {
    /// Rates to offer in turn before the measured period. The warm-up uses the first
    #[arg(long = "ramp", value_name = "RATE,...", value_delimiter = ',')]
    #[arg(value_parser = parse_rate, conflicts_with = "concurrency")]
    pub rates: Vec<f64>,
    /// Length of each step of --ramp
    #[arg(long, value_name = "SECONDS", default_value = "10")]
    #[arg(value_parser = |text: &str| parse_seconds(text, 0.1))]
    pub step_duration: Duration,
    /// End a rising --ramp when two steps exceed this p99, and limit --rate to 80% of the last rate that did not
    #[arg(long, value_name = "MILLISECONDS", requires = "rates")]
    pub max_p99_ms: Option<u32>,
}

#[derive(Debug, Serialize)]
pub(crate) struct StepFigures {
    #[serde(skip_serializing_if = "Option::is_none")]
    offered_messages_per_second: Option<f64>,
    messages_per_second: f64,
    /// Over all classes.
    #[serde(flatten)]
    latency: Option<LatencySummary>,
    pub classes: BTreeMap<&'static str, LatencySummary>,
}

/// The rates that were offered.
pub(crate) struct RampResult {
    step_rates: Vec<f64>,
    step_us: u64,
    /// `None` in a closed loop.
    pub measured_rate: Option<f64>,
}

impl Ramp {
    /// `run_step` offers a rate until the given number of microseconds after the warm-up.
    pub(crate) async fn run_steps(
        &self,
        full_rate: Option<f64>,
        mut run_step: impl AsyncFnMut(f64, u64) -> Result<StepCounts>,
    ) -> Result<RampResult> {
        let step_us = (self.step_duration.as_micros() as u64).max(1).next_multiple_of(BUCKET_US);
        let mut step_rates = Vec::new();
        let mut is_sustained = async |rate, max_attempt_count| {
            for _ in 0..max_attempt_count {
                step_rates.push(rate);
                let counts = run_step(rate, step_rates.len() as u64 * step_us).await?;
                if self.max_p99_ms.is_none()
                    || 100 * counts.timely_count > 99 * counts.started_count
                {
                    return anyhow::Ok(true);
                }
            }
            Ok(false)
        };
        let mut sustained_rate = self.rates.first().copied();
        for &rate in &self.rates {
            if !is_sustained(rate, MAX_ATTEMPT_COUNT).await? {
                break;
            }
            sustained_rate = Some(rate);
        }
        let mut measured_rate = full_rate;
        if let (Some(_), Some(sustained_rate), Some(rate)) =
            (self.max_p99_ms, sustained_rate, &mut measured_rate)
        {
            *rate = rate.min(MAX_UTILIZATION * sustained_rate);
            is_sustained(*rate, MAX_RECOVERY_STEP_COUNT).await?;
        }
        Ok(RampResult { step_rates, step_us, measured_rate })
    }

    pub(crate) fn describe_step(&self, rate: f64, counts: StepCounts) -> String {
        let percentage = 100.0 * counts.timely_count as f64 / counts.started_count as f64;
        let verdict = self
            .max_p99_ms
            .map(|limit| format!(": {:.1}% within {limit} ms", percentage.min(100.0)));
        format!("Offered {rate:.0} messages/s{}", verdict.unwrap_or_default())
    }
}

impl RampResult {
    pub fn get_duration_us(&self) -> u64 {
        self.step_rates.len() as u64 * self.step_us
    }

    /// Removes the steps from the start of `timeline`, and returns their figures.
    pub fn take_steps(
        &self,
        timeline: &mut Timeline,
        class_names: &[&'static str],
    ) -> Vec<StepFigures> {
        let take_step = |&rate| {
            StepFigures::new(
                &timeline.take_prefix(self.step_us),
                self.step_us,
                Some(rate),
                class_names,
            )
        };
        self.step_rates.iter().map(take_step).collect()
    }
}

impl StepFigures {
    pub fn new(
        step: &Timeline,
        step_us: u64,
        offered_messages_per_second: Option<f64>,
        class_names: &[&'static str],
    ) -> Self {
        let all_classes: Vec<_> = (0..class_names.len()).collect();
        let (_, message_count) = step.count_completions();
        Self {
            offered_messages_per_second,
            messages_per_second: round_figure(message_count as f64 * 1e6 / step_us as f64),
            latency: step.summarize(&all_classes, step.get_range_us()),
            classes: step.summarize_classes(class_names),
        }
    }
}

impl fmt::Display for StepFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (completed, offered) =
            (self.messages_per_second, self.offered_messages_per_second.unwrap_or_default());
        write!(formatter, "Ramp        {completed:.0} of {offered:.0} messages/s, p99 in ms:")?;
        for (name, latency) in &self.classes {
            write!(formatter, " {name}={:.1}", latency.p99_ms)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn latency_limit_ends_the_ramp_and_lowers_the_measured_rate() {
        let rates = vec![10.0, 20.0, 30.0, 40.0];
        // The limit, the numbers of the steps that exceed it, each step's rate, and the measured rate.
        let cases = [
            (None, &[1, 2, 3, 4][..], &rates[..], 25.0),
            (Some(50), &[2], &[10.0, 20.0, 20.0, 30.0, 40.0, 25.0], 25.0),
            (Some(50), &[3, 4, 5], &[10.0, 20.0, 30.0, 30.0, 16.0, 16.0], 16.0),
            (Some(50), &[1, 2], &[10.0, 10.0, 8.0], 8.0),
        ];
        for (max_p99_ms, slow_steps, expected_step_rates, expected_rate) in cases {
            let ramp =
                Ramp { rates: rates.clone(), step_duration: Duration::from_secs(1), max_p99_ms };
            let run_step = async |_, end_offset_us| {
                let is_slow = slow_steps.contains(&(end_offset_us / 1_000_000));
                Ok(StepCounts { started_count: 100, timely_count: if is_slow { 98 } else { 100 } })
            };
            let result = ramp.run_steps(Some(25.0), run_step).await.unwrap();
            assert_eq!(result.step_rates, expected_step_rates);
            assert_eq!(result.measured_rate, Some(expected_rate));
        }
    }

    #[test]
    fn each_sample_belongs_to_one_step_or_to_the_measured_period() {
        let ramp =
            RampResult { step_rates: vec![10.0, 20.0], step_us: 1_000_000, measured_rate: None };
        let mut timeline = Timeline::new(500);
        for (due_us, latency_us) in [(500, 1000), (1_000_500, 2000), (2_000_500, 3000)] {
            timeline.record_latency(0, due_us, due_us + latency_us);
            timeline.count_completion(due_us + latency_us, 4);
        }
        timeline.set_end(3_000_500);
        let steps = ramp.take_steps(&mut timeline, &["call"]);
        let figures =
            steps.iter().map(|step| (step.messages_per_second, step.classes["call"].max_ms));
        assert_eq!(Vec::from_iter(figures), [(4.0, 1.0), (4.0, 2.0)]);
        assert_eq!(timeline.get_range_us(), 2_000_500..3_000_500);
        let remainder = timeline.summarize_classes(&["call"])["call"];
        assert_eq!((remainder.sample_count, remainder.max_ms), (1, 3.0));
    }
}

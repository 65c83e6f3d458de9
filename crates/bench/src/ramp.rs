//! Steps at other rates between the warm-up and the measured period, so that one deployment gives
//! latency as a function of the rate.

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    options::{parse_rate, parse_seconds},
    report::round_figure,
    timeline::BUCKET_US,
    workload::{LatencySummary, Timeline},
};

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
}

#[derive(Debug, Serialize)]
pub(crate) struct StepFigures {
    offered_messages_per_second: f64,
    messages_per_second: f64,
    /// Over all classes.
    #[serde(flatten)]
    latency: Option<LatencySummary>,
    classes: BTreeMap<&'static str, LatencySummary>,
}

impl Ramp {
    fn get_step_us(&self) -> u64 {
        (self.step_duration.as_micros() as u64).max(1).next_multiple_of(BUCKET_US)
    }

    pub(crate) fn get_duration_us(&self) -> u64 {
        self.rates.len() as u64 * self.get_step_us()
    }

    /// The rate at `offset_us` after the warm-up, or `None` after the last step.
    pub(crate) fn find_rate(&self, offset_us: u64) -> Option<f64> {
        self.rates.get((offset_us / self.get_step_us()) as usize).copied()
    }

    /// The same steps with each rate multiplied by `factor`.
    pub(crate) fn scale_rates(&self, factor: f64) -> Self {
        Self { rates: self.rates.iter().map(|rate| rate * factor).collect(), ..*self }
    }

    /// Removes the steps from the start of `timeline`, and returns their figures.
    pub(crate) fn take_steps(
        &self,
        timeline: &mut Timeline,
        class_names: &[&'static str],
    ) -> Vec<StepFigures> {
        let all_classes: Vec<_> = (0..class_names.len()).collect();
        let take_step = |&offered_messages_per_second| {
            let step = timeline.take_prefix(self.get_step_us());
            let (_, message_count) = step.count_completions();
            let rate = message_count as f64 * 1e6 / self.get_step_us() as f64;
            StepFigures {
                offered_messages_per_second,
                messages_per_second: round_figure(rate),
                latency: step.summarize(&all_classes, step.get_range_us()),
                classes: step.summarize_classes(class_names),
            }
        };
        self.rates.iter().map(take_step).collect()
    }
}

impl fmt::Display for StepFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (completed, offered) = (self.messages_per_second, self.offered_messages_per_second);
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

    #[test]
    fn each_sample_belongs_to_one_step_or_to_the_measured_period() {
        let ramp = Ramp { rates: vec![10.0, 20.0], step_duration: Duration::from_secs(1) };
        let rates = [0, 999_999, 1_000_000, 2_000_000].map(|offset_us| ramp.find_rate(offset_us));
        assert_eq!(rates, [Some(10.0), Some(10.0), Some(20.0), None]);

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

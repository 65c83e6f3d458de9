//! Automatic placement: its switch, and steps of load until it has stopped moving components.

use std::{fmt, time::Duration};

use anyhow::{Context as _, Result};
use serde::{Deserialize, Serialize};
use serde_json::json;
use vatwork_client::Operator;

use super::ramp::StepFigures;
use crate::{
    options::parse_seconds,
    report::resources::{ResourceFigures, ResourceUsage},
    workload::{Context, Timeline},
};

const STEP_US: u64 = 10_000_000;
/// No component moves in its first 10 s of traffic, and a group waits for up to 40 s more.
const MIN_STEP_COUNT: usize = 5;
/// Placement has settled once two steps in a row have at most this share of the moves of the busiest one.
const MAX_SETTLED_SHARE: f64 = 0.01;

#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
pub struct Settling {
    /// Turn the cluster's automatic placement on or off before the set-up [default: leave it]
    #[arg(long, value_name = "on|off", hide_possible_values = true)]
    #[arg(value_parser = clap::builder::BoolishValueParser::new())]
    pub automatic_placement: Option<bool>,
    /// After the warm-up, continue the load until components have stopped moving, for at most this long
    #[arg(long = "settle", value_name = "SECONDS", default_value = "0")]
    #[arg(value_parser = |text: &str| parse_seconds(text, 0.0))]
    pub max_settling_time: Duration,
}

#[derive(Debug, Serialize)]
pub(crate) struct SettlingStep {
    /// Counted from the end of the warm-up.
    end_s: u64,
    #[serde(flatten)]
    load: StepFigures,
    #[serde(flatten)]
    resources: ResourceFigures,
}

/// What the nodes did in each step.
pub(crate) struct SettlingResult(Vec<ResourceUsage>);

fn has_settled(move_counts: &[u64]) -> bool {
    let limit = MAX_SETTLED_SHARE * move_counts.iter().copied().max().unwrap_or(0) as f64;
    move_counts.len() >= MIN_STEP_COUNT
        && move_counts.iter().rev().take(2).all(|count| *count as f64 <= limit)
}

impl Settling {
    pub(crate) async fn apply_switch(&self, context: &Context) -> Result<()> {
        let Some(is_enabled) = self.automatic_placement else { return Ok(()) };
        // This file is also compiled in the tree of release 0.3, whose type has no such variant.
        let request = json!({"set_automatic_placement": {"is_enabled": is_enabled}});
        let request =
            serde_json::from_value(request).context("this release cannot move components")?;
        Operator::new(&context.client).send_control(request).await?;
        Ok(())
    }

    pub(crate) async fn run_steps(&self, context: &Context, start_us: u64) -> SettlingResult {
        let (mut steps, mut move_counts) = (Vec::new(), Vec::new());
        for end_us in
            (STEP_US..=self.max_settling_time.as_micros() as u64).step_by(STEP_US as usize)
        {
            let step = context.clock.sleep_until(start_us + end_us);
            let (usage, ()) = ResourceUsage::measure_during(context, step).await;
            let figures = usage.compute_placement_figures();
            context.report_progress(format!("Settling: {figures}"));
            move_counts.push(figures.move_count.unwrap_or(0));
            steps.push(usage);
            if has_settled(&move_counts) {
                break;
            }
        }
        SettlingResult(steps)
    }
}

impl SettlingResult {
    pub fn get_duration_us(&self) -> u64 {
        self.0.len() as u64 * STEP_US
    }

    /// Removes the steps from the start of `timeline`, and returns their figures.
    pub fn take_steps(
        &self,
        timeline: &mut Timeline,
        class_names: &[&'static str],
    ) -> Vec<SettlingStep> {
        let take_step = |(number, usage): (u64, &ResourceUsage)| {
            let step = timeline.take_prefix(STEP_US);
            SettlingStep {
                end_s: number * STEP_US / 1_000_000,
                load: StepFigures::new(&step, STEP_US, None, class_names),
                resources: usage.compute_figures(&step),
            }
        };
        (1..).zip(&self.0).map(take_step).collect()
    }
}

impl fmt::Display for SettlingStep {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { end_s, load, resources } = self;
        write!(formatter, "Settling    {end_s} s: {}, p50 in ms:", resources.placement)?;
        load.classes
            .iter()
            .try_for_each(|(name, latency)| write!(formatter, " {name}={:.1}", latency.p50_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn placement_has_settled_after_two_quiet_steps_but_not_before_it_could_begin() {
        assert!(!has_settled(&[0, 0]) && has_settled(&[0; 5]));
        assert!(!has_settled(&[0, 2000, 900, 30, 20]) && has_settled(&[0, 2000, 900, 30, 20, 5]));
    }
}

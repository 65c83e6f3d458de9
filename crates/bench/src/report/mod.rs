//! The result of a run: one JSON object, or text for a terminal.

pub mod disruption;
pub mod plot;
pub mod resources;
pub mod series;
pub mod timeline;

use std::{collections::BTreeMap, fmt};

use indicatif::HumanCount;
use serde::Serialize;
use vatwork_checker::CheckReport;

use crate::{
    Interface,
    generator::Measurement,
    report::{disruption::Disruption, resources::ResourceFigures, series::Interval},
    run::{ramp::StepFigures, settling::SettlingStep},
    workload::{Figures, KeyDistribution, LatencySummary, LoadOptions, SessionPlacement, Workload},
};

/// A run is overloaded if it completes less than this share of the calls that were due.
const MIN_COMPLETED_SHARE: f64 = 0.97;

#[derive(Debug, Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub(crate) settings: Settings,
    #[serde(flatten)]
    pub(crate) load: LoadFigures,
    #[serde(flatten)]
    pub(crate) resources: ResourceFigures,
    /// The rate and the figures per message again, named after the workload's own unit.
    #[serde(flatten)]
    pub(crate) unit_figures: Figures,
    #[serde(flatten)]
    pub(crate) figures: Figures,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) settling: Vec<SettlingStep>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) ramp: Vec<StepFigures>,
    pub(crate) series: Vec<Interval>,
    pub(crate) disruptions: Vec<Disruption>,
    pub(crate) violation_count: u64,
    pub(crate) checker: CheckReport,
    /// Why the figures of this run do not count.
    pub failure: Option<String>,
}

impl Report {
    /// Removes every figure of the workload other than `keys`.
    pub fn retain_figures(&mut self, keys: &[&str]) {
        self.figures.retain(|key, _| keys.contains(&key.as_str()));
    }
}

#[derive(Debug, Serialize)]
pub(crate) struct Settings {
    workload: &'static str,
    unit: &'static str,
    seed: u64,
    scale: f64,
    node_count: usize,
    generator_thread_count: u32,
    offered_messages_per_second: Option<f64>,
    concurrency: Option<u32>,
    distribution: KeyDistribution,
    drift_s: Option<f64>,
    burst_size: u32,
    sessions: SessionPlacement,
    interface: Interface,
    partition_by_shard: bool,
}

impl Settings {
    pub fn new(
        workload: &impl Workload,
        context: &crate::workload::Context,
        rate: Option<f64>,
    ) -> Self {
        let LoadOptions { seed, scale, concurrency, distribution, sessions, interface, .. } =
            *context.options;
        Self {
            workload: workload.get_name(),
            unit: workload.get_unit_name(),
            seed,
            scale,
            node_count: context.client.get_topology().nodes.len(),
            partition_by_shard: context.options.partition_by_shard,
            generator_thread_count: context.worker_count,
            offered_messages_per_second: rate,
            concurrency,
            distribution,
            drift_s: context.options.drift.map(|drift| drift.as_secs_f64()),
            burst_size: context.options.burst_size.unwrap_or(1),
            sessions,
            interface,
        }
    }
}

impl fmt::Display for Settings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { workload, node_count, scale, seed, .. } = self;
        write!(formatter, "Workload {workload} at scale {scale} on {node_count} nodes, seed {seed}")
    }
}

#[derive(Debug, Serialize)]
pub(crate) struct LoadFigures {
    duration_s: f64,
    pub messages_per_second: f64,
    calls_per_second: f64,
    /// Over all classes.
    #[serde(flatten)]
    latency: Option<LatencySummary>,
    worst_p99_ms: Option<f64>,
    classes: BTreeMap<&'static str, LatencySummary>,
    /// Without the refused attempts and the generator's lag.
    accepted_attempts: Option<LatencySummary>,
    generator_lag: Option<LatencySummary>,
    generator_cpu_us_per_call: f64,
    is_overloaded: bool,
    unsent_count: u64,
    unanswered_count: u64,
    resend_count: u64,
    overload_refusal_count: u64,
    dropped_count: u64,
}

impl LoadFigures {
    pub fn new(
        measurement: &mut Measurement,
        class_names: &[&'static str],
        is_open_loop: bool,
    ) -> Self {
        let Measurement { ref timeline, unsent_count, dropped_count, .. } = *measurement;
        let range_us = timeline.get_range_us();
        let duration_s = (range_us.end - range_us.start) as f64 / 1e6;
        let (call_count, message_count) = timeline.count_completions();
        let all_classes: Vec<_> = (0..class_names.len()).collect();
        let latency = timeline.summarize(&all_classes, range_us.clone());
        let due_count =
            latency.map_or(0, |latency| latency.sample_count) + unsent_count + dropped_count;
        Self {
            duration_s,
            messages_per_second: round_figure(message_count as f64 / duration_s),
            calls_per_second: round_figure(call_count as f64 / duration_s),
            latency,
            worst_p99_ms: timeline.get_worst_p99_ms(&all_classes, range_us.clone()),
            classes: timeline.summarize_classes(class_names),
            accepted_attempts: LatencySummary::from_samples(&mut measurement.accepted_latencies_us),
            generator_lag: LatencySummary::from_samples(&mut measurement.lags_us),
            generator_cpu_us_per_call: round_figure(
                measurement.cpu_us as f64 / measurement.started_count as f64,
            ),
            is_overloaded: dropped_count > 0
                || (is_open_loop && (call_count as f64) < due_count as f64 * MIN_COMPLETED_SHARE),
            dropped_count,
            unsent_count,
            unanswered_count: measurement.unanswered_count,
            resend_count: measurement.resend_count,
            overload_refusal_count: measurement.overload_refusal_count,
        }
    }
}

/// Renames the keys that count messages to `unit`. Returns nothing if that is a message.
pub(crate) fn name_unit_figures(
    unit: &str,
    load: &LoadFigures,
    resources: &ResourceFigures,
) -> Figures {
    let Ok(serde_json::Value::Object(mut figures)) = serde_json::to_value(resources) else {
        unreachable!("ResourceFigures is a struct of numbers");
    };
    figures.retain(|key, _| key.ends_with("_per_message"));
    figures.insert("messages_per_second".into(), load.messages_per_second.into());
    let figures = figures.into_iter().filter(|_| unit != "message");
    figures.map(|(key, value)| (key.replace("message", unit), value)).collect()
}

/// Rounds to four decimal places.
pub(crate) fn round_figure(value: f64) -> f64 {
    (value * 1e4).round() / 1e4
}

impl fmt::Display for LoadFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [messages, calls] = [self.messages_per_second, self.calls_per_second]
            .map(|rate| HumanCount(rate.round() as u64));
        writeln!(
            formatter,
            "Throughput  {messages} messages/s, {calls} calls/s for {} s",
            self.duration_s
        )?;
        if self.is_overloaded {
            writeln!(
                formatter,
                "OVERLOADED  the load was not sustained: {} calls unsent, {} dropped, {} refusals",
                HumanCount(self.unsent_count),
                HumanCount(self.dropped_count),
                HumanCount(self.overload_refusal_count)
            )?;
        }
        writeln!(
            formatter,
            "\n{:<24}{:>10}{:>10}{:>10}{:>10}{:>12}",
            "Latency (ms)", "p50", "p99", "p99.9", "max", "calls"
        )?;
        let classes = self.classes.iter().map(|(name, summary)| (*name, Some(*summary)));
        let rows = [("all calls", self.latency)]
            .into_iter()
            .chain(classes.filter(|_| self.classes.len() > 1))
            .chain(
                (self.overload_refusal_count > 0)
                    .then_some(("accepted attempts", self.accepted_attempts)),
            )
            .chain([("generator lag", self.generator_lag)]);
        for (name, summary) in rows {
            let Some(LatencySummary { sample_count, p50_ms, p99_ms, p999_ms, max_ms }) = summary
            else {
                continue;
            };
            let (name, count) = (name.replace('_', " "), HumanCount(sample_count).to_string());
            writeln!(
                formatter,
                "  {name:<22}{p50_ms:>10.2}{p99_ms:>10.2}{p999_ms:>10.2}{max_ms:>10.2}{count:>12}"
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let totals = format!("{}\n{}", self.load, self.resources);
        write!(formatter, "{}\n{}", self.settings, totals.replace("message", self.settings.unit))?;
        self.settling.iter().try_for_each(|step| writeln!(formatter, "{step}"))?;
        self.ramp.iter().try_for_each(|step| writeln!(formatter, "{step}"))?;
        if !self.figures.is_empty() {
            writeln!(formatter, "\nWorkload")?;
        }
        for (key, value) in &self.figures {
            write_figure(formatter, key, value)?;
        }
        series::write_series(formatter, &self.series)?;
        write_disruptions(formatter, &self.disruptions)?;
        write!(formatter, "\nChecker\n{}", self.checker)
    }
}

/// Writes a numeric figure, deriving its label and unit from `key`.
fn write_figure(
    formatter: &mut fmt::Formatter<'_>,
    key: &str,
    value: &serde_json::Value,
) -> fmt::Result {
    let Some(number) = value.as_f64() else { return Ok(()) };
    let (label, text) = match (key.rsplit_once('_'), value.as_u64()) {
        (Some((label, unit @ ("ms" | "s"))), _) => (label, format!("{number:.2} {unit}")),
        (_, Some(count)) => (key, HumanCount(count).to_string()),
        (_, None) => (key, format!("{number:.2}")),
    };
    writeln!(formatter, "  {:<46}{text}", label.replace('_', " "))
}

fn write_disruptions(
    formatter: &mut fmt::Formatter<'_>,
    disruptions: &[Disruption],
) -> fmt::Result {
    if !disruptions.is_empty() {
        writeln!(
            formatter,
            "\n{:<44}{:>8}{:>12}{:>12}",
            "Recovery (s)", "at", "serving", "normal p99"
        )?;
    }
    for Disruption { cause, time_s, time_to_serve_s, time_to_normal_p99_s, .. } in disruptions {
        let [serving, normal] = [time_to_serve_s, time_to_normal_p99_s].map(|seconds| {
            seconds.map_or("not seen".to_owned(), |seconds| format!("{seconds:.2}"))
        });
        writeln!(formatter, "  {cause:<42}{time_s:>8.1}{serving:>12}{normal:>12}")?;
    }
    Ok(())
}

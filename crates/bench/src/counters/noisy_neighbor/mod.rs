//! The `noisy-neighbor` workload: calls to bystanders, beside one offender after another.
//!
//! The offenders are in two shards that the seed chooses. Their *neighbors* are the bystanders in
//! those shards, and a *remote* neighbor is called through the channel between the two.

mod offences;

use std::{iter::repeat_n, ops::Range, time::Duration};

use anyhow::{Context as _, Result};
use clap::ValueEnum;
use rand::seq::IndexedRandom;
use serde_json::json;
use vatwork_client::Placement;

use self::offences::{Offence, OffenceKind};
use super::{
    COMPONENT_COUNT_AT_SCALE_1, RATE_AT_SCALE_1,
    population::Population,
    worker::{Chain, ChainGroup, CounterWorker},
};
use crate::workload::{BASELINE_FRACTION, Context, Figures, Timeline, Workload, collect_figures};

const CLASS_NAMES: [&str; 5] =
    ["local_bystander", "remote_bystander", "local_neighbor", "remote_neighbor", "offender_caller"];
const SHARES: [f64; 5] = [0.42, 0.42, 0.06, 0.06, 0.04];
const BYSTANDER_CLASSES: Range<usize> = 0..4;
/// Calls to the offender's own counter, which sends nothing.
const OFFENDER_CALLER_CLASS: usize = 4;

/// The time after each offence that still counts toward it, as a part of `--duration`.
const RECOVERY_FRACTION: f64 = 0.1;

#[derive(clap::Args, Clone, Debug)]
pub struct NoisyNeighborOptions {
    /// The offences to run [default: all]
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    offences: Vec<OffenceKind>,
}

pub struct NoisyNeighbor {
    kinds: Vec<OffenceKind>,
}

impl NoisyNeighbor {
    pub fn new(NoisyNeighborOptions { offences }: NoisyNeighborOptions) -> Self {
        let mut kinds = OffenceKind::value_variants().to_vec();
        kinds.retain(|kind| offences.is_empty() || offences.contains(kind));
        Self { kinds }
    }
}

pub struct Controller {
    population: Population,
    offences: Vec<Offence>,
    /// For each offence that has run: its start, and its end without the recovery.
    periods_us: Vec<Range<u64>>,
}

impl Workload for NoisyNeighbor {
    type Deployment = Vec<ChainGroup>;
    type Controller = Controller;
    type Worker = CounterWorker;

    fn get_name(&self) -> &'static str {
        "noisy-neighbor"
    }

    fn get_class_names(&self) -> &'static [&'static str] {
        &CLASS_NAMES
    }

    fn get_messages_per_operation(&self) -> f64 {
        1.0
    }

    fn get_default_rate(&self, scale: f64) -> f64 {
        RATE_AT_SCALE_1 * scale
    }

    async fn deploy(&self, context: &Context) -> Result<(Vec<ChainGroup>, Controller)> {
        context.report_progress("Spawning the bystanders");
        let mut population = Population::connect(context, self.get_name()).await?;
        let (shards, mut random) = (population.list_shards(), context.create_random());
        let pair: [_; 2] = shards.choose_multiple_array(&mut random).with_context(|| {
            format!("workload=noisy-neighbor needs two shards, but shard_count={}", shards.len())
        })?;
        let placements = pair.map(|shard| Placement::Shard(shard.0));
        let count = population.scale_count(COMPONENT_COUNT_AT_SCALE_1 / 2) as usize;
        let bystanders = repeat_n(Placement::Any, count).collect::<Vec<_>>();
        let neighbors = placements.repeat(count.div_ceil(100));

        let mut groups = Vec::new();
        let classes = [
            (&bystanders, None),
            (&bystanders, Some(&shards[..])),
            (&neighbors, None),
            (&neighbors, Some(&pair[..])),
        ];
        for (class, (placements, session_shards)) in classes.into_iter().enumerate() {
            let requests = placements.iter().map(|placement| (*placement, None));
            let counters = population.spawn_counters(requests).await?;
            let chains = counters.iter().map(|counter| {
                let own_shard = counter.component.shard;
                let others: Vec<_> = session_shards
                    .into_iter()
                    .flatten()
                    .filter(|shard| **shard != own_shard)
                    .collect();
                let session_shard = others.choose(&mut random).map_or(own_shard, |shard| **shard);
                Chain { session_shard: Some(session_shard), ..counter.to_chain(class) }
            });
            groups.push(ChainGroup { share: SHARES[class], chains: chains.collect() });
        }
        let called = population.spawn_services([placements[0]]).await?.remove(0);
        let chains = vec![called.to_chain(OFFENDER_CALLER_CLASS)];
        groups.push(ChainGroup { share: SHARES[OFFENDER_CALLER_CLASS], chains });
        population.bind_names(&groups).await?;

        let mut offences = Vec::new();
        for kind in &self.kinds {
            context.report_progress(format!("Preparing {}", kind.get_name()));
            offences.push(Offence::prepare(*kind, &mut population, placements, &called).await?);
        }
        Ok((groups, Controller { population, offences, periods_us: Vec::new() }))
    }

    async fn create_worker(
        &self,
        context: &Context,
        groups: &Vec<ChainGroup>,
    ) -> Result<CounterWorker> {
        CounterWorker::connect(context, groups).await
    }

    async fn run_scenario(
        &self,
        context: &Context,
        _: &Vec<ChainGroup>,
        controller: &mut Controller,
    ) -> Result<()> {
        tokio::time::sleep(context.options.duration.mul_f64(BASELINE_FRACTION)).await;
        for (kind, offence) in self.kinds.iter().zip(&controller.offences) {
            let name = kind.get_name();
            let start_us = context.add_marker(&name);
            offence
                .run(&mut controller.population)
                .await
                .with_context(|| format!("offence={name}"))?;
            controller.periods_us.push(start_us..context.clock.get_time_us());
            tokio::time::sleep(get_recovery_duration(context)).await;
        }
        Ok(())
    }

    async fn audit(
        &self,
        context: &Context,
        _: &Vec<ChainGroup>,
        controller: Controller,
        timeline: &Timeline,
    ) -> Result<Figures> {
        let Controller { population, offences, periods_us } = controller;
        for offence in &offences {
            offence.verify(&population).await?;
        }
        let start_us = periods_us.first().context("no offence has run")?.start;
        let noisy_us = start_us..timeline.get_range_us().end;
        let quiet = timeline.copy_until(start_us);
        let mut figures = collect_figures([
            ("bystander_worst_p99_ms", json!(get_worst_p99_ms(timeline, noisy_us.clone()))),
            ("quiet_bystander_worst_p99_ms", json!(get_worst_p99_ms(&quiet, quiet.get_range_us()))),
            ("bystander_refusal_count", json!(timeline.count_refusals(noisy_us))),
            ("component_count", json!(population.finish().await?)),
        ]);
        let recovery_us = get_recovery_duration(context).as_micros() as u64;
        for (kind, period_us) in self.kinds.iter().zip(periods_us) {
            let range_us = period_us.start..period_us.end + recovery_us;
            let callers = timeline.summarize(&[OFFENDER_CALLER_CLASS], range_us.clone());
            let prefix = kind.get_name().replace('-', "_");
            let entries = [
                ("duration_s", json!((period_us.end - period_us.start) as f64 / 1e6)),
                ("bystander_worst_p99_ms", json!(get_worst_p99_ms(timeline, range_us.clone()))),
                ("offender_caller_max_ms", json!(callers.map(|summary| summary.max_ms))),
                ("refusal_count", json!(timeline.count_refusals(range_us))),
            ];
            figures.extend(entries.map(|(key, value)| (format!("{prefix}_{key}"), value)));
        }
        Ok(figures)
    }
}

fn get_recovery_duration(context: &Context) -> Duration {
    context.options.duration.mul_f64(RECOVERY_FRACTION)
}

/// The worst window of the worst class of bystanders, so that the many do not hide the neighbors.
fn get_worst_p99_ms(timeline: &Timeline, range_us: Range<u64>) -> Option<f64> {
    let get_class_figure = |class| timeline.get_worst_p99_ms(&[class], range_us.clone());
    BYSTANDER_CLASSES.filter_map(get_class_figure).max_by(f64::total_cmp)
}

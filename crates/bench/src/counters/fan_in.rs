//! The `fan-in` workload: components in every shard call one hub, which is upgraded meanwhile.

use std::iter::repeat_n;

use anyhow::{Context as _, Result};
use serde_json::json;
use vatwork_client::Placement;

use super::{
    COMPONENT_COUNT_AT_SCALE_1,
    population::{Counter, Population},
    waiters::Waiters,
    worker::{ChainGroup, CounterWorker},
};
use crate::{
    HubPlacement,
    report::timeline::WINDOW_US,
    workload::{BASELINE_FRACTION, Context, Figures, Timeline, Workload, collect_figures},
};

const CLASS_NAMES: [&str; 4] =
    ["component_caller", "client_caller", "bystander", "hub_shard_bystander"];
const COMPONENT_CALLER_CLASS: usize = 0;
const CLIENT_CALLER_CLASS: usize = 1;
const BYSTANDER_CLASS: usize = 2;
const HUB_SHARD_BYSTANDER_CLASS: usize = 3;
/// The share of the calls in each class. With these, half of all messages go to the hub.
const SHARES: [f64; 4] = [0.8, 0.1, 0.07, 0.03];

const RATE_AT_SCALE_1: f64 = 60_000.0;
const ENTRY_COUNT_AT_SCALE_1: u64 = 1_000_000;
const SUBSCRIBER_COUNT_AT_SCALE_1: u64 = 500;

#[derive(clap::Args, Clone, Copy, Debug)]
pub struct FanInOptions {
    /// Calls that wait for the hub, and that its upgrade rejects. They follow --distribution
    #[arg(long = "waiters", value_name = "COUNT", default_value = "0")]
    #[arg(value_parser = clap::value_parser!(u64).range(0..=10_000_000))]
    waiter_count: u64,
    /// The hub answers all waiters with one promise
    #[arg(long, requires = "waiter_count")]
    shared_promise: bool,
}

pub struct FanIn {
    options: FanInOptions,
    hub_placement: HubPlacement,
}

impl FanIn {
    pub fn new(options: FanInOptions, hub_placement: HubPlacement) -> Self {
        Self { options, hub_placement }
    }

    /// Spawns the components that wait, and divides the waiters among them.
    async fn spawn_subscribers(&self, population: &mut Population) -> Result<Vec<(Counter, u64)>> {
        let waiter_count = self.options.waiter_count;
        let count = population.scale_count(SUBSCRIBER_COUNT_AT_SCALE_1).min(waiter_count) as usize;
        let subscribers = population.spawn_services(repeat_n(Placement::Any, count)).await?;
        let sampler = population.context.create_key_sampler(count.max(1));
        let (mut random, mut counts) = (population.context.create_random(), vec![0; count]);
        (0..waiter_count).for_each(|_| counts[sampler.sample_index(&mut random)] += 1);
        Ok(subscribers.into_iter().zip(counts).collect())
    }
}

pub struct Controller {
    population: Population,
    hub: Counter,
    entry_count: u64,
    waiters: Waiters,
    /// The times of the upgrade's request, of its answer, and of the last waiter's retry.
    upgrade_times_us: Option<[u64; 3]>,
}

impl Workload for FanIn {
    type Deployment = Vec<ChainGroup>;
    type Controller = Controller;
    type Worker = CounterWorker;

    fn get_name(&self) -> &'static str {
        "fan-in"
    }

    fn get_class_names(&self) -> &'static [&'static str] {
        &CLASS_NAMES
    }

    fn get_messages_per_operation(&self) -> f64 {
        1.0 + SHARES[COMPONENT_CALLER_CLASS]
    }

    fn get_default_rate(&self, scale: f64) -> f64 {
        RATE_AT_SCALE_1 * scale
    }

    async fn deploy(&self, context: &Context) -> Result<(Vec<ChainGroup>, Controller)> {
        context.report_progress("Spawning the hub and its callers");
        let placement = context.choose_hub_placement(self.hub_placement, "fan-in-hub").await?;
        let mut population = Population::connect(context, self.get_name()).await?;
        let hub = population.spawn_services([placement]).await?.remove(0);
        let count = population.scale_count(COMPONENT_COUNT_AT_SCALE_1 / 2) as usize;
        let callers =
            population.spawn_counters(repeat_n((Placement::Any, Some(&hub)), count)).await?;
        let bystanders = population.spawn_counters(repeat_n((Placement::Any, None), count)).await?;
        let hub_shard = Placement::Shard(hub.component.shard.0);
        let neighbors =
            population.spawn_counters(repeat_n((hub_shard, None), count.div_ceil(100))).await?;
        let members = [callers, vec![hub.clone()], bystanders, neighbors];
        let create_group = |(class, counters): (usize, &Vec<Counter>)| ChainGroup {
            share: SHARES[class],
            chains: counters.iter().map(|counter| counter.to_chain(class)).collect(),
        };
        let groups: Vec<_> = members.iter().enumerate().map(create_group).collect();
        population.bind_names(&groups).await?;

        let entry_count = population.scale_count(ENTRY_COUNT_AT_SCALE_1);
        context.report_progress(format!("Storing {entry_count} entries"));
        hub.append_entries(entry_count).await?;
        let subscribers = self.spawn_subscribers(&mut population).await?;
        let waiters = Waiters::subscribe(&hub, &subscribers, self.options.shared_promise).await?;
        Ok((groups, Controller { population, hub, entry_count, waiters, upgrade_times_us: None }))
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
        let requested_us = context.add_marker("hub upgrade requested");
        let (committed_us, recovered_us) =
            controller.waiters.upgrade_hub(&controller.population).await?;
        context.add_marker("hub upgrade finished");
        controller.upgrade_times_us = Some([requested_us, committed_us, recovered_us]);
        Ok(())
    }

    async fn audit(
        &self,
        _: &Context,
        _: &Vec<ChainGroup>,
        controller: Controller,
        timeline: &Timeline,
    ) -> Result<Figures> {
        let Controller { population, hub, entry_count, waiters, upgrade_times_us } = controller;
        let [requested_us, committed_us, recovered_us] =
            upgrade_times_us.context("the hub was not upgraded")?;
        population.verify_entries(&hub, entry_count).await?;
        waiters.verify_retries(&population).await?;

        let range_us = timeline.get_range_us();
        let hub_classes = [COMPONENT_CALLER_CLASS, CLIENT_CALLER_CLASS];
        let hub_call_count = timeline.count_class_completions(&hub_classes) as f64;
        let mut figures = collect_figures([
            ("hub_placement", json!(self.hub_placement)),
            ("entry_count", json!(entry_count)),
            ("waiter_count", json!(self.options.waiter_count)),
            (
                "hub_calls_per_second",
                json!((hub_call_count * 1e6 / (range_us.end - range_us.start) as f64).round()),
            ),
            ("hub_upgrade_s", json!((committed_us - requested_us) as f64 / 1e6)),
            ("storm_recovery_s", json!((recovered_us - requested_us) as f64 / 1e6)),
            ("component_count", json!(population.finish().await?)),
        ]);
        let classes = [
            ("hub_caller", &hub_classes[..]),
            ("bystander", &[BYSTANDER_CLASS, HUB_SHARD_BYSTANDER_CLASS]),
            ("hub_shard_bystander", &[HUB_SHARD_BYSTANDER_CLASS]),
        ];
        figures.extend(
            timeline.compare_upgrade(
                &classes,
                requested_us..recovered_us.max(requested_us + WINDOW_US),
            ),
        );
        Ok(figures)
    }
}

//! The `lifecycle` workload: each trade spawns a contract of `examples/bench-lifecycle`, while hubs and
//! accounts are upgraded.
//!
//! A component's number in the history is its index in [`Deployment::components`].

mod audit;
mod consumer;
mod deployment;
mod shape;
mod stream_reader;
#[cfg(test)]
mod tests;
mod traffic;
mod upgrades;

use std::time::Duration;

use anyhow::Result;
use clap::value_parser;
use serde::{Deserialize, Serialize};

use self::{
    deployment::{Controller, Deployment},
    shape::Shape,
    traffic::TradeWorker,
};
use crate::{
    options::{HubPlacement, parse_number, parse_seconds},
    workload::{Context, Figures, Timeline, Workload},
};

const RATE_AT_SCALE_1: f64 = 1000.0;

#[derive(clap::Args, Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LifecycleOptions {
    /// Components that spawn the contracts. Each one references every account
    #[arg(long = "hubs", value_name = "COUNT", default_value = "8")]
    #[arg(value_parser = value_parser!(u32).range(1..=1000))]
    pub hub_count: u32,
    /// Escrow accounts [default: 6,000 times the scale]
    #[arg(long = "accounts", value_name = "COUNT")]
    #[arg(value_parser = value_parser!(u32).range(2..=1_000_000))]
    pub account_count: Option<u32>,
    /// The Zipf exponent of the accounts [default: 0.7 to 1, by the seed]
    #[arg(long, value_name = "EXPONENT", value_parser = |text: &str| parse_number(text, 0.0..=4.0))]
    pub skew: Option<f64>,
    /// Sessions of each generator thread for each hub [default: 1 to 8, by the seed]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..=1000))]
    pub sessions_per_hub: Option<u32>,
    /// The time after which a contract refunds its trade
    #[arg(long, value_name = "SECONDS", default_value = "2")]
    #[arg(value_parser = |text: &str| parse_number(text, 0.001..=30.0).map(Duration::from_secs_f64))]
    pub deadline: Duration,
    /// Only count the ordinary trades that miss their deadline, instead of failing the run
    #[arg(long)]
    pub allow_missed_deadlines: bool,
    /// The interval at which one hub and 20 accounts are upgraded. 0 upgrades nothing
    #[arg(long, value_name = "SECONDS", default_value = "2")]
    #[arg(value_parser = |text: &str| parse_seconds(text, 0.0))]
    pub upgrade_interval: Duration,
    /// Append an event for each settled trade, and check a consumer's ledger against the accounts
    // Off by default, so that the figures compare with those of release 0.3, which has no streams.
    #[arg(long = "stream")]
    pub has_stream: bool,
}

pub struct Lifecycle {
    options: LifecycleOptions,
    hub_placement: HubPlacement,
}

impl Lifecycle {
    pub fn new(options: LifecycleOptions, hub_placement: HubPlacement) -> Self {
        Self { options, hub_placement }
    }
}

impl Workload for Lifecycle {
    type Deployment = Deployment;
    type Controller = Controller;
    type Worker = TradeWorker;

    fn get_name(&self) -> &'static str {
        "lifecycle"
    }

    fn get_unit_name(&self) -> &'static str {
        "trade"
    }

    fn get_class_names(&self) -> &'static [&'static str] {
        &traffic::CLASS_NAMES
    }

    fn get_messages_per_operation(&self) -> f64 {
        1.0
    }

    fn get_default_rate(&self, scale: f64) -> f64 {
        RATE_AT_SCALE_1 * scale
    }

    fn get_default_burst_size(&self, seed: u64) -> u32 {
        Shape::draw_burst_size(seed)
    }

    async fn deploy(&self, context: &Context) -> Result<(Deployment, Controller)> {
        deployment::deploy_components(context, self.options, self.hub_placement).await
    }

    async fn create_worker(
        &self,
        context: &Context,
        deployment: &Deployment,
    ) -> Result<TradeWorker> {
        TradeWorker::connect(context, deployment).await
    }

    async fn run_scenario(
        &self,
        context: &Context,
        deployment: &Deployment,
        controller: &mut Controller,
    ) -> Result<()> {
        upgrades::upgrade_repeatedly(context, deployment, controller).await
    }

    async fn audit(
        &self,
        context: &Context,
        deployment: &Deployment,
        controller: Controller,
        timeline: &Timeline,
    ) -> Result<Figures> {
        audit::audit_run(context, deployment, controller, timeline).await
    }
}

//! The `settlement` workload: trades and single calls on the components of `examples/settlement`,
//! while the admin hub and other components are upgraded and some contracts are terminated.
//!
//! A component's number in the history is its `MemberId`; the hub's is [`layout::HUB`].

mod audit;
mod controller;
mod deployment;
mod firms;
mod fixed_state;
mod hub_termination;
mod hub_upgrade;
mod layout;
mod lifecycle;
mod permits;
mod single_call;
mod subscriptions;
mod trade;
mod traffic;

use ::settlement::subscription::RetryPolicy;
use anyhow::Result;
use serde::{Deserialize, Serialize};

use self::{controller::Controller, deployment::Deployment, traffic::TrafficWorker};
use crate::{
    options::{HubPlacement, parse_number},
    workload::{BASELINE_FRACTION, Context, Figures, Timeline, Workload},
};

#[derive(clap::Args, Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SettlementOptions {
    /// The fraction of trades with one party from another market
    #[arg(long, value_name = "FRACTION", default_value = "0")]
    #[arg(value_parser = |text: &str| parse_number(text, 0.0..=1.0))]
    pub cross_market: f64,
    /// Where the members of a market are spawned
    #[arg(long, value_enum, default_value_t)]
    pub placement: MarketPlacement,
    /// Independent clients with one session each [default: a pool with a session in every shard]
    #[arg(long, value_name = "COUNT", conflicts_with = "partition_by_shard")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub session_count: Option<u32>,
    /// The durability of the objects that the hub exports
    #[arg(long, value_enum, default_value_t)]
    pub hub_references: HubReferences,
    /// How waiters keep their subscriptions across an upgrade
    #[arg(long, value_enum, default_value_t)]
    pub retry: RetryMode,
    /// Terminate the hub instead of upgrading it, and skip the steps that need it afterwards
    #[arg(long)]
    pub terminate_hub: bool,
    /// Upload version 2 during the set-up, so that it is compiled before the upgrade is requested
    #[arg(long)]
    pub upload_early: bool,
}

#[derive(clap::ValueEnum, Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum MarketPlacement {
    /// The kernel spreads them over the shards
    #[default]
    Any,
    /// In the shard of their registry, as are the sessions of their clients
    Near,
}

#[derive(clap::ValueEnum, Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum HubReferences {
    /// The hub upgrade abandons and frees all of them
    #[default]
    Transient,
    /// The hub upgrade keeps all of them
    Durable,
}

#[derive(clap::ValueEnum, Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RetryMode {
    /// Each waiter calls again at once, with no back-off of its own
    #[default]
    Naive,
    /// Each waiter uses the SDK's retry_on_upgrade
    OnUpgrade,
    /// The resolvers are durable, so no promise is rejected
    DurableResolver,
}

impl From<RetryMode> for RetryPolicy {
    fn from(mode: RetryMode) -> Self {
        match mode {
            RetryMode::Naive => Self::Naive,
            RetryMode::OnUpgrade => Self::OnUpgrade,
            RetryMode::DurableResolver => Self::DurableResolver,
        }
    }
}

pub struct Settlement {
    options: SettlementOptions,
    hub_placement: HubPlacement,
}

impl Settlement {
    pub fn new(options: SettlementOptions, hub_placement: HubPlacement) -> Self {
        Self { options, hub_placement }
    }
}

impl Workload for Settlement {
    type Deployment = Deployment;
    type Controller = Controller;
    type Worker = TrafficWorker;

    fn get_name(&self) -> &'static str {
        "settlement"
    }

    fn get_class_names(&self) -> &'static [&'static str] {
        &traffic::CLASS_NAMES
    }

    fn get_messages_per_operation(&self) -> f64 {
        traffic::MESSAGES_PER_OPERATION
    }

    fn get_default_rate(&self, scale: f64) -> f64 {
        25_000.0 * scale
    }

    async fn deploy(&self, context: &Context) -> Result<(Deployment, Controller)> {
        deployment::deploy_components(context, self.options, self.hub_placement).await
    }

    async fn create_worker(
        &self,
        context: &Context,
        deployment: &Deployment,
    ) -> Result<TrafficWorker> {
        TrafficWorker::connect(context, deployment).await
    }

    async fn run_scenario(
        &self,
        context: &Context,
        _: &Deployment,
        controller: &mut Controller,
    ) -> Result<()> {
        tokio::time::sleep(context.options.duration.mul_f64(BASELINE_FRACTION)).await;
        if self.options.terminate_hub {
            controller.hub_termination = Some(hub_termination::terminate_hub(controller).await?);
            return Ok(());
        }
        controller.hub_upgrade = Some(hub_upgrade::upgrade_hub(controller).await?);
        lifecycle::upgrade_members(controller).await?;
        lifecycle::terminate_contracts(controller).await
    }

    async fn audit(
        &self,
        _: &Context,
        _: &Deployment,
        controller: Controller,
        timeline: &Timeline,
    ) -> Result<Figures> {
        match &controller.hub_termination {
            Some(times) => hub_termination::audit_termination(&controller, times, timeline).await,
            None => audit::audit_run(&controller, timeline).await,
        }
    }
}

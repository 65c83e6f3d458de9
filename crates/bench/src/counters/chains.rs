//! The `call`, `chain` and `hub` workloads.

use anyhow::Result;
use rand::seq::SliceRandom;
use vatwork_checker::Event;
use vatwork_client::{NoArguments, Placement};

use super::{
    COMPONENT_COUNT_AT_SCALE_1, RATE_AT_SCALE_1, Receipt,
    population::{Counter, Population, call_method},
    worker::{Chain, ChainGroup, CounterWorker},
};
use crate::workload::{Context, Figures, Timeline, Workload, map_concurrently};

/// Chains of counters. A call to the head of a chain passes through each of its counters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Counters {
    /// Many chains of one counter.
    Call,
    /// Many chains of three counters.
    Chain,
    /// One counter.
    Hub,
}

impl Counters {
    fn get_chain_length(self) -> u32 {
        if self == Self::Chain { 3 } else { 1 }
    }
}

pub struct Controller {
    population: Population,
    /// The counters of each chain, head first.
    chains: Vec<Vec<Counter>>,
}

impl Workload for Counters {
    type Deployment = Vec<ChainGroup>;
    type Controller = Controller;
    type Worker = CounterWorker;

    fn get_name(&self) -> &'static str {
        match self {
            Self::Call => "call",
            Self::Chain => "chain",
            Self::Hub => "hub",
        }
    }

    fn get_class_names(&self) -> &'static [&'static str] {
        &["call"]
    }

    fn get_messages_per_operation(&self) -> f64 {
        self.get_chain_length().into()
    }

    fn get_default_rate(&self, scale: f64) -> f64 {
        RATE_AT_SCALE_1 * scale
    }

    async fn deploy(&self, context: &Context) -> Result<(Vec<ChainGroup>, Controller)> {
        context.report_progress("Spawning the counters");
        let mut population = Population::connect(context, self.get_name()).await?;
        let length = self.get_chain_length();
        let chain_count = match self {
            Self::Hub => 1,
            _ => population.scale_count(COMPONENT_COUNT_AT_SCALE_1 / u64::from(length)),
        };
        let mut random = context.create_random();
        let mut chains: Vec<Vec<Counter>> = vec![Vec::new(); chain_count as usize];
        for _ in 0..length {
            // Otherwise round-robin placement could put all counters of a chain in one shard.
            chains.shuffle(&mut random);
            let requests = chains.iter().map(|chain| (Placement::Any, chain.first()));
            let heads = population.spawn_counters(requests).await?;
            chains.iter_mut().zip(heads).for_each(|(chain, head)| chain.insert(0, head));
        }
        chains.shuffle(&mut random);
        let describe_chain = |chain: &Vec<Counter>| Chain {
            counters: chain.iter().map(|counter| counter.actor).collect(),
            ..chain[0].to_chain(0)
        };
        let groups =
            vec![ChainGroup { share: 1.0, chains: chains.iter().map(describe_chain).collect() }];
        population.bind_names(&groups).await?;
        Ok((groups, Controller { population, chains }))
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
        _: &Context,
        _: &Vec<ChainGroup>,
        _: &mut Controller,
    ) -> Result<()> {
        Ok(())
    }

    async fn audit(
        &self,
        context: &Context,
        _: &Vec<ChainGroup>,
        Controller { population, chains }: Controller,
        _: &Timeline,
    ) -> Result<Figures> {
        let links = chains.iter().flat_map(|chain| chain.array_windows());
        map_concurrently(links, async |[sender, target]| {
            let (count, ..): Receipt =
                call_method(&target.root, "get_receipt", &NoArguments {}).await?;
            let out_of_order_count =
                call_method(&target.root, "get_out_of_order_count", &NoArguments {}).await?;
            let (sender, target) = (sender.actor, target.actor);
            context.recorder.record(Event::StreamReceived {
                sender,
                target,
                count,
                out_of_order_count,
            });
            Ok(())
        })
        .await?;
        Ok(Figures::from_iter([("component_count".to_owned(), population.finish().await?.into())]))
    }
}

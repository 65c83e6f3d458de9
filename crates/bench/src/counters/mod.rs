//! The `call`, `chain` and `hub` workloads, which all use `examples/bench-counter`.

mod stream;
mod worker;

use std::{collections::BTreeMap, ops::Range};

use anyhow::Result;
use rand::seq::SliceRandom;
use serde::Serialize;
use vatwork_checker::{Actor, Event, Version};
use vatwork_client::{NoArguments, Operator, Reference, Session, SessionOptions, SpawnOptions};
use vatwork_types::{ComponentId, control::ControlRequest};

use self::worker::CounterWorker;
use crate::{
    Interface,
    workload::{Context, Figures, Timeline, Workload, map_concurrently},
};

const COMPONENT_COUNT_AT_SCALE_1: f64 = 6000.0;
const RATE_AT_SCALE_1: f64 = 25_000.0;
/// The module has one version.
const MODULE: u32 = 1;

/// The number of additions so far, their total, and the incarnation that answered.
type Receipt = (u32, u64, u32);

#[derive(Serialize)]
struct StartArguments {
    successor: Option<Reference>,
}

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

    /// The actors of one chain, head first.
    fn get_actors(self, chain_index: usize) -> Range<Actor> {
        let head = chain_index as Actor * self.get_chain_length();
        head..head + self.get_chain_length()
    }

    fn get_chain_count(self, scale: f64) -> usize {
        let chain_count = COMPONENT_COUNT_AT_SCALE_1 * scale / f64::from(self.get_chain_length());
        if self == Self::Hub { 1 } else { chain_count.round() as usize }
    }
}

pub struct Controller {
    operator: Operator,
    session: Session,
    /// A counter's actor is `chain_index * chain_length + depth`, and a head's depth is 0.
    counters: Vec<(Actor, vatwork_client::Deployment)>,
}

impl Workload for Counters {
    /// The head of each chain.
    type Deployment = Vec<ComponentId>;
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

    async fn deploy(&self, context: &Context) -> Result<(Vec<ComponentId>, Controller)> {
        let (chain_count, length) =
            (self.get_chain_count(context.options.scale), self.get_chain_length());
        context.report_progress("Spawning the counters");
        let module = context.upload_module("bench_counter").await?;
        let operator = Operator::new(&context.client);
        let session_options = SessionOptions { sheds_load: false, ..SessionOptions::default() };
        let session = context.client.open_session(session_options).await?;
        let labels = BTreeMap::from([("workload".to_owned(), self.get_name().to_owned())]);
        let options =
            SpawnOptions { labels, session: Some(session.clone()), ..SpawnOptions::default() };
        let mut random = context.create_random();

        let mut counters = Vec::new();
        let mut heads = Vec::new();
        let mut successors: Vec<_> = (0..chain_count).map(|index| (index, None)).collect();
        for depth in (0..length).rev() {
            // Otherwise round-robin placement could put all counters of a chain in one shard.
            successors.shuffle(&mut random);
            let spawned = map_concurrently(successors, async |(index, successor)| {
                let arguments = StartArguments { successor };
                Ok((index, operator.spawn(module, &arguments, options.clone()).await?))
            });
            let spawned: Vec<_> = BTreeMap::from_iter(spawned.await?).into_values().collect();
            successors =
                spawned.iter().map(|counter| Some(counter.root.clone())).enumerate().collect();
            heads = spawned.iter().map(|counter| counter.component).collect();
            counters.extend((depth..).step_by(length as usize).zip(spawned));
        }
        for (actor, _) in &counters {
            let version = Version { incarnation: 1, module: MODULE };
            context.recorder.record(Event::Started { component: *actor, version });
        }
        update_names(context, &heads, |name, component| ControlRequest::BindName {
            name,
            component,
        })
        .await?;
        Ok((heads, Controller { operator, session, counters }))
    }

    async fn create_worker(
        &self,
        context: &Context,
        heads: &Vec<ComponentId>,
    ) -> Result<CounterWorker> {
        CounterWorker::connect(*self, context, heads).await
    }

    async fn run_scenario(
        &self,
        _: &Context,
        _: &Vec<ComponentId>,
        _: &mut Controller,
    ) -> Result<()> {
        Ok(())
    }

    /// Also terminates the counters, so that runs on one cluster do not accumulate components.
    async fn audit(
        &self,
        context: &Context,
        heads: &Vec<ComponentId>,
        controller: Controller,
        _: &Timeline,
    ) -> Result<Figures> {
        let Controller { operator, session, counters } = controller;
        map_concurrently(&counters, async |&(actor, ref counter)| {
            let (count, total, _): Receipt =
                counter.root.call("get_receipt", &NoArguments {}).await?;
            context.recorder.record(Event::DeliveryCount { target: actor, count });
            context.recorder.record(Event::CounterRead { counter: actor, count, total });
            if (actor + 1) % self.get_chain_length() != 0 {
                let (sender, target) = (actor, actor + 1);
                let event = Event::StreamSent { sender, target, count, unacknowledged_count: 0 };
                context.recorder.record(event);
            }
            if actor % self.get_chain_length() != 0 {
                let out_of_order_count =
                    counter.root.call("get_out_of_order_count", &NoArguments {}).await?;
                let (sender, target) = (actor - 1, actor);
                let event = Event::StreamReceived { sender, target, count, out_of_order_count };
                context.recorder.record(event);
            }
            Ok(operator.terminate(counter.component, "the benchmark has finished").await?)
        })
        .await?;
        update_names(context, heads, |name, component| ControlRequest::UnbindName {
            name,
            component,
        })
        .await?;
        session.close().await?;
        Ok(Figures::from_iter([("component_count".to_owned(), counters.len().into())]))
    }
}

/// The name under which the HTTP API reaches `head`. It is unique, so runs cannot collide.
fn get_component_name(head: ComponentId) -> String {
    format!("bench-{}-{}-{}", head.shard, head.epoch, head.counter)
}

/// Sends `create_request` for the name of each head, if the run uses HTTP.
async fn update_names(
    context: &Context,
    heads: &[ComponentId],
    create_request: fn(String, ComponentId) -> ControlRequest,
) -> Result<()> {
    if context.options.interface != Interface::Grpc {
        let operator = Operator::new(&context.client);
        let requests = heads.iter().map(|head| create_request(get_component_name(*head), *head));
        map_concurrently(requests, async |request| Ok(operator.send_control(request).await?))
            .await?;
    }
    Ok(())
}

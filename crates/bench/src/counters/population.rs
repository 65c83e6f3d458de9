//! Spawns a run's counters, and audits and terminates them at its end.

use std::collections::BTreeMap;

use anyhow::{Context as _, Result};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::json;
use vatwork_abi::{
    ModuleHash,
    services::{UpgradeOptions, UpgradeReport},
};
use vatwork_checker::{Actor, Event, Version};
use vatwork_client::{
    NoArguments, Operator, Placement, Reference, Session, SessionOptions, SpawnOptions,
};
use vatwork_types::{ComponentId, ShardId, control::ControlRequest};

use super::{
    MODULE, Receipt,
    worker::{Chain, ChainGroup},
};
use crate::{
    Interface,
    workload::{Context, map_concurrently, polling::run_concurrently},
};

/// The operations of one delivery that prepares or audits a large state.
const BATCH_SIZE: u64 = 1000;
const BATCH_CONCURRENCY: usize = 16;

#[derive(Clone)]
pub struct Counter {
    pub actor: Actor,
    pub component: ComponentId,
    pub root: Reference,
    successor: Option<Actor>,
}

impl Counter {
    pub fn to_chain(&self, class: usize) -> Chain {
        let counters = [self.actor].into_iter().chain(self.successor).collect();
        Chain { head: self.component, counters, class, session_shard: None }
    }

    /// Calls a method of `bench-service` that returns another of its objects.
    pub async fn get_object(&self, getter: &str) -> Result<Reference> {
        call_method(&self.root, getter, &NoArguments {}).await
    }

    /// Adds entries to the collection of a `bench-service`.
    pub async fn append_entries(&self, entry_count: u64) -> Result<()> {
        let append_batch = async |_, count| {
            call_method::<()>(&self.root, "append_entries", &json!({"count": count})).await
        };
        run_in_batches(entry_count, append_batch).await.map(drop)
    }
}

pub struct Population {
    pub context: Context,
    pub operator: Operator,
    /// Holds every counter's root, so that one can be passed to another.
    session: Session,
    workload_name: &'static str,
    /// Indexed by `Actor`. A terminated counter is `None`.
    counters: Vec<Option<Counter>>,
    named_heads: Vec<ComponentId>,
}

impl Population {
    pub async fn connect(context: &Context, workload_name: &'static str) -> Result<Self> {
        let options = SessionOptions::default();
        Ok(Self {
            context: context.clone(),
            operator: Operator::new(&context.client),
            session: context.client.open_session(options).await?,
            workload_name,
            counters: Vec::new(),
            named_heads: Vec::new(),
        })
    }

    /// `count` at the run's scale, and at least 1.
    pub fn scale_count(&self, count: u64) -> u64 {
        ((count as f64 * self.context.options.scale).round() as u64).max(1)
    }

    /// The shards in which the system places components.
    pub fn list_shards(&self) -> Vec<ShardId> {
        self.context.list_shards()
    }

    /// Spawns one `bench-counter` for each placement and successor.
    pub async fn spawn_counters(
        &mut self,
        requests: impl IntoIterator<Item = (Placement, Option<&Counter>)>,
    ) -> Result<Vec<Counter>> {
        let module = self.context.upload_module("bench_counter").await?;
        self.spawn_components(module, requests).await
    }

    /// Spawns one `bench-service` for each placement.
    pub async fn spawn_services(
        &mut self,
        placements: impl IntoIterator<Item = Placement>,
    ) -> Result<Vec<Counter>> {
        let module = self.context.upload_module("bench_service").await?;
        self.spawn_components(module, placements.into_iter().map(|placement| (placement, None)))
            .await
    }

    async fn spawn_components(
        &mut self,
        module: ModuleHash,
        requests: impl IntoIterator<Item = (Placement, Option<&Counter>)>,
    ) -> Result<Vec<Counter>> {
        #[derive(Serialize)]
        struct StartArguments {
            #[serde(skip_serializing_if = "Option::is_none")]
            successor: Option<Reference>,
        }

        let labels = BTreeMap::from([("workload".to_owned(), self.workload_name.to_owned())]);
        let requests = (self.counters.len() as Actor..).zip(requests);
        let counters = map_concurrently(requests, async |(actor, (placement, successor))| {
            let arguments = StartArguments { successor: successor.map(|next| next.root.clone()) };
            let (labels, session) = (labels.clone(), Some(self.session.clone()));
            let placement = self.context.restrict_placement(placement, actor);
            let options = SpawnOptions { labels, placement, session };
            let spawned = self.operator.spawn(module, &arguments, options).await?;
            let version = Version { incarnation: 1, module: MODULE };
            self.context.recorder.record(Event::Started { component: actor, version });
            let successor = successor.map(|next| next.actor);
            Ok(Counter { actor, component: spawned.component, root: spawned.root, successor })
        })
        .await?;
        self.counters.extend(counters.iter().cloned().map(Some));
        Ok(counters)
    }

    /// Upgrades a `bench-service` to the same module. With a `defect`, its `start` fails.
    pub async fn upgrade_service(
        &self,
        service: &Counter,
        defect: Option<&str>,
    ) -> Result<UpgradeReport> {
        let module = Some(self.context.upload_module("bench_service").await?);
        let (arguments, options) = (json!({"defect": defect}), UpgradeOptions::default());
        let result = self.operator.upgrade(service.component, module, &arguments, options).await;
        let component = service.actor;
        self.context.recorder.record(match &result {
            Ok(UpgradeReport { incarnation, .. }) => Event::Started {
                component,
                version: Version { incarnation: *incarnation, module: MODULE },
            },
            Err(_) => Event::UpgradeRefused { component },
        });
        Ok(result?)
    }

    /// Terminates a counter that has received no call.
    pub async fn terminate_counter(&mut self, counter: &Counter) -> Result<()> {
        self.counters[counter.actor as usize] = None;
        Ok(self.operator.terminate(counter.component, "the benchmark terminates it").await?)
    }

    /// Names the head of each chain, if the run uses HTTP.
    pub async fn bind_names(&mut self, groups: &[ChainGroup]) -> Result<()> {
        if self.context.options.interface != Interface::Grpc {
            let chains = groups.iter().flat_map(|group| &group.chains);
            self.named_heads = chains.map(|chain| chain.head).collect();
        }
        self.update_names(|name, component| ControlRequest::BindName { name, component }).await
    }

    async fn update_names(
        &self,
        create_request: fn(String, ComponentId) -> ControlRequest,
    ) -> Result<()> {
        let requests =
            self.named_heads.iter().map(|&head| create_request(get_component_name(head), head));
        let responses = map_concurrently(requests, async |request| {
            Ok(self.operator.send_control(request).await?)
        });
        responses.await.map(drop)
    }

    /// Records a violation unless the entries of a `bench-service` add up to its total.
    pub async fn verify_entries(&self, service: &Counter, entry_count: u64) -> Result<()> {
        let sums = run_in_batches(entry_count, async |start, count| {
            let arguments = json!({"start": start, "count": count});
            call_method::<u64>(&service.root, "sum_entries", &arguments).await
        });
        let sum: u64 = sums.await?.into_iter().sum();
        let (_, total, _): Receipt =
            call_method(&service.root, "get_receipt", &NoArguments {}).await?;
        self.context.recorder.check_value("the sum of the entries", sum, total);
        Ok(())
    }

    /// Records each counter's final state, and terminates it, so that runs on one cluster do not
    /// accumulate components. Returns the number of counters that were spawned.
    pub async fn finish(self) -> Result<usize> {
        let recorder = &self.context.recorder;
        map_concurrently(self.counters.iter().flatten(), async |counter| {
            let Counter { actor, component, ref root, successor } = *counter;
            let (count, total, incarnation): Receipt =
                call_method(root, "get_receipt", &NoArguments {}).await?;
            let version = Version { incarnation, module: MODULE };
            recorder.record(Event::VersionObserved { component: actor, version, is_final: true });
            recorder.record(Event::DeliveryCount { target: actor, count });
            recorder.record(Event::CounterRead { counter: actor, count, total });
            if let Some(target) = successor {
                recorder.record(Event::StreamSent {
                    sender: actor,
                    target,
                    count,
                    unacknowledged_count: 0,
                });
            }
            Ok(self.operator.terminate(component, "the benchmark has finished").await?)
        })
        .await?;
        self.update_names(|name, component| ControlRequest::UnbindName { name, component }).await?;
        self.session.close().await?;
        self.operator.get_pool().close_sessions().await?;
        Ok(self.counters.len())
    }
}

/// The name under which the HTTP API reaches `head`. It is unique, so runs cannot collide.
pub fn get_component_name(head: ComponentId) -> String {
    format!("bench-{}-{}-{}", head.shard, head.epoch, head.counter)
}

pub async fn call_method<R: DeserializeOwned>(
    target: &Reference,
    method: &str,
    arguments: &impl Serialize,
) -> Result<R> {
    target.call(method, arguments).await.with_context(|| format!("method={method} failed"))
}

/// Divides `0..total_count` into batches, and passes the start and the size of each to `process`.
pub async fn run_in_batches<R>(
    total_count: u64,
    process: impl AsyncFn(u64, u64) -> Result<R>,
) -> Result<Vec<R>> {
    let starts = (0..total_count).step_by(BATCH_SIZE as usize);
    let process_batch = async |start| process(start, BATCH_SIZE.min(total_count - start)).await;
    run_concurrently(starts, BATCH_CONCURRENCY, process_batch).await
}

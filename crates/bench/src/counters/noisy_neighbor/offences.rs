//! What each offender does. Every amount is that at scale 1, and is within the limits.

use anyhow::{Result, bail};
use clap::ValueEnum;
use serde::Serialize;
use serde_json::json;
use vatwork_abi::services::ServiceError;
use vatwork_client::{Error, NoArguments, Placement, Reference};

use crate::{
    counters::{
        population::{Counter, Population, call_method, run_in_batches},
        waiters::Waiters,
    },
    workload::polling::wait_for_value,
};

const WAITER_COUNT: u64 = 200_000;
const BATCH_WINDOW: u64 = 1000;
const BATCH_ROUND_COUNT: u64 = 8;
/// Of 100 KB each.
const SENT_BLOB_COUNT: u64 = 8000;
const AMPLIFIED_BLOB_COUNT: u64 = 5000;
/// Of 1 MB each.
const WRITTEN_BLOB_COUNT: u64 = 30;
const WRITE_COUNT: u64 = 5;
const SHARED_RESULT_CALL_COUNT: u64 = 5000;
const SHARED_RESULT_BYTES: u64 = 200_000;
const LARGE_RESULT_CALL_COUNT: u64 = 1000;
const LARGE_RESULT_BYTES: u64 = 500_000;
const REFERENCE_COUNT: u64 = 1_500_000;
const REWRITTEN_ENTRY_COUNT: u64 = 200_000;

#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq)]
pub enum OffenceKind {
    /// A hub is upgraded whose 200,000 waiters share one promise
    SharedRejection,
    /// A hub is upgraded that has 200,000 waiters, a quarter of them in its own shard
    LocalWaiters,
    /// 1,000 calls of 0.5 ms each are kept in flight to another shard
    Batch,
    /// 800 MB are sent to another shard
    SendBlobs,
    /// Five deliveries write 30 MB each
    WriteBlobs,
    /// One result of 200 KB answers 5,000 calls from another shard
    SharedResult,
    /// 1,000 calls to another shard return 500 KB each
    LargeResults,
    /// Two components answer each message of 100 KB with ten, 5,000 in all
    Amplifier,
    /// The holder of 1,500,000 references into another shard is terminated
    Termination,
    /// An upgrade's start loops
    LoopingStart,
    /// An upgrade's start rewrites 200,000 entries
    RewritingStart,
}

impl OffenceKind {
    pub fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is skipped").get_name().to_owned()
    }
}

/// The arguments of a method that takes a `peer`.
#[derive(Serialize)]
struct PeerArguments<'a> {
    peer: &'a Reference,
    #[serde(flatten)]
    others: serde_json::Value,
}

/// A `bench-service`, and its `Offender` object.
struct Party {
    service: Counter,
    offender: Reference,
}

impl Party {
    async fn new(service: Counter) -> Result<Self> {
        Ok(Self { offender: service.get_object("get_offender").await?, service })
    }

    async fn call_with_peer(
        &self,
        method: &str,
        peer: &Self,
        others: serde_json::Value,
    ) -> Result<()> {
        call_method(&self.offender, method, &PeerArguments { peer: &peer.offender, others }).await
    }

    async fn count_events(&self) -> Result<u64> {
        call_method(&self.offender, "count_events", &NoArguments {}).await
    }

    async fn wait_for_events(&self, count: u64) -> Result<()> {
        wait_for_value("event_count", count, async || self.count_events().await).await
    }
}

pub struct Offence {
    kind: OffenceKind,
    /// These two are in different shards.
    main: Party,
    peer: Party,
    waiters: Option<Waiters>,
}

impl Offence {
    /// Builds the state that the offence needs. `called` is the service that the load calls; it is
    /// the offender wherever its own callers should be served meanwhile.
    pub async fn prepare(
        kind: OffenceKind,
        population: &mut Population,
        placements: [Placement; 2],
        called: &Counter,
    ) -> Result<Self> {
        use OffenceKind::*;
        let mut services = population.spawn_services(placements).await?;
        let peer = Party::new(services.remove(1)).await?;
        let is_called = matches!(kind, Batch | LoopingStart | RewritingStart);
        let main = Party::new(if is_called { called.clone() } else { services.remove(0) }).await?;
        let mut waiters = None;
        match kind {
            SharedRejection | LocalWaiters => {
                let count = population.scale_count(WAITER_COUNT);
                let local_count = if kind == LocalWaiters { count / 4 } else { 0 };
                let local = population.spawn_services([placements[0]]).await?.remove(0);
                let subscribers =
                    [(local, local_count), (peer.service.clone(), count - local_count)];
                waiters = Some(
                    Waiters::subscribe(&main.service, &subscribers, kind == SharedRejection)
                        .await?,
                );
            }
            SharedResult => {
                let count = population.scale_count(SHARED_RESULT_CALL_COUNT);
                let request_batch = async |_, count| {
                    main.call_with_peer("request_results", &peer, json!({"count": count})).await
                };
                run_in_batches(count, request_batch).await?;
                peer.wait_for_events(count).await?;
            }
            Termination => {
                let export_batch = async |_, count| {
                    main.call_with_peer("export_items", &peer, json!({"count": count})).await
                };
                run_in_batches(population.scale_count(REFERENCE_COUNT), export_batch).await?;
            }
            RewritingStart => {
                called.append_entries(population.scale_count(REWRITTEN_ENTRY_COUNT)).await?
            }
            Batch | SendBlobs | WriteBlobs | LargeResults | Amplifier | LoopingStart => {}
        }
        Ok(Self { kind, main, peer, waiters })
    }

    /// Returns when all the work that the offence causes has finished.
    pub async fn run(&self, population: &mut Population) -> Result<()> {
        use OffenceKind::*;
        let Self { kind, main, peer, waiters } = self;
        match kind {
            SharedRejection | LocalWaiters => {
                let waiters = waiters.as_ref().expect("prepare subscribed them");
                waiters.upgrade_hub(population).await.map(drop)
            }
            Batch => {
                let window = population.scale_count(BATCH_WINDOW);
                let expected = main.count_events().await? + window * BATCH_ROUND_COUNT;
                let arguments = json!({"window": window, "round_count": BATCH_ROUND_COUNT});
                main.call_with_peer("start_batch", peer, arguments).await?;
                main.wait_for_events(expected).await
            }
            SendBlobs => {
                let count = population.scale_count(SENT_BLOB_COUNT);
                main.call_with_peer("send_blobs", peer, json!({"count": count})).await?;
                peer.wait_for_events(count).await
            }
            WriteBlobs => {
                let count = population.scale_count(WRITTEN_BLOB_COUNT).min(WRITTEN_BLOB_COUNT);
                for _ in 0..WRITE_COUNT {
                    call_method::<()>(&main.offender, "write_blobs", &json!({"count": count}))
                        .await?;
                }
                Ok(())
            }
            SharedResult => {
                let arguments = json!({"byte_count": SHARED_RESULT_BYTES});
                call_method::<()>(&peer.offender, "publish_result", &arguments).await?;
                main.wait_for_events(population.scale_count(SHARED_RESULT_CALL_COUNT)).await
            }
            LargeResults => {
                let count = population.scale_count(LARGE_RESULT_CALL_COUNT);
                let arguments = json!({"count": count, "byte_count": LARGE_RESULT_BYTES});
                main.call_with_peer("request_results", peer, arguments).await?;
                main.wait_for_events(count).await
            }
            Amplifier => {
                let count = population.scale_count(AMPLIFIED_BLOB_COUNT);
                main.call_with_peer("forward_blob", peer, json!({"count": count})).await?;
                let count_events =
                    async || Ok(main.count_events().await? + peer.count_events().await?);
                wait_for_value("event_count", count + 1, count_events).await
            }
            Termination => {
                let count = population.scale_count(REFERENCE_COUNT);
                let expected = count_objects(population, &main.service).await? - count;
                population.terminate_counter(&peer.service).await?;
                let read_count = async || count_objects(population, &main.service).await;
                wait_for_value("durable_object_count", expected, read_count).await
            }
            LoopingStart | RewritingStart => {
                let defect = if *kind == LoopingStart { "loop" } else { "rewrite" };
                let result = population.upgrade_service(&main.service, Some(defect)).await;
                match result.as_ref().map_err(|error| error.downcast_ref()) {
                    Err(Some(Error::Service(ServiceError::StartFailed { .. }))) => Ok(()),
                    _ => bail!("expected the start to fail, but result={result:?}"),
                }
            }
        }
    }

    /// Records a violation if the offence had a wrong effect. Call it after the load.
    pub async fn verify(&self, population: &Population) -> Result<()> {
        if let Some(waiters) = &self.waiters {
            waiters.verify_retries(population).await?;
        }
        if self.kind == OffenceKind::RewritingStart {
            let entry_count = population.scale_count(REWRITTEN_ENTRY_COUNT);
            population.verify_entries(&self.main.service, entry_count).await?;
        }
        Ok(())
    }
}

async fn count_objects(population: &Population, service: &Counter) -> Result<u64> {
    Ok(population.operator.get_component(service.component).await?.tables.durable_object_count)
}

//! The load: trades, each through the hub of its buyer.

use std::{cell::RefCell, rc::Rc, time::Duration};

use anyhow::{Context as _, Result, ensure};
use bench_lifecycle::{account::Leg, contract::Terms, evidence::LegDigest};
use rand::{Rng, seq::IndexedRandom};
use rustc_hash::FxHashMap;
use serde::Serialize;
use vatwork_checker::{Actor, Event};
use vatwork_client::{Error, SessionPool};
use vatwork_types::{ShardId, session::Capability};

use super::{Shape, audit::to_asset_amounts, deployment::Deployment, shape::AccountSampler};
use crate::workload::{
    Completion, Context, Partition, Random, Root, SessionPlacement, Worker, map_concurrently,
    payload::create_sized_payload,
};

pub const CLASS_NAMES: [&str; 3] = ["trade", "unconfirmed_trade", "missed_deadline"];
pub const TRADE_CLASS: usize = 0;
/// Its latency excludes the deadline.
const UNCONFIRMED_CLASS: usize = 1;
/// Ordinary trades that were refunded, or whose accepted attempt took longer than the deadline.
pub const MISSED_DEADLINE_CLASS: usize = 2;
const UNCONFIRMED_FRACTION: f64 = 0.02;

#[derive(Serialize)]
struct TradeArguments {
    buyer: Actor,
    seller: Actor,
    terms: Terms,
}

/// What the results of one worker's trades imply for one account.
#[derive(Default)]
pub struct ExpectedChange {
    legs: LegDigest,
    net_amounts: [i64; 2],
}

impl ExpectedChange {
    pub fn add_leg(&mut self, leg: Leg, is_settled: bool) {
        self.legs.add_leg(leg, is_settled);
        let changes =
            to_asset_amounts(leg.get_credit(is_settled)).zip(to_asset_amounts(leg.get_debit()));
        for ((asset, credit), (_, debit)) in changes {
            self.net_amounts[asset as usize] += credit as i64 - debit as i64;
        }
    }

    pub fn to_events(&self, account: Actor) -> impl Iterator<Item = Event> {
        let LegDigest { count, hash_sum } = self.legs;
        let transfers = (0..).zip(self.net_amounts);
        transfers
            .map(move |(asset, amount)| Event::NetTransfer { account, asset, amount })
            .chain([Event::LegsAnswered { account, count, hash_sum }])
    }
}

pub struct TradeWorker {
    context: Rc<Context>,
    deadline: Duration,
    has_stream: bool,
    shape: Shape,
    accounts: AccountSampler,
    partition: Partition,
    /// For each hub, the shard in its ID, and its root in each of its pools. No two roots share a session.
    hubs: Vec<(ShardId, Vec<(Root, SessionPool)>)>,
    expected_changes: Rc<RefCell<FxHashMap<Actor, ExpectedChange>>>,
}

impl TradeWorker {
    pub async fn connect(context: &Context, deployment: &Deployment) -> Result<Self> {
        let Deployment { options, shape, .. } = *deployment;
        let hubs = map_concurrently(deployment.get_hubs(), async |hub| {
            let roots = map_concurrently(0..shape.sessions_per_hub, async |_| {
                let pool =
                    SessionPool::with_options(&context.client, context.get_session_options());
                let root = match context.options.sessions {
                    SessionPlacement::TargetShard => Root::follow_component(&pool, *hub).await?,
                    SessionPlacement::AnyShard => {
                        let session =
                            pool.get_session(context.client.get_topology().choose_shard()?).await?;
                        Root::Fixed(session.import(Capability::Root(*hub)).await?)
                    }
                };
                Ok((root, pool))
            });
            Ok((hub.shard, roots.await?))
        })
        .await?;
        let accounts = AccountSampler::new(context, shape);
        let weights = accounts
            .iter_probabilities()
            .map(|(account, probability)| (hubs[account as usize % hubs.len()].0, probability));
        let partition = context.create_partition(weights);
        let (context, expected_changes) = (Rc::new(context.clone()), Rc::default());
        Ok(Self {
            context,
            deadline: Duration::from_millis(options.deadline.as_millis() as u64),
            has_stream: options.has_stream,
            shape,
            accounts,
            partition,
            hubs,
            expected_changes,
        })
    }

    fn draw_terms(&self, parties: (Actor, Actor), random: &mut Random) -> Terms {
        let shares = random.random_range(1..=100);
        let memo_bytes = random.random_range(0..=2 * self.shape.mean_payload_bytes);
        Terms {
            trade_id: random.random(),
            cash: shares * random.random_range(90..=110),
            shares,
            timeout_ms: self.deadline.as_millis() as u64,
            is_confirmed: !random.random_bool(UNCONFIRMED_FRACTION),
            memo: create_sized_payload(random, memo_bytes),
            parties: self.has_stream.then_some(parties),
        }
    }
}

impl Worker for TradeWorker {
    fn start_operation(
        &mut self,
        random: &mut Random,
    ) -> impl Future<Output = Result<Completion>> + use<> {
        let (buyer, roots) = loop {
            let buyer = self.accounts.sample_account(random);
            let (shard, roots) = &self.hubs[buyer as usize % self.hubs.len()];
            if self.partition.accept_operation(*shard, random) {
                break (buyer, roots);
            }
        };
        let seller = self.accounts.sample_seller(buyer, random);
        let terms = self.draw_terms((buyer, seller), random);
        let (legs, Terms { trade_id, is_confirmed, .. }) = (terms.to_legs(), &terms);
        let (trade_id, is_confirmed) = (*trade_id, *is_confirmed);
        let root = roots.choose(random).expect("sessions_per_hub is at least 1").0.clone();
        let (deadline, start_us) = (self.deadline, self.context.clock.get_time_us());
        let arguments = TradeArguments { buyer, seller, terms };

        let (context, expected_changes) = (self.context.clone(), self.expected_changes.clone());
        async move {
            let reply = root.submit(|root| root.call::<bool>("start_trade", &arguments)).await;
            let is_settled = match reply.await {
                Err(Error::Overloaded { retry_after, .. }) => {
                    return Ok(Completion::Refused { retry_after });
                }
                result => result.with_context(|| format!("trade={trade_id} failed"))?,
            };
            for (account, leg) in [buyer, seller].into_iter().zip(legs) {
                expected_changes.borrow_mut().entry(account).or_default().add_leg(leg, is_settled);
            }
            let elapsed = Duration::from_micros(context.clock.get_time_us() - start_us);
            if !is_confirmed {
                ensure!(
                    !is_settled && elapsed >= deadline,
                    "unconfirmed trade={trade_id} has is_settled={is_settled} after {elapsed:?}"
                );
                return Ok(Completion::AnsweredAfterWait {
                    class: UNCONFIRMED_CLASS,
                    wait: deadline,
                });
            }
            let is_timely = is_settled && elapsed <= deadline;
            let class = if is_timely { TRADE_CLASS } else { MISSED_DEADLINE_CLASS };
            Ok(Completion::Answered { class, message_count: 1 })
        }
    }

    async fn finish(self) -> Result<()> {
        for (account, change) in self.expected_changes.take() {
            change.to_events(account).for_each(|event| self.context.recorder.record(event));
        }
        let roots = self.hubs.iter().flat_map(|(_, roots)| roots);
        map_concurrently(roots, async |(_, pool)| Ok(pool.close_sessions().await?)).await?;
        Ok(())
    }
}

//! The load. Of all messages, 10% are single calls to the hub, 45% are single calls to escrows and
//! 45% belong to trades.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    rc::Rc,
};

use anyhow::Result;
use futures::future::Either;
use rand::Rng;
use settlement::{MemberId, hub::Role};
use vatwork_types::{ComponentId, ShardId};

use super::{
    deployment::Deployment,
    firms::Firms,
    layout::{HUB, Layout},
    trade::{
        Parties, REFUND_FRACTION, REFUNDED_MESSAGE_COUNT, SETTLED_MESSAGE_COUNT, TradeOutcome,
        Trader,
    },
};
use crate::workload::{
    Completion, Context, KeySampler, Partition, Random, Root, Worker, payload::create_payload,
};

pub const CLASS_NAMES: [&str; 4] =
    ["trade", "other_node_bystander", "hub_node_bystander", "hub_caller"];
pub const TRADE_CLASS: usize = 0;
pub const OTHER_NODE_BYSTANDER_CLASS: usize = 1;
pub const HUB_NODE_BYSTANDER_CLASS: usize = 2;
pub const HUB_CALLER_CLASS: usize = 3;

// The number of operations of each kind for one message.
const HUB_CALL_WEIGHT: f64 = 0.10;
const ESCROW_CALL_WEIGHT: f64 = 0.45;
const TRADE_WEIGHT: f64 = 0.45 / MESSAGES_PER_TRADE;
const MESSAGES_PER_TRADE: f64 = SETTLED_MESSAGE_COUNT as f64 * (1.0 - REFUND_FRACTION)
    + REFUNDED_MESSAGE_COUNT as f64 * REFUND_FRACTION;
pub const MESSAGES_PER_OPERATION: f64 = 1.0 / (HUB_CALL_WEIGHT + ESCROW_CALL_WEIGHT + TRADE_WEIGHT);

pub struct TrafficWorker {
    context: Rc<Context>,
    layout: Layout,
    firms: Firms,
    /// The fraction of trades through the foreign contract of their account.
    cross_market: f64,
    /// Indexed by `MemberId`.
    components: Vec<ComponentId>,
    /// Where each was at its last single call, as far as this worker knows.
    hosts: Rc<[Cell<ShardId>]>,
    account_sampler: KeySampler,
    /// Chooses among the accounts of one market.
    counterparty_sampler: KeySampler,
    partition: Partition,
    trader: Trader,
    /// The contracts that have rejected one of this worker's trades with `Terminated`.
    terminated_contracts: Rc<RefCell<BTreeSet<MemberId>>>,
}

impl TrafficWorker {
    pub async fn connect(context: &Context, deployment: &Deployment) -> Result<Self> {
        let cross_market = deployment.options.cross_market;
        let layout = Layout::new(context.options.scale, cross_market > 0.0)?;
        let firms = Firms::connect(context, deployment, &layout).await?;
        let market_size = layout.accounts.len().div_ceil(layout.registries.len());
        let account_sampler = context.create_key_sampler(layout.accounts.len());
        let shards = deployment.components.iter().map(|component| component.shard);
        let weights = compute_target_weights(&layout, &account_sampler, cross_market);
        Ok(Self {
            hosts: shards.clone().map(Cell::new).collect(),
            partition: context.create_partition(shards.zip(weights)),
            context: Rc::new(context.clone()),
            components: deployment.components.clone(),
            account_sampler,
            counterparty_sampler: context.create_key_sampler(market_size),
            trader: Trader::new(context),
            terminated_contracts: Rc::default(),
            layout,
            firms,
            cross_market,
        })
    }

    fn start_single_call(
        &self,
        target: MemberId,
        account: MemberId,
        random: &mut Random,
    ) -> impl Future<Output = Result<Completion>> + use<> {
        let class = self.classify_target(target);
        let ((root, stream), memo) =
            (self.firms.get_stream(account, target).clone(), create_payload(random));
        let hosts = self.hosts.clone();
        async move {
            let reply = root.submit(|reference| {
                if let Root::Followed(_) = root {
                    hosts[target as usize].set(reference.get_session().get_id().shard);
                }
                stream.start_call(reference, account, &memo)
            });
            Ok(match reply.await.await? {
                Some(retry_after) => Completion::Refused { retry_after },
                None => Completion::Answered { class, message_count: 1 },
            })
        }
    }

    /// A bystander shares the hub's node if the same node leads both of their shards.
    fn classify_target(&self, target: MemberId) -> usize {
        if target == HUB {
            return HUB_CALLER_CLASS;
        }
        let topology = self.context.client.get_topology();
        let find_leader =
            |member: MemberId| topology.shards.get(&self.hosts[member as usize].get())?.leader;
        match (find_leader(target), find_leader(HUB)) {
            (Some(leader), Some(hub_leader)) if leader == hub_leader => HUB_NODE_BYSTANDER_CLASS,
            _ => OTHER_NODE_BYSTANDER_CLASS,
        }
    }

    fn start_trade(
        &mut self,
        account: MemberId,
        parties: Parties,
        random: &mut Random,
    ) -> impl Future<Output = Result<Completion>> + use<> {
        let contract_root = self.firms.get_stream(account, parties.contract).0.clone();
        let trade = self.trader.create_trade(&self.layout, parties, random);
        let context = self.context.clone();
        let terminated_contracts = self.terminated_contracts.clone();
        async move {
            let trade = contract_root.submit(|root| trade.submit(root)).await;
            let message_count = match trade.record_outcome(&context).await? {
                TradeOutcome::Settled => SETTLED_MESSAGE_COUNT,
                TradeOutcome::Refunded => REFUNDED_MESSAGE_COUNT,
                TradeOutcome::Refused { retry_after } => {
                    return Ok(Completion::Refused { retry_after });
                }
                TradeOutcome::ContractTerminated => {
                    terminated_contracts.borrow_mut().insert(parties.contract);
                    0
                }
            };
            Ok(Completion::Answered { class: TRADE_CLASS, message_count })
        }
    }

    fn choose_parties(&self, account: MemberId, random: &mut Random) -> Parties {
        let is_cross_market = random.random_bool(self.cross_market);
        let foreign_contract =
            is_cross_market.then(|| self.layout.get_foreign_contract(account)).flatten();
        let market_member = foreign_contract.unwrap_or(account);
        let get_member = |role, index| self.layout.get_market_member(market_member, role, index);
        let index = self.counterparty_sampler.sample_index(random);
        let mut counterparty = get_member(Role::Escrow, index);
        if counterparty == account {
            counterparty = get_member(Role::Escrow, index + 1);
        }
        let (buyer, seller) =
            if random.random() { (account, counterparty) } else { (counterparty, account) };
        if let Some(contract) = foreign_contract {
            return Parties { buyer, seller, contract };
        }

        let contract_count = self.layout.list_market_members(account, Role::Contract).len();
        let mut contract = get_member(Role::Contract, random.random_range(0..contract_count));
        if self.terminated_contracts.borrow().contains(&contract) {
            // The scenario never terminates a market's last contract.
            contract = get_member(Role::Contract, contract_count - 1);
        }
        Parties { buyer, seller, contract }
    }
}

impl Worker for TrafficWorker {
    fn start_operation(
        &mut self,
        random: &mut Random,
    ) -> impl Future<Output = Result<Completion>> + use<> {
        loop {
            let account =
                self.layout.accounts.start + self.account_sampler.sample_index(random) as MemberId;
            let weight = random.random::<f64>() / MESSAGES_PER_OPERATION;
            let parties = (weight < TRADE_WEIGHT).then(|| self.choose_parties(account, random));
            let callee = if weight < TRADE_WEIGHT + HUB_CALL_WEIGHT { HUB } else { account };
            let target = parties.map_or(callee, |parties| parties.contract);
            if self.partition.accept_operation(self.components[target as usize].shard, random) {
                return match parties {
                    Some(parties) => Either::Left(self.start_trade(account, parties, random)),
                    None => Either::Right(self.start_single_call(target, account, random)),
                };
            }
        }
    }

    async fn finish(self) -> Result<()> {
        self.firms.close().await
    }
}

/// The relative frequency with which `start_operation` draws each member as its target.
fn compute_target_weights(
    layout: &Layout,
    account_sampler: &KeySampler,
    cross_market: f64,
) -> Vec<f64> {
    let mut weights = vec![0.0; layout.list_components().len()];
    weights[HUB as usize] = HUB_CALL_WEIGHT;
    for (account, probability) in layout.accounts.clone().zip(account_sampler.iter_probabilities())
    {
        weights[account as usize] = ESCROW_CALL_WEIGHT * probability;
        let contracts = layout.list_market_members(account, Role::Contract);
        if let Some(contract) = layout.get_foreign_contract(account) {
            weights[contract as usize] += TRADE_WEIGHT * probability * cross_market;
        }
        let weight = TRADE_WEIGHT * probability * (1.0 - cross_market) / contracts.len() as f64;
        contracts.for_each(|contract| weights[contract as usize] += weight);
    }
    weights
}

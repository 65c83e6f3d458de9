//! One trade: choosing its terms, and turning its outcome into history events.

use std::time::Duration;

use anyhow::{Result, bail};
use rand::Rng;
use serde::Serialize;
use settlement::{MemberId, contract::Trade, escrow::Leg};
use vatwork_abi::Reason;
use vatwork_checker::{Actor, Event};
use vatwork_client::{Error, Pending, Reference};

use super::{layout::Layout, lifecycle::record_termination};
use crate::workload::{Context, Random, payload::create_payload};

/// The fraction of trades whose buyer lacks the cash, so that the seller's leg is refunded.
pub const REFUND_FRACTION: f64 = 0.02;
/// The request, then two look-ups, two locks, two commits and two credits.
pub const SETTLED_MESSAGE_COUNT: u32 = 9;
/// The request, then two look-ups, two locks and one refund.
pub const REFUNDED_MESSAGE_COUNT: u32 = 6;
/// More than the cash of all accounts together.
const UNAFFORDABLE_PRICE: u64 = 1 << 56;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TradeOutcome {
    Settled,
    Refunded,
    ContractTerminated,
    Refused { retry_after: Duration },
}

#[derive(Clone, Copy)]
pub struct Parties {
    pub buyer: MemberId,
    pub seller: MemberId,
    pub contract: MemberId,
}

/// Submits trades under identifiers that no other `Trader` uses.
pub struct Trader {
    actor: Actor,
    trade_count: u32,
}

pub struct NewTrade {
    actor: Actor,
    id: u64,
    contract: MemberId,
    trade: Trade,
}

pub struct PendingTrade {
    request: NewTrade,
    reply: Pending<()>,
}

#[derive(Serialize)]
struct TradeArguments<'a> {
    trade: &'a Trade,
}

impl Trader {
    pub fn new(context: &Context) -> Self {
        Self { actor: context.allocate_session_actor(), trade_count: 0 }
    }

    pub fn create_trade(
        &mut self,
        layout: &Layout,
        Parties { buyer, seller, contract }: Parties,
        random: &mut Random,
    ) -> NewTrade {
        self.trade_count += 1;
        let id = u64::from(self.actor) << 32 | u64::from(self.trade_count);
        let is_refunded = random.random_bool(REFUND_FRACTION);
        let trade = Trade {
            buyer,
            seller,
            quantity: random.random_range(1..=100),
            price: if is_refunded { UNAFFORDABLE_PRICE } else { random.random_range(90..=110) },
            memo: Some(create_payload(random)),
            // A terminated contract reports no outcome, so the escrows report its trades' legs.
            audit_id: layout.terminated_contracts.contains(&contract).then_some(id),
        };
        NewTrade { actor: self.actor, id, contract, trade }
    }
}

impl NewTrade {
    pub fn submit(self, contract_root: &Reference) -> PendingTrade {
        let reply = contract_root.call("settle_trade", &TradeArguments { trade: &self.trade });
        PendingTrade { request: self, reply }
    }
}

impl PendingTrade {
    /// Waits for the outcome and records it. Fails if the trade's terms rule that outcome out.
    pub async fn record_outcome(self, context: &Context) -> Result<TradeOutcome> {
        let Self { request: NewTrade { actor, id, contract, trade }, reply } = self;
        let is_affordable = trade.price != UNAFFORDABLE_PRICE;
        let outcome = match reply.await {
            Ok(()) if is_affordable => TradeOutcome::Settled,
            Err(Error::Rejected(rejection)) => match (&rejection.reason, &rejection.causes[..]) {
                (Reason::Failed { .. }, [Reason::Failed { .. }]) if !is_affordable => {
                    TradeOutcome::Refunded
                }
                (Reason::Terminated { .. }, _) => {
                    record_termination(context, actor, contract);
                    return Ok(TradeOutcome::ContractTerminated);
                }
                _ => {
                    bail!("contract={contract} rejected trade={id}: {}", Error::Rejected(rejection))
                }
            },
            Err(Error::Overloaded { retry_after, .. }) => {
                return Ok(TradeOutcome::Refused { retry_after });
            }
            result => bail!("trade={id} with is_affordable={is_affordable} has result={result:?}"),
        };
        if let (None, Some((payment, delivery))) = (trade.audit_id, trade.to_legs()) {
            for (payer, leg) in [(trade.buyer, payment), (trade.seller, delivery)] {
                record_leg(context, id, payer, leg, outcome == TradeOutcome::Settled);
            }
        }
        Ok(outcome)
    }
}

pub fn record_leg(context: &Context, trade: u64, payer: MemberId, leg: Leg, is_committed: bool) {
    let Leg { payee, amount, .. } = leg;
    let asset = leg.asset as u32;
    context.recorder.record(Event::TradeLeg { trade, payer, payee, asset, amount, is_committed });
}

//! The commit point of one trade. It alone has the deadline: a timer in each account could refund one
//! leg while the other settles.

use vatwork_sdk::prelude::*;

use crate::account::{AccountRef, Leg, TradeDecision};

#[data]
#[derive(Clone, Debug, Default)]
pub struct Terms {
    pub trade_id: u64,
    /// What the buyer gives.
    pub cash: u64,
    /// What the seller gives.
    pub shares: u64,
    pub timeout_ms: u64,
    /// An unconfirmed trade keeps both legs locked until its deadline.
    pub is_confirmed: bool,
    pub memo: String,
    /// With `--stream`, the indexes of the buyer and the seller.
    pub parties: Option<(u32, u32)>,
}

impl Terms {
    /// The buyer's leg and the seller's.
    pub fn to_legs(&self) -> [Leg; 2] {
        let Self { trade_id, cash, shares, .. } = *self;
        [true, false].map(|is_buyer| Leg { trade_id, is_buyer, cash, shares })
    }
}

#[data]
pub struct Contract {
    buyer: AccountRef,
    seller: AccountRef,
    terms: Terms,
    resolver: Option<Resolver<bool>>,
}

#[object]
impl Contract {
    #[init]
    fn new(buyer: AccountRef, seller: AccountRef, terms: Terms) -> Self {
        Self { buyer, seller, terms, resolver: None }
    }

    /// Returns `true` if the trade has settled, and `false` if both legs are refunded.
    pub fn settle_trade(&mut self) -> Reply<bool> {
        let (reply, resolver) = defer_result();
        self.resolver = Some(resolver.into_durable());
        let timeout_ms = self.terms.timeout_ms;
        let due_us = get_unix_time_us() + timeout_ms * 1000;
        set_timer(Duration::from_millis(timeout_ms), Self::handlers().expire_trade(due_us));
        let [payment, delivery] = self.terms.to_legs();
        let payment = self.buyer.lock_leg(payment, Self::get_ref()).call();
        let delivery = self.seller.lock_leg(delivery, Self::get_ref()).call();
        join((payment, delivery)).watch(Self::handlers().handle_locks());
        reply
    }

    /// A failed lock leaves the trade to its deadline.
    #[handler]
    fn handle_locks(&mut self, locks: (Outcome<()>, Outcome<()>)) {
        if self.terms.is_confirmed && locks.0.is_ok() && locks.1.is_ok() {
            self.decide_trade(true, get_unix_time_us());
        }
    }

    #[timer]
    fn expire_trade(&mut self, due_us: u64) {
        self.decide_trade(false, due_us);
    }

    /// One delivery is one transaction, so both messages, the result and the exit commit together.
    fn decide_trade(&mut self, is_settled: bool, due_us: u64) {
        let decision = TradeDecision {
            is_settled,
            due_us,
            time_us: get_unix_time_us(),
            parties: self.terms.parties,
        };
        for account in [self.buyer, self.seller] {
            account.finish_leg(self.terms.trade_id, decision).send();
        }
        if let Some(resolver) = self.resolver.take() {
            resolver.resolve(is_settled);
        }
        exit("the trade is decided");
    }
}

//! The coordinator of delivery-versus-payment trades. Its closing price is the last trade's price
//! in version 1, and the volume-weighted average price in version 2.
//!
//! A trade in progress is only the stored context of its next handler, so whichever version is
//! current continues it.

use vatwork_sdk::prelude::*;

use crate::{
    MemberId,
    audit::{AuditLog, AuditLogRef},
    escrow::{EscrowRef, Leg, LegId, Parties},
    funds::Asset,
    ledger::{LEDGER, LedgerEvent},
    registry::RegistryRef,
    subscription::Subscribers,
};

/// Cash for one share.
pub type Price = u64;

#[data]
pub struct Contract {
    id: MemberId,
    registry: RegistryRef,
    leg_count: u64,
    last_price: Option<Price>,
    #[cfg(feature = "v2")]
    #[serde(default)]
    traded_cash: u128,
    #[cfg(feature = "v2")]
    #[serde(default)]
    traded_shares: u128,
    subscribers: Subscribers<Option<Price>>,
    audit_log: AuditLogRef,
    /// Keeps the fields of later versions through a rollback.
    unknown: UnknownFields,
}

/// The arguments of [`Contract`]'s first `start`.
#[data]
pub struct ContractArguments {
    pub id: MemberId,
    pub registry: RegistryRef,
}

/// `seller` delivers `quantity` shares if and only if `buyer` pays `quantity * price`.
#[data]
#[derive(Clone, Debug)]
pub struct Trade {
    pub buyer: MemberId,
    pub seller: MemberId,
    pub quantity: u64,
    pub price: Price,
    /// The trader's own text, which settlement ignores.
    pub memo: Option<String>,
    /// If present, both escrows record their committed leg in their audit logs under this number.
    pub audit_id: Option<u64>,
}

impl Trade {
    /// The buyer's payment and the seller's delivery, or `None` if the payment overflows.
    pub fn to_legs(&self) -> Option<(Leg, Leg)> {
        let Self { buyer, seller, quantity, price, audit_id, .. } = *self;
        let amount = quantity.checked_mul(price)?;
        Some((
            Leg { asset: Asset::Cash, amount, payee: seller, audit_id },
            Leg { asset: Asset::Shares, amount: quantity, payee: buyer, audit_id },
        ))
    }
}

/// The outcome of looking up an account, then the outcome of locking its leg: first for the buyer,
/// then for the seller.
type LockOutcomes = (Outcome<EscrowRef>, Outcome<()>, Outcome<EscrowRef>, Outcome<()>);

#[object]
impl Contract {
    #[init]
    fn new(id: MemberId, registry: RegistryRef) -> Self {
        Self {
            id,
            registry,
            leg_count: 0,
            last_price: None,
            #[cfg(feature = "v2")]
            traded_cash: 0,
            #[cfg(feature = "v2")]
            traded_shares: 0,
            subscribers: Subscribers::default(),
            audit_log: AuditLog::default().export(),
            unknown: UnknownFields::default(),
        }
    }

    /// Returns once both parties have their funds. If either leg cannot be locked, the other is
    /// refunded and the call fails with that refusal as its cause.
    pub fn settle_trade(&mut self, trade: Trade) -> Result<Reply<()>> {
        let (payment, delivery) = trade.to_legs().ok_or("quantity * price overflows u64")?;
        let Trade { buyer, seller, quantity, price, .. } = trade;
        let (payment_id, buyer_escrow, payment_lock) = self.lock_leg(buyer, payment);
        let (delivery_id, seller_escrow, delivery_lock) = self.lock_leg(seller, delivery);

        // The resolver is durable, so an upgrade of this contract does not reject the call.
        let (reply, resolver) = defer_result();
        let pending = PendingTrade { payment_id, delivery_id, buyer, seller, quantity, price };
        join((buyer_escrow, payment_lock, seller_escrow, delivery_lock))
            .watch(Self::handlers().decide_trade(pending, resolver.into_durable()));
        Ok(reply)
    }

    /// Sends the lock to the promise of the account's escrow, without waiting for the registry.
    fn lock_leg(&mut self, payer: MemberId, leg: Leg) -> (LegId, Promise<EscrowRef>, Promise<()>) {
        let leg_id = (self.id, self.leg_count);
        self.leg_count += 1;
        let escrow = self.registry.look_up_account(payer).call();
        (leg_id, escrow, escrow.pipeline().lock_leg(leg_id, leg).call())
    }

    /// The commit point. One delivery is one transaction, so both commits are sent or neither is.
    #[handler]
    fn decide_trade(&mut self, trade: PendingTrade, resolver: Resolver<()>, locks: LockOutcomes) {
        let (buyer, payment_lock, seller, delivery_lock) = locks;
        let buyer = buyer.and_then(|escrow| payment_lock.map(|()| escrow));
        let seller = seller.and_then(|escrow| delivery_lock.map(|()| escrow));
        let (transfers, refusal) = match (buyer, seller) {
            (Ok(buyer), Ok(seller)) => {
                self.record_trade(trade.buyer, trade.seller, trade.quantity, trade.price);
                let payment = buyer.commit_leg(trade.payment_id, seller).call();
                let delivery = seller.commit_leg(trade.delivery_id, buyer).call();
                (vec![payment, delivery], None)
            }
            (Ok(buyer), Err(refusal)) => {
                (vec![buyer.refund_leg(trade.payment_id).call()], Some(refusal))
            }
            (Err(refusal), Ok(seller)) => {
                (vec![seller.refund_leg(trade.delivery_id).call()], Some(refusal))
            }
            (Err(refusal), Err(_)) => {
                resolver.reject(refusal);
                return;
            }
        };
        join(transfers).watch(Self::handlers().finish_trade(resolver, refusal));
    }

    #[handler]
    fn finish_trade(
        resolver: Resolver<()>,
        refusal: Option<Rejection>,
        transfers: Vec<Outcome<()>>,
    ) {
        match refusal.or_else(|| transfers.into_iter().find_map(Outcome::err)) {
            None => resolver.resolve(()),
            Some(rejection) => resolver.reject(rejection),
        };
    }

    /// Like `settle_trade`, but both legs are refunded unless both are locked within `timeout_ms`, even while
    /// one escrow is unavailable. Returns whether the trade is committed; the escrows then move the funds.
    ///
    /// A timer in each escrow would not be safe: one could refund while the other commits.
    pub fn settle_trade_within(&mut self, trade: Trade, timeout_ms: u64) -> Result<Reply<bool>> {
        let (payment, delivery) = trade.to_legs().ok_or("quantity * price overflows u64")?;
        let decision = Decision::new(Some(Duration::from_millis(timeout_ms)));
        let [(buyer, payment_lock), (seller, delivery_lock)] =
            [(trade.buyer, payment), (trade.seller, delivery)].map(|(payer, leg)| {
                let escrow = self.registry.look_up_account(payer).call();
                (
                    escrow,
                    escrow
                        .pipeline()
                        .lock_until_decided(self.id, leg, decision.get_pending())
                        .call(),
                )
            });
        let (reply, resolver) = defer_result();
        decision.get_pending().watch(Self::handlers().report_verdict(resolver.into_durable()));
        join((buyer, payment_lock, seller, delivery_lock))
            .watch(Self::handlers().make_decision(trade, decision));
        Ok(reply)
    }

    #[handler]
    fn make_decision(&mut self, trade: Trade, decision: Decision<Parties>, locks: LockOutcomes) {
        let (Ok(buyer), Ok(()), Ok(seller), Ok(())) = locks else { return decision.abort() };
        if decision.commit(Parties::from([(trade.buyer, buyer), (trade.seller, seller)])).is_ok() {
            self.record_trade(trade.buyer, trade.seller, trade.quantity, trade.price);
        }
    }

    #[handler]
    fn report_verdict(resolver: Resolver<bool>, verdict: Verdict<Parties>) {
        resolver.resolve(matches!(verdict, Verdict::Committed(_)));
    }

    fn record_trade(&mut self, buyer: MemberId, seller: MemberId, quantity: u64, price: Price) {
        LEDGER.append(&LedgerEvent::Trade { buyer, seller, quantity, price });
        self.last_price = Some(price);
        #[cfg(feature = "v2")]
        {
            self.traded_cash += u128::from(quantity * price);
            self.traded_shares += u128::from(quantity);
        }
    }

    /// The price at which the contract would close now, or `None` before the first trade.
    #[idempotent]
    pub fn get_price(&self) -> Option<Price> {
        #[cfg(feature = "v2")]
        if let Some(average_price) = self.traded_cash.checked_div(self.traded_shares) {
            return Some(average_price as Price);
        }
        self.last_price
    }

    /// Returns the closing price, when the contract closes.
    #[idempotent]
    pub fn await_closing_price(&mut self, is_durable: bool) -> Reply<Option<Price>> {
        self.subscribers.add_caller(self.id, is_durable)
    }

    /// Publishes the closing price and exits. The escrows then refund every undecided trade.
    pub fn close_contract(&mut self) {
        self.publish_closing_price(self.get_price());
    }

    #[timer]
    fn publish_closing_price(&mut self, price: Option<Price>) {
        if self.subscribers.notify_batch(self.id, &price) {
            exit("the contract closed");
        } else {
            set_timer(Duration::ZERO, Self::handlers().publish_closing_price(price));
        }
    }

    pub fn get_audit_log(&self) -> AuditLogRef {
        self.audit_log
    }
}

/// A trade whose legs are being locked.
#[data]
struct PendingTrade {
    payment_id: LegId,
    delivery_id: LegId,
    buyer: MemberId,
    seller: MemberId,
    quantity: u64,
    price: Price,
}

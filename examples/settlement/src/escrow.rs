//! One account's funds. Version 2 can limit the amount of one leg.
//!
//! Locked funds are released only by the contract's word or by its termination. No timer of the escrow
//! and no other rejection releases them, because the contract may already have committed the trade's
//! other leg. A trade's deadline belongs to the contract's [`Decision`].
//!
//! Every step that releases locked funds must complete: if `commit_leg` or `credit_funds` were rejected after a
//! trap, half a trade would be committed. Only the hub, its contracts and other escrows may hold an `EscrowRef`.

use std::collections::BTreeMap;

use vatwork_sdk::prelude::*;

use crate::{
    MemberId,
    audit::{AuditLog, AuditLogRef, FixedState, Receipt, Topic},
    contract::{ContractRef, Price},
    exit_notifier::ExitNotifierRef,
    funds::{Asset, Funds},
    ledger::{LEDGER, LedgerEvent},
    permit::{PermitStore, PermitStoreRef},
    subscription::{RetryPolicy, Subscription},
};

#[data]
pub struct Escrow {
    available: Funds,
    locked: Funds,
    #[cfg(feature = "v2")]
    max_leg_amount: Option<u64>,
    share_price: Option<Price>,
    legs: Map<LegId, Leg>,
    /// The contracts that may lock funds. The escrow awaits the exit of each.
    approved_contracts: Set<MemberId>,
    approval_count: u32,
    exit_notifier: ExitNotifierRef,
    retry_policy: RetryPolicy,
    permit_store: PermitStoreRef,
    audit_log: AuditLogRef,
    /// Keeps the fields of later versions through a rollback.
    unknown: UnknownFields,
}

/// The arguments of [`Escrow`]'s first `start`.
#[data]
pub struct EscrowArguments {
    pub account: MemberId,
    pub deposit: Funds,
    pub exit_notifier: ExitNotifierRef,
    pub retry_policy: RetryPolicy,
}

/// The contract that locked a leg, and a number that it uses once.
pub type LegId = (MemberId, u64);

/// The escrow of each account in a committed trade.
pub type Parties = BTreeMap<MemberId, EscrowRef>;

/// What one party of a trade gives to the other.
#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leg {
    pub asset: Asset,
    pub amount: u64,
    pub payee: MemberId,
    /// Copied from [`Trade::audit_id`](crate::contract::Trade::audit_id).
    pub audit_id: Option<u64>,
}

#[data]
#[derive(Debug)]
pub struct Statement {
    pub available: Funds,
    pub locked: Funds,
    /// The most recent closing price of an approved contract.
    pub share_price: Option<Price>,
    pub receipt: Receipt,
}

#[data]
#[derive(Debug, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum EscrowError {
    InsufficientFunds { asset: Asset, amount: u64, available: u64 },
    LegTooLarge { amount: u64, max_leg_amount: u64 },
    ContractNotApproved { contract_id: MemberId },
    DuplicateLeg { leg_id: LegId },
    UnknownLeg { leg_id: LegId },
}

#[object]
impl Escrow {
    #[init]
    fn new(
        account: MemberId,
        deposit: Funds,
        exit_notifier: ExitNotifierRef,
        retry_policy: RetryPolicy,
    ) -> Self {
        LEDGER.append(&LedgerEvent::Deposit { account, funds: deposit });
        Self {
            available: deposit,
            locked: Funds::default(),
            #[cfg(feature = "v2")]
            max_leg_amount: None,
            share_price: None,
            legs: Map::new(),
            approved_contracts: Set::new(),
            approval_count: 0,
            exit_notifier,
            retry_policy,
            permit_store: PermitStore::default().export(),
            audit_log: AuditLog::default().export(),
            unknown: UnknownFields::default(),
        }
    }

    /// An error fails the upgrade, and the previous version continues.
    #[cfg(feature = "v2")]
    #[on_upgrade]
    fn finish_upgrade(&mut self, max_leg_amount: Option<u64>) -> Result<()> {
        if max_leg_amount == Some(0) {
            return Err("max_leg_amount=0 would refuse every trade".into());
        }
        self.max_leg_amount = max_leg_amount.or(self.max_leg_amount);
        Ok(())
    }

    /// Lets `contracts` lock this account's funds, and subscribes to their exit and closing price.
    pub fn approve_contracts(&mut self, contracts: Vec<(MemberId, ContractRef)>) {
        for (contract_id, contract) in contracts {
            let subscription = Subscription { index: self.approval_count, contract_id, contract };
            self.approval_count += 1;
            self.approved_contracts.insert(&contract_id);
            self.subscribe_to_exit(subscription);
            self.subscribe_to_closing_price(subscription);
        }
    }

    pub fn lock_leg(&mut self, leg_id: LegId, leg: Leg) -> Result<(), EscrowError> {
        self.lock_funds(leg_id.0, leg)?;
        match self.legs.insert(&leg_id, leg) {
            true => Ok(()),
            false => Err(EscrowError::DuplicateLeg { leg_id }),
        }
    }

    /// Locks `leg` until `decision` is made. The watcher's context is its only record.
    pub fn lock_until_decided(
        &mut self,
        contract_id: MemberId,
        leg: Leg,
        decision: PendingDecision<Parties>,
    ) -> Result<(), EscrowError> {
        self.lock_funds(contract_id, leg)?;
        decision.watch(Self::handlers().apply_verdict(leg));
        Ok(())
    }

    #[handler]
    #[must_complete]
    fn apply_verdict(&mut self, leg: Leg, verdict: Verdict<Parties>) -> Result<()> {
        match verdict {
            Verdict::Committed(parties) => {
                let payee = parties.get(&leg.payee).ok_or("the decision lacks the leg's payee")?;
                self.audit_log.record_commit(leg);
                payee.credit_funds(leg.asset, leg.amount).send();
            }
            Verdict::Aborted => self.available[leg.asset] += leg.amount,
            // The funds stay locked, and the dead letter tells an operator to reconcile the trade.
            Verdict::Unknown(rejection) => return Err(rejection.into()),
        }
        self.locked[leg.asset] -= leg.amount;
        Ok(())
    }

    fn lock_funds(&mut self, contract_id: MemberId, leg: Leg) -> Result<(), EscrowError> {
        if !self.approved_contracts.contains(&contract_id) {
            return Err(EscrowError::ContractNotApproved { contract_id });
        }
        let Leg { asset, amount, .. } = leg;
        self.debit_funds(asset, amount)?;
        #[cfg(feature = "v2")]
        if let Some(max_leg_amount) = self.max_leg_amount.filter(|limit| amount > *limit) {
            return Err(EscrowError::LegTooLarge { amount, max_leg_amount });
        }
        self.locked[asset] += amount;
        Ok(())
    }

    fn debit_funds(&mut self, asset: Asset, amount: u64) -> Result<(), EscrowError> {
        let available = self.available[asset];
        self.available[asset] = (available.checked_sub(amount))
            .ok_or(EscrowError::InsufficientFunds { asset, amount, available })?;
        Ok(())
    }

    /// Orders a payment outside the cluster. The debit and its event are one transaction.
    pub fn pay_out(
        &mut self,
        account: MemberId,
        amount: u64,
        payee: String,
    ) -> Result<(), EscrowError> {
        self.debit_funds(Asset::Cash, amount)?;
        LEDGER.append(&LedgerEvent::Payment { account, amount, payee });
        Ok(())
    }

    /// Moves a locked leg to `payee`. The call returns once `payee` has the funds.
    #[must_complete]
    pub fn commit_leg(
        &mut self,
        leg_id: LegId,
        payee: EscrowRef,
    ) -> Result<Reply<()>, EscrowError> {
        let leg = self.remove_leg(leg_id)?;
        self.audit_log.record_commit(leg);
        Ok(payee.credit_funds(leg.asset, leg.amount).tail_call())
    }

    #[must_complete]
    pub fn refund_leg(&mut self, leg_id: LegId) -> Result<(), EscrowError> {
        let leg = self.remove_leg(leg_id)?;
        self.available[leg.asset] += leg.amount;
        Ok(())
    }

    /// Receives a leg from another escrow. The hub keeps the sum of all accounts within `u64`.
    #[must_complete]
    pub fn credit_funds(&mut self, asset: Asset, amount: u64) {
        self.available[asset] += amount;
    }

    pub fn get_statement(&self, memo: Option<String>) -> Statement {
        Statement {
            available: self.available,
            locked: self.locked,
            share_price: self.share_price,
            receipt: self.audit_log.issue_receipt(memo),
        }
    }

    pub fn get_permit_store(&self) -> PermitStoreRef {
        self.permit_store
    }

    pub fn get_fixed_state(&self) -> FixedState {
        let fields = vec![
            self.approval_count.to_string(),
            self.exit_notifier.to_string(),
            self.permit_store.to_string(),
        ];
        FixedState { incarnation: get_incarnation(), fields }
    }

    pub fn get_audit_log(&self) -> AuditLogRef {
        self.audit_log
    }

    fn remove_leg(&mut self, leg_id: LegId) -> Result<Leg, EscrowError> {
        let leg = self.legs.remove(&leg_id).ok_or(EscrowError::UnknownLeg { leg_id })?;
        self.locked[leg.asset] -= leg.amount;
        Ok(leg)
    }

    fn subscribe_to_exit(&self, subscription: Subscription) {
        let policy = self.retry_policy;
        let call = self.exit_notifier.await_exit(subscription.contract_id, policy.is_durable());
        policy.start_call(call).watch(Self::handlers().handle_exit(subscription));
    }

    #[handler]
    #[must_complete]
    fn handle_exit(
        &mut self,
        subscription: Subscription,
        outcome: Outcome<Termination>,
    ) -> Result<()> {
        self.audit_log.record_outcome(Topic::Exit, subscription, &outcome);
        match outcome {
            Ok(proof) if proof.applies_to(subscription.contract) => {
                self.release_legs(subscription.contract_id)?;
            }
            // The hub was upgraded, which says nothing about the contract.
            Err(rejection) if rejection.is_decider_upgraded() => {
                self.subscribe_to_exit(subscription);
            }
            // The hub has terminated or is faulty, so ask the kernel instead.
            _ => {
                subscription.contract.monitor().watch(Self::handlers().handle_monitor(subscription))
            }
        }
        Ok(())
    }

    /// A rejection means that the contract was lost with its shard. It may have committed a trade's
    /// other leg, so its legs stay locked until an operator has reconciled them.
    #[handler]
    #[must_complete]
    fn handle_monitor(
        &mut self,
        subscription: Subscription,
        outcome: Outcome<Termination>,
    ) -> Result<()> {
        self.audit_log.record_outcome(Topic::Exit, subscription, &outcome);
        if outcome.is_ok_and(|proof| proof.applies_to(subscription.contract)) {
            self.release_legs(subscription.contract_id)?;
        }
        Ok(())
    }

    /// Refunds the legs of a terminated contract. A proof never overtakes the contract's final
    /// messages, so no leg that is still locked here belongs to a committed trade.
    fn release_legs(&mut self, contract_id: MemberId) -> Result<(), EscrowError> {
        self.approved_contracts.remove(&contract_id);
        // One leg for each delivery keeps any number of legs within the fuel limit.
        let next_leg = self.legs.range((contract_id, 0)..(contract_id, u64::MAX)).next();
        if let Some((leg_id, leg)) = next_leg {
            self.refund_leg(leg_id)?;
            self.audit_log.record_release(contract_id, leg);
            set_timer(Duration::ZERO, Self::handlers().continue_release(contract_id));
        }
        Ok(())
    }

    #[timer]
    #[must_complete]
    fn continue_release(&mut self, contract_id: MemberId) -> Result<()> {
        Ok(self.release_legs(contract_id)?)
    }

    fn subscribe_to_closing_price(&self, subscription: Subscription) {
        let promise = subscription.await_closing_price(self.retry_policy);
        promise.watch(Self::handlers().handle_closing_price(subscription));
    }

    #[handler]
    fn handle_closing_price(
        &mut self,
        subscription: Subscription,
        outcome: Outcome<Option<Price>>,
    ) {
        self.audit_log.record_outcome(Topic::ClosingPrice, subscription, &outcome);
        match outcome {
            Ok(price) => self.share_price = price.or(self.share_price),
            Err(rejection) if rejection.is_decider_upgraded() => {
                self.subscribe_to_closing_price(subscription);
            }
            // The contract ended without closing. `handle_exit` releases its legs.
            Err(_) => {}
        }
    }
}

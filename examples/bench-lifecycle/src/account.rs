//! An escrow account. Only the contract's decision, or the proof of its termination, releases a leg.

use vatwork_sdk::prelude::*;

use crate::{
    MODULE_VERSION,
    contract::ContractRef,
    evidence::{LatencyHistogram, LegDigest, NameLog, ProofLog},
    stream::{SettledTrade, append_trade},
};

/// One trade of this many has its proofs' latency recorded, which costs an additional row write.
const PROOF_SAMPLE_INTERVAL: u64 = 16;

#[data]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Funds {
    pub cash: u64,
    pub shares: u64,
}

impl Funds {
    fn add_funds(&mut self, other: Self) {
        *self = Self { cash: self.cash + other.cash, shares: self.shares + other.shares };
    }

    fn subtract_funds(&mut self, other: Self) {
        *self = Self { cash: self.cash - other.cash, shares: self.shares - other.shares };
    }
}

/// One party's side of a trade.
#[data]
#[derive(Clone, Copy, Debug)]
pub struct Leg {
    pub trade_id: u64,
    pub is_buyer: bool,
    pub cash: u64,
    pub shares: u64,
}

impl Leg {
    /// What the party locks.
    pub fn get_debit(self) -> Funds {
        match self.is_buyer {
            true => Funds { cash: self.cash, shares: 0 },
            false => Funds { cash: 0, shares: self.shares },
        }
    }

    /// What the party gets for the debit: the other party's, or else its own.
    pub fn get_credit(self, is_settled: bool) -> Funds {
        Self { is_buyer: self.is_buyer != is_settled, ..self }.get_debit()
    }
}

#[data]
#[derive(Clone, Copy, Debug)]
pub struct TradeDecision {
    pub is_settled: bool,
    /// The deadline, if that has caused the decision.
    pub due_us: u64,
    pub time_us: u64,
    /// Copied from the terms. If present, the buyer of a settled trade appends an event.
    pub parties: Option<(u32, u32)>,
}

/// A leg whose contract's proof has yet to arrive.
#[data]
struct OpenLeg {
    leg: Leg,
    decision_time_us: Option<u64>,
}

#[data]
#[derive(Default)]
pub struct Account {
    available: Funds,
    open_legs: Map<u64, OpenLeg>,
    finished_legs: LegDigest,
    /// Repeated locks, and decisions without a locked leg.
    invalid_message_count: u64,
    proofs: ProofLog,
    names: NameLog,
    proof_latencies: LatencyHistogram,
    timer_latenesses: LatencyHistogram,
    index: u32,
    event_count: u64,
}

#[data]
#[derive(Clone, Debug, Default)]
pub struct AccountReport {
    pub available: Funds,
    pub open_leg_count: u64,
    pub finished_legs: LegDigest,
    pub invalid_message_count: u64,
    pub proofs: ProofLog,
    pub names: NameLog,
    /// Pairs of a latency in microseconds and a count.
    pub proof_latencies: Vec<(u64, u64)>,
    pub timer_latenesses: Vec<(u64, u64)>,
    pub index: u32,
    pub event_count: u64,
    pub incarnation: Incarnation,
    pub module_version: u32,
}

#[object]
impl Account {
    #[init]
    fn new(deposit: Funds, index: u32) -> Self {
        Self { available: deposit, index, ..Self::default() }
    }

    pub fn lock_leg(&mut self, leg: Leg, contract: ContractRef) {
        self.available.subtract_funds(leg.get_debit());
        let is_new = self.open_legs.insert(&leg.trade_id, OpenLeg { leg, decision_time_us: None });
        self.invalid_message_count += u64::from(!is_new);
        let monitor = contract.monitor();
        monitor.watch(Self::handlers().handle_proof(leg.trade_id, contract));
        self.names.record_name(contract.get_local_name());
        self.names.record_name(monitor.get_local_name());
    }

    pub fn finish_leg(&mut self, trade_id: u64, decision: TradeDecision) {
        let TradeDecision { is_settled, due_us, time_us, parties } = decision;
        let Some(OpenLeg { leg, decision_time_us: None }) = self.open_legs.get(&trade_id) else {
            self.invalid_message_count += 1;
            return;
        };
        self.release_leg(leg, is_settled);
        self.open_legs.insert(&trade_id, OpenLeg { leg, decision_time_us: Some(time_us) });
        if let Some((buyer, seller)) = parties.filter(|_| is_settled && leg.is_buyer) {
            self.event_count += 1;
            let Leg { cash, shares, .. } = leg;
            append_trade(&SettledTrade { sequence: self.event_count, buyer, seller, cash, shares });
        }
        if !is_settled && leg.is_buyer {
            self.timer_latenesses.record_latency(time_us.saturating_sub(due_us));
        }
    }

    /// A proof follows its contract's last message, so a leg that is still locked is refunded.
    #[handler]
    fn handle_proof(&mut self, trade_id: u64, contract: ContractRef, proof: Outcome<Termination>) {
        let is_valid = proof.is_ok_and(|proof| proof.applies_to(contract));
        let open_leg = is_valid.then(|| self.open_legs.remove(&trade_id)).flatten();
        self.proofs.count += 1;
        match open_leg {
            None => self.proofs.invalid_count += 1,
            Some(OpenLeg { leg, decision_time_us: None }) => {
                self.proofs.early_count += 1;
                self.release_leg(leg, false);
            }
            Some(OpenLeg { decision_time_us: Some(time_us), .. }) => {
                if trade_id.is_multiple_of(PROOF_SAMPLE_INTERVAL) {
                    self.proof_latencies.record_latency(get_unix_time_us().saturating_sub(time_us));
                }
            }
        }
    }

    fn release_leg(&mut self, leg: Leg, is_settled: bool) {
        self.available.add_funds(leg.get_credit(is_settled));
        self.finished_legs.add_leg(leg, is_settled);
    }

    pub fn get_report(&self) -> AccountReport {
        AccountReport {
            available: self.available,
            open_leg_count: self.open_legs.len(),
            finished_legs: self.finished_legs,
            invalid_message_count: self.invalid_message_count,
            proofs: self.proofs,
            names: self.names,
            proof_latencies: self.proof_latencies.list_buckets(),
            timer_latenesses: self.timer_latenesses.list_buckets(),
            index: self.index,
            event_count: self.event_count,
            incarnation: get_incarnation(),
            module_version: MODULE_VERSION,
        }
    }
}

//! Conservation of funds: totals are constant, trades are atomic, and only trades move funds.

use rustc_hash::FxHashMap;

use crate::{Actor, Event, Guarantee, report::Findings};

#[derive(Default)]
struct Account {
    deposited: i128,
    traded: i128,
    closing: i128,
}

#[derive(Default)]
struct Trade {
    leg_count: u8,
    committed_count: u8,
}

#[derive(Default)]
pub(crate) struct Funds {
    /// Keyed by account and asset.
    accounts: FxHashMap<(Actor, u32), Account>,
    trades: FxHashMap<u64, Trade>,
    has_closing_balance: bool,
    has_net_transfer: bool,
}

impl Funds {
    pub fn observe(&mut self, event: &Event) {
        match *event {
            Event::Deposited { account, asset, amount } => {
                self.accounts.entry((account, asset)).or_default().deposited += i128::from(amount);
            }
            Event::ClosingBalance { account, asset, amount } => {
                self.has_closing_balance = true;
                self.accounts.entry((account, asset)).or_default().closing += i128::from(amount);
            }
            Event::TradeLeg { trade, payer, payee, asset, amount, is_committed } => {
                let trade = self.trades.entry(trade).or_default();
                trade.leg_count = trade.leg_count.saturating_add(1);
                if is_committed {
                    trade.committed_count = trade.committed_count.saturating_add(1);
                    self.accounts.entry((payer, asset)).or_default().traded -= i128::from(amount);
                    self.accounts.entry((payee, asset)).or_default().traded += i128::from(amount);
                }
            }
            Event::NetTransfer { account, asset, amount } => {
                self.has_net_transfer = true;
                self.accounts.entry((account, asset)).or_default().traded += i128::from(amount);
            }
            _ => {}
        }
    }

    pub fn check(self, findings: &mut Findings) {
        for (trade, &Trade { leg_count, committed_count }) in &self.trades {
            findings.require(Guarantee::Funds, leg_count == 2 && committed_count != 1, || {
                format!("trade={trade} has leg_count={leg_count} committed_count={committed_count}")
            });
        }
        // A run that ended before any balance was read shows neither a loss nor conservation.
        if !self.has_closing_balance {
            return;
        }
        findings.add_evidence(Guarantee::Funds, self.trades.len() as u64);
        let mut totals = FxHashMap::<u32, Account>::default();
        for (&(actor, asset), &Account { deposited, traded, closing }) in &self.accounts {
            let total = totals.entry(asset).or_default();
            total.deposited += deposited;
            total.closing += closing;
            // A history that lists no trades constrains only the totals.
            if !self.trades.is_empty() || self.has_net_transfer {
                let expected = deposited + traded;
                findings.check(Guarantee::Funds, closing == expected, || {
                    format!(
                        "account={actor} asset={asset} has balance={closing}: expected {expected}"
                    )
                });
            }
        }
        for (asset, Account { deposited, closing, .. }) in totals {
            findings.check(Guarantee::Funds, closing == deposited, || {
                format!("asset={asset} has total={closing}, but deposited={deposited}")
            });
        }
    }
}

//! Runs the components on the kernel, and plants each kind of error that the oracle must report.

use std::time::Duration;

use bench_lifecycle::{
    account::{self, AccountRef, TradeDecision},
    contract::Terms,
    hub::HubRef,
    stream::{STREAM_NAME, SettledTrade},
};
use vatwork_checker::{Checker, Event, Guarantee, Guarantee::*, Status, Version};
use vatwork_sdk::prelude::{ModuleHash, Reference, SpawnerRef, data};
use vatwork_testkit::TestCluster;

use super::{
    audit::list_final_events, consumer::Ledger, deployment::DEPOSIT, traffic::ExpectedChange,
};

const DEADLINE: Duration = Duration::from_secs(2);

#[data]
struct HubArguments {
    spawner: SpawnerRef,
    contract_module: ModuleHash,
}

#[data]
struct AccountArguments {
    deposit: account::Funds,
    index: u32,
}

struct Exchange {
    cluster: TestCluster,
    hub: HubRef,
    /// The buyer and the seller of every trade.
    accounts: [AccountRef; 2],
    expected_changes: [ExpectedChange; 2],
}

fn create_terms(trade_id: u64, is_confirmed: bool) -> Terms {
    let (timeout_ms, memo) = (DEADLINE.as_millis() as u64, String::new());
    Terms { trade_id, cash: 700, shares: 7, timeout_ms, is_confirmed, memo, parties: Some((0, 1)) }
}

fn create_decision(is_settled: bool) -> TradeDecision {
    TradeDecision { is_settled, due_us: 0, time_us: 0, parties: None }
}

impl Exchange {
    /// Has settled trade 1, and refunded trade 2.
    fn new() -> Self {
        let mut cluster = TestCluster::new(3);
        let contract_module = cluster.upload_module("bench_lifecycle_contract_v1");
        let arguments = HubArguments { spawner: cluster.get_spawner(), contract_module };
        let hub: HubRef = cluster.spawn("bench_lifecycle_hub_v1", &arguments);
        let accounts = [0, 1].map(|index| {
            cluster
                .spawn("bench_lifecycle_account_v1", &AccountArguments { deposit: DEPOSIT, index })
        });
        cluster.call(hub.register_accounts(0, accounts.into())).unwrap();
        let mut exchange = Self { cluster, hub, accounts, expected_changes: Default::default() };
        exchange.run_trade(create_terms(1, true), |_| {});
        exchange.run_trade(create_terms(2, false), |_| {});
        exchange
    }

    /// `interfere` runs when an unconfirmed trade has both legs locked.
    fn run_trade(&mut self, terms: Terms, interfere: impl FnOnce(&mut Self)) {
        let pending = self.cluster.start_call(self.hub.start_trade(0, 1, terms.clone()));
        self.cluster.advance_time(DEADLINE / 2);
        interfere(self);
        self.cluster.advance_time(DEADLINE);
        assert_eq!(self.cluster.wait_for_outcome(pending), Ok(terms.is_confirmed));
        self.record_result(&terms, terms.is_confirmed);
    }

    fn record_result(&mut self, terms: &Terms, is_settled: bool) {
        for (change, leg) in self.expected_changes.iter_mut().zip(terms.to_legs()) {
            change.add_leg(leg, is_settled);
        }
    }

    fn list_violations(mut self) -> Vec<Guarantee> {
        let accounts =
            self.accounts.map(|account| self.cluster.call(account.get_report()).unwrap());
        let mut events =
            list_final_events(&accounts, &[self.cluster.call(self.hub.get_report()).unwrap()]);
        let version = Version { incarnation: 1, module: 1 };
        events.extend((0..3).map(|component| Event::Started { component, version }));
        for (account, change) in (0..).zip(&self.expected_changes) {
            events.extend(change.to_events(account));
        }
        let mut checker = Checker::default();
        events.iter().for_each(|event| checker.observe(event));
        let verdicts = checker.finish().verdicts.into_iter();
        let violated = verdicts.filter(|verdict| verdict.status == Status::Violated);
        violated.map(|verdict| verdict.guarantee).collect()
    }
}

#[test]
fn correct_trades_pass_and_leave_no_state() {
    let mut exchange = Exchange::new();
    let mut run_trades = |trade_ids: std::ops::Range<u64>| {
        // No odd trade adds to a histogram.
        trade_ids.for_each(|id| exchange.run_trade(create_terms(2 * id + 1, true), |_| {}));
        let [buyer, seller] = exchange.accounts.map(|account| exchange.cluster.inspect(account));
        [buyer.tables, seller.tables, exchange.cluster.inspect(exchange.hub).tables]
    };
    assert_eq!(run_trades(1..2), run_trades(2..30));
    assert_eq!(exchange.list_violations(), []);
}

#[test]
fn ledger_agrees_only_if_it_gets_each_settled_trade_once_and_in_order() {
    let mut exchange = Exchange::new();
    exchange.run_trade(create_terms(3, true), |_| {});
    let Exchange { mut cluster, accounts, .. } = exchange;
    let reports = accounts.map(|account| cluster.call(account.get_report()).unwrap());
    let trades = cluster.read_events::<SettledTrade>(STREAM_NAME);
    assert_eq!(trades.len(), 2);
    for indexes in [&[0, 1][..], &[0], &[1, 0], &[0, 0], &[0, 1, 1]] {
        let mut ledger = Ledger::new(2);
        indexes.iter().for_each(|&index| ledger.apply_trade(trades[index]));
        let mut events = ledger.compare_accounts(&reports);
        let is_reported = events.any(|event| matches!(event, Event::WrongAnswer { .. }));
        assert_eq!(is_reported, indexes != [0, 1], "indexes={indexes:?}");
    }
}

#[test]
fn legs_that_disagree_are_reported() {
    let mut exchange = Exchange::new();
    exchange.run_trade(create_terms(3, false), |Exchange { cluster, accounts, .. }| {
        cluster.call(accounts[0].finish_leg(3, create_decision(true))).unwrap();
    });
    assert_eq!(exchange.list_violations(), [Funds, Answers]);
}

#[test]
fn leg_that_finishes_twice_is_reported() {
    let mut exchange = Exchange::new();
    exchange.cluster.call(exchange.accounts[1].finish_leg(1, create_decision(true))).unwrap();
    assert_eq!(exchange.list_violations(), [Answers]);
}

/// The two wrong results cancel out in the balances.
#[test]
fn results_that_contradict_the_legs_are_reported() {
    let mut exchange = Exchange::new();
    exchange.expected_changes = Default::default();
    exchange.record_result(&create_terms(1, true), false);
    exchange.record_result(&create_terms(2, false), true);
    assert_eq!(exchange.list_violations(), [Funds]);
}

#[test]
fn contract_that_has_not_exited_is_reported() {
    let mut exchange = Exchange::new();
    exchange.cluster.send(exchange.hub.start_trade(0, 1, create_terms(3, false)));
    exchange.cluster.advance_time(DEADLINE / 2);
    assert_eq!(exchange.list_violations(), [Funds, Answers]);
}

#[test]
fn proof_before_the_last_message_is_reported() {
    let mut exchange = Exchange::new();
    let Exchange { cluster, accounts, .. } = &mut exchange;
    let arguments = AccountArguments { deposit: DEPOSIT, index: 2 };
    let contract: AccountRef = cluster.spawn("bench_lifecycle_account_v1", &arguments);
    let leg = create_terms(3, true).to_legs()[0];
    cluster.call(accounts[0].lock_leg(leg, contract.cast())).unwrap();
    cluster.terminate(contract);
    cluster.run_until_idle();
    assert!(exchange.list_violations().contains(&G6));
}

#[test]
fn name_that_is_issued_again_is_reported() {
    let mut exchange = Exchange::new();
    for leg in [3, 4].map(|trade_id| create_terms(trade_id, true).to_legs()[0]) {
        exchange.cluster.call(exchange.accounts[0].lock_leg(leg, exchange.hub.cast())).unwrap();
    }
    assert!(exchange.list_violations().contains(&G2));
}

//! Trades whose legs one `Decision` releases.

use std::collections::BTreeSet;

use settlement::funds::Funds;
use vatwork_sdk::prelude::*;
use vatwork_testkit::{TestCluster, for_each_step};

use crate::exchange::*;

const TIMEOUT: Duration = Duration::from_secs(60);

fn create_call(exchange: Exchange) -> Call<bool> {
    exchange.contract.settle_trade_within(create_trade(10, 7), TIMEOUT.as_millis() as u64)
}

/// Runs a trade with `action` injected at each step, and returns whether each run committed it.
/// Both legs move or neither does, and an answer agrees with the funds.
fn list_verdicts(action: impl Fn(&mut TestCluster, Exchange) + Copy + 'static) -> BTreeSet<bool> {
    let mut verdicts = BTreeSet::new();
    for_each_step(|point| {
        let (mut cluster, exchange) = create_exchange();
        let trade = cluster.start_call(create_call(exchange));
        cluster.inject_at(point, move |cluster| action(cluster, exchange));
        let outcome = cluster.wait_for_outcome(trade);
        let funds = exchange.read_final_funds(&mut cluster);
        assert!([INITIAL_FUNDS, SETTLED_FUNDS].contains(&funds), "funds={funds:?}");
        assert!(outcome.ok().is_none_or(|is_committed| is_committed == (funds == SETTLED_FUNDS)));
        verdicts.insert(funds == SETTLED_FUNDS);
    });
    verdicts
}

#[test]
fn upgrades_at_any_step_never_abort_a_trade() {
    let verdicts = list_verdicts(|cluster, exchange| {
        for (component, module_name) in exchange.list_components() {
            cluster.upgrade(component, module_name).unwrap();
        }
    });
    assert_eq!(verdicts, [true].into());
}

#[test]
fn termination_at_any_step_aborts_both_legs_or_neither() {
    let verdicts = list_verdicts(|cluster, exchange| cluster.terminate(exchange.contract));
    assert_eq!(verdicts, [false, true].into());
}

#[test]
fn outage_of_one_escrow_across_the_deadline_aborts_both_legs_or_neither() {
    let verdicts = list_verdicts(|cluster, exchange| {
        let [contract, seller] =
            [cluster.get_shard(exchange.contract), cluster.get_shard(exchange.seller)];
        cluster.hold_link(contract, seller);
        cluster.hold_link(seller, contract);
        cluster.advance_time(TIMEOUT * 2);
        cluster.release_link(contract, seller);
        cluster.release_link(seller, contract);
    });
    assert_eq!(verdicts, [false, true].into());
}

#[test]
fn deadline_survives_an_upgrade_and_frees_the_buyer_while_the_seller_is_unreachable() {
    let (mut cluster, exchange) = create_exchange();
    let [contract, seller] =
        [cluster.get_shard(exchange.contract), cluster.get_shard(exchange.seller)];
    cluster.hold_link(seller, contract);
    let trade = cluster.start_call(create_call(exchange));
    cluster.advance_time(TIMEOUT / 2);
    cluster.upgrade(exchange.contract, "settlement_contract_v2").unwrap();
    let read_locked_funds = |cluster: &mut TestCluster| {
        cluster.call(exchange.buyer.get_statement(None)).unwrap().locked
    };
    assert_eq!(read_locked_funds(&mut cluster), Funds { cash: 70, shares: 0 });
    cluster.advance_time(TIMEOUT / 2 + Duration::from_secs(1));
    assert_eq!(read_locked_funds(&mut cluster), Funds::default());
    assert_eq!(cluster.wait_for_outcome(trade), Ok(false));

    // The seller's answer now completes the join, and the contract's commit is refused.
    cluster.release_link(seller, contract);
    assert_eq!(exchange.read_final_funds(&mut cluster), INITIAL_FUNDS);
    assert_eq!(cluster.call(exchange.contract.get_price()), Ok(None));
}

#[test]
fn refused_lock_aborts_the_trade_before_its_deadline() {
    let (mut cluster, exchange) = create_exchange();
    let call = exchange.contract.settle_trade_within(create_trade(10, 500), u64::MAX);
    assert_eq!(cluster.call(call), Ok(false));
    assert_eq!(exchange.read_final_funds(&mut cluster), INITIAL_FUNDS);
    assert_eq!(cluster.inspect(exchange.contract).tables.timer_count, 0);
}

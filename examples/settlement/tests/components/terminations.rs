//! Funds that a contract had locked when it terminated.

use std::collections::BTreeSet;

use settlement::{
    audit::{Observation, OutcomeKind, Topic},
    escrow::{EscrowArguments, EscrowRef},
    funds::Funds,
    subscription::RetryPolicy,
};
use vatwork_sdk::prelude::*;
use vatwork_testkit::{TestCluster, for_each_step};

use crate::exchange::*;

/// Runs a trade with `end_contract` injected at each step. Both legs move or neither does.
fn check_trade_is_atomic(end_contract: fn(&mut TestCluster, Exchange)) {
    let mut results = BTreeSet::new();
    for shard_count in SHARD_COUNTS {
        for_each_step(|point| {
            let (mut cluster, exchange) = create_exchange_with(shard_count, RetryPolicy::Naive);
            let trade = cluster.start_call(exchange.contract.settle_trade(create_trade(10, 7)));
            cluster.inject_at(point, move |cluster| end_contract(cluster, exchange));
            let outcome = cluster.wait_for_outcome(trade);
            let funds = exchange.read_final_funds(&mut cluster);
            if let Err(rejection) = outcome {
                assert!(matches!(rejection.get_reason(), Reason::Terminated(_)), "{rejection}");
                assert!([INITIAL_FUNDS, SETTLED_FUNDS].contains(&funds), "funds={funds:?}");
                results.insert((funds == SETTLED_FUNDS, count_releases(&mut cluster, exchange)));
            } else {
                assert_eq!(funds, SETTLED_FUNDS);
            }
        });
    }
    let has_both_cases = results.contains(&(false, 2)) && results.contains(&(true, 0));
    assert!(has_both_cases, "(is_settled, release_count) took only the values {results:?}");
}

fn count_releases(cluster: &mut TestCluster, exchange: Exchange) -> usize {
    let escrows = [exchange.buyer, exchange.seller].into_iter();
    let observations = escrows.flat_map(|escrow| take_observations(cluster, escrow));
    observations.filter(|observation| matches!(observation, Observation::Released { .. })).count()
}

/// Starts trades of one share that lock the buyer's cash and then wait for the suspended seller.
fn lock_buyer_legs(cluster: &mut TestCluster, exchange: Exchange, leg_count: u64) {
    let admin = cluster.get_admin(exchange.seller);
    cluster.call(admin.suspend()).unwrap();
    for _ in 0..leg_count {
        cluster.send(exchange.contract.settle_trade(create_trade(1, 1)));
    }
    assert_eq!(read_locked_cash(cluster, exchange), leg_count);
}

fn read_locked_cash(cluster: &mut TestCluster, exchange: Exchange) -> u64 {
    cluster.run_until_idle();
    let statement = cluster.call(exchange.buyer.get_statement(None)).unwrap();
    assert_eq!(Funds::checked_add(statement.available, statement.locked), Some(DEPOSIT));
    statement.locked.cash
}

fn resume_seller(cluster: &mut TestCluster, exchange: Exchange) {
    let admin = cluster.get_admin(exchange.seller);
    cluster.call(admin.resume()).unwrap();
}

#[test]
fn trade_is_atomic_if_its_contract_is_terminated_at_any_step() {
    check_trade_is_atomic(|cluster, exchange| cluster.terminate(exchange.contract));
}

#[test]
fn trade_is_atomic_if_its_contract_closes_at_any_step() {
    check_trade_is_atomic(|cluster, exchange| {
        cluster.call(exchange.contract.close_contract()).unwrap()
    });
}

#[test]
fn trade_is_atomic_if_the_hub_is_upgraded_while_it_relays_the_proof() {
    check_trade_is_atomic(|cluster, exchange| {
        cluster.terminate(exchange.contract);
        cluster.upgrade(exchange.hub, "settlement_hub_v2").unwrap();
    });
}

#[test]
fn proof_does_not_overtake_a_commit_on_a_slow_link() {
    check_trade_is_atomic(|cluster, exchange| {
        let (source, destination) =
            (cluster.get_shard(exchange.contract), cluster.get_shard(exchange.seller));
        cluster.hold_link(source, destination);
        let admin = cluster.get_admin(exchange.contract);
        cluster.send(admin.terminate("test"));
        cluster.advance_time(Duration::from_secs(1));
        cluster.release_link(source, destination);
    });
}

#[test]
fn hub_upgrades_release_nothing_and_a_termination_releases_once() {
    for policy in RETRY_POLICIES {
        let (mut cluster, exchange) = create_exchange_with(5, policy);
        lock_buyer_legs(&mut cluster, exchange, 1);
        for _ in 0..2 {
            cluster.upgrade(exchange.hub, "settlement_hub_v2").unwrap();
            assert_eq!(read_locked_cash(&mut cluster, exchange), 1);
        }
        cluster.call(exchange.hub.terminate_contract(CONTRACT, "test".into())).unwrap();
        assert_eq!(read_locked_cash(&mut cluster, exchange), 0);

        let rejection_count = if policy == RetryPolicy::Naive { 2 } else { 0 };
        let outcomes =
            (1..=rejection_count).map(|incarnation| OutcomeKind::Upgraded { incarnation });
        let (leg, _) = create_trade(1, 1).to_legs().unwrap();
        let expected: Vec<_> = (outcomes.chain([OutcomeKind::Fulfilled]))
            .map(|outcome| Observation::Settled { topic: Topic::Exit, index: 0, outcome })
            .chain([Observation::Released { contract_id: CONTRACT, leg }])
            .collect();
        let mut observations = take_observations(&mut cluster, exchange.buyer);
        let outcome = OutcomeKind::Terminated;
        let unpublished_price =
            Observation::Settled { topic: Topic::ClosingPrice, index: 0, outcome };
        assert_eq!(observations.extract_if(.., |entry| *entry == unpublished_price).count(), 1);
        assert_eq!(observations, expected, "policy={policy:?}");

        resume_seller(&mut cluster, exchange);
        assert_eq!(exchange.read_final_funds(&mut cluster), INITIAL_FUNDS);
    }
}

#[test]
fn termination_of_the_hub_is_not_taken_for_that_of_the_contract() {
    for policy in RETRY_POLICIES {
        let (mut cluster, exchange) = create_exchange_with(5, policy);
        lock_buyer_legs(&mut cluster, exchange, 1);
        cluster.terminate(exchange.hub);
        assert_eq!(read_locked_cash(&mut cluster, exchange), 1);
        cluster.terminate(exchange.contract);
        assert_eq!(read_locked_cash(&mut cluster, exchange), 0);
    }
}

#[test]
fn escrow_does_not_subscribe_again_for_an_upgrade_marker_that_a_callee_supplies() {
    let (mut cluster, exchange) = create_exchange();
    let price = cluster.start_call(exchange.contract.await_closing_price(false));
    cluster.run_until_idle();
    cluster.upgrade_to_same_module(exchange.contract).unwrap();
    let rejection = cluster.wait_for_outcome(price).unwrap_err();
    let faulty: AnyRef = cluster.spawn("failing_notifier", &arguments! { rejection: rejection });
    let (exit_notifier, retry_policy) = (faulty.cast(), RetryPolicy::Naive);
    let arguments =
        EscrowArguments { account: BUYER, deposit: DEPOSIT, exit_notifier, retry_policy };
    let escrow: EscrowRef = cluster.spawn("settlement_escrow_v1", &arguments);

    cluster.call(escrow.approve_contracts(vec![(CONTRACT, faulty.cast())])).unwrap();
    cluster.advance_time(Duration::from_secs(5));
    let audit_log = cluster.call(escrow.get_audit_log()).unwrap();
    assert_eq!(cluster.call(audit_log.take_observations()).unwrap().len(), 2);
    // The escrow now monitors the contract.
    cluster.terminate(faulty);
    let outcome = OutcomeKind::Fulfilled;
    let proof = Observation::Settled { topic: Topic::Exit, index: 0, outcome };
    assert_eq!(take_observations(&mut cluster, escrow), [proof]);
}

#[test]
fn termination_reaches_many_subscribers_and_releases_many_legs() {
    let (mut cluster, exchange) = create_exchange();
    cluster.call(exchange.hub.approve_contracts(BUYER, vec![CONTRACT; 150])).unwrap();
    lock_buyer_legs(&mut cluster, exchange, 300);
    cluster.terminate(exchange.contract);
    resume_seller(&mut cluster, exchange);
    assert_eq!(exchange.read_final_funds(&mut cluster), INITIAL_FUNDS);
    assert_eq!(cluster.inspect(exchange.hub).tables.decided_promise_count, 0);
    assert_eq!(cluster.inspect(exchange.buyer).tables.watcher_count, 0);
}

#[test]
fn lock_that_arrives_after_the_proof_is_refused() {
    let (mut cluster, exchange) = create_exchange();
    let admin = cluster.get_admin(exchange.registry);
    cluster.call(admin.suspend()).unwrap();
    cluster.send(exchange.contract.settle_trade(create_trade(10, 7)));
    cluster.run_until_idle();
    cluster.terminate(exchange.contract);
    let proof =
        Observation::Settled { topic: Topic::Exit, index: 0, outcome: OutcomeKind::Fulfilled };
    assert!(take_observations(&mut cluster, exchange.buyer).contains(&proof));

    // The locks were sent to the look-ups' promises, and outlive their sender.
    cluster.call(admin.resume()).unwrap();
    assert_eq!(exchange.read_final_funds(&mut cluster), INITIAL_FUNDS);
}

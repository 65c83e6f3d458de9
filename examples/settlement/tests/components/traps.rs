//! Trades during which components wait at their storage quota.

use std::collections::BTreeSet;

use settlement::{contract::Trade, funds::Funds, subscription::RetryPolicy};
use vatwork_sdk::prelude::*;
use vatwork_testkit::{TestCluster, for_each_step};

use crate::exchange::*;

/// Raises the quota, resumes the escrows and redelivers every dead letter.
fn recover_from_traps(cluster: &mut TestCluster, exchange: Exchange) {
    cluster.restart_with_storage_quota(u64::MAX);
    for escrow in [exchange.buyer, exchange.seller] {
        let admin = cluster.get_admin(escrow);
        cluster.call(admin.resume()).unwrap();
    }
    for (component, _) in exchange.list_components() {
        let admin = cluster.get_admin(component);
        for letter in cluster.get_dead_letters(component) {
            // A terminated contract may refuse its letters, which must not affect the funds.
            let _ = cluster.call(admin.redeliver_dead_letter(letter.sequence));
        }
    }
    cluster.run_until_idle();
}

/// Fills the quota at each step of a trade. Both legs move or neither does, as the caller is told.
fn check_trade_survives_traps(terminates_contract: bool) {
    let mut results = BTreeSet::new();
    for shard_count in SHARD_COUNTS {
        for_each_step(|point| {
            let (mut cluster, exchange) = create_exchange_with(shard_count, RetryPolicy::Naive);
            let escrows = [exchange.buyer, exchange.seller];
            // With an `audit_id`, `commit_leg` grows its escrow.
            let trade = Trade { audit_id: Some(1), ..create_trade(10, 7) };
            let trade = cluster.start_call(exchange.contract.settle_trade(trade));
            cluster.inject_at(point, |cluster| cluster.restart_with_storage_quota(0));
            cluster.run_until_idle();
            cluster.cancel_injection();
            if terminates_contract {
                cluster.terminate(exchange.contract);
                cluster.run_until_idle();
            }
            let has_waited =
                escrows.iter().any(|&escrow| cluster.inspect(escrow).summary.wait.is_some());
            recover_from_traps(&mut cluster, exchange);
            let funds = escrows.map(|escrow| {
                let statement = cluster.call(escrow.get_statement(None)).unwrap();
                assert_eq!(statement.locked, Funds::default());
                statement.available
            });
            match cluster.wait_for_outcome(trade) {
                Ok(()) => assert_eq!(funds, SETTLED_FUNDS),
                Err(Rejection::Failed(_)) => assert_eq!(funds, INITIAL_FUNDS),
                Err(_) => assert!([INITIAL_FUNDS, SETTLED_FUNDS].contains(&funds), "{funds:?}"),
            }
            results.insert((has_waited, funds == SETTLED_FUNDS));
        });
    }
    assert!(results.contains(&(true, true)), "(has_waited, is_settled) took only {results:?}");
}

#[test]
fn trade_is_atomic_through_traps_at_any_step() {
    check_trade_survives_traps(false);
}

#[test]
fn trade_is_atomic_if_its_contract_terminates_after_traps_at_any_step() {
    check_trade_survives_traps(true);
}

//! Upgrades and failovers at every step of a workflow.

use settlement::{
    audit::{Observation, OutcomeKind, Topic},
    permit::DurablePermitRef,
    subscription::RetryPolicy,
};
use vatwork_sdk::prelude::*;
use vatwork_testkit::{TestCluster, for_each_step};

use crate::exchange::*;

/// Runs a trade that settles beside one that is refunded, with `action` injected at each step.
fn check_trades_survive(action: impl Fn(&mut TestCluster, Exchange) + Copy + 'static) {
    for shard_count in SHARD_COUNTS {
        let step_count = for_each_step(|point| {
            let (mut cluster, exchange) = create_exchange_with(shard_count, RetryPolicy::Naive);
            let trades = [create_trade(10, 7), create_trade(10, 500)]
                .map(|trade| cluster.start_call(exchange.contract.settle_trade(trade)));
            cluster.inject_at(point, move |cluster| action(cluster, exchange));
            let [settled, refunded] = trades.map(|trade| cluster.wait_for_outcome(trade));
            assert_eq!(settled, Ok(()));
            assert!(matches!(refunded, Err(Rejection::Failed(_))), "refunded={refunded:?}");
            assert_eq!(exchange.read_final_funds(&mut cluster), SETTLED_FUNDS);
        });
        assert!(step_count >= 15, "step_count={step_count} is below the trades' message count");
    }
}

fn check_trades_survive_upgrade(component_index: usize) {
    check_trades_survive(move |cluster, exchange| {
        let (component, module_name) = exchange.list_components()[component_index];
        assert_eq!(cluster.upgrade(component, module_name).unwrap().incarnation, 2);
    });
    check_trades_survive(move |cluster, exchange| {
        let (component, _) = exchange.list_components()[component_index];
        assert_eq!(cluster.upgrade_to_same_module(component).unwrap().incarnation, 2);
    });
}

#[test]
fn trades_complete_if_the_hub_is_upgraded_at_any_step() {
    check_trades_survive_upgrade(0);
}

#[test]
fn trades_complete_if_the_registry_is_upgraded_at_any_step() {
    check_trades_survive_upgrade(1);
}

#[test]
fn trades_complete_if_the_contract_is_upgraded_at_any_step() {
    check_trades_survive_upgrade(2);
}

#[test]
fn trades_complete_if_the_buyer_is_upgraded_at_any_step() {
    check_trades_survive_upgrade(3);
}

#[test]
fn trades_complete_if_the_seller_is_upgraded_at_any_step() {
    check_trades_survive_upgrade(4);
}

#[test]
fn trades_complete_if_all_components_are_upgraded_together_at_any_step() {
    check_trades_survive(|cluster, exchange| {
        let upgrades = exchange
            .list_components()
            .map(|(component, module_name)| cluster.start_upgrade(component, module_name, &()));
        for upgrade in upgrades {
            assert_eq!(cluster.wait_for_outcome(upgrade).unwrap().incarnation, 2);
        }
    });
}

#[test]
fn trades_complete_if_every_leader_crashes_at_any_step() {
    check_trades_survive(|cluster, exchange| {
        for shard in exchange.list_components().map(|(component, _)| cluster.get_shard(component)) {
            cluster.crash_leader(shard);
        }
    });
}

#[test]
fn account_creation_completes_if_the_hub_is_upgraded_at_any_step() {
    for_each_step(|point| {
        let (mut cluster, Exchange { hub, registry, .. }) = create_exchange();
        let module = cluster.upload_module("settlement_escrow_v1");
        let creation = cluster.start_call(hub.create_account(module, REGISTRY, DEPOSIT));
        cluster.inject_at(point, move |cluster| {
            drop(cluster.upgrade(hub, "settlement_hub_v2").unwrap())
        });
        let account = cluster.wait_for_outcome(creation).unwrap();
        assert_eq!(cluster.call(registry.look_up_account(account.id)), Ok(account.root.cast()));
    });
}

#[test]
fn subscriptions_survive_their_deciders_upgrades_under_each_policy() {
    for policy in RETRY_POLICIES {
        let (mut cluster, exchange) = create_exchange_with(5, policy);
        cluster.call(exchange.contract.settle_trade(create_trade(10, 7))).unwrap();
        for (component_index, topic) in [(0, Topic::Exit), (2, Topic::ClosingPrice)] {
            let (decider, module_name) = exchange.list_components()[component_index];
            let report = cluster.upgrade(decider, module_name).unwrap();
            assert_eq!(report.rejected_promise_count == 0, policy.is_durable());
            let outcome = OutcomeKind::Upgraded { incarnation: 1 };
            let rejection = Observation::Settled { topic, index: 0, outcome };
            let expected = Vec::from_iter((policy == RetryPolicy::Naive).then_some(rejection));
            assert_eq!(take_observations(&mut cluster, exchange.buyer), expected);
        }

        cluster.call(exchange.contract.close_contract()).unwrap();
        let expected = [Topic::ClosingPrice, Topic::Exit].map(|topic| Observation::Settled {
            topic,
            index: 0,
            outcome: OutcomeKind::Fulfilled,
        });
        let observations = take_observations(&mut cluster, exchange.buyer);
        assert_eq!(observations, expected, "policy={policy:?}");
        assert_eq!(cluster.call(exchange.buyer.get_statement(None)).unwrap().share_price, Some(7));
    }
}

#[test]
fn promise_that_the_hub_created_resolves_to_its_new_version() {
    let (mut cluster, exchange) = create_exchange();
    cluster.call(exchange.contract.settle_trade(create_trade(10, 7))).unwrap();
    cluster.upgrade(exchange.hub, "settlement_hub_v2").unwrap();
    cluster.call(exchange.contract.close_contract()).unwrap();
    cluster.run_until_idle();
    let status = cluster.call(exchange.hub.get_member_status(CONTRACT, None)).unwrap();
    assert_eq!((status.closing_price, status.is_terminated), (Some(7), true));
    assert_eq!(status.receipt.version.module, 2);
}

#[test]
fn hub_upgrade_keeps_durable_permits_and_abandons_transient_ones() {
    let (mut cluster, exchange) = create_exchange();
    let store = cluster.call(exchange.buyer.get_permit_store()).unwrap();
    let [durable, transient] = [true, false].map(|is_durable| -> DurablePermitRef {
        let serial = cluster.call(exchange.hub.issue_permits(BUYER, 20, is_durable)).unwrap();
        cluster.call(store.find_permit(serial)).unwrap().unwrap().cast()
    });
    let identity = cluster.call(durable.get_identity()).unwrap();
    assert_eq!(cluster.call(transient.get_identity()).unwrap().serial, 20);

    cluster.upgrade(exchange.hub, "settlement_hub_v2").unwrap();
    assert_eq!(cluster.call(durable.get_identity()), Ok(identity));
    let rejection = cluster.call(transient.get_identity()).unwrap_err();
    assert!(matches!(rejection.get_reason(), Reason::Abandoned(marker) if marker.incarnation == 1));
}

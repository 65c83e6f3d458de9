//! What version 2 of each component does differently, on the state that version 1 left.

use settlement::{MemberId, escrow::EscrowError, hub::HubError, registry::RegistryError};
use vatwork_sdk::prelude::*;

use crate::exchange::*;

#[interface]
trait RegistryV2 {
    fn set_frozen(&self, account: MemberId, is_frozen: bool);
}

#[interface]
trait HubV2 {
    fn set_suspended(&self, member: MemberId, is_suspended: bool);
}

#[data]
struct EscrowUpgradeArguments {
    max_leg_amount: u64,
}

#[test]
fn escrow_v2_limits_the_amount_of_a_leg() {
    let (mut cluster, exchange) = create_exchange();
    let mut upgrade_buyer = |max_leg_amount| {
        let arguments = EscrowUpgradeArguments { max_leg_amount };
        cluster.upgrade_with(
            exchange.buyer,
            "settlement_escrow_v2",
            &arguments,
            UpgradeOptions::default(),
        )
    };
    assert!(matches!(upgrade_buyer(0), Err(ServiceError::StartFailed { .. })));
    assert_eq!(upgrade_buyer(70).unwrap().incarnation, 2);

    let error: EscrowError =
        get_root_cause(cluster.call(exchange.contract.settle_trade(create_trade(1, 71))));
    assert_eq!(error, EscrowError::LegTooLarge { amount: 71, max_leg_amount: 70 });
    cluster.call(exchange.contract.settle_trade(create_trade(10, 7))).unwrap();
    assert_eq!(exchange.read_final_funds(&mut cluster), SETTLED_FUNDS);
}

#[test]
fn contract_v2_weights_its_price_by_volume() {
    let (mut cluster, Exchange { contract, .. }) = create_exchange();
    for (module_name, expected) in [("settlement_contract_v1", 20), ("settlement_contract_v2", 11)]
    {
        cluster.upgrade(contract, module_name).unwrap();
        for trade in [create_trade(9, 10), create_trade(1, 20)] {
            cluster.call(contract.settle_trade(trade)).unwrap();
        }
        assert_eq!(cluster.call(contract.get_price()), Ok(Some(expected)));
    }
}

#[test]
fn registry_v2_freezes_an_account() {
    let (mut cluster, exchange) = create_exchange();
    let registry: RegistryV2Ref = exchange.registry.cast();
    let rejection = cluster.call(registry.set_frozen(SELLER, true)).unwrap_err();
    assert!(matches!(rejection.get_reason(), Reason::NoSuchMethod { .. }));

    cluster.upgrade(registry, "settlement_registry_v2").unwrap();
    cluster.call(registry.set_frozen(SELLER, true)).unwrap();
    let error: RegistryError =
        get_root_cause(cluster.call(exchange.contract.settle_trade(create_trade(10, 7))));
    assert_eq!(error, RegistryError::FrozenAccount { account: SELLER });

    cluster.call(registry.set_frozen(SELLER, false)).unwrap();
    cluster.call(exchange.contract.settle_trade(create_trade(10, 7))).unwrap();
    assert_eq!(exchange.read_final_funds(&mut cluster), SETTLED_FUNDS);
}

#[test]
fn hub_v2_requires_a_reason_for_a_termination() {
    let (mut cluster, Exchange { hub, .. }) = create_exchange();
    cluster.upgrade(hub, "settlement_hub_v2").unwrap();
    let error: HubError = get_root_cause(cluster.call(hub.terminate_contract(CONTRACT, "".into())));
    assert_eq!(error, HubError::MissingReason);

    let options = UpgradeOptions { allow_removed_methods: true, ..UpgradeOptions::default() };
    cluster.upgrade_with(hub, "settlement_hub_v1", &(), options).unwrap();
    assert_eq!(cluster.call(hub.terminate_contract(CONTRACT, "".into())), Ok(()));
}

#[test]
fn hub_v2_suspends_and_resumes_a_member() {
    let (mut cluster, exchange) = create_exchange();
    cluster.upgrade(exchange.hub, "settlement_hub_v2").unwrap();
    let hub: HubV2Ref = exchange.hub.cast();
    cluster.call(hub.set_suspended(SELLER, true)).unwrap();
    let trade = cluster.start_call(exchange.contract.settle_trade(create_trade(10, 7)));
    cluster.run_until_idle();
    assert_eq!(cluster.poll_outcome(trade), None);

    let module = cluster.upload_module("settlement_contract_v2");
    assert_eq!(cluster.call(exchange.hub.upgrade_member(CONTRACT, module)).unwrap().module, module);
    cluster.call(hub.set_suspended(SELLER, false)).unwrap();
    assert_eq!(cluster.wait_for_outcome(trade), Ok(()));
    assert_eq!(exchange.read_final_funds(&mut cluster), SETTLED_FUNDS);
}

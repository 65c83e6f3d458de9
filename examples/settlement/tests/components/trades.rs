//! Trades and administration with no upgrade.

use settlement::{
    contract::Trade,
    escrow::EscrowError,
    funds::{Asset, Funds},
    hub::{HubError, MAX_PERMIT_BATCH_SIZE, Role},
    registry::RegistryError,
};

use crate::exchange::*;

#[test]
fn trade_moves_both_legs_before_it_returns() {
    let (mut cluster, exchange) = create_exchange();
    assert_eq!(cluster.call(exchange.contract.settle_trade(create_trade(10, 7))), Ok(()));
    let funds = [exchange.buyer, exchange.seller]
        .map(|escrow| cluster.call(escrow.get_statement(None)).unwrap().available);
    assert_eq!(funds, SETTLED_FUNDS);
}

#[test]
fn trade_is_refunded_if_either_party_lacks_funds() {
    let (mut cluster, exchange) = create_exchange();
    for (trade, asset, amount) in [
        (create_trade(10, 101), Asset::Cash, 1_010),
        (create_trade(101, 1), Asset::Shares, 101),
        (create_trade(101, 10), Asset::Cash, 1_010),
    ] {
        let error: EscrowError =
            get_root_cause(cluster.call(exchange.contract.settle_trade(trade)));
        assert_eq!(
            error,
            EscrowError::InsufficientFunds { asset, amount, available: DEPOSIT[asset] }
        );
        assert_eq!(exchange.read_final_funds(&mut cluster), INITIAL_FUNDS);
    }
}

#[test]
fn trade_with_an_unknown_account_is_refunded() {
    let (mut cluster, exchange) = create_exchange();
    let trade = Trade { seller: 99, ..create_trade(10, 7) };
    let error: RegistryError = get_root_cause(cluster.call(exchange.contract.settle_trade(trade)));
    assert_eq!(error, RegistryError::UnknownAccount { account: 99 });
    assert_eq!(exchange.read_final_funds(&mut cluster), INITIAL_FUNDS);
}

#[test]
fn trade_whose_payment_overflows_is_refused() {
    let (mut cluster, exchange) = create_exchange();
    let outcome = cluster.call(exchange.contract.settle_trade(create_trade(2, 1 << 63)));
    assert_eq!(get_root_cause::<String>(outcome), "quantity * price overflows u64");
    assert_eq!(exchange.read_final_funds(&mut cluster), INITIAL_FUNDS);
}

#[test]
fn trade_of_an_account_with_itself_changes_nothing() {
    let (mut cluster, exchange) = create_exchange();
    let trade = Trade { seller: BUYER, ..create_trade(10, 7) };
    assert_eq!(cluster.call(exchange.contract.settle_trade(trade)), Ok(()));
    assert_eq!(exchange.read_final_funds(&mut cluster), INITIAL_FUNDS);
}

#[test]
fn concurrent_trades_cannot_spend_the_same_cash() {
    let (mut cluster, exchange) = create_exchange();
    let trades =
        [(); 3].map(|()| cluster.start_call(exchange.contract.settle_trade(create_trade(1, 400))));
    assert_eq!(trades.map(|trade| cluster.wait_for_outcome(trade).is_ok()), [true, true, false]);
    let expected = [Funds { cash: 200, shares: 102 }, Funds { cash: 1_800, shares: 98 }];
    assert_eq!(exchange.read_final_funds(&mut cluster), expected);
}

#[test]
fn completed_trades_leave_no_rows_but_their_events() {
    let (mut cluster, exchange) = create_exchange();
    let mut count_rows_after_trades = || {
        for price in [1, 2_000, 2, 3] {
            let outcome = cluster.call(exchange.contract.settle_trade(create_trade(1, price)));
            assert_eq!(outcome.is_ok(), price <= DEPOSIT.cash);
        }
        cluster.run_until_idle();
        cluster.audit().row_count - cluster.read_stream("settlement").len() as u64
    };
    assert_eq!(count_rows_after_trades(), count_rows_after_trades());
}

#[test]
fn hub_refuses_a_deposit_that_could_overflow_a_balance() {
    let (mut cluster, exchange) = create_exchange();
    let (module, deposit) =
        (cluster.upload_module("settlement_escrow_v1"), Funds { cash: u64::MAX, shares: 0 });
    let outcome = cluster.call(exchange.hub.create_account(module, REGISTRY, deposit));
    let issued_funds = DEPOSIT.checked_add(DEPOSIT).unwrap();
    let error: HubError = get_root_cause(outcome.map(drop));
    assert_eq!(error, HubError::IssuedFundsOverflow { issued_funds, deposit });
}

#[test]
fn hub_refuses_to_terminate_an_account() {
    let (mut cluster, exchange) = create_exchange();
    let error: HubError =
        get_root_cause(cluster.call(exchange.hub.terminate_contract(BUYER, "test".into())));
    assert_eq!(
        error,
        HubError::WrongRole { member: BUYER, expected: Role::Contract, actual: Role::Escrow }
    );
}

#[test]
fn hub_issues_permits_up_to_the_batch_limit() {
    let (mut cluster, exchange) = create_exchange();
    let limit = MAX_PERMIT_BATCH_SIZE;
    assert_eq!(cluster.call(exchange.hub.issue_permits(SELLER, 1, true)), Ok(0));
    assert_eq!(cluster.call(exchange.hub.issue_permits(BUYER, limit, true)), Ok(1));
    let outcome = cluster.call(exchange.hub.issue_permits(BUYER, limit + 1, true));
    let error: HubError = get_root_cause(outcome.map(drop));
    assert_eq!(error, HubError::TooManyPermits { count: limit + 1, limit });

    let store = cluster.call(exchange.buyer.get_permit_store()).unwrap();
    let is_held = [0, 1, limit, limit + 1]
        .map(|serial| cluster.call(store.find_permit(serial.into())).unwrap().is_some());
    assert_eq!(is_held, [false, true, true, false]);
}

//! The events of the ledger's stream.

use settlement::{
    escrow::EscrowError,
    funds::{Asset, Funds},
    ledger::LedgerEvent,
};

use crate::exchange::*;

#[test]
fn only_deposits_settled_trades_and_debited_payments_append_an_event() {
    let (mut cluster, exchange) = create_exchange();
    let Exchange { hub, contract, .. } = exchange;
    cluster.call(contract.settle_trade(create_trade(4, 7))).unwrap();
    cluster.call(contract.settle_trade(create_trade(101, 1))).unwrap_err();
    assert_eq!(cluster.call(contract.settle_trade_within(create_trade(6, 7), 1000)), Ok(true));
    assert_eq!(cluster.call(contract.settle_trade_within(create_trade(101, 1), 1000)), Ok(false));
    cluster.run_until_idle();
    cluster.call(hub.pay_out(SELLER, 1_000, "DE89".into())).unwrap();
    let error: EscrowError = get_root_cause(cluster.call(hub.pay_out(SELLER, 71, "DE89".into())));
    assert_eq!(
        error,
        EscrowError::InsufficientFunds { asset: Asset::Cash, amount: 71, available: 70 }
    );

    let funds = exchange.read_final_funds(&mut cluster);
    assert_eq!(funds, [SETTLED_FUNDS[0], Funds { cash: 70, shares: 90 }]);
    let events = cluster.read_events::<LedgerEvent>("settlement");
    let expected_events = [
        LedgerEvent::Deposit { account: BUYER, funds: DEPOSIT },
        LedgerEvent::Deposit { account: SELLER, funds: DEPOSIT },
        LedgerEvent::Trade { buyer: BUYER, seller: SELLER, quantity: 4, price: 7 },
        LedgerEvent::Trade { buyer: BUYER, seller: SELLER, quantity: 6, price: 7 },
        LedgerEvent::Payment { account: SELLER, amount: 1_000, payee: "DE89".into() },
    ];
    assert_eq!(events.len(), expected_events.len(), "{events:?}");
    assert!(expected_events.iter().all(|event| events.contains(event)), "{events:?}");
}

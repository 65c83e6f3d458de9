//! Synchronous access to own objects.

use crate::support::*;

#[test]
fn update_commits_with_the_delivery_and_refuses_aliased_or_foreign_objects() {
    let mut cluster = TestCluster::new(1);
    let [catalog, other_catalog]: [CatalogRef; 2] =
        [(); 2].map(|()| cluster.spawn("test_catalog", &()));
    let [source, destination, foreign] = [catalog, catalog, other_catalog]
        .map(|owner| cluster.call(owner.create_product(10)).unwrap());
    cluster.call(source.move_stock(destination, 4)).unwrap();
    let refused_moves = [
        (destination, 7, "insufficient stock"),
        (source, 1, "of kind Product is already borrowed"),
        (source, 1, "objects/src/catalog.rs:"),
        (foreign, 1, "not an own product"),
        (catalog.cast(), 1, "not an own product"),
    ];
    for (destination, quantity, expected) in refused_moves {
        assert_contains(
            cluster.call(source.move_stock(destination, quantity)).unwrap_err(),
            expected,
        );
    }
    let stocks = [source, destination, foreign].map(|product| cluster.call(product.get_stock()));
    assert_eq!(stocks, [Ok(6), Ok(14), Ok(10)]);
}

#[test]
fn revoked_object_rejects_calls_and_its_handler_becomes_a_dead_letter() {
    let (mut cluster, [counterparty]) = create_probes();
    let bank: BankRef = cluster.spawn("test_bank", &arguments! { balance: 100 });
    let escrow = cluster.call(bank.open_escrow(30, counterparty.into())).unwrap();
    cluster.send(escrow.call_counterparty(vec![Defer(0)]));
    cluster.send(escrow.close());
    assert_eq!(get_reason(cluster.call(escrow.close())), Reason::Revoked);
    cluster.terminate(counterparty);
    cluster.run_until_idle();
    let [dead_letter] = cluster.get_dead_letters(bank).try_into().unwrap();
    assert_eq!(dead_letter.entry_point, "Escrow.refund_after_rejection");
    assert_eq!(cluster.call(bank.get_balance()), Ok(100));
}

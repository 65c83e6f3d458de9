//! Arguments, errors, traps, the manifest and the cost of a delivery.

use vatwork_abi::Syscall;

use crate::support::*;

fn create_counter() -> (TestCluster, CounterRef) {
    let mut cluster = TestCluster::new(1);
    let counter = cluster.spawn("counter_v1", &());
    (cluster, counter)
}

#[test]
fn counter_keeps_its_total_and_gains_reset_in_an_upgrade() {
    let (mut cluster, counter) = create_counter();
    assert_eq!(cluster.call(counter.increment(2)), Ok(2));
    assert!(matches!(get_reason(cluster.call(counter.reset())), Reason::NoSuchMethod { .. }));
    assert_eq!(
        cluster.call(counter.increment(u64::MAX)).unwrap_err().to_string(),
        "total would overflow"
    );
    cluster.upgrade(counter, "counter_v2").unwrap();
    assert_eq!(cluster.call(counter.get()), Ok(2));
    assert_eq!(cluster.call(counter.reset()), Ok(0));
}

#[test]
fn argument_errors_name_the_parameter() {
    let (mut cluster, counter) = create_counter();
    let cases = [
        (arguments! {}, "missing field `amount`"),
        (arguments! { amount: "two" }, "amount: invalid type: string, expected u64"),
        (arguments! { amount: -1 }, "amount: invalid value: integer -1, expected u64"),
        (arguments! { amount: 1, amuont: 2 }, "unknown field `amuont`, expected `amount`"),
    ];
    for (arguments, expected) in cases {
        let outcome = cluster.call(AnyRef::from(counter).invoke::<u64>("increment", &arguments));
        assert_eq!(get_reason(outcome), Reason::InvalidArguments { message: expected.into() });
    }
    let upgrade =
        cluster.upgrade_with(counter, "counter_v2", &arguments! { total: 1 }, Default::default());
    assert_contains(upgrade.unwrap_err(), "unknown field `total`");
    assert_eq!(cluster.call(counter.get()), Ok(0));
}

#[test]
fn unknown_argument_whose_value_is_null_is_ignored() {
    let (mut cluster, counter) = create_counter();
    let arguments = arguments! { amount: 2, note: None::<String> };
    assert_eq!(cluster.call(AnyRef::from(counter).invoke::<u64>("increment", &arguments)), Ok(2));
}

#[test]
fn name_of_the_wrong_kind_is_an_argument_error() {
    let mut cluster = TestCluster::new(1);
    let bank: BankRef = cluster.spawn("test_bank", &arguments! { balance: 1 });
    let escrow = AnyRef::from(cluster.call(bank.open_escrow(1, bank.into())).unwrap());
    let rejection =
        cluster.call(escrow.invoke::<()>("refund", &arguments! { proof: bank })).unwrap_err();
    assert_contains(&rejection, "invalid arguments: proof: object:");
    assert_contains(&rejection, "is not of kind proof");
}

#[test]
fn error_or_panic_rolls_back_every_effect() {
    let (mut cluster, [probe, peer]) = create_probes();
    let cases =
        [(Fail, "requested failure"), (Panic, "panicked at test-components/objects/src/probe.rs:")];
    for (last_action, expected) in cases {
        let actions =
            vec![Record(1), Send(peer, vec![Record(2)]), Log("lost".into()), Exit, last_action];
        cluster.send(probe.run(actions.clone()));
        let rejection = cluster.call(probe.run(actions)).unwrap_err();
        assert!(matches!(rejection, Rejection::Failed(_)));
        assert_contains(rejection, expected);
        assert_contains(cluster.get_dead_letters(probe).pop().unwrap().cause, expected);
    }
    cluster.run_actions(probe, [Log("kept".into())]);
    let [record] = cluster.get_logs(probe).try_into().unwrap();
    assert_eq!(record.message, "kept");
    assert_eq!((cluster.take_labels(probe), cluster.take_labels(peer)), (vec![], vec![]));
}

#[test]
fn object_is_written_only_if_it_changed() {
    let (mut cluster, counter) = create_counter();
    cluster.start_tracing();
    for call in [counter.get(), counter.increment(0), counter.increment(1)] {
        cluster.call(call).unwrap();
    }
    let [get, unchanged, changed] = cluster.get_trace().try_into().unwrap();
    assert_eq!((get.syscalls, unchanged.syscalls), (vec![], vec![]));
    assert!(matches!(changed.syscalls[..], [(Syscall::WriteObject { .. }, _)]));
}

#[test]
fn manifest_describes_the_listed_kinds_only() {
    let mut cluster = TestCluster::new(1);
    let bank: BankRef = cluster.spawn("test_bank", &arguments! { balance: 1 });
    let manifest = cluster.inspect(bank).manifest;
    assert_eq!((manifest.name.as_str(), manifest.root_kind.as_str()), ("test-bank", "Bank"));
    assert!(manifest.kinds.iter().map(|kind| &kind.schema.name).eq(["Bank", "Escrow"]));
    let methods = &manifest.kinds[0].methods;
    assert!(methods.iter().map(|method| &method.name).eq([
        "get_balance",
        "transfer",
        "open_escrow"
    ]));
    let parameter_types = methods[1].parameters.iter().map(|parameter| &parameter.type_name);
    assert!(parameter_types.eq(["String", "u64", "Promise", "bool"]));
    assert_eq!((methods[1].result_type.as_str(), methods[1].is_idempotent), ("u64", true));
}

#[test]
fn untyped_values_round_trip_up_to_the_size_and_nesting_limits() {
    let mut cluster = TestCluster::new(1);
    let catalog: CatalogRef = cluster.spawn("test_catalog", &());
    let product = cluster.call(catalog.create_product(1)).unwrap();
    let values = [
        encode_any((u128::MAX, i128::MIN, 1.5, ByteBuf::from([0, 1]), product, Some(catalog))),
        encode_any("x".repeat(1_000_000)),
        encode_any((0..20_000).map(|index| "y".repeat(index % 70)).collect::<Vec<_>>()),
        (0..63).fold(encode_any(()), |inner, _| encode_any([inner])),
    ];
    for value in values {
        assert!(cluster.call(catalog.echo_value(value.clone())).unwrap() == value);
    }
}

//! Records migrate lazily, across several schema versions.

use vatwork_abi::Syscall;

use crate::support::*;

#[interface]
trait Ledger {
    fn open_accounts(&self, account_count: u32);
    fn get_total(&self, account: u32) -> Option<u64>;
    fn list_totals(&self) -> Vec<u64>;
    fn create_profile(&self, account: u32);
    fn record_visit(&self, account: u32) -> Option<u64>;
    fn export_amount(&self, units: u32) -> AmountRef;
    fn schedule_payment(&self, units: u32, delay: Duration);
    fn get_paid_cents(&self) -> u64;
}

#[interface]
trait Amount {
    fn get_total(&self) -> u64;
}

const ACCOUNT_COUNT: u32 = 1000;

/// A version 2 ledger in which 3 accounts are migrated, and the others and an object are not.
fn create_partly_migrated_ledger() -> (TestCluster, LedgerRef, AmountRef) {
    let mut cluster = TestCluster::new(1);
    let ledger: LedgerRef = cluster.spawn("test_ledger_v1", &());
    cluster.send(ledger.open_accounts(ACCOUNT_COUNT));
    let amount = cluster.call(ledger.export_amount(4)).unwrap();
    cluster.start_tracing();
    cluster.upgrade(ledger, "test_ledger_v2").unwrap();
    for account in [1, 2, 3, 3] {
        assert_eq!(cluster.call(ledger.get_total(account)), Ok(Some(u64::from(account) * 100)));
    }
    let syscalls = cluster.get_trace().into_iter().flat_map(|trace| trace.syscalls);
    assert_eq!(
        syscalls.filter(|(syscall, _)| matches!(syscall, Syscall::PutEntry { .. })).count(),
        3
    );
    (cluster, ledger, amount)
}

fn assert_totals_in_mills(cluster: &mut TestCluster, ledger: LedgerRef, amount: AmountRef) {
    let expected = (0..ACCOUNT_COUNT).map(|units| u64::from(units) * 1000).collect();
    assert_eq!(cluster.call(ledger.list_totals()), Ok(expected));
    assert_eq!(cluster.call(amount.get_total()), Ok(4000));
}

#[test]
fn records_of_every_older_version_read_correctly() {
    let (mut cluster, ledger, amount) = create_partly_migrated_ledger();
    cluster.upgrade(ledger, "test_ledger_v3").unwrap();
    assert_totals_in_mills(&mut cluster, ledger, amount);
    cluster.crash_leader(1);
    assert_totals_in_mills(&mut cluster, ledger, amount);
}

#[test]
fn missing_migration_step_is_refused_until_the_background_pass_has_run() {
    let (mut cluster, ledger, amount) = create_partly_migrated_ledger();
    let error = cluster.upgrade(ledger, "test_ledger_v4").unwrap_err();
    assert_contains(&error, r#"collection entry "Amount" has no migration from schema version=1"#);
    assert_contains(&error, "record_count=997");
    assert_eq!(cluster.inspect(ledger).summary.incarnation, 2);

    cluster.upgrade(ledger, "test_ledger_v3").unwrap();
    let admin = cluster.get_admin(ledger);
    assert_eq!(cluster.call(admin.migrate()), Ok(u64::from(ACCOUNT_COUNT) + 1));
    cluster.upgrade(ledger, "test_ledger_v4").unwrap();
    assert_totals_in_mills(&mut cluster, ledger, amount);
}

#[test]
fn rollback_is_refused_once_newer_records_exist() {
    let (mut cluster, ledger, _) = create_partly_migrated_ledger();
    let options = UpgradeOptions { allow_removed_methods: true, ..Default::default() };
    let rollback = cluster.get_admin(ledger).rollback(&(), options);
    let error: ServiceError = cluster.call(rollback).unwrap_err().get_error().unwrap();
    assert_contains(error, "no migration from schema version=2, which has record_count=3");
}

#[test]
fn handler_context_migrates_and_an_added_field_takes_its_default() {
    for runs_background_pass in [false, true] {
        let mut cluster = TestCluster::new(1);
        let ledger: LedgerRef = cluster.spawn("test_ledger_v1", &());
        cluster.call(ledger.schedule_payment(5, Duration::from_secs(60))).unwrap();
        cluster.upgrade(ledger, "test_ledger_v2").unwrap();
        if runs_background_pass {
            let admin = cluster.get_admin(ledger);
            assert_eq!(cluster.call(admin.migrate()), Ok(1));
        }
        assert_eq!(cluster.call(ledger.get_paid_cents()), Ok(0));
        cluster.advance_time(Duration::from_secs(60));
        assert_eq!(cluster.call(ledger.get_paid_cents()), Ok(500));
    }
}

#[test]
fn collection_that_is_added_as_a_default_field_keeps_its_entries() {
    let mut cluster = TestCluster::new(1);
    let ledger: LedgerRef = cluster.spawn("test_ledger_v1", &());
    cluster.call(ledger.create_profile(1)).unwrap();
    cluster.upgrade(ledger, "test_ledger_v2").unwrap();
    for expected in 1..=3 {
        assert_eq!(cluster.call(ledger.record_visit(1)), Ok(Some(expected)));
    }
}

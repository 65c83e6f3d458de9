//! Only a trap in a method or handler with `#[must_complete]` suspends its component.

use vatwork_sdk::{Reason, prelude::*};
use vatwork_testkit::TestCluster;
use vatwork_types::inspect::ComponentStatus;

use crate::compiler::CURRENT_SDK;

const SOURCE: &str = r#"
    use vatwork_sdk::prelude::*;

    #[data]
    #[derive(Default)]
    pub struct Account {
        balance: u64,
    }

    #[object]
    impl Account {
        pub fn credit(&mut self, amount: u64) {
            self.balance += amount;
        }

        #[must_complete]
        pub fn commit_leg(&mut self, amount: u64) {
            self.balance += amount;
        }

        #[must_complete]
        pub fn commit_lines(&mut self, lines: Vec<Line>) {
            self.balance += lines.len() as u64;
        }

        pub fn schedule(&self, amount: u64, is_leg: bool) {
            let handlers = Self::handlers();
            let handler = if is_leg { handlers.refund_leg(amount) } else { handlers.pay_interest(amount) };
            set_timer(Duration::ZERO, handler);
        }

        #[timer]
        fn pay_interest(&mut self, amount: u64) {
            self.balance += amount;
        }

        #[timer(name = "release_leg")]
        #[must_complete]
        fn refund_leg(&mut self, amount: u64) {
            self.balance += amount;
        }

        pub fn get_teller(&self) -> TellerRef {
            Teller {}.export()
        }

        pub fn get_balance(&self) -> u64 {
            self.balance
        }
    }

    #[data]
    pub struct Line {
        amounts: Option<[u128; 32]>,
    }

    #[data]
    pub struct Teller {}

    #[object(must_complete)]
    impl Teller {
        pub fn credit(&self, amount: u64) {
            Account::update_root(|account| account.balance += amount);
        }
    }

    component!(Account, Teller);
"#;

#[data]
struct EmptyLine {}

#[interface]
trait Account {
    fn commit_lines(&self, lines: Vec<EmptyLine>);
    fn credit(&self, amount: u64);
    fn commit_leg(&self, amount: u64);
    fn schedule(&self, amount: u64, is_leg: bool);
    fn get_teller(&self) -> AccountRef;
    fn get_balance(&self) -> u64;
}

/// The balance is 1, so adding `u64::MAX` traps.
fn create_account() -> (TestCluster, AccountRef) {
    let mut cluster = TestCluster::new(1);
    let module = cluster.upload_wasm(CURRENT_SDK.compile_module(SOURCE).unwrap());
    let spawn = cluster.get_spawner().spawn(module, &(), Default::default());
    let account: AccountRef = cluster.call(spawn).unwrap().root;
    cluster.call(account.credit(1)).unwrap();
    (cluster, account)
}

#[test]
fn valid_argument_that_traps_an_unmarked_entry_point_stops_no_other_caller() {
    let (mut cluster, account) = create_account();
    let rejection = cluster.call(account.credit(u64::MAX)).unwrap_err();
    assert!(matches!(rejection.get_reason(), Reason::Trapped { .. }), "{rejection:?}");
    cluster.send(account.credit(u64::MAX));
    cluster.call(account.schedule(u64::MAX, false)).unwrap();
    cluster.run_until_idle();
    assert_eq!(cluster.call(account.get_balance()), Ok(1));
    let letters = cluster.get_dead_letters(account).into_iter().map(|letter| letter.entry_point);
    assert_eq!(Vec::from_iter(letters), ["credit", "Account.pay_interest"]);
}

#[test]
fn trap_in_a_marked_method_handler_or_kind_holds_its_event() {
    let triggers: [fn(&mut TestCluster, AccountRef) -> _; 3] = [
        |_, account| account.commit_leg(u64::MAX),
        |_, account| account.schedule(u64::MAX, true),
        |cluster, account| cluster.call(account.get_teller()).unwrap().credit(u64::MAX),
    ];
    for trigger in triggers {
        let (mut cluster, account) = create_account();
        let call = trigger(&mut cluster, account);
        cluster.send(call);
        cluster.run_until_idle();
        let summary = cluster.inspect(account).summary;
        assert!(matches!(summary.status, ComponentStatus::Suspended { .. }), "{summary:?}");
        assert_eq!((summary.queued_event_count, summary.dead_letter_count), (1, 0));
    }
}

#[test]
fn arguments_that_exceed_a_limit_while_they_are_decoded_suspend_no_marked_method() {
    let (mut cluster, account) = create_account();
    let commit_lines =
        |count| account.commit_lines(Vec::from_iter((0..count).map(|_| EmptyLine {})));
    cluster.send(commit_lines(100_000));
    cluster.run_until_idle();
    assert_eq!(cluster.get_dead_letters(account).len(), 1);
    let rejection = cluster.call(commit_lines(100_000)).unwrap_err();
    assert!(matches!(rejection.get_reason(), Reason::InvalidArguments { .. }), "{rejection:?}");
    cluster.call(commit_lines(2)).unwrap();
    assert_eq!(cluster.call(account.get_balance()), Ok(3));
}

#[test]
fn upgrade_warns_of_each_removed_mark() {
    let (mut cluster, account) = create_account();
    let unmarked = CURRENT_SDK.compile_module(&SOURCE.replace("#[must_complete]", "")).unwrap();
    let module = cluster.upload_wasm(unmarked);
    let upgrade = cluster.get_admin(account).upgrade(module, &(), Default::default());
    let report = cluster.call(upgrade).unwrap();
    let expected = "no #[must_complete], so a trap is now a rejection or a dead letter in \
                    Account.commit_leg, Account.commit_lines, Account.release_leg";
    assert_eq!(report.warnings, [expected]);
}

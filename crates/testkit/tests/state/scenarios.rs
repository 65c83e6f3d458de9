//! Changes that must not alter a stored value, and changes that must be accepted. The first version
//! is built with the current SDK, and again with the released one.

mod defaults;
mod released_modules;
mod rolled_back_writes;

use serde::Serialize;
use vatwork_engine::describe_module;
use vatwork_sdk::prelude::*;
use vatwork_testkit::TestCluster;

use crate::{
    compiler::{CURRENT_SDK, load_released_module, mark_as_checked},
    slow_starts::create_timed_cluster,
};

const EXCHANGE: &str = include_str!("sources/exchange.rs");
const ORDER_BOOK: &str = include_str!("sources/order_book.rs");

/// A module, or the reason why its build was refused.
type Build = Result<Vec<u8>, String>;

/// Replaces every occurrence of each pattern in `source`.
#[track_caller]
fn edit_source(source: &str, replacements: &[(&str, &str)]) -> String {
    replacements.iter().fold(source.to_owned(), |source, (pattern, replacement)| {
        assert!(source.contains(pattern), "the source lacks pattern={pattern:?}");
        source.replace(pattern, replacement)
    })
}

/// Like `vatwork build`, this validates the module.
fn build_module(source: &str) -> Build {
    let wasm = CURRENT_SDK.compile_module(source)?;
    describe_module(&wasm).map_err(|error| error.to_string())?;
    Ok(wasm)
}

#[track_caller]
fn build_exchange(replacements: &[(&str, &str)]) -> Vec<u8> {
    build_module(&edit_source(EXCHANGE, replacements)).unwrap_or_else(|error| panic!("{error}"))
}

#[track_caller]
fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

struct Deployment {
    cluster: TestCluster,
    root: AnyRef,
    first_module: Vec<u8>,
}

impl Deployment {
    /// Spawns `first_module` and calls its `write_state`.
    fn new(first_module: Vec<u8>) -> Self {
        let mut cluster = create_timed_cluster();
        let (spawner, module) = (cluster.get_spawner(), cluster.upload_wasm(first_module.clone()));
        let root = cluster.call(spawner.spawn(module, &(), Default::default())).unwrap().root;
        let mut deployment = Self { cluster, root, first_module };
        deployment.call_method("write_state");
        deployment
    }

    #[track_caller]
    fn call_method(&mut self, method: &str) {
        self.cluster.call(self.root.invoke::<()>(method, &())).unwrap();
        self.cluster.run_until_idle();
    }

    #[track_caller]
    fn read_state(&mut self) -> String {
        self.cluster.call(self.root.invoke("read_state", &())).unwrap()
    }

    #[track_caller]
    fn assert_state(&mut self, expected: &str) {
        assert_contains(&self.read_state(), expected);
    }

    /// The error is the text of the refusal.
    fn upgrade_with(
        &mut self,
        wasm: &[u8],
        options: UpgradeOptions,
    ) -> Result<UpgradeReport, String> {
        let module = self.cluster.upload_wasm(wasm.to_vec());
        let call = self.cluster.get_admin(self.root).upgrade(module, &(), options);
        self.cluster.call(call).map_err(|rejection| match rejection.get_error() {
            Some(error @ ServiceError::Incompatible { .. }) => error.to_string(),
            error => panic!("expected a report or an incompatibility, not {error:?}: {rejection}"),
        })
    }

    fn upgrade(&mut self, wasm: &[u8]) -> Result<UpgradeReport, String> {
        self.upgrade_with(wasm, UpgradeOptions::default())
    }

    fn roll_back(&mut self) -> Result<UpgradeReport, String> {
        self.upgrade(&self.first_module.clone())
    }

    /// Returns the whole report of a dry run as text.
    #[track_caller]
    fn run_dry_run(&mut self, wasm: &[u8]) -> String {
        let options = UpgradeOptions { dry_run: true, ..Default::default() };
        format!("{:?}", self.upgrade_with(wasm, options).unwrap())
    }

    /// Returns whether the upgrade was accepted. A refusal must name `cause`.
    #[track_caller]
    fn try_upgrade(&mut self, wasm: &[u8], cause: &str) -> bool {
        self.upgrade(wasm).map_err(|refusal| assert_contains(&refusal, cause)).is_ok()
    }

    /// Runs the handlers that `begin_trade` left pending.
    #[track_caller]
    fn finish_trade(&mut self) {
        self.call_method("finish_trade");
        self.cluster.advance_time(Duration::from_secs(3600));
        assert_eq!(self.cluster.get_dead_letters(self.root), []);
    }
}

fn deploy_exchanges() -> impl Iterator<Item = Deployment> {
    let modules = [build_exchange(&[]), load_released_module("exchange", EXCHANGE)];
    // A rollback goes to the rebuilt source.
    let first_module = modules[0].clone();
    modules.into_iter().map(move |module| Deployment {
        first_module: first_module.clone(),
        ..Deployment::new(module)
    })
}

/// Asserts that the upgrade to `wasm` changes no value, and that a refusal names `cause`.
#[track_caller]
fn assert_unchanged_or_refused(wasm: &[u8], cause: &str) {
    for mut exchange in deploy_exchanges() {
        // An upgrade empties the transient map, whose line is the one that starts with "balance".
        let read_durable_state = |exchange: &mut Deployment| -> Vec<String> {
            let state = exchange.read_state();
            state.lines().filter(|line| !line.starts_with("balance")).map(str::to_owned).collect()
        };
        let expected = read_durable_state(&mut exchange);
        exchange.try_upgrade(wasm, cause);
        assert_eq!(read_durable_state(&mut exchange), expected);
    }
}

const ACCOUNT_HEAD: &str = "#[data]\n#[derive(Debug, Default)]\npub struct Account {";
const EXCHANGE_HEAD: &str = "#[data]\n#[derive(Default)]\npub struct Exchange {";

/// Adds optional fields to an entry, to a struct in it and to the root.
const ADDED_FIELDS: [(&str, &str); 5] = [
    ("    terms: Terms,", "terms: Terms, hold: Option<u64>,"),
    ("    days: u32,", "days: u32, #[serde(default)] notes: Vec<String>,"),
    ("    events: Vec<String>,", "events: Vec<String>, #[serde(default)] limits: Map<u32, u64>,"),
    (
        "write_additions(&mut self) {}",
        r#"write_additions(&mut self) {
            self.accounts.update(&1, |account| {
                account.hold = Some(6);
                account.terms.notes.push("net".into());
            });
            self.limits.insert(&1, 70);
        }"#,
    ),
    (r#"format!("events="#, r#"format!("limit={:?}", self.limits.get(&1)), format!("events="#),
];
/// Gives the root and the structs of an entry an `UnknownFields` member.
const CARRIERS: [(&str, &str); 3] = [
    ("    events: Vec<String>,", "events: Vec<String>, unknown: UnknownFields,"),
    ("    terms: Terms,", "terms: Terms, unknown: UnknownFields,"),
    ("    days: u32,", "days: u32, unknown: UnknownFields,"),
];
/// The account after `write_additions` and one `rewrite_records`.
const REWRITTEN_ACCOUNT: &str = r#"Some(Account { balance: 12, limit: Some(500), terms: Terms { days: 1, notes: ["net"] }, hold: Some(6) })"#;

#[test]
fn misnamed_field_of_a_previous_type_does_not_erase_the_value() {
    let replacement = "
        #[data] pub struct AccountV1 { balance: u64, limt: Option<u32>, terms: Terms }
        impl From<AccountV1> for Account {
            fn from(old: AccountV1) -> Self {
                Self { balance: old.balance, limit: old.limt, terms: old.terms }
            }
        }
        #[data(version = 2, previous = AccountV1)] #[derive(Debug, Default)] pub struct Account {";
    assert_unchanged_or_refused(&build_exchange(&[(ACCOUNT_HEAD, replacement)]), "limit");

    let wasm = build_exchange(&[(ACCOUNT_HEAD, &replacement.replace("limt", "limit"))]);
    for mut exchange in deploy_exchanges() {
        exchange.upgrade(&wasm).unwrap();
        exchange.assert_state("limit: Some(500)");
    }
}

#[test]
fn migration_step_applies_to_every_occurrence_of_its_type_or_to_none() {
    let wasm = build_exchange(&[(
        "#[data]\n#[derive(Debug, Default)]\npub struct Amount {",
        "#[data] pub struct AmountV1 { units: u64 }
        impl From<AmountV1> for Amount {
            fn from(old: AmountV1) -> Self { Self { units: old.units * 100 } }
        }
        #[data(version = 2, previous = AmountV1)] #[derive(Debug, Default)] pub struct Amount {",
    )]);
    for mut exchange in deploy_exchanges() {
        let units = if exchange.try_upgrade(&wasm, "Amount") { 500 } else { 5 };
        let amount = format!("Amount {{ units: {units} }}");
        exchange.assert_state(&format!("amounts=(Some({amount}), {amount}, [{amount}])"));
    }
}

#[test]
fn rollback_across_a_raised_version_does_not_drop_an_added_field() {
    let write_hold = "write_additions(&mut self) { self.accounts.update(&1, |account| account.hold = Some(6)); }";
    let added_hold = [ADDED_FIELDS[0], ("write_additions(&mut self) {}", write_hold)];
    let second = build_exchange(&added_hold);
    let raised_head = ACCOUNT_HEAD.replace("data", "data(version = 2, compatible_since = 1)");
    let third = build_exchange(&[added_hold[0], added_hold[1], (ACCOUNT_HEAD, &raised_head)]);
    for mut exchange in deploy_exchanges() {
        exchange.upgrade(&second).unwrap();
        exchange.call_method("write_additions");
        exchange.upgrade(&third).unwrap();
        exchange.try_upgrade(&exchange.first_module.clone(), "Account");
        exchange.call_method("rewrite_records");
        exchange.upgrade(&third).unwrap();
        exchange.assert_state("hold: Some(6)");
    }
}

#[test]
fn collection_that_is_declared_durable_survives_later_upgrades() {
    let raised_head = EXCHANGE_HEAD.replace("data", "data(version = 2, compatible_since = 1)");
    let wasm = build_exchange(&[("TransientMap<", "Map<"), (EXCHANGE_HEAD, &raised_head)]);
    for mut exchange in deploy_exchanges() {
        if exchange.try_upgrade(&wasm, "balances") {
            exchange.call_method("write_state");
            exchange.upgrade(&wasm).unwrap();
        }
        exchange.assert_state("balance=Some(7)");
    }
}

#[test]
fn swapped_fields_of_a_key_do_not_reverse_its_meaning() {
    let raised_head = EXCHANGE_HEAD.replace("data", "data(version = 2, compatible_since = 1)");
    let swap = ("payer: u32,\n    payee: u32,", "payee: u32, payer: u32,");
    assert_unchanged_or_refused(&build_exchange(&[swap, (EXCHANGE_HEAD, &raised_head)]), "debt");
}

#[test]
fn renamed_variant_of_a_key_does_not_hide_its_entry() {
    let renaming = [("    Rmb,", r#"#[serde(rename = "Rmb")] Cny,"#), ("::Rmb", "::Cny")];
    assert_unchanged_or_refused(&build_exchange(&renaming), "Rmb");
}

#[test]
fn untagged_enum_is_refused_at_build_time() {
    let source = format!(
        "{ORDER_BOOK}
        #[data] #[derive(Debug)] #[serde(untagged)]
        pub enum Order {{ Limit {{ quantity: u64, price: u64 }}, Market {{ quantity: u64 }} }}
        fn create_order() -> Order {{ Order::Limit {{ quantity: 1, price: 2 }} }}"
    );
    assert_contains(&build_module(&source).unwrap_err(), "untagged");
}

#[test]
fn changed_outcome_type_does_not_strand_a_pending_watcher() {
    let wasm = build_exchange(&[
        ("Outcome<u64>", "Outcome<Receipt>"),
        ("component!", "#[data] #[derive(Debug)] pub struct Receipt { id: u64 }\ncomponent!"),
    ]);
    // The released SDK does not describe outcomes, so only the current one is checked.
    let mut exchange = Deployment::new(build_exchange(&[]));
    exchange.call_method("begin_trade");
    exchange.try_upgrade(&wasm, "record_receipt");
    exchange.finish_trade();
    exchange.assert_state("Trade { quantity: 4 } got 9");
    exchange.upgrade(&wasm).unwrap();
}

#[test]
fn migration_does_not_forget_the_outcome_type_of_a_pending_watcher() {
    let [first, second, third] = ["fee: Option<u8>", "", "fee: Option<String>"].map(|field| {
        let receipt = format!(
            "#[data] #[derive(Debug)] pub struct Receipt {{ id: u64, {field} }} component!"
        );
        build_exchange(&[
            ("Outcome<u64>", "Outcome<Receipt>"),
            ("AnyValue::new(&9)", "AnyValue::new(&arguments! { id: 9, fee: 2 })"),
            ("component!", &receipt),
        ])
    });
    let mut exchange = Deployment::new(first);
    exchange.call_method("begin_trade");
    exchange.upgrade(&second).unwrap();
    let admin = exchange.cluster.get_admin(exchange.root);
    exchange.cluster.call(admin.migrate()).unwrap();
    exchange.try_upgrade(&third, "fee");
    exchange.finish_trade();
    exchange.assert_state("got Receipt { id: 9");
}

#[test]
fn value_that_serde_cannot_read_back_is_never_stored() {
    let definitions = [
        (
            "flatten",
            "#[data] #[derive(Debug)] pub struct Price { cents: u128 }
            #[data] #[derive(Debug)] pub struct Order { #[serde(flatten)] price: Price }
            fn create_order() -> Order { Order { price: Price { cents: u128::MAX } } }",
        ),
        (
            "tag",
            r#"#[data] #[derive(Debug)] pub struct Price { cents: u128 }
            #[data] #[derive(Debug)] #[serde(tag = "type")] pub enum Order { Limit { price: Price } }
            fn create_order() -> Order { Order::Limit { price: Price { cents: u128::MAX } } }"#,
        ),
        (
            "skip_serializing",
            "#[data] #[derive(Debug)] pub struct Order { #[serde(skip_serializing)] cents: u128 }
            fn create_order() -> Order { Order { cents: u128::MAX } }",
        ),
    ];
    for (attribute, definition) in definitions {
        match build_module(&format!("{ORDER_BOOK}{definition}")) {
            Ok(wasm) => Deployment::new(wasm).assert_state(&u128::MAX.to_string()),
            Err(error) => assert_contains(&error, attribute),
        }
    }
}

#[test]
fn added_fields_survive_a_rollback_and_rewrites_by_the_old_version() {
    let [wasm, rebuilt] = [&ADDED_FIELDS[..], &CARRIERS].map(build_exchange);
    for mut exchange in deploy_exchanges() {
        let report = exchange.run_dry_run(&wasm);
        assert!(!report.contains("irreversible while"), "{report}");
        exchange.upgrade(&wasm).unwrap();
        exchange.call_method("write_additions");

        assert_contains(&exchange.roll_back().unwrap_err(), "with an UnknownFields member");
        exchange.upgrade(&rebuilt).unwrap();
        exchange.call_method("rewrite_records");
        exchange.cluster.crash_leader(1);
        exchange.upgrade(&rebuilt).unwrap();
        exchange.upgrade(&wasm).unwrap();
        exchange.assert_state(&format!("account={REWRITTEN_ACCOUNT}"));
        exchange.assert_state("limit=Some(70)");

        exchange.upgrade(&rebuilt).unwrap();
        exchange.call_method("move_account");
        exchange.upgrade(&wasm).unwrap();
        exchange.assert_state(&format!("account=None\nmoved_account={REWRITTEN_ACCOUNT}"));
    }
}

#[test]
fn record_that_the_old_version_replaces_does_not_inherit_added_fields() {
    let [wasm, rebuilt] = [&ADDED_FIELDS[..], &CARRIERS].map(build_exchange);
    for mut exchange in deploy_exchanges() {
        exchange.upgrade(&wasm).unwrap();
        exchange.call_method("write_additions");
        exchange.upgrade(&rebuilt).unwrap();
        exchange.call_method("write_state");
        exchange.upgrade(&wasm).unwrap();
        exchange.assert_state("terms: Terms { days: 0, notes: [] }, hold: None }");
    }
}

#[test]
fn added_fields_survive_a_downgrade_to_a_module_that_never_ran() {
    let wasm = build_exchange(&ADDED_FIELDS);
    let mut exchange = Deployment::new(wasm.clone());
    exchange.call_method("write_additions");
    exchange.upgrade(&build_exchange(&CARRIERS)).unwrap();
    exchange.call_method("rewrite_records");
    exchange.upgrade(&wasm).unwrap();
    exchange.assert_state(REWRITTEN_ACCOUNT);
}

#[test]
fn added_fields_follow_records_that_the_old_version_exchanges() {
    let swap = (
        "self.accounts.insert(&2, account);",
        "self.accounts.insert(&1, self.accounts.get(&2).unwrap()); self.accounts.insert(&2, account);",
    );
    let second_account =
        ("self.balances.insert(&1, 7);", "self.accounts.insert(&2, Account::default());");
    let wasm = build_exchange(&ADDED_FIELDS);
    let mut exchange =
        Deployment::new(build_exchange(&[&[swap, second_account][..], &CARRIERS].concat()));
    exchange.upgrade(&wasm).unwrap();
    exchange.call_method("write_additions");
    exchange.roll_back().unwrap();
    exchange.call_method("rewrite_records");
    exchange.call_method("move_account");
    exchange.upgrade(&wasm).unwrap();
    exchange.assert_state(&format!("hold: None }})\nmoved_account={REWRITTEN_ACCOUNT}"));
}

#[test]
fn renamed_field_is_not_hidden_by_a_rollback_through_a_version_that_lacks_its_struct() {
    let build_with_fields = |fields: &str, statement: &str| {
        build_exchange(&[
            ("    terms: Terms,", "terms: Terms, lien: Option<Lien>,"),
            (
                "component!",
                &format!("#[data] #[derive(Debug)] pub struct Lien {{ {fields} }} component!"),
            ),
            (
                "write_additions(&mut self) {}",
                &format!("write_additions(&mut self) {{ {statement} }}"),
            ),
        ])
    };
    let second = build_with_fields("sum: Option<u64>", "");
    let third = build_with_fields(
        r#"#[serde(alias = "sum")] total: Option<u64>"#,
        "self.accounts.update(&1, |account| account.lien = Some(Lien { total: Some(6) }));",
    );
    let mut exchange = Deployment::new(build_exchange(&CARRIERS));
    exchange.upgrade(&third).unwrap();
    exchange.call_method("write_additions");
    exchange.roll_back().unwrap();
    assert_contains(&exchange.upgrade(&second).unwrap_err(), "lien.total");
    exchange.upgrade(&third).unwrap();
    exchange.assert_state("total: Some(6)");
}

#[test]
fn dry_run_says_that_a_migration_step_is_irreversible() {
    let wasm = build_exchange(&[(
        ACCOUNT_HEAD,
        "#[data] pub struct AccountV1 { balance: u64, limit: Option<u32>, terms: Terms }
        impl From<AccountV1> for Account {
            fn from(old: AccountV1) -> Self {
                Self { balance: old.balance * 100, limit: old.limit, terms: old.terms }
            }
        }
        #[data(version = 2, previous = AccountV1)] #[derive(Debug, Default)] pub struct Account {",
    )]);
    for mut exchange in deploy_exchanges() {
        assert_contains(&exchange.run_dry_run(&wasm), "irreversible");
        exchange.upgrade(&wasm).unwrap();
        exchange.assert_state("balance: 1000,");
        assert_contains(&exchange.roll_back().unwrap_err(), "Account");
    }
}

#[test]
fn optional_field_can_be_added_to_a_struct_in_a_pending_context() {
    let wasm = build_exchange(&[("    quantity: u64,", "quantity: u64, venue: Option<String>,")]);
    for mut exchange in deploy_exchanges() {
        exchange.call_method("begin_trade");
        exchange.upgrade(&wasm).unwrap();
        exchange.finish_trade();
        exchange.assert_state("Trade { quantity: 4, venue: None } got 9");
        exchange.assert_state("Trade { quantity: 4, venue: None } expired");
    }
}

#[test]
fn optional_field_can_be_added_to_a_struct_parameter() {
    #[derive(Serialize)]
    struct Order {
        size: u64,
    }
    let wasm = build_exchange(&[("    size: u64,", "size: u64, price: Option<u64>,")]);
    for mut exchange in deploy_exchanges() {
        exchange.upgrade(&wasm).unwrap();
        let call =
            exchange.root.invoke::<()>("place_order", &arguments! { order: Order { size: 3 } });
        exchange.cluster.call(call).unwrap();
        exchange.assert_state("Order { size: 3, price: None }");
    }
}

#[test]
fn verdict_that_depends_on_live_records_says_so() {
    let wasm = build_exchange(&[("    quantity: u64,", "quantity: u64, venue: String,")]);
    for mut exchange in deploy_exchanges() {
        assert_contains(&exchange.run_dry_run(&wasm), "live records");
        exchange.call_method("begin_trade");
        assert_contains(&exchange.upgrade(&wasm).unwrap_err(), "venue");
    }
}

#[test]
fn changed_result_type_is_refused_unless_allowed() {
    let wasm = build_exchange(&[("-> i64 {\n        -3", "-> String { String::new()")]);
    for mut exchange in deploy_exchanges() {
        assert_contains(&exchange.upgrade(&wasm).unwrap_err(), "get_position");
        let options = UpgradeOptions { allow_removed_methods: true, ..Default::default() };
        exchange.upgrade_with(&wasm, options).unwrap();
    }
}

#[test]
fn migration_after_a_rollback_rewrites_records_and_keeps_their_added_fields() {
    let [aliased, renamed] = [r#"rename = "cap", alias = "limit""#, r#"rename = "cap""#]
        .map(|options| format!("#[serde({options})] limit: Option<u32>,"));
    let [aliased, renamed] =
        [&aliased, &renamed].map(|field| [("    limit: Option<u32>,", &**field)]);
    let mut exchange = Deployment::new(build_exchange(&ADDED_FIELDS));
    exchange.call_method("write_additions");
    exchange.upgrade(&build_exchange(&[&CARRIERS[..], &aliased].concat())).unwrap();
    let unaliased = build_exchange(&[&CARRIERS[..], &renamed].concat());
    assert_contains(&exchange.upgrade(&unaliased).unwrap_err(), "vatwork migrate");

    let admin = exchange.cluster.get_admin(exchange.root);
    assert_ne!(exchange.cluster.call(admin.migrate()).unwrap(), 0);
    assert_eq!(exchange.cluster.call(admin.migrate()).unwrap(), 0);
    exchange.upgrade(&unaliased).unwrap();
    exchange.cluster.crash_leader(1);
    exchange.upgrade(&build_exchange(&[&ADDED_FIELDS[..], &renamed].concat())).unwrap();
    exchange.assert_state(
        r#"limit: Some(500), terms: Terms { days: 0, notes: ["net"] }, hold: Some(6)"#,
    );
    exchange.assert_state("limit=Some(70)");
}

#[test]
fn module_without_overflow_checks_is_refused() {
    let wrapping = CURRENT_SDK.run_rustc(EXCHANGE, &["-Coverflow-checks=no"]).unwrap();
    let error = describe_module(&mark_as_checked(wrapping)).unwrap_err();
    assert_contains(&error.message, "built without overflow checks");

    let unrecorded = CURRENT_SDK.run_rustc(EXCHANGE, &[]).unwrap();
    assert_contains(&describe_module(&unrecorded).unwrap_err().message, "lacks section");
    describe_module(&mark_as_checked(unrecorded)).unwrap();
}

#[test]
fn changed_default_function_needs_a_migration_and_one_that_traps_still_loads() {
    let [first, second, trapping] = ["1", "2", "{ let _ = Set::<u8>::new(); 2 }"].map(|result| {
        build_exchange(&[
            ("    terms: Terms,", r#"terms: Terms, #[serde(default = "get_fee")] fee: u8,"#),
            ("component!", &format!("fn get_fee() -> u8 {{ {result} }} component!")),
        ])
    });
    let mut exchange = Deployment::new(build_exchange(&[]));
    exchange.upgrade(&first).unwrap();
    assert_contains(&exchange.upgrade(&second).unwrap_err(), "vatwork migrate");
    let admin = exchange.cluster.get_admin(exchange.root);
    exchange.cluster.call(admin.migrate()).unwrap();
    for module in [second, trapping] {
        exchange.upgrade(&module).unwrap();
        exchange.assert_state("fee: 1");
    }
}

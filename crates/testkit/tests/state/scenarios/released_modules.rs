//! Upgrades from and to a module of the released SDK, which declares no layouts.

use std::time::Duration;

use vatwork_sdk::prelude::UpgradeOptions;

use super::{Deployment, assert_contains, build_module, edit_source};
use crate::{compiler::load_released_module, slow_starts::SLICE_CPU_TIME};

const WALLET: &str = include_str!("../sources/wallet.rs");

#[test]
fn migration_step_is_accepted_only_if_it_decodes_every_stored_field() {
    let step = "#[data] pub struct CardV1 { FIELD }
        #[data] pub struct AccountV1 { balance: u64, cards: Vec<(u8, CardV1)> }
        impl From<AccountV1> for Account {
            fn from(AccountV1 { balance, cards }: AccountV1) -> Self {
                let convert = |(id, card): (u8, CardV1)| (id, Card { limit: card.value.map(Into::into) });
                Self { balance: balance * 100, cards: cards.into_iter().map(convert).collect() }
            }
        }
        #[data(version = 2, previous = AccountV1)] #[derive(Debug)] pub struct Account {";
    let load_step = |name, field| {
        let replacement = ("#[data]\n#[derive(Debug)]\npub struct Account {", step);
        load_released_module(name, &edit_source(WALLET, &[replacement, ("FIELD", field)]))
    };
    let misnamed = load_step("wallet-misnamed", r#"#[serde(rename = "limt")] value: Option<u32>"#);
    let narrowed = load_step("wallet-narrowed", r#"#[serde(rename = "limit")] value: Option<u8>"#);
    let correct = load_step("wallet-migrated", r#"#[serde(rename = "limit")] value: Option<u32>"#);
    for first_module in [build_module(WALLET).unwrap(), load_released_module("wallet", WALLET)] {
        let mut wallet = Deployment::new(first_module);
        assert_contains(
            &wallet.upgrade(&misnamed).unwrap_err(),
            "lose their value.cards[][].limit",
        );
        assert_contains(&wallet.upgrade(&narrowed).unwrap_err(), "expected u8");
        SLICE_CPU_TIME.set(Duration::from_millis(20));
        assert_contains(&wallet.upgrade(&correct).unwrap_err(), "more than cpu_time=100ms");
        SLICE_CPU_TIME.set(Duration::ZERO);
        wallet.upgrade(&correct).unwrap();
        wallet.assert_state("balance: 1000, cards: [(1, Card { limit: Some(500) })]");
    }
}

/// A source with an enum key, and the module in which that key has only the same serde name.
fn load_keyed_wallets() -> (String, Vec<u8>) {
    let enum_key = [
        ("Map<u8, u64>", "Map<Currency, u64>"),
        ("rates.insert(&1", "rates.insert(&Currency::Rmb"),
        ("rates.get(&1", "rates.get(&Currency::Rmb"),
    ];
    let source = edit_source(WALLET, &enum_key);
    let renaming = [("    Rmb,", r#"#[serde(rename = "Rmb")] Cny,"#), ("::Rmb", "::Cny")];
    let renamed = load_released_module("wallet-renamed", &edit_source(&source, &renaming));
    (source, renamed)
}

fn create_confirming_options() -> UpgradeOptions {
    UpgradeOptions { allow_removed_methods: true, ..Default::default() }
}

#[test]
fn stored_key_must_have_a_variant_of_the_rebuilt_module() {
    let (source, renamed) = load_keyed_wallets();
    let mut wallet = Deployment::new(renamed);
    let refusal = wallet.upgrade_with(&build_module(&source).unwrap(), create_confirming_options());
    assert_contains(&refusal.unwrap_err(), r#"a key with the variant "Cny""#);
}

#[test]
fn awaited_struct_must_be_confirmed_in_an_upgrade_that_changes_nothing_else() {
    let source = edit_source(WALLET, &[("Outcome<u64>", "Outcome<Card>")]);
    let extended = edit_source(&source, &[("limit: Option<u32>,", "limit: Option<u64>,")]);
    let [rebuilt, extended] =
        [source.clone(), extended].map(|source| build_module(&source).unwrap());
    let mut wallet = Deployment::new(load_released_module("wallet-awaiting", &source));
    wallet.run_dry_run(&rebuilt);
    wallet.call_method("begin_payment");
    let expected = "the types of the values that they await";
    assert_contains(&wallet.upgrade(&rebuilt).unwrap_err(), expected);
    assert_contains(
        &wallet.upgrade_with(&extended, create_confirming_options()).unwrap_err(),
        expected,
    );
    wallet.upgrade_with(&rebuilt, create_confirming_options()).unwrap();
    wallet.upgrade(&extended).unwrap();
}

#[test]
fn nested_type_is_trusted_only_to_a_module_that_the_component_has_run() {
    let step = "#[data] pub struct CardV1 { limit: Option<u32> }
        impl From<CardV1> for Card {
            fn from(old: CardV1) -> Self { Self { limit: old.limit.map(|limit| limit * 100) } }
        }
        #[data(version = 2, previous = CardV1)] #[derive(Debug)] pub struct Card {";
    let source = edit_source(WALLET, &[("#[data]\n#[derive(Debug)]\npub struct Card {", step)]);
    let mut wallet = Deployment::new(load_released_module("wallet", WALLET));
    let refusal = wallet.upgrade(&load_released_module("wallet-nested", &source)).unwrap_err();
    assert_contains(&refusal, "whether a nested type has a migration step");
}

#[test]
fn enum_key_is_trusted_only_to_a_module_that_the_component_has_run() {
    let (source, renamed) = load_keyed_wallets();
    let mut wallet = Deployment::new(load_released_module("wallet-keyed", &source));
    assert_contains(&wallet.upgrade(&renamed).unwrap_err(), "rebuild it with the current SDK");
    wallet.upgrade(&build_module(&source).unwrap()).unwrap();
    wallet.roll_back().unwrap();
    wallet.assert_state("rate=Some(8)");
}

#[test]
fn pending_watcher_is_trusted_only_to_a_module_that_the_component_has_run() {
    let (rebuilt, released) =
        (build_module(WALLET).unwrap(), load_released_module("wallet", WALLET));
    let mut wallet = Deployment::new(rebuilt.clone());
    wallet.call_method("begin_payment");
    assert_contains(&wallet.upgrade(&released).unwrap_err(), "which outcomes the handler takes");

    let mut wallet = Deployment::new(released);
    wallet.upgrade(&rebuilt).unwrap();
    wallet.call_method("begin_payment");
    wallet.roll_back().unwrap();
}

#[test]
fn rollback_between_released_modules_must_be_confirmed_while_a_watcher_is_pending() {
    let source = edit_source(WALLET, &[("Outcome<u64>", "Outcome<Card>")]);
    let (first, second) =
        (load_released_module("wallet-awaiting", &source), load_released_module("wallet", WALLET));
    let mut wallet = Deployment::new(first.clone());
    wallet.upgrade_with(&second, create_confirming_options()).unwrap();
    wallet.run_dry_run(&first);
    wallet.call_method("begin_payment");
    assert_contains(&wallet.roll_back().unwrap_err(), "which outcomes the handler takes");
    wallet.upgrade_with(&first, create_confirming_options()).unwrap();
}

//! Upgrades from a module of the SDK of release 0.1, which declares no layouts.

use vatwork_engine::describe_module;
use vatwork_sdk::prelude::*;

use super::{Deployment, assert_contains, build_module, edit_source};
use crate::compiler::{hide_sdk, load_released_module, read_released_module};

const WALLET: &str = include_str!("../sources/wallet.rs");

#[test]
fn module_of_an_old_sdk_is_refused_by_the_upload_a_spawn_and_an_upgrade() {
    let (wasm, expected) = (read_released_module("wallet", WALLET), "built with an SDK before 0.3");
    assert_contains(&describe_module(&wasm).unwrap_err().message, expected);
    let mut wallet = Deployment::new(build_module(WALLET).unwrap());
    let (state, cluster) = (wallet.read_state(), &mut wallet.cluster);
    let module = cluster.upload_wasm(wasm);
    let spawn = cluster.get_spawner().spawn::<AnyRef>(module, &(), Default::default());
    let upgrade = cluster.get_admin(wallet.root).upgrade(module, &(), Default::default());
    for rejection in [cluster.call(spawn).map(drop), cluster.call(upgrade).map(drop)] {
        let error: ServiceError = rejection.unwrap_err().get_error().unwrap();
        assert_contains(&error.to_string(), expected);
    }
    assert_eq!(wallet.read_state(), state);
}

#[test]
fn rollback_to_a_module_without_layouts_is_refused() {
    let mut wallet = Deployment::new(load_released_module("wallet", WALLET));
    let state = wallet.read_state();
    let report = wallet.upgrade(&build_module(WALLET).unwrap()).unwrap();
    assert_contains(&report.warnings[0], "irreversible");
    assert_contains(&wallet.roll_back().unwrap_err(), "declares no layouts");
    assert_eq!(wallet.read_state(), state);
}

fn create_confirming_options() -> UpgradeOptions {
    UpgradeOptions { allow_removed_methods: true, ..Default::default() }
}

#[test]
fn stored_key_must_have_a_variant_of_the_rebuilt_module() {
    let enum_key = [
        ("Map<u8, u64>", "Map<Currency, u64>"),
        ("rates.insert(&1", "rates.insert(&Currency::Rmb"),
        ("rates.get(&1", "rates.get(&Currency::Rmb"),
    ];
    let source = edit_source(WALLET, &enum_key);
    let rebuilt = build_module(&source).unwrap();
    let renaming = [("    Rmb,", r#"#[serde(rename = "Rmb")] Cny,"#), ("::Rmb", "::Cny")];
    let renamed = load_released_module("wallet-renamed", &edit_source(&source, &renaming));
    let refusal = Deployment::new(renamed).upgrade_with(&rebuilt, create_confirming_options());
    assert_contains(&refusal.unwrap_err(), r#"a key with the variant "Cny""#);

    let mut wallet = Deployment::new(load_released_module("wallet-keyed", &source));
    wallet.upgrade(&rebuilt).unwrap();
    wallet.assert_state("rate=Some(8)");
}

#[test]
fn awaited_struct_must_be_confirmed_in_an_upgrade_that_changes_nothing_else() {
    let source = edit_source(WALLET, &[("Outcome<u64>", "Outcome<Card>")]);
    let extended = edit_source(&source, &[("limit: Option<u32>,", "limit: Option<u64>,")]);
    let [rebuilt, extended] =
        [source.clone(), extended].map(|source| hide_sdk(build_module(&source).unwrap()));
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

//! Defaults that need a delivery, or that are large.

use vatwork_engine::describe_module;
use vatwork_sdk::prelude::UpgradeOptions;

use super::{Deployment, assert_contains, build_module, edit_source};
use crate::compiler::{CURRENT_SDK, skip_build_checks};

const IDLE_RECORD: &str = include_str!("../sources/idle_record.rs");

/// Adds a field of `field_type` that defaults to `expression`. `build_number` changes only the module's hash.
/// The module is not validated.
fn build_with_default(field_type: &str, expression: &str, build_number: u8) -> Vec<u8> {
    let field = format!(r#"#[serde(default = "get_added")] added: {field_type},"#);
    let definitions = format!(
        "#[data] pub struct Holder {{ limit: u8, items: Map<u8, u8> }}
        fn get_added() -> {field_type} {{ std::hint::black_box({build_number}); {expression} }}
        component!"
    );
    let replacements = [
        ("// ADDED_FIELD", &*field),
        ("// SET_FIELD", "added: get_added(),"),
        ("component!", &definitions),
    ];
    CURRENT_SDK
        .compile_module(&edit_source(IDLE_RECORD, &replacements))
        .unwrap_or_else(|error| panic!("{error}"))
}

/// `VALUE` in `expression` is changed. Unless `is_known`, the module is refused, and if it were of the 0.3 SDK, a
/// rebuild with the same value would need a migration.
#[track_caller]
fn assert_change_needs_migration(field_type: &str, expression: &str, is_known: bool) {
    let [first, rebuilt, changed] = [("1", 1), ("1", 2), ("2", 1)].map(|(value, build_number)| {
        let wasm =
            build_with_default(field_type, &expression.replace("VALUE", value), build_number);
        if is_known {
            return wasm;
        }
        let refusal = describe_module(&wasm).unwrap_err().message;
        assert_contains(&refusal, ".added is neither a constant nor an empty collection");
        skip_build_checks(wasm)
    });
    let mut ledger = Deployment::new(build_module(IDLE_RECORD).unwrap());
    ledger.upgrade(&first).unwrap();
    ledger.upgrade(&first).unwrap();
    assert_eq!(ledger.try_upgrade(&rebuilt, "vatwork migrate"), is_known);
    assert_contains(&ledger.upgrade(&changed).unwrap_err(), "vatwork migrate");
    let admin = ledger.cluster.get_admin(ledger.root);
    ledger.cluster.call(admin.migrate()).unwrap();
    ledger.upgrade(&changed).unwrap();
}

#[test]
fn default_that_holds_an_empty_collection_is_compared() {
    assert_change_needs_migration("Holder", "Holder { limit: VALUE, items: Map::new() }", true);
}

#[test]
fn default_that_reads_the_time_is_refused() {
    assert_change_needs_migration("u64", "get_unix_time_us() + VALUE", false);
}

#[test]
fn default_above_the_declared_size_is_compared() {
    let [first, rebuilt, changed] = [("1", 1), ("1", 2), ("2", 1)].map(|(value, build_number)| {
        build_with_default("String", &format!("{value:?}.repeat(1_100_000)"), build_number)
    });
    let mut ledger = Deployment::new(build_module(IDLE_RECORD).unwrap());
    ledger.upgrade(&first).unwrap();
    ledger.upgrade(&rebuilt).unwrap();
    assert_contains(&ledger.upgrade(&changed).unwrap_err(), "default may differ");
    let admin = ledger.cluster.get_admin(ledger.root);
    ledger.cluster.call(admin.suspend()).unwrap();
    let options = UpgradeOptions {
        allow_removed_methods: true,
        confirm_defaults: true,
        ..Default::default()
    };
    assert_contains(&ledger.upgrade_with(&changed, options).unwrap_err(), "keep the default");
}

#[test]
fn default_that_fills_a_collection_is_refused() {
    let expression = "let mut items = Map::new(); items.insert(&0, VALUE); items";
    assert_change_needs_migration("Map<u8, u8>", expression, false);
}

#[test]
fn default_with_a_time_threshold_is_refused() {
    assert_change_needs_migration(
        "bool",
        "get_unix_time_us() > 1_800_000_000_000_000 + VALUE",
        false,
    );
}

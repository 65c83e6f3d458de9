//! Defaults that need a delivery, or that are large.

use super::{Deployment, assert_contains, build_module, edit_source};

const IDLE_RECORD: &str = include_str!("../sources/idle_record.rs");

/// Adds a field of `field_type` that defaults to `expression`. `build_number` changes only the module's hash.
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
    build_module(&edit_source(IDLE_RECORD, &replacements)).unwrap_or_else(|error| panic!("{error}"))
}

/// `VALUE` in `expression` is changed. A rebuild with the same value needs a migration unless `is_known`.
#[track_caller]
fn assert_change_needs_migration(field_type: &str, expression: &str, is_known: bool) {
    let [first, rebuilt, changed] = [("1", 1), ("1", 2), ("2", 1)].map(|(value, build_number)| {
        build_with_default(field_type, &expression.replace("VALUE", value), build_number)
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
fn default_that_reads_the_time_is_unknown() {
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
}

#[test]
fn default_that_fills_a_collection_is_unknown() {
    let expression = "let mut items = Map::new(); items.insert(&0, VALUE); items";
    assert_change_needs_migration("Map<u8, u8>", expression, false);
}

#[test]
fn default_with_a_time_threshold_is_unknown() {
    assert_change_needs_migration(
        "bool",
        "get_unix_time_us() > 1_800_000_000_000_000 + VALUE",
        false,
    );
}

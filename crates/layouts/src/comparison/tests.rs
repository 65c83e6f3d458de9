#![allow(dead_code, unreachable_patterns)]

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use vatwork_abi::{
    Manifest,
    layout::{Layouts, NamedType, Type, TypeIndex},
};
use vatwork_sdk::prelude::*;

use super::{Effect, Usage, compare_types};
use crate::{
    Budget, TooComplex,
    records::{compare_records, list_record_problems},
    test_support::*,
};

fn list_problems<Old: Data, New: Data>() -> Vec<String> {
    let old = describe_module(create_state_manifest::<(Old,)>());
    let new = describe_module(create_state_manifest::<(New,)>());
    let differences = compare_records(&get_root_owner(), &old, &new, &Budget::default());
    list_record_problems(&differences.unwrap().unwrap())
}

#[track_caller]
fn assert_accepted<Old: Data, New: Data>() {
    assert_eq!(list_problems::<Old, New>(), [""; 0]);
}

#[track_caller]
fn assert_refused<Old: Data, New: Data>(expected: &str) {
    assert_mentioned(&list_problems::<Old, New>(), expected);
}

#[data]
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Order {
    quantity: u32,
}

#[data]
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct NotedOrder {
    quantity: u32,
    note: Option<String>,
}

#[test]
fn type_that_reads_every_old_value_unchanged_is_accepted() {
    assert_accepted::<u32, u64>();
    assert_accepted::<u32, i64>();
    assert_accepted::<f32, f64>();
    assert_accepted::<char, String>();
    assert_accepted::<Order, Option<Box<Order>>>();
    assert_accepted::<VecDeque<u8>, Vec<u16>>();
    assert_accepted::<BTreeSet<u8>, Vec<u8>>();
    assert_accepted::<Vec<Order>, AnyValue>();
}

#[test]
fn type_that_could_lose_or_change_a_value_is_refused() {
    assert_refused::<u64, u32>(r#"changes type from "u64" to "u32""#);
    assert_refused::<u32, i32>("changes type");
    assert_refused::<i8, u64>("changes type");
    assert_refused::<u64, f64>("changes type");
    assert_refused::<Option<u8>, u8>("changes type");
    assert_refused::<(), Option<()>>("changes type");
    assert_refused::<Vec<u8>, BTreeSet<u8>>("changes type");
    assert_refused::<Vec<u8>, ByteBuf>("changes type");
    assert_refused::<[u8; 2], [u8; 3]>("changes type");
    assert_refused::<AnyValue, u8>("changes type");
    assert_refused::<Promise<u64>, Promise<Order>>(r#""[0][value]" changes type"#);
}

#[test]
fn optional_field_can_be_added_at_any_depth_and_removed_outside_keys() {
    type Path<T> = Option<BTreeMap<u8, Result<Box<T>, u8>>>;
    assert_accepted::<(Path<Order>, Vec<Order>), (Path<NotedOrder>, Vec<NotedOrder>)>();
    assert_accepted::<Path<NotedOrder>, Path<Order>>();
    assert_accepted::<Vec<NotedOrder>, Vec<Order>>();
    assert_refused::<BTreeSet<NotedOrder>, BTreeSet<Order>>("could make two equal");
    assert_refused::<BTreeMap<NotedOrder, u8>, BTreeMap<Order, u8>>("could make two equal");
}

#[test]
fn struct_with_unknown_fields_can_lose_an_optional_field_at_any_path() {
    #[data]
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    struct Carrier {
        quantity: u32,
        unknown: UnknownFields,
    }
    #[data(version = 2, compatible_since = 1)]
    struct Dropping {
        quantity: u32,
        unknown: UnknownFields,
    }
    assert_accepted::<(NotedOrder, Vec<NotedOrder>), (Carrier, Vec<Carrier>)>();
    assert_accepted::<Vec<Carrier>, Vec<Order>>();
    assert_refused::<BTreeSet<NotedOrder>, BTreeSet<Carrier>>("could make two equal");
    assert_refused::<NotedOrder, Dropping>("UnknownFields would keep it");
}

#[test]
fn field_changes_that_lose_a_value_are_refused() {
    #[data]
    struct Priced {
        quantity: u32,
        price: u64,
    }
    #[data]
    #[serde(deny_unknown_fields)]
    struct Strict {
        quantity: u32,
    }
    #[data]
    struct Misspelled {
        quantity: u32,
        notes: Option<String>,
    }
    #[data]
    #[serde(rename_all = "UPPERCASE", default)]
    #[derive(Default)]
    struct Uppercase {
        note: Option<String>,
    }
    #[data]
    struct Lowercase {
        note: Option<String>,
    }
    assert_refused::<Order, Priced>("is added without a default");
    assert_refused::<Priced, Order>("is removed without a new schema version");
    assert_refused::<NotedOrder, Strict>("denies unknown fields");
    assert_refused::<NotedOrder, Misspelled>(r#""[0].note" is removed while "[0].notes" is added"#);
    assert_refused::<Lowercase, Uppercase>(r#""[0].NOTE" is added"#);
}

#[test]
fn alias_renames_a_field_unless_it_merges_two() {
    #[data]
    struct Renamed {
        #[serde(alias = "quantity")]
        size: u32,
    }
    #[data]
    struct Both {
        quantity: u32,
        size: u32,
    }
    assert_accepted::<Order, Renamed>();
    assert_refused::<Both, Renamed>("like another field");
}

#[test]
fn omitted_empty_value_must_be_read_as_empty() {
    fn get_default_note() -> Option<String> {
        Some("none".into())
    }
    #[data]
    struct Omitting {
        #[serde(skip_serializing_if = "Option::is_none")]
        note: Option<String>,
    }
    #[data]
    struct Plain {
        note: Option<String>,
    }
    #[data]
    struct Defaulting {
        #[serde(default = "get_default_note")]
        note: Option<String>,
    }
    assert_accepted::<Omitting, Plain>();
    assert_accepted::<Plain, Defaulting>();
    assert_refused::<Omitting, Defaulting>("would not be read as empty");
}

#[test]
fn omitted_sequence_cannot_become_a_type_with_its_own_default() {
    #[data]
    struct Omitting {
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        venues: Vec<u8>,
    }
    #[data]
    struct Venues(Vec<u8>);
    impl Default for Venues {
        fn default() -> Self {
            Self(vec![9])
        }
    }
    #[data]
    struct Wrapping {
        #[serde(default)]
        venues: Venues,
    }
    assert_refused::<Omitting, Wrapping>("would not be read as empty");
}

#[test]
fn enum_can_gain_and_reorder_variants_but_not_lose_or_retag_them() {
    #[data]
    enum Old {
        Market { quantity: u32 },
        Cancel,
    }
    #[data]
    enum New {
        Cancel,
        Stop(u64),
        Market { quantity: u64 },
    }
    #[data]
    #[serde(tag = "type")]
    enum Tagged {
        Market { quantity: u32 },
        Cancel,
    }
    #[data]
    enum Filled {
        Market { quantity: u32 },
        Cancel(Option<u8>),
    }
    assert_accepted::<Old, New>();
    assert_refused::<New, Old>(r#""[0]::Stop" is removed"#);
    assert_refused::<Old, Tagged>("changes its tagging");
    assert_refused::<Old, Filled>("changes whether it has fields");
}

#[test]
fn nested_type_must_read_its_stored_version_without_a_step() {
    #[data(key)]
    struct Units(u64);
    #[data(key, version = 2, previous = Units)]
    struct Cents(u64);
    impl From<Units> for Cents {
        fn from(units: Units) -> Self {
            Self(units.0 * 100)
        }
    }
    #[data(version = 2, compatible_since = 1)]
    struct Wide(u128);
    let expected = "changes from version 1 to 2 of Cents";
    assert_refused::<Units, Cents>(expected);
    assert_refused::<u64, Cents>(expected);
    assert_refused::<Vec<Option<Box<Units>>>, Vec<Option<Box<Cents>>>>(expected);
    assert_refused::<Set<Units>, Set<Cents>>(expected);
    assert_refused::<Promise<Units>, Promise<Cents>>(expected);
    assert_refused::<Cents, Units>("changes from version 2 to 1");
    assert_accepted::<Units, Wide>();
    assert_accepted::<Cents, Cents>();
}

#[test]
fn collection_keeps_its_kind_durability_key_and_value_name() {
    #[data(key)]
    struct Debt {
        payer: u32,
        payee: u32,
    }
    #[data(key)]
    struct Swapped {
        payee: u32,
        payer: u32,
    }
    #[data(key)]
    struct Payer(u32);
    #[data(key)]
    struct Payee(u32);
    #[data(key)]
    enum Currency {
        Rmb,
    }
    #[data(key)]
    enum Renamed {
        #[serde(rename = "Rmb")]
        Cny,
    }
    #[data(key)]
    enum Extended {
        Eur,
        Rmb,
    }
    assert_refused::<TransientMap<u8, u8>, Map<u8, u8>>("keeps the durability");
    assert_refused::<Queue<u8>, TransientQueue<u8>>("keeps the durability");
    assert_refused::<Map<u64, u8>, Queue<u8>>("changes type");
    assert_refused::<Set<u8>, Map<u8, ()>>("changes type");
    assert_refused::<Set<u32>, Set<u64>>(r#""[0][key]" changes type"#);
    assert_refused::<Set<Debt>, Set<Swapped>>("stored by position");
    assert_refused::<Set<(Payer, Payee)>, Set<(Payee, Payer)>>("changes the position");
    assert_refused::<Set<Currency>, Set<Renamed>>("stores the Rust name");
    assert_refused::<Map<u8, u32>, Map<u8, u64>>("changes the name of its value type");
    assert_accepted::<Set<Currency>, Set<Extended>>();
    assert_accepted::<Set<u32>, Set<Payer>>();
    assert_accepted::<TransientMap<u8, u8>, TransientMap<String, Order>>();
}

#[test]
fn recursive_types_are_compared_through_their_cycles() {
    #[data]
    struct Tree<T: Data> {
        value: T,
        children: Vec<Tree<T>>,
    }
    #[data]
    struct Unrolled {
        value: u32,
        children: Vec<Tree<u8>>,
    }
    assert_accepted::<Tree<u32>, Tree<u64>>();
    assert_refused::<Tree<u32>, Unrolled>(r#""[0].children[].value" changes type"#);
}

/// A module whose root has the type at index 0 of `types`.
fn create_graph_manifest(types: Vec<Type>) -> Manifest {
    let mut manifest = create_state_manifest::<u8>();
    let layouts = manifest.layouts.as_mut().unwrap();
    layouts.records.iter_mut().for_each(|record| record.value = TypeIndex(0));
    layouts.records.iter_mut().for_each(|record| record.input = None);
    *layouts = Layouts { types, ..layouts.clone() };
    manifest
}

fn count_steps(old: Vec<Type>, new: Vec<Type>) -> Result<usize, TooComplex> {
    let [old, new] = [old, new].map(|types| describe_module(create_graph_manifest(types)));
    let budget = Budget::default();
    compare_records(&get_root_owner(), &old, &new, &budget).map(|_| budget.get_step_count())
}

#[test]
fn exponentially_many_paths_cost_one_visit_for_each_type() {
    let pairs = (1..=10_000).map(|next| Type::Tuple(vec![TypeIndex(next); 2]));
    let types: Vec<_> = pairs.chain([Type::Scalar("u8".into())]).collect();
    assert!(count_steps(types.clone(), types).unwrap() < 30_000);
}

#[test]
fn graphs_with_too_many_pairs_or_an_endless_wrapper_exhaust_the_budget() {
    let create_cycle =
        |length| (1..=length).map(|next| Type::Sequence(TypeIndex(next % length))).collect();
    assert_eq!(count_steps(create_cycle(9973), create_cycle(10_007)), Err(TooComplex));
    let (name, body) = ("Loop".into(), TypeIndex(0));
    let wrapper =
        Type::Named(NamedType { name, version: 1, compatible_since: 1, previous: None, body });
    assert_eq!(count_steps(vec![wrapper.clone()], vec![wrapper]), Err(TooComplex));
}

#[test]
fn malformed_layouts_are_refused_when_the_module_is_loaded() {
    #[data]
    struct Colliding {
        #[serde(alias = "second")]
        first: u8,
        second: u8,
    }
    #[data]
    struct Payload {
        kind: u8,
    }
    #[data]
    #[serde(tag = "kind")]
    enum Shadowed {
        Only(Payload),
    }
    #[data]
    #[serde(tag = "kind")]
    enum Scalar {
        Only(u8),
    }
    let mut missing_record = create_state_manifest::<u8>();
    missing_record.layouts.as_mut().unwrap().records.pop();
    for (manifest, expected) in [
        (create_graph_manifest(vec![Type::Sequence(TypeIndex(1))]), "index=1 is outside"),
        (missing_record, "do not match"),
        (create_state_manifest::<Colliding>(), r#"two fields that are named "second""#),
        (create_state_manifest::<Shadowed>(), "has the name of its enum's tag"),
        (create_state_manifest::<Scalar>(), "must hold a struct"),
    ] {
        let error = vatwork_types::manifest::decode_manifest(&encode_manifest(&manifest));
        assert_mentioned(&[error.unwrap_err()], expected);
    }
}

#[test]
fn promised_argument_that_still_decodes_must_keep_its_meaning() {
    fn is_reinterpreted<Old: Data, New: Data>() -> bool {
        let old = describe_module(create_state_manifest::<(Promise<Old>,)>());
        let new = describe_module(create_state_manifest::<(Promise<New>,)>());
        let [old, new] =
            [&*old, &*new].map(|module| (module, module.get_layouts().records[0].value));
        let differences = compare_types(old, new, Usage::Arguments, &Budget::default()).unwrap();
        differences.iter().any(|difference| difference.effect == Effect::ReinterpretsMessages)
    }
    #[data(version = 2)]
    struct Defaulted {
        lot_count: Option<u32>,
    }
    #[data(version = 2)]
    struct Disjoint {
        lot_count: u32,
    }
    #[data]
    struct Renamed {
        quantity: u32,
        comment: Option<String>,
    }
    #[data]
    struct Aliased {
        quantity: u32,
        #[serde(alias = "note")]
        comment: Option<String>,
    }
    assert!(is_reinterpreted::<Order, Defaulted>());
    assert!(is_reinterpreted::<NotedOrder, Renamed>());
    assert!(is_reinterpreted::<Aliased, Renamed>());
    assert!(!is_reinterpreted::<NotedOrder, Aliased>());
    assert!(!is_reinterpreted::<Order, Disjoint>());
}

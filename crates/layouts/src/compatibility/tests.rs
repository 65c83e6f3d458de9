#![allow(dead_code)]

mod idle_records;
mod shared_entries;

use std::rc::Rc;

use vatwork_abi::{Manifest, Record, SchemaOwner, codec::encode_value, layout::Type};
use vatwork_sdk::prelude::*;

use super::{Verdict, check_upgrade};
use crate::{
    Budget, SchemaIndex,
    description::ModuleDescription,
    extend_schemas,
    records::{Modules, RecordCheck, create_first_stamps, infer_stamps},
    sample::RecordSample,
    stamps::{RecordCounts, Stamps},
    test_support::*,
};

/// What the kernel keeps about one component for its checks.
struct Component {
    /// Newest first.
    history: Vec<Rc<ModuleDescription>>,
    schemas: Rc<[SchemaOwner]>,
    stamps: Stamps,
    extended_layouts: Modules,
    counts: RecordCounts,
    sample: RecordSample,
    allows_broken_callers: bool,
    are_defaults_confirmed: bool,
    can_migrate: bool,
}

impl Component {
    fn new(manifest: Manifest) -> Self {
        let (schemas, module) = (extend_schemas(&[], &manifest), describe_module(manifest));
        let stamps = create_first_stamps(&module, &schemas, &Budget::default()).unwrap();
        let (counts, sample, allows_broken_callers) = Default::default();
        Self {
            history: vec![module],
            schemas,
            stamps,
            extended_layouts: Modules::new(),
            counts,
            sample,
            allows_broken_callers,
            are_defaults_confirmed: false,
            can_migrate: true,
        }
    }

    /// With one record of the kind `Root`.
    fn with_record(manifest: Manifest) -> Self {
        let mut component = Self::new(manifest);
        component.add_record(&get_root_owner());
        component
    }

    fn get_schema_index(&self, owner: &SchemaOwner) -> SchemaIndex {
        SchemaIndex(self.schemas.iter().position(|known| known == owner).unwrap())
    }

    /// Returns the record's stamp number.
    fn add_record(&mut self, owner: &SchemaOwner) -> u32 {
        let schema = self.get_schema_index(owner);
        let number = self.stamps.find_writer(schema).unwrap().number;
        *self.counts.entry((schema, number)).or_default() += 1;
        number
    }

    /// Adds a record of the kind `Root` that the check can read.
    fn add_sampled_record(&mut self, state: impl Data) {
        let value = encode_value(&([(); 0], state)).unwrap();
        let schema_version = self.add_record(&get_root_owner());
        self.sample.add_record(SchemaIndex(0), Record { schema_version, value });
    }

    /// Replaces every record by one of the kind `Root` that the running module writes.
    fn rewrite_records(&mut self) {
        let writer = self.stamps.find_writer(SchemaIndex(0)).unwrap();
        self.counts = [((SchemaIndex(0), writer.number), 1)].into();
    }

    fn try_upgrade(&mut self, manifest: Manifest) -> Verdict {
        let (schemas, new) = (extend_schemas(&self.schemas, &manifest), describe_module(manifest));
        let modules = self.history.iter().chain([&new]).map(|module| (module.hash, module.clone()));
        let (verdict, layouts) = check_upgrade(&RecordCheck {
            running: &self.history[0],
            new: &new,
            modules: &Modules::from_iter(modules.chain(self.extended_layouts.clone())),
            schemas: &schemas,
            stamps: &self.stamps,
            counts: &self.counts,
            get_sample: &|| &self.sample,
            allows_broken_callers: self.allows_broken_callers,
            are_defaults_confirmed: self.are_defaults_confirmed,
            can_migrate: self.can_migrate,
            has_freed_root_kind: false,
            budget: &Budget::default(),
        })
        .unwrap();
        if verdict.problems.is_empty() {
            self.history.insert(0, new);
            (self.schemas, self.stamps) = (schemas, layouts.stamps);
            self.extended_layouts.extend(layouts.extended);
        }
        verdict
    }

    #[track_caller]
    fn upgrade(&mut self, manifest: Manifest) -> Verdict {
        let verdict = self.try_upgrade(manifest);
        assert_eq!(verdict.problems, [""; 0]);
        verdict
    }

    #[track_caller]
    fn assert_refused(&mut self, manifest: Manifest, expected: &str) {
        assert_mentioned(&self.try_upgrade(manifest).problems, expected);
    }
}

fn declare_state<T: Data>() -> Manifest {
    create_state_manifest::<T>()
}

fn infer_state<T: Data>() -> Manifest {
    remove_layouts(create_state_manifest::<T>())
}

#[data]
struct Plain {
    balance: u64,
}

#[data]
struct WithHold {
    balance: u64,
    hold: Option<u64>,
}

#[data]
struct WithFee {
    balance: u64,
    fee: Option<u64>,
}

/// Defines `$name`, which has version 2 and a step from `$previous`.
macro_rules! define_step {
    ($name:ident, $previous:ty) => {
        #[data(version = 2, previous = $previous)]
        struct $name {
            balance: u64,
        }

        impl From<$previous> for $name {
            fn from(previous: $previous) -> Self {
                Self { balance: previous.balance * 100 }
            }
        }
    };
}

define_step!(FromPlain, Plain);
define_step!(FromHold, WithHold);

/// Defines a function that returns the manifest of a module whose root has the given functions.
macro_rules! define_module {
    ($name:ident { $($functions:tt)* }) => {
        fn $name() -> Manifest {
            #[data]
            struct Root;
            #[object]
            impl Root { $($functions)* }
            create_manifest(vec![Root::KIND])
        }
    };
}

#[test]
fn identical_module_has_no_finding_and_keeps_the_stamps() {
    let mut component = Component::with_record(declare_state::<WithHold>());
    let stamps = component.stamps.clone();
    assert_eq!(component.upgrade(declare_state::<WithHold>()), Verdict::default());
    assert_eq!(component.stamps, stamps);
}

#[test]
fn module_without_layouts_is_refused_as_the_new_one() {
    for first in [declare_state::<Plain>(), infer_state::<Plain>()] {
        Component::new(first).assert_refused(infer_state::<Plain>(), "declares no layouts");
    }
}

#[test]
fn handler_cannot_gain_a_receiver_while_a_context_of_an_old_module_is_pending() {
    define_module!(describe_static { #[timer] fn charge_fee() {} });
    define_module!(describe_bound { #[timer] fn charge_fee(&self) {} });
    let mut old = describe_static();
    let types = &mut old.layouts.as_mut().unwrap().types;
    types.retain(|part| !matches!(part, Type::Scalar(text) if text.starts_with("receivers ")));
    let mut component = Component::with_record(old);
    component.add_record(&SchemaOwner::Handler("Root.charge_fee".into()));
    component.assert_refused(describe_bound(), "confirm that `self` is not added");
    component.upgrade(describe_static());
    component.allows_broken_callers = true;
    component.assert_refused(describe_bound(), "`self` is added");
    component.rewrite_records();
    component.upgrade(describe_bound());
}

#[test]
fn record_is_checked_by_its_own_layout_however_many_upgrades_pass() {
    #[data]
    struct Required {
        balance: u64,
        hold: Option<u64>,
        fee: u64,
    }
    #[data]
    struct Defaulted {
        balance: u64,
        hold: Option<u64>,
        #[serde(default)]
        fee: u64,
    }
    let mut component = Component::with_record(declare_state::<Plain>());
    component.upgrade(declare_state::<WithHold>());
    component.upgrade(declare_state::<Defaulted>());
    component.add_record(&get_root_owner());
    component.assert_refused(
        declare_state::<Required>(),
        r#"record_count=1 of schema version=1: field "fee" is added without a default"#,
    );
    component.rewrite_records();
    component.upgrade(declare_state::<Required>());
}

#[test]
fn rollback_of_a_plain_root_is_refused_if_it_uses_the_field() {
    for hold in [None, Some(7)] {
        let mut component = Component::new(declare_state::<WithHold>());
        component.add_sampled_record(WithHold { balance: 1, hold });
        let problems = component.try_upgrade(declare_state::<Plain>()).problems;
        match hold {
            None => assert_eq!(problems, [""; 0]),
            Some(_) => assert_mentioned(&problems, "with an UnknownFields member"),
        }
    }
}

#[test]
fn field_that_an_earlier_release_kept_in_place_must_be_carried_or_declared() {
    let mut component = Component::new(declare_state::<WithHold>());
    component.add_sampled_record(WithHold { balance: 1, hold: None });
    component.upgrade(declare_state::<Plain>());
    assert!(!component.stamps.has_fields_in_place(&component.counts));

    let stamps = &mut component.stamps;
    stamps.keeps_fields_in_place = true;
    stamps.schemas[0].writer.as_mut().unwrap().merged_number = Some(9);
    stamps.schemas[0].stamps.iter_mut().for_each(|stamp| stamp.has_unknown_fields = true);
    component.sample = RecordSample::default();
    assert!(component.stamps.has_fields_in_place(&component.counts));
    component.assert_refused(declare_state::<Plain>(), "with an UnknownFields member");
    component.upgrade(declare_state::<Carrier>());
    assert!(!component.stamps.has_fields_in_place(&component.counts));
}

#[test]
fn carried_field_stays_known_to_later_checks() {
    #[data]
    struct Retyped {
        balance: u64,
        hold: Option<String>,
    }
    let mut component = Component::with_record(declare_state::<WithHold>());
    assert_mentioned(&component.upgrade(declare_state::<Carrier>()).changes, "are carried");
    component.rewrite_records();
    component.assert_refused(declare_state::<Retyped>(), r#"field "hold" changes type"#);
    component.assert_refused(declare_state::<FromPlain>(), "the migration step would lose it");
    component.upgrade(declare_state::<CarrierWithFee>());
    component.upgrade(declare_state::<Carrier>());
    component.upgrade(declare_state::<WithHold>());
}

#[data]
struct CarrierWithFee {
    balance: u64,
    fee: Option<u64>,
    unknown: UnknownFields,
}

#[data(name = "Account")]
struct Carrier {
    balance: u64,
    unknown: UnknownFields,
}

#[data(name = "Account")]
struct Declaring<T: Data> {
    balance: u64,
    hold: Option<T>,
}

#[test]
fn carried_field_stays_known_in_every_record_that_can_receive_it() {
    #[data(name = "Account")]
    struct Held {
        balance: u64,
        hold: Option<u64>,
    }
    #[data(name = "Account")]
    struct Retyped {
        balance: u64,
        hold: Option<String>,
    }
    #[data(name = "Account")]
    struct Ignoring {
        balance: u64,
    }
    let mut component = Component::with_record(declare_state::<(Held, Queue<Held>)>());
    component.upgrade(declare_state::<(Carrier, Queue<Carrier>)>());
    component.counts.clear();
    component.add_record(&SchemaOwner::Entry("Account".into()));
    component
        .assert_refused(declare_state::<(Retyped, Queue<Retyped>)>(), r#""hold" changes type"#);
    component.assert_refused(declare_state::<(Ignoring, Queue<Ignoring>)>(), "would be lost");
    component.upgrade(declare_state::<(Carrier, Queue<Carrier>)>());
    component.upgrade(declare_state::<(Held, Queue<Held>)>());
}

#[test]
fn carried_field_stays_known_in_a_record_that_its_module_does_not_describe() {
    #[data]
    struct Owner<A: Data, B: Data> {
        account: A,
        #[serde(default)]
        others: Option<B>,
    }
    #[data]
    struct Single<A: Data> {
        account: A,
    }
    let mut component = Component::with_record(declare_state::<Single<Declaring<u64>>>());
    component.upgrade(declare_state::<Single<Carrier>>());
    component.upgrade(declare_state::<Owner<Carrier, Carrier>>());
    component.rewrite_records();
    component.assert_refused(
        declare_state::<Owner<Declaring<u64>, Declaring<String>>>(),
        r#""others.hold" changes type"#,
    );
    component.upgrade(declare_state::<Owner<Declaring<u64>, Declaring<u64>>>());
}

/// `{None: 1}` has the encoding of a reference, which is renumbered when its record is rewritten.
#[test]
fn map_that_can_be_mistaken_for_a_reference_is_not_kept_through_a_rollback() {
    type Totals<Key, Amount> = std::collections::BTreeMap<Key, Amount>;
    type Ambiguous = Totals<Option<u8>, u64>;
    let expected = "has the encoding of a reference";
    let mut component = Component::with_record(declare_state::<Declaring<Ambiguous>>());
    component.assert_refused(declare_state::<Carrier>(), expected);

    let mut component = Component::with_record(declare_state::<(Declaring<u8>, Ambiguous)>());
    component.upgrade(declare_state::<(Carrier, Ambiguous)>());

    type Distinct = (Totals<Option<u8>, String>, Totals<u8, u64>);
    Component::with_record(declare_state::<Declaring<Distinct>>())
        .upgrade(declare_state::<Carrier>());
}

#[test]
fn repeated_rollbacks_do_not_accumulate_stamps() {
    let mut component = Component::with_record(declare_state::<WithHold>());
    for index in 0..20 {
        let manifest =
            if index % 5 == 4 { declare_state::<WithHold>() } else { declare_state::<Carrier>() };
        component.upgrade(Manifest { version: index.to_string(), ..manifest });
        component.rewrite_records();
        let stamps = &component.stamps.schemas[0].stamps;
        assert!(
            stamps.len() <= 3 && stamps.iter().all(|stamp| stamp.modules.len() <= 2),
            "{stamps:?}"
        );
    }
}

#[test]
fn replaced_field_is_refused_even_if_its_writer_is_no_longer_running() {
    #[data]
    struct Wider {
        balance: u128,
        hold: Option<u64>,
    }
    #[data]
    struct Misspelled {
        balance: u128,
        holds: Option<u64>,
    }
    let mut component = Component::with_record(declare_state::<WithHold>());
    component.upgrade(declare_state::<Wider>());
    component.assert_refused(
        declare_state::<Misspelled>(),
        r#""hold" is removed while "holds" is added"#,
    );
}

#[test]
fn alias_is_refused_if_a_record_may_hold_both_names() {
    #[data]
    struct Merged {
        balance: u64,
        #[serde(alias = "fee")]
        hold: Option<u64>,
    }
    let mut component = Component::with_record(declare_state::<WithHold>());
    component.upgrade(declare_state::<Carrier>());
    component.upgrade(declare_state::<CarrierWithFee>());
    component.rewrite_records();
    component.assert_refused(declare_state::<Merged>(), "like another field");
}

#[test]
fn migration_step_is_irreversible_and_cannot_be_skipped_or_dropped_early() {
    #[data(version = 2, compatible_since = 1)]
    struct Skipping {
        balance: u64,
    }
    #[data(version = 2)]
    struct Dropping {
        balance: u64,
    }
    let mut component = Component::with_record(declare_state::<WithHold>());
    assert_mentioned(
        &component.upgrade(declare_state::<FromHold>()).warnings,
        "irreversible while",
    );
    component.assert_refused(declare_state::<Skipping>(), "would read without it");
    component.assert_refused(declare_state::<Dropping>(), "no migration from schema version=1");
    component.rewrite_records();
    component.assert_refused(declare_state::<WithHold>(), "no migration from schema version=2");
    assert_mentioned(
        &component.upgrade(declare_state::<Dropping>()).warnings,
        "depends on live records",
    );
}

#[test]
fn additive_change_has_no_warning_and_a_declared_drop_is_irreversible() {
    #[data(version = 2, compatible_since = 1)]
    struct Dropping {
        balance: u64,
    }
    let mut component = Component::with_record(declare_state::<Carrier>());
    assert_eq!(component.upgrade(declare_state::<WithHold>()).warnings, [""; 0]);
    component.rewrite_records();
    let warnings = component.upgrade(declare_state::<Dropping>()).warnings;
    assert_mentioned(&warnings, r#"irreversible for kind "Root": field "hold" is removed"#);
}

#[data]
enum Old {
    Open,
}

#[data]
enum New {
    Open,
    Halted,
}

#[test]
fn added_variant_can_be_rolled_back_until_a_record_is_written() {
    let mut component = Component::with_record(declare_state::<Old>());
    assert_mentioned(
        &component.upgrade(declare_state::<New>()).warnings,
        r#"in a rollback, field "Halted" is removed"#,
    );
    assert_mentioned(
        &component.upgrade(declare_state::<Old>()).warnings,
        "depends on live records",
    );
    component.upgrade(declare_state::<New>());
    component.add_record(&get_root_owner());
    component.assert_refused(declare_state::<Old>(), r#""Halted" is removed"#);
}

#[test]
fn root_blocks_a_rollback_only_by_the_members_that_it_uses() {
    for (state, hold, expected) in [
        (New::Open, None, None),
        (New::Halted, None, Some("Halted")),
        (New::Open, Some(0), Some("[1][].hold")),
    ] {
        let mut component = Component::new(declare_state::<(New, Vec<WithHold>)>());
        component.add_sampled_record((state, [WithHold { balance: 1, hold }]));
        match expected {
            Some(expected) => {
                component.assert_refused(declare_state::<(Old, Vec<Plain>)>(), expected)
            }
            None => drop(component.upgrade(declare_state::<(Old, Vec<Plain>)>())),
        }
    }
}

#[test]
fn member_that_a_rollback_proved_unused_needs_no_sample() {
    #[data]
    enum Closed {
        Closed,
    }
    let mut component = Component::new(declare_state::<New>());
    component.add_sampled_record(New::Open);
    component.upgrade(declare_state::<Old>());
    component.sample = RecordSample::default();
    component.upgrade(Manifest { version: "fixed".into(), ..declare_state::<Old>() });
    component.assert_refused(declare_state::<Closed>(), r#""Open" is removed"#);
}

#[test]
fn added_key_variant_is_remembered_although_the_owner_is_not_rewritten() {
    #[data(key)]
    enum OldKey {
        Usd,
    }
    #[data(key)]
    enum NewKey {
        Usd,
        Eur,
    }
    #[data]
    struct Owner<K: Key> {
        #[serde(default)]
        keys: Set<K>,
    }
    #[data]
    struct Empty {
        unknown: UnknownFields,
    }
    let mut component = Component::with_record(declare_state::<Owner<OldKey>>());
    component.upgrade(declare_state::<Owner<NewKey>>());
    component.upgrade(declare_state::<Empty>());
    component.assert_refused(declare_state::<Owner<OldKey>>(), r#""keys[key]::Eur" is removed"#);
}

#[test]
fn entries_of_a_carried_collection_are_checked_when_a_module_knows_them_again() {
    #[data(name = "Entry")]
    struct Entry<const IS_OLD: bool>(u64);
    #[data(name = "Entry")]
    struct Retyped(String);
    #[data]
    struct Owner<V: Data> {
        #[serde(default)]
        entries: Queue<V>,
    }
    #[data]
    struct Empty {
        unknown: UnknownFields,
    }
    let mut component = Component::with_record(declare_state::<Owner<Entry<true>>>());
    component.add_record(&SchemaOwner::Entry("Entry".into()));
    component.upgrade(declare_state::<Empty>());
    component.assert_refused(
        declare_state::<Owner<Retyped>>(),
        r#"collection entry "Entry" has live record_count=1"#,
    );
    component.upgrade(declare_state::<Owner<Entry<false>>>());
}

mod messages;

#[test]
fn handler_must_take_the_outcomes_that_its_watchers_await() {
    define_module!(describe_old { #[handler] fn finish(_order: Plain, _result: Outcome<Plain>) {} });
    define_module!(describe_extended { #[handler] fn finish(_order: Plain, _hold: Option<u64>, _result: Outcome<WithHold>) {} });
    define_module!(describe_retyped { #[handler] fn finish(_order: Plain, _result: Outcome<u64>) {} });
    define_module!(describe_join { #[handler] fn finish(_order: Plain, _results: (Outcome<Plain>, Outcome<u8>)) {} });
    define_module!(describe_timer { #[timer] fn finish(_order: Plain) {} });
    define_module!(describe_empty {});
    let mut component = Component::new(describe_old());
    assert_mentioned(&component.upgrade(describe_retyped()).warnings, "depends on live records");
    component.upgrade(describe_old());
    component.add_record(&SchemaOwner::Handler("Root.finish".into()));
    component.assert_refused(describe_retyped(), r#""outcomes[0]" changes type"#);
    component.assert_refused(describe_join(), r#""outcomes" changes type"#);
    component.assert_refused(describe_timer(), r#""outcomes" changes type"#);
    component.assert_refused(describe_empty(), "is missing but has live record_count=1");
    component.upgrade(describe_extended());
    component.add_record(&SchemaOwner::Handler("Root.finish".into()));
    component.assert_refused(describe_old(), r#"field "hold" is removed, and its stored values"#);
    define_module!(describe_ignoring { #[handler] fn finish(_order: Plain, _hold: Option<u64>, _result: Outcome<Plain>) {} });
    component.upgrade(describe_ignoring());
    let schema = component.get_schema_index(&SchemaOwner::Handler("Root.finish".into()));
    assert!(component.stamps.find_writer(schema).unwrap().merged_number.is_some());
}

define_module!(describe_interface { #[idempotent] pub fn submit(&self, _order: Plain) -> (Plain, Old) { unreachable!() } });

#[test]
fn change_that_breaks_callers_is_refused_unless_allowed() {
    define_module!(describe_empty {});
    define_module!(describe_not_idempotent { pub fn submit(&self, _order: Plain) -> (Plain, Old) { unreachable!() } });
    define_module!(describe_no_parameter { #[idempotent] pub fn submit(&self) -> (Plain, Old) { unreachable!() } });
    define_module!(describe_text_result { #[idempotent] pub fn submit(&self, _order: Plain) -> String { unreachable!() } });
    define_module!(describe_new_variant { #[idempotent] pub fn submit(&self, _order: Plain) -> (Plain, New) { unreachable!() } });
    for (manifest, expected) in [
        (describe_empty(), r#"method "submit" of kind "Root" is removed"#),
        (describe_not_idempotent(), "is no longer idempotent"),
        (describe_no_parameter(), r#"parameter "order" is removed"#),
        (describe_text_result(), "the result changes type"),
        (describe_new_variant(), r#""[1]::Halted" is added"#),
    ] {
        for convert in [std::convert::identity, remove_layouts] {
            let mut component = Component::new(convert(describe_interface()));
            component.assert_refused(manifest.clone(), expected);
            component.allows_broken_callers = true;
            assert_mentioned(&component.upgrade(manifest.clone()).changes, expected);
        }
    }
    Component::new(describe_interface())
        .assert_refused(describe_empty(), "--allow-removed-methods");
}

#[test]
fn error_type_is_checked_like_the_result() {
    struct Opaque;
    impl From<Opaque> for Error {
        fn from(_: Opaque) -> Self {
            "opaque".into()
        }
    }
    define_module!(describe_infallible { pub fn submit(&self) {} });
    define_module!(describe_untyped { pub fn submit(&self) -> Result<()> { Ok(()) } });
    define_module!(describe_opaque { pub fn submit(&self) -> Result<(), Opaque> { Ok(()) } });
    define_module!(describe_string { pub fn submit(&self) -> Result<(), String> { Ok(()) } });
    define_module!(describe_reply { pub fn submit(&self) -> Reply<(), String> { unreachable!() } });
    define_module!(describe_old { pub fn submit(&self) -> Result<(), (Plain, Old)> { Ok(()) } });
    define_module!(describe_field { pub fn submit(&self) -> Result<(), (WithHold, Old)> { Ok(()) } });
    define_module!(describe_variant { pub fn submit(&self) -> Result<(), (Plain, New)> { Ok(()) } });
    for (manifest, expected) in [
        (describe_untyped(), "the error changes type"),
        (describe_opaque(), "the error changes type"),
        (describe_string(), "the error changes type"),
        (describe_reply(), "the error changes type"),
        (describe_variant(), r#"the error's field "[1]::Halted" is added"#),
    ] {
        let mut component = Component::new(describe_old());
        component.assert_refused(manifest.clone(), expected);
        component.allows_broken_callers = true;
        assert_mentioned(&component.upgrade(manifest).changes, expected);
    }
    let mut component = Component::new(describe_untyped());
    for describe in [describe_old, describe_field, describe_infallible, describe_string] {
        component.upgrade(describe());
    }
}

#[test]
fn parameter_and_result_can_gain_an_optional_field() {
    define_module!(describe_extended { #[idempotent] pub fn submit(&self, _order: WithHold) -> (WithHold, Old) { unreachable!() } });
    let warnings = Component::new(describe_interface()).upgrade(describe_extended()).warnings;
    assert_mentioned(
        &warnings,
        r#"a rollback needs --allow-removed-methods, because method "submit""#,
    );
}

#[test]
fn root_kind_and_the_durability_of_live_objects_cannot_change() {
    #[data]
    struct Durable;
    #[object(name = "Item")]
    impl Durable {}
    #[data]
    struct Transient;
    #[object(name = "Item", transient)]
    impl Transient {}
    #[data]
    struct Root;
    #[object]
    impl Root {}
    let mut component = Component::new(create_manifest(vec![Root::KIND, Durable::KIND]));
    component.add_record(&SchemaOwner::Kind("Item".into()));
    component
        .assert_refused(create_manifest(vec![Root::KIND, Transient::KIND]), "changes durability");
    component
        .assert_refused(create_manifest(vec![Durable::KIND, Root::KIND]), "the root kind changes");
}

#[test]
fn rebuilt_source_is_accepted_even_if_its_text_is_misread() {
    #[data]
    #[serde(rename_all = "snake_case")]
    enum Currency {
        #[serde(rename = "USD")]
        Usd,
    }
    #[data]
    struct Pair(Currency, Option<Box<Pair>>);
    let mut component =
        Component::with_record(infer_state::<(Pair, Map<u8, FromPlain>, FromPlain)>());
    let verdict = component.upgrade(declare_state::<(Pair, Map<u8, FromPlain>, FromPlain)>());
    assert_eq!(verdict.changes, [""; 0]);
    assert_eq!(verdict.warnings, ["irreversible: no upgrade to the previous module is accepted"]);
}

#[test]
fn upgrade_from_a_module_without_layouts_is_refused_where_its_text_shows_a_risk() {
    #[data(version = 2, compatible_since = 1)]
    struct Owner<C: Data> {
        collection: C,
    }
    #[data]
    struct OldOwner<C: Data> {
        collection: C,
    }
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
    enum Confirmed {
        #[serde(rename = "Rmb", alias = "Cny")]
        Cny,
    }
    for (old, new, expected) in [
        (infer_state::<(Plain,)>(), declare_state::<(FromPlain,)>(), "or its previous type"),
        (
            infer_state::<OldOwner<TransientSet<u8>>>(),
            declare_state::<Owner<Set<u8>>>(),
            "durability",
        ),
        (infer_state::<OldOwner<Set<u8>>>(), declare_state::<Owner<Set<u16>>>(), "changes type"),
        (infer_state::<Set<Currency>>(), declare_state::<Set<Renamed>>(), "stores the Rust name"),
        (infer_state::<WithHold>(), declare_state::<FromPlain>(), "would lose it"),
    ] {
        Component::with_record(old).assert_refused(new, expected);
    }
    let mut component = Component::with_record(infer_state::<Set<Confirmed>>());
    component.sample.has_all_keys = true;
    component.upgrade(declare_state::<Set<Confirmed>>());
}

#[test]
fn records_without_stamps_may_have_any_readable_layout_of_their_version() {
    #[data]
    struct Unrelated {
        balance: String,
    }
    #[data(version = 2, compatible_since = 1)]
    struct Raised {
        balance: u64,
        hold: Option<u64>,
    }
    let mut component = Component::with_record(infer_state::<Raised>());
    let earlier = [infer_state::<WithHold>(), infer_state::<Plain>(), infer_state::<Unrelated>()];
    component.history.extend(earlier.map(describe_module));
    component.counts = [((SchemaIndex(0), 1), 5)].into();
    let Component { schemas, counts, history, .. } = &component;
    component.stamps = infer_stamps(schemas, counts, history, &Budget::default()).unwrap();
    assert_eq!(component.stamps.schemas[0].stamps[0].modules.len(), 2);
    component.assert_refused(declare_state::<Plain>(), "with an UnknownFields member");
    component.upgrade(declare_state::<Carrier>());
}

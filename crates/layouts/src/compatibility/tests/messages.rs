//! Values that another component encodes: arguments, outcomes and the values of stored promises.

use super::*;

#[data]
struct Fill {
    #[serde(alias = "paid")]
    amount: Option<u64>,
}

#[data]
struct UnaliasedFill {
    amount: Option<u64>,
}

#[data]
struct DefaultedHold {
    balance: u64,
    #[serde(default)]
    hold: u64,
}

/// The manifest of a module with a method that takes a `$parameter`.
macro_rules! declare_method {
    ($parameter:ty) => {{
        define_module!(describe { pub fn submit(&self, _order: $parameter) {} });
        describe()
    }};
}

macro_rules! declare_result {
    ($result:ty) => {{
        define_module!(describe { pub fn submit(&self) -> $result { unreachable!() } });
        describe()
    }};
}

macro_rules! declare_handler {
    ($value:ty) => {{
        define_module!(describe { #[handler] fn finish(_result: Outcome<$value>) {} });
        describe()
    }};
}

fn create_watching_component(manifest: Manifest) -> Component {
    let mut component = Component::new(manifest);
    component.add_record(&SchemaOwner::Handler("Root.finish".into()));
    component
}

#[test]
fn alias_of_an_input_cannot_be_dropped() {
    #[data]
    enum Side {
        #[serde(alias = "Paid")]
        Open,
    }
    let expected = "loses its alias";
    create_watching_component(declare_handler!(Fill))
        .assert_refused(declare_handler!(UnaliasedFill), expected);
    create_watching_component(declare_handler!(Side))
        .assert_refused(declare_handler!(Old), expected);
    Component::with_record(declare_state::<Promise<Fill>>())
        .assert_refused(declare_state::<Promise<UnaliasedFill>>(), expected);
    Component::new(declare_handler!(Fill)).upgrade(declare_handler!(UnaliasedFill));

    let mut component = Component::new(declare_method!(Fill));
    component.assert_refused(declare_method!(UnaliasedFill), expected);
    component.allows_broken_callers = true;
    component.upgrade(declare_method!(UnaliasedFill));
}

#[test]
fn default_of_an_awaited_value_cannot_change() {
    create_watching_component(declare_handler!(DefaultedHold))
        .assert_refused(declare_handler!(WithHold), "changes its default");
    let mut component = create_watching_component(declare_handler!(Plain));
    component.upgrade(declare_handler!(DefaultedHold));
    component.assert_refused(declare_handler!(WithHold), "keep the default");
}

#[test]
fn parameter_cannot_change_its_meaning_even_if_callers_may_break() {
    #[data]
    struct ReusingFill {
        amount: Option<u64>,
        paid: Option<u64>,
    }
    for (old, new) in [
        (declare_method!(Plain), declare_method!(FromPlain)),
        (declare_method!(WithHold), declare_method!(FromHold)),
        (declare_method!(Fill), declare_method!(ReusingFill)),
        (declare_method!(Option<(Plain,)>), declare_method!((FromPlain,))),
        (declare_method!(Vec<Plain>), declare_method!([FromPlain; 2])),
        (declare_result!(Plain), declare_result!(FromPlain)),
        (declare_result!(Plain), declare_result!(Option<FromPlain>)),
        (declare_method!(DefaultedHold), declare_method!(WithHold)),
    ] {
        let mut component = Component::new(old);
        component.allows_broken_callers = true;
        component.assert_refused(new, "give the parameter or the method a new name");
    }
}

#[test]
fn parameter_can_get_a_step_that_decodes_no_old_argument() {
    #[data(version = 2, previous = Plain)]
    struct Cents {
        cents: u64,
    }
    impl From<Plain> for Cents {
        fn from(old: Plain) -> Self {
            Self { cents: old.balance * 100 }
        }
    }
    define_module!(describe_renamed { pub fn submit(&self, _cents: FromPlain) {} });
    for manifest in [declare_method!(Cents), describe_renamed()] {
        let mut component = Component::new(declare_method!(Plain));
        component.allows_broken_callers = true;
        component.upgrade(manifest);
    }
}

type Payouts<First, Second> = (Map<u8, Promise<First>>, Queue<Promise<Second>>);

fn create_component_with_promises(manifest: Manifest) -> Component {
    let mut component = Component::with_record(manifest);
    component.add_record(&SchemaOwner::Entry("Promise".into()));
    component
}

#[test]
fn promises_of_collections_that_share_an_entry_schema_are_checked_for_each() {
    for first in [declare_state::<Payouts<Plain, bool>>(), declare_state::<Payouts<Plain, Plain>>()]
    {
        create_component_with_promises(first.clone())
            .assert_refused(declare_state::<Payouts<FromPlain, bool>>(), "[0][][value]");
        Component::with_record(first).upgrade(declare_state::<Payouts<FromPlain, bool>>());
    }
    let mut component = create_component_with_promises(declare_state::<Payouts<Plain, bool>>());
    component.assert_refused(declare_state::<Payouts<bool, Plain>>(), "changes type");
    component.assert_refused(declare_state::<Payouts<bool, bool>>(), "changes type");
    component.upgrade(declare_state::<Payouts<WithHold, bool>>());
}

#[test]
fn module_that_omits_the_types_of_its_promises_is_rebuilt_before_a_type_changes() {
    #[data(name = "Plain", version = 2)]
    struct Cents {
        balance: u64,
    }
    let mut released = declare_state::<Payouts<Plain, bool>>();
    let types = &mut released.layouts.as_mut().unwrap().types;
    for candidate in types.iter_mut().filter(|candidate| matches!(candidate, Type::Map { .. })) {
        *candidate = Type::Scalar(Type::UNIT.into());
    }
    let mut component = create_component_with_promises(released);
    let changed = declare_state::<Payouts<Cents, bool>>();
    component.assert_refused(changed.clone(), "rebuilt with the current SDK");
    component.upgrade(declare_state::<Payouts<Plain, bool>>());
    component.assert_refused(changed, "changes from version 1 to 2");
}

#[test]
fn value_of_a_stored_resolver_cannot_change_its_meaning() {
    let mut component = Component::with_record(declare_state::<Resolver<Plain>>());
    component.allows_broken_callers = true;
    component.assert_refused(declare_state::<Resolver<FromPlain>>(), "could be read as the other");
}

#[test]
fn promises_of_nested_collections_that_share_an_entry_schema_are_checked_for_each() {
    type Nested<T> = (Map<u8, Map<u8, Promise<bool>>>, Map<u8, Map<u8, Promise<T>>>);
    let mut component = create_component_with_promises(declare_state::<Nested<Plain>>());
    component.assert_refused(declare_state::<Nested<FromPlain>>(), "[1][][][value]");
    component.upgrade(declare_state::<Nested<WithHold>>());
}

#[test]
fn parameter_can_get_a_default_for_its_whole_struct_if_no_value_changes() {
    #[data]
    #[derive(Default)]
    #[serde(default)]
    struct Defaulted {
        balance: u64,
        hold: Option<u64>,
        fee: u64,
    }
    Component::new(declare_method!(WithHold)).upgrade(declare_method!(Defaulted));
}

/// What the SDK of release 0.2 emits for the same source.
fn remove_default_values(mut manifest: Manifest) -> Manifest {
    let types = &mut manifest.layouts.as_mut().unwrap().types;
    types.retain(|part| !matches!(part, Type::Scalar(text) if text.starts_with("default ")));
    manifest
}

#[test]
fn undeclared_default_function_needs_a_migration_or_a_confirmation() {
    #[data]
    struct Limited {
        balance: u64,
        #[serde(default = "u64::max_value")]
        limit: u64,
    }
    let mut component = Component::with_record(declare_state::<Plain>());
    component.upgrade(remove_default_values(declare_state::<Limited>()));
    component.are_defaults_confirmed = true;
    component.assert_refused(declare_state::<Limited>(), "vatwork migrate");
    component.rewrite_records();
    component.upgrade(declare_state::<Limited>());

    let mut suspended = Component::with_record(declare_state::<Plain>());
    suspended.upgrade(remove_default_values(declare_state::<Limited>()));
    suspended.can_migrate = false;
    let mut with_older_watcher = create_watching_component(declare_handler!(Plain));
    let (method, handler) = (declare_method!(Limited), declare_handler!(Limited));
    with_older_watcher.upgrade(remove_default_values(handler.clone()));
    for (mut component, rebuilt) in [
        (Component::new(remove_default_values(method.clone())), method),
        (create_watching_component(remove_default_values(handler.clone())), handler.clone()),
        (with_older_watcher, handler),
        (suspended, declare_state::<Limited>()),
    ] {
        component.allows_broken_callers = true;
        component.assert_refused(rebuilt.clone(), "confirm that it is unchanged");
        (component.allows_broken_callers, component.are_defaults_confirmed) = (false, true);
        component.upgrade(rebuilt.clone());
        component.are_defaults_confirmed = false;
        component.upgrade(Manifest { version: "rebuilt".into(), ..rebuilt });
    }
    // No handler is pending yet, but a rollback may find one.
    let old = remove_default_values(declare_handler!(Limited));
    for new in [Manifest { version: "rebuilt".into(), ..old.clone() }, declare_handler!(Limited)] {
        let warnings = Component::new(old.clone()).upgrade(new).warnings;
        assert_mentioned(&warnings, "a rollback needs --confirm-defaults while");
    }
    let standard = declare_method!(DefaultedHold);
    Component::new(remove_default_values(standard.clone())).upgrade(standard);
}

#[test]
fn promised_field_cannot_move_to_another_struct_under_a_new_name() {
    type Before = (WithHold, Plain);
    type After = (Plain, WithFee);
    let expected = r#"is removed while "fee" is added"#;
    let mut component = Component::new(declare_method!(Promise<Before>));
    component.allows_broken_callers = true;
    component.assert_refused(declare_method!(Promise<After>), expected);
    create_watching_component(declare_handler!(Before))
        .assert_refused(declare_handler!(After), expected);
    Component::with_record(declare_state::<Promise<Before>>())
        .assert_refused(declare_state::<Promise<After>>(), expected);

    Component::new(declare_handler!(Before)).upgrade(declare_handler!(After));
    for manifest in [declare_handler!((Plain, Plain)), declare_handler!((WithHold, WithFee))] {
        create_watching_component(declare_handler!(Before)).upgrade(manifest);
    }
}

#[test]
fn change_that_only_a_rollback_refuses_is_irreversible() {
    define_module!(describe_bound { #[timer] fn charge_fee(&self) {} });
    define_module!(describe_static { #[timer] fn charge_fee() {} });
    let expected = r#"loses its alias "paid""#;
    for (old, new, expected) in [
        (declare_handler!(UnaliasedFill), declare_handler!(Fill), expected),
        (declare_state::<Promise<UnaliasedFill>>(), declare_state::<Promise<Fill>>(), expected),
        (declare_method!(Promise<UnaliasedFill>), declare_method!(Promise<Fill>), expected),
        (describe_bound(), describe_static(), "`self` is added"),
    ] {
        let mut warnings = Component::new(old).upgrade(new).warnings;
        warnings.retain(|warning| warning.starts_with("irreversible"));
        assert_mentioned(&warnings, expected);
    }
    let verdict = Component::new(declare_method!(UnaliasedFill)).upgrade(declare_method!(Fill));
    assert_eq!(verdict.warnings.len(), 1);
    assert_mentioned(&verdict.warnings, "a rollback needs --allow-removed-methods");
}

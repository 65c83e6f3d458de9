//! Two collections have value types of one name, and each type has its own default.

use super::*;
use crate::shared_entries::list_other_entry_types;

#[data(name = "Balance")]
struct Unlimited {
    amount: u64,
}

macro_rules! define_limits {
    ($($name:ident, $function:ident, $path:literal, $limit:literal;)+) => {$(
        #[data(name = "Balance")]
        struct $name {
            amount: u64,
            #[serde(default = $path)]
            limit: u64,
        }

        fn $function() -> u64 {
            $limit
        }
    )+};
}

define_limits! {
    Low, get_low_limit, "get_low_limit", 10;
    OtherLow, get_other_low_limit, "get_other_low_limit", 10;
    High, get_high_limit, "get_high_limit", 5000;
}

fn declare_ledger<Cash: Data, Shares: Data>() -> Manifest {
    declare_state::<(Queue<Cash>, Queue<Shares>)>()
}

/// Has an entry that lacks `limit`.
fn create_component(running: Manifest) -> Component {
    let mut component = Component::with_record(declare_ledger::<Unlimited, Unlimited>());
    component.add_record(&SchemaOwner::Entry("Balance".into()));
    component.upgrade(running);
    component
}

#[test]
fn default_of_each_type_is_compared() {
    let mut component = create_component(declare_ledger::<Low, Low>());
    component.upgrade(declare_ledger::<Low, OtherLow>());
    (component.can_migrate, component.are_defaults_confirmed) = (false, true);
    component.allows_broken_callers = true;
    component.assert_refused(declare_ledger::<Low, High>(), "keep the default");

    let mut component = create_component(declare_ledger::<Low, High>());
    component.assert_refused(declare_ledger::<Low, Low>(), "default may differ");
}

#[test]
fn each_collection_must_keep_its_default_whatever_the_flags() {
    let mut component = create_component(declare_ledger::<Low, High>());
    component.upgrade(Manifest { version: "rebuilt".into(), ..declare_ledger::<Low, High>() });
    component.assert_refused(declare_ledger::<High, Low>(), "vatwork migrate");
    (component.can_migrate, component.are_defaults_confirmed) = (false, true);
    component.allows_broken_callers = true;
    component.assert_refused(declare_ledger::<High, Low>(), "keep the default");
    component.upgrade(declare_ledger::<OtherLow, High>());
}

#[test]
fn nested_collection_must_keep_its_default() {
    let mut component =
        Component::with_record(declare_ledger::<Queue<Unlimited>, Queue<Unlimited>>());
    component.add_record(&SchemaOwner::Entry("Balance".into()));
    component.upgrade(declare_ledger::<Queue<Low>, Queue<High>>());
    (component.can_migrate, component.are_defaults_confirmed) = (false, true);
    component.allows_broken_callers = true;
    component.assert_refused(declare_ledger::<Queue<High>, Queue<Low>>(), "keep the default");
    component.upgrade(declare_ledger::<Queue<OtherLow>, Queue<High>>());
}

#[data]
struct Bounded<T> {
    #[serde(bound = "T: Data")]
    amount: T,
    #[serde(default = "get_low_limit")]
    limit: u64,
}

#[test]
fn default_beside_a_member_with_a_bound_is_declared() {
    let layouts = declare_state::<Bounded<u64>>().layouts.unwrap();
    let values = layouts.iter_default_values().map(|(_, field, hex)| (&*field.name, hex));
    assert_eq!(Vec::from_iter(values), [("limit", "0a")]);
}

#[test]
fn other_types_are_found_without_declarations() {
    let count_other_types = |manifest: Manifest| {
        let mut layouts = manifest.layouts.clone().unwrap();
        for candidate in &mut layouts.types {
            if matches!(candidate, Type::Scalar(text) if text.starts_with("receivers ")) {
                *candidate = Type::Tuple(Vec::new());
            }
        }
        let name = &manifest.entry_schemas[0].name;
        list_other_entry_types(&manifest, &layouts, name, &Budget::default()).unwrap().len()
    };
    assert_eq!(count_other_types(declare_ledger::<Low, High>()), 1);
    assert_ne!(count_other_types(declare_ledger::<Vec<Low>, Vec<High>>()), 0);
    assert_eq!(count_other_types(declare_ledger::<Vec<Low>, Vec<Low>>()), 0);
    assert_eq!(count_other_types(declare_state::<(Queue<Low>, High)>()), 0);
}

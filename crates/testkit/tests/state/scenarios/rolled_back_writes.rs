//! Runs the same statements in a rolled-back version and in the version that knows every field, and
//! compares the states that they leave.

use vatwork_sdk::prelude::*;

use super::{Deployment, assert_contains, build_module, edit_source};

const LEDGER: &str = include_str!("../sources/ledger.rs");

/// Makes every store hold the same type, so that values can move between them.
const SHARED_TYPE: [(&str, &str); 3] = [
    ("Position<1>", "Position<0>"),
    ("Listed = u8", "Listed = Position<0>"),
    (
        "// FILL_SEQUENCES",
        "self.list.push(self.nested[&key].clone()); self.queue.push_back(self.nested[&key].clone());",
    ),
];
const CARRIER: (&str, &str) = ("// UNKNOWN_FIELDS", "unknown: UnknownFields,");

/// Each value stays at its key.
const UPDATES: [&str; 7] = [
    "prices.insert(&1, 10);
     entries.update(&1, |buyer| buyer.add_amounts(-10 * prices.get(&1).unwrap(), 10));
     entries.update(&2, |seller| seller.add_amounts(10 * prices.get(&1).unwrap(), -10));",
    "entries.update(&1, |buyer| buyer.add_amounts(-100, 10));
     entries.update(&2, |seller| seller.add_amounts(100, -10));",
    "entries.update(&1, |buyer| buyer.add_amounts(-50, 5));
     entries.update(&4, |seller| seller.add_amounts(50, -4));",
    "entries.update(&4, |payer| payer.add_amounts(-50, -5));
     entries.update(&3, |payee| payee.add_amounts(50, 5));",
    "let [Some(mut payer), Some(mut payee)] = [1, 2].map(|key| entries.get(&key)) else { return };
     payer.add_amounts(-30, 0); payee.add_amounts(30, 0);
     entries.insert(&1, payer); entries.insert(&2, payee);",
    "let mut position = entries.remove(&1).unwrap(); position.add_amounts(-1, 1);
     entries.insert(&1, position);",
    "entries.remove(&2); entries.update(&5, |buyer| buyer.add_amounts(1, 1));",
];
/// This is a possible move only if both stores hold one type.
const UNRELATED_WRITES: [&str; 1] =
    [r#"entries.insert(&2, Position::new("joe", 7, 8)); nested.remove(&2);"#];

/// Each leaves records that a move between the keys of one store explains.
const POSSIBLE_MOVES: [&str; 17] = [
    "entries.remove(&3); entries.update(&4, |payer| payer.add_amounts(-50, -5));",
    "nested.remove(&3); nested.get_mut(&4).unwrap().add_amounts(-50, -5);",
    "entries.insert(&8, Position::default()); entries.update(&3, |payee| payee.add_amounts(1, 1));",
    "let moved = entries.remove(&7).unwrap(); entries.remove(&1); entries.insert(&8, moved);",
    "let [Some(first), Some(second)] = [1, 2].map(|key| entries.remove(&key)) else { return };
     entries.insert(&1, second); entries.insert(&2, first);",
    "let [Some(mut buyer), Some(mut seller)] = [1, 2].map(|key| entries.remove(&key)) else { return };
     buyer.add_amounts(-100, 10); seller.add_amounts(100, -10);
     entries.insert(&1, buyer); entries.insert(&2, seller);",
    "let [Some(first), Some(second)] = [5, 6].map(|key| entries.get(&key)) else { return };
     entries.insert(&5, second); entries.insert(&6, first);",
    // These two positions differ in one field.
    "let [Some(first), Some(second)] = [1, 3].map(|key| entries.get(&key)) else { return };
     entries.insert(&3, first); entries.insert(&1, second);",
    "let first = nested[&1].clone(); let second = nested.insert(3, first).unwrap();
     nested.insert(1, second);",
    "entries.insert(&8, entries.get(&5).unwrap()); entries.update(&5, |buyer| buyer.add_amounts(1, 1));",
    "nested.get_mut(&1).unwrap().add_amounts(-100, 10);
     nested.get_mut(&2).unwrap().add_amounts(100, -10);",
    "let closed = entries.remove(&4).unwrap();
     entries.update(&3, |heir| heir.add_amounts(closed.cash, closed.shares));",
    "let mut moved = entries.remove(&1).unwrap(); moved.cash += 1; entries.insert(&8, moved);",
    "let moved = nested.remove(&6).unwrap(); nested.insert(5, moved);",
    "let taken = mem::take(nested.get_mut(&4).unwrap()); nested.insert(8, taken);",
    r#"let old = entries.remove(&5).unwrap();
     entries.insert(&8, old); entries.insert(&5, Position::new("joe", 7, 8));"#,
    r#"let mut old = entries.remove(&5).unwrap(); old.cash += 1;
     entries.insert(&8, old); entries.insert(&5, Position::new("joe", 7, 8));"#,
];

/// Each moves a value between two stores.
const MOVES_BETWEEN_PATHS: [&str; 7] = [
    "nested.insert(5, entries.remove(&6).unwrap());",
    "nested.insert(8, entries.remove(&6).unwrap());",
    "entries.insert(&8, nested.remove(&6).unwrap());",
    "let mut moved = nested.remove(&6).unwrap(); moved.cash += 1; entries.insert(&8, moved);",
    r#"entries.insert(&8, nested.insert(5, Position::new("joe", 7, 8)).unwrap());"#,
    "entries.update(&2, |position| mem::swap(position, nested.get_mut(&5).unwrap()));",
    "entries.update(&2, |position| *position = mem::take(nested.get_mut(&5).unwrap()));",
];

/// Each replaces, copies or moves a value in a way that no record shows.
const VALUE_OPERATIONS: [&str; 13] = [
    r#"entries.update(&5, |position| *position = Position::new("ann", 2, 2));"#,
    r#"if entries.contains_key(&5) { entries.insert(&5, Position::new("joe", 7, 8)); }"#,
    "entries.insert(&8, entries.get(&5).unwrap());",
    "nested.insert(5, entries.remove(&6).unwrap());",
    "nested.insert(5, entries.remove(&7).unwrap());",
    r#"entries.insert(&8, nested.insert(5, Position::new("joe", 7, 8)).unwrap());"#,
    "entries.update(&2, |position| mem::swap(position, &mut list[2]));",
    "list.reverse(); list[0].cash += 1; list.swap_remove(1);",
    "list.pop(); list.push(Position::default()); list.push(list[1].clone());",
    "list.sort_by_key(|position| position.shares); list.retain(|position| position.cash != 50);",
    "queue.pop_front(); queue.push_back(Position::default());",
    "for _ in 0..2 { let mut front = queue.pop_front().unwrap(); front.cash += 1; queue.push_back(front); }",
    "queue.push_back(list.remove(3)); entries.insert(&1, queue.pop_front().unwrap());",
];

/// The version without the field `hold`, and the one with it.
fn build_ledgers(statements: &[&str], replacements: &[(&str, &str)]) -> [Vec<u8>; 2] {
    let arms =
        statements.iter().enumerate().map(|(index, code)| format!("{index} => {{ {code} }}"));
    let source = edit_source(LEDGER, &[("// MATCH_ARMS", &String::from_iter(arms))]);
    let first_source = edit_source(&source, replacements);
    let added_field =
        [("// ADDED_FIELD", "hold: Option<u32>,"), ("// SET_FIELD", "self.hold = Some(hold);")];
    [&first_source, &edit_source(&first_source, &added_field)]
        .map(|source| build_module(source).unwrap_or_else(|error| panic!("{error}")))
}

/// Asserts that each element of `statements` has the same effect in both versions.
fn assert_same_effects(statements: &[&str], replacements: &[(&str, &str)]) {
    let [first, second] = build_ledgers(statements, replacements);
    let mut mismatches = String::new();
    for (index, code) in statements.iter().enumerate() {
        let run_statements = |ledger: &mut Deployment| {
            let call = ledger.root.invoke::<()>("change_state", &arguments! { index: index });
            ledger.cluster.call(call)
        };
        let [mut rolled_back, mut reference] = [&first, &second].map(|module| {
            let mut ledger = Deployment::new(second.clone());
            ledger.upgrade(module).unwrap();
            ledger.call_method("write_unmarked_position");
            ledger
        });
        run_statements(&mut rolled_back).unwrap_or_else(|trap| panic!("{code}: {trap}"));
        run_statements(&mut reference).unwrap();
        rolled_back.upgrade(&second).unwrap();
        let (observed, expected) = (rolled_back.read_state(), reference.read_state());
        if observed != expected {
            mismatches += &format!("{code}\nobserved {observed}\nexpected {expected}\n\n");
        }
    }
    assert!(mismatches.is_empty(), "{mismatches}");
}

fn list_statements() -> Vec<&'static str> {
    [&UPDATES[..], &UNRELATED_WRITES, &POSSIBLE_MOVES, &MOVES_BETWEEN_PATHS, &VALUE_OPERATIONS]
        .concat()
}

#[test]
fn struct_with_unknown_fields_behaves_as_in_the_later_version_and_never_traps() {
    assert_same_effects(&list_statements(), &[&SHARED_TYPE[..], &[CARRIER]].concat());
}

#[test]
fn plain_struct_whose_added_field_is_unused_behaves_as_in_the_later_version_and_never_traps() {
    let unused_field = [(".set_hold(key - 1)", "")];
    assert_same_effects(&list_statements(), &[&SHARED_TYPE[..], &unused_field].concat());
}

#[test]
fn rollback_of_a_plain_struct_is_refused_while_a_record_uses_an_added_field() {
    let unused_in_entries = (
        "entries.insert(&key, Position::new(owner, cash, shares).set_hold(key - 1))",
        "entries.insert(&key, Position::new(owner, cash, shares))",
    );
    let unused_in_root = (
        "nested.insert(key, Position::new(owner, cash, shares).set_hold(key - 1))",
        "nested.insert(key, Position::new(owner, cash, shares))",
    );
    for replacements in [&[unused_in_entries], &[unused_in_root], &SHARED_TYPE[..1]] {
        let [first, second] = build_ledgers(&[], replacements);
        let mut ledger = Deployment::new(first.clone());
        assert_contains(&ledger.run_dry_run(&second), "a rollback needs a rebuild");
        ledger.upgrade(&second).unwrap();
        ledger.call_method("write_state");
        assert_contains(&ledger.upgrade(&first).unwrap_err(), "with an UnknownFields member");
    }
}

#[test]
fn rollback_of_a_plain_struct_is_refused_if_its_records_are_too_many_to_read() {
    let fill = "for key in 10..3000 { entries.insert(&key, Position::default()); }
        entries.insert(&3000, Position::default().set_hold(1));";
    let [first, second] = build_ledgers(&[fill], &[(".set_hold(key - 1)", "")]);
    let mut ledger = Deployment::new(second);
    let call = ledger.root.invoke::<()>("change_state", &arguments! { index: 0 });
    ledger.cluster.call(call).unwrap();
    assert_contains(&ledger.upgrade(&first).unwrap_err(), "with an UnknownFields member");
}

#[test]
fn rollback_of_a_movable_plain_struct_is_refused_until_it_is_rebuilt_with_unknown_fields() {
    let [first, second] = build_ledgers(&[], &SHARED_TYPE);
    let mut ledger = Deployment::new(second.clone());
    let expected = ledger.read_state();
    assert_contains(&ledger.upgrade(&first).unwrap_err(), "with an UnknownFields member");

    let [rebuilt, _] =
        build_ledgers(&["list.reverse();"], &[&SHARED_TYPE[..], &[CARRIER]].concat());
    ledger.upgrade(&rebuilt).unwrap();
    for _ in 0..2 {
        let call = ledger.root.invoke::<()>("change_state", &arguments! { index: 0 });
        ledger.cluster.call(call).unwrap();
    }
    ledger.upgrade(&second).unwrap();
    assert_eq!(ledger.read_state(), expected);
}

#[test]
fn carried_collections_follow_their_values_although_their_slots_are_renumbered() {
    let statements = "list.reverse(); list.remove(1); nested.remove(&1);
        let moved = entries.remove(&2).unwrap(); queue.push_back(moved);";
    let arm = format!("0 => {{ {statements} }}");
    let source =
        edit_source(LEDGER, &[&SHARED_TYPE[..], &[CARRIER, ("// MATCH_ARMS", &arm)]].concat());
    let added_field = [
        ("// ADDED_FIELD", "holds: Option<Holds>,"),
        ("// SET_FIELD", "self.holds.get_or_insert_default().0.insert(&0, hold);"),
        (
            "type Listed",
            r#"#[data] #[derive(Default)] pub struct Holds(Map<u8, u32>);
            impl Clone for Holds {
                fn clone(&self) -> Self {
                    let mut copy = Self::default();
                    copy.0.insert(&0, self.0.get(&0).unwrap());
                    copy
                }
            }
            impl std::fmt::Debug for Holds {
                fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                    write!(formatter, "hold={}", self.0.get(&0).unwrap())
                }
            }
            type Listed"#,
        ),
    ];
    let [first, second] = [&source, &edit_source(&source, &added_field)]
        .map(|source| build_module(source).unwrap_or_else(|error| panic!("{error}")));
    let [observed, expected] = [&first, &second].map(|module| {
        let mut ledger = Deployment::new(second.clone());
        ledger.upgrade(module).unwrap();
        let call = ledger.root.invoke::<()>("change_state", &arguments! { index: 0 });
        ledger.cluster.call(call).unwrap();
        ledger.cluster.crash_leader(1);
        ledger.upgrade(&second).unwrap();
        ledger.read_state()
    });
    assert_contains(&expected, "hold=5");
    assert_eq!(observed, expected);
}

/// The version without the root's field `hold`, the same with an `UnknownFields` member, and the later one.
fn build_accounts() -> [Vec<u8>; 3] {
    let source = include_str!("../sources/accounts.rs");
    let added_field =
        [("// ADDED_FIELD", "hold: Option<u32>,"), ("// SET_FIELD", "self.hold = _hold;")];
    [&[][..], &[("// ADDED_FIELD", "unknown: UnknownFields,")], &added_field]
        .map(|replacements| build_module(&edit_source(source, replacements)).unwrap())
}

#[test]
fn root_keeps_a_rolled_back_field_only_in_its_value() {
    let [plain, carrier, second] = build_accounts();
    let mut accounts = Deployment::new(second.clone());
    assert_contains(&accounts.upgrade(&plain).unwrap_err(), "with an UnknownFields member");
    accounts.call_method("clear_hold");
    accounts.upgrade(&plain).unwrap();

    for method in [
        "increment_balance",
        "reset_value",
        "swap_values",
        "move_value",
        "copy_value",
        "copy_from_child",
    ] {
        let [observed, expected] = [&carrier, &second].map(|module| {
            let mut accounts = Deployment::new(second.clone());
            accounts.upgrade(module).unwrap();
            accounts.call_method(method);
            accounts.upgrade(&second).unwrap();
            accounts.read_state()
        });
        assert_eq!(observed, expected, "method={method}");
        assert_eq!(observed.contains("Some(700)"), method != "reset_value", "{observed}");
    }
}

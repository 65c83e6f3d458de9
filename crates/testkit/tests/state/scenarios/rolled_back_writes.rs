//! Runs the same statements in a rolled-back version and in the version that knows every field, and
//! compares the states that they leave.

use vatwork_sdk::prelude::*;

use super::{Deployment, assert_contains, build_module, edit_source};

const LEDGER: &str = include_str!("../sources/ledger.rs");

/// Asserts that each element of `statements` has the same effect in both versions. With `may_trap`,
/// the rolled-back version may instead trap and change nothing.
fn assert_same_effects(statements: &[&str], may_trap: bool) {
    let arms =
        statements.iter().enumerate().map(|(index, code)| format!("{index} => {{ {code} }}"));
    let first_source = edit_source(LEDGER, &[("// MATCH_ARMS", &String::from_iter(arms))]);
    let added_field = [
        ("// ADDED_FIELD", "hold: Option<u32>,"),
        ("// SET_FIELD", "position.hold = Some(key - 1);"),
    ];
    let [first, second] = [&first_source, &edit_source(&first_source, &added_field)]
        .map(|source| build_module(source).unwrap_or_else(|error| panic!("{error}")));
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
        match run_statements(&mut rolled_back) {
            Err(trap) if may_trap => assert_contains(&trap.to_string(), "of a later version"),
            Err(trap) => panic!("{code}: {trap}"),
            Ok(()) => run_statements(&mut reference).unwrap(),
        }
        rolled_back.upgrade(&second).unwrap();
        let (observed, expected) = (rolled_back.read_state(), reference.read_state());
        if observed != expected {
            mismatches += &format!("{code}\nobserved {observed}\nexpected {expected}\n\n");
        }
    }
    assert!(mismatches.is_empty(), "{mismatches}");
}

#[test]
fn updates_keep_their_fields_when_a_result_equals_another_record() {
    let statements = [
        "entries.update(&1, |buyer| buyer.add_amounts(-100, 10));
         entries.update(&2, |seller| seller.add_amounts(100, -10));",
        "entries.update(&1, |buyer| buyer.add_amounts(-50, 5));
         entries.update(&4, |seller| seller.add_amounts(50, -4));",
        "entries.update(&4, |payer| payer.add_amounts(-50, -5));
         entries.update(&3, |payee| payee.add_amounts(50, 5));",
        "entries.remove(&3); entries.update(&4, |payer| payer.add_amounts(-50, -5));",
        "nested.remove(&3); nested.get_mut(&4).unwrap().add_amounts(-50, -5);",
        "entries.insert(&8, Position::default());
         entries.update(&3, |payee| payee.add_amounts(1, 1));",
        "let mut position = entries.remove(&1).unwrap(); position.add_amounts(-1, 1);
         entries.insert(&1, position);",
        "entries.remove(&2); entries.update(&5, |buyer| buyer.add_amounts(1, 1));",
    ];
    assert_same_effects(&statements, false);
}

#[test]
fn fields_follow_a_move_that_no_update_explains() {
    let statements = [
        "nested.insert(5, entries.remove(&6).unwrap());",
        "nested.insert(1, entries.remove(&4).unwrap());",
        "nested.insert(5, entries.remove(&7).unwrap());",
        "let moved = entries.remove(&7).unwrap(); entries.remove(&1); entries.insert(&8, moved);",
        "let [Some(first), Some(second)] = [1, 2].map(|key| entries.remove(&key)) else { return };
         entries.insert(&1, second); entries.insert(&2, first);",
        "let [Some(first), Some(second)] = [5, 6].map(|key| entries.get(&key)) else { return };
         entries.insert(&5, second); entries.insert(&6, first);",
        "entries.insert(&8, entries.get(&5).unwrap());
         entries.update(&5, |buyer| buyer.add_amounts(1, 1));",
    ];
    assert_same_effects(&statements, false);
}

#[test]
fn change_that_may_be_a_move_or_an_update_gives_no_record_another_ones_field() {
    let statements = [
        "nested.get_mut(&1).unwrap().add_amounts(-100, 10);
         nested.get_mut(&2).unwrap().add_amounts(100, -10);",
        "let first = nested[&1].clone(); let second = nested.insert(2, first).unwrap();
         nested.insert(1, second);",
        "let [Some(first), Some(second)] = [1, 2].map(|key| entries.get(&key)) else { return };
         entries.insert(&2, first); entries.insert(&1, second);",
        "let closed = entries.remove(&4).unwrap();
         entries.update(&3, |heir| heir.add_amounts(closed.cash, closed.shares));",
        r#"entries.insert(&8, nested.insert(5, Position::new("joe", 7, 8)).unwrap());"#,
        "let mut moved = entries.remove(&1).unwrap(); moved.cash += 1; entries.insert(&8, moved);",
        "entries.insert(&8, mem::take(nested.get_mut(&4).unwrap()));",
        r#"let old = entries.remove(&5).unwrap();
         entries.insert(&8, old); entries.insert(&5, Position::new("joe", 7, 8));"#,
    ];
    assert_same_effects(&statements, true);
}

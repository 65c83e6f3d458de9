#![allow(dead_code)]

use std::collections::BTreeMap;

use serde_json::{Value as Json, json};
use vatwork_abi::codec::{Item, decode_value, encode_value};
use vatwork_sdk::prelude::*;

use super::{AmbiguousField, ValueChange, WriteKind, transfer_fields};
use crate::layouts::test_support::create_state_manifest;

#[data]
struct Order {
    id: u32,
    #[serde(alias = "size")]
    quantity: Option<u32>,
}

#[data]
enum Status {
    Open(Order),
    Filled { order: Order },
    Closed,
}

#[data]
#[serde(tag = "type")]
enum Tagged {
    Open(Order),
    Closed,
}

#[data]
struct Book {
    best: Option<Order>,
    orders: BTreeMap<String, Order>,
    status: Status,
    tagged: Tagged,
    archive: Vec<Order>,
}

fn convert_to_item(json: &Json) -> Item {
    decode_value(&encode_value(json).unwrap()).unwrap()
}

/// What is stored when a module reads and writes these records of type `T`, or the ambiguous field.
fn rewrite_records<T: Data>(
    records: &[(Json, Json)],
    write_kind: WriteKind,
) -> Result<Vec<Json>, String> {
    let layouts = create_state_manifest::<T>().layouts.unwrap();
    let mut items: Vec<_> =
        records.iter().map(|(old, new)| [old, new].map(convert_to_item)).collect();
    let changes = items.iter_mut().map(|[old, new]| ValueChange {
        value_type: layouts.records[0].value,
        old: Some(old),
        new: Some(new),
        has_preserved_fields: true,
        can_hold_fields: true,
        is_context: false,
        write_kind,
    });
    transfer_fields(&layouts, &|_| false, &mut Vec::from_iter(changes))
        .map_err(|AmbiguousField(name)| name)?;
    Ok(items.iter().map(|[_, new]| decode_value(&encode_value(new).unwrap()).unwrap()).collect())
}

fn rewrite_book(old: Json, new: Json) -> Result<Json, String> {
    rewrite_records::<Book>(&[(old, new)], WriteKind::Update).map(|mut books| books.remove(0))
}

#[test]
fn field_stays_at_its_path_when_the_known_fields_change() {
    let create_book = |quantity: u32, has_notes: bool| {
        let create_order = |note: &str| {
            let mut order = json!({"id": 1, "quantity": quantity});
            if has_notes {
                order["note"] = note.into();
            }
            order
        };
        let mut tagged = create_order("tagged");
        tagged["type"] = "Open".into();
        json!({
            "best": create_order("best"),
            "orders": {"a": create_order("a"), "b": create_order("b")},
            "status": {"Filled": {"order": create_order("status")}},
            "tagged": tagged,
        })
    };
    assert_eq!(rewrite_book(create_book(5, true), create_book(6, false)), Ok(create_book(6, true)));
}

#[test]
fn field_is_removed_with_its_struct() {
    let order = json!({"id": 1, "note": "a"});
    let old = json!({"best": order, "orders": {"a": order}, "status": {"Open": order}});
    let new = json!({"best": null, "orders": {}, "status": "Closed"});
    assert_eq!(rewrite_book(old, new.clone()), Ok(new));
}

#[test]
fn field_follows_a_struct_that_moves_unchanged() {
    let old = json!({
        "orders": {"a": {"note": "a", "size": 2, "id": 1}},
        "status": {"Open": {"id": 2, "note": "b"}},
        "tagged": {"type": "Open", "id": 3, "note": "c"},
    });
    let new = json!({
        "orders": {"b": {"id": 1, "quantity": 2}},
        "status": {"Filled": {"order": {"id": 2, "quantity": null}}},
        "tagged": {"type": "Closed"},
        "best": {"id": 3, "quantity": null},
    });
    let mut expected = new.clone();
    expected["orders"]["b"]["note"] = "a".into();
    expected["status"]["Filled"]["order"]["note"] = "b".into();
    expected["best"]["note"] = "c".into();
    assert_eq!(rewrite_book(old, new), Ok(expected));
}

#[test]
fn copy_does_not_get_the_field() {
    let old = json!({"orders": {"a": {"id": 1, "note": "a"}}});
    let new = json!({"orders": {"a": {"id": 1}, "b": {"id": 1}}});
    let expected = json!({"orders": {"a": {"id": 1, "note": "a"}, "b": {"id": 1}}});
    assert_eq!(rewrite_book(old, new), Ok(expected));
}

#[test]
fn struct_that_may_have_moved_after_a_change_is_ambiguous_unless_its_field_is_empty() {
    let new = json!({"orders": {"b": {"id": 2}}});
    let create_old = |note: Json| json!({"orders": {"a": {"id": 1, "note": note}}});
    assert_eq!(rewrite_book(create_old("a".into()), new.clone()), Err("note".into()));
    assert_eq!(rewrite_book(create_old(Json::Null), new.clone()), Ok(new));
}

#[test]
fn move_of_one_of_two_equal_structs_or_into_a_sequence_is_ambiguous() {
    let old = json!({"orders": {"a": {"id": 1, "note": "a"}, "b": {"id": 1, "note": "b"}}});
    assert_eq!(rewrite_book(old, json!({"orders": {"c": {"id": 1}}})), Err("note".into()));

    let old = json!({"best": {"id": 1, "note": "a"}, "archive": [{"id": 7}]});
    let unchanged_archive = json!({"best": null, "archive": [{"id": 7, "quantity": null}]});
    assert_eq!(rewrite_book(old.clone(), unchanged_archive.clone()), Ok(unchanged_archive));
    let archived = json!({"best": null, "archive": [{"id": 7}, {"id": 1}]});
    assert_eq!(rewrite_book(old, archived), Err("note".into()));
}

#[test]
fn field_follows_a_struct_that_replaces_another() {
    let (first, second) = (json!({"id": 1, "quantity": 10}), json!({"id": 2, "quantity": 20}));
    let mut noted = first.clone();
    noted["note"] = "a".into();
    let exchange = [(noted.clone(), second.clone()), (second.clone(), first.clone())];
    assert_eq!(
        rewrite_records::<Order>(&exchange, WriteKind::Reinsertion),
        Ok(vec![second.clone(), noted.clone()])
    );
    // Arithmetic on both records could have the same result.
    assert_eq!(rewrite_records::<Order>(&exchange, WriteKind::Other), Err("note".into()));
    let old = json!({"best": {"id": 2, "quantity": 20, "note": "b"}, "orders": {"a": noted}});
    assert_eq!(
        rewrite_book(old, json!({"best": first, "orders": {}})),
        Ok(json!({"best": noted, "orders": {}}))
    );
}

#[test]
fn exchange_of_one_field_is_an_update_unless_both_records_were_removed() {
    let create_transfer = |new_ids: [u32; 2]| {
        [1, 2].map(|id| (json!({"id": id, "note": id}), json!({"id": new_ids[id - 1]})))
    };
    let expected = vec![json!({"id": 2, "note": 1}), json!({"id": 1, "note": 2})];
    assert_eq!(rewrite_records::<Order>(&create_transfer([2, 1]), WriteKind::Other), Ok(expected));
    assert_eq!(
        rewrite_records::<Order>(&create_transfer([2, 1]), WriteKind::Reinsertion),
        Err("note".into())
    );
    let expected = vec![json!({"id": 3, "note": 1}), json!({"id": 4, "note": 2})];
    assert_eq!(
        rewrite_records::<Order>(&create_transfer([3, 4]), WriteKind::Reinsertion),
        Ok(expected)
    );
}

#[test]
fn field_that_equals_a_removed_struct_after_one_change_is_ambiguous() {
    let old = json!({
        "best": {"id": 1, "quantity": 10, "note": "a"},
        "orders": {"b": {"id": 2, "quantity": 10}},
    });
    let create_new = |id: u32| json!({"best": {"id": id, "quantity": 10}, "orders": {}});
    assert_eq!(rewrite_book(old.clone(), create_new(2)), Err("note".into()));
    assert_eq!(rewrite_book(old, create_new(3)).unwrap()["best"]["note"], "a");
}

#[test]
fn reinserted_record_that_ends_where_another_began_does_not_lose_its_field() {
    let create_order = |amount: u32| json!({"id": amount, "quantity": amount});
    let noted = json!({"id": 1, "quantity": 1, "note": "a"});
    let updates = [(noted, create_order(2)), (create_order(2), create_order(3))];
    assert_eq!(rewrite_records::<Order>(&updates, WriteKind::Reinsertion), Err("note".into()));
}

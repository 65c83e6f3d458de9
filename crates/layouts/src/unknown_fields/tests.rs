#![allow(dead_code)]

use std::collections::BTreeMap;

use serde_json::{Value as Json, json};
use vatwork_abi::codec::{Item, decode_value, encode_value};
use vatwork_sdk::prelude::*;

use super::{AmbiguousField, ValueChange, WriteKind, keep_fields};
use crate::SchemaIndex;
use crate::test_support::create_state_manifest;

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
}

fn convert_to_item(json: &Json) -> Item {
    decode_value(&encode_value(json).unwrap()).unwrap()
}

/// What is stored when a module reads and writes these records of type `T`, or the ambiguous field.
fn rewrite_records<T: Data>(
    records: &[(Json, Json)],
    write_kind: WriteKind,
) -> Result<Vec<Json>, String> {
    rewrite_under_schemas::<T>(records, write_kind, 1)
}

/// The records take `schema_count` schemas in turn.
fn rewrite_under_schemas<T: Data>(
    records: &[(Json, Json)],
    write_kind: WriteKind,
    schema_count: usize,
) -> Result<Vec<Json>, String> {
    let layouts = create_state_manifest::<T>().layouts.unwrap();
    let mut items: Vec<_> =
        records.iter().map(|(old, new)| [old, new].map(convert_to_item)).collect();
    let changes = items.iter_mut().enumerate().map(|(index, [old, new])| ValueChange {
        schema: SchemaIndex(index % schema_count),
        value_type: layouts.records[0].value,
        old: Some(&*old),
        new: Some(new),
        has_preserved_fields: true,
        is_context: false,
        write_kind,
    });
    keep_fields(&layouts, &|_| false, changes.collect()).map_err(|AmbiguousField(name)| name)?;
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
fn copy_does_not_get_the_field() {
    let old = json!({"orders": {"a": {"id": 1, "note": "a"}}});
    let new = json!({"orders": {"a": {"id": 1}, "b": {"id": 1}}});
    let expected = json!({"orders": {"a": {"id": 1, "note": "a"}, "b": {"id": 1}}});
    assert_eq!(rewrite_book(old, new), Ok(expected));
}

#[test]
fn removal_beside_an_insertion_is_ambiguous_unless_its_field_is_empty() {
    let create_old = |note: Json| json!({"orders": {"a": {"id": 1, "note": note}}});
    for id in [1, 2] {
        let new = json!({"orders": {"b": {"id": id}}});
        assert_eq!(rewrite_book(create_old("a".into()), new.clone()), Err("note".into()));
        assert_eq!(rewrite_book(create_old(Json::Null), new.clone()), Ok(new));
    }
}

#[test]
fn record_that_alone_is_reinserted_keeps_the_fields_of_all_its_structs() {
    let old = json!({"orders": {"a": {"id": 1, "note": "a"}, "b": {"id": 2, "note": "b"}}});
    let new = json!({"orders": {"a": {"id": 1}, "b": {"id": 2}}});
    assert_eq!(
        rewrite_records::<Book>(&[(old.clone(), new)], WriteKind::Reinsertion),
        Ok(vec![old])
    );
}

#[test]
fn exchange_is_ambiguous_unless_it_is_two_separate_updates() {
    let create_transfer = |new_ids: [u32; 2]| {
        [1, 2].map(|id| (json!({"id": id, "note": id}), json!({"id": new_ids[id - 1]})))
    };
    let create_expected = |ids: [u32; 2]| {
        Ok(vec![json!({"id": ids[0], "note": 1}), json!({"id": ids[1], "note": 2})])
    };
    let rewrite = |ids, kind| rewrite_records::<Order>(&create_transfer(ids), kind);
    assert_eq!(rewrite([2, 1], WriteKind::Update), create_expected([2, 1]));
    assert_eq!(rewrite([2, 1], WriteKind::Other), Err("note".into()));
    let nested_updates =
        rewrite_under_schemas::<Order>(&create_transfer([2, 1]), WriteKind::Update, 2);
    assert_eq!(nested_updates, Err("note".into()));
    assert_eq!(rewrite([3, 4], WriteKind::Other), create_expected([3, 4]));
    assert_eq!(rewrite([3, 4], WriteKind::Reinsertion), Err("note".into()));
}

#[test]
fn overwrite_inside_one_record_is_ambiguous_whichever_value_has_the_field() {
    for noted_key in ["a", "b"] {
        let mut old = json!({"orders": {"a": {"size": 2, "id": 1}, "b": {"id": 2}}});
        old["orders"][noted_key]["note"] = "text".into();
        let new = json!({"orders": {"b": {"id": 1, "quantity": 2}}});
        assert_eq!(rewrite_book(old, new), Err("note".into()));
    }
}

#[test]
fn field_that_a_struct_carries_is_left_to_the_module() {
    #[data]
    struct Carrier {
        order: Order,
        unknown: UnknownFields,
    }
    let old = json!({"order": {"id": 1, "note": "kept"}, "note": "dropped by the module"});
    assert_eq!(
        rewrite_records::<Carrier>(&[(old, json!({"order": {"id": 2}}))], WriteKind::Update),
        Ok(vec![json!({"order": {"id": 2, "note": "kept"}})])
    );
}

//! Gives equal arguments equal bytes, whatever the order of their maps' entries.

use std::cmp::Ordering;

use vatwork_abi::{
    Value,
    codec::{Item, StandaloneItem, decode_value, encode_message},
};

/// Encodes `arguments` again with each map sorted, which also numbers the slots in their new order.
/// `None` if the body is invalid, or if one of its maps would then read as a reference. `item_count`
/// grows by the number of items.
pub fn sort_arguments(arguments: &Value, item_count: &mut u64) -> Option<Value> {
    let StandaloneItem(mut item) = decode_value(arguments).ok()?;
    sort_item(&mut item, item_count);
    encode_message(&item).ok()
}

fn sort_item(item: &mut Item, item_count: &mut u64) {
    *item_count += 1;
    match item {
        Item::Array(elements) => {
            elements.iter_mut().for_each(|element| sort_item(element, item_count));
        }
        Item::Map(entries) => {
            for (key, value) in entries.iter_mut() {
                sort_item(key, item_count);
                sort_item(value, item_count);
            }
            entries.sort_by(|left, right| compare_items(&left.0, &right.0));
        }
        _ => {}
    }
}

/// Stored fingerprints depend on this order, so it must never change.
fn compare_items(left: &Item, right: &Item) -> Ordering {
    match (left, right) {
        (Item::Bool(left), Item::Bool(right)) => left.cmp(right),
        (Item::Unsigned(left), Item::Unsigned(right)) => left.cmp(right),
        (Item::Signed(left), Item::Signed(right)) => left.cmp(right),
        (Item::Float(left), Item::Float(right)) => left.total_cmp(right),
        (Item::Bytes(left), Item::Bytes(right)) => left.cmp(right),
        (Item::Text(left), Item::Text(right)) => left.cmp(right),
        (Item::Name(left), Item::Name(right)) => left.cmp(right),
        (Item::Array(left), Item::Array(right)) => compare_slices(left, right, compare_items),
        (Item::Map(left), Item::Map(right)) => compare_slices(left, right, |left, right| {
            compare_items(&left.0, &right.0).then_with(|| compare_items(&left.1, &right.1))
        }),
        _ => get_kind_rank(left).cmp(&get_kind_rank(right)),
    }
}

fn compare_slices<T>(left: &[T], right: &[T], compare: impl Fn(&T, &T) -> Ordering) -> Ordering {
    let mut orderings = left.iter().zip(right).map(|(left, right)| compare(left, right));
    orderings.find(|ordering| ordering.is_ne()).unwrap_or(left.len().cmp(&right.len()))
}

fn get_kind_rank(item: &Item) -> u8 {
    match item {
        Item::Null => 0,
        Item::Bool(_) => 1,
        Item::Signed(_) => 2,
        Item::Unsigned(_) => 3,
        Item::Float(_) => 4,
        Item::Bytes(_) => 5,
        Item::Text(_) => 6,
        Item::Array(_) => 7,
        Item::Map(_) => 8,
        Item::Name(_) => 9,
    }
}

//! Identifies the command of a stored result, and for a key also the submission that stored it.
//!
//! A fingerprint detects a client's mistake. A constructed collision only returns that session's
//! own result. See `journal/design/idempotency-keys.md`.

use vatwork_types::{
    TraceId,
    session::{Command, CommandId, SINGLE_USE_KEY_PREFIX},
};
use xxhash_rust::xxh3::xxh3_64;

use super::canonical::{MapSorter, sort_arguments, sort_canonically, sort_like_release_0_2};
use crate::{
    Kernel,
    identity::HolderId,
    storage::{encode, schema::ResultKey},
};

const SORTED_ITEM_COST_NS: u64 = 40;
/// Bounds the search for the maps that a client of release 0.2 left unsorted: the number of subsets,
/// and the bytes of all of them.
const MAX_SUBSET_COUNT: usize = 64;
const MAX_SEARCH_BYTES: usize = 64 << 10;
/// The leading bytes of a keyed fingerprint that hash the command. The others hash the trace ID,
/// which a resend keeps and a repetition does not. In format version 1 all hash the command.
const KEYED_COMMAND_BYTES: usize = 5;

impl Kernel {
    /// Under a key that can be repeated, the order of map entries has no effect on the fingerprint.
    pub(super) fn compute_fingerprint(
        &mut self,
        session: HolderId,
        id: &CommandId,
        command: &Command,
        trace: TraceId,
    ) -> [u8; 8] {
        if !matches!(id, CommandId::Key(key) if !key.starts_with(SINGLE_USE_KEY_PREFIX)) {
            return hash_command(id, command, trace);
        }
        let stored = self.store.get(ResultKey(session, id.clone())).map(|row| row.fingerprint);
        let mut item_count = 0;
        let fingerprint = select_fingerprint(id, command, trace, stored, &mut item_count);
        self.store.add_cost(item_count * SORTED_ITEM_COST_NS);
        fingerprint
    }
}

/// Before format version 3 the kernel hashed the bytes that it received, in which a client may have
/// sorted some maps: JSON objects but no `$map`, or each `dict` but no subclass. If such a
/// fingerprint is `stored` for an equal command, this returns that form.
fn select_fingerprint(
    id: &CommandId,
    command: &Command,
    trace: TraceId,
    stored: Option<[u8; 8]>,
    item_count: &mut u64,
) -> [u8; 8] {
    let mut hash_sorted = |sort_map: MapSorter<'_>| {
        let mut command = command.clone();
        if let Command::Call { arguments, .. } | Command::Send { arguments, .. } = &mut command
            && let Some(sorted) = sort_arguments(arguments, sort_map, item_count)
        {
            *arguments = sorted;
        }
        hash_command(id, &command, trace)
    };
    let canonical = hash_sorted(&mut sort_canonically);
    let Some(stored) = stored.filter(|stored| !is_same_command(id, *stored, canonical)) else {
        return canonical;
    };
    let is_stored = |fingerprint: &[u8; 8]| is_same_command(id, stored, *fingerprint);
    let subset_count =
        (MAX_SEARCH_BYTES / command.get_payload_size().max(1)).clamp(1, MAX_SUBSET_COUNT);
    let search_subsets = |is_python_order: bool| {
        // Bit `n` of `subset` exempts the `n`th map that the client may have sorted.
        for subset in 0..subset_count {
            let mut map_count = 0;
            let fingerprint = hash_sorted(&mut |entries| {
                sort_like_release_0_2(entries, is_python_order, || {
                    map_count += 1;
                    subset.unbounded_shr(map_count - 1) & 1 == 1
                })
            });
            if is_stored(&fingerprint) || (subset + 1).unbounded_shr(map_count) > 0 {
                return Some(fingerprint).filter(is_stored);
            }
        }
        None
    };
    (Some(hash_command(id, command, trace)).filter(is_stored))
        .or_else(|| [false, true].into_iter().find_map(search_subsets))
        .unwrap_or(canonical)
}

fn hash_command(id: &CommandId, command: &Command, trace: TraceId) -> [u8; 8] {
    let mut fingerprint = xxh3_64(&encode(command)).to_le_bytes();
    if let CommandId::Key(_) = id {
        let trace_hash = xxh3_64(&trace.0.to_le_bytes()).to_le_bytes();
        fingerprint[KEYED_COMMAND_BYTES..].copy_from_slice(&trace_hash[KEYED_COMMAND_BYTES..]);
    }
    fingerprint
}

pub fn is_same_command(id: &CommandId, first: [u8; 8], second: [u8; 8]) -> bool {
    match id {
        CommandId::Key(_) => first[..KEYED_COMMAND_BYTES] == second[..KEYED_COMMAND_BYTES],
        CommandId::Sequence(_) => first == second,
    }
}

#[cfg(test)]
mod tests {
    use vatwork_abi::codec::{Item, Slot, encode_value};

    use super::*;

    fn create_map(keys: &[Item], create_value: impl Fn(&Item) -> Item) -> Item {
        Item::Map(keys.iter().map(|key| (key.clone(), create_value(key))).collect())
    }

    fn create_text(text: &str) -> Item {
        Item::Text(text.into())
    }

    fn create_name(counter: u64) -> Item {
        Item::Name(Slot(format!("object:1.{counter}").parse().unwrap()))
    }

    fn create_send(arguments: &Item) -> Command {
        let (target, method) = ("object:1.1".parse().unwrap(), "pay".into());
        Command::Send { target, method, arguments: encode_value(arguments).unwrap() }
    }

    fn hash_arguments(arguments: &Item, stored: Option<[u8; 8]>) -> [u8; 8] {
        let id = CommandId::Key("key".into());
        select_fingerprint(&id, &create_send(arguments), TraceId(1), stored, &mut 0)
    }

    #[test]
    fn only_the_order_of_map_entries_has_no_effect() {
        let mut keys = vec![create_text("b"), create_text("a"), create_name(3), create_name(2)];
        keys.extend([Item::Unsigned(10), Item::Unsigned(9), Item::Signed(-1), Item::Float(0.5)]);
        keys.extend([2, 3].map(|counter| Item::Array(vec![create_name(counter)])));
        let create_nested_map = |keys: &[Item]| {
            create_map(keys, |key| Item::Array(vec![key.clone(), create_map(keys, Item::clone)]))
        };
        let expected = hash_arguments(&create_nested_map(&keys), None);
        for _ in 0..keys.len() {
            keys.rotate_left(1);
            assert_eq!(hash_arguments(&create_nested_map(&keys), None), expected);
        }

        let pairs = [[2, 3], [3, 2]].map(|counters| counters.map(create_name));
        let [first, second] = pairs.clone().map(|pair| Item::Array(pair.into()));
        assert_ne!(hash_arguments(&first, None), hash_arguments(&second, None));
        let [first, second] =
            pairs.map(|pair| Item::Map(keys[..2].iter().cloned().zip(pair).collect()));
        assert_ne!(hash_arguments(&first, None), hash_arguments(&second, None));
    }

    #[test]
    fn order_has_no_effect_beside_a_map_from_null_to_an_integer() {
        let create_arguments = |fields: [&str; 2], amount| {
            let amounts = Item::Map(vec![(Item::Null, Item::Unsigned(amount))]);
            create_map(&fields.map(create_text), |_| {
                Item::Array(vec![create_name(2), amounts.clone()])
            })
        };
        let expected = hash_arguments(&create_arguments(["a", "b"], 700), None);
        assert_eq!(hash_arguments(&create_arguments(["b", "a"], 700), None), expected);
        assert_ne!(hash_arguments(&create_arguments(["b", "a"], 701), None), expected);
    }

    #[test]
    fn fingerprint_of_release_0_2_matches_whichever_maps_its_client_sorted() {
        let create_arguments = |orders: [[&str; 2]; 3]| {
            Item::Array(orders.map(|keys| create_map(&keys.map(create_text), Item::clone)).into())
        };
        // Only Python orders a tab after a space.
        let (sent, json_order, python_order) = (["b", "a"], ["a", "b"], ["a ", "a\t"]);
        let arguments = create_arguments([sent, sent, ["a\t", "a "]]);
        for orders in [[json_order, sent, ["a\t", "a "]], [sent, json_order, python_order]] {
            let command = create_send(&create_arguments(orders));
            let stored = hash_command(&CommandId::Key("key".into()), &command, TraceId(1));
            assert_eq!(hash_arguments(&arguments, Some(stored)), stored);
        }
    }

    #[test]
    fn fingerprint_of_release_0_2_matches_the_same_call() {
        let create_arguments = |fields: [&str; 2], numbers: [u128; 3]| {
            let map = create_map(&numbers.map(Item::Unsigned), Item::clone);
            create_map(&fields.map(create_text), |_| map.clone())
        };
        let arguments = create_arguments(["b", "a"], [9, 2, 10]);
        // As Rust, HTTP and Python sent them.
        for (fields, numbers) in
            [(["b", "a"], [9, 2, 10]), (["a", "b"], [9, 2, 10]), (["a", "b"], [10, 2, 9])]
        {
            let command = create_send(&create_arguments(fields, numbers));
            let stored = hash_command(&CommandId::Key("key".into()), &command, TraceId(1));
            assert_eq!(hash_arguments(&arguments, Some(stored)), stored);
            let other_arguments = create_arguments(["b", "a"], [9, 3, 10]);
            assert_ne!(hash_arguments(&other_arguments, Some(stored)), stored);
        }
    }
}

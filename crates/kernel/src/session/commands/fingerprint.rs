//! Identifies the command of a stored result, and for a key also the submission that stored it.
//!
//! A fingerprint detects a client's mistake. A constructed collision only returns that session's
//! own result. See `journal/design/idempotency-keys.md`.

use vatwork_types::{
    TraceId,
    session::{Command, CommandId},
};
use xxhash_rust::xxh3::xxh3_64;

use super::canonical::sort_arguments;
use crate::{
    Kernel,
    identity::HolderId,
    session::claims::find_repeatable_key,
    storage::{encode, schema::ResultKey},
};

const SORTED_ITEM_COST_NS: u64 = 40;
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
        if find_repeatable_key(id).is_none() {
            return hash_command(id, command, trace);
        }
        let fingerprint = self.hash_sorted_command(id, command, trace);
        let stored = self.store.get(ResultKey(session, id.clone())).map(|row| row.fingerprint);
        let Some(stored) = stored.filter(|stored| !is_same_command(id, *stored, fingerprint))
        else {
            return fingerprint;
        };
        (self.restore_old_names(session, command))
            .map(|old_command| self.hash_sorted_command(id, &old_command, trace))
            .filter(|old_fingerprint| is_same_command(id, stored, *old_fingerprint))
            .unwrap_or(fingerprint)
    }

    fn hash_sorted_command(
        &mut self,
        id: &CommandId,
        command: &Command,
        trace: TraceId,
    ) -> [u8; 8] {
        let mut item_count = 0;
        let fingerprint = hash_command(id, &sort_command(command, &mut item_count), trace);
        self.store.add_cost(item_count * SORTED_ITEM_COST_NS);
        fingerprint
    }
}

fn sort_command(command: &Command, item_count: &mut u64) -> Command {
    let mut command = command.clone();
    if let Command::Call { arguments, .. } | Command::Send { arguments, .. } = &mut command
        && let Some(sorted) = sort_arguments(arguments, item_count)
    {
        *arguments = sorted;
    }
    command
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

    fn hash_arguments(arguments: &Item) -> [u8; 8] {
        let id = CommandId::Key("key".into());
        hash_command(&id, &sort_command(&create_send(arguments), &mut 0), TraceId(1))
    }

    #[test]
    fn only_the_order_of_map_entries_has_no_effect() {
        let mut keys = vec![create_text("b"), create_text("a"), create_name(3), create_name(2)];
        keys.extend([Item::Unsigned(10), Item::Unsigned(9), Item::Signed(-1), Item::Float(0.5)]);
        keys.extend([2, 3].map(|counter| Item::Array(vec![create_name(counter)])));
        let create_nested_map = |keys: &[Item]| {
            create_map(keys, |key| Item::Array(vec![key.clone(), create_map(keys, Item::clone)]))
        };
        let expected = hash_arguments(&create_nested_map(&keys));
        for _ in 0..keys.len() {
            keys.rotate_left(1);
            assert_eq!(hash_arguments(&create_nested_map(&keys)), expected);
        }

        let pairs = [[2, 3], [3, 2]].map(|counters| counters.map(create_name));
        let [first, second] = pairs.clone().map(|pair| Item::Array(pair.into()));
        assert_ne!(hash_arguments(&first), hash_arguments(&second));
        let [first, second] =
            pairs.map(|pair| Item::Map(keys[..2].iter().cloned().zip(pair).collect()));
        assert_ne!(hash_arguments(&first), hash_arguments(&second));
    }

    #[test]
    fn order_has_no_effect_beside_a_map_from_null_to_an_integer() {
        let create_arguments = |fields: [&str; 2], amount| {
            let amounts = Item::Map(vec![(Item::Null, Item::Unsigned(amount))]);
            create_map(&fields.map(create_text), |_| {
                Item::Array(vec![create_name(2), amounts.clone()])
            })
        };
        let expected = hash_arguments(&create_arguments(["a", "b"], 700));
        assert_eq!(hash_arguments(&create_arguments(["b", "a"], 700)), expected);
        assert_ne!(hash_arguments(&create_arguments(["b", "a"], 701)), expected);
    }
}

//! The JSON form of the records and collection keys that the Rust SDK stores.

use std::collections::BTreeMap;

use base64::Engine;
use vatwork_abi::{
    LocalName, ModuleHash, NameKind, Record, Value,
    codec::decode_value,
    layout::{CollectionType, Layouts, Type, TypeIndex},
};

use crate::{
    json::{BASE64, BYTES_MARKER, JsonBody},
    stored_keys::{HASH_BYTES, REFERENCE_BYTES, read_string},
    values::{Node, ValueInterpreter, select_value},
};

/// Bounds the work for one key, whatever types a module declares.
const MAX_KEY_PART_COUNT: usize = 256;
const MAX_CANDIDATE_COUNT: usize = 16;

fn render_bytes(bytes: &[u8]) -> JsonBody {
    JsonBody::from_marker(BYTES_MARKER, JsonBody::Text(BASE64.encode(bytes)))
}

/// A body that has no JSON form is shown as its bytes.
pub fn render_value<N: std::fmt::Display>(value: &Value<N>) -> JsonBody {
    JsonBody::from_value(value).unwrap_or_else(|_| render_bytes(&value.body))
}

/// Like [`render_value`], without the list of retained names that the SDK puts before a record's value.
pub fn render_record<N: std::fmt::Display>(value: &Value<N>) -> JsonBody {
    match render_value(value) {
        JsonBody::Array(mut parts) if matches!(parts[..], [JsonBody::Array(_), _]) => {
            parts.remove(1)
        }
        json => json,
    }
}

/// A collection does not store the type of its keys, and their encoding does not show it.
pub struct KeyRenderer<'a> {
    layouts: &'a Layouts,
    handles: Vec<&'a CollectionType>,
    /// Of the collections that the root holds.
    known_types: BTreeMap<LocalName, TypeIndex>,
}

impl<'a> KeyRenderer<'a> {
    /// `root` is the root's record, with its type in `layouts`.
    pub fn new(layouts: &'a Layouts, root: Option<(&Record, TypeIndex)>) -> Self {
        let mut known_types = BTreeMap::new();
        if let Some((record, root_type)) = root
            && let Ok(mut body) = decode_value(&record.value)
        {
            let values = ValueInterpreter::new(layouts);
            values.collect_key_types(
                Node::new(root_type),
                select_value(&mut body),
                &mut known_types,
            );
        }
        let handles = layouts.types.iter().filter_map(|part| match part {
            Type::Collection(handle) => Some(handle),
            _ => None,
        });
        Self { layouts, handles: handles.collect(), known_types }
    }

    /// Unless the root holds `collection`, every key type that the module uses with `entry_schema` is tried. The
    /// key is shown as its bytes if those types read it differently.
    pub fn render_key(
        &self,
        collection: LocalName,
        entry_schema: Option<&str>,
        key: &[u8],
    ) -> JsonBody {
        let readings = match self.known_types.get(&collection) {
            Some(&key_type) => Vec::from_iter(self.read_key(key_type, key)),
            None => self.list_readings(entry_schema, key),
        };
        match readings.split_first() {
            Some((first, others)) if others.iter().all(|other| other == first) => first.clone(),
            _ => render_bytes(key),
        }
    }

    fn list_readings(&self, entry_schema: Option<&str>, key: &[u8]) -> Vec<JsonBody> {
        // A queue is a map with `u64` keys, and one without a schema whose `u8` key holds the front index.
        let is_candidate = |handle: &&&CollectionType| {
            handle.entry_schema.as_deref() == entry_schema
                || (handle.key.is_none() && entry_schema.is_none())
        };
        let candidates =
            Vec::from_iter(self.handles.iter().filter(is_candidate).take(MAX_CANDIDATE_COUNT + 1));
        if candidates.len() > MAX_CANDIDATE_COUNT {
            return Vec::new();
        }
        let index_type = if entry_schema.is_some() { "u64" } else { "u8" };
        let read_key = |handle: &&CollectionType| match handle.key {
            Some(key_type) => self.read_key(key_type, key),
            None => {
                let mut input = key;
                read_scalar(index_type, &mut input).filter(|_| input.is_empty())
            }
        };
        candidates.into_iter().filter_map(read_key).collect()
    }

    fn read_key(&self, key_type: TypeIndex, mut input: &[u8]) -> Option<JsonBody> {
        self.read_part(key_type, &mut input, &mut 0).filter(|_| input.is_empty())
    }

    fn read_part(
        &self,
        index: TypeIndex,
        input: &mut &[u8],
        part_count: &mut usize,
    ) -> Option<JsonBody> {
        *part_count += 1;
        if *part_count > MAX_KEY_PART_COUNT {
            return None;
        }
        match self.layouts.get_type(index) {
            Type::Scalar(name) => read_scalar(name, input),
            Type::Enum(_) => read_scalar("String", input),
            Type::Named(named) => self.read_part(named.body, input, part_count),
            Type::Tuple(parts) => {
                let parts = parts.iter().map(|&part| self.read_part(part, input, part_count));
                parts.collect::<Option<_>>().map(JsonBody::Array)
            }
            Type::Struct(definition) => {
                let fields = (definition.fields.iter()).map(|field| {
                    Some((field.name.clone(), self.read_part(field.value, input, part_count)?))
                });
                fields.collect::<Option<_>>().map(JsonBody::Object)
            }
            _ => None,
        }
    }
}

fn read_unsigned(input: &mut &[u8], byte_count: usize) -> Option<u128> {
    let bytes = input.split_off(..byte_count).filter(|_| (1..=16).contains(&byte_count))?;
    Some(bytes.iter().fold(0, |integer, &byte| integer << 8 | u128::from(byte)))
}

/// In a stored string, a zero byte is followed by a 1.
fn read_unescaped(input: &mut &[u8]) -> Option<Vec<u8>> {
    let mut previous_byte = 1;
    let bytes = read_string(input)?.iter().copied();
    Some(bytes.filter(|&byte| std::mem::replace(&mut previous_byte, byte) != 0).collect())
}

fn read_scalar(name: &str, input: &mut &[u8]) -> Option<JsonBody> {
    let bit_count = name.strip_prefix(['u', 'i']).and_then(|bits| bits.parse::<usize>().ok());
    Some(match (name, bit_count) {
        (Type::UNIT, _) => JsonBody::Null,
        ("bool", _) => JsonBody::Flag(read_unsigned(input, 1)? != 0),
        ("String", _) => JsonBody::Text(String::from_utf8(read_unescaped(input)?).ok()?),
        ("ByteBuf", _) => render_bytes(&read_unescaped(input)?),
        ("ModuleHash", _) => {
            JsonBody::Text(ModuleHash(input.split_off(..HASH_BYTES)?.try_into().ok()?).to_string())
        }
        (_, Some(bit_count)) => {
            let integer = read_unsigned(input, bit_count / 8)?;
            match name.starts_with('i') {
                // The sign bit is inverted.
                true => {
                    JsonBody::Signed(integer.wrapping_sub(1 << (bit_count / 8 * 8 - 1)) as i128)
                }
                false => JsonBody::Unsigned(integer),
            }
        }
        (_, None) => {
            let name = read_unsigned(input, REFERENCE_BYTES)?;
            let (epoch, counter) = ((name >> 64) as u64, name as u64);
            JsonBody::from_name(&LocalName { kind: NameKind::Object, epoch, counter })
        }
    })
}

#[cfg(test)]
mod tests {
    use vatwork_abi::Durability;

    use super::*;

    fn render_key(types: &[Type], key_types: &[u32], key: &[u8]) -> String {
        let handles = key_types.iter().map(|&index| {
            let (key, entry_schema) = (Some(TypeIndex(index)), None);
            Type::Collection(CollectionType { durability: Durability::Durable, key, entry_schema })
        });
        let layouts =
            Layouts { types: types.iter().cloned().chain(handles).collect(), ..Layouts::default() };
        let name = LocalName { kind: NameKind::Collection, epoch: 1, counter: 1 };
        KeyRenderer::new(&layouts, None).render_key(name, None, key).to_string()
    }

    #[test]
    fn key_is_decoded_only_if_its_candidate_types_agree() {
        let mut types =
            Vec::from(["i16", "u16", "String", "i128"].map(|name| Type::Scalar(name.into())));
        types.extend([
            Type::Tuple(vec![TypeIndex(2), TypeIndex(0)]),
            Type::Tuple(vec![TypeIndex(5)]),
        ]);
        assert_eq!(render_key(&types, &[0, 2], &[0x7f, 0xfe]), "-2");
        assert_eq!(render_key(&types, &[3], &[0; 16]), i128::MIN.to_string());
        assert_eq!(render_key(&types, &[4], b"a\0\x01b\0\0\x80\x07"), r#"["a\u0000b",7]"#);
        assert_eq!(render_key(&types, &[0, 1], &[0x7f, 0xfe]), r#"{"$bytes":"f/4="}"#);
        // This type contains itself.
        assert_eq!(render_key(&types, &[5], &[1]), r#"{"$bytes":"AQ=="}"#);
    }
}

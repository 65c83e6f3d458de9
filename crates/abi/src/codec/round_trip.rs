//! Finds input that a type dropped where the decoder could not observe it: in a value that serde
//! buffered (`tag`, `untagged`, `flatten`), or among keys that only their type can compare.
//!
//! The input is compared with the encoding of the decoded value. A difference can be legitimate, as
//! with `alias` or `skip_serializing_if`, so each is confirmed by decoding an edited input.

use cbor4ii::core::{
    major,
    marker::{BREAK, F32, NULL, START},
};

use super::{
    CodecError,
    items::{Children, Key, sort_keys},
    token::Token,
};
use crate::Value;

type Result<T = ()> = std::result::Result<T, CodecError>;
/// Decodes a value as the type of the arguments, and encodes the result.
pub(super) type Reencode<'a> = &'a dyn Fn(&Value) -> Option<Value>;
pub(super) type CheckRoundTrip = fn(&Value, &Value, Reencode<'_>) -> Result;

/// A byte string. Every type that reads a field either refuses it or encodes it again.
const PROBE_ITEM: &[u8] = b"\x4dvatwork probe";

pub(super) fn check_round_trip(input: &Value, output: &Value, reencode: Reencode<'_>) -> Result {
    Comparison::new(input, output, reencode).compare_items(&input.body, &output.body)
}

/// Serde's buffer also identifies a field or a variant by its index, or by its name as bytes.
fn check_member_name(mut key: &[u8]) -> Result {
    match Token::read(&mut key)? {
        actual @ (Token::Unsigned(_) | Token::Bytes(_)) => Err(actual.into_type_error(&"a name")),
        _ => Ok(()),
    }
}

/// A key that is read but not written, with the keys of the map that is written instead.
type Field<'a> = (Key<'a>, Vec<Key<'a>>);

struct Comparison<'a> {
    input: &'a Value,
    output: &'a Value,
    reencode: Reencode<'a>,
    /// Each has the key that it is an alias of, if any. An array of structs therefore costs the
    /// probes of one struct.
    known_fields: Vec<(Field<'a>, Option<Key<'a>>)>,
}

impl<'a> Comparison<'a> {
    fn new(input: &'a Value, output: &'a Value, reencode: Reencode<'a>) -> Self {
        Self { input, output, reencode, known_fields: Vec::new() }
    }

    fn compare_items(&mut self, input: &'a [u8], output: &'a [u8]) -> Result {
        if input == output {
            return Ok(());
        }
        match (Token::read(&mut { input })?, Token::read(&mut { output })?) {
            (Token::Array(_), Token::Array(_)) => self.compare_arrays(input, output),
            (Token::Map(_), Token::Map(_)) => self.compare_maps(input, output),
            // Serde's buffer reads a struct or a tagged enum from an array, by position.
            (Token::Array(_), Token::Map(_)) => {
                Err(CodecError::new(&"invalid type: sequence, expected a map"))
            }
            // It also reads a variant from its index, and converts between text and bytes.
            (actual @ (Token::Unsigned(_) | Token::Bytes(_)), Token::Text(_)) => {
                Err(actual.into_type_error(&"a string"))
            }
            (actual @ (Token::Text(_) | Token::Array(_)), Token::Bytes(_)) => {
                Err(actual.into_type_error(&"a byte string"))
            }
            (Token::Map(_), Token::Text(_)) => {
                Children::new(input).next().map_or(Ok(()), check_member_name)
            }
            (number, Token::Float(_)) => number.check_float_conversion(output[0] == F32),
            _ => Ok(()),
        }
    }

    fn compare_arrays(&mut self, input: &'a [u8], output: &'a [u8]) -> Result {
        let (inputs, outputs) = (Children::new(input), Children::new(output));
        if outputs.clone().count() < inputs.clone().count() && self.is_merging(input) {
            sort_keys(input, false, &self.input.slots)?;
            return Err(CodecError::from_duplicate(false));
        }
        let mut is_set = None;
        for (index, (element, paired)) in inputs.zip(outputs).enumerate() {
            let Err(error) = self.compare_items(element, paired) else { continue };
            // A set is encoded in sorted order, so its elements may have been paired wrongly.
            let is_confirmed =
                error.is_unknown_field() || !*is_set.get_or_insert_with(|| self.is_merging(input));
            let result = match is_confirmed {
                true => Err(error),
                false => self.compare_member(input, output, &[element]),
            };
            result.map_err(|error| error.prepend_entry(&[], index))?;
        }
        Ok(())
    }

    fn compare_maps(&mut self, input: &'a [u8], output: &'a [u8]) -> Result {
        let inputs = sort_keys(input, true, &self.input.slots)?;
        let outputs = sort_keys(output, true, &self.output.slots)?;
        let output_items: Vec<_> = Children::new(output).collect();
        let (mut entries, mut may_have_merged) = (Children::new(input), false);
        for (index, (key_item, value)) in std::iter::from_fn(|| entries.read_entry()).enumerate() {
            let key = Key::new(key_item, &self.input.slots);
            let result = match (find_key(&outputs, key), key) {
                (Some(found), _) => self.compare_items(value, output_items[2 * found + 1]),
                (None, _)
                    if let Ok(actual @ Token::Text(text)) = Token::read(&mut { key_item })
                        && find_key(&outputs, Key::Bytes(text.as_bytes())).is_some() =>
                {
                    Err(actual.into_type_error(&"a byte string"))
                }
                (None, Key::Other(_)) => {
                    may_have_merged = true;
                    let entry = [key_item, value];
                    let mut pairs = entry.into_iter().zip(output_items.iter().skip(2 * index));
                    match pairs.try_for_each(|(item, paired)| self.compare_items(item, paired)) {
                        Ok(()) => Ok(()),
                        Err(_) => self.compare_member(input, output, &entry),
                    }
                }
                (None, _) if let Err(error) = check_member_name(key_item) => Err(error),
                (None, _) if value == [NULL] => Ok(()),
                (None, _) => {
                    let added = outputs.iter().filter(|(key, _)| {
                        matches!(key, Key::Text(_)) && find_key(&inputs, *key).is_none()
                    });
                    let added = added.map(|&(key, index)| {
                        (key, output_items[2 * index], output_items[2 * index + 1])
                    });
                    let field = (key, outputs.iter().map(|output| output.0).collect());
                    self.check_field(input, [key_item, value], field, added.collect())
                        .map(|is_new| may_have_merged |= is_new)
                }
            };
            result.map_err(|error| error.prepend_entry(key_item, index))?;
        }
        if may_have_merged && outputs.len() < inputs.len() && self.is_merging(input) {
            return Err(CodecError::from_duplicate(true));
        }
        Ok(())
    }

    /// Compares one element of the set `input`, or one key and value of the map, with its own
    /// encoding. That is found by decoding the arguments without the container's other members.
    fn compare_member(&self, input: &[u8], output: &[u8], member: &[&[u8]]) -> Result {
        let header = (input[0] & 0xe0) | 1;
        let edited = self.replace_item(input, &[&[header][..], &member.concat()].concat());
        let Some(encoded) = (self.reencode)(&edited) else { return Ok(()) };
        let prefix = &self.output.body[..get_offset(self.output, output)];
        let Some(output) =
            encoded.body.strip_prefix(prefix).filter(|rest| rest.starts_with(&[header]))
        else {
            return Ok(());
        };
        let mut comparison = Comparison::new(&edited, &encoded, self.reencode);
        let items = Children::new(&edited.body[get_offset(self.input, input)..]);
        items
            .zip(Children::new(output))
            .try_for_each(|(item, paired)| comparison.compare_items(item, paired))
    }

    /// Checks an `entry` of `map` whose key the output lacks. Fails if the decoded arguments do not
    /// depend on its value. If its key is an alias, compares the value with the one in `added`, which
    /// holds the key, its encoding and the value of each entry that only the output has. Returns
    /// whether `field` is new.
    fn check_field(
        &mut self,
        map: &[u8],
        entry @ [_, value]: [&'a [u8]; 2],
        field: Field<'a>,
        added: Vec<(Key<'a>, &'a [u8], &'a [u8])>,
    ) -> Result<bool> {
        let known = self.known_fields.iter().find(|known| known.0 == field).map(|known| known.1);
        let written_key = match known {
            Some(written_key) => written_key,
            None if self.is_equivalent(value, PROBE_ITEM) => {
                return Err(CodecError::from_unknown_field());
            }
            None => {
                let written = added.iter().find(|(_, name, _)| self.is_alias(map, entry, name));
                let written_key = written.map(|written| written.0);
                self.known_fields.push((field, written_key));
                written_key
            }
        };
        // Another type can have the same `field`, so an error is confirmed for this map.
        if let Some(&(_, name, output)) = added.iter().find(|added| Some(added.0) == written_key)
            && let Err(error) = self.compare_items(value, output)
            && self.is_alias(map, entry, name)
        {
            return Err(error);
        }
        Ok(known.is_none())
    }

    /// Whether `key`, of an entry of `map`, means the same as the encoded key `name`. Two fields that
    /// both have their defaults are interchangeable too, but a struct accepts those together.
    fn is_alias(&self, map: &[u8], [key, value]: [&[u8]; 2], name: &[u8]) -> bool {
        self.is_equivalent(key, name)
            && (!self.is_equivalent(map, &append_items(map, [name, value].into_iter()))
                || self.is_merging(map))
    }

    /// Whether `container` is decoded as a set or a map, which merge equal elements or keys.
    fn is_merging(&self, container: &[u8]) -> bool {
        self.is_equivalent(container, &append_items(container, Children::new(container)))
    }

    /// Whether the arguments decode as the same value with `replacement` instead of `item`.
    fn is_equivalent(&self, item: &[u8], replacement: &[u8]) -> bool {
        (self.reencode)(&self.replace_item(item, replacement)).as_ref() == Some(self.output)
    }

    /// `item` is a subslice of the input.
    fn replace_item(&self, item: &[u8], replacement: &[u8]) -> Value {
        let (Value { body, slots }, start) = (self.input, get_offset(self.input, item));
        let body = [&body[..start], replacement, &body[start + item.len()..]].concat();
        Value { body, slots: slots.clone() }
    }
}

/// `item` is a subslice of the body of `value`.
fn get_offset(value: &Value, item: &[u8]) -> usize {
    item.as_ptr().addr() - value.body.as_ptr().addr()
}

/// The index of the entry with `key`. `keys` is the result of [`sort_keys`].
fn find_key<'a>(keys: &[(Key<'a>, usize)], key: Key<'a>) -> Option<usize> {
    keys.binary_search_by_key(&key, |entry| entry.0).ok().map(|found| keys[found].1)
}

/// Encodes the array or map `container` with `items` after its own.
fn append_items<'a>(container: &'a [u8], items: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let major_type = if container[0] >> 5 == major::MAP { major::MAP } else { major::ARRAY };
    let mut extended = vec![major_type << 5 | START];
    Children::new(container).chain(items).for_each(|item| extended.extend_from_slice(item));
    extended.push(BREAK);
    extended
}

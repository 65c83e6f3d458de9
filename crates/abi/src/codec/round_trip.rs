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
    let mut comparison = Comparison { input, output, reencode, known_fields: Vec::new() };
    comparison.compare_items(&input.body, &output.body)
}

/// Serde's buffer also identifies a field or a variant by its index, or by its name as bytes.
fn check_member_name(mut key: &[u8]) -> Result {
    match Token::read(&mut key)? {
        actual @ (Token::Unsigned(_) | Token::Bytes(_)) => Err(actual.into_type_error(&"a name")),
        _ => Ok(()),
    }
}

struct Comparison<'a> {
    input: &'a Value,
    output: &'a Value,
    reencode: Reencode<'a>,
    /// Fields that are read but not written, each with the keys of the map that is written instead.
    /// An array of structs therefore costs one probe.
    known_fields: Vec<(Key<'a>, Vec<Key<'a>>)>,
}

impl<'a> Comparison<'a> {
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
        for (index, (element, output)) in inputs.zip(outputs).enumerate() {
            if let Err(error) = self.compare_items(element, output) {
                // A set is encoded in sorted order, so its elements may have been paired wrongly.
                let is_confirmed = error.is_unknown_field() || !self.is_merging(input);
                return if is_confirmed { Err(error.prepend_entry(&[], index)) } else { Ok(()) };
            }
        }
        Ok(())
    }

    fn compare_maps(&mut self, input: &'a [u8], output: &'a [u8]) -> Result {
        let input_count = sort_keys(input, true, &self.input.slots)?.len();
        let outputs = sort_keys(output, true, &self.output.slots)?;
        let output_items: Vec<_> = Children::new(output).collect();
        let (mut entries, mut may_have_merged) = (Children::new(input), false);
        for (index, (key_item, value)) in std::iter::from_fn(|| entries.read_entry()).enumerate() {
            let key = Key::new(key_item, &self.input.slots);
            let result = match (outputs.binary_search_by_key(&key, |output| output.0).ok(), key) {
                (Some(found), _) => {
                    self.compare_items(value, output_items[2 * outputs[found].1 + 1])
                }
                (None, Key::Other(_)) => {
                    may_have_merged = true;
                    Ok(())
                }
                (None, _) if let Err(error) = check_member_name(key_item) => Err(error),
                (None, _) if value == [NULL] => Ok(()),
                (None, _) => {
                    let output_keys = outputs.iter().map(|output| output.0).collect();
                    self.check_field(value, (key, output_keys))
                        .map(|is_new| may_have_merged |= is_new)
                }
            };
            result.map_err(|error| error.prepend_entry(key_item, index))?;
        }
        if may_have_merged && outputs.len() < input_count && self.is_merging(input) {
            return Err(CodecError::from_duplicate(true));
        }
        Ok(())
    }

    /// Fails if the decoded arguments do not depend on `value`. Returns whether `field` is new.
    fn check_field(&mut self, value: &[u8], field: (Key<'a>, Vec<Key<'a>>)) -> Result<bool> {
        if self.known_fields.contains(&field) {
            return Ok(false);
        }
        if self.is_equivalent(value, PROBE_ITEM) {
            return Err(CodecError::from_unknown_field());
        }
        self.known_fields.push(field);
        Ok(true)
    }

    /// Whether `container` is decoded as a set or a map, which merge equal elements or keys.
    fn is_merging(&self, container: &[u8]) -> bool {
        let major_type = if container[0] >> 5 == major::MAP { major::MAP } else { major::ARRAY };
        let mut doubled = vec![major_type << 5 | START];
        for child in Children::new(container).chain(Children::new(container)) {
            doubled.extend_from_slice(child);
        }
        doubled.push(BREAK);
        self.is_equivalent(container, &doubled)
    }

    /// Whether the arguments decode as the same value with `replacement` instead of `item`, which
    /// is a subslice of the input.
    fn is_equivalent(&self, item: &[u8], replacement: &[u8]) -> bool {
        let Value { body, slots } = self.input;
        let start = item.as_ptr().addr() - body.as_ptr().addr();
        let body = [&body[..start], replacement, &body[start + item.len()..]].concat();
        (self.reencode)(&Value { body, slots: slots.clone() }).as_ref() == Some(self.output)
    }
}

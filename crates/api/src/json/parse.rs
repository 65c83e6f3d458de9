//! JSON to CBOR.

use std::{fmt, ops::Range};

use base64::Engine;
use cbor4ii::core::{
    enc::Encode,
    types::{Array, Bytes, Map, Null},
    utils::BufWriter,
};
use jiter::JsonValue;
use vatwork_abi::{
    Value,
    limits::{MAX_BODY_BYTES, MAX_NESTING_DEPTH, MAX_SLOT_COUNT},
};

use super::{
    BASE64, BYTES_MARKER, FLOAT_MARKER, MAP_MARKER, MAX_JSON_BYTES, REFERENCE_MARKER,
    TranscodeError::{self, DuplicateKey, InvalidJson},
};

type Result<T = ()> = std::result::Result<T, TranscodeError>;

/// Converts `json` to a value whose slots are the texts of its `$ref` markers.
pub fn parse_json(json: &[u8]) -> Result<Value<String>> {
    check_limit("json_bytes", json.len(), MAX_JSON_BYTES)?;
    // Windows programs start UTF-8 files with a byte order mark.
    let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json);
    let document =
        JsonValue::parse(json, false).map_err(|error| InvalidJson(error.description(json)))?;
    let body = BufWriter::new(Vec::with_capacity(json.len()));
    let mut encoder = Encoder { body, slots: Vec::new(), min_ambiguous_index: usize::MAX };
    encoder.write_value(&document, 0)?;
    if encoder.min_ambiguous_index < encoder.slots.len() {
        return Err(InvalidJson(format!(
            "{MAP_MARKER}: [[null, {}]] would be read as one of the value's references",
            encoder.min_ambiguous_index
        )));
    }
    let value = Value { body: encoder.body.into_inner(), slots: encoder.slots };
    check_limit("body_bytes", value.body.len(), MAX_BODY_BYTES)?;
    check_limit("slot_count", value.slots.len(), MAX_SLOT_COUNT)?;
    Ok(value)
}

fn check_limit(parameter: &'static str, value: usize, limit: usize) -> Result {
    if value > limit {
        return Err(TranscodeError::TooLarge { parameter, value, limit });
    }
    Ok(())
}

const FLOAT_RANGE_ERROR: &str = "a number exceeds the range of a 64-bit float";
const INFALLIBLE_WRITE: &str = "writing to memory does not fail";

/// `depth` is the number of arrays and maps around the item being written.
struct Encoder {
    body: BufWriter,
    slots: Vec<String>,
    /// The least integer in a map that has the encoding of a reference.
    min_ambiguous_index: usize,
}

impl Encoder {
    fn write_scalar(&mut self, scalar: impl Encode) {
        scalar.encode(&mut self.body).expect(INFALLIBLE_WRITE);
    }

    fn begin_map(&mut self, entry_count: usize, depth: usize) -> Result {
        Map::bounded(entry_count, &mut self.body).expect(INFALLIBLE_WRITE);
        check_limit("nesting_depth", depth + 1, MAX_NESTING_DEPTH)
    }

    fn write_value(&mut self, value: &JsonValue, depth: usize) -> Result {
        match value {
            JsonValue::Null => self.write_scalar(Null),
            JsonValue::Bool(flag) => self.write_scalar(flag),
            JsonValue::Int(integer) => self.write_scalar(integer),
            JsonValue::BigInt(integer) => {
                match (u128::try_from(integer), i128::try_from(integer)) {
                    (Ok(unsigned), _) => self.write_scalar(unsigned),
                    (_, Ok(signed)) => self.write_scalar(signed),
                    _ => return Err(InvalidJson(format!("integer {integer} exceeds 128 bits"))),
                }
            }
            JsonValue::Float(float) if float.is_finite() => self.write_scalar(float),
            JsonValue::Float(_) => {
                return Err(InvalidJson(FLOAT_RANGE_ERROR.into()));
            }
            JsonValue::Str(text) => self.write_scalar(&**text),
            JsonValue::Array(elements) => {
                check_limit("nesting_depth", depth + 1, MAX_NESTING_DEPTH)?;
                Array::bounded(elements.len(), &mut self.body).expect(INFALLIBLE_WRITE);
                for (index, element) in elements.iter().enumerate() {
                    self.write_value(element, depth + 1)
                        .map_err(|error| prepend_path(error, format_args!("[{index}]")))?;
                }
            }
            JsonValue::Object(entries) => match entries.as_slice() {
                [(key, content)] if is_marker(key) => self.write_marker(key, content, depth)?,
                entries => self.write_object(entries, depth)?,
            },
        }
        Ok(())
    }

    fn write_object(&mut self, entries: &[(impl AsRef<str>, JsonValue)], depth: usize) -> Result {
        self.begin_map(entries.len(), depth)?;
        let mut key_ranges = Vec::with_capacity(entries.len());
        for (key, value) in entries {
            let (key, start) = (key.as_ref(), self.body.buffer().len());
            self.write_scalar(unescape_key(key)?);
            key_ranges.push(start..self.body.buffer().len());
            self.write_value(value, depth + 1)
                .map_err(|error| prepend_path(error, format_args!(".{key}")))?;
        }
        self.check_unique_keys(key_ranges, |index| format!(".{}", entries[index].0.as_ref()))
    }

    /// `key_ranges` locates the keys of one map in the body.
    fn check_unique_keys(
        &self,
        key_ranges: Vec<Range<usize>>,
        format_path: impl Fn(usize) -> String,
    ) -> Result {
        let mut keys: Vec<_> =
            key_ranges.into_iter().map(|range| &self.body.buffer()[range]).zip(0..).collect();
        keys.sort_unstable();
        match keys.array_windows().find(|[left, right]| left.0 == right.0) {
            Some([_, (_, index)]) => Err(DuplicateKey { path: format_path(*index) }),
            None => Ok(()),
        }
    }

    fn write_marker(&mut self, marker: &str, content: &JsonValue, depth: usize) -> Result {
        let describe_error =
            |error: &dyn std::fmt::Display| InvalidJson(format!("{marker}: {error}"));
        match (marker, content) {
            (REFERENCE_MARKER, JsonValue::Str(text)) => {
                self.begin_map(1, depth)?;
                self.write_scalar(Null);
                self.write_scalar(self.slots.len() as u64);
                self.slots.push(text.to_string());
            }
            (BYTES_MARKER, JsonValue::Str(text)) => {
                let bytes = BASE64.decode(&**text).map_err(|error| describe_error(&error))?;
                self.write_scalar(Bytes(bytes.as_slice()));
            }
            (FLOAT_MARKER, JsonValue::Str(text)) => {
                let float: f64 = text.parse().map_err(|error| describe_error(&error))?;
                if float.is_infinite()
                    && text.contains(|character: char| character.is_ascii_digit())
                {
                    return Err(describe_error(&FLOAT_RANGE_ERROR));
                }
                self.write_scalar(float);
            }
            (MAP_MARKER, JsonValue::Array(pairs)) => self.write_pairs(pairs, depth)?,
            (REFERENCE_MARKER | BYTES_MARKER | FLOAT_MARKER, _) => {
                return Err(describe_error(&"expected a string"));
            }
            (MAP_MARKER, _) => return Err(describe_error(&"expected an array")),
            _ => return Err(describe_reserved_key(marker)),
        }
        Ok(())
    }

    fn write_pairs(&mut self, pairs: &[JsonValue], depth: usize) -> Result {
        self.begin_map(pairs.len(), depth)?;
        let mut key_ranges = Vec::with_capacity(pairs.len());
        for (index, pair) in pairs.iter().enumerate() {
            let pair = if let JsonValue::Array(pair) = pair { pair.as_slice() } else { &[] };
            let [key, value] = pair else {
                return Err(InvalidJson(format!("{MAP_MARKER}: expected [key, value] pairs")));
            };
            if let ([_], JsonValue::Null, JsonValue::Int(integer)) = (pairs, key, value)
                && let Ok(slot_index) = usize::try_from(*integer)
            {
                self.min_ambiguous_index = self.min_ambiguous_index.min(slot_index);
            }
            let locate_error = |error| prepend_path(error, format_args!("[{index}]"));
            let start = self.body.buffer().len();
            self.write_value(key, depth + 1).map_err(locate_error)?;
            key_ranges.push(start..self.body.buffer().len());
            self.write_value(value, depth + 1).map_err(locate_error)?;
        }
        self.check_unique_keys(key_ranges, |index| format!("[{index}]"))
    }
}

fn prepend_path(error: TranscodeError, segment: fmt::Arguments<'_>) -> TranscodeError {
    match error {
        DuplicateKey { path } => DuplicateKey { path: format!("{segment}{path}") },
        error => error,
    }
}

fn is_marker(key: &str) -> bool {
    key.starts_with('$') && !key.starts_with("$$")
}

fn unescape_key(key: &str) -> Result<&str> {
    if is_marker(key) {
        return Err(describe_reserved_key(key));
    }
    Ok(key.strip_prefix('$').unwrap_or(key))
}

fn describe_reserved_key(key: &str) -> TranscodeError {
    InvalidJson(format!(
        "key {key:?} is not a marker that is its object's only key; write $$ for a leading $"
    ))
}

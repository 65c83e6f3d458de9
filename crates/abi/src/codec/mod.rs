//! Converts between Rust types and [`Value`]s.
//!
//! A body is CBOR. A name inside it is the one-entry map `{null: slot_index}`, which no JSON
//! document or text-keyed map can collide with. Encoding and decoding enforce the same nesting
//! limit, so a record that was written can be read. `cbor4ii` reads and writes the items;
//! `journal/design/body-codec.md` explains why its serde adapter is not used.

mod decoder;
mod encoder;
mod error;
mod items;
mod round_trip;
mod token;
mod tree;

use std::{cell::RefCell, fmt};

use cbor4ii::core::{major, marker};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, DeserializeOwned},
    ser,
};

use crate::{LocalName, Value};
use decoder::Decoder;
pub use error::CodecError;
use items::count_names;
pub use tree::{Item, StandaloneItem};

/// A type that keeps every item of its input passes this name to `deserialize_newtype_struct`. That
/// acts as `deserialize_any`, but spares [`decode_arguments`] a search for dropped input.
pub const VERBATIM_TYPE_NAME: &str = "$vatwork::Verbatim";

thread_local! {
    /// The slots of the value being encoded or decoded. Serde has no other channel for context.
    static ACTIVE_SLOTS: RefCell<Option<Vec<LocalName>>> = const { RefCell::new(None) };
}

/// A name as a field of a type passed to [`encode_value`] or [`decode_value`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot(pub LocalName);

impl Serialize for Slot {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let index = ACTIVE_SLOTS.with_borrow_mut(|slots| {
            let slots = slots.as_mut()?;
            slots.push(self.0);
            Some(slots.len() - 1)
        });
        let index = index.ok_or_else(|| ser::Error::custom("a reference requires encode_value"))?;
        serializer.collect_map([((), index)])
    }
}

impl<'de> Deserialize<'de> for Slot {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_index(deserializer.deserialize_map(SlotIndexVisitor)?)
    }
}

impl Slot {
    /// Looks up `index` in the value that [`decode_value`] is decoding.
    pub fn from_index<E: de::Error>(index: usize) -> Result<Self, E> {
        ACTIVE_SLOTS
            .with_borrow(|slots| slots.as_ref()?.get(index).copied().map(Self))
            .ok_or_else(|| E::custom(format_args!("slot_index={index} is out of range")))
    }
}

struct SlotIndexVisitor;

impl<'de> de::Visitor<'de> for SlotIndexVisitor {
    type Value = usize;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a reference")
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut map: A) -> Result<usize, A::Error> {
        match map.next_entry::<(), usize>() {
            Ok(Some(((), index))) => Ok(index),
            _ => Err(de::Error::invalid_type(de::Unexpected::Map, &self)),
        }
    }
}

/// Encodes `source`, collecting each [`Slot`] in it.
pub fn encode_value<T: Serialize + ?Sized>(source: &T) -> Result<Value, CodecError> {
    run_encoder(source).map(|(value, _)| value)
}

/// Like [`encode_value`], for a value whose reader may not know its type. This refuses a map that
/// such a reader would take for one of the value's references.
pub fn encode_message<T: Serialize + ?Sized>(source: &T) -> Result<Value, CodecError> {
    let (value, null_key_count) = run_encoder(source)?;
    let slot_count = value.slots.len();
    if null_key_count > slot_count && count_names(&value.body, &value.slots) > slot_count {
        return Err(CodecError::new(
            &"a map whose only entry is from None or () to a small integer would be read as a \
              reference: send it as a list of pairs",
        ));
    }
    Ok(value)
}

/// Also returns the number of map keys that are `null`.
#[inline(always)]
fn run_encoder<T: Serialize + ?Sized>(source: &T) -> Result<(Value, usize), CodecError> {
    let outer_slots = ACTIVE_SLOTS.replace(Some(Vec::new()));
    let mut encoder = encoder::Encoder::new();
    let result = source.serialize(&mut encoder);
    let slots = ACTIVE_SLOTS.replace(outer_slots).unwrap_or_default();
    let null_key_count = encoder.null_key_count;
    result.map(|()| (Value { body: encoder.into_bytes(), slots }, null_key_count))
}

/// Decodes `value`, looking up each [`Slot`] in `value.slots`.
pub fn decode_value<'de, T: Deserialize<'de>>(value: &'de Value) -> Result<T, CodecError> {
    run_decoder(&mut Decoder::new(&value.body), &value.slots)
}

/// The arguments of a method that has no parameters.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(expecting = "no arguments")]
pub struct NoArguments {}

/// Decodes a call's named arguments, for which `null` stands for the empty map. Unlike
/// [`decode_value`], this refuses input that `T` would lose, at any depth: an unknown field whose
/// value is not `null`, a duplicate map key or set element, and a number that a float cannot hold.
pub fn decode_arguments<T: Serialize + DeserializeOwned>(
    arguments: &Value,
) -> Result<T, CodecError> {
    const EMPTY_MAP: &[u8] = &[major::MAP << 5];
    let body = if arguments.body == [marker::NULL] { EMPTY_MAP } else { &arguments.body };
    let mut decoder = Decoder::new_strict(body, &arguments.slots);
    let decoded: T = run_decoder(&mut decoder, &arguments.slots)?;
    if let Some(check_round_trip) = decoder.get_round_trip_check() {
        let reencode = |edited: &Value| encode_value(&decode_value::<T>(edited).ok()?).ok();
        check_round_trip(arguments, &encode_value(&decoded)?, &reencode)?;
    }
    Ok(decoded)
}

fn run_decoder<'de, T: Deserialize<'de>>(
    decoder: &mut Decoder<'de>,
    slots: &[LocalName],
) -> Result<T, CodecError> {
    let outer_slots = ACTIVE_SLOTS.replace(Some(slots.to_vec()));
    let decoded = T::deserialize(&mut *decoder);
    ACTIVE_SLOTS.set(outer_slots);
    decoded.and_then(|decoded| decoder.check_end().map(|()| decoded))
}

/// For `#[serde(with = "nested_value")]`: embeds an opaque [`Value`] in another value's body.
pub mod nested_value {
    use super::{Deserialize, Deserializer, Serialize, Serializer, Slot, Value};

    pub fn serialize<S: Serializer>(value: &Value, serializer: S) -> Result<S::Ok, S::Error> {
        value.clone().try_map_slots(|name| Ok::<_, S::Error>(Slot(name)))?.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Value, D::Error> {
        Value::<Slot>::deserialize(deserializer)?.try_map_slots(|slot| Ok(slot.0))
    }
}

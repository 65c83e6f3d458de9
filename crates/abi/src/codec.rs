//! Converts between Rust types and [`Value`]s.
//!
//! A body is CBOR. A name inside it is the one-entry map `{null: slot_index}`, which no JSON
//! document or text-keyed map can collide with. Encoding and decoding enforce the same nesting
//! limit, so a record that was written can be read. `journal/body-codec.md` explains why this is
//! not a CBOR library's serde adapter.

mod decoder;
mod encoder;
mod error;

use std::{cell::RefCell, fmt};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use crate::{LocalName, Value};
pub use error::CodecError;

/// CBOR major types (the high 3 bits of an initial byte) and complete initial bytes.
mod initial_byte {
    pub const UNSIGNED: u8 = 0x00;
    pub const NEGATIVE: u8 = 0x20;
    pub const BYTES: u8 = 0x40;
    pub const TEXT: u8 = 0x60;
    pub const ARRAY: u8 = 0x80;
    pub const MAP: u8 = 0xa0;
    /// Combines with `ARRAY` or `MAP`.
    pub const INDEFINITE: u8 = 0x1f;
    pub const UNSIGNED_BIGNUM: u8 = 0xc2;
    pub const NEGATIVE_BIGNUM: u8 = 0xc3;
    pub const FALSE: u8 = 0xf4;
    pub const TRUE: u8 = 0xf5;
    pub const NULL: u8 = 0xf6;
    pub const FLOAT32: u8 = 0xfa;
    pub const FLOAT64: u8 = 0xfb;
    pub const BREAK: u8 = 0xff;
}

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
    let outer_slots = ACTIVE_SLOTS.replace(Some(Vec::new()));
    let mut encoder = encoder::Encoder::new();
    let result = source.serialize(&mut encoder);
    let slots = ACTIVE_SLOTS.replace(outer_slots).unwrap_or_default();
    result.map(|()| Value { body: encoder.into_bytes(), slots })
}

/// Decodes `value`, looking up each [`Slot`] in `value.slots`.
pub fn decode_value<'de, T: Deserialize<'de>>(value: &'de Value) -> Result<T, CodecError> {
    let outer_slots = ACTIVE_SLOTS.replace(Some(value.slots.clone()));
    let mut decoder = decoder::Decoder::new(&value.body);
    let decoded = T::deserialize(&mut decoder);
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

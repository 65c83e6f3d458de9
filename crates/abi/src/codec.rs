//! Converts between Rust types and [`Value`]s.
//!
//! A body is CBOR. A name inside it is the one-entry map `{null: slot_index}`, which no JSON
//! document or text-keyed map can collide with.

use std::{cell::RefCell, collections::BTreeMap};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, de::DeserializeOwned, ser};

use crate::{LocalName, Value};

thread_local! {
    /// The slots of the value being encoded or decoded. Serde has no other channel for context.
    static ACTIVE_SLOTS: RefCell<Option<Vec<LocalName>>> = const { RefCell::new(None) };
}

/// A body does not match the Rust type, or the type cannot be encoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct CodecError(pub String);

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
        serializer.collect_map([(None::<bool>, index)])
    }
}

impl<'de> Deserialize<'de> for Slot {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let marker = BTreeMap::<Option<bool>, usize>::deserialize(deserializer).ok();
        let index = marker
            .and_then(|marker| marker.get(&None).copied())
            .ok_or_else(|| de::Error::custom("expected a reference"))?;
        ACTIVE_SLOTS
            .with_borrow(|slots| slots.as_ref()?.get(index).copied().map(Self))
            .ok_or_else(|| de::Error::custom(format_args!("slot_index={index} is out of range")))
    }
}

/// Encodes `source`, collecting each [`Slot`] in it.
pub fn encode_value<T: Serialize + ?Sized>(source: &T) -> Result<Value, CodecError> {
    let outer_slots = ACTIVE_SLOTS.replace(Some(Vec::new()));
    let body = cbor4ii::serde::to_vec(Vec::with_capacity(128), &source);
    let slots = ACTIVE_SLOTS.replace(outer_slots).unwrap_or_default();
    Ok(Value { body: body.map_err(|error| CodecError(error.to_string()))?, slots })
}

/// Decodes `value`, looking up each [`Slot`] in `value.slots`.
pub fn decode_value<T: DeserializeOwned>(value: &Value) -> Result<T, CodecError> {
    let outer_slots = ACTIVE_SLOTS.replace(Some(value.slots.clone()));
    let decoded = cbor4ii::serde::from_slice(&value.body);
    ACTIVE_SLOTS.set(outer_slots);
    decoded.map_err(|error| CodecError(error.to_string()))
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

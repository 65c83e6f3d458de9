//! A body of any type, as a tree.

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, DeserializeSeed},
};
use serde_bytes::ByteBuf;

use super::{Slot, VERBATIM_TYPE_NAME};

/// A parsed body. Moving a value into another body renumbers its slots.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
pub enum Item {
    Null,
    Bool(bool),
    Unsigned(u128),
    Signed(i128),
    Float(f64),
    Bytes(ByteBuf),
    Text(String),
    Array(Vec<Item>),
    Map(#[serde(serialize_with = "serialize_entries")] Vec<(Item, Item)>),
    Name(Slot),
}

fn serialize_entries<S: Serializer>(
    map: &[(Item, Item)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(map.iter().map(|(key, value)| (key, value)))
}

impl<'de> Deserialize<'de> for Item {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        ItemVisitor { accepts_missing_slots: false }.deserialize(deserializer)
    }
}

/// An [`Item`] in which a map `{null: N}` stays a map if the value has no slot `N`. It must not move
/// into another body, whose slot `N` it would then designate.
pub struct StandaloneItem(pub Item);

impl<'de> Deserialize<'de> for StandaloneItem {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        ItemVisitor { accepts_missing_slots: true }.deserialize(deserializer).map(Self)
    }
}

/// Limits the allocation for an array's declared length, before its elements are read.
const MAX_RESERVED_ITEM_COUNT: usize = (1 << 20) / size_of::<Item>();

#[derive(Clone, Copy)]
struct ItemVisitor {
    accepts_missing_slots: bool,
}

impl<'de> DeserializeSeed<'de> for ItemVisitor {
    type Value = Item;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Item, D::Error> {
        deserializer.deserialize_newtype_struct(VERBATIM_TYPE_NAME, self)
    }
}

macro_rules! visit_scalars {
    ($($method:ident($scalar:ty) => $variant:ident,)*) => {$(
        fn $method<E>(self, scalar: $scalar) -> Result<Item, E> {
            Ok(Item::$variant(scalar.into()))
        }
    )*};
}

impl<'de> de::Visitor<'de> for ItemVisitor {
    type Value = Item;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("any value")
    }

    visit_scalars! {
        visit_bool(bool) => Bool,
        visit_u64(u64) => Unsigned,
        visit_u128(u128) => Unsigned,
        visit_i64(i64) => Signed,
        visit_i128(i128) => Signed,
        visit_f64(f64) => Float,
        visit_str(&str) => Text,
    }

    /// Serde's buffers do not recognize `VERBATIM_TYPE_NAME`.
    fn visit_newtype_struct<D: Deserializer<'de>>(self, deserializer: D) -> Result<Item, D::Error> {
        deserializer.deserialize_any(self)
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Item, E> {
        Ok(Item::Bytes(ByteBuf::from(bytes)))
    }

    fn visit_unit<E>(self) -> Result<Item, E> {
        Ok(Item::Null)
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut array: A) -> Result<Item, A::Error> {
        let capacity = array.size_hint().unwrap_or(0).min(MAX_RESERVED_ITEM_COUNT);
        let mut elements = Vec::with_capacity(capacity);
        while let Some(element) = array.next_element_seed(self)? {
            elements.push(element);
        }
        Ok(Item::Array(elements))
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut map: A) -> Result<Item, A::Error> {
        let entries = std::iter::from_fn(|| map.next_entry_seed(self, self).transpose());
        let entries = entries.collect::<Result<Vec<_>, _>>()?;
        match entries[..] {
            [(Item::Null, Item::Unsigned(index))] => {
                match Slot::from_index(index.try_into().unwrap_or(usize::MAX)) {
                    Err(_) if self.accepts_missing_slots => Ok(Item::Map(entries)),
                    slot => slot.map(Item::Name),
                }
            }
            _ => Ok(Item::Map(entries)),
        }
    }
}

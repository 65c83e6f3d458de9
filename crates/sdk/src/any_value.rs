//! Values of unknown type.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_bytes::ByteBuf;
use vatwork_abi::{
    Value,
    codec::{CodecError, Slot, VERBATIM_TYPE_NAME, decode_value, encode_value},
};

use crate::{Data, data::implement_named_data, record::encode};

/// Any value, references included. It has the same encoding as the value that it holds, so a
/// component can accept and forward values whose type it does not know.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AnyValue(pub(crate) Value);

implement_named_data!(AnyValue);

impl AnyValue {
    pub fn new(value: &impl Serialize) -> Self {
        Self(encode(value))
    }

    pub fn decode<T: Data>(&self) -> Result<T, CodecError> {
        decode_value(&self.0)
    }

    #[doc(hidden)]
    #[track_caller]
    pub fn collect_arguments<const COUNT: usize>(
        entries: [(&str, Self); COUNT],
    ) -> BTreeMap<&str, Self> {
        let mut arguments = BTreeMap::new();
        for (name, value) in entries {
            assert!(arguments.insert(name, value).is_none(), "arguments! repeats `{name}`");
        }
        arguments
    }
}

/// Builds named arguments for `spawn`, `upgrade` or `invoke`: `arguments! { amount: 5, note: "a" }`.
#[macro_export]
macro_rules! arguments {
    ($($name:ident: $value:expr),* $(,)?) => {
        $crate::AnyValue::collect_arguments([
            $((stringify!($name), $crate::AnyValue::new(&$value))),*
        ])
    };
}

impl Serialize for AnyValue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        decode_value::<Item>(&self.0).map_err(ser::Error::custom)?.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for AnyValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        encode_value(&Item::deserialize(deserializer)?).map(Self).map_err(de::Error::custom)
    }
}

/// For `#[serde(with)]`: embeds the body as bytes, so that a malformed one can still be stored.
pub(crate) mod unparsed {
    use vatwork_abi::codec::nested_value;

    use super::{AnyValue, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(value: &AnyValue, serializer: S) -> Result<S::Ok, S::Error> {
        nested_value::serialize(&value.0, serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<AnyValue, D::Error> {
        nested_value::deserialize(deserializer).map(AnyValue)
    }
}

/// A parsed body. Moving a value into another body renumbers its slots.
#[derive(Serialize)]
#[serde(untagged)]
enum Item {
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
        deserializer.deserialize_newtype_struct(VERBATIM_TYPE_NAME, ItemVisitor)
    }
}

struct ItemVisitor;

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

    fn visit_seq<A: de::SeqAccess<'de>>(self, array: A) -> Result<Item, A::Error> {
        Vec::deserialize(de::value::SeqAccessDeserializer::new(array)).map(Item::Array)
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut map: A) -> Result<Item, A::Error> {
        let entries = std::iter::from_fn(|| map.next_entry().transpose());
        let entries = entries.collect::<Result<Vec<_>, _>>()?;
        match entries[..] {
            [(Item::Null, Item::Unsigned(index))] => {
                Slot::from_index(index.try_into().unwrap_or(usize::MAX)).map(Item::Name)
            }
            _ => Ok(Item::Map(entries)),
        }
    }
}

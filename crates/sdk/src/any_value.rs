//! Values of unknown type.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use vatwork_abi::{
    Value,
    codec::{CodecError, Item, decode_value, encode_value},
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

//! Renders a value's CBOR body as JSON. `vatwork_api::json` describes the form, and parses it.

use std::fmt::{self, Display};

use base64::Engine;
pub use base64::engine::general_purpose::STANDARD as BASE64;
use cbor4ii::core::{Value as Item, dec::Decode, utils::SliceReader};
use serde::{Serialize, Serializer};
use vatwork_abi::Value;

pub const REFERENCE_MARKER: &str = "$ref";
pub const BYTES_MARKER: &str = "$bytes";
pub const FLOAT_MARKER: &str = "$float";
pub const MAP_MARKER: &str = "$map";

/// A body that has no JSON form.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid CBOR body: {0}")]
pub struct InvalidBody(pub String);

const POSITIVE_BIGNUM_TAG: u64 = 2;
const NEGATIVE_BIGNUM_TAG: u64 = 3;

/// A value's JSON form. Write it with `serde_json`'s text functions or [`Display`]:
/// `serde_json::Value` cannot hold its 128-bit integers.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
pub enum JsonBody {
    Null,
    Flag(bool),
    Signed(i128),
    Unsigned(u128),
    Float(f64),
    Text(String),
    Array(Vec<JsonBody>),
    #[serde(serialize_with = "serialize_entries")]
    Object(Vec<(String, JsonBody)>),
}

fn serialize_entries<S: Serializer>(
    entries: &[(String, JsonBody)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(entries.iter().map(|(key, value)| (key, value)))
}

impl JsonBody {
    pub fn from_value<N: Display>(value: &Value<N>) -> Result<Self, InvalidBody> {
        let item = Item::decode(&mut SliceReader::new(&value.body))
            .map_err(|error| InvalidBody(error.to_string()))?;
        Self::from_item(item, &value.slots)
    }

    /// The form of a reference.
    pub fn from_name(name: &impl Display) -> Self {
        Self::from_marker(REFERENCE_MARKER, Self::Text(name.to_string()))
    }

    pub(crate) fn from_marker(marker: &str, content: Self) -> Self {
        Self::Object(vec![(marker.to_owned(), content)])
    }

    fn from_item<N: Display>(item: Item, slots: &[N]) -> Result<Self, InvalidBody> {
        Ok(match item {
            Item::Null => Self::Null,
            Item::Bool(flag) => Self::Flag(flag),
            Item::Integer(integer) => Self::Signed(integer),
            Item::Float(float) if float.is_finite() => Self::Float(float),
            Item::Float(float) => Self::from_marker(FLOAT_MARKER, Self::Text(float.to_string())),
            Item::Bytes(bytes) => Self::from_marker(BYTES_MARKER, Self::Text(BASE64.encode(bytes))),
            Item::Text(text) => Self::Text(text),
            Item::Array(elements) => Self::from_elements(elements, slots)?,
            Item::Map(entries) => Self::from_entries(entries, slots)?,
            Item::Tag(tag, content) => Self::from_bignum(tag, &content).ok_or_else(|| {
                InvalidBody(format!("the item with tag={tag} is not a 128-bit integer"))
            })?,
            _ => return Err(InvalidBody("unsupported item".into())),
        })
    }

    fn from_elements<N: Display>(
        elements: impl IntoIterator<Item = Item>,
        slots: &[N],
    ) -> Result<Self, InvalidBody> {
        let elements = elements.into_iter().map(|element| Self::from_item(element, slots));
        elements.collect::<Result<_, _>>().map(Self::Array)
    }

    fn from_entries<N: Display>(
        entries: Vec<(Item, Item)>,
        slots: &[N],
    ) -> Result<Self, InvalidBody> {
        if let [(Item::Null, Item::Integer(index))] = entries.as_slice()
            && let Some(slot) = usize::try_from(*index).ok().and_then(|index| slots.get(index))
        {
            return Ok(Self::from_name(slot));
        }
        let keys: Option<Vec<_>> = entries.iter().map(|(key, _)| escape_key(key)).collect();
        let Some(keys) = keys else {
            let pairs = entries.into_iter().map(|(key, value)| Item::Array(vec![key, value]));
            return Ok(Self::from_marker(MAP_MARKER, Self::from_elements(pairs, slots)?));
        };
        let entries = std::iter::zip(keys, entries)
            .map(|(key, (_, value))| Ok((key, Self::from_item(value, slots)?)));
        entries.collect::<Result<_, _>>().map(Self::Object)
    }

    fn from_bignum(tag: u64, content: &Item) -> Option<Self> {
        let Item::Bytes(digits) = content else { return None };
        let magnitude = digits.iter().try_fold(0_u128, |magnitude, digit| {
            Some(magnitude.checked_mul(256)? + u128::from(*digit))
        })?;
        match tag {
            POSITIVE_BIGNUM_TAG => Some(Self::Unsigned(magnitude)),
            NEGATIVE_BIGNUM_TAG => Some(Self::Signed(-1 - i128::try_from(magnitude).ok()?)),
            _ => None,
        }
    }
}

/// `None` unless `key` is text.
fn escape_key(key: &Item) -> Option<String> {
    let Item::Text(text) = key else { return None };
    Some(if text.starts_with('$') { format!("${text}") } else { text.clone() })
}

impl Display for JsonBody {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&serde_json::to_string(self).map_err(|_| fmt::Error)?)
    }
}

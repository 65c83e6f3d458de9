//! CBOR to JSON.

use std::fmt::{self, Display};

use base64::Engine;
use cbor4ii::core::{Value as Item, dec::Decode, utils::SliceReader};
use serde::{Serialize, Serializer, ser::SerializeMap};
use vatwork_abi::{Incarnation, Reason, Rejection, Value};
use vatwork_types::ComponentId;

use super::{
    BASE64, BYTES_MARKER, FLOAT_MARKER, MAP_MARKER, REFERENCE_MARKER,
    TranscodeError::{self, InvalidBody},
};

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
    pub fn from_value<N: Display>(value: &Value<N>) -> Result<Self, TranscodeError> {
        let item = Item::decode(&mut SliceReader::new(&value.body))
            .map_err(|error| InvalidBody(error.to_string()))?;
        Self::from_item(item, &value.slots)
    }

    fn from_marker(marker: &str, content: Self) -> Self {
        Self::Object(vec![(marker.to_owned(), content)])
    }

    fn from_item<N: Display>(item: Item, slots: &[N]) -> Result<Self, TranscodeError> {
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
    ) -> Result<Self, TranscodeError> {
        let elements = elements.into_iter().map(|element| Self::from_item(element, slots));
        elements.collect::<Result<_, _>>().map(Self::Array)
    }

    fn from_entries<N: Display>(
        entries: Vec<(Item, Item)>,
        slots: &[N],
    ) -> Result<Self, TranscodeError> {
        if let [(Item::Null, Item::Integer(index))] = entries.as_slice()
            && let Some(slot) = usize::try_from(*index).ok().and_then(|index| slots.get(index))
        {
            return Ok(Self::from_marker(REFERENCE_MARKER, Self::Text(slot.to_string())));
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

fn render_name(name: &impl Display) -> JsonBody {
    JsonBody::from_marker(REFERENCE_MARKER, JsonBody::Text(name.to_string()))
}

/// Displays a reason as one clause, and serializes it as `kind`, `message` and the kind's fields.
pub struct JsonReason<'a, N>(pub &'a Reason<N>);

impl<N: Display> Display for JsonReason<'_, N> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Reason::Failed { error } => match JsonBody::from_value(error) {
                Ok(error) => write!(formatter, "the call failed: {error}"),
                Err(error) => write!(formatter, "the call failed with an {error}"),
            },
            Reason::Trapped { message } => write!(formatter, "the component trapped: {message}"),
            Reason::Upgraded { incarnation, .. } => write!(
                formatter,
                "an upgrade ended incarnation={incarnation}; the outcome of the call is unknown"
            ),
            Reason::Abandoned { incarnation, .. } => write!(
                formatter,
                "the target was a transient object of incarnation={incarnation}, which has ended"
            ),
            Reason::Revoked => formatter.write_str("the target was revoked"),
            Reason::ResolverDropped => formatter.write_str("the promise's resolver was dropped"),
            Reason::NoSuchMethod { kind, method } => {
                write!(formatter, "kind {kind:?} has no method {method:?}")
            }
            Reason::InvalidArguments { message } => {
                write!(formatter, "invalid arguments: {message}")
            }
            Reason::Terminated { .. } => formatter.write_str("the component has terminated"),
        }
    }
}

impl<N: Display> Serialize for JsonReason<'_, N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("kind", self.0.get_kind_name())?;
        map.serialize_entry("message", &self.to_string())?;
        match self.0 {
            // `message` describes an error that has no JSON form.
            Reason::Failed { error } => {
                map.serialize_entry("value", &JsonBody::from_value(error).ok())?;
            }
            Reason::Upgraded { component, incarnation }
            | Reason::Abandoned { component, incarnation } => {
                map.serialize_entry("component", &render_name(component))?;
                map.serialize_entry("incarnation", incarnation)?;
            }
            Reason::Terminated { proof } => map.serialize_entry("proof", &render_name(proof))?,
            _ => {}
        }
        map.end()
    }
}

/// A [`JsonReason`], what a caller can conclude from the whole rejection, and its causes.
#[derive(Serialize)]
#[serde(bound = "N: Display")]
pub struct JsonRejection<'a, N> {
    #[serde(flatten)]
    reason: JsonReason<'a, N>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    causes: Vec<JsonReason<'a, N>>,
    outcome_unknown: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    upgrade: Option<JsonUpgrade>,
}

#[derive(Serialize)]
struct JsonUpgrade {
    component: JsonBody,
    /// Absent if the session ended before it was asked.
    #[serde(skip_serializing_if = "Option::is_none")]
    component_id: Option<ComponentId>,
    incarnation: Incarnation,
    is_cause: bool,
}

impl<'a, N: Display> JsonRejection<'a, N> {
    pub fn new(rejection: &'a Rejection<N>) -> Self {
        let upgrade = rejection.get_upgrade().map(|upgrade| JsonUpgrade {
            component: render_name(upgrade.component),
            component_id: None,
            incarnation: upgrade.incarnation,
            is_cause: upgrade.is_cause,
        });
        Self {
            reason: JsonReason(&rejection.reason),
            outcome_unknown: rejection.is_outcome_unknown(),
            upgrade,
            causes: rejection.causes.iter().map(JsonReason).collect(),
        }
    }

    /// Adds the ID of the component that [`Rejection::get_upgrade`] names.
    pub fn with_upgraded_component(mut self, component_id: Option<ComponentId>) -> Self {
        self.upgrade = self.upgrade.map(|upgrade| JsonUpgrade { component_id, ..upgrade });
        self
    }
}

impl<N: Display> Display for JsonRejection<'_, N> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.reason.fmt(formatter)?;
        self.causes.iter().try_for_each(|cause| write!(formatter, "; caused by: {cause}"))?;
        match self.upgrade.as_ref().and_then(|upgrade| upgrade.component_id) {
            Some(component) => write!(formatter, "; the upgrade was of component={component}"),
            None => Ok(()),
        }
    }
}

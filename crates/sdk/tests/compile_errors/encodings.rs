use vatwork_sdk::{KeyWriter, SchemaCollector, prelude::*, private::serde};

#[data]
#[serde(untagged)] // error: #[serde(untagged)]: the stored value does not name its variant
enum Untagged { Limit { price: u64 }, Market {} }

#[data]
struct Flattened {
    #[serde(flatten)] // error: #[serde(flatten)]: it hides which type
    inner: Inner,
}

#[data]
#[derive(Clone)]
struct Inner { total: u128 }

#[data]
#[serde(tag = "type")]
enum Buffered {
    Wide { totals: Vec<(u8, u128)> }, // error: serde cannot read u128 under #[serde(tag)]
}

#[data]
#[serde(tag = "type")]
struct TaggedStruct {} // error: only on an enum

#[data]
enum CatchAll {
    #[serde(other)] // error: #[serde(other)]: it would replace a stored variant
    Unknown,
}

#[data]
#[serde(from = "u64")] // error: #[serde(from)]: upgrades could not check the encoding
struct Converted(u64);

#[data]
struct CustomField {
    #[serde(deserialize_with = "serde::Deserialize::deserialize")] // error: #[serde(deserialize_with)]
    total: u64,
}

#[data]
struct WriteOnly {
    #[serde(skip_deserializing)] // error: would differ from the one that was written
    total: u64,
}

#[data]
struct TwoNames {
    #[serde(rename(serialize = "sum"))] // error: must use the same name
    total: Option<u64>,
}

#[data]
struct OmittedZero {
    #[serde(default, skip_serializing_if = "is_zero")] // error: the omitted value is unknown
    total: u64,
}

fn is_zero(total: &u64) -> bool { *total == 0 }

#[data]
struct OmittedWithoutDefault {
    #[serde(skip_serializing_if = "Vec::is_empty")] // error: needs a plain #[serde(default)]
    totals: Vec<u64>,
}

#[data]
struct OmittedElement(u8, #[serde(skip_serializing_if = "Option::is_none")] Option<u8>); // error: cannot be omitted

#[data(key)]
struct CarryingKey {
    id: u8,
    unknown: UnknownFields, // error: cannot be combined with `key`
}

#[data]
enum CarryingVariant {
    Open { unknown: UnknownFields }, // error: UnknownFields` cannot be sent or stored
}

#[derive(serde::Serialize, serde::Deserialize)]
#[serde(crate = "serde")]
struct HandWritten;

impl Data for HandWritten { // error: `HandWritten` cannot be sent or stored without #[data]
    fn describe_type(_: &mut SchemaCollector) -> String { "u8".into() }
}

impl Key for Inner { // error: `Inner` cannot be a collection key without #[data(key)]
    fn write_key(&self, _: &mut KeyWriter) {}
    fn read_key(_: &mut &[u8]) -> Self { Self { total: 0 } }
}

fn main() {}

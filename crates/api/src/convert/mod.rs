//! Conversions between the cores' types and the published messages.

mod request;
mod response;
mod session;
mod topology;
mod value;

use serde::{Serialize, de::DeserializeOwned};

/// A message that the `.proto` files do not allow.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct MalformedMessage(pub String);

type Result<T> = std::result::Result<T, MalformedMessage>;

fn require_field<T>(field: Option<T>, name: &str) -> Result<T> {
    field.ok_or_else(|| MalformedMessage(format!("field {name} is not set")))
}

fn convert_field<T, M>(field: Option<M>, name: &str) -> Result<T>
where
    T: TryFrom<M, Error = MalformedMessage>,
{
    require_field(field, name)?.try_into()
}

fn encode_postcard(source: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(source).expect("writing to a Vec cannot fail")
}

fn decode_postcard<T: DeserializeOwned>(bytes: &[u8], name: &str) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| MalformedMessage(format!("field {name}: {error}")))
}

fn encode_json(source: &impl Serialize) -> String {
    serde_json::to_string(source).expect("operator messages have text or integer map keys")
}

fn decode_json<T: DeserializeOwned>(text: &str, name: &str) -> Result<T> {
    serde_json::from_str(text).map_err(|error| MalformedMessage(format!("field {name}: {error}")))
}

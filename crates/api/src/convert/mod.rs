//! Conversions between the cores' types and the published messages.

mod request;
mod response;
mod session;
mod topology;
mod value;

use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value as JsonValue;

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

/// Like [`decode_json`], but refuses an unknown field unless its value is null.
fn decode_request_json<T: Serialize + DeserializeOwned>(text: &str, name: &str) -> Result<T> {
    let request = decode_json(text, name)?;
    let known_text = encode_json(&request);
    if known_text != text {
        let known = decode_json(&known_text, name)?;
        if let Some(path) = find_unknown_field(&decode_json(text, name)?, &known) {
            return Err(MalformedMessage(format!(
                "field {name}: unknown field `{}`",
                path.trim_start_matches('.')
            )));
        }
    }
    Ok(request)
}

/// The path of a field that is not null in `given` and is absent from `known`.
fn find_unknown_field(given: &JsonValue, known: &JsonValue) -> Option<String> {
    match (given, known) {
        (JsonValue::Object(given), JsonValue::Object(known)) => {
            given.iter().find_map(|(key, value)| {
                let path = match known.get(key) {
                    Some(known) => find_unknown_field(value, known)?,
                    None => (!value.is_null()).then(String::new)?,
                };
                Some(format!(".{key}{path}"))
            })
        }
        (JsonValue::Array(given), JsonValue::Array(known)) => {
            given.iter().zip(known).enumerate().find_map(|(index, (given, known))| {
                Some(format!("[{index}]{}", find_unknown_field(given, known)?))
            })
        }
        _ => None,
    }
}

fn decode_json<T: DeserializeOwned>(text: &str, name: &str) -> Result<T> {
    serde_json::from_str(text).map_err(|error| MalformedMessage(format!("field {name}: {error}")))
}

#[cfg(test)]
mod tests {
    use vatwork_types::control::ControlRequest;

    use crate::{ClientRequest, proto::request::Body};

    #[test]
    fn unknown_field_of_an_operator_request_is_refused_unless_it_is_null() {
        let decode = |field: &str| {
            let text = format!(r#"{{"list_names": {{"limit": 5, {field}}}}}"#);
            super::request::decode_request(Body::ControlJson(text), Default::default())
        };
        let error = decode(r#""afterr": "a""#).unwrap_err().to_string();
        assert!(error.ends_with("unknown field `list_names.afterr`"), "{error}");
        let expected = ControlRequest::ListNames { after: None, limit: 5 };
        assert_eq!(
            decode(r#""afterr": null"#),
            Ok(ClientRequest::Routed(vatwork_types::request::RequestBody::Control(expected)))
        );
    }
}

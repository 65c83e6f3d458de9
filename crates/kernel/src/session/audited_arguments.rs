//! Renders a message's arguments for the audit log, in a bounded length.

use vatwork_abi::Value;
use vatwork_layouts::json::JsonBody;
use vatwork_types::control::AuditRecord;

use crate::{
    identity::Identity,
    inspect::{format_identity, format_slots},
};

const MAX_ARGUMENT_TEXT_BYTES: usize = 1024;
const MIN_PARAMETER_TEXT_BYTES: usize = 48;

/// The end of an audit record. If the JSON is too long, each parameter is cut to an equal length, so that a
/// large one hides no other. The body's size and hash then identify the rest.
pub fn format_arguments(arguments: &Value<Identity>) -> String {
    let prefix = AuditRecord::ARGUMENTS_PREFIX;
    let json = JsonBody::from_value(&format_slots(arguments, format_identity));
    let mut text = json.as_ref().map_or_else(ToString::to_string, ToString::to_string);
    if text.len() <= MAX_ARGUMENT_TEXT_BYTES && json.is_ok() {
        return format!("{prefix}{text}");
    }
    if let Ok(JsonBody::Object(parameters)) = json {
        let max_bytes =
            (MAX_ARGUMENT_TEXT_BYTES / (parameters.len() + 1)).max(MIN_PARAMETER_TEXT_BYTES);
        let parameters = (parameters.into_iter().take(MAX_ARGUMENT_TEXT_BYTES))
            .map(|(name, value)| cut_text(format!("{}:{value}", JsonBody::Text(name)), max_bytes));
        text = format!("{{{}}}", Vec::from_iter(parameters).join(","));
    }
    format!(
        "{prefix}{} (cut: body_bytes={} blake3={:.32})",
        cut_text(text, MAX_ARGUMENT_TEXT_BYTES),
        arguments.body.len(),
        blake3::hash(&arguments.body).to_hex().as_str()
    )
}

fn cut_text(mut text: String, max_bytes: usize) -> String {
    if text.len() > max_bytes {
        text.replace_range(text.floor_char_boundary(max_bytes).., "...");
    }
    text
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::delivery::routing::create_plain_value;

    #[test]
    fn large_parameter_hides_no_other_one() {
        let arguments = serde_json::json!({"a_memo": "é".repeat(400_000), "amount": 5_000_000});
        let text = format_arguments(&create_plain_value(&arguments));
        assert!(text.contains(r#"...,"amount":5000000} (cut: body_bytes=8000"#), "{text}");
        assert!(text.len() < 1200, "{text}");
    }

    #[test]
    fn many_parameters_and_invalid_bodies_have_a_bounded_text() {
        let arguments = BTreeMap::from_iter((0..50_000).map(|index| (index.to_string(), index)));
        let invalid_value = Value { body: vec![0xff; 9], slots: Vec::new() };
        for value in [create_plain_value(&arguments), invalid_value] {
            let text = format_arguments(&value);
            assert!(text.len() < 1200 && text.contains("blake3="), "{text}");
        }
    }
}

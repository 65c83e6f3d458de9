//! Relates the texts of a record's members to the text that its type has inside another type.

use vatwork_abi::FieldSpec;

use super::parser::is_scalar_name;

/// The name of the only field of a record that is not a struct or an enum.
pub(super) const WHOLE_VALUE: &str = "(value)";

/// Starts the `type_name` of each variant of a record that is an enum.
pub(super) const VARIANT_PREFIX: &str = "variant";

pub(super) fn is_enum(fields: &[FieldSpec]) -> bool {
    !fields.is_empty() && fields.iter().all(|field| field.type_name.starts_with(VARIANT_PREFIX))
}

/// The text of a record's type, as it would appear inside another type.
pub(super) fn format_nested_text(fields: &[FieldSpec]) -> String {
    let suffix = find_container_suffix(fields);
    let members = fields.iter().map(|FieldSpec { name, type_name, .. }| {
        (name, &type_name[..type_name.len() - suffix.len()])
    });
    match fields {
        [field] if field.name == WHOLE_VALUE => field.type_name.clone(),
        _ if is_enum(fields) => {
            let variants =
                members.map(|(name, text)| format!("{name}{}", &text[VARIANT_PREFIX.len()..]));
            Vec::from_iter(variants).join(" | ") + suffix
        }
        _ => {
            let fields = members.map(|(name, text)| format!("{name}: {text}"));
            format!("{{{}}}{suffix}", Vec::from_iter(fields).join(", "))
        }
    }
}

/// Splits `text` before the options at its end.
pub(super) fn split_attributes(text: &str) -> (&str, &str) {
    let mut prefix = text;
    while let Some((before, option)) =
        prefix.strip_suffix(']').and_then(|text| text.rsplit_once(" #["))
        && !option.contains(']')
    {
        prefix = before;
    }
    text.split_at(prefix.len())
}

/// The options of a record's own type, which follow those of each member. Options that could belong
/// to the type of every field are left to those types.
pub(super) fn find_container_suffix(fields: &[FieldSpec]) -> &str {
    let is_builtin = |text: &str| text.ends_with(['>', ']']) || is_scalar_name(text);
    let mut parts = fields.iter().map(|field| split_attributes(&field.type_name));
    let Some((_, mut suffix)) = parts.find(|(text, _)| is_enum(fields) || is_builtin(text)) else {
        return "";
    };
    let is_field_option = |suffix: &str| {
        [" #[skip_", " #[with=", " #[flatten]"].iter().any(|start| suffix.starts_with(start))
    };
    let common_lengths = fields.iter().map(|field| {
        let pairs = field.type_name.bytes().rev().zip(suffix.bytes().rev());
        pairs.take_while(|(own_byte, byte)| own_byte == byte).count()
    });
    let common_length = common_lengths.min().unwrap_or(0);
    while suffix.len() > common_length || is_field_option(suffix) {
        suffix = suffix[1..].find(" #[").map_or("", |index| &suffix[1 + index..]);
    }
    suffix
}

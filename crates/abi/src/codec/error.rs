//! The codec's error, which locates the offending field.

use std::fmt;

use super::token::Token;
use crate::limits::MAX_NESTING_DEPTH;

/// A body does not match the Rust type, or the type cannot be encoded. The text starts with the
/// field's path, as in `legs[1].amount: invalid type: string, expected u64`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CodecError(Box<Details>);

#[derive(Clone, Debug, PartialEq, Eq)]
struct Details {
    path: String,
    /// For an unknown field, the text that follows its path.
    message: String,
    is_unknown_field: bool,
}

impl CodecError {
    #[cold]
    pub(super) fn new(message: &dyn fmt::Display) -> Self {
        Self(Box::new(Details {
            path: String::new(),
            message: message.to_string(),
            is_unknown_field: false,
        }))
    }

    #[cold]
    pub(super) fn from_excess_nesting() -> Self {
        Self::new(&format_args!("nesting exceeds max_depth={MAX_NESTING_DEPTH}"))
    }

    #[cold]
    pub(super) fn from_duplicate(is_map: bool) -> Self {
        Self::new(&if is_map { "duplicate map key" } else { "duplicate set element" })
    }

    #[cold]
    pub(super) fn from_unknown_field() -> Self {
        let mut error = Self::new(&"");
        error.0.is_unknown_field = true;
        error
    }

    pub(super) fn is_unknown_field(&self) -> bool {
        self.0.is_unknown_field
    }

    /// Lists a struct's `field_names`, if the error is an unknown field of that struct.
    #[cold]
    pub(super) fn add_field_names(mut self, field_names: &[&str]) -> Self {
        if self.0.is_unknown_field && self.0.path.is_empty() {
            for (index, name) in field_names.iter().enumerate() {
                let separator = match index {
                    0 => ", expected ",
                    _ if index + 1 == field_names.len() => " or ",
                    _ => ", ",
                };
                self.0.message += &format!("{separator}`{name}`");
            }
        }
        self
    }

    /// Prepends the key with which `key_input` starts, or else `index`, to the path.
    #[cold]
    pub(super) fn prepend_entry(mut self, mut key_input: &[u8], index: usize) -> Self {
        let path = &self.0.path;
        self.0.path = match Token::read(&mut key_input) {
            Ok(Token::Text(key)) => format!(".{key}{path}"),
            Ok(Token::Unsigned(key)) => format!(".{key}{path}"),
            Ok(Token::Signed(key)) => format!(".{key}{path}"),
            _ => format!("[{index}]{path}"),
        };
        self
    }
}

impl fmt::Display for CodecError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Details { path, message, is_unknown_field } = &*self.0;
        match path.strip_prefix('.').unwrap_or(path) {
            path if *is_unknown_field => write!(formatter, "unknown field `{path}`{message}"),
            "" => formatter.write_str(message),
            path => write!(formatter, "{path}: {message}"),
        }
    }
}

impl std::error::Error for CodecError {}

impl serde::ser::Error for CodecError {
    fn custom<T: fmt::Display>(message: T) -> Self {
        Self::new(&message)
    }
}

impl serde::de::Error for CodecError {
    fn custom<T: fmt::Display>(message: T) -> Self {
        Self::new(&message)
    }

    #[cold]
    #[inline(never)]
    fn missing_field(field: &'static str) -> Self {
        Self::new(&format_args!("missing field `{field}`"))
    }

    #[cold]
    #[inline(never)]
    fn duplicate_field(field: &'static str) -> Self {
        Self::new(&format_args!("duplicate field `{field}`"))
    }

    #[cold]
    fn invalid_type(actual: serde::de::Unexpected<'_>, expected: &dyn serde::de::Expected) -> Self {
        Self::new(&format_args!("invalid type: {}, expected {expected}", describe_item(actual)))
    }

    #[cold]
    fn invalid_value(
        actual: serde::de::Unexpected<'_>,
        expected: &dyn serde::de::Expected,
    ) -> Self {
        Self::new(&format_args!("invalid value: {}, expected {expected}", describe_item(actual)))
    }
}

/// Replaces `Unexpected`'s `Display`, which would link float formatting into every guest and copy
/// strings of any length into the message.
fn describe_item(item: serde::de::Unexpected<'_>) -> String {
    use serde::de::Unexpected;
    let description = match item {
        Unexpected::Unsigned(integer) => return format!("integer {integer}"),
        Unexpected::Signed(integer) => return format!("integer {integer}"),
        Unexpected::Bool(_) => "boolean",
        Unexpected::Float(_) => "floating-point number",
        Unexpected::Char(_) | Unexpected::Str(_) => "string",
        Unexpected::Bytes(_) => "byte string",
        Unexpected::Unit | Unexpected::Option => "null",
        Unexpected::Seq => "array",
        Unexpected::Map => "map",
        Unexpected::Other(description) => description,
        _ => "enum variant",
    };
    description.to_owned()
}

//! Transcodes between JSON and a value's CBOR body.
//!
//! Integers are exact from `i128::MIN` to `u128::MAX`. What JSON lacks is an object whose only key
//! is a marker:
//!
//! | JSON | Meaning |
//! |---|---|
//! | `{"$ref": "object:3.17"}` | a reference |
//! | `{"$bytes": "AQID"}` | a byte string, in base64 |
//! | `{"$float": "NaN"}` | `NaN`, `inf` or `-inf` |
//! | `{"$map": [[1, "a"]]}` | a map that has a key other than text |
//!
//! A text key that starts with `$` is written with one more `$`, so no key collides with a marker.

mod parse;
mod render;

pub use parse::parse_json;
pub use render::{JsonReason, JsonRejection};
use vatwork_abi::limits::MAX_BODY_BYTES;
use vatwork_layouts::json::{BASE64, BYTES_MARKER, FLOAT_MARKER, MAP_MARKER, REFERENCE_MARKER};
pub use vatwork_layouts::json::{InvalidBody, JsonBody};

/// Largest JSON document. It is large enough for the base64 form of the largest body.
pub const MAX_JSON_BYTES: usize = 2 * MAX_BODY_BYTES;

/// A document that has no CBOR form.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TranscodeError {
    #[error("invalid JSON: {0}")]
    InvalidJson(String),
    /// Refused here, because a component built with an older SDK would keep the last value.
    #[error("duplicate key `{}`", .path.strip_prefix('.').unwrap_or(.path))]
    DuplicateKey { path: String },
    #[error("message is too large: {parameter}={value} exceeds limit={limit}")]
    TooLarge { parameter: &'static str, value: usize, limit: usize },
}

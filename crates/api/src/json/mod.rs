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

use base64::engine::general_purpose::STANDARD as BASE64;
pub use parse::parse_json;
pub use render::{JsonBody, JsonReason, JsonRejection};
use vatwork_abi::limits::MAX_BODY_BYTES;

/// Largest JSON document. It is large enough for the base64 form of the largest body.
pub const MAX_JSON_BYTES: usize = 2 * MAX_BODY_BYTES;

const REFERENCE_MARKER: &str = "$ref";
const BYTES_MARKER: &str = "$bytes";
const FLOAT_MARKER: &str = "$float";
const MAP_MARKER: &str = "$map";

/// A document or body that has no counterpart in the other format.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TranscodeError {
    #[error("invalid JSON: {0}")]
    InvalidJson(String),
    /// Refused here, because a component built with an older SDK would keep the last value.
    #[error("duplicate key `{}`", .path.strip_prefix('.').unwrap_or(.path))]
    DuplicateKey { path: String },
    #[error("invalid CBOR body: {0}")]
    InvalidBody(String),
    #[error("message is too large: {parameter}={value} exceeds limit={limit}")]
    TooLarge { parameter: &'static str, value: usize, limit: usize },
}

//! The names of streams, which are also segments of URLs.

use crate::limits::MAX_STREAM_NAME_BYTES;

pub const STREAM_NAME_RULE: &str = "a stream's name has 1 to 64 characters of a-z, 0-9, '.', '_' \
                                    and '-', and starts with a letter or a digit";

pub const fn is_stream_name(name: &str) -> bool {
    let mut remainder = name.as_bytes();
    while let [b'a'..=b'z' | b'0'..=b'9' | b'.' | b'_' | b'-', rest @ ..] = remainder {
        remainder = rest;
    }
    remainder.is_empty()
        && name.len() <= MAX_STREAM_NAME_BYTES
        && matches!(name.as_bytes(), [b'a'..=b'z' | b'0'..=b'9', ..])
}

pub fn check_stream_name(name: &str) -> Result<(), String> {
    match is_stream_name(name) {
        true => Ok(()),
        false => Err(format!("stream={:?} is invalid: {STREAM_NAME_RULE}", format!("{name:.80}"))),
    }
}

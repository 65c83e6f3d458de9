//! Content address of a Wasm module.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize, Serializer};

use crate::ParseIdError;

/// Precedes a tag's name, which is padded with zeros. The chance that a hash has this form is below 2⁻¹⁰⁰.
const TAG_PREFIX: [u8; 4] = [0; 4];
const MAX_TAG_BYTES: usize = 28;

/// BLAKE3 hash of a module's bytes. Serialized as 64 hexadecimal digits in every format, so that
/// it can be written in JSON arguments.
///
/// A value from [`Self::from_tag`] stands for whichever module that tag names when a spawn or an upgrade starts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct ModuleHash(pub [u8; 32]);

impl ModuleHash {
    /// `tag` has 1 to 28 lower-case ASCII letters, digits, `.`, `_` or `-`.
    pub fn from_tag(tag: &str) -> Result<Self, ParseIdError> {
        let is_valid = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'.' | b'_' | b'-');
        if !(1..=MAX_TAG_BYTES).contains(&tag.len()) || !tag.bytes().all(is_valid) {
            let expected = "a module tag of 1 to 28 characters from a-z, 0-9, '.', '_' and '-'";
            return Err(ParseIdError { text: tag.to_owned(), expected });
        }
        let mut bytes = [0; 32];
        bytes[TAG_PREFIX.len()..][..tag.len()].copy_from_slice(tag.as_bytes());
        Ok(Self(bytes))
    }

    /// The inverse of [`Self::from_tag`].
    pub fn get_tag(&self) -> Option<&str> {
        let tag = str::from_utf8(self.0.strip_prefix(&TAG_PREFIX)?).ok()?.trim_end_matches('\0');
        Self::from_tag(tag).is_ok().then_some(tag)
    }

    fn encode_digits<'a>(&self, buffer: &'a mut [u8; 64]) -> &'a str {
        hex::encode_to_slice(self.0, buffer).expect("the buffer has two digits for each byte");
        str::from_utf8(buffer).expect("hexadecimal digits are ASCII")
    }
}

impl Serialize for ModuleHash {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.encode_digits(&mut [0; 64]))
    }
}

impl fmt::Display for ModuleHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.get_tag() {
            Some(tag) => write!(formatter, "tag:{tag}"),
            None => formatter.pad(self.encode_digits(&mut [0; 64])),
        }
    }
}

impl fmt::Debug for ModuleHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ModuleHash({self:.12})")
    }
}

impl FromStr for ModuleHash {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        if let Some(tag) = text.strip_prefix("tag:") {
            return Self::from_tag(tag);
        }
        hex::FromHex::from_hex(text).map(Self).map_err(|_| ParseIdError {
            text: text.to_owned(),
            expected: "a module hash of 64 hexadecimal digits",
        })
    }
}

impl From<ModuleHash> for String {
    fn from(hash: ModuleHash) -> Self {
        hash.encode_digits(&mut [0; 64]).to_owned()
    }
}

impl TryFrom<String> for ModuleHash {
    type Error = ParseIdError;

    fn try_from(text: String) -> Result<Self, ParseIdError> {
        text.parse()
    }
}

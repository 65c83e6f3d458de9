//! Content address of a Wasm module.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize, Serializer};

use crate::ParseIdError;

/// BLAKE3 hash of a module's bytes. Serialized as 64 hexadecimal digits in every format, so that
/// it can be written in JSON arguments.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct ModuleHash(pub [u8; 32]);

impl ModuleHash {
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
        formatter.pad(self.encode_digits(&mut [0; 64]))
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
        hex::FromHex::from_hex(text).map(Self).map_err(|_| ParseIdError {
            text: text.to_owned(),
            expected: "a module hash of 64 hexadecimal digits",
        })
    }
}

impl From<ModuleHash> for String {
    fn from(hash: ModuleHash) -> Self {
        hash.to_string()
    }
}

impl TryFrom<String> for ModuleHash {
    type Error = ParseIdError;

    fn try_from(text: String) -> Result<Self, ParseIdError> {
        text.parse()
    }
}

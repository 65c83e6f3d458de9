//! The one version number of every disk and wire format, and conversions between versions. See
//! `docs/formats.md`.

mod conversion;
mod memory_rows;
mod migrator;

use std::fmt;

pub use conversion::{Conversion, GroupFormat, convert_value};
pub use memory_rows::Rows;
pub use migrator::Migrator;
use serde::{Deserialize, Serialize};

/// A version of all formats together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FormatVersion(pub u8);

impl FormatVersion {
    /// Stores and archives of every version since this one can be opened.
    pub const V1: Self = Self(1);
    pub const V2: Self = Self(2);

    /// The version that this build's types encode.
    pub const CURRENT: Self = Self::V2;
    /// The oldest version that this build can write and speak.
    pub const OLDEST_WRITABLE: Self = Self::V2;
    /// The pins up to this version are frozen.
    pub const LAST_RELEASED: Self = Self::V1;

    pub fn is_readable(self) -> bool {
        (Self::V1..=Self::CURRENT).contains(&self)
    }
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

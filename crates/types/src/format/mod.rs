//! The one version number of every disk and wire format, and conversions between versions. See
//! `docs/formats.md`.

mod conversion;
mod memory_rows;
mod migrator;
mod translation;

use std::{collections::BTreeMap, fmt};

pub use conversion::{Conversion, GroupFormat, ReversibleConversion, convert_value};
pub use memory_rows::Rows;
pub use migrator::Migrator;
use serde::{Deserialize, Serialize};
pub use translation::{RowTranslation, translate_bytes};

use crate::NodeId;

/// A version of all formats together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FormatVersion(pub u8);

impl FormatVersion {
    /// Stores and archives of every version since this one can be opened.
    pub const V1: Self = Self(1);
    pub const V2: Self = Self(2);
    pub const V3: Self = Self(3);
    pub const V4: Self = Self(4);
    pub const V5: Self = Self(5);

    /// The version that this build's types encode.
    pub const CURRENT: Self = Self::V5;
    /// The oldest version that this build can write and speak.
    pub const OLDEST_WRITABLE: Self = Self::V5;
    /// Builds since this version switch to a staged binary when a peer tells them the cluster version, so
    /// every later build accepts their connections.
    pub const FIRST_SWITCHABLE: Self = Self::V4;
    /// The pins up to this version are frozen.
    pub const LAST_RELEASED: Self = Self::V4;

    pub fn is_readable(self) -> bool {
        (Self::V1..=Self::CURRENT).contains(&self)
    }
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The format that a cluster writes and speaks, and what its next rise waits for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFormat {
    /// The *cluster version*. It never falls.
    pub version: FormatVersion,
    /// An operator keeps `version` from rising, so that the binary can be rolled back.
    pub is_held: bool,
    /// The newest version of each node whose build supports a later one than `version`.
    pub upgraded_nodes: BTreeMap<NodeId, FormatVersion>,
}

impl Default for ClusterFormat {
    /// No cluster that runs this build has an earlier version.
    fn default() -> Self {
        Self {
            version: FormatVersion::OLDEST_WRITABLE,
            is_held: false,
            upgraded_nodes: BTreeMap::new(),
        }
    }
}

impl ClusterFormat {
    /// As of the node's last report.
    pub fn get_newest_version(&self, node: NodeId) -> FormatVersion {
        self.upgraded_nodes.get(&node).copied().unwrap_or(self.version)
    }
}

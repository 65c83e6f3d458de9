//! How the rows of a group differ between versions.

use serde::{Serialize, de::DeserializeOwned};

use super::FormatVersion;
use crate::state::{Overlay, StateReader};

/// Maps the value of a row to its encoding in a neighbouring version.
pub type ValueConverter = fn(&[u8]) -> Vec<u8>;
/// Receives the state, and the key and value of one row.
pub type RowRewriter = fn(&mut Overlay, &[u8], &[u8]);

/// Maps an encoding between `version` and its predecessor.
#[derive(Clone, Copy)]
pub struct ReversibleConversion {
    pub version: FormatVersion,
    pub upgrade: ValueConverter,
    pub downgrade: ValueConverter,
}

/// One pass over one table, in the migration to `version` from its predecessor.
#[derive(Clone, Copy)]
pub struct Conversion {
    pub version: FormatVersion,
    /// The first byte of the table's keys.
    pub table: u8,
    pub(super) action: Action,
}

#[derive(Clone, Copy)]
pub(super) enum Action {
    ConvertValue { upgrade: ValueConverter, downgrade: Option<ValueConverter> },
    RewriteRow(RowRewriter),
}

impl Conversion {
    /// Replaces each value of `table` by `upgrade(value)`.
    pub const fn from_values(version: FormatVersion, table: u8, upgrade: ValueConverter) -> Self {
        Self { version, table, action: Action::ConvertValue { upgrade, downgrade: None } }
    }

    /// Like [`Self::from_values`], and lets this build run on the rows of the previous version.
    /// Every conversion after [`FormatVersion::OLDEST_WRITABLE`] must be of this kind.
    pub const fn from_reversible(table: u8, conversion: ReversibleConversion) -> Self {
        let ReversibleConversion { version, upgrade, downgrade } = conversion;
        Self {
            version,
            table,
            action: Action::ConvertValue { upgrade, downgrade: Some(downgrade) },
        }
    }

    pub fn to_reversible(&self) -> Option<ReversibleConversion> {
        let Action::ConvertValue { upgrade, downgrade } = self.action else { return None };
        Some(ReversibleConversion { version: self.version, upgrade, downgrade: downgrade? })
    }

    /// Calls `rewrite` exactly once for each row of `table`, in key order. It may read and write a
    /// bounded number of any rows, but must add none to `table`. It sees the results of the earlier
    /// conversions, and must tolerate the missing rows of an interrupted restore.
    pub const fn from_rows(version: FormatVersion, table: u8, rewrite: RowRewriter) -> Self {
        Self { version, table, action: Action::RewriteRow(rewrite) }
    }

    pub(super) fn apply_to(&self, state: &mut Overlay, key: &[u8], value: &[u8]) {
        match self.action {
            Action::ConvertValue { upgrade, .. } => state.put(key, upgrade(value)),
            Action::RewriteRow(rewrite) => rewrite(state, key, value),
        }
    }
}

/// A [`ValueConverter`] between two types in postcard. Panics unless `value` is exactly a `Source`.
pub fn convert_value<Source: DeserializeOwned + Into<Target>, Target: Serialize>(
    value: &[u8],
) -> Vec<u8> {
    let Ok((source, [])) = postcard::take_from_bytes::<Source>(value) else {
        panic!("stored {} is malformed", std::any::type_name::<Source>())
    };
    postcard::to_stdvec(&source.into()).expect("writing to a Vec cannot fail")
}

/// The versions of the rows of one kind of group.
#[derive(Clone, Copy)]
pub struct GroupFormat {
    /// The first byte of this row's value is the version of all rows.
    pub version_key: &'static [u8],
    /// Those of one version run in this order.
    pub conversions: &'static [Conversion],
}

impl GroupFormat {
    /// `None` for a group that has stored nothing.
    pub fn read_version(&self, reader: &dyn StateReader) -> Option<FormatVersion> {
        reader.get(self.version_key)?.first().copied().map(FormatVersion)
    }

    pub(super) fn iter_conversions(
        &self,
        version: FormatVersion,
    ) -> impl Iterator<Item = &'static Conversion> + use<> {
        self.conversions.iter().filter(move |conversion| conversion.version == version)
    }
}

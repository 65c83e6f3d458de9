//! How the rows of earlier versions become those of [`crate::schema`]. See `docs/formats.md`.

pub mod v1_map;

use vatwork_types::format::{Conversion, GroupFormat};

use crate::schema::Table;

pub const CONTROL_FORMAT: GroupFormat =
    GroupFormat { version_key: &[Table::SchemaVersion as u8], conversions: CONVERSIONS };

const CONVERSIONS: &[Conversion] = &[];

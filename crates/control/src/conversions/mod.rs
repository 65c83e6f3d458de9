//! How the rows of earlier versions become those of [`crate::schema`]. See `docs/formats.md`.

pub mod v1_map;
mod v1_tokens;

use vatwork_types::format::{Conversion, FormatVersion, GroupFormat};

use crate::schema::Table;

pub const CONTROL_FORMAT: GroupFormat =
    GroupFormat { version_key: &[Table::SchemaVersion as u8], conversions: CONVERSIONS };

const CONVERSIONS: &[Conversion] = &[Conversion::from_rows(
    FormatVersion::V2,
    Table::AuditRecords as u8,
    v1_tokens::add_token_history,
)];

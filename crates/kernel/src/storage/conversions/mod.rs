//! How the rows of earlier versions become those of [`super::schema`]. See `docs/formats.md`.

use vatwork_types::format::{Conversion, GroupFormat};

use super::{Key, schema::HeaderKey};

/// [`super::rows::ShardHeader::schema_version`] must stay the header's first field.
pub const SHARD_FORMAT: GroupFormat =
    GroupFormat { version_key: &[HeaderKey::TAG], conversions: CONVERSIONS };

const CONVERSIONS: &[Conversion] = &[];

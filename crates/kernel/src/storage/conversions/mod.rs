//! How the rows of earlier versions become those of [`super::schema`]. See `docs/formats.md`.

use vatwork_types::format::GroupFormat;

use super::{Key, schema::HeaderKey};

pub const SHARD_FORMAT: GroupFormat =
    GroupFormat { version_key: &[HeaderKey::TAG], conversions: &[] };

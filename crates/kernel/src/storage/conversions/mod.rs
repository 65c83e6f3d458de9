//! How the rows of earlier versions become those of [`super::schema`]. See `docs/formats.md`.

mod dead_letters;
mod moves;
mod ordering;
mod promises;
mod settlements;
mod timers;
mod v2_history;

use vatwork_types::{
    format::{Conversion, FormatVersion, GroupFormat, convert_value},
    inspect::UpgradeRecord,
};

use super::{
    Key,
    rows::{DependentGroup, Promise},
    schema::{
        AlarmKey, DeadLetterKey, EventKey, HeaderKey, HistoryKey, ImageExportKey, LaneKey,
        NameOriginKey, PromiseKey, SettlementKey, StreamKey,
    },
};
use crate::identity::PromiseId;

/// [`super::rows::ShardHeader::schema_version`] must stay the header's first field.
pub const SHARD_FORMAT: GroupFormat =
    GroupFormat { version_key: &[HeaderKey::TAG], conversions: CONVERSIONS };

const CONVERSIONS: &[Conversion] = &[
    Conversion::from_values(
        FormatVersion::V3,
        SettlementKey::TAG,
        convert_value::<PromiseId, DependentGroup>,
    ),
    Conversion::from_values(
        FormatVersion::V3,
        HistoryKey::TAG,
        convert_value::<v2_history::History, Vec<UpgradeRecord>>,
    ),
    Conversion::from_values(
        FormatVersion::V3,
        PromiseKey::TAG,
        convert_value::<promises::PromiseWithoutOrigin, Promise>,
    ),
    Conversion::from_rows(FormatVersion::V3, DeadLetterKey::TAG, dead_letters::copy_context),
    Conversion::from_rows(FormatVersion::V3, EventKey::TAG, dead_letters::mark_redelivered_watcher),
    Conversion::from_rows(FormatVersion::V3, AlarmKey::TAG, timers::move_timer),
    Conversion::from_rows(FormatVersion::V3, LaneKey::TAG, timers::add_timer_prerequisite),
    Conversion::from_rows(FormatVersion::V4, HeaderKey::TAG, ordering::begin_switch),
    Conversion::from_rows(FormatVersion::V4, ordering::DROPPED_TABLES[0], ordering::delete_row),
    Conversion::from_rows(FormatVersion::V4, ordering::DROPPED_TABLES[1], ordering::delete_row),
    Conversion::from_rows(FormatVersion::V4, ordering::DROPPED_TABLES[2], ordering::delete_row),
    Conversion::from_rows(FormatVersion::V4, ordering::DROPPED_TABLES[3], ordering::delete_row),
    Conversion::from_rows(FormatVersion::V4, ordering::DROPPED_TABLES[4], ordering::delete_row),
    Conversion::from_rows(FormatVersion::V4, ordering::DROPPED_TABLES[5], ordering::delete_row),
    // The retry chains of timers.
    Conversion::from_rows(FormatVersion::V4, 170, ordering::delete_row),
    // Table 134 listed the shards that a forced one had compared its channels with.
    Conversion::from_rows(FormatVersion::V4, 134, ordering::delete_row),
    // Appends `deletes_keys: false`, because a successor may already use the keys.
    Conversion::from_values(FormatVersion::V5, ImageExportKey::TAG, |row| [row, &[0]].concat()),
    Conversion::from_rows(FormatVersion::V5, NameOriginKey::TAG, moves::list_missing_outcomes),
    Conversion::from_rows(FormatVersion::V5, StreamKey::TAG, moves::delete_foreign_stream),
];

//! The format versions that a build supports, and the one that this node writes and speaks.

use std::{borrow::Cow, sync::Arc};

use vatwork_control::CONTROL_FORMAT;
use vatwork_kernel::SHARD_FORMAT;
use vatwork_storage::{LogRecord, LogStore};
use vatwork_types::{
    ShardId,
    format::{FormatVersion, GroupFormat, ReversibleConversion, RowTranslation, translate_bytes},
};

/// The value is one byte. It is absent until the cluster version first rises.
const METADATA_KEY: &str = "cluster_version";

#[derive(Clone, Copy)]
pub struct BuildFormats {
    /// The build runs at any cluster version from `oldest_version` to `newest_version`.
    pub oldest_version: FormatVersion,
    pub newest_version: FormatVersion,
    /// The version that the build's types encode. Only tests make it differ from `newest_version`.
    pub native_version: FormatVersion,
    pub shard_rows: GroupFormat,
    pub control_rows: GroupFormat,
    /// Each converts a sequence of peer messages, with the frames and requests in them.
    pub peer_messages: &'static [ReversibleConversion],
}

impl BuildFormats {
    pub const CURRENT: Self = Self {
        oldest_version: FormatVersion::OLDEST_WRITABLE,
        newest_version: FormatVersion::CURRENT,
        native_version: FormatVersion::CURRENT,
        shard_rows: SHARD_FORMAT,
        control_rows: CONTROL_FORMAT,
        peer_messages: &[],
    };

    pub(crate) fn get_group_format(&self, shard: ShardId) -> GroupFormat {
        if shard == ShardId::CONTROL { self.control_rows } else { self.shard_rows }
    }

    pub(crate) fn create_translation(
        &self,
        shard: ShardId,
        stored_version: FormatVersion,
    ) -> RowTranslation {
        let (format, native_version) = (self.get_group_format(shard), self.native_version);
        RowTranslation { format, stored_version, native_version }
    }

    pub(crate) fn check_version(&self, version: FormatVersion) -> Result<(), OutdatedBuild> {
        match version <= self.newest_version {
            true => Ok(()),
            false => Err(OutdatedBuild { version, newest_version: self.newest_version }),
        }
    }

    /// Converts the messages of a peer that speaks `version`.
    pub(crate) fn convert_from_peer<'a>(
        &self,
        version: FormatVersion,
        payload: &'a [u8],
    ) -> Cow<'a, [u8]> {
        self.convert_messages((version, self.native_version), payload)
    }

    pub(crate) fn convert_to_peer<'a>(
        &self,
        version: FormatVersion,
        payload: &'a [u8],
    ) -> Cow<'a, [u8]> {
        self.convert_messages((self.native_version, version), payload)
    }

    fn convert_messages<'a>(
        &self,
        versions: (FormatVersion, FormatVersion),
        payload: &'a [u8],
    ) -> Cow<'a, [u8]> {
        if versions.0 == versions.1 || payload.is_empty() {
            return payload.into();
        }
        translate_bytes(self.peer_messages.iter().copied(), versions, payload)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cluster has format_version={version}, but this build supports versions up to \
     {newest_version}; install a later build"
)]
pub struct OutdatedBuild {
    pub version: FormatVersion,
    pub newest_version: FormatVersion,
}

/// The highest cluster version that this node has learned, from its map or from any packet.
///
/// Invariant: it is in the log ahead of any data of that version, so a build that would misread
/// the data refuses to start.
pub(crate) struct ClusterVersion {
    log: Arc<dyn LogStore>,
    version: FormatVersion,
}

impl ClusterVersion {
    pub fn open(formats: &BuildFormats, log: Arc<dyn LogStore>) -> Result<Self, OutdatedBuild> {
        let stored_byte = log.get_metadata(METADATA_KEY).and_then(|value| value.first().copied());
        let version = FormatVersion(stored_byte.unwrap_or(0)).max(formats.oldest_version);
        formats.check_version(version).map(|()| Self { log, version })
    }

    pub fn get(&self) -> FormatVersion {
        self.version
    }

    /// Returns whether `version` is new.
    pub fn raise_to(&mut self, version: FormatVersion) -> bool {
        if version <= self.version {
            return false;
        }
        self.version = version;
        let (key, value) = (METADATA_KEY.to_owned(), vec![version.0].into());
        self.log.submit_batch(vec![LogRecord::SetMetadata { key, value }]);
        true
    }
}

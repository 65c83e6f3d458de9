//! Requests that copy a group's rows out of a cluster and into another. Operators only.
//!
//! A *chunk* is an encoded [`WriteSet`](crate::state::WriteSet) of puts. One chunk of a replacement
//! also deletes the stale replica, and a chunk of a feed holds any writes.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    ClientId, NodeId, ShardId, TokenId,
    cluster_map::TokenRecord,
    format::FormatVersion,
    request::RequestError,
    state::{Write, WriteSet},
};

/// The audit record of a [`CutStep::Prepare`].
pub const CAPTURE_ACTION: &str = "capture the stored data";

/// The audit record of a [`FeedStep::Read`].
pub const FEED_ACTION: &str = "read the changes of the stored data";

/// The longest time for which a leader holds a response because of cuts.
pub const MAX_HOLD_DURATION: Duration = Duration::from_millis(500);
/// A replica retains its log for this long after the latest step of a feed.
pub const FEED_TIMEOUT: Duration = Duration::from_secs(120);

pub const UNFINISHED_RESTORE_MESSAGE: &str =
    "a restore is unfinished; if `vatwork restore` was interrupted, run it again";

/// During the restore with `generation`, the control group adds a shard only for a key with this prefix.
pub fn format_shard_key_prefix(generation: u32) -> String {
    format!("restore-{generation}-")
}

/// One attempt to capture a consistent state of several groups. Random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CutId(pub u64);

/// A sequence of cuts, of which each is read as the changes since the previous one. Random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FeedId(pub u64);

/// The directory of a continuous backup. Random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupDirectoryId(pub u64);

/// The committed entry of a group's log at which `cut` was captured. The term includes the number of
/// the group's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
    pub cut: CutId,
    /// A later entry of the same term, which contains `cut`. Unlike a term and an index, it is never
    /// reused after disks are rolled back.
    pub marker_index: u64,
}

/// Only part of an obsolete response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    boot_id: u64,
    time_us: u64,
    throttle_ms: u32,
}

/// Only part of a request that is refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutWindow {
    boot_id: u64,
    earliest_us: u64,
    latest_us: u64,
}

/// A leader's answer to [`CutStep::GetStatus`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutStatus {
    pub leader: NodeId,
    pub is_prepared: bool,
    /// How long the requester's token should wait before its next cut, because of earlier holds.
    pub throttle_ms: u32,
    /// The leader's wall clock. Only the date of a cut depends on it.
    pub unix_time_us: u64,
}

/// One group's part of a cut.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GroupCapture {
    /// The leader at the time of the cut. It keeps the image, if there is one.
    pub holder: NodeId,
    pub position: LogPosition,
    /// A chunk of the few rows that show whether the cut is consistent and complete.
    pub summary: Bytes,
    /// Why a forced shard has not been found consistent with its peers, which no row shows.
    pub outage: Option<String>,
}

/// The checksum of a whole archive.
pub type ArchiveId = [u8; 32];

/// The response is `Done` unless the variant names a [`BackupResponse`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BackupRequest {
    Cut(CutId, CutStep),
    Restore(ArchiveId, RestoreStep),
    /// `Read`, `CheckImage` or `Release`, performed by the [`GroupCapture::holder`],
    /// whether or not it still leads.
    CapturedCut(NodeId, CutId, CutStep),
    /// The control group's [`RestoreStep::Begin`], which precedes every other step. It changes
    /// nothing unless the cluster can load chunks of `version`.
    BeginRestore {
        archive: ArchiveId,
        generation: u32,
        version: FormatVersion,
    },
    /// `Overloaded` until the leader's cluster map has this version or a later one.
    CheckMapVersion(u64),
    /// Performed by the replica on that node, whether or not it leads.
    Feed(NodeId, FeedId, FeedStep),
}

/// A cut exists only in its leader's memory, so it is `NotFound` if the leader changes before it
/// has answered `Resume` or `Capture`. Obsolete steps are always refused, because the releases that
/// send them cannot decode this build's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutStep {
    #[serde(rename = "Prepare")]
    ObsoletePrepare,
    #[serde(rename = "Capture")]
    ObsoleteCapture,
    #[serde(rename = "Resume")]
    ObsoleteResume,
    /// Returns a `Chunk` of the image, or `Done` after the last one. Only the latest index can be
    /// repeated.
    Read { chunk_index: u64 },
    /// Frees the image, and fails the cut if it is holding. A resumed cut without an image needs no release.
    Release,
    /// Precedes a `Hold` or a `Capture` with an image. The requester must check the format version before it
    /// decodes a row.
    #[serde(rename = "CheckedPrepare")]
    Prepare,
    /// `NotFound` unless the node still has the cut.
    #[serde(rename = "CheckServing")]
    CheckImage,
    #[serde(rename = "ReadClock")]
    ObsoleteReadClock,
    /// A cut of this group alone: `Hold` and `Resume` in one step. It needs `Prepare` only with an
    /// image. A `window` is obsolete.
    #[serde(rename = "ScheduledCapture")]
    Capture { window: Option<CutWindow>, has_image: bool },
    /// Returns `Status` at once, for any cut ID.
    GetStatus,
    /// Precedes a `Hold` without an image.
    PrepareWithoutImage,
    /// The leader captures, unless a frame with the cut's mark has already made it do so, and holds
    /// its responses from then on. Returns `Holding` at once.
    Hold,
    /// Ends the hold that began at this position, and returns `Captured` after a later commit. Send
    /// it only once every group has answered `Hold`. `NotFound` if the hold has reached a limit.
    #[serde(rename = "ResumeAt")]
    Resume(LogPosition),
}

/// Each step also makes the replica retain its log for the feed, within a limit in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedStep {
    /// Retains the entries after `index`.
    RetainLog { index: u64 },
    /// Returns a `Chunk` of the coalesced writes of the entries after `from` up to `to`, or `Done`
    /// after the last one. The chunks apply in order. Only the latest index can be repeated.
    /// Returns `MissingEntries` if the replica's log does not contain both positions.
    Read { from: LogPosition, to: LogPosition, chunk_index: u64 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RestoreStep {
    /// A shard stops serving until `Finish`. Returns `Generation`, which differs from `generation`
    /// if an interrupted restore of the same archive has chosen one.
    Begin {
        generation: u32,
    },
    /// Refused if `BeginReplacement` would be. Changes nothing.
    CheckReplacement,
    /// Like `Begin`, for a shard that cannot serve after a forced recovery. It deletes no row.
    /// The [`ArchiveId`] is random, and a later attempt supersedes an unfinished one.
    BeginReplacement,
    /// Has no effect if the chunk is loaded already.
    Load {
        chunk_index: u64,
        chunk: Bytes,
    },
    Finish,
    /// The control group allocates no further shard ID up to `last_shard`. Shards ignore it.
    SkipShardIds {
        last_shard: ShardId,
    },
    /// The control group accepts these tokens too, and raises its map's version above
    /// `map_version`, which running clients have seen. Shards ignore it.
    KeepTokens {
        tokens: Vec<ArchivedToken>,
        map_version: u64,
    },
}

/// A token that was valid at the time of a cut.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ArchivedToken {
    pub id: TokenId,
    pub record: TokenRecord,
    pub client: ClientId,
    pub expiry_time_us: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BackupResponse {
    Chunk(Bytes),
    Generation(u32),
    /// Reserved: the answer of releases up to 0.3 to `ObsoleteResume`.
    #[serde(rename = "Holder")]
    ObsoleteHolder(NodeId),
    Captured(Box<GroupCapture>),
    /// Reserved: the answer of release 0.4 to `ObsoleteReadClock`.
    #[serde(rename = "Clock")]
    ObsoleteClock(ClockReading),
    MissingEntries,
    Status(CutStatus),
    Holding(LogPosition),
}

impl BackupRequest {
    pub fn get_payload_size(&self) -> usize {
        match self {
            Self::Restore(_, RestoreStep::Load { chunk, .. }) => chunk.len(),
            _ => 0,
        }
    }
}

/// The row in which a group records its restore. A group is restored at most once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreProgress {
    pub archive: ArchiveId,
    /// 0 in a replacement, which chooses its own.
    pub generation: u32,
    pub loaded_chunk_count: u64,
    pub is_finished: bool,
}

impl RestoreProgress {
    pub fn new(archive: ArchiveId, generation: u32) -> Self {
        Self { archive, generation, loaded_chunk_count: 0, is_finished: false }
    }

    pub fn is_replacement(&self) -> bool {
        self.generation == 0
    }

    /// Why the group does not serve, and the remedy. `None` once it has finished loading.
    pub fn describe_wait(&self) -> Option<String> {
        let message = match self.is_replacement() {
            true => {
                "its replacement is unfinished; if `vatwork cluster replace-shards` was \
                 interrupted, run it again for all shards whose status asks for it"
            }
            false => UNFINISHED_RESTORE_MESSAGE,
        };
        (!self.is_finished).then(|| message.to_owned())
    }

    pub fn check_archive(&self, archive: ArchiveId) -> Result<(), RequestError> {
        if archive == self.archive {
            return Ok(());
        }
        let message = "the cluster holds another backup; restore into a new cluster".to_owned();
        Err(RequestError::Conflict { message })
    }

    /// False if the chunk is loaded already, and an error if an earlier one is not.
    pub fn is_next_chunk(&self, chunk_index: u64) -> Result<bool, RequestError> {
        let expected = self.loaded_chunk_count;
        if chunk_index > expected || (chunk_index == expected && self.is_finished) {
            let message = format!("cannot load chunk_index={chunk_index} with progress={self:?}");
            return Err(RequestError::Conflict { message });
        }
        Ok(chunk_index == expected)
    }
}

/// A key and its value.
pub type Row<'a> = (&'a [u8], &'a [u8]);

pub fn decode_chunk(chunk: &[u8]) -> Result<Vec<Row<'_>>, RequestError> {
    let (mut rows, mut has_deletion) = (Vec::new(), false);
    let result = WriteSet::visit_writes(chunk, |write| match write {
        Write::Put { key, value } => rows.push((key, value)),
        _ => has_deletion = true,
    });
    let message = match result {
        Err(error) => error.to_string(),
        Ok(()) if has_deletion => "a chunk holds a deletion".to_owned(),
        Ok(()) => return Ok(rows),
    };
    Err(RequestError::Invalid { message })
}

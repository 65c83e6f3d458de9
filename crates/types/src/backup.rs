//! Requests that copy a group's rows out of a cluster and into another. Operators only.
//!
//! A *chunk* is an encoded [`WriteSet`](crate::state::WriteSet) of puts. One chunk of a replacement
//! also deletes the stale replica.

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

pub const UNFINISHED_RESTORE_MESSAGE: &str =
    "a restore is unfinished; if `vatwork restore` was interrupted, run it again";

/// During the restore with `generation`, the control group adds a shard only for a key with this prefix.
pub fn format_shard_key_prefix(generation: u32) -> String {
    format!("restore-{generation}-")
}

/// One attempt to capture a consistent state of several groups. Random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CutId(pub u64);

/// The checksum of a whole archive.
pub type ArchiveId = [u8; 32];

/// The response is `Done` unless the variant names a [`BackupResponse`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BackupRequest {
    Cut(CutId, CutStep),
    Restore(ArchiveId, RestoreStep),
    /// `Read` or `Release`, performed by the node that answered `Resume`, whether or not it leads.
    /// `CheckServing` only checks that it still has the cut.
    ResumedCut(NodeId, CutId, CutStep),
    /// The control group's [`RestoreStep::Begin`], which precedes every other step. It changes
    /// nothing unless the cluster can load chunks of `version`.
    BeginRestore {
        archive: ArchiveId,
        generation: u32,
        version: FormatVersion,
    },
    /// `Overloaded` until the leader's cluster map has this version or a later one.
    CheckMapVersion(u64),
}

/// A cut exists only in its leader's memory, so it is `NotFound` if the leader changes before
/// `Resume`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutStep {
    /// The `Prepare` of releases 0.1 and 0.2, which cannot decode this build's rows. Always refused.
    #[serde(rename = "Prepare")]
    ObsoletePrepare,
    /// Captures the state, unless a frame has caused that already. A shard then holds back its
    /// responses, so that no client can carry a later effect to a shard that has yet to capture.
    Capture,
    /// Sent once every shard has captured. Returns `Holder`, or `NotFound` if the shard could not
    /// hold back its responses for so long.
    Resume,
    /// Returns `Chunk`, or `Done` after the last one. Only the latest index can be repeated.
    Read {
        chunk_index: u64,
    },
    Release,
    /// The first step. From now on, the leader captures its state before it accepts a frame that was
    /// sent after the sender's capture. Every shard must be prepared before any captures. The
    /// requester must check the format version before it decodes a row.
    #[serde(rename = "CheckedPrepare")]
    Prepare,
    /// Sent after `Prepare`. Refused by a forced shard that has not been found consistent with its
    /// peers, which the captured rows cannot show.
    CheckServing,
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
    /// The node that keeps the capture.
    Holder(NodeId),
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

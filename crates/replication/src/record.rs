//! What replication stores on disk. Each value is a version byte followed by postcard.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use vatwork_storage::AppliedState;
use vatwork_types::ShardId;

use crate::{
    get_history_number,
    membership::{Membership, Position, Serial},
    message::StateDescriptor,
};

/// The last version that changed these values.
const FORMAT_VERSION: u8 = vatwork_types::format::FormatVersion::V1.0;

/// The stored data of a replica cannot be used.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error(
        "a record of shard={shard} has version={version}, but this build reads \
         version={FORMAT_VERSION}"
    )]
    UnsupportedVersion { shard: ShardId, version: u8 },
    #[error("a record of shard={shard} is malformed: {cause}")]
    Malformed { shard: ShardId, cause: postcard::Error },
    #[error("the log of shard={shard} has an invalid term, membership or write set")]
    InvalidLog { shard: ShardId },
    #[error("the log of shard={shard} starts at index={index}, not at index={expected_index}")]
    MissingEntries { shard: ShardId, index: u64, expected_index: u64 },
}

/// The log's record of a replica. It holds no commit index, so commits cost no write.
///
/// If `membership` has removed the replica, the record is a tombstone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReplicaRecord {
    pub serial: Serial,
    pub term: u64,
    pub vote: u64,
    /// The entry before the first one in the log.
    pub base: Position,
    /// The newest membership that is known to be committed.
    pub membership: Membership,
}

pub(crate) fn encode_value(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(&(FORMAT_VERSION, value)).expect("writing to a Vec cannot fail").into()
}

pub(crate) fn decode_value<T: DeserializeOwned>(
    shard: ShardId,
    encoded: &[u8],
) -> Result<T, OpenError> {
    let convert_error = |cause| OpenError::Malformed { shard, cause };
    match postcard::take_from_bytes(encoded).map_err(convert_error)? {
        (FORMAT_VERSION, remainder) => postcard::from_bytes(remainder).map_err(convert_error),
        (version, _) => Err(OpenError::UnsupportedVersion { shard, version }),
    }
}

pub(crate) fn encode_applied_state(position: Position, membership: &Membership) -> AppliedState {
    AppliedState { index: position.index, metadata: encode_value(&(position.term, membership)) }
}

pub(crate) fn decode_applied_state(
    shard: ShardId,
    applied: &AppliedState,
) -> Result<StateDescriptor, OpenError> {
    let (term, membership) = decode_value(shard, &applied.metadata)?;
    Ok(StateDescriptor { position: Position { term, index: applied.index }, membership })
}

/// The history of the replica that wrote `applied`. For simulations.
pub fn read_history_number(applied: &AppliedState) -> u64 {
    let state = decode_applied_state(ShardId::default(), applied).expect("a replica wrote it");
    get_history_number(state.position.term.max(state.membership.position.term))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encodings_are_pinned() {
        let mut pins = vatwork_pins::Pins::default();
        let applied = encode_applied_state(Position { term: 3, index: 4 }, &Membership::default());
        pins.add_bytes("applied metadata", &applied.metadata);
        pins.add_stored::<ReplicaRecord>("replica record");
        pins.add_stored::<Membership>("membership entry");
        pins.assert_pinned("replication");
    }
}

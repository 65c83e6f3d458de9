//! Numbers a partition's events, and decides whether a position belongs to its history.

use serde::{Deserialize, Serialize};
use vatwork_types::{
    Epoch,
    request::RequestError,
    state::{Overlay, StateReader},
    streams::{StreamError, StreamPosition},
};

use crate::{
    Kernel,
    audit::read_row,
    storage::{
        Key, decode, encode,
        schema::{StreamEpochKey, StreamPartitionKey},
    },
};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Partition {
    pub(super) end: StreamPosition,
    /// A backup holds the events up to here.
    pub(super) backed_up_end: StreamPosition,
    /// The sum over its streams.
    pub retained_bytes: u64,
    /// Oldest first.
    pub(super) gaps: Vec<Gap>,
}

/// Sequence numbers that stand for the events which may have been lost with this shard, or with a component's host.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Gap {
    pub before: StreamPosition,
    pub after: StreamPosition,
}

/// The end of the partition in the rows of a shard.
pub fn read_stream_end(reader: &dyn StateReader) -> StreamPosition {
    read_row(reader, StreamPartitionKey(())).unwrap_or_default().end
}

/// Like [`read_stream_end`], if this row of a shard is the one that has the end.
pub fn parse_stream_end(key: &[u8], value: &[u8]) -> Option<StreamPosition> {
    (key == [StreamPartitionKey::TAG]).then(|| decode::<Partition>(value).end)
}

impl Partition {
    /// Puts the events after `confirmed_end` into a gap, so that no read yields them.
    pub fn exclude_events_after(&mut self, confirmed_end: StreamPosition) {
        let mut before = confirmed_end;
        while let Some(gap) = self.gaps.pop_if(|gap| gap.after.sequence >= before.sequence) {
            before = std::cmp::min_by_key(before, gap.before, |position| position.sequence);
        }
        self.gaps.push(Gap { before, after: self.end });
    }
}

/// The last position of an epoch, if this row of a shard has one.
pub fn parse_stream_epoch_end(key: &[u8], value: &[u8]) -> Option<StreamPosition> {
    if key.first() != Some(&StreamEpochKey::TAG) {
        return parse_stream_end(key, value);
    }
    let StreamEpochKey(epoch) = StreamEpochKey::from_bytes(key);
    Some(StreamPosition { epoch: Epoch(epoch), sequence: decode(value) })
}

/// Marks every event in the restored `state` as backed up.
pub fn confirm_restored_events(state: &mut Overlay) {
    let key = StreamPartitionKey(()).to_bytes();
    if let Some(partition) = state.get(&key).map(|value| decode::<Partition>(&value)) {
        state.put(&key, encode(&Partition { backed_up_end: partition.end, ..partition }));
    }
}

impl Kernel {
    pub(super) fn get_partition(&mut self) -> Partition {
        self.store.get(StreamPartitionKey(())).cloned().unwrap_or_default()
    }

    pub(super) fn get_partition_mut(&mut self) -> &mut Partition {
        self.store.get_slot(StreamPartitionKey(())).get_or_insert_default()
    }

    pub(super) fn allocate_position(&mut self, epoch: Epoch) -> StreamPosition {
        let end = &mut self.get_partition_mut().end;
        let position = StreamPosition { epoch, sequence: end.sequence + 1 };
        let previous = std::mem::replace(end, position);
        self.record_unconfirmed_event(previous);
        if previous.epoch != epoch && previous != StreamPosition::START {
            // All events of a chunk have one epoch.
            self.store_open_chunks();
            self.store.insert(StreamEpochKey(previous.epoch.0), previous.sequence);
        }
        position
    }

    /// `epoch` is the one in use, or in a replacement the first, which the same batch proposes.
    pub(crate) fn record_stream_gap(&mut self, epoch: u64) {
        let before = self.get_partition_mut().end;
        let after = self.allocate_position(Epoch(epoch));
        let gaps = &mut self.get_partition_mut().gaps;
        let before = gaps.pop_if(|gap| gap.after == before).map_or(before, |gap| gap.before);
        gaps.push(Gap { before, after });
        self.wake_waiters(|_| true);
    }

    pub(super) fn check_position(&mut self, position: StreamPosition) -> Result<(), StreamError> {
        let (end, epoch) = (self.get_partition().end, position.epoch);
        let last_sequence = match epoch == end.epoch {
            true => Some(end.sequence),
            false => self.store.get(StreamEpochKey(epoch.0)).copied(),
        };
        if position == StreamPosition::START || last_sequence >= Some(position.sequence) {
            return Ok(());
        }
        // Only the epochs of one generation have an order. Unless that generation has ended here, an unknown
        // epoch of it is another cluster's: all clusters begin with the same generation.
        let has_ended = u64::from(self.names.get_generation()) != epoch.0 >> 32;
        let epoch_ends = self.store.scan_prefix::<StreamEpochKey>(()).into_iter();
        let resume = epoch_ends
            .map(|(StreamEpochKey(epoch), sequence)| StreamPosition {
                epoch: Epoch(epoch),
                sequence,
            })
            .chain([end])
            .filter(|known| known.epoch.0 >> 32 == epoch.0 >> 32)
            .filter(|known| known.epoch == epoch || (has_ended && known.epoch < epoch))
            .filter(|known| known.sequence < position.sequence)
            .max_by_key(|known| known.sequence);
        Err(StreamError::Rewound { resume: resume.unwrap_or(StreamPosition::START) })
    }

    pub(crate) fn confirm_stream_backup(
        &mut self,
        position: StreamPosition,
    ) -> Result<(), RequestError> {
        self.check_position(position).map_err(|_| RequestError::Conflict {
            message: format!("position={position} is not in the history of shard={}", self.shard),
        })?;
        if position.sequence > self.get_partition().backed_up_end.sequence {
            self.get_partition_mut().backed_up_end = position;
            self.wake_waiters(|read| read.only_backed_up);
        }
        Ok(())
    }
}

//! Reading the events that components append to streams.
//!
//! Each shard stores one *partition*: the events, of all streams, of the components whose home it is. They
//! share one sequence of numbers, so the numbers of one stream have gaps.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatwork_abi::{Incarnation, ModuleHash};

use crate::{ComponentId, Epoch, TraceId};

/// Larger values of [`StreamRead::max_bytes`] and [`StreamRead::max_wait_ms`] are lowered to these.
pub const MAX_PAGE_BYTES: u32 = 1 << 20;
pub const MAX_WAIT_MS: u32 = 10_000;

/// Identifies a prefix of a partition's history by its last event, as a term and an index do in a Raft log.
/// It stays valid for as long as the history has that prefix, even in a restored cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamPosition {
    /// That of the leader which numbered the last event. Epochs have no order.
    pub epoch: Epoch,
    /// The number of the last event. The first one has 1.
    pub sequence: u64,
}

impl StreamPosition {
    /// Precedes the first event of every partition.
    pub const START: Self = Self { epoch: Epoch(0), sequence: 0 };
}

impl fmt::Display for StreamPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.epoch, self.sequence)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamStart {
    After(StreamPosition),
    /// At the oldest event that the partition retains.
    Oldest,
    /// After the newest event, even if it is not backed up.
    Newest,
}

/// Requests committed events of one stream in one partition. A stream that has had no event is empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamRead {
    pub stream: String,
    pub start: StreamStart,
    /// A page ends with the event that reaches this size, or with `max_event_count` events. Each is at least 1.
    pub max_bytes: u32,
    pub max_event_count: u32,
    /// Stops at the position that a backup has confirmed.
    pub only_backed_up: bool,
    /// How long the leader may wait for an event before it returns an empty page. Only `After` waits.
    pub max_wait_ms: u32,
}

impl StreamRead {
    /// Requests the largest page, without waiting.
    pub fn new(stream: &str, start: StreamStart) -> Self {
        let (max_bytes, max_event_count) = (MAX_PAGE_BYTES, u32::MAX);
        Self {
            stream: stream.to_owned(),
            start,
            max_bytes,
            max_event_count,
            only_backed_up: false,
            max_wait_ms: 0,
        }
    }
}

/// An event, as its component appended it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamEvent {
    pub component: ComponentId,
    pub incarnation: Incarnation,
    #[serde(with = "BinaryModuleHash")]
    pub module: ModuleHash,
    pub trace: TraceId,
    /// The time of the delivery, as the component saw it.
    pub unix_time_us: u64,
    /// The version of the event's type.
    pub schema_version: u32,
    /// Well-formed CBOR without references.
    pub body: Bytes,
}

/// Half the size of the hash's own encoding, which is text.
#[derive(Serialize, Deserialize)]
#[serde(remote = "ModuleHash")]
struct BinaryModuleHash([u8; 32]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamPage {
    /// In order, each with the position after it.
    pub events: Vec<(StreamPosition, StreamEvent)>,
    /// Where the next read starts. It can be later than the last event.
    pub next: StreamPosition,
    /// Whether the page has reached the end of the partition, or with `only_backed_up` of its backed-up part.
    pub is_at_end: bool,
    /// The shard's present generation, which changes whenever its history may have been rewound.
    pub generation: u32,
    /// With `only_backed_up` and `is_at_end`: the time of the stream's first event that is not backed up.
    pub withheld_unix_time_us: Option<u64>,
}

/// Why a read cannot continue at its position. Repeating it gives an error again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StreamError {
    /// `resume` ends the part of the history that is known to precede the rewind.
    #[error(
        "the position is not in the shard's history: a restore, a forced recovery or a replacement \
         has undone events before it; reconcile them, then continue after position={resume}"
    )]
    Rewound { resume: StreamPosition },
    #[error(
        "events after the position have exceeded the retention; the oldest retained event follows \
         position={resume}"
    )]
    Expired { resume: StreamPosition },
    #[error(
        "events after the position may have been lost when a shard was replaced; the later ones \
         follow position={resume}"
    )]
    Lost { resume: StreamPosition },
}

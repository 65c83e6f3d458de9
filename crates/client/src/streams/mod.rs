//! Reads a stream from all of its partitions. The gateway uses this reader for HTTP and gRPC too.
//! See `docs/streams.md` and `journal/design/stream-cursors.md`.

mod cursor;
mod partitions;
mod reader;
#[cfg(test)]
mod tests;

use std::time::Duration;

use bytes::Bytes;
pub(crate) use partitions::{POLL_WAIT, PartitionRequests};
use serde::{Deserialize, Serialize, Serializer, de::DeserializeOwned};
use vatwork_abi::{
    Incarnation, ModuleHash, Value,
    codec::{CodecError, decode_value},
};
use vatwork_api::json::{InvalidBody, JsonBody};
use vatwork_types::{ComponentId, ShardId, TraceId, request::RequestError};

use crate::{Client, Error};

/// Where a consumer without a cursor begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StreamStart {
    /// At the oldest retained event.
    #[default]
    Oldest,
    /// After the newest event.
    End,
}

/// One of `count` consumers that divide a stream's partitions. `index` starts at 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamMember {
    pub index: u32,
    pub count: u32,
}

impl StreamMember {
    const WHOLE: Self = Self { index: 0, count: 1 };

    fn has_partition(self, shard: ShardId) -> bool {
        shard != ShardId::CONTROL && shard.0 % self.count == self.index
    }
}

#[derive(Clone, Debug)]
pub struct StreamOptions {
    /// The previous page's.
    pub cursor: Option<String>,
    /// Applies only without a `cursor`.
    pub start: StreamStart,
    /// How long to wait for an event, up to [`Self::MAX_WAIT`].
    pub wait: Duration,
    /// The most events in the page, from 1 to [`Self::MAX_LIMIT`].
    pub limit: usize,
    /// Returns only the events that the continuous backup holds, which no restore of it undoes.
    pub only_backed_up: bool,
    /// Continues at the oldest retained event instead of failing with [`StreamError::CursorExpired`].
    pub skips_expired: bool,
    /// Continues in the cluster's history instead of failing with [`StreamError::CursorInvalidated`].
    pub allows_rewind: bool,
    /// By default the cursor's, or else the whole stream. A cursor also serves each member whose
    /// partitions it covers: that of member 1 of 2 serves members 1 and 3 of 4.
    pub member: Option<StreamMember>,
}

impl StreamOptions {
    pub const MAX_WAIT: Duration = Duration::from_secs(60);
    pub const MAX_LIMIT: usize = 10_000;

    fn check_ranges(&self) -> Result<(), RequestError> {
        let Self { wait, limit, .. } = *self;
        let message = if wait > Self::MAX_WAIT {
            format!("wait={wait:?} exceeds limit={:?}", Self::MAX_WAIT)
        } else if !(1..=Self::MAX_LIMIT).contains(&limit) {
            format!("limit={limit} is outside 1 to {}", Self::MAX_LIMIT)
        } else if let Some(StreamMember { index, count }) = self.member
            && index >= count
        {
            format!("the member's index={index} must be less than its count={count}")
        } else {
            return Ok(());
        };
        Err(RequestError::Invalid { message })
    }
}

impl Default for StreamOptions {
    fn default() -> Self {
        Self {
            cursor: None,
            start: StreamStart::Oldest,
            wait: Duration::ZERO,
            limit: Self::MAX_LIMIT,
            only_backed_up: false,
            skips_expired: false,
            allows_rewind: false,
            member: None,
        }
    }
}

/// Its serialized form is that of the command line and the HTTP API.
#[derive(Clone, Debug, Default, Serialize)]
pub struct StreamPage {
    /// In order for each component.
    pub events: Vec<StreamEvent>,
    /// Store it atomically with the effects of `events`, even if there are none.
    pub cursor: String,
    /// The next read can continue at once.
    pub has_more: bool,
    /// The shards that did not answer. Later pages have their events. 0 is the control group, without
    /// which a page that does not wait can lack a new shard.
    pub unavailable_partitions: Vec<ShardId>,
    /// The shards in which the cursor has skipped expired events or was rewound.
    pub reset_partitions: Vec<ShardId>,
    /// The time of the oldest event that `only_backed_up` withholds. It stays the same while no
    /// continuous backup runs. A read that waits can learn of such an event 10 s late.
    pub withheld_unix_time_us: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct StreamEvent {
    /// 32 hexadecimal digits. No other event has them, even after a restore, so they can be an
    /// idempotency key in another system.
    pub id: String,
    pub component: ComponentId,
    pub incarnation: Incarnation,
    pub module: ModuleHash,
    pub trace: TraceId,
    pub unix_time_us: u64,
    /// The version of the event's type.
    pub schema_version: u32,
    /// One CBOR item without references.
    #[serde(flatten, serialize_with = "serialize_body")]
    pub body: Bytes,
}

impl StreamEvent {
    pub fn decode_body<T: DeserializeOwned>(&self) -> Result<T, CodecError> {
        decode_value(&convert_body(&self.body))
    }

    pub fn to_json_body(&self) -> Result<JsonBody, InvalidBody> {
        JsonBody::from_value(&convert_body(&self.body))
    }
}

fn convert_body(body: &[u8]) -> Value {
    Value { body: body.to_vec(), slots: Vec::new() }
}

/// A body without a JSON form must not block its page.
fn serialize_body<S: Serializer>(body: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
    match JsonBody::from_value(&convert_body(body)) {
        Ok(body) => serializer.collect_map([("body", body)]),
        Err(_) => serializer.collect_map([("encoded_body", hex::encode(body))]),
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum StreamError {
    /// The cursor is damaged, or belongs to another stream or member.
    #[error("{0}")]
    InvalidCursor(String),
    /// The cursor follows events that the cluster lacks, as after a restore, or is another cluster's.
    #[error("{0}")]
    CursorInvalidated(String),
    /// Events after the cursor are no longer retained.
    #[error("{0}")]
    CursorExpired(String),
    /// [`StreamStart::End`] needs every partition. Repeat the read.
    #[error("{0}")]
    Unavailable(String),
    #[error(transparent)]
    Client(#[from] Error),
}

impl From<RequestError> for StreamError {
    fn from(error: RequestError) -> Self {
        Self::Client(error.into())
    }
}

impl Client {
    /// Returns the events of stream `name` that follow `options.cursor`. A read changes nothing, so
    /// it can be repeated or cancelled. It waits for no unavailable shard.
    pub async fn read_stream(
        &self,
        name: &str,
        options: &StreamOptions,
    ) -> Result<StreamPage, StreamError> {
        let list_shards = || Vec::from_iter(self.get_topology().iter_kernel_shards());
        self.read_stream_from(name, options, list_shards).await
    }

    /// Like [`Self::read_stream`], for a transport whose topology lacks the shards.
    pub async fn read_stream_from(
        &self,
        name: &str,
        options: &StreamOptions,
        list_shards: impl Fn() -> Vec<ShardId>,
    ) -> Result<StreamPage, StreamError> {
        reader::read_page(self.get_partition_requests(), name, options, list_shards).await
    }
}

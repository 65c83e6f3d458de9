//! This shard's partition of all streams: the events of the components whose home it is.
//!
//! Invariant: the partition has each committed event of such a component once, in the order of the appends, unless the
//! event is in a channel to this shard or has expired. A component that has moved sends its events here in one flow.
//! Its next move waits for their acknowledgement, so no later event can overtake them.
//!
//! A leader's epoch commits before its first use, so an epoch and a sequence number identify one prefix of one history.
//! See `journal/design/streams.md`.

mod history;
mod reading;
mod retention;
mod staging;
mod waiters;

use std::collections::BTreeMap;

use bytes::Bytes;
pub use history::{
    Partition, confirm_restored_events, parse_stream_end, parse_stream_epoch_end, read_stream_end,
};
use serde::{Deserialize, Serialize};
pub use staging::{StagedEvents, check_event};
use vatwork_types::{
    Epoch, ShardId,
    state::StateReader,
    streams::{StreamEvent, StreamPosition},
};

use crate::{
    Kernel,
    audit::visit_rows,
    channels::frame::Item,
    storage::{
        encode_into,
        schema::{StreamChunkKey, StreamKey, StreamPartitionKey},
    },
};

/// A chunk ends with its batch, or with the event that reaches this size.
const MAX_CHUNK_BYTES: usize = 16 << 10;
/// What a chunk counts as beyond its events.
const CHUNK_OVERHEAD_BYTES: u64 = 64;

/// Precedes the name of a stream in the row by which a host counts the names that the components of one `creator` and one
/// other `home` use. Such a row has no events, and expires like any other. No valid name contains a slash.
fn format_foreign_prefix(home: ShardId, creator: &str) -> String {
    format!("{home}/{creator}/")
}

/// The stream names in the rows of a shard. One that a host counts for another home is `HOME/ROOT/MODULE/STREAM`.
pub fn list_stream_names(reader: &dyn StateReader) -> Vec<String> {
    let mut names = Vec::new();
    visit_rows(reader, |StreamKey(name), _| names.push(name));
    names
}

/// A stream whose name is in use in this shard.
#[derive(Debug, Serialize, Deserialize)]
pub struct Stream {
    /// `ROOT/MODULE` of the component that has used the stream first, or only `MODULE` in format version 4. Empty if
    /// that was outside its home.
    creator: String,
    /// The sum of the sizes of its chunks.
    pub retained_bytes: u64,
    /// That of its newest stored event.
    last_sequence: u64,
    /// The service time of its oldest chunk, or of this row's creation.
    first_time_us: u64,
}

/// Consecutive events of one stream. Its key has the sequence number of the last one.
#[derive(Debug, Serialize, Deserialize)]
pub struct StreamChunk {
    epoch: Epoch,
    /// In service time.
    time_us: u64,
    /// Each is a [`NumberedEvent`] in postcard.
    events: Bytes,
}

pub type NumberedEvent = (u64, StreamEvent);

impl StreamChunk {
    pub fn get_size(&self) -> u64 {
        CHUNK_OVERHEAD_BYTES + self.events.len() as u64
    }

    fn iter_events(&self) -> impl Iterator<Item = (StreamPosition, StreamEvent)> {
        let mut remainder = &self.events[..];
        std::iter::from_fn(move || {
            if remainder.is_empty() {
                return None;
            }
            let (sequence, event);
            ((sequence, event), remainder) = postcard::take_from_bytes::<NumberedEvent>(remainder)
                .expect("stored chunk of events is well-formed");
            Some((StreamPosition { epoch: self.epoch, sequence }, event))
        })
    }
}

/// The events of the unsealed batch that have no row yet.
#[derive(Default)]
struct OpenChunk {
    last: StreamPosition,
    events: Vec<u8>,
}

#[derive(Default)]
pub struct Streams {
    open_chunks: BTreeMap<String, OpenChunk>,
    waiters: waiters::Waiters,
    /// A copy of [`Partition::retained_bytes`].
    retained_bytes: u64,
}

impl Streams {
    pub fn get_retained_bytes(&self) -> u64 {
        self.retained_bytes
    }
}

impl Kernel {
    pub(crate) fn load_streams(&mut self) {
        if let Some(partition) = self.store.get(StreamPartitionKey(())) {
            self.streams.retained_bytes = partition.retained_bytes;
            self.wake_task(retention::RETENTION_TASK);
        }
    }

    /// Appends `event`, of a component that this shard hosts, to the partition of that component's home.
    fn route_event(&mut self, stream: String, creator: &str, event: StreamEvent) {
        match event.component.shard {
            home if home == self.shard => self.append_event(stream, creator, event),
            home => {
                self.register_stream(&(format_foreign_prefix(home, creator) + &stream), "");
                self.send_item(home, Item::StreamEvent(stream, Box::new(event)));
            }
        }
    }

    /// `creator` is empty for an event from another shard.
    pub(crate) fn append_event(&mut self, stream: String, creator: &str, event: StreamEvent) {
        let position = self.allocate_position(Epoch(self.names.get_epoch()));
        let mut added_bytes = 0;
        if !self.streams.open_chunks.contains_key(&stream) {
            self.register_stream(&stream, creator);
            self.streams.open_chunks.insert(stream.clone(), OpenChunk::default());
            added_bytes += CHUNK_OVERHEAD_BYTES;
            // A read closes the chunk of its stream, so no reader waits while one is open.
            self.wake_waiters(|read| read.stream == stream && !read.only_backed_up);
        }
        let chunk = self.streams.open_chunks.get_mut(&stream).expect("chunk is open");
        let previous_length = chunk.events.len();
        encode_into(&(position.sequence, event), &mut chunk.events);
        chunk.last = position;
        let length = chunk.events.len();
        self.store.count_copy(length - previous_length);
        added_bytes += (length - previous_length) as u64;
        if length >= MAX_CHUNK_BYTES {
            self.store_open_chunk(&stream);
        }
        self.statistics.stream_event_count += 1;
        self.statistics.stream_appended_bytes += added_bytes;
        self.set_retained_bytes(self.streams.retained_bytes + added_bytes);
        if self.streams.retained_bytes > self.config.stream_retention_bytes {
            self.wake_task(retention::RETENTION_TASK);
        }
    }

    fn register_stream(&mut self, stream: &str, creator: &str) {
        let key = StreamKey(stream.to_owned());
        if self.store.get(key.clone()).is_some() {
            return;
        }
        let (creator, first_time_us) = (creator.to_owned(), self.get_service_time_us());
        self.store
            .insert(key, Stream { creator, retained_bytes: 0, last_sequence: 0, first_time_us });
        // A new leader starts the retention task if this row exists.
        self.get_partition_mut();
        let expiry_time = self.get_expiry_time(first_time_us);
        self.wake_task_at(retention::RETENTION_TASK, expiry_time);
    }

    fn set_retained_bytes(&mut self, retained_bytes: u64) {
        self.streams.retained_bytes = retained_bytes;
        self.get_partition_mut().retained_bytes = retained_bytes;
    }

    fn store_open_chunk(&mut self, stream: &str) {
        let Some((stream, OpenChunk { last, events })) =
            self.streams.open_chunks.remove_entry(stream)
        else {
            return;
        };
        let time_us = self.get_service_time_us();
        let chunk = StreamChunk { epoch: last.epoch, time_us, events: events.into() };
        let row = self.store.get_mut(StreamKey(stream.clone())).expect("stream is registered");
        row.retained_bytes += chunk.get_size();
        row.last_sequence = last.sequence;
        self.store.insert_uncached(StreamChunkKey(stream, last.sequence), chunk);
    }

    /// Call it before a batch is sealed.
    pub(crate) fn store_open_chunks(&mut self) {
        while let Some(stream) = self.streams.open_chunks.keys().next().cloned() {
            self.store_open_chunk(&stream);
        }
    }
}

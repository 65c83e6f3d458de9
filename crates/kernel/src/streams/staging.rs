//! Checks the events of a running delivery, and appends them when it commits.

use std::collections::BTreeSet;

use serde::de::IgnoredAny;
use vatwork_abi::{
    Record, Value, check_stream_name,
    codec::decode_value,
    limits::{MAX_EVENT_BYTES, MAX_MODULE_STREAM_COUNT, MAX_SHARD_STREAM_COUNT},
};
use vatwork_types::{TraceId, streams::StreamEvent};

use crate::{
    Kernel,
    identity::HolderId,
    storage::{Store, encode, schema::StreamKey},
    transaction::check_limit,
};

#[derive(Default)]
pub struct StagedEvents {
    events: Vec<(String, Record)>,
    /// The streams in `events` whose names were not in use.
    new_streams: BTreeSet<String>,
}

/// Refuses what a consumer could not read.
pub fn check_event(stream: &str, value: &Value) -> Result<(), String> {
    check_stream_name(stream)?;
    check_limit("event_bytes", value.body.len(), MAX_EVENT_BYTES)?;
    if !value.slots.is_empty() {
        return Err(format!(
            "an event of stream={stream} holds a reference; it must be plain data"
        ));
    }
    decode_value::<IgnoredAny>(value)
        .map(drop)
        .map_err(|error| format!("an event of stream={stream} is malformed: {error}"))
}

impl StagedEvents {
    pub fn stage_event(
        &mut self,
        store: &mut Store,
        module_name: &str,
        stream: String,
        event: Record,
    ) -> Result<(), String> {
        check_event(&stream, &event.value)?;
        if store.get(StreamKey(stream.clone())).is_none() && self.new_streams.insert(stream.clone())
        {
            let (rows, new_count) = (store.scan_prefix::<StreamKey>(()), self.new_streams.len());
            let own_count = rows.iter().filter(|(_, row)| row.creator == module_name).count();
            check_limit("module_stream_count", own_count + new_count, MAX_MODULE_STREAM_COUNT)
                .and(check_limit(
                    "shard_stream_count",
                    rows.len() + new_count,
                    MAX_SHARD_STREAM_COUNT,
                ))
                .map_err(|cause| format!("cannot create stream={stream}: {cause}"))?;
        }
        self.events.push((stream, event));
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.events.is_empty()
    }

    pub fn iter_body_sizes(&self) -> impl Iterator<Item = u64> {
        self.events.iter().map(|(_, event)| event.value.body.len() as u64)
    }

    /// For comparing two deliveries.
    pub fn encode_events(&self) -> impl Iterator<Item = Vec<u8>> {
        self.events.iter().map(|(stream, event)| encode(&(stream, &event.value)))
    }
}

impl Kernel {
    /// The row of `holder` must have the module and the incarnation that ran the delivery.
    pub(crate) fn commit_events(
        &mut self,
        holder: HolderId,
        module_name: &str,
        (trace, unix_time_us): (TraceId, u64),
        staged: StagedEvents,
    ) {
        for (stream, Record { schema_version, value }) in staged.events {
            let (component, row) =
                (self.get_component_id(holder), self.store.get_component(holder));
            let event = StreamEvent {
                component,
                incarnation: row.incarnation,
                module: row.module,
                trace,
                unix_time_us,
                schema_version,
                body: value.body.into(),
            };
            self.route_event(stream, module_name, event);
        }
    }
}

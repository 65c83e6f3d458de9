//! Checks the events of a running delivery, and appends them when it commits.

use std::collections::BTreeSet;

use serde::de::IgnoredAny;
use vatwork_abi::{
    Record, Value, check_stream_name,
    codec::decode_value,
    limits::{MAX_EVENT_BYTES, MAX_MODULE_STREAM_COUNT, MAX_VISITOR_STREAM_COUNT},
};
use vatwork_types::{ComponentId, TraceId, streams::StreamEvent};

use super::format_foreign_prefix;
use crate::{
    Kernel,
    identity::{HolderId, HolderKind},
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

/// Whose limit a new stream counts toward. It includes the root of the spawn tree, which no component can choose, so
/// no component uses up the names of another tree.
fn format_creator(
    store: &mut Store,
    (holder, component): (HolderId, ComponentId),
    module_name: &str,
) -> String {
    let root = store.get_ancestors(holder).first().copied().unwrap_or(component);
    format!("{root}/{module_name}")
}

/// Whether `creator` can use `new_count` more names. `foreign_prefix` is present if the component is outside its home.
///
/// This shard does not know who has created the names in another home. So there every name in use counts, toward a
/// higher limit of its own.
fn check_stream_count(
    store: &mut Store,
    creator: &str,
    foreign_prefix: Option<&str>,
    new_count: usize,
) -> Result<(), String> {
    let rows = store.scan_prefix::<StreamKey>(()).into_iter();
    match foreign_prefix {
        Some(prefix) => {
            let count = rows.filter(|(StreamKey(name), _)| name.starts_with(prefix)).count();
            check_limit("visitor_stream_count", count + new_count, MAX_VISITOR_STREAM_COUNT)
        }
        None => {
            let count = rows.filter(|(_, row)| row.creator == creator).count();
            check_limit("module_stream_count", count + new_count, MAX_MODULE_STREAM_COUNT)
        }
    }
}

impl StagedEvents {
    pub fn stage_event(
        &mut self,
        store: &mut Store,
        producer @ (holder, _): (HolderId, ComponentId),
        module_name: &str,
        stream: String,
        event: Record,
    ) -> Result<(), String> {
        check_event(&stream, &event.value)?;
        let creator = format_creator(store, producer, module_name);
        let prefix = match holder.kind {
            HolderKind::Foreign(home) => Some(format_foreign_prefix(home, &creator)),
            _ => None,
        };
        let key = StreamKey(prefix.clone().unwrap_or_default() + &stream);
        if store.get(key).is_none() && self.new_streams.insert(stream.clone()) {
            check_stream_count(store, &creator, prefix.as_deref(), self.new_streams.len())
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
        if staged.is_empty() {
            return;
        }
        let component = self.get_component_id(holder);
        let creator = format_creator(&mut self.store, (holder, component), module_name);
        for (stream, Record { schema_version, value }) in staged.events {
            let row = self.store.get_component(holder);
            let event = StreamEvent {
                component,
                incarnation: row.incarnation,
                module: row.module,
                trace,
                unix_time_us,
                schema_version,
                body: value.body.into(),
            };
            self.route_event(stream, &creator, event);
        }
    }
}

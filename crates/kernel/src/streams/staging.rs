//! Checks the events of a running delivery, and appends them when it commits.

use std::collections::BTreeSet;

use serde::de::IgnoredAny;
use vatwork_abi::{
    Record, Value, check_stream_name,
    codec::decode_value,
    limits::{MAX_EVENT_BYTES, MAX_MODULE_STREAM_COUNT, MAX_SHARD_STREAM_COUNT},
};
use vatwork_types::{TraceId, streams::StreamEvent};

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

/// Whether a component can use `new_count` more names. `foreign_prefix` is present if it is outside its home.
///
/// A move must make no append trap. So such a component is refused only if the names that its module has used here would
/// alone exceed its home's limit: this shard does not know which module has created them there. And its names count
/// toward no limit of other components, here or in its home.
fn check_stream_counts(
    store: &mut Store,
    module_name: &str,
    foreign_prefix: Option<&str>,
    new_count: usize,
) -> Result<(), String> {
    let mut rows = store.scan_prefix::<StreamKey>(());
    match foreign_prefix {
        Some(prefix) => rows.retain(|(StreamKey(name), _)| name.starts_with(prefix)),
        None => rows.retain(|(_, row)| !row.creator.is_empty()),
    }
    if foreign_prefix.is_none() {
        let own_count = rows.iter().filter(|(_, row)| row.creator == module_name).count();
        check_limit("module_stream_count", own_count + new_count, MAX_MODULE_STREAM_COUNT)?;
    }
    check_limit("shard_stream_count", rows.len() + new_count, MAX_SHARD_STREAM_COUNT)
}

impl StagedEvents {
    pub fn stage_event(
        &mut self,
        store: &mut Store,
        component: HolderId,
        module_name: &str,
        stream: String,
        event: Record,
    ) -> Result<(), String> {
        check_event(&stream, &event.value)?;
        let prefix = match component.kind {
            HolderKind::Foreign(home) => Some(format_foreign_prefix(home, module_name)),
            _ => None,
        };
        let key = StreamKey(prefix.clone().unwrap_or_default() + &stream);
        if store.get(key).is_none() && self.new_streams.insert(stream.clone()) {
            check_stream_counts(store, module_name, prefix.as_deref(), self.new_streams.len())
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

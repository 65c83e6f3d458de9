//! Format version 2 kept a failed handler's context only in the handler's watcher, and did not mark its redelivery.

use vatwork_types::state::Overlay;

use crate::{
    inspect::format_slots,
    references::bodies::records::inline_record_body,
    storage::{
        Key, decode, encode,
        rows::{Event, Lane, StoredDeadLetter, Usage, Watcher},
        schema::{
            DeadLetterContextKey, DeadLetterKey, EventKey, FailedWatcherKey, UsageKey, WatcherKey,
        },
    },
};

pub fn copy_context(state: &mut Overlay, key: &[u8], value: &[u8]) {
    let DeadLetterKey(component, sequence) = DeadLetterKey::from_bytes(key);
    let Event::Notification { watcher, .. } = decode::<StoredDeadLetter>(value).event else {
        return;
    };
    let Some(row) = state.get(&WatcherKey(component, watcher).to_bytes()) else { return };
    let context = inline_record_body(decode::<Watcher>(&row).context, |key| {
        // Only an interrupted restore lacks a chunk, and its rows are never served.
        Some(state.get(&key.to_bytes()).map(|row| decode(&row)).unwrap_or_default())
    });
    let context = format_slots(&context.value, ToString::to_string);
    state.put(&DeadLetterContextKey(component, sequence).to_bytes(), encode(&context));
}

/// Any queued notification of a component that has had a dead letter removed may be that letter's redelivery.
pub fn mark_redelivered_watcher(state: &mut Overlay, key: &[u8], value: &[u8]) {
    let EventKey(component, Lane::Notifications, _) = EventKey::from_bytes(key) else { return };
    let Event::Notification { watcher, .. } = decode(value) else { return };
    let Some(usage) = state.get(&UsageKey(component).to_bytes()) else { return };
    let Usage { dead_letter_count, last_dead_letter_sequence, .. } = decode(&usage);
    if dead_letter_count < last_dead_letter_sequence
        && state.get(&WatcherKey(component, watcher).to_bytes()).is_some()
    {
        state.put(&FailedWatcherKey(component, watcher).to_bytes(), encode(&()));
    }
}

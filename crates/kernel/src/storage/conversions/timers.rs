//! Format version 2 kept timers among the alarms of sessions, and did not store their order in an inbox. It
//! did not index the results that back off either.

use vatwork_types::state::Overlay;

use crate::storage::{
    Key, decode, encode,
    rows::{Lane, LaneBounds, Promise, Subscription, Watcher},
    schema::{
        AlarmKey, DelayedResultKey, LaneKey, PromiseKey, TimerKey, TimerPrerequisiteKey, WatcherKey,
    },
};

pub fn move_timer(state: &mut Overlay, key: &[u8], value: &[u8]) {
    if let AlarmKey(false, time_us, component, name) = AlarmKey::from_bytes(key) {
        state.put(&TimerKey(component, time_us, name).to_bytes(), value);
        state.delete(key);
        index_delayed_result(state, WatcherKey(component, name), time_us);
    }
}

/// Adds a row to `delayed_results` if the alarm at `time_us` ends the back-off of a result or an error.
fn index_delayed_result(
    state: &mut Overlay,
    key @ WatcherKey(component, name): WatcherKey,
    time_us: u64,
) {
    let watcher = state.get(&key.to_bytes()).map(|row| decode::<Watcher>(&row));
    let Some(watcher) = watcher.filter(|watcher| watcher.alarm_time_us == Some(time_us)) else {
        return;
    };
    let results = watcher.subscriptions.iter().filter_map(|&Subscription { promise, .. }| {
        let row = decode::<Promise>(&state.get(&PromiseKey(promise).to_bytes())?);
        row.find_origin(promise).map(|_| matches!(row.outcome, Some(Ok(_))))
    });
    if let Some(has_result) = results.max() {
        state.put(&DelayedResultKey(component, name).to_bytes(), encode(&has_result));
    }
}

/// Puts the due timers of the lane's component behind all of its events.
pub fn add_timer_prerequisite(state: &mut Overlay, key: &[u8], value: &[u8]) {
    let (LaneKey(component, lane), bounds) =
        (LaneKey::from_bytes(key), decode::<LaneBounds>(value));
    if lane.precedes_timers() && state.get(&LaneKey(component, Lane::Timers).to_bytes()).is_some() {
        let key = TimerPrerequisiteKey(component, lane, bounds.events.end - 1);
        state.put(&key.to_bytes(), encode(&0u64));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use vatwork_types::format::FormatVersion;

    use super::*;
    use crate::{
        identity::HolderId,
        names::get_root_name,
        storage::{conversions::SHARD_FORMAT, rows::Alarm},
    };

    #[test]
    fn timers_of_version_2_keep_their_deadlines_and_follow_the_inbox() {
        let component = HolderId { counter: 1, ..HolderId::KERNEL };
        let session = HolderId { kind: crate::identity::HolderKind::Session, ..component };
        let name = get_root_name(component);
        let bounds = encode(&LaneBounds { events: 2..5, foreground_end: 5 });
        let mut expected_rows = BTreeMap::from([
            (AlarmKey(true, 7, session, name).to_bytes(), encode(&Alarm::CheckIdleSession)),
            (LaneKey(component, Lane::Notifications).to_bytes(), bounds.clone()),
            (LaneKey(component, Lane::Timers).to_bytes(), bounds),
        ]);
        let mut rows = expected_rows.clone();
        rows.insert(SHARD_FORMAT.version_key.to_vec(), vec![FormatVersion::V2.0]);
        rows.insert(AlarmKey(false, 9, component, name).to_bytes(), encode(&Alarm::NotifyWatcher));
        expected_rows.extend([
            (SHARD_FORMAT.version_key.to_vec(), vec![FormatVersion::V3.0]),
            (TimerKey(component, 9, name).to_bytes(), encode(&Alarm::NotifyWatcher)),
            (TimerPrerequisiteKey(component, Lane::Notifications, 4).to_bytes(), encode(&0u64)),
        ]);
        assert_eq!(SHARD_FORMAT.migrate_rows(rows, FormatVersion::V3), expected_rows);
    }
}

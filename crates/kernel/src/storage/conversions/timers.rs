//! Format version 2 kept timers among the alarms of sessions, and did not store their order in an inbox.

use vatwork_types::state::Overlay;

use crate::storage::{
    Key, decode, encode,
    rows::{Lane, LaneBounds},
    schema::{AlarmKey, LaneKey, TimerKey, TimerPrerequisiteKey},
};

pub fn move_timer(state: &mut Overlay, key: &[u8], value: &[u8]) {
    if let AlarmKey(false, time_us, component, name) = AlarmKey::from_bytes(key) {
        state.put(&TimerKey(component, time_us, name).to_bytes(), value);
        state.delete(key);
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
        let session = HolderId { is_session: true, ..component };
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

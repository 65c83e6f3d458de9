//! Remembers an expired idempotency key for as long as a request that was made before its expiry
//! can arrive. See `journal/repeat-after-key-expiry.md`.

use std::time::Duration;

use vatwork_types::session::{CommandId, SINGLE_USE_KEY_PREFIX};

use crate::{
    Kernel,
    identity::HolderId,
    storage::{
        KeyRange,
        rows::{Alarm, CommandState},
        schema::{ExpiredKey, ResultKey, SessionKey},
    },
};

const PAGE_ROW_COUNT: usize = 64;

impl Kernel {
    pub(crate) fn expire_result(&mut self, session: HolderId, id: CommandId) {
        if let CommandId::Key(key) = &id
            && !key.starts_with(SINGLE_USE_KEY_PREFIX)
            && self.store.get(SessionKey(session)).is_some()
            && let Some(result) = self.store.get(ResultKey(session, id.clone()))
            && !matches!(result.state, CommandState::Invalid(_))
        {
            self.remove_expired_key(session, key.clone());
            let retention = self.get_idle_timeout(session);
            let alarm =
                self.schedule_alarm(session, retention, Alarm::RemoveExpiredKey(key.clone()));
            self.store.insert(ExpiredKey(session, key.clone()), alarm);
        }
        self.discard_result(session, id);
    }

    /// Whether `key`, which has no result, may have had one since `key_deadline` was issued.
    pub(super) fn may_have_expired(
        &mut self,
        session: HolderId,
        key: &str,
        key_deadline: u64,
    ) -> bool {
        key_deadline != 0
            && (key_deadline <= self.get_service_time_us()
                || (self.store.get(ExpiredKey(session, key.to_owned())))
                    .is_some_and(|(removal_time_us, _)| key_deadline <= *removal_time_us))
    }

    pub(crate) fn remove_expired_key(&mut self, session: HolderId, key: String) {
        if let Some(alarm) = self.store.remove(ExpiredKey(session, key)) {
            self.cancel_alarm(session, alarm);
        }
    }

    /// Removes one page of `range`, which belongs to a closed session, and schedules the rest.
    pub(crate) fn remove_expired_keys(&mut self, session: HolderId, mut range: KeyRange) {
        for (ExpiredKey(_, key), _) in self.store.scan_bounded_page(&mut range, PAGE_ROW_COUNT) {
            self.remove_expired_key(session, key);
        }
        if !range.is_empty() {
            self.schedule_alarm(session, Duration::ZERO, Alarm::RemoveExpiredKeys(Box::new(range)));
        }
    }
}

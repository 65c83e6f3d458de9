//! Remembers an expired idempotency key for as long as a request that was made before its expiry
//! can arrive. See `journal/bugs/repeat-after-key-expiry.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vatwork_types::{
    request::RequestError,
    session::{CommandId, MIN_EXPIRY_RETENTION, RequestOptions, SINGLE_USE_KEY_PREFIX},
};

use crate::{
    Kernel,
    identity::HolderId,
    storage::{
        KeyRange,
        rows::{Alarm, AlarmHandle, CommandState},
        schema::{ExpiredKey, MinExpiryTimeKey, ResultKey, SessionKey},
    },
};

const PAGE_ROW_COUNT: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub struct Expiry {
    time_us: u64,
    /// Removes this row.
    alarm: AlarmHandle,
}

impl Kernel {
    /// The new retention also applies to the stored results, from now on.
    pub(super) fn raise_idle_timeout(&mut self, session: HolderId, idle_timeout_s: u32) {
        self.get_session_mut(session).idle_timeout_s = idle_timeout_s;
        let time_us = self.add_retention(session, self.get_service_time_us());
        *self.store.get_slot(MinExpiryTimeKey(session)) = Some(time_us);
    }

    fn add_retention(&mut self, session: HolderId, time_us: u64) -> u64 {
        time_us + self.get_idle_timeout(session).as_micros() as u64
    }

    fn schedule_alarm_at(&mut self, session: HolderId, time_us: u64, alarm: Alarm) -> AlarmHandle {
        let delay = Duration::from_micros(time_us.saturating_sub(self.get_service_time_us()));
        self.schedule_alarm(session, delay, alarm)
    }

    pub(crate) fn expire_result(&mut self, session: HolderId, id: CommandId) {
        let (now_us, result_key) = (self.get_service_time_us(), ResultKey(session, id.clone()));
        if let CommandId::Key(key) = &id
            && !key.starts_with(SINGLE_USE_KEY_PREFIX)
            && self.store.get(SessionKey(session)).is_some()
            && let Some(result) = self.store.get(result_key.clone())
            && !matches!(result.state, CommandState::Invalid(_))
        {
            if let Some(&time_us) = self.store.get(MinExpiryTimeKey(session))
                && now_us < time_us
            {
                let alarm = self.schedule_alarm_at(session, time_us, Alarm::ExpireResult(id));
                self.store.get_mut(result_key).expect("it was just read").alarm = Some(alarm);
                return;
            }
            self.remove_expired_key(session, key.clone());
            self.record_expiry(session, key.clone(), now_us);
        }
        self.discard_result(session, id);
    }

    /// Does nothing if both a retention and [`MIN_EXPIRY_RETENTION`] have passed since `time_us`.
    fn record_expiry(&mut self, session: HolderId, key: String, time_us: u64) {
        let end_us =
            time_us + self.get_idle_timeout(session).max(MIN_EXPIRY_RETENTION).as_micros() as u64;
        if self.get_service_time_us() < end_us {
            let alarm =
                self.schedule_alarm_at(session, end_us, Alarm::RemoveExpiredKey(key.clone()));
            self.sessions.expiry_bounds.add_expiry(session, &key, time_us);
            self.store.insert(ExpiredKey(session, key), Expiry { time_us, alarm });
        }
    }

    /// Refuses a submission whose key may have had another result since its request was made. Its
    /// command may have run then, so it must neither run now nor get a later command's answer.
    pub(super) fn check_key_expiry(
        &mut self,
        session: HolderId,
        id: &CommandId,
        fingerprint: [u8; 8],
        options: RequestOptions,
    ) -> Result<(), RequestError> {
        let (CommandId::Key(key), 1..) = (id, options.key_deadline) else { return Ok(()) };
        let stored = self.store.get(ResultKey(session, id.clone())).map(|row| row.fingerprint);
        let is_refused = match stored {
            Some(stored) if stored == fingerprint => false,
            None if options.key_deadline <= self.get_service_time_us() => true,
            _ => self.may_have_expired(session, key, options),
        };
        if is_refused { Err(RequestError::NoStoredResult) } else { Ok(()) }
    }

    fn may_have_expired(
        &mut self,
        session: HolderId,
        key: &str,
        RequestOptions { key_deadline, request_age_us, .. }: RequestOptions,
    ) -> bool {
        // An outage adds to `request_age_us` but not to the service time, so the age alone refuses
        // only a request that is older than the remembered expiries.
        let key_deadline = key_deadline.saturating_sub(request_age_us);
        let margin = MIN_EXPIRY_RETENTION.saturating_sub(self.get_idle_timeout(session));
        if key_deadline.saturating_add(margin.as_micros() as u64) <= self.get_service_time_us() {
            return true;
        }
        let max_time_us = (self.sessions.expiry_bounds.get_max_time_us(session, key))
            .max(self.clock.get_max_inherited_time_us());
        debug_assert!(self.find_expiry_time_us(session, key).is_none_or(|us| us <= max_time_us));
        key_deadline <= self.add_retention(session, max_time_us)
            && (self.find_expiry_time_us(session, key))
                .is_some_and(|time_us| key_deadline <= self.add_retention(session, time_us))
    }

    fn find_expiry_time_us(&mut self, session: HolderId, key: &str) -> Option<u64> {
        let row_key = ExpiredKey(session, key.to_owned());
        let time_us = self.store.get(row_key.clone()).map(|expiry| expiry.time_us);
        // The absence of every new key would otherwise fill the cache.
        self.store.evict_row(row_key);
        time_us
    }

    /// Removes `key`, unless the retention has been raised since its expiry.
    pub(crate) fn check_expired_key(&mut self, session: HolderId, key: String) {
        if let Some(expiry) = self.store.remove(ExpiredKey(session, key.clone()))
            && self.store.get(SessionKey(session)).is_some()
        {
            self.record_expiry(session, key, expiry.time_us);
        }
    }

    fn remove_expired_key(&mut self, session: HolderId, key: String) {
        if let Some(expiry) = self.store.remove(ExpiredKey(session, key)) {
            self.cancel_alarm(session, expiry.alarm);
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

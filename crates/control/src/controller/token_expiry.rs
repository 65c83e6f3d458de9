//! Revokes each token at its expiry time, which also ends its sessions. Every node refuses the token
//! from that time by its own clock, so an expiry does not depend on the control group.

use std::time::Duration;

use vatwork_types::{MonotonicTime, Now, request::RequestError};

use super::{Controller, RequestContext};

/// Bounds the delay that a step of the system clock can cause.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// 100 years.
const MAX_LIFETIME_MS: u64 = 36_525 * 24 * 3600 * 1000;

impl Controller {
    /// The Unix time at which a new token expires.
    pub(super) fn compute_expiry_time(
        &self,
        context: RequestContext,
        lifetime_ms: Option<u64>,
    ) -> Result<Option<u64>, RequestError> {
        if let Some(lifetime_ms) = lifetime_ms.filter(|ms| !(1..=MAX_LIFETIME_MS).contains(ms)) {
            let message = format!("lifetime_ms={lifetime_ms}, expected 1 to {MAX_LIFETIME_MS}");
            return Err(RequestError::Invalid { message });
        }
        let time_us = lifetime_ms.map(|lifetime_ms| context.now.unix_us + lifetime_ms * 1000);
        self.check_expiry_time(context, time_us).map(|()| time_us)
    }

    /// Refuses a new token that expires after the caller's, through which the caller could keep its access.
    pub(super) fn check_expiry_time(
        &self,
        context: RequestContext,
        time_us: Option<u64>,
    ) -> Result<(), RequestError> {
        let (creator, now_us) = (context.principal.token, context.now.unix_us);
        match self.map.token_expiry_times.get(&creator) {
            Some(&limit_us) if time_us.is_none_or(|time_us| time_us > limit_us) => {
                let message = format!(
                    "token={creator} expires in {} s, and cannot create a token that expires later: \
                     choose a shorter lifetime, or use another operator token",
                    limit_us.saturating_sub(now_us) / 1_000_000
                );
                Err(RequestError::PermissionDenied { message })
            }
            _ => Ok(()),
        }
    }

    /// Returns when to call this again.
    pub(super) fn remove_expired_tokens(&mut self, now: Now) -> Option<MonotonicTime> {
        for token in Vec::from_iter(self.map.token_expiry_times.keys().copied()) {
            if self.map.has_token_expired(token, now.unix_us) {
                self.append_token_record(now, token, format!("expire token={token}"));
                self.invalidate_token(token);
            }
        }
        let delay_us = self.map.token_expiry_times.values().min()? - now.unix_us;
        Some(now.monotonic + Duration::from_micros(delay_us).min(MAX_CHECK_INTERVAL))
    }
}

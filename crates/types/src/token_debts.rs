//! Limits the rate at which each token uses something, with a burst: each use adds a debt, which
//! time repays.

use std::{collections::BTreeMap, time::Duration};

use crate::{MonotonicTime, TokenId, overload::Cause, request::RequestError};

#[derive(Default)]
pub struct TokenDebts {
    repayment_times: BTreeMap<TokenId, MonotonicTime>,
}

impl TokenDebts {
    pub fn get_debt(&self, now: MonotonicTime, token: TokenId) -> Duration {
        self.repayment_times.get(&token).map_or(Duration::ZERO, |time| time.duration_since(now))
    }

    pub fn add_debt(&mut self, now: MonotonicTime, token: TokenId, debt: Duration) {
        if !self.repayment_times.contains_key(&token) {
            self.repayment_times.retain(|_, time| *time > now);
        }
        self.repayment_times.insert(token, now + self.get_debt(now, token) + debt);
    }

    /// Fails with the time until the debt of `token` is at most `max_debt`.
    pub fn check_debt(
        &self,
        now: MonotonicTime,
        token: TokenId,
        max_debt: Duration,
    ) -> Result<(), RequestError> {
        match self.get_debt(now, token).saturating_sub(max_debt) {
            Duration::ZERO => Ok(()),
            excess => {
                Err(RequestError::from_overload(Cause::RateLimit, excess.as_millis() as u32 + 1))
            }
        }
    }
}

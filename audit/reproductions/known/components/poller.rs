//! Sets timers, streams messages, and retries rejected calls.

use std::time::Duration;

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Poller {
    due_time_us: u64,
    timeout_count: u64,
    max_lateness_ms: u64,
    message_count: u64,
    attempt_count: u64,
    end_time_us: u64,
}

#[object]
impl Poller {
    pub fn set_deadlines(&mut self, timer_count: u32, delay_ms: u64) {
        self.due_time_us = get_unix_time_us() + delay_ms * 1000;
        for _ in 0..timer_count {
            set_timer(Duration::from_millis(delay_ms), Self::handlers().record_timeout());
        }
    }

    #[timer]
    fn record_timeout(&mut self) {
        self.timeout_count += 1;
        self.max_lateness_ms = get_unix_time_us().saturating_sub(self.due_time_us) / 1000;
    }

    /// Returns the numbers of timeouts and of messages, and the lateness of the last timeout.
    pub fn get_progress(&self) -> (u64, u64, u64) {
        (self.timeout_count, self.message_count, self.max_lateness_ms)
    }

    pub fn accept_message(&mut self, _blob: ByteBuf) {
        self.message_count += 1;
    }

    pub fn start_stream(&mut self, target: PollerRef, duration_ms: u64) {
        self.end_time_us = get_unix_time_us() + duration_ms * 1000;
        Self::get_ref().send_batch(target).send();
    }

    /// Sends as fast as the kernel's flow control permits.
    pub fn send_batch(&mut self, target: PollerRef) {
        if get_unix_time_us() < self.end_time_us {
            for _ in 0..20 {
                self.message_count += 1;
                let blob = self.message_count.to_le_bytes().repeat(250);
                target.accept_message(ByteBuf::from(blob)).send();
            }
            Self::get_ref().send_batch(target).send();
        }
    }

    pub fn get_price(&self) -> u64 {
        1
    }

    pub fn reserve_funds(&self) -> Result<u64> {
        Err("insufficient funds".into())
    }

    pub fn start_retries(&mut self, target: PollerRef, has_result: bool, duration_ms: u64) {
        self.end_time_us = get_unix_time_us() + duration_ms * 1000;
        self.send_attempt(target, has_result);
    }

    fn send_attempt(&mut self, target: PollerRef, has_result: bool) {
        self.attempt_count += 1;
        let first =
            if has_result { target.get_price().call() } else { target.reserve_funds().call() };
        join((first, target.reserve_funds().call()))
            .watch(Self::handlers().retry_if_rejected(target, has_result));
    }

    #[handler]
    fn retry_if_rejected(
        &mut self,
        target: PollerRef,
        has_result: bool,
        outcomes: (Outcome<u64>, Outcome<u64>),
    ) {
        if outcomes.1.is_err() && get_unix_time_us() < self.end_time_us {
            self.send_attempt(target, has_result);
        }
    }

    pub fn get_attempt_count(&self) -> u64 {
        self.attempt_count
    }
}

component!(Poller);

//! An escrow repeatedly joins a payer's result with a call that is rejected.

use vatwork_sdk::prelude::*;

const TIMEOUT_US: u64 = 500_000;

#[data]
#[derive(Default)]
pub struct Joiner {
    attempt_count: u64,
    due_time_us: u64,
    expired_attempt: u64,
    has_proof: bool,
    overtaken_count: u64,
}

#[object]
impl Joiner {
    /// Returns the time of the payment.
    pub fn make_payment(&self) -> u64 {
        get_unix_time_us()
    }

    pub fn reject_call(&self) -> Result<()> {
        Err("rejected".into())
    }

    pub fn schedule_exit(&self, exit_time_us: u64) {
        set_timer(Duration::from_millis(20), Self::handlers().exit_if_due(exit_time_us));
    }

    #[timer]
    fn exit_if_due(&self, exit_time_us: u64) {
        if get_unix_time_us() < exit_time_us {
            self.schedule_exit(exit_time_us);
        } else {
            exit("completed");
        }
    }

    pub fn start_attempts(&mut self, payer: JoinerRef, has_timer: bool) {
        payer.monitor().watch(Self::handlers().record_proof());
        self.send_attempt(payer, has_timer);
    }

    fn send_attempt(&mut self, payer: JoinerRef, has_timer: bool) {
        self.attempt_count += 1;
        self.due_time_us = get_unix_time_us() + TIMEOUT_US;
        join((payer.make_payment().call(), Self::get_ref().reject_call().call()))
            .watch(Self::handlers().finish_attempt(payer, has_timer));
        if has_timer {
            let handler = Self::handlers().record_timeout(self.attempt_count);
            set_timer(Duration::from_micros(TIMEOUT_US), handler);
        }
    }

    #[handler]
    fn finish_attempt(
        &mut self,
        payer: JoinerRef,
        has_timer: bool,
        outcomes: (Outcome<u64>, Outcome<()>),
    ) {
        let Ok(payment_time_us) = outcomes.0 else { return };
        let has_expired = self.expired_attempt == self.attempt_count;
        if self.has_proof || (has_expired && payment_time_us < self.due_time_us) {
            self.overtaken_count += 1;
        }
        self.send_attempt(payer, has_timer);
    }

    #[timer]
    fn record_timeout(&mut self, attempt: u64) {
        self.expired_attempt = attempt;
    }

    #[handler]
    fn record_proof(&mut self, _proof: Outcome<Termination>) {
        self.has_proof = true;
    }

    pub fn get_attempt_count(&self) -> u64 {
        self.attempt_count
    }

    pub fn has_proof(&self) -> bool {
        self.has_proof
    }

    pub fn get_overtaken_count(&self) -> u64 {
        self.overtaken_count
    }
}

component!(Joiner);

//! A market that decides trades with a deadline, an escrow that watches them, and a feeder of background work.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    decisions: Map<u64, (Decision<()>, u64)>,
    verdicts: Vec<String>,
    processed_count: u64,
    archive: Option<PartyRef>,
}

#[object]
impl Party {
    pub fn open_trade(&mut self, id: u64, escrow: PartyRef, timeout_ms: u64) {
        let decision = Decision::new(Some(Duration::from_millis(timeout_ms)));
        escrow.lock_funds(id, decision.get_pending()).send();
        self.decisions.insert(&id, (decision, get_unix_time_us() + timeout_ms * 1000));
    }

    /// Returns whether `commit` succeeded, and the milliseconds since the deadline.
    pub fn confirm_trade(&mut self, id: u64) -> (bool, i64) {
        let (decision, deadline_us) = self.decisions.remove(&id).expect("id has no decision");
        (decision.commit(()).is_ok(), (get_unix_time_us() as i64 - deadline_us as i64) / 1000)
    }

    pub fn lock_funds(&self, id: u64, trade: PendingDecision<()>) {
        trade.watch(Self::handlers().record_verdict(id));
    }

    #[handler]
    fn record_verdict(&mut self, id: u64, verdict: Verdict<()>) {
        self.verdicts.push(format!("{id} {verdict:?}"));
    }

    pub fn get_verdicts(&self) -> Vec<String> {
        self.verdicts.clone()
    }

    pub fn get_processed_count(&self) -> u64 {
        self.processed_count
    }

    pub fn start_watchdog(&self, escrow: PartyRef, timeout_ms: u64) {
        set_unordered_timer(
            Duration::from_millis(timeout_ms),
            Self::handlers().raise_alarm(escrow),
        );
    }

    #[timer]
    fn raise_alarm(escrow: PartyRef) {
        escrow.record_alarm().send();
    }

    pub fn record_alarm(&mut self) {
        self.verdicts.push("alarm".into());
    }

    pub fn queue_reports(&self, market: PartyRef, message_count: u64, byte_count: u32) {
        let archive = self.archive.expect("archive is not set");
        (0..message_count).for_each(|_| market.send_report(archive, byte_count).send());
    }

    pub fn send_report(&mut self, archive: PartyRef, byte_count: u32) {
        let mut report = vec![0; byte_count as usize];
        report[..8].copy_from_slice(&self.processed_count.to_le_bytes());
        archive.store_report(report.into()).send();
        self.processed_count += 1;
    }

    pub fn store_report(&mut self, _report: ByteBuf) {
        self.processed_count += 1;
    }

    pub fn set_archive(&mut self, archive: PartyRef) {
        self.archive = Some(archive);
    }
}

component!(Party);

//! Checks a history of observations against guarantees G1-G7 and conservation of funds.
//!
//! Time is linear in the number of events. Memory is 16 bytes for each `Delivered` event, plus one
//! table entry for each stream, name, promise, trade and component.

mod answers;
mod deliveries;
mod event;
mod funds;
mod history;
mod legs;
mod names;
mod promises;
mod report;
mod terminations;
mod versions;

use std::io::Read;

pub use event::{Actor, Event, MessageId, Name, Outcome, Version};
pub use history::{EventBlock, HistoryError, HistoryWriter, read_history};
pub use report::{CheckReport, Guarantee, Status, Verdict};

use crate::report::Findings;

/// Accumulates events in any order, then gives a verdict on each guarantee.
#[derive(Default)]
pub struct Checker {
    deliveries: deliveries::Deliveries,
    names: names::Names,
    promises: promises::Promises,
    versions: versions::Versions,
    terminations: terminations::Terminations,
    funds: funds::Funds,
    legs: legs::Legs,
    answers: answers::Answers,
    findings: Findings,
    event_count: u64,
}

impl Checker {
    pub fn observe(&mut self, event: &Event) {
        self.event_count += 1;
        let findings = &mut self.findings;
        self.deliveries.observe(event);
        self.names.observe(event, findings);
        self.promises.observe(event);
        self.versions.observe(event);
        self.terminations.observe(event, findings);
        self.funds.observe(event);
        self.legs.observe(event);
        self.answers.observe(event, findings);
    }

    pub fn finish(self) -> CheckReport {
        let Self { mut findings, mut versions, terminations, .. } = self;
        self.deliveries.check(&mut versions, &mut findings);
        self.promises.check(&versions, &terminations, &mut findings);
        terminations.check(&versions, &mut findings);
        versions.check(&mut findings);
        self.funds.check(&mut findings);
        self.legs.check(&mut findings);
        self.answers.check(&mut findings);
        findings.into_report(self.event_count)
    }
}

/// Checks the history file that `source` contains.
pub fn check_history(source: impl Read) -> Result<CheckReport, HistoryError> {
    let mut checker = Checker::default();
    read_history(source, |event| checker.observe(&event))?;
    Ok(checker.finish())
}

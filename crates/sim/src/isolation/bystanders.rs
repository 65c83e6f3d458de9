//! Callers that do not depend on the offender, and the verdict on their calls.

use std::{collections::BTreeMap, fmt, time::Duration};

use vatwork_abi::codec::Slot;
use vatwork_types::{MonotonicTime, NodeId, request::Response};

use super::guest::Script;

/// A bystander's call may take this multiple of the slowest call in the quiet cluster.
pub const MAX_LATENCY_FACTOR: u32 = 5;

pub struct Bystander {
    pub session_index: usize,
    pub target: Slot,
    pub script: Script,
    pub report: BystanderReport,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BystanderReport {
    pub name: &'static str,
    pub call_count: u64,
    /// The calls that were refused at least once, or failed.
    pub refusal_count: u64,
    pub quiet_latency: Duration,
    /// Of the slowest call, which may still have been unanswered at the end.
    pub max_latency: Duration,
}

#[derive(Default)]
pub struct Bystanders {
    pub members: Vec<Bystander>,
    /// By request ID: the bystander's index and the start of the call.
    pending_calls: BTreeMap<u64, (usize, MonotonicTime)>,
}

impl Bystanders {
    pub fn record_call(&mut self, time: MonotonicTime, index: usize, request_id: u64) {
        self.members[index].report.call_count += 1;
        self.pending_calls.insert(request_id, (index, time));
    }

    /// Returns false if the request is not a bystander's.
    pub fn record_response(
        &mut self,
        request_id: u64,
        response: &Response,
        latency: Duration,
        was_refused: bool,
    ) -> bool {
        let Some((index, _)) = self.pending_calls.remove(&request_id) else { return false };
        let report = &mut self.members[index].report;
        report.refusal_count +=
            u64::from(was_refused || !matches!(response, Response::Settled(Ok(_))));
        report.max_latency = report.max_latency.max(latency);
        true
    }

    pub fn end_quiet_phase(&mut self) {
        for Bystander { report, .. } in &mut self.members {
            assert_eq!(
                report.refusal_count, 0,
                "bystander={} failed in a quiet cluster",
                report.name
            );
            report.quiet_latency = report.max_latency;
        }
    }

    pub fn into_reports(mut self, time: MonotonicTime) -> Vec<BystanderReport> {
        for (index, start_time) in self.pending_calls.into_values() {
            let report = &mut self.members[index].report;
            report.max_latency = report.max_latency.max(time.duration_since(start_time));
        }
        self.members.into_iter().map(|bystander| bystander.report).collect()
    }
}

/// What one offence did to its bystanders.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IsolationReport {
    /// The parameters that the seed chose.
    pub variation: String,
    /// How long the offence took, or the stage that it did not complete.
    pub duration: Result<Duration, String>,
    pub election_count: u64,
    /// With its node, which leads the shard of that number. It tells a stalled thread from a queue.
    pub longest_turn: (Duration, NodeId),
    pub bystanders: Vec<BystanderReport>,
}

impl IsolationReport {
    pub fn get_latency_limit(&self) -> Duration {
        let quiet_latencies = self.bystanders.iter().map(|report| report.quiet_latency);
        quiet_latencies.max().unwrap_or_default() * MAX_LATENCY_FACTOR
    }

    pub fn list_violations(&self) -> Vec<String> {
        let mut violations = Vec::from_iter(self.duration.clone().err());
        if self.election_count > 0 {
            violations.push(format!("election_count={}", self.election_count));
        }
        for BystanderReport { name, refusal_count, max_latency, .. } in &self.bystanders {
            if *refusal_count > 0 {
                violations.push(format!("{name}: refusal_count={refusal_count}"));
            }
            if *max_latency > self.get_latency_limit() {
                violations.push(format!("{name}: max_latency={max_latency:.1?}"));
            }
        }
        violations
    }
}

/// One line, and with `{:#}` one more for each bystander.
impl fmt::Display for IsolationReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let max_latency = self.bystanders.iter().map(|report| report.max_latency).max();
        let (max_latency, limit) = (max_latency.unwrap_or_default(), self.get_latency_limit());
        write!(formatter, "{}max_latency={max_latency:.1?} limit={limit:.1?}", self.variation)?;
        let (turn_duration, node) = self.longest_turn;
        write!(formatter, " longest_turn={turn_duration:.1?} node={node}")?;
        if let Ok(duration) = self.duration {
            write!(formatter, " duration={duration:.0?}")?;
        }
        match self.list_violations() {
            violations if violations.is_empty() => write!(formatter, " passed")?,
            violations => write!(formatter, " FAILED: {}", violations.join("; "))?,
        }
        if formatter.alternate() {
            self.bystanders.iter().try_for_each(|report| write!(formatter, "\n  {report:?}"))?;
        }
        Ok(())
    }
}

//! The unanswered requests of one session, or those to one shard that have no session.
//!
//! Invariant: unacknowledged requests are sent in submission order, and a resend starts again from
//! the oldest. The kernel admits only the next sequence number, so nothing else is needed for order.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use rustc_hash::FxHashMap;
use tokio::time::Instant;
use vatwork_api::ClientRequest;
use vatwork_types::{
    NodeId,
    request::{RequestBody, RequestError, Response, ShardRequest},
    session::{Command, CommandId, SessionOperation},
};

use super::{
    ClientStatistics, Submission, Timing, compute_backoff, compute_transfer_allowance,
    window::Window,
};
use crate::{Error, limiter::Permit, reply::ReplySender};

const MIN_ACK_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_ACK_TIMEOUT: Duration = Duration::from_secs(4);
const MIN_RESEND_DELAY: Duration = Duration::from_millis(5);
const MAX_RESEND_DELAY: Duration = Duration::from_millis(100);
/// A delayed duplicate can redirect a pending outcome to a dead connection, so a command that was
/// sent more than once is fetched again, soon at first.
const MIN_REFETCH_DELAY: Duration = Duration::from_millis(500);
const MAX_REFETCH_DELAY: Duration = Duration::from_secs(300);

/// A request ID on the wire: the request's serial number, and in the low byte its send count.
#[derive(Clone, Copy)]
pub(super) struct AttemptId(pub u64);

impl AttemptId {
    fn new(serial_number: u64, send_count: u32) -> Self {
        Self(serial_number << 8 | u64::from(send_count & 0xff))
    }

    pub fn get_serial_number(self) -> u64 {
        self.0 >> 8
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// In `unsent` or `unfetched`.
    Queued,
    InFlight,
    /// Acknowledged over the current route. In `refetch_schedule`.
    Accepted {
        refetch_at: Instant,
    },
}

struct Entry {
    request: ClientRequest,
    reply: ReplySender,
    permit: Option<Permit>,
    timing: Timing,
    submitted_at: Instant,
    /// The estimated size while the request is unacknowledged, and 0 afterwards.
    size: usize,
    phase: Phase,
    send_count: u32,
}

impl Entry {
    /// Whether `Overloaded` is the final answer. After a second attempt, the first could still
    /// arrive, and a numbered command would leave a gap.
    fn can_be_withdrawn(&self) -> bool {
        let ClientRequest::Routed(RequestBody::Shard(_, ShardRequest::Session { operation, .. })) =
            &self.request
        else {
            return false;
        };
        let SessionOperation::Submit { id: CommandId::Key(_), command, .. } = operation else {
            return false;
        };
        matches!(command, Command::Call { .. } | Command::Send { .. })
            && self.timing == Timing::UnlessOverloaded
            && self.send_count == 1
    }
}

/// Entries are identified by serial number. The lists may name entries that have been answered.
pub(super) struct RequestQueue {
    /// The node that the requests in flight were sent to.
    pub node: Option<NodeId>,
    /// Nothing is sent before this time.
    pub resume_at: Instant,
    entries: FxHashMap<u64, Box<Entry>>,
    unsent: VecDeque<u64>,
    /// Acknowledged commands whose outcome must be requested over the current route.
    unfetched: Vec<u64>,
    is_fetch_next: bool,
    refetch_schedule: BTreeSet<(Instant, u64)>,
    in_flight: BTreeSet<u64>,
    in_flight_bytes: usize,
    window: Window,
    /// When a request was last acknowledged, or was sent while none was in flight.
    progress_at: Instant,
    /// Resends since a request was last acknowledged.
    failure_count: u32,
}

impl RequestQueue {
    pub fn new(now: Instant) -> Self {
        Self {
            node: None,
            resume_at: now,
            entries: FxHashMap::default(),
            unsent: VecDeque::new(),
            unfetched: Vec::new(),
            is_fetch_next: false,
            refetch_schedule: BTreeSet::new(),
            in_flight: BTreeSet::new(),
            in_flight_bytes: 0,
            window: Window::default(),
            progress_at: now,
            failure_count: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn has_queued_requests(&self) -> bool {
        !self.unsent.is_empty() || !self.unfetched.is_empty()
    }

    pub fn has_repeated_failures(&self) -> bool {
        self.failure_count > 2
    }

    pub fn push_request(&mut self, now: Instant, serial_number: u64, submission: Submission) {
        let Submission { request, timing, reply, permit } = submission;
        let (size, phase) = (request.estimate_size(), Phase::Queued);
        let entry =
            Entry { request, reply, permit, timing, submitted_at: now, size, phase, send_count: 0 };
        self.entries.insert(serial_number, Box::new(entry));
        self.unsent.push_back(serial_number);
    }

    /// Returns the next request that may be sent now.
    pub fn pop_request(
        &mut self,
        now: Instant,
        statistics: &mut ClientStatistics,
    ) -> Option<(AttemptId, ClientRequest)> {
        while self.window.is_open(self.in_flight.len(), self.in_flight_bytes) {
            // Alternating keeps new commands from waiting for a large number of fetches.
            self.is_fetch_next = !self.is_fetch_next;
            let fetch = if self.is_fetch_next { self.unfetched.pop() } else { None };
            let serial_number =
                fetch.or_else(|| self.pop_unsent(now)).or_else(|| self.unfetched.pop())?;
            let Some(entry) = self.entries.get_mut(&serial_number) else { continue };
            if self.in_flight.is_empty() {
                self.progress_at = now;
            }
            statistics.resend_count += u64::from(entry.send_count > 0);
            (entry.phase, entry.send_count) = (Phase::InFlight, entry.send_count.wrapping_add(1));
            self.in_flight.insert(serial_number);
            self.in_flight_bytes += entry.size;
            return Some((AttemptId::new(serial_number, entry.send_count), entry.request.clone()));
        }
        None
    }

    fn pop_unsent(&mut self, now: Instant) -> Option<u64> {
        let is_ready =
            self.entries.get(self.unsent.front()?).is_none_or(|entry| match entry.timing {
                Timing::Immediate | Timing::UnlessOverloaded => true,
                Timing::AfterAcks => self.in_flight.is_empty(),
                Timing::WithNextRequest { max_delay } => {
                    self.unsent.len() > 1 || now >= entry.submitted_at + max_delay
                }
            });
        if is_ready { self.unsent.pop_front() } else { None }
    }

    /// Returns whether the request is finished.
    pub fn handle_response(
        &mut self,
        now: Instant,
        attempt: AttemptId,
        response: Response,
        statistics: &mut ClientStatistics,
    ) -> bool {
        let serial_number = attempt.get_serial_number();
        let Some(entry) = self.entries.get(&serial_number) else { return true };
        // An earlier attempt's answer is valid, but says nothing about the current route.
        let is_current = entry.phase == Phase::InFlight
            && AttemptId::new(serial_number, entry.send_count).0 == attempt.0;
        if let Response::Refused(RequestError::Overloaded { .. } | RequestError::LoadShed { .. }) =
            response
            && let Some(permit) = &entry.permit
        {
            permit.report_overload(now);
        }
        match response {
            Response::Refused(RequestError::Overloaded { .. }) if entry.can_be_withdrawn() => {
                self.finish_entry(now, serial_number, response, statistics);
                return true;
            }
            Response::Refused(RequestError::Overloaded { retry_after_ms, .. }) if is_current => {
                statistics.overload_count += 1;
                self.window.handle_overload(self.in_flight.len());
                self.rewind_requests();
                self.resume_at = now + Duration::from_millis(retry_after_ms.max(1).into());
            }
            Response::Refused(RequestError::OutOfSequence { .. }) if is_current => {
                self.rewind_requests();
                self.delay_resend(now);
            }
            Response::Refused(
                RequestError::Overloaded { .. } | RequestError::OutOfSequence { .. },
            ) => {}
            Response::Accepted { promise } => {
                entry.reply.send_ack(promise);
                if is_current {
                    let entry = self.remove_entry(now, serial_number, statistics);
                    self.insert_accepted_entry(now, serial_number, entry);
                }
            }
            response => {
                self.finish_entry(now, serial_number, response, statistics);
                return true;
            }
        }
        false
    }

    fn remove_entry(
        &mut self,
        now: Instant,
        serial_number: u64,
        statistics: &mut ClientStatistics,
    ) -> Box<Entry> {
        let entry = self.entries.remove(&serial_number).expect("the caller found the entry");
        match entry.phase {
            Phase::Queued => {}
            Phase::InFlight => {
                self.in_flight.remove(&serial_number);
                self.in_flight_bytes -= entry.size;
                self.window.handle_ack();
                (self.progress_at, self.failure_count) = (now, 0);
            }
            Phase::Accepted { refetch_at } => {
                self.refetch_schedule.remove(&(refetch_at, serial_number));
            }
        }
        if let (1.., Some(permit)) = (entry.size, &entry.permit) {
            permit.report_ack(now);
        }
        statistics.unacknowledged_bytes -= entry.size;
        entry
    }

    /// A saved command is not sent again: only its outcome is fetched.
    fn insert_accepted_entry(&mut self, now: Instant, serial_number: u64, mut entry: Box<Entry>) {
        if let ClientRequest::Routed(RequestBody::Shard(_, request)) = &mut entry.request
            && let ShardRequest::Session { operation, .. } = request
            && let SessionOperation::Submit { id, .. } = operation
        {
            *operation = SessionOperation::Fetch(id.clone());
        }
        if let Some(permit) = &mut entry.permit {
            permit.release_bytes();
        }
        let refetch_delay = match entry.send_count {
            1 => MAX_REFETCH_DELAY,
            send_count => compute_backoff(MIN_REFETCH_DELAY, send_count, MAX_REFETCH_DELAY),
        };
        let refetch_at = now + refetch_delay;
        (entry.size, entry.phase) = (0, Phase::Accepted { refetch_at });
        self.refetch_schedule.insert((refetch_at, serial_number));
        self.entries.insert(serial_number, entry);
    }

    fn finish_entry(
        &mut self,
        now: Instant,
        serial_number: u64,
        response: Response,
        statistics: &mut ClientStatistics,
    ) {
        let entry = *self.remove_entry(now, serial_number, statistics);
        // The caller may submit its next message as soon as it has this result.
        drop(entry.permit);
        let is_close = matches!(
            entry.request,
            ClientRequest::Routed(RequestBody::Shard(
                _,
                ShardRequest::Session {
                    operation: SessionOperation::Close | SessionOperation::ForceClose { .. },
                    ..
                }
            ))
        );
        if entry.timing == Timing::AfterAcks {
            // The session is closed, so fetching the pending outcomes fails them.
            self.reset_route();
        }
        entry.reply.send_result(match response {
            // An earlier attempt may have closed the session.
            Response::Refused(RequestError::UnknownSession { .. })
                if is_close && entry.send_count > 1 =>
            {
                Ok(Response::Done)
            }
            Response::Refused(error) => Err(error.into()),
            response => Ok(response),
        });
    }

    fn rewind_requests(&mut self) {
        for serial_number in mem::take(&mut self.in_flight).into_iter().rev() {
            self.mark_queued(serial_number);
            self.unsent.push_front(serial_number);
        }
        self.in_flight_bytes = 0;
    }

    /// Prepares to resend everything, because requests or responses may have been lost.
    pub fn reset_route(&mut self) {
        self.rewind_requests();
        let schedule = mem::take(&mut self.refetch_schedule);
        self.queue_fetches(schedule);
    }

    fn queue_fetches(&mut self, schedule: BTreeSet<(Instant, u64)>) {
        for (_, serial_number) in schedule {
            self.mark_queued(serial_number);
            self.unfetched.push(serial_number);
        }
    }

    fn mark_queued(&mut self, serial_number: u64) {
        self.entries.get_mut(&serial_number).expect("the entry is unanswered").phase =
            Phase::Queued;
    }

    /// Backs off if the previous resend made no progress.
    pub fn delay_resend(&mut self, now: Instant) {
        // Extending a delay would let frequent route resets postpone the resend indefinitely.
        if now <= self.resume_at {
            return;
        }
        if let Some(exponent) = self.failure_count.checked_sub(1) {
            self.resume_at = now + compute_backoff(MIN_RESEND_DELAY, exponent, MAX_RESEND_DELAY);
        }
        self.failure_count = self.failure_count.saturating_add(1);
    }

    /// Queues the fetches that are due. Returns whether the requests in flight have timed out.
    pub fn check_timeouts(&mut self, now: Instant) -> bool {
        if self.refetch_schedule.first().is_some_and(|(refetch_at, _)| *refetch_at < now) {
            let later_schedule = self.refetch_schedule.split_off(&(now, 0));
            let due_schedule = mem::replace(&mut self.refetch_schedule, later_schedule);
            self.queue_fetches(due_schedule);
        }
        let ack_timeout = compute_backoff(MIN_ACK_TIMEOUT, self.failure_count / 3, MAX_ACK_TIMEOUT)
            + compute_transfer_allowance(self.get_oldest_request_size());
        if self.in_flight.is_empty() || now < self.progress_at + ack_timeout {
            return false;
        }
        self.failure_count = self.failure_count.saturating_add(1);
        self.window.handle_timeout();
        self.reset_route();
        true
    }

    fn get_oldest_request_size(&self) -> usize {
        self.in_flight.first().map_or(0, |serial_number| self.entries[serial_number].size)
    }

    pub fn fail_requests(self, error: &Error) {
        self.entries.into_values().for_each(|entry| entry.reply.send_result(Err(error.clone())));
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, task::Poll};

    use super::*;
    use crate::{dispatch::simulation::poll_reply, reply::Reply};

    #[test]
    fn only_a_resent_close_succeeds_on_an_unknown_session() {
        for send_count in [1, 2] {
            let (now, session) = (Instant::now(), "s1.1.1".parse().unwrap());
            let (mut queue, statistics) =
                (RequestQueue::new(now), &mut ClientStatistics::default());
            let request = ClientRequest::from_operation(session, SessionOperation::Close);
            statistics.unacknowledged_bytes = request.estimate_size();
            let reply = Arc::<Reply>::default();
            queue.push_request(
                now,
                1,
                Submission {
                    request,
                    timing: Timing::Immediate,
                    reply: ReplySender::new(&reply),
                    permit: None,
                },
            );
            for _ in 0..send_count {
                queue.reset_route();
                queue.pop_request(now, statistics).unwrap();
            }
            let response = Response::Refused(RequestError::UnknownSession { session });
            queue.handle_response(now, AttemptId::new(1, send_count), response, statistics);
            assert_eq!(
                poll_reply(&reply).map(|result| result.is_ok()),
                Poll::Ready(send_count > 1)
            );
        }
    }
}

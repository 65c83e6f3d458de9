//! The unanswered requests of one session, or those to one shard that have no session.

use std::{collections::BTreeSet, mem, sync::Arc, time::Duration};

use rustc_hash::FxHashMap;
use tokio::time::Instant;
use vatwork_api::{ClientRequest, KeyCheck};
use vatwork_types::{
    NodeId,
    request::{RequestBody, RequestError, Response, ShardRequest},
    session::{Command, CommandId, SessionOperation},
};

use super::{
    ClientStatistics, Submission, Timing, compute_backoff, compute_transfer_allowance,
    lanes::{Candidate, KeyedMessage, LaneKey, Lanes, Readiness},
};
use crate::{
    Error,
    name_table::NameLease,
    reply::ReplySender,
    window::{Permit, RETRY_DELAY},
};

/// The requests in flight after a timeout, so that little is resent to a shard that is not answering.
const MAX_PROBE_COUNT: usize = 128;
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
    /// Unsent in its lane.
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
    names: Option<NameLease>,
    key_check: Option<Arc<KeyCheck>>,
    timing: Timing,
    lane: LaneKey,
    submitted_at: Instant,
    /// The estimated size while the request is unacknowledged, and 0 afterwards.
    size: usize,
    phase: Phase,
    send_count: u32,
}

impl Entry {
    fn get_operation(&self) -> Option<&SessionOperation> {
        match &self.request {
            ClientRequest::Routed(RequestBody::Shard(
                _,
                ShardRequest::Session { operation, .. },
            )) => Some(operation),
            _ => None,
        }
    }

    /// The key of a command that is not known to be saved.
    fn get_submitted_key(&self) -> Option<&str> {
        match self.get_operation()? {
            SessionOperation::Submit { id: CommandId::Key(key), .. } => Some(key),
            _ => None,
        }
    }

    /// `None` unless the request is a keyed message that keeps its order.
    fn find_keyed_message(&self) -> Option<KeyedMessage> {
        let ClientRequest::Routed(RequestBody::Shard(
            _,
            ShardRequest::Session {
                options,
                operation: SessionOperation::Submit { id: CommandId::Key(_), trace, command },
                ..
            },
        )) = &self.request
        else {
            return None;
        };
        // The node forwards later requests while it checks a key, and a promise may reach any component.
        let is_exclusive = self.key_check.is_some() || self.lane == LaneKey::Session;
        (command.get_target().is_some() && !options.is_sequential)
            .then_some(KeyedMessage { trace: *trace, is_exclusive })
    }

    /// Refuses an unsent numbered message if it is overdue. Its sequence number must still be consumed,
    /// so it becomes a placeholder: a watch of an object, which the kernel answers with `Invalid`.
    fn try_withdraw(&mut self, now: Instant, statistics: &mut ClientStatistics) -> bool {
        let (LaneKey::Target(_), Some(permit)) = (self.lane, &mut self.permit) else {
            return false;
        };
        let Some(overload) = permit.find_overdue_cause(now) else { return false };
        let ClientRequest::Routed(RequestBody::Shard(_, ShardRequest::Session { operation, .. })) =
            &mut self.request
        else {
            return false;
        };
        let SessionOperation::Submit { id: CommandId::Sequence(_), command, .. } = operation else {
            return false;
        };
        *command =
            Command::Watch { promise: command.get_target().expect("only messages have permits") };
        permit.report_attempt(now);
        (self.permit, self.names, self.lane) = (None, None, LaneKey::Fetches);
        statistics.unacknowledged_bytes -=
            mem::replace(&mut self.size, self.request.estimate_size());
        statistics.unacknowledged_bytes += self.size;
        self.reply.send_early_error(Error::Overloaded { retry_after: RETRY_DELAY, overload });
        true
    }

    /// Whether it can free a name that no lease protects.
    fn can_free_names(&self) -> bool {
        use SessionOperation::{DiscardResults, Submit};
        self.lane == LaneKey::Session
            && matches!(
                self.get_operation(),
                Some(Submit { command: Command::Release { .. }, .. } | DiscardResults(_))
            )
    }

    fn check_readiness(&self, now: Instant, candidate: Candidate) -> Readiness {
        let is_ready = match self.timing {
            Timing::WithNextRequest { max_delay } => {
                candidate.has_company || now >= self.submitted_at + max_delay
            }
            _ if self.lane == LaneKey::Fetches => true,
            _ => (self.permit.as_ref())
                .is_none_or(|permit| permit.can_send(now, candidate.in_flight_count)),
        };
        let sequence = match self.get_operation() {
            Some(SessionOperation::Submit { id: CommandId::Sequence(sequence), .. }) => {
                Some(*sequence)
            }
            _ => None,
        };
        let keyed_message = self.find_keyed_message();
        if is_ready {
            Readiness::Ready { sequence, keyed_message, size: self.size }
        } else {
            Readiness::Blocked
        }
    }

    /// Whether an earlier attempt can be admitted although a later one got `error`. The shard does
    /// not keep a key's refusal, and permission also depends on the relaying node.
    fn can_outlast_refusal(&self, error: &RequestError) -> bool {
        use SessionOperation::{Fetch, Submit};
        self.send_count > 1
            && matches!(
                (self.get_operation(), error),
                (Some(Submit { id: CommandId::Key(_), .. }), RequestError::Invalid { .. })
                    | (Some(Submit { .. } | Fetch(_)), RequestError::PermissionDenied { .. })
            )
    }

    /// Whether `Overloaded` is the final answer. After a second attempt, the first could still
    /// arrive, and a numbered command would leave a gap.
    fn can_be_withdrawn(&self) -> bool {
        matches!(self.get_operation(),
            Some(SessionOperation::Submit { id: CommandId::Key(_), command, .. })
                if command.get_target().is_some())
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
    lanes: Lanes,
    /// The unacknowledged commands with a `key_check`. The node forwards later requests before them.
    checked_commands: BTreeSet<u64>,
    refetch_schedule: BTreeSet<(Instant, u64)>,
    /// No request has been acknowledged since the last timeout.
    has_timed_out: bool,
    /// When a request was last acknowledged, or was sent while none was in flight.
    progress_at: Instant,
    /// Resends since a request was last acknowledged.
    failure_count: u32,
    /// The refusal of the last keyed message that was withdrawn.
    last_withdrawal: Option<Response>,
}

impl RequestQueue {
    pub fn new(now: Instant) -> Self {
        Self {
            node: None,
            resume_at: now,
            entries: FxHashMap::default(),
            lanes: Lanes::default(),
            checked_commands: BTreeSet::new(),
            refetch_schedule: BTreeSet::new(),
            has_timed_out: false,
            progress_at: now,
            failure_count: 0,
            last_withdrawal: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// A saved command has become a fetch.
    pub fn has_unsaved_commands(&self) -> bool {
        let mut operations = self.entries.values().filter_map(|entry| entry.get_operation());
        operations.any(|operation| matches!(operation, SessionOperation::Submit { .. }))
    }

    pub fn has_queued_requests(&self) -> bool {
        self.lanes.has_unsent_requests()
    }

    pub fn has_repeated_failures(&self) -> bool {
        self.failure_count > 2
    }

    pub fn get_lane_resume_time(&self) -> Option<Instant> {
        self.lanes.get_resume_time()
    }

    pub fn push_request(&mut self, now: Instant, serial_number: u64, submission: Submission) {
        let Submission { request, timing, lane, reply, permit, names, key_check } = submission;
        let (size, phase, submitted_at) = (request.estimate_size(), Phase::Queued, now);
        let mut entry = Entry {
            request,
            reply,
            permit,
            names,
            key_check,
            timing,
            lane,
            submitted_at,
            size,
            phase,
            send_count: 0,
        };
        // A fetch that overtook its command would report that no result is stored.
        if let Some(SessionOperation::Fetch(CommandId::Key(key))) = entry.get_operation()
            && (self.lanes.iter_command_numbers().filter_map(|number| self.entries.get(&number)))
                .any(|other| other.get_submitted_key() == Some(key))
        {
            entry.lane = LaneKey::AfterAcks;
        }
        if entry.key_check.is_some() {
            self.checked_commands.insert(serial_number);
        }
        self.lanes.push_request(entry.lane, serial_number);
        self.entries.insert(serial_number, Box::new(entry));
    }

    /// Call it before each series of [`Self::pop_request`].
    pub fn begin_round(&mut self) {
        self.lanes.begin_round();
    }

    /// Returns the next request that may be sent now.
    pub fn pop_request(
        &mut self,
        now: Instant,
        statistics: &mut ClientStatistics,
    ) -> Option<(AttemptId, ClientRequest)> {
        match self.lanes.count_all_in_flight() {
            0 => self.progress_at = now,
            MAX_PROBE_COUNT.. if self.has_timed_out => return None,
            _ => {}
        }
        let mut withdrawn_numbers = Vec::new();
        let attempt = self.lanes.pop_request(now, |candidate| {
            let Some(entry) = self.entries.get_mut(&candidate.serial_number) else {
                return Readiness::Finished;
            };
            if entry.try_withdraw(now, statistics) {
                withdrawn_numbers.push(candidate.serial_number);
                return Readiness::Finished;
            }
            if self.checked_commands.first().is_some_and(|first| *first < candidate.serial_number)
                && entry.can_free_names()
            {
                return Readiness::Blocked;
            }
            entry.check_readiness(now, candidate)
        });
        let has_placeholders = !withdrawn_numbers.is_empty();
        withdrawn_numbers
            .into_iter()
            .for_each(|number| self.lanes.push_request(LaneKey::Fetches, number));
        let (serial_number, predecessors) = match attempt {
            None if has_placeholders => return self.pop_request(now, statistics),
            attempt => attempt?,
        };
        let entry = self.entries.get_mut(&serial_number).expect("a ready request is unanswered");
        statistics.resend_count += u64::from(entry.send_count > 0);
        (entry.phase, entry.send_count) = (Phase::InFlight, entry.send_count.wrapping_add(1));
        if let Some(permit) = &mut entry.permit {
            permit.report_attempt(now);
        }
        let is_independent =
            entry.get_submitted_key().is_some() && entry.find_keyed_message().is_none();
        let mut request = entry.request.clone();
        if let ClientRequest::Routed(RequestBody::Shard(_, request)) = &mut request
            && let ShardRequest::Session { options, .. } = request
        {
            options.predecessor = match entry.lane {
                LaneKey::Session => options.predecessor,
                LaneKey::Target(_) if is_independent => None,
                LaneKey::Target(_) => Some(predecessors.sequence),
                _ => Some(0),
            };
            options.predecessor_trace = predecessors.trace.filter(|_| !is_independent);
            options.follows_refusal = (entry.reply.find_chain())
                .is_some_and(|chain| chain.has_refusal_before(serial_number));
        }
        let request = request.with_key_check(entry.key_check.clone());
        Some((AttemptId::new(serial_number, entry.send_count), request))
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
        let is_latest = AttemptId::new(serial_number, entry.send_count).0 == attempt.0;
        let is_current = is_latest && entry.phase == Phase::InFlight;
        let lane = entry.lane;
        if let (Response::Refused(error), Some(permit)) = (&response, &entry.permit)
            && let Some(overload) = error.get_overload()
            && is_current
            && lane != LaneKey::Fetches
        {
            permit.report_overload(now, overload, self.lanes.count_in_flight(lane));
        }
        match response {
            Response::Refused(RequestError::Overloaded { .. }) if entry.can_be_withdrawn() => {
                self.last_withdrawal = Some(response.clone());
                self.finish_entry(now, serial_number, response, statistics);
                return true;
            }
            // It has followed a withdrawn message, and after a resend it could no longer be withdrawn itself.
            Response::Refused(RequestError::OutOfSequence { .. })
                if entry.can_be_withdrawn()
                    && let Some(response) = self.last_withdrawal.clone() =>
            {
                self.finish_entry(now, serial_number, response, statistics);
                return true;
            }
            Response::Refused(RequestError::Overloaded { retry_after_ms, overload })
                if is_current =>
            {
                statistics.overload_count += 1;
                statistics.last_overload = Some(overload);
                let delay = Duration::from_millis(retry_after_ms.max(1).into());
                self.rewind_lane(lane, Some(now + delay));
            }
            // The shard no longer directs the outcome to this request.
            Response::Refused(RequestError::Overloaded { retry_after_ms, .. })
                if is_latest && let Phase::Accepted { refetch_at } = entry.phase =>
            {
                self.refetch_schedule.remove(&(refetch_at, serial_number));
                let refetch_at = refetch_at.min(now + Duration::from_millis(retry_after_ms.into()));
                self.refetch_schedule.insert((refetch_at, serial_number));
                let entry = self.entries.get_mut(&serial_number).expect("it was just found");
                entry.phase = Phase::Accepted { refetch_at };
            }
            Response::Refused(RequestError::OutOfSequence { .. }) if is_current => {
                self.rewind_lane(lane, None);
                self.delay_resend(now);
            }
            Response::Refused(
                RequestError::Overloaded { .. } | RequestError::OutOfSequence { .. },
            ) => {}
            Response::Accepted { promise, fingerprint, host } => {
                entry.reply.send_ack(promise, host);
                if is_current {
                    let entry = self.remove_entry(now, serial_number, statistics);
                    self.insert_accepted_entry(now, serial_number, entry, fingerprint);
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
        self.checked_commands.remove(&serial_number);
        match entry.phase {
            Phase::Queued => {}
            Phase::InFlight => {
                self.lanes.finish_attempt(now, entry.lane, serial_number);
                (self.progress_at, self.failure_count, self.has_timed_out) = (now, 0, false);
            }
            Phase::Accepted { refetch_at } => {
                self.refetch_schedule.remove(&(refetch_at, serial_number));
            }
        }
        statistics.unacknowledged_bytes -= entry.size;
        entry
    }

    /// A saved command is not sent again: only its outcome is fetched.
    fn insert_accepted_entry(
        &mut self,
        now: Instant,
        serial_number: u64,
        mut entry: Box<Entry>,
        fingerprint: u64,
    ) {
        if let ClientRequest::Routed(RequestBody::Shard(_, request)) = &mut entry.request
            && let ShardRequest::Session { options, operation, .. } = request
            && let SessionOperation::Submit { id, .. } | SessionOperation::Fetch(id) = operation
        {
            *operation = SessionOperation::Fetch(id.clone());
            options.fingerprint = fingerprint;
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
        (entry.lane, entry.names, entry.key_check) = (LaneKey::Fetches, None, None);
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
        let is_close = matches!(
            entry.get_operation(),
            Some(SessionOperation::Close | SessionOperation::ForceClose { .. })
        );
        let is_refusal_uncertain =
            matches!(&response, Response::Refused(error) if entry.can_outlast_refusal(error));
        if matches!(response, Response::Refused(_))
            && let Some(chain) = entry.reply.find_chain()
        {
            chain.record_refused_request(serial_number);
        }
        if let Some(permit) =
            entry.permit.as_ref().filter(|_| !matches!(response, Response::Refused(_)))
        {
            permit.report_answer(now);
        }
        // The caller may submit its next message as soon as it has this result.
        drop(entry.permit);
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
            Response::Refused(error) if is_refusal_uncertain => Err(Error::ResendRefused(error)),
            Response::Refused(error) => Err(error.into()),
            response => Ok(response),
        });
    }

    fn rewind_lane(&mut self, lane: LaneKey, resume_at: Option<Instant>) {
        let entries = &mut self.entries;
        self.lanes
            .rewind_lane(lane, resume_at, |serial_number| mark_queued(entries, serial_number));
    }

    /// Prepares to resend everything, because requests or responses may have been lost.
    pub fn reset_route(&mut self) {
        self.lanes.rewind_all_lanes(|serial_number| mark_queued(&mut self.entries, serial_number));
        let schedule = mem::take(&mut self.refetch_schedule);
        self.queue_fetches(schedule);
    }

    fn queue_fetches(&mut self, schedule: BTreeSet<(Instant, u64)>) {
        for (_, serial_number) in schedule {
            mark_queued(&mut self.entries, serial_number);
            self.lanes.push_request(LaneKey::Fetches, serial_number);
        }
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
    pub fn check_timeouts(&mut self, now: Instant, allowance: Duration) -> bool {
        if self.refetch_schedule.first().is_some_and(|(refetch_at, _)| *refetch_at < now) {
            let later_schedule = self.refetch_schedule.split_off(&(now, 0));
            let due_schedule = mem::replace(&mut self.refetch_schedule, later_schedule);
            self.queue_fetches(due_schedule);
        }
        let deadline = self.progress_at
            + allowance
            + compute_backoff(MIN_ACK_TIMEOUT, self.failure_count / 3, MAX_ACK_TIMEOUT);
        if self.lanes.count_all_in_flight() == 0
            || now < deadline
            || now < deadline + compute_transfer_allowance(self.lanes.get_oldest_request_size())
        {
            return false;
        }
        self.failure_count = self.failure_count.saturating_add(1);
        self.has_timed_out = true;
        self.reset_route();
        true
    }

    pub fn fail_requests(self, error: &Error) {
        self.entries.into_values().for_each(|entry| entry.reply.send_result(Err(error.clone())));
    }
}

fn mark_queued(entries: &mut FxHashMap<u64, Box<Entry>>, serial_number: u64) {
    entries.get_mut(&serial_number).expect("the entry is unanswered").phase = Phase::Queued;
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, task::Poll};

    use vatwork_types::TraceId;

    use super::*;
    use crate::{Result, dispatch::simulation::poll_reply, reply::Reply};

    /// Refuses the last of `send_count` attempts of `operation`.
    fn refuse_operation(
        operation: SessionOperation,
        send_count: u32,
        error: RequestError,
    ) -> Result<Response> {
        let (now, session) = (Instant::now(), "s1.1.1".parse().unwrap());
        let (mut queue, statistics) = (RequestQueue::new(now), &mut ClientStatistics::default());
        let request = ClientRequest::from_operation(session, operation);
        statistics.unacknowledged_bytes = request.estimate_size();
        let reply = Arc::<Reply>::default();
        queue.push_request(now, 1, Submission::new(request, Timing::Immediate, &reply));
        for _ in 0..send_count {
            queue.reset_route();
            queue.pop_request(now, statistics).unwrap();
        }
        let response = Response::Refused(error);
        queue.handle_response(now, AttemptId::new(1, send_count), response, statistics);
        let Poll::Ready(result) = poll_reply(&reply) else { panic!("the refusal was ignored") };
        result
    }

    #[test]
    fn fetch_of_a_key_waits_only_for_the_command_with_that_key() {
        let (now, session) = (Instant::now(), "s1.1.1".parse().unwrap());
        let (mut queue, statistics) = (RequestQueue::new(now), &mut ClientStatistics::default());
        let [id, other_id] = ["key", "other"].map(|key| CommandId::Key(key.into()));
        let command = Command::Watch { promise: "promise:1.1".parse().unwrap() };
        let operations = [
            SessionOperation::Submit { id: id.clone(), trace: vatwork_types::TraceId(1), command },
            SessionOperation::Fetch(id),
            SessionOperation::Fetch(other_id),
        ];
        for (serial_number, operation) in (1..).zip(operations) {
            let request = ClientRequest::from_operation(session, operation);
            statistics.unacknowledged_bytes += request.estimate_size();
            let submission = Submission::new(request, Timing::Immediate, &Arc::default());
            queue.push_request(now, serial_number, submission);
        }
        for expected in [&[1, 3][..], &[2]] {
            queue.begin_round();
            let attempts =
                Vec::from_iter(std::iter::from_fn(|| Some(queue.pop_request(now, statistics)?.0)));
            assert_eq!(
                Vec::from_iter(attempts.iter().map(|attempt| attempt.get_serial_number())),
                expected
            );
            for attempt in attempts {
                queue.handle_response(
                    now,
                    attempt,
                    Response::Accepted { promise: None, fingerprint: 0, host: None },
                    statistics,
                );
            }
        }
    }

    #[test]
    fn only_a_resent_close_succeeds_on_an_unknown_session() {
        for send_count in [1, 2] {
            let error = RequestError::UnknownSession { session: "s1.1.1".parse().unwrap() };
            let result = refuse_operation(SessionOperation::Close, send_count, error);
            assert_eq!(result.is_ok(), send_count > 1);
        }
    }

    #[test]
    fn refusal_of_a_resent_keyed_command_leaves_its_outcome_unknown() {
        for (id, send_count, expected) in [
            (CommandId::Key("key".into()), 1, false),
            (CommandId::Key("key".into()), 2, true),
            (CommandId::Sequence(1), 2, false),
        ] {
            let command = Command::Watch { promise: "promise:1.1".parse().unwrap() };
            let operation = SessionOperation::Submit { id, trace: TraceId(1), command };
            let error = RequestError::Invalid { message: "the quota is exceeded".into() };
            let error = refuse_operation(operation, send_count, error).unwrap_err();
            assert_eq!(error.is_outcome_unknown(), expected, "{error}");
        }
    }
}

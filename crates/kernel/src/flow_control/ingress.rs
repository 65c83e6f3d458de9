//! Clients' requests that wait in memory until the shard can deliver them.
//!
//! A call that is delivered in the batch that admits it writes only its effects. One that stays in
//! an inbox also writes and later deletes its message, promise and pending result, which triples its
//! cost. So a busy shard admits requests no faster than it delivers them, and sessions take turns.
//! A waiting request is unacknowledged, so losing it is safe. See `journal/ingress-queue.md`.

use std::{collections::VecDeque, time::Duration};

use rustc_hash::FxHashMap;
use vatwork_types::{
    SessionId, TokenId,
    request::{Principal, ReplyAddress, Response, ShardRequest},
    session::{CommandId, SessionOperation},
};

use crate::{
    Kernel,
    session::{OVERLOADED, RequestContext},
};

/// Requests admitted in each slice however busy the shard is.
const GUARANTEED_REQUEST_COUNT: usize = 8;
/// A request counts once more for each multiple of this in its payload, which an inbox row repeats.
const BYTES_PER_CREDIT: usize = 2 << 10;
/// Fewer runnable components than this do not delay a request to an idle one.
const MAX_RUNNABLE_COMPONENT_COUNT: usize = 8;
/// Beyond this, only sessions with short queues are accepted, and beyond twice this, none.
const MAX_WAITING_BYTES: usize = 8 << 20;
const SHORT_QUEUE_BYTES: usize = 32 << 10;
/// A session with a shorter queue does not cause an overload, so its calls are not shed.
const SHORT_QUEUE_LENGTH: usize = 8;
/// Shedding a cheap call costs nearly as much as delivering it, so it cannot shorten the queue. It
/// only tells the client to send less, and more of it in a slice would displace deliveries.
const MAX_OVERDUE_REQUEST_COUNT: usize = 24;
/// After a slice that admitted more requests than this, the calls are cheap, and one is shed.
const CHEAP_SLICE_REQUEST_COUNT: usize = 2 * MAX_OVERDUE_REQUEST_COUNT;

/// The token keeps others from filling a session's queue with requests that it will refuse.
type QueueKey = (TokenId, Option<SessionId>);

pub struct WaitingRequest {
    pub reply_to: ReplyAddress,
    pub principal: Principal,
    pub request: ShardRequest,
}

impl WaitingRequest {
    fn get_queue_key(&self) -> QueueKey {
        match self.request {
            ShardRequest::Session { session, .. } => (self.principal.token, Some(session)),
            _ => (self.principal.token, None),
        }
    }

    fn get_operation(&self) -> Option<&SessionOperation> {
        let ShardRequest::Session { operation, .. } = &self.request else { return None };
        Some(operation)
    }

    fn get_credit_cost(&self) -> usize {
        1 + self.request.get_payload_size() / BYTES_PER_CREDIT
    }

    fn estimate_size(&self) -> usize {
        size_of::<Self>() + self.request.get_payload_size()
    }
}

#[derive(Default)]
struct SessionQueue {
    /// Each with the busy time of its arrival, unless it found the queue empty. Such a request is
    /// never overdue, so a batch that is resent after each refusal makes progress.
    requests: VecDeque<(WaitingRequest, Option<Duration>)>,
    byte_count: usize,
}

impl SessionQueue {
    /// A discard overtakes commands that it cannot affect. If it waited, its results would stay long
    /// enough for every replica to write them to its state store.
    fn can_be_overtaken_by(&self, request: &WaitingRequest) -> bool {
        let Some(SessionOperation::DiscardResults(ranges)) = request.get_operation() else {
            return false;
        };
        let end = ranges.iter().map(|range| range.end).max().unwrap_or(0);
        self.requests.iter().all(|(request, _)| {
            matches!(request.get_operation(),
                Some(SessionOperation::Submit { id: CommandId::Sequence(sequence), .. })
                    if *sequence >= end)
        })
    }
}

#[derive(Default)]
pub struct Ingress {
    /// Only non-empty queues.
    queues: FxHashMap<QueueKey, SessionQueue>,
    /// The keys of `queues`, in the order of their turns.
    turns: VecDeque<QueueKey>,
    /// The number of requests that have left `queues`.
    popped_count: u64,
    byte_count: usize,
    /// What is left of [`GUARANTEED_REQUEST_COUNT`].
    credit: usize,
    /// The requests admitted in this slice, and how many more may be treated as overdue.
    admitted_count: usize,
    overdue_allowance: usize,
    /// The last admitted request joined an inbox that already had events, or was large. Large
    /// requests are admitted one at a time, because one left over from a slice goes into the log.
    is_paused: bool,
}

impl Ingress {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// A number that changes whenever a waiting request is admitted. `None` if none waits.
    pub fn get_head(&self) -> Option<u64> {
        (!self.is_empty()).then_some(self.popped_count)
    }

    pub fn begin_slice(&mut self) {
        self.credit = GUARANTEED_REQUEST_COUNT;
        let is_cheap = std::mem::take(&mut self.admitted_count) > CHEAP_SLICE_REQUEST_COUNT;
        self.overdue_allowance = if is_cheap { 1 } else { MAX_OVERDUE_REQUEST_COUNT };
    }

    fn has_capacity(&self, key: QueueKey) -> bool {
        self.byte_count < MAX_WAITING_BYTES
            || (self.byte_count < 2 * MAX_WAITING_BYTES
                && self.queues.get(&key).is_none_or(|queue| queue.byte_count < SHORT_QUEUE_BYTES))
    }

    fn push_request(&mut self, request: WaitingRequest, arrival_time: Duration) {
        let (key, size) = (request.get_queue_key(), request.estimate_size());
        let queue = self.queues.entry(key).or_default();
        let is_first = queue.requests.is_empty();
        if is_first {
            self.turns.push_back(key);
        }
        match queue.can_be_overtaken_by(&request) {
            true => queue.requests.push_front((request, None)),
            false => queue.requests.push_back((request, (!is_first).then_some(arrival_time))),
        }
        queue.byte_count += size;
        self.byte_count += size;
    }

    /// Also returns the arrival time, unless the rest of the session's queue is short.
    fn pop_request(&mut self) -> Option<(WaitingRequest, Option<Duration>)> {
        let key = self.turns.pop_front()?;
        self.popped_count += 1;
        let queue = self.queues.get_mut(&key).expect("each turn has a queue");
        let (request, arrival_time) = queue.requests.pop_front().expect("no queue is empty");
        queue.byte_count -= request.estimate_size();
        self.byte_count -= request.estimate_size();
        let is_long =
            queue.requests.len() >= SHORT_QUEUE_LENGTH || queue.byte_count >= SHORT_QUEUE_BYTES;
        match queue.requests.is_empty() {
            true => drop(self.queues.remove(&key)),
            false => self.turns.push_back(key),
        }
        Some((request, arrival_time.filter(|_| is_long)))
    }
}

impl Kernel {
    pub(crate) fn receive_request(&mut self, request: WaitingRequest) {
        if self.ingress.credit > 0 && self.ingress.is_empty() && request.get_credit_cost() == 1 {
            self.admit_request(request, false);
        } else if self.ingress.has_capacity(request.get_queue_key()) {
            self.ingress.push_request(request, self.overload.get_busy_time());
        } else {
            self.statistics.overload_refusal_count += 1;
            self.send_response(request.reply_to, Response::Refused(OVERLOADED));
        }
    }

    /// Admits waiting requests for as long as their deliveries would follow promptly.
    pub(crate) fn admit_requests(&mut self, end_ns: u64) {
        while !self.ingress.is_empty()
            && self.should_admit(end_ns)
            && let Some((request, arrival_time)) = self.ingress.pop_request()
        {
            let is_overdue = arrival_time.is_some_and(|time| self.check_queue_delay(time))
                && self.ingress.overdue_allowance > 0;
            self.ingress.overdue_allowance -= usize::from(is_overdue);
            self.ingress.admitted_count += 1;
            self.admit_request(request, is_overdue);
        }
    }

    fn should_admit(&self, end_ns: u64) -> bool {
        let has_capacity = match self.scheduler.count_foreground_components() {
            0 => true,
            count => count < MAX_RUNNABLE_COMPONENT_COUNT && !self.ingress.is_paused,
        };
        self.ingress.credit > 0 || (has_capacity && self.read_clock_ns() < end_ns)
    }

    fn admit_request(&mut self, request: WaitingRequest, is_overdue: bool) {
        let cost = request.get_credit_cost();
        let WaitingRequest { reply_to, principal, request } = request;
        let backlog_length = self.scheduler.get_backlog_length();
        self.ingress.credit = self.ingress.credit.saturating_sub(cost);
        self.serve_request(RequestContext { reply_to, principal, is_overdue }, request);
        self.ingress.is_paused = cost > 1 || self.scheduler.get_backlog_length() > backlog_length;
    }
}

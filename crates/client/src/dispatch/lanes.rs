//! Decides which of a session's unacknowledged requests is sent next.
//!
//! Each target has a lane, and the lanes take turns, so a call never waits for another target's.
//! A lane sends in submission order and resends from its oldest request. Each numbered command names
//! its predecessor, so the kernel keeps that order whichever attempts are lost or delayed.
//!
//! A keyed message has no number, so the next command of its lane names its trace ID. Where one name
//! cannot express the order, the later command waits for the acknowledgement instead.

use std::{collections::VecDeque, time::Duration};

use rustc_hash::FxHashMap;
use tokio::time::Instant;
use vatwork_api::ClientRequest;
use vatwork_types::{
    TraceId,
    overload::MAX_QUEUE_DELAY,
    request::{RequestBody, ShardRequest},
    session::{Command, CommandId, SessionOperation, get_order_group},
};

use super::Timing;

/// For the requests in flight. A lane can take only as much as remains free.
const MAX_REQUEST_COUNT: usize = 8192;
const MAX_BYTES: usize = 8 << 20;
/// While acknowledgements take this much longer than the fastest, fewer requests are in flight, so
/// that they wait here, where targets take turns. A shard keeps its own queues shorter than this.
const MAX_TRANSIT_DELAY: Duration = MAX_QUEUE_DELAY.checked_mul(2).expect("it is small");
const MIN_REQUEST_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum LaneKey {
    /// Follows every earlier command, and precedes every later one.
    Session,
    /// Ordered within one order group. Group 0 has the commands that are not messages.
    Target(u32),
    /// Requests that are not commands, and have no order.
    Unordered,
    /// Acknowledged commands whose outcome must be requested over the current route, and the
    /// placeholders of withdrawn ones.
    Fetches,
    /// Like `Unordered`. They wait for another request to share a frame with.
    Lazy,
    /// Sent once every earlier request is acknowledged.
    AfterAcks,
}

impl LaneKey {
    /// Without `orders_by_target`, the session's numbered commands keep one order.
    pub fn from_request(request: &ClientRequest, timing: Timing, orders_by_target: bool) -> Self {
        use SessionOperation::{Close, DiscardResults, Fetch, Submit, TakeOver};
        let ClientRequest::Routed(RequestBody::Shard(
            _,
            ShardRequest::Session { operation, options, .. },
        )) = request
        else {
            return Self::Unordered;
        };
        let find_group = |command: &Command| command.get_target().and_then(get_order_group);
        match (timing, operation) {
            (Timing::AfterAcks, _) => Self::AfterAcks,
            (Timing::WithNextRequest { .. }, _) => Self::Lazy,
            (_, Submit { id: CommandId::Key(_), command, .. }) => match find_group(command) {
                Some(group) => Self::Target(group.into()),
                None if command.get_target().is_some() && !options.is_sequential => Self::Session,
                None => Self::Target(0),
            },
            (_, Submit { command, .. }) if orders_by_target => match find_group(command) {
                Some(group) => Self::Target(group.into()),
                None if command.get_target().is_some() => Self::Session,
                None => Self::Target(0),
            },
            (_, Fetch(CommandId::Sequence(_)) | DiscardResults(_)) if orders_by_target => {
                Self::AfterAcks
            }
            (_, Submit { .. } | Fetch(CommandId::Sequence(_)) | DiscardResults(_)) => Self::Session,
            (_, TakeOver { .. } | Close) => Self::Session,
            _ => Self::Unordered,
        }
    }
}

/// A message that has an idempotency key, and keeps its order.
#[derive(Clone, Copy)]
pub(super) struct KeyedMessage {
    pub trace: TraceId,
    /// It is the only request of its lane in flight. In the lane `Session`, it is the only command.
    pub is_exclusive: bool,
}

/// What an attempt must follow.
pub(super) struct Predecessors {
    /// 0 if there is none.
    pub sequence: u64,
    pub trace: Option<TraceId>,
}

struct Attempt {
    serial_number: u64,
    /// The sequence number of this command, or else of the last numbered one ahead of it.
    last_sequence: u64,
    keyed_message: Option<KeyedMessage>,
    size: usize,
    sent_at: Instant,
}

/// Both queues are in ascending order of serial numbers, except `unsent` of the `Fetches` lane.
#[derive(Default)]
struct Lane {
    unsent: VecDeque<u64>,
    in_flight: VecDeque<Attempt>,
    in_flight_bytes: usize,
    /// The number of keyed messages in `in_flight`.
    keyed_count: usize,
    /// Nothing is sent before this time.
    resume_at: Option<Instant>,
    /// Whether the lane is in `turns` or `blocked`.
    is_listed: bool,
}

impl Lane {
    fn find_attempt(&self, serial_number: u64) -> Result<usize, usize> {
        self.in_flight.binary_search_by_key(&serial_number, |attempt| attempt.serial_number)
    }

    /// The sequence number of the last command in flight that precedes `serial_number`, or 0.
    fn find_last_sequence(&self, serial_number: u64) -> u64 {
        let (Ok(index) | Err(index)) = self.find_attempt(serial_number);
        index.checked_sub(1).map_or(0, |index| self.in_flight[index].last_sequence)
    }

    fn iter_earlier_attempts(&self, serial_number: u64) -> impl Iterator<Item = &Attempt> {
        self.in_flight.iter().take_while(move |attempt| attempt.serial_number < serial_number)
    }

    /// Whether a request in flight precedes `serial_number`, and it or that later request `is_exclusive`.
    fn excludes_request(&self, serial_number: u64, is_exclusive: bool) -> bool {
        self.iter_earlier_attempts(serial_number).next().is_some_and(|attempt| {
            is_exclusive || attempt.keyed_message.is_some_and(|message| message.is_exclusive)
        })
    }

    fn has_earlier_keyed_message(&self, serial_number: u64) -> bool {
        self.keyed_count > 0
            && (self.iter_earlier_attempts(serial_number))
                .any(|attempt| attempt.keyed_message.is_some())
    }
}

/// A request that [`Lanes::pop_request`] offers.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub serial_number: u64,
    /// Of its lane.
    pub in_flight_count: usize,
    /// Whether a request of another lane may be sent with it.
    pub has_company: bool,
}

pub(super) enum Readiness {
    Ready {
        sequence: Option<u64>,
        keyed_message: Option<KeyedMessage>,
        size: usize,
    },
    Blocked,
    /// It leaves its lane unsent: an earlier attempt has been answered, or it is withdrawn.
    Finished,
}

#[derive(Default)]
pub(super) struct Lanes {
    /// Only those with requests.
    lanes: FxHashMap<LaneKey, Lane>,
    /// The lanes with unsent requests, in the order of their turns.
    turns: VecDeque<LaneKey>,
    /// Those that could not send in this round.
    blocked: Vec<LaneKey>,
    has_sent_in_round: bool,
    /// The part of [`MAX_REQUEST_COUNT`] that slow acknowledgements have taken, in halves.
    withheld_halves: usize,
    min_ack_latency: Option<Duration>,
    in_flight_count: usize,
    in_flight_bytes: usize,
}

impl Lanes {
    pub fn has_unsent_requests(&self) -> bool {
        !self.turns.is_empty() || !self.blocked.is_empty()
    }

    pub fn count_all_in_flight(&self) -> usize {
        self.in_flight_count
    }

    pub fn count_in_flight(&self, key: LaneKey) -> usize {
        self.lanes.get(&key).map_or(0, |lane| lane.in_flight.len())
    }

    /// The serial numbers of the unacknowledged requests in the lanes of commands.
    pub fn iter_command_numbers(&self) -> impl Iterator<Item = u64> {
        let lanes = self
            .lanes
            .iter()
            .filter(|(key, _)| matches!(key, LaneKey::Target(_) | LaneKey::Session));
        lanes.flat_map(|(_, lane)| {
            lane.in_flight
                .iter()
                .map(|attempt| attempt.serial_number)
                .chain(lane.unsent.iter().copied())
        })
    }

    /// The largest of the lanes' oldest requests in flight.
    pub fn get_oldest_request_size(&self) -> usize {
        let attempts = self.lanes.values().filter_map(|lane| lane.in_flight.front());
        attempts.map(|attempt| attempt.size).max().unwrap_or(0)
    }

    /// When the first of the paused lanes resumes.
    pub fn get_resume_time(&self) -> Option<Instant> {
        self.blocked.iter().filter_map(|key| self.lanes[key].resume_at).min()
    }

    fn list_lane(&mut self, key: LaneKey) -> &mut Lane {
        let lane = self.lanes.entry(key).or_default();
        if !std::mem::replace(&mut lane.is_listed, true) {
            self.turns.push_back(key);
        }
        lane
    }

    pub fn push_request(&mut self, key: LaneKey, serial_number: u64) {
        self.list_lane(key).unsent.push_back(serial_number);
    }

    /// Makes the blocked lanes check their conditions again.
    pub fn begin_round(&mut self) {
        self.turns.extend(self.blocked.drain(..));
        self.has_sent_in_round = false;
    }

    /// Puts the next request that may be sent in flight. Returns its serial number, and what it
    /// must follow.
    pub fn pop_request(
        &mut self,
        now: Instant,
        mut check_request: impl FnMut(Candidate) -> Readiness,
    ) -> Option<(u64, Predecessors)> {
        while self.has_capacity(0, 0)
            && let Some(key) = self.turns.pop_front()
        {
            let lane = &self.lanes[&key];
            let (serial_number, in_flight_count) = (lane.unsent[0], lane.in_flight.len());
            let has_company = self.has_sent_in_round;
            let readiness =
                match check_request(Candidate { serial_number, in_flight_count, has_company }) {
                    Readiness::Ready { keyed_message, .. }
                        if !self.can_send(now, key, lane, keyed_message) =>
                    {
                        Readiness::Blocked
                    }
                    readiness => readiness,
                };
            let attempt = match readiness {
                Readiness::Ready { sequence, keyed_message, size } => {
                    Some((sequence, keyed_message, size))
                }
                Readiness::Finished => None,
                Readiness::Blocked => {
                    self.get_lane_mut(key).resume_at.take_if(|time| *time <= now);
                    self.blocked.push(key);
                    continue;
                }
            };
            let predecessors = attempt.map(|(sequence, keyed_message, size)| {
                self.start_attempt(now, key, sequence, keyed_message, size)
            });
            self.advance_lane(key);
            if let Some(predecessors) = predecessors {
                return Some((serial_number, predecessors));
            }
        }
        None
    }

    fn get_lane_mut(&mut self, key: LaneKey) -> &mut Lane {
        self.lanes.get_mut(&key).expect("a lane with requests exists")
    }

    fn has_capacity(&self, own_count: usize, own_bytes: usize) -> bool {
        self.in_flight_count + own_count + self.withheld_halves / 2 < MAX_REQUEST_COUNT
            && self.in_flight_bytes + own_bytes < MAX_BYTES
    }

    fn can_send(
        &self,
        now: Instant,
        key: LaneKey,
        lane: &Lane,
        keyed_message: Option<KeyedMessage>,
    ) -> bool {
        let (head, is_exclusive) =
            (lane.unsent[0], keyed_message.is_some_and(|message| message.is_exclusive));
        let is_earlier = |serial_number: &u64| *serial_number < head;
        let has_earlier_unsent = |other: &Lane| other.unsent.front().is_some_and(is_earlier);
        let must_wait = match key {
            LaneKey::Session => self.lanes.iter().any(|(key, other)| {
                matches!(key, LaneKey::Target(_))
                    && (has_earlier_unsent(other)
                        || other.excludes_request(head, is_exclusive)
                        || other.has_earlier_keyed_message(head))
            }),
            LaneKey::Target(_) => self.lanes.get(&LaneKey::Session).is_some_and(|other| {
                has_earlier_unsent(other) || other.excludes_request(head, false)
            }),
            LaneKey::Unordered | LaneKey::Fetches | LaneKey::Lazy => false,
            LaneKey::AfterAcks => self.lanes.iter().any(|(key, other)| {
                let oldest = other.in_flight.front().map(|attempt| &attempt.serial_number);
                oldest.is_some_and(is_earlier)
                    || (*key != LaneKey::Lazy && has_earlier_unsent(other))
            }),
        };
        !must_wait
            && !lane.excludes_request(head, is_exclusive)
            && lane.resume_at.is_none_or(|time| time <= now)
            && self.has_capacity(lane.in_flight.len(), lane.in_flight_bytes)
    }

    /// Returns the predecessors of the lane's first unsent request.
    fn start_attempt(
        &mut self,
        now: Instant,
        key: LaneKey,
        sequence: Option<u64>,
        keyed_message: Option<KeyedMessage>,
        size: usize,
    ) -> Predecessors {
        let lane = self.get_lane_mut(key);
        let serial_number = lane.unsent[0];
        let lane_predecessor = lane.find_last_sequence(serial_number);
        let (Ok(index) | Err(index)) = lane.find_attempt(serial_number);
        let last_sequence = sequence.unwrap_or(lane_predecessor);
        let previous = index.checked_sub(1).and_then(|index| lane.in_flight[index].keyed_message);
        lane.in_flight.insert(
            index,
            Attempt { serial_number, last_sequence, keyed_message, size, sent_at: now },
        );
        lane.keyed_count += usize::from(keyed_message.is_some());
        lane.in_flight_bytes += size;
        self.in_flight_count += 1;
        self.in_flight_bytes += size;
        let session_lane = self.lanes.get(&LaneKey::Session);
        let session_predecessor =
            session_lane.map_or(0, |lane| lane.find_last_sequence(serial_number));
        Predecessors {
            sequence: lane_predecessor.max(session_predecessor),
            trace: previous.map(|message| message.trace),
        }
    }

    /// Ends the turn of the lane, whose first unsent request is in flight or finished.
    fn advance_lane(&mut self, key: LaneKey) {
        let lane = self.get_lane_mut(key);
        lane.unsent.pop_front();
        lane.is_listed = !lane.unsent.is_empty();
        if lane.is_listed {
            self.turns.push_back(key);
        } else if lane.in_flight.is_empty() {
            self.lanes.remove(&key);
        }
        // Blocked lanes may have waited for this request.
        if !std::mem::replace(&mut self.has_sent_in_round, true) || key == LaneKey::Session {
            self.turns.extend(self.blocked.drain(..));
        } else if self.lanes.contains_key(&LaneKey::Session)
            && let Some(index) = self.blocked.iter().position(|key| *key == LaneKey::Session)
        {
            self.turns.push_back(self.blocked.swap_remove(index));
        }
    }

    /// The request in flight is acknowledged or answered.
    pub fn finish_attempt(&mut self, now: Instant, key: LaneKey, serial_number: u64) {
        let lane = self.get_lane_mut(key);
        let index = lane.find_attempt(serial_number).expect("the request is in flight");
        let Attempt { keyed_message, size, sent_at, .. } =
            lane.in_flight.remove(index).expect("the index was just found");
        lane.in_flight_bytes -= size;
        lane.keyed_count -= usize::from(keyed_message.is_some());
        if lane.in_flight.is_empty() && lane.unsent.is_empty() {
            self.lanes.remove(&key);
        }
        self.in_flight_count -= 1;
        self.in_flight_bytes -= size;
        let latency = now - sent_at;
        let min_latency =
            *self.min_ack_latency.insert(self.min_ack_latency.unwrap_or(latency).min(latency));
        // Either way the capacity changes by about half in a round trip.
        self.withheld_halves = match latency > min_latency + MAX_TRANSIT_DELAY {
            true => (self.withheld_halves + 1).min(2 * (MAX_REQUEST_COUNT - MIN_REQUEST_COUNT)),
            false => self.withheld_halves.saturating_sub(1),
        };
    }

    /// Makes the lane's requests in flight unsent again, and calls `visit_request` with each.
    pub fn rewind_lane(
        &mut self,
        key: LaneKey,
        resume_at: Option<Instant>,
        mut visit_request: impl FnMut(u64),
    ) {
        let lane = self.list_lane(key);
        let (request_count, byte_count) = (lane.in_flight.len(), lane.in_flight_bytes);
        for Attempt { serial_number, .. } in lane.in_flight.drain(..).rev() {
            lane.unsent.push_front(serial_number);
            visit_request(serial_number);
        }
        (lane.in_flight_bytes, lane.keyed_count, lane.resume_at) = (0, 0, resume_at);
        self.in_flight_count -= request_count;
        self.in_flight_bytes -= byte_count;
    }

    pub fn rewind_all_lanes(&mut self, mut visit_request: impl FnMut(u64)) {
        let get_oldest =
            |(key, lane): (&LaneKey, &Lane)| Some((lane.in_flight.front()?.serial_number, *key));
        let mut keys: Vec<_> = self.lanes.iter().filter_map(get_oldest).collect();
        keys.sort_unstable_by_key(|(serial_number, _)| *serial_number);
        for (_, key) in keys {
            self.rewind_lane(key, None, &mut visit_request);
        }
    }
}

//! Waits until every outcome that is in transit in any shard has reached its waiters, for termination proofs.
//!
//! A *barrier* proceeds in rounds. In round `n` a queried shard waits for the channel ends in the query, and then for
//! its [pending outcomes](crate::promises::pending_outcomes) with a hop count of at least `n`. It answers with the ends
//! of such outcomes in its own channels. Round 0 queries every shard, and each later one the destinations of the ends
//! that have grown. The barrier is complete once none has.
//!
//! An outcome that a shard had when round 0 reached it is reported by the round of its hop count, and so is whatever
//! derives from it through dependents that their shards had then. Later traffic starts at a hop count of 0, and the
//! count restarts at each later dependent, so only the chains that existed in round 0 add rounds.
//! This state is volatile: a new leader begins another barrier.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use vatwork_types::{MonotonicTime, ShardId};

use super::polls::{ChannelEnds, compute_poll_interval_us};
use crate::{
    Kernel,
    identity::HolderId,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
};

/// A replaced or forced shard can have lost segments whose end it has reported. So a barrier begins again if a round
/// after the first takes this long. The timeout then doubles, so that any slow round eventually completes.
const INITIAL_ROUND_TIMEOUT: Duration = Duration::from_secs(10);
const BARRIER_TASK: Task = Task::for_shard(TaskKind::Barriers, WorkClass::Foreground);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundId {
    epoch: u64,
    barrier_number: u64,
    round: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct BarrierQuery {
    id: RoundId,
    /// What has to arrive in the queried shard before it waits for its pending outcomes.
    inbound_ends: ChannelEnds,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct BarrierAnswer {
    id: RoundId,
    outbound_ends: ChannelEnds,
}

struct UnansweredQuery {
    query: BarrierQuery,
    /// The answer waits for the cascades before this origin. `None` until `inbound_ends` have arrived.
    origin_end: Option<u64>,
}

/// The ends of the segments with outcomes in one channel. Hop counts decrease, and ends do not.
#[derive(Default)]
pub struct OutcomeEnds(Vec<(u32, u64)>);

impl OutcomeEnds {
    pub fn record_end(&mut self, hop_count: u32, end: u64) {
        if self.0.last().is_none_or(|last| last.0 < hop_count || last.1 < end) {
            self.0.truncate(self.0.partition_point(|entry| entry.0 > hop_count));
            self.0.push((hop_count, end));
        }
    }

    fn find_end(&self, min_hop_count: u32) -> Option<u64> {
        let count = self.0.partition_point(|entry| entry.0 >= min_hop_count);
        self.0[..count].last().map(|entry| entry.1)
    }
}

struct Barrier {
    id: RoundId,
    /// The `inbound_ends` of each shard that has yet to answer this round, and of those in the next.
    awaited_shards: BTreeMap<ShardId, ChannelEnds>,
    next_round: BTreeMap<ShardId, ChannelEnds>,
    /// By source and destination.
    reported_ends: BTreeMap<(ShardId, ShardId), u64>,
    resend_time: MonotonicTime,
    /// `None` in round 0.
    expiry_time: Option<MonotonicTime>,
    round_timeout: Duration,
    components: BTreeSet<HolderId>,
}

#[derive(Default)]
pub struct Barriers {
    current: Option<Barrier>,
    barrier_count: u64,
    next_start_time: MonotonicTime,
    /// The terminated components that wait for the next barrier.
    next_components: BTreeSet<HolderId>,
    /// By querying shard, which may be this one.
    unanswered_queries: BTreeMap<ShardId, UnansweredQuery>,
}

impl Barriers {
    /// Whether `component` waits for the current barrier or for the next.
    pub fn has_component(&self, component: HolderId) -> bool {
        self.next_components.contains(&component) || self.has_started(component)
    }

    pub fn has_started(&self, component: HolderId) -> bool {
        self.current.as_ref().is_some_and(|barrier| barrier.components.contains(&component))
    }
}

impl Kernel {
    /// Calls [`Self::finish_termination_barrier`] after a barrier that begins later than this call.
    pub(crate) fn request_barrier(&mut self, component: HolderId) {
        self.channels.barriers.next_components.insert(component);
        self.wake_task(BARRIER_TASK);
    }

    /// A channel has advanced, or pending outcomes have left. A spurious call is harmless.
    pub(crate) fn resume_barrier_queries(&mut self) {
        if !self.channels.barriers.unanswered_queries.is_empty() {
            self.wake_task(BARRIER_TASK);
        }
    }

    pub(crate) fn run_barrier_step(&mut self) -> TaskState {
        let now = self.now.monotonic;
        self.scheduler.cancel_timer(BARRIER_TASK);
        self.advance_barrier(now);
        self.send_barrier_queries(now);
        self.answer_barrier_queries();
        let barriers = &self.channels.barriers;
        match &barriers.current {
            Some(barrier) if barrier.awaited_shards.is_empty() => TaskState::Ready,
            Some(barrier) => TaskState::IdleUntil(barrier.resend_time),
            None => TaskState::from_deadline(
                barriers.next_components.first().map(|_| barriers.next_start_time),
            ),
        }
    }

    fn is_listed_shard(&self, shard: ShardId) -> bool {
        shard == self.shard || self.directory.get_shards().contains(&shard)
    }

    fn advance_barrier(&mut self, now: MonotonicTime) {
        if let Some(mut barrier) = self.channels.barriers.current.take() {
            if barrier.awaited_shards.is_empty() {
                barrier.id.round += 1;
                barrier.awaited_shards = std::mem::take(&mut barrier.next_round);
                barrier.resend_time = now;
                barrier.expiry_time = Some(now + barrier.round_timeout);
            }
            barrier.awaited_shards.retain(|shard, _| self.is_listed_shard(*shard));
            if barrier.awaited_shards.is_empty() && barrier.next_round.is_empty() {
                for component in barrier.components {
                    self.finish_termination_barrier(component);
                }
            } else if barrier.expiry_time.is_some_and(|time| time <= now) {
                self.channels.barriers.next_components.append(&mut barrier.components);
                self.begin_barrier(now, 2 * barrier.round_timeout);
            } else {
                self.channels.barriers.current = Some(barrier);
            }
        }
        let Barriers { current, next_components, next_start_time, .. } = &self.channels.barriers;
        if current.is_none() && !next_components.is_empty() && *next_start_time <= now {
            self.begin_barrier(now, INITIAL_ROUND_TIMEOUT);
        }
    }

    fn begin_barrier(&mut self, now: MonotonicTime, round_timeout: Duration) {
        let shards = self.directory.get_shards().iter().copied().chain([self.shard]);
        let awaited_shards = BTreeMap::from_iter(shards.map(|shard| (shard, ChannelEnds::new())));
        let (epoch, barriers) = (self.names.get_epoch(), &mut self.channels.barriers);
        let interval_us = compute_poll_interval_us(awaited_shards.len() - 1);
        barriers.next_start_time = now + Duration::from_micros(interval_us);
        barriers.barrier_count += 1;
        barriers.current = Some(Barrier {
            id: RoundId { epoch, barrier_number: barriers.barrier_count, round: 0 },
            awaited_shards,
            next_round: BTreeMap::new(),
            reported_ends: BTreeMap::new(),
            resend_time: now,
            expiry_time: None,
            round_timeout,
            components: std::mem::take(&mut barriers.next_components),
        });
    }

    fn send_barrier_queries(&mut self, now: MonotonicTime) {
        let barrier = self.channels.barriers.current.as_mut();
        let Some(barrier) = barrier.filter(|barrier| barrier.resend_time <= now) else { return };
        barrier.resend_time = now + self.config.retransmit_timeout;
        let id = barrier.id;
        for (shard, inbound_ends) in barrier.awaited_shards.clone() {
            let query = BarrierQuery { id, inbound_ends };
            if shard == self.shard {
                self.receive_barrier_query(shard, query);
            } else {
                self.channels.get_link_mut(shard).mark_foreground();
                self.channels.get_signals_mut(shard).barrier_query = Some(query);
            }
        }
    }

    /// A repeated query keeps its `origin_end`, or steady traffic could withhold the answer.
    pub(super) fn receive_barrier_query(&mut self, source: ShardId, query: BarrierQuery) {
        let queries = &mut self.channels.barriers.unanswered_queries;
        if queries.get(&source).is_none_or(|previous| previous.query.id != query.id) {
            if query.id.round == 0 {
                self.pending_outcomes.clear_recent_dependents();
            }
            queries.insert(source, UnansweredQuery { query, origin_end: None });
        }
    }

    fn answer_barrier_queries(&mut self) {
        for (source, mut state) in std::mem::take(&mut self.channels.barriers.unanswered_queries) {
            let BarrierQuery { id, inbound_ends } = &mut state.query;
            let id = *id;
            inbound_ends.retain(|peer, end| self.get_expected_sequence(*peer) < *end);
            if inbound_ends.is_empty() && state.origin_end.is_none() {
                state.origin_end = Some(self.settlements.seal_origins());
            }
            if state.origin_end.is_none_or(|end| self.pending_outcomes.has_work(id.round, end)) {
                self.channels.barriers.unanswered_queries.insert(source, state);
                continue;
            }
            let ends = self.channels.links.iter().filter_map(|(peer, link)| {
                Some((*peer, link.get_outcome_ends().find_end(id.round)?))
            });
            let answer = BarrierAnswer { id, outbound_ends: ends.collect() };
            if source == self.shard {
                self.receive_barrier_answer(source, answer);
            } else {
                self.channels.get_link_mut(source).mark_foreground();
                self.channels.get_signals_mut(source).barrier_answer = Some(answer);
            }
        }
    }

    pub(super) fn receive_barrier_answer(&mut self, source: ShardId, answer: BarrierAnswer) {
        let barrier = self.channels.barriers.current.as_mut();
        let Some(barrier) = barrier.filter(|barrier| barrier.id == answer.id) else { return };
        if barrier.awaited_shards.remove(&source).is_none() {
            return;
        }
        for (destination, end) in answer.outbound_ends {
            let reported_end = barrier.reported_ends.entry((source, destination)).or_default();
            if *reported_end < end {
                *reported_end = end;
                barrier.next_round.entry(destination).or_default().insert(source, end);
            }
        }
        if barrier.awaited_shards.is_empty() {
            self.wake_task(BARRIER_TASK);
        }
    }
}

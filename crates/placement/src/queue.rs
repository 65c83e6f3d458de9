//! The source's side of automatic moves: the proposed ones, and those in progress.

use std::{collections::BTreeMap, fmt, time::Duration};

use vatwork_types::{ComponentId, MonotonicTime, ShardId};

use crate::budget::Budget;

const MAX_PROPOSAL_COUNT: usize = 1024;
/// Concurrent moves share commits.
const MAX_ACTIVE_COUNT: usize = 4;
/// A move is aborted after twice the duration of the previous one, within these bounds. With a constant timeout, a slow
/// cluster would pause its components again and again, and move none.
const MIN_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub component: ComponentId,
    pub destination: ShardId,
    pub reason: MoveReason,
    /// For [`Policy::record_arrival`](crate::Policy::record_arrival) in `destination`.
    pub series_length: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveReason {
    /// It talks to components in the destination, most recently to `peer`.
    Traffic { peer: ComponentId },
    /// Its group talks to components in the destination.
    GroupTraffic,
    /// Its group is growing, and the destination has more room for it.
    GroupGrowth,
    /// The destination is less busy.
    Load,
}

impl fmt::Display for MoveReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Traffic { peer } => write!(formatter, "traffic({peer})"),
            Self::GroupTraffic => formatter.write_str("group_traffic"),
            Self::GroupGrowth => formatter.write_str("group_growth"),
            Self::Load => formatter.write_str("load"),
        }
    }
}

impl Move {
    pub(crate) fn is_for_group(&self) -> bool {
        !matches!(self.reason, MoveReason::Traffic { .. })
    }

    fn is_merge_into(&self, destination: ShardId) -> bool {
        self.reason == MoveReason::GroupTraffic && self.destination == destination
    }
}

#[derive(Clone, Copy)]
pub struct Proposal {
    pub request: Move,
    /// The messages per second that the move concerns. The highest is first.
    pub priority: f32,
    /// The component's CPU time.
    pub cpu_percent: f32,
    pub expiry_time: MonotonicTime,
}

struct ActiveMove {
    proposal: Proposal,
    start_time: MonotonicTime,
    /// What it has taken from the budget.
    interval: Duration,
}

#[derive(Default)]
pub struct MoveQueue {
    proposals: BTreeMap<ComponentId, Proposal>,
    active_moves: BTreeMap<ComponentId, ActiveMove>,
    /// Each destination that has deferred an offer gets no other before this time.
    retry_times: BTreeMap<ShardId, MonotonicTime>,
    budget: Budget,
    last_duration: Duration,
    /// [`MAX_TIMEOUT`] after the last move of a group has ended.
    group_progress_deadline: MonotonicTime,
}

impl MoveQueue {
    /// A proposal that finds no room is made again by a later round, which is soon for a busy component.
    pub fn add_proposal(&mut self, proposal: Proposal) {
        let component = proposal.request.component;
        if self.proposals.len() < MAX_PROPOSAL_COUNT && !self.active_moves.contains_key(&component)
        {
            self.proposals.insert(component, proposal);
        }
    }

    pub fn remove_proposal(&mut self, component: ComponentId) {
        self.proposals.remove(&component);
    }

    pub fn find_proposal(&self, component: ComponentId) -> Option<Move> {
        self.proposals.get(&component).map(|proposal| proposal.request)
    }

    pub fn iter_active_moves(&self) -> impl Iterator<Item = Move> {
        self.active_moves.values().map(|active| active.proposal.request)
    }

    fn iter_moves(&self) -> impl Iterator<Item = Move> {
        self.proposals.values().map(|proposal| proposal.request).chain(self.iter_active_moves())
    }

    pub fn has_group_move(&self) -> bool {
        self.iter_moves().any(|request| request.is_for_group())
    }

    /// Whether a group is leaving, and not just waiting for its destination.
    pub fn is_group_leaving(&self, now: MonotonicTime) -> bool {
        now < self.group_progress_deadline && self.has_group_move()
    }

    pub fn has_merge(&self, destination: ShardId) -> bool {
        self.iter_moves().any(|request| request.is_merge_into(destination))
    }

    /// Drops the proposals that would merge a group into `destination`.
    pub fn cancel_merge(&mut self, destination: ShardId) {
        self.proposals.retain(|_, proposal| !proposal.request.is_merge_into(destination));
    }

    fn get_retry_time(&self, proposal: &Proposal) -> MonotonicTime {
        self.retry_times.get(&proposal.request.destination).copied().unwrap_or_default()
    }

    /// When the next move can start, unless it has to wait for the end of another.
    pub fn find_start_time(&self) -> Option<MonotonicTime> {
        let time = self.proposals.values().map(|proposal| self.get_retry_time(proposal)).min()?;
        (self.active_moves.len() < MAX_ACTIVE_COUNT).then(|| time.max(self.budget.get_ready_time()))
    }

    /// The proposals that could start now, the most important first.
    pub fn list_due_proposals(&self, now: MonotonicTime) -> Vec<Proposal> {
        if self.find_start_time().is_none_or(|time| now < time) {
            return Vec::new();
        }
        let mut proposals = Vec::from_iter(self.proposals.values().copied());
        proposals.retain(|proposal| self.get_retry_time(proposal) <= now);
        proposals.sort_by(|left, right| right.priority.total_cmp(&left.priority));
        proposals
    }

    pub fn record_start(&mut self, now: MonotonicTime, proposal: Proposal, interval: Duration) {
        self.budget.charge_interval(now, interval);
        let active = ActiveMove { proposal, start_time: now, interval };
        self.active_moves.insert(proposal.request.component, active);
    }

    /// Queues the move of `component` again, and returns it.
    pub fn record_deferral(
        &mut self,
        component: ComponentId,
        retry_time: MonotonicTime,
    ) -> Option<Proposal> {
        let ActiveMove { proposal, interval, .. } = self.active_moves.remove(&component)?;
        self.budget.refund_interval(interval);
        self.retry_times.insert(proposal.request.destination, retry_time);
        self.add_proposal(proposal);
        Some(proposal)
    }

    pub fn record_end(&mut self, now: MonotonicTime, component: ComponentId) -> Option<Move> {
        let active = self.active_moves.remove(&component)?;
        self.last_duration = now.duration_since(active.start_time);
        if active.proposal.request.is_for_group() {
            self.group_progress_deadline = now + MAX_TIMEOUT;
        }
        Some(active.proposal.request)
    }

    pub fn get_timeout(&self) -> Duration {
        (2 * self.last_duration).clamp(MIN_TIMEOUT, MAX_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::Epoch;

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(100);

    fn create_proposal(counter: u64, destination: u32) -> Proposal {
        let request = Move {
            component: ComponentId { shard: ShardId(1), epoch: Epoch(1), counter },
            destination: ShardId(destination),
            reason: MoveReason::Load,
            series_length: 1,
        };
        Proposal { request, priority: 1.0, cpu_percent: 0.0, expiry_time: MonotonicTime(u64::MAX) }
    }

    #[test]
    fn timeout_follows_the_duration_of_the_previous_move() {
        let (mut queue, proposal) = (MoveQueue::default(), create_proposal(1, 2));
        let timeouts_ms = [300, 900, 20].map(|duration_ms| {
            queue.record_start(MonotonicTime(0), proposal, INTERVAL);
            queue.record_end(MonotonicTime(1000 * duration_ms), proposal.request.component);
            queue.get_timeout().as_millis()
        });
        assert_eq!(timeouts_ms, [600, 1000, 250]);
    }

    #[test]
    fn deferral_delays_only_its_destination_and_refunds_the_budget() {
        let (mut queue, now) = (MoveQueue::default(), MonotonicTime(1_000_000));
        let [deferred, other] = [(1, 2), (2, 3)].map(|pair| create_proposal(pair.0, pair.1));
        queue.record_start(now, deferred, INTERVAL);
        queue.add_proposal(other);
        assert!(queue.list_due_proposals(now).is_empty());
        let retry_time = now + Duration::from_secs(3);
        queue.record_deferral(deferred.request.component, retry_time);
        let due_counts = [now, retry_time].map(|time| queue.list_due_proposals(time).len());
        assert_eq!(due_counts, [1, 2]);
    }
}

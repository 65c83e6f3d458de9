//! Asks every other shard what it has sent, so that a due timer can follow that.
//!
//! A peer answers with the end of its channel, which includes its [backlog reports](super::backlog_reports),
//! and with the ends of the promise items that it has sent to third shards. A follower there can pass those on,
//! so a further *round* asks these shards again, and they answer once the items have arrived.
//!
//! A *poll* ends once each channel has arrived up to its end, or after [`POLL_TIMEOUT_US`]. All waiting
//! components share one poll. This state is volatile.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use vatwork_types::ShardId;

use crate::{
    Kernel,
    identity::HolderId,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
};

/// The longest time for which a timer waits for polls.
const POLL_TIMEOUT_US: u64 = 3_000_000;
/// Steady traffic through followers would otherwise add rounds until the timeout.
const MAX_ROUND_COUNT: u8 = 5;
/// Each peer beyond `UNPACED_PEER_COUNT` adds this to the least interval between two polls.
const INTERVAL_PER_PEER_US: u64 = 1000;
const UNPACED_PEER_COUNT: usize = 16;
const POLL_TASK: Task = Task::for_shard(TaskKind::Polls, WorkClass::Foreground);

/// For the channel to or from each shard, one past the sequence number of a segment.
pub type ChannelEnds = BTreeMap<ShardId, u64>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PollId {
    epoch: u64,
    /// The poll began after the timers before this service time were due.
    due_end_us: u64,
    round: u8,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PollQuery {
    id: PollId,
    /// What has to arrive in the queried shard before it answers.
    inbound_ends: ChannelEnds,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PollAnswer {
    id: PollId,
    /// The end of the channel to the polling shard.
    channel_end: u64,
    promise_item_ends: ChannelEnds,
}

#[derive(Default)]
struct AwaitedPeer {
    inbound_ends: ChannelEnds,
    /// Present once it has answered.
    channel_end: Option<u64>,
}

struct Poll {
    id: PollId,
    awaited_peers: BTreeMap<ShardId, AwaitedPeer>,
    next_round: BTreeMap<ShardId, AwaitedPeer>,
    /// The promise items that answers have reported, by source and destination.
    reported_ends: BTreeMap<(ShardId, ShardId), u64>,
    expiry_time_us: u64,
}

impl Poll {
    fn add_promise_items(&mut self, source: ShardId, ends: ChannelEnds) {
        for (destination, end) in ends {
            let reported_end = self.reported_ends.entry((source, destination)).or_default();
            if *reported_end < end {
                *reported_end = end;
                self.next_round.entry(destination).or_default().inbound_ends.insert(source, end);
            }
        }
    }
}

/// All times are service times.
#[derive(Default)]
pub struct Polls {
    current: Option<Poll>,
    /// The `due_end_us` of the last poll that has ended.
    polled_end_us: u64,
    next_start_us: u64,
    resend_time_us: u64,
    /// Each waits for a poll that begins after the given time.
    waiting_components: BTreeSet<(u64, HolderId)>,
    /// The peers that let a poll time out. Later ones do not wait for them until they send a frame, or until
    /// `unresponsive_end_us`.
    unresponsive_peers: BTreeSet<ShardId>,
    unresponsive_end_us: u64,
    /// The epoch of each peer's last query.
    query_epochs: BTreeMap<ShardId, u64>,
    /// Each peer's last query, with the `inbound_ends` that have yet to arrive.
    unanswered_queries: BTreeMap<ShardId, PollQuery>,
}

impl Polls {
    /// When the next poll can begin, if anything waits for one.
    fn find_start_time_us(&self) -> Option<u64> {
        // A poll that began before the time of a timer would not cover it.
        self.waiting_components.first().map(|(time_us, _)| self.next_start_us.max(*time_us))
    }
}

/// The least interval between the starts of two polls, or of two [barriers](super::barriers).
pub fn compute_poll_interval_us(peer_count: usize) -> u64 {
    peer_count.saturating_sub(UNPACED_PEER_COUNT) as u64 * INTERVAL_PER_PEER_US
}

impl Kernel {
    fn iter_peers(&self) -> impl Iterator<Item = ShardId> {
        self.lifecycle.get_shards().iter().copied().filter(|peer| *peer != self.shard)
    }

    /// The timers that were due before this service time need no further poll.
    pub(crate) fn get_polled_end_us(&self) -> u64 {
        let now_us = self.get_service_time_us();
        let expired_end_us = match now_us < self.channels.reports.inherited_wait_end_us {
            true => 0,
            false => (now_us + 1).saturating_sub(POLL_TIMEOUT_US),
        };
        match self.iter_peers().next() {
            Some(_) => self.channels.polls.polled_end_us.max(expired_end_us),
            None => u64::MAX,
        }
    }

    /// Resumes the timers of `component` once `time_us` needs no further poll.
    pub(crate) fn request_poll(&mut self, component: HolderId, time_us: u64) {
        if self.channels.polls.waiting_components.insert((time_us, component)) {
            self.wake_task(POLL_TASK);
        }
    }

    /// A follower or a message depends on a subscription to `peer`, so polls and barriers have to follow that. A
    /// watcher needs no barrier, because its own shard holds its proofs.
    pub(crate) fn record_relayed_subscription(&mut self, peer: ShardId) {
        self.channels.get_link_mut(peer).promote_promise_items();
    }

    /// The earliest service time that waits for a poll.
    pub(crate) fn get_first_unpolled_time_us(&self) -> Option<u64> {
        self.channels.polls.waiting_components.first().map(|(time_us, _)| *time_us)
    }

    pub(crate) fn resume_polled_components(&mut self) {
        let range = ..(self.get_polled_end_us(), HolderId::KERNEL);
        let components = self.channels.polls.waiting_components.extract_if(range, |_| true);
        for (time_us, component) in Vec::from_iter(components) {
            self.resume_polled_timers(component, time_us);
        }
    }

    pub(crate) fn run_poll_step(&mut self) -> TaskState {
        let now_us = self.get_service_time_us();
        self.scheduler.cancel_timer(POLL_TASK);
        self.finish_poll_round(now_us);
        self.resume_polled_components();
        let first_time_us = self.get_first_unpolled_time_us();
        let polls = &mut self.channels.polls;
        if polls.current.is_none() {
            if polls.unresponsive_end_us <= now_us {
                polls.unresponsive_peers.clear();
            }
            if polls.find_start_time_us().is_some_and(|time_us| time_us <= now_us) {
                self.begin_poll(now_us);
                return TaskState::Ready;
            }
        }
        if self.channels.polls.resend_time_us <= now_us {
            self.send_poll_queries(now_us);
        }
        let polls = &self.channels.polls;
        let expiry_time_us = polls.current.as_ref().map(|poll| poll.expiry_time_us);
        let has_queries = polls.current.is_some() || !polls.unresponsive_peers.is_empty();
        let wait_end_us = self.channels.reports.inherited_wait_end_us;
        let wake_times_us = [
            expiry_time_us.or(polls.find_start_time_us()),
            first_time_us.map(|time_us| wait_end_us.max(time_us + POLL_TIMEOUT_US)),
            has_queries.then_some(polls.resend_time_us),
        ];
        let wake_time_us = wake_times_us.into_iter().flatten().min();
        TaskState::from_deadline(wake_time_us.map(|time_us| self.clock.to_monotonic(time_us)))
    }

    fn begin_poll(&mut self, now_us: u64) {
        let id = PollId { epoch: self.names.get_epoch(), due_end_us: now_us + 1, round: 0 };
        let peers = BTreeSet::from_iter(self.iter_peers());
        let polls = &mut self.channels.polls;
        polls.next_start_us = now_us + compute_poll_interval_us(peers.len());
        polls.resend_time_us = now_us;
        let peers = peers.difference(&polls.unresponsive_peers);
        polls.current = Some(Poll {
            id,
            awaited_peers: peers.map(|peer| (*peer, AwaitedPeer::default())).collect(),
            next_round: BTreeMap::new(),
            reported_ends: BTreeMap::new(),
            expiry_time_us: now_us + POLL_TIMEOUT_US,
        });
    }

    /// An unresponsive peer gets a query that belongs to no poll, so that its answer shows its recovery.
    fn send_poll_queries(&mut self, now_us: u64) {
        let polls = &mut self.channels.polls;
        polls.resend_time_us = now_us + self.config.retransmit_timeout.as_micros() as u64;
        let id = PollId { epoch: self.names.get_epoch(), due_end_us: 0, round: 0 };
        let create_probe = |peer: &ShardId| (*peer, id, ChannelEnds::new());
        let mut queries = Vec::from_iter(polls.unresponsive_peers.iter().map(create_probe));
        if let Some(Poll { id, awaited_peers, .. }) = &polls.current {
            let peers = awaited_peers.iter();
            queries.extend(peers.map(|(peer, state)| (*peer, *id, state.inbound_ends.clone())));
        }
        for (peer, id, inbound_ends) in queries {
            self.channels.get_signals_mut(peer).poll_query = Some(PollQuery { id, inbound_ends });
        }
    }

    /// If the current round is complete or has timed out, begins the next one or ends the poll.
    fn finish_poll_round(&mut self, now_us: u64) {
        let is_finished =
            |poll: &mut Poll| poll.awaited_peers.is_empty() || poll.expiry_time_us <= now_us;
        let Some(mut poll) = self.channels.polls.current.take_if(is_finished) else { return };
        poll.add_promise_items(self.shard, self.list_promise_items(poll.id));
        let peers = BTreeSet::from_iter(self.iter_peers());
        let polls = &mut self.channels.polls;
        // In a later round, a peer may be waiting for another one.
        if poll.id.round == 0 {
            polls.unresponsive_peers.extend(poll.awaited_peers.keys());
        }
        poll.id.round += 1;
        poll.awaited_peers = std::mem::take(&mut poll.next_round);
        poll.awaited_peers
            .retain(|peer, _| peers.contains(peer) && !polls.unresponsive_peers.contains(peer));
        if poll.id.round == MAX_ROUND_COUNT || is_finished(&mut poll) {
            polls.polled_end_us = poll.id.due_end_us;
            polls.unresponsive_end_us = now_us + POLL_TIMEOUT_US;
        } else {
            (polls.current, polls.resend_time_us) = (Some(poll), now_us);
        }
    }

    /// Includes the items that may have been acknowledged during the poll, because their destination may have
    /// answered before they arrived.
    /// Omits each channel that has stalled for longer than a poll waits.
    fn list_promise_items(&self, id: PollId) -> ChannelEnds {
        let (now, timeout) = (self.now.monotonic, Duration::from_micros(POLL_TIMEOUT_US));
        let links = self.channels.links.iter().filter(|(_, link)| !link.is_stalled(now, timeout));
        ChannelEnds::from_iter(links.filter_map(|(peer, link)| {
            Some((*peer, link.find_promise_item_end(id.round > 0, now, timeout)?))
        }))
    }

    /// A new leader of `peer` gets every backlog report again.
    pub(super) fn receive_poll_query(&mut self, peer: ShardId, mut query: PollQuery) {
        if self.channels.polls.query_epochs.insert(peer, query.id.epoch) != Some(query.id.epoch) {
            self.channels.reports.repeat_reports(peer);
        }
        query.inbound_ends.retain(|source, end| self.get_expected_sequence(*source) < *end);
        self.channels.polls.unanswered_queries.insert(peer, query);
    }

    /// For the frame to `peer` that is being built.
    pub(super) fn take_poll_answer(&mut self, peer: ShardId) -> Option<PollAnswer> {
        let queries = &mut self.channels.polls.unanswered_queries;
        let id = queries.get(&peer).filter(|query| query.inbound_ends.is_empty())?.id;
        queries.remove(&peer);
        let link = self.channels.get_link_mut(peer);
        link.mark_foreground();
        let channel_end = link.get_unacknowledged_range().end;
        Some(PollAnswer { id, channel_end, promise_item_ends: self.list_promise_items(id) })
    }

    /// Follows the segments and the query of each frame of `peer`.
    pub(super) fn advance_poll(&mut self, peer: ShardId, answer: Option<PollAnswer>) {
        let Polls { current, unresponsive_peers, unanswered_queries, .. } =
            &mut self.channels.polls;
        unresponsive_peers.remove(&peer);
        if current.is_none() && unanswered_queries.is_empty() {
            return;
        }
        let arrived_end = self.get_expected_sequence(peer);
        for (source, query) in &mut self.channels.polls.unanswered_queries {
            if query.inbound_ends.get(&peer).is_some_and(|end| *end <= arrived_end) {
                query.inbound_ends.remove(&peer);
            }
            self.channels.urgent_peers.extend(query.inbound_ends.is_empty().then_some(source));
        }
        let Some(poll) = &mut self.channels.polls.current else { return };
        let Some(mut state) = poll.awaited_peers.remove(&peer) else { return };
        if let Some(answer) = answer.filter(|answer| answer.id == poll.id) {
            state.channel_end.get_or_insert(answer.channel_end);
            poll.add_promise_items(peer, answer.promise_item_ends);
        }
        if state.channel_end.is_none_or(|end| arrived_end < end) {
            poll.awaited_peers.insert(peer, state);
        } else if poll.awaited_peers.is_empty() {
            self.wake_task(POLL_TASK);
        }
    }
}

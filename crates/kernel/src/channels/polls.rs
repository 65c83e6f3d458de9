//! Asks every other shard what it has sent, so that a due timer can follow that.
//!
//! A peer answers with the end of its channel, which includes its [backlog reports](super::backlog_reports).
//! A *poll* ends once each channel has arrived up to its end, or after [`POLL_TIMEOUT_US`]. All timers that
//! are due share one poll. This state is volatile, and a poll needs no write.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatwork_types::ShardId;

use crate::{
    Kernel,
    identity::HolderId,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
};

/// The longest time for which a due timer waits for polls.
const POLL_TIMEOUT_US: u64 = 3_000_000;
/// Each peer beyond `UNPACED_PEER_COUNT` adds this to the least interval between two polls.
const INTERVAL_PER_PEER_US: u64 = 1000;
const UNPACED_PEER_COUNT: usize = 16;
const POLL_TASK: Task = Task::for_shard(TaskKind::Polls, WorkClass::Foreground);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PollId {
    epoch: u64,
    /// The poll began after the timers before this service time were due.
    due_end_us: u64,
}

struct Poll {
    id: PollId,
    /// The peers that it waits for, each with the end of its channel once it has answered.
    awaited_peers: BTreeMap<ShardId, Option<u64>>,
    resend_time_us: u64,
    expiry_time_us: u64,
}

/// All times are service times.
#[derive(Default)]
pub struct Polls {
    current: Option<Poll>,
    /// The `due_end_us` of the last poll that has ended.
    polled_end_us: u64,
    next_start_us: u64,
    /// The components that wait for a poll, each with the time of its first timer.
    waiting_components: BTreeMap<HolderId, u64>,
    /// The peers that let a poll time out. Later ones do not wait for them until they answer, or until
    /// `unresponsive_end_us`.
    unresponsive_peers: BTreeSet<ShardId>,
    unresponsive_end_us: u64,
    /// The epoch of each peer's last query.
    query_epochs: BTreeMap<ShardId, u64>,
}

impl Kernel {
    fn iter_peers(&self) -> impl Iterator<Item = ShardId> {
        self.directory.get_shards().iter().copied().filter(|peer| *peer != self.shard)
    }

    /// The timers before this service time need no further poll.
    pub(crate) fn get_polled_end_us(&self) -> u64 {
        let expired_end_us = (self.get_service_time_us() + 1).saturating_sub(POLL_TIMEOUT_US);
        match self.iter_peers().next() {
            Some(_) => self.channels.polls.polled_end_us.max(expired_end_us),
            None => u64::MAX,
        }
    }

    /// Resumes the timers of `component` at the end of a poll. Returns when its timer at `time_us` stops waiting.
    pub(crate) fn request_poll(&mut self, component: HolderId, time_us: u64) -> u64 {
        self.channels.polls.waiting_components.insert(component, time_us);
        self.wake_task(POLL_TASK);
        time_us + POLL_TIMEOUT_US
    }

    pub(crate) fn run_poll_step(&mut self) -> TaskState {
        let now_us = self.get_service_time_us();
        let polls = &mut self.channels.polls;
        let mut poll = match polls.current.take() {
            Some(poll) => poll,
            None if polls.waiting_components.is_empty() => return TaskState::Idle,
            None if now_us < polls.next_start_us => {
                return TaskState::IdleUntil(self.clock.to_monotonic(polls.next_start_us));
            }
            None => self.begin_poll(now_us),
        };
        if poll.awaited_peers.is_empty() || poll.expiry_time_us <= now_us {
            self.end_poll(poll, now_us);
            return TaskState::Idle;
        }
        if poll.resend_time_us <= now_us {
            poll.resend_time_us = self.send_poll_queries(poll.id, poll.awaited_peers.keys());
        }
        let wake_time = self.clock.to_monotonic(poll.resend_time_us.min(poll.expiry_time_us));
        self.channels.polls.current = Some(poll);
        TaskState::IdleUntil(wake_time)
    }

    fn begin_poll(&mut self, now_us: u64) -> Poll {
        let id = PollId { epoch: self.names.get_epoch(), due_end_us: now_us + 1 };
        let peers = BTreeSet::from_iter(self.iter_peers());
        let resend_time_us = self.send_poll_queries(id, &peers);
        let polls = &mut self.channels.polls;
        if polls.unresponsive_end_us <= now_us {
            polls.unresponsive_peers.clear();
        }
        let paced_count = peers.len().saturating_sub(UNPACED_PEER_COUNT) as u64;
        polls.next_start_us = now_us + paced_count * INTERVAL_PER_PEER_US;
        let awaited_peers =
            peers.difference(&polls.unresponsive_peers).map(|peer| (*peer, None)).collect();
        Poll { id, awaited_peers, resend_time_us, expiry_time_us: now_us + POLL_TIMEOUT_US }
    }

    /// Returns when to repeat them.
    fn send_poll_queries<'a>(
        &mut self,
        id: PollId,
        peers: impl IntoIterator<Item = &'a ShardId>,
    ) -> u64 {
        for peer in peers {
            self.channels.get_signals_mut(*peer).poll_query = Some(id);
        }
        self.get_service_time_us() + self.config.retransmit_timeout.as_micros() as u64
    }

    fn end_poll(&mut self, poll: Poll, now_us: u64) {
        self.scheduler.cancel_timer(POLL_TASK);
        let polls = &mut self.channels.polls;
        polls.polled_end_us = poll.id.due_end_us;
        polls.unresponsive_peers.extend(poll.awaited_peers.into_keys());
        polls.unresponsive_end_us = now_us + POLL_TIMEOUT_US;
        for (component, time_us) in std::mem::take(&mut polls.waiting_components) {
            self.resume_polled_timers(component, time_us);
        }
    }

    /// The next frame to `peer` has the answer. A new leader of `peer` gets every backlog report again.
    pub(super) fn receive_poll_query(&mut self, peer: ShardId, id: PollId) {
        if self.channels.polls.query_epochs.insert(peer, id.epoch) != Some(id.epoch) {
            self.channels.reports.repeat_reports(peer);
        }
        self.channels.get_signals_mut(peer).poll_answer = Some((id, 0));
    }

    /// Follows the segments of each frame of `peer`.
    pub(super) fn advance_poll(&mut self, peer: ShardId, answer: Option<(PollId, u64)>) {
        let Polls { current, unresponsive_peers, .. } = &mut self.channels.polls;
        if answer.is_some() {
            unresponsive_peers.remove(&peer);
        }
        let Some(mut poll) = current.take_if(|poll| poll.awaited_peers.contains_key(&peer)) else {
            return;
        };
        let answered_end = answer.filter(|(id, _)| *id == poll.id).map(|(_, end)| end);
        let channel_end = poll.awaited_peers.remove(&peer).flatten().or(answered_end);
        if channel_end.is_none_or(|end| self.get_expected_sequence(peer) < end) {
            poll.awaited_peers.insert(peer, channel_end);
        } else if poll.awaited_peers.is_empty() {
            self.wake_task(POLL_TASK);
        }
        self.channels.polls.current = Some(poll);
    }
}

//! A leader's proposals, its view of its followers, and retransmission.
//!
//! Appends carry the commit index, so under load nothing else is sent. One timer runs while a live
//! follower lacks an entry or the commit index, and probes those that made no progress.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use raft::{Progress, ProgressState};
use vatwork_storage::{EntryKind, LogEntry};
use vatwork_types::{MonotonicTime, NodeId};

use super::{
    Replica,
    handover::Handover,
    reconfiguration::Fault,
    snapshot_sender::OutgoingSnapshot,
    spare_voters::{AppendBatch, CommitTimer},
};
use crate::{
    Event, ReplicationConfig,
    environment::Environment,
    membership::{Address, Position},
    raft_message::{RaftBody, RaftMessage, convert_to_raft_entry},
    spanning::split_write_set,
};

pub(super) const MAX_INFLIGHT_APPENDS: usize = 256;
/// The window of a follower that lags so far that each append has the maximum size.
const MAX_INFLIGHT_FULL_APPENDS: usize = 16;
/// Probes back off exponentially to one in this many retransmit intervals.
const MAX_PROBE_PERIOD: u32 = 8;

#[derive(Default)]
pub(super) struct Leadership {
    /// Whether `LeaderReady` has been reported.
    pub is_ready: bool,
    pub followers: BTreeMap<Address, Follower>,
    pub commit_timer: CommitTimer,
    probe_deadline: Option<MonotonicTime>,
    /// The commit index when `probe_deadline` was set. A follower that has it counts as current.
    pub recent_commit_index: u64,
    /// Set while no majority is available.
    quorum_deadline: Option<MonotonicTime>,
    pub handover: Option<Handover>,
    /// The leader starts no handover by itself before this time.
    pub next_handover_time: MonotonicTime,
    /// Set while the leader's own removal waits for an eligible successor.
    pub successor_deadline: Option<MonotonicTime>,
    pub snapshot_count: u64,
}

#[derive(Default)]
pub(super) struct Follower {
    pub fault: Option<Fault>,
    /// Appends to a learner that wait for their commit, each with its last index.
    pub deferred_appends: VecDeque<(u64, RaftMessage)>,
    pub batch: AppendBatch,
    pub snapshot: Option<OutgoingSnapshot>,
    /// The index of the latest snapshot that was opened for this follower.
    pub snapshot_index: u64,
    /// What has been sent of that snapshot. As much log is retained, because it costs less than the
    /// next snapshot, which the log would outgrow again.
    pub snapshot_bytes: u64,
    /// Set from a refusal until the follower accepts a snapshot: when to offer the next one.
    pub snapshot_retry_time: Option<MonotonicTime>,
    /// The match index when `probe_deadline` was set.
    previous_match_index: u64,
    /// The number of consecutive retransmit intervals without progress.
    stalled_interval_count: u32,
}

fn get_window_bytes(config: &ReplicationConfig) -> usize {
    MAX_INFLIGHT_FULL_APPENDS * config.max_message_bytes
}

impl Replica {
    pub(super) fn get_progress(&self, follower: Address) -> &Progress {
        self.raft.prs().get(follower.to_raft_id()).expect("raft-rs tracks every member")
    }

    pub(super) fn get_progress_mut(&mut self, follower: Address) -> &mut Progress {
        self.raft.mut_prs().get_mut(follower.to_raft_id()).expect("raft-rs tracks every member")
    }

    /// Ends the previous leadership, if any, and begins a new one if this replica leads.
    pub(super) fn reset_leadership(&mut self, environment: &mut Environment) {
        if std::mem::take(&mut self.leadership).is_ready {
            environment.events.push_back(Event::LeadershipLost { shard: self.shard });
        }
        if self.is_leader() {
            (self.incoming_snapshot, self.space_shortage) = (None, None);
            self.update_followers();
        }
    }

    pub(super) fn update_followers(&mut self) {
        let followers = &mut self.leadership.followers;
        followers.retain(|&address, _| !self.membership.has_removed(address));
        for (address, _) in self.membership.iter_members() {
            if address != self.address {
                followers.entry(address).or_default();
            }
        }
    }

    pub(super) fn report_applied_entries(&mut self, environment: &mut Environment, last: Position) {
        if !self.is_leader() || last.term != self.raft.term {
            return;
        }
        let event = if std::mem::replace(&mut self.leadership.is_ready, true) {
            Event::Applied { shard: self.shard, index: last.index }
        } else {
            Event::LeaderReady { shard: self.shard, term: last.term }
        };
        environment.events.push_back(event);
    }

    /// Returns the index of its last entry, or `None` unless this replica is a ready leader.
    pub fn propose_write_set(
        &mut self,
        config: &ReplicationConfig,
        write_set: Bytes,
    ) -> Option<u64> {
        if !self.leadership.is_ready {
            return None;
        }
        if write_set.len() > get_window_bytes(config) {
            for follower in self.leadership.followers.keys() {
                self.raft
                    .adjust_max_inflight_msgs(follower.to_raft_id(), MAX_INFLIGHT_FULL_APPENDS);
            }
        }
        let entries = split_write_set(write_set, config.max_entry_bytes);
        if let Some(handover) = &mut self.leadership.handover {
            handover.deferred_entries.extend(entries);
            return Some(self.raft.raft_log.last_index() + handover.deferred_entries.len() as u64);
        }
        entries.for_each(|(kind, payload)| self.append_entry(kind, payload));
        self.schedule_immediate_step();
        Some(self.raft.raft_log.last_index())
    }

    pub(super) fn append_entry(&mut self, kind: EntryKind, payload: Bytes) {
        let entry = LogEntry { term: self.raft.term, kind, payload };
        let log = &mut self.raft.raft_log;
        log.append(&[convert_to_raft_entry((log.last_index() + 1, entry))]);
    }

    pub fn is_congested(&self, config: &ReplicationConfig) -> bool {
        self.leadership.handover.is_some()
            || self.get_bytes_after(self.raft.raft_log.applied) > config.max_uncommitted_bytes
            || self.get_unsynced_bytes() > config.max_unsynced_bytes
    }

    /// Sends each follower the entries that it has not been sent, as far as its window and the budget
    /// for reads allow.
    pub(super) fn replicate_new_entries(&mut self) {
        let indexes = self.raft.raft_log.first_index()..=self.raft.raft_log.last_index();
        for &follower in self.leadership.followers.keys() {
            while let progress = self.get_progress(follower)
                && !progress.is_paused()
                && indexes.contains(&progress.next_idx)
            {
                let next_index = progress.next_idx;
                self.raft.send_append(follower.to_raft_id());
                if self.get_progress(follower).next_idx == next_index {
                    break;
                }
            }
        }
    }

    /// A follower catches up in many short steps, so that its leader's thread keeps serving.
    fn continue_catch_up(&mut self) {
        let is_postponed = self.raft.store().is_read_budget_exhausted();
        self.raft.mut_store().renew_read_budget();
        if is_postponed {
            self.replicate_new_entries();
        }
        if self.raft.store().is_read_budget_exhausted() {
            self.schedule_immediate_step();
        }
    }

    /// Whether the entries after `index` exceed a window of full appends.
    fn is_lagging(&self, config: &ReplicationConfig, index: u64) -> bool {
        self.get_bytes_after(index) > get_window_bytes(config) as u64
    }

    /// Adjusts the progress of `sender` before raft-rs handles its response.
    pub(super) fn observe_append_response(
        &mut self,
        config: &ReplicationConfig,
        sender: Address,
        response: &RaftMessage,
    ) {
        let Some(follower) = self.leadership.followers.get_mut(&sender) else { return };
        if response.term != self.raft.term {
            return;
        }
        follower.fault = None;
        match response.body {
            RaftBody::AppendAck { index } => {
                let is_lagging = self.is_lagging(config, index);
                let window =
                    if is_lagging { MAX_INFLIGHT_FULL_APPENDS } else { MAX_INFLIGHT_APPENDS };
                self.raft.adjust_max_inflight_msgs(sender.to_raft_id(), window);
                // raft-rs ignores the answer to an empty probe if it confirms nothing new.
                let progress = self.get_progress_mut(sender);
                if is_lagging && progress.state == ProgressState::Probe && index == progress.matched
                {
                    progress.become_replicate();
                    self.raft.send_append(sender.to_raft_id());
                }
            }
            // The follower lacks entries that it has acknowledged: its disk was rolled back, or
            // this rejection is outdated. Lowering a match index is safe in either case.
            RaftBody::AppendRejection { index, hint } => {
                let progress = self.get_progress(sender);
                if hint.index < progress.matched && progress.state != ProgressState::Snapshot {
                    self.restart_probing(sender, index);
                }
            }
            _ => {}
        }
    }

    /// Resets the progress of `follower`, and probes whether it has the entry at `index`.
    pub(super) fn restart_probing(&mut self, follower: Address, index: u64) {
        let progress = self.get_progress_mut(follower);
        progress.snapshot_failure();
        progress.become_probe();
        (progress.matched, progress.committed_index, progress.next_idx) = (0, 0, index + 1);
    }

    pub fn handle_liveness_change(&mut self, environment: &Environment, peer: NodeId) {
        self.schedule_immediate_step();
        self.discard_leader_contact(peer);
        let follower = self.leadership.followers.keys().find(|follower| follower.node == peer);
        let Some(&follower) = follower else { return };
        if environment.is_live(peer) {
            self.wake_follower(environment, follower);
        } else {
            self.pause_follower(follower);
        }
    }

    /// Stops sending entries and snapshot chunks to `follower` until it answers a probe.
    pub(super) fn pause_follower(&mut self, follower: Address) {
        self.close_outgoing_snapshot(follower);
        let progress = self.get_progress_mut(follower);
        if progress.state == ProgressState::Replicate {
            progress.become_probe();
        }
        progress.pause();
    }

    /// If `address` is a follower, probes it now and until it confirms the commit index.
    pub(super) fn wake_follower(&mut self, environment: &Environment, address: Address) {
        let Some(follower) = self.leadership.followers.get_mut(&address) else { return };
        follower.stalled_interval_count = 0;
        self.get_progress_mut(address).committed_index = 0;
        self.send_probe(environment, address);
    }

    fn send_probe(&mut self, environment: &Environment, follower: Address) {
        let (progress, log) = (self.get_progress(follower), &self.raft.raft_log);
        let index = progress.next_idx - 1;
        let is_empty = match progress.state {
            ProgressState::Replicate => true,
            // The next entry may be in transit for a long time: format version 1 did not bound it.
            ProgressState::Probe => self.is_lagging(&environment.config, index),
            ProgressState::Snapshot => false,
        };
        if is_empty && index >= log.store.get_base().index {
            // An empty append after the last one sent. A follower that is merely slow receives
            // nothing twice; one that has missed an append rejects this one.
            let previous = Position { term: log.term(index).expect("index is in the log"), index };
            let body =
                RaftBody::Append { boot_id: environment.boot_id, previous, entries: Vec::new() };
            let probe = RaftMessage { term: self.raft.term, commit_index: log.committed, body };
            self.raft.msgs.push(probe.into_raft(self.address, follower));
            return;
        }
        let progress = self.get_progress_mut(follower);
        progress.recent_active = true;
        progress.ins.reset();
        progress.resume();
        self.raft.send_append(follower.to_raft_id());
    }

    pub(super) fn advance_leadership(&mut self, environment: &mut Environment) {
        if self.is_leader() {
            self.check_quorum(environment);
        }
        if self.is_leader() {
            self.advance_membership(environment);
            self.advance_handover(environment);
            self.advance_probes(environment);
            self.advance_outgoing_snapshots(environment);
            self.continue_catch_up();
        }
    }

    fn check_quorum(&mut self, environment: &mut Environment) {
        if self.membership.has_majority(|voter| self.get_health(environment, voter).is_available())
        {
            self.leadership.quorum_deadline = None;
            return;
        }
        let timeout = environment.config.quorum_timeout;
        let deadline = *self.leadership.quorum_deadline.get_or_insert(environment.now + timeout);
        if deadline <= environment.now {
            tracing::warn!(shard = %self.shard, "stepping down: no majority is available");
            self.step_down(environment);
        }
        self.schedule_step(deadline);
    }

    fn is_follower_outdated(&self, environment: &Environment, address: Address) -> bool {
        let (progress, log) = (self.get_progress(address), &self.raft.raft_log);
        environment.is_live(address.node)
            && (progress.matched < log.last_index()
                || progress.committed_index < log.committed
                || progress.state == ProgressState::Snapshot
                || self.leadership.followers[&address].fault.is_some())
    }

    fn advance_probes(&mut self, environment: &Environment) {
        if self.leadership.probe_deadline.take_if(|deadline| *deadline <= environment.now).is_some()
        {
            let followers: Vec<_> = self.leadership.followers.keys().copied().collect();
            followers.into_iter().for_each(|follower| self.probe_if_stalled(environment, follower));
        }
        let mut followers = self.leadership.followers.keys();
        if self.leadership.probe_deadline.is_none()
            && followers.any(|&follower| self.is_follower_outdated(environment, follower))
        {
            self.leadership.probe_deadline = Some(environment.get_retransmit_deadline());
            self.leadership.recent_commit_index = self.raft.raft_log.committed;
            for (&raft_id, progress) in self.raft.prs().iter() {
                let follower = self.leadership.followers.entry(Address::from_raft_id(raft_id));
                follower.and_modify(|follower| follower.previous_match_index = progress.matched);
            }
        }
        if let Some(deadline) = self.leadership.probe_deadline {
            self.schedule_step(deadline);
        }
    }

    fn probe_if_stalled(&mut self, environment: &Environment, address: Address) {
        let is_outdated = self.is_follower_outdated(environment, address);
        let match_index = self.get_progress(address).matched;
        let Some(follower) = self.leadership.followers.get_mut(&address) else { return };
        if !is_outdated || match_index > follower.previous_match_index {
            follower.stalled_interval_count = 0;
            return;
        }
        follower.stalled_interval_count = follower.stalled_interval_count.wrapping_add(1);
        let count = follower.stalled_interval_count;
        if count.is_power_of_two() || count.is_multiple_of(MAX_PROBE_PERIOD) {
            self.send_probe(environment, address);
        }
    }

    /// The last entry that every follower in steady replication has acknowledged.
    pub(super) fn get_replicated_index(&self) -> u64 {
        let followers = self.leadership.followers.keys();
        followers
            .map(|&follower| self.get_progress(follower))
            .filter(|progress| progress.state == ProgressState::Replicate)
            .fold(u64::MAX, |index, progress| index.min(progress.matched))
    }

    /// The index after which the log is retained, so that followers can catch up from it.
    pub(super) fn get_retained_index(&self, environment: &Environment) -> u64 {
        let log = self.raft.store();
        let indexes = self.leadership.followers.iter().filter_map(|(&address, follower)| {
            let index = self.get_progress(address).matched.max(follower.snapshot_index);
            let divisor = if environment.is_live(address.node) { 1 } else { 4 };
            let max_bytes =
                environment.config.max_retained_bytes.max(follower.snapshot_bytes) / divisor;
            let max_bytes = max_bytes.min(environment.retention_capacity_bytes);
            (index >= log.get_base().index && log.get_bytes_after(index) <= max_bytes)
                .then_some(index)
        });
        indexes.min().unwrap_or(u64::MAX)
    }
}

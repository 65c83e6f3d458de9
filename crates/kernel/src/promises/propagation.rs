//! Tracks each outcome until it is in the inboxes of all its waiters, through any followers and shards,
//! so that the termination proof of its *decider* can wait for that.
//!
//! A channel names the decider of each outcome. A shard that cannot serve all waiters at once gives that
//! decider a local ID, which is the decider of whatever the outcome causes. While work of that ID remains,
//! every frame to the source lists the decider, so no acknowledgement arrives without that fact. Each hop
//! has its own ID, so an outcome that returns to a shard does not wait for itself.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_types::ShardId;

use crate::{
    Kernel,
    identity::{HolderId, Sender},
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        rows::Propagation,
        schema::{PeerPropagationKey, PropagationKey},
    },
};

/// The decider of the settlements that format version 2 queued. Every proof waits for it.
pub const UNKNOWN_DECIDER: HolderId = HolderId { counter: u64::MAX, ..HolderId::KERNEL };
const QUERY_TASK: Task = Task::for_shard(TaskKind::PropagationQueries, WorkClass::Foreground);

#[derive(Default)]
pub struct Propagations {
    /// The decider of the outcome that is being passed on. `None` stands for the running task's owner.
    current_decider: Option<Sender>,
    /// The key of each [`Propagation`], by its source. No component has the epoch of these IDs.
    local_ids: BTreeMap<Sender, HolderId>,
    last_counter: u64,
    /// The contents of `peer_propagations`.
    peer_reports: BTreeSet<(HolderId, ShardId)>,
}

impl Propagations {
    /// Whether a peer is passing on an outcome of `decider`.
    pub fn is_reported(&self, decider: HolderId) -> bool {
        let first = self.peer_reports.range((decider, ShardId(0))..).next();
        first.is_some_and(|(reported, _)| *reported == decider)
    }
}

impl Kernel {
    pub(crate) fn load_propagations(&mut self) {
        for key @ PropagationKey(local_id) in self.store.load_table() {
            let source = self.store.get(key).expect("row was just loaded").source;
            self.propagations.local_ids.insert(source, local_id);
            self.propagations.last_counter = local_id.counter;
        }
        for key @ PeerPropagationKey(peer) in self.store.load_table() {
            let deciders = self.store.get(key).expect("row was just loaded");
            self.propagations.peer_reports.extend(deciders.iter().map(|decider| (*decider, peer)));
            self.wake_task(QUERY_TASK);
        }
    }

    /// Attributes the outcomes that `action` passes on to `decider`.
    pub(crate) fn run_for_decider(&mut self, decider: Sender, action: impl FnOnce(&mut Self)) {
        let previous = self.propagations.current_decider.replace(decider);
        action(self);
        self.propagations.current_decider = previous;
    }

    pub(super) fn get_current_decider(&self) -> Sender {
        let producer = Sender { shard: self.shard, holder: self.channels.get_producer() };
        self.propagations.current_decider.unwrap_or(producer)
    }

    /// Returns this shard's ID for the current decider. One of another shard gets it on demand.
    pub(crate) fn obtain_decider_id(&mut self) -> HolderId {
        let Propagations { current_decider, local_ids, last_counter, .. } = &mut self.propagations;
        let Some(source) = *current_decider else { return self.channels.get_producer() };
        if source.shard == self.shard || source.holder == HolderId::KERNEL {
            return source.holder;
        }
        *local_ids.entry(source).or_insert_with(|| {
            *last_counter += 1;
            let local_id = HolderId { counter: *last_counter, ..HolderId::KERNEL };
            let row = Propagation { source, last_segments: BTreeMap::new() };
            self.store.insert(PropagationKey(local_id), row);
            local_id
        })
    }

    /// An outcome of `decider` has entered the segment `sequence` of the channel to `peer`.
    pub(crate) fn record_sent_outcome(&mut self, decider: HolderId, peer: ShardId, sequence: u64) {
        if self.propagations.local_ids.is_empty() {
            return;
        }
        if let Some(row) = self.store.get_mut(PropagationKey(decider)) {
            row.last_segments.insert(peer, sequence);
        }
    }

    /// Some work of `decider` has ended. A spurious call is harmless.
    pub(crate) fn report_propagation_progress(&mut self, decider: HolderId) {
        match self.store.get(PropagationKey(decider)).map(|row| row.source.shard) {
            Some(_) if self.is_propagating(decider) => {}
            Some(source) => self.channels.schedule_urgent_frame(source),
            None if decider == UNKNOWN_DECIDER => self.resume_waiting_sweeps(),
            None => self.resume_waiting_sweep(decider),
        }
    }

    /// Returns the deciders that a frame to `peer` lists, and forgets its other ones.
    pub(crate) fn collect_propagating_deciders(&mut self, peer: ShardId) -> Vec<HolderId> {
        let first = Sender { shard: peer, holder: HolderId::KERNEL };
        let entries = self.propagations.local_ids.range(first..);
        let entries = entries.take_while(|(source, _)| source.shard == peer);
        let mut deciders = Vec::new();
        for (source, local_id) in Vec::from_iter(entries.map(|(source, id)| (*source, *id))) {
            if self.is_propagating(local_id) {
                deciders.push(source.holder);
            } else {
                self.propagations.local_ids.remove(&source);
                self.store.delete(PropagationKey(local_id));
            }
        }
        deciders
    }

    fn is_propagating(&mut self, local_id: HolderId) -> bool {
        let row = self.store.get(PropagationKey(local_id)).expect("local ID has a row");
        let mut segments = row.last_segments.iter();
        segments.any(|(peer, sequence)| self.channels.is_unacknowledged(*peer, *sequence))
            || self.settlements.has_groups(local_id)
            || self.find_backlogged_peer(local_id).is_some()
            || self.propagations.is_reported(local_id)
    }

    /// `deciders` is the list in a frame of `peer` that has its latest acknowledgement.
    pub(crate) fn receive_propagating_deciders(&mut self, peer: ShardId, deciders: Vec<HolderId>) {
        let key = PeerPropagationKey(peer);
        if self.store.get(key.clone()).map_or(deciders.is_empty(), |stored| *stored == deciders) {
            return;
        }
        let previous_deciders = self.store.remove(key.clone()).unwrap_or_default();
        for decider in &previous_deciders {
            self.propagations.peer_reports.remove(&(*decider, peer));
        }
        self.propagations.peer_reports.extend(deciders.iter().map(|decider| (*decider, peer)));
        for decider in previous_deciders {
            if !self.propagations.is_reported(decider) {
                self.report_propagation_progress(decider);
            }
        }
        if !deciders.is_empty() {
            self.store.insert(key, deciders);
            self.wake_task_at(QUERY_TASK, self.now.monotonic + self.config.retransmit_timeout);
        }
    }

    /// Requests a frame from each peer that lists a decider, because its last one may have been lost.
    pub(crate) fn run_propagation_query_step(&mut self) -> TaskState {
        let reports = &self.propagations.peer_reports;
        for &(_, peer) in reports {
            self.channels.get_signals_mut(peer).needs_prompt_ack = true;
        }
        let query_time = self.now.monotonic + self.config.retransmit_timeout;
        TaskState::from_deadline((!reports.is_empty()).then_some(query_time))
    }
}

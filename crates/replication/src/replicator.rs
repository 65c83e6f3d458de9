//! The public interface: all groups of one worker thread.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use vatwork_storage::{LogSequence, LogStore, StateStore};
use vatwork_types::{
    DiskSpace, MonotonicTime, NodeId, ShardId,
    backup::{CutId, LogPosition},
    status::ReplicaRole,
};

use crate::{
    ChangeReader, ChangesError, Event, Message, OpenError, OverrideError, ReplicaStatus,
    ReplicationConfig, SnapshotReservations, TransferReason, WaitReason,
    bootstrap::Bootstrap,
    environment::Environment,
    membership::Target,
    record::ReplicaRecord,
    replica::Replica,
    slot::{Slot, SlotState},
};

/// How long truncation waits for the flush that it has requested before it tries again.
const FLUSH_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Replaces [`FLUSH_RETRY_INTERVAL`] while proposals wait for truncation.
const URGENT_FLUSH_RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node is not the ready leader of shard={shard}")]
pub struct NotLeader {
    pub shard: ShardId,
}

/// The replicas of a set of shards. Several replicators with disjoint shards may share one log and
/// one state store.
///
/// Call [`run_step`](Self::run_step) after any input, when an [awaited sync](Self::awaits_sync) ends and
/// at the [deadline](Self::get_next_deadline); then drain the messages and events.
pub struct Replicator {
    environment: Environment,
    slots: BTreeMap<ShardId, Slot>,
    /// Set while truncation waits for a flush.
    truncation_deadline: Option<MonotonicTime>,
    /// Whether the entries that wait for truncation take too much of the disk's free space.
    is_truncation_urgent: bool,
}

impl Replicator {
    /// `boot_id` must differ at each start of the process, even if its disk is rolled back. It
    /// also seeds the nonces and election delays.
    ///
    /// The caller first clears every shard of `state` that `log` does not list. Such rows are never
    /// read, but nothing else would free them.
    pub fn new(
        config: ReplicationConfig,
        node: NodeId,
        boot_id: u64,
        log: Arc<dyn LogStore>,
        state: Arc<dyn StateStore>,
    ) -> Self {
        let environment = Environment::new(config, node, boot_id, log, state);
        Self {
            environment,
            slots: BTreeMap::new(),
            truncation_deadline: None,
            is_truncation_urgent: false,
        }
    }

    /// Replicators that share a disk must share `reservations`, before their first input.
    pub fn set_snapshot_reservations(&mut self, reservations: SnapshotReservations) {
        self.environment.snapshot_reservations = reservations;
    }

    /// Loads a shard that the log lists. It must precede every other input for that shard.
    pub fn open_replica(&mut self, now: MonotonicTime, shard: ShardId) -> Result<(), OpenError> {
        self.environment.now = now;
        let previous = self.slots.insert(shard, Slot::open(&mut self.environment, shard)?);
        assert!(previous.is_none(), "shard={shard} was opened after it had been used");
        Ok(())
    }

    /// Creates the local initial voter of a new group, once all of `initial_nodes` confirm that the
    /// group has no history. It is safe to repeat, after a restart or the loss of the disk too.
    ///
    /// `initial_nodes` must be the same in every call for `shard`, on every node.
    pub fn bootstrap_group(
        &mut self,
        now: MonotonicTime,
        shard: ShardId,
        initial_nodes: &BTreeSet<NodeId>,
        preferred_leader: NodeId,
    ) {
        let environment = &mut self.environment;
        environment.now = now;
        if !initial_nodes.contains(&environment.node) {
            return;
        }
        let slot = self.slots.entry(shard).or_insert_with(|| Slot::new(shard));
        if slot.is_empty() {
            let bootstrap = Bootstrap::new(environment, shard, initial_nodes, preferred_leader);
            slot.state = SlotState::Bootstrapping(bootstrap);
        }
    }

    /// Lets a bootstrap in progress end without a minority of the initial nodes. The caller must know
    /// that this node has never had a replica of `shard`.
    pub fn allow_majority_bootstrap(&mut self, shard: ShardId) {
        if let Some(Slot { state: SlotState::Bootstrapping(bootstrap), .. }) =
            self.slots.get_mut(&shard)
        {
            bootstrap.is_disk_current = true;
        }
    }

    /// Deletes the local replica of a group that will never be used, or ends its bootstrap.
    pub fn abandon_group(&mut self, now: MonotonicTime, shard: ShardId) {
        self.environment.now = now;
        if let Some(slot) = self.slots.get_mut(&shard)
            && !matches!(slot.state, SlotState::Fenced)
        {
            slot.delete_replica(&mut self.environment, ReplicaRecord::default());
        }
    }

    /// Sets the nodes toward which the local replica moves the membership whenever it leads.
    /// Ignored if `nodes` is empty, if there is no local replica, or unless `version` exceeds that
    /// of every target that the replica knows. The initial nodes have version 0.
    pub fn set_target_nodes(
        &mut self,
        now: MonotonicTime,
        shard: ShardId,
        version: u64,
        nodes: &BTreeSet<NodeId>,
    ) {
        if let Some((replica, _)) = self.get_replica_mut(now, shard)
            && !nodes.is_empty()
        {
            replica.set_target(Target { version, nodes: nodes.clone() });
        }
    }

    /// Sets the nodes that may have joined the group since the local disk was written. A recovering
    /// replica that knows of no other voter needs their answers, and waits until `is_complete`.
    /// Initially there are none.
    pub fn set_possible_members(
        &mut self,
        now: MonotonicTime,
        shard: ShardId,
        nodes: BTreeSet<NodeId>,
        is_complete: bool,
    ) {
        if let Some((replica, _)) = self.get_replica_mut(now, shard) {
            replica.set_possible_members(nodes, is_complete);
        }
    }

    /// Makes the local replica ignore the leaders and candidates of every history below `number`,
    /// and not lead one itself. [`crate::FROZEN_HISTORY_NUMBER`] therefore keeps its log unchanged.
    pub fn set_min_history_number(&mut self, now: MonotonicTime, shard: ShardId, number: u64) {
        if let Some((replica, environment)) = self.get_replica_mut(now, shard) {
            replica.set_min_history_number(environment, number);
        }
    }

    /// Ends the local replica's leadership without choosing a successor.
    pub fn resign_leadership(&mut self, now: MonotonicTime, shard: ShardId) {
        if let Some((replica, environment)) = self.get_replica_mut(now, shard) {
            replica.resign_leadership(environment);
        }
    }

    /// Makes every replica query its group as it does after a restart. One that knows of no other
    /// voter then waits for [`Self::set_possible_members`].
    pub fn restart_recoveries(&mut self, now: MonotonicTime) {
        self.environment.now = now;
        for replica in self.slots.values_mut().filter_map(Slot::get_replica_mut) {
            replica.restart_recovery(&mut self.environment);
        }
    }

    /// Sets the nodes that elections and handovers choose first and second among equally suitable ones.
    pub fn set_preferred_leaders(&mut self, shard: ShardId, first: NodeId, second: Option<NodeId>) {
        if let Some(replica) = self.slots.get_mut(&shard).and_then(Slot::get_replica_mut) {
            (replica.preferred_leader, replica.preferred_successor) = (Some(first), second);
        }
    }

    /// Handovers prefer `nodes`, which are those of the primary failure domain.
    pub fn set_primary_nodes(&mut self, nodes: BTreeSet<NodeId>) {
        self.environment.primary_nodes = nodes;
    }

    /// While `peer` is suspected, the replicas that it leads look for another leader.
    pub fn set_peer_suspicion(&mut self, peer: NodeId, is_suspected: bool) {
        if !is_suspected {
            self.environment.suspected_peers.remove(&peer);
        } else if self.environment.suspected_peers.insert(peer) {
            for replica in self.slots.values_mut().filter_map(Slot::get_replica_mut) {
                replica.discard_leader_contact(peer);
            }
        }
    }

    /// Whether `peer` is up and not suspected.
    pub fn is_peer_responsive(&self, peer: NodeId) -> bool {
        self.environment.is_responsive(peer)
    }

    /// Reports that `peer` would serve slowly as a leader until `deadline`. Handovers then avoid
    /// it, or wait for it. Elections are not affected.
    pub fn mark_peer_ineligible(&mut self, peer: NodeId, deadline: MonotonicTime) {
        self.environment.ineligibility_deadlines.insert(peer, deadline);
    }

    /// Reports the share of time that `node`, which may be this one, loses to its machine or network.
    /// Handovers prefer a successor with a low share. Elections are not affected.
    pub fn set_starvation_percent(&mut self, node: NodeId, percent: u8) {
        match percent {
            0 => self.environment.starvation_percents.remove(&node),
            _ => self.environment.starvation_percents.insert(node, percent),
        };
    }

    pub fn get_starvation_percent(&self, node: NodeId) -> u8 {
        self.environment.get_starvation_percent(node)
    }

    /// See [`ReplicationConfig::min_batching_busy_percent`].
    pub fn set_machine_busy_percent(&mut self, percent: u8) {
        self.environment.machine_busy_percent = percent;
    }

    /// Whether `peer` loses clearly more time than this node.
    pub fn is_peer_starved(&self, peer: NodeId) -> bool {
        self.environment.is_starved(peer)
    }

    /// Whether a replica has yet to install a snapshot, or to apply many entries.
    pub fn is_catching_up(&self) -> bool {
        self.slots.values().filter_map(Slot::get_replica).any(Replica::is_catching_up)
    }

    /// Whether `shard` has a learner on a live node that has not refused its snapshot. A handover
    /// would restart that snapshot.
    pub fn has_live_learner(&self, shard: ShardId) -> bool {
        self.get_replica(shard).is_some_and(|replica| {
            replica.membership.iter_non_voters().any(|member| {
                self.environment.is_live(member.node) && !replica.has_refused_snapshot(member)
            })
        })
    }

    /// Starts handing leadership to `target`, or to the most suitable follower. Returns false if
    /// this node does not lead `shard`, or no such live and current voter exists.
    pub fn transfer_leadership(
        &mut self,
        now: MonotonicTime,
        shard: ShardId,
        target: Option<NodeId>,
    ) -> bool {
        let reason = target.map_or(TransferReason::Shutdown, |_| TransferReason::Failback);
        self.get_replica_mut(now, shard).is_some_and(|(replica, environment)| {
            replica.start_handover(environment, target, reason)
        })
    }

    /// The followers to which [`Self::yield_leadership`] can hand `shard`, from the most preferred.
    pub fn list_successors(&self, shard: ShardId) -> Vec<NodeId> {
        let replica = self.get_replica(shard);
        replica.map_or_else(Vec::new, |replica| replica.list_successors(&self.environment))
    }

    /// Returns whether a handover to `successor` has started. None starts just before a long step, which
    /// would delay this node's vote until the handover had become an election.
    pub fn yield_leadership(
        &mut self,
        now: MonotonicTime,
        shard: ShardId,
        successor: NodeId,
        reason: TransferReason,
    ) -> bool {
        !self.slots.values().filter_map(Slot::get_replica).any(Replica::awaits_long_step)
            && self.get_replica_mut(now, shard).is_some_and(|(replica, environment)| {
                replica.start_handover(environment, Some(successor), reason)
            })
    }

    /// For a replica that has just been opened. The caller must know that it was not recovering when it
    /// was closed, and that its disk is unchanged since.
    pub fn skip_recovery(&mut self, now: MonotonicTime, shard: ShardId) {
        if let Some((replica, environment)) = self.get_replica_mut(now, shard) {
            replica.skip_recovery(environment);
        }
    }

    /// Ends the wait for recovery answers, on the operator's word that the disk was not rolled
    /// back. If it was, committed entries can be lost. Returns false if there was no such wait.
    pub fn vouch_for_disk(
        &mut self,
        now: MonotonicTime,
        shard: ShardId,
        is_disk_copied: bool,
    ) -> Result<bool, OverrideError> {
        self.get_replica_mut(now, shard).map_or(Ok(false), |(replica, environment)| {
            replica.vouch_for_disk(environment, is_disk_copied)
        })
    }

    /// Starts the history `number`, in which the local replica is the only member. The group then
    /// grows back to its target nodes, and any other replica deletes its data. Committed entries
    /// that the local replica lacks are lost. It is safe to repeat.
    ///
    /// The caller guarantees that no other replica starts that history, and that no replica of an
    /// earlier one can commit and reach this node.
    pub fn force_sole_voter(
        &mut self,
        now: MonotonicTime,
        shard: ShardId,
        number: u64,
    ) -> Result<(), OverrideError> {
        let (replica, environment) =
            self.get_replica_mut(now, shard).ok_or(OverrideError::MissingState)?;
        replica.force_sole_voter(environment, number)
    }

    /// Reports that `peer` is up with `boot_id`, or down. Every peer starts as down.
    pub fn set_peer_liveness(&mut self, now: MonotonicTime, peer: NodeId, boot_id: Option<u64>) {
        self.environment.now = now;
        let previous_boot_id = match boot_id {
            Some(boot_id) => self.environment.live_peers.insert(peer, boot_id),
            None => self.environment.live_peers.remove(&peer),
        };
        if previous_boot_id != boot_id {
            for replica in self.slots.values_mut().filter_map(Slot::get_replica_mut) {
                replica.handle_liveness_change(&self.environment, peer);
            }
        }
    }

    /// The nodes whose liveness the local replicas depend on.
    pub fn get_peer_nodes(&self) -> BTreeSet<NodeId> {
        let mut nodes = BTreeSet::new();
        for slot in self.slots.values() {
            match &slot.state {
                SlotState::Bootstrapping(bootstrap) => nodes.extend(&bootstrap.initial_nodes),
                SlotState::Active(replica) => {
                    nodes.extend(replica.membership.members.keys());
                    nodes.extend(replica.get_leader().map(|leader| leader.node));
                }
                _ => {}
            }
        }
        nodes.remove(&self.environment.node);
        nodes
    }

    /// Handles a message for any shard of this replicator, with or without a local replica.
    pub fn handle_message(&mut self, now: MonotonicTime, from: NodeId, message: Message) {
        self.environment.now = now;
        let shard = message.shard;
        if !message.is_valid() {
            return tracing::warn!(%shard, %from, "dropped an invalid replication message");
        }
        let slot = self.slots.entry(shard).or_insert_with(|| Slot::new(shard));
        slot.handle_message(&mut self.environment, from, message);
        if slot.is_empty() {
            self.slots.remove(&shard);
        }
    }

    /// Appends the encoded `write_set`, of any size, and returns the index at which it takes effect.
    pub fn propose(&mut self, shard: ShardId, write_set: Bytes) -> Result<u64, NotLeader> {
        let replica = self.slots.get_mut(&shard).and_then(Slot::get_replica_mut);
        let config = &self.environment.config;
        replica
            .and_then(|replica| replica.propose_write_set(config, write_set))
            .ok_or(NotLeader { shard })
    }

    /// Whether the host should stop proposing for now, to keep memory and the log bounded.
    pub fn is_congested(&self, shard: ShardId) -> bool {
        self.is_truncation_urgent
            || self
                .get_replica(shard)
                .is_some_and(|replica| replica.is_congested(&self.environment.config))
    }

    /// Does a bounded amount of work for each group that has any, and submits one log batch.
    pub fn run_step(&mut self, now: MonotonicTime) {
        self.environment.now = now;
        self.environment.log.poll_completions();
        for slot in self.slots.values_mut() {
            slot.run_step(&mut self.environment);
        }
        self.truncate_logs();
        self.environment.log.submit_batch();
    }

    /// When `run_step` next has work, apart from log completions. `None` means idle.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        if self.environment.log.has_unsubmitted_records() {
            return Some(self.environment.now);
        }
        self.slots
            .values()
            .filter_map(Slot::get_next_deadline)
            .chain(self.truncation_deadline)
            .min()
    }

    /// Whether a step is due when the log's durable sequence advances. A leader's sync usually ends
    /// before any acknowledgement arrives, and that acknowledgement's step then finds it.
    pub fn awaits_sync(&self) -> bool {
        self.environment.log.has_awaited_records()
            || self.slots.values().filter_map(Slot::get_replica).any(Replica::awaits_own_entries)
    }

    pub fn poll_message(&mut self) -> Option<(NodeId, Message)> {
        self.environment.messages.pop_front()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.environment.events.pop_front()
    }

    pub fn get_leader(&self, shard: ShardId) -> Option<NodeId> {
        Some(self.get_replica(shard)?.get_leader()?.node)
    }

    /// Limits the entries that each group retains for lagging followers. The limit falls as the disk
    /// fills, so that any number of groups leave half of its reserve free. Incoming snapshots must fit
    /// into `disk_space` too.
    pub fn set_disk_space(&mut self, disk_space: DiskSpace) {
        self.environment.disk_space = disk_space;
        let usable_bytes =
            disk_space.get_free_bytes().saturating_sub(disk_space.get_reserve_bytes() / 2);
        self.environment.retention_capacity_bytes = usable_bytes / 2;
    }

    /// The shards for which [`get_status`](Self::get_status) has a result.
    pub fn list_shards(&self) -> Vec<ShardId> {
        let slots = self.slots.iter().filter(|(_, slot)| {
            matches!(
                slot.state,
                SlotState::Active(_) | SlotState::Bootstrapping(_) | SlotState::Fenced
            )
        });
        slots.map(|(&shard, _)| shard).collect()
    }

    /// `None` unless `shard` has a local replica or is being bootstrapped.
    pub fn get_status(&self, shard: ShardId) -> Option<ReplicaStatus> {
        match &self.slots.get(&shard)?.state {
            SlotState::Active(replica) => Some(replica.get_status()),
            SlotState::Bootstrapping(bootstrap) => Some(bootstrap.get_status()),
            SlotState::Fenced => Some(ReplicaStatus {
                shard,
                role: ReplicaRole::Learner,
                waiting_for: Some(WaitReason::FencedHistory),
                ..ReplicaStatus::default()
            }),
            _ => None,
        }
    }

    /// Returns the last entry that the leader's rows of `shard` reflect, and proposes its marker.
    /// The position is valid once a later proposal has committed.
    pub fn mark_applied_position(&mut self, shard: ShardId, cut: CutId) -> Option<LogPosition> {
        let replica = self.slots.get_mut(&shard).and_then(Slot::get_replica_mut)?;
        Some(replica.mark_applied_position(&self.environment.config, cut))
    }

    /// Returns a reader of the writes of the committed entries after `from` up to `to`.
    pub fn open_changes(
        &self,
        shard: ShardId,
        from: LogPosition,
        to: LogPosition,
    ) -> Result<ChangeReader, ChangesError> {
        self.get_replica(shard).ok_or(ChangesError::MissingEntries)?.open_changes(from, to)
    }

    /// Retains the entries after each of `indexes` for as long as they fit the limit for a lagging
    /// follower, whether or not the replica leads. Replaces the previous `indexes`.
    pub fn set_feed_indexes(&mut self, shard: ShardId, indexes: Vec<u64>) {
        if let Some(replica) = self.slots.get_mut(&shard).and_then(Slot::get_replica_mut) {
            replica.set_feed_indexes(indexes);
        }
    }

    /// The oldest batch of any replica that the log has yet to sync.
    pub fn find_oldest_unsynced_sequence(&self) -> Option<LogSequence> {
        self.environment.log.find_oldest_unsynced_sequence()
    }

    fn get_replica(&self, shard: ShardId) -> Option<&Replica> {
        self.slots.get(&shard)?.get_replica()
    }

    fn get_replica_mut(
        &mut self,
        now: MonotonicTime,
        shard: ShardId,
    ) -> Option<(&mut Replica, &mut Environment)> {
        self.environment.now = now;
        Some((self.slots.get_mut(&shard)?.get_replica_mut()?, &mut self.environment))
    }

    /// The size of the reclaimable entries beyond `max_log_bytes`.
    fn get_excess_log_bytes(&self) -> u64 {
        let replicas = self.slots.values().filter_map(Slot::get_replica);
        let reclaimable_bytes: u64 = replicas.map(Replica::get_reclaimable_bytes).sum();
        reclaimable_bytes.saturating_sub(self.environment.config.max_log_bytes)
    }

    /// Requests a flush only if the flushes that the state store does by itself are not enough.
    fn truncate_logs(&mut self) {
        let now = self.environment.now;
        let max_excess_bytes = self.environment.retention_capacity_bytes / 4;
        let mut excess_bytes = self.get_excess_log_bytes();
        let has_become_urgent = !self.is_truncation_urgent && excess_bytes > max_excess_bytes;
        self.truncation_deadline.take_if(|deadline| *deadline <= now || has_become_urgent);
        if self.truncation_deadline.is_none() && excess_bytes > 0 {
            for replica in self.slots.values_mut().filter_map(Slot::get_replica_mut) {
                replica.truncate_log(&mut self.environment);
            }
            excess_bytes = self.get_excess_log_bytes();
            if excess_bytes > 0 {
                self.environment.state.request_flush();
                let interval = match excess_bytes > max_excess_bytes {
                    true => URGENT_FLUSH_RETRY_INTERVAL,
                    false => FLUSH_RETRY_INTERVAL,
                };
                self.truncation_deadline = Some(now + interval);
            }
        }
        self.is_truncation_urgent = excess_bytes > max_excess_bytes;
    }
}

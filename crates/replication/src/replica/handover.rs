//! Leadership transfer: on request, before the leader's own removal, when its disk stalls, and
//! when the host has found a faster voter.
//!
//! A successor that has the whole log can still be slow to serve, for example until it has compiled
//! its modules. The host reports such a node as ineligible. See `journal/design/replica-moves.md`.

use std::cmp::Reverse;

use bytes::Bytes;
use vatwork_storage::EntryKind;
use vatwork_types::{MonotonicTime, NodeId};

use super::Replica;
use crate::{environment::Environment, membership::Address, planner::Health};

/// The pause after a failed handover, in multiples of `transfer_timeout`.
const RETRY_INTERVAL_FACTOR: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferReason {
    Shutdown,
    /// To the preferred leader, or to its successor.
    Failback,
    Starvation,
    Load,
    Removal,
    /// The leader's disk has stalled, or its state is missing or damaged.
    Storage,
}

pub(super) struct Handover {
    successor: Address,
    deadline: MonotonicTime,
    /// When to send the next `TimeoutNow`, provided that the successor has the whole log.
    request_time: MonotonicTime,
    /// The entries proposed since the handover began. They are appended if it fails.
    pub deferred_entries: Vec<(EntryKind, Bytes)>,
}

impl Replica {
    /// The other voters whose logs are current.
    fn iter_successors(&self, environment: &Environment) -> impl Iterator<Item = Address> {
        self.membership.iter_voters().filter(|&voter| {
            voter != self.address && self.get_health(environment, voter) == Health::Current
        })
    }

    /// The most suitable current voter, on `node` if given.
    fn choose_successor(&self, environment: &Environment, node: Option<NodeId>) -> Option<Address> {
        self.iter_successors(environment)
            .filter(|voter| node.is_none_or(|node| node == voter.node))
            .max_by_key(|&voter| {
                (
                    self.get_target().nodes.contains(&voter.node),
                    self.is_eligible(environment, voter),
                    !environment.is_starved(voter.node),
                    environment.primary_nodes.contains(&voter.node),
                    self.preferred_leader == Some(voter.node),
                    self.preferred_successor == Some(voter.node),
                    Reverse(environment.get_starvation_percent(voter.node)),
                    self.get_progress(voter).matched,
                )
            })
    }

    /// A promoted learner ignores `TimeoutNow` until it knows that its promotion is committed.
    fn is_eligible(&self, environment: &Environment, voter: Address) -> bool {
        environment.is_eligible(voter.node)
            && self.get_progress(voter).committed_index >= self.membership.position.index
    }

    /// Returns whether a handover to `node`, or to any node if it is `None`, is now in progress.
    pub fn start_handover(
        &mut self,
        environment: &Environment,
        node: Option<NodeId>,
        reason: TransferReason,
    ) -> bool {
        if let Some(handover) = &self.leadership.handover {
            return node.is_none_or(|node| node == handover.successor.node);
        }
        let Some(successor) = self.choose_successor(environment, node) else { return false };
        tracing::info!(shard = %self.shard, successor = %successor.node, ?reason, "transferring leadership");
        self.leadership.handover = Some(Handover {
            successor,
            deadline: environment.now + environment.config.transfer_timeout,
            request_time: environment.now,
            deferred_entries: Vec::new(),
        });
        self.schedule_immediate_step();
        true
    }

    /// Starts a handover, unless one has failed recently: each failure delays proposals.
    fn start_automatic_handover(&mut self, environment: &Environment, reason: TransferReason) {
        if environment.now < self.leadership.next_handover_time {
            self.schedule_step(self.leadership.next_handover_time);
        } else {
            self.start_handover(environment, None, reason);
        }
    }

    /// The voters to which an optional handover could start now, in the order of their ranks. Those outside
    /// the primary domain are listed only if it has none.
    pub fn list_successors(&self, environment: &Environment) -> Vec<NodeId> {
        let leadership = &self.leadership;
        if leadership.handover.is_some() || environment.now < leadership.next_handover_time {
            return Vec::new();
        }
        let voters = self.iter_successors(environment).filter(|&voter| {
            self.get_target().nodes.contains(&voter.node) && self.is_eligible(environment, voter)
        });
        let mut nodes = Vec::from_iter(voters.map(|voter| voter.node));
        let is_primary = |node: &NodeId| environment.primary_nodes.contains(node);
        if nodes.iter().any(is_primary) {
            nodes.retain(is_primary);
        }
        nodes.sort_by_key(|&node| self.get_rank(node));
        nodes
    }

    /// A leader that is being removed still serves well, so it waits for an eligible successor. It
    /// waits for the preferred leader in particular, which saves a second handover.
    pub(super) fn start_removal_handover(&mut self, environment: &Environment) {
        let timeout = environment.config.successor_timeout;
        let deadline = *self.leadership.successor_deadline.get_or_insert(environment.now + timeout);
        let preferred_node = self.preferred_leader.filter(|&node| {
            let mut voters = self.membership.iter_voters().filter(|&voter| voter != self.address);
            voters.any(|voter| {
                voter.node == node && self.get_health(environment, voter).is_available()
            })
        });
        let successor = self.choose_successor(environment, preferred_node);
        if deadline <= environment.now
            || successor.is_some_and(|voter| self.is_eligible(environment, voter))
        {
            self.start_automatic_handover(environment, TransferReason::Removal);
        } else {
            self.schedule_step(environment.get_retransmit_deadline());
        }
    }

    /// Whether the followers commit without this leader's disk, and have done so for too long.
    ///
    /// Above `max_unsynced_bytes` the group is congested, so the timeout is no longer than a handover
    /// may take. It is not zero: one large write set exceeds that size on a healthy disk too.
    fn check_disk_stall(&mut self, environment: &Environment) -> bool {
        if self.raft.raft_log.committed <= self.raft.raft_log.persisted {
            return false;
        }
        let (config, now) = (&environment.config, environment.now);
        let sync_delay = self.persistence.get_sync_delay(now);
        if self.get_unsynced_bytes() > config.max_unsynced_bytes {
            if sync_delay >= config.transfer_timeout {
                return true;
            }
            // A congested group has no proposal that would cause the next step.
            self.schedule_step(now + (config.transfer_timeout - sync_delay));
        }
        sync_delay > config.disk_stall_timeout
    }

    pub(super) fn advance_handover(&mut self, environment: &Environment) {
        let now = environment.now;
        if let Some(handover) =
            self.leadership.handover.take_if(|handover| handover.deadline <= now)
        {
            tracing::warn!(shard = %self.shard, "leadership transfer timed out");
            self.leadership.next_handover_time =
                now + environment.config.transfer_timeout * RETRY_INTERVAL_FACTOR;
            for (kind, payload) in handover.deferred_entries {
                self.append_entry(kind, payload);
            }
            self.schedule_immediate_step();
        }
        if !self.has_state || self.check_disk_stall(environment) {
            self.start_automatic_handover(environment, TransferReason::Storage);
        }
        let Some(mut handover) = self.leadership.handover.take() else { return };
        // Waiting for the last entry to be applied lets the host answer every request that it took.
        let log = &self.raft.raft_log;
        if self.get_progress(handover.successor).matched.min(log.applied) == log.last_index() {
            if handover.request_time <= now {
                handover.request_time = environment.get_retransmit_deadline();
                self.raft.send_timeout_now(handover.successor.to_raft_id());
            }
            self.schedule_step(handover.request_time);
        }
        self.schedule_step(handover.deadline);
        self.leadership.handover = Some(handover);
    }
}

//! Decides when a node whose scrub has found damage stops to repair its store.
//!
//! The repair restarts the node and discards the rows of each damaged shard. Until then the node
//! serves whatever is readable, so it waits while the restart would stop a group, and for good if no
//! peer has an intact copy.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatwork_types::{MonotonicTime, NodeId, Now, ShardId, status::ReplicaSummary};

use super::{Host, eligibility::ANNOUNCEMENT_LIFETIME};
use crate::{wire::PeerMessage, worker::Command};

/// Damaged nodes start this far apart, so that each one hears of the others' shutdowns.
const START_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Repair {
    /// `Some` while the store needs a repair: the shards whose rows are unreadable.
    damaged_shards: Option<BTreeSet<ShardId>>,
    /// What each damaged peer has announced, and when that expires.
    damaged_peers: BTreeMap<NodeId, (BTreeSet<ShardId>, MonotonicTime)>,
    /// Until its deadline, a peer is compiling, catching up or shutting down.
    busy_peers: BTreeMap<NodeId, MonotonicTime>,
    /// Since when nothing has blocked the repair.
    unblocked_time: Option<MonotonicTime>,
    waiting_for: Option<String>,
    has_started: bool,
}

impl Repair {
    pub(super) fn handle_busy_peer(&mut self, peer: NodeId, deadline: MonotonicTime) {
        self.busy_peers.insert(peer, deadline);
    }
}

impl Host {
    /// `Some` requests a repair that loses the rows of `damaged_shards`. `None` withdraws it.
    pub fn set_store_damage(&mut self, damaged_shards: Option<BTreeSet<ShardId>>) {
        self.repair.damaged_shards = damaged_shards;
    }

    /// Whether the host has begun a shutdown, after which the driver repairs the store.
    pub fn has_repair_started(&self) -> bool {
        self.repair.has_started
    }

    /// Whether the store needs a repair that discards no rows, which suits any shutdown.
    pub fn needs_lossless_repair(&self) -> bool {
        self.repair.damaged_shards.as_ref().is_some_and(BTreeSet::is_empty)
    }

    pub fn describe_repair_wait(&self) -> Option<String> {
        self.repair.waiting_for.clone()
    }

    pub(super) fn handle_damaged_peer(
        &mut self,
        now: Now,
        peer: NodeId,
        shards: BTreeSet<ShardId>,
    ) {
        let deadline = now.monotonic + ANNOUNCEMENT_LIFETIME;
        if !shards.is_empty() {
            self.workers.broadcast_command(now, || Command::MarkIneligible { peer, deadline });
        }
        self.repair.damaged_peers.insert(peer, (shards, deadline));
    }

    pub(super) fn handle_repair_tick(&mut self, now: Now) {
        self.repair.damaged_peers.retain(|_, (_, deadline)| *deadline > now.monotonic);
        self.repair.busy_peers.retain(|_, deadline| *deadline > now.monotonic);
        let Some(shards) = self.repair.damaged_shards.clone().filter(|_| self.shutdown.is_none())
        else {
            (self.repair.unblocked_time, self.repair.waiting_for) = (None, None);
            return;
        };
        self.announce_to_peers(&PeerMessage::StoreDamaged { shards: shards.clone() });
        // A leader reads more rows than a follower, and all of them for a snapshot or a backup.
        if !shards.is_empty() {
            self.workers.broadcast_command(now, || Command::YieldLeaderships);
        }
        let replicas = self.workers.get_summary().replicas;
        self.repair.waiting_for = replicas.iter().find_map(|replica| {
            let reason = self.describe_repair_obstacle(replica, shards.contains(&replica.shard))?;
            Some(format!("shard={} {reason}", replica.shard))
        });
        if self.repair.waiting_for.is_some() {
            self.repair.unblocked_time = None;
            return;
        }
        let rank = self.repair.damaged_peers.range(..self.config.node).count() as u32;
        let unblocked_time = *self.repair.unblocked_time.get_or_insert(now.monotonic);
        if now.monotonic >= unblocked_time + START_INTERVAL * (rank + 1) {
            tracing::warn!(?shards, "handing leadership over to repair the store");
            self.repair.has_started = true;
            self.begin_shutdown(now);
        }
    }

    /// A restarted replica needs an answer from every voter, and a damaged one a peer's rows.
    fn describe_repair_obstacle(
        &self,
        replica: &ReplicaSummary,
        is_damaged: bool,
    ) -> Option<String> {
        let mut peers = replica.voters.iter().copied().filter(|&node| node != self.config.node);
        let has_intact_copy = |peer| {
            let announcement = self.repair.damaged_peers.get(&peer);
            announcement.is_none_or(|(shards, _)| !shards.contains(&replica.shard))
        };
        if is_damaged && !peers.clone().any(has_intact_copy) {
            Some("has no intact replica on another node".to_owned())
        } else if replica.waiting_for.is_some() || !replica.learners.is_empty() {
            Some("has a replica that is recovering or being added".to_owned())
        } else {
            let peer = peers.find(|peer| {
                !self.peers.is_up(*peer) || self.repair.busy_peers.contains_key(peer)
            })?;
            Some(format!("needs node={peer}, which is down, catching up or shutting down"))
        }
    }
}

//! A node runs kernels only while it holds a lease.
//!
//! Invariant: while a node holds a lease, its cluster map has every change that a
//! [lease quorum](LeaseQuorums) knew of [`LEASE_DURATION`] ago. So a removal or a revocation takes effect
//! everywhere, without any packet, once it has been in every quorum for that long.
//!
//! A lease counts from the time of its request, so a delayed grant cannot prolong it. A grant also
//! passes on its sender's own lease. Normally only the control group's nodes ask for a quorum, and each
//! renewal spreads along the gossip links, so that no node's cost grows with the cluster.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use vatwork_types::{
    MonotonicTime, NodeId, Now, ShardId,
    recovery::{LEASE_DURATION, LeaseQuorums},
};

use super::Host;
use crate::{MAX_CONTINUATION_GAP, count_ticks, wire::PeerMessage, worker::Command};

/// A node of the control group asks for a quorum once less than this remains.
const CONTROL_RENEWAL_THRESHOLD: Duration = Duration::from_secs(18);
/// Any other does so only if it has missed a renewal.
const RENEWAL_THRESHOLD: Duration = Duration::from_secs(14);
/// A node repeats its request to its gossip neighbours at this period. They answer it at each renewal.
const SUBSCRIPTION_TICK_COUNT: u32 = count_ticks(Duration::from_secs(12));
/// A smaller extension is a renewal that has arrived by a second path.
const MIN_RENEWAL_STEP: Duration = Duration::from_secs(1);
/// After this many ticks without a lease from the control group's nodes, a node also asks others.
const CONTROL_TICK_COUNT: u32 = 2;
/// The period of those requests after the first second.
const RETRY_TICK_COUNT: u32 = count_ticks(Duration::from_secs(1));

/// A grant echoes its request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LeaseRequest {
    boot_id: u64,
    /// On the requesting process's monotonic clock.
    send_time_us: u64,
    is_subscription: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LeaseGrant {
    request: LeaseRequest,
    /// The grant counts only once its receiver has a map of this version.
    map_version: u64,
    /// Of the sender's own lease, from the arrival of the request.
    remaining_ms: u32,
}

impl LeaseGrant {
    fn get_request_time(&self) -> MonotonicTime {
        MonotonicTime(self.request.send_time_us)
    }
}

#[derive(Default)]
pub(super) struct Lease {
    quorums: LeaseQuorums,
    /// The latest grant of each peer.
    grants: BTreeMap<NodeId, LeaseGrant>,
    expiry_time: MonotonicTime,
    /// The latest subscription of each peer, and when it arrived.
    subscriptions: BTreeMap<NodeId, (LeaseRequest, MonotonicTime)>,
    /// The `expiry_time` that the subscribers were last sent.
    published_expiry_time: MonotonicTime,
    /// What the workers were last told.
    is_held: bool,
    /// The ticks since the renewal became due.
    renewal_tick_count: u32,
    last_tick_time: Option<MonotonicTime>,
    pause_count: u64,
    last_pause_time: Option<MonotonicTime>,
}

impl Lease {
    pub(super) fn is_held(&self) -> bool {
        self.is_held
    }

    fn extend_expiry(&mut self, now: MonotonicTime, node: NodeId, map_version: u64) {
        self.grants.retain(|_, grant| grant.get_request_time() + LEASE_DURATION > now);
        let mut request_times = vec![(now, node)];
        for (&peer, grant) in
            self.grants.iter().filter(|(_, grant)| grant.map_version <= map_version)
        {
            let remainder = Duration::from_millis(grant.remaining_ms.into());
            self.expiry_time = self.expiry_time.max(grant.get_request_time() + remainder);
            request_times.push((grant.get_request_time(), peer));
        }
        request_times.sort_unstable();
        let mut grantors = BTreeSet::new();
        for (request_time, peer) in request_times.into_iter().rev() {
            grantors.insert(peer);
            if self.quorums.contains_quorum(&grantors) {
                self.expiry_time = self.expiry_time.max(request_time + LEASE_DURATION);
                return;
            }
        }
    }
}

impl Host {
    /// Changes with each restart, and with each pause that [`Self::detect_pause`] treats as one.
    pub(super) fn get_run_id(&self) -> u64 {
        self.config.boot_id.wrapping_add(self.lease.pause_count)
    }

    /// Treats a pause of a whole lease as a restart. The node may have been declared lost meanwhile,
    /// together with a lease quorum, so each replica needs an answer from every voter of its group.
    pub(super) fn detect_pause(&mut self, now: Now) {
        let continuation_time =
            (!self.config.continued_replicas.is_empty()).then_some(self.start_time);
        let previous_time = self.lease.last_tick_time.replace(now.monotonic).or(continuation_time);
        let duration = previous_time.map(|time| now.monotonic.duration_since(time));
        if let Some(duration) = duration.filter(|&duration| duration >= LEASE_DURATION) {
            tracing::warn!(
                ?duration,
                "the process was paused, so its replicas recover as after a restart"
            );
            self.lease.pause_count += 1;
            self.lease.last_pause_time = Some(now.monotonic);
            self.recovery.cancel_survey();
            self.workers.broadcast_command(now, || Command::RestartRecoveries);
            self.resend_possible_members(now);
        }
    }

    /// The replicas that have forgotten nothing, and are not recovering. After a pause, the workers'
    /// summaries may not show the recovery yet.
    pub fn list_continuable_replicas(&self, now: Now) -> BTreeSet<ShardId> {
        let is_recent = |time| now.monotonic.duration_since(time) < MAX_CONTINUATION_GAP;
        let is_continuous = self.lease.last_tick_time.is_some_and(is_recent)
            && !self.lease.last_pause_time.is_some_and(is_recent)
            && (self.lease.pause_count == 0 || !self.workers.has_stalled_thread());
        if is_continuous { self.workers.get_summary().recovered_shards } else { BTreeSet::new() }
    }

    pub(super) fn handle_lease_tick(&mut self, now: Now) {
        self.update_lease(now);
        if self.tick_count.is_multiple_of(SUBSCRIPTION_TICK_COUNT) {
            self.request_lease(now, self.gossip_neighbours.clone());
        }
        let mut peers = BTreeSet::from_iter(self.lease.quorums.iter_control_nodes());
        let is_control_node = peers.contains(&self.config.node);
        let threshold = if is_control_node { CONTROL_RENEWAL_THRESHOLD } else { RENEWAL_THRESHOLD };
        if self.lease.expiry_time >= now.monotonic + threshold {
            self.lease.renewal_tick_count = 0;
            return;
        }
        let tick_count = self.lease.renewal_tick_count;
        self.lease.renewal_tick_count += 1;
        if tick_count < RETRY_TICK_COUNT || tick_count.is_multiple_of(RETRY_TICK_COUNT) {
            if tick_count >= CONTROL_TICK_COUNT {
                peers.extend(self.lease.quorums.iter_sampled_nodes());
                peers.extend(
                    self.peers.iter_monitored_peers().chain(self.gossip_neighbours.iter().copied()),
                );
            }
            self.request_lease(now, peers);
        }
    }

    /// Follows each change of the map.
    pub(super) fn update_lease_quorums(&mut self, now: Now) {
        self.lease.quorums = LeaseQuorums::from_map(self.map_cache.get_map());
        self.update_lease(now);
        if !self.lease.is_held {
            self.request_lease(now, self.lease.quorums.iter_control_nodes().collect());
        }
    }

    pub(super) fn request_lease(&mut self, now: Now, peers: BTreeSet<NodeId>) {
        let (boot_id, send_time_us) = (self.config.boot_id, now.monotonic.0);
        for peer in peers.into_iter().filter(|&peer| peer != self.config.node) {
            let is_subscription = self.gossip_neighbours.contains(&peer);
            let request = LeaseRequest { boot_id, send_time_us, is_subscription };
            self.peers.expect_reply(peer);
            self.peers.send_message(peer, &PeerMessage::LeaseRequest(request));
        }
    }

    pub(super) fn handle_lease_request(&mut self, now: Now, peer: NodeId, request: LeaseRequest) {
        if request.is_subscription {
            self.lease.subscriptions.insert(peer, (request, now.monotonic));
        }
        self.send_grant(peer, request, now.monotonic);
    }

    fn send_grant(&mut self, peer: NodeId, request: LeaseRequest, arrival_time: MonotonicTime) {
        if self.map_cache.has_stored_map() && !self.is_removed(peer) {
            let map_version = self.map_cache.get_map().version;
            let remaining_ms =
                self.lease.expiry_time.duration_since(arrival_time).as_millis() as u32;
            let grant = LeaseGrant { request, map_version, remaining_ms };
            self.peers.send_message(peer, &PeerMessage::LeaseGrant(grant));
        }
    }

    pub(super) fn handle_lease_grant(&mut self, now: Now, peer: NodeId, grant: LeaseGrant) {
        if grant.request.boot_id == self.config.boot_id && grant.get_request_time() <= now.monotonic
        {
            self.lease.grants.insert(peer, grant);
            self.update_lease(now);
        }
    }

    fn update_lease(&mut self, now: Now) {
        let (node, map) = (self.config.node, self.map_cache.get_map());
        if self.map_cache.has_stored_map() && !map.removed_nodes.contains(&node) {
            self.lease.extend_expiry(now.monotonic, node, map.version);
        }
        let is_held = now.monotonic < self.lease.expiry_time;
        if std::mem::replace(&mut self.lease.is_held, is_held) != is_held {
            match is_held {
                true => tracing::info!("the node holds a lease"),
                false => tracing::warn!("the node's lease has expired, so it leads no shard"),
            }
            self.workers.broadcast_command(now, || Command::SetLease { is_held });
        }
        if self.lease.expiry_time >= self.lease.published_expiry_time + MIN_RENEWAL_STEP {
            self.lease.published_expiry_time = self.lease.expiry_time;
            self.lease.subscriptions.retain(|_, (_, time)| *time + LEASE_DURATION > now.monotonic);
            for (peer, (request, arrival_time)) in self.lease.subscriptions.clone() {
                self.send_grant(peer, request, arrival_time);
            }
        }
    }
}

//! A two-level tree for the frames of a *hub*: a node that needs a long batching interval, because
//! it exchanges frames with many peers. With the tree, it has links to only the square root of
//! that many, and so needs a much shorter interval. See `journal/design/fan-in.md`.
//!
//! The hub alone chooses the relays. A peer sends its frames back the way that the hub's last one
//! came. Relays keep no state, and either end sends directly again when replies stop.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use vatwork_types::{MonotonicTime, NodeId};

use crate::{TICK_INTERVAL, count_ticks};

/// A node becomes a hub when its batching interval exceeds this many round trips. The relay's hop
/// adds one round trip to a call.
const MIN_ROUND_TRIPS_PER_INTERVAL: u32 = 3;
/// The fewest peers of a hub. With 16, a tree has a quarter of the links.
const MIN_HUB_PEER_COUNT: usize = 16;
/// A tree remains for this long after it was last needed, and a peer remembers it for as long.
const RETENTION_TIME: Duration = Duration::from_secs(1);
/// A relay that is silent for this long after a frame is probed, and after twice that, suspended.
const RELAY_PROBE_DELAY: Duration = Duration::from_millis(25);
/// For a frame in return, which may be a delayed acknowledgement. It reveals a failure beyond the relay.
pub const REPLY_TIMEOUT: Duration = TICK_INTERVAL.saturating_mul(2);
const SUSPENSION_TIME: Duration = Duration::from_secs(5);

/// When a node is a hub. Only tests change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelayPolicy {
    UnderLoad,
    Never,
    /// The tree also has the monitored peers, so that a cluster of three nodes forms one.
    Always,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RelayChoice {
    pub relay: NodeId,
    /// The sender is a hub, so the receiver should use `relay` too.
    pub is_from_hub: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum RelayTimeout {
    ProbeDue {
        relay: NodeId,
    },
    /// The frames for `peer` may have been lost with their relay.
    RelayLost {
        peer: NodeId,
    },
    /// `peer` has not replied for [`REPLY_TIMEOUT`].
    PeerSilent {
        peer: NodeId,
    },
}

/// What decides whether a node is a hub.
pub struct FrameLoad {
    pub batching_interval: Duration,
    pub round_trip_time: Duration,
    /// The time in which the packet budget earns one packet.
    pub packet_period: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Awaited {
    /// Any packet of this relay.
    Relay(NodeId),
    /// The same, after a probe.
    ProbedRelay(NodeId),
    /// A relayed frame of this peer.
    Peer(NodeId),
}

pub struct Relays {
    policy: RelayPolicy,
    /// 0 unless this node is a hub.
    hub_ticks_left: u32,
    /// These two count the frames of the current tick, in both directions.
    frame_count: u32,
    active_peers: BTreeSet<NodeId>,
    /// The relay of each peer, while this node is a hub.
    tree: BTreeMap<NodeId, NodeId>,
    /// The relay through which each hub's last frame came, and when.
    hub_relays: BTreeMap<NodeId, (NodeId, MonotonicTime)>,
    deadlines: BTreeMap<Awaited, MonotonicTime>,
    /// No deadline is earlier.
    next_deadline: Option<MonotonicTime>,
    /// Until then, a node is neither used as a relay nor reached through one.
    suspension_ends: BTreeMap<NodeId, MonotonicTime>,
}

impl Relays {
    pub fn new(policy: RelayPolicy) -> Self {
        Self {
            policy,
            hub_ticks_left: 0,
            frame_count: 0,
            active_peers: BTreeSet::new(),
            tree: BTreeMap::new(),
            hub_relays: BTreeMap::new(),
            deadlines: BTreeMap::new(),
            next_deadline: None,
            suspension_ends: BTreeMap::new(),
        }
    }

    pub fn count_frame(&mut self, peer: NodeId) {
        self.frame_count += 1;
        if self.active_peers.len() < MIN_HUB_PEER_COUNT {
            self.active_peers.insert(peer);
        }
    }

    /// `None` if a frame for `peer` goes directly.
    pub fn choose_relay(
        &mut self,
        now: MonotonicTime,
        peer: NodeId,
        expects_reply: bool,
    ) -> Option<RelayChoice> {
        let choice = match self.tree.get(&peer) {
            Some(&relay) => RelayChoice { relay, is_from_hub: true },
            None => RelayChoice { relay: self.hub_relays.get(&peer)?.0, is_from_hub: false },
        };
        if [peer, choice.relay].iter().any(|node| self.suspension_ends.contains_key(node)) {
            return None;
        }
        if expects_reply {
            self.set_deadline(Awaited::Relay(choice.relay), now + RELAY_PROBE_DELAY);
            self.set_deadline(Awaited::Peer(peer), now + REPLY_TIMEOUT);
        }
        Some(choice)
    }

    /// Keeps an earlier deadline.
    fn set_deadline(&mut self, awaited: Awaited, deadline: MonotonicTime) {
        self.deadlines.entry(awaited).or_insert(deadline);
        self.next_deadline = Some(self.next_deadline.map_or(deadline, |next| next.min(deadline)));
    }

    pub fn handle_packet(&mut self, peer: NodeId) {
        self.deadlines.remove(&Awaited::Relay(peer));
        self.deadlines.remove(&Awaited::ProbedRelay(peer));
    }

    /// A frame of `peer` has arrived: by the way that `peer` chose, or directly.
    pub fn handle_frame(&mut self, now: MonotonicTime, peer: NodeId, choice: Option<RelayChoice>) {
        match choice {
            Some(RelayChoice { relay, is_from_hub: true }) => {
                self.hub_relays.insert(peer, (relay, now))
            }
            _ => self.hub_relays.remove(&peer),
        };
        // A direct frame of a peer in the tree suggests that it has not got the relayed ones.
        if choice.is_some() || !self.tree.contains_key(&peer) {
            self.deadlines.remove(&Awaited::Peer(peer));
        }
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.next_deadline
    }

    pub fn take_timeouts(&mut self, now: MonotonicTime) -> Vec<RelayTimeout> {
        let mut timeouts = Vec::new();
        if self.next_deadline.is_none_or(|deadline| now < deadline) {
            return timeouts;
        }
        for (awaited, _) in Vec::from_iter(self.deadlines.extract_if(.., |_, time| *time <= now)) {
            match awaited {
                Awaited::Relay(relay) => {
                    self.set_deadline(Awaited::ProbedRelay(relay), now + RELAY_PROBE_DELAY);
                    timeouts.push(RelayTimeout::ProbeDue { relay });
                }
                Awaited::ProbedRelay(relay) => {
                    self.suspension_ends.insert(relay, now + SUSPENSION_TIME);
                    for peer in self.list_peers_behind(relay) {
                        // Another relay would have to connect to the whole group, and a slow hub
                        // would suspect it too. See `journal/design/thousand-nodes.md`.
                        if self.tree.contains_key(&peer) {
                            self.suspension_ends.insert(peer, now + SUSPENSION_TIME);
                        }
                        self.deadlines.remove(&Awaited::Peer(peer));
                        timeouts.push(RelayTimeout::RelayLost { peer });
                    }
                }
                Awaited::Peer(peer) => {
                    self.suspension_ends.insert(peer, now + SUSPENSION_TIME);
                    timeouts.push(RelayTimeout::PeerSilent { peer });
                }
            }
        }
        self.next_deadline = self.deadlines.values().copied().min();
        timeouts
    }

    fn list_peers_behind(&self, relay: NodeId) -> Vec<NodeId> {
        let hubs = self.hub_relays.iter().map(|(hub, (relay, _))| (hub, relay));
        let routes = self.tree.iter().chain(hubs).filter(|&(_, &other)| other == relay);
        routes.map(|(&peer, _)| peer).collect()
    }

    /// Returns whether this node is a hub. If so, [`Self::build_tree`] must follow.
    pub fn handle_tick(&mut self, now: MonotonicTime, load: FrameLoad) -> bool {
        self.suspension_ends.retain(|_, end_time| now < *end_time);
        self.hub_relays.retain(|_, (_, time)| now < *time + RETENTION_TIME);
        let frame_count = mem::take(&mut self.frame_count);
        let is_needed = match self.hub_ticks_left {
            0 => load.batching_interval > load.round_trip_time * MIN_ROUND_TRIPS_PER_INTERVAL,
            // The tree shortens the interval, so ask whether direct frames would need none.
            _ => load.packet_period * frame_count > TICK_INTERVAL,
        };
        let has_many_peers = mem::take(&mut self.active_peers).len() >= MIN_HUB_PEER_COUNT;
        let is_hub = match self.policy {
            RelayPolicy::UnderLoad => is_needed && has_many_peers,
            RelayPolicy::Never => false,
            RelayPolicy::Always => true,
        };
        self.hub_ticks_left = match is_hub {
            true => count_ticks(RETENTION_TIME),
            false => self.hub_ticks_left.saturating_sub(1),
        };
        if self.hub_ticks_left == 0 {
            self.tree.clear();
        }
        self.hub_ticks_left > 0
    }

    /// Divides `peers` into groups, each with one of them as its relay. A group keeps its relay while
    /// `is_healthy` holds, since a change reorders frames. Different hubs choose different relays.
    pub fn build_tree(
        &mut self,
        hub: NodeId,
        peers: &[NodeId],
        is_healthy: impl Fn(NodeId) -> bool,
    ) {
        let previous_tree = mem::take(&mut self.tree);
        for group in peers.chunks(peers.len().isqrt() + 1) {
            let previous_relay = group.iter().find_map(|peer| previous_tree.get(peer));
            let members = group.iter().cycle().skip(hub.0 as usize % group.len()).take(group.len());
            let mut candidates =
                previous_relay.filter(|relay| group.contains(relay)).into_iter().chain(members);
            let is_usable =
                |node: &&NodeId| is_healthy(**node) && !self.suspension_ends.contains_key(node);
            if let Some(&relay) = candidates.find(is_usable) {
                let children = group.iter().filter(|&&peer| peer != relay);
                self.tree.extend(children.map(|&peer| (peer, relay)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a tick of node 0 as a hub of the nodes 1 to 16, and returns the relay of `peer`.
    fn choose_relay_after_tick(
        relays: &mut Relays,
        now: MonotonicTime,
        peer: NodeId,
    ) -> Option<NodeId> {
        let [batching_interval, round_trip_time, packet_period] = [Duration::ZERO; 3];
        relays.handle_tick(now, FrameLoad { batching_interval, round_trip_time, packet_period });
        relays.build_tree(NodeId(0), &Vec::from_iter((1..=16).map(NodeId)), |_| true);
        relays.choose_relay(now, peer, true).map(|choice| choice.relay)
    }

    #[test]
    fn group_of_a_silent_relay_gets_no_other_until_the_suspension_ends() {
        let (mut relays, mut now) = (Relays::new(RelayPolicy::Always), MonotonicTime(0));
        assert_eq!(choose_relay_after_tick(&mut relays, now, NodeId(5)), Some(NodeId(1)));
        for _ in 0..2 {
            now = now + RELAY_PROBE_DELAY;
            relays.take_timeouts(now);
        }
        assert_eq!(choose_relay_after_tick(&mut relays, now, NodeId(5)), None);
        assert_eq!(choose_relay_after_tick(&mut relays, now, NodeId(10)), Some(NodeId(6)));
        let relay = choose_relay_after_tick(&mut relays, now + SUSPENSION_TIME, NodeId(5));
        assert_eq!(relay, Some(NodeId(1)));
    }
}

//! Sends, forwards and receives the frames that travel through [relays](crate::relays).

use std::collections::BTreeSet;

use vatwork_types::{NodeId, Now, ShardId};

use super::Host;
use crate::{
    relays::{REPLY_TIMEOUT, RelayChoice, RelayPolicy, RelayTimeout},
    starvation::MIN_STARVED_PERCENT,
    wire::{LeaderInput, PeerMessage, RelayedFrame},
};

impl Host {
    /// `None` unless `input` is a frame that goes to `peer` through a relay.
    pub(super) fn choose_relay(
        &mut self,
        now: Now,
        peer: NodeId,
        input: &LeaderInput,
    ) -> Option<RelayChoice> {
        let &LeaderInput::Frame { expects_reply, .. } = input else { return None };
        self.count_frame(peer, input);
        self.relays.choose_relay(now.monotonic, peer, expects_reply)
    }

    /// Only foreground frames justify a tree, because they are the ones that pay for its extra hop.
    fn count_frame(&mut self, peer: NodeId, input: &LeaderInput) {
        if let LeaderInput::Frame { is_background: false, .. } = input {
            self.relays.count_frame(peer);
        }
    }

    pub(super) fn send_relayed_frame(
        &mut self,
        RelayChoice { relay, is_from_hub }: RelayChoice,
        destination: NodeId,
        shard: ShardId,
        input: LeaderInput,
    ) {
        self.peers.handle_indirect_traffic(destination);
        let frame =
            RelayedFrame { origin: self.config.node, destination, is_from_hub, shard, input };
        self.peers.send_message(relay, &PeerMessage::RelayedFrame(frame));
    }

    pub(super) fn handle_relayed_frame(&mut self, now: Now, from: NodeId, frame: RelayedFrame) {
        let RelayedFrame { origin, destination, is_from_hub, shard, .. } = frame;
        if origin == self.config.node || self.map_cache.get_map().removed_nodes.contains(&origin) {
            return;
        }
        if destination != self.config.node {
            return self.peers.send_message(destination, &PeerMessage::RelayedFrame(frame));
        }
        self.record_frame(
            now,
            origin,
            Some(RelayChoice { relay: from, is_from_hub }),
            &frame.input,
        );
        self.handle_peer_input(now, origin, shard, frame.input, false);
    }

    /// Ignores any other kind of input. `choice` is `None` for a direct frame.
    pub(super) fn record_frame(
        &mut self,
        now: Now,
        origin: NodeId,
        choice: Option<RelayChoice>,
        input: &LeaderInput,
    ) {
        if let LeaderInput::Frame { .. } = input {
            self.count_frame(origin, input);
            self.relays.handle_frame(now.monotonic, origin, choice);
        }
    }

    pub(super) fn handle_relay_timeouts(&mut self, now: Now) {
        for timeout in self.relays.take_timeouts(now.monotonic) {
            match timeout {
                RelayTimeout::ProbeDue { relay } => self.peers.send_probe(relay),
                RelayTimeout::RelayLost { peer } => {
                    tracing::info!(%peer, "relay is silent; sending frames directly");
                    self.routes.reset_peer_routes(peer);
                }
                RelayTimeout::PeerSilent { peer } => {
                    tracing::info!(%peer, "no reply through the relay; sending frames directly");
                    self.peers.record_silence(peer, REPLY_TIMEOUT);
                    self.routes.reset_peer_routes(peer);
                }
            }
        }
    }

    pub(super) fn update_relay_tree(&mut self, now: Now) {
        if !self.relays.handle_tick(now.monotonic, self.peers.get_frame_load()) {
            return;
        }
        // Frames to the monitored peers share packets with appends.
        let (map, hub) = (self.map_cache.get_map(), self.config.node);
        let mut direct_nodes = BTreeSet::from([hub]);
        if self.config.relay_policy != RelayPolicy::Always {
            direct_nodes.extend(self.peers.iter_monitored_peers());
        }
        let peers = map.nodes.keys().copied().filter(|node| !direct_nodes.contains(node));
        self.relays.build_tree(hub, &Vec::from_iter(peers), |node| {
            !self.peers.is_down(node)
                && !self.peers.is_short_of_packets(node)
                && !map.down_nodes.contains(&node)
                && self.peers.get_starvation_percent(node) < MIN_STARVED_PERCENT
        });
    }
}

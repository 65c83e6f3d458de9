//! Finds the peers' addresses. A moved node's new address spreads without the control group, which
//! may need that node to commit it.

use std::time::Duration;

use vatwork_types::NodeId;

use super::Host;
use crate::{count_ticks, wire::PeerMessage};

/// How long an announced address overrides the map, unless it is announced again.
const ANNOUNCEMENT_TICK_COUNT: u32 = count_ticks(Duration::from_secs(5));

pub(super) struct AnnouncedAddress {
    address: String,
    /// The host's `tick_count` at the announcement.
    tick_count: u32,
    /// A relayed address is not passed on, so that it expires.
    is_relayed: bool,
}

impl Host {
    /// The address to which packets for `peer` go. Without one, the driver drops them.
    pub fn get_peer_address(&self, peer: NodeId) -> Option<&str> {
        let map = self.map_cache.get_map();
        if map.removed_nodes.contains(&peer) {
            return None;
        }
        if let Some(announced) = self.announced_addresses.get(&peer) {
            return Some(&announced.address);
        }
        let descriptor = map.nodes.get(&peer).or_else(|| self.config.bootstrap.nodes.get(&peer));
        let address = descriptor.map(|descriptor| &descriptor.peer_address);
        address.or_else(|| self.config.seeds.get(&peer)).map(String::as_str)
    }

    /// Records the `address` that `peer` has announced, and tells it those of other moved nodes.
    pub(super) fn exchange_addresses(&mut self, peer: NodeId, address: String) {
        let addresses: Vec<_> = (self.announced_addresses.iter())
            .filter(|(node, announced)| **node != peer && !announced.is_relayed)
            .map(|(&node, announced)| (node, announced.address.clone()))
            .collect();
        if !addresses.is_empty() {
            self.peers.send_message(peer, &PeerMessage::Addresses(addresses));
        }
        let announced =
            AnnouncedAddress { address, tick_count: self.tick_count, is_relayed: false };
        self.announced_addresses.insert(peer, announced);
    }

    pub(super) fn handle_addresses(&mut self, addresses: Vec<(NodeId, String)>) {
        for (node, address) in addresses {
            let announced =
                AnnouncedAddress { address, tick_count: self.tick_count, is_relayed: true };
            self.announced_addresses.entry(node).or_insert(announced);
        }
    }

    pub(super) fn expire_addresses(&mut self) {
        self.announced_addresses.retain(|_, announced| {
            self.tick_count.wrapping_sub(announced.tick_count) < ANNOUNCEMENT_TICK_COUNT
        });
    }
}

//! The order in which flow queues take turns. A new leader rebuilds it from their rows.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use rustc_hash::FxHashMap;
use vatwork_types::{MonotonicTime, ShardId};

use super::flows::{Destination, Flow};
use crate::{identity::HolderId, scheduler::FairTree, trees::Owners};

/// The queue of one flow. A sampled item stands for its head, so the state has a constant size.
struct Backlog {
    item_count: u64,
    /// The items up to and including the sampled one.
    sampled_count: u64,
    sample_time: MonotonicTime,
    newest_time: MonotonicTime,
}

struct SenderTurns {
    owners: Owners,
    destinations: VecDeque<Destination>,
}

/// For each peer, senders take turns by their ancestry, and so do the flows of one sender.
#[derive(Default)]
pub struct Backlogs {
    flows: FxHashMap<Flow, Backlog>,
    senders: BTreeMap<(HolderId, ShardId), SenderTurns>,
    peers: BTreeMap<ShardId, FairTree<HolderId>>,
    /// The keys of `flows`, by destination.
    destinations: BTreeSet<(ShardId, Destination, HolderId)>,
    item_count: u64,
}

impl Backlogs {
    pub fn get_item_count(&self) -> u64 {
        self.item_count
    }

    pub fn has_flow(&self, flow: &Flow) -> bool {
        self.flows.contains_key(flow)
    }

    pub fn has_peer(&self, peer: ShardId) -> bool {
        self.peers.contains_key(&peer)
    }

    /// A lower bound of how long the flow's oldest item has waited under this leader.
    pub fn get_age(&self, flow: &Flow, now: MonotonicTime) -> Option<Duration> {
        self.flows.get(flow).map(|backlog| now.duration_since(backlog.sample_time))
    }

    pub fn iter_sender_flows(&self, sender: HolderId) -> impl Iterator<Item = Flow> {
        let entries = self.senders.range((sender, ShardId(0))..=(sender, ShardId(u32::MAX)));
        entries.flat_map(|(&(sender, peer), turns)| {
            turns.destinations.iter().map(move |&destination| Flow { sender, peer, destination })
        })
    }

    pub fn list_destination_flows(&self, peer: ShardId, destination: Destination) -> Vec<Flow> {
        (self.destinations.range((peer, destination, HolderId::KERNEL)..))
            .take_while(|key| (key.0, key.1) == (peer, destination))
            .map(|&(peer, destination, sender)| Flow { sender, peer, destination })
            .collect()
    }

    pub fn list_session_flows(&self, peer: ShardId) -> Vec<Flow> {
        (self
            .destinations
            .range((peer, Destination::Component(HolderId::KERNEL), HolderId::KERNEL)..))
        .take_while(|key| key.0 == peer)
        .filter(|key| key.2.is_session())
        .map(|&(peer, destination, sender)| Flow { sender, peer, destination })
        .collect()
    }

    pub fn add_items(
        &mut self,
        flow: Flow,
        item_count: u64,
        now: MonotonicTime,
        get_owners: impl FnOnce() -> Owners,
    ) {
        self.item_count += item_count;
        let backlog = self.flows.entry(flow).or_insert_with(|| {
            let turns = self.senders.entry((flow.sender, flow.peer)).or_insert_with(|| {
                let owners = get_owners();
                self.peers.entry(flow.peer).or_default().insert(flow.sender, &owners);
                SenderTurns { owners, destinations: VecDeque::new() }
            });
            turns.destinations.push_back(flow.destination);
            self.destinations.insert((flow.peer, flow.destination, flow.sender));
            Backlog { item_count: 0, sampled_count: item_count, sample_time: now, newest_time: now }
        });
        backlog.item_count += item_count;
        backlog.newest_time = now;
    }

    /// Begins the next turn of the channel to `peer`.
    pub fn select_flow(&mut self, peer: ShardId) -> Option<Flow> {
        let sender = self.peers.get(&peer)?.get_first()?;
        let destinations = &mut self.senders.get_mut(&(sender, peer))?.destinations;
        destinations.rotate_left(1);
        Some(Flow { sender, peer, destination: *destinations.back()? })
    }

    /// Charges the sender of `flow` for bytes that it is adding to the channel.
    pub fn charge_sender(&mut self, Flow { sender, peer, .. }: Flow, byte_count: u64) {
        let senders = self.peers.get_mut(&peer).expect("the peer has a backlog");
        senders.charge(sender, &self.senders[&(sender, peer)].owners, byte_count);
    }

    /// The head has left the queue of `flow`, which must have the current turn.
    pub fn remove_item(&mut self, flow: Flow) {
        self.item_count -= 1;
        let backlog = self.flows.get_mut(&flow).expect("the flow has a backlog");
        backlog.item_count -= 1;
        backlog.sampled_count -= 1;
        if backlog.sampled_count == 0 {
            (backlog.sampled_count, backlog.sample_time) =
                (backlog.item_count, backlog.newest_time);
        }
        if backlog.item_count == 0 {
            self.remove_flow(flow);
        }
    }

    fn remove_flow(&mut self, flow @ Flow { sender, peer, destination }: Flow) {
        self.flows.remove(&flow);
        self.destinations.remove(&(peer, destination, sender));
        let turns = self.senders.get_mut(&(sender, peer)).expect("the sender has a backlog");
        assert_eq!(turns.destinations.pop_back(), Some(destination));
        if !turns.destinations.is_empty() {
            return;
        }
        let senders = self.peers.get_mut(&peer).expect("the peer has a backlog");
        senders.remove(sender, &turns.owners);
        if senders.is_empty() {
            self.peers.remove(&peer);
        }
        self.senders.remove(&(sender, peer));
        if self.flows.is_empty() {
            self.flows = FxHashMap::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: ShardId = ShardId(2);

    fn create_flow(sender_counter: u64, target_counter: u64) -> Flow {
        let [sender, target] = [sender_counter, target_counter]
            .map(|counter| HolderId { counter, ..HolderId::KERNEL });
        Flow { sender, peer: PEER, destination: Destination::Component(target) }
    }

    #[test]
    fn many_targets_gain_a_sender_no_turns() {
        let mut backlogs = Backlogs::default();
        let flows = [create_flow(1, 1), create_flow(1, 2), create_flow(1, 3), create_flow(2, 1)];
        for flow in flows {
            backlogs.add_items(flow, 2, MonotonicTime(0), Owners::default);
        }
        let turns = std::iter::from_fn(|| {
            let flow = backlogs.select_flow(PEER)?;
            backlogs.charge_sender(flow, 1 << 20);
            backlogs.remove_item(flow);
            flows.iter().position(|candidate| *candidate == flow)
        });
        assert_eq!(Vec::from_iter(turns), [0, 3, 1, 3, 2, 0, 1, 2]);
        assert!(backlogs.senders.is_empty() && !backlogs.has_peer(PEER));
        assert_eq!(backlogs.get_item_count(), 0);
    }

    #[test]
    fn age_never_exceeds_that_of_the_head() {
        let (mut backlogs, flow) = (Backlogs::default(), create_flow(1, 1));
        for time_us in [10, 20, 30] {
            backlogs.add_items(flow, 1, MonotonicTime(time_us), Owners::default);
        }
        let ages = [(); 4].map(|()| {
            let age = backlogs.get_age(&flow, MonotonicTime(100));
            backlogs.select_flow(PEER).into_iter().for_each(|flow| backlogs.remove_item(flow));
            age.map(|age| age.as_micros())
        });
        assert_eq!(ages, [Some(90), Some(70), Some(70), None]);
    }
}

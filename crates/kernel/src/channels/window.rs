//! Bounds the unacknowledged bytes of a channel, and each flow's and spawn tree's part of them.

use std::{collections::VecDeque, hash::Hash};

use rustc_hash::FxHashMap;

use super::flows::Destination;
use crate::identity::{HolderId, Sender};

/// A window records nobody's share while it is below its capacity divided by this.
const UNATTRIBUTED_DIVISOR: u64 = 32;
/// A flow can use the free bytes divided by this, and a spawn tree as many as remain free. So each
/// further one finds room, and small items longer than large ones.
const FLOW_SHARE_DIVISOR: u64 = 4;

/// Whose share of a window an item uses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Share {
    pub flow: (HolderId, Destination),
    /// The root of the sender's spawn tree, or the sender if it has no ancestor.
    pub root: Sender,
}

struct Reservation {
    segment_sequence: u64,
    share: Option<Share>,
    byte_count: u64,
}

#[derive(Default)]
pub struct Window {
    used_bytes: u64,
    /// Oldest first.
    reservations: VecDeque<Reservation>,
    flow_bytes: FxHashMap<(HolderId, Destination), u64>,
    tree_bytes: FxHashMap<Sender, u64>,
}

impl Window {
    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    /// Whether `byte_count` more bytes need no [`Share`].
    pub fn is_uncongested(&self, capacity_bytes: u64, byte_count: u64) -> bool {
        self.used_bytes + byte_count <= capacity_bytes / UNATTRIBUTED_DIVISOR
    }

    pub fn has_room(&self, capacity_bytes: u64, share: Share, byte_count: u64) -> bool {
        let free_bytes = capacity_bytes.saturating_sub(self.used_bytes);
        let add_to_share = |used_bytes: Option<&u64>| used_bytes.unwrap_or(&0) + byte_count;
        add_to_share(self.flow_bytes.get(&share.flow)) <= free_bytes / FLOW_SHARE_DIVISOR
            && add_to_share(self.tree_bytes.get(&share.root)) <= free_bytes
    }

    /// The bytes are used until the segment with `segment_sequence` is acknowledged.
    pub fn reserve_bytes(&mut self, segment_sequence: u64, share: Option<Share>, byte_count: u64) {
        self.used_bytes += byte_count;
        if let Some(Share { flow, root }) = share {
            *self.flow_bytes.entry(flow).or_default() += byte_count;
            *self.tree_bytes.entry(root).or_default() += byte_count;
        }
        match self.reservations.back_mut() {
            Some(last) if (last.segment_sequence, last.share) == (segment_sequence, share) => {
                last.byte_count += byte_count;
            }
            _ => self.reservations.push_back(Reservation { segment_sequence, share, byte_count }),
        }
    }

    /// Every segment before `acknowledged_end` is acknowledged.
    pub fn release_bytes(&mut self, acknowledged_end: u64) {
        while let Some(Reservation { share, byte_count, .. }) =
            self.reservations.pop_front_if(|first| first.segment_sequence < acknowledged_end)
        {
            self.used_bytes -= byte_count;
            if let Some(Share { flow, root }) = share {
                subtract_bytes(&mut self.flow_bytes, flow, byte_count);
                subtract_bytes(&mut self.tree_bytes, root, byte_count);
            }
        }
    }
}

fn subtract_bytes<K: Eq + Hash>(totals: &mut FxHashMap<K, u64>, key: K, byte_count: u64) {
    let total_bytes = totals.get_mut(&key).expect("a reservation is part of its totals");
    *total_bytes -= byte_count;
    if *total_bytes == 0 {
        totals.remove(&key);
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::ShardId;

    use super::*;

    const CAPACITY_BYTES: u64 = 1_000_000;

    fn create_share(root_counter: u64, sender_counter: u64) -> Share {
        let get_holder = |counter| HolderId { counter, ..HolderId::KERNEL };
        let root = Sender { shard: ShardId(1), holder: get_holder(root_counter) };
        Share { flow: (get_holder(sender_counter), Destination::Spawner), root }
    }

    /// Offers `byte_count` for each of `shares`, and returns the used bytes.
    fn fill_window(
        window: &mut Window,
        shares: impl Iterator<Item = Share>,
        byte_count: u64,
    ) -> u64 {
        for (sequence, share) in (0..).zip(shares) {
            if window.has_room(CAPACITY_BYTES, share, byte_count) {
                window.reserve_bytes(sequence, Some(share), byte_count);
            }
        }
        window.get_used_bytes()
    }

    #[test]
    fn one_flow_gets_a_fifth_and_one_tree_half() {
        let one_flow = (0..2000).map(|_| create_share(1, 1));
        assert_eq!(fill_window(&mut Window::default(), one_flow, 1000), 200_000);
        let one_tree = (0..2000).map(|sender| create_share(1, sender));
        assert_eq!(fill_window(&mut Window::default(), one_tree, 1000), 500_000);
    }

    #[test]
    fn large_items_of_many_trees_leave_room_for_a_small_one() {
        let mut window = Window::default();
        fill_window(&mut window, (0..2000).map(|root| create_share(root, root)), 10_000);
        let share = create_share(5000, 5000);
        assert!(!window.has_room(CAPACITY_BYTES, share, 10_000));
        assert!(window.has_room(CAPACITY_BYTES, share, 1000));
    }

    #[test]
    fn acknowledgement_releases_exactly_the_earlier_segments() {
        let mut window = Window::default();
        fill_window(&mut window, (0..10).map(|sender| create_share(1, sender % 2)), 100);
        window.reserve_bytes(9, None, 7);
        window.release_bytes(9);
        assert_eq!((window.get_used_bytes(), window.flow_bytes.len()), (107, 1));
        window.release_bytes(10);
        assert!(window.flow_bytes.is_empty() && window.tree_bytes.is_empty());
        assert_eq!(window.get_used_bytes(), 0);
    }
}

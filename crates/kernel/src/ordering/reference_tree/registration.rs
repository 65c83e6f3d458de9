//! Builds all trees anew: after a conversion from a format without them, and after the replacement of a shard,
//! whose nodes are lost.
//!
//! A shard that begins a *round* deletes its nodes, and sends `Begin` to every shard, which makes them begin it
//! too. It ignores a peer's tree changes until that peer's `Begin`, so every channel is cut at one point. Once it
//! has all of them, no reference can arrive without an introduction. It then scans its tables, registers as the
//! home's child for each component that it references, and sends `End` to every shard.
//!
//! Invariant: until a home has every `End`, the timers of its older components query every shard. Messages never
//! wait.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vatwork_types::{ComponentId, ShardId};

use super::{TreeChange, TreeNode, review::TREE_TASK};
use crate::{
    Kernel,
    channels::frame::Item,
    identity::{HolderId, Identity},
    storage::{
        KeyRange,
        schema::{ImportNameKey, RegistrationKey, TreeNodeKey},
    },
};

const PAGE_ROW_COUNT: usize = 16;

/// A shard's progress in its latest round. Without this row the round is 0, and needs no work.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub round: u64,
    /// The components from this ID on were created during the round. `None` until a leader begins it.
    first_new_holder: Option<HolderId>,
    peers: BTreeSet<ShardId>,
    /// The peers whose `Begin` has yet to arrive.
    unstarted_peers: BTreeSet<ShardId>,
    /// The peers whose `End` has yet to arrive.
    unfinished_peers: BTreeSet<ShardId>,
    is_scanned: bool,
}

impl Registration {
    /// The row that makes a shard's next leader begin `round`.
    pub fn new(round: u64) -> Self {
        Self { round, ..Self::default() }
    }

    pub fn is_finished(&self) -> bool {
        self.is_scanned && self.unfinished_peers.is_empty()
    }
}

/// Each has the number of its round.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum RoundSignal {
    Begin(u64),
    End(u64),
}

/// What the scan has yet to register. A new leader repeats it all.
pub(super) struct RegistrationScan {
    /// The components with a route, or in the counted tables at one instant, or `None` before it. Every other reference was an
    /// import then, so it is found in `import_ranges` or registered when it is released.
    counted_components: Option<Vec<ComponentId>>,
    import_ranges: Vec<KeyRange>,
}

impl Kernel {
    fn find_registration(&mut self) -> Option<&Registration> {
        self.store.get(RegistrationKey(()))
    }

    fn get_registration_mut(&mut self) -> &mut Registration {
        self.store.get_mut(RegistrationKey(())).expect("a round has begun")
    }

    pub(super) fn get_registration_round(&mut self) -> u64 {
        self.find_registration().map_or(0, |registration| registration.round)
    }

    pub(crate) fn is_registration_finished(&mut self) -> bool {
        self.find_registration().is_none_or(Registration::is_finished)
    }

    /// Whether the changes that `peer` sends belong to an earlier round.
    pub(in crate::ordering) fn is_behind_in_registration(&mut self, peer: ShardId) -> bool {
        self.find_registration().is_some_and(|row| row.unstarted_peers.contains(&peer))
    }

    /// Whether `peer` may still send a `Register`.
    pub(super) fn is_registering(&mut self, peer: ShardId) -> bool {
        self.find_registration().is_some_and(|row| row.unfinished_peers.contains(&peer))
    }

    /// The shards that may be able to send to `component` although they are not in its tree.
    pub(in crate::ordering) fn list_unregistered_shards(
        &mut self,
        component: HolderId,
    ) -> Vec<ShardId> {
        // The high half of an epoch is a generation, and has no order.
        let get_age = |holder: HolderId| (holder.epoch as u32, holder.counter);
        let registration = self.find_registration().filter(|row| {
            !row.unfinished_peers.is_empty()
                && row.first_new_holder.is_none_or(|first| get_age(component) < get_age(first))
        });
        registration.map_or(Vec::new(), |row| row.peers.iter().copied().collect())
    }

    /// Precedes all other work of an epoch.
    pub(crate) fn resume_reference_trees(&mut self) {
        match self.find_registration().filter(|row| row.first_new_holder.is_none()) {
            Some(&Registration { round, .. }) => self.begin_round(round, None),
            None => self.schedule_inherited_reviews(),
        }
        self.begin_due_scan();
    }

    /// `source` has sent a `Begin`, and may be missing from this shard's directory.
    fn begin_round(&mut self, round: u64, source: Option<ShardId>) {
        let mut peers = self.find_registration().map_or(BTreeSet::new(), |row| row.peers.clone());
        peers.extend(self.lifecycle.get_shards().iter().copied().chain(source));
        peers.extend(self.list_known_peers());
        peers.remove(&self.shard);
        let old_nodes = KeyRange::from_prefix::<TreeNodeKey>(());
        self.store.flush_table::<TreeNodeKey>();
        self.store.delete_range(&old_nodes.start, &old_nodes.end);
        *self.store.get_slot(RegistrationKey(())) = Some(Registration {
            round,
            first_new_holder: Some(
                self.names.allocate_holder(crate::identity::HolderKind::Component),
            ),
            peers: peers.clone(),
            unstarted_peers: peers.clone(),
            unfinished_peers: peers.clone(),
            is_scanned: false,
        });
        let trees = &mut self.ordering.reference_trees;
        (trees.reviews, trees.registration_scan) = Default::default();
        for peer in peers {
            self.send_item(peer, Item::Round(RoundSignal::Begin(round)));
        }
        self.abort_all_moves("the reference trees are being rebuilt");
        self.repeat_joins();
        self.restart_sender_flushes();
    }

    pub(in crate::ordering) fn receive_round_signal(&mut self, peer: ShardId, signal: RoundSignal) {
        let current_round = self.get_registration_round();
        match signal {
            RoundSignal::Begin(round) => {
                // A shard that was added during the round has deleted nodes on which this one's scan relied.
                let is_unknown =
                    self.find_registration().is_none_or(|row| !row.peers.contains(&peer));
                if round > current_round || is_unknown {
                    self.begin_round(round.max(current_round.saturating_add(1)), Some(peer));
                }
                let registration = self.get_registration_mut();
                if round == registration.round {
                    registration.unstarted_peers.remove(&peer);
                    self.begin_due_scan();
                }
            }
            RoundSignal::End(round) => {
                if let Some(row) = self.store.get_mut(RegistrationKey(()))
                    && round == current_round
                {
                    row.unfinished_peers.remove(&peer);
                }
            }
        }
    }

    fn begin_due_scan(&mut self) {
        if self
            .find_registration()
            .is_some_and(|row| !row.is_scanned && row.unstarted_peers.is_empty())
        {
            let import_ranges = KeyRange::list_receiver_imports().into();
            self.ordering.reference_trees.registration_scan =
                Some(RegistrationScan { counted_components: None, import_ranges });
            self.wake_task(TREE_TASK);
        }
    }

    /// This shard holds, or has just held, a reference to `component`.
    pub(super) fn register_reference(&mut self, component: ComponentId) {
        let home = component.shard;
        if self.find_registration().is_some_and(|row| !row.is_scanned && row.peers.contains(&home))
            && self.find_node(component).is_none()
        {
            let key = self.get_node_key(component);
            self.store.insert(key, TreeNode { parent: Some(home), ..TreeNode::default() });
            self.send_tree_change(home, component, TreeChange::Register);
        }
    }

    /// Returns false if no scan is running.
    pub(super) fn advance_registration_scan(&mut self) -> bool {
        let Some(mut scan) = self.ordering.reference_trees.registration_scan.take() else {
            return false;
        };
        match (scan.counted_components.as_mut().map(Vec::pop), scan.import_ranges.last_mut()) {
            (None, _) => {
                if self.store.advance_reference_counts(self.shard) {
                    let mut components = self.store.list_counted_components();
                    components.extend(self.store.routes.iter().map(|(component, _)| component));
                    scan.counted_components = Some(components);
                }
            }
            (Some(Some(component)), _) => {
                self.register_reference(component);
                // The reference may have ended since the list was made.
                self.review_if_independent(component);
            }
            (Some(None), Some(range)) => {
                self.register_imports(range);
                scan.import_ranges.pop_if(|range| range.is_empty());
            }
            (Some(None), None) => {
                self.finish_registration_scan();
                return true;
            }
        }
        self.ordering.reference_trees.registration_scan = Some(scan);
        true
    }

    /// Reads one page, and skips the other imports of its last component. So a million references to one
    /// component cost one seek.
    fn register_imports(&mut self, range: &mut KeyRange) {
        let page = self.store.scan_bounded_page::<ImportNameKey>(range, PAGE_ROW_COUNT);
        for (ImportNameKey(identity, _), _) in &page {
            identity.get_receiver().into_iter().for_each(|owner| self.register_reference(owner));
        }
        let component_range = match page.last().map(|(ImportNameKey(identity, _), _)| identity) {
            Some(Identity::Object(object)) => KeyRange::from_imported_objects(object.owner),
            Some(admin) => KeyRange::from_prefix::<ImportNameKey>(*admin),
            None => return,
        };
        range.start = component_range.end.max(std::mem::take(&mut range.start));
    }

    fn finish_registration_scan(&mut self) {
        let registration = self.get_registration_mut();
        registration.is_scanned = true;
        let round = registration.round;
        for peer in registration.peers.clone() {
            self.send_item(peer, Item::Round(RoundSignal::End(round)));
        }
    }
}

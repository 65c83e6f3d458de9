//! Checks that every reference is in its component's tree, and that the tree's counts are exact.

use std::collections::BTreeMap;

use vatwork_types::{ComponentId, ShardId};

use super::{Findings, Readers, read_row, visit_rows};
use crate::{
    channels::frame::{Item, decode_items},
    location::{find_holder, get_location},
    ordering::reference_tree::{TreeChange, TreeNode},
    storage::{Key, reference_counts::visit_references, rows::Status, schema::*},
};

/// A component, a parent and its child.
type Edge = (ComponentId, ShardId, ShardId);

struct TreeAuditor<'a> {
    readers: &'a Readers<'a>,
    mismatches: &'a mut Findings,
    round: u64,
    /// The counts that the items in transit account for.
    transit_counts: BTreeMap<Edge, i64>,
    /// Consecutive rows often reference one component.
    last_member: Option<(ShardId, ComponentId)>,
}

/// Checks nothing during a registration, whose trees are incomplete.
pub(super) fn check_reference_trees(readers: &Readers, mismatches: &mut Findings) {
    let rows = readers.values().filter_map(|reader| read_row(*reader, RegistrationKey(())));
    let registrations = Vec::from_iter(rows);
    if registrations.iter().any(|registration| !registration.is_finished()) {
        return;
    }
    let round = registrations.iter().map(|registration| registration.round).max().unwrap_or(0);
    let (transit_counts, last_member) = Default::default();
    let mut auditor = TreeAuditor { readers, mismatches, round, transit_counts, last_member };
    readers.keys().for_each(|shard| auditor.count_changes_in_transit(*shard));
    for (&shard, &reader) in readers {
        visit_rows(reader, |TreeNodeKey(_, component), node| {
            auditor.check_node(shard, component, &node)
        });
        visit_rows(reader, |ImportNameKey(identity, _), _| {
            identity.get_receiver().into_iter().for_each(|owner| auditor.check_member(shard, owner))
        });
        auditor.check_table::<DeadLetterKey>(shard);
        auditor.check_table::<PromiseKey>(shard);
        auditor.check_table::<PipelinedKey>(shard);
        auditor.check_table::<EventKey>(shard);
        auditor.check_table::<FlowItemKey>(shard);
    }
}

impl TreeAuditor<'_> {
    fn read_row<K: Key>(&self, shard: ShardId, key: K) -> Option<K::Row> {
        read_row(*self.readers.get(&shard)?, key)
    }

    /// A shard that was added after the last registration is in round 0.
    fn read_node(&self, shard: ShardId, component: ComponentId) -> Option<TreeNode> {
        let read_round = |round| self.read_row(shard, TreeNodeKey(round, component));
        read_round(self.round).or_else(|| read_round(0))
    }

    fn is_live(&self, component: ComponentId) -> bool {
        let host = get_location(component);
        let row =
            find_holder(host, component).and_then(|key| self.read_row(host, ComponentKey(key)));
        row.is_some_and(|row| !matches!(row.status, Status::Terminated { .. }))
    }

    fn count_changes_in_transit(&mut self, source: ShardId) {
        visit_rows(self.readers[&source], |SegmentKey(peer, sequence), segment| {
            let channel = self.read_row(peer, ChannelKey(source)).unwrap_or_default();
            if sequence < channel.next_inbound_sequence {
                return;
            }
            for item in decode_items(&segment.payload).expect("stored segment is well-formed") {
                let Item::Tree(component, change) = item else { continue };
                let (parent, child, delta) = match change {
                    TreeChange::Introduce => (source, peer, 1),
                    TreeChange::Leave { parent } => (parent, source, 1),
                    TreeChange::Release { child } => (peer, child, 1),
                    TreeChange::Register => (peer, source, -1),
                    _ => continue,
                };
                *self.transit_counts.entry((component, parent, child)).or_default() += delta;
            }
        });
    }

    fn check_node(&mut self, shard: ShardId, component: ComponentId, node: &TreeNode) {
        if !self.is_live(component) {
            if node.parent.is_none() {
                self.mismatches.push(format!("the reference tree of {component} is not dissolved"));
            }
            return;
        }
        let edges = node.children.keys().map(|child| (shard, *child));
        for (parent, child) in edges.chain(node.parent.map(|parent| (parent, shard))) {
            let parent_node = self.read_node(parent, component).unwrap_or_default();
            let count = i64::from(parent_node.children.get(&child).copied().unwrap_or(0));
            let child_node = self.read_node(child, component);
            let recount = i64::from(child_node.is_some_and(|node| node.parent == Some(parent)))
                + self.transit_counts.get(&(component, parent, child)).unwrap_or(&0);
            if count != recount {
                self.mismatches.push(format!(
                    "in the reference tree of {component}, shard={parent} has count={count} of \
                     child={child}, but recount={recount}"
                ));
            }
        }
    }

    fn check_table<K: Key>(&mut self, shard: ShardId) {
        visit_rows(self.readers[&shard], |_: K, row| {
            visit_references::<K>(&row, |component| self.check_member(shard, component))
        });
    }

    /// `shard` has a reference to `component`.
    fn check_member(&mut self, shard: ShardId, component: ComponentId) {
        if self.last_member.replace((shard, component)) == Some((shard, component)) {
            return;
        }
        let find_parent = |shard: &ShardId| self.read_node(*shard, component)?.parent;
        let mut path = std::iter::successors(Some(shard), find_parent).take(self.readers.len());
        if !path.any(|ancestor| ancestor == get_location(component)) && self.is_live(component) {
            self.mismatches
                .push(format!("shard={shard} references {component}, but is not in its tree"));
        }
    }
}

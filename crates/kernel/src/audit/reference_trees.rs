//! Checks that every reference is in its component's tree, and that the tree's counts are exact.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_types::{ComponentId, ShardId};

use super::{Findings, Readers, moves::MoveIndex, read_row, visit_items_in_transit, visit_rows};
use crate::{
    channels::frame::Item,
    identity::HolderId,
    moves::MoveSignal,
    ordering::reference_tree::{TreeChange, TreeNode, weak_imports::is_weak_import},
    storage::{Key, reference_counts::visit_references, rows::Status, schema::*},
};

/// A component, a parent and its child.
type Edge = (ComponentId, ShardId, ShardId);

struct TreeAuditor<'a> {
    readers: &'a Readers<'a>,
    moves: &'a MoveIndex,
    mismatches: &'a mut Findings,
    round: u64,
    /// The counts that the items in transit account for.
    transit_counts: BTreeMap<Edge, i64>,
    /// The shards that have registered for a component, and have yet to get its route.
    unrouted_members: BTreeSet<(ShardId, ComponentId)>,
    /// Consecutive rows often reference one component.
    last_member: Option<(ShardId, ComponentId)>,
}

/// Checks nothing during a registration, whose trees are incomplete.
pub(super) fn check_reference_trees(
    readers: &Readers,
    moves: &MoveIndex,
    mismatches: &mut Findings,
) {
    let rows = readers.values().filter_map(|reader| read_row(*reader, RegistrationKey(())));
    let registrations = Vec::from_iter(rows);
    if registrations.iter().any(|registration| !registration.is_finished()) {
        return;
    }
    let round = registrations.iter().map(|registration| registration.round).max().unwrap_or(0);
    let (transit_counts, unrouted_members, last_member) = Default::default();
    let mut auditor = TreeAuditor {
        readers,
        moves,
        mismatches,
        round,
        transit_counts,
        unrouted_members,
        last_member,
    };
    visit_items_in_transit(readers, |source, peer, item| auditor.count_change(source, peer, item));
    for (&component, moved) in &moves.components {
        moved.routes.keys().for_each(|shard| auditor.check_member(*shard, component));
    }
    for (&shard, &reader) in readers {
        visit_rows(reader, |TreeNodeKey(_, component), node| {
            auditor.check_node(shard, component, &node)
        });
        visit_rows(reader, |ImportNameKey(identity, holder), _| {
            let session =
                holder.is_session().then(|| read_row(reader, SessionKey(holder))).flatten();
            if let Some(owner) = identity.get_receiver()
                && !is_weak_import(identity, holder, session.as_ref())
            {
                auditor.check_member(shard, owner);
            }
        });
        auditor.check_table::<DeadLetterKey>(shard);
        auditor.check_table::<PromiseKey>(shard);
        auditor.check_table::<PipelinedKey>(shard);
        auditor.check_table::<EventKey>(shard);
        auditor.check_table::<FlowItemKey>(shard);
        auditor.check_table::<HeldMessageKey>(shard);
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
        if let Some(moved) = self.moves.components.get(&component) {
            return moved.is_live;
        }
        let row = self.read_row(component.shard, ComponentKey(HolderId::from_home(component)));
        row.is_some_and(|row| !matches!(row.status, Status::Terminated { .. }))
    }

    fn count_change(&mut self, source: ShardId, peer: ShardId, item: Item) {
        self.unrouted_members.extend(match &item {
            Item::Tree(component, TreeChange::Register) => Some((source, *component)),
            Item::Move(component, signal) if matches!(**signal, MoveSignal::Release { .. }) => {
                Some((peer, *component))
            }
            _ => None,
        });
        let Item::Tree(component, change) = item else { return };
        let (parent, child, delta) = match change {
            TreeChange::Introduce
            | TreeChange::IntroduceWithRoute(_)
            | TreeChange::RepeatRelease => (source, peer, 1),
            TreeChange::Leave { parent } => (parent, source, 1),
            TreeChange::Release { child } => (peer, child, 1),
            TreeChange::Register => (peer, source, -1),
            _ => return,
        };
        *self.transit_counts.entry((component, parent, child)).or_default() += delta;
    }

    fn check_node(&mut self, shard: ShardId, component: ComponentId, node: &TreeNode) {
        let route = self.read_row(shard, RouteKey(component));
        if !self.is_live(component) {
            // The home learns of an exit elsewhere only with the proof.
            if node.parent.is_none() && route.is_none_or(|route| route.host == shard) {
                self.mismatches.push(format!("the reference tree of {component} is not dissolved"));
            }
            return;
        }
        let host = self.moves.get_host(component);
        if route.is_none()
            && host != component.shard
            && !self.unrouted_members.contains(&(shard, component))
        {
            self.mismatches.push(format!(
                "shard={shard} is in the tree of {component}, but has no route to shard={host}"
            ));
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
        if !path.any(|ancestor| ancestor == component.shard) && self.is_live(component) {
            self.mismatches
                .push(format!("shard={shard} references {component}, but is not in its tree"));
        }
    }
}

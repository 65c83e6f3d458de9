//! Records which shards can send to a component, in a tree whose root is its home. Its host is always a member.
//!
//! Invariant: a shard that holds a reference to a live component, or whose message to it has yet to
//! arrive, is reachable from the home through `children` and the `Leave` items in transit. The only
//! exceptions are [weak imports](weak_imports), and a component that is older than an unfinished [registration].
//!
//! A shard counts a peer as its child, and introduces it, before it sends it a reference. The pair is then
//! *open*: the peer stays in the tree, so further references cost nothing. A shard [leaves](review) once it
//! has no reference, child or open pair, and a termination dissolves the whole tree.

mod imports;
pub mod registration;
mod review;
pub mod weak_imports;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatwork_types::{ComponentId, ShardId};

use crate::{
    Kernel,
    channels::frame::Item,
    identity::Identity,
    storage::{
        routes::{Route, RouteState},
        rows::Status,
        schema::{ComponentKey, TreeNodeKey},
    },
};

/// One shard's part of one component's tree.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeNode {
    /// `None` in the home.
    pub parent: Option<ShardId>,
    /// For each peer, the introductions that it has not released. No count is 0.
    pub children: BTreeMap<ShardId, u32>,
    /// The peers to which this shard can send references without an introduction.
    pub open_receivers: BTreeSet<ShardId>,
    /// The peers that can send references to this shard without one.
    pub open_senders: BTreeSet<ShardId>,
}

impl TreeNode {
    /// Whether the node has to stay even if its shard has no reference.
    fn has_dependents(&self) -> bool {
        !(self.children.is_empty()
            && self.open_receivers.is_empty()
            && self.open_senders.is_empty())
    }
}

/// A change of one component's tree.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum TreeChange {
    /// The sender has counted the receiver as a child, and opens their pair.
    Introduce,
    /// Follows the last reference of an open pair.
    Close,
    /// Goes to the host, behind the sender's messages. The host passes it on to `parent` as a `Release`.
    Leave { parent: ShardId },
    /// Ends one count of `child`.
    Release { child: ShardId },
    /// The component has terminated.
    Dissolve,
    /// The sender has made the home its parent, during a registration.
    Register,
    /// Asks the home for an introduction, on behalf of a session's import or of a move.
    Join,
    /// Answers a `Join`, behind the introduction if the component is live.
    Joined,
    /// Like `Introduce`, for a component that has a route.
    IntroduceWithRoute(Route),
    /// Returns a `Release` that may have overtaken the receiver's `Register`, so that it is sent again behind that.
    RepeatRelease,
}

impl TreeChange {
    /// Whether no request waits for it.
    pub fn is_lazy(self) -> bool {
        !matches!(self, Self::Join | Self::Joined)
    }
}

/// The volatile state of a shard's reference trees.
#[derive(Default)]
pub struct ReferenceTrees {
    reviews: review::Reviews,
    waiting_imports: imports::WaitingImports,
    registration_scan: Option<registration::RegistrationScan>,
}

impl Kernel {
    fn get_node_key(&mut self, component: ComponentId) -> TreeNodeKey {
        TreeNodeKey(self.get_registration_round(), component)
    }

    fn find_node(&mut self, component: ComponentId) -> Option<&TreeNode> {
        let key = self.get_node_key(component);
        self.store.get(key)
    }

    pub(crate) fn has_tree_node(&mut self, component: ComponentId) -> bool {
        self.find_node(component).is_some()
    }

    fn find_node_mut(&mut self, component: ComponentId) -> Option<&mut TreeNode> {
        let key = self.get_node_key(component);
        self.store.get_mut(key)
    }

    fn send_tree_change(&mut self, peer: ShardId, component: ComponentId, change: TreeChange) {
        self.send_item(peer, Item::Tree(component, change));
    }

    /// The shards that can send to `component` through this one.
    pub(crate) fn list_tree_children(&mut self, component: ComponentId) -> Vec<ShardId> {
        self.find_node(component).map_or(Vec::new(), |node| node.children.keys().copied().collect())
    }

    /// Returns the node to which this shard adds children, or `None` if the tree is dissolved.
    fn obtain_node(&mut self, component: ComponentId) -> Option<&mut TreeNode> {
        if component.shard != self.shard {
            self.register_reference(component);
            return self.find_node_mut(component);
        }
        let holder = self.get_holder_id(component);
        let is_live = match self.get_location(component) == self.shard {
            true => self
                .store
                .get(ComponentKey(holder))
                .is_some_and(|row| !matches!(row.status, Status::Terminated { .. })),
            false => self.store.find_collected_exit(holder).is_none(),
        };
        is_live.then_some(())?;
        let key = self.get_node_key(component);
        Some(self.store.get_slot(key).get_or_insert_default())
    }

    /// `component` has a new ID, so its first introduction or its termination needs no read.
    pub(crate) fn create_reference_tree(&mut self, component: ComponentId) {
        let key = self.get_node_key(component);
        self.store.mark_absent(key);
    }

    /// Must precede `item` in the channel to `peer`.
    pub(super) fn introduce_references(&mut self, peer: ShardId, item: &Item) {
        for component in item.iter_slots().filter_map(Identity::get_receiver) {
            // A host can leave the tree once its component has moved.
            let route = self.store.routes.get_route(component);
            if route.host != peer || !route.is_open() {
                self.introduce_shard(component, peer);
            }
        }
    }

    /// Makes `peer` a member of the tree of `component`, and opens their pair. The home needs neither.
    pub(crate) fn introduce_shard(&mut self, component: ComponentId, peer: ShardId) {
        if peer == component.shard || self.renew_pair(component, peer) {
            return;
        }
        let Some(node) = self.obtain_node(component) else { return };
        if node.open_receivers.insert(peer) {
            *node.children.entry(peer).or_default() += 1;
            let route = self.find_introduced_route(component);
            self.send_tree_change(
                peer,
                component,
                route.map_or(TreeChange::Introduce, TreeChange::IntroduceWithRoute),
            );
        }
        self.begin_pair_timeout(component, peer);
    }

    fn close_pair(&mut self, component: ComponentId, peer: ShardId) {
        if self.find_node_mut(component).is_some_and(|node| node.open_receivers.remove(&peer)) {
            self.send_tree_change(peer, component, TreeChange::Close);
            self.review_if_independent(component);
        }
    }

    fn release_child(&mut self, component: ComponentId, child: ShardId) {
        let Some(node) = self.find_node_mut(component) else { return };
        match node.children.get_mut(&child) {
            Some(1) => _ = node.children.remove(&child),
            Some(count) => *count -= 1,
            None => {}
        }
        self.review_if_independent(component);
    }

    /// The node must have no dependent, and its shard no reference unless it is the home.
    fn leave_tree(&mut self, component: ComponentId) {
        let key = self.get_node_key(component);
        if let Some(parent) = self.store.remove(key).and_then(|node| node.parent) {
            let host = self.get_location(component);
            self.send_tree_change(host, component, TreeChange::Leave { parent });
            self.forget_route(component);
        }
    }

    /// A terminated component has no timers, so its references need no tree.
    pub(crate) fn dissolve_reference_tree(&mut self, component: ComponentId) {
        self.forget_route(component);
        let key = self.get_node_key(component);
        let Some(TreeNode { children, open_receivers: mut peers, .. }) = self.store.remove(key)
        else {
            return;
        };
        peers.extend(children.into_keys());
        for peer in peers {
            self.ordering.reference_trees.reviews.remove_pair(component, peer);
            self.send_tree_change(peer, component, TreeChange::Dissolve);
        }
    }

    /// After a `Dissolve`, a change can meet no node, or one that a late `Introduce` has created. Another
    /// `Dissolve` follows that `Introduce`.
    pub(super) fn receive_tree_change(
        &mut self,
        peer: ShardId,
        component: ComponentId,
        change: TreeChange,
    ) {
        // A route outlasts the nodes that a registration deletes.
        if let TreeChange::IntroduceWithRoute(route) = change {
            self.adopt_introduced_route(peer, component, route);
        }
        if self.is_behind_in_registration(peer) {
            return;
        }
        match change {
            TreeChange::Introduce | TreeChange::IntroduceWithRoute(_) => {
                let key = self.get_node_key(component);
                let slot = self.store.get_slot(key);
                let is_member = slot.is_some();
                let create_node = || TreeNode { parent: Some(peer), ..TreeNode::default() };
                slot.get_or_insert_with(create_node).open_senders.insert(peer);
                if is_member {
                    let child = self.shard;
                    self.send_tree_change(peer, component, TreeChange::Release { child });
                }
            }
            TreeChange::Close => {
                self.find_node_mut(component).map(|node| node.open_senders.remove(&peer));
                self.review_if_independent(component);
            }
            TreeChange::Leave { parent } if parent == self.shard => {
                self.release_child(component, peer)
            }
            TreeChange::Leave { parent } => {
                self.send_tree_change(parent, component, TreeChange::Release { child: peer })
            }
            TreeChange::Release { child } if child != peer && self.is_registering(child) => {
                self.send_tree_change(child, component, TreeChange::RepeatRelease)
            }
            TreeChange::Release { child } => self.release_child(component, child),
            TreeChange::RepeatRelease => {
                self.send_tree_change(peer, component, TreeChange::Release { child: self.shard })
            }
            TreeChange::Dissolve => self.dissolve_reference_tree(component),
            TreeChange::Register => match self.obtain_node(component) {
                Some(node) => {
                    *node.children.entry(peer).or_default() += 1;
                    self.send_route(peer, component);
                }
                None => self.send_tree_change(peer, component, TreeChange::Dissolve),
            },
            TreeChange::Join => {
                self.introduce_shard(component, peer);
                self.send_tree_change(peer, component, TreeChange::Joined);
            }
            TreeChange::Joined => self.resume_waiting_imports(component),
        }
    }

    /// Refuses a `change` that would make a shard its own peer, give the home a parent, or contradict the host.
    pub(crate) fn validate_tree_change(
        &mut self,
        peer: ShardId,
        component: ComponentId,
        change: TreeChange,
    ) -> Result<(), String> {
        let home = component.shard;
        let is_valid = match change {
            TreeChange::Introduce | TreeChange::Close | TreeChange::Dissolve => home != self.shard,
            // A member ignores a held route. It can name a replacement as the host that was lost.
            TreeChange::IntroduceWithRoute(Route { state: RouteState::Held, .. }) => {
                home != self.shard
            }
            TreeChange::IntroduceWithRoute(Route { version, host, state }) => {
                home != self.shard
                    && state == RouteState::Open
                    && self.is_plausible_route(component, version, host)
            }
            TreeChange::Register | TreeChange::Join => home == self.shard,
            TreeChange::Joined => home == peer,
            TreeChange::RepeatRelease => true,
            TreeChange::Leave { parent } => parent != peer,
            TreeChange::Release { child } => child != self.shard,
        };
        is_valid.then_some(()).ok_or_else(|| {
            format!("{change:?} from shard={peer} contradicts the tree of component={component}")
        })
    }
}

//! Spreads a hold and its release through a component's reference tree.
//!
//! Invariant: once the source has an answer for every edge of the tree, each member's route is held, no message
//! for the component is in a channel, and neither is an introduction with an open route.
//!
//! A `Hold` follows the earlier introductions on each edge, and the later ones carry a held route. A shard that
//! holds its route stays in the tree, and passes the release on to its children. The new host also releases each
//! shard that has answered, which saves those a commit for each level of the tree.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vatwork_types::{ComponentId, ShardId};

use super::MoveSignal;
use crate::{
    Kernel,
    channels::{flows::Destination, frame::Item},
    identity::HolderId,
    storage::routes::{Route, RouteState},
};

/// The answer to the `Hold` that has come from `parent`.
#[derive(Debug, Serialize, Deserialize)]
pub struct HoldAnswer {
    pub(super) version: u64,
    pub(super) parent: ShardId,
    /// The shards to which the sender has passed it on. `None` if a registration has yet to rebuild its node.
    pub(super) children: Option<Vec<ShardId>>,
}

impl Kernel {
    /// Whether this shard keeps the route of `component` current.
    fn is_route_member(&mut self, component: ComponentId) -> bool {
        component.shard == self.shard
            || self.store.routes.find_route(component).is_some()
            || self.has_tree_node(component)
    }

    /// Only the host begins a version, and no other shard can tell it that it is the host.
    pub(crate) fn is_plausible_route(
        &mut self,
        component: ComponentId,
        version: u64,
        host: ShardId,
    ) -> bool {
        let route = self.store.routes.get_route(component);
        version <= route.version
            || (route.host != self.shard && host != self.shard)
            || !self.is_route_member(component)
    }

    /// Sends `Hold` to this shard's children, and returns them. The source sends it to the home itself.
    pub(super) fn send_holds(
        &mut self,
        component: ComponentId,
        version: u64,
        source: ShardId,
    ) -> Vec<ShardId> {
        let mut shards = self.list_tree_children(component);
        shards.extend((source == self.shard).then_some(component.shard));
        shards.retain(|shard| *shard != source);
        for shard in &shards {
            self.send_move_signal(*shard, component, MoveSignal::Hold { version, source });
        }
        shards
    }

    pub(super) fn receive_hold(
        &mut self,
        parent: ShardId,
        component: ComponentId,
        version: u64,
        source: ShardId,
    ) {
        let (route, previous) = (
            Route { version, host: source, state: RouteState::Held },
            self.store.routes.get_route(component),
        );
        if previous.supersedes(route) || source == self.shard {
            return;
        }
        let mut children = Vec::new();
        if route.supersedes(previous) && self.is_route_member(component) {
            self.store.set_route(component, route);
            children = self.send_holds(component, version, source);
        }
        let children = self.is_registration_finished().then_some(children);
        let answer = MoveSignal::Held(HoldAnswer { version, parent, children });
        let destination = Destination::Component(HolderId::from_component(source, component));
        self.send_behind_flows(source, destination, Item::Move(component, Box::new(answer)));
    }

    /// The route that an introduction of `component` carries, if it has a row.
    pub(crate) fn find_introduced_route(&self, component: ComponentId) -> Option<Route> {
        let route = self.store.routes.find_route(component)?;
        Some(if route.is_open() { route } else { Route { state: RouteState::Held, ..route } })
    }

    /// Precedes the creation of the node. A member ignores a held route, because its parent sends it a `Hold`.
    pub(crate) fn adopt_introduced_route(
        &mut self,
        peer: ShardId,
        component: ComponentId,
        route: Route,
    ) {
        if !self.is_route_member(component) {
            // A late introduction can name this shard, which the component has left since, or in which it has ended.
            match (route.host == self.shard, route.is_open()) {
                (false, _) => self.store.set_route(component, route),
                (true, false) => {
                    self.store.set_route(component, Route { host: component.shard, ..route })
                }
                (true, true) => {}
            }
        } else if route.is_open() {
            self.receive_release(peer, component, route.version, route.host);
        }
    }

    pub(super) fn receive_release(
        &mut self,
        peer: ShardId,
        component: ComponentId,
        version: u64,
        host: ShardId,
    ) {
        let route = Route { version, host, state: RouteState::Open };
        if route.supersedes(self.store.routes.get_route(component))
            && self.is_route_member(component)
        {
            let children = self.list_tree_children(component).into_iter();
            self.open_route(component, route, children.filter(|child| *child != peer).collect());
        }
    }

    /// Makes this shard the host of the current version, and tells `members`, its children and the home.
    pub(crate) fn release_component(
        &mut self,
        component: ComponentId,
        mut members: BTreeSet<ShardId>,
    ) {
        let version = self.store.routes.get_route(component).version;
        members.extend(self.list_tree_children(component));
        members.insert(component.shard);
        self.open_route(
            component,
            Route { version, host: self.shard, state: RouteState::Open },
            members,
        );
    }

    fn open_route(&mut self, component: ComponentId, route: Route, receivers: BTreeSet<ShardId>) {
        self.store.set_route(component, route);
        for shard in receivers.into_iter().filter(|shard| *shard != route.host) {
            self.send_route(shard, component);
        }
        self.begin_release(component);
        self.review_if_independent(component);
    }

    /// Does nothing unless the route of `component` has a row and is open.
    pub(crate) fn send_route(&mut self, peer: ShardId, component: ComponentId) {
        if let Some(Route { version, host, state: RouteState::Open }) =
            self.store.routes.find_route(component)
        {
            self.send_move_signal(peer, component, MoveSignal::Release { version, host });
        }
    }

    /// Whether this shard has to stay in the tree of `component`, even without a reference.
    pub(crate) fn is_pinned_in_tree(&self, component: ComponentId) -> bool {
        let route = self.store.routes.get_route(component);
        !route.is_open() || route.host == self.shard
    }

    /// This shard has left the tree of `component`, or the tree is dissolved. It then sends to the home.
    pub(crate) fn forget_route(&mut self, component: ComponentId) {
        if component.shard != self.shard
            && self.store.routes.find_route(component).is_some_and(|route| route.host != self.shard)
        {
            self.store.remove_route(component);
            self.begin_release(component);
        }
    }
}

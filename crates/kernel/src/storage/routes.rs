//! A copy of the table `routes` in memory, because each message and each count reads it.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use vatwork_types::{ComponentId, ShardId};

use super::{Store, schema::RouteKey};

/// Where this shard sends the messages of a component that has moved, or has begun to. See [`crate::moves`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The number of the component's holds, whether they ended with a move or with an abort.
    pub version: u64,
    /// Unless `state` is `Open`, the last host that this shard knows of.
    pub host: ShardId,
    pub state: RouteState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RouteState {
    Open,
    /// New messages wait in this shard.
    Held,
    /// This shard is the source of a move that it can still abort. Its own messages go to the inbox.
    Stopped,
    /// Like `Held`, in the source or the destination of an image that is not complete.
    InTransfer,
}

impl Route {
    /// The route of a component without a row.
    pub fn from_home(component: ComponentId) -> Self {
        Self { version: 0, host: component.shard, state: RouteState::Open }
    }

    pub fn is_open(self) -> bool {
        self.state == RouteState::Open
    }

    /// The higher version wins, and at equal versions the open route.
    pub fn supersedes(self, other: Self) -> bool {
        (self.version, self.is_open()) > (other.version, other.is_open())
    }
}

#[derive(Default)]
pub struct Routes(FxHashMap<ComponentId, Route>);

impl Routes {
    pub fn find_route(&self, component: ComponentId) -> Option<Route> {
        self.0.get(&component).copied()
    }

    pub fn get_route(&self, component: ComponentId) -> Route {
        self.find_route(component).unwrap_or(Route::from_home(component))
    }

    pub fn get_host(&self, component: ComponentId) -> ShardId {
        self.get_route(component).host
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (ComponentId, Route)> {
        self.0.iter().map(|(component, route)| (*component, *route))
    }
}

impl Store {
    pub fn load_routes(&mut self) {
        let rows = self.scan_prefix::<RouteKey>(());
        self.routes
            .0
            .extend(rows.into_iter().map(|(RouteKey(component), route)| (component, route)));
    }

    pub fn set_route(&mut self, component: ComponentId, route: Route) {
        if self.routes.0.insert(component, route).is_none() {
            self.mark_absent(RouteKey(component));
        }
        *self.get_slot(RouteKey(component)) = Some(route);
    }

    pub fn remove_route(&mut self, component: ComponentId) {
        if self.routes.0.remove(&component).is_some() {
            self.delete(RouteKey(component));
        }
    }
}

//! Where this node sends the inputs of each shard.
//!
//! Inputs are never buffered. Invariant: whenever an input or its response may have been dropped,
//! a reset of the shard's route follows, upon which kernels and clients resend. Requests that use
//! no route (those for an unknown shard or for one node) rely on the client's timeout instead.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use vatwork_types::{NodeId, ShardId};

use crate::{count_ticks, peers::Peers};

/// An unused route is evicted, because the preferred leader is then the better guess.
const IDLE_TICK_COUNT: u32 = count_ticks(Duration::from_secs(30));
/// This long after forwarding the first client request, and the last, the node resets the clients'
/// route. Clients thus learn the leader, and those that still wait for a response resend and
/// restart this timer.
const FORWARDING_TICK_COUNT: u32 = count_ticks(Duration::from_secs(3));
/// A relayed route is resolved again after this long, to find out whether a direct one works.
const RELAY_TICK_COUNT: u32 = count_ticks(Duration::from_secs(2));

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Target {
    /// The shard's replicas are being queried. Inputs are dropped meanwhile.
    #[default]
    Unresolved,
    Local,
    Direct(NodeId),
    /// Through this follower, because the leader is unreachable from this node.
    Relay(NodeId),
}

impl Target {
    pub fn get_next_hop(self) -> Option<NodeId> {
        match self {
            Self::Direct(node) | Self::Relay(node) => Some(node),
            Self::Unresolved | Self::Local => None,
        }
    }
}

#[derive(Default)]
struct Route {
    target: Target,
    /// 0 while the target is a guess.
    term: u64,
    /// Whether a sender on this node may be waiting for a reset.
    is_used: bool,
    idle_tick_count: u32,
    relay_tick_count: u32,
    /// Ticks until the clients' route is reset. 0 if no client's request has been forwarded.
    forwarding_ticks_left: u32,
    /// Whether a reset has told the clients of the target.
    is_announced: bool,
}

#[derive(Default)]
pub struct Routes {
    routes: BTreeMap<ShardId, Route>,
    /// Shards whose replicas must be asked for their leader.
    pending_queries: BTreeSet<ShardId>,
    pending_resets: BTreeMap<ShardId, ResetScope>,
    /// The term of each shard's latest announced failover.
    failover_terms: BTreeMap<ShardId, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResetScope {
    Clients,
    AllSenders,
}

impl Routes {
    pub fn get_target(&self, shard: ShardId) -> Target {
        self.routes.get(&shard).map_or(Target::Unresolved, |route| route.target)
    }

    /// Whether this node has needed the leader of `shard` and does not know it.
    pub fn is_resolving(&self, shard: ShardId) -> bool {
        self.routes.get(&shard).is_some_and(|route| route.target == Target::Unresolved)
    }

    /// Returns the target for one input. Without a route, `guess_leader` supplies one.
    pub fn use_route(
        &mut self,
        shard: ShardId,
        is_client_request: bool,
        guess_leader: impl FnOnce() -> Option<NodeId>,
    ) -> Target {
        let route = self.routes.entry(shard).or_insert_with(|| {
            let target = guess_leader().map_or(Target::Unresolved, Target::Direct);
            if target == Target::Unresolved {
                self.pending_queries.insert(shard);
            }
            Route { target, ..Route::default() }
        });
        route.is_used = true;
        route.idle_tick_count = 0;
        if is_client_request && (route.is_announced || route.forwarding_ticks_left == 0) {
            route.forwarding_ticks_left = FORWARDING_TICK_COUNT;
        }
        route.target
    }

    /// Adopts `target` unless the route already leads to a leader that is at least as recent.
    pub fn resolve_route(&mut self, shard: ShardId, target: Target, term: u64) {
        let route = self.routes.entry(shard).or_default();
        let is_improvement = match (route.target, target) {
            (Target::Unresolved, _) | (_, Target::Local) => true,
            (Target::Relay(_), Target::Direct(_)) => term >= route.term,
            _ => term > route.term,
        };
        if is_improvement {
            route.target = target;
            route.term = term;
            route.idle_tick_count = 0;
            route.relay_tick_count = 0;
            route.is_announced = true;
            self.reset_route(shard);
        }
    }

    /// Returns whether the failover of `term` is newer than any that this node has heard of.
    pub fn record_failover(&mut self, shard: ShardId, term: u64) -> bool {
        let latest_term = self.failover_terms.entry(shard).or_default();
        mem::replace(latest_term, term.max(*latest_term)) < term
    }

    pub fn reset_route(&mut self, shard: ShardId) {
        self.pending_resets.insert(shard, ResetScope::AllSenders);
    }

    /// Resets the routes through `peer`, which keep their targets.
    pub fn reset_peer_routes(&mut self, peer: NodeId) {
        self.list_peer_shards(peer).into_iter().for_each(|shard| self.reset_route(shard));
    }

    pub fn invalidate_peer_routes(&mut self, peer: NodeId) {
        self.list_peer_shards(peer).into_iter().for_each(|shard| self.invalidate_route(shard));
    }

    pub fn handle_not_leader(&mut self, shard: ShardId, peer: NodeId) {
        if self.get_target(shard).get_next_hop() == Some(peer) {
            self.invalidate_route(shard);
        }
    }

    pub fn handle_leadership_lost(&mut self, shard: ShardId) {
        if self.get_target(shard) == Target::Local {
            self.invalidate_route(shard);
        }
    }

    fn invalidate_route(&mut self, shard: ShardId) {
        match self.routes.get_mut(&shard) {
            Some(route) if route.is_used => {
                route.target = Target::Unresolved;
                self.pending_queries.insert(shard);
            }
            _ => _ = self.routes.remove(&shard),
        }
    }

    fn list_peer_shards(&self, peer: NodeId) -> Vec<ShardId> {
        let routes =
            self.routes.iter().filter(|(_, route)| route.target.get_next_hop() == Some(peer));
        routes.map(|(&shard, _)| shard).collect()
    }

    pub fn handle_tick(&mut self, peers: &mut Peers) {
        self.routes.retain(|&shard, route| {
            // The timers of a local route do not run until the leadership is lost.
            if route.target == Target::Local {
                return true;
            }
            if let Target::Relay(_) = route.target {
                route.relay_tick_count += 1;
                if route.relay_tick_count == RELAY_TICK_COUNT {
                    route.target = Target::Unresolved;
                }
            }
            match route.target.get_next_hop() {
                None => _ = self.pending_queries.insert(shard),
                Some(node) if route.forwarding_ticks_left > 0 => peers.expect_reply(node),
                Some(_) => {}
            }
            if route.forwarding_ticks_left == 1 {
                route.is_announced = true;
                self.pending_resets.entry(shard).or_insert(ResetScope::Clients);
            }
            route.forwarding_ticks_left = route.forwarding_ticks_left.saturating_sub(1);
            route.idle_tick_count += 1;
            route.idle_tick_count < IDLE_TICK_COUNT
        });
    }

    pub fn take_queries(&mut self) -> BTreeSet<ShardId> {
        mem::take(&mut self.pending_queries)
    }

    pub fn take_resets(&mut self) -> BTreeMap<ShardId, ResetScope> {
        mem::take(&mut self.pending_resets)
    }
}

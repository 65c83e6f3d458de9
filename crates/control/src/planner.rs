//! Decides which replicas and leaders move. Repairs come before balancing.

use std::{cmp::Reverse, collections::BTreeSet};

use vatwork_types::{
    NodeId, ShardId,
    cluster_map::{CONTROL_REPLICA_COUNT, ClusterMap, ShardPlacement},
};

use crate::{
    ControlConfig,
    link_health::LinkHealth,
    placement::{ClusterLoad, DeliveryRates, Weight, get_shard_weight},
    space_shortages::SpaceShortages,
};

/// Most snapshots that one node receives at a time.
const MAX_INCOMING_MOVE_COUNT: usize = 2;
/// Bounds the work of one search for a balancing move.
const MAX_BALANCING_CANDIDATE_COUNT: usize = 32;

pub struct Planner<'a> {
    map: &'a ClusterMap,
    rates: &'a DeliveryRates,
    /// Nodes that have been down for longer than the replacement timeout.
    failed_nodes: &'a BTreeSet<NodeId>,
    links: &'a LinkHealth,
    shortages: &'a SpaceShortages,
    load: ClusterLoad,
    can_start_move: bool,
    has_extra_control_voters: bool,
}

type Change = (ShardId, ShardPlacement);

impl<'a> Planner<'a> {
    pub fn new(
        map: &'a ClusterMap,
        rates: &'a DeliveryRates,
        failed_nodes: &'a BTreeSet<NodeId>,
        links: &'a LinkHealth,
        shortages: &'a SpaceShortages,
        config: &ControlConfig,
    ) -> Self {
        // A move without a quorum or without space makes no progress, and must not block the others.
        let (mut load, mut move_count) = (ClusterLoad::from_map(map, rates), 0);
        for (&shard, placement) in map.shards.iter().filter(|(_, placement)| placement.is_moving())
        {
            let mut is_waiting = false;
            for node in placement.replicas.difference(&placement.previous_replicas) {
                if shortages.is_waiting(shard, *node) {
                    is_waiting = true;
                    load.nodes.entry(*node).and_modify(|load| load.incoming_move_count -= 1);
                }
            }
            move_count += usize::from(!is_waiting && map.has_quorum(placement));
        }
        Self {
            map,
            rates,
            failed_nodes,
            links,
            shortages,
            load,
            can_start_move: move_count < config.max_concurrent_moves,
            has_extra_control_voters: config.has_extra_voters,
        }
    }

    /// Returns the most urgent change of one shard's placement.
    pub fn find_next_change(&self) -> Option<Change> {
        self.find_change(|shard, placement| self.shrink_shard(shard, placement))
            .or_else(|| self.find_change(|shard, placement| self.repair_shard(shard, placement)))
            .or_else(|| self.redirect_blocked_move())
            .or_else(|| {
                self.find_change(|shard, placement| self.replace_waiting_replica(shard, placement))
            })
            .or_else(|| self.find_change(|_, placement| self.choose_primary_leader(placement)))
            .or_else(|| self.find_change(|shard, placement| self.spread_shard(shard, placement)))
            .or_else(|| self.separate_control_group())
            .or_else(|| self.balance_replicas())
            .or_else(|| self.balance_leaders())
            .or_else(|| self.give_shard_to_idle_node())
    }

    fn find_change(
        &self,
        plan_shard: impl Fn(ShardId, &ShardPlacement) -> Option<ShardPlacement>,
    ) -> Option<Change> {
        self.map
            .shards
            .iter()
            .find_map(|(&shard, placement)| Some((shard, plan_shard(shard, placement)?)))
    }

    /// The members that `shard` should have without `absent_nodes`. A group grows by the count
    /// without the down nodes and shrinks by that without the failed ones, so a restart changes none.
    fn get_replica_count(&self, shard: ShardId, absent_nodes: &BTreeSet<NodeId>) -> usize {
        let count_nodes =
            || self.map.nodes.len() - self.map.draining_nodes.union(absent_nodes).count();
        match shard == ShardId::CONTROL
            && self.has_extra_control_voters
            && count_nodes() >= CONTROL_REPLICA_COUNT
            // Extra voters must not give one failure domain the majority.
            && (self.map.can_tolerate_domain_loss(CONTROL_REPLICA_COUNT)
                || !self.map.can_tolerate_domain_loss(self.map.replica_count as usize))
        {
            true => CONTROL_REPLICA_COUNT,
            false => self.map.replica_count as usize,
        }
    }

    /// Removes one member above the replica count: one that is of no use, or else one that shares
    /// its failure domain, or else the busiest follower.
    fn shrink_shard(&self, shard: ShardId, placement: &ShardPlacement) -> Option<ShardPlacement> {
        if placement.replicas.len() <= self.get_replica_count(shard, self.failed_nodes)
            || placement.is_forming()
            || !self.map.has_quorum(placement)
        {
            return None;
        }
        let outgoing = placement.replicas.iter().copied().max_by_key(|&node| {
            let load = &self.load.nodes[&node];
            (
                self.shortages.is_waiting(shard, node),
                self.map.down_nodes.contains(&node),
                !load.is_eligible,
                self.load.get_domain_cost(node, &placement.replicas),
                node != placement.preferred_leader,
                load.weight.get_total(),
            )
        })?;
        // A member that is still being added is no substitute for `outgoing` yet.
        if placement.is_moving()
            && !self.failed_nodes.contains(&outgoing)
            && !self.shortages.is_waiting(shard, outgoing)
        {
            return None;
        }
        self.create_move(placement, exclude_node(&placement.replicas, Some(outgoing)), None)
    }

    /// Replaces a failed or draining member, or adds a missing one.
    fn repair_shard(&self, shard: ShardId, placement: &ShardPlacement) -> Option<ShardPlacement> {
        let find_member = |nodes| placement.replicas.intersection(nodes).next().copied();
        let outgoing =
            find_member(self.failed_nodes).or_else(|| find_member(&self.map.draining_nodes));
        let needs_repair = outgoing.is_some()
            || placement.replicas.len() < self.get_replica_count(shard, &self.map.down_nodes);
        if !needs_repair || placement.is_forming() || !self.map.has_quorum(placement) {
            return None;
        }
        let members = exclude_node(&placement.replicas, outgoing);
        // A link may recover and space may return, so neither excludes the only spare node.
        let incoming =
            self.load.choose_replica(&members, |node| self.is_blocked(shard, placement, node))?;
        self.create_move(placement, members, Some(incoming))
    }

    /// Gives a move another target, or else a leader that may reach its target.
    fn redirect_blocked_move(&self) -> Option<Change> {
        self.map.shards.iter().find_map(|(&shard, placement)| {
            let target = self.links.find_blocked_target(shard)?;
            if !placement.replicas.contains(&target)
                || !self.has_failed_link(placement, target)
                || !self.map.has_quorum(placement)
            {
                return None;
            }
            let members = exclude_node(&placement.replicas, Some(target));
            if let Some(incoming) = self.choose_reachable_replica(shard, placement, &members) {
                return Some((shard, self.create_move(placement, members, Some(incoming))?));
            }
            let mut candidates = members;
            candidates.retain(|&node| !self.links.has_failed_link(node, [target]));
            if candidates.contains(&placement.preferred_leader) {
                return None;
            }
            let preferred_leader = self.load.choose_leader(&candidates)?;
            Some((shard, ShardPlacement { preferred_leader, ..placement.clone() }))
        })
    }

    /// Replaces a replica that waits for disk space. Choosing the node that the shard was to leave
    /// ends its move.
    fn replace_waiting_replica(
        &self,
        shard: ShardId,
        placement: &ShardPlacement,
    ) -> Option<ShardPlacement> {
        let &waiting_node =
            placement.replicas.iter().find(|&&node| self.shortages.is_waiting(shard, node))?;
        if placement.is_forming() || !self.map.has_quorum(placement) {
            return None;
        }
        let members = exclude_node(&placement.replicas, Some(waiting_node));
        let incoming = self.choose_reachable_replica(shard, placement, &members)?;
        // A waiting move counts toward no limit, so it resumes like a new one.
        if !self.is_within_move_limits(Some(incoming)) {
            return None;
        }
        self.create_move(placement, members, Some(incoming))
    }

    /// Whether a snapshot of `shard` is unlikely to reach `node`, or to fit there.
    fn is_blocked(&self, shard: ShardId, placement: &ShardPlacement, node: NodeId) -> bool {
        self.has_failed_link(placement, node) || self.shortages.lacks_space(shard, node)
    }

    fn has_failed_link(&self, placement: &ShardPlacement, node: NodeId) -> bool {
        self.links.has_failed_link(node, placement.iter_nodes())
    }

    fn choose_reachable_replica(
        &self,
        shard: ShardId,
        placement: &ShardPlacement,
        members: &BTreeSet<NodeId>,
    ) -> Option<NodeId> {
        let is_blocked = |node| self.is_blocked(shard, placement, node);
        self.load.choose_replica(members, is_blocked).filter(|&node| !is_blocked(node))
    }

    /// Replaces a preferred leader outside the primary domain with a voter inside it.
    fn choose_primary_leader(&self, placement: &ShardPlacement) -> Option<ShardPlacement> {
        let is_secondary = |node| self.load.nodes[&node].is_secondary;
        if !is_secondary(placement.preferred_leader)
            || placement.is_forming()
            || placement.is_moving()
        {
            return None;
        }
        let preferred_leader = self.choose_reachable_leader(placement)?;
        (!is_secondary(preferred_leader))
            .then(|| ShardPlacement { preferred_leader, ..placement.clone() })
    }

    fn choose_reachable_leader(&self, placement: &ShardPlacement) -> Option<NodeId> {
        let replicas = placement.replicas.iter();
        self.load.choose_leader(replicas.filter(|&&node| !self.has_failed_link(placement, node)))
    }

    /// Moves a replica to a failure domain that has fewer of them, or as many and is the primary one.
    fn spread_shard(&self, shard: ShardId, placement: &ShardPlacement) -> Option<ShardPlacement> {
        if self.load.is_spread(&placement.replicas) || !self.is_stable(placement) {
            return None;
        }
        let mut candidates = Vec::from_iter(placement.replicas.iter().copied());
        candidates.sort_by_key(|&node| {
            let cost = self.load.get_domain_cost(node, &placement.replicas);
            let weight = self.load.nodes[&node].weight.get_total();
            Reverse((cost, node != placement.preferred_leader, weight))
        });
        candidates.into_iter().find_map(|outgoing| {
            let members = exclude_node(&placement.replicas, Some(outgoing));
            let incoming = self.choose_reachable_replica(shard, placement, &members)?;
            let get_cost = |node| self.load.get_domain_cost(node, &members);
            if get_cost(incoming) >= get_cost(outgoing) {
                return None;
            }
            self.create_move(placement, members, Some(incoming))
        })
    }

    /// Moves a voter of the control group, if the loss of any one shard's nodes then leaves it a majority.
    fn separate_control_group(&self) -> Option<Change> {
        let (_, placement) = self.map.shards.first_key_value()?;
        let is_separate = |voters: &BTreeSet<NodeId>| {
            let mut shards = self.map.shards.values().skip(1);
            shards.all(|shard| 2 * shard.replicas.intersection(voters).count() < voters.len())
        };
        if placement.replicas.len() < CONTROL_REPLICA_COUNT
            || !self.is_stable(placement)
            || is_separate(&placement.replicas)
        {
            return None;
        }
        placement.replicas.iter().rev().find_map(|&outgoing| {
            let members = exclude_node(&placement.replicas, Some(outgoing));
            let get_cost = |node| self.load.get_domain_cost(node, &members);
            let candidates = self.load.nodes.iter().filter(|&(&node, load)| {
                load.is_eligible
                    && !placement.replicas.contains(&node)
                    && !self.is_blocked(ShardId::CONTROL, placement, node)
                    && get_cost(node) <= get_cost(outgoing)
            });
            let (&incoming, _) = candidates
                .take(MAX_BALANCING_CANDIDATE_COUNT)
                .find(|&(&node, _)| is_separate(&(&members | &[node].into())))?;
            Some((ShardId::CONTROL, self.create_move(placement, members, Some(incoming))?))
        })
    }

    fn balance_replicas(&self) -> Option<Change> {
        let get_node_weight = |node| self.load.nodes[&node].weight.get_total();
        // Balancing moves no replica into or out of the primary domain.
        let least_weights = [false, true].map(|is_secondary| {
            let loads = self.load.nodes.values();
            let loads = loads.filter(|load| load.is_eligible && load.is_secondary == is_secondary);
            loads.map(|load| load.weight.get_total()).min().unwrap_or(u64::MAX)
        });
        let mut candidates = Vec::new();
        for (shard, placement) in self.iter_balanceable_shards() {
            let Weight { replica, execution, .. } = get_shard_weight(shard, placement, self.rates);
            for &node in &placement.replicas {
                let (load, is_leader) =
                    (&self.load.nodes[&node], node == placement.preferred_leader);
                // Execution moves here only if `balance_leaders` has no other candidate, so the two
                // cannot undo each other's moves.
                let is_movable = !is_leader
                    || ((execution == 0 || self.is_sole_primary_replica(placement, node))
                        && !(load.led_shard_count == 1 && self.should_lead(node)));
                let weight = replica + if is_leader { execution } else { 0 };
                let least_weight = least_weights[usize::from(load.is_secondary)];
                if is_movable && is_imbalanced(get_node_weight(node), least_weight, weight) {
                    candidates.push((
                        Reverse(get_node_weight(node)),
                        is_leader,
                        weight,
                        shard,
                        node,
                    ));
                }
            }
        }
        candidates.sort_unstable();
        candidates.truncate(MAX_BALANCING_CANDIDATE_COUNT);
        candidates.into_iter().find_map(|(_, _, weight, shard, outgoing)| {
            let placement = &self.map.shards[&shard];
            let members = exclude_node(&placement.replicas, Some(outgoing));
            let incoming = self.choose_reachable_replica(shard, placement, &members)?;
            let get_cost = |node| self.load.get_domain_cost(node, &members);
            if get_cost(incoming) > get_cost(outgoing)
                || !is_imbalanced(get_node_weight(outgoing), get_node_weight(incoming), weight)
            {
                return None;
            }
            Some((shard, self.create_move(placement, members, Some(incoming))?))
        })
    }

    fn is_sole_primary_replica(&self, placement: &ShardPlacement, node: NodeId) -> bool {
        let replicas = placement.replicas.iter();
        replicas.filter(|&&replica| self.map.is_in_primary_domain(replica)).eq([&node])
    }

    fn balance_leaders(&self) -> Option<Change> {
        let get_node_weight = |node| self.load.nodes[&node].weight.leader;
        self.iter_balanceable_shards().find_map(|(shard, placement)| {
            let preferred_leader = (self.choose_reachable_leader(placement))
                .filter(|node| !self.load.nodes[node].is_secondary)?;
            let source_weight = get_node_weight(placement.preferred_leader);
            let weight = get_shard_weight(shard, placement, self.rates).leader;
            is_imbalanced(source_weight, get_node_weight(preferred_leader), weight)
                .then(|| (shard, ShardPlacement { preferred_leader, ..placement.clone() }))
        })
    }

    /// Such a node gets a shard to lead, and no move of a replica takes its last. So the two cannot undo each other.
    fn should_lead(&self, node: NodeId) -> bool {
        let load = &self.load.nodes[&node];
        self.map.placement.is_automatic()
            && load.is_eligible
            && !load.is_secondary
            && !load.has_dedicated_replica
    }

    /// Balancing cannot make a node a leader if no node that leads too much shares a shard with it. This moves the
    /// leading replica of such a node to it, so that automatic placement can give load to every node.
    fn give_shard_to_idle_node(&self) -> Option<Change> {
        let (&incoming, idle) = (self.load.nodes.iter())
            .filter(|(node, load)| load.led_shard_count == 0 && self.should_lead(**node))
            .min_by_key(|(_, load)| load.weight.replica)?;
        self.iter_balanceable_shards().find_map(|(shard, placement)| {
            let (outgoing, weight) =
                (placement.preferred_leader, get_shard_weight(shard, placement, self.rates));
            let (source, members) = (
                self.load.nodes[&outgoing].weight,
                exclude_node(&placement.replicas, Some(outgoing)),
            );
            let get_cost = |node| self.load.get_domain_cost(node, &members);
            if !is_imbalanced(source.leader, 0, weight.leader)
                || idle.weight.replica > source.replica + weight.replica
                || members.contains(&incoming)
                || self.is_blocked(shard, placement, incoming)
                || get_cost(incoming) > get_cost(outgoing)
            {
                return None;
            }
            let next = self.create_move(placement, members, Some(incoming))?;
            Some((shard, ShardPlacement { preferred_leader: incoming, ..next }))
        })
    }

    /// A dedicated shard stays where it is: balancing moves other shards away from it instead.
    fn iter_balanceable_shards(&self) -> impl Iterator<Item = (ShardId, &ShardPlacement)> {
        self.map.shards.iter().map(|(&shard, placement)| (shard, placement)).filter(
            |(shard, placement)| {
                *shard != ShardId::CONTROL && !placement.is_dedicated && self.is_stable(placement)
            },
        )
    }

    fn is_stable(&self, placement: &ShardPlacement) -> bool {
        !placement.is_forming()
            && !placement.is_moving()
            && placement.replicas.is_disjoint(&self.map.down_nodes)
    }

    fn is_within_move_limits(&self, incoming: Option<NodeId>) -> bool {
        self.can_start_move
            && incoming.is_none_or(|node| {
                self.load.nodes[&node].incoming_move_count < MAX_INCOMING_MOVE_COUNT
            })
    }

    /// Returns the placement on `members` and `incoming`, unless that exceeds a limit on moves.
    fn create_move(
        &self,
        placement: &ShardPlacement,
        mut members: BTreeSet<NodeId>,
        incoming: Option<NodeId>,
    ) -> Option<ShardPlacement> {
        let mut next = placement.clone();
        // Redirecting a move is always allowed, so moves cannot wait for each other in a cycle.
        if !placement.is_moving() && !self.is_within_move_limits(incoming) {
            return None;
        }
        // The target that a redirection abandons may have become a voter already.
        next.previous_replicas.extend(
            placement
                .replicas
                .iter()
                .filter(|node| !placement.is_moving() || !members.contains(node)),
        );
        members.extend(incoming);
        if !members.contains(&next.preferred_leader) {
            next.preferred_leader = self.load.choose_leader(&members)?;
        }
        next.replicas = members;
        // The version with which the controller publishes this change.
        next.target_version = self.map.version + 1;
        Some(next)
    }
}

/// Whether moving `weight` narrows the difference between two nodes by a clear margin. The margin
/// prevents a fluctuating rate from moving a shard back and forth.
fn is_imbalanced(source_weight: u64, target_weight: u64, weight: u64) -> bool {
    2 * source_weight.saturating_sub(target_weight) > 3 * weight
}

fn exclude_node(nodes: &BTreeSet<NodeId>, excluded: Option<NodeId>) -> BTreeSet<NodeId> {
    nodes.iter().copied().filter(|&node| Some(node) != excluded).collect()
}

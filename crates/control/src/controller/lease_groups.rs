//! Keeps the lease quorums of earlier maps in the map, because a node that is cut off renews its lease by its own map.
//!
//! Invariant: each group by which a node of the map can renew a lease is in its [`LeaseQuorums`] or its
//! `former_lease_groups`. A grant counts only if its sender's map is no newer than its receiver's. So a group is
//! unusable once half of its members, or all nodes, have stored a map without it.
//!
//! For example, nodes 4 to 7 of seven are cut off, and node 8 joins. They are no majority of the eight, but renew each
//! other's leases as four of seven. Only nodes 1 to 3 of those seven report the new map, so the map keeps that group.

use vatwork_types::{
    NodeId,
    cluster_map::ClusterMap,
    recovery::{FormerLeaseGroup, LeaseQuorums},
};

use super::Controller;

/// Adds to `map` each group that only `previous_map` has.
pub(super) fn record_former_groups(previous_map: &ClusterMap, map: &mut ClusterMap) {
    let quorums = LeaseQuorums::from_map(map);
    for members in LeaseQuorums::from_map(previous_map).iter_groups() {
        let group =
            FormerLeaseGroup { members: members.clone(), last_version: previous_map.version };
        if quorums.iter_groups().all(|other| other != members)
            && !map.former_lease_groups.contains(&group)
        {
            map.former_lease_groups.push(group);
        }
    }
}

impl Controller {
    pub(super) fn remove_unusable_lease_groups(&mut self) {
        let ClusterMap { former_lease_groups, nodes, .. } = &mut self.map;
        former_lease_groups.retain(|FormerLeaseGroup { members, last_version }| {
            let may_have_group = |node: &NodeId| {
                self.durable_map_versions.get(node).is_none_or(|version| version <= last_version)
            };
            2 * members.iter().filter(|node| may_have_group(node)).count() > members.len()
                && nodes.keys().any(may_have_group)
        });
    }
}

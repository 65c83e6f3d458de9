//! Initial placement, repair and balancing.

use std::{collections::BTreeSet, time::Duration};

use vatwork_control::{BootstrapConfig, BootstrapError};
use vatwork_types::{
    NodeId, ShardId,
    cluster_map::{ClusterMap, ShardPlacement},
    control::ControlRequest,
    request::{RequestError, Response},
};

use crate::fixture::{
    Fixture, OPERATOR, create_bootstrap, create_descriptor, create_membership_report,
};

/// For each node, the kernel shards for which `is_counted` holds.
fn count_shards(map: &ClusterMap, is_counted: fn(&ShardPlacement, NodeId) -> bool) -> Vec<usize> {
    let count_node_shards =
        |&node| map.shards.values().skip(1).filter(|placement| is_counted(placement, node)).count();
    map.nodes.keys().map(count_node_shards).collect()
}

fn count_replicas(map: &ClusterMap) -> Vec<usize> {
    count_shards(map, |placement, node| placement.replicas.contains(&node))
}

fn count_leaders(map: &ClusterMap) -> Vec<usize> {
    count_shards(map, |placement, node| placement.preferred_leader == node)
}

fn assert_domain_count(map: &ClusterMap, expected: usize) {
    for (&shard, placement) in &map.shards {
        let domains: BTreeSet<_> =
            placement.replicas.iter().map(|node| &map.nodes[node].failure_domain).collect();
        match shard == ShardId::CONTROL && placement.replicas.len() == 5 {
            true => assert!(domains.len() >= expected, "{placement:?}"),
            false => {
                assert_eq!(
                    (placement.replicas.len(), domains.len()),
                    (3, expected),
                    "{placement:?}"
                )
            }
        }
        assert!(placement.replicas.contains(&placement.preferred_leader));
    }
}

#[test]
fn the_initial_placement_is_even_and_has_narrow_copysets() {
    for node_count in (3..=20).chain([80, 1000]) {
        let map = create_bootstrap(0..node_count, 2 * node_count).create_initial_map();
        assert_eq!(count_replicas(&map), vec![6; node_count as usize]);
        assert_eq!(count_leaders(&map), vec![2; node_count as usize]);
        let count_peers = |&node| {
            map.iter_node_shards(node)
                .flat_map(|shard| &map.shards[&shard].replicas)
                .collect::<BTreeSet<_>>()
                .len()
                - 1
        };
        let wide_counts: Vec<_> =
            map.nodes.keys().map(count_peers).filter(|&count| count > 2).collect();
        assert!(wide_counts.len() <= 5 && wide_counts.iter().all(|&count| count <= 4));
    }
}

#[test]
fn shards_span_as_many_failure_domains_as_exist() {
    for (domains, expected) in [
        ([0, 0, 0, 0, 0, 0], 1),
        ([0, 0, 0, 0, 0, 1], 2),
        ([0, 0, 1, 1, 2, 2], 3),
        ([0, 0, 0, 0, 1, 2], 3),
    ] {
        let bootstrap = create_bootstrap(domains, 12);
        assert_domain_count(&bootstrap.create_initial_map(), expected);
        assert_domain_count(&Fixture::new(bootstrap).map, expected);
    }
}

#[test]
fn replica_count_outside_its_range_is_refused() {
    let mut fixture = Fixture::new(create_bootstrap(0..3, 1));
    for replica_count in [0, 6] {
        let bootstrap = BootstrapConfig { replica_count, ..create_bootstrap(0..7, 1) };
        assert_eq!(bootstrap.validate(), Err(BootstrapError::InvalidReplicaCount(replica_count)));
        let response = fixture.execute_request(ControlRequest::SetReplicaCount { replica_count });
        assert!(matches!(response, Response::Refused(RequestError::Invalid { .. })));
    }
}

#[test]
fn groups_grow_as_nodes_join_and_shrink_across_failure_domains() {
    let mut fixture = Fixture::new(create_bootstrap([0], 4));
    assert_eq!(fixture.map.count_under_replicated_shards(), 5);
    fixture.admit_second_node(1);
    for (node, domain) in [(3, 2), (4, 2), (5, 2)] {
        fixture.send_report(NodeId(node), |report| report.descriptor = create_descriptor(domain));
    }
    for replica_count in [3, 5, 3] {
        fixture.execute_request(ControlRequest::SetReplicaCount { replica_count });
        fixture.complete_moves();
        let mut placements = fixture.map.shards.values().skip(1);
        assert!(placements.all(|placement| placement.replicas.len() == replica_count as usize));
    }
    assert_domain_count(&fixture.map, 3);
}

#[test]
fn replica_count_that_the_founders_limited_in_version_1_rises_to_the_default_once() {
    for (founder_count, replica_count, expected) in [(1, 1, 3), (2, 2, 3), (3, 1, 1), (5, 5, 5)] {
        let bootstrap = BootstrapConfig { replica_count, ..create_bootstrap(0..founder_count, 1) };
        let mut fixture = Fixture::new(bootstrap);
        fixture.replace_leader();
        fixture.complete_moves();
        assert_eq!(fixture.map.replica_count, replica_count);
        // Version 1 lacks the row that marks the count as chosen.
        fixture.delete_row(b"p");
        fixture.replace_leader();
        fixture.complete_moves();
        assert_eq!(fixture.map.replica_count, expected);

        fixture.execute_request(ControlRequest::SetReplicaCount { replica_count });
        fixture.replace_leader();
        fixture.complete_moves();
        assert_eq!(fixture.map.replica_count, replica_count);
    }
}

#[test]
fn replicas_spread_to_failure_domains_that_join() {
    let mut fixture = Fixture::new(create_bootstrap([0; 3], 3));
    fixture.send_report(NodeId(4), |_| {});
    fixture.send_report(NodeId(5), |_| {});
    fixture.complete_moves();
    assert_domain_count(&fixture.map, 3);
}

#[test]
fn a_doubled_cluster_is_balanced_with_bounded_concurrent_moves() {
    let mut fixture = Fixture::new(create_bootstrap(1..=12, 48));
    (13..=24).for_each(|node| fixture.send_report(NodeId(node), |_| {}));
    let move_counts = fixture.complete_moves();
    assert_eq!(move_counts.iter().max(), Some(&8));
    assert_eq!(move_counts.iter().sum::<usize>(), 72, "no replica moves needlessly");
    assert_eq!(count_replicas(&fixture.map), [6; 24]);
    assert!(count_leaders(&fixture.map).iter().all(|count| (1..=3).contains(count)));
}

#[test]
fn replicas_move_only_after_the_replacement_timeout() {
    let mut fixture = Fixture::new(create_bootstrap(1..=6, 6));
    let initial_shards = fixture.map.shards.clone();
    for _ in 0..2 {
        fixture.report_unreachable(NodeId(2), false);
        fixture.run_for(Duration::from_secs(15));
        assert_eq!(fixture.map.down_nodes, [NodeId(2)].into());
        fixture.send_report(NodeId(2), |_| {});
        fixture.run_for(Duration::from_secs(1));
        assert_eq!(fixture.map.shards, initial_shards);
    }
    fixture.report_unreachable(NodeId(2), false);
    fixture.run_for(Duration::from_secs(5));
    fixture.replace_leader();
    fixture.run_for(Duration::from_secs(21));
    fixture.complete_moves();
    assert_eq!(fixture.map.iter_node_shards(NodeId(2)).count(), 0);
    assert_domain_count(&fixture.map, 3);
}

#[test]
fn a_node_that_the_control_leader_reaches_is_not_down() {
    let mut fixture = Fixture::new(create_bootstrap(1..=6, 6));
    fixture.report_unreachable(NodeId(2), true);
    fixture.run_for(Duration::from_secs(60));
    assert!(fixture.map.down_nodes.is_empty());
}

#[test]
fn a_shard_without_a_quorum_keeps_its_placement() {
    let mut fixture = Fixture::new(create_bootstrap(1..=6, 6));
    let initial_shards = fixture.map.shards.clone();
    fixture.report_unreachable(NodeId(5), false);
    fixture.report_unreachable(NodeId(6), false);
    fixture.run_for(Duration::from_secs(60));
    assert!(fixture.map.shards.iter().skip(1).eq(initial_shards.iter().skip(1)));
}

#[test]
fn control_group_has_five_voters_while_five_nodes_work() {
    let mut fixture = Fixture::new(create_bootstrap(1..=4, 4));
    let settle = |fixture: &mut Fixture, duration_s| {
        fixture.run_for(Duration::from_secs(duration_s));
        fixture.complete_moves();
        fixture.map.shards[&ShardId::CONTROL].replicas.clone()
    };
    assert_eq!(settle(&mut fixture, 0).len(), 3);
    fixture.send_report(NodeId(5), |_| {});
    assert_eq!(settle(&mut fixture, 0).len(), 5);
    fixture.report_unreachable(NodeId(2), false);
    assert_eq!(settle(&mut fixture, 10).len(), 5);
    let voters = settle(&mut fixture, 20);
    assert!(voters.len() == 3 && !voters.contains(&NodeId(2)), "{voters:?}");
    fixture.replace_leader();
    assert_eq!(settle(&mut fixture, 0), voters);
    fixture.send_report(NodeId(2), |_| {});
    assert_eq!(settle(&mut fixture, 0).len(), 5);
}

#[test]
fn no_shard_has_the_nodes_of_a_control_majority() {
    for (node_count, domain_count) in [(9, 9), (9, 3), (12, 3), (80, 80), (80, 3), (1000, 5)] {
        let domains = (0..node_count).map(|index| index % domain_count);
        let map = Fixture::new(create_bootstrap(domains, node_count)).map;
        let voters = &map.shards[&ShardId::CONTROL].replicas;
        let shards = map.shards.values().skip(1);
        let overlap = shards.map(|shard| shard.replicas.intersection(voters).count()).max();
        assert!(voters.len() == 5 && overlap < Some(3), "node_count={node_count} {voters:?}");
    }
}

#[test]
fn a_move_to_a_node_that_fails_is_redirected() {
    let mut fixture = Fixture::new(create_bootstrap(1..=3, 6));
    fixture.send_report(NodeId(4), |_| {});
    fixture.run_for(Duration::from_secs(1));
    assert_eq!(fixture.map.iter_node_shards(NodeId(4)).count(), 2);
    fixture.report_unreachable(NodeId(4), false);
    fixture.run_for(Duration::from_secs(30));
    assert_eq!(count_replicas(&fixture.map), [6, 6, 6, 0]);
}

#[test]
fn other_leaders_leave_the_node_of_a_busy_shard() {
    let mut fixture = Fixture::new(create_bootstrap(1..=3, 6));
    fixture.send_report(NodeId(1), |report| report.delivery_rates.extend([(ShardId(1), 40_000)]));
    fixture.run_for(Duration::from_secs(31));
    assert_eq!(fixture.map.shards[&ShardId(1)].preferred_leader, NodeId(1));
    assert_eq!(count_leaders(&fixture.map)[0], 1);
}

#[test]
fn followers_leave_the_leader_of_a_busy_shard_and_the_placement_settles() {
    let mut fixture = Fixture::new(create_bootstrap(1..=30, 30));
    let mut versions = Vec::new();
    for _ in 0..20 {
        let rates = (1..=30).map(|shard| (ShardId(shard), 3_000 + 18_000 / shard));
        fixture.send_report(NodeId(1), |report| report.delivery_rates.extend(rates));
        fixture.run_for(Duration::from_secs(10));
        fixture.complete_moves();
        versions.push(fixture.map.version);
    }
    assert_eq!(versions[10], versions[19]);
    let leader = fixture.map.shards[&ShardId(1)].preferred_leader;
    assert_eq!(count_replicas(&fixture.map)[leader.0 as usize - 1], 1);
}

#[test]
fn a_busy_shard_that_stalls_still_counts_as_busy() {
    let mut fixture = Fixture::new(create_bootstrap(1..=3, 6));
    for rate in [40_000, 600] {
        fixture.send_report(NodeId(1), |report| report.delivery_rates.extend([(ShardId(1), rate)]));
        fixture.run_for(Duration::from_secs(16));
    }
    assert_eq!(count_leaders(&fixture.map)[0], 1);
}

#[test]
fn even_load_that_is_reported_at_different_times_moves_nothing() {
    let mut fixture = Fixture::new(create_bootstrap(1..=3, 6));
    let version = fixture.map.version;
    for node in (1..=3).cycle().take(60) {
        fixture.send_report(NodeId(node), |report| {
            report.delivery_rates.extend([node, node + 3].map(|shard| (ShardId(shard), 40_000)))
        });
        fixture.run_for(Duration::from_secs(2));
    }
    assert_eq!(fixture.map.version, version);
}

#[test]
fn dedicated_shards_get_idle_nodes_as_leaders() {
    let mut fixture = Fixture::new(create_bootstrap(1..=6, 4));
    for key in ["first", "second"] {
        let request = ControlRequest::AddShard { key: key.into(), is_dedicated: true };
        assert_eq!(fixture.execute_request_as(OPERATOR, request), None);
    }
    assert_eq!(count_leaders(&fixture.map), [1; 6]);
}

#[test]
fn the_former_target_of_a_redirected_move_cannot_be_removed_before_the_move_ends() {
    let mut fixture = Fixture::new(create_bootstrap(1..=3, 1));
    let (source, target) = (NodeId(3), NodeId(4));
    fixture.send_report(target, |_| {});
    fixture.complete_moves();
    for (node, is_draining) in [(source, true), (source, false), (target, true)] {
        fixture.execute_request(ControlRequest::SetDraining { node, is_draining });
        fixture.run_for(Duration::from_secs(1));
    }
    fixture.execute_request(ControlRequest::RemoveNode { node: target });
    assert!(fixture.map.nodes.contains_key(&target));

    fixture.complete_moves();
    fixture.execute_request(ControlRequest::RemoveNode { node: target });
    assert!(!fixture.map.nodes.contains_key(&target));
}

#[test]
fn a_shard_is_not_created_with_fewer_than_replica_count_founders() {
    let mut fixture = Fixture::new(create_bootstrap(1..=3, 1));
    fixture.report_unreachable(NodeId(3), false);
    fixture.execute_request_as(
        OPERATOR,
        ControlRequest::AddShard { key: "new".into(), is_dedicated: false },
    );
    assert!(!fixture.map.shards.contains_key(&ShardId(2)));
}

#[test]
fn other_shards_leave_the_nodes_of_a_dedicated_shard_in_a_large_cluster() {
    let mut fixture = Fixture::new(create_bootstrap(1..=40, 40));
    fixture.complete_moves();
    let request = ControlRequest::AddShard { key: "hub".into(), is_dedicated: true };
    assert_eq!(fixture.execute_request_as(OPERATOR, request), None);
    fixture.complete_moves();
    for &node in &fixture.map.shards[&ShardId(41)].replicas {
        let shards = fixture.map.iter_node_shards(node);
        assert_eq!(Vec::from_iter(shards), [ShardId(41)]);
    }
}

#[test]
fn a_reverted_move_ends_only_after_the_group_has_recorded_the_reversal() {
    let mut fixture = Fixture::new(create_bootstrap(1..=3, 1));
    let (shard, source, target) = (ShardId(1), NodeId(3), NodeId(4));
    fixture.send_report(target, |_| {});
    fixture.complete_moves();
    let outdated = create_membership_report(&fixture.map.shards[&shard]);
    for (node, is_draining) in [(source, true), (source, false), (target, true)] {
        fixture.execute_request(ControlRequest::SetDraining { node, is_draining });
        fixture.run_for(Duration::from_secs(1));
    }
    assert_eq!(fixture.map.shards[&shard].replicas, outdated.voters);
    fixture.send_report(NodeId(1), |report| report.memberships.extend([(shard, outdated)]));
    fixture.run_for(Duration::from_secs(1));
    assert!(fixture.map.shards[&shard].previous_replicas.contains(&target));
}

#[test]
fn forced_recovery_supersedes_the_targets_of_lost_maps() {
    let mut fixture = Fixture::new(create_bootstrap(1..=3, 1));
    let lost_version = fixture.map.version + 1000;
    fixture.force_recovery();
    assert!(fixture.map.shards.values().all(|placement| placement.target_version > lost_version));
}

#[test]
fn forced_recovery_skips_the_shard_ids_that_lost_commits_may_have_allocated() {
    let mut fixture = Fixture::new(create_bootstrap(1..=3, 1));
    fixture.force_recovery();
    let request = ControlRequest::AddShard { key: "key".into(), is_dedicated: false };
    fixture.execute_request_as(OPERATOR, request);
    let added_shard = *fixture.map.shards.keys().last().unwrap();
    assert!(added_shard.0 > vatwork_control::MAX_SHARD_COUNT, "added_shard={added_shard}");
}

/// For `duration_s` seconds, the leader of `initial` reports that it does not reach `target`.
fn report_blocked_move(
    fixture: &mut Fixture,
    initial: &ShardPlacement,
    target: NodeId,
    duration_s: u32,
) {
    fixture.report_unreachable(target, true);
    for _ in 0..duration_s {
        fixture.send_report(initial.preferred_leader, |report| {
            report.unreachable_peers.insert(target);
            report.memberships.insert(ShardId(1), create_membership_report(initial));
        });
        fixture.run_for(Duration::from_secs(1));
    }
}

#[test]
fn move_across_a_failed_link_gets_another_target_or_else_another_leader() {
    for (node_count, has_other_target) in [(5, true), (4, false)] {
        let mut fixture = Fixture::new(create_bootstrap(1..=node_count, 1));
        let initial = fixture.map.shards[&ShardId(1)].clone();
        let &node =
            initial.replicas.iter().find(|&&node| node != initial.preferred_leader).unwrap();
        fixture.execute_request(ControlRequest::SetDraining { node, is_draining: true });
        fixture.run_for(Duration::from_secs(1));
        let blocked = fixture.map.shards[&ShardId(1)].clone();
        let &target = blocked.replicas.difference(&initial.replicas).next().unwrap();

        report_blocked_move(&mut fixture, &initial, target, 15);
        assert_eq!(fixture.map.shards[&ShardId(1)], blocked);
        report_blocked_move(&mut fixture, &initial, target, 10);
        let redirected = fixture.map.shards[&ShardId(1)].clone();
        assert_eq!(redirected.replicas.len(), 3);
        assert_eq!(redirected.replicas.contains(&target), !has_other_target);
        assert_eq!(redirected.preferred_leader == initial.preferred_leader, has_other_target);
        report_blocked_move(&mut fixture, &initial, target, 30);
        assert_eq!(fixture.map.shards[&ShardId(1)], redirected);
    }
}

//! The spread of replicas over failure domains, and the primary domain.

use std::{collections::BTreeMap, time::Duration};

use vatwork_control::BootstrapConfig;
use vatwork_types::{
    NodeId, ShardId,
    cluster_map::{ClusterMap, ShardPlacement},
    control::ControlRequest,
    request::{RequestError, Response},
};

use crate::fixture::{Fixture, create_bootstrap};

/// Domain `n` has `node_counts[n]` nodes.
fn create_sites(node_counts: &[usize], shard_count: u32, replica_count: u32) -> BootstrapConfig {
    let domains = (0..).zip(node_counts).flat_map(|(domain, &count)| vec![domain; count]);
    BootstrapConfig { replica_count, ..create_bootstrap(domains, shard_count) }
}

fn set_primary_domain(fixture: &mut Fixture, domain: Option<&str>) -> Response {
    let domain = domain.map(str::to_owned);
    let response = fixture.execute_request(ControlRequest::SetPrimaryDomain { domain });
    wait_for_convergence(fixture);
    response
}

/// A change of a leader is no move, so `complete_moves` does not wait for it.
fn wait_for_convergence(fixture: &mut Fixture) {
    let mut version = 0;
    while std::mem::replace(&mut version, fixture.map.version) != fixture.map.version {
        assert!(version < 5000, "the placement does not converge");
        fixture.complete_moves();
    }
}

fn count_primary_replicas(map: &ClusterMap, placement: &ShardPlacement) -> usize {
    placement.replicas.iter().filter(|&&node| map.is_in_primary_domain(node)).count()
}

fn count_leaders(map: &ClusterMap) -> BTreeMap<NodeId, usize> {
    let mut counts = BTreeMap::new();
    for placement in map.shards.values().skip(1) {
        *counts.entry(placement.preferred_leader).or_default() += 1;
    }
    counts
}

#[track_caller]
fn assert_steady(fixture: &mut Fixture) {
    let version = fixture.map.version;
    fixture.replace_leader();
    fixture.run_for(Duration::from_secs(5));
    assert_eq!(fixture.map.version, version);
}

#[test]
fn no_domain_holds_a_majority_where_the_nodes_allow_it() {
    for node_counts in [[2, 2, 1], [3, 3, 3], [5, 2, 1], [8, 3, 2], [27, 27, 26]] {
        let map = create_sites(&node_counts, 80, 5).create_initial_map();
        assert_eq!(map.find_critical_domains(), BTreeMap::new(), "{node_counts:?}");
        let mut fixture = Fixture::new(create_sites(&node_counts, 80, 3));
        for replica_count in [5, 3] {
            fixture.execute_request(ControlRequest::SetReplicaCount { replica_count });
            fixture.complete_moves();
            assert_eq!(fixture.map.find_critical_domains(), BTreeMap::new(), "{node_counts:?}");
        }
    }
}

#[test]
fn control_group_gets_no_extra_voters_that_would_give_one_domain_its_majority() {
    let fixture = Fixture::new(create_sites(&[4, 1, 1], 6, 3));
    assert_eq!(fixture.map.find_critical_domains(), BTreeMap::new());
}

#[test]
fn leaders_move_to_the_primary_domain_and_are_balanced_within_it() {
    for (node_counts, replica_count, primary_replica_count) in [
        (&[2, 2, 2][..], 5, 2),
        (&[27, 26, 27], 5, 2),
        (&[27, 26, 27], 3, 1),
        (&[4, 4], 3, 2),
        (&[3, 3, 3, 3, 3], 3, 1),
    ] {
        let mut fixture = Fixture::new(create_sites(node_counts, 80, replica_count));
        assert_eq!(set_primary_domain(&mut fixture, Some("1")), Response::Done);
        let map = fixture.map.clone();
        for (&shard, placement) in &map.shards {
            assert!(map.is_in_primary_domain(placement.preferred_leader), "{placement:?}");
            let count = count_primary_replicas(&map, placement);
            assert!(count == primary_replica_count || shard == ShardId::CONTROL, "{placement:?}");
        }
        assert!(node_counts.len() == 2 || map.find_critical_domains().is_empty());
        let counts = count_leaders(&map);
        assert_eq!(counts.len(), node_counts[1], "{counts:?}");
        assert!(
            *counts.values().max().unwrap() <= 80_usize.div_ceil(counts.len()) + 1,
            "{counts:?}"
        );
        assert_steady(&mut fixture);

        assert_eq!(set_primary_domain(&mut fixture, None), Response::Done);
        let counts = count_leaders(&fixture.map);
        assert!(10 * counts.len() > 9 * map.nodes.len(), "{counts:?}");
    }
}

#[test]
fn busy_leaders_are_spread_within_the_primary_domain_although_it_has_one_replica_of_each() {
    let mut fixture = Fixture::new(create_sites(&[3, 3, 3], 9, 3));
    set_primary_domain(&mut fixture, Some("0"));
    let mut busy_shards = fixture.map.shards.clone();
    busy_shards
        .retain(|shard, row| *shard != ShardId::CONTROL && row.preferred_leader == NodeId(1));
    let rates = BTreeMap::from_iter(busy_shards.keys().map(|&shard| (shard, 50_000)));
    let mut versions = Vec::new();
    for _ in 0..60 {
        fixture.send_report(NodeId(1), |report| report.delivery_rates = rates.clone());
        fixture.complete_moves();
        versions.push(fixture.map.version);
    }
    let mut leaders =
        Vec::from_iter(rates.keys().map(|shard| fixture.map.shards[shard].preferred_leader));
    leaders.sort_unstable();
    assert_eq!(leaders, [1, 2, 3].map(NodeId));
    assert_eq!(versions[40], versions[59]);
}

#[test]
fn unknown_primary_domain_is_refused_and_keeps_the_setting() {
    let mut fixture = Fixture::new(create_sites(&[1, 1, 1], 3, 3));
    set_primary_domain(&mut fixture, Some("2"));
    let response = set_primary_domain(&mut fixture, Some("3"));
    assert!(matches!(response, Response::Refused(RequestError::NotFound { .. })), "{response:?}");
    for domain in [String::new(), "x".repeat(1 << 20)] {
        let response = set_primary_domain(&mut fixture, Some(&domain));
        assert!(matches!(response, Response::Refused(RequestError::Invalid { .. })));
    }
    fixture.replace_leader();
    assert_eq!(fixture.map.primary_domain.as_deref(), Some("2"));
}

#[test]
fn placement_converges_during_and_after_the_loss_of_a_domain_in_uneven_clusters() {
    for number in 0..240 {
        let node_counts = [2 + number % 4, 1 + number / 4 % 3, 1 + number / 12 % 4];
        let (replica_count, lost_domain) = (1 + number as u32 / 48, (number / 5 % 3).to_string());
        let mut fixture = Fixture::new(create_sites(&node_counts, 12, replica_count));
        set_primary_domain(&mut fixture, Some(&(number / 7 % 3).to_string()));
        let mut lost_nodes = fixture.map.nodes.clone();
        lost_nodes.retain(|node, row| row.failure_domain == lost_domain && *node != NodeId(1));
        lost_nodes.keys().for_each(|&node| fixture.report_unreachable(node, false));
        fixture.run_for(Duration::from_secs(25));
        wait_for_convergence(&mut fixture);
        lost_nodes.keys().for_each(|&node| fixture.send_report(node, |_| {}));
        wait_for_convergence(&mut fixture);

        let map = &fixture.map;
        let mut leaders = map.shards.values().map(|placement| placement.preferred_leader);
        assert!(leaders.all(|node| map.is_in_primary_domain(node)), "number={number}");
        let is_tolerable = map.can_tolerate_domain_loss(replica_count as usize);
        assert!(!is_tolerable || map.find_critical_domains().is_empty(), "number={number}");
    }
}

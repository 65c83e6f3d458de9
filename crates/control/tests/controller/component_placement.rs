//! The settings of where components run, and the shards of added nodes.

use std::{collections::BTreeSet, ops::RangeInclusive};

use vatwork_types::{
    NodeId, ShardId,
    control::ControlRequest,
    request::{RequestError, Response},
};

use crate::fixture::{Fixture, OPERATOR, create_bootstrap};

fn create_fixture(node_count: u32, shard_count: u32, is_enabled: bool) -> Fixture {
    let mut fixture = Fixture::new(create_bootstrap(1..=node_count, shard_count));
    let request = ControlRequest::SetAutomaticPlacement { is_enabled };
    assert_eq!(fixture.execute_request(request), Response::Done);
    fixture
}

fn add_nodes(fixture: &mut Fixture, nodes: RangeInclusive<u32>) {
    nodes.for_each(|node| fixture.send_report(NodeId(node), |_| {}));
    fixture.complete_moves();
}

fn set_draining(fixture: &mut Fixture, shard: u32, is_draining: bool) -> Response {
    fixture.execute_request(ControlRequest::SetShardDraining { shard: ShardId(shard), is_draining })
}

#[test]
fn added_nodes_get_shards_until_each_node_leads_one() {
    // The founders, their shards, the nodes afterwards, whether placement is automatic, and the shards afterwards.
    let cases =
        [(9, 9, 12, true, 12), (9, 9, 12, false, 9), (3, 6, 6, true, 6), (3, 6, 8, true, 8)];
    for (founder_count, shard_count, node_count, is_enabled, expected_count) in cases {
        let mut fixture = create_fixture(founder_count, shard_count, is_enabled);
        add_nodes(&mut fixture, founder_count + 1..=node_count);
        fixture.replace_leader();
        fixture.complete_moves();
        let shards = Vec::from_iter(fixture.map.iter_shared_shards());
        assert_eq!(shards.len(), expected_count, "node_count={node_count}");
        let leaders = shards.iter().map(|shard| fixture.map.shards[shard].preferred_leader);
        assert_eq!(BTreeSet::from_iter(leaders).len(), expected_count, "node_count={node_count}");
    }
}

#[test]
fn no_shard_is_given_to_the_nodes_of_a_dedicated_shard() {
    let mut fixture = create_fixture(80, 80, true);
    fixture.execute_request_as(
        OPERATOR,
        ControlRequest::AddShard { key: "hub".into(), is_dedicated: true },
    );
    fixture.complete_moves();
    for node in &fixture.map.shards[&ShardId(81)].replicas {
        let mut shards = fixture.map.iter_node_shards(*node);
        assert!(shards.all(|shard| [0, 81].contains(&shard.0)), "node={node}");
    }
}

#[test]
fn neither_founders_nor_drained_shards_cause_new_shards() {
    let mut fixture = create_fixture(9, 2, true);
    fixture.complete_moves();
    assert_eq!(fixture.map.iter_shared_shards().count(), 2);

    let mut fixture = create_fixture(3, 6, true);
    add_nodes(&mut fixture, 4..=6);
    (4..=6).for_each(|shard| assert_eq!(set_draining(&mut fixture, shard, true), Response::Done));
    fixture.complete_moves();
    assert_eq!(fixture.map.iter_shared_shards().count(), 3);
}

#[test]
fn draining_is_durable_and_reversible_and_leaves_a_shard() {
    let mut fixture = create_fixture(3, 2, false);
    assert_eq!(set_draining(&mut fixture, 1, true), Response::Done);
    fixture.replace_leader();
    assert!(fixture.map.iter_shared_shards().eq([ShardId(2)]));
    let response = set_draining(&mut fixture, 2, true);
    assert!(matches!(response, Response::Refused(RequestError::Conflict { .. })), "{response:?}");
    for shard in [0, 3] {
        let response = set_draining(&mut fixture, shard, true);
        assert!(
            matches!(response, Response::Refused(RequestError::NotFound { .. })),
            "{response:?}"
        );
    }
    assert_eq!(set_draining(&mut fixture, 1, false), Response::Done);
    assert_eq!(set_draining(&mut fixture, 2, true), Response::Done);
}

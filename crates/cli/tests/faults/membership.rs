//! Nodes that join and leave.

use vatwork_types::{NodeId, control::ControlRequest};

use crate::fixture::Fixture;

fn wait_until_empty(fixture: &Fixture, node: NodeId) {
    fixture.wait_until("the node holds no replica", || {
        fixture.fetch_cluster_map().iter_node_shards(node).count() == 0
    });
}

#[test]
fn added_node_replaces_a_drained_and_removed_node() {
    let fixture = Fixture::start();
    let (node, added_node) = (NodeId(1), fixture.cluster.add_node().unwrap());
    fixture.wait_until_healthy();
    assert!(fixture.send_control(ControlRequest::RemoveNode { node }).is_err());
    fixture.send_control(ControlRequest::SetDraining { node, is_draining: true }).unwrap();
    wait_until_empty(&fixture, node);
    fixture.send_control(ControlRequest::RemoveNode { node }).unwrap();
    fixture.cluster.terminate_node(node).unwrap();
    fixture.wait_until_healthy();
    fixture.wait_until_leading(added_node);
    fixture.cluster.kill_node(NodeId(2)).unwrap();
    fixture.verify_history();
}

#[test]
fn replicas_of_a_dead_node_are_replaced_before_a_second_failure() {
    let fixture =
        Fixture::start_with(&["--replacement-timeout-s=2"], |options| options.node_count = 4);
    fixture.cluster.kill_node(NodeId(2)).unwrap();
    wait_until_empty(&fixture, NodeId(2));
    fixture.wait_until_healthy();
    fixture.cluster.kill_node(NodeId(3)).unwrap();
    fixture.verify_history();
}

//! Machine code that one node compiles for the others.

use std::fs;

use vatwork_types::NodeId;

use crate::fixture::Fixture;

/// Without dedicated shards, the node with the lowest ID compiles.
const ROOT: NodeId = NodeId(1);

fn count_received_artifacts(fixture: &Fixture, node: u32) -> usize {
    let log = fs::read_to_string(fixture.cluster.get_log_path(NodeId(node))).unwrap();
    log.matches("received machine code").count()
}

#[test]
fn nodes_run_code_that_another_node_compiled() {
    let mut fixture = Fixture::start();
    // On a loaded machine, a request can time out, and that node then compiles by itself.
    let is_shared = (0..5).any(|_| {
        fixture.upload_new_module();
        fixture.upgrade_during(1, |_| ());
        [2, 3].into_iter().all(|node| count_received_artifacts(&fixture, node) > 0)
    });
    assert!(is_shared);
    fixture.verify_history();
}

#[test]
fn upgrades_finish_while_the_compiling_node_is_paused() {
    let mut fixture = Fixture::start();
    fixture.upload_new_module();
    fixture.upgrade_during(1, |fixture| fixture.cluster.pause_node(ROOT).unwrap());
    fixture.cluster.resume_node(ROOT).unwrap();
    fixture.verify_history();
}

//! Renewal of certificates, and replacement of their authority.

use std::time::{Duration, UNIX_EPOCH};

use serde_json::json;
use vatwork_types::NodeId;

use crate::{
    http::HttpClient,
    support::{TestCluster, assert_contains, wait_until},
};

/// After each restart, a call must succeed through gRPC, and through HTTP at the restarted node.
fn restart_nodes_in_turn(cluster: &TestCluster) {
    for node in cluster.nodes.get_node_ids() {
        cluster.nodes.restart_node(node).unwrap();
        cluster.nodes.wait_until_ready().unwrap();
        let client = HttpClient::new(cluster, node.0);
        let reply =
            client.post_json("components/counter/call/increment", json!({"amount": 1}), 200);
        assert_eq!(reply["result"].to_string(), cluster.run("call counter get"));
    }
}

#[test]
fn authority_is_replaced_while_the_cluster_serves() {
    let cluster = TestCluster::start(3);
    cluster.run("deploy counter counter_v1.wasm");
    assert!(!cluster.run("cluster status").contains("expires"));
    let old_config = cluster.write_file("old.toml", std::fs::read(&cluster.config_path).unwrap());
    let format_step = |step| format!("cluster certificates {step} {}", cluster.get_path("cluster"));

    cluster.run(&format_step("add-authority"));
    cluster.assert_failure(&format_step("remove-old-authorities"), "renew it first");
    // The nodes' certificates now depend on the second authority in the client's configuration.
    let config_path = cluster.config_path.display();
    let bench = "bench hub --interface http --concurrency 1 --duration 0.1 --warmup 0";
    cluster.run(&format!("{bench} --config {config_path}"));
    restart_nodes_in_turn(&cluster);

    let get_expiry_unix_s = || (UNIX_EPOCH.elapsed().unwrap() + Duration::from_hours(48)).as_secs();
    let earliest_expiry = get_expiry_unix_s();
    cluster.run(&format_step("renew --days 2"));
    let expected_expiry = earliest_expiry..=get_expiry_unix_s();
    restart_nodes_in_turn(&cluster);

    cluster.run(&format_step("remove-old-authorities"));
    restart_nodes_in_turn(&cluster);
    assert_eq!(cluster.load_config().ca_certificate.matches("BEGIN CERTIFICATE").count(), 1);
    cluster.assert_failure(&format!("list --config {old_config}"), "certificate");

    let installation =
        cluster.run_json("cluster status")["nodes"][0]["status"]["installation"].take();
    assert!(expected_expiry.contains(&installation["certificate_expiry_unix_s"].as_u64().unwrap()));
    assert_eq!(installation["version"], env!("CARGO_PKG_VERSION"));
    assert_contains(&cluster.run("cluster status"), "The certificate of node 3 expires at");
}

#[test]
fn clients_refuse_a_removed_node_also_after_the_authority_is_replaced() {
    let cluster = TestCluster::start(4);
    cluster.run("deploy counter counter_v1.wasm");
    let removed_address = cluster.nodes.get_client_address(NodeId(4)).unwrap();
    let format_step = |step| format!("cluster certificates {step} {}", cluster.get_path("cluster"));
    cluster.assert_failure(&format!("{} 5", format_step("revoke")), "node=5");
    cluster.run("cluster drain 4");
    cluster.nodes.kill_node(NodeId(4)).unwrap();
    cluster.run("cluster remove 4");
    assert!(!cluster.load_config().endpoints.contains(&removed_address));

    // Without a peer to notify it, the removed node keeps listening with its old certificate.
    cluster.nodes.stop().unwrap();
    cluster.nodes.start_node(NodeId(4)).unwrap();
    wait_until(|| std::net::TcpStream::connect(&removed_address).is_ok());
    for step in ["revoke", "add-authority"] {
        cluster.run(&(format_step(step) + if step == "revoke" { " 4" } else { "" }));
        let (mut config, path) = (cluster.load_config(), cluster.get_path("stale.toml"));
        config.endpoints = vec![removed_address.clone()];
        config.save(path.as_ref()).unwrap();
        cluster.assert_failure(&format!("list --config {path}"), "invalid peer certificate");
    }
    cluster.nodes.kill_node(NodeId(4)).unwrap();

    cluster.nodes.start_all_nodes().unwrap();
    cluster.run(&format_step("renew"));
    restart_nodes_in_turn(&cluster);
    assert_eq!(cluster.nodes.add_node().unwrap(), NodeId(5));
}

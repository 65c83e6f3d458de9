//! Commands that inspect and change the cluster.

use std::fs;

use serde_json::json;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
};
use vatwork_client::{ClientConfig, Operator, SessionPool};
use vatwork_types::{
    NodeId, ShardId,
    control::{ControlRequest, ControlResponse},
    session::Capability,
};

use crate::support::{BINARY, TestCluster, assert_contains, expect_success, wait_until};

/// Returns the report of `cluster status`, whether or not a shard is unavailable.
fn read_status(cluster: &TestCluster) -> String {
    String::from_utf8(cluster.execute("cluster status").stdout).unwrap()
}

#[test]
fn status_reports_failed_nodes_even_without_a_quorum() {
    let cluster = TestCluster::start(3);
    wait_until(|| read_status(&cluster).contains("The cluster is healthy"));
    cluster.nodes.kill_node(NodeId(1)).unwrap();
    wait_until(|| read_status(&cluster).contains("The cluster is degraded"));
    cluster.nodes.kill_node(NodeId(2)).unwrap();
    wait_until(|| read_status(&cluster).contains("The cluster is unavailable"));
    assert_contains(&read_status(&cluster), "node=2 is unreachable");
    cluster.assert_failure("cluster status", "unavailable shards");
    cluster.nodes.kill_node(NodeId(3)).unwrap();
    cluster.assert_failure("cluster status", "Connection refused");
}

#[test]
fn drained_node_can_be_removed_without_losing_state() {
    let cluster = TestCluster::start(4);
    let shard = cluster.run_json("cluster add-shard")["shards"][0].take();
    cluster.run(&format!("deploy counter counter_v1.wasm --shard {shard}"));
    cluster.run(r#"call counter increment {"amount":3}"#);
    cluster.assert_failure("cluster remove 2", "conflict");
    cluster.assert_failure("cluster drain 9", "node=9");
    cluster.run("cluster drain 2");
    cluster.run("cluster remove 2");
    cluster.nodes.kill_node(NodeId(2)).unwrap();
    wait_until(|| read_status(&cluster).contains("healthy: 3 of 3 nodes"));
    assert_eq!(cluster.run("call counter get"), "3");
}

#[test]
fn single_node_warns_until_added_nodes_hold_its_replicas() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    cluster.run(r#"call counter increment {"amount":3}"#);
    cluster.run("cluster add-shard");
    assert_contains(&read_status(&cluster), "4 shards have fewer replicas than replica_count=3");
    cluster.assert_failure("cluster grow --timeout 1", "no node waits to join");
    let token = cluster.run_json("token create viewer --viewer")["id"].to_string();
    (0..2).for_each(|_| _ = cluster.nodes.add_node().unwrap());
    assert_eq!(cluster.run_json("cluster grow")["other_revoked_tokens"], json!({token: "viewer"}));
    assert_eq!(cluster.run_json("cluster grow")["other_revoked_tokens"], json!({}));
    let has_replicas = |count: usize| {
        let report = cluster.run_json("cluster status");
        let mut shards = report["shards"].as_array().unwrap().iter();
        report["warnings"] == json!([])
            && shards.all(|shard| shard["replicas"].as_array().unwrap().len() == count)
    };
    wait_until(|| has_replicas(3));
    cluster.assert_failure("cluster set-replicas 6", "replica_count=6");
    for count in [1, 3] {
        cluster.run(&format!("cluster set-replicas {count}"));
        wait_until(|| has_replicas(count));
    }
    cluster.nodes.kill_node(NodeId(1)).unwrap();
    assert_eq!(cluster.run("call counter get"), "3");
}

#[test]
fn growth_waits_for_the_election_after_a_restart() {
    let (cluster, founder) = (TestCluster::start(1), NodeId(1));
    cluster.nodes.add_node().unwrap();
    cluster.nodes.kill_node(founder).unwrap();
    cluster.nodes.start_node(founder).unwrap();
    let address = cluster.nodes.get_client_address(founder).unwrap();
    wait_until(|| std::net::TcpStream::connect(&address).is_ok());
    cluster.run("cluster grow");
    wait_until(|| read_status(&cluster).contains("2 of 2 nodes"));
}

#[test]
fn sole_founder_on_a_store_from_before_the_growth_waits_without_configured_seeds() {
    let (cluster, founder) = (TestCluster::start(1), NodeId(1));
    cluster.run("deploy counter counter_v1.wasm");
    let config_path = cluster.nodes.get_node_directory(founder).join("node.toml");
    let client_path = cluster.nodes.get_client_config_path();
    let old_client_config = fs::read(&client_path).unwrap();
    let (old_config, old_disk) =
        (fs::read(&config_path).unwrap(), cluster.nodes.save_disk(founder).unwrap());
    (0..2).for_each(|_| _ = cluster.nodes.add_node().unwrap());
    cluster.run("cluster grow");
    wait_until(|| {
        cluster.run_json("cluster status")["warnings"] == json!([])
            && read_status(&cluster).contains("healthy: 3 of 3")
    });
    cluster.run(r#"call counter increment {"amount":3}"#);

    cluster.nodes.stop().unwrap();
    cluster.nodes.roll_back_disk(&old_disk).unwrap();
    fs::write(config_path, old_config).unwrap();
    cluster.nodes.start_node(founder).unwrap();
    let client_config = fs::read(&client_path).unwrap();
    fs::write(&client_path, old_client_config).unwrap();
    cluster.assert_failure("call counter get --timeout 4", "no answer");
    fs::write(&client_path, client_config).unwrap();
    cluster.nodes.start_all_nodes().unwrap();
    assert_eq!(cluster.run("call counter get"), "3");
}

#[test]
fn vouching_for_a_disk_ends_the_wait_for_a_lost_node() {
    let cluster = TestCluster::start(3);
    cluster.run("deploy counter counter_v1.wasm");
    cluster.run(r#"call counter increment {"amount":3}"#);
    cluster.nodes.kill_node(NodeId(3)).unwrap();
    cluster.nodes.kill_node(NodeId(2)).unwrap();
    cluster.nodes.start_node(NodeId(2)).unwrap();
    wait_until(|| read_status(&cluster).matches("node=2: ").count() == 7);
    cluster.assert_failure("cluster vouch 2", "--accept-data-loss");
    assert_ne!(cluster.run_json("cluster vouch 2 --accept-data-loss")["shards"], json!([]));
    assert_eq!(cluster.run("call counter get"), "3");
}

#[test]
fn overrides_are_refused_for_a_copied_disk_beside_a_newer_replica() {
    let cluster = TestCluster::start(3);
    cluster.run("deploy counter counter_v1.wasm --shard 1");
    cluster.nodes.kill_node(NodeId(2)).unwrap();
    cluster.run(r#"call counter increment {"amount":3}"#);
    cluster.nodes.stop().unwrap();
    let identity_path = cluster.get_path("cluster/node-2/directory-identity");
    let copy_path = format!("{identity_path}.copy");
    fs::copy(&identity_path, &copy_path).unwrap();
    fs::rename(copy_path, identity_path).unwrap();
    cluster.nodes.start_node(NodeId(1)).unwrap();
    cluster.nodes.start_node(NodeId(2)).unwrap();
    wait_until(|| {
        ["node=1: ", "node=2: "].iter().all(|node| read_status(&cluster).matches(node).count() == 7)
    });
    cluster.assert_failure(
        "cluster vouch 2 --accept-data-loss",
        "shard=1 is unchanged: data_dir is a copy",
    );
    cluster
        .assert_failure("cluster recover --lost-nodes 1,3 --accept-data-loss", "node=1 is running");
}

#[test]
fn forced_recovery_restarts_a_shard_from_its_last_replica() {
    let cluster = TestCluster::start(3);
    let component =
        cluster.run_json("deploy counter counter_v1.wasm --shard 1")["component"].take();
    cluster.run(r#"call counter increment {"amount":3}"#);
    let leader = cluster.run_json("cluster status")["shards"][1]["leader"].take();
    for node in cluster.nodes.get_node_ids().into_iter().filter(|node| leader != node.0) {
        cluster.nodes.kill_node(node).unwrap();
    }
    let mut lost_nodes = cluster.nodes.get_node_ids().into_iter().filter(|node| leader != node.0);
    let [first, second] = [(); 2].map(|()| lost_nodes.next().unwrap());
    let command = format!("cluster recover --lost-nodes {first}");
    cluster.assert_failure(&command, &format!("node={second} does not answer"));
    let command = format!("{command},{second}");
    let preview = cluster.run(&command);
    assert_contains(&preview, &format!("Shard 1 restarts from the log of node {leader}"));
    assert_contains(&preview, "every token is revoked");
    assert_eq!(read_status(&cluster).matches("no reachable replica is the leader").count(), 7);
    let old_config = fs::read_to_string(cluster.get_path("cluster/client.toml")).unwrap();
    assert_contains(&cluster.run(&format!("{command} --accept-data-loss")), "shards: 0, 1, 2");
    assert_ne!(fs::read_to_string(cluster.get_path("cluster/client.toml")).unwrap(), old_config);
    assert_contains(&cluster.run(&format!("{command} --accept-data-loss")), "No shard needs");
    assert_eq!(cluster.run(&format!("call {} get", component.as_str().unwrap())), "3");
}

/// The even shards are on nodes 4 to 6, and the other groups on nodes 1 to 3.
#[test]
fn replacing_a_stale_shard_keeps_the_data_of_the_others() {
    let cluster = TestCluster::start_with(6, |options| {
        options.node_arguments.push("--extra-control-voters=false".into());
    });
    cluster.run("deploy kept counter_v1.wasm --shard 1");
    let lost_component =
        cluster.run_json("deploy lost counter_v1.wasm --shard 2")["component"].take();
    cluster.run("deploy suspended counter_v1.wasm --shard 2");
    cluster.run("suspend suspended");
    // Without node 5, the commit needs the replica on node 6.
    cluster.nodes.kill_node(NodeId(5)).unwrap();
    cluster.run(r#"call suspended increment {"amount":7} --one-way"#);
    cluster.nodes.start_node(NodeId(5)).unwrap();
    wait_until(|| read_status(&cluster).contains("The cluster is healthy"));
    cluster.nodes.kill_node(NodeId(6)).unwrap();
    let call_across_shards = async || {
        let client = cluster.connect().await;
        let lost = Capability::Root(client.resolve_name("lost").await.unwrap());
        let session = SessionPool::new(&client).get_session(ShardId(1)).await.unwrap();
        session.import(lost).await.unwrap().call::<u64>("get", &json!({})).await
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    assert_eq!(runtime.block_on(call_across_shards()).unwrap(), 0);
    [4, 5].into_iter().for_each(|node| cluster.nodes.kill_node(NodeId(node)).unwrap());
    cluster.nodes.start_node(NodeId(6)).unwrap();
    wait_until(|| read_status(&cluster).matches("node=6: ").count() == 6);
    cluster.run("cluster recover --lost-nodes 4,5 --accept-data-loss");
    wait_until(|| read_status(&cluster).contains("replace-shards"));
    cluster.run(r#"call kept increment {"amount":3}"#);

    cluster
        .assert_failure("cluster replace-shards 1 2 --accept-data-loss", "cannot replace shard=1");
    // A refusal must leave the stale replica of shard 2 for the report.
    cluster
        .assert_failure("cluster replace-shards 2 3 --accept-data-loss", "cannot replace shard=3");
    let report = cluster.run("cluster replace-shards 2 --accept-data-loss");
    assert_contains(&report, "batches that it acknowledged to shard 1");
    let letters = cluster.run("dead-letters c2.0.0");
    assert_eq!(letters.matches("in its target's queue").count(), 1, "letters={letters}");
    let error = runtime.block_on(call_across_shards()).unwrap_err();
    assert_contains(&error.to_string(), "a shard lost its state");
    cluster.assert_failure("call lost get", "was lost with the state of shard=2");
    // Empty shards were forced with shard 2, and no disk shows whether they caused what shard 1 has seen.
    let mut forced_shards = Vec::new();
    wait_until(|| {
        let status = cluster.execute("cluster status --json").stdout;
        let status: serde_json::Value = serde_json::from_slice(&status).unwrap();
        let shards = status["shards"].as_array().unwrap().iter();
        let shards = Vec::from_iter(shards.filter(|shard| shard["health"] == "unavailable"));
        forced_shards = shards.iter().map(|shard| shard["shard"].to_string()).collect();
        shards.iter().all(|shard| shard["waiting_for"].to_string().contains("through those of"))
    });
    assert!(!forced_shards.is_empty());
    cluster.run(&format!("cluster replace-shards {} --accept-data-loss", forced_shards.join(" ")));
    let flag = format!("--replaces {}", lost_component.as_str().unwrap());
    cluster.run(&format!("deploy lost counter_v1.wasm --shard 2 {flag}"));
    assert_eq!(runtime.block_on(call_across_shards()).unwrap(), 0);
    assert_eq!(cluster.run("call kept get"), "3");
    assert_eq!(cluster.run_json("recount")["mismatch_count"], 0);
}

/// The timeout is below the usual wait of 5 s for one node's status.
#[test]
fn status_reports_a_silent_node_within_a_short_timeout() {
    let cluster = TestCluster::start(3);
    cluster.nodes.pause_node(NodeId(3)).unwrap();
    wait_until(|| {
        let report = cluster.execute("cluster status --timeout 3").stdout;
        String::from_utf8(report).unwrap().contains("node=3 is unreachable")
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn command_retries_its_first_connection() {
    let mut cluster = TestCluster::start(1);
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node_address = cluster.nodes.get_client_address(NodeId(1)).unwrap();
    let config = fs::read_to_string(&cluster.config_path).unwrap();
    assert_contains(&config, &node_address);
    let config = config.replace(&node_address, &proxy.local_addr().unwrap().to_string());
    cluster.config_path = cluster.write_file("proxy.toml", config).into();
    tokio::spawn(async move {
        drop(proxy.accept().await.unwrap());
        while let Ok((mut client, _)) = proxy.accept().await {
            let mut node = TcpStream::connect(&node_address).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut client, &mut node).await });
        }
    });
    assert_contains(&cluster.run("cluster status"), "1 of 1 nodes");
}

#[test]
fn primary_domain_is_set_shown_and_cleared() {
    let cluster = TestCluster::start(1);
    cluster.assert_failure("cluster set-primary-domain east", "domain=\"east\" has no node");
    cluster.run("cluster set-primary-domain localhost");
    assert_contains(&cluster.run("cluster status"), "prefer the failure domain \"localhost\"");
    assert_eq!(
        cluster.run_json("cluster status")["critical_domains"],
        json!({"localhost": [0, 1, 2]})
    );
    cluster.run("cluster set-primary-domain --none");
    assert_eq!(cluster.run_json("cluster status")["primary_domain"], json!(null));
}

#[test]
fn endpoints_span_the_failure_domains() {
    let directory = tempfile::tempdir().unwrap();
    let add_zones = |zones: &[&str], flags: &[&str]| {
        let hosts =
            zones.iter().flat_map(|zone| (0..20).map(move |index| format!("{zone}{index}@{zone}")));
        let mut command = std::process::Command::new(BINARY);
        command.args(["cluster", "init", "--output-dir"]).arg(directory.path());
        expect_success(command.args(flags).args(hosts).output().unwrap());
        let config = ClientConfig::load(&directory.path().join("client.toml")).unwrap();
        ["a", "b", "c"]
            .map(|zone| config.endpoints.iter().filter(|host| host.starts_with(zone)).count())
    };
    assert_eq!(add_zones(&["a", "b"], &[]), [8, 8, 0]);
    assert_eq!(add_zones(&["c"], &["--add"]), [8, 8, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn command_supersedes_a_delayed_request() {
    let cluster = TestCluster::start(1);
    let operator = Operator::new(&cluster.connect().await);
    let response = operator.send_control(ControlRequest::AllocateSequence).await.unwrap();
    let Some(ControlResponse::Sequence(sequence)) = response else { panic!("{response:?}") };
    cluster.run("cluster version --hold");
    let request = Box::new(ControlRequest::HoldVersion { is_held: false });
    operator.send_control(ControlRequest::Sequenced { sequence, request }).await.unwrap_err();
    assert_contains(&cluster.run("cluster version"), "is held");
}

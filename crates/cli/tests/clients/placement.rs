//! Automatic placement, added nodes and drained shards.

use std::process::Stdio;

use serde_json::{Value, json};
use vatwork_types::NodeId;

use crate::support::{TestCluster, assert_contains, expect_success, wait_until};

fn start_cluster() -> TestCluster {
    TestCluster::start_with(3, |options| options.shard_count = Some(3))
}

fn inspect_summary(cluster: &TestCluster, name: &str) -> Value {
    cluster.run_json(&format!("inspect {name}"))["summary"].take()
}

/// Repeats a drain whose moves a fault or a slow machine has aborted.
fn drain_shards(cluster: &TestCluster, shards: &str) {
    let command = format!("cluster drain-shard {shards} --max-pause 60s");
    wait_until(|| cluster.execute(&command).status.success());
}

fn count_components(cluster: &TestCluster, shards: &str) -> usize {
    let report = cluster.run_json(&format!("cluster drain-shard {shards} --dry-run"));
    report["components"].as_array().unwrap().len()
}

#[test]
fn drain_empties_a_shard_with_an_accepted_pause_and_is_reversible() {
    let cluster = start_cluster();
    cluster.run("deploy pinned counter_v1.wasm --shard 2");
    cluster.run("deploy neighbour counter_v1.wasm --near pinned");
    cluster.run(r#"call pinned increment {"amount":3}"#);
    assert_contains(
        &cluster.run("cluster drain-shard 2 --dry-run"),
        "Components to move: 2. The longest estimated pauses:\n",
    );
    assert_eq!(cluster.run_json("cluster placement")["draining_shards"], json!([]));

    cluster.assert_failure("cluster drain-shard 2 --max-pause 1ms", "accept that with --max-pause");
    assert_eq!(cluster.run_json("cluster placement")["draining_shards"], json!([2]));
    drain_shards(&cluster, "2");
    let summaries = ["pinned", "neighbour"].map(|name| inspect_summary(&cluster, name));
    assert!(summaries.iter().all(|summary| summary["host"].as_u64().is_some_and(|host| host != 2)));
    assert_eq!(summaries.map(|summary| summary["is_pinned"] == true), [true, false]);
    assert_eq!(cluster.run("call pinned get"), "3");

    cluster.assert_failure("deploy refused counter_v1.wasm --shard 2", "shard=2 is draining");
    (0..12).for_each(|index| _ = cluster.run(&format!("deploy other{index} counter_v1.wasm")));
    assert_eq!(count_components(&cluster, "2"), 0);
    cluster.assert_failure("cluster drain-shard 1 3", "would leave no shard");
    cluster.assert_failure("cluster drain-shard 1 9", "shard=9");
    assert_eq!(cluster.run_json("cluster placement")["draining_shards"], json!([2]));

    cluster.run("cluster undrain-shard 2");
    wait_until(|| cluster.execute("deploy accepted counter_v1.wasm --shard 2").status.success());
    assert_eq!(count_components(&cluster, "2"), 1);
}

#[test]
fn cluster_is_doubled_and_halved_under_load_with_a_crash_in_each_direction() {
    let cluster = start_cluster();
    assert_eq!(cluster.run("cluster placement on"), "Automatic placement is on");
    let arguments = "bench lifecycle --accounts 60 --hubs 2 --rate 50 --duration 25 --seed 1 \
                     --allow-missed-deadlines --json";
    let mut bench = cluster.create_command(arguments);
    bench.arg("--config").arg(&cluster.config_path);
    let bench = bench.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until(|| count_components(&cluster, "1 2 3") >= 62);

    (0..3).for_each(|_| _ = cluster.nodes.add_node().unwrap());
    wait_until(|| cluster.execute("cluster undrain-shard 4 5 6").status.success());
    for (shards, node) in [("1 2 3", 1), ("4 5 6", 2)] {
        cluster.run("cluster undrain-shard 1 2 3");
        std::thread::scope(|scope| {
            scope.spawn(|| cluster.nodes.restart_node(NodeId(node)).unwrap());
            drain_shards(&cluster, shards);
        });
        assert_eq!(count_components(&cluster, shards), 0);
    }
    for node in 4..=6 {
        cluster.run(&format!("cluster drain {node} --timeout 120"));
        cluster.run(&format!("cluster remove {node}"));
    }
    let report: Value =
        serde_json::from_str(&expect_success(bench.wait_with_output().unwrap())).unwrap();
    assert_eq!((&report["violation_count"], &report["failure"]), (&json!(0), &Value::Null));
}

//! Components that retry or churn without end leave the cluster's state bounded.

use std::time::Instant;

use serde_json::json;

use crate::support::{TestCluster, assert_contains, wait_until};

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(3);
    cluster.run("deploy owner churner.wasm --shard 1");
    cluster.run("deploy peer churner.wasm --shard 2");
    cluster
}

/// The rows of all shards, except the permanent one that each end of a channel gets on first use,
/// and the one that a shard has for each component that it references.
/// The command fails if a reference count is wrong.
fn count_rows(cluster: &TestCluster) -> u64 {
    let report = cluster.run_json("recount");
    let count_table = |table: &str| report["table_row_counts"][table].as_u64().unwrap_or(0);
    report["row_count"].as_u64().unwrap() - count_table("channels") - count_table("tree_nodes")
}

/// Back-off limits a rate, so a slow machine only makes the bound easier to meet.
#[test]
fn endless_and_multiplying_retries_add_a_few_rows_a_second_at_most() {
    let cluster = start_cluster();
    cluster.run("deploy neighbor counter_v1.wasm --shard 1");
    let (initial_row_count, start_time) = (count_rows(&cluster), Instant::now());
    cluster.run(r#"call peer retry_indefinitely {"target":{"$ref":"root:owner"},"call_count":1}"#);
    cluster.run(r#"call owner retry_indefinitely {"target":{"$ref":"root:peer"},"call_count":2}"#);
    wait_until(|| count_rows(&cluster) > initial_row_count + 300);
    for expected_total in 1..=20 {
        assert_eq!(cluster.run_json(r#"call neighbor increment {"amount":1}"#), expected_total);
    }
    let added_row_count = count_rows(&cluster) - initial_row_count;
    // Beyond 512 watchers, rejections are at least 64 ms apart. Each has a promise, a delayed result and a timer.
    let limit = (2_000 + 50 * start_time.elapsed().as_secs()) * 4 / 3;
    assert!(added_row_count < limit, "added_row_count={added_row_count} exceeds limit={limit}");
}

#[test]
fn storage_quota_stops_components_that_multiply_messages_between_shards() {
    let cluster = TestCluster::start_with(3, |options| {
        options.node_arguments.push("--storage-quota-mib=1".into());
    });
    cluster.run("deploy owner churner.wasm --shard 1");
    cluster.run("deploy peer churner.wasm --shard 2");
    let arguments = json!({"peer": {"$ref": "root:peer"}, "payload": "x".repeat(4000)});
    cluster.run(&format!("call owner multiply_messages {arguments}"));
    wait_until(|| cluster.run("list --problems").contains("exceeds storage_quota_bytes=1048576"));

    assert_contains(&cluster.run("inspect owner"), "1.00 MiB");
    cluster.assert_failure("call owner refuse_call", "refused");
    cluster.run("upgrade owner churner.wasm --restart");
    cluster.run("terminate owner");
    cluster.run("terminate peer");
    wait_until(|| {
        let row_counts = &cluster.run_json("recount")["table_row_counts"];
        row_counts["events"].is_null() && row_counts["segments"].is_null()
    });
    cluster.run("dead-letters owner --discard-all");
    cluster.run("dead-letters peer --discard-all");
    assert!(cluster.run_json("recount")["table_row_counts"]["dead_letters"].is_null());
}

#[test]
fn row_count_returns_to_its_baseline_after_churn_and_upgrades() {
    let cluster = start_cluster();
    let initial_row_count = count_rows(&cluster);
    for _ in 0..5 {
        cluster.run(r#"call owner run_rounds {"peer":{"$ref":"root:peer"},"round_count":400}"#);
        cluster.run("upgrade owner churner.wasm --restart");
    }
    // The last 100 bundles remain, each with 5 rows at the owner and 10 at the peer.
    wait_until(|| count_rows(&cluster) == initial_row_count + 1_500);
    // At most the trees of both components remain, each with a node in both shards.
    wait_until(|| {
        cluster.run_json("recount")["table_row_counts"]["tree_nodes"].as_u64() <= Some(4)
    });
}

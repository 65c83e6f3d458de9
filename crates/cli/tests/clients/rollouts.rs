//! `vatwork rollout`

use std::{
    collections::BTreeMap,
    process::{Child, Stdio},
};

use futures::future::try_join_all;
use serde_json::{Value, json};
use vatwork_abi::services::UpgradeOptions;
use vatwork_client::{
    Error, NoArguments, Operator, ServiceError, SpawnOptions,
    types::{NodeId, rollout::Rollout},
};

use crate::support::{TestCluster, assert_contains, wait_until};

/// Starts a cluster with `component_count` components that have the label `tier=a`.
pub fn start_cluster(node_count: u32, module: &str, component_count: usize) -> TestCluster {
    let cluster = TestCluster::start(node_count);
    let module = cluster.run(&format!("upload {module}.wasm")).parse().unwrap();
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let operator = Operator::new(&cluster.connect().await);
        let labels = BTreeMap::from([("tier".into(), "a".into())]);
        let options = SpawnOptions { labels, ..Default::default() };
        let spawn_component = |_| operator.spawn(module, &NoArguments {}, options.clone());
        try_join_all((0..component_count).map(spawn_component)).await.unwrap();
    });
    cluster
}

/// A `vatwork` process that gets SIGKILL when dropped.
struct BackgroundCommand(Child);

impl BackgroundCommand {
    fn start(cluster: &TestCluster, arguments: &str) -> Self {
        Self(cluster.create_command(arguments).stdout(Stdio::null()).spawn().unwrap())
    }

    fn wait_for_exit_code(mut self) -> Option<i32> {
        self.0.wait().unwrap().code()
    }
}

impl Drop for BackgroundCommand {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

/// Returns each incarnation with the number of live components that have it.
pub fn count_incarnations(cluster: &TestCluster) -> Vec<(u64, usize)> {
    let mut counts = BTreeMap::new();
    for summary in cluster.run_json("list").as_array().unwrap() {
        *counts.entry(summary["incarnation"].as_u64().unwrap()).or_default() += 1;
    }
    counts.into_iter().collect()
}

/// Null until the rollout exists.
fn get_first_rollout(cluster: &TestCluster) -> Value {
    cluster.run_json("rollout list")[0].clone()
}

fn get_target(cluster: &TestCluster, index: usize) -> String {
    let status = cluster.run_json("rollout status 1");
    status["targets"][index]["target"]["component"].as_str().unwrap().to_owned()
}

fn wait_for_upgrades(cluster: &TestCluster, count: u64) {
    wait_until(|| get_first_rollout(cluster)["progress"]["upgraded_count"].as_u64() >= Some(count));
}

#[test]
fn rollout_upgrades_300_components_once_despite_killed_commands_and_nodes() {
    let cluster = start_cluster(3, "counter_v1", 300);
    let command = BackgroundCommand::start(
        &cluster,
        "rollout start counter_v2.wasm --from counter_v1.wasm --soak 0s --concurrency 2",
    );
    wait_for_upgrades(&cluster, 1);
    drop(command);
    // Every node is killed in turn, which covers the leader of each group, and so the driver.
    for (node, upgraded_count) in cluster.nodes.get_node_ids().into_iter().zip([10, 80, 150]) {
        wait_for_upgrades(&cluster, upgraded_count);
        cluster.nodes.kill_node(node).unwrap();
        wait_for_upgrades(&cluster, upgraded_count + 40);
        cluster.nodes.start_node(node).unwrap();
        cluster.nodes.wait_until_ready().unwrap();
    }
    assert_contains(&cluster.run("rollout watch 1"), "300 of 300");
    assert_eq!(count_incarnations(&cluster), [(2, 300)]);

    let report = cluster.run("rollout rollback 1 --allow-removed-methods");
    assert_contains(&report, "Rollout 2 completed");
    assert_eq!(count_incarnations(&cluster), [(3, 300)]);
    cluster.assert_failure(&format!("call {} reset", get_target(&cluster, 299)), "reset");
}

#[test]
fn dry_run_changes_nothing_and_only_selected_components_are_upgraded() {
    let cluster = start_cluster(1, "counter_v1", 3);
    cluster.run("deploy other counter_v1.wasm --label tier=b");
    let start = "rollout start counter_v2.wasm --label tier=a --soak 0s";
    let preview = cluster.run(&format!("{start} --dry-run"));
    assert_contains(&preview, "3 of 3");
    assert_contains(&preview, "reset");
    cluster.assert_failure(
        "rollout start test_probe.wasm --label tier=a --dry-run",
        "failure_count=3",
    );
    assert_eq!(cluster.run_json("rollout list"), json!([]));
    assert_eq!(count_incarnations(&cluster), [(1, 4)]);

    cluster.run(start);
    assert_contains(&cluster.run(start), "Nothing to upgrade");
    assert_eq!(count_incarnations(&cluster), [(1, 1), (2, 3)]);
    assert_contains(&cluster.run("audit"), "complete rollout=1");

    cluster.assert_failure("rollout start counter_v2.wasm --label tier=c", "no live component");
    cluster.assert_failure("rollout start counter_v2.wasm --from counter", "module hash");
    cluster.assert_failure("rollout status 7", "rollout=7 does not exist");
    cluster.assert_failure("rollout abort 1", "state=Completed");
}

#[test]
fn failed_upgrades_halt_the_rollout() {
    let cluster = start_cluster(1, "counter_v2", 20);
    let start = "rollout start counter_v1.wasm --label tier=a";
    cluster.assert_failure(start, "failure_count=1 exceeds limit=0");
    assert_contains(&cluster.run("rollout status 1"), "reset");
    let tolerant_start = format!("{start} --canary 0 --concurrency 4 --max-failures 5");
    cluster.assert_failure(&tolerant_start, "failure_count=8 exceeds limit=5");
    assert_eq!(count_incarnations(&cluster), [(1, 20)]);
}

#[test]
fn trap_of_a_canary_halts_the_rollout_until_it_is_accepted() {
    let cluster = start_cluster(1, "test_worker_v2", 8);
    let start = "rollout start test_worker_v1.wasm --label tier=a --canary 2 --soak 1h";
    let command = BackgroundCommand::start(&cluster, start);
    wait_for_upgrades(&cluster, 2);
    cluster.run(&format!(r#"call {} process_job {{"job":13}} --one-way"#, get_target(&cluster, 1)));
    assert_eq!(command.wait_for_exit_code(), Some(1));
    cluster.assert_failure("rollout resume 1", "trap_count=1");
    assert_eq!(count_incarnations(&cluster), [(1, 6), (2, 2)]);

    let command = BackgroundCommand::start(&cluster, "rollout resume 1 --force");
    wait_until(|| get_first_rollout(&cluster)["state"] == "soaking");
    // The trap belongs to the incarnation that the rollback ends, so it does not halt the rollback.
    assert_contains(&cluster.run("rollout rollback 1"), "2 of 2");
    assert_eq!(command.wait_for_exit_code(), Some(1));
    cluster.assert_failure("rollout resume 1 --force", "rollout=1 is aborted");
    assert_eq!(count_incarnations(&cluster), [(1, 6), (3, 2)]);
}

#[test]
fn repeated_release_observes_and_restores_the_canaries_of_an_unfinished_one() {
    for ending in ["abort", "interruption", "abort and restart"] {
        let mut cluster = start_cluster(1, "test_worker_v2", 4);
        let start = "rollout start test_worker_v1.wasm --from test_worker_v2.wasm --canary 1";
        let operator_config = cluster.config_path.clone();
        cluster.switch_to_new_token("pipeline", "--operator");
        cluster.run(&format!("{start} --soak 1h --detach"));
        cluster.config_path = operator_config;
        wait_for_upgrades(&cluster, 1);
        let (canary, mut incarnation) = (get_target(&cluster, 0), 2);
        if ending == "interruption" {
            let token = &get_first_rollout(&cluster)["starter"];
            cluster.run(&format!("token revoke {token}"));
            wait_until(|| get_first_rollout(&cluster)["state"] == "interrupted");
        } else {
            cluster.run("rollout abort 1");
        }
        if ending == "abort and restart" {
            cluster.run(&format!("upgrade {canary} test_worker_v1.wasm --restart"));
            incarnation += 1;
        }
        assert_contains(&cluster.run(&format!("{start} --dry-run")), "3 of 3");
        cluster.run(&format!(r#"call {canary} process_job {{"job":13}} --one-way"#));
        wait_until(|| cluster.run_json(&format!("inspect {canary}"))["summary"]["trap_count"] == 1);

        cluster.assert_failure(&format!("{start} --dry-run --max-failures 5"), "trap_count=1");
        cluster.assert_failure(&format!("{start} --soak 0s"), "trap_count=1");
        assert_eq!(count_incarnations(&cluster), [(1, 3), (incarnation, 1)]);
        assert_contains(&cluster.run("rollout resume 2 --force"), "3 of 4");
        let repetition = cluster.run("rollout start test_worker_v1.wasm --label tier=a");
        assert_contains(&repetition, "Nothing to upgrade");
        assert_contains(&cluster.run("rollout rollback 2"), "4 of 4");
    }
}

#[test]
fn components_that_changed_after_planning_are_not_upgraded_again() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy incompatible test_probe.wasm --label tier=a --shard 1");
    for name in ["upgraded", "diverged", "terminated", "unchanged"] {
        cluster.run(&format!("deploy {name} counter_v1.wasm --label tier=a --shard 1"));
    }
    cluster.assert_failure("rollout start counter_v2.wasm --label tier=a --soak 0s", "halted");
    cluster.run("upgrade upgraded counter_v2.wasm");
    cluster.run("upgrade diverged counter_v1.wasm");
    cluster.run("terminate terminated");

    let progress = &cluster.run_json("rollout resume 1 --force")["rollout"]["progress"];
    let counts = ["upgraded_count", "failed_count", "skipped_count"].map(|key| &progress[key]);
    assert_eq!(counts, [1, 1, 3]);
    assert_eq!(count_incarnations(&cluster), [(1, 1), (2, 3)]);
    assert_contains(&cluster.run("rollout rollback 1 --allow-removed-methods"), "1 of 1");
}

#[test]
fn soak_without_a_delivery_halts_the_rollout_until_it_is_forced() {
    let cluster = start_cluster(1, "counter_v1", 3);
    cluster.assert_failure("rollout start counter_v2.wasm --label tier=a --soak 1s", "no canary");
    assert_eq!(count_incarnations(&cluster), [(1, 2), (2, 1)]);
    assert_contains(&cluster.run("rollout resume 1 --force"), "3 of 3");
}

#[test]
fn traps_count_after_their_canaries_are_rolled_back_or_terminated() {
    let cluster = start_cluster(1, "test_worker_v2", 4);
    let start =
        "rollout start test_worker_v1.wasm --label tier=a --canary 3 --soak 1h --max-traps 2";
    let command = BackgroundCommand::start(&cluster, start);
    wait_for_upgrades(&cluster, 3);
    drop(command);
    for (index, action) in ["rollback", "terminate", "inspect"].into_iter().enumerate() {
        let canary = get_target(&cluster, index);
        cluster.run(&format!(r#"call {canary} process_job {{"job":13}} --one-way"#));
        wait_until(|| cluster.run_json(&format!("inspect {canary}"))["summary"]["trap_count"] == 1);
        cluster.run(&format!("{action} {canary}"));
    }
    cluster.assert_failure("rollout resume 1", "trap_count=3");
}

#[test]
fn new_trap_halts_the_rollout_after_that_of_a_terminated_canary_is_accepted() {
    let cluster = start_cluster(1, "test_worker_v2", 3);
    cluster.run("rollout start test_worker_v1.wasm --label tier=a --canary 2 --soak 1h --detach");
    wait_for_upgrades(&cluster, 2);
    let halt_by_trap = |canary: &str| {
        wait_until(|| get_first_rollout(&cluster)["state"] == "soaking");
        cluster.run(&format!(r#"call {canary} process_job {{"job":13}} --one-way"#));
        cluster.assert_failure("rollout watch 1", "trap_count=1");
    };
    halt_by_trap(&get_target(&cluster, 0));
    cluster.run(&format!("terminate {}", get_target(&cluster, 0)));
    let _command = BackgroundCommand::start(&cluster, "rollout resume 1 --force");
    halt_by_trap(&get_target(&cluster, 1));
    assert_eq!(count_incarnations(&cluster), [(1, 1), (2, 1)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn rollback_refuses_an_upgrade_that_another_driver_still_has_in_flight() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v2.wasm --label tier=a");
    cluster.assert_failure("rollout start counter_v1.wasm --label tier=a", "halted");
    cluster.run("rollout rollback 1");

    let rollout: Rollout = serde_json::from_value(get_first_rollout(&cluster)).unwrap();
    let (component, module) = (get_target(&cluster, 0).parse().unwrap(), rollout.plan.module);
    let (operator, key) = (Operator::new(&cluster.connect().await), rollout.get_upgrade_key());
    let options = UpgradeOptions { allow_removed_methods: true, ..Default::default() };
    let upgrade = operator.upgrade_with_key(component, module, &NoArguments {}, options, Some(key));
    assert!(matches!(upgrade.await, Err(Error::Service(ServiceError::Cancelled))));
}

#[tokio::test(flavor = "multi_thread")]
async fn rollback_includes_own_upgrades_beyond_the_progress_and_no_others() {
    let cluster = TestCluster::start(1);
    for index in 0..4 {
        cluster.run(&format!("deploy counter{index} counter_v1.wasm --label tier=a"));
    }
    let start = "rollout start counter_v2.wasm --label tier=a --soak 1s --concurrency 1";
    cluster.assert_failure(start, "halted");
    let rollout: Rollout = serde_json::from_value(get_first_rollout(&cluster)).unwrap();
    let module = cluster.run("upload counter_v2.wasm").parse().ok();
    let operator = Operator::new(&cluster.connect().await);
    for (index, key) in [(1, None), (2, None), (3, Some(rollout.get_upgrade_key()))] {
        let component = get_target(&cluster, index).parse().unwrap();
        let options = UpgradeOptions { expected_incarnation: Some(1), ..Default::default() };
        operator.upgrade_with_key(component, module, &NoArguments {}, options, key).await.unwrap();
    }
    assert_contains(&cluster.run("rollout rollback 1 --allow-removed-methods"), "2 of 2");
    assert_eq!(count_incarnations(&cluster), [(2, 2), (3, 2)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn rollback_leaves_out_a_programs_upgrade_with_an_expected_incarnation() {
    let cluster = TestCluster::start(1);
    for name in ["first", "second"] {
        cluster.run(&format!("deploy {name} counter_v1.wasm --label tier=a"));
    }
    cluster.assert_failure("rollout start counter_v2.wasm --label tier=a --soak 1s", "halted");
    let component = get_target(&cluster, 1).parse().unwrap();
    let module = cluster.run("upload counter_v2.wasm").parse().ok();
    let options = UpgradeOptions { expected_incarnation: Some(1), ..Default::default() };
    let operator = Operator::new(&cluster.connect().await);
    operator.upgrade(component, module, &NoArguments {}, options).await.unwrap();
    assert_contains(&cluster.run("rollout rollback 1 --allow-removed-methods"), "1 of 1");
    assert_eq!(count_incarnations(&cluster), [(2, 1), (3, 1)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn unrecorded_upgrade_of_a_terminated_target_is_not_skipped() {
    let cluster = TestCluster::start(1);
    for name in ["first", "second"] {
        cluster.run(&format!("deploy {name} counter_v1.wasm --label tier=a"));
    }
    cluster.assert_failure("rollout start counter_v2.wasm --label tier=a --soak 1s", "halted");
    let rollout: Rollout = serde_json::from_value(get_first_rollout(&cluster)).unwrap();
    let component = get_target(&cluster, 1).parse().unwrap();
    let module = cluster.run("upload counter_v2.wasm").parse().ok();
    let operator = Operator::new(&cluster.connect().await);
    let (options, key) = (UpgradeOptions::default(), Some(rollout.get_upgrade_key()));
    operator.upgrade_with_key(component, module, &NoArguments {}, options, key).await.unwrap();
    cluster.run(&format!("terminate {component}"));
    cluster.run("rollout resume 1 --force");
    assert_eq!(get_first_rollout(&cluster)["progress"]["upgraded_count"], 2);
}

/// Returns two shards, and the only node of the second, which holds neither the first nor the control group.
pub fn start_cluster_with_separate_shards() -> (TestCluster, usize, usize, NodeId) {
    let cluster = TestCluster::start_with(3, |options| {
        (options.shard_count, options.replica_count) = (Some(3), Some(1))
    });
    let status = cluster.run_json("cluster status");
    let get_leader = |shard: usize| status["shards"][shard]["leader"].as_u64().unwrap();
    let lost_shard = (1..=3).find(|shard| get_leader(*shard) != get_leader(0)).unwrap();
    let available_shard =
        (1..=3).find(|shard| get_leader(*shard) != get_leader(lost_shard)).unwrap();
    let node = NodeId(get_leader(lost_shard).try_into().unwrap());
    (cluster, available_shard, lost_shard, node)
}

#[test]
fn unavailable_shard_gets_no_deployment_and_delays_only_its_own_targets_and_the_completion() {
    let (cluster, available_shard, lost_shard, node) = start_cluster_with_separate_shards();
    for (name, shard) in [("first", available_shard), ("second", lost_shard), ("newer", lost_shard)]
    {
        cluster.run(&format!(
            "deploy {name} counter_v1.wasm --label tier=a --label name={name} --shard {shard}"
        ));
    }
    cluster.run("upload counter_v2.wasm");
    cluster.nodes.kill_node(node).unwrap();
    let command = BackgroundCommand::start(
        &cluster,
        "rollout start counter_v2.wasm --label tier=a --soak 0s",
    );
    wait_for_upgrades(&cluster, 1);
    drop(command);
    cluster.assert_failure("rollout resume 1 --timeout 5", "interrupted");
    assert_contains(
        &cluster.run("rollout status 1"),
        &format!("shards=[{lost_shard}] did not answer"),
    );
    assert_eq!(get_first_rollout(&cluster)["state"], "running");

    wait_until(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let map = runtime
            .block_on(async { Operator::new(&cluster.connect().await).get_cluster_map().await });
        map.unwrap().down_nodes.contains(&node)
    });
    for index in 0..12 {
        assert_ne!(
            cluster.run_json(&format!("deploy other{index} counter_v1.wasm"))["shard"],
            lost_shard
        );
    }

    cluster.nodes.start_node(node).unwrap();
    cluster.run("upgrade newer counter_v1.wasm");
    let progress = &cluster.run_json("rollout resume 1")["rollout"]["progress"];
    assert_eq!([&progress["upgraded_count"], &progress["skipped_count"]], [2, 1]);
    assert_eq!(count_incarnations(&cluster), [(1, 12), (2, 3)]);
}

#[test]
fn shard_that_fails_after_planning_blocks_only_its_own_targets_in_a_release_and_its_rollback() {
    let (cluster, available_shard, lost_shard, node) = start_cluster_with_separate_shards();
    for (index, shard) in
        [available_shard, lost_shard, available_shard, available_shard].into_iter().enumerate()
    {
        cluster
            .run(&format!("deploy counter{index} counter_v1.wasm --label tier=a --shard {shard}"));
    }
    let get_incarnation = |index: usize| {
        cluster.run_json(&format!("inspect counter{index}"))["summary"]["incarnation"].clone()
    };
    cluster.run("rollout start counter_v2.wasm --label tier=a --soak 0s --canary 2 --manual-promotion --concurrency 1");
    cluster.nodes.kill_node(node).unwrap();
    let silence = format!("shards=[{lost_shard}] did not answer");
    cluster.assert_failure("rollout promote 1 --timeout 5", &silence);
    wait_for_upgrades(&cluster, 4);

    cluster.assert_failure("rollout rollback 1 --allow-removed-methods --timeout 5", &silence);
    wait_until(|| [0, 2, 3].map(get_incarnation) == [3, 3, 3]);
    cluster.nodes.start_node(node).unwrap();
    assert_contains(&cluster.run("rollout watch 2"), "4 of 4");
}

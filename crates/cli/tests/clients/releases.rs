//! Rollouts that judge a new version by its traffic, and module tags.

use std::collections::BTreeMap;

use futures::future::join_all;
use serde_json::{Value, json};
use vatwork_client::{
    Operator,
    types::{
        RolloutId,
        rollout::{RolloutPlan, RolloutState},
    },
};

use crate::{
    http::HttpClient,
    rollouts::{count_incarnations, start_cluster},
    support::{TestCluster, assert_contains, wait_until},
};

const START: &str = "rollout start test_account_v2.wasm --label tier=a --soak 2s";

/// Calls `debit` of every account until it is dropped. One call in 10 gets an error from every version.
struct Traffic {
    _runtime: tokio::runtime::Runtime,
}

impl Traffic {
    /// Returns once each account has had 30 calls.
    fn start(cluster: &TestCluster) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let roots = runtime.block_on(async {
            let operator = Operator::new(&cluster.connect().await);
            let summaries = operator.find_components(&Default::default()).await.unwrap();
            join_all(
                summaries.iter().map(|summary| operator.get_pool().get_root(summary.component)),
            )
            .await
        });
        let call_accounts = async move |amount: u64| {
            let calls = roots.iter().map(|root| {
                root.as_ref().unwrap().call::<u64>("debit", &json!({"amount": amount}))
            });
            join_all(Vec::from_iter(calls).into_iter().map(IntoFuture::into_future)).await;
        };
        (1..=30).for_each(|amount| runtime.block_on(call_accounts(amount)));
        runtime.spawn(async move {
            for amount in 1.. {
                call_accounts(amount).await;
                tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            }
        });
        Self { _runtime: runtime }
    }
}

/// The number of live components of each version, for versions 1 to 3.
fn count_versions(cluster: &TestCluster) -> [usize; 3] {
    let summaries = cluster.run_json("list");
    [1, 2, 3].map(|version| {
        let module = cluster.run(&format!("upload test_account_v{version}.wasm"));
        summaries.as_array().unwrap().iter().filter(|summary| summary["module"] == module).count()
    })
}

#[test]
fn failing_and_slow_versions_stop_at_their_canary_and_a_good_one_with_errors_passes() {
    let cluster = start_cluster(1, "test_account_v1", 40);
    let _traffic = Traffic::start(&cluster);
    // However slow the machine is, these halt before the soak ends.
    let start = "rollout start test_account_v2.wasm --label tier=a --soak 1h";
    cluster.assert_failure(
        &format!(r#"{start} {{"defect":"failing"}}"#),
        "method=Account.debit fails more often",
    );
    assert_eq!(count_versions(&cluster), [39, 1, 0]);
    assert_contains(&cluster.run("rollout status 1"), "more failures");
    assert_contains(&cluster.run("rollout rollback 1"), "1 of 1");

    let slow_start = format!(r#"{start} {{"defect":"slow"}} --rollback-on-halt"#);
    cluster.assert_failure(&slow_start, "method=Account.debit takes");
    assert_contains(&cluster.run("rollout status 4"), "Rollout 4 completed: rollback of rollout 3");
    assert_eq!(count_versions(&cluster), [40, 0, 0]);

    let status = cluster.run_json(START);
    assert_eq!(count_versions(&cluster), [0, 40, 0]);
    let debit = &status["rollout"]["observation"]["methods"][0];
    assert!(debit["verdict"] == "passed" && debit["failure_count"].as_u64() > Some(0), "{debit}");
    let (_, metrics) = HttpClient::new(&cluster, 1).send_request("GET", "../metrics", &[]);
    assert_contains(&metrics, r#"package="test-account-v2",method="Account.debit"}"#);
}

#[test]
fn sole_component_is_compared_with_its_earlier_figures_until_the_halt_is_forced() {
    let cluster = start_cluster(1, "test_account_v1", 1);
    let _traffic = Traffic::start(&cluster);
    let start = r#"rollout start test_account_v2.wasm {"defect":"slow"} --label tier=a --soak 5s"#;
    cluster.assert_failure(start, "times the old version's CPU time");
    assert_contains(&cluster.run("rollout resume 1 --force"), "Rollout 1 completed");
}

#[test]
fn irreversible_release_needs_its_flag_and_its_rollback_restores_all_that_it_can() {
    let cluster = start_cluster(1, "test_account_v2", 40);
    let start = "rollout start test_account_v3.wasm --label tier=a --soak 0s";
    cluster.assert_failure(start, "--allow-irreversible");
    cluster.assert_failure(&format!("{start} --dry-run"), "failure_count=40");
    assert_eq!(count_incarnations(&cluster), [(1, 40)]);

    let status = cluster.run_json(&format!("{start} --allow-irreversible"));
    let frozen =
        [0, 5, 21].map(|index| status["targets"][index]["target"]["component"].as_str().unwrap());
    frozen.iter().for_each(|component| _ = cluster.run(&format!("call {component} freeze")));
    cluster.run(&format!(
        "upgrade {} test_account_v3.wasm",
        status["targets"][1]["target"]["component"].as_str().unwrap()
    ));
    let output = cluster.execute("rollout rollback 2");
    let report = String::from_utf8_lossy(&output.stdout);
    frozen.iter().for_each(|component| assert_contains(&report, component));
    assert_contains(&report, "skipped: another request has upgraded it");
    assert_eq!((output.status.code(), count_versions(&cluster)), (Some(1), [0, 36, 4]));
}

#[test]
fn release_token_shadows_live_traffic_and_rolls_out_only_its_own_components() {
    let mut cluster = start_cluster(1, "test_account_v1", 5);
    let _traffic = Traffic::start(&cluster);
    cluster.run("deploy other test_account_v1.wasm --label tier=b");
    cluster.run("tag set account test_account_v1.wasm");
    cluster.run("rollout start test_account_v2.wasm --label tier=b --soak 1h --detach");
    let operator_config = cluster.config_path.clone();
    cluster.switch_to_new_token("pipeline", "--release --label tier=a");

    assert_contains(&cluster.run(&format!("{START} --shadow")), "same");
    let output = cluster.execute(
        "rollout start test_account_v3.wasm --label tier=a --soak 5s --shadow --allow-irreversible",
    );
    assert_contains(&String::from_utf8_lossy(&output.stdout), "returns another result");
    assert_eq!(output.status.code(), Some(1));
    for refused in [
        "rollout start test_account_v2.wasm --label tier=b --shadow",
        "rollout start test_account_v2.wasm --from test_account_v1.wasm",
        "rollout start test_account_v2.wasm --label tier=a --tag account",
        r#"rollout start test_account_v2.wasm {"defect":{"$ref":"spawner"}} --label tier=a"#,
        "rollout abort 1",
        "rollout rollback 1",
        "tag set account test_account_v2.wasm",
    ] {
        cluster.assert_failure(refused, "permission denied");
    }
    assert_contains(&cluster.run(START), "Rollout 2 completed");
    assert_contains(&cluster.run("rollout rollback 2"), "5 of 5");
    // The client's resends have started no further dry run.
    let module = cluster.run("upload test_account_v3.wasm");
    cluster.config_path = operator_config;
    assert_eq!(cluster.run("audit").matches(&format!("module={module} dry_run=true")).count(), 5);
}

#[test]
fn release_by_a_tag_alone_takes_the_labels_of_a_release_token() {
    let mut cluster = start_cluster(1, "test_account_v1", 2);
    cluster.run("deploy other_label test_account_v1.wasm --label tier=b");
    cluster.run("deploy other_module counter_v1.wasm --label tier=a");
    cluster.run("tag set account test_account_v1.wasm");
    let operator_config = cluster.config_path.clone();
    cluster.switch_to_new_token("pipeline", "--release --label tier=a --tag account");
    let start = "rollout start test_account_v2.wasm --tag account --soak 0s";
    assert_contains(&cluster.run(&format!("{start} --dry-run")), "2 of 2");
    assert_contains(&cluster.run(start), "2 of 2");
    cluster.config_path = operator_config;
    assert_eq!(count_incarnations(&cluster), [(1, 2), (2, 2)]);
}

#[test]
fn release_by_a_tag_alone_is_refused_while_a_rollback_has_left_components() {
    let cluster = start_cluster(1, "test_account_v1", 2);
    cluster.run("tag set account test_account_v1.wasm");
    let status = cluster.run_json(
        "rollout start test_account_v3.wasm --tag account --soak 0s --allow-irreversible",
    );
    let frozen = status["targets"][0]["target"]["component"].as_str().unwrap();
    cluster.run(&format!("call {frozen} freeze"));
    assert_eq!(cluster.execute("rollout rollback 1").status.code(), Some(1));

    let start = "rollout start test_account_v2.wasm --tag account --soak 0s";
    cluster.assert_failure(start, "the rollback of rollout=1 has left components");
    cluster.run(&format!("terminate {frozen}"));
    cluster.run("rollout rollback 1");
    assert_contains(&cluster.run(start), "1 of 1");
}

#[test]
fn rollout_and_rollback_follow_components_that_move() {
    let cluster = start_cluster(1, "test_account_v1", 6);
    let _traffic = Traffic::start(&cluster);
    let move_all = || {
        for summary in cluster.run_json("list").as_array().unwrap() {
            let (component, host) =
                (summary["component"].as_str().unwrap(), summary["host"].as_u64().unwrap());
            cluster.run(&format!("move {component} --shard {} --max-pause 1min", 3 - host));
        }
    };
    move_all();
    cluster.run(&format!("{START} --stages 2,4,100% --manual-promotion"));
    move_all();
    cluster.run("rollout promote 1");
    move_all();
    assert_contains(&cluster.run("rollout promote 1"), "6 of 6");
    move_all();
    assert_contains(&cluster.run("rollout rollback 1"), "6 of 6");
    assert_eq!(count_incarnations(&cluster), [(3, 6)]);
}

#[test]
fn each_stage_awaits_its_promotion_over_http() {
    let cluster = start_cluster(1, "test_account_v1", 20);
    let http = HttpClient::new(&cluster, 1);
    let path = cluster.create_command("").get_current_dir().unwrap().join("test_account_v2.wasm");
    let (_, upload) =
        http.send_request("POST", "modules", &["--data-binary", &format!("@{}", path.display())]);
    let module = &serde_json::from_str::<Value>(&upload).unwrap()["module"];
    let plan = json!({
        "module": module, "labels": {"tier": "a"}, "arguments": {"defect": null},
        "stages": ["2", "50%", "100%"], "soak_duration_ms": 0, "manual_promotion": true,
    });
    assert_eq!(http.post_json("rollouts/dry-run", plan.clone(), 200)["upgradable_count"], 20);
    http.post_json("rollouts", json!({"module": module, "label": "tier=a"}), 400);
    for _ in 0..2 {
        let (_, rollout) = http.send_request(
            "POST",
            "rollouts",
            &["-H", "Idempotency-Key: week-7", "-d", &plan.to_string()],
        );
        assert_contains(&rollout, r#""id":1,"#);
    }
    for upgraded_count in [2, 10] {
        assert_contains(&cluster.run("rollout watch 1"), "Rollout 1 awaiting promotion");
        assert_eq!(count_versions(&cluster)[1], upgraded_count);
        http.post_json("rollouts/1/promote", json!({}), 200);
    }
    wait_until(|| http.send_request("GET", "rollouts/1", &[]).1.contains(r#""state":"completed""#));
    http.post_json("rollouts/1/abort", json!({}), 409);
    assert_eq!(http.post_json("rollouts", json!({"rollback_of": 1}), 200)["id"], 2);
    assert_contains(&cluster.run("rollout watch 2"), "20 of 20");
}

#[tokio::test(flavor = "multi_thread")]
async fn spawns_and_deployments_follow_a_tag_through_a_release_and_its_rollback() {
    let cluster = TestCluster::start(3);
    cluster.assert_failure("deploy bank tag:account", "does not exist");
    cluster.run("tag set account test_account_v1.wasm");
    cluster.run("deploy bank tag:account --label tier=a");
    let open_account =
        r#"call bank open_account {"spawner":{"$ref":"spawner"},"module":"tag:account"}"#;
    cluster.assert_failure(&open_account.replace("tag:account", "tag:typo"), "unknown_module");
    cluster.run("rollout start test_account_v2.wasm --tag account --soak 0s --manual-promotion");
    cluster.run(open_account);
    assert_eq!(count_versions(&cluster), [1, 1, 0]);

    // The account that was opened during the rollout is upgraded too.
    assert_contains(&cluster.run("rollout promote 1"), "2 of 2");
    (0..3).for_each(|_| _ = cluster.run(open_account));
    cluster.run("deploy other tag:account");
    assert_eq!(count_versions(&cluster), [0, 6, 0]);

    let operator = Operator::new(&cluster.connect().await);
    let plan = RolloutPlan { rollback_of: Some(RolloutId(1)), ..RolloutPlan::default() };
    let id = operator.start_rollout(plan).await.unwrap().id;
    assert_eq!(operator.wait_for_rollout(id).await.unwrap().state, RolloutState::Completed);
    cluster.run(open_account);
    assert_eq!(count_versions(&cluster), [7, 0, 0]);
    let expected = BTreeMap::from([(
        "account".to_owned(),
        cluster.run("upload test_account_v1.wasm").parse().unwrap(),
    )]);
    assert_eq!(operator.list_module_tags().await.unwrap(), expected);
}

#[test]
fn restored_backup_has_the_tags_and_does_not_continue_a_rollout() {
    let cluster = start_cluster(1, "test_account_v1", 3);
    cluster.run("tag set account test_account_v1.wasm");
    cluster.run("rollout start test_account_v2.wasm --tag account --soak 0s --manual-promotion");
    let archive = cluster.get_path("archive.vwb");
    cluster.run(&format!("backup {archive}"));

    let restored = TestCluster::start(1);
    restored.run(&format!("restore {archive}"));
    assert_eq!(restored.run("tag list"), cluster.run("tag list"));
    restored.assert_failure("rollout watch 1", "rollout=1 is interrupted");
    assert_contains(&restored.run("rollout resume 1"), "awaiting promotion");
    assert_contains(&restored.run("rollout promote 1"), "3 of 3");
}

#[test]
fn canary_that_another_request_has_restored_halts_the_release_and_the_next_until_it_is_retried() {
    let cluster = start_cluster(1, "test_account_v1", 3);
    cluster.run("tag set account test_account_v1.wasm");
    let start = "rollout start test_account_v2.wasm --tag account --soak 0s";
    let status = cluster.run_json(&format!("{start} --canary 1 --manual-promotion"));
    let canary = status["targets"][0]["target"]["component"].as_str().unwrap();
    cluster.run(&format!("rollback {canary}"));
    cluster.assert_failure("rollout promote 1", &format!("has given component={canary}"));
    assert_contains(&cluster.run("rollout resume 1 --force"), "2 of 3");

    let next = "rollout start test_account_v3.wasm --tag account --soak 0s --allow-irreversible";
    cluster.assert_failure(&format!("{next} --dry-run"), "failure_count=1");
    cluster.assert_failure(next, &format!("has left component={canary}"));
    assert_eq!(count_versions(&cluster), [1, 2, 0]);
    assert_contains(&cluster.run(start), "1 of 1");
    assert_contains(&cluster.run(next), "3 of 3");
}

#[test]
fn repeated_release_tests_its_arguments_on_a_canary_of_its_own() {
    let cluster = start_cluster(1, "test_account_v1", 5);
    let _traffic = Traffic::start(&cluster);
    let start = "rollout start test_account_v2.wasm --label tier=a --canary 1";
    cluster.run(&format!("{start} --soak 0s --manual-promotion"));
    cluster.run("rollout abort 1");
    let repetition = format!(r#"{start} {{"defect":"failing"}} --soak 1h --rollback-on-halt"#);
    cluster.assert_failure(&repetition, "fails more often");
    assert_eq!(count_incarnations(&cluster), [(1, 3), (3, 2)]);
}

#[test]
fn delivery_to_an_adopted_canary_does_not_pass_a_soak() {
    let cluster = start_cluster(1, "test_account_v1", 3);
    let start = "rollout start test_account_v2.wasm --label tier=a --canary 1";
    let status = cluster.run_json(&format!("{start} --soak 0s --manual-promotion"));
    cluster.run("rollout abort 1");
    let canary = status["targets"][0]["target"]["component"].as_str().unwrap();
    cluster.run(&format!(r#"call {canary} debit {{"amount":1}}"#));
    cluster.assert_failure(&format!("{start} --soak 1s"), "no canary had a delivery");
    assert_eq!(count_incarnations(&cluster), [(1, 1), (2, 2)]);
}

#[test]
fn rollback_of_a_tag_restores_what_the_tags_other_rollouts_have_given_its_module() {
    let cluster = start_cluster(1, "test_account_v1", 1);
    cluster.run("tag set account test_account_v1.wasm");
    let start = "rollout start test_account_v2.wasm --tag account --soak 0s";
    // The next release adopts nothing from a completed one.
    cluster.run(start);
    cluster.run("tag set account test_account_v1.wasm");
    cluster.run("deploy second tag:account");
    cluster.run("deploy third tag:account");
    assert_contains(&cluster.run(start), "2 of 2");
    cluster.run("rollout start test_account_v3.wasm --tag account --soak 0s --allow-irreversible");
    cluster.run("rollout rollback 3");
    assert_contains(&cluster.run("rollout rollback 2"), "3 of 3");
    assert_eq!(count_versions(&cluster), [3, 0, 0]);

    // The repeated rollback leaves what belongs to the later release.
    cluster.run(start);
    cluster.run("deploy later tag:account");
    cluster.run("rollout rollback 2");
    assert_eq!(count_versions(&cluster), [0, 4, 0]);
}

#[test]
fn stage_whose_targets_have_ended_takes_the_tags_new_components_and_does_not_move_the_tag() {
    let cluster = start_cluster(1, "test_account_v1", 3);
    cluster.run("tag set account test_account_v1.wasm");
    let status = cluster.run_json(
        "rollout start test_account_v2.wasm --tag account --soak 0s --stages 1,2,100% --manual-promotion",
    );
    for (index, status) in status["targets"].as_array().unwrap().iter().enumerate() {
        cluster.run(&format!("terminate {}", status["target"]["component"].as_str().unwrap()));
        cluster.run(&format!("deploy next{index} tag:account"));
    }
    assert_contains(&cluster.run("rollout promote 1"), "awaiting promotion");
    cluster.run("deploy newest tag:account");
    assert_eq!(count_versions(&cluster), [3, 1, 0]);
}

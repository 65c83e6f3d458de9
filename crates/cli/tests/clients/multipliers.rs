//! Calls that cause a large or unbounded amount of work stop no shard.

use serde_json::{Value, json};
use vatwork_client::{NoArguments, SessionPool};
use vatwork_types::NodeId;

use crate::support::{TestCluster, assert_contains, wait_until};

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start_with(3, |options| options.shard_count = Some(2));
    cluster.run("deploy multiplier multiplier.wasm --shard 1");
    cluster.run("deploy counter counter_v1.wasm --shard 1");
    cluster
}

fn list_components(cluster: &TestCluster, flags: &str) -> Vec<Value> {
    serde_json::from_value(cluster.run_json(&format!("list {flags}"))).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn large_rejection_reaches_every_follower_of_its_promise() {
    let cluster = start_cluster();
    let client = cluster.connect().await;
    let multiplier = SessionPool::new(&client).get_named_root("multiplier").await.unwrap();
    let reports = [(); 130].map(|()| multiplier.call::<String>("get_report", &NoArguments {}));
    multiplier.call::<()>("reject_report", &json!({"byte_count": 1_048_000})).await.unwrap();
    assert_eq!(cluster.run_json(r#"call counter increment {"amount":1}"#), 1);
    for report in reports {
        let error = report.await.unwrap_err();
        assert!(matches!(error.get_reason(), Some(vatwork_abi::Reason::Failed { .. })));
    }
}

#[test]
fn growing_tree_spares_a_bystander_and_ends_with_one_command() {
    let cluster = start_cluster();
    let root = cluster.run_json("inspect multiplier")["summary"].take();
    let arguments = json!({"spawner": {"$ref": "spawner"}, "module": root["module"]});
    cluster.run(&format!("call multiplier multiply_components {arguments}"));
    wait_until(|| list_components(&cluster, "--tree multiplier").len() > 200);
    assert_eq!(cluster.run_json(r#"call counter increment {"amount":1}"#), 1);

    let members = list_components(&cluster, "--tree multiplier");
    let child = members.iter().find(|member| member["parent"] == root["component"]).unwrap();
    let inspection = cluster.run(&format!("inspect {}", child["component"].as_str().unwrap()));
    assert_contains(&inspection, root["component"].as_str().unwrap());

    cluster.run("terminate multiplier");
    cluster.nodes.kill_node(NodeId(2)).unwrap();
    cluster.run("terminate multiplier --tree --reason runaway");
    assert_eq!(list_components(&cluster, "--tree multiplier"), [] as [Value; 0]);
    assert_eq!(cluster.run_json(r#"call counter increment {"amount":1}"#), 2);
    wait_until(|| cluster.run("audit").contains("terminate_tree"));
}

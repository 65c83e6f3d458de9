//! Trace IDs and the latency histogram.

use serde_json::json;
use vatwork_client::{NoArguments, Operator};
use vatwork_types::NodeId;

use crate::{
    http::HttpClient,
    support::{TestCluster, assert_contains, wait_until},
};

#[test]
fn trace_follows_a_call_across_components_and_shards() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy first test_probe.wasm --shard 1");
    cluster.run("deploy noise test_probe.wasm --shard 2");
    cluster.run("deploy second test_probe.wasm --shard 2");
    // These records fill the first page of the search.
    let noise = json!({"actions": vec![json!({"Log": "unrelated"}); 64]});
    (0..16).for_each(|_| drop(cluster.run(&format!("call noise run {noise}"))));

    let second = json!({"$ref": "root:second"});
    let arguments = json!({"actions": [
        {"Log": "sending"},
        {"Call": [1, second, [{"Log": "received"}, {"Defer": 1}]]},
        {"Send": [second, ["Panic"]]},
    ]});
    let output = cluster.execute(&format!("call first run {arguments} --show-trace"));
    let diagnostics = String::from_utf8(output.stderr).unwrap();
    let command = format!("trace {}", diagnostics.trim_end().strip_prefix("trace=").unwrap());
    wait_until(|| cluster.run(&command).contains("dead letter"));

    let events = cluster.run_json(&command);
    let find_name = |pointer, expected: Option<&str>| {
        let mut events = events.as_array().unwrap().iter();
        let event = events.find(|event| {
            event.pointer(pointer).is_some_and(|value| expected.is_none_or(|text| value == text))
        });
        event.map(|event| event["name"].as_str().unwrap())
    };
    assert_eq!(find_name("/log/message", Some("sending")), Some("first"));
    assert_eq!(find_name("/log/message", Some("received")), Some("second"));
    assert_eq!(find_name("/log/message", Some("unrelated")), None);
    assert_eq!(find_name("/dead_letter", None), Some("second"));
    assert_eq!(find_name("/waiting", None), Some("first"));
    assert_contains(&cluster.run("trace 1"), "No log record");
}

#[tokio::test]
async fn latency_histogram_counts_answered_calls_only() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    let operator = Operator::new(&cluster.connect().await);
    let count_calls =
        async || operator.get_node_status(NodeId(1)).await.unwrap().call_latency.get_total_count();
    let initial_count = count_calls().await;
    let counter = operator.get_pool().get_named_root("counter").await.unwrap();
    for _ in 0..20 {
        counter.send("get", &NoArguments {}).await.unwrap();
        counter.call::<u64>("get", &NoArguments {}).await.unwrap();
    }
    let resend_count = operator.get_client().get_statistics().resend_count;
    assert!((count_calls().await - initial_count).abs_diff(20) <= resend_count);
}

#[test]
fn dead_letter_appears_in_the_problem_list_and_in_the_metrics_of_the_alerts() {
    let mut cluster = TestCluster::start(1);
    cluster.run("deploy healthy test_probe.wasm");
    cluster.run("deploy failing test_probe.wasm --shard 1");
    cluster.run(r#"call failing run {"actions":["Panic"]} --one-way"#);
    wait_until(|| cluster.run_json("list --problems")[0]["dead_letter_count"] == 1);
    assert!(!cluster.run("list --problems").contains("healthy"));

    cluster.switch_to_new_token("prometheus", "--monitoring");
    cluster.assert_failure("call healthy run", "permission denied");
    let fetch_metrics = || HttpClient::new(&cluster, 1).send_request("GET", "../metrics", &[]).1;
    wait_until(|| fetch_metrics().contains(r#"vatwork_shard_dead_letter_count{shard="1"} 1"#));
    let metrics = fetch_metrics();
    let words = include_str!("../../../../packaging/alerts.yml")
        .split(|character: char| !character.is_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("vatwork_")) {
        assert_contains(&metrics, &format!("# TYPE {name} "));
    }
}

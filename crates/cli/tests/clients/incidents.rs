//! `state`, `queue`, `resume --skip` and `trace`, through the command line and HTTP.

use serde_json::{Value, json};
use vatwork_types::NodeId;

use crate::{
    http::HttpClient,
    support::{TestCluster, assert_contains, wait_until},
};

fn get_json(client: &HttpClient, path: &str) -> Value {
    let (status, body) = client.send_request("GET", path, &[]);
    assert_eq!(status, 200, "{body}");
    serde_json::from_str(&body).unwrap()
}

#[test]
fn state_has_decoded_keys_and_the_version_of_each_record() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy ledger test_ledger_v1.wasm");
    cluster.run(r#"call ledger open_accounts {"account_count":300}"#);
    cluster.run("upgrade ledger test_ledger_v2.wasm");
    cluster.run("suspend ledger");
    let state: Value = serde_json::from_str(&cluster.run("state ledger")).unwrap();
    let records = state["records"].as_array().unwrap();
    let entry = records.iter().find(|record| record["key"] == 299).unwrap();
    assert_eq!((&entry["value"], &entry["schema_version"]), (&json!({"units": 299}), &json!(1)));
    assert_eq!(records[0]["kind"], "root");

    let first_part = cluster.run_json("state ledger --limit 1");
    let cursor = first_part["cursor"].as_str().unwrap();
    let second_part = cluster.run_json(&format!("state ledger --cursor {cursor}"));
    assert_eq!(
        &[&first_part, &second_part]
            .map(|part| part["records"].as_array().unwrap().clone())
            .concat(),
        records
    );
    let client = HttpClient::new(&cluster, 1);
    assert_eq!(get_json(&client, "components/ledger/state"), first_part);
    assert_eq!(get_json(&client, &format!("components/ledger/state?cursor={cursor}")), second_part);
    for query in ["cursor=x", "limit=1"] {
        assert_eq!(
            client.send_request("GET", &format!("components/ledger/state?{query}"), &[]).0,
            400
        );
    }
}

#[test]
fn poison_messages_are_shown_and_skipped_one_at_a_time() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy worker test_worker_v1.wasm");
    for job in [13, 13, 1] {
        cluster.run(&format!(r#"call worker process_job {{"job":{job}}} --one-way"#));
    }
    wait_until(|| cluster.run_json("queue worker")["poison_event"]["arguments"]["job"] == 13);
    assert_contains(&cluster.run("queue worker"), "vatwork resume worker --skip=1");
    cluster.assert_failure("resume worker --skip", "is suspended again");
    cluster.assert_failure("resume worker --skip", "`--skip=2`");
    let client = HttpClient::new(&cluster, 1);
    assert_eq!(get_json(&client, "components/worker/queue")["queued_event_count"], 2);
    client.post_json("components/worker/resume", json!({"skip": true}), 409);
    let report =
        client.post_json("components/worker/resume", json!({"skip": true, "trap": 2}), 200);
    assert_eq!((&report["status"], &report["dead_letter"]), (&json!("running"), &json!(2)));
    assert_eq!(cluster.run_json("resume worker --skip")["is_repetition"], true);

    cluster.run("upgrade worker test_worker_v2.wasm");
    assert_eq!(cluster.run_json("dead-letters worker --redeliver-all")["redelivered_count"], 2);
    wait_until(|| cluster.run("audit").contains("redeliver_dead_letter"));
    for action in ["read queue component=", "skip component=", " trap=2 "] {
        assert_contains(&cluster.run("audit"), action);
    }
}

#[test]
fn viewer_needs_a_separate_grant_for_application_data() {
    let mut cluster = TestCluster::start(1);
    cluster.run("deploy worker test_worker_v1.wasm");
    cluster.run(r#"call worker process_job {"job":13} --one-way"#);
    let operator_config = cluster.config_path.clone();
    for (label, grant, reads_state) in
        [("plain", "--viewer", false), ("support", "--viewer --read-state", true)]
    {
        cluster.config_path = operator_config.clone();
        cluster.switch_to_new_token(label, grant);
        let client = HttpClient::new(&cluster, 1);
        assert_eq!(cluster.execute("state worker").status.success(), reads_state);
        assert_eq!(
            client.send_request("GET", "components/worker/state", &[]).0 == 200,
            reads_state
        );
        wait_until(|| cluster.run("audit").contains("process_job"));
        for output in [
            cluster.run("queue worker"),
            cluster.run("audit"),
            get_json(&client, "audit").to_string(),
        ] {
            assert_contains(&output, "process_job");
            assert_eq!(output.replace('\\', "").contains(r#"{"job":13}"#), reads_state, "{output}");
        }
        cluster.assert_failure("resume worker --skip", "permission denied");
        client.post_json("components/worker/resume", json!({"skip": true}), 403);
    }
    wait_until(|| cluster.run("audit").contains("(support) read state component="));
}

#[test]
fn trace_names_each_shard_that_does_not_answer() {
    let cluster = TestCluster::start(3);
    assert!(!cluster.run("trace 1").contains("incomplete"));
    [2, 3].into_iter().for_each(|node| cluster.nodes.kill_node(NodeId(node)).unwrap());
    assert_contains(&cluster.run("trace 1"), "may be incomplete:\n- shard 1 did not answer");
}

//! Expiring tokens, release tokens and the audit of operators' calls.

use std::time::Duration;

use serde_json::json;
use vatwork_client::{Client, ClientConfig, Error, NoArguments, Operator, SessionOptions};
use vatwork_types::{NodeId, cluster_map::Grant};

use crate::{
    http::HttpClient,
    support::{TestCluster, assert_contains, wait_until},
};

#[test]
fn each_call_of_an_operator_has_one_record_and_other_tokens_have_none() {
    let mut cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    let operator_config = cluster.config_path.clone();
    for (label, grant) in
        [("application", "--root counter"), ("load", "--operator --unaudited-calls")]
    {
        cluster.switch_to_new_token(label, grant);
        cluster.run(r#"call counter increment {"amount":1}"#);
        cluster.config_path = operator_config.clone();
    }
    for _ in 0..2 {
        cluster.run(r#"call counter increment {"amount":5000000} --idempotency-key credit"#);
    }
    HttpClient::new(&cluster, 1).post_json(
        "components/counter/send/increment",
        json!({"amount": 7}),
        200,
    );
    wait_until(|| cluster.run("audit").contains("(operator) send component="));
    let audit_log = cluster.run("audit");
    let calls = audit_log.lines().filter(|line| line.contains(r#"method="increment""#));
    let arguments = calls.map(|line| line.split_once(" arguments=").unwrap().1);
    assert_eq!(Vec::from_iter(arguments), [r#"{"amount":5000000}"#, r#"{"amount":7}"#]);
    assert_contains(&audit_log, "grant=UnauditedOperator");
}

#[test]
fn release_token_releases_and_rolls_back_only_its_components() {
    let mut cluster = TestCluster::start(1);
    cluster.run("deploy own counter_v1.wasm --label tier=a");
    cluster.run("deploy other counter_v1.wasm --label tier=b");
    let start = "rollout start counter_v2.wasm --stages 100% --allow-irreversible";
    cluster.run(&format!("{start} --label tier=b"));
    let operator_config = cluster.config_path.clone();
    cluster.switch_to_new_token("pipeline", "--release --label tier=a --expires 1h");
    cluster.run("upload counter_v2.wasm");
    for arguments in [
        &format!("{start} --from counter_v1.wasm"),
        &format!("{start} --label tier=b"),
        &format!("{start} --label tier=b --dry-run"),
        &format!(r#"{start} --label tier=a {{"x":{{"$ref":"spawner"}}}}"#),
        "rollout rollback 1",
        "rollout abort 1",
        "call own get",
        "upgrade own counter_v2.wasm",
        "deploy new counter_v1.wasm --label tier=a",
        "terminate own",
        "suspend own",
        "state own",
        "list",
        "audit",
        "token create escalation --operator",
    ] {
        cluster.assert_failure(arguments, "permission denied");
    }
    let client = HttpClient::new(&cluster, 1);
    client.post_json("components/own/call/get", json!({}), 403);
    client.post_json("rollouts", json!({"rollback_of": 1}), 403);
    client.post_json("tokens", json!({"label": "escalation", "grant": "operator"}), 403);
    cluster.run(&format!("{start} --label tier=a --dry-run"));
    let token_config = std::mem::replace(&mut cluster.config_path, operator_config.clone());
    assert_contains(&cluster.run("audit"), "(pipeline) dry_run rollout module=");
    cluster.config_path = token_config;
    cluster.run(&format!("{start} --label tier=a"));
    cluster.run("rollout rollback 2 --allow-removed-methods");
    cluster.config_path = operator_config;
    let incarnations = ["own", "other"]
        .map(|name| cluster.run_json(&format!("inspect {name}"))["summary"]["incarnation"].take());
    assert_eq!(incarnations, [3, 2]);
    assert_contains(&cluster.run("audit"), "(pipeline) ");
}

#[test]
fn expired_token_is_refused_and_its_sessions_end() {
    let mut cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    let client = HttpClient::new(&cluster, 1);
    let operator_config = cluster.config_path.clone();
    cluster.switch_to_new_token("application", "--root counter --expires 15s");
    cluster.run("call counter get --session desk");
    wait_until(|| !cluster.execute("call counter get --session desk").status.success());
    cluster.assert_failure("call counter get", "expired");
    assert_eq!(
        HttpClient::new(&cluster, 1).send_request("POST", "components/counter/call/get", &[]).0,
        401
    );
    cluster.config_path = operator_config;
    wait_until(|| cluster.run("audit").contains("(application) expire token="));
    wait_until(|| {
        let sessions = cluster.run_json("session list");
        sessions
            .as_array()
            .unwrap()
            .iter()
            .all(|session| session["key"] != "cli desk" || session["has_ended"] == true)
    });

    let body = json!({"label": "ci", "grant": {"release": {"labels": {"app": "a"}}}, "expires_in_s": 3600});
    let id = client.post_json("tokens", body, 200)["id"].take();
    assert_contains(&client.send_request("GET", "tokens", &[]).1, "expiry_unix_time_us");
    assert_contains(&cluster.run("token list"), "release: app=a");
    assert_eq!(client.send_request("DELETE", &format!("tokens/{id}"), &[]).0, 200);
    assert!(!cluster.run("token list").contains("release"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn waiting_call_ends_at_the_expiry_without_the_control_group() {
    let cluster = TestCluster::start(3);
    cluster.run("deploy counter counter_v1.wasm");
    let (operator, grant) =
        (Operator::new(&cluster.connect().await), Grant::Roots(["counter".into()].into()));
    let token = operator
        .create_expiring_token("application", grant, Duration::from_secs(15))
        .await
        .unwrap();
    let client = Client::connect(&ClientConfig { token: token.text, ..cluster.load_config() })
        .await
        .unwrap();
    let session = client.open_session(SessionOptions::default()).await.unwrap();
    let counter = session.import_name("counter").await.unwrap();
    [2, 3].into_iter().for_each(|node| cluster.nodes.kill_node(NodeId(node)).unwrap());
    let result = counter.call::<u64>("get", &NoArguments {}).await;
    assert!(
        matches!(&result, Err(Error::Unauthenticated(message)) if message.contains("expired")),
        "{result:?}"
    );
}

//! Order, fencing, idempotency keys and the administration of sessions, on real nodes.

use std::time::Duration;

use serde_json::{Value, json};
use vatwork_client::{Cleanup, CommandId, Error, Operator, RequestError, SessionOptions};
use vatwork_types::{ComponentId, NodeId, ShardId, control::ControlRequest, session::Capability};

use crate::{
    http::HttpClient,
    support::{TestCluster, assert_contains, wait_until},
};

const INCREMENT_PATH: &str = "components/counter/call/increment";

/// Adds 1 to `counter` through `node`, under one key, and returns the total of the first delivery.
#[track_caller]
fn repeat_keyed_call(cluster: &TestCluster, node: u32) -> Value {
    let options = ["-H", "Idempotency-Key: invoice", "-d", r#"{"amount":1}"#];
    let (status, body) = HttpClient::new(cluster, node).send_request(
        "POST",
        "components/counter/call/increment",
        &options,
    );
    assert_eq!(status, 200, "{body}");
    serde_json::from_str::<Value>(&body).unwrap()["result"].take()
}

#[test]
fn sequential_requests_keep_their_order_across_nodes_keys_sessions_and_a_failover() {
    let cluster = TestCluster::start_with(3, |options| options.shard_count = Some(2));
    cluster.run("deploy recorder delivery_recorder.wasm --shard 1");
    cluster.run("deploy other counter_v1.wasm --shard 2");
    cluster.run("suspend recorder");
    let client = HttpClient::new(&cluster, 3);
    let session =
        client.post_json("sessions", json!({"component": "other"}), 200)["session"].take();
    let session = format!("sessions/{}", session.as_str().unwrap());
    let root = client.post_json(&format!("{session}/import/recorder"), json!({}), 200);
    let session_path = format!("{session}/references/{}", root["result"]["$ref"].as_str().unwrap());

    let mut nodes = 1..=3;
    for index in 0..24 {
        if index == 12 {
            cluster.nodes.kill_node(NodeId(nodes.next().unwrap())).unwrap();
        }
        let client = HttpClient::new(&cluster, nodes.clone().cycle().nth(index / 2).unwrap());
        let (body, header) = (
            json!({"message": index.to_string()}).to_string(),
            format!("Idempotency-Key: {index}"),
        );
        let (target, options) = match index % 4 {
            0 => ("components/recorder", &["-d", &body][..]),
            1 => ("components/recorder", &["-d", &body, "-H", &header][..]),
            2 => (&*session_path, &["-d", &*body][..]),
            _ => {
                cluster.run(&format!("call recorder record_message {body} --one-way"));
                continue;
            }
        };
        let (status, body) =
            client.send_request("POST", &format!("{target}/send/record_message"), options);
        assert_eq!((status, &*body), (200, r#"{"result":null}"#));
    }
    cluster.run("resume recorder");
    let deliveries = cluster.run_json(r#"call recorder list_deliveries {"start":0,"end":100}"#);
    assert_eq!(deliveries, Value::from_iter((0..24).map(|index| json!([1, index.to_string()]))));
}

#[tokio::test]
async fn reopening_or_resuming_a_session_fences_its_previous_process() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    let options = SessionOptions {
        key: Some("payments".into()),
        cleanup: Cleanup::Manual,
        ..Default::default()
    };
    let amount = json!({"amount": 1});
    let mut previous = cluster.connect().await.open_session(options.clone()).await.unwrap();
    for total in [1, 2] {
        let root = previous.import_name("counter").await.unwrap();
        cluster.connect().await.join_session(options.clone()).await.unwrap();
        let call = root.call::<u64>("increment", &amount);
        let sequence = call.get_sequence().unwrap();
        assert_eq!(call.await.unwrap(), total);

        let client = cluster.connect().await;
        let next = match total {
            1 => client.open_session(options.clone()).await.unwrap(),
            _ => client.resume_session(previous.get_id()).await.unwrap(),
        };
        for result in
            [root.call::<u64>("increment", &amount).await.map(drop), previous.close().await]
        {
            assert!(
                matches!(result, Err(Error::Refused(RequestError::SessionFenced { .. }))),
                "{result:?}"
            );
        }
        assert_eq!(next.fetch_result::<u64>(CommandId::Sequence(sequence)).await.unwrap(), total);
        previous = next;
    }
}

#[test]
fn key_holds_through_a_rotation_an_operators_close_and_a_restore() {
    let mut cluster = TestCluster::start(1);
    let operator_config = cluster.config_path.clone();
    cluster.run("deploy counter counter_v1.wasm");
    let use_new_token = |cluster: &mut TestCluster, label: &str, flags: &str| {
        cluster.switch_to_new_token(label, format!("--root counter {flags}").trim());
        let total = repeat_keyed_call(cluster, 1);
        (total, std::mem::replace(&mut cluster.config_path, cluster.nodes.get_client_config_path()))
    };
    let (total, path) = use_new_token(&mut cluster, "web", "");
    assert_eq!(total, 1);
    std::fs::remove_file(path).unwrap();
    let tokens = cluster.run_json("token list");
    let token =
        &tokens.as_array().unwrap().iter().find(|token| token["label"] == "web").unwrap()["id"];
    cluster.run(&format!("token revoke {token}"));
    let list_statuses = || {
        let sessions = cluster.run_json(&format!("session list --token {token}"));
        Vec::from_iter(
            sessions.as_array().unwrap().iter().map(|session| session["has_ended"].clone()),
        )
    };
    wait_until(|| list_statuses() == [true]);

    let (total, web_config) = use_new_token(&mut cluster, "web", &format!("--replaces {token}"));
    assert_eq!(total, 1);
    let sessions = cluster.run_json("session list");
    let is_keyed = |session: &&Value| session["key"].as_str().unwrap().starts_with("http c");
    let session =
        sessions.as_array().unwrap().iter().find(is_keyed).unwrap()["session"].as_str().unwrap();
    assert_contains(&cluster.run("session list"), session);
    cluster.run(&format!("session close {session}"));
    wait_until(|| cluster.run("audit").contains(&format!("close session={session}")));
    cluster.config_path = web_config;
    assert_eq!(repeat_keyed_call(&cluster, 1), 1);
    cluster.assert_failure("session list", "operator token");
    cluster.config_path = operator_config;

    let archive = cluster.get_path("archive");
    cluster.run(&format!("backup {archive}"));
    let mut target = TestCluster::start(1);
    target.run(&format!("restore {archive}"));
    assert_eq!(use_new_token(&mut target, "web", "").0, 1);
    assert_eq!(use_new_token(&mut target, "another", "").0, 2);
}

#[test]
fn tokens_with_one_label_and_grant_share_keys_only_if_one_replaces_the_other() {
    const COMMAND: &str = "token create web --root counter";
    let create_token = |cluster: &TestCluster, flags: &str| {
        let report = cluster.run_json(format!("{COMMAND} {flags}").trim());
        let (token, body) = (report["token"].as_str().unwrap(), r#"{"amount":1}"#);
        let options = ["--oauth2-bearer", token, "-H", "Idempotency-Key: invoice", "-d", body];
        let path = "components/counter/call/increment";
        let (_, body) = HttpClient::new(cluster, 1).send_request("POST", path, &options);
        let total = serde_json::from_str::<Value>(&body).unwrap()["result"].as_u64().unwrap();
        (report["id"].as_u64().unwrap(), total)
    };
    let restore_backup = |source: &TestCluster, file_name: &str| {
        let (archive, target) = (source.get_path(file_name), TestCluster::start(1));
        source.run(&format!("backup {archive}"));
        target.run(&format!("restore {archive}"));
        target
    };
    let source = TestCluster::start(1);
    source.run("deploy counter counter_v1.wasm");
    let (first, _) = create_token(&source, "");
    source.assert_failure(COMMAND, &format!("tokens=[{first}]"));
    source.assert_failure(&format!("token create web --operator --replaces {first}"), "no token=");
    let (second, total) = create_token(&source, "--new-client");
    assert_eq!(total, 2);
    let (successor, total) = create_token(&source, &format!("--replaces {first}"));
    assert_eq!(total, 1);
    let operator_call = r#"call counter increment {"amount":1} --session a --idempotency-key b"#;
    assert_eq!(source.run(operator_call), "3");

    let target = restore_backup(&source, "two-clients");
    assert_eq!(target.run(operator_call), "3");
    target.assert_failure(COMMAND, "--replaces");
    assert_eq!(create_token(&target, &format!("--replaces {second}")).1, 2);
    assert_eq!(create_token(&target, &format!("--replaces {successor}")).1, 1);

    for token in [first, second, successor] {
        source.run(&format!("token revoke {token}"));
    }
    source.assert_failure(COMMAND, "--replaces");
    let target = restore_backup(&source, "revoked");
    target.assert_failure(COMMAND, "--replaces");
    assert_eq!(create_token(&target, "--new-client").1, 4);
}

#[test]
fn token_that_resembles_an_earlier_one_never_silently_lacks_its_keys() {
    let mut source = TestCluster::start(1);
    source.run("deploy counter counter_v1.wasm");
    let call_with_new_token = |cluster: &mut TestCluster, flags: &str| {
        cluster.switch_to_new_token("web", flags);
        let total = repeat_keyed_call(cluster, 1);
        let operator_config = cluster.nodes.get_client_config_path();
        std::fs::remove_file(std::mem::replace(&mut cluster.config_path, operator_config)).unwrap();
        total
    };
    let find_token = |cluster: &TestCluster| {
        let tokens = cluster.run_json("token list");
        tokens.as_array().unwrap().iter().find(|token| token["label"] == "web").unwrap()["id"]
            .clone()
    };
    assert_eq!(call_with_new_token(&mut source, "--root counter"), 1);
    let first = find_token(&source);
    source.assert_failure("token create web --root counter --root orders", "--replaces");
    let wider_flags = format!("--root counter --root orders --replaces {first}");
    assert_eq!(call_with_new_token(&mut source, &wider_flags), 1);
    source.assert_failure(&format!("token create web --root counter --replaces {first}"), "shrink");
    source.run("token create web --root unrelated");

    let archive = source.get_path("archive");
    source.run(&format!("backup {archive}"));
    let mut target = TestCluster::start(1);
    target.run("token create web --root counter");
    target.assert_failure(&format!("restore {archive}"), "--replaces");
    target.run(&format!("token revoke {}", find_token(&target)));
    target.run(&format!("restore {archive}"));
    assert_eq!(call_with_new_token(&mut target, &wider_flags), 1);
}

#[test]
fn paused_node_sends_nothing_to_the_previous_binding_of_a_name() {
    let cluster = TestCluster::start(3);
    cluster.run("deploy counter counter_v1.wasm --shard 1");
    let client = HttpClient::new(&cluster, 3);
    for round in 0..3 {
        let key = format!("invoice-{round}");
        let increment =
            |key: &str| post_with_key(&client, INCREMENT_PATH, key, json!({"amount": 1}));
        assert_eq!(increment(&key).0, 200);
        cluster.nodes.pause_node(NodeId(3)).unwrap();
        cluster.run("terminate counter");
        cluster.redeploy("counter", "counter_v1.wasm --shard 1");
        cluster.nodes.resume_node(NodeId(3)).unwrap();
        match round {
            0 => {
                // Only the new component stores this key.
                assert_eq!(repeat_keyed_call(&cluster, 1), 1);
                let response =
                    client.send_request("GET", "components/counter/results/invoice", &[]);
                assert_eq!(response, (200, r#"{"result":1}"#.into()));
            }
            1 => {
                assert_eq!(increment(&key).1["error"]["kind"], "key_of_predecessor");
                assert_eq!(increment("new"), (200, json!({"result": 1})));
                assert_eq!(cluster.run_json(r#"call counter increment {"amount":0}"#), 1);
            }
            _ => {
                client.post_json("components/counter/send/increment", json!({"amount": 5}), 200);
                assert_eq!(cluster.run_json(r#"call counter increment {"amount":0}"#), 5);
            }
        }
    }
}

#[tokio::test]
async fn name_of_a_live_component_cannot_be_unbound() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    let operator = Operator::new(&cluster.connect().await);
    let component = operator.get_client().resolve_name("counter").await.unwrap();
    let request = ControlRequest::UnbindName { name: "counter".into(), component };
    let result = operator.send_control(request.clone()).await;
    assert!(matches!(result, Err(Error::Refused(RequestError::Conflict { .. }))), "{result:?}");
    operator.terminate(component, "test").await.unwrap();
    operator.send_control(request).await.unwrap();
}

#[tokio::test]
async fn absent_component_of_another_shard_cannot_be_imported() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm --shard 2");
    let client = cluster.connect().await;
    let options = SessionOptions { shard: Some(ShardId(1)), ..Default::default() };
    let session = client.open_session(options).await.unwrap();
    let existing = client.resolve_name("counter").await.unwrap();
    let absent = ComponentId { counter: existing.counter + 1000, ..existing };
    for create_capability in [Capability::Root, Capability::Admin] {
        session.import(create_capability(existing)).await.unwrap();
        let result = session.import(create_capability(absent)).await;
        assert!(matches!(result, Err(Error::Refused(RequestError::NotFound { .. }))), "{result:?}");
    }
}

#[tokio::test]
async fn idle_timeout_past_the_limit_is_refused() {
    let cluster = TestCluster::start(1);
    let options = SessionOptions { idle_timeout: Duration::MAX, ..Default::default() };
    let error = cluster.connect().await.open_session(options).await.unwrap_err();
    assert_contains(&error.to_string(), "idle_timeout_s=4294967295 exceeds limit=7776000");
}

/// Returns the status and the JSON body.
fn post_with_key(client: &HttpClient, path: &str, key: &str, body: Value) -> (u16, Value) {
    let options = ["-H", &format!("Idempotency-Key: {key}"), "-d", &body.to_string()];
    let (status, body) = client.send_request("POST", path, &options);
    (status, serde_json::from_str(&body).unwrap())
}

/// Creates a token for `counter`, and leaves the cluster's commands to the operator.
fn create_http_client(cluster: &mut TestCluster, label: &str, flags: &str) -> HttpClient {
    cluster.switch_to_new_token(label, format!("--root counter {flags}").trim());
    let client = HttpClient::new(cluster, 1);
    let path = std::mem::replace(&mut cluster.config_path, cluster.nodes.get_client_config_path());
    std::fs::remove_file(path).unwrap();
    client
}

/// Returns the session's path, and the path that calls `increment` in it.
fn import_counter(client: &HttpClient, opened: &Value) -> (String, String) {
    let session = format!("sessions/{}", opened["session"].as_str().unwrap());
    let imported = client.post_json(&format!("{session}/import/counter"), json!({}), 200);
    let root = imported["result"]["$ref"].as_str().unwrap();
    (session.clone(), format!("{session}/references/{root}/call/increment"))
}

#[test]
fn key_does_not_run_again_after_its_name_is_deployed_again() {
    let mut cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm --shard 1");
    let [client, other_client] =
        ["web", "other"].map(|label| create_http_client(&mut cluster, label, ""));
    let increment = |client, key| post_with_key(client, INCREMENT_PATH, key, json!({"amount": 5}));
    let open_session =
        || post_with_key(&client, "sessions", "desk", json!({"component": "counter"}));
    let opened = open_session();
    assert_eq!(increment(&client, "order"), (200, json!({"result": 5})));
    for (shard, new_key) in [(1, "first"), (2, "second"), (2, "third")] {
        cluster.run("terminate counter");
        cluster.redeploy("counter", &format!("counter_v1.wasm --shard {shard}"));
        // A client that has no keys in a predecessor must not remove it from the name's history.
        assert_eq!(increment(&other_client, new_key), (200, json!({"result": 5})));

        let (status, body) = increment(&client, "order");
        assert_eq!((status, &body["error"]["kind"]), (409, &json!("key_of_predecessor")));
        assert_eq!(body["error"]["outcome_unknown"], true);
        let response = client.send_request("GET", "components/counter/results/order", &[]);
        assert_eq!(response, (200, r#"{"result":5}"#.into()));
        assert_eq!(increment(&client, new_key), (200, json!({"result": 10})));
        assert_eq!(open_session(), opened);
    }
    assert_eq!(increment(&other_client, "order"), (200, json!({"result": 15})));
}

#[test]
fn ended_http_session_answers_only_its_stored_keys() {
    let mut cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    let client = create_http_client(&mut cluster, "web", "");
    let (session, path) = import_counter(&client, &client.post_json("sessions", json!({}), 200));
    let (amount, expected) = (json!({"amount": 1}), (200, json!({"result": 1})));
    assert_eq!(post_with_key(&client, &path, "paid", amount.clone()), expected);
    let archive = cluster.get_path("archive");
    cluster.run(&format!("backup {archive}"));

    let tokens = cluster.run_json("token list");
    let token =
        &tokens.as_array().unwrap().iter().find(|token| token["label"] == "web").unwrap()["id"];
    let successor = create_http_client(&mut cluster, "web", &format!("--replaces {token}"));
    cluster.run(&format!("token revoke {token}"));
    wait_until(|| {
        cluster.run_json(&format!("session list --token {token}"))[0]["has_ended"] == true
    });
    let stranger = create_http_client(&mut cluster, "stranger", "");
    assert_eq!(post_with_key(&stranger, &path, "paid", amount.clone()).0, 404);

    let mut target = TestCluster::start(1);
    target.run(&format!("restore {archive}"));
    for client in [successor, create_http_client(&mut target, "web", "")] {
        assert_eq!(post_with_key(&client, &path, "paid", amount.clone()), expected);
        let fetched = client.send_request("GET", &format!("{session}/results/paid"), &[]);
        assert_eq!(fetched, (200, expected.1.to_string()));
        assert_eq!(post_with_key(&client, &path, "paid", json!({"amount": 2})).0, 409);
        let (_, body) = post_with_key(&client, &path, "unpaid", amount.clone());
        assert_eq!(body["error"]["kind"], "unknown_session");
    }
    assert_eq!(cluster.run("call counter get"), "1");
}

#[test]
fn key_of_an_http_session_opens_it_once_and_continues_it() {
    let cluster = TestCluster::start_with(1, |options| options.shard_count = Some(4));
    cluster.run("deploy counter counter_v1.wasm");
    let client = HttpClient::new(&cluster, 1);
    let open_session = |key| post_with_key(&client, "sessions", key, json!({})).1;
    let first = open_session("desk");
    assert_eq!(open_session("desk"), first);
    assert_ne!(open_session("other"), first);
    assert_eq!(post_with_key(&client, "sessions", "desk", json!({"idle_timeout_s": 5})).0, 409);

    for _ in 0..2 {
        let (session, path) = import_counter(&client, &open_session("desk"));
        assert_eq!(post_with_key(&client, &path, "paid", json!({"amount": 1})).1["result"], 1);
        assert_eq!(client.send_request("DELETE", &session, &[]).0, 200);
    }
    cluster.assert_failure("call counter get --session a --idempotency-key=", "key is empty");
}

#[tokio::test]
async fn close_reports_only_unread_refusals() {
    let cluster = TestCluster::start(1);
    let client = cluster.connect().await;
    for read_count in [2, 1] {
        let session = client.open_session(SessionOptions::default()).await.unwrap();
        let unknown_object = session.restore_reference("object:1.999".parse().unwrap());
        let mut calls = [(); 2].map(|()| unknown_object.call::<u64>("get", &json!({})));
        for call in &mut calls[..read_count] {
            call.wait_for_ack().await.unwrap_err();
            call.await.unwrap_err();
        }
        let result = session.close().await;
        match read_count {
            2 => result.unwrap(),
            _ => assert!(
                matches!(result, Err(Error::Refused(RequestError::Invalid { .. }))),
                "{result:?}"
            ),
        }
    }
}

#[tokio::test]
async fn empty_and_reserved_keys_are_refused() {
    let cluster = TestCluster::start(1);
    let client = cluster.connect().await;
    let session = client.open_session(SessionOptions::default()).await.unwrap();
    for (key, expected) in [("", "is empty"), ("\0invoice", "is reserved")] {
        let options = SessionOptions { key: Some(key.into()), ..Default::default() };
        assert_contains(&client.open_session(options).await.unwrap_err().to_string(), expected);
        let command = vatwork_types::session::Command::Release { names: Vec::new() };
        let error = session.submit_raw_command(Some(key.into()), command).await.unwrap_err();
        assert_contains(&error.to_string(), expected);
    }
}

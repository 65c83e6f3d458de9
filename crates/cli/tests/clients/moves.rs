//! Components that move while each interface uses them.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
    time::Duration,
};

use serde_json::{Value, json};
use tokio::time::{sleep, timeout};
use vatwork_client::{
    ComponentId, Error, FollowedRoot, MoveArguments, NoArguments, Operator, ServiceError,
    SessionPool, ShardId,
};
use vatwork_types::{NodeId, control::ControlRequest};

use crate::{
    http::HttpClient,
    rollouts::start_cluster_with_separate_shards,
    support::{CONDITION_TIMEOUT, TestCluster, assert_contains, expect_success, wait_until},
};

const MAX_PAUSE_MS: u64 = 60_000;

fn start_cluster() -> TestCluster {
    TestCluster::start_with(3, |options| options.shard_count = Some(3))
}

/// Repeats a move that a failover aborts.
pub fn move_component(cluster: &TestCluster, name: &str, shard: u64) {
    wait_until(|| {
        let output =
            cluster.execute(&format!("move {name} --shard {shard} --max-pause {MAX_PAUSE_MS}ms"));
        let is_aborted = String::from_utf8_lossy(&output.stderr).contains("the move was aborted");
        !is_aborted && !expect_success(output).is_empty()
    });
}

/// Like [`move_component`].
async fn move_with_client(operator: &Operator, component: ComponentId, shard: u32) {
    let arguments = MoveArguments { max_pause_ms: Some(MAX_PAUSE_MS), ..MoveArguments::new(shard) };
    while let Err(error) = operator.move_component(component, arguments).await {
        assert!(matches!(error, Error::Service(ServiceError::MoveAborted { .. })), "{error}");
    }
}

/// They use a token that grants only the name `counter`.
fn create_http_clients<const N: usize>(
    cluster: &mut TestCluster,
    nodes: [u32; N],
) -> [HttpClient; N] {
    let operator_path = cluster.config_path.clone();
    cluster.switch_to_new_token("application", "--root counter");
    let clients = nodes.map(|node| HttpClient::new(cluster, node));
    cluster.config_path = operator_path;
    clients
}

async fn get_session_shard(root: &FollowedRoot) -> u32 {
    root.submit(|root| root.get_session().get_id().shard.0).await
}

fn post_increment(client: &HttpClient, key: &str) -> (u16, Value) {
    let options = ["-H", &format!("Idempotency-Key: {key}"), "-d", r#"{"amount":1}"#];
    let (status, body) = client.send_request("POST", "components/counter/call/increment", &options);
    (status, serde_json::from_str(&body).unwrap())
}

fn fetch_result(client: &HttpClient, key: &str) -> (u16, Value) {
    let (status, body) =
        client.send_request("GET", &format!("components/counter/results/{key}"), &[]);
    (status, serde_json::from_str(&body).unwrap())
}

fn create_success(total: u64) -> (u16, Value) {
    (200, json!({"result": total}))
}

#[test]
fn commands_find_the_host() {
    let cluster = start_cluster();
    let component =
        cluster.run_json("deploy counter counter_v1.wasm --shard 1 --label tier=a")["component"]
            .clone();
    cluster.run(r#"call counter increment {"amount":2} --idempotency-key first"#);
    cluster.run(&format!(r#"call counter increment {{"amount":{}}} --one-way"#, u64::MAX));
    let generation = cluster.run_json("generation counter");
    for (previous_shard, shard) in [(1, 2), (2, 3), (3, 3)] {
        let report = cluster.run_json(&format!("move counter --shard {shard} --max-pause 1min"));
        assert_eq!(
            (&report["previous_shard"], &report["shard"]),
            (&json!(previous_shard), &json!(shard))
        );
        assert_eq!(cluster.run_json("inspect counter")["summary"]["host"], shard);
        let rows = cluster.run_json("list --label tier=a");
        assert_eq!(
            (rows.as_array().unwrap().len(), &rows[0]["component"], &rows[0]["host"]),
            (1, &component, &json!(shard))
        );
    }
    assert_eq!(cluster.run_json("list --label tier=b"), json!([]));
    assert_eq!(cluster.run_json("generation counter"), generation);
    assert_contains(&cluster.run("dead-letters counter"), "total would overflow");
    assert_eq!(cluster.run_json("deploy neighbor counter_v1.wasm --near counter")["shard"], 3);
    assert_eq!(cluster.run(r#"call counter increment {"amount":2} --idempotency-key first"#), "2");
    cluster.run("upgrade counter counter_v2.wasm");
    cluster.run("suspend counter");
    move_component(&cluster, "counter", 2);
    cluster.run("resume counter");
    assert_eq!(cluster.run("call counter get"), "2");
    wait_until(|| {
        cluster
            .run("audit")
            .contains(&format!("move component={} shard=3", component.as_str().unwrap()))
    });

    cluster.run("terminate counter");
    cluster.assert_failure(
        "move counter --shard 1",
        "counter was not moved: the component has terminated",
    );
    cluster.run("logs counter");
    assert_eq!(cluster.run_json("list --problems")[0]["component"], component);
    assert_eq!(cluster.run_json("list --all").as_array().unwrap().len(), 2);
    cluster.redeploy("counter", "counter_v1.wasm");
    assert_eq!(cluster.run_json("inspect counter")["summary"]["host"], 2, "its keys are there");
}

#[test]
fn refused_move_changes_nothing() {
    let mut cluster = start_cluster();
    cluster.run("deploy counter counter_v1.wasm --shard 1");
    for (arguments, expected) in [
        ("counter --shard 9", "shard=9 does not exist"),
        ("counter --shard 0", "shard=0 does not exist"),
        ("counter --shard 2 --max-pause 1ms", "pass --max-pause"),
        ("counter --shard 2 --max-pause soon", "invalid value"),
        ("absent --shard 2", "absent"),
        ("c1.1.999 --shard 2", "c1.1.999"),
    ] {
        cluster.assert_failure(&format!("move {arguments}"), expected);
    }
    let operator_path = cluster.config_path.clone();
    for (label, grant) in [("application", "--root counter"), ("viewer", "--viewer")] {
        cluster.switch_to_new_token(label, grant);
        cluster.assert_failure("move counter --shard 2", "permission denied");
        HttpClient::new(&cluster, 1).post_json("components/counter/move", json!({"shard": 2}), 403);
        cluster.config_path = operator_path.clone();
    }
    assert_eq!(cluster.run_json("inspect counter")["summary"]["host"], 1);
}

/// Each total is the call's index, so a reordered, lost or repeated call shows.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn followed_root_keeps_its_order_through_moves_and_a_failover() {
    let mut cluster = start_cluster();
    cluster.run("deploy counter counter_v1.wasm --shard 1");
    let operator = Operator::new(&cluster.connect().await);
    cluster.switch_to_new_token("application", "--root counter");
    let client = cluster.connect().await;
    let (component, pool) =
        (client.resolve_name("counter").await.unwrap(), SessionPool::new(&client));
    let (counter, fixed_root) = (
        pool.follow_named_root("counter").await.unwrap(),
        pool.get_named_root("counter").await.unwrap(),
    );
    let is_finished = AtomicBool::new(false);
    let run_calls = async {
        let mut calls = Vec::new();
        while !is_finished.load(Relaxed) {
            for _ in 0..4 {
                calls.push(
                    counter
                        .submit(|root| root.call::<u64>("increment", &json!({"amount": 1})))
                        .await,
                );
            }
            sleep(Duration::from_millis(1)).await;
        }
        for (expected, call) in (1..).zip(calls) {
            assert_eq!(call.await.unwrap(), expected);
        }
    };
    let run_moves = async {
        for (index, shard) in [2, 3, 1, 3, 2, 1, 2, 3].into_iter().enumerate() {
            let leader = client.get_topology().shards[&ShardId(shard)].leader.unwrap_or(NodeId(1));
            let kill_leader = async {
                if index == 3 {
                    sleep(Duration::from_millis(10)).await;
                    cluster.nodes.kill_node(leader).unwrap();
                }
            };
            tokio::join!(move_with_client(&operator, component, shard), kill_leader);
            while get_session_shard(&counter).await != shard {
                sleep(Duration::from_millis(5)).await;
            }
        }
        is_finished.store(true, Relaxed);
    };
    timeout(CONDITION_TIMEOUT, async { tokio::join!(run_calls, run_moves) }).await.unwrap();

    let total: u64 = counter.call("get", &NoArguments {}).await.unwrap();
    assert_eq!(pool.get_named_root("counter").await.unwrap(), fixed_root);
    assert_eq!(fixed_root.call::<u64>("get", &NoArguments {}).await.unwrap(), total);
    let new_root = SessionPool::new(&client).get_named_root("counter").await.unwrap();
    assert_eq!(new_root.get_session().get_id().shard, ShardId(3));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn followed_root_of_a_suspended_component_saves_messages_in_order() {
    let cluster = start_cluster();
    cluster.run("deploy recorder delivery_recorder.wasm --shard 1");
    let recorder =
        SessionPool::new(&cluster.connect().await).follow_named_root("recorder").await.unwrap();
    cluster.run("suspend recorder");
    let mut messages = Vec::new();
    let mut send_message = async || {
        messages.push(messages.len().to_string());
        recorder.send("record_message", &json!({"message": messages.last()})).await.unwrap();
    };
    for index in 0..60 {
        if index == 10 {
            move_component(&cluster, "recorder", 2);
        }
        send_message().await;
    }
    cluster.run("resume recorder");
    let wait_for_switch = async {
        while get_session_shard(&recorder).await != 2 {
            send_message().await;
        }
    };
    timeout(CONDITION_TIMEOUT, wait_for_switch).await.unwrap();
    let range = json!({"start": 0, "end": messages.len() + 1});
    let deliveries: Vec<(u32, String)> = recorder.call("list_deliveries", &range).await.unwrap();
    assert_eq!(Vec::from_iter(deliveries.into_iter().map(|(_, message)| message)), messages);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn search_finds_each_moving_component_once() {
    let cluster = start_cluster();
    let operator = Operator::new(&cluster.connect().await);
    let deploy = |index| {
        cluster.run_json(&format!("deploy counter{index} counter_v1.wasm"))["component"].clone()
    };
    let mut components = Vec::from_iter(
        (0..6).map(|index| serde_json::from_value::<ComponentId>(deploy(index)).unwrap()),
    );
    components.sort();
    let is_finished = AtomicBool::new(false);
    let run_moves = async {
        let move_repeatedly = async |component: &ComponentId| {
            for step in 1..=12 {
                move_with_client(&operator, *component, (component.shard.0 + step) % 3 + 1).await;
            }
        };
        futures::future::join_all(components.iter().map(move_repeatedly)).await;
        is_finished.store(true, Relaxed);
    };
    let run_searches = async {
        let targets = Vec::from_iter(components.iter().map(|component| (*component, 1)));
        while !is_finished.load(Relaxed) {
            let summaries = operator.find_components(&Default::default()).await.unwrap();
            assert_eq!(
                Vec::from_iter(summaries.iter().map(|summary| summary.component)),
                components
            );
            assert_eq!(operator.get_target_states(&targets).await.unwrap().len(), components.len());
            assert!(operator.is_live(components[0]).await.unwrap());
        }
    };
    timeout(CONDITION_TIMEOUT, async { tokio::join!(run_moves, run_searches) }).await.unwrap();
}

#[test]
fn http_requests_run_once_through_moves_and_a_failover() {
    let mut cluster = start_cluster();
    cluster.run("deploy counter counter_v1.wasm --shard 1");
    let clients = create_http_clients(&mut cluster, [2, 3]);
    let (is_finished, request_count) = (AtomicBool::new(false), AtomicU64::new(0));
    let run_requests = |thread_index: usize| {
        let mut results = Vec::new();
        while !is_finished.load(Relaxed) {
            let key = format!("key-{thread_index}-{}", results.len());
            let [first, second] = thread::scope(|scope| {
                clients
                    .each_ref()
                    .map(|client| scope.spawn(|| post_increment(client, &key)))
                    .map(|thread| thread.join().unwrap())
            });
            assert_eq!((first.0, &first), (200, &second));
            results.push((key, first));
            clients[thread_index].post_json(
                "components/counter/send/increment",
                json!({"amount": 1}),
                200,
            );
            request_count.fetch_add(2, Relaxed);
        }
        results
    };
    let results = thread::scope(|scope| {
        let threads = [0, 1].map(|index| scope.spawn(move || run_requests(index)));
        for (index, shard) in [2, 3, 1, 3, 2].into_iter().enumerate() {
            if index == 2 {
                cluster.nodes.kill_node(NodeId(1)).unwrap();
            }
            move_component(&cluster, "counter", shard);
            let expected_count = request_count.load(Relaxed) + 8;
            wait_until(|| {
                request_count.load(Relaxed) >= expected_count
                    || threads.iter().all(|thread| thread.is_finished())
            });
        }
        is_finished.store(true, Relaxed);
        threads.map(|thread| thread.join().unwrap()).concat()
    });
    for (index, (key, expected)) in results.iter().enumerate() {
        assert_eq!(&post_increment(&clients[index % 2], key), expected, "key={key}");
        assert_eq!(&fetch_result(&clients[index % 2], key), expected, "key={key}");
    }
    assert_eq!(
        clients[0].post_json("components/counter/call/get", json!({}), 200)["result"],
        request_count.load(Relaxed)
    );
}

#[test]
fn http_keys_are_stored_in_the_host_and_outlast_a_new_deployment() {
    let mut cluster = start_cluster();
    cluster.run("deploy counter counter_v1.wasm --shard 1");
    let [client, stale_client, new_client] = create_http_clients(&mut cluster, [1, 2, 3]);
    assert_eq!(post_increment(&stale_client, "key-1"), create_success(1));
    for shard in [2, 3] {
        move_component(&cluster, "counter", shard);
        assert_eq!(post_increment(&client, &format!("key-{shard}")), create_success(shard));
    }
    let sessions = cluster.run_json("session list");
    let keyed_sessions = sessions
        .as_array()
        .unwrap()
        .iter()
        .filter(|row| row["key"].as_str().unwrap().starts_with("http c"));
    let mut counts = Vec::from_iter(keyed_sessions.map(|row| {
        (&row["session"].as_str().unwrap()[..2], row["result_count"].as_u64().unwrap())
    }));
    counts.sort();
    assert_eq!(counts, [("s1", 1), ("s2", 1), ("s3", 1)]);
    let options = ["-H", "Idempotency-Key: key-2", "-d", r#"{"amount":7}"#];
    assert_eq!(client.send_request("POST", "components/counter/call/increment", &options).0, 409);
    let session = client.post_json("sessions", json!({"component": "counter"}), 200);
    assert!(session["session"].as_str().unwrap().starts_with("s3."), "{session}");

    cluster.run("terminate counter");
    cluster.redeploy("counter", "counter_v1.wasm --shard 2");
    stale_client.post_json("components/counter/send/increment", json!({"amount": 10}), 200);
    for (index, client) in (1..).zip([&client, &new_client, &stale_client]) {
        let key = format!("key-{index}");
        assert_eq!(
            post_increment(client, &key).1["error"]["kind"],
            "key_of_predecessor",
            "key={key}"
        );
        assert_eq!(fetch_result(client, &key), create_success(index));
    }
    assert_eq!(post_increment(&client, "key-4"), create_success(11));
}

/// `bind_name` gives the successor none of the keys.
#[tokio::test(flavor = "multi_thread")]
async fn outcomes_in_former_hosts_outlast_their_sessions_and_a_successor() {
    let cluster = TestCluster::start_with(1, |options| options.shard_count = Some(3));
    let (client, operator) =
        (HttpClient::new(&cluster, 1), Operator::new(&cluster.connect().await));
    let deploy = |name: &str| -> ComponentId {
        let deployment = cluster.run_json(&format!("deploy {name} counter_v1.wasm --shard 1"));
        deployment["component"].as_str().unwrap().parse().unwrap()
    };
    let mut component = deploy("counter");
    for is_deployed in [false, true] {
        let [served_key, rejected_key] =
            ["served", "rejected"].map(|key| format!("{key}-{is_deployed}"));
        move_component(&cluster, "counter", 2);
        assert_eq!(post_increment(&client, &served_key), create_success(1));
        move_component(&cluster, "counter", 3);
        // A rotation and a restore end them too.
        for session in cluster.run_json("session list").as_array().unwrap() {
            if session["key"].as_str().unwrap() == format!("http {component}") {
                cluster.run(&format!("session close {}", session["session"].as_str().unwrap()));
            }
        }
        cluster.run("terminate counter");
        let mut outcomes = vec![(&served_key, 200)];
        if is_deployed {
            assert_eq!(post_increment(&client, &rejected_key).0, 410);
            outcomes.push((&rejected_key, 410));
            cluster.redeploy("counter", "counter_v1.wasm --shard 1");
        } else {
            let request = ControlRequest::UnbindName { name: "counter".into(), component };
            operator.send_control(request).await.unwrap();
            component = deploy("standby");
            operator.bind_name("counter", component).await.unwrap();
        }
        for (key, status) in outcomes {
            assert_eq!(
                post_increment(&client, key).1["error"]["kind"],
                "key_of_predecessor",
                "key={key}"
            );
            assert_eq!(fetch_result(&client, key).0, status, "key={key}");
        }
    }
}

/// `plan_route` gets a shard that stays available and one that fails, and returns the component's home and its successive
/// hosts. The node caches the first of those hosts.
fn assert_http_calls_survive_outage(plan_route: fn(usize, usize) -> (usize, Vec<usize>)) {
    let (mut cluster, available_shard, lost_shard, lost_node) =
        start_cluster_with_separate_shards();
    let (home, hosts) = plan_route(available_shard, lost_shard);
    cluster.run(&format!("deploy counter counter_v1.wasm --shard {home}"));
    let [client] = create_http_clients(&mut cluster, [lost_node.0 % 3 + 1]);
    move_component(&cluster, "counter", hosts[0] as u64);
    assert_eq!(post_increment(&client, "key-1"), create_success(1));
    hosts[1..].iter().for_each(|host| move_component(&cluster, "counter", *host as u64));
    cluster.nodes.kill_node(lost_node).unwrap();
    wait_until(|| !cluster.execute("cluster status").status.success());

    let response = client.post_json("components/counter/call/increment", json!({"amount": 1}), 200);
    assert_eq!(response["result"], 2);
    assert_eq!(post_increment(&client, "key-3"), create_success(3));
    assert_eq!(fetch_result(&client, "key-3"), create_success(3));
}

#[test]
fn http_calls_do_not_wait_for_an_unavailable_former_host() {
    assert_http_calls_survive_outage(|available, lost| (available, vec![lost, available]));
}

#[test]
fn http_calls_to_a_cached_host_do_not_wait_for_an_unavailable_home() {
    assert_http_calls_survive_outage(|available, lost| (lost, vec![available]));
}

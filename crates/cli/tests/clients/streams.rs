//! Consumers of a stream, through the Rust client, HTTP and the command line.

use std::{collections::BTreeMap, time::Duration};

use serde_json::{Value, json};
use vatwork_client::{
    Client, ComponentId, Error, SessionPool, ShardId, StreamError, StreamEvent, StreamOptions,
};
use vatwork_types::NodeId;

use crate::{
    http::HttpClient,
    support::{CONDITION_TIMEOUT, TestCluster, assert_contains, wait_until},
};

const READ_PATH: &str = "streams/numbers/read";

fn append_events(cluster: &TestCluster, name: &str, count: u64) {
    cluster.run(&format!("call {name} append_events {}", json!({"count": count})));
}

fn list_numbers(page: &Value) -> Vec<u64> {
    let events = page["events"].as_array().unwrap().iter();
    events.map(|event| event["body"]["number"].as_u64().unwrap()).collect()
}

/// Checks that each component's events are consecutive.
#[derive(Default)]
struct Consumer {
    cursor: Option<String>,
    events: BTreeMap<ComponentId, Vec<StreamEvent>>,
}

impl Consumer {
    /// Returns the last page's unavailable partitions.
    async fn read_until(&mut self, client: &Client, event_count: usize) -> Vec<ShardId> {
        let deadline = tokio::time::Instant::now() + CONDITION_TIMEOUT;
        loop {
            assert!(tokio::time::Instant::now() < deadline, "expected event_count={event_count}");
            let (cursor, wait) = (self.cursor.clone(), Duration::from_secs(1));
            let options = StreamOptions { cursor, wait, limit: 7, ..StreamOptions::default() };
            let page = client.read_stream("numbers", &options).await.unwrap();
            for event in page.events {
                let events = self.events.entry(event.component).or_default();
                assert_eq!(event.decode_body::<Value>().unwrap()["number"], events.len());
                events.push(event);
            }
            self.cursor = Some(page.cursor);
            let read_count: usize = self.events.values().map(Vec::len).sum();
            if read_count >= event_count {
                assert_eq!(read_count, event_count);
                return page.unavailable_partitions;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn consumer_gets_each_event_once_across_a_move_an_upgrade_failovers_a_restart_and_termination()
 {
    let cluster = TestCluster::start_with(3, |options| options.shard_count = Some(2));
    cluster.run("deploy first event_source.wasm --shard 1");
    let (client, mut consumer) = (cluster.connect().await, Consumer::default());
    append_events(&cluster, "first", 10);
    consumer.read_until(&client, 10).await;

    wait_until(|| cluster.execute("move first --shard 2 --max-pause 1min").status.success());
    append_events(&cluster, "first", 10);
    cluster.run("upgrade first event_source.wasm");
    let shard = cluster.run_json("cluster add-shard")["shards"][0].take();
    cluster.run(&format!("deploy second event_source.wasm --shard {shard}"));
    append_events(&cluster, "second", 10);
    let root = SessionPool::new(&client).get_named_root("first").await.unwrap();
    for node in 1..=3 {
        let append = async {
            for index in 0..20 {
                let call = root.call::<u64>("append_events", &json!({"count": 2}));
                if index == 10 {
                    cluster.nodes.kill_node(NodeId(node)).unwrap();
                }
                call.await.unwrap();
            }
        };
        tokio::join!(append, consumer.read_until(&client, 30 + 40 * node as usize));
        cluster.nodes.start_all_nodes().unwrap();
    }

    append_events(&cluster, "first", 10);
    cluster.run("terminate first");
    (1..=3).for_each(|node| cluster.nodes.kill_node(NodeId(node)).unwrap());
    cluster.nodes.start_all_nodes().unwrap();
    consumer.read_until(&cluster.connect().await, 160).await;
    let events = consumer.events.values().next().unwrap();
    assert_eq!(events[20].incarnation, events[19].incarnation + 1);

    let mut second_consumer = Consumer::default();
    second_consumer.read_until(&client, 160).await;
    assert_eq!(second_consumer.events, consumer.events);
}

#[tokio::test(flavor = "multi_thread")]
async fn unavailable_shard_delays_only_its_partition() {
    let cluster = TestCluster::start_with(3, |options| {
        (options.shard_count, options.replica_count) = (Some(3), Some(1));
    });
    let (client, mut consumer) = (cluster.connect().await, Consumer::default());
    for shard in 1..=3 {
        cluster.run(&format!("deploy source-{shard} event_source.wasm --shard {shard}"));
        append_events(&cluster, &format!("source-{shard}"), 10);
    }
    let topology = client.refresh_topology().await.unwrap();
    let node = topology.shards[&ShardId(3)].replicas[0];
    let is_lost = |shard: &ShardId| topology.shards[shard].replicas == [node];
    let lost_shards = Vec::from_iter(topology.iter_kernel_shards().filter(is_lost));
    cluster.nodes.pause_node(node).unwrap();
    assert_eq!(consumer.read_until(&client, 30 - 10 * lost_shards.len()).await, lost_shards);
    let page = HttpClient::new(&cluster, node.0 % 3 + 1).post_json(READ_PATH, json!({}), 200);
    assert_eq!(page["unavailable_partitions"], json!(lost_shards));
    cluster.assert_failure("stream read numbers", "are unavailable");
    cluster.assert_failure("stream read numbers --from-end", "is unknown while shard=");
    cluster.nodes.resume_node(node).unwrap();
    consumer.read_until(&client, 30).await;
}

#[tokio::test]
async fn idle_client_does_not_report_the_end_before_it_has_read_a_new_shard() {
    let cluster = TestCluster::start(1);
    let client = cluster.connect().await;
    // These block the client's runtime, so it cannot learn of the shard meanwhile.
    let shard = cluster.run_json("cluster add-shard")["shards"][0].take();
    cluster.run(&format!("deploy source event_source.wasm --shard {shard}"));
    append_events(&cluster, "source", 1);
    let page = client.read_stream("numbers", &StreamOptions::default()).await.unwrap();
    assert_eq!(page.events.len(), 1);
}

#[test]
fn restore_keeps_earlier_cursors_and_event_ids_and_invalidates_later_ones() {
    let source = TestCluster::start(1);
    source.run("deploy source event_source.wasm --shard 1");
    append_events(&source, "source", 2);
    let kept_page = source.run_json("stream read numbers");
    let path = source.get_path("source.backup");
    source.run(&format!("backup {path}"));
    let shard = source.run_json("cluster add-shard")["shards"][0].take();
    source.run(&format!("deploy added event_source.wasm --shard {shard}"));
    append_events(&source, "added", 1);
    let added_shard_cursor = source.run_json("stream read numbers")["cursor"].take();
    append_events(&source, "source", 1);
    let undone_page = source.run_json("stream read numbers");

    let target = TestCluster::start(1);
    target.run(&format!("restore {path}"));
    append_events(&target, "source", 2);
    let client = HttpClient::new(&target, 1);
    let page = client.post_json(READ_PATH, json!({"cursor": kept_page["cursor"]}), 200);
    assert_eq!(list_numbers(&page), [2, 3]);
    assert!(!undone_page.to_string().contains(page["events"][0]["id"].as_str().unwrap()));
    assert_eq!(
        client.post_json(READ_PATH, json!({"limit": 2}), 200)["events"],
        kept_page["events"]
    );
    for cursor in [&added_shard_cursor, &undone_page["cursor"]] {
        let error = client.post_json(READ_PATH, json!({"cursor": cursor, "wait_ms": 60_000}), 409);
        assert_eq!(error["error"]["kind"], "cursor_invalidated");
        let command = format!("stream read numbers --cursor {}", cursor.as_str().unwrap());
        target.assert_failure(&format!("{command} --follow"), "--allow-rewind");
        assert_eq!(list_numbers(&target.run_json(&format!("{command} --allow-rewind"))), [2, 3]);
    }

    let unrelated = TestCluster::start(1);
    unrelated.run("deploy source event_source.wasm --shard 1");
    append_events(&unrelated, "source", 5);
    let cursor = kept_page["cursor"].as_str().unwrap();
    unrelated
        .assert_failure(&format!("stream read numbers --cursor {cursor}"), "another cluster's");
}

#[test]
fn backed_up_read_withholds_events_until_the_continuous_backup_holds_them() {
    let source = TestCluster::start(1);
    source.run("deploy source event_source.wasm");
    append_events(&source, "source", 2);
    let page = source.run_json("stream read numbers --backed-up");
    assert_eq!(list_numbers(&page), [0; 0]);
    let first_time = source.run_json("stream read numbers")["events"][0]["unix_time_us"].take();
    assert_eq!(page["withheld_unix_time_us"], first_time);
    // The second read finds the poll of the first one, and sends no request.
    let body = json!({"cursor": page["cursor"], "only_backed_up": true, "wait_ms": 300});
    for _ in 0..2 {
        let page = HttpClient::new(&source, 1).post_json(READ_PATH, body.clone(), 200);
        assert_eq!(page["withheld_unix_time_us"], first_time);
    }
    let output = source.create_command("stream read numbers --backed-up").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("are withheld until"));
    let path = source.get_path("archive");
    let mut backup = source.create_command(&format!("backup {path} --continuous")).spawn().unwrap();
    let body = json!({"cursor": page["cursor"], "only_backed_up": true, "wait_ms": 60_000});
    let (_, text) =
        HttpClient::new(&source, 1).send_request("POST", READ_PATH, &["-d", &body.to_string()]);
    backup.kill().unwrap();
    backup.wait().unwrap();
    let page: Value = serde_json::from_str(&text).unwrap();
    assert_eq!(list_numbers(&page), [0, 1]);
    assert_eq!(page["withheld_unix_time_us"], Value::Null);
    append_events(&source, "source", 1);
    let command = format!("stream read numbers --cursor {}", page["cursor"].as_str().unwrap());
    assert_eq!(list_numbers(&source.run_json(&format!("{command} --backed-up"))), [0; 0]);

    let target = TestCluster::start(1);
    target.run(&format!("restore {path}"));
    append_events(&target, "source", 2);
    assert_eq!(list_numbers(&target.run_json(&command)), [2, 3]);
}

#[test]
fn backed_up_read_from_the_end_skips_the_events_that_no_backup_holds_yet() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy source event_source.wasm");
    append_events(&cluster, "source", 2);
    let cursor = cluster.run_json("stream read numbers --backed-up --from-end")["cursor"].take();
    append_events(&cluster, "source", 1);
    let command = format!("stream read numbers --cursor {}", cursor.as_str().unwrap());
    assert_eq!(list_numbers(&cluster.run_json(&command)), [2]);
}

#[test]
fn consumer_behind_the_retention_is_told_and_can_skip() {
    let cluster = TestCluster::start_with(1, |options| {
        options.node_arguments = vec!["--stream-retention-mib=1".into()];
    });
    cluster.run("deploy source event_source.wasm --shard 1");
    let cursor = cluster.run_json("stream read numbers --from-end")["cursor"].take();
    for _ in 0..8 {
        cluster.run(&format!(
            "call source append_events {}",
            json!({"count": 8, "text": "x".repeat(50_000)})
        ));
    }
    let client = HttpClient::new(&cluster, 1);
    let body = json!({"cursor": cursor, "limit": 1}).to_string();
    wait_until(|| {
        client.send_request("POST", READ_PATH, &["-d", &body]).1.contains("cursor_expired")
    });
    let page = client.post_json(READ_PATH, json!({"cursor": cursor, "skips_expired": true}), 200);
    assert_eq!(page["reset_partitions"], json!([1]));
    assert!(list_numbers(&page)[0] > 0);
}

#[test]
fn invalid_read_names_its_cause() {
    let cluster = TestCluster::start(1);
    let client = HttpClient::new(&cluster, 1);
    let cursor = client.post_json(READ_PATH, json!({}), 200)["cursor"].take();
    for (path, body, expected) in [
        ("streams/other/read", json!({"cursor": cursor}), "belongs to stream"),
        ("streams/a%20b/read", json!({}), "a b"),
        (READ_PATH, json!({"cursor": ""}), "it is empty"),
        (READ_PATH, json!({"cursor": cursor.as_str().unwrap()[..12]}), "truncated"),
        (READ_PATH, json!({"curser": cursor}), "curser"),
        (READ_PATH, json!({"limit": 0}), "limit=0"),
        (READ_PATH, json!({"wait_ms": u64::MAX}), "exceeds limit=60s"),
        (READ_PATH, json!({"member": {"index": 0, "count": 0}}), "count=0"),
    ] {
        assert_contains(
            client.post_json(path, body, 400)["error"]["message"].as_str().unwrap(),
            expected,
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn token_reads_only_its_streams_until_it_is_revoked_or_expires() {
    let mut cluster = TestCluster::start(1);
    cluster.run("deploy source event_source.wasm");
    append_events(&cluster, "source", 1);
    let operator_path = cluster.config_path.clone();
    cluster.assert_failure("token create mixed --stream numbers --viewer", "cannot be used with");
    cluster.assert_failure("token create misspelled --stream Numbers!", "Numbers!");
    for (label, flags) in [
        ("root", "--root source"),
        ("viewer", "--viewer --read-state"),
        ("other", "--stream other"),
    ] {
        cluster.switch_to_new_token(label, flags);
        for name in ["numbers", "absent"] {
            cluster.assert_failure(
                &format!("stream read {name}"),
                &format!("does not grant stream={name:?}"),
            );
            HttpClient::new(&cluster, 1).post_json(&format!("streams/{name}/read"), json!({}), 403);
        }
        cluster.config_path = operator_path.clone();
    }

    for (label, flags) in
        [("revoked", "--stream numbers"), ("expiring", "--stream numbers --expires 10s")]
    {
        cluster.switch_to_new_token(label, flags);
        let (client, http_client) = (cluster.connect().await, HttpClient::new(&cluster, 1));
        let page = client.read_stream("numbers", &StreamOptions::default()).await.unwrap();
        assert_eq!(page.events.len(), 1);
        let body = json!({"cursor": page.cursor, "wait_ms": 60_000});
        let http_read = std::thread::spawn(move || http_client.post_json(READ_PATH, body, 401));
        let options = StreamOptions {
            cursor: Some(page.cursor),
            wait: StreamOptions::MAX_WAIT,
            ..StreamOptions::default()
        };
        let read = tokio::spawn(async move { client.read_stream("numbers", &options).await });
        if label == "revoked" {
            cluster.assert_failure("call source append_events", "permission denied");
            cluster.assert_failure("list", "permission denied");
        }
        cluster.config_path = operator_path.clone();
        if label == "revoked" {
            cluster.run(&format!("token revoke {}", find_token_id(&cluster, label)));
        }
        let result = read.await.unwrap();
        assert!(
            matches!(result, Err(StreamError::Client(Error::Unauthenticated(_)))),
            "{result:?}"
        );
        http_read.join().unwrap();
    }
}

#[tokio::test]
async fn rotation_can_change_streams_and_keeps_idempotency_keys() {
    let mut cluster = TestCluster::start(1);
    cluster.run("deploy source event_source.wasm");
    let operator_path = cluster.config_path.clone();
    let mut replacement_flag = String::new();
    for (index, flags) in ["", " --stream numbers", " --stream other"].into_iter().enumerate() {
        let path = cluster.get_path(&format!("{index}.toml"));
        let token = cluster.run_json(&format!(
            "token create payer --root source{flags}{replacement_flag} --write-config {path}"
        ));
        replacement_flag = format!(" --replaces {}", token["id"]);
        cluster.config_path = path.into();
        let options = ["-H", "Idempotency-Key: k", "-d", r#"{"count":1}"#];
        let response = HttpClient::new(&cluster, 1).send_request(
            "POST",
            "components/source/call/append_events",
            &options,
        );
        assert_eq!(response.1, r#"{"result":1}"#);
        assert_eq!(cluster.execute("stream read numbers").status.success(), index == 1);
        cluster.config_path = operator_path.clone();
    }
    assert_contains(&cluster.run("token list"), "roots: source; streams: numbers");
    assert_contains(&cluster.run("audit"), r#"streams={"numbers"}"#);
    cluster.assert_failure("token create payer --root source --stream third", "--replaces");
}

fn find_token_id(cluster: &TestCluster, label: &str) -> Value {
    let tokens = cluster.run_json("token list");
    tokens.as_array().unwrap().iter().find(|token| token["label"] == label).unwrap()["id"].clone()
}

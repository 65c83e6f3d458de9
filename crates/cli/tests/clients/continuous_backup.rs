//! `vatwork backup --continuous`, and restores that keep the tokens.

use std::{
    fs,
    io::{BufRead, BufReader, Lines},
    num::NonZeroU32,
    panic::AssertUnwindSafe,
    path::Path,
    process::{Child, ChildStdout, Stdio},
    time::Duration,
};

use futures::FutureExt;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use vatwork_backup::{
    BackupEvent, BackupRole, Cluster, ContinuousBackup, format_time, get_unix_time_us,
};
use vatwork_client::{Client, ClientConfig, Operator, StreamOptions};
use vatwork_launcher::ClusterDirectory;
use vatwork_types::{NodeId, ShardId};

use crate::{
    backup::{Market, TRADERS_PER_MARKET},
    http::HttpClient,
    support::{CONDITION_TIMEOUT, TestCluster, wait_until},
};

const INCREMENT: &str = r#"call counter increment {"amount":1}"#;

struct BackupProcess {
    child: Child,
    reports: Lines<BufReader<ChildStdout>>,
}

impl BackupProcess {
    fn start(cluster: &TestCluster, path: &str) -> Self {
        let mut command = cluster.create_command(&format!("backup {path} --continuous --json"));
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let reports = BufReader::new(child.stdout.take().unwrap()).lines();
        Self { child, reports }
    }

    fn wait_for_report(&mut self, mut is_expected: impl FnMut(&Value) -> bool) -> Value {
        let mut report = Value::Null;
        wait_until(|| {
            report = self.reports.next().expect("the backup has ended").unwrap().parse().unwrap();
            is_expected(&report)
        });
        report
    }

    /// Returns the report of a cut that holds everything acknowledged so far.
    fn wait_for_cut(&mut self) -> Value {
        let time_us = get_unix_time_us();
        self.wait_for_report(|report| report["unix_time_us"].as_u64() > Some(time_us))
    }

    fn wait_for_failure(&mut self) {
        wait_until(|| self.child.try_wait().unwrap().is_some_and(|status| !status.success()));
    }
}

impl Drop for BackupProcess {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn funds_are_conserved_after_failovers_a_killed_backup_and_the_loss_of_the_cluster() {
    let mut source = TestCluster::start(3);
    let arguments = r#"{"spawner":{"$ref":"spawner"},"retry_policy":"naive"}"#;
    source.run(&format!("deploy hub settlement_hub_v1.wasm {arguments}"));
    let operator = Operator::new(&source.connect().await);
    let hub = operator.get_pool().get_named_root("hub").await.unwrap();
    let market = Market::create(&source, &hub).await;
    let mut traders = JoinSet::new();
    (0..TRADERS_PER_MARKET).for_each(|_| _ = traders.spawn(market.clone().run_trades()));
    source.switch_to_new_token("backup", "--backup");
    let path = source.get_path("backup");
    let mut backup = BackupProcess::start(&source, &path);
    backup.wait_for_cut();
    source.assert_failure(&format!("backup {path} --continuous"), "another backup command");
    for node in source.nodes.get_node_ids() {
        source.nodes.kill_node(node).unwrap();
        backup.wait_for_cut();
        source.nodes.start_node(node).unwrap();
        source.nodes.wait_until_ready().unwrap();
    }
    drop(backup);
    let mut backup = BackupProcess::start(&source, &path);
    let saved_count = market.get_settled_count();
    backup.wait_for_cut();
    assert_eq!(source.run_json(&format!("recount {path}"))["mismatch_count"], 0);
    assert!(traders.try_join_next().is_none(), "a trade failed");
    source.nodes.get_node_ids().into_iter().for_each(|node| source.nodes.kill_node(node).unwrap());
    traders.shutdown().await;
    backup.wait_for_report(|report| report["delay_cause"].is_string());

    let target = TestCluster::start(1);
    target.run(&format!("restore {path}"));
    let expected = saved_count..=market.get_settled_count() + TRADERS_PER_MARKET;
    wait_until(|| market.count_trades(&target).is_some_and(|count| expected.contains(&count)));
    assert!(saved_count > 0);
    kill_process(Pid::from_child(&backup.child), Signal::TERM).unwrap();
    assert!(backup.child.wait().unwrap().success());
}

#[test]
fn restart_reads_only_changes_and_each_restored_cut_has_its_own_generation() {
    let source = TestCluster::start(1);
    source.run("deploy counter counter_v1.wasm");
    source.run(INCREMENT);
    let path = source.get_path("backup");
    let first_report = BackupProcess::start(&source, &path).wait_for_cut();
    source.run(INCREMENT);
    let mut backup = BackupProcess::start(&source, &path);
    let report = backup.wait_for_cut();
    let get_bytes = |report: &Value| report["transferred_bytes"].as_u64().unwrap();
    assert!(get_bytes(&report) < get_bytes(&first_report) / 4, "{first_report} {report}");
    let middle_time = format_time(get_unix_time_us() - 1000);
    source.run(INCREMENT);
    let newest_time_us = backup.wait_for_cut()["unix_time_us"].as_u64().unwrap();
    wait_until(|| get_backup_time_s(&source) >= Some(newest_time_us / 1_000_000));
    drop(backup);
    source.nodes.restart_node(NodeId(1)).unwrap();
    source.nodes.wait_until_ready().unwrap();
    wait_until(|| get_backup_time_s(&source) >= Some(newest_time_us / 1_000_000));

    let status = source.run_json(&format!("backup {path} --status"));
    let oldest_time = format_time(status["oldest_unix_time_us"].as_u64().unwrap());
    let range = format!("its cuts are from {oldest_time} to");
    source.assert_failure(&format!("restore {path} --at 2020-01-01T01:00:00+01:00"), &range);
    source.assert_failure(&format!("restore {path} --at 2020-01-01T01:00:00"), "RFC 3339");
    let mut generations = vec![json!(0)];
    for (flag, expected) in [
        (format!(" --at {oldest_time}"), "1"),
        (format!(" --at {middle_time}"), "2"),
        (String::new(), "3"),
    ] {
        let target = TestCluster::start(1);
        target.assert_failure(&format!("backup {path} --continuous"), "another cluster");
        let generation = target.run_json(&format!("restore {path}{flag}"))["generation"].take();
        assert_eq!(target.run("call counter get"), expected);
        assert!(!generations.contains(&generation));
        generations.push(generation);
        target.assert_failure(&format!("backup {path} --continuous"), "another cluster");
        assert_eq!(get_backup_time_s(&target), None);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn restart_confirms_the_saved_events_while_another_shard_is_unavailable() {
    let source = TestCluster::start_with(3, |options| options.replica_count = Some(1));
    let client = source.connect().await;
    let get_node = |shard| client.get_topology().shards[&ShardId(shard)].replicas[0];
    let other_node = (2..=6).map(get_node).find(|&node| node != get_node(1)).unwrap();
    source.run("deploy events event_source.wasm --shard 1");
    let options = StreamOptions { only_backed_up: true, ..Default::default() };
    let count_events = async || client.read_stream("numbers", &options).await.unwrap().events.len();
    source.run(r#"call events append_events {"count":3}"#);
    source.run(&format!("backup {}", source.get_path("file.backup")));

    // This backup ends when its first cut is durable, before it can confirm that.
    let path = source.get_path("backup");
    let report_event = &|event: BackupEvent<'_>| {
        assert!(!matches!(event, BackupEvent::Committed { .. }), "the backup crashes");
    };
    let mut backup =
        ContinuousBackup::open(path.as_ref(), Some(Duration::ZERO), report_event).unwrap();
    let cluster = Cluster {
        operator: &Operator::new(&client),
        request_timeout: CONDITION_TIMEOUT,
        read_mib_per_s: NonZeroU32::MAX,
        report_progress: &|_| {},
    };
    assert!(
        AssertUnwindSafe(backup.run(cluster, BackupRole::Primary { takes_over: false }))
            .catch_unwind()
            .await
            .is_err()
    );
    drop(backup);
    source.run(r#"call events append_events {"count":2}"#);
    assert_eq!(count_events().await, 0);

    source.nodes.kill_node(other_node).unwrap();
    let mut backup = BackupProcess::start(&source, &path);
    for expected_count in [3, 5] {
        let wait = async { while count_events().await < expected_count {} };
        tokio::time::timeout(CONDITION_TIMEOUT, wait).await.unwrap();
        assert_eq!(count_events().await, expected_count);
        if expected_count == 3 {
            backup.wait_for_report(|report| report["delay_cause"].is_string());
            source.nodes.start_node(other_node).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn only_one_of_two_directories_releases_events() {
    let source = TestCluster::start(1);
    source.run("deploy events event_source.wasm");
    let (client, options) =
        (source.connect().await, StreamOptions { only_backed_up: true, ..Default::default() });
    let count_events = async || client.read_stream("numbers", &options).await.unwrap().events.len();
    let [first_path, second_path] = ["first", "second"].map(|name| source.get_path(name));
    let mut primary = BackupProcess::start(&source, &first_path);
    primary.wait_for_cut();
    wait_until(|| get_backup_time_s(&source).is_some());
    BackupProcess::start(&source, &second_path).wait_for_failure();

    let mut secondary = BackupProcess::start(&source, &format!("{second_path} --secondary"));
    drop(primary);
    let primary_time_s = get_unix_time_us() / 1_000_000;
    source.run(r#"call events append_events {"count":3}"#);
    (0..2).for_each(|_| _ = secondary.wait_for_cut());
    assert_eq!(count_events().await, 0);
    assert!(get_backup_time_s(&source) <= Some(primary_time_s));

    drop(secondary);
    source.assert_failure(&format!("backup {second_path} --continuous"), "--take-over");
    let copy_path = source.get_path("copy");
    fs::create_dir(&copy_path).unwrap();
    for entry in fs::read_dir(&first_path).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), Path::new(&copy_path).join(entry.file_name())).unwrap();
    }
    source.assert_failure(&format!("backup {copy_path} --continuous"), "--take-over");
    let _primary = BackupProcess::start(&source, &format!("{second_path} --take-over"));
    let wait = async { while count_events().await < 3 {} };
    tokio::time::timeout(CONDITION_TIMEOUT, wait).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn stalled_primary_releases_nothing_after_another_directory_has_replaced_it() {
    let source = TestCluster::start(1);
    source.run("deploy events event_source.wasm");
    let mut stalled = BackupProcess::start(&source, &source.get_path("first"));
    wait_until(|| get_backup_time_s(&source).is_some());
    kill_process(Pid::from_child(&stalled.child), Signal::STOP).unwrap();
    let stall_time_s = get_unix_time_us() / 1_000_000;
    let path = source.get_path("second");
    source.assert_failure(&format!("backup {path} --continuous"), "--take-over");
    let successor = BackupProcess::start(&source, &format!("{path} --take-over"));
    wait_until(|| get_backup_time_s(&source) > Some(stall_time_s));
    drop(successor);

    source.run(r#"call events append_events {"count":3}"#);
    kill_process(Pid::from_child(&stalled.child), Signal::CONT).unwrap();
    stalled.wait_for_failure();
    let options = StreamOptions { only_backed_up: true, ..Default::default() };
    let page = source.connect().await.read_stream("numbers", &options).await.unwrap();
    assert_eq!((page.events.len(), page.withheld_unix_time_us.is_some()), (0, true));
}

#[test]
fn one_of_two_primaries_that_start_together_continues() {
    let source = TestCluster::start(1);
    let mut backups = Vec::from(
        ["first", "second"].map(|name| BackupProcess::start(&source, &source.get_path(name))),
    );
    wait_until(|| {
        backups.retain_mut(|backup| backup.child.try_wait().unwrap().is_none());
        backups.len() < 2
    });
    let time_s = get_unix_time_us() / 1_000_000;
    wait_until(|| get_backup_time_s(&source) > Some(time_s + 2));
}

#[test]
fn earlier_cut_does_not_revive_a_token_that_a_later_intact_cut_revokes() {
    let source = TestCluster::start(1);
    let [leaked_id, valid_id] = ["leaked", "valid"]
        .map(|label| source.run_json(&format!("token create {label} --operator"))["id"].take());
    let path = source.get_path("backup");
    let mut backup = BackupProcess::start(&source, &path);
    let time = format_time(backup.wait_for_cut()["unix_time_us"].as_u64().unwrap());
    source.run(&format!("token revoke {leaked_id}"));
    (0..2).for_each(|_| _ = backup.wait_for_cut());
    kill_process(Pid::from_child(&backup.child), Signal::TERM).unwrap();
    backup.child.wait().unwrap();
    for is_head_damaged in [false, true] {
        if is_head_damaged {
            fs::write(format!("{path}/head"), "").unwrap();
        }
        let target = TestCluster::start(1);
        target.run(&format!("restore {path} --keep-tokens --at {time}"));
        let tokens = target.run_json("token list");
        let ids = Vec::from_iter(tokens.as_array().unwrap().iter().map(|token| &token["id"]));
        assert!(ids.contains(&&valid_id) && !ids.contains(&&leaked_id), "{tokens}");
    }
}

#[test]
fn restore_keeps_the_placement_settings() {
    let source = TestCluster::start(1);
    source.run("cluster placement off");
    // It is refused until the cluster map shows the new shard as formed.
    wait_until(|| source.execute("cluster drain-shard 2").status.success());
    let path = source.get_path("backup");
    BackupProcess::start(&source, &path).wait_for_cut();
    let target = TestCluster::start(1);
    target.run(&format!("restore {path}"));
    let expected = json!({"is_automatic": false, "draining_shards": [2]});
    assert_eq!(target.run_json("cluster placement"), expected);
}

fn get_backup_time_s(cluster: &TestCluster) -> Option<u64> {
    let (_, text) = HttpClient::new(cluster, 1).send_request("GET", "../metrics", &[]);
    let sample = text.lines().find(|line| line.starts_with("vatwork_backup_cut_unix_s"))?;
    sample.rsplit(' ').next()?.parse().ok()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn applications_keep_their_tokens_and_keys_on_a_successor() {
    let mut source = TestCluster::start(1);
    source.run("deploy counter counter_v1.wasm");
    source.run("deploy other counter_v1.wasm");
    let operator_config = source.config_path.clone();
    let create_token = |label: &str, flags: &str| {
        let path = source.get_path(&format!("{label}.toml"));
        let command = format!("token create {label} --root counter{flags} --write-config {path}");
        (source.run_json(&command)["id"].take(), ClientConfig::load(path.as_ref()).unwrap())
    };
    let (revoked_id, revoked_config) = create_token("web", "");
    fs::remove_file(source.get_path("web.toml")).unwrap();
    let (_, mut config) = create_token("web", &format!(" --expires 1day --replaces {revoked_id}"));
    source.run(&format!("token revoke {revoked_id}"));
    let (tokens, path) = (source.run("token list --json"), source.get_path("file.backup"));
    let keyed_call = format!("{INCREMENT} --session a --idempotency-key b");
    source.config_path = source.get_path("web.toml").into();
    assert_eq!(source.run(&keyed_call), "1");
    source.config_path = operator_config;
    source.run(&format!("backup {path}"));
    let map_version = source.connect().await.get_topology().version;
    source.nodes.stop().unwrap();

    let predecessor = ClusterDirectory::new(source.get_path("cluster"));
    let mut target = TestCluster::start_with(1, |options| {
        ClusterDirectory::new(&options.data_directory).inherit_authority(&predecessor).unwrap();
    });
    assert_eq!(target.nodes.get_node_ids(), [NodeId(10_001)]);
    assert_eq!(target.run_json(&format!("restore {path} --keep-tokens"))["kept_token_count"], 2);
    let kept_tokens = target.run("token list --json");
    let list_records = |text: &str| serde_json::from_str::<Vec<Value>>(text).unwrap();
    let (records, kept_records) = (list_records(&tokens), list_records(&kept_tokens));
    assert!(records.len() == 2 && kept_records.len() == 3, "{kept_tokens}");
    assert!(records.iter().all(|record| kept_records.contains(record)), "{tokens}\n{kept_tokens}");
    // This stands for the change of a DNS name.
    let old_endpoint = config.endpoints[0].clone();
    config.endpoints = target.load_config().endpoints;
    let mut http_client = HttpClient::new(&target, 10_001);
    let redirection = format!("{old_endpoint}:{}", config.endpoints[0]);
    http_client.address = old_endpoint;
    assert_eq!(
        http_client.send_request("GET", "../metrics", &["--connect-to", &redirection]).0,
        200
    );
    let revoked_config = ClientConfig { token: revoked_config.token, ..config.clone() };
    let refusal = Client::connect(&revoked_config).await.err().unwrap();
    assert!(matches!(refusal, vatwork_client::Error::Unauthenticated(_)), "{refusal}");
    assert!(Client::connect(&config).await.unwrap().get_topology().version > map_version + 1000);
    target.config_path = target.get_path("web.toml").into();
    config.save(&target.config_path).unwrap();
    assert_eq!(target.run(&keyed_call), "1");
    assert_eq!(target.run(INCREMENT), "2");
    target.assert_failure("call other get", "permission denied");
}

//! The stores, the archive and the modules that `scripts/record-fixtures` recorded from a release.

use std::{
    fs,
    io::{ErrorKind, Read, Write},
    net::{TcpListener, UdpSocket},
    process::Command,
    thread,
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use vatwork_launcher::{ClusterOptions, LocalCluster};
use vatwork_types::{NodeId, format::FormatVersion};

use crate::{
    http::HttpClient,
    moves::move_component,
    support::{
        BINARY, CONDITION_TIMEOUT, TestCluster, assert_contains, expect_failure, expect_success,
        wait_until,
    },
};

const NODE_COUNT: u32 = 5;
const OLD_MODULE_REFUSAL: &str = "was built with an SDK before 0.3";
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(100);

fn get_fixture_path(version: FormatVersion, name: &str) -> String {
    format!("{}/../../formats/v{version}/{name}", env!("CARGO_MANIFEST_DIR"))
}

/// The stores and certificates hold their nodes' addresses, so only one copy can run at a time.
/// Unlike a file, a socket excludes every process that shares them, whatever its user and TMPDIR.
fn lock_addresses() -> UdpSocket {
    loop {
        match UdpSocket::bind("127.86.0.1:17400") {
            Err(error) if error.kind() == ErrorKind::AddrInUse => thread::sleep(LOCK_RETRY_DELAY),
            result => return result.unwrap(),
        }
    }
}

fn extract_stores(options: &ClusterOptions, version: FormatVersion) {
    extract_fixture(options, version, "cluster.tar.xz");
}

fn extract_fixture(options: &ClusterOptions, version: FormatVersion, name: &str) {
    let mut command = Command::new("tar");
    command.args(["--extract", "--xz", "--file", &get_fixture_path(version, name)]);
    expect_success(command.current_dir(options.data_directory.parent().unwrap()).output().unwrap());
}

fn has_old_modules(version: FormatVersion) -> bool {
    version < FormatVersion::V3
}

fn prepare_conversion(options: &mut ClusterOptions, version: FormatVersion) {
    extract_stores(options, version);
    options.node_arguments.extend(has_old_modules(version).then(|| "--suspend-old-modules".into()));
}

/// The command that upgrades `name` to the source of `module`, as the SDK of release 0.3 built it.
fn format_rebuild(name: &str, module: &str) -> String {
    let path = get_fixture_path(FormatVersion::V3, &format!("modules/{module}.wasm"));
    format!("upgrade {name} {path}")
}

/// Ends the call that `sender` awaits. Its resolver in `receiver` is not durable, so a rebuild rejects it.
fn settle_deferred_call(cluster: &TestCluster, version: FormatVersion) {
    if has_old_modules(version) {
        cluster.run(&format_rebuild("receiver", "test_probe"));
        let [(1, outcomes)] = &take_observations(cluster, "sender", 1)[..] else { panic!() };
        assert_contains(&outcomes[0]["Err"].to_string().to_lowercase(), "upgraded");
    } else {
        assert_eq!(run_actions(cluster, "receiver", json!([{"Resolve": [1, "late"]}])), "true");
        assert_eq!(take_observations(cluster, "sender", 1), [(1, json!([{"Ok": "late"}]))]);
    }
}

/// Upgrades each component but `receiver` to its unchanged source.
fn rebuild_old_modules(cluster: &TestCluster, version: FormatVersion) {
    if !has_old_modules(version) {
        return;
    }
    for summary in cluster.run_json("list").as_array().unwrap() {
        assert_contains(&summary["status"].to_string(), "suspended");
    }
    assert_contains(&cluster.run("inspect counter"), OLD_MODULE_REFUSAL);
    let old_module = get_fixture_path(version, "modules/counter_v2.wasm");
    for command in ["resume counter", "migrate counter", &format!("upgrade counter {old_module}")] {
        cluster.assert_failure(command, OLD_MODULE_REFUSAL);
    }
    cluster.run(r#"call suspended increment {"amount":0} --one-way"#);
    for (name, module) in [
        ("counter", "counter_v1"),
        ("suspended", "counter_v1"),
        ("fleet-1", "counter_v2"),
        ("fleet-2", "counter_v2"),
        ("bank", "test_bank"),
        ("ledger", "test_ledger_v1"),
    ] {
        cluster.run(&format_rebuild(name, module));
    }
    // The old module does not show which of its pending handlers take `self`.
    cluster.run(&(format_rebuild("sender", "test_probe") + " --allow-removed-methods"));
    cluster.assert_failure("rollback counter", OLD_MODULE_REFUSAL);
}

/// A file that the script left in the cluster's directory.
fn read_recorded_file(cluster: &TestCluster, name: &str) -> String {
    fs::read_to_string(cluster.get_path(&format!("cluster/{name}"))).unwrap().trim().to_owned()
}

fn run_actions(cluster: &TestCluster, probe: &str, actions: Value) -> String {
    cluster.run(&format!("call {probe} run {}", json!({"actions": actions})))
}

/// Takes the observations of `probe` until it has had `count`. Returns their labels and outcomes.
fn take_observations(cluster: &TestCluster, probe: &str, count: usize) -> Vec<(u64, Value)> {
    let mut observations = Vec::new();
    wait_until(|| {
        let page = cluster.run(&format!("call {probe} take_observations"));
        for observation in serde_json::from_str::<Vec<Value>>(&page).unwrap() {
            let label = observation["label"].as_u64().unwrap();
            observations.push((label, observation["outcomes"].clone()));
        }
        observations.len() >= count
    });
    observations
}

/// What the stores and the archive have in common.
fn assert_components_continue(cluster: &TestCluster, version: FormatVersion) {
    assert_eq!(cluster.run_json("list").as_array().unwrap().len(), 8);
    assert_contains(&cluster.run("audit"), "revoke");
    assert_contains(&cluster.run("dead-letters receiver"), "requested panic");
    assert_eq!(cluster.run("call bank get_balance"), "96");

    assert_eq!(run_actions(cluster, "sender", json!([{"CancelTimer": 3}])), "true");
    cluster.run("resume suspended");
    assert_eq!(cluster.run("call suspended get"), "7");

    assert_contains(&cluster.run("rollout status 1"), "2 of 2");
    match has_old_modules(version) {
        true => cluster.run("upgrade fleet-2 counter_v1.wasm --allow-removed-methods"),
        false => cluster.run("rollout rollback 1 --allow-removed-methods"),
    };
    cluster.assert_failure("call fleet-2 reset", "reset");
    cluster.run("terminate fleet-1");
    let [(2, outcomes)] = &take_observations(cluster, "sender", 1)[..] else { panic!() };
    assert!(outcomes[0]["Ok"].is_object(), "{outcomes}");

    // To another module of the 0.3 SDK, and then to the current one.
    cluster.run(&format!(
        "upgrade ledger {}",
        get_fixture_path(FormatVersion::V3, "modules/test_ledger_v2.wasm")
    ));
    assert_eq!(cluster.run(r#"call ledger get_total {"account":1999}"#), "199900");
    cluster.run("upgrade ledger test_ledger_v3.wasm");
    let totals: Vec<u64> = serde_json::from_str(&cluster.run("call ledger list_totals")).unwrap();
    assert!(totals.into_iter().eq((0..2000).map(|units| units * 1000)));
    cluster.run("upgrade counter counter_v2.wasm");
    cluster.run("recount");
}

/// Repeats the recorded keyed calls as the operator, and with a successor of the `web` token.
fn assert_keys_hold_for_new_tokens(cluster: &TestCluster, token_flags: &str) {
    let keyed_call =
        r#"call counter increment {"amount":1} --session desk --idempotency-key first"#;
    assert_eq!(cluster.run(keyed_call), "1");
    let token = cluster.run(&format!("token create web {token_flags}"));
    let options =
        ["--oauth2-bearer", &token, "-H", "Idempotency-Key: order", "-d", r#"{"amount":10}"#];
    let response = HttpClient::new(cluster, 1).send_request(
        "POST",
        "components/counter/call/increment",
        &options,
    );
    assert_eq!(response, (200, r#"{"result":11}"#.to_owned()));
}

fn assert_stores_continue(cluster: &TestCluster, version: FormatVersion) {
    rebuild_old_modules(cluster, version);
    assert_eq!(take_observations(cluster, "sender", 1), [(4, json!([]))]);
    settle_deferred_call(cluster, version);
    let in_transit = [11, 12, 13].map(|label| (label, json!([])));
    assert_eq!(take_observations(cluster, "receiver", 3), in_transit);

    let increment_over_http = |token_file: &str, key: &str, amount: u64| {
        let token = read_recorded_file(cluster, token_file);
        let (header, body) = (format!("Idempotency-Key: {key}"), json!({"amount": amount}));
        let options = ["--oauth2-bearer", &token, "-H", &header, "-d", &body.to_string()];
        let path = "components/counter/call/increment";
        HttpClient::new(cluster, 4).send_request("POST", path, &options)
    };
    let create_response = |total: u64| (200, json!({"result": total}).to_string());
    assert_eq!(increment_over_http("web.token", "uncommitted", 100), create_response(111));
    assert_eq!(increment_over_http("web.token", "order", 10), create_response(11));
    assert_eq!(increment_over_http("web.token", "order", 20).0, 409);
    assert_eq!(increment_over_http("former.token", "new", 1).0, 401);
    let tokens = cluster.run_json("token list");
    let web_token = tokens.as_array().unwrap().iter().find(|token| token["label"] == "web");
    let token_flags = format!("--root counter --replaces {}", web_token.unwrap()["id"]);
    // The new host has no row of a released key.
    let home = cluster.run_json("inspect counter")["summary"]["host"].as_u64().unwrap();
    move_component(cluster, "counter", home % 3 + 1);
    assert_keys_hold_for_new_tokens(cluster, &token_flags);
    assert_eq!(cluster.run("call counter get"), "111");

    let pending_call = r#"call receiver run {"actions":[{"Defer":2}]} --idempotency-key pending"#;
    let pending_call = format!("{pending_call} --session desk");
    if has_old_modules(version) {
        cluster.assert_failure(&pending_call, "an upgrade ended incarnation=1");
    } else {
        assert_eq!(run_actions(cluster, "receiver", json!([{"Resolve": [2, 5]}])), "true");
        assert_eq!(cluster.run(&pending_call), "5");
    }

    assert_components_continue(cluster, version);
    let escrow: Value = serde_json::from_str(&read_recorded_file(cluster, "escrow.json")).unwrap();
    let mut name = escrow["$ref"].as_str().unwrap().to_owned();
    if version < FormatVersion::V3 {
        let refusal = cluster.execute(&format!("call {name} close --session desk"));
        let message = String::from_utf8_lossy(&refusal.stderr).into_owned();
        expect_failure(refusal, "was issued before 0.3");
        name = message.split_once("use name=").unwrap().1.split(' ').next().unwrap().to_owned();
    }
    cluster.run(&format!("call {name} close --session desk"));
    assert_eq!(cluster.run("call bank get_balance"), "100");
    for probe in ["sender", "receiver"] {
        assert_eq!(take_observations(cluster, probe, 0), []);
    }
}

fn read_log(nodes: &LocalCluster, node: NodeId) -> String {
    fs::read_to_string(nodes.get_log_path(node)).unwrap_or_default()
}

fn released_stores_continue_whole_and_lock_out_the_released_build(version: FormatVersion) {
    let _lock = lock_addresses();
    let cluster =
        TestCluster::start_with(NODE_COUNT, |options| prepare_conversion(options, version));
    assert_stores_continue(&cluster, version);

    let header = read_recorded_file(&cluster, "node-1/store/store.toml");
    assert_contains(&header, &format!("format_version = {}", FormatVersion::OLDEST_WRITABLE));
    // Such a build may connect, to learn the cluster version and switch to its staged binary.
    if version >= FormatVersion::FIRST_SWITCHABLE {
        return;
    }
    let released_handshake = fs::read(get_fixture_path(version, "handshake.bin")).unwrap();
    cluster.nodes.kill_node(NodeId(1)).unwrap();
    let (mut socket, _) = TcpListener::bind("127.86.0.1:17401").unwrap().accept().unwrap();
    let mut handshake = Vec::new();
    socket.write_all(&released_handshake).unwrap();
    socket.read_to_end(&mut handshake).unwrap();
    // The released build reads as many bytes as it sent, and names the version in the fifth.
    assert_eq!(handshake.len(), released_handshake.len());
    assert_eq!(handshake[..5], [&released_handshake[..4], &[FormatVersion::CURRENT.0]].concat());
    let dialing_node = NodeId(handshake[24].into());
    let message = format!("peer has format_version={version}");
    wait_until(|| read_log(&cluster.nodes, dialing_node).contains(&message));
}

fn released_stores_survive_a_kill_of_every_node_at_each_stage_of_the_migration(
    version: FormatVersion,
) {
    let _lock = lock_addresses();
    let cluster = TestCluster::start_with(NODE_COUNT, |options| {
        prepare_conversion(options, version);
        let nodes = LocalCluster::create(options.clone()).unwrap();
        let node_ids = nodes.get_node_ids();
        let count_lines = |text: &str| -> usize {
            node_ids.iter().map(|&node| read_log(&nodes, node).matches(text).count()).sum()
        };
        // Each round ends when a group starts its migration, or serves because it has finished it.
        for round in 0..12 {
            let count_events = || match round {
                0 => count_lines("node started"),
                _ => count_lines("converting the rows") + count_lines("became the leader"),
            };
            let (target_count, start_time) = (count_events() + 1 + round / 4, Instant::now());
            node_ids.iter().for_each(|&node| nodes.start_node(node).unwrap());
            while count_events() < target_count {
                assert!(start_time.elapsed() < CONDITION_TIMEOUT, "round={round}");
                thread::yield_now();
            }
            node_ids.iter().for_each(|&node| nodes.pause_node(node).unwrap());
            node_ids.iter().for_each(|&node| nodes.kill_node(node).unwrap());
        }
        assert!(count_lines("converting the rows") > 0);
    });
    assert_stores_continue(&cluster, version);
}

fn node_without_its_released_store_gets_the_migrated_rows(version: FormatVersion) {
    let _lock = lock_addresses();
    let cluster = TestCluster::start_with(NODE_COUNT, |options| {
        prepare_conversion(options, version);
        fs::remove_dir_all(options.data_directory.join("node-2/store")).unwrap();
    });
    assert_stores_continue(&cluster, version);
}

fn released_archive_is_recounted_and_restored_whole(version: FormatVersion) {
    let (cluster, path) = (TestCluster::start(1), get_fixture_path(version, "backup.vwb"));
    let report = cluster.run(&format!("recount {path}"));
    assert_eq!(report.contains(OLD_MODULE_REFUSAL), has_old_modules(version), "{report}");
    if version < FormatVersion::V4 {
        cluster.assert_failure(&format!("restore {path} --keep-tokens"), "holds no tokens");
    }
    assert_eq!(cluster.run_json(&format!("restore {path}"))["shard_count"], 3);
    rebuild_old_modules(&cluster, version);
    settle_deferred_call(&cluster, version);
    assert_keys_hold_for_new_tokens(&cluster, "--root counter");
    assert_eq!(cluster.run("call counter get"), "11");
    assert_components_continue(&cluster, version);
}

#[test]
fn node_lists_the_components_of_old_modules_and_leaves_its_store_unconverted() {
    let _lock = lock_addresses();
    for version in [FormatVersion::V1, FormatVersion::V2] {
        let directory = tempfile::tempdir().unwrap();
        let options = ClusterOptions::new(BINARY, directory.path().join("cluster"), NODE_COUNT);
        extract_stores(&options, version);
        let (nodes, mut listed_count) = (LocalCluster::create(options).unwrap(), 0);
        for node in nodes.get_node_ids() {
            nodes.start_node(node).unwrap();
            wait_until(|| read_log(&nodes, node).contains("--suspend-old-modules"));
            wait_until(|| nodes.count_running_nodes() == 0);
            for line in
                read_log(&nodes, node).lines().filter(|line| line.contains(OLD_MODULE_REFUSAL))
            {
                listed_count += line.split(['=', ',']).nth(1).unwrap().parse::<u32>().unwrap();
            }
            let header = directory.path().join(format!("cluster/node-{node}/store/store.toml"));
            assert_contains(
                &fs::read_to_string(header).unwrap(),
                &format!("format_version = {version}"),
            );
        }
        assert_eq!(listed_count, 3 * 8, "each of 8 components has 3 replicas");
    }
}

/// Checks the components of `moves.tar.xz`, with `token` for the client `web`.
fn assert_moved_components_continue(cluster: &TestCluster, token: &str, cursor: &str) {
    for (key, amount, total) in [("before", 1, 1), ("after", 10, 11), ("new", 100, 111)] {
        let (header, body) = (format!("Idempotency-Key: {key}"), json!({"amount": amount}));
        let options = ["--oauth2-bearer", token, "-H", &header, "-d", &body.to_string()];
        let path = "components/counter/call/increment";
        let response = HttpClient::new(cluster, 1).send_request("POST", path, &options);
        assert_eq!(response, (200, json!({"result": total}).to_string()), "key={key}");
    }

    move_component(cluster, "source", 2);
    assert_eq!(cluster.run(r#"call source append_events {"count":1}"#), "6");
    wait_until(|| {
        let pages = cluster.run(&format!("stream read numbers --cursor {cursor} --json"));
        let pages = pages.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let events = pages.flat_map(|page| page["events"].as_array().unwrap().clone());
        let numbers: Vec<_> = events.map(|event| event["body"]["number"].clone()).collect();
        assert_eq!(numbers[..3], [2, 3, 4]);
        numbers[3..] == [5]
    });

    cluster.run("resume suspended");
    assert_eq!(cluster.run("call suspended get"), "3");
    assert_eq!(run_actions(cluster, "sender", json!([{"CancelTimer": 3}])), "true");
    assert_eq!(run_actions(cluster, "receiver", json!([{"Resolve": [1, "late"]}])), "true");
    cluster.run("terminate receiver");
    let [result, (2, _)] = &take_observations(cluster, "sender", 2)[..] else { panic!() };
    assert_eq!(*result, (1, json!([{"Ok": "late"}])));
    cluster.run("recount");
}

#[test]
fn released_store_with_moved_components_continues_whole() {
    let _lock = lock_addresses();
    let cluster = TestCluster::start_with(3, |options| {
        extract_fixture(options, FormatVersion::V4, "moves.tar.xz");
    });
    let [token, cursor] = ["web.token", "cursor"].map(|name| read_recorded_file(&cluster, name));
    assert_moved_components_continue(&cluster, &token, &cursor);
}

#[test]
fn released_backup_directory_with_moved_components_is_restored_whole() {
    let directory = tempfile::tempdir().unwrap();
    let options = ClusterOptions::new(BINARY, directory.path().join("cluster"), 1);
    extract_fixture(&options, FormatVersion::V4, "moves.tar.xz");
    let (cluster, path) = (TestCluster::start(1), options.data_directory.join("backup"));
    cluster.run(&format!("recount {}", path.display()));
    cluster.run(&format!("restore {} --keep-tokens", path.display()));
    let [token, cursor] = ["web.token", "cursor"]
        .map(|name| fs::read_to_string(options.data_directory.join(name)).unwrap());
    assert_moved_components_continue(&cluster, token.trim(), cursor.trim());
}

/// Declares each of the functions as a test of each released version.
macro_rules! test_releases {
    ($($name:ident),+) => {
        test_releases!(v1, V1: $($name),+);
        test_releases!(v2, V2: $($name),+);
        test_releases!(v3, V3: $($name),+);
        test_releases!(v4, V4: $($name),+);
    };
    ($module:ident, $version:ident: $($name:ident),+) => {
        mod $module {$(
            #[test]
            fn $name() {
                super::$name(super::FormatVersion::$version);
            }
        )+}
    };
}

test_releases!(
    released_stores_continue_whole_and_lock_out_the_released_build,
    released_stores_survive_a_kill_of_every_node_at_each_stage_of_the_migration,
    node_without_its_released_store_gets_the_migrated_rows,
    released_archive_is_recounted_and_restored_whole
);

//! Tokens and the audit log.

use vatwork_api::ClientRequest;
use vatwork_client::{Error, NoArguments, Operator, SessionOptions};
use vatwork_node::{NodeConfig, load_recovery_token};
use vatwork_types::{
    NodeId, ShardId,
    backup::{BackupRequest, CutId, CutStep},
    control::{ActionBatch, ControlRequest},
    request::{RequestBody, RequestError},
    session::Capability,
};

use crate::{
    http::HttpClient,
    support::{TestCluster, assert_contains, wait_until},
};

#[test]
fn client_token_reaches_only_its_named_roots() {
    let mut cluster = TestCluster::start(3);
    cluster.run("deploy counter counter_v1.wasm");
    let other = cluster.run_json("deploy other counter_v1.wasm")["component"].take();
    let config_path = cluster.get_path("application.toml");
    cluster.run(&format!("token create application --root counter --write-config {config_path}"));
    assert_contains(&cluster.run("token list"), "roots: counter");

    cluster.config_path = config_path.into();
    assert_eq!(cluster.run(r#"call counter increment {"amount":1}"#), "1");
    for arguments in [
        "call other get",
        &format!("call {} get", other.as_str().unwrap()),
        r#"call counter get {"x":{"$ref":"admin:counter"}}"#,
        "upgrade counter counter_v2.wasm",
        "terminate counter",
        "inspect counter",
        "token create escalation --operator",
        "cluster status",
        "cluster drain 1",
        "audit",
    ] {
        cluster.assert_failure(arguments, "permission denied");
    }
}

#[test]
fn viewer_and_backup_tokens_run_only_their_own_commands() {
    let mut cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    let [viewer_config, backup_config] = ["viewer", "backup"].map(|grant| {
        let path = cluster.get_path(&format!("{grant}.toml"));
        cluster.run(&format!("token create {grant} --{grant} --write-config {path}"));
        path
    });
    let [backup, restore] =
        ["backup", "restore"].map(|command| format!("{command} {}", cluster.get_path("archive")));
    let backup_commands = [&backup, "recount"];
    let viewer_commands = [
        "list",
        "inspect counter",
        "logs counter",
        "dead-letters counter",
        "trace 1",
        "audit",
        "rollout list",
        "token list",
        "cluster status",
    ];
    let other_commands = [
        "call counter get",
        "upload counter_v2.wasm",
        "suspend counter",
        "terminate counter",
        "dead-letters counter --discard 1",
        "dead-letters counter --show 1",
        "token create escalation --operator",
        "cluster add-shard",
        "cluster vouch 1 --accept-data-loss",
        &restore,
    ];
    for (config_path, allowed, refused, dashboard_status) in [
        (backup_config, &backup_commands[..], &viewer_commands[..], 403),
        (viewer_config, &viewer_commands[..], &backup_commands[1..], 200),
    ] {
        cluster.config_path = config_path.into();
        allowed.iter().for_each(|arguments| drop(cluster.run(arguments)));
        for arguments in refused.iter().chain(&other_commands) {
            cluster.assert_failure(arguments, "permission denied");
        }
        let client = HttpClient::new(&cluster, 1);
        assert_eq!(client.send_request("GET", "dashboard/overview", &[]).0, dashboard_status);
        for path in ["components/counter/call/get", "sessions"] {
            assert_eq!(client.send_request("POST", path, &[]).0, 403, "{path}");
        }
    }
}

#[tokio::test]
async fn monitoring_token_opens_no_session() {
    let mut cluster = TestCluster::start(1);
    cluster.switch_to_new_token("prometheus", "--monitoring");
    let result = cluster.connect().await.open_session(SessionOptions::default()).await;
    assert!(matches!(result, Err(Error::Refused(RequestError::PermissionDenied { .. }))));
    assert_eq!(HttpClient::new(&cluster, 1).send_request("POST", "sessions", &[]).0, 403);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn revoked_token_loses_its_open_session() {
    let mut cluster = TestCluster::start(3);
    cluster.run("deploy counter counter_v1.wasm");
    let operator_client = cluster.connect().await;
    let config_path = cluster.get_path("application.toml");
    let token = cluster
        .run_json(&format!("token create application --root counter --write-config {config_path}"));
    let operator_config = std::mem::replace(&mut cluster.config_path, config_path.into());
    let session = cluster.connect().await.open_session(SessionOptions::default()).await.unwrap();
    let counter = session.import_name("counter").await.unwrap();
    let foreign_resume = operator_client.resume_session(session.get_id()).await;
    assert!(matches!(foreign_resume, Err(Error::Refused(RequestError::PermissionDenied { .. }))));

    let termination = counter.monitor();
    cluster.run(&format!("token revoke {} --config {}", token["id"], operator_config.display()));
    assert!(matches!(termination.await, Err(Error::Unauthenticated(_) | Error::Refused(_))));
    assert!(counter.call::<u64>("get", &NoArguments {}).await.is_err());
    cluster.assert_failure("call counter get", "revoked");
}

#[test]
fn audit_log_records_who_upgraded_and_terminated() {
    let mut cluster = TestCluster::start(1);
    let deployment = cluster.run_json("deploy counter counter_v1.wasm");
    let component = deployment["component"].as_str().unwrap();
    let token = cluster.switch_to_new_token("alice", "--operator");
    let module = cluster.run("upload counter_v2.wasm");
    cluster.run("upgrade counter counter_v2.wasm");
    cluster.run("terminate counter --reason retired");
    wait_until(|| cluster.run("audit").contains("retired"));
    let log = cluster.run("audit");
    assert_contains(&log, &format!("(alice) import admin={component}"));
    assert_contains(&log, &format!("(alice) upgrade component={component} module={module}"));
    assert_contains(&log, &format!("(alice) terminate component={component} reason=\"retired\""));
    assert!(!log.contains(&token));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn direct_call_of_an_admin_is_recorded_once_despite_a_crash() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    let client = cluster.connect().await;
    let component = client.resolve_name("counter").await.unwrap();
    let session = client.open_session(SessionOptions::default()).await.unwrap();
    let admin = session.import(Capability::Admin(component)).await.unwrap();
    let () = admin.call("suspend", &NoArguments {}).await.unwrap();
    let node = cluster.nodes.get_node_ids()[0];
    cluster.nodes.kill_node(node).unwrap();
    cluster.nodes.start_all_nodes().unwrap();
    let () = admin.call("terminate", &serde_json::json!({"reason": "direct"})).await.unwrap();

    let session = session.get_id();
    let expected = format!("terminate component={component} reason=\"direct\" session={session}");
    wait_until(|| cluster.run("audit").contains(&expected));
    assert_eq!(cluster.run("audit").matches("(operator) suspend component=").count(), 1);
}

#[test]
fn key_of_a_node_creates_an_audited_operator_token_and_grants_nothing_else() {
    let mut cluster = TestCluster::start(3);
    let get_node_config =
        |cluster: &TestCluster, node| cluster.nodes.get_node_directory(node).join("node.toml");
    for node in cluster.nodes.get_node_ids() {
        std::fs::remove_file(&cluster.config_path).unwrap();
        let (source, target) = (get_node_config(&cluster, node), &cluster.config_path);
        let paths =
            format!("--node-config {} --write-config {}", source.display(), target.display());
        let id = cluster.run_json(&format!("token recover alice {paths}"))["id"].take();
        assert_contains(&cluster.run("audit"), &format!("(key of node {node}) create token={id}"));
    }

    let mut config = cluster.load_config();
    cluster.config_path = cluster.get_path("recovery.toml").into();
    for (node, expected_cause) in [(3, "permission denied"), (2, "unknown or revoked")] {
        let path = get_node_config(&cluster, NodeId(node));
        let node_config = NodeConfig::load(Some(&path), Default::default()).unwrap();
        config.token = load_recovery_token(&node_config).unwrap();
        config.save(&cluster.config_path).unwrap();
        for arguments in ["audit", "token list", "upload counter_v1.wasm"] {
            cluster.assert_failure(arguments, expected_cause);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn no_client_preempts_forges_or_skips_a_record() {
    let mut cluster = TestCluster::start(1);
    let deployment = cluster.run_json("deploy counter counter_v1.wasm --shard 1");
    let component = deployment["component"].as_str().unwrap();
    let operator = Operator::new(&cluster.connect().await);
    let status = operator.get_node_status(NodeId(1)).await.unwrap();
    for replica in status.replicas {
        let Some(statistics) = replica.statistics else { continue };
        for index in 0..4 {
            let key = format!("admin {}.{}.{index}", replica.shard, statistics.epoch);
            let action = format!("resume component={component}");
            let batch = ActionBatch(vec![(key.clone(), action.clone())]);
            for request in [
                ControlRequest::RecordActions(batch),
                ControlRequest::RegisterFounder { node: NodeId(2), boot_id: 1 },
            ] {
                let result = operator.send_control(request).await;
                assert!(matches!(
                    result,
                    Err(Error::Refused(RequestError::PermissionDenied { .. }))
                ));
            }
            operator.send_control(ControlRequest::RecordAction { key, action }).await.unwrap();
        }
    }
    cluster.run("terminate counter");
    for expected in [format!("terminate component={component}"), "spawn module=".to_owned()] {
        wait_until(|| cluster.run("audit").contains(&format!("(operator) {expected}")));
    }
    assert!(!cluster.run("audit").contains("(operator) resume"));

    let operator_config_path = cluster.config_path.clone();
    cluster.switch_to_new_token("silent", "--backup");
    let request = RequestBody::Backup(ShardId(1), BackupRequest::Cut(CutId(1), CutStep::Prepare));
    cluster.connect().await.send_request(ClientRequest::Routed(request)).await.unwrap();
    cluster.config_path = operator_config_path;
    assert_contains(&cluster.run("audit"), "(silent) capture the stored data");
}

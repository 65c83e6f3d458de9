//! Tokens and the audit log.

use vatwork_client::{Error, NoArguments, SessionOptions};
use vatwork_types::{request::RequestError, session::Capability};

use crate::support::{TestCluster, assert_contains, wait_until};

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
    let theft = operator_client.resume_session(session.get_id()).await;
    assert!(matches!(theft, Err(Error::Refused(RequestError::PermissionDenied { .. }))));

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
    let config_path = cluster.get_path("alice.toml");
    let token = cluster.run(&format!("token create alice --operator --write-config {config_path}"));
    cluster.config_path = config_path.into();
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

//! Tokens and the audit log.

use vatwork_client::{Error, NoArguments, SessionOptions};
use vatwork_types::request::RequestError;

use crate::support::{TestCluster, assert_contains};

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
    let log = cluster.run("audit");
    assert_contains(&log, &format!("(alice) import admin={component}"));
    assert_contains(&log, &format!("(alice) upgrade component={component} module={module}"));
    assert_contains(&log, &format!("(alice) terminate component={component} reason=\"retired\""));
    assert!(!log.contains(&token));
}

//! Operators' commands that are interrupted and repeated.

use std::{collections::BTreeMap, fs::File};

use vatwork_abi::services::{self, SpawnArguments};
use vatwork_client::{
    Capability, DeploymentIdentity, DeploymentOutcome, NoArguments, Operator, Reference, ShardId,
    SpawnOptions,
    types::control::{ControlRequest, ControlResponse, NameReservation},
};

use crate::support::{TestCluster, assert_contains};

/// Runs a command that takes effect, and then fails because it cannot print its result.
fn run_without_output(cluster: &TestCluster, arguments: &str) {
    let output = File::create("/dev/full").unwrap();
    assert!(!cluster.create_command(arguments).stdout(output).status().unwrap().success());
}

fn get_incarnation(cluster: &TestCluster) -> u64 {
    cluster.run_json("list")[0]["incarnation"].as_u64().unwrap()
}

/// Like the command of release 0.3, a program stores no key.
#[tokio::test(flavor = "multi_thread")]
async fn upgrade_to_the_module_of_an_upgrade_without_a_key_is_a_repetition() {
    let cluster = TestCluster::start(1);
    let deployment = cluster.run_json("deploy counter counter_v1.wasm");
    let component = deployment["component"].as_str().unwrap().parse().unwrap();
    let module = cluster.run("upload counter_v2.wasm").parse().ok();
    let operator = Operator::new(&cluster.connect().await);
    operator.upgrade(component, module, &NoArguments {}, Default::default()).await.unwrap();
    assert_eq!(cluster.run_json("upgrade counter counter_v2.wasm")["is_repetition"], true);
    cluster.assert_failure(r#"upgrade counter counter_v2.wasm {"a":1}"#, "unknown arguments");
    assert_eq!(get_incarnation(&cluster), 2);
    cluster.run("upgrade counter counter_v2.wasm --expected-incarnation 2");
    assert_eq!(get_incarnation(&cluster), 3);
}

#[test]
fn repeated_upgrade_or_rollback_takes_effect_once() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    let (upgrade, rollback) =
        ("upgrade counter counter_v2.wasm", "rollback counter --allow-removed-methods");
    for (command, incarnation) in [upgrade, rollback].into_iter().zip(2..) {
        run_without_output(&cluster, command);
        assert_eq!(get_incarnation(&cluster), incarnation);
        run_without_output(&cluster, command);
        for flag in ["", "", " --dry-run"] {
            assert_contains(&cluster.run(&format!("{command}{flag}")), "already upgraded");
        }
        assert_eq!(get_incarnation(&cluster), incarnation);
    }
    let assert_incarnation = |command: &str, incarnation: u64| {
        assert_eq!(cluster.run_json(command)["incarnation"], incarnation, "{command}");
    };
    assert_incarnation("rollback counter --to 2", 4);
    assert_incarnation("rollback counter --to 2", 4);
    assert_incarnation(rollback, 4);
    assert_incarnation(upgrade, 5);
    assert_incarnation(&format!("{upgrade} --expected-incarnation 5"), 6);
    assert_incarnation(&format!("{upgrade} --expected-incarnation 5"), 6);
    assert_incarnation(&format!("{upgrade} --restart"), 7);
}

/// The first step of a deployment, with `name` as the key of its spawn. Returns whether it was stored.
async fn reserve_name(operator: &Operator, name: &str) -> bool {
    let reservation = NameReservation {
        shard: ShardId(1),
        key: name.into(),
        spawn_key: name.into(),
        is_reported: false,
        is_finished: false,
        fingerprint: None,
    };
    let (name, reservation) = (name.to_owned(), Some(reservation));
    let expected = Some(ControlResponse::Reservation(reservation.clone()));
    let request = ControlRequest::ExchangeReservation { name, expected_key: None, reservation };
    operator.send_control(request).await.unwrap() == expected
}

/// The second step of a deployment. Returns whether it created a component.
async fn spawn_with_key(cluster: &TestCluster, operator: &Operator, key: &str) -> bool {
    let session = operator.get_pool().get_session(ShardId(1)).await.unwrap();
    let arguments = SpawnArguments {
        module: cluster.run("upload counter_v1.wasm").parse().unwrap(),
        arguments: session.encode_value(&NoArguments {}).unwrap(),
        labels: BTreeMap::new(),
        placement: services::Placement::Shard(1),
        key: Some(key.to_owned()),
    };
    let spawner = session.import(Capability::Spawner).await.unwrap();
    spawner.call::<BTreeMap<String, Reference>>(services::SPAWN, &arguments).await.is_ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn deployment_completes_or_cancels_an_interrupted_one() {
    let cluster = TestCluster::start(1);
    let operator = Operator::new(&cluster.connect().await);
    reserve_name(&operator, "spawned").await;
    assert!(spawn_with_key(&cluster, &operator, "spawned").await);
    cluster.assert_failure("deploy spawned counter_v2.wasm", "already bound");

    reserve_name(&operator, "delayed").await;
    cluster.run("deploy delayed counter_v1.wasm");
    assert!(!spawn_with_key(&cluster, &operator, "delayed").await);

    let rows = cluster.run_json("list");
    let mut names: Vec<_> =
        rows.as_array().unwrap().iter().map(|row| row["name"].as_str()).collect();
    names.sort_unstable();
    assert_eq!(names, [Some("delayed"), Some("spawned")]);
}

#[test]
fn repeated_deployment_reports_the_first_component_even_if_that_has_terminated() {
    let cluster = TestCluster::start(1);
    let command = "deploy counter counter_v1.wasm";
    run_without_output(&cluster, command);
    let first_component = cluster.run_json("list")[0]["component"].take();
    cluster.run("terminate counter");
    run_without_output(&cluster, command);
    let report = cluster.run_json(command);
    assert_eq!((&report["component"], &report["is_live"]), (&first_component, &false.into()));
    let flag = format!("--replaces {}", first_component.as_str().unwrap());
    assert_contains(&cluster.run(command), &flag);
    cluster.assert_failure("deploy counter counter_v2.wasm", &flag);
    assert_eq!(cluster.run_json("list").as_array().unwrap().len(), 0);
}

#[test]
fn replacement_needs_the_ended_holder_of_the_name_and_takes_effect_once() {
    let cluster = TestCluster::start(1);
    let command = "deploy counter counter_v1.wasm --dedicated";
    run_without_output(&cluster, command);
    let first_component = cluster.run_json("list")[0]["component"].take();
    assert_eq!(cluster.run_json(command)["component"], first_component);
    let flag = format!("--replaces {}", first_component.as_str().unwrap());
    let replacement = format!("{command} {flag}");
    cluster.assert_failure("deploy counter counter_v2.wasm", "already bound");
    cluster.assert_failure(&replacement, "already bound");
    cluster.assert_failure(&format!("deploy other counter_v1.wasm {flag}"), "is unused");

    cluster.run("terminate counter");
    let second_component = cluster.run_json(&replacement)["component"].take();
    assert_ne!(second_component, first_component);
    cluster.run("terminate counter");
    assert_eq!(cluster.run_json(&replacement)["component"], second_component);
    cluster.assert_failure(command, second_component.as_str().unwrap());
    assert_eq!(cluster.run_json("list").as_array().unwrap().len(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_equal_deployments_create_one_component() {
    let cluster = TestCluster::start(1);
    let operator = Operator::new(&cluster.connect().await);
    let module = cluster.run("upload counter_v1.wasm").parse().unwrap();
    let identity =
        DeploymentIdentity { name: "counter", replaces: None, fingerprint: Some("equal") };
    let deploy_until_success = async |_| loop {
        match operator.deploy_once(identity, module, &NoArguments {}, SpawnOptions::default()).await
        {
            Ok(DeploymentOutcome::Created(deployment)) => break deployment.component,
            Ok(DeploymentOutcome::Repeated(component)) => break component,
            Err(error) => assert_contains(&error.to_string(), "has taken over"),
        }
    };
    let components = futures::future::join_all((0..3).map(deploy_until_success)).await;
    assert_eq!(components, [operator.list_names().await.unwrap()["counter"]; 3]);
    assert_eq!(cluster.run_json("list").as_array().unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn delayed_reservation_is_not_stored_after_its_deployment_has_finished() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    assert!(!reserve_name(&Operator::new(&cluster.connect().await), "counter").await);
}

//! Operators' commands that are interrupted and repeated.

use std::{collections::BTreeMap, fs::File};

use vatwork_abi::services::{self, SpawnArguments};
use vatwork_client::{
    Capability, NoArguments, Operator, Placement, Reference, ShardId, SpawnOptions,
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

#[test]
fn repeated_upgrade_or_rollback_takes_effect_once_unless_the_first_printed_its_result() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    let commands = ["upgrade counter counter_v2.wasm", "rollback counter --allow-removed-methods"];
    for (command, incarnation) in commands.into_iter().zip(2..) {
        run_without_output(&cluster, command);
        assert_eq!(get_incarnation(&cluster), incarnation);
        run_without_output(&cluster, command);
        assert_contains(&cluster.run(command), "already upgraded");
        assert_eq!(get_incarnation(&cluster), incarnation);
    }
    assert_contains(&cluster.run(commands[1]), "Upgraded counter to incarnation 4");

    run_without_output(&cluster, commands[0]);
    let report = cluster.run(&format!("{} --expected-incarnation 5", commands[0]));
    assert_contains(&report, "Upgraded counter to incarnation 6");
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
        placement: Placement::Shard(1),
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
    cluster.assert_failure("deploy spawned counter_v2.wasm", "an earlier deployment created");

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
    assert_eq!(cluster.run_json(command)["component"], first_component);
    assert_ne!(cluster.run_json(command)["component"], first_component);
}

#[test]
fn repeated_deployment_finishes_the_reservation_of_a_bound_name() {
    let cluster = TestCluster::start(1);
    let command = "deploy counter counter_v1.wasm --dedicated";
    run_without_output(&cluster, command);
    let first_component = cluster.run_json("list")[0]["component"].take();
    cluster.assert_failure("deploy counter counter_v2.wasm", "already bound");
    assert_eq!(cluster.run_json(command)["component"], first_component);
    cluster.assert_failure(command, "already bound");
    cluster.run("terminate counter");
    assert_ne!(cluster.run_json(command)["component"], first_component);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_last_of_concurrent_equal_deployments_finishes() {
    let cluster = TestCluster::start(1);
    let operator = Operator::new(&cluster.connect().await);
    let module = cluster.run("upload counter_v1.wasm").parse().unwrap();
    let start_deployment = async || {
        let (options, fingerprint) = (SpawnOptions::default(), Some("equal".to_owned()));
        let deployment = operator.deploy_with_fingerprint(
            "counter",
            module,
            &NoArguments {},
            options,
            fingerprint,
        );
        deployment.await.unwrap().1
    };
    let (first, second) = (start_deployment().await, start_deployment().await);
    for reservation in [&first, &second, &first] {
        let result = operator.finish_deployment("counter", reservation.clone()).await;
        assert_eq!(result.is_ok(), *reservation == second, "result={result:?}");
    }
    assert_eq!(cluster.run_json("list").as_array().unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn delayed_reservation_is_not_stored_after_its_deployment_has_finished() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    assert!(!reserve_name(&Operator::new(&cluster.connect().await), "counter").await);
}

#[tokio::test(flavor = "multi_thread")]
async fn reported_deployment_is_repeated_only_while_its_component_is_live() {
    let cluster = TestCluster::start(1);
    let operator = Operator::new(&cluster.connect().await);
    let module = cluster.run("upload counter_v1.wasm").parse().unwrap();
    let start_deployment = async |fingerprint: &str| {
        let (options, fingerprint) = (SpawnOptions::default(), Some(fingerprint.to_owned()));
        operator
            .deploy_with_fingerprint("counter", module, &NoArguments {}, options, fingerprint)
            .await
    };
    for _ in 0..2 {
        let (_, reservation) = start_deployment("equal").await.unwrap();
        operator.mark_deployment_reported("counter", reservation).await.unwrap();
    }
    cluster.run("terminate counter");
    for _ in 0..2 {
        let error = start_deployment("equal").await.err().expect("the deployment is refused");
        assert_contains(&error.to_string(), "add or change a label");
    }
    start_deployment("other").await.unwrap();
    assert_eq!(cluster.run_json("list").as_array().unwrap().len(), 1);
}

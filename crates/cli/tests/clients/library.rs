//! The Rust client.

use std::{collections::BTreeMap, time::Duration};

use serde::Serialize;
use serde_json::json;
use tokio::time::{sleep, timeout};
use vatwork_abi::{
    ModuleHash, Reason,
    services::{self, Placement, SpawnArguments},
};
use vatwork_api::ClientRequest;
use vatwork_client::{
    Cause, Cleanup, Client, Error, NoArguments, Operator, Reference, Session, SessionOptions,
    SessionPool, SpawnOptions,
};
use vatwork_types::{
    SessionId, ShardId,
    request::RequestError,
    session::{Capability, CommandId, SessionOperation},
};

use crate::http::HttpClient;
use crate::support::{CONDITION_TIMEOUT, TestCluster, assert_contains};

#[derive(Serialize)]
struct Echo<T> {
    value: T,
}

async fn deploy_component(cluster: &TestCluster, module: &str) -> (Client, Reference) {
    cluster.run(&format!("deploy target {module}.wasm"));
    let client = cluster.connect().await;
    let root = SessionPool::new(&client).get_named_root("target").await.unwrap();
    (client, root)
}

pub async fn wait_for_refusal(
    client: &Client,
    session: SessionId,
    operation: SessionOperation,
) -> RequestError {
    let request = ClientRequest::from_operation(session, operation);
    let poll_cluster = async {
        loop {
            if let Err(Error::Refused(error)) = client.send_request(request.clone()).await {
                return error;
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(120), poll_cluster).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn calls_run_once_in_order_while_each_node_is_killed_and_paused() {
    let cluster = TestCluster::start(3);
    let (client, counter) = deploy_component(&cluster, "counter_v1").await;
    let mut expected_totals = 1_u64..;
    let mut run_calls = async |inject_fault: &dyn Fn()| {
        let submit_call = |index| {
            if index == 1500 {
                inject_fault();
            }
            counter.call::<u64>("increment", &json!({"amount": 1}))
        };
        for call in (0..2000).map(submit_call).collect::<Vec<_>>() {
            assert_eq!(call.await.ok(), expected_totals.next());
        }
    };
    for node in cluster.nodes.get_node_ids() {
        run_calls(&|| cluster.nodes.kill_node(node).unwrap()).await;
        cluster.nodes.start_node(node).unwrap();
        cluster.nodes.wait_until_ready().unwrap();
        run_calls(&|| cluster.nodes.pause_node(node).unwrap()).await;
        run_calls(&|| cluster.nodes.resume_node(node).unwrap()).await;
    }
    assert_eq!(counter.call::<u64>("get", &NoArguments {}).await.unwrap(), 18_000);
    assert!(client.get_statistics().reconnect_count > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn overload_delays_calls_without_losing_or_reordering_them() {
    let cluster = TestCluster::start(1);
    let (client, _) = deploy_component(&cluster, "counter_v1").await;
    let options = SessionOptions { sheds_load: false, ..Default::default() };
    let counter =
        SessionPool::with_options(&client, options).get_named_root("target").await.unwrap();
    cluster.run("suspend target");
    let mut calls = Vec::new();
    while client.get_statistics().overload_count == 0 {
        assert!(calls.len() < 2_000_000, "the queue is unbounded");
        calls.extend((0..1000).map(|_| counter.call::<u64>("increment", &json!({"amount": 1}))));
        let _ = timeout(Duration::from_millis(200), calls.last_mut().unwrap().wait_for_ack()).await;
    }
    cluster.run("resume target");
    for (call, expected_total) in calls.into_iter().zip(1..) {
        assert_eq!(call.await.unwrap(), expected_total);
    }
}

#[tokio::test]
async fn shed_calls_are_refused_and_only_the_others_run_in_order() {
    let cluster = TestCluster::start(1);
    let (client, counter) = deploy_component(&cluster, "counter_v1").await;
    let shard = Some(counter.get_session().get_id().shard);
    let options = SessionOptions { shard, sheds_load: true, ..Default::default() };
    let counter = client.open_session(options).await.unwrap().import_name("target").await.unwrap();
    cluster.run("suspend target");
    let submit_call = |_| counter.call::<u64>("increment", &json!({"amount": 1}));
    let mut saved_calls = Vec::new();
    // On a slow machine, the shard also sheds calls before the queue is full.
    while saved_calls.len() < 16_384 {
        for mut call in (0..5000).map(submit_call).collect::<Vec<_>>() {
            match call.wait_for_ack().await {
                Ok(()) => saved_calls.push(call),
                Err(Error::Overloaded { retry_after, .. }) if !retry_after.is_zero() => {}
                Err(error) => panic!("expected a refusal with a retry hint, not error={error}"),
            }
        }
    }

    // The client holds at most 64 MiB of one method's calls, and refuses the others itself.
    let (arguments, root) = (Echo { value: "x".repeat(1_000_000) }, &counter);
    let large_calls = Vec::from_iter((0..100).map(|_| root.call::<u64>("get", &arguments)));
    assert_eq!(large_calls.iter().filter(|call| call.get_sequence().is_some()).count(), 67);
    for call in large_calls {
        let expected =
            if call.get_sequence().is_some() { Cause::QueueBytes } else { Cause::ClientQueue };
        assert!(
            matches!(call.await, Err(Error::Overloaded { overload, .. }) if overload.cause == expected)
        );
    }

    cluster.run("resume target");
    assert_eq!(saved_calls.len(), 16_384);
    for (call, expected_total) in saved_calls.into_iter().zip(1..) {
        assert_eq!(call.await.unwrap(), expected_total);
    }
    assert_eq!(submit_call(0).await.unwrap(), 16_385);
}

#[tokio::test]
async fn cause_of_a_refusal_reaches_the_command_line_http_and_metrics() {
    let cluster = TestCluster::start(1);
    let (client, counter) = deploy_component(&cluster, "counter_v1").await;
    let component = counter.identify().await.unwrap();
    cluster.run("suspend target");
    // Each session has a limit of its own, so it takes many to fill the target's queue.
    let mut sessions = Vec::new();
    'fill: loop {
        let options =
            SessionOptions { shard: Some(component.shard), sheds_load: true, ..Default::default() };
        let root = client.open_session(options).await.unwrap().import_name("target").await.unwrap();
        sessions.push(root.get_session().clone());
        let sends =
            Vec::from_iter((0..8000).map(|_| root.send("increment", &json!({"amount": 1}))));
        for (index, result) in futures::future::join_all(sends).await.into_iter().enumerate() {
            if index == 0 && result.is_err() {
                break 'fill;
            }
        }
    }
    cluster.assert_failure(
        "call target get --timeout 3",
        &format!("cause=queue_bytes component={component}"),
    );
    let http = HttpClient::new(&cluster, 1);
    let error = &http.post_json("components/target/call/get", json!({}), 429)["error"];
    assert_eq!(
        (&error["overload_cause"], &error["overloaded_component"]),
        (&json!("queue_bytes"), &json!(component))
    );
    let metrics = http.send_request("GET", "../metrics", &[]).1;
    let series =
        format!("overload_refusal_count{{shard=\"{}\",cause=\"queue_bytes\"}} ", component.shard);
    assert!(metrics.contains(&series) && !metrics.contains(&format!("{series}0")), "{metrics}");
}

#[tokio::test]
async fn resumed_session_fetches_the_result_of_a_saved_call() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    cluster.run("suspend counter");
    let (id, name, sequence) = {
        let options = SessionOptions { cleanup: Cleanup::Manual, ..Default::default() };
        let session = cluster.connect().await.open_session(options).await.unwrap();
        let counter = session.import_name("counter").await.unwrap();
        let mut call = counter.call::<u64>("increment", &json!({"amount": 4}));
        call.wait_for_ack().await.unwrap();
        (session.get_id(), counter.get_name(), call.get_sequence().unwrap())
    };
    cluster.nodes.restart_node(cluster.nodes.get_node_ids()[0]).unwrap();
    cluster.nodes.wait_until_ready().unwrap();
    cluster.run("resume counter");

    let session = cluster.connect().await.resume_session(id).await.unwrap();
    assert_eq!(session.fetch_result::<u64>(CommandId::Sequence(sequence)).await.unwrap(), 4);
    let counter = session.restore_reference(name);
    assert_eq!(counter.call::<u64>("increment", &json!({"amount": 1})).await.unwrap(), 5);
    session.discard_results(1..sequence + 1).await.unwrap();
    let result = session.fetch_result::<u64>(CommandId::Sequence(sequence)).await;
    assert!(matches!(result, Err(Error::Refused(RequestError::NoStoredResult))));
}

#[tokio::test]
async fn dropping_frees_results_references_and_the_session() {
    let cluster = TestCluster::start(1);
    let (client, catalog) = deploy_component(&cluster, "test_catalog").await;
    let session = catalog.get_session().get_id();
    let create_product =
        |stock: u32| catalog.call::<Reference>("create_product", &json!({"stock": stock}));
    // The original is dropped while its name is on the way back in a result.
    let value = create_product(1).await.unwrap();
    let echo = catalog.call::<Reference>("echo_value", &Echo { value });
    let dropped_name = create_product(2).await.unwrap().get_name();

    let refusal =
        wait_for_refusal(&client, session, SessionOperation::Identify(dropped_name)).await;
    assert_contains(&refusal.to_string(), &dropped_name.to_string());
    let fetch = SessionOperation::Fetch(CommandId::Sequence(echo.get_sequence().unwrap()));
    let product = echo.await.unwrap();
    assert_eq!(wait_for_refusal(&client, session, fetch).await, RequestError::NoStoredResult);
    assert_eq!(product.call::<u32>("get_stock", &NoArguments {}).await.unwrap(), 1);

    drop((catalog, product));
    let refusal = wait_for_refusal(&client, session, SessionOperation::KeepAlive).await;
    assert_eq!(refusal, RequestError::UnknownSession { session });
}

#[tokio::test]
async fn invalid_call_does_not_block_its_session() {
    let cluster = TestCluster::start(1);
    let (client, foreign_root) = deploy_component(&cluster, "test_catalog").await;
    // On a slow machine, the large calls below overload the component.
    let options = SessionOptions { sheds_load: false, ..Default::default() };
    let catalog =
        SessionPool::with_options(&client, options).get_named_root("target").await.unwrap();
    let forged = catalog.get_session().restore_reference("object:1.999".parse().unwrap());
    // Each refusal is read before the next call, which would otherwise be refused as its successor.
    let expect_error = async |call: vatwork_client::Pending<()>, expected_cause| {
        assert_contains(&call.await.unwrap_err().to_string(), expected_cause);
    };
    let method = "echo_value";
    expect_error(catalog.call(method, &Echo { value: foreign_root }), "belongs to session").await;
    expect_error(catalog.call(method, &Echo { value: forged }), "object:1.999").await;
    expect_error(catalog.call(method, &Echo { value: "x".repeat(1 << 20) }), "body_bytes").await;
    expect_error(catalog.call(method, &Echo { value: 1 }), "cannot decode the result").await;
    let value = "x".repeat(1_000_000);
    let calls: Vec<_> =
        (0..40).map(|_| catalog.call::<String>("echo_value", &Echo { value: &value })).collect();
    for call in calls {
        assert!(call.await.unwrap() == value);
    }
}

#[tokio::test]
async fn call_to_an_unresolved_promise_reaches_its_result() {
    let cluster = TestCluster::start(1);
    let (_client, catalog) = deploy_component(&cluster, "test_catalog").await;
    cluster.run("suspend target");
    let mut creation = catalog.call_pipelined::<Reference>("create_product", &json!({"stock": 9}));
    let promise = creation.get_promise().await.unwrap();
    let mut stock = promise.call::<u32>("get_stock", &NoArguments {});
    stock.wait_for_ack().await.unwrap();
    cluster.run("resume target");
    assert_eq!(stock.await.unwrap(), 9);
    assert_eq!(promise.watch::<Reference>().await.unwrap(), creation.await.unwrap());
}

#[tokio::test]
async fn upgrade_is_distinguishable_from_termination() {
    let cluster = TestCluster::start(1);
    let (client, probe) = deploy_component(&cluster, "test_probe").await;
    let termination = probe.monitor();
    let deferred = probe.call::<()>("run", &json!({"actions": [{"Defer": 1}]}));
    probe.call::<()>("run", &json!({"actions": []})).await.unwrap();
    cluster.run("upgrade target test_probe.wasm");
    let error = deferred.await.unwrap_err();
    assert!(matches!(error.get_reason(), Some(Reason::Upgraded { incarnation: 1, .. })), "{error}");

    Operator::new(&client).terminate(probe.identify().await.unwrap(), "done").await.unwrap();
    assert!(probe.check_proof(&termination.await.unwrap()).await.unwrap());
}

/// A partitioned cluster in which the leader of `session` has not learned of `new_shard`.
struct LaggingLeader {
    cluster: TestCluster,
    operator: Operator,
    module: ModuleHash,
    session: Session,
    spawner: Reference,
    new_shard: ShardId,
}

async fn create_shard_during_partition() -> LaggingLeader {
    let cluster = TestCluster::start_with(6, |options| {
        options.is_partitionable = true;
        // With five voters, the control group would share a node with every shard.
        options.node_arguments.push("--extra-control-voters=false".into());
    });
    let module = cluster.run("upload counter_v1.wasm").parse().unwrap();
    let operator = Operator::new(&cluster.connect().await);
    let shards = operator.get_client().get_topology().shards.clone();
    let control_nodes = &shards[&ShardId::CONTROL].replicas;
    let (&lagging_shard, route) = (shards.iter())
        .find(|(_, route)| route.replicas.iter().all(|node| !control_nodes.contains(node)))
        .unwrap();
    let session = operator.get_pool().get_session(lagging_shard).await.unwrap();
    let spawner = session.import(Capability::Spawner).await.unwrap();
    let options = SpawnOptions { session: Some(session.clone()), ..Default::default() };
    operator.spawn(module, &NoArguments {}, options).await.unwrap();

    cluster.nodes.partition(control_nodes, &route.replicas).unwrap();
    let new_shard = operator.create_shard("new", true).await.unwrap();
    LaggingLeader { cluster, operator, module, session, spawner, new_shard }
}

async fn heal_partitions_after_delay(cluster: &TestCluster) {
    sleep(Duration::from_secs(1)).await;
    cluster.nodes.heal_partitions().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn spawn_into_a_new_shard_waits_for_a_leader_whose_map_lags() {
    let LaggingLeader { cluster, operator, module, session, new_shard, .. } =
        create_shard_during_partition().await;
    let placement = Placement::Shard(new_shard.0);
    let options = SpawnOptions { placement, session: Some(session), ..Default::default() };
    let (deployment, ()) = tokio::join!(
        operator.spawn(module, &NoArguments {}, options),
        heal_partitions_after_delay(&cluster)
    );
    assert_eq!(deployment.unwrap().component.shard, new_shard);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn spawn_into_a_propagated_shard_needs_no_retry() {
    let LaggingLeader { cluster, operator, module, session, spawner, new_shard } =
        create_shard_during_partition().await;
    let arguments = SpawnArguments {
        module,
        arguments: session.encode_value(&NoArguments {}).unwrap(),
        labels: BTreeMap::new(),
        placement: Placement::Shard(new_shard.0),
        key: None,
    };
    let spawn_once = async {
        operator.wait_for_shard_propagation(new_shard, CONDITION_TIMEOUT).await.unwrap();
        spawner.call::<BTreeMap<String, Reference>>(services::SPAWN, &arguments).await.unwrap()
    };
    let (spawned, ()) = tokio::join!(spawn_once, heal_partitions_after_delay(&cluster));
    assert_eq!(spawned["root"].identify().await.unwrap().shard, new_shard);
}

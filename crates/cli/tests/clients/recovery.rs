//! What a Rust session's earlier and concurrent processes can rely on.

use std::time::Duration;

use serde_json::json;
use tokio::time::{sleep, timeout};
use vatwork_client::{
    Cleanup, CommandId, Error, NoArguments, Reference, RequestError, Session, SessionOptions,
    types::session::{Command, SessionOperation},
};

use crate::{library::wait_for_refusal, support::TestCluster};

fn create_options(cleanup: Cleanup) -> SessionOptions {
    SessionOptions { key: Some("payments".into()), cleanup, ..Default::default() }
}

async fn increment_with_key(counter: &Reference, key: &str) -> u64 {
    let session = counter.get_session();
    let command = Command::Call {
        target: counter.get_name(),
        method: "increment".into(),
        arguments: session.encode_value(&json!({"amount": 1})).unwrap(),
        names_promise: false,
    };
    let outcome = session.submit_raw_command(Some(key.into()), command).await.unwrap();
    session.decode_value(&outcome.unwrap()).unwrap()
}

/// Returns the call's sequence number.
async fn increment_counter(session: &Session) -> u64 {
    let counter = session.import_name("counter").await.unwrap();
    let call = counter.call::<u64>("increment", &json!({"amount": 1}));
    let sequence = call.get_sequence().unwrap();
    call.await.unwrap();
    sequence
}

#[tokio::test]
async fn number_of_an_unsaved_call_is_not_reused_by_later_processes() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    let client = cluster.connect().await;
    let mut session = client.open_session(create_options(Cleanup::Manual)).await.unwrap();
    let (mut saved_sequences, mut unsaved_sequences) = (Vec::new(), Vec::new());
    for is_resumed in [true, false, true] {
        saved_sequences.push(increment_counter(&session).await);
        unsaved_sequences.push(session.get_sequence_end());
        session = match is_resumed {
            true => client.resume_session(session.get_id()).await.unwrap(),
            false => client.open_session(create_options(Cleanup::Manual)).await.unwrap(),
        };
    }
    increment_counter(&session).await;
    for (sequence, total) in saved_sequences.into_iter().zip(1..) {
        assert_eq!(
            session.fetch_result::<u64>(CommandId::Sequence(sequence)).await.unwrap(),
            total
        );
    }
    for sequence in unsaved_sequences {
        let result = session.fetch_result::<u64>(CommandId::Sequence(sequence)).await;
        assert!(matches!(result, Err(Error::Refused(RequestError::NoStoredResult))), "{result:?}");
    }
}

#[tokio::test]
async fn number_of_an_ended_session_is_refused_by_its_successor() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    let client = cluster.connect().await;
    let ended = client.open_session(create_options(Cleanup::Manual)).await.unwrap();
    let sequence = increment_counter(&ended).await;
    cluster.run(&format!("session close {}", ended.get_id()));

    let successor = client.open_session(create_options(Cleanup::Manual)).await.unwrap();
    increment_counter(&successor).await;
    let result = successor.fetch_result::<u64>(CommandId::Sequence(sequence)).await;
    assert!(matches!(result, Err(Error::ForeignSequence { .. })), "{result:?}");
}

#[tokio::test]
async fn automatic_cleanup_leaves_a_keyed_session_to_its_other_processes() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    cluster.run("deploy catalog test_catalog.wasm");
    let (client, options) = (cluster.connect().await, create_options(Cleanup::Automatic));
    let owner = client.open_session(options.clone()).await.unwrap();
    let joined = client.join_session(options).await.unwrap();
    let counter = joined.import_name("counter").await.unwrap();
    assert_eq!(increment_with_key(&owner.import_name("counter").await.unwrap(), "a").await, 1);
    let catalog = owner.import_name("catalog").await.unwrap();
    let product: Reference = catalog.call("create_product", &json!({"stock": 1})).await.unwrap();
    assert_eq!(product.call::<u32>("get_stock", &NoArguments {}).await.unwrap(), 1);

    let identify = SessionOperation::Identify(product.get_name());
    drop((owner, catalog, product));
    let refusal = wait_for_refusal(&client, joined.get_id(), identify).await;
    assert!(matches!(refusal, RequestError::Invalid { .. }), "{refusal:?}");
    assert_eq!(increment_with_key(&counter, "a").await, 1);
    assert_eq!(increment_with_key(&counter, "b").await, 2);
}

#[tokio::test]
async fn dropping_every_handle_cancels_no_call() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy counter counter_v1.wasm");
    let node = cluster.nodes.get_node_ids()[0];
    let session = cluster.connect().await.open_session(create_options(Cleanup::Manual)).await;
    let counter = session.unwrap().import_name("counter").await.unwrap();
    cluster.nodes.kill_node(node).unwrap();
    for _ in 0..10 {
        drop(counter.call::<u64>("increment", &json!({"amount": 1})));
    }
    drop(counter);
    cluster.nodes.start_node(node).unwrap();
    cluster.nodes.wait_until_ready().unwrap();
    let wait_for_total = async {
        while cluster.run_json(r#"call counter increment {"amount":0}"#) != 10 {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(60), wait_for_total).await.unwrap();
}

#[tokio::test]
async fn manual_session_can_release_a_name_before_it_discards_its_result() {
    let cluster = TestCluster::start(1);
    cluster.run("deploy catalog test_catalog.wasm");
    let session = cluster.connect().await.open_session(create_options(Cleanup::Manual)).await;
    let session = session.unwrap();
    let catalog = session.import_name("catalog").await.unwrap();
    let product: Reference = catalog.call("create_product", &json!({"stock": 1})).await.unwrap();
    session.release(vec![product.get_name()]).await.unwrap();
    session.discard_results(0..session.get_sequence_end()).await.unwrap();
    let result = product.identify().await;
    assert!(matches!(result, Err(Error::Refused(RequestError::Invalid { .. }))), "{result:?}");
}

//! The limits of `docs/limits.md` that a client can reach, at each limit and just above it.

mod connections;

use std::fs;

use futures::{StreamExt, stream};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::json;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};
use vatwork_abi::{Value, limits::*};
use vatwork_api::{
    ClientFrame, ClientRequest, MAX_FRAME_BYTES, MAX_FRAME_REQUEST_COUNT, TLS_SERVER_NAME,
    json::MAX_JSON_BYTES,
    proto::{self, gateway_client::GatewayClient},
};
use vatwork_client::{Cleanup, Client, Reference, SessionOptions};
use vatwork_types::{
    NodeId, TraceId,
    control::ControlRequest,
    request::{RequestBody, Response},
    session::{Command, CommandId, SessionOperation},
};

use crate::{
    http::HttpClient,
    support::{TestCluster, assert_contains},
};

/// The bound of the node's peak resident memory.
const MAX_RESIDENT_MIB: u64 = 312;
/// The node's `RLIMIT_DATA`, which only protects the machine. It also counts 200 to 300 MiB of
/// writable pages that are not resident, such as stacks and the allocator's returned pages.
const DATA_LIMIT_MIB: u64 = 1024;

/// Starts a node in which an allocation beyond [`DATA_LIMIT_MIB`] fails, which aborts it, and
/// deploys `module` as `subject`.
fn start_capped_node(module: &str) -> TestCluster {
    let cluster = TestCluster::start_with(1, |options| {
        // The number of threads, and so of stacks, must not depend on the machine.
        options.node_arguments.push("--core-count=4".into());
    });
    let pid = Pid::from_raw(cluster.nodes.get_pid(NodeId(1)).unwrap().cast_signed());
    let limit_bytes = Some(DATA_LIMIT_MIB << 20);
    prlimit(pid, Resource::Data, Rlimit { current: limit_bytes, maximum: limit_bytes }).unwrap();
    cluster.run(&format!("deploy subject {module}"));
    cluster
}

/// Imports the root of `subject` into a new session.
async fn import_root(cluster: &TestCluster) -> (Client, Reference) {
    let client = cluster.connect().await;
    let session = client.open_session(SessionOptions::default()).await.unwrap();
    (client, session.import_name("subject").await.unwrap())
}

fn check_peak_memory(cluster: &TestCluster) {
    let pid = cluster.nodes.get_pid(NodeId(1)).expect("the node is running");
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let field = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
    let peak_mib = field.parse::<u64>().unwrap() >> 10;
    println!("peak_mib={peak_mib}");
    assert!(peak_mib <= MAX_RESIDENT_MIB);
}

async fn open_channel(cluster: &TestCluster) -> Channel {
    let config = cluster.load_config();
    let certificate = Certificate::from_pem(&config.ca_certificate);
    let tls = ClientTlsConfig::new().ca_certificate(certificate).domain_name(TLS_SERVER_NAME);
    let endpoint = Endpoint::from_shared(format!("https://{}", config.endpoints[0])).unwrap();
    endpoint.tls_config(tls).unwrap().connect().await.unwrap()
}

/// Sends one frame on a new connection, and leaves the stream open.
async fn send_frame(
    cluster: &TestCluster,
    requests: Vec<ClientRequest>,
) -> tonic::Streaming<proto::ServerFrame> {
    let config = cluster.load_config();
    let channel = open_channel(cluster).await;
    let frame = proto::ClientFrame::from(ClientFrame { requests: (0..).zip(requests).collect() });
    let mut request = tonic::Request::new(stream::iter([frame]).chain(stream::pending()));
    request
        .metadata_mut()
        .insert("authorization", format!("Bearer {}", config.token).parse().unwrap());
    GatewayClient::new(channel).exchange(request).await.unwrap().into_inner()
}

fn create_upload(byte_count: usize) -> ClientRequest {
    ClientRequest::Routed(RequestBody::Control(ControlRequest::PutModule {
        wasm: vec![0; byte_count].into(),
    }))
}

fn create_keyed_request(
    session: &vatwork_client::Session,
    operation: SessionOperation,
) -> ClientRequest {
    let options = vatwork_types::session::RequestOptions {
        key_deadline: session.get_key_deadline(),
        ..Default::default()
    };
    ClientRequest::with_options(session.get_id(), options, operation)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn grpc_accepts_each_limit_and_refuses_one_more() {
    let cluster = start_capped_node("counter_v1.wasm");
    let (client, root) = import_root(&cluster).await;
    let target = root.get_name();
    let create_send = |[key_bytes, method_bytes, body_bytes, slot_count]: [usize; 4]| {
        let arguments = Value { body: vec![0; body_bytes], slots: vec![target; slot_count] };
        let command = Command::Send { target, method: "m".repeat(method_bytes), arguments };
        let id = CommandId::Key("k".repeat(key_bytes));
        create_keyed_request(
            root.get_session(),
            SessionOperation::Submit { id, trace: TraceId(1), command },
        )
    };
    for excess in [0, 1] {
        for (request, limit) in [
            (create_send([MAX_KEY_BYTES + excess, 1, 1, 0]), MAX_KEY_BYTES),
            (create_send([2 + excess, MAX_IDENTIFIER_BYTES + excess, 1, 0]), MAX_IDENTIFIER_BYTES),
            (create_send([4 + excess, 1, MAX_BODY_BYTES + excess, 0]), MAX_BODY_BYTES),
            (create_send([6 + excess, 1, 1, MAX_SLOT_COUNT + excess]), MAX_SLOT_COUNT),
            (create_upload(MAX_MODULE_BYTES + excess), MAX_MODULE_BYTES),
        ] {
            let error = client.send_request(request).await.err();
            assert_eq!(error.is_some(), excess == 1, "limit={limit} error={error:?}");
            error.inspect(|error| assert_contains(&error.to_string(), &format!("={}", limit + 1)));
        }
        let request =
            ClientRequest::from_operation(root.get_session().get_id(), SessionOperation::KeepAlive);
        let mut frames =
            send_frame(&cluster, vec![request; MAX_FRAME_REQUEST_COUNT + excess]).await;
        assert_eq!(frames.message().await.is_err(), excess == 1);
    }
    let mut frames = send_frame(&cluster, vec![create_upload(MAX_FRAME_BYTES)]).await;
    assert_eq!(frames.message().await.unwrap_err().code(), tonic::Code::OutOfRange);
    check_peak_memory(&cluster);
}

#[test]
fn http_accepts_each_limit_and_refuses_one_more() {
    let cluster = start_capped_node("counter_v1.wasm");
    let client = HttpClient::new(&cluster, 1);
    let session = client.post_json("sessions", json!({}), 200)["session"].take();
    let session = format!("sessions/{}", session.as_str().unwrap());
    let root =
        client.post_json(&format!("{session}/import/subject"), json!({}), 200)["result"].take();
    let path = format!("{session}/references/{}/send/", root["$ref"].as_str().unwrap());
    for excess in [0, 1] {
        let depth = MAX_NESTING_DEPTH + excess;
        for (method_bytes, body, refusal) in [
            (MAX_IDENTIFIER_BYTES + excess, "0".to_owned(), 400),
            (1, "[".repeat(depth) + &"]".repeat(depth), 413),
            // The CBOR header of this text takes 5 bytes.
            (1, json!("x".repeat(MAX_BODY_BYTES - 5 + excess)).to_string(), 413),
            (1, json!(vec![&root; MAX_SLOT_COUNT + excess]).to_string(), 413),
            (1, " ".repeat(MAX_JSON_BYTES - 1 + excess) + "0", 413),
        ] {
            let file = format!("@{}", cluster.write_file("body.json", body));
            let path = path.clone() + &"m".repeat(method_bytes);
            let (status, response) = client.send_request("POST", &path, &["--data-binary", &file]);
            assert_eq!(status, [200, refusal][excess], "{response}");
        }
    }
    check_peak_memory(&cluster);
}

/// Returns a call to the recorder `root` whose result has 1 MB.
async fn prepare_large_read(root: &Reference) -> Command {
    let _: (u64, u32) =
        root.call("record_message", &json!({"message": "x".repeat(1_000_000)})).await.unwrap();
    let arguments = vatwork_abi::codec::encode_value(&json!({"start": 0, "end": 1})).unwrap();
    Command::Call {
        target: root.get_name(),
        method: "list_deliveries".into(),
        arguments,
        names_promise: false,
    }
}

/// Together they ask for 16 GB of responses.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn clients_that_never_read_do_not_exhaust_memory() {
    let cluster = start_capped_node("delivery_recorder.wasm");
    let (_client, root) = import_root(&cluster).await;
    let (session, command) = (root.get_session(), prepare_large_read(&root).await);
    session.submit_raw_command(Some("large".into()), command).await.unwrap().unwrap();

    let fetch = ClientRequest::from_operation(
        session.get_id(),
        SessionOperation::Fetch(CommandId::Key("large".into())),
    );
    let streams = (0..32).map(|_| send_frame(&cluster, vec![fetch.clone(); 512]));
    let mut streams = futures::future::join_all(streams).await;
    for stream in &mut streams {
        stream.message().await.unwrap();
    }
    // The session serves its requests in order, so this follows the last response.
    let (index, _): (u64, u32) =
        root.call("record_message", &json!({"message": ""})).await.unwrap();
    assert_eq!(index, 1);
    check_peak_memory(&cluster);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn results_that_are_never_discarded_do_not_exhaust_memory() {
    let cluster = start_capped_node("delivery_recorder.wasm");
    let (client, root) = import_root(&cluster).await;
    let (session, command) = (root.get_session(), prepare_large_read(&root).await);
    let send_operation = async |operation| {
        let request = create_keyed_request(session, operation);
        let response = client.send_request(request).await.unwrap();
        assert!(matches!(response, Response::Settled(Ok(value)) if value.body.len() > 1_000_000));
    };
    // The library owns the session's sequence numbers, and results with keys are never discarded.
    for index in 2..MAX_RESIDENT_MIB + 300 {
        let (id, command) = (CommandId::Key(index.to_string()), command.clone());
        send_operation(SessionOperation::Submit { id, trace: TraceId(1), command }).await;
    }
    send_operation(SessionOperation::Fetch(CommandId::Key("2".into()))).await;
    check_peak_memory(&cluster);
}

#[tokio::test]
async fn repeated_watches_of_a_large_outcome_stop_at_the_sessions_quota() {
    let cluster = start_capped_node("delivery_recorder.wasm");
    let client = cluster.connect().await;
    let options = SessionOptions { cleanup: Cleanup::Manual, ..Default::default() };
    let session = client.open_session(options).await.unwrap();
    let read = prepare_large_read(&session.import_name("subject").await.unwrap()).await;
    let Command::Call { target, method, arguments, .. } = read else { unreachable!() };
    let call = Command::Call { target, method, arguments, names_promise: true };
    let promise = session.submit_raw_command(None, call).get_promise().await.unwrap().get_name();
    let command = Command::Watch { promise };
    let mut result_count = 0;
    let error = loop {
        match session.submit_raw_command(None, command.clone()).await {
            Ok(_) => result_count += 1,
            Err(error) => break error,
        }
        assert!(result_count < 300);
    };
    assert_contains(&error.to_string(), "exceeds session_quota_bytes=268435456");
    session.discard_results(0..session.get_sequence_end()).await.unwrap();
    session.submit_raw_command(None, command).await.unwrap().unwrap();
    check_peak_memory(&cluster);
}

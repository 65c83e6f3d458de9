//! Connections that hold a node's memory or file descriptors and make no progress.

use std::{convert::Infallible, fs, net::TcpStream, os::unix::fs::PermissionsExt};

use axum::{
    body::{Body, Bytes},
    http,
};
use futures::{StreamExt, channel::oneshot, future::join_all, stream};
use serde_json::json;
use tonic::codegen::Service;
use vatwork_launcher::ClusterDirectory;
use vatwork_types::NodeId;

use super::{check_peak_memory, import_root, open_channel, start_capped_node};
use crate::{
    http::HttpClient,
    support::{BINARY, TestCluster},
};

const STREAM_COUNT: usize = 96;
const FRAME_BYTES: u32 = 8 << 20;
const EXCHANGE_PATH: &str = "/vatwork.v1.Gateway/Exchange";

/// Posts `bytes` on a new connection and never ends the body. Returns once they are sent or the
/// request has failed, with what keeps the request open.
async fn post_endless_body(cluster: &TestCluster, path: &str, bytes: Bytes) -> impl Sized + use<> {
    let (config, mut channel) = (cluster.load_config(), open_channel(cluster).await);
    let (sent_signal, sent) = oneshot::channel::<()>();
    let chunks = (0..bytes.len()).step_by(64 << 10).map(move |start| {
        Ok::<_, Infallible>(bytes.slice(start..bytes.len().min(start + (64 << 10))))
    });
    let body = stream::iter(chunks).chain(stream::once(async {
        drop(sent_signal);
        std::future::pending().await
    }));
    let request = http::Request::post(path)
        .header("authorization", format!("Bearer {}", config.token))
        .body(tonic::body::Body::new(Body::from_stream(body)));
    std::future::poll_fn(|context| channel.poll_ready(context)).await.unwrap();
    let response = channel.call(request.unwrap());
    // The signal is also dropped if the node resets the stream.
    _ = sent.await;
    (channel, response)
}

/// A gRPC message that holds one unknown field, and so counts as an empty frame.
fn create_padded_frame() -> Bytes {
    let mut bytes = vec![0];
    bytes.extend(FRAME_BYTES.to_be_bytes());
    // Field 15 with a length, which takes 4 bytes as a varint.
    bytes.push(15 << 3 | 2);
    let length = FRAME_BYTES - 5;
    bytes.extend([0, 7, 14].map(|shift| (length >> shift) as u8 | 0x80));
    bytes.push((length >> 21) as u8);
    bytes.resize(5 + FRAME_BYTES as usize, 1);
    bytes.into()
}

async fn check_large_call_succeeds(cluster: &TestCluster) {
    let (_client, root) = import_root(cluster).await;
    let arguments = json!({"message": "x".repeat(1_000_000)});
    let _: (u64, u32) = root.call("record_message", &arguments).await.unwrap();
    check_peak_memory(cluster);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn unfinished_frames_and_bodies_neither_exhaust_memory_nor_block_another_token() {
    let mut cluster = start_capped_node("delivery_recorder.wasm");
    let operator_config_path = cluster.config_path.clone();
    cluster.switch_to_new_token("prometheus", "--monitoring");
    let frame = create_padded_frame();
    let requests = [(EXCHANGE_PATH, frame.len() - 1), ("/v1/sessions", 2_000_000)];
    let requests = requests.iter().cycle().take(2 * STREAM_COUNT);
    let _requests = join_all(
        requests.map(|&(path, length)| post_endless_body(&cluster, path, frame.slice(..length))),
    )
    .await;
    cluster.config_path = operator_config_path;
    check_large_call_succeeds(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn idle_streams_keep_no_buffer_of_an_earlier_frame() {
    let cluster = start_capped_node("delivery_recorder.wasm");
    let (frame, mut requests) = (create_padded_frame(), Vec::new());
    for _ in 0..STREAM_COUNT {
        requests.push(post_endless_body(&cluster, EXCHANGE_PATH, frame.clone()).await);
    }
    check_large_call_succeeds(&cluster).await;
}

#[test]
fn idle_connections_without_credentials_lock_out_neither_clients_nor_peers_nor_storage() {
    const FILE_LIMIT: usize = 512;
    vatwork_node::raise_file_limit();
    let directory = tempfile::tempdir().unwrap();
    let script = directory.path().join("vatwork");
    fs::write(&script, format!("#!/bin/sh\nulimit -n {FILE_LIMIT}\nexec '{BINARY}' \"$@\"\n"))
        .unwrap();
    fs::set_permissions(&script, fs::Permissions::from_mode(0o700)).unwrap();
    let cluster = TestCluster::start_with(2, |options| options.binary = script);
    let node = NodeId(1);
    let cluster_directory = ClusterDirectory::new(cluster.get_path("cluster"));
    let config = cluster_directory.load_node_config(node).unwrap();

    let addresses = [&config.client_address, &config.peer_listen_address];
    let addresses = addresses.iter().cycle().take(2 * FILE_LIMIT);
    let _connections =
        Vec::from_iter(addresses.map(|address| TcpStream::connect(address.as_str()).unwrap()));
    // The timeout is below that of a connection without a token.
    let response =
        HttpClient::new(&cluster, 1).send_request("GET", "../healthz", &["--max-time", "25"]);
    assert_eq!(response.0, 200);
    let pid = cluster.nodes.get_pid(node).unwrap();
    let file_count = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count();
    assert!(file_count < FILE_LIMIT / 2, "file_count={file_count}");

    cluster.nodes.restart_node(NodeId(2)).unwrap();
    cluster.run("deploy counter counter_v1.wasm");
    assert_eq!(cluster.run_json(r#"call counter increment {"amount":1}"#), 1);
}

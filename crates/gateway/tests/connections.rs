//! Timeouts and limits of connections, as a client that stops halfway sees them.

#[allow(dead_code, reason = "other tests use the rest")]
mod support;

use std::{sync::Arc, time::Duration};

use rustls::pki_types::{CertificateDer, pem::PemObject};
use support::{DELAYED_PATH, LARGE_BODY_BYTES, LIMITS, UNANSWERED_PATH, start_gateway};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time,
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use vatwork_api::{ClientConfig, MAX_HTTP2_FRAME_BYTES, TLS_SERVER_NAME};
use vatwork_types::cluster_map::Grant;

type Connection = TlsStream<TcpStream>;

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// Besides their own limit, handshakes can use half of the unused limit of other connections.
const MAX_HANDSHAKE_COUNT: usize = LIMITS.unauthenticated_count + LIMITS.authenticated_count / 2;

async fn connect_tls(config: &ClientConfig) -> Connection {
    let socket = TcpStream::connect(&config.endpoints[0]).await.unwrap();
    perform_handshake(config, socket, b"http/1.1").await
}

async fn perform_handshake(
    config: &ClientConfig,
    socket: TcpStream,
    protocol: &[u8],
) -> Connection {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(config.ca_certificate.as_bytes()).unwrap()).unwrap();
    #[allow(deprecated, reason = "ring is the only provider that is built")]
    let mut tls =
        rustls::ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    tls.alpn_protocols = vec![protocol.to_vec()];
    let name = TLS_SERVER_NAME.try_into().unwrap();
    TlsConnector::from(Arc::new(tls)).connect(name, socket).await.unwrap()
}

fn create_head(config: &ClientConfig, request_line: &str, body_length: usize) -> String {
    let authorization = format!("Authorization: Bearer {}", config.token);
    format!("{request_line} HTTP/1.1\r\n{authorization}\r\nContent-Length: {body_length}\r\n\r\n")
}

/// Makes one authenticated request, whose response has no body.
async fn check_serves(connection: &mut Connection, config: &ClientConfig) {
    connection.write_all(create_head(config, "HEAD /v1/openapi.yaml", 0).as_bytes()).await.unwrap();
    let mut response = Vec::new();
    while !response.ends_with(b"\r\n\r\n") {
        response.push(connection.read_u8().await.unwrap());
    }
    assert!(response.starts_with(b"HTTP/1.1 200"), "{}", response.escape_ascii());
}

async fn connect_authenticated(config: &ClientConfig) -> Connection {
    let mut connection = connect_tls(config).await;
    check_serves(&mut connection, config).await;
    connection
}

/// Lets the gateway, which shares the runtime, see `duration` pass.
async fn skip_time(duration: Duration) {
    time::sleep(Duration::from_millis(100)).await;
    time::pause();
    time::sleep(duration).await;
    time::resume();
}

/// Returns what arrives before the gateway closes `connection`.
async fn read_until_closed(mut connection: impl AsyncRead + Unpin) -> String {
    let mut bytes = Vec::new();
    let result = time::timeout(Duration::from_secs(20), connection.read_to_end(&mut bytes)).await;
    assert!(result.is_ok(), "the connection is still open");
    String::from_utf8_lossy(&bytes).into_owned()
}

#[tokio::test]
async fn unauthenticated_connections_evict_only_each_other() {
    let config = start_gateway(Grant::Operator).await.config;
    let mut authenticated = connect_authenticated(&config).await;
    let mut idle_connections = Vec::new();
    for _ in 0..2 * LIMITS.authenticated_count {
        idle_connections.push(TcpStream::connect(&config.endpoints[0]).await.unwrap());
    }
    connect_authenticated(&config).await;
    check_serves(&mut authenticated, &config).await;
    for connection in idle_connections.drain(..).rev().skip(MAX_HANDSHAKE_COUNT) {
        read_until_closed(connection).await;
    }
}

#[tokio::test]
async fn authenticated_connection_beyond_the_limit_replaces_the_oldest() {
    let config = start_gateway(Grant::Operator).await.config;
    let mut connections = Vec::new();
    for _ in 0..=LIMITS.authenticated_count {
        connections.push(connect_authenticated(&config).await);
    }
    read_until_closed(connections.remove(0)).await;
    for connection in &mut connections {
        check_serves(connection, &config).await;
    }
}

#[tokio::test]
async fn connection_in_use_outlasts_newer_idle_ones() {
    let config = start_gateway(Grant::Operator).await.config;
    let mut in_use = connect_authenticated(&config).await;
    let mut idle_connections = Vec::new();
    for _ in 0..LIMITS.authenticated_count {
        idle_connections.push(connect_authenticated(&config).await);
        check_serves(&mut in_use, &config).await;
    }
    read_until_closed(idle_connections.remove(0)).await;
}

#[tokio::test]
async fn burst_of_handshakes_is_served_while_the_node_has_unused_connections() {
    let config = start_gateway(Grant::Operator).await.config;
    let mut sockets = Vec::new();
    for _ in 0..MAX_HANDSHAKE_COUNT {
        sockets.push(TcpStream::connect(&config.endpoints[0]).await.unwrap());
    }
    // The last handshake comes first, so the gateway has accepted all sockets before the others.
    for socket in sockets.into_iter().rev() {
        check_serves(&mut perform_handshake(&config, socket, b"http/1.1").await, &config).await;
    }
}

#[tokio::test]
async fn only_the_first_connections_can_send_large_http2_frames() {
    const MAX_FRAME_SIZE_SETTING: [u8; 2] = [0, 5];
    let config = start_gateway(Grant::Operator).await.config;
    let _http1_connection = connect_authenticated(&config).await;
    let mut connections = Vec::new();
    for expected in [MAX_HTTP2_FRAME_BYTES, 16 << 10] {
        let socket = TcpStream::connect(&config.endpoints[0]).await.unwrap();
        let mut connection = perform_handshake(&config, socket, b"h2").await;
        connection.write_all(PREFACE).await.unwrap();
        let mut header = [0; 9];
        connection.read_exact(&mut header).await.unwrap();
        let mut settings = vec![0; header[2].into()];
        connection.read_exact(&mut settings).await.unwrap();
        let setting =
            settings.chunks(6).find_map(|bytes| bytes.strip_prefix(&MAX_FRAME_SIZE_SETTING));
        assert_eq!(setting, Some(&expected.to_be_bytes()[..]));
        connections.push(connection);
    }
}

#[tokio::test]
async fn unfinished_handshakes_and_heads_time_out_and_an_idle_connection_does_not() {
    let config = start_gateway(Grant::Operator).await.config;
    let without_handshake = TcpStream::connect(&config.endpoints[0]).await.unwrap();
    let without_request = connect_tls(&config).await;
    let mut idle = connect_authenticated(&config).await;
    let mut slow = connect_authenticated(&config).await;
    slow.write_all(b"GET / HTTP/1.1\r\n").await.unwrap();
    skip_time(Duration::from_secs(20)).await;
    slow.write_all(b"Header: ").await.unwrap();
    skip_time(Duration::from_secs(11)).await;
    time::timeout(Duration::from_secs(15), read_until_closed(slow)).await.unwrap();
    read_until_closed(without_handshake).await;
    read_until_closed(without_request).await;
    skip_time(Duration::from_secs(600)).await;
    check_serves(&mut idle, &config).await;
}

#[tokio::test]
async fn unfinished_body_times_out() {
    let config = start_gateway(Grant::Operator).await.config;
    let mut connection = connect_tls(&config).await;
    connection.write_all(create_head(&config, "POST /v1/sessions", 2).as_bytes()).await.unwrap();
    skip_time(Duration::from_secs(61)).await;
    assert!(read_until_closed(connection).await.starts_with("HTTP/1.1 408"));
}

#[tokio::test]
async fn connection_that_reads_no_response_is_closed() {
    let config = start_gateway(Grant::Operator).await.config;
    let mut connection = connect_tls(&config).await;
    connection.write_all(create_head(&config, "GET /large", 0).as_bytes()).await.unwrap();
    connection.read_u8().await.unwrap();
    skip_time(Duration::from_secs(66)).await;
    assert!(read_until_closed(connection).await.len() < LARGE_BODY_BYTES);
}

/// Returns once the gateway has begun to serve the call, which it shows by asking for the body.
async fn start_call(config: &ClientConfig, path: &str) -> Connection {
    let mut connection = connect_tls(config).await;
    let head = create_head(config, &format!("POST {path}"), 2);
    let head = head.replacen("\r\n", "\r\nExpect: 100-continue\r\n", 1);
    connection.write_all(head.as_bytes()).await.unwrap();
    connection.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
    connection.write_all(b"{}").await.unwrap();
    connection
}

#[tokio::test]
async fn half_closed_call_is_answered_and_does_not_wait_for_ever() {
    let config = start_gateway(Grant::Operator).await.config;
    let mut delayed = start_call(&config, DELAYED_PATH).await;
    let mut unanswered = start_call(&config, UNANSWERED_PATH).await;
    delayed.shutdown().await.unwrap();
    // A client may wait for the answer to its `close_notify` before it sends a FIN.
    unanswered.get_mut().1.send_close_notify();
    unanswered.flush().await.unwrap();
    assert!(read_until_closed(delayed).await.starts_with("HTTP/1.1 200"));
    skip_time(Duration::from_secs(21)).await;
    let response = read_until_closed(unanswered).await;
    assert!(response.contains(r#""outcome_unknown":true"#), "{response}");
}

#[tokio::test]
async fn stopping_node_finishes_calls_refuses_new_ones_and_answers_the_rest_as_unknown() {
    let node = start_gateway(Grant::Operator).await;
    let unanswered = start_call(&node.config, UNANSWERED_PATH).await;
    let idle_connections = [connect_tls(&node.config).await, connect_tls(&node.config).await];
    let delayed = start_call(&node.config, DELAYED_PATH).await;
    let check_responses = async {
        let request_lines = ["GET /healthz".to_owned(), format!("POST {DELAYED_PATH}")];
        for (mut connection, line) in idle_connections.into_iter().zip(request_lines) {
            connection.write_all(create_head(&node.config, &line, 0).as_bytes()).await.unwrap();
            let response = read_until_closed(connection).await;
            assert!(response.starts_with("HTTP/1.1 503"), "{response}");
            assert!(response.contains(r#""outcome_unknown":false"#), "{response}");
        }
        assert!(read_until_closed(delayed).await.starts_with("HTTP/1.1 200"));
        skip_time(Duration::from_secs(5)).await;
    };
    tokio::join!(biased; node.gateway.drain_requests(), check_responses);
    node.gateway.close_connections().await;
    let response = read_until_closed(unanswered).await;
    assert!(response.contains(r#""outcome_unknown":true"#), "{response}");
}

#[tokio::test]
async fn encoded_body_is_refused_with_its_encoding() {
    let config = start_gateway(Grant::Operator).await.config;
    for (header, expected) in [
        ("Content-Encoding: gzip", "content-encoding=gzip is not supported"),
        ("Content-Encoding: identity, br", "content-encoding=br is not supported"),
        ("Content-Encoding: Identity", "HTTP/1.1 200"),
    ] {
        let mut connection = connect_tls(&config).await;
        let head = create_head(&config, &format!("POST {DELAYED_PATH}"), 0);
        let head = head.replacen("\r\n", &format!("\r\n{header}\r\nConnection: close\r\n"), 1);
        connection.write_all(head.as_bytes()).await.unwrap();
        let response = read_until_closed(connection).await;
        assert!(response.contains(expected), "{response}");
    }
}

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const GOAWAY: u8 = 7;

fn encode_frame(frame_type: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[frame_type, flags], &stream.to_be_bytes(), payload].concat()
}

fn encode_post(config: &ClientConfig, stream: u32, path: &str) -> Vec<u8> {
    const END_HEADERS: u8 = 4;
    let authorization = format!("Bearer {}", config.token);
    let headers = [
        (":method", "POST"),
        (":scheme", "https"),
        (":path", path),
        ("authorization", &authorization),
    ];
    // HPACK literals without indexing, whose lengths take one byte each.
    let literals = headers.map(|(name, value)| {
        [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
    });
    encode_frame(HEADERS, END_HEADERS, stream, &literals.concat())
}

/// Sends `frames` and then a call in one burst, and waits for that call's response.
async fn check_survives_burst(config: &ClientConfig, frames: Vec<u8>) {
    const END_STREAM: u8 = 1;
    const CALL_STREAM: u32 = 1_000_001;
    let socket = TcpStream::connect(&config.endpoints[0]).await.unwrap();
    let mut connection = perform_handshake(config, socket, b"h2").await;
    let burst = [
        PREFACE.to_vec(),
        encode_frame(SETTINGS, 0, 0, &[]),
        frames,
        encode_post(config, CALL_STREAM, DELAYED_PATH),
        encode_frame(DATA, END_STREAM, CALL_STREAM, &[]),
    ];
    connection.write_all(&burst.concat()).await.unwrap();
    connection.flush().await.unwrap();
    loop {
        let mut header = [0; 9];
        connection.read_exact(&mut header).await.unwrap();
        let mut payload =
            vec![0; u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize];
        connection.read_exact(&mut payload).await.unwrap();
        assert_ne!(header[3], GOAWAY, "{}", payload.escape_ascii());
        if header[3] == HEADERS && header[5..] == CALL_STREAM.to_be_bytes() {
            return;
        }
    }
}

#[tokio::test]
async fn cancelled_requests_do_not_end_their_connection() {
    const CANCEL: [u8; 4] = [0, 0, 0, 8];
    let config = start_gateway(Grant::Operator).await.config;
    let frames = (0..1000).flat_map(|index| {
        let stream = 2 * index + 1;
        [
            encode_post(&config, stream, UNANSWERED_PATH),
            encode_frame(RST_STREAM, 0, stream, &CANCEL),
        ]
        .concat()
    });
    check_survives_burst(&config, frames.collect()).await;
}

#[tokio::test]
async fn small_frames_do_not_end_their_connection() {
    let node = start_gateway(Grant::Operator).await;
    // Empty gRPC messages, within the protocol's default window.
    let frames = encode_frame(DATA, 0, 1, &[0; 5]).repeat(13_000);
    let head = encode_post(&node.config, 1, "/vatwork.v1.Gateway/Exchange");
    check_survives_burst(&node.config, [head, frames].concat()).await;
}

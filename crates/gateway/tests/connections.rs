//! Timeouts and limits of connections, as a client that stops halfway sees them.

#[allow(dead_code, reason = "other tests use the rest")]
mod support;

use std::{sync::Arc, time::Duration};

use rustls::pki_types::{CertificateDer, pem::PemObject};
use support::{LARGE_BODY_BYTES, LIMITS, start_gateway};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time,
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use vatwork_api::{ClientConfig, MAX_HTTP2_FRAME_BYTES, TLS_SERVER_NAME};
use vatwork_types::cluster_map::Grant;

type Connection = TlsStream<TcpStream>;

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
    const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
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

//! Queries a node's readiness endpoint.

use std::{
    io::{Read, Write},
    net::TcpStream,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use rustls::{ClientConnection, StreamOwned};
use vatwork_api::{ClientConfig, TLS_SERVER_NAME};
use vatwork_node::create_client_tls_config;
use vatwork_types::cluster_map::ADMISSION_WAIT_MESSAGE;

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

/// The error of a wait for a node that only an operator can let join.
#[derive(Debug, thiserror::Error)]
#[error("{ADMISSION_WAIT_MESSAGE}")]
pub struct AdmissionRequired;

pub(crate) struct ReadinessProbe {
    tls_config: Arc<rustls::ClientConfig>,
    request: String,
}

impl ReadinessProbe {
    pub(crate) fn new(config: &ClientConfig) -> Result<Self> {
        let request = format!(
            "GET /readyz HTTP/1.1\r\nHost: {TLS_SERVER_NAME}\r\nAuthorization: Bearer {}\r\n\
             Connection: close\r\n\r\n",
            config.token
        );
        Ok(Self { tls_config: create_client_tls_config(&config.ca_certificate)?, request })
    }

    /// An error says why the node at `client_address` is not ready.
    pub(crate) fn check_node(&self, client_address: &str) -> Result<()> {
        let socket = TcpStream::connect(client_address)?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(RESPONSE_TIMEOUT))?;
        let connection =
            ClientConnection::new(self.tls_config.clone(), TLS_SERVER_NAME.try_into()?)?;
        let mut stream = StreamOwned::new(connection, socket);
        stream.write_all(self.request.as_bytes())?;
        let mut status_line = [0; "HTTP/1.1 200".len()];
        stream.read_exact(&mut status_line)?;
        if status_line.ends_with(b"200") {
            return Ok(());
        }
        // An error leaves the bytes that were read before it.
        let mut response = Vec::new();
        let _ = stream.read_to_end(&mut response);
        ensure!(
            !String::from_utf8_lossy(&response).contains(ADMISSION_WAIT_MESSAGE),
            AdmissionRequired
        );
        bail!("/readyz returned {}", status_line.escape_ascii())
    }
}

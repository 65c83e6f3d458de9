//! Calls through the HTTP API as an ordinary application would: HTTP/1.1 over a fixed pool of TLS
//! connections that is spread over all nodes, with no knowledge of shards or leaders.
//!
//! The pool is opened before the load. One that grew on demand would answer a rise in latency with
//! TLS handshakes, which raise it further (`journal/design/http-api.md`).

mod connection;

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    io::Write,
    time::Duration,
};

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_rustls::TlsConnector;
use vatwork_client::{Cause, Overload};
use vatwork_node::{create_client_tls_config, raise_file_limit};

use self::connection::Connection;
use crate::{
    options::{Interface, RefusalPolicy},
    workload::{Context, map_concurrently},
};

/// Over all workers, without `--connections` or `--concurrency`.
const DEFAULT_CONNECTION_COUNT: u32 = 1024;
const RETRY_DELAY: Duration = Duration::from_millis(20);

#[derive(Deserialize)]
struct Success<R> {
    result: R,
}

#[derive(Deserialize)]
struct Failure {
    error: Refusal,
}

#[derive(Deserialize)]
struct Refusal {
    retry_after_ms: u64,
}

pub(crate) struct HttpClient {
    connector: TlsConnector,
    addresses: Vec<String>,
    address_index: Cell<usize>,
    /// The header lines that every request has.
    common_headers: String,
    has_idempotency_keys: bool,
    on_refusal: RefusalPolicy,
    /// One for each connection of the pool, open or not.
    permits: Semaphore,
    idle_connections: RefCell<VecDeque<Box<Connection>>>,
}

impl HttpClient {
    pub async fn connect(context: &Context) -> Result<Self> {
        raise_file_limit();
        let total_count = context
            .options
            .connection_count
            .or(context.options.concurrency)
            .unwrap_or(DEFAULT_CONNECTION_COUNT);
        let connection_count = total_count.div_ceil(context.worker_count) as usize;
        let client = Self {
            connector: create_client_tls_config(&context.config.ca_certificate)?.into(),
            addresses: context.client.get_topology().nodes.values().cloned().collect(),
            address_index: Cell::new(context.worker_index as usize),
            common_headers: format!(
                "host: {}\r\nauthorization: Bearer {}\r\ncontent-type: application/json\r\n",
                vatwork_api::TLS_SERVER_NAME,
                context.config.token
            ),
            has_idempotency_keys: context.options.interface == Interface::HttpKeyed,
            on_refusal: context.options.on_refusal,
            permits: Semaphore::new(connection_count),
            idle_connections: RefCell::default(),
        };
        let connections =
            map_concurrently(0..connection_count, async |_| client.open_connection().await).await?;
        client.idle_connections.replace(connections.into());
        Ok(client)
    }

    async fn open_connection(&self) -> Result<Box<Connection>> {
        self.address_index.update(|index| (index + 1) % self.addresses.len());
        Connection::open(&self.connector, &self.addresses[self.address_index.get()]).await
    }

    /// Waiting for a connection counts as latency.
    pub async fn reserve_connection(&self) -> Option<SemaphorePermit<'_>> {
        match self.on_refusal {
            RefusalPolicy::Retry => self.permits.acquire().await.ok(),
            RefusalPolicy::Drop => self.permits.try_acquire().ok(),
        }
    }

    /// The caller has reserved a connection. A call whose outcome is unknown is repeated only if
    /// it has a key, and then until it has an outcome. The inner error is a refusal.
    pub async fn call_method<R: DeserializeOwned>(
        &self,
        name: &str,
        method: &str,
        arguments: &impl Serialize,
    ) -> Result<vatwork_client::Result<R>> {
        let mut may_be_saved = false;
        let request = self.encode_request(name, method, &serde_json::to_vec(arguments)?)?;
        loop {
            match self.send_request(&request).await {
                Ok((200, body)) => {
                    return Ok(Ok(serde_json::from_slice::<Success<R>>(&body)?.result));
                }
                Ok((429, body)) if !may_be_saved => {
                    let Refusal { retry_after_ms } =
                        serde_json::from_slice::<Failure>(&body)?.error;
                    let retry_after = Duration::from_millis(retry_after_ms);
                    let overload = Overload::from_cause(Cause::Unknown);
                    return Ok(Err(vatwork_client::Error::Overloaded { retry_after, overload }));
                }
                Ok((429 | 503, _)) | Err(_) if self.has_idempotency_keys => may_be_saved = true,
                Ok((status, body)) => bail!("got status={status} body={}", body.escape_ascii()),
                Err(error) => return Err(error),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    fn encode_request(&self, name: &str, method: &str, body: &[u8]) -> Result<Vec<u8>> {
        let mut request = Vec::with_capacity(512 + body.len());
        write!(request, "POST /v1/components/{name}/call/{method} HTTP/1.1\r\n")?;
        if self.has_idempotency_keys {
            write!(request, "idempotency-key: {:x}\r\n", rand::random::<u128>())?;
        }
        write!(request, "{}content-length: {}\r\n\r\n", self.common_headers, body.len())?;
        request.extend_from_slice(body);
        Ok(request)
    }

    /// A connection that fails leaves the pool. Its replacement goes to the next node.
    async fn send_request(&self, request: &[u8]) -> Result<(u16, Vec<u8>)> {
        let idle_connection = self.idle_connections.borrow_mut().pop_front();
        let mut connection = match idle_connection {
            Some(connection) => connection,
            None => Box::pin(self.open_connection()).await?,
        };
        let response = connection.send_request(request).await?;
        self.idle_connections.borrow_mut().push_back(connection);
        Ok(response)
    }
}

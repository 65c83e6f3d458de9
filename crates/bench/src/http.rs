//! Calls through the HTTP API as an ordinary application would: HTTP/1.1 over TLS with keep-alive,
//! to each node in turn, with no knowledge of shards or leaders.
//!
//! Every connection is opened before the load starts, so that no figure includes TLS handshakes.

use std::{cell::RefCell, collections::VecDeque, sync::Arc, time::Duration};

use anyhow::{Context as _, Result, bail};
use http_body_util::{BodyExt, Full};
use hyper::{
    Request, StatusCode,
    body::Bytes,
    client::conn::http1::{SendRequest, handshake},
    header::{AUTHORIZATION, CONTENT_TYPE, HOST, HeaderValue},
};
use hyper_util::rt::TokioIo;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{net::TcpStream, sync::Semaphore};
use tokio_rustls::TlsConnector;
use vatwork_api::TLS_SERVER_NAME;
use vatwork_node::{create_crypto_provider, raise_file_limit};

use crate::{
    options::Interface,
    workload::{Context, map_concurrently},
};

/// Over all workers, unless `--concurrency` sets it. A wait for a connection counts as latency.
const OPEN_LOOP_CONNECTION_COUNT: u32 = 1024;
const RETRY_DELAY: Duration = Duration::from_millis(20);

#[derive(Deserialize)]
struct Success<R> {
    result: R,
}

struct Connection {
    address_index: usize,
    /// `None` until it is opened, and after a failure.
    sender: Option<SendRequest<Full<Bytes>>>,
}

pub(crate) struct HttpClient {
    connector: TlsConnector,
    addresses: Vec<String>,
    authorization: HeaderValue,
    has_idempotency_keys: bool,
    idle_connections: RefCell<VecDeque<Connection>>,
    /// One for each idle connection.
    permits: Semaphore,
}

impl HttpClient {
    pub async fn connect(context: &Context) -> Result<Self> {
        raise_file_limit();
        let total = context.options.concurrency.unwrap_or(OPEN_LOOP_CONNECTION_COUNT);
        let connection_count = total.div_ceil(context.worker_count) as usize;
        let client = Self {
            connector: create_connector(&context.config.ca_certificate)?,
            addresses: context.client.get_topology().nodes.values().cloned().collect(),
            authorization: format!("Bearer {}", context.config.token).try_into()?,
            has_idempotency_keys: context.options.interface == Interface::HttpKeyed,
            idle_connections: RefCell::default(),
            permits: Semaphore::new(connection_count),
        };
        let connections = map_concurrently(0..connection_count, async |address_index| {
            let mut connection = Connection { address_index, sender: None };
            // A node closes a connection on which it has not seen a token.
            let request = Request::get("/healthz").body(Full::default())?;
            client.send_request(&mut connection, request).await?;
            Ok(connection)
        });
        client.idle_connections.replace(connections.await?.into());
        Ok(client)
    }

    pub async fn call_method<R: DeserializeOwned>(
        &self,
        name: &str,
        method: &str,
        arguments: &impl Serialize,
    ) -> Result<R> {
        let body = serde_json::to_vec(arguments)?.into();
        let path = format!("/v1/components/{name}/call/{method}");
        self.permits.acquire().await?.forget();
        let mut connection =
            self.idle_connections.borrow_mut().pop_front().expect("each permit has a connection");
        let reply = self.post_until_answered(&mut connection, &path, body).await;
        self.idle_connections.borrow_mut().push_back(connection);
        self.permits.add_permits(1);
        Ok(serde_json::from_slice::<Success<R>>(&reply?)?.result)
    }

    /// Repeats a refused call. A call whose outcome is unknown is repeated only if it has a key.
    async fn post_until_answered(
        &self,
        connection: &mut Connection,
        path: &str,
        body: Bytes,
    ) -> Result<Bytes> {
        let key = self.has_idempotency_keys.then(|| format!("{:x}", rand::random::<u128>()));
        loop {
            let mut request = Request::post(path).header(CONTENT_TYPE, "application/json");
            if let Some(key) = &key {
                request = request.header("idempotency-key", key);
            }
            match self.send_request(connection, request.body(body.clone().into())?).await {
                Ok((StatusCode::OK, body)) => return Ok(body),
                Ok((StatusCode::TOO_MANY_REQUESTS, _)) => {}
                Ok((StatusCode::SERVICE_UNAVAILABLE, _)) | Err(_) if key.is_some() => {
                    *connection =
                        Connection { address_index: connection.address_index + 1, sender: None };
                }
                Ok((status, body)) => bail!("path={path} returned status={status} body={body:?}"),
                Err(error) => return Err(error),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn send_request(
        &self,
        connection: &mut Connection,
        mut request: Request<Full<Bytes>>,
    ) -> Result<(StatusCode, Bytes)> {
        let address = &self.addresses[connection.address_index % self.addresses.len()];
        let mut sender = match connection.sender.take() {
            Some(sender) => sender,
            None => Box::pin(self.open_connection(address))
                .await
                .with_context(|| format!("cannot connect to address={address}"))?,
        };
        request.headers_mut().insert(HOST, HeaderValue::from_static(TLS_SERVER_NAME));
        request.headers_mut().insert(AUTHORIZATION, self.authorization.clone());
        sender.ready().await?;
        let (head, body) = sender.send_request(request).await?.into_parts();
        let body = body.collect().await?.to_bytes();
        connection.sender = Some(sender);
        Ok((head.status, body))
    }

    async fn open_connection(&self, address: &str) -> Result<SendRequest<Full<Bytes>>> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let stream = self.connector.connect(TLS_SERVER_NAME.try_into()?, socket).await?;
        let (sender, driver) = handshake(TokioIo::new(stream)).await?;
        tokio::spawn(driver);
        Ok(sender)
    }
}

fn create_connector(ca_certificate: &str) -> Result<TlsConnector> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(ca_certificate.as_bytes())?)?;
    let config = rustls::ClientConfig::builder_with_provider(create_crypto_provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(Arc::new(config).into())
}

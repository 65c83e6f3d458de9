//! Calls through the HTTP API as an ordinary application would: HTTP/1.1 over TLS with keep-alive,
//! to each node in turn, with no knowledge of shards or leaders.

use std::{cell::Cell, time::Duration};

use anyhow::{Result, bail};
use http_body_util::{BodyExt, Full};
use hyper::{
    Request, StatusCode,
    body::Bytes,
    header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue},
};
use hyper_rustls::{FixedServerNameResolver, HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::sync::Semaphore;
use vatwork_node::{create_crypto_provider, raise_file_limit};

use crate::{options::Interface, workload::Context};

/// Per worker, unless `--concurrency` needs more. Further calls wait, which counts as latency.
const MAX_REQUEST_COUNT: u32 = 1024;
const RETRY_DELAY: Duration = Duration::from_millis(20);

#[derive(Deserialize)]
struct Success<R> {
    result: R,
}

pub(crate) struct HttpClient {
    client: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    addresses: Vec<String>,
    authorization: HeaderValue,
    has_idempotency_keys: bool,
    permits: Semaphore,
    request_count: Cell<usize>,
}

impl HttpClient {
    pub fn new(context: &Context) -> Result<Self> {
        raise_file_limit();
        let connector = create_connector(&context.config.ca_certificate)?;
        let concurrency = context.options.concurrency.unwrap_or(MAX_REQUEST_COUNT);
        Ok(Self {
            client: Client::builder(TokioExecutor::new()).build(connector),
            addresses: context.client.get_topology().nodes.values().cloned().collect(),
            authorization: format!("Bearer {}", context.config.token).try_into()?,
            has_idempotency_keys: context.options.interface == Interface::HttpKeyed,
            permits: Semaphore::new(concurrency as usize),
            request_count: Cell::new(0),
        })
    }

    /// Repeats a refused call. A call whose outcome is unknown is repeated only if it has a key.
    pub async fn call_method<R: DeserializeOwned>(
        &self,
        name: &str,
        method: &str,
        arguments: &impl Serialize,
    ) -> Result<R> {
        let _permit = self.permits.acquire().await?;
        let body = Bytes::from(serde_json::to_vec(arguments)?);
        let key = self.has_idempotency_keys.then(|| format!("{:x}", rand::random::<u128>()));
        loop {
            self.request_count.update(|count| count + 1);
            let address = &self.addresses[self.request_count.get() % self.addresses.len()];
            let mut request =
                Request::post(format!("https://{address}/v1/components/{name}/call/{method}"))
                    .header(AUTHORIZATION, &self.authorization)
                    .header(CONTENT_TYPE, HeaderValue::from_static("application/json"));
            if let Some(key) = &key {
                request = request.header("idempotency-key", key);
            }
            match self.send_request(request.body(body.clone().into())?).await {
                Ok((StatusCode::OK, body)) => {
                    return Ok(serde_json::from_slice::<Success<R>>(&body)?.result);
                }
                Ok((StatusCode::TOO_MANY_REQUESTS, _)) => {}
                Ok((StatusCode::SERVICE_UNAVAILABLE, _)) | Err(_) if key.is_some() => {}
                Ok((status, body)) => {
                    bail!("address={address} returned status={status} body={body:?}")
                }
                Err(error) => return Err(error),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn send_request(&self, request: Request<Full<Bytes>>) -> Result<(StatusCode, Bytes)> {
        let response = self.client.request(request).await?;
        Ok((response.status(), response.into_body().collect().await?.to_bytes()))
    }
}

fn create_connector(ca_certificate: &str) -> Result<HttpsConnector<HttpConnector>> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(ca_certificate.as_bytes())?)?;
    let tls_config = rustls::ClientConfig::builder_with_provider(create_crypto_provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let mut tcp_connector = HttpConnector::new();
    tcp_connector.enforce_http(false);
    tcp_connector.set_nodelay(true);
    let server_name = vatwork_api::TLS_SERVER_NAME.try_into()?;
    Ok(HttpsConnectorBuilder::new()
        .with_tls_config(tls_config)
        .https_only()
        .with_server_name_resolver(FixedServerNameResolver::new(server_name))
        .enable_http1()
        .wrap_connector(tcp_connector))
}

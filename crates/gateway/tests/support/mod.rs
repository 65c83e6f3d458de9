//! A gateway on a loopback port, whose backend is a channel.

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use rustls::ServerConfig;
use tokio::{net::TcpListener, sync::mpsc};
use vatwork_api::{ClientConfig, TLS_SERVER_NAME, format_node_tls_name, token::generate_token};
use vatwork_gateway::{Backend, ConnectionLimits, Gateway, RequestBatch};
use vatwork_types::{
    NodeId, ShardId,
    cluster_map::{ClusterMap, Grant, NodeDescriptor, ShardPlacement},
    status::NodeStatus,
};

pub const NODE: NodeId = NodeId(1);
/// Reaching the limit of a node would take more file descriptors than a test may have.
pub const LIMITS: ConnectionLimits =
    ConnectionLimits { authenticated_count: 64, unauthenticated_count: 16 };
/// Of the response at `/large`. The sockets' buffers hold less.
pub const LARGE_BODY_BYTES: usize = 48 << 20;
/// Stands for an HTTP call whose promise never settles.
pub const UNANSWERED_PATH: &str = "/v1/unanswered";
/// Stands for an HTTP call that is answered after [`DELAY`].
pub const DELAYED_PATH: &str = "/v1/delayed";
const DELAY: Duration = Duration::from_millis(200);

pub struct TestGateway {
    pub gateway: Gateway,
    pub config: ClientConfig,
    pub batches: mpsc::UnboundedReceiver<RequestBatch>,
}

struct ChannelBackend(mpsc::UnboundedSender<RequestBatch>);

impl Backend for ChannelBackend {
    fn submit_requests(&self, batch: RequestBatch) {
        let _ = self.0.send(batch);
    }

    fn get_node_status(&self) -> BoxFuture<'static, NodeStatus> {
        Box::pin(async { NodeStatus::default() })
    }
}

/// Starts a gateway with shards 0 to 2 and one token, which has `grant`.
pub async fn start_gateway(grant: Grant) -> TestGateway {
    let identity = rcgen::generate_simple_self_signed([
        TLS_SERVER_NAME.to_owned(),
        format_node_tls_name(NODE),
    ])
    .unwrap();
    #[allow(deprecated, reason = "ring is the only provider that is built")]
    let tls = ServerConfig::builder()
        .with_no_client_auth()
        .with_single_cert(vec![identity.cert.der().clone()], identity.signing_key.into())
        .unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let token = generate_token("test", grant);
    let descriptor = NodeDescriptor {
        peer_address: String::new(),
        client_address: address.clone(),
        failure_domain: String::new(),
    };
    let (sender, batches) = mpsc::unbounded_channel();
    let gateway = Gateway::new(NODE, Arc::new(ChannelBackend(sender)), String::new());
    gateway.set_cluster_map(Arc::new(ClusterMap {
        nodes: [(NODE, descriptor)].into(),
        shards: (0..3)
            .map(|shard| (ShardId(shard), ShardPlacement::new([NODE].into(), NODE)))
            .collect(),
        tokens: [(token.id, token.record)].into(),
        ..ClusterMap::default()
    }));
    let server = gateway.clone();
    let routes = axum::Router::new()
        .route("/large", axum::routing::get(async || vec![0; LARGE_BODY_BYTES]))
        .route(UNANSWERED_PATH, axum::routing::post(std::future::pending::<()>))
        .route(DELAYED_PATH, axum::routing::post(async || tokio::time::sleep(DELAY).await));
    tokio::spawn(async move { server.serve(listener, tls, routes, Vec::new(), LIMITS).await });
    let config = ClientConfig {
        endpoints: vec![address],
        token: token.text,
        ca_certificate: identity.cert.pem(),
    };
    TestGateway { gateway, config, batches }
}

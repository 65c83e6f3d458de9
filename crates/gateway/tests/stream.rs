//! The gRPC stream, as a client in any language sees it.

#[allow(dead_code, reason = "other tests use the rest")]
mod support;

use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

use axum::http;
use futures::{StreamExt, channel::mpsc, stream::FuturesUnordered};
use support::{NODE, UNANSWERED_PATH, start_gateway};
use tokio::time::timeout;
use tonic::{
    Code, Status, Streaming,
    codegen::Service,
    transport::{Certificate, Channel, ClientTlsConfig, Endpoint},
};
use vatwork_abi::Value;
use vatwork_api::{
    ClientConfig, ClientFrame, ClientRequest, RouteUpdate, ServerFrame, TLS_SERVER_NAME,
    proto::{self, gateway_client::GatewayClient},
};
use vatwork_client::{Client, Error, Operator};
use vatwork_types::{
    ComponentId, Epoch, NodeId, SessionId, ShardId,
    cluster_map::Grant,
    control::{ControlRequest, ControlResponse},
    inspect::Query,
    request::{RequestBody, RequestError, Response, ShardRequest},
    session::{Capability, SessionOperation},
};

const SESSION: SessionId = SessionId { shard: ShardId(1), epoch: Epoch(1), counter: 1 };
const COMPONENT: ComponentId = ComponentId { shard: ShardId(1), epoch: Epoch(1), counter: 2 };

struct RawStream {
    sender: mpsc::UnboundedSender<proto::ClientFrame>,
    receiver: Streaming<proto::ServerFrame>,
}

async fn open_channel(config: &ClientConfig) -> Channel {
    let certificate = Certificate::from_pem(&config.ca_certificate);
    let tls = ClientTlsConfig::new().ca_certificate(certificate).domain_name(TLS_SERVER_NAME);
    let endpoint = Endpoint::from_shared(format!("https://{}", config.endpoints[0])).unwrap();
    endpoint.tls_config(tls).unwrap().connect().await.unwrap()
}

impl RawStream {
    async fn open(config: &ClientConfig) -> Result<Self, Status> {
        Self::open_on_channel(config, open_channel(config).await).await
    }

    async fn open_on_channel(config: &ClientConfig, channel: Channel) -> Result<Self, Status> {
        let (sender, frames) = mpsc::unbounded();
        let mut request = tonic::Request::new(frames);
        let authorization = format!("Bearer {}", config.token).parse().unwrap();
        request.metadata_mut().insert("authorization", authorization);
        let receiver = GatewayClient::new(channel).exchange(request).await?.into_inner();
        Ok(Self { sender, receiver })
    }

    fn send_requests(&self, requests: impl IntoIterator<Item = ClientRequest>) {
        let frame = ClientFrame { requests: (0..).zip(requests).collect() };
        self.sender.unbounded_send(frame.into()).unwrap();
    }

    async fn receive_frame(&mut self) -> Result<ServerFrame, Status> {
        Ok(self.receiver.message().await?.unwrap().try_into().unwrap())
    }
}

fn create_keep_alive() -> ClientRequest {
    ClientRequest::from_operation(SESSION, SessionOperation::KeepAlive)
}

fn create_import(capability: Capability) -> ClientRequest {
    ClientRequest::from_operation(SESSION, SessionOperation::Import(capability))
}

fn create_control_request(request: ControlRequest) -> ClientRequest {
    ClientRequest::Routed(RequestBody::Control(request))
}

fn create_counter_grant() -> Grant {
    Grant::Roots(["counter".to_owned()].into())
}

#[tokio::test]
async fn unknown_token_and_untrusted_certificate_are_refused() {
    let config = start_gateway(Grant::Operator).await.config;
    let other_config = start_gateway(Grant::Operator).await.config;
    let wrong_token = ClientConfig { token: other_config.token, ..config.clone() };
    assert_eq!(RawStream::open(&wrong_token).await.err().unwrap().code(), Code::Unauthenticated);
    assert!(matches!(Client::connect(&wrong_token).await, Err(Error::Unauthenticated(_))));
    let wrong_authority = ClientConfig { ca_certificate: other_config.ca_certificate, ..config };
    let error = Client::connect(&wrong_authority).await.err().unwrap().to_string();
    assert!(error.contains("certificate"), "{error}");
}

#[tokio::test]
async fn planned_stop_ends_a_waiting_stream_read() {
    let mut node = start_gateway(Grant::Operator).await;
    let read =
        proto::ReadStreamRequest { stream: "trades".into(), wait_ms: 60_000, ..Default::default() };
    let mut request = tonic::Request::new(read);
    let authorization = format!("Bearer {}", node.config.token).parse().unwrap();
    request.metadata_mut().insert("authorization", authorization);
    let mut client = GatewayClient::new(open_channel(&node.config).await);
    let stop = async {
        node.batches.recv().await.unwrap();
        node.gateway.drain_requests().await;
    };
    let (result, ()) = tokio::join!(client.read_stream(request), stop);
    assert_eq!(result.unwrap_err().code(), Code::Unavailable);
}

#[tokio::test]
async fn frame_reaches_the_backend_as_one_ordered_batch() {
    let mut node = start_gateway(create_counter_grant()).await;
    let stream = RawStream::open(&node.config).await.unwrap();
    stream.send_requests(vec![create_keep_alive(); 1000]);
    let requests = node.batches.recv().await.unwrap().requests;
    assert!(requests.iter().map(|request| request.reply_to.request_id).eq(0..1000));
    assert!(requests.iter().all(|request| !request.principal.is_operator));
}

#[tokio::test]
async fn client_token_is_denied_everything_but_its_names() {
    let node = start_gateway(create_counter_grant()).await;
    let mut stream = RawStream::open(&node.config).await.unwrap();
    for request in [
        create_import(Capability::Root(COMPONENT)),
        create_import(Capability::Admin(COMPONENT)),
        create_import(Capability::Spawner),
        ClientRequest::ImportName { session: SESSION, name: "bank".into() },
        create_control_request(ControlRequest::ResolveName { name: "bank".into() }),
        create_control_request(ControlRequest::GetClusterMap),
        ClientRequest::Routed(RequestBody::Shard(
            ShardId(1),
            ShardRequest::Inspect(Query::Statistics),
        )),
    ] {
        stream.send_requests([request]);
        let (_, response) = stream.receive_frame().await.unwrap().responses.remove(0);
        assert!(matches!(response, Response::Refused(RequestError::PermissionDenied { .. })));
    }
    assert!(node.batches.is_empty());
    let operator = Operator::new(&Client::connect(&node.config).await.unwrap());
    assert!(matches!(operator.get_node_status(NODE).await, Err(Error::Refused(_))));
}

#[tokio::test]
async fn granted_name_is_resolved_and_imported() {
    let mut node = start_gateway(create_counter_grant()).await;
    let stream = RawStream::open(&node.config).await.unwrap();
    stream.send_requests([ClientRequest::ImportName { session: SESSION, name: "counter".into() }]);
    let lookup = node.batches.recv().await.unwrap().requests.remove(0);
    assert_eq!(
        lookup.body,
        RequestBody::Control(ControlRequest::ResolveName { name: "counter".into() })
    );
    let response = Response::Control(Box::new(ControlResponse::Component(COMPONENT)));
    node.gateway.deliver_responses([(lookup.reply_to, response)]);
    let mut body = lookup.body.clone();
    while body == lookup.body {
        body = node.batches.recv().await.unwrap().requests.remove(0).body;
    }
    assert_eq!(ClientRequest::Routed(body), create_import(Capability::Root(COMPONENT)));
}

#[tokio::test]
async fn revocation_ends_an_open_stream_and_stops_its_requests() {
    let node = start_gateway(Grant::Operator).await;
    let mut stream = RawStream::open(&node.config).await.unwrap();
    stream.send_requests([create_keep_alive()]);
    node.gateway.set_cluster_map(Arc::default());
    assert_eq!(stream.receive_frame().await.unwrap_err().code(), Code::Unauthenticated);
    assert!(node.batches.is_empty());
}

#[tokio::test]
async fn route_reset_reaches_a_stream_only_for_shards_that_it_used() {
    let mut node = start_gateway(Grant::Operator).await;
    let mut stream = RawStream::open(&node.config).await.unwrap();
    stream.send_requests([create_keep_alive()]);
    node.batches.recv().await.unwrap();
    let leader = Some(NodeId(2));
    node.gateway.reset_route(ShardId(2), leader);
    node.gateway.reset_route(SESSION.shard, leader);
    let expected = RouteUpdate { shard: SESSION.shard, leader, is_reset: true };
    assert_eq!(stream.receive_frame().await.unwrap().route_updates, [expected]);

    stream.send_requests([create_keep_alive()]);
    let leader_hint = RouteUpdate { is_reset: false, ..expected };
    assert_eq!(stream.receive_frame().await.unwrap().route_updates, [leader_hint]);
}

#[tokio::test]
async fn new_leader_announces_itself_to_a_stream_that_has_not_used_its_shard() {
    let node = start_gateway(Grant::Operator).await;
    let mut stream = RawStream::open(&node.config).await.unwrap();
    node.gateway.reset_route(SESSION.shard, Some(NODE));
    let expected = RouteUpdate { shard: SESSION.shard, leader: Some(NODE), is_reset: false };
    assert_eq!(stream.receive_frame().await.unwrap().route_updates, [expected]);
}

#[tokio::test]
async fn malformed_request_ends_the_stream_with_its_cause() {
    let node = start_gateway(Grant::Operator).await;
    let mut stream = RawStream::open(&node.config).await.unwrap();
    stream
        .sender
        .unbounded_send(proto::ClientFrame { requests: vec![Default::default()] })
        .unwrap();
    let status = stream.receive_frame().await.unwrap_err();
    assert_eq!(status.code(), Code::InvalidArgument);
    assert!(status.message().contains("Request.body"), "{status}");
}

#[tokio::test]
async fn stalled_backend_stops_reading_and_the_stream_sends_heartbeats() {
    let mut node = start_gateway(Grant::Operator).await;
    let mut stream = RawStream::open(&node.config).await.unwrap();
    let request =
        create_control_request(ControlRequest::PutModule { wasm: vec![0; 1 << 20].into() });
    (0..10).for_each(|_| stream.send_requests([request.clone()]));
    assert_eq!(stream.receive_frame().await.unwrap(), ServerFrame::default());
    assert_eq!(node.batches.len(), 3);
    for _ in 0..10 {
        node.batches.recv().await.unwrap();
    }
}

#[tokio::test]
async fn responses_beyond_the_queue_limit_are_replaced_by_a_route_reset() {
    let mut node = start_gateway(Grant::Operator).await;
    let mut stream = RawStream::open(&node.config).await.unwrap();
    stream.send_requests(vec![create_keep_alive(); 100]);
    let requests = node.batches.recv().await.unwrap().requests;
    let response = Response::Settled(Ok(Value { body: vec![0; 1 << 20], slots: Vec::new() }));
    node.gateway
        .deliver_responses(requests.iter().map(|request| (request.reply_to, response.clone())));
    let mut answered_ids = BTreeSet::new();
    loop {
        let frame = stream.receive_frame().await.unwrap();
        answered_ids.extend(frame.responses.iter().map(|(request_id, _)| *request_id));
        if frame.route_updates.iter().any(|update| update.is_reset) {
            break;
        }
    }
    assert!(answered_ids.into_iter().eq(0..16));
}

#[tokio::test]
async fn stream_beyond_the_limit_of_its_connection_waits_until_another_ends() {
    let node = start_gateway(Grant::Operator).await;
    let channel = open_channel(&node.config).await;
    let open_stream = || RawStream::open_on_channel(&node.config, channel.clone());
    let mut streams = Vec::new();
    for _ in 0..1024 {
        streams.push(open_stream().await.unwrap());
    }
    // A slow machine can only make the wait for `new_stream` longer, which the check permits.
    let mut new_stream = pin!(open_stream());
    assert!(timeout(Duration::from_millis(300), &mut new_stream).await.is_err());
    streams.pop();
    new_stream.await.unwrap();
}

/// Starts HTTP calls that are never answered, until one is refused. Returns what keeps them open.
async fn post_until_refused(
    config: &ClientConfig,
    header_bytes: usize,
    body_bytes: usize,
) -> impl Sized {
    const CALLS_PER_CONNECTION: usize = 1000;
    let (mut calls, mut channels) = (FuturesUnordered::new(), Vec::new());
    loop {
        if calls.len().is_multiple_of(CALLS_PER_CONNECTION) {
            channels.push(open_channel(config).await);
        }
        let channel = channels.last_mut().unwrap();
        let request = http::Request::post(UNANSWERED_PATH)
            .header("authorization", format!("Bearer {}", config.token))
            .header("padding", "x".repeat(header_bytes))
            .body(tonic::body::Body::new(axum::body::Body::from(vec![0; body_bytes])));
        std::future::poll_fn(|context| channel.poll_ready(context)).await.unwrap();
        calls.push(channel.call(request.unwrap()));
        // This round trip follows the head of the call.
        RawStream::open_on_channel(config, channel.clone()).await.unwrap();
        if let std::task::Poll::Ready(Some(response)) = futures::poll!(calls.next()) {
            assert_eq!(response.unwrap().status(), http::StatusCode::TOO_MANY_REQUESTS);
            return (calls, channels);
        }
    }
}

#[tokio::test]
async fn http_call_beyond_the_limit_of_open_requests_is_refused_and_closes_no_connection() {
    let mut node = start_gateway(Grant::Operator).await;
    let stream = RawStream::open(&node.config).await.unwrap();
    let _calls = post_until_refused(&node.config, 15_000, 0).await;
    stream.send_requests([create_keep_alive()]);
    assert_eq!(node.batches.recv().await.unwrap().requests.len(), 1);
}

#[tokio::test]
async fn bodies_of_waiting_http_calls_leave_memory_for_the_frames_of_their_token() {
    let mut node = start_gateway(Grant::Operator).await;
    let _calls = post_until_refused(&node.config, 0, 8192).await;
    let mut stream = RawStream::open(&node.config).await.unwrap();
    let wasm = vec![0; 100_000].into();
    stream.send_requests([create_control_request(ControlRequest::PutModule { wasm })]);
    tokio::select! {
        batch = node.batches.recv() => assert_eq!(batch.unwrap().requests.len(), 1),
        Err(status) = stream.receive_frame() => panic!("{status}"),
    }
}

#[tokio::test]
async fn half_closed_stream_ends_after_the_last_response() {
    let mut node = start_gateway(create_counter_grant()).await;
    let mut stream = RawStream::open(&node.config).await.unwrap();
    stream.send_requests([create_keep_alive(), create_import(Capability::Spawner)]);
    stream.sender.close_channel();
    let address = node.batches.recv().await.unwrap().requests[0].reply_to;
    assert_eq!(stream.receive_frame().await.unwrap().responses[0].0, 1);
    for response in
        [Response::Accepted { promise: None, fingerprint: 0, host: None }, Response::Done]
    {
        node.gateway.deliver_responses([(address, response.clone())]);
        assert_eq!(stream.receive_frame().await.unwrap().responses, [(0, response)]);
    }
    let end = timeout(Duration::from_secs(60), stream.receiver.message()).await;
    assert_eq!(end.unwrap().unwrap(), None);
}

#[tokio::test]
async fn half_closed_stream_that_may_have_lost_a_request_ends_as_unavailable() {
    let mut node = start_gateway(create_counter_grant()).await;
    let mut stream = RawStream::open(&node.config).await.unwrap();
    stream.send_requests([create_keep_alive()]);
    stream.sender.close_channel();
    node.batches.recv().await.unwrap();
    node.gateway.reset_route(SESSION.shard, None);
    assert!(stream.receive_frame().await.unwrap().route_updates[0].is_reset);
    let end = timeout(Duration::from_secs(60), stream.receive_frame()).await;
    assert_eq!(end.unwrap().unwrap_err().code(), Code::Unavailable);
}

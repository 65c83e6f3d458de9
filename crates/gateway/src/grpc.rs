//! The gRPC service.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use tonic::{Request, Response, Status, Streaming};
use vatwork_api::{
    ClientFrame, MAX_FRAME_BYTES,
    proto::{self, gateway_server},
};

use crate::{Gateway, admission::Origin, authentication::Caller};

pub(crate) const PATH_PREFIX: &str = "/vatwork.v1.Gateway/";

pub(crate) fn build_router(gateway: Gateway) -> axum::Router {
    let service = gateway_server::GatewayServer::new(GrpcService(gateway))
        .max_decoding_message_size(MAX_FRAME_BYTES);
    axum::Router::new().route_service(&format!("{PATH_PREFIX}{{method}}"), service)
}

struct GrpcService(Gateway);

#[tonic::async_trait]
impl gateway_server::Gateway for GrpcService {
    type ExchangeStream = BoxStream<'static, Result<proto::ServerFrame, Status>>;

    async fn exchange(
        &self,
        request: Request<Streaming<proto::ClientFrame>>,
    ) -> Result<Response<Self::ExchangeStream>, Status> {
        let caller = get_caller(&request);
        let frames = request.into_inner().map(|frame| {
            ClientFrame::try_from(frame?)
                .map_err(|error| Status::invalid_argument(format!("{:.512}", error.to_string())))
        });
        Ok(Response::new(
            self.0.exchange_frames(caller, Origin::Client, frames).map_ok(Into::into).boxed(),
        ))
    }

    async fn get_topology(
        &self,
        request: Request<proto::Empty>,
    ) -> Result<Response<proto::Topology>, Status> {
        let mut topology = self.0.get_topology();
        // No other node accepts the caller, so this one forwards its requests.
        if get_caller(&request).is_key_holder() {
            topology.nodes.retain(|&node, _| node == topology.source_node);
            topology.shards.clear();
        }
        Ok(Response::new(topology.into()))
    }

    async fn get_node_status(
        &self,
        request: Request<proto::Empty>,
    ) -> Result<Response<proto::NodeStatus>, Status> {
        if get_caller(&request).find_inspector().is_none() {
            return Err(Status::permission_denied(
                "node status requires an operator token or a viewer token",
            ));
        }
        let status = self.0.0.backend.get_node_status().await;
        let json = serde_json::to_string(&status).expect("a status has text or integer map keys");
        Ok(Response::new(proto::NodeStatus { json }))
    }
}

fn get_caller<T>(request: &Request<T>) -> Arc<Caller> {
    request.extensions().get().cloned().expect("the server authenticates every request")
}

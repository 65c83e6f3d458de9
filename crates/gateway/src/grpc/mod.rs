//! The methods of the gRPC service.

mod framing;
mod streams;

use std::sync::Arc;

use axum::{body::Body, response::Response};
use framing::{MessageReader, create_response};
use futures::{TryStreamExt, stream};
use tonic::Status;
use vatwork_api::{ClientFrame, proto};

use crate::{Gateway, admission::Origin, authentication::Caller, budget::Holder};

pub(crate) const PATH_PREFIX: &str = "/vatwork.v1.Gateway/";

impl Gateway {
    pub(crate) async fn call_grpc_method(
        &self,
        method: &str,
        caller: Arc<Caller>,
        holder: &Holder,
        body: Body,
    ) -> Result<Response, Status> {
        let reader = MessageReader::new(body, self.0.budgets.frames.clone(), holder.clone());
        match method {
            "Exchange" => {
                let frames = stream::try_unfold(reader, read_client_frame);
                let frames = self.exchange_frames(caller, Origin::Client, holder.clone(), frames);
                Ok(create_response(frames.map_ok(proto::ServerFrame::from)))
            }
            "GetTopology" => {
                reader.read_only_message::<proto::Empty>().await?;
                Ok(create_response(stream::iter([Ok(self.describe_topology(&caller))])))
            }
            "GetNodeStatus" => {
                reader.read_only_message::<proto::Empty>().await?;
                Ok(create_response(stream::iter([Ok(self.describe_node(&caller).await?)])))
            }
            "ReadStream" => {
                let request = reader.read_only_message().await?;
                let response = self.answer_stream_read(&caller, request).await?;
                Ok(create_response(stream::iter([Ok(response)])))
            }
            _ => Err(Status::unimplemented(format!("unknown method={method:.128}"))),
        }
    }

    fn describe_topology(&self, caller: &Caller) -> proto::Topology {
        let mut topology = self.get_topology();
        // No other node accepts the caller, so this one forwards its requests.
        if caller.is_key_holder() {
            topology.nodes.retain(|&node, _| node == topology.source_node);
            topology.shards.clear();
        }
        topology.into()
    }

    async fn describe_node(&self, caller: &Caller) -> Result<proto::NodeStatus, Status> {
        if caller.find_inspector().is_none() {
            return Err(Status::permission_denied(
                "node status requires an operator token or a viewer token",
            ));
        }
        let _guard = caller.status_lock.lock().await;
        let status = self.0.backend.get_node_status().await;
        let json = serde_json::to_string(&status).expect("a status has text or integer map keys");
        Ok(proto::NodeStatus { json })
    }
}

async fn read_client_frame(
    mut reader: MessageReader,
) -> Result<Option<(ClientFrame, MessageReader)>, Status> {
    let Some(frame) = reader.read_message::<proto::ClientFrame>().await? else { return Ok(None) };
    let frame = ClientFrame::try_from(frame)
        .map_err(|error| Status::invalid_argument(format!("{:.512}", error.to_string())))?;
    Ok(Some((frame, reader)))
}

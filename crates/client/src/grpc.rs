//! The gRPC transport.

use std::{collections::HashMap, error::Error as _, time::Duration};

use futures::{StreamExt, future::BoxFuture, stream::BoxStream};
use tonic::{
    Code, Status,
    metadata::AsciiMetadataValue,
    transport::{Certificate, Channel, ClientTlsConfig, Endpoint},
};
use vatwork_api::{
    ClientConfig, ClientFrame, ServerFrame, TLS_SERVER_NAME, Topology, format_node_tls_name,
    proto::{self, gateway_client::GatewayClient},
};
use vatwork_types::{NodeId, request::RequestError, status::NodeStatus};

use crate::{
    Error, Result,
    transport::{ServerFrames, Transport},
};

/// Holds a module, or a rejection whose causes all have the largest body.
const MAX_SERVER_FRAME_BYTES: usize = 64 << 20;
/// The HTTP/2 library ends a connection whose unread frames, at 256 bytes each, exceed half of this.
/// The window of the only stream, 2 MiB, fills first and bounds the memory.
const CONNECTION_WINDOW_BYTES: u32 = 256 << 20;
/// Detects that a standby connection's machine has restarted. A live node pings every 60 s, so this
/// sends it nothing.
const TCP_KEEP_ALIVE_DELAY: Duration = Duration::from_secs(75);

pub(crate) struct GrpcTransport {
    tls: ClientTlsConfig,
    authorization: AsciiMetadataValue,
    /// Kept so that polling a node costs no TLS handshake. A failed one is not put back.
    status_channels: parking_lot::Mutex<HashMap<(NodeId, String), GatewayClient<Channel>>>,
}

impl GrpcTransport {
    pub fn new(config: &ClientConfig) -> Result<Self> {
        let mut authorization = AsciiMetadataValue::try_from(format!("Bearer {}", config.token))
            .map_err(|_| Error::Unauthenticated("the token contains a control character".into()))?;
        authorization.set_sensitive(true);
        let tls =
            ClientTlsConfig::new().ca_certificate(Certificate::from_pem(&config.ca_certificate));
        Ok(Self { tls, authorization, status_channels: Default::default() })
    }

    /// The channel verifies the certificate's name again whenever it reconnects.
    async fn open_channel(
        &self,
        address: &str,
        expected_node: Option<NodeId>,
    ) -> Result<GatewayClient<Channel>> {
        let server_name = expected_node.map_or(TLS_SERVER_NAME.into(), format_node_tls_name);
        let connect = async {
            let endpoint = Endpoint::from_shared(format!("https://{address}"))?
                .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
                .tcp_keepalive(Some(TCP_KEEP_ALIVE_DELAY))
                .max_frame_size(vatwork_api::MAX_HTTP2_FRAME_BYTES);
            endpoint.tls_config(self.tls.clone().domain_name(server_name))?.connect().await
        };
        let channel = connect.await.map_err(|error| {
            let root_cause = std::iter::successors(error.source(), |&cause| cause.source()).last();
            Error::Unreachable(format!("{address}: {}", root_cause.unwrap_or(&error)))
        })?;
        Ok(GatewayClient::new(channel).max_decoding_message_size(MAX_SERVER_FRAME_BYTES))
    }

    fn authorize_request<T>(&self, message: T) -> tonic::Request<T> {
        let mut request = tonic::Request::new(message);
        request.metadata_mut().insert("authorization", self.authorization.clone());
        request
    }
}

impl Transport for GrpcTransport {
    fn exchange_frames<'a>(
        &'a self,
        address: &'a str,
        expected_node: Option<NodeId>,
        frames: BoxStream<'static, ClientFrame>,
    ) -> BoxFuture<'a, Result<ServerFrames>> {
        let request = self.authorize_request(EncodedFrames(frames));
        Box::pin(async move {
            let response =
                self.open_channel(address, expected_node).await?.exchange(request).await?;
            let frames = response.into_inner().map(|frame| {
                ServerFrame::try_from(frame?).map_err(|error| Error::Protocol(error.to_string()))
            });
            Ok(frames.boxed())
        })
    }

    fn get_topology<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Topology>> {
        Box::pin(async move {
            let request = self.authorize_request(proto::Empty {});
            Ok(self
                .open_channel(address, None)
                .await?
                .get_topology(request)
                .await?
                .into_inner()
                .into())
        })
    }

    fn get_node_status<'a>(
        &'a self,
        address: &'a str,
        expected_node: NodeId,
    ) -> BoxFuture<'a, Result<NodeStatus>> {
        Box::pin(async move {
            let request = self.authorize_request(proto::Empty {});
            let channel_key = (expected_node, address.to_owned());
            let open_channel = self.status_channels.lock().remove(&channel_key);
            let mut channel = match open_channel {
                Some(channel) => channel,
                None => self.open_channel(address, Some(expected_node)).await?,
            };
            let status = channel.get_node_status(request).await?;
            self.status_channels.lock().insert(channel_key, channel);
            serde_json::from_str(&status.get_ref().json)
                .map_err(|error| Error::Protocol(error.to_string()))
        })
    }
}

/// A named type, because the compiler cannot prove that a future holding `Map<BoxStream, _>` is
/// `Send`.
struct EncodedFrames(BoxStream<'static, ClientFrame>);

impl futures::Stream for EncodedFrames {
    type Item = proto::ClientFrame;

    fn poll_next(
        mut self: std::pin::Pin<&mut Self>,
        context: &mut std::task::Context<'_>,
    ) -> std::task::Poll<Option<Self::Item>> {
        self.0.poll_next_unpin(context).map(|frame| frame.map(Into::into))
    }
}

impl From<Status> for Error {
    fn from(status: Status) -> Self {
        let message = status.message().to_owned();
        match status.code() {
            Code::Unauthenticated => Self::Unauthenticated(message),
            Code::PermissionDenied => RequestError::PermissionDenied { message }.into(),
            Code::InvalidArgument | Code::OutOfRange | Code::Unimplemented => {
                Self::Protocol(message)
            }
            _ => Self::Unreachable(message),
        }
    }
}

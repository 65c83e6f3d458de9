//! How a client reaches nodes: over gRPC, or within a node's process.

use futures::{future::BoxFuture, stream::BoxStream};
use vatwork_api::{ClientFrame, ServerFrame, Topology};
use vatwork_types::{NodeId, status::NodeStatus};

use crate::Result;

/// The frames that one node sends. Dropping the stream closes the connection.
pub type ServerFrames = BoxStream<'static, Result<ServerFrame>>;

/// The calls of the `Gateway` service.
///
/// `address` is a client address. Behind a load balancer it leads to any node, so a call with an
/// `expected_node` must fail with [`crate::Error::Unreachable`], before it sends anything, unless
/// that node proves its identity.
pub trait Transport: Send + Sync + 'static {
    fn exchange_frames<'a>(
        &'a self,
        address: &'a str,
        expected_node: Option<NodeId>,
        frames: BoxStream<'static, ClientFrame>,
    ) -> BoxFuture<'a, Result<ServerFrames>>;

    fn get_topology<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Topology>>;

    fn get_node_status<'a>(
        &'a self,
        address: &'a str,
        expected_node: NodeId,
    ) -> BoxFuture<'a, Result<NodeStatus>>;
}

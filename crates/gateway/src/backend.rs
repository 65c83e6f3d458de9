//! What the gateway needs from its node.

use futures::future::BoxFuture;
use tokio::sync::OwnedSemaphorePermit;
use vatwork_types::{request::Request, status::NodeStatus};

/// Responses return through [`Gateway::deliver_responses`](crate::Gateway::deliver_responses).
pub trait Backend: Send + Sync + 'static {
    /// Takes the requests of one client frame. Must not block.
    fn submit_requests(&self, batch: RequestBatch);

    fn get_node_status(&self) -> BoxFuture<'static, NodeStatus>;
}

#[derive(Debug)]
pub struct RequestBatch {
    pub requests: Vec<Request>,
    pub permit: IngressPermit,
}

/// Counts a batch against its connection's limit until it is dropped. Keeping it while the batch
/// is queued bounds the queue, because the gateway stops reading a connection at its limit.
#[derive(Debug)]
pub struct IngressPermit {
    pub(crate) _permit: OwnedSemaphorePermit,
}

//! A client inside the node, through which the gateway makes requests on one token's behalf. It
//! gives HTTP requests the client library's batching and resending.

use std::sync::{Arc, Weak};

use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream::BoxStream};
use vatwork_api::{ClientFrame, Topology};
use vatwork_client::{
    Client, Error, Result,
    transport::{ServerFrames, Transport},
};
use vatwork_types::{NodeId, status::NodeStatus};

use crate::{
    Gateway,
    admission::Origin,
    authentication::{Caller, describe_invalid_token},
    budget::{Holder, Owner},
    exchange::OVERLOADED,
    gateway::GatewayState,
    http::{KeyDeadlines, Targets},
};

/// Bounds one token's requests that are not yet saved, including those whose caller has left.
const MAX_UNACKNOWLEDGED_BYTES: usize = 16 << 20;

pub(crate) struct LocalClient {
    pub client: Client,
    pub targets: Targets,
    pub key_deadlines: KeyDeadlines,
}

impl Gateway {
    /// The client works for as long as `caller` exists.
    pub(crate) async fn connect_local_client(&self, caller: &Arc<Caller>) -> Result<Client> {
        let transport =
            LocalTransport { gateway: Arc::downgrade(&self.0), caller: Arc::downgrade(caller) };
        Client::from_transport(transport, vec![String::new()]).await
    }

    /// Fails with `Overloaded` while the client is at its limit.
    pub(crate) async fn get_local_client<'a>(
        &self,
        caller: &'a Arc<Caller>,
    ) -> Result<&'a LocalClient> {
        let create_client = || {
            Box::pin(async {
                let client = self.connect_local_client(caller).await?;
                let (targets, key_deadlines) = Default::default();
                Result::Ok(LocalClient { client, targets, key_deadlines })
            })
        };
        let local_client = caller.local_client.get_or_try_init(create_client).await?;
        if local_client.client.get_statistics().unacknowledged_bytes > MAX_UNACKNOWLEDGED_BYTES {
            return Err(OVERLOADED.into());
        }
        Ok(local_client)
    }
}

/// Presents this node as the whole cluster; the node forwards what it does not lead. The pointers
/// are weak because the gateway owns the caller, which owns the client.
struct LocalTransport {
    gateway: Weak<GatewayState>,
    caller: Weak<Caller>,
}

impl LocalTransport {
    fn get_gateway(&self) -> Result<Gateway> {
        self.gateway.upgrade().map(Gateway).ok_or(Error::Closed)
    }
}

impl Transport for LocalTransport {
    fn exchange_frames<'a>(
        &'a self,
        _: &'a str,
        _: Option<NodeId>,
        frames: BoxStream<'static, ClientFrame>,
    ) -> BoxFuture<'a, Result<ServerFrames>> {
        let open_stream = || {
            let caller = self.caller.upgrade().ok_or_else(describe_invalid_token)?;
            // This stream is always read, and has no connection to close.
            let owner = Owner::Token(caller.principal.token);
            let holder = Holder { owner, close_signal: Arc::default() };
            Ok(self
                .get_gateway()?
                .exchange_frames(caller, Origin::Gateway, holder, frames.map(Ok))
                .err_into()
                .boxed())
        };
        Box::pin(std::future::ready(open_stream()))
    }

    fn get_topology<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Topology>> {
        Box::pin(async move {
            let source_node = self.get_gateway()?.0.node;
            let nodes = [(source_node, address.to_owned())].into();
            // No version is newer, so the client never refreshes it.
            Ok(Topology { version: u64::MAX, source_node, nodes, ..Topology::default() })
        })
    }

    fn get_node_status<'a>(&'a self, _: &'a str, _: NodeId) -> BoxFuture<'a, Result<NodeStatus>> {
        Box::pin(async move { Ok(self.get_gateway()?.0.backend.get_node_status().await) })
    }
}

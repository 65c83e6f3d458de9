//! Finds the cluster's nodes and shards, starting from the configured endpoints.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{
    StreamExt,
    stream::{self, FuturesUnordered},
};
use parking_lot::Mutex;
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::{sync::watch, time::timeout};
use vatwork_api::{ClientFrame, ClientRequest, Topology};
use vatwork_types::{
    NodeId,
    cluster_map::ClusterMap,
    control::{ControlRequest, ControlResponse},
    request::{RequestBody, RequestError, Response},
    status::NodeStatus,
};

use crate::{Error, Result, transport::Transport};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long one address is tried alone before the next is tried as well.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// How many learned addresses a refresh tries besides the endpoints.
const LEARNED_ADDRESS_COUNT: usize = 8;
const REPORTED_FAILURE_COUNT: usize = 5;

pub(crate) struct Discovery {
    pub transport: Box<dyn Transport>,
    endpoints: Vec<String>,
    /// The address at which each node answered. Behind a tunnel it is not the advertised one.
    verified_addresses: Mutex<BTreeMap<NodeId, String>>,
    pub topology: watch::Sender<Arc<Topology>>,
}

impl Discovery {
    pub async fn new(transport: Box<dyn Transport>, endpoints: Vec<String>) -> Result<Self> {
        let (verified_addresses, topology) = Default::default();
        let discovery = Self { transport, endpoints, verified_addresses, topology };
        discovery.refresh_topology().await?;
        Ok(discovery)
    }

    pub fn get_topology(&self) -> Arc<Topology> {
        self.topology.borrow().clone()
    }

    pub fn get_address(&self, node: NodeId) -> Result<String> {
        let verified_address = self.verified_addresses.lock().get(&node).cloned();
        let address = verified_address.or_else(|| self.get_topology().nodes.get(&node).cloned());
        address.ok_or_else(|| {
            RequestError::NotFound { message: format!("node={node} is not in the cluster") }.into()
        })
    }

    pub async fn get_node_status(&self, node: NodeId) -> Result<NodeStatus> {
        let address = self.get_address(node)?;
        apply_connect_timeout(&address, self.transport.get_node_status(&address)).await
    }

    /// Returns the map of `node`, and adopts its topology if that is newer.
    pub async fn fetch_cluster_map(&self, node: NodeId) -> Result<ClusterMap> {
        let response = self.send_to_node(node, ControlRequest::GetClusterMap).await?;
        let Some(ControlResponse::ClusterMap(map)) = response else {
            return Err(Error::from_unexpected_response(response));
        };
        self.fetch_topology(self.get_address(node)?).await.map(|()| *map)
    }

    /// Sends `request` once, on a new stream to `node`.
    pub async fn send_to_node(
        &self,
        node: NodeId,
        request: ControlRequest,
    ) -> Result<Option<ControlResponse>> {
        let address = self.get_address(node)?;
        let request = ClientRequest::Routed(RequestBody::Control(request));
        let frames = stream::iter([ClientFrame { requests: vec![(0, request)] }]);
        // The end of the requests would end the exchange before its response.
        let frames = frames.chain(stream::pending()).boxed();
        let mut frames = self.transport.exchange_frames(&address, frames).await?;
        while let Some(frame) = frames.next().await {
            if let Some((_, response)) = frame?.responses.pop() {
                return match response {
                    Response::Done => Ok(None),
                    Response::Control(response) => Ok(Some(*response)),
                    Response::Refused(error) => Err(error.into()),
                    response => Err(Error::from_unexpected_response(response)),
                };
            }
        }
        Err(Error::Unreachable(format!("{address}: the node ended the stream")))
    }

    /// Asks random nodes until one answers. The topology's version never decreases.
    pub async fn refresh_topology(&self) -> Result<()> {
        let mut addresses = self.choose_addresses();
        let mut attempts = FuturesUnordered::new();
        let mut errors = Vec::new();
        while !(addresses.is_empty() && attempts.is_empty()) {
            attempts.extend(addresses.pop().map(|address| self.fetch_topology(address)));
            match timeout(ATTEMPT_DELAY, attempts.next()).await {
                Ok(Some(Ok(()))) => return Ok(()),
                Ok(Some(Err(error))) => errors.push(error),
                Ok(None) | Err(_) => {}
            }
        }
        Err(merge_errors(errors))
    }

    fn choose_addresses(&self) -> Vec<String> {
        let topology = self.get_topology();
        let learned = topology.nodes.values().filter(|address| !self.endpoints.contains(address));
        let mut addresses = learned.choose_multiple(&mut rand::rng(), LEARNED_ADDRESS_COUNT);
        addresses.extend(&self.endpoints);
        addresses.shuffle(&mut rand::rng());
        addresses.into_iter().cloned().collect()
    }

    async fn fetch_topology(&self, address: String) -> Result<()> {
        let topology =
            apply_connect_timeout(&address, self.transport.get_topology(&address)).await?;
        self.verified_addresses.lock().insert(topology.source_node, address);
        self.topology.send_modify(|current| {
            if topology.version >= current.version {
                *current = Arc::new(topology);
            }
        });
        Ok(())
    }
}

pub(crate) async fn apply_connect_timeout<T>(
    address: &str,
    attempt: impl Future<Output = Result<T>>,
) -> Result<T> {
    timeout(CONNECT_TIMEOUT, attempt).await.unwrap_or_else(|_| {
        Err(Error::Unreachable(format!("{address}: no response within {CONNECT_TIMEOUT:?}")))
    })
}

/// A node's refusal is more informative than the failures to reach other nodes.
fn merge_errors(errors: Vec<Error>) -> Error {
    let mut failures = Vec::new();
    for error in errors {
        let Error::Unreachable(failure) = error else { return error };
        failures.push(failure);
    }
    if failures.is_empty() {
        failures.push("the configuration has no endpoints".into());
    }
    failures.sort();
    failures.truncate(REPORTED_FAILURE_COUNT);
    Error::Unreachable(failures.join("; "))
}

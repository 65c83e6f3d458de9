//! Finds the cluster's nodes and shards, starting from the configured endpoints.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, channel::mpsc, stream::FuturesUnordered};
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
    /// The address at which each node last answered. Behind a tunnel it is not the advertised one,
    /// and behind a load balancer another node may answer there next.
    answered_addresses: Mutex<BTreeMap<NodeId, String>>,
    pub topology: watch::Sender<Arc<Topology>>,
}

impl Discovery {
    pub async fn new(transport: Box<dyn Transport>, endpoints: Vec<String>) -> Result<Self> {
        let (answered_addresses, topology) = Default::default();
        let discovery = Self { transport, endpoints, answered_addresses, topology };
        discovery.refresh_topology().await?;
        Ok(discovery)
    }

    pub fn get_topology(&self) -> Arc<Topology> {
        self.topology.borrow().clone()
    }

    pub fn get_address(&self, node: NodeId) -> Result<String> {
        let answered_address = self.answered_addresses.lock().get(&node).cloned();
        let address = answered_address.or_else(|| self.get_topology().nodes.get(&node).cloned());
        address.ok_or_else(|| {
            RequestError::NotFound { message: format!("node={node} is not in the cluster") }.into()
        })
    }

    pub async fn get_node_status(&self, node: NodeId) -> Result<NodeStatus> {
        let attempt = |address: String| async move {
            apply_connect_timeout(&address, self.transport.get_node_status(&address, node)).await
        };
        try_addresses(self.list_node_addresses(node)?, attempt).await
    }

    /// The addresses that may lead to `node`, with the one to try first at the end.
    fn list_node_addresses(&self, node: NodeId) -> Result<Vec<String>> {
        let advertised_address = self.get_topology().nodes.get(&node).cloned();
        let mut addresses = Vec::from_iter(advertised_address);
        addresses.push(self.get_address(node)?);
        addresses.dedup();
        Ok(addresses)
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
        // Several streams may open, so only the one that is kept gets the request.
        let open_stream = |address: String| async move {
            let (sender, receiver) = mpsc::unbounded();
            let exchange = self.transport.exchange_frames(&address, Some(node), receiver.boxed());
            let frames = apply_connect_timeout(&address, exchange).await?;
            Ok((address, sender, frames))
        };
        let (address, sender, mut frames) =
            try_addresses(self.list_node_addresses(node)?, open_stream).await?;
        let request = ClientRequest::Routed(RequestBody::Control(request));
        // The send fails only if the stream has ended, which the loop reports.
        let _ = sender.unbounded_send(ClientFrame { requests: vec![(0, request)] });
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
        try_addresses(self.choose_addresses(), |address| self.fetch_topology(address)).await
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
        self.answered_addresses.lock().insert(topology.source_node, address);
        self.topology.send_modify(|current| {
            if topology.version >= current.version {
                *current = Arc::new(topology);
            }
        });
        Ok(())
    }
}

/// Starts an attempt at each address, from the last, [`ATTEMPT_DELAY`] apart or as soon as one fails.
/// Returns the first success.
async fn try_addresses<T, Attempt: Future<Output = Result<T>>>(
    mut addresses: Vec<String>,
    start_attempt: impl Fn(String) -> Attempt,
) -> Result<T> {
    let mut attempts = FuturesUnordered::new();
    let mut errors = Vec::new();
    while !(addresses.is_empty() && attempts.is_empty()) {
        attempts.extend(addresses.pop().map(&start_attempt));
        match timeout(ATTEMPT_DELAY, attempts.next()).await {
            Ok(Some(Ok(value))) => return Ok(value),
            Ok(Some(Err(error))) => errors.push(error),
            Ok(None) | Err(_) => {}
        }
    }
    Err(merge_errors(errors))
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

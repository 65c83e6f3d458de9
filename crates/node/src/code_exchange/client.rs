//! Asks this node's parent for machine code, on the calling thread.

use std::{
    io,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use vatwork_engine::{COMPILER_FINGERPRINT, CodeKey, CodeSource, WasmProvider};
use vatwork_types::{NodeId, cluster_map::ClusterMap};

use super::{protocol::*, tree::SourceTree};
use crate::peer::{Authenticator, refuse_peer};

/// A parent that is silent for this long is abandoned.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// Exceeds the longest compilation. It also ends a cycle of requests made under different maps.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct CodeClient {
    authenticator: Arc<Authenticator>,
    map: Mutex<Arc<ClusterMap>>,
}

impl CodeClient {
    pub(crate) fn new(authenticator: Arc<Authenticator>) -> Self {
        Self { authenticator, map: Mutex::default() }
    }

    pub(crate) fn set_cluster_map(&self, map: Arc<ClusterMap>) {
        *self.map.lock().expect("no holder panics") = map;
    }

    fn get_cluster_map(&self) -> Arc<ClusterMap> {
        self.map.lock().expect("no holder panics").clone()
    }

    /// A certificate is not enough, because a removed node keeps its own.
    pub(super) fn check_member(&self, peer: NodeId) -> io::Result<()> {
        match self.get_cluster_map().nodes.contains_key(&peer) {
            true => Ok(()),
            false => Err(refuse_peer(format!("node={peer} is not in the cluster"))),
        }
    }

    /// Whether `peer` may ask this node, without this node's own request returning to `peer`.
    pub(super) fn is_upstream_of(&self, peer: NodeId) -> bool {
        let tree = SourceTree::from_map(&self.get_cluster_map());
        tree.get_rank(self.authenticator.get_local_node()) < tree.get_rank(peer)
    }

    fn request_artifact(
        &self,
        (parent, address): (NodeId, &str),
        key: CodeKey,
        get_wasm: &mut WasmProvider<'_>,
    ) -> io::Result<Vec<u8>> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let mut stream = self.authenticator.connect_blocking(
            parent,
            address,
            CODE_PROTOCOL_NAME,
            SILENCE_TIMEOUT,
        )?;
        if read_array(&mut stream)? != *COMPILER_FINGERPRINT {
            return Err(refuse_peer("the peer has another compiler or processor"));
        }
        send_bytes(&mut stream, &key.0)?;
        while Instant::now() < deadline {
            match read_array(&mut stream)? {
                [PENDING_TAG] => {}
                [MODULE_REQUEST_TAG] => {
                    self.check_member(parent)?;
                    send_blob(&mut stream, &get_wasm().ok_or(io::ErrorKind::NotFound)?)?;
                }
                [ARTIFACT_TAG] => {
                    let artifact = read_blob(&mut stream)?;
                    return self.check_member(parent).map(|()| artifact);
                }
                [tag] => return Err(refuse_peer(format!("unknown tag={tag}"))),
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    }
}

impl CodeSource for CodeClient {
    fn fetch_artifact(&self, key: CodeKey, get_wasm: &mut WasmProvider<'_>) -> Option<Vec<u8>> {
        let (map, start_time) = (self.get_cluster_map(), Instant::now());
        let peer = SourceTree::from_map(&map).find_parent(self.authenticator.get_local_node())?;
        let result = self.request_artifact((peer, &map.nodes[&peer].peer_address), key, get_wasm);
        let duration = start_time.elapsed();
        match &result {
            Ok(_) => tracing::info!(%peer, %key, ?duration, "received machine code"),
            Err(error) => tracing::info!(%peer, %key, %error, "no machine code; compiling here"),
        }
        result.ok()
    }
}

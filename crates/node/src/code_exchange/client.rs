//! Asks this node's parent for machine code, on the calling thread.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use vatwork_engine::{COMPILER_FINGERPRINT, CodeKey, CodeSource, WasmProvider};
use vatwork_types::{NodeId, cluster_map::ClusterMap};

use super::{protocol::*, tree::TreePosition};
use crate::peer::{Authenticator, refuse_peer};

/// A parent that is silent for this long is abandoned.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// Exceeds the longest compilation.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct CodeClient {
    authenticator: Arc<Authenticator>,
    pub(super) position: TreePosition,
}

impl CodeClient {
    pub(crate) fn new(authenticator: Arc<Authenticator>) -> Self {
        Self { position: TreePosition::new(authenticator.get_local_node()), authenticator }
    }

    pub(crate) fn set_cluster_map(&self, map: Arc<ClusterMap>) {
        self.position.set_map(map);
    }

    fn request_artifact(
        &self,
        (parent, address): (NodeId, &str),
        key: CodeKey,
        get_wasm: &mut WasmProvider<'_>,
    ) -> io::Result<Vec<u8>> {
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
        receive_artifact(&mut stream, &self.position, parent, get_wasm)
    }
}

/// Invariant: a node waits only for one that ranks before it in its current map. Two requests that
/// began under different maps can wait for each other, but only until both nodes have the same map.
fn receive_artifact(
    stream: &mut (impl io::Read + io::Write),
    position: &TreePosition,
    parent: NodeId,
    get_wasm: &mut WasmProvider<'_>,
) -> io::Result<Vec<u8>> {
    let deadline = Instant::now() + REQUEST_TIMEOUT;
    while Instant::now() < deadline {
        match read_array(stream)? {
            [PENDING_TAG] if position.compare_rank(parent).is_gt() => {}
            [PENDING_TAG] => return Err(refuse_peer("the peer no longer ranks before this node")),
            [MODULE_REQUEST_TAG] => {
                position.check_member(parent)?;
                send_blob(stream, &get_wasm().ok_or(io::ErrorKind::NotFound)?)?;
            }
            [ARTIFACT_TAG] => {
                let artifact = read_blob(stream)?;
                return position.check_member(parent).map(|()| artifact);
            }
            [tag] => return Err(refuse_peer(format!("unknown tag={tag}"))),
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

impl CodeSource for CodeClient {
    fn fetch_artifact(&self, key: CodeKey, get_wasm: &mut WasmProvider<'_>) -> Option<Vec<u8>> {
        let ((peer, address), start_time) = (self.position.find_parent()?, Instant::now());
        let result = self.request_artifact((peer, &address), key, get_wasm);
        let duration = start_time.elapsed();
        match &result {
            Ok(_) => tracing::info!(%peer, %key, ?duration, "received machine code"),
            Err(error) => tracing::info!(%peer, %key, %error, "no machine code; compiling here"),
        }
        result.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::{super::tree::tests::create_map, *};

    #[test]
    fn request_ends_once_the_map_ranks_the_pending_parent_after_this_node() {
        let (position, mut map) = (TreePosition::new(NodeId(5)), create_map(5));
        position.set_map(Arc::new(map.clone()));
        let (parent, _) = position.find_parent().unwrap();
        let receive_late_artifact = || {
            let mut stream = io::Cursor::new(vec![PENDING_TAG, ARTIFACT_TAG, 0, 0, 0, 1, 42]);
            receive_artifact(&mut stream, &position, parent, &mut || None)
        };
        assert_eq!(receive_late_artifact().unwrap(), [42]);

        // The parent gets a leadership, and so would now ask this node.
        map.shards.values_mut().for_each(|placement| placement.preferred_leader = parent);
        position.set_map(Arc::new(map));
        assert!(receive_late_artifact().unwrap_err().to_string().contains("no longer ranks"));
    }
}

//! Keeps a second history of the cluster from mixing with the first.
//!
//! A sole founder on a block-level image from before the growth, which reaches no peer at its start,
//! cannot tell that from a cluster of one node. Its logs then reuse the terms and indexes of the real
//! groups, so Raft would join the two. The first packet of a real peer proves the fork, and the
//! node then stops for as long as it has this store. See `journal/design/replica-count.md`.

use std::sync::Arc;

use bytes::Bytes;
use vatwork_storage::{LogRecord, LogStore};
use vatwork_types::Now;

use super::Host;
use crate::StartError;

const METADATA_KEY: &str = "fork";

pub(super) struct ForkGuard {
    log: Arc<dyn LogStore>,
    /// Whether this process has led the control group, and so knows its newest map.
    has_committed_map: bool,
    has_forked: bool,
}

impl ForkGuard {
    pub(super) fn open(log: Arc<dyn LogStore>) -> Result<Self, StartError> {
        match log.get_metadata(METADATA_KEY) {
            Some(_) => Err(StartError::ForkedStore),
            None => Ok(Self { log, has_committed_map: false, has_forked: false }),
        }
    }

    pub(super) fn record_committed_map(&mut self) {
        self.has_committed_map = true;
    }
}

impl Host {
    /// Returns whether to drop the packet. Only a cluster's one node can issue its next map.
    pub(super) fn refuse_packet_after_fork(&mut self, now: Now, peer_map_version: u64) -> bool {
        let (guard, map) = (&mut self.fork_guard, self.map_cache.get_map());
        if !guard.has_forked
            && guard.has_committed_map
            && peer_map_version > map.version
            && map.nodes.keys().eq([&self.config.node])
        {
            tracing::error!(error = %StartError::ForkedStore, "stopping");
            guard.has_forked = true;
            let (key, value) = (METADATA_KEY.to_owned(), Bytes::new());
            guard.log.submit_batch(vec![LogRecord::SetMetadata { key, value }]);
            self.begin_shutdown(now);
        }
        self.fork_guard.has_forked
    }
}

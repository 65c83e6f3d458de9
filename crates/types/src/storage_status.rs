//! What a node's scrub has verified and found.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::ShardId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageStatus {
    /// Since the process started.
    pub scrubbed_bytes: u64,
    /// Of the pass in progress, or 0 between passes.
    pub pass_bytes: u64,
    pub previous_pass_bytes: u64,
    /// When the last complete pass ended, or 0.
    pub pass_end_unix_s: u64,
    /// Damaged files that were replaced without a restart, since the process started.
    pub replaced_file_count: u64,
    /// One sentence for each finding that is not repaired yet.
    pub findings: BTreeSet<String>,
    /// The shards whose rows a repair has to copy from a peer.
    pub damaged_shards: BTreeSet<ShardId>,
    /// Why the repair has not started.
    pub repair_waiting_for: Option<String>,
    /// The directories of earlier repairs, which an operator deletes.
    pub preserved_stores: Vec<String>,
}

impl StorageStatus {
    /// One sentence for each matter that may need an operator.
    pub fn list_warnings(&self) -> Vec<String> {
        let wait =
            self.repair_waiting_for.iter().map(|reason| format!("the repair waits: {reason}"));
        let preserved = self.preserved_stores.iter().map(|name| {
            format!(
                "a repair has preserved directory={name}: delete it once all shards are healthy"
            )
        });
        self.findings.iter().cloned().chain(wait).chain(preserved).collect()
    }
}

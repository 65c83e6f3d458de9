//! Tells the next binary which replicas need no recovery, so that their groups do not wait for a node
//! that fails during the switch.
//!
//! Recovery guards against a disk that was rolled back while the node was stopped. Across an `exec`, the
//! node never stops. Only the process's environment holds this claim, so a real restart cannot find it.

use std::{collections::BTreeSet, env, time::Duration};

use serde::{Deserialize, Serialize};
use vatwork_host::MAX_CONTINUATION_GAP;
use vatwork_types::ShardId;

use crate::clock::read_boot_time;

/// Later releases read it, so its name and encoding are permanent.
pub(crate) const CONTINUATION_VARIABLE: &str = "VATWORK_INTERNAL_CONTINUATION";

#[derive(Serialize, Deserialize)]
pub(crate) struct Continuation {
    shards: BTreeSet<ShardId>,
    system_uptime: Duration,
}

impl Continuation {
    pub(crate) fn new(shards: BTreeSet<ShardId>) -> Self {
        Self { shards, system_uptime: read_boot_time() }
    }

    pub(crate) fn to_json(&self) -> String {
        serde_json::to_string(self).expect("it is serializable")
    }
}

/// The replicas that this process continues. None after a gap that counts as a restart.
pub(crate) fn list_continued_replicas() -> BTreeSet<ShardId> {
    let continuation =
        env::var(CONTINUATION_VARIABLE).ok().and_then(|text| serde_json::from_str(&text).ok());
    let is_recent = |continuation: &Continuation| {
        let gap = read_boot_time().checked_sub(continuation.system_uptime);
        gap.is_some_and(|gap| gap < MAX_CONTINUATION_GAP)
    };
    continuation.filter(is_recent).map(|continuation| continuation.shards).unwrap_or_default()
}

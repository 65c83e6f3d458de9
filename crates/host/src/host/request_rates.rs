//! Paces the costly requests of viewer, release and backup tokens. One such request can take as long as
//! hundreds of calls, and the kernel's admission counts only requests.

use std::time::Duration;

use vatwork_types::{
    MonotonicTime,
    abi::limits::MAX_TEXT_BYTES,
    backup::{BackupRequest, CutStep},
    cluster_map::ClusterMap,
    control::ControlRequest,
    request::{Request, RequestBody, RequestError, ShardRequest},
    token_debts::TokenDebts,
};

/// Each interval is the inverse of a sustained rate on one node.
const QUERY_INTERVAL: Duration = Duration::from_millis(10);
/// A capture flushes the shard's write buffer, and a thread reads it.
const CUT_INTERVAL: Duration = Duration::from_millis(50);
const CHUNK_INTERVAL: Duration = Duration::from_millis(1);
/// The audit log keeps a note for ever.
const NOTE_INTERVAL_PER_BYTE: Duration = Duration::from_millis(1);
/// Lets a burst of this duration's requests pass at once.
const MAX_DEBT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct RequestRates(TokenDebts);

impl RequestRates {
    pub fn admit_request(
        &mut self,
        now: MonotonicTime,
        map: &ClusterMap,
        Request { principal, body, .. }: &Request,
    ) -> Result<(), RequestError> {
        if let Some(interval) = get_interval(body)
            && map.is_rate_limited(principal.token)
        {
            self.0.check_debt(now, principal.token, MAX_DEBT)?;
            self.0.add_debt(now, principal.token, interval);
        }
        Ok(())
    }
}

/// `None` for a request that is never delayed.
fn get_interval(body: &RequestBody) -> Option<Duration> {
    match body {
        RequestBody::Shard(_, ShardRequest::Inspect(_)) => Some(QUERY_INTERVAL),
        RequestBody::Shard(..) => None,
        RequestBody::Control(ControlRequest::RecordAction { key, action }) => {
            let byte_count = (key.len() + action.len()).min(2 * MAX_TEXT_BYTES);
            Some(QUERY_INTERVAL + NOTE_INTERVAL_PER_BYTE * byte_count as u32)
        }
        // Only nodes send these.
        RequestBody::Control(
            ControlRequest::RecordActions(_) | ControlRequest::RecordShardActions(_),
        ) => None,
        RequestBody::Control(ControlRequest::ListShards) => None,
        RequestBody::Control(_) => Some(QUERY_INTERVAL),
        RequestBody::Backup(
            _,
            BackupRequest::Cut(_, step) | BackupRequest::CapturedCut(.., step),
        ) => {
            match step {
                CutStep::Prepare => Some(CUT_INTERVAL),
                // A delay would lengthen the hold of every group. Each leader limits its number of cuts.
                CutStep::GetStatus
                | CutStep::PrepareWithoutImage
                | CutStep::Hold
                | CutStep::Resume(_)
                | CutStep::Capture { .. } => None,
                _ => Some(CHUNK_INTERVAL),
            }
        }
        RequestBody::Backup(_, BackupRequest::Feed(..)) => Some(CHUNK_INTERVAL),
        RequestBody::Backup(
            _,
            BackupRequest::Restore(..)
            | BackupRequest::BeginRestore { .. }
            | BackupRequest::CheckMapVersion(_),
        ) => None,
    }
}

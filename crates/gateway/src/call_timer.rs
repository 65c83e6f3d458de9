//! Times one stream's calls, from the arrival of the request to that of its committed outcome.

use std::mem;

use tokio::time::Instant;
use vatwork_types::{
    hashing::SeededHashMap,
    latency::LatencyHistogram,
    request::{Request, RequestBody, Response, ShardRequest},
    session::{Command, SessionOperation},
};

/// A lost request is never answered, so a call is evicted once this many later ones are pending.
const GENERATION_CAPACITY: usize = 16_384;

/// Start times by request ID, in two generations.
#[derive(Default)]
pub(crate) struct CallTimer {
    newer: SeededHashMap<u64, Instant>,
    older: SeededHashMap<u64, Instant>,
}

impl CallTimer {
    pub fn start_calls(&mut self, now: Instant, requests: &[Request]) {
        for Request { reply_to, body, .. } in requests {
            if let RequestBody::Shard(_, ShardRequest::Session { operation, .. }) = body
                && let SessionOperation::Submit { command: Command::Call { .. }, .. } = operation
            {
                self.newer.insert(reply_to.request_id, now);
            }
        }
        if self.newer.len() >= GENERATION_CAPACITY {
            self.older = mem::take(&mut self.newer);
        }
    }

    pub fn handle_response(
        &mut self,
        now: Instant,
        request_id: u64,
        response: &Response,
        histogram: &mut LatencyHistogram,
    ) {
        if let Response::Settled(_) | Response::Refused(_) = response
            && let Some(start_time) =
                self.newer.remove(&request_id).or_else(|| self.older.remove(&request_id))
            && let Response::Settled(_) = response
        {
            histogram.record_latency(now - start_time);
        }
    }
}

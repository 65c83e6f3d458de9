//! What clients can make a node hold, and for how long.

use std::{
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use axum::body::{Body, Bytes};
use hyper::body::{Frame, SizeHint};

use crate::budget::{Budget, Holder, Lease, Share};

const MAX_AUTHENTICATED_COUNT: usize = 16_384;
const MAX_UNAUTHENTICATED_COUNT: usize = 1024;
/// Half of the file descriptors, up to this many, are left to storage and the links to peers.
const MAX_RESERVED_FILE_COUNT: usize = 8192;
/// The capacity of each budget of memory but that of HTTP bodies.
const BUDGET_BYTES: usize = 128 << 20;
const BODY_BUDGET_BYTES: usize = 64 << 20;
/// A token's HTTP calls are refused once its open requests use this multiple of what is free.
const MAX_HEAD_SHARE_FACTOR: usize = 7;
/// What an open request costs besides its head.
const REQUEST_OVERHEAD_BYTES: usize = 4096;
/// What a chunk of a response costs besides its contents.
const CHUNK_OVERHEAD_BYTES: usize = 512;
/// A request can buffer this much in each direction even if its token has used its share.
pub(crate) const UNCHARGED_BYTES: usize = 4096;

pub(crate) const HEAD_TIMEOUT: Duration = Duration::from_secs(30);
/// For a body or a frame, in either direction.
pub(crate) const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionLimits {
    /// Of clients.
    pub authenticated_count: usize,
    /// On each of the node's two listeners.
    pub unauthenticated_count: usize,
}

impl ConnectionLimits {
    /// `file_limit` is the process's `RLIMIT_NOFILE`.
    pub fn from_file_limit(file_limit: usize) -> Self {
        let socket_count = file_limit - (file_limit / 2).min(MAX_RESERVED_FILE_COUNT);
        let unauthenticated_count = (socket_count / 8).clamp(1, MAX_UNAUTHENTICATED_COUNT);
        let remaining_count = socket_count.saturating_sub(2 * unauthenticated_count);
        let authenticated_count = remaining_count.clamp(1, MAX_AUTHENTICATED_COUNT);
        Self { authenticated_count, unauthenticated_count }
    }
}

pub(crate) struct MemoryBudgets {
    /// Open requests, whether HTTP requests or gRPC streams.
    heads: Budget,
    /// gRPC frames, from before they are buffered.
    pub frames: Budget,
    /// HTTP bodies. Each lasts until its call is answered, so they must not displace frames.
    pub bodies: Budget,
    /// Responses until they are written to the socket.
    pub responses: Budget,
}

impl Default for MemoryBudgets {
    fn default() -> Self {
        Self {
            heads: Budget::new(BUDGET_BYTES, Share::Whole),
            frames: Budget::new(BUDGET_BYTES, Share::Remainder),
            bodies: Budget::new(BODY_BUDGET_BYTES, Share::Remainder),
            responses: Budget::new(BUDGET_BYTES, Share::Remainder),
        }
    }
}

impl MemoryBudgets {
    pub fn charge_head<B>(&self, holder: &Holder, request: &axum::http::Request<B>) -> Lease {
        let headers = request.headers().iter();
        let header_bytes: usize =
            headers.map(|(name, value)| name.as_str().len() + value.len()).sum();
        let path_bytes = request.uri().path_and_query().map_or(0, |path| path.as_str().len());
        self.heads.charge(holder, REQUEST_OVERHEAD_BYTES + header_bytes + path_bytes)
    }

    /// If so, a further call is refused. An eviction would leave the outcomes of earlier ones unknown.
    pub fn has_too_many_requests(&self, holder: &Holder) -> bool {
        self.heads.exceeds_remainder(holder.owner, MAX_HEAD_SHARE_FACTOR)
    }

    /// The result keeps `head_lease` until it ends.
    pub fn charge_response(&self, holder: Holder, head_lease: Lease, body: Body) -> Body {
        let budget = self.responses.clone();
        Body::new(ChargedBody { body, budget, holder, _head_lease: head_lease })
    }
}

struct ChargedBody {
    body: Body,
    budget: Budget,
    holder: Holder,
    _head_lease: Lease,
}

/// The HTTP library drops it once it is written.
struct ChargedChunk {
    chunk: Bytes,
    _lease: Lease,
}

impl AsRef<[u8]> for ChargedChunk {
    fn as_ref(&self) -> &[u8] {
        &self.chunk
    }
}

impl hyper::body::Body for ChargedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.body).poll_frame(context).map_ok(|frame| {
            frame.map_data(|chunk| {
                let _lease = self.budget.charge(&self.holder, CHUNK_OVERHEAD_BYTES + chunk.len());
                Bytes::from_owner(ChargedChunk { chunk, _lease })
            })
        })
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_leave_file_descriptors_to_storage() {
        for (file_limit, authenticated_count, unauthenticated_count) in
            [(1024, 384, 64), (4096, 1536, 256), (26_624, 16_384, 1024), (usize::MAX, 16_384, 1024)]
        {
            let expected = ConnectionLimits { authenticated_count, unauthenticated_count };
            assert_eq!(ConnectionLimits::from_file_limit(file_limit), expected);
        }
    }
}

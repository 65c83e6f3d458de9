//! What is waiting to be written to one stream.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    task::{Context, Poll, Waker},
    time::Duration,
};

use rustc_hash::FxHashMap;
use tokio::time::Instant;
use tonic::Status;
use vatwork_api::{RouteUpdate, ServerFrame, TARGET_FRAME_BYTES, estimate_response_size};
use vatwork_types::{NodeId, ShardId, TokenId, request::Response};

use crate::{
    budget::{Budget, Holder, Lease},
    call_timer::CallTimer,
    limits::UNCHARGED_BYTES,
};

/// Responses beyond this, or beyond the token's share of the budget, are dropped, and the client is told to resend.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// The capacity that an empty queue keeps.
const RETAINED_RESPONSE_COUNT: usize = 256;
/// How often a client is told that this node forwards its requests to another.
const LEADER_HINT_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Outbox {
    pub token: TokenId,
    pub call_timer: CallTimer,
    responses: VecDeque<(u64, Response)>,
    queued_bytes: usize,
    budget: Budget,
    holder: Holder,
    /// Covers `responses`, unless they are few. Each frame renews it.
    lease: Option<Lease>,
    /// Whether responses were dropped since `route_updates` was last sent.
    has_overflowed: bool,
    route_updates: BTreeMap<ShardId, RouteUpdate>,
    /// The shards that this stream has used, and when the next leader hint for each is due.
    used_shards: FxHashMap<ShardId, Instant>,
    is_frame_due: bool,
    /// The requests without a last response, including lost ones.
    unanswered_count: usize,
    /// Whether a route was reset since `unanswered_count` was last 0.
    pub may_have_lost_requests: bool,
    has_client_finished: bool,
    /// Becomes `close_status` once the queued responses are sent.
    finish_status: Option<Status>,
    close_status: Option<Status>,
    waker: Option<Waker>,
}

impl Outbox {
    pub fn new(token: TokenId, budget: Budget, holder: Holder) -> Self {
        Self {
            token,
            call_timer: CallTimer::default(),
            responses: VecDeque::new(),
            queued_bytes: 0,
            budget,
            holder,
            lease: None,
            has_overflowed: false,
            route_updates: BTreeMap::new(),
            used_shards: FxHashMap::default(),
            is_frame_due: false,
            unanswered_count: 0,
            may_have_lost_requests: false,
            has_client_finished: false,
            finish_status: None,
            close_status: None,
            waker: None,
        }
    }

    pub fn is_closed(&self) -> bool {
        self.close_status.is_some()
    }

    pub fn close(&mut self, status: Status) {
        self.close_status.get_or_insert(status);
        self.request_frame();
    }

    /// Like [`Self::close`], but sends the queued responses first.
    pub fn finish(&mut self, status: Status) {
        self.finish_status.get_or_insert(status);
        self.wake_stream();
    }

    /// The client has half-closed the stream, which ends after the last response.
    pub fn handle_end_of_requests(&mut self) {
        self.has_client_finished = true;
        self.wake_stream();
    }

    pub fn count_requests(&mut self, request_count: usize) {
        self.may_have_lost_requests &= self.unanswered_count > 0;
        self.unanswered_count += request_count;
    }

    fn find_final_status(&mut self) -> Option<Status> {
        let is_complete = self.has_client_finished && self.unanswered_count == 0;
        self.finish_status.take().or(is_complete.then(|| Status::ok("")))
    }

    /// Causes a frame, even an empty one.
    pub fn request_frame(&mut self) {
        self.is_frame_due = true;
        self.wake_stream();
    }

    fn wake_stream(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }

    pub fn push_response(
        &mut self,
        request_id: u64,
        response: Response,
        leaders: &FxHashMap<ShardId, NodeId>,
    ) {
        let byte_count = estimate_response_size(&response);
        if !self.has_overflowed
            && self.queued_bytes < MAX_QUEUED_BYTES
            && (self.queued_bytes + byte_count <= UNCHARGED_BYTES
                || self.budget.try_extend(&self.holder, &mut self.lease, byte_count))
        {
            if !matches!(response, Response::Accepted { .. }) {
                self.unanswered_count = self.unanswered_count.saturating_sub(1);
            }
            self.queued_bytes += byte_count;
            self.responses.push_back((request_id, response));
        } else if !mem::replace(&mut self.has_overflowed, true) {
            self.route_updates.clear();
            for shard in self.used_shards.keys().copied().collect::<Vec<_>>() {
                self.reset_route(shard, leaders.get(&shard).copied());
            }
        }
        self.request_frame();
    }

    /// Subscribes to the route resets of `shard`. `remote_leader` is its leader, if that is
    /// another node.
    pub fn record_shard_use(
        &mut self,
        now: Instant,
        shard: ShardId,
        remote_leader: Option<NodeId>,
    ) {
        let next_hint_at = self.used_shards.entry(shard).or_insert(now);
        if self.has_overflowed && !self.route_updates.contains_key(&shard) {
            self.reset_route(shard, remote_leader);
        } else if let Some(leader) = remote_leader.filter(|_| now >= *next_hint_at) {
            *next_hint_at = now + LEADER_HINT_INTERVAL;
            self.send_leader_hint(shard, leader);
        }
    }

    pub fn send_leader_hint(&mut self, shard: ShardId, leader: NodeId) {
        // After an overflow, an entry of `route_updates` must be a reset.
        if !self.has_overflowed {
            let hint = RouteUpdate { shard, leader: Some(leader), is_reset: false };
            self.route_updates.entry(shard).or_insert(hint);
            self.request_frame();
        }
    }

    pub fn reset_route(&mut self, shard: ShardId, leader: Option<NodeId>) {
        if self.used_shards.contains_key(&shard) {
            self.may_have_lost_requests = true;
            self.route_updates.insert(shard, RouteUpdate { shard, leader, is_reset: true });
            self.request_frame();
        }
    }

    pub fn poll_frame(
        &mut self,
        context: &Context<'_>,
        topology_version: u64,
    ) -> Poll<Result<ServerFrame, Status>> {
        if !self.is_frame_due && self.close_status.is_none() {
            self.close_status = self.find_final_status();
        }
        if let Some(status) = &self.close_status {
            return Poll::Ready(Err(status.clone()));
        }
        if !self.is_frame_due {
            self.waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        let responses = self.pop_responses();
        self.is_frame_due = !self.responses.is_empty();
        // After an overflow, resent requests would only overflow again until the queue is empty.
        self.has_overflowed &= self.is_frame_due;
        let mut route_updates = Vec::new();
        if !self.has_overflowed {
            route_updates.extend(mem::take(&mut self.route_updates).into_values());
        }
        Poll::Ready(Ok(ServerFrame { responses, route_updates, topology_version }))
    }

    fn pop_responses(&mut self) -> Vec<(u64, Response)> {
        let mut frame_bytes = 0;
        let responses = self.responses.iter().take_while(|(_, response)| {
            let has_capacity = frame_bytes < TARGET_FRAME_BYTES;
            frame_bytes += if has_capacity { estimate_response_size(response) } else { 0 };
            has_capacity
        });
        let response_count = responses.count();
        self.queued_bytes -= frame_bytes;
        let responses = self.responses.drain(..response_count).collect();
        self.lease = None;
        match self.queued_bytes {
            0 => self.responses.shrink_to(RETAINED_RESPONSE_COUNT),
            byte_count => self.lease = Some(self.budget.charge(&self.holder, byte_count)),
        }
        responses
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::budget::{Owner, Share};

    #[test]
    fn shard_first_used_after_an_overflow_is_reset_despite_leader_hints() {
        let (shard, leader, leaders) = (ShardId(1), NodeId(2), FxHashMap::default());
        let holder = Holder { owner: Owner::Anonymous, close_signal: Default::default() };
        let mut outbox = Outbox::new(TokenId(1), Budget::new(1 << 20, Share::Remainder), holder);
        outbox.send_leader_hint(shard, leader);
        while !outbox.has_overflowed {
            outbox.push_response(1, Response::Done, &leaders);
        }
        outbox.send_leader_hint(shard, leader);
        outbox.record_shard_use(Instant::now(), shard, Some(leader));
        outbox.push_response(2, Response::Done, &leaders);

        let mut route_updates = Vec::new();
        while let Poll::Ready(frame) = outbox.poll_frame(&Context::from_waker(Waker::noop()), 0) {
            route_updates.extend(frame.unwrap().route_updates);
        }
        assert_eq!(route_updates, [RouteUpdate { shard, leader: Some(leader), is_reset: true }]);
    }
}

//! One client's requests to partitions. They outlast the read that sent them, because the client resends each
//! until it is answered, and every answer costs the shard a log entry.
//!
//! Invariant: a shard with an overdue request gets no other, and a position has at most one current poll. So
//! neither an unavailable shard nor a quiet one accumulates requests, however often pages are read.

use std::{collections::HashMap, future::poll_fn, pin::pin, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit, mpsc, oneshot},
    time::{Instant, sleep, timeout},
};
use vatwork_api::ClientRequest;
use vatwork_types::{
    ShardId,
    control::{ControlRequest, ControlResponse},
    request::{RequestBody, RequestError, Response, ShardRequest},
    streams::{StreamError, StreamPage, StreamPosition, StreamRead, StreamStart},
};

use crate::{
    Error, Result,
    dispatch::{Submission, Timing},
    reply::Reply,
};

/// How long a leader holds a poll for which it has no event.
pub(crate) const POLL_WAIT: Duration = Duration::from_secs(8);
/// A shard's timeout is twice the latency of its last answer, within these bounds, so a slow link still works.
const MIN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT: Duration = Duration::from_secs(10);
/// Limits the rate of polls that a leader answers at once without an event.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the memory of a node's client, which serves any number of one token's callers.
pub(super) const MAX_CONCURRENT_PAGE_COUNT: usize = 16;

pub(super) type PartitionResult = Result<std::result::Result<StreamPage, StreamError>>;
type SendRead = dyn Fn(ShardId, StreamRead) -> BoxFuture<'static, PartitionResult> + Send + Sync;
type SendList = dyn Fn() -> BoxFuture<'static, Result<Vec<ShardId>>> + Send + Sync;

#[derive(Clone)]
pub(super) struct Poll {
    /// Completes when the partition must be read again.
    pub completion: Shared<BoxFuture<'static, ()>>,
    /// That of the answer which preceded the poll.
    pub withheld_unix_time_us: Option<u64>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct PollKey {
    pub shard: ShardId,
    pub stream: String,
    pub position: StreamPosition,
    pub only_backed_up: bool,
}

#[derive(Clone, Copy, Default)]
struct ShardHealth {
    overdue_count: usize,
    last_latency: Duration,
}

pub(crate) struct PartitionRequests {
    send_read: Box<SendRead>,
    send_list: Box<SendList>,
    /// The control group's latest list of shards, with the time of its request.
    shard_list: Mutex<Option<(Instant, Vec<ShardId>)>>,
    shards: Arc<Mutex<HashMap<ShardId, ShardHealth>>>,
    polls: Arc<Mutex<HashMap<PollKey, Poll>>>,
    page_permits: Semaphore,
}

impl PartitionRequests {
    pub fn from_submissions(submissions: mpsc::UnboundedSender<Submission>) -> Self {
        let send_request = move |body| {
            let reply = Reply::new(None);
            // If the driver has stopped, dropping the submission fails its reply.
            let _ = submissions.send(Submission::new(
                ClientRequest::Routed(body),
                Timing::Immediate,
                &reply,
            ));
            poll_fn(move |context| reply.poll_result(context))
        };
        let send_list_request = send_request.clone();
        Self::new(
            move |shard, read| {
                let body = RequestBody::Shard(shard, ShardRequest::ReadStream(read.into()));
                Box::pin(send_request(body).map(|result| match result? {
                    Response::Stream(result) => Ok(*result),
                    response => Err(Error::from_unexpected_response(response)),
                }))
            },
            move || {
                let body = RequestBody::Control(ControlRequest::ListShards);
                Box::pin(send_list_request(body).map(|result| {
                    let response = result?;
                    if let Response::Control(body) = &response
                        && let ControlResponse::Shards(shards) = &**body
                    {
                        return Ok(shards.clone());
                    }
                    Err(Error::from_unexpected_response(response))
                }))
            },
        )
    }

    /// The futures of `send_read` and `send_list` must not keep the client alive.
    pub(super) fn new(
        send_read: impl Fn(ShardId, StreamRead) -> BoxFuture<'static, PartitionResult>
        + Send
        + Sync
        + 'static,
        send_list: impl Fn() -> BoxFuture<'static, Result<Vec<ShardId>>> + Send + Sync + 'static,
    ) -> Self {
        let (shard_list, shards, polls) = Default::default();
        let (send_read, send_list) = (Box::new(send_read), Box::new(send_list));
        let page_permits = Semaphore::new(MAX_CONCURRENT_PAGE_COUNT);
        Self { send_read, send_list, shard_list, shards, polls, page_permits }
    }

    /// Returns every shard that existed `max_age` ago, or `None` if the control group is unavailable.
    pub(super) async fn list_committed_shards(
        &self,
        max_age: Duration,
    ) -> Result<Option<Vec<ShardId>>> {
        let start_time = Instant::now();
        if let Some((time, shards)) = &*self.shard_list.lock()
            && time.elapsed() < max_age
        {
            return Ok(Some(shards.clone()));
        }
        let shards = match self.send_request(ShardId::CONTROL, || (self.send_list)()).await {
            // The reads of the partitions report a refusal that concerns them too.
            None | Some(Err(Error::Refused(RequestError::Conflict { .. }))) => return Ok(None),
            Some(result) => result?,
        };
        *self.shard_list.lock() = Some((start_time, shards.clone()));
        Ok(Some(shards))
    }

    /// Hold it while fetching events, but not while waiting for one.
    pub(super) async fn acquire_page_permit(&self) -> SemaphorePermit<'_> {
        self.page_permits.acquire().await.expect("it is never closed")
    }

    /// `None` if `shard` is unavailable.
    pub(super) async fn read_partition(
        &self,
        shard: ShardId,
        read: StreamRead,
    ) -> Option<PartitionResult> {
        self.send_request(shard, || (self.send_read)(shard, read)).await
    }

    /// `None` if `shard` is unavailable.
    async fn send_request<T: Send + 'static>(
        &self,
        shard: ShardId,
        send: impl FnOnce() -> BoxFuture<'static, Result<T>>,
    ) -> Option<Result<T>> {
        let health = self.shards.lock().get(&shard).copied().unwrap_or_default();
        if health.overdue_count > 0 {
            return None;
        }
        let (answer, start_time) = (send(), Instant::now());
        let ((sender, receiver), shards) = (oneshot::channel(), self.shards.clone());
        // A task, so that a cancelled read also marks its shard.
        tokio::spawn(async move {
            let mut answer = pin!(answer);
            let duration = (2 * health.last_latency).clamp(MIN_TIMEOUT, MAX_TIMEOUT);
            if let Ok(result) = timeout(duration, &mut answer).await {
                if result.is_ok() {
                    shards.lock().entry(shard).or_default().last_latency = start_time.elapsed();
                }
                let _ = sender.send(result);
                return;
            }
            shards.lock().entry(shard).or_default().overdue_count += 1;
            drop(sender);
            let _ = answer.await;
            shards.lock().entry(shard).and_modify(|health| {
                health.overdue_count -= 1;
                health.last_latency = start_time.elapsed();
            });
        });
        receiver.await.ok()
    }

    /// If there is one, the partition has recently had no event after the position.
    pub(super) fn find_poll(&self, key: &PollKey) -> Option<Poll> {
        self.polls.lock().get(key).cloned()
    }

    /// The partition must just have answered that it has no event after the position.
    pub(super) fn start_poll(&self, key: PollKey, withheld_unix_time_us: Option<u64>) -> Poll {
        let mut polls = self.polls.lock();
        let poll = polls.entry(key).or_insert_with_key(|key| {
            let read = StreamRead {
                stream: key.stream.clone(),
                start: StreamStart::After(key.position),
                max_bytes: 1,
                max_event_count: 1,
                only_backed_up: key.only_backed_up,
                max_wait_ms: POLL_WAIT.as_millis() as u32,
            };
            let (answer, min_interval) =
                ((self.send_read)(key.shard, read), sleep(MIN_POLL_INTERVAL));
            let (polls, key) = (self.polls.clone(), key.clone());
            let task = tokio::spawn(async move {
                let result = timeout(POLL_WAIT + MIN_TIMEOUT, answer).await;
                if !matches!(result, Ok(Ok(Ok(page))) if !page.events.is_empty()) {
                    min_interval.await;
                }
                polls.lock().remove(&key);
            });
            Poll { completion: task.map(drop).boxed().shared(), withheld_unix_time_us }
        });
        poll.clone()
    }
}

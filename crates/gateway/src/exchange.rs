//! One client's bidirectional stream of frames, whatever its transport.

use std::{
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::{Stream, StreamExt};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::{AbortHandle, JoinSet},
    time::{Instant, sleep, timeout},
};
use tonic::Status;
use vatwork_api::{ClientFrame, MAX_FRAME_REQUEST_COUNT, ServerFrame};
use vatwork_client::Error;
use vatwork_types::{
    overload::Cause,
    request::{ReplyAddress, Request, RequestBody, RequestError, Response, ShardRequest},
};

use crate::{
    Gateway, IngressPermit, RequestBatch,
    admission::{Admission, Origin, Preparation, Prepared, admit_request, prepare_request},
    authentication::Caller,
    budget::Holder,
    gateway::Tables,
    outbox::Outbox,
};

/// Estimated size of one stream's requests that the backend has not consumed.
const MAX_INGRESS_BYTES: usize = 4 << 20;
const MAX_PREPARATION_COUNT: usize = MAX_FRAME_REQUEST_COUNT;
/// Estimated size of one stream's requests that are being prepared.
const MAX_PREPARATION_BYTES: usize = 4 << 20;
/// A stream that is not being read cannot answer pings, so it sends frames at this interval.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// How long a half-closed stream waits for responses after a route reset, which may have lost none.
const LOST_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const OVERLOADED: RequestError = RequestError::from_overload(Cause::NodeBuffers, 100);

/// The frames for one client, and lastly a status, which can be `Ok`. Dropping it closes the stream.
pub(crate) struct ServerFrames {
    gateway: Gateway,
    connection_id: u64,
    reader: AbortHandle,
}

impl Gateway {
    pub(crate) fn exchange_frames(
        &self,
        caller: Arc<Caller>,
        origin: Origin,
        holder: Holder,
        frames: impl Stream<Item = Result<ClientFrame, Status>> + Send + 'static,
    ) -> ServerFrames {
        let connection_id = self.open_outbox(caller.principal.token, holder);
        let ingress_bytes = Arc::new(Semaphore::new(MAX_INGRESS_BYTES));
        let reader =
            FrameReader { gateway: self.clone(), caller, origin, connection_id, ingress_bytes };
        let reader = tokio::spawn(reader.read_frames(frames)).abort_handle();
        ServerFrames { gateway: self.clone(), connection_id, reader }
    }
}

impl Stream for ServerFrames {
    type Item = Result<ServerFrame, Status>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let Tables { outboxes, map, .. } = &mut *self.gateway.0.tables.lock();
        let Some(outbox) = outboxes.get_mut(&self.connection_id) else { return Poll::Ready(None) };
        let frame = outbox.poll_frame(context, map.as_ref().map_or(0, |map| map.version));
        if outbox.is_closed() {
            outboxes.remove(&self.connection_id);
        }
        frame.map(Some)
    }
}

impl Drop for ServerFrames {
    fn drop(&mut self) {
        self.reader.abort();
        self.gateway.0.tables.lock().outboxes.remove(&self.connection_id);
    }
}

#[derive(Clone)]
struct FrameReader {
    gateway: Gateway,
    caller: Arc<Caller>,
    origin: Origin,
    connection_id: u64,
    ingress_bytes: Arc<Semaphore>,
}

impl FrameReader {
    async fn read_frames(self, frames: impl Stream<Item = Result<ClientFrame, Status>>) {
        let mut frames = pin!(frames);
        let mut preparations = JoinSet::new();
        let preparation_bytes = Arc::new(Semaphore::new(MAX_PREPARATION_BYTES));
        while let Some(frame) = frames.next().await {
            while preparations.try_join_next().is_some() {}
            match self.caller.check_expiry().and(frame) {
                Ok(frame) if frame.requests.is_empty() => self.update_outbox(Outbox::request_frame),
                Ok(frame) => self.handle_frame(frame, &mut preparations, &preparation_bytes).await,
                Err(status) => return self.update_outbox(|outbox| outbox.close(status)),
            }
        }
        preparations.join_all().await;
        self.finish_stream().await;
    }

    /// Ends a half-closed stream, on which the client cannot resend. Its end aborts this task.
    async fn finish_stream(&self) {
        self.update_outbox(Outbox::handle_end_of_requests);
        let mut may_have_lost_requests = false;
        while !may_have_lost_requests {
            self.update_outbox(|outbox| may_have_lost_requests = outbox.may_have_lost_requests);
            sleep(LOST_REQUEST_TIMEOUT).await;
        }
        let message = "a route was reset; resend the unanswered requests on a new stream";
        self.update_outbox(|outbox| outbox.finish(Status::unavailable(message)));
    }

    async fn handle_frame(
        &self,
        frame: ClientFrame,
        preparations: &mut JoinSet<()>,
        preparation_bytes: &Arc<Semaphore>,
    ) {
        let mut requests = Vec::with_capacity(frame.requests.len());
        let mut byte_count = 0;
        for (request_id, request) in frame.requests {
            let request_bytes = request.estimate_size();
            byte_count += request_bytes;
            match admit_request(&self.caller, self.origin, request) {
                Ok(Admission::Forward(body)) => requests.push(self.build_request(request_id, body)),
                Ok(Admission::Prepare(preparation)) => {
                    let permit_count = request_bytes.min(MAX_PREPARATION_BYTES) as u32;
                    match preparation_bytes.clone().try_acquire_many_owned(permit_count) {
                        Ok(permit) if preparations.len() < MAX_PREPARATION_COUNT => {
                            preparations.spawn(self.clone().prepare_and_forward(
                                request_id,
                                preparation,
                                permit,
                            ));
                        }
                        _ => self.refuse_request(request_id, OVERLOADED),
                    }
                }
                Err(error) => self.refuse_request(request_id, error),
            }
        }
        if !requests.is_empty() {
            self.forward_requests(requests, byte_count).await;
        }
    }

    async fn prepare_and_forward(
        self,
        request_id: u64,
        preparation: Preparation,
        permit: OwnedSemaphorePermit,
    ) {
        let prepare = async {
            let local_client = self.gateway.get_local_client(&self.caller).await?;
            prepare_request(&self.gateway, &local_client.client, preparation).await
        };
        match prepare.await {
            Ok(Prepared::Answer(response)) => self.answer_request(request_id, response),
            Ok(Prepared::Forward(body)) => {
                let request = self.build_request(request_id, body);
                self.forward_requests(vec![request], size_of::<Request>() + permit.num_permits())
                    .await;
            }
            Err(Error::Overloaded { retry_after, overload }) => {
                let retry_after_ms = retry_after.as_millis() as u32;
                self.refuse_request(
                    request_id,
                    RequestError::Overloaded { retry_after_ms, overload },
                );
            }
            Err(Error::Refused(error)) => self.refuse_request(request_id, error),
            Err(error) => {
                self.update_outbox(|outbox| outbox.close(Status::unavailable(error.to_string())))
            }
        }
    }

    async fn forward_requests(&self, requests: Vec<Request>, byte_count: usize) {
        let permit = self.acquire_permit(byte_count).await;
        if self.subscribe_to_routes(&requests) {
            self.gateway.0.backend.submit_requests(RequestBatch { requests, permit });
        }
    }

    async fn acquire_permit(&self, byte_count: usize) -> IngressPermit {
        let permit_count = byte_count.min(MAX_INGRESS_BYTES) as u32;
        let mut acquire = pin!(self.ingress_bytes.clone().acquire_many_owned(permit_count));
        loop {
            match timeout(HEARTBEAT_INTERVAL, &mut acquire).await {
                Ok(permit) => {
                    return IngressPermit { _permit: permit.expect("it is never closed") };
                }
                Err(_) => self.update_outbox(Outbox::request_frame),
            }
        }
    }

    /// Returns `false` if the stream is closed, as it is from the moment its token is revoked.
    fn subscribe_to_routes(&self, requests: &[Request]) -> bool {
        let now = Instant::now();
        let Tables { outboxes, leaders, map, .. } = &mut *self.gateway.0.tables.lock();
        let Some(outbox) = outboxes.get_mut(&self.connection_id) else { return false };
        outbox.count_requests(requests.len());
        outbox.call_timer.start_calls(now, requests);
        for run in
            requests.chunk_by(|first, second| first.body.get_shard() == second.body.get_shard())
        {
            let shard = run[0].body.get_shard();
            if map.as_ref().is_some_and(|map| map.shards.contains_key(&shard)) {
                let leader = leaders.get(&shard).copied();
                outbox.record_shard_use(
                    now,
                    shard,
                    leader.filter(|node| *node != self.gateway.0.node),
                );
            }
        }
        !outbox.is_closed()
    }

    fn get_reply_address(&self, request_id: u64) -> ReplyAddress {
        ReplyAddress { node: self.gateway.0.node, connection_id: self.connection_id, request_id }
    }

    fn build_request(&self, request_id: u64, mut body: RequestBody) -> Request {
        if let RequestBody::Shard(_, ShardRequest::Session { options, .. }) = &mut body {
            options.is_audited = self.caller.has_audited_calls();
        }
        Request {
            reply_to: self.get_reply_address(request_id),
            principal: self.caller.get_principal_for(&body),
            body,
        }
    }

    fn refuse_request(&self, request_id: u64, error: RequestError) {
        self.answer_request(request_id, Response::Refused(error));
    }

    fn answer_request(&self, request_id: u64, response: Response) {
        self.update_outbox(|outbox| outbox.count_requests(1));
        self.gateway.deliver_responses([(self.get_reply_address(request_id), response)]);
    }

    fn update_outbox(&self, update: impl FnOnce(&mut Outbox)) {
        self.gateway.0.tables.lock().outboxes.get_mut(&self.connection_id).map(update);
    }
}

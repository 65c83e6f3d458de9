//! Takes clients' requests through the ingress and admission.

use std::time::Duration;

use vatwork_types::{
    ComponentId,
    overload::{Cause, Overload},
    request::{Principal, ReplyAddress, RequestError, Response, ShardRequest},
};

use super::{
    admission::{QueueState, Refusal, Verdict},
    ingress::WaitingRequest,
};
use crate::{
    Kernel,
    channels::flows::Flow,
    identity::{HolderId, Identity, Message},
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    session::RequestContext,
    storage::{
        rows::{Lane, LaneBounds},
        schema::LaneKey,
    },
    tuning::{EARLY_REQUEST_BYTE_NS, EARLY_REQUEST_NS, LANE_MESSAGE_BYTES, MAX_REQUEST_CREDIT_NS},
};

const MIN_RETRY_DELAY_MS: u32 = 20;
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(10);
/// A call that has waited this long can be refused without credit. The byte budget keeps a fast
/// target below it, and one with a small share of the thread would need minutes to catch up.
const MAX_INGRESS_DELAY: Duration = Duration::from_millis(500);

impl Refusal {
    pub fn from_cause(cause: Cause) -> Self {
        Self { overload: Overload::from_cause(cause), duration: Duration::ZERO }
    }

    /// Only operators can identify components.
    pub fn get_overload_for(self, principal: Principal) -> Overload {
        Overload {
            component: self.overload.component.filter(|_| principal.is_operator),
            ..self.overload
        }
    }

    pub fn to_error(self, principal: Principal) -> RequestError {
        let retry_after_ms = (self.duration.as_millis() as u32).max(MIN_RETRY_DELAY_MS);
        RequestError::Overloaded { retry_after_ms, overload: self.get_overload_for(principal) }
    }
}

impl Kernel {
    pub(crate) fn receive_request(
        &mut self,
        reply_to: ReplyAddress,
        principal: Principal,
        request: ShardRequest,
    ) {
        let (route, arrival_time) = (self.route_request(principal, &request), self.now.monotonic);
        let request =
            Box::new(WaitingRequest { reply_to, principal, request, route, arrival_time });
        if self.ingress.get_max_bytes_ahead() >= self.config.queue_budget_bytes {
            let is_administration = self.is_administration(principal, &request.request);
            let byte_count = self.ingress.count_bytes_ahead(&request, is_administration);
            let state = QueueState { target: route.target, byte_count, ..QueueState::default() };
            if let Verdict::Refuse(refusal) = self.admission.decide(&state) {
                self.statistics.count_refusal(refusal.overload.cause);
                return self
                    .send_response(reply_to, Response::Refused(refusal.to_error(principal)));
            }
        }
        if route.target.is_some() {
            self.admission.add_request(route.owner, arrival_time);
        }
        self.ingress.push_request(request);
        self.wake_request_owners();
    }

    /// Answers the waiting queries without a slice, for a test driver that must run no component.
    pub fn serve_sessionless_requests(&mut self) {
        let has_epoch = self.names.get_epoch() != 0;
        while has_epoch && self.serve_next_request(HolderId::KERNEL, |_| true).is_some() {}
    }

    fn wake_request_owners(&mut self) {
        while let Some(owner) = self.ingress.pop_new_owner() {
            self.wake_task(Task::new(TaskKind::Requests, owner, WorkClass::Foreground));
        }
    }

    /// Serves one request of `owner`, and runs one of its deliveries. A slow delivery also pays for
    /// serving further requests early, so that their acknowledgement does not wait for their turn.
    pub(crate) fn run_request_step(&mut self, owner: HolderId) -> TaskState {
        let start_ns = self.read_clock_ns();
        let (is_admitted, has_had_turn) =
            self.bypass_inbox(owner, |kernel| kernel.serve_next_request(owner, |_| true));
        if is_admitted == Some(true) {
            if !has_had_turn {
                self.run_next_delivery(owner, WorkClass::Foreground);
            }
            let mut earned_ns = (self.read_clock_ns() - start_ns).min(MAX_REQUEST_CREDIT_NS);
            self.ingress.add_credit(earned_ns);
            while earned_ns >= EARLY_REQUEST_NS {
                let pay_for_request = |request: &WaitingRequest| {
                    let byte_count = request.request.get_payload_size() as u64;
                    let rest_ns = earned_ns
                        .checked_sub(EARLY_REQUEST_NS + byte_count * EARLY_REQUEST_BYTE_NS);
                    rest_ns.map(|rest_ns| earned_ns = rest_ns).is_some()
                };
                if self.serve_next_request(owner, pay_for_request).is_none() {
                    break;
                }
            }
        }
        self.wake_request_owners();
        TaskState::from_readiness(self.ingress.has_requests(owner))
    }

    /// Returns whether the request escaped refusal for overload. `None` if there is none that
    /// `accepts` agrees to.
    fn serve_next_request(
        &mut self,
        owner: HolderId,
        accepts: impl FnOnce(&WaitingRequest) -> bool,
    ) -> Option<bool> {
        let request = self.ingress.pop_request_if(owner, accepts)?;
        let WaitingRequest { reply_to, principal, request, route, arrival_time } = *request;
        let now = self.now.monotonic;
        // Refusing a cheap call costs nearly as much as delivering it, so it cannot shorten the
        // queue. It only tells the client to send less, and must not displace deliveries.
        let delay = now.duration_since(arrival_time);
        let counts = self.ingress.has_credit() || delay > MAX_INGRESS_DELAY;
        let ingress_delay = if counts { delay } else { Duration::ZERO };
        let refusal_count = self.statistics.overload_refusal_count;
        self.serve_request(RequestContext { reply_to, principal, ingress_delay }, request);
        if route.target.is_some() {
            self.admission.remove_request(owner, now);
        }
        let is_refused = self.statistics.overload_refusal_count > refusal_count;
        if is_refused {
            self.ingress.spend_credit();
        }
        Some(!is_refused)
    }

    /// Decides about a message of a session of this shard. One that sheds no load accepts any delay
    /// in its own lane, which delays no other sender.
    pub(crate) fn decide_admission(
        &mut self,
        message: &Message,
        ingress_delay: Duration,
        sheds_load: bool,
    ) -> Verdict {
        let (session, now) = (message.sender.holder, self.now.monotonic);
        if self.lacks_space_for_message(message) {
            return Verdict::Refuse(Refusal::from_cause(Cause::DiskSpace));
        }
        let target = match message.target {
            Identity::Object(object) => object.owner,
            Identity::Promise(promise) => {
                // An unsettled promise may never drain, so its full queue is a definite error instead.
                let row = self.store.get_promise(promise);
                let length =
                    if row.outcome.is_some() { row.messages.end - row.messages.start } else { 0 };
                let byte_count = length * LANE_MESSAGE_BYTES;
                return self.admission.decide(&QueueState { byte_count, ..QueueState::default() });
            }
            _ => return Verdict::Admit,
        };
        let mut state;
        let holder = self.find_local_holder(target);
        if let Some(holder) = holder {
            let lane = self.select_message_lane(holder, message);
            let bounds = self.store.get(LaneKey(holder, lane));
            let lane_length = bounds.map_or(0, |bounds| count_foreground_messages(lane, bounds));
            state = self.admission.describe_queue(holder, lane_length, now);
        } else {
            state = self.admission.describe_queue(session, 0, now);
            state.byte_count += self
                .get_flow_backlog(Flow::from_message(
                    self.shard,
                    self.get_location(target),
                    message,
                ))
                .map_or(0, |(byte_count, _)| byte_count);
        }
        state.byte_count += self.moves.held_queues.get_backlog(message.sender, target).byte_count;
        let downstream = self.downstream.find_refusal(
            (message.trace.entry_point, target),
            || holder.map_or(0, |holder| self.admission.count_requests(holder)),
            |refusal| sheds_load || refusal.overload.cause != Cause::TargetQueue,
            now,
        );
        let verdict = self.admission.decide(&QueueState {
            target: Some(target),
            delay: state.delay + ingress_delay,
            is_overloaded: state.is_overloaded && sheds_load,
            downstream,
            byte_count: state.byte_count,
        });
        match verdict {
            Verdict::Admit if message.reply.is_some() => {
                self.downstream.pending_calls.record_call(target)
            }
            Verdict::Admit => {}
            Verdict::Refuse(refusal) => self.record_refusal(target, refusal),
        }
        verdict
    }

    fn record_refusal(&mut self, target: ComponentId, Refusal { overload, duration }: Refusal) {
        let now = self.now.monotonic;
        if overload.cause != Cause::QueueBytes {
            self.downstream.record_refusal(target, now);
        }
        if now >= self.admission.next_log_time {
            self.admission.next_log_time = now + REFUSAL_LOG_INTERVAL;
            let (shard, retry_after_ms) = (self.shard, duration.as_millis() as u64);
            tracing::info!(%shard, %target, %overload, retry_after_ms, "refused a call for overload");
        }
    }
}

/// The retries ahead of a foreground message count, because it waits for them.
pub fn count_foreground_messages(lane: Lane, bounds: &LaneBounds) -> u64 {
    match lane {
        Lane::Messages(_) => bounds.foreground_end.saturating_sub(bounds.events.start),
        _ => 0,
    }
}

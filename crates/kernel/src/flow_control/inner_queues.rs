//! Applies the admission rule to the queues that admitted work waits in: inboxes, pending spawns and flow queues.
//! Their refusals go to [the work's entry point](super::downstream).

use std::hash::Hash;

use vatwork_types::overload::Cause;

use super::{
    admission::{Admission, QueueState, Verdict},
    downstream::{QueueId, Report},
};
use crate::{
    Kernel,
    channels::flows::{Destination, Flow},
    identity::{HolderId, Identity, Message, Resolver, Sender},
    storage::rows::Lane,
};

#[derive(Clone, Copy, Hash)]
enum Queue {
    Inbox(HolderId),
    Spawns,
    Flow(Flow),
}

impl Kernel {
    /// `message` has joined the inbox of `component`, where its lane now has `lane_length` foreground messages.
    pub(crate) fn record_queued_message(
        &mut self,
        component: HolderId,
        lane_length: u64,
        message: &Message,
    ) {
        match self.find_local_sender(message.sender) {
            // Admission has just seen the queues of a local session's message.
            Some(holder) if holder.is_session() => return,
            Some(_) => {}
            None => self.record_remote_input(message),
        }
        let (target, now) = (Some(self.get_component_id(component)), self.now.monotonic);
        if message.trace.is_late && message.retry.length == 0 {
            self.admission.record_late_message(component, now);
        }
        self.report_lanes(message, (Queue::Inbox(component), lane_length), |admission, length| {
            QueueState { target, ..admission.describe_queue(component, length, now) }
        });
        if let Some(Resolver { promise, creator, .. }) = message.reply {
            let destination = Destination::Results(creator);
            let flow = Flow { sender: component, peer: promise.shard, destination };
            let state =
                QueueState::from_delay(target, self.admission.flow_loads.predict_delay(flow, now));
            self.report_queue(message, (Queue::Flow(flow), Some(message.sender)), &state);
        }
    }

    /// The component that `request` spawns waits for its first `start`.
    pub(crate) fn record_queued_spawn(&mut self, request: &Message) {
        if self.find_local_sender(request.sender).is_none() {
            self.record_remote_input(request);
        }
        let now = self.now.monotonic;
        let lane_length = self.admission.spawns.add_entries(request.sender, 1, now);
        if request.trace.is_late {
            self.admission.spawns.record_late_entry(now);
        }
        let parent = (!request.sender.holder.is_session()).then(|| request.sender.to_component());
        self.report_lanes(request, (Queue::Spawns, lane_length), |admission, length| {
            QueueState::from_delay(parent, admission.spawns.predict_delay(length, now))
        });
    }

    /// `message` has come from another shard. Retries are background work, and so no input.
    fn record_remote_input(&mut self, message: &Message) {
        if message.retry.length == 0 {
            self.admission.stalls.record_input(self.now.monotonic);
        }
    }

    /// The request at the head of `component`'s admin lane waits for a module. If it is a spawn, it leaves their
    /// queue: later spawns pass it, so it predicts no delay for them.
    pub(crate) fn record_module_wait(&mut self, component: HolderId) {
        let request = self.store.peek_message(component, Lane::Admin);
        if request.target == Identity::Spawner && self.admission.blocked_spawns.insert(component) {
            self.admission.spawns.withdraw_entry(request.sender);
        }
    }

    /// The spawn of `component` by `parent` has left its admin lane.
    pub(crate) fn record_spawn_departure(&mut self, component: HolderId, parent: Sender) {
        if !self.admission.blocked_spawns.remove(&component) {
            let Admission { spawns, stalls, .. } = &mut self.admission;
            spawns.remove_entry(parent, self.now.monotonic, stalls);
        }
    }

    /// A foreground item has joined the queue of `flow`.
    pub(crate) fn record_queued_item(&mut self, flow: Flow, message: Option<&Message>) {
        self.admission.flow_loads.add_items(flow, 1, self.now.monotonic);
        if let Some(message) = message {
            if message.trace.is_late {
                self.admission.flow_loads.record_late_item(flow, self.now.monotonic);
            }
            let delay = self.admission.flow_loads.predict_delay(flow, self.now.monotonic);
            let state = QueueState::from_delay(message.target.get_component(), delay);
            self.report_queue(message, (Queue::Flow(flow), Some(message.sender)), &state);
        }
    }

    /// Among thousands of senders each lane is short, and even an empty one waits too long. That refusal is common
    /// to all senders.
    fn report_lanes(
        &mut self,
        message: &Message,
        (queue, lane_length): (Queue, u64),
        describe_lane: impl Fn(&Admission, u64) -> QueueState,
    ) {
        let own_state = describe_lane(&self.admission, lane_length);
        if self.judge_queue(&own_state).is_none() {
            return;
        }
        let is_common =
            self.report_queue(message, (queue, None), &describe_lane(&self.admission, 0));
        if lane_length > 1 || !is_common {
            self.report_queue(message, (queue, Some(message.sender)), &own_state);
        }
    }

    /// The refusal by a queue in `state`, or the one that it would make if its delay were an overload.
    fn judge_queue(&self, state: &QueueState) -> Option<Report> {
        let Verdict::Refuse(refusal) =
            self.admission.decide(&QueueState { is_overloaded: true, ..*state })
        else {
            return None;
        };
        let is_overloaded = self.admission.decide(state) != Verdict::Admit;
        Some(Report { refusal, is_overloaded })
    }

    /// Returns whether `state` has a report, and then gives it to the entry point of `message`.
    fn report_queue(
        &mut self,
        message: &Message,
        lane: (Queue, Option<Sender>),
        state: &QueueState,
    ) -> bool {
        let Some(mut report) = self.judge_queue(state) else { return false };
        // The retries after an upgrade yield to other calls, so they refuse none.
        let Some(entry_point) = message.trace.entry_point.filter(|_| message.retry.length == 0)
        else {
            return true;
        };
        if !message.sender.holder.is_session() {
            report.refusal.overload.cause = Cause::DownstreamQueue;
        }
        let key = (entry_point, QueueId::new(self.shard, (lane, report.refusal.overload.cause)));
        if entry_point.shard == self.shard {
            self.downstream.record_report(key, report, self.now.monotonic);
        } else {
            self.channels.get_signals_mut(entry_point.shard).refusals.insert(key, report);
        }
        true
    }
}

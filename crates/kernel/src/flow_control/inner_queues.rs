//! Applies the admission rule to the queues that admitted work waits in: inboxes, pending spawns and flow queues.
//! Their refusals go to [the work's entry point](super::downstream).

use std::hash::Hash;

use vatwork_types::overload::Cause;

use super::{
    admission::{Admission, QueueState, Refusal, Verdict},
    downstream::QueueId,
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
        // Admission has just seen the queues of a local session's message.
        if self.find_local_sender(message.sender).is_some_and(|holder| holder.is_session()) {
            return;
        }
        let (target, now) = (Some(self.get_component_id(component)), self.now.monotonic);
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
        let now = self.now.monotonic;
        let lane_length = self.admission.spawns.add_entries(request.sender, 1, now);
        let parent = (!request.sender.holder.is_session()).then(|| request.sender.to_component());
        self.report_lanes(request, (Queue::Spawns, lane_length), |admission, length| {
            QueueState::from_delay(parent, admission.spawns.predict_delay(length, now))
        });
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
            self.admission.spawns.remove_entry(parent, self.now.monotonic);
        }
    }

    /// A foreground item has joined the queue of `flow`.
    pub(crate) fn record_queued_item(&mut self, flow: Flow, message: Option<&Message>) {
        self.admission.flow_loads.add_items(flow, 1, self.now.monotonic);
        if let Some(message) = message {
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
        if self.admission.decide(&own_state) == Verdict::Admit {
            return;
        }
        let is_common =
            self.report_queue(message, (queue, None), &describe_lane(&self.admission, 0));
        if lane_length > 1 || !is_common {
            self.report_queue(message, (queue, Some(message.sender)), &own_state);
        }
    }

    /// Returns whether admission refuses `state`, and then tells the entry point of `message`.
    fn report_queue(
        &mut self,
        message: &Message,
        lane: (Queue, Option<Sender>),
        state: &QueueState,
    ) -> bool {
        let Verdict::Refuse(Refusal { mut overload, duration }) = self.admission.decide(state)
        else {
            return false;
        };
        // The retries after an upgrade yield to other calls, so they refuse none.
        let Some(entry_point) = message.trace.entry_point.filter(|_| message.retry.length == 0)
        else {
            return true;
        };
        if !message.sender.holder.is_session() {
            overload.cause = Cause::DownstreamQueue;
        }
        let key = (entry_point, QueueId::new(self.shard, (lane, overload.cause)));
        let refusal = Refusal { overload, duration };
        if entry_point.shard == self.shard {
            self.downstream.record_refusal(key, refusal, self.now.monotonic);
        } else {
            self.channels.get_signals_mut(entry_point.shard).refusals.insert(key, refusal);
        }
        true
    }
}

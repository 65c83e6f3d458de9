//! Delivers a message as it arrives, without the rows, lanes and tasks of an inbox.
//!
//! For the time of its delivery the message stands in for the head of its empty lane, so the
//! delivery itself is the ordinary one. If that does not consume it, it joins the lane after all.

use crate::{
    Kernel,
    delivery::{DELIVERY_COST_NS, SETTLEMENT_BUDGET_NS},
    identity::HolderId,
    storage::{
        InboxBypass,
        rows::{Event, Lane},
        schema::LaneKey,
    },
};

/// What `event` adds to the foreground messages of its lane.
fn count_calls(event: &Event) -> u64 {
    matches!(event, Event::Message(message) if message.retry.length == 0).into()
}

impl Kernel {
    /// Runs `receive_message`, and then delivers the message that it has brought for `component`, if
    /// nothing has to precede it. The running task must belong to `component`.
    ///
    /// Returns the result of `receive_message`, and whether the component has had a turn.
    pub(crate) fn bypass_inbox<T>(
        &mut self,
        component: HolderId,
        receive_message: impl FnOnce(&mut Self) -> T,
    ) -> (T, bool) {
        self.store.inbox_bypass = InboxBypass::Open(component);
        let result = receive_message(self);
        let InboxBypass::Occupied(_, lane, _) = self.store.inbox_bypass else {
            self.store.inbox_bypass = InboxBypass::Closed;
            return (result, false);
        };
        let producer = self.channels.get_producer();
        self.channels.set_producer(component);
        self.scheduler.count_turn();
        self.store.add_cost(DELIVERY_COST_NS);
        self.dispatch_event(component, lane);
        self.close_bypass();
        self.run_settlements(SETTLEMENT_BUDGET_NS);
        self.channels.set_producer(producer);
        (result, true)
    }

    /// Returns `event` if it has to be queued, which puts it behind the one in the bypass.
    pub(super) fn offer_bypass(
        &mut self,
        component: HolderId,
        lane: Lane,
        event: Event,
    ) -> Option<Event> {
        let is_open = match self.store.inbox_bypass {
            InboxBypass::Open(owner) if owner == component => true,
            InboxBypass::Occupied(owner, ..) if owner == component => false,
            _ => return Some(event),
        };
        if !(is_open && self.can_bypass(component, lane, &event)) {
            self.close_bypass();
            return Some(event);
        }
        self.admission.update_lane(component, (0, count_calls(&event)), self.now.monotonic);
        self.store.inbox_bypass = InboxBypass::Occupied(component, lane, event);
        None
    }

    fn can_bypass(&mut self, component: HolderId, lane: Lane, event: &Event) -> bool {
        let (Lane::Messages(_), Event::Message(message)) = (lane, event) else { return false };
        // A proof may have to wait for another lane.
        if message.iter_proofs().next().is_some() {
            return false;
        }
        // A retry has had its turn in its own class. A call must not take that of another sender.
        self.scheduler.get_queue_length(component) == 0
            || (message.retry.length > 0
                && self.scheduler.can_begin_event(component)
                // If it yielded without a free slot, it would block the lane that has to use this one.
                && !self.executions.has_reserved_slot(component)
                && self.store.get(LaneKey(component, lane)).is_none()
                && !self.has_held_results(component))
    }

    /// Takes the head of `lane` if it is in the bypass.
    pub(super) fn take_bypassed_event(&mut self, component: HolderId, lane: Lane) -> Option<Event> {
        let event = self.store.inbox_bypass.take_event(component, lane)?;
        self.admission.update_lane(component, (count_calls(&event), 0), self.now.monotonic);
        Some(event)
    }

    /// Queues the event in the bypass, if there is one.
    pub(crate) fn close_bypass(&mut self) {
        if let InboxBypass::Occupied(component, lane, event) =
            std::mem::take(&mut self.store.inbox_bypass)
        {
            let call_count = count_calls(&event);
            self.push_event(component, lane, event);
            self.admission.update_lane(component, (call_count, 0), self.now.monotonic);
        }
    }
}

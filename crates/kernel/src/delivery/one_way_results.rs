//! Turns the rejection of a one-way message's deferred result into a dead letter.
//!
//! The method has committed, so the letter cannot be redelivered. It has no target and no arguments, whose
//! counts could keep the result's own resolver alive.

use serde::{Deserialize, Serialize};
use vatwork_abi::{Outcome, Reason};
use vatwork_types::ComponentId;

use super::{
    dead_letters::describe_reason, forwarded_rejections::find_root_cause,
    routing::create_plain_value,
};
use crate::{
    Kernel,
    channels::frame::Item,
    flow_control::downstream::Trace,
    identity::{HolderId, Identity, Message, PromiseId, Sender},
    storage::{rows::Event, schema::OneWayResultKey},
};

/// The target of such a letter's message.
pub const COMMITTED_TARGET: Identity = Identity::StaleResolver;

#[derive(Debug, Serialize, Deserialize)]
pub struct OneWayResult {
    /// The component that received the message.
    pub component: HolderId,
    /// That of the message's [origin](Message::get_origin).
    sender: Sender,
    method: String,
    trace: Trace,
}

/// The rejection of such a result, on its way to the host of `component`.
#[derive(Debug, Serialize, Deserialize)]
pub struct OneWayFailure {
    component: ComponentId,
    sender: Sender,
    method: String,
    trace: Trace,
    cause: String,
}

impl OneWayResult {
    /// The message of the dead letter.
    pub fn into_message(self) -> Message {
        create_committed_message(self.sender, self.method, self.trace)
    }
}

fn create_committed_message(sender: Sender, method: String, trace: Trace) -> Message {
    let arguments = create_plain_value(&format!(
        "not kept: the message of sender={sender} ran, and its deferred result was rejected"
    ));
    Message::new(sender, COMMITTED_TARGET, method, arguments, trace)
}

impl Kernel {
    /// `promise` is the result of the one-way `message` to `component`, and has no record.
    pub(super) fn await_one_way_result(
        &mut self,
        component: HolderId,
        message: &Message,
        promise: PromiseId,
    ) {
        let (sender, trace) = (message.get_origin().sender, message.trace);
        let row = OneWayResult { component, sender, method: message.method.clone(), trace };
        self.store.insert(OneWayResultKey(promise), row);
    }

    /// Does nothing unless `promise` is the result of a one-way message.
    pub(crate) fn settle_one_way_result(
        &mut self,
        promise: PromiseId,
        outcome: &Outcome<Identity>,
    ) {
        if promise.shard != self.shard || self.store.get(OneWayResultKey(promise)).is_none() {
            return;
        }
        let row = self.store.remove(OneWayResultKey(promise)).expect("row was just read");
        let (OneWayResult { component, sender, method, trace }, Err(rejection)) = (row, outcome)
        else {
            return;
        };
        // The termination of `component` ends its pending work, and is not a failure of the message.
        let component = self.get_component_id(component);
        if !matches!(rejection.reason, Reason::Terminated { proof } if proof.as_proof() == Some(component))
        {
            let cause = describe_reason(find_root_cause(rejection));
            self.record_one_way_failure(Box::new(OneWayFailure {
                component,
                sender,
                method,
                trace,
                cause,
            }));
        }
    }

    /// Passes `failure` on if its component has moved. The home knows the host if this shard does not.
    pub(crate) fn record_one_way_failure(&mut self, failure: Box<OneWayFailure>) {
        let Some(holder) = self.find_local_holder(failure.component) else {
            return self
                .send_item(self.get_location(failure.component), Item::OneWayFailure(failure));
        };
        let OneWayFailure { sender, method, trace, cause, .. } = *failure;
        let message = create_committed_message(sender, method, trace);
        self.store_dead_letter(holder, Event::Message(Box::new(message)), cause);
    }
}

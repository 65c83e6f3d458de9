//! Turns the rejection of a one-way message's deferred result into a dead letter.
//!
//! The method has committed, so the letter cannot be redelivered. It has no target and no arguments, whose
//! counts could keep the result's own resolver alive.

use serde::{Deserialize, Serialize};
use vatwork_abi::{Outcome, Reason};

use super::{forwarded_rejections::find_root_cause, routing::create_plain_value};
use crate::{
    Kernel,
    flow_control::downstream::Trace,
    identity::{HolderId, Identity, Message, PromiseId, Sender},
    storage::{rows::Event, schema::OneWayResultKey},
};

/// The target of such a letter's message.
pub const COMMITTED_TARGET: Identity = Identity::StaleResolver;

#[derive(Debug, Serialize, Deserialize)]
pub struct OneWayResult {
    /// The component that received the message.
    component: HolderId,
    /// That of the message's [origin](Message::get_origin).
    sender: Sender,
    method: String,
    trace: Trace,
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
        let proof = self.get_proof(component);
        if rejection.reason == (Reason::Terminated { proof }) {
            return;
        }
        let arguments = create_plain_value(&format!(
            "not kept: the message of sender={sender} ran, and its deferred result was rejected"
        ));
        let message = Message::new(sender, COMMITTED_TARGET, method, arguments, trace);
        let reason = find_root_cause(rejection);
        self.record_dead_letter(component, Event::Message(Box::new(message)), reason);
    }
}

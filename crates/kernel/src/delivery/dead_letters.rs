//! One-way messages and notifications that could not be delivered. They keep their reference counts
//! until an `Admin` redelivers or discards them.

use std::collections::BTreeSet;

use vatwork_abi::{
    LocalName, Reason, Value,
    codec::decode_value,
    limits::MAX_TEXT_BYTES,
    services::{SPAWN, ServiceError},
};
use vatwork_types::{TokenId, inspect::DeadLetter};

use super::one_way_results::COMMITTED_TARGET;
use crate::{
    Kernel,
    identity::{HolderId, Identity, Message, Sender},
    keys::is_repeat_cause,
    quota::{get_dead_letter_charge, payers::Payer},
    storage::{
        rows::{Component, Event, Lane, StoredDeadLetter},
        schema::{ComponentKey, DeadLetterContextKey, DeadLetterKey, FailedWatcherKey, WatcherKey},
    },
    transaction::get_schema_name,
};

pub fn truncate_text(mut text: String) -> String {
    text.truncate(text.floor_char_boundary(MAX_TEXT_BYTES));
    text
}

/// Describes `reason` for an operator.
pub fn describe_reason<N>(reason: &Reason<N>) -> String {
    let detail = match reason {
        Reason::Failed { error } => {
            match decode_value(&Value { body: error.body.clone(), slots: Vec::new() }) {
                Ok(serde_json::Value::String(text)) => text,
                Ok(json) => json.to_string(),
                Err(_) => "an application error that has no JSON form".to_owned(),
            }
        }
        Reason::Trapped { message } | Reason::InvalidArguments { message } => message.clone(),
        Reason::NoSuchMethod { kind, method } => format!("kind={kind:?} method={method:?}"),
        Reason::Upgraded { incarnation, .. } | Reason::Abandoned { incarnation, .. } => {
            format!("incarnation={incarnation}")
        }
        _ => return reason.get_kind_name().to_owned(),
    };
    truncate_text(format!("{}: {detail}", reason.get_kind_name()))
}

impl Kernel {
    /// Whether `target` is the `Spawner`, or a promise that can still lead to it.
    fn may_be_spawner(&mut self, mut target: Identity) -> bool {
        let mut visited_promises = BTreeSet::new();
        while let Identity::Promise(promise) = target
            && visited_promises.insert(promise)
        {
            let Some(outcome) = &self.store.get_promise(promise).outcome else { return true };
            let Some(slot) = outcome.as_ref().ok().and_then(|value| value.as_slot()) else {
                return false;
            };
            target = *slot;
        }
        target == Identity::Spawner
    }

    pub(crate) fn record_dead_letter<N>(
        &mut self,
        component: HolderId,
        event: Event,
        reason: &Reason<N>,
    ) {
        self.store_dead_letter(component, event, describe_reason(reason));
    }

    pub(crate) fn store_dead_letter(&mut self, component: HolderId, event: Event, cause: String) {
        // Its exit record may be collected, or it may have been lost with a shard.
        let component =
            self.store.get(ComponentKey(component)).map_or(HolderId::KERNEL, |_| component);
        if component == HolderId::KERNEL {
            self.store
                .get_slot(ComponentKey(component))
                .get_or_insert_with(Component::create_kernel_row);
        }
        let (entry_point, trace) = match &event {
            Event::Message(message) => (message.method.clone(), message.trace.id),
            Event::Notification { watcher, .. } => {
                let schemas = self.store.get_component(component).schemas.clone();
                let watcher = self.get_watcher_mut(component, *watcher);
                (get_schema_name(&schemas, watcher.handler).to_owned(), watcher.trace.id)
            }
            Event::Migration(_) => unreachable!("a failed migration answers its requester"),
        };
        self.report_dead_letters(1);
        let usage = self.store.get_usage_mut(component);
        usage.dead_letter_count += 1;
        usage.last_dead_letter_sequence += 1;
        let (sequence, unix_time_us) = (usage.last_dead_letter_sequence, self.now.unix_us);
        let summary = DeadLetter { sequence, unix_time_us, trace, entry_point, cause };
        if let Event::Notification { watcher, .. } = event
            && let Some(context) = self.format_context(component, watcher)
        {
            self.store.insert(DeadLetterContextKey(component, sequence), context);
            self.store.remove(FailedWatcherKey(component, watcher));
        }
        let letter = StoredDeadLetter { summary, event };
        self.add_charge(get_dead_letter_charge(self.get_sender(component), &letter));
        self.store.insert(DeadLetterKey(component, sequence), letter);
    }

    /// Sends the dead letter again, as a new message from `requester`. A component's spawn keeps
    /// its sender, and so its tree. A refused letter is kept unchanged.
    ///
    /// The letters for `component` itself join [`Lane::Redeliveries`]. So they keep the order of
    /// their redelivery, and precede any termination proof or timer that arrives later.
    pub(crate) fn redeliver_dead_letter(
        &mut self,
        component: HolderId,
        sequence: u64,
        requester: Sender,
        token: TokenId,
    ) -> Result<(), ServiceError> {
        let own_id = self.get_component_id(component);
        let letter = self.store.get(DeadLetterKey(component, sequence));
        if component == HolderId::KERNEL
            && letter.is_some_and(|letter| is_repeat_cause(&letter.summary.cause))
        {
            let message = "the target has already received a message with the letter's idempotency \
                           key: discard the dead letter, and use a new key for a new message";
            return Err(ServiceError::StartFailed { message: message.to_owned() });
        }
        let (is_recipient, parent) =
            match &letter.ok_or(ServiceError::UnknownDeadLetter { sequence })?.event {
                Event::Message(message) if message.target == COMMITTED_TARGET => {
                    let message = format!(
                        "method={:?} has committed, and only its deferred result failed: discard \
                         the dead letter, and send a new message if it is safe to repeat",
                        message.method
                    );
                    return Err(ServiceError::StartFailed { message });
                }
                Event::Message(message) => {
                    let Message { target, sender, .. } = **message;
                    let is_spawn = message.method == SPAWN
                        && !sender.holder.is_session()
                        && self.may_be_spawner(target);
                    (
                        matches!(target, Identity::Object(object) if object.owner == own_id),
                        is_spawn.then_some(sender),
                    )
                }
                _ => (true, None),
            };
        // Only the shard of `parent` knows the ancestors, and a terminated component sends nothing.
        if let Some(parent) = parent
            && self
                .find_local_sender(parent)
                .is_none_or(|holder| self.store.get_live_incarnation(holder).is_none())
        {
            let message = format!(
                "parent={} has terminated or is in another shard, so the new component would be \
                 outside its tree: discard the dead letter, and have a component repeat the spawn",
                parent.to_component()
            );
            return Err(ServiceError::StartFailed { message });
        }
        if is_recipient && component == HolderId::KERNEL {
            let message = "the letter no longer has its recipient or its references, as after the \
                           loss of a shard: discard the dead letter, and send a new message";
            return Err(ServiceError::StartFailed { message: message.to_owned() });
        }
        if is_recipient && self.store.get_live_incarnation(component).is_none() {
            return Err(ServiceError::AlreadyTerminated);
        }
        match self.take_dead_letter(component, sequence)? {
            Event::Message(mut message) if is_recipient => {
                (message.sender, message.preceding_notification_end) = (requester, 0);
                message.payer = Payer::Sender;
                self.queue_redelivery(component, Event::Message(message));
            }
            Event::Message(mut message) => {
                (message.sender, message.payer) = (parent.unwrap_or(requester), Payer::Sender);
                message.set_token(token);
                // The requester's token was not checked for this message's method.
                if matches!(message.target, Identity::Admin(_) | Identity::Spawner) {
                    message.forward_count = 1;
                }
                self.send_message(message);
            }
            event => {
                if let Event::Notification { watcher, .. } = event {
                    self.mark_failed_watcher(component, watcher);
                }
                self.queue_redelivery(component, event);
            }
        }
        Ok(())
    }

    fn queue_redelivery(&mut self, component: HolderId, event: Event) {
        self.push_event(component, Lane::Redeliveries, event);
        // A letter that waits for a join becomes skippable once it holds another.
        self.release_join_waiters(component);
    }

    /// Does nothing if `watcher` is cancelled.
    fn mark_failed_watcher(&mut self, component: HolderId, watcher: LocalName) {
        if self.store.get(WatcherKey(component, watcher)).is_some() {
            *self.store.get_slot(FailedWatcherKey(component, watcher)) = Some(());
        }
    }

    /// Marks the notification that has suspended `component` by a trap, if there is one.
    pub(crate) fn mark_trapped_watcher(&mut self, component: HolderId) {
        if let Some(lane) = self.store.get_component(component).trapped_lane
            && let Event::Notification { watcher, .. } = *self.store.peek_event(component, lane)
        {
            self.mark_failed_watcher(component, watcher);
        }
    }

    /// Removes a watcher of a terminated component. One that has failed leaves a dead letter.
    pub(crate) fn sweep_watcher(&mut self, component: HolderId, watcher: LocalName) {
        if self.store.get(FailedWatcherKey(component, watcher)).is_some() {
            let event = Event::Notification { watcher, proofs: Vec::new() };
            self.record_dead_letter(component, event, &Reason::Terminated { proof: () });
        }
        self.remove_watcher(component, watcher);
    }

    pub(crate) fn discard_dead_letter(
        &mut self,
        component: HolderId,
        sequence: u64,
    ) -> Result<(), ServiceError> {
        let event = self.take_dead_letter(component, sequence)?;
        self.release_event(component, event);
        Ok(())
    }

    fn take_dead_letter(
        &mut self,
        component: HolderId,
        sequence: u64,
    ) -> Result<Event, ServiceError> {
        let letter = self.store.remove(DeadLetterKey(component, sequence));
        let letter = letter.ok_or(ServiceError::UnknownDeadLetter { sequence })?;
        if let Event::Notification { .. } = letter.event {
            self.store.remove(DeadLetterContextKey(component, sequence));
        }
        self.forget_skip(component, sequence);
        self.store.get_usage_mut(component).dead_letter_count -= 1;
        let owner = self.get_sender(component);
        self.remove_charge(get_dead_letter_charge(owner, &letter));
        self.review_exit_record(component);
        Ok(letter.event)
    }
}

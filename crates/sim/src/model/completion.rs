//! What must have happened by the end of a run.

use rustc_hash::FxHashSet;
use vatwork_checker::{Actor, Event};

use super::{
    Identity, Model, PromiseId, Watcher,
    messages::Message,
    promises::{Destination, PromiseState},
};
use crate::{coverage::Coverage, program::Step};

impl Model {
    /// Describes a delivery that is due and has not committed.
    pub fn find_outstanding_delivery(&self) -> Option<String> {
        let watcher = self.iter_outstanding_watchers().next();
        let message = self.iter_outstanding_messages().next();
        message
            .map(|message| format!("{message:?}"))
            .or(watcher.map(|watcher| format!("{watcher:?}")))
    }

    fn iter_outstanding_messages(&self) -> impl Iterator<Item = &Message> {
        self.messages.iter().filter(|message| {
            message.delivery_incarnation.is_none()
                && !message.is_unconfirmed
                && self.list_possible_rejections(message).is_empty()
        })
    }

    fn iter_outstanding_watchers(&self) -> impl Iterator<Item = &Watcher> {
        self.watchers.values().filter(|watcher| {
            !self.components[&watcher.component].is_termination_requested
                && !Step::from_value(&watcher.context).may_trap()
                && watcher.promises.iter().all(|promise| self.must_settle(*promise))
        })
    }

    /// Whether `component` has yet to get a timer or a message. A join holds those only behind an event to skip.
    pub fn has_outstanding_timer_or_message(&self, component: Actor) -> bool {
        let is_receiver = |message: &Message| {
            matches!(self.find_destination(message.target),
                Destination::Object(object) if object.get_component() == Some(component))
        };
        self.iter_outstanding_messages().any(is_receiver)
            || (self.iter_outstanding_watchers())
                .any(|watcher| watcher.component == component && watcher.promises.is_empty())
    }

    /// Whether `component` has a watcher of several promises whose handler has not run.
    pub fn has_pending_join(&self, component: Actor) -> bool {
        self.watchers
            .values()
            .any(|watcher| watcher.component == component && watcher.promises.len() > 1)
    }

    /// `stored_ids` are the messages in the rows of an idle cluster. A one-way message that was not
    /// delivered must be among them, as a dead letter or waiting for its target promise.
    pub fn check_stored_messages(&mut self, stored_ids: &FxHashSet<u32>) {
        for message in &self.messages {
            let Some(step) = message.get_step() else { continue };
            let (is_stored, is_delivered) =
                (stored_ids.contains(&step.id), message.delivery_incarnation.is_some());
            if message.is_refused {
                assert!(!is_stored && !is_delivered, "G1: the refused {message:?} was sent");
            } else if message.reply.is_none() && !message.is_unconfirmed {
                assert!(is_stored || is_delivered, "G1: {message:?} vanished");
                self.coverage.add_count("undeliverable one-way message kept", is_stored.into());
            }
            let may_wait = matches!(self.find_destination(message.target),
                Destination::Promise(promise) if !self.must_settle(promise));
            let may_be_stored = !is_delivered && (message.reply.is_none() || may_wait);
            assert!(may_be_stored || !is_stored, "leak: {message:?} is still stored");
        }
    }

    /// Whether the outcomes of promises contain each other.
    pub fn has_outcome_cycle(&self) -> bool {
        let mut edges: Vec<_> = (0..self.promises.len())
            .filter(|holder| self.find_wait_end(*holder).is_ok())
            .flat_map(|holder| {
                self.list_held_promises(holder).into_iter().map(move |held| (holder, held))
            })
            .collect();
        loop {
            let holders: FxHashSet<_> = edges.iter().map(|(holder, _)| *holder).collect();
            if edges.extract_if(.., |(_, held)| !holders.contains(held)).count() == 0 {
                return !edges.is_empty();
            }
        }
    }

    fn list_held_promises(&self, holder: PromiseId) -> Vec<PromiseId> {
        let as_promise =
            |slot: &Identity| if let Identity::Promise(held) = slot { Some(*held) } else { None };
        match &self.promises[holder].state {
            PromiseState::Following(followed) => vec![*followed],
            // Its rejection has that of its target as a cause.
            PromiseState::AwaitingDelivery(index) => {
                match self.find_destination(self.messages[*index].target) {
                    Destination::Promise(target) => vec![target],
                    Destination::Object(_) | Destination::Invalid => Vec::new(),
                }
            }
            PromiseState::Resolved { outcome: Ok(value), .. } => {
                value.slots.iter().filter_map(as_promise).collect()
            }
            PromiseState::Resolved { outcome: Err(rejection), .. } => {
                rejection.iter_slots().filter_map(as_promise).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Runs the history checker.
    pub fn finish_checks(mut self) -> Coverage {
        for (&(sender, target), stream) in &self.streams {
            let count = stream.sent_count;
            self.checker.observe(&Event::StreamSent {
                sender,
                target,
                count,
                unacknowledged_count: 0,
            });
        }
        // `find_outstanding_delivery` has checked whether these were undeliverable.
        let undelivered =
            self.messages.iter().filter(|message| message.delivery_incarnation.is_none());
        for message in undelivered.filter_map(|message| message.stream_position) {
            self.checker.observe(&Event::Unconfirmed { message, may_be_delivered: false });
        }
        let report = self.checker.finish();
        assert!(
            report.get_violation_count() == 0,
            "the history checker found violations\n{report}"
        );
        for verdict in report.verdicts {
            self.coverage
                .add_count(&format!("checker: {:?}", verdict.guarantee), verdict.observation_count);
        }
        self.coverage
    }
}

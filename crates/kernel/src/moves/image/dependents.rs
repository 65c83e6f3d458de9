//! Moves the followers and the messages of a component that wait for promises.
//!
//! A promise can settle before the export reaches it. It then passes the component's dependents to the image instead
//! of serving them, so that no message overtakes one that has left already.

use super::{
    export::{Exporter, SCANNED_ROW_COUNT},
    page::Row,
};
use crate::{
    Kernel,
    identity::{HolderId, Message, PromiseId, Resolver},
    quota::get_follower_charge,
    storage::{
        Key, KeyRange,
        rows::{Subscriber, Subscription},
        schema::{DependencyKey, ImageExportKey, PromiseKey, SubscriberKey},
    },
};

impl Kernel {
    pub(super) fn export_dependents(&mut self, exporter: &mut Exporter) {
        for (index, (key, ends)) in
            self.scan_remaining::<DependencyKey>(exporter).into_iter().enumerate()
        {
            if (index > 0 && !self.has_step_budget())
                || !self.export_followers(exporter, key.1, ends.follower_end)
                || !self.export_pipelined_messages(exporter, key.1, ends.message_end)
            {
                exporter.export.remaining.start = key.to_bytes();
                return;
            }
            exporter.export.subscriber_index = 0;
            self.store.delete(key);
        }
    }

    /// Reads some subscribers of `promise` before the index `end`. Returns whether those were the last.
    fn export_followers(&mut self, exporter: &mut Exporter, promise: PromiseId, end: u64) -> bool {
        let Some(row) = self.store.get(PromiseKey(promise)) else { return true };
        let start = exporter.export.subscriber_index.max(row.subscribers.start);
        if start >= end {
            return true;
        }
        let page_end = end.min(start + SCANNED_ROW_COUNT as u64);
        let mut subscribers = Vec::from_iter(row.first_subscriber.clone().map(|first| (0, first)));
        if page_end > 1 {
            let mut range =
                KeyRange::from_bounds::<SubscriberKey>((promise, start), (promise, page_end));
            while !range.is_empty() {
                let page = self.store.scan_page::<SubscriberKey>(&mut range, usize::MAX);
                subscribers.extend(page.into_iter().map(|(key, subscriber)| (key.1, subscriber)));
            }
        }
        for (index, subscriber) in subscribers {
            if let Subscriber::ComponentFollower(resolver, component) = subscriber
                && component == exporter.component
            {
                self.adjust_promise(promise, 1);
                self.remove_subscription(Subscription { promise, index });
                self.remove_charge(get_follower_charge(resolver));
                self.append_row(&mut exporter.buffer, Row::Follower(promise, resolver));
            }
        }
        exporter.export.subscriber_index = page_end;
        page_end == end
    }

    /// Exports some messages of `promise` before the index `end`. Returns whether those were the last.
    fn export_pipelined_messages(
        &mut self,
        exporter: &mut Exporter,
        promise: PromiseId,
        end: u64,
    ) -> bool {
        loop {
            let row = self.store.get(PromiseKey(promise));
            let Some(row) = row.filter(|row| row.messages.start < end.min(row.messages.end)) else {
                return true;
            };
            if row.outcome.is_some() {
                self.send_page(&mut exporter.buffer);
                self.forward_next_message(promise);
            } else {
                let sender = self.get_sender(exporter.component);
                let (messages, is_last) = self.take_pipelined_messages(promise, sender, end);
                for message in messages {
                    self.append_row(&mut exporter.buffer, Row::PipelinedMessage(Box::new(message)));
                }
                if is_last {
                    return true;
                }
            }
            if !self.has_step_budget() {
                return false;
            }
        }
    }

    /// Returns `message`, which has left the queue of its settled target, unless its sender is being exported.
    pub(crate) fn divert_message(&mut self, message: Box<Message>) -> Option<Box<Message>> {
        let holder = message.sender.to_holder(self.shard);
        if !self.is_exporting(holder) {
            return Some(message);
        }
        self.divert_row(holder, Row::PipelinedMessage(message));
        None
    }

    /// `component` is being exported. Takes over the count that its follower has of `promise`.
    pub(crate) fn divert_follower(
        &mut self,
        component: HolderId,
        promise: PromiseId,
        resolver: Resolver,
    ) {
        self.remove_charge(get_follower_charge(resolver));
        self.divert_row(component, Row::Follower(promise, resolver));
    }

    fn divert_row(&mut self, component: HolderId, row: Row) {
        let export = self.store.get(ImageExportKey(component)).expect("export has a row");
        let destination = export.destination;
        self.send_row(self.get_component_id(component), destination, row);
    }

    pub(super) fn import_follower(
        &mut self,
        component: HolderId,
        promise: PromiseId,
        resolver: Resolver,
    ) {
        let resolver = Resolver { is_moved_follower: true, ..resolver };
        self.add_subscriber(promise, Subscriber::ComponentFollower(resolver, component));
        self.adjust_promise(promise, -1);
    }
}

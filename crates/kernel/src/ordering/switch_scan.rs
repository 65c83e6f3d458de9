//! Reports the [locations](super::locations) and [dependencies](super::exits) that format version 3 did not record.
//!
//! Invariant: once the scan has ended, each resolver of this shard has been reported, and so is each one that
//! arrives in an item of that version. A resolver moves without a report only from an event to an entry, which the
//! scan reads later, or into an event or a channel, where it is reported while the scan runs. The scan waits for
//! no other shard. A new leader repeats it.

use vatwork_abi::NameKind;
use vatwork_types::ShardId;

use super::locations::Location;
use crate::{
    Kernel,
    channels::frame::Item,
    identity::Message,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::{
        Key, KeyRange,
        rows::{Event, Referent},
        schema::{
            EntryKey, EventKey, FlowItemKey, OrderingSwitchKey, PipelinedKey, PromiseKey,
            SubscriberKey,
        },
    },
};

const PAGE_ROW_COUNT: usize = 32;

/// The unread rows of each table. The last range is read first.
pub(super) struct SwitchScan(Vec<KeyRange>);

impl Kernel {
    pub(super) fn resume_switch_scan(&mut self) {
        if self.store.get(OrderingSwitchKey(())).is_some_and(|switch| !switch.has_all_dependencies)
        {
            self.ordering.switch_scan = Some(SwitchScan(vec![
                KeyRange::from_prefix::<PromiseKey>(()),
                KeyRange::from_prefix::<SubscriberKey>(()),
                KeyRange::from_prefix::<PipelinedKey>(()),
                // A session holds no resolver, and no component arrives before this scan has ended.
                KeyRange::from_prefix::<EntryKey>(crate::identity::HolderKind::Component),
                KeyRange::from_prefix::<EventKey>(()),
                KeyRange::from_prefix::<FlowItemKey>(()),
            ]));
            self.wake_task(Task::for_shard(TaskKind::SwitchScan, WorkClass::Sweep));
        }
    }

    pub(super) fn run_switch_scan_step(&mut self) -> TaskState {
        while let Some(SwitchScan(mut ranges)) = self.ordering.switch_scan.take() {
            let Some(range) = ranges.last_mut() else {
                self.finish_dependency_scan();
                break;
            };
            self.report_page(range);
            ranges.pop_if(|range| range.is_empty());
            self.ordering.switch_scan = Some(SwitchScan(ranges));
            if !self.has_step_budget() {
                return TaskState::Ready;
            }
        }
        TaskState::Idle
    }

    fn visit_stored_page<K: Key>(
        &mut self,
        range: &mut KeyRange,
        mut visit: impl FnMut(&mut Self, K, K::Row),
    ) {
        for (key, row) in self.store.scan_bounded_page::<K>(range, PAGE_ROW_COUNT) {
            visit(self, key, row);
        }
    }

    fn report_page(&mut self, range: &mut KeyRange) {
        match range.start[0] {
            FlowItemKey::TAG => {
                self.visit_stored_page(range, |kernel, FlowItemKey(_, peer, ..), item| {
                    kernel.report_stored_message(item.get_message(), peer)
                })
            }
            EventKey::TAG => self.visit_stored_page(range, |kernel, _: EventKey, event| {
                kernel.report_stored_event(&event)
            }),
            EntryKey::TAG => self.report_entry_page(range),
            PipelinedKey::TAG => {
                self.visit_stored_page(range, |kernel, PipelinedKey(promise, index), message| {
                    kernel.index_stored_message(promise, index, &message)
                })
            }
            SubscriberKey::TAG => self.visit_stored_page(
                range,
                |kernel, SubscriberKey(promise, index), subscriber| {
                    kernel.index_stored_subscriber(promise, index, &subscriber)
                },
            ),
            _ => self.visit_stored_page(range, |kernel, PromiseKey(promise), row| {
                if let Some(subscriber) = row.first_subscriber {
                    kernel.index_stored_subscriber(promise, 0, &subscriber);
                }
            }),
        }
    }

    /// Skips the other kinds of entries of the page's last component, however many it has.
    fn report_entry_page(&mut self, range: &mut KeyRange) {
        let mut last_component = None;
        self.visit_stored_page(range, |kernel, EntryKey(component, _), entry| {
            last_component = Some(component);
            if let Referent::Resolver(held) = entry.referent {
                kernel.report_stored_resolver(held.resolver, Location::HeldIn(kernel.shard));
            }
        });
        let Some(component) = last_component else { return };
        let resolvers = KeyRange::from_prefix::<EntryKey>((component, NameKind::Resolver));
        let next_key = match range.start < resolvers.end {
            true => resolvers.start,
            false => KeyRange::from_prefix::<EntryKey>(component).end,
        };
        range.start = next_key.max(std::mem::take(&mut range.start));
    }

    fn report_stored_message(&mut self, message: Option<&Message>, shard: ShardId) {
        for resolver in message.into_iter().flat_map(Message::iter_resolvers) {
            self.report_stored_resolver(resolver, Location::HeldIn(shard));
        }
    }

    fn report_stored_event(&mut self, event: &Event) {
        match event {
            Event::Message(message) => self.report_stored_message(Some(message), self.shard),
            Event::Migration(migration) if let Some(reply) = migration.reply => {
                self.report_stored_resolver(reply, Location::HeldIn(self.shard));
            }
            _ => {}
        }
    }

    /// `event` is about to join an inbox.
    pub(crate) fn report_queued_resolvers(&mut self, event: &Event) {
        if self.ordering.switch_scan.is_some() {
            self.report_stored_event(event);
        }
    }

    /// `item` is about to enter the channel to `peer`.
    pub(super) fn report_sent_resolvers(&mut self, peer: ShardId, item: &Item) {
        if self.ordering.switch_scan.is_some() {
            self.report_stored_message(item.get_message(), peer);
        }
    }

    /// An item of format version 3 precedes the `Begin` of its sender's first registration.
    pub(crate) fn report_received_resolvers(&mut self, peer: ShardId, item: &Item) {
        if item.get_message().is_some() && self.is_behind_in_registration(peer) {
            self.report_stored_message(item.get_message(), self.shard);
        }
    }
}

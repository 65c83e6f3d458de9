//! Estimates the size of an image, and the pause of its move, from a bounded number of rows.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Kernel,
    identity::HolderId,
    quota::{ROW_BYTES, get_message_charge},
    storage::{
        KeyRange,
        rows::{Event, LiveCounts, Subscriber},
        schema::{
            DeadLetterKey, DependencyKey, EventKey, LaneKey, LogKey, PromiseKey, SubscriberKey,
        },
    },
    transaction::commit::LOG_CAPACITY,
};

/// The terms of a pause. See `journal/design/component-images.md`.
const MIN_PAUSE: Duration = Duration::from_millis(10);
const ROW_NS: u64 = 3000;
const LINKED_ROW_NS: u64 = 15_000;
const BYTE_NS: u64 = 15;
/// The lanes, the promises, and the subscribers of one promise that an estimate reads.
const SAMPLE_LENGTH: usize = 16;
const COUNTED_PAGE_LENGTH: usize = 1024;

/// Counts the promises that a component follows or has sent to, before it is stopped. A stored count would add a
/// write to each of them.
pub(super) struct DependencyCount {
    remaining: KeyRange,
    count: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ImageSize {
    /// As the storage quota counts them.
    pub byte_count: u64,
    row_count: u64,
    /// The rows whose move changes other rows too: objects, imports, resolvers, watchers, events, dependents and
    /// outcomes.
    linked_row_count: u64,
}

impl ImageSize {
    pub fn estimate_pause(self) -> Duration {
        let terms = [
            (self.byte_count, BYTE_NS),
            (self.row_count, ROW_NS),
            (self.linked_row_count, LINKED_ROW_NS),
        ];
        let durations = terms.map(|(count, ns)| Duration::from_nanos(count.saturating_mul(ns)));
        MIN_PAUSE + durations.into_iter().sum::<Duration>()
    }
}

fn get_event_bytes(event: Option<&Event>) -> u64 {
    match event {
        Some(Event::Message(message)) => get_message_charge(message).1,
        _ => ROW_BYTES,
    }
}

impl Kernel {
    /// No row has the size of the inbox, of the dead letters or of the log, so those come from samples.
    pub(crate) fn measure_image(&mut self, component: HolderId) -> ImageSize {
        let usage = self.store.get_usage(component);
        let LiveCounts { durable_objects, transient_objects, imports, watchers, timers, .. } =
            usage.live;
        let (event_count, letter_count) =
            (self.scheduler.get_queue_length(component), usage.dead_letter_count);
        let log_count = usage.last_log_sequence.min(LOG_CAPACITY);
        let mut byte_count =
            usage.get_state_bytes() + event_count * self.sample_event_bytes(component);
        if letter_count > 0 {
            let mut range = KeyRange::from_prefix::<DeadLetterKey>(component);
            let letters = self.store.scan_bounded_page::<DeadLetterKey>(&mut range, 1);
            byte_count +=
                letter_count * get_event_bytes(letters.first().map(|(_, letter)| &letter.event));
        }
        if log_count > 0 {
            let record = self.store.get(LogKey(component, usage.last_log_sequence));
            byte_count +=
                log_count * (ROW_BYTES + record.map_or(0, |record| record.message.len() as u64));
        }
        let element_count = usage.live.durable_elements + usage.live.transient_elements;
        let resolver_count = usage.live.durable_resolvers + usage.live.transient_resolvers;
        let mut size = ImageSize {
            byte_count,
            row_count: element_count + log_count,
            linked_row_count: durable_objects
                + transient_objects
                + imports
                + resolver_count
                + watchers
                + timers
                + event_count
                + letter_count,
        };
        self.add_dependents(component, &mut size);
        if let Some(count) = self.moves.images.outcome_counts.get(&component) {
            size.linked_row_count += count.outcome_count;
            size.byte_count += count.byte_count;
        }
        size
    }

    /// Adds the followers and the messages of `component` that wait for promises.
    fn add_dependents(&mut self, component: HolderId, size: &mut ImageSize) {
        let mut range = KeyRange::from_prefix::<DependencyKey>(component);
        let sample = self.store.scan_bounded_page::<DependencyKey>(&mut range, SAMPLE_LENGTH);
        let promise_count =
            self.moves.images.dependency_counts.get(&component).map_or(0, |row| row.count);
        size.linked_row_count += promise_count.saturating_sub(sample.len() as u64);
        for (DependencyKey(_, promise), ends) in sample {
            let Some(row) = self.store.get(PromiseKey(promise)) else { continue };
            size.linked_row_count += ends.message_end.saturating_sub(row.messages.start);
            // The export reads all these subscribers, and the first ones show how many are the component's.
            let (start, end) = (row.subscribers.start, ends.follower_end);
            if start < end {
                let mut range =
                    KeyRange::from_bounds::<SubscriberKey>((promise, start), (promise, end));
                let subscribers =
                    self.store.scan_bounded_page::<SubscriberKey>(&mut range, SAMPLE_LENGTH);
                let own = subscribers.iter().filter(|(_, row)| matches!(row, Subscriber::ComponentFollower(_, holder) if *holder == component));
                size.linked_row_count +=
                    1 + (end - start) * own.count() as u64 / SAMPLE_LENGTH as u64;
                size.row_count += end - start;
            }
        }
    }

    /// Reads one more page of the dependencies of `component`, which is about to move. Returns whether all are counted.
    pub(super) fn count_dependencies(&mut self, component: HolderId) -> bool {
        let progress = self.moves.images.dependency_counts.entry(component).or_insert_with(|| {
            DependencyCount {
                remaining: KeyRange::from_prefix::<DependencyKey>(component),
                count: 0,
            }
        });
        if !progress.remaining.is_empty() {
            let page = self
                .store
                .scan_bounded_page::<DependencyKey>(&mut progress.remaining, COUNTED_PAGE_LENGTH);
            progress.count += page.len() as u64;
        }
        progress.remaining.is_empty()
    }

    /// The mean size of the events in some lanes of `component`, if each has that of the middle one of its lane.
    fn sample_event_bytes(&mut self, component: HolderId) -> u64 {
        let (mut byte_count, mut event_count) = (0, 0);
        for lane in Vec::from_iter(self.scheduler.iter_lanes(component).take(SAMPLE_LENGTH)) {
            let indexes = self
                .store
                .get(LaneKey(component, lane))
                .map_or(0..0, |bounds| bounds.events.clone());
            let length = indexes.end - indexes.start;
            byte_count += length
                * get_event_bytes(self.store.get(EventKey(
                    component,
                    lane,
                    indexes.start + length / 2,
                )));
            event_count += length;
        }
        byte_count.checked_div(event_count).unwrap_or(0)
    }
}

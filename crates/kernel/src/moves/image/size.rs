//! Estimates the size of an image, and the pause of its move, from a bounded number of rows.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Kernel,
    identity::HolderId,
    quota::{ROW_BYTES, get_message_charge},
    storage::{
        KeyRange,
        rows::{Event, LiveCounts},
        schema::{DeadLetterKey, EventKey, LaneKey, LogKey},
    },
    transaction::commit::LOG_CAPACITY,
};

/// The terms of a pause. See `journal/design/component-images.md`.
const MIN_PAUSE: Duration = Duration::from_millis(10);
const ROW_NS: u64 = 3000;
const LINKED_ROW_NS: u64 = 15_000;
const BYTE_NS: u64 = 15;
const MAX_SAMPLED_LANE_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ImageSize {
    /// As the storage quota counts them.
    pub byte_count: u64,
    row_count: u64,
    /// The rows whose move changes other rows too: imports, resolvers, watchers and events.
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
        ImageSize {
            byte_count,
            row_count: durable_objects + transient_objects + element_count + log_count,
            linked_row_count: imports
                + resolver_count
                + watchers
                + timers
                + event_count
                + letter_count,
        }
    }

    /// The mean size of the events in some lanes of `component`, if each has that of the middle one of its lane.
    fn sample_event_bytes(&mut self, component: HolderId) -> u64 {
        let (mut byte_count, mut event_count) = (0, 0);
        for lane in
            Vec::from_iter(self.scheduler.iter_lanes(component).take(MAX_SAMPLED_LANE_COUNT))
        {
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

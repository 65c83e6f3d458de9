//! Finds the rows that carry a trace ID. No index is kept, so tracing costs deliveries nothing.

use vatwork_types::{
    TraceId,
    inspect::{TraceEvent, TraceGap, TracePage},
};

use crate::{
    Kernel,
    identity::HolderId,
    storage::{
        Key, KeyRange,
        schema::{DeadLetterKey, LogKey, WatcherKey},
    },
    transaction::get_schema_name,
};

const PAGE_ROW_COUNT: usize = 1024;

impl Kernel {
    /// `cursor` is the next key to read, in one of three tables whose tags ascend.
    pub(crate) fn search_trace(&mut self, trace: TraceId, cursor: Vec<u8>) -> TracePage {
        let mut search = Search { cursor, is_page_full: false };
        let mut events = Vec::new();
        if search.cursor.is_empty() {
            let traps =
                self.activity.traps.iter_all_records().filter(|(_, record)| record.trace == trace);
            events
                .extend(traps.map(|(holder, record)| (*holder, TraceEvent::Trap(record.clone()))));
        }
        let mut previous_holder = None;
        for (LogKey(holder, sequence), record) in search.read_rows(self) {
            if previous_holder.replace(holder) != Some(holder)
                && sequence > 1
                && self.store.get(LogKey(holder, sequence - 1)).is_none()
            {
                let gap = TraceGap::OverwrittenLog { before_unix_us: record.unix_time_us };
                events.push((holder, TraceEvent::Incomplete(gap)));
            }
            events.extend((record.trace == trace).then_some((holder, TraceEvent::Log(record))));
        }
        for (DeadLetterKey(holder, _), letter) in search.read_rows(self) {
            if letter.summary.trace == trace {
                events.push((holder, TraceEvent::DeadLetter(letter.summary)));
            }
        }
        for (WatcherKey(holder, _), watcher) in search.read_rows(self) {
            // The row of a moving component leaves before its watchers.
            if watcher.trace.id == trace
                && let Some(row) = self.store.find_component(holder)
            {
                let handler = get_schema_name(&row.schemas, watcher.handler).to_owned();
                events.push((holder, TraceEvent::Waiting { handler }));
            }
        }
        if !search.is_page_full
            && let Some(before_unix_us) = self.find_collection_horizon()
        {
            events.push((
                HolderId::KERNEL,
                TraceEvent::Incomplete(TraceGap::DeletedLogs { before_unix_us }),
            ));
        }
        if !search.is_page_full
            && let Some(unix_us) = self.find_last_move_time()
        {
            events.push((HolderId::KERNEL, TraceEvent::Incomplete(TraceGap::Move { unix_us })));
        }
        let events =
            events.into_iter().map(|(holder, event)| (self.get_component_id(holder), event));
        TracePage { events: events.collect(), cursor: search.is_page_full.then_some(search.cursor) }
    }

    /// When rows last left this shard, or the present if some may be in transit.
    fn find_last_move_time(&self) -> Option<u64> {
        let has_move = self.store.routes.iter().any(|(_, route)| !route.is_open());
        has_move.then_some(self.now.unix_us).or(self.moves.last_export_unix_us)
    }
}

struct Search {
    cursor: Vec<u8>,
    is_page_full: bool,
}

impl Search {
    fn read_rows<K: Key>(&mut self, kernel: &mut Kernel) -> Vec<(K, K::Row)> {
        let mut range = KeyRange::from_prefix::<K>(());
        range.start = range.start.max(self.cursor.clone());
        if self.is_page_full || range.is_empty() {
            return Vec::new();
        }
        let rows = kernel.store.scan_page(&mut range, PAGE_ROW_COUNT);
        (self.is_page_full, self.cursor) = (!range.is_empty(), range.start);
        rows
    }
}

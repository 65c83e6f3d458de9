//! Answers reads. The response leaves with its batch, so it has only committed events.

use vatwork_types::streams::{
    MAX_PAGE_BYTES, StreamError, StreamPage, StreamPosition, StreamRead, StreamStart,
};

use crate::{
    Kernel,
    storage::{
        KeyRange,
        schema::{ExpiredStreamKey, StreamChunkKey, StreamKey},
    },
};

/// A read doubles its scans up to this, so it fetches fewer chunks in vain than it uses.
const SCAN_PAGE_ROW_COUNT: usize = 64;

impl Kernel {
    /// The position of the newest event that `stream` no longer retains.
    pub(super) fn get_expired_end(&mut self, stream: &str) -> StreamPosition {
        self.store.get(ExpiredStreamKey(stream.to_owned())).copied().unwrap_or_default()
    }

    pub(super) fn read_stream_page(
        &mut self,
        read: &StreamRead,
    ) -> Result<StreamPage, StreamError> {
        self.store_open_chunk(&read.stream);
        let (partition, expired_end) = (self.get_partition(), self.get_expired_end(&read.stream));
        let end = if read.only_backed_up { partition.backed_up_end } else { partition.end };
        let mut start = match read.start {
            StreamStart::Oldest => expired_end,
            StreamStart::Newest => partition.end,
            StreamStart::After(position) => {
                self.check_position(position)?;
                if position.sequence < expired_end.sequence {
                    return Err(StreamError::Expired { resume: expired_end });
                }
                position
            }
        };
        let sequences = start.sequence + 1..=end.sequence;
        for gap in partition.gaps.iter().filter(|gap| sequences.contains(&gap.after.sequence)) {
            let page = self.collect_events(read, start, gap.before);
            match (page.events.is_empty(), read.start) {
                (false, _) => return Ok(StreamPage { is_at_end: false, ..page }),
                (true, StreamStart::Oldest) => start = gap.after,
                (true, _) => return Err(StreamError::Lost { resume: gap.after }),
            }
        }
        let mut page = self.collect_events(read, start, end);
        if read.only_backed_up && page.is_at_end {
            let first_read = StreamRead { max_event_count: 1, ..read.clone() };
            let events = self.collect_events(&first_read, page.next, partition.end).events;
            page.withheld_unix_time_us = events.first().map(|(_, event)| event.unix_time_us);
        }
        Ok(page)
    }

    /// Returns the first events after `start`, up to and including `end`.
    fn collect_events(
        &mut self,
        read: &StreamRead,
        start: StreamPosition,
        end: StreamPosition,
    ) -> StreamPage {
        let next = if end.sequence > start.sequence { end } else { start };
        let generation = self.names.get_generation();
        let mut page = StreamPage {
            events: Vec::new(),
            next,
            is_at_end: true,
            generation,
            withheld_unix_time_us: None,
        };
        let stream = self.store.get(StreamKey(read.stream.clone()));
        let last_sequence = stream.map_or(0, |stream| stream.last_sequence);
        if start.sequence >= last_sequence.min(end.sequence) {
            return page;
        }
        let mut range = KeyRange::from_bounds::<StreamChunkKey>(
            (read.stream.clone(), start.sequence + 1),
            (read.stream.clone(), last_sequence + 1),
        );
        let (max_bytes, mut page_bytes) = (read.max_bytes.min(MAX_PAGE_BYTES) as usize, 0);
        let mut row_count = 1;
        'scan: while !range.is_empty() {
            for (_, chunk) in self.store.scan_page::<StreamChunkKey>(&mut range, row_count) {
                let events = chunk.iter_events();
                for entry in events.filter(|(position, _)| position.sequence > start.sequence) {
                    let (position, body_bytes) = (entry.0, entry.1.body.len());
                    if position.sequence > end.sequence {
                        break 'scan;
                    }
                    page_bytes += size_of_val(&entry) + body_bytes;
                    page.events.push(entry);
                    let is_full = page_bytes >= max_bytes
                        || page.events.len() >= read.max_event_count as usize;
                    if is_full && position.sequence < last_sequence.min(end.sequence) {
                        (page.next, page.is_at_end) = (position, false);
                        break 'scan;
                    }
                }
            }
            row_count = (2 * row_count).min(SCAN_PAGE_ROW_COUNT);
        }
        self.store.count_response(page_bytes);
        page
    }
}

//! Verifies the segment files of a running log against the checksums of their frames.

use std::{io, sync::Arc};

use super::{SegmentedLog, SharedLog, classify_read_error, convert_error, frame::verify_frames};
use crate::{UncachedReader, rocks::OpenError};

/// Reads a [`SegmentedLog`] from another thread, without delaying its writer.
pub struct LogScrubber(Arc<SharedLog>);

impl SegmentedLog {
    pub fn create_scrubber(&self) -> LogScrubber {
        LogScrubber(self.shared.clone())
    }
}

impl LogScrubber {
    /// The segments that a restart would replay, oldest first.
    pub fn list_segment_numbers(&self) -> Vec<u64> {
        self.0.index.read().segments.keys().copied().collect()
    }

    /// Succeeds for a segment that has been released. `on_read` is as for [`UncachedReader`].
    pub fn verify_segment(&self, number: u64, on_read: impl FnMut(usize)) -> Result<(), OpenError> {
        let find_extent = || {
            let index = self.0.index.read();
            index.segments.get(&number).map(|usage| (usage.segment.name, usage.written_bytes))
        };
        let Some((name, written_bytes)) = find_extent() else { return Ok(()) };
        let path = name.to_path(&self.0.directory);
        let result = path
            .metadata()
            .and_then(|metadata| name.check_size(metadata.len()))
            .and_then(|()| UncachedReader::open(&path, on_read))
            .and_then(|reader| verify_frames(reader, name.salt, written_bytes));
        match result.map_err(classify_read_error) {
            // The allocator renames and overwrites a file only after the index has dropped it.
            Err(error) if find_extent().is_some() => {
                let error = io::Error::new(error.kind(), format!("segment={number}: {error}"));
                Err(convert_error(&self.0.directory, &error))
            }
            _ => Ok(()),
        }
    }
}

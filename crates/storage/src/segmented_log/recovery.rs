//! Rebuilds the index from the segment files, and tells a torn write from damage.
//!
//! Each sync covers one frame, and the next frame is written only after it. A crash can therefore
//! tear only the last frame: an invalid frame with the start of another after it is damage.
//! The writer starts the next frame early, so that this also holds for the last one that was synced.
//! Damage that erases that start too is revealed by the [synced position](super::position).

use std::{
    fs,
    io::{self, Read},
    path::Path,
};

use super::{
    classify_read_error,
    frame::{FrameHeader, decode_frame, find_frame_start},
    index::{LogIndex, create_damage_error},
    position::check_synced_position,
    segment::{Segment, SegmentName, sync_directory},
};
use crate::uncached::evict_cached_pages;

/// Returns the index, and the empty segments that follow its last one.
pub(super) fn recover_log(directory: &Path) -> io::Result<(LogIndex, Vec<Segment>)> {
    sync_directory(directory)?;
    let names = list_segment_names(directory)?;
    check_consecutive_numbers(&names)?;
    let (mut index, mut spares) = (LogIndex::default(), Vec::new());
    let mut last_header = FrameHeader { first_segment_number: 0, ends_segment: true };
    for &name in &names {
        let segment = Segment::open(directory, name)?;
        let contents = read_durable_contents(&segment)?;
        let (mut end_offset, mut search_offset) = (0, 0);
        if std::mem::take(&mut last_header.ends_segment) {
            name.check_size(segment.capacity_bytes)?;
            index.push_segment(segment);
            while let Some((header, frame)) = decode_frame(&contents, name.salt, end_offset)
                // A write that is torn after its salt can complete a frame from the file's earlier
                // use, since the checksum omits the salt. That frame predates the file's release.
                && header.first_segment_number >= last_header.first_segment_number
            {
                index.apply_frame(frame)?;
                (last_header, end_offset) = (header, end_offset + frame.len());
            }
            search_offset = contents.len().min(end_offset + 1);
        } else {
            spares.push(segment);
        }
        if find_frame_start(&contents, name.salt, search_offset).is_some() {
            let (segment, offset) = index.get_write_position();
            return Err(create_damage_error(format!(
                "the frame at offset={offset} of segment={} is invalid, and is not the last",
                segment.name.number
            )));
        }
    }
    if last_header.ends_segment {
        return Err(describe_missing_segment(names.last().map_or(0, |name| name.number + 1)));
    }
    if names[0].number > last_header.first_segment_number {
        return Err(describe_missing_segment(last_header.first_segment_number));
    }
    check_consecutive_entries(&index)?;
    check_synced_position(directory, &index)?;
    Ok((index, spares))
}

fn check_consecutive_entries(index: &LogIndex) -> io::Result<()> {
    for (&shard, entries) in &index.entries {
        let indexes = index.get_entry_indexes(shard);
        if entries.len() as u64 != indexes.end - indexes.start {
            return Err(create_damage_error(format!(
                "indexes={indexes:?} of shard={shard} have a gap"
            )));
        }
    }
    Ok(())
}

fn describe_missing_segment(number: u64) -> io::Error {
    create_damage_error(format!("segment={number} is missing"))
}

/// In ascending order.
pub(super) fn list_segment_names(directory: &Path) -> io::Result<Vec<SegmentName>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(directory)? {
        names.extend(entry?.file_name().to_str().and_then(SegmentName::parse));
    }
    names.sort_unstable();
    Ok(names)
}

fn check_consecutive_numbers(names: &[SegmentName]) -> io::Result<()> {
    match names.windows(2).find(|pair| pair[1].number - pair[0].number != 1) {
        Some(pair) => Err(create_damage_error(format!(
            "segment={} is followed by segment={}",
            pair[0].number, pair[1].number
        ))),
        None => Ok(()),
    }
}

/// A killed process leaves unsynced pages in the cache, and a failed sync leaves pages that count
/// as clean although the disk lacks them. Neither may be taken for durable.
pub(super) fn read_durable_contents(segment: &Segment) -> io::Result<Vec<u8>> {
    segment.file.sync_data()?;
    evict_cached_pages(&segment.file)?;
    let mut contents = Vec::new();
    (&segment.file).read_to_end(&mut contents).map_err(classify_read_error)?;
    Ok(contents)
}

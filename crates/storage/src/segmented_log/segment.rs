//! Segment files, named `NUMBER-SALT-BYTES.log`, and the thread that prepares them ahead of the writer.

use std::{
    fs::{self, File},
    hash::{BuildHasher, RandomState},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{Receiver, Sender},
    },
};

use super::index::create_damage_error;

/// The first segment has this fraction of the full size, as a power of two, and each later one is
/// twice as large. An idle node thus takes little disk space.
const GROWTH_STEP_COUNT: u64 = 5;
/// Truncation releases several segments at once. This many are kept for reuse.
const MAX_SPARE_SEGMENT_COUNT: usize = 8;
/// Larger writes create large folios in the page cache, which make each later sync slower.
const ZERO_PAGE: [u8; 4096] = [0; 4096];
/// Zeros are synced in steps, because a sync of the log can wait for the step in progress.
const PAGES_PER_SYNC: u64 = 64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SegmentName {
    pub number: u64,
    pub salt: u64,
    /// The size of the file before its first frame. 0 if the name lacks it, as in format version 1.
    pub min_bytes: u64,
}

impl SegmentName {
    fn generate(number: u64, min_bytes: u64) -> Self {
        Self { number, salt: RandomState::new().hash_one(number), min_bytes }
    }

    pub fn parse(file_name: &str) -> Option<Self> {
        let (number, salt) = file_name.strip_suffix(".log")?.split_once('-')?;
        let (salt, min_bytes) = salt.split_once('-').unwrap_or((salt, "0"));
        let salt = u64::from_str_radix(salt, 16).ok()?;
        Some(Self { number: number.parse().ok()?, salt, min_bytes: min_bytes.parse().ok()? })
    }

    pub fn to_path(self, directory: &Path) -> PathBuf {
        let Self { number, salt, min_bytes } = self;
        directory.join(match min_bytes {
            0 => format!("{number:012}-{salt:016x}.log"),
            _ => format!("{number:012}-{salt:016x}-{min_bytes}.log"),
        })
    }

    /// Only the name can show a truncation, which removes every sign of the later frames.
    pub fn check_size(self, byte_count: u64) -> io::Result<()> {
        let Self { number, min_bytes, .. } = self;
        if byte_count >= min_bytes {
            return Ok(());
        }
        Err(create_damage_error(format!(
            "segment={number} has byte_count={byte_count}, expected at least {min_bytes}"
        )))
    }
}

pub(super) struct Segment {
    pub name: SegmentName,
    pub file: File,
    /// A write below this offset changes no file system metadata.
    pub capacity_bytes: u64,
}

impl Segment {
    pub fn open(directory: &Path, name: SegmentName) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(name.to_path(directory))?;
        Ok(Self { name, capacity_bytes: file.metadata()?.len(), file })
    }

    /// Writes zeros, because the first write to a block from `fallocate` still changes metadata.
    pub fn create(directory: &Path, number: u64, full_bytes: u64) -> io::Result<Self> {
        let capacity_bytes = full_bytes >> GROWTH_STEP_COUNT.saturating_sub(number);
        let name = SegmentName::generate(number, capacity_bytes);
        let mut file = File::create_new(name.to_path(directory))?;
        for remaining_page_count in (0..capacity_bytes.div_ceil(ZERO_PAGE.len() as u64)).rev() {
            file.write_all(&ZERO_PAGE)?;
            if remaining_page_count.is_multiple_of(PAGES_PER_SYNC) {
                file.sync_data()?;
            }
        }
        sync_directory(directory)?;
        Self::open(directory, name)
    }

    /// Completes the size of a spare whose creation was interrupted.
    pub fn extend_to_min_bytes(&mut self) -> io::Result<()> {
        if self.capacity_bytes < self.name.min_bytes {
            self.capacity_bytes = self.name.min_bytes;
            self.file.set_len(self.capacity_bytes)?;
            self.file.sync_all()?;
        }
        Ok(())
    }

    /// Empties the segment atomically, since no frame in it has the new salt.
    fn reuse(&self, directory: &Path, number: u64) -> io::Result<Self> {
        let name = SegmentName::generate(number, self.capacity_bytes);
        fs::rename(self.name.to_path(directory), name.to_path(directory))?;
        sync_directory(directory)?;
        Self::open(directory, name)
    }

    fn remove(&self, directory: &Path) -> io::Result<()> {
        fs::remove_file(self.name.to_path(directory))?;
        sync_directory(directory)
    }
}

pub(super) fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

pub(super) enum AllocatorEvent {
    SpareTaken,
    /// The oldest segment, after a durable frame has declared it unneeded. `find_entry` may still
    /// be reading it, and detects its reuse by the entry's checksum.
    Released(Arc<Segment>),
}

/// Keeps at least one empty segment ready. It syncs each change to the directory before it makes
/// the next, so the numbers of the files are consecutive after any crash.
pub(super) struct SegmentAllocator {
    pub full_bytes: u64,
    pub next_number: u64,
    pub spare_count: usize,
    pub events: Receiver<AllocatorEvent>,
    pub spares: Sender<Segment>,
}

impl SegmentAllocator {
    /// Returns once the writer has stopped.
    pub fn serve_writer(mut self, directory: &Path) -> io::Result<()> {
        let reusable_sizes = self.full_bytes..2 * self.full_bytes;
        loop {
            let segment = if self.spare_count == 0 {
                Segment::create(directory, self.next_number, self.full_bytes)?
            } else {
                match self.events.recv() {
                    Ok(AllocatorEvent::Released(segment))
                        if self.spare_count < MAX_SPARE_SEGMENT_COUNT
                            && reusable_sizes.contains(&segment.capacity_bytes) =>
                    {
                        segment.reuse(directory, self.next_number)?
                    }
                    Ok(AllocatorEvent::Released(segment)) => {
                        segment.remove(directory)?;
                        continue;
                    }
                    Ok(AllocatorEvent::SpareTaken) => {
                        self.spare_count -= 1;
                        continue;
                    }
                    Err(_) => return Ok(()),
                }
            };
            self.next_number += 1;
            self.spare_count += 1;
            // If the writer has stopped, the next one finds the file.
            let _ = self.spares.send(segment);
        }
    }
}

//! Finds a cut in a directory and rebuilds its archive. It takes no lock: it opens every file first,
//! and a writer only appends, adds and unlinks.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufReader, Seek},
    path::Path,
};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use bytes::Bytes;
use serde::Serialize;
use vatwork_types::ShardId;

use super::{
    CancellationCheck,
    indexed_archive::{FileTail, IndexedArchive},
    layout::{CutLocation, Head, Listing, format_changes_name, read_head},
    merge::merge_archives,
    sorted_changes::SortedChanges,
};
use crate::{
    archive::{ArchiveReader, Header},
    clock::{format_time, get_unix_time_us},
};

/// An attempt fails only if the writer deletes a file during it.
const MAX_OPEN_ATTEMPT_COUNT: usize = 100;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct DirectoryStatus {
    /// Every cut from this one to the newest can be restored, unless a file is damaged.
    pub oldest_unix_time_us: u64,
    pub newest_unix_time_us: u64,
    pub file_count: usize,
    pub file_bytes: u64,
}

#[derive(Debug, thiserror::Error)]
#[error("{cause:#}; {}", match .newest_intact_time_us {
    Some(time_us) => format!("to use the newest intact cut, pass --at {}", format_time(*time_us)),
    None => "no cut up to that time is intact".to_owned(),
})]
pub struct DamagedDirectory {
    cause: Error,
    pub newest_intact_time_us: Option<u64>,
}

/// Reads only the names and sizes of the files, and `head`, unless those show a loss.
pub fn get_directory_status(path: &Path) -> Result<DirectoryStatus> {
    let read_status = || {
        let snapshot = Snapshot::open(path)?;
        if snapshot.lacks_committed_changes {
            snapshot.find_cut(None, &|| Ok(()))?;
        }
        let Snapshot { newest_time_us, listing, .. } = snapshot;
        let files = listing.bases.values().chain(listing.changes.values());
        anyhow::Ok(DirectoryStatus {
            oldest_unix_time_us: *listing.bases.keys().next().context("it has no base file")?,
            newest_unix_time_us: newest_time_us?,
            file_count: files.clone().count(),
            file_bytes: files.map(|file| file.byte_count).sum(),
        })
    };
    read_status().with_context(|| format!("cannot use the backup directory={path:?}"))
}

/// Returns a temporary archive of the newest cut, or the newest one up to `limit_time_us`.
pub fn export_cut(path: &Path, limit_time_us: Option<u64>) -> Result<File> {
    let snapshot = Snapshot::open(path)?;
    write_temporary_archive(&snapshot, snapshot.find_cut(limit_time_us, &|| Ok(()))?)
}

/// Returns a temporary archive of only the control group, at the newest cut that is intact.
pub fn export_newest_control_group(path: &Path) -> Result<File> {
    let snapshot = Snapshot::open(path)?;
    let mut cut =
        snapshot.find_cut(None, &|| Ok(())).or_else(|error| match error.downcast_ref() {
            Some(&DamagedDirectory { newest_intact_time_us: Some(time_us), .. }) => {
                snapshot.find_cut(Some(time_us), &|| Ok(()))
            }
            _ => Err(error),
        })?;
    cut.header.shards.clear();
    write_temporary_archive(&snapshot, cut)
}

fn write_temporary_archive(snapshot: &Snapshot, cut: VerifiedCut) -> Result<File> {
    let scratch_directory = tempfile::env::temp_dir();
    let write_file = || {
        let output = tempfile::tempfile()?;
        let mut file = snapshot.write_archive(cut, output, &scratch_directory, &|| Ok(()))?;
        anyhow::Ok(file.rewind().map(|()| file)?)
    };
    write_file().with_context(|| format!("cannot merge its files in TMPDIR={scratch_directory:?}"))
}

/// A directory at one time.
pub struct Snapshot {
    /// An error if `head` is unusable.
    newest_time_us: Result<u64>,
    /// The change file that `head` names is missing or too short, as in a copy that raced with the
    /// writer.
    lacks_committed_changes: bool,
    listing: Listing,
    bases: BTreeMap<u64, File>,
    changes: BTreeMap<u64, File>,
}

/// A cut whose files are intact.
pub struct VerifiedCut {
    base: IndexedArchive,
    pub base_time_us: u64,
    header: Header,
}

/// Times are compared as they are printed.
fn to_milliseconds(time_us: u64) -> u64 {
    time_us / 1000
}

impl Snapshot {
    pub fn open(path: &Path) -> Result<Self> {
        let mut attempt_count = 1;
        loop {
            match Self::attempt_open(path) {
                Ok(Some(snapshot)) => return Ok(snapshot),
                Ok(None) if attempt_count < MAX_OPEN_ATTEMPT_COUNT => attempt_count += 1,
                Ok(None) => bail!("its files changed during each of {attempt_count} attempts"),
                Err(error) => return Err(error),
            }
        }
    }

    /// `None` if the files changed meanwhile.
    fn attempt_open(path: &Path) -> Result<Option<Self>> {
        let earlier_listing = Listing::read_directory(path)?;
        let mut files = [BTreeMap::new(), BTreeMap::new()];
        for (opened, listed) in
            files.iter_mut().zip([&earlier_listing.bases, &earlier_listing.changes])
        {
            for (&time_us, file) in listed {
                match File::open(&file.path) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
                    result => opened.insert(
                        time_us,
                        result.with_context(|| format!("cannot open file={:?}", file.path))?,
                    ),
                };
            }
        }
        let ([bases, changes], head) = (files, read_head(path));
        let listing = Listing::read_directory(path)?;
        if !bases.keys().eq(listing.bases.keys()) || !changes.keys().eq(listing.changes.keys()) {
            return Ok(None);
        }
        ensure!(
            head.is_ok() || listing.has_head || !bases.is_empty(),
            "it is not the directory of a continuous backup"
        );
        let lacks_committed_changes = matches!(&head, Ok((Some(Head { cut, .. }), _))
            if listing.changes.get(&cut.file_time_us).map_or(0, |file| file.byte_count) < cut.offset);
        let newest_time_us = match head {
            Ok((head, _)) => Ok(head.context("its first cut is not complete yet")?.cut.time_us),
            Err(error) => Err(error),
        };
        Ok(Some(Self { newest_time_us, lacks_committed_changes, listing, bases, changes }))
    }

    /// Uses the newest base from which intact files lead to the cut.
    pub fn find_cut(
        &self,
        limit_time_us: Option<u64>,
        check_cancellation: &CancellationCheck,
    ) -> Result<VerifiedCut> {
        let newest_time_us = self.newest_time_us.as_ref().copied().unwrap_or(u64::MAX);
        if let (Some(time_us), Some(&oldest_time_us)) = (limit_time_us, self.bases.keys().next())
            && (to_milliseconds(time_us) < to_milliseconds(oldest_time_us)
                || time_us > get_unix_time_us().max(newest_time_us))
        {
            let newest =
                self.newest_time_us.as_ref().map(|&time_us| format_time(time_us).to_string());
            bail!(
                "time={} is out of range: its cuts are from {} to {}",
                format_time(time_us),
                format_time(oldest_time_us),
                newest.as_deref().unwrap_or("an unknown time")
            );
        }
        let limit_ms = to_milliseconds(limit_time_us.unwrap_or(u64::MAX).min(newest_time_us));
        let (mut first_error, mut newest_intact_time_us) = (None, None);
        if let (Err(error), None) = (&self.newest_time_us, limit_time_us) {
            first_error = Some(anyhow!("{error:#}"));
        }
        for &base_time_us in self.bases.keys().rev() {
            if to_milliseconds(base_time_us) > limit_ms {
                continue;
            }
            let mut verify_files = || {
                let base = self.index_base(base_time_us, check_cancellation)?;
                newest_intact_time_us = newest_intact_time_us.max(Some(base_time_us));
                let (mut header, mut location) =
                    (base.header.clone(), self.listing.locate_base(base_time_us));
                while let Some(next_header) =
                    self.read_next_cut(&base, &mut location, limit_ms, |_, _| check_cancellation())?
                {
                    newest_intact_time_us = newest_intact_time_us.max(Some(location.time_us));
                    header = next_header;
                }
                anyhow::Ok(VerifiedCut { base, base_time_us, header })
            };
            match verify_files() {
                Ok(cut) => return Ok(cut),
                Err(error) => _ = first_error.get_or_insert(error),
            }
            check_cancellation()?;
            // The files from an earlier base include the damaged one.
            if newest_intact_time_us.is_some() {
                break;
            }
        }
        let cause = first_error.unwrap_or_else(|| anyhow!("its base file is missing"));
        Err(DamagedDirectory { cause, newest_intact_time_us }.into())
    }

    pub fn write_archive<W: io::Write>(
        &self,
        VerifiedCut { base, base_time_us, header }: VerifiedCut,
        output: W,
        scratch_directory: &Path,
        check_cancellation: &CancellationCheck,
    ) -> Result<W> {
        let mut location = self.listing.locate_base(base_time_us);
        let limit_ms = to_milliseconds(header.unix_time_us);
        let changes = SortedChanges::new(scratch_directory, check_cancellation, |add_chunk| {
            let mut visit = |shard, chunk| match shard {
                _ if shard != ShardId::CONTROL && !header.shards.contains(&shard) => Ok(()),
                _ => add_chunk(shard, chunk),
            };
            while self.read_next_cut(&base, &mut location, limit_ms, &mut visit)?.is_some() {}
            Ok(())
        })?;
        ensure!(location.time_us == header.unix_time_us, "a change file has been replaced");
        merge_archives((&base, &changes), header, output, check_cancellation)
    }

    fn index_base(
        &self,
        time_us: u64,
        check_cancellation: &CancellationCheck,
    ) -> Result<IndexedArchive> {
        let read_file = || {
            let base = IndexedArchive::new(self.bases[&time_us].try_clone()?, check_cancellation)?;
            ensure!(base.header.unix_time_us == time_us, "it holds another cut");
            Ok(base)
        };
        let name = self.listing.bases[&time_us].path.file_name().unwrap_or_default();
        read_file().with_context(|| format!("cannot read file={name:?}"))
    }

    /// Advances `location` by one cut, unless that cut is later than `limit_ms`.
    fn read_next_cut(
        &self,
        base: &IndexedArchive,
        location: &mut CutLocation,
        limit_ms: u64,
        mut visit: impl FnMut(ShardId, Bytes) -> Result<()>,
    ) -> Result<Option<Header>> {
        let CutLocation { time_us, mut file_time_us, mut offset } = *location;
        if to_milliseconds(time_us) >= limit_ms {
            return Ok(None);
        }
        if self.changes.contains_key(&time_us) {
            (file_time_us, offset) = (time_us, 0);
        }
        let describe_failure = || {
            format!(
                "cannot read the cut after {}, at offset={offset} of file={:?}",
                format_time(time_us),
                format_changes_name(file_time_us)
            )
        };
        let file = (self.changes.get(&file_time_us).context("the file is missing"))
            .with_context(describe_failure)?;
        let (mut reader, header) =
            ArchiveReader::open_after(BufReader::new(FileTail { file, offset }), time_us)
                .with_context(describe_failure)?;
        if to_milliseconds(header.unix_time_us) > limit_ms {
            return Ok(None);
        }
        if reader.get_version() != base.version || header.unix_time_us <= time_us {
            return Err(anyhow!("it does not continue its base").context(describe_failure()));
        }
        while let Some((shard, chunk)) = reader.read_chunk().with_context(describe_failure)? {
            visit(shard, chunk)?;
        }
        let offset = offset + reader.get_position().offset;
        *location = CutLocation { time_us: header.unix_time_us, file_time_us, offset };
        Ok(Some(header))
    }
}

//! Commits cuts to a directory.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, DirBuilder, File, Permissions, TryLockError},
    io::{self, BufWriter, Seek, SeekFrom},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use tempfile::{NamedTempFile, TempPath};
use vatwork_types::{
    ShardId,
    backup::BackupDirectoryId,
    format::FormatVersion,
    state::{Write, WriteSet},
};

use super::{
    CancellationCheck,
    layout::{
        CutLocation, HEAD_FILE, Head, LOCK_FILE, Listing, PARTIAL_FILE_PREFIX, SETTINGS_FILE,
        Settings, format_base_name, format_changes_name, read_head, read_metadata, write_metadata,
    },
    reader::{DamagedDirectory, Snapshot},
    retention::RetentionPolicy,
};
use crate::archive::{ArchiveWriter, Header};

const DEFAULT_RETENTION: Duration = Duration::from_secs(3600);
const MIN_MERGED_BYTES: u64 = 1 << 20;
/// Times are printed and compared in milliseconds.
const MIN_CUT_INTERVAL_US: u64 = 1000;

/// After an error from [`Self::commit_cut`], the directory must be opened again.
pub struct DirectoryWriter {
    path: PathBuf,
    lock: File,
    /// The least size of each file that this writer has seen and not deleted.
    known_sizes: BTreeMap<PathBuf, u64>,
    head: Option<Head>,
    random_id: u64,
    /// The next cut must hold every row, because no intact files lead to the last one.
    needs_base: bool,
    pub(super) policy: RetentionPolicy,
}

/// A cut that is being written. Readers ignore it until it is committed.
pub struct PendingCut {
    writer: ArchiveWriter<BufWriter<File>>,
    time_us: u64,
    target: CutTarget,
}

enum CutTarget {
    Base(TempPath),
    ChangeFile { file_time_us: u64 },
}

impl PendingCut {
    pub fn add_chunk(&mut self, shard: ShardId, chunk: Bytes) -> io::Result<()> {
        self.writer.write_chunk(shard, chunk)
    }
}

impl DirectoryWriter {
    /// Creates the directory if necessary, and locks it. Changes no file of an existing backup.
    /// Without `retention` it keeps the value of [`Self::store_settings`].
    pub fn open(path: &Path, retention: Option<Duration>) -> Result<Self> {
        let path = std::path::absolute(path)?;
        match DirBuilder::new().mode(0o700).create(&path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            result => result?,
        }
        ensure!(path.is_dir(), "it is a file; name a directory");
        let listing = Listing::read_directory(&path)?;
        ensure!(
            listing.has_head || !listing.has_unrelated_entry,
            "it holds other files; name an empty or new directory"
        );
        let lock = open_private_file(&path.join(LOCK_FILE))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another backup command is writing to it"),
            result => result?,
        }
        let listing = Listing::read_directory(&path)?;
        if !listing.has_head && listing.bases.is_empty() && listing.changes.is_empty() {
            // Another user may own the directory. Its files are private anyway.
            let _ = fs::set_permissions(&path, Permissions::from_mode(0o700));
            sync_file(&File::open(path.parent().unwrap_or(&path))?)?;
            replace_head(&path, None)?;
        }
        let (head, version) = read_head(&path)
            .context("its cluster is unknown, so keep it for restores and name a new directory")?;
        ensure!(
            version == FormatVersion::CURRENT,
            "it has format_version={version}; keep it for restores and name a new directory"
        );
        let settings = match read_metadata::<Settings>(&path, SETTINGS_FILE) {
            Ok((settings, _)) => Some(settings),
            Err(_) if head.is_none() || retention.is_some() => None,
            Err(error) => {
                return Err(error.context("its retention is unknown, so pass --retention"));
            }
        };
        let retention = retention
            .or(settings.map(|settings| Duration::from_micros(settings.retention_us)))
            .unwrap_or(DEFAULT_RETENTION);
        let retention_us = retention.as_micros().try_into().unwrap_or(u64::MAX);
        let policy = RetentionPolicy { retention_us, min_merged_bytes: MIN_MERGED_BYTES };
        Ok(Self {
            path,
            lock,
            known_sizes: BTreeMap::new(),
            needs_base: head.is_none(),
            head,
            random_id: settings.map_or_else(rand::random, |settings| settings.random_id),
            policy,
        })
    }

    /// Makes the retention and the ID durable.
    pub fn store_settings(&self) -> Result<()> {
        let settings =
            Settings { random_id: self.random_id, retention_us: self.policy.retention_us };
        let mut file = create_partial_file(&self.path)?;
        write_metadata(&mut file, &settings)?;
        persist_file(file, &self.path, SETTINGS_FILE)
    }

    /// It includes the inode, so that a copy of the directory has another ID.
    pub fn get_id(&self) -> Result<BackupDirectoryId> {
        Ok(BackupDirectoryId(self.random_id ^ self.path.metadata()?.ino()))
    }

    /// The time of the newest cut, and the `resume_state` that was committed with it.
    pub fn get_newest_cut(&self) -> Option<(u64, &[u8])> {
        self.head.as_ref().map(|head| (head.cut.time_us, &head.resume_state[..]))
    }

    pub fn needs_base(&self) -> bool {
        self.needs_base
    }

    /// Reads the files of the newest cut. Pass an error to [`Self::handle_damage`].
    pub fn verify_newest_cut(&self) -> Result<()> {
        if self.head.is_some() {
            Snapshot::open(&self.path)?.find_cut(None, &|| Ok(()))?;
        }
        Ok(())
    }

    /// If `error` reports damage, makes the next cut a base and returns it as `Ok`.
    pub fn handle_damage(&mut self, error: anyhow::Error) -> Result<anyhow::Error> {
        if !error.is::<DamagedDirectory>() {
            return Err(error);
        }
        self.needs_base = true;
        Ok(error)
    }

    /// Deletes what an earlier writer has not committed. Precedes the first cut.
    pub fn discard_uncommitted_files(&mut self) -> Result<()> {
        // The earlier writer may have been killed before it synced the replacement of `head`.
        sync_file(&File::open(&self.path)?)?;
        let listing = self.list_files()?;
        let newest_time_us = self.get_newest_cut().map_or(0, |(time_us, _)| time_us);
        let later_files = listing
            .bases
            .range(newest_time_us + 1..)
            .chain(listing.changes.range(newest_time_us + 1..));
        for path in later_files.map(|(_, file)| &file.path).chain(&listing.partial_files) {
            fs::remove_file(path)?;
        }
        sync_file(&File::open(&self.path)?)?;
        match self.needs_base {
            true => Ok(()),
            false => self.delete_obsolete_files(),
        }
    }

    /// The chunks of `image_groups` replace those groups' rows. The others are ordered writes. If
    /// the directory [needs a base](Self::needs_base), all chunks must be rows in key order.
    pub fn begin_cut(
        &self,
        mut header: Header,
        image_groups: &BTreeSet<ShardId>,
    ) -> Result<PendingCut> {
        let previous = self.head.as_ref().map(|head| head.cut);
        let earliest_time_us = previous.map_or(1, |cut| cut.time_us + MIN_CUT_INTERVAL_US);
        header.unix_time_us = header.unix_time_us.max(earliest_time_us);
        let time_us = header.unix_time_us;
        let Some(previous) = previous.filter(|_| !self.needs_base) else {
            let (file, path) = create_partial_file(&self.path)?.into_parts();
            let writer = ArchiveWriter::new(BufWriter::new(file), header)?;
            return Ok(PendingCut { writer, time_us, target: CutTarget::Base(path) });
        };
        // Readers prefer a file that is named after the previous cut, even one of a failed attempt.
        let listing = self.list_files()?;
        let is_new_file = listing.changes.contains_key(&previous.time_us)
            || !listing.changes.contains_key(&previous.file_time_us)
            || self.policy.needs_new_change_file(&listing, previous);
        let (file_time_us, offset) = match is_new_file {
            true => (previous.time_us, 0),
            false => (previous.file_time_us, previous.offset),
        };
        let mut file = open_private_file(&self.path.join(format_changes_name(file_time_us)))?;
        file.set_len(offset)?;
        file.seek(SeekFrom::Start(offset))?;
        let mut writer = ArchiveWriter::new_after(BufWriter::new(file), header, previous.time_us)?;
        let mut deletion = WriteSet::default();
        deletion.push(Write::DeleteRange { start: &[], end: &[u8::MAX] });
        for &shard in image_groups {
            writer.write_chunk(shard, deletion.clone().into_bytes())?;
        }
        Ok(PendingCut { writer, time_us, target: CutTarget::ChangeFile { file_time_us } })
    }

    /// Makes the cut durable, and returns its time.
    pub fn commit_cut(&mut self, cut: PendingCut, resume_state: Vec<u8>) -> Result<u64> {
        let PendingCut { writer, time_us, target } = cut;
        let mut file = writer.finish()?.into_inner().map_err(io::IntoInnerError::into_error)?;
        sync_file(&file)?;
        self.check_lock()?;
        let (file_time_us, offset) = match target {
            CutTarget::Base(path) => {
                path.persist(self.path.join(format_base_name(time_us, 0)))?;
                (time_us, 0)
            }
            CutTarget::ChangeFile { file_time_us } => (file_time_us, file.stream_position()?),
        };
        let is_new_file = (self.head.as_ref())
            .is_none_or(|head| head.cut.offset == 0 || head.cut.file_time_us != file_time_us);
        if is_new_file {
            sync_file(&File::open(&self.path)?)?;
        }
        let head = Head { cut: CutLocation { time_us, file_time_us, offset }, resume_state };
        replace_head(&self.path, Some(&head))?;
        (self.head, self.needs_base) = (Some(head), false);
        Ok(time_us)
    }

    /// Verifies the newest cut if a file has vanished or shrunk since the previous call.
    pub fn check_file_sizes(&mut self) -> Result<()> {
        let listing = self.list_files()?;
        let files = listing.bases.into_values().chain(listing.changes.into_values());
        let mut sizes = BTreeMap::from_iter(files.map(|file| (file.path, file.byte_count)));
        let Some(Head { cut, .. }) = &self.head else { return Ok(()) };
        let last_path = self.path.join(format_changes_name(cut.file_time_us));
        self.known_sizes.extend((cut.offset > 0).then(|| (last_path.clone(), cut.offset)));
        let has_loss = self.known_sizes.iter().any(|(path, size)| sizes.get(path) < Some(size));
        // The next attempt truncates what a failed one has appended.
        sizes.remove(&last_path);
        sizes.remove(&self.path.join(format_changes_name(cut.time_us)));
        self.known_sizes = sizes;
        if has_loss && !self.needs_base { self.verify_newest_cut() } else { Ok(()) }
    }

    /// Must not run while a merge does, whose new base may not be durable yet.
    pub fn delete_obsolete_files(&mut self) -> Result<()> {
        let Some((newest_time_us, _)) = self.get_newest_cut() else { return Ok(()) };
        for path in self.policy.list_obsolete_files(&self.list_files()?, newest_time_us) {
            self.known_sizes.remove(path);
            fs::remove_file(path)?;
        }
        Ok(())
    }

    fn list_files(&self) -> Result<Listing> {
        self.check_lock()?;
        Ok(Listing::read_directory(&self.path)?)
    }

    /// Fails if the path no longer leads to the locked directory, so another writer may be using it.
    fn check_lock(&self) -> Result<()> {
        let locked_inode = self.lock.metadata()?.ino();
        ensure!(
            self.path.join(LOCK_FILE).metadata().is_ok_and(|file| file.ino() == locked_inode),
            "it or its file \"lock\" has been moved or deleted"
        );
        Ok(())
    }

    /// `None` unless `must_verify` or a merge is due. Cuts can be committed while the job runs.
    pub fn plan_job(&self, must_verify: bool) -> Result<Option<BackgroundJob>> {
        let is_merge = self.policy.needs_merge(&self.list_files()?);
        let head = self.head.as_ref().filter(|_| !self.needs_base && (is_merge || must_verify));
        Ok(head.map(|head| BackgroundJob { path: self.path.clone(), cut: head.cut, is_merge }))
    }
}

/// Verifies the files of a committed cut. A merge then adds a base for it.
pub struct BackgroundJob {
    path: PathBuf,
    cut: CutLocation,
    is_merge: bool,
}

impl BackgroundJob {
    pub fn run(self, check_cancellation: &CancellationCheck) -> Result<()> {
        let snapshot = Snapshot::open(&self.path)?;
        let cut = snapshot.find_cut(Some(self.cut.time_us), check_cancellation)?;
        if !self.is_merge || cut.base_time_us == self.cut.time_us {
            return Ok(());
        }
        let output = create_partial_file(&self.path)?;
        let file = snapshot.write_archive(cut, output, &self.path, check_cancellation)?;
        persist_file(file, &self.path, &format_base_name(self.cut.time_us, self.cut.offset))
    }
}

fn open_private_file(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).mode(0o600).open(path)
}

fn create_partial_file(directory: &Path) -> io::Result<NamedTempFile> {
    NamedTempFile::with_prefix_in(PARTIAL_FILE_PREFIX, directory)
}

fn replace_head(directory: &Path, head: Option<&Head>) -> Result<()> {
    let mut file = create_partial_file(directory)?;
    write_metadata(&mut file, &head)?;
    persist_file(file, directory, HEAD_FILE)
}

fn persist_file(file: NamedTempFile, directory: &Path, name: &str) -> Result<()> {
    sync_file(file.as_file())?;
    file.persist(directory.join(name))?;
    Ok(sync_file(&File::open(directory)?)?)
}

fn sync_file(file: &File) -> io::Result<()> {
    #[cfg(test)]
    super::tests::observe_sync(file);
    file.sync_all()
}

//! Files in the data directory that a copy invalidates, because each holds its own inode number and
//! creation time. Only an image of the block device preserves both.

use std::{
    fs::{self, File, Metadata},
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use vatwork_host::INITIAL_MAP_VERSION;
use vatwork_types::cluster_map::ClusterMap;

use crate::store::STORE_DIRECTORY_NAME;

/// Lets a founder create the cluster, once.
const PERMIT_FILE_NAME: &str = "bootstrap-permit";
/// Rewritten at each start and each change of the seeds, and invalid in a copy of the directory.
const IDENTITY_FILE_NAME: &str = "directory-identity";
/// Whenever RocksDB opens, it renames its info log to this prefix and the Unix time in microseconds.
const ROTATED_LOG_PREFIX: &str = "LOG.old.";

/// Declares that the cluster of the founder with `data_directory` has never run.
pub fn write_bootstrap_permit(data_directory: &Path) -> Result<()> {
    write_marker(data_directory, PERMIT_FILE_NAME)
        .with_context(|| format!("cannot write {PERMIT_FILE_NAME} in data_dir={data_directory:?}"))
}

pub(crate) struct Markers {
    data_directory: PathBuf,
    pub has_bootstrap_permit: bool,
    pub is_disk_copied: bool,
}

impl Markers {
    /// Must precede opening the store.
    pub(crate) fn load(data_directory: &Path) -> Result<Self> {
        mark_copied_store(data_directory).with_context(|| {
            format!("cannot create {IDENTITY_FILE_NAME} in data_dir={data_directory:?}")
        })?;
        let verify = |name| {
            verify_marker(&data_directory.join(name))
                .with_context(|| format!("cannot read {name} in data_dir={data_directory:?}"))
        };
        let mut markers = Self {
            data_directory: data_directory.to_owned(),
            has_bootstrap_permit: verify(PERMIT_FILE_NAME)? == Some(true),
            is_disk_copied: verify(IDENTITY_FILE_NAME)? == Some(false),
        };
        if markers.is_disk_copied {
            tracing::warn!("data_dir is a copy, so no replica leads as a sole voter");
        } else {
            markers.renew_identity();
        }
        Ok(markers)
    }

    /// Marks the directory as the node's current one. A failure leaves the earlier marker.
    pub(crate) fn renew_identity(&mut self) {
        self.is_disk_copied = false;
        if let Err(error) = write_marker(&self.data_directory, IDENTITY_FILE_NAME) {
            tracing::warn!(%error, file = IDENTITY_FILE_NAME, "cannot write the marker");
        }
    }

    /// Empties the permit once `map` shows that the cluster exists.
    pub(crate) fn record_map(&mut self, map: &ClusterMap) {
        if self.has_bootstrap_permit && map.version > INITIAL_MAP_VERSION {
            let result = File::create(self.data_directory.join(PERMIT_FILE_NAME))
                .and_then(|file| file.sync_all());
            match result {
                Err(error) => {
                    tracing::warn!(%error, file = PERMIT_FILE_NAME, "cannot empty the marker")
                }
                Ok(()) => self.has_bootstrap_permit = false,
            }
        }
    }
}

/// Releases 0.1 and 0.2 wrote no identity marker. Creates an invalid one unless the store is provably
/// no copy. It must be durable before the store opens, because that rotates the info log again.
fn mark_copied_store(data_directory: &Path) -> io::Result<()> {
    let [marker_path, store_directory] =
        [IDENTITY_FILE_NAME, STORE_DIRECTORY_NAME].map(|name| data_directory.join(name));
    if marker_path.try_exists()?
        || !store_directory.try_exists()?
        || is_original_store(&store_directory)
    {
        return Ok(());
    }
    File::create(marker_path)?.sync_all()?;
    File::open(data_directory)?.sync_all()
}

/// A rotated info log was created before the time in its name, and any copy of it after that time.
/// False if there is no such file, or if the file system records no creation time.
fn is_original_store(store_directory: &Path) -> bool {
    let entries = fs::read_dir(store_directory.join("state")).into_iter().flatten().flatten();
    let results = entries.filter_map(|entry| {
        let time_us = entry.file_name().to_str()?.strip_prefix(ROTATED_LOG_PREFIX)?.parse().ok()?;
        let rotation_time = UNIX_EPOCH + Duration::from_micros(time_us);
        let creation_time = entry.metadata().and_then(|metadata| metadata.created());
        Some(creation_time.is_ok_and(|time| UNIX_EPOCH < time && time <= rotation_time))
    });
    results.reduce(|first, second| first && second).unwrap_or(false)
}

fn format_identity(metadata: &Metadata) -> String {
    let created = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    format!("inode={} created_ns={}\n", metadata.ino(), created.unwrap_or_default().as_nanos())
}

fn write_marker(directory: &Path, name: &str) -> io::Result<()> {
    let temporary_path = directory.join(format!("{name}.new"));
    let mut file = File::options()
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(&temporary_path)?;
    file.write_all(format_identity(&file.metadata()?).as_bytes())?;
    file.sync_all()?;
    fs::rename(temporary_path, directory.join(name))?;
    File::open(directory)?.sync_all()
}

/// Whether `path` is the file that was written, and no copy. `None` if it does not exist.
fn verify_marker(path: &Path) -> io::Result<Option<bool>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => Ok(Some(result? == format_identity(&fs::metadata(path)?).as_bytes())),
    }
}

#[cfg(test)]
mod tests {
    use std::{process::Command, thread};

    use vatwork_storage::rocks::StateOptions;
    use vatwork_types::NodeId;

    use super::*;
    use crate::{ClusterId, store::Store};

    /// The kernel takes creation times from a clock that lags by up to one timer tick.
    const MAX_FILE_CLOCK_LAG: Duration = Duration::from_millis(50);

    #[test]
    fn store_without_a_marker_is_a_copy_unless_it_was_opened_in_place() {
        let parent = tempfile::tempdir().unwrap();
        let open_store = |directory: &Path| {
            let options = StateOptions { cache_bytes: 1 << 20, memtable_bytes: 1 << 20 };
            Store::open(directory, ClusterId([1; 16]), NodeId(1), options).unwrap();
        };
        let original = parent.path().join("original");
        fs::create_dir(&original).unwrap();
        open_store(&original);
        thread::sleep(MAX_FILE_CLOCK_LAG);
        for flag in ["--archive", "--recursive"] {
            let copy = parent.path().join(flag);
            let status = Command::new("cp").arg(flag).args([&original, &copy]).status().unwrap();
            assert!(status.success());
            for start_index in 0..2 {
                let is_disk_copied = Markers::load(&copy).unwrap().is_disk_copied;
                assert!(is_disk_copied, "flag={flag}, start_index={start_index}");
                open_store(&copy);
            }
        }
        let has_creation_times = original.metadata().unwrap().created().is_ok();
        assert_eq!(Markers::load(&original).unwrap().is_disk_copied, !has_creation_times);
    }

    #[test]
    fn copied_directory_has_no_permit_and_stays_a_copy_until_it_is_renewed() {
        let (original, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let load_flags = |directory: &Path| {
            let markers = Markers::load(directory).unwrap();
            (markers.has_bootstrap_permit, markers.is_disk_copied)
        };
        write_bootstrap_permit(original.path()).unwrap();
        assert_eq!(load_flags(original.path()), (true, false));
        for name in [PERMIT_FILE_NAME, IDENTITY_FILE_NAME] {
            fs::copy(original.path().join(name), copy.path().join(name)).unwrap();
        }
        assert_eq!([(); 2].map(|()| load_flags(copy.path())), [(false, true); 2]);
        Markers::load(copy.path()).unwrap().renew_identity();
        assert_eq!(load_flags(copy.path()), (false, false));

        let map = ClusterMap { version: INITIAL_MAP_VERSION + 1, ..ClusterMap::default() };
        Markers::load(original.path()).unwrap().record_map(&map);
        assert_eq!(load_flags(original.path()), (false, false));
    }
}

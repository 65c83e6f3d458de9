//! The store in a data directory.
//!
//! ```text
//! store/store.toml     format version, cluster ID and node ID
//! store/log/           Raft logs of all shards
//! store/state/         applied state of all shards
//! store.created        marks a directory that has held a store
//! store.new/           a store under construction; renamed once complete
//! store.damaged-N/     a store that failed to open; only an operator deletes it
//! ```

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use vatwork_host::Stores;
use vatwork_storage::{
    BufferedState, LogStore, StateStore,
    rocks::{OpenError, OpenMode, RocksState, StateOptions},
    segmented_log::{DEFAULT_SEGMENT_BYTES, SegmentedLog},
};
use vatwork_types::{NodeId, format::FormatVersion};

use crate::ClusterId;

pub const STORE_DIRECTORY_NAME: &str = "store";
/// For each shard. It holds the rows of about a thousand calls between shards.
const WRITE_BUFFER_BYTES: usize = 2 << 20;
const STAGING_DIRECTORY_NAME: &str = "store.new";
const MARKER_FILE_NAME: &str = "store.created";
const HEADER_FILE_NAME: &str = "store.toml";
/// No build that cannot write this version may open the store, because it would misread the rows.
const FORMAT_VERSION: FormatVersion = FormatVersion::OLDEST_WRITABLE;

/// The part of the header that every format version has.
#[derive(Deserialize)]
struct StoreVersion {
    format_version: FormatVersion,
}

#[derive(Serialize, Deserialize)]
struct StoreHeader {
    format_version: FormatVersion,
    cluster_id: ClusterId,
    node_id: NodeId,
    replaces_lost_store: bool,
}

pub(crate) struct Store {
    state: Arc<BufferedState>,
    database: Arc<RocksState>,
    pub log: SegmentedLog,
    /// The node once had data, so this store's emptiness does not show that the cluster is new.
    pub replaces_lost_store: bool,
}

impl Store {
    /// Opens the store of `node_id`, creating an empty one if it is missing or damaged. The caller
    /// holds the lock on `data_directory`.
    pub(crate) fn open(
        data_directory: &Path,
        cluster_id: ClusterId,
        node_id: NodeId,
        options: StateOptions,
    ) -> Result<Self> {
        let directory = data_directory.join(STORE_DIRECTORY_NAME);
        let get_damaged_path = |number: u32| data_directory.join(format!("store.damaged-{number}"));
        let mut header = StoreHeader {
            format_version: FORMAT_VERSION,
            cluster_id,
            node_id,
            replaces_lost_store: false,
        };
        if directory.try_exists()? {
            let error = match Self::open_existing(&directory, &header, options) {
                Err(error) if matches!(error.downcast_ref(), Some(OpenError::Damaged { .. })) => {
                    error
                }
                result => return result,
            };
            let destination = (1..=u32::MAX).map(get_damaged_path).find(|path| !path.exists());
            let destination = destination.context("every name for a damaged store is in use")?;
            fs::rename(&directory, &destination)
                .with_context(|| format!("{error}, and cannot be moved to {destination:?}"))?;
            tracing::error!(%error, ?destination, "moved the damaged store; rejoining as empty");
        }
        header.replaces_lost_store =
            get_damaged_path(1).exists() || data_directory.join(MARKER_FILE_NAME).try_exists()?;
        if header.replaces_lost_store {
            tracing::warn!(
                "the store is lost; a shard with no replica elsewhere stays unavailable"
            );
        }
        create_store(data_directory, &header, options)
            .with_context(|| format!("cannot create a store in data_dir={data_directory:?}"))?;
        Self::open_existing(&directory, &header, options)
    }

    fn open_existing(
        directory: &Path,
        expected: &StoreHeader,
        options: StateOptions,
    ) -> Result<Self> {
        let header @ StoreHeader { cluster_id, node_id, replaces_lost_store, .. } =
            read_header(directory)?;
        ensure!(
            (cluster_id, node_id) == (expected.cluster_id, expected.node_id),
            "store at directory={directory:?} belongs to node_id={node_id} of cluster_id={cluster_id}, \
             but the configuration has node_id={} and cluster_id={}",
            expected.node_id,
            expected.cluster_id,
        );
        if header.format_version < FORMAT_VERSION {
            write_header(directory, &StoreHeader { format_version: FORMAT_VERSION, ..header })
                .with_context(|| format!("cannot write {HEADER_FILE_NAME} in {directory:?}"))?;
        }
        let (log, state) = open_databases(directory, OpenMode::Existing, options)?;
        // A crash can preserve snapshot rows whose replica record was not synced yet.
        state.retain_shards(&log.create_handle(|| ()).list_shards());
        let database = Arc::new(state);
        let state = BufferedState::new(database.clone(), WRITE_BUFFER_BYTES)
            .expect("the writer thread must start");
        Ok(Self { log, state: Arc::new(state), database, replaces_lost_store })
    }

    /// Empties the block cache, and starts to flush the write buffers and memtables.
    pub(crate) fn release_caches(&self) {
        self.state.request_flush();
        self.database.release_cache();
    }

    /// The stores for one thread, which `on_sync` wakes when one of its log batches is durable.
    pub(crate) fn create_handles(&self, on_sync: impl Fn() + Send + Sync + 'static) -> Stores {
        Stores { log: Arc::new(self.log.create_handle(on_sync)), state: self.state.clone() }
    }
}

fn open_databases(
    directory: &Path,
    mode: OpenMode,
    options: StateOptions,
) -> Result<(SegmentedLog, RocksState), OpenError> {
    let log = SegmentedLog::open(&directory.join("log"), mode, DEFAULT_SEGMENT_BYTES)?;
    Ok((log, RocksState::open(&directory.join("state"), mode, options)?))
}

fn read_header(directory: &Path) -> Result<StoreHeader> {
    let path = directory.join(HEADER_FILE_NAME);
    let describe_damage = |cause: &dyn std::error::Error| OpenError::Damaged {
        directory: directory.to_owned(),
        message: format!("{HEADER_FILE_NAME}: {}", cause.to_string().escape_debug()),
    };
    let contents = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Err(describe_damage(&error))?,
        result => result.with_context(|| format!("cannot read file={path:?}"))?,
    };
    let StoreVersion { format_version } =
        toml::from_slice(&contents).map_err(|error| describe_damage(&error))?;
    ensure!(
        format_version.is_readable(),
        "file={path:?} has format_version={format_version}, but this build reads versions up to {}; \
         start a later build",
        FormatVersion::CURRENT
    );
    Ok(toml::from_slice(&contents).map_err(|error| describe_damage(&error))?)
}

/// Atomic and durable.
fn write_header(directory: &Path, header: &StoreHeader) -> Result<()> {
    let (path, new_path) = (directory.join(HEADER_FILE_NAME), directory.join("store.toml.new"));
    let mut file = File::create(&new_path)?;
    file.write_all(toml::to_string(header)?.as_bytes())?;
    file.sync_all()?;
    fs::rename(new_path, path)?;
    Ok(File::open(directory)?.sync_all()?)
}

fn create_store(data_directory: &Path, header: &StoreHeader, options: StateOptions) -> Result<()> {
    let staging_directory = data_directory.join(STAGING_DIRECTORY_NAME);
    if staging_directory.exists() {
        fs::remove_dir_all(&staging_directory)?;
    }
    fs::create_dir(&staging_directory)?;
    open_databases(&staging_directory, OpenMode::Create, options)?;
    write_header(&staging_directory, header)?;
    fs::rename(staging_directory, data_directory.join(STORE_DIRECTORY_NAME))?;
    File::open(data_directory)?.sync_all()?;
    File::create(data_directory.join(MARKER_FILE_NAME))?;
    Ok(File::open(data_directory)?.sync_all()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    const OPTIONS: StateOptions = StateOptions { cache_bytes: 1 << 20, memtable_bytes: 1 << 20 };

    fn open_store(directory: &Path, cluster_byte: u8, node: u32) -> Result<Store> {
        Store::open(directory, ClusterId([cluster_byte; 16]), NodeId(node), OPTIONS)
    }

    #[test]
    fn store_of_another_node_cluster_or_format_is_refused_and_kept() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        open_store(path, 1, 1).unwrap();
        let get_error = |cluster_byte, node| open_store(path, cluster_byte, node).err().unwrap();
        assert!(get_error(1, 2).to_string().contains("belongs to node_id=1"));
        assert!(get_error(2, 1).to_string().contains("of cluster_id=0101"));
        fs::write(path.join("store/store.toml"), "format_version = 200").unwrap();
        assert!(get_error(1, 1).to_string().contains("format_version=200"));
        assert!(!path.join("store.damaged-1").exists());
    }

    #[test]
    fn deleted_store_is_recognised_as_lost() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        open_store(path, 1, 1).unwrap();
        assert!(!open_store(path, 1, 1).unwrap().replaces_lost_store);
        fs::remove_dir_all(path.join(STORE_DIRECTORY_NAME)).unwrap();
        assert!(open_store(path, 1, 1).unwrap().replaces_lost_store);
    }

    #[test]
    fn each_damaged_store_is_preserved_and_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        assert!(!open_store(path, 1, 1).unwrap().replaces_lost_store);
        for (number, file) in
            [(1, "store.toml"), (2, "state/CURRENT"), (3, "state/DAMAGED"), (4, "log/DAMAGED")]
        {
            fs::write(path.join("store").join(file), b"\xFF").unwrap();
            assert!(open_store(path, 1, 1).unwrap().replaces_lost_store);
            let preserved_file = path.join(format!("store.damaged-{number}/{file}"));
            assert_eq!(fs::read(preserved_file).unwrap(), b"\xFF");
        }
    }
}

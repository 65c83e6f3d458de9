//! The store in a data directory.
//!
//! ```text
//! store/store.toml     format version, cluster ID and node ID
//! store/log/           Raft logs of all shards
//! store/state/         applied state of all shards
//! store.created        marks a directory that has held a store
//! store.new/           a store under construction; renamed once complete
//! store.copied/        such a store, with everything of the one that it replaces
//! store.salvaged/      such a store, with what was readable of the one that it replaces
//! store.damaged-N/     what a salvage has replaced; only an operator deletes it
//! scrub.toml           the progress of the scrub
//! ```

mod findings;
mod old_modules;
mod replacement;
mod scrub;

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatwork_host::Stores;
use vatwork_kernel::visit_stored_modules;
use vatwork_storage::{
    BufferedState, LogStore, StateStore,
    rocks::{OpenError, OpenMode, RocksState, StateOptions},
    segmented_log::{DEFAULT_SEGMENT_BYTES, SegmentedLog, reset_synced_position},
};
use vatwork_types::{NodeId, ShardId, abi::ModuleHash, format::FormatVersion};

pub(crate) use self::old_modules::check_old_modules;
use self::replacement::{Salvage, build_successor, install_successor, list_preserved_stores};
pub(crate) use self::scrub::Scrubber;
use crate::ClusterId;

pub const STORE_DIRECTORY_NAME: &str = "store";
/// For each shard. It holds the rows of about a thousand calls between shards.
const WRITE_BUFFER_BYTES: usize = 2 << 20;
const MARKER_FILE_NAME: &str = "store.created";
const HEADER_FILE_NAME: &str = "store.toml";
/// No build that cannot write this version may open the store, because it would misread the rows.
const FORMAT_VERSION: FormatVersion = FormatVersion::OLDEST_WRITABLE;

/// The part of the header that every format version has.
#[derive(Deserialize)]
struct StoreVersion {
    format_version: FormatVersion,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct StoreHeader {
    format_version: FormatVersion,
    cluster_id: ClusterId,
    node_id: NodeId,
    /// The node once had data, so the lack of a replica does not show that its group is new.
    replaces_lost_store: bool,
}

/// What a repair can be told to discard.
#[derive(Clone, Copy)]
pub(crate) enum StorePart {
    Replica(ShardId),
    Metadata,
}

pub(crate) type ModuleReader = Box<dyn Fn(&mut dyn FnMut(ModuleHash, Bytes)) + Send>;

pub(crate) struct Store {
    state: Arc<BufferedState>,
    database: Arc<RocksState>,
    pub log: SegmentedLog,
    header: StoreHeader,
    data_directory: PathBuf,
    options: StateOptions,
}

impl Store {
    /// Opens the store of `node_id`. A missing one is created, and a damaged one is replaced by
    /// what is readable of it. The caller holds the lock on `data_directory`.
    pub(crate) fn open(
        data_directory: &Path,
        cluster_id: ClusterId,
        node_id: NodeId,
        options: StateOptions,
    ) -> Result<Self> {
        install_successor(data_directory)?;
        let directory = data_directory.join(STORE_DIRECTORY_NAME);
        let header = StoreHeader {
            format_version: FORMAT_VERSION,
            cluster_id,
            node_id,
            replaces_lost_store: data_directory.join(MARKER_FILE_NAME).try_exists()?
                || !list_preserved_stores(data_directory).is_empty(),
        };
        if directory.try_exists()? {
            match Self::open_existing(data_directory, header, options) {
                Err(error) if matches!(error.downcast_ref(), Some(OpenError::Damaged { .. })) => {
                    tracing::error!(%error, "copying what is readable into a new store");
                }
                result => return result,
            }
            build_successor(data_directory, header, options, Some(&Salvage::open(&directory)?))?;
        } else {
            if header.replaces_lost_store {
                tracing::warn!(
                    "the store is lost; a shard with no replica elsewhere stays unavailable"
                );
            }
            build_successor(data_directory, header, options, None)?;
        }
        install_successor(data_directory)?;
        Self::open_existing(data_directory, header, options)
    }

    fn open_existing(
        data_directory: &Path,
        expected: StoreHeader,
        options: StateOptions,
    ) -> Result<Self> {
        let directory = &data_directory.join(STORE_DIRECTORY_NAME);
        let mut header @ StoreHeader { cluster_id, node_id, .. } = read_header(directory)?;
        ensure!(
            (cluster_id, node_id) == (expected.cluster_id, expected.node_id),
            "store at directory={directory:?} belongs to node_id={node_id} of cluster_id={cluster_id}, \
             but the configuration has node_id={} and cluster_id={}",
            expected.node_id,
            expected.cluster_id,
        );
        if header.format_version < FORMAT_VERSION {
            let log_directory = directory.join("log");
            if header.format_version <= FormatVersion::V4 && log_directory.try_exists()? {
                // Releases before 0.4 may not update this file, so it can be from an undone upgrade.
                reset_synced_position(&log_directory, header.format_version == FormatVersion::V4)
                    .with_context(|| format!("cannot convert the synced position in {directory:?}"))?;
            }
            header.format_version = FORMAT_VERSION;
            write_header(directory, &header)
                .with_context(|| format!("cannot write {HEADER_FILE_NAME} in {directory:?}"))?;
        }
        if !data_directory.join(MARKER_FILE_NAME).try_exists()? {
            File::create(data_directory.join(MARKER_FILE_NAME))?;
            File::open(data_directory)?.sync_all()?;
        }
        let (log, state) = open_databases(directory, OpenMode::Existing, options)?;
        // A crash can preserve snapshot rows whose replica record was not synced yet.
        state.retain_shards(&log.create_handle(|| ()).list_shards());
        let database = Arc::new(state);
        let state = BufferedState::new(database.clone(), WRITE_BUFFER_BYTES)
            .expect("the writer thread must start");
        let data_directory = data_directory.to_owned();
        Ok(Self { log, state: Arc::new(state), database, header, data_directory, options })
    }

    pub(crate) fn replaces_lost_store(&self) -> bool {
        self.header.replaces_lost_store
    }

    /// Copies what is readable, without `discarded`, into a store that the next `open` adopts.
    /// Nothing else may use this store.
    pub(crate) fn build_repaired_copy(self, discarded: Option<StorePart>) -> Result<()> {
        let mut log = self.log.into_salvage();
        match discarded {
            Some(StorePart::Replica(shard)) => log.discard_shard(shard),
            Some(StorePart::Metadata) => log.discard_metadata(),
            None => {}
        }
        self.state.apply_all_buffers();
        let state = Some(self.database.open_live_view());
        let salvage = Salvage { log, state, is_complete: discarded.is_none() };
        build_successor(&self.data_directory, self.header, self.options, Some(&salvage))
    }

    /// The result reads the modules of this node's replicas. It must be dropped before the store.
    pub(crate) fn create_module_reader(&self) -> ModuleReader {
        let Stores { log, state } = self.create_handles(|| ());
        Box::new(move |visit| {
            for shard in log.list_shards().into_iter().filter(|&id| id != ShardId::CONTROL) {
                visit_stored_modules(&*state.create_reader(shard), &mut *visit);
            }
        })
    }

    pub(crate) fn estimate_compaction_bytes(&self) -> u64 {
        self.database.estimate_compaction_bytes()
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

#[cfg(test)]
mod tests {
    use vatwork_storage::{AppliedState, LogRecord};
    use vatwork_types::state::{Write, WriteSet};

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
        assert!(!open_store(path, 1, 1).unwrap().replaces_lost_store());
        fs::remove_dir_all(path.join(STORE_DIRECTORY_NAME)).unwrap();
        assert!(open_store(path, 1, 1).unwrap().replaces_lost_store());
    }

    const SHARDS: [ShardId; 2] = [ShardId(1), ShardId(2)];

    /// Gives each shard a record, and rows that fill several blocks of one table.
    fn fill_store(store: &Store) {
        let stores = store.create_handles(|| ());
        for shard in SHARDS {
            let mut write_set = WriteSet::default();
            (0..100).for_each(|key| write_set.push(Write::Put { key: &[key], value: &[key; 999] }));
            let applied = AppliedState { index: 1, metadata: Bytes::new() };
            stores.state.apply_write_sets(shard, &[write_set.into_bytes()], &applied);
            stores
                .log
                .submit_batch(vec![LogRecord::SetReplicaRecord { shard, record: "r".into() }]);
        }
    }

    fn list_shards_with_rows(store: &Store) -> Vec<ShardId> {
        assert_eq!(store.log.create_handle(|| ()).list_shards(), SHARDS);
        let has_rows = |&shard: &ShardId| store.state.create_reader(shard).get(&[99]).is_some();
        SHARDS.into_iter().filter(has_rows).collect()
    }

    #[test]
    fn repair_keeps_the_other_shards_and_resumes_after_a_crash_at_each_step() {
        let crashes: [fn(&Path); 3] = [
            |path| fs::rename(path.join("store.salvaged"), path.join("store.new")).unwrap(),
            |_| {},
            |path| fs::rename(path.join("store"), path.join("store.damaged-1")).unwrap(),
        ];
        for leave_crash_state in crashes {
            let directory = tempfile::tempdir().unwrap();
            let (path, store_path) = (directory.path(), directory.path().join("store"));
            let store = open_store(path, 1, 1).unwrap();
            let header = store.header;
            fill_store(&store);
            drop(store);
            let mut files = fs::read_dir(store_path.join("state")).unwrap().flatten();
            let table = files.find(|file| file.path().extension() == Some("sst".as_ref())).unwrap();
            let mut contents = fs::read(table.path()).unwrap();
            contents[10] ^= 1;
            fs::write(table.path(), &contents).unwrap();
            fs::write(store_path.join("state/DAMAGED"), "").unwrap();
            let salvage = Salvage::open(&store_path).unwrap();
            build_successor(path, header, OPTIONS, Some(&salvage)).unwrap();
            drop(salvage);

            leave_crash_state(path);
            assert_eq!(list_shards_with_rows(&open_store(path, 1, 1).unwrap()), [SHARDS[1]]);
            assert_eq!(list_preserved_stores(path), ["store.damaged-1"]);
            let preserved_table = path.join("store.damaged-1/state").join(table.file_name());
            assert!(fs::read(preserved_table).unwrap() == contents);
        }
    }

    #[test]
    fn running_store_is_copied_whole_although_its_files_are_deleted() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        fill_store(&open_store(path, 1, 1).unwrap());
        let store = open_store(path, 1, 1).unwrap();
        fs::remove_dir_all(path.join("store/state")).unwrap();
        store.build_repaired_copy(None).unwrap();
        let store = open_store(path, 1, 1).unwrap();
        assert_eq!(list_shards_with_rows(&store), SHARDS);
        assert!(!store.replaces_lost_store() && list_preserved_stores(path).is_empty());
    }

    #[test]
    fn each_damaged_store_is_preserved_and_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        assert!(!open_store(path, 1, 1).unwrap().replaces_lost_store());
        for (number, file) in
            [(1, "store.toml"), (2, "state/CURRENT"), (3, "state/DAMAGED"), (4, "log/DAMAGED")]
        {
            fs::write(path.join("store").join(file), b"\xFF").unwrap();
            assert!(open_store(path, 1, 1).unwrap().replaces_lost_store());
            let preserved_file = path.join(format!("store.damaged-{number}/{file}"));
            assert_eq!(fs::read(preserved_file).unwrap(), b"\xFF");
        }
    }
}

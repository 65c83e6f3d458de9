//! Builds a store beside the current one, empty or from what is readable of it, and exchanges the
//! two. A crash at any step leaves the old store unchanged, or a complete successor.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use vatwork_storage::{
    StateStore,
    rocks::{OpenError, OpenMode, RocksState, StateOptions, StateView},
    segmented_log::{LogSalvage, SegmentedLog},
};

use super::{STORE_DIRECTORY_NAME, StoreHeader, open_databases, write_header};

const STAGING_DIRECTORY_NAME: &str = "store.new";
/// A complete successor that lacks nothing of the current store.
const COPY_DIRECTORY_NAME: &str = "store.copied";
/// A complete successor that may lack data of the current store.
const SALVAGE_DIRECTORY_NAME: &str = "store.salvaged";
const PRESERVED_NAME_PREFIX: &str = "store.damaged-";

/// What is readable of a damaged store.
pub(super) struct Salvage {
    pub log: LogSalvage,
    /// `None` if the list of its tables is unreadable.
    pub state: Option<StateView>,
    /// Whether `log` and `state` list everything that the store held, as only a running one can.
    pub is_complete: bool,
}

impl Salvage {
    pub fn open(directory: &Path) -> Result<Self, OpenError> {
        let state = match StateView::open_files(&directory.join("state")) {
            Err(error @ OpenError::Damaged { .. }) => {
                tracing::error!(%error, "the rows of every shard are lost");
                None
            }
            result => Some(result?),
        };
        Ok(Self { log: LogSalvage::open(&directory.join("log"))?, state, is_complete: false })
    }

    /// Returns whether nothing was lost.
    fn copy_to(&self, log: &SegmentedLog, state: &RocksState) -> Result<bool> {
        let mut is_complete = self.is_complete;
        for shard in self.log.list_shards() {
            match self.state.as_ref().map_or(Ok(()), |source| state.copy_shard(source, shard)) {
                Err(error @ OpenError::Damaged { .. }) => {
                    tracing::error!(%shard, %error, "discarded the rows of a damaged shard");
                    is_complete = false;
                }
                result => result?,
            }
        }
        let get_applied_index = |shard| state.get_applied_state(shard).map_or(0, |row| row.index);
        for shard in self.log.copy_to(log, get_applied_index)? {
            tracing::error!(%shard, "the log of a shard may have lost entries");
            is_complete = false;
        }
        Ok(is_complete)
    }
}

/// Builds the successor that [`install_successor`] adopts. Without `salvage` it is empty.
pub(super) fn build_successor(
    data_directory: &Path,
    mut header: StoreHeader,
    options: StateOptions,
    salvage: Option<&Salvage>,
) -> Result<()> {
    let directory = data_directory.join(STAGING_DIRECTORY_NAME);
    let mut fill_directory = || -> Result<bool> {
        remove_directory(&directory)?;
        fs::create_dir(&directory)?;
        let (log, state) = open_databases(&directory, OpenMode::Create, options)?;
        let is_complete = salvage.map_or(Ok(true), |salvage| salvage.copy_to(&log, &state))?;
        header.replaces_lost_store |= !is_complete;
        write_header(&directory, &header)?;
        Ok(is_complete)
    };
    // After a failure, the space that the attempt took is the likeliest thing to be missing.
    let is_complete = fill_directory()
        .inspect_err(|_| drop(remove_directory(&directory)))
        .with_context(|| format!("cannot create a store in directory={directory:?}"))?;
    let name = if is_complete { COPY_DIRECTORY_NAME } else { SALVAGE_DIRECTORY_NAME };
    rename_durably(data_directory, &directory, &data_directory.join(name))
}

/// Does nothing unless a complete successor exists. No store may be open.
pub(super) fn install_successor(data_directory: &Path) -> Result<()> {
    let directory = data_directory.join(STORE_DIRECTORY_NAME);
    let [copy, salvage] =
        [COPY_DIRECTORY_NAME, SALVAGE_DIRECTORY_NAME].map(|name| data_directory.join(name));
    if copy.try_exists()? {
        remove_directory(&directory)?;
        rename_durably(data_directory, &copy, &directory)?;
    } else if salvage.try_exists()? {
        if directory.try_exists()? {
            let destination = find_unused_preserved_path(data_directory)?;
            rename_durably(data_directory, &directory, &destination)?;
            tracing::warn!(?destination, "preserved the damaged store");
        }
        rename_durably(data_directory, &salvage, &directory)?;
    }
    Ok(())
}

fn find_unused_preserved_path(data_directory: &Path) -> Result<PathBuf> {
    (1..=u32::MAX)
        .map(|number| data_directory.join(format!("{PRESERVED_NAME_PREFIX}{number}")))
        .find(|path| !path.exists())
        .context("every name for a damaged store is in use")
}

/// The names of the damaged stores that repairs have preserved.
pub(super) fn list_preserved_stores(data_directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(data_directory).into_iter().flatten().flatten();
    let names = entries.filter_map(|entry| entry.file_name().into_string().ok());
    let mut names = Vec::from_iter(names.filter(|name| name.starts_with(PRESERVED_NAME_PREFIX)));
    names.sort_unstable();
    names
}

fn remove_directory(directory: &Path) -> std::io::Result<()> {
    if directory.try_exists()? { fs::remove_dir_all(directory) } else { Ok(()) }
}

fn rename_durably(parent: &Path, source: &Path, destination: &Path) -> Result<()> {
    fs::rename(source, destination)
        .and_then(|()| File::open(parent)?.sync_all())
        .with_context(|| format!("cannot rename directory={source:?} to {destination:?}"))
}

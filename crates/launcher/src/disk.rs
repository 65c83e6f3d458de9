//! Disk faults: an empty store, and a store that returns to an earlier state.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use vatwork_node::STORE_DIRECTORY_NAME;
use vatwork_types::NodeId;

use crate::LocalCluster;

/// A crash-consistent copy of one node's store.
#[derive(Debug)]
pub struct SavedDisk {
    node: NodeId,
    path: PathBuf,
}

impl LocalCluster {
    pub fn get_store_directory(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join(STORE_DIRECTORY_NAME)
    }

    /// Deletes the store of `node`, which must be stopped. Its credentials remain.
    pub fn wipe_disk(&self, node: NodeId) -> Result<()> {
        ensure!(self.get_pid(node).is_none(), "cannot replace the disk of running node={node}");
        let store_directory = self.get_store_directory(node);
        if store_directory.exists() {
            fs::remove_dir_all(&store_directory)
                .with_context(|| format!("cannot delete directory={store_directory:?}"))?;
        }
        Ok(())
    }

    /// Copies the store of `node`, which is paused during the copy.
    pub fn save_disk(&self, node: NodeId) -> Result<SavedDisk> {
        let name = format!("saved-store-{:016x}", rand::random::<u64>());
        let path = self.get_node_directory(node).join(name);
        let was_paused = self.get_process(node).is_paused();
        self.pause_node(node)?;
        let result = copy_directory(&self.get_store_directory(node), &path);
        if !was_paused {
            self.resume_node(node)?;
        }
        result.with_context(|| format!("cannot copy the store of node={node} to path={path:?}"))?;
        Ok(SavedDisk { node, path })
    }

    /// Replaces the store of the saved node, which must be stopped.
    pub fn roll_back_disk(&self, saved_disk: &SavedDisk) -> Result<()> {
        let SavedDisk { node, path } = saved_disk;
        self.wipe_disk(*node)?;
        copy_directory(path, &self.get_store_directory(*node))
            .with_context(|| format!("cannot restore the store of node={node} from path={path:?}"))
    }
}

/// A missing `source`, as before a node's first start, leaves `destination` missing.
fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    if !source.exists() {
        return Ok(());
    }
    fs::create_dir(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let entry_destination = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &entry_destination)?;
        } else {
            fs::copy(entry.path(), entry_destination)?;
        }
    }
    Ok(())
}

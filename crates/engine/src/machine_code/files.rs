//! Machine code on disk, so that a restarted node serves without compiling. Every file can be
//! recomputed, so any failure is a cache miss.

use std::{
    cmp::Reverse,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

use crate::CodeKey;

/// Above this size the least recently used files are deleted.
const CAPACITY_BYTES: u64 = 256 << 20;
/// A file is synced in steps, because a sync of the log can wait for the step in progress.
const BYTES_PER_SYNC: usize = 1 << 20;

#[derive(Clone)]
pub(crate) struct CodeFiles {
    directory: PathBuf,
    pub capacity_bytes: u64,
}

impl CodeFiles {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, capacity_bytes: CAPACITY_BYTES }
    }

    pub fn get_path(&self, key: CodeKey) -> PathBuf {
        self.directory.join(format!("{key}.v1"))
    }

    pub fn parse_key(path: &Path) -> Option<CodeKey> {
        let name = path.file_name()?.to_str()?.strip_suffix(".v1")?;
        Some(CodeKey(blake3::Hash::from_hex(name).ok()?.into()))
    }

    pub fn list_paths(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(&self.directory).into_iter().flatten().flatten();
        entries.map(|entry| entry.path()).collect()
    }

    pub fn read_file(&self, key: CodeKey) -> Option<Vec<u8>> {
        fs::read(self.get_path(key)).ok()
    }

    pub fn record_use(&self, key: CodeKey) -> io::Result<()> {
        File::open(self.get_path(key))?.set_modified(SystemTime::now())
    }

    /// Syncs, because the files matter most after a power loss of every node.
    pub fn write_file(&self, key: CodeKey, contents: &[u8]) -> io::Result<()> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.directory)?;
        let mut file = File::create(self.get_path(key))?;
        for chunk in contents.chunks(BYTES_PER_SYNC) {
            file.write_all(chunk)?;
            file.sync_data()?;
        }
        File::open(&self.directory)?.sync_all()?;
        self.evict_files()
    }

    fn evict_files(&self) -> io::Result<()> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            let metadata = path.metadata()?;
            files.push((Reverse(metadata.modified()?), metadata.len(), path));
        }
        files.sort_unstable();
        let mut total_bytes = 0;
        for (_, byte_count, path) in files {
            total_bytes += byte_count;
            if total_bytes > self.capacity_bytes {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

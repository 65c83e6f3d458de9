//! The names of a directory's files, and the contents of `head` and `settings`.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, BufReader, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use vatwork_types::{ShardId, format::FormatVersion};

use crate::archive::{ArchiveReader, ArchiveWriter, Header};

pub const HEAD_FILE: &str = "head";
pub const SETTINGS_FILE: &str = "settings";
pub const LOCK_FILE: &str = "lock";
pub const PARTIAL_FILE_PREFIX: &str = "partial-";
/// No cut has this time, so `head` cannot be mistaken for an archive.
const HEAD_PREDECESSOR_TIME_US: u64 = u64::MAX;

/// The point in a change file that follows a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutLocation {
    pub time_us: u64,
    /// The time in the file's name. If it equals `time_us`, the file may not exist yet.
    pub file_time_us: u64,
    pub offset: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Head {
    pub cut: CutLocation,
    /// What the writer's caller needs to continue after this cut.
    #[serde(with = "serde_bytes")]
    pub resume_state: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub random_id: u64,
    pub retention_us: u64,
}

pub fn write_metadata(output: impl Write, value: &impl Serialize) -> Result<()> {
    let mut writer = ArchiveWriter::new_after(output, Header::default(), HEAD_PREDECESSOR_TIME_US)?;
    writer.write_chunk(ShardId::CONTROL, postcard::to_stdvec(value)?.into())?;
    Ok(writer.finish().map(drop)?)
}

/// The head is `None` until the first cut is committed.
pub fn read_head(directory: &Path) -> Result<(Option<Head>, FormatVersion)> {
    read_metadata(directory, HEAD_FILE)
}

pub fn read_metadata<T: DeserializeOwned>(
    directory: &Path,
    name: &str,
) -> Result<(T, FormatVersion)> {
    let read_file = || {
        let file = BufReader::new(File::open(directory.join(name))?);
        let (mut reader, _) = ArchiveReader::open_after(file, HEAD_PREDECESSOR_TIME_US)?;
        let (_, chunk) = reader.read_chunk()?.context("it is empty")?;
        while reader.read_chunk()?.is_some() {}
        anyhow::Ok((postcard::from_bytes(&chunk)?, reader.get_version()))
    };
    read_file().with_context(|| format!("cannot read file={name:?}"))
}

pub fn format_base_name(time_us: u64, offset: u64) -> String {
    format!("{time_us}-{offset}.base")
}

pub fn format_changes_name(time_us: u64) -> String {
    format!("{time_us}.changes")
}

#[derive(Debug)]
pub struct ListedFile {
    pub path: PathBuf,
    pub byte_count: u64,
    /// Of a base, the offset in its name.
    pub next_offset: u64,
}

/// The maps' keys are the times in the files' names.
#[derive(Debug, Default)]
pub struct Listing {
    pub bases: BTreeMap<u64, ListedFile>,
    pub changes: BTreeMap<u64, ListedFile>,
    pub partial_files: Vec<PathBuf>,
    pub has_head: bool,
    pub has_unrelated_entry: bool,
}

impl Listing {
    pub fn read_directory(directory: &Path) -> io::Result<Self> {
        let mut listing = Self::default();
        for entry in fs::read_dir(directory)? {
            let (path, name) = entry.map(|entry| (entry.path(), entry.file_name()))?;
            let byte_count = match path.metadata() {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                result => result?.len(),
            };
            let name = name.to_string_lossy();
            if let Some((time_us, next_offset)) = parse_base_name(&name) {
                listing.bases.insert(time_us, ListedFile { path, byte_count, next_offset });
            } else if let Some(Ok(time_us)) = name.strip_suffix(".changes").map(str::parse) {
                listing.changes.insert(time_us, ListedFile { path, byte_count, next_offset: 0 });
            } else if name.starts_with(PARTIAL_FILE_PREFIX) {
                listing.partial_files.push(path);
            } else {
                listing.has_head |= name == HEAD_FILE;
                listing.has_unrelated_entry |=
                    ![HEAD_FILE, LOCK_FILE, SETTINGS_FILE, "lost+found"].contains(&&*name);
            }
        }
        Ok(listing)
    }

    /// Where the cuts after the base of `time_us` begin.
    pub fn locate_base(&self, time_us: u64) -> CutLocation {
        let offset = self.bases[&time_us].next_offset;
        match self.changes.range(..=time_us).next_back() {
            Some((&file_time_us, _)) if file_time_us < time_us && offset > 0 => {
                CutLocation { time_us, file_time_us, offset }
            }
            _ => CutLocation { time_us, file_time_us: time_us, offset: 0 },
        }
    }
}

fn parse_base_name(name: &str) -> Option<(u64, u64)> {
    let (time_us, offset) = name.strip_suffix(".base")?.split_once('-')?;
    Some((time_us.parse().ok()?, offset.parse().ok()?))
}

//! Archives as files: written atomically, and verified before any use.

use std::{
    fs::File,
    io::{Seek, Write},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::Serialize;
use tempfile::NamedTempFile;
use vatwork_kernel::CutChecker;
use vatwork_types::{
    ShardId,
    backup::{ArchiveId, decode_chunk},
};

use crate::{
    Cluster,
    archive::{ArchiveReader, ArchiveWriter, Header},
    capture::{ChunkSink, capture_cluster},
    conversion::convert_to_current_version,
    directory::export_cut,
};

#[derive(Debug, Serialize)]
pub struct ArchiveSummary {
    /// The archive holds everything that was acknowledged before this time.
    pub unix_time_us: u64,
    pub shard_count: usize,
    /// Rows of the kernel shards.
    pub row_count: usize,
    pub file_bytes: u64,
    #[serde(skip)]
    pub(crate) id: ArchiveId,
}

impl<W: Write> ChunkSink for ArchiveWriter<W> {
    fn add_chunk(&mut self, shard: ShardId, chunk: Bytes) -> Result<()> {
        Ok(self.write_chunk(shard, chunk)?)
    }
}

/// `path` appears only once it holds a durable, verified archive that only its owner can read. An
/// existing file is never replaced.
pub async fn write_backup(cluster: Cluster<'_>, path: &Path) -> Result<ArchiveSummary> {
    let write_file = async {
        ensure!(!path.try_exists()?, "it exists already");
        let path = std::path::absolute(path)?;
        let directory_path = path.parent().context("it has no parent directory")?;
        let directory = File::open(directory_path)?;
        let create_writer = |header| {
            let file = NamedTempFile::with_prefix_in("vatwork-partial-", directory_path)?;
            Ok(ArchiveWriter::new(file, header)?)
        };
        let file = capture_cluster(cluster, "start a backup", &Default::default(), create_writer)
            .await?
            .finish()?;
        file.as_file().sync_all()?;
        let (summary, _) = verify_archive(file.path(), None, |_, _| Ok(()))?;
        file.persist_noclobber(&path)?;
        directory.sync_all()?;
        Ok(summary)
    };
    write_file.await.with_context(|| format!("cannot back up to file={path:?}"))
}

/// Reads a whole archive, passes each chunk to `visit`, and checks that they form a consistent cut.
/// Also returns the archive in the current version, to be read again. If `path` is the directory of a
/// continuous backup, the archive is that of its newest cut up to `limit_time_us`.
pub fn verify_archive(
    path: &Path,
    limit_time_us: Option<u64>,
    mut visit: impl FnMut(ShardId, Bytes) -> Result<()>,
) -> Result<(ArchiveSummary, File)> {
    let is_directory = path.is_dir();
    let mut read_file = || {
        let file = if is_directory { export_cut(path, limit_time_us)? } else { File::open(path)? };
        ensure!(
            is_directory || limit_time_us.is_none(),
            "it holds one cut, and --at needs the directory of a continuous backup"
        );
        let (file_bytes, mut file) = (file.metadata()?.len(), convert_to_current_version(file)?);
        let (mut reader, Header { unix_time_us, shards, .. }) = ArchiveReader::open(&file)?;
        let (shard_count, mut row_count) = (shards.len(), 0);
        let mut checker = CutChecker::new(shards);
        while let Some((shard, chunk)) = reader.read_chunk()? {
            if shard != ShardId::CONTROL {
                let rows = decode_chunk(&chunk)?;
                row_count += rows.len();
                checker.add_rows(shard, &rows)?;
            }
            visit(shard, chunk)?;
        }
        checker.check_channels()?;
        let id = reader.get_checksum();
        file.rewind()?;
        anyhow::Ok((ArchiveSummary { unix_time_us, shard_count, row_count, file_bytes, id }, file))
    };
    let kind = if is_directory { "directory" } else { "file" };
    read_file().with_context(|| format!("cannot use the backup {kind}={path:?}"))
}

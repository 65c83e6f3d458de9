//! Converts an archive of an earlier version, by running each group's migration on a temporary
//! database. The result depends only on the archive, so an interrupted restore can continue.

use std::{
    fs::{File, Permissions},
    io::{Read, Seek},
    os::unix::fs::PermissionsExt,
};

use anyhow::{Context, Result};
use vatwork_control::CONTROL_FORMAT;
use vatwork_kernel::SHARD_FORMAT;
use vatwork_storage::{
    StateStore,
    rocks::{OpenMode, RocksState, StateOptions, remove_on_failure},
};
use vatwork_types::{
    ShardId,
    backup::decode_chunk,
    format::{FormatVersion, Migrator},
    state::{Write, WriteSet},
};

use crate::archive::{ArchiveReader, ArchiveWriter, Header};

const DATABASE_OPTIONS: StateOptions =
    StateOptions { cache_bytes: 16 << 20, memtable_bytes: 16 << 20 };
const CHUNK_BYTES: usize = 256 << 10;

/// Returns the archive in `file`, or a temporary copy of it that has the current version.
pub fn convert_to_current_version(mut file: File) -> Result<File> {
    let (reader, header) = ArchiveReader::open(&file)?;
    if reader.get_version() != FormatVersion::CURRENT {
        let directory = tempfile::env::temp_dir();
        file = convert_archive(reader, header)
            .with_context(|| format!("cannot convert its format in TMPDIR={directory:?}"))?;
    }
    file.rewind()?;
    Ok(file)
}

fn convert_archive(mut reader: ArchiveReader<impl Read>, header: Header) -> Result<File> {
    let directory =
        tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir()?;
    remove_on_failure(directory.path());
    let store = RocksState::open(directory.path(), OpenMode::Create, DATABASE_OPTIONS)?;
    let mut groups = header.shards.clone();
    groups.insert(ShardId::CONTROL);
    while let Some((shard, chunk)) = reader.read_chunk()? {
        decode_chunk(&chunk)?;
        groups.insert(shard);
        store.write_snapshot_chunk(shard, &chunk);
    }
    let mut writer = ArchiveWriter::new(tempfile::tempfile()?, header)?;
    for shard in groups {
        let apply_write = |write| {
            let mut write_set = WriteSet::default();
            write_set.push(write);
            store.write_snapshot_chunk(shard, write_set.as_bytes());
        };
        // An archive omits the control group's version, which a restore must not copy.
        let (is_control, key) = (shard == ShardId::CONTROL, CONTROL_FORMAT.version_key);
        let version = [reader.get_version().0];
        if is_control {
            apply_write(Write::Put { key, value: &version });
        }
        let format = if is_control { CONTROL_FORMAT } else { SHARD_FORMAT };
        Migrator::new(format, store.create_reader(shard), FormatVersion::CURRENT)
            .into_iter()
            .for_each(|migrator| {
                migrator.run_to_completion(|writes| {
                    store.write_snapshot_chunk(shard, writes.as_bytes())
                })
            });
        if is_control {
            apply_write(Write::Delete { key });
        }
        let mut snapshot = store.open_snapshot(shard);
        while let Some(chunk) = snapshot.read_chunk(CHUNK_BYTES) {
            writer.write_chunk(shard, chunk)?;
        }
    }
    Ok(writer.finish()?)
}

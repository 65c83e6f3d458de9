//! Copies the intact shards of a damaged state store into a new one.

use std::{fs, ops::ControlFlow, path::PathBuf};

use rocksdb::{IngestExternalFileOptions, Options, SstFileWriter};
use vatwork_types::ShardId;

use super::{
    database::OpenError,
    state::{RocksState, is_malformed_applied_state},
    view::StateView,
};

const TABLE_BYTES: u64 = 8 << 20;

/// Writes ascending rows to table files that the store does not list yet.
struct TableWriter<'a> {
    options: &'a Options,
    directory: PathBuf,
    paths: Vec<PathBuf>,
    writer: Option<SstFileWriter<'a>>,
}

impl TableWriter<'_> {
    fn put_row(&mut self, key: &[u8], value: &[u8]) -> Result<(), rocksdb::Error> {
        let writer = match &mut self.writer {
            Some(writer) => writer,
            None => {
                let path = self.directory.join(format!("salvaged-{}", self.paths.len()));
                let writer = SstFileWriter::create(self.options);
                writer.open(&path)?;
                self.paths.push(path);
                self.writer.insert(writer)
            }
        };
        writer.put(key, value)?;
        if writer.file_size() >= TABLE_BYTES { self.finish_table() } else { Ok(()) }
    }

    fn finish_table(&mut self) -> Result<(), rocksdb::Error> {
        self.writer.take().map_or(Ok(()), |mut writer| writer.finish())
    }
}

impl RocksState {
    /// Durably adds all of `shard` from `source`, or nothing. [`OpenError::Damaged`] describes
    /// `source`, and never this store.
    pub fn copy_shard(&self, source: &StateView, shard: ShardId) -> Result<(), OpenError> {
        let (database, options) = (self.get_database(), self.get_options());
        let directory = database.path().to_owned();
        let describe_failure = |error: &dyn std::error::Error| OpenError::Unavailable {
            directory: directory.clone(),
            message: error.to_string(),
        };
        let mut tables =
            TableWriter { options, directory: directory.clone(), paths: Vec::new(), writer: None };
        let mut write_result = Ok(());
        let read_result = source.scan_shard(shard, &[], |key, value| {
            write_result = match is_malformed_applied_state(key, value) {
                true => Err(OpenError::Damaged {
                    directory: directory.clone(),
                    message: format!("the applied state of shard={shard} is malformed"),
                }),
                false => tables.put_row(key, value).map_err(|error| describe_failure(&error)),
            };
            if write_result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        if let Err(error) = read_result.and(write_result) {
            let removal = tables.paths.iter().try_for_each(fs::remove_file);
            return Err(removal.map_or_else(|error| describe_failure(&error), |()| error));
        }
        tables.finish_table().map_err(|error| describe_failure(&error))?;
        if tables.paths.is_empty() {
            return Ok(());
        }
        let mut ingestion = IngestExternalFileOptions::default();
        ingestion.set_move_files(true);
        database
            .ingest_external_file_opts(&ingestion, tables.paths)
            .map_err(|error| describe_failure(&error))
    }
}

//! Runs the kernel's auditor on a cut, with the rows and the reference graph in temporary files.

mod sorter;
mod table;

use std::{cell::RefCell, collections::BTreeMap, path::Path, rc::Rc};

use anyhow::{Context, Result};
use bytes::Bytes;
use vatwork_kernel::{AuditReport, AuditScratch, SortedTable, audit_with_scratch};
use vatwork_types::{ShardId, backup::decode_chunk, state::StateReader};

use self::{
    sorter::FileSorter,
    table::{BlockFile, FileTable},
};
use crate::{
    Cluster,
    capture::{ChunkSink, capture_cluster},
    files::verify_archive,
};

pub async fn recount_cluster(cluster: Cluster<'_>, max_listed_count: usize) -> Result<AuditReport> {
    capture_cluster(cluster, "start a recount", &Default::default(), |_| Recount::new())
        .await?
        .run_audit(max_listed_count)
}

pub fn recount_archive(
    path: &Path,
    limit_time_us: Option<u64>,
    max_listed_count: usize,
) -> Result<AuditReport> {
    let mut recount = Recount::new()?;
    verify_archive(path, limit_time_us, |shard, chunk| recount.add_chunk(shard, chunk))?;
    recount.run_audit(max_listed_count)
}

/// The first error of any temporary file. The auditor's interfaces cannot fail, so it continues
/// without the data, and the error then replaces its report.
#[derive(Clone, Default)]
struct FirstError(Rc<RefCell<Option<anyhow::Error>>>);

impl FirstError {
    fn record_result<T>(&self, result: Result<T, impl Into<anyhow::Error>>) -> Option<T> {
        result.map_err(|error| _ = self.0.borrow_mut().get_or_insert_with(|| error.into())).ok()
    }

    fn is_set(&self) -> bool {
        self.0.borrow().is_some()
    }

    fn take_result(&self) -> Result<()> {
        self.0.take().map_or(Ok(()), Err).with_context(describe_file_failure)
    }
}

fn describe_file_failure() -> String {
    format!("cannot use a temporary file in TMPDIR={:?}", tempfile::env::temp_dir())
}

/// The rows of a cut, in a temporary file.
pub(crate) struct Recount {
    error: FirstError,
    file: Rc<BlockFile>,
    tables: BTreeMap<ShardId, FileTable>,
}

impl Recount {
    pub fn new() -> Result<Self> {
        let (file, error) = (tempfile::tempfile(), FirstError::default());
        let file = BlockFile::new(file.with_context(describe_file_failure)?, error.clone());
        Ok(Self { error, file, tables: BTreeMap::new() })
    }

    fn run_audit(self, max_listed_count: usize) -> Result<AuditReport> {
        self.analyze_rows(|readers, scratch| {
            audit_with_scratch(readers, AuditScratch { max_listed_count, ..scratch })
        })
    }

    pub fn analyze_rows<T>(
        mut self,
        analyze: impl FnOnce(&[(ShardId, &dyn StateReader)], AuditScratch) -> T,
    ) -> Result<T> {
        self.tables.values_mut().for_each(FileTable::finish_writing);
        self.error.take_result()?;
        let readers: Vec<_> =
            self.tables.iter().map(|(shard, table)| (*shard, table as &dyn StateReader)).collect();
        let sorter = Box::new(FileSorter::new(self.error.clone()));
        let table = Box::new(FileTable::new(self.file));
        let report = analyze(&readers, AuditScratch { sorter, table, max_listed_count: 0 });
        self.error.take_result().map(|()| report)
    }
}

impl ChunkSink for Recount {
    fn add_chunk(&mut self, shard: ShardId, chunk: Bytes) -> Result<()> {
        if shard != ShardId::CONTROL {
            let table =
                self.tables.entry(shard).or_insert_with(|| FileTable::new(self.file.clone()));
            decode_chunk(&chunk)?.into_iter().for_each(|(key, value)| table.append_row(key, value));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::state::{Write, WriteSet};

    use super::*;

    #[test]
    fn failure_of_a_temporary_file_replaces_the_report() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let (read_only, write_only) = (std::fs::File::open(&path), std::fs::File::create(&path));
        for file in [read_only, write_only] {
            let mut recount = Recount::new().unwrap();
            recount.file = BlockFile::new(file.unwrap(), recount.error.clone());
            let mut chunk = WriteSet::default();
            chunk.push(Write::Put { key: &[200], value: &[] });
            recount.add_chunk(ShardId(1), chunk.into_bytes()).unwrap();
            assert!(recount.run_audit(1).unwrap_err().to_string().contains("TMPDIR="));
        }
    }
}

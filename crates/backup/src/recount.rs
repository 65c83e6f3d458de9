//! Runs the kernel's auditor on a cut that is held in this process's memory.

use std::{collections::BTreeMap, path::Path};

use anyhow::Result;
use bytes::Bytes;
use vatwork_kernel::{AuditReport, audit_shards};
use vatwork_types::{
    ShardId,
    backup::{Row, decode_chunk},
    state::{RowVisitor, StateReader},
};

use crate::{
    Cluster,
    capture::{ChunkSink, capture_cluster},
    files::verify_archive,
};

pub async fn recount_cluster(cluster: Cluster<'_>) -> Result<AuditReport> {
    recount_chunks(&capture_cluster(cluster, "start a recount", |_| Ok(Vec::new())).await?)
}

pub fn recount_archive(path: &Path) -> Result<AuditReport> {
    let mut chunks = Vec::new();
    verify_archive(path, |shard, chunk| chunks.push((shard, chunk)))?;
    recount_chunks(&chunks)
}

impl ChunkSink for Vec<(ShardId, Bytes)> {
    fn add_chunk(&mut self, shard: ShardId, chunk: Bytes) -> Result<()> {
        self.push((shard, chunk));
        Ok(())
    }
}

fn recount_chunks(chunks: &[(ShardId, Bytes)]) -> Result<AuditReport> {
    let mut shards = BTreeMap::<ShardId, SortedRows<'_>>::new();
    for (shard, chunk) in chunks.iter().filter(|(shard, _)| *shard != ShardId::CONTROL) {
        shards.entry(*shard).or_default().0.extend(decode_chunk(chunk)?);
    }
    let readers: Vec<_> =
        shards.iter().map(|(shard, rows)| (*shard, rows as &dyn StateReader)).collect();
    Ok(audit_shards(&readers))
}

#[derive(Default)]
struct SortedRows<'a>(Vec<Row<'a>>);

impl SortedRows<'_> {
    fn get_rows_from(&self, start: &[u8]) -> &[Row<'_>] {
        &self.0[self.0.partition_point(|(key, _)| *key < start)..]
    }
}

impl StateReader for SortedRows<'_> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.get_rows_from(key).first().filter(|row| row.0 == key).map(|row| row.1.to_vec())
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor<'_>) {
        let mut rows = self.get_rows_from(start).iter().take_while(|(key, _)| *key < end);
        let _ = rows.try_for_each(|(key, value)| visit(key, value));
    }
}

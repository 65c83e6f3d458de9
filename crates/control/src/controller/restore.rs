//! Merges the rows that [`crate::backup`] selected into a new cluster's control group.

use std::collections::BTreeSet;

use serde::de::DeserializeOwned;
use vatwork_types::{
    Now, ShardId,
    backup::{
        ArchiveId, BackupResponse, RestoreProgress, RestoreStep, Row, decode_chunk,
        format_shard_key_prefix,
    },
    module_chunks::CHUNK_BYTES,
    request::{Principal, ReplyAddress, RequestError, Response},
    rollout::Rollout,
};

use super::{Controller, GROWTH_VERSION_STEP, RequestContext, registry::parse_chunk_key};
use crate::{
    backup::is_copied_row, map_delta::MapChange, schema::Table, token_history::TokenHistory,
};

/// Exceeds the versions that the original cluster can have issued after its backup, even if it grew.
const RESTORE_VERSION_STEP: u64 = 2 * GROWTH_VERSION_STEP;
/// Leaves room for later versions, whatever a request holds.
const MAX_ARCHIVED_MAP_VERSION: u64 = 1 << 62;
/// Exceeds the rollouts that a cluster starts after its last backup.
const ROLLOUT_GAP: u64 = 1_000_000;

impl Controller {
    pub fn run_restore_step(
        &mut self,
        now: Now,
        reply_to: ReplyAddress,
        principal: Principal,
        archive: ArchiveId,
        step: RestoreStep,
    ) -> Result<Response, RequestError> {
        let context = RequestContext { now, reply_to, principal };
        self.check_token(context)?;
        let mut progress = match (
            Table::Restore.get_row::<RestoreProgress>(&self.state, &[]),
            &step,
        ) {
            (None, &RestoreStep::Begin { generation }) if !self.has_modules() => {
                (self.map.generation, self.is_map_dirty) = (generation, true);
                Table::Generations.put_row(&mut self.state, &generation.to_be_bytes(), &generation);
                RestoreProgress::new(archive, generation)
            }
            (Some(progress), RestoreStep::Begin { .. })
                if progress.is_finished && progress.archive == archive =>
            {
                let message = format!(
                    "the restore of this backup has finished already, in generation={}, and the \
                     cluster is in use; only a new cluster can return to the backup's state",
                    progress.generation
                );
                return Err(RequestError::Conflict { message });
            }
            (None, _)
            | (_, RestoreStep::CheckReplacement | RestoreStep::BeginReplacement)
            | (Some(RestoreProgress { is_finished: true, .. }), RestoreStep::Begin { .. }) => {
                let message = "the cluster is in use; restore into a new cluster".to_owned();
                return Err(RequestError::Conflict { message });
            }
            (Some(progress), _) => progress,
        };
        progress.check_archive(archive)?;
        let (generation, mut response) = (progress.generation, Response::Done);
        match step {
            RestoreStep::Begin { .. } => {
                response = Response::Backup(BackupResponse::Generation(generation));
            }
            RestoreStep::Load { chunk_index, chunk } if progress.is_next_chunk(chunk_index)? => {
                let (audit_rows, rows): (Vec<_>, Vec<_>) = (decode_chunk(&chunk)?.into_iter())
                    .partition(|(key, _)| Table::AuditRecords.contains_key(key));
                let records = audit_rows.into_iter().map(parse_value).collect::<Result<_, _>>()?;
                rows.into_iter().try_for_each(|row| self.restore_row(row))?;
                self.insert_archived_records(now, records);
                progress.loaded_chunk_count += 1;
                // The shards resume, and place their spawns, before this group's `Finish`.
                self.mark_dedicated_shards();
            }
            RestoreStep::Finish if !progress.is_finished => {
                self.mark_dedicated_shards();
                let action = format!("restore a backup in generation={generation}");
                self.append_audit_record(context, action);
                let last_id = Table::LastRollout.get_row(&self.state, &[]).unwrap_or(0_u64);
                let last_id = skip_issued_numbers(last_id, ROLLOUT_GAP, now.unix_us / 1_000_000);
                Table::LastRollout.put_row(&mut self.state, &[], &last_id);
                progress.is_finished = true;
            }
            RestoreStep::SkipShardIds { last_shard } if !progress.is_finished => {
                self.reserve_shard_ids(last_shard)
            }
            RestoreStep::KeepTokens { tokens, map_version } if !progress.is_finished => {
                tokens.into_iter().try_for_each(|token| self.keep_token(context, token))?;
                // Clients ignore a topology whose version is lower than one that they have seen.
                let version = map_version.min(MAX_ARCHIVED_MAP_VERSION) + RESTORE_VERSION_STEP;
                (self.map.version, self.is_map_dirty) = (self.map.version.max(version), true);
            }
            RestoreStep::CheckReplacement
            | RestoreStep::BeginReplacement
            | RestoreStep::KeepTokens { .. }
            | RestoreStep::SkipShardIds { .. }
            | RestoreStep::Load { .. }
            | RestoreStep::Finish => {}
        }
        Table::Restore.put_row(&mut self.state, &[], &progress);
        Ok(response)
    }

    pub(super) fn is_restoring(&self) -> bool {
        self.describe_restore().is_some()
    }

    /// `None` unless a restore is unfinished.
    pub fn describe_restore(&self) -> Option<String> {
        Table::Restore.get_row::<RestoreProgress>(&self.state, &[])?.describe_wait()
    }

    /// An unfinished restore clears every shard when it is repeated, so only it may add one.
    pub(super) fn check_shard_addition(&self, key: &str) -> Result<(), RequestError> {
        match self.describe_restore() {
            Some(message) if !key.starts_with(&format_shard_key_prefix(self.map.generation)) => {
                Err(RequestError::Conflict { message })
            }
            _ => Ok(()),
        }
    }

    /// A cluster without modules has never had a component.
    fn has_modules(&self) -> bool {
        !Table::ModuleSizes.list_rows::<u64>(&self.state, &[], 1).is_empty()
    }

    fn restore_row(&mut self, row @ (key, value): Row<'_>) -> Result<(), RequestError> {
        if Table::ActionKeys.contains_key(key) {
            Table::ActionKeys.put_row(&mut self.state, &key[1..], &parse_value::<u64>(row)?);
        } else if Table::TokenHistories.contains_key(key) {
            parse_value::<TokenHistory>(row)?.store_row(&mut self.state);
        } else if Table::ModuleBytes.contains_key(key) {
            let parts = parse_chunk_key(key).filter(|_| value.len() <= CHUNK_BYTES);
            let (module, chunk_index) = parts.ok_or_else(|| describe_malformed_row(key))?;
            self.store_chunk(module, chunk_index, value);
        } else if Table::MapElements.contains_key(key) {
            match parse_value(row)? {
                MapChange::Shard(shard, Some(placement)) if placement.is_dedicated => {
                    Table::DedicatedShards.put_row(&mut self.state, &shard.0.to_be_bytes(), &shard)
                }
                change @ (MapChange::ModuleTag(..)
                | MapChange::AutomaticPlacement(Some(_))
                | MapChange::DrainingShard(..)) => change.apply_to(&mut self.map),
                _ => {}
            }
        } else if Table::Rollouts.contains_key(key) {
            let mut rollout = parse_value::<Rollout>(row)?;
            rollout.interrupt();
            self.put_rollout(&rollout);
        } else if is_copied_row(row) {
            self.state.put(key, value);
        } else {
            return Err(describe_malformed_row(key));
        }
        Ok(())
    }

    fn mark_dedicated_shards(&mut self) {
        let rows = Table::DedicatedShards.list_rows(&self.state, &[], usize::MAX);
        let dedicated_shards: BTreeSet<ShardId> = rows.into_iter().map(|row| row.1).collect();
        for (shard, placement) in &mut self.map.shards {
            placement.is_dedicated = dedicated_shards.contains(shard);
        }
        self.is_map_dirty = true;
    }
}

/// The value from which a restored counter continues. `gap` skips what the original cluster has issued
/// after the backup. `unix_time`, in a unit that grows faster than the counter, also skips what an
/// earlier restore of the same backup has issued.
pub(super) fn skip_issued_numbers(archived_number: u64, gap: u64, unix_time: u64) -> u64 {
    // The limit leaves room for later numbers, whatever a request holds.
    (archived_number.min(1 << 62) + gap).max(unix_time)
}

fn parse_value<T: DeserializeOwned>((key, value): Row<'_>) -> Result<T, RequestError> {
    postcard::from_bytes(value).map_err(|_| describe_malformed_row(key))
}

fn describe_malformed_row(key: &[u8]) -> RequestError {
    let key = key[..key.len().min(64)].escape_ascii();
    RequestError::Invalid { message: format!("the control row with key=\"{key}\" is malformed") }
}

//! The state machine that leads a shard instead of its kernel while a backup or a
//! [replacement](crate::replacement) is being loaded.

use std::{mem, ops::ControlFlow};

use vatwork_types::{
    MonotonicTime, Now, ShardId,
    backup::{ArchiveId, BackupResponse, RestoreProgress, RestoreStep, Row, decode_chunk},
    request::{ReplyAddress, RequestError, Response},
    state::{Overlay, StateReader, Write, WriteSet},
    state_machine::{Batch, LeaderStateMachine, Output, SliceBudget, SliceReport},
};

use crate::{
    forced_recovery::Comparison,
    identity::HolderId,
    storage::{
        Key, KeyRange, decode, encode,
        rows::ShardHeader,
        schema::{ComponentKey, EpochFenceKey, ExitBitsKey, HeaderKey, RestoreKey, SCHEMA_VERSION},
    },
    streams::confirm_restored_events,
};

pub struct ShardLoader {
    state: Overlay,
    progress: Option<RestoreProgress>,
    /// The shard's kernel [needs a replacement](crate::Kernel::needs_replacement).
    pub is_replaceable: bool,
    batch_number: u64,
    outputs: Vec<Output>,
}

impl ShardLoader {
    /// `reader` must show every committed write.
    pub fn new(reader: Box<dyn StateReader>) -> Self {
        let progress = reader.get(&RestoreKey(()).to_bytes()).map(|value| decode(&value));
        Self {
            state: Overlay::new(reader),
            progress,
            is_replaceable: false,
            batch_number: 0,
            outputs: Vec::new(),
        }
    }

    /// While this is true, no kernel may run on the shard's rows.
    pub fn is_loading(&self) -> bool {
        self.progress.is_some_and(|progress| !progress.is_finished)
            || self.state.get_unapplied_bytes() > 0
    }

    /// Releases `response` with the next batch.
    pub fn send_response(&mut self, reply_to: ReplyAddress, response: Response) {
        self.outputs.push(Output::Response { reply_to, response });
    }

    /// Answers the query of a forced shard, whose own replacement would otherwise wait for this one. Drops other frames.
    pub fn handle_frame(&mut self, source: ShardId, payload: &[u8]) {
        if let Some(Comparison::Query { nonce, .. }) = Comparison::from_frame(payload) {
            let is_replacement = self.has_unfinished_replacement();
            self.outputs.push(Comparison::Loading { nonce, is_replacement }.into_frame(source));
        }
    }

    /// Writes nothing unless the loader [is loading](Self::is_loading) afterwards.
    pub fn run_step(
        &mut self,
        archive: ArchiveId,
        step: RestoreStep,
    ) -> Result<Response, RequestError> {
        let mut progress = match (self.progress, &step) {
            (_, RestoreStep::CheckReplacement) => {
                return self.check_replacement().map(|()| Response::Done);
            }
            (known, RestoreStep::BeginReplacement)
                if known.is_none_or(|known| known.archive != archive) =>
            {
                self.check_replacement()?;
                RestoreProgress::new(archive, 0)
            }
            (Some(progress), _) => progress,
            (None, &RestoreStep::Begin { generation }) if !self.has_components() => {
                self.state.delete_range(&[], &[u8::MAX]);
                RestoreProgress::new(archive, generation)
            }
            (None, _) => {
                let message = "the shard is in use; restore into a new cluster".to_owned();
                return Err(RequestError::Conflict { message });
            }
        };
        progress.check_archive(archive)?;
        let mut response = Response::Done;
        match step {
            RestoreStep::Begin { .. } => {
                response = Response::Backup(BackupResponse::Generation(progress.generation));
            }
            RestoreStep::Load { chunk_index, chunk } if progress.is_next_chunk(chunk_index)? => {
                if progress.is_replacement() {
                    self.apply_replacement_chunk(&chunk)?;
                } else {
                    let rows = decode_chunk(&chunk)?;
                    check_version(&rows)?;
                    for (key, value) in rows {
                        self.state.put(key, value);
                    }
                }
                progress.loaded_chunk_count += 1;
            }
            RestoreStep::Finish if !progress.is_finished => {
                if !progress.is_replacement() {
                    self.set_generation(progress.generation);
                    confirm_restored_events(&mut self.state);
                }
                progress.is_finished = true;
            }
            RestoreStep::CheckReplacement
            | RestoreStep::BeginReplacement
            | RestoreStep::Load { .. }
            | RestoreStep::Finish
            | RestoreStep::KeepTokens { .. }
            | RestoreStep::SkipShardIds { .. } => {}
        }
        // This also replaces the row that the backup of a restored cluster holds.
        if self.progress.replace(progress) != Some(progress) {
            self.state.put(&RestoreKey(()).to_bytes(), encode(&progress));
        }
        Ok(response)
    }

    /// Why the shard does not serve.
    pub fn describe_wait(&self) -> Option<String> {
        self.progress?.describe_wait()
    }

    fn has_unfinished_replacement(&self) -> bool {
        self.progress.is_some_and(|known| known.is_replacement() && !known.is_finished)
    }

    fn check_replacement(&self) -> Result<(), RequestError> {
        if !self.is_replaceable && !self.has_unfinished_replacement() {
            let message = "only a shard that cannot serve after `cluster recover` can be replaced";
            return Err(RequestError::Conflict { message: message.to_owned() });
        }
        Ok(())
    }

    /// Unlike a backup's chunk, it can delete rows. Writes nothing if `chunk` is malformed.
    fn apply_replacement_chunk(&mut self, chunk: &[u8]) -> Result<(), RequestError> {
        let mut writes = Vec::new();
        WriteSet::visit_writes(chunk, |write| writes.push(write))
            .map_err(|error| RequestError::Invalid { message: error.to_string() })?;
        for write in writes {
            match write {
                Write::Put { key, value } | Write::Insert { key, value } => {
                    self.state.put(key, value)
                }
                Write::Delete { key } => self.state.delete(key),
                Write::DeleteRange { start, end } if start < end => {
                    self.state.delete_range(start, end)
                }
                Write::DeleteRange { .. } => {}
            }
        }
        Ok(())
    }

    fn read_header(&self) -> ShardHeader {
        match self.state.get(&HeaderKey(()).to_bytes()) {
            Some(value) => decode(&value),
            None => ShardHeader { schema_version: SCHEMA_VERSION, ..ShardHeader::default() },
        }
    }

    fn has_components(&self) -> bool {
        let mut range = KeyRange::from_prefix::<ComponentKey>(());
        range.skip_through(&ComponentKey(HolderId::KERNEL).to_bytes());
        let mut has_row = false;
        for range in [range, KeyRange::from_prefix::<ExitBitsKey>(())] {
            self.state.scan(&range.start, &range.end, &mut |_, _| {
                has_row = true;
                ControlFlow::Break(())
            });
        }
        has_row
    }

    /// Keeps the epoch's sequence number, by which the kernel recognises its earlier names.
    fn set_generation(&mut self, generation: u32) {
        let mut header = self.read_header();
        header.forced_recovery_count = 0;
        let fences = KeyRange::from_prefix::<EpochFenceKey>(());
        self.state.delete_range(&fences.start, &fences.end);
        header.epoch = u64::from(generation) << 32 | u64::from(header.epoch as u32);
        self.state.put(&HeaderKey(()).to_bytes(), encode(&header));
    }
}

/// The command converts an archive to its own version, which must be that of this build.
fn check_version(rows: &[Row<'_>]) -> Result<(), RequestError> {
    match rows.first() {
        Some(&(&[HeaderKey::TAG], &[version, ..])) if version != SCHEMA_VERSION => {
            let message = format!(
                "the command sent format_version={version}, but the nodes have {SCHEMA_VERSION}; \
                 restore into a new cluster with the nodes' build of vatwork"
            );
            Err(RequestError::Invalid { message })
        }
        _ => Ok(()),
    }
}

impl LeaderStateMachine for ShardLoader {
    fn run_slice(&mut self, _now: Now, _budget: SliceBudget) -> SliceReport {
        SliceReport::default()
    }

    fn get_next_deadline(&self) -> Option<MonotonicTime> {
        None
    }

    fn take_batch(&mut self, _now: Now) -> Option<Batch> {
        if self.outputs.is_empty() {
            return None;
        }
        self.batch_number += 1;
        let write_set = self.state.seal_batch(self.batch_number);
        Some(Batch { number: self.batch_number, write_set, outputs: mem::take(&mut self.outputs) })
    }

    fn handle_applied(&mut self, _now: Now, batch_number: u64) {
        self.state.handle_applied(batch_number);
    }
}

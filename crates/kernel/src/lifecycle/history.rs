//! Each component's record of its spawn and its most recent upgrade attempts.

use std::collections::BTreeMap;

use vatwork_abi::{
    Incarnation, ModuleHash, Reason, Rejection,
    limits::MAX_IDENTIFIER_BYTES,
    services::{KeyArguments, ServiceError},
};
use vatwork_types::inspect::UpgradeRecord;

use super::admin::decode_arguments;
use crate::{
    Kernel,
    identity::{HolderId, Identity},
    storage::{rows::Lane, schema::HistoryKey},
    transaction::check_limit,
};

const HISTORY_CAPACITY: usize = 128;

pub fn check_request_key(key: Option<&str>) -> Result<(), Rejection<Identity>> {
    check_limit("key_bytes", key.map_or(0, str::len), MAX_IDENTIFIER_BYTES)
        .map_err(|message| Reason::InvalidArguments { message }.into())
}

fn is_cancellation(record: &UpgradeRecord) -> bool {
    record.failure.as_ref().is_some_and(|failure| *failure == ServiceError::Cancelled.to_string())
}

/// The oldest record after the spawn's, of the most frequent kind: starts, cancellations or other failures. So a series
/// of one kind evicts none of the others' latest records, which keep a repeated or delayed request from acting.
fn select_evicted_index(history: &[UpgradeRecord]) -> usize {
    let mut indexes_by_kind = BTreeMap::<_, Vec<_>>::new();
    for (index, record) in history.iter().enumerate().skip(1) {
        let kind = (record.failure.is_some(), is_cancellation(record));
        indexes_by_kind.entry(kind).or_default().push(index);
    }
    indexes_by_kind.into_values().max_by_key(Vec::len).expect("the history is full")[0]
}

impl Kernel {
    pub(super) fn append_history(
        &mut self,
        component: HolderId,
        module: ModuleHash,
        key: Option<String>,
        failure: Option<String>,
    ) {
        let record = UpgradeRecord {
            unix_time_us: self.now.unix_us,
            module,
            incarnation: self.store.get_component(component).incarnation,
            failure,
            pause_us: None,
            key,
            final_trap_count: 0,
        };
        self.track_upgrade(component, &record);
        let history = self.store.get_slot(HistoryKey(component)).get_or_insert_default();
        if history.len() == HISTORY_CAPACITY {
            history.remove(select_evicted_index(history));
        }
        history.push(record);
    }

    /// Call it after each clock reading. It ends the pause of an upgrade that has just committed.
    pub(crate) fn record_pause(&mut self) {
        let Some((component, start_time)) = self.lifecycle.unmeasured_pause.take() else { return };
        let pause = self.now.monotonic.duration_since(start_time);
        if let Some(record) =
            self.store.get_mut(HistoryKey(component)).and_then(|all| all.last_mut())
        {
            record.pause_us = Some(pause.as_micros() as u64);
        }
    }

    /// Keeps the trap count of `incarnation`, which is ending.
    pub(super) fn record_final_traps(&mut self, component: HolderId, incarnation: Incarnation) {
        let trap_count = self.store.get_usage(component).incarnation_trap_count;
        if trap_count > 0
            && let Some(record) = self.find_start_record(component, incarnation)
        {
            record.final_trap_count = trap_count;
        }
    }

    fn find_start_record(
        &mut self,
        component: HolderId,
        incarnation: Incarnation,
    ) -> Option<&mut UpgradeRecord> {
        let mut records = self.store.get_mut(HistoryKey(component))?.iter_mut();
        records.find(|record| record.failure.is_none() && record.incarnation == incarnation)
    }

    /// Records an attempt that failed with [`ServiceError::Cancelled`], which refuses later ones.
    pub(super) fn cancel_upgrade(
        &mut self,
        component: HolderId,
    ) -> Result<(), Rejection<Identity>> {
        let KeyArguments { key } =
            decode_arguments(self.store.peek_message(component, Lane::Admin))?;
        check_request_key(Some(&key))?;
        if !self.is_upgrade_cancelled(component, &key) {
            let module = self.store.get_component(component).module;
            let failure = ServiceError::Cancelled.to_string();
            self.append_history(component, module, Some(key), Some(failure));
        }
        Ok(())
    }

    pub(super) fn is_upgrade_cancelled(&mut self, component: HolderId, key: &str) -> bool {
        let mut records = self.store.get(HistoryKey(component)).into_iter().flatten();
        records.any(|record| record.key.as_deref() == Some(key) && is_cancellation(record))
    }
}

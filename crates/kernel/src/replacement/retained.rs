//! Carries the stale replica's idempotency keys and events into its replacement.
//!
//! Each session that can be opened again stays as an ended one, with nothing but its keyed results.
//! The [used keys](crate::keys) of the lost components stay too, for the next deployments of their names.
//!
//! The [tables](ReplacementClass) are edited in place, and editing them again changes nothing. So an
//! interrupted replacement loses no key.

use std::{collections::BTreeMap, ops::ControlFlow};

use vatwork_types::{
    ClientId,
    session::{CommandId, SINGLE_USE_KEY_PREFIX},
    state::StateReader,
};

use super::create_loss_rejection;
use crate::{
    audit::{read_row, visit_rows},
    identity::{HolderId, map_outcome},
    kernel::unconfirmed_writes::UnconfirmedWrites,
    quota::get_excess_result_bytes,
    session::claims::find_repeatable_key,
    storage::{Key, KeyPart, encode, rows::*, schema::*},
};

#[derive(Default)]
pub struct RetainedRows {
    /// The new encoded value of each row that changes. `None` deletes it.
    pub edits: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    pub sessions: BTreeMap<HolderId, ResultTotals>,
    pub accounts: BTreeMap<ClientId, ClientAccount>,
}

#[derive(Clone, Copy, Default)]
pub struct ResultTotals {
    result_count: u64,
    excess_bytes: u64,
}

fn is_repeatable(id: &CommandId) -> bool {
    find_repeatable_key(id).is_some()
}

impl RetainedRows {
    pub fn find(stale_replica: &dyn StateReader, service_time_us: u64) -> Self {
        let mut keys = Self::default();
        let unconfirmed = read_row(stale_replica, UnconfirmedWritesKey(())).unwrap_or_default();
        keys.edit_results(stale_replica, service_time_us, &unconfirmed);
        if let Some(confirmed_end) = unconfirmed.confirmed_stream_end
            && let Some(mut partition) = read_row(stale_replica, StreamPartitionKey(()))
        {
            partition.exclude_events_after(confirmed_end);
            keys.edit_row(StreamPartitionKey(()), Some(&partition));
        }
        keys.edit_sessions(stale_replica);
        keys.retain_rows(stale_replica, |SessionIndexKey(..), session| session);
        keys.retain_rows(stale_replica, |ClientSessionKey(..), session| session);
        keys.retain_rows(stale_replica, |SessionAliasKey(_), session| session);
        keys.retain_session_tables(stale_replica);
        visit_rows(stale_replica, |CachedTraceKey(session, key), _| {
            if !keys.sessions.contains_key(&session) || key.starts_with(SINGLE_USE_KEY_PREFIX) {
                keys.edit_row(CachedTraceKey(session, key), None);
            }
        });
        // A cancelled spawn may still be on its way. The key of a lost component can be used again.
        visit_rows(stale_replica, |key: KeyedSpawnKey, component| {
            if component.is_some() {
                keys.edit_row(key, None);
            }
        });
        visit_rows(stale_replica, |key @ AlarmKey(_, _, session, _), alarm| {
            let is_retained = match alarm {
                Alarm::RemoveUsedKey(..)
                | Alarm::RemoveSpawnKey(..)
                | Alarm::ReviewExitRecord(_) => true,
                Alarm::RenewClaim(_) => false,
                Alarm::ExpireResult(id) if !is_repeatable(&id) => false,
                _ => keys.sessions.contains_key(&session),
            };
            if !is_retained {
                keys.edit_row(key, None);
            }
        });
        keys
    }

    pub fn edit_row<K: Key>(&mut self, key: K, row: Option<&K::Row>) {
        self.edits.insert(key.to_bytes(), row.map(encode));
    }

    /// Deletes each row for which `get_session` does not return a retained session.
    fn retain_rows<K: Key>(
        &mut self,
        reader: &dyn StateReader,
        get_session: impl Fn(K, K::Row) -> HolderId,
    ) {
        visit_rows(reader, |key: K, row| {
            if !self.sessions.contains_key(&get_session(key.clone(), row)) {
                self.edit_row(key, None);
            }
        });
    }

    /// Does the same for each table of the class [`ReplacementClass::PerSession`].
    fn retain_session_tables(&mut self, reader: &dyn StateReader) {
        for table in
            TABLES.iter().filter(|table| table.replacement_class == ReplacementClass::PerSession)
        {
            reader.scan(&[table.tag], &[table.tag + 1], &mut |key, _| {
                if !self.sessions.contains_key(&HolderId::read_from(&mut &key[1..])) {
                    self.edits.insert(key.to_vec(), None);
                }
                ControlFlow::Continue(())
            });
        }
    }

    /// An outcome that is pending or `unconfirmed`, or needs references or a shared body, becomes unknown.
    fn edit_results(
        &mut self,
        reader: &dyn StateReader,
        service_time_us: u64,
        unconfirmed: &UnconfirmedWrites,
    ) {
        visit_rows(reader, |ResultKey(session, id), mut result| {
            let row = read_row(reader, SessionKey(session))
                .filter(|row| is_repeatable(&id) && !row.key.starts_with(SINGLE_USE_KEY_PREFIX));
            let key = ResultKey(session, id.clone());
            let Some(row) = row else { return self.edit_row(key, None) };
            let stored_value = encode(&result);
            result.promise_name = None;
            result.alarm.take_if(|_| matches!(result.state, CommandState::Pending(_)));
            if result.iter_names().next().is_some()
                || unconfirmed.contains_result(&key)
                || matches!(
                    result.state,
                    CommandState::Pending(_) | CommandState::SettledWithBodies(_)
                )
            {
                let outcome = Err(create_loss_rejection());
                result.state =
                    CommandState::Settled(map_outcome(outcome, |_| unreachable!("it has no slot")));
            }
            let totals = self.sessions.entry(session).or_default();
            totals.result_count += 1;
            totals.excess_bytes += get_excess_result_bytes(&id, &result);
            if result.alarm.is_none() {
                // It borrows the name of the idle check, so its time must be unique.
                let (check_time_us, name) = row.alarm;
                let retention_us = u64::from(row.idle_timeout_s) * 1_000_000;
                let time_us =
                    check_time_us.max(service_time_us + retention_us) + totals.result_count;
                result.alarm = Some((time_us, name));
                let alarm = Alarm::ExpireResult(id);
                self.edit_row(AlarmKey(true, time_us, session, name), Some(&alarm));
            }
            if encode(&result) != stored_value {
                self.edit_row(key, Some(&result));
            }
        });
    }

    fn edit_sessions(&mut self, reader: &dyn StateReader) {
        visit_rows(reader, |key: SessionKey, row| {
            let totals = self.sessions.get(&key.0);
            let row = totals.map(|totals| Session { result_count: totals.result_count, ..row });
            self.edit_row(key, row.as_ref());
        });
        visit_rows(reader, |key: SessionDetailsKey, details| {
            let details = self.sessions.get(&key.0).map(|totals| SessionDetails {
                has_ended: true,
                result_bytes: totals.excess_bytes,
                sequence_end: 0,
                ..details
            });
            if let Some(details) = &details {
                let account = self.accounts.entry(details.client).or_default();
                account.session_count += 1;
                account.byte_count += details.charged_bytes;
            }
            self.edit_row(key, details.as_ref());
        });
    }
}

//! The stored result of each command, and the responses that report it.

use std::ops::Range;

use vatwork_abi::{LocalName, Outcome};
use vatwork_types::{
    overload::{Cause, Overload},
    request::{ReplyAddress, RequestError, Response},
    session::{CommandId, is_sessionless_key},
};

use super::{
    create_invalid_error,
    gaps::{PREDECESSOR_REFUSAL, UNCHECKED_PREDECESSOR_REFUSAL},
};
use crate::{
    Kernel,
    identity::{HolderId, Identity, PromiseId, map_outcome},
    promises::get_outcome_bytes,
    quota::{RESULT_BYTES, get_outcome_size},
    references::bodies::{ResultSlot, iter_outcome_bodies},
    storage::{
        KeyRange,
        rows::{CommandResult, CommandState, Garbage, Subscription},
        schema::{CachedTraceKey, ImportNameKey, KeyedUseKey, ResultKey, SessionKey},
    },
    transaction::check_limit,
};

const SHED_RETRY_DELAY_MS: u32 = 50;
const COPY_REFUSAL: RequestError = RequestError::from_overload(Cause::NodeBuffers, 20);
const MAX_DISCARD_RANGE_COUNT: usize = 1 << 16;
/// Sequence numbers beyond this many in one request are discarded in the background.
const MAX_IMMEDIATE_DISCARD_COUNT: u64 = 1 << 14;

/// Bounds the copies of stored results that wait for a commit. A small request can cause a large one.
const MAX_COPIED_RESULT_BYTES: usize = 16 << 20;
/// An older request gets [`WAITER_REFUSAL`], so that its client repeats it.
const MAX_EARLIER_ADDRESS_COUNT: usize = 255;
const WAITER_REFUSAL: RequestError = RequestError::from_overload(Cause::NodeBuffers, 1000);

pub fn create_stale_target_error() -> RequestError {
    RequestError::NotFound {
        message: "the cached target has moved, has terminated or is lost".to_owned(),
    }
}

fn create_shed_response(overload: Overload) -> Response {
    Response::Refused(RequestError::LoadShed { retry_after_ms: SHED_RETRY_DELAY_MS, overload })
}

/// Where a pending command's `Settled` goes.
pub struct PendingReply {
    reply_to: ReplyAddress,
    /// Earlier requests for the same command, whose clients may still be waiting.
    earlier_addresses: Vec<ReplyAddress>,
    /// An `Accepted` that `Settled` makes redundant.
    acceptance: Option<crate::kernel::open_batch::OutputId>,
    _charge: super::reply_budget::ReplyCharge,
}

impl PendingReply {
    fn iter_addresses(&self) -> impl Iterator<Item = ReplyAddress> {
        [self.reply_to].into_iter().chain(self.earlier_addresses.iter().copied())
    }
}

impl Kernel {
    /// An earlier request whose copy would exceed the limit is refused, so its client repeats it.
    pub(super) fn answer_pending_reply(&mut self, pending: PendingReply, response: Response) {
        for reply_to in pending.earlier_addresses {
            let copy = self.check_copied_results().map(|()| response.clone());
            self.send_result_copy(reply_to, copy.unwrap_or_else(Response::Refused));
        }
        self.send_response(pending.reply_to, response);
    }

    fn check_copied_results(&self) -> Result<(), RequestError> {
        let byte_count = self.store.get_pending_response_bytes();
        if byte_count > MAX_COPIED_RESULT_BYTES { Err(COPY_REFUSAL) } else { Ok(()) }
    }

    fn send_result_copy(&mut self, reply_to: ReplyAddress, response: Response) {
        if let Response::Settled(outcome) = &response {
            self.store.count_response(get_outcome_size(outcome) as usize);
        }
        self.send_response(reply_to, response);
    }

    /// Holds `identity`, and counts its occurrence in a stored result.
    pub(super) fn hold_result_slot(&mut self, session: HolderId, identity: Identity) -> LocalName {
        let name = self.hold_identity(session, identity);
        self.adjust_name(session, name, 1);
        name
    }

    /// Whether the names in the result of `id` expire with it, instead of needing a release.
    fn has_expiring_names(&mut self, session: HolderId, id: &CommandId) -> bool {
        matches!(id, CommandId::Key(_)) && is_sessionless_key(&self.get_session(session).key)
    }

    fn count_outcome_slot(
        &mut self,
        session: HolderId,
        id: &CommandId,
        identity: Identity,
    ) -> LocalName {
        if !self.has_expiring_names(session, id) {
            return self.hold_result_slot(session, identity);
        }
        let Some(&name) = self.store.get(ImportNameKey(identity, session)) else {
            // The count of 1 that a new entry starts with stands for this occurrence.
            return self.hold_identity(session, identity);
        };
        self.adjust_name(session, name, 1);
        name
    }

    /// The result's row must be absent or taken.
    pub(super) fn store_result(
        &mut self,
        session: HolderId,
        id: CommandId,
        mut result: CommandResult,
    ) {
        if matches!(id, CommandId::Key(_)) && !matches!(result.state, CommandState::Pending(_)) {
            if super::claims::find_repeatable_key(&id).is_some() {
                self.record_unconfirmed_result(&ResultKey(session, id.clone()));
            }
            let retention = self.get_idle_timeout(session);
            let alarm = self.create_expiry_alarm(session, &id);
            result.alarm = Some(self.schedule_alarm(session, retention, alarm));
            self.adjust_keyed_uses(session, &result, 1);
            result.iter_names().for_each(|name| self.mark_shared_name(session, *name));
        } else {
            result.alarm = self.schedule_claim_renewal(session, &id);
        }
        self.charge_result(session, &id, &result, 1);
        self.store.insert(ResultKey(session, id), result);
    }

    fn adjust_keyed_uses(&mut self, session: HolderId, result: &CommandResult, delta: i64) {
        for name in result.iter_names() {
            let slot = self.store.get_slot(KeyedUseKey(session, *name));
            *slot = Some(slot.unwrap_or(0).strict_add_signed(delta)).filter(|count| *count > 0);
        }
    }

    /// Like [`Self::repeat_result`], unless the stored result lacks a `fingerprint` other than 0.
    pub(super) fn fetch_result(
        &mut self,
        reply_to: ReplyAddress,
        session: HolderId,
        id: CommandId,
        fingerprint: u64,
    ) -> Result<(), RequestError> {
        if fingerprint != 0
            && let Some(result) = self.store.get(ResultKey(session, id.clone()))
            && result.fingerprint != fingerprint.to_le_bytes()
        {
            return Err(RequestError::NoStoredResult);
        }
        self.repeat_result(reply_to, session, id)
    }

    /// Like [`Self::report_result`], for a command that was admitted earlier.
    pub(super) fn repeat_result(
        &mut self,
        reply_to: ReplyAddress,
        session: HolderId,
        id: CommandId,
    ) -> Result<(), RequestError> {
        self.check_copied_results()?;
        if self.is_reply_budget_exhausted(session)
            && !self.sessions.get_activity(session).pending_replies.contains_key(&id)
            && let Some(result) = self.store.get(ResultKey(session, id.clone()))
            && matches!(result.state, CommandState::Pending(_))
        {
            return Err(COPY_REFUSAL);
        }
        // The receiver may be another process, whose names must not expire with the key.
        if matches!(id, CommandId::Key(_)) && !self.has_expiring_names(session, &id) {
            let result = self.store.get(ResultKey(session, id.clone()));
            let names =
                Vec::from_iter(result.into_iter().flat_map(CommandResult::iter_names).copied());
            for name in names {
                self.hold_name(session, name);
                self.mark_shared_name(session, name);
            }
        }
        self.report_result(reply_to, session, id)
    }

    pub(super) fn is_reply_budget_exhausted(&mut self, session: HolderId) -> bool {
        let client = self.get_session_details(session).client;
        self.sessions.reply_budget.is_exhausted(client)
    }

    /// Sends the command's current state, and directs a later `Settled` to `reply_to`.
    pub(super) fn report_result(
        &mut self,
        reply_to: ReplyAddress,
        session: HolderId,
        id: CommandId,
    ) -> Result<(), RequestError> {
        let result =
            self.store.get(ResultKey(session, id.clone())).ok_or(RequestError::NoStoredResult)?;
        let promise = result.promise_name;
        let fingerprint = match id {
            CommandId::Key(_) => u64::from_le_bytes(result.fingerprint),
            CommandId::Sequence(_) => 0,
        };
        let awaited_promise = match result.state {
            CommandState::Pending(subscription) => Some(subscription.promise),
            _ => None,
        };
        let final_response = match &result.state {
            CommandState::Pending(_) => None,
            CommandState::Done => Some(Response::Done),
            CommandState::Shed => Some(create_shed_response(Overload::from_cause(Cause::Unknown))),
            CommandState::Overloaded(overload) => Some(create_shed_response(*overload)),
            CommandState::StaleTarget => Some(Response::Refused(create_stale_target_error())),
            CommandState::Settled(outcome) => Some(Response::Settled(outcome.clone())),
            CommandState::SettledWithBodies(outcome) => {
                let outcome = outcome.clone();
                Some(self.create_inlined_response(outcome))
            }
            CommandState::Invalid(message) if message == PREDECESSOR_REFUSAL => {
                Some(Response::Refused(RequestError::PredecessorRefused))
            }
            CommandState::Invalid(message) if message == UNCHECKED_PREDECESSOR_REFUSAL => {
                Some(Response::Refused(RequestError::UncheckedKey { message: message.clone() }))
            }
            CommandState::Invalid(message) => {
                Some(Response::Refused(create_invalid_error(message.clone())))
            }
        };
        let mut evicted_address = None;
        if final_response.is_none() {
            let acceptance = promise.is_none().then_some(self.batch.get_next_output_id());
            let client = self.get_session_details(session).client;
            let can_add_address = self.sessions.reply_budget.can_add_address(client);
            let previous = self.sessions.get_activity(session).pending_replies.get(&id);
            let address_count = previous.map_or(0, |pending| pending.earlier_addresses.len());
            let max_count =
                MAX_EARLIER_ADDRESS_COUNT.min(address_count + usize::from(can_add_address));
            let addresses = previous.into_iter().flat_map(PendingReply::iter_addresses);
            let mut addresses = addresses.filter(|address| *address != reply_to);
            let earlier_addresses = Vec::from_iter(addresses.by_ref().take(max_count));
            evicted_address = addresses.last();
            let _charge =
                self.sessions.reply_budget.charge_reply(client, &id, earlier_addresses.len());
            let pending = PendingReply { reply_to, earlier_addresses, acceptance, _charge };
            self.sessions.get_activity(session).pending_replies.insert(id, pending);
        }
        if final_response.is_none() || promise.is_some() {
            let callee = awaited_promise.and_then(|promise| self.store.get_promise(promise).callee);
            let host = callee.and_then(|callee| self.find_remote_host(callee));
            self.send_response(reply_to, Response::Accepted { promise, fingerprint, host });
        }
        if let Some(address) = evicted_address {
            self.send_response(address, Response::Refused(WAITER_REFUSAL));
        }
        if let Some(response) = final_response {
            self.send_result_copy(reply_to, response);
        }
        Ok(())
    }

    fn create_inlined_response(&mut self, mut outcome: Outcome<ResultSlot>) -> Response {
        self.store.inline_outcome(&mut outcome);
        Response::Settled(map_outcome(outcome, |slot| *slot.as_name().expect("it is inlined")))
    }

    /// The promise that a pending command subscribed to has settled.
    pub(crate) fn settle_command(&mut self, session: HolderId, id: CommandId, promise: PromiseId) {
        if self.store.get(SessionKey(session)).is_none() {
            return;
        }
        let result = self.store.get_slot(ResultKey(session, id.clone())).take();
        let result = result.expect("subscribed command has a result");
        let CommandState::Pending(subscription) = result.state else {
            unreachable!("only a pending command is subscribed");
        };
        result.alarm.inspect(|renewal| self.cancel_alarm(session, *renewal));
        self.charge_result(session, &id, &result, -1);
        if !self.downstream.pending_calls.is_empty()
            && self.is_call(subscription)
            && let Some(callee) = self.store.get_promise(promise).callee
        {
            self.downstream.pending_calls.record_answer(callee);
        }
        let state = self.translate_outcome(session, &id, subscription);
        self.adjust_promise(promise, -1);
        if let Some(pending) = self.take_pending_reply(session, &id) {
            self.sessions.get_activity(session).last_request_us = self.get_service_time_us();
            if let Some(acceptance) = pending.acceptance {
                self.batch.withdraw_output(acceptance);
            }
            let response = match &state {
                CommandState::Settled(outcome) => Response::Settled(outcome.clone()),
                CommandState::SettledWithBodies(outcome) => {
                    self.store.count_response(get_outcome_size(outcome) as usize);
                    self.create_inlined_response(outcome.clone())
                }
                CommandState::Invalid(message) => {
                    Response::Refused(create_invalid_error(message.clone()))
                }
                state => unreachable!("an outcome became state={state:?}"),
            };
            self.answer_pending_reply(pending, response);
        }
        let keyed_id = matches!(id, CommandId::Key(_)).then(|| id.clone());
        self.store_result(session, id, CommandResult { state, ..result });
        // Only a repeat reads a keyed result before its expiry, whereas a numbered one is soon discarded.
        keyed_id.into_iter().for_each(|id| self.store.evict_row(ResultKey(session, id)));
    }

    /// Copies a settled promise's outcome into the session. A watch above a quota is invalid.
    fn translate_outcome(
        &mut self,
        session: HolderId,
        id: &CommandId,
        subscription: Subscription,
    ) -> CommandState {
        let outcome = self.store.get_promise(subscription.promise).outcome.as_ref();
        if outcome.map_or(0, get_outcome_bytes) as u64 > RESULT_BYTES {
            if self.is_call(subscription) {
                self.throttle_large_outcomes(session, subscription.promise);
            } else if let Err(message) = self.check_watch_quota(session) {
                return CommandState::Invalid(message);
            }
        }
        let outcome = self.copy_outcome(subscription.promise);
        self.hold_outcome(session, id, outcome)
    }

    fn hold_outcome(
        &mut self,
        session: HolderId,
        id: &CommandId,
        outcome: Outcome<Identity>,
    ) -> CommandState {
        if iter_outcome_bodies(&outcome).next().is_none() {
            return CommandState::Settled(map_outcome(outcome, |slot| {
                self.count_outcome_slot(session, id, slot)
            }));
        }
        CommandState::SettledWithBodies(map_outcome(outcome, |slot| match slot {
            Identity::Body(body) => {
                self.adjust_body(body, 1);
                ResultSlot::Body(body)
            }
            _ => ResultSlot::Name(self.count_outcome_slot(session, id, slot)),
        }))
    }

    /// Whether the command that has `subscription` created its promise, and so is not a watch.
    pub(super) fn is_call(&mut self, Subscription { promise, index }: Subscription) -> bool {
        index == 0
            && promise.shard == self.shard
            && !promise.is_monitor
            && self.store.get_promise(promise).creator.is_none_or(|creator| creator.is_session())
    }

    pub(super) fn take_pending_reply(
        &mut self,
        session: HolderId,
        id: &CommandId,
    ) -> Option<PendingReply> {
        self.sessions.activities.get_mut(&session)?.pending_replies.remove(id)
    }

    pub(super) fn discard_results(
        &mut self,
        session: HolderId,
        ranges: Vec<Range<u64>>,
    ) -> Result<(), RequestError> {
        check_limit("range_count", ranges.len(), MAX_DISCARD_RANGE_COUNT)
            .map_err(create_invalid_error)?;
        let sequence_end = self.get_sequence_end(session);
        let mut immediate_count = 0;
        for range in ranges {
            let mut sequences = range.start..range.end.min(sequence_end);
            while immediate_count < MAX_IMMEDIATE_DISCARD_COUNT
                && let Some(sequence) = sequences.next_back()
            {
                self.discard_result(session, CommandId::Sequence(sequence));
                immediate_count += 1;
            }
            self.queue_discard(session, sequences);
        }
        Ok(())
    }

    /// Frees the results of `sequences` in the background.
    pub(super) fn queue_discard(&mut self, session: HolderId, sequences: Range<u64>) {
        if !sequences.is_empty() {
            let get_bound = |sequence| (session, CommandId::Sequence(sequence));
            let (start, end) = (get_bound(sequences.start), get_bound(sequences.end));
            let range = KeyRange::from_bounds::<ResultKey>(start, end);
            self.queue_garbage(Garbage::Results(session, range));
        }
    }

    /// Frees a result, pending or not, of an open or closed session.
    pub(crate) fn discard_result(&mut self, session: HolderId, id: CommandId) {
        let Some(result) = self.store.remove(ResultKey(session, id.clone())) else { return };
        if let CommandId::Key(key) = &id {
            self.store.remove(CachedTraceKey(session, key.clone()));
        }
        if let Some(row) = self.store.get_mut(SessionKey(session)) {
            row.result_count -= 1;
            let result_count = row.result_count;
            self.charge_count(session, result_count);
            self.charge_result(session, &id, &result, -1);
        }
        self.adjust_names(session, result.iter_names(), -1);
        result.iter_bodies().for_each(|body| self.adjust_body(body, -1));
        if let Some(alarm) = result.alarm {
            self.cancel_alarm(session, alarm);
            if !matches!(result.state, CommandState::Pending(_)) {
                self.adjust_keyed_uses(session, &result, -1);
            }
        }
        if let CommandState::Pending(subscription) = result.state {
            self.remove_subscription(subscription);
            if let Some(pending) = self.take_pending_reply(session, &id) {
                let error = self.create_discard_error(session, &id);
                self.answer_pending_reply(pending, Response::Refused(error));
            }
        }
    }
}

//! Keeps a session's messages from running after an earlier one to their target was refused.
//!
//! A client puts its numbered messages to one order group in a *chain*, and begins a new chain once its program has
//! read a refusal. Invariant: no message of a chain is admitted after an earlier one was refused. For example, the quota
//! refuses message 7 of the chain that starts at 5. Then 8 and 9 get `PredecessorRefused`, however late they arrive and
//! whatever the quota allows by then. The program reads one of these errors and repeats its call as 10, which starts a chain.
//!
//! A keyed message belongs to a chain too. It leaves no gap, because its successor [waits](super::predecessors) until
//! the client has seen the refusal, and is then resent with `follows_refusal`.

use serde::{Deserialize, Serialize};
use vatwork_abi::LocalName;
use vatwork_types::{
    request::RequestError,
    session::{Command, CommandId, RequestOptions, get_order_group},
};

use super::create_invalid_error;
use crate::{
    Kernel,
    identity::HolderId,
    storage::schema::{GapKey, ResultKey, UnheldGapCountKey},
};

/// Up to this many, a session above its quota still gets a final refusal of a message to a name that it does not hold.
const RESERVED_UNHELD_GAP_COUNT: u64 = 1024;

/// A `PredecessorRefused` that no gap answers is stored as an invalid command with this text, which leaves its key
/// free. Stored rows depend on the text, so it must never change.
pub(super) const PREDECESSOR_REFUSAL: &str = "an earlier message to the target was refused";
/// The same for a message whose key only another shard could look up. It is answered with `UncheckedKey`.
pub(super) const UNCHECKED_PREDECESSOR_REFUSAL: &str =
    "the message was not sent, because an earlier one to its target was refused";

/// The first refused message of a chain. A later chain's replaces it, and is admitted behind all of this one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Gap {
    chain_start: u64,
    sequence: u64,
}

/// A message that belongs to a chain.
#[derive(Clone, Copy)]
pub(super) struct ChainedMessage {
    session: HolderId,
    target: LocalName,
    chain_start: u64,
    sequence: u64,
}

impl ChainedMessage {
    pub fn from_command(
        session: HolderId,
        RequestOptions { chain_start, .. }: RequestOptions,
        id: &CommandId,
        command: &Command,
    ) -> Option<Self> {
        let (&CommandId::Sequence(sequence), 1..) = (id, chain_start) else { return None };
        Some(Self { session, target: command.get_target()?, chain_start, sequence })
    }

    fn get_key(self) -> GapKey {
        get_gap_key(self.session, self.target)
    }
}

fn get_gap_key(session: HolderId, target: LocalName) -> GapKey {
    GapKey(session, get_order_group(target).map_or(0, u32::from))
}

impl Kernel {
    /// Refuses `message` if it is behind a gap. That stores nothing, because the gap answers each resend too.
    pub(super) fn check_chain(
        &mut self,
        message: ChainedMessage,
        predecessor: Option<u64>,
    ) -> Result<(), RequestError> {
        let ChainedMessage { session, chain_start, sequence, .. } = message;
        // The first attempt of a chain's first message, which is every call of a blocking caller, needs no read.
        if sequence == chain_start && !self.is_sequence_admitted(session, sequence) {
            return Ok(());
        }
        let gap = self.store.get(message.get_key()).copied();
        let Some(gap) = gap.filter(|gap| gap.chain_start == chain_start) else { return Ok(()) };
        if sequence > gap.sequence {
            if !self.check_sequence(session, sequence, predecessor)? {
                self.consume_sequence(session, sequence);
            }
            return Err(RequestError::PredecessorRefused);
        }
        let id = CommandId::Sequence(sequence);
        if sequence == gap.sequence && self.store.get(ResultKey(session, id)).is_none() {
            return Err(create_invalid_error(format!(
                "an earlier attempt of sequence={sequence} was refused, as above client_quota_bytes"
            )));
        }
        Ok(())
    }

    /// Whether a numbered message ahead of the keyed `command` was refused, or a later chain has passed it.
    pub(super) fn is_keyed_message_behind_gap(
        &mut self,
        session: HolderId,
        RequestOptions { chain_start, predecessor, .. }: RequestOptions,
        command: &Command,
    ) -> bool {
        let (Some(target), 1.., Some(predecessor @ 1..)) =
            (command.get_target(), chain_start, predecessor)
        else {
            return false;
        };
        self.store.get(get_gap_key(session, target)).is_some_and(|gap| {
            gap.chain_start > chain_start
                || (gap.chain_start == chain_start && gap.sequence <= predecessor)
        })
    }

    /// Whether the gap of `message` may be stored although its client is above the quota.
    pub(super) fn has_room_for_gap(&mut self, message: ChainedMessage) -> bool {
        !self.needs_unheld_gap(message)
            || self.get_unheld_gap_count(message.session) < RESERVED_UNHELD_GAP_COUNT
    }

    /// `message` has been refused for good.
    pub(super) fn record_gap(&mut self, message: ChainedMessage) {
        let ChainedMessage { session, chain_start, sequence, .. } = message;
        if self.needs_unheld_gap(message) {
            *self.store.get_slot(UnheldGapCountKey(session)).get_or_insert(0) += 1;
            self.update_account(session);
        }
        *self.store.get_slot(message.get_key()) = Some(Gap { chain_start, sequence });
    }

    pub(super) fn get_unheld_gap_count(&mut self, session: HolderId) -> u64 {
        self.store.get(UnheldGapCountKey(session)).copied().unwrap_or(0)
    }

    /// A client can invent any number of such targets, so their rows count toward its quota.
    fn needs_unheld_gap(&mut self, message: ChainedMessage) -> bool {
        self.store.get(message.get_key()).is_none()
            && self.get_held_identity(message.session, message.target).is_err()
    }
}

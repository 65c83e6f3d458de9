//! Which of a session's numbered commands are admitted, and which one may be next.
//!
//! All numbers below `Session::next_sequence` are admitted. A command that names its predecessor can
//! be admitted ahead of earlier ones to other targets, and is then marked in a sparse bitmap until
//! `next_sequence` reaches it. See `journal/design/admission.md`.

use vatwork_abi::NameKind;
use vatwork_types::{
    ComponentId, SessionId,
    request::{Principal, RequestError, ShardRequest},
    session::{CommandId, ORDER_GROUP_SHIFT, SessionOperation},
};

use crate::{
    Kernel,
    flow_control::ingress::{Order, Route},
    identity::{HolderId, Identity},
    storage::{
        Key, KeyRange,
        schema::{
            GapKey, ResultKey, SequenceBitsKey, SessionDetailsKey, SessionKey, UnheldGapCountKey,
        },
    },
};

/// The most that a command can be ahead of `next_sequence`. It bounds the size of the bitmap.
const MAX_SEQUENCE_GAP: u64 = 1 << 22;
const WORD_BITS: u64 = u64::BITS as u64;
const ORDER_GROUP_COUNT: u64 = u64::MAX >> ORDER_GROUP_SHIFT;

/// The order group of a session's name for `identity`, or 0 if it has none. Components that share
/// one are merely ordered together. Those of one shard and epoch differ, up to a million.
pub fn compute_order_group(identity: Identity) -> u32 {
    if identity.get_name_kind() != NameKind::Object {
        return 0;
    }
    let get_index = |ComponentId { shard, epoch, counter }| {
        // The multipliers are stored in names, and must never change.
        let origin =
            u64::from(shard.0).wrapping_mul(648_053).wrapping_add(epoch.0.wrapping_mul(400_511));
        origin.wrapping_add(counter)
    };
    (identity.get_component().map_or(0, get_index) % ORDER_GROUP_COUNT) as u32 + 1
}

impl Kernel {
    /// One past the highest admitted sequence number.
    pub(super) fn get_sequence_end(&mut self, session: HolderId) -> u64 {
        let details = self.store.get(SessionDetailsKey(session));
        details
            .map_or(0, |details| details.sequence_end)
            .max(self.get_session(session).next_sequence)
    }

    pub(super) fn is_sequence_admitted(&mut self, session: HolderId, sequence: u64) -> bool {
        sequence < self.get_session(session).next_sequence
            || (sequence < self.get_sequence_end(session)
                && (self.store.get(SequenceBitsKey(session, sequence / WORD_BITS)))
                    .is_some_and(|bits| bits >> (sequence % WORD_BITS) & 1 == 1))
    }

    /// Returns whether the command is admitted already. Fails if it cannot be admitted yet.
    pub(super) fn check_sequence(
        &mut self,
        session: HolderId,
        sequence: u64,
        predecessor: Option<u64>,
    ) -> Result<bool, RequestError> {
        let expected = self.get_session(session).next_sequence;
        if sequence == expected {
            return Ok(false);
        }
        if sequence > 0 && self.is_sequence_admitted(session, sequence) {
            return Ok(true);
        }
        let is_in_order = (expected..expected + MAX_SEQUENCE_GAP).contains(&sequence)
            && predecessor
                .is_some_and(|predecessor| self.is_sequence_admitted(session, predecessor));
        if is_in_order { Ok(false) } else { Err(RequestError::OutOfSequence { expected }) }
    }

    /// [`Self::check_sequence`] must have returned `Ok(false)`.
    pub(super) fn consume_sequence(&mut self, session: HolderId, sequence: u64) {
        let end = self.get_sequence_end(session);
        if sequence > self.get_session(session).next_sequence {
            *self
                .store
                .get_slot(SequenceBitsKey(session, sequence / WORD_BITS))
                .get_or_insert(0) |= 1 << (sequence % WORD_BITS);
            if sequence >= end {
                self.get_session_details_mut(session).sequence_end = sequence + 1;
            }
            return;
        }
        let mut next_sequence = sequence + 1;
        while next_sequence < end {
            let (key, shift) =
                (SequenceBitsKey(session, next_sequence / WORD_BITS), next_sequence % WORD_BITS);
            let bits = self.store.get(key.clone()).map_or(0, |bits| bits >> shift);
            let run_length = u64::from(bits.trailing_ones());
            if run_length == 0 {
                break;
            }
            // The word keeps its stale low bits, which saves a write for each command.
            if bits.unbounded_shr(run_length as u32) == 0 {
                self.store.delete(key);
            }
            next_sequence += run_length;
        }
        self.get_session_mut(session).next_sequence = next_sequence;
    }

    /// Gives up on the commands that were overtaken, and forgets the chains. Their process can no longer send them.
    pub(super) fn close_sequence_gaps(&mut self, session: HolderId) {
        self.delete_session_rows::<GapKey>(session);
        self.store.remove(UnheldGapCountKey(session));
        let end = self.get_sequence_end(session);
        if self.get_session(session).next_sequence != end {
            self.get_session_mut(session).next_sequence = end;
            self.delete_session_rows::<SequenceBitsKey>(session);
        }
    }

    fn delete_session_rows<K: Key>(&mut self, session: HolderId) {
        let mut range = KeyRange::from_prefix::<K>(session);
        while !range.is_empty() {
            for (key, _) in self.store.scan_page::<K>(&mut range, usize::MAX) {
                self.store.delete(key);
            }
        }
    }

    /// Chooses where a request waits. It changes no row, and the choice affects no guarantee:
    /// serving the request checks everything again.
    pub(crate) fn route_request(&mut self, principal: Principal, request: &ShardRequest) -> Route {
        use SessionOperation::{Close, DiscardResults, Fetch, Submit, TakeOver};
        let route = Route { owner: HolderId::KERNEL, target: None, order: Order::Unordered };
        let ShardRequest::Session { session, options, operation } = request else { return route };
        let Some(session) = self.find_own_session(principal, *session) else { return route };
        let order = match operation {
            Submit { id: CommandId::Key(_), .. } => Order::Target,
            Submit { .. } if options.predecessor.is_some() => Order::Target,
            _ if options.predecessor.is_some() => Order::Unordered,
            Submit { id, .. } | Fetch(id) if self.has_command(session, id) => Order::Unordered,
            // If a discard waited, its results would stay until every replica had stored them.
            DiscardResults(ranges)
                if ranges
                    .iter()
                    .all(|range| range.end <= self.get_session(session).next_sequence) =>
            {
                Order::Unordered
            }
            Submit { .. } | Fetch(_) | DiscardResults(_) | TakeOver { .. } | Close => {
                Order::Session
            }
            _ => Order::Unordered,
        };
        let name = match operation {
            Submit { command, .. } if order != Order::Unordered => command.get_target(),
            _ => None,
        };
        let target =
            name.and_then(|name| self.get_held_identity(session, name).ok()?.get_component());
        let owner = target.and_then(|target| self.find_local_holder(target)).unwrap_or(session);
        Route { owner, target, order }
    }

    /// Whether `request` is an operator's, and is not a message to an object or a promise.
    pub(crate) fn is_administration(
        &mut self,
        principal: Principal,
        request: &ShardRequest,
    ) -> bool {
        if principal.is_operator
            && let ShardRequest::Session { session, operation, .. } = request
            && let SessionOperation::Submit { command, .. } = operation
            && let Some(name) = command.get_target()
        {
            let session = self.find_own_session(principal, *session);
            let target = session.and_then(|session| self.get_held_identity(session, name).ok());
            return matches!(target, Some(Identity::Admin(_)));
        }
        principal.is_operator
    }

    fn find_own_session(&mut self, principal: Principal, id: SessionId) -> Option<HolderId> {
        let session = self.find_session(id)?;
        let is_own = self.store.get(SessionKey(session))?.token == principal.token
            || self.store.get(SessionDetailsKey(session))?.client == principal.client;
        is_own.then_some(session)
    }

    fn has_command(&mut self, session: HolderId, id: &CommandId) -> bool {
        match id {
            CommandId::Sequence(sequence) => self.is_sequence_admitted(session, *sequence),
            CommandId::Key(_) => self.store.get(ResultKey(session, id.clone())).is_some(),
        }
    }
}

//! One leader's part in consistent cuts.
//!
//! A capture is a snapshot of the applied state, and a frame is released only after the writes
//! that it depends on are applied. Frames released after a capture carry the cut's ID, and their
//! receiver captures before it accepts them. So no capture holds an effect whose cause is missing
//! from another. Clients carry no such ID, so responses wait until every shard has captured.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use vatwork_storage::{SnapshotReader, StateStore};
use vatwork_types::{
    MonotonicTime, NodeId, ShardId, TokenId,
    backup::{BackupResponse, CutId, CutStep},
    overload::Cause,
    request::{RequestError, Response},
    state_machine::Output,
    token_debts::TokenDebts,
};

use super::Event;

/// Of each token.
const MAX_CUT_COUNT: usize = 8;
/// Sending a chunk delays the other responses on its connection's thread.
const CHUNK_BYTES: usize = 64 << 10;
/// A background thread reads each chunk, which takes long if it follows many deleted rows.
const CHUNK_NOT_READY: RequestError = RequestError::from_overload(Cause::NotReady, 2);
/// Frees the snapshots of a client that has disappeared.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Beyond either limit, the responses are released and the backup has to start again.
const MAX_HOLD_DURATION: Duration = Duration::from_millis(500);
const MAX_HELD_BYTES: usize = 16 << 20;
/// A rate-limited token incurs this multiple of the time for which its cuts hold responses as a
/// debt, so they hold responses for under 2% of the time.
const HOLD_DEBT_FACTOR: u32 = 64;
/// A token with a larger debt can neither prepare a cut nor begin a hold. This is the debt of one
/// whole hold, so one expired attempt delays no other, and it is also the longest wait.
const MAX_DEBT: Duration = MAX_HOLD_DURATION.saturating_mul(HOLD_DEBT_FACTOR);
// Other shards keep their prepared cuts while the client waits for this one.
const _: () = assert!(MAX_DEBT.as_secs() * 3 / 2 < IDLE_TIMEOUT.as_secs());

/// Who sends the steps of a cut.
#[derive(Clone, Copy, Default)]
pub struct CutClient {
    pub token: TokenId,
    pub is_rate_limited: bool,
}

/// Whether a cut holds back the shard's responses.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Hold {
    #[default]
    NotStarted,
    Until(MonotonicTime),
    Resumed,
    Expired,
}

#[derive(Default)]
struct Cut {
    client: CutClient,
    hold: Hold,
    expiry_time: MonotonicTime,
    snapshot: Option<Box<dyn SnapshotReader>>,
    read_count: u64,
    /// The result of the latest read, for a resend.
    last_chunk: Option<Bytes>,
}

pub struct Cuts {
    shard: ShardId,
    state: Arc<dyn StateStore>,
    cuts: BTreeMap<CutId, Cut>,
    held_responses: Vec<Output>,
    held_bytes: usize,
    /// It never moves while a response is held, so overlapping cuts cannot extend that wait.
    latest_hold_deadline: MonotonicTime,
    debts: TokenDebts,
    /// Since when responses are held without that being part of `debts`.
    uncharged_hold_start: Option<MonotonicTime>,
}

impl Cuts {
    pub fn new(shard: ShardId, state: Arc<dyn StateStore>) -> Self {
        let (cuts, held_responses, held_bytes, latest_hold_deadline) = Default::default();
        let (debts, uncharged_hold_start) = Default::default();
        Self {
            shard,
            state,
            cuts,
            held_responses,
            held_bytes,
            latest_hold_deadline,
            debts,
            uncharged_hold_start,
        }
    }

    /// The cuts that precede a frame released now.
    pub fn list_captured_cuts(&self) -> Vec<CutId> {
        self.cuts.iter().filter(|(_, cut)| cut.snapshot.is_some()).map(|(&id, _)| id).collect()
    }

    /// Does nothing unless the cut `id` is prepared and not yet captured.
    pub fn capture_state(&mut self, now: MonotonicTime, id: CutId) {
        if let Some(cut) = self.cuts.get_mut(&id).filter(|cut| cut.snapshot.is_none()) {
            cut.snapshot = Some(self.state.open_snapshot(self.shard));
            if self.held_responses.is_empty() {
                self.latest_hold_deadline = now + MAX_HOLD_DURATION;
            }
            cut.hold = match self.debts.check_debt(now, cut.client.token, MAX_DEBT) {
                _ if self.shard == ShardId::CONTROL => Hold::Resumed,
                Ok(()) => Hold::Until(self.latest_hold_deadline),
                Err(_) => Hold::Expired,
            };
        }
    }

    /// Call this before a hold ends. Time in which no response waits costs nothing.
    fn charge_holds(&mut self, now: MonotonicTime) {
        if let Some(start) = self.uncharged_hold_start {
            let holding_cuts = self
                .cuts
                .values()
                .filter(|cut| cut.client.is_rate_limited && matches!(cut.hold, Hold::Until(_)));
            for token in BTreeSet::from_iter(holding_cuts.map(|cut| cut.client.token)) {
                // A pause of the process is not the token's doing.
                let duration = now.duration_since(start).min(MAX_HOLD_DURATION);
                self.debts.add_debt(now, token, duration * HOLD_DEBT_FACTOR);
            }
        }
        self.uncharged_hold_start = (!self.held_responses.is_empty()).then_some(now);
    }

    fn find_hold_deadline(&self) -> Option<MonotonicTime> {
        let deadlines = self.cuts.values().filter_map(|cut| match cut.hold {
            Hold::Until(deadline) => Some(deadline),
            _ => None,
        });
        deadlines.min()
    }

    /// When `release_responses` is due.
    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        self.held_responses.first().map(|_| self.find_hold_deadline().unwrap_or_default())
    }

    /// Removes the responses from `outputs` if they must wait, or follow one that does.
    pub fn hold_responses(&mut self, outputs: &mut Vec<Output>) {
        if self.held_responses.is_empty() && self.find_hold_deadline().is_none() {
            return;
        }
        self.held_responses.extend(outputs.extract_if(.., |output| {
            let Output::Response { response, .. } = output else { return false };
            let counter = postcard::ser_flavors::Size::default();
            self.held_bytes += postcard::serialize_with_flavor(response, counter).unwrap_or(0);
            true
        }));
    }

    /// Ends the holds that have reached a limit, and releases the responses if none remains.
    pub fn release_responses(&mut self, now: MonotonicTime, events: &mut Vec<Event>) {
        self.charge_holds(now);
        for cut in self.cuts.values_mut() {
            if let Hold::Until(deadline) = cut.hold
                && (deadline <= now || self.held_bytes > MAX_HELD_BYTES)
            {
                cut.hold = Hold::Expired;
            }
        }
        if !self.held_responses.is_empty() && self.find_hold_deadline().is_none() {
            (self.held_bytes, self.uncharged_hold_start) = (0, None);
            let outputs = mem::take(&mut self.held_responses);
            events.push(Event::Released { shard: self.shard, outputs, cuts: Vec::new() });
        }
    }

    pub fn expire_cuts(&mut self, now: MonotonicTime) {
        self.cuts.retain(|_, cut| now < cut.expiry_time);
    }

    /// What outlasts a leadership: the captures that only remain to be read.
    pub fn into_resumed_cuts(mut self) -> Self {
        self.cuts.retain(|_, cut| cut.hold == Hold::Resumed);
        Self { cuts: self.cuts, ..Self::new(self.shard, self.state) }
    }

    pub fn is_empty(&self) -> bool {
        self.cuts.is_empty()
    }

    pub fn contains_cut(&self, shard: ShardId, id: CutId) -> bool {
        self.shard == shard && self.cuts.contains_key(&id)
    }

    pub fn run_step(
        &mut self,
        now: MonotonicTime,
        node: NodeId,
        client: CutClient,
        id: CutId,
        step: CutStep,
    ) -> Result<Response, RequestError> {
        let (shard, token) = (self.shard, client.token);
        if step == CutStep::ObsoletePrepare {
            let message = "this command is too old to read the cluster's stored data; use the \
                           vatwork command of the nodes' release";
            return Err(RequestError::Invalid { message: message.into() });
        }
        self.charge_holds(now);
        if step == CutStep::Prepare && !self.cuts.contains_key(&id) {
            self.debts.check_debt(now, token, MAX_DEBT)?;
            if self.cuts.values().filter(|cut| cut.client.token == token).count() == MAX_CUT_COUNT {
                let message = format!(
                    "token={token} has the maximum cut_count={MAX_CUT_COUNT} in shard={shard}"
                );
                return Err(RequestError::Conflict { message });
            }
            self.cuts.insert(id, Cut { client, ..Cut::default() });
        }
        let cut = self.cuts.get_mut(&id).ok_or_else(|| describe_lost_cut(shard))?;
        cut.expiry_time = now + IDLE_TIMEOUT;
        match step {
            CutStep::Prepare | CutStep::ObsoletePrepare | CutStep::CheckServing => {}
            CutStep::Capture => self.capture_state(now, id),
            CutStep::Resume => match cut.hold {
                Hold::Until(_) | Hold::Resumed => {
                    cut.hold = Hold::Resumed;
                    return Ok(Response::Backup(BackupResponse::Holder(node)));
                }
                Hold::NotStarted | Hold::Expired => return Err(describe_lost_cut(shard)),
            },
            CutStep::Read { chunk_index } => {
                return cut.read_chunk(chunk_index).ok_or_else(|| describe_lost_cut(shard));
            }
            CutStep::Release => drop(self.cuts.remove(&id)),
        }
        Ok(Response::Done)
    }
}

impl Cut {
    /// `None` if the client has not been reading this snapshot, or if its rows are damaged.
    fn read_chunk(&mut self, chunk_index: u64) -> Option<Response> {
        if chunk_index == self.read_count {
            let snapshot = self.snapshot.as_mut()?;
            if !snapshot.prefetch_chunk(CHUNK_BYTES) {
                return (!snapshot.is_damaged()).then_some(Response::Refused(CHUNK_NOT_READY));
            }
            self.last_chunk = snapshot.read_chunk(CHUNK_BYTES);
            self.read_count += 1;
        }
        let chunk = self.last_chunk.clone().map(BackupResponse::Chunk);
        (self.read_count.checked_sub(1) == Some(chunk_index))
            .then(|| chunk.map_or(Response::Done, Response::Backup))
    }
}

pub fn describe_lost_cut(shard: ShardId) -> RequestError {
    let message = format!(
        "shard={shard} has lost the cut: its leader changed during the capture, its node \
         failed or found damaged rows, or the cut expired"
    );
    RequestError::NotFound { message }
}

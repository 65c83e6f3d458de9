//! One leader's part in consistent cuts. See `journal/design/cuts-without-clocks.md`.
//!
//! A capture is a position in the log, and optionally an image of the rows at that position.
//! Invariant: whatever a leader releases after its capture reaches no other group before that
//! group's capture. A frame carries the cut's ID as a *mark*, and its receiver captures before it
//! accepts it. Clients carry no mark, so responses wait for `Resume`, which the command sends once
//! every group has captured. A clock can only end a hold early, and that fails the cut.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    ops::ControlFlow,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use vatwork_control::ClusterOutline;
use vatwork_kernel::CutChecker;
use vatwork_replication::Replicator;
use vatwork_storage::StateStore;
use vatwork_types::{
    MonotonicTime, NodeId, ShardId, TokenId,
    backup::{BackupResponse, CutId, GroupCapture, LogPosition, MAX_HOLD_DURATION},
    overload::Cause,
    request::{ReplyAddress, RequestError, Response},
    state::{Write, WriteSet},
    state_machine::Output,
    token_debts::TokenDebts,
};

use super::chunk_source::ChunkSource;

/// Of each token, with and without an image each.
const MAX_CUT_COUNT: usize = 8;
/// Sending a chunk delays the other responses on its connection's thread.
const CHUNK_BYTES: usize = 64 << 10;
/// Frees the image of a client that has disappeared.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Likewise for a cut without an image that has not been resumed.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A cut without an image is kept for this long after its hold, for a resend.
const LINGER_DURATION: Duration = Duration::from_secs(1);
const MAX_MISSED_CUT_COUNT: usize = 32;

/// Beyond this, as beyond [`MAX_HOLD_DURATION`], the responses are released and the cut fails.
const MAX_HELD_BYTES: usize = 16 << 20;
/// A rate-limited token incurs this multiple of the time for which its cuts hold responses as a
/// debt, so they hold responses for under 2% of the time: 31 ms in every 2 s.
const HOLD_DEBT_FACTOR: u32 = 64;
/// A token with a larger debt can neither create a cut nor begin a hold. This is the debt of one
/// whole hold, and it is also the longest wait.
const MAX_DEBT: Duration = MAX_HOLD_DURATION.saturating_mul(HOLD_DEBT_FACTOR);
// Other shards keep their prepared images while the client waits for this one.
const _: () = assert!(MAX_DEBT.as_secs() < IDLE_TIMEOUT.as_secs());

/// Who sends the steps of a cut.
#[derive(Clone, Copy, Default)]
pub struct CutClient {
    pub token: TokenId,
    pub is_rate_limited: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Prepared,
    /// Captured. The cut fails at `deadline` unless `Resume` has made it complete.
    Holding {
        deadline: MonotonicTime,
        is_complete: bool,
    },
    Finished,
    Failed,
}

#[derive(Default)]
struct Cut {
    client: CutClient,
    has_image: bool,
    phase: Phase,
    expiry_time: MonotonicTime,
    /// The request that waits for the end of the hold.
    reply_to: Option<ReplyAddress>,
    capture: Option<GroupCapture>,
    image: Option<ChunkSource>,
}

pub struct Cuts {
    node: NodeId,
    shard: ShardId,
    state: Arc<dyn StateStore>,
    cuts: BTreeMap<CutId, Cut>,
    /// The latest marks that arrived before their cuts were prepared here.
    missed_cuts: VecDeque<CutId>,
    held_responses: Vec<Output>,
    held_bytes: usize,
    /// It never moves while a response is held, so overlapping cuts cannot extend that wait.
    latest_hold_deadline: MonotonicTime,
    debts: TokenDebts,
    /// Since when responses are held without that being part of `debts`.
    uncharged_hold_start: Option<MonotonicTime>,
}

impl Cuts {
    pub fn new(node: NodeId, shard: ShardId, state: Arc<dyn StateStore>) -> Self {
        let (cuts, missed_cuts, held_responses, held_bytes) = Default::default();
        let (latest_hold_deadline, debts, uncharged_hold_start) = Default::default();
        Self {
            node,
            shard,
            state,
            cuts,
            missed_cuts,
            held_responses,
            held_bytes,
            latest_hold_deadline,
            debts,
            uncharged_hold_start,
        }
    }

    pub fn prepare_cut(
        &mut self,
        now: MonotonicTime,
        client: CutClient,
        id: CutId,
        has_image: bool,
    ) -> Result<(), RequestError> {
        let (shard, token) = (self.shard, client.token);
        if self.cuts.contains_key(&id) {
            return Ok(());
        }
        if self.missed_cuts.contains(&id) {
            return Err(describe_lost_cut(shard));
        }
        self.debts.check_debt(now, token, MAX_DEBT)?;
        let cuts = self.cuts.values();
        let similar_cuts =
            cuts.filter(|cut| (cut.client.token, cut.has_image) == (token, has_image));
        if similar_cuts.count() >= MAX_CUT_COUNT {
            let message =
                format!("token={token} has the maximum cut_count={MAX_CUT_COUNT} in shard={shard}");
            return Err(match has_image {
                true => RequestError::Conflict { message },
                false => RequestError::from_overload(Cause::RateLimit, 100),
            });
        }
        let expiry_time = now + if has_image { IDLE_TIMEOUT } else { PREPARATION_TIMEOUT };
        self.cuts.insert(id, Cut { client, has_image, expiry_time, ..Cut::default() });
        Ok(())
    }

    pub fn is_prepared(&self, id: CutId) -> bool {
        self.cuts.get(&id).is_some_and(|cut| cut.phase == Phase::Prepared)
    }

    /// Captures the cut `id` unless that has happened, and returns its position.
    pub fn begin_hold(
        &mut self,
        now: MonotonicTime,
        id: CutId,
        replicator: &mut Replicator,
    ) -> Result<LogPosition, RequestError> {
        if self.is_prepared(id) {
            self.capture_state(now, id, replicator);
        }
        let capture = self.cuts.get(&id).and_then(|cut| cut.capture.as_ref());
        capture.map(|capture| capture.position).ok_or_else(|| describe_lost_cut(self.shard))
    }

    /// Unless it fails, [`Self::poll_confirmation`] later returns the response. `position` excludes
    /// a capture that a delayed `Hold` has caused after the other groups have resumed.
    pub fn end_hold(
        &mut self,
        now: MonotonicTime,
        position: LogPosition,
        reply_to: ReplyAddress,
    ) -> Result<(), RequestError> {
        let cut = (self.cuts.get_mut(&position.cut))
            .filter(|cut| cut.capture.as_ref().is_some_and(|capture| capture.position == position))
            .ok_or_else(|| describe_lost_cut(self.shard))?;
        if let Phase::Holding { deadline, .. } = cut.phase {
            cut.phase = Phase::Holding { deadline: deadline.min(now), is_complete: true };
        }
        cut.reply_to = Some(reply_to);
        cut.expiry_time = now + if cut.has_image { IDLE_TIMEOUT } else { LINGER_DURATION };
        Ok(())
    }

    /// The cuts that precede a frame released now.
    pub fn list_captured_cuts(&self) -> Vec<CutId> {
        self.cuts.iter().filter(|(_, cut)| cut.capture.is_some()).map(|(&id, _)| id).collect()
    }

    /// Call this before the machine gets a frame with the marks `ids`.
    pub fn handle_marks(&mut self, now: MonotonicTime, ids: &[CutId], replicator: &mut Replicator) {
        for &id in ids {
            if self.is_prepared(id) {
                self.capture_state(now, id, replicator);
            } else if !self.cuts.contains_key(&id) && !self.missed_cuts.contains(&id) {
                self.missed_cuts.truncate(MAX_MISSED_CUT_COUNT - 1);
                self.missed_cuts.push_front(id);
            }
        }
    }

    fn capture_state(&mut self, now: MonotonicTime, id: CutId, replicator: &mut Replicator) {
        if self.held_responses.is_empty() {
            self.latest_hold_deadline = now + MAX_HOLD_DURATION;
        }
        let position =
            replicator.mark_applied_position(self.shard, id).expect("a leader has a replica");
        let summary = self.read_summary();
        let cut = self.cuts.get_mut(&id).expect("the caller found the cut");
        cut.capture = Some(GroupCapture { holder: self.node, position, summary, outage: None });
        cut.image = cut
            .has_image
            .then(|| ChunkSource::new(self.state.open_snapshot(self.shard), CHUNK_BYTES));
        let deadline = match self.debts.check_debt(now, cut.client.token, MAX_DEBT) {
            Ok(()) => self.latest_hold_deadline,
            Err(_) => now,
        };
        cut.phase = Phase::Holding { deadline, is_complete: false };
    }

    fn read_summary(&self) -> Bytes {
        let prefixes = match self.shard {
            ShardId::CONTROL => ClusterOutline::KEY_PREFIXES,
            _ => CutChecker::KEY_PREFIXES,
        };
        let (reader, mut summary) = (self.state.create_reader(self.shard), WriteSet::default());
        for prefix in prefixes {
            let (last_byte, leading_bytes) = prefix.split_last().expect("a prefix is not empty");
            reader.scan(prefix, &[leading_bytes, &[last_byte + 1]].concat(), &mut |key, value| {
                summary.push(Write::Put { key, value });
                ControlFlow::Continue(())
            });
        }
        summary.into_bytes()
    }

    /// Call this before a hold ends. Time in which no response waits costs nothing.
    fn charge_holds(&mut self, now: MonotonicTime) {
        if let Some(start) = self.uncharged_hold_start {
            let holding_cuts = self.cuts.values().filter_map(|cut| match cut.phase {
                Phase::Holding { deadline, .. } if cut.client.is_rate_limited => {
                    Some((cut.client.token, deadline))
                }
                _ => None,
            });
            // The last deadline of a token counts. A pause of the process beyond it does not.
            for (token, deadline) in BTreeMap::from_iter(BTreeSet::from_iter(holding_cuts)) {
                let duration = now.min(deadline).duration_since(start);
                self.debts.add_debt(now, token, duration * HOLD_DEBT_FACTOR);
            }
        }
        self.uncharged_hold_start = (!self.held_responses.is_empty()).then_some(now);
    }

    /// A token that waits this long keeps half of [`MAX_DEBT`] for attempts that fail. Otherwise
    /// the shards that accept an attempt could stay in debt while the others refuse it.
    pub fn get_throttle_duration(&self, now: MonotonicTime, token: TokenId) -> Duration {
        self.debts.get_debt(now, token).saturating_sub(MAX_DEBT / 2)
    }

    pub fn is_holding(&self) -> bool {
        self.cuts.values().any(|cut| matches!(cut.phase, Phase::Holding { .. }))
    }

    /// When a hold ends, or a confirmation is due.
    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        let deadlines = self.cuts.values().filter_map(|cut| match cut.phase {
            Phase::Prepared => None,
            Phase::Holding { deadline, .. } => Some(deadline),
            Phase::Finished | Phase::Failed => cut.reply_to.map(|_| MonotonicTime::default()),
        });
        deadlines.min()
    }

    /// Removes the responses from `outputs` if they must wait.
    pub fn hold_responses(&mut self, now: MonotonicTime, outputs: &mut Vec<Output>) {
        if !self.is_holding() {
            return;
        }
        self.held_responses.extend(outputs.extract_if(.., |output| {
            let Output::Response { response, .. } = output else { return false };
            let counter = postcard::ser_flavors::Size::default();
            self.held_bytes += postcard::serialize_with_flavor(response, counter).unwrap_or(0);
            true
        }));
        self.charge_holds(now);
    }

    /// Ends the holds that are due or have reached a limit. Returns the responses if none remains.
    pub fn release_responses(&mut self, now: MonotonicTime) -> Vec<Output> {
        self.charge_holds(now);
        for cut in self.cuts.values_mut() {
            let Phase::Holding { deadline, is_complete } = cut.phase else { continue };
            if deadline <= now && is_complete {
                cut.phase = Phase::Finished;
            } else if deadline <= now || self.held_bytes > MAX_HELD_BYTES {
                cut.phase = Phase::Failed;
            }
        }
        if self.is_holding() {
            return Vec::new();
        }
        (self.held_bytes, self.uncharged_hold_start) = (0, None);
        mem::take(&mut self.held_responses)
    }

    /// The response to a capture whose hold has ended. It must wait for a commit.
    pub fn poll_confirmation(&mut self) -> Option<(ReplyAddress, Response)> {
        let ended_cuts = self.cuts.values_mut();
        let mut ended_cuts =
            ended_cuts.filter(|cut| matches!(cut.phase, Phase::Finished | Phase::Failed));
        let (reply_to, cut) = ended_cuts.find_map(|cut| Some((cut.reply_to.take()?, cut)))?;
        let response = match cut.capture.clone().filter(|_| cut.phase == Phase::Finished) {
            Some(capture) => Response::Backup(BackupResponse::Captured(Box::new(capture))),
            None => {
                let shard = self.shard;
                let message = format!(
                    "shard={shard} reached a limit on holding its responses before every other \
                     group had captured"
                );
                Response::Refused(RequestError::NotFound { message })
            }
        };
        Some((reply_to, response))
    }

    pub fn read_image(
        &mut self,
        now: MonotonicTime,
        id: CutId,
        chunk_index: u64,
    ) -> Result<Response, RequestError> {
        let cut = self.cuts.get_mut(&id).filter(|cut| cut.phase == Phase::Finished);
        let response = cut.and_then(|cut| {
            let image = cut.image.as_mut().filter(|image| image.has_chunk(chunk_index))?;
            cut.expiry_time = now + IDLE_TIMEOUT;
            image.read_chunk(chunk_index).ok()
        });
        response.ok_or_else(|| describe_lost_cut(self.shard))
    }

    /// The cut itself remains until its hold has ended and its client has been answered.
    pub fn release_cut(&mut self, now: MonotonicTime, id: CutId) {
        if let Some(cut) = self.cuts.get_mut(&id) {
            if let Phase::Holding { deadline, .. } = &mut cut.phase {
                *deadline = now.min(*deadline);
            }
            (cut.has_image, cut.image, cut.expiry_time) = Default::default();
        }
        self.expire_cuts(MonotonicTime::default());
    }

    pub fn expire_cuts(&mut self, now: MonotonicTime) {
        self.cuts.retain(|_, cut| {
            now < cut.expiry_time
                || cut.reply_to.is_some()
                || matches!(cut.phase, Phase::Holding { .. })
        });
    }

    /// What outlasts a leadership: the images that only remain to be read.
    pub fn into_images(mut self) -> Self {
        self.cuts.retain(|_, cut| {
            cut.phase == Phase::Finished && cut.image.is_some() && cut.reply_to.is_none()
        });
        Self { cuts: self.cuts, ..Self::new(self.node, self.shard, self.state) }
    }

    pub fn is_empty(&self) -> bool {
        self.cuts.is_empty()
    }

    pub fn contains_cut(&self, shard: ShardId, id: CutId) -> bool {
        self.shard == shard && self.cuts.contains_key(&id)
    }
}

pub fn describe_lost_cut(shard: ShardId) -> RequestError {
    let message = format!(
        "shard={shard} has lost the cut: its leader changed during the capture, its node \
         failed or found damaged rows, or the cut expired"
    );
    RequestError::NotFound { message }
}

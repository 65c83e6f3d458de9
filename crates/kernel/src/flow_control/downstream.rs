//! Carries the refusal by an inner queue to the calls whose work waits there.
//!
//! A component's message is never refused. Its [`Trace`] names the [`EntryPoint`] of the client's call that has caused
//! it, through any number of components, spawns, handlers and timers. If admission would have refused the message, the
//! entry point's shard gets the refusal, and applies it to further calls until the queue is short again.
//!
//! A hub in shard 1 spawns a contract in shard 2, which calls an account in shard 3.
//!
//! 1. The account's inbox is overloaded, and would delay the next message by 250 ms.
//! 2. Shard 3 tells shard 1 that it refuses for 150 ms. From now on, the traces of shard 1 name their methods.
//! 3. The next trade reaches the account, so shard 3 tells shard 1 that the hub's method does.
//! 4. Shard 1 refuses that method. For [`ROUTE_LIFETIME`], so it does whenever the queue refuses any entry point.
//!
//! A queue also reports an excessive delay that is no overload yet. [`super::pending_calls`] decides whether that refuses.
//!
//! A call from before step 2 closes no method. It may have started a batch that no further call adds to.
//! All state except the traces is volatile. See `journal/design/entry-points.md`.

use std::{hash::Hash, time::Duration};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use vatwork_types::{ComponentId, MonotonicTime, ShardId, TraceId, overload::MAX_QUEUE_DELAY};

use super::{admission::Refusal, pending_calls::PendingCalls, pruning::Pruner};
use crate::{
    identity::{Identity, Sender},
    storage::routes::Routes,
    tuning::{MAX_REFUSAL_DURATION, ROUTE_LIFETIME},
};

/// For one entry point. Further queues replace those that it reached longest ago.
const MAX_QUEUE_COUNT: usize = 16;
/// For how long traces name their methods after the report of a delay that is no overload.
const DELAY_REPORT_LIFETIME: Duration = Duration::from_millis(250);

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = rustc_hash::FxHasher::default();
    value.hash(&mut hasher);
    std::hash::Hasher::finish(&hasher)
}

/// The calls that admission decides about together: those of one shard's sessions to one method of one component.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EntryPoint {
    pub shard: ShardId,
    /// 0 if the shard had no recent refusal when it admitted the call.
    hash: u32,
}

/// What a client's call passes on to all the work that it causes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
pub struct Trace {
    pub id: TraceId,
    /// `None` for administration, for a message to a promise, and in the rows of format versions 1 to 3.
    pub entry_point: Option<EntryPoint>,
    /// The work has passed through the backlog of a burst or a stall, so later queues do not count it as growth.
    pub is_late: bool,
}

/// In the encoding of a [`Trace`]. It is the highest bit of the shard, which no `ShardId` uses.
const LATE_BIT: u128 = 1 << 95;

impl From<TraceId> for Trace {
    fn from(id: TraceId) -> Self {
        Self { id, entry_point: None, is_late: false }
    }
}

/// Without an entry point, the variable-length encoding is that of the `TraceId`.
impl From<Trace> for u128 {
    fn from(Trace { id, entry_point, is_late }: Trace) -> Self {
        let (shard, hash) = entry_point.map_or((0, 0), |point| (point.shard.0, point.hash));
        (Self::from(is_late) * LATE_BIT)
            | Self::from(hash) << 96
            | Self::from(shard) << 64
            | Self::from(id.0)
    }
}

impl From<u128> for Trace {
    fn from(bits: u128) -> Self {
        let (shard, hash) = (ShardId(((bits & !LATE_BIT) >> 64) as u32), (bits >> 96) as u32);
        let entry_point = (shard != ShardId::CONTROL).then_some(EntryPoint { shard, hash });
        Self { id: TraceId(bits as u64), entry_point, is_late: bits & LATE_BIT != 0 }
    }
}

/// A queue of any shard, or one of its lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QueueId(u64);

impl QueueId {
    pub fn new(shard: ShardId, key: impl Hash) -> Self {
        Self(compute_hash((shard, key)))
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Report {
    pub refusal: Refusal,
    /// Otherwise the delay is excessive, but may be that of a burst.
    pub is_overloaded: bool,
}

#[derive(Default)]
pub struct Downstream {
    /// The last report of each queue, and when that ends.
    reports: FxHashMap<QueueId, (Report, MonotonicTime)>,
    report_pruner: Pruner,
    /// The queues that have reported each entry point's work, and when they last did.
    routes: FxHashMap<EntryPoint, Vec<(QueueId, MonotonicTime)>>,
    route_pruner: Pruner,
    /// Until then, traces name their methods. `None` while all else is empty.
    expiry: Option<MonotonicTime>,
    pub pending_calls: PendingCalls,
}

fn is_recent(time: MonotonicTime, now: MonotonicTime) -> bool {
    now.duration_since(time) < ROUTE_LIFETIME
}

impl Downstream {
    /// For a message of `session`. Each session has its own lane at a remote target, and so its own entry point.
    pub fn create_trace(
        &mut self,
        (id, session): (TraceId, Sender),
        (target, method): (Identity, &str),
        routes: &Routes,
        now: MonotonicTime,
    ) -> Trace {
        if self.expiry.is_some_and(|expiry| expiry <= now) {
            *self = Self::default();
        }
        let Identity::Object(object) = target else { return id.into() };
        let lane = Some(session.holder).filter(|_| {
            target.get_component().map(|owner| routes.get_host(owner)) != Some(session.shard)
        });
        let hash = self.expiry.map_or(0, |_| compute_hash((object.owner, method, lane)) as u32 | 1);
        Trace { id, entry_point: Some(EntryPoint { shard: session.shard, hash }), is_late: false }
    }

    pub fn record_report(
        &mut self,
        (entry_point, queue): (EntryPoint, QueueId),
        report: Report,
        now: MonotonicTime,
    ) {
        let lifetime = if report.is_overloaded { ROUTE_LIFETIME } else { DELAY_REPORT_LIFETIME };
        self.expiry = self.expiry.max(Some(now + lifetime));
        self.report_pruner.prune_map(&mut self.reports, |(_, end)| *end <= now);
        // The prediction can be too long, and only a further call measures the queue again.
        let end = now + report.refusal.duration.min(MAX_REFUSAL_DURATION) / 2;
        self.reports.insert(queue, (report, end));
        if entry_point.hash == 0 {
            return;
        }
        self.route_pruner.prune_map(&mut self.routes, |queues| {
            queues.last().is_none_or(|(_, time)| !is_recent(*time, now))
        });
        let queues = self.routes.entry(entry_point).or_default();
        queues.retain(|(known, _)| *known != queue);
        queues.drain(..(queues.len() + 1).saturating_sub(MAX_QUEUE_COUNT));
        queues.push((queue, now));
    }

    /// The longest refusal of a call through `entry_point` to `target`, which has `count_requests()` at the ingress.
    /// `applies` selects the refusals that concern the call's session.
    pub fn find_refusal(
        &mut self,
        (entry_point, target): (Option<EntryPoint>, ComponentId),
        count_requests: impl FnOnce() -> u64,
        applies: impl Fn(&Refusal) -> bool,
        now: MonotonicTime,
    ) -> Option<Refusal> {
        self.expiry?;
        let queues = entry_point.and_then(|point| self.routes.get(&point));
        let last_report = queues.and_then(|queues| queues.last());
        let has_report = last_report.is_some_and(|(_, time)| now < *time + MAX_QUEUE_DELAY);
        let reports = self.iter_reports(entry_point, now);
        let longest_refusal = reports.map(|(report, _)| report.refusal.duration).max();
        let delay = has_report.then(|| MAX_QUEUE_DELAY + longest_refusal.unwrap_or_default());
        let is_overloaded = self.pending_calls.judge_backlog(target, count_requests(), delay, now);
        let (report, end) = (self.iter_reports(entry_point, now))
            .filter(|(report, _)| {
                (report.is_overloaded || is_overloaded) && applies(&report.refusal)
            })
            .max_by_key(|(_, end)| *end)?;
        Some(Refusal { duration: end.duration_since(now), ..report.refusal })
    }

    /// A call to `target` was refused for a queue's delay. The next queue that limits such calls need not be observed.
    pub fn record_refusal(&mut self, target: ComponentId, now: MonotonicTime) {
        if let Some(expiry) = &mut self.expiry {
            *expiry = now + ROUTE_LIFETIME;
            self.pending_calls.record_refusal(target, now);
        }
    }

    /// Yields the unexpired reports of the queues that `entry_point` reaches, and when they end.
    fn iter_reports(
        &self,
        entry_point: Option<EntryPoint>,
        now: MonotonicTime,
    ) -> impl Iterator<Item = (Report, MonotonicTime)> {
        let Self { routes, reports, .. } = self;
        let queues = entry_point.and_then(|point| routes.get(&point)).into_iter().flatten();
        (queues.filter(move |(_, time)| is_recent(*time, now)))
            .filter_map(move |(queue, _)| reports.get(queue).copied().filter(|(_, end)| now < *end))
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::overload::{Cause, Overload};

    use super::*;
    use crate::storage::encode;

    fn create_entry_point(hash: u32) -> EntryPoint {
        EntryPoint { shard: ShardId(80), hash }
    }

    #[test]
    fn refusal_applies_to_each_entry_point_that_has_recently_reached_its_queue() {
        let mut downstream = Downstream::default();
        let overload = Overload::from_cause(Cause::DownstreamQueue);
        let refusal = Refusal { overload, duration: Duration::from_millis(100) };
        for (hash, queue, time_ms) in [(1, 1, 0), (2, 1, 5000), (3, 2, 9000), (4, 1, 10_000)] {
            let key = (create_entry_point(hash), QueueId(queue));
            let report = Report { refusal, is_overloaded: true };
            downstream.record_report(key, report, MonotonicTime(1000 * time_ms));
        }
        let list_durations_ms = |time_ms: u64| {
            [1, 2, 3, 4].map(|hash| {
                let (entry_point, now) = (create_entry_point(hash), MonotonicTime(1000 * time_ms));
                let reports = downstream.iter_reports(Some(entry_point), now);
                reports.map(|(_, end)| end.duration_since(now).as_millis()).sum::<u128>()
            })
        };
        assert_eq!(list_durations_ms(10_020), [0, 30, 0, 30]);
        assert_eq!(list_durations_ms(10_050), [0; 4]);
        let session = Sender { shard: ShardId(80), holder: crate::identity::HolderId::KERNEL };
        let call = (Identity::from_root(session.to_component()), "add");
        let hashes = [19_999_999, 20_000_000].map(|time_us| {
            let trace = downstream.create_trace(
                (TraceId(1), session),
                call,
                &Routes::default(),
                MonotonicTime(time_us),
            );
            trace.entry_point.unwrap().hash
        });
        assert!(hashes[0] != 0 && hashes[1] == 0);
        assert!(downstream.routes.is_empty() && downstream.reports.is_empty());
    }

    #[test]
    fn trace_keeps_its_entry_point_and_reads_a_stored_trace_id() {
        let id = TraceId(u64::MAX);
        for is_late in [false, true] {
            let trace = Trace { id, entry_point: Some(create_entry_point(u32::MAX)), is_late };
            assert_eq!(postcard::from_bytes(&encode(&trace)), Ok(trace));
        }
        assert_eq!(postcard::from_bytes(&encode(&id)), Ok(Trace::from(id)));
    }
}

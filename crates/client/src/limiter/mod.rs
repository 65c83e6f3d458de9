//! Refuses a session's excess messages before they are numbered or sent, which costs no node
//! anything.
//!
//! There is no limit on unanswered messages until a sign of overload. Each sign cuts the limit, and
//! it grows back with time. Both limits reserve capacity for others: one user can take only
//! as much as remains free. See `journal/load-shedding.md`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;
use vatwork_abi::LocalName;
use vatwork_types::{
    MonotonicTime,
    burst::{DelaySeries, MAX_BURST_DURATION},
};

use crate::{Error, Result};

/// For the unacknowledged messages of all of a client's sessions.
const MAX_UNACKNOWLEDGED_BYTES: usize = 128 << 20;
/// Added to the size of a message's arguments. It exceeds the real overhead, so that it also bounds
/// the backlog of small messages that builds up before the first sign of overload.
const MESSAGE_OVERHEAD_BYTES: usize = 4096;
const MIN_LIMIT: f64 = 8.0;
const REDUCTION_FACTOR: f64 = 0.75;
/// Signs of overload lag, so those within this time count as one.
const MIN_REDUCTION_INTERVAL: Duration = Duration::from_millis(100);
const LIMIT_DOUBLING_TIME: Duration = Duration::from_secs(1);
/// A message counts for one to two generations. Subscriptions stay unanswered far longer.
const GENERATION_DURATION: Duration = Duration::from_secs(2);
/// An ack is excessively delayed if it takes this much longer than the session's fastest.
const MAX_ACK_DELAY: Duration = Duration::from_millis(150);
/// A session with a smaller backlog does not cause such a delay.
const MIN_BACKLOG_BYTES: usize = 1 << 20;
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The unanswered messages that were submitted in one period.
#[derive(Default)]
struct Generation {
    total_count: usize,
    target_counts: FxHashMap<LocalName, usize>,
}

struct LimiterState {
    /// The current one, then the previous one.
    generations: [Generation; 2],
    generation_number: usize,
    generation_start: Instant,
    unacknowledged_bytes: usize,
    min_ack_latency: Duration,
    /// When the limit was last cut, and to what.
    reduction: Option<(Instant, f64)>,
    created_at: Instant,
    ack_delays: DelaySeries,
}

impl LimiterState {
    fn get_limit(&self, now: Instant) -> f64 {
        self.reduction.map_or(f64::INFINITY, |(reduced_at, limit)| {
            limit * (now - reduced_at).div_duration_f64(LIMIT_DOUBLING_TIME).exp2()
        })
    }

    fn count_messages(&self) -> usize {
        self.generations.iter().map(|generation| generation.total_count).sum()
    }

    fn count_messages_to(&self, target: LocalName) -> usize {
        self.generations.iter().filter_map(|generation| generation.target_counts.get(&target)).sum()
    }

    fn advance_generations(&mut self, now: Instant) {
        let elapsed_count = (now - self.generation_start).as_secs() / GENERATION_DURATION.as_secs();
        for _ in 0..elapsed_count.min(2) {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
            self.generation_number += 1;
            self.generation_start = now;
        }
    }
}

pub(crate) struct Limiter {
    state: Mutex<LimiterState>,
    /// The sum of `unacknowledged_bytes` over the client's sessions.
    client_bytes: Arc<AtomicUsize>,
}

impl Limiter {
    pub fn new(now: Instant, client_bytes: Arc<AtomicUsize>) -> Arc<Self> {
        let state = LimiterState {
            generations: Default::default(),
            generation_number: 0,
            generation_start: now,
            unacknowledged_bytes: 0,
            min_ack_latency: Duration::MAX,
            reduction: None,
            created_at: now,
            ack_delays: DelaySeries::default(),
        };
        Arc::new(Self { state: Mutex::new(state), client_bytes })
    }

    /// Fails with [`Error::Overloaded`] if a message to `target` would exceed a limit.
    pub fn acquire_permit(
        self: &Arc<Self>,
        now: Instant,
        target: LocalName,
        argument_bytes: usize,
    ) -> Result<Permit> {
        let mut state = self.state.lock();
        state.advance_generations(now);
        let weighted_count = state.count_messages() + state.count_messages_to(target);
        let weighted_bytes = self.client_bytes.load(Relaxed) + state.unacknowledged_bytes;
        if weighted_count as f64 >= state.get_limit(now)
            || weighted_bytes >= MAX_UNACKNOWLEDGED_BYTES
        {
            return Err(Error::Overloaded {
                retry_after: RETRY_DELAY,
                overload: crate::Overload::from_cause(crate::Cause::ClientQueue),
            });
        }
        let byte_count = MESSAGE_OVERHEAD_BYTES + argument_bytes;
        state.unacknowledged_bytes += byte_count;
        self.client_bytes.fetch_add(byte_count, Relaxed);
        state.generations[0].total_count += 1;
        *state.generations[0].target_counts.entry(target).or_default() += 1;
        let (limiter, generation_number) = (self.clone(), state.generation_number);
        Ok(Permit {
            limiter,
            target,
            generation_number,
            issued_at: now,
            weighted_count,
            byte_count,
        })
    }
}

/// Counts one message until it is dropped.
pub(crate) struct Permit {
    limiter: Arc<Limiter>,
    target: LocalName,
    generation_number: usize,
    issued_at: Instant,
    /// What counted toward the limit at `issued_at`.
    weighted_count: usize,
    /// 0 once the message is acknowledged.
    byte_count: usize,
}

impl Permit {
    pub fn release_bytes(&mut self) {
        let byte_count = std::mem::take(&mut self.byte_count);
        self.limiter.state.lock().unacknowledged_bytes -= byte_count;
        self.limiter.client_bytes.fetch_sub(byte_count, Relaxed);
    }

    /// The shard has refused the message. One that predates the last reduction says nothing new.
    pub fn report_overload(&self, now: Instant) {
        let mut state = self.limiter.state.lock();
        if state.reduction.is_none_or(|(reduced_at, _)| {
            self.issued_at > reduced_at && now >= reduced_at + MIN_REDUCTION_INTERVAL
        }) {
            let weighted_count = state.count_messages() + state.count_messages_to(self.target);
            let limit = state.get_limit(now).min(weighted_count as f64) * REDUCTION_FACTOR;
            state.reduction = Some((now, limit.max(MIN_LIMIT)));
        }
    }

    /// The message is acknowledged. If the window, the network or the gateway is the bottleneck,
    /// the shard sees no queue, and this delay is the only sign of overload.
    pub fn report_ack(&self, now: Instant) {
        let mut state = self.limiter.state.lock();
        let latency = now - self.issued_at;
        state.min_ack_latency = state.min_ack_latency.min(latency);
        let target_latency = state.min_ack_latency + MAX_ACK_DELAY;
        if latency <= target_latency || state.unacknowledged_bytes < MIN_BACKLOG_BYTES {
            state.ack_delays.end_burst();
            return;
        }
        let age = now - state.created_at;
        if state.ack_delays.record_delay(MonotonicTime::default() + age, age, MAX_BURST_DURATION) {
            // Latency is proportional to the backlog, so this limit would have met the target.
            let factor = target_latency.div_duration_f64(latency);
            let limit = (self.weighted_count as f64 * factor).max(MIN_LIMIT);
            if limit < state.get_limit(now) {
                state.reduction = Some((now, limit));
            }
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.release_bytes();
        let mut state = self.limiter.state.lock();
        let age = state.generation_number - self.generation_number;
        if let Some(generation) = state.generations.get_mut(age) {
            generation.total_count -= 1;
            *generation.target_counts.get_mut(&self.target).expect("the permit was counted") -= 1;
        }
    }
}

#[cfg(test)]
mod tests;

//! The client's one congestion control: a window for each method of each target of a session.
//!
//! A window has no limit until a sign of overload. Each sign cuts the limit. Prompt answers raise it
//! and soon remove it, and so, more slowly, does time.
//! A session that sheds load refuses the excess before it is numbered or sent, which costs no
//! node anything. Any other session delays it. See `journal/design/admission.md`.

use std::{
    hash::BuildHasher,
    num::NonZeroU32,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::time::Instant;
use vatwork_abi::LocalName;
use vatwork_types::{
    MonotonicTime,
    overload::{Cause, MAX_QUEUE_DELAY, Overload, OverloadDetector},
    session::get_order_group,
    stall::StallDetector,
};

use crate::{Error, Result};

/// For the unacknowledged messages of all of a client's sessions that shed load. A window can take
/// only as many bytes as remain free, so it leaves some for the others.
const MAX_UNACKNOWLEDGED_BYTES: usize = 128 << 20;
/// The same for its other sessions, whose messages are meant to wait.
const MAX_WAITING_BYTES: usize = 1 << 30;
/// Added to the size of a message's arguments.
const MESSAGE_OVERHEAD_BYTES: usize = 2048;
const MIN_LIMIT: f64 = 1.0;
const REDUCTION_FACTOR: f64 = 0.75;
/// A limit is multiplied by `2^(t^2)` at `t` seconds after the last sign, so after this long it is void.
const LIMIT_LIFETIME: Duration = Duration::from_secs(5);
/// From this long after the last sign, prompt answers that have hardly waited in a queue remove the limit.
const RECOVERY_TIME: Duration = Duration::from_millis(250);
const MAX_RECOVERED_QUEUE_DELAY: Duration = Duration::from_millis(25);
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(50);
const MIN_PRUNED_WINDOW_COUNT: usize = 64;
const CLIENT_OVERLOAD: Overload = Overload::from_cause(Cause::ClientQueue);

/// The target's order group, and the hash of the method.
type WindowKey = (Option<NonZeroU32>, u64);

/// The windows of one session.
pub(crate) struct Windows {
    sheds_load: bool,
    /// The sum of `unacknowledged_bytes` over the client's windows with this `sheds_load`.
    client_bytes: Arc<AtomicUsize>,
    table: Mutex<WindowTable>,
}

#[derive(Default)]
struct WindowTable {
    windows: FxHashMap<WindowKey, Arc<Window>>,
    /// The number of windows that the last pruning kept.
    retained_count: usize,
}

struct Window {
    sheds_load: bool,
    client_bytes: Arc<AtomicUsize>,
    created_at: Instant,
    state: Mutex<WindowState>,
}

#[derive(Default)]
struct WindowState {
    unanswered_count: usize,
    /// Of those, the ones that wait for their first attempt. `detector` judges that queue.
    unsent_count: u64,
    unacknowledged_bytes: usize,
    detector: OverloadDetector,
    stalls: StallDetector,
    /// Of any answer. What another answer takes longer, it has waited in a queue.
    min_latency: Option<Duration>,
    /// Over about as many answers as were outstanding together, since single ones can miss the slowest queue.
    mean_latency_s: f64,
    reduction: Option<Reduction>,
}

#[derive(Clone, Copy)]
struct Reduction {
    time: Instant,
    limit: f64,
    /// The limit grows only from the last sign of overload on, so not while a backlog drains.
    growth_start: Instant,
    /// The highest limit that the answers to messages since `growth_start` have shown to be safe.
    confirmed_limit: f64,
    overload: Overload,
}

impl WindowState {
    fn get_limit(&self, now: Instant) -> f64 {
        let Some(Reduction { limit, growth_start, confirmed_limit, .. }) = self.reduction else {
            return f64::INFINITY;
        };
        match now - growth_start {
            age if age < LIMIT_LIFETIME => {
                confirmed_limit.max(limit * age.as_secs_f64().powi(2).exp2())
            }
            _ => f64::INFINITY,
        }
    }
}

impl Window {
    fn convert_time(&self, now: Instant) -> MonotonicTime {
        MonotonicTime::default() + (now - self.created_at)
    }
}

impl Windows {
    pub fn new(sheds_load: bool, client_bytes: Arc<AtomicUsize>) -> Self {
        Self { sheds_load, client_bytes, table: Mutex::default() }
    }

    pub fn sheds_load(&self) -> bool {
        self.sheds_load
    }

    fn get_window(&self, now: Instant, key: WindowKey) -> Arc<Window> {
        let WindowTable { windows, retained_count } = &mut *self.table.lock();
        if windows.len() > (2 * *retained_count).max(MIN_PRUNED_WINDOW_COUNT) {
            windows.retain(|_, window| {
                Arc::strong_count(window) > 1 || window.state.lock().get_limit(now).is_finite()
            });
            *retained_count = windows.len();
        }
        let create_window = || {
            let (sheds_load, client_bytes) = (self.sheds_load, self.client_bytes.clone());
            Arc::new(Window { sheds_load, client_bytes, created_at: now, state: Mutex::default() })
        };
        windows.entry(key).or_insert_with(create_window).clone()
    }

    /// Fails with [`Error::Overloaded`] if the message exceeds the client's memory or, in a session
    /// that sheds load, the window's limit.
    pub fn acquire_permit(
        &self,
        now: Instant,
        target: LocalName,
        method: &str,
        argument_bytes: usize,
    ) -> Result<Permit> {
        let window =
            self.get_window(now, (get_order_group(target), FxBuildHasher.hash_one(method)));
        let mut state = window.state.lock();
        let refuse = |overload| Err(Error::Overloaded { retry_after: RETRY_DELAY, overload });
        if let Some(reduction) = state.reduction
            && self.sheds_load
            && state.unanswered_count as f64 >= state.get_limit(now)
        {
            return refuse(reduction.overload);
        }
        let max_bytes = if self.sheds_load { MAX_UNACKNOWLEDGED_BYTES } else { MAX_WAITING_BYTES };
        if self.client_bytes.load(Relaxed) + state.unacknowledged_bytes >= max_bytes {
            return refuse(CLIENT_OVERLOAD);
        }
        let byte_count = MESSAGE_OVERHEAD_BYTES + argument_bytes;
        state.unacknowledged_bytes += byte_count;
        self.client_bytes.fetch_add(byte_count, Relaxed);
        state.unanswered_count += 1;
        state.unsent_count += 1;
        state.stalls.record_input(window.convert_time(now));
        let position = state.unanswered_count;
        drop(state);
        Ok(Permit { window, entered_at: now, position, byte_count, is_sent: false })
    }
}

/// Counts one message until it is dropped.
pub(crate) struct Permit {
    window: Arc<Window>,
    /// When the window last let the message pass: at its submission if the session sheds load, and
    /// otherwise at each attempt.
    entered_at: Instant,
    /// The window's unanswered messages at the submission, this one included, up to the limit at `entered_at`.
    position: usize,
    /// 0 once the message is acknowledged.
    byte_count: usize,
    is_sent: bool,
}

impl Permit {
    pub fn sheds_load(&self) -> bool {
        self.window.sheds_load
    }

    /// Whether the message may join `in_flight_count` unacknowledged attempts to its target.
    pub fn can_send(&self, now: Instant, in_flight_count: usize) -> bool {
        self.sheds_load() || (in_flight_count as f64) < self.window.state.lock().get_limit(now)
    }

    /// The reason to refuse a message that has waited too long for its first attempt, if any.
    pub fn find_overdue_cause(&self, now: Instant) -> Option<Overload> {
        if !self.sheds_load() || self.is_sent || now - self.entered_at <= MAX_QUEUE_DELAY {
            return None;
        }
        let state = self.window.state.lock();
        Some(state.reduction.filter(|_| state.get_limit(now).is_finite())?.overload)
    }

    /// If the network or a gateway is the bottleneck, no shard sees a queue, and the wait for the
    /// first attempt is the only sign of overload.
    pub fn report_attempt(&mut self, now: Instant) {
        if !self.sheds_load() {
            self.entered_at = now;
            self.position = self.position.min(self.window.state.lock().get_limit(now) as usize);
        }
        if std::mem::replace(&mut self.is_sent, true) {
            return;
        }
        let (delay, mut state) = (now - self.entered_at, self.window.state.lock());
        state.unsent_count -= 1;
        let (time, length) = (self.window.convert_time(now), state.unsent_count);
        let WindowState { detector, stalls, .. } = &mut *state;
        stalls.record_departure(time);
        detector.record_departure(time, delay, length, stalls);
        if delay > MAX_QUEUE_DELAY && state.detector.is_overloaded() {
            drop(state);
            self.report_overload(now, CLIENT_OVERLOAD, 0);
        }
    }

    /// The message was refused or delayed while its target had `in_flight_count` unacknowledged
    /// attempts. One that entered the window before the last cut causes no further one.
    pub fn report_overload(&self, now: Instant, overload: Overload, in_flight_count: usize) {
        let mut state = self.window.state.lock();
        if let Some(reduction) = &mut state.reduction
            && (self.entered_at <= reduction.time || now < reduction.time + MAX_QUEUE_DELAY)
        {
            (reduction.growth_start, reduction.confirmed_limit) = (now, 0.0);
            return;
        }
        let count = if self.sheds_load() { state.unanswered_count } else { in_flight_count };
        let mut limit = state.get_limit(now).min(count as f64) * REDUCTION_FACTOR;
        if self.sheds_load() {
            // The delay is proportional to the position, so this one would have been acceptable.
            let factor = MAX_QUEUE_DELAY.div_duration_f64(now - self.entered_at);
            limit = limit.min(self.position as f64 * factor);
        }
        let limit = limit.max(MIN_LIMIT);
        state.reduction =
            Some(Reduction { time: now, limit, growth_start: now, confirmed_limit: 0.0, overload });
    }

    /// The message was accepted, and has its result. One from before the last sign says nothing about the present.
    pub fn report_answer(&self, now: Instant) {
        let (latency, mut state) = (now - self.entered_at, self.window.state.lock());
        let min_latency = state.min_latency.map_or(latency, |min_latency| min_latency.min(latency));
        let is_first = state.min_latency.replace(min_latency).is_none();
        let answer_count = if is_first { 1.0 } else { self.position as f64 };
        state.mean_latency_s += (latency.as_secs_f64() - state.mean_latency_s) / answer_count;
        let latency_s = state.mean_latency_s;
        let Some(reduction) = &mut state.reduction else { return };
        if self.entered_at <= reduction.growth_start {
            return;
        }
        if now >= reduction.growth_start + RECOVERY_TIME
            && latency_s
                <= MAX_QUEUE_DELAY.min(min_latency + MAX_RECOVERED_QUEUE_DELAY).as_secs_f64()
        {
            state.reduction = None;
            return;
        }
        // As in a cut, the latency is taken to be proportional to the position.
        let acceptable_latency = min_latency + MAX_QUEUE_DELAY.mul_f64(REDUCTION_FACTOR);
        let limit = self.position as f64 * acceptable_latency.as_secs_f64() / latency_s;
        reduction.confirmed_limit = reduction.confirmed_limit.max(limit);
    }

    pub fn release_bytes(&mut self) {
        self.release_locked_bytes(&mut self.window.state.lock());
        self.byte_count = 0;
    }

    fn release_locked_bytes(&self, state: &mut WindowState) {
        state.unacknowledged_bytes -= self.byte_count;
        self.window.client_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        self.release_locked_bytes(&mut state);
        state.unanswered_count -= 1;
        state.unsent_count -= u64::from(!self.is_sent);
    }
}

#[cfg(test)]
mod tests;

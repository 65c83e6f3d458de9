//! One worker's load loop.
//!
//! In the open loop, send times are a Poisson process that ignores the cluster's replies. Latency
//! runs from the time that an operation was due, so a late generator cannot hide a stall.

mod control;
mod measurement;
mod retries;
#[cfg(test)]
mod tests;
mod tracker;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::Result;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use rand::Rng;
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};
use tokio_timerfd::Delay;

pub(crate) use self::{
    control::{LoadCommand, LoadState, StepCounts},
    measurement::Measurement,
};
use self::{retries::Operation, tracker::Tracker};
use crate::{
    options::RefusalPolicy,
    report::timeline::BUCKET_US,
    workload::{Clock, Completion, Random, Recorder, Worker},
};

/// Bounds memory under overload. Beyond it the schedule falls behind, which counts as latency.
const MAX_IN_FLIGHT_COUNT: usize = 200_000;
/// Operations started before the client's I/O task runs again.
const MAX_BATCH_SIZE: usize = 512;
/// A wake-up costs tens of microseconds, so operations that are due this close share one.
const MIN_SLEEP_US: u64 = 100;
/// How soon an idle worker notices that the stop time was set.
const MAX_SLEEP_US: u64 = 20_000;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Pacing {
    OpenLoop { operations_per_second: f64 },
    ClosedLoop { concurrency: usize },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Schedule {
    pub warmup_start_us: u64,
    /// The start of the ramp, if there is one.
    pub measurement_start_us: u64,
}

pub(crate) struct Generator {
    pub clock: Clock,
    pub recorder: Recorder,
    pub state: Arc<LoadState>,
    pub schedule: Schedule,
    pub pacing: Pacing,
    /// In the open loop, this many operations share each send time.
    pub burst_size: u32,
    /// A slower operation counts against its step of a ramp.
    pub latency_limit_us: u64,
    pub on_refusal: RefusalPolicy,
    /// The latency class of failed and unanswered operations.
    pub failure_class: usize,
    /// After the stop time, the longest wait for the next answer.
    pub drain_timeout: Duration,
}

/// Takes the attempts that have ended, without waiting.
fn record_completions(
    in_flight: &mut FuturesUnordered<impl Future<Output = (Operation, u64, Result<Completion>)>>,
    tracker: &mut Tracker,
) {
    // Tokio's cooperative budget would otherwise make ready operations look pending.
    let poll_next = || tokio::task::unconstrained(in_flight.next()).now_or_never().flatten();
    std::iter::from_fn(poll_next).for_each(|completion| tracker.record_completion(completion));
}

impl Generator {
    pub async fn generate_load(
        &self,
        worker: &mut impl Worker,
        mut random: Random,
    ) -> Result<Measurement> {
        let (limit, mean_interval_us) = match self.pacing {
            Pacing::OpenLoop { operations_per_second } => {
                (MAX_IN_FLIGHT_COUNT, Some(1e6 / operations_per_second))
            }
            Pacing::ClosedLoop { concurrency } => (concurrency, None),
        };
        let mut tracker = Tracker::new(self);
        let mut in_flight = FuturesUnordered::new();
        // Tokio's own timers have a resolution of 1 ms, which would be a large part of a latency.
        let mut timer = Delay::new(self.clock.get_instant(self.schedule.warmup_start_us))?;
        (&mut timer).await?;
        let mut next_due_us = self.schedule.warmup_start_us as f64;
        let mut burst_indexes = (0..self.burst_size).cycle();

        let mut start_attempt = |operation: Operation, now_us: u64| {
            let mut random = operation.random.clone();
            let reply = worker.start_operation(&mut random);
            (reply.map(move |result| (operation, now_us, result)), random)
        };

        let stop_us = loop {
            let stop_us = self.state.stop_us.load(Relaxed);
            let mut now_us = self.clock.get_time_us();
            in_flight
                .extend(tracker.pop_retries(now_us).map(|retry| start_attempt(retry, now_us).0));
            for _ in 0..MAX_BATCH_SIZE.min(limit - in_flight.len() - tracker.retries.len()) {
                let due_us = if mean_interval_us.is_some() { next_due_us as u64 } else { now_us };
                if due_us > now_us || due_us >= stop_us {
                    break;
                }
                let attempt;
                (attempt, random) =
                    start_attempt(Operation { due_us, random, refusal_count: 0 }, now_us);
                in_flight.push(attempt);
                now_us = self.clock.get_time_us();
                tracker.record_start(due_us, now_us);
                if burst_indexes.next() == Some(self.burst_size - 1) {
                    next_due_us += mean_interval_us.unwrap_or(0.0) / self.state.get_rate_factor()
                        * f64::from(self.burst_size)
                        * random.sample::<f64, _>(Exp1);
                }
            }
            // A worker that is slightly late gets one more bucket of time to send what is due.
            let is_behind = mean_interval_us.is_some() && (next_due_us as u64) < stop_us;
            if now_us >= stop_us.saturating_add(if is_behind { BUCKET_US } else { 0 }) {
                break stop_us;
            }

            let has_capacity = in_flight.len() + tracker.retries.len() < limit;
            let start_us = if has_capacity { next_due_us as u64 } else { u64::MAX };
            let wake_us = start_us.min(tracker.retries.get_next_time_us());
            if wake_us <= now_us {
                tokio::task::yield_now().await;
            } else {
                timer.reset(
                    self.clock
                        .get_instant(wake_us.clamp(now_us + MIN_SLEEP_US, now_us + MAX_SLEEP_US)),
                );
                tokio::select! {
                    biased;
                    Some(completion) = in_flight.next() => tracker.record_completion(completion),
                    result = &mut timer => result?,
                }
            }
            record_completions(&mut in_flight, &mut tracker);
            tracker.publish_progress();
        };

        tracker.last_answer_us = self.clock.get_time_us();
        while in_flight.len() + tracker.retries.len() > 0 {
            let now_us = self.clock.get_time_us();
            let deadline_us = tracker.last_answer_us + self.drain_timeout.as_micros() as u64;
            if now_us >= deadline_us {
                break;
            }
            in_flight
                .extend(tracker.pop_retries(now_us).map(|retry| start_attempt(retry, now_us).0));
            // The client refuses most retries at once. Without this, the others would wait for its
            // I/O task until the burst has ended, which it takes for a further sign of overload.
            tokio::task::yield_now().await;
            record_completions(&mut in_flight, &mut tracker);
            if in_flight.len() + tracker.retries.len() == 0 {
                break;
            }
            let wake_us = deadline_us.min(tracker.retries.get_next_time_us());
            tokio::select! {
                biased;
                Some(completion) = in_flight.next() => tracker.record_completion(completion),
                () = tokio::time::sleep_until(self.clock.get_instant(wake_us).into()) => {}
            }
        }
        let mut measurement = tracker.finish(stop_us);
        let unsent_us = (stop_us as f64 - next_due_us).max(0.0) * self.state.get_rate_factor();
        measurement.unsent_count +=
            mean_interval_us.map_or(0, |mean| (unsent_us / mean).ceil() as u64);
        Ok(measurement)
    }
}

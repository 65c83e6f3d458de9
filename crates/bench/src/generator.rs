//! One worker's load loop.
//!
//! In the open loop, send times are a Poisson process that ignores the cluster's replies. Latency
//! runs from the time that an operation was due, so a late generator cannot hide a stall.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use rand::Rng;
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};
use tokio_timerfd::Delay;
use vatwork_checker::Event;

use crate::{
    Ramp,
    options::RefusalPolicy,
    retries::{Operation, RetryQueue},
    timeline::{BUCKET_US, get_or_extend},
    workload::{Clock, Completion, Random, Recorder, Timeline, Worker},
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

/// Shared by the workers of one process and the thread that controls them.
pub(crate) struct LoadState {
    /// No operation that is due at or after this time is started.
    pub stop_us: AtomicU64,
    pub completed_count: AtomicU64,
    /// The progress display resets it.
    pub max_latency_us: AtomicU64,
}

impl Default for LoadState {
    fn default() -> Self {
        Self { stop_us: u64::MAX.into(), completed_count: 0.into(), max_latency_us: 0.into() }
    }
}

/// What one or more workers measured.
#[derive(Serialize, Deserialize)]
pub(crate) struct Measurement {
    pub timeline: Timeline,
    /// How late each operation was submitted.
    pub lags_us: Vec<u32>,
    /// The latency of each operation's last attempt alone.
    pub accepted_latencies_us: Vec<u32>,
    /// Operations that were due, but for which the generator lacked the time or a connection.
    pub unsent_count: u64,
    /// Operations without an answer at the drain timeout.
    pub unanswered_count: u64,
    /// CPU time of the worker threads, client library included.
    pub cpu_us: u64,
    /// Operations started, in the warm-up too.
    pub started_count: u64,
    pub resend_count: u64,
    /// Attempts that were refused, in the warm-up too.
    pub overload_refusal_count: u64,
    /// Operations that were refused and not repeated.
    pub dropped_count: u64,
}

impl Measurement {
    pub fn new(schedule: Schedule) -> Self {
        Self {
            timeline: Timeline::new(schedule.measurement_start_us),
            lags_us: Vec::new(),
            unsent_count: 0,
            unanswered_count: 0,
            cpu_us: 0,
            started_count: 0,
            resend_count: 0,
            overload_refusal_count: 0,
            dropped_count: 0,
            accepted_latencies_us: Vec::new(),
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.timeline.merge(other.timeline);
        self.lags_us.extend(other.lags_us);
        self.unsent_count += other.unsent_count;
        self.unanswered_count += other.unanswered_count;
        self.cpu_us += other.cpu_us;
        self.started_count += other.started_count;
        self.resend_count += other.resend_count;
        self.overload_refusal_count += other.overload_refusal_count;
        self.dropped_count += other.dropped_count;
        self.accepted_latencies_us.extend(other.accepted_latencies_us);
    }
}

pub(crate) struct Generator {
    pub clock: Clock,
    pub recorder: Recorder,
    pub state: Arc<LoadState>,
    pub schedule: Schedule,
    pub pacing: Pacing,
    /// In this worker's operations per second.
    pub ramp: Ramp,
    pub on_refusal: RefusalPolicy,
    /// The latency class of failed and unanswered operations.
    pub failure_class: usize,
    /// After the stop time, the longest wait for the next answer.
    pub drain_timeout: Duration,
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
                let offset_us = due_us.saturating_sub(self.schedule.measurement_start_us);
                let ramp_interval_us = self.ramp.find_rate(offset_us).map(|rate| 1e6 / rate);
                next_due_us += ramp_interval_us.or(mean_interval_us).unwrap_or(0.0)
                    * random.sample::<f64, _>(Exp1);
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
            // Tokio's cooperative budget would otherwise make ready operations look pending.
            let poll_next =
                || tokio::task::unconstrained(in_flight.next()).now_or_never().flatten();
            std::iter::from_fn(poll_next)
                .for_each(|completion| tracker.record_completion(completion));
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
            let wake_us = deadline_us.min(tracker.retries.get_next_time_us());
            tokio::select! {
                biased;
                Some(completion) = in_flight.next() => tracker.record_completion(completion),
                () = tokio::time::sleep_until(self.clock.get_instant(wake_us).into()) => {}
            }
        }
        let mut measurement = tracker.finish(stop_us);
        let unsent_us = (stop_us as f64 - next_due_us).max(0.0);
        measurement.unsent_count +=
            mean_interval_us.map_or(0, |mean| (unsent_us / mean).ceil() as u64);
        Ok(measurement)
    }
}

/// Accounts for each operation from its start to its completion.
struct Tracker<'a> {
    generator: &'a Generator,
    measurement: Measurement,
    /// Operations in flight, by the bucket in which they were due. Index 0 is the whole warm-up.
    pending_counts: Vec<u64>,
    retries: RetryQueue,
    /// A refusal is not an answer.
    last_answer_us: u64,
    unpublished_count: u64,
    unpublished_max_latency_us: u64,
}

impl<'a> Tracker<'a> {
    fn new(generator: &'a Generator) -> Self {
        let measurement = Measurement::new(generator.schedule);
        Self {
            generator,
            measurement,
            pending_counts: Vec::new(),
            retries: RetryQueue::default(),
            last_answer_us: 0,
            unpublished_count: 0,
            unpublished_max_latency_us: 0,
        }
    }

    fn get_pending_count(&mut self, due_us: u64) -> &mut u64 {
        let offset_us = due_us.checked_sub(self.generator.schedule.measurement_start_us);
        let index = offset_us.map_or(0, |offset_us| offset_us / BUCKET_US + 1);
        get_or_extend(&mut self.pending_counts, index as usize)
    }

    fn record_start(&mut self, due_us: u64, now_us: u64) {
        *self.get_pending_count(due_us) += 1;
        self.measurement.started_count += 1;
        let Generator { schedule, ramp, .. } = self.generator;
        if due_us >= schedule.measurement_start_us + ramp.get_duration_us() {
            self.measurement.lags_us.push((now_us - due_us).try_into().unwrap_or(u32::MAX));
        }
    }

    fn pop_retries(&mut self, now_us: u64) -> impl Iterator<Item = Operation> {
        std::iter::from_fn(move || self.retries.pop_due_operation(now_us)).take(MAX_BATCH_SIZE)
    }

    /// `retry_hint` is `None` if the operation was not even sent.
    fn record_refusal(&mut self, now_us: u64, operation: Operation, retry_hint: Option<Duration>) {
        let count = u64::from(operation.due_us >= self.generator.schedule.measurement_start_us);
        self.measurement.overload_refusal_count += u64::from(retry_hint.is_some());
        match (retry_hint, self.generator.on_refusal) {
            (Some(hint), RefusalPolicy::Retry) => {
                return self.retries.push_operation(now_us, hint, operation);
            }
            (Some(_), RefusalPolicy::Drop) => self.measurement.dropped_count += count,
            (None, _) => self.measurement.unsent_count += count,
        }
        *self.get_pending_count(operation.due_us) -= 1;
    }

    /// Takes an operation, when its attempt started, and how that ended.
    fn record_completion(
        &mut self,
        (operation, start_us, result): (Operation, u64, Result<Completion>),
    ) {
        let (now_us, due_us) = (self.generator.clock.get_time_us(), operation.due_us);
        let result = match result {
            Ok(Completion::Answered { class, message_count }) => Ok((class, message_count)),
            Ok(Completion::Refused { retry_after }) => {
                return self.record_refusal(now_us, operation, Some(retry_after));
            }
            Ok(Completion::Unsent) => return self.record_refusal(now_us, operation, None),
            Err(error) => Err(error),
        };
        if start_us >= self.generator.schedule.measurement_start_us {
            let latency_us = (now_us - start_us).try_into().unwrap_or(u32::MAX);
            self.measurement.accepted_latencies_us.push(latency_us);
        }
        self.last_answer_us = now_us;
        *self.get_pending_count(due_us) -= 1;
        self.unpublished_count += 1;
        self.unpublished_max_latency_us = self.unpublished_max_latency_us.max(now_us - due_us);
        let timeline = &mut self.measurement.timeline;
        match result {
            Ok((class, message_count)) => {
                timeline.record_latency(class, due_us, now_us);
                timeline.count_completion(now_us, message_count);
            }
            Err(error) => {
                timeline.record_latency(self.generator.failure_class, due_us, now_us);
                self.generator
                    .recorder
                    .record(Event::WrongAnswer { description: format!("{error:#}") });
            }
        }
    }

    fn publish_progress(&mut self) {
        let state = &self.generator.state;
        state.completed_count.fetch_add(std::mem::take(&mut self.unpublished_count), Relaxed);
        state
            .max_latency_us
            .fetch_max(std::mem::take(&mut self.unpublished_max_latency_us), Relaxed);
    }

    /// Gives each unanswered operation the time that it has waited as its latency.
    fn finish(self, stop_us: u64) -> Measurement {
        let Self { generator, mut measurement, pending_counts, .. } = self;
        let now_us = generator.clock.get_time_us();
        measurement.unanswered_count = pending_counts.iter().sum();
        for (index, count) in pending_counts.into_iter().skip(1).enumerate() {
            let due_us = generator.schedule.measurement_start_us + index as u64 * BUCKET_US;
            for _ in 0..count {
                measurement.timeline.record_latency(generator.failure_class, due_us, now_us);
            }
        }
        measurement.timeline.set_end(stop_us);
        measurement
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use rand::SeedableRng;

    use super::*;
    use crate::recorder::History;

    const STOP_US: u64 = 500_000;
    const RETRY_HINT: Duration = Duration::from_millis(600);

    /// A worker whose operations complete at once or never.
    struct TestWorker {
        started_count: u64,
        is_answering: bool,
        /// This many attempts, the first ones, are refused.
        refusal_count: u64,
    }

    impl Worker for TestWorker {
        fn start_operation(
            &mut self,
            _: &mut Random,
        ) -> impl Future<Output = Result<Completion>> + use<> {
            self.started_count += 1;
            let is_answering = self.is_answering;
            let is_refused = self.started_count <= self.refusal_count;
            async move {
                if is_refused {
                    return Ok(Completion::Refused { retry_after: RETRY_HINT });
                }
                if !is_answering {
                    std::future::pending::<()>().await;
                }
                Ok(Completion::Answered { class: 0, message_count: 1 })
            }
        }

        async fn finish(self) -> Result<()> {
            Ok(())
        }
    }

    async fn run_generator(pacing: Pacing, is_answering: bool) -> (Measurement, u64) {
        let worker = TestWorker { started_count: 0, is_answering, refusal_count: 0 };
        run_worker(worker, pacing, RefusalPolicy::Retry).await
    }

    async fn run_worker(
        mut worker: TestWorker,
        pacing: Pacing,
        on_refusal: RefusalPolicy,
    ) -> (Measurement, u64) {
        let file = tempfile::NamedTempFile::new().unwrap();
        let generator = Generator {
            recorder: History::create(file.path()).unwrap().create_recorder(),
            clock: Clock::new(Instant::now(), 0),
            state: Arc::new(LoadState { stop_us: STOP_US.into(), ..LoadState::default() }),
            schedule: Schedule { warmup_start_us: 0, measurement_start_us: 0 },
            pacing,
            ramp: Ramp::default(),
            on_refusal,
            failure_class: 1,
            drain_timeout: Duration::from_millis(if worker.is_answering { 60_000 } else { 10 }),
        };
        let measurement = generator.generate_load(&mut worker, Random::seed_from_u64(1)).await;
        (measurement.unwrap(), worker.started_count)
    }

    #[tokio::test]
    async fn overloaded_run_ends_and_accounts_for_every_due_operation() {
        for is_answering in [true, false] {
            let pacing = Pacing::OpenLoop { operations_per_second: 1e9 };
            let (measurement, started_count) = run_generator(pacing, is_answering).await;
            assert!(measurement.unsent_count > 0);
            assert!((started_count + measurement.unsent_count).abs_diff(500_000_000) < 50_000);
            assert_eq!(measurement.unanswered_count, if is_answering { 0 } else { started_count });
            assert!(measurement.unanswered_count <= MAX_IN_FLIGHT_COUNT as u64);

            // The generator's own lateness is part of the latency.
            let summary = measurement.timeline.summarize(&[0, 1], 0..STOP_US).unwrap();
            assert_eq!(summary.sample_count, started_count);
            assert!(summary.max_ms >= f64::from(*measurement.lags_us.last().unwrap()) / 1e3);
        }
    }

    #[tokio::test]
    async fn refused_operation_is_either_dropped_or_retried_at_the_cost_of_latency() {
        let run_policy = async |policy| {
            let worker = TestWorker { started_count: 0, is_answering: true, refusal_count: 1 };
            run_worker(worker, Pacing::OpenLoop { operations_per_second: 100.0 }, policy).await.0
        };
        for (policy, dropped_count) in [(RefusalPolicy::Retry, 0), (RefusalPolicy::Drop, 1)] {
            let measurement = run_policy(policy).await;
            let summary = measurement.timeline.summarize(&[0], 0..STOP_US).unwrap();
            assert_eq!(
                (measurement.overload_refusal_count, measurement.dropped_count),
                (1, dropped_count)
            );
            assert_eq!(summary.sample_count + dropped_count, measurement.started_count);
            assert!(dropped_count == 1 || summary.max_ms >= RETRY_HINT.as_millis() as f64);
        }
    }

    #[tokio::test]
    async fn closed_loop_never_exceeds_its_concurrency() {
        let (measurement, started_count) =
            run_generator(Pacing::ClosedLoop { concurrency: 7 }, false).await;
        assert_eq!(
            (started_count, measurement.unanswered_count, measurement.unsent_count),
            (7, 7, 0)
        );
    }
}

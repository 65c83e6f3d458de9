//! Accounts for each operation from its start to its completion.

use std::{mem, sync::atomic::Ordering::Relaxed, time::Duration};

use anyhow::Result;
use vatwork_checker::Event;

use super::{
    Generator, MAX_BATCH_SIZE, Measurement, StepCounts,
    retries::{Operation, RetryQueue},
};
use crate::{
    options::RefusalPolicy,
    report::timeline::{BUCKET_US, get_or_extend},
    workload::Completion,
};

pub(super) struct Tracker<'a> {
    generator: &'a Generator,
    measurement: Measurement,
    /// Operations in flight, by the bucket in which they were due. Index 0 is the whole warm-up.
    pending_counts: Vec<u64>,
    pub retries: RetryQueue,
    /// A refusal is not an answer.
    pub last_answer_us: u64,
    unpublished_step_counts: StepCounts,
    unpublished_count: u64,
    unpublished_max_latency_us: u64,
}

impl<'a> Tracker<'a> {
    pub fn new(generator: &'a Generator) -> Self {
        let measurement = Measurement::new(generator.schedule);
        Self {
            generator,
            measurement,
            pending_counts: Vec::new(),
            retries: RetryQueue::default(),
            last_answer_us: 0,
            unpublished_step_counts: StepCounts::default(),
            unpublished_count: 0,
            unpublished_max_latency_us: 0,
        }
    }

    fn get_pending_count(&mut self, due_us: u64) -> &mut u64 {
        let offset_us = due_us.checked_sub(self.generator.schedule.measurement_start_us);
        let index = offset_us.map_or(0, |offset_us| offset_us / BUCKET_US + 1);
        get_or_extend(&mut self.pending_counts, index as usize)
    }

    pub fn record_start(&mut self, due_us: u64, now_us: u64) {
        *self.get_pending_count(due_us) += 1;
        self.measurement.started_count += 1;
        self.unpublished_step_counts.started_count += 1;
        let Generator { schedule, state, .. } = self.generator;
        if due_us >= schedule.measurement_start_us && !state.is_ramping.load(Relaxed) {
            self.measurement.lags_us.push((now_us - due_us).try_into().unwrap_or(u32::MAX));
        }
    }

    pub fn pop_retries(&mut self, now_us: u64) -> impl Iterator<Item = Operation> {
        std::iter::from_fn(move || self.retries.pop_due_operation(now_us)).take(MAX_BATCH_SIZE)
    }

    /// `retry_hint` is `None` if the operation was not even sent.
    fn record_refusal(&mut self, now_us: u64, operation: Operation, retry_hint: Option<Duration>) {
        let count = u64::from(operation.due_us >= self.generator.schedule.measurement_start_us);
        if retry_hint.is_some() {
            self.measurement.overload_refusal_count += 1;
            self.measurement.timeline.record_refusal(now_us);
        }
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
    pub fn record_completion(
        &mut self,
        (operation, start_us, result): (Operation, u64, Result<Completion>),
    ) {
        let (now_us, due_us) = (self.generator.clock.get_time_us(), operation.due_us);
        let mut wait_us = 0;
        let result = match result {
            Ok(Completion::AnsweredAfterWait { class, wait }) => {
                wait_us = (wait.as_micros() as u64).min(now_us - start_us);
                Ok((class, 1))
            }
            Ok(Completion::Answered { class, message_count }) => Ok((class, message_count)),
            Ok(Completion::Refused { retry_after }) => {
                return self.record_refusal(now_us, operation, Some(retry_after));
            }
            Ok(Completion::Unsent) => return self.record_refusal(now_us, operation, None),
            Err(error) => Err(error),
        };
        let end_us = now_us - wait_us;
        if start_us >= self.generator.schedule.measurement_start_us {
            let latency_us = (end_us - start_us).try_into().unwrap_or(u32::MAX);
            self.measurement.accepted_latencies_us.push(latency_us);
        }
        self.last_answer_us = now_us;
        *self.get_pending_count(due_us) -= 1;
        self.unpublished_count += 1;
        self.unpublished_step_counts.timely_count +=
            u64::from(end_us - due_us <= self.generator.latency_limit_us);
        self.unpublished_max_latency_us = self.unpublished_max_latency_us.max(end_us - due_us);
        let timeline = &mut self.measurement.timeline;
        match result {
            Ok((class, message_count)) => {
                timeline.record_latency(class, due_us, end_us);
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

    pub fn publish_progress(&mut self) {
        let state = &self.generator.state;
        state.add_step_counts(mem::take(&mut self.unpublished_step_counts));
        state.completed_count.fetch_add(mem::take(&mut self.unpublished_count), Relaxed);
        state.max_latency_us.fetch_max(mem::take(&mut self.unpublished_max_latency_us), Relaxed);
    }

    /// Gives each unanswered operation the time that it has waited as its latency.
    pub fn finish(self, stop_us: u64) -> Measurement {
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

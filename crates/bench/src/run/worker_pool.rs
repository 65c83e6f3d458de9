//! The worker threads of one generator process.

use std::{
    convert::Infallible,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::Duration,
};

use anyhow::{Context as _, Result, anyhow};
use indicatif::HumanCount;
use rustix::time::{ClockId, clock_gettime};
use tokio::{sync::oneshot, task::LocalSet, time::timeout};

use crate::{
    generator::{Generator, LoadCommand, LoadState, Measurement, Pacing, Schedule},
    run::progress::Progress,
    workload::{Context, Worker, Workload, context::Environment, recorder::History},
};

const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);

/// Runs `future` on a runtime that uses only the calling thread.
pub(crate) fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    LocalSet::new().block_on(&runtime, future)
}

/// A worker that is ready sends the channel on which it awaits the schedule.
type ReadySender = oneshot::Sender<oneshot::Sender<Schedule>>;

/// Dropping the pool stops its workers.
pub(crate) struct WorkerPool {
    pub state: Arc<LoadState>,
    schedule_senders: Vec<oneshot::Sender<Schedule>>,
    result_receivers: Vec<oneshot::Receiver<Result<Measurement>>>,
}

impl WorkerPool {
    /// Starts one thread for each of `worker_indexes`, and waits until all are ready.
    pub async fn create<W: Workload>(
        workload: &Arc<W>,
        deployment: &Arc<W::Deployment>,
        environment: &Environment,
        history: &mut History,
        worker_indexes: Range<u32>,
    ) -> Result<Self> {
        let mut pool = Self {
            state: Arc::default(),
            schedule_senders: Vec::new(),
            result_receivers: Vec::new(),
        };
        let mut receivers = Vec::new();
        for worker_index in worker_indexes {
            let (ready_sender, ready_receiver) = oneshot::channel();
            let (result_sender, result_receiver) = oneshot::channel();
            let (workload, deployment, state) =
                (workload.clone(), deployment.clone(), pool.state.clone());
            let (environment, recorder) = (environment.clone(), history.create_recorder());
            thread::Builder::new().name(format!("generator-{worker_index}")).spawn(move || {
                _ = result_sender.send(block_on(async {
                    let context = environment.create_context(worker_index, recorder).await?;
                    run_worker(&*workload, &deployment, &context, state, ready_sender).await
                }));
            })?;
            receivers.push((ready_receiver, result_receiver));
        }
        for (ready_receiver, result_receiver) in receivers {
            let Ok(schedule_sender) = ready_receiver.await else {
                let error = result_receiver.await.ok().and_then(Result::err);
                return Err(error.unwrap_or_else(|| anyhow!("a generator thread panicked")));
            };
            pool.schedule_senders.push(schedule_sender);
            pool.result_receivers.push(result_receiver);
        }
        Ok(pool)
    }

    pub fn start_load(&mut self, schedule: Schedule) {
        // A worker that has failed reports its error to `collect_measurements`.
        self.schedule_senders.drain(..).for_each(|sender| _ = sender.send(schedule));
    }

    /// Updates the status line once a second.
    pub fn show_progress(&self, progress: &Progress) -> impl Future<Output = Infallible> + use<> {
        let (state, progress) = (self.state.clone(), progress.clone());
        async move {
            loop {
                tokio::time::sleep(Duration::from_secs(1)).await;
                let call_count = HumanCount(state.completed_count.swap(0, Relaxed));
                let max_ms = state.max_latency_us.swap(0, Relaxed) as f64 / 1e3;
                progress
                    .set_status(format!("{call_count} calls/s, maximum latency {max_ms:.1} ms"));
            }
        }
    }

    /// Waits until every worker has drained and finished.
    pub async fn collect_measurements(mut self, schedule: Schedule) -> Result<Measurement> {
        let mut measurement = Measurement::new(schedule);
        for receiver in self.result_receivers.drain(..) {
            measurement.merge(receiver.await.context("a generator thread panicked")??);
        }
        Ok(measurement)
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        self.state.apply_command(LoadCommand::Stop { time_us: 0 });
    }
}

async fn run_worker<W: Workload>(
    workload: &W,
    deployment: &W::Deployment,
    context: &Context,
    state: Arc<LoadState>,
    ready_sender: ReadySender,
) -> Result<Measurement> {
    let mut worker = workload.create_worker(context, deployment).await?;
    let (schedule_sender, schedule_receiver) = oneshot::channel();
    _ = ready_sender.send(schedule_sender);
    let generator = Generator {
        clock: context.clock,
        recorder: context.recorder.clone(),
        state,
        schedule: schedule_receiver.await?,
        pacing: get_pacing(workload, context),
        burst_size: context.options.burst_size.unwrap_or(1),
        latency_limit_us: u64::from(context.options.ramp.max_p99_ms.unwrap_or(0)) * 1000,
        on_refusal: context.options.on_refusal,
        failure_class: workload.get_class_names().len(),
        drain_timeout: DRAIN_TIMEOUT,
    };
    let start_cpu_us = get_thread_cpu_us();
    let before = context.sum_client_statistics();
    let mut measurement = generator.generate_load(&mut worker, context.create_random()).await?;
    let after = context.sum_client_statistics();
    measurement.cpu_us = get_thread_cpu_us() - start_cpu_us;
    measurement.resend_count = after.resend_count - before.resend_count;
    measurement.overload_refusal_count += after.overload_count - before.overload_count;

    let result = timeout(DRAIN_TIMEOUT, worker.finish()).await;
    // A run with unanswered calls has failed already, and its report is the more useful error.
    if measurement.unanswered_count == 0 {
        result.context("timed out closing the generator's sessions")??;
    }
    Ok(measurement)
}

fn get_thread_cpu_us() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    (time.tv_sec * 1_000_000 + time.tv_nsec / 1000) as u64
}

/// Converts the run's messages per second to this worker's operations per second.
fn get_rate_factor(workload: &impl Workload, context: &Context) -> f64 {
    1.0 / (workload.get_messages_per_operation() * f64::from(context.worker_count))
}

/// This worker's share of the load.
fn get_pacing(workload: &impl Workload, context: &Context) -> Pacing {
    let Context { options, worker_index, worker_count, .. } = context;
    match options.rate {
        Some(rate) => {
            Pacing::OpenLoop { operations_per_second: rate * get_rate_factor(workload, context) }
        }
        None => {
            let total = options.concurrency.expect("the coordinator sets rate or concurrency");
            Pacing::ClosedLoop { concurrency: ((total + worker_index) / worker_count) as usize }
        }
    }
}

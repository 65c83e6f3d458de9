use std::{sync::atomic::AtomicUsize, time::Instant};

use rand::SeedableRng;

use super::*;
use crate::workload::recorder::History;

const STOP_US: u64 = 500_000;
const RETRY_HINT: Duration = Duration::from_millis(600);

/// A worker whose operations complete at once or never.
#[derive(Default)]
struct TestWorker {
    started_count: u64,
    is_answering: bool,
    /// This many attempts, the first ones, are refused.
    refusal_count: u64,
    /// The attempts since another task of the thread has reset this.
    burst_length: Arc<AtomicUsize>,
}

impl Worker for TestWorker {
    fn start_operation(
        &mut self,
        _: &mut Random,
    ) -> impl Future<Output = Result<Completion>> + use<> {
        self.started_count += 1;
        self.burst_length.fetch_add(1, Relaxed);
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
    let worker = TestWorker { is_answering, ..TestWorker::default() };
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
        state: Arc::default(),
        schedule: Schedule { warmup_start_us: 0, measurement_start_us: 0 },
        pacing,
        burst_size: 1,
        latency_limit_us: 0,
        on_refusal,
        failure_class: 1,
        drain_timeout: Duration::from_millis(if worker.is_answering { 60_000 } else { 10 }),
    };
    generator.state.apply_command(LoadCommand::Stop { time_us: STOP_US });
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
        let worker = TestWorker { is_answering: true, refusal_count: 1, ..TestWorker::default() };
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
    assert_eq!((started_count, measurement.unanswered_count, measurement.unsent_count), (7, 7, 0));
}

#[tokio::test]
async fn retries_after_the_stop_time_let_the_client_send_between_batches() {
    // `RETRY_HINT` exceeds `STOP_US`, so every retry follows the stop time.
    let concurrency = 100 * MAX_BATCH_SIZE;
    let worker =
        TestWorker { is_answering: true, refusal_count: concurrency as u64, ..Default::default() };
    let (burst_length, max_length) = (worker.burst_length.clone(), Arc::new(AtomicUsize::new(0)));
    let recorded_length = max_length.clone();
    let client_task = tokio::spawn(async move {
        loop {
            recorded_length.fetch_max(burst_length.swap(0, Relaxed), Relaxed);
            tokio::task::yield_now().await;
        }
    });
    let pacing = Pacing::ClosedLoop { concurrency };
    let (measurement, _) = run_worker(worker, pacing, RefusalPolicy::Retry).await;
    tokio::task::yield_now().await;
    client_task.abort();
    assert_eq!(measurement.unanswered_count, 0);
    assert!(max_length.load(Relaxed) <= 4 * MAX_BATCH_SIZE, "max_length={max_length:?}");
}

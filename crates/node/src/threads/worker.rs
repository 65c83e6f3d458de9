//! A thread that runs kernel shards. Between its turns, it may run the [event loop](super::shared_loop).

use std::{
    collections::BTreeMap,
    fs, io,
    path::PathBuf,
    rc::Rc,
    sync::{Arc, Mutex},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use vatwork_allocator::flush_thread_cache;
use vatwork_engine::{ModuleCache, WasmtimeEngine};
use vatwork_host::{HostConfig, Worker};
use vatwork_types::status::WorkerTimes;

use crate::{
    clock::{Clock, read_thread_cpu_time},
    monitoring::slow_steps::{SlowStepLog, StepTimes},
    store::Store,
    threads::{
        event::{Event, EventSender},
        inbox::{Inbox, WorkerEvent},
        shared_loop::SharedLoop,
    },
};

/// The same as the main thread's usual limit, so that shards behave alike on every thread.
const STACK_BYTES: usize = 8 << 20;

/// By index. The host reads them through plain functions.
static THREAD_RECORDS: Mutex<BTreeMap<usize, ThreadRecord>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct ThreadRecord {
    /// In `/proc`.
    directory: Option<PathBuf>,
    times: WorkerTimes,
}

fn access_record<T>(index: usize, access: impl FnOnce(&mut ThreadRecord) -> T) -> T {
    access(THREAD_RECORDS.lock().expect("no holder of the lock panics").entry(index).or_default())
}

/// Unlike [`read_worker_times`], it advances during a turn. `None` without Linux's `/proc`.
pub(crate) fn read_worker_cpu_time(index: usize) -> Option<Duration> {
    let directory = access_record(index, |record| record.directory.clone())?;
    let text = fs::read_to_string(directory.join("schedstat")).ok()?;
    text.split_whitespace().next()?.parse().ok().map(Duration::from_nanos)
}

pub(crate) fn read_worker_times(index: usize) -> WorkerTimes {
    access_record(index, |record| record.times)
}

/// What all worker threads of a node are started with.
#[derive(Clone)]
pub(crate) struct WorkerContext {
    pub clock: Clock,
    pub slow_step_threshold: Duration,
    pub events: EventSender,
    pub shared_loop: Arc<SharedLoop>,
}

/// Dropping it stops the thread.
pub(crate) struct WorkerThread {
    pub inbox: Arc<Inbox>,
    thread: Option<JoinHandle<()>>,
}

impl WorkerThread {
    pub(crate) fn start(
        index: usize,
        config: HostConfig,
        store: &Store,
        modules: ModuleCache,
        context: WorkerContext,
    ) -> io::Result<Self> {
        let inbox = Arc::<Inbox>::default();
        let (sync_inbox, thread_inbox) = (inbox.clone(), inbox.clone());
        let stores = store.create_handles(move || sync_inbox.report_sync());
        let builder =
            thread::Builder::new().name(format!("worker-{index}")).stack_size(STACK_BYTES);
        let thread = builder.spawn(move || {
            let directory = fs::canonicalize("/proc/thread-self").ok();
            access_record(index, |record| record.directory = directory);
            let worker = Worker::new(&config, stores, Rc::new(WasmtimeEngine::new(modules)));
            run_worker(index, worker, &thread_inbox, &context);
        })?;
        Ok(Self { inbox, thread: Some(thread) })
    }

    pub(crate) fn send_event(&self, event: WorkerEvent) {
        let is_running = self.thread.as_ref().is_some_and(|thread| !thread.is_finished());
        assert!(is_running, "a worker thread runs until it is stopped");
        self.inbox.push_event(event);
    }
}

impl Drop for WorkerThread {
    fn drop(&mut self) {
        self.inbox.push_event(WorkerEvent::Stop);
        if let Some(thread) = self.thread.take() {
            thread.join().expect("a worker thread must not panic");
        }
    }
}

fn run_worker(index: usize, mut worker: Worker, inbox: &Inbox, context: &WorkerContext) {
    let WorkerContext { clock, slow_step_threshold, events: outputs, shared_loop } = context;
    let mut slow_steps = SlowStepLog::new(*slow_step_threshold, read_thread_cpu_time);
    loop {
        let ((events, first_event_time), start) = (inbox.take_events(), Instant::now());
        for event in events {
            match event {
                WorkerEvent::Inputs(inputs) => worker.handle_inputs(clock.read_time(), inputs),
                WorkerEvent::Wakeup => {}
                WorkerEvent::TrimHeap => flush_thread_cache(),
                WorkerEvent::Stop => return,
            }
        }
        let inputs_end = Instant::now();
        let turn_outputs = worker.run_turn(|| clock.read_time());
        if !turn_outputs.is_empty() {
            outputs.send(Event::WorkerOutputs(turn_outputs));
        }
        let due = first_event_time.unwrap_or(start);
        if let Some(times) = slow_steps.finish_step(StepTimes { due, start, inputs_end }) {
            access_record(index, |record| record.times = times);
        }
        if worker.awaits_sync() {
            inbox.await_sync();
        }
        let deadline = worker.get_next_deadline();
        if !shared_loop.try_run_on_worker(inbox, deadline) {
            inbox.wait_for_events(deadline.map(|deadline| clock.get_remaining_time(deadline)));
        }
    }
}

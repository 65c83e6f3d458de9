//! An additional thread that runs kernel shards, on a machine with more than two cores.

use std::{
    collections::BTreeMap,
    fs, io,
    path::PathBuf,
    rc::Rc,
    sync::{
        Mutex, MutexGuard,
        mpsc::{self, Receiver, Sender},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use vatwork_allocator::flush_thread_cache;
use vatwork_engine::{ModuleCache, WasmtimeEngine};
use vatwork_host::{HostConfig, Worker, WorkerInput};

use crate::{
    clock::Clock,
    monitoring::slow_steps::{SlowStepLog, StepTimes},
    store::Store,
    threads::event::{Event, EventSender},
};

/// The same as the main thread's usual limit, so that shards behave alike on every thread.
const STACK_BYTES: usize = 8 << 20;

/// Each worker thread's directory in `/proc`, by index.
static THREAD_DIRECTORIES: Mutex<BTreeMap<usize, PathBuf>> = Mutex::new(BTreeMap::new());

fn lock_thread_directories() -> MutexGuard<'static, BTreeMap<usize, PathBuf>> {
    THREAD_DIRECTORIES.lock().expect("no holder of the lock panics")
}

/// `None` without Linux's `/proc`.
pub(crate) fn read_worker_cpu_time(index: usize) -> Option<Duration> {
    let text = fs::read_to_string(lock_thread_directories().get(&index)?.join("schedstat")).ok()?;
    text.split_whitespace().next()?.parse().ok().map(Duration::from_nanos)
}

enum WorkerEvent {
    Inputs(Vec<WorkerInput>),
    LogSynced,
    TrimHeap,
    Stop,
}

/// Dropping it stops the thread.
pub(crate) struct WorkerThread {
    sender: Sender<WorkerEvent>,
    thread: Option<JoinHandle<()>>,
}

impl WorkerThread {
    pub(crate) fn start(
        index: usize,
        config: HostConfig,
        store: &Store,
        modules: ModuleCache,
        clock: Clock,
        slow_step_threshold: Duration,
        outputs: EventSender,
    ) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let sync_sender = sender.clone();
        let stores = store.create_handles(move || drop(sync_sender.send(WorkerEvent::LogSynced)));
        let builder =
            thread::Builder::new().name(format!("worker-{index}")).stack_size(STACK_BYTES);
        let thread = builder.spawn(move || {
            if let Ok(directory) = fs::canonicalize("/proc/thread-self") {
                lock_thread_directories().insert(index, directory);
            }
            let worker = Worker::new(&config, stores, Rc::new(WasmtimeEngine::new(modules)));
            run_worker(worker, clock, SlowStepLog::new(slow_step_threshold), &receiver, &outputs);
        })?;
        Ok(Self { sender, thread: Some(thread) })
    }

    pub(crate) fn send_inputs(&self, inputs: Vec<WorkerInput>) {
        self.send_event(WorkerEvent::Inputs(inputs));
    }

    pub(crate) fn trim_heap(&self) {
        self.send_event(WorkerEvent::TrimHeap);
    }

    fn send_event(&self, event: WorkerEvent) {
        self.sender.send(event).expect("a worker thread runs until it is stopped");
    }
}

impl Drop for WorkerThread {
    fn drop(&mut self) {
        self.send_event(WorkerEvent::Stop);
        if let Some(thread) = self.thread.take() {
            thread.join().expect("a worker thread must not panic");
        }
    }
}

fn run_worker(
    mut worker: Worker,
    clock: Clock,
    mut slow_steps: SlowStepLog,
    events: &Receiver<WorkerEvent>,
    outputs: &EventSender,
) {
    let mut start = Instant::now();
    loop {
        let inputs_end = Instant::now();
        let turn_outputs = worker.run_turn(|| clock.read_time());
        if !turn_outputs.is_empty() {
            outputs.send(Event::WorkerOutputs(turn_outputs));
        }
        slow_steps.finish_step(StepTimes { due: start, start, inputs_end });
        let timeout = worker
            .get_next_deadline()
            .map_or(Duration::MAX, |deadline| clock.get_remaining_time(deadline));
        let first_event = events.recv_timeout(timeout).ok();
        start = Instant::now();
        // Collected first, so that a continuous stream of inputs cannot postpone the next turn.
        for event in Vec::from_iter(first_event.into_iter().chain(events.try_iter())) {
            match event {
                WorkerEvent::Inputs(inputs) => worker.handle_inputs(clock.read_time(), inputs),
                WorkerEvent::LogSynced => {}
                WorkerEvent::TrimHeap => flush_thread_cache(),
                WorkerEvent::Stop => return,
            }
        }
    }
}

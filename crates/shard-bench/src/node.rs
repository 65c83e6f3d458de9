//! A thread that leads some shards. A batch commits one round after it is sealed.

use std::{
    collections::BTreeMap,
    rc::Rc,
    sync::{
        Arc, LazyLock,
        mpsc::{self, Sender},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};
use vatwork_engine::{ModuleCache, WasmtimeEngine};
use vatwork_kernel::{Kernel, KernelConfig};
use vatwork_storage::{
    AppliedState, BufferedState, StateStore,
    rocks::{OpenMode, RocksState, StateOptions},
};
use vatwork_types::{
    Now, ShardId,
    state_machine::{Batch, LeaderStateMachine, Output, SliceBudget},
};

/// A node's defaults.
const STATE_OPTIONS: StateOptions =
    StateOptions { cache_bytes: 48 << 20, memtable_bytes: 16 << 20 };
const WRITE_BUFFER_BYTES: usize = 2 << 20;
/// A worker collects background work for several turns before it seals a batch.
const BATCH_BUDGET: SliceBudget =
    SliceBudget { background: Duration::from_millis(3), ..SliceBudget::TURN };

pub struct Node {
    pub kernels: BTreeMap<ShardId, Kernel>,
    uncommitted: Vec<(ShardId, Batch)>,
    state: BufferedState,
    pub log_bytes: u64,
    _directory: tempfile::TempDir,
}

fn read_slice_clock() -> u64 {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    ORIGIN.elapsed().as_nanos() as u64
}

pub fn read_cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is not negative")
}

impl Node {
    pub fn new(shards: Vec<ShardId>, modules: ModuleCache, now: Now) -> Self {
        let directory = tempfile::tempdir().expect("cannot create a temporary directory");
        let store = RocksState::open(directory.path(), OpenMode::Create, STATE_OPTIONS);
        let store = Arc::new(store.expect("cannot create the state store"));
        let state = BufferedState::new(store, WRITE_BUFFER_BYTES).expect("cannot start a thread");
        let engine = Rc::new(WasmtimeEngine::new(modules));
        let config = KernelConfig {
            slice_clock: Some(read_slice_clock),
            // A node's first epoch is random, which lengthens every key.
            epoch_origin: 1 << 27,
            // Each shard stands for a node.
            node_cache_bytes: shards.len() * KernelConfig::default().node_cache_bytes,
            ..KernelConfig::default()
        };
        let create_kernel = |shard| {
            let reader = state.create_reader(shard);
            (shard, Kernel::new(shard, 0, config.clone(), reader, engine.clone(), 0, now))
        };
        let kernels = shards.into_iter().map(create_kernel).collect();
        Self { kernels, uncommitted: Vec::new(), state, log_bytes: 0, _directory: directory }
    }

    pub fn get_kernel(&mut self, shard: ShardId) -> &mut Kernel {
        self.kernels.get_mut(&shard).expect("the node leads the shard")
    }

    /// Runs one slice of each shard, and returns the outputs of the previous round.
    pub fn run_round(&mut self, now: Now) -> Vec<(ShardId, Output)> {
        let committed = std::mem::take(&mut self.uncommitted);
        for (shard, kernel) in &mut self.kernels {
            if kernel.get_next_deadline().is_some_and(|deadline| deadline <= now.monotonic) {
                kernel.run_slice(now, BATCH_BUDGET);
            }
            self.uncommitted.extend(kernel.take_batch(now).map(|batch| (*shard, batch)));
        }
        let mut released = Vec::new();
        for (shard, Batch { number, write_set, outputs }) in committed {
            self.log_bytes += write_set.as_bytes().len() as u64;
            let applied = AppliedState { index: number, metadata: Default::default() };
            self.state.apply_write_sets(shard, &[write_set.into_bytes()], &applied);
            self.get_kernel(shard).handle_applied(now, number);
            released.extend(outputs.into_iter().map(|output| (shard, output)));
        }
        released
    }
}

type Job = Box<dyn FnOnce(&mut Node) + Send>;

/// Owns a [`Node`], so that its CPU time and its samples in a profile are those of one thread.
pub struct NodeThread(Option<(Sender<Job>, JoinHandle<()>)>);

impl NodeThread {
    pub fn start(name: &str, create_node: impl FnOnce() -> Node + Send + 'static) -> Self {
        let (sender, jobs) = mpsc::channel::<Job>();
        let thread = thread::Builder::new().name(name.to_owned()).spawn(move || {
            let mut node = create_node();
            jobs.iter().for_each(|job| job(&mut node));
        });
        Self(Some((sender, thread.expect("cannot start a thread"))))
    }

    /// Waits for the result, so only one thread runs at a time.
    pub fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Node) -> T + Send + 'static,
    ) -> T {
        let (jobs, _) = self.0.as_ref().expect("the thread runs until the drop");
        let (sender, result) = mpsc::sync_channel(1);
        let _ = jobs.send(Box::new(move |node| drop(sender.send(job(node)))));
        result.recv().expect("the node's thread must not panic")
    }
}

impl Drop for NodeThread {
    fn drop(&mut self) {
        if let Some((jobs, thread)) = self.0.take() {
            drop(jobs);
            let _ = thread.join();
        }
    }
}

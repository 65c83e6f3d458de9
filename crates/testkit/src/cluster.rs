//! The cluster and its event loop.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::LazyLock,
    time::Duration,
};

use bytes::Bytes;
use vatwork_abi::ModuleHash;
use vatwork_engine::{CompileMode, ModuleCache, WasmtimeEngine};
use vatwork_kernel::{Kernel, KernelConfig};
use vatwork_storage::MemoryState;
use vatwork_types::{
    MonotonicTime, Now, ShardId,
    state_machine::{LeaderStateMachine, Output},
};

use crate::{
    guest_clock::read_guest_time,
    injection::Injection,
    session::Session,
    shard::{LeaderFactory, Shard},
    trace::{TraceBuffer, TracingEngine},
};

/// 2030-01-01T00:00:00Z.
const START_UNIX_TIME_US: u64 = 1_893_456_000_000_000;
/// The virtual time that one step takes.
const STEP_DURATION: Duration = Duration::from_micros(20);
/// The cluster is idle if nothing happens for this long. It exceeds the kernel's own delays.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Turns a component that never stops sending into a test failure.
pub(crate) const MAX_STEP_COUNT: u64 = 1_000_000;

/// Tests of one process compile each module once.
static MODULE_CACHE: LazyLock<ModuleCache> =
    LazyLock::new(|| ModuleCache::new(CompileMode::Blocking));

pub(crate) struct Frame {
    /// The source and the destination.
    pub link: (ShardId, ShardId),
    payload: Bytes,
}

/// Shards `1..=shard_count`, each a production kernel over in-memory state. The test is a client
/// session in one further shard, which holds no components and never fails.
///
/// Dropping the cluster recounts all references, and panics if a stored count is wrong.
pub struct TestCluster {
    pub(crate) factory: LeaderFactory,
    /// Shard `n` has index `n - 1`. The session's shard is last.
    pub(crate) shards: Vec<Shard>,
    pub(crate) frames: Vec<Frame>,
    pub(crate) held_links: BTreeSet<(ShardId, ShardId)>,
    pub(crate) registry: BTreeMap<ModuleHash, Bytes>,
    pub(crate) session: Session,
    pub(crate) trace: TraceBuffer,
    pub(crate) injection: Option<Injection>,
    pub(crate) spawn_count: u32,
    pub(crate) generation: u32,
    time: MonotonicTime,
    /// The index of the shard that ran the latest slice.
    turn: usize,
}

impl TestCluster {
    pub fn new(shard_count: u32) -> Self {
        Self::with_config(shard_count, KernelConfig::default())
    }

    pub fn with_config(shard_count: u32, config: KernelConfig) -> Self {
        Self::with_cpu_clock(shard_count, config, read_guest_time)
    }

    /// `read_thread_cpu_time` limits each upgrade's `start`. With a constant clock, only its fuel does.
    pub fn with_cpu_clock(
        shard_count: u32,
        config: KernelConfig,
        read_thread_cpu_time: fn() -> Duration,
    ) -> Self {
        assert!(shard_count > 0, "shard_count must be at least 1");
        let trace = TraceBuffer::default();
        let engine = TracingEngine::new(WasmtimeEngine::new(MODULE_CACHE.clone()), trace.clone());
        let mut cluster = Self {
            factory: LeaderFactory {
                module_tags: Default::default(),
                // The test's session must outlast any advance of the clock, and keeps its results.
                config: KernelConfig {
                    max_slice_event_count: 1,
                    max_idle_timeout_s: u32::MAX,
                    session_quota_bytes: u64::MAX,
                    read_thread_cpu_time,
                    ..config
                },
                engine: Rc::new(engine),
                component_shard_count: shard_count,
                created_count: 0,
            },
            shards: Vec::new(),
            frames: Vec::new(),
            held_links: BTreeSet::new(),
            registry: BTreeMap::new(),
            session: Session::default(),
            trace,
            injection: None,
            spawn_count: 0,
            generation: 0,
            time: MonotonicTime::default(),
            turn: 0,
        };
        let now = cluster.get_now();
        for id in (1..=shard_count + 1).map(ShardId) {
            cluster.shards.push(cluster.factory.create_shard(id, MemoryState::default(), now));
        }
        cluster.run_until_idle();
        cluster.open_session();
        cluster
    }

    /// The virtual time since the cluster was created.
    pub fn get_elapsed_time(&self) -> Duration {
        self.time.duration_since(MonotonicTime::default())
    }

    pub(crate) fn get_now(&self) -> Now {
        Now { monotonic: self.time, unix_us: START_UNIX_TIME_US + self.time.0 }
    }

    /// Commits one batch or runs one slice, which holds one delivery at most, skipping up to 2 s of
    /// virtual time to reach it. Returns `false` if the cluster is idle.
    pub fn run_step(&mut self) -> bool {
        self.run_step_before(self.time + IDLE_TIMEOUT, Kernel::get_work_deadline)
    }

    /// Runs until nothing happens for 2 s. With a periodic timer shorter than that, use
    /// [`advance_time`](Self::advance_time).
    #[track_caller]
    pub fn run_until_idle(&mut self) {
        self.try_run_until(|_| false);
    }

    /// Runs until `condition` holds. Panics if the cluster becomes idle first.
    #[track_caller]
    pub fn run_until(&mut self, condition: impl FnMut(&mut Self) -> bool) {
        assert!(self.try_run_until(condition), "the cluster is idle, and the wait is not over");
    }

    #[track_caller]
    fn try_run_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) -> bool {
        for _ in 0..MAX_STEP_COUNT {
            let is_satisfied = condition(self);
            if is_satisfied || !self.run_step() {
                return is_satisfied || condition(self);
            }
        }
        panic!("the cluster is still busy after step_count={MAX_STEP_COUNT}")
    }

    /// Runs everything that is due within `duration`, timers included.
    pub fn advance_time(&mut self, duration: Duration) {
        let end_time = self.time + duration;
        while self.time <= end_time && self.run_step_before(end_time, Kernel::get_next_deadline) {}
        self.time = self.time.max(end_time);
    }

    fn run_step_before(
        &mut self,
        end_time: MonotonicTime,
        get_deadline: fn(&Kernel) -> Option<MonotonicTime>,
    ) -> bool {
        if self.run_due_injection() {
            return true;
        }
        while !(self.run_input_output() || self.run_next_slice()) {
            if self.shards.iter().any(|shard| shard.get_committable_batch().is_some()) {
                continue;
            }
            let deadlines = self.shards.iter().filter_map(|shard| get_deadline(&shard.kernel));
            match deadlines.min() {
                Some(deadline) if deadline <= end_time => self.time = self.time.max(deadline),
                _ => return false,
            }
        }
        self.time = self.time + STEP_DURATION;
        self.count_injection_step();
        true
    }

    /// Commits one batch that has writes and returns `true`, or else transmits the released frames.
    /// Frames are not steps, because retransmissions never end while a commit or a link is held.
    fn run_input_output(&mut self) -> bool {
        for index in 0..self.shards.len() {
            while let Some(batch) = self.shards[index].get_committable_batch() {
                let has_writes = !batch.write_set.is_empty();
                self.commit_batch(index);
                if has_writes {
                    return true;
                }
            }
        }
        self.transmit_frames();
        false
    }

    fn transmit_frames(&mut self) {
        let now = self.get_now();
        for frame in self.frames.extract_if(.., |frame| !self.held_links.contains(&frame.link)) {
            let (source, destination) = frame.link;
            self.shards[get_index(destination)].kernel.handle_frame(now, source, frame.payload);
        }
    }

    fn run_next_slice(&mut self) -> bool {
        let now = self.get_now();
        (0..self.shards.len()).any(|_| {
            self.turn = (self.turn + 1) % self.shards.len();
            self.shards[self.turn].run_slice(now)
        })
    }

    pub(crate) fn commit_batches(&mut self, shard_index: usize) {
        while self.shards[shard_index].get_committable_batch().is_some() {
            self.commit_batch(shard_index);
        }
    }

    fn commit_batch(&mut self, shard_index: usize) {
        let (now, shard) = (self.get_now(), &mut self.shards[shard_index]);
        for output in shard.commit_batch(now) {
            match output {
                Output::Response { reply_to, response } => {
                    self.session.responses.insert(reply_to.request_id, response);
                }
                Output::Frame { destination, payload, .. } => {
                    self.frames.push(Frame { link: (shard.id, destination), payload });
                }
                Output::RecordActions(batch) => {
                    shard.kernel.handle_recorded_actions(batch.get_last_key())
                }
                Output::FetchModule(module) => {
                    shard.kernel.handle_module(now, module, self.registry.get(&module).cloned());
                    shard.is_storing_module = true;
                }
            }
        }
        // Commits precede slices, so no delivery runs between an upgrade's request and its start.
        shard.is_storing_module = shard.is_storing_module && shard.seal_batch(now);
    }
}

pub(crate) fn get_index(shard: ShardId) -> usize {
    shard.0 as usize - 1
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            let mismatches = self.audit().mismatches;
            assert!(mismatches.is_empty(), "the reference audit failed: {mismatches:#?}");
        }
    }
}

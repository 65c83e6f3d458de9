//! Kernels with in-memory state, explicit commits and an explicit network.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Bound,
    rc::Rc,
    time::Duration,
};

use bytes::Bytes;
use vatwork_kernel::{AuditReport, Kernel, KernelConfig, LoadMeter, audit_shards};
use vatwork_types::{request::*, state::*, state_machine::*, *};

use super::NativeEngine;

pub const OPERATOR: Principal =
    Principal { token: TokenId(1), client: ClientId(0), is_operator: true };
pub const REPLY_ADDRESS: ReplyAddress =
    ReplyAddress { node: NodeId(1), connection_id: 1, request_id: 0 };
/// The simulated time of one round of slices, commits and frames.
pub const ROUND_TIME: Duration = Duration::from_millis(1);

/// A shard with nothing due within this time has no open pair in any reference tree.
pub const TREE_IDLE_TIME: Duration = Duration::from_secs(12);

pub const MAX_SKIPPED_COUNT: usize = 100;

#[derive(Default)]
pub struct ShardState {
    pub rows: RefCell<BTreeMap<Vec<u8>, Vec<u8>>>,
    /// Point reads, seeks and scanned rows.
    pub read_count: Cell<u64>,
    /// Deleted keys, which scans must skip as they do in a log-structured store.
    tombstones: RefCell<BTreeSet<Vec<u8>>>,
    /// The tombstones that each scan has skipped before its first row, if there were any.
    pub skipped_counts: RefCell<Vec<usize>>,
}

impl ShardState {
    /// The first `limit` tombstones that precede the first row from `start`.
    fn list_leading_tombstones(&self, start: &[u8], end: &[u8], limit: usize) -> Vec<Vec<u8>> {
        let get_bounds = |end| (Bound::Included(start), Bound::Excluded(start.max(end)));
        let rows = self.rows.borrow();
        let first_key = rows.range::<[u8], _>(get_bounds(end)).next().map_or(end, |(key, _)| key);
        self.tombstones
            .borrow()
            .range::<[u8], _>(get_bounds(first_key))
            .take(limit)
            .cloned()
            .collect()
    }
}

pub struct StateHandle(pub Rc<ShardState>);

impl StateReader for StateHandle {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.read_count.update(|count| count + 1);
        self.0.rows.borrow().get(key).cloned()
    }

    fn find_scan_end(&self, start: &[u8], end: &[u8], _: usize) -> Option<Vec<u8>> {
        let tombstones = self.0.list_leading_tombstones(start, end, MAX_SKIPPED_COUNT + 1);
        tombstones.into_iter().nth(MAX_SKIPPED_COUNT)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor<'_>) {
        let skipped_count = self.0.list_leading_tombstones(start, end, usize::MAX).len();
        self.0.skipped_counts.borrow_mut().extend((skipped_count > 0).then_some(skipped_count));
        self.0.read_count.update(|count| count + 1);
        let bounds = (Bound::Included(start), Bound::Excluded(end));
        let _ = self.0.rows.borrow().range::<[u8], _>(bounds).try_for_each(|(key, value)| {
            self.0.read_count.update(|count| count + 1);
            visit(key, value)
        });
    }
}

pub struct Shard {
    pub kernel: Kernel,
    pub state: Rc<ShardState>,
    pub slice_budget: SliceBudget,
    pub load: WorkerLoad,
    pub(super) uncommitted: VecDeque<Batch>,
}

/// The load of a worker that leads one shard.
#[derive(Default)]
pub struct WorkerLoad {
    /// What other shards add to it.
    pub other_percent: u32,
    /// Of the worker, and of this shard alone.
    meters: [LoadMeter; 2],
    slice_time: MonotonicTime,
    /// The cost of the slice at `slice_time`. `Duration::MAX` if it left foreground work.
    busy_time: Duration,
}

impl Shard {
    fn run_due_slice(&mut self, now: Now) {
        let Self { kernel, slice_budget, load, .. } = self;
        let elapsed = now.monotonic.duration_since(load.slice_time);
        let own_time = load.busy_time.min(elapsed);
        load.meters[0].add_sample(elapsed, own_time + elapsed * load.other_percent / 100);
        load.meters[1].add_sample(elapsed, own_time);
        kernel.set_load(load.meters[0].to_shard_load(load.meters[1].get_sustained_share()));
        let is_due = |kernel: &Kernel| {
            kernel.get_next_deadline().is_some_and(|deadline| deadline <= now.monotonic)
        };
        load.slice_time = now.monotonic;
        let report = if is_due(kernel) {
            kernel.run_slice(now, *slice_budget)
        } else {
            SliceReport::default()
        };
        let mut cost = report.get_urgent_cost();
        // A worker with spare time begins its next turn at once.
        if report.system_cost >= slice_budget.system
            && cost < slice_budget.foreground
            && is_due(kernel)
        {
            let rest = slice_budget.foreground - cost;
            let budget = SliceBudget { foreground: rest, system: rest, ..SliceBudget::default() };
            cost += kernel.run_slice(now, budget).get_urgent_cost();
        }
        let has_backlog = cost >= slice_budget.foreground && !cost.is_zero() && is_due(kernel);
        load.busy_time = if has_backlog { Duration::MAX } else { cost };
    }
}

/// What all shards have committed and sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub commit_count: u64,
    pub write_count: u64,
    pub write_bytes: u64,
    pub frame_count: u64,
}

pub struct Cluster {
    pub now: Now,
    pub engine: Rc<NativeEngine>,
    pub shards: BTreeMap<u32, Shard>,
    /// Source, destination and payload of each frame in transit.
    pub frames: VecDeque<(u32, u32, Bytes)>,
    /// Frames from each source to each destination here are lost.
    pub broken_links: BTreeSet<(u32, u32)>,
    /// While this is set, a request for a module is never answered.
    pub is_registry_down: bool,
    /// While this is set, audit records are neither copied nor acknowledged.
    pub is_audit_log_down: bool,
    /// The action of each copied audit record.
    pub audit_log: BTreeSet<String>,
    pub responses: BTreeMap<u64, Vec<Response>>,
    pub traffic: Traffic,
    pub(super) forced_recovery_counts: BTreeMap<u32, u64>,
    config: KernelConfig,
    shard_count: u32,
    request_count: u64,
}

impl Cluster {
    /// Shards are numbered from 1.
    pub fn new(shard_count: u32, config: KernelConfig) -> Self {
        let (engine, shards, frames, broken_links, responses, traffic) = Default::default();
        let now = Now { monotonic: MonotonicTime(0), unix_us: 1_800_000_000_000_000 };
        let mut cluster = Self {
            now,
            engine,
            shards,
            frames,
            broken_links,
            is_registry_down: false,
            is_audit_log_down: false,
            audit_log: BTreeSet::new(),
            responses,
            traffic,
            config,
            shard_count,
            request_count: 0,
            forced_recovery_counts: BTreeMap::new(),
        };
        (1..=shard_count).for_each(|shard| cluster.restart_leader(shard));
        cluster
    }

    pub fn get_shard(&mut self, shard: u32) -> &mut Shard {
        self.shards.get_mut(&shard).unwrap()
    }

    /// Loses the kernel's memory and its uncommitted batches.
    pub fn restart_leader(&mut self, shard: u32) {
        let state = self.shards.remove(&shard).map(|shard| shard.state).unwrap_or_default();
        self.start_leader(shard, state);
    }

    pub(super) fn start_leader(&mut self, shard: u32, state: Rc<ShardState>) {
        self.engine.clear_cache();
        let (reader, engine) = (Box::new(StateHandle(state.clone())), self.engine.clone());
        let forced_recovery_count = self.forced_recovery_counts.get(&shard).copied().unwrap_or(0);
        let config = KernelConfig { forced_recovery_count, ..self.config.clone() };
        let mut kernel = Kernel::new(ShardId(shard), 0, config, reader, engine, 0, self.now);
        kernel.set_shards((1..=self.shard_count).map(|shard| (ShardId(shard), false)));
        let (slice_budget, uncommitted) = (SliceBudget::TURN, VecDeque::new());
        let load = WorkerLoad { slice_time: self.now.monotonic, ..WorkerLoad::default() };
        self.shards.insert(shard, Shard { kernel, state, slice_budget, load, uncommitted });
    }

    /// Starts a new leader on a copy of the state, and returns the old one, which does not know.
    pub fn depose_leader(&mut self, shard: u32) -> Kernel {
        let rows = self.get_shard(shard).state.rows.clone();
        let deposed = self.shards.remove(&shard).unwrap().kernel;
        self.start_leader(shard, Rc::new(ShardState { rows, ..ShardState::default() }));
        deposed
    }

    pub fn advance_time(&mut self, duration: Duration) {
        self.now.monotonic = self.now.monotonic + duration;
        self.now.unix_us += duration.as_micros() as u64;
    }

    /// Returns the request's ID.
    pub fn send_request(&mut self, shard: u32, principal: Principal, request: ShardRequest) -> u64 {
        self.request_count += 1;
        let (now, request_id) = (self.now, self.request_count);
        let reply_to = ReplyAddress { request_id, ..REPLY_ADDRESS };
        self.get_shard(shard).kernel.handle_request(now, reply_to, principal, request);
        request_id
    }

    /// Runs one slice if one is due, and seals a batch.
    pub fn run_slice(&mut self, shard: u32) {
        let now = self.now;
        self.get_shard(shard).run_due_slice(now);
        self.seal_batch(shard);
    }

    pub fn seal_batch(&mut self, shard: u32) {
        let (now, shard) = (self.now, self.get_shard(shard));
        shard.uncommitted.extend(shard.kernel.take_batch(now));
    }

    /// Returns whether there was a batch.
    pub fn commit_batch(&mut self, source: u32) -> bool {
        let shard = self.shards.get_mut(&source).unwrap();
        let Some(batch) = shard.uncommitted.pop_front() else { return false };
        apply_writes(&shard.state, &batch.write_set, &mut self.traffic);
        shard.kernel.handle_applied(self.now, batch.number);
        for output in batch.outputs {
            match output {
                Output::Response { reply_to, response } => {
                    self.responses.entry(reply_to.request_id).or_default().push(response);
                }
                Output::Frame { destination, payload, .. } => {
                    self.traffic.frame_count += 1;
                    self.frames.push_back((source, destination.0, payload));
                }
                Output::RecordActions(_) if self.is_audit_log_down => {}
                Output::RecordActions(batch) => {
                    self.audit_log.extend(batch.0.iter().map(|record| record.action.clone()));
                    shard.kernel.handle_recorded_actions(batch.get_last_key())
                }
                Output::FetchModule(_) if self.is_registry_down => {}
                Output::FetchModule(module) => {
                    shard.kernel.handle_module(self.now, module, self.engine.find_bytes(module));
                }
            }
        }
        true
    }

    pub fn deliver_frame(&mut self, (source, destination, payload): (u32, u32, Bytes)) {
        if !self.broken_links.contains(&(source, destination)) {
            let now = self.now;
            self.get_shard(destination).kernel.handle_frame(now, ShardId(source), payload);
        }
    }

    pub fn run_round(&mut self) {
        self.run_round_without(None);
    }

    pub fn run_round_without(&mut self, stopped_shard: Option<u32>) {
        std::mem::take(&mut self.frames).into_iter().for_each(|frame| self.deliver_frame(frame));
        for shard in (1..=self.shard_count).filter(|shard| Some(*shard) != stopped_shard) {
            self.run_slice(shard);
            while self.commit_batch(shard) {}
        }
        self.advance_time(ROUND_TIME);
    }

    pub fn run_for(&mut self, duration: Duration) {
        (0..duration.as_micros() / ROUND_TIME.as_micros()).for_each(|_| self.run_round());
    }

    /// Returns the number of rounds that it took.
    pub fn run_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) -> u64 {
        let round_count = (1..600_000).find(|_| {
            self.run_round();
            condition(self)
        });
        round_count.expect("the condition holds within 600 simulated seconds")
    }

    /// Runs until nothing is due within 5 seconds.
    pub fn run_until_idle(&mut self) {
        self.run_until_idle_for(Duration::from_secs(5));
    }

    /// Runs until nothing is due within `idle_duration`.
    pub fn run_until_idle_for(&mut self, idle_duration: Duration) {
        self.run_until(|cluster| {
            let idle_end = cluster.now.monotonic + idle_duration;
            let mut deadlines =
                cluster.shards.values().filter_map(|shard| shard.kernel.get_work_deadline());
            cluster.frames.is_empty() && deadlines.all(|deadline| deadline > idle_end)
        });
    }

    pub fn get_statistics(&self, shard: u32) -> inspect::ShardStatistics {
        self.shards[&shard].kernel.get_statistics()
    }

    /// Panics on any mismatch.
    pub fn audit_state(&self) -> AuditReport {
        let handles: Vec<_> = self
            .shards
            .iter()
            .map(|(id, shard)| (ShardId(*id), StateHandle(shard.state.clone())))
            .collect();
        let readers: Vec<_> =
            handles.iter().map(|(id, handle)| (*id, handle as &dyn StateReader)).collect();
        let report = audit_shards(&readers);
        assert_eq!(report.mismatches, Vec::<String>::new());
        report
    }
}

pub(super) fn apply_writes(state: &ShardState, write_set: &WriteSet, traffic: &mut Traffic) {
    traffic.commit_count += u64::from(!write_set.is_empty());
    traffic.write_bytes += write_set.as_bytes().len() as u64;
    let mut rows = state.rows.borrow_mut();
    let result = WriteSet::visit_writes(write_set.as_bytes(), |write| {
        traffic.write_count += 1;
        match write {
            Write::Put { key, value } | Write::Insert { key, value } => {
                drop(rows.insert(key.to_vec(), value.to_vec()))
            }
            Write::Delete { key } => {
                state.tombstones.borrow_mut().extend(rows.remove_entry(key).map(|(key, _)| key))
            }
            Write::DeleteRange { start, end } => {
                rows.extract_if(start.to_vec()..end.to_vec(), |_, _| true).for_each(drop)
            }
        }
    });
    result.unwrap();
}

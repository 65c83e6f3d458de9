//! The host's side of its workers: which one owns each shard, and the queues to their threads.

use std::{mem, sync::Arc, time::Duration};

use vatwork_types::{MonotonicTime, NodeId, Now, ShardId, cluster_map::ClusterMap};

use crate::thread_assignments::ThreadAssignments;
use crate::worker::{Backlog, Command, LongStep, Worker, WorkerInput, WorkerOutput, WorkerSummary};

#[derive(Default)]
struct WorkerThread {
    inputs: Vec<WorkerInput>,
    backlog: Arc<Backlog>,
    long_step: LongStep,
    summary: WorkerSummary,
}

impl WorkerThread {
    fn new(index: usize) -> Self {
        let mut thread = Self::default();
        thread.push_command(Command::Initialize { index, backlog: thread.backlog.clone() });
        thread
    }

    fn push_command(&mut self, command: Command) {
        self.backlog.add_command(&command);
        self.inputs.push(WorkerInput(command));
    }
}

pub struct WorkerPool {
    /// Worker 0, which is called directly.
    inline_worker: Worker,
    /// Workers 1 and up.
    threads: Vec<WorkerThread>,
    assignments: ThreadAssignments,
}

impl WorkerPool {
    pub fn new(node: NodeId, inline_worker: Worker, worker_count: usize, map: &ClusterMap) -> Self {
        let threads = (1..worker_count).map(WorkerThread::new).collect();
        let mut assignments = ThreadAssignments::new(node, worker_count.saturating_sub(1));
        assignments.handle_map(map);
        Self { inline_worker, threads, assignments }
    }

    pub fn set_map(&mut self, now: Now, map: &Arc<ClusterMap>) {
        self.assignments.handle_map(map);
        self.broadcast_command(now, || Command::SetMap(map.clone()));
    }

    /// Whether the worker of `shard` is too far behind to be given more work.
    pub fn is_overloaded(&mut self, shard: ShardId) -> bool {
        self.find_thread(shard).is_some_and(|thread| thread.backlog.is_full())
    }

    pub fn send_tick(
        &mut self,
        now: Now,
        machine_busy_percent: u8,
        read_cpu_time: fn(usize) -> Option<Duration>,
    ) {
        for (index, thread) in (1..).zip(&mut self.threads) {
            thread.long_step.handle_tick(&thread.backlog, || read_cpu_time(index));
        }
        self.broadcast_command(now, || Command::Tick { machine_busy_percent });
    }

    /// Call this after [`Self::send_tick`].
    pub fn has_thread_in_long_step(&self) -> bool {
        self.threads.iter().any(|thread| thread.long_step.is_running())
    }

    pub fn has_stalled_thread(&self) -> bool {
        self.threads.iter().any(|thread| thread.long_step.find_stall().is_some())
    }

    /// Sends `command` to the worker of `shard`.
    pub fn send_command(&mut self, now: Now, shard: ShardId, command: Command) {
        match self.find_thread(shard) {
            Some(thread) => thread.push_command(command),
            None => self.inline_worker.handle_command(now, command),
        }
    }

    pub fn broadcast_command(&mut self, now: Now, create_command: impl Fn() -> Command) {
        self.inline_worker.handle_command(now, create_command());
        for thread in &mut self.threads {
            thread.push_command(create_command());
        }
    }

    /// `None` if the inline worker owns `shard`.
    fn find_thread(&mut self, shard: ShardId) -> Option<&mut WorkerThread> {
        self.threads.get_mut(self.assignments.find_thread(shard)?)
    }

    pub fn set_summary(&mut self, worker_index: usize, summary: WorkerSummary) {
        if let Some(index) = worker_index.checked_sub(1) {
            self.threads[index].summary = summary;
        }
    }

    /// Merges the workers' summaries. Counters of worker threads are up to one tick old.
    pub fn get_summary(&self) -> WorkerSummary {
        let mut summary = self.inline_worker.get_summary();
        for thread in &self.threads {
            let first_index = summary.replicas.len();
            summary.merge(&thread.summary);
            for replica in &mut summary.replicas[first_index..] {
                replica.stalls.extend(thread.long_step.find_stall());
            }
        }
        summary.replicas.sort_by_key(|replica| replica.shard);
        summary
    }

    pub fn get_inline_worker(&self) -> &Worker {
        &self.inline_worker
    }

    pub fn run_inline_turn(&mut self, read_clock: impl Fn() -> Now) -> Vec<WorkerOutput> {
        self.inline_worker.run_turn(read_clock)
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        if self.threads.iter().any(|thread| !thread.inputs.is_empty()) {
            return Some(MonotonicTime::default());
        }
        self.inline_worker.get_next_deadline()
    }

    pub fn take_thread_inputs(&mut self) -> Vec<(usize, Vec<WorkerInput>)> {
        let threads = (1..).zip(&mut self.threads).filter(|(_, thread)| !thread.inputs.is_empty());
        threads
            .map(|(worker_index, thread)| (worker_index, mem::take(&mut thread.inputs)))
            .collect()
    }
}

//! One shard: a leader's kernel, its uncommitted batches and the committed state.

use std::{collections::VecDeque, rc::Rc};

use vatwork_kernel::{Kernel, KernelConfig};
use vatwork_storage::{AppliedState, MemoryState, StateStore};
use vatwork_types::{
    Now, ShardId,
    engine::Engine,
    state::StateReader,
    state_machine::{Batch, LeaderStateMachine, Output, SliceBudget},
};

/// What every leader of a cluster is created from.
pub(crate) struct LeaderFactory {
    pub config: KernelConfig,
    pub engine: Rc<dyn Engine>,
    pub component_shard_count: u32,
    pub created_count: u64,
    pub module_tags: std::collections::BTreeMap<String, vatwork_abi::ModuleHash>,
}

impl LeaderFactory {
    pub fn create_shard(&mut self, id: ShardId, state: MemoryState, now: Now) -> Shard {
        self.created_count += 1;
        let (config, reader) = (self.config.clone(), state.create_reader(id));
        let mut kernel =
            Kernel::new(id, 0, config, reader, self.engine.clone(), self.created_count, now);
        kernel.set_shards((1..=self.component_shard_count).map(|number| (ShardId(number), false)));
        kernel.set_module_tags(&self.module_tags);
        Shard {
            id,
            kernel,
            state,
            uncommitted: VecDeque::new(),
            holds_commits: false,
            is_storing_module: false,
        }
    }
}

pub(crate) struct Shard {
    pub id: ShardId,
    pub kernel: Kernel,
    state: MemoryState,
    pub uncommitted: VecDeque<Batch>,
    pub holds_commits: bool,
    /// A fetched module may have more chunks to write.
    pub is_storing_module: bool,
}

impl Shard {
    pub fn is_due(&self, now: Now) -> bool {
        self.kernel.get_next_deadline().is_some_and(|deadline| deadline <= now.monotonic)
    }

    /// Runs a slice if one is due, and seals a batch. Returns whether anything happened other than
    /// an expired deadline or a retransmission, which go on indefinitely while a link is held.
    pub fn run_slice(&mut self, now: Now) -> bool {
        let old_delivery_count = self.get_delivery_count();
        if self.is_due(now) {
            self.kernel.run_slice(now, SliceBudget::TURN);
        }
        self.seal_batch(now) || self.is_due(now) || self.get_delivery_count() != old_delivery_count
    }

    /// Returns whether there was anything to write.
    pub fn seal_batch(&mut self, now: Now) -> bool {
        let batch = self.kernel.take_batch(now);
        let has_writes = batch.as_ref().is_some_and(|batch| !batch.write_set.is_empty());
        self.uncommitted.extend(batch);
        has_writes
    }

    fn get_delivery_count(&self) -> u64 {
        let statistics = self.kernel.get_statistics();
        statistics.message_count + statistics.notification_count
    }

    /// The batch that `commit_batch` would commit.
    pub fn get_committable_batch(&self) -> Option<&Batch> {
        self.uncommitted.front().filter(|_| !self.holds_commits)
    }

    /// Commits the oldest batch and returns the outputs that it releases.
    pub fn commit_batch(&mut self, now: Now) -> Vec<Output> {
        let Batch { number, write_set, outputs } =
            self.uncommitted.pop_front().expect("a batch is committable");
        let applied = AppliedState { index: number, metadata: Default::default() };
        self.state.apply_write_sets(self.id, &[write_set.into_bytes()], &applied);
        self.kernel.handle_applied(now, number);
        outputs
    }

    pub fn create_reader(&self) -> Box<dyn StateReader> {
        self.state.create_reader(self.id)
    }

    /// The committed state, as a follower has it.
    pub fn copy_state(&self) -> MemoryState {
        self.state.flush_all();
        self.state.clone_durable()
    }
}

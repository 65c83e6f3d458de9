//! Backups, and restores that rewind every component.

use vatwork_kernel::ShardLoader;
use vatwork_storage::{AppliedState, MemoryState, StateStore};
use vatwork_types::{Now, ShardId, backup::RestoreStep, state_machine::LeaderStateMachine};

use crate::{
    TestCluster,
    session::{REPLY_ADDRESS, Session},
};

/// The committed state of a cluster at one moment.
pub struct Backup {
    /// In the order of `TestCluster::shards`.
    states: Vec<MemoryState>,
    session: Session,
}

impl TestCluster {
    /// Runs no component, so the backup includes the messages that are in transit.
    pub fn create_backup(&mut self) -> Backup {
        let states = self.shards.iter().map(|shard| shard.copy_state()).collect();
        Backup { states, session: self.session.clone() }
    }

    /// Rewinds the cluster to `backup`, in a new generation, and runs no component. Unlike a real
    /// client, the test keeps the references and pending calls that it had at the backup.
    pub fn restore_backup(&mut self, backup: &Backup) {
        let now = self.get_now();
        self.generation += 1;
        for (shard, state) in self.shards.iter_mut().zip(&backup.states) {
            let state = match shard.id.0 <= self.factory.component_shard_count {
                true => load_shard(shard.id, state, self.generation, now),
                false => state.clone_durable(),
            };
            *shard = self.factory.create_shard(shard.id, state, now);
        }
        self.frames.clear();
        self.resume_session(&backup.session);
    }

    /// What `get_generation()` returns in a component: here, the number of restores.
    pub fn get_generation(&self) -> u32 {
        self.generation
    }
}

/// Loads the rows of `source` into an empty store, with the steps of a real restore.
fn load_shard(shard: ShardId, source: &MemoryState, generation: u32, now: Now) -> MemoryState {
    let (target, mut snapshot) = (MemoryState::default(), source.open_snapshot(shard));
    let chunks = std::iter::from_fn(|| snapshot.read_chunk(usize::MAX));
    let loads =
        (0..).zip(chunks).map(|(chunk_index, chunk)| RestoreStep::Load { chunk_index, chunk });
    let steps =
        [RestoreStep::Begin { generation }].into_iter().chain(loads).chain([RestoreStep::Finish]);
    let mut loader = ShardLoader::new(target.create_reader(shard));
    for step in steps {
        let response = loader.run_step([0; 32], step).expect("an empty shard accepts a restore");
        loader.send_response(REPLY_ADDRESS, response);
    }
    let batch = loader.take_batch(now).expect("the responses form a batch");
    let applied = AppliedState { index: batch.number, metadata: Default::default() };
    target.apply_write_sets(shard, &[batch.write_set.into_bytes()], &applied);
    target
}

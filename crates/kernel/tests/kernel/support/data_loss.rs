//! Restores, forced recovery from a stale replica, and the replacement of shards.

use std::{collections::BTreeSet, rc::Rc};

use vatwork_kernel::{AuditScratch, ReplacementPlan, ShardLoader, plan_replacements};
use vatwork_types::{
    ShardId,
    backup::RestoreStep,
    state::{StateReader, Write, WriteSet},
    state_machine::LeaderStateMachine,
};

use super::*;

impl Cluster {
    pub fn copy_state(&self, shard: u32) -> Rc<ShardState> {
        let state = ShardState::default();
        state.rows.replace(self.shards[&shard].state.rows.borrow().clone());
        Rc::new(state)
    }

    /// Loads `backup` into an empty replica of `shard`, and starts a leader on it.
    pub fn restore_shard(&mut self, shard: u32, backup: &ShardState, generation: u32) {
        let mut chunk = WriteSet::default();
        backup.rows.borrow().iter().for_each(|(key, value)| chunk.push(Write::Put { key, value }));
        let load = RestoreStep::Load { chunk_index: 0, chunk: chunk.into_bytes() };
        self.get_shard(shard).state = Rc::default();
        let steps = vec![RestoreStep::Begin { generation }, load, RestoreStep::Finish];
        self.load_replacement(shard, steps);
    }

    /// Continues `shard` from a replica that has `state`. The frames of the old replicas are lost.
    pub fn force_recovery(&mut self, shard: u32, state: Rc<ShardState>) {
        self.frames.retain(|(source, ..)| *source != shard);
        *self.forced_recovery_counts.entry(shard).or_default() += 1;
        self.start_leader(shard, state);
    }

    /// Adds to `state` the first entry of a leader that is cut off before it replicates anything.
    pub fn append_epoch_proposal(&mut self, shard: u32, state: &Rc<ShardState>) {
        let current = self.shards.remove(&shard).unwrap();
        self.start_leader(shard, state.clone());
        self.run_slice(shard);
        assert!(self.commit_batch(shard));
        self.shards.insert(shard, current);
    }

    /// Returns a replica of `shard` with its leader's uncommitted batches. The shard continues
    /// without them, under a new leader.
    pub fn fork_deposed_leader(&mut self, shard: u32) -> Rc<ShardState> {
        let state = self.copy_state(shard);
        for batch in &self.shards[&shard].uncommitted {
            apply_writes(&state, &batch.write_set, &mut Traffic::default());
        }
        self.restart_leader(shard);
        state
    }

    pub fn list_lost_shards(&self) -> BTreeSet<ShardId> {
        let shards = self.shards.iter().filter(|(_, shard)| shard.kernel.needs_replacement());
        shards.map(|(id, _)| ShardId(*id)).collect()
    }

    pub fn plan_replacements(&self) -> ReplacementPlan {
        self.plan_for_shards(&self.list_lost_shards())
    }

    fn plan_for_shards(&self, lost_shards: &BTreeSet<ShardId>) -> ReplacementPlan {
        let states =
            self.shards.iter().map(|(id, shard)| (ShardId(*id), StateHandle(shard.state.clone())));
        let states: Vec<_> = states.collect();
        let readers: Vec<_> =
            states.iter().map(|(id, state)| (*id, state as &dyn StateReader)).collect();
        plan_replacements(&readers, lost_shards, AuditScratch::default().sorter, self.now.unix_us)
    }

    /// Returns the steps that replace each lost shard, from the present state of the others.
    pub fn plan_replacement_steps(&self) -> Vec<(u32, Vec<RestoreStep>)> {
        self.plan_steps_for_shards(&self.list_lost_shards())
    }

    pub fn plan_steps_for_shards(
        &self,
        lost_shards: &BTreeSet<ShardId>,
    ) -> Vec<(u32, Vec<RestoreStep>)> {
        let list_steps = |(shard, chunks): (ShardId, Vec<vatwork_types::state::WriteSet>)| {
            let loads = (0..).zip(chunks).map(|(chunk_index, chunk)| RestoreStep::Load {
                chunk_index,
                chunk: chunk.into_bytes(),
            });
            let steps = [RestoreStep::BeginReplacement]
                .into_iter()
                .chain(loads)
                .chain([RestoreStep::Finish]);
            (shard.0, steps.collect())
        };
        self.plan_for_shards(lost_shards).chunks.into_iter().map(list_steps).collect()
    }

    pub fn load_replacement(&mut self, shard: u32, steps: Vec<RestoreStep>) {
        self.run_replacement_steps(shard, steps);
        self.restart_leader(shard);
    }

    /// Runs each step twice, as a client that resends does, and each time under a new leader.
    pub fn run_replacement_steps(&mut self, shard: u32, steps: Vec<RestoreStep>) {
        let state = self.get_shard(shard).state.clone();
        let mut is_replaceable = self.get_shard(shard).kernel.needs_replacement();
        let attempt = vatwork_types::hash_module(&self.now.unix_us.to_le_bytes()).0;
        for step in steps.iter().flat_map(|step| [step, step]) {
            let mut loader = ShardLoader::new(Box::new(StateHandle(state.clone())));
            loader.is_replaceable = std::mem::take(&mut is_replaceable);
            let response = loader.run_step(attempt, step.clone()).unwrap();
            loader.send_response(REPLY_ADDRESS, response);
            apply_writes(
                &state,
                &loader.take_batch(self.now).unwrap().write_set,
                &mut self.traffic,
            );
        }
    }
}

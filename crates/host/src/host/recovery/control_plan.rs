//! Recovers a control group without a quorum, by the agreement of every remaining node.
//!
//! Each node stores the union of the plans that it has seen, refuses the lost nodes for as long, and
//! freezes its replica of the control group. The newest log forces itself once every remaining node has
//! reported that same plan. Invariant: two survivors that both lead share no remaining node, so they
//! are separate clusters, and each revokes every token that they shared.

use std::{collections::BTreeSet, sync::Arc};

use vatwork_control::{ControlPlan, Survey};
use vatwork_replication::get_history_number;
use vatwork_storage::{LogRecord, LogSequence, LogStore};
use vatwork_types::{NodeId, Now, ShardId};

use crate::{Host, StartError, worker::Command};

/// The value is an `Option<ControlPlan>` in postcard.
const METADATA_KEY: &str = "control_plan";

pub(super) struct StoredPlan {
    log: Arc<dyn LogStore>,
    plan: Option<ControlPlan>,
    sequence: LogSequence,
}

impl StoredPlan {
    pub(super) fn open(log: Arc<dyn LogStore>) -> Result<Self, StartError> {
        let value = log.get_metadata(METADATA_KEY);
        let plan = value.map_or(Ok(None), |value| postcard::from_bytes(&value))?;
        Ok(Self { log, plan, sequence: LogSequence::default() })
    }

    pub(super) fn get_plan(&self) -> Option<&ControlPlan> {
        self.plan.as_ref()
    }

    pub(super) fn get_durable_plan(&self) -> Option<&ControlPlan> {
        self.get_plan().filter(|_| self.log.get_durable_sequence() >= self.sequence)
    }

    fn set_plan(&mut self, plan: Option<ControlPlan>) {
        let value = postcard::to_stdvec(&plan).expect("the plan is serializable").into();
        let record = LogRecord::SetMetadata { key: METADATA_KEY.to_owned(), value };
        (self.plan, self.sequence) = (plan, self.log.submit_batch(vec![record]));
    }
}

impl Host {
    pub(in crate::host) fn is_declared_lost(&self, node: NodeId) -> bool {
        self.recovery.stored_plan.get_plan().is_some_and(|plan| plan.lost_nodes.contains(&node))
    }

    pub(in crate::host) fn send_control_plan(&mut self, now: Now) {
        let plan = self.recovery.stored_plan.get_plan().cloned();
        self.workers.send_command(now, ShardId::CONTROL, Command::SetControlPlan(plan));
    }

    /// Adds `other` to this node's plan, unless a map shows that it is finished.
    pub(super) fn merge_control_plan(&mut self, now: Now, other: &ControlPlan) {
        let own = self.recovery.stored_plan.get_plan();
        if other.history_number <= self.map_cache.get_map().get_history_number(ShardId::CONTROL)
            || other.lost_nodes.contains(&self.config.node)
        {
            return;
        }
        let mut plan = own.unwrap_or(other).clone();
        plan.lost_nodes.extend(&other.lost_nodes);
        plan.history_number = plan.history_number.max(other.history_number);
        if own.is_none_or(|own| own.lost_nodes != plan.lost_nodes) {
            // A survivor that the new plan declares lost may have started a history already.
            let replicas = self.workers.get_summary().replicas;
            let replica = replicas.iter().find(|replica| replica.shard == ShardId::CONTROL);
            let number = replica.map_or(0, |replica| get_history_number(replica.term));
            plan.history_number = plan.history_number.max(number + 1);
        }
        if own != Some(&plan) {
            tracing::warn!(?plan, "storing a plan to recover the control group");
            self.recovery.stored_plan.set_plan(Some(plan));
            self.send_control_plan(now);
            self.update_possible_members(now);
        }
    }

    /// Follows each change of the map, which has been submitted to the log before.
    pub(in crate::host) fn finish_control_plan(&mut self, now: Now) {
        let number = self.map_cache.get_map().get_history_number(ShardId::CONTROL);
        if self.recovery.stored_plan.get_plan().is_some_and(|plan| plan.history_number <= number) {
            self.recovery.stored_plan.set_plan(None);
            self.send_control_plan(now);
        }
    }

    /// Forces the local replica if `survey` makes it the survivor. This node has the newest map.
    pub(super) fn advance_control_plan(&mut self, now: Now, survey: &Survey) {
        let Some(plan) = self.recovery.stored_plan.get_durable_plan() else { return };
        let nodes = BTreeSet::from_iter(self.map_cache.get_map().nodes.keys().copied());
        let is_confirmed = nodes.difference(&plan.lost_nodes).all(|node| {
            survey.0.get(node).is_some_and(|answer| answer.control_plan.as_ref() == Some(plan))
        });
        let survivor = survey.find_survivor(ShardId::CONTROL);
        if is_confirmed && survivor.is_some_and(|(node, _)| node == self.config.node) {
            let (shard, history_number) = (ShardId::CONTROL, plan.history_number);
            self.workers.send_command(now, shard, Command::ForceReplica { shard, history_number });
        }
    }
}

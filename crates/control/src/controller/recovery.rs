//! Forced recovery: one commit removes the lost nodes and freezes their shards, and a second one
//! names each survivor once every lease from before the first has expired.

use std::collections::BTreeSet;

use vatwork_types::{
    ClientId, MonotonicTime, NodeId, Now, ShardId, TokenId,
    cluster_map::{ClusterMap, RECOVERY_VERSION_STEP},
    recovery::{LEASE_WAIT_DURATION, NodeRemoval, PendingRecovery},
    request::{Principal, ReplyAddress, RequestError},
};

use super::{Controller, RequestContext, lease_groups::record_former_groups};
use crate::{ControlPlan, MAX_SHARD_COUNT, Survey, schema::Table, token_history};

/// The shard IDs that a forced control group skips, because lost commits may have allocated them.
const RECOVERY_SHARD_ID_STEP: u32 = 2 * MAX_SHARD_COUNT;

impl Controller {
    /// Does nothing unless this is the first leader of the history `history_number`. That one
    /// continues from `cached_map`, which is the newest of any remaining node, and performs `plan`.
    ///
    /// It revokes every token: lost commits may have revoked any of them, and lost nodes that are
    /// still running accept them for another history.
    pub fn recover_map(
        &mut self,
        (now, node): (Now, NodeId),
        history_number: u64,
        cached_map: &ClusterMap,
        plan: Option<&ControlPlan>,
    ) {
        if history_number <= Table::HistoryNumber.get_row(&self.state, &[]).unwrap_or(0) {
            return;
        }
        Table::HistoryNumber.put_row(&mut self.state, &[], &history_number);
        if cached_map.version > self.map.version {
            self.map = cached_map.clone();
            token_history::store_valid_tokens(&mut self.state, &self.map);
        }
        self.interrupt_rollouts();
        let last_shard = self.map.shards.keys().copied().fold(self.get_last_shard(), ShardId::max);
        self.reserve_shard_ids(ShardId(last_shard.0.saturating_add(RECOVERY_SHARD_ID_STEP)));
        self.map.version += RECOVERY_VERSION_STEP;
        self.map.history_numbers.insert(ShardId::CONTROL, history_number);
        self.is_map_dirty = true;
        // A group may have recorded the target of a lost map.
        for placement in self.map.shards.values_mut() {
            placement.target_version = self.map.version;
        }
        let Some(plan) = plan else { return };
        let context = RequestContext {
            now,
            reply_to: ReplyAddress { node, connection_id: 0, request_id: 0 },
            principal: Principal { token: TokenId::NODE, client: ClientId(0), is_operator: true },
        };
        self.append_audit_record(context, format!("recover shard=0 from node={node}"));
        // A lost commit may have chosen another survivor.
        let pending_shards = Vec::from_iter(self.map.pending_recoveries.keys().copied());
        pending_shards.into_iter().for_each(|shard| self.freeze_shard(shard, BTreeSet::new()));
        self.remove_lost_nodes(context, &plan.lost_nodes);
        self.list_survivor(ShardId::CONTROL, node);
        record_former_groups(cached_map, &mut self.map);
        self.remove_all_tokens(context);
    }

    pub(super) fn begin_recovery(
        &mut self,
        context: RequestContext,
        NodeRemoval { lost_nodes, excused_nodes, shards }: NodeRemoval,
    ) -> Result<(), RequestError> {
        let is_current = |(&shard, &number)| {
            self.map.shards.contains_key(&shard) && self.map.get_history_number(shard) == number
        };
        if !shards.iter().all(is_current)
            || self.map.nodes.keys().all(|node| lost_nodes.contains(node))
        {
            let message = "another recovery has made this plan outdated".to_owned();
            return Err(RequestError::Conflict { message });
        }
        let has_new_lost_node = !lost_nodes.is_subset(&self.map.removed_nodes);
        for shard in shards.into_keys() {
            if has_new_lost_node || !self.map.pending_recoveries.contains_key(&shard) {
                self.record_map_change(context, format!("recover shard={shard}"));
                self.freeze_shard(shard, excused_nodes.clone());
                self.interrupt_active_rollouts();
            }
        }
        self.remove_lost_nodes(context, &lost_nodes);
        Ok(())
    }

    fn freeze_shard(&mut self, shard: ShardId, excused_nodes: BTreeSet<NodeId>) {
        let recovery =
            PendingRecovery { version: self.map.version + 1, excused_nodes, survivor: None };
        self.map.pending_recoveries.insert(shard, recovery);
        self.map.shards.entry(shard).and_modify(|placement| placement.founders.clear());
        self.is_map_dirty = true;
    }

    fn remove_lost_nodes(&mut self, context: RequestContext, lost_nodes: &BTreeSet<NodeId>) {
        let mut remaining_nodes = self.map.nodes.keys().filter(|node| !lost_nodes.contains(node));
        let spare_node = *remaining_nodes.next().expect("a node remains");
        for placement in self.map.shards.values_mut() {
            let mut members = BTreeSet::from_iter(placement.iter_nodes());
            if members.is_disjoint(lost_nodes) {
                continue;
            }
            members = &members - lost_nodes;
            placement.replicas = &placement.replicas - lost_nodes;
            // The target is never empty. A survivor outside the placement is added when it is chosen.
            if placement.replicas.is_empty() {
                placement.replicas.insert(members.first().copied().unwrap_or(spare_node));
            }
            if !placement.replicas.contains(&placement.preferred_leader) {
                placement.preferred_leader = *placement.replicas.first().expect("it is not empty");
            }
            placement.previous_replicas = members;
            placement.target_version = self.map.version + 1;
        }
        for node in lost_nodes - &self.map.removed_nodes {
            self.remove_member(context, node);
        }
    }

    /// Routing finds a leader only through the placement.
    fn list_survivor(&mut self, shard: ShardId, node: NodeId) {
        if let Some(placement) = self.map.shards.get_mut(&shard) {
            placement.previous_replicas.extend(placement.replicas.iter().copied().chain([node]));
        }
    }

    /// Advances the pending recoveries. The host repeats `survey` while the map has any.
    pub fn handle_survey(&mut self, now: Now, survey: &Survey) {
        let have_leases_expired = self.have_leases_expired(now.monotonic, survey);
        for (shard, recovery) in self.map.pending_recoveries.clone() {
            let Some((node, run_id)) = recovery.survivor else {
                if have_leases_expired {
                    self.choose_survivor(shard, survey);
                }
                continue;
            };
            let answer =
                survey.0.get(&node).filter(|answer| answer.map_version >= recovery.version);
            let Some(answer) = answer else { continue };
            let log = answer.replicas.get(&shard).filter(|log| log.can_be_forced());
            let number = self.map.get_history_number(shard);
            if survey
                .iter_replicas(shard)
                .any(|(node, log)| log.history_number >= number && log.leader == Some(node))
            {
                tracing::warn!(%shard, %node, "the forced recovery is complete");
                self.map.pending_recoveries.remove(&shard);
                self.is_map_dirty = true;
            } else if log.is_none() || answer.run_id != run_id {
                // Its disk may not be the one that it reported.
                self.freeze_shard(shard, recovery.excused_nodes);
            }
        }
    }

    /// Whether every required node has the map that froze each shard, and has had it for a whole wait.
    fn have_leases_expired(&mut self, now: MonotonicTime, survey: &Survey) -> bool {
        let recoveries = self.map.pending_recoveries.values();
        let frozen = Vec::from_iter(recoveries.filter(|recovery| recovery.survivor.is_none()));
        let Some(version) = frozen.iter().map(|recovery| recovery.version).max() else {
            return false;
        };
        let is_confirmed = self.map.nodes.keys().all(|node| match survey.0.get(node) {
            Some(answer) => answer.map_version >= version,
            None => frozen.iter().all(|recovery| recovery.excused_nodes.contains(node)),
        });
        self.lease_wait.take_if(|(awaited_version, _)| *awaited_version != version);
        is_confirmed && self.lease_wait.get_or_insert((version, now + LEASE_WAIT_DURATION)).1 <= now
    }

    fn choose_survivor(&mut self, shard: ShardId, survey: &Survey) {
        let Some((node, _)) = survey.find_survivor(shard) else { return };
        let number = survey.get_next_history_number(&self.map, shard);
        tracing::warn!(%shard, %node, number, "choosing the survivor of a forced recovery");
        self.map.history_numbers.insert(shard, number);
        let version = self.map.version + 1;
        self.map.pending_recoveries.entry(shard).and_modify(|recovery| {
            (recovery.version, recovery.survivor) = (version, Some((node, survey.0[&node].run_id)));
        });
        self.list_survivor(shard, node);
        self.is_map_dirty = true;
    }
}

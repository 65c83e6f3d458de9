//! Operator requests that change the cluster map.

use vatwork_types::{
    NodeId, ShardId,
    abi::limits::MAX_KEY_BYTES,
    cluster_map::ShardPlacement,
    control::ControlResponse,
    overload::Cause,
    request::{RequestError, Response},
    state_machine::Output,
};

use super::{Controller, RequestContext, check_length};
use crate::{
    BootstrapError, MAX_SHARD_COUNT, bootstrap::MAX_REPLICA_COUNT, placement::ClusterLoad,
    schema::Table,
};

const MAX_SHARD_WAITER_COUNT: usize = 4096;

impl Controller {
    /// Records the `action` that changes the map.
    pub(super) fn record_map_change(&mut self, context: RequestContext, action: String) {
        self.is_map_dirty = true;
        self.append_audit_record(context, action);
    }

    /// On success, the response is sent once the shard has a leader.
    pub(super) fn add_shard(
        &mut self,
        context: RequestContext,
        key: &str,
        is_dedicated: bool,
    ) -> Result<(), RequestError> {
        check_length("key", key, MAX_KEY_BYTES)?;
        let shard = match Table::ShardKeys.get_row(&self.state, key.as_bytes()) {
            Some(shard) if self.map.shards.contains_key(&shard) => shard,
            _ => self.create_shard(context, key, is_dedicated)?,
        };
        if self.map.shards[&shard].is_dedicated != is_dedicated {
            let message =
                format!("key={key:?} created shard={shard} with is_dedicated={}", !is_dedicated);
            return Err(RequestError::Conflict { message });
        }
        if self.shard_waiters.len() == MAX_SHARD_WAITER_COUNT {
            // The evicted client, if it is still connected, resends its request.
            self.shard_waiters.pop_first();
        }
        self.shard_waiters.insert(context.reply_to, shard);
        self.answer_shard_waiters();
        Ok(())
    }

    fn create_shard(
        &mut self,
        context: RequestContext,
        key: &str,
        is_dedicated: bool,
    ) -> Result<ShardId, RequestError> {
        self.check_shard_addition(key)?;
        let shard = self.allocate_shard(key.as_bytes(), is_dedicated)?;
        self.record_map_change(
            context,
            format!("add shard={shard} key={key:?} is_dedicated={is_dedicated}"),
        );
        Ok(shard)
    }

    pub(super) fn allocate_shard(
        &mut self,
        key: &[u8],
        is_dedicated: bool,
    ) -> Result<ShardId, RequestError> {
        if self.map.shards.len() > MAX_SHARD_COUNT as usize {
            let message = format!("the cluster has the maximum shard_count={MAX_SHARD_COUNT}");
            return Err(RequestError::Conflict { message });
        }
        let mut load = ClusterLoad::from_map(&self.map, &self.rates);
        // A group needs all of its founders, so avoid the nodes that may be down.
        for node in self.health.iter_probed_nodes() {
            load.nodes.entry(node).and_modify(|node_load| node_load.is_eligible = false);
        }
        let leader = load
            .choose_leader(self.map.nodes.keys())
            .ok_or(RequestError::from_overload(Cause::NotReady, 1000))?;
        let placement =
            ShardPlacement { is_dedicated, ..load.place_shard(leader, self.map.replica_count) };
        // With fewer founders, one lost disk could take committed entries with it.
        if placement.replicas.len() < self.map.get_attainable_replica_count() {
            return Err(RequestError::from_overload(Cause::NotReady, 1000));
        }
        let shard = self.get_last_shard().0.checked_add(1).map(ShardId).ok_or_else(|| {
            RequestError::Conflict { message: "every shard ID has been allocated".to_owned() }
        })?;
        self.map.shards.insert(shard, placement);
        Table::LastShard.put_row(&mut self.state, &[], &shard);
        Table::ShardKeys.put_row(&mut self.state, key, &shard);
        Ok(shard)
    }

    /// Ensures that no shard ID up to `last_shard` is allocated from now on.
    pub(super) fn reserve_shard_ids(&mut self, last_shard: ShardId) {
        let last_shard = last_shard.max(self.get_last_shard());
        Table::LastShard.put_row(&mut self.state, &[], &last_shard);
    }

    pub(super) fn get_last_shard(&self) -> ShardId {
        Table::LastShard.get_row(&self.state, &[]).unwrap_or(self.last_initial_shard)
    }

    pub(super) fn register_founder(&mut self, node: NodeId, boot_id: u64) -> ControlResponse {
        let key = node.0.to_be_bytes();
        let first_boot_id = Table::FirstBootIds.get_row(&self.state, &key).unwrap_or(boot_id);
        Table::FirstBootIds.put_row(&mut self.state, &key, &first_boot_id);
        ControlResponse::Registration { first_boot_id, last_shard: self.get_last_shard() }
    }

    /// Abandons each added shard that cannot form because a founder is down or lost. It holds no state,
    /// because hosts start its kernel only once the map says that it has formed.
    pub(super) fn abandon_blocked_shards(&mut self) {
        // A restore needs each ID in its archive, and an abandoned one is never allocated again.
        if self.is_restoring() {
            return;
        }
        self.map.shards.retain(|&shard, placement| {
            shard <= self.last_initial_shard
                || (placement.founders.is_disjoint(&self.map.down_nodes)
                    && placement.founders.is_disjoint(&self.map.removed_nodes))
        });
    }

    /// The requester of an abandoned shard is told to retry, which creates another one.
    pub(super) fn answer_shard_waiters(&mut self) {
        self.shard_waiters.retain(|&reply_to, &mut shard| {
            let response = match self.map.shards.get(&shard) {
                Some(placement) if placement.is_forming() => return true,
                Some(_) => ControlResponse::Shard(shard).into(),
                None => Response::Refused(RequestError::from_overload(Cause::NotReady, 100)),
            };
            self.outputs.push(Output::Response { reply_to, response });
            false
        });
    }

    pub(super) fn set_draining(
        &mut self,
        context: RequestContext,
        node: NodeId,
        is_draining: bool,
    ) -> Result<(), RequestError> {
        self.check_node_exists(node)?;
        if self.map.draining_nodes.contains(&node) == is_draining {
            return Ok(());
        }
        if is_draining {
            let remaining_count = self.map.count_usable_nodes() - 1;
            let replica_count = self.map.replica_count;
            if remaining_count < replica_count as usize {
                let message = format!(
                    "draining node={node} would leave node_count={remaining_count} for \
                     replica_count={replica_count}: add a node first, or lower the count"
                );
                return Err(RequestError::Conflict { message });
            }
            self.map.draining_nodes.insert(node);
        } else {
            self.map.draining_nodes.remove(&node);
        }
        self.record_map_change(context, format!("set node={node} is_draining={is_draining}"));
        Ok(())
    }

    pub(super) fn set_replica_count(
        &mut self,
        context: RequestContext,
        replica_count: u32,
    ) -> Result<(), RequestError> {
        if !(1..=MAX_REPLICA_COUNT).contains(&replica_count) {
            let message = BootstrapError::InvalidReplicaCount(replica_count).to_string();
            return Err(RequestError::Invalid { message });
        }
        if std::mem::replace(&mut self.map.replica_count, replica_count) != replica_count {
            self.record_map_change(context, format!("set replica_count={replica_count}"));
        }
        Ok(())
    }

    pub(super) fn set_primary_domain(
        &mut self,
        context: RequestContext,
        domain: Option<String>,
    ) -> Result<(), RequestError> {
        let node_counts = self.map.count_nodes_by_domain();
        if let Some(domain) = domain.as_deref().filter(|name| !node_counts.contains_key(name)) {
            check_length("domain", domain, MAX_KEY_BYTES)?;
            let message = format!(
                "domain={domain:?} has no node that can hold replicas; `vatwork cluster status` \
                 lists each node's failure domain"
            );
            return Err(RequestError::NotFound { message });
        }
        if self.map.primary_domain != domain {
            let name = domain.as_ref().map_or("none".to_owned(), |name| format!("{name:?}"));
            self.map.primary_domain = domain;
            self.record_map_change(context, format!("set primary_domain={name}"));
        }
        Ok(())
    }

    pub(super) fn remove_node(
        &mut self,
        context: RequestContext,
        node: NodeId,
    ) -> Result<(), RequestError> {
        if self.map.removed_nodes.contains(&node) {
            return Ok(());
        }
        let replica_count = self.map.iter_node_shards(node).count();
        if replica_count > 0 {
            let message =
                format!("node={node} still holds replica_count={replica_count}: drain it first");
            return Err(RequestError::Conflict { message });
        }
        self.remove_member(context, node);
        Ok(())
    }

    /// No placement may list `node`.
    pub(super) fn remove_member(&mut self, context: RequestContext, node: NodeId) {
        self.map.nodes.remove(&node);
        self.map.down_nodes.remove(&node);
        self.map.draining_nodes.remove(&node);
        self.map.removed_nodes.insert(node);
        self.reports.remove(&node);
        self.health.reset_node(node);
        self.record_map_change(context, format!("remove node={node}"));
    }

    pub(super) fn check_node_exists(&self, node: NodeId) -> Result<(), RequestError> {
        if self.map.nodes.contains_key(&node) {
            return Ok(());
        }
        Err(RequestError::NotFound { message: format!("node={node} is not in the cluster") })
    }
}

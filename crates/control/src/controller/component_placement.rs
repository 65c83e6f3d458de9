//! The settings of where components run, and the shards of added nodes.

use vatwork_types::{NodeId, ShardId, request::RequestError};

use super::{Controller, RequestContext};
use crate::schema::Table;

/// No key of an `AddShard` request equals it, because it is not UTF-8.
fn encode_shard_key(node: NodeId) -> Vec<u8> {
    [&[0xff][..], &node.0.to_be_bytes()].concat()
}

impl Controller {
    pub(super) fn set_automatic_placement(&mut self, context: RequestContext, is_enabled: bool) {
        if self.map.placement.automatic_choice.replace(is_enabled) != Some(is_enabled) {
            self.record_map_change(context, format!("set is_placement_automatic={is_enabled}"));
        }
    }

    pub(super) fn set_shard_draining(
        &mut self,
        context: RequestContext,
        shard: ShardId,
        is_draining: bool,
    ) -> Result<(), RequestError> {
        let is_formed = |shard| self.map.shards.get(&shard).is_some_and(|row| !row.is_forming());
        if shard == ShardId::CONTROL || !is_formed(shard) {
            let message = format!("shard={shard} is not a shard that holds components");
            return Err(RequestError::NotFound { message });
        }
        if self.map.placement.draining_shards.contains(&shard) == is_draining {
            return Ok(());
        }
        if !is_draining {
            self.map.placement.draining_shards.remove(&shard);
        } else if self.map.iter_shared_shards().any(|other| other != shard && is_formed(other)) {
            self.map.placement.draining_shards.insert(shard);
        } else {
            let message = format!(
                "draining shard={shard} would leave no shard for components: add or undrain one first"
            );
            return Err(RequestError::Conflict { message });
        }
        self.record_map_change(context, format!("set shard={shard} is_draining={is_draining}"));
        Ok(())
    }

    /// Adds a shard for each node that has joined, if the nodes then outnumber the shards. Each node is considered
    /// once, so a shard that an operator drains later is not replaced.
    pub(super) fn add_shards_for_new_nodes(&mut self) {
        // A shard that starts with fewer replicas would stop at the loss of any one of them.
        let lacks_nodes = self.map.count_usable_nodes() < self.map.replica_count as usize;
        if !self.map.placement.is_automatic() || self.is_restoring() || lacks_nodes {
            return;
        }
        let mut nodes = Vec::from_iter(self.map.nodes.keys().copied());
        nodes.retain(|node| !self.founders.contains(node) && !self.map.down_nodes.contains(node));
        for node in nodes {
            let key = encode_shard_key(node);
            // A shard that was abandoned before it formed is added again.
            let shard = Table::ShardKeys.get_row::<ShardId>(&self.state, &key);
            if shard.is_some_and(|shard| self.map.shards.contains_key(&shard)) {
                continue;
            }
            let shard_count = self.map.shards.len() - 1 - self.map.placement.draining_shards.len();
            if shard_count >= self.map.count_usable_nodes() {
                Table::ShardKeys.put_row(&mut self.state, &key, &ShardId::CONTROL);
            } else if let Ok(shard) = self.allocate_shard(&key, false) {
                tracing::info!(%node, %shard, "added a shard for a new node");
            }
        }
    }
}

//! Orders the requests that change one setting, although the network can delay their copies.

use vatwork_types::{
    control::{ControlRequest, ControlResponse, Setting},
    request::RequestError,
};

use super::Controller;
use crate::schema::Table;

impl Controller {
    fn get_last_sequence(&self) -> u64 {
        Table::LastSequence.get_row(&self.state, &[]).unwrap_or(0)
    }

    pub(super) fn allocate_sequence(&mut self) -> ControlResponse {
        let sequence = self.get_last_sequence() + 1;
        Table::LastSequence.put_row(&mut self.state, &[], &sequence);
        ControlResponse::Sequence(sequence)
    }

    /// Consumes `sequence` even if `request` then changes nothing or is refused.
    pub(super) fn admit_sequence(
        &mut self,
        sequence: u64,
        request: &ControlRequest,
    ) -> Result<(), RequestError> {
        let key = match request.get_setting() {
            Some(Setting::VersionHold) => vec![0],
            Some(Setting::ReplicaCount) => vec![1],
            Some(Setting::NodeState(node)) => [&[2][..], &node.0.to_be_bytes()].concat(),
            Some(Setting::Token(token)) => [&[3][..], &token.0.to_be_bytes()].concat(),
            Some(Setting::AutomaticPlacement) => vec![111],
            Some(Setting::ShardState(shard)) => [&[112][..], &shard.0.to_be_bytes()].concat(),
            Some(Setting::ModuleTag(tag)) => [&[121][..], &tag.0].concat(),
            Some(Setting::PrimaryDomain) => vec![185],
            None => {
                let message = "a sequenced request must change a setting".to_owned();
                return Err(RequestError::Invalid { message });
            }
        };
        if sequence > self.get_last_sequence() {
            let message = format!("sequence={sequence} has not been allocated");
            return Err(RequestError::Invalid { message });
        }
        if sequence > Table::SettingSequences.get_row(&self.state, &key).unwrap_or(0) {
            Table::SettingSequences.put_row(&mut self.state, &key, &sequence);
        } else if !self.is_in_effect(request) {
            let message = format!(
                "the request with sequence={sequence} was refused before, or a later one has \
                 superseded it"
            );
            return Err(RequestError::Conflict { message });
        }
        Ok(())
    }

    fn is_in_effect(&self, request: &ControlRequest) -> bool {
        match *request {
            ControlRequest::HoldVersion { is_held } => self.map.format.is_held == is_held,
            ControlRequest::SetReplicaCount { replica_count } => {
                self.map.replica_count == replica_count
            }
            ControlRequest::SetAutomaticPlacement { is_enabled } => {
                self.map.placement.automatic_choice == Some(is_enabled)
            }
            ControlRequest::SetShardDraining { shard, is_draining } => {
                self.map.placement.draining_shards.contains(&shard) == is_draining
            }
            ControlRequest::SetDraining { node, is_draining } => {
                self.map.draining_nodes.contains(&node) == is_draining
            }
            ControlRequest::RemoveNode { node } | ControlRequest::RemoveUnjoinedNode { node } => {
                self.map.removed_nodes.contains(&node)
            }
            ControlRequest::PutToken { token, ref record, .. } => {
                self.map.tokens.get(&token) == Some(record)
            }
            ControlRequest::RevokeToken { token } => self.map.revoked_tokens.contains(&token),
            ControlRequest::SetModuleTag { ref tag, module } => {
                self.map.module_tags.get(tag) == module.as_ref()
            }
            ControlRequest::SetPrimaryDomain { ref domain } => self.map.primary_domain == *domain,
            _ => false,
        }
    }
}

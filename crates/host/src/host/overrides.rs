//! An operator's overrides of recovery. The response waits for the result of each replica.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_replication::OverrideError;
use vatwork_types::{
    NodeId, Now, ShardId,
    control::{ControlRequest, ControlResponse},
    request::{ReplyAddress, Request, RequestBody, RequestError, Response},
};

use super::Host;
use crate::{
    wire::PeerMessage,
    worker::{Command, OverrideKind},
};

#[derive(Default)]
pub(super) struct Overrides {
    last_id: u64,
    pending: BTreeMap<u64, PendingOverride>,
    forced_shards: BTreeSet<ShardId>,
    /// The `expiry_uptime_ms` of each vouch so far, which identifies its copies.
    vouch_expiries: BTreeSet<Option<u64>>,
}

struct PendingOverride {
    reply_to: ReplyAddress,
    kind: OverrideKind,
    unanswered_shards: BTreeSet<ShardId>,
    changed_shards: BTreeSet<ShardId>,
    refusals: BTreeMap<ShardId, String>,
}

impl PendingOverride {
    fn into_response(self) -> Response {
        if self.refusals.is_empty() {
            return match self.kind {
                OverrideKind::ForceSoleVoter => Response::Done,
                _ => ControlResponse::VouchedShards(Vec::from_iter(self.changed_shards)).into(),
            };
        }
        let refusals = self
            .refusals
            .iter()
            .map(|(shard, reason)| format!("shard={shard} is unchanged: {reason}"));
        let changes = self.changed_shards.iter().map(|shard| format!("shard={shard} has resumed"));
        let message = Vec::from_iter(refusals.chain(changes)).join("\n");
        Response::Refused(RequestError::Conflict { message })
    }
}

impl Host {
    /// Performs or forwards a request to the process `boot_id` of `node`. Naming the process keeps
    /// a repeated request from applying to a disk that the operator has not seen.
    pub(super) fn handle_recovery_request(
        &mut self,
        now: Now,
        node: NodeId,
        boot_id: u64,
        request: Request,
    ) {
        let error = if node == self.config.node && boot_id == self.config.boot_id {
            let Err(error) = self.start_override(now, &request) else { return };
            error
        } else if node == self.config.node {
            let message = format!("node={node} has restarted since boot_id={boot_id}");
            RequestError::Conflict { message }
        } else if self.map_cache.get_map().nodes.contains_key(&node) {
            return self.peers.send_message(node, &PeerMessage::NodeRequest(request));
        } else {
            RequestError::NotFound { message: format!("node={node} is not in the cluster") }
        };
        self.send_response(now, request.reply_to, Response::Refused(error));
    }

    fn start_override(&mut self, now: Now, request: &Request) -> Result<(), RequestError> {
        let (node, boot_id) = (self.config.node, self.config.boot_id);
        let replicas = self.workers.get_summary().replicas;
        let mut shards = BTreeSet::from_iter(replicas.iter().map(|replica| replica.shard));
        let (kind, action) = match request.body {
            // Once its command has timed out, the operator may have recovered from another node.
            RequestBody::Control(
                ControlRequest::ForceSoleVoter { expiry_uptime_ms: Some(expiry_uptime_ms), .. }
                | ControlRequest::VouchForDisk { expiry_uptime_ms: Some(expiry_uptime_ms), .. },
            ) if expiry_uptime_ms <= self.get_uptime_ms(now) => {
                let message =
                    format!("the request expired at uptime_ms={expiry_uptime_ms} of node={node}");
                return Err(RequestError::Conflict { message });
            }
            RequestBody::Control(ControlRequest::ForceSoleVoter {
                shard, log_position, ..
            }) => {
                let Some(replica) = replicas.iter().find(|replica| replica.shard == shard) else {
                    let message = format!("node={node} has no replica of shard={shard}");
                    return Err(RequestError::NotFound { message });
                };
                // A delayed request must not discard what the shard has committed since.
                let is_outdated = match log_position {
                    Some(position) => position != (replica.last_term, replica.last_index),
                    None => self.overrides.forced_shards.contains(&shard),
                };
                if is_outdated {
                    let message = format!(
                        "shard={shard} has been forced already, or the log of node={node} has \
                         changed; see `vatwork cluster status`, and use the nodes' release of the \
                         command if the shard needs another recovery"
                    );
                    return Err(RequestError::Conflict { message });
                }
                shards = [shard].into();
                (OverrideKind::ForceSoleVoter, format!("force the sole voter of shard={shard}"))
            }
            // A delayed copy must not end a wait that the original was reported to leave in place.
            RequestBody::Control(ControlRequest::VouchForDisk { expiry_uptime_ms, .. })
                if !self.overrides.vouch_expiries.insert(expiry_uptime_ms) =>
            {
                let message = format!(
                    "node={node} has already received an identical vouch; see `vatwork cluster \
                     status`, and use the nodes' release of the command if a replica still waits"
                );
                return Err(RequestError::Conflict { message });
            }
            _ => {
                let is_disk_copied = self.config.is_disk_copied;
                (OverrideKind::VouchForDisk { is_disk_copied }, "vouch for the disk".to_owned())
            }
        };
        let (token, action) =
            (request.principal.token, format!("{action} on node={node} boot_id={boot_id}"));
        tracing::warn!(%token, action, "an operator overrode recovery");
        self.control_client.record_action(now, token, action);

        let (changed_shards, refusals) = match kind {
            OverrideKind::VouchForDisk { .. } => self.vouch_for_founding(now, &replicas),
            OverrideKind::ForceSoleVoter => Default::default(),
        };
        self.overrides.last_id += 1;
        let (override_id, reply_to) = (self.overrides.last_id, request.reply_to);
        for &shard in &shards {
            self.workers.send_command(now, shard, Command::Override { override_id, shard, kind });
        }
        let pending =
            PendingOverride { reply_to, kind, unanswered_shards: shards, changed_shards, refusals };
        self.answer_or_store_override(now, override_id, pending);
        Ok(())
    }

    pub(super) fn handle_override_result(
        &mut self,
        now: Now,
        override_id: u64,
        shard: ShardId,
        result: Result<bool, OverrideError>,
    ) {
        let Some(mut pending) = self.overrides.pending.remove(&override_id) else { return };
        pending.unanswered_shards.remove(&shard);
        if result.is_ok() && pending.kind == OverrideKind::ForceSoleVoter {
            self.overrides.forced_shards.insert(shard);
        }
        match result {
            Ok(has_changed) => pending.changed_shards.extend(has_changed.then_some(shard)),
            Err(error) => {
                tracing::warn!(%shard, %error, "the replica refused the override");
                pending.refusals.insert(shard, error.to_string());
            }
        }
        self.answer_or_store_override(now, override_id, pending);
    }

    fn answer_or_store_override(&mut self, now: Now, override_id: u64, pending: PendingOverride) {
        if pending.unanswered_shards.is_empty() {
            self.send_response(now, pending.reply_to, pending.into_response());
        } else {
            self.overrides.pending.insert(override_id, pending);
        }
    }
}

//! An operator's assertion that this node has its latest disk. The response waits for each replica.

use std::collections::{BTreeMap, BTreeSet};

use vatwork_replication::OverrideError;
use vatwork_types::{
    Now, ShardId,
    control::ControlResponse,
    request::{ReplyAddress, Request, RequestError, Response},
};

use super::Host;
use crate::worker::Command;

#[derive(Default)]
pub(super) struct Vouches {
    last_id: u64,
    pending: BTreeMap<u64, PendingVouch>,
    /// The `expiry_uptime_ms` of each vouch so far, which identifies its copies.
    expiries: BTreeSet<Option<u64>>,
}

struct PendingVouch {
    reply_to: ReplyAddress,
    unanswered_shards: BTreeSet<ShardId>,
    changed_shards: BTreeSet<ShardId>,
    refusals: BTreeMap<ShardId, String>,
}

impl PendingVouch {
    fn into_response(self) -> Response {
        if self.refusals.is_empty() {
            return ControlResponse::VouchedShards(Vec::from_iter(self.changed_shards)).into();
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
    /// Once its command has timed out, the operator may have recovered in another way.
    pub(super) fn check_expiry(&self, now: Now, expiry_uptime_ms: u64) -> Result<(), RequestError> {
        if self.get_uptime_ms(now) < expiry_uptime_ms {
            return Ok(());
        }
        let node = self.config.node;
        let message = format!("the request expired at uptime_ms={expiry_uptime_ms} of node={node}");
        Err(RequestError::Conflict { message })
    }

    pub(super) fn start_vouch(
        &mut self,
        now: Now,
        Request { reply_to, principal, .. }: Request,
        expiry_uptime_ms: Option<u64>,
    ) -> Result<(), RequestError> {
        let (node, boot_id) = (self.config.node, self.config.boot_id);
        self.check_expiry(now, expiry_uptime_ms.unwrap_or(u64::MAX))?;
        // A delayed copy must not end a wait that the original was reported to leave in place.
        if !self.vouches.expiries.insert(expiry_uptime_ms) {
            let message = format!(
                "node={node} has already received an identical vouch; see `vatwork cluster \
                 status`, and use the nodes' release of the command if a replica still waits"
            );
            return Err(RequestError::Conflict { message });
        }
        let action = format!("vouch for the disk on node={node} boot_id={boot_id}");
        tracing::warn!(token = %principal.token, action, "an operator overrode recovery");
        self.control_client.record_action(now, principal.token, action);

        let replicas = self.workers.get_summary().replicas;
        let (changed_shards, refusals) = self.vouch_for_founding(now, &replicas);
        let unanswered_shards = BTreeSet::from_iter(replicas.iter().map(|replica| replica.shard));
        self.vouches.last_id += 1;
        let (vouch_id, is_disk_copied) = (self.vouches.last_id, self.config.is_disk_copied);
        for &shard in &unanswered_shards {
            let command = Command::VouchForDisk { vouch_id, shard, is_disk_copied };
            self.workers.send_command(now, shard, command);
        }
        let pending = PendingVouch { reply_to, unanswered_shards, changed_shards, refusals };
        self.answer_or_store_vouch(now, vouch_id, pending);
        Ok(())
    }

    pub(super) fn handle_vouch_result(
        &mut self,
        now: Now,
        vouch_id: u64,
        shard: ShardId,
        result: Result<bool, OverrideError>,
    ) {
        let Some(mut pending) = self.vouches.pending.remove(&vouch_id) else { return };
        pending.unanswered_shards.remove(&shard);
        match result {
            Ok(has_changed) => pending.changed_shards.extend(has_changed.then_some(shard)),
            Err(error) => {
                tracing::warn!(%shard, %error, "the replica refused the override");
                pending.refusals.insert(shard, error.to_string());
            }
        }
        self.answer_or_store_vouch(now, vouch_id, pending);
    }

    fn answer_or_store_vouch(&mut self, now: Now, vouch_id: u64, pending: PendingVouch) {
        if pending.unanswered_shards.is_empty() {
            self.send_response(now, pending.reply_to, pending.into_response());
        } else {
            self.vouches.pending.insert(vouch_id, pending);
        }
    }
}

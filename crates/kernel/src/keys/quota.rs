//! Counts keys toward their client's quota in their target's shard, and refuses new ones before the acknowledgement.
//!
//! A key that arrives from another shard is stored at any usage. If that exceeds the quota, the target's shard tells
//! the session's, which refuses the client's further keys for it until a query finds room again. So the usage exceeds
//! the quota only by the messages that were in transit.

use std::{collections::BTreeMap, time::Duration};

use vatwork_types::{ClientId, MonotonicTime, ShardId};

use super::{KEY_TASK, KeySignal};
use crate::{
    Kernel,
    storage::{rows::adjust_count, schema::KeyCountKey},
};

/// What a key's row and its alarm count toward the client's quota in the target's shard.
const KEY_BYTES: u64 = 128;
const QUERY_INTERVAL: Duration = Duration::from_secs(10);

/// Volatile: a new leader learns of each again from the answer to one key.
#[derive(Default)]
pub struct ExceededQuotas {
    /// In bytes.
    quotas: BTreeMap<(ClientId, ShardId), u64>,
    /// `None` while `quotas` is empty.
    query_time: Option<MonotonicTime>,
}

impl Kernel {
    pub(super) fn adjust_key_count(&mut self, client: ClientId, delta: i64) {
        let slot = self.store.get_slot(KeyCountKey(client));
        adjust_count(slot.get_or_insert_default(), delta);
        slot.take_if(|count| *count == 0);
    }

    /// The quota, if the keys and sessions of `client` are known to exceed it in `shard`, or with `None` in any shard.
    pub(crate) fn find_exceeded_key_quota(
        &mut self,
        client: ClientId,
        shard: Option<ShardId>,
    ) -> Option<u64> {
        let (first, last) = shard.map_or((ShardId(0), ShardId(u32::MAX)), |shard| (shard, shard));
        let mut quotas = self.keys.exceeded_quotas.quotas.range((client, first)..=(client, last));
        let remote_quota = quotas.next().map(|(_, quota_bytes)| *quota_bytes);
        if remote_quota.is_some() || shard.is_some_and(|shard| shard != self.shard) {
            return remote_quota;
        }
        let key_count = self.store.get(KeyCountKey(client)).copied().unwrap_or(0);
        self.find_exceeded_client_quota(client, KEY_BYTES * key_count)
    }

    /// A session of `client` in `shard` has added a key to this shard.
    pub(super) fn report_exceeded_key_quota(&mut self, shard: ShardId, client: ClientId) {
        if shard != self.shard && self.find_exceeded_key_quota(client, Some(self.shard)).is_some() {
            self.send_key_quota(shard, client);
        }
    }

    pub(super) fn send_key_quota(&mut self, peer: ShardId, client: ClientId) {
        let quota_bytes = self.find_exceeded_key_quota(client, Some(self.shard));
        self.send_key_signal(peer, KeySignal::Quota(client, quota_bytes));
    }

    pub(super) fn receive_key_quota(
        &mut self,
        peer: ShardId,
        client: ClientId,
        quota_bytes: Option<u64>,
    ) {
        let ExceededQuotas { quotas, query_time } = &mut self.keys.exceeded_quotas;
        let Some(quota_bytes) = quota_bytes else {
            quotas.remove(&(client, peer));
            return;
        };
        quotas.insert((client, peer), quota_bytes);
        let time = *query_time.get_or_insert(self.now.monotonic + QUERY_INTERVAL);
        self.wake_task_at(KEY_TASK, time);
    }

    /// Returns when to call this again.
    pub(super) fn query_exceeded_quotas(&mut self) -> Option<MonotonicTime> {
        let (now, state) = (self.now.monotonic, &mut self.keys.exceeded_quotas);
        if state.query_time.is_some_and(|time| time <= now) {
            state.query_time = (!state.quotas.is_empty()).then_some(now + QUERY_INTERVAL);
            for (client, peer) in Vec::from_iter(state.quotas.keys().copied()) {
                if !self.channels.is_stalled(peer, now) {
                    self.send_key_signal(peer, KeySignal::QuotaQuery(client));
                }
            }
        }
        self.keys.exceeded_quotas.query_time
    }
}

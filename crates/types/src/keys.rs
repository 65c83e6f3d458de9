//! The idempotency keys that a component's shard stores, in the form that a deployment copies.

use serde::{Deserialize, Serialize};

use crate::{ClientId, ComponentId, SessionId, ShardId};

/// Of a client, a namespace and an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyHash(pub u64, pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsedKey {
    /// The row counts toward its quota.
    pub client: ClientId,
    /// The session that has sent the message, and stores its result.
    pub session: SessionId,
    /// A hash of that session's shard and key. Unlike its ID, opening it again keeps this.
    pub origin: u64,
    pub unix_time_us: u64,
    /// That session's idle timeout.
    pub retention_s: u32,
}

impl UsedKey {
    /// The Unix time `duration_s` after this use, in microseconds.
    pub fn add_duration_s(&self, duration_s: u64) -> u64 {
        self.unix_time_us.saturating_add(duration_s * 1_000_000)
    }
}

/// What the host of a component knows about one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyLookup {
    pub host: ShardId,
    /// See [`KeyPage::scope`].
    pub scope: ComponentId,
    /// Whether the scope has a key of any client.
    pub has_keys: bool,
    /// The session that has sent the key to a component of the scope.
    pub session: Option<SessionId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRecord {
    pub hash: KeyHash,
    pub key: UsedKey,
    /// The service time until the shard removes it.
    pub lifetime_us: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPage {
    /// The first component that had the name.
    pub scope: ComponentId,
    /// The shard has removed keys whose retention lasted until this Unix time.
    pub horizon_us: u64,
    /// In the order of their hashes. Empty after the last one.
    pub keys: Vec<KeyRecord>,
}

/// The component of the spawn with `spawn_key` will have the scope and the keys of `page`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyInheritance {
    pub spawn_key: String,
    pub page: KeyPage,
}

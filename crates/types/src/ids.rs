//! System-wide identifiers. Components never see them.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use vatwork_abi::{ModuleHash, ParseIdError};

macro_rules! define_integer_id {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_integer_id! {
    /// A node, stable across restarts.
    NodeId(u32)
}
define_integer_id! {
    /// A Raft group: [`ShardId::CONTROL`], or one shard of the kernel.
    ShardId(u32)
}
define_integer_id! {
    /// A member of one Raft group. Never reused, and never 0.
    ReplicaId(u64)
}
define_integer_id! {
    /// An access token's public identifier.
    TokenId(u64)
}
define_integer_id! {
    /// The application or person that holds a token. It outlasts the token, so that sessions and
    /// idempotency keys survive a rotation. See `ClusterMap::get_client_id`.
    ClientId(u64)
}
define_integer_id! {
    /// One process's use of a session, chosen at random. 0 stands for a client that sends none.
    ProcessId(u64)
}
define_integer_id! {
    /// A rollout. Consecutive from 1.
    RolloutId(u64)
}
define_integer_id! {
    /// Follows a client call through every message and log record that it causes. 0 is untraced.
    TraceId(u64)
}
define_integer_id! {
    /// One leadership period of a shard: the restore generation in the high 32 bits, and a
    /// sequence number in the low 32 bits.
    Epoch(u64)
}

impl ShardId {
    pub const CONTROL: Self = Self(0);
}

macro_rules! define_allocated_id {
    ($(#[$documentation:meta])* $name:ident, $prefix:literal) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name {
            /// The shard that allocated this identifier and holds its state.
            pub shard: ShardId,
            pub epoch: Epoch,
            pub counter: u64,
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}{}.{}.{}", $prefix, self.shard, self.epoch, self.counter)
            }
        }

        impl FromStr for $name {
            type Err = ParseIdError;

            fn from_str(text: &str) -> Result<Self, ParseIdError> {
                let parts = text.strip_prefix($prefix).and_then(parse_allocated_id);
                let (shard, epoch, counter) = parts.ok_or_else(|| ParseIdError {
                    text: text.to_owned(),
                    expected: concat!("an identifier such as ", $prefix, "2.1.17"),
                })?;
                Ok(Self { shard, epoch, counter })
            }
        }

        /// Text in JSON, three integers in binary formats.
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    return serializer.collect_str(self);
                }
                (self.shard, self.epoch, self.counter).serialize(serializer)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    return String::deserialize(deserializer)?.parse().map_err(de::Error::custom);
                }
                let (shard, epoch, counter) = Deserialize::deserialize(deserializer)?;
                Ok(Self { shard, epoch, counter })
            }
        }
    };
}

define_allocated_id! {
    /// A component, stable across upgrades. Never reused.
    ComponentId, "c"
}
define_allocated_id! {
    /// A durable client session. Never reused.
    SessionId, "s"
}

fn parse_allocated_id(text: &str) -> Option<(ShardId, Epoch, u64)> {
    let (shard, remainder) = text.split_once('.')?;
    let (epoch, counter) = remainder.split_once('.')?;
    Some((ShardId(shard.parse().ok()?), Epoch(epoch.parse().ok()?), counter.parse().ok()?))
}

/// Computes the content address of `wasm`.
pub fn hash_module(wasm: &[u8]) -> ModuleHash {
    ModuleHash(*blake3::hash(wasm).as_bytes())
}

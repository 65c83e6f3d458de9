//! What a replicator tells its host.

use std::collections::BTreeSet;

use vatwork_types::{NodeId, ShardId};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The local replica leads, has applied every earlier entry, and accepts proposals.
    LeaderReady { shard: ShardId, term: u64 },
    /// The proposals since `LeaderReady` up to `index` are committed and readable.
    Applied { shard: ShardId, index: u64 },
    /// Ends the period that `LeaderReady` began. The outcome of the remaining proposals is unknown,
    /// and the state store may already hold another leader's writes.
    LeadershipLost { shard: ShardId },
    /// The leader that the local replica knows of, or its term, changed.
    LeaderChanged { shard: ShardId, leader: Option<NodeId>, term: u64 },
    /// The local replica applied a membership.
    MembershipChanged { shard: ShardId, voters: BTreeSet<NodeId>, learners: BTreeSet<NodeId> },
    /// A local replica was opened, bootstrapped or added by the leader.
    ReplicaCreated { shard: ShardId },
    /// The local replica left the group, and its data is deleted.
    ReplicaRemoved { shard: ShardId },
}

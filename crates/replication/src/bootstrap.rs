//! Decides whether a node with no record of a group may create one of its initial voters.
//!
//! The node cannot tell a new group from one that it has lost with its disk. So it asks every
//! other initial node, with a fresh nonce, to confirm that no election has begun. Any vote or
//! acknowledgement that it has lost went to a node that would refuse. A node that is known to have
//! lost nothing needs only enough confirmations for an election.

use std::{collections::BTreeSet, time::Duration};

use vatwork_types::{MonotonicTime, NodeId, ShardId};

use crate::{
    ReplicaStatus, WaitReason,
    environment::Environment,
    membership::{Address, Membership, Serial},
    message::Body,
    replica::Replica,
};

/// How long a node with a current disk waits for a minority of the initial nodes. One that starts
/// later has to be added as a learner.
pub(crate) const MINORITY_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Bootstrap {
    shard: ShardId,
    pub initial_nodes: BTreeSet<NodeId>,
    preferred_leader: NodeId,
    nonce: u64,
    unconfirmed_nodes: BTreeSet<NodeId>,
    pub is_disk_current: bool,
    minority_deadline: MonotonicTime,
    pub deadline: MonotonicTime,
}

impl Bootstrap {
    pub fn new(
        environment: &mut Environment,
        shard: ShardId,
        initial_nodes: &BTreeSet<NodeId>,
        preferred_leader: NodeId,
    ) -> Self {
        let mut unconfirmed_nodes = initial_nodes.clone();
        unconfirmed_nodes.remove(&environment.node);
        Self {
            shard,
            initial_nodes: initial_nodes.clone(),
            preferred_leader,
            nonce: environment.generate_nonce(),
            unconfirmed_nodes,
            is_disk_current: false,
            minority_deadline: environment.now + MINORITY_TIMEOUT,
            deadline: environment.now,
        }
    }

    pub fn send_query(&self, environment: &mut Environment, node: NodeId) {
        let body =
            Body::BootstrapQuery { nonce: self.nonce, initial_nodes: self.initial_nodes.clone() };
        environment.send_message(self.shard, Serial::NONE, Address::from_node(node), body);
    }

    pub fn handle_confirmation(&mut self, sender: NodeId, nonce: u64) {
        if nonce == self.nonce
            && self.unconfirmed_nodes.remove(&sender)
            && self.unconfirmed_nodes.is_empty()
        {
            self.deadline = MonotonicTime::default();
        }
    }

    /// Returns the new voter once enough initial nodes have confirmed.
    pub fn run_step(&mut self, environment: &mut Environment) -> Option<Replica> {
        let is_majority_sufficient = self.is_disk_current
            && self.minority_deadline <= environment.now
            && 2 * self.unconfirmed_nodes.len() < self.initial_nodes.len();
        if self.unconfirmed_nodes.is_empty() || is_majority_sufficient {
            let membership = Membership::from_initial_nodes(&self.initial_nodes);
            let mut replica = Replica::create(environment, self.shard, Serial::INITIAL, membership);
            let missing_voters = self
                .unconfirmed_nodes
                .iter()
                .map(|&node| Address { node, serial: Serial::INITIAL });
            replica.schedule_first_election(environment, self.preferred_leader, missing_voters);
            return Some(replica);
        }
        if self.deadline <= environment.now {
            self.deadline = environment.get_retransmit_deadline();
            self.unconfirmed_nodes.iter().for_each(|&node| self.send_query(environment, node));
        }
        None
    }

    pub fn get_status(&self) -> ReplicaStatus {
        let nodes = self.unconfirmed_nodes.clone();
        ReplicaStatus {
            shard: self.shard,
            voters: self.initial_nodes.clone(),
            waiting_for: Some(WaitReason::BootstrapAnswers { nodes }),
            ..ReplicaStatus::default()
        }
    }
}

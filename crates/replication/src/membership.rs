//! Replica identities and the membership of one group.

use std::collections::{BTreeMap, BTreeSet};

use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2, ConfState};
use serde::{Deserialize, Serialize};
use vatwork_types::NodeId;

use crate::get_history_number;

/// The serials that each later history skips: far more than an earlier one can have assigned.
const HISTORY_SERIAL_COUNT: u64 = 1 << 20;

/// The term and index of a log entry, ordered by how recent a log that ends there is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub term: u64,
    pub index: u64,
}

/// Distinguishes the successive replicas of one group on one node. Later ones are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Serial(u32);

impl Serial {
    /// Addresses a node rather than a replica.
    pub const NONE: Self = Self(0);
    /// The serial of every replica that is created by bootstrapping.
    pub const INITIAL: Self = Self(1);
}

/// Identifies a replica within its group. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Address {
    pub node: NodeId,
    pub serial: Serial,
}

impl Address {
    pub fn from_node(node: NodeId) -> Self {
        Self { node, serial: Serial::NONE }
    }

    pub fn from_raft_id(raft_id: u64) -> Self {
        Self { node: NodeId(raft_id as u32), serial: Serial((raft_id >> 32) as u32) }
    }

    pub fn to_raft_id(self) -> u64 {
        u64::from(self.serial.0) << 32 | u64::from(self.node.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MemberRole {
    Learner,
    Voter,
    /// A voter of the previous membership, which the next one removes. Until it learns that this
    /// membership is committed it can still win an election, so recovery must query it.
    Demoted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub serial: Serial,
    pub role: MemberRole,
    /// The only process that may create this replica on invitation. A node that has lost its disk
    /// has another boot ID, so it cannot create the replica a second time.
    pub boot_id: Option<u64>,
}

/// The nodes toward which a leader moves the membership.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Target {
    /// Greater for each later target of the group. 0 for its initial nodes.
    pub version: u64,
    pub nodes: BTreeSet<NodeId>,
}

/// The payload of a membership entry. A node holds at most one member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    /// The position of the entry; the default for the initial membership.
    pub position: Position,
    pub members: BTreeMap<NodeId, Member>,
    /// The newest target that a leader has adopted. No later leader follows an older one.
    pub target: Target,
    last_serial: Serial,
}

impl Membership {
    pub fn from_initial_nodes(nodes: &BTreeSet<NodeId>) -> Self {
        let member = Member { serial: Serial::INITIAL, role: MemberRole::Voter, boot_id: None };
        let members = nodes.iter().map(|&node| (node, member)).collect();
        let target = Target { version: 0, nodes: nodes.clone() };
        Self { position: Position::default(), members, target, last_serial: Serial::INITIAL }
    }

    /// Adds a learner with a new serial, replacing any member on `node`.
    pub fn add_learner(&mut self, node: NodeId, boot_id: Option<u64>) {
        self.last_serial.0 += 1;
        let member = Member { serial: self.last_serial, role: MemberRole::Learner, boot_id };
        self.members.insert(node, member);
    }

    /// Removes every member but `survivor`, including those that unknown later memberships added.
    /// `position` is in a later history.
    pub fn reduce_to_sole_voter(&mut self, survivor: Address, position: Position) {
        let member = Member { serial: survivor.serial, role: MemberRole::Voter, boot_id: None };
        self.members = [(survivor.node, member)].into();
        let step = get_history_number(position.term) - get_history_number(self.position.term);
        let last_serial = u64::from(self.last_serial.0) + step * HISTORY_SERIAL_COUNT;
        self.last_serial = Serial(last_serial.try_into().expect("serials are exhausted"));
        self.position = position;
    }

    /// Whether raft-rs can use it, and serials remain for its successors.
    pub fn is_valid(&self) -> bool {
        let serials = Serial::INITIAL..=self.last_serial;
        self.position.is_valid()
            && self.last_serial.0 <= u32::MAX / 2
            && self.iter_voters().next().is_some()
            && !self.target.nodes.is_empty()
            && self.members.values().all(|member| serials.contains(&member.serial))
    }

    pub fn get_member(&self, address: Address) -> Option<&Member> {
        self.members.get(&address.node).filter(|member| member.serial == address.serial)
    }

    pub fn is_voter(&self, address: Address) -> bool {
        self.get_member(address).is_some_and(|member| member.role == MemberRole::Voter)
    }

    pub fn is_demoted(&self, address: Address) -> bool {
        self.get_member(address).is_some_and(|member| member.role == MemberRole::Demoted)
    }

    /// Whether `address` was a member earlier and is not now. Final if `self` is committed.
    pub fn has_removed(&self, address: Address) -> bool {
        (Serial::INITIAL..=self.last_serial).contains(&address.serial)
            && self.get_member(address).is_none()
    }

    pub fn is_of_later_history_than(&self, other: &Self) -> bool {
        get_history_number(self.position.term) > get_history_number(other.position.term)
    }

    pub fn iter_members(&self) -> impl Iterator<Item = (Address, MemberRole)> {
        let members = self.members.iter();
        members.map(|(&node, member)| (Address { node, serial: member.serial }, member.role))
    }

    pub fn iter_voters(&self) -> impl Iterator<Item = Address> {
        let voters = self.iter_members().filter(|&(_, role)| role == MemberRole::Voter);
        voters.map(|(address, _)| address)
    }

    pub fn iter_non_voters(&self) -> impl Iterator<Item = Address> {
        let non_voters = self.iter_members().filter(|&(_, role)| role != MemberRole::Voter);
        non_voters.map(|(address, _)| address)
    }

    pub fn get_voter_nodes(&self) -> BTreeSet<NodeId> {
        self.iter_voters().map(|address| address.node).collect()
    }

    pub fn get_non_voter_nodes(&self) -> BTreeSet<NodeId> {
        self.iter_non_voters().map(|address| address.node).collect()
    }

    /// Whether a majority of the voters satisfies `predicate`.
    pub fn has_majority(&self, predicate: impl Fn(Address) -> bool) -> bool {
        self.iter_voters().filter(|&voter| predicate(voter)).count() * 2
            > self.iter_voters().count()
    }

    pub fn replace_if_newer(&mut self, other: &Self) {
        if other.position > self.position {
            self.clone_from(other);
        }
    }

    pub fn to_conf_state(&self) -> ConfState {
        ConfState::from((
            self.iter_voters().map(Address::to_raft_id),
            self.iter_non_voters().map(Address::to_raft_id),
        ))
    }

    /// The raft-rs changes from `self` to its successor `next`. Each has one element, because
    /// raft-rs would enter a joint configuration for several.
    pub fn iter_conf_changes(&self, next: &Self) -> impl Iterator<Item = ConfChangeV2> {
        let removed = self.iter_members().filter(|&(address, _)| next.has_removed(address));
        removed
            .map(|(address, _)| (address, ConfChangeType::RemoveNode))
            .chain(next.iter_voters().map(|address| (address, ConfChangeType::AddNode)))
            .chain(next.iter_non_voters().map(|address| (address, ConfChangeType::AddLearnerNode)))
            .map(|(address, change_type)| {
                let node_id = address.to_raft_id();
                let change = ConfChangeSingle { change_type, node_id, ..Default::default() };
                ConfChangeV2 { changes: vec![change].into(), ..Default::default() }
            })
    }
}

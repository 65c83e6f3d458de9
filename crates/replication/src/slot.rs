//! The life cycle of one group on one node: how replicas are created, addressed and removed.

use std::collections::BTreeSet;

use vatwork_storage::{LogRecord, is_replica_fenced};
use vatwork_types::{MonotonicTime, NodeId, ShardId};

use crate::{
    Event, Message, OpenError,
    bootstrap::Bootstrap,
    environment::Environment,
    membership::{Address, MemberRole, Membership, Serial},
    message::{Body, LogReport},
    record::{ReplicaRecord, decode_value, encode_value},
    replica::Replica,
};

pub(crate) struct Slot {
    shard: ShardId,
    pub state: SlotState,
}

pub(crate) enum SlotState {
    Empty,
    Bootstrapping(Bootstrap),
    Active(Box<Replica>),
    /// A tombstone. It stops a late message from creating the replica again, and refers replicas
    /// with an outdated membership to a newer one. A refused bootstrap leaves the default record.
    Removed(ReplicaRecord),
    /// Release 0.3 found that the replica's history had diverged. Its log and rows stay on disk.
    Fenced,
}

impl Slot {
    pub fn new(shard: ShardId) -> Self {
        Self { shard, state: SlotState::Empty }
    }

    pub fn open(environment: &mut Environment, shard: ShardId) -> Result<Self, OpenError> {
        let Some(stored) = environment.log.get_store().load_replica(shard) else {
            return Ok(Self::new(shard));
        };
        let record: ReplicaRecord = decode_value(shard, &stored.record)?;
        let address = Address { node: environment.node, serial: record.serial };
        let state = if record.serial == Serial::NONE || record.membership.has_removed(address) {
            // The deletion may not have been flushed.
            environment.state.clear_shard(shard);
            SlotState::Removed(record)
        } else if is_replica_fenced(&**environment.log.get_store(), shard) {
            SlotState::Fenced
        } else {
            let replica = Replica::open(environment, shard, record, stored.entry_indexes)?;
            SlotState::Active(Box::new(replica))
        };
        Ok(Self { shard, state })
    }

    pub fn is_empty(&self) -> bool {
        matches!(self.state, SlotState::Empty)
    }

    pub fn get_replica(&self) -> Option<&Replica> {
        let SlotState::Active(replica) = &self.state else { return None };
        Some(replica)
    }

    pub fn get_replica_mut(&mut self) -> Option<&mut Replica> {
        let SlotState::Active(replica) = &mut self.state else { return None };
        Some(replica)
    }

    /// The serial of the current or last replica.
    fn get_serial(&self) -> Serial {
        match &self.state {
            SlotState::Active(replica) => replica.address.serial,
            SlotState::Removed(record) => record.serial,
            _ => Serial::NONE,
        }
    }

    fn get_committed_membership(&self) -> Option<&Membership> {
        match &self.state {
            SlotState::Active(replica) => Some(&replica.membership),
            SlotState::Removed(record) => Some(&record.membership),
            _ => None,
        }
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        match &self.state {
            SlotState::Active(replica) => replica.get_next_deadline(),
            SlotState::Bootstrapping(bootstrap) => Some(bootstrap.deadline),
            _ => None,
        }
    }

    pub fn run_step(&mut self, environment: &mut Environment) {
        if let SlotState::Bootstrapping(bootstrap) = &mut self.state
            && let Some(replica) = bootstrap.run_step(environment)
        {
            self.state = SlotState::Active(Box::new(replica));
        }
        if let Some(replica) = self.get_replica_mut()
            && replica.has_work(environment)
        {
            replica.run_step(environment);
            if replica.is_removed() {
                let membership = replica.membership.clone();
                self.remove_replica(environment, membership);
            }
        }
    }

    pub fn handle_message(
        &mut self,
        environment: &mut Environment,
        from: NodeId,
        message: Message,
    ) {
        let sender = Address { node: from, serial: message.sender };
        if let SlotState::Fenced = self.state {
            // A restarted sole voter needs an answer from every node.
            if let Body::RecoveryQuery { nonce } = message.body {
                let (boot_id, report) = (environment.boot_id, LogReport::default());
                let answer = Body::RecoveryAnswer { nonce, boot_id, report };
                environment.send_message(self.shard, Serial::NONE, sender, answer);
            }
            return;
        }
        match message.body {
            Body::BootstrapQuery { nonce, initial_nodes } => {
                if let Some(body) = self.answer_bootstrap_query(nonce, &initial_nodes) {
                    environment.send_message(self.shard, Serial::NONE, sender, body);
                }
            }
            Body::BootstrapConfirmation { nonce } => {
                if let SlotState::Bootstrapping(bootstrap) = &mut self.state {
                    bootstrap.handle_confirmation(from, nonce);
                }
            }
            Body::BootstrapRefusal => {
                if let SlotState::Bootstrapping(_) = self.state {
                    tracing::info!(shard = %self.shard, "shard exists; waiting to be added to it");
                    self.write_tombstone(environment, ReplicaRecord::default());
                }
            }
            Body::Invitation(membership) => self.handle_invitation(environment, sender, membership),
            Body::VoterInvitation { boot_id, membership } if boot_id == environment.boot_id => {
                self.handle_voter_invitation(environment, membership)
            }
            Body::Removal(membership) => self.handle_removal(environment, sender, membership),
            Body::RecoveryAnswer { nonce, boot_id, report } => {
                if let Some(replica) = self.get_replica_mut() {
                    replica.handle_recovery_answer(sender, nonce, boot_id, report);
                }
            }
            body => self.handle_member_message(environment, sender, message.receiver, body),
        }
    }

    /// Handles a message that is valid only if its sender is still a member.
    fn handle_member_message(
        &mut self,
        environment: &mut Environment,
        sender: Address,
        receiver: Serial,
        body: Body,
    ) {
        let (shard, serial) = (self.shard, self.get_serial());
        if let Some(membership) = self.get_committed_membership()
            && membership.has_removed(sender)
        {
            environment.send_message(shard, serial, sender, Body::Removal(membership.clone()));
            return;
        }
        match (&mut self.state, body) {
            (_, Body::RecoveryQuery { nonce }) => {
                let report = self.answer_recovery_query(environment, sender);
                let body = Body::RecoveryAnswer { nonce, boot_id: environment.boot_id, report };
                let serial = self.get_replica().map_or(serial, Replica::get_reported_serial);
                environment.send_message(shard, serial, sender, body);
            }
            (SlotState::Active(replica), body) if receiver == serial => {
                replica.handle_message(environment, sender, body);
            }
            (SlotState::Bootstrapping(bootstrap), _) if receiver == Serial::INITIAL => {
                bootstrap.send_query(environment, sender.node);
            }
            (_, Body::Absent { .. }) => {}
            _ => {
                let body =
                    Body::Absent { boot_id: environment.boot_id, was_removed: receiver <= serial };
                environment.send_message(shard, receiver, sender, body);
            }
        }
    }

    /// `None` until this node has been told to bootstrap the same `initial_nodes`.
    fn answer_bootstrap_query(&self, nonce: u64, initial_nodes: &BTreeSet<NodeId>) -> Option<Body> {
        let confirmation = Body::BootstrapConfirmation { nonce };
        match &self.state {
            SlotState::Empty => None,
            SlotState::Bootstrapping(bootstrap) => {
                (bootstrap.initial_nodes == *initial_nodes).then_some(confirmation)
            }
            SlotState::Active(replica)
                if replica.get_term() == 0
                    && replica.membership == Membership::from_initial_nodes(initial_nodes) =>
            {
                Some(confirmation)
            }
            _ => Some(Body::BootstrapRefusal),
        }
    }

    fn answer_recovery_query(
        &mut self,
        environment: &mut Environment,
        sender: Address,
    ) -> LogReport {
        match &mut self.state {
            SlotState::Active(replica) => replica.answer_recovery_query(environment, sender),
            SlotState::Removed(ReplicaRecord { term, membership, .. }) => LogReport {
                term: *term,
                committed_membership: membership.clone(),
                newest_membership: membership.clone(),
                ..LogReport::default()
            },
            _ => LogReport::default(),
        }
    }

    /// Creates a learner at most once: the boot ID restricts it to this process, within which the
    /// serial only rises. So it cannot have lost any state, and needs no recovery.
    fn handle_invitation(
        &mut self,
        environment: &mut Environment,
        leader: Address,
        membership: Membership,
    ) {
        if let Some(&member) = membership.members.get(&environment.node)
            && member.role == MemberRole::Learner
            && member.boot_id == Some(environment.boot_id)
            && member.serial > self.get_serial()
        {
            self.remove_replica(environment, membership.clone());
            let replica = Replica::create(environment, self.shard, member.serial, membership);
            self.state = SlotState::Active(Box::new(replica));
            environment.send_message(self.shard, member.serial, leader, Body::FindLeader);
        }
    }

    fn handle_voter_invitation(&mut self, environment: &mut Environment, membership: Membership) {
        let Some(&member) = membership.members.get(&environment.node) else { return };
        if member.role == MemberRole::Voter && member.serial > self.get_serial() {
            tracing::info!(shard = %self.shard, "creating again a lost voter of a group of two");
            self.remove_replica(environment, membership.clone());
            let replica = Replica::recreate(environment, self.shard, member.serial, membership);
            self.state = SlotState::Active(Box::new(replica));
        }
        if let Some(replica) = self.get_replica_mut()
            && replica.address.serial == member.serial
        {
            replica.accept_invitation();
        }
    }

    /// A forced survivor can have been removed in an earlier history, so the later history decides.
    fn handle_removal(
        &mut self,
        environment: &mut Environment,
        sender: Address,
        membership: Membership,
    ) {
        if let Some(own_membership) = self.get_committed_membership()
            && own_membership.is_of_later_history_than(&membership)
        {
            let body = Body::Removal(own_membership.clone());
            environment.send_message(self.shard, self.get_serial(), sender, body);
        } else if let SlotState::Removed(record) = &self.state
            && membership.is_of_later_history_than(&record.membership)
            && membership.has_removed(Address { node: environment.node, serial: record.serial })
        {
            self.write_tombstone(environment, ReplicaRecord { membership, ..record.clone() });
        } else {
            self.remove_replica(environment, membership);
        }
    }

    /// Deletes the local replica if the committed `membership` has removed it.
    fn remove_replica(&mut self, environment: &mut Environment, membership: Membership) {
        let shard = self.shard;
        let Some(replica) = self.get_replica_mut() else { return };
        if !membership.has_removed(replica.address) {
            return;
        }
        tracing::info!(%shard, "deleting a replica that was removed from its group");
        let (serial, term) = (replica.address.serial, replica.get_term());
        let tombstone = ReplicaRecord { serial, term, membership, ..ReplicaRecord::default() };
        self.delete_replica(environment, tombstone);
    }

    pub fn delete_replica(&mut self, environment: &mut Environment, tombstone: ReplicaRecord) {
        if let Some(replica) = self.get_replica_mut() {
            replica.step_down(environment);
            replica.end_recovery(environment);
        }
        self.write_tombstone(environment, tombstone);
        environment.events.push_back(Event::ReplicaRemoved { shard: self.shard });
    }

    fn write_tombstone(&mut self, environment: &mut Environment, tombstone: ReplicaRecord) {
        let (shard, record) = (self.shard, encode_value(&tombstone));
        environment.log.push_record(LogRecord::ClearEntries { shard });
        environment.log.push_record(LogRecord::SetReplicaRecord { shard, record });
        environment.state.clear_shard(shard);
        self.state = SlotState::Removed(tombstone);
    }
}

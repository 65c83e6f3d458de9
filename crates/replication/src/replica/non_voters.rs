//! Keeps the most recent log on a replica that can campaign.
//!
//! Recovered replicas vote only for a log as recent as the best reported, so a group would stay
//! leaderless if only a non-voter had that log. A learner therefore receives only committed entries,
//! and a demoted voter, which may already hold others, is not told that its demotion is committed.

use super::{Replica, leadership::MAX_INFLIGHT_APPENDS};
use crate::{
    environment::Environment,
    membership::Address,
    message::Body,
    raft_message::{RaftBody, RaftMessage},
};

/// A full window, and as many probes. Further appends are dropped, and retransmitted later.
const MAX_DEFERRED_APPENDS: usize = 2 * MAX_INFLIGHT_APPENDS;

impl Replica {
    /// Whether the demotion of `member` is committed.
    pub(super) fn is_demoted(&self, member: Address) -> bool {
        self.find_newest_membership(self.raft.raft_log.committed).is_demoted(member)
    }

    /// Returns what `receiver` may be sent of `message` now.
    pub(super) fn filter_message(
        &mut self,
        receiver: Address,
        message: RaftMessage,
    ) -> Option<RaftMessage> {
        let is_demoted = self.is_demoted(receiver);
        match &message.body {
            RaftBody::Append { .. } if is_demoted => None,
            RaftBody::Append { previous, entries, .. } if !self.membership.is_voter(receiver) => {
                let appends = &mut self.leadership.followers.get_mut(&receiver)?.deferred_appends;
                if message.term == self.raft.term && appends.len() < MAX_DEFERRED_APPENDS {
                    appends.push_back((previous.index + entries.len() as u64, message));
                }
                None
            }
            _ if is_demoted => Some(RaftMessage { commit_index: 0, ..message }),
            _ => Some(message),
        }
    }

    /// Sends the deferred appends that are committed, or whose receiver has become a voter.
    pub(super) fn release_learner_appends(&mut self, environment: &mut Environment) {
        let commit_index = self.raft.raft_log.committed;
        for (&receiver, follower) in &mut self.leadership.followers {
            while let Some((_, message)) =
                follower.deferred_appends.pop_front_if(|(last_index, _)| {
                    *last_index <= commit_index || self.membership.is_voter(receiver)
                })
            {
                let body = Body::Raft(RaftMessage { commit_index, ..message });
                environment.send_message(self.shard, self.address.serial, receiver, body);
            }
        }
    }
}

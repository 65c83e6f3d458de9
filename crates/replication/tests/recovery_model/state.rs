//! The state of one modelled Raft group.

/// A set of replica indexes, one bit each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReplicaSet(u8);

impl ReplicaSet {
    pub fn from_count(count: usize) -> Self {
        Self((1 << count) - 1)
    }

    pub fn contains(self, replica: usize) -> bool {
        self.0 & (1 << replica) != 0
    }

    pub fn with(self, replica: usize) -> Self {
        Self(self.0 | (1 << replica))
    }

    pub fn without(self, replica: usize) -> Self {
        Self(self.0 & !(1 << replica))
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn difference(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    pub fn is_majority_of(self, voters: Self) -> bool {
        Self(self.0 & voters.0).len() * 2 > voters.len()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Membership {
    pub voters: ReplicaSet,
    /// The voter that this membership demoted, if any.
    pub demoted: ReplicaSet,
}

/// Ordered by how recent the log that ends here is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub term: u8,
    pub index: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: u8,
    pub membership: Option<Membership>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    #[default]
    Follower,
    Candidate {
        votes: ReplicaSet,
    },
    Leader {
        match_indexes: [u8; 5],
    },
}

/// What a replica has learned from the answers to one nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Query {
    pub responders: ReplicaSet,
    pub highest_term: u8,
    /// By responder. With a fixed membership only the best matters, so they share element 0.
    pub last_positions: [Position; 5],
    pub newest_membership: (Position, Membership),
    pub committed_membership: (Position, Membership),
    /// The replicas that have restarted since this round began. Their answers start another.
    pub restarted: ReplicaSet,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub term: u8,
    pub vote: Option<u8>,
    pub role: Role,
    pub log: Vec<Entry>,
    pub commit_index: usize,
    /// The log before its suffix was last overwritten, which a rollback can restore.
    pub overwritten_log: Vec<Entry>,
    pub is_recovering: bool,
    /// True from a rollback until the replica has caught up. It only limits further faults.
    pub was_rolled_back: bool,
    pub query: Option<Query>,
    /// The least recent log that this replica votes for; the default once it has caught up.
    pub required_position: Position,
}

impl Replica {
    pub fn get_position(&self, index: usize) -> Position {
        Position {
            term: self.log[..index].last().map_or(0, |entry| entry.term),
            index: index as u8,
        }
    }

    pub fn get_last_position(&self) -> Position {
        self.get_position(self.log.len())
    }

    pub fn iter_memberships(&self) -> impl DoubleEndedIterator<Item = (Position, Membership)> {
        self.log.iter().enumerate().filter_map(|(offset, entry)| {
            Some((Position { term: entry.term, index: offset as u8 + 1 }, entry.membership?))
        })
    }

    pub fn observe_term(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.vote, self.role) = (term, None, Role::Follower);
        }
    }

    pub fn is_caught_up(&self) -> bool {
        self.get_last_position() >= self.required_position
    }

    pub fn clear_reached_position(&mut self) {
        if self.is_caught_up() {
            self.required_position = Position::default();
            self.was_rolled_back = false;
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Group {
    pub replicas: Vec<Replica>,
    /// The latest leader or candidate to have crashed, whose requests can still be delivered.
    pub crashed_sender: Option<(usize, Replica)>,
    pub restart_count: u8,
    pub rollback_count: u8,
    pub committed_log: Vec<Entry>,
    /// One bit for each term that has had a leader.
    pub elected_terms: u8,
    pub has_conflicting_commit: bool,
    pub has_duplicate_leader: bool,
}

impl Group {
    /// Every term has at most one leader, and all commits agree.
    pub fn is_safe(&self) -> bool {
        !self.has_conflicting_commit && !self.has_duplicate_leader
    }
}

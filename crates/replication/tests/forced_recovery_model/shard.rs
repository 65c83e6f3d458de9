//! The recovery of one shard, and the revocation of one token, by a control group that commits maps.
//!
//! Any nodes can communicate in any step, or never, so the model covers every partition and delay.
//! Raft is one atomic step. Time is the one event that matters: each lease that was valid when a
//! wait began has expired when it ends.

use stateright::{Model, Property};

use crate::{Nodes, contains, has_majority, iter_nodes, iter_subsets};

pub const ONE_HISTORY: &str = "no history acknowledges a write after a later one has started";
pub const NEWEST_LOG: &str = "no remaining replica has a newer log than the survivor";
pub const REVOKED_TOKEN: &str = "no leader accepts a token after its revocation has returned";

const NODE_COUNT: usize = 4;
const ALL_NODES: Nodes = 0b1111;
const VOTERS: Nodes = 0b0111;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardRule {
    Complete,
    NoLease,
    NoWait,
    LeaseFromAnyPeer,
    RelayedLeaseIsFull,
    /// A grant counts although its sender has a newer map.
    LeaseWithoutMap,
    WaitWithoutConfirmations,
    /// Replicas go on committing while the control group collects their logs.
    NoFreeze,
    PauseIsIgnored,
    ChoiceWithoutBootId,
    ChoiceSurvivesPause,
    /// Drops the assumption that lost nodes which are a lease quorum do not run during the wait.
    LostQuorumRuns,
    /// Drops the assumption that they do not become one with a disk image from before the removal.
    OldImageJoinsLostNodes,
}

#[derive(Clone, Copy, Debug)]
pub struct ShardModel {
    pub rule: ShardRule,
    pub control_nodes: Nodes,
    /// What an operator can declare lost in one recovery.
    pub lost_node_sets: &'static [Nodes],
    pub max_recovery_count: u8,
    pub has_revocation: bool,
    /// One node may restart, on its current disk or on its initial one.
    pub has_restart: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Map {
    removed_nodes: Nodes,
    is_frozen: bool,
    /// The number of the shard's history, and the node that starts it.
    history: u8,
    survivor: Option<usize>,
    is_token_revoked: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Lease {
    #[default]
    Expired,
    /// It was granted before the current wait began.
    Old,
    Fresh,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    map_index: usize,
    lease: Lease,
    /// The number of the replica's history, and its last index.
    log: (u8, u8),
    is_recovering: bool,
    /// The log that this node has reported since the latest freeze.
    reported_log: Option<(u8, u8)>,
    has_restarted_since_report: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    maps: Vec<Map>,
    nodes: [Node; NODE_COUNT],
    /// `Some` during the wait, with the nodes that are paused throughout.
    wait: Option<Nodes>,
    has_waited: bool,
    recovery_count: u8,
    has_restarted: bool,
    started_history: u8,
    has_revocation_returned: bool,
    has_written_after_recovery: bool,
    violation: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    RemoveLostNodes(Nodes),
    RevokeToken,
    LearnMap { node: usize, map_index: usize },
    RenewLease { node: usize, grantors: Nodes },
    RelayLease { node: usize, peer: usize },
    ReportLog(usize),
    BeginWait { paused_nodes: Nodes },
    EndWait,
    ChooseSurvivor,
    ForceReplica(usize),
    Write { leader: usize, follower: usize },
    Restart { node: usize, has_old_image: bool },
    FinishRestart(usize),
}

impl State {
    fn get_map(&self, node: usize) -> Map {
        self.maps[self.nodes[node].map_index]
    }

    fn get_committed_map(&self) -> Map {
        *self.maps.last().expect("there is an initial map")
    }

    fn commit_map(&mut self, map: Map) {
        self.maps.push(map);
        (self.wait, self.has_waited) = (None, false);
        for node in &mut self.nodes {
            node.lease = if node.lease == Lease::Old { Lease::Fresh } else { node.lease };
        }
    }

    /// Whether each of `nodes` runs and accepts the packets of the others.
    fn can_communicate(&self, nodes: Nodes) -> bool {
        nodes & self.wait.unwrap_or(0) == 0
            && iter_nodes(nodes).all(|node| self.get_map(node).removed_nodes & nodes == 0)
    }

    fn find_informed_nodes(&self) -> Nodes {
        let is_informed = |&node: &usize| self.nodes[node].map_index + 1 == self.maps.len();
        iter_nodes(ALL_NODES).filter(is_informed).map(|node| 1 << node).sum()
    }
}

impl ShardModel {
    fn is_lease_quorum(&self, nodes: Nodes) -> bool {
        has_majority(nodes, self.control_nodes) || has_majority(nodes, ALL_NODES)
    }

    fn grant_lease(&self, state: &mut State, node: usize, grantors: Nodes, lease: Lease) -> bool {
        let has_map = |peer: usize| state.nodes[peer].map_index <= state.nodes[node].map_index;
        let is_granted = state.can_communicate(grantors | 1 << node)
            && (iter_nodes(grantors).all(has_map) || self.rule == ShardRule::LeaseWithoutMap);
        state.nodes[node].lease = state.nodes[node].lease.max(lease);
        is_granted
    }

    fn begin_wait(&self, state: &mut State, paused_nodes: Nodes) -> bool {
        let lost_nodes = state.get_committed_map().removed_nodes;
        let silent_nodes = (ALL_NODES & !state.find_informed_nodes()) | lost_nodes;
        let is_confirmed = !self.is_lease_quorum(silent_nodes)
            || silent_nodes == lost_nodes
            || self.rule == ShardRule::WaitWithoutConfirmations;
        let is_assumed = !self.is_lease_quorum(lost_nodes)
            || paused_nodes == lost_nodes
            || matches!(self.rule, ShardRule::LostQuorumRuns);
        for node in &mut state.nodes {
            node.lease = node.lease.min(Lease::Old);
        }
        state.wait.replace(paused_nodes).is_none()
            && !state.has_waited
            && is_confirmed
            && is_assumed
    }

    fn end_wait(&self, state: &mut State) -> bool {
        let Some(paused_nodes) = state.wait.take() else { return false };
        for (index, node) in state.nodes.iter_mut().enumerate() {
            if node.lease == Lease::Old {
                let has_expired = self.rule != ShardRule::NoWait;
                node.lease = if has_expired { Lease::Expired } else { Lease::Fresh };
            }
            if contains(paused_nodes & VOTERS, index) && self.rule != ShardRule::PauseIsIgnored {
                node.is_recovering = true;
                node.has_restarted_since_report |= self.rule != ShardRule::ChoiceSurvivesPause;
            }
        }
        state.has_waited = true;
        state.has_revocation_returned = state.get_committed_map().is_token_revoked;
        true
    }

    fn choose_survivor(&self, state: &mut State) -> bool {
        let map = state.get_committed_map();
        let reports = iter_nodes(VOTERS & !map.removed_nodes)
            .map(|node| Some((state.nodes[node].reported_log?, node)));
        let Some(reports) = reports.collect::<Option<Vec<_>>>() else { return false };
        let is_due = map.is_frozen && state.has_waited;
        let survivor = reports.into_iter().max().map(|(_, node)| node);
        state.commit_map(Map { is_frozen: false, history: map.history + 1, survivor, ..map });
        is_due
    }

    fn force_replica(&self, state: &mut State, node: usize) -> bool {
        let (map, replica) = (state.get_map(node), state.nodes[node]);
        let is_chosen = map.survivor == Some(node)
            && replica.log.0 < map.history
            && (!replica.has_restarted_since_report || self.rule == ShardRule::ChoiceWithoutBootId);
        // A later recovery takes the logs into account again.
        if map == state.get_committed_map()
            && iter_nodes(VOTERS & !map.removed_nodes)
                .any(|peer| state.nodes[peer].log > replica.log)
        {
            state.violation = Some(NEWEST_LOG);
        }
        state.started_history = state.started_history.max(map.history);
        state.nodes[node] = Node { log: (map.history, 0), is_recovering: false, ..replica };
        is_chosen
    }

    /// A survivor commits alone. The initial history needs `follower` too.
    fn write(&self, state: &mut State, leader: usize, follower: usize) -> bool {
        let (quorum, (history, index)) = (1 << leader | 1 << follower, state.nodes[leader].log);
        let can_vote = |node: usize| {
            let (map, replica) = (state.get_map(node), state.nodes[node]);
            !replica.is_recovering
                && replica.log <= (history, index)
                && history >= map.history
                && (!map.is_frozen || self.rule == ShardRule::NoFreeze)
        };
        let is_committed = (history > 0) == (leader == follower)
            && state.can_communicate(quorum)
            && iter_nodes(quorum).all(can_vote)
            && (state.nodes[leader].lease != Lease::Expired || self.rule == ShardRule::NoLease);
        if history < state.started_history {
            state.violation = Some(ONE_HISTORY);
        } else if state.has_revocation_returned && !state.get_map(leader).is_token_revoked {
            state.violation = Some(REVOKED_TOKEN);
        }
        state.has_written_after_recovery |= history == self.max_recovery_count
            && state.has_revocation_returned == self.has_revocation;
        iter_nodes(quorum).for_each(|node| state.nodes[node].log = (history, 1));
        is_committed
    }

    fn restart_node(&self, state: &mut State, node: usize, has_old_image: bool) -> bool {
        let (previous, map) = (state.nodes[node], state.get_committed_map());
        // The image's node has forgotten the latest map, and so counts as silent.
        let silent_nodes =
            (ALL_NODES & !state.find_informed_nodes()) | map.removed_nodes | 1 << node;
        let is_assumed = !has_old_image
            || previous.map_index == 0
            || !self.is_lease_quorum(silent_nodes)
            || self.rule == ShardRule::OldImageJoinsLostNodes;
        state.nodes[node] = Node {
            lease: Lease::Expired,
            is_recovering: contains(VOTERS, node),
            reported_log: previous.reported_log,
            has_restarted_since_report: previous.reported_log.is_some(),
            ..if has_old_image { Node::default() } else { previous }
        };
        is_assumed && !std::mem::replace(&mut state.has_restarted, true)
    }

    /// Returns false if `action` is not possible in `state`.
    fn apply_action(&self, state: &mut State, action: Action) -> bool {
        let map = state.get_committed_map();
        match action {
            Action::RemoveLostNodes(nodes) => {
                let removed_nodes = map.removed_nodes | nodes;
                state.commit_map(Map { removed_nodes, is_frozen: true, survivor: None, ..map });
                state.nodes.iter_mut().for_each(|node| node.reported_log = None);
                state.recovery_count += 1;
                removed_nodes != VOTERS
            }
            Action::RevokeToken => {
                state.commit_map(Map { is_token_revoked: true, ..map });
                !map.is_token_revoked
            }
            Action::LearnMap { node, map_index } => {
                state.nodes[node].map_index = map_index;
                !contains(state.maps[map_index].removed_nodes, node)
            }
            Action::RenewLease { node, grantors } => {
                self.grant_lease(state, node, grantors, Lease::Fresh)
            }
            Action::RelayLease { node, peer } => {
                let lease = match (state.nodes[peer].lease, self.rule) {
                    (Lease::Old, ShardRule::RelayedLeaseIsFull) => Lease::Fresh,
                    (lease, _) => lease,
                };
                self.grant_lease(state, node, 1 << peer, lease)
            }
            Action::ReportLog(node) => {
                let is_due = map.is_frozen && contains(state.find_informed_nodes(), node);
                let node = &mut state.nodes[node];
                (node.reported_log, node.has_restarted_since_report) = (Some(node.log), false);
                is_due
            }
            Action::BeginWait { paused_nodes } => self.begin_wait(state, paused_nodes),
            Action::EndWait => self.end_wait(state),
            Action::ChooseSurvivor => self.choose_survivor(state),
            Action::ForceReplica(node) => self.force_replica(state, node),
            Action::Write { leader, follower } => self.write(state, leader, follower),
            Action::Restart { node, has_old_image } => {
                self.restart_node(state, node, has_old_image)
            }
            // The rule of `recovery_model`: every voter answers, and the replica catches up.
            Action::FinishRestart(node) => {
                let logs = iter_nodes(VOTERS).map(|voter| state.nodes[voter].log);
                state.nodes[node].log = logs.max().expect("there are voters");
                std::mem::take(&mut state.nodes[node].is_recovering)
                    && state.can_communicate(VOTERS)
                    && iter_nodes(VOTERS).all(|voter| state.get_map(voter) == Map::default())
            }
        }
    }
}

impl Model for ShardModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let nodes = [Node { lease: Lease::Fresh, ..Node::default() }; NODE_COUNT];
        vec![State { maps: vec![Map::default()], nodes, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let map = state.get_committed_map();
        if state.recovery_count < self.max_recovery_count {
            let plans = self.lost_node_sets.iter().filter(|&nodes| nodes & map.removed_nodes == 0);
            actions.extend(plans.copied().map(Action::RemoveLostNodes));
        }
        actions.extend(self.has_revocation.then_some(Action::RevokeToken));
        if map.is_frozen || map.is_token_revoked {
            let begin_wait = |paused_nodes| Action::BeginWait { paused_nodes };
            actions.extend([0, map.removed_nodes].map(begin_wait));
            actions.extend([Action::EndWait, Action::ChooseSurvivor]);
        }
        for (node, &Node { map_index, lease, is_recovering, .. }) in state.nodes.iter().enumerate()
        {
            let newer_maps = map_index + 1..state.maps.len();
            actions.extend(newer_maps.map(|map_index| Action::LearnMap { node, map_index }));
            if lease != Lease::Fresh {
                let quorums = iter_subsets(ALL_NODES).filter(|&nodes| {
                    self.is_lease_quorum(nodes)
                        || (self.rule == ShardRule::LeaseFromAnyPeer && nodes.count_ones() == 2)
                });
                actions.extend(quorums.map(|grantors| Action::RenewLease { node, grantors }));
                actions.extend(iter_nodes(ALL_NODES).map(|peer| Action::RelayLease { node, peer }));
            }
            if self.has_restart && !state.has_restarted {
                actions.extend(
                    [false, true].map(|has_old_image| Action::Restart { node, has_old_image }),
                );
            }
            if contains(VOTERS, node) {
                actions.extend([Action::ReportLog(node), Action::ForceReplica(node)]);
                actions.extend(is_recovering.then_some(Action::FinishRestart(node)));
                let write = |follower| Action::Write { leader: node, follower };
                actions.extend(iter_nodes(VOTERS).map(write));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        (self.apply_action(&mut next, action) && next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_HISTORY, |_, state: &State| state.violation != Some(ONE_HISTORY)),
            Property::always(NEWEST_LOG, |_, state: &State| state.violation != Some(NEWEST_LOG)),
            Property::always(REVOKED_TOKEN, |_, state: &State| {
                state.violation != Some(REVOKED_TOKEN)
            }),
            Property::sometimes("the shard serves afterwards", |_, state: &State| {
                state.has_written_after_recovery
            }),
        ]
    }
}

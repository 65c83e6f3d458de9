//! Recoveries of a control group that has lost its quorum, which no commit can order.
//!
//! Operators give any plans to any nodes at any time. A plan is a set of lost nodes. Each node stores
//! the union of the plans that it has seen, and refuses the packets of those nodes.

use stateright::{Model, Property};

use crate::{Nodes, contains, has_majority, iter_nodes, iter_subsets};

pub const DISJOINT_CLUSTERS: &str = "no node communicates with two survivors";
pub const ONE_HISTORY_PER_TOKEN: &str = "a token is valid in at most one history";

const NODE_COUNT: usize = 4;
const ALL_NODES: Nodes = 0b1111;
/// The nodes that have a replica of the control group. A higher node has a newer log.
const CANDIDATES: Nodes = 0b0111;
const MAX_PLAN_COUNT: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ControlRule {
    Complete,
    /// A majority of the remaining nodes suffices, instead of all.
    MajorityConfirms,
    AnswerOfAnyPlanCounts,
    TokensStayValid,
}

#[derive(Clone, Copy, Debug)]
pub struct ControlModel(pub ControlRule);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    lost_nodes: Nodes,
    /// The peers that have answered this node since its plan last changed. They may have changed theirs.
    confirmations: Nodes,
    /// Whether one of them had a newer log.
    has_seen_newer_log: bool,
    has_been_forced: bool,
    /// Whether the node leads a history. A change of its plan freezes it again.
    is_leading: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; NODE_COUNT],
    plan_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    SubmitPlan { node: usize, lost_nodes: Nodes },
    Query { node: usize, peer: usize },
    ForceReplica(usize),
}

impl State {
    fn can_communicate(&self, node: usize, peer: usize) -> bool {
        !contains(self.nodes[node].lost_nodes, peer) && !contains(self.nodes[peer].lost_nodes, node)
    }

    fn iter_leaders(&self) -> impl Iterator<Item = usize> {
        iter_nodes(CANDIDATES).filter(|&node| self.nodes[node].is_leading)
    }

    fn get_log(&self, node: usize) -> (bool, Option<usize>) {
        (self.nodes[node].has_been_forced, contains(CANDIDATES, node).then_some(node))
    }
}

impl ControlModel {
    fn store_plan(node: &mut Node, mut lost_nodes: Nodes) {
        lost_nodes |= node.lost_nodes;
        if lost_nodes != node.lost_nodes {
            *node = Node { lost_nodes, has_been_forced: node.has_been_forced, ..Node::default() };
        }
    }
}

impl Model for ControlModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for node in iter_nodes(ALL_NODES) {
            if state.plan_count < MAX_PLAN_COUNT {
                let plans = iter_subsets(ALL_NODES & !(1 << node)).skip(1);
                actions.extend(plans.map(|lost_nodes| Action::SubmitPlan { node, lost_nodes }));
            }
            if state.nodes[node].lost_nodes != 0 {
                let peers = iter_nodes(ALL_NODES & !(1 << node));
                actions.extend(peers.map(|peer| Action::Query { node, peer }));
                actions.extend(contains(CANDIDATES, node).then_some(Action::ForceReplica(node)));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::SubmitPlan { node, lost_nodes } => {
                next.plan_count += 1;
                Self::store_plan(&mut next.nodes[node], lost_nodes);
            }
            Action::Query { node, peer } => {
                state.can_communicate(node, peer).then_some(())?;
                let lost_nodes = state.nodes[node].lost_nodes;
                if self.0 != ControlRule::AnswerOfAnyPlanCounts {
                    Self::store_plan(&mut next.nodes[peer], lost_nodes);
                    let peer_plan = next.nodes[peer].lost_nodes;
                    Self::store_plan(&mut next.nodes[node], peer_plan);
                }
                next.nodes[node].confirmations |= 1 << peer;
                next.nodes[node].has_seen_newer_log |= state.get_log(peer) > state.get_log(node);
            }
            Action::ForceReplica(index) => {
                let node = &mut next.nodes[index];
                let remaining_nodes = ALL_NODES & !node.lost_nodes;
                let confirmations = node.confirmations | 1 << index;
                let is_confirmed = match self.0 {
                    ControlRule::MajorityConfirms => has_majority(confirmations, remaining_nodes),
                    _ => confirmations == remaining_nodes,
                };
                (is_confirmed && !node.has_seen_newer_log).then_some(())?;
                (node.has_been_forced, node.is_leading) = (true, true);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DISJOINT_CLUSTERS, |_, state: &State| {
                iter_nodes(ALL_NODES).all(|node| {
                    let leaders = state.iter_leaders();
                    leaders.filter(|&leader| state.can_communicate(node, leader)).count() <= 1
                })
            }),
            // Each survivor starts with the same tokens. A token that it creates stays in its history.
            Property::always(ONE_HISTORY_PER_TOKEN, |model: &Self, state: &State| {
                model.0 != ControlRule::TokensStayValid || state.iter_leaders().count() <= 1
            }),
            Property::sometimes("two clusters result", |_, state: &State| {
                state.iter_leaders().count() == 2
            }),
        ]
    }
}

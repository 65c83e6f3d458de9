//! A model of how three founders create the control group, while any of them is reinstalled any
//! number of times. The group may have moved to other nodes, so no founder need hear from it.
//!
//! It assumes that the first founder learns of the group before both others are reinstalled.

use stateright::{Checker, Model, Property};

use crate::state::ReplicaSet;

const FOUNDER_COUNT: usize = 3;
const UNIQUE_CLUSTER: &str = "at most one cluster forms";
const FORMED_CLUSTER: &str = "a cluster forms";

/// The implemented rule, or one that omits a part of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum FoundingRule {
    Complete,
    /// A copy of the first founder's directory has a permit, which equals needing none.
    CopyablePermit,
    MajorityOfConfirmations,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Founder {
    WithoutPermit,
    Bootstrapping {
        confirmations: ReplicaSet,
    },
    /// It has created its voter, which is in term 0.
    InitialVoter,
    /// It has voted, or has received a committed map.
    WithHistory,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Founders {
    nodes: [Founder; FOUNDER_COUNT],
    cluster_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    ReceiveConfirmation { node: usize, sender: usize },
    Elect { candidate: usize, voter: usize },
    ReceiveMap(usize),
    Reinstall(usize),
}

fn start_bootstrap(node: usize) -> Founder {
    Founder::Bootstrapping { confirmations: ReplicaSet::default().with(node) }
}

impl Founders {
    /// Whether the first founder can confirm that the cluster is new although it exists.
    fn is_first_founder_outdated(&self) -> bool {
        self.cluster_count > 0
            && matches!(self.nodes[0], Founder::Bootstrapping { .. } | Founder::InitialVoter)
    }
}

impl Model for FoundingRule {
    type State = Founders;
    type Action = Action;

    fn init_states(&self) -> Vec<Founders> {
        vec![Founders { nodes: std::array::from_fn(start_bootstrap), cluster_count: 0 }]
    }

    fn actions(&self, founders: &Founders, actions: &mut Vec<Action>) {
        for node in (0..FOUNDER_COUNT).filter(|_| founders.cluster_count < 2) {
            actions.extend([Action::ReceiveMap(node), Action::Reinstall(node)]);
            for peer in (0..FOUNDER_COUNT).filter(|&peer| peer != node) {
                actions.push(Action::ReceiveConfirmation { node, sender: peer });
                actions.push(Action::Elect { candidate: node, voter: peer });
            }
        }
    }

    fn next_state(&self, previous: &Founders, action: Action) -> Option<Founders> {
        let mut founders = previous.clone();
        let nodes = &mut founders.nodes;
        match action {
            Action::ReceiveConfirmation { node, sender } => {
                let (
                    Founder::Bootstrapping { confirmations },
                    Founder::Bootstrapping { .. } | Founder::InitialVoter,
                ) = (nodes[node], nodes[sender])
                else {
                    return None;
                };
                let confirmations = confirmations.with(sender);
                let missing_count = FOUNDER_COUNT as u32 - confirmations.len();
                nodes[node] =
                    match missing_count <= u32::from(*self == Self::MajorityOfConfirmations) {
                        true => Founder::InitialVoter,
                        false => Founder::Bootstrapping { confirmations },
                    };
            }
            Action::Elect { candidate, voter } => {
                if [nodes[candidate], nodes[voter]] != [Founder::InitialVoter; 2] {
                    return None;
                }
                (nodes[candidate], nodes[voter]) = (Founder::WithHistory, Founder::WithHistory);
                founders.cluster_count += 1;
            }
            Action::ReceiveMap(node) if previous.cluster_count > 0 => {
                nodes[node] = Founder::WithHistory
            }
            Action::ReceiveMap(_) => return None,
            Action::Reinstall(0) if *self != Self::CopyablePermit => {
                nodes[0] = Founder::WithoutPermit
            }
            Action::Reinstall(node) => {
                nodes[node] = start_bootstrap(node);
                if previous.is_first_founder_outdated() && !nodes.contains(&Founder::WithHistory) {
                    return None;
                }
            }
        }
        Some(founders)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(UNIQUE_CLUSTER, |_, founders: &Founders| founders.cluster_count < 2),
            Property::sometimes(FORMED_CLUSTER, |_, founders: &Founders| {
                founders.cluster_count > 0
            }),
        ]
    }
}

fn can_form_second_cluster(rule: FoundingRule) -> bool {
    let checker = rule.checker().spawn_bfs().join();
    checker.assert_any_discovery(FORMED_CLUSTER);
    let counterexample = checker.discovery(UNIQUE_CLUSTER).map(|path| path.into_actions());
    println!("{rule:?}: counterexample={counterexample:?}");
    counterexample.is_some()
}

#[test]
fn reinstalled_founders_form_no_second_cluster() {
    assert!(!can_form_second_cluster(FoundingRule::Complete));
}

#[test]
fn founding_with_a_copyable_permit_or_a_majority_of_confirmations_is_unsafe() {
    assert!(can_form_second_cluster(FoundingRule::CopyablePermit));
    assert!(can_form_second_cluster(FoundingRule::MajorityOfConfirmations));
}

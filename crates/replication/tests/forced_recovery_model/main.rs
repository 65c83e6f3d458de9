//! Exhaustive checks of forced recovery, and a counterexample for each weakened rule.
//! `journal/design/forced-recovery.md` explains the rules.

mod control;
mod shard;

use std::{fmt::Debug, hash::Hash};

use control::{ControlModel, ControlRule};
use shard::{ShardModel, ShardRule};
use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// A set of nodes, with bit `i` for node `i`.
type Nodes = u8;

fn iter_nodes(nodes: Nodes) -> impl Iterator<Item = usize> + Clone {
    (0..8).filter(move |&node| contains(nodes, node))
}

fn contains(nodes: Nodes, node: usize) -> bool {
    nodes >> node & 1 == 1
}

fn iter_subsets(nodes: Nodes) -> impl Iterator<Item = Nodes> {
    (0..=nodes).filter(move |subset| subset & !nodes == 0)
}

fn has_majority(nodes: Nodes, members: Nodes) -> bool {
    2 * (nodes & members).count_ones() > members.count_ones()
}

/// The name of a violated invariant. If there is none, every `sometimes` property must have an example.
fn find_violation<M>(model: M) -> Option<&'static str>
where
    M: Model<State: Debug + Hash + PartialEq + Send + Sync, Action: Debug + Clone + PartialEq>,
    M: Copy + Debug + Send + Sync + 'static,
    M::State: Clone,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{model:?}: state_count={}", checker.unique_state_count());
    let properties = model.properties().into_iter();
    let mut invariants = properties.filter(|property| property.expectation == Expectation::Always);
    let violation = invariants.find_map(|property| {
        println!("counterexample={:?}", checker.discovery(property.name)?.into_actions());
        Some(property.name)
    });
    if violation.is_none() {
        checker.assert_properties();
    }
    violation
}

/// Nodes 0 to 2 are the shard's voters, and nodes 1 to 3 those of the control group.
const ONE_RECOVERY: ShardModel = ShardModel {
    rule: ShardRule::Complete,
    control_nodes: 0b1110,
    lost_node_sets: &[0b000, 0b001, 0b010, 0b011, 0b110],
    max_recovery_count: 1,
    has_revocation: false,
    has_restart: true,
};
const TWO_RECOVERIES: ShardModel = ShardModel {
    lost_node_sets: &[0b000, 0b001, 0b110],
    max_recovery_count: 2,
    has_restart: false,
    ..ONE_RECOVERY
};
/// The shard's voters are also the control group's, so two of them are a lease quorum.
const SHARED_NODES: ShardModel = ShardModel { control_nodes: 0b0111, ..ONE_RECOVERY };
const REVOCATION: ShardModel =
    ShardModel { max_recovery_count: 0, has_revocation: true, ..ONE_RECOVERY };

#[test]
fn one_recovery_leaves_one_history() {
    assert_eq!(find_violation(ONE_RECOVERY), None);
}

#[test]
fn recovery_from_the_loss_of_a_lease_quorum_leaves_one_history() {
    assert_eq!(find_violation(SHARED_NODES), None);
}

#[test]
fn repeated_and_overlapping_recoveries_leave_one_history() {
    assert_eq!(find_violation(TWO_RECOVERIES), None);
}

#[test]
fn revoked_token_writes_nothing_after_the_wait() {
    assert_eq!(find_violation(REVOCATION), None);
}

#[test]
fn each_weakened_shard_rule_fails() {
    use ShardRule::*;
    use shard::{NEWEST_LOG, ONE_HISTORY, REVOKED_TOKEN};
    let without_restart = ShardModel { has_restart: false, ..ONE_RECOVERY };
    for (model, rule, expected) in [
        (without_restart, NoLease, ONE_HISTORY),
        (REVOCATION, NoLease, REVOKED_TOKEN),
        (without_restart, NoWait, ONE_HISTORY),
        (without_restart, LeaseFromAnyPeer, ONE_HISTORY),
        (without_restart, RelayedLeaseIsFull, ONE_HISTORY),
        (REVOCATION, LeaseWithoutMap, REVOKED_TOKEN),
        (without_restart, WaitWithoutConfirmations, ONE_HISTORY),
        (ONE_RECOVERY, NoFreeze, NEWEST_LOG),
        (SHARED_NODES, PauseIsIgnored, ONE_HISTORY),
        (ONE_RECOVERY, ChoiceWithoutBootId, NEWEST_LOG),
        (TWO_RECOVERIES, ChoiceSurvivesPause, ONE_HISTORY),
    ] {
        assert_eq!(find_violation(ShardModel { rule, ..model }), Some(expected), "rule={rule:?}");
    }
}

/// These are the limits that the manual states.
#[test]
fn lease_quorum_that_runs_without_the_removal_is_a_separate_cluster() {
    for (model, rule) in [
        (SHARED_NODES, ShardRule::LostQuorumRuns),
        (ONE_RECOVERY, ShardRule::OldImageJoinsLostNodes),
    ] {
        assert_eq!(find_violation(ShardModel { rule, ..model }), Some(shard::ONE_HISTORY));
    }
}

#[test]
fn concurrent_recoveries_of_the_control_group_share_no_node_and_no_token() {
    assert_eq!(find_violation(ControlModel(ControlRule::Complete)), None);
}

#[test]
fn each_weakened_control_rule_fails() {
    use ControlRule::*;
    use control::{DISJOINT_CLUSTERS, ONE_HISTORY_PER_TOKEN};
    for (rule, expected) in [
        (MajorityConfirms, DISJOINT_CLUSTERS),
        (AnswerOfAnyPlanCounts, DISJOINT_CLUSTERS),
        (TokensStayValid, ONE_HISTORY_PER_TOKEN),
    ] {
        assert_eq!(find_violation(ControlModel(rule)), Some(expected), "rule={rule:?}");
    }
}

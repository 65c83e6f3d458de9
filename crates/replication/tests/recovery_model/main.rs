//! Exhaustive checks of the recovery rule, and counterexamples for weaker rules.
//!
//! The ignored tests take minutes and gigabytes each. `make model-check` runs them.

mod consensus;
mod founding;
mod model;
mod recovery;
mod state;
mod symmetry;

use std::collections::BTreeSet;

use model::{CONSISTENT_COMMITS, RecoveryModel, UNIQUE_LEADERS};
use rand::{SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use recovery::Rule;
use state::Group;
use stateright::{Checker, HasDiscoveries, Model};
use symmetry::{find_representative, hash_equivalence_class};

/// Several checks run at a time, so each starts one thread for this many cores.
const CORES_PER_THREAD: usize = 4;

const THREE_VOTERS: RecoveryModel = RecoveryModel {
    rule: Rule::Complete,
    replica_count: 3,
    voter_count: 3,
    max_term: 2,
    max_log_length: 1,
    max_membership_changes: 0,
    max_restarts: 0,
    max_rollbacks: 1,
    max_concurrent_rollbacks: 1,
};
const FIVE_VOTERS: RecoveryModel =
    RecoveryModel { replica_count: 5, voter_count: 5, max_log_length: 0, ..THREE_VOTERS };
const TWO_OF_FIVE_ROLLED_BACK: RecoveryModel =
    RecoveryModel { max_rollbacks: 2, max_concurrent_rollbacks: 2, ..FIVE_VOTERS };
const CHANGING_MEMBERSHIP: RecoveryModel =
    RecoveryModel { max_log_length: 2, max_membership_changes: 2, ..THREE_VOTERS };
const GROWING_SOLE_VOTER: RecoveryModel =
    RecoveryModel { voter_count: 1, max_log_length: 3, ..CHANGING_MEMBERSHIP };

/// Prints the number of states explored, and any counterexample to one of `properties`.
fn has_counterexample(model: RecoveryModel, properties: &[&'static str]) -> bool {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = model.checker().threads((core_count / CORES_PER_THREAD).max(2));
    // The reduction merges followers' commit indexes, and so can miss a log that is truncated
    // below one. Only the models that are too large without it use it.
    if model.max_membership_changes == 0 && model.voter_count == FIVE_VOTERS.replica_count {
        builder = builder.symmetry_fn(find_representative);
    }
    let end_condition = HasDiscoveries::AnyOf(properties.iter().copied().collect());
    let checker = builder.finish_when(end_condition).spawn_dfs().join();
    let path = properties.iter().find_map(|property| checker.discovery(property));
    let counterexample = path.map(|path| path.into_actions());
    let state_count = checker.unique_state_count();
    println!("{model:?}: state_count={state_count}, counterexample={counterexample:?}");
    counterexample.is_some()
}

fn is_safe(model: RecoveryModel) -> bool {
    !has_counterexample(model, &[UNIQUE_LEADERS, CONSISTENT_COMMITS])
}

/// The reduction is sound if equivalent states have equivalent successors.
#[test]
fn representative_has_the_same_successors_as_its_state() {
    let model = RecoveryModel { max_log_length: 2, max_restarts: 1, ..TWO_OF_FIVE_ROLLED_BACK };
    let list_successor_classes = |group: &Group| -> BTreeSet<u64> {
        model.next_states(group).iter().chain([group]).map(hash_equivalence_class).collect()
    };
    let mut random = ChaCha8Rng::seed_from_u64(0);
    for _ in 0..20 {
        let mut next = model.init_states().pop();
        while let Some(group) = next {
            let actual = list_successor_classes(&find_representative(&group));
            assert_eq!(actual, list_successor_classes(&group), "group={group:?}");
            next = model.next_states(&group).into_iter().choose(&mut random);
        }
    }
}

#[test]
fn three_voters_tolerate_a_rollback_and_a_restart() {
    assert!(is_safe(RecoveryModel { max_restarts: 1, ..THREE_VOTERS }));
}

#[test]
fn three_voters_tolerate_successive_rollbacks() {
    assert!(is_safe(RecoveryModel { max_rollbacks: 2, ..THREE_VOTERS }));
}

#[test]
fn five_voters_elect_one_leader_per_term_after_a_rollback() {
    assert!(is_safe(FIVE_VOTERS));
}

#[test]
fn rollback_is_safe_while_a_voter_is_removed() {
    assert!(is_safe(CHANGING_MEMBERSHIP));
}

#[test]
fn rollback_is_safe_while_a_voter_is_added() {
    assert!(is_safe(RecoveryModel { voter_count: 2, ..CHANGING_MEMBERSHIP }));
}

#[test]
fn rollback_is_safe_after_a_sole_voter_has_grown() {
    assert!(is_safe(GROWING_SOLE_VOTER));
}

#[test]
fn sole_voter_that_queries_fewer_than_all_nodes_loses_a_commit() {
    for rule in [Rule::TrustSoleVoter, Rule::QueryOnePeerAsSoleVoter] {
        let model = RecoveryModel { rule, ..GROWING_SOLE_VOTER };
        assert!(has_counterexample(model, &[CONSISTENT_COMMITS]), "rule={rule:?}");
    }
}

#[test]
fn three_voters_do_not_tolerate_two_concurrent_rollbacks() {
    let model = RecoveryModel { max_rollbacks: 2, max_concurrent_rollbacks: 2, ..THREE_VOTERS };
    assert!(!is_safe(model));
}

#[test]
fn plain_raft_is_unsafe() {
    assert!(!is_safe(RecoveryModel { rule: Rule::PlainRaft, ..THREE_VOTERS }));
}

#[test]
fn acknowledging_while_recovering_is_unsafe() {
    let model = RecoveryModel { rule: Rule::AcknowledgeWhileRecovering, ..THREE_VOTERS };
    assert!(!is_safe(model));
}

#[test]
fn querying_the_stored_membership_is_unsafe() {
    let model =
        RecoveryModel { rule: Rule::QueryStoredMembership, voter_count: 2, ..CHANGING_MEMBERSHIP };
    assert!(!is_safe(model));
}

#[test]
fn querying_three_of_four_peers_is_unsafe() {
    assert!(!is_safe(RecoveryModel { rule: Rule::QueryAllButOne, ..FIVE_VOTERS }));
}

#[test]
fn skipping_the_demoted_voter_is_unsafe() {
    let model = RecoveryModel { rule: Rule::SkipDemotedVoter, ..CHANGING_MEMBERSHIP };
    assert!(!is_safe(model));
}

#[test]
fn querying_only_an_uncommitted_membership_is_unsafe() {
    let model = RecoveryModel { rule: Rule::SkipCommittedMembership, ..CHANGING_MEMBERSHIP };
    assert!(!is_safe(model));
}

#[test]
fn ignoring_restarts_of_responders_is_unsafe() {
    let model = RecoveryModel { rule: Rule::QueryOnce, ..TWO_OF_FIVE_ROLLED_BACK };
    assert!(!is_safe(model));
}

#[test]
#[ignore = "large state space"]
fn rule_is_safe_over_three_terms_with_a_restart() {
    let model = RecoveryModel { max_term: 3, max_log_length: 2, max_restarts: 1, ..THREE_VOTERS };
    assert!(is_safe(model));
}

#[test]
#[ignore = "large state space"]
fn rule_is_safe_over_three_terms_with_membership_changes() {
    assert!(is_safe(RecoveryModel { max_term: 3, ..CHANGING_MEMBERSHIP }));
}

#[test]
#[ignore = "large state space"]
fn rule_is_safe_with_three_membership_changes() {
    let model =
        RecoveryModel { max_log_length: 3, max_membership_changes: 3, ..CHANGING_MEMBERSHIP };
    assert!(is_safe(model));
}

#[test]
#[ignore = "large state space"]
fn rule_is_safe_with_a_restart_while_a_voter_is_removed() {
    assert!(is_safe(RecoveryModel { max_restarts: 1, ..CHANGING_MEMBERSHIP }));
}

#[test]
#[ignore = "large state space"]
fn rule_is_safe_with_a_restart_while_a_voter_is_added() {
    let model = RecoveryModel { max_restarts: 1, voter_count: 2, ..CHANGING_MEMBERSHIP };
    assert!(is_safe(model));
}

#[test]
#[ignore = "large state space"]
fn rule_is_safe_with_successive_rollbacks_and_membership_changes() {
    assert!(is_safe(RecoveryModel { max_rollbacks: 2, ..CHANGING_MEMBERSHIP }));
}

#[test]
#[ignore = "large state space"]
fn rule_is_safe_while_a_fourth_replica_replaces_a_voter() {
    assert!(is_safe(RecoveryModel { replica_count: 4, ..CHANGING_MEMBERSHIP }));
}

#[test]
fn five_voters_keep_commits_after_a_rollback() {
    assert!(is_safe(RecoveryModel { max_log_length: 1, ..FIVE_VOTERS }));
}

#[test]
fn five_voters_elect_one_leader_per_term_after_two_concurrent_rollbacks() {
    assert!(is_safe(TWO_OF_FIVE_ROLLED_BACK));
}

/// The fourth peer can be the only one that knows the newest term, or the forgotten entry.
#[test]
fn querying_three_of_four_peers_loses_a_commit() {
    let model = RecoveryModel { rule: Rule::QueryAllButOne, max_log_length: 1, ..FIVE_VOTERS };
    assert!(has_counterexample(model, &[CONSISTENT_COMMITS]));
}

#[test]
#[ignore = "large state space"]
fn five_voters_keep_commits_after_two_concurrent_rollbacks() {
    assert!(is_safe(RecoveryModel { max_log_length: 1, ..TWO_OF_FIVE_ROLLED_BACK }));
}

#[test]
#[ignore = "large state space"]
fn five_voters_keep_two_commits_after_a_rollback() {
    assert!(is_safe(RecoveryModel { max_log_length: 2, ..FIVE_VOTERS }));
}

//! Each test edits one valid history and expects exactly the named guarantees to be violated.

use vatwork_checker::{
    Actor, CheckReport, Checker,
    Event::{self, *},
    Guarantee::{self, *},
    MessageId, Name, Outcome, Status, Version,
};

const CLIENT: Actor = 1;
/// Upgraded once.
const HUB: Actor = 2;
/// Never upgraded.
const ESCROW: Actor = 3;
/// Terminated.
const CONTRACT: Actor = 4;
const V1: Version = Version { incarnation: 1, module: 1 };
const V2: Version = Version { incarnation: 2, module: 2 };
const NAME: Name = Name { epoch: 1, counter: 1 };
const MARKER: Outcome = Outcome::Upgraded { incarnation: 1 };

fn create_message(target: Actor, sequence: u32) -> MessageId {
    MessageId { sender: CLIENT, target, sequence }
}

fn create_delivery(target: Actor, sequence: u32, position: u32, version: Version) -> Event {
    Delivered { message: create_message(target, sequence), position, version }
}

fn create_stream(target: Actor, count: u32, unacknowledged_count: u32) -> Event {
    StreamSent { sender: CLIENT, target, count, unacknowledged_count }
}

fn create_summary(count: u32, out_of_order_count: u32) -> Event {
    StreamReceived { sender: HUB, target: ESCROW, count, out_of_order_count }
}

fn create_escrow_count(count: u32) -> Event {
    DeliveryCount { target: ESCROW, count }
}

fn create_notification(promise: u64, outcome: Outcome) -> Event {
    PromiseSettled { promise, watcher: ESCROW, outcome }
}

fn create_balance(account: Actor, amount: u64) -> Event {
    ClosingBalance { account, asset: 0, amount }
}

fn create_leg(payer: Actor, payee: Actor, amount: u64, is_committed: bool) -> Event {
    TradeLeg { trade: 1, payer, payee, asset: 0, amount, is_committed }
}

fn create_valid_history() -> Vec<Event> {
    vec![
        Started { component: ESCROW, version: V1 },
        Started { component: HUB, version: V1 },
        Started { component: HUB, version: V2 },
        create_stream(ESCROW, 2, 0),
        create_delivery(ESCROW, 1, 1, V1),
        create_delivery(ESCROW, 2, 2, V1),
        create_escrow_count(2),
        create_stream(HUB, 2, 0),
        create_delivery(HUB, 1, 1, V1),
        create_delivery(HUB, 2, 2, V2),
        StreamSent { sender: HUB, target: ESCROW, count: 5, unacknowledged_count: 0 },
        create_summary(5, 0),
        NameBound { holder: HUB, name: NAME, identity: 1 },
        NameBound { holder: HUB, name: Name { epoch: 2, counter: 1 }, identity: 2 },
        NameBound { holder: ESCROW, name: NAME, identity: 3 },
        ForgedNameUsed { holder: CLIENT, name: NAME, was_refused: true },
        PromiseHeld { promise: 1, decider: HUB, incarnation: 1, is_durable: false },
        create_notification(1, MARKER),
        PromiseHeld { promise: 2, decider: HUB, incarnation: 1, is_durable: true },
        PromiseHeld { promise: 3, decider: ESCROW, incarnation: 1, is_durable: false },
        StateObserved { component: HUB, key: 0, incarnation: 1, value: 7 },
        StateObserved { component: HUB, key: 0, incarnation: 2, value: 7 },
        ObjectAbandoned { owner: HUB, created_in: 1, is_durable: false, incarnation: 1 },
        VersionObserved { component: HUB, version: V2, is_final: true },
        TerminationRequested { component: CONTRACT, time_us: 100 },
        TerminationObserved { observer: ESCROW, component: CONTRACT, time_us: 200 },
        MonitorPending { observer: ESCROW, component: HUB },
        Deposited { account: ESCROW, asset: 0, amount: 100 },
        Deposited { account: HUB, asset: 0, amount: 100 },
        create_leg(ESCROW, HUB, 30, true),
        create_leg(HUB, ESCROW, 10, true),
        create_balance(ESCROW, 80),
        create_balance(HUB, 120),
        AnswersVerified { count: 4 },
    ]
}

fn check_events<'a>(events: impl IntoIterator<Item = &'a Event>) -> CheckReport {
    let mut checker = Checker::default();
    events.into_iter().for_each(|event| checker.observe(event));
    checker.finish()
}

fn select_guarantees(report: &CheckReport, status: Status) -> Vec<Guarantee> {
    let verdicts = report.verdicts.iter().filter(|verdict| verdict.status == status);
    verdicts.map(|verdict| verdict.guarantee).collect()
}

/// Checks the valid history without `removed` and with `added`, in both directions.
#[track_caller]
fn assert_violations(removed: &[Event], added: &[Event], expected: &[Guarantee]) {
    let mut events = create_valid_history();
    assert!(removed.iter().all(|event| events.contains(event)));
    events.retain(|event| !removed.contains(event));
    events.extend_from_slice(added);
    for report in [check_events(&events), check_events(events.iter().rev())] {
        assert_eq!(select_guarantees(&report, Status::Violated), expected, "{report}");
        assert_eq!(report.get_violation_count() == 0, expected.is_empty());
    }
}

#[test]
fn valid_history_passes_every_guarantee() {
    let report = check_events(&create_valid_history());
    assert!(report.verdicts.iter().all(|verdict| verdict.status == Status::Passed), "{report}");
    assert_eq!(report.get_verdict(G1).observation_count, 9);
    assert_eq!(report.get_verdict(G5).observation_count, 2);
}

#[test]
fn guarantee_without_evidence_is_not_exercised() {
    assert_eq!(select_guarantees(&check_events([]), Status::NotExercised).len(), 9);
    let report = check_events(&[
        Started { component: ESCROW, version: V1 },
        create_stream(ESCROW, 1, 0),
        create_delivery(ESCROW, 1, 1, V1),
        NameBound { holder: CLIENT, name: NAME, identity: 1 },
        PromiseHeld { promise: 1, decider: ESCROW, incarnation: 1, is_durable: false },
        MonitorPending { observer: CLIENT, component: ESCROW },
        Deposited { account: ESCROW, asset: 0, amount: 100 },
    ]);
    assert_eq!(select_guarantees(&report, Status::Passed), [G1]);
}

#[test]
fn repeated_observation_of_one_delivery_is_valid() {
    assert_violations(&[], &[create_delivery(ESCROW, 1, 1, V1)], &[]);
}

#[test]
fn unanswered_message_may_or_may_not_be_delivered() {
    let removed = [create_stream(ESCROW, 2, 0), create_escrow_count(2)];
    for (count, expected) in [(2, &[][..]), (3, &[]), (4, &[G1])] {
        let unconfirmed =
            Unconfirmed { message: create_message(ESCROW, 3), may_be_delivered: true };
        let added = [create_stream(ESCROW, 2, 1), unconfirmed, create_escrow_count(count)];
        assert_violations(&removed, &added, expected);
    }
}

#[test]
fn lost_message_violates_g1() {
    assert_violations(&[create_stream(ESCROW, 2, 0)], &[create_stream(ESCROW, 3, 0)], &[G1]);
}

#[test]
fn summary_of_a_stream_does_not_hide_a_missing_receipt() {
    let summary =
        StreamReceived { sender: CLIENT, target: ESCROW, count: 3, out_of_order_count: 0 };
    let added = [create_stream(ESCROW, 3, 0), summary];
    assert_violations(&[create_stream(ESCROW, 2, 0)], &added, &[G1]);
}

#[test]
fn message_that_was_never_sent_violates_g1() {
    assert_violations(&[create_stream(ESCROW, 2, 0)], &[create_stream(ESCROW, 1, 0)], &[G1]);
}

#[test]
fn duplicate_delivery_violates_g1() {
    let added = [create_delivery(ESCROW, 2, 3, V1), create_escrow_count(3)];
    assert_violations(&[create_escrow_count(2)], &added, &[G1]);
}

#[test]
fn duplicate_delivery_without_a_reply_violates_g1() {
    assert_violations(&[create_escrow_count(2)], &[create_escrow_count(3)], &[G1]);
}

#[test]
fn reordered_messages_violate_g1() {
    let removed = [create_delivery(ESCROW, 1, 1, V1), create_delivery(ESCROW, 2, 2, V1)];
    let added = [create_delivery(ESCROW, 1, 2, V1), create_delivery(ESCROW, 2, 1, V1)];
    assert_violations(&removed, &added, &[G1]);
}

#[test]
fn rolled_back_delivery_violates_g1() {
    assert_violations(&[create_escrow_count(2)], &[create_escrow_count(1)], &[G1]);
    let removed = [create_delivery(ESCROW, 2, 2, V1)];
    assert_violations(&removed, &[create_delivery(ESCROW, 2, 1, V1)], &[G1]);
}

#[test]
fn delivery_of_a_rejected_message_violates_g1() {
    let rejection = Unconfirmed { message: create_message(ESCROW, 2), may_be_delivered: false };
    assert_violations(&[], &[rejection], &[G1]);
}

#[test]
fn summary_with_a_lost_repeated_or_reordered_message_violates_g1() {
    for summary in [create_summary(4, 0), create_summary(6, 0), create_summary(5, 1)] {
        assert_violations(&[create_summary(5, 0)], &[summary], &[G1]);
    }
    assert_violations(&[create_summary(5, 0)], &[], &[G1]);
}

#[test]
fn reused_name_violates_g2() {
    assert_violations(&[], &[NameBound { holder: HUB, name: NAME, identity: 9 }], &[G2]);
}

#[test]
fn rejecting_a_durable_foreign_or_queued_promise_violates_g3() {
    for promise in [2, 3, 4] {
        assert_violations(&[], &[create_notification(promise, MARKER)], &[G3]);
    }
}

#[test]
fn orphaned_promise_without_the_exact_marker_violates_g3() {
    let removed = [create_notification(1, MARKER)];
    assert_violations(&removed, &[], &[G3]);
    for outcome in [Outcome::Rejected, Outcome::Upgraded { incarnation: 2 }] {
        assert_violations(&removed, &[create_notification(1, outcome)], &[G3]);
    }
}

#[test]
fn repeated_rejection_violates_g3() {
    assert_violations(&[], &[create_notification(1, MARKER)], &[G3]);
}

#[test]
fn rejection_by_a_failed_upgrade_violates_g3() {
    let added = [UpgradeRefused { component: ESCROW }, create_notification(3, MARKER)];
    assert_violations(&[], &added, &[G3]);
}

#[test]
fn lost_fulfilment_violates_g3() {
    assert_violations(&[], &[PromiseFulfilled { promise: 3 }], &[G3]);
}

#[test]
fn outcome_that_no_decider_gave_violates_g3() {
    // Promise 1 is orphaned, 2 is durable, 3 has a decider that was not upgraded, and 4 has none.
    for promise in 1..=4 {
        let removed = Vec::from_iter((promise == 1).then(|| create_notification(1, MARKER)));
        for (outcome, decision) in [
            (Outcome::Fulfilled, PromiseFulfilled { promise }),
            (Outcome::Rejected, PromiseRejected { promise }),
        ] {
            assert_violations(&removed, &[create_notification(promise, outcome)], &[G3]);
            assert_violations(&removed, &[create_notification(promise, outcome), decision], &[]);
        }
    }
}

#[test]
fn termination_of_a_promise_without_a_decider_violates_g3() {
    assert_violations(&[], &[create_notification(4, Outcome::Terminated)], &[G3]);
}

#[test]
fn lost_rejection_violates_g3() {
    assert_violations(&[], &[PromiseRejected { promise: 3 }], &[G3]);
}

#[test]
fn watchers_that_disagree_violate_g3() {
    let notification = PromiseSettled { promise: 1, watcher: CLIENT, outcome: Outcome::Fulfilled };
    assert_violations(&[], &[notification], &[G3]);
}

#[test]
fn old_version_after_the_new_one_violates_g4() {
    let added = [create_stream(HUB, 3, 0), create_delivery(HUB, 3, 3, V1)];
    assert_violations(&[create_stream(HUB, 2, 0)], &added, &[G4]);
}

#[test]
fn message_processed_by_both_versions_violates_g4() {
    let added = [create_delivery(HUB, 1, 2, V2), create_delivery(HUB, 2, 3, V2)];
    assert_violations(&[create_delivery(HUB, 2, 2, V2)], &added, &[G1, G4, G5]);
}

#[test]
fn refused_upgrade_that_takes_effect_violates_g4() {
    for version in [V2, Version { incarnation: 1, module: 2 }] {
        let observation = VersionObserved { component: ESCROW, version, is_final: false };
        assert_violations(&[], &[UpgradeRefused { component: ESCROW }, observation], &[G4]);
    }
}

#[test]
fn lost_upgrade_violates_g4() {
    assert_violations(
        &[],
        &[VersionObserved { component: HUB, version: V1, is_final: true }],
        &[G4],
    );
    assert_violations(&[], &[Started { component: HUB, version: V2 }], &[G4]);
}

#[test]
fn upgrade_applied_twice_violates_g4() {
    let version = Version { incarnation: 3, module: 2 };
    assert_violations(&[], &[Started { component: CONTRACT, version }], &[G4]);
}

#[test]
fn changed_durable_state_violates_g4() {
    let sample = StateObserved { component: HUB, key: 0, incarnation: 2, value: 8 };
    assert_violations(&[], &[sample], &[G4]);
}

#[test]
fn wrongly_abandoned_object_violates_g4() {
    for (created_in, is_durable, incarnation) in [(1, true, 1), (2, false, 2), (1, false, 2)] {
        let event = ObjectAbandoned { owner: HUB, created_in, is_durable, incarnation };
        assert_violations(&[], &[event], &[G4]);
    }
}

#[test]
fn message_dropped_or_reordered_by_an_upgrade_violates_g5() {
    assert_violations(&[create_delivery(HUB, 2, 2, V2)], &[], &[G1, G5]);
    let removed = [create_delivery(HUB, 1, 1, V1), create_delivery(HUB, 2, 2, V2)];
    let added = [create_delivery(HUB, 2, 1, V1), create_delivery(HUB, 1, 2, V2)];
    assert_violations(&removed, &added, &[G1, G5]);
}

#[test]
fn termination_seen_without_or_before_its_request_violates_g6() {
    for component in [HUB, CONTRACT] {
        let observation = TerminationObserved { observer: CLIENT, component, time_us: 99 };
        assert_violations(&[], &[observation], &[G6]);
    }
}

#[test]
fn upgrade_that_looks_like_termination_violates_g6() {
    let added = [create_notification(1, Outcome::Terminated)];
    assert_violations(&[create_notification(1, MARKER)], &added, &[G3, G6]);
}

#[test]
fn monitor_that_misses_a_termination_violates_g6() {
    assert_violations(&[], &[MonitorPending { observer: HUB, component: CONTRACT }], &[G6]);
}

#[test]
fn accepted_forged_name_violates_g7() {
    let forgery = ForgedNameUsed { holder: CLIENT, name: NAME, was_refused: false };
    assert_violations(&[], &[forgery], &[G7]);
}

#[test]
fn created_funds_violate_conservation_even_without_trade_events() {
    let legs = [create_leg(ESCROW, HUB, 30, true), create_leg(HUB, ESCROW, 10, true)];
    assert_violations(&legs, &[], &[]);
    assert_violations(&legs, &[create_balance(CONTRACT, 1)], &[Funds]);
}

#[test]
fn funds_in_the_wrong_account_violate_conservation() {
    let removed = [create_balance(ESCROW, 80), create_balance(HUB, 120)];
    assert_violations(&removed, &[create_balance(ESCROW, 81), create_balance(HUB, 119)], &[Funds]);
}

#[test]
fn half_committed_trade_violates_conservation() {
    let removed =
        [create_leg(HUB, ESCROW, 10, true), create_balance(ESCROW, 80), create_balance(HUB, 120)];
    let added =
        [create_leg(HUB, ESCROW, 10, false), create_balance(ESCROW, 70), create_balance(HUB, 130)];
    assert_violations(&removed, &added, &[Funds]);
}

#[test]
fn wrong_answer_is_reported_without_terminal_control_characters() {
    let event = WrongAnswer { description: "total=3\u{1b}[2J".to_owned() };
    assert!(check_events([&event]).to_string().contains("total=3\\u{1b}[2J"));
    assert_violations(&[], &[event], &[Answers]);
}

#[test]
fn wrong_intermediate_or_final_total_is_a_wrong_answer() {
    for (first_total, final_total, expected) in
        [(5, 12, &[][..]), (6, 12, &[Answers]), (5, 13, &[Answers])]
    {
        let added = [
            CounterAdded { counter: ESCROW, position: 1, amount: 5, total: first_total },
            CounterAdded { counter: ESCROW, position: 2, amount: 7, total: 12 },
            CounterRead { counter: ESCROW, count: 2, total: final_total },
        ];
        assert_violations(&[], &added, expected);
    }
}

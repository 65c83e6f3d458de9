//! A move that cannot finish leaves its component running where it was.

use super::*;

#[track_caller]
pub fn assert_aborted(result: Result<MoveReport, ServiceError>, expected_cause: &str) {
    let is_expected = matches!(&result, Err(ServiceError::MoveAborted { message }) if message.contains(expected_cause));
    assert!(is_expected, "expected_cause={expected_cause:?}, but result={result:?}");
}

#[test]
fn unavailable_member_of_the_tree_ends_the_pause_at_its_limit() {
    let mut scenario = Scenario::for_moves(5);
    let [escrow, silent, sender] =
        [scenario.escrow, scenario.spawn_peer(4), scenario.spawn_peer(5)];
    scenario.call(silent.root, "send", (escrow.root, 0..1));
    scenario.client.run_for(Duration::from_millis(100));
    scenario.call(sender.root, "send", (escrow.root, 1..2));
    scenario.client.broken_links.insert((4, 2));
    let request_id = scenario.client.submit_move(escrow.admin, 3, 100);
    scenario.client.run_for(Duration::from_millis(20));
    scenario.call(sender.root, "send", (escrow.root, 2..200));
    assert_eq!(scenario.count_rows("held_messages"), 198);
    let round_count =
        scenario.client.run_until(|cluster| cluster.find_final_response(request_id).is_some());
    assert!(round_count < 100, "round_count={round_count}");
    assert_aborted(scenario.client.wait_for_move(request_id), "shard=4");
    scenario.client.run_for(Duration::from_secs(1));
    assert_eq!(read_log(&mut scenario.client, escrow.root).len(), 200);
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), Vec::from_iter(0..200));
    assert_eq!(scenario.client.move_component(escrow.admin, 3).unwrap().previous_shard, 2);
}

#[test]
fn unavailable_destination_never_stops_the_component() {
    let mut scenario = Scenario::for_moves(3);
    let escrow = scenario.escrow;
    scenario.client.broken_links.insert((3, 2));
    let request_id = scenario.client.submit_move(escrow.admin, 3, 100);
    while scenario.client.find_final_response(request_id).is_none() {
        let call_id = scenario.submit_call(escrow.root, "record", 1);
        scenario.client.run_for(5 * ROUND_TIME);
        assert!(scenario.client.find_final_response(call_id).is_some());
    }
    assert_aborted(scenario.client.wait_for_move(request_id), "shard=3, the destination");
}

#[test]
fn impossible_move_is_refused_at_once() {
    let mut scenario = Scenario::for_moves(3);
    let escrow = scenario.escrow;
    assert_eq!(
        scenario.client.move_component(escrow.admin, 9),
        Err(ServiceError::UnknownShard { shard: 9 })
    );
    let request_id = scenario.client.submit_move(escrow.admin, 3, 1);
    let result = scenario.client.wait_for_move(request_id);
    assert!(
        matches!(result, Err(ServiceError::PauseTooLong { max_pause_ms: 1, .. })),
        "{result:?}"
    );
    let request_id = scenario.client.submit_move(escrow.admin, 3, u64::MAX);
    assert!(scenario.client.wait_for_move(request_id).is_ok());
    scenario.request_termination(escrow);
    assert_eq!(
        scenario.client.move_component(escrow.admin, 2),
        Err(ServiceError::AlreadyTerminated)
    );
}

#[test]
fn admin_requests_behind_a_move_run_in_the_new_host_in_their_order() {
    for failover in list_failovers(2..5) {
        let mut scenario = Scenario::for_moves(4);
        let (escrow, module) = (scenario.escrow, scenario.module);
        let first_id = scenario.client.submit_move(escrow.admin, 3, 5000);
        let upgrade_id = scenario.submit_call(escrow.admin, UPGRADE, create_upgrade(module, ()));
        let second_id = scenario.client.submit_move(escrow.admin, 4, 5000);
        let exit_id = scenario.submit_call(
            escrow.admin,
            TERMINATE,
            TerminateArguments { reason: "test".into() },
        );
        if let Some((shard, round)) = failover {
            scenario.client.run_for(2 * round * ROUND_TIME);
            scenario.client.restart_leader(shard);
        }
        let reports = [first_id, second_id].map(|id| scenario.client.wait_for_move(id).unwrap());
        assert_eq!(reports.map(|report| (report.previous_shard, report.shard)), [(2, 3), (3, 4)]);
        for request_id in [upgrade_id, exit_id] {
            let response = scenario.client.wait_for_response(request_id);
            assert!(
                matches!(response, Response::Settled(Ok(_))),
                "failover={failover:?} {response:?}"
            );
        }
        scenario.client.run_until_idle_for(TREE_IDLE_TIME);
        assert_eq!(scenario.count_rows("routes"), 2, "failover={failover:?}");
    }
}

#[test]
fn components_that_send_to_each_other_exchange_their_shards() {
    for offset_round_count in 0..MOVE_ROUND_COUNT {
        let mut scenario = Scenario::for_moves(3);
        let components = [scenario.escrow, scenario.spawn_peer(3)];
        let mut request_ids = vec![scenario.client.submit_move(components[0].admin, 3, 5000)];
        for round in 0..3 * MOVE_ROUND_COUNT {
            if round == offset_round_count {
                request_ids.push(scenario.client.submit_move(components[1].admin, 2, 5000));
            }
            let labels = Label::from(round)..Label::from(round) + 1;
            scenario.submit_call(components[0].root, "send", (components[1].root, labels.clone()));
            scenario.submit_call(components[1].root, "send", (components[0].root, labels));
            scenario.client.run_round();
        }
        for (component, request_id) in components.into_iter().zip(request_ids) {
            let report = scenario.client.wait_for_move(request_id).unwrap();
            assert!(
                report.pause_us < 100_000,
                "offset_round_count={offset_round_count} {report:?}"
            );
            scenario.escrow = component;
            assert_eq!(
                scenario.read_labels(),
                Vec::from_iter(0..3 * Label::from(MOVE_ROUND_COUNT))
            );
        }
    }
}

#[test]
fn failover_of_a_destination_that_lacks_the_module_aborts_nothing() {
    for round_count in 0..2 * MOVE_ROUND_COUNT {
        let mut client = Client::new(3);
        let counter = client.spawn_service(2);
        let request_id = client.submit_move(counter.admin, 3, 5000);
        client.run_for(round_count * ROUND_TIME);
        client.restart_leader(3);
        let result = client.wait_for_move(request_id);
        assert!(result.is_ok(), "round_count={round_count} {result:?}");
        assert_eq!(client.call_method::<u64>(counter.root, "add", 1), 1);
    }
}

//! Durations here are on the simulation's clock.

use std::{collections::BTreeSet, task::Poll, time::Duration};

use rand::{Rng, seq::IndexedRandom};
use vatwork_types::{
    NodeId,
    request::Response,
    session::{CommandId, SessionOperation},
};

use super::{
    Timing,
    simulation::{NODES, Simulation, create_call, create_value, poll_reply},
};
use crate::Error;

/// Returns a simulation that is connected to the leader, with one call finished.
fn start_simulation() -> Simulation {
    let mut simulation = Simulation::new(0);
    simulation.submit_calls(1);
    simulation.run_for_milliseconds(10);
    simulation.sent_frames.clear();
    simulation
}

#[track_caller]
fn assert_each_call_ran_once_in_order(simulation: &Simulation) {
    let values: Vec<_> = (1..=simulation.replies.len() as u64).map(create_value).collect();
    assert_eq!(simulation.admitted_values, values);
    for (reply, value) in simulation.replies.iter().zip(values) {
        assert_eq!(
            poll_reply(reply).map(Result::unwrap),
            Poll::Ready(Response::Settled(Ok(value)))
        );
    }
    assert_eq!(simulation.dispatcher.get_statistics().unacknowledged_bytes, 0);
    assert!(simulation.dispatcher.queue_keys.is_empty());
}

fn toggle_node(nodes: &mut BTreeSet<NodeId>, node: NodeId) {
    *nodes = &*nodes ^ &[node].into();
}

#[test]
fn calls_run_once_in_order_under_random_faults() {
    for seed in 0..100 {
        println!("seed={seed}");
        let mut simulation = Simulation::new(seed);
        simulation.fault_probability = simulation.random.random_range(0.0..0.05);
        for _ in 0..100 {
            let node = *NODES.choose(&mut simulation.random).unwrap();
            let amount = simulation.random.random_range(1..60);
            match simulation.random.random_range(0..8) {
                0 => simulation.break_connection(node),
                1 => simulation.reset_route((amount > 20).then_some(node)),
                2 => toggle_node(&mut simulation.silent_nodes, node),
                3 => toggle_node(&mut simulation.isolated_nodes, node),
                4 => simulation.are_outcomes_withheld ^= true,
                _ => simulation.submit_calls(amount / 4),
            }
            simulation.run_for_milliseconds(amount as u64 * 3);
        }
        (simulation.fault_probability, simulation.are_outcomes_withheld) = (0.0, false);
        simulation.silent_nodes.clear();
        simulation.isolated_nodes.clear();
        simulation.run_for_milliseconds(10_000);
        // An outcome that was lost with no sign at all is recovered by the slowest fetch.
        simulation.now += Duration::from_secs(300);
        simulation.run_for_milliseconds(1000);
        assert_each_call_ran_once_in_order(&simulation);
        assert_eq!(simulation.dispatcher.get_next_deadline(), None);
    }
}

#[test]
fn ready_calls_share_one_frame_to_the_leader() {
    let mut simulation = start_simulation();
    simulation.submit_calls(500);
    simulation.run_for_milliseconds(5000);
    assert!(matches!(&simulation.sent_frames[..], [(NodeId(1), calls)] if calls.len() == 500));
}

#[test]
fn only_a_busy_connection_to_a_slow_node_coalesces_frames() {
    // The node's delay, the calls in each millisecond, and the lengths of the last two frames.
    for (delay_ms, call_count, expected_length) in
        [(0, 9, 9), (2, 1, 1), (7, 1, 4), (7, 300, 300), (30, 1, 10)]
    {
        let mut simulation = start_simulation();
        simulation.response_delay = Duration::from_millis(delay_ms);
        for _ in 0..80 * (delay_ms + 1) {
            simulation.submit_calls(call_count);
            simulation.run_for_milliseconds(1);
        }
        let lengths = simulation.sent_frames.iter().rev().take(2).map(|(_, calls)| calls.len());
        assert_eq!(Vec::from_iter(lengths), [expected_length; 2], "delay_ms={delay_ms}");
        simulation.run_for_milliseconds(delay_ms + 11);
        assert_each_call_ran_once_in_order(&simulation);
    }
}

#[test]
fn silent_connection_is_replaced_within_one_second() {
    let mut simulation = start_simulation();
    simulation.are_outcomes_withheld = true;
    simulation.submit_calls(3);
    simulation.run_for_milliseconds(5);
    simulation.silent_nodes.insert(NODES[0]);
    simulation.are_outcomes_withheld = false;
    simulation.run_for_milliseconds(1000);
    assert_each_call_ran_once_in_order(&simulation);
}

#[test]
fn calls_reach_the_successor_of_a_silent_leader_as_soon_as_it_is_elected() {
    for successor in &NODES[1..] {
        let mut simulation = start_simulation();
        simulation.run_for_milliseconds(3000);
        assert_eq!(simulation.dispatcher.get_next_deadline(), None);
        simulation.silent_nodes.insert(NODES[0]);
        simulation.submit_calls(3);
        simulation.run_for_milliseconds(110);
        simulation.announce_leader(*successor);
        simulation.run_for_milliseconds(1);
        assert_each_call_ran_once_in_order(&simulation);
    }
}

#[test]
fn election_ends_the_back_off_after_route_resets() {
    let mut simulation = start_simulation();
    simulation.run_for_milliseconds(3000);
    simulation.isolated_nodes.extend(NODES);
    simulation.submit_calls(1);
    for _ in 0..1000 {
        simulation.reset_route(Some(NODES[0]));
        simulation.run_for_milliseconds(1);
    }
    simulation.isolated_nodes.clear();
    simulation.announce_leader(NODES[1]);
    simulation.run_for_milliseconds(1);
    assert_each_call_ran_once_in_order(&simulation);
}

#[test]
fn replica_that_refuses_the_token_does_not_fail_a_connected_client() {
    let mut simulation = start_simulation();
    simulation.is_token_revoked = true;
    simulation.run_for_milliseconds(10_000);
    simulation.submit_calls(1);
    simulation.run_for_milliseconds(5);
    assert_each_call_ran_once_in_order(&simulation);
}

#[test]
fn node_that_answers_pings_but_no_requests_is_avoided() {
    let mut simulation = start_simulation();
    simulation.isolated_nodes.insert(NODES[0]);
    simulation.submit_calls(3);
    simulation.run_for_milliseconds(1200);
    assert_each_call_ran_once_in_order(&simulation);
}

#[test]
fn route_reset_moves_calls_to_the_new_leader_without_a_timeout() {
    let mut simulation = start_simulation();
    simulation.isolated_nodes.extend(&NODES[..2]);
    simulation.submit_calls(3);
    simulation.run_for_milliseconds(5);
    simulation.reset_route(Some(NODES[2]));
    simulation.run_for_milliseconds(5);
    assert_each_call_ran_once_in_order(&simulation);
}

#[test]
fn repeated_route_resets_are_answered_with_back_off() {
    let mut simulation = start_simulation();
    simulation.isolated_nodes.extend(NODES);
    simulation.submit_calls(1);
    for _ in 0..1000 {
        simulation.reset_route(None);
        simulation.run_for_milliseconds(1);
    }
    assert!((5..20).contains(&simulation.sent_frames.len()), "{}", simulation.sent_frames.len());
}

#[test]
fn new_call_does_not_wait_for_all_pending_outcomes_to_be_fetched() {
    let mut simulation = start_simulation();
    simulation.are_outcomes_withheld = true;
    simulation.submit_calls(20_000);
    simulation.run_for_milliseconds(20);
    simulation.reset_route(Some(NODES[0]));
    simulation.submit_calls(1);
    simulation.run_for_milliseconds(1);
    assert!(simulation.replies.last().unwrap().is_acknowledged());
    let resend_count = simulation.dispatcher.get_statistics().resend_count;
    assert!(resend_count <= 4096, "resend_count={resend_count}");
}

#[test]
fn close_is_withheld_until_earlier_calls_are_acknowledged() {
    let mut simulation = start_simulation();
    simulation.isolated_nodes.extend(NODES);
    simulation.submit_calls(2);
    let close = simulation.submit_operation(SessionOperation::Close, Timing::AfterAcks);
    simulation.run_for_milliseconds(3000);
    assert!(simulation.sent_frames.iter().all(|frame| !frame.1.contains(&SessionOperation::Close)));
    simulation.isolated_nodes.clear();
    simulation.run_for_milliseconds(5000);
    assert_each_call_ran_once_in_order(&simulation);
    assert!(close.is_acknowledged());
}

#[test]
fn deferred_request_shares_the_next_frame() {
    let mut simulation = start_simulation();
    let timing = Timing::WithNextRequest { max_delay: Duration::from_secs(1) };
    simulation.submit_operation(SessionOperation::KeepAlive, timing);
    simulation.run_for_milliseconds(500);
    simulation.submit_calls(1);
    simulation.run_for_milliseconds(1);
    assert!(matches!(&simulation.sent_frames[..], [(_, operations)] if operations.len() == 2));
}

#[test]
fn brief_authentication_failure_is_retried_and_a_lasting_one_is_reported() {
    let mut simulation = Simulation::new(0);
    simulation.is_token_revoked = true;
    simulation.submit_calls(1);
    simulation.run_for_milliseconds(500);
    simulation.is_token_revoked = false;
    simulation.run_for_milliseconds(5000);
    assert_each_call_ran_once_in_order(&simulation);

    simulation.is_token_revoked = true;
    NODES.into_iter().for_each(|node| simulation.break_connection(node));
    simulation.submit_calls(1);
    simulation.run_for_milliseconds(5000);
    let result = poll_reply(&simulation.replies[1]);
    assert!(matches!(result, Poll::Ready(Err(Error::Unauthenticated(_)))));
}

#[test]
fn keyed_message_is_withdrawn_only_if_no_other_attempt_can_arrive() {
    for is_resent in [false, true] {
        let mut simulation = start_simulation();
        simulation.isolated_nodes.extend(is_resent.then_some(NODES[0]));
        let operation = create_call(CommandId::Key("key".into()), create_value(0));
        let reply = simulation.submit_operation(operation, Timing::UnlessOverloaded);
        simulation.run_for_milliseconds(3000);
        match poll_reply(&reply) {
            Poll::Ready(Err(Error::Overloaded { .. })) if !is_resent => {}
            Poll::Pending if is_resent => assert!(simulation.sent_frames.len() > 2),
            result => panic!("is_resent={is_resent} has result={result:?}"),
        }
    }
}

#[test]
fn fewer_requests_are_in_flight_while_acknowledgements_are_slower_than_before() {
    let mut simulation = start_simulation();
    simulation.submit_calls(30_000);
    simulation.run_for_milliseconds(2);
    simulation.response_delay = Duration::from_millis(300);
    simulation.run_for_milliseconds(2700);
    let initial_count = simulation.admitted_values.len();
    simulation.run_for_milliseconds(300);
    assert!((1..2048).contains(&(simulation.admitted_values.len() - initial_count)));
    simulation.run_for_milliseconds(30_000);
    assert_each_call_ran_once_in_order(&simulation);
}

#[test]
fn idle_client_keeps_one_connection_to_a_node_that_answers() {
    let mut simulation = Simulation::new(0);
    let list_nodes = |simulation: &Simulation| {
        Vec::from_iter(simulation.dispatcher.connections.iter_connected_nodes())
    };
    simulation.run_for_milliseconds(5000);
    assert_eq!(list_nodes(&simulation), NODES[..1]);
    simulation.silent_nodes.extend(&NODES[..2]);
    simulation.break_connection(NODES[0]);
    simulation.run_for_milliseconds(5000);
    assert_eq!(list_nodes(&simulation), NODES[2..]);
    assert_eq!(simulation.dispatcher.get_next_deadline(), None);
}

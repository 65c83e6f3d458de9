//! Requests that arrive faster than their shard delivers them.

use vatwork_abi::{codec::Slot, services::UPGRADE};
use vatwork_kernel::KernelConfig;
use vatwork_types::{inspect::Query, request::*, session::*};

use crate::support::*;

fn submit_additions(client: &mut Client, counter: Slot, count: u64) -> Vec<u64> {
    (0..count).map(|_| client.submit_command(create_call(counter, "add", 1))).collect()
}

#[test]
fn burst_of_calls_is_delivered_in_order_without_inbox_writes() {
    let mut client = Client::new(1);
    let counter = client.spawn_service(1).root;
    client.run_until_idle();
    client.traffic = Traffic::default();
    for (total, request_id) in (1..).zip(submit_additions(&mut client, counter, 4000)) {
        assert_eq!(client.wait_for_response(request_id), Response::Settled(Ok(to_value(total))));
    }
    assert!(client.traffic.write_count < 4400, "write_count={}", client.traffic.write_count);
}

#[test]
fn flooding_session_is_refused_while_another_is_served_at_once() {
    let mut client = Client::new(1);
    let counter = client.spawn_service(1).root;
    let flood = submit_additions(&mut client, counter, 100_000);
    let request = ShardRequest::OpenSession {
        key: "other".into(),
        idle_timeout_s: 60,
        sheds_load: false,
        process: Default::default(),
        options: Default::default(),
    };
    let request_id = client.send_request(1, OPERATOR, request);
    client.run_round();

    let response = client.find_final_response(request_id);
    assert!(matches!(response, Some(Response::SessionOpened { .. })), "{response:?}");
    assert_eq!(client.find_final_response(flood[10_000]), None);
    let response = client.find_final_response(flood[99_999]);
    assert!(
        matches!(response, Some(Response::Refused(RequestError::Overloaded { .. }))),
        "{response:?}"
    );
}

#[test]
fn discard_overtakes_only_commands_that_it_cannot_affect() {
    for (has_fetch, queued_result_count) in [(false, 0), (true, 0), (false, 4000)] {
        let mut client = Client::new(1);
        let counter = client.spawn_service(1).root;
        let sequence = client.next_sequence;
        let expected = client.run_command(create_call(counter, "add", 1));
        let calls = submit_additions(&mut client, counter, 4000);
        let fetch = SessionOperation::Fetch(CommandId::Sequence(sequence + queued_result_count));
        let queued_fetch = has_fetch.then(|| client.send_operation(fetch.clone()));
        let range = sequence..sequence + 1 + queued_result_count;
        let response = client.run_operation(SessionOperation::DiscardResults(vec![range]));
        assert_eq!(response, Response::Done);

        let has_overtaken = client.find_final_response(calls[3000]).is_none();
        assert_eq!(has_overtaken, queued_result_count == 0);
        assert!(
            queued_fetch.is_none_or(|request_id| client.wait_for_response(request_id) == expected)
        );
        assert_eq!(client.run_operation(fetch), Response::Refused(RequestError::NoStoredResult));
    }
}

/// The fetch waits because its command is queued. That command then runs before the discard arrives.
#[test]
fn discard_does_not_overtake_a_queued_fetch() {
    let mut client = Client::new(1);
    let counter = client.spawn_service(1).root;
    let sequence = client.next_sequence + 1000;
    let calls = submit_additions(&mut client, counter, 4000);
    let fetch = client.send_operation(SessionOperation::Fetch(CommandId::Sequence(sequence)));
    let expected = client.wait_for_response(calls[1000]);
    assert_eq!(client.find_final_response(fetch), None);
    let range = sequence..sequence + 1;
    assert_eq!(client.run_operation(SessionOperation::DiscardResults(vec![range])), Response::Done);
    assert_eq!(client.wait_for_response(fetch), expected);
}

#[test]
fn refusals_do_not_displace_the_cheap_calls_of_a_client_that_never_backs_off() {
    let mut client = Client::new(1);
    let request = ShardRequest::OpenSession {
        key: "flood".into(),
        idle_timeout_s: 600,
        sheds_load: true,
        process: Default::default(),
        options: Default::default(),
    };
    let Response::SessionOpened { session, .. } = client.run_request(1, request) else {
        panic!("the session did not open");
    };
    (client.session, client.next_sequence) = (session, 1);
    let counter = client.spawn_service(1).root;
    let (mut free_count, mut delivered_counts) = (5000, Vec::new());
    // The first calls are a burst of 50 rounds of work, which has three times as long to drain.
    let drain_round_count = 150;
    for _ in 0..drain_round_count + 300 {
        submit_additions(&mut client, counter, free_count);
        let initial_count = client.get_statistics(1).message_count;
        client.responses.clear();
        client.run_round();
        client.advance_time(std::time::Duration::from_millis(4));
        free_count = client.responses.len() as u64;
        delivered_counts.push(client.get_statistics(1).message_count - initial_count);
    }
    assert!(client.get_statistics(1).overload_refusal_count > 0);
    let [before, after] = [100, drain_round_count + 240]
        .map(|start| delivered_counts[start..start + 60].iter().sum::<u64>());
    assert!(10 * after >= 9 * before, "before={before} after={after}");
}

#[test]
fn administration_is_served_although_calls_to_many_targets_fill_the_byte_budget() {
    let config = KernelConfig { queue_budget_bytes: 8 << 10, ..KernelConfig::default() };
    let mut client = Client::with_config(1, config);
    let services: Vec<_> = (0..100).map(|_| client.spawn_service(1)).collect();
    let calls = services.iter().map(|service| create_call(service.root, "add", 1));
    let flood: Vec<_> = calls.map(|call| client.submit_unordered_command(call)).collect();
    let query = client.send_request(1, OPERATOR, ShardRequest::Inspect(Query::Statistics));
    let upgrade = create_upgrade(client.service_module, ());
    let upgrade = client.submit_unordered_command(create_call(services[0].admin, UPGRADE, upgrade));
    let [last_call, query, upgrade] =
        [flood[99], query, upgrade].map(|id| client.wait_for_response(id));
    assert!(
        matches!(last_call, Response::Refused(RequestError::Overloaded { .. })),
        "{last_call:?}"
    );
    assert!(matches!(query, Response::Report(_)), "{query:?}");
    assert!(matches!(upgrade, Response::Settled(Ok(_))), "{upgrade:?}");
}

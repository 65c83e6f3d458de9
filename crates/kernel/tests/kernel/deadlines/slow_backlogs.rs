//! A timer waits for a backlog that advances, however long that takes.

use super::*;

/// Sets a timer of an escrow in shard 2, whose channel from shard 1 carries little in each round trip.
fn create_narrow_channel() -> Scenario {
    let config = KernelConfig { flow_credit_bytes: 4096, ..Default::default() };
    let mut client = Client::with_config(2, config);
    let manifest = create_manifest(&METHODS, &["record"], 1);
    let module = client.engine.register_module(manifest, run_recorder);
    let escrow = from_value(&client.try_spawn(2, module, ()).unwrap());
    let mut scenario = Scenario { client, module, escrow, components: Vec::new(), call_count: 0 };
    scenario.set_timer(Duration::from_millis(500));
    scenario
}

/// Runs for `duration_ms` with a round trip of 500 ms.
fn run_slow_rounds(client: &mut Client, duration_ms: u64) {
    for _ in 0..duration_ms / 250 {
        client.run_round();
        client.advance_time(Duration::from_millis(250));
    }
}

#[test]
fn timer_follows_a_message_whose_chunks_take_longer_than_the_stall_timeout() {
    let Scenario { mut client, escrow, .. } = create_narrow_channel();
    client.submit_command(create_call(escrow.root, "create", "x".repeat(1_000_000)));
    run_slow_rounds(&mut client, 6000);
    let statistics = client.get_statistics(2);
    assert_eq!((statistics.message_count, statistics.notification_count), (1, 0));
    client.run_until(|cluster| cluster.get_statistics(2).notification_count == 1);
    assert_eq!(client.get_statistics(2).message_count, 2);
}

#[test]
fn overdue_timer_waits_for_its_backlog_under_a_new_leader() {
    let mut scenario = create_narrow_channel();
    let sender = scenario.spawn_peer(1).root;
    scenario.call(sender, "send", (scenario.escrow.root, 0..400));
    run_slow_rounds(&mut scenario.client, 6000);
    scenario.client.broken_links.insert((1, 2));
    scenario.client.restart_leader(2);
    scenario.client.run_for(Duration::from_secs(2));
    scenario.client.broken_links.clear();
    scenario.assert_timer_follows(400);
}

#[test]
fn only_an_unordered_timer_passes_the_backlog_of_an_unreachable_shard_despite_failovers() {
    const UNORDERED: Label = 1000;
    let mut scenario = create_narrow_channel();
    let sender = scenario.spawn_peer(1).root;
    scenario.call(scenario.escrow.root, "set_unordered_timer", (UNORDERED, 7_000_000));
    scenario.call(sender, "send", (scenario.escrow.root, 0..400));
    run_slow_rounds(&mut scenario.client, 6000);
    scenario.client.broken_links.insert((1, 2));
    for _ in 0..5 {
        scenario.client.restart_leader(2);
        scenario.client.run_for(Duration::from_millis(1500));
    }
    let log = read_log(&mut scenario.client, scenario.escrow.root);
    assert_eq!(log.last(), Some(&UNORDERED.to_string()));
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels().last_chunk(), Some(&[399, TIMER]));
}

#[test]
fn timer_waits_for_the_longest_of_many_flow_queues_and_not_for_later_messages() {
    let mut scenario = create_narrow_channel();
    let senders = [1; 8].map(|shard| scenario.spawn_peer(shard).root);
    let root = scenario.escrow.root;
    scenario.client.broken_links.insert((1, 2));
    for (index, sender) in (0..).zip(senders) {
        scenario.call(sender, "send", (root, 0..20 + index));
    }
    scenario.client.run_for(Duration::from_secs(1));
    scenario.client.restart_leader(1);
    scenario.client.run_for(Duration::from_millis(10));
    let later_sender = scenario.spawn_peer(1).root;
    scenario.call(later_sender, "send", (root, 1000..1500));
    scenario.client.broken_links.clear();
    let labels = scenario.read_labels();
    let timer_index = labels.iter().position(|label| *label == TIMER).unwrap();
    assert!(labels[timer_index..].iter().all(|label| *label >= 1000), "{labels:?}");
    assert!(labels[timer_index..].contains(&1300), "{labels:?}");
    assert!(!scenario.client.audit_state().table_row_counts.contains_key("trailers"));
}

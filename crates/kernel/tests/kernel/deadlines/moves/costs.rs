//! What a move sends, and how many sequential commits its component is stopped for.

use super::*;

/// Returns a component of shard 2, whose module shard 3 has too.
fn create_cluster(shard_count: u32) -> (Client, Spawned) {
    let mut client = Client::new(shard_count);
    let [component, _] = [2, 3].map(|shard| client.spawn_service(shard));
    // A round is then one commit of each shard, however many steps the export takes.
    for shard in client.shards.values_mut() {
        shard.slice_budget.foreground = Duration::from_secs(1);
    }
    (client, component)
}

/// Returns the rounds of the pause, and the frames until the move is acknowledged.
fn measure_move(client: &mut Client, component: Spawned, shard: u32) -> (u64, u64) {
    client.run_until_idle_for(TREE_IDLE_TIME);
    let initial_frame_count = client.traffic.frame_count;
    let report = client.move_component(component.admin, shard).unwrap();
    client.run_until_idle();
    (
        report.pause_us / ROUND_TIME.as_micros() as u64,
        client.traffic.frame_count - initial_frame_count,
    )
}

#[test]
fn move_sends_nothing_outside_the_tree_and_pauses_for_three_commits() {
    let costs = [3, 80].map(|shard_count| {
        let (mut client, component) = create_cluster(shard_count);
        // A frame on a broken link would be repeated for ever, and the cluster would never be idle.
        let unrelated_links =
            (4..=shard_count).flat_map(|shard| (1..=3).map(move |peer| (peer, shard)));
        client.broken_links.extend(unrelated_links);
        [3, 2].map(|shard| measure_move(&mut client, component, shard))
    });
    // The hold of a host that is not the home reaches the session's shard through the home.
    assert_eq!(costs, [[(3, 14), (4, 15)]; 2]);
}

#[test]
fn frames_grow_with_the_members_of_the_tree_and_the_pause_does_not() {
    let costs = [10, 30].map(|member_count| {
        let (mut client, component) = create_cluster(80);
        for shard in 4..4 + member_count {
            let holder = client.spawn_service(shard).root;
            client.call_method::<()>(holder, "keep", component.root);
        }
        measure_move(&mut client, component, 3)
    });
    assert_eq!(costs, [(4, 84), (4, 224)]);
}

#[test]
fn flush_of_a_moved_component_needs_one_item_for_all_its_watches_in_a_former_host() {
    let item_counts = [1, 60].map(|call_count| {
        let mut scenario = Scenario::for_moves(4);
        let (escrow, hub) = (scenario.escrow, scenario.client.spawn_service(4));
        scenario.call(hub.admin, SUSPEND, ());
        for label in 0..call_count {
            scenario.call(escrow.root, "call_and_watch", (hub.root, label));
            scenario.call(escrow.root, "call_with_retry", hub.root);
        }
        scenario.client.move_component(escrow.admin, 3).unwrap();
        scenario.client.run_until_idle_for(TREE_IDLE_TIME);
        scenario.set_timer(Duration::from_millis(10));
        let mut item_count = 0;
        scenario.client.run_until(|cluster| {
            for (_, _, frame) in &cluster.frames {
                vatwork_kernel::edit_frame_items(frame, |items| item_count += items.len());
            }
            cluster.get_statistics(3).notification_count == 1
        });
        item_count
    });
    assert_eq!(item_counts[0], item_counts[1]);
}

const WAITER_COUNT: usize = 40;

/// What it takes until each waiter of a market has a contract's proof and rejection.
#[derive(Debug)]
struct TerminationCost {
    /// These two are of the market's shard, whose cache is empty.
    work_ns: u64,
    read_count: u64,
    /// These two are of all shards.
    item_count: usize,
    frame_bytes: usize,
}

/// A waiter has pending calls to the hub and to each contract, which it made in one of `homes`.
fn measure_termination(
    homes: Range<u32>,
    contract_count: usize,
    is_private: bool,
) -> TerminationCost {
    const MARKET_SHARD: u32 = 3;
    let mut scenario = Scenario::with_config(8, KernelConfig::default());
    let hub = scenario.spawn_peer(2);
    let contracts = Vec::from_iter((0..contract_count).map(|_| scenario.spawn_peer(MARKET_SHARD)));
    let waiters =
        Vec::from_iter(homes.cycle().take(WAITER_COUNT).map(|home| scenario.spawn_peer(home)));
    if !is_private {
        scenario.share_result(contracts[0]);
    }
    for callee in contracts.iter().chain([&hub]) {
        scenario.call(callee.admin, SUSPEND, ());
    }
    for waiter in &waiters {
        for callee in contracts.iter().flat_map(|contract| [contract, &hub]) {
            scenario.submit_call(waiter.root, "call_and_watch", (callee.root, RESULT));
        }
        scenario.watch_proof(*waiter, contracts[0]);
        scenario.client.move_component(waiter.admin, MARKET_SHARD).unwrap();
    }
    scenario.client.run_until_idle_for(TREE_IDLE_TIME);
    scenario.client.restart_leader(MARKET_SHARD);
    scenario.client.run_until_idle_for(TREE_IDLE_TIME);
    let read_totals = |cluster: &mut Cluster| {
        let Shard { kernel, state, .. } = cluster.get_shard(MARKET_SHARD);
        (kernel.get_estimated_work_ns(), state.read_count.get())
    };
    let (initial_work_ns, initial_read_count) = read_totals(&mut scenario.client);
    let arguments = TerminateArguments { reason: "test".into() };
    scenario.submit_call(contracts[0].admin, TERMINATE, arguments);
    let (mut item_count, mut frame_bytes) = (0, 0);
    scenario.client.run_until(|cluster| {
        for (_, _, frame) in &cluster.frames {
            frame_bytes += frame.len();
            vatwork_kernel::edit_frame_items(frame, |items| item_count += items.len());
        }
        cluster.get_statistics(MARKET_SHARD).notification_count == 2 * WAITER_COUNT as u64
    });
    let (work_ns, read_count) = read_totals(&mut scenario.client);
    let (work_ns, read_count) = (work_ns - initial_work_ns, read_count - initial_read_count);
    TerminationCost { work_ns, read_count, item_count, frame_bytes }
}

#[test]
fn termination_costs_the_shard_of_its_waiters_little_more_if_they_have_moved_there() {
    for is_private in [true, false] {
        let [unmoved, moved] = [3..4, 4..9].map(|homes| measure_termination(homes, 40, is_private));
        assert!(
            4 * moved.work_ns <= 5 * unmoved.work_ns
                && 4 * moved.read_count <= 5 * unmoved.read_count,
            "is_private={is_private} moved={moved:?} unmoved={unmoved:?}"
        );
    }
}

#[test]
fn frames_of_a_private_proof_do_not_grow_with_the_watches_of_moved_waiters() {
    let [few, many] = [2, 40].map(|contract_count| measure_termination(4..9, contract_count, true));
    assert!(4 * many.frame_bytes <= 5 * few.frame_bytes, "few={few:?} many={many:?}");
}

/// A flush takes two items, and four through a former host. The rejection comes through that host too, so it misses
/// the flush of the proof.
#[test]
fn shared_proof_takes_a_constant_number_of_items_for_each_waiter() {
    let [unmoved, moved] = [3..4, 4..9].map(|homes| measure_termination(homes, 10, false));
    assert!(
        unmoved.item_count <= 3 * WAITER_COUNT && moved.item_count <= 9 * WAITER_COUNT,
        "moved={moved:?} unmoved={unmoved:?}"
    );
}

/// The mover's message is the second of a promise's queue, and has a neighbour's messages around it.
#[test]
fn move_leaves_the_messages_of_other_senders_in_their_places() {
    let write_counts = [20, 900].map(|length| {
        let mut scenario = Scenario::for_moves(3);
        let [mover, neighbour, decider] = [2, 2, 2].map(|shard| scenario.spawn_peer(shard));
        let promise = scenario.create_promise(decider.root);
        let sends = [
            (neighbour, 0..1),
            (mover, RESULT..RESULT + 2),
            (neighbour, 1..length),
            (mover, RESULT + 2..RESULT + 3),
        ];
        for (sender, labels) in sends {
            scenario.call(sender.root, "send", (promise, labels));
        }
        scenario.client.run_until_idle();
        let previous_count = scenario.client.traffic.write_count;
        scenario.client.move_component(mover.admin, 3).unwrap();
        let write_count = scenario.client.traffic.write_count - previous_count;
        scenario.client.audit_state();
        scenario.call(decider.root, "resolve", scenario.escrow.root);
        let labels: (Vec<_>, Vec<_>) =
            scenario.read_labels().into_iter().partition(|label| *label < RESULT);
        assert_eq!(labels, (Vec::from_iter(0..length), Vec::from_iter(RESULT..RESULT + 3)));
        // The mover has no backlog left in its former host.
        scenario.client.move_component(mover.admin, 2).unwrap();
        scenario.client.move_component(mover.admin, 3).unwrap();
        assert_eq!(
            ["pipelined_messages", "pipelined_senders"].map(|table| scenario.count_rows(table)),
            [0, 0]
        );
        write_count
    });
    assert!(write_counts[1] < write_counts[0] + 50, "write_counts={write_counts:?}");
}

#[test]
fn credit_slows_a_moved_sender_whose_home_is_unreachable() {
    let queue_lengths = [false, true].map(|has_outage| {
        let config = KernelConfig { flow_credit_bytes: 50_000, ..Default::default() };
        let mut client = Client::with_config(4, config);
        let [sender, receiver] = [2, 4].map(|shard| client.spawn_service(shard));
        client.move_component(sender.admin, 3).unwrap();
        client.call_method::<()>(receiver.admin, SUSPEND, ());
        client.run_until_idle_for(TREE_IDLE_TIME);
        let links = [1, 3, 4].into_iter().flat_map(|shard| [(shard, 2), (2, shard)]);
        client.broken_links.extend(links.filter(|_| has_outage));
        for _ in 0..300 {
            client.submit_command(create_call(sender.root, "flood", (receiver.root, 20)));
            client.run_for(5 * ROUND_TIME);
        }
        client.get_statistics(4).queued_event_count
    });
    assert!(
        (1..2000).contains(&queue_lengths[0]) && queue_lengths[1] <= queue_lengths[0],
        "{queue_lengths:?}"
    );
}

//! What a move sends, and how many sequential commits its component is stopped for.

use super::*;

/// Returns the rounds of the pause, and the frames until the move is acknowledged.
fn measure_move(scenario: &mut Scenario, shard: u32) -> (u64, u64) {
    scenario.client.run_until_idle_for(TREE_IDLE_TIME);
    let initial_frame_count = scenario.client.traffic.frame_count;
    let report = scenario.client.move_component(scenario.escrow.admin, shard).unwrap();
    scenario.client.run_until_idle();
    (report.pause_us / ROUND_TIME.as_micros() as u64, scenario.client.traffic.frame_count - initial_frame_count)
}

#[test]
fn move_sends_nothing_outside_the_tree_and_pauses_for_three_commits() {
    let costs = [3, 80].map(|shard_count| {
        let mut scenario = Scenario::for_moves(shard_count);
        scenario.client.run_until_idle_for(TREE_IDLE_TIME);
        let unrelated_links = (4..=shard_count).flat_map(|shard| (1..=3).map(move |peer| (peer, shard)));
        scenario.client.broken_links.extend(unrelated_links);
        // A frame on a broken link would be repeated for ever, and the cluster would never be idle.
        [3, 2].map(|shard| measure_move(&mut scenario, shard))
    });
    assert_eq!(costs[0], costs[1]);
    assert_eq!(costs[0], [(3, 0), (4, 0)]);
}

#[test]
fn frames_grow_with_the_members_of_the_tree_and_the_pause_does_not() {
    let costs = [10, 30].map(|member_count| {
        let mut scenario = Scenario::for_moves(80);
        for shard in 4..4 + member_count {
            let holder = scenario.spawn_peer(shard).root;
            scenario.call(holder, "retry", (scenario.escrow.root, 0..1));
        }
        measure_move(&mut scenario, 3)
    });
    assert_eq!(costs, [(4, 0), (4, 0)]);
}

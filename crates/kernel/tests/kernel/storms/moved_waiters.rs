//! Storms whose waiters have moved away from the records of their promises.

use super::*;

const COMPONENT_COUNT: u64 = 64;
const CALL_COUNT: u64 = 150;
const MOVED_WAITER_COUNT: u64 = COMPONENT_COUNT * CALL_COUNT;

/// Each of the 8 homes has one component for each of the 8 hosts.
fn get_market_shard(component_index: u64) -> u32 {
    get_even_shard(component_index / 8)
}

/// Each component calls the hub from the first shard of its path, and then moves to the others.
fn create_storm<const N: usize>(list_path: impl Fn(u64) -> [u32; N]) -> Storm {
    let mut storm = Storm::new();
    let subscription = Subscription { hub: storm.hub.root, wait: Wait::Hold, retries: true };
    let waiters = Vec::from_iter(
        (0..COMPONENT_COUNT).map(|index| storm.spawn_component(list_path(index)[0])),
    );
    // The hub's resolvers alternate between the components.
    for _ in 0..CALL_COUNT / 5 {
        for waiter in &waiters {
            storm.client.submit_command(create_call(waiter.root, "subscribe", (subscription, 5)));
        }
        storm.client.run_for(10 * ROUND_TIME);
    }
    storm.client.run_until_idle();
    for (index, waiter) in (0..).zip(waiters) {
        for shards in list_path(index).windows(2).filter(|shards| shards[0] != shards[1]) {
            storm.client.move_component(waiter.admin, shards[1]).unwrap();
        }
    }
    storm.client.run_until_idle();
    storm
}

fn assert_each_waiter_has_retried_once(storm: &mut Storm) {
    storm.client.run_until_idle();
    let tables = storm.client.inspect_owner(storm.hub.root).tables;
    assert_eq!(tables.decided_promise_count, MOVED_WAITER_COUNT + 1);
    assert!(
        (1..=SHARD_COUNT).all(|shard| storm.client.get_statistics(shard).refused_item_count == 0)
    );
    storm.client.audit_state();
}

/// Returns the rounds, the frames to the hub, and the commits of all shards.
fn measure_storm(mut storm: Storm) -> [u64; 3] {
    storm.upgrade_hub();
    let (initial_commit_count, mut frame_count) = (storm.client.traffic.commit_count, 0);
    let round_count = storm.client.run_until(|cluster| {
        frame_count += cluster.frames.iter().filter(|frame| frame.1 == HUB_SHARD).count() as u64;
        cluster.get_statistics(HUB_SHARD).retry_count == MOVED_WAITER_COUNT
    });
    let commit_count = storm.client.traffic.commit_count - initial_commit_count;
    assert_each_waiter_has_retried_once(&mut storm);
    [round_count, frame_count, commit_count]
}

#[test]
fn moved_waiters_take_as_long_as_unmoved_ones_and_few_more_frames_and_commits() {
    let unmoved = measure_storm(create_storm(|index| [get_market_shard(index)]));
    let moved =
        measure_storm(create_storm(|index| [get_even_shard(index), get_market_shard(index)]));
    for (index, max_percent) in [110, 150, 130].into_iter().enumerate() {
        assert!(100 * moved[index] <= max_percent * unmoved[index], "{moved:?} {unmoved:?}");
    }
}

#[test]
fn foreground_traffic_neither_applies_relayed_rejections_nor_returns_their_credit() {
    const HOST: u32 = 3;
    let mut storm = create_storm(|index| [4 + index as u32 % 2, HOST]);
    let (caller, target) = (storm.spawn_component(4), storm.spawn_component(HOST));
    storm.client.get_shard(HOST).slice_budget.background = Duration::from_micros(100);
    storm.upgrade_hub();
    // Each call crosses a channel that carries relayed rejections.
    let subscription = Subscription { hub: target.root, wait: Wait::Hold, retries: false };
    for round_index in 0..200 {
        storm.client.submit_command(create_call(caller.root, "subscribe", (subscription, 1)));
        storm.client.run_round();
        let queued_count = storm.client.get_statistics(HOST).queued_event_count;
        assert!(queued_count <= 64, "round_index={round_index} queued_count={queued_count}");
    }
    let statistics = storm.client.get_statistics(HUB_SHARD);
    assert!(statistics.retry_count > 300, "{statistics:?}");
    assert!(statistics.upgrade_rejection_count < MOVED_WAITER_COUNT / 2, "{statistics:?}");

    // The relayed pages survive every leader.
    for shard in [HOST, 4, HUB_SHARD] {
        storm.client.restart_leader(shard);
        storm.client.audit_state();
        storm.client.run_for(20 * ROUND_TIME);
    }
    storm.client.get_shard(HOST).slice_budget.background = Duration::from_millis(5);
    assert_each_waiter_has_retried_once(&mut storm);
}

#[test]
fn unreachable_host_does_not_hold_waiters_that_have_moved_twice_to_others() {
    const UNREACHABLE_SHARD: u32 = 10;
    let mut storm = create_storm(|index| match index % 8 {
        0 => [3, 4, UNREACHABLE_SHARD],
        1 => [4, UNREACHABLE_SHARD, HUB_SHARD],
        offset => [3 + offset as u32 % 2, 5, 3 + offset as u32 % 7],
    });
    storm.client.broken_links.extend((1..SHARD_COUNT).map(|shard| (shard, UNREACHABLE_SHARD)));
    storm.upgrade_hub();
    let round_count = storm.wait_for_retries(MOVED_WAITER_COUNT / 8 * 7);
    assert!(round_count < 400, "round_count={round_count}");
    storm.client.audit_state();
    storm.client.broken_links.clear();
    assert_each_waiter_has_retried_once(&mut storm);
}

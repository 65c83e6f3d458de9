//! Sweeps that reject more promises than they write rows.

use std::time::Duration;

use vatwork_abi::services::*;
use vatwork_kernel::KernelConfig;
use vatwork_types::inspect::{Query, Report};

use crate::support::*;

const WAITER_SHARD_COUNT: u32 = 6;
const PROMISE_COUNT: u64 = 9600;

/// Returns once the hub, in shard 2, has switched. Its resolvers alternate between the other shards.
fn upgrade_hub() -> (Client, Spawned) {
    let mut client = Client::with_config(
        2 + WAITER_SHARD_COUNT,
        KernelConfig { sweep_step_delay: ROUND_TIME, ..KernelConfig::default() },
    );
    let (hub, module) = (client.spawn_service(2), client.service_module);
    let waiters =
        Vec::from_iter((3..3 + WAITER_SHARD_COUNT).map(|shard| client.spawn_service(shard).root));
    for (_, waiter) in (0..PROMISE_COUNT).step_by(40).zip(waiters.iter().cycle()) {
        let calls =
            Calls { target: hub.root, method: "subscribe".into(), count: 40, retry_count: 0 };
        client.call_method::<()>(*waiter, "call_many", calls);
    }
    client.run_until_idle();
    client.call_method::<UpgradeReport>(hub.admin, UPGRADE, create_upgrade(module, ()));
    (client, hub)
}

/// `busy_shard` receives frames but gets no slice for its deferred segments, as behind a long queue.
pub fn run_without_slices(cluster: &mut Cluster, busy_shard: u32, round_count: u32) {
    for _ in 0..round_count {
        std::mem::take(&mut cluster.frames)
            .into_iter()
            .for_each(|frame| cluster.deliver_frame(frame));
        for shard in Vec::from_iter(cluster.shards.keys().copied()) {
            match shard == busy_shard {
                true => cluster.seal_batch(shard),
                false => cluster.run_slice(shard),
            }
            while cluster.commit_batch(shard) {}
        }
        cluster.advance_time(ROUND_TIME);
    }
}

fn count_notifications(client: &Client) -> u64 {
    (3..3 + WAITER_SHARD_COUNT).map(|shard| client.get_statistics(shard).notification_count).sum()
}

#[test]
fn each_promise_is_rejected_once_across_crashes_and_a_termination() {
    for terminates in [false, true] {
        let (mut client, hub) = upgrade_hub();
        for crash_index in 0..8 {
            client.run_for(Duration::from_millis(5 + crash_index % 3));
            // The audit fails if a promise has both a resolver and a rejection in transit.
            client.audit_state();
            client.restart_leader(2);
            if terminates && crash_index == 3 {
                client.call_method::<()>(
                    hub.admin,
                    TERMINATE,
                    TerminateArguments { reason: "test".into() },
                );
            }
        }
        let notified_count = count_notifications(&client);
        assert!((1..PROMISE_COUNT).contains(&notified_count), "notified_count={notified_count}");
        client.run_until_idle();
        client.audit_state();
        assert_eq!(count_notifications(&client), PROMISE_COUNT);
        assert!(client.get_shard(2).state.rows.borrow().len() < 50);
    }
}

#[test]
fn rejected_promises_are_stored_but_not_listed_while_the_sweep_runs() {
    let (mut client, hub) = upgrade_hub();
    client.run_for(Duration::from_millis(50));
    let pending_count = client.inspect_owner(hub.root).summary.pending_rejection_count;
    assert!((100..PROMISE_COUNT - 1000).contains(&pending_count), "pending_count={pending_count}");
    assert!(client.get_shard(2).state.rows.borrow().len() as u64 > PROMISE_COUNT);

    let (mut after, mut listed_count) = (None, 0);
    while let Report::DecidedPromises(page) = client
        .query_owner(hub.root, |component| Query::DecidedPromises { component, after, limit: 1000 })
        && let Some(last) = page.last()
    {
        (after, listed_count) = (Some(last.resolver), listed_count + page.len() as u64);
    }
    let final_count = client.inspect_owner(hub.root).summary.pending_rejection_count;
    assert!((final_count..=pending_count).contains(&listed_count), "listed_count={listed_count}");
}

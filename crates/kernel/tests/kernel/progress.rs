//! The heads of the kernel's queues, from which the host detects stalls.

use std::{collections::BTreeMap, time::Duration};

use vatwork_abi::services::{TERMINATE, TerminateArguments};
use vatwork_types::{ShardId, progress::WorkQueue};

use crate::{rejections::run_without_slices, support::*};

/// The queues of `shard` whose head is the same before and after one of `step_count` steps.
fn find_stalled_queues(
    client: &mut Client,
    shard: u32,
    step_count: usize,
    mut run_step: impl FnMut(&mut Client),
) -> Vec<WorkQueue> {
    let sample_heads = |client: &mut Client| {
        BTreeMap::from_iter(client.get_shard(shard).kernel.sample_queue_heads())
    };
    let (mut heads, mut stalled_queues) = (sample_heads(client), Vec::new());
    for _ in 0..step_count {
        assert!(!heads.is_empty(), "the shard must have unfinished work throughout");
        run_step(client);
        let previous_heads = std::mem::replace(&mut heads, sample_heads(client));
        let stalls = heads.iter().filter(|(queue, head)| previous_heads.get(queue) == Some(head));
        stalled_queues.extend(stalls.map(|(queue, _)| *queue));
    }
    stalled_queues
}

#[test]
fn overloaded_shard_advances_until_it_gets_no_slices() {
    let mut client = Client::new(1);
    let counter = client.spawn_service(1).root;
    client.run_until_idle();
    assert_eq!(client.get_shard(1).kernel.sample_queue_heads().count(), 0);
    (0..20_000).for_each(|_| _ = client.submit_command(create_call(counter, "add", 1)));
    let stalled_queues = find_stalled_queues(&mut client, 1, 1, |_| {});
    assert_eq!(stalled_queues, [WorkQueue::Requests, WorkQueue::Deliveries]);
    assert_eq!(find_stalled_queues(&mut client, 1, 10, |client| client.run_round()), []);
}

#[test]
fn channel_is_stalled_while_either_direction_is_broken() {
    for link in [(1, 2), (2, 1)] {
        let mut client = Client::new(2);
        let counter = client.spawn_service(2).root;
        client.run_until_idle();
        client.broken_links.insert(link);
        client.submit_command(create_call(counter, "add", 1));
        client.run_round();
        let run_step = |client: &mut Client| client.run_for(Duration::from_millis(150));
        let stalled_queues = find_stalled_queues(&mut client, 1, 10, run_step);
        assert_eq!(stalled_queues, [WorkQueue::Channel(ShardId(2)); 10]);
        client.broken_links.clear();
        client.run_until_idle();
        assert_eq!(client.get_shard(1).kernel.sample_queue_heads().count(), 0);
    }
}

#[test]
fn channel_whose_receiver_defers_rejections_is_not_stalled() {
    let mut client = Client::new(3);
    let (hub, waiter) = (client.spawn_service(2), client.spawn_service(3).root);
    let calls = Calls { target: hub.root, method: "subscribe".into(), count: 1600, retry_count: 0 };
    client.call_method::<()>(waiter, "call_many", calls);
    client.run_until_idle();
    let arguments = TerminateArguments { reason: "test".into() };
    client.submit_command(create_call(hub.admin, TERMINATE, arguments));
    let run_step = |client: &mut Client| run_without_slices(client, 3, 1000);
    run_step(&mut client);
    assert_eq!(find_stalled_queues(&mut client, 2, 3, run_step), []);
}

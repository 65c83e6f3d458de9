//! Fairness, pacing, back-off, quotas and timers. All times are simulated.

use std::time::Duration;

use vatwork_abi::{codec::Slot, services::*};
use vatwork_kernel::KernelConfig;

use crate::{channels::read_log, rejections::run_without_slices, support::*};

fn count_call_rounds(client: &mut Client, target: Slot) -> u64 {
    let request_id = client.submit_command(create_call(target, "add", 0));
    client.run_until(|cluster| cluster.find_final_response(request_id).is_some())
}

fn subscribe_waiters(client: &mut Client, hub: Slot, waiter_count: u32, count: u64) {
    for index in 0..waiter_count {
        let waiter = client.spawn_service(2 + index % 8).root;
        client.call_method::<()>(
            waiter,
            "call_many",
            Calls { target: hub, method: "subscribe".into(), count, retry_count: 1 },
        );
    }
    client.run_until_idle();
}

#[test]
fn each_upgrade_costs_one_rejection_and_one_retry_and_keeps_the_queue_short() {
    let mut client = Client::new(9);
    let (hub, module) = (client.spawn_service(1), client.service_module);
    subscribe_waiters(&mut client, hub.root, 100, 100);
    for upgrade_count in 1..=4 {
        client.call_method::<UpgradeReport>(hub.admin, UPGRADE, create_upgrade(module, ()));
        client.run_until(|cluster| {
            assert!(cluster.get_statistics(1).queued_event_count < 2000);
            cluster.get_statistics(1).pending_sweep_count == 0
        });
        client.run_until_idle();
        let statistics = client.get_statistics(1);
        assert_eq!(
            [statistics.upgrade_rejection_count, statistics.retry_count],
            [upgrade_count * 10_000; 2]
        );
    }
    assert_eq!(client.inspect_owner(hub.root).tables.decided_promise_count, 10_000);
    assert!((2..=9).all(|shard| client.get_statistics(shard).delayed_rejection_count == 0));
}

#[test]
fn ordinary_call_overtakes_a_retry_flood_from_many_senders() {
    let mut client = Client::new(9);
    let (hub, module) = (client.spawn_service(1), client.service_module);
    subscribe_waiters(&mut client, hub.root, 2000, 10);
    client.call_method::<UpgradeReport>(hub.admin, UPGRADE, create_upgrade(module, ()));
    // Otherwise the hub serves the retries too fast for a flood to form.
    client.call_method::<()>(hub.admin, SUSPEND, ());
    client.run_until(|cluster| cluster.get_statistics(1).queued_event_count > 5000);
    client.call_method::<()>(hub.admin, RESUME, ());
    assert_eq!(count_call_rounds(&mut client, hub.root), 1);
    assert!(client.get_statistics(1).queued_event_count > 4000);
}

#[test]
fn deferred_retries_survive_a_crash_and_precede_their_senders_next_call() {
    let mut client = Client::new(2);
    let (hub, waiter) = (client.spawn_service(1), client.spawn_service(2).root);
    let calls = Calls { target: hub.root, method: "subscribe".into(), count: 20, retry_count: 1 };
    client.call_method::<()>(waiter, "call_many", calls);
    client.run_until_idle();
    let upgrade = create_upgrade(client.service_module, ());
    client.call_method::<UpgradeReport>(hub.admin, UPGRADE, upgrade);
    client.run_slice(1);
    run_without_slices(&mut client, 1, 20);
    assert_eq!(client.get_statistics(2).notification_count, 20);
    assert_eq!(client.get_statistics(1).retry_count, 0);

    client.restart_leader(1);
    client.submit_command(create_call(waiter, "flood", (hub.root, 1)));
    client.run_until(|cluster| {
        let statistics = cluster.get_statistics(1);
        statistics.message_count > statistics.retry_count
    });
    assert_eq!(client.get_statistics(1).retry_count, 20);
}

#[test]
fn one_senders_flood_does_not_delay_another_sender() {
    let mut client = Client::new(1);
    let [flooder, target] = [1, 1].map(|shard| client.spawn_service(shard).root);
    client.call_method::<()>(flooder, "flood", (target, 4000));
    // The target first gets the time that it spent waiting for the flooder's long step.
    client.run_round();
    assert_eq!(count_call_rounds(&mut client, target), 1);
    assert!(client.get_statistics(1).queued_event_count > 3000);
}

#[test]
fn long_deliveries_delay_only_their_own_components() {
    let mut client = Client::with_config(
        1,
        KernelConfig { max_yielded_execution_count: 2, ..Default::default() },
    );
    let [bystander, spinners @ ..] = [1; 5].map(|shard| client.spawn_service(shard).root);
    let request_ids =
        spinners.map(|spinner| client.submit_command(create_call(spinner, "spin", 100)));
    client.run_for(Duration::from_millis(5));
    assert!(count_call_rounds(&mut client, bystander) <= 2);
    assert!(request_ids.iter().all(|request_id| client.find_final_response(*request_id).is_none()));
    client.run_until_idle();
    assert!(request_ids.iter().all(|request_id| client.find_final_response(*request_id).is_some()));
}

#[test]
fn long_delivery_is_not_starved_by_a_component_that_always_has_another() {
    let config = KernelConfig { max_yielded_execution_count: 1, ..Default::default() };
    let mut client = Client::with_config(1, config);
    let [busy, other] = [1, 1].map(|shard| client.spawn_service(shard).root);
    let request_ids = [0; 20].map(|_| client.submit_command(create_call(busy, "spin", 30)));
    client.run_round();
    client.call_method::<()>(other, "spin", 5);
    assert!(client.find_final_response(request_ids[1]).is_none());
}

#[test]
fn endless_and_multiplying_retries_slow_to_one_for_each_maximum_backoff() {
    for retry_count in [1, 2] {
        let mut client = Client::with_config(
            2,
            KernelConfig { max_rejection_backoff: Duration::from_millis(20), ..Default::default() },
        );
        let [caller, target] = [1, 2].map(|shard| client.spawn_service(shard).root);
        client.call_method::<()>(
            caller,
            "call_many",
            Calls { target, method: "fail".into(), count: 1, retry_count },
        );
        client.run_for(Duration::from_secs(3));
        let initial_count = client.get_statistics(2).message_count;
        client.run_for(Duration::from_secs(2));
        let rejection_count =
            (client.get_statistics(2).message_count - initial_count) / retry_count;
        assert!((80..=101).contains(&rejection_count), "rejection_count={rejection_count}");
    }
}

#[test]
fn backoffs_of_independent_calls_do_not_add_up_even_after_a_failover() {
    const CALL_COUNT: u64 = 200;
    let mut client = Client::new(2);
    let [caller, target] = [1, 2].map(|shard| client.spawn_service(shard).root);
    let calls = Calls { target, method: "fail".into(), count: CALL_COUNT, retry_count: 1 };
    client.call_method::<()>(caller, "call_many", calls);
    for _ in 0..3 {
        client.run_for(Duration::from_secs(2));
        let initial_count = client.get_statistics(2).message_count;
        client.run_for(Duration::from_secs(3));
        let retry_count = client.get_statistics(2).message_count - initial_count;
        assert!(
            (2 * CALL_COUNT..=3 * CALL_COUNT).contains(&retry_count),
            "retry_count={retry_count}"
        );
        client.restart_leader(1);
    }
}

#[test]
fn more_timers_than_fit_in_memory_fire_once_in_order_across_a_crash() {
    let mut client = Client::new(1);
    let component = client.spawn_service(1).root;
    let mut delays: Vec<u64> = (0..6000).map(|index| 50_000 + index * 7919 % 6000 * 100).collect();
    client.call_method::<()>(component, "set_timers", &delays);
    client.run_for(Duration::from_millis(620));
    client.restart_leader(1);
    client.run_until_idle();
    delays.sort_unstable();
    // The log keeps the last 1,024 records.
    let expected: Vec<_> = delays[6000 - 1024..].iter().map(u64::to_string).collect();
    assert_eq!(read_log(&mut client, component), expected);
    assert_eq!(client.inspect_owner(component).tables.timer_count, 0);
}

#[test]
fn due_timers_of_one_component_do_not_hold_the_timer_of_another() {
    const BATCH_LENGTH: usize = 20_000;
    let mut client = Client::new(1);
    let [busy, bystander] = [1, 1].map(|shard| client.spawn_service(shard).root);
    let due_time = client.now.monotonic + Duration::from_secs(5);
    let get_delay_us =
        |client: &Client| due_time.duration_since(client.now.monotonic).as_micros() as u64;
    for _ in 0..5 {
        client.call_method::<()>(busy, "set_timers", vec![get_delay_us(&client); BATCH_LENGTH]);
    }
    client.call_method::<()>(bystander, "set_timers", vec![get_delay_us(&client) + 10_000]);
    let duration = Duration::from_micros(get_delay_us(&client) + 20_000);
    client.run_for(duration);
    assert_eq!(read_log(&mut client, bystander).len(), 1);
    assert!(client.inspect_owner(busy).tables.timer_count > 4 * BATCH_LENGTH as u64);
}

//! An upgrade's rejections and their retries, and the fan-out of one promise. All times are simulated.

mod moved_waiters;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_kernel::KernelConfig;

use crate::{channels::read_log, support::*};

const HUB_SHARD: u32 = 2;
/// The hub's shard and those of the waiters. The session is in shard 1.
const SHARD_COUNT: u32 = 10;
const WAITER_COUNT: u64 = 24_000;
const WAITERS_PER_COMPONENT: u64 = 200;
const RETRY_WINDOW_LENGTH: u64 = 8192;
const METHODS: [&str; 6] = ["wait", "subscribe", "resolve", "set_timer", "loop", "start_loops"];
const HANDLERS: [&str; 2] = ["settled", "fired"];

/// How the hub keeps a call open.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Wait {
    /// It stores the call's resolver.
    Hold,
    /// The call's result follows the hub's shared promise.
    Follow,
    /// It returns the shared promise, and the waiter watches that.
    Share,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Subscription {
    hub: Slot,
    wait: Wait,
    retries: bool,
}

#[derive(Serialize, Deserialize)]
struct State {
    resolvers: Slot,
    shared_promise: Slot,
    shared_resolver: Slot,
}

fn watch_promise(guest: &mut Guest, promise: LocalName, context: Record) -> GuestResult<()> {
    let (promises, handler) = (vec![promise], "settled".into());
    guest.run_syscall(Syscall::Watch { promises, handler, context }).map(drop)
}

fn call_hub(guest: &mut Guest, subscription: Subscription) -> GuestResult<()> {
    let promise = guest.obtain_name(Syscall::Send {
        target: subscription.hub.0,
        method: "wait".into(),
        arguments: to_value(subscription.wait),
        reply: ReplyMode::Promise,
    })?;
    watch_promise(guest, promise, to_record(subscription))
}

fn keep_call_open(guest: &mut Guest, state: &State, wait: Wait) -> GuestResult<Value> {
    if wait == Wait::Share {
        return Ok(to_value([state.shared_promise]));
    }
    let resolver = guest.obtain_name(Syscall::TakeResolver)?;
    guest.run_syscall(match wait {
        Wait::Hold => Syscall::PutEntry {
            collection: state.resolvers.0,
            key: [resolver.epoch, resolver.counter].map(u64::to_be_bytes).concat().into(),
            record: to_record(Slot(resolver)),
        },
        _ => Syscall::Resolve {
            resolver,
            resolution: Resolution::Follow { promise: state.shared_promise.0 },
        },
    })?;
    Ok(Value::null())
}

/// Keeps one message in the component's foreground lane until it terminates.
fn send_loop(guest: &mut Guest) -> GuestResult<()> {
    let (target, method, arguments) = (guest.root, "loop".into(), Value::null());
    guest
        .run_syscall(Syscall::Send { target, method, arguments, reply: ReplyMode::OneWay })
        .map(drop)
}

fn run_method(
    guest: &mut Guest,
    method: &str,
    state: State,
    arguments: Value,
) -> GuestResult<Value> {
    match method {
        "wait" => return keep_call_open(guest, &state, from_value(&arguments)),
        "subscribe" => {
            let (subscription, count): (Subscription, u64) = from_value(&arguments);
            (0..count).try_for_each(|_| call_hub(guest, subscription))?;
        }
        "resolve" => {
            let (resolver, resolution) =
                (state.shared_resolver.0, Resolution::Fulfill(Value::null()));
            guest.run_syscall(Syscall::Resolve { resolver, resolution })?;
        }
        "set_timer" => {
            let (handler, context) = ("fired".into(), to_record(()));
            guest.run_syscall(Syscall::SetTimer { delay_us: 0, handler, context })?;
        }
        "start_loops" => (0..from_value::<u64>(&arguments)).try_for_each(|_| send_loop(guest))?,
        _ => send_loop(guest)?,
    }
    Ok(Value::null())
}

fn run_guest(guest: &mut Guest, event: Event) -> GuestResult {
    match event {
        Event::Start { .. } => {
            let (durability, schema) = (Durability::Transient, Some("entry".into()));
            let resolvers =
                Slot(guest.obtain_name(Syscall::CreateCollection { durability, schema })?);
            let (promise, resolver) = create_promise(guest)?;
            let (shared_promise, shared_resolver) = (Slot(promise), Slot(resolver));
            guest.write_root(State { resolvers, shared_promise, shared_resolver })?;
        }
        Event::Message { method, record, arguments, .. } => {
            return run_method(guest, &method, from_value(&record.value), arguments)
                .map(Completion::Return);
        }
        Event::Notification { handler, .. } if handler == "fired" => {
            guest.run_syscall(Syscall::Log { level: LogLevel::Info, message: handler })?;
        }
        Event::Notification { context, outcomes, .. } => {
            let subscription: Subscription = from_value(&context.value);
            match &outcomes[0] {
                Ok(value) if !value.slots.is_empty() => {
                    watch_promise(guest, value.slots[0], context)?
                }
                Err(Rejection { reason: Reason::Upgraded { .. }, .. }) if subscription.retries => {
                    call_hub(guest, subscription)?
                }
                _ => {}
            }
        }
        Event::Migration { .. } => unreachable!("no test migrates"),
    }
    Ok(Completion::Return(Value::null()))
}

struct Storm {
    client: Client,
    module: ModuleHash,
    hub: Spawned,
}

fn get_even_shard(component_index: u64) -> u32 {
    HUB_SHARD + 1 + component_index as u32 % (SHARD_COUNT - HUB_SHARD)
}

impl Storm {
    fn new() -> Self {
        let mut client = Client::new(SHARD_COUNT);
        let manifest = create_manifest(&METHODS, &HANDLERS, 1);
        let module = client.engine.register_module(manifest, run_guest);
        let hub = from_value(&client.try_spawn(HUB_SHARD, module, ()).unwrap());
        Self { client, module, hub }
    }

    fn with_waiters(wait: Wait, retries: bool, select_shard: impl Fn(u64) -> u32) -> Self {
        let mut storm = Self::new();
        let subscription = Subscription { hub: storm.hub.root, wait, retries };
        for index in 0..WAITER_COUNT / WAITERS_PER_COMPONENT {
            storm.add_waiters(select_shard(index), subscription, WAITERS_PER_COMPONENT);
        }
        storm.client.run_until_idle();
        storm
    }

    fn spawn_component(&mut self, shard: u32) -> Spawned {
        from_value(&self.client.try_spawn(shard, self.module, ()).unwrap())
    }

    fn add_waiters(&mut self, shard: u32, subscription: Subscription, count: u64) -> Slot {
        let component = self.spawn_component(shard).root;
        self.client.call_method::<()>(component, "subscribe", (subscription, count));
        component
    }

    fn upgrade_hub(&mut self) {
        let upgrade = create_upgrade(self.module, ());
        self.client.call_method::<UpgradeReport>(self.hub.admin, UPGRADE, upgrade);
    }

    /// Returns the number of rounds that it took.
    fn wait_for_retries(&mut self, retry_count: u64) -> u64 {
        self.client
            .run_until(|cluster| cluster.get_statistics(HUB_SHARD).retry_count >= retry_count)
    }

    /// Upgrades the hub, and returns the rounds until every waiter has retried exactly once.
    fn measure_recovery(mut self) -> u64 {
        self.upgrade_hub();
        let round_count = self.wait_for_retries(WAITER_COUNT);
        self.client.run_until_idle();
        assert_eq!(self.client.get_statistics(HUB_SHARD).retry_count, WAITER_COUNT);
        self.client.audit_state();
        round_count
    }

    fn count_remote_notifications(&self) -> u64 {
        (HUB_SHARD + 1..=SHARD_COUNT)
            .map(|shard| self.client.get_statistics(shard).notification_count)
            .sum()
    }

    fn count_call_rounds(&mut self, target: Slot, method: &str, arguments: impl Serialize) -> u64 {
        let request_id = self.client.submit_command(create_call(target, method, arguments));
        self.client.run_until(|cluster| cluster.find_final_response(request_id).is_some())
    }
}

#[test]
fn skewed_waiters_recover_as_fast_as_their_busiest_shard_delivers() {
    let measure_recovery = |select_shard: fn(u64) -> u32| {
        Storm::with_waiters(Wait::Hold, true, select_shard).measure_recovery()
    };
    let round_counts = [
        measure_recovery(get_even_shard),
        measure_recovery(|index| if index % 10 == 0 { get_even_shard(index / 10) } else { 3 }),
        measure_recovery(
            |index| if index % 4 == 0 { HUB_SHARD } else { get_even_shard(index / 2) },
        ),
    ];
    // A rejection costs its waiter's shard more than its retry costs the hub.
    assert!(round_counts.iter().all(|count| *count < 2 * round_counts[0]), "{round_counts:?}");
}

#[test]
fn waiters_that_share_a_promise_recover_as_fast_as_those_with_their_own() {
    let round_counts = [Wait::Hold, Wait::Follow, Wait::Share]
        .map(|wait| Storm::with_waiters(wait, true, get_even_shard).measure_recovery());
    assert!(round_counts.iter().all(|count| *count < round_counts[0] * 5 / 4), "{round_counts:?}");
}

#[test]
fn second_upgrade_during_a_storm_costs_only_the_repeated_retries() {
    let mut storm = Storm::with_waiters(Wait::Hold, true, get_even_shard);
    storm.upgrade_hub();
    let first_round_count = storm.wait_for_retries(WAITER_COUNT / 2);
    storm.upgrade_hub();
    let repeated_count = storm.client.inspect_owner(storm.hub.root).summary.pending_rejection_count;
    assert!(repeated_count > WAITER_COUNT / 2, "repeated_count={repeated_count}");
    let second_round_count = storm.client.run_until(|cluster| {
        let statistics = cluster.get_statistics(HUB_SHARD);
        // Each upgrade also rejects the shared promise.
        statistics.retry_count + 2 == statistics.upgrade_rejection_count
    });
    storm.client.run_until_idle();
    assert_eq!(
        storm.client.inspect_owner(storm.hub.root).tables.decided_promise_count,
        WAITER_COUNT + 1
    );
    assert!(
        (1..=SHARD_COUNT)
            .all(|shard| storm.client.get_statistics(shard).delayed_rejection_count == 0)
    );
    // Half of the waiters retry before the second upgrade, and all of them after it.
    assert!(second_round_count < first_round_count * 5 / 2, "round_count={second_round_count}");
}

#[test]
fn unserved_retries_stay_within_the_window_and_are_not_stored() {
    for wait in [Wait::Hold, Wait::Follow] {
        let mut storm = Storm::with_waiters(wait, true, get_even_shard);
        storm.upgrade_hub();
        while storm.client.get_statistics(HUB_SHARD).retry_count < WAITER_COUNT {
            storm.client.run_round();
            let statistics = storm.client.get_statistics(HUB_SHARD);
            let unserved_count = storm.count_remote_notifications() - statistics.retry_count;
            assert!(
                unserved_count <= RETRY_WINDOW_LENGTH / 2 * 3,
                "unserved_count={unserved_count}"
            );
            assert!(statistics.queued_event_count <= 16, "{statistics:?}");
        }
    }
}

#[test]
fn storm_keeps_only_as_many_rejections_outstanding_as_keep_the_hub_busy() {
    let mut storm = Storm::with_waiters(Wait::Hold, true, get_even_shard);
    storm.upgrade_hub();
    storm.client.run_until(|cluster| {
        let statistics = cluster.get_statistics(HUB_SHARD);
        let outstanding_count = statistics.upgrade_rejection_count - statistics.retry_count;
        assert!(outstanding_count <= RETRY_WINDOW_LENGTH / 8, "count={outstanding_count}");
        statistics.retry_count == WAITER_COUNT
    });
}

#[test]
fn rejections_are_queued_no_faster_than_a_shard_with_short_slices_delivers_them() {
    for (wait, shard) in [(Wait::Hold, 3), (Wait::Share, 3), (Wait::Hold, HUB_SHARD)] {
        let mut storm = Storm::new();
        storm.add_waiters(shard, Subscription { hub: storm.hub.root, wait, retries: false }, 4000);
        storm.client.run_until_idle();
        storm.client.get_shard(shard).slice_budget.background = Duration::from_micros(100);
        let notification_count = storm.client.get_statistics(shard).notification_count + 4000;
        storm.upgrade_hub();
        storm.client.run_until(|cluster| {
            let statistics = cluster.get_statistics(shard);
            assert!(statistics.queued_event_count <= 256, "wait={wait:?} {statistics:?}");
            statistics.notification_count == notification_count
        });
    }
}

#[test]
fn foreground_traffic_neither_applies_a_slow_shards_rejections_nor_returns_their_credit() {
    for wait in [Wait::Hold, Wait::Follow] {
        let mut storm = Storm::with_waiters(wait, true, |_| 3);
        let (caller, target) = (storm.spawn_component(HUB_SHARD), storm.spawn_component(3));
        storm.client.get_shard(3).slice_budget.background = Duration::from_micros(100);
        storm.upgrade_hub();
        // Each call crosses the channel that carries the rejections.
        let subscription = Subscription { hub: target.root, wait: Wait::Hold, retries: false };
        for round_index in 0..600 {
            storm.client.submit_command(create_call(caller.root, "subscribe", (subscription, 1)));
            storm.client.run_round();
            let queued_count = storm.client.get_statistics(3).queued_event_count;
            assert!(queued_count <= 64, "{wait:?} {round_index} queued_count={queued_count}");
        }
        let (sent_count, delivered_count) = (
            storm.client.get_statistics(HUB_SHARD).upgrade_rejection_count,
            storm.count_remote_notifications(),
        );
        assert!(delivered_count > 1000, "delivered_count={delivered_count}");
        assert!(
            sent_count <= delivered_count + RETRY_WINDOW_LENGTH + 64,
            "sent_count={sent_count}"
        );

        // The queued pages survive both leaders.
        for shard in [3, HUB_SHARD] {
            storm.client.restart_leader(shard);
            storm.client.audit_state();
        }
        storm.client.get_shard(3).slice_budget.background = Duration::from_millis(5);
        storm.client.run_until_idle();
        let tables = storm.client.inspect_owner(storm.hub.root).tables;
        assert!(wait == Wait::Follow || tables.decided_promise_count == WAITER_COUNT + 1);
        storm.client.audit_state();
    }
}

#[test]
fn retries_that_yield_or_trap_as_they_arrive_are_each_delivered_once() {
    let mut client = Client::new(2);
    let manifest = create_manifest(&["subscribe"], &[], 1);
    let module = client.engine.register_module(manifest, |guest, event| {
        match event {
            Event::Start { .. } => guest.write_root((0, Vec::<Slot>::new()))?,
            Event::Message { record, .. } => {
                let (count, mut resolvers): (u64, Vec<Slot>) = from_value(&record.value);
                if count % 5 == 2 {
                    guest.yield_thread()?;
                }
                if count == 30 && guest.incarnation == 2 {
                    return Err(Interrupt::Trap("requested".into()));
                }
                resolvers.push(Slot(guest.obtain_name(Syscall::TakeResolver)?));
                guest.write_root((count + 1, resolvers))?;
            }
            _ => {}
        }
        Ok(Completion::Return(Value::null()))
    });
    let hub: Spawned = from_value(&client.try_spawn(1, module, ()).unwrap());
    let waiter = client.spawn_service(2).root;
    let calls = Calls { target: hub.root, method: "subscribe".into(), count: 31, retry_count: 1 };
    client.call_method::<()>(waiter, "call_many", calls);
    client.run_until_idle();
    client.call_method::<UpgradeReport>(hub.admin, UPGRADE, create_upgrade(module, ()));
    client.run_until(|cluster| cluster.get_statistics(1).trap_count == 1);
    assert_eq!(client.get_statistics(1).retry_count, 31);
    assert_eq!(client.inspect_owner(hub.root).tables.decided_promise_count, 30);
    client.audit_state();
}

#[test]
fn retries_that_yield_finish_while_another_component_competes_for_the_execution_slot() {
    const RETRY_COUNT: u64 = 100;
    let yield_counts = [1, 2, 5];
    for (event_count, yield_count) in
        (1..4).flat_map(|event_count| yield_counts.map(|yield_count| (event_count, yield_count)))
    {
        let config = KernelConfig {
            max_yielded_execution_count: 1,
            max_slice_event_count: event_count,
            sweep_step_row_count: 1,
            sweep_step_delay: ROUND_TIME,
            ..KernelConfig::default()
        };
        let mut client = Client::with_config(2, config);
        let module = client.engine.register_module(create_service_manifest(1), |guest, event| {
            if matches!(event, Event::Message { .. }) && guest.incarnation == 2 {
                guest.yield_thread()?;
            }
            run_service(guest, event)
        });
        let hub: Spawned = from_value(&client.try_spawn(1, module, ()).unwrap());
        let competitor = client.spawn_service(1).root;
        for _ in 0..RETRY_COUNT {
            let waiter = client.spawn_service(2).root;
            let method = "subscribe".into();
            let calls = Calls { target: hub.root, method, count: 1, retry_count: 1 };
            client.call_method::<()>(waiter, "call_many", calls);
        }
        client.run_until_idle();
        client.call_method::<UpgradeReport>(hub.admin, UPGRADE, create_upgrade(module, ()));
        // Delivered notifications let deferred retries be applied while earlier ones wait.
        let delays_us = Vec::from_iter((0..200).map(|index| index * 2000));
        client.submit_command(create_call(competitor, "set_timers", delays_us));
        for _ in 0..RETRY_COUNT {
            client.submit_command(create_call(competitor, "spin", yield_count));
        }
        client.run_until_idle();
        let statistics = client.get_statistics(1);
        assert_eq!(
            (statistics.retry_count, statistics.queued_event_count),
            (RETRY_COUNT, 0),
            "event_count={event_count} yield_count={yield_count}"
        );
    }
}

#[test]
fn retry_that_suspends_or_terminates_its_target_as_it_arrives_loses_no_retry() {
    const RETRY_COUNT: u64 = 40;
    for is_exit in [false, true] {
        let mut storm = Storm::new();
        let manifest =
            Manifest { on_trap: TrapPolicy::Suspend, ..create_manifest(&METHODS, &HANDLERS, 1) };
        let module = storm.client.engine.register_module(manifest, move |guest, event| {
            match (&event, is_exit) {
                (Event::Message { .. }, false) => return Err(Interrupt::Trap("requested".into())),
                (Event::Message { .. }, true) => {
                    guest.run_syscall(Syscall::Exit { reason: "finished".into() })?;
                }
                _ => {}
            }
            run_guest(guest, event)
        });
        let subscription = Subscription { hub: storm.hub.root, wait: Wait::Hold, retries: true };
        storm.add_waiters(3, subscription, RETRY_COUNT);
        storm.client.run_until_idle();
        let upgrade = create_upgrade(module, ());
        storm.client.call_method::<UpgradeReport>(storm.hub.admin, UPGRADE, upgrade);
        storm.wait_for_retries(1);
        storm.client.restart_leader(HUB_SHARD);
        storm.client.run_until_idle();
        if is_exit {
            // Each call is rejected for the upgrade, and its retry for the termination.
            assert_eq!(storm.count_remote_notifications(), 2 * RETRY_COUNT);
        } else {
            assert_eq!(storm.client.get_statistics(HUB_SHARD).queued_event_count, RETRY_COUNT);
            storm.upgrade_hub();
            storm.client.run_until_idle();
            let tables = storm.client.inspect_owner(storm.hub.root).tables;
            assert_eq!(tables.decided_promise_count, RETRY_COUNT + 1);
        }
        storm.client.audit_state();
    }
}

#[test]
fn waiters_that_do_not_retry_and_those_of_a_suspended_hub_are_all_told() {
    for retries in [false, true] {
        let mut storm = Storm::with_waiters(Wait::Hold, retries, get_even_shard);
        storm.upgrade_hub();
        storm.client.call_method::<()>(storm.hub.admin, SUSPEND, ());
        storm.client.run_for(Duration::from_millis(400));
        assert_eq!(storm.count_remote_notifications(), WAITER_COUNT);
    }
}

#[test]
fn long_inbox_and_unrelated_retries_do_not_hold_waiters_that_do_not_retry() {
    let mut storm = Storm::with_waiters(Wait::Hold, false, get_even_shard);
    let caller = storm.client.spawn_service(1).root;
    storm.client.call_method::<()>(storm.hub.root, "start_loops", RETRY_WINDOW_LENGTH);
    storm.upgrade_hub();
    for _ in 0..40 {
        let (target, method) = (storm.hub.root, "missing".into());
        let calls = Calls { target, method, count: 1, retry_count: 1 };
        storm.client.submit_command(create_call(caller, "call_many", calls));
        storm.client.run_for(Duration::from_millis(10));
    }
    assert_eq!(storm.count_remote_notifications(), WAITER_COUNT);
}

#[test]
fn unreachable_shard_does_not_hold_the_rejections_of_the_others() {
    let even_round_count = Storm::with_waiters(Wait::Hold, true, get_even_shard).measure_recovery();
    for wait in [Wait::Hold, Wait::Follow] {
        // Shard 3 has half of the waiters, and comes first among the destinations.
        let select_shard =
            |index: u64| if index.is_multiple_of(2) { 3 } else { 4 + index as u32 % 7 };
        let mut storm = Storm::with_waiters(wait, true, select_shard);
        storm.client.broken_links.insert((HUB_SHARD, 3));
        storm.upgrade_hub();
        let round_count = storm.wait_for_retries(WAITER_COUNT / 2);
        assert!(round_count < even_round_count * 2 / 3, "round_count={round_count}");
        storm.client.restart_leader(HUB_SHARD);
        storm.client.audit_state();
        storm.client.broken_links.clear();
        storm.client.run_until_idle();
        assert_eq!(storm.count_remote_notifications(), WAITER_COUNT);
    }
}

#[test]
fn storm_finishes_while_foreground_work_saturates_the_hub_or_the_waiters() {
    let quiet_round_count =
        Storm::with_waiters(Wait::Hold, true, get_even_shard).measure_recovery();
    for busy_shard in [HUB_SHARD, 3] {
        let mut storm = Storm::with_waiters(Wait::Hold, true, get_even_shard);
        let busy =
            if busy_shard == HUB_SHARD { storm.hub } else { storm.spawn_component(busy_shard) };
        storm.client.call_method::<()>(busy.root, "loop", ());
        storm.upgrade_hub();
        let round_count = storm.wait_for_retries(WAITER_COUNT);
        assert!(round_count < 2 * quiet_round_count, "round_count={round_count}");
    }
}

#[test]
fn rejections_from_another_peer_do_not_starve_those_of_an_upgrade() {
    let mut storm = Storm::new();
    let subscription = Subscription { hub: storm.hub.root, wait: Wait::Hold, retries: true };
    storm.add_waiters(3, subscription, 2000);
    let [live, terminated] = [4, 4].map(|shard| storm.spawn_component(shard));
    let arguments = TerminateArguments { reason: "test".into() };
    storm.client.call_method::<()>(terminated.admin, TERMINATE, arguments);
    let caller = storm.spawn_component(3).root;
    storm.client.run_until_idle();
    storm.client.call_method::<()>(caller, "loop", ());
    storm.upgrade_hub();
    // Each rejection of shard 4 is deferred, and the result that follows it ends the deferral.
    for hub in [terminated.root, live.root].into_iter().cycle().take(50) {
        let subscription = Subscription { hub, wait: Wait::Share, retries: false };
        storm.client.submit_command(create_call(caller, "subscribe", (subscription, 1)));
        storm.client.run_for(Duration::from_millis(10));
    }
    assert_eq!(storm.client.get_statistics(HUB_SHARD).retry_count, 2000);
}

#[test]
fn fan_out_delays_no_other_settlement_timer_or_termination() {
    for is_upgrade in [false, true] {
        let mut storm = Storm::with_waiters(Wait::Follow, false, get_even_shard);
        let [decider, terminated] = [HUB_SHARD; 2].map(|shard| storm.spawn_component(shard));
        // The timer's component watches 100 results that follow another promise.
        let subscription = Subscription { hub: decider.root, wait: Wait::Follow, retries: false };
        let bystander = storm.add_waiters(HUB_SHARD, subscription, 100);
        let monitor = storm.client.spawn_service(HUB_SHARD).root;
        storm.client.call_method::<()>(monitor, "monitor", terminated.root);
        storm.client.run_until_idle();
        match is_upgrade {
            true => storm.upgrade_hub(),
            false => storm.client.call_method(storm.hub.root, "resolve", ()),
        }
        let sent_count = storm.client.get_statistics(HUB_SHARD).outbox_row_count;
        assert!(sent_count < WAITER_COUNT / 10, "sent_count={sent_count}");
        let count_local_notifications =
            |storm: &Storm| storm.client.get_statistics(HUB_SHARD).notification_count;

        let arguments = TerminateArguments { reason: "test".into() };
        assert!(storm.count_call_rounds(terminated.admin, TERMINATE, arguments) <= 4);
        assert!(storm.count_call_rounds(bystander, "set_timer", ()) <= 4);
        storm.client.run_for(2 * ROUND_TIME);
        assert_eq!(count_local_notifications(&storm), 2);
        assert!(storm.count_call_rounds(decider.root, "resolve", ()) <= 4);
        storm.client.run_for(3 * ROUND_TIME);
        assert_eq!(count_local_notifications(&storm), 102);
        assert!(storm.count_remote_notifications() < WAITER_COUNT / 4 * 3, "the fan-out has ended");

        storm.client.restart_leader(HUB_SHARD);
        storm.client.audit_state();
        storm.client.run_until_idle();
        assert_eq!(storm.count_remote_notifications(), WAITER_COUNT);
        assert_eq!(read_log(&mut storm.client, bystander), ["fired"]);
    }
}

#[test]
fn proof_follows_the_fan_out_of_the_terminated_components_last_result() {
    let mut storm = Storm::with_waiters(Wait::Follow, false, |_| HUB_SHARD);
    let monitor = storm.client.spawn_service(3).root;
    storm.client.call_method::<()>(monitor, "monitor", storm.hub.root);
    storm.client.run_until_idle();
    storm.client.call_method::<()>(storm.hub.root, "resolve", ());
    let arguments = TerminateArguments { reason: "test".into() };
    storm.client.submit_command(create_call(storm.hub.admin, TERMINATE, arguments));
    storm.client.run_until(|cluster| cluster.get_statistics(3).notification_count == 1);
    let statistics = storm.client.get_statistics(HUB_SHARD);
    assert_eq!(statistics.notification_count + statistics.queued_event_count, WAITER_COUNT);
}

#[test]
fn retries_of_a_relayed_upgrade_rejection_end() {
    let mut storm = Storm::new();
    let manifest = create_manifest(&METHODS, &HANDLERS, 1);
    // This version keeps the shared promise that its upgrade rejects.
    storm.module = storm.client.engine.register_module(manifest, |guest, event| match event {
        Event::Start { .. } if guest.incarnation > 1 => Ok(Completion::Return(Value::null())),
        event => run_guest(guest, event),
    });
    let subscription = Subscription { hub: storm.hub.root, wait: Wait::Follow, retries: true };
    storm.add_waiters(3, subscription, 1);
    storm.client.run_until_idle();
    storm.upgrade_hub();
    storm.client.run_for(Duration::from_secs(30));
    assert_eq!(storm.client.get_statistics(HUB_SHARD).retry_count, 1);
    storm.client.audit_state();
}

#[test]
fn retries_of_a_relayed_upgrade_rejection_end_if_each_waits_for_a_timer() {
    let mut storm = Storm::new();
    let manifest = create_manifest(&METHODS, &HANDLERS, 1);
    storm.module = storm.client.engine.register_module(manifest, |guest, event| {
        match event {
            Event::Start { .. } if guest.incarnation > 1 => {}
            Event::Notification { context, outcomes, .. } => match &outcomes[..] {
                [] => call_hub(guest, from_value(&context.value))?,
                [Err(Rejection { reason: Reason::Upgraded { .. }, .. })] => {
                    let handler = "fired".into();
                    guest.run_syscall(Syscall::SetTimer { delay_us: 5000, handler, context })?;
                }
                _ => {}
            },
            event => return run_guest(guest, event),
        }
        Ok(Completion::Return(Value::null()))
    });
    let subscription = Subscription { hub: storm.hub.root, wait: Wait::Follow, retries: true };
    storm.add_waiters(3, subscription, 1);
    storm.client.run_until_idle();
    let message_count = storm.client.get_statistics(HUB_SHARD).message_count;
    storm.upgrade_hub();
    storm.client.run_for(Duration::from_secs(30));
    assert_eq!(storm.client.get_statistics(HUB_SHARD).message_count - message_count, 1);
    storm.client.audit_state();
}

#[test]
fn upgrades_of_a_second_component_cause_no_backoff() {
    let mut storm = Storm::new();
    let (first_hub, second_hub) = (storm.hub, storm.spawn_component(HUB_SHARD));
    (0..8).for_each(|_| storm.upgrade_hub());
    let manifest = create_manifest(&METHODS, &HANDLERS, 1);
    // The first call goes to `target`, and each retry to the hub of `subscription`.
    let module = storm.client.engine.register_module(manifest, |guest, event| match event {
        Event::Message { arguments, .. } => {
            let (target, subscription): (Slot, Subscription) = from_value(&arguments);
            let promise = guest.obtain_name(Syscall::Send {
                target: target.0,
                method: "wait".into(),
                arguments: to_value(Wait::Hold),
                reply: ReplyMode::Promise,
            })?;
            watch_promise(guest, promise, to_record(subscription))?;
            Ok(Completion::Return(Value::null()))
        }
        event => run_guest(guest, event),
    });
    let waiter: Spawned = from_value(&storm.client.try_spawn(3, module, ()).unwrap());
    let subscription = Subscription { hub: second_hub.root, wait: Wait::Hold, retries: true };
    storm.client.call_method::<()>(waiter.root, "subscribe", (first_hub.root, subscription));
    for hub in [first_hub].into_iter().chain([second_hub; 6]) {
        storm.client.run_until_idle();
        storm.hub = hub;
        storm.upgrade_hub();
    }
    storm.client.run_until_idle();
    let statistics = storm.client.get_statistics(3);
    assert_eq!((statistics.notification_count, statistics.delayed_rejection_count), (7, 0));
}

#[test]
fn timer_of_a_component_with_many_watchers_waits_only_for_a_fan_out_that_reaches_one() {
    const WATCH_COUNT: u64 = 1000;
    for is_reached in [false, true] {
        let mut storm = Storm::new();
        let subscription = Subscription { hub: storm.hub.root, wait: Wait::Share, retries: true };
        storm.add_waiters(HUB_SHARD, subscription, 4000);
        let decider = storm.spawn_component(HUB_SHARD).root;
        let unrelated = Subscription { hub: decider, wait: Wait::Follow, retries: false };
        let bystander = storm.add_waiters(HUB_SHARD, unrelated, WATCH_COUNT);
        storm.client.run_until_idle();
        if is_reached {
            // It is the last watcher of the bystander, and of the hub's promise.
            let subscription = Subscription { retries: false, ..subscription };
            storm.client.call_method::<()>(bystander, "subscribe", (subscription, 1));
            storm.client.run_until_idle();
        }
        storm.upgrade_hub();
        storm.client.run_for(5 * ROUND_TIME);
        storm.client.call_method::<()>(bystander, "set_timer", ());
        while read_log(&mut storm.client, bystander).is_empty() {}
        let retry_count = storm.client.get_statistics(HUB_SHARD).retry_count;
        assert_eq!(retry_count > 1000, is_reached, "retry_count={retry_count}");
        let watcher_count = storm.client.inspect_owner(bystander).tables.watcher_count;
        assert_eq!(watcher_count, WATCH_COUNT);
    }
}

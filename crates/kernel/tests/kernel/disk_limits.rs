//! With default settings, runaway components stop before a small disk is full.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_kernel::KernelConfig;
use vatwork_types::{
    DiskSpace,
    request::{RequestError, Response},
    session::{Capability, Command, SessionOperation},
};

use crate::support::*;

const CAPACITY_BYTES: u64 = 32 << 20;
const RESERVE_BYTES: u64 = CAPACITY_BYTES / 4;
/// The shard whose replicas have small disks.
const SMALL_SHARD: u32 = 2;
const GROWTH_ARGUMENTS: (&str, u32, Option<Slot>) = ("durable", 100, None);

fn get_free_bytes(cluster: &mut Cluster) -> u64 {
    let rows = cluster.get_shard(SMALL_SHARD).state.rows.borrow();
    let stored_bytes: usize = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
    CAPACITY_BYTES.checked_sub(stored_bytes as u64).expect("the disk is not full")
}

fn set_free_bytes(cluster: &mut Cluster, shard: u32, free_bytes: [u64; 3]) {
    let spaces = free_bytes.map(|free_bytes| DiskSpace::new(free_bytes, CAPACITY_BYTES));
    cluster.get_shard(shard).kernel.set_disk_spaces(spaces.into());
}

/// Reports the free space after each round, until it has stopped changing. Returns it.
fn run_until_growth_ends(cluster: &mut Cluster) -> u64 {
    let (mut free_bytes, mut unchanged_count) = (0, 0);
    cluster.run_until(|cluster| {
        let previous_bytes = std::mem::replace(&mut free_bytes, get_free_bytes(cluster));
        set_free_bytes(cluster, SMALL_SHARD, [free_bytes; 3]);
        unchanged_count = if previous_bytes == free_bytes { unchanged_count + 1 } else { 0 };
        unchanged_count == 2000
    });
    cluster.audit_state();
    free_bytes
}

/// Each payload differs, because equal bodies would be stored once.
fn create_payload() -> String {
    static PAYLOAD_COUNT: AtomicU64 = AtomicU64::new(0);
    format!("{:x<50000}", PAYLOAD_COUNT.fetch_add(1, Ordering::Relaxed))
}

/// Spawns a component that issues `create_syscall(held)` in an endless chain of timers.
fn spawn_runaway(
    client: &mut Client,
    shard: u32,
    held: Slot,
    create_syscall: impl Fn(LocalName) -> Syscall + 'static,
) -> Spawned {
    let manifest = create_manifest(&[], &["run"], 1);
    let module = client.engine.register_module(manifest, move |guest, event| {
        let (held, delay_us) = match event {
            Event::Start { arguments } => (arguments.slots[0], 100_000),
            Event::Notification { context, .. } => (context.value.slots[0], 1000),
            event => panic!("unexpected event={event:?}"),
        };
        let (handler, context) = ("run".into(), to_record(Slot(held)));
        guest.write_root(())?;
        guest.run_syscall(Syscall::SetTimer { delay_us, handler, context })?;
        guest.run_syscall(create_syscall(held)).map(|_| Completion::Return(Value::null()))
    });
    from_value(&client.try_spawn(shard, module, held).unwrap())
}

/// Its spawns go to `SMALL_SHARD`.
fn spawn_runaway_spawner(
    client: &mut Client,
    shard: u32,
    module: ModuleHash,
    reply: ReplyMode,
) -> Spawned {
    let Response::Imported(spawner) =
        client.run_operation(SessionOperation::Import(Capability::Spawner))
    else {
        panic!("the Spawner was not imported");
    };
    spawn_runaway(client, shard, Slot(spawner), move |target| {
        let (labels, placement) = (Default::default(), Placement::Shard(SMALL_SHARD));
        let arguments = to_value(SpawnArguments {
            module,
            arguments: Value::null(),
            labels,
            placement,
            key: None,
        });
        Syscall::Send { target, method: SPAWN.into(), arguments, reply }
    })
}

fn store_payload(_: LocalName) -> Syscall {
    Syscall::SetTimer {
        delay_us: u64::MAX,
        handler: "run".into(),
        context: to_record(create_payload()),
    }
}

fn try_to_grow(client: &mut Client, root: Slot) -> Outcome {
    client.try_call(root, "create", GROWTH_ARGUMENTS)
}

fn assert_waits_for_space(client: &mut Client, root: Slot) {
    let summary = client.inspect_owner(root).summary;
    assert!(summary.queued_event_count > 0, "{summary:?}");
    assert_eq!((summary.trap_count, summary.dead_letter_count), (0, 0));
}

fn terminate_component(client: &mut Client, component: Spawned) {
    client.call_method::<()>(component.admin, TERMINATE, TerminateArguments { reason: "".into() });
}

#[test]
fn runaway_components_leave_space_for_their_neighbour_and_can_be_terminated() {
    for runaway_count in [1, 6] {
        let mut client = Client::new(2);
        let neighbour = client.spawn_service(SMALL_SHARD).root;
        let runaways: Vec<_> = (0..runaway_count)
            .map(|_| spawn_runaway(&mut client, SMALL_SHARD, neighbour, store_payload))
            .collect();
        let free_bytes = run_until_growth_ends(&mut client);
        assert!((RESERVE_BYTES..CAPACITY_BYTES * 2 / 3).contains(&free_bytes), "{free_bytes}");
        try_to_grow(&mut client, neighbour).unwrap();

        for runaway in runaways {
            assert_waits_for_space(&mut client, runaway.root);
            terminate_component(&mut client, runaway);
        }
        assert!(run_until_growth_ends(&mut client) > CAPACITY_BYTES - (1 << 20));
    }
}

#[test]
fn sender_on_a_large_disk_stops_before_its_messages_fill_a_small_one() {
    let mut client = Client::new(2);
    let target = client.spawn_service(SMALL_SHARD);
    client.call_method::<()>(target.admin, SUSPEND, ());
    let sender = spawn_runaway(&mut client, 1, target.root, |target| {
        let (method, arguments) = ("identify".into(), to_value(create_payload()));
        Syscall::Send { target, method, arguments, reply: ReplyMode::OneWay }
    });
    assert!(run_until_growth_ends(&mut client) > RESERVE_BYTES);
    assert!(client.inspect_owner(sender.root).storage.quota_bytes < CAPACITY_BYTES);

    // Otherwise the sender would resume its endless chain as soon as there is space.
    client.call_method::<()>(sender.admin, SUSPEND, ());
    set_free_bytes(&mut client, SMALL_SHARD, [10 * CAPACITY_BYTES; 3]);
    client.run_for(Duration::from_secs(1));
    client.inspect_owner(sender.root);
    client.run_until_idle();
    assert!(client.inspect_owner(sender.root).storage.quota_bytes > CAPACITY_BYTES);

    let queued_count = client.inspect_owner(target.root).summary.queued_event_count;
    client.call_method::<()>(target.admin, RESUME, ());
    run_until_growth_ends(&mut client);
    assert_eq!(client.get_statistics(SMALL_SHARD).message_count, queued_count);
}

#[test]
fn runaway_spawner_leaves_space_for_its_neighbour_and_for_an_operator() {
    let mut client = Client::new(2);
    let neighbour = client.spawn_service(SMALL_SHARD).root;
    let module = client.engine.register_module(create_manifest(&[], &[], 1), |guest, _| {
        let (object, record) = (guest.root, to_record(create_payload()));
        guest.run_syscall(Syscall::WriteObject { object, record })?;
        Ok(Completion::Return(Value::null()))
    });
    let runaway = spawn_runaway_spawner(&mut client, SMALL_SHARD, module, ReplyMode::Promise);
    assert!(run_until_growth_ends(&mut client) > RESERVE_BYTES);
    // The charges for its waiting spawns lead to the quota.
    client.run_for(Duration::from_secs(20));
    assert_waits_for_space(&mut client, runaway.root);
    try_to_grow(&mut client, neighbour).unwrap();
    client.spawn_service(SMALL_SHARD);
}

#[test]
fn only_a_majority_of_full_disks_stops_a_small_component_and_only_until_there_is_space() {
    let mut client = Client::new(1);
    let [root, other] = [(); 2].map(|()| client.spawn_service(1));
    let root = root.root;
    set_free_bytes(&mut client, 1, [0, CAPACITY_BYTES, CAPACITY_BYTES]);
    try_to_grow(&mut client, root).unwrap();

    set_free_bytes(&mut client, 1, [RESERVE_BYTES, CAPACITY_BYTES, RESERVE_BYTES]);
    assert_eq!(client.call_method::<u64>(root, "add", 1), 1);
    let growth = client.submit_command(create_call(root, "create", GROWTH_ARGUMENTS));
    let addition = client.submit_command(create_call(root, "add", 1));
    client.run_for(Duration::from_secs(8));
    assert!([growth, addition].iter().all(|&id| client.find_final_response(id).is_none()));
    assert_waits_for_space(&mut client, root);

    set_free_bytes(&mut client, 1, [0, CAPACITY_BYTES, 0]);
    terminate_component(&mut client, other);
    let response = client.run_command(create_call(root, "add", 1));
    assert!(matches!(response, Response::Refused(RequestError::Overloaded { .. })), "{response:?}");
    client.next_sequence -= 1;

    set_free_bytes(&mut client, 1, [CAPACITY_BYTES; 3]);
    assert!(matches!(client.wait_for_response(growth), Response::Settled(Ok(_))));
    assert_eq!(client.wait_for_response(addition), Response::Settled(Ok(to_value(2))));
    try_to_grow(&mut client, root).unwrap();
}

#[test]
fn chain_of_timers_continues_after_a_shortage_of_space() {
    let mut client = Client::new(2);
    let target = client.spawn_service(1).root;
    let sender = spawn_runaway(&mut client, SMALL_SHARD, target, |target| {
        let (method, arguments) = ("add".into(), to_value(1));
        Syscall::Send { target, method, arguments, reply: ReplyMode::OneWay }
    });
    let mut count_messages_after = |free_bytes| {
        set_free_bytes(&mut client, SMALL_SHARD, [free_bytes; 3]);
        client.run_for(Duration::from_secs(2));
        client.call_method::<u64>(target, "add", 0)
    };
    assert!(count_messages_after(CAPACITY_BYTES) > 0);
    let paused_count = count_messages_after(RESERVE_BYTES);
    assert_eq!(count_messages_after(RESERVE_BYTES), paused_count);
    assert!(count_messages_after(CAPACITY_BYTES) > paused_count);
    assert!(client.list_dead_letters(sender.root).is_empty());
}

/// Its `start` stores `payload_count` payloads.
fn register_storing_module(client: &mut Client, payload_count: usize) -> ModuleHash {
    client.engine.register_module(create_manifest(&[], &["run"], 1), move |guest, _| {
        guest.run_syscall(Syscall::WriteObject { object: guest.root, record: to_record(()) })?;
        for _ in 0..payload_count {
            guest.run_syscall(store_payload(guest.root))?;
        }
        Ok(Completion::Return(Value::null()))
    })
}

#[test]
fn spawns_are_slowed_by_one_full_disk_and_wait_for_a_majority_but_never_fail() {
    let mut client = Client::new(2);
    let module = register_storing_module(&mut client, 0);
    spawn_runaway_spawner(&mut client, 1, module, ReplyMode::OneWay);
    let mut count_components_after = |free_bytes| {
        set_free_bytes(&mut client, SMALL_SHARD, free_bytes);
        client.run_for(Duration::from_millis(1500));
        assert_eq!(client.get_statistics(SMALL_SHARD).dead_letter_count, 0);
        client.audit_state().table_row_counts["history"]
    };
    let slowed_count = count_components_after([RESERVE_BYTES, CAPACITY_BYTES, CAPACITY_BYTES]);
    assert!((50..200).contains(&slowed_count), "slowed_count={slowed_count}");
    assert_eq!(count_components_after([RESERVE_BYTES; 3]), slowed_count);
    assert!(count_components_after([CAPACITY_BYTES; 3]) > 1000);
}

#[test]
fn one_full_disk_slows_the_growth_of_a_large_component_but_does_not_stop_it() {
    let mut client = Client::new(1);
    let neighbour = client.spawn_service(1).root;
    set_free_bytes(&mut client, 1, [0, CAPACITY_BYTES, CAPACITY_BYTES]);
    let root = spawn_runaway(&mut client, 1, neighbour, store_payload).root;
    let [first_bytes, second_bytes] = [(); 2].map(|()| {
        client.run_for(Duration::from_secs(5));
        client.inspect_owner(root).storage.state_bytes
    });
    assert!(first_bytes > RESERVE_BYTES / 2);
    assert!((200_000..500_000).contains(&(second_bytes - first_bytes)));
}

#[test]
fn upgrade_that_stores_much_succeeds_despite_full_disks() {
    let mut client = Client::new(1);
    let module = register_storing_module(&mut client, 100);
    let Spawned { admin, .. } = from_value(&client.try_spawn(1, module, ()).unwrap());
    set_free_bytes(&mut client, 1, [RESERVE_BYTES; 3]);
    let (module, arguments, options) = (Some(module), Value::null(), Default::default());
    client
        .try_call(admin, UPGRADE, UpgradeArguments { module, arguments, options, key: None })
        .unwrap();
}

/// Each upgrade adds 500 KB to the returned component.
fn start_upgrade_loop(client: &mut Client) -> (Spawned, ModuleHash) {
    let module = register_storing_module(client, 10);
    let target: Spawned = from_value(&client.try_spawn(SMALL_SHARD, module, ()).unwrap());
    spawn_runaway(client, 1, target.admin, move |target| {
        let (module, arguments, options) = (Some(module), Value::null(), Default::default());
        let arguments = to_value(UpgradeArguments { module, arguments, options, key: None });
        Syscall::Send { target, method: UPGRADE.into(), arguments, reply: ReplyMode::OneWay }
    });
    (target, module)
}

#[test]
fn component_whose_upgrades_exceed_the_quota_is_slowed_but_not_stopped() {
    let mut client = Client::new(2);
    set_free_bytes(&mut client, SMALL_SHARD, [RESERVE_BYTES; 3]);
    let (target, _) = start_upgrade_loop(&mut client);
    let [first_incarnation, second_incarnation] = [2, 5].map(|duration_s| {
        client.run_for(Duration::from_secs(duration_s));
        client.inspect_owner(target.root).summary.incarnation
    });
    let upgrade_count = second_incarnation - first_incarnation;
    assert!((5..=12).contains(&upgrade_count), "upgrade_count={upgrade_count}");
    terminate_component(&mut client, target);
}

#[test]
fn upgrade_loop_stops_growing_before_clients_are_refused() {
    let mut client = Client::new(2);
    let (target, module) = start_upgrade_loop(&mut client);
    let free_bytes = run_until_growth_ends(&mut client);
    assert!(free_bytes > RESERVE_BYTES / 2, "free_bytes={free_bytes}");
    assert_only_clients_can_upgrade(&mut client, target, module);
}

#[test]
fn upgrade_loop_exceeds_the_configured_quota_by_one_allowance() {
    let config = KernelConfig { storage_quota_bytes: 1 << 20, ..KernelConfig::default() };
    let mut client = Client::with_config(2, config);
    let (target, module) = start_upgrade_loop(&mut client);
    client.run_for(Duration::from_secs(5));
    let state_bytes = client.inspect_owner(target.root).storage.state_bytes;
    assert!((3 << 19..=2 << 20).contains(&state_bytes), "state_bytes={state_bytes}");
    assert_only_clients_can_upgrade(&mut client, target, module);
}

fn assert_only_clients_can_upgrade(client: &mut Client, target: Spawned, module: ModuleHash) {
    let incarnation = client.inspect_owner(target.root).summary.incarnation;
    client.run_for(Duration::from_secs(2));
    let report: UpgradeReport =
        client.call_method(target.admin, UPGRADE, create_upgrade(module, ()));
    assert_eq!(report.incarnation, incarnation + 1);
    terminate_component(client, target);
}

/// Sends a message that becomes a dead letter. Returns false if it is refused for lack of space.
fn send_dead_letter(client: &mut Client, target: Slot) -> bool {
    let (method, arguments) = ("absent".into(), to_value(create_payload()));
    match client.run_command(Command::Send { target: target.0, method, arguments }) {
        Response::Done => true,
        Response::Refused(error @ RequestError::Overloaded { .. }) => {
            assert!(format!("{error:?}").contains("DiskSpace"), "{error:?}");
            client.next_sequence -= 1;
            false
        }
        response => panic!("unexpected response={response:?}"),
    }
}

fn assert_messages_resume_with_space(client: &mut Client, target: Slot) {
    set_free_bytes(client, SMALL_SHARD, [10 * CAPACITY_BYTES; 3]);
    client.run_for(Duration::from_secs(1));
    // The first attempt asks the shard again.
    send_dead_letter(client, target);
    client.run_for(Duration::from_millis(100));
    assert!(send_dead_letter(client, target));
}

#[test]
fn dead_letters_of_a_session_in_another_shard_stop_at_its_client_quota() {
    let mut client = Client::new(2);
    let [target, neighbour] = [(); 2].map(|()| client.spawn_service(SMALL_SHARD).root);
    while send_dead_letter(&mut client, target) {
        let free_bytes = get_free_bytes(&mut client);
        assert!(free_bytes > CAPACITY_BYTES * 2 / 3, "free_bytes={free_bytes}");
        set_free_bytes(&mut client, SMALL_SHARD, [free_bytes; 3]);
    }
    assert_messages_resume_with_space(&mut client, target);
    try_to_grow(&mut client, neighbour).unwrap();
}

#[test]
fn messages_for_another_shard_are_refused_below_half_of_its_reserve() {
    let mut client = Client::new(2);
    let [local, target] = [1, SMALL_SHARD].map(|shard| client.spawn_service(shard));
    set_free_bytes(&mut client, SMALL_SHARD, [0, 0, CAPACITY_BYTES]);
    send_dead_letter(&mut client, target.root);
    client.run_for(Duration::from_secs(3));
    for _ in 0..3 {
        assert!(!send_dead_letter(&mut client, target.root));
        client.run_for(Duration::from_secs(2));
    }
    try_to_grow(&mut client, local.root).unwrap();
    client.call_method::<()>(target.admin, RESUME, ());
    assert_messages_resume_with_space(&mut client, target.root);
}

#[test]
fn events_of_a_moved_component_wait_at_the_reserve_of_its_home() {
    let mut client = Client::new(2);
    let neighbour = client.spawn_service(1).root;
    let producer = spawn_runaway(&mut client, SMALL_SHARD, neighbour, |_| Syscall::AppendEvent {
        stream: "events".into(),
        event: to_record(create_payload()),
    });
    client.move_component(producer.admin, 1).unwrap();
    let free_bytes = run_until_growth_ends(&mut client);
    assert!(free_bytes > RESERVE_BYTES * 3 / 4, "free_bytes={free_bytes}");
    assert_waits_for_space(&mut client, producer.root);

    let event_count = client.get_statistics(SMALL_SHARD).stream_event_count;
    set_free_bytes(&mut client, SMALL_SHARD, [CAPACITY_BYTES; 3]);
    client
        .run_until(|cluster| cluster.get_statistics(SMALL_SHARD).stream_event_count > event_count);
}

/// Spawns a component of 5 MB.
fn spawn_large_component(client: &mut Client, shard: u32) -> Spawned {
    let module = register_storing_module(client, 100);
    from_value(&client.try_spawn(shard, module, ()).unwrap())
}

#[test]
fn move_is_refused_unless_it_fits_into_the_available_space_of_every_replica() {
    let mut client = Client::new(2);
    let admin = spawn_large_component(&mut client, 1).admin;
    let [small_bytes, large_bytes] =
        [4, 6].map(|available_mib| RESERVE_BYTES + (available_mib << 20));
    for free_bytes in [[small_bytes; 3], [small_bytes, large_bytes, large_bytes]] {
        set_free_bytes(&mut client, SMALL_SHARD, free_bytes);
        let error = client.move_component(admin, SMALL_SHARD).unwrap_err();
        assert!(error.to_string().contains("no room"), "{error}");
    }
    set_free_bytes(&mut client, SMALL_SHARD, [large_bytes; 3]);
    client.move_component(admin, SMALL_SHARD).unwrap();
}

#[test]
fn concurrent_moves_do_not_count_on_the_same_space() {
    let mut client = Client::new(3);
    let admins = [1, 3].map(|shard| spawn_large_component(&mut client, shard).admin);
    set_free_bytes(&mut client, SMALL_SHARD, [RESERVE_BYTES + (6 << 20); 3]);
    let request_ids = admins.map(|admin| client.submit_move(admin, SMALL_SHARD, 5000));
    let results = request_ids.map(|request_id| client.wait_for_move(request_id));
    let refused_index = results.iter().position(Result::is_err).expect("one move is refused");
    assert!(results[1 - refused_index].is_ok(), "{results:?}");

    // The reported space is unchanged, and the finished move reserves none of it.
    client.move_component(admins[refused_index], SMALL_SHARD).unwrap();
}

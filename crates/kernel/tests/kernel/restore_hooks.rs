//! The hook that runs in each new generation. Shard 2 gets one from a forced recovery.

use std::{cell::Cell, rc::Rc, time::Duration};

use vatwork_abi::{services::*, *};
use vatwork_kernel::KernelConfig;

use crate::{channels::read_log, incidents::read_queue, support::*};

/// Registers [`run_service`] with a long hook that logs the generation, or fails while the flag is set.
fn register_hooked_service(client: &mut Client) -> (ModuleHash, Rc<Cell<bool>>) {
    register_with_hook(client, create_service_manifest(1))
}

fn register_with_hook(client: &mut Client, mut manifest: Manifest) -> (ModuleHash, Rc<Cell<bool>>) {
    manifest.handlers.push(Schema { name: RESTORE_HANDLER.into(), ..manifest.handlers[0].clone() });
    let is_failing = Rc::new(Cell::new(false));
    let flag = is_failing.clone();
    let module = client.engine.register_module(manifest, move |guest, event| match event {
        Event::Notification { handler, .. } if handler == RESTORE_HANDLER => {
            let message = format!("{:?}", guest.run_syscall(Syscall::GetGeneration)?);
            guest.run_syscall(Syscall::Log { level: LogLevel::Info, message })?;
            guest.yield_thread()?;
            Ok(match is_failing.get() {
                true => Completion::Abort(Failure { error: to_value("no"), causes: Vec::new() }),
                false => Completion::Return(Value::null()),
            })
        }
        event => run_service(guest, event),
    });
    (module, flag)
}

fn spawn_module(client: &mut Client, module: ModuleHash) -> Spawned {
    from_value(&client.try_spawn(2, module, ()).unwrap())
}

fn start_generation(client: &mut Client) {
    let state = client.copy_state(2);
    client.force_recovery(2, state);
}

#[test]
fn hook_runs_once_before_queued_messages_and_timers_wherever_the_leader_crashes() {
    for round_count in 0..20 {
        let config = KernelConfig { max_slice_event_count: 1, ..Default::default() };
        let mut client = Client::with_config(2, config);
        let (module, _) = register_hooked_service(&mut client);
        let Spawned { root, .. } = spawn_module(&mut client, module);
        client.submit_command(create_call(root, "set_timers", [0]));
        client.submit_command(create_call(root, "log", 1));
        client.run_until(|cluster| cluster.get_statistics(2).message_count == 1);
        start_generation(&mut client);
        (0..round_count).for_each(|_| client.run_round());
        client.run_slice(2);
        client.restart_leader(2);
        client.run_until_idle();
        client.restart_leader(2);
        client.run_until_idle();
        assert_eq!(
            read_log(&mut client, root),
            ["Count(1)", "0", "0"],
            "round_count={round_count}"
        );
        client.audit_state();
    }
}

#[test]
fn hooks_of_idle_components_run_a_few_at_a_time_in_each_generation() {
    const COMPONENT_COUNT: usize = 100;
    let mut client = Client::new(2);
    let (module, _) = register_hooked_service(&mut client);
    let components = [(); COMPONENT_COUNT].map(|()| spawn_module(&mut client, module));
    for _ in 0..2 {
        client.run_until_idle();
        start_generation(&mut client);
        client.run_until(|cluster| cluster.get_statistics(2).queued_event_count > 0);
        assert!(client.get_statistics(2).queued_event_count < COMPONENT_COUNT as u64 / 4);
        client.run_until_idle();
    }
    for Spawned { root, .. } in components {
        assert_eq!(read_log(&mut client, root), ["Count(1)", "Count(2)"]);
    }
}

#[test]
fn hook_runs_in_a_component_that_has_only_admin_requests_queued() {
    let config = KernelConfig { max_slice_event_count: 1, ..Default::default() };
    let mut client = Client::with_config(2, config);
    let (module, _) = register_hooked_service(&mut client);
    let Spawned { root, admin } = spawn_module(&mut client, module);
    client.run_until_idle();
    for _ in 0..5 {
        client.submit_command(create_call(admin, UPGRADE, create_upgrade(module, ())));
    }
    client.run_until(|cluster| cluster.get_statistics(2).queued_event_count > 0);
    start_generation(&mut client);
    client.run_until_idle();
    assert_eq!(read_log(&mut client, root), ["Count(1)"]);
}

#[test]
fn component_serves_nothing_until_its_hook_has_committed() {
    let mut client = Client::new(2);
    let (module, is_failing) = register_hooked_service(&mut client);
    let Spawned { root, admin } = spawn_module(&mut client, module);
    client.run_until_idle();
    is_failing.set(true);
    start_generation(&mut client);
    let request_id = client.submit_command(create_call(root, "log", 1));
    client.run_for(Duration::from_secs(2));
    client.call_method::<()>(admin, RESUME, ());
    client.run_until_idle();
    assert_eq!(client.find_final_response(request_id), None);
    let status = format!("{:?}", client.inspect_owner(root).summary.status);
    assert!(status.contains("the restore hook did not commit: failed: no"), "{status}");
    assert_eq!(client.get_statistics(2).trap_count, 2);

    is_failing.set(false);
    client.call_method::<UpgradeReport>(admin, UPGRADE, create_upgrade(module, ()));
    client.wait_for_response(request_id);
    assert_eq!(read_log(&mut client, root), ["Count(1)", "0"]);
}

#[test]
fn event_that_trapped_earlier_cannot_be_skipped_for_a_failure_of_the_hook() {
    let mut client = Client::new(2);
    let manifest = Manifest { on_trap: TrapPolicy::Suspend, ..create_service_manifest(1) };
    let (module, is_failing) = register_with_hook(&mut client, manifest);
    let Spawned { root, admin } = spawn_module(&mut client, module);
    client.submit_command(create_call(root, "trap", 1));
    client.run_until_idle();
    is_failing.set(true);
    start_generation(&mut client);
    assert!(read_queue(&mut client, root).poison_event.is_some());

    client.call_method::<()>(admin, RESUME, ());
    assert_eq!(read_queue(&mut client, root).poison_event, None);
    client.try_call(admin, SKIP, SkipArguments { trap: None }).unwrap_err();
    assert_eq!(client.list_dead_letters(root), []);

    is_failing.set(false);
    client.call_method::<()>(admin, RESUME, ());
    assert_eq!(read_queue(&mut client, root).poison_event.unwrap().event.entry_point, "trap");
}

#[test]
fn hook_does_not_run_for_a_restore_that_preceded_it() {
    let mut client = Client::new(2);
    let (module, _) = register_hooked_service(&mut client);
    let (upgraded, terminated) = (client.spawn_service(2), spawn_module(&mut client, module));
    client.call_method::<()>(terminated.admin, TERMINATE, TerminateArguments { reason: "".into() });
    client.run_until_idle();
    start_generation(&mut client);
    client.call_method::<UpgradeReport>(upgraded.admin, UPGRADE, create_upgrade(module, ()));
    for Spawned { root, admin } in [upgraded, spawn_module(&mut client, module)] {
        client.call_method::<()>(root, "log", 1);
        assert_eq!(read_log(&mut client, root), ["0"]);
        let without_hook = create_upgrade(client.service_module, ());
        client.call_method::<UpgradeReport>(admin, UPGRADE, without_hook);
    }
    client.run_until_idle();
    assert_eq!(client.audit_state().table_row_counts.get("restore_hooks"), None);
}

#[test]
fn move_neither_begins_a_generation_nor_hides_one() {
    let mut client = Client::new(3);
    let (module, _) = register_hooked_service(&mut client);
    let Spawned { root, admin } = spawn_module(&mut client, module);
    client.call_method::<()>(admin, SUSPEND, ());
    start_generation(&mut client);
    for shard in [3, 1, 2, 3] {
        client.move_component(admin, shard).unwrap();
        client.call_method::<()>(admin, RESUME, ());
        client.call_method::<u64>(root, "add", 1);
        assert_eq!(read_log(&mut client, root), ["Count(1)"]);
    }
    let other = spawn_module(&mut client, module);
    client.move_component(other.admin, 3).unwrap();
    start_generation(&mut client);
    client.run_until_idle();
    assert_eq!(read_log(&mut client, other.root), [""; 0]);
    client.move_component(other.admin, 2).unwrap();
    start_generation(&mut client);
    client.run_until_idle();
    assert_eq!(read_log(&mut client, other.root), ["Count(3)"]);
    client.audit_state();
}

//! The hard limit on what one component stores and queues.

use std::time::Duration;

use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_kernel::KernelConfig;
use vatwork_types::inspect::StorageUsage;

use crate::{channels::read_log, support::*};

const QUOTA_BYTES: u64 = 256 << 10;
const TRAP_TEXT: &str = "exceeds storage_quota_bytes=262144";

fn create_client() -> Client {
    let (storage_quota_bytes, max_rejection_backoff) = (QUOTA_BYTES, Duration::ZERO);
    let config = KernelConfig { storage_quota_bytes, max_rejection_backoff, ..Default::default() };
    Client::with_config(2, config)
}

fn get_storage(client: &mut Client, root: Slot) -> StorageUsage {
    client.run_until_idle();
    client.audit_state();
    client.inspect_owner(root).storage
}

/// Repeats a call until the quota traps it, and returns how often it succeeded.
fn call_until_trapped(
    client: &mut Client,
    target: Slot,
    method: &str,
    arguments: impl serde::Serialize,
) -> u64 {
    for success_count in 0..5000 {
        match client.try_call(target, method, &arguments).map_err(|rejection| rejection.reason) {
            Ok(_) => {}
            Err(Reason::Trapped { message }) if message.contains(TRAP_TEXT) => {
                return success_count;
            }
            Err(reason) => panic!("unexpected reason={reason:?}"),
        }
    }
    panic!("method={method} never reached the quota");
}

#[track_caller]
fn assert_waits_for_quota(client: &mut Client, root: Slot) {
    let summary = client.inspect_owner(root).summary;
    assert!(summary.wait.as_ref().is_some_and(|wait| wait.contains(TRAP_TEXT)), "{summary:?}");
    assert_eq!((summary.trap_count, summary.dead_letter_count), (0, 0));
}

/// Starts a component that calls `run_step` in every delivery, and asserts that the quota stops it.
fn assert_runaway_stops(run_step: fn(&mut Guest) -> GuestResult<()>) {
    let mut client = create_client();
    let module =
        client.engine.register_module(create_manifest(&["run"], &["run"], 1), move |guest, _| {
            guest.write_root(())?;
            run_step(guest).map(|()| Completion::Return(Value::null()))
        });
    let root = from_value::<Spawned>(&client.try_spawn(1, module, ()).unwrap()).root;
    client.run_until_idle();
    client.audit_state();
    assert_waits_for_quota(&mut client, root);
    let rows = client.get_shard(1).state.rows.borrow();
    let stored_bytes: usize = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
    assert!(stored_bytes as u64 <= 3 * QUOTA_BYTES, "stored_bytes={stored_bytes}");
}

fn create_send(target: LocalName, method: &str, reply: ReplyMode) -> Syscall {
    Syscall::Send { target, method: method.into(), arguments: Value::null(), reply }
}

fn set_timer(guest: &mut Guest, delay_us: u64, context: Record) -> GuestResult<()> {
    guest.run_syscall(Syscall::SetTimer { delay_us, handler: "run".into(), context }).map(drop)
}

#[test]
fn multiplying_messages_stop_at_the_quota() {
    assert_runaway_stops(|guest| {
        let send = create_send(guest.root, "run", ReplyMode::OneWay);
        (0..2).try_for_each(|_| guest.run_syscall(send.clone()).map(drop))
    });
}

#[test]
fn multiplying_timers_stop_at_the_quota() {
    assert_runaway_stops(|guest| (0..2).try_for_each(|_| set_timer(guest, 0, to_record(()))));
}

#[test]
fn multiplying_retries_stop_at_the_quota() {
    assert_runaway_stops(|guest| {
        (0..2).try_for_each(|_| {
            let promise =
                guest.obtain_name(create_send(guest.root, "absent", ReplyMode::Promise))?;
            let (promises, context) = (vec![promise], to_record(()));
            guest.run_syscall(Syscall::Watch { promises, handler: "run".into(), context }).map(drop)
        })
    });
}

#[test]
fn endless_chain_of_followers_stops_at_the_quota() {
    assert_runaway_stops(|guest| {
        let resolver = guest.obtain_name(Syscall::TakeResolver)?;
        let promise = guest.obtain_name(create_send(guest.root, "run", ReplyMode::Promise))?;
        let resolution = Resolution::Follow { promise };
        guest.run_syscall(Syscall::Resolve { resolver, resolution }).map(drop)
    });
}

#[test]
fn large_outcomes_of_held_promises_stop_at_the_quota() {
    assert_runaway_stops(|guest| {
        let (promise, resolver) = create_promise(guest)?;
        let resolution = Resolution::Fulfill(to_value("x".repeat(20_000)));
        guest.run_syscall(Syscall::Resolve { resolver, resolution })?;
        set_timer(guest, 3_600_000_000, to_record(Slot(promise)))?;
        set_timer(guest, 0, to_record(()))
    });
}

#[test]
fn promises_that_only_other_promises_hold_stop_at_the_quota() {
    assert_runaway_stops(|guest| {
        let mut head = guest.root;
        for _ in 0..50 {
            let (promise, resolver) = create_promise(guest)?;
            let resolution = Resolution::Fulfill(to_value([Slot(promise), Slot(head)]));
            guest.run_syscall(Syscall::Resolve { resolver, resolution })?;
            head = promise;
        }
        set_timer(guest, u64::MAX, to_record(Slot(head)))?;
        set_timer(guest, 0, to_record(()))
    });
}

#[test]
fn component_at_its_quota_still_serves_upgrades_and_terminates() {
    let mut client = create_client();
    let Spawned { root, admin } = client.spawn_service(1);
    for object_count in [100, 1] {
        call_until_trapped(&mut client, root, "create", ("durable", object_count, None::<Slot>));
    }
    let full_storage = get_storage(&mut client, root);
    assert!((QUOTA_BYTES - 128..=QUOTA_BYTES).contains(&full_storage.state_bytes));

    client.restart_leader(1);
    assert_eq!(call_until_trapped(&mut client, root, "set_timers", [1]), 0);
    assert_eq!(client.call_method::<u64>(root, "add", 5), 5);
    let upgrade = create_upgrade(client.service_module, ());
    assert_eq!(client.call_method::<UpgradeReport>(admin, UPGRADE, upgrade).incarnation, 2);
    assert_eq!(get_storage(&mut client, root), full_storage);

    let growing_module =
        client.engine.register_module(create_service_manifest(1), |guest, event| {
            if let Event::Start { .. } = event {
                let (delay_us, context) = (3_600_000_000, to_record("x".repeat(10_000)));
                guest.run_syscall(Syscall::SetTimer {
                    delay_us,
                    handler: "fired".into(),
                    context,
                })?;
            }
            run_service(guest, event)
        });
    client.call_method::<UpgradeReport>(admin, UPGRADE, create_upgrade(growing_module, ()));
    assert!(get_storage(&mut client, root).state_bytes > QUOTA_BYTES);
    assert_eq!(client.call_method::<u64>(root, "add", 5), 10);

    client.call_method::<()>(admin, TERMINATE, TerminateArguments { reason: "full".into() });
    assert_eq!(get_storage(&mut client, root).state_bytes, 0);
}

#[test]
fn component_at_its_quota_migrates_the_contexts_of_its_timers() {
    let mut client = create_client();
    let [old_module, new_module] = [1, 2].map(|schema_version| {
        let manifest = create_manifest(&["run"], &["run"], schema_version);
        client.engine.register_module(manifest, |guest, event| match event {
            Event::Migration { record, .. } => Ok(Completion::Return(record.value)),
            Event::Start { .. } => guest.write_root(()).map(|_| Completion::Return(Value::null())),
            _ => set_timer(guest, 3_600_000_000, to_record("x".repeat(10_000)))
                .map(|()| Completion::Return(Value::null())),
        })
    });
    let Spawned { root, admin } = from_value(&client.try_spawn(1, old_module, ()).unwrap());
    call_until_trapped(&mut client, root, "run", ());
    let full_storage = get_storage(&mut client, root);
    client.call_method::<UpgradeReport>(admin, UPGRADE, create_upgrade(new_module, ()));
    client.try_call(admin, MIGRATE, ()).unwrap();
    assert_eq!(get_storage(&mut client, root), full_storage);
}

#[test]
fn upgrade_frees_the_quota_of_transient_state() {
    let mut client = create_client();
    let Spawned { root, admin } = client.spawn_service(1);
    let arguments = ("transient", 100, None::<Slot>);
    let success_count = call_until_trapped(&mut client, root, "create", arguments);
    let upgrade = create_upgrade(client.service_module, ());
    client.call_method::<UpgradeReport>(admin, UPGRADE, upgrade);
    assert_eq!(call_until_trapped(&mut client, root, "create", arguments), success_count);
    client.audit_state();
}

#[test]
fn queued_messages_are_charged_to_their_sender_until_they_are_delivered() {
    for target_shard in [1, 2] {
        let mut client = create_client();
        let (sender, target) = (client.spawn_service(1).root, client.spawn_service(target_shard));
        client.call_method::<()>(target.admin, SUSPEND, ());
        let success_count = call_until_trapped(&mut client, sender, "flood", (target.root, 100));
        client.run_until_idle();
        [1, 2].into_iter().for_each(|shard| client.restart_leader(shard));
        assert_eq!(get_storage(&mut client, sender).queued_bytes, QUOTA_BYTES);
        assert_eq!(get_storage(&mut client, target.root).queued_bytes, 0);

        client.call_method::<()>(target.admin, RESUME, ());
        assert_eq!(get_storage(&mut client, sender).queued_bytes, 0);
        assert_eq!(client.call_method::<u64>(target.root, "add", 0), 100 * success_count);
        client.call_method::<()>(sender, "flood", (target.root, 100));
    }
}

#[test]
fn dead_letters_are_charged_to_their_sender_until_they_are_discarded() {
    let mut client = create_client();
    let (sender, target) = (client.spawn_service(1).root, client.spawn_service(2));
    client.call_method::<()>(target.admin, TERMINATE, TerminateArguments { reason: "".into() });
    let success_count = call_until_trapped(&mut client, sender, "flood", (target.root, 100));
    assert_eq!(get_storage(&mut client, sender).queued_bytes, QUOTA_BYTES);
    for sequence in 1..=100 * success_count {
        client.call_method::<()>(
            target.admin,
            DISCARD_DEAD_LETTER,
            DeadLetterArguments { sequence },
        );
    }
    assert_eq!(get_storage(&mut client, sender).queued_bytes, 0);
}

#[test]
fn messages_to_an_unreachable_shard_stop_at_the_quota_and_all_arrive() {
    let mut client = create_client();
    let (sender, target) = (client.spawn_service(1).root, client.spawn_service(2).root);
    client.broken_links.insert((1, 2));
    let success_count = call_until_trapped(&mut client, sender, "flood", (target, 10));
    client.audit_state();
    client.broken_links.clear();
    assert_eq!(get_storage(&mut client, sender).queued_bytes, 0);
    assert_eq!(client.call_method::<u64>(target, "add", 0), 10 * success_count);
}

#[test]
fn result_that_its_handler_stores_counts_once() {
    for (result_bytes, callee_shard, is_stored) in
        [(200_000, 1, true), (200_000, 2, true), (270_000, 2, false)]
    {
        let mut client = create_client();
        let manifest = create_manifest(&["fetch", "read"], &["store"], 1);
        let module = client.engine.register_module(manifest, move |guest, event| {
            match event {
                Event::Start { .. } => guest.write_root(())?,
                Event::Message { method, .. } if method == "read" => {
                    return Ok(Completion::Return(to_value("x".repeat(result_bytes))));
                }
                Event::Message { arguments, .. } => {
                    let Slot(callee) = from_value(&arguments);
                    let promise =
                        guest.obtain_name(create_send(callee, "read", ReplyMode::Promise))?;
                    let (promises, context) = (vec![promise], to_record(()));
                    guest.run_syscall(Syscall::Watch {
                        promises,
                        handler: "store".into(),
                        context,
                    })?;
                }
                _ => guest.write_root("x".repeat(result_bytes))?,
            }
            Ok(Completion::Return(Value::null()))
        });
        let [caller, callee] = [1, callee_shard]
            .map(|shard| from_value::<Spawned>(&client.try_spawn(shard, module, ()).unwrap()).root);
        client.call_method::<()>(caller, "fetch", callee);
        let state_bytes = get_storage(&mut client, caller).state_bytes;
        assert_eq!(state_bytes > 200_000, is_stored);
        if !is_stored {
            assert_waits_for_quota(&mut client, caller);
        }
    }
}

/// Returns an escrow at its quota, and a contract that has sent it `store`, one-way or as a call, and has then exited.
/// The escrow logs `store` and the contract's proof, and `clear` frees its storage.
fn create_full_escrow(client: &mut Client, reply: ReplyMode) -> Spawned {
    let manifest = create_manifest(&["fill", "monitor", "store", "clear", "commit"], &["run"], 1);
    let module = client.engine.register_module(manifest, move |guest, event| {
        let write_log = |guest: &mut Guest, message: &str| {
            guest.run_syscall(Syscall::Log { level: LogLevel::Info, message: message.into() })
        };
        match event {
            Event::Message { method, arguments, .. } => match method.as_str() {
                "fill" => guest.write_root("x".repeat(250_000))?,
                "clear" => guest.write_root(())?,
                "monitor" => {
                    let monitor =
                        guest.obtain_name(Syscall::Monitor { object: arguments.slots[0] })?;
                    let (promises, context) = (vec![monitor], to_record(()));
                    guest.run_syscall(Syscall::Watch {
                        promises,
                        handler: "run".into(),
                        context,
                    })?;
                }
                "store" => {
                    set_timer(guest, 3_600_000_000, to_record("x".repeat(20_000)))?;
                    write_log(guest, "store")?;
                }
                _ => {
                    guest.run_syscall(create_send(arguments.slots[0], "store", reply))?;
                    guest.run_syscall(Syscall::Exit { reason: "finished".into() })?;
                }
            },
            Event::Notification { .. } => drop(write_log(guest, "proof")?),
            _ => guest.write_root(())?,
        }
        Ok(Completion::Return(Value::null()))
    });
    let [escrow, contract] =
        [1, 2].map(|shard| from_value::<Spawned>(&client.try_spawn(shard, module, ()).unwrap()));
    client.call_method::<()>(escrow.root, "fill", ());
    client.call_method::<()>(escrow.root, "monitor", contract.root);
    client.call_method::<()>(contract.root, "commit", escrow.root);
    client.run_for(Duration::from_secs(30));
    assert_waits_for_quota(client, escrow.root);
    assert_eq!(read_log(client, escrow.root), [""; 0]);
    escrow
}

#[test]
fn saved_message_waits_at_the_quota_and_runs_before_its_senders_proof_once_there_is_space() {
    for (reply, has_failover) in [(ReplyMode::OneWay, false), (ReplyMode::Promise, true)] {
        let mut client = create_client();
        let escrow = create_full_escrow(&mut client, reply);
        if has_failover {
            client.restart_leader(1);
            client.run_until_idle();
            assert_waits_for_quota(&mut client, escrow.root);
        }
        client.call_method::<()>(escrow.root, "clear", ());
        client.run_until_idle();
        assert_eq!(read_log(&mut client, escrow.root), ["store", "proof"]);
        client.audit_state();
    }
}

#[test]
fn operator_skips_a_message_that_waits_at_the_quota() {
    let mut client = create_client();
    let escrow = create_full_escrow(&mut client, ReplyMode::OneWay);
    client.call_method::<SkipReport>(escrow.admin, SKIP, SkipArguments::default());
    client.run_until_idle();
    assert_eq!(read_log(&mut client, escrow.root), ["proof"]);
    let [letter] = &client.list_dead_letters(escrow.root)[..] else {
        panic!("expected one letter")
    };
    assert!(letter.cause.contains(TRAP_TEXT), "{letter:?}");
    client.audit_state();
}

/// Returns a component near its quota with a due timer that exceeds it. `set` sets a timer that logs and stores as many
/// bytes as its argument says, `cancel` cancels the first one, and `clear` frees the storage.
fn create_waiting_timer(client: &mut Client, is_ordered: bool) -> Slot {
    let first_timer = std::rc::Rc::new(std::cell::Cell::new(None));
    let manifest = create_manifest(&["fill", "set", "cancel", "clear"], &["run"], 1);
    let module = client.engine.register_module(manifest, move |guest, event| {
        match event {
            Event::Message { method, arguments, .. } => match method.as_str() {
                "fill" => guest.write_root("x".repeat(250_000))?,
                "clear" => guest.write_root(())?,
                "cancel" => {
                    guest
                        .run_syscall(Syscall::CancelTimer { timer: first_timer.get().unwrap() })?;
                    // The usage must not fall.
                    guest.write_root("x".repeat(252_000))?;
                }
                _ => {
                    let (delay_us, handler) = (1000, "run".into());
                    let context = to_record(from_value::<usize>(&arguments));
                    let timer = guest.obtain_name(match is_ordered {
                        true => Syscall::SetTimer { delay_us, handler, context },
                        false => Syscall::SetUnorderedTimer { delay_us, handler, context },
                    })?;
                    first_timer.set(first_timer.get().or(Some(timer)));
                }
            },
            Event::Notification { context, .. } => {
                let byte_count: usize = from_value(&context.value);
                set_timer(guest, 3_600_000_000, to_record("x".repeat(byte_count)))?;
                let message = byte_count.to_string();
                guest.run_syscall(Syscall::Log { level: LogLevel::Info, message })?;
            }
            _ => guest.write_root(())?,
        }
        Ok(Completion::Return(Value::null()))
    });
    let root = from_value::<Spawned>(&client.try_spawn(1, module, ()).unwrap()).root;
    client.call_method::<()>(root, "fill", ());
    client.call_method::<()>(root, "set", 20_000);
    client.run_for(Duration::from_secs(2));
    assert_waits_for_quota(client, root);
    root
}

#[test]
fn unordered_timer_passes_one_that_waits_at_the_quota() {
    let mut client = create_client();
    let root = create_waiting_timer(&mut client, false);
    client.call_method::<()>(root, "set", 1);
    client.run_for(Duration::from_secs(2));
    assert_eq!(read_log(&mut client, root), ["1"]);
    client.restart_leader(1);
    client.run_for(Duration::from_secs(2));
    assert_waits_for_quota(&mut client, root);

    client.call_method::<()>(root, "clear", ());
    client.run_for(Duration::from_secs(2));
    assert_eq!(read_log(&mut client, root), ["1", "20000"]);
    client.audit_state();
}

#[test]
fn cancellation_ends_the_wait_of_a_timer_at_the_quota() {
    for is_ordered in [true, false] {
        let mut client = create_client();
        let root = create_waiting_timer(&mut client, is_ordered);
        client.call_method::<()>(root, "cancel", ());
        client.call_method::<()>(root, "set", 1);
        client.run_for(Duration::from_secs(2));
        assert_eq!(read_log(&mut client, root), ["1"]);
        assert_eq!(client.inspect_owner(root).summary.wait, None);
        client.audit_state();
    }
}

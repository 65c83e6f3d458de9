//! No delivery commits a decision after its deadline, and no queued event delays its abort.

use super::*;

const TIMEOUT: Duration = Duration::from_millis(500);
const COMMITTED: &str = "Committed";

/// Makes the syscalls of the SDK's `Decision`. `forward` sends 1,000 bytes to its argument.
fn run_decider(guest: &mut Guest, event: Event) -> GuestResult {
    let resolve = |guest: &mut Guest, resolver, value: &str| {
        let resolution = Resolution::Fulfill(to_value(value));
        guest.run_syscall(Syscall::Resolve { resolver, resolution })
    };
    let result = match event {
        Event::Message { method, .. } if method == "open" => {
            let (promise, resolver) = create_promise(guest)?;
            guest.run_syscall(Syscall::MakeResolverDurable { resolver })?;
            let timer = guest.obtain_name(Syscall::SetUnorderedTimer {
                delay_us: TIMEOUT.as_micros() as u64,
                handler: DECISION_HANDLER.into(),
                context: to_record(Slot(resolver)),
            })?;
            guest.write_root((Slot(timer), Slot(resolver)))?;
            to_value([Slot(promise)])
        }
        Event::Message { method, record, .. } if method == "commit" => {
            guest.run_syscall(Syscall::CancelTimer { timer: record.value.slots[0] })?;
            let message = format!("{:?}", resolve(guest, record.value.slots[1], COMMITTED)?);
            guest.run_syscall(Syscall::Log { level: LogLevel::Info, message })?;
            Value::null()
        }
        Event::Message { arguments, .. } => {
            let (target, method, reply) = (arguments.slots[0], "hold".into(), ReplyMode::OneWay);
            let arguments = to_value("x".repeat(1000));
            guest.run_syscall(Syscall::Send { target, method, arguments, reply })?;
            Value::null()
        }
        Event::Notification { context, .. } => {
            resolve(guest, context.value.slots[0], ABORTED_DECISION).map(|_| Value::null())?
        }
        _ => guest.write_root(()).map(|()| Value::null())?,
    };
    Ok(Completion::Return(result))
}

/// Returns the decider and its decision's promise.
fn open_decision(client: &mut Client) -> (Spawned, LocalName) {
    let manifest = create_manifest(&["open", "commit", "forward"], &[DECISION_HANDLER], 1);
    let module = client.engine.register_module(manifest, run_decider);
    let decider: Spawned = from_value(&client.try_spawn(1, module, ()).unwrap());
    let [Slot(promise)] = client.call_method(decider.root, "open", ());
    (decider, promise)
}

/// The one call of `commit` must have got the same answer as the watchers.
#[track_caller]
fn assert_verdict(client: &mut Client, root: Slot, promise: LocalName, is_committed: bool) {
    let verdict = if is_committed { COMMITTED } else { ABORTED_DECISION };
    let response = client.run_command(Command::Watch { promise });
    assert_eq!(response, Response::Settled(Ok(to_value(verdict))));
    client.run_until_idle();
    assert_eq!(read_log(client, root), [if is_committed { "Done" } else { "Stale" }]);
    client.audit_state();
}

#[test]
fn queued_commit_succeeds_exactly_if_it_runs_before_the_deadline() {
    let disturbances: [fn(&mut Client, Slot); 3] = [
        |_, _| {},
        |client, _| client.restart_leader(1),
        |client, admin| _ = client.move_component(admin, 2).unwrap(),
    ];
    for disturb_decider in disturbances {
        for is_late in [false, true] {
            let mut client = Client::new(2);
            let (Spawned { root, admin }, promise) = open_decision(&mut client);
            client.call_method::<()>(admin, SUSPEND, ());
            client.submit_command(create_call(root, "commit", ()));
            client.run_for(if is_late { 2 * TIMEOUT } else { TIMEOUT / 5 });
            disturb_decider(&mut client, admin);
            client.call_method::<()>(admin, RESUME, ());
            assert_verdict(&mut client, root, promise, !is_late);
        }
    }
}

#[test]
fn commit_fails_after_the_deadline_even_if_the_timer_has_not_fired() {
    let mut client = Client::new(1);
    let (decider, promise) = open_decision(&mut client);
    // The call's arrival precedes the deadline, and its slice follows it.
    client.submit_command(create_call(decider.root, "commit", ()));
    client.advance_time(2 * TIMEOUT);
    assert_verdict(&mut client, decider.root, promise, false);
}

#[test]
fn deadline_passes_messages_that_wait_for_credit() {
    let config = KernelConfig { flow_credit_bytes: 2000, ..KernelConfig::default() };
    let mut client = Client::with_config(2, config);
    let archive = client.spawn_service(2).root;
    let (decider, promise) = open_decision(&mut client);
    let watch_id = client.submit_command(Command::Watch { promise });
    client.broken_links.extend([(1, 2), (2, 1)]);
    let request_ids =
        [(); 50].map(|()| client.submit_command(create_call(decider.root, "forward", archive)));
    client.run_for(2 * TIMEOUT);
    assert_eq!(client.find_final_response(request_ids[49]), None, "no message waits for credit");
    assert_eq!(
        client.find_final_response(watch_id),
        Some(&Response::Settled(Ok(to_value(ABORTED_DECISION))))
    );
}

//! A client's messages cost that client, however many sessions it has and whoever passes them on.

use std::time::Duration;

use vatwork_abi::{Completion, Event, ReplyMode, Resolution, Syscall, SyscallResult, Value};
use vatwork_kernel::KernelConfig;

use super::*;

const QUOTA_BYTES: u64 = 1 << 20;

/// Its `call_many` passes a payload of the given size to the method `fail` of a target, and its `link` to `echo`.
/// It makes a tail call, or with `follows` settles its result as the call's promise does.
fn spawn_router(client: &mut Client, shard: u32) -> (Spawned, ComponentId) {
    let run_event = |guest: &mut Guest, event: Event| match event {
        Event::Message { method, arguments, .. } if method == "call_many" || method == "link" => {
            let (Slot(target), byte_count, follows): (Slot, usize, bool) = from_value(&arguments);
            let resolver = guest.obtain_name(Syscall::TakeResolver)?;
            let reply = if follows { ReplyMode::Promise } else { ReplyMode::Forward { resolver } };
            let method = if method == "link" { "echo" } else { "fail" }.into();
            let arguments = to_value("x".repeat(byte_count));
            let send = Syscall::Send { target, method, arguments, reply };
            if let SyscallResult::Name(promise) = guest.run_syscall(send)? {
                let resolution = Resolution::Follow { promise };
                guest.run_syscall(Syscall::Resolve { resolver, resolution })?;
            }
            Ok(Completion::Return(Value::null()))
        }
        event => run_service(guest, event),
    };
    let module = client.engine.register_module(create_service_manifest(1), run_event);
    let router: Spawned = from_value(&client.try_spawn(shard, module, ()).unwrap());
    (router, client.inspect_owner(router.root).summary.component)
}

fn open_session(client: &mut Client, token: u64, key: &str) -> Process {
    Process::open(client, 1, create_principal(token, &token.to_string()), key, 1)
}

fn start_cluster() -> Client {
    Client::with_config(3, KernelConfig { client_quota_bytes: QUOTA_BYTES, ..Default::default() })
}

#[test]
fn failures_behind_a_router_count_toward_the_client_even_after_its_session_has_closed() {
    for follows in [false, true] {
        let mut client = start_cluster();
        let (router, router_id) = spawn_router(&mut client, 2);
        let (ledger, ledger_id) = spawn_component(&mut client, 3);
        client.call_method::<()>(router.admin, SUSPEND, ());
        let mut process = open_session(&mut client, 2, "first");
        let [root, target] = [router_id, ledger_id].map(|id| process.import_root(&mut client, id));
        for _ in 0..500 {
            let send = create_send(root, "call_many", (target, 1000, follows));
            assert_eq!(process.run_command(&mut client, None, send), Response::Done);
        }
        process.run_operation(&mut client, SessionOperation::Close);
        client.run_until_idle();
        client.call_method::<()>(router.admin, RESUME, ());
        client.run_until_idle();
        client.restart_leader(1);
        assert_eq!(client.inspect_owner(router.root).storage.queued_bytes, 0);
        client.audit_state();

        let call_router = |client: &mut Client, token, key| {
            let mut process = open_session(client, token, key);
            let root = process.import_root(client, router_id);
            process.run_command(client, None, create_call(root, "add", 0))
        };
        let refusal = call_router(&mut client, 2, "second");
        assert_invalid(refusal.clone(), "client_quota_bytes=1048576");
        // `vatwork session list` does not show these letters, which belong to no session.
        assert_invalid(refusal, "dead letters");
        assert_eq!(call_router(&mut client, 3, "other"), create_total(0));
        let admin = if follows { router.admin } else { ledger.admin };
        for sequence in 1..=500 {
            client.call_method::<()>(admin, DISCARD_DEAD_LETTER, DeadLetterArguments { sequence });
        }
        client.run_until_idle();
        assert_eq!(call_router(&mut client, 2, "third"), create_total(0));
        let row_counts = client.audit_state().table_row_counts;
        assert_eq!(row_counts["session_details"], row_counts["sessions"]);
    }
}

#[test]
fn router_pays_for_a_tail_call_that_is_much_larger_than_its_message() {
    let mut client = start_cluster();
    let (router, router_id) = spawn_router(&mut client, 2);
    let ledger_id = spawn_component(&mut client, 3).1;
    let mut process = open_session(&mut client, 2, "key");
    let [root, target] = [router_id, ledger_id].map(|id| process.import_root(&mut client, id));
    for _ in 0..4 {
        process.run_command(
            &mut client,
            None,
            create_send(root, "call_many", (target, 500_000, false)),
        );
        client.run_for(Duration::from_secs(1));
    }
    assert!(client.inspect_owner(router.root).storage.queued_bytes > QUOTA_BYTES);
    assert_eq!(
        process.run_command(&mut client, None, create_call(root, "add", 0)),
        create_total(0)
    );
    client.audit_state();
}

#[test]
fn client_gains_no_turns_in_an_inbox_by_opening_sessions() {
    const MESSAGE_COUNT: u64 = 160;
    for has_failover in [false, true] {
        let mut client = Client::new(1);
        let (service, component) = spawn_component(&mut client, 1);
        client.call_method::<()>(service.admin, SUSPEND, ());
        for index in 0..16 {
            let mut process = open_session(&mut client, 2, &index.to_string());
            let root = process.import_root(&mut client, component);
            for _ in 0..MESSAGE_COUNT {
                process.send_command(&mut client, None, create_send(root, "add", 1));
            }
        }
        let mut process = open_session(&mut client, 3, "key");
        let root = process.import_root(&mut client, component);
        for _ in 0..MESSAGE_COUNT {
            process.run_command(&mut client, None, create_send(root, "add", 0));
        }
        let operation = process.create_submission(None, create_call(root, "add", 0));
        process.send_operation(&mut client, operation.clone());
        client.run_for(Duration::from_millis(500));
        if has_failover {
            client.restart_leader(1);
        }
        client.call_method::<()>(service.admin, RESUME, ());
        let Response::Settled(Ok(total)) = process.run_operation(&mut client, operation) else {
            panic!("the call failed");
        };
        let turn_count: u64 = from_value(&total);
        assert!(
            (MESSAGE_COUNT / 2..2 * MESSAGE_COUNT).contains(&turn_count),
            "turn_count={turn_count}"
        );
    }
}

#[test]
fn sequential_sends_without_credit_hold_only_their_own_client() {
    let config = KernelConfig { flow_credit_bytes: 1000, ..Default::default() };
    let mut client = Client::with_config(1, config);
    let (router, router_id) = spawn_router(&mut client, 1);
    let (archive, archive_id) = spawn_component(&mut client, 1);
    let [mut sender, mut follower, mut bystander] =
        [(2, "sends"), (2, "calls"), (3, "calls")].map(|(token, key)| {
            let mut process = open_session(&mut client, token, key);
            process.options.is_sequential = true;
            process
        });
    for admin in [router.admin, archive.admin] {
        client.call_method::<()>(admin, SUSPEND, ());
    }
    let [root, target] = [router_id, archive_id].map(|id| sender.import_root(&mut client, id));
    for _ in 0..100 {
        let send = create_send(root, "link", (target, 10_000, false));
        assert_eq!(sender.run_command(&mut client, None, send), Response::Done);
    }
    client.call_method::<()>(router.admin, RESUME, ());
    let request_ids = [&mut follower, &mut bystander].map(|process| {
        let root = process.import_root(&mut client, router_id);
        process.send_command(&mut client, None, create_call(root, "add", 0))
    });
    client.run_for(Duration::from_secs(1));
    let responses = request_ids.map(|request_id| client.find_final_response(request_id));
    assert_eq!(responses, [None, Some(&create_total(0))]);
    assert!(client.inspect_owner(archive.root).summary.queued_event_count < 10);
    client.call_method::<()>(archive.admin, RESUME, ());
    assert_eq!(client.wait_for_response(request_ids[0]), create_total(0));
    client.audit_state();
}

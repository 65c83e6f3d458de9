//! What sessions store counts toward quotas, and ends with their tokens.

use std::time::Duration;

use vatwork_abi::{Completion, Event, LocalName, ReplyMode, Syscall};
use vatwork_kernel::KernelConfig;

use super::*;

const QUOTA_BYTES: u64 = 1 << 20;
/// The result of `create` for this many objects is about 3 KiB, and has as many names.
const OBJECT_COUNT: u64 = 1000;

fn create_large_call(root: Slot, names_promise: bool) -> Command {
    let arguments = to_value(("durable", OBJECT_COUNT, ()));
    Command::Call { target: root.0, method: "create".into(), arguments, names_promise }
}

fn start_large_promise(client: &mut Client, process: &mut Process, root: Slot) -> LocalName {
    let request_id = process.send_command(client, None, create_large_call(root, true));
    client.run_until(|cluster| cluster.responses.contains_key(&request_id));
    let Response::Accepted { promise: Some(promise), .. } = client.responses[&request_id][0] else {
        panic!("the call was not accepted");
    };
    promise
}

fn is_fulfilled(response: &Response) -> bool {
    matches!(response, Response::Settled(Ok(_)))
}

fn sum_bytes(client: &mut Client) -> u64 {
    list_sessions(client).iter().map(|summary| summary.byte_count).sum()
}

#[test]
fn watches_fail_above_the_sessions_quota_until_results_are_discarded() {
    let config = KernelConfig { session_quota_bytes: QUOTA_BYTES, ..Default::default() };
    let mut client = Client::with_config(1, config);
    let (_, component) = spawn_component(&mut client, 1);
    let mut process = Process::open(&mut client, 1, create_principal(2, "a"), "key", 1);
    let root = process.import_root(&mut client, component);
    let watch = Command::Watch { promise: start_large_promise(&mut client, &mut process, root) };
    let mut responses = (0..1000).map(|_| process.run_command(&mut client, None, watch.clone()));
    let response = responses.find(|response| !is_fulfilled(response));
    assert_invalid(response.unwrap(), "session_quota_bytes=1048576");
    assert_invalid(
        process.run_command(&mut client, Some("key"), watch.clone()),
        "session_quota_bytes",
    );
    assert!((QUOTA_BYTES..2 * QUOTA_BYTES).contains(&sum_bytes(&mut client)));

    let ranges = std::iter::once(0..process.next_sequence).collect();
    process.run_operation(&mut client, SessionOperation::DiscardResults(ranges));
    assert!(is_fulfilled(&process.run_command(&mut client, None, watch)));
    client.audit_state();
}

#[test]
fn small_results_do_not_make_a_watch_fail() {
    let quota_bytes = 16 << 10;
    let config = KernelConfig { session_quota_bytes: quota_bytes, ..Default::default() };
    let mut client = Client::with_config(1, config);
    let (_, component) = spawn_component(&mut client, 1);
    let mut process = Process::open(&mut client, 1, create_principal(2, "a"), "key", 1);
    let root = process.import_root(&mut client, component);
    for key in 0..100 {
        process.run_command(&mut client, Some(&key.to_string()), create_call(root, "add", 0));
    }
    assert!(sum_bytes(&mut client) > quota_bytes);
    let arguments = to_value(("durable", 20, ()));
    let call =
        Command::Call { target: root.0, method: "create".into(), arguments, names_promise: true };
    let request_id = process.send_command(&mut client, None, call);
    client.run_until(|cluster| cluster.responses.contains_key(&request_id));
    let Response::Accepted { promise: Some(promise), .. } = client.responses[&request_id][0] else {
        panic!("the call was not accepted");
    };
    assert!(is_fulfilled(&process.run_command(&mut client, None, Command::Watch { promise })));
}

#[test]
fn pending_watches_cannot_settle_far_past_the_quotas() {
    let config = KernelConfig { client_quota_bytes: QUOTA_BYTES, ..Default::default() };
    let mut client = Client::with_config(1, config);
    let (service, component) = spawn_component(&mut client, 1);
    let mut process = Process::open(&mut client, 1, create_principal(2, "a"), "key", 1);
    let root = process.import_root(&mut client, component);
    client.call_method::<()>(service.admin, SUSPEND, ());
    let watch = Command::Watch { promise: start_large_promise(&mut client, &mut process, root) };
    let request_ids =
        Vec::from_iter((0..1000).map(|_| process.send_command(&mut client, None, watch.clone())));
    client.run_for(Duration::from_secs(1));
    client.call_method::<()>(service.admin, RESUME, ());

    assert!(is_fulfilled(&client.wait_for_response(request_ids[0])));
    assert_invalid(client.wait_for_response(request_ids[999]), "client_quota_bytes=1048576");
    assert!(sum_bytes(&mut client) < 3 * QUOTA_BYTES);
    client.run_until_idle();
    client.audit_state();
}

/// Saves 30 keyed calls whose results have references and need over 5 quotas. They then commit in
/// another shard while the session's has `space`. Returns what a fetch of each gets from a new leader.
fn settle_large_calls(space: DiskSpace) -> (Client, Vec<Response>) {
    let config = KernelConfig { client_quota_bytes: QUOTA_BYTES, ..Default::default() };
    let mut client = Client::with_config(2, config);
    let (service, component) = spawn_component(&mut client, 2);
    let mut process = Process::open(&mut client, 1, create_principal(2, "a"), "key", 1);
    let call = create_large_call(process.import_root(&mut client, component), false);
    client.call_method::<()>(service.admin, SUSPEND, ());
    let keys = Vec::from_iter((0..30).map(|index| format!("invoice-{index}")));
    keys.iter().for_each(|key| _ = process.send_command(&mut client, Some(key), call.clone()));
    client.run_for(Duration::from_secs(1));
    client.get_shard(1).kernel.set_disk_spaces(vec![space]);
    client.call_method::<()>(service.admin, RESUME, ());
    client.run_for(Duration::from_secs(1));
    client.restart_leader(1);
    let fetch_result =
        |key| process.run_operation(&mut client, SessionOperation::Fetch(CommandId::Key(key)));
    let responses = keys.into_iter().map(fetch_result).collect();
    let response = process.run_command(&mut client, Some("new"), call);
    assert!(
        matches!(&response, Response::Refused(RequestError::UncheckedKey { message })
            if message.contains("client_quota_bytes")),
        "response={response:?}"
    );
    client.run_until_idle();
    client.audit_state();
    (client, responses)
}

fn create_full_disk() -> DiskSpace {
    DiskSpace::new(3 << 28, 1 << 40)
}

#[test]
fn outcomes_of_saved_calls_are_stored_far_past_the_quota() {
    let (mut client, responses) = settle_large_calls(DiskSpace::default());
    assert!(responses.iter().all(is_fulfilled), "an outcome was dropped");
    assert!(sum_bytes(&mut client) > 5 * QUOTA_BYTES);
}

#[test]
fn outcomes_far_past_the_quota_are_stored_on_full_disks() {
    let (_, responses) = settle_large_calls(create_full_disk());
    assert!(responses.iter().all(is_fulfilled), "an outcome was dropped");
}

/// Saves 30 numbered calls like those of [`settle_large_calls`], but in the session's shard, whose
/// disks then have `spaces`. Returns a further call, and the responses to the waiting requests.
fn settle_numbered_calls(spaces: Vec<DiskSpace>) -> (Client, (Process, Command), Vec<Response>) {
    let config = KernelConfig { client_quota_bytes: QUOTA_BYTES, ..Default::default() };
    let mut client = Client::with_config(1, config);
    let (service, component) = spawn_component(&mut client, 1);
    let mut process = Process::open(&mut client, 1, create_principal(2, "a"), "key", 1);
    let root = process.import_root(&mut client, component);
    client.call_method::<()>(service.admin, SUSPEND, ());
    start_large_promise(&mut client, &mut process, root);
    let call = create_large_call(root, false);
    let request_ids =
        Vec::from_iter((0..30).map(|_| process.send_command(&mut client, None, call.clone())));
    client.run_for(Duration::from_secs(1));
    client.get_shard(1).kernel.set_disk_spaces(spaces);
    client.call_method::<()>(service.admin, RESUME, ());
    let responses = request_ids.into_iter().map(|id| client.wait_for_response(id)).collect();
    client.run_until_idle();
    client.audit_state();
    (client, (process, call), responses)
}

#[test]
fn saved_calls_in_the_sessions_shard_are_delivered_above_the_quota() {
    for spaces in [
        vec![DiskSpace::default()],
        vec![create_full_disk(), DiskSpace::default(), DiskSpace::default()],
    ] {
        let (_, _, responses) = settle_numbered_calls(spaces);
        assert!(responses.iter().all(is_fulfilled), "a saved call was rolled back");
    }
}

/// Calls with results of 100 KB, of which 12 MB would fill the fullest disk of the session's shard.
#[test]
fn every_committed_call_can_be_fetched_and_its_outcomes_fill_no_disk() {
    const CALL_COUNT: u64 = 300;
    let small_disk = DiskSpace::new(16 << 20, 16 << 20);
    // The result is direct in the session's shard or another, or comes through a tail call.
    for (shard, tail_call_count) in [(1, 0), (2, 0), (1, 1), (2, 1)] {
        println!("shard={shard} tail_call_count={tail_call_count}");
        let mut client = Client::new(2);
        let module =
            client.engine.register_module(create_manifest(&["count", "get"], &[], 1), run_counter);
        let service: Spawned = from_value(&client.try_spawn(shard, module, ()).unwrap());
        let component = client.identify_owner(service.root);
        let mut process = Process::open(&mut client, 1, create_principal(2, "a"), "key", 1);
        let call =
            create_call(process.import_root(&mut client, component), "count", tail_call_count);
        client.call_method::<()>(service.admin, SUSPEND, ());
        let sequences = process.next_sequence..process.next_sequence + CALL_COUNT;
        sequences.clone().for_each(|_| _ = process.send_command(&mut client, None, call.clone()));
        client.run_for(Duration::from_secs(1));
        client.get_shard(1).kernel.set_disk_spaces(vec![
            small_disk,
            DiskSpace::default(),
            DiskSpace::default(),
        ]);
        client.call_method::<()>(service.admin, RESUME, ());
        client.run_for(Duration::from_secs(4));
        let byte_count = sum_bytes(&mut client);
        assert!(byte_count < small_disk.get_free_bytes(), "byte_count={byte_count}");

        // The new leader has space again.
        client.restart_leader(1);
        let mut counts = Vec::new();
        for sequence in sequences {
            match process
                .run_operation(&mut client, SessionOperation::Fetch(CommandId::Sequence(sequence)))
            {
                Response::Settled(Ok(value)) => counts.push(from_value::<(u64, String)>(&value).0),
                response => panic!("response={response:?}"),
            }
        }
        assert_eq!(counts, Vec::from_iter(1..=client.call_method::<u64>(service.root, "get", ())));
        client.run_until_idle();
        client.audit_state();
    }
}

#[test]
fn saved_calls_wait_while_their_outcomes_could_fill_a_disk() {
    const CALL_COUNT: u64 = 200;
    let small_disk = DiskSpace::new(16 << 20, 16 << 20);
    for has_discard in [false, true] {
        let mut client = Client::new(1);
        let module =
            client.engine.register_module(create_manifest(&["count", "get"], &[], 1), run_counter);
        let service: Spawned = from_value(&client.try_spawn(1, module, ()).unwrap());
        let component = client.identify_owner(service.root);
        let mut process = Process::open(&mut client, 1, create_principal(2, "a"), "key", 1);
        let call = create_call(process.import_root(&mut client, component), "count", 0);
        client.call_method::<()>(service.admin, SUSPEND, ());
        let first_sequence = process.next_sequence;
        (0..CALL_COUNT).for_each(|_| _ = process.send_command(&mut client, None, call.clone()));
        client.run_for(Duration::from_secs(1));
        client.get_shard(1).kernel.set_disk_spaces(vec![
            small_disk,
            DiskSpace::default(),
            DiskSpace::default(),
        ]);
        client.call_method::<()>(service.admin, RESUME, ());
        client.run_for(Duration::from_secs(50));
        let byte_count = sum_bytes(&mut client);
        assert!(
            byte_count < small_disk.get_available_bytes() + (1 << 20),
            "byte_count={byte_count}"
        );
        let summary = client.inspect_owner(service.root).summary;
        assert!(
            summary.wait.as_ref().is_some_and(|wait| wait.contains("disk space")),
            "{summary:?}"
        );

        if has_discard {
            let count = client.call_method::<u64>(service.root, "get", ());
            let ranges = std::iter::once(0..first_sequence + count).collect();
            process.run_operation(&mut client, SessionOperation::DiscardResults(ranges));
        } else {
            client.get_shard(1).kernel.set_disk_spaces(vec![DiskSpace::default()]);
        }
        client.run_for(Duration::from_secs(5));
        assert_eq!(client.call_method::<u64>(service.root, "get", ()), CALL_COUNT);
        client.run_until_idle();
        client.audit_state();
    }
}

/// `count` makes as many tail calls as its argument says, then increments the root and returns it with padding.
fn run_counter(guest: &mut Guest, event: Event) -> GuestResult {
    let (object, mut count, mut result) = (guest.root, 0_u64, to_value(()));
    if let Event::Message { method, record, arguments, .. } = event {
        count = from_value(&record.value);
        if method == "get" {
            return Ok(Completion::Return(to_value(count)));
        }
        if let Some(remaining_count) = from_value::<u64>(&arguments).checked_sub(1) {
            let reply = ReplyMode::Forward { resolver: guest.obtain_name(Syscall::TakeResolver)? };
            guest.run_syscall(Syscall::Send {
                target: object,
                method,
                arguments: to_value(remaining_count),
                reply,
            })?;
            return Ok(Completion::Return(result));
        }
        count += 1;
        result = to_value((count, "x".repeat(100_000)));
    }
    guest.run_syscall(Syscall::WriteObject { object, record: to_record(count) })?;
    Ok(Completion::Return(result))
}

#[test]
fn numbered_commands_past_the_quota_are_refused_without_growth() {
    let (mut client, (mut process, call), responses) =
        settle_numbered_calls(vec![DiskSpace::default()]);
    let byte_count = sum_bytes(&mut client);
    assert!(byte_count > QUOTA_BYTES);
    for _ in 0..100 {
        assert_invalid(process.run_command(&mut client, None, call.clone()), "client_quota_bytes");
    }
    assert_eq!(sum_bytes(&mut client), byte_count);

    client.restart_leader(1);
    let ranges = std::iter::once(0..process.next_sequence).collect();
    process.run_operation(&mut client, SessionOperation::DiscardResults(ranges));
    let refused_sequence = process.next_sequence - 1;
    for response in responses {
        let Response::Settled(Ok(value)) = response else { continue };
        process.run_command(&mut client, None, Command::Release { names: value.slots });
    }
    client.run_until_idle();
    // A delayed attempt of a refused command must not run, although there is space now.
    let next_sequence = std::mem::replace(&mut process.next_sequence, refused_sequence);
    let response = process.run_command(&mut client, None, call.clone());
    process.next_sequence = next_sequence;
    assert_eq!(response, Response::Refused(RequestError::NoStoredResult));
    let response = process.run_command(&mut client, None, call);
    assert!(is_fulfilled(&response), "response={response:?}");
    client.audit_state();
}

#[test]
fn keys_of_all_sessions_count_toward_their_clients_quota_until_they_expire() {
    let config = KernelConfig { client_quota_bytes: QUOTA_BYTES, ..Default::default() };
    let mut client = Client::with_config(1, config);
    let (_, component) = spawn_component(&mut client, 1);
    let call_in_session = |client: &mut Client, principal, session: u64, key: u64| {
        let mut process = Process::open(client, 1, principal, &session.to_string(), 0);
        let call = create_call(process.import_root(client, component), "add", 0);
        process.run_command(client, Some(&format!("{key:1000}")), call)
    };
    let principal = create_principal(2, "a");
    let count = (0..1000)
        .take_while(|index| {
            is_fulfilled(&call_in_session(&mut client, principal, index % 4, *index))
        })
        .count();
    assert!((400..600).contains(&count), "count={count}");

    client.restart_leader(1);
    assert_invalid(
        call_in_session(&mut client, create_principal(3, "a"), count as u64 % 4, 1000),
        "client_quota_bytes",
    );
    assert!(is_fulfilled(&call_in_session(&mut client, principal, 0, 0)));
    assert!(is_fulfilled(&call_in_session(&mut client, create_principal(4, "b"), 0, 1000)));
    client.run_for(Duration::from_secs(11));
    assert!(is_fulfilled(&call_in_session(&mut client, principal, 0, 1000)));
}

#[test]
fn dead_letters_count_after_their_session_has_closed_until_they_are_discarded() {
    let config = KernelConfig { client_quota_bytes: QUOTA_BYTES, ..Default::default() };
    for (shard, destinations) in [(1, &[][..]), (2, &[]), (1, &[2]), (2, &[1]), (2, &[3, 1, 3, 2])]
    {
        let mut client = Client::with_config(3, config.clone());
        let (service, component) = spawn_component(&mut client, shard);
        let send_in_new_session = |client: &mut Client| {
            let mut process = Process::open(client, 1, create_principal(2, "a"), "key", 1);
            let send = create_send(process.import_root(client, component), "fail", ());
            let response = process.run_command(client, None, send);
            client.run_until_idle();
            process.run_operation(client, SessionOperation::Close);
            response
        };
        (0..16).for_each(|_| assert_eq!(send_in_new_session(&mut client), Response::Done));
        for destination in destinations {
            let request_id = client.submit_move(service.admin, *destination, 5000);
            client.run_until(|cluster| {
                cluster.audit_state();
                cluster.find_final_response(request_id).is_some()
            });
            client.wait_for_move(request_id).unwrap();
            client.run_until_idle();
        }
        assert_invalid(send_in_new_session(&mut client), "client_quota_bytes");
        client.audit_state();

        for letter in client.list_dead_letters(service.root) {
            let arguments = DeadLetterArguments { sequence: letter.sequence };
            client.call_method::<()>(service.admin, DISCARD_DEAD_LETTER, arguments);
        }
        client.run_until_idle();
        assert_eq!(send_in_new_session(&mut client), Response::Done);
    }
}

#[test]
fn idle_timeout_and_number_of_sessions_are_limited() {
    let config = KernelConfig { max_client_session_count: 2, ..Default::default() };
    let mut client = Client::with_config(1, config);
    let principal = create_principal(2, "a");
    let request_open = |client: &mut Client, key, idle_timeout_s| {
        let request_id =
            client.send_request(1, principal, create_open_request(key, idle_timeout_s, 0));
        client.wait_for_response(request_id)
    };
    assert_invalid(request_open(&mut client, "a", u32::MAX), "idle_timeout_s=4294967295 exceeds");
    let [first, _] = ["a", "b"].map(|key| Process::open(&mut client, 1, principal, key, 0));
    assert_invalid(request_open(&mut client, "c", 10), "client_session_count=3 exceeds limit=2");
    Process::open(&mut client, 1, principal, "b", 0);
    first.run_operation(&mut client, SessionOperation::Close);
    Process::open(&mut client, 1, principal, "c", 0);
}

#[test]
fn revocation_frees_the_sessions_of_that_token_under_any_later_leader() {
    let mut client = Client::new(1);
    let (_, component) = spawn_component(&mut client, 1);
    let bystander = Process::open(&mut client, 1, create_principal(3, "a"), "other", 1);
    client.run_until_idle();
    let initial_row_count = client.audit_state().row_count;
    for key in 0..100 {
        let mut process =
            Process::open(&mut client, 1, create_principal(2, "a"), &key.to_string(), 1);
        let call =
            create_call(process.import_root(&mut client, component), "create", ("durable", 3, ()));
        assert!(is_fulfilled(&process.run_command(&mut client, None, call)));
    }
    client.restart_leader(1);
    revoke_tokens(&mut client, &[2]);

    let sessions = Vec::from_iter(list_sessions(&mut client).iter().map(|summary| summary.session));
    assert_eq!(sessions, [bystander.session]);
    assert_eq!(client.audit_state().row_count, initial_row_count);
    let request_id =
        client.send_request(1, create_principal(2, "a"), create_open_request("late", 10, 1));
    assert!(matches!(
        client.wait_for_response(request_id),
        Response::Refused(RequestError::PermissionDenied { .. })
    ));
}

#[test]
fn large_messages_count_even_if_their_session_closes_before_they_arrive() {
    let config = KernelConfig { client_quota_bytes: QUOTA_BYTES, ..Default::default() };
    for shard in [1, 2] {
        let mut client = Client::with_config(2, config.clone());
        let (service, component) = spawn_component(&mut client, shard);
        client.call_method::<()>(service.admin, SUSPEND, ());
        let count_sessions =
            |client: &Client| client.audit_state().table_row_counts["session_details"];
        let initial_count = count_sessions(&client);
        let send_in_new_session = |client: &mut Client| {
            let mut process = Process::open(client, 1, create_principal(2, "a"), "key", 1);
            let root = process.import_root(client, component);
            client.broken_links.insert((1, 2));
            let response =
                process.run_command(client, None, create_send(root, "fail", "x".repeat(20_000)));
            process.run_operation(client, SessionOperation::Close);
            client.audit_state();
            client.broken_links.clear();
            client.run_until_idle();
            response
        };
        (0..16).for_each(|_| assert_eq!(send_in_new_session(&mut client), Response::Done));
        assert_invalid(send_in_new_session(&mut client), "client_quota_bytes");

        // Each leaves its queue, and becomes a dead letter.
        client.call_method::<()>(service.admin, RESUME, ());
        client.run_until_idle();
        assert_invalid(send_in_new_session(&mut client), "client_quota_bytes");
        for sequence in 1..=16 {
            client.call_method::<()>(
                service.admin,
                DISCARD_DEAD_LETTER,
                DeadLetterArguments { sequence },
            );
        }
        client.run_until_idle();
        assert_eq!(count_sessions(&client), initial_count, "shard={shard}");
    }
}

#[test]
fn quota_refuses_the_rest_of_a_chain_even_after_results_are_discarded() {
    let (mut client, (mut process, call), responses) =
        settle_numbered_calls(vec![DiskSpace::default()]);
    let refused_sequence = process.next_sequence;
    process.options.chain_start = refused_sequence;
    assert_invalid(process.run_command(&mut client, None, call.clone()), "client_quota_bytes");
    let ranges = std::iter::once(0..process.next_sequence).collect();
    process.run_operation(&mut client, SessionOperation::DiscardResults(ranges));
    for response in responses {
        let Response::Settled(Ok(value)) = response else { continue };
        process.run_command(&mut client, None, Command::Release { names: value.slots });
    }
    client.run_until_idle();
    client.restart_leader(1);

    let mut resend = Process { next_sequence: refused_sequence, ..process };
    assert_invalid(resend.run_command(&mut client, None, call.clone()), "was refused");
    let response = process.run_command(&mut client, None, call.clone());
    assert_eq!(response, Response::Refused(RequestError::PredecessorRefused));
    process.options.chain_start = process.next_sequence;
    assert!(is_fulfilled(&process.run_command(&mut client, None, call)));
}

#[test]
fn gaps_of_unknown_targets_are_bounded_above_the_quota() {
    let (mut client, (mut process, call), _) = settle_numbered_calls(vec![DiskSpace::default()]);
    let held_name = call.get_target().unwrap();
    let initial_bytes = sum_bytes(&mut client);
    let mut call_unknown_target = |client: &mut Client, order_group: u64| {
        let counter = order_group << vatwork_types::session::ORDER_GROUP_SHIFT | 1;
        process.options.chain_start = process.next_sequence;
        let call = create_large_call(Slot(LocalName { counter, ..held_name }), false);
        process.run_command(client, None, call)
    };
    for order_group in 1..=1024 {
        assert_invalid(call_unknown_target(&mut client, order_group), "client_quota_bytes");
    }
    assert_eq!(sum_bytes(&mut client), initial_bytes + 1024 * 64);
    assert_invalid(call_unknown_target(&mut client, 1), "client_quota_bytes");
    let response = call_unknown_target(&mut client, 1025);
    assert!(matches!(response, Response::Refused(RequestError::Overloaded { .. })), "{response:?}");
    assert_eq!(client.audit_state().table_row_counts["gaps"], 1024);
}

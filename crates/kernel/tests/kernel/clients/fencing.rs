//! A session's previous process after another has taken over.

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use vatwork_types::session::TAKEOVER_SEQUENCE_GAP;

use super::*;

#[test]
fn delayed_requests_of_the_previous_process_are_refused() {
    let mut client = Client::new(1);
    let (_, component) = spawn_component(&mut client, 1);
    let principal = create_principal(2, "payments");
    let mut old = Process::open(&mut client, 1, principal, "key", 1);
    let root = old.import_root(&mut client, component);
    let mut delayed = [None, None, Some("key")]
        .map(|key| old.create_submission(key, create_call(root, "add", 1)))
        .to_vec();
    delayed.extend([
        SessionOperation::Fetch(CommandId::Sequence(1)),
        SessionOperation::DiscardResults(std::iter::once(0..9).collect()),
        SessionOperation::Close,
    ]);

    let mut new = Process::open(&mut client, 1, principal, "key", 2);
    // The same bytes as the first delayed command, under the same sequence number.
    assert_eq!(new.run_command(&mut client, None, create_call(root, "add", 1)), create_total(1));
    client.restart_leader(1);
    let refusal = Response::Refused(RequestError::SessionFenced { session: old.session });
    for operation in delayed {
        assert_eq!(old.run_operation(&mut client, operation), refusal);
    }
    assert_eq!(new.run_command(&mut client, None, create_call(root, "add", 1)), create_total(2));
}

#[test]
fn takeover_skips_the_numbers_of_unsaved_commands_once() {
    let mut client = Client::new(1);
    let (_, component) = spawn_component(&mut client, 1);
    let mut process = Process::open(&mut client, 1, create_principal(2, "payments"), "key", 1);
    let call = create_call(process.import_root(&mut client, component), "add", 1);
    assert_eq!(process.run_command(&mut client, None, call.clone()), create_total(1));

    (process.options.process, process.next_sequence) = (ProcessId(2), 2 + TAKEOVER_SEQUENCE_GAP);
    for _ in 0..2 {
        let take_over =
            SessionOperation::TakeOver { previous_owner: ProcessId(1), skips_sequences: true };
        let response = process.run_operation(&mut client, take_over);
        assert!(
            matches!(response, Response::SessionOpened { next_sequence, .. } if next_sequence == process.next_sequence),
            "{response:?}"
        );
    }
    assert_eq!(process.run_command(&mut client, None, call), create_total(2));
    for (sequence, expected) in
        [(1, create_total(1)), (2, Response::Refused(RequestError::NoStoredResult))]
    {
        let fetch = SessionOperation::Fetch(CommandId::Sequence(sequence));
        assert_eq!(process.run_operation(&mut client, fetch), expected);
    }
}

#[test]
fn keyed_commands_without_a_process_share_the_session() {
    let mut client = Client::new(1);
    let (_, component) = spawn_component(&mut client, 1);
    let mut owner = Process::open(&mut client, 1, create_principal(2, "payments"), "key", 1);
    let mut other = Process { options: RequestOptions::default(), ..owner };
    let call = create_call(other.import_root(&mut client, component), "add", 1);
    assert_eq!(other.run_command(&mut client, Some("a"), call.clone()), create_total(1));
    let response = other.run_command(&mut client, None, call.clone());
    assert_eq!(response, Response::Refused(RequestError::SessionFenced { session: owner.session }));
    assert_eq!(owner.run_command(&mut client, None, call), create_total(2));
}

/// Each process leaves every request that it ever sent in the network, and some that never arrived.
#[test]
fn replaying_all_earlier_requests_neither_runs_them_nor_fences_the_owner() {
    for seed in 0..20 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut client = Client::new(1);
        let (_, component) = spawn_component(&mut client, 1);
        let principal = create_principal(2, "payments");
        let (mut network, mut total) = (Vec::new(), 0);
        for id in 1..=6 {
            let mut process = Process::open(&mut client, 1, principal, "key", id);
            let root = process.import_root(&mut client, component);
            let take_over = SessionOperation::TakeOver {
                previous_owner: ProcessId(id - 1),
                skips_sequences: true,
            };
            network.extend([create_open_request("key", 10, id), process.create_request(take_over)]);
            for _ in 0..random.random_range(1..4) {
                network.shuffle(&mut random);
                for request in &network {
                    let request_id = client.send_request(1, principal, request.clone());
                    client.wait_for_response(request_id);
                }
                if random.random_bool(0.3) {
                    client.restart_leader(1);
                }
                total += 1;
                let operation = process.create_submission(None, create_call(root, "add", 1));
                network.push(process.create_request(operation.clone()));
                assert_eq!(
                    process.run_operation(&mut client, operation),
                    create_total(total),
                    "seed={seed}"
                );
            }
            for _ in 0..random.random_range(0..4) {
                let operation = process.create_submission(None, create_call(root, "add", 1000));
                network.push(process.create_request(operation));
            }
            network.push(process.create_request(SessionOperation::Close));
        }
    }
}

#[test]
fn release_that_keeps_shared_names_leaves_an_import() {
    let mut client = Client::new(1);
    let (_, component) = spawn_component(&mut client, 1);
    let mut process = Process::open(&mut client, 1, create_principal(2, "payments"), "key", 1);
    let root = process.import_root(&mut client, component);
    for keeps_shared_names in [true, false] {
        process.options.keeps_shared_names = keeps_shared_names;
        let release = Command::Release { names: vec![root.0] };
        assert_eq!(process.run_command(&mut client, None, release), Response::Done);
        let response = process.run_command(&mut client, None, create_call(root, "add", 1));
        assert_eq!(response == create_total(1), keeps_shared_names, "{response:?}");
    }
}

#[test]
fn takeover_frees_numbered_results_only_between_processes_with_automatic_cleanup() {
    for flags in 0..8 {
        let [is_first_automatic, has_first_left, is_second_automatic] =
            [1, 2, 4].map(|bit| flags & bit != 0);
        let mut client = Client::new(1);
        let (_, component) = spawn_component(&mut client, 1);
        let mut process = Process::open(&mut client, 1, create_principal(2, "payments"), "key", 1);
        let call = create_call(process.import_root(&mut client, component), "add", 1);
        process.run_command(&mut client, Some("invoice"), call.clone());
        process.run_command(&mut client, None, call.clone());
        for (id, is_automatic) in [(2, is_first_automatic), (3, is_second_automatic)] {
            (process.options.process, process.options.has_automatic_cleanup) =
                (ProcessId(id), is_automatic);
            let previous_owner = ProcessId(id - 1);
            process.run_operation(
                &mut client,
                SessionOperation::TakeOver { previous_owner, skips_sequences: false },
            );
            process.run_command(&mut client, None, call.clone());
            if has_first_left {
                process.options.has_automatic_cleanup = false;
                process.run_operation(&mut client, SessionOperation::KeepAlive);
            }
        }
        client.run_until_idle();
        let is_freed = is_first_automatic && !has_first_left && is_second_automatic;
        let response =
            process.run_operation(&mut client, SessionOperation::Fetch(CommandId::Sequence(2)));
        assert_eq!(response == create_total(3), !is_freed, "flags={flags}");
        assert_eq!(list_sessions(&mut client)[0].result_count, 4 - u64::from(is_freed));
    }
}

#[test]
fn process_that_awaits_a_result_which_a_takeover_frees_is_told_that_it_is_fenced() {
    let mut client = Client::new(1);
    let (service, component) = spawn_component(&mut client, 1);
    let mut process = Process::open(&mut client, 1, create_principal(2, "payments"), "key", 1);
    let call = create_call(process.import_root(&mut client, component), "add", 1);
    process.options.has_automatic_cleanup = true;
    process.run_operation(&mut client, SessionOperation::KeepAlive);
    client.call_method::<()>(service.admin, vatwork_abi::services::SUSPEND, ());
    let request_id = process.send_command(&mut client, None, call);
    client.run_until(|cluster| cluster.responses.contains_key(&request_id));

    process.options.process = ProcessId(2);
    let take_over =
        SessionOperation::TakeOver { previous_owner: ProcessId(1), skips_sequences: true };
    process.run_operation(&mut client, take_over);
    let refusal = RequestError::SessionFenced { session: process.session };
    assert_eq!(client.wait_for_response(request_id), Response::Refused(refusal));
}

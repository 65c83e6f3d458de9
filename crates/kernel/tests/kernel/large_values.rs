//! A large value is stored and sent once, however often it is used.

use vatwork_abi::{codec::Slot, *};
use vatwork_kernel::KernelConfig;
use vatwork_types::{
    request::{RequestError, Response},
    session::*,
};

use crate::support::*;

const VALUE_BYTES: usize = 1_000_000;
const COPY_COUNT: usize = 150;

fn create_failure() -> Failure {
    Failure { error: to_value("x".repeat(VALUE_BYTES)), causes: Vec::new() }
}

/// Its root stores one promise and its resolver.
fn run_publisher(guest: &mut Guest, event: Event) -> GuestResult {
    let Event::Message { record, method, .. } = event else {
        let (promise, resolver) = create_promise(guest)?;
        let record = to_record((Slot(promise), Slot(resolver)));
        guest.run_syscall(Syscall::WriteObject { object: guest.root, record })?;
        return Ok(Completion::Return(Value::null()));
    };
    let (Slot(promise), Slot(resolver)) = from_value(&record.value);
    let create_send = |target, method: &str, reply| Syscall::Send {
        target,
        method: method.into(),
        arguments: Value::null(),
        reply,
    };
    match method.as_str() {
        "follow" => {
            let resolver = guest.obtain_name(Syscall::TakeResolver)?;
            guest.run_syscall(Syscall::Resolve {
                resolver,
                resolution: Resolution::Follow { promise },
            })?;
        }
        "reject" => {
            guest.run_syscall(Syscall::Resolve {
                resolver,
                resolution: Resolution::Reject(create_failure()),
            })?;
            for _ in 0..COPY_COUNT {
                guest.run_syscall(create_send(guest.root, "tick", ReplyMode::OneWay))?;
            }
        }
        "call_promise" => {
            let call_promise =
                |_| guest.obtain_name(create_send(promise, "tick", ReplyMode::Promise)).map(Slot);
            let results = (0..COPY_COUNT).map(call_promise).collect::<GuestResult<Vec<_>>>()?;
            return Ok(Completion::Return(to_value(results)));
        }
        _ => {}
    }
    Ok(Completion::Return(Value::null()))
}

/// The clock stands still, as it nearly does while a slice shares a value that is encoded later.
fn start_publisher(shard: u32) -> (Client, Slot) {
    let mut client =
        Client::with_config(2, KernelConfig { slice_clock: Some(|| 0), ..KernelConfig::default() });
    let manifest = create_manifest(&["follow", "reject", "call_promise", "tick"], &[], 1);
    let module = client.engine.register_module(manifest, run_publisher);
    let spawned: services::Spawned = from_value(&client.try_spawn(shard, module, ()).unwrap());
    (client, spawned.root)
}

/// Runs until the cluster is idle. Checks that each of `shard_count` shards wrote one value once,
/// and that no round released many copies of it.
fn verify_single_copy(client: &mut Client, shard_count: usize, start_bytes: u64) {
    let count_copies = |cluster: &Cluster| {
        cluster.responses.values().flatten().filter(|response| is_large(response)).count()
    };
    for _ in 0..1000 {
        let previous_count = count_copies(client);
        client.run_round();
        let copy_count = count_copies(client) - previous_count;
        assert!(copy_count < 12, "copy_count={copy_count}");
    }
    client.run_until_idle();
    let write_bytes = (client.traffic.write_bytes - start_bytes) as usize;
    assert!(write_bytes < shard_count * VALUE_BYTES + 200_000, "write_bytes={write_bytes}");
    client.audit_state();
}

fn is_large(response: &Response) -> bool {
    matches!(response, Response::Settled(Err(Rejection { reason: Reason::Failed { error }, .. }))
        if error.body.len() > VALUE_BYTES)
}

fn count_bodies(client: &Client) -> u64 {
    let row_counts = client.audit_state().table_row_counts;
    assert_eq!(row_counts.contains_key("bodies"), row_counts.contains_key("body_chunks"));
    row_counts.get("bodies").copied().unwrap_or(0)
}

#[test]
fn large_outcome_of_many_followers_is_stored_once_in_each_shard_until_its_last_use() {
    for shard in [1, 2] {
        let (mut client, publisher) = start_publisher(shard);
        let request_ids =
            [(); COPY_COUNT].map(|()| client.submit_command(create_call(publisher, "follow", ())));
        client.run_until_idle();
        let start_bytes = client.traffic.write_bytes;
        client.submit_command(create_call(publisher, "reject", ()));
        verify_single_copy(&mut client, shard as usize, start_bytes);
        let expected = Response::Settled(Err(create_failure().into()));
        for request_id in request_ids {
            assert!(client.find_final_response(request_id) == Some(&expected));
        }
        client.restart_leader(1);
        let id = CommandId::Sequence(client.next_sequence - 2);
        assert!(client.run_operation(SessionOperation::Fetch(id)) == expected);

        // The publisher keeps the promise.
        client.discard_all_results();
        client.run_until_idle();
        assert_eq!(count_bodies(&client), 1);
    }
}

#[test]
fn calls_to_a_promise_with_a_large_rejection_share_it() {
    for methods in [["reject", "call_promise"], ["call_promise", "reject"]] {
        let (mut client, publisher) = start_publisher(1);
        let start_bytes = client.traffic.write_bytes;
        client.try_call(publisher, methods[0], ()).unwrap();
        client.submit_command(create_call(publisher, methods[1], ()));
        verify_single_copy(&mut client, 1, start_bytes);
    }
}

#[test]
fn repeated_requests_for_one_pending_call_get_a_bounded_number_of_copies() {
    let (mut client, publisher) = start_publisher(1);
    let sequence = client.next_sequence;
    let submit_call = |client: &mut Client| {
        client.next_sequence = sequence;
        client.submit_command(create_call(publisher, "follow", ()))
    };
    let request_ids = [(); COPY_COUNT].map(|()| submit_call(&mut client));
    client.run_until_idle();
    client.try_call(publisher, "reject", ()).unwrap();
    let responses = request_ids.map(|request_id| client.wait_for_response(request_id));
    let copy_count =
        responses.iter().filter(|response| matches!(response, Response::Settled(_))).count();
    assert!((2..20).contains(&copy_count), "copy_count={copy_count}");
    assert!(matches!(
        responses[COPY_COUNT / 2],
        Response::Refused(RequestError::Overloaded { .. })
    ));
    let request_id = submit_call(&mut client);
    assert!(matches!(client.wait_for_response(request_id), Response::Settled(Err(_))));
}

//! A large value that the kernel copies many times must be spread over many batches.

use vatwork_abi::{codec::Slot, *};
use vatwork_kernel::KernelConfig;
use vatwork_types::request::{RequestError, Response};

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

/// Runs until every copy is written, and checks what each round commits.
fn verify_bounded_batches(client: &mut Client) {
    let start_bytes = client.traffic.write_bytes;
    let mut previous_bytes = start_bytes;
    client.run_until(|cluster| {
        let round_bytes = cluster.traffic.write_bytes - previous_bytes;
        assert!(round_bytes < 12 * VALUE_BYTES as u64, "round_bytes={round_bytes}");
        previous_bytes = cluster.traffic.write_bytes;
        previous_bytes - start_bytes > (COPY_COUNT * VALUE_BYTES) as u64
    });
    client.run_until_idle();
    client.audit_state();
}

#[test]
fn large_outcome_reaches_many_followers_in_bounded_batches() {
    for shard in [1, 2] {
        let (mut client, publisher) = start_publisher(shard);
        let request_ids =
            [(); COPY_COUNT].map(|()| client.submit_command(create_call(publisher, "follow", ())));
        client.run_until_idle();
        client.submit_command(create_call(publisher, "reject", ()));
        verify_bounded_batches(&mut client);
        let expected = Reason::Failed { error: create_failure().error };
        for request_id in request_ids {
            let response = client.find_final_response(request_id);
            assert!(
                matches!(response, Some(Response::Settled(Err(rejection))) if rejection.reason == expected)
            );
        }
    }
}

#[test]
fn calls_to_a_promise_with_a_large_rejection_fail_in_bounded_batches() {
    for methods in [["reject", "call_promise"], ["call_promise", "reject"]] {
        let (mut client, publisher) = start_publisher(1);
        client.try_call(publisher, methods[0], ()).unwrap();
        client.submit_command(create_call(publisher, methods[1], ()));
        verify_bounded_batches(&mut client);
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

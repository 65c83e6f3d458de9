//! A large value is stored and sent once, however often it is used.

mod bulk_writes;

use std::time::Duration;

use vatwork_abi::{codec::Slot, *};
use vatwork_kernel::KernelConfig;
use vatwork_types::{
    ComponentId, Epoch, ShardId,
    inspect::{Query, Report},
    request::{RequestError, Response, ShardRequest},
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

fn count_bodies(cluster: &Cluster) -> u64 {
    let row_counts = cluster.audit_state().table_row_counts;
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

fn create_payload(slots: Vec<LocalName>) -> Value {
    Value { body: (0..VALUE_BYTES).map(|index| (index % 251) as u8).collect(), slots }
}

/// `broadcast` sends the payload to each slot of its argument. `receive` returns its arguments' slots.
fn run_broadcaster(guest: &mut Guest, event: Event) -> GuestResult {
    guest.write_root(())?;
    let Event::Message { method, arguments, .. } = event else {
        return Ok(Completion::Return(Value::null()));
    };
    if method == "receive" {
        assert!(arguments.body == create_payload(Vec::new()).body);
        return Ok(Completion::Return(to_value(arguments.slots.len())));
    }
    for target in arguments.slots {
        let (method, arguments) = ("receive".into(), create_payload(Vec::new()));
        guest.run_syscall(Syscall::Send { target, method, arguments, reply: ReplyMode::OneWay })?;
    }
    Ok(Completion::Return(Value::null()))
}

fn spawn_broadcaster(client: &mut Client, shard: u32) -> services::Spawned {
    let manifest = create_manifest(&["broadcast", "receive"], &[], 1);
    let module = client.engine.register_module(manifest, run_broadcaster);
    from_value(&client.try_spawn(shard, module, ()).unwrap())
}

/// Runs until the cluster is idle, and returns the size of all frames.
fn measure_frames(client: &mut Client) -> usize {
    let mut frame_bytes = 0;
    for _ in 0..5000 {
        frame_bytes += client.frames.iter().map(|(.., frame)| frame.len()).sum::<usize>();
        assert!(client.frames.iter().all(|(.., frame)| frame.len() < 300_000));
        client.run_round();
    }
    client.run_until_idle();
    frame_bytes
}

#[test]
fn body_for_many_targets_is_sent_once_to_each_shard_and_charged_for_each_message() {
    let mut client = Client::new(3);
    let sender = spawn_broadcaster(&mut client, 1).root;
    let targets =
        Vec::from_iter((0..20).map(|index| spawn_broadcaster(&mut client, 2 + index % 2)));
    targets.iter().for_each(|target| client.call_method(target.admin, services::SUSPEND, ()));
    let roots = Vec::from_iter(targets.iter().map(|target| target.root));
    client.submit_command(create_call(sender, "broadcast", roots));
    assert_eq!(measure_frames(&mut client) / VALUE_BYTES, 2);
    assert_eq!(count_bodies(&client), 2);
    let queued_bytes = client.inspect_owner(sender).storage.queued_bytes as usize;
    assert!(queued_bytes > 19 * VALUE_BYTES, "queued_bytes={queued_bytes}");

    (1..=3).for_each(|shard| client.restart_leader(shard));
    targets.iter().for_each(|target| client.call_method(target.admin, services::RESUME, ()));
    client.run_until_idle();
    assert_eq!([2, 3].map(|shard| client.get_statistics(shard).message_count), [10, 10]);
    assert_eq!(count_bodies(&client), 0);
}

#[test]
fn equal_bodies_of_two_senders_are_stored_apart() {
    let mut client = Client::new(1);
    let [first, second, target] = [(); 3].map(|()| spawn_broadcaster(&mut client, 1));
    client.call_method::<()>(target.admin, services::SUSPEND, ());
    for sender in [first, first, second] {
        client.call_method::<()>(sender.root, "broadcast", [target.root]);
    }
    assert_eq!(count_bodies(&client), 2);
}

#[test]
fn large_message_can_have_the_maximum_number_of_slots() {
    let mut client = Client::new(2);
    let Slot(target) = spawn_broadcaster(&mut client, 2).root;
    let (method, arguments) =
        ("receive".into(), create_payload(vec![target; limits::MAX_SLOT_COUNT]));
    let response =
        client.run_command(Command::Call { target, method, arguments, names_promise: false });
    assert_eq!(response, Response::Settled(Ok(to_value(limits::MAX_SLOT_COUNT))));
}

#[test]
fn large_message_to_a_lost_shard_keeps_its_body_as_a_dead_letter() {
    // The message is in the channel when the shard is replaced, or only its first chunks are.
    verify_lost_message(100 << 20, 0);
    verify_lost_message(256 << 10, 1);
}

fn verify_lost_message(flow_credit_bytes: u64, expected_body_count: u64) {
    let mut client =
        Client::with_config(3, KernelConfig { flow_credit_bytes, ..KernelConfig::default() });
    let [sender, target] = [2, 3].map(|shard| spawn_broadcaster(&mut client, shard).root);
    client.run_until_idle();
    client.force_recovery(3, Default::default());
    client.run_until(|cluster| !cluster.list_lost_shards().is_empty());
    client.call_method::<()>(sender, "broadcast", [target]);
    crate::lost_shards::replace_shard(&mut client);

    let component = ComponentId { shard: ShardId(3), epoch: Epoch(0), counter: 0 };
    let query = ShardRequest::Inspect(Query::DeadLetter { component, sequence: 1 });
    let Response::Report(report) = client.run_request(3, query) else { panic!("no dead letter") };
    let Report::DeadLetter(letter) = *report else { panic!("report={report:?}") };
    assert!(letter.arguments.body == create_payload(Vec::new()).body);
    assert_eq!(client.get_statistics(3).refused_item_count, 0);
    assert_eq!(count_bodies(&client), expected_body_count);
}

/// `scatter` sends each slot of its argument a body of its own. `receive` checks that body.
fn run_scatterer(guest: &mut Guest, event: Event) -> GuestResult {
    guest.write_root(())?;
    let Event::Message { method, arguments, .. } = event else {
        return Ok(Completion::Return(Value::null()));
    };
    if method == "receive" {
        assert!(arguments.body.iter().all(|byte| *byte == arguments.body[0]));
        return Ok(Completion::Return(Value::null()));
    }
    let (targets, body_bytes): (Vec<Slot>, usize) = from_value(&arguments);
    for (Slot(target), byte) in targets.into_iter().zip(0..=u8::MAX) {
        let arguments = Value { body: vec![byte; body_bytes], slots: Vec::new() };
        let (method, reply) = ("receive".into(), ReplyMode::OneWay);
        guest.run_syscall(Syscall::Send { target, method, arguments, reply })?;
    }
    Ok(Completion::Return(Value::null()))
}

#[test]
fn each_body_is_sent_once_while_its_flow_waits_seconds_for_a_turn() {
    const TARGET_COUNT: usize = 200;
    for body_bytes in [60_000, 130_000] {
        let mut client = Client::new(2);
        let manifest = create_manifest(&["scatter", "receive"], &[], 1);
        let module = client.engine.register_module(manifest, run_scatterer);
        let mut spawn_scatterer = |shard| {
            from_value::<services::Spawned>(&client.try_spawn(shard, module, ()).unwrap()).root
        };
        let sender = spawn_scatterer(1);
        let targets = Vec::from_iter((0..TARGET_COUNT).map(|_| spawn_scatterer(2)));
        client.call_method::<()>(sender, "scatter", (targets, body_bytes));

        // With this latency, one turn for each flow takes about 4 seconds.
        let mut frame_bytes = 0;
        for _ in 0..1000 {
            frame_bytes += client.frames.iter().map(|(.., frame)| frame.len()).sum::<usize>();
            client.run_round();
            client.advance_time(Duration::from_millis(50));
        }
        assert_eq!(client.get_statistics(2).message_count, TARGET_COUNT as u64);
        assert!(frame_bytes < (TARGET_COUNT + 10) * body_bytes, "frame_bytes={frame_bytes}");
        assert_eq!(count_bodies(&client), 0);
    }
}

#[test]
fn round_trips_of_a_body_that_exceeds_the_credit_do_not_grow_with_its_size() {
    let [small_count, large_count] = [10_000, 100_000].map(|byte_count| {
        let mut config = KernelConfig { flow_credit_bytes: 1000, ..KernelConfig::default() };
        config.body_sharing.chunk_bytes = 512;
        let mut client = Client::with_config(2, config);
        let root = client.spawn_service(2).root;
        client.run_until_idle();
        let request_id = client.submit_command(create_call(root, "echo", "x".repeat(byte_count)));
        client.run_until(|cluster| cluster.find_final_response(request_id).is_some())
    });
    assert!(large_count <= 2 * small_count, "small_count={small_count} large_count={large_count}");
}

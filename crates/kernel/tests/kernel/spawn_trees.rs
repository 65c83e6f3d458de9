//! Components that spawn components: fairness, limits, and the termination of a whole tree.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_kernel::KernelConfig;
use vatwork_types::{inspect::*, progress::WorkQueue, request::*, session::*, *};

use crate::support::*;

const SHARD_COUNT: u32 = 3;

/// What a component does in its `start`, and passes on to its children.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Growth {
    spawner: Slot,
    module: ModuleHash,
    child_count: u32,
    /// The generations below this component.
    height: u64,
    activity: Activity,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Activity {
    None,
    Exit,
    SendToSelf,
    /// Sends itself a message whose delivery yields this often, again and again.
    Spin(u64),
    /// Spins in `start`.
    SpinAtStart(u64),
    /// Stores a record of this size.
    Store(usize),
    /// Sends `add` to this object.
    Send(Slot),
}

fn send_message(
    guest: &mut Guest,
    target: LocalName,
    method: &str,
    arguments: impl Serialize,
    reply: ReplyMode,
) -> GuestResult<()> {
    let (method, arguments) = (method.into(), to_value(arguments));
    guest.run_syscall(Syscall::Send { target, method, arguments, reply }).map(drop)
}

fn spawn_children(guest: &mut Guest, growth: Growth) -> GuestResult<()> {
    let Some(height) = growth.height.checked_sub(1) else { return Ok(()) };
    let (arguments, labels) = (to_value(Growth { height, ..growth }), Default::default());
    let request = SpawnArguments {
        module: growth.module,
        arguments,
        labels,
        placement: Placement::Any,
        key: None,
    };
    (0..growth.child_count).try_for_each(|_| {
        send_message(guest, growth.spawner.0, SPAWN, &request, ReplyMode::Promise)
    })
}

fn run_activity(guest: &mut Guest, activity: Activity) -> GuestResult<()> {
    let root = guest.root;
    match activity {
        Activity::None => Ok(()),
        Activity::Exit => guest.run_syscall(Syscall::Exit { reason: "finished".into() }).map(drop),
        Activity::SendToSelf | Activity::Spin(_) => {
            send_message(guest, root, "act", activity, ReplyMode::OneWay)
        }
        Activity::SpinAtStart(count) => (0..count).try_for_each(|_| guest.yield_thread()),
        Activity::Store(byte_count) => {
            let record = to_record("x".repeat(byte_count));
            guest.run_syscall(Syscall::WriteObject { object: root, record }).map(drop)
        }
        Activity::Send(target) => send_message(guest, target.0, "add", 1, ReplyMode::OneWay),
    }
}

fn run_member(guest: &mut Guest, event: Event) -> GuestResult {
    match event {
        Event::Start { arguments, .. } => {
            let growth: Growth = from_value(&arguments);
            guest
                .run_syscall(Syscall::WriteObject { object: guest.root, record: to_record(()) })?;
            spawn_children(guest, growth)?;
            run_activity(guest, growth.activity)?;
        }
        Event::Message { method, arguments, .. } if method == "grow" => {
            spawn_children(guest, from_value(&arguments))?
        }
        Event::Message { method, arguments, .. } if method == "echo" => {
            return Ok(Completion::Return(arguments));
        }
        Event::Message { method, arguments, .. } if method == "cancel" => {
            let (spawner, key): (Slot, String) = from_value(&arguments);
            send_message(guest, spawner.0, CANCEL_SPAWN, KeyArguments { key }, ReplyMode::OneWay)?;
        }
        Event::Message { method, arguments, .. } if method == "call" => {
            let (target, method, reason): (Slot, String, String) = from_value(&arguments);
            send_message(
                guest,
                target.0,
                &method,
                TerminateArguments { reason },
                ReplyMode::OneWay,
            )?;
        }
        Event::Message { arguments, .. } => {
            let activity = from_value(&arguments);
            if let Activity::Spin(count) = activity {
                (0..count).try_for_each(|_| guest.yield_thread())?;
            }
            run_activity(guest, activity)?;
        }
        _ => unreachable!("a member has no handler"),
    }
    Ok(Completion::Return(Value::null()))
}

pub fn import_capability(client: &mut Client, capability: Capability) -> Slot {
    match client.run_operation(SessionOperation::Import(capability)) {
        Response::Imported(name) => Slot(name),
        response => panic!("expected a name, not {response:?}"),
    }
}

/// Returns a client, and the growth of an endless binary tree.
fn start_cluster(shard_count: u32, max_descendant_count: u64) -> (Client, Growth) {
    let mut client = Client::with_config(
        shard_count,
        KernelConfig { max_descendant_count, ..KernelConfig::default() },
    );
    let module = client.engine.register_module(
        create_manifest(&["grow", "act", "call", "cancel", "echo"], &[], 1),
        run_member,
    );
    let spawner = import_capability(&mut client, Capability::Spawner);
    (client, Growth { spawner, module, child_count: 2, height: u64::MAX, activity: Activity::None })
}

fn spawn_root(client: &mut Client, growth: Growth) -> Spawned {
    from_value(&client.try_spawn(1, growth.module, growth).unwrap())
}

pub fn list_components(client: &mut Client) -> Vec<ComponentSummary> {
    let mut summaries = Vec::<ComponentSummary>::new();
    for shard in Vec::from_iter(client.shards.keys().copied()) {
        let mut after = None;
        while let Response::Report(report) = client
            .run_request(shard, ShardRequest::Inspect(Query::Components { after, limit: 1000 }))
            && let Report::Components(page) = *report
            && let Some(last) = page.last()
        {
            after = Some(last.component);
            summaries.extend(page);
        }
    }
    summaries
}

fn list_running(client: &mut Client) -> Vec<ComponentSummary> {
    let mut summaries = list_components(client);
    summaries.retain(|summary| summary.status == ComponentStatus::Running);
    summaries
}

fn create_tree_termination(admin: Slot) -> Command {
    create_call(admin, TERMINATE_TREE, TerminateArguments { reason: "runaway".into() })
}

fn terminate_tree(client: &mut Client, admin: Slot) {
    assert_eq!(
        client.run_command(create_tree_termination(admin)),
        Response::Settled(Ok(Value::null()))
    );
}

fn count_rounds(client: &mut Client, target: Slot, method: &str, arguments: impl Serialize) -> u64 {
    let request_id = client.submit_command(create_call(target, method, arguments));
    let round_count = client.run_until(|cluster| cluster.find_final_response(request_id).is_some());
    assert!(matches!(client.find_final_response(request_id), Some(Response::Settled(Ok(_)))));
    round_count
}

#[test]
fn bystanders_in_every_shard_are_answered_at_once_while_a_tree_grows() {
    let (mut client, growth) = start_cluster(SHARD_COUNT, u64::MAX);
    let bystanders = [1, 2, 3].map(|shard| client.spawn_service(shard).root);
    spawn_root(&mut client, Growth { activity: Activity::SendToSelf, ..growth });
    for bystander in bystanders.into_iter().cycle().take(120) {
        assert!(count_rounds(&mut client, bystander, "add", 1) <= 4);
    }
    assert!(client.get_statistics(2).queued_event_count > 2000);
}

#[test]
fn descendants_in_every_shard_share_the_turns_of_one_sender_in_an_inbox() {
    const MESSAGE_COUNT: u64 = 50;
    let (mut client, growth) = start_cluster(SHARD_COUNT, u64::MAX);
    let service = client.spawn_service(1);
    client.call_method::<()>(service.admin, SUSPEND, ());
    let activity = Activity::Send(service.root);
    spawn_root(&mut client, Growth { child_count: 20, height: 2, activity, ..growth });
    client.run_until_idle();
    let request_ids = Vec::from_iter(
        (0..MESSAGE_COUNT).map(|_| client.submit_command(create_call(service.root, "add", 0))),
    );
    client.run_for(Duration::from_millis(100));
    client.call_method::<()>(service.admin, RESUME, ());
    let Response::Settled(Ok(total)) = client.wait_for_response(*request_ids.last().unwrap())
    else {
        panic!("the call failed");
    };
    let turn_count: u64 = from_value(&total);
    assert!(turn_count < 3 * MESSAGE_COUNT, "the tree of 421 had turn_count={turn_count}");
}

/// Returns for how many milliseconds in a row, at most, the head of the deliveries is the same.
fn measure_longest_stall_ms(client: &mut Client, duration_ms: usize) -> usize {
    let heads = Vec::from_iter((0..duration_ms).map(|_| {
        client.run_for(Duration::from_millis(1));
        let mut heads = client.get_shard(1).kernel.sample_queue_heads();
        heads.find(|(queue, _)| *queue == WorkQueue::Deliveries).expect("the tree is busy")
    }));
    heads.chunk_by(PartialEq::eq).map(<[_]>::len).max().unwrap()
}

#[test]
fn starved_members_of_a_runaway_tree_stall_the_deliveries_but_busy_children_of_a_hub_do_not() {
    let [hub_ms, runaway_ms] = [(100, 1), (2, u64::MAX)].map(|(child_count, height)| {
        let (mut client, growth) = start_cluster(1, u64::MAX);
        let activity = Activity::SendToSelf;
        spawn_root(&mut client, Growth { child_count, height, activity, ..growth });
        measure_longest_stall_ms(&mut client, 400)
    });
    assert!(hub_ms < 20 && runaway_ms > 100, "hub_ms={hub_ms} runaway_ms={runaway_ms}");
}

#[test]
fn sibling_of_a_runaway_subtree_is_answered_and_can_spawn() {
    let (mut client, growth) = start_cluster(1, 8000);
    spawn_root(&mut client, Growth { height: 1, ..growth });
    client.run_until_idle();
    let children = list_running(&mut client).split_off(1);
    let [runaway, sibling] = [0, 1]
        .map(|index| import_capability(&mut client, Capability::Root(children[index].component)));
    client.call_method::<()>(runaway, "grow", Growth { activity: Activity::SendToSelf, ..growth });
    for _ in 0..300 {
        assert!(count_rounds(&mut client, sibling, "act", Activity::None) <= 2);
    }
    client.run_for(Duration::from_secs(2));
    assert_eq!(list_running(&mut client).len(), 3 + 4000);
    client.call_method::<()>(sibling, "grow", Growth { height: 1, ..growth });
    client.run_for(Duration::from_millis(10));
    assert_eq!(list_running(&mut client).len(), 3 + 4000 + 2);
}

#[test]
fn long_deliveries_of_a_tree_do_not_take_every_execution_slot() {
    let (mut client, growth) = start_cluster(1, u64::MAX);
    let bystander = client.spawn_service(1).root;
    spawn_root(
        &mut client,
        Growth { child_count: 1000, height: 1, activity: Activity::Spin(5), ..growth },
    );
    client.run_for(Duration::from_millis(2000));
    assert!(count_rounds(&mut client, bystander, "spin", 5) < 200);
}

#[test]
fn exits_of_a_tree_do_not_delay_the_proof_of_a_bystander() {
    let (mut client, growth) = start_cluster(1, u64::MAX);
    let bystander = client.spawn_service(1);
    spawn_root(&mut client, Growth { activity: Activity::Exit, ..growth });
    // Each exit has at most two jobs.
    client.run_until(|cluster| cluster.get_statistics(1).pending_sweep_count > 2 * 2000);
    let monitor = client.submit_command(Command::Monitor { object: bystander.root.0 });
    client.call_method::<()>(
        bystander.admin,
        TERMINATE,
        TerminateArguments { reason: "test".into() },
    );
    assert!(client.run_until(|cluster| cluster.find_final_response(monitor).is_some()) <= 5);
}

#[test]
fn tree_stops_growing_at_its_limit_and_termination_frees_it() {
    let (mut client, growth) = start_cluster(SHARD_COUNT, 64);
    let root = spawn_root(&mut client, Growth { child_count: 300, height: 1, ..growth });
    client.run_until_idle();
    let children = list_running(&mut client).split_off(1);
    assert_eq!(children.len(), 3 * 64);
    for child in &children[..3] {
        let admin = import_capability(&mut client, Capability::Admin(child.component));
        client.call_method::<()>(admin, TERMINATE, TerminateArguments { reason: "test".into() });
    }
    client.run_until_idle();
    client.call_method::<()>(root.root, "grow", Growth { child_count: 300, height: 1, ..growth });
    client.run_until_idle();
    assert_eq!(list_running(&mut client).len(), 1 + 3 * 64);
    client.audit_state();
}

#[test]
fn tree_that_outgrows_the_disk_quota_waits_while_other_components_grow() {
    const MIB: u64 = 1 << 20;
    let (mut client, growth) = start_cluster(1, u64::MAX);
    // The reserve is 1 MiB, so the quota is 4 MiB.
    client.get_shard(1).kernel.set_disk_spaces(vec![DiskSpace::new(3 * MIB, 4 * MIB)]);
    let growth = Growth { height: 4, activity: Activity::Store(500_000), ..growth };
    spawn_root(&mut client, growth);
    client.run_for(Duration::from_secs(3));
    let members = list_running(&mut client);
    assert_eq!(members.len(), 1 + 9);

    let member = import_capability(&mut client, Capability::Root(members[1].component));
    let request_id = client.submit_command(create_call(member, "act", Activity::Store(600_000)));
    let bystander = spawn_root(&mut client, Growth { height: 0, ..growth }).root;
    client.call_method::<()>(bystander, "act", Activity::Store(900_000));
    client.run_for(Duration::from_secs(3));
    assert_eq!(client.find_final_response(request_id), None);
    client.get_shard(1).kernel.set_disk_spaces(vec![DiskSpace::new(20 * MIB, 4 * MIB)]);
    assert!(matches!(client.wait_for_response(request_id), Response::Settled(Ok(_))));
    client.audit_state();
}

#[test]
fn termination_ends_a_growing_tree_of_any_shape() {
    let activities =
        [Activity::None, Activity::Exit, Activity::Spin(1000), Activity::SpinAtStart(3)];
    for (child_count, activity) in
        [1, 2].into_iter().flat_map(|count| activities.map(|next| (count, next)))
    {
        let (mut client, growth) = start_cluster(SHARD_COUNT, u64::MAX);
        let bystander = client.spawn_service(2).root;
        let root = spawn_root(&mut client, Growth { child_count, activity, ..growth });
        client.run_for(Duration::from_millis(60));
        terminate_tree(&mut client, root.admin);
        assert_eq!(list_running(&mut client).len(), 1);
        client.run_until_idle();
        assert_eq!(list_running(&mut client).len(), 1);
        assert!(list_components(&mut client).len() > 5);
        client.call_method::<()>(bystander, "spin", 2);
        client.audit_state();
    }
}

#[test]
fn termination_completes_despite_a_failover_at_any_step() {
    for (round_count, shard) in (0..12).flat_map(|count| [1, 2].map(|shard| (count, shard))) {
        let (mut client, growth) = start_cluster(SHARD_COUNT, u64::MAX);
        let root = spawn_root(&mut client, growth);
        client.run_for(Duration::from_millis(15));
        let Command::Call { target, method, arguments, .. } = create_tree_termination(root.admin)
        else {
            unreachable!("it is a call")
        };
        assert_eq!(client.run_command(Command::Send { target, method, arguments }), Response::Done);
        (0..round_count).for_each(|_| client.run_round());
        client.run_slice(shard);
        client.restart_leader(shard);
        client.frames.clear();
        client.run_until_idle();
        assert_eq!(list_running(&mut client), []);
        client.audit_state();
    }
}

#[test]
fn termination_is_answered_only_once_every_shard_has_ended_its_members() {
    let (mut client, growth) = start_cluster(SHARD_COUNT, u64::MAX);
    let root = spawn_root(&mut client, Growth { height: 5, ..growth });
    client.run_until_idle();
    client.broken_links.insert((1, 3));
    let request_id = client.submit_command(create_tree_termination(root.admin));
    client.run_for(Duration::from_secs(2));
    assert_eq!(client.find_final_response(request_id), None);
    let shards =
        Vec::from_iter(list_running(&mut client).iter().map(|summary| summary.component.shard));
    assert!(!shards.is_empty() && shards.iter().all(|shard| *shard == ShardId(3)));
    client.broken_links.clear();
    assert_eq!(client.wait_for_response(request_id), Response::Settled(Ok(Value::null())));
    assert_eq!(list_running(&mut client), []);
    terminate_tree(&mut client, root.admin);
}

#[test]
fn terminated_tree_leaves_one_row_in_each_shard_whatever_its_size() {
    for height in [0, 4] {
        let (mut client, growth) = start_cluster(SHARD_COUNT, u64::MAX);
        let root = spawn_root(&mut client, Growth { height, ..growth });
        client.run_until_idle();
        (0..2).for_each(|_| terminate_tree(&mut client, root.admin));
        client.run_for(Duration::from_secs(60));
        let row_counts = client.audit_state().table_row_counts;
        assert_eq!(row_counts["terminated_trees"], u64::from(SHARD_COUNT));
    }
}

#[test]
fn termination_of_a_subtree_spares_its_ancestors_and_siblings() {
    let (mut client, growth) = start_cluster(SHARD_COUNT, u64::MAX);
    let root = spawn_root(&mut client, Growth { height: 4, ..growth });
    let root = client.inspect_owner(root.root).summary;
    assert_eq!((root.parent, &root.ancestors[..]), (None, &[][..]));
    client.run_until_idle();
    let before = list_running(&mut client);
    let child =
        before.iter().find(|summary| summary.parent == Some(root.component)).unwrap().component;
    let admin = import_capability(&mut client, Capability::Admin(child));
    terminate_tree(&mut client, admin);
    let after = list_running(&mut client);
    assert_eq!((before.len(), after.len()), (31, 16));
    assert!(
        after
            .iter()
            .all(|summary| summary.component != child && !summary.ancestors.contains(&child))
    );
}

#[test]
fn proof_of_a_terminated_member_follows_its_messages() {
    let (mut client, growth) = start_cluster(SHARD_COUNT, u64::MAX);
    let receiver = client.spawn_service(3).root;
    client.broken_links.insert((2, 3));
    let root = spawn_root(
        &mut client,
        Growth { child_count: 3, height: 1, activity: Activity::Send(receiver), ..growth },
    );
    client.run_for(Duration::from_millis(50));
    let member =
        list_running(&mut client).into_iter().find(|summary| summary.component.shard == ShardId(2));
    let member = import_capability(&mut client, Capability::Root(member.unwrap().component));
    let monitor = client.submit_command(Command::Monitor { object: member.0 });
    terminate_tree(&mut client, root.admin);
    client.run_for(Duration::from_secs(1));
    assert_eq!(client.find_final_response(monitor), None);
    client.broken_links.clear();
    assert!(matches!(client.wait_for_response(monitor), Response::Settled(Ok(_))));
    assert_eq!(client.call_method::<u64>(receiver, "add", 0), 4);
}

/// The order reaches the source after the export, and the destination before the image.
#[test]
fn termination_of_a_tree_returns_only_when_a_member_in_transit_has_ended() {
    let mut transit_count = 0;
    for round_count in 0..40 {
        let (mut client, growth) = start_cluster(SHARD_COUNT, u64::MAX);
        let root = spawn_root(&mut client, Growth { child_count: 1, height: 1, ..growth });
        client.run_until_idle();
        let member = list_running(&mut client).into_iter().find(|summary| summary.parent.is_some());
        let admin = import_capability(&mut client, Capability::Admin(member.unwrap().component));
        client.move_component(admin, 2).unwrap();
        client.submit_move(admin, 3, 5000);
        (0..round_count).for_each(|_| client.run_round());
        client.broken_links.insert((2, 3));
        let request_id = client.submit_command(create_tree_termination(root.admin));
        client.run_for(Duration::from_secs(2));
        if client.audit_state().unfinished_moves.iter().any(|text| text.contains("is moving")) {
            transit_count += 1;
            assert_eq!(client.find_final_response(request_id), None, "round_count={round_count}");
        }
        client.broken_links.clear();
        assert_eq!(client.wait_for_response(request_id), Response::Settled(Ok(Value::null())));
        assert_eq!((list_components(&mut client).len(), list_running(&mut client).len()), (2, 0));
        client.run_until_idle();
        client.audit_state();
    }
    assert!(transit_count > 0);
}

#[test]
fn termination_is_refused_to_a_component_and_below_the_recorded_depth() {
    let (mut client, growth) = start_cluster(1, u64::MAX);
    let root = spawn_root(&mut client, Growth { child_count: 1, height: 20, ..growth });
    client.call_method::<()>(root.root, "call", (root.admin, TERMINATE_TREE, "test"));
    client.run_until_idle();
    assert!(client.list_dead_letters(root.root)[0].cause.contains("only an operator"));

    let chain = list_running(&mut client);
    assert_eq!((chain[20].parent, chain[20].ancestors.len()), (Some(chain[19].component), 16));
    let [last_recorded, unrecorded] = [15, 16]
        .map(|depth| import_capability(&mut client, Capability::Admin(chain[depth].component)));
    assert!(matches!(
        client.run_command(create_tree_termination(unrecorded)),
        Response::Settled(Err(_))
    ));
    assert_eq!(list_running(&mut client).len(), 21);
    terminate_tree(&mut client, last_recorded);
    assert_eq!(list_running(&mut client).len(), 15);
}

/// A client token can receive an `Admin` from a component, but none of its descendants' with it.
#[test]
fn client_token_cannot_terminate_a_tree_directly_through_a_promise_or_by_redelivery() {
    let (mut client, growth) = start_cluster(1, u64::MAX);
    let root = spawn_root(&mut client, Growth { height: 1, ..growth });
    client.call_method::<()>(root.root, "call", (root.admin, TERMINATE_TREE, "test"));
    client.run_until_idle();
    let sequence = client.list_dead_letters(root.root)[0].sequence;
    let (target, method, arguments) = (root.root.0, "echo".into(), to_value(root.admin));
    let request_id =
        client.submit_command(Command::Call { target, method, arguments, names_promise: true });
    client.run_until_idle();
    let Response::Accepted { promise: Some(promise), .. } = client.responses[&request_id][0] else {
        panic!("responses={:?} name no promise", client.responses[&request_id])
    };

    let responses = [
        create_tree_termination(root.admin),
        create_tree_termination(Slot(promise)),
        create_call(root.admin, REDELIVER_DEAD_LETTER, DeadLetterArguments { sequence }),
        create_call(root.admin, TERMINATE, TerminateArguments { reason: "test".into() }),
    ]
    .map(|command| {
        let (id, trace) = (CommandId::Sequence(client.next_sequence), TraceId(1));
        client.next_sequence += 1;
        let (session, operation) =
            (client.session, SessionOperation::Submit { id, trace, command });
        let request = ShardRequest::Session { session, options: Default::default(), operation };
        let principal = Principal { is_operator: false, ..OPERATOR };
        let request_id = client.send_request(1, principal, request);
        client.wait_for_response(request_id)
    });
    client.run_until_idle();
    assert_eq!(list_running(&mut client).len(), 2);
    assert!(
        matches!(
            responses,
            [
                Response::Refused(RequestError::Invalid { .. }),
                Response::Settled(Err(_)),
                Response::Settled(Ok(_)),
                Response::Settled(Ok(_)),
            ]
        ),
        "responses={responses:?}"
    );
    client.audit_state();
}

#[test]
fn redelivered_cancellation_of_a_spawn_is_refused() {
    let (mut client, growth) = start_cluster(1, u64::MAX);
    let growth = Growth { height: 0, ..growth };
    let root = spawn_root(&mut client, growth);
    client.call_method::<()>(root.root, "cancel", (growth.spawner, "key"));
    client.run_until_idle();
    let sequence = client.list_dead_letters(root.root)[0].sequence;
    client.call_method::<()>(root.admin, REDELIVER_DEAD_LETTER, DeadLetterArguments { sequence });
    client.run_until_idle();
    let request = SpawnArguments {
        key: Some("key".into()),
        module: growth.module,
        arguments: to_value(growth),
        labels: Default::default(),
        placement: Placement::Shard(1),
    };
    let response = client.run_command(create_call(growth.spawner, SPAWN, request));
    assert!(matches!(response, Response::Settled(Ok(_))), "response={response:?}");
    client.run_until_idle();
    client.audit_state();
}

#[test]
fn redelivered_spawn_stays_in_its_tree_or_is_refused() {
    for child_shard in [1, 2] {
        let (mut client, growth) = start_cluster(2, 1);
        let manifest = create_manifest(&["spawn"], &[], 1);
        let module = client.engine.register_module(manifest, |guest, event| {
            if let Event::Message { arguments, .. } = event {
                let (growth, shard): (Growth, u32) = from_value(&arguments);
                let request = SpawnArguments {
                    key: None,
                    module: growth.module,
                    arguments: to_value(growth),
                    labels: Default::default(),
                    placement: Placement::Shard(shard),
                };
                send_message(guest, growth.spawner.0, SPAWN, &request, ReplyMode::OneWay)?;
            }
            guest.write_root(()).map(|()| Completion::Return(Value::null()))
        });
        let parent: Spawned = from_value(&client.try_spawn(1, module, ()).unwrap());
        for _ in 0..2 {
            let arguments = (Growth { height: 0, ..growth }, child_shard);
            client.call_method::<()>(parent.root, "spawn", arguments);
            client.run_until_idle();
        }
        let child = list_running(&mut client)[1].component;
        let admin = import_capability(&mut client, Capability::Admin(child));
        terminate_tree(&mut client, admin);
        client.run_until_idle();

        let has_letter = |summary: &ComponentSummary| summary.dead_letter_count == 1;
        let owner = list_components(&mut client).into_iter().find(has_letter).unwrap().component;
        let admin = import_capability(&mut client, Capability::Admin(owner));
        let arguments = DeadLetterArguments { sequence: 1 };
        let is_accepted = client.try_call(admin, REDELIVER_DEAD_LETTER, arguments).is_ok();
        client.run_until_idle();
        assert_eq!(is_accepted, child_shard == 1);
        assert_eq!(list_components(&mut client).iter().any(has_letter), !is_accepted);
        assert_eq!(list_running(&mut client).len(), 1 + usize::from(is_accepted));
        terminate_tree(&mut client, parent.admin);
        assert_eq!(list_running(&mut client), []);
        client.audit_state();
    }
}

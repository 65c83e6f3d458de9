//! Shard 3 is replaced, and a component has moved to it or from it.

use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_types::{ComponentId, Epoch, ShardId, request::Response, session::*};

use crate::{
    lost_shards::{list_lost_messages, replace_shard},
    support::*,
};

/// Keeps one resolver: that of a new promise, or that of its caller.
fn run_decider(guest: &mut Guest, event: Event) -> GuestResult {
    let mut result = Value::null();
    let Event::Message { method, record, .. } = event else {
        guest.write_root(())?;
        return Ok(Completion::Return(result));
    };
    match &method[..] {
        "open" => {
            let (promise, resolver) = create_promise(guest)?;
            guest.write_root(Slot(resolver))?;
            result = to_value([Slot(promise)]);
        }
        "defer" => {
            let resolver = guest.obtain_name(Syscall::TakeResolver)?;
            guest.write_root(Slot(resolver))?;
        }
        _ => {
            let resolution = match &method[..] {
                "commit" => Resolution::Fulfill(to_value(7)),
                _ => Resolution::Reject(Failure { error: to_value("refused"), causes: vec![] }),
            };
            guest.run_syscall(Syscall::Resolve { resolver: record.value.slots[0], resolution })?;
            guest.write_root(())?;
        }
    }
    Ok(Completion::Return(result))
}

/// Its home is shard 2, and it runs in shard 3.
fn spawn_decider(client: &mut Client) -> Spawned {
    let manifest = create_manifest(&["open", "defer", "commit", "reject"], &[], 1);
    let module = client.engine.register_module(manifest, run_decider);
    let decider: Spawned = from_value(&client.try_spawn(2, module, ()).unwrap());
    client.move_component(decider.admin, 3).unwrap();
    decider
}

/// The stale replica lacks nothing but one spawn.
fn force_third_shard(client: &mut Client) {
    client.run_until_idle_for(TREE_IDLE_TIME);
    let stale_state = client.copy_state(3);
    client.spawn_service(3);
    client.force_recovery(3, stale_state);
    client.run_until(|cluster| !cluster.list_lost_shards().is_empty());
}

#[test]
fn promise_from_a_lost_former_host_gets_the_outcome_that_its_intact_resolver_gives() {
    for is_early in [false, true] {
        let mut client = Client::new(3);
        let decider = spawn_decider(&mut client);
        let [promise]: [Slot; 1] = client.call_method(decider.root, "open", ());
        let request_id = client.submit_command(Command::Watch { promise: promise.0 });
        client.move_component(decider.admin, 2).unwrap();
        force_third_shard(&mut client);
        if is_early {
            client.call_method::<()>(decider.root, "commit", ());
        }
        replace_shard(&mut client);
        if !is_early {
            assert_eq!(client.find_final_response(request_id), None);
            client.call_method::<()>(decider.root, "commit", ());
        }
        assert_eq!(client.wait_for_response(request_id), Response::Settled(Ok(to_value(7))));
        client.run_until_idle();
        client.audit_state();
    }
}

#[test]
fn rejected_result_of_a_one_way_message_in_a_lost_former_host_leaves_one_dead_letter() {
    for (method, is_early) in
        [("reject", false), ("reject", true), ("commit", false), ("commit", true)]
    {
        let mut client = Client::new(3);
        let Spawned { root, admin } = spawn_decider(&mut client);
        client.run_command(Command::Send {
            target: root.0,
            method: "defer".into(),
            arguments: Value::null(),
        });
        client.run_until_idle();
        client.move_component(admin, 2).unwrap();
        force_third_shard(&mut client);
        if is_early {
            client.call_method::<()>(root, method, ());
        }
        replace_shard(&mut client);
        if !is_early {
            client.call_method::<()>(root, method, ());
        }
        client.run_until_idle();
        let letters = [client.list_dead_letters(root), list_lost_messages(&mut client)].concat();
        assert_eq!(
            letters.len(),
            usize::from(method == "reject"),
            "method={method} is_early={is_early}"
        );
        assert!(!client.audit_state().table_row_counts.contains_key("one_way_results"));
    }
}

#[test]
fn lost_message_can_be_redelivered_if_and_only_if_the_host_of_its_recipient_is_intact() {
    for (home, host) in [(3, 2), (2, 3)] {
        let mut client = Client::new(3);
        let (payer, payee) = (client.spawn_service(3), client.spawn_service(home));
        client.move_component(payee.admin, host).unwrap();
        // The payment stays in the payee's queue, or in the payer's outbox.
        client.call_method::<()>(payee.admin, SUSPEND, ());
        client.run_until_idle();
        client.broken_links.insert((3, 2));
        client.call_method::<()>(payer.root, "flood", (payee.root, 1));
        let stale_state = client.copy_state(3);
        client.spawn_service(3);
        client.force_recovery(3, stale_state);
        client.broken_links.clear();
        replace_shard(&mut client);

        let sequence = list_lost_messages(&mut client)[0].sequence;
        let holder = ComponentId { shard: ShardId(3), epoch: Epoch(0), counter: 0 };
        let import = SessionOperation::Import(Capability::Admin(holder));
        let Response::Imported(admin) = client.run_operation(import) else { panic!("no Admin") };
        let outcome =
            client.try_call(Slot(admin), REDELIVER_DEAD_LETTER, DeadLetterArguments { sequence });
        assert_eq!(outcome.is_ok(), host == 2, "outcome={outcome:?}");
        if host == 2 {
            client.run_until_idle();
            client.call_method::<()>(payee.admin, RESUME, ());
            assert_eq!(client.call_method::<u64>(payee.root, "add", 0), 1);
        }
        client.run_until_idle();
        client.audit_state();
    }
}

#[test]
fn stale_message_gets_no_letter_if_its_sender_and_its_target_have_moved_to_survivors() {
    // The payments stay in the payee's queue, or in the payer's outbox and flow queue.
    for (payee_shard, payment_count) in [(3, 5), (2, 20_000)] {
        let mut client = Client::new(3);
        let (payer, payee) = (client.spawn_service(3), client.spawn_service(payee_shard));
        client.call_method::<()>(payee.admin, SUSPEND, ());
        client.broken_links.insert((3, 2));
        client.call_method::<()>(payer.root, "flood", (payee.root, payment_count));
        let stale_state = client.copy_state(3);
        client.broken_links.clear();
        client.call_method::<()>(payee.admin, RESUME, ());
        client.run_until(|cluster| {
            cluster.get_statistics(payee_shard).message_count >= payment_count
        });
        client.run_until_idle();
        for party in [payer, payee] {
            client.move_component(party.admin, 1).unwrap();
        }
        client.force_recovery(3, stale_state);
        replace_shard(&mut client);
        assert_eq!(client.get_statistics(3).dead_letter_count, 0, "payee_shard={payee_shard}");
        assert_eq!(client.call_method::<u64>(payee.root, "add", 0), payment_count);
    }
}

#[test]
fn message_that_a_deposed_leader_never_committed_gets_no_letter() {
    let mut client = Client::new(2);
    let (payer, payee) = (client.spawn_service(1), client.spawn_service(1));
    client.call_method::<()>(payee.admin, SUSPEND, ());
    client.run_until_idle();
    let payee_id = client.identify_owner(payee.root);
    let message_count = client.get_statistics(1).message_count;
    client.submit_command(create_call(payer.root, "flood", (payee.root, 1)));
    client.run_slice(1);
    assert!(client.get_statistics(1).message_count > message_count, "the payer has not run");
    let deposed_state = client.fork_deposed_leader(1);
    client.next_sequence -= 1;
    for party in [payer, payee] {
        client.move_component(party.admin, 2).unwrap();
    }
    client.call_method::<()>(payee.admin, RESUME, ());
    client.force_recovery(1, deposed_state);
    replace_shard(&mut client);

    assert_eq!(client.get_statistics(1).dead_letter_count, 0);
    client.open_session();
    let root = client.import_root(payee_id);
    assert_eq!(client.call_method::<u64>(root, "add", 0), 0);
}

#[test]
fn replaced_home_knows_the_spawn_keys_of_surviving_components() {
    let mut client = Client::new(3);
    let try_spawn = |client: &mut Client, key: &str| {
        client.try_spawn_with_key(3, client.service_module, (), Some(key.to_owned()))
    };
    let moved: Spawned = from_value(&try_spawn(&mut client, "moved").unwrap());
    client.move_component(moved.admin, 2).unwrap();
    try_spawn(&mut client, "lost").unwrap();
    force_third_shard(&mut client);
    replace_shard(&mut client);

    let Err(Rejection { reason: Reason::Failed { error }, .. }) = try_spawn(&mut client, "moved")
    else {
        panic!("the repeated spawn was not refused");
    };
    assert_eq!(from_value::<ServiceError>(&error), ServiceError::Cancelled);
    try_spawn(&mut client, "lost").unwrap();
}

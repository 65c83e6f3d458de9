//! Freeing across shards, cycles, and what ended components leave behind.

use vatwork_abi::{codec::Slot, services::*};
use vatwork_kernel::AuditReport;
use vatwork_types::session::Command;

use crate::support::*;

pub fn release_and_audit(client: &mut Client, objects: &[Slot]) -> AuditReport {
    client.discard_all_results();
    client.run_command(Command::Release { names: objects.iter().map(|object| object.0).collect() });
    client.run_until_idle_for(TREE_IDLE_TIME);
    client.audit_state()
}

#[test]
fn object_is_freed_only_after_its_last_holder_drops_it() {
    let mut client = Client::new(4);
    let [owner, first_holder, second_holder] =
        [2, 3, 4].map(|shard| client.spawn_service(shard).root);
    // A holder tells the owner's shard when it leaves the reference tree, which needs a channel.
    for holder in [first_holder, second_holder] {
        client.call_method::<()>(holder, "flood", (owner, 1));
    }
    let initial = release_and_audit(&mut client, &[]);
    let objects: Vec<Slot> = client.call_method(owner, "create", ("durable", 1000, ()));
    [first_holder, second_holder]
        .into_iter()
        .for_each(|holder| client.call_method(holder, "keep", &objects));

    client.call_method::<()>(first_holder, "clear", ());
    release_and_audit(&mut client, &objects);
    assert_eq!(client.inspect_owner(owner).tables.durable_object_count, 1001);

    client.call_method::<()>(second_holder, "clear", ());
    assert_eq!(release_and_audit(&mut client, &[]), initial);
}

#[test]
fn held_object_keeps_its_name_and_count_when_it_arrives_among_many_new_ones() {
    let mut client = Client::new(3);
    let [owner, holder] = [2, 3].map(|shard| client.spawn_service(shard).root);
    let objects: Vec<Slot> = client.call_method(owner, "create", ("durable", 2000, ()));
    client.call_method::<()>(holder, "keep", &objects[500..1500]);

    // Each has one object in common with the first batch, at an end of its key range.
    for batch in [&objects[..=500], &objects[1499..]] {
        client.get_shard(3).kernel.release_caches();
        client.call_method::<()>(holder, "keep", batch);
    }
    assert_eq!(client.inspect_owner(holder).tables.import_count, 2000);
    release_and_audit(&mut client, &objects);
}

#[test]
fn auditor_reports_a_cycle_unless_revoke_broke_it() {
    for (is_revoked, expected_cycle_length) in [(false, 2), (true, 0)] {
        let mut client = Client::new(2);
        let [left, right] = [1, 2].map(|shard| {
            let owner = client.spawn_service(shard).root;
            client.call_method::<Vec<Slot>>(owner, "create", ("durable", 1, ()))[0]
        });
        client.call_method::<()>(left, "link", (right, right));
        client.call_method::<()>(right, "link", (left, left));
        if is_revoked {
            client.call_method::<()>(left, "revoke", ());
        }
        assert_eq!(
            release_and_audit(&mut client, &[left, right]).cycles.len(),
            expected_cycle_length
        );
    }
}

#[test]
fn terminated_component_leaves_only_its_exit_record_counters_and_history() {
    let mut client = Client::new(2);
    let hub = client.spawn_service(1).root;
    client.spawn_service(2);
    let initial_row_count = release_and_audit(&mut client, &[]).row_count;
    for _ in 0..10 {
        let Spawned { root, admin } = client.spawn_service(2);
        let mut names: Vec<Slot> = client.call_method(hub, "create", ("durable", 700, ()));
        client.call_method::<()>(root, "keep", &names);
        client.call_method::<()>(root, "monitor", hub);
        client.call_method::<()>(root, "set_timers", [1u64 << 40].as_slice());
        client.call_method::<()>(admin, TERMINATE, TerminateArguments { reason: "test".into() });
        names.extend([root, admin]);
        release_and_audit(&mut client, &names);
    }
    // One subscription of shard 2 to the hub's termination remains: a proxy and a record.
    // Each exit record has three rows and an element of the queue, which has one row of bounds.
    assert_eq!(client.audit_state().row_count, initial_row_count + 10 * 4 + 1 + 2);
}

#[test]
#[should_panic(expected = "has count=1, but recount=0")]
fn auditor_detects_a_count_without_a_holder() {
    let mut client = Client::new(2);
    let owner = client.spawn_service(2).root;
    client.call_method::<Vec<Slot>>(owner, "create", ("durable", 1, ()));
    client.run_until_idle();
    client.shards.remove(&1);
    client.audit_state();
}

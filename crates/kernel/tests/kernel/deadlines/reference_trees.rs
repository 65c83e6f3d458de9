//! An ordered timer waits for exactly the shards that can send to its component.

use vatwork_kernel::SHARD_FORMAT;
use vatwork_types::format::FormatVersion;

use super::*;
use crate::{
    garbage_collection::release_and_audit,
    lost_shards::{lose_shard, replace_shard},
};

const PAYMENT: Label = 1;
const UNORDERED: Label = 2;
const DELAY: Duration = Duration::from_millis(10);
/// Far above any timeout of the kernel.
const LONG_OUTAGE: Duration = Duration::from_secs(40);
const TREE_NODES_TAG: u8 = 220;

/// Keeps one reference in its root. Each method but `keep` uses that one.
fn run_holder(guest: &mut Guest, event: Event) -> GuestResult {
    let Event::Message { method, record, arguments, .. } = event else {
        return guest.write_root(()).map(|()| Completion::Return(Value::null()));
    };
    let held = record.value.slots.first().copied().map(Slot);
    match method.as_str() {
        "keep" => guest.write_root(arguments.slots.first().copied().map(Slot))?,
        "pay" => drop(send_label(guest, held.unwrap(), PAYMENT, ReplyMode::OneWay)?),
        _ => {
            let (target, method, reply) = (arguments.slots[0], "keep".into(), ReplyMode::OneWay);
            guest.run_syscall(Syscall::Send {
                target,
                method,
                arguments: to_value(held),
                reply,
            })?;
            guest.write_root(())?;
        }
    }
    Ok(Completion::Return(Value::null()))
}

impl Scenario {
    fn spawn_holder(&mut self, shard: u32) -> Slot {
        let manifest = create_manifest(&["keep", "pay", "hand_over"], &[], 1);
        let module = self.client.engine.register_module(manifest, run_holder);
        from_value::<Spawned>(&self.client.try_spawn(shard, module, ()).unwrap()).root
    }

    /// Passes a reference to the escrow through `shards`. Returns the last holder, which alone keeps it.
    fn pass_reference(&mut self, shards: &[u32]) -> Slot {
        let holders = Vec::from_iter(shards.iter().map(|shard| self.spawn_holder(*shard)));
        self.call(holders[0], "keep", self.escrow.root);
        for pair in holders.windows(2) {
            self.call(pair[0], "hand_over", pair[1]);
            self.client.run_for(10 * ROUND_TIME);
        }
        holders[holders.len() - 1]
    }

    fn isolate_shard(&mut self, shard: u32) {
        let peers = Vec::from_iter(self.client.shards.keys().copied());
        let links = peers.into_iter().flat_map(|peer| [(shard, peer), (peer, shard)]);
        self.client.broken_links.extend(links);
    }

    fn count_tree_nodes(&self) -> u64 {
        self.client.audit_state().table_row_counts.get("tree_nodes").copied().unwrap_or(0)
    }

    /// The shards that have a node of any tree.
    fn list_member_shards(&self) -> Vec<u32> {
        let has_node =
            |state: &ShardState| state.rows.borrow().keys().any(|key| key[0] == TREE_NODES_TAG);
        let shards = self.client.shards.iter().filter(|(_, shard)| has_node(&shard.state));
        shards.map(|(id, _)| *id).collect()
    }

    /// Sends a payment from `payer` in `shard`, which cannot reach the escrow in shard 1, and sets a timer.
    fn assert_timer_awaits_payment(&mut self, payer: Slot, shard: u32) {
        self.client.broken_links.insert((shard, 1));
        self.client.submit_command(create_call(payer, "pay", ()));
        self.set_timer(DELAY);
        self.client.run_for(LONG_OUTAGE);
        self.client.broken_links.clear();
        assert_eq!(self.read_labels().last_chunk(), Some(&[PAYMENT, TIMER]));
    }

    /// Leaves every reference without a tree, as format version 3 did.
    fn delete_tree_nodes(&mut self) {
        for shard in Vec::from_iter(self.client.shards.keys().copied()) {
            let state = self.client.get_shard(shard).state.clone();
            state.rows.borrow_mut().retain(|key, _| key[0] != TREE_NODES_TAG);
            self.client.restart_leader(shard);
        }
    }

    /// Stops every shard, and converts its rows from format version 3.
    fn switch_from_version_3(&mut self) {
        self.delete_tree_nodes();
        self.client.frames.clear();
        for shard in Vec::from_iter(self.client.shards.keys().copied()) {
            let state = self.client.get_shard(shard).state.clone();
            let mut rows = state.rows.take();
            rows.get_mut(SHARD_FORMAT.version_key).unwrap()[0] = FormatVersion::V3.0;
            state.rows.replace(SHARD_FORMAT.migrate_rows(rows, FormatVersion::CURRENT));
            self.client.restart_leader(shard);
        }
    }
}

#[test]
fn shard_in_the_tree_delays_an_ordered_timer_until_it_returns_and_never_an_unordered_one() {
    for restarted_shard in [None, Some(1), Some(2), Some(4)] {
        let mut scenario = Scenario::with_shards(4);
        let payer = scenario.pass_reference(&[2, 3, 4]);
        scenario.client.run_until_idle_for(TREE_IDLE_TIME);
        scenario.client.broken_links.insert((4, 1));
        scenario.client.submit_command(create_call(payer, "pay", ()));
        scenario.set_timer(DELAY);
        scenario.call(scenario.escrow.root, "set_unordered_timer", (UNORDERED, 20_000));
        scenario.client.run_for(Duration::from_millis(25));
        assert_eq!(scenario.client.get_statistics(1).notification_count, 1);
        for _ in 0..4 {
            scenario.client.run_for(LONG_OUTAGE / 4);
            restarted_shard.into_iter().for_each(|shard| scenario.client.restart_leader(shard));
        }
        scenario.client.broken_links.clear();
        assert_eq!(scenario.read_labels(), [UNORDERED, PAYMENT, TIMER]);
    }
}

#[test]
fn unrelated_shards_are_sent_nothing_and_delay_nothing() {
    let costs = [3, 80].map(|shard_count| {
        let mut scenario = Scenario::with_shards(shard_count);
        scenario.pass_reference(&[2]);
        scenario.client.run_until_idle_for(TREE_IDLE_TIME);
        (3..=shard_count).for_each(|shard| scenario.isolate_shard(shard));
        let initial_frame_count = scenario.client.traffic.frame_count;
        scenario.set_timer(DELAY);
        let round_count = scenario.client.run_until(|cluster| {
            assert!(cluster.frames.iter().all(|(_, destination, _)| *destination <= 2));
            cluster.get_statistics(1).notification_count == 1
        });
        scenario.client.run_until_idle_for(TREE_IDLE_TIME);
        (round_count, scenario.client.traffic.frame_count - initial_frame_count)
    });
    // The delay and one round trip: a query, its answer, and the acknowledgement of that.
    assert_eq!(costs, [(12, 3); 2]);
}

#[test]
fn shard_that_has_dropped_its_last_reference_delays_no_timer() {
    let mut scenario = Scenario::with_shards(3);
    let holder = scenario.pass_reference(&[2, 3]);
    scenario.call(holder, "keep", ());
    scenario.client.run_for(Duration::from_secs(15));
    [2, 3].into_iter().for_each(|shard| scenario.isolate_shard(shard));
    scenario.set_timer(DELAY);
    scenario.client.run_for(DELAY + ROUND_TIME);
    assert_eq!(scenario.client.get_statistics(1).notification_count, 1);
}

#[test]
fn inspection_names_the_shard_that_the_shortest_ordered_timer_awaits() {
    let mut scenario = Scenario::with_shards(3);
    scenario.pass_reference(&[2, 3]);
    scenario.isolate_shard(3);
    scenario.set_timer(Duration::from_micros(1));
    scenario.client.run_for(Duration::from_secs(1));
    let wait = scenario.client.inspect_owner(scenario.escrow.root).wait;
    assert!(wait.as_ref().is_some_and(|wait| wait.starts_with("shard=3,")), "wait={wait:?}");
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [TIMER]);
    assert_eq!(scenario.client.inspect_owner(scenario.escrow.root).wait, None);
}

#[test]
fn switch_locates_every_older_resolver_and_lets_an_older_component_exit() {
    let mut scenario = Scenario::with_shards(4);
    let [decider, follower, queued, distant] = [2, 3, 3, 4].map(|shard| scenario.spawn_peer(shard));
    let escrow = scenario.escrow.root;
    let [followed, following] = [decider, follower].map(|peer| scenario.create_promise(peer.root));
    scenario.call(follower.root, "follow", followed);
    scenario.call(queued.admin, SUSPEND, ());
    scenario.client.broken_links.insert((1, 4));
    let calls = [queued, distant]
        .map(|peer| scenario.client.call_method::<[Slot; 1]>(escrow, "call", peer.root)[0]);
    let watches = vec![(following, PAYMENT), (calls[0], 10), (calls[1], 11)];
    scenario.call(escrow, "watch_each", watches);
    scenario.client.run_for(Duration::from_secs(1));

    scenario.switch_from_version_3();
    scenario.client.run_for(Duration::from_secs(1));
    scenario.client.broken_links = [(2, 3)].into();
    scenario.call(decider.root, "resolve", ());
    scenario.set_timer(DELAY);
    scenario.client.run_for(LONG_OUTAGE);
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [PAYMENT, TIMER]);
    scenario.call(follower.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    let response = scenario.client.run_command(Command::Monitor { object: follower.root.0 });
    assert!(matches!(response, Response::Settled(Ok(_))), "response={response:?}");
    scenario.client.audit_state();
}

#[test]
fn shards_leave_a_tree_after_its_last_reference_even_if_their_leaders_change() {
    for has_failovers in [false, true] {
        let mut scenario = Scenario::with_shards(4);
        let holder = scenario.pass_reference(&[2, 3, 4, 2, 4]);
        let holder_count = 5;
        scenario.client.run_until_idle_for(TREE_IDLE_TIME);
        // The session's shard and the host are in the tree of each holder.
        assert_eq!(scenario.count_tree_nodes(), 2 * holder_count + 4);
        scenario.call(holder, "keep", ());
        scenario.client.run_for(Duration::from_millis(100));
        if has_failovers {
            (1..=4).for_each(|shard| scenario.client.restart_leader(shard));
        }
        scenario.client.run_until_idle_for(TREE_IDLE_TIME);
        assert_eq!(scenario.count_tree_nodes(), 2 * holder_count);
    }
}

#[test]
fn reference_in_a_promise_or_a_queue_keeps_its_shard_in_the_tree() {
    for is_queued in [false, true] {
        let mut scenario = Scenario::new();
        let (peer, escrow) = (scenario.spawn_peer(2), scenario.escrow.root);
        let promise = scenario.create_promise(peer.root);
        if is_queued {
            scenario.call(peer.admin, SUSPEND, ());
        }
        scenario.client.submit_command(create_call(peer.root, "resolve", escrow));
        scenario.client.run_until_idle_for(TREE_IDLE_TIME);
        scenario.client.restart_leader(2);
        scenario.client.run_until_idle_for(TREE_IDLE_TIME);
        assert_eq!(scenario.count_tree_nodes(), 4);
        scenario.call(peer.admin, RESUME, ());
        scenario.client.run_until_idle();
        release_and_audit(&mut scenario.client, &[promise]);
        assert_eq!(scenario.count_tree_nodes(), 2);
    }
}

#[test]
fn termination_dissolves_a_tree_at_once_although_its_references_remain() {
    let mut scenario = Scenario::with_shards(4);
    let holder = scenario.pass_reference(&[2, 3, 4]);
    scenario.client.run_until_idle_for(TREE_IDLE_TIME);
    let node_count = scenario.count_tree_nodes();
    let local_holder = scenario.spawn_holder(1);
    scenario.call(scenario.escrow.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    scenario.client.run_for(Duration::from_secs(1));
    assert_eq!(scenario.count_tree_nodes(), node_count - 4);
    scenario.call(holder, "hand_over", local_holder);
    scenario.call(local_holder, "hand_over", holder);
    scenario.client.run_for(Duration::from_millis(100));
    // Only the tree of `local_holder` is new.
    assert_eq!(scenario.count_tree_nodes(), node_count - 4 + 2);
}

#[test]
fn import_waits_for_the_host_so_that_a_timer_follows_the_first_message() {
    let mut scenario = Scenario::new();
    let escrow = scenario.spawn_peer(2);
    let component = scenario.client.identify_owner(escrow.root);
    scenario.call(escrow.root, "set_timer", (TIMER, 50_000_000));
    release_and_audit(&mut scenario.client, &[]);
    assert_eq!(scenario.list_member_shards(), [1, 2]);
    scenario.client.run_command(Command::Release { names: vec![escrow.root.0, escrow.admin.0] });
    scenario.client.run_for(Duration::from_secs(3));
    assert_eq!(scenario.list_member_shards(), [0; 0]);

    scenario.isolate_shard(2);
    let import = SessionOperation::Import(Capability::Root(component));
    let request_id = scenario.client.send_operation(import);
    scenario.client.run_for(Duration::from_secs(1));
    assert_eq!(scenario.client.find_final_response(request_id), None);
    scenario.client.broken_links.clear();
    assert_eq!(scenario.client.wait_for_response(request_id), Response::Imported(escrow.root.0));
    scenario.escrow = escrow;
    scenario.client.broken_links.insert((1, 2));
    scenario.client.submit_command(create_call(escrow.root, "record", PAYMENT));
    scenario.client.run_for(2 * LONG_OUTAGE);
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [PAYMENT, TIMER]);
}

#[test]
fn timer_follows_messages_that_another_shard_has_yet_to_forward_from_a_fulfilled_promise() {
    for has_failover in [false, true] {
        let mut scenario = Scenario::new();
        let [decider, sender, bystander] = [1; 3].map(|shard| scenario.spawn_peer(shard).root);
        scenario.escrow = scenario.spawn_peer(2);
        let [promise, following_promise] =
            [decider, sender].map(|root| scenario.create_promise(root));
        scenario.call(bystander, "watch", (promise, 0..10_000));
        scenario.call(sender, "follow", promise);
        scenario.call(sender, "send", (following_promise, PAYMENT..PAYMENT + 1));
        scenario.set_timer(DELAY);
        scenario.call(decider, "resolve", scenario.escrow.root);
        if has_failover {
            scenario.client.run_for(2 * DELAY);
            // The response commits the row of the query.
            scenario.client.run_operation(SessionOperation::KeepAlive);
            assert!(scenario.client.audit_state().table_row_counts.contains_key("sender_queries"));
            scenario.client.restart_leader(1);
        }
        assert_eq!(scenario.read_labels(), [PAYMENT, TIMER]);
    }
}

#[test]
fn timer_waits_for_a_shard_whose_parent_was_lost_and_replaced() {
    for is_due_before_replacement in [false, true] {
        let mut scenario = Scenario::with_shards(4);
        let payer = scenario.pass_reference(&[2, 3, 4]);
        lose_shard(&mut scenario.client);
        if is_due_before_replacement {
            scenario.set_timer(DELAY);
        }
        replace_shard(&mut scenario.client);
        assert_eq!(scenario.read_labels().len(), usize::from(is_due_before_replacement));
        scenario.assert_timer_awaits_payment(payer, 4);
        // Shards 2 and 3 have left the escrow's tree, and the lost holder has none.
        scenario.client.run_until_idle_for(TREE_IDLE_TIME);
        assert_eq!(scenario.count_tree_nodes(), 6);
    }
}

#[test]
fn switch_keeps_a_payment_and_a_reference_in_transit_ahead_of_a_timer() {
    let mut scenario = Scenario::with_shards(4);
    let [payer, giver] = [2, 3].map(|shard| scenario.pass_reference(&[shard]));
    let receiver = scenario.spawn_holder(4);
    scenario.client.run_until_idle_for(TREE_IDLE_TIME);
    scenario.set_timer(Duration::from_secs(1));
    scenario.delete_tree_nodes();
    scenario.client.broken_links.extend([(2, 1), (3, 4)]);
    scenario.client.submit_command(create_call(payer, "pay", ()));
    scenario.call(giver, "hand_over", receiver);

    scenario.switch_from_version_3();
    scenario.client.run_for(LONG_OUTAGE);
    scenario.client.broken_links.remove(&(2, 1));
    assert_eq!(scenario.client.get_statistics(1).notification_count, 0);
    scenario.client.run_for(Duration::from_secs(2));
    assert_eq!(scenario.client.get_statistics(1).notification_count, 1);
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [PAYMENT, TIMER]);
    scenario.client.audit_state();
    scenario.assert_timer_awaits_payment(receiver, 4);
}

#[test]
fn switch_reads_few_rows_of_a_large_reference_table_and_delays_no_message() {
    const OWNER_COUNT: usize = 25;
    const REFERENCE_COUNT: usize = 100_000;
    let mut scenario = Scenario::with_shards(3);
    let payer = scenario.pass_reference(&[2]);
    let client = &mut scenario.client;
    let holder = client.spawn_service(2).root;
    for _ in 0..OWNER_COUNT {
        let owner = client.spawn_service(3).root;
        let arguments = ("durable", REFERENCE_COUNT / OWNER_COUNT, ());
        let objects: Vec<Slot> = client.call_method(owner, "create", arguments);
        client.call_method::<()>(holder, "keep", &objects);
    }
    client.run_until_idle_for(TREE_IDLE_TIME);
    let node_count = scenario.count_tree_nodes();

    scenario.switch_from_version_3();
    let client = &mut scenario.client;
    let (state, initial_bytes) = (client.get_shard(2).state.clone(), client.traffic.write_bytes);
    state.read_count.set(0);
    let request_id = client.submit_command(create_call(holder, "add", 1));
    let round_count = client.run_until(|cluster| cluster.find_final_response(request_id).is_some());
    assert!(round_count <= 8, "round_count={round_count}");
    client.run_until_idle_for(TREE_IDLE_TIME);
    let (read_count, write_bytes) =
        (state.read_count.get(), client.traffic.write_bytes - initial_bytes);
    assert!(read_count < 2000, "read_count={read_count}");
    assert!(write_bytes < 20_000, "write_bytes={write_bytes}");
    assert_eq!(scenario.count_tree_nodes(), node_count);
    scenario.assert_timer_awaits_payment(payer, 2);
}

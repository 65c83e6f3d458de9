//! Automatic placement on real kernels. `crates/placement` tests the policy itself.

use std::{collections::BTreeSet, time::Duration};

use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_types::{
    ShardId,
    cluster_map::PlacementSettings,
    inspect::{PendingArrivals, Query, Report},
    request::{Response, ShardRequest},
    session::*,
};

use crate::{exit_records::list_components, support::*};

const SECOND: Duration = Duration::from_secs(1);

/// The client's session is in shard 1.
struct Fixture {
    client: Client,
    spawner: Slot,
    /// Each call is a target, a method and its arguments.
    calls: Vec<(Slot, &'static str, (Slot, u64))>,
}

impl Fixture {
    fn new(shard_count: u32) -> Self {
        let mut client = Client::new(shard_count);
        let Response::Imported(spawner) =
            client.run_operation(SessionOperation::Import(Capability::Spawner))
        else {
            panic!("the Spawner was not imported");
        };
        let mut fixture = Self { client, spawner: Slot(spawner), calls: Vec::new() };
        fixture.configure_shards(true, &[], &[]);
        fixture
    }

    fn configure_shards(&mut self, is_automatic: bool, dedicated: &[u32], draining: &[u32]) {
        let draining_shards = draining.iter().copied().map(ShardId).collect();
        let settings = PlacementSettings { automatic_choice: Some(is_automatic), draining_shards };
        let shards = Vec::from_iter(
            self.client.shards.keys().map(|shard| (ShardId(*shard), dedicated.contains(shard))),
        );
        for shard in self.client.shards.values_mut() {
            shard.kernel.set_shards(shards.clone());
            shard.kernel.set_placement_settings(&settings);
        }
    }

    fn spawn_module(
        &mut self,
        module: ModuleHash,
        arguments: Value,
        placement: Placement,
    ) -> Spawned {
        let arguments =
            SpawnArguments { module, arguments, labels: Default::default(), placement, key: None };
        self.client.call_method(self.spawner, SPAWN, arguments)
    }

    fn spawn_service(&mut self, placement: Placement) -> Spawned {
        self.spawn_module(self.client.service_module, Value::null(), placement)
    }

    /// A caller that is pinned in `shard`, and a movable callee in `callee_shard`, which is returned.
    fn spawn_pair(&mut self, shard: u32, callee_shard: u32) -> Spawned {
        let caller = self.spawn_service(Placement::Shard(shard));
        let callee = self.spawn_service(Placement::InitialShard(callee_shard));
        self.calls.push((caller.root, "flood", (callee.root, 1)));
        callee
    }

    /// Makes each call ten times a second.
    fn run_traffic(&mut self, duration_s: u64) {
        for _ in 0..10 * duration_s {
            for (target, method, arguments) in self.calls.clone() {
                self.client.submit_command(create_call(target, method, arguments));
            }
            self.client.run_for(SECOND / 10);
        }
    }

    fn get_host(&mut self, component: Spawned) -> u32 {
        self.client.inspect_owner(component.root).summary.get_host().0
    }

    /// The moves, and the aborted ones.
    fn count_moves(&self) -> (u64, u64) {
        let statistics = self.client.shards.keys().map(|shard| self.client.get_statistics(*shard));
        statistics.fold((0, 0), |sums, shard| {
            (sums.0 + shard.move_count, sums.1 + shard.aborted_move_count)
        })
    }

    fn count_remote_messages(&self) -> u64 {
        self.client
            .shards
            .keys()
            .map(|shard| self.client.get_statistics(*shard).remote_message_count)
            .sum()
    }
}

#[test]
fn components_that_talk_come_together_after_10_s_and_lose_no_message() {
    let mut fixture = Fixture::new(8);
    let pairs = [(2, 3), (4, 5), (7, 6)].map(|shards| {
        let [caller, callee] =
            [shards.0, shards.1].map(|shard| fixture.spawn_service(Placement::InitialShard(shard)));
        fixture.calls.push((caller.root, "flood", (callee.root, 1)));
        (caller, callee)
    });
    fixture.run_traffic(10);
    assert_eq!((fixture.count_moves(), fixture.count_remote_messages()), ((0, 0), 300));
    fixture.run_traffic(30);
    let (move_counts, remote_count) = (fixture.count_moves(), fixture.count_remote_messages());
    fixture.run_traffic(20);
    assert_eq!(
        (fixture.count_moves(), fixture.count_remote_messages()),
        (move_counts, remote_count)
    );
    for (caller, callee) in pairs {
        assert_eq!(fixture.get_host(caller), fixture.get_host(callee));
        assert_eq!(fixture.client.call_method::<u64>(callee.root, "add", 0), 600);
    }
    fixture.client.run_until_idle();
    fixture.client.audit_state();
}

#[test]
fn nothing_moves_until_the_switch_is_on() {
    let mut fixture = Fixture::new(3);
    fixture.configure_shards(false, &[], &[]);
    let callee = fixture.spawn_pair(2, 3);
    fixture.run_traffic(20);
    assert_eq!(fixture.count_moves(), (0, 0));
    fixture.configure_shards(true, &[], &[]);
    fixture.run_traffic(20);
    assert_eq!(fixture.get_host(callee), 2);
}

#[test]
fn pinned_and_large_components_and_dedicated_and_draining_shards_are_exempt() {
    let mut fixture = Fixture::new(6);
    let [movable, pinned, large] = [(); 3].map(|()| fixture.spawn_pair(2, 3));
    let arguments = MoveArguments { shard: 4, max_pause_ms: None, pin: true };
    fixture.client.call_method::<MoveReport>(pinned.admin, MOVE, arguments);
    fixture.client.call_method::<()>(large.root, "set_timers", vec![3_600_000_000_u64; 4000]);
    assert!(fixture.client.inspect_owner(large.root).summary.estimated_pause_ms > 50);
    let others = [(5, 3), (2, 5), (6, 3)].map(|shards| fixture.spawn_pair(shards.0, shards.1));
    fixture.configure_shards(true, &[5], &[6]);
    fixture.run_traffic(30);
    assert_eq!([movable, pinned, large].map(|callee| fixture.get_host(callee)), [2, 4, 3]);
    assert_eq!(others.map(|callee| fixture.get_host(callee)), [3, 5, 3]);
    assert_eq!(fixture.count_moves(), (2, 0));

    fixture.client.call_method::<MoveReport>(
        pinned.admin,
        MOVE,
        MoveArguments { pin: false, ..arguments },
    );
    fixture.run_traffic(5);
    assert_eq!(fixture.get_host(pinned), 2);
}

#[test]
fn draining_shard_refuses_a_requested_move() {
    let mut fixture = Fixture::new(3);
    let component = fixture.spawn_service(Placement::InitialShard(2));
    for (draining_shards, expected_host) in [(&[3][..], 2), (&[], 3)] {
        fixture.configure_shards(false, &[], draining_shards);
        let outcome = fixture.client.try_call(component.admin, MOVE, MoveArguments::new(3));
        assert_eq!(
            (outcome.is_ok(), fixture.get_host(component)),
            (expected_host == 3, expected_host)
        );
    }
}

fn read_pending_arrivals(client: &mut Client, shard: u32) -> PendingArrivals {
    match client.run_request(shard, ShardRequest::Inspect(Query::PendingArrivals)) {
        Response::Report(report) if let Report::PendingArrivals(arrivals) = *report.clone() => {
            arrivals
        }
        response => panic!("expected pending arrivals, not {response:?}"),
    }
}

#[test]
fn accepted_offer_ends_after_a_failover_of_its_source() {
    for restarted_shards in [&[2][..], &[2, 3]] {
        let mut fixture = Fixture::new(3);
        let service = fixture.spawn_service(Placement::Shard(2));
        let client = &mut fixture.client;
        let component = client.identify_owner(service.root);
        client.run_until_idle();
        // The source waits for the answer of shard 1 to its hold.
        client.broken_links = [(1, 2)].into();
        let now = client.now;
        client.get_shard(2).kernel.start_unrequested_move(now, component, ShardId(3), 5 * SECOND);
        client.run_for(SECOND / 2);
        restarted_shards.iter().for_each(|shard| client.restart_leader(*shard));
        client.broken_links.clear();
        client.run_for(SECOND);
        assert_eq!(read_pending_arrivals(client, 3).source_shards, [ShardId(2)].into());
        client.run_for(70 * SECOND);
        assert_eq!(client.audit_state().table_row_counts.get("accepted_offers"), None);
    }
}

/// Only the destination learns of the drain, and it cannot reach the source at first.
#[test]
fn draining_shard_gets_no_component_once_it_expects_none() {
    let draining_shards = [ShardId(3)].into();
    let settings = PlacementSettings { automatic_choice: Some(false), draining_shards };
    let mut hosts = BTreeSet::new();
    for (round, restarted_shard) in
        (0..16).flat_map(|round| [None, Some(2), Some(3)].map(|shard| (round, shard)))
    {
        let mut fixture = Fixture::new(4);
        let [component, _, holder] =
            [2, 3, 4].map(|shard| fixture.spawn_service(Placement::Shard(shard)));
        fixture.client.call_method::<()>(holder.root, "keep", [component.root]);
        fixture.client.run_until_idle();
        // In the earlier rounds the source then waits for the answer of shard 4 to its hold.
        let request_id = fixture.client.submit_move(component.admin, 3, 5000);
        fixture.client.run_for(round * ROUND_TIME);
        fixture.client.broken_links = [(4, 2), (3, 2), (2, 3)].into();
        restarted_shard.into_iter().for_each(|shard| fixture.client.restart_leader(shard));
        assert!(!read_pending_arrivals(&mut fixture.client, 3).is_final());
        fixture.client.get_shard(3).kernel.set_placement_settings(&settings);
        for healed_links in [&[][..], &[(3, 2), (2, 3)]] {
            fixture.client.broken_links.retain(|link| !healed_links.contains(link));
            fixture.client.run_for(SECOND);
            if read_pending_arrivals(&mut fixture.client, 3).is_final() {
                break;
            }
        }
        let case = format!("round={round} restarted_shard={restarted_shard:?}");
        assert!(read_pending_arrivals(&mut fixture.client, 3).is_final(), "{case}");
        let count_components = |client: &mut Client| list_components(client, 3).len();
        let component_count = count_components(&mut fixture.client);
        fixture.client.broken_links.clear();
        _ = fixture.client.wait_for_move(request_id);
        fixture.client.run_until_idle();
        assert_eq!(count_components(&mut fixture.client), component_count, "{case}");
        assert_eq!(fixture.client.audit_state().table_row_counts.get("accepted_offers"), None);
        hosts.insert(fixture.get_host(component));
    }
    assert_eq!(hosts, [2, 3].into());
}

#[test]
fn pending_arrivals_include_a_spawn_until_its_start_has_ended() {
    let mut fixture = Fixture::new(2);
    fixture.client.is_registry_down = true;
    let (module, arguments, placement) = (ModuleHash([7; 32]), Value::null(), Placement::Shard(2));
    let spawn =
        SpawnArguments { module, arguments, labels: Default::default(), placement, key: None };
    let request_id = fixture.client.submit_command(create_call(fixture.spawner, SPAWN, spawn));
    fixture.client.run_for(SECOND / 10);
    assert_eq!(read_pending_arrivals(&mut fixture.client, 2).spawn_count, 1);
    fixture.client.is_registry_down = false;
    fixture.client.restart_leader(2);
    fixture.client.wait_for_response(request_id);
    assert_eq!(read_pending_arrivals(&mut fixture.client, 2).spawn_count, 0);
}

#[test]
fn component_stays_with_a_session_that_calls_it_more_and_would_not_follow() {
    let mut fixture = Fixture::new(2);
    let [anchored, other] = [(); 2].map(|()| fixture.spawn_pair(2, 1));
    fixture.calls.extend([(anchored.root, "echo", (anchored.root, 0)); 3]);
    fixture.run_traffic(30);
    assert_eq!([anchored, other].map(|callee| fixture.get_host(callee)), [1, 2]);
}

#[test]
fn no_move_starts_while_a_shard_is_down() {
    for is_in_map in [true, false] {
        let mut fixture = Fixture::new(4);
        let callee = fixture.spawn_pair(2, 3);
        if is_in_map {
            fixture.client.get_shard(3).kernel.set_down_shards([ShardId(4)]);
        } else {
            let [sender, silent] =
                [3, 4].map(|shard| fixture.spawn_service(Placement::Shard(shard)));
            fixture.calls.push((sender.root, "flood", (silent.root, 1)));
            fixture.client.broken_links.insert((4, 3));
        }
        fixture.run_traffic(30);
        assert_eq!(fixture.count_moves(), (0, 0), "is_in_map={is_in_map}");
        fixture.client.get_shard(3).kernel.set_down_shards([]);
        fixture.client.broken_links.clear();
        fixture.run_traffic(10);
        assert_eq!(fixture.get_host(callee), 2, "is_in_map={is_in_map}");
    }
}

#[test]
fn frames_of_automatic_placement_do_not_grow_with_the_number_of_shards() {
    let frame_counts = [4, 80].map(|shard_count| {
        let mut fixture = Fixture::new(shard_count);
        let callee = fixture.spawn_pair(2, 3);
        fixture.client.run_until_idle();
        let initial_count = fixture.client.traffic.frame_count;
        fixture.run_traffic(30);
        assert_eq!(fixture.get_host(callee), 2);
        fixture.client.traffic.frame_count - initial_count
    });
    assert!(frame_counts[1] <= frame_counts[0] + 40, "frame_counts={frame_counts:?}");
}

/// A pinned hub in shard 2 calls four movable components in each of `source_count` other shards, twice a second for 16 s.
/// Each commit takes 50 ms. Returns the peak number of components that are stopped and in transfer to shard 2 at once.
fn measure_concurrent_arrivals(source_count: u32) -> u64 {
    const COMMIT_LATENCY: Duration = Duration::from_millis(50);
    let mut fixture = Fixture::new(2 + source_count);
    let hub = fixture.spawn_service(Placement::Shard(2));
    let sources = (3..3 + source_count).flat_map(|shard| [shard; 4]);
    let callees =
        Vec::from_iter(sources.map(|shard| fixture.spawn_service(Placement::InitialShard(shard))));
    let mut peak_count = 0;
    for _ in 0..32 {
        for callee in &callees {
            fixture.client.submit_command(create_call(hub.root, "flood", (callee.root, 1)));
        }
        for _ in 0..10 {
            // A source counts a move when it exports the image, which shard 2 receives only in the next round.
            let previous_count = fixture.count_moves().0;
            fixture.client.run_round();
            peak_count = peak_count.max(fixture.count_moves().0 - previous_count);
            fixture.client.advance_time(COMMIT_LATENCY - ROUND_TIME);
        }
    }
    fixture.client.run_until_idle();
    let arrival_count = callees.iter().filter(|callee| fixture.get_host(**callee) == 2).count();
    assert!(arrival_count > 0, "no component moved to shard 2 with source_count={source_count}");
    assert_eq!(fixture.count_moves(), (arrival_count as u64, 0), "another destination, or aborts");
    peak_count
}

#[test]
fn concurrent_arrivals_do_not_grow_with_the_number_of_source_shards() {
    let peak_counts = [16, 64].map(measure_concurrent_arrivals);
    assert!(peak_counts[1] <= 2 * peak_counts[0], "peak_counts={peak_counts:?}");
}

#[test]
fn shard_on_a_busy_worker_gets_no_component_until_that_has_time() {
    let mut fixture = Fixture::new(3);
    let callee = fixture.spawn_pair(2, 3);
    fixture.client.get_shard(2).load.other_percent = 95;
    fixture.run_traffic(60);
    assert_eq!(fixture.count_moves(), (0, 0));
    fixture.client.get_shard(2).load.other_percent = 0;
    fixture.run_traffic(10);
    assert_eq!((fixture.get_host(callee), fixture.count_moves()), (2, (1, 0)));
}

/// Its state is the `Spawner` and its children's module. Each call spawns a child, which gets the call's arguments.
fn run_spawner(guest: &mut Guest, event: Event) -> GuestResult {
    match event {
        Event::Start { arguments } => {
            guest.write_root(from_value::<(Slot, ModuleHash)>(&arguments))?
        }
        Event::Message { record, arguments, .. } => {
            let (Slot(target), module) = from_value(&record.value);
            let request = SpawnArguments {
                module,
                arguments,
                labels: Default::default(),
                placement: Placement::Any,
                key: None,
            };
            let (method, arguments, reply) = (SPAWN.into(), to_value(request), ReplyMode::OneWay);
            guest.run_syscall(Syscall::Send { target, method, arguments, reply })?;
        }
        _ => {}
    }
    Ok(Completion::Return(Value::null()))
}

/// Calls the object in its arguments, and exits 10 ms later.
fn run_contract(guest: &mut Guest, event: Event) -> GuestResult {
    let syscalls = match event {
        Event::Start { arguments } => {
            guest.write_root(())?;
            let (target, method, reply) = (arguments.slots[0], "add".into(), ReplyMode::OneWay);
            vec![
                Syscall::Send { target, method, arguments: to_value(1), reply },
                Syscall::SetUnorderedTimer {
                    delay_us: 10_000,
                    handler: "exit".into(),
                    context: to_record(()),
                },
            ]
        }
        _ => vec![Syscall::Exit { reason: "finished".into() }],
    };
    syscalls.into_iter().try_for_each(|syscall| guest.run_syscall(syscall).map(drop))?;
    Ok(Completion::Return(Value::null()))
}

#[test]
fn messages_of_short_lived_children_count_for_their_spawner() {
    // One of the two is pinned.
    for (placements, expected_host) in [
        ([Placement::Shard(2), Placement::InitialShard(3)], 2),
        ([Placement::InitialShard(2), Placement::Shard(3)], 3),
    ] {
        let mut fixture = Fixture::new(8);
        let engine = fixture.client.engine.clone();
        let contract_module =
            engine.register_module(create_manifest(&[], &["exit"], 1), run_contract);
        let hub_module = engine.register_module(create_manifest(&["spawn"], &[], 1), run_spawner);
        let hub = fixture.spawn_module(
            hub_module,
            to_value((fixture.spawner, contract_module)),
            placements[0],
        );
        let account = fixture.spawn_service(placements[1]);
        fixture.calls.push((hub.root, "spawn", (account.root, 0)));
        fixture.run_traffic(30);
        assert_eq!([hub, account].map(|component| fixture.get_host(component)), [expected_host; 2]);
        assert_eq!(fixture.count_moves(), (1, 0));
        assert_eq!(fixture.client.call_method::<u64>(account.root, "add", 0), 300);
    }
}

//! Where a spawn runs, and what it needs there.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use serde::{Deserialize, Serialize};
use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_types::{
    ShardId,
    cluster_map::PlacementSettings,
    inspect::{Query, Report},
    request::{Response, ShardRequest},
    session::*,
    state_machine::SliceBudget,
};

use crate::support::*;

/// The arguments of a child's `start`.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Child {
    number: u64,
    /// `None` for a child that never exits.
    lifetime_us: Option<u64>,
    parties: Vec<Slot>,
}

/// A component in shard 1 that spawns children.
struct Factory {
    client: Client,
    root: Slot,
    spawner: Slot,
    child_module: ModuleHash,
    spawn_count: u64,
    /// How often the `start` of each child has run, by its number.
    start_counts: Rc<RefCell<BTreeMap<u64, u32>>>,
}

fn run_child(
    guest: &mut Guest,
    event: Event,
    start_counts: &mut BTreeMap<u64, u32>,
) -> GuestResult {
    match event {
        Event::Start { arguments } => {
            let Child { number, lifetime_us, .. } = from_value(&arguments);
            *start_counts.entry(number).or_default() += 1;
            guest.write_root(())?;
            if let Some(delay_us) = lifetime_us {
                let (handler, context) = ("exit".into(), to_record(()));
                guest.run_syscall(Syscall::SetUnorderedTimer { delay_us, handler, context })?;
            }
        }
        _ => drop(guest.run_syscall(Syscall::Exit { reason: "finished".into() })?),
    }
    Ok(Completion::Return(Value::null()))
}

fn run_factory(guest: &mut Guest, event: Event) -> GuestResult {
    match event {
        Event::Start { arguments } => guest.write_root(Slot(arguments.slots[0]))?,
        Event::Message { record, arguments, .. } => {
            for request in from_value::<Vec<SpawnArguments>>(&arguments) {
                let (target, arguments) = (record.value.slots[0], to_value(request));
                let (method, reply) = (SPAWN.into(), ReplyMode::OneWay);
                guest.run_syscall(Syscall::Send { target, method, arguments, reply })?;
            }
        }
        _ => {}
    }
    Ok(Completion::Return(Value::null()))
}

impl Factory {
    fn new(shard_count: u32) -> Self {
        let mut client = Client::new(shard_count);
        let module =
            client.engine.register_module(create_manifest(&["spawn"], &[], 1), run_factory);
        let Response::Imported(spawner) =
            client.run_operation(SessionOperation::Import(Capability::Spawner))
        else {
            panic!("the Spawner was not imported");
        };
        let root = from_value::<Spawned>(&client.try_spawn(1, module, Slot(spawner)).unwrap()).root;
        let mut factory = Self {
            client,
            root,
            spawner: Slot(spawner),
            child_module: module,
            spawn_count: 0,
            start_counts: Rc::default(),
        };
        factory.register_child_module();
        factory
    }

    /// Later children have a new module.
    fn register_child_module(&mut self) {
        let start_counts = self.start_counts.clone();
        self.child_module = self
            .client
            .engine
            .register_module(create_manifest(&[], &["exit"], 1), move |guest, event| {
                run_child(guest, event, &mut start_counts.borrow_mut())
            });
    }

    /// Spawns `count` children in one delivery.
    fn spawn_children(&mut self, count: u64, child: &Child, placement: Placement) {
        let numbers = self.spawn_count..self.spawn_count + count;
        self.spawn_count += count;
        let requests = Vec::from_iter(numbers.map(|number| SpawnArguments {
            module: self.child_module,
            arguments: to_value(Child { number, ..child.clone() }),
            labels: Default::default(),
            placement,
            key: None,
        }));
        self.client.call_method::<()>(self.root, "spawn", requests);
    }

    /// Spawns `count` children in each period of 10 ms. Returns how many of them have not started 100 ms later.
    fn spawn_steadily(&mut self, duration: Duration, count: u64, child: &Child) -> usize {
        let (first_number, end_time) = (self.spawn_count, self.client.now.monotonic + duration);
        while self.client.now.monotonic < end_time {
            let period_end = self.client.now.monotonic + Duration::from_millis(10);
            self.spawn_children(count, child, Placement::Any);
            self.client.run_until(|cluster| cluster.now.monotonic >= period_end);
        }
        self.client.run_for(Duration::from_millis(100));
        let start_counts = self.start_counts.borrow();
        (first_number..self.spawn_count).filter(|number| !start_counts.contains_key(number)).count()
    }

    /// The children in each shard, exited ones included.
    fn count_children(&mut self) -> Vec<usize> {
        let shards = Vec::from_iter(self.client.shards.keys().copied());
        shards.into_iter().map(|shard| self.count_shard_children(shard)).collect()
    }

    fn count_shard_children(&mut self, shard: u32) -> usize {
        let (mut child_count, mut after) = (0, None);
        loop {
            let query = ShardRequest::Inspect(Query::Components { after, limit: 1000 });
            let Response::Report(report) = self.client.run_request(shard, query) else {
                panic!("shard={shard} refused the listing");
            };
            let Report::Components(page) = *report else { panic!("expected components") };
            let Some(last) = page.last() else { return child_count };
            after = Some(last.component);
            child_count += page.iter().filter(|row| row.module == self.child_module).count();
        }
    }

    fn isolate_shard(&mut self, shard: u32) {
        let links =
            (1..=self.client.shards.len() as u32).flat_map(|peer| [(peer, shard), (shard, peer)]);
        self.client.broken_links.extend(Vec::from_iter(links));
    }
}

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn spawns_avoid_a_silent_shard_until_it_returns_and_each_starts_once() {
    // The higher rate fills the spawner's flow to the silent shard.
    for count in [1, 100] {
        let (mut factory, child) = (Factory::new(4), Child::default());
        assert_eq!(factory.spawn_steadily(SECOND / 10, count, &child), 0);
        // Shard 4 starts the spawns that it receives, but the spawner's shard cannot know.
        factory.client.broken_links.insert((4, 1));
        factory.spawn_steadily(SECOND / 10, count, &child);
        factory.isolate_shard(4);
        let waiting_count = factory.spawn_steadily(SECOND / 2, count, &child);
        assert!(
            (1..=10 * count as usize).contains(&waiting_count),
            "waiting_count={waiting_count}"
        );

        let previous_count = factory.spawn_count;
        assert_eq!(factory.spawn_steadily(SECOND, count, &child), 0);
        assert_eq!(factory.spawn_count - previous_count, 100 * count, "the spawner was slowed");

        factory.client.broken_links.clear();
        factory.client.run_for(SECOND);
        let previous_count = factory.count_shard_children(4);
        assert_eq!(factory.spawn_steadily(SECOND / 5, count, &child), 0);
        assert_eq!(factory.count_shard_children(4) - previous_count, 5 * count as usize);
        let start_counts = Vec::from_iter(factory.start_counts.borrow().values().copied());
        assert_eq!(start_counts, vec![1; factory.spawn_count as usize]);
        factory.client.audit_state();
    }
}

#[test]
fn no_spawn_enters_a_shard_that_the_cluster_map_reports_as_down() {
    let mut factory = Factory::new(4);
    factory.isolate_shard(3);
    factory.client.get_shard(1).kernel.set_down_shards([ShardId(3)]);
    assert_eq!(factory.spawn_steadily(SECOND / 10, 3, &Child::default()), 0);
    assert_eq!(factory.count_children(), [10, 10, 0, 10]);
}

#[test]
fn draining_shard_gets_no_spawn_until_it_is_undrained() {
    let (mut factory, child) = (Factory::new(3), Child::default());
    for (draining_shards, expected_counts) in
        [(vec![ShardId(2)], [15, 0, 15]), (vec![], [25, 11, 25])]
    {
        let settings = PlacementSettings {
            draining_shards: draining_shards.into_iter().collect(),
            ..Default::default()
        };
        let kernel = &mut factory.client.get_shard(1).kernel;
        kernel.set_shards((1..=3).map(|shard| (ShardId(shard), false)));
        kernel.set_placement_settings(&settings);
        factory.spawn_children(1, &child, Placement::Shard(2));
        factory.spawn_steadily(SECOND / 10, 3, &child);
        assert_eq!(factory.count_children(), expected_counts);
    }
    let root = factory.root;
    let [letter] = factory.client.list_dead_letters(root).try_into().unwrap();
    assert!(letter.cause.contains("shard=2 is draining"), "cause={}", letter.cause);
}

#[test]
fn only_a_live_component_that_was_spawned_in_a_named_shard_is_pinned() {
    let mut factory = Factory::new(2);
    let short_lived = Child { lifetime_us: Some(1), ..Child::default() };
    factory.spawn_children(1, &short_lived, Placement::Shard(2));
    for (count, placement) in
        [(2, Placement::Shard(2)), (4, Placement::InitialShard(2)), (8, Placement::Any)]
    {
        factory.spawn_children(count, &Child::default(), placement);
    }
    factory.child_module = ModuleHash([1; 32]);
    factory.spawn_children(1, &Child::default(), Placement::Shard(2));
    factory.client.run_until_idle();
    // The factory is pinned too.
    assert_eq!(factory.client.audit_state().table_row_counts["pinned_components"], 2 + 1);
}

#[test]
fn spawns_avoid_an_overloaded_shard_until_it_recovers() {
    let (mut factory, child) = (Factory::new(3), Child::default());
    let busy = factory.client.spawn_service(3);
    // One delivery in each millisecond.
    factory.client.get_shard(3).slice_budget.foreground = Duration::from_nanos(1);
    factory.client.call_method::<()>(busy.root, "flood", (busy.root, 4000));
    factory.spawn_steadily(SECOND, 3, &child);
    let previous_count = factory.count_shard_children(3);
    assert_eq!(factory.spawn_steadily(2 * SECOND, 3, &child), 0);
    assert_eq!(factory.count_shard_children(3), previous_count);

    factory.client.get_shard(3).slice_budget = SliceBudget::TURN;
    factory.spawn_steadily(2 * SECOND, 3, &child);
    let previous_count = factory.count_shard_children(3);
    factory.spawn_steadily(SECOND, 3, &child);
    assert_eq!(factory.count_shard_children(3) - previous_count, 100);
}

#[test]
fn spawns_need_neither_the_registry_nor_a_copy_of_the_module_after_its_last_exit() {
    const MODULE_BYTES: usize = 100_000;
    let (mut factory, child) =
        (Factory::new(2), Child { lifetime_us: Some(1), ..Child::default() });
    factory.client.engine.min_module_bytes.set(MODULE_BYTES);
    factory.register_child_module();
    for shard in [1, 2] {
        factory.spawn_children(1, &child, Placement::Shard(shard));
    }
    factory.client.run_until_idle();
    factory.client.is_registry_down = true;
    let written_bytes = factory.client.traffic.write_bytes;
    for changes_leader in [false, true, false] {
        if changes_leader {
            factory.client.restart_leader(2);
        }
        factory.spawn_children(1, &child, Placement::Shard(2));
        factory.client.run_until_idle();
    }
    assert_eq!(factory.start_counts.borrow().len(), 5);
    assert!(factory.client.traffic.write_bytes - written_bytes < MODULE_BYTES as u64);
}

#[test]
fn shard_retains_the_32_modules_of_its_latest_exits() {
    let (mut factory, child) =
        (Factory::new(1), Child { lifetime_us: Some(1), ..Child::default() });
    let frequent_module = factory.child_module;
    for index in 0..100 {
        factory.register_child_module();
        for module in [factory.child_module, frequent_module, ModuleHash([index; 32])] {
            factory.child_module = module;
            factory.client.is_registry_down = module == frequent_module && index > 0;
            factory.spawn_children(1, &child, Placement::Any);
            factory.client.run_until_idle();
        }
    }
    assert_eq!(factory.start_counts.borrow().len(), 200);
    // The factory's module is in use.
    assert_eq!(factory.client.audit_state().table_row_counts["module_chunks"], 32 + 1);
}

#[test]
fn spawns_avoid_a_shard_that_lacks_their_module_while_the_registry_is_down() {
    let (mut factory, child) = (Factory::new(3), Child::default());
    for shard in [1, 2] {
        factory.spawn_children(1, &child, Placement::Shard(shard));
    }
    factory.client.run_until_idle();
    factory.client.is_registry_down = true;
    assert!(factory.spawn_steadily(SECOND, 1, &child) > 0);
    assert_eq!(factory.spawn_steadily(5 * SECOND, 1, &child), 0);
}

#[test]
fn child_starts_near_an_object_or_an_admin_even_in_a_dedicated_shard() {
    let mut factory = Factory::new(4);
    let [third, fourth] = [3, 4].map(|shard| factory.client.spawn_service(shard));
    factory
        .client
        .get_shard(1)
        .kernel
        .set_shards((1..=4).map(|shard| (ShardId(shard), shard == 4)));
    let root = factory.root;
    for (count, reference) in [(1, root), (5, third.root), (9, fourth.admin)] {
        factory.spawn_children(count, &Child::default(), Placement::Near(reference));
    }
    let spawner = factory.spawner;
    factory.spawn_children(1, &Child::default(), Placement::Near(spawner));
    factory.client.run_until_idle();
    assert_eq!(factory.count_children(), [1, 0, 5, 9]);
    let [letter] = factory.client.list_dead_letters(root).try_into().unwrap();
    assert!(letter.cause.contains("placement.near must be"), "cause={}", letter.cause);
    factory.client.audit_state();
}

#[test]
fn child_cannot_guess_a_name_for_the_reference_that_it_was_placed_near() {
    for is_argument in [true, false] {
        let mut factory = Factory::new(2);
        let [victim, other] = [(); 2].map(|()| factory.client.spawn_service(2).root);
        // It calls the object whose name is at a given distance from that of its last party.
        let run_guesser = |guest: &mut Guest, event| {
            let Event::Start { arguments } = event else { unreachable!() };
            let Child { number, parties, .. } = from_value(&arguments);
            let Slot(known) = *parties.last().unwrap();
            let target = LocalName { counter: (known.counter + number).wrapping_sub(8), ..known };
            let (method, arguments, reply) = ("add".into(), to_value(1), ReplyMode::OneWay);
            guest.write_root(())?;
            guest.run_syscall(Syscall::Send { target, method, arguments, reply })?;
            Ok(Completion::Return(Value::null()))
        };
        factory.child_module =
            factory.client.engine.register_module(create_manifest(&[], &[], 1), run_guesser);
        let parties = is_argument.then_some(victim).into_iter().chain([other]).collect();
        factory.spawn_children(16, &Child { parties, ..Child::default() }, Placement::Near(victim));
        factory.client.run_until_idle();
        assert_eq!(factory.client.call_method::<u64>(victim, "add", 0), u64::from(is_argument));
    }
}

const SHORT_LIFETIME_US: Option<u64> = Some(20_000);

impl Factory {
    /// Spawns 100 children after the kernel has learnt their lifetime. Returns how many each shard gets.
    fn measure_placement(&mut self, child: &Child) -> Vec<usize> {
        self.spawn_steadily(SECOND, 1, child);
        let previous_counts = self.count_children();
        assert_eq!(self.spawn_steadily(SECOND, 1, child), 0);
        self.count_children()
            .into_iter()
            .zip(previous_counts)
            .map(|(count, previous)| count - previous)
            .collect()
    }
}

#[test]
fn short_lived_child_starts_in_the_shard_with_most_of_its_parties() {
    // The shards of its arguments, the dedicated shard, and the expected one. The spawner is in shard 1.
    let shapes: [(&[u32], u32, usize); 7] = [
        (&[], 0, 1),
        (&[1, 3], 0, 1),
        (&[2, 3], 0, 1),
        (&[3, 3], 0, 3),
        (&[2, 4, 4], 0, 4),
        (&[2, 3], 1, 2),
        (&[4, 4, 3], 4, 1),
    ];
    for (party_shards, dedicated_shard, expected_shard) in shapes {
        let mut factory = Factory::new(4);
        let parties =
            party_shards.iter().map(|shard| factory.client.spawn_service(*shard).root).collect();
        factory
            .client
            .get_shard(1)
            .kernel
            .set_shards((1..=4).map(|shard| (ShardId(shard), shard == dedicated_shard)));
        let counts = factory.measure_placement(&Child {
            lifetime_us: SHORT_LIFETIME_US,
            parties,
            number: 0,
        });
        assert_eq!(
            counts[expected_shard - 1],
            100,
            "party_shards={party_shards:?} counts={counts:?}"
        );
    }
}

#[test]
fn short_lived_child_avoids_a_party_that_is_busy_or_unavailable() {
    for is_busy in [true, false] {
        let mut factory = Factory::new(4);
        let party = factory.client.spawn_service(3).root;
        let child =
            Child { lifetime_us: SHORT_LIFETIME_US, parties: vec![party, party], number: 0 };
        assert_eq!(factory.measure_placement(&child), [0, 0, 100, 0]);
        if is_busy {
            factory.client.get_shard(3).slice_budget.foreground = Duration::from_nanos(1);
            factory.client.call_method::<()>(party, "flood", (party, 4000));
        } else {
            factory.isolate_shard(3);
        }
        assert_eq!(factory.measure_placement(&child), [100, 0, 0, 0], "is_busy={is_busy}");
    }
}

#[test]
fn long_lived_children_spread_although_they_all_reference_their_hub() {
    let mut factory = Factory::new(8);
    let account = Child { parties: vec![factory.root], ..Child::default() };
    let (account_module, contract) =
        (factory.child_module, Child { lifetime_us: SHORT_LIFETIME_US, ..account.clone() });
    factory.register_child_module();
    let contract_module = factory.child_module;
    factory.spawn_steadily(SECOND, 1, &contract);
    // With one counter of turns, every account would get the same shard.
    for _ in 0..200 {
        factory.child_module = contract_module;
        factory.spawn_steadily(Duration::from_millis(1), 7, &contract);
        factory.child_module = account_module;
        factory.spawn_children(1, &account, Placement::Any);
    }
    factory.spawn_steadily(SECOND, 58, &account);
    assert_eq!(factory.count_children(), [750; 8]);
}

#[test]
fn children_spread_unless_nearly_all_of_their_module_exit_early() {
    let short_lived = Child { lifetime_us: SHORT_LIFETIME_US, ..Child::default() };
    let mut factory = Factory::new(4);
    factory.spawn_steadily(SECOND, 20, &short_lived);
    let previous_count = factory.count_shard_children(1);
    factory.spawn_steadily(SECOND, 20, &Child::default());
    assert!(factory.count_shard_children(1) - previous_count <= 2000 / 4 + 256);

    let mut factory = Factory::new(4);
    factory.spawn_steadily(
        12 * SECOND,
        1,
        &Child { lifetime_us: Some(10_500_000), ..Child::default() },
    );
    assert_eq!(factory.count_children(), [300; 4]);

    let mut factory = Factory::new(4);
    for _ in 0..100 {
        factory.spawn_steadily(Duration::from_millis(1), 4, &short_lived);
        factory.spawn_children(4, &Child::default(), Placement::Any);
    }
    let counts = factory.count_children();
    assert!(counts[0] < 220, "counts={counts:?}");
}

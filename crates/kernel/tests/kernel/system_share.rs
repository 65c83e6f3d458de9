//! Exports, imports and flushes have one bounded share of a shard, however many components cause them.

use std::{ops::Range, time::Duration};

use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_types::{ComponentId, ShardId, session::Capability, state_machine::SliceBudget};

use crate::{
    spawn_trees::{import_capability, list_components},
    support::*,
};

const HUB_SHARD: u32 = 1;
const MARKET_SHARD: u32 = 2;
const IMPORT_COUNT: u64 = 600;
const WATCH_COUNT: u64 = 80;
/// Of its deliveries on a quiet shard. One turn has time for four fifths, and a system step can exceed its budget.
const MIN_SERVICE_RATIO: f64 = 0.6;

/// The service, in which `loop` calls itself for ever, and `spawn` passes its request on to the `Spawner`.
fn run_member(guest: &mut Guest, event: Event) -> GuestResult {
    let (target, method, arguments) = match &event {
        Event::Message { method, .. } if method == "loop" => (guest.root, "loop", Value::null()),
        Event::Message { method, arguments, .. } if method == "spawn" => {
            let (Slot(spawner), request): (Slot, SpawnArguments) = from_value(arguments);
            (spawner, SPAWN, to_value(request))
        }
        _ => return run_service(guest, event),
    };
    let (method, reply) = (method.into(), ReplyMode::OneWay);
    guest.run_syscall(Syscall::Send { target, method, arguments, reply })?;
    Ok(Completion::Return(Value::null()))
}

#[derive(Clone, Copy)]
struct Member {
    id: ComponentId,
    root: Slot,
    admin: Slot,
}

/// One spawn tree, whose root is the hub.
struct Market {
    client: Client,
    module: ModuleHash,
    hub: Slot,
}

impl Market {
    fn new(shard_count: u32) -> Self {
        let mut client = Client::new(shard_count);
        let methods =
            ["loop", "spawn", "create", "keep", "call_many", "subscribe", "monitor", "add"];
        let manifest = create_manifest(&methods, &["settled", "log_total"], 1);
        let module = client.engine.register_module(manifest, run_member);
        let hub = from_value::<Spawned>(&client.try_spawn(HUB_SHARD, module, ()).unwrap()).root;
        Self { client, module, hub }
    }

    fn spawn_members(&mut self, shards: impl IntoIterator<Item = u32>) -> Vec<Member> {
        let client = &mut self.client;
        let spawner = import_capability(client, Capability::Spawner);
        let earlier_members = list_components(client);
        for placement in shards.into_iter().map(Placement::Shard) {
            let (module, arguments, labels) = (self.module, Value::null(), Default::default());
            let request = SpawnArguments { module, arguments, labels, placement, key: None };
            client.call_method::<()>(self.hub, "spawn", (spawner, request));
        }
        client.run_for(50 * ROUND_TIME);
        let mut ids = Vec::from_iter(list_components(client).iter().map(|row| row.component));
        ids.retain(|id| earlier_members.iter().all(|row| row.component != *id));
        let import_member = |id| {
            let admin = import_capability(client, Capability::Admin(id));
            Member { id, root: client.import_root(id), admin }
        };
        ids.into_iter().map(import_member).collect()
    }

    fn watch_calls(&mut self, member: Member, target: Slot, count: u64) {
        let calls = Calls { target, method: "subscribe".into(), count, retry_count: 0 };
        self.client.call_method::<()>(member.root, "call_many", calls);
    }

    /// Each is as large as an account of the settlement workload.
    fn spawn_accounts(&mut self, shards: impl IntoIterator<Item = u32>) -> Vec<Member> {
        let accounts = self.spawn_members(shards);
        for account in &accounts {
            let arguments = ("durable", IMPORT_COUNT, None::<Slot>);
            let permits: Vec<Slot> = self.client.call_method(self.hub, "create", arguments);
            self.client.call_method::<()>(account.root, "keep", permits);
            self.watch_calls(*account, self.hub, WATCH_COUNT);
        }
        self.client.run_until_idle();
        accounts
    }

    /// Saturates the market's shard with `count` members.
    fn start_loops(&mut self, count: usize) {
        for member in self.spawn_members(vec![MARKET_SHARD; count]) {
            self.client.call_method::<()>(member.root, "loop", ());
        }
    }

    /// The lowest rate of deliveries of the market's shard in any `window_length` rounds, until `condition` holds. A
    /// round takes the estimated time of its work, and at least that of a full turn.
    fn measure_service_rate(
        &mut self,
        window_length: usize,
        mut condition: impl FnMut(&mut Cluster) -> bool,
    ) -> f64 {
        let read_work_ns =
            |cluster: &mut Cluster| cluster.get_shard(MARKET_SHARD).kernel.get_estimated_work_ns();
        let read_count = |cluster: &Cluster| cluster.get_statistics(MARKET_SHARD).message_count;
        let mut totals = vec![(read_count(&self.client), Duration::ZERO)];
        let (mut work_ns, mut duration) = (read_work_ns(&mut self.client), Duration::ZERO);
        self.client.run_until(|cluster| {
            let previous_ns = std::mem::replace(&mut work_ns, read_work_ns(cluster));
            duration +=
                Duration::from_nanos(work_ns - previous_ns).max(SliceBudget::TURN.foreground);
            totals.push((read_count(cluster), duration));
            condition(cluster)
        });
        let rates = totals.windows(totals.len().min(window_length + 1)).map(|window| {
            let (first, last) = (window[0], window[window.len() - 1]);
            (last.0 - first.0) as f64 / (last.1 - first.1).as_secs_f64()
        });
        rates.min_by(f64::total_cmp).unwrap()
    }

    /// Asserts that one busy member keeps most of its service rate during the work that `start_burst` causes.
    #[track_caller]
    fn assert_service_rate<Condition: FnMut(&mut Cluster) -> bool>(
        &mut self,
        window_length: usize,
        start_burst: impl FnOnce(&mut Client) -> Condition,
    ) {
        self.start_loops(1);
        let end = self.client.now.monotonic + 5 * ROUND_TIME;
        let quiet_rate =
            self.measure_service_rate(window_length, |cluster| cluster.now.monotonic >= end);
        let condition = start_burst(&mut self.client);
        let ratio = self.measure_service_rate(window_length, condition) / quiet_rate;
        println!("ratio={ratio:.2}");
        assert!(ratio >= MIN_SERVICE_RATIO, "ratio={ratio:.2} quiet_rate={quiet_rate:.0}");
    }

    /// Moves all `members` at once, and returns their longest pause.
    fn move_members(&mut self, members: &[Member], shard: u32) -> Duration {
        let client = &mut self.client;
        let request_ids = submit_moves(client, members, shard..shard + 1);
        let reports = request_ids.into_iter().map(|id| client.wait_for_move(id).unwrap());
        Duration::from_micros(reports.map(|report| report.pause_us).max().unwrap())
    }
}

fn submit_moves(client: &mut Client, members: &[Member], shards: Range<u32>) -> Vec<u64> {
    let moves = members.iter().zip(shards.cycle());
    moves.map(|(member, shard)| client.submit_move(member.admin, shard, 5000)).collect()
}

fn assert_service_rate_during_moves(source_shards: Vec<u32>, destination_shards: Range<u32>) {
    let mut market = Market::new(18);
    let (accounts, mut request_ids) = (market.spawn_accounts(source_shards), Vec::new());
    market.assert_service_rate(3, |client| {
        request_ids = submit_moves(client, &accounts, destination_shards);
        let request_ids = request_ids.clone();
        move |cluster| request_ids.iter().all(|id| cluster.find_final_response(*id).is_some())
    });
    request_ids.into_iter().for_each(|id| _ = market.client.wait_for_move(id).unwrap());
}

#[test]
fn busy_component_keeps_its_service_rate_during_imports_from_many_shards() {
    assert_service_rate_during_moves((3..19).collect(), MARKET_SHARD..MARKET_SHARD + 1);
}

#[test]
fn busy_component_keeps_its_service_rate_during_the_exports_of_many_siblings() {
    assert_service_rate_during_moves(vec![MARKET_SHARD; 16], 3..19);
}

#[test]
fn busy_component_keeps_its_service_rate_during_a_termination_whose_waiters_have_moved() {
    const WAITER_COUNT: usize = 200;
    let mut market = Market::new(8);
    let contract = market.spawn_members([MARKET_SHARD])[0];
    let waiters = market.spawn_members((3..9).cycle().take(WAITER_COUNT));
    for waiter in &waiters {
        market.watch_calls(*waiter, market.hub, WATCH_COUNT);
        market.client.call_method::<()>(waiter.root, "monitor", contract.root);
    }
    market.move_members(&waiters, MARKET_SHARD);
    market.client.run_until_idle();
    // The waiters' handlers have shares of their own, so a few rounds can belong to them.
    market.assert_service_rate(30, |client| {
        let arguments = TerminateArguments { reason: "test".into() };
        client.submit_command(create_call(contract.admin, TERMINATE, arguments));
        |cluster| cluster.get_statistics(MARKET_SHARD).notification_count == WAITER_COUNT as u64
    });
}

#[test]
fn pause_grows_neither_with_the_busy_components_nor_with_the_waiting_moves() {
    let pauses = [(1, 4), (50, 4), (1, 24)].map(|(loop_count, account_count)| {
        let mut market = Market::new(6);
        let accounts = market.spawn_accounts((3..7).cycle().take(account_count));
        market.start_loops(loop_count);
        [MARKET_SHARD, 3].map(|shard| market.move_members(&accounts, shard))
    });
    let is_bounded = |case: &[Duration; 2]| (0..2).all(|index| case[index] <= 2 * pauses[0][index]);
    println!("pauses={pauses:?}");
    assert!(pauses.iter().all(is_bounded), "pauses={pauses:?}");
}

#[test]
fn calls_behind_images_in_the_same_channel_wait_little_however_many_moves_are_requested() {
    let round_counts = [4, 24].map(|account_count| {
        let mut market = Market::new(3);
        let accounts = market.spawn_accounts(vec![HUB_SHARD; account_count]);
        let counter = market.spawn_members([MARKET_SHARD])[0];
        market.start_loops(1);
        let client = &mut market.client;
        for account in &accounts {
            let (now, shard) = (client.now, ShardId(MARKET_SHARD));
            let kernel = &mut client.get_shard(HUB_SHARD).kernel;
            kernel.start_unrequested_move(now, account.id, shard, Duration::from_secs(5));
        }
        let mut max_round_count = 0;
        for total in 1..=60 {
            let start = client.now.monotonic;
            assert_eq!(client.call_method::<u64>(counter.root, "add", 1), total);
            let duration = client.now.monotonic.duration_since(start);
            max_round_count = max_round_count.max(duration.as_micros() / ROUND_TIME.as_micros());
        }
        max_round_count
    });
    println!("round_counts={round_counts:?}");
    assert!(round_counts.iter().all(|count| *count <= 8), "round_counts={round_counts:?}");
}

#[test]
fn moves_that_wait_for_an_unavailable_shard_do_not_stop_the_others() {
    let mut market = Market::new(4);
    let blocked_members = market.spawn_members([3; 4]);
    let member = market.spawn_members([3])[0];
    let holder = market.spawn_members([4])[0];
    let roots = Vec::from_iter(blocked_members.iter().map(|member| member.root));
    market.client.call_method::<()>(holder.root, "keep", roots);
    market.client.run_until_idle();
    market.client.broken_links.insert((4, 3));
    let request_ids = submit_moves(&mut market.client, &blocked_members, 2..3);
    market.client.run_for(100 * ROUND_TIME);
    assert!(market.move_members(&[member], MARKET_SHARD) < 10 * ROUND_TIME);
    assert!(request_ids.iter().all(|id| market.client.find_final_response(*id).is_none()));
}

#[test]
fn export_reads_the_counts_of_adjacent_objects_with_a_scan() {
    let mut market = Market::new(3);
    let accounts = market.spawn_accounts([MARKET_SHARD]);
    market.client.get_shard(MARKET_SHARD).kernel.release_caches();
    let initial_ns = market.client.get_shard(MARKET_SHARD).kernel.get_estimated_work_ns();
    market.move_members(&accounts, 3);
    let work_ns = market.client.get_shard(MARKET_SHARD).kernel.get_estimated_work_ns() - initial_ns;
    println!("work_ns={work_ns}");
    // A point read is estimated at 4,000 ns.
    assert!(work_ns < IMPORT_COUNT * 8000, "work_ns={work_ns}");
}

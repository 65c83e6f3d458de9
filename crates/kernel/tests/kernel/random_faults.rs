//! Random programs on three shards, with upgrades, terminations, leader crashes and a network that
//! loses, repeats and reorders frames. `KERNEL_TEST_SEEDS=START..END` selects other seeds.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vatwork_abi::{ModuleHash, Reason, Rejection, services::*};
use vatwork_kernel::KernelConfig;
use vatwork_types::{ComponentId, request::*, session::*};

use crate::{pending_commands::PendingCommands, random_guest::*, random_moves::*, support::*};

const SHARD_COUNT: u32 = 3;

struct Simulation {
    client: Client,
    random: ChaCha8Rng,
    observations: Rc<RefCell<Observations>>,
    modules: [ModuleHash; 3],
    components: Vec<Spawned>,
    commands: PendingCommands,
    /// False while a shard lacks commits that the others have seen.
    is_consistent: bool,
    moves: Option<RandomMoves>,
    /// The components that shards move by themselves.
    placed_components: Vec<ComponentId>,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let sweep_step_row_count = if random.random() { 1 } else { 128 };
        let mut config = KernelConfig {
            table_cache_bytes: if random.random() { 0 } else { 1 << 20 },
            max_slice_event_count: random.random_range(1..8),
            max_yielded_execution_count: random.random_range(1..3),
            lazy_commit_delay: Duration::from_millis(if random.random() { 0 } else { 50 }),
            flow_credit_bytes: [1 << 20, 1000, 4000, 1][seed as usize % 4],
            sweep_step_row_count,
            sweep_step_delay: Duration::from_millis(2),
            max_exit_record_count: seed % 5 * 2,
            ..KernelConfig::default()
        };
        if seed % 3 == 1 {
            (config.body_sharing.min_body_bytes, config.body_sharing.chunk_bytes) = (1, 16);
            config.body_sharing.max_unspilled_bytes = seed as usize % 2 * 100_000;
        }
        let mut client = Client::with_config(SHARD_COUNT, config);
        let observations = Rc::<RefCell<Observations>>::default();
        let modules = [1, 2, 2].map(|version| {
            let observations = observations.clone();
            client.engine.register_module(create_random_manifest(version), move |guest, event| {
                run_random_guest(&observations, guest, event).inspect_err(|interrupt| {
                    if let Interrupt::Trap(message) = interrupt {
                        assert_eq!(message, "random", "a valid syscall trapped");
                    }
                })
            })
        });
        let spawn_component = |index| {
            from_value(&client.try_spawn(index % SHARD_COUNT + 1, modules[0], index).unwrap())
        };
        let components: Vec<Spawned> = (0..COMPONENT_COUNT as u32).map(spawn_component).collect();
        let roots: Vec<_> = components.iter().map(|component| component.root).collect();
        roots.iter().for_each(|root| client.call_method(*root, "introduce", &roots));
        Self {
            client,
            random,
            observations,
            modules,
            components,
            commands: PendingCommands::default(),
            is_consistent: true,
            moves: None,
            placed_components: Vec::new(),
        }
    }

    fn with_moves(seed: u64) -> Self {
        Self { moves: Some(RandomMoves::new(seed, 0.01, SHARD_COUNT)), ..Self::new(seed) }
    }

    fn submit_random_command(&mut self) {
        let index = self.random.random_range(0..COMPONENT_COUNT);
        let Spawned { root, admin } = self.components[index];
        let step = Step { seed: self.random.random(), depth: 3, names: Vec::new() };
        let sequence = self.random.random_range(1..6);
        let command = match self.random.random_range(0..40) {
            0 => {
                self.observations.borrow_mut().terminated.insert(index);
                create_call(admin, TERMINATE, TerminateArguments { reason: "random".into() })
            }
            1..=10 => {
                let mut upgrade =
                    create_upgrade(self.modules[self.random.random_range(0..3)], step);
                upgrade.options.dry_run = self.random.random_bool(0.2);
                create_call(admin, UPGRADE, upgrade)
            }
            11 | 12 => create_call(admin, MIGRATE, ()),
            13 => create_call(admin, SUSPEND, ()),
            14..=17 => create_call(admin, RESUME, ()),
            18..=20 => create_call(admin, REDELIVER_DEAD_LETTER, DeadLetterArguments { sequence }),
            _ => create_call(root, "step", step),
        };
        self.commands.submit_command(&mut self.client, command);
    }

    /// Runs until the cluster is idle and has admitted every command.
    fn finish_commands(&mut self) {
        let is_finished = (0..10).any(|_| {
            self.client.run_until_idle();
            self.commands.wait_for_retry_time(&mut self.client);
            !self.commands.resend_commands(&mut self.client, false)
        });
        assert!(is_finished, "an idle cluster keeps refusing commands");
    }

    fn transfer_random_frame(&mut self) {
        let index = if self.random.random_bool(0.1) { self.random.random_range(0..4) } else { 0 };
        let Some(frame) = self.client.frames.remove(index) else { return };
        if self.random.random_bool(0.05) {
            self.client.frames.push_back(frame.clone());
        }
        if self.random.random_bool(0.9) {
            self.client.deliver_frame(frame);
        }
    }

    fn run_random_step(&mut self) {
        if let Some(moves) = &mut self.moves {
            moves.start_unrequested_move(&mut self.client, &self.placed_components);
        }
        if let Some(moves) = &mut self.moves
            && let Some((_, command)) = moves.choose_move(&self.components)
        {
            self.commands.submit_command(&mut self.client, command);
        }
        let shard = self.random.random_range(1..=SHARD_COUNT);
        match self.random.random_range(0..400) {
            0 => {
                self.client.restart_leader(shard);
                self.commands.resend_commands(&mut self.client, true);
            }
            1..=4 if self.is_consistent => drop(self.client.audit_state()),
            5..=7 => self.submit_random_command(),
            8..=60 => {
                self.client.advance_time(Duration::from_micros(self.random.random_range(0..10_000)))
            }
            61..=160 => self.transfer_random_frame(),
            161..=280 => self.client.run_slice(shard),
            _ => drop(self.client.commit_batch(shard)),
        }
    }

    /// A random join can stay incomplete for ever. Returns whether a message or a result of `component` waited for one.
    fn skip_waiting_event(&mut self, Spawned { root, admin }: Spawned) -> bool {
        let event = crate::incidents::read_queue(&mut self.client, root).poison_event;
        let Some(event) = event.filter(|event| event.cause.contains("the incomplete join")) else {
            return false;
        };
        self.client.call_method::<SkipReport>(
            admin,
            SKIP,
            SkipArguments { trap: Some(event.trap) },
        );
        self.client.run_until_idle_for(Duration::from_secs(11));
        true
    }

    fn check_progress(&mut self) {
        self.finish_commands();
        let terminated = self.observations.borrow().terminated.clone();
        let live_indexes: Vec<_> =
            (0..COMPONENT_COUNT).filter(|index| !terminated.contains(index)).collect();
        live_indexes
            .iter()
            .for_each(|index| self.client.call_method(self.components[*index].admin, RESUME, ()));
        self.client.run_until_idle_for(Duration::from_secs(11));
        while live_indexes.iter().any(|index| self.skip_waiting_event(self.components[*index])) {}
        assert_eq!(self.client.audit_state().unfinished_moves, [""; 0]);
        // An incomplete join now holds only proofs.
        let mut shard_held_counts = BTreeMap::new();
        for index in &live_indexes {
            let details = self.client.inspect_owner(self.components[*index].root);
            if let Some(wait) = details.wait {
                assert!(wait.starts_with("the incomplete join"), "wait={wait}");
                *shard_held_counts.entry(details.summary.get_host().0).or_default() +=
                    details.summary.queued_event_count;
            }
            // The watcher of a handler that has failed stays with its dead letter.
            assert!(details.tables.timer_count <= details.summary.dead_letter_count);
        }
        for shard in 1..=SHARD_COUNT {
            let statistics = self.client.get_statistics(shard);
            assert_eq!(
                (
                    statistics.queued_event_count,
                    statistics.outbox_row_count,
                    statistics.pending_sweep_count
                ),
                (shard_held_counts.get(&shard).copied().unwrap_or(0), 0, 0)
            );
        }
        let get_report = |index: usize| {
            (index, self.client.call_method(self.components[index].root, "report", ()))
        };
        let reports: BTreeMap<usize, Root> = live_indexes.into_iter().map(get_report).collect();
        for (sender, sender_report) in &reports {
            for (receiver, receiver_report) in &reports {
                assert_eq!(sender_report.sent[*receiver], receiver_report.received[*sender]);
            }
        }
    }

    fn run_random_steps(&mut self, step_count: u32) {
        (0..step_count).for_each(|_| self.run_random_step());
    }

    fn run_with_lost_shards(&mut self, lost_count: usize) {
        self.run_random_steps(1000);
        while self.client.list_lost_shards().len() < lost_count {
            assert!(self.client.now.monotonic.0 < 600_000_000, "a stale shard found no conflict");
            self.run_random_step();
        }
    }

    /// Rolls `stale_shards` back and then replaces them, while the other shards keep working. Returns the
    /// components that are reported as lost.
    fn lose_shards(&mut self, stale_shards: &[u32]) -> BTreeSet<ComponentId> {
        let states: Vec<_> =
            stale_shards.iter().map(|shard| self.client.copy_state(*shard)).collect();
        self.run_random_steps(8000);
        self.is_consistent = false;
        for (shard, state) in stale_shards.iter().zip(states) {
            self.client.force_recovery(*shard, state);
        }
        self.run_with_lost_shards(stale_shards.len());
        let plan = self.client.plan_replacement_steps();
        let reports = self.client.plan_replacements().reports;
        self.run_with_lost_shards(stale_shards.len());
        plan.into_iter().for_each(|(shard, steps)| self.client.load_replacement(shard, steps));
        self.is_consistent = true;
        self.client.audit_state();
        reports.into_values().flat_map(|report| report.components).collect()
    }

    /// Neither a call nor a monitor reports a lost component as terminated or as having failed.
    fn check_lost_component(&mut self, index: usize) {
        let root = self.components[index].root;
        let may_have_proof = self.observations.borrow().terminated.contains(&index);
        let monitor = (!may_have_proof).then_some(Command::Monitor { object: root.0 });
        for command in monitor.into_iter().chain([create_call(root, "report", ())]) {
            let response = self.client.run_command(command);
            let is_unknown = matches!(&response, Response::Settled(Err(rejection)) if rejection.reason == Reason::ResolverDropped);
            // A home keeps the proof of a component that has terminated elsewhere.
            let is_proven = may_have_proof
                && self.moves.is_some()
                && matches!(
                    &response,
                    Response::Settled(Err(Rejection { reason: Reason::Terminated { .. }, .. }))
                );
            assert!(is_unknown || is_proven, "response={response:?}");
        }
    }

    fn check_no_refusals(&self) {
        for shard in 1..=SHARD_COUNT {
            assert_eq!(self.client.get_statistics(shard).refused_item_count, 0, "shard={shard}");
        }
    }

    fn check_teardown(&mut self) {
        self.observations.borrow_mut().terminated.extend(0..COMPONENT_COUNT);
        for component in &self.components {
            self.client.submit_command(create_call(
                component.admin,
                TERMINATE,
                TerminateArguments { reason: "end".into() },
            ));
        }
        self.client.run_until_idle();
        for component in &self.components {
            for letter in self.client.list_dead_letters(component.root) {
                let arguments = DeadLetterArguments { sequence: letter.sequence };
                self.client.call_method::<()>(component.admin, DISCARD_DEAD_LETTER, arguments);
            }
        }
        self.client.run_operation(SessionOperation::Close);
        self.client.run_until_idle();
        assert_eq!(self.client.audit_state().cycles, [""; 0]);
    }
}

pub fn list_seeds() -> std::ops::Range<u64> {
    let seeds = std::env::var("KERNEL_TEST_SEEDS").unwrap_or("0..80".into());
    let (start, end) = seeds.split_once("..").expect("KERNEL_TEST_SEEDS is START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn random_programs_keep_every_guarantee_under_faults() {
    let mut rejection_kinds = BTreeSet::new();
    for seed in list_seeds() {
        println!("seed={seed}");
        let mut simulation = Simulation::new(seed);
        simulation.run_random_steps(8000);
        simulation.check_progress();
        simulation.check_teardown();
        rejection_kinds.append(&mut simulation.observations.borrow_mut().rejection_kinds);
    }
    let expected =
        ["abandoned", "failed", "resolver_dropped", "revoked", "terminated", "trapped", "upgraded"];
    assert_eq!(rejection_kinds, expected.into());
}

#[test]
fn random_programs_keep_every_guarantee_while_components_move() {
    let mut move_count = 0;
    for seed in list_seeds() {
        println!("seed={seed}");
        let mut simulation = Simulation::with_moves(seed);
        simulation.run_random_steps(8000);
        simulation.check_progress();
        simulation.check_teardown();
        simulation.check_no_refusals();
        move_count += count_completed_moves(&simulation.client);
    }
    check_move_count(move_count);
}

#[test]
fn admin_requests_keep_every_guarantee_while_shards_move_their_components() {
    let mut move_count = 0;
    for seed in list_seeds() {
        println!("seed={seed}");
        let mut simulation = Simulation::with_moves(seed);
        let Simulation { client, components, placed_components, .. } = &mut simulation;
        placed_components
            .extend(components.iter().map(|component| client.identify_owner(component.root)));
        simulation.run_random_steps(8000);
        simulation.check_progress();
        simulation.check_teardown();
        simulation.check_no_refusals();
        move_count += (1..=SHARD_COUNT)
            .map(|shard| simulation.client.get_statistics(shard).move_count as usize)
            .sum::<usize>();
    }
    check_move_count(move_count);
}

impl Simulation {
    /// `is_lost` has an element for each component.
    fn check_survivors(&mut self, is_lost: &[bool]) {
        for index in (0..COMPONENT_COUNT).filter(|index| is_lost[*index]) {
            self.check_lost_component(index);
            self.observations.borrow_mut().terminated.insert(index);
        }
        self.check_progress();
        let root = self.client.spawn_service(3).root;
        assert_eq!(self.client.call_method::<u64>(root, "add", 2), 2);

        let mut is_lost = is_lost.iter();
        self.components.retain(|_| is_lost.next() == Some(&false));
        self.check_teardown();
        let row_counts = self.client.audit_state().table_row_counts;
        assert!(
            !row_counts.contains_key("subscribers")
                && !row_counts.contains_key("pipelined_messages")
        );
        self.check_no_refusals();
    }
}

fn list_lost_shards(seed: u64) -> &'static [u32] {
    if seed.is_multiple_of(4) { &[2, 3] } else { &[3] }
}

#[test]
fn survivors_keep_every_guarantee_when_other_shards_are_lost_and_replaced() {
    for seed in list_seeds() {
        println!("seed={seed}");
        let lost_shards = list_lost_shards(seed);
        let is_lost = |index: usize| lost_shards.contains(&(index as u32 % SHARD_COUNT + 1));
        let mut simulation = Simulation::new(seed);
        simulation.lose_shards(lost_shards);
        simulation.run_random_steps(2000);
        simulation.finish_commands();
        simulation.check_survivors(&Vec::from_iter((0..COMPONENT_COUNT).map(is_lost)));
    }
}

/// Exactly the components that the replacement reports are lost. Every other one must work.
#[test]
fn survivors_keep_every_guarantee_when_shards_are_lost_while_components_move() {
    let mut move_count = 0;
    // In seed 451, a cycle must grow although its credit is smaller than one event.
    for seed in list_seeds().chain([451]) {
        println!("seed={seed}");
        let mut simulation = Simulation::with_moves(seed);
        let roots = simulation.components.iter().map(|component| component.root);
        let ids = Vec::from_iter(roots.map(|root| simulation.client.identify_owner(root)));
        let lost_components = simulation.lose_shards(list_lost_shards(seed));
        simulation.run_random_steps(2000);
        simulation.finish_commands();
        simulation
            .check_survivors(&Vec::from_iter(ids.iter().map(|id| lost_components.contains(id))));
        move_count += count_completed_moves(&simulation.client);
    }
    check_move_count(move_count);
}

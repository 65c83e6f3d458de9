//! Random programs with calls, followers, joins, monitors, exits and timers, under failovers and slow or cut links.
//! An [oracle] that knows nothing of the kernel judges each run. `KERNEL_TEST_SEEDS=START..END` selects other
//! seeds, and `KERNEL_TEST_TRACE=1` prints every delivery and fault.

mod history;
mod oracle;
mod program;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use bytes::Bytes;
use history::History;
use oracle::{Oracle, Rule, Verdict};
use program::{HANDLERS, METHODS, Profile, Step, run_program};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use vatwork_abi::{ModuleHash, services::*};
use vatwork_kernel::KernelConfig;

use crate::{
    pending_commands::PendingCommands, random_faults::list_seeds, random_moves::*, support::*,
};

const COMPONENT_COUNT: usize = 10;
/// The components below this index never exit.
const PERMANENT_COMPONENT_COUNT: usize = 3;
const ACTIVE_SHARD_COUNT: u32 = 4;
/// They host nothing. In every second run the last one is also unreachable.
const UNRELATED_SHARDS: [u32; 2] = [5, 6];
const ROUND_COUNT: u32 = 600;
/// Longer than every timer, back-off and retransmission timeout.
const QUIET_PERIOD: Duration = Duration::from_secs(40);
/// The longest step of the clock, which a leader does not take for a pause.
const MAX_TIME_STEP: Duration = Duration::from_millis(250);

enum LinkFault {
    /// Holds these frames.
    Delayed(Vec<Bytes>),
    Cut,
}

struct Simulation {
    client: Client,
    commands: PendingCommands,
    random: ChaCha8Rng,
    history: Rc<RefCell<History>>,
    module: ModuleHash,
    components: Vec<Spawned>,
    /// A component that may have moved has a number of its own.
    shards: Vec<u32>,
    moves: Option<RandomMoves>,
    terminated_actors: BTreeSet<usize>,
    /// By source and destination, each with its end.
    link_faults: BTreeMap<(u32, u32), (LinkFault, Duration)>,
    /// The probability of each kind of fault in a round.
    fault_probability: f64,
    unrelated_frame_count: u64,
    fault_log: Vec<(Duration, String)>,
}

impl Simulation {
    /// Without a `profile`, `seed` chooses one.
    fn new(seed: u64, has_unreachable_shard: bool, profile: Option<Profile>) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let config = KernelConfig {
            table_cache_bytes: if random.random() { 0 } else { 1 << 20 },
            max_slice_event_count: random.random_range(1..8),
            flow_credit_bytes: [1 << 20, 1 << 20, 1000, 1][random.random_range(0..4)],
            sweep_step_row_count: if random.random() { 1 } else { 128 },
            exit_retention: Duration::from_secs(seed % 3 * 5),
            ..KernelConfig::default()
        };
        let mut client = Client::with_config(UNRELATED_SHARDS[1], config);
        if has_unreachable_shard {
            let links = (1..UNRELATED_SHARDS[1]).map(|shard| (shard, UNRELATED_SHARDS[1]));
            client
                .broken_links
                .extend(links.flat_map(|(left, right)| [(left, right), (right, left)]));
        }
        let deliveries = vec![Vec::new(); COMPONENT_COUNT];
        let history = Rc::new(RefCell::new(History { now: Duration::ZERO, deliveries }));
        let (profile, guest_history) =
            (profile.unwrap_or_else(|| Profile::generate(&mut random)), history.clone());
        let module = (client.engine).register_module(
            create_manifest(&METHODS, &HANDLERS, 1),
            move |guest, event| {
                run_program(&guest_history, &profile, guest, event).inspect_err(|interrupt| {
                    if let Interrupt::Trap(message) = interrupt {
                        panic!("a valid syscall trapped: {message}");
                    }
                })
            },
        );
        let shard_count = [1, 2, ACTIVE_SHARD_COUNT, ACTIVE_SHARD_COUNT][random.random_range(0..4)];
        let shards =
            Vec::from_iter((0..COMPONENT_COUNT).map(|_| random.random_range(1..=shard_count)));
        let spawn_component = |(actor, shard): (usize, &u32)| {
            let arguments = (actor, actor >= PERMANENT_COMPONENT_COUNT);
            from_value(&client.try_spawn(*shard, module, arguments).unwrap())
        };
        let components = shards.iter().enumerate().map(spawn_component).collect();
        let fault_probability = [0.0, 0.01, 0.03, 0.06][random.random_range(0..4)];
        Self {
            client,
            commands: PendingCommands::default(),
            random,
            history,
            module,
            components,
            shards,
            moves: None,
            terminated_actors: BTreeSet::new(),
            link_faults: BTreeMap::new(),
            fault_probability,
            unrelated_frame_count: 0,
            fault_log: Vec::new(),
        }
    }

    fn get_time(&self) -> Duration {
        self.client.now.monotonic.duration_since(vatwork_types::MonotonicTime(0))
    }

    fn submit_random_command(&mut self) {
        let Spawned { root, admin } = *self.components.choose(&mut self.random).unwrap();
        let other = self.random.random_range(0..COMPONENT_COUNT);
        let step = Step::new(self.random.random(), 3, vec![(other, self.components[other].root)]);
        let command = match self.random.random_range(0..20) {
            0 => create_call(admin, UPGRADE, create_upgrade(self.module, ())),
            _ => create_call(root, "receive", step),
        };
        self.commands.submit_command(&mut self.client, command);
    }

    fn submit_random_move(&mut self) {
        if let Some(moves) = &mut self.moves
            && let Some((actor, command)) = moves.choose_move(&self.components)
        {
            self.shards[actor] = u32::MAX - actor as u32;
            self.fault_log.push((self.get_time(), format!("move of actor={actor}: {command:?}")));
            self.commands.submit_command(&mut self.client, command);
        }
    }

    fn inject_faults(&mut self) {
        let now = self.get_time();
        let [source, destination] =
            [(); 2].map(|()| self.random.random_range(1..=ACTIVE_SHARD_COUNT));
        if self.random.random_bool(self.fault_probability / 4.0) {
            self.client.restart_leader(source);
            self.commands.resend_commands(&mut self.client, source == 1);
            self.fault_log.push((now, format!("failover of shard={source}")));
        }
        if self.random.random_bool(self.fault_probability * 2.0) && source != destination {
            let end = now + Duration::from_millis(4 << self.random.random_range(0..13));
            let is_cut = self.random.random();
            self.link_faults.entry((source, destination)).or_insert_with(|| {
                let description =
                    format!("link {source} to {destination}: is_cut={is_cut} until {end:?}",);
                self.fault_log.push((now, description));
                (if is_cut { LinkFault::Cut } else { LinkFault::Delayed(Vec::new()) }, end)
            });
        }
    }

    fn transfer_frames(&mut self, loss_probability: f64) {
        let now = self.get_time();
        let mut frames = Vec::new();
        for (link, (fault, _)) in self.link_faults.extract_if(.., |_, (_, end)| *end <= now) {
            if let LinkFault::Delayed(payloads) = fault {
                frames.extend(payloads.into_iter().map(|payload| (link.0, link.1, payload)));
            }
        }
        frames.extend(std::mem::take(&mut self.client.frames));
        for (source, destination, payload) in frames {
            self.unrelated_frame_count += u64::from(UNRELATED_SHARDS.contains(&destination));
            match self.link_faults.get_mut(&(source, destination)) {
                Some((LinkFault::Delayed(payloads), _)) => payloads.push(payload),
                Some((LinkFault::Cut, _)) => {}
                None if self.random.random_bool(loss_probability) => {}
                None => self.client.deliver_frame((source, destination, payload)),
            }
        }
    }

    /// With `has_faults`, a shard may skip its slice or its commits.
    fn run_round(&mut self, has_faults: bool, duration: Duration) {
        self.history.borrow_mut().now = self.get_time();
        self.transfer_frames(if has_faults { self.fault_probability } else { 0.0 });
        for shard in 1..=UNRELATED_SHARDS[1] {
            if !has_faults || self.random.random_bool(0.8) {
                self.client.run_slice(shard);
            }
            while (!has_faults || self.random.random_bool(0.7)) && self.client.commit_batch(shard) {
            }
        }
        self.commands.resend_commands(&mut self.client, false);
        self.client.advance_time(duration);
        self.history.borrow_mut().now = self.get_time();
    }

    /// Runs without new faults until no component has had a delivery for `duration`.
    fn run_until_quiet(&mut self, duration: Duration) {
        let (mut quiet_start, mut time_step) = (self.get_time(), ROUND_TIME);
        while self.get_time() < quiet_start + duration {
            let (start, traffic) = (self.get_time(), self.client.traffic);
            self.run_round(false, time_step);
            let history = self.history.borrow();
            if history
                .deliveries
                .iter()
                .flat_map(|steps| steps.last())
                .any(|step| step.time >= start)
            {
                quiet_start = start;
            }
            let is_idle = self.client.traffic.commit_count == traffic.commit_count;
            time_step = if is_idle {
                MAX_TIME_STEP.min(time_step * 2)
            } else {
                ROUND_TIME.max(time_step / 2)
            };
        }
    }

    fn run_program(&mut self) {
        for _ in 0..ROUND_COUNT {
            if self.random.random_bool(0.08) {
                self.submit_random_command();
            }
            self.submit_random_move();
            self.inject_faults();
            let time_step = if self.random.random_bool(0.02) { MAX_TIME_STEP } else { ROUND_TIME };
            self.run_round(true, time_step);
            // Long enough for an unused reference to be forgotten.
            if self.random.random_bool(0.002) {
                self.run_until_quiet(Duration::from_secs(15));
            }
        }
    }

    /// Ends the faults, and has the components use all their resolvers, including those that they receive then.
    fn drain_program(&mut self) {
        loop {
            let start = self.get_time();
            for component in &self.components {
                let command = create_call(component.root, "drain", Step::default());
                self.commands.submit_command(&mut self.client, command);
            }
            self.run_until_quiet(QUIET_PERIOD);
            let is_drained = (self.history.borrow().deliveries.iter().flatten())
                .filter(|step| step.time >= start)
                .all(|step| step.event.is_none() && step.actions.is_empty());
            if is_drained && !self.terminate_waiting_exit() {
                return;
            }
        }
    }

    /// The components whose proofs wait for a message's target, according to the kernel.
    fn list_waiting_exits(&mut self) -> Vec<usize> {
        let summaries = Vec::from_iter(
            (1..=ACTIVE_SHARD_COUNT).flat_map(|shard| self.client.list_problems(shard)),
        );
        let is_exit_wait = |wait: &String| wait.starts_with("the target of a saved message");
        let mut actors = Vec::new();
        for summary in summaries {
            if summary.wait.as_ref().is_some_and(is_exit_wait) {
                let is_waiting = |spawned: &Spawned| {
                    self.client.identify_owner(spawned.root) == summary.component
                };
                actors.push(self.components.iter().position(is_waiting).unwrap());
            }
        }
        actors
    }

    /// A message of a component that has exited can wait for a promise that depends on its proof. Returns whether one did.
    fn terminate_waiting_exit(&mut self) -> bool {
        let waiting_actors = self.list_waiting_exits();
        let Some(&actor) = waiting_actors.first() else { return false };
        let history = self.history.borrow();
        let oracle = Oracle::new(&history.deliveries, &self.shards, &self.terminated_actors);
        for &sender in &waiting_actors {
            let has_cause = oracle.has_undecided_target(sender, &waiting_actors);
            assert!(has_cause, "the exit of actor={sender} waits, but its targets are decided");
        }
        assert!(self.terminated_actors.insert(actor), "actor={actor} still waits");
        let arguments = TerminateArguments { reason: "blocked".into() };
        let command = create_call(self.components[actor].admin, TERMINATE, arguments);
        self.commands.submit_command(&mut self.client, command);
        true
    }

    /// Removes the last deliveries of each component if a failover has lost them. Those before an exit are complete.
    fn discard_lost_deliveries(&mut self) {
        let submit_query = |component: &Spawned| {
            self.client.submit_command(create_call(component.root, "count_deliveries", ()))
        };
        let request_ids = Vec::from_iter(self.components.iter().map(submit_query));
        self.run_until_quiet(Duration::from_secs(2));
        for (steps, id) in self.history.borrow_mut().deliveries.iter_mut().zip(request_ids) {
            if let Some(vatwork_types::request::Response::Settled(Ok(count))) =
                self.client.find_final_response(id)
            {
                steps.truncate(from_value(count));
            }
        }
    }

    fn print_trace(&self) {
        let history = self.history.borrow();
        let steps = history.deliveries.iter().flatten();
        let faults =
            self.fault_log.iter().map(|(time, text)| (*time, 0, format!("{time:?}: {text}")));
        let mut lines = Vec::from_iter(
            steps.map(|step| (step.time, step.sequence, format!("{step:?}"))).chain(faults),
        );
        lines.sort();
        lines.iter().for_each(|(.., line)| println!("{line}"));
    }
}

/// Also returns the number of completed moves.
fn judge_seed(seed: u64, has_moves: bool, profile: Option<Profile>) -> (Verdict, usize) {
    let has_unreachable_shard = seed % 2 == 1;
    let mut simulation = Simulation::new(seed, has_unreachable_shard, profile);
    simulation.moves = has_moves.then(|| RandomMoves::new(seed, 0.1, ACTIVE_SHARD_COUNT));
    println!("seed={seed} shards={:?}", simulation.shards);
    simulation.run_program();
    simulation.drain_program();
    simulation.discard_lost_deliveries();
    if std::env::var_os("KERNEL_TEST_TRACE").is_some() {
        simulation.print_trace();
    }
    let mut verdict = Verdict::default();
    Oracle::new(
        &simulation.history.borrow().deliveries,
        &simulation.shards,
        &simulation.terminated_actors,
    )
    .check_history(&mut verdict);
    let frame_count = simulation.unrelated_frame_count;
    verdict.check_rule(Rule::Locality, frame_count == 0, frame_count, &[]);
    verdict.check_rule(Rule::Completion, simulation.commands.is_empty(), 0, &[]);
    assert_eq!(simulation.client.audit_state().unfinished_moves, [""; 0]);
    (verdict, count_completed_moves(&simulation.client))
}

#[test]
fn random_programs_keep_the_order_of_proofs_and_timers_under_faults() {
    check_seeds(false);
}

#[test]
fn random_programs_keep_the_order_of_proofs_and_timers_while_components_move() {
    let move_count = check_seeds(true);
    check_move_count(move_count);
}

#[test]
fn random_programs_keep_the_order_of_messages_to_stored_promises_while_components_move() {
    let (mut check_count, mut violations) = (0, Vec::new());
    for seed in list_seeds().step_by(4) {
        let (verdict, _) = judge_seed(seed, true, Some(Profile::for_stored_promises()));
        check_count += verdict.check_counts.get(&Rule::MessageFollowsResolvedPromise).unwrap_or(&0);
        for (rule, evidence) in verdict.violations.into_iter().take(1) {
            println!("seed={seed} violates rule={rule:?}: {evidence}");
            violations.push((seed, rule));
        }
    }
    assert_eq!(violations, []);
    assert!(list_seeds().count() < 20 || check_count >= 100, "check_count={check_count}");
}

/// Returns the number of completed moves.
fn check_seeds(has_moves: bool) -> usize {
    let mut total_move_count = 0;
    let (mut check_counts, mut failed_seeds) =
        (BTreeMap::<_, u64>::new(), BTreeMap::<_, Vec<u64>>::new());
    for seed in list_seeds() {
        let (verdict, move_count) = judge_seed(seed, has_moves, None);
        total_move_count += move_count;
        for (rule, count) in verdict.check_counts {
            *check_counts.entry(rule).or_default() += count;
        }
        // The first violation of each rule.
        for (rule, evidence) in BTreeMap::from_iter(verdict.violations.into_iter().rev()) {
            println!("seed={seed} violates rule={rule:?}: {evidence}");
            failed_seeds.entry(rule).or_default().push(seed);
        }
    }
    println!("check_counts={check_counts:?}");
    assert_eq!(failed_seeds, BTreeMap::new());
    if list_seeds().count() >= 20 {
        assert_eq!(check_counts.len(), Rule::Locality as usize + 1, "a rule never applied");
    }
    total_move_count
}

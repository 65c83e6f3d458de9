//! A timer runs after every event that its shard had saved for its component when it was due.

mod causal_order;
mod decisions;
mod moves;
mod reference_trees;
mod slow_backlogs;
mod unordered_timers;

use std::{collections::BTreeMap, ops::Range, time::Duration};

use moves::inserted_moves::repeat_with_moves;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_kernel::KernelConfig;
use vatwork_types::{
    MonotonicTime, ShardId, TraceId,
    request::{RequestError, Response, ShardRequest},
    session::*,
};

use crate::{
    channels::read_log, random_faults::list_seeds, rejections::run_without_slices, support::*,
};

/// Identifies an event in the log of the component that receives it.
type Label = u64;

const TIMER: Label = u64::MAX;
const METHODS: [&str; 29] = [
    "resolve_and_join",
    "record",
    "set_timer",
    "send",
    "retry",
    "watch",
    "create",
    "follow",
    "resolve",
    "hold",
    "call",
    "call_with_retry",
    "monitor",
    "pipeline",
    "join",
    "watch_each",
    "send_proof",
    "record_proof",
    "set_unordered_timer",
    "call_and_watch",
    "pass_on",
    "extend_chain",
    "store",
    "store_chain",
    "send_to_stored",
    "exit_through_stored",
    "suspend_with_stored",
    "resolve_and_send",
    "follow_and_send",
];

fn record_label(guest: &mut Guest, label: Label) -> GuestResult<()> {
    if label.is_multiple_of(7) {
        guest.yield_thread()?;
    }
    guest.run_syscall(Syscall::Log { level: LogLevel::Info, message: label.to_string() }).map(drop)
}

fn send_label(
    guest: &mut Guest,
    target: Slot,
    label: Label,
    reply: ReplyMode,
) -> GuestResult<SyscallResult> {
    let (method, arguments) = ("record".into(), to_value(label));
    guest.run_syscall(Syscall::Send { target: target.0, method, arguments, reply })
}

fn watch_promise(
    guest: &mut Guest,
    promise: LocalName,
    handler: &str,
    context: Record,
) -> GuestResult<()> {
    guest
        .run_syscall(Syscall::Watch { promises: vec![promise], handler: handler.into(), context })
        .map(drop)
}

/// Sends consecutive labels to two promises, resolves both to `receiver`, and sends the rest to that.
fn pipeline_labels(
    guest: &mut Guest,
    (Slot(receiver), message_counts, is_chained): (Slot, [usize; 3], bool),
) -> GuestResult<()> {
    let (first, first_resolver) = create_promise(guest)?;
    let (second, second_resolver) = create_promise(guest)?;
    let mut labels = 0..;
    let mut send_labels = |guest: &mut Guest, target, count| {
        let send = |label| send_label(guest, Slot(target), label, ReplyMode::OneWay).map(drop);
        labels.by_ref().take(count).try_for_each(send)
    };
    send_labels(guest, first, message_counts[0])?;
    send_labels(guest, second, message_counts[1])?;
    for (resolver, value) in
        [(first_resolver, receiver), (second_resolver, if is_chained { first } else { receiver })]
    {
        let resolution = Resolution::Fulfill(Value::from_slot(value));
        guest.run_syscall(Syscall::Resolve { resolver, resolution })?;
    }
    send_labels(guest, receiver, message_counts[2])
}

/// Stores the first of `length` promises, which each resolve to the next, and the last to `receiver`. Beside it, it
/// stores as many promises whose values hold `padding_bytes` and the next one.
fn store_chain(
    guest: &mut Guest,
    (receiver, length, padding_bytes): (Slot, usize, usize),
) -> GuestResult<()> {
    let mut heads = [receiver; 2];
    for _ in 0..length {
        let values =
            [Value::from_slot(heads[0].0), to_value((heads[1], "x".repeat(padding_bytes)))];
        for (head, value) in heads.iter_mut().zip(values) {
            let (promise, resolver) = create_promise(guest)?;
            guest.run_syscall(Syscall::Resolve {
                resolver,
                resolution: Resolution::Fulfill(value),
            })?;
            *head = Slot(promise);
        }
    }
    guest.write_root(heads)
}

/// The root holds the resolver of the component's latest promise, or else a stored promise.
fn run_method(
    guest: &mut Guest,
    method: &str,
    state: Value,
    arguments: Value,
) -> GuestResult<Value> {
    match method {
        "record" => record_label(guest, from_value(&arguments))?,
        "resolve_and_join" => {
            let (Slot(value), members, label): (Slot, Vec<Slot>, Label) = from_value(&arguments);
            let resolution = Resolution::Fulfill(Value::from_slot(value));
            guest.run_syscall(Syscall::Resolve { resolver: state.slots[0], resolution })?;
            run_method(guest, "join", state, to_value((members, label)))?;
        }
        "store" => guest.write_root(Slot(arguments.slots[0]))?,
        "store_chain" => store_chain(guest, from_value(&arguments))?,
        // The first label goes to the stored promise.
        "send_to_stored" => {
            let (target, labels): (Slot, Range<Label>) = from_value(&arguments);
            send_label(guest, Slot(state.slots[0]), labels.start, ReplyMode::OneWay)?;
            run_method(guest, "send", state, to_value((target, labels.start + 1..labels.end)))?;
        }
        "exit_through_stored" => {
            send_label(guest, Slot(state.slots[0]), from_value(&arguments), ReplyMode::OneWay)?;
            guest.run_syscall(Syscall::Exit { reason: "paid".into() })?;
        }
        // Until the component resumes, only its queued message holds the promise.
        "suspend_with_stored" => {
            let sends = [
                (arguments.slots[0], SUSPEND, to_value(())),
                (guest.root, "store", to_value(Slot(state.slots[0]))),
            ];
            for (target, method, arguments) in sends {
                let (method, reply) = (method.into(), ReplyMode::OneWay);
                guest.run_syscall(Syscall::Send { target, method, arguments, reply })?;
            }
            guest.write_root(())?;
        }
        "resolve_and_send" => {
            run_method(guest, "resolve", state.clone(), Value::from_slot(arguments.slots[0]))?;
            run_method(guest, "send", state, arguments)?;
        }
        "follow_and_send" => {
            let (_, target, labels): (Slot, Slot, Range<Label>) = from_value(&arguments);
            run_method(guest, "follow", state.clone(), arguments)?;
            run_method(guest, "send", state, to_value((target, labels)))?;
        }
        "record_proof" => record_label(guest, from_value::<(Label, Slot)>(&arguments).0)?,
        "send_proof" => {
            let (Slot(target), label, proof): (Slot, Label, Slot) = from_value(&arguments);
            let (method, arguments) = ("record_proof".into(), to_value((label, proof)));
            guest.run_syscall(Syscall::Send {
                target,
                method,
                arguments,
                reply: ReplyMode::OneWay,
            })?;
        }
        "set_timer" => {
            let (label, delay_us): (Label, u64) = from_value(&arguments);
            let (handler, context) = ("record".into(), to_record(label));
            guest.run_syscall(Syscall::SetTimer { delay_us, handler, context })?;
        }
        "set_unordered_timer" => {
            let (label, delay_us): (Label, u64) = from_value(&arguments);
            let (handler, context) = ("record".into(), to_record(label));
            guest.run_syscall(Syscall::SetUnorderedTimer { delay_us, handler, context })?;
        }
        "create" => {
            let (promise, resolver) = create_promise(guest)?;
            guest.write_root(Slot(resolver))?;
            return Ok(to_value([Slot(promise)]));
        }
        "call_with_retry" => {
            let (promise, resolver) = create_promise(guest)?;
            guest.run_syscall(Syscall::MakeResolverDurable { resolver })?;
            let (target, arguments, reply) =
                (arguments.slots[0], Value::null(), ReplyMode::Promise);
            let result = guest.obtain_name(Syscall::Send {
                target,
                method: "hold".into(),
                arguments,
                reply,
            })?;
            watch_promise(guest, result, RETRY_HANDLER, to_record(Slot(resolver)))?;
            return Ok(to_value([Slot(promise)]));
        }
        "call" => {
            let (target, method, reply) = (arguments.slots[0], "hold".into(), ReplyMode::Promise);
            let send = Syscall::Send { target, method, arguments: Value::null(), reply };
            return Ok(to_value([Slot(guest.obtain_name(send)?)]));
        }
        "call_and_watch" => {
            let (Slot(target), label): (Slot, Label) = from_value(&arguments);
            let (method, arguments, reply) = ("hold".into(), Value::null(), ReplyMode::Promise);
            let promise = guest.obtain_name(Syscall::Send { target, method, arguments, reply })?;
            watch_promise(guest, promise, "record", to_record(label))?;
        }
        "pass_on" => {
            let (target, reply) =
                (arguments.slots[0], ReplyMode::Forward { resolver: state.slots[0] });
            guest.run_syscall(Syscall::Send {
                target,
                method: "hold".into(),
                arguments: Value::null(),
                reply,
            })?;
        }
        // The call follows the same call to `target`, whose argument is this component.
        "extend_chain" => {
            let (target, method, reply) = (arguments.slots[0], method.into(), ReplyMode::Promise);
            let arguments = to_value(Slot(guest.root));
            let promise = guest.obtain_name(Syscall::Send { target, method, arguments, reply })?;
            let resolver = guest.obtain_name(Syscall::TakeResolver)?;
            guest.run_syscall(Syscall::Resolve {
                resolver,
                resolution: Resolution::Follow { promise },
            })?;
        }
        "monitor" => {
            let promise = guest.obtain_name(Syscall::Monitor { object: arguments.slots[0] })?;
            return Ok(to_value([Slot(promise)]));
        }
        "watch_each" => {
            for (Slot(promise), label) in from_value::<Vec<(Slot, Label)>>(&arguments) {
                watch_promise(guest, promise, "record", to_record(label))?;
            }
        }
        "join" => {
            let (_, label): (Vec<Slot>, Label) = from_value(&arguments);
            let (promises, handler, context) = (arguments.slots, "record".into(), to_record(label));
            guest.run_syscall(Syscall::Watch { promises, handler, context })?;
        }
        "pipeline" => pipeline_labels(guest, from_value(&arguments))?,
        "hold" => {
            let resolver = guest.obtain_name(Syscall::TakeResolver)?;
            guest.write_root(Slot(resolver))?;
        }
        "follow" | "resolve" => {
            let resolution = match method {
                "follow" => Resolution::Follow { promise: arguments.slots[0] },
                _ => Resolution::Fulfill(arguments),
            };
            guest.run_syscall(Syscall::Resolve { resolver: state.slots[0], resolution })?;
        }
        _ => {
            let (target, labels): (Slot, Range<Label>) = from_value(&arguments);
            for label in labels {
                match method {
                    "send" => drop(send_label(guest, target, label, ReplyMode::OneWay)?),
                    "watch" => watch_promise(guest, target.0, "record", to_record(label))?,
                    _ => {
                        let (target, arguments, reply) =
                            (target.0, Value::null(), ReplyMode::Promise);
                        let send =
                            Syscall::Send { target, method: "hold".into(), arguments, reply };
                        let promise = guest.obtain_name(send)?;
                        watch_promise(guest, promise, "retry", to_record((Slot(target), label)))?;
                    }
                }
            }
        }
    }
    Ok(Value::null())
}

fn run_recorder(guest: &mut Guest, event: Event) -> GuestResult {
    match event {
        Event::Start { .. } if guest.incarnation == 1 => guest.write_root(())?,
        Event::Message { method, record, arguments, .. } => {
            return run_method(guest, &method, record.value, arguments).map(Completion::Return);
        }
        Event::Notification { handler, context, .. } if handler == "record" => {
            record_label(guest, from_value(&context.value))?
        }
        Event::Notification { context, .. } => {
            let (target, label) = from_value(&context.value);
            send_label(guest, target, label, ReplyMode::OneWay)?;
        }
        _ => {}
    }
    Ok(Completion::Return(Value::null()))
}

/// `escrow` is in the session's shard, which delivers one event in each round.
struct Scenario {
    client: Client,
    module: ModuleHash,
    escrow: Spawned,
    /// Each with its home.
    components: Vec<(Spawned, ShardId)>,
    call_count: usize,
}

impl Scenario {
    fn new() -> Self {
        Self::with_shards(2)
    }

    fn with_shards(shard_count: u32) -> Self {
        Self::with_config(
            shard_count,
            KernelConfig { max_slice_event_count: 1, ..Default::default() },
        )
    }

    fn with_config(shard_count: u32, config: KernelConfig) -> Self {
        let mut client = Client::with_config(shard_count, config);
        let manifest = create_manifest(&METHODS, &["record", "retry", RETRY_HANDLER], 1);
        let module = client.engine.register_module(manifest, run_recorder);
        let escrow = from_value(&client.try_spawn(1, module, ()).unwrap());
        Self { client, module, escrow, components: vec![(escrow, ShardId(1))], call_count: 0 }
    }

    fn spawn_peer(&mut self, shard: u32) -> Spawned {
        let peer = from_value(&self.client.try_spawn(shard, self.module, ()).unwrap());
        self.components.push((peer, ShardId(shard)));
        peer
    }

    fn call(&mut self, target: Slot, method: &str, arguments: impl serde::Serialize) {
        self.run_inserted_move();
        self.client.try_call(target, method, arguments).unwrap();
    }

    fn create_promise(&mut self, decider: Slot) -> Slot {
        self.run_inserted_move();
        self.client.call_method::<[Slot; 1]>(decider, "create", ())[0]
    }

    /// Makes `decider` use the resolver of a promise that is not private, so that its proof is not either.
    fn share_result(&mut self, decider: Spawned) {
        self.create_promise(decider.root);
        self.call(decider.root, "resolve", ());
    }

    fn set_timer(&mut self, delay: Duration) {
        self.call(self.escrow.root, "set_timer", (TIMER, delay.as_micros() as u64));
    }

    fn upgrade_component(&mut self, component: Spawned) {
        self.call(component.admin, UPGRADE, create_upgrade(self.module, ()));
    }

    /// Runs until idle, and returns what `escrow` has received.
    fn read_labels(&mut self) -> Vec<Label> {
        self.client.run_until_idle();
        read_log(&mut self.client, self.escrow.root)
            .iter()
            .map(|text| text.parse().unwrap())
            .collect()
    }

    #[track_caller]
    fn assert_timer_follows(&mut self, event_count: usize) {
        let labels = self.read_labels();
        assert_eq!(
            labels.iter().position(|label| *label == TIMER),
            Some(event_count),
            "{labels:?}"
        );
    }
}

#[test]
fn timer_follows_the_backlogs_of_local_and_remote_senders_even_after_a_failover() {
    for failover_round_count in [None, Some(10), Some(60), Some(100)] {
        let mut scenario = Scenario::new();
        let senders = [2, 1].map(|shard| scenario.spawn_peer(shard).root);
        scenario.set_timer(Duration::from_millis(50));
        for (sender, labels) in senders.into_iter().zip([0..100, 100..200]) {
            scenario.call(sender, "send", (scenario.escrow.root, labels));
        }
        if let Some(round_count) = failover_round_count {
            scenario.client.run_for(round_count * ROUND_TIME);
            scenario.client.restart_leader(1);
        }
        scenario.assert_timer_follows(200);
    }
}

#[test]
fn timer_follows_what_was_saved_during_a_suspension_and_an_upgrade() {
    let mut scenario = Scenario::new();
    let sender = scenario.spawn_peer(2).root;
    scenario.set_timer(Duration::from_millis(500));
    scenario.call(scenario.escrow.admin, SUSPEND, ());
    scenario.call(sender, "send", (scenario.escrow.root, 0..20));
    scenario.client.run_for(Duration::from_secs(1));
    scenario.upgrade_component(scenario.escrow);
    scenario.call(scenario.escrow.admin, RESUME, ());
    scenario.assert_timer_follows(20);
}

#[test]
fn timer_follows_upgrade_rejections_although_they_are_background_work() {
    let mut scenario = Scenario::new();
    let decider = scenario.spawn_peer(1);
    let promise = scenario.create_promise(decider.root);
    scenario.call(scenario.escrow.root, "watch", (promise, 0..200));
    scenario.set_timer(Duration::from_millis(50));
    scenario.upgrade_component(decider);
    scenario.assert_timer_follows(200);
}

#[test]
fn timer_follows_results_and_pipelined_messages_that_wait_in_the_settlement_queue() {
    let mut scenario = Scenario::new();
    let [decider, follower, sender, bystander] =
        [1; 4].map(|shard| scenario.spawn_peer(shard).root);
    let [promise, following_promise] =
        [decider, follower].map(|root| scenario.create_promise(root));
    let escrow = scenario.escrow.root;
    scenario.call(bystander, "watch", (promise, 0..10_000));
    scenario.call(follower, "follow", promise);
    scenario.call(escrow, "watch", (following_promise, 1..2));
    scenario.call(sender, "send", (following_promise, 2..3));
    scenario.client.run_until_idle();
    scenario.set_timer(3 * ROUND_TIME);
    scenario.client.submit_command(create_call(decider, "resolve", escrow));
    scenario.assert_timer_follows(2);
}

#[test]
fn timer_follows_a_retry_that_its_shard_has_received_and_deferred() {
    let mut scenario = Scenario::new();
    let payer = scenario.spawn_peer(2).root;
    scenario.call(payer, "retry", (scenario.escrow.root, 1..2));
    scenario.client.run_until_idle();
    scenario.set_timer(Duration::from_millis(30));
    scenario.upgrade_component(scenario.escrow);
    scenario.client.run_slice(1);
    run_without_slices(&mut scenario.client, 1, 50);
    assert_eq!(scenario.client.get_statistics(2).notification_count, 1);
    scenario.assert_timer_follows(1);
}

#[test]
fn receipt_of_a_one_way_message_waits_for_the_shard_of_its_target() {
    let mut scenario = Scenario::new();
    scenario.escrow = scenario.spawn_peer(2);
    scenario.set_timer(Duration::from_secs(3));
    let Scenario { client, escrow, .. } = &mut scenario;
    client.broken_links.insert((1, 2));
    let command =
        Command::Send { target: escrow.root.0, method: "record".into(), arguments: to_value(1) };
    let request = ShardRequest::Session {
        session: client.session,
        options: RequestOptions { needs_receipt: true, ..RequestOptions::default() },
        operation: SessionOperation::Submit {
            id: CommandId::Key("paid".into()),
            trace: TraceId(0),
            command,
        },
    };
    let request_id = client.send_request(1, OPERATOR, request);
    client.run_for(Duration::from_secs(1));
    assert!(matches!(
        client.responses[&request_id][..],
        [Response::Accepted { promise: None, .. }]
    ));
    client.broken_links.clear();
    assert_eq!(client.wait_for_response(request_id), Response::Settled(Ok(Value::null())));
    scenario.assert_timer_follows(1);
}

#[test]
fn timer_that_suspended_its_component_stays_the_next_event_after_a_failover() {
    let mut scenario = Scenario::new();
    let manifest = Manifest {
        on_trap: TrapPolicy::Suspend,
        ..create_manifest(&METHODS, &["record", "retry", RETRY_HANDLER], 1)
    };
    let trapping_module =
        scenario.client.engine.register_module(manifest, |guest, event| match event {
            Event::Notification { .. } => Err(Interrupt::Trap("requested".into())),
            event => run_recorder(guest, event),
        });
    scenario.call(scenario.escrow.admin, UPGRADE, create_upgrade(trapping_module, ()));
    scenario.set_timer(Duration::ZERO);
    scenario.client.run_until_idle();
    scenario.client.submit_command(create_call(scenario.escrow.root, "record", 1));
    scenario.client.run_until_idle();
    scenario.client.restart_leader(1);
    scenario.upgrade_component(scenario.escrow);
    assert_eq!(scenario.read_labels(), [TIMER, 1]);
}

#[test]
fn later_messages_delay_a_timer_by_a_bounded_number_of_turns() {
    let mut scenario = Scenario::new();
    let senders = [2; 31].map(|shard| scenario.spawn_peer(shard).root);
    let Spawned { root, admin } = scenario.escrow;
    scenario.set_timer(Duration::from_millis(500));
    scenario.call(admin, SUSPEND, ());
    scenario.call(senders[0], "send", (root, 0..20));
    scenario.client.run_for(Duration::from_secs(1));
    for sender in senders {
        scenario.call(sender, "send", (root, 100..130));
    }
    scenario.call(admin, RESUME, ());
    let labels = scenario.read_labels();
    let find_index = |expected| labels.iter().position(|label| *label == expected).unwrap();
    assert!((find_index(19)..=2 * 21).contains(&find_index(TIMER)), "{labels:?}");
}

#[test]
fn failover_does_not_put_a_due_timer_behind_later_messages() {
    let mut scenario = Scenario::new();
    let [earlier, later] = [2; 2].map(|shard| scenario.spawn_peer(shard).root);
    let Spawned { root, admin } = scenario.escrow;
    scenario.set_timer(Duration::from_millis(500));
    scenario.call(admin, SUSPEND, ());
    scenario.call(earlier, "send", (root, 0..20));
    scenario.client.run_for(Duration::from_secs(1));
    scenario.call(later, "send", (root, 100..400));
    scenario.client.run_until_idle();
    scenario.client.restart_leader(1);
    scenario.call(admin, RESUME, ());
    let labels = scenario.read_labels();
    let find_index = |expected| labels.iter().position(|label| *label == expected).unwrap();
    assert!((find_index(19)..=2 * 21).contains(&find_index(TIMER)), "{labels:?}");
}

/// Submits commands one at a time under random failovers, and notes when each event was saved.
struct RandomRun {
    scenario: Scenario,
    random: ChaCha8Rng,
    next_label: Label,
    /// A time at which each message or result had been saved in the escrow's shard.
    save_times: BTreeMap<Label, MonotonicTime>,
    /// A time before which each timer was not due.
    due_times: BTreeMap<Label, MonotonicTime>,
}

impl RandomRun {
    /// Returns the final response, which takes a resend after each failover.
    fn run_command(&mut self, command: Command) -> Response {
        let client = &mut self.scenario.client;
        let (id, trace) = (CommandId::Sequence(client.next_sequence), TraceId(0));
        let mut request_id = client.submit_command(command.clone());
        while client.find_final_response(request_id).is_none() {
            client.run_round();
            if self.random.random_bool(0.005) {
                client.run_slice(1);
                client.restart_leader(self.random.random_range(1..=2));
                let (id, command) = (id.clone(), command.clone());
                request_id = client.send_operation(SessionOperation::Submit { id, trace, command });
            }
        }
        client.wait_for_response(request_id)
    }

    fn call(&mut self, target: Slot, method: &str, arguments: impl serde::Serialize) -> Value {
        let command = create_call(target, method, arguments);
        for _ in 0..10 {
            match self.run_command(command.clone()) {
                Response::Settled(Ok(value)) => return value,
                // The escrow is suspended so often that its backlog can grow. A client then resends the command.
                Response::Refused(RequestError::Overloaded { retry_after_ms, .. }) => {
                    self.scenario.client.run_for(Duration::from_millis(retry_after_ms.into()));
                    self.scenario.client.next_sequence -= 1;
                }
                response => panic!("method={method} got {response:?}"),
            }
        }
        panic!("method={method} was refused 10 times");
    }

    fn run_step(&mut self, [local, remote]: [Slot; 2]) {
        let Spawned { root, admin } = self.scenario.escrow;
        let labels = self.next_label..self.next_label + self.random.random_range(1..20);
        self.next_label = labels.end;
        let is_suspended = self.random.random_bool(0.2);
        match self.random.random_range(0..5) {
            0 => {
                let delay = Duration::from_micros(self.random.random_range(0..100_000));
                self.due_times.insert(labels.start, self.scenario.client.now.monotonic + delay);
                return drop(self.call(
                    root,
                    "set_timer",
                    (labels.start, delay.as_micros() as u64),
                ));
            }
            1 => drop(self.call(local, "send", (root, labels.clone()))),
            // The result comes through the same channel as the messages, and after them.
            2 => drop(self.call(remote, "send", (root, labels.clone()))),
            choice => {
                let promise = self.call(local, "create", ()).slots[0];
                let (waiter, method) = if choice == 3 { (root, "watch") } else { (local, "send") };
                self.call(waiter, method, (Slot(promise), labels.clone()));
                self.call(local, "resolve", root);
            }
        }
        let now = self.scenario.client.now.monotonic;
        self.save_times.extend(labels.map(|label| (label, now)));
        if is_suspended {
            self.call(admin, SUSPEND, ());
            self.scenario.client.run_for(self.random.random_range(0..50) * ROUND_TIME);
            self.call(admin, UPGRADE, create_upgrade(self.scenario.module, ()));
            self.call(admin, RESUME, ());
        }
    }
}

#[test]
fn timers_follow_earlier_events_in_random_runs() {
    for seed in list_seeds() {
        let mut scenario = Scenario::new();
        let peers = [1, 2].map(|shard| scenario.spawn_peer(shard).root);
        let (random, (next_label, save_times, due_times)) =
            (ChaCha8Rng::seed_from_u64(seed), Default::default());
        let mut run = RandomRun { scenario, random, next_label, save_times, due_times };
        (0..50).for_each(|_| run.run_step(peers));
        let labels = run.scenario.read_labels();
        assert_eq!(labels.len(), run.save_times.len() + run.due_times.len(), "seed={seed}");
        let mut latest_due_time = MonotonicTime::default();
        for label in labels {
            match run.due_times.get(&label) {
                Some(due_time) => latest_due_time = latest_due_time.max(*due_time),
                None => assert!(
                    run.save_times[&label] >= latest_due_time,
                    "seed={seed}: a timer overtook label={label}"
                ),
            }
        }
    }
}

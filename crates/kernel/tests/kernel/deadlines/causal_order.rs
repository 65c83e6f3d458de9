//! Proofs, timers and messages follow what preceded them, however its work is divided or routed.

mod chains;
mod held_results;
mod incomplete_joins;
mod isolation;
mod long_outages;
mod redeliveries;

use super::*;

const RESULT: Label = 1;
const PROOF: Label = 2;
/// The shortest delay of a timer that polls.
const POLLED_DELAY: Duration = Duration::from_millis(10);
/// Outlasts a termination's poll.
const LONG_OUTAGE: Duration = Duration::from_secs(6);

impl Scenario {
    fn create_monitor(&mut self, component: Spawned) -> Slot {
        self.client.call_method::<[Slot; 1]>(self.escrow.root, "monitor", component.root)[0]
    }

    fn watch_result_and_proof(&mut self, promise: Slot, decider: Spawned) {
        let monitor = self.create_monitor(decider);
        self.call(self.escrow.root, "watch", (promise, RESULT..RESULT + 1));
        self.call(self.escrow.root, "watch", (monitor, PROOF..PROOF + 1));
    }

    fn resolve_and_terminate(&mut self, decider: Spawned) {
        self.call(decider.root, "resolve", ());
        self.call(decider.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    }

    fn wait_for_proof(&mut self, component: Spawned) -> Slot {
        let promise = self.create_monitor(component).0;
        match self.client.run_command(Command::Watch { promise }) {
            Response::Settled(Ok(proof)) => Slot(proof.slots[0]),
            response => panic!("expected a proof, but got response={response:?}"),
        }
    }

    /// Returns the session's name for the result of a call that is not answered yet.
    fn start_named_call(&mut self, callee: Slot, method: &str, arguments: Value) -> Slot {
        let (target, method) = (callee.0, method.into());
        let request_id = self.client.submit_command(Command::Call {
            target,
            method,
            arguments,
            names_promise: true,
        });
        self.client.run_for(Duration::from_millis(100));
        match self.client.responses[&request_id][..] {
            [Response::Accepted { promise: Some(promise), .. }] => Slot(promise),
            ref responses => panic!("expected a promise, but got responses={responses:?}"),
        }
    }

    fn call_with_retry(&mut self, caller: Slot, callee: Slot) -> Slot {
        self.client.call_method::<[Slot; 1]>(caller, "call_with_retry", callee)[0]
    }
}

fn watch_monitor(scenario: &mut Scenario, component: Spawned, label: Label) {
    let monitor = scenario.create_monitor(component);
    scenario.call(scenario.escrow.root, "watch_each", vec![(monitor, label)]);
}

#[test]
fn proof_and_timer_follow_the_result_of_a_retried_call() {
    let mut scenario = Scenario::new();
    let payer = scenario.spawn_peer(2);
    let promise = scenario.call_with_retry(scenario.escrow.root, payer.root);
    scenario.watch_result_and_proof(promise, payer);
    scenario.set_timer(Duration::from_secs(1));
    scenario.call(scenario.escrow.admin, SUSPEND, ());
    scenario.resolve_and_terminate(payer);
    scenario.client.run_for(Duration::from_secs(2));
    scenario.call(scenario.escrow.admin, RESUME, ());
    assert_eq!(scenario.read_labels(), [RESULT, PROOF, TIMER]);
    scenario.client.audit_state();
}

#[test]
fn retried_call_is_rejected_with_the_termination_of_its_callee() {
    let mut scenario = Scenario::new();
    let payer = scenario.spawn_peer(2);
    let promise = scenario.call_with_retry(scenario.escrow.root, payer.root).0;
    scenario.call(payer.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    let Response::Settled(Err(rejection)) = scenario.client.run_command(Command::Watch { promise })
    else {
        panic!("expected a rejection");
    };
    assert!(matches!(rejection.reason, Reason::Terminated { .. }), "{rejection:?}");
}

#[test]
fn proof_follows_a_result_through_random_followers_fan_outs_and_faults() {
    for seed in list_seeds() {
        let (mut scenario, mut random) =
            (Scenario::with_shards(4), ChaCha8Rng::seed_from_u64(seed));
        let [escrow, decider, caller, bystander] =
            [(); 4].map(|()| scenario.spawn_peer(random.random_range(2..=4)));
        scenario.escrow = escrow;
        let mut promise = scenario.call_with_retry(caller.root, decider.root);
        for _ in 0..random.random_range(0..4) {
            scenario.call(bystander.root, "watch", (promise, 0..random.random_range(0..1500)));
            let follower = scenario.spawn_peer(random.random_range(2..=4)).root;
            let followed_promise =
                std::mem::replace(&mut promise, scenario.create_promise(follower));
            scenario.call(follower, "follow", followed_promise);
        }
        scenario.watch_result_and_proof(promise, decider);
        scenario.client.run_until_idle();
        scenario
            .client
            .broken_links
            .insert((random.random_range(2..=4), random.random_range(2..=4)));
        scenario.resolve_and_terminate(decider);
        for _ in 0..3 {
            scenario.client.run_for(ROUND_TIME * (1 << random.random_range(0..10)));
            scenario.client.restart_leader(random.random_range(2..=4));
        }
        scenario.client.run_for(LONG_OUTAGE * (seed % 2) as u32);
        scenario.client.broken_links.clear();
        assert_eq!(scenario.read_labels(), [RESULT, PROOF], "seed={seed}");
        scenario.client.audit_state();
    }
}

#[test]
fn direct_messages_follow_those_that_fulfilled_promises_still_hold() {
    for seed in list_seeds() {
        let (mut scenario, mut random) = (Scenario::new(), ChaCha8Rng::seed_from_u64(seed));
        scenario.escrow = scenario.spawn_peer(random.random_range(1..=2));
        let sender = scenario.spawn_peer(2).root;
        let message_counts = [(); 3].map(|()| random.random_range(1..300));
        scenario.call(
            sender,
            "pipeline",
            (scenario.escrow.root, message_counts, random.random_bool(0.5)),
        );
        if random.random_bool(0.5) {
            scenario.client.restart_leader(2);
        }
        let expected_labels = Vec::from_iter(0..message_counts.iter().sum());
        assert_eq!(scenario.read_labels(), expected_labels, "seed={seed}");
        scenario.client.audit_state();
    }
}

#[test]
fn proof_follows_a_join_that_holds_a_result_and_an_upgrade_rejection() {
    let mut scenario = Scenario::new();
    let [payer, hub] = [2, 2].map(|shard| scenario.spawn_peer(shard));
    let promises = [payer, hub].map(|decider| scenario.create_promise(decider.root));
    scenario.call(scenario.escrow.root, "join", (promises.to_vec(), RESULT));
    let monitor = scenario.create_monitor(payer);
    scenario.call(scenario.escrow.root, "watch", (monitor, PROOF..PROOF + 1));
    scenario.call(scenario.escrow.admin, SUSPEND, ());
    scenario.upgrade_component(hub);
    scenario.client.run_until_idle();
    scenario.resolve_and_terminate(payer);
    scenario.client.run_until_idle();
    scenario.call(scenario.escrow.admin, RESUME, ());
    assert_eq!(scenario.read_labels(), [RESULT, PROOF]);
}

#[test]
fn trapped_message_with_a_proof_precedes_a_later_result() {
    let mut scenario = Scenario::new();
    let [terminated, earlier, later] = [2; 3].map(|shard| scenario.spawn_peer(shard));
    let manifest = Manifest {
        on_trap: TrapPolicy::Suspend,
        ..create_manifest(&METHODS, &["record", "retry", RETRY_HANDLER], 1)
    };
    let has_trapped = std::sync::atomic::AtomicBool::new(false);
    scenario.module =
        scenario.client.engine.register_module(manifest, move |guest, event| match event {
            Event::Message { method, .. } if method == "record" => {
                if !has_trapped.swap(true, std::sync::atomic::Ordering::Relaxed) {
                    return Err(Interrupt::Trap("requested".into()));
                }
                guest.run_syscall(Syscall::Log {
                    level: LogLevel::Info,
                    message: PROOF.to_string(),
                })?;
                Ok(Completion::Return(Value::null()))
            }
            event => run_recorder(guest, event),
        });
    scenario.escrow = scenario.spawn_peer(1);
    let Spawned { root, admin } = scenario.escrow;
    for (decider, label) in [(earlier, 10), (later, 11)] {
        let promise = scenario.create_promise(decider.root);
        scenario.call(root, "watch", (promise, label..label + 1));
    }
    scenario.call(terminated.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    let proof = scenario.wait_for_proof(terminated);
    scenario.call(admin, SUSPEND, ());
    scenario.call(earlier.root, "resolve", ());
    scenario.client.run_until_idle();
    scenario.client.submit_command(create_call(root, "record", proof));
    scenario.client.run_until_idle();
    scenario.call(admin, RESUME, ());
    scenario.client.run_until_idle();
    scenario.call(later.root, "resolve", ());
    scenario.client.run_until_idle();
    scenario.call(admin, RESUME, ());
    assert_eq!(scenario.read_labels(), [10, PROOF, 11]);
}

/// Returns once the sender's shard has confirmed a burst, of which most still waits in its flow queue.
fn send_burst_before_deadline(message_count: Label) -> Scenario {
    let mut scenario = Scenario::new();
    let sender = scenario.spawn_peer(1).root;
    scenario.escrow = scenario.spawn_peer(2);
    scenario.set_timer(Duration::from_millis(100));
    scenario.client.run_for(Duration::from_millis(90));
    scenario.call(sender, "send", (scenario.escrow.root, 0..message_count));
    scenario
}

#[test]
fn timer_follows_messages_that_wait_in_the_flow_queue_of_another_shard() {
    for has_failover in [false, true] {
        let mut scenario = send_burst_before_deadline(12_000);
        if has_failover {
            scenario.client.run_for(Duration::from_millis(15));
            scenario.client.restart_leader(1);
        }
        assert_eq!(scenario.read_labels().last(), Some(&TIMER), "has_failover={has_failover}");
    }
}

#[test]
fn timer_follows_a_burst_whose_reports_reached_a_previous_leader() {
    let mut scenario = send_burst_before_deadline(12_000);
    scenario.client.run_for(2 * ROUND_TIME);
    scenario.client.broken_links.insert((1, 2));
    scenario.client.restart_leader(2);
    scenario.client.run_for(Duration::from_millis(200));
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels().last(), Some(&TIMER));
}

#[test]
fn timer_follows_a_message_that_a_short_outage_delays() {
    for restarted_shard in [None, Some(2), Some(3)] {
        let mut scenario = Scenario::with_shards(3);
        let payer = scenario.spawn_peer(2).root;
        scenario.escrow = scenario.spawn_peer(3);
        scenario.set_timer(Duration::from_millis(100));
        scenario.client.broken_links.extend([(2, 3), (3, 2)]);
        scenario.call(payer, "send", (scenario.escrow.root, RESULT..RESULT + 1));
        restarted_shard.into_iter().for_each(|shard| scenario.client.restart_leader(shard));
        scenario.client.run_for(Duration::from_secs(2));
        scenario.client.broken_links.clear();
        scenario.assert_timer_follows(1);
    }
}

#[test]
fn timer_follows_a_message_that_a_second_outage_delays() {
    let mut scenario = Scenario::with_shards(3);
    let payer = scenario.spawn_peer(2).root;
    scenario.escrow = scenario.spawn_peer(3);
    scenario.client.broken_links.extend([(2, 3), (3, 2)]);
    scenario.call(scenario.escrow.root, "set_timer", (0, POLLED_DELAY.as_micros() as u64));
    scenario.client.run_for(Duration::from_millis(3100));
    scenario.client.broken_links.clear();
    scenario.client.run_for(Duration::from_secs(1));
    scenario.client.broken_links.extend([(2, 3), (3, 2)]);
    scenario.call(payer, "send", (scenario.escrow.root, RESULT..RESULT + 1));
    scenario.set_timer(POLLED_DELAY);
    scenario.client.run_for(Duration::from_secs(2));
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [0, RESULT, TIMER]);
}

#[test]
fn timer_follows_a_result_that_a_short_outage_delays_between_followers() {
    for shards in [&[2, 3, 4, 5, 6][..], &[7, 3]] {
        for link in shards.windows(2) {
            let mut scenario = Scenario::with_shards(7);
            scenario.escrow = scenario.spawn_peer(7);
            let payer = scenario.spawn_peer(shards[0]).root;
            let mut promise = scenario.create_promise(payer);
            for shard in &shards[1..] {
                let follower = scenario.spawn_peer(*shard).root;
                let next_promise = scenario.create_promise(follower);
                scenario.call(follower, "follow", std::mem::replace(&mut promise, next_promise));
            }
            scenario.call(scenario.escrow.root, "watch_each", vec![(promise, RESULT)]);
            scenario.client.run_until_idle();
            scenario.client.broken_links.insert((link[0], link[1]));
            scenario.call(payer, "resolve", ());
            scenario.set_timer(POLLED_DELAY);
            scenario.client.run_for(Duration::from_secs(2));
            scenario.client.broken_links.clear();
            assert_eq!(scenario.read_labels(), [RESULT, TIMER], "link={link:?}");
        }
    }
}

#[test]
fn timer_follows_a_result_that_reaches_its_follower_between_two_answers() {
    for has_failover in [false, true] {
        let mut scenario = Scenario::with_shards(4);
        scenario.escrow = scenario.spawn_peer(4);
        let [payer, follower] = [2, 3].map(|shard| scenario.spawn_peer(shard).root);
        let [promise, followed_promise] =
            [payer, follower].map(|root| scenario.create_promise(root));
        scenario.call(follower, "follow", promise);
        scenario.call(scenario.escrow.root, "watch_each", vec![(followed_promise, RESULT)]);
        scenario.client.run_until_idle();
        scenario.client.broken_links.extend([(4, 2), (2, 4), (2, 3)]);
        scenario.call(payer, "resolve", ());
        scenario.set_timer(POLLED_DELAY);
        for links in [&[(4, 2), (2, 4), (3, 4)][..], &[(3, 4)], &[]] {
            scenario.client.run_for(Duration::from_millis(700));
            if has_failover && links.len() == 1 {
                scenario.client.restart_leader(2);
            }
            scenario.client.broken_links = links.iter().copied().collect();
        }
        assert_eq!(scenario.read_labels(), [RESULT, TIMER], "has_failover={has_failover}");
    }
}

#[test]
fn long_outage_between_other_shards_does_not_delay_a_timer() {
    let mut scenario = Scenario::with_shards(3);
    let [caller, decider] = [2, 3].map(|shard| scenario.spawn_peer(shard).root);
    scenario.call_with_retry(caller, decider);
    scenario.client.run_until_idle();
    scenario.client.broken_links.insert((3, 2));
    scenario.call(decider, "resolve", ());
    scenario.client.run_for(Duration::from_secs(4));
    scenario.set_timer(POLLED_DELAY);
    scenario.client.run_for(Duration::from_millis(50));
    assert_eq!(scenario.client.get_statistics(1).notification_count, 1);
}

#[test]
fn proof_follows_a_result_through_a_follower_that_a_short_outage_isolates() {
    for restarted_shard in [None, Some(3), Some(4), Some(5)] {
        let mut scenario = Scenario::with_shards(5);
        let [hub, decider, relay, escrow] = [2, 3, 4, 5].map(|shard| scenario.spawn_peer(shard));
        scenario.escrow = escrow;
        let followed_promise = scenario.call_with_retry(hub.root, decider.root);
        let promise = scenario.call_with_retry(escrow.root, relay.root);
        scenario.watch_result_and_proof(promise, decider);
        scenario.client.run_until_idle();
        scenario.client.broken_links.extend([(4, 2), (4, 5)]);
        scenario.call(relay.root, "follow", followed_promise);
        scenario.resolve_and_terminate(decider);
        restarted_shard.into_iter().for_each(|shard| scenario.client.restart_leader(shard));
        scenario.client.run_for(Duration::from_secs(2));
        scenario.client.broken_links.clear();
        assert_eq!(scenario.read_labels(), [RESULT, PROOF], "restarted_shard={restarted_shard:?}");
    }
}

#[test]
fn new_leader_does_not_repeat_a_poll_for_a_termination_ahead_of_its_service_time() {
    for idle_ms in (0..100).step_by(20) {
        let mut scenario = Scenario::new();
        let decider = scenario.spawn_peer(2);
        let promise = scenario.call_with_retry(scenario.escrow.root, decider.root);
        scenario.watch_result_and_proof(promise, decider);
        scenario.client.run_for(Duration::from_millis(idle_ms));
        scenario.resolve_and_terminate(decider);
        scenario.client.restart_leader(2);
        let previous_count = scenario.client.traffic.frame_count;
        scenario.client.run_for(Duration::from_millis(200));
        let frame_count = scenario.client.traffic.frame_count - previous_count;
        assert!(frame_count < 30, "frame_count={frame_count} idle_ms={idle_ms}");
        assert_eq!(scenario.read_labels(), [RESULT, PROOF]);
    }
}

#[test]
fn timer_follows_a_result_that_reaches_the_retried_call_of_another_component() {
    let mut scenario = Scenario::new();
    let [decider, callee, caller, bystander] = [1; 4].map(|shard| scenario.spawn_peer(shard).root);
    let promise = scenario.create_promise(decider);
    scenario.call(bystander, "watch", (promise, 0..10_000));
    let retried_promise = scenario.call_with_retry(caller, callee);
    scenario.client.run_until_idle();
    scenario.call(callee, "follow", promise);
    scenario.call(scenario.escrow.root, "watch", (retried_promise, RESULT..RESULT + 1));
    scenario.client.run_until_idle();
    scenario.set_timer(3 * ROUND_TIME);
    scenario.client.submit_command(create_call(decider, "resolve", ()));
    scenario.assert_timer_follows(1);
}

#[test]
fn message_does_not_wait_for_pipelined_messages_to_another_component() {
    let mut scenario = Scenario::new();
    let [sender, receiver] = [1; 2].map(|shard| scenario.spawn_peer(shard).root);
    scenario.escrow = scenario.spawn_peer(2);
    let promise = scenario.create_promise(sender);
    scenario.call(sender, "send", (promise, 0..7000));
    scenario.call(sender, "resolve", receiver);
    scenario.call(sender, "send", (scenario.escrow.root, RESULT..RESULT + 1));
    scenario.set_timer(Duration::ZERO);
    scenario.assert_timer_follows(1);
}

#[test]
fn proof_follows_a_result_whose_watch_is_delayed_by_a_failed_link() {
    let mut scenario = Scenario::with_shards(4);
    let [caller, decider, escrow] = [2, 3, 4].map(|shard| scenario.spawn_peer(shard));
    scenario.escrow = escrow;
    let promise = scenario.call_with_retry(caller.root, decider.root);
    scenario.client.run_until_idle();
    scenario.client.broken_links.insert((4, 2));
    scenario.watch_result_and_proof(promise, decider);
    scenario.resolve_and_terminate(decider);
    scenario.client.run_for(LONG_OUTAGE);
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [RESULT, PROOF]);
    scenario.client.audit_state();
}

/// The first follower, or else the escrow, subscribes while it cannot reach the promise's shard.
#[test]
fn proof_follows_a_result_through_a_delayed_subscription_and_failovers() {
    for seed in list_seeds() {
        let (mut scenario, mut random) =
            (Scenario::with_shards(6), ChaCha8Rng::seed_from_u64(seed));
        let [caller, decider] = [2, 3].map(|shard| scenario.spawn_peer(shard));
        let mut promise = scenario.call_with_retry(caller.root, decider.root);
        let mut subscribers = vec![scenario.spawn_peer(4)];
        subscribers.extend((0..seed % 4).map(|_| scenario.spawn_peer(random.random_range(4..=6))));
        scenario.escrow = subscribers.pop().unwrap();
        let bystander = scenario.spawn_peer(random.random_range(4..=6)).root;
        scenario.client.run_until_idle();
        scenario.client.broken_links.insert((4, 2));
        for follower in subscribers {
            let next_promise = match random.random_bool(0.5) {
                true => scenario.call_with_retry(bystander, follower.root),
                false => scenario.create_promise(follower.root),
            };
            scenario.client.run_for(Duration::from_secs(1));
            scenario.call(follower.root, "follow", std::mem::replace(&mut promise, next_promise));
        }
        scenario.call(bystander, "watch", (promise, 0..random.random_range(0..200)));
        scenario.watch_result_and_proof(promise, decider);
        scenario.resolve_and_terminate(decider);
        for _ in 0..3 {
            scenario.client.run_for(ROUND_TIME * (1 << random.random_range(0..10)));
            scenario.client.restart_leader(random.random_range(4..=6));
        }
        scenario.client.run_for(LONG_OUTAGE);
        scenario.client.broken_links.clear();
        assert_eq!(scenario.read_labels(), [RESULT, PROOF], "seed={seed}");
        scenario.client.audit_state();
    }
}

#[test]
fn proof_waits_for_a_delayed_follower_only_until_its_subscription_is_answered() {
    for (is_resolved, has_failover) in [(true, false), (true, true), (false, false), (false, true)]
    {
        let mut scenario = Scenario::with_shards(5);
        let [hub, decider, relay, escrow, other] =
            [2, 3, 4, 5, 3].map(|shard| scenario.spawn_peer(shard));
        scenario.escrow = escrow;
        let followed_promise = scenario.call_with_retry(hub.root, decider.root);
        let promise = scenario.call_with_retry(other.root, relay.root);
        let terminated = if is_resolved { decider } else { scenario.spawn_peer(3) };
        scenario.watch_result_and_proof(promise, terminated);
        scenario.client.run_until_idle();
        scenario.client.broken_links.insert((4, 2));
        scenario.call(relay.root, "follow", followed_promise);
        if is_resolved {
            scenario.call(decider.root, "resolve", ());
        }
        scenario.call(terminated.admin, TERMINATE, TerminateArguments { reason: "test".into() });
        if has_failover {
            (3..=5).for_each(|shard| scenario.client.restart_leader(shard));
        }
        scenario.client.run_for(LONG_OUTAGE);
        scenario.client.broken_links.clear();
        let expected_labels = if is_resolved { vec![RESULT, PROOF] } else { vec![PROOF] };
        assert_eq!(scenario.read_labels(), expected_labels, "has_failover={has_failover}");
        scenario.client.audit_state();
    }
}

#[test]
fn proof_in_a_result_follows_a_delayed_watch_and_precedes_a_timer() {
    for has_timer in [false, true] {
        let mut scenario = Scenario::with_shards(4);
        let [caller, decider, relay, escrow] = [2, 3, 3, 4].map(|shard| scenario.spawn_peer(shard));
        scenario.escrow = escrow;
        let promise = scenario.call_with_retry(caller.root, decider.root);
        let (relayed_proof, monitor) =
            (scenario.create_promise(relay.root), scenario.create_monitor(decider));
        scenario.call(relay.root, "follow", monitor);
        scenario.client.run_until_idle();
        scenario.client.broken_links.insert((4, 2));
        scenario.call(escrow.root, "watch_each", vec![(promise, RESULT), (relayed_proof, PROOF)]);
        scenario.resolve_and_terminate(decider);
        scenario.client.run_for(LONG_OUTAGE);
        if has_timer {
            scenario.set_timer(POLLED_DELAY);
        }
        scenario.client.run_for(Duration::from_secs(1));
        scenario.client.broken_links.clear();
        let expected_labels =
            if has_timer { vec![RESULT, PROOF, TIMER] } else { vec![RESULT, PROOF] };
        assert_eq!(scenario.read_labels(), expected_labels);
        scenario.client.audit_state();
    }
}

/// The relay passes on the proof, sends a message and terminates, while the escrow's watch is delayed.
#[test]
fn relayed_proof_follows_a_delayed_watch_and_precedes_later_events() {
    const MESSAGE: Label = 3;
    const RELAY_PROOF: Label = 4;
    const CLIENT_CALL: Label = 5;
    for [is_message, has_failover, has_timer] in
        (0..8).map(|flags| [1, 2, 4].map(|flag| flags & flag != 0))
    {
        let mut scenario = Scenario::with_shards(4);
        let [caller, decider, relay, escrow] = [2, 3, 3, 4].map(|shard| scenario.spawn_peer(shard));
        scenario.escrow = escrow;
        let promise = scenario.call_with_retry(caller.root, decider.root);
        let mut watches = vec![(promise, RESULT), (scenario.create_monitor(relay), RELAY_PROOF)];
        watches.extend((!is_message).then(|| (scenario.create_promise(relay.root), PROOF)));
        scenario.client.run_until_idle();
        scenario.client.broken_links.insert((4, 2));
        scenario.call(escrow.root, "watch_each", watches);
        scenario.resolve_and_terminate(decider);
        let proof = scenario.wait_for_proof(decider);
        match is_message {
            true => scenario.call(relay.root, "send_proof", (escrow.root, PROOF, proof)),
            false => scenario.call(relay.root, "resolve", proof),
        }
        scenario.client.run_for(Duration::from_millis(100));
        scenario.call(relay.root, "send", (escrow.root, MESSAGE..MESSAGE + 1));
        match has_timer {
            true => scenario.set_timer(POLLED_DELAY),
            false => {
                scenario.call(relay.admin, TERMINATE, TerminateArguments { reason: "test".into() })
            }
        }
        scenario.client.run_for(Duration::from_secs(4));
        if has_failover {
            scenario.client.restart_leader(4);
        }
        scenario.call(escrow.root, "record", CLIENT_CALL);
        scenario.client.run_for(Duration::from_secs(1));
        scenario.client.broken_links.clear();
        assert_eq!(
            scenario.read_labels(),
            [CLIENT_CALL, RESULT, PROOF, MESSAGE, if has_timer { TIMER } else { RELAY_PROOF }],
            "is_message={is_message} has_failover={has_failover}"
        );
        scenario.client.audit_state();
    }
}

#[test]
fn call_that_waits_for_a_delayed_watch_is_rejected_once_its_target_terminates() {
    let mut scenario = Scenario::with_shards(3);
    let [decider, terminated, escrow] = [2, 1, 3].map(|shard| scenario.spawn_peer(shard));
    let promise = scenario.create_promise(decider.root);
    scenario.share_result(terminated);
    scenario.call(terminated.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    let proof = scenario.wait_for_proof(terminated);
    scenario.client.broken_links.insert((3, 2));
    scenario.call(escrow.root, "watch_each", vec![(promise, RESULT)]);
    scenario.client.submit_command(create_call(escrow.root, "record_proof", (PROOF, proof)));
    scenario.client.run_for(Duration::from_secs(1));
    assert_eq!(scenario.client.get_statistics(3).queued_event_count, 1);
    scenario.call(escrow.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    scenario.client.run_for(Duration::from_secs(1));
    assert_eq!(scenario.client.get_statistics(3).queued_event_count, 0);
}

#[test]
fn proof_in_a_result_follows_an_earlier_result_that_contains_a_proof() {
    for interval_ms in [100, 400, 700, 1000] {
        let mut scenario = Scenario::with_shards(4);
        let [caller, source, contract, agent, notifier, escrow] =
            [2, 2, 3, 3, 3, 4].map(|shard| scenario.spawn_peer(shard));
        scenario.escrow = escrow;
        for (relay, monitored, label) in [(agent, contract, RESULT), (notifier, agent, PROOF)] {
            let (promise, monitor) =
                (scenario.create_promise(relay.root), scenario.create_monitor(monitored));
            scenario.call(relay.root, "follow", monitor);
            scenario.call(escrow.root, "watch_each", vec![(promise, label)]);
        }
        let unrelated_promise = scenario.call_with_retry(caller.root, source.root);
        scenario.client.run_until_idle();
        scenario.client.broken_links.insert((4, 2));
        scenario.call(escrow.root, "watch_each", vec![(unrelated_promise, 0)]);
        for component in [contract, agent] {
            scenario.call(component.admin, TERMINATE, TerminateArguments { reason: "test".into() });
            scenario.client.run_for(Duration::from_millis(interval_ms));
        }
        scenario.client.run_for(LONG_OUTAGE);
        scenario.client.broken_links.clear();
        assert_eq!(scenario.read_labels(), [RESULT, PROOF], "interval_ms={interval_ms}");
        scenario.client.audit_state();
    }
}

#[test]
fn proof_follows_a_result_if_both_are_watched_after_the_termination() {
    for [caller_shard, decider_shard] in [[1, 1], [2, 1], [1, 2], [2, 2]] {
        let mut scenario = Scenario::new();
        let [caller, decider] =
            [caller_shard, decider_shard].map(|shard| scenario.spawn_peer(shard));
        let promise = scenario.call_with_retry(caller.root, decider.root);
        scenario.client.run_until_idle();
        scenario.resolve_and_terminate(decider);
        let monitor = scenario.create_monitor(decider);
        scenario.client.run_until_idle();
        scenario.call(
            scenario.escrow.root,
            "watch_each",
            vec![(monitor, PROOF), (promise, RESULT)],
        );
        assert_eq!(
            scenario.read_labels(),
            [RESULT, PROOF],
            "shards={caller_shard},{decider_shard}"
        );
    }
}

#[test]
fn join_with_a_result_backs_off_until_a_proof_or_a_timer_arrives() {
    for (has_timer, has_failover) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut scenario = Scenario::new();
        let [payer, terminated] = [1; 2].map(|shard| scenario.spawn_peer(shard));
        let manifest = create_manifest(&METHODS, &["record", "retry", RETRY_HANDLER], 1);
        // Each attempt logs itself, and joins a call that succeeds with one that is rejected.
        scenario.module = scenario.client.engine.register_module(manifest, |guest, event| {
            let target = match event {
                Event::Message { method, arguments, .. } if method == "retry" => arguments.slots[0],
                Event::Notification { handler, context, .. } if handler == "retry" => {
                    context.value.slots[0]
                }
                event => return run_recorder(guest, event),
            };
            record_label(guest, RESULT)?;
            let mut promises = Vec::new();
            for method in ["create", "missing"] {
                let (method, arguments, reply) = (method.into(), Value::null(), ReplyMode::Promise);
                promises.push(guest.obtain_name(Syscall::Send {
                    target,
                    method,
                    arguments,
                    reply,
                })?);
            }
            let (handler, context) = ("retry".into(), to_record(Slot(target)));
            guest.run_syscall(Syscall::Watch { promises, handler, context })?;
            Ok(Completion::Return(Value::null()))
        });
        scenario.escrow = scenario.spawn_peer(1);
        let root = scenario.escrow.root;
        let monitor = scenario.create_monitor(terminated);
        scenario.call(root, "watch", (monitor, PROOF..PROOF + 1));
        scenario.call(root, "retry", payer.root);
        scenario.client.run_for(Duration::from_millis(3600));
        if has_failover {
            scenario.client.restart_leader(1);
        }
        let attempt_count = read_log(&mut scenario.client, root).len();
        assert!(attempt_count < 20, "attempt_count={attempt_count}");
        match has_timer {
            true => scenario.call(root, "set_timer", (PROOF, 0)),
            false => scenario.call(
                terminated.admin,
                TERMINATE,
                TerminateArguments { reason: "test".into() },
            ),
        }
        scenario.client.run_for(Duration::from_millis(50));
        assert_eq!(read_log(&mut scenario.client, root)[attempt_count..], ["1", "2"]);
    }
}

impl Scenario {
    /// Each attempt of the new escrow's `retry` logs itself, and joins `call_count` calls of `hold`, which fails.
    fn spawn_retrying_escrow(&mut self, call_count: usize) {
        let manifest = create_manifest(&METHODS, &["record", "retry"], 1);
        self.module = self.client.engine.register_module(manifest, move |guest, event| {
            let (Slot(target), attempt_index, loop_count): (Slot, i32, u32) = match event {
                Event::Message { method, .. } if method == "hold" => {
                    return Ok(Completion::Abort(Failure { error: to_value(()), causes: vec![] }));
                }
                Event::Message { method, arguments, .. } if method == "retry" => {
                    from_value(&arguments)
                }
                Event::Notification { handler, context, .. } if handler == "retry" => {
                    from_value(&context.value)
                }
                event => return run_recorder(guest, event),
            };
            record_label(guest, RESULT)?;
            for _ in 0..if attempt_index == 2 { loop_count } else { 1 } {
                let (method, arguments, reply) = ("hold".into(), Value::null(), ReplyMode::Promise);
                let calls = vec![Syscall::Send { target, method, arguments, reply }; call_count];
                let promises = calls.into_iter().map(|call| guest.obtain_name(call));
                let promises = promises.collect::<GuestResult<_>>()?;
                let context = to_record((Slot(target), attempt_index + 1, loop_count));
                guest.run_syscall(Syscall::Watch { promises, handler: "retry".into(), context })?;
            }
            Ok(Completion::Return(Value::null()))
        });
        self.escrow = self.spawn_peer(1);
    }
}

#[test]
fn error_backs_off_until_a_proof_arrives_but_not_a_timer() {
    for has_failover in [false, true] {
        let mut scenario = Scenario::new();
        scenario.spawn_retrying_escrow(1);
        let (root, contract) = (scenario.escrow.root, scenario.spawn_peer(2));
        let monitor = scenario.create_monitor(contract);
        scenario.call(root, "watch_each", vec![(monitor, PROOF)]);
        scenario.call(root, "retry", (contract.root, 0, 1));
        scenario.client.run_for(Duration::from_millis(3300));
        if has_failover {
            scenario.client.restart_leader(1);
        }
        let attempt_count = read_log(&mut scenario.client, root).len();
        scenario.call(root, "set_timer", (3, 0));
        scenario.call(contract.admin, TERMINATE, TerminateArguments { reason: "test".into() });
        scenario.client.run_for(Duration::from_millis(300));
        assert_eq!(read_log(&mut scenario.client, root)[attempt_count..], ["3", "1", "2"]);
    }
}

#[test]
fn loops_that_a_handler_starts_in_back_off_begin_one_each_second_and_then_keep_their_rate() {
    const LOOP_COUNT: u64 = 20;
    let mut scenario = Scenario::new();
    scenario.spawn_retrying_escrow(2);
    let callee = scenario.spawn_peer(2).root;
    // The back-off has reached 1 s when the 14th rejection starts the loops.
    scenario.call(scenario.escrow.root, "retry", (callee, -12, LOOP_COUNT));
    scenario.client.run_for(Duration::from_secs(LOOP_COUNT + 4));
    let initial_count = scenario.client.get_statistics(1).notification_count;
    scenario.client.run_for(Duration::from_secs(3));
    let attempt_count = scenario.client.get_statistics(1).notification_count - initial_count;
    assert!(
        (2 * LOOP_COUNT + 1..=3 * LOOP_COUNT).contains(&attempt_count),
        "attempt_count={attempt_count}"
    );
}

#[test]
fn backoffs_of_loops_that_join_two_calls_do_not_add_up() {
    const LOOP_COUNT: u64 = 100;
    let mut scenario = Scenario::new();
    scenario.spawn_retrying_escrow(2);
    let callee = scenario.spawn_peer(2).root;
    scenario.call(scenario.escrow.root, "retry", (callee, 0, LOOP_COUNT));
    scenario.client.run_for(Duration::from_secs(20));
    let initial_count = scenario.client.get_statistics(1).notification_count;
    scenario.client.run_for(Duration::from_secs(3));
    let attempt_count = scenario.client.get_statistics(1).notification_count - initial_count;
    assert!(attempt_count >= 2 * LOOP_COUNT, "attempt_count={attempt_count}");
}

#[test]
fn proof_follows_a_message_to_a_promise_that_another_shard_has_resolved() {
    let mut scenario = Scenario::with_shards(3);
    let [seller, contract] = [2, 3].map(|shard| scenario.spawn_peer(shard));
    let (promise, monitor) =
        (scenario.create_promise(seller.root), scenario.create_monitor(contract));
    scenario.call(scenario.escrow.root, "watch_each", vec![(monitor, PROOF)]);
    scenario.call(seller.root, "resolve", scenario.escrow.root);
    scenario.client.broken_links.insert((2, 3));
    scenario.call(contract.root, "send", (promise, RESULT..RESULT + 1));
    scenario.call(contract.admin, TERMINATE, TerminateArguments { reason: "test".into() });
    scenario.client.run_for(Duration::from_secs(1));
    scenario.client.broken_links.clear();
    assert_eq!(scenario.read_labels(), [RESULT, PROOF]);
    scenario.client.audit_state();
}

repeat_with_moves!(
    proof_and_timer_follow_the_result_of_a_retried_call,
    retried_call_is_rejected_with_the_termination_of_its_callee,
    direct_messages_follow_those_that_fulfilled_promises_still_hold,
    proof_follows_a_join_that_holds_a_result_and_an_upgrade_rejection,
    trapped_message_with_a_proof_precedes_a_later_result,
    proof_follows_a_result_if_both_are_watched_after_the_termination,
    proof_follows_a_message_to_a_promise_that_another_shard_has_resolved,
);

//! One move meets the loss or the forced recovery of each of its shards, at each of its steps. `random_faults` does the
//! same under random programs.

use std::time::Duration;

use vatwork_abi::{codec::Slot, services::*, *};
use vatwork_kernel::KernelConfig;
use vatwork_types::{ComponentId, request::Response, session::Command};

use crate::support::*;

/// The session is in shard 1.
const HOME: u32 = 2;
const SOURCE: u32 = 3;
const DESTINATION: u32 = 4;
const MEMBER: u32 = 5;
const QUEUED_COUNT: u64 = 3;

/// A suspended component with objects and queued messages, which is moving from [`SOURCE`] to [`DESTINATION`].
struct MovingComponent {
    client: Client,
    service: Spawned,
    id: ComponentId,
    object: Slot,
    monitor_request: u64,
    move_request: u64,
}

impl MovingComponent {
    fn start(round_count: u32) -> Self {
        // Its image then takes several round trips.
        let config = KernelConfig { flow_credit_bytes: 2000, ..KernelConfig::default() };
        let mut client = Client::with_config(MEMBER, config);
        let (service, member) = (client.spawn_service(HOME), client.spawn_service(MEMBER).root);
        let id = client.identify_owner(service.root);
        let objects: Vec<Slot> =
            client.call_method(service.root, "create", ("durable", 40, Some(member)));
        client.call_method::<()>(member, "keep", &objects);
        client.move_component(service.admin, SOURCE).unwrap();
        let monitor_request = client.submit_command(Command::Monitor { object: service.root.0 });
        client.call_method::<()>(service.admin, SUSPEND, ());
        client.call_method::<()>(member, "flood", (objects[0], QUEUED_COUNT));
        client.spawn_service(DESTINATION);
        client.run_for(Duration::from_millis(300));
        let move_request = client.submit_move(service.admin, DESTINATION, 60_000);
        (0..round_count).for_each(|_| client.run_round());
        Self { client, service, id, object: objects[0], monitor_request, move_request }
    }

    /// Calls `check` for each step until the move has completed.
    fn visit_steps(mut check: impl FnMut(Self)) {
        for round_count in 0.. {
            println!("round_count={round_count}");
            let moving = Self::start(round_count);
            let is_complete = moving.client.find_final_response(moving.move_request).is_some();
            check(moving);
            if is_complete {
                return;
            }
        }
    }

    fn check_quiescence(&mut self) {
        self.client.run_until_idle();
        assert_eq!(self.client.audit_state().unfinished_moves, [""; 0]);
        assert!(self.client.find_final_response(self.move_request).is_some());
        assert!(
            (1..=MEMBER).all(|shard| self.client.get_statistics(shard).refused_item_count == 0)
        );
    }

    /// It has each message once, can move again, and its monitor is pending until it terminates.
    fn check_intact(&mut self) {
        let Self { client, service, .. } = self;
        client.call_method::<()>(service.admin, RESUME, ());
        client.move_component(service.admin, HOME).unwrap();
        assert_eq!(client.call_method::<u64>(self.object, "add", 0), QUEUED_COUNT);
        assert_eq!(client.find_final_response(self.monitor_request), None);
        client.call_method::<()>(
            service.admin,
            TERMINATE,
            TerminateArguments { reason: "end".into() },
        );
        assert!(matches!(client.wait_for_response(self.monitor_request), Response::Settled(Ok(_))));
    }

    fn check_lost(&mut self) {
        let client = &mut self.client;
        let responses = [
            client.wait_for_response(self.monitor_request),
            client.run_command(Command::Monitor { object: self.object.0 }),
            client.run_command(create_call(self.object, "add", 0)),
        ];
        for response in responses {
            let is_unknown = matches!(&response, Response::Settled(Err(rejection)) if rejection.reason == Reason::ResolverDropped);
            assert!(is_unknown, "response={response:?}");
        }
    }
}

/// Returns whether the component was lost, for each step.
fn lose_shard_at_each_step(shard: u32) -> Vec<bool> {
    let mut losses = Vec::new();
    MovingComponent::visit_steps(|mut moving| {
        let client = &mut moving.client;
        client.force_recovery(shard, Default::default());
        client.run_until(|cluster| !cluster.list_lost_shards().is_empty());
        client.run_for(Duration::from_millis(20));
        let reports = client.plan_replacements().reports;
        let is_lost = reports.values().any(|report| report.components.contains(&moving.id));
        for (shard, steps) in client.plan_replacement_steps() {
            client.load_replacement(shard, steps);
        }
        client.audit_state();
        moving.check_quiescence();
        if is_lost {
            moving.check_lost()
        } else {
            moving.check_intact()
        }
        moving.check_quiescence();
        losses.push(is_lost);
    });
    losses.dedup();
    losses
}

#[test]
fn moving_component_survives_the_loss_of_its_home_or_of_a_sender() {
    assert_eq!([HOME, MEMBER].map(lose_shard_at_each_step), [[false], [false]]);
}

#[test]
fn moving_component_is_lost_with_its_source_until_its_last_page_has_arrived() {
    assert_eq!(lose_shard_at_each_step(SOURCE), [true, false]);
}

#[test]
fn moving_component_is_lost_with_its_destination_from_its_export_on() {
    assert_eq!(lose_shard_at_each_step(DESTINATION), [false, true]);
}

#[test]
fn moving_component_survives_a_forced_recovery_that_loses_no_commit() {
    for shard in HOME..=MEMBER {
        MovingComponent::visit_steps(|mut moving| {
            let state = moving.client.copy_state(shard);
            moving.client.force_recovery(shard, state);
            moving.check_quiescence();
            moving.check_intact();
        });
    }
}

/// The increase goes by way of the home. The decrease goes directly, because its shard has got the route meanwhile.
#[test]
fn decrease_of_a_charge_can_overtake_its_increase() {
    let mut client = Client::new(4);
    let (sender, receiver) = (client.spawn_service(2), client.spawn_service(4));
    client.move_component(sender.admin, 3).unwrap();
    client.call_method::<()>(receiver.admin, SUSPEND, ());
    client.run_until_idle();
    client.broken_links.insert((2, 3));
    client.call_method::<()>(sender.root, "flood", (receiver.root, 2000));
    client.run_for(Duration::from_millis(500));
    client.submit_command(create_call(receiver.root, "keep", sender.root));
    client.call_method::<()>(receiver.admin, RESUME, ());
    client.run_for(Duration::from_millis(500));
    assert_eq!(client.call_method::<u64>(receiver.root, "add", 0), 2000);
    assert_eq!(client.inspect_owner(sender.root).storage.queued_bytes, 0);
    client.audit_state();

    client.broken_links.clear();
    client.run_until_idle();
    assert_eq!(client.inspect_owner(sender.root).storage.queued_bytes, 0);
    assert_eq!(client.get_statistics(3).refused_item_count, 0);
    client.audit_state();
}

/// Both have messages in the queue of one promise, which the first export reorders.
#[test]
fn concurrent_exports_leave_no_message_to_a_promise_behind() {
    let config = KernelConfig { flow_credit_bytes: 2000, ..KernelConfig::default() };
    let mut client = Client::with_config(3, config);
    let target = client.spawn_service(3);
    client.call_method::<()>(target.admin, SUSPEND, ());
    let (method, arguments) = ("identify".into(), Value::null());
    let request_id = client.submit_command(Command::Call {
        target: target.root.0,
        method,
        arguments,
        names_promise: true,
    });
    client.run_until_idle();
    let Response::Accepted { promise: Some(promise), .. } = client.responses[&request_id][0] else {
        panic!("the call has no promise")
    };
    let senders = [(); 2].map(|()| client.spawn_service(2));
    for (sender, object_count) in senders.iter().zip([200, 1]) {
        client.call_method::<()>(sender.root, "flood", (Slot(promise), 2));
        client.call_method::<Vec<Slot>>(
            sender.root,
            "create",
            ("durable", object_count, None::<Slot>),
        );
    }
    client.run_until_idle();
    // The first export waits for an acknowledgement before it reaches its messages.
    let first_request = client.submit_move(senders[0].admin, 3, 60_000);
    client.run_until(|cluster| {
        cluster.audit_state().unfinished_moves.iter().any(|text| text.contains("is moving"))
    });
    client.broken_links.insert((3, 2));
    client.move_component(senders[1].admin, 1).unwrap();
    client.broken_links.clear();
    client.wait_for_move(first_request).unwrap();
    client.run_until_idle();
    client.audit_state();
    client.call_method::<()>(target.admin, RESUME, ());
    client.run_until_idle();
    assert_eq!(client.call_method::<u64>(target.root, "add", 0), 4);
}

/// The objects lose their last reference while their rows travel, so the destination postpones freeing them.
#[test]
fn discarded_image_leaves_no_postponed_garbage() {
    let mut has_postponed_garbage = false;
    for round_count in 0..60 {
        let config = KernelConfig { flow_credit_bytes: 2000, ..KernelConfig::default() };
        let mut client = Client::with_config(3, config);
        let (service, holder) = (client.spawn_service(2), client.spawn_service(3).root);
        let objects: Vec<Slot> =
            client.call_method(service.root, "create", ("durable", 200, None::<Slot>));
        client.call_method::<()>(holder, "keep", &objects);
        client.discard_all_results();
        client.run_command(Command::Release { names: objects.iter().map(|slot| slot.0).collect() });
        client.run_until_idle();
        client.submit_move(service.admin, 3, 60_000);
        (0..round_count).for_each(|_| client.run_round());
        client.force_recovery(2, Default::default());
        client.call_method::<()>(holder, "clear", ());
        client.run_until(|cluster| !cluster.list_lost_shards().is_empty());
        client.run_for(Duration::from_millis(200));
        has_postponed_garbage |= client.get_statistics(3).pending_sweep_count > 0;
        crate::lost_shards::replace_shard(&mut client);
        assert_eq!(client.get_statistics(3).pending_sweep_count, 0, "round_count={round_count}");
    }
    assert!(has_postponed_garbage);
}

//! Commands that are admitted ahead of their session's earlier ones to other targets.

use rand::Rng;
use vatwork_abi::codec::Slot;
use vatwork_client::{Cleanup, NoArguments, SessionOptions};
use vatwork_types::{request::*, session::*, *};

use super::{
    load::{Load, Pacing},
    simulation::Simulation,
};
use crate::support::*;

fn run_with_options(
    client: &mut Client,
    options: RequestOptions,
    operation: SessionOperation,
) -> Response {
    let request = ShardRequest::Session { session: client.session, options, operation };
    client.run_request(1, request)
}

fn submit_addition(
    client: &mut Client,
    counter: Slot,
    sequence: u64,
    predecessor: Option<u64>,
) -> Response {
    let (id, command) = (CommandId::Sequence(sequence), create_call(counter, "add", 1));
    let operation = SessionOperation::Submit { id, trace: TraceId(0), command };
    run_with_options(client, RequestOptions { predecessor, ..Default::default() }, operation)
}

fn create_total(total: u64) -> Response {
    Response::Settled(Ok(to_value(total)))
}

#[test]
fn objects_of_one_component_share_an_order_group_and_a_promise_has_none() {
    let mut client = Client::new(2);
    let [first, second, remote] = [1, 1, 2].map(|shard| client.spawn_service(shard));
    let objects: Vec<Slot> = client.call_method(first.root, "create", ("durable", 1, ()));
    let get_group = |object: Slot| get_order_group(object.0).unwrap();
    assert_eq!([first.admin, objects[0]].map(get_group), [get_group(first.root); 2]);
    let groups = [first.root, second.root, remote.root].map(get_group);
    assert!(groups[0] != groups[1] && groups[1] != groups[2] && groups[0] != groups[2]);

    let (method, arguments) = ("identify".into(), to_value(()));
    let call = Command::Call { target: first.root.0, method, arguments, names_promise: true };
    let request_id = client.submit_command(call);
    client.wait_for_response(request_id);
    let Response::Accepted { promise: Some(promise), .. } = client.responses[&request_id][0] else {
        panic!("the call has no promise");
    };
    assert_eq!(get_order_group(promise), None);
}

#[test]
fn command_needs_only_its_predecessor_and_runs_once_across_discards_and_failovers() {
    let mut client = Client::new(1);
    let [slow, fast] = [(); 2].map(|()| client.spawn_service(1).root);
    let gap = client.next_sequence;
    let out_of_sequence = Response::Refused(RequestError::OutOfSequence { expected: gap });
    assert_eq!(submit_addition(&mut client, fast, gap + 2, None), out_of_sequence);
    assert_eq!(submit_addition(&mut client, slow, gap + 1, Some(gap)), out_of_sequence);
    assert_eq!(submit_addition(&mut client, fast, u64::MAX, Some(0)), out_of_sequence);
    let mut predecessor = 0;
    for (total, sequence) in (1..).zip(gap + 2..gap + 200) {
        assert_eq!(
            submit_addition(&mut client, fast, sequence, Some(predecessor)),
            create_total(total)
        );
        predecessor = sequence;
    }
    let ranges = std::iter::once(gap + 3..gap + 200).collect();
    let options = RequestOptions { predecessor: Some(0), ..Default::default() };
    run_with_options(&mut client, options, SessionOperation::DiscardResults(ranges));

    client.restart_leader(1);
    assert_eq!(submit_addition(&mut client, fast, gap + 2, Some(0)), create_total(1));
    let response = submit_addition(&mut client, fast, gap + 3, Some(0));
    assert_eq!(response, Response::Refused(RequestError::NoStoredResult));
    assert_eq!(submit_addition(&mut client, slow, gap, Some(0)), create_total(1));
    assert_eq!(submit_addition(&mut client, slow, gap + 1, Some(gap)), create_total(2));
    assert_eq!(submit_addition(&mut client, fast, gap + 200, None), create_total(199));
    client.run_until_idle();
    client.audit_state();
}

#[test]
fn next_process_continues_after_the_highest_admitted_command_and_closing_leaves_no_row() {
    for is_closed in [false, true] {
        let mut client = Client::new(1);
        let counter = client.spawn_service(1).root;
        let sequence = client.next_sequence + 1000;
        assert_eq!(submit_addition(&mut client, counter, sequence, Some(0)), create_total(1));
        if is_closed {
            assert_eq!(client.run_operation(SessionOperation::Close), Response::Done);
        } else {
            let options = RequestOptions { process: ProcessId(7), ..Default::default() };
            let operation = SessionOperation::TakeOver {
                previous_owner: ProcessId::default(),
                skips_sequences: false,
            };
            let response = run_with_options(&mut client, options, operation);
            assert!(
                matches!(response, Response::SessionOpened { next_sequence, .. } if next_sequence == sequence + 1)
            );
        }
        client.run_until_idle();
        client.audit_state();
    }
}

/// A resolved promise reaches the same component as its root does, so the two share one order.
#[tokio::test(start_paused = true)]
async fn calls_to_each_target_run_once_in_order_under_losses_and_failovers() {
    for seed in 0..12 {
        println!("seed={seed}");
        let mut simulation = Simulation::new(2, seed).await;
        let options = SessionOptions {
            sheds_load: seed % 2 == 0,
            cleanup: if seed % 6 < 4 { Cleanup::Automatic } else { Cleanup::Manual },
            ..SessionOptions::default()
        };
        let workers = [1, 1, 1, 2].map(|shard| simulation.spawn_worker(shard)).into();
        let roots = simulation.import_roots(&options, [(1, workers)]).await.remove(0);
        let mut identification =
            roots[1].call_pipelined::<vatwork_client::Reference>("identify", &NoArguments {});
        let promise = simulation.wait_for(identification.get_promise()).await.unwrap();
        simulation.wait_for(identification).await.unwrap();
        let mut aliases = vec![vec![roots[1].clone()]; 50];
        aliases.extend((seed % 3 == 0).then(|| vec![promise]));
        let mut slow =
            Load::new(vec![vec![roots[0].clone()]], "work", 1, Pacing::CallsPerSecond(1500.0));
        let mut aliased = Load::new(aliases, "work", 0, Pacing::CallsPerSecond(1000.0));
        let others = roots[2..].iter().map(|root| vec![root.clone()]).collect();
        let mut other = Load::new(others, "work", 0, Pacing::CallsPerSecond(1000.0));
        for _ in 0..20 {
            simulation.loss_probability = [0.0, 0.001, 0.02][simulation.random.random_range(0..3)];
            let duration_ms = simulation.random.random_range(1..200);
            simulation.run_loads(&mut [&mut slow, &mut aliased, &mut other], duration_ms).await;
            if let shard @ 1..=2 = simulation.random.random_range(1..10) {
                simulation.restart_leader(shard);
            }
        }
        simulation.loss_probability = 0.0;
        simulation.finish_loads(&mut [&mut slow, &mut aliased, &mut other]).await;
        aliased.calls.values_mut().for_each(|call| call.path_index = 0);
        simulation.assert_effects_match_results(&[slow, aliased, other]).await;
        simulation.cluster.run_until_idle();
        simulation.cluster.audit_state();
    }
}

#[tokio::test(start_paused = true)]
async fn dropped_reference_is_not_released_ahead_of_its_waiting_calls_and_delays_no_import() {
    let mut simulation = Simulation::new(1, 0).await;
    let [worker, neighbor] = [(); 2].map(|()| simulation.spawn_worker(1));
    let options = SessionOptions::default();
    let root = simulation.import_roots(&options, [(1, vec![worker])]).await.remove(0).remove(0);
    let session = root.get_session().clone();
    let arguments: ([(); 0], u64) = ([], 0);
    let calls: Vec<_> = (0..40_000).map(|_| root.call::<u64>("work", &arguments)).collect();
    drop(root);
    for _ in 0..10 {
        let start_ms = simulation.get_time_ms();
        simulation.wait_for(session.import(Capability::Root(neighbor))).await.unwrap();
        assert!(simulation.get_time_ms() < start_ms + 10);
        simulation.run_loads(&mut [], 300).await;
    }
    let totals = simulation.wait_for(futures::future::try_join_all(calls)).await.unwrap();
    assert!(totals.into_iter().eq(1..=40_000));
}

/// Requests that the client has given up on arrive after their resends, and after its later calls.
#[tokio::test(start_paused = true)]
async fn refused_calls_never_run_and_others_run_once_in_order_although_attempts_arrive_late() {
    for seed in 0..4 {
        println!("seed={seed}");
        let mut simulation = Simulation::new(2, seed).await;
        let workers = [1, 1, 1, 2].map(|shard| simulation.spawn_worker(shard)).into();
        let options = SessionOptions { sheds_load: seed % 4 != 0, ..SessionOptions::default() };
        let roots = simulation.import_roots(&options, [(1, workers)]).await.remove(0);
        let mut loads = [(0, 1, 4000.0), (1, 0, 3000.0), (2, 0, 300.0), (3, 1, 2000.0)].map(
            |(index, yield_count, rate)| {
                let paths = vec![vec![roots[index].clone()]];
                Load::new(paths, "work", yield_count, Pacing::CallsPerSecond(rate))
            },
        );
        simulation.late_arrival_probability = 0.8;
        for _ in 0..15 {
            simulation.loss_probability = [0.0, 0.001, 0.02][simulation.random.random_range(0..3)];
            let duration_ms = simulation.random.random_range(1..400);
            simulation.run_loads(&mut loads.each_mut(), duration_ms).await;
            match simulation.random.random_range(1..10) {
                shard @ 1..=2 => simulation.restart_leader(shard),
                // The requests in flight reach their limit, so later calls wait unsent.
                3..=4 => {
                    for _ in 0..1200 {
                        loads.iter_mut().for_each(|load| load.run_round(&mut simulation));
                        simulation.skip_round().await;
                    }
                }
                _ => {}
            }
        }
        simulation.loss_probability = 0.0;
        simulation.finish_loads(&mut loads.each_mut()).await;
        simulation.assert_effects_match_results(&loads).await;
        // Every sequence number is consumed, so a command that needs all earlier ones is admitted.
        let command = Command::Release { names: vec![roots[0].get_name()] };
        let release = roots[0].get_session().submit_raw_command(None, command);
        simulation.wait_for(release).await.unwrap().unwrap();
        simulation.cluster.run_until_idle();
        assert_eq!(loads[0].list_refusals(0..u64::MAX).is_empty(), !options.sheds_load);
        simulation.cluster.audit_state();
    }
}
